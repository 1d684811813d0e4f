//! The ids that a link may still bring in a version that a [claim](super::claims) has killed.

use super::low_priority::Place;
use crate::change::Index;
use driftline_text::{Span, Version};
use std::sync::Arc;

/// Where one link stands with the claims that its ends have read.
#[derive(Default)]
pub struct LinkClaims {
    /// Each claim's, with where it stands.
    pub suspect: Vec<(Index, Arc<Version>)>,
    /// The neighbour has yet to be told that this peer has read the newest.
    pub is_untold: bool,
    /// The low-priority queue may have changes up to here that this peer has since withdrawn.
    pub retracted_at: Place,
}

impl LinkClaims {
    /// Whether this change may be a version that a claim has killed.
    pub fn suspects(&self, ids: Span) -> bool {
        self.suspect.iter().any(|(_, claimed)| claimed.touches(ids))
    }

    /// Whatever is taken from now on was sent by a neighbour that had read so far.
    pub fn clear_through(&mut self, read: Index) {
        self.suspect.retain(|&(index, _)| index > read);
    }
}
