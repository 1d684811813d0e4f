//! A change that is too large for a batch to wait for. It goes in pieces, as a base does, and so can be resumed.
//!
//! It is coded by itself, so that its bytes are the same on every link.

use super::context::LinkContext;
use super::message::Message;
use super::placement::Placement;
use super::their_parts::TheirParts;
use crate::catch_up::Brings;
use crate::change::{Change, DocId};
use crate::codec::{ChangeEncoder, Coding};
use crate::time::Time;

/// One that is being sent.
pub struct LargeChange {
    bytes: Vec<u8>,
    sent: usize,
    pub began: Time,
}

impl LargeChange {
    /// With the message that goes ahead of its pieces. `name` is its document's.
    pub fn begin<'a>(
        (doc, name): (DocId, &'a str),
        mut change: Change,
        coding: Coding,
        parts: &mut TheirParts,
        cx: &mut LinkContext,
    ) -> (LargeChange, Message<'a>) {
        let (ids, stub) = (change.span(), cx.docs.stub_of(doc, &change).map(|stub| stub.request));
        let (placement, mut encoder) = (Placement::default().swap(&mut change), ChangeEncoder::new(coding));
        encoder.push(DocId(0), "", &change);
        let bytes = encoder.finish();
        let skipped = parts.take(doc, Brings::Change(ids), &bytes);
        let message = Message::LargeChange { doc: name, ids, stub, placement, len: bytes.len(), skipped };
        (LargeChange { bytes, sent: skipped.map_or(0, |prefix| prefix.len), began: cx.now }, message)
    }

    pub fn next_piece(&mut self, most_bytes: usize) -> Message<'_> {
        let from = self.sent;
        self.sent = self.bytes.len().min(from + most_bytes);
        Message::ChangePiece(&self.bytes[from..self.sent])
    }

    pub fn unsent_bytes(&self) -> usize {
        self.bytes.len() - self.sent
    }
}
