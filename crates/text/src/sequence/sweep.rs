//! What a purge does to the layout, a leaf at a time.

use super::Sequence;
use super::index::Move;
use super::leaf::{FULL_BYTES, FULL_RUNS, MAX_RUNS};
use super::run::{self, LOWEST, Name, Run};
use super::tree::{Summary, Tree};
use crate::Span;
use crate::fingerprint::Fingerprint;
use crate::work::Step;
use driftline_rules::Rule;
use std::mem;

impl Sequence {
    pub fn run_count(&self, leaf: usize) -> usize {
        self.leaves[leaf].run_count()
    }

    /// Drops the markers in `leaf` whose delete is stable, and lowers the keys of stable inserts. `stable` says how
    /// many names from the given one on are. Returns the highest key and the characters that were forgotten.
    pub fn sweep(&mut self, leaf: usize, mut stable: impl FnMut(Name) -> u64) -> (u64, Fingerprint) {
        Step::RunVisited.charge(self.run_count(leaf));
        let changes =
            |run: &Run| (run.key != LOWEST && stable(run.name) > 0) || (!run.is_live() && stable(run.deleted_by) > 0);
        if !self.leaves[leaf].any_unsettled(changes) {
            return (LOWEST, Fingerprint::default());
        }
        let runs = mem::replace(self.open(leaf), Vec::with_capacity(MAX_RUNS + 2));
        let (kept, markers) = (self.leaves[leaf].open_runs(), self.markers);
        let (mut moves, mut forgotten, mut barrier) = (Vec::with_capacity(runs.len()), LOWEST, false);
        let mut purged = Fingerprint::default();
        for mut run in runs {
            let goes = !run.is_live() && stable(run.deleted_by) > 0;
            moves.push(Move::new(run.name, (!goes).then_some(leaf)));
            if goes {
                forgotten = forgotten.max(run::key_at(run.key, run.len - 1));
                self.streams[run::slot(run.deleted_by)].markers -= run.len;
                self.markers -= run.len;
                purged = purged + Span { start: self.streams.id(run.name), len: run.len }.into();
                barrier = Rule::Barrier.holds();
                continue;
            }
            let mut lowered = if run.key == LOWEST { 0 } else { stable(run.name).min(run.len) };
            if lowered > 0 {
                forgotten = forgotten.max(run.key + lowered - 1);
            }
            lowered = lowered.max(mem::take(&mut barrier).into());
            if lowered > 0 {
                let rest = run.split_off(lowered);
                run::push(kept, Run { key: LOWEST, ..run });
                run = rest;
            }
            if run.len > 0 {
                run::push(kept, run);
            }
        }
        if self.markers < markers {
            self.rehome(leaf, &mut moves);
        }
        // The barrier goes up before this call returns, because an edit may come before the next leaf's turn.
        if let Some(next) = self.next_leaf(leaf).filter(|_| barrier) {
            self.raise_barrier(next);
        }
        self.sum_up(leaf);
        (forgotten, purged)
    }

    fn raise_barrier(&mut self, leaf: usize) {
        if self.leaves[leaf].first().is_some_and(|first| first.key != LOWEST) {
            let runs = self.open(leaf);
            let rest = runs[0].split_off(1);
            runs[0].key = LOWEST;
            runs.splice(1..1, (rest.len > 0).then_some(rest));
            self.sum_up(leaf);
        }
    }

    /// Moves everything in `right` to the leaf on its left, if there is room.
    pub fn join(&mut self, left: usize, right: usize) -> bool {
        let [a, b] = [&self.leaves[left], &self.leaves[right]];
        let fits = a.run_count() + b.run_count() <= FULL_RUNS && a.text.len() + b.text.len() <= FULL_BYTES;
        if b.run_count() == 0 || !fits {
            return b.run_count() == 0;
        }
        let moved = mem::take(&mut self.leaves[right]);
        let (runs, mut moves) = (self.open(left), Vec::with_capacity(moved.run_count()));
        for &run in moved.runs().iter() {
            moves.push(Move::new(run.name, Some(left)));
            run::push(runs, run);
        }
        self.rehome(right, &mut moves);
        self.tree.set(right, Summary::EMPTY);
        self.leaves[left].text.push_str(&moved.text);
        self.sum_up(left);
        true
    }

    /// Catches up with a leaf whose runs were rewritten.
    fn sum_up(&mut self, leaf: usize) {
        self.tree.set(leaf, Summary::of(&self.leaves[leaf].runs(), &self.leaves[leaf].text));
        self.drop_finger();
        if self.run_count(leaf) > MAX_RUNS {
            self.split(leaf);
        }
    }

    /// Packs every leaf, and drops the emptied ones once there are enough to pay for numbering the rest afresh.
    pub fn shrink(&mut self) {
        for leaf in mem::take(&mut self.opened) {
            self.leaves[leaf as usize].close();
        }
        let order: Vec<usize> = self.order().collect();
        if (self.leaves.len() - order.len()) * 16 > order.len() {
            let mut numbers = vec![0; self.leaves.len()];
            order.iter().zip(0..).for_each(|(&leaf, number)| numbers[leaf] = number);
            self.streams.slots_mut().iter_mut().for_each(|stream| stream.index = stream.index.renumbered(&numbers));
            self.tree = Tree::new(order.iter().map(|&leaf| (numbers[leaf], self.tree.summary(leaf))).collect());
            self.leaves = order.iter().map(|&leaf| mem::take(&mut self.leaves[leaf])).collect();
            self.generation += 1;
            self.drop_finger();
        }
        self.leaves.shrink_to_fit();
        self.tree.shrink();
    }

    /// Whether a cursor that was left at `leaf` can go on from there.
    pub fn has_leaf(&self, leaf: usize) -> bool {
        leaf < self.leaves.len()
    }
}
