//! The fleet's memory of which client edits were saved, for a peer whose own receipts have gone with its disk.
//!
//! A stub travels ahead of its change on every link, and each peer keeps it for a day. So whoever gives an author its edit
//! back gives it the stub first. Only an edit that could be applied a second time has one: see `clients/edit.rs`.
//!
//! A busy fleet makes millions a day. So only the last few thousand are known in memory, and the rest are looked up on the disk.

use super::excerpts::Excerpts;
use super::receipts::KEEP_SECONDS;
use crate::first::First;
use crate::identity::PeerId;
use crate::store::{Damaged, Kind, Store};
use crate::stub::{DocHash, FindStubs, IdHash, Stub, id_hash};
use driftline_text::{Id, Span, Version};
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;

/// A slot is written afresh at most this often, to drop what has expired.
const SWEEP_SECONDS: u64 = 2 * 3600;
/// So many stay in memory, for their changes to be passed on.
const AT_HAND: usize = 2048;
/// The ids of the last so many are known in memory, and at times of twice as many.
const RECENT: usize = 16_384;
/// A slot is read whole, so one with a quarter more than this is cut down to its newest.
const MOST_PER_SLOT: usize = 200_000;

/// With the running time at which it came here.
type Filed = (Stub, u64);

struct Shelf {
    count: usize,
    oldest_seconds: u64,
}

/// Every author's stubs of the last day.
#[derive(Default)]
pub struct Stubs {
    shelves: BTreeMap<DocHash, Shelf>,
    /// The ids of the last that were filed, and of those before them.
    recent: [Version; 2],
    recent_count: usize,
    /// The ids of all the others lie within it. It has one range for each stream.
    older: Version,
    /// Of the slots that were lately searched for one that is not at hand.
    excerpts: Excerpts,
    /// The requests that may be this peer's own.
    own: FxHashSet<IdHash>,
    at_hand: BTreeMap<Id, Stub>,
    /// When the newest came.
    pub(super) newest_seconds: u64,
}

impl FindStubs for Stubs {
    fn among(&self, store: &mut Store, doc: &str, ids: &First<Version>) -> Vec<Stub> {
        self.of_base(store, doc, |it| ids.touches(it))
    }
}

impl Stubs {
    /// For a conversion that gives a document another identity.
    pub fn pass_on(store: &mut Store, from: &str, to: &str) {
        for (stub, seconds) in store.load_each::<Filed>(DocHash::of(from).slot()).into_iter().flatten() {
            store.push(DocHash::of(to).slot(), &(Stub::new(to, stub.request, stub.ids), seconds));
        }
    }

    /// At a start. Each stands by itself, so a hole costs only what was in it.
    pub(super) fn load(&mut self, store: &mut Store, me: Option<PeerId>) -> Result<(), Damaged> {
        let mut result = Ok(());
        for slot in store.numbers(Kind::Stubs).into_iter().map(|number| Kind::Stubs.slot(number)) {
            result = store.close_holes(slot).and(result);
            store.load_all::<Filed>(slot).into_iter().for_each(|filed| self.index(filed, me));
        }
        result
    }

    fn index(&mut self, (stub, seconds): Filed, me: Option<PeerId>) {
        self.shelves.entry(stub.doc).or_insert(Shelf { count: 0, oldest_seconds: seconds }).count += 1;
        if self.recent_count == RECENT {
            self.recent.swap(0, 1);
            let aged = std::mem::take(&mut self.recent[0]);
            self.older.extend(aged.spans().map(|ids| Span::new(ids.start.stream, 0..ids.end().counter)));
            self.recent_count = 0;
        }
        self.recent[0].insert(stub.ids.0);
        self.recent_count += 1;
        self.own.extend(me.is_none_or(|me| me == stub.author()).then_some(stub.request.id));
        self.newest_seconds = self.newest_seconds.max(seconds);
    }

    /// Whether one for the same ids has been filed.
    pub(super) fn has(&mut self, store: &mut Store, stub: &Stub) -> bool {
        self.is_recent(stub.ids) || self.find_older(store, stub.doc, stub.ids).is_some()
    }

    fn is_recent(&self, ids: First<Span>) -> bool {
        self.recent.iter().any(|recent| recent.contains(ids.0.start))
    }

    fn find_older(&mut self, store: &mut Store, doc: DocHash, ids: First<Span>) -> Option<Stub> {
        self.older.contains(ids.0.start).then(|| self.look_up(store, doc, ids))?
    }

    fn look_up(&mut self, store: &mut Store, doc: DocHash, ids: First<Span>) -> Option<Stub> {
        self.shelves
            .contains_key(&doc)
            .then(|| self.excerpts.find(doc, ids.0.start, || Stubs::read(store, doc).collect()))?
    }

    pub(super) fn file(&mut self, store: &mut Store, stub: Stub, seconds: u64, me: Option<PeerId>) {
        store.push(stub.doc.slot(), &(stub, seconds));
        self.index((stub, seconds), me);
        if self.at_hand.len() >= AT_HAND {
            self.at_hand.clear();
        }
        self.at_hand.insert(stub.ids.0.start, stub);
        self.excerpts.note_filed(stub);
        let count = self.shelves[&stub.doc].count;
        if count > MOST_PER_SLOT + MOST_PER_SLOT / 4 {
            let mut places = 0..count - MOST_PER_SLOT;
            self.drop_where(store, stub.doc, |_| places.next().is_some());
        }
    }

    fn read(store: &mut Store, doc: DocHash) -> impl Iterator<Item = Stub> + use<> {
        store.load_all::<Filed>(doc.slot()).into_iter().map(|(stub, _)| stub)
    }

    /// Those of the edits that `me` has saved for a client's `id`, oldest first.
    pub(super) fn find(&self, store: &mut Store, me: PeerId, doc: &str, id: &str) -> Vec<Stub> {
        if self.own.is_empty() {
            return Vec::new();
        }
        self.find_id(store, me, DocHash::of(doc), id_hash(doc, id)).collect()
    }

    /// The ids of the others for the same request as one of its own stubs.
    pub(super) fn namesakes(&self, store: &mut Store, stub: &Stub) -> Vec<First<Span>> {
        let found = self.find_id(store, stub.author(), stub.doc, stub.request.id);
        found.filter(|other| other.request == stub.request).map(|other| other.ids).collect()
    }

    fn find_id(&self, store: &mut Store, me: PeerId, doc: DocHash, id: IdHash) -> impl Iterator<Item = Stub> + use<> {
        let filed = self.own.contains(&id).then(|| Stubs::read(store, doc)).into_iter().flatten();
        filed.filter(move |stub| stub.request.id == id && stub.author() == me)
    }

    /// The one that must go ahead of the change with these first ids, if it has one.
    pub fn of_change(&mut self, store: &mut Store, doc: &str, ids: First<Span>) -> Option<Stub> {
        if !self.is_recent(ids) {
            return self.older.contains(ids.0.start).then(|| self.find_older(store, DocHash::of(doc), ids))?;
        }
        self.at_hand.get(&ids.0.start).copied().or_else(|| self.look_up(store, DocHash::of(doc), ids))
    }

    /// Those that must go ahead of a base, which brings the changes that are `new`.
    pub fn of_base(&self, store: &mut Store, doc: &str, new: impl Fn(First<Span>) -> bool) -> Vec<Stub> {
        let doc = DocHash::of(doc);
        let filed = self.shelves.contains_key(&doc).then(|| Stubs::read(store, doc));
        filed.into_iter().flatten().filter(|stub| new(stub.ids)).collect()
    }

    /// Drops one document's stubs for these ids, so that a retry takes effect.
    pub fn cancel(&mut self, store: &mut Store, doc: &str, ids: &First<Version>) {
        self.drop_where(store, DocHash::of(doc), |(stub, _)| ids.touches(stub.ids));
    }

    /// Drops those that came over a day ago.
    pub(super) fn expire(&mut self, store: &mut Store, now_seconds: u64) {
        self.excerpts = Excerpts::default();
        let due = self.shelves.iter().filter(|(_, it)| it.oldest_seconds + KEEP_SECONDS + SWEEP_SECONDS < now_seconds);
        for doc in Vec::from_iter(due.map(|(&doc, _)| doc)) {
            self.drop_where(store, doc, |(_, seconds)| seconds + KEEP_SECONDS < now_seconds);
        }
    }

    fn drop_where(&mut self, store: &mut Store, doc: DocHash, is_void: impl FnMut(&Filed) -> bool) {
        if self.shelves.remove(&doc).is_none() {
            return;
        }
        let (void, kept): (Vec<Filed>, Vec<Filed>) = store.load_all(doc.slot()).into_iter().partition(is_void);
        let still_used = FxHashSet::from_iter(kept.iter().map(|(stub, _)| stub.request.id));
        void.iter()
            .filter(|(it, _)| !still_used.contains(&it.request.id))
            .for_each(|(it, _)| _ = self.own.remove(&it.request.id));
        store.delete(doc.slot());
        kept.iter().for_each(|filed| store.push(doc.slot(), filed));
        let gone: Version =
            void.iter().map(|(stub, _)| stub.ids).filter(|&ids| self.is_recent(ids)).map(|ids| ids.0).collect();
        if !gone.is_empty() {
            self.recent.iter_mut().for_each(|recent| *recent = recent.without(&gone));
        }
        self.shelves
            .extend(kept.first().map(|&(_, oldest_seconds)| (doc, Shelf { count: kept.len(), oldest_seconds })));
        self.at_hand.clear();
        self.excerpts.forget(doc);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::MemoryDisk;
    use crate::stub::RequestHash;

    const ME: PeerId = PeerId(1);

    /// With an edit that has no stub between each and the next.
    fn ids(number: u64) -> First<Span> {
        First(Span::new(ME.stream(0), 3 * number..3 * number + 2))
    }

    fn stub(doc: &str, number: u64) -> Stub {
        Stub::new(doc, RequestHash::of(doc, &number.to_string(), &()), ids(number))
    }

    #[test]
    fn stubs_outlast_a_start_and_go_after_a_day() {
        let store = &mut Store::open(Box::new(MemoryDisk::default())).unwrap();
        let mut stubs = Stubs::default();
        (0..5000).for_each(|number| stubs.file(store, stub("log", number), number * 10, Some(ME)));
        stubs = Stubs::default();
        stubs.load(store, Some(ME)).unwrap();
        assert!((0..5000).all(|number| stubs.of_change(store, "log", ids(number)).unwrap().ids == ids(number)));
        assert!(stubs.find(store, PeerId(2), "log", "7").is_empty() && stubs.find(store, ME, "ice", "7").is_empty());

        stubs.expire(store, KEEP_SECONDS + 10_000);
        assert!(stubs.find(store, ME, "log", "999").is_empty() && !stubs.has(store, &stub("log", 999)));
        assert_eq!(stubs.find(store, ME, "log", "1000"), [stub("log", 1000)]);
        stubs.expire(store, 2 * KEEP_SECONDS);
        assert!(store.numbers(Kind::Stubs).is_empty() && stubs.own.is_empty());
        assert!(stubs.recent.iter().all(Version::is_empty));
    }

    #[test]
    fn memory_does_not_grow_with_the_stubs_of_others_and_none_is_missed() {
        let store = &mut Store::open(Box::new(MemoryDisk::default())).unwrap();
        let (mut stubs, count) = (Stubs::default(), 6 * RECENT as u64);
        // One document after the other, as in catching up, though their ids alternate.
        for (first, doc) in [(0, "log"), (1, "ice")] {
            for stub in (first..count).step_by(2).map(|number| stub(doc, number)) {
                assert!(!stubs.has(store, &stub));
                stubs.file(store, stub, 0, Some(PeerId(2)));
            }
        }
        for (first, doc) in [(1, "ice"), (0, "log")] {
            for number in (first..count).step_by(2) {
                assert!(stubs.has(store, &stub(doc, number)));
                assert_eq!(stubs.of_change(store, doc, ids(number)), Some(stub(doc, number)));
                assert_eq!(stubs.of_change(store, doc, First(ids(number).0.end().into())), None);
            }
        }
        stubs.expire(store, 0);
        let ranges: usize = stubs.recent.iter().chain([&stubs.older]).map(|ids| ids.spans().count()).sum();
        assert!(ranges <= 2 * RECENT + 1 && stubs.excerpts.len() == 0, "{ranges} ranges");
    }

    #[test]
    fn a_stub_from_before_identities_is_found_under_its_documents_successor() {
        let store = &mut Store::open(Box::new(MemoryDisk::default())).unwrap();
        let (mut stubs, successor) = (Stubs::default(), crate::naming::successor_at("log", crate::change::Index(9)));
        Stubs::default().file(store, stub("log", 7), 0, Some(ME));
        Stubs::pass_on(store, "log", &successor);
        stubs.load(store, Some(ME)).unwrap();
        assert_eq!(stubs.find(store, ME, &successor, "7"), [stub(&successor, 7)]);
    }

    #[test]
    fn a_flood_on_one_document_leaves_only_its_newest() {
        let store = &mut Store::open(Box::new(MemoryDisk::default())).unwrap();
        let (mut stubs, last) = (Stubs::default(), MOST_PER_SLOT as u64 * 5 / 4);
        (0..=last).for_each(|number| stubs.file(store, stub("log", number), 0, Some(PeerId(2))));
        assert_eq!(stubs.of_base(store, "log", |_| true).len(), MOST_PER_SLOT);
        assert!(stubs.has(store, &stub("log", last)) && !stubs.has(store, &stub("log", 0)));
    }
}
