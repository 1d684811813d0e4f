//! What passes between two peers in place of many changes.

use crate::change::Index;
use crate::config::Limits;
use crate::documents::Documents;
use crate::ledger::Checkpoint;
use driftline_text::{Document, Segment, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

/// What turns a document that holds `since` into the sender's base, or into a preview of it.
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
            Form::Image | Form::PreviewImage => Document::is_fast_snapshot(&self.bytes),
            Form::PreviewSegment => {
                Segment::unpacked_bytes(&self.bytes).is_ok_and(|it| it <= limits.unpacked_delta_bytes)
            }
            // Each is checked as it is staged.
            Form::Part(_) => true,
            Form::Missing => self.bytes.is_empty(),
        }
    }
}

/// A hash of all the bytes of a net change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint([u8; 16]);

impl Fingerprint {
    /// It takes a pass through them.
    pub fn of(bytes: &[u8]) -> Fingerprint {
        Fingerprint(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer"))
    }
}

/// Where a part stands in its [chain](super::chain).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joint {
    /// Names the parts before it, if there are any.
    pub follows: Option<Fingerprint>,
    /// Names those and itself. None if it is the last.
    pub through: Option<Fingerprint>,
}

/// How a [`NetChange`] is written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Form {
    /// Coded against `since`, in as few bytes as can be.
    Delta,
    /// A snapshot as it lies on disk. Within a site, coding would take longer than sending that.
    Image,
    /// The root or one segment of a base that has them.
    Part(Joint),
    /// The net change beyond `since` by ids, without most of its markers.
    PreviewSegment,
    /// A delta that leaves out most markers.
    PreviewDelta,
    /// An image that does.
    PreviewImage,
    /// No bytes: the sender's base is damaged, and the receiver is to do without.
    Missing,
}

impl Form {
    /// Whether its receiver keeps it beside the base, and not in its place.
    pub fn is_preview(self) -> bool {
        matches!(self, Form::PreviewSegment | Form::PreviewDelta | Form::PreviewImage)
    }

    /// Whether it does nothing to the document until more parts have come.
    pub fn is_staged(self) -> bool {
        matches!(self, Form::Part(Joint { through: Some(_), .. }))
    }
}

/// How much it is worth sending some text twice, first as a preview, for a document to show sooner.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// Nothing: the link is fast, or only the whole base will do.
    Low,
    /// The link is thin.
    Normal,
    /// Besides, someone is waiting for this document.
    High,
}

/// The neighbour that a net change is made for.
#[derive(Clone, Copy)]
pub struct Recipient<'a> {
    /// The checkpoint that its copy holds in full.
    pub level: &'a Checkpoint,
    /// The checkpoint that it shows, which is a later one if it has a preview.
    pub shown: &'a Checkpoint,
    /// The changes that it has besides.
    pub have: &'a Version,
    /// How soon it needs the text.
    pub priority: Priority,
    /// The oldest checkpoint at which a whole base is of use to it.
    pub least: Index,
    /// The chains of which it has some parts.
    pub staged: &'a BTreeSet<Fingerprint>,
    /// Coding would take longer than sending a snapshot as it lies on disk, or make more than it may unpack.
    pub takes_images: bool,
}

impl Recipient<'_> {
    /// What was purged here can no longer be told as a change, and nor can a write-off.
    pub(super) fn delta_since(&self, documents: &Documents, at: &Checkpoint, purged: &Checkpoint) -> Checkpoint {
        let passes_write_off = !documents.progress.write_offs(self.level.index, at.index).is_empty();
        if purged.index > self.level.index || passes_write_off { Checkpoint::default() } else { self.level.clone() }
    }
}
