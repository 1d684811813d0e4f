//! What passes between two peers in place of many changes.

use crate::change::Index;
use crate::config::Limits;
use crate::ledger::Checkpoint;
use driftline_text::{Document, Version};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What turns a document that holds `since` into the sender's base, or into a preview of it.
#[derive(Clone)]
pub struct NetChange {
    /// Zero, with an empty cut, if this is the whole base.
    pub since: Checkpoint,
    /// The checkpoint that the document holds afterwards.
    pub at: Checkpoint,
    /// The sender's copy has lost the markers of this one.
    pub purged: Checkpoint,
    /// How to read the bytes.
    pub form: Form,
    /// Shared by all the links that are sending them.
    pub bytes: Arc<Vec<u8>>,
}

impl NetChange {
    pub(super) fn whole_preview(at: Checkpoint, form: Form, bytes: Vec<u8>) -> NetChange {
        NetChange { since: Checkpoint::default(), at, purged: Checkpoint::default(), form, bytes: bytes.into() }
    }

    /// Whether its receiver will take it. A delta's header says what it unpacks to, and an image does not unpack.
    pub fn is_within(&self, limits: &Limits) -> bool {
        match self.form {
            Form::Delta | Form::PreviewDelta => Document::unpacked_bytes(&self.bytes) <= limits.unpacked_delta_bytes,
            Form::Image | Form::PreviewImage | Form::Absent => Document::is_fast_snapshot(&self.bytes),
            Form::Missing => self.bytes.is_empty(),
            // Each part of these is checked as it is read.
            Form::Remnant | Form::Segments => true,
        }
    }
}

/// A net change on its way.
#[derive(Clone)]
pub struct Shipment {
    /// Its bytes are all that is sent.
    pub change: NetChange,
    /// How many of the last of those are not its own, but stubs.
    pub stub_bytes: usize,
    /// It is for a copy that only a whole base will do for. Its receiver may acknowledge checkpoints without it.
    pub mends: bool,
}

impl From<NetChange> for Shipment {
    fn from(change: NetChange) -> Shipment {
        Shipment { change, stub_bytes: 0, mends: false }
    }
}

/// How a [`NetChange`] is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Form {
    /// Coded against `since`, in as few bytes as can be.
    Delta,
    /// A snapshot as it lies on disk. Within a site, coding would take longer than sending that.
    Image,
    /// A delta that leaves out most markers.
    PreviewDelta,
    /// An image that does.
    PreviewImage,
    /// No bytes: the sender's base is damaged, and the receiver is to do without.
    Missing,
    /// Not the base that was asked for, but all that the sender has: a [`Remnant`](super::Remnant).
    Remnant,
    /// Some of a base's [segments](super::segments), and perhaps its root.
    Segments,
    /// An empty image, which stands for no document at all: it never was, or a write-off has left nothing of it.
    Absent,
}

impl Form {
    /// Whether its receiver keeps it beside the base, and not in its place.
    pub fn is_preview(self) -> bool {
        matches!(self, Form::PreviewDelta | Form::PreviewImage)
    }
}

/// How much it is worth sending some text twice, first as a preview, for a document to show sooner.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Nothing: the link is fast, or only the whole base will do.
    Low,
    /// The link is thin.
    Normal,
    /// Besides, someone is waiting for this document.
    High,
}

/// The neighbour that a delta is made for.
#[derive(Clone, Copy)]
pub struct Recipient<'a> {
    /// The checkpoint that its copy holds in full.
    pub level: &'a Checkpoint,
    /// The one that it shows, which is newer if it has a preview.
    pub shown: &'a Checkpoint,
    /// The one that it has acknowledged. It is older than `level` while changes wait on the link.
    pub row: Index,
    /// Only a whole base will do, in one piece.
    pub mends: bool,
    /// The changes that it has besides.
    pub have: &'a Version,
    /// The ids that a copy at `level` has, if they were kept. Then a delta can tell it of what has been purged since.
    pub had: Option<&'a Version>,
    /// How soon it needs the text.
    pub priority: Priority,
}
