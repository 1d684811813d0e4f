//! A removed peer lets no change die of its absence until its return is granted.
//!
//! It could not issue them again before that, and meanwhile would show an old copy, whose edits nobody else may have. So
//! it reads the whole ledger, and heeds claims and revocations at once, but goes on by the stable checkpoint that it knew
//! as a member. So it is as safe as a crew that has not heard of its removal: it discards no later
//! markers, and sends nothing to a member before it has withdrawn.

use super::{Library, News};
use crate::change::Index;
use crate::ledger::{Ledger, Standing};
use crate::store::{Kind, Slot, Store};
use serde::{Deserialize, Serialize};

const DEFERRAL: Slot = Kind::Deferral.slot(0);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deferral {
    /// How far the peer had read as a member.
    pub read: Index,
    stable: Index,
}

impl Deferral {
    pub fn load(store: &mut Store) -> Option<Deferral> {
        store.load(DEFERRAL)
    }
}

impl Library {
    /// The checkpoint by which this peer tells late changes.
    pub fn stable(&self) -> Index {
        self.progress.stable
    }

    /// Takes the ledger's stable checkpoint, unless this peer is removed. Returns how far it had read when it last did.
    pub(super) fn read_stable(&mut self, ledger: &Ledger) -> Index {
        let now = Deferral { read: self.progress.read, stable: self.progress.stable };
        let before = self.deferral.unwrap_or(now);
        let standing = self.me.and_then(|me| ledger.roster().get(me)).map(|me| me.standing);
        self.set_deferral((standing == Some(Standing::Removed)).then_some(before));
        self.progress.stable = self.deferral.map_or(ledger.stable().index, |it| it.stable.min(ledger.stable().index));
        before.read
    }

    /// A crewmate may have discarded the markers of `stable`. Returns whether the ledger must be read again for that.
    pub fn defer_only_from(&mut self, stable: Index) -> bool {
        let Some(deferral) = self.deferral.filter(|deferral| deferral.stable < stable) else { return false };
        self.counts.bump("a crewmate had read further");
        self.set_deferral(Some(Deferral { stable, ..deferral }));
        // So that the rest of the crew hears of it.
        self.news.push(News::Lost);
        true
    }

    fn set_deferral(&mut self, deferral: Option<Deferral>) {
        if std::mem::replace(&mut self.deferral, deferral) != deferral {
            match deferral {
                Some(deferral) => self.store.save(DEFERRAL, &deferral),
                None => self.store.delete(DEFERRAL),
            }
        }
    }
}
