//! What a peer remembers of its exchange with one site. If any of it is lost, the next parcels are larger, and that is all.

use super::bulletin::{Bulletin, Word};
use super::cuts::{Checkpoints, short_hash};
use super::holdings::{Holdings, Receipted};
use super::letter::Letter;
use super::long::{Extent, Long};
use crate::api::Correspondence;
use crate::base_protocol::Piece;
use crate::change::Index;
use crate::documents::Documents;
use crate::identity::PeerId;
use crate::ledger::{Age, Checkpoint, Ledger, Member, StoredCheckpoint};
use crate::selection::Selection;
use crate::store::{Kind, Slot, Store};
use crate::time::Wall;
use driftline_text::Version;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Each way, for one site. While so many are under way, whatever needs another is left out.
pub const MOST_LONG: usize = 8;
/// The oldest make way. What they had comes again in the next pack.
const MOST_WAITING: usize = 64;
const MOST_CUTS: usize = 32;

/// One that this peer keeps sending, in the very same bytes, until the site has all of it.
#[derive(Serialize, Deserialize)]
pub struct Leaving {
    pub long: Long,
    /// What the site will hold once it has taken it. Later parcels count on that.
    pub brings: Holdings,
    /// The messages in it that leave no trace in those holdings. No newer one is sent in pieces meanwhile.
    pub subjects: Vec<u64>,
}

#[derive(Default, Serialize, Deserialize)]
struct Sender {
    /// The highest that has been read from it.
    stamp: u64,
    arriving: Vec<Long>,
}

/// A bundle that rests on something which has not come.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Waiting {
    pub from: PeerId,
    pub stamp: u64,
    hash: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Book {
    site: String,
    clock: u64,
    packed: Option<Wall>,
    heard: Option<Wall>,
    /// When each peer there was last said to be running.
    present: BTreeMap<PeerId, Age>,
    senders: BTreeMap<PeerId, Sender>,
    /// Only folder format 13 has it here, and not in the bulletin.
    word: Option<Word>,
    /// One that has named no [asker](crate::base_protocol::Presence::asker). Others are in the bulletin.
    question: Option<Vec<u8>>,
    /// Those that the site may come to say that it holds, oldest first.
    cuts: Vec<StoredCheckpoint>,
    pub(super) leaving: Vec<Leaving>,
    waiting: Vec<Waiting>,
    /// It has a slot of its own.
    #[serde(skip)]
    pub bulletin: Bulletin,
}

/// Two bundles that share a slot spoil each other, which their hashes show.
fn slot_of(hash: u64) -> Slot {
    Kind::ParcelBytes.slot(hash as u32)
}

pub fn keep_bytes(store: &mut Store, bytes: &[u8]) -> u64 {
    let hash = short_hash(bytes);
    store.put_large(slot_of(hash), bytes.to_vec());
    hash
}

pub fn kept_bytes(store: &mut Store, hash: u64) -> Option<Vec<u8>> {
    store.try_read(slot_of(hash)).ok()?.filter(|bytes| short_hash(bytes) == hash).map(|bytes| bytes.into_owned())
}

impl Book {
    fn slot(site: &str) -> Slot {
        Kind::Correspondence.slot(short_hash(site) as u32)
    }

    pub fn load(store: &mut Store, site: &str) -> Book {
        let book = store.try_load::<Book>(Book::slot(site)).ok().flatten().filter(|book| book.site == site);
        book.unwrap_or_else(|| Book { site: site.into(), ..Book::default() }).with_its_bulletin(store)
    }

    fn with_its_bulletin(mut self, store: &mut Store) -> Book {
        self.bulletin = Bulletin::load(store, &self.site);
        self.bulletin.word = self.bulletin.word.take().or(self.word.take());
        self.apply_receipts();
        self
    }

    fn apply_receipts(&mut self) {
        self.leaving.iter_mut().for_each(|it| self.bulletin.apply_receipt(&mut it.long));
    }

    pub fn all(store: &mut Store) -> Vec<Book> {
        let numbers = store.numbers(Kind::Correspondence).into_iter();
        let load = |number| store.try_load::<Book>(Kind::Correspondence.slot(number)).ok()?;
        Vec::from_iter(numbers.filter_map(load)).into_iter().map(|book| book.with_its_bulletin(store)).collect()
    }

    pub fn save(&self, store: &mut Store) {
        store.save(Book::slot(&self.site), self);
        self.bulletin.save(store);
    }

    /// Brings the bulletin up to date with the pieces on this disk.
    pub fn note_arrivals(&mut self, me: PeerId) {
        let longs = self.senders.iter().flat_map(|(&from, it)| it.arriving.iter().map(move |long| (from, long)));
        self.bulletin.set_arrivals(me, longs);
    }

    /// The folders that the laptop of the last word has asked for, unless that is all.
    pub fn chosen(&self) -> Option<&Selection> {
        self.bulletin.wants.chosen.as_ref()
    }

    /// None unless the last word is of a laptop that has every document.
    pub fn receipted(&self, store: &mut Store, ledger: &Ledger, documents: &Documents) -> Option<Receipted> {
        let Word { from, holdings, .. } = self.bulletin.word.as_ref()?;
        let mut known = Checkpoints::at_hand(ledger, documents);
        self.add_cuts_to(store, &mut known);
        Receipted::of(*from, holdings, &known, ledger).filter(|_| self.bulletin.wants.sought.is_none())
    }

    pub(crate) fn present(&self) -> impl Iterator<Item = (PeerId, Age)> {
        self.present.iter().map(|(&peer, &age)| (peer, age))
    }

    /// That of a voter there, which this peer is to answer.
    pub fn question(&self) -> Option<&[u8]> {
        self.question.as_deref()
    }

    pub fn summary(&self) -> Correspondence {
        let progress = |longs: &mut dyn Iterator<Item = &Long>| {
            let unfinished = longs.filter(|it| !it.is_whole());
            unfinished.fold([0, 0], |[done, all], it| [done + it.arrived.len(), all + it.len])
        };
        Correspondence {
            site: self.site.clone(),
            packed: self.packed,
            heard: self.heard,
            waiting: self.waiting.len(),
            arriving: progress(&mut self.senders.values().flat_map(|it| &it.arriving)),
            leaving: progress(&mut self.leaving.iter().map(|it| &it.long)),
        }
    }
}

/// Writing.
impl Book {
    /// Returns the new pack's stamp.
    pub(super) fn begin_pack(&mut self, wall: Wall) -> u64 {
        (self.clock, self.packed) = (self.clock.max(self.bulletin.edition.stamp).saturating_add(1), Some(wall));
        self.clock
    }

    /// Without any word, that is what the best of these peers has acknowledged.
    pub(super) fn holdings(&self, ledger: &Ledger, peers: &[&Member]) -> Holdings {
        let word = self.bulletin.word.as_ref().filter(|word| peers.iter().any(|it| it.id == word.from));
        let (mut holdings, row) = match word {
            Some(word) => (word.holdings.clone(), Some(ledger.row(word.from)).filter(|&row| row > word.row)),
            None => (Holdings::default(), peers.iter().map(|it| ledger.row(it.id)).max()),
        };
        holdings.heed_claims(ledger);
        row.into_iter().for_each(|row| holdings.add(&Holdings { read: row, held: row, ..Holdings::default() }));
        holdings
    }

    pub(super) fn add_cuts_to(&self, store: &mut Store, known: &mut Checkpoints) {
        self.cuts.iter().filter_map(|it| it.load(store).ok()).for_each(|it| _ = known.add(&it));
    }

    /// The site holds `floor`, and is being sent these checkpoints.
    pub(super) fn keep_cuts(&mut self, store: &mut Store, floor: &Checkpoint, sent: [&Checkpoint; 2]) {
        self.cuts.retain(|it| it.index >= floor.index);
        for checkpoint in [floor].into_iter().chain(sent).filter(|it| it.index >= floor.index.max(Index(1))) {
            if let Err(at) = self.cuts.binary_search_by_key(&checkpoint.index, |it| it.index) {
                self.cuts.insert(at, StoredCheckpoint::new(store, checkpoint));
            }
        }
        if self.cuts.len() > MOST_CUTS {
            self.cuts.drain(1..=self.cuts.len() - MOST_CUTS);
        }
    }

    /// Forgets the long bundles that the site has no more need of, or that this disk has lost.
    /// One unwanted subject ends a bundle, and the rest begin again in another.
    pub(super) fn review_leaving(
        &mut self,
        store: &mut Store,
        (theirs, cut): (&Holdings, &Version),
        is_wanted: impl Fn(u64) -> bool,
    ) {
        self.leaving.retain(|Leaving { long, brings, subjects }| {
            let is_overtaken =
                subjects.is_empty() && theirs.include(brings, cut) || !subjects.iter().all(|&it| is_wanted(it));
            let stays = !long.is_whole() && !is_overtaken && kept_bytes(store, long.hash).is_some();
            if !stays {
                store.delete(slot_of(long.hash));
            }
            stays
        });
    }
}

/// Reading.
impl Book {
    /// Notes what a letter says of its sender. An old or repeated one says nothing new.
    pub(crate) fn hear(
        &mut self,
        store: &mut Store,
        ledger: &Ledger,
        from: PeerId,
        letter: &mut Letter,
        (wall, age): (Wall, Age),
    ) {
        let (sender, stamp) = (self.senders.entry(from).or_default(), letter.stamp);
        self.clock = self.clock.max(stamp);
        let is_newest = stamp >= sender.stamp;
        if stamp > sender.stamp {
            (sender.stamp, self.heard) = (stamp, Some(wall));
            self.present.insert(from, age);
            self.bulletin.keep_arrivals(from, &letter.under_way);
            for long in sender.arriving.extract_if(.., |it| !letter.under_way.contains(&it.hash)) {
                store.delete(slot_of(long.hash));
            }
        }
        self.bulletin.hear(ledger, from, letter, is_newest);
        if !is_newest {
            // The pieces of a bundle that has been given up would be kept for ever.
            return letter.pieces.retain(|piece| sender.arriving.iter().any(|it| it.hash == piece.bundle));
        }
        if letter.presence.peers.contains(&from.0.into()) {
            self.question = letter.presence.question.clone().filter(|_| letter.presence.asker.is_none());
        }
        let heard = self.present.get(&from).copied().unwrap_or_default();
        for mate in ledger.roster().iter().filter(|it| it.profile.site == self.site) {
            self.present.extend(letter.presence.peers.contains(&mate.id.0.into()).then_some((mate.id, heard)));
        }
        self.apply_receipts();
    }

    /// Returns the long bundle if this was the last that it lacked.
    pub fn add_piece(&mut self, store: &mut Store, from: PeerId, piece: Piece) -> Option<Vec<u8>> {
        let (arriving, slot) = (&mut self.senders.entry(from).or_default().arriving, slot_of(piece.bundle));
        if arriving.len() < MOST_LONG && arriving.iter().all(|it| it.hash != piece.bundle) {
            store.delete(slot);
            arriving.push(Long { hash: piece.bundle, len: piece.len, arrived: Extent::default() });
        }
        let long = arriving.iter_mut().find(|it| (it.hash, it.len) == (piece.bundle, piece.len))?;
        let before = long.arrived.len();
        long.arrived.insert(piece.offset, piece.offset + piece.bytes.len() as u64);
        if long.arrived.len() == before {
            return None;
        }
        store.push(slot, &(piece.offset, piece.bytes));
        long.is_whole().then_some(())?;
        let (mut bytes, mut found) = (vec![0; long.len as usize], Extent::default());
        for (offset, piece) in store.load_each::<(u64, Vec<u8>)>(slot).into_iter().flatten() {
            if let Some(place) = bytes.get_mut(offset as usize..).and_then(|rest| rest.get_mut(..piece.len())) {
                place.copy_from_slice(&piece);
                found.insert(offset, offset + piece.len() as u64);
            }
        }
        store.delete(slot);
        if found.len() < long.len || short_hash(&bytes) != long.hash {
            long.arrived = Extent::default();
            return None;
        }
        Some(bytes)
    }

    /// Keeps a compressed bundle until [`Book::stop_waiting`].
    pub fn wait(&mut self, store: &mut Store, from: PeerId, stamp: u64, packed: &[u8]) {
        if self.waiting.iter().all(|it| it.hash != short_hash(packed)) {
            self.waiting.push(Waiting { from, stamp, hash: keep_bytes(store, packed) });
            self.waiting.sort_by_key(|it| it.stamp);
        }
        let surplus = self.waiting.len().saturating_sub(MOST_WAITING);
        self.waiting.drain(..surplus).for_each(|it| store.delete(slot_of(it.hash)));
    }

    /// It may have been waiting since it was first unpacked.
    pub fn note_taken(&mut self, store: &mut Store, packed: &[u8]) {
        let hash = short_hash(packed);
        self.waiting.extract_if(.., |it| it.hash == hash).for_each(|it| store.delete(slot_of(it.hash)));
    }

    /// Oldest first.
    pub fn waiting(&self) -> Vec<Waiting> {
        self.waiting.clone()
    }

    /// None if this disk has lost it.
    pub fn waiting_bytes(store: &mut Store, waiting: Waiting) -> Option<Vec<u8>> {
        kept_bytes(store, waiting.hash)
    }

    pub fn stop_waiting(&mut self, store: &mut Store, waiting: Waiting) {
        self.waiting.retain(|it| *it != waiting);
        store.delete(slot_of(waiting.hash));
    }

    /// A pack has all that the earlier ones had and still matters. So those are let go once it has brought a checkpoint.
    pub fn stop_waiting_before(&mut self, store: &mut Store, from: PeerId, stamp: u64) {
        let older = self.waiting.extract_if(.., |it| it.from == from && it.stamp < stamp);
        older.for_each(|it| store.delete(slot_of(it.hash)));
    }
}
