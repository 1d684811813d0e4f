//! What a link says, and when.
//!
//! The ledger goes first: no change is sent until the neighbour has read as far as this peer, so both have withdrawn the
//! same dead edits. A change that the link has no room for is not queued. Its document becomes owed instead.

use super::context::LinkContext;
use super::feed::{Feed, FeedContext};
use super::freshness::Freshness;
use super::intake::Stage;
use super::link::Link;
use super::message::{CheckpointRef, Held, Message, Subscription, Wish};
use super::trust::Trust;
use crate::change::{Change, DocId};
use crate::codec::encode_version;
use crate::documents::lead::Lead;
use crate::documents::{Documents, Fetch};
use crate::env::DocEvent;
use crate::ledger::{Checkpoint, Ledger};
use crate::network::Network;
use crate::store;
use crate::time::Time;
use driftline_rules::Rule;
use std::collections::BTreeMap;

impl Link {
    /// Tells the neighbour what has happened to the documents, or notes that it is owed.
    pub fn pass_on(&mut self, event: &DocEvent, cx: &mut LinkContext) {
        match event {
            DocEvent::Change(doc, change) => {
                let feed = self.feed.iter_mut().filter(|_| cx.docs.leads.get(*doc).is_none());
                feed.for_each(|feed| feed.leads.gather(*doc, change));
                self.offer(*doc, change, cx);
            }
            DocEvent::OnLead(doc, change) => self.offer_on_lead(*doc, change, cx),
            DocEvent::Lead(doc) => self.feed.iter_mut().for_each(|feed| {
                feed.leads.note_own_lead(*doc);
                feed.owe(*doc, cx.docs.shown(*doc), &self.wanted);
            }),
            DocEvent::Base(doc, level) => self.feed.iter_mut().for_each(|feed| {
                feed.leads.interrupt(*doc);
                feed.owe(*doc, level, &self.wanted);
                feed.unpark();
            }),
            DocEvent::Wanted(doc) => self.tell_wanted(*doc, Wish::Wanted, cx),
            DocEvent::Unwanted(doc) => self.tell_wanted(*doc, Wish::Unwanted, cx),
            DocEvent::Hiding(doc) => self.tell_hiding(*doc, cx),
            DocEvent::Retracted => self.start_over(),
        }
    }

    fn offer(&mut self, doc: DocId, change: &Change, cx: &mut LinkContext) {
        let span = change.span();
        if !self.feed.as_ref().is_some_and(|feed| feed.is_due(doc, span)) {
            return;
        }
        let is_wanted = self.wanted.contains(&doc);
        let may_wait = !is_wanted && !self.upward && self.feed.as_ref().is_some_and(|feed| !feed.has_backlog());
        let defers = self.batcher.has_deferred(doc) || (may_wait && self.batcher.is_deferring());
        let (batched, full) = (self.batcher.batch_bytes(), self.batcher.full_batch());
        let has_room = if defers {
            self.batcher.has_room_in_low_priority(cx.network)
        } else {
            batched < full || batched < self.batcher.capacity(cx.network) + if is_wanted { full } else { 0 }
        };
        let flows = has_room && self.may_feed(cx);
        let Some(feed) = &mut self.feed else { return };
        if !flows || !feed.announced || (feed.leads.is_shown(doc) && feed.has_backlog()) {
            return feed.owe(doc, cx.docs.shown(doc), &self.wanted);
        }
        feed.note_change(span);
        self.batcher.date(doc, cx);
        if defers {
            cx.docs.counts().bump("change deferred");
            return self.batcher.defer(doc, cx.docs.name(doc), change);
        }
        self.batcher.push(cx.network, doc, cx.docs.name(doc), change);
        if self.upward || is_wanted {
            self.batcher.hurry();
        }
        if self.batcher.batch_bytes() >= full && cx.network.room(self.id()) > 0 {
            self.batcher.send_batch(cx.now, cx.network);
        }
    }

    fn offer_on_lead(&mut self, doc: DocId, change: &Change, cx: &mut LinkContext) {
        let Some(feed) = &mut self.feed else { return };
        feed.leads.gather(doc, change);
        if feed.leads.journalled.contains(&doc) {
            self.offer(doc, change, cx);
        } else if feed.can_journal(doc, &cx.docs) {
            feed.owe(doc, cx.docs.shown(doc), &self.wanted);
        }
    }

    /// Tells the neighbour what this peer's leads show, so that it can send them changes.
    fn tell_leads(&mut self, cx: &mut LinkContext) {
        while self.intake.stage != Stage::Unsubscribed
            && self.is_listening(cx.network)
            && let Some(doc) = self.intake.leads.news(&cx.docs)
        {
            let shows = |lead: &Lead| (lead.serial, self.batcher.mention(cx.docs.lead_level(lead)), lead.ids.clone());
            let (lead, name) = (cx.docs.leads.get(doc).map(shows), cx.docs.name(doc).clone());
            self.send(&Message::Leading { doc: &name, lead }, cx);
        }
    }

    /// `ledger-first`: each end has read as far as the other before a change is sent.
    fn may_feed(&self, cx: &LinkContext) -> bool {
        let read = cx.docs.progress.read();
        let level = self.their_read >= Some(read) && self.feed.as_ref().is_some_and(|feed| feed.read <= read);
        self.trust.passes_documents() && (level || !Rule::LedgerFirst.holds()) && cx.network.is_alive(self.id())
    }

    /// Whether the link is fit for a message that can wait. One that is down or congested gets only the newest, later.
    fn is_listening(&self, network: &Network) -> bool {
        network.is_alive(self.id()) && !network.is_congested(self.id())
    }

    /// A link that is down or congested is told nothing, so that it gets one update for however long that lasted.
    pub fn tell_ledger(&mut self, ledger: &Ledger, cx: &mut LinkContext) {
        let behind = self.their_read.filter(|&read| read < ledger.index() && self.trust != Trust::Stranger);
        let Some(read) = behind.filter(|_| self.is_listening(cx.network)) else { return };
        let update = ledger.update_since(read);
        let [newest, stable] = [&update.newest, &update.stable].map(|checkpoint| self.batcher.mention(checkpoint));
        let bytes = self.batcher.send(cx.now, cx.network, &Message::Ledger { newest, stable, rest: &update.rest });
        cx.docs.counts().add("stability-bytes", if self.local { 0 } else { bytes as u64 });
        self.batcher.share(&update.newest);
        self.their_read = Some(ledger.index());
    }

    /// Says whatever is due. Returns when to call again, if nothing happens before.
    pub fn speak(&mut self, ledger: &Ledger, upstream: Option<&Freshness>, cx: &mut LinkContext) -> Time {
        self.batcher.follow_rate(cx.network);
        self.tell_ledger(ledger, cx);
        let mut ask_at = Time::NEVER;
        if self.intake.stage == Stage::Unsubscribed && self.may_subscribe(cx.network) {
            if self.intake.ask_at <= cx.now { self.subscribe(cx) } else { ask_at = self.intake.ask_at }
        }
        self.tell_leads(cx);
        while self.batcher.batch_due() <= cx.now && cx.network.room(self.id()) > 0 {
            self.batcher.send_batch(cx.now, cx.network);
        }
        let (mut deadline, mut backlog) = (self.tell_custody(cx).min(ask_at), false);
        if self.may_feed(cx)
            && let Some(feed) = &mut self.feed
        {
            feed.take_turn(&mut FeedContext {
                cx,
                batcher: &mut self.batcher,
                wanted: &self.wanted,
                upward: self.upward,
                upstream,
            });
            let leads_due = feed.leads.due();
            deadline = deadline.min(feed.deadline()).min(if leads_due > cx.now { leads_due } else { Time::NEVER });
            backlog = feed.has_backlog() || leads_due <= cx.now;
            if self.local && feed.announced {
                let is_owed = |doc| feed.owed.contains_key(&doc);
                deadline = deadline.min(feed.old_copies.send(is_owed, &mut self.batcher, cx));
            }
        }
        let sending_since = self.feed.as_ref().and_then(Feed::sending_since);
        cx.network.set_transfer(self.id(), sending_since.into_iter().chain(self.intake.receiving_since()).min());
        let batch_due = self.batcher.batch_due();
        if !backlog && batch_due > cx.now {
            deadline.min(batch_due)
        } else if cx.network.room(self.id()) > 0 {
            cx.now
        } else {
            cx.network.wake_on_room(self.id());
            deadline
        }
    }

    /// Tells the neighbour which of its own edits are on this disk. That depends on no other message, so it skips the
    /// batcher, which would first send all that it has gathered.
    fn tell_custody(&mut self, cx: &mut LinkContext) -> Time {
        if self.local || self.trust != Trust::Member || !cx.network.is_alive(self.id()) {
            return Time::NEVER;
        }
        if let Some(ids) = self.custody.news(cx.now, self.neighbour, cx.docs.have()) {
            cx.network.send(self.id(), store::encode(&Message::Custody(ids)));
        }
        self.custody.deadline()
    }

    /// A parent's greeting comes right behind its welcome, and with it what the parent presumes.
    fn may_subscribe(&self, network: &Network) -> bool {
        let awaits_greeting = self.upward && self.batcher.is_thin() && self.first_read.is_none();
        self.trust.passes_documents() && !awaits_greeting && self.is_listening(network)
    }

    fn subscribe(&mut self, cx: &mut LinkContext) {
        self.custody.subscribed(self.neighbour, cx.docs.have());
        self.intake.serial += 1;
        self.intake.stage = Stage::Asked;
        let held = cx.docs.progress.held().clone();
        if self.intake.serial == 1 && !self.upward && self.batcher.is_thin() {
            let fingerprint = self.presumption.make(&held);
            self.send_subscription(Held::Presumed(fingerprint), cx);
        }
        let held = match self.presumption.fingerprint_of(&held).filter(|_| self.upward) {
            Some(fingerprint) => Held::Presumed(fingerprint),
            None => Held::Mentioned(self.batcher.mention(&held)),
        };
        self.send_subscription(held, cx);
        cx.docs.previews.hiding().collect::<Vec<_>>().into_iter().for_each(|doc| self.tell_hiding(doc, cx));
    }

    fn send_subscription(&mut self, held: Held, cx: &mut LinkContext) {
        let docs = &cx.docs;
        let lost = docs.catalog.iter().filter(|(_, meta)| meta.is_damaged() || meta.fetch == Fetch::WholeBase);
        let subscription = Subscription {
            serial: self.intake.serial,
            read: docs.progress.read(),
            stable: docs.stability.stable(),
            held,
            have: encode_version(docs.have(), &docs.progress.held().cut),
            levels: self
                .by_checkpoint(docs, |it, doc| Some(it.level(doc)).filter(|at| at.index != it.progress.held().index)),
            previews: self.by_checkpoint(docs, |documents, doc| documents.previews.at(doc)),
            lost: lost.map(|(_, meta)| (meta.name.to_string(), meta.least_base())).collect(),
            partial: docs.partial_bases(),
            staged: docs.staged_chains(),
        };
        self.send(&Message::Subscribe(subscription), cx);
    }

    fn by_checkpoint(
        &mut self,
        documents: &Documents,
        of: fn(&Documents, DocId) -> Option<&Checkpoint>,
    ) -> Vec<(CheckpointRef, Vec<String>)> {
        let mut groups = BTreeMap::new();
        for (doc, at) in documents.catalog.docs().filter_map(|doc| Some((doc, of(documents, doc)?))) {
            groups.entry(at.index).or_insert((at, Vec::new())).1.push(documents.name(doc).to_string());
        }
        groups.into_values().map(|(at, names)| (self.batcher.mention(at), names)).collect()
    }

    fn tell_hiding(&mut self, doc: DocId, cx: &mut LinkContext) {
        if self.upward && self.batcher.is_thin() {
            let name = cx.docs.name(doc).clone();
            self.send(&Message::Hiding { doc: &name }, cx);
        }
    }
}
