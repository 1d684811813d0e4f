//! Heads and frames that pass their checksums, and say what no store would write.

use super::super::blobs::SlotChange;
use super::super::contents::{FORMAT, HEAD, with_spare};
use super::*;

/// A piece is its layer, its start and its length.
type Pieces = Vec<(u32, u32, u32)>;

const SLOT: Slot = Kind::Journal.slot(1);

/// Opens a store with this head, reads it, and flushes it. Says whether the head was believed.
fn believes(generation: u32, newest_layer: u32, sheets: u64, pieces: Pieces) -> bool {
    let (log, fingerprint, names) = (0usize, 0u64, 0usize);
    let layers = (newest_layer, BTreeMap::from([(1u32, sheets)]), BTreeMap::from([(SLOT.key(), pieces)]));
    let head = encode(&((FORMAT, generation, log, fingerprint, names), layers));
    let blobs = with_spare(HEAD.key(), SlotChange::Replaced(head.into())).map(|(key, blocks)| match blocks {
        SlotChange::Replaced(blocks) => (key, Some(blocks.into())),
        _ => unreachable!("it was replaced above"),
    });
    let mut disk = MemoryDisk::new();
    disk.write_blobs(blobs.collect()).unwrap();
    let mut store = open(&disk).unwrap();
    let is_believed = store.loss().is_none();
    store.read_entries(SLOT);
    store.want_flush();
    store.commit().unwrap();
    is_believed
}

#[test]
fn the_heads_counters_can_be_at_their_end() {
    assert!(believes(u32::MAX, u32::MAX, 1, vec![(1, 0, 5)]));
}

#[test]
fn a_head_whose_layers_cannot_be_is_taken_for_damaged() {
    assert!(believes(1, 1, 1, vec![(1, 0, 5)]));
    assert!(!believes(1, 1, 1, Vec::new()), "a slot without pieces");
    assert!(!believes(1, 1, 1, vec![(1, u32::MAX, 5)]), "a piece past the end of any layer");
    assert!(!believes(1, 1, 1, vec![(1, 0, 1 << 20)]), "a piece larger than a sheet");
    assert!(!believes(1, 1, 1 << 40, vec![(1, 0, 5)]), "more sheets than memory");
}
