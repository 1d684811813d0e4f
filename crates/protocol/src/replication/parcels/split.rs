//! Sharing a pack's messages out among parcels of a bounded size.
//!
//! Each parcel has the ledger and whole documents, so it stands alone. What does not fit in one goes into a **long bundle**,
//! which is kept and crosses in pieces. Its bytes never change, so the pieces of different packs add up.

use super::book::{Book, Leaving, MOST_LONG, keep_bytes, kept_bytes};
use super::cuts::short_hash;
use super::envelope::{MAX_LONG_BYTES, MAX_PLAIN_BYTES, compress};
use super::holdings::Holdings;
use super::long::{Extent, Long};
use crate::base_protocol::{Bundle, Head, MOST_MESSAGES, Piece};
use crate::change::Index;
use crate::store::Store;
use prost::Message;

/// For a head that names every long bundle, and a piece that is worth sending.
pub const LEAST_ROOM: usize = 400;
/// A long bundle takes no further document once it has this much.
const LONG_BYTES: usize = 64 << 20;
/// What a [`Piece`] takes besides its bytes, and what zstd puts around bytes that do not compress.
const PIECE_HEAD_BYTES: usize = 32;
const FRAME_BYTES: usize = 32;

/// A message that is never divided among bundles.
pub struct Item {
    pub bytes: Vec<u8>,
    /// See [`Leaving::brings`] and [`Leaving::subjects`].
    pub brings: Holdings,
    pub subject: Option<u64>,
    /// It has text of a document that people see.
    pub is_shown: bool,
}

impl Item {
    pub fn bringing(brings: Holdings, bundle: Bundle) -> Item {
        Item { bytes: bundle.encode_to_vec(), brings, subject: None, is_shown: false }
    }

    pub fn about(topic: Topic, bundle: Bundle) -> Item {
        Item { subject: Some(topic.subject()), ..Item::bringing(Holdings::default(), bundle) }
    }
}

/// The subjects that are neither documents nor enclosures.
#[derive(Clone, Copy)]
pub enum Topic {
    Holdings,
    Presence,
    Motions,
    Rows,
    Receipts,
    Listing,
}

impl Topic {
    /// Their subjects are stored.
    const NAMES: [&str; 6] = ["\nholdings", "\npresence", "\nmotions", "\nrows", "\nreceipts", "\nlisting"];

    fn subject(self) -> u64 {
        short_hash(Topic::NAMES[self as usize])
    }

    pub fn has(subject: u64) -> bool {
        Topic::NAMES.iter().any(|name| short_hash(name) == subject)
    }
}

pub struct Splitter<'a> {
    pub store: &'a mut Store,
    pub book: &'a mut Book,
    /// The most that a compressed bundle may take.
    pub room: usize,
    /// How many documents have found no place.
    pub left_out: usize,
    pub enclosures_left_out: usize,
}

fn join<'a>(start: &'a [u8], items: impl IntoIterator<Item = &'a Item>) -> Vec<u8> {
    Vec::from_iter([start].into_iter().chain(items.into_iter().map(|it| &it.bytes[..]))).concat()
}

fn compress_within(plain: &[u8], room: usize) -> Option<Vec<u8>> {
    (plain.len() <= MAX_PLAIN_BYTES).then(|| compress(plain)).filter(|packed| packed.len() <= room)
}

fn fits(parts: &[&[u8]], room: usize) -> bool {
    compress_within(&parts.concat(), room).is_some()
}

impl Splitter<'_> {
    /// Returns the compressed bundles. The `frame` has the head, and what brings the site's ledger as far as `read`.
    pub fn split(
        &mut self,
        mut frame: Bundle,
        read: Index,
        greeting: Vec<Item>,
        news: Vec<Item>,
        mut enclosed: Vec<Item>,
    ) -> Vec<Vec<u8>> {
        let head = frame.head.take().expect("a frame has a head");
        let with_head =
            |under_way| Bundle { head: Some(Head { under_way, ..head.clone() }), ..Bundle::default() }.encode_to_vec();
        let (brings_ledger, mut ledger) = (frame.ledger.is_some(), frame.encode_to_vec());
        let long_frame = [with_head(Vec::new()), ledger.clone()].concat();
        // Which long bundles are under way is known only later, so this leaves room for all that may be.
        let widest = with_head((0..MOST_LONG as u64).map(|it| short_hash(it.to_le_bytes())).collect());

        let all = join(&[], greeting.iter().chain(&news));
        let is_one = news.len() <= MOST_MESSAGES && fits(&[&widest, &ledger, &all], self.room - 8);
        let is_ledger_long = !is_one && !fits(&[&widest, &ledger], self.room * 3 / 4);
        let mut items = news;
        let mut long = Vec::new();
        if is_ledger_long {
            let brings = Holdings { read: if brings_ledger { read } else { Index(0) }, ..Holdings::default() };
            long.push(Item::bringing(brings, Bundle::default()));
            long.append(&mut items);
            ledger.clear();
        }
        // If any parcel that arrives has the greeting, the site's next pack is that much smaller.
        let mut each = Vec::new();
        if fits(&[&join(&[], &greeting)], self.room / 6) {
            each = join(&[], &greeting);
        } else {
            items.splice(..0, greeting);
        }
        if !is_one {
            long.extend(items.extract_if(.., |item| !fits(&[&widest, &each, &ledger, &item.bytes], self.room - 8)));
        }
        self.keep(&long_frame, long, MOST_LONG);
        // Text neither waits for these, nor finds every place taken by them.
        let long =
            enclosed.extract_if(.., |item| !fits(&[&widest, &each, &ledger, &item.bytes], self.room - 8)).collect();
        self.enclosures_left_out += self.keep(&with_head(Vec::new()), long, MOST_LONG / 2);
        items.append(&mut enclosed);

        let start = [with_head(self.book.leaving.iter().map(|it| it.long.hash).collect()), each].concat();
        let mut bundles = self.pieces(&start, head.stamp);
        bundles.extend(self.group(&[start, ledger].concat(), &items));
        bundles
    }

    /// Makes long bundles of these items, until the `most` are under way. Returns how many have found no place.
    fn keep(&mut self, frame: &[u8], mut items: Vec<Item>, most: usize) -> usize {
        let is_under_way = |subject| self.book.leaving.iter().any(|it| it.subjects.contains(&subject));
        let shown = |items: &[Item]| items.iter().filter(|it| it.is_shown).count();
        let wanted = shown(&items);
        items.retain(|it| frame.len() + it.bytes.len() <= MAX_LONG_BYTES / 2 && !it.subject.is_some_and(is_under_way));
        self.left_out += wanted - shown(&items);
        while !items.is_empty() && self.book.leaving.len() < most {
            let starts = items.iter().scan(0, |end, it| Some(std::mem::replace(end, *end + it.bytes.len())));
            let count = starts.take(MOST_MESSAGES).take_while(|&start| start < LONG_BYTES).count();
            let (taken, mut brings) = (Vec::from_iter(items.drain(..count)), Holdings::default());
            for item in &taken {
                brings.add(&item.brings);
                brings.lost.extend(&item.brings.lost);
            }
            let packed = compress(&join(frame, &taken));
            let long =
                Long { hash: keep_bytes(self.store, &packed), len: packed.len() as u64, arrived: Extent::default() };
            let subjects = taken.iter().filter_map(|it| it.subject).collect();
            self.book.leaving.push(Leaving { long, brings, subjects });
        }
        self.left_out += shown(&items);
        items.len()
    }

    /// The bundles with all the pieces that the site has not acknowledged. One may fill several gaps.
    ///
    /// Each pack begins at another place. Two laptops that take turns to unpack could otherwise get the same halves for ever.
    fn pieces(&mut self, start: &[u8], stamp: u64) -> Vec<Vec<u8>> {
        // As a frame of its own, the start takes just what is measured here.
        let start = compress(start);
        let most = self.room - start.len() - FRAME_BYTES - self.room / 4096;
        let (mut groups, mut room) = (Vec::<Vec<Piece>>::new(), 0);
        for Leaving { long, .. } in &self.book.leaving {
            let Some(bytes) = kept_bytes(self.store, long.hash) else { continue };
            let (gaps, first) = (long.arrived.gaps(long.len), short_hash(stamp.to_le_bytes()) % long.len.max(1));
            let later = gaps.iter().map(|&[offset, end]| [offset.max(first), end]);
            for [mut offset, end] in later.chain(gaps.iter().map(|&[offset, end]| [offset, end.min(first)])) {
                while offset < end {
                    if room <= 2 * PIECE_HEAD_BYTES || groups.last().is_some_and(|it| it.len() == MOST_MESSAGES) {
                        groups.push(Vec::new());
                        room = most;
                    }
                    let len = (room - PIECE_HEAD_BYTES).min((end - offset) as usize);
                    let piece = Piece {
                        bundle: long.hash,
                        len: long.len,
                        offset,
                        bytes: bytes[offset as usize..][..len].into(),
                    };
                    groups.last_mut().expect("one was begun").push(piece);
                    (offset, room) = (offset + len as u64, room - PIECE_HEAD_BYTES - len);
                }
            }
        }
        let bundle = |pieces| [&start[..], &compress(&Bundle { pieces, ..Bundle::default() }.encode_to_vec())].concat();
        groups.into_iter().map(bundle).collect()
    }

    /// Fills each bundle with as many items as fit, and makes one even if there are none.
    fn group(&mut self, start: &[u8], mut items: &[Item]) -> Vec<Vec<u8>> {
        let mut bundles = Vec::new();
        loop {
            let packed = |count: usize| compress_within(&join(start, &items[..count]), self.room);
            // Raises the count until that is too many, and then halves the difference.
            let (most, mut fits, mut best) = (items.len().min(MOST_MESSAGES), 0, None);
            let mut too_many = most + 1;
            while fits + 1 < too_many {
                let count = if too_many > most { most.min(4 * fits + 1) } else { fits.midpoint(too_many) };
                match packed(count) {
                    Some(bundle) => (fits, best) = (count, Some(bundle)),
                    None => too_many = count,
                }
            }
            bundles.extend(best.or_else(|| packed(0)));
            // Compression may give a few bytes more with the true head. Such an item goes with the next pack.
            self.left_out += usize::from(fits == 0 && items.first().is_some_and(|it| it.is_shown));
            items = &items[fits.max(1).min(items.len())..];
            if items.is_empty() {
                return bundles;
            }
        }
    }
}
