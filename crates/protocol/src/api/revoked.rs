//! What an operator is told of the edits that a revocation took out.

use crate::identity::PeerId;
use std::sync::Arc;

/// One revoked author's edits to one document, which one peer has taken out and kept.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RevokedEdits {
    /// Names exactly these edits on that holder.
    pub key: u64,
    /// The document's identity.
    pub doc: Arc<str>,
    /// Who has the text.
    pub holder: PeerId,
    /// The revoked peer.
    pub author: PeerId,
    /// How many characters they add.
    pub inserted: u64,
    /// How many they delete.
    pub deleted: u64,
    /// An operator wants them back, and the holder has yet to make them.
    pub is_asked_for: bool,
}
