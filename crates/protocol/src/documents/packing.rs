//! A base's snapshot as it lies in its slot. Cleanup writes every base that was edited, so its time follows their bytes.
//!
//! One of a usual size is compressed. A small one would gain no page, and a large one would be in memory twice.

use crate::change::DocId;
use crate::store::{Damaged, Kind, Store};
use std::borrow::Cow;
use std::ops::RangeInclusive;

/// No snapshot begins with it.
const PACKED: u8 = 0x7f;
const PACKED_SIZES: RangeInclusive<usize> = 2 << 10..=512 << 10;
/// Lower levels leave out the entropy coding, which is half the gain on a short text.
const LEVEL: i32 = 1;

/// What to store of a snapshot.
pub fn pack(snapshot: Vec<u8>) -> Vec<u8> {
    if !PACKED_SIZES.contains(&snapshot.len()) {
        return snapshot;
    }
    let packed = zstd::bulk::compress(&snapshot, LEVEL).expect("compressing in memory");
    if packed.len() < snapshot.len() { [&[PACKED], &packed[..]].concat() } else { snapshot }
}

/// None if the document has no base.
pub fn stored_snapshot(store: &mut Store, doc: DocId) -> Result<Option<Cow<'_, [u8]>>, Damaged> {
    store.try_read(Kind::Base.slot(doc.0))?.map(unpack).transpose()
}

fn unpack(stored: Cow<[u8]>) -> Result<Cow<[u8]>, Damaged> {
    let Some((&PACKED, packed)) = stored.split_first() else { return Ok(stored) };
    let len = zstd::zstd_safe::get_frame_content_size(packed).ok().flatten();
    let len = len.and_then(|len| usize::try_from(len).ok()).filter(|len| PACKED_SIZES.contains(len)).ok_or(Damaged)?;
    zstd::bulk::decompress(packed, len).map(Cow::Owned).map_err(|_| Damaged)
}

#[cfg(test)]
mod tests {
    use super::*;
    use driftline_text::{Document, Id, StreamId};

    fn snapshot_of(lines: usize) -> Vec<u8> {
        let (mut document, text) = (Document::new(), String::from_iter((0..lines).map(|it| format!("wind {it} kn\n"))));
        document.insert(Id { stream: StreamId(1), counter: 0 }, 0, &text).unwrap();
        document.snapshot_fast()
    }

    #[test]
    fn a_base_of_a_usual_size_is_stored_in_half_its_bytes_and_any_comes_back_whole() {
        for (lines, is_packed) in [(10, false), (2_000, true), (100_000, false)] {
            let snapshot = snapshot_of(lines);
            let stored = pack(snapshot.clone());
            assert_eq!(stored.len() < snapshot.len() / 2, is_packed, "{lines} lines");
            assert_eq!(unpack(stored.into()), Ok(snapshot.into()));
        }
    }

    #[test]
    fn a_packed_base_that_is_cut_short_or_too_large_is_damaged() {
        let stored = pack(snapshot_of(2_000));
        assert_eq!(unpack(stored[..stored.len() - 1].into()), Err(Damaged));
        let bomb = zstd::bulk::compress(&vec![0; 1 << 20], LEVEL).unwrap();
        assert_eq!(unpack([&[PACKED], &bomb[..]].concat().into()), Err(Damaged));
    }
}
