//! A base or a large change that is coming in pieces. If that takes more than a moment, they go to the disk as well.

use super::access::DocAccess;
use super::message::Garbage;
use crate::catch_up::{Label, PartId, Prefix};
use crate::change::DocId;
use crate::time::Time;

/// `T` is what the message ahead of the pieces said.
pub struct Arriving<T> {
    pub doc: DocId,
    pub heading: T,
    pub bytes: Vec<u8>,
    pub part: Option<PartId>,
    pub began: Time,
    label: Label,
    /// A sender is believed in this, since nothing is allocated before it arrives.
    final_len: usize,
    keep_at: Time,
}

impl<T> Arriving<T> {
    /// None if what its sender has `skipped` is no longer here. The next subscription does not name that.
    pub fn begin(
        doc: DocId,
        heading: T,
        label: Label,
        final_len: usize,
        skipped: Option<Prefix>,
        docs: &mut DocAccess,
    ) -> Option<Arriving<T>> {
        let (bytes, part) = skipped.map_or(Some((Vec::new(), None)), |prefix| docs.resume_part(&label, prefix))?;
        let (began, keep_at) = (docs.now(), docs.now() + docs.thresholds().resumable_after);
        Some(Arriving { doc, heading, bytes, part, began, label, final_len, keep_at })
    }

    /// Takes it out of its place if this piece completes it. Then the caller sees to its `part`.
    pub fn add_piece(place: &mut Option<Self>, piece: &[u8], docs: &mut DocAccess) -> Result<Option<Self>, Garbage> {
        let Arriving { bytes, part, label, final_len, keep_at, .. } = place.as_mut().ok_or(Garbage)?;
        let missing = final_len.checked_sub(bytes.len()).filter(|&missing| missing >= piece.len()).ok_or(Garbage)?;
        if bytes.capacity() - bytes.len() < piece.len() {
            // It doubles, but not past its final length.
            bytes.reserve_exact(bytes.len().min(missing).max(piece.len()));
        }
        bytes.extend_from_slice(piece);
        if piece.len() == missing {
            return Ok(place.take());
        }
        if *keep_at <= docs.now() {
            *part = Some(docs.keep_part(*part, label, bytes));
            *keep_at = docs.now() + docs.thresholds().resumable_after / 2;
        }
        Ok(None)
    }
}
