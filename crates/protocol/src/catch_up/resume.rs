//! Going on with a large base from where its transfer was cut short: by a night, a restart or a new subscription.
//!
//! The receiver keeps what has come on its disk, and names it by the fingerprint of the whole. The sender keeps the very
//! base that it was sending, since the document may have moved on by the next day. Either may forget, which only costs time.

use super::net_change::NetChange;
use crate::change::{DocId, Index};
use crate::documents::Progress;
use crate::env::Env;
use crate::store::{Kind, Store};
use crate::time::Time;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

const MAX_PARTIAL: u32 = 4;
/// Until then a partial base may still be arriving, and does not give way to another.
const ABANDONED_AFTER: Duration = Duration::from_secs(600);
/// What is written at a time, as a fraction of the smallest base that is kept.
const WRITES_IN_THE_SMALLEST: usize = 16;

const MAX_INTERRUPTED: usize = 8;
/// A long weekend.
const RECEIVER_AWAITED_FOR: Duration = Duration::from_secs(4 * 86_400);

/// A hash of all the bytes of a net change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint([u8; 16]);

impl Fingerprint {
    /// It takes a pass through them.
    pub fn of(bytes: &[u8]) -> Fingerprint {
        Fingerprint(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer"))
    }
}

/// The first `len` bytes of a base at checkpoint `at`. Its slot has the fingerprint, `at`, and then those bytes.
struct Partial {
    fingerprint: Fingerprint,
    at: Index,
    len: usize,
    grew: Time,
}

/// The receiver's side: the beginnings of a few bases, by the numbers of their slots.
pub struct PartialBases(BTreeMap<u32, Partial>);

impl PartialBases {
    pub(super) fn load(env: &mut Env) -> PartialBases {
        let mut all = BTreeMap::new();
        for number in env.store.numbers(Kind::Partial) {
            match read_partial(&mut env.store, number) {
                Some((fingerprint, at, bytes)) => {
                    all.insert(number, Partial { fingerprint, at, len: bytes.len(), grew: env.now });
                }
                None => env.store.delete(Kind::Partial.slot(number)),
            }
        }
        PartialBases(all)
    }

    /// How many bytes of each have come.
    pub fn lengths(&self) -> BTreeMap<Fingerprint, u32> {
        self.0.values().map(|partial| (partial.fingerprint, partial.len as u32)).collect()
    }

    /// `bytes` are all that has come so far of a base at checkpoint `at`.
    pub fn keep(&mut self, env: &mut Env, fingerprint: Fingerprint, at: Index, bytes: &[u8]) {
        let Some(number) = self.number_of(fingerprint).or_else(|| self.free_number(env.now)) else { return };
        let known = self.0.get(&number).filter(|partial| partial.fingerprint == fingerprint);
        let (slot, kept) = (Kind::Partial.slot(number), known.map(|partial| partial.len));
        if bytes.len() <= kept.unwrap_or(0) + env.thresholds.resumable_bytes / WRITES_IN_THE_SMALLEST {
            return;
        }
        if kept.is_none() {
            env.counts.bump("part of a base kept");
            env.store.save(slot, &(fingerprint, at));
        }
        env.store.append(slot, &bytes[kept.unwrap_or(0)..]);
        self.0.insert(number, Partial { fingerprint, at, len: bytes.len(), grew: env.now });
    }

    /// Its first `len` bytes, if they are still here.
    pub fn read(&mut self, env: &mut Env, fingerprint: Fingerprint, len: usize) -> Option<Vec<u8>> {
        let read = read_partial(&mut env.store, self.number_of(fingerprint)?);
        let Some((.., mut bytes)) = read.filter(|(.., bytes)| bytes.len() >= len) else {
            self.forget(&mut env.store, fingerprint);
            return None;
        };
        env.counts.bump("base resumed");
        bytes.truncate(len);
        Some(bytes)
    }

    /// The rest of it has come.
    pub fn forget(&mut self, store: &mut Store, fingerprint: Fingerprint) {
        self.number_of(fingerprint).into_iter().for_each(|number| self.delete(store, number));
    }

    /// The one in the slot of this number.
    pub fn delete(&mut self, store: &mut Store, number: u32) {
        self.0.remove(&number);
        store.delete(Kind::Partial.slot(number));
    }

    /// Forgets those that every member has since got beyond.
    pub(super) fn expire(&mut self, store: &mut Store, stable: Index) {
        while let Some((&number, _)) = self.0.iter().find(|(_, partial)| partial.at < stable) {
            self.delete(store, number);
        }
    }

    fn number_of(&self, fingerprint: Fingerprint) -> Option<u32> {
        self.0.iter().find(|(_, partial)| partial.fingerprint == fingerprint).map(|(&number, _)| number)
    }

    fn free_number(&self, now: Time) -> Option<u32> {
        let grew = |number: &u32| self.0.get(number).map(|partial| partial.grew);
        (0..MAX_PARTIAL).min_by_key(grew).filter(|number| grew(number).is_none_or(|grew| now - grew > ABANDONED_AFTER))
    }
}

fn read_partial(store: &mut Store, number: u32) -> Option<(Fingerprint, Index, Vec<u8>)> {
    let slot = store.try_read(Kind::Partial.slot(number)).ok()??;
    let ((fingerprint, at), bytes) = postcard::take_from_bytes(&slot).ok()?;
    Some((fingerprint, at, bytes.to_vec()))
}

struct Interrupted {
    doc: DocId,
    fingerprint: Fingerprint,
    change: NetChange,
    since: Time,
}

/// The sender's side: a few bases that were not sent to their end, in memory.
#[derive(Default)]
pub struct InterruptedBases {
    /// Oldest first.
    bases: Vec<Interrupted>,
    /// The last place in the ledger at which a document was given up. An older base could bring it back.
    given_up_at: Index,
}

impl InterruptedBases {
    /// In place of the oldest, if there are too many.
    pub fn keep(&mut self, now: Time, doc: DocId, fingerprint: Fingerprint, change: NetChange) {
        self.bases.push(Interrupted { doc, fingerprint, change, since: now });
        self.bases.drain(..self.bases.len().saturating_sub(MAX_INTERRUPTED));
    }

    /// One that `suits` the neighbour, and that the ledger has not voided since.
    pub fn take(
        &mut self,
        progress: &Progress,
        doc: DocId,
        suits: impl Fn(Fingerprint, &NetChange) -> bool,
    ) -> Option<NetChange> {
        let stands = |at: Index| at > self.given_up_at && progress.write_offs(at, progress.read()).is_empty();
        let fits = |it: &Interrupted| it.doc == doc && stands(it.change.at.index) && suits(it.fingerprint, &it.change);
        let place = self.bases.iter().position(fits)?;
        Some(self.bases.remove(place).change)
    }

    /// The ledger has given a document up `at` this index.
    pub(super) fn note_given_up(&mut self, at: Index) {
        self.given_up_at = at;
    }

    pub(super) fn expire(&mut self, now: Time, stable: Index) {
        self.bases.retain(|it| it.change.at.index >= stable && now - it.since < RECEIVER_AWAITED_FOR);
    }
}
