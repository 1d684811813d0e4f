//! What a link remembers for [`post`](super::post).

use super::parcels::{Edition, RollCall};
use crate::selection::Selection;
use std::collections::BTreeMap;

/// What has passed on one link.
#[derive(Default)]
pub struct Told {
    pub(super) their_needs: Option<Selection>,
    /// With all that they were worked out from.
    pub(super) our_needs: Option<(Selection, Vec<Selection>)>,
    /// The latest that the neighbour is known to have, by site.
    pub(super) editions: BTreeMap<String, Edition>,
    pub(super) their_roll_call: RollCall,
    pub(super) our_roll_call: RollCall,
}
