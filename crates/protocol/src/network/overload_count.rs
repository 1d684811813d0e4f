//! What neighbours tell each other of an overload.

use crate::identity::PeerId;
use serde::{Deserialize, Serialize};

/// The members that are behind for want of processor time.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overload {
    /// One whose processor is full, for `status` to name.
    pub example: PeerId,
    pub members: u16,
}
