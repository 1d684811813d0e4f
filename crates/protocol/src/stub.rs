//! What is left of a receipt, for other peers to keep. Links carry stubs, and `reports/stubs.rs` keeps them.

use crate::change::DocId;
use crate::documents::Documents;
use crate::first::First;
use crate::identity::PeerId;
use crate::naming::{is_successor, parts_of};
use crate::store::{Kind, Slot, Store, encode};
use driftline_text::{Span, Version};
use serde::{Deserialize, Serialize};

/// A hash of a document's name. A stub may come before its document has a number here. Two that collide only share a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DocHash([u8; 4]);

impl DocHash {
    /// The same on every peer.
    pub fn of(name: &str) -> DocHash {
        DocHash(*blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a hash is longer"))
    }

    /// The first document that has it.
    pub fn find(self, documents: &Documents) -> Option<DocId> {
        documents.catalog.docs().find(|&doc| DocHash::of(documents.identity(doc)) == self)
    }

    /// Where its stubs are kept.
    pub fn slot(self) -> Slot {
        Kind::Stubs.slot(u32::from_le_bytes(self.0))
    }
}

/// A hash of a client's edit. It need only differ among one author's edits of one day to one document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestHash {
    /// Of the id that its client gave it.
    pub id: IdHash,
    /// A client whose own files went back with the disk may use an id again, for another edit.
    content: [u8; 3],
}

/// See [`RequestHash::id`].
pub type IdHash = [u8; 4];

impl RequestHash {
    /// For the edit that a client calls `id`.
    pub fn of(doc: &str, id: &str, content: &impl Serialize) -> RequestHash {
        RequestHash { id: id_hash(doc, id), content: hash(&(id, content)) }
    }

    /// For an edit that was sent again after it was called "not saved". It leaves the content out, since that was placed
    /// on another base, and a receipt of the first try could not be compared with it.
    pub fn of_resent(doc: &str, id: &str) -> RequestHash {
        RequestHash { id: id_hash(doc, id), content: [0; 3] }
    }

    /// Whether [`RequestHash::of_resent`] made it.
    pub fn is_of_a_resent_edit(&self) -> bool {
        self.content == [0; 3]
    }
}

/// For the edit to this document that a client calls `id`. A successor goes by its first name, which a build before identities hashed.
pub fn id_hash(doc: &str, id: &str) -> IdHash {
    hash(&(if is_successor(doc) { parts_of(doc).0 } else { doc }, id))
}

fn hash<const BYTES: usize>(value: &impl Serialize) -> [u8; BYTES] {
    *blake3::hash(&encode(value)).as_bytes().first_chunk().expect("a hash is longer")
}

/// What is left of a receipt, for others to keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stub {
    /// Of the document that it edited.
    pub doc: DocHash,
    /// What its client called it.
    pub request: RequestHash,
    /// The first ids of its change.
    pub ids: First<Span>,
}

impl Stub {
    /// For a change to the document of this name.
    pub fn new(doc: &str, request: RequestHash, ids: First<Span>) -> Stub {
        Stub { doc: DocHash::of(doc), request, ids }
    }

    /// The peer that saved it.
    pub fn author(&self) -> PeerId {
        PeerId::author_of(self.ids.0.start.stream)
    }
}

/// Whoever keeps the stubs.
pub trait FindStubs {
    /// Those of this document whose changes touch these `ids`.
    fn among(&self, store: &mut Store, doc: &str, ids: &First<Version>) -> Vec<Stub>;
}
