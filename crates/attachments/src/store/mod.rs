//! The blobs on one peer's disk. No byte is read or written without being verified against its blob's hash.
//!
//! | File | Holds |
//! |---|---|
//! | `HASH-SIZE` | A whole blob, as plain bytes. It gets this name only once it is synced. |
//! | `HASH-SIZE.part` | Some of its ranges, each in its place: it is arriving, or was found damaged. |
//! | `HASH-SIZE.tree` | The hashes by which a range is verified. |
//! | `HASH-SIZE.NOTE` | Its name is a [`Note`]. That of an addition holds the entry, and the others are empty. |
//! | `new-…` | An upload, until it is adopted. A start deletes these. |
//!
//! Nothing records which ranges a part has. A start verifies it, so it needs no sync, and no crash can leave it wrong.

mod slices;

pub use bao_tree::io::sync::{ReadAt, WriteAt};
pub use slices::Opened;
pub(crate) use slices::data_bytes;

use crate::blob::Tag;
use crate::{Blob, RANGE_BYTES};
use driftline_protocol::identity::PeerId;
use slices::tree_name;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};

const DRAFT: &str = "new-";

/// One flat folder.
pub trait Disk {
    /// An open file.
    type File: ReadAt + WriteAt;

    /// One that is opened `to_write` is created if it is missing.
    fn open(&self, name: &str, to_write: bool) -> io::Result<Self::File>;
    /// Makes the file's bytes durable.
    fn sync(&self, name: &str) -> io::Result<()>;
    /// Makes durable which files there are, and what they are called.
    fn sync_names(&self) -> io::Result<()>;
    /// It replaces any file called `to`.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// A missing file is no error.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// The name of each file.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Of one file, in bytes.
    fn size(&self, name: &str) -> io::Result<u64>;
    /// Whether so much more would still leave room for text.
    fn has_room(&self, bytes: u64) -> bool;
}

/// What this peer remembers of a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Note {
    /// It was added here, for the entry with this id.
    Added(u64),
    /// It came from a shipmate, so it may never have left this site.
    Carried,
    /// It is carried, and that shipmate has added it for the entry with this id.
    CarriedFor(PeerId, u64),
    /// The id of an addition and the number of a setback, in one: the leader has been asked to look for its line since.
    Offered(u64),
    /// Another site has had all of it, since the events that this number sums up. Zero stands for none.
    Delivered(u64),
    /// It has been listed again since the proof of the [order](crate::catalog::Order) with this number.
    Spared(u64),
    /// The entry with this id has lost its path to a rival, and the links that were written here have been seen to.
    Relinked(u64),
    /// Somebody here has asked for it, and it has yet to come.
    Requested,
}

impl Note {
    /// Whether the blob was whole here before any other site had it. One that is only on its way here has no such note.
    pub(crate) fn is_a_charge(self) -> bool {
        matches!(self, Note::Added(_) | Note::CarriedFor(..))
    }

    fn name(self, blob: Blob) -> String {
        match self {
            Note::Added(id) => format!("{blob}.added-{id:016x}"),
            Note::Carried => format!("{blob}.carried"),
            Note::CarriedFor(by, id) => format!("{blob}.for{}-{id:016x}", by.0),
            Note::Offered(number) => format!("{blob}.offered-{number:016x}"),
            Note::Delivered(0) => format!("{blob}.delivered"),
            Note::Delivered(since) => format!("{blob}.delivered-{since:016x}"),
            Note::Spared(order) => format!("{blob}.spared-{order:016x}"),
            Note::Relinked(id) => format!("{blob}.relinked-{id:016x}"),
            Note::Requested => format!("{blob}.requested"),
        }
    }

    pub(crate) fn parse(ending: &str) -> Option<Note> {
        let (word, number) = ending.split_once('-').unwrap_or((ending, "0"));
        let number = u64::from_str_radix(number, 16).ok()?;
        match word {
            "added" => Some(Note::Added(number)),
            "carried" => Some(Note::Carried),
            "delivered" => Some(Note::Delivered(number)),
            "spared" => Some(Note::Spared(number)),
            "relinked" => Some(Note::Relinked(number)),
            "requested" => Some(Note::Requested),
            "offered" => Some(Note::Offered(number)),
            _ => Some(Note::CarriedFor(PeerId(word.strip_prefix("for")?.parse().ok()?), number)),
        }
    }
}

/// An upload: a synced file and its tree, which are no blob until they are [adopted](Store::adopt).
#[derive(Clone, Debug)]
pub struct Draft {
    name: String,
    /// What it will be.
    pub blob: Blob,
}

impl Draft {
    /// What to call the file that an upload is written to.
    pub fn name(unique: u64) -> String {
        format!("{DRAFT}{unique:016x}")
    }

    /// Once all of its `size` has been written. It reads all that again, and needs no [`Store`], so any thread may do it.
    pub fn finish(disk: &impl Disk, name: &str, size: u64) -> io::Result<Draft> {
        Ok(Draft { blob: slices::hash(disk, name, &tree_name(name), size)?, name: name.into() })
    }

    /// Deletes whatever is left of an upload.
    pub fn discard(disk: &impl Disk, name: &str) {
        let _or_at_the_next_start = (disk.remove(name), disk.remove(&tree_name(name)));
    }
}

/// The ranges of a blob that is not whole.
struct Part {
    has: Vec<bool>,
    count: u32,
}

/// The blobs of one peer.
pub struct Store<D> {
    disk: D,
    is_loaded: bool,
    whole: BTreeSet<Blob>,
    /// Those of them that cannot be read for now: they could not be opened, or the tree is damaged and the disk takes no new one.
    unreadable: BTreeSet<Blob>,
    parts: BTreeMap<Blob, Part>,
    /// Those of them that the disk failed to read, and that may be whole. With how often it has been [tried again](Store::try_again).
    doubted: BTreeMap<Blob, u32>,
    notes: BTreeSet<(Blob, Note)>,
}

fn part_name(blob: Blob) -> String {
    format!("{blob}.part")
}

impl<D: Disk> Store<D> {
    pub(crate) fn new(disk: D) -> Store<D> {
        let (whole, unreadable, parts, doubted, notes) = Default::default();
        Store { disk, is_loaded: false, whole, unreadable, parts, doubted, notes }
    }

    pub(crate) fn is_loaded(&self) -> bool {
        self.is_loaded
    }

    /// It verifies each part, and no blob that is whole. It must come before the first upload.
    pub(crate) fn load(&mut self) -> io::Result<()> {
        let mut parts = BTreeSet::new();
        for name in self.disk.list()? {
            let (stem, ending) = name.split_once('.').unwrap_or((&name, ""));
            match (Blob::parse(stem).filter(|blob| blob.size() > 0), ending) {
                (None, _) if name.starts_with(DRAFT) => Draft::discard(&self.disk, stem),
                (None, _) => {}
                (Some(blob), "") => _ = self.whole.insert(blob),
                (Some(blob), "part") => _ = parts.insert(blob),
                (Some(blob), _) => self.notes.extend(Note::parse(ending).map(|note| (blob, note))),
            }
        }
        // The last run may have ended between a rename and its sync, and others will now be told that the blob is here.
        if !self.whole.is_empty() {
            self.disk.sync_names()?;
        }
        parts.into_iter().for_each(|blob| self.examine(blob));
        self.is_loaded = true;
        Ok(())
    }

    /// Whether all of it is here, as far as is known.
    pub fn is_whole(&self, blob: Blob) -> bool {
        blob.size() == 0 || self.whole.contains(&blob)
    }

    /// How many of its bytes are here.
    pub fn held_bytes(&self, blob: Blob) -> u64 {
        let of_a_part = |part: &Part| (u64::from(part.count) * RANGE_BYTES).min(blob.size());
        if self.is_whole(blob) { blob.size() } else { self.parts.get(&blob).map_or(0, of_a_part) }
    }

    /// Those that are whole.
    pub fn blobs(&self) -> &BTreeSet<Blob> {
        &self.whole
    }

    /// Whether any of it is here, or any note of it.
    pub(crate) fn knows(&self, blob: Blob) -> bool {
        self.whole.contains(&blob) || self.parts.contains_key(&blob) || self.notes(blob).next().is_some()
    }

    /// Only one that can be read.
    pub(crate) fn whole_with(&self, tag: Tag) -> Option<Blob> {
        self.whole.range(Blob::tagged(tag)).find(|blob| !self.unreadable.contains(blob)).copied()
    }

    pub(crate) fn has_range(&self, blob: Blob, range: u32) -> bool {
        self.whole.contains(&blob) || self.parts.get(&blob).is_some_and(|part| part.has[range as usize])
    }

    /// Whether the rest of it would fit.
    pub(crate) fn has_room_for(&self, blob: Blob) -> bool {
        self.is_loaded && self.disk.has_room(blob.size() - self.held_bytes(blob))
    }

    fn data_name(&self, blob: Blob) -> String {
        if self.whole.contains(&blob) { blob.to_string() } else { part_name(blob) }
    }

    /// None if the range turns out to be damaged. The blob has then been [examined](Store::examine).
    pub(crate) fn slice(&mut self, blob: Blob, range: u32) -> Option<Vec<u8>> {
        if self.unreadable.contains(&blob) {
            return None;
        }
        let read = |it: &Self| Opened::at(&it.disk, blob, &it.data_name(blob), false)?.slice(range);
        read(self).ok().or_else(|| {
            self.examine(blob);
            read(self).ok()
        })
    }

    /// Keeps a slice from a neighbour, and returns whether it was what the hash says.
    pub(crate) fn keep(&mut self, blob: Blob, range: u32, slice: &[u8]) -> io::Result<bool> {
        if self.has_range(blob, range) {
            return Ok(true);
        } else if !self.disk.has_room(RANGE_BYTES) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let part =
            self.parts.entry(blob).or_insert_with(|| Part { has: vec![false; blob.ranges() as usize], count: 0 });
        if !Opened::at(&self.disk, blob, &part_name(blob), true)?.write(range, slice)? {
            return Ok(false);
        }
        (part.has[range as usize], part.count) = (true, part.count + 1);
        if part.count == blob.ranges() {
            // With the range missing again, the next try comes this way again.
            (part.has[range as usize], part.count) = (false, part.count - 1);
            self.complete(blob)?;
        }
        Ok(true)
    }

    fn complete(&mut self, blob: Blob) -> io::Result<()> {
        self.disk.sync(&tree_name(blob)).and_then(|()| self.disk.sync(&part_name(blob)))?;
        self.disk.rename(&part_name(blob), &blob.to_string())?;
        self.parts.remove(&blob);
        self.whole.insert(blob);
        self.disk.sync_names()
    }

    /// Finds out which of a blob's ranges are sound. It deletes nothing: a damaged blob becomes a part, to be filled.
    pub(crate) fn examine(&mut self, blob: Blob) {
        let data = self.data_name(blob);
        let is_lasting = |error: &io::Error| matches!(error.kind(), NotFound | InvalidData | UnexpectedEof);
        let (size, opened) = (self.disk.size(&data), Opened::at(&self.disk, blob, &data, false));
        let mut has_failed =
            [size.as_ref().err(), opened.as_ref().err()].into_iter().flatten().any(|it| !is_lasting(it));
        // A failure to open it, as for want of a descriptor, says nothing of its bytes.
        if has_failed && self.whole.contains(&blob) {
            self.unreadable.insert(blob);
            return;
        }
        let (size, opened) = (size.unwrap_or(0), opened.ok());
        let is_sound =
            |range| u64::from(range) * RANGE_BYTES < size && opened.as_ref().is_some_and(|it| it.slice(range).is_ok());
        let mut has = Vec::from_iter((0..blob.ranges()).map(is_sound));
        drop(opened);
        let is_sound = !has.contains(&false);
        let is_whole =
            if is_sound || size < blob.size() { Ok(is_sound) } else { slices::is_intact(&self.disk, &data, blob) };
        let is_whole = is_whole.inspect_err(|it| has_failed |= !is_lasting(it)).unwrap_or(false);
        self.unreadable.remove(&blob);
        let tries = self.doubted.remove(&blob).unwrap_or(0);
        self.doubted.extend((has_failed && !is_whole).then_some((blob, tries)));
        let lacks_tree = is_whole && !is_sound && !self.rebuild_tree(blob, &data);
        if is_whole && (self.whole.contains(&blob) || self.complete(blob).is_ok()) {
            self.unreadable.extend(lacks_tree.then_some(blob));
            let _a_leftover = self.disk.remove(&part_name(blob));
            return;
        }
        if self.whole.remove(&blob) {
            tracing::warn!(%blob, "an attachment is damaged on this disk, and will be fetched again");
            if self.disk.rename(&data, &part_name(blob)).is_err() {
                has.fill(false);
            }
        }
        has[0] &= !is_whole;
        let count = has.iter().filter(|&&has| has).count() as u32;
        self.parts.insert(blob, Part { has, count });
    }

    /// Whether [`Store::try_again`] has anything to do.
    pub(crate) fn is_held_up(&self) -> bool {
        !self.is_loaded || !self.unreadable.is_empty() || !self.doubted.is_empty()
    }

    /// Returns the blobs that may have become readable.
    pub(crate) fn try_again(&mut self) -> BTreeSet<Blob> {
        // With no room for a new tree, only one that can be read as it is gains by another look.
        let may_gain =
            |&blob: &Blob| self.disk.has_room(0) || Opened::whole(&self.disk, blob).is_ok_and(|it| it.slice(0).is_ok());
        let mut blobs = BTreeSet::from_iter(self.unreadable.iter().copied().filter(may_gain));
        self.doubted.retain(|blob, _| self.parts.contains_key(blob));
        for (&blob, tries) in &mut self.doubted {
            // A bad sector stays bad, so the pauses double.
            *tries += 1;
            blobs.extend(tries.is_power_of_two().then_some(blob));
        }
        blobs.iter().for_each(|&blob| self.examine(blob));
        blobs
    }

    fn rebuild_tree(&self, blob: Blob, data: &str) -> bool {
        let draft = format!("{DRAFT}tree");
        let is_same = slices::hash(&self.disk, data, &draft, blob.size()).is_ok_and(|found| found == blob);
        let is_rebuilt = is_same && self.disk.rename(&draft, &tree_name(blob)).is_ok();
        Draft::discard(&self.disk, &draft);
        is_rebuilt
    }

    /// Makes an upload a blob, durably. It takes the place of any copy that is here, which may be damaged.
    pub(crate) fn adopt(&mut self, Draft { name, blob }: &Draft) -> io::Result<()> {
        self.disk.rename(&tree_name(name), &tree_name(blob))?;
        self.disk.rename(name, &blob.to_string())?;
        self.whole.insert(*blob);
        self.unreadable.remove(blob);
        self.parts.remove(blob);
        self.disk.sync_names().and_then(|()| self.disk.remove(&part_name(*blob)))
    }

    /// What is remembered of it.
    pub fn notes(&self, blob: Blob) -> impl Iterator<Item = Note> {
        self.notes.range((blob, Note::Added(0))..=(blob, Note::Requested)).map(|&(_, note)| note)
    }

    /// Whether that is among its notes.
    pub fn has_note(&self, blob: Blob, note: Note) -> bool {
        self.notes.contains(&(blob, note))
    }

    /// All that is remembered.
    pub(crate) fn all_notes(&self) -> impl Iterator<Item = (Blob, Note)> {
        self.notes.iter().copied()
    }

    /// What was written with it.
    pub(crate) fn text_of(&self, blob: Blob, note: Note) -> Option<String> {
        let mut bytes = vec![0; self.disk.size(&note.name(blob)).ok()?.min(RANGE_BYTES) as usize];
        self.disk.open(&note.name(blob), false).and_then(|file| file.read_exact_at(0, &mut bytes)).ok()?;
        String::from_utf8(bytes).ok()
    }

    /// Durably, but for two. A delivery can be asked about again, and that a blob is carried is synced when it becomes whole.
    pub(crate) fn note(&mut self, blob: Blob, note: Note, text: &str) -> io::Result<()> {
        if !self.has_note(blob, note) {
            let mut file = self.disk.open(&note.name(blob), true)?;
            if !text.is_empty() {
                file.write_all_at(0, text.as_bytes()).and_then(|()| self.disk.sync(&note.name(blob)))?;
            }
            if !matches!(note, Note::Carried | Note::CarriedFor(..) | Note::Delivered(_)) {
                self.disk.sync_names()?;
            }
            self.notes.insert((blob, note));
        }
        Ok(())
    }

    /// A crash may bring it back, until [`Store::sync`].
    pub(crate) fn forget(&mut self, blob: Blob, note: Note) -> io::Result<()> {
        if self.has_note(blob, note) {
            self.disk.remove(&note.name(blob))?;
            self.notes.remove(&(blob, note));
        }
        Ok(())
    }

    pub(crate) fn sync(&self) -> io::Result<()> {
        self.disk.sync_names()
    }

    /// Those of which [it knows](Store::knows), some more than once.
    pub(crate) fn known(&self) -> impl Iterator<Item = Blob> {
        self.whole.iter().chain(self.parts.keys()).chain(self.notes.iter().map(|(blob, _)| blob)).copied()
    }

    /// Only [`Keeper`](crate::keeper::Keeper) decides that.
    pub(crate) fn delete(&mut self, blob: Blob) -> io::Result<()> {
        [tree_name(blob), part_name(blob), blob.to_string()].iter().try_for_each(|name| self.disk.remove(name))?;
        self.whole.remove(&blob);
        self.unreadable.remove(&blob);
        self.parts.remove(&blob);
        Vec::from_iter(self.notes(blob)).into_iter().try_for_each(|note| self.forget(blob, note))
    }
}
