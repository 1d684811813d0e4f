//! The two measures of when something was agreed: its place in Raft's log, and the fleet's age.

use crate::change::Index;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A place in Raft's log. Of two logs, the one that ends at the greater position is the more up to date.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub term: u64,
    pub index: Index,
}

impl Position {
    /// Beyond any real term or index, and far from overflow.
    pub const LIMIT: u64 = 1 << 48;

    /// Whether a council can have got so far, if it has been restored that often. Each restoration makes more room, so
    /// no forged ledger can leave an operator without any.
    pub(super) fn is_within_reach(self, restorations: usize) -> bool {
        let councils = restorations as u64 + 1;
        self.term < Position::LIMIT / 2 + (councils << 40) && self.index.0 < councils << 32
    }

    pub fn is_sane(self) -> bool {
        self.term < Position::LIMIT && self.index.0 < Position::LIMIT
    }
}

/// The fleet's age, as leaders have measured it on their steady clocks. It may run slow, but never jumps ahead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Age {
    pub seconds: u32,
}

impl Age {
    pub fn after(self, time: Duration) -> Age {
        Age { seconds: self.seconds.saturating_add(time.as_secs().try_into().unwrap_or(u32::MAX)) }
    }

    /// Zero if `earlier` is in fact later.
    pub fn since(self, earlier: Age) -> Duration {
        Duration::from_secs(self.seconds.saturating_sub(earlier.seconds).into())
    }
}
