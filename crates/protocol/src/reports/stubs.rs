//! The fleet's memory of which client edits were saved, for a peer whose own receipts have gone with its disk.
//!
//! A stub travels ahead of its change on every link, and each peer keeps it for a day. So whoever gives an author its edit
//! back gives it the stub first. Only an edit that could be applied a second time has one: see `clients/edit.rs`.

use super::receipts::KEEP_SECONDS;
use crate::identity::PeerId;
use crate::store::{Damaged, Kind, Slot, Store, encode};
use driftline_text::{Id, Span, Version};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A slot is written afresh at most this often, to drop what has expired.
const SWEEP_SECONDS: u64 = 2 * 3600;
/// So many stay in memory, for their changes to be passed on.
const AT_HAND: usize = 2048;

/// A hash of a document's name. A stub may come before its document has a number here. Two that collide only share a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DocHash([u8; 4]);

impl DocHash {
    /// The same on every peer.
    pub fn of(name: &str) -> DocHash {
        DocHash(*blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a hash is longer"))
    }

    fn slot(self) -> Slot {
        Kind::Stubs.slot(u32::from_le_bytes(self.0))
    }
}

/// A hash of a document's name and a client's id. It need only differ among one author's edits of one day to that document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestHash([u8; 6]);

impl RequestHash {
    /// For the edit that a client calls `id`.
    pub fn of(doc: &str, id: &str) -> RequestHash {
        RequestHash(*blake3::hash(&encode(&(doc, id))).as_bytes().first_chunk().expect("a hash is longer"))
    }
}

/// What is left of a receipt, for others to keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stub {
    /// Of the document that it edited.
    pub doc: DocHash,
    /// What its client called it.
    pub request: RequestHash,
    /// The first ids of its change.
    pub ids: Span,
}

impl Stub {
    /// For a change to the document of this name.
    pub fn new(doc: &str, request: RequestHash, ids: Span) -> Stub {
        Stub { doc: DocHash::of(doc), request, ids }
    }

    /// The peer that saved it.
    pub fn author(&self) -> PeerId {
        PeerId::author_of(self.ids.start.stream)
    }
}

/// With the running time at which it came here.
type Filed = (Stub, u64);

struct Shelf {
    ids: Version,
    oldest_seconds: u64,
}

/// Every author's stubs of the last day.
#[derive(Default)]
pub struct Stubs {
    shelves: BTreeMap<DocHash, Shelf>,
    /// The ids of all the shelves.
    ids: Version,
    /// The requests that may be this peer's own.
    own: FxHashSet<RequestHash>,
    at_hand: BTreeMap<Id, Stub>,
    /// When the newest came.
    pub(super) newest_seconds: u64,
}

impl Stubs {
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
        let shelf = self.shelves.entry(stub.doc).or_insert(Shelf { ids: Version::default(), oldest_seconds: seconds });
        shelf.ids.insert(stub.ids);
        self.ids.insert(stub.ids);
        self.own.extend(me.is_none_or(|me| me == stub.author()).then_some(stub.request));
        self.newest_seconds = self.newest_seconds.max(seconds);
    }

    /// Whether these ids have one.
    pub(super) fn has(&self, ids: Span) -> bool {
        self.ids.contains(ids.start)
    }

    pub(super) fn file(&mut self, store: &mut Store, stub: Stub, seconds: u64, me: Option<PeerId>) {
        store.push(stub.doc.slot(), &(stub, seconds));
        self.index((stub, seconds), me);
        self.keep_at_hand([stub]);
    }

    fn keep_at_hand(&mut self, stubs: impl IntoIterator<Item = Stub>) {
        if self.at_hand.len() >= AT_HAND {
            self.at_hand.clear();
        }
        self.at_hand.extend(stubs.into_iter().map(|stub| (stub.ids.start, stub)));
    }

    fn read(store: &mut Store, doc: DocHash) -> impl Iterator<Item = Stub> + use<> {
        store.load_all::<Filed>(doc.slot()).into_iter().map(|(stub, _)| stub)
    }

    /// The ids under which `me` has saved the edit that a client calls `id`, oldest first.
    pub(super) fn find(&self, store: &mut Store, me: PeerId, doc: &str, id: &str) -> Vec<Span> {
        if self.own.is_empty() {
            return Vec::new();
        }
        self.find_request(store, me, DocHash::of(doc), RequestHash::of(doc, id))
    }

    /// The same, for the request of one of its own stubs.
    pub(super) fn namesakes(&self, store: &mut Store, stub: &Stub) -> Vec<Span> {
        self.find_request(store, stub.author(), stub.doc, stub.request)
    }

    fn find_request(&self, store: &mut Store, me: PeerId, doc: DocHash, request: RequestHash) -> Vec<Span> {
        let filed = self.own.contains(&request).then(|| Stubs::read(store, doc)).into_iter().flatten();
        filed.filter(|stub| stub.request == request && stub.author() == me).map(|stub| stub.ids).collect()
    }

    /// The one that must go ahead of the change with these first ids, if it has one.
    pub fn of_change(&mut self, store: &mut Store, doc: &str, ids: Span) -> Option<Stub> {
        if self.has(ids) && !self.at_hand.contains_key(&ids.start) {
            // The changes that follow it are likely to be sent next.
            self.keep_at_hand(Stubs::read(store, DocHash::of(doc)).skip_while(|it| it.ids != ids).take(AT_HAND / 2));
        }
        self.at_hand.get(&ids.start).copied()
    }

    /// Those that must go ahead of a base, which brings the changes that are `new`.
    pub fn of_base(&self, store: &mut Store, doc: &str, new: impl Fn(Span) -> bool) -> Vec<Stub> {
        let doc = DocHash::of(doc);
        let filed = self.shelves.contains_key(&doc).then(|| Stubs::read(store, doc));
        filed.into_iter().flatten().filter(|stub| new(stub.ids)).collect()
    }

    /// Drops one document's stubs for these ids, so that a retry takes effect.
    pub fn cancel(&mut self, store: &mut Store, doc: &str, ids: &Version) {
        self.drop_where(store, DocHash::of(doc), |(stub, _)| ids.touches(stub.ids));
    }

    /// Drops those that came over a day ago.
    pub(super) fn expire(&mut self, store: &mut Store, now_seconds: u64) {
        let due = self.shelves.iter().filter(|(_, it)| it.oldest_seconds + KEEP_SECONDS + SWEEP_SECONDS < now_seconds);
        for doc in Vec::from_iter(due.map(|(&doc, _)| doc)) {
            self.drop_where(store, doc, |(_, seconds)| seconds + KEEP_SECONDS < now_seconds);
        }
    }

    fn drop_where(&mut self, store: &mut Store, doc: DocHash, is_void: impl Fn(&Filed) -> bool) {
        let Some(shelf) = self.shelves.remove(&doc) else { return };
        let (void, kept): (Vec<Filed>, Vec<Filed>) = store.load_all(doc.slot()).into_iter().partition(is_void);
        let still_used = FxHashSet::from_iter(kept.iter().map(|(stub, _)| stub.request));
        void.iter()
            .filter(|(it, _)| !still_used.contains(&it.request))
            .for_each(|(it, _)| _ = self.own.remove(&it.request));
        store.delete(doc.slot());
        kept.iter().for_each(|filed| store.push(doc.slot(), filed));
        let ids: Version = kept.iter().map(|(stub, _)| stub.ids).collect();
        self.ids = self.ids.without(&shelf.ids.without(&ids));
        self.shelves.extend(kept.first().map(|&(_, oldest_seconds)| (doc, Shelf { ids, oldest_seconds })));
        self.at_hand.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::MemoryDisk;

    #[test]
    fn stubs_outlast_a_start_and_go_after_a_day() {
        let (store, me) = (&mut Store::open(Box::new(MemoryDisk::default())).unwrap(), PeerId(1));
        let ids = |number: u64| Span::new(me.stream(0), 2 * number..2 * number + 2);
        let mut stubs = Stubs::default();
        for number in 0..5000 {
            stubs.file(
                store,
                Stub::new("log", RequestHash::of("log", &number.to_string()), ids(number)),
                number * 10,
                Some(me),
            );
        }
        stubs = Stubs::default();
        stubs.load(store, Some(me)).unwrap();
        assert!((0..5000).all(|number| stubs.of_change(store, "log", ids(number)).unwrap().ids == ids(number)));
        assert!(stubs.find(store, PeerId(2), "log", "7").is_empty() && stubs.find(store, me, "ice", "7").is_empty());

        stubs.expire(store, KEEP_SECONDS + 10_000);
        assert!(stubs.find(store, me, "log", "999").is_empty() && !stubs.has(ids(999)));
        assert_eq!(stubs.find(store, me, "log", "1000"), [ids(1000)]);
        stubs.expire(store, 2 * KEEP_SECONDS);
        assert!(store.numbers(Kind::Stubs).is_empty() && stubs.ids.is_empty() && stubs.own.is_empty());
    }
}
