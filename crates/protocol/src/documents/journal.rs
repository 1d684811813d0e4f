//! A document's changes since its base, in the order that they arrived, which is a causal one.
//!
//! While no checkpoint comes nothing is compacted, so a journal can be days long. It is always read a part at a time.
//! Damage that a running peer meets here fails its next commit, and the start that follows mends it.

use crate::change::{Change, DocId};
use crate::codec::{EncodedChange, JournalReader, JournalWriter, decode_version, encode_version, read_change};
use crate::env::Env;
use crate::identity::PeerId;
use crate::store::{self, Cursor, Damaged, Entries, Kind, Part, Slot, Store};
use driftline_text::work::Step;
use driftline_text::{Edit, Id, Span, Version};
use rustc_hash::{FxHashMap, FxHashSet};
use std::borrow::Cow;

/// A change may name far more characters than any document has. The count stops here, so that sums of it cannot overflow.
const MOST_DELETED: u64 = 1 << 40;

/// A journal is read so many times at most for one replay, unless it is longer than so many of the longest parts.
const REPLAY_PARTS: usize = 8;

/// What stays in memory about a journal.
#[derive(Default)]
pub struct Journal {
    /// What its changes would take as records. That says what a replay costs better than its length on disk does.
    pub bytes: u64,
    /// Characters that its changes delete.
    pub deleted: u64,
    /// In how many stretches.
    pub deleted_pieces: u64,
    /// The last id of each stream in it, the most recent last. Whoever holds these holds all of it.
    pub tips: Vec<Id>,
    /// It starts afresh whenever the journal is written anew, since a crash may undo that and keep what follows.
    pub(super) writer: JournalWriter,
    /// How many flushes the store had made when the writer was last used.
    flushes: u32,
}

impl Journal {
    /// Whether it has no change.
    pub fn is_empty(&self) -> bool {
        self.tips.is_empty()
    }

    /// Whether it has a change that is not `known`.
    pub fn goes_beyond(&self, known: impl Fn(Id) -> bool) -> bool {
        !self.tips.iter().all(|&tip| known(tip))
    }

    /// False only if it has no change with any of these ids.
    pub fn may_have_any(&self, ids: &Version) -> bool {
        self.tips.iter().any(|tip| ids.touches(Span::new(tip.stream, 0..tip.counter + 1)))
    }

    /// The writer, made to forget all that came before the store's last flush. Damage can take a whole flush and leave no
    /// hole, and an entry that referred back into it would be unreadable, or be read under the ids of an older one.
    pub(super) fn writer_for(&mut self, store: &Store) -> &mut JournalWriter {
        let flushes = store.generation();
        if std::mem::replace(&mut self.flushes, flushes) != flushes {
            self.writer = JournalWriter::default();
        }
        &mut self.writer
    }

    pub(super) fn note(&mut self, change: &Change, record: &EncodedChange) {
        self.bytes += record.weight();
        for edit in &change.edits {
            if let Edit::Delete { targets, .. } = edit {
                self.deleted_pieces += targets.len() as u64;
                self.deleted =
                    targets.iter().fold(self.deleted, |sum, target| sum.saturating_add(target.len).min(MOST_DELETED));
            }
        }
        let tip = record.span.start.plus(record.span.len - 1);
        if let Some(at) = self.tips.iter().rposition(|old| old.stream == tip.stream) {
            self.tips.remove(at);
        }
        self.tips.push(tip);
    }

    /// Sums up its changes that are not `known`, or about the first `most_bytes` of them. Those inside `cut` count as settled.
    ///
    /// A hub has a replay under way for each child, so one keeps only a part of those, and the journal is read again for the next.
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
        let kept_bytes = (self.bytes as usize / REPLAY_PARTS).clamp(most_bytes / REPLAY_PARTS.pow(2), most_bytes);
        let mut replay = Replay { is_complete: true, ..Replay::default() };
        scan_while(store, doc, |record| {
            let span = record.span;
            if streams.contains(&span.start.stream) && !known(span.start) {
                replay.is_complete = replay.records.len() <= kept_bytes;
                if replay.is_complete {
                    record.write(&mut replay.records);
                }
                replay.bytes += record.weight() as usize;
                if cut.covers(span) {
                    replay.settled += 1;
                    replay.settled_bytes += record.weight();
                    replay.settled_edit_bytes += record.edit_bytes();
                }
            }
            replay.is_complete || replay.bytes < most_bytes
        });
        replay.records.shrink_to_fit();
        replay
    }
}

/// Changes on their way to a neighbour. They stay encoded until their turn, which takes a fraction of the room.
#[derive(Default)]
pub struct Replay {
    records: Vec<u8>,
    taken: usize,
    /// What all that it has summed up take as records.
    pub bytes: usize,
    /// How many of them the document's checkpoint covers, so that a net change could stand for them.
    pub settled: usize,
    /// What those take.
    pub settled_bytes: u64,
    /// The same without their ids and bases, which take next to nothing on a link.
    pub settled_edit_bytes: usize,
    /// Whether the journal had no more than it keeps.
    pub is_complete: bool,
}

impl Replay {
    /// The first id of the next change.
    pub fn next_id(&self) -> Option<Id> {
        EncodedChange::skim(&mut &self.records[self.taken..]).ok().map(|record| record.span.start)
    }

    /// Leaves out the first change at which it `ends`, and all after that.
    pub fn end_before(&mut self, ends: impl Fn(Id) -> bool) {
        let mut rest = &self.records[self.taken..];
        while let (left, Ok(record)) = (rest.len(), EncodedChange::skim(&mut rest)) {
            if ends(record.span.start) {
                self.is_complete = false;
                return self.records.truncate(self.records.len() - left);
            }
        }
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

/// Changes that follow one another in a journal.
pub struct Stretch {
    /// The last id of each stream before them.
    pub follows: Vec<Id>,
    /// Theirs.
    pub ids: Version,
    /// In order.
    pub changes: Replay,
}

/// From the change at `first`, up to one that `ends` it, or about so many bytes.
pub fn stretch(
    store: &mut Store,
    doc: DocId,
    first: Id,
    ends: impl Fn(&EncodedChange) -> bool,
    most_bytes: usize,
) -> Stretch {
    let (mut tips, mut ids, mut changes) = (FxHashMap::default(), Vec::new(), Replay::default());
    scan_while(store, doc, |record| {
        let span = record.span;
        if ids.is_empty() && span.start != first {
            tips.insert(span.start.stream, span.start.plus(span.len - 1));
        } else if ends(&record) {
            return false;
        } else {
            ids.push(span);
            record.write(&mut changes.records);
            changes.bytes += record.weight() as usize;
        }
        changes.bytes < most_bytes
    });
    Stretch { follows: tips.into_values().collect(), ids: ids.into(), changes }
}

/// All of a journal's changes. Decoded, they take five times the room.
pub fn changes(store: &mut Store, doc: DocId) -> Vec<Change> {
    let mut changes = Vec::new();
    for_each(store, doc, |_| true, |change| changes.push(change));
    changes
}

/// The ids of each change, as far as the first hole.
pub fn spans(store: &mut Store, doc: DocId) -> Vec<Span> {
    let mut spans = Vec::new();
    let _damaged = scan_to_a_hole(store, doc, |record| {
        spans.push(record.span);
        true
    });
    spans
}

/// What a compaction at `cut` would leave of [`Journal::bytes`].
pub fn bytes_beyond(store: &mut Store, doc: DocId, cut: &Version) -> u64 {
    let mut bytes = 0;
    scan_while(store, doc, |record| {
        bytes += if cut.covers(record.span) { 0 } else { record.weight() };
        true
    });
    bytes
}

/// Hands over its changes beyond `cut` as records, about a megabyte at a time.
pub(super) fn records_beyond(store: &mut Store, doc: DocId, cut: &Version, mut take: impl FnMut(Vec<u8>)) {
    let mut records = Vec::new();
    scan_while(store, doc, |record| {
        if !cut.covers(record.span) {
            record.write(&mut records);
        }
        if records.len() >= 1 << 20 {
            take(std::mem::take(&mut records));
        }
        true
    });
    take(records);
}

/// Its changes inside `cut`, as records.
pub(super) fn records_within(store: &mut Store, doc: DocId, cut: &Version) -> Vec<u8> {
    let mut records = Vec::new();
    scan_while(store, doc, |record| {
        if cut.covers(record.span) {
            record.write(&mut records);
        }
        true
    });
    records
}

/// Decodes the changes that are `wanted`, one at a time.
pub fn for_each(store: &mut Store, doc: DocId, wanted: impl Fn(Span) -> bool, mut visit: impl FnMut(Change)) {
    scan_while(store, doc, |record| {
        if wanted(record.span) {
            record.read().into_iter().for_each(&mut visit);
        }
        true
    });
}

/// The characters that its changes beyond `cut` are anchored at, and that those did not insert themselves.
pub(super) fn outside_anchors(store: &mut Store, doc: DocId, cut: &Version) -> Version {
    let (mut first_counters, mut anchors) = (FxHashMap::default(), Vec::new());
    let note = |change: Change| {
        let first = change.span().start;
        first_counters.entry(first.stream).or_insert(first.counter);
        for edit in &change.edits {
            if let &Edit::Insert { anchor: Some(anchor), .. } = edit
                && first_counters.get(&anchor.stream).is_none_or(|&first| anchor.counter < first)
            {
                anchors.push(Span::from(anchor));
            }
        }
    };
    for_each(store, doc, |span| !cut.covers(span), note);
    anchors.into()
}

/// What is left of a journal once some of its changes are taken out. None of it is written yet.
#[derive(Default)]
pub(super) struct Rest {
    /// None if they are too many to be written again.
    entries: Option<Entries>,
    /// For each stream, all up to its last change that was taken.
    spent: Version,
    pub journal: Journal,
}

impl Rest {
    /// For a compaction, which is not logged.
    pub fn rearrange(self, store: &mut Store, doc: DocId) -> Journal {
        self.write(store, doc, |store, slot, entries| store.rearrange(slot, entries))
    }

    /// It is on the disk after the next commit.
    pub fn put(self, store: &mut Store, doc: DocId) -> Journal {
        let needs_flush = self.entries.is_none();
        let journal = self.write(store, doc, |store, slot, entries| store.put_large(slot, entries));
        if needs_flush {
            store.want_flush();
        }
        journal
    }

    fn write(mut self, store: &mut Store, doc: DocId, put: impl FnOnce(&mut Store, Slot, Entries)) -> Journal {
        let (earlier, slot) = (spent(store, doc), Kind::Spent.slot(doc.0));
        match self.entries {
            Some(entries) => {
                put(store, Kind::Journal.slot(doc.0), entries);
                // Should a crash bring it back, it names nothing that is in the journal.
                if !earlier.is_ok_and(|it| it.is_empty()) {
                    store.forget(slot);
                }
            }
            None => {
                self.spent.merge(&earlier.unwrap_or_default());
                store.rearrange(slot, encode_version(&self.spent, &Version::default()));
            }
        }
        self.journal
    }
}

/// Hands `take` the changes inside `cut`, which the base is about to have, and writes nothing.
///
/// The others would all have to be in memory to be written again. So if they are many, the journal stays as it is, and those that
/// were taken are only noted as *spent*.
pub(super) fn split(env: &mut Env, doc: DocId, me: Option<PeerId>, cut: &Version, take: impl FnMut(Change)) -> Rest {
    let rest = split_within(&mut env.store, doc, me, cut, env.thresholds.long_journal_bytes, take);
    env.counts.add("long journal left in place", rest.entries.is_none().into());
    rest
}

/// Takes these changes out, wherever they are, and logs that.
pub(super) fn strike(store: &mut Store, doc: DocId, me: Option<PeerId>, ids: &Version) -> Journal {
    split_within(store, doc, me, ids, u64::MAX, drop).write(store, doc, Store::put_entries)
}

fn split_within(
    store: &mut Store,
    doc: DocId,
    me: Option<PeerId>,
    ids: &Version,
    most_bytes: u64,
    mut take: impl FnMut(Change),
) -> Rest {
    let mut rest = Rest { entries: Some(Entries::default()), ..Rest::default() };
    let (mut writer, mut entry, mut ends) = (JournalWriter::default(), Vec::new(), FxHashMap::default());
    scan_while(store, doc, |record| {
        match record.read() {
            Ok(change) if ids.covers(record.span) => {
                ends.insert(record.span.start.stream, record.span.end().counter);
                take(change);
            }
            Ok(change) => {
                rest.journal.note(&change, &record);
                rest.entries.take_if(|_| rest.journal.bytes > most_bytes);
                if let Some(entries) = &mut rest.entries {
                    match encode(&mut writer, &mut entry, &record, me) {
                        Block::Own => entries.push(&entry),
                        Block::Shared => entries.push_packed(&entry),
                    }
                }
            }
            Err(_garbage) => {}
        }
        true
    });
    if rest.entries.is_none() {
        rest.spent = Vec::from_iter(ends.into_iter().map(|(stream, end)| Span::new(stream, 0..end))).into();
    }
    rest
}

/// The ids of the changes that are still in the journal's slot, though its base has them. Every reader skips those.
pub fn spent(store: &mut Store, doc: DocId) -> Result<Version, Damaged> {
    let decode = |bytes: Cow<[u8]>| decode_version(&bytes, &Version::default()).map_err(|_| Damaged);
    store.try_read(Kind::Spent.slot(doc.0))?.map_or(Ok(Version::default()), decode)
}

/// Writes a damaged journal again, as these changes, which its [`Journal`] must sum up already.
pub fn rewrite(store: &mut Store, doc: DocId, changes: impl Iterator<Item = Change>) {
    let (mut entries, mut edits, mut entry) = (Entries::default(), Vec::new(), Vec::new());
    for change in changes {
        entry.clear();
        JournalWriter::write_alone(&mut entry, &EncodedChange::of(&change, &mut edits));
        entries.push(&entry);
    }
    store.put_large(Kind::Journal.slot(doc.0), entries);
    store.delete(Kind::Spent.slot(doc.0));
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

fn scan_while(store: &mut Store, doc: DocId, visit: impl FnMut(EncodedChange) -> bool) {
    if scan_to_a_hole(store, doc, visit).is_err() {
        store.fail(store::damaged(Kind::Journal.slot(doc.0)))
    }
}

/// Visits each change, still encoded, for as long as `visit` returns true.
pub(super) fn scan_to_a_hole(
    store: &mut Store,
    doc: DocId,
    mut visit: impl FnMut(EncodedChange) -> bool,
) -> Result<(), Damaged> {
    let (slot, mut cursor) = (Kind::Journal.slot(doc.0), Cursor::default());
    let (mut reader, mut bytes, spent) = (JournalReader::default(), Vec::new(), spent(store, doc)?);
    let has_spent = !spent.is_empty();
    loop {
        match store.read_part(slot, &mut cursor, &mut bytes) {
            Part::Entries => {}
            Part::Hole => return Err(Damaged),
            Part::End => return Ok(()),
        }
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let record = reader.take(&mut rest).ok().flatten().ok_or(Damaged)?;
            Step::ChangeScanned.charge(1);
            let is_spent = has_spent && spent.contains(record.span.start);
            if !is_spent && !visit(record) {
                return Ok(());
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
