//! Changes made here, which must be on this disk before they are on a link. They wait by themselves, so that a typist's
//! syncs hold up none of the edits that the peer passes on.
//!
//! Only others' changes overtake them, and none of those can depend on one that has not left. Any other promise, a change to
//! the ledger, or a link's reading of their document [holds the packets](Syncs::hold_packets) instead. Then the links are given
//! these changes before any later event.

use super::replica::Replica;
use crate::env::{DocEvent, Env};
use crate::network::Network;
use crate::replication::{LinkContext, Replication};
use crate::store::{Mark, Syncs};
use driftline_rules::Rule;
use std::collections::VecDeque;

/// Room for more than these is given back once a burst is over.
const USUAL_WAITING: usize = 16;

#[derive(Default)]
pub(super) struct OwnChanges {
    /// In the order that they were made, each with the end of its writes.
    waiting: VecDeque<(Mark, DocEvent)>,
    /// What packets waited for when the making of changes began. None once the links have been told of anything since.
    earlier: Option<Mark>,
}

impl OwnChanges {
    /// Call it before changes are made, when no event waits to be spread.
    pub fn begin(&mut self, syncs: &Syncs) {
        self.earlier = Some(syncs.packets_wait_for());
    }

    /// Takes the changes that were made since [`OwnChanges::begin`], and has packets wait only for earlier promises. It
    /// does nothing if anything else has happened.
    pub fn take_new(&mut self, env: &mut Env, replica: &mut Replica) {
        replica.reports.listen(env, &replica.documents);
        // An old copy goes to shipmates without any event.
        if let Some(earlier) = self.earlier.take()
            && env.effects.has_only_changes()
            && replica.documents.stranded.is_empty()
            && Rule::PromiseBeforePacket.holds()
        {
            let mut events = env.effects.take_events();
            let docs = events.iter().filter_map(|it| if let DocEvent::Change(doc, _) = it { Some(*doc) } else { None });
            env.store.syncs.let_packets_pass(earlier, docs);
            events.iter().for_each(|event| replica.seals.note(&replica.documents, env.now, event));
            self.waiting.extend(events.drain(..).map(|event| (env.store.syncs.promised(), event)));
            env.effects.reuse(events);
        }
    }

    /// Whether [`OwnChanges::offer_due`] has any to offer.
    pub fn are_due(&self, syncs: &Syncs) -> bool {
        self.waiting.front().is_some_and(|(mark, _)| *mark <= syncs.durable().max(syncs.packets_wait_for()))
    }

    /// Gives the links those that are durable, or that no packet can take away before they are.
    pub fn offer_due(&mut self, env: &mut Env, replica: &mut Replica, links: &mut Replication, network: &mut Network) {
        self.earlier = None;
        while self.are_due(&env.store.syncs)
            && let Some((_, event)) = self.waiting.pop_front()
        {
            let mut cx = LinkContext::new(replica.access(env), network);
            links.pass_on(std::slice::from_ref(&event), &mut cx);
            if self.waiting.is_empty() {
                self.waiting.shrink_to(USUAL_WAITING);
            }
        }
    }
}
