//! What a store remembers for [`archive`](crate::archive), so that whoever is lent the store can read a cut.

use crate::config::Thresholds;
use driftline_text::Version;

/// The archive, as its slots have it.
pub(crate) struct Archived {
    pub ids: Version,
    /// How many additions it has had. None until they have been read.
    pub generation: Option<u32>,
    /// Fewer new streams than this are not worth an addition.
    pub least_streams: usize,
}

impl Default for Archived {
    fn default() -> Archived {
        Archived { ids: Version::default(), generation: None, least_streams: Thresholds::USUAL.group_streams }
    }
}
