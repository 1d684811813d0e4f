//! A document as bytes: a format number, a body and a checksum.

use crate::bytes::{Reader, Spool, TRUNCATED, put_varint};
use crate::delta::Typists;
use crate::document::ExtraDelete;
use crate::fingerprint::Fingerprint;
use crate::outline::Outline;
use crate::sequence::Sequence;
use crate::wire::{put_id, read_id};
use crate::{Document, Error, Id, Span, Version};
use std::borrow::Cow;

/// The layout in memory, copied out.
const IMAGE: u8 = 3;
/// The document's streams, and its delta from nothing.
const COMPACT: u8 = 2;
/// The same, coded for [`Typists::Several`].
const COMPACT_IN_TURNS: u8 = 4;

impl Document {
    /// The document in as few bytes as it can manage.
    pub fn snapshot(&self) -> Vec<u8> {
        write_beyond(self, &Version::default(), Typists::One)
    }

    /// A snapshot about the size of the document in memory, which costs little more than copying that.
    pub fn snapshot_fast(&self) -> Vec<u8> {
        let mut bytes = image_head(self, self.heap_bytes());
        self.sequence.write_image(&mut bytes);
        seal(bytes)
    }

    /// Like [`Document::snapshot_fast`], and never takes much more memory than the document did.
    pub fn into_snapshot_fast(self) -> Vec<u8> {
        let mut bytes = image_head(&self, 0);
        self.sequence.drain_image(&mut bytes);
        seal(bytes)
    }

    /// Such a snapshot takes about as much memory as it has bytes. The other kind may take hundreds of times more.
    pub fn is_fast_snapshot(bytes: &[u8]) -> bool {
        bytes.first() == Some(&IMAGE)
    }

    /// About how much more memory than its own bytes it takes to read a snapshot. It is held to what it says here.
    pub fn unpacked_snapshot_bytes(bytes: &[u8]) -> Result<u64, Error> {
        let mut reader = Reader(bytes.split_last_chunk::<4>().ok_or(TRUNCATED)?.0);
        if !matches!(reader.byte()?, COMPACT | COMPACT_IN_TURNS) {
            return Ok(0);
        }
        read_frontier(&mut reader)?;
        Ok(Document::unpacked_bytes(reader.0))
    }

    /// Reads either kind of snapshot, and checks all of it. Bytes that it is given to keep are freed as it goes.
    pub fn from_snapshot<'a>(bytes: impl Into<Cow<'a, [u8]>>) -> Result<Document, Error> {
        read_beyond(bytes.into(), &Version::default())
    }

    /// Reads a snapshot that this program wrote, many times faster if it is a fast one.
    ///
    /// The checksum catches damage, but beyond it the runs and the index are believed. With bytes forged to pass it,
    /// the document may be nonsense or panic later.
    pub fn from_own_snapshot<'a>(bytes: impl Into<Cow<'a, [u8]>>) -> Result<Document, Error> {
        read_unchecked(bytes.into(), &Version::default())
    }
}

/// A compact snapshot, which is smaller if nearly all its ids lie beyond those that are `rare`. [`read_beyond`] must be given the same.
pub(crate) fn write_beyond(document: &Document, rare: &Version, typists: Typists) -> Vec<u8> {
    let format = if typists == Typists::One { COMPACT } else { COMPACT_IN_TURNS };
    let (streams, mut bytes) = (&document.sequence.streams, vec![format]);
    let written: Version = streams.iter().map(|stream| Span::new(stream.id, 0..stream.next)).collect();
    put_varint(&mut bytes, written.stream_count() as u64);
    written.spans().for_each(|span| put_id(&mut bytes, span.end()));
    bytes.extend(document.outline().whole_delta(rare, &written, typists));
    seal(bytes)
}

pub(crate) fn read_beyond(bytes: Cow<[u8]>, rare: &Version) -> Result<Document, Error> {
    let is_image = Document::is_fast_snapshot(&bytes);
    let mut document = read_unchecked(bytes, rare)?;
    if is_image {
        document.sequence = document.sequence.rebuild(document.clock)?;
    }
    Ok(document)
}

pub(crate) fn read_unchecked(bytes: Cow<[u8]>, rare: &Version) -> Result<Document, Error> {
    let (sealed, checksum) = bytes.split_last_chunk().ok_or(TRUNCATED)?;
    if crc32fast::hash(sealed) != u32::from_le_bytes(*checksum) {
        return Err(Error::Corrupt("the checksum is wrong"));
    }
    let (mut reader, body) = (Reader(sealed), 1..sealed.len());
    match reader.byte()? {
        IMAGE => read_image(Spool::new(bytes, body)),
        COMPACT => read_compact(reader, rare, Typists::One),
        COMPACT_IN_TURNS => read_compact(reader, rare, Typists::Several),
        format => Err(Error::UnknownFormat(format)),
    }
}

/// All of an image but its sequence.
fn image_head(document: &Document, capacity: usize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(capacity);
    bytes.extend([IMAGE, document.is_thin().into()]);
    [document.clock, document.floor, document.purged.0.into(), document.extra_deletes.len() as u64]
        .into_iter()
        .for_each(|number| put_varint(&mut bytes, number));
    for ExtraDelete { target, delete } in &document.extra_deletes {
        put_id(&mut bytes, target.start);
        put_varint(&mut bytes, target.len);
        put_id(&mut bytes, *delete);
    }
    bytes
}

fn seal(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.reserve_exact(4);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes.shrink_to_fit();
    bytes
}

fn read_image(mut spool: Spool) -> Result<Document, Error> {
    let head = spool.read(read_head)?;
    let sequence = Sequence::read_image(&mut spool)?;
    spool.read(|reader| Reader(reader.0).finish())?;
    Document { sequence, ..head }.checked()
}

/// All of an image but its sequence.
fn read_head(reader: &mut Reader) -> Result<Document, Error> {
    let (thin, clock, floor) = (reader.byte()? != 0, reader.varint()?, reader.varint()?);
    let purged = Fingerprint(reader.varint()? as u32);
    let count = reader.count(usize::MAX)?;
    let mut extra_deletes = Vec::with_capacity(count);
    for _ in 0..count {
        let target = Span { start: read_id(reader)?, len: reader.varint()? };
        extra_deletes.push(ExtraDelete { target, delete: read_id(reader)? });
    }
    Ok(Document { extra_deletes, clock, floor, purged, thinned_at: thin.then_some(clock), ..Document::new() })
}

/// Each stream's next id.
fn read_frontier(reader: &mut Reader) -> Result<Vec<Id>, Error> {
    (0..reader.varint()?).map(|_| read_id(reader)).collect()
}

fn read_compact(mut reader: Reader, rare: &Version, typists: Typists) -> Result<Document, Error> {
    let frontier = read_frontier(&mut reader)?;
    let written =
        Version::from(frontier.iter().map(|next| Span::new(next.stream, 0..next.counter)).collect::<Vec<_>>());
    let empty = Outline { frontier, ..Default::default() };
    empty.with_delta(&Version::default(), (rare, &written, typists), &Version::default(), reader.0)?.into_document()
}
