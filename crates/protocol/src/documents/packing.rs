//! A base's snapshot as it lies in its slot, which is [packed](crate::codec::pack) if that pays.

use crate::change::DocId;
use crate::codec;
use crate::store::{Damaged, Kind, Store};
use driftline_text::Document;
use std::borrow::Cow;

/// A larger document is freed as its snapshot is made, which is a little slower.
const LARGE_TEXT_BYTES: usize = 1 << 20;

pub(super) fn snapshot_of(document: Document) -> Vec<u8> {
    if document.live_bytes() > LARGE_TEXT_BYTES { document.into_snapshot_fast() } else { document.snapshot_fast() }
}

/// What to store of a snapshot.
pub fn pack(snapshot: Vec<u8>) -> Vec<u8> {
    codec::pack(&snapshot).unwrap_or(snapshot)
}

/// None if the document has no base.
pub fn stored_snapshot(store: &mut Store, doc: DocId) -> Result<Option<Cow<'_, [u8]>>, Damaged> {
    store.try_read(Kind::Base.slot(doc.0))?.map(|stored| codec::unpack(stored).map_err(|_| Damaged)).transpose()
}
