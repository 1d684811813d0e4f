//! The one file to which every record is appended, until there are enough to be worth [shelving](super::shelves).

use super::frames::{self, Place};
use super::record::{DocKey, PIECE_BYTES, Progress, Record, Stamp};
use super::stamp_rows::StampRow;
use super::stash::locked;
use super::timeline::{Timeline, era_of};
use crate::files::{File, Folder};
use crate::random;
use driftline_protocol::change::Index;
use driftline_protocol::codec::{pack, unpack};
use rustc_hash::{FxHashMap, FxHashSet};
use std::io;
use std::rc::Rc;
use std::sync::{Arc, Mutex};

pub const NAME: &str = "intake";
const DRAFT: &str = "intake.new";
/// The first frame has this key. It holds the batch, when the history began, and since format 10 two more times.
/// Since format 11, it also has a [`Timeline`], which is empty unless the clock has jumped.
const HEAD: DocKey = 0;
/// Room for more than this is given back after a write.
const USUAL_WRITE_BYTES: usize = 64 << 10;
/// Damage to a row takes all its stamps.
const MOST_STAMPS_IN_A_ROW: usize = 128;
const USUAL_STAMP_BYTES: usize = 16;

pub struct Intake {
    folder: Rc<dyn Folder>,
    /// None until it could be opened or made.
    file: Option<Shared>,
    has_durable_name: bool,
    written: u64,
    /// The frames that follow those in the file.
    unwritten: Vec<u8>,
    /// The stamps that follow those, to share a frame for each document, and how many they are.
    rows: FxHashMap<DocKey, Vec<Stamp>>,
    stamps_in_rows: usize,
    /// Of the records that readers and shelves need, since each document's last erasure.
    places: FxHashMap<DocKey, Vec<Place>>,
    erased: FxHashSet<DocKey>,
    /// Differs each time that it is begun anew. A crash can have one batch shelved twice, and this shows it.
    /// Its top bit is set, so that the length of the head does not depend on chance.
    pub batch: u64,
    /// When this peer's history began.
    pub begun_ms: u64,
    /// When notes were last dropped, or a start found bytes here that it could not read.
    pub damaged_ms: u64,
    /// But for those, it has every note up to this time.
    pub complete_ms: u64,
    /// What the clock has shown.
    pub timeline: Timeline,
    /// What has been added since it was begun.
    pub new_bytes: u64,
    /// It was found damaged, or missing.
    pub may_lack_records: bool,
    /// Only a build of format 9 had written to it.
    pub is_old: bool,
    /// Or of format 10.
    pub lacks_compactions: bool,
}

impl Intake {
    /// Hands `visit` each record that can be read. Fails if there is a file, and it cannot be opened.
    /// If its timeline is lost, `recall` adds the times that are on the shelves.
    pub fn open(
        folder: Rc<dyn Folder>,
        wall_ms: u64,
        recall: impl FnOnce(&mut Timeline) -> io::Result<()>,
        mut visit: impl FnMut(DocKey, &Record),
    ) -> io::Result<Intake> {
        let mut intake = Intake { file: folder.open(NAME)?.map(Shared::new), ..Intake::empty(folder, 0) };
        let (mut has_head, mut has_timeline, mut sound_bytes) = (false, false, 0);
        if let Some(file) = &intake.file.clone() {
            intake.written = frames::end(file)?;
            intake.new_bytes = intake.written;
            let scanned = frames::scan(file, file.bytes()?, |key, place, contents| {
                sound_bytes += u64::from(place.len);
                if let Some(Ok((head, rest))) = (key == HEAD).then(|| postcard::take_from_bytes(contents)) {
                    ((intake.batch, intake.begun_ms), has_head, intake.is_old) = (head, true, rest.is_empty());
                    let (times, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
                    (intake.damaged_ms, intake.complete_ms) = times;
                    intake.lacks_compactions = rest.is_empty();
                    if let Some(timeline) = postcard::from_bytes(rest).ok().filter(|it| *it != Timeline::default()) {
                        (intake.timeline, has_timeline) = (timeline, true);
                    } else if !has_timeline && era_of(intake.complete_ms) == 0 {
                        intake.timeline = Timeline::unbroken(intake.begun_ms, intake.complete_ms);
                    }
                    intake.timeline.extend_to(intake.complete_ms);
                } else if let Some(record) = decode(contents) {
                    record.parts().iter().flat_map(Record::times).for_each(|time| intake.timeline.witness(time));
                    record.parts().iter().for_each(|it| visit(key, it));
                    intake.note_place(key, &record, place);
                    intake.new_bytes -= if matches!(record, Record::Progress(_)) { place.len.into() } else { 0 };
                }
            });
            scanned.unwrap_or_else(|error| tracing::warn!(%error, "some of the history cannot be read"));
        }
        if !has_head || !has_timeline && era_of(intake.timeline.latest()) > 0 {
            recall(&mut intake.timeline)?;
            intake.timeline.begin_at_any_time();
        }
        let has_jumped = intake.timeline.advance(wall_ms, None);
        let (now_ms, is_damaged) = (intake.timeline.latest(), sound_bytes < intake.written);
        if !has_head {
            intake.begun_ms = now_ms;
        }
        if is_damaged {
            intake.damaged_ms = intake.damaged_ms.max(now_ms);
        }
        intake.may_lack_records = is_damaged || !has_head;
        if intake.may_lack_records || intake.is_old || has_jumped {
            intake.push_head_with_timeline();
        }
        Ok(intake)
    }

    /// What [`Intake::open`] would take in memory, if that is much. Builds up to format 12 wrote a telling of any length as one frame.
    pub fn memory_to_open(folder: &dyn Folder) -> io::Result<u64> {
        Ok(2 * folder.open(NAME)?.map_or(Ok(0), |file| frames::longest(&*file))?)
    }

    /// The same for going through its records.
    pub fn memory_to_read(&self) -> u64 {
        2 * self.places.values().flatten().map(|place| u64::from(place.len)).max().unwrap_or(0)
    }

    fn empty(folder: Rc<dyn Folder>, begun_ms: u64) -> Intake {
        let (batch, (file, written, unwritten, places, new_bytes)) =
            (u64::from_le_bytes(random()) | 1 << 63, Default::default());
        Intake {
            folder,
            file,
            has_durable_name: false,
            written,
            unwritten,
            rows: FxHashMap::default(),
            stamps_in_rows: 0,
            places,
            erased: FxHashSet::default(),
            batch,
            begun_ms,
            damaged_ms: 0,
            complete_ms: 0,
            timeline: Timeline::default(),
            new_bytes,
            may_lack_records: false,
            is_old: false,
            lacks_compactions: false,
        }
    }

    /// The last one counts.
    pub fn push_head(&mut self) {
        self.push_head_with(Timeline::default());
    }

    pub fn push_head_with_timeline(&mut self) {
        match self.timeline.is_unbroken_since(self.begun_ms) {
            true => self.push_head(),
            false => self.push_head_with(self.timeline.clone()),
        }
    }

    fn push_head_with(&mut self, timeline: Timeline) {
        // A head says that every earlier note is in the file.
        self.end_rows();
        let start = self.unwritten.len();
        let head = encode(&(self.batch, self.begun_ms, self.damaged_ms, self.complete_ms, timeline));
        frames::push(&mut self.unwritten, HEAD, &head);
        self.new_bytes += (self.unwritten.len() - start) as u64;
    }

    pub fn push(&mut self, key: DocKey, record: &Record) {
        let Record::Stamp(stamp) = record else {
            self.end_row(key);
            return self.push_frame(key, record);
        };
        let row = self.rows.entry(key).or_default();
        row.push(*stamp);
        self.stamps_in_rows += 1;
        if row.len() == MOST_STAMPS_IN_A_ROW {
            self.end_row(key);
        }
    }

    fn end_row(&mut self, key: DocKey) {
        if let Some(row) = self.rows.remove(&key) {
            self.stamps_in_rows -= row.len();
            self.push_frame(key, &Record::Stamps(StampRow::of(&row)));
        }
    }

    fn end_rows(&mut self) {
        Vec::from_iter(self.rows.keys().copied()).into_iter().for_each(|key| self.end_row(key));
    }

    fn push_frame(&mut self, key: DocKey, record: &Record) {
        let start = self.unwritten.len();
        frames::push_with(&mut self.unwritten, key, |out| pack_onto(out, record));
        let place = Place { offset: self.written + start as u64, len: (self.unwritten.len() - start) as u32 };
        self.note_place(key, record, place);
        self.new_bytes += u64::from(place.len);
    }

    fn note_place(&mut self, key: DocKey, record: &Record, place: Place) {
        if record.parts().iter().any(|it| matches!(it, Record::Erased(..) | Record::Expired(..))) {
            self.places.remove(&key);
            self.erased.insert(key);
        }
        if is_read_back(record) {
            self.places.entry(key).or_default().push(place);
        }
    }

    /// Whether all that the shelves have of the document is to be forgotten.
    pub fn has_erased(&self, key: DocKey) -> bool {
        self.erased.contains(&key)
    }

    /// Roughly.
    pub fn unwritten_bytes(&self) -> usize {
        self.unwritten.len() + self.stamps_in_rows * USUAL_STAMP_BYTES
    }

    /// The documents that have a record here.
    pub fn keys(&self) -> impl Iterator<Item = DocKey> {
        self.places.keys().copied()
    }

    /// What all the records of these documents add up to. It goes through the whole file.
    pub fn progress_of(&self, keys: &FxHashSet<DocKey>) -> impl Iterator<Item = (DocKey, Progress)> {
        let mut records = FxHashMap::<DocKey, Vec<Record>>::default();
        let mut visit = |key: DocKey, _: Place, contents: &[u8]| {
            if keys.contains(&key) {
                records.entry(key).or_default().extend(decode(contents));
            }
        };
        if !keys.is_empty() {
            let _logged_at_the_start = self.file.as_ref().map(|file| frames::scan(file, self.written, &mut visit));
        }
        records.into_iter().map(|(key, records)| (key, Progress::of(records)))
    }

    /// Those that readers and shelves need, as they are now.
    pub fn records(&self, key: DocKey) -> Records {
        let frame = |&place: &Place| match place.offset.checked_sub(self.written) {
            Some(start) => Frame::Unwritten(self.unwritten[start as usize..][..place.len as usize].into()),
            None => Frame::Written(place),
        };
        let frames = self.places.get(&key).into_iter().flatten().map(frame).collect();
        Records { file: self.file.clone(), frames, is_erased: self.has_erased(key) }
    }

    /// After a failure, the next call writes the same bytes to the same place.
    pub fn write(&mut self) -> io::Result<()> {
        self.end_rows();
        let file = match &mut self.file {
            Some(file) => file,
            None if self.folder.open(NAME)?.is_some() => return Err(io::ErrorKind::AlreadyExists.into()),
            None => self.file.insert(Shared::new(self.folder.create(NAME)?)),
        };
        if let Err(error) = file.write(self.written, &self.unwritten) {
            // It may have been opened while the volume was read-only.
            self.file = self.folder.open(NAME)?.map(Shared::new).or(self.file.take());
            return Err(error);
        }
        self.written += self.unwritten.drain(..).len() as u64;
        self.unwritten.shrink_to(USUAL_WRITE_BYTES);
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        file.sync()?;
        if !self.has_durable_name {
            self.folder.sync()?;
            self.has_durable_name = true;
        }
        Ok(())
    }

    /// Drops all its records, which are on the shelves, and keeps what they added up to. If that fails, nothing has changed.
    /// The next [`Intake::sync`] makes it durable.
    pub fn begin_anew(&mut self, documents: &FxHashMap<DocKey, Box<Progress>>) -> io::Result<()> {
        let mut next = Intake {
            file: Some(Shared::new(self.folder.create(DRAFT)?)),
            damaged_ms: self.damaged_ms,
            complete_ms: self.complete_ms,
            timeline: self.timeline.clone(),
            ..Intake::empty(self.folder.clone(), self.begun_ms)
        };
        next.push_head_with_timeline();
        documents.iter().for_each(|(&key, progress)| progress.records().for_each(|record| next.push(key, &record)));
        let done = next.write().and_then(|()| next.sync()).and_then(|()| self.folder.rename(DRAFT, NAME));
        done.inspect_err(|_| drop(self.folder.remove(DRAFT)))?;
        *self = Intake { new_bytes: 0, has_durable_name: false, ..next };
        Ok(())
    }
}

/// One document's part of the intake. It has one frame in memory at a time.
#[derive(Default)]
pub struct Records {
    file: Option<Shared>,
    frames: Vec<Frame>,
    is_erased: bool,
}

enum Frame {
    Written(Place),
    Unwritten(Vec<u8>),
}

impl Records {
    /// Oldest first, without the [`Record::Erased`] that they may follow.
    pub fn since_the_erasure(&self) -> impl DoubleEndedIterator<Item = Record> {
        let decode = |frame: &[u8]| decode(frames::parse(frame)?.1);
        let records = self.frames.iter().filter_map(move |frame| match frame {
            Frame::Written(place) => decode(&frames::read(self.file.as_ref()?, *place).ok()?),
            Frame::Unwritten(bytes) => decode(bytes),
        });
        let parts = records.flat_map(|record| match record {
            Record::Expired(_, parts) | Record::Together(parts) => parts,
            other => vec![other],
        });
        parts.filter(|it| !matches!(it, Record::Erased(..)))
    }

    pub fn newest_first(&self) -> impl Iterator<Item = Record> {
        self.since_the_erasure().rev().chain(self.is_erased.then_some(Record::Erased(0, Index(0))))
    }
}

/// The intake's file, which readers on other threads keep for as long as they like.
#[derive(Clone)]
struct Shared(Arc<Mutex<Box<dyn File>>>);

impl Shared {
    fn new(file: Box<dyn File>) -> Shared {
        Shared(Arc::new(Mutex::new(file)))
    }
}

impl File for Shared {
    fn bytes(&self) -> io::Result<u64> {
        locked(&self.0).bytes()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> io::Result<()> {
        locked(&self.0).read(offset, out)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        locked(&self.0).write(offset, bytes)
    }

    fn truncate(&self, bytes: u64) -> io::Result<()> {
        locked(&self.0).truncate(bytes)
    }

    fn sync(&self) -> io::Result<()> {
        locked(&self.0).sync()
    }
}

/// The others are most of the records, and only add up to a document's progress.
fn is_read_back(record: &Record) -> bool {
    record.parts().iter().any(|part| {
        matches!(
            part,
            Record::Chapter(..)
                | Record::Opening(_)
                | Record::Text(..)
                | Record::Missed(_)
                | Record::Spilled(_)
                | Record::OldChapter(..)
                | Record::Undone(_)
                | Record::Erased(..)
                | Record::Expired(..)
        )
    })
}

/// The first chapter of a document has its whole text, so a cleanup brings as many bytes as there are in the bases.
fn pack_onto(out: &mut Vec<u8>, record: &Record) {
    let start = out.len();
    // One moment may have a whole document, and to double the room for that would take as much again.
    if matches!(record, Record::Chapter(it, _) | Record::Opening(it) if it.bytes() > 2 * PIECE_BYTES as u64) {
        out.reserve_exact(record.bytes() + USUAL_WRITE_BYTES);
    }
    encode_onto(out, record);
    if let Some(packed) = pack(&out[start..]) {
        out.splice(start.., packed);
    }
}

pub fn decode(contents: &[u8]) -> Option<Record> {
    match postcard::from_bytes(&unpack(contents.into()).ok()?).ok()? {
        Record::Stamps(row) => Some(Record::Together(row.stamps()?.into_iter().map(Record::Stamp).collect())),
        record => Some(record),
    }
}

pub fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_onto(&mut bytes, value);
    bytes
}

fn encode_onto(out: &mut Vec<u8>, value: &impl serde::Serialize) {
    postcard::serialize_with_flavor(value, Onto(out)).expect("it has no maps, and memory does not run out");
}

/// Nearly all that a record has are numbers of a few bytes, and a call to copy each was most of the encoding.
struct Onto<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Onto<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() <= size_of::<u64>() {
            return bytes.iter().try_for_each(|&byte| self.try_push(byte));
        }
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::record::Moment;
    use super::*;
    use crate::files::OnDisk;
    use driftline_text::{Id, StreamId};

    #[test]
    fn a_stamp_takes_under_16_bytes_and_comes_back_in_its_place_among_the_records() {
        const NOW_MS: u64 = 1_800_000_000_000;
        let home = tempfile::tempdir().unwrap();
        let open = |visit: &mut dyn FnMut(DocKey, &Record)| {
            Intake::open(Rc::new(OnDisk(home.path().join("history"))), NOW_MS, |_| Ok(()), visit).unwrap()
        };
        let (mut intake, mut pushed) = (open(&mut |_, _| {}), Vec::new());
        for number in 0..3_000 {
            let id = Id { stream: StreamId(u64::MAX - number % 7), counter: 50_000 + number % 1_000 };
            let (change, moment) = ((number % 500 > 0).then_some(id), Moment::at_serial(NOW_MS + 50 * number));
            let stamp = Record::Stamp(Stamp { change, count: Some(1), moment });
            let (key, record) = (1 + number % 5, if number % 701 == 0 { Record::Seen(number) } else { stamp });
            intake.push(key, &record);
            pushed.push((key, encode(&record)));
        }
        intake.write().unwrap();
        assert!(intake.written < 16 * 3_000, "{}", intake.written);
        let mut found = Vec::new();
        assert_eq!(open(&mut |key, record| found.push((key, encode(record)))).keys().count(), 0);
        [&mut pushed, &mut found].into_iter().for_each(|all| all.sort_by_key(|(key, _)| *key));
        assert!(pushed == found);
    }
}
