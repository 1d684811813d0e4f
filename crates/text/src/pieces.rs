//! A **piece** is a run as an outline has it: with full ids, which mean the same on every replica, and all its deletes.
//! A list of them is packed, so that it stays small with millions.

use crate::bytes::{Reader, put_varint, unzigzag, zigzag};
use crate::document::GAP;
use crate::sequence::run::{self, LOWEST};
use crate::work::Step;
use crate::{Id, Span, StreamId, Version};
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// How many pieces are kept plainly. Few documents have more, so few pay for the packing.
const BLOCK: usize = 1 << 14;

/// A run, with all of its deletes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    pub span: Span,
    pub key: u64,
    pub deletes: SmallVec<[Id; 1]>,
}

impl Piece {
    pub fn is_live(&self) -> bool {
        self.deletes.is_empty()
    }

    /// Whether it stands for markers that were dropped. Then only its key counts, and nothing may name it.
    pub fn is_gap(&self) -> bool {
        self.deletes.contains(&GAP)
    }

    /// The id of its last character.
    pub fn last(&self) -> Id {
        self.span.start.plus(self.span.len - 1)
    }

    /// What a scan compares its first character by.
    pub fn rank(&self) -> (u64, StreamId) {
        (self.key, self.span.start.stream)
    }

    /// How much of the visible text it is.
    pub fn live(&self) -> u64 {
        if self.is_live() { self.span.len } else { 0 }
    }

    /// Takes off its first `len` characters.
    pub fn take(&mut self, len: u64) -> Piece {
        let front = Piece { span: Span { len, ..self.span }, ..self.clone() };
        self.span = Span { start: self.span.start.plus(len), len: self.span.len - len };
        self.key = run::key_at(self.key, len);
        front
    }

    /// Takes off the longest start that is all inside `version` or all outside it, and says whether it is inside.
    pub fn take_alike(&mut self, version: &Version) -> (Piece, bool) {
        let (ranges, counter) = (version.ranges(self.span.start.stream), self.span.start.counter);
        let range = ranges.get(ranges.partition_point(|range| range.end <= counter));
        let inside = range.is_some_and(|range| range.start <= counter);
        let end = range.map_or(u64::MAX, |range| if inside { range.end } else { range.start });
        (self.take(self.span.len.min(end - counter)), inside)
    }
}

#[derive(Clone, Default)]
pub struct Pieces {
    /// The earlier pieces, each as its differences from the one before.
    blocks: Vec<Box<[u8]>>,
    /// The streams that the blocks name by number.
    streams: Vec<StreamId>,
    numbers: BTreeMap<StreamId, u64>,
    latest: Vec<Piece>,
}

impl Pieces {
    /// Appends a piece, as part of the last one if it can be.
    #[inline]
    pub fn push(&mut self, piece: Piece) {
        Step::Piece.charge(1);
        match self.latest.last_mut() {
            _ if piece.span.len == 0 => {}
            Some(last)
                if last.span.end() == piece.span.start
                    && run::key_at(last.key, last.span.len) == piece.key
                    && last.deletes == piece.deletes =>
            {
                last.span.len += piece.span.len
            }
            _ => {
                if self.latest.len() == BLOCK {
                    self.pack();
                }
                self.latest.push(piece);
            }
        }
    }

    /// Appends a piece whose first character takes over from a barrier that has gone.
    pub fn push_as_barrier(&mut self, mut piece: Piece) {
        self.push(Piece { key: LOWEST, ..piece.take(1) });
        self.push(piece);
    }

    pub fn iter(&self) -> impl Iterator<Item = Piece> + '_ {
        self.blocks.iter().flat_map(|block| unpack(block, &self.streams)).chain(self.latest.iter().cloned())
    }

    /// Like [`Pieces::iter`], and frees each block once it has been read.
    pub fn drain(self) -> impl Iterator<Item = Piece> {
        let unpacked = move |block: Box<[u8]>| unpack(&block, &self.streams).collect::<Vec<Piece>>();
        self.blocks.into_iter().flat_map(unpacked).chain(self.latest)
    }

    fn pack(&mut self) {
        let (mut bytes, mut counter, mut key) = (Vec::new(), 0, 0);
        for piece in self.latest.drain(..) {
            let numbers = [piece.span.len, zigzag(piece.key, key), piece.deletes.len() as u64];
            numbers.into_iter().for_each(|number| put_varint(&mut bytes, number));
            for id in [piece.span.start].iter().chain(&piece.deletes) {
                let number = self.numbers.entry(id.stream).or_insert_with(|| {
                    self.streams.push(id.stream);
                    self.streams.len() as u64 - 1
                });
                put_varint(&mut bytes, *number);
                put_varint(&mut bytes, zigzag(id.counter, counter));
                counter = id.counter;
            }
            key = piece.key;
        }
        self.blocks.push(bytes.into());
    }
}

fn unpack<'a>(block: &'a [u8], streams: &'a [StreamId]) -> impl Iterator<Item = Piece> + 'a {
    let (mut reader, mut counter, mut key) = (Reader(block), 0, 0);
    (0..BLOCK).map(move |_| {
        let mut number = || reader.varint().expect("written by `pack`");
        let (len, key_change, deletes) = (number(), number(), number());
        let mut id = || {
            let stream = streams[number() as usize];
            counter = unzigzag(number(), counter);
            Id { stream, counter }
        };
        key = unzigzag(key_change, key);
        Piece { span: Span { start: id(), len }, key, deletes: (0..deletes).map(|_| id()).collect() }
    })
}
