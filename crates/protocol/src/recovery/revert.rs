//! Keeping both texts when a machine was reverted with its memory, and may have used ids twice.
//!
//! At the first proof of a revert, all that this peer has written since its start and no cut had is stranded under new ids.
//! So nothing of it can be taken for what its other life wrote, which now comes from the fleet. What then turns out to be
//! the same in both lives takes its old ids back, and is let go. The rest is issued again, and reported.
//!
//! Whatever cuts the comparison short, as a crash does, may leave a text twice, and never loses one.

use super::claims::Claims;
use super::rename::rename_stranded;
use super::withdraw::{Doomed, withdraw};
use crate::change::{Change, DocId, Index};
use crate::documents::{Documents, stranded};
use crate::env::Env;
use crate::identity::PeerId;
use crate::ledger::Ledger;
use crate::reports::Reports;
use driftline_text::{Document, Edit, Renaming, Span, Version};
use rand::Rng;
use std::ops::Range;

/// Changes that wait under new ids, to be compared with what the fleet has under their old ones.
pub(super) struct SetAside {
    renaming: Renaming,
    flipped: u64,
    /// The newest checkpoint at the time.
    level: Index,
    docs: Vec<DocId>,
}

/// Whether the fleet's copy has a change just as it was made here.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Likeness {
    Differs,
    /// Its text is gone there, or it has none.
    Unknown,
    Same,
}

impl SetAside {
    /// None if no change is in doubt.
    pub(super) fn begin(
        env: &mut Env,
        documents: &mut Documents,
        reports: &mut Reports,
        claims: &Claims,
        ledger: &Ledger,
    ) -> Option<SetAside> {
        let (used, seed) = documents.streams.start_over();
        let uncut =
            Version::from_iter(documents.inventory.uncut().flat_map(|(_, ids)| ids.spans())).intersection(&used);
        if !uncut.is_empty() {
            let read_in_full = documents.read_in_full();
            withdraw(env, documents, reports, claims, ledger, Doomed::only(uncut), read_in_full);
        }
        let docs = Vec::from_iter(documents.stranded.docs().filter(|&doc| documents.stranded[doc].ids.overlaps(&used)));
        let ids = Version::from_iter(docs.iter().flat_map(|&doc| documents.stranded[doc].ids.spans()));
        let flipped = PeerId(0).stream(env.rng.random::<u64>() ^ seed).0;
        let renaming = Renaming::new(ids.intersection(&used), flipped);
        rename(env, documents, reports, &renaming);
        (!docs.is_empty()).then_some(SetAside { renaming, flipped, level: ledger.newest().index, docs })
    }

    /// Whether the fleet's copies have come.
    pub(super) fn is_due(&self, documents: &Documents, is_fresh: impl Fn(DocId) -> bool) -> bool {
        self.docs
            .iter()
            .all(|&doc| is_fresh(doc) && documents.is_whole(doc) && documents.level(doc).index >= self.level)
    }

    pub(super) fn holds_up(&self, doc: DocId) -> bool {
        self.docs.contains(&doc)
    }

    /// Two lives part once. So each stream is the same in both up to the last change that is seen to be, before any that differs.
    pub(super) fn compare(self, env: &mut Env, documents: &mut Documents, reports: &mut Reports) {
        let (back, mut found) = (self.renaming.inverse(), Vec::new());
        for &doc in &self.docs {
            let theirs = documents.stranded.contains(doc).then(|| documents.fleet_copy(env, doc)).flatten();
            let Some((theirs, ours)) = theirs.zip(stranded::saved_old_copy(&mut env.store, doc)) else { continue };
            for change in stranded::changes(&mut env.store, doc) {
                let span = change.span();
                if back.ids().touches(span) {
                    found.push((span.start, span.end(), likeness(&change, &ours, &back, &theirs)));
                }
            }
        }
        found.sort_unstable();
        let mut same = Version::default();
        for stream in found.chunk_by(|one, other| one.0.stream == other.0.stream) {
            let alike = stream.iter().take_while(|(.., likeness)| *likeness != Likeness::Differs);
            let last = alike.filter(|(.., likeness)| *likeness == Likeness::Same).last();
            same.extend(last.map(|(_, end, _)| Span::new(end.stream, 0..end.counter)));
        }
        rename(env, documents, reports, &Renaming::new(same.intersection(back.ids()), self.flipped));
    }
}

fn rename(env: &mut Env, documents: &mut Documents, reports: &mut Reports, renaming: &Renaming) {
    for doc in Vec::from_iter(documents.stranded.docs()) {
        rename_stranded(env, documents, doc, renaming);
    }
    reports.rename_receipts(env, documents, renaming);
    documents.stranded.disturb_all();
}

/// `ours` is the old copy, and `back` gives its ids as they were.
fn likeness(change: &Change, ours: &Document, back: &Renaming, theirs: &Document) -> Likeness {
    let stretches_there = |ids| theirs.stretches_of(back.span(ids));
    let of_stretch = |stretch: Range<usize>| {
        let there = Vec::from_iter(ours.runs(stretch.clone()).into_iter().flat_map(stretches_there));
        let text = String::from_iter(there.iter().filter_map(|stretch| theirs.slice(stretch.clone()).ok()));
        // Two lives may well begin with the same letter, but not between the same neighbours too.
        let place = |at: usize| {
            let ids = *(at < ours.len()).then(|| ours.runs(at..at + 1))?.first()?;
            let is_newer = back.ids().touches(ids) && ids.start >= change.span().end();
            Some(stretches_there(ids).first().filter(|_| !is_newer)?.start)
        };
        let places = [stretch.start.checked_sub(1).and_then(place), place(stretch.start), place(stretch.end)];
        if text.chars().count() < stretch.len() || !places.into_iter().flatten().is_sorted() {
            Likeness::Unknown
        } else if ours.slice(stretch).is_ok_and(|ours| ours == text) {
            Likeness::Same
        } else {
            Likeness::Differs
        }
    };
    let of_edit = |edit: &Edit| match edit {
        Edit::Insert { .. } => ours.stretches_of(edit.span()).into_iter().map(of_stretch).min(),
        Edit::Delete { targets, .. } => {
            let targets = back.version(&targets.iter().copied().collect());
            targets.spans().any(|target| !theirs.stretches_of(target).is_empty()).then_some(Likeness::Differs)
        }
    };
    change.edits.iter().filter_map(of_edit).min().unwrap_or(Likeness::Unknown)
}
