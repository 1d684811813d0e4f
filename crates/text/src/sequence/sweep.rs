//! What a purge does to the layout, a leaf at a time.

use super::Sequence;
use super::leaf::{FULL_BYTES, FULL_RUNS, Leaf, MAX_RUNS};
use super::run::{self, LOWEST, Name, Run};
use super::tree::{Summary, Tree};
use driftline_rules::Rule;

impl Sequence {
    /// Drops the markers in `leaf` whose delete is stable, and lowers the keys of stable inserts. `stable` says how
    /// many names from the given one on are. Returns the highest key that was forgotten, and the number of runs seen.
    pub fn sweep(&mut self, leaf: usize, mut stable: impl FnMut(Name) -> u64) -> (u64, usize) {
        let runs = self.leaves[leaf].runs();
        let seen = runs.len();
        let mut goes = |run: &Run| !run.is_live() && stable(run.deleted_by) > 0;
        let gone: Vec<bool> = runs.iter().map(&mut goes).collect();
        let (mut kept, mut moves) = (Vec::with_capacity(seen + 1), Vec::with_capacity(seen));
        let (mut forgotten, mut barrier) = (LOWEST, false);
        for (&(mut run), &gone) in runs.iter().zip(&gone) {
            moves.push((run.name, (!gone).then_some(leaf)));
            if gone {
                forgotten = forgotten.max(run::key_at(run.key, run.len - 1));
                self.streams[run::slot(run.deleted_by)].markers -= run.len;
                self.markers -= run.len;
                barrier = Rule::Barrier.holds();
                continue;
            }
            let mut lowered = if run.key == LOWEST { 0 } else { stable(run.name).min(run.len) };
            if lowered > 0 {
                forgotten = forgotten.max(run.key + lowered - 1);
            }
            lowered = lowered.max(std::mem::take(&mut barrier).into());
            if lowered > 0 {
                let rest = run.split_off(lowered);
                run::push(&mut kept, Run { key: LOWEST, ..run });
                run = rest;
            }
            if run.len > 0 {
                run::push(&mut kept, run);
            }
        }
        if kept[..] == runs[..] {
            return (forgotten, seen);
        }
        if gone.contains(&true) {
            self.rehome(leaf, &mut moves);
        }
        // The barrier goes up before this call returns, because an edit may come before the next leaf's turn.
        if let Some(next) = self.next_leaf(leaf).filter(|_| barrier) {
            self.raise_barrier(next);
        }
        self.replace_runs(leaf, kept);
        (forgotten, seen)
    }

    fn raise_barrier(&mut self, leaf: usize) {
        if self.leaves[leaf].first().is_some_and(|first| first.key != LOWEST) {
            let mut runs = self.leaves[leaf].runs().into_owned();
            let rest = runs[0].split_off(1);
            runs[0].key = LOWEST;
            runs.splice(1..1, (rest.len > 0).then_some(rest));
            self.replace_runs(leaf, runs);
        }
    }

    fn replace_runs(&mut self, leaf: usize, runs: Vec<Run>) {
        self.leaves[leaf] = Leaf::new(runs, std::mem::take(&mut self.leaves[leaf].text));
        self.tree.set(leaf, self.leaves[leaf].summary());
        self.drop_finger();
        if self.leaves[leaf].run_count() > MAX_RUNS {
            self.split(leaf);
        }
    }

    /// Moves everything in `right` to the leaf on its left, if there is room.
    pub fn join(&mut self, left: usize, right: usize) -> bool {
        let [a, b] = [&self.leaves[left], &self.leaves[right]];
        let fits = a.run_count() + b.run_count() <= FULL_RUNS && a.text.len() + b.text.len() <= FULL_BYTES;
        if b.run_count() == 0 || !fits {
            return b.run_count() == 0;
        }
        let (mut runs, moved) = (a.runs().into_owned(), std::mem::take(&mut self.leaves[right]));
        let mut moves = Vec::with_capacity(moved.run_count());
        for &run in moved.runs().iter() {
            moves.push((run.name, Some(left)));
            run::push(&mut runs, run);
        }
        self.rehome(right, &mut moves);
        self.tree.set(right, Summary::EMPTY);
        self.leaves[left].text.push_str(&moved.text);
        self.replace_runs(left, runs);
        true
    }

    pub fn close(&mut self, leaf: usize) {
        self.leaves[leaf].close();
    }

    /// Gives back the room of emptied leaves, once there are enough to pay for numbering the rest afresh.
    pub fn shrink(&mut self) {
        let order: Vec<usize> = std::iter::successors(Some(0), |&leaf| self.next_leaf(leaf)).collect();
        if (self.leaves.len() - order.len()) * 16 > order.len() {
            let mut numbers = vec![0; self.leaves.len()];
            order.iter().zip(0..).for_each(|(&leaf, number)| numbers[leaf] = number);
            self.streams.slots_mut().iter_mut().for_each(|stream| stream.index.renumber(&numbers));
            self.tree = Tree::new(order.iter().map(|&leaf| self.tree.summary(leaf)).collect());
            self.leaves = order.iter().map(|&leaf| std::mem::take(&mut self.leaves[leaf])).collect();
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
