//! Reports now come from receipts, which say where each edit was typed and what it deleted.
//!
//! An edit that may still need a report is in a journal, a stranded list or a list of unreported changes, and its receipt
//! takes that from there. Its footings are found by following anchors back through the changes that no cut had.

use crate::api::{self, Cause, Outcome, Revision};
use crate::change::{Change, DocId, Index};
use crate::documents::{Reorderings, stranded};
use crate::first::First;
use crate::ledger::Checkpoint;
use crate::repair::read_journal;
use crate::reports::{self, Case, ReportEntry};
use crate::store::{self, Kind, OldStore, Store};
use driftline_text::{Edit, Id, Intent, Span, Version};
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
    let (cut, uncut): (Vec<_>, Vec<_>) =
        read_journal(store, doc).into_iter().flatten().partition(|change| held.cut.covers(change.span()));
    changes.extend(uncut);

    let mut afloat = BTreeMap::new();
    for edit in changes.iter().flat_map(|change| &change.edits) {
        if let Edit::Insert { id, anchor, .. } = *edit {
            afloat.entry(id).or_insert((edit.span().end(), anchor));
        }
    }
    let mut deleted = Version::default();
    for change in changes.iter().chain(&cut).filter(|change| wanted.covers(change.span())) {
        let mut intent = Intent::of(&change.edits);
        for insert in &mut intent.inserts {
            // A character that its author had deleted by then was no footing, and which one was is not known.
            let found = footing(&mut afloat, insert.anchor);
            insert.footing = if found.is_some_and(|found| deleted.contains(found)) { insert.anchor } else { found };
        }
        deleted.extend(intent.targets.iter().copied());
        intents.entry(change.span().start).or_insert(intent);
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

/// One that is damaged stays so, and the start reconstructs it.
fn convert_old_copy(store: &mut Store, number: u32) {
    let slot = Kind::OldCopy.slot(number);
    let Some(bytes) = store.try_read(slot).ok().flatten().map(Vec::from) else { return };
    let Ok((old, live_changes)) = postcard::take_from_bytes::<OldCopy>(&bytes) else { return };
    // It may have seen these change sides. Where one has lost its anchor instead, its receipt will show that.
    Reorderings::note_own(store, &old.moved);
    let OldCopy { seen, fidelity, left_out, journalled, has_guesses, must_show, will_be_back, others, level, .. } = old;
    let cause = Cause::Unknown;
    let provenance = stranded::Provenance {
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
    store.put(slot, &[&store::encode(&(old.snapshot, old.changes, provenance)), live_changes].concat());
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
    fn a_character_that_its_author_had_deleted_is_no_footing() {
        let id = |stream, counter| Id { stream: StreamId(stream), counter };
        let insert = |id, anchor| Edit::Insert { id, anchor: Some(anchor), clock: 1, text: "ice".into() };
        let delete = Edit::Delete { id: id(2, 3), targets: [id(1, 7).into()].into() };
        let mut old = OldStore::open(Box::new(MemoryDisk::new())).unwrap();
        for edit in [insert(id(2, 0), id(1, 7)), delete, insert(id(2, 4), id(2, 2))] {
            old.store.push(Kind::Receipts.slot(0), &("id", DocId(0), edit.span(), 1u64, Index(0), None::<u32>, 9u64));
            old.store.push(Kind::Stranded.slot(0), &Change { basis: Index(1), edits: [edit].into() });
        }
        convert(&mut old);
        let receipts = old.store.load_all::<reports::Receipt>(Kind::Receipts.slot(0));
        let footings = receipts.into_iter().flat_map(|it| it.intent.unwrap().inserts).map(|it| it.footing);
        assert_eq!(Vec::from_iter(footings), [Some(id(1, 7)), Some(id(2, 2))]);
    }
}
