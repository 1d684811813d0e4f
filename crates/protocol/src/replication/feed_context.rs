//! What a feed is lent while it sends.

use super::batcher::Batcher;
use super::context::LinkContext;
use super::freshness::Freshness;
use super::message::Message;
use crate::change::DocId;
use std::collections::BTreeSet;

pub struct FeedContext<'a, 'b> {
    pub cx: &'a mut LinkContext<'b>,
    pub batcher: &'a mut Batcher,
    pub wanted: &'a BTreeSet<DocId>,
    pub upward: bool,
    /// How far this peer is itself behind its parent.
    pub upstream: Option<&'a Freshness>,
}

impl FeedContext<'_, '_> {
    /// Whether the neighbour has said that it wants this document. A parent never does.
    pub fn is_asked_for(&self, doc: DocId) -> bool {
        !self.upward && self.wanted.contains(&doc)
    }

    pub fn send(&mut self, message: &Message) {
        self.batcher.send(self.cx.now, self.cx.network, message);
    }
}
