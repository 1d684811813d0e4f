//! What peers know a document by.
//!
//! A document's *identity* never changes, and is what edits, links and disks name. People know it by a *name*, which has no
//! control character. An identity may have one kind, so there are identities that no name can be mistaken for. Those
//! that begin with it are of *hidden* documents, which peers write for each other.

use crate::change::MAX_NAME_BYTES;

/// The control character that an identity may have.
const MARK: char = '\u{1f}';
const SEALS: &str = "\u{1f}seals/";

/// Room for the longest name, with all that may be put around it.
pub const MAX_IDENTITY_BYTES: usize = MAX_NAME_BYTES + 64;

/// Whether peers may know a document by this.
pub fn is_valid_identity(identity: &str) -> bool {
    (1..=MAX_IDENTITY_BYTES).contains(&identity.len()) && !identity.contains(|c: char| c.is_control() && c != MARK)
}

/// Whether lists, searches, exports and reports leave the document out.
pub fn is_hidden(identity: &str) -> bool {
    identity.starts_with(MARK)
}

/// The hidden document that has this one's seals.
pub fn seals_of(identity: &str) -> String {
    format!("{SEALS}{identity}")
}

/// The reverse of [`seals_of`]. None for any other identity.
pub fn sealed_by(companion: &str) -> Option<&str> {
    companion.strip_prefix(SEALS)
}
