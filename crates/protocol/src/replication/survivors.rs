//! Passing text that the fleet has lost from a reader, which may not type it again, towards a member that may.

use super::context::LinkContext;
use super::digests::fellow_member;
use super::link::Link;
use super::links::Replication;
use super::message::Message;
use crate::identity::PeerId;
use crate::network::Network;

/// The neighbours that hold this document, and whose links have nothing else to carry.
pub fn takers_of(doc: &str, links: &Replication, network: &Network) -> Vec<PeerId> {
    let can_take = |link: &&Link| link.is_idle() && link.overlap().is_none_or(|it| it.served.covers(doc));
    links.iter().filter(can_take).filter_map(|link| fellow_member(link, network)).collect()
}

/// Nothing acknowledges it but the claim that follows in the ledger.
pub fn tell_survivor(links: &mut Replication, to: PeerId, bytes: &[u8], cx: &mut LinkContext) {
    if let Some(link) = links.iter_mut().find(|link| fellow_member(link, cx.network) == Some(to)) {
        link.batcher.send_unhurried(cx.now, cx.network, &Message::Survivor(bytes));
    }
}
