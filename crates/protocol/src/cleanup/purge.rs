//! Deciding that the markers of a stable checkpoint may go.
//!
//! A change with an older basis may name one of them and still be alive, if it lies in the cut of the checkpoint that
//! called the older one stable. So the peer must hold that cut first (`hold-before-purge`).

use crate::api::Observation;
use crate::change::Index;
use crate::documents::Documents;
use crate::env::Env;
use crate::ledger::{Checkpoint, Ledger};
use driftline_rules::Rule;

pub(super) struct PurgeGate {
    /// A stable checkpoint, and the one that must be held before its markers go. A peer that is always a little behind
    /// keeps waiting for the same pair, and so gets there.
    awaited: Option<(Checkpoint, Index)>,
    needs_check: bool,
}

impl PurgeGate {
    pub(super) fn new() -> PurgeGate {
        PurgeGate { awaited: None, needs_check: true }
    }

    /// The ledger or the held checkpoint has moved on.
    pub(super) fn recheck(&mut self) {
        self.needs_check = true;
    }

    /// Returns whether more markers may go than before.
    pub(super) fn advance(&mut self, env: &mut Env, documents: &mut Documents, ledger: &Ledger) -> bool {
        if !std::mem::take(&mut self.needs_check) || (documents.stability.is_deferred() && Rule::DeferPurge.holds()) {
            return false;
        }
        let holds = |by: Index| documents.held_in_full() >= by || !Rule::HoldBeforePurge.holds();
        if self.awaited.is_none() || holds(ledger.newest().index) {
            self.awaited = Some((ledger.stable().clone(), ledger.newest().index));
        }
        let Some((stable, _)) = self.awaited.take_if(|(_, by)| holds(*by)) else { return false };
        if stable.index <= documents.progress.purged().index || !ledger.all_acknowledged_stable() {
            return false;
        }
        env.effects.observe(|| Observation::MayDiscard {
            checkpoint: stable.index,
            cut: stable.cut.clone(),
            epoch: ledger.epoch(),
        });
        documents.allow_purge(&mut env.store, stable);
        true
    }
}
