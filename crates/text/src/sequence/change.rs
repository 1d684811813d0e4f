//! Inserting a run, and turning one into a marker.

use super::index::Move;
use super::leaf::{self, FULL_BYTES, Leaf, MAX_BYTES, MAX_RUNS};
use super::run::{self, Name, Run};
use super::tree::Summary;
use super::{Place, Sequence};
use crate::utf8;
use std::ops::Range;

/// Enough for forty cursors in one document, at 2.6 KB each.
const MAX_OPEN: usize = 48;

impl Sequence {
    /// A leaf's runs, unpacked for editing.
    #[inline(always)]
    pub(super) fn open(&mut self, leaf: usize) -> &mut Vec<Run> {
        if !self.leaves[leaf].is_open() {
            self.unpack(leaf);
        }
        self.leaves[leaf].open_runs()
    }

    /// Makes room among the open leaves by packing the one that has been open longest.
    #[cold]
    fn unpack(&mut self, leaf: usize) {
        let oldest = if self.opened.len() == MAX_OPEN { self.opened.pop_front() } else { None };
        let buffer = oldest.and_then(|oldest| self.leaves[oldest as usize].close());
        self.leaves[leaf].open(buffer.unwrap_or_else(|| Vec::with_capacity(MAX_RUNS + 2)));
        self.opened.push_back(leaf as u32);
    }

    /// Puts a live run, the newest of its stream, into `gap`.
    #[inline]
    pub fn insert(&mut self, gap: Place, new: Run, text: &str) {
        let runs = self.open(gap.leaf);
        let (mut finger, mut position) = (gap, gap.before);
        if gap.offset == 0 {
            runs.insert(gap.run, new);
        } else {
            let left = &mut runs[gap.run];
            position += left.live().min(gap.offset as usize);
            if gap.offset < left.len {
                let right = left.split_off(gap.offset);
                runs.insert(gap.run + 1, right);
            }
            if !runs[gap.run].absorb(&new) {
                finger = Place { run: gap.run + 1, before: position, ..gap };
                runs.insert(finger.run, new);
            }
        }
        let run_count = runs.len();
        let at = self.bytes(gap.leaf, position..position).start;
        self.leaves[gap.leaf].text.insert_str(at, text);
        let astral = if text.len() as u64 == new.len { 0 } else { utf8::count_astral(text) as u32 };
        self.tree.add(gap.leaf, Summary { live: new.len as u32, astral, lowest: new.key });
        self.streams[run::slot(new.name)].index.append(run::counter(new.name), gap.leaf);
        self.live_bytes += text.len();
        self.finish_change(finger, run_count);
    }

    /// Records `delete` for the `len` characters from `place` on, which are in one run. Their text goes at once.
    #[inline]
    pub fn mark(&mut self, place: Place, len: u64, delete: Name) {
        let runs = self.open(place.leaf);
        let mut index = place.run;
        if place.offset > 0 {
            let rest = runs[index].split_off(place.offset);
            index += 1;
            runs.insert(index, rest);
        }
        if len < runs[index].len {
            let rest = runs[index].split_off(len);
            runs.insert(index + 1, rest);
        }
        let (earlier, run_count) = (std::mem::replace(&mut runs[index].deleted_by, delete), runs.len());
        self.streams[run::slot(delete)].markers += len;
        if earlier == run::LIVE {
            let position = place.before + place.offset as usize;
            let bytes = self.bytes(place.leaf, position..position + len as usize);
            let text = &mut self.leaves[place.leaf].text;
            let astral = if bytes.len() as u64 == len { 0 } else { utf8::count_astral(&text[bytes.clone()]) as u32 };
            self.live_bytes -= bytes.len();
            text.drain(bytes);
            let (live, astral) = ((len as u32).wrapping_neg(), astral.wrapping_neg());
            self.tree.add(place.leaf, Summary { live, astral, ..Summary::EMPTY });
            self.markers += len;
        } else {
            self.streams[run::slot(earlier)].markers -= len;
        }
        self.finish_change(place, run_count);
    }

    /// Where some characters are in their leaf's text.
    #[inline(always)]
    fn bytes(&self, leaf: usize, chars: Range<usize>) -> Range<usize> {
        let text = &self.leaves[leaf].text;
        if text.len() == self.tree.summary(leaf).live as usize {
            return chars;
        }
        let start = utf8::offset(text, chars.start);
        start..start + utf8::offset(&text[start..], chars.len())
    }

    #[inline]
    fn finish_change(&mut self, place: Place, run_count: usize) {
        if place.leaf != self.finger.leaf {
            self.finger_start = None;
        }
        self.finger = place;
        if run_count > MAX_RUNS || self.leaves[place.leaf].text.len() > MAX_BYTES {
            self.split(place.leaf);
        }
    }

    /// Halves a leaf that is too big, or cuts it into many after a long paste.
    #[cold]
    pub(super) fn split(&mut self, leaf: usize) {
        let (runs, text) = (self.open(leaf).clone(), std::mem::take(&mut self.leaves[leaf].text));
        let max_runs = if runs.len() > MAX_RUNS { MAX_RUNS * 5 / 8 } else { MAX_RUNS };
        let max_bytes = if text.len() > MAX_BYTES { FULL_BYTES } else { MAX_BYTES };
        let (mut moves, mut previous) = (Vec::with_capacity(runs.len() + 1), None);
        leaf::cut(runs, &text, max_runs, max_bytes, |runs, text| {
            let number = if let Some(previous) = previous {
                self.tree.insert_after(previous, Summary::of(runs, text));
                self.leaves.push(Leaf::default());
                self.leaves.len() - 1
            } else {
                self.tree.set(leaf, Summary::of(runs, text));
                leaf
            };
            runs.clone_into(self.open(number));
            self.leaves[number].text = text.into();
            moves.extend(runs.iter().map(|run| Move::new(run.name, Some(number))));
            previous = Some(number);
        });
        self.rehome(leaf, &mut moves);
        self.drop_finger();
    }

    /// Tells the indexes where every run that was in the leaf `from` is now.
    pub(super) fn rehome(&mut self, from: usize, moves: &mut [Move]) {
        moves.sort_unstable_by_key(|moved| moved.name);
        for moves in moves.chunk_by(|a, b| run::slot(a.name) == run::slot(b.name)) {
            self.streams[run::slot(moves[0].name)].index.rehome(from, moves);
        }
    }

    pub(super) fn drop_finger(&mut self) {
        (self.finger, self.finger_start) = (Place::START, None);
    }
}
