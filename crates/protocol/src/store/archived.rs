//! What a store remembers for [`archive`](crate::archive), so that whoever is lent the store can read a cut.

use crate::config::Thresholds;
use driftline_text::Version;
use std::sync::Arc;

/// Additions to an archive that have been decoded already, each under the hash of its bytes. Peers in one process that
/// are given the same keep their old streams once between them. It changes no answer.
#[derive(Clone, Debug, Default)]
pub struct DecodedArchive(pub(crate) Arc<[(blake3::Hash, Version)]>);

impl DecodedArchive {
    pub(crate) fn find(&self, bytes: &[u8]) -> Option<&Version> {
        let hash = (!self.0.is_empty()).then(|| blake3::hash(bytes))?;
        self.0.iter().find(|(known, _)| *known == hash).map(|(_, ids)| ids)
    }
}

/// The archive, as its slots have it.
pub(crate) struct Archived {
    pub ids: Version,
    /// How many additions it has had. None until they have been read.
    pub generation: Option<u32>,
    /// Fewer new streams than this are not worth an addition.
    pub least_streams: usize,
    pub decoded: DecodedArchive,
}

impl Default for Archived {
    fn default() -> Archived {
        let (ids, decoded) = Default::default();
        Archived { ids, generation: None, least_streams: Thresholds::USUAL.group_streams, decoded }
    }
}
