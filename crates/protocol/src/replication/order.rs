//! Which owed document goes next.
//!
//! A document and its seals go as a pair, the seals first, so that no garbled passage shows without its mark. Seals go ahead of
//! no other text. The other hidden documents say how to read all the rest, and go before any.

use super::feed::{Feed, FeedContext, Payload, Transfer};
use super::message::TransferLane;
use super::pairs::wanted_as;
use crate::catch_up::cost;
use crate::change::DocId;
use crate::documents::Documents;
use crate::naming::{is_hidden, seals_of};
use crate::network::is_strained;
use std::cmp::Reverse;

impl Feed {
    pub(super) fn next_doc(&mut self, lane: TransferLane, turn: &FeedContext) -> Option<DocId> {
        let wanted = (lane == TransferLane::Wanted).then(|| self.next_wanted(turn)).flatten();
        wanted
            .or_else(|| self.next_ordinary(turn))
            .or_else(|| self.long_queue.pop_front())
            .or_else(|| self.marker_queue.pop_front())
    }

    /// The one that shows the most edits for its bytes, and then the cheapest. Seals whose text is not owed come last.
    fn next_wanted(&mut self, turn: &FeedContext) -> Option<DocId> {
        let docs = &turn.cx.docs;
        let rank = |doc| {
            let level = self.level(doc).index;
            let turnover = if level < docs.shown(doc).index { cost::turnover(docs, doc) } else { 0 };
            let is_seals = wanted_as(docs, doc) != doc;
            (is_seals, Reverse(heat(doc, turn)), Reverse(turnover), cost::bytes_from(docs, doc, level))
        };
        let is_free = |doc: &DocId| !turn.batcher.low_priority.is_in_transit(*doc);
        let free = || self.wanted_queue.iter().copied().filter(is_free);
        let begun = self.behind_its_seals[TransferLane::Wanted as usize];
        // On strained links the queue never empties, so the last in rank would never get a turn. There the oldest debt goes first.
        let oldest = || is_strained(turn.cx.network).then(|| free().min_by_key(|&doc| wanted_as(docs, doc) != doc))?;
        let doc =
            free().find(|&doc| Some(doc) == begun).or_else(oldest).or_else(|| free().min_by_key(|&doc| rank(doc)))?;
        let seals = self.owed_seals(doc, docs).filter(is_free).and_then(|seals| self.take(seals));
        self.behind_its_seals[TransferLane::Wanted as usize] = seals.and(Some(doc));
        seals.or_else(|| self.take(doc))
    }

    fn next_ordinary(&mut self, turn: &FeedContext) -> Option<DocId> {
        let busiest =
            (0..self.queue.len()).filter(|_| turn.upward).min_by_key(|&at| Reverse(heat(self.queue[at], turn)));
        let at = busiest.unwrap_or(0);
        self.take_ordinary(at, self.owed_seals(*self.queue.get(at)?, &turn.cx.docs))
    }

    /// The document at this place of the queue, or its `seals`. It lets those go first only once, or busy seals could hold it up
    /// for ever.
    fn take_ordinary(&mut self, at: usize, seals: Option<DocId>) -> Option<DocId> {
        let doc = self.queue[at];
        let has_waited = self.behind_its_seals[TransferLane::Ordinary as usize] == Some(doc);
        let seals = seals.filter(|_| !has_waited).and_then(|seals| self.take(seals));
        self.behind_its_seals[TransferLane::Ordinary as usize] = seals.and(Some(doc));
        // It may be among the wanted as well, and in transit.
        seals.or_else(|| self.queue.remove(at))
    }

    /// Whether this wanted document has yet to get its turn. Its new seals wait with it, and so hold up no other's text.
    pub fn awaits_its_turn(&self, doc: DocId) -> bool {
        self.wanted_queue.contains(&doc) && self.behind_its_seals[TransferLane::Wanted as usize] != Some(doc)
    }

    pub fn owes_a_wanted_document(&self) -> bool {
        !self.wanted_queue.is_empty() || self.transfers[TransferLane::Wanted as usize].is_some()
    }

    fn owed_seals(&self, doc: DocId, documents: &Documents) -> Option<DocId> {
        documents.catalog.find(&seals_of(documents.identity(doc))).filter(|seals| self.owed.contains_key(seals))
    }

    /// None if it is in neither of the first two queues.
    fn take(&mut self, doc: DocId) -> Option<DocId> {
        match self.wanted_queue.iter().position(|&queued| queued == doc) {
            Some(at) => Some(self.wanted_queue.remove(at)),
            None => self.queue.remove(self.queue.iter().position(|&queued| queued == doc)?),
        }
    }

    pub fn promote(&mut self, doc: DocId) {
        for queue in [&mut self.queue, &mut self.long_queue] {
            if let Some(at) = self.owed.get(&doc).and_then(|_| queue.iter().position(|&queued| queued == doc)) {
                self.wanted_queue.extend(queue.remove(at));
            }
        }
        let is_its_replay =
            |transfer: &mut Transfer| transfer.doc == doc && !matches!(transfer.payload, Payload::Base { .. });
        if self.transfers[TransferLane::Ordinary as usize].take_if(is_its_replay).is_some() {
            self.wanted_queue.push(doc);
        }
    }

    /// Of all that nobody has open, a document that was open when it fell behind is the likeliest to be opened again.
    pub fn demote(&mut self, doc: DocId) {
        self.wanted_queue.extract_if(.., |queued| *queued == doc).for_each(|doc| self.queue.push_front(doc));
    }
}

/// A parent never says which documents it wants. So towards the root the busiest go first, as most people have those open.
fn heat(doc: DocId, turn: &FeedContext) -> u32 {
    let docs = &turn.cx.docs;
    let text = wanted_as(docs, doc);
    match is_hidden(docs.identity(text)) {
        true => u32::MAX,
        false if turn.upward => docs.demand.heat(text),
        false => 0,
    }
}

#[test]
fn the_ordinary_queue_moves_on_though_its_next_document_is_among_the_wanted_too() {
    let [text, seals] = [DocId(0), DocId(1)];
    let mut feed = Feed::default();
    (feed.queue, feed.wanted_queue) = ([text, seals].into(), vec![text]);
    assert_eq!([(); 2].map(|()| feed.take_ordinary(0, Some(seals))), [Some(seals), Some(text)]);
    assert!(feed.queue.is_empty() && feed.wanted_queue == [text]);
}
