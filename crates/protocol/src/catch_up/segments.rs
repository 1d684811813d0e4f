//! Sending a base that has segments, so that neither end ever has all its markers in memory.
//!
//! A neighbour that holds the root's checkpoint is sent the segments that it lacks, a few at a time. Any other is sent the
//! root first. Each such step ends at a checkpoint, so the receiver has an ordinary base after it, and any neighbour can
//! go on from there.

use super::net_change::{Form, NetChange, Recipient};
use crate::change::{DocId, Index, highest_clock};
use crate::codec::decode_version;
use crate::config::Thresholds;
use crate::documents::{
    Documents, Loan, SegmentInfo, Segments, Staged, Summaries, load_root, stage_after, with_segments,
};
use crate::env::Env;
use crate::ledger::Checkpoint;
use crate::store::{self, Damaged, Store};
use driftline_text::{Document, Segment, Version};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The bytes of a [`Form::Segments`] begin with it. An [`Item`] for each segment follows.
#[derive(Serialize, Deserialize)]
struct Head<'a> {
    /// A snapshot, with the checkpoint since which it has taken no edits. None if the receiver has its own.
    #[serde(borrow)]
    root: Option<(Index, &'a [u8])>,
    /// Of the base that the receiver will have. It shows one that lacked some of what its sender took it to hold.
    checksum: u32,
}

/// A checkpoint that covers a segment, the oldest basis of its changes, and its bytes.
type Item<'a> = (Index, Index, &'a [u8]);

/// What one recipient is to be sent next.
pub(super) struct Step {
    with_root: bool,
    places: Range<usize>,
    /// Whether segments are left after it.
    is_partial: bool,
    /// What all that the recipient lacks takes, roughly.
    pub lacked_bytes: u64,
}

impl Step {
    /// For a document that has segments. None if its base is damaged.
    pub fn plan(env: &mut Env, documents: &mut Documents, doc: DocId, recipient: Recipient) -> Option<Step> {
        let (level, purged) = (recipient.level.index, documents.purge_level(doc).index);
        // A write-off cannot be told as a change.
        let passes_write_off = !documents.progress.write_offs(level, documents.level(doc).index).is_empty();
        let (is_at_once, step_bytes) = (recipient.mends || passes_write_off, env.thresholds.segment_bytes / 8);
        with_segments(env, documents, doc, |_, Segments { root_at, manifest, .. }| {
            let with_root = level < Index(1).max(*root_at) || passes_write_off;
            let (first, count) = (if with_root { 0 } else { manifest.count_within(level) }, manifest.count());
            // With the root comes word of how far it is purged. The receiver may then purge as far, so no change that it
            // has yet to get may be older than that.
            let last_late = (0..count).rfind(|&place| with_root && manifest.info(place).basis < purged);
            let mut bytes = 0;
            let end = (first..count.saturating_sub(1)).find(|&place| {
                let info = manifest.info(place);
                bytes += info.bytes;
                let is_a_stop = info.stop.is_some_and(|stop| (stop.beyond..=info.at).contains(&purged));
                is_a_stop && !is_at_once && bytes >= step_bytes && Some(place) >= last_late
            });
            let lacked_bytes = manifest.infos(first..count).map(|info| info.bytes).sum();
            Ok(Step {
                with_root,
                places: first..end.map_or(count, |end| end + 1),
                is_partial: end.is_some(),
                lacked_bytes,
            })
        })
    }

    /// Whether it can be sent however much the journal has, and whatever has become stable since the last compaction.
    pub fn needs_no_compaction(&self) -> bool {
        self.is_partial && !self.with_root
    }

    /// Whether it is all that the recipient lacks.
    pub fn is_last(&self) -> bool {
        !self.is_partial
    }

    /// Whether the recipient lacks the root.
    pub fn has_root(&self) -> bool {
        self.with_root
    }

    /// None if the base is damaged.
    pub fn encode(self, env: &mut Env, documents: &mut Documents, doc: DocId, level: &Checkpoint) -> Option<NetChange> {
        let thresholds = env.thresholds;
        let root =
            if self.with_root { Some(root_as_sent(&load_root(env, documents, doc)?, &thresholds)) } else { None };
        let (newest, purged) = (documents.level(doc).clone(), documents.purge_level(doc).clone());
        let since = if self.with_root { Checkpoint::default() } else { level.clone() };
        env.counts.bump(if self.is_partial { "segments sent as one step of several" } else { "last segments sent" });
        let (at, bytes) = with_segments(env, documents, doc, |store, segments| {
            let (at, checksum) = match self.is_partial {
                true => stop_after(store, segments, self.places.end - 1, &purged)?,
                false => (newest, segments.checksum),
            };
            let mut bytes = store::encode(&Head { root: root.as_deref().map(|it| (segments.root_at, it)), checksum });
            let lengths = segments.manifest.infos(self.places.clone()).map(|info| info.bytes as usize + 32);
            bytes.reserve_exact(lengths.sum());
            for place in self.places.clone() {
                let (info, segment) = (segments.manifest.info(place), segments.manifest.read(store, place)?.bytes);
                // Only the first is likely to have edits that the recipient holds.
                let held = Some(&*since.cut).filter(|_| place == self.places.start && !self.with_root);
                let segment = segment_as_sent(segment, held, &thresholds)?;
                bytes.extend(store::encode::<Item>(&(info.at, info.basis, &segment)));
            }
            Ok((at, bytes))
        })?;
        let purged = if self.with_root { purged } else { Checkpoint::default() };
        Some(NetChange { since, at, purged, form: Form::Segments, bytes: bytes.into() })
    }
}

/// The checkpoint that the base holds after this segment, and its checksum there.
fn stop_after(
    store: &mut Store,
    Segments { manifest, .. }: &Segments,
    place: usize,
    purged: &Checkpoint,
) -> Result<(Checkpoint, u32), Damaged> {
    let (info, mut cut) = (manifest.info(place), Version::clone(&purged.cut));
    cut.merge(&decode_version(&manifest.read(store, place)?.cut, &Version::default()).map_err(|_| Damaged)?);
    Ok((Checkpoint { index: info.at, cut: cut.into() }, info.stop.ok_or(Damaged)?.checksum))
}

/// An image does not unpack, and takes no time to make.
fn root_as_sent(root: &Document, thresholds: &Thresholds) -> Vec<u8> {
    let most_bytes = thresholds.limits.unpacked_delta_bytes;
    let is_within = |bytes: &Vec<u8>| Document::unpacked_snapshot_bytes(bytes).is_ok_and(|it| it <= most_bytes);
    let compact = (root.markers() <= thresholds.many_markers).then(|| root.snapshot());
    compact.filter(is_within).unwrap_or_else(|| root.snapshot_fast())
}

fn segment_as_sent(mut bytes: Vec<u8>, held: Option<&Version>, thresholds: &Thresholds) -> Result<Vec<u8>, Damaged> {
    let decode = |bytes: &[u8]| Segment::from_bytes(bytes).map_err(|_| Damaged);
    if let Some(held) = held
        && held.overlaps(&Segment::ids_of(&bytes).map_err(|_| Damaged)?)
    {
        bytes = decode(&bytes)?.without(held).to_bytes();
    }
    let is_within = Segment::unpacked_bytes(&bytes).is_ok_and(|it| it <= thresholds.limits.unpacked_delta_bytes);
    Ok(if is_within { bytes } else { decode(&bytes)?.to_bytes_fast() })
}

/// All that is kept of a step's segments once they have been checked.
pub(super) struct Checked {
    each: Vec<Summary>,
    /// For the base that the step makes.
    of_all: Option<Summaries>,
    /// What the step and the journal are anchored at, if the summaries of the base that it extends lack some of that.
    pub lacked: Version,
}

struct Summary {
    bytes: Vec<u8>,
    ids: Version,
    clock: u64,
}

/// Decodes and checks each segment of a step, one at a time, and keeps only its summary. None if any is garbage.
///
/// With a `loan` that is nearly all the work of taking a step, and it needs nothing of the peer.
pub(super) fn check(bytes: &[u8], most_bytes: u64, mut loan: Option<Loan>) -> Option<Checked> {
    let ((_, mut rest), mut each) = (postcard::take_from_bytes::<Head>(bytes).ok()?, Vec::new());
    let mut anchors = Version::default();
    while !rest.is_empty() {
        let bytes;
        ((_, _, bytes), rest) = postcard::take_from_bytes::<Item>(rest).ok()?;
        Segment::unpacked_bytes(bytes).ok().filter(|&bytes| bytes <= most_bytes)?;
        let thin = Segment::from_bytes(bytes).ok().filter(|it| !it.is_thin())?.thinned(&Version::default());
        let summary = Summary { bytes: thin.to_bytes_fast(), ids: thin.ids().clone(), clock: thin.clock() };
        loan.iter_mut().for_each(|loan| loan.push(bytes, Some(&summary.bytes)));
        anchors.merge(&thin.anchors());
        each.push(summary);
    }
    let mut of_all = loan.map(Loan::summarise);
    let lacked = of_all.as_mut().and_then(|it| it.unfinished.take()).map(|of_journal| {
        anchors.merge(&of_journal);
        anchors
    });
    Some(Checked { each, of_all, lacked: lacked.unwrap_or_default() })
}

/// Checks a step that brings the document from checkpoint `since` to `at`, and puts its segments on the disk. Returns them
/// with the checksum that they must give. None if they are garbage, or the base that they extend is damaged.
pub(super) fn stage(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    (since, at): (&Checkpoint, Index),
    (bytes, Checked { each, mut of_all, .. }): (&[u8], Checked),
) -> Option<(Staged, u32)> {
    let (most_bytes, most_clock) =
        (env.thresholds.limits.unpacked_delta_bytes, highest_clock(documents.progress.read()));
    let (Head { root, checksum }, mut rest) = postcard::take_from_bytes(bytes).ok()?;
    let (mut staged, mut last) = match root {
        Some((root_at, root)) if since.index == Index(0) && root_at <= at => {
            Document::unpacked_snapshot_bytes(root).ok().filter(|&bytes| bytes <= most_bytes)?;
            let root = Document::from_snapshot(root).ok().filter(|it| !it.is_thin() && it.clock() <= most_clock)?;
            (Staged::on_root(doc, root, root_at), root_at)
        }
        None if since.index > Index(0) => (stage_after(env, documents, doc, since)?, since.index),
        _ => return None,
    };
    let mut stage_next = |rest: &mut &[u8], summary: Summary| {
        let (covered_by, basis, bytes): Item;
        ((covered_by, basis, bytes), *rest) = postcard::take_from_bytes(rest).ok()?;
        if covered_by <= since.index && since.index > Index(0) {
            // Another neighbour was quicker.
            of_all = None;
            return Some(());
        }
        (covered_by <= at && summary.clock <= most_clock).then_some(())?;
        let (bytes, summary) = if since.cut.overlaps(&summary.ids) {
            of_all = None;
            let new = Segment::from_bytes(bytes).ok()?.without(&since.cut);
            (new.to_bytes(), new.thinned(&Version::default()).to_bytes_fast())
        } else {
            (bytes.to_vec(), summary.bytes)
        };
        last = last.max(covered_by);
        staged.push(&mut env.store, SegmentInfo { at: last, basis, bytes: 0, stop: None }, bytes, summary);
        Some(())
    };
    for summary in each {
        if stage_next(&mut rest, summary).is_none() {
            staged.discard(&mut env.store);
            return None;
        }
    }
    of_all.into_iter().for_each(|made| staged.take_summaries(env, made));
    Some((staged, checksum))
}
