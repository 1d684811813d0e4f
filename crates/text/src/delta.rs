//! Bringing an older copy up to date. The simplest way that is right: the whole document.

use crate::{Document, Error, Version};

impl Document {
    /// What a replica that holds `since` needs to reach this document, which holds exactly `cut`.
    pub fn delta(&self, _since: &Version, _cut: &Version) -> Vec<u8> {
        self.snapshot()
    }

    /// The sender's document, purged to `stable`.
    pub fn with_delta(
        &self,
        _since: &Version,
        _cut: &Version,
        stable: &Version,
        bytes: &[u8],
    ) -> Result<Document, Error> {
        let mut document = Document::from_snapshot(bytes)?;
        document.purge(stable);
        Ok(document)
    }
}
