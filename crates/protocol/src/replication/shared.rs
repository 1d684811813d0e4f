//! The checkpoints that ledger updates have carried over one link, which either end may name by their index alone.
//!
//! A message that names one can be any time on its way, while further updates go in the other direction. So each end says now and
//! then which it will name no longer, and the other keeps the rest.

use crate::change::Index;
use crate::ledger::Checkpoint;
use std::collections::VecDeque;

/// An end names only the newest few, and says where those begin after every few more.
const NAMED: usize = 3;
const UNTOLD: usize = 4;
const FEWEST_KEPT: usize = 8;
/// Two hours' worth. A neighbour that names an older one loses its link.
const MOST_KEPT: usize = 256;

#[derive(Default)]
pub struct SharedCheckpoints {
    kept: VecDeque<Checkpoint>,
    /// Each end has said that it names none before this.
    ours_from: Index,
    theirs_from: Index,
    untold: usize,
}

impl SharedCheckpoints {
    /// A ledger update has carried this checkpoint, in either direction.
    pub fn add(&mut self, checkpoint: &Checkpoint) {
        if self.get(checkpoint.index).is_none() {
            self.kept.push_back(checkpoint.clone());
            self.kept.drain(..self.kept.len().saturating_sub(MOST_KEPT));
            self.untold += 1;
            self.hear_names_from(self.theirs_from);
        }
    }

    pub fn get(&self, index: Index) -> Option<&Checkpoint> {
        self.kept.iter().find(|kept| kept.index == index)
    }

    pub fn may_name(&self, index: Index) -> bool {
        index >= self.ours_from && self.newest().any(|newest| newest == index)
    }

    /// The last to be added, if this end may name it.
    pub fn last(&self) -> Option<&Checkpoint> {
        self.kept.back().filter(|last| self.may_name(last.index))
    }

    /// The index before which this end will name none, if it is time to say so.
    pub fn news(&mut self) -> Option<Index> {
        (self.untold >= UNTOLD).then(|| {
            (self.ours_from, self.untold) = (self.newest().min().unwrap_or_default().max(self.ours_from), 0);
            self.ours_from
        })
    }

    pub fn hear_names_from(&mut self, index: Index) {
        self.theirs_from = self.theirs_from.max(index);
        while self.kept.len() > FEWEST_KEPT && self.kept[0].index < self.theirs_from {
            self.kept.pop_front();
        }
    }

    /// For a neighbour that has nothing to name them in.
    pub fn keep_few(&mut self) {
        self.kept.drain(..self.kept.len().saturating_sub(FEWEST_KEPT));
    }

    fn newest(&self) -> impl Iterator<Item = Index> {
        self.kept.iter().rev().take(NAMED).map(|kept| kept.index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_is_kept_for_as_long_as_its_name_may_be_on_its_way_and_no_longer() {
        names_arrive_after(100);
    }

    #[test]
    #[should_panic(expected = "it is forgotten")]
    fn known_issue_a_checkpoint_is_forgotten_if_its_name_takes_over_two_hours() {
        names_arrive_after(300);
    }

    fn names_arrive_after(updates: u64) {
        let [mut parent, mut child] = [(); 2].map(|()| SharedCheckpoints::default());
        let mut on_their_way = VecDeque::new();
        for index in (1..1000).map(Index) {
            let checkpoint = Checkpoint { index, ..Checkpoint::default() };
            [&mut parent, &mut child].into_iter().for_each(|end| end.add(&checkpoint));
            let oldest = (0..=index.0).map(Index).find(|&index| child.may_name(index)).unwrap();
            on_their_way.push_back((oldest, child.news()));
            if index.0 % updates == 0 {
                for (named, news) in on_their_way.drain(..) {
                    assert!(parent.get(named).is_some(), "it is forgotten");
                    news.into_iter().for_each(|index| parent.hear_names_from(index));
                }
                assert_eq!(parent.kept.len(), FEWEST_KEPT);
            }
        }
    }
}
