//! A feed's part in [leads](super::leads): deciding which owed documents get one first, and sending its net change.

use super::feed::Feed;
use super::feed_context::FeedContext;
use super::leads::MAX_NET_BYTES;
use super::message::Message;
use crate::change::DocId;
use crate::documents::lead::{Lead, tips};
use crate::documents::{Documents, leading};
use crate::network::Channel;
use crate::store;
use std::collections::VecDeque;
use std::time::Duration;

/// How long the size of the neighbour's backlog is taken to stay as it was.
const BACKLOG_STANDS_FOR: Duration = Duration::from_secs(5);

impl Feed {
    /// Takes an owed document aside if a net change may show it sooner than its originals would.
    pub(super) fn offers_lead(&mut self, doc: DocId, turn: &mut FeedContext) -> bool {
        let (docs, level) = (&turn.cx.docs, self.level(doc));
        let known = |id| self.knows(doc, id);
        let (lacks_net, is_footed) = match docs.leads.get(doc) {
            // A base that the neighbour lacks must go first, or it would wait with the originals.
            Some(Lead { net, floor, .. }) => (
                !self.leads.heard.contains(&doc) && net.ids.spans().all(|span| !known(span.start)),
                net.footing.level.max(floor.level) <= level.index && tips(&net.footing.ids).all(known),
            ),
            None => (docs.catalog[doc].journal.goes_beyond(known), leading::beneath_journal(docs, doc) <= level.index),
        };
        let is_new = !self.leads.is_shown(doc) && !self.leads.considered.contains_key(&doc);
        let offers =
            is_new && lacks_net && is_footed && (docs.leads.get(doc).is_some() || self.is_backlog_long(doc, turn));
        self.leads.offers.extend(offers.then_some(doc));
        offers
    }

    /// Until the originals have come, the edits on a lead cannot be cut, and may lose their places. So it must save a good while.
    fn is_backlog_long(&mut self, doc: DocId, turn: &FeedContext) -> bool {
        let (docs, now) = (&turn.cx.docs, turn.cx.now);
        if docs.catalog[doc].journal.bytes < docs.thresholds().lead_journal_bytes || docs.stability.is_deferred() {
            return false;
        }
        if self.leads.is_long.1 <= now {
            let per_second = u64::from(turn.cx.network.rate_kbit(turn.batcher.link)) * 125;
            let is_long = leading::uncut_bytes_beyond(docs, &self.theirs.have)
                > per_second * docs.thresholds().lead_backlog.as_secs();
            self.leads.is_long = (is_long, now + BACKLOG_STANDS_FOR);
        }
        self.leads.is_long.0
    }

    /// The feed owes nothing more of this document.
    pub(super) fn note_paid(&mut self, doc: DocId, documents: &Documents) {
        if self.can_journal(doc, documents) {
            self.leads.journalled.insert(doc);
        } else if documents.leads.get(doc).is_none() {
            self.leads.considered.remove(&doc);
            self.leads.heard.remove(&doc);
        }
    }

    /// Whether some changes on this peer's lead can reach the neighbour in neither way.
    pub fn is_kept_waiting(&self, doc: DocId, documents: &Documents) -> bool {
        documents.leads.get(doc).is_some_and(|lead| !lead.waiting.have().is_empty())
            && !self.leads.is_footed(doc)
            && !self.can_journal(doc, documents)
    }

    /// Sends what is due, while the link has room.
    pub(super) fn send_leads(&mut self, turn: &mut FeedContext) {
        while self.leads.due() <= turn.cx.now && turn.batcher.has_room(Channel::Live, turn.cx.network) {
            match self.leads.offers.front() {
                _ if self.leads.has_gathered(turn.cx.now) => self.leads.send_gathered(turn),
                Some(&doc) => self.send_offer(doc, turn),
                None => self.leads.send_from_store(turn),
            }
        }
    }

    /// Sends a piece of the document's net change. After the last, or if none is worth sending, the feed has it back.
    fn send_offer(&mut self, doc: DocId, turn: &mut FeedContext) {
        let is_first = self.leads.offer.is_empty();
        if is_first && !self.leads.is_followed(doc) {
            let mut known = self.theirs.have.clone();
            known.merge(&self.level(doc).cut);
            let net = turn.cx.docs.uncut_net_change(doc, &known).filter(|net| net.bytes.len() < MAX_NET_BYTES / 2);
            self.leads.offer = net.map(|net| store::encode(&(turn.cx.docs.name(doc), net))).unwrap_or_default().into();
        }
        let len = self.leads.offer.len().min(turn.cx.docs.thresholds().piece_bytes);
        let bytes = Vec::from_iter(self.leads.offer.drain(..len));
        if len > 0 {
            turn.send(&Message::LeadPiece { is_first, is_last: self.leads.offer.is_empty(), bytes: &bytes });
        }
        if self.leads.offer.is_empty() {
            self.leads.offer = VecDeque::new();
            self.leads.offers.pop_front();
            self.leads.considered.insert(doc, len > 0);
            if turn.wanted.contains(&doc) { self.wanted_queue.push(doc) } else { self.queue.push_front(doc) }
        }
    }
}
