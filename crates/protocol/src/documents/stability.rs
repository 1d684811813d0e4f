//! Which checkpoint this peer takes for stable, and so which changes it takes for dead.
//!
//! A member takes the ledger's. A removed peer lets no change die of its absence until its return is granted: it could
//! not issue them again before that, and meanwhile would show an old copy, whose edits nobody else may have. So it reads
//! the whole ledger, and heeds claims and revocations at once, but *defers* stability: it goes on by the stable checkpoint
//! that it knew as a member. That is as safe as a crew that has not heard of its removal: it discards no later markers
//! (`defer-purge`), and sends nothing to a member before it has withdrawn.

use super::catalog::Catalog;
use super::progress::DEFERRAL;
use crate::change::Index;
use crate::env::{DocEvent, Env};
use crate::ledger::Standing;
use crate::store::Store;
use driftline_rules::Rule;
use serde::{Deserialize, Serialize};

/// Where a removed peer stood when it was last a member.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Deferral {
    read: Index,
    stable: Index,
}

/// The stable checkpoint that this peer goes by.
pub struct Stability {
    stable: Index,
    deferral: Option<Deferral>,
}

impl Stability {
    pub(super) fn load(store: &mut Store) -> Stability {
        Stability { stable: Index(0), deferral: store.load(DEFERRAL) }
    }

    /// A change with an older basis is dead, unless a cut has it.
    pub fn stable(&self) -> Index {
        self.stable
    }

    /// Whether this peer is removed, so that the ledger's stable checkpoint may be newer than its own.
    pub fn is_deferred(&self) -> bool {
        self.deferral.is_some()
    }

    /// How far it had read when it last took the ledger's stable checkpoint, if it has `read` so far now.
    pub(super) fn heeded(&self, read: Index) -> Index {
        self.deferral.map_or(read, |deferral| deferral.read)
    }

    /// Takes the ledger's `stable` checkpoint, unless the peer is removed. Until now it had `read` so far.
    pub(super) fn read(
        &mut self,
        env: &mut Env,
        catalog: &Catalog,
        standing: Option<Standing>,
        read: Index,
        stable: Index,
    ) {
        // A damaged disk may have forgotten what was stable, but not what it has discarded.
        let known = || catalog.iter().map(|(_, meta)| meta.base.purged).fold(self.stable, Index::max);
        let deferral = || self.deferral.unwrap_or_else(|| Deferral { read, stable: known() });
        self.set_deferral(&mut env.store, (standing == Some(Standing::Removed)).then(deferral));
        let stable = self.deferral.map_or(stable, |deferral| deferral.stable.min(stable));
        if std::mem::replace(&mut self.stable, stable) < stable && self.is_deferred() {
            // The rest of the crew hears of it only in a subscription.
            env.effects.raise(DocEvent::Retracted);
        }
    }

    /// A crewmate may have discarded the markers of `stable`, so that is the oldest that a removed peer may go by
    /// (`crew-agrees`). Returns whether the ledger must be read again for that.
    pub(super) fn agree_with_crewmate(&mut self, env: &mut Env, stable: Index) -> bool {
        let Some(deferral) = self.deferral.filter(|deferral| deferral.stable < stable && Rule::CrewAgrees.holds())
        else {
            return false;
        };
        env.counts.bump("a crewmate had read further");
        self.set_deferral(&mut env.store, Some(Deferral { stable, ..deferral }));
        true
    }

    fn set_deferral(&mut self, store: &mut Store, deferral: Option<Deferral>) {
        if std::mem::replace(&mut self.deferral, deferral) != deferral {
            match deferral {
                Some(deferral) => store.save(DEFERRAL, &deferral),
                None => store.delete(DEFERRAL),
            }
        }
    }
}
