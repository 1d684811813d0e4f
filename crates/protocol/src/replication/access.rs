//! All that a link may do to this peer's documents.
//!
//! It can read what is in memory about them, through [`Deref`]. It can change them only by the methods here, and cannot
//! reach the store, recovery, cleanup or any report. What needs those goes back up to the peer: a decoded base, and a
//! neighbour's word that a checkpoint is held.

use crate::catch_up::{Fingerprint, Form, Installing, NetChange, NetChanges, Recipient, Remnant, Unfit, raise_level};
use crate::change::{Change, DocId, Index};
use crate::config::Thresholds;
use crate::counts::Counts;
use crate::documents::journal::Replay;
use crate::documents::stranded::{self, SharedCopy};
use crate::documents::{Arrival, Documents};
use crate::env::{DocEvent, Env};
use crate::ledger::Checkpoint;
use crate::reports::{Reports, Stub};
use crate::time::{Time, Wall};
use driftline_text::{Id, Span};
use std::collections::BTreeMap;
use std::ops::Deref;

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

    pub(super) fn counts(&mut self) -> &mut Counts {
        &mut self.env.counts
    }
}

/// What a neighbour says.
impl DocAccess<'_> {
    pub(super) fn intern(&mut self, name: &str) -> DocId {
        self.documents.catalog.intern(self.env, name)
    }

    pub(super) fn want(&mut self, doc: DocId) {
        self.documents.demand.want(&mut self.env.effects, doc);
    }

    pub(super) fn unwant(&mut self, doc: DocId) {
        self.documents.demand.unwant(&mut self.env.effects, doc);
    }

    pub(super) fn hurry_markers(&mut self, doc: DocId) {
        self.documents.previews.hurry(&mut self.env.effects, doc);
    }

    pub(super) fn raise_level(&mut self, doc: DocId, at: &Checkpoint) {
        raise_level(self.env, self.documents, doc, at);
    }

    pub(super) fn warm(&mut self, doc: DocId) {
        self.documents.demand.warm(doc);
    }

    pub(super) fn note_edited(&mut self, doc: DocId, at: Wall) {
        self.documents.catalog.note_edited(self.env, doc, at);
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

    pub(super) fn file_stub(&mut self, stub: Stub) {
        self.reports.file_stub(self.env, self.documents, stub);
    }

    pub(super) fn begin_install(&mut self, doc: DocId, change: NetChange) -> Result<Option<Installing>, Unfit> {
        if change.form == Form::Remnant {
            return self.net_changes.remnants.add(self.documents, doc, change).map(|()| None);
        }
        Installing::begin(self.env, self.documents, doc, change)
    }
}

/// What a neighbour is sent.
impl DocAccess<'_> {
    /// The journal's changes that are not `known`, or the first few megabytes of them.
    pub(super) fn replay(&mut self, doc: DocId, known: impl Fn(Id) -> bool) -> Replay {
        let (journal, cut) = (&self.documents.catalog[doc].journal, &self.documents.shown(doc).cut);
        journal.replay(&mut self.env.store, doc, known, cut, self.env.thresholds.replay_bytes)
    }

    pub(super) fn stub_of(&mut self, doc: DocId, change: &Change) -> Option<Stub> {
        let ids = self.documents.renames.original(change.span());
        self.reports.stubs.of_change(&mut self.env.store, self.documents.name(doc), ids)
    }

    /// For a base that brings the changes that are `new`.
    pub(super) fn stubs_of(&mut self, doc: DocId, new: impl Fn(Span) -> bool) -> Vec<Stub> {
        let is_new = |ids| new(self.documents.renames.current(ids));
        self.reports.stubs.of_base(&mut self.env.store, self.documents.name(doc), is_new)
    }

    pub(super) fn shared_copy(&mut self, doc: DocId) -> SharedCopy {
        let (store, seen) = (&mut self.env.store, self.documents.stranded[doc].provenance.seen.clone());
        SharedCopy { copy: stranded::old_copy(store, doc), changes: stranded::changes(store, doc), seen }
    }

    pub(super) fn image(&mut self, doc: DocId) -> Option<NetChange> {
        self.net_changes.encoder.image(self.env, self.documents, self.reports, doc)
    }

    pub(super) fn remnant(&mut self, doc: DocId) -> Option<NetChange> {
        Remnant::encode(self.env, self.documents, doc)
    }

    pub(super) fn delta(&mut self, doc: DocId, recipient: Recipient) -> Option<NetChange> {
        self.net_changes.encoder.delta(self.env, self.documents, self.reports, doc, recipient)
    }
}

/// Large bases that outlast a link.
impl DocAccess<'_> {
    pub(super) fn partial_bases(&self) -> BTreeMap<Fingerprint, u32> {
        self.net_changes.partial.lengths()
    }

    /// Unless every member has got beyond checkpoint `at`.
    pub(super) fn keep_partial_base(&mut self, fingerprint: Fingerprint, at: Index, bytes: &[u8]) {
        if at >= self.stability.stable() {
            self.net_changes.partial.keep(self.env, fingerprint, at, bytes);
        }
    }

    pub(super) fn partial_base(&mut self, fingerprint: Fingerprint, len: usize) -> Option<Vec<u8>> {
        self.net_changes.partial.read(self.env, fingerprint, len)
    }

    pub(super) fn forget_partial_base(&mut self, fingerprint: Fingerprint) {
        self.net_changes.partial.forget(&mut self.env.store, fingerprint);
    }

    pub(super) fn keep_interrupted_base(&mut self, doc: DocId, fingerprint: Fingerprint, change: NetChange) {
        self.net_changes.interrupted.keep(self.env.now, doc, fingerprint, change);
    }

    pub(super) fn take_interrupted_base(
        &mut self,
        doc: DocId,
        suits: impl Fn(Fingerprint, &NetChange) -> bool,
    ) -> Option<NetChange> {
        let change = self.net_changes.interrupted.take(&self.documents.progress, doc, suits);
        change.inspect(|_| self.env.counts.bump("interrupted base sent on"))
    }
}
