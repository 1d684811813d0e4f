//! What people and peers know a document by.
//!
//! People know it by a *name*, which can change, and has no control character. Edits, links and disks name its *identity*,
//! which never changes: its first name, and a *generation* unless that is zero. An identity may have one kind of control
//! character, so no name can be mistaken for one with a generation. Those that begin with it are of *hidden* documents,
//! which peers write for each other.

use crate::change::{Index, MAX_NAME_BYTES, is_valid_name};
use std::borrow::{Borrow, Cow};
use std::ops::Deref;
use std::sync::Arc;
use unicode_normalization::{UnicodeNormalization, is_nfc};

/// The control character that an identity may have.
const MARK: char = '\u{1f}';
const SEALS: &str = "\u{1f}seals/";
/// What the identity of each [table](crate::api::Table) begins with. Its name follows, and then `/` and its folder if it has one.
const TABLE: &str = "\u{1f}/table/";
/// The first name of the hidden document that has the names.
pub(crate) const NAMES: &str = "\u{1f}names";
/// That of the hidden document which has the orders to erase histories.
pub(crate) const ERASURES: &str = "\u{1f}erasures";
/// That of the one which says what has been [typed again](crate::retyped), from a fork's abandoned side or otherwise.
pub(crate) const FORKS: &str = "\u{1f}forks";
/// What people see the names called, if they are damaged or an edit to them is refused. No new document can have this name.
pub const NAMES_LABEL: &str = "/names";
/// The same for the orders to erase histories.
const ERASURES_LABEL: &str = "/erasures";
const FORKS_LABEL: &str = "/forks";

/// Generations below this count how often a name has been used. The rest are of documents that a give-up has made.
const FIRST_SUCCESSOR: u64 = 1 << 32;

/// Room for the longest name, with all that may be put around it.
pub const MAX_IDENTITY_BYTES: usize = MAX_NAME_BYTES + 64;

/// A document's identity. It reads as text, but no name can stand for it: the names must resolve that first.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Identity(Arc<str>);

impl Identity {
    /// With this first name and generation.
    pub fn new(name: &str, generation: u64) -> Identity {
        Identity(identity_of(name, generation).into())
    }

    /// For what a neighbour has sent. None unless it [is valid](is_valid_identity).
    pub fn parse(text: &str) -> Option<Identity> {
        is_valid_identity(text).then(|| Identity(text.into()))
    }

    /// For what the disk, the ledger or a line of the names has recorded as an identity.
    pub fn recorded(text: impl Into<Arc<str>>) -> Identity {
        Identity(text.into())
    }

    /// That of the hidden document which has this one's seals.
    pub fn of_seals(&self) -> Identity {
        Identity(seals_of(self).into())
    }

    /// As `api` and the disk have it.
    pub fn text(&self) -> Arc<str> {
        self.0.clone()
    }
}

impl Deref for Identity {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

impl Borrow<str> for Identity {
    fn borrow(&self) -> &str {
        &self.0
    }
}

/// The one spelling of a name whose accents may be composed or not.
pub fn composed(name: &str) -> Cow<'_, str> {
    if name.is_ascii() || is_nfc(name) { name.into() } else { String::from_iter(name.nfc()).into() }
}

/// Whether peers may know a document by this.
pub fn is_valid_identity(identity: &str) -> bool {
    (1..=MAX_IDENTITY_BYTES).contains(&identity.len()) && !identity.contains(|c: char| c.is_control() && c != MARK)
}

/// The identity with this first name and generation.
pub fn identity_of(name: &str, generation: u64) -> String {
    if generation == 0 { name.into() } else { format!("{name}{MARK}{generation}") }
}

/// The reverse of [`identity_of`].
pub fn parts_of(identity: &str) -> (&str, u64) {
    let parts = identity.rsplit_once(MARK).and_then(|(name, generation)| Some((name, generation.parse().ok()?)));
    parts.unwrap_or((identity, 0))
}

/// An identity as clients hold it: always with its generation, so that it can stand wherever a name can.
pub fn pinned(identity: &str) -> Cow<'_, str> {
    if identity.contains(MARK) { identity.into() } else { format!("{identity}{MARK}0").into() }
}

/// The reverse of [`pinned`]. None for a name, and for the identity of a hidden document.
pub fn unpinned(pinned: &str) -> Option<&str> {
    let (name, generation) = parts_of(pinned);
    (name.len() < pinned.len() && is_valid_name(name) && is_valid_identity(pinned)).then_some(if generation == 0 {
        name
    } else {
        pinned
    })
}

/// Whether a give-up has made the document, to take another's place.
pub fn is_successor(identity: &str) -> bool {
    parts_of(identity).1 >= FIRST_SUCCESSOR
}

/// The successor of a document that a build before identities gave up, at this place in the ledger.
pub(crate) fn successor_at(name: &str, at: Index) -> String {
    identity_of(name, FIRST_SUCCESSOR + at.0)
}

/// Whether lists, searches, exports and reports leave the document out.
pub fn is_hidden(identity: &str) -> bool {
    identity.starts_with(MARK)
}

/// Whether it is the hidden document that has the names, or had them until it was given up.
pub fn has_the_names(identity: &str) -> bool {
    identity.starts_with(NAMES)
}

/// The first identity of a table.
pub(crate) fn table_identity(name: &str, folder: Option<&str>) -> String {
    assert!(name.len() <= 24 && name.bytes().all(|it| it.is_ascii_lowercase()), "a table's name is a short word");
    folder.map_or_else(|| format!("{TABLE}{name}"), |folder| format!("{TABLE}{name}/{folder}"))
}

/// The name and the folder of the table that has this identity, in any generation.
pub(crate) fn table_of(identity: &str) -> Option<(&str, Option<&str>)> {
    let rest = parts_of(identity.strip_prefix(TABLE)?).0;
    Some(rest.split_once('/').map_or((rest, None), |(name, folder)| (name, Some(folder))))
}

/// The name of each folder's table of attachments.
pub const ATTACHMENTS: &str = "files";
/// The same for the table of who has typed what in the documents that were created there. It goes wherever one of those does.
pub const TYPISTS: &str = "typists";
/// Ends a line of such a table that a revoked peer wrote, and that another has added again at an operator's word.
pub const BROUGHT_BACK: &str = "\tbrought back";

/// The folder whose table of attachments has this identity.
pub fn attachments_of(identity: &str) -> Option<&str> {
    table_of(identity).filter(|(name, _)| *name == ATTACHMENTS)?.1
}

/// What people call a hidden document. None for seals, and for any that is not hidden.
pub fn label_of(identity: &str) -> Option<&str> {
    match parts_of(identity).0 {
        NAMES => Some(NAMES_LABEL),
        ERASURES => Some(ERASURES_LABEL),
        FORKS => Some(FORKS_LABEL),
        table if table.starts_with(TABLE) => table.strip_prefix(MARK),
        _ => None,
    }
}

/// The hidden document that has this one's seals.
pub fn seals_of(identity: &str) -> String {
    format!("{SEALS}{identity}")
}

/// The reverse of [`seals_of`]. None for any other identity.
pub fn sealed_by(companion: &str) -> Option<&str> {
    companion.strip_prefix(SEALS)
}

/// Stands for an identity, or for any other bytes, where there is room only for a number.
pub(crate) fn hash_of(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer"))
}
