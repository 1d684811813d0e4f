//! Forgetting what no edit can need any more.
//!
//! An edit is **stable** once every edit that is still to come was made by someone who had seen it. Nothing can then
//! name the characters that a stable delete removed, so their markers go. Every new key is above those of stable
//! inserts, so their keys are all lowered to zero, which lets their runs merge. A marker with such a key stopped every
//! scan, so when it goes, the character after it takes over as that **barrier**.
//!
//! A purge changes neither the text nor where any later insert lands.

use crate::sequence::Streams;
use crate::sequence::run::{self, Name};
use crate::{Counters, Document, Id, StreamId, Version};
use std::collections::BTreeSet;

/// How far a purge has got. Use a fresh one for each document.
#[derive(Clone, Debug, Default)]
pub struct PurgeCursor {
    /// How many of the extra deletes have been looked at and kept.
    extra_deletes: usize,
    /// The last leaf swept, and the numbering in which it has that number.
    leaf: Option<(usize, u64)>,
}

impl Document {
    /// Discards the markers that have a delete in `stable`, lowers the keys of its inserts, merges what runs it can,
    /// and gives the memory back.
    ///
    /// Every edit applied from now on must have been written by a replica that held all of `stable`.
    pub fn purge(&mut self, stable: &Version) {
        self.purge_some(stable, &mut PurgeCursor::default(), usize::MAX);
    }

    /// Does about `budget` runs' worth of a purge, and says whether that finished it. Edits may come between calls.
    pub fn purge_some(&mut self, stable: &Version, cursor: &mut PurgeCursor, budget: usize) -> bool {
        let mut spent = 0;
        while let Some(&extra) = self.extra_deletes.get(cursor.extra_deletes) {
            if spent > budget {
                return false;
            }
            spent += 1;
            if !stable.contains(extra.delete) {
                cursor.extra_deletes += 1;
                continue;
            }
            // The sweep below sees only the delete that a run has itself, so this stable one replaces that.
            self.extra_deletes.swap_remove(cursor.extra_deletes);
            let delete = self.sequence.streams.name(extra.delete);
            self.for_each_present(extra.target, |document, place, run| {
                delete.into_iter().for_each(|delete| document.sequence.mark(place, run.len, delete));
                spent += 1;
            });
        }

        let mut stability = Stability::new(stable, &self.sequence.streams);
        let generation = self.sequence.generation();
        let resumable = |&(leaf, seen): &(usize, u64)| seen == generation && self.sequence.has_leaf(leaf);
        let mut left = cursor.leaf.filter(resumable).map(|(leaf, _)| leaf);
        while let Some(leaf) = left.map_or(Some(0), |left| self.sequence.next_leaf(left)) {
            spent += 1 + self.sequence.run_count(leaf);
            let (key, purged) = self.sequence.sweep(leaf, |name| stability.from(name));
            (self.floor, self.purged) = (self.floor.max(key), self.purged + purged);
            if !left.is_some_and(|left| self.sequence.join(left, leaf)) {
                left = Some(leaf);
            }
            if spent > budget {
                cursor.leaf = left.map(|leaf| (leaf, generation));
                return false;
            }
        }
        finish_purge(self, stable);
        *cursor = PurgeCursor::default();
        true
    }
}

fn finish_purge(document: &mut Document, stable: &Version) {
    if document.markers() == 0 {
        document.extra_deletes.clear();
    }
    document.extra_deletes.shrink_to_fit();
    document.sequence.shrink();
    let still_named: BTreeSet<StreamId> = document.extra_deletes.iter().map(|extra| extra.delete.stream).collect();
    document.sequence.streams.forget(|stream| {
        stable.contains(Id { stream: stream.id, counter: stream.next - 1 }) && !still_named.contains(&stream.id)
    });
    // Every run names its stream by a slot number, so the only way to close up vacant slots is to build afresh.
    let vacant = document.sequence.streams.vacant_bytes();
    if vacant > 1024 && vacant * 8 > document.heap_bytes() {
        *document = document.outline().into_document().expect("a document's own outline is sound");
    }
}

/// Asks a version about names, looking each stream up once.
struct Stability<'a> {
    version: &'a Version,
    slots: Vec<(StreamId, Option<Counters<'a>>)>,
}

impl<'a> Stability<'a> {
    fn new(version: &'a Version, streams: &Streams) -> Stability<'a> {
        Stability { version, slots: streams.slots().iter().map(|stream| (stream.id, None)).collect() }
    }

    /// How many consecutive names from `name` on are stable.
    #[inline]
    fn from(&mut self, name: Name) -> u64 {
        let (stream, ranges) = &mut self.slots[run::slot(name)];
        let (ranges, counter) = (ranges.get_or_insert_with(|| self.version.ranges(*stream)), run::counter(name));
        let range = ranges.get(ranges.partition_point(|range| range.end <= counter));
        range.filter(|range| range.start <= counter).map_or(0, |range| range.end - counter)
    }
}
