//! The operators' settings for how long cleanup waits. `silence` applies them.

use serde::{Deserialize, Serialize};
use std::time::Duration;

const HOUR: Duration = Duration::from_secs(3600);

/// What the council does about members that stop acknowledging checkpoints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// How long a member may be silent before everyone is told of it.
    pub warn_after: Duration,
    /// None leaves every removal to operators.
    pub remove_after: Option<Duration>,
    /// Whether cleanup waits for every member to hand in what it holds of a removed peer's edits. Safety does not rest
    /// on that, so tests turn it off to make more edits die. An operator cannot.
    pub awaits_hand_in: bool,
}

impl Policy {
    /// Warns after two days, and leaves every removal to operators.
    pub const NEVER_REMOVE: Policy =
        Policy { warn_after: HOUR.saturating_mul(48), remove_after: None, awaits_hand_in: true };

    /// Whether every removal would follow a warning.
    pub(crate) fn is_valid(&self) -> bool {
        !self.warn_after.is_zero() && self.remove_after.is_none_or(|remove_after| remove_after > self.warn_after)
    }
}

impl Default for Policy {
    fn default() -> Policy {
        Policy { remove_after: Some(HOUR * 24 * 7), ..Policy::NEVER_REMOVE }
    }
}
