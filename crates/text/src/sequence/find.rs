//! Finding a place: by position, by name, or by the insertion scan.

use super::run::{self, Name, Run};
use super::{Place, Sequence};
use crate::StreamId;
use smallvec::SmallVec;
use std::ops::Range;

impl Sequence {
    /// The character at `place`, and the rest of its run.
    #[inline(always)]
    pub fn rest(&mut self, place: Place) -> Run {
        let mut run = self.open(place.leaf)[place.run];
        run.split_off(place.offset)
    }

    /// The visible character at `position`, which must exist.
    #[inline]
    pub fn seek(&mut self, position: usize) -> Place {
        let near = |&start: &usize| position.wrapping_sub(start) < self.tree.summary(self.finger.leaf).live as usize;
        let start = self.finger_start.filter(near).unwrap_or_else(|| {
            let (leaf, before) = self.tree.descend(position, |summary| summary.live as usize);
            (self.finger, self.finger_start) = (Place::start_of(leaf), Some(before.live as usize));
            before.live as usize
        });
        let (target, mut place) = (position - start, self.finger);
        let runs = self.open(place.leaf);
        while place.before > target {
            place.run -= 1;
            place.before -= runs[place.run].live();
        }
        while place.before + runs[place.run].live() <= target {
            place.before += runs[place.run].live();
            place.run += 1;
        }
        Place { offset: (target - place.before) as u64, ..place }
    }

    /// The character called `name`, deleted or not.
    #[inline]
    pub fn find(&mut self, name: Name) -> Option<Place> {
        let finger = self.finger;
        match self.leaves[finger.leaf].open_run(finger.run) {
            Some(run) if run.contains(name) => Some(Place { offset: name - run.name, ..finger }),
            _ => self.look_up(name),
        }
    }

    fn look_up(&mut self, name: Name) -> Option<Place> {
        let (leaf, mut near) = (self.leaf_of(name)?, self.finger);
        let runs = self.open(leaf);
        if leaf != near.leaf {
            self.finger = locate(runs, Place::start_of(leaf), name)?;
            self.finger_start = None;
            return Some(self.finger);
        }
        // A backspace goes one run to the left, and a long delete a few to the right.
        if let Some(run) = near.run.checked_sub(1) {
            near = Place { run, before: near.before - runs[run].live(), ..near };
        }
        self.finger = locate(runs, near, name).or_else(|| locate(runs, Place::start_of(leaf), name))?;
        Some(self.finger)
    }

    /// The first of the names from `name` up to `end`, in one stream, that is in the sequence.
    pub fn find_first(&mut self, name: Name, end: Name) -> Option<Place> {
        self.find(self.first_present(name, end)?)
    }

    /// The same as a name. Opens no leaf.
    pub fn first_present(&self, mut name: Name, end: Name) -> Option<Name> {
        while name < end {
            let next = self.streams[run::slot(name)].index.step_after(run::counter(name));
            let next = next.map_or(end, |counter| end.min(run::name(run::slot(name), counter)));
            if let Some(leaf) = self.leaf_of(name) {
                let runs = self.leaves[leaf].runs();
                let runs = runs.iter().filter(|run| run.name + run.len > name && run.name < next);
                if let Some(first) = runs.map(|run| run.name.max(name)).min() {
                    return Some(first);
                }
            }
            name = next;
        }
        None
    }

    /// Where the live characters from `name` up to `end`, in one stream, stand, in the order of their names. Opens no leaf.
    pub fn stretches(&self, mut name: Name, end: Name) -> impl Iterator<Item = Range<usize>> + use<> {
        let mut found = SmallVec::<[(Name, Range<usize>); 4]>::new();
        while name < end {
            let index = &self.streams[run::slot(name)].index;
            let next = if name + 1 < end { index.step_after(run::counter(name)) } else { None };
            let next = next.map_or(end, |counter| end.min(run::name(run::slot(name), counter)));
            if let Some(leaf) = self.leaf_of(name).filter(|&leaf| !self.leaves[leaf].text.is_empty()) {
                let (mut start, mut before) = (None, 0);
                self.leaves[leaf].visit_live_while(|first, len| {
                    let (from, to) = (first.max(name), next.min(first + len));
                    if from < to {
                        let at = *start.get_or_insert_with(|| self.tree.start(leaf)) + before;
                        found.push((from, at + (from - first) as usize..at + (to - first) as usize));
                    }
                    before += len as usize;
                    (from, to) != (name, next)
                });
            }
            name = next;
        }
        found.sort_unstable_by_key(|&(name, _)| name);
        found.into_iter().map(|(_, stretch)| stretch)
    }

    /// How many visible characters come before `place`.
    pub fn position(&mut self, place: Place) -> usize {
        let inside = self.open(place.leaf).get(place.run).map_or(0, |run| run.live().min(place.offset as usize));
        self.tree.start(place.leaf) + place.before + inside
    }

    /// The position of a character, and its run. Opens no leaf.
    pub fn position_of(&self, name: Name) -> Option<(usize, Run)> {
        let leaf = self.leaf_of(name)?;
        let runs = self.leaves[leaf].runs();
        let place = locate(&runs, Place::start_of(leaf), name)?;
        let run = runs[place.run];
        Some((self.tree.start(leaf) + place.before + run.live().min(place.offset as usize), run))
    }

    /// The key of whatever is right of `gap`.
    #[inline]
    pub fn key_after(&mut self, gap: Place) -> u64 {
        let runs = self.open(gap.leaf);
        let next = match runs.get(gap.run) {
            Some(run) if gap.offset < run.len => return run::key_at(run.key, gap.offset),
            _ => runs.get(gap.run + 1).copied(),
        };
        next.or_else(|| self.leaves[self.next_leaf(gap.leaf)?].first()).map_or(run::LOWEST, |run| run.key)
    }

    /// The marker that follows a character, or the start, in its leaf. Only a replica that breaks a rule wants it.
    pub fn marker_after(&mut self, place: Option<Place>) -> Option<Place> {
        let leaf = place.map_or(0, |place| place.leaf);
        let index = match place {
            Some(place) if self.rest(place).len > 1 => return None,
            Some(place) => place.run + 1,
            None => 0,
        };
        let marker = *self.open(leaf).get(index).filter(|run| !run.is_live())?;
        self.find(marker.name)
    }

    /// The insertion scan: moves right from `gap`, past every character whose key is above `(clock, stream)`.
    pub fn pass_greater(&mut self, mut gap: Place, clock: u64, stream: StreamId) -> Place {
        // Keys rise along a run, so the scan passes all the rest of one or none of it.
        let greater = |sequence: &Sequence, run: Run| {
            run.key > clock || (run.key == clock && sequence.streams.id(run.name).stream > stream)
        };
        loop {
            let mut next = gap;
            while let Some(mut run) = self.open(next.leaf).get(next.run).copied() {
                let (len, live) = (run.len, run.live());
                if next.offset < len && !greater(self, run.split_off(next.offset)) {
                    return gap;
                }
                gap = Place { offset: len, ..next };
                next = Place { run: next.run + 1, offset: 0, before: next.before + live, ..next };
            }
            let right = self.next_leaf(gap.leaf).and_then(|leaf| self.leaves[leaf].first());
            if !right.is_some_and(|run| greater(self, run)) {
                return gap;
            }
            let stopping = self.tree.next(gap.leaf, |summary| summary.lowest <= clock);
            gap = Place::start_of(stopping.unwrap_or_else(|| self.tree.descend(usize::MAX, |_| 0).0));
        }
    }

    #[inline]
    fn leaf_of(&self, name: Name) -> Option<usize> {
        self.streams[run::slot(name)].index.leaf(run::counter(name))
    }
}

/// Looks for `name` in one leaf's runs, from `place` on.
#[inline]
fn locate(runs: &[Run], mut place: Place, name: Name) -> Option<Place> {
    for run in &runs[place.run..] {
        if run.contains(name) {
            return Some(Place { offset: name - run.name, ..place });
        }
        (place.run, place.before) = (place.run + 1, place.before + run.live());
    }
    None
}
