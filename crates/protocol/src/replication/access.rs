//! All that a link may do to this peer's documents.
//!
//! It can read what is in memory about them, through [`Deref`]. It can change them only by the methods here, and cannot
//! reach the store, recovery, cleanup or any report. What needs those goes back up to the peer: a decoded base, and a
//! neighbour's word that a checkpoint is held.

use crate::allowance::Allowance;
use crate::archive;
use crate::catch_up::{
    Brings, Chunks, Fingerprint, Form, Installing, Label, NamedPart, NetChange, NetChanges, PartId, Prefix, Recipient,
    Recording, Recordings, Remnant, Shipment, Unfit, What, delta_at_once, of_segments, segments_must_wait,
};
use crate::change::{Change, DocId, Index};
use crate::config::Thresholds;
use crate::counts::Counts;
use crate::documents::journal::Replay;
use crate::documents::stranded::{self, SharedCopy};
use crate::documents::{Arrival, Documents, Ticket, begin_widening, folders, prefetch, widen_view_for};
use crate::env::{DocEvent, Env};
use crate::identity::{Key, PeerId};
use crate::ledger::Checkpoint;
use crate::naming::{Identity, is_valid_identity};
use crate::reports::Reports;
use crate::selection::Selection;
use crate::store::{Kind, Mark, Store};
use crate::stub::Stub;
use crate::time::{Time, Wall};
use driftline_text::{Id, Span, Version, ids_in};
use std::ops::Deref;
use std::sync::Arc;

/// A loan of the documents to one link, for one call.
pub struct DocAccess<'a> {
    env: &'a mut Env,
    documents: &'a mut Documents,
    /// Making a net change may compact its document, which must first save what a report needs.
    reports: &'a mut Reports,
    net_changes: &'a mut NetChanges,
}

impl Deref for DocAccess<'_> {
    type Target = Documents;

    fn deref(&self) -> &Documents {
        self.documents
    }
}

impl<'a> DocAccess<'a> {
    /// Only the peer has all these to lend.
    pub fn new(
        env: &'a mut Env,
        documents: &'a mut Documents,
        reports: &'a mut Reports,
        net_changes: &'a mut NetChanges,
    ) -> DocAccess<'a> {
        DocAccess { env, documents, reports, net_changes }
    }

    pub(super) fn now(&self) -> Time {
        self.env.now
    }

    pub(super) fn wall(&self) -> Wall {
        self.env.wall
    }

    pub(super) fn thresholds(&self) -> &Thresholds {
        &self.env.thresholds
    }

    pub(super) fn is_sated(&self) -> bool {
        self.documents.progress.is_sated(self.env.store.room)
    }

    /// The end of all writes so far, and how far they are durable.
    pub(super) fn marks(&self) -> (Mark, Mark) {
        (self.env.store.syncs.written(), self.env.store.syncs.durable())
    }

    /// No packet leaves until all writes so far are durable.
    pub(super) fn promise(&mut self) {
        self.env.store.syncs.promise();
    }

    pub(super) fn counts(&mut self) -> &mut Counts {
        &mut self.env.counts
    }
}

/// What a neighbour says.
impl DocAccess<'_> {
    /// None unless it is a valid identity.
    pub(super) fn intern(&mut self, identity: &str) -> Option<DocId> {
        // Spares an allocation for each change.
        let known = self.documents.catalog.find(identity).filter(|_| is_valid_identity(identity));
        known.or_else(|| Some(self.documents.intern(self.env, &Identity::parse(identity)?)))
    }

    pub(super) fn want(&mut self, doc: DocId) {
        self.documents.demand_mut().want(&mut self.env.effects, doc);
    }

    pub(super) fn unwant(&mut self, doc: DocId) {
        self.documents.demand_mut().unwant(&mut self.env.effects, doc);
    }

    pub(super) fn hurry_markers(&mut self, doc: DocId) {
        self.documents.hurry_markers(&mut self.env.effects, doc);
    }

    pub(super) fn raise_level(&mut self, doc: DocId, at: &Checkpoint) {
        self.documents.raise_level(self.env, doc, at);
    }

    pub(super) fn show_all(&mut self, at: Checkpoint) {
        crate::documents::show_all(self.env, self.documents, at);
    }

    pub(super) fn warm(&mut self, doc: DocId) {
        self.documents.demand_mut().warm(doc);
    }

    pub(super) fn note_edited(&mut self, doc: DocId, at: Wall) {
        self.documents.note_edited(self.env, doc, at);
    }

    /// Call it before a batch is received.
    pub(super) fn prefetch(&self, batch: &[(DocId, Change)]) {
        prefetch(self.env, self.documents, batch.iter().map(|&(doc, _)| doc));
    }

    pub(super) fn begin_widening(&mut self, doc: DocId, basis: Index, anchors: Version) -> Ticket {
        begin_widening(self.documents, doc, Some(basis), anchors)
    }

    pub(super) fn widen_view_for(&mut self, doc: DocId, anchors: &Version) {
        widen_view_for(self.env, self.documents, doc, anchors);
    }

    /// A change that is new here is offered to the other links.
    pub(super) fn receive(&mut self, doc: DocId, change: Change) -> Arrival {
        self.note_known_elsewhere(&change);
        let arrival = self.documents.receive(self.env, doc, &change);
        if arrival == Arrival::New {
            self.env.effects.raise(DocEvent::Change(doc, change));
        }
        arrival
    }

    pub(super) fn note_known_elsewhere(&mut self, change: &Change) {
        self.reports.note_known_elsewhere(self.env, self.documents, change.span());
    }

    /// Call it only if the change came from its author.
    pub(super) fn sample(&mut self, doc: DocId, change: &Change) {
        let name = self.documents.identity(doc).clone();
        self.documents.streams_mut().heard.note(&name, change);
    }

    pub(super) fn file_stub(&mut self, stub: Stub) {
        self.reports.file_stub(self.env, self.documents, stub);
    }

    pub(super) fn has_memory_for(&mut self, doc: DocId, change: &NetChange) -> bool {
        Installing::fits_in_memory(self.env, self.documents, doc, change)
    }

    pub(super) fn begin_install(&mut self, doc: DocId, change: NetChange) -> Result<Option<Installing>, Unfit> {
        if change.form == Form::Remnant {
            return self.net_changes.remnants.add(self.documents, doc, change).map(|()| None);
        }
        Installing::begin(self.env, self.documents, doc, change)
    }
}

/// What a neighbour is sent. Whatever is read of a document may have a change of this peer's that is not durable yet.
impl DocAccess<'_> {
    /// The journal's changes that are not `known`, or the first few megabytes of them.
    pub(super) fn replay(&mut self, doc: DocId, known: impl Fn(Id) -> bool) -> Replay {
        self.env.store.syncs.hold_packets_for(doc);
        let (journal, cut) = (&self.documents.catalog[doc].journal, &self.documents.shown(doc).cut);
        journal.replay(&mut self.env.store, doc, known, cut, self.env.thresholds.replay_bytes)
    }

    pub(super) fn stub_of(&mut self, doc: DocId, change: &Change) -> Option<Stub> {
        let ids = self.documents.renumberings.first(change.span());
        self.reports.stubs.of_change(&mut self.env.store, self.documents.identity(doc), ids)
    }

    /// For a base that brings the changes that are `new`.
    pub(super) fn stubs_of(&mut self, doc: DocId, new: impl Fn(Span) -> bool) -> Vec<Stub> {
        self.env.store.syncs.hold_packets_for(doc);
        let is_new = |ids| new(self.documents.renumberings.current(ids));
        self.reports.stubs.of_base(&mut self.env.store, self.documents.identity(doc), is_new)
    }

    pub(super) fn list_folders(&mut self, part: &Selection, theirs: &Selection) -> Vec<String> {
        folders::list(&mut self.env.store, self.documents, part, theirs)
    }

    pub(super) fn shared_copy(&mut self, doc: DocId) -> SharedCopy {
        self.env.store.syncs.hold_packets_for(doc);
        let (store, seen) = (&mut self.env.store, self.documents.stranded[doc].provenance.seen.clone());
        SharedCopy { copy: stranded::old_copy(store, doc), changes: stranded::changes(store, doc), seen }
    }

    pub(super) fn image(&mut self, doc: DocId) -> Option<NetChange> {
        self.env.store.syncs.hold_packets_for(doc);
        self.net_changes.encoder.image(self.env, self.documents, doc)
    }

    pub(super) fn allowance(&self) -> &Allowance {
        &self.env.allowance
    }

    pub(super) fn segments_must_wait(&mut self, doc: DocId, recipient: Recipient) -> bool {
        segments_must_wait(self.env, self.documents, doc, recipient)
    }

    pub(super) fn segments(&mut self, doc: DocId, recipient: Recipient) -> Option<NetChange> {
        self.env.store.syncs.hold_packets_for(doc);
        of_segments(self.env, self.documents, doc, recipient)
    }

    pub(super) fn remnant(&mut self, doc: DocId) -> Option<NetChange> {
        self.env.store.syncs.hold_packets_for(doc);
        Remnant::encode(self.env, self.documents, doc)
    }

    pub(super) fn neighbours_remnant(&self, doc: DocId) -> Option<NetChange> {
        self.net_changes.remnants.get(doc).map(Remnant::encode_again)
    }

    pub(super) fn delta(&mut self, doc: DocId, recipient: Recipient) -> Option<NetChange> {
        self.env.store.syncs.hold_packets_for(doc);
        // A copy that cleanup has passed by can be told which characters are left, even if its own ids were not kept.
        let is_passed_by = (Index(1)..self.documents.purge_level(doc).index).contains(&recipient.level.index);
        let unknown = Version::default();
        let had = recipient.had.or(is_passed_by.then_some(&unknown));
        self.net_changes.encoder.delta(self.env, self.documents, doc, Recipient { had, ..recipient })
    }
}

/// What a neighbour could be sent.
impl DocAccess<'_> {
    /// The one that has the first change of this replay, if it suits a neighbour that has what is `known`. Otherwise the replay
    /// is made to end where the next one begins.
    pub(super) fn recording(
        &mut self,
        doc: DocId,
        replay: &mut Replay,
        known: [&Version; 2],
    ) -> Option<Arc<Recording>> {
        let (recordings, first) = (&mut self.net_changes.recordings, replay.next_id()?);
        let is_long = replay.bytes >= self.env.thresholds.recording_bytes;
        let made = recordings.of(doc).find(|it| it.ids.contains(first)).cloned();
        let recording = match made {
            Some(recording) => recording.suits(known).then_some(recording),
            None if is_long => recordings.make(self.env, self.documents, (doc, first), known),
            None => None,
        };
        let later = Vec::from_iter(recordings.of(doc).filter(|it| !it.ids.contains(first)));
        if recording.is_none() && !later.is_empty() {
            replay.end_before(|id| later.iter().any(|it| it.ids.contains(id)));
        }
        recording
    }

    pub(super) fn forget_recordings(&mut self) {
        self.net_changes.recordings = Recordings::default();
    }

    pub(super) fn delta_bytes(&mut self, doc: DocId, level: &Checkpoint) -> Option<usize> {
        self.net_changes.encoder.delta_bytes(self.env, self.documents, doc, level)
    }
}

/// Transfers that outlast a link.
impl DocAccess<'_> {
    pub(super) fn archive(&mut self) -> &Version {
        archive::open(&mut self.env.store)
    }

    pub(super) fn add_to_archive(&mut self, ids: &Version) {
        archive::add(&mut self.env.store, ids);
    }

    pub(super) fn chunks(&mut self, kind: Kind, from: Key) -> Chunks {
        Chunks::load(&mut self.env.store, kind, from)
    }

    pub(super) fn add_chunk(&mut self, chunks: &mut Chunks, chunk: &[u8]) {
        chunks.add(&mut self.env.store, chunk);
    }

    pub(super) fn clear_chunks(&mut self, chunks: &mut Chunks) {
        chunks.clear(&mut self.env.store);
    }

    pub(super) fn parts_to_name(&self, neighbour: Option<PeerId>, of_the_rest: usize) -> Vec<NamedPart> {
        self.net_changes.parts.to_name(neighbour, of_the_rest)
    }

    pub(super) fn keep_part(&mut self, id: Option<PartId>, label: &Label, bytes: &[u8]) -> PartId {
        self.env.counts.add("part of a transfer kept", id.is_none().into());
        self.net_changes.parts.keep(&mut self.env.store, id, label, bytes)
    }

    pub(super) fn resume_part(&mut self, label: &Label, prefix: Prefix) -> Option<(Vec<u8>, Option<PartId>)> {
        let what = if matches!(label.brings, Brings::Base(_)) { "base resumed" } else { "large change resumed" };
        self.net_changes.parts.resume(&mut self.env.store, label, prefix).inspect(|_| self.env.counts.bump(what))
    }

    pub(super) fn delete_part(&mut self, id: Option<PartId>) {
        id.into_iter().for_each(|id| self.net_changes.parts.delete(&mut self.env.store, id));
    }

    pub(super) fn keep_base(&mut self, to: PeerId, doc: DocId, shipment: &Shipment) -> Fingerprint {
        if shipment.change.since.index == Index(0) {
            self.keep_ids(to, doc, &shipment.change);
        }
        self.net_changes.kept.keep(&mut self.env.store, to, self.documents.identity(doc), shipment)
    }

    /// Those that its receiver will have, unless some have been purged here already.
    pub(super) fn keep_ids(&mut self, to: PeerId, doc: DocId, NetChange { since, at, form, .. }: &NetChange) {
        let (env, documents, kept) = (&mut *self.env, &mut *self.documents, &mut self.net_changes.kept);
        let level = documents.level(doc).clone();
        let has_them = (documents.purge_level(doc).index..=level.index).contains(&at.index) && documents.is_whole(doc);
        let is_due = *form == Form::Delta && !kept.has_ids(to, documents.identity(doc), at.index);
        if has_them
            && is_due
            && !documents.is_large(doc, &env.thresholds)
            && !documents.catalog[doc].has_segments
            && let Some(copy) = documents.copy_at(env, doc, &level)
        {
            kept.keep_ids(&mut env.store, to, documents.identity(doc), at.index, &ids_in(&copy), since.index);
        }
    }

    /// Those in a neighbour's copy at this `level`, if a purge has passed that.
    pub(super) fn kept_ids(&mut self, to: PeerId, doc: DocId, level: Index) -> Option<Version> {
        let is_passed = level < self.purge_level(doc).index;
        is_passed.then(|| self.net_changes.kept.ids(&mut self.env.store, to, self.documents.identity(doc), level))?
    }

    /// One that `suits` the neighbour, and that the ledger has not voided since.
    pub(super) fn kept_base(&mut self, to: PeerId, doc: DocId, suits: impl Fn(&NetChange) -> bool) -> Option<Shipment> {
        let (meta, progress) = (&self.documents.catalog[doc], &self.documents.progress);
        let stands = |at: &Checkpoint| {
            at.index <= progress.newest().index
                && progress.newest().cut.includes(&at.cut)
                && progress.write_offs(at.index, progress.read()).is_empty()
        };
        let change =
            self.net_changes.kept.find(&mut self.env.store, to, &meta.identity, |it| stands(&it.at) && suits(it));
        change.inspect(|_| self.env.counts.bump("kept base sent on"))
    }

    pub(super) fn let_go_of_base(&mut self, to: PeerId, base: Fingerprint) {
        self.net_changes.kept.delete_if(&mut self.env.store, |kept| (kept.to, kept.fingerprint) == (to, base));
    }

    /// Of all that are kept for this neighbour, but for those of which it has `named` parts.
    pub(super) fn let_go_of_bases(&mut self, to: PeerId, named: &[NamedPart]) {
        let is_named = |doc: &str, at| named.iter().any(|part| part.doc == doc && part.brings == Brings::Base(at));
        self.net_changes.kept.delete_if(&mut self.env.store, |kept| {
            kept.to == to && kept.what != What::Ids && !is_named(&kept.doc, kept.at)
        });
    }
}

/// For [parcels](super::parcels). They leave only once all writes are durable, and keep slots of their own.
impl DocAccess<'_> {
    pub(super) fn store(&mut self) -> &mut Store {
        &mut self.env.store
    }

    /// For a whole document. It is coded here and now, however large it is.
    pub(super) fn net_change_at_once(&mut self, doc: DocId, recipient: Recipient) -> Option<NetChange> {
        let delta =
            self.segments(doc, recipient).or_else(|| delta_at_once(self.env, self.documents, doc, recipient.level))?;
        if delta.is_within(&self.env.thresholds.limits) { Some(delta) } else { self.image(doc) }
    }
}
