//! All that a link may do to this peer's documents.
//!
//! It can read what is in memory about them, through [`Deref`]. It can change them only by the methods here, and cannot
//! reach the store, recovery, reports or cleanup. What needs those goes back up to the peer: a base that has arrived, and a
//! neighbour's word that a checkpoint is held.

use crate::catch_up::{Fingerprint, NetChange, NetChanges, Recipient};
use crate::change::{Change, DocId, Index};
use crate::config::Thresholds;
use crate::counts::Counts;
use crate::documents::journal::Replay;
use crate::documents::lead::{self, UncutNetChange};
use crate::documents::leading;
use crate::documents::stranded::{self, SharedCopy};
use crate::documents::{Arrival, Documents};
use crate::env::{DocEvent, Env};
use crate::reports::Reports;
use crate::time::{Time, Wall};
use driftline_text::{Id, Version};
use std::collections::{BTreeMap, BTreeSet};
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

    pub(super) fn warm(&mut self, doc: DocId) {
        self.documents.demand.warm(doc);
    }

    pub(super) fn note_edited(&mut self, doc: DocId, at: Wall) {
        self.documents.catalog.note_edited(self.env, doc, at);
    }

    /// A change that is new here is offered to the other links.
    pub(super) fn receive(&mut self, doc: DocId, change: Change) -> Arrival {
        let arrival = self.documents.receive(self.env, doc, &change);
        if arrival == Arrival::New {
            self.env.effects.raise(DocEvent::Change(doc, change));
            leading::advance(self.env, self.documents, doc);
        }
        arrival
    }

    pub(super) fn take_lead(&mut self, doc: DocId, net: UncutNetChange) {
        let taken = leading::take(self.env, self.documents, doc, net);
        self.env.counts.bump(if taken.is_some() { "lead taken" } else { "lead refused" });
    }

    pub(super) fn receive_on_lead(&mut self, doc: DocId, serial: u32, change: &Change) -> Arrival {
        leading::receive(self.env, self.documents, doc, serial, change)
    }
}

/// What a neighbour is sent.
impl DocAccess<'_> {
    /// The journal's changes that are not `known`, or the first few megabytes of them.
    pub(super) fn replay(&mut self, doc: DocId, known: impl Fn(Id) -> bool) -> Replay {
        let (journal, cut) = (&self.documents.catalog[doc].journal, &self.documents.shown(doc).cut);
        journal.replay(&mut self.env.store, doc, known, cut, self.env.thresholds.replay_bytes)
    }

    pub(super) fn shared_copy(&mut self, doc: DocId) -> SharedCopy {
        let (store, seen) = (&mut self.env.store, self.documents.stranded[doc].provenance.seen.clone());
        SharedCopy { copy: stranded::old_copy(store, doc), changes: stranded::changes(store, doc), seen }
    }

    /// Adds the changes on the document's lead that are not `known`.
    pub(super) fn replay_lead(&mut self, doc: DocId, known: impl Fn(Id) -> bool, replay: &mut Replay) {
        replay.extend(stranded::changes(&mut self.env.store, doc).into_iter().filter(|it| !known(it.span().start)));
    }

    /// The net change of the document's lead, or else a new one for a neighbour that has `known`.
    pub(super) fn uncut_net_change(&mut self, doc: DocId, known: &Version) -> Option<UncutNetChange> {
        match self.documents.leads.get(doc) {
            Some(_) => lead::net_change(&mut self.env.store, doc),
            None => leading::uncut_net_change(self.env, self.documents, doc, known),
        }
    }

    pub(super) fn net_change(&mut self, doc: DocId, recipient: Recipient) -> Option<NetChange> {
        self.net_changes.encoder.net_change(self.env, self.documents, self.reports, doc, recipient)
    }
}

/// Large bases that outlast a link.
impl DocAccess<'_> {
    pub(super) fn partial_bases(&self) -> BTreeMap<Fingerprint, u32> {
        self.net_changes.partial.lengths()
    }

    pub(super) fn staged_chains(&self) -> BTreeSet<Fingerprint> {
        self.net_changes.chains.names()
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
