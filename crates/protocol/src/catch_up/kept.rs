//! The sender's side of [resuming](super::resume): the very bases that neighbours have parts of.
//!
//! One stays on the disk until it has arrived, or its receiver subscribes with no part of it, is out for good, or (unless it is
//! a repair) acknowledges a later checkpoint. Receivers of the same bytes share a slot.
//!
//! Cleanup does not wait for a removed peer, so it can pass a base that is on its way to one. The next would be whole again,
//! and be passed in its turn. So the ids in a slow whole base are kept too, and a delta can then name those that have gone.

use super::net_change::{Form, NetChange, Shipment};
use super::parts::MOST_PARTS;
use super::resume::Fingerprint;
use crate::change::Index;
use crate::codec::{decode_version, encode_version};
use crate::identity::PeerId;
use crate::ledger::StoredCheckpoint;
use crate::store::{self, Kind, Slot, Store};
use driftline_text::Version;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;

/// Lists the others of its kind.
const LIST: Slot = Kind::Kept.slot(0);

/// For one receiver. They take a few bytes for each passage of a document.
const MOST_LISTS_OF_IDS: usize = 32;

/// What is kept.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum What {
    /// A [`Shipment`].
    Base,
    /// One that mends a document.
    Repair,
    /// The ids in the copy that one leads to.
    Ids,
}

/// Something that is kept for one receiver.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeptBase {
    /// The receiver.
    pub to: PeerId,
    /// The document's name.
    pub doc: String,
    /// The checkpoint that it brings.
    pub at: Index,
    /// What its slot holds.
    pub what: What,
    /// Of all that its slot holds.
    pub fingerprint: Fingerprint,
    number: u32,
}

/// What a slot has before the base's bytes.
type Heading = ([StoredCheckpoint; 3], Form, usize);

/// Oldest first.
pub struct KeptBases(Vec<KeptBase>);

impl KeptBases {
    pub(super) fn load(store: &mut Store) -> KeptBases {
        let mut kept = KeptBases(store.try_load(LIST).ok().flatten().unwrap_or_default());
        for number in store.numbers(Kind::Kept) {
            if store.try_read(Kind::Kept.slot(number)).is_err() {
                kept.note_damaged(store, number);
            }
        }
        kept.delete_unlisted(store);
        kept
    }

    /// Returns what it is known by.
    pub fn keep(
        &mut self,
        store: &mut Store,
        to: PeerId,
        doc: &str,
        Shipment { change, stub_bytes, mends }: &Shipment,
    ) -> Fingerprint {
        let heading: Heading = (
            [&change.since, &change.at, &change.purged].map(|it| StoredCheckpoint::new(store, it)),
            change.form,
            *stub_bytes,
        );
        let bytes = [&store::encode(&heading)[..], &change.bytes].concat();
        self.add(store, (to, doc, change.at.index), if *mends { What::Repair } else { What::Base }, bytes)
    }

    /// Of the earlier ones for this document, only that of `since` stays: its receiver may never get to `at`.
    pub fn keep_ids(&mut self, store: &mut Store, to: PeerId, doc: &str, at: Index, ids: &Version, since: Index) {
        self.0.retain(|it| (it.to, &*it.doc, it.what) != (to, doc, What::Ids) || it.at == since);
        self.add(store, (to, doc, at), What::Ids, encode_version(ids, &Version::default()));
    }

    /// Whether [`KeptBases::ids`] has any to read.
    pub fn has_ids(&self, to: PeerId, doc: &str, at: Index) -> bool {
        self.listed(to, doc, What::Ids).any(|it| it.at == at)
    }

    /// Those in this receiver's copy at this checkpoint.
    pub fn ids(&self, store: &mut Store, to: PeerId, doc: &str, at: Index) -> Option<Version> {
        let bytes = read(store, self.listed(to, doc, What::Ids).find(|it| it.at == at)?)?;
        decode_version(&bytes, &Version::default()).ok()
    }

    /// Newest first.
    fn listed(&self, to: PeerId, doc: &str, what: What) -> impl Iterator<Item = &KeptBase> {
        self.0.iter().rev().filter(move |it| (it.to, &*it.doc, it.what) == (to, doc, what))
    }

    fn add(
        &mut self,
        store: &mut Store,
        (to, doc, at): (PeerId, &str, Index),
        what: What,
        bytes: Vec<u8>,
    ) -> Fingerprint {
        let fingerprint = Fingerprint::of(&bytes);
        let shared =
            self.0.iter().find(|it| it.fingerprint == fingerprint && read(store, it).is_some()).map(|it| it.number);
        let number = shared.unwrap_or_else(|| {
            let number = (1..).find(|&number| self.0.iter().all(|it| it.number != number)).expect("few are in use");
            store.put_large(Kind::Kept.slot(number), bytes);
            number
        });
        self.0.retain(|it| (it.to, &*it.doc, it.at, it.fingerprint) != (to, doc, at, fingerprint));
        let most = if what == What::Ids { MOST_LISTS_OF_IDS } else { MOST_PARTS };
        if let Some(oldest) =
            (0..self.0.len()).rev().filter(|&place| (self.0[place].to, self.0[place].what) == (to, what)).nth(most - 1)
        {
            self.0.remove(oldest);
        }
        self.0.push(KeptBase { to, doc: doc.into(), at, what, fingerprint, number });
        self.save(store);
        fingerprint
    }

    /// The newest of this document, for this receiver, that `suits`.
    pub fn find(
        &self,
        store: &mut Store,
        to: PeerId,
        doc: &str,
        suits: impl Fn(&NetChange) -> bool,
    ) -> Option<Shipment> {
        let load = |kept: &KeptBase| {
            let slot = read(store, kept)?;
            let ((checkpoints, form, stub_bytes), bytes): (Heading, _) = postcard::take_from_bytes(&slot).ok()?;
            let bytes = bytes.to_vec().into();
            let [since, at, purged] = checkpoints.map(|it| it.load(store).ok());
            let change = NetChange { since: since?, at: at?, purged: purged?, form, bytes };
            Some(Shipment { change, stub_bytes, mends: kept.what == What::Repair })
        };
        let listed = self.listed(to, doc, What::Base).chain(self.listed(to, doc, What::Repair));
        listed.filter_map(load).find(|it| suits(&it.change))
    }

    /// Lets go of those that nobody needs any longer.
    pub fn delete_if(&mut self, store: &mut Store, is_useless: impl Fn(&KeptBase) -> bool) {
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

/// None if it is damaged.
fn read<'a>(store: &'a mut Store, kept: &KeptBase) -> Option<Cow<'a, [u8]>> {
    store.try_read(Kind::Kept.slot(kept.number)).ok()?.filter(|it| Fingerprint::of(it) == kept.fingerprint)
}
