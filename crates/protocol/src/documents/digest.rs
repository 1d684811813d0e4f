//! Digests of documents at rest, which neighbours compare.
//!
//! Peers that hold the same checkpoint should have the same text. Ids alone cannot show it if they do not, as after a
//! machine was reverted with its memory and gave two edits the same ids.

use super::state::Documents;
use super::thin::thin_base;
use crate::change::{DocId, Index};
use crate::env::Env;
use crate::store::encode;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// What one peer tells a neighbour of one document.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Digest {
    /// Its identity.
    pub doc: String,
    /// The document is the same at all these checkpoints.
    pub checkpoints: RangeInclusive<Index>,
    /// See [`hash_of_base`].
    pub hash: [u8; 8],
    /// The sender has met another text, and asks for the receiver's digest.
    pub is_disputed: bool,
    /// Another neighbour of the sender has said the same since.
    pub is_seconded: bool,
}

/// The checkpoints at which the document is just what its base holds. None unless it is sound and has no journal.
pub fn checkpoints_at_rest(documents: &Documents, doc: DocId) -> Option<RangeInclusive<Index>> {
    let (meta, level) = (&documents.catalog[doc], documents.level(doc).index);
    let is_at_rest = meta.base.at > Index(0) && meta.journal.is_empty() && documents.is_whole(doc);
    (is_at_rest && documents.progress.write_offs(meta.base.changed, level).is_empty())
        .then_some(meta.base.changed..=level)
}

/// Of its live text and their ids. Markers are left out, since peers purge at different times. None if it is damaged.
pub fn hash_of_base(env: &mut Env, documents: &mut Documents, doc: DocId) -> Option<[u8; 8]> {
    let base = thin_base(env, documents, doc, &Default::default())?.document;
    let mut hasher = blake3::Hasher::new();
    hasher.update(&encode(&base.runs(0..base.len()))).update(base.text().as_bytes());
    hasher.finalize().as_bytes().first_chunk().copied()
}
