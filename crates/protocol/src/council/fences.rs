//! One key has one vote, however many processes run with it.
//!
//! A voter's fence is later than that of any earlier process with its key, and every majority has a voter that has seen
//! it. Each of Raft's messages carries the fences that its sender knows. So before a majority can count an earlier process,
//! it hears of the later one. The earlier is then ignored until it has been confirmed anew, which ends the other's turn.
//!
//! These are the crash vectors of the paper that `confirmation` names.

use crate::identity::PeerId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The latest fence of each voter.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Fences(BTreeMap<PeerId, u64>);

impl Fences {
    pub fn one(voter: PeerId, fence: u64) -> Fences {
        Fences([(voter, fence)].into())
    }

    /// Zero if none is known.
    pub fn of(&self, voter: PeerId) -> u64 {
        self.0.get(&voter).copied().unwrap_or(0)
    }

    pub fn highest(&self) -> u64 {
        self.0.values().copied().max().unwrap_or(0)
    }

    pub fn among(&self, is_wanted: impl Fn(PeerId) -> bool) -> Fences {
        Fences(self.0.iter().map(|(&voter, &fence)| (voter, fence)).filter(|it| is_wanted(it.0)).collect())
    }

    pub fn includes(&self, other: &Fences) -> bool {
        other.0.iter().all(|(&voter, &fence)| fence <= self.of(voter))
    }

    pub fn merge(&mut self, other: &Fences) {
        for (&voter, &fence) in &other.0 {
            self.0.insert(voter, fence.max(self.of(voter)));
        }
    }
}
