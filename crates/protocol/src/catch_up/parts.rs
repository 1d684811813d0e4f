//! The receiver's side of [resuming](super::resume): what has come so far of each slow transfer.
//!
//! A part stays until its document has what it was to bring. Only those who may send documents can leave one.

use super::resume::{Fingerprint, Prefix};
use crate::change::Index;
use crate::documents::{Documents, Fetch};
use crate::identity::PeerId;
use crate::store::{Kind, Room, Store};
use driftline_text::Span;
use serde::{Deserialize, Serialize};

/// From one sender. It has four transfers under way at most, and the oldest part gives way.
pub(super) const MOST_PARTS: usize = 8;
/// Of one part, on a volume that has room only for cleanup.
const MOST_BYTES_IF_SPENT: usize = 512 << 10;

/// What a transfer brings.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Brings {
    /// A base or a preview at this checkpoint.
    Base(Index),
    /// The change with these ids.
    Change(Span),
}

/// What a slot says of the bytes that follow in it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The sender.
    pub from: PeerId,
    /// The document's name.
    pub doc: String,
    /// Once the document has that, the part goes.
    pub brings: Brings,
    /// The document was damaged, which the next start must find out again.
    pub mends: bool,
}

/// A part, as a subscription names it.
#[derive(Serialize, Deserialize)]
pub struct NamedPart {
    /// The document's name.
    pub doc: String,
    /// It is of use only to a transfer that brings the same.
    pub brings: Brings,
    /// Its bytes.
    pub prefix: Prefix,
}

/// The number of a part's slot. None is used twice between two starts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PartId(pub u32);

struct Part {
    id: PartId,
    label: Label,
    hasher: blake3::Hasher,
}

impl Part {
    fn prefix(&self) -> Prefix {
        Prefix { len: self.hasher.count() as usize, fingerprint: self.hasher.finalize().into() }
    }
}

/// All of them.
pub struct Parts {
    /// The one that grew last is last.
    all: Vec<Part>,
    next: u32,
}

impl Parts {
    pub(super) fn load(store: &mut Store) -> Parts {
        let mut all = Vec::new();
        for id in store.numbers(Kind::Partial).into_iter().map(PartId) {
            match read(store, id) {
                Some((label, bytes)) => {
                    all.push(Part { id, label, hasher: blake3::Hasher::new().update(&bytes).clone() })
                }
                None => store.delete(Kind::Partial.slot(id.0)),
            }
        }
        Parts { next: all.last().map_or(0, |part| part.id.0.wrapping_add(1)), all }
    }

    /// The documents that were damaged when these began.
    pub fn mending(&self) -> impl Iterator<Item = &str> {
        self.all.iter().filter(|part| part.label.mends).map(|part| &*part.label.doc)
    }

    /// Those from this neighbour, and the newest of the rest: another sender may have the very same bytes.
    pub fn to_name(&self, neighbour: Option<PeerId>, of_the_rest: usize) -> Vec<NamedPart> {
        let (theirs, rest): (Vec<_>, Vec<_>) = self.all.iter().rev().partition(|it| Some(it.label.from) == neighbour);
        let named = theirs.into_iter().chain(rest.into_iter().take(of_the_rest));
        named
            .map(|part| NamedPart { doc: part.label.doc.clone(), brings: part.label.brings, prefix: part.prefix() })
            .collect()
    }

    /// `bytes` are all that has come of a transfer. `id` is what the last call for it, or [`Parts::resume`], returned.
    pub fn keep(&mut self, store: &mut Store, id: Option<PartId>, label: &Label, bytes: &[u8]) -> PartId {
        let known = self.all.iter().position(|part| Some(part.id) == id).map(|at| self.all.remove(at));
        let mut part = known.unwrap_or_else(|| self.begin(store, label));
        let bytes = if store.room == Room::Spent { &bytes[..bytes.len().min(MOST_BYTES_IF_SPENT)] } else { bytes };
        let (id, fresh) = (part.id, bytes.get(part.hasher.count() as usize..).unwrap_or_default());
        store.append(Kind::Partial.slot(id.0), fresh);
        part.hasher.update(fresh);
        self.all.push(part);
        id
    }

    fn begin(&mut self, store: &mut Store, label: &Label) -> Part {
        let mut theirs = self.all.iter().rev().filter(|part| part.label.from == label.from);
        if let Some(oldest) = theirs.nth(MOST_PARTS - 1).map(|part| part.id) {
            self.delete(store, oldest);
        }
        let id = PartId(self.next);
        self.next = self.next.wrapping_add(1);
        store.save(Kind::Partial.slot(id.0), label);
        Part { id, label: label.clone(), hasher: blake3::Hasher::new() }
    }

    /// The bytes that a sender has left out, if they are still here, and their part if the same transfer began it.
    pub fn resume(&mut self, store: &mut Store, label: &Label, prefix: Prefix) -> Option<(Vec<u8>, Option<PartId>)> {
        let named = || self.all.iter().filter(|part| part.prefix() == prefix);
        let own = named().find(|part| part.label == *label).map(|part| part.id);
        let id = own.or(named().next().map(|part| part.id))?;
        let bytes = read(store, id).map(|(_, bytes)| bytes).filter(|it| Fingerprint::of(it) == prefix.fingerprint);
        if bytes.is_none() {
            self.delete(store, id);
        }
        Some((bytes?, own))
    }

    /// Its transfer is over, or its slot is damaged.
    pub fn delete(&mut self, store: &mut Store, id: PartId) {
        self.all.retain(|part| part.id != id);
        store.delete(Kind::Partial.slot(id.0));
    }

    pub(crate) fn delete_if(&mut self, store: &mut Store, is_useless: impl Fn(&Label) -> bool) {
        for part in self.all.extract_if(.., |part| is_useless(&part.label)) {
            store.delete(Kind::Partial.slot(part.id.0));
        }
    }
}

impl Label {
    /// Whether the document has got that some other way.
    pub(super) fn is_overtaken(&self, documents: &Documents) -> bool {
        let Some(doc) = documents.catalog.find(&self.doc) else { return false };
        let meta = &documents.catalog[doc];
        match self.brings {
            Brings::Base(at) if meta.is_damaged() || meta.fetch != Fetch::Difference => at < meta.least_base(),
            Brings::Base(at) => at <= documents.level(doc).index,
            Brings::Change(ids) => documents.holds(doc, ids),
        }
    }
}

fn read(store: &mut Store, id: PartId) -> Option<(Label, Vec<u8>)> {
    let slot = store.try_read(Kind::Partial.slot(id.0)).ok()??;
    let (label, bytes) = postcard::take_from_bytes(&slot).ok()?;
    Some((label, bytes.to_vec()))
}
