//! Reports for the changes that the fleet lacked at a removal, and that never died.
//!
//! That is the usual return, since some other member is nearly always silent, and so cleanup has not passed the removed
//! peer. Nobody issues such changes again, so no claim says what became of them. The peer keeps them until it holds a
//! checkpoint from after its admission, and then looks at their anchors and targets in the fleet's copy. It takes the
//! same look at changes that it issued again before it had caught up that far, and at those that are still stranded.
//!
//! So every change is looked at before the peer acknowledges that checkpoint. Until then cleanup waits for it, and the
//! markers say who deleted what.

use super::Library;
use crate::api;
use crate::change::{Change, DocId, Index};
use crate::identity::PeerId;
use crate::ledger::{Epoch, EpochKind, Ledger, Member};
use crate::store::{Kind, Store};
use driftline_text::{Document, Edit, Id, Outcome, OwnSide, Span, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Unreported {
    /// The documents that have a [`Batch`] on disk.
    docs: BTreeSet<DocId>,
    /// This peer's first removal since the last admission that it has read of. The fleet had least of its edits then.
    removal: Option<Epoch>,
    pub last_removal: Option<Epoch>,
    /// Those who have been out of the fleet at some time since its last removal.
    absent: BTreeSet<PeerId>,
    /// For a peer that can never return: its ids in a cut that it has reported since this start.
    handed_in: Version,
    /// The admission after which it has looked at its stranded changes, since this start.
    looked: Index,
}

/// The stranded changes that others' deletes had reached.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Conflicts {
    pub moved: Version,
    pub gone: Version,
}

impl Conflicts {
    pub fn of(&self, span: Span) -> Option<Outcome> {
        let kinds = [(&self.moved, Outcome::Moved), (&self.gone, Outcome::AlreadyGone)];
        kinds.into_iter().find(|(ids, _)| ids.touches(span)).map(|(_, outcome)| outcome)
    }
}

/// Changes to one document. They are kept apart because a fold or a new base may take them out of the journal.
#[derive(Serialize, Deserialize)]
struct Batch {
    changes: Vec<Change>,
    own_side: OwnSide,
}

impl Unreported {
    pub fn load(store: &mut Store) -> Unreported {
        Unreported { docs: store.numbers(Kind::Unreported).into_iter().map(DocId).collect(), ..Unreported::default() }
    }

    pub fn forget(&mut self, doc: DocId) {
        self.docs.remove(&doc);
    }
}

impl Library {
    pub fn owes_reports(&self) -> bool {
        !self.unreported.docs.is_empty()
    }

    /// When it last removed this peer.
    pub(super) fn fleet_lacked(&self, ours: Span) -> bool {
        self.unreported.last_removal.as_ref().is_some_and(|removal| !removal.held.covers(ours))
    }

    /// Follows a reading of the ledger, once the dead are withdrawn and before the admission is recorded.
    pub(super) fn read_return(&mut self, ledger: &Ledger, me: &Member) {
        // What is due from its last return must not wait for another, by when the markers may have gone.
        self.report_unharmed(me);
        let admitted = self.progress.admitted;
        let ours = ledger.history().iter().rev().filter(|epoch| epoch.peers.contains(&me.id));
        self.unreported.last_removal = ours.clone().find(|epoch| epoch.event == EpochKind::Removed).cloned();
        if let Some(removal) = &self.unreported.last_removal {
            let later = ledger.history().iter().rev().take_while(|epoch| epoch.index >= removal.index);
            let returned = later.filter(|epoch| epoch.event == EpochKind::Returned).flat_map(|epoch| &epoch.peers);
            let out = ledger.roster().iter().filter(|peer| !peer.is_member()).map(|peer| &peer.id);
            self.unreported.absent = returned.chain(out).copied().collect();
        }
        // A removal may share its entry with the admission before it.
        let since = ours.take_while(|epoch| epoch.index > admitted || epoch.event == EpochKind::Removed);
        self.unreported.removal =
            since.filter(|epoch| epoch.event == EpochKind::Removed && admitted.0 > 0).last().cloned();
        if me.standing.is_final() {
            // Its shipmates may still bring some of its changes into a cut.
            let ours: Version = ledger.newest().cut.spans().filter(|&span| self.is_ours(span)).collect();
            let news = ours.without(&self.unreported.handed_in);
            self.unreported.handed_in = ours;
            if !news.is_empty() {
                self.keep_all_for_reports(|span| news.covers(span));
            }
        } else if me.admitted > admitted {
            self.keep_all_for_reports(|_| true);
            self.unreported.removal.take_if(|_| me.is_member());
        }
    }

    fn keep_all_for_reports(&mut self, wanted: impl Fn(Span) -> bool) {
        let has_ours = |tips: &[Id]| tips.iter().any(|&tip| self.is_ours(tip.into()));
        // One that is still owed a look may have stranded deletes, which belong to its own side.
        let docs = self.docs_where(|entry| has_ours(&entry.journal.tips)).chain(self.unreported.docs.iter().copied());
        for doc in docs.collect::<BTreeSet<_>>() {
            self.keep_for_reports(doc, &wanted);
        }
    }

    /// Keeps those of this peer's journalled changes that the fleet lacked at its removal, if it is removed or just back.
    pub(super) fn keep_for_reports(&mut self, doc: DocId, wanted: impl Fn(Span) -> bool) {
        let Some(removal) = self.unreported.removal.clone() else { return };
        let (mut changes, stranded) = (self.changes(doc, |_| true), self.stranded_changes(doc));
        let own_side = self.own_side(changes.iter().chain(&stranded), Some(&removal));
        changes.retain(|change| wanted(change.span()) && !removal.held.covers(change.span()));
        self.report_later(doc, changes, own_side);
    }

    /// Of the `changes` that this peer holds: its own, its crew's since that removal, and what no cut has of others who were
    /// out of the fleet too. A member's delete is a rival, however it came aboard.
    pub(super) fn own_side<'a>(&self, changes: impl Iterator<Item = &'a Change>, removal: Option<&Epoch>) -> OwnSide {
        let was_aboard = |span: Span| {
            let author = PeerId::author_of(span.start.stream);
            let is_crews = |it: &Epoch| it.peers.contains(&author) && !it.held.covers(span);
            let is_absentees = self.unreported.absent.contains(&author) && !self.progress.newest.cut.covers(span);
            self.is_ours(span) || removal.is_some_and(is_crews) || is_absentees
        };
        changes.filter(|change| was_aboard(change.span())).flat_map(|change| &change.edits).collect()
    }

    /// Keeps those of `changes` that are this peer's own. They must be alive.
    pub(super) fn report_later(&mut self, doc: DocId, mut changes: Vec<Change>, own_side: OwnSide) {
        changes.retain(|change| self.is_ours(change.span()));
        // Its own side bears on earlier batches too.
        if !changes.is_empty() || self.unreported.docs.contains(&doc) {
            self.store.push(Kind::Unreported.slot(doc.0), &Batch { changes, own_side });
            self.unreported.docs.insert(doc);
        }
    }

    /// What the rest of the fleet, whose `copy` this is, has done to these changes.
    pub(super) fn judge(&self, doc: DocId, changes: &[Change], own_side: &OwnSide, copy: &Document) -> Vec<Outcome> {
        let mut rivals = copy.rivals(own_side, |id| self.is_ours(id.into()), &self.purge_level(doc).cut);
        let to_come = changes.iter().filter(|change| !self.holds(doc, change.span()));
        let named = Version::from(Vec::from_iter(to_come.flat_map(|change| &change.edits).flat_map(Edit::names)));
        // Only what a cut holds can have been purged.
        rivals.expect(&named.without(&self.level(doc).cut));
        let outcomes =
            |change: &Change| Vec::from_iter(change.edits.iter().map(|edit| rivals.outcome_of(edit, change.span())));
        changes.iter().map(|change| Outcome::of_all(&outcomes(change))).collect()
    }

    /// Notes what its stranded changes have run into. Another peer may carry them, and by the time that they are
    /// reported the markers may have gone.
    pub(super) fn look_at_stranded(&mut self) {
        let admitted = self.progress.admitted;
        if self.held().index < admitted || std::mem::replace(&mut self.unreported.looked, admitted) == admitted {
            return;
        }
        for doc in Vec::from_iter(self.stranded.keys().copied().filter(|&doc| self.has_stranded_own(doc))) {
            let mut changes = self.stranded_changes(doc);
            let own_side = self.own_side(changes.iter(), self.unreported.last_removal.as_ref());
            changes.retain(|change| self.is_ours(change.span()) && self.fleet_lacked(change.span()));
            let is_due = !changes.is_empty() && self.is_whole(doc);
            let Some(copy) = is_due.then(|| self.fleet_copy(doc)).flatten() else { continue };
            let mut conflicts = self.stranded[&doc].past.conflicts.clone();
            for (change, outcome) in changes.iter().zip(self.judge(doc, &changes, &own_side, &copy)) {
                conflicts.moved.extend((outcome == Outcome::Moved).then(|| change.span()));
                conflicts.gone.extend((outcome == Outcome::AlreadyGone).then(|| change.span()));
            }
            if conflicts != self.stranded[&doc].past.conflicts {
                self.save_conflicts(doc, conflicts);
            }
        }
    }

    /// Reports on the documents that have caught up, even if it has been removed again. A peer that can never return goes by what it has.
    pub(super) fn report_unharmed(&mut self, me: &Member) {
        let has_caught_up = |doc| self.is_whole(doc) && self.level(doc).index >= self.progress.admitted;
        let due = self.unreported.docs.iter().copied().filter(|&doc| has_caught_up(doc) || me.standing.is_final());
        let due = Vec::from_iter(due);
        let reports = if due.is_empty() { Vec::new() } else { self.reports() };
        let reported = Version::from(Vec::from_iter(reports.into_iter().map(|report| report.ids)));
        for doc in due {
            let copy = self.fleet_copy(doc);
            if copy.is_none() && !me.standing.is_final() {
                continue;
            }
            let (mut changes, mut own_side) = (Vec::new(), OwnSide::default());
            for batch in self.store.load_all::<Batch>(Kind::Unreported.slot(doc.0)) {
                // Those that have died since are reported as stranded changes are.
                changes.extend(batch.changes.into_iter().filter(|change| self.holds(doc, change.span())));
                own_side.merge(batch.own_side);
            }
            let (outcomes, copy) = match copy {
                Some(copy) => (self.judge(doc, &changes, &own_side, &copy), copy),
                // Nobody will mend its damage, and it has seen nothing of what the fleet did around them.
                None => (vec![Outcome::Exact; changes.len()], self.visible_copy(doc).unwrap_or_default()),
            };
            let mut judged = Vec::from_iter(changes.into_iter().zip(outcomes.into_iter().map(Into::into)));
            // A second look can only add to what is known, since the markers that the first one saw may have gone.
            let is_known = |span| reported.touches(span) || self.outcomes.is_claimed(span);
            judged.retain(|(change, outcome)| *outcome != api::Outcome::Exact || !is_known(change.span()));
            self.counts.add("returned unharmed", judged.len() as u64);
            self.write_reports(doc, judged, &copy);
            self.store.delete(Kind::Unreported.slot(doc.0));
            self.unreported.docs.remove(&doc);
        }
    }
}
