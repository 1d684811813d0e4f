//! What a store remembers for [`archive`](crate::archive), so that whoever is lent the store can read a cut.

use crate::config::{DecodedArchive, Thresholds};
use driftline_text::{Pager, Version};
use std::sync::Arc;

/// The archive, as its slots have it.
pub(crate) struct Archived {
    pub ids: Version,
    /// How many additions it has had. None until they have been read.
    pub generation: Option<u32>,
    /// Fewer new streams than this are not worth an addition.
    pub least_streams: usize,
    pub decoded: DecodedArchive,
    /// It has the old groups of `ids`, and so of every cut.
    pub pager: Option<Arc<Pager>>,
}

impl Default for Archived {
    fn default() -> Archived {
        let (ids, decoded) = Default::default();
        Archived { ids, generation: None, least_streams: Thresholds::USUAL.group_streams, decoded, pager: None }
    }
}
