//! Which client edits have been saved, so that a retry takes effect once and a report can name its edit.
//!
//! Receipts are filed in bundles, and only a four-byte hint of each stays in memory. They age by this peer's running
//! time, which can only fall short of real time, so a wrong wall clock cannot expire one early.

use crate::api::Revision;
use crate::change::DocId;
use crate::identity::PeerId;
use crate::store::{self, Kind, Store};
use crate::time::Time;
use driftline_text::{Span, Version};
use rustc_hash::{FxBuildHasher, FxHashSet};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::hash::BuildHasher;

const KEEP_SECONDS: u64 = 24 * 3600;
const BUNDLE_SECONDS: u64 = 2 * 3600;
const BUNDLE_RECEIPTS: usize = 100_000;

#[derive(Serialize, Deserialize)]
pub struct Receipt<Text = String> {
    pub id: Text,
    pub doc: DocId,
    pub ids: Span,
    pub revision: Revision,
    running_seconds: u64,
}

struct Bundle {
    number: u32,
    hints: FxHashSet<u32>,
    ids: Version,
    first_seconds: u64,
    last_seconds: u64,
}

pub struct Receipts {
    bundles: VecDeque<Bundle>,
    /// When this start was, and how long the peer had run before.
    started: (Time, u64),
}

fn hint(doc: DocId, id: &str) -> u32 {
    let hash = FxBuildHasher.hash_one((doc, id));
    (hash >> 32 ^ hash) as u32
}

impl Receipts {
    pub fn load(store: &mut Store, now: Time) -> Receipts {
        let mut receipts = Receipts { bundles: VecDeque::new(), started: (now, 0) };
        for number in store.numbers(Kind::Receipts) {
            for receipt in store.load_all::<Receipt>(Kind::Receipts.slot(number)) {
                receipts.started.1 = receipt.running_seconds;
                receipts.index(number, &receipt);
            }
        }
        receipts
    }

    /// Whose they are, for when the ledger cannot say.
    pub fn author(&self) -> Option<PeerId> {
        self.bundles.back()?.ids.streams().first().copied().map(PeerId::author_of)
    }

    pub fn find(&self, store: &mut Store, doc: DocId, id: &str) -> Option<Receipt> {
        let hint = hint(doc, id);
        let mut likely = self.bundles.iter().filter(|bundle| bundle.hints.contains(&hint));
        // Among a busy day's millions, a hint misleads every minute or so. So nothing is built until it matches.
        likely.find_map(|bundle| {
            let slot = Kind::Receipts.slot(bundle.number);
            let mut rest = &store.read(slot)?[..];
            while !rest.is_empty() {
                let Ok((receipt, after)) = postcard::take_from_bytes::<Receipt<&[u8]>>(rest) else {
                    return store.fail(store::damaged(slot));
                };
                if receipt.doc == doc && receipt.id == id.as_bytes() {
                    return postcard::from_bytes(rest).ok();
                }
                rest = after;
            }
            None
        })
    }

    /// The receipts for these ids.
    pub fn of(&self, store: &mut Store, ids: &Version) -> Vec<Receipt> {
        let likely = self.bundles.iter().filter(|bundle| ids.overlaps(&bundle.ids));
        let filed = likely.flat_map(|bundle| store.load_all::<Receipt>(Kind::Receipts.slot(bundle.number)));
        filed.filter(|receipt| ids.touches(receipt.ids)).collect()
    }

    pub fn file(&mut self, store: &mut Store, now: Time, id: String, doc: DocId, ids: Span, revision: Revision) {
        let running_seconds = self.running_seconds(now);
        let number = self.bundles.back().map_or(0, |last| {
            let full = last.hints.len() >= BUNDLE_RECEIPTS || running_seconds > last.first_seconds + BUNDLE_SECONDS;
            last.number + u32::from(full)
        });
        let receipt = Receipt { id, doc, ids, revision, running_seconds };
        store.push(Kind::Receipts.slot(number), &receipt);
        self.index(number, &receipt);
    }

    /// Drops those that are a day old and whose edits lie in `cut`, where they can never need a report.
    pub fn expire(&mut self, store: &mut Store, now: Time, cut: &Version) {
        let now = self.running_seconds(now);
        self.bundles.retain(|bundle| {
            let expired = bundle.last_seconds + KEEP_SECONDS < now && cut.includes(&bundle.ids);
            if expired {
                store.delete(Kind::Receipts.slot(bundle.number));
            }
            !expired
        });
    }

    fn running_seconds(&self, now: Time) -> u64 {
        self.started.1 + (now - self.started.0).as_secs()
    }

    fn index(&mut self, number: u32, receipt: &Receipt) {
        if self.bundles.back().is_none_or(|last| last.number != number) {
            let (hints, ids, first_seconds) = (FxHashSet::default(), Version::default(), receipt.running_seconds);
            self.bundles.push_back(Bundle { number, hints, ids, first_seconds, last_seconds: 0 });
        }
        let bundle = self.bundles.back_mut().expect("pushed above");
        bundle.hints.insert(hint(receipt.doc, &receipt.id));
        bundle.ids.insert(receipt.ids);
        bundle.last_seconds = receipt.running_seconds;
    }
}
