//! Small appends, kept side by side.
//!
//! Between two flushes a thousand journals each grow by a few hundred bytes. To add those to their blobs would rewrite a
//! page or two apiece, all over the disk. So a flush writes them end to end, as one **layer**, and a slot is its blobs
//! followed by its **pieces** of the last few layers. Each flush **settles** a share of the slots, by moving their pieces
//! to their blobs. So every layer empties in time, and is dropped whole.

use super::blobs::{SlotChange, extent, read_blob};
use super::disk::{Blob, Disk, DiskError};
use super::slot::Kind;
use super::spare::is_kept_twice;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Every slot is settled once in so many flushes.
const LAYERS: u64 = if cfg!(test) { 3 } else { 8 };
/// A layer is cut into blobs of this size, since a blob is read whole. It leaves room for a disk's own header.
const SHEET_BYTES: usize = if cfg!(test) { 16 } else { (16 << 10) - 32 };
/// Those would take 16 GiB, where a flush writes a few megabytes.
const MOST_SHEETS: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
struct LayerPiece {
    layer: u32,
    start: u32,
    len: u32,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Layers {
    newest: u32,
    /// How many sheets each layer has.
    sheets: BTreeMap<u32, u64>,
    /// By slot, oldest first.
    pieces: BTreeMap<u64, Vec<LayerPiece>>,
}

/// Which slots a flush settles.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Settle {
    /// Those whose turn it is.
    Share,
    /// All of them, so that no layer is left.
    All,
}

/// What one flush writes: slots, for the blobs, and sheets.
pub struct Writes {
    pub slots: Vec<(u64, SlotChange<Vec<u8>>)>,
    pub sheets: Vec<(u64, Option<Blob>)>,
}

/// A layer is cut into sheets as it grows, so that its megabytes are in memory only once.
#[derive(Default)]
struct NewLayer {
    full: Vec<Blob>,
    rest: Vec<u8>,
}

impl NewLayer {
    fn len(&self) -> usize {
        self.full.len() * SHEET_BYTES + self.rest.len()
    }

    /// `piece` is shorter than a sheet.
    fn append(&mut self, piece: &[u8]) {
        self.rest.extend_from_slice(piece);
        if let Some(sheet) = self.rest.get(..SHEET_BYTES) {
            self.full.push(sheet.into());
            self.rest.drain(..SHEET_BYTES);
        }
    }

    fn finish(mut self) -> Vec<Blob> {
        self.full.extend((!self.rest.is_empty()).then(|| self.rest.into()));
        self.full
    }
}

impl Layers {
    /// With no pieces, and numbered on from a layer that is being given up.
    pub fn after(layer: u32) -> Layers {
        Layers { newest: layer, ..Layers::default() }
    }

    /// Whether what was read from a disk is within the bounds that keep reading and flushing from running away.
    pub fn is_plausible(&self) -> bool {
        let fits =
            |piece: &LayerPiece| (piece.len as usize) < SHEET_BYTES && piece.start.checked_add(piece.len).is_some();
        self.sheets.values().copied().fold(0, u64::saturating_add) <= MOST_SHEETS
            && self.pieces.values().all(|pieces| !pieces.is_empty() && pieces.iter().all(fits))
    }

    pub fn keys(&self) -> impl Iterator<Item = u64> + '_ {
        self.pieces.keys().copied()
    }

    pub fn has(&self, key: u64) -> bool {
        self.pieces.contains_key(&key)
    }

    /// The keys of the blobs that the last flush wrote as its layer.
    pub fn newest_sheets(&self) -> impl Iterator<Item = u64> + '_ {
        (0..self.sheets.get(&self.newest).copied().unwrap_or(0)).map(|sheet| sheet_key(self.newest, sheet))
    }

    /// Adds all of a slot's pieces to `out`, with zeros for what cannot be read.
    pub fn read(&self, disk: &mut dyn Disk, key: u64, out: &mut Vec<u8>) -> Result<(), DiskError> {
        for piece in self.pieces.get(&key).into_iter().flatten() {
            let (mut at, end) = (piece.start as usize, (piece.start + piece.len) as usize);
            while at < end {
                let sheet = read_blob(disk, sheet_key(piece.layer, (at / SHEET_BYTES) as u64))?.unwrap_or_default();
                let len = (end - at).min(SHEET_BYTES - at % SHEET_BYTES);
                match sheet.get(at % SHEET_BYTES..at % SHEET_BYTES + len) {
                    Some(bytes) => out.extend_from_slice(bytes),
                    None => out.resize(out.len() + len, 0),
                }
                at += len;
            }
        }
        Ok(())
    }

    /// Makes a layer of the small appends among `unflushed`.
    pub fn lay(
        &mut self,
        disk: &mut dyn Disk,
        mut unflushed: BTreeMap<u64, SlotChange<Vec<u8>>>,
        settle: Settle,
    ) -> Result<Writes, DiskError> {
        self.newest = self.newest.wrapping_add(1);
        let newest = self.newest;
        let is_due = |key: u64| settle == Settle::All || is_settled_by(key, newest);
        for key in self.keys().filter(|&key| is_due(key)) {
            unflushed.entry(key).or_insert(SlotChange::Appended(Vec::new()));
        }
        let (mut slots, mut layer) = (Vec::new(), NewLayer::default());
        for (key, mut slot) in unflushed {
            if let SlotChange::Appended(more) = &mut slot {
                // Two copies in one sheet would share their fate.
                if !is_due(key) && !is_kept_twice(key) && more.len() < SHEET_BYTES {
                    let (start, len) = (layer.len() as u32, more.len() as u32);
                    self.pieces.entry(key).or_default().push(LayerPiece { layer: newest, start, len });
                    layer.append(more);
                    continue;
                }
                let mut earlier = Vec::new();
                self.read(disk, key, &mut earlier)?;
                more.splice(..0, earlier);
            }
            self.pieces.remove(&key);
            slots.push((key, slot));
        }
        Ok(Writes { slots, sheets: self.add(layer.finish()) })
    }

    pub fn check_invariants(&self) {
        assert!(self.is_plausible(), "the next start would believe it");
        for (&key, pieces) in &self.pieces {
            assert!(!pieces.is_empty() && !is_kept_twice(key), "a slot that has a spare is never in a layer");
            assert!(pieces.is_sorted_by(|one, next| one.layer < next.layer), "a slot's pieces are oldest first");
            for piece in pieces {
                let layer_bytes = self.sheets.get(&piece.layer).map(|sheets| sheets * SHEET_BYTES as u64);
                assert!(layer_bytes >= Some((piece.start + piece.len).into()), "a layer is kept while it has a piece");
                assert!(u64::from(self.newest - piece.layer) < LAYERS, "every slot is settled in its turn");
            }
        }
    }

    /// The sheets of the newest layer, and the deletion of those whose layer is empty.
    fn add(&mut self, sheets: Vec<Blob>) -> Vec<(u64, Option<Blob>)> {
        let oldest = self.pieces.values().map(|pieces| pieces[0].layer).min().unwrap_or(self.newest);
        let kept = self.sheets.split_off(&oldest);
        let empty = std::mem::replace(&mut self.sheets, kept).into_iter();
        let gone = empty.flat_map(|(layer, sheets)| (0..sheets).map(move |sheet| (sheet_key(layer, sheet), None)));
        self.sheets.insert(self.newest, sheets.len() as u64);
        let new = (0..).zip(sheets).map(|(at, sheet)| (sheet_key(self.newest, at), Some(sheet)));
        gone.chain(new).collect()
    }
}

fn is_settled_by(key: u64, layer: u32) -> bool {
    key % LAYERS == u64::from(layer) % LAYERS
}

/// Whether the slot's turn has come after the flush that wrote `layer`, and by the one that wrote `newest`.
pub fn is_settled_between(key: u64, layer: u32, newest: u32) -> bool {
    (layer..newest).any(|before| is_settled_by(key, before + 1))
}

fn sheet_key(layer: u32, sheet: u64) -> u64 {
    extent(Kind::Layer.slot(layer).key(), sheet)
}
