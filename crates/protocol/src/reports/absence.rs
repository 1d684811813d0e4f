//! What the ledger says of this peer's time away: what the fleet had of its edits then, and who was away with it.

use crate::change::{Change, Index};
use crate::documents::Documents;
use crate::identity::PeerId;
use crate::ledger::{Epoch, EpochKind, Ledger, Standing};
use driftline_text::{OwnSide, Span};
use std::collections::BTreeSet;

/// Worked out afresh at each reading of the ledger.
#[derive(Default)]
pub(super) struct Absence {
    /// This peer's first removal since the last admission that it has heeded. The fleet had least of its edits then.
    pub(super) first_removal: Option<Epoch>,
    pub(super) last_removal: Option<Epoch>,
    /// The removal that its newest return ended. It may have been removed again since.
    pub(super) returned_from: Option<Epoch>,
    /// Those who have been out of the fleet at some time since its last removal.
    pub(super) absent: BTreeSet<PeerId>,
    /// Its standing, if it is retired or revoked.
    pub(super) for_good: Option<Standing>,
    removals: Vec<Epoch>,
}

impl Absence {
    pub(super) fn read(&mut self, ledger: &Ledger, me: PeerId, admitted: Index) {
        let ours = ledger.history().iter().rev().filter(|epoch| epoch.peers.contains(&me));
        self.last_removal = ours.clone().find(|epoch| epoch.event == EpochKind::Removed).cloned();
        self.removals = ours.clone().filter(|epoch| epoch.event == EpochKind::Removed).cloned().collect();
        self.for_good = ledger.roster().get(me).map(|me| me.standing).filter(|it| it.is_final());
        let mut before_return = ours.clone().skip_while(|epoch| epoch.event != EpochKind::Returned);
        self.returned_from = before_return.find(|epoch| epoch.event == EpochKind::Removed).cloned();
        if let Some(removal) = &self.last_removal {
            let later = ledger.history().iter().rev().take_while(|epoch| epoch.index >= removal.index);
            let returned = later.filter(|epoch| epoch.event == EpochKind::Returned).flat_map(|epoch| &epoch.peers);
            let out = ledger.roster().iter().filter(|peer| !peer.is_member()).map(|peer| &peer.id);
            self.absent = returned.chain(out).copied().collect();
        }
        // A removal may share its entry with the admission before it.
        let since = ours.take_while(|epoch| epoch.index > admitted || epoch.event == EpochKind::Removed);
        self.first_removal = since.filter(|epoch| epoch.event == EpochKind::Removed && admitted.0 > 0).last().cloned();
    }

    /// Whether the fleet lacked this change when it last removed this peer, or at an earlier removal that it predates.
    pub(super) fn fleet_lacked(&self, ours: &Change) -> bool {
        let earlier = self.removals.iter().filter(|removal| ours.basis < removal.index);
        earlier.chain(&self.last_removal).any(|removal| !removal.held.covers(ours.span()))
    }

    /// The edits among `changes` whose deletes do not count against this peer's: its own, its crew's since `removal`, and
    /// what no cut has of others who were out of the fleet too. A member's delete is a rival, however it came aboard.
    pub(super) fn own_side<'a>(
        &self,
        documents: &Documents,
        changes: impl IntoIterator<Item = &'a Change>,
        removal: Option<&Epoch>,
    ) -> OwnSide {
        let was_aboard = |span: Span| {
            let author = PeerId::author_of(span.start.stream);
            let is_crews = |it: &Epoch| it.peers.contains(&author) && !it.held.covers(span);
            let is_absentees = self.absent.contains(&author) && !documents.progress.newest().cut.covers(span);
            documents.is_ours(span) || removal.is_some_and(is_crews) || is_absentees
        };
        changes.into_iter().filter(|change| was_aboard(change.span())).flat_map(|change| &change.edits).collect()
    }
}
