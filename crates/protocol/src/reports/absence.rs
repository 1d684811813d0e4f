//! What the ledger says of this peer's time away: what the fleet had of its edits then, and who was away with it.

use crate::change::{Change, Index};
use crate::documents::Documents;
use crate::identity::PeerId;
use crate::ledger::{Epoch, EpochKind, Ledger, Standing};
use driftline_text::{Edit, OwnSide, Span, Version};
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
    /// Each of its removals, with the return that ended it.
    removals: Vec<(Epoch, Option<Index>)>,
    /// Each time that another peer of its site has been out of the fleet.
    shipmates: Vec<Leave>,
}

struct Leave {
    peer: PeerId,
    since: Index,
    /// That peer's edits that a cut held by then.
    held: Version,
    returned: Option<Index>,
}

impl Absence {
    pub(super) fn read(&mut self, ledger: &Ledger, me: PeerId, admitted: Index) {
        let ours = ledger.history().iter().rev().filter(|epoch| epoch.peers.contains(&me));
        self.last_removal = ours.clone().find(|epoch| epoch.event == EpochKind::Removed).cloned();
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
        let mut before_return = ours.clone().skip_while(|epoch| epoch.event != EpochKind::Returned);
        self.returned_from = before_return.find(|epoch| epoch.event == EpochKind::Removed).cloned();
        if let Some(removal) = &self.last_removal {
            let later = ledger.history().iter().rev().take_while(|epoch| epoch.index >= removal.index);
            let returned = later.filter(|epoch| epoch.event == EpochKind::Returned).flat_map(|epoch| &epoch.peers);
            let out = ledger.roster().iter().filter(|peer| !peer.is_member()).map(|peer| &peer.id);
            self.absent = returned.chain(out).copied().collect();
            self.shipmates = leaves_of_shipmates(ledger, me);
        }
        // A removal may share its entry with the admission before it.
        let since = ours.take_while(|epoch| epoch.index > admitted || epoch.event == EpochKind::Removed);
        self.first_removal = since.filter(|epoch| epoch.event == EpochKind::Removed && admitted.0 > 0).last().cloned();
    }

    /// Whether the fleet lacked this change when it last removed this peer, or at an earlier removal whose end it predates.
    /// Its basis may be later than that removal, since a shipmate can bring a newer checkpoint.
    pub(super) fn fleet_lacked(&self, ours: &Change) -> bool {
        let earlier = self.removals.iter().filter(|(_, returned)| returned.is_some_and(|at| ours.basis < at));
        earlier.map(|(removal, _)| removal).chain(&self.last_removal).any(|removal| !removal.held.covers(ours.span()))
    }

    /// The edits among `changes` whose deletes do not count against this peer's: its own, and those that a shipmate made while it was
    /// away too, at `removal` or in no cut. Any other is a rival, however it came aboard.
    pub(super) fn own_side<'a>(
        &self,
        documents: &Documents,
        changes: impl IntoIterator<Item = &'a Change> + Clone,
        removal: Option<&Epoch>,
    ) -> OwnSide {
        let cut = &documents.progress.newest().cut;
        let was_aboard = |change: &&Change| {
            let (span, author) = (change.span(), PeerId::author_of(change.span().start.stream));
            let is_crews = |it: &Epoch| it.peers.contains(&author) && !it.held.covers(span);
            let is_absentees = self.absent.contains(&author) && !cut.covers(span);
            let was_away = removal.is_some_and(is_crews) || is_absentees;
            documents.is_ours(span) || was_away && self.was_made_at_sea(author, change, cut)
        };
        let mut own_side = changes.clone().into_iter().filter(was_aboard).flat_map(|change| &change.edits).collect();
        // The ledger that it has just read may have both, where the cut that it still holds had only the delete.
        for cut in [cut, &documents.progress.held().cut] {
            drop_forerunners(&mut own_side, documents, changes.clone(), cut);
        }
        own_side
    }

    /// Whether it is a shipmate's, from before that one's return, which the fleet did not have by other ways than from the crew.
    fn was_made_at_sea(&self, author: PeerId, change: &Change, cut: &Version) -> bool {
        let is_handed_in = |since| self.shipmates.iter().any(|it| it.returned > Some(since));
        self.shipmates.iter().filter(|it| it.peer == author).any(|it| {
            let is_within = !it.held.covers(change.span()) && it.returned.is_none_or(|at| change.basis < at);
            is_within && (!cut.covers(change.span()) || is_handed_in(it.since))
        })
    }
}

/// Takes out the others' deletes that a `cut` has without the own change that they bear on. Whoever has seen a change hands
/// it on first, so their authors had not.
pub(super) fn drop_forerunners<'a>(
    own_side: &mut OwnSide,
    documents: &Documents,
    changes: impl IntoIterator<Item = &'a Change>,
    cut: &Version,
) {
    let may_be_one = |delete: &Edit| !documents.is_ours(delete.span()) && cut.covers(delete.span());
    if !own_side.deletes().any(may_be_one) {
        return;
    }
    let is_to_come = |span: Span| documents.is_ours(span) && !cut.covers(span);
    let to_come = changes.into_iter().filter(|change| is_to_come(change.span()));
    let named = Version::from(Vec::from_iter(to_come.flat_map(|change| &change.edits).flat_map(Edit::names)));
    own_side.retain(|delete| !may_be_one(delete) || !delete.names().any(|it| named.touches(it)));
}

fn leaves_of_shipmates(ledger: &Ledger, me: PeerId) -> Vec<Leave> {
    let site = |peer| ledger.roster().get(peer).map(|it| &it.profile.site);
    let mut leaves = Vec::<Leave>::new();
    for epoch in ledger.history() {
        let is_leaving = matches!(epoch.event, EpochKind::Removed | EpochKind::Retired | EpochKind::Revoked);
        let peers = epoch.peers.iter().filter(|_| is_leaving || epoch.event == EpochKind::Returned);
        for &peer in peers.filter(|&&peer| peer != me && site(peer) == site(me)) {
            if is_leaving {
                let held = epoch.held.spans().filter(|it| PeerId::author_of(it.start.stream) == peer).collect();
                leaves.push(Leave { peer, since: epoch.index, held, returned: None });
            } else if let Some(leave) = leaves.iter_mut().rfind(|it| it.peer == peer) {
                leave.returned = Some(epoch.index);
            }
        }
    }
    leaves
}
