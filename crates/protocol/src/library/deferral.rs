//! A removed peer lets no change die of its absence until its return is granted.
//!
//! It could not issue them again before that, and meanwhile would show an old copy, whose edits nobody else may have. So
//! it reads the whole ledger, and heeds claims and revocations at once, but goes on by the stable checkpoint that it knew
//! as a member. So it is as safe as a crew that has not heard of its removal: it discards no later
//! markers (`defer-purge`), and sends nothing to a member before it has withdrawn.

use super::{Library, News, progress};
use crate::change::Index;
use crate::ledger::{Ledger, Standing};
use crate::store::{Kind, Slot, Store};
use driftline_rules::Rule;
use serde::{Deserialize, Serialize};

const DEFERRAL: Slot = Kind::Progress.slot(progress::DEFERRAL);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deferral {
    /// How far the peer had read as a member.
    read: Index,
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

    /// All that the ledger had killed by this index has been withdrawn. A vote may say no more (`fresh-votes`).
    pub fn read_in_full(&self) -> Index {
        self.deferral.map_or(self.progress.read, |deferral| deferral.read)
    }

    /// Takes the ledger's stable checkpoint, unless this peer is removed. Returns how far it had read when it last did.
    pub(super) fn read_stable(&mut self, ledger: &Ledger) -> Index {
        let read = self.read_in_full();
        let is_removed =
            self.me.and_then(|me| ledger.roster().get(me)).is_some_and(|me| me.standing == Standing::Removed);
        // A damaged disk may have forgotten what was stable, but not what it has discarded.
        let stable = || self.entries.iter().map(|entry| entry.base.purged).fold(self.progress.stable, Index::max);
        self.set_deferral(is_removed.then(|| self.deferral.unwrap_or_else(|| Deferral { read, stable: stable() })));
        self.progress.stable = self.deferral.map_or(ledger.stable().index, |it| it.stable.min(ledger.stable().index));
        read
    }

    /// A crewmate may have discarded the markers of `stable` (`crew-agrees`). Returns whether the ledger must be read again for that.
    pub fn defer_only_from(&mut self, stable: Index) -> bool {
        let Some(deferral) = self.deferral.filter(|deferral| deferral.stable < stable && Rule::CrewAgrees.holds())
        else {
            return false;
        };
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
