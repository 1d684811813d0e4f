//! Reading whatever changes a damaged store still has.

use crate::api::Report;
use crate::change::{Change, DocId};
use crate::codec::JournalReader;
use crate::documents::{journal, readable_base};
use crate::recovery::in_causal_order;
use crate::reports::{REPORTS_SLOT, ReportEntry};
use crate::store::{Damaged, Kind, Leftover, Orphan, Store, StoreLoss, Write};
use driftline_rules::Rule;
use driftline_text::Document;
use serde::de::DeserializeOwned;
use std::collections::BTreeSet;

/// The writes that followed a lost commit, with an error in place of each stretch of lost ones.
pub(super) struct Orphans(Vec<Result<Orphan, Damaged>>);

impl Orphans {
    pub(super) fn take(store: &mut Store) -> Orphans {
        Orphans(store.take_orphans())
    }

    /// The documents that they add changes to, in order.
    pub(super) fn docs(&self) -> Vec<DocId> {
        let slots = self.0.iter().flatten().map(|orphan| orphan.slot);
        let slots = slots.filter(|slot| matches!(slot.kind, Kind::Journal | Kind::Stranded));
        let mut docs: Vec<_> = slots.map(|slot| DocId(slot.number)).collect();
        docs.sort_unstable();
        docs.dedup();
        docs
    }

    /// The name of a document whose metadata they write.
    fn name(&self, doc: DocId) -> Option<String> {
        let entry =
            self.0.iter().flatten().find(|it| it.slot == Kind::Metadata.slot(doc.0) && it.write == Write::Put)?;
        values_of(&entry.bytes).next()
    }

    /// What they write to the slots of one kind, each value with its slot's number.
    pub(super) fn values<T: DeserializeOwned>(&self, kind: Kind) -> Vec<(u32, T)> {
        let writes = self.0.iter().flatten().filter(|orphan| orphan.slot.kind == kind);
        writes.flat_map(|orphan| values_of(&orphan.bytes).map(|value| (orphan.slot.number, value))).collect()
    }

    /// Every change that they put in a document's journal or strand, in order. Some may come twice.
    pub(super) fn changes(&self, doc: DocId) -> Vec<Change> {
        let (mut reader, mut changes) = (JournalReader::default(), Vec::new());
        for orphan in &self.0 {
            match orphan {
                Err(Damaged) => reader = JournalReader::default(),
                Ok(Orphan { slot, write, bytes }) if *slot == Kind::Journal.slot(doc.0) => {
                    if *write == Write::Put {
                        reader = JournalReader::default();
                    }
                    changes.extend(entries_of(&mut reader, bytes).into_iter().flatten());
                }
                Ok(Orphan { slot, bytes, .. }) if *slot == Kind::Stranded.slot(doc.0) => {
                    changes.extend(values_of::<Change>(bytes));
                }
                Ok(_) => {}
            }
        }
        changes
    }
}

/// The store's [second copies](Leftover) of changes.
pub(super) struct Leftovers(Vec<Leftover>);

impl Leftovers {
    pub(super) fn take(store: &mut Store) -> Leftovers {
        let mut all = store.take_leftovers();
        all.retain(|_| Rule::SalvageLeftovers.holds());
        all.sort_by_key(|it| it.slot.number);
        Leftovers(all)
    }

    pub(super) fn changes(&self, doc: DocId) -> Vec<Change> {
        let from = self.0.partition_point(|it| it.slot.number < doc.0);
        let changes = |Leftover { slot, bytes }: &Leftover| match slot.kind {
            Kind::Journal => Vec::from_iter(entries_of(&mut JournalReader::default(), bytes).into_iter().flatten()),
            _ => values_of(bytes).collect(),
        };
        self.0[from..].iter().take_while(|it| it.slot.number == doc.0).flat_map(changes).collect()
    }
}

/// A whole journal, with an error wherever changes are missing.
pub fn read_journal(store: &mut Store, doc: DocId) -> Vec<Result<Change, Damaged>> {
    let (mut reader, mut changes) = (JournalReader::default(), Vec::new());
    for entries in store.read_entries(Kind::Journal.slot(doc.0)) {
        match entries {
            Ok(bytes) => changes.extend(entries_of(&mut reader, &bytes)),
            Err(hole) => {
                reader = JournalReader::default();
                changes.push(Err(hole));
            }
        }
    }
    match journal::spent(store, doc) {
        Ok(spent) => changes.retain(|change| !change.as_ref().is_ok_and(|it| spent.contains(it.span().start))),
        // Nothing says where the changes begin that the base lacks.
        Err(hole) => changes.insert(0, Err(hole)),
    }
    changes
}

/// All the text that can be read of a document, with `more` changes. It need not be in the catalog.
pub fn readable_text(store: &mut Store, doc: DocId, more: Vec<Change>) -> String {
    readable_copy(store, doc, more).text()
}

pub(super) fn readable_copy(store: &mut Store, doc: DocId, more: Vec<Change>) -> Document {
    let mut copy = readable_base(store, doc);
    let kept = read_journal(store, doc).into_iter().chain(store.load_each(Kind::Stranded.slot(doc.0)));
    let changes = in_causal_order(kept.flatten().chain(more).collect());
    // Edits that crossed keep their order only if they are applied as they are. That works until one names what is lost.
    let mut edits = changes.iter().flat_map(|change| &change.edits).peekable();
    while edits.next_if(|edit| copy.apply(edit).is_ok()).is_some() {}
    copy.patch_in(edits, &Document::new());
    copy
}

/// Every change that can be read from a store which no peer is using, leaving out those that are compacted into bases. Each
/// comes with the name of its document, unless that is lost.
pub fn readable_changes(store: &mut Store) -> Vec<(Option<String>, Change)> {
    let (orphans, leftovers, mut all) = (Orphans::take(store), Leftovers::take(store), Vec::new());
    let numbers = [Kind::Journal, Kind::Stranded].into_iter().flat_map(|kind| store.numbers(kind));
    for doc in BTreeSet::from_iter(numbers.map(DocId).chain(orphans.docs())) {
        let name = store.try_load(Kind::Metadata.slot(doc.0)).ok().and_then(|name| name.or_else(|| orphans.name(doc)));
        let kept = read_journal(store, doc).into_iter().chain(store.load_each(Kind::Stranded.slot(doc.0)));
        let kept = Vec::from_iter(kept);
        let is_in_doubt = store.loss().is_some_and(|it| it != StoreLoss::Commit) || kept.iter().any(Result::is_err);
        let spare = if is_in_doubt { leftovers.changes(doc) } else { Vec::new() };
        let changes = kept.into_iter().flatten().chain(spare).chain(orphans.changes(doc));
        all.extend(changes.map(|change| (name.clone(), change)));
    }
    all
}

/// Every report that can be read from a store which no peer is using. An edit may have several.
pub fn readable_reports(store: &mut Store) -> Vec<Report> {
    let entries = store.load_each(REPORTS_SLOT).into_iter().flatten();
    entries.filter_map(|entry| if let ReportEntry::Report(report) = entry { Some(report) } else { None }).collect()
}

fn entries_of(reader: &mut JournalReader, mut bytes: &[u8]) -> Vec<Result<Change, Damaged>> {
    let mut changes = Vec::new();
    while !bytes.is_empty() {
        match reader.take(&mut bytes) {
            // As everywhere, a member's garbage is skipped.
            Ok(Some(record)) => changes.extend(record.read().ok().map(Ok)),
            Ok(None) => changes.push(Err(Damaged)),
            Err(_) => {
                changes.push(Err(Damaged));
                break;
            }
        }
    }
    changes
}

fn values_of<T: DeserializeOwned>(mut bytes: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let value;
        (value, bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some(value)
    })
}
