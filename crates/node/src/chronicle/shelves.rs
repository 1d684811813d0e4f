//! The files that keep chapters for good. Each document belongs to one *shelf*, where it has compressed frames for each
//! batch that the intake has had. So a reader goes through one small file, and a batch takes a few dozen syncs, not thousands.

use super::frames::{self, Place};
use super::intake::{Intake, encode};
use super::record::{DocKey, PIECE_BYTES, Record};
use super::timeline::Timeline;
use crate::files::{File, Folder};
use rustc_hash::FxHashMap;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufWriter, Write};
use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use zstd::zstd_safe::CCtx;

pub const SHELVES: u64 = 64;
const DRAFT: &str = "shelf.new";
/// A frame begins with a *tag*: its batch, with these low bits flipped by its number among the document's frames of that batch.
const NUMBER_BITS: u32 = 16;

pub fn name_of(key: DocKey) -> String {
    format!("shelf-{:02}", key % SHELVES)
}

pub struct Shelves {
    pub folder: Rc<dyn Folder>,
    /// Of those that readers have lately opened, by their numbers and lengths. One scan then serves all their documents.
    indexes: RefCell<FxHashMap<(u64, u64), Index>>,
}

/// The sound frames of one shelf, each with its tag: by key, and then oldest first. It is made when it is first needed.
type Index = Arc<OnceLock<Vec<(DocKey, u64, Place)>>>;

impl Shelves {
    pub fn new(folder: Rc<dyn Folder>) -> Shelves {
        Shelves { folder, indexes: RefCell::default() }
    }

    /// Before any shelf changes, and now and then to free their memory.
    pub fn forget_indexes(&self) {
        self.indexes.take();
    }

    /// Moves all the intake's chapters here, and takes out what it has had erased. If that fails, nothing has been added.
    pub fn take(&self, intake: &mut Intake, empty: impl FnOnce(&mut Intake) -> io::Result<()>) -> io::Result<()> {
        self.forget_indexes();
        let mut written = Vec::new();
        let done = self.add(intake, &mut written).and_then(|()| empty(intake));
        done.inspect_err(|_| written.iter().for_each(|(file, len)| drop(file.truncate(*len))))
    }

    /// Notes each file that it writes, with the length that that had. To do it twice does no harm.
    fn add(&self, intake: &Intake, written: &mut Vec<(Box<dyn File>, u64)>) -> io::Result<()> {
        let mut keys = Vec::from_iter(intake.keys());
        keys.sort_unstable_by_key(|key| key % SHELVES);
        let mut context = CCtx::create();
        for keys in keys.chunk_by(|a, b| a % SHELVES == b % SHELVES) {
            let (name, mut added, mut end) = (name_of(keys[0]), Vec::new(), None);
            if keys.iter().any(|&key| intake.has_erased(key)) {
                rewrite(&*self.folder, &name, |key, _| !intake.has_erased(key))?;
            }
            let mut append = |added: &mut Vec<u8>| {
                if end.is_none() {
                    let file = self.folder.open(&name)?.map_or_else(|| self.folder.create(&name), Ok)?;
                    let len = *end.insert(frames::end(&*file)?);
                    written.push((file, len));
                }
                let (at, added) = (end.as_mut().expect("it was just set"), std::mem::take(added));
                let file = &written.last().expect("it was just opened").0;
                file.write(*at, &added).map(|()| *at += added.len() as u64)
            };
            for &key in keys {
                for (number, (piece, bytes)) in (0..).zip(in_pieces(intake.records(key).since_the_erasure())) {
                    let (tag, mut packed) = (intake.batch ^ number, Ok(()));
                    frames::push_with(&mut added, key, |out| packed = compress(&mut context, tag, &piece, bytes, out));
                    packed?;
                    if added.len() >= PIECE_BYTES {
                        append(&mut added)?;
                    }
                }
            }
            if !added.is_empty() {
                append(&mut added)?;
            }
        }
        // Most file systems commit them all at the first of these.
        written.iter().try_for_each(|(file, _)| file.sync())
    }

    /// If they take more than `most_bytes`, the documents with most history lose their oldest, until a tenth is free.
    pub fn trim(&self, most_bytes: u64) -> io::Result<()> {
        let mut shelves = Vec::new();
        for name in (0..SHELVES).map(name_of) {
            if let Some(file) = self.folder.open(&name)? {
                shelves.push((file.bytes()?, file, name));
            }
        }
        if shelves.iter().map(|(len, ..)| len).sum::<u64>() <= most_bytes {
            return Ok(());
        }
        self.forget_indexes();
        let (mut sizes, mut damaged) = (BTreeMap::<DocKey, u64>::new(), Vec::new());
        for (len, file, name) in shelves {
            let mut sound = 0;
            frames::scan(&*file, len, |key, place, _| {
                *sizes.entry(key).or_default() += u64::from(place.len);
                sound += u64::from(place.len);
            })?;
            damaged.extend((sound < len).then_some(name));
        }
        let share = fair_share(sizes.values().copied().collect(), most_bytes / 10 * 9);
        let mut excess = FxHashMap::from_iter(sizes.iter().map(|(&key, size)| (key, size.saturating_sub(share))));
        let over = sizes.iter().filter(|(_, size)| **size > share).map(|(&key, _)| name_of(key));
        for name in BTreeSet::from_iter(over.chain(damaged)) {
            rewrite(&*self.folder, &name, |key, place| {
                let excess = excess.entry(key).or_default();
                std::mem::replace(excess, excess.saturating_sub(place.len.into())) == 0
            })?;
        }
        Ok(())
    }

    /// Reads every shelf.
    fn scan(&self, mut visit: impl FnMut(DocKey, &[u8])) -> io::Result<()> {
        for name in (0..SHELVES).map(name_of) {
            let Some(file) = self.folder.open(&name)? else { continue };
            frames::scan(&*file, file.bytes()?, |key, _, contents| visit(key, contents))?;
        }
        Ok(())
    }

    /// The documents that have anything here.
    pub fn keys(&self) -> io::Result<BTreeSet<DocKey>> {
        let mut keys = BTreeSet::new();
        self.scan(|key, _| _ = keys.insert(key)).map(|()| keys)
    }

    /// Adds the times of all that they have.
    pub fn recall(&self, timeline: &mut Timeline) -> io::Result<()> {
        self.scan(|_, it| {
            decompress(it).iter().flatten().flat_map(Record::times).for_each(|time| timeline.witness(time))
        })
    }

    /// As it is now, whatever is done to it later. What it has of the `batch` that is still in the intake is left out.
    pub fn open(&self, key: DocKey, batch: u64) -> io::Result<Option<Shelf>> {
        let Some(file) = self.folder.open(&name_of(key))? else { return Ok(None) };
        Ok(Some(Shelf { len: file.bytes()?, file, key, batch, index: Index::default() }))
    }

    /// The same for one who only reads the history, and may go on to every other document.
    pub fn open_to_read(&self, key: DocKey, batch: u64) -> Option<Shelf> {
        let shelf = self.open(key, batch).ok()??;
        Some(Shelf { index: self.indexes.borrow_mut().entry((key % SHELVES, shelf.len)).or_default().clone(), ..shelf })
    }
}

/// Each with what it takes when encoded. Records that are added later leave the earlier pieces as they were, so a second try
/// to shelve a batch replaces frame for frame.
fn in_pieces(mut records: impl Iterator<Item = Record>) -> impl Iterator<Item = (Vec<Record>, usize)> {
    std::iter::from_fn(move || {
        let (mut piece, mut bytes) = (Vec::new(), 0);
        while bytes < PIECE_BYTES
            && let Some(record) = records.next()
        {
            bytes += record.bytes();
            piece.push(record);
        }
        (!piece.is_empty()).then_some((piece, bytes))
    })
}

/// Appends the contents of a frame. The records' encoding, which takes `bytes`, is never in memory whole.
fn compress(
    context: &mut CCtx<'static>,
    tag: u64,
    records: &[Record],
    bytes: usize,
    out: &mut Vec<u8>,
) -> io::Result<()> {
    out.extend(tag.to_le_bytes());
    let (count, mut encoder) = (encode(&records.len()), zstd::Encoder::with_context(out, context));
    encoder.set_pledged_src_size(Some((count.len() + bytes) as u64))?;
    let mut writer = BufWriter::new(encoder);
    postcard::serialize_with_flavor(records, Writing(&mut writer)).map_err(|_| io::ErrorKind::OutOfMemory)?;
    writer.into_inner()?.finish().map(drop)
}

struct Writing<W>(W);

impl<W: Write> postcard::ser_flavors::Flavor for Writing<W> {
    type Output = ();

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.write_all(bytes).map_err(|_| postcard::Error::SerializeBufferFull)
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// The largest size to which all can be cut, so that together they take no more than `room`.
fn fair_share(mut sizes: Vec<u64>, mut room: u64) -> u64 {
    sizes.sort_unstable();
    for (done, &size) in sizes.iter().enumerate() {
        let share = room / (sizes.len() - done) as u64;
        if size > share {
            return share;
        }
        room -= size;
    }
    u64::MAX
}

/// Leaves only the sound frames that are to be kept. It asks about the oldest first.
fn rewrite(folder: &dyn Folder, name: &str, mut keep: impl FnMut(DocKey, Place) -> bool) -> io::Result<()> {
    // A draft that a crash has left may have what is now to be erased.
    let _usually_missing = folder.remove(DRAFT);
    let (Some(old), mut places) = (folder.open(name)?, Vec::new()) else { return Ok(()) };
    frames::scan(&*old, old.bytes()?, |key, place, _| places.extend(keep(key, place).then_some(place)))?;
    let bytes = places.iter().map(|place| u64::from(place.len)).sum();
    let copy_to = |new: &dyn File| {
        let copy = |at, &place: &Place| new.write(at, &frames::read(&*old, place)?).map(|()| at + u64::from(place.len));
        places.iter().try_fold(0, copy).and_then(|end| new.truncate(end)).and_then(|()| new.sync())
    };
    if bytes == old.bytes()? {
        return old.sync();
    } else if !folder.has_room(bytes) {
        // In place, which needs no room. A crash in the middle can cost this shelf's versions.
        return copy_to(&*old);
    }
    let done = copy_to(&*folder.create(DRAFT)?).and_then(|()| folder.rename(DRAFT, name));
    done.inspect_err(|_| drop(folder.remove(DRAFT)))
}

/// One document's part of a shelf.
pub struct Shelf {
    file: Box<dyn File>,
    len: u64,
    key: DocKey,
    batch: u64,
    index: Index,
}

impl Shelf {
    /// Those that can be read, newest first. Nothing is read until the first is asked for.
    pub fn records(&mut self) -> impl Iterator<Item = Record> {
        std::iter::once(&*self).flat_map(|shelf| {
            let unpacked = shelf.places().into_iter().rev().filter_map(|place| unpack(&*shelf.file, place));
            unpacked.flat_map(|it| it.into_iter().rev())
        })
    }

    /// Oldest first.
    fn places(&self) -> Vec<Place> {
        let index = self.index.get_or_init(|| {
            let mut all = Vec::new();
            let _the_rest_is_lost = frames::scan(&*self.file, self.len, |key, place, contents| {
                all.extend(contents.first_chunk().map(|tag| (key, u64::from_le_bytes(*tag), place)));
            });
            all.sort_by_key(|&(key, ..)| key);
            all
        });
        let own = index[index.partition_point(|it| it.0 < self.key)..].iter().take_while(|it| it.0 == self.key);
        let (mut found, mut by_tag) = (Vec::new(), FxHashMap::default());
        for &(_, tag, place) in own.filter(|it| (it.1 ^ self.batch) >> NUMBER_BITS != 0) {
            // A crash can leave a frame twice: when it is shelved, or while frames are moved in place.
            let at = *by_tag.entry(tag).or_insert(found.len());
            match found.get_mut(at) {
                Some(earlier) => *earlier = place,
                None => found.push(place),
            }
        }
        found
    }
}

fn unpack(file: &dyn File, place: Place) -> Option<Vec<Record>> {
    let frame = frames::read(file, place).ok()?;
    decompress(frames::parse(&frame)?.1)
}

fn decompress(contents: &[u8]) -> Option<Vec<Record>> {
    postcard::from_bytes(&zstd::decode_all(contents.get(8..)?).ok()?).ok()
}
