//! The other designs: whole bytes with a per-link context, and zstd streaming over that or over plain records.
//!
//! Only the sending end is built. Its sizes are real, and the time to decode is zstd's share alone.

use super::{Batch, Cost};
use crate::load::document_name;
use anyhow::Result;
use driftline_protocol::change::{Change, DocId};
use driftline_protocol::codec::ChangeEncoder;
use driftline_text::{Edit, Id, StreamId};
use rustc_hash::FxHashMap;
use std::time::{Duration, Instant};
use zstd::zstd_safe::{CCtx, CParameter, DCtx, InBuffer, OutBuffer, zstd_sys::ZSTD_EndDirective};

#[derive(Default)]
struct Stream {
    next: u64,
    doc: Option<DocId>,
    basis: u64,
    clock: u64,
    /// The characters left of the cursor, as far as they are known.
    trail: Vec<Id>,
}

/// Streams and documents by number, and a head byte of flags for what goes on as expected. Each kind of field has a
/// column of its own, which suits zstd best.
#[derive(Default)]
struct Bytewise {
    numbers: FxHashMap<StreamId, usize>,
    streams: Vec<Stream>,
    docs: FxHashMap<DocId, (u64, u64)>,
    columns: [Vec<u8>; 4],
}

const WHO: usize = 0;
const HEAD: usize = 1;
const REST: usize = 2;
const TEXT: usize = 3;

fn put(out: &mut Vec<u8>, number: u64) {
    out.extend_from_slice(postcard::to_slice(&number, &mut [0; 10]).expect("ten bytes are enough"));
}

fn offset(number: u64, origin: u64) -> u64 {
    let difference = number.wrapping_sub(origin) as i64;
    (difference << 1 ^ difference >> 63) as u64
}

impl Bytewise {
    fn stream(&mut self, column: usize, id: StreamId) -> usize {
        let number = *self.numbers.entry(id).or_insert(self.streams.len());
        put(&mut self.columns[column], number as u64);
        if number == self.streams.len() {
            self.streams.push(Stream::default());
            self.columns[REST].extend(id.0.to_le_bytes());
        }
        number
    }

    fn place(&mut self, id: Id, near: Option<Id>) {
        match near.filter(|near| near.stream == id.stream) {
            Some(near) => put(&mut self.columns[REST], 1 + offset(id.counter, near.counter)),
            None => {
                self.columns[REST].push(0);
                let stream = self.stream(REST, id.stream);
                put(&mut self.columns[REST], offset(id.counter, self.streams[stream].next));
            }
        }
    }

    fn push(&mut self, doc: DocId, change: &Change) {
        let first = change.edits[0].id();
        let slot = self.stream(WHO, first.stream);
        let mut author = std::mem::take(&mut self.streams[slot]);
        let (count, rest) = (self.docs.len() as u64, &mut self.columns[REST]);
        let (number, mut doc_clock) = *self.docs.entry(doc).or_insert((count, 0));
        let mut head = 0;
        if author.doc.replace(doc) != Some(doc) {
            head |= 1;
            put(rest, number);
            if number == count {
                rest.extend(document_name(doc.0 as usize).bytes().chain([0]));
            }
            author.clock = doc_clock;
        }
        if (first.counter, change.basis.0) != (author.next, author.basis) {
            head |= 2;
            put(rest, offset(first.counter, author.next));
            put(rest, offset(change.basis.0, author.basis));
        }
        (author.basis, author.next) = (change.basis.0, change.span().end().counter);
        self.streams[slot].next = author.next;
        for (at, edit) in change.edits.iter().enumerate() {
            head |= u8::from(at + 1 < change.edits.len()) << 2;
            let cursor = author.trail.last().copied();
            match edit {
                Edit::Insert { id, anchor, clock, text } => {
                    if *anchor != cursor {
                        head |= if anchor.is_some() { 16 } else { 128 };
                        anchor.iter().for_each(|&anchor| self.place(anchor, cursor));
                        author.trail = anchor.iter().copied().collect();
                    }
                    if *clock != author.clock {
                        head |= 32;
                        put(&mut self.columns[REST], offset(*clock, doc_clock));
                    }
                    let len = edit.span().len;
                    if len > 1 {
                        head |= 64;
                        put(&mut self.columns[REST], len);
                    }
                    self.columns[TEXT].extend(text.bytes());
                    author.trail.extend((len.saturating_sub(64)..len).map(|n| id.plus(n)));
                    author.trail.drain(..if author.trail.len() > 128 { 64 } else { 0 });
                    (author.clock, doc_clock) = (clock + len, doc_clock.max(clock + len));
                }
                Edit::Delete { targets, .. } => {
                    head |= 8;
                    if cursor.is_none_or(|cursor| targets[..] != [cursor.into()]) {
                        head |= 16;
                        put(&mut self.columns[REST], targets.len() as u64);
                        let mut near = cursor;
                        for target in targets {
                            self.place(target.start, near.replace(target.end()));
                            put(&mut self.columns[REST], target.len);
                        }
                        author.trail = targets.iter().take(1).map(|target| target.start).collect();
                    }
                    if let (Some(gone), true) = (author.trail.pop(), author.trail.is_empty()) {
                        author.trail.push(Id { counter: gone.counter.wrapping_sub(1), ..gone });
                    }
                }
            }
            self.columns[HEAD].push(std::mem::take(&mut head));
        }
        self.docs.insert(doc, (number, doc_clock));
        self.streams[slot] = author;
    }

    fn finish(&mut self) -> Vec<u8> {
        let mut out = Vec::new();
        // A small batch would be interleaved instead, and need no lengths.
        if self.columns[HEAD].len() > 20 {
            self.columns[..3].iter().for_each(|column| put(&mut out, column.len() as u64));
        }
        self.columns.iter_mut().for_each(|column| out.append(column));
        out
    }
}

pub fn costs(traffic: &'static str, batches: &[Batch]) -> Result<Vec<Cost>> {
    let changes: usize = batches.iter().map(Vec::len).sum();
    let names: Vec<String> = (0..=u16::MAX.into()).map(document_name).collect();
    let cost = |form, bytes: usize, encoding: Duration, decoding: Duration, state_bytes| Cost {
        traffic,
        form,
        changes,
        bytes_per_change: bytes as f64 / changes as f64,
        encode_ns: encoding.as_nanos() as u64 / changes as u64,
        decode_ns: decoding.as_nanos() as u64 / changes as u64,
        state_bytes,
    };
    let (mut plain, mut bytewise) = (ChangeEncoder::new(false), Bytewise::default());
    let timed = |encode: &mut dyn FnMut(&Batch) -> Vec<u8>| {
        let start = Instant::now();
        (batches.iter().map(encode).collect::<Vec<_>>(), start.elapsed())
    };
    let plain = timed(&mut |batch| {
        batch.iter().for_each(|(doc, change)| plain.push(*doc, &names[doc.0 as usize], change));
        plain.finish()
    });
    let bytewise = timed(&mut |batch| {
        batch.iter().for_each(|(doc, change)| bytewise.push(*doc, change));
        bytewise.finish()
    });

    let mut costs = vec![cost("bytewise", bytewise.0.iter().map(Vec::len).sum(), bytewise.1, Duration::ZERO, 0)];
    for (form, (messages, time), level, window) in [
        ("plain, zstd 3", &plain, 3, 16),
        ("bytewise, zstd 3", &bytewise, 3, 16),
        ("bytewise, zstd 15", &bytewise, 15, 22),
    ] {
        let (mut packer, mut unpacker) = (CCtx::create(), DCtx::create());
        let fail = |code| anyhow::anyhow!("zstd failed with {code}");
        packer.set_parameter(CParameter::CompressionLevel(level)).map_err(fail)?;
        packer.set_parameter(CParameter::WindowLog(window)).map_err(fail)?;
        let (mut bytes, mut encoding, mut decoding) = (0, *time, Duration::ZERO);
        for message in messages {
            let (mut packed, mut unpacked) =
                (Vec::with_capacity(message.len() + 1000), Vec::with_capacity(message.len() + 1));
            let (start, flush) = (Instant::now(), ZSTD_EndDirective::ZSTD_e_flush);
            packer
                .compress_stream2(&mut OutBuffer::around(&mut packed), &mut InBuffer::around(message), flush)
                .map_err(fail)?;
            let middle = Instant::now();
            unpacker
                .decompress_stream(&mut OutBuffer::around(&mut unpacked), &mut InBuffer::around(&packed))
                .map_err(fail)?;
            (bytes, encoding, decoding) =
                (bytes + packed.len(), encoding + (middle - start), decoding + middle.elapsed());
            anyhow::ensure!(unpacked == *message);
        }
        costs.push(cost(form, bytes, encoding, decoding, packer.sizeof()));
    }
    Ok(costs)
}
