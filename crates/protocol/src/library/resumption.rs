//! Going on with a large base from where its transfer was cut short: by a night, a restart or a new subscription.
//!
//! The receiver keeps what has come on its disk, and names it by the fingerprint of the whole. The sender keeps the very
//! base that it was sending, since the document may have moved on by the next day. Either may forget, which only costs time.

use super::{Library, NetChange};
use crate::change::{DocId, Index};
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

/// Of all the bytes of a net change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint([u8; 16]);

impl Fingerprint {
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

struct Interrupted {
    doc: DocId,
    fingerprint: Fingerprint,
    change: NetChange,
    since: Time,
}

#[derive(Default)]
pub struct Resumption {
    /// By the number of their slots.
    partial: BTreeMap<u32, Partial>,
    /// Oldest first.
    interrupted: Vec<Interrupted>,
    /// The last place in the ledger at which a document was given up. An older base could bring it back.
    pub(super) given_up_at: Index,
}

impl Resumption {
    pub fn load(store: &mut Store, now: Time) -> Resumption {
        let mut resumption = Resumption::default();
        for number in store.numbers(Kind::Partial) {
            match read_partial(store, number) {
                Some((fingerprint, at, bytes)) => {
                    resumption.partial.insert(number, Partial { fingerprint, at, len: bytes.len(), grew: now });
                }
                None => store.delete(Kind::Partial.slot(number)),
            }
        }
        resumption
    }

    fn number_of(&self, fingerprint: Fingerprint) -> Option<u32> {
        self.partial.iter().find(|(_, partial)| partial.fingerprint == fingerprint).map(|(&number, _)| number)
    }

    fn free_number(&self, now: Time) -> Option<u32> {
        let grew = |number: &u32| self.partial.get(number).map(|partial| partial.grew);
        (0..MAX_PARTIAL).min_by_key(grew).filter(|number| grew(number).is_none_or(|grew| now - grew > ABANDONED_AFTER))
    }
}

fn read_partial(store: &mut Store, number: u32) -> Option<(Fingerprint, Index, Vec<u8>)> {
    let slot = store.try_read(Kind::Partial.slot(number)).ok()??;
    let ((fingerprint, at), bytes) = postcard::take_from_bytes(&slot).ok()?;
    Some((fingerprint, at, bytes.to_vec()))
}

impl Library {
    /// How many bytes of each have come.
    pub fn partial_bases(&self) -> BTreeMap<Fingerprint, u32> {
        self.resumption.partial.values().map(|partial| (partial.fingerprint, partial.len as u32)).collect()
    }

    /// `bytes` are all that has come so far.
    pub fn keep_partial_base(&mut self, fingerprint: Fingerprint, at: Index, bytes: &[u8]) {
        let number = self.resumption.number_of(fingerprint).or_else(|| self.resumption.free_number(self.now));
        let Some(number) = number.filter(|_| at >= self.progress.stable) else { return };
        let known = self.resumption.partial.get(&number).filter(|partial| partial.fingerprint == fingerprint);
        let (slot, kept) = (Kind::Partial.slot(number), known.map(|partial| partial.len));
        if bytes.len() <= kept.unwrap_or(0) + self.thresholds.resumable_bytes / WRITES_IN_THE_SMALLEST {
            return;
        }
        if kept.is_none() {
            self.counts.bump("part of a base kept");
            self.store.save(slot, &(fingerprint, at));
        }
        self.store.append(slot, &bytes[kept.unwrap_or(0)..]);
        self.resumption.partial.insert(number, Partial { fingerprint, at, len: bytes.len(), grew: self.now });
    }

    /// Its first `len` bytes, if they are still here.
    pub fn partial_base(&mut self, fingerprint: Fingerprint, len: usize) -> Option<Vec<u8>> {
        let read = read_partial(&mut self.store, self.resumption.number_of(fingerprint)?);
        let Some((.., mut bytes)) = read.filter(|(.., bytes)| bytes.len() >= len) else {
            self.forget_partial_base(fingerprint);
            return None;
        };
        self.counts.bump("base resumed");
        bytes.truncate(len);
        Some(bytes)
    }

    pub fn forget_partial_base(&mut self, fingerprint: Fingerprint) {
        self.resumption.number_of(fingerprint).into_iter().for_each(|number| self.delete_partial(number));
    }

    pub(super) fn delete_partial(&mut self, number: u32) {
        self.resumption.partial.remove(&number);
        self.store.delete(Kind::Partial.slot(number));
    }

    pub fn keep_interrupted_base(&mut self, doc: DocId, fingerprint: Fingerprint, change: NetChange) {
        let interrupted = &mut self.resumption.interrupted;
        interrupted.push(Interrupted { doc, fingerprint, change, since: self.now });
        interrupted.drain(..interrupted.len().saturating_sub(MAX_INTERRUPTED));
    }

    /// One that `suits` the neighbour, and that the ledger has not voided since.
    pub fn take_interrupted_base(
        &mut self,
        doc: DocId,
        suits: impl Fn(Fingerprint, &NetChange) -> bool,
    ) -> Option<NetChange> {
        let stands = |at: Index| at > self.resumption.given_up_at && self.write_offs(at, self.read()).is_empty();
        let fits = |it: &Interrupted| it.doc == doc && stands(it.change.at.index) && suits(it.fingerprint, &it.change);
        let place = self.resumption.interrupted.iter().position(fits)?;
        self.counts.bump("interrupted base sent on");
        Some(self.resumption.interrupted.remove(place).change)
    }

    /// Forgets the bases that every member has since got beyond.
    pub fn review_resumption(&mut self) {
        let (now, stable) = (self.now, self.progress.stable);
        self.resumption.interrupted.retain(|it| it.change.at.index >= stable && now - it.since < RECEIVER_AWAITED_FOR);
        while let Some((&number, _)) = self.resumption.partial.iter().find(|(_, partial)| partial.at < stable) {
            self.delete_partial(number);
        }
    }
}
