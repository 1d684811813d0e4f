//! What the ledger says of this peer's time away, and of what the fleet had of its edits then.

use crate::change::{Change, Index};
use crate::identity::PeerId;
use crate::ledger::{Epoch, EpochKind, EpochsOfPeer, Ledger, Standing};
use driftline_text::Version;
use std::sync::Arc;

/// Worked out afresh at each reading of the ledger.
#[derive(Default)]
pub(super) struct Absence {
    /// What the fleet held at this peer's first removal since the last admission that it has heeded. It had least of its
    /// edits then.
    pub(super) first_removal: Option<Version>,
    /// Its standing, if it is retired or revoked.
    pub(super) for_good: Option<Standing>,
    /// Each of its removals, with the return that ended it.
    removals: Vec<(Epoch, Option<Index>)>,
    newest_cut: Arc<Version>,
    epochs: EpochsOfPeer,
}

impl Absence {
    pub(super) fn read(&mut self, ledger: &Ledger, me: PeerId, admitted: Index) {
        let ours = self.epochs.find(ledger.history(), me).rev();
        self.removals.clear();
        let mut returned = None;
        for epoch in ours.clone() {
            match epoch.event {
                EpochKind::Returned => returned = Some(epoch.index),
                EpochKind::Removed => self.removals.push((epoch.clone(), returned)),
                _ => {}
            }
        }
        self.for_good = ledger.roster().get(me).map(|me| me.standing).filter(|it| it.is_final());
        // A removal may share its entry with the admission before it.
        let since = ours.take_while(|epoch| epoch.index > admitted || epoch.event == EpochKind::Removed);
        let first_removal = since.filter(|epoch| epoch.event == EpochKind::Removed && admitted.0 > 0).last();
        self.newest_cut = ledger.newest().cut.clone();
        self.first_removal = first_removal.map(|removal| removal.fleet_held(&self.newest_cut));
    }

    pub(super) fn was_ever_removed(&self) -> bool {
        !self.removals.is_empty()
    }

    /// Whether the fleet lacked this change at a removal whose end it predates.
    pub(super) fn fleet_lacked(&self, ours: &Change) -> bool {
        let since = self.removals.iter().filter(|(_, returned)| returned.is_none_or(|at| ours.basis < at));
        since.into_iter().any(|(removal, _)| !removal.fleet_held(&self.newest_cut).covers(ours.span()))
    }
}
