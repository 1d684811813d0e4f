//! Which of two shipmates' [bulletins](super::bulletin) is the later.

use crate::identity::PeerId;
use serde::{Deserialize, Serialize};

/// The later is the greater.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition {
    /// The highest that has been read from the site.
    pub(super) stamp: u64,
    pub(super) changes: u64,
    pub(super) by: Option<PeerId>,
}
