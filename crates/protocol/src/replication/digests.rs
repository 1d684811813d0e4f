//! A link's part in the comparing of documents, which `peer` does.

use super::context::LinkContext;
use super::link::Link;
use super::message::Message;
use super::trust::Trust;
use crate::documents::Digest;
use crate::identity::PeerId;
use crate::network::Network;

/// The neighbour, if both ends are members and the link works.
pub fn fellow_member(link: &Link, network: &Network) -> Option<PeerId> {
    link.neighbour.filter(|_| link.trust == Trust::Member && network.is_alive(link.id()))
}

/// They go live, whatever the feed is doing.
pub fn tell_digests(link: &mut Link, mut digests: Vec<Digest>, cx: &mut LinkContext) {
    digests.retain(|digest| link.overlap().is_none_or(|it| it.served.covers(&digest.doc)));
    if !digests.is_empty() {
        link.batcher.send_unhurried(cx.now, cx.network, &Message::Digests(digests));
    }
}
