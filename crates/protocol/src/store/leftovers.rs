//! Second copies of changes, which count only when damage has taken the first.
//!
//! The log that a flush has overtaken stays until the next flush, and a layer stays readable though no head lists its pieces.
//! Either may be the last copy of a saved edit. So a start hands both over, and a running store empties that log only once
//! the blobs that stand for it have read back.

use super::blobs::{LARGEST_EXTENT_BYTES, extent};
use super::block::{self, Parsed};
use super::contents::Contents;
use super::disk::{DiskError, LogContents};
use super::layers::is_settled_between;
use super::log::{Replayed, Write};
use super::slot::{Kind, Slot};
use std::collections::BTreeMap;

/// In the order of their keys.
const KINDS: [Kind; 2] = [Kind::Journal, Kind::Stranded];

/// Entries that were written to a slot one after another, end to end. They refer to none before them.
#[derive(Debug, PartialEq, Eq)]
pub struct Leftover {
    /// A journal, or a list of stranded changes.
    pub slot: Slot,
    /// The slot may have them too.
    pub bytes: Vec<u8>,
}

fn slot_of_changes(key: u64) -> Option<Slot> {
    Slot::from_key(key).filter(|slot| KINDS.contains(&slot.kind))
}

/// What an overtaken log added to each slot, since it last replaced that.
pub(super) fn in_log(log: &LogContents, generation: u32) -> Vec<Leftover> {
    let mut all = BTreeMap::<Slot, Vec<u8>>::new();
    let mut before_holes = Vec::new();
    log.replay(generation, |replayed| match replayed {
        Replayed::Lost => before_holes.extend(std::mem::take(&mut all)),
        Replayed::Write(write, key, bytes) => {
            let Some(slot) = slot_of_changes(key) else { return };
            if matches!(write, Write::Put | Write::Delete) {
                all.remove(&slot);
                before_holes.retain(|(earlier, _)| *earlier != slot);
            }
            all.entry(slot).or_default().extend_from_slice(bytes);
        }
    });
    let all = before_holes.into_iter().chain(all).filter(|(_, bytes)| !bytes.is_empty());
    all.map(|(slot, bytes)| Leftover { slot, bytes }).collect()
}

/// The pieces of layers that have lost their index. A block's checksum covers its slot's key, and so shows whose it is.
pub(super) fn in_layers(contents: &mut Contents) -> Result<Vec<Leftover>, DiskError> {
    let (layers, mut all) = (contents.numbers(Kind::Layer), Vec::<Leftover>::new());
    let last_doc = contents.numbers(Kind::Metadata).len() as u32;
    let mut docs = [Kind::Metadata, Kind::Base, Kind::Journal].map(|kind| contents.numbers(kind)).concat();
    docs.extend(0..=last_doc);
    docs.sort_unstable();
    docs.dedup();
    let slots = Vec::from_iter(KINDS.into_iter().flat_map(|kind| docs.iter().map(move |&doc| kind.slot(doc))));
    for &layer in &layers {
        let bytes = contents.blobs.read(&mut *contents.disk, Kind::Layer.slot(layer).key())?;
        let (mut rest, mut at, mut previous) = (&bytes[..], 0, None);
        while !rest.is_empty() {
            let Some(len) = block::claimed_len(rest) else {
                (rest, previous) = (&rest[1..], None);
                continue;
            };
            // Pieces lie in the order of their keys, so the search goes on from the last find.
            let owner = (at..slots.len()).find_map(|at| match block::start_of(slots[at].key(), rest) {
                Parsed::Block(entries) => Some((at, &rest[entries])),
                _ => None,
            });
            if let Some((found, entries)) = owner {
                at = found;
                if previous != Some(at) {
                    all.push(Leftover { slot: slots[at], bytes: Vec::new() });
                }
                if !is_settled_between(slots[at].key(), layer, layers[layers.len() - 1]) {
                    all.last_mut().expect("one was begun").bytes.extend_from_slice(entries);
                }
            }
            (rest, previous) = (&rest[len..], owner.map(|(found, _)| found));
        }
    }
    all.retain(|it| !it.bytes.is_empty());
    Ok(all)
}

/// The keys of the blobs to which the last flush moved these.
pub(super) fn blobs_of(leftovers: &[Leftover], contents: &Contents) -> Vec<u64> {
    let mut keys = Vec::from_iter(contents.layers.newest_sheets().filter(|_| !leftovers.is_empty()));
    for Leftover { slot, bytes } in leftovers {
        // Headers can make a slot's blocks twice as long as its entries.
        let last_few = (0..contents.blobs.extents(slot.key())).rev().take(2 + 2 * bytes.len() / LARGEST_EXTENT_BYTES);
        keys.extend(last_few.map(|number| extent(slot.key(), number)));
    }
    keys
}
