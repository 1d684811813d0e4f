//! How a document is laid out in memory.
//!
//! Characters that were typed together are one `run`, and a few dozen runs make a `leaf`. A `tree` over the leaves
//! finds a position, and an `index` for each stream finds an id, both in logarithmic time. Only the few leaves that are
//! being edited are kept unpacked.

mod build;
mod change;
mod chunk;
mod find;
mod image;
mod index;
mod leaf;
mod packed;
mod place;
pub mod run;
mod streams;
mod sweep;
mod tree;

pub use place::Place;
pub use streams::Streams;

use crate::utf8;
use crate::work::Step;
use leaf::Leaf;
use run::Run;
use std::collections::VecDeque;
use tree::{Summary, Tree};

/// Positions, in code points or in UTF-16 units, fit in 32 bits.
pub const MAX_BYTES: usize = u32::MAX as usize;

#[derive(Clone)]
pub struct Sequence {
    pub streams: Streams,
    leaves: Vec<Leaf>,
    tree: Tree,
    /// The leaves that are unpacked, oldest first.
    opened: VecDeque<u32>,
    /// The run of the last change. The next is usually right beside it.
    finger: Place,
    /// Where the finger's leaf starts in the visible text, if that is known.
    finger_start: Option<usize>,
    live_bytes: usize,
    markers: u64,
    /// Changes whenever the leaves get new numbers.
    generation: u64,
}

impl Default for Sequence {
    fn default() -> Sequence {
        Sequence::assemble(Streams::default(), vec![Leaf::default()], vec![(0, Summary::EMPTY)])
    }
}

impl Sequence {
    fn assemble(streams: Streams, leaves: Vec<Leaf>, order: Vec<(u32, Summary)>) -> Sequence {
        Sequence {
            live_bytes: leaves.iter().map(|leaf| leaf.text.len()).sum(),
            markers: streams.slots().iter().map(|stream| stream.markers).fold(0, u64::wrapping_add),
            streams,
            leaves,
            tree: Tree::new(order),
            opened: VecDeque::new(),
            finger: Place::START,
            finger_start: None,
            generation: 0,
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.tree.total().live as usize
    }

    pub fn len_utf16(&self) -> usize {
        utf16_weight(&self.tree.total())
    }

    pub fn live_bytes(&self) -> usize {
        self.live_bytes
    }

    pub fn markers(&self) -> u64 {
        self.markers
    }

    pub fn generation(&self) -> u64 {
        self.generation
    }

    pub fn heap_bytes(&self) -> usize {
        let leaves =
            self.leaves.capacity() * size_of::<Leaf>() + self.leaves.iter().map(Leaf::heap_bytes).sum::<usize>();
        leaves + self.opened.capacity() * size_of::<u32>() + self.tree.heap_bytes() + self.streams.heap_bytes()
    }

    /// The next leaf to the right that has any runs.
    pub fn next_leaf(&self, leaf: usize) -> Option<usize> {
        self.tree.next(leaf, |summary| !summary.is_empty())
    }

    /// The numbers of the first leaf and of all others that have runs, from left to right.
    fn order(&self) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(0), |&leaf| self.next_leaf(leaf))
    }

    /// Visits every run, from left to right.
    pub fn for_each_run(&self, mut visit: impl FnMut(&Run)) {
        for leaf in self.order() {
            let runs = self.leaves[leaf].runs();
            Step::RunVisited.charge(runs.len());
            runs.iter().for_each(&mut visit);
        }
    }

    /// The runs from the start of the leaf that has this visible character, with the position of that start.
    pub fn runs_from(&self, position: usize) -> (usize, impl Iterator<Item = Run>) {
        let (first, before) = match position {
            0 => (0, Summary::EMPTY),
            _ => self.tree.descend(position, |summary| summary.live as usize),
        };
        let leaves = std::iter::successors(Some(first), |&leaf| self.next_leaf(leaf));
        let runs = leaves.flat_map(|leaf| self.leaves[leaf].runs().into_owned());
        (before.live as usize, runs.inspect(|_| Step::RunVisited.charge(1)))
    }

    /// Hands over every run, from left to right, and frees each leaf as it goes. Only the streams' ids are left.
    pub fn drain_runs(&mut self) -> impl Iterator<Item = Run> + use<> {
        self.streams.slots_mut().iter_mut().for_each(|stream| stream.index = Default::default());
        let (order, mut leaves) = (self.order().collect::<Vec<_>>(), std::mem::take(&mut self.leaves));
        order.into_iter().flat_map(move |leaf| std::mem::take(&mut leaves[leaf]).runs().into_owned())
    }

    pub fn text(&self) -> String {
        let mut text = String::with_capacity(self.live_bytes);
        text.extend(self.order().map(|leaf| self.leaves[leaf].text.as_str()));
        text
    }

    /// The `len` visible characters from `position` on.
    pub fn slice(&self, position: usize, mut len: usize) -> String {
        let (first, before) = self.tree.descend(position, |summary| summary.live as usize);
        let (mut slice, mut skipped) = (String::with_capacity(len), position - before.live as usize);
        let mut leaf = Some(first);
        while let Some(at) = leaf.filter(|_| len > 0) {
            let (mut text, live) = (self.leaves[at].text.as_str(), self.tree.summary(at).live as usize);
            let start = std::mem::take(&mut skipped).min(live);
            let count = len.min(live - start);
            if text.len() == live {
                slice.push_str(&text[start..start + count]);
            } else {
                utf8::take(&mut text, start as u64);
                slice.push_str(utf8::take(&mut text, count as u64));
            }
            len -= count;
            leaf = self.tree.next(at, |summary| summary.live > 0);
        }
        slice
    }

    /// So many characters of the live run at `place`.
    pub fn text_at(&self, place: Place, len: u64) -> &str {
        let mut text = self.leaves[place.leaf].text.as_str();
        utf8::take(&mut text, place.before as u64 + place.offset);
        utf8::take(&mut text, len)
    }

    /// Visits the ids of the visible characters in `range`, from left to right.
    pub fn for_each_span_in(&self, range: std::ops::Range<usize>, mut visit: impl FnMut(crate::Span)) {
        if range.is_empty() || range.start >= self.len() {
            return;
        }
        let (first, before) = self.tree.descend(range.start, |summary| summary.live as usize);
        let (mut leaf, mut position) = (Some(first), before.live as usize);
        while let Some(at) = leaf.filter(|_| position < range.end) {
            self.leaves[at].visit_live_while(|name, len| {
                let (start, end) = (position.max(range.start), range.end.min(position + len as usize));
                if start < end {
                    let first = self.streams.id(name).plus((start - position) as u64);
                    visit(crate::Span { start: first, len: (end - start) as u64 });
                }
                position += len as usize;
                position < range.end
            });
            leaf = self.tree.next(at, |summary| summary.live > 0);
        }
    }

    pub fn to_utf16(&self, position: usize) -> usize {
        let (leaf, before) = self.tree.descend(position, |summary| summary.live as usize);
        let text = utf8::take(&mut self.leaves[leaf].text.as_str(), (position - before.live as usize) as u64);
        position + before.astral as usize + utf8::count_astral(text)
    }

    /// The position at a UTF-16 offset, unless that splits a character.
    pub fn position_at_utf16(&self, offset: usize) -> Option<usize> {
        let (leaf, before) = self.tree.descend(offset, utf16_weight);
        let (mut position, mut units) = (before.live as usize, utf16_weight(&before));
        let mut chars = self.leaves[leaf].text.chars();
        while units < offset {
            units += chars.next()?.len_utf16();
            position += 1;
        }
        (units == offset).then_some(position)
    }
}

fn utf16_weight(summary: &Summary) -> usize {
    summary.live as usize + summary.astral as usize
}
