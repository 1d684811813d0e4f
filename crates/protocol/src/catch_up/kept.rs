//! The sender's side of [resuming](super::resume): the very bases that neighbours have parts of.
//!
//! One stays on the disk until it has arrived, or its receiver subscribes with no part of it, acknowledges a
//! later checkpoint, or is out for good. Receivers of the same bytes share a slot.

use super::net_change::{Form, NetChange};
use super::parts::MOST_PARTS;
use super::resume::Fingerprint;
use crate::change::Index;
use crate::identity::PeerId;
use crate::ledger::Checkpoint;
use crate::store::{self, Kind, Slot, Store};
use serde::{Deserialize, Serialize};

/// Lists the others of its kind.
const LIST: Slot = Kind::Kept.slot(0);

/// A base that is kept for one receiver.
#[derive(Clone, Serialize, Deserialize)]
pub struct Kept {
    /// The receiver.
    pub to: PeerId,
    /// The document's name.
    pub doc: String,
    /// The checkpoint that it brings.
    pub at: Index,
    /// Of all that its slot holds.
    pub fingerprint: Fingerprint,
    number: u32,
}

/// What a slot has before the base's bytes.
type Heading = ([Checkpoint; 3], Form);

/// Oldest first.
pub struct KeptBases(Vec<Kept>);

impl KeptBases {
    pub(super) fn load(store: &mut Store) -> KeptBases {
        let list = store.try_load(LIST);
        if list.is_err() {
            store.delete(LIST);
        }
        let kept = KeptBases(list.ok().flatten().unwrap_or_default());
        kept.delete_unlisted(store);
        kept
    }

    /// Returns what it is known by.
    pub fn keep(&mut self, store: &mut Store, to: PeerId, doc: &str, change: &NetChange) -> Fingerprint {
        let heading: Heading = ([&change.since, &change.at, &change.purged].map(Checkpoint::clone), change.form);
        let bytes = [&store::encode(&heading)[..], &change.bytes].concat();
        let fingerprint = Fingerprint::of(&bytes);
        let shared = self.0.iter().find(|it| it.fingerprint == fingerprint).map(|it| it.number);
        let number = shared.unwrap_or_else(|| {
            let number = (1..).find(|&number| self.0.iter().all(|it| it.number != number)).expect("few are in use");
            store.put_large(Kind::Kept.slot(number), bytes);
            number
        });
        self.0.retain(|it| (it.to, &*it.doc, it.fingerprint) != (to, doc, fingerprint));
        if let Some(oldest) = (0..self.0.len()).rev().filter(|&at| self.0[at].to == to).nth(MOST_PARTS - 1) {
            self.0.remove(oldest);
        }
        self.0.push(Kept { to, doc: doc.into(), at: change.at.index, fingerprint, number });
        self.save(store);
        fingerprint
    }

    /// The newest of this document, for this receiver, that `suits`.
    pub fn find(
        &mut self,
        store: &mut Store,
        to: PeerId,
        doc: &str,
        suits: impl Fn(&NetChange) -> bool,
    ) -> Option<NetChange> {
        for kept in Vec::from_iter(self.0.iter().rev().filter(|it| it.to == to && it.doc == doc).cloned()) {
            match read(store, &kept) {
                Some(change) if suits(&change) => return Some(change),
                Some(_) => {}
                None => self.note_damaged(store, kept.number),
            }
        }
        None
    }

    /// Lets go of those that nobody needs any longer.
    pub fn delete_if(&mut self, store: &mut Store, is_useless: impl Fn(&Kept) -> bool) {
        if self.0.extract_if(.., |kept| is_useless(kept)).count() > 0 {
            self.save(store);
        }
    }

    /// The slot of this number cannot be read.
    pub fn note_damaged(&mut self, store: &mut Store, number: u32) {
        self.0.retain(|it| it.number != number);
        self.save(store);
    }

    fn save(&self, store: &mut Store) {
        if self.0.is_empty() {
            store.delete(LIST)
        } else {
            store.save(LIST, &self.0)
        }
        self.delete_unlisted(store);
    }

    fn delete_unlisted(&self, store: &mut Store) {
        for number in store.numbers(Kind::Kept) {
            if number != LIST.number && self.0.iter().all(|it| it.number != number) {
                store.delete(Kind::Kept.slot(number));
            }
        }
    }
}

fn read(store: &mut Store, kept: &Kept) -> Option<NetChange> {
    let slot =
        store.try_read(Kind::Kept.slot(kept.number)).ok()?.filter(|it| Fingerprint::of(it) == kept.fingerprint)?;
    let (([since, at, purged], form), bytes): (Heading, _) = postcard::take_from_bytes(&slot).ok()?;
    Some(NetChange { since, at, purged, form, bytes: bytes.to_vec().into() })
}
