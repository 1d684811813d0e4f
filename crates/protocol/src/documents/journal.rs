//! A document's changes since its base, in the order that they arrived, which is a causal one.
//!
//! While no checkpoint comes nothing is compacted, so a journal can be days long. Its older changes are then *sealed* into
//! parts, which a [`Manifest`] lists, and only the newest are in the slot that is appended to. So it is always read and
//! written a part at a time, and the parts that do not matter are skipped.
//!
//! Damage that a running peer meets here fails its next commit, and the start that follows mends it.

use super::manifest::{Manifest, PartInfo, Query};
use crate::change::{Change, DocId, Index};
use crate::codec::{EncodedChange, JournalReader, JournalWriter, read_change, write_change};
use crate::config::Thresholds;
use crate::identity::PeerId;
use crate::store::{self, Cursor, Damaged, Entries, Kind, Part, Slot, Store};
use driftline_text::{Edit, Id, Segment, Span, Version};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

/// A change may name far more characters than any document has. The count stops here, so that sums of it cannot overflow.
const MOST_DELETED: u64 = 1 << 40;
/// How much of a sealed part's slot number is its place in the journal. That allows 180 million keystrokes with no checkpoint.
const PART_BITS: u32 = 12;

/// What stays in memory about a journal.
#[derive(Default)]
pub struct Journal {
    /// What its changes would take as records. That says what a replay costs better than its length on disk does.
    pub bytes: u64,
    /// How many of those are in sealed parts.
    pub sealed_bytes: u64,
    /// Characters that its changes delete.
    pub deleted: u64,
    /// The last id of each stream in it, the most recent last. Whoever holds these holds all of it.
    pub tips: Vec<Id>,
    /// It starts afresh whenever the journal is written anew, since a crash may undo that and keep what follows.
    pub(super) writer: JournalWriter,
}

impl Journal {
    /// Whether it has no change.
    pub fn is_empty(&self) -> bool {
        self.tips.is_empty()
    }

    /// Whether any of its changes are sealed.
    pub fn has_parts(&self) -> bool {
        self.sealed_bytes > 0
    }

    /// While checkpoints come, a compaction is due first.
    pub(super) fn is_due_for_sealing(&self, thresholds: &Thresholds) -> bool {
        self.bytes - self.sealed_bytes > thresholds.segment_bytes * 3 / 2
    }

    /// Whether it has a change that is not `known`.
    pub fn goes_beyond(&self, known: impl Fn(Id) -> bool) -> bool {
        !self.tips.iter().all(|&tip| known(tip))
    }

    pub(super) fn note(&mut self, change: &Change, record: &EncodedChange) {
        self.bytes += record.weight();
        for edit in &change.edits {
            if let Edit::Delete { targets, .. } = edit {
                self.deleted =
                    targets.iter().fold(self.deleted, |sum, target| sum.saturating_add(target.len).min(MOST_DELETED));
            }
        }
        self.note_tip(record.span);
    }

    fn note_part(&mut self, part: &Sealed) {
        (self.bytes, self.sealed_bytes) = (self.bytes + part.bytes, self.sealed_bytes + part.bytes);
        self.deleted = (self.deleted + part.deleted).min(MOST_DELETED);
        part.ids.spans().for_each(|span| self.note_tip(span));
    }

    fn note_tip(&mut self, span: Span) {
        let tip = span.start.plus(span.len - 1);
        if let Some(at) = self.tips.iter().rposition(|old| old.stream == tip.stream) {
            self.tips.remove(at);
        }
        self.tips.push(tip);
    }

    /// Its changes that are not `known`, or about the first `most_bytes` of them. Those inside `cut` count as settled.
    pub fn replay(
        &self,
        store: &mut Store,
        doc: DocId,
        known: impl Fn(Id) -> bool,
        cut: &Version,
        most_bytes: usize,
    ) -> Replay {
        // Usually only the last few streams have any, and this spares looking up the rest.
        let streams: FxHashSet<_> = self.tips.iter().filter(|&&tip| !known(tip)).map(|tip| tip.stream).collect();
        let mut replay = Replay { records: Vec::new(), taken: 0, settled: 0, is_complete: true };
        let is_news = |part: &Sealed| !part.ids.spans().all(|span| known(span.start.plus(span.len - 1)));
        scan_while(store, doc, is_news, |record| {
            let span = record.span;
            if streams.contains(&span.start.stream) && !known(span.start) {
                replay.is_complete = replay.records.len() < most_bytes;
                if replay.is_complete {
                    record.write(&mut replay.records);
                    replay.settled += usize::from(cut.covers(span));
                }
            }
            replay.is_complete
        });
        replay
    }
}

/// Changes on their way to a neighbour. They stay encoded until their turn, which takes a fraction of the room.
#[derive(Default)]
pub struct Replay {
    records: Vec<u8>,
    taken: usize,
    /// How many of them the document's checkpoint covers, so that a net change could stand for them.
    pub settled: usize,
    /// Whether the journal had no more.
    pub is_complete: bool,
}

impl Replay {
    /// Adds changes from elsewhere than the journal.
    pub fn extend(&mut self, changes: impl Iterator<Item = Change>) {
        changes.for_each(|change| write_change(&mut self.records, &change));
    }

    /// Whether every change has been taken.
    pub fn is_done(&self) -> bool {
        self.taken == self.records.len()
    }

    /// None once it is done.
    pub fn take(&mut self) -> Option<Change> {
        let mut rest = &self.records[self.taken..];
        let change = read_change(&mut rest).ok();
        self.taken = self.records.len() - if change.is_some() { rest.len() } else { 0 };
        change
    }
}

/// What is known of a sealed part without reading it.
#[derive(Serialize, Deserialize)]
pub struct Sealed {
    /// One range for each stream, from its first change here to its last.
    pub ids: Version,
    /// The oldest of its changes' bases.
    pub basis: Index,
    pub(super) bytes: u64,
    deleted: u64,
}

impl PartInfo for Sealed {
    const KIND: Kind = Kind::JournalPart;
    const IS_SLOW_TO_READ: bool = true;

    fn read(store: &mut Store, slot: Slot, query: Query) -> Result<Segment, Damaged> {
        let mut edits = Vec::new();
        scan_slot(store, slot, |record| {
            if query.known.is_none_or(|it| !it.covers(record.span))
                && query.within.is_none_or(|it| it.covers(record.span))
            {
                edits.extend(record.read().into_iter().flat_map(|change| change.edits));
            }
            true
        })?;
        Ok(Segment::of(edits.iter()))
    }
}

/// All of a journal's changes. Decoded, they take five times the room.
pub fn changes(store: &mut Store, doc: DocId) -> Vec<Change> {
    let mut changes = Vec::new();
    for_each(store, doc, |_| true, |change| changes.push(change));
    changes
}

/// Decodes the changes that are `wanted`, one at a time.
pub fn for_each(store: &mut Store, doc: DocId, wanted: impl Fn(Span) -> bool, visit: impl FnMut(Change)) {
    for_each_in(store, doc, |_| true, wanted, visit);
}

/// The same, but of the sealed parts it reads only those that `matter`.
pub fn for_each_in(
    store: &mut Store,
    doc: DocId,
    matter: impl Fn(&Sealed) -> bool,
    wanted: impl Fn(Span) -> bool,
    mut visit: impl FnMut(Change),
) {
    scan_while(store, doc, matter, |record| {
        if wanted(record.span) {
            record.read().into_iter().for_each(&mut visit);
        }
        true
    });
}

/// The characters of `cut` at which the changes beyond it insert.
pub fn anchors_within(store: &mut Store, doc: DocId, cut: &Version) -> Version {
    let mut anchors = Version::default();
    let note = |change: Change| {
        let inserts = change.edits.iter().filter(|edit| matches!(edit, Edit::Insert { .. }));
        anchors.extend(inserts.flat_map(Edit::names).filter(|&anchor| cut.covers(anchor)));
    };
    for_each(store, doc, |span| !cut.covers(span), note);
    anchors
}

/// The net change of what `query` takes of a journal. Its newest changes keep all their markers.
pub(super) fn net_change(store: &mut Store, doc: DocId, query: Query) -> Segment {
    let mut net_change = || {
        let (newest, mut parts) = (Sealed::read(store, Kind::Journal.slot(doc.0), query)?, parts(store, doc)?);
        let older = parts.net_change(store, 0..parts.parts().len(), &newest.anchors(), query)?;
        if parts.has_grown {
            save_parts(store, doc, &parts);
        }
        Ok(older.then(newest))
    };
    net_change().unwrap_or_else(|Damaged| fail(store, doc))
}

/// Hands `take` the changes inside `ids`, a part at a time, and takes them out of the sealed parts.
///
/// Returns what is left of the newest changes, for the caller to write, and the sums of all that is left.
pub(super) fn split(
    store: &mut Store,
    doc: DocId,
    me: Option<PeerId>,
    ids: &Version,
    mut take: impl FnMut(&mut Store, Vec<Change>),
) -> (Entries, Journal) {
    let mut split = || {
        let (mut parts, mut journal, mut at) = (parts(store, doc)?, Journal::default(), 0);
        let had_parts = !parts.parts().is_empty();
        while let Some(part) = parts.parts().get(at) {
            if ids.overlaps(&part.info.ids) {
                let (slot, mut rest) = (part.slot(), Rewritten::default());
                let taken = rest.split(store, slot, me, ids)?;
                if !taken.is_empty() {
                    take(store, taken);
                    if rest.journal.is_empty() {
                        parts.remove(store, at..at + 1);
                        continue;
                    }
                    parts.replace(store, at, rest.sealed());
                    store.rearrange(slot, rest.entries);
                }
            }
            journal.note_part(&parts.parts()[at].info);
            at += 1;
        }
        if had_parts {
            save_parts(store, doc, &parts);
        }
        let mut rest = Rewritten { journal, ..Rewritten::default() };
        let taken = rest.split(store, Kind::Journal.slot(doc.0), me, ids)?;
        if !taken.is_empty() {
            take(store, taken);
        }
        Ok((rest.entries, rest.journal))
    };
    split().unwrap_or_else(|Damaged| fail(store, doc))
}

/// Makes the newest changes a sealed part. That changes no meaning, so it bypasses the store's log.
pub(super) fn seal(store: &mut Store, doc: DocId, me: Option<PeerId>, journal: &mut Journal) {
    let Ok(mut parts) = parts(store, doc) else { return fail(store, doc) };
    let Some(slot) = part_slot(doc, parts.next_number()) else { return };
    let (newest, mut all) = (Kind::Journal.slot(doc.0), Rewritten::default());
    if all.split(store, newest, me, &Version::default()).is_err() {
        return fail(store, doc);
    }
    parts.push(slot, all.sealed());
    store.rearrange(slot, all.entries);
    store.rearrange(newest, Entries::default());
    save_parts(store, doc, &parts);
    (journal.sealed_bytes, journal.writer) = (journal.bytes, JournalWriter::default());
}

/// Writes to the log what [`split`] has left of the newest changes. If there were sealed parts, the caller must ask the
/// store for a flush.
pub(super) fn put(store: &mut Store, doc: DocId, entries: Entries, journal: &Journal) {
    store.put_large(Kind::Journal.slot(doc.0), entries);
    if !journal.has_parts() {
        // A crash may undo the compaction that took the last of them.
        delete_parts(store, doc);
    }
}

/// Writes a damaged journal again, as these changes, which its [`Journal`] must sum up already.
pub fn rewrite(store: &mut Store, doc: DocId, changes: impl Iterator<Item = Change>) {
    let (mut entries, mut edits, mut entry) = (Entries::default(), Vec::new(), Vec::new());
    for change in changes {
        entry.clear();
        JournalWriter::write_alone(&mut entry, &EncodedChange::of(&change, &mut edits));
        entries.push(&entry);
    }
    put(store, doc, entries, &Journal::default());
}

/// Deletes a journal's sealed parts, if it has any.
pub fn delete_parts(store: &mut Store, doc: DocId) {
    // Summaries that are left on no list go at the next start.
    let summaries = listed_slots(store, doc);
    for slot in slots(store, doc).into_iter().flatten().filter(|it| it.kind != Kind::Journal).chain(summaries) {
        store.forget(slot);
        store.want_flush();
    }
    store.delete(Kind::JournalParts.slot(doc.0));
}

/// Those of a journal's sealed parts and their summaries, if the list can be read.
pub fn listed_slots(store: &mut Store, doc: DocId) -> Vec<Slot> {
    parts(store, doc).unwrap_or_default().slots().collect()
}

/// The slots that a journal's changes lie in, oldest first, with an error in place of any that cannot be found.
pub fn slots(store: &mut Store, doc: DocId) -> Vec<Result<Slot, Damaged>> {
    let mut slots = match parts(store, doc) {
        Ok(parts) => parts.parts().iter().map(|part| Ok(part.slot())).collect(),
        Err(damaged) => {
            let own = store.numbers(Kind::JournalPart).into_iter().filter(|number| number >> PART_BITS == doc.0);
            Vec::from_iter([Err(damaged)].into_iter().chain(own.map(|number| Ok(Kind::JournalPart.slot(number)))))
        }
    };
    slots.push(Ok(Kind::Journal.slot(doc.0)));
    slots
}

/// A part may have the only copy of a change, so it can be found without the list. None if there are too many parts or
/// documents for that, and then the newest changes just stay where they are.
fn part_slot(doc: DocId, number: u32) -> Option<Slot> {
    let first = doc.0.checked_mul(1 << PART_BITS).filter(|_| number < 1 << PART_BITS)?;
    Some(Kind::JournalPart.slot(first + number))
}

pub(super) fn parts(store: &mut Store, doc: DocId) -> Result<Manifest<Sealed>, Damaged> {
    store.try_load(Kind::JournalParts.slot(doc.0)).map(Option::unwrap_or_default)
}

pub(super) fn save_parts(store: &mut Store, doc: DocId, parts: &Manifest<Sealed>) {
    match parts.parts() {
        [] => store.forget(Kind::JournalParts.slot(doc.0)),
        _ => store.rearrange(Kind::JournalParts.slot(doc.0), store::encode(parts)),
    }
}

/// Changes that are being written again.
#[derive(Default)]
struct Rewritten {
    entries: Entries,
    journal: Journal,
    /// Each stream's first counter.
    firsts: FxHashMap<driftline_text::StreamId, u64>,
    oldest_basis: Option<Index>,
}

impl Rewritten {
    /// Adds the changes in `slot` that are outside `ids`, and returns the others.
    fn split(
        &mut self,
        store: &mut Store,
        slot: Slot,
        me: Option<PeerId>,
        ids: &Version,
    ) -> Result<Vec<Change>, Damaged> {
        let (mut taken, mut entry, mut writer) = (Vec::new(), Vec::new(), JournalWriter::default());
        scan_slot(store, slot, |record| {
            match record.read() {
                Ok(change) if ids.covers(record.span) => taken.push(change),
                Ok(change) => {
                    match encode(&mut writer, &mut entry, &record, me) {
                        Block::Own => self.entries.push(&entry),
                        Block::Shared => self.entries.push_packed(&entry),
                    }
                    self.journal.note(&change, &record);
                    self.firsts.entry(record.span.start.stream).or_insert(record.span.start.counter);
                    self.oldest_basis = Some(self.oldest_basis.map_or(record.basis, |it| it.min(record.basis)));
                }
                Err(_garbage) => {}
            }
            true
        })?;
        Ok(taken)
    }

    fn sealed(&self) -> Sealed {
        let Journal { bytes, deleted, tips, .. } = &self.journal;
        let range = |tip: &Id| Span::new(tip.stream, self.firsts[&tip.stream].min(tip.counter)..tip.counter + 1);
        let (ids, basis) = (tips.iter().map(range).collect(), self.oldest_basis.unwrap_or_default());
        Sealed { ids, basis, bytes: *bytes, deleted: *deleted }
    }
}

/// Whether an encoded change needs a checksummed block of the store to itself.
pub(super) enum Block {
    Own,
    Shared,
}

/// Replaces `out`. A change made here may be the only copy, so damage to its neighbours in the journal must not reach it.
pub(super) fn encode(
    writer: &mut JournalWriter,
    out: &mut Vec<u8>,
    record: &EncodedChange,
    me: Option<PeerId>,
) -> Block {
    out.clear();
    if Some(PeerId::author_of(record.span.start.stream)) == me {
        JournalWriter::write_alone(out, record);
        Block::Own
    } else {
        writer.write(out, record);
        Block::Shared
    }
}

fn fail<T: Default>(store: &mut Store, doc: DocId) -> T {
    store.fail(store::damaged(Kind::Journal.slot(doc.0)))
}

fn scan_while(
    store: &mut Store,
    doc: DocId,
    matter: impl Fn(&Sealed) -> bool,
    visit: impl FnMut(EncodedChange) -> bool,
) {
    scan_to_a_hole(store, doc, matter, visit).unwrap_or_else(|Damaged| fail(store, doc));
}

/// Visits each change, still encoded, for as long as `visit` returns true. It skips the sealed parts that do not `matter`.
pub(super) fn scan_to_a_hole(
    store: &mut Store,
    doc: DocId,
    matter: impl Fn(&Sealed) -> bool,
    mut visit: impl FnMut(EncodedChange) -> bool,
) -> Result<(), Damaged> {
    let parts = parts(store, doc)?;
    let sealed = parts.parts().iter().filter(|part| matter(&part.info)).map(|part| part.slot());
    for slot in sealed.chain([Kind::Journal.slot(doc.0)]) {
        if !scan_slot(store, slot, &mut visit)? {
            break;
        }
    }
    Ok(())
}

/// Returns whether it got to the end.
fn scan_slot(store: &mut Store, slot: Slot, mut visit: impl FnMut(EncodedChange) -> bool) -> Result<bool, Damaged> {
    // A sealed part that is empty has vanished.
    let (mut cursor, mut is_missing) = (Cursor::default(), slot.kind == Kind::JournalPart);
    let (mut reader, mut bytes) = (JournalReader::default(), Vec::new());
    loop {
        match store.read_part(slot, &mut cursor, &mut bytes) {
            Part::Entries => is_missing = false,
            Part::End if !is_missing => return Ok(true),
            Part::Hole | Part::End => return Err(Damaged),
        }
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            if !visit(reader.take(&mut rest).ok().flatten().ok_or(Damaged)?) {
                return Ok(false);
            }
        }
        bytes.clear();
    }
}

#[test]
fn a_delete_of_more_than_any_document_holds_leaves_a_count_that_can_be_added_to() {
    let id = Id { stream: driftline_text::StreamId(1), counter: 0 };
    let edit = Edit::Delete { id, targets: [Span { start: id, len: u64::MAX / 2 }].into() };
    let (change, mut journal) = (Change { basis: Default::default(), edits: [edit].into() }, Journal::default());
    journal.note(&change, &EncodedChange::of(&change, &mut Vec::new()));
    assert!(journal.deleted.checked_mul(1 << 16).is_some());
}
