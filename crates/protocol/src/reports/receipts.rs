//! Which client edits have been saved, so that a retry takes effect once and a report can judge its edit.
//!
//! Receipts are filed in bundles, and only a five-byte hint of each stays in memory. They age by this peer's running
//! time, which can only fall short of real time, so a wrong wall clock cannot expire one early.

use crate::api::Revision;
use crate::change::DocId;
use crate::first::First;
use crate::store::{Kind, Store};
use crate::time::Time;
use driftline_text::{Intent, Span, Version};
use rustc_hash::{FxBuildHasher, FxHashSet};
use serde::{Deserialize, Serialize};
use std::cell::OnceCell;
use std::collections::VecDeque;
use std::hash::BuildHasher;

pub(super) const KEEP_SECONDS: u64 = 24 * 3600;
const BUNDLE_SECONDS: u64 = 2 * 3600;
const BUNDLE_RECEIPTS: usize = 100_000;
/// Inserts and deleted stretches. A bundle is read whole, and one edit can have thousands.
const BUNDLE_PIECES: usize = 2 * BUNDLE_RECEIPTS;
/// How many are kept at hand on either side of one that was found.
const NEARBY_RECEIPTS: usize = 1024;

/// What a client was answered when its edit was saved.
#[derive(Clone, Serialize, Deserialize)]
pub struct Receipt {
    /// The client's own name for the edit.
    pub id: String,
    /// The document that it edited.
    pub doc: DocId,
    /// The first ids of its change.
    pub ids: First<Span>,
    /// Of the text that it led to.
    pub revision: Revision,
    /// Where it was typed, and what it deleted. None if the first release saved it, and it was compacted by the upgrade.
    pub intent: Option<Intent>,
    /// How long the peer had run by then.
    pub(crate) running_seconds: u64,
}

impl Receipt {
    /// It is dated when it is filed.
    pub fn new(id: String, doc: DocId, ids: First<Span>, revision: Revision, intent: Intent) -> Receipt {
        Receipt { id, doc, ids, revision, intent: Some(intent), running_seconds: 0 }
    }
}

struct Bundle {
    number: u32,
    hints: Hints,
    pieces: usize,
    ids: First<Version>,
    first_seconds: u64,
    last_seconds: u64,
    /// All of them, while reports are being made. Each document's would read it again.
    packed: OnceCell<Packed>,
}

impl Bundle {
    fn packed(&self, store: &mut Store) -> &Packed {
        self.packed.get_or_init(|| {
            let mut packed = Packed::default();
            for_each_in(store, self.number, |receipt| packed.insert(packed.places.len(), &receipt));
            packed.places.sort_by_key(|place| Packed::rank(place.0));
            packed.bytes.shrink_to_fit();
            packed.places.shrink_to_fit();
            packed
        })
    }
}

/// Receipts as they are stored, which takes a fifth of the room of a map of them.
#[derive(Default)]
struct Packed {
    bytes: Vec<u8>,
    /// Each edit's document, and where its receipt begins, in the order of their ids.
    places: Vec<(First<Span>, DocId, usize)>,
}

impl Packed {
    fn rank(ids: First<Span>) -> impl Ord {
        (ids.0.start, ids.0.len)
    }

    /// Where a receipt for these ids would go.
    fn end_of(&self, ids: First<Span>) -> usize {
        self.places.partition_point(|place| Self::rank(place.0) <= Self::rank(ids))
    }

    fn newest(&self, ids: First<Span>) -> Option<Receipt> {
        self.end_of(ids).checked_sub(1).filter(|&at| self.places[at].0 == ids).map(|at| self.unpack(at))
    }

    fn insert(&mut self, at: usize, receipt: &Receipt) {
        self.places.insert(at, (receipt.ids, receipt.doc, self.bytes.len()));
        self.bytes = postcard::to_extend(receipt, std::mem::take(&mut self.bytes)).expect("a receipt can be coded");
    }

    fn unpack(&self, at: usize) -> Receipt {
        postcard::from_bytes(&self.bytes[self.places[at].2..]).expect("it was packed here")
    }
}

/// The receipts of the last day, and of every edit that may yet need a report.
pub struct Receipts {
    bundles: VecDeque<Bundle>,
    /// A client that reconnects retries all that it was not answered, and a bundle is too large to read for each.
    at_hand: Vec<Receipt>,
    /// When this start was, and how long the peer had run before.
    started: (Time, u64),
}

/// A new id whose hint is known costs the reading of a bundle. With four bytes and five million receipts, one in 860 was.
type Hint = [u8; 5];

fn hint(doc: DocId, id: &str) -> Hint {
    let hash = FxBuildHasher.hash_one((doc, id));
    let [bytes @ .., _, _, _] = (hash >> 40 ^ hash).to_le_bytes();
    bytes
}

/// One bundle's.
#[derive(Default)]
struct Hints {
    recent: FxHashSet<Hint>,
    /// Those of a bundle that is full, in two thirds of the room.
    sorted: Box<[Hint]>,
}

impl Hints {
    fn contains(&self, hint: &Hint) -> bool {
        self.recent.contains(hint) || self.sorted.binary_search_by_key(&rank(hint), rank).is_ok()
    }

    fn close(&mut self) {
        self.sorted = std::mem::take(&mut self.recent).into_iter().collect();
        self.sorted.sort_unstable_by_key(rank);
    }
}

fn rank(&[a, b, c, d, e]: &Hint) -> u64 {
    u64::from_le_bytes([a, b, c, d, e, 0, 0, 0])
}

/// Reads a bundle a part at a time, since all of one takes tens of megabytes.
fn for_each_in(store: &mut Store, bundle: u32, visit: impl FnMut(Receipt)) {
    store.for_each(Kind::Receipts.slot(bundle), visit);
}

impl Receipts {
    pub(super) fn new(now: Time) -> Receipts {
        Receipts { bundles: VecDeque::new(), at_hand: Vec::new(), started: (now, 0) }
    }

    /// At a start, once their slots have no holes.
    pub fn load(&mut self, store: &mut Store) {
        for number in store.numbers(Kind::Receipts) {
            for_each_in(store, number, |receipt| {
                self.started.1 = receipt.running_seconds;
                self.index(number, &receipt);
            });
        }
    }

    /// Those of every edit that has a receipt.
    pub(super) fn ids(&self) -> First<Version> {
        First(self.bundles.iter().flat_map(|bundle| bundle.ids.0.spans()).collect())
    }

    /// The one for a client's id.
    pub fn find(&mut self, store: &mut Store, doc: DocId, id: &str) -> Option<Receipt> {
        let (hint, is_it) = (hint(doc, id), |receipt: &Receipt| receipt.doc == doc && receipt.id == id);
        self.bundles.iter().rev().filter(|bundle| bundle.hints.contains(&hint)).find_map(|bundle| {
            if !self.at_hand.iter().any(is_it) {
                let (mut places, mut last) = (0usize.., None);
                for_each_in(store, bundle.number, |receipt| last = places.next().filter(|_| is_it(&receipt)).or(last));
                let (mut places, from) = (0.., last?.saturating_sub(NEARBY_RECEIPTS));
                let mut is_near = || places.next().is_some_and(|at| (from..from + 2 * NEARBY_RECEIPTS).contains(&at));
                self.at_hand.clear();
                for_each_in(store, bundle.number, |receipt| self.at_hand.extend(is_near().then_some(receipt)));
            }
            self.at_hand.iter().rfind(|receipt| is_it(receipt)).cloned()
        })
    }

    /// The receipts for these ids.
    pub(super) fn of(&self, store: &mut Store, ids: &First<Version>) -> Vec<Receipt> {
        let mut found = Vec::new();
        for bundle in self.bundles.iter().filter(|bundle| ids.overlaps(&bundle.ids)) {
            for_each_in(store, bundle.number, |receipt| found.extend(ids.touches(receipt.ids).then_some(receipt)));
        }
        found
    }

    /// That of the edit that was saved with these ids.
    pub(super) fn for_ids(&self, store: &mut Store, ids: First<Span>) -> Option<Receipt> {
        let mut likely = self.bundles.iter().rev().filter(|it| it.ids.touches(ids)).map(|it| it.packed(store));
        likely.find_map(|packed| packed.newest(ids))
    }

    /// One document's, of these edits and all later ones, with some earlier, in no order. It reads only bundles whose ids `matter`.
    pub(super) fn since_first_of<'a>(
        &'a self,
        store: &'a mut Store,
        doc: DocId,
        ids: &'a First<Version>,
        matter: impl Fn(&First<Version>) -> bool,
    ) -> impl Iterator<Item = Receipt> {
        let later = self.bundles.iter().skip_while(|it| !it.ids.overlaps(ids));
        later.filter(move |it| matter(&it.ids)).map(|it| it.packed(store)).flat_map(move |packed| {
            (0..packed.places.len()).filter(move |&at| packed.places[at].1 == doc).map(|at| packed.unpack(at))
        })
    }

    /// Frees what was read for reports.
    pub fn put_away(&mut self) {
        self.bundles.iter_mut().for_each(|bundle| drop(bundle.packed.take()));
    }

    /// Adds one, in the same commit as its change.
    pub fn file(&mut self, store: &mut Store, now: Time, mut receipt: Receipt) {
        let running_seconds = self.running_seconds(now);
        let number = self.bundles.back().map_or(0, |last| {
            let full = last.hints.recent.len() >= BUNDLE_RECEIPTS
                || last.pieces >= BUNDLE_PIECES
                || running_seconds > last.first_seconds + BUNDLE_SECONDS;
            last.number + u32::from(full)
        });
        receipt.running_seconds = running_seconds;
        store.push(Kind::Receipts.slot(number), &receipt);
        self.index(number, &receipt);
    }

    /// Drops one document's receipts for these ids.
    pub(super) fn cancel(&mut self, store: &mut Store, doc: DocId, ids: &First<Version>) {
        let is_void = |receipt: &Receipt| receipt.doc == doc && ids.touches(receipt.ids);
        self.at_hand.clear();
        self.put_away();
        for slot in self.bundles.iter().map(|bundle| Kind::Receipts.slot(bundle.number)) {
            let filed = store.load_all::<Receipt>(slot);
            if filed.iter().any(is_void) {
                store.delete(slot);
                filed.iter().filter(|receipt| !is_void(receipt)).for_each(|receipt| store.push(slot, receipt));
            }
        }
    }

    /// Drops those that are a day old and whose edits lie in `cut`, where they can never need a report.
    pub(super) fn expire(&mut self, store: &mut Store, now: Time, cut: &First<Version>) {
        let now = self.running_seconds(now);
        self.at_hand = Vec::new();
        self.bundles.retain(|bundle| {
            let expired = bundle.last_seconds + KEEP_SECONDS < now && cut.0.includes(&bundle.ids.0);
            if expired {
                store.delete(Kind::Receipts.slot(bundle.number));
            }
            !expired
        });
    }

    /// At a start: the peer had run at least this long before.
    pub(super) fn note_running(&mut self, seconds: u64) {
        self.started.1 = self.started.1.max(seconds);
    }

    pub(super) fn running_seconds(&self, now: Time) -> u64 {
        self.started.1 + (now - self.started.0).as_secs()
    }

    fn index(&mut self, number: u32, receipt: &Receipt) {
        if self.bundles.back().is_none_or(|last| last.number != number) {
            self.bundles.back_mut().into_iter().for_each(|full| full.hints.close());
            let (hints, ids, first_seconds) = (Hints::default(), First::default(), receipt.running_seconds);
            self.bundles.push_back(Bundle {
                number,
                hints,
                pieces: 0,
                ids,
                first_seconds,
                last_seconds: 0,
                packed: OnceCell::new(),
            });
        }
        let bundle = self.bundles.back_mut().expect("pushed above");
        bundle.hints.recent.insert(hint(receipt.doc, &receipt.id));
        bundle.ids.insert(receipt.ids);
        bundle.pieces += receipt.intent.as_ref().map_or(0, |it| it.inserts.len() + it.targets.len());
        bundle.packed.get_mut().into_iter().for_each(|packed| packed.insert(packed.end_of(receipt.ids), receipt));
        bundle.last_seconds = receipt.running_seconds;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::identity::PeerId;
    use crate::store::MemoryDisk;

    #[test]
    fn retries_in_a_row_read_their_bundle_once() {
        let (store, now) = (&mut Store::open(Box::new(MemoryDisk::default())).unwrap(), Time::default());
        let (mut receipts, doc) = (Receipts::new(now), DocId(0));
        for number in 0..5000 {
            let ids = First(Span::new(PeerId(0).stream(0), number..number + 1));
            receipts.file(store, now, Receipt::new(number.to_string(), doc, ids, Revision(number), Intent::default()));
        }
        assert_eq!(receipts.find(store, doc, "10").unwrap().revision, Revision(10));
        assert_eq!(receipts.find(store, doc, "3000").unwrap().revision, Revision(3000));
        store.delete(Kind::Receipts.slot(0));
        for number in 3001..4000 {
            assert_eq!(receipts.find(store, doc, &number.to_string()).unwrap().revision, Revision(number));
        }
        assert!(receipts.find(store, DocId(1), "3001").is_none());
    }

    #[test]
    fn what_is_kept_for_reports_takes_under_a_hundred_bytes_an_edit() {
        let (store, now) = (&mut Store::open(Box::new(MemoryDisk::default())).unwrap(), Time::default());
        let (mut receipts, ids) = (Receipts::new(now), |it| First(Span::new(PeerId(0).stream(it << 63), it..it + 1)));
        for it in 0..10_000 {
            receipts.file(store, now, Receipt::new(it.to_string(), DocId(0), ids(it), Revision(it), Intent::default()));
        }
        let read = || assert!((0..10_000).all(|it| receipts.for_ids(store, ids(it)).unwrap().revision == Revision(it)));
        let kept = allocation_counter::measure(read).bytes_current;
        assert!(kept < 100 * 10_000, "{kept}");
    }

    #[test]
    fn the_report_of_one_key_does_not_read_a_day_of_large_edits() {
        let (store, now) = (&mut Store::open(Box::new(MemoryDisk::default())).unwrap(), Time::default());
        let (mut receipts, ids) = (Receipts::new(now), |it| First(Span::new(PeerId(0).stream(0), it..it + 1)));
        let intent = Intent { targets: (0..2000).map(|it| ids(2 * it).0).collect(), ..Intent::default() };
        for it in 0..1000 {
            receipts.file(store, now, Receipt::new(it.to_string(), DocId(0), ids(it), Revision(it), intent.clone()));
        }
        let kept = allocation_counter::measure(|| assert!(receipts.for_ids(store, ids(999)).is_some())).bytes_current;
        assert!(kept < 4 << 20, "{kept}");
    }

    #[test]
    fn the_reports_of_many_documents_read_their_bundle_once() {
        let (store, now) = (&mut Store::open(Box::new(MemoryDisk::default())).unwrap(), Time::default());
        let (mut receipts, ids) =
            (Receipts::new(now), |number| First(Span::new(PeerId(0).stream(0), number..number + 1)));
        for number in 0..100 {
            receipts.file(
                store,
                now,
                Receipt::new(number.to_string(), DocId(number as u32), ids(number), Revision(0), Intent::default()),
            );
        }
        assert_eq!(receipts.for_ids(store, ids(0)).unwrap().id, "0");
        receipts.file(store, now, Receipt::new("100".into(), DocId(0), ids(100), Revision(0), Intent::default()));
        store.delete(Kind::Receipts.slot(0));
        assert!((1..=100).all(|number| receipts.for_ids(store, ids(number)).unwrap().id == number.to_string()));
        receipts.put_away();
        assert!(receipts.for_ids(store, ids(1)).is_none());
    }
}
