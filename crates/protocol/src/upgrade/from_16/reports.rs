//! Reports now come from receipts, which say where each edit was typed and what it deleted.
//!
//! An edit that may still need a report is in a journal, a stranded list or a list of unreported changes, and its receipt
//! takes that from there. Its footings are found by playing the journal again, which gives the text that it was typed in.
//! That text is gone for an edit that has been withdrawn, so there they are found by following its anchors back.

use crate::api::{self, Cause, Outcome, Revision};
use crate::change::{Change, DocId, Index};
use crate::documents::{Reorderings, stranded};
use crate::first::First;
use crate::ledger::Checkpoint;
use crate::repair::read_journal;
use crate::reports::{self, Case, ReportEntry};
use crate::store::{self, Kind, OldStore, Store};
use driftline_text::{Document, Edit, Footings, Id, Intent, Span, Version};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Deserialize)]
struct Receipt {
    id: String,
    doc: DocId,
    ids: Span,
    revision: Revision,
    _ground: (Index, Option<u32>),
    running_seconds: u64,
}

#[derive(Deserialize)]
enum Entry {
    Report(Report),
    Settled { ids: Version, inexact: Version },
    Forgotten(Version),
    Quiet(Span),
    Told(Version),
}

#[derive(Deserialize)]
struct Report {
    id: String,
    ids: Span,
    doc: String,
    outcome: Outcome,
    text: String,
    _position: Option<usize>,
    remains: Vec<(usize, String)>,
}

#[derive(Deserialize)]
struct Unreported {
    changes: Vec<Change>,
    _own_side: Vec<Edit>,
}

#[derive(Deserialize)]
struct OldCopy {
    snapshot: Vec<u8>,
    changes: usize,
    moved: Version,
    _went_along_and_conflicts: [Version; 4],
    seen: Version,
    _neighbours: BTreeMap<Id, Option<Id>>,
    fidelity: stranded::Fidelity,
    left_out: Version,
    journalled: Version,
    has_guesses: bool,
    must_show: bool,
    will_be_back: bool,
    others: Version,
    level: Index,
}

pub fn convert(old: &mut OldStore) {
    let (in_conflict, mut intents) = (convert_log(old), BTreeMap::new());
    let receipts = old.store.numbers(Kind::Receipts).into_iter().map(|number| Kind::Receipts.slot(number));
    let receipts = receipts.flat_map(|slot| old.store.load_each::<Receipt>(slot)).flatten();
    let (docs, saved): (BTreeSet<_>, Vec<_>) = receipts.map(|receipt| (receipt.doc, receipt.ids)).unzip();
    // The journal may have only a later version of an edit that has moved. With no intent, its report stands.
    let wanted = Version::from(saved).without(&in_conflict);
    docs.into_iter().for_each(|doc| add_intents(&mut old.store, doc, &wanted, &mut intents));
    old.rewrite(Kind::Receipts, |_, Receipt { id, doc, ids, revision, running_seconds, .. }| {
        [reports::Receipt {
            id,
            doc,
            ids: First(ids),
            revision,
            intent: intents.get(&ids.start).cloned(),
            running_seconds,
        }]
    });

    let mut met = BTreeSet::new();
    old.rewrite(Kind::Unreported, |_, Unreported { mut changes, .. }| {
        changes.retain(|change| met.insert(change.span().start));
        changes.into_iter().map(|change| Case {
            ids: First(change.span()),
            change,
            cause: Cause::Unknown,
            was_cut: false,
        })
    });
    old.store.numbers(Kind::OldCopy).into_iter().for_each(|number| convert_old_copy(&mut old.store, number));
}

/// Returns the edits that are `moved` or `already-gone`. No later entry could take those outcomes back.
fn convert_log(old: &mut OldStore) -> Version {
    let (mut conflicts, mut forgotten, mut settled) = (BTreeMap::new(), Version::default(), Version::default());
    old.rewrite_slot(Kind::Reports.slot(0), |entry| match entry {
        Entry::Report(Report { id, ids, doc, outcome, text, remains, .. }) => {
            let outcome = match (outcome, conflicts.get(&ids.start)) {
                (Outcome::Refused, _) => outcome,
                (_, Some(&(_, conflict))) => conflict,
                (Outcome::Exact, _) if forgotten.covers(ids) && !settled.covers(ids) => Outcome::Unchecked,
                _ => outcome,
            };
            if matches!(outcome, Outcome::Moved | Outcome::AlreadyGone) {
                conflicts.insert(ids.start, (ids, outcome));
            }
            let outcome = if id.is_empty() && outcome == Outcome::Exact { Outcome::Unchecked } else { outcome };
            let (cause, (targets, moved_by, neighbours)) = (Cause::Unknown, Default::default());
            let report = api::Report { id, ids, doc, outcome, text, targets, cause, moved_by, neighbours, remains };
            Some(ReportEntry::Report(report))
        }
        Entry::Settled { ids, inexact } => {
            settled.merge(&ids);
            Some(ReportEntry::Settled { ids, inexact })
        }
        Entry::Forgotten(ids) => {
            forgotten.merge(&ids);
            Some(ReportEntry::Told(ids))
        }
        Entry::Quiet(ids) => Some(ReportEntry::Quiet(ids)),
        Entry::Told(ids) => Some(ReportEntry::Told(ids)),
    });
    conflicts.into_values().map(|(ids, _)| ids).collect()
}

fn add_intents(store: &mut Store, doc: DocId, wanted: &Version, intents: &mut BTreeMap<Id, Intent>) {
    let held: Checkpoint = store.try_load(Kind::Progress.slot(0)).ok().flatten().unwrap_or_default();
    // In this order, the first version that is met of each change is its earliest.
    let unreported = store.load_each::<Unreported>(Kind::Unreported.slot(doc.0)).into_iter().flatten();
    let mut changes = Vec::from_iter(unreported.flat_map(|it| it.changes));
    changes.extend(store.load_each::<Change>(Kind::Stranded.slot(doc.0)).into_iter().flatten());
    let never_withdrawn = wanted.without(&changes.iter().map(Change::span).collect());
    let journal = Vec::from_iter(read_journal(store, doc).into_iter().flatten());
    if journal.iter().any(|change| never_withdrawn.covers(change.span()) && !held.cut.covers(change.span()))
        && let Some(copy) = read_base(store, doc)
    {
        replay(copy, &journal, &held.cut, |change, intent| {
            intents.extend(never_withdrawn.covers(change.span()).then_some((change.span().start, intent)));
        });
    }
    let (cut, uncut): (Vec<_>, Vec<_>) = journal.into_iter().partition(|change| held.cut.covers(change.span()));
    changes.extend(uncut);

    let mut afloat = BTreeMap::new();
    for edit in changes.iter().flat_map(|change| &change.edits) {
        if let Edit::Insert { id, anchor, .. } = *edit {
            afloat.entry(id).or_insert((edit.span().end(), anchor));
        }
    }
    let old_copy = read_old_copy(store, doc.0).and_then(|(old, _)| Document::from_own_snapshot(old.snapshot).ok());
    let mut deleted = Version::default();
    for change in changes.iter().chain(&cut).filter(|change| wanted.covers(change.span())) {
        let intent = intents.entry(change.span().start).or_insert_with(|| {
            let mut intent = Intent::of(&change.edits);
            intent.inserts.iter_mut().for_each(|insert| insert.footing = footing(&mut afloat, insert.anchor));
            // A character that its author had deleted by then was no footing. The passage rests on one further left.
            let is_wrong = intent.inserts.iter().flat_map(|it| it.footing).any(|found| deleted.contains(found));
            let in_copy = |copy| Footings::default().intent_of(copy, &change.edits, &held.cut);
            old_copy.as_ref().filter(|_| is_wrong).map_or(intent, in_copy)
        });
        deleted.extend(intent.targets.iter().copied());
    }
}

/// None if it is damaged.
fn read_base(store: &mut Store, doc: DocId) -> Option<Document> {
    match store.try_read(Kind::Base.slot(doc.0)).ok()? {
        Some(bytes) => Document::from_own_snapshot(bytes).ok(),
        None => Some(Document::new()),
    }
}

/// Tells each change's intent as it is applied. It stops at one that was made on another copy, such as a preview.
fn replay(mut copy: Document, journal: &[Change], settled: &Version, mut tell: impl FnMut(&Change, Intent)) {
    let mut footings = Footings::default();
    for change in journal {
        if change.edits.iter().any(|edit| copy.apply(edit).is_err()) {
            return;
        }
        tell(change, footings.intent_of(&copy, &change.edits, settled));
    }
}

/// `afloat` has the end and the anchor of each insert that no cut had. Those on the way get the footing for their anchor.
fn footing(afloat: &mut BTreeMap<Id, (Id, Option<Id>)>, mut anchor: Option<Id>) -> Option<Id> {
    let mut way = Vec::new();
    // Taking each out ends the search even where versions of different re-issues name each other in a circle.
    while let Some((&first, &(end, next))) =
        anchor.and_then(|id| afloat.range(..=id).next_back().filter(|(_, (end, _))| id < *end))
    {
        afloat.remove(&first);
        way.push((first, end));
        anchor = next;
    }
    afloat.extend(way.into_iter().map(|(first, end)| (first, (end, anchor))));
    anchor
}

/// With the live changes that follow it in its slot.
fn read_old_copy(store: &mut Store, number: u32) -> Option<(OldCopy, Vec<u8>)> {
    let bytes = store.try_read(Kind::OldCopy.slot(number)).ok()??;
    postcard::take_from_bytes(&bytes).ok().map(|(old, rest)| (old, rest.to_vec()))
}

/// One that is damaged stays so, and the start reconstructs it.
fn convert_old_copy(store: &mut Store, number: u32) {
    let Some((old, live_changes)) = read_old_copy(store, number) else { return };
    // It may have seen these change sides. Where one has lost its anchor instead, its receipt will show that.
    Reorderings::note_own(store, &old.moved);
    let OldCopy { seen, fidelity, left_out, journalled, has_guesses, must_show, will_be_back, others, level, .. } = old;
    let cause = Cause::Unknown;
    let provenance = stranded::Provenance {
        beside: Vec::new(),
        cause,
        seen,
        fidelity,
        left_out,
        journalled,
        has_guesses,
        must_show,
        will_be_back,
        others,
        level,
    };
    let converted = [store::encode(&(old.snapshot, old.changes, provenance)), live_changes].concat();
    store.put(Kind::OldCopy.slot(number), &converted);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::MemoryDisk;
    use driftline_text::StreamId;

    #[test]
    fn a_stranded_edit_gets_the_footing_of_the_passage_that_it_was_typed_in() {
        let id = |stream, counter| Id { stream: StreamId(stream), counter };
        let mut old = OldStore::open(Box::new(MemoryDisk::new())).unwrap();
        for (id, anchor) in [(id(2, 0), id(1, 7)), (id(3, 0), id(2, 1)), (id(3, 3), id(3, 2))] {
            let insert = Edit::Insert { id, anchor: Some(anchor), clock: 1, text: "ice".into() };
            old.store.push(Kind::Receipts.slot(0), &("id", DocId(0), insert.span(), 1u64, Index(0), None::<u32>, 9u64));
            old.store.push(Kind::Stranded.slot(0), &Change { basis: Index(1), edits: [insert].into() });
        }
        convert(&mut old);
        let receipts = old.store.load_all::<reports::Receipt>(Kind::Receipts.slot(0));
        let found = Vec::from_iter(receipts.into_iter().map(|it| it.intent.unwrap().inserts[0]));
        assert!(found.iter().all(|insert| insert.footing == Some(id(1, 7))));
        assert_eq!(found[2].anchor, Some(id(3, 2)));
    }

    #[test]
    fn a_passage_rests_on_the_next_character_once_its_author_has_deleted_the_one_that_it_began_at() {
        for is_stranded in [false, true] {
            let id = |stream, counter| Id { stream: StreamId(stream), counter };
            let (mut old, mut copy) = (OldStore::open(Box::new(MemoryDisk::new())).unwrap(), Document::new());
            let cut = Version::from_iter([copy.insert(id(1, 0), 0, "pack ice").unwrap().span()]);
            old.store.save(Kind::Progress.slot(0), &Checkpoint { cut: cut.into(), ..Checkpoint::default() });
            old.store.put(Kind::Base.slot(0), &copy.snapshot_fast());
            let edits = [copy.insert(id(2, 0), 8, "fog"), copy.delete(id(2, 3), 7, 1), copy.insert(id(2, 4), 10, "gy")];
            let changes = edits.map(|edit| Change { basis: Index(1), edits: [edit.unwrap()].into() });
            for change in &changes {
                let receipt = ("id", DocId(0), change.span(), 1u64, Index(0), None::<u32>, 9u64);
                old.store.push(Kind::Receipts.slot(0), &receipt);
            }
            if is_stranded {
                changes.iter().for_each(|change| old.store.push(Kind::Stranded.slot(0), change));
                // All its other fields are empty, false or zero.
                old.store.put(Kind::OldCopy.slot(0), &store::encode(&(copy.snapshot_fast(), [0u8; 32])));
            } else {
                crate::documents::journal::rewrite(&mut old.store, DocId(0), changes.into_iter());
            }
            convert(&mut old);
            let receipts = old.store.load_all::<reports::Receipt>(Kind::Receipts.slot(0));
            let footings = receipts.into_iter().flat_map(|it| it.intent.unwrap().inserts).map(|it| it.footing);
            assert_eq!(Vec::from_iter(footings), [Some(id(1, 7)), Some(id(1, 6))], "stranded: {is_stranded}");
        }
    }
}
