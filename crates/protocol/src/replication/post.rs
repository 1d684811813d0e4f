//! What shipmates tell each other so that any of them can do the site's post: the folders that they need, their
//! [bulletins](Bulletin), and their part in a [`RollCall`].

use super::context::LinkContext;
use super::link::Link;
use super::links::Replication;
use super::message::{FolderMessage, Message};
use super::parcels::{Bulletin, Edition, RollCall};
use crate::network::{LinkId, Network};
use crate::selection::Selection;
use crate::store::encode;

/// Only a neighbour that has subscribed is sure to be listening.
fn is_to_a_shipmate(link: &Link, network: &Network) -> bool {
    link.local && link.trust.takes_documents() && link.feed.is_some() && network.is_alive(link.id())
}

/// What the shipmates need, but for those behind one link. One that has chosen every folder says nothing.
fn needs_behind(links: &Replication, left_out: Option<LinkId>, network: &Network) -> impl Iterator<Item = Selection> {
    let needs = |link: &Link| {
        link.post.their_needs.clone().or_else(|| link.overlap().map(|it| it.theirs.clone()).filter(Selection::is_all))
    };
    links.iter().filter(move |it| Some(it.id()) != left_out && is_to_a_shipmate(it, network)).filter_map(needs)
}

/// The folders of all the shipmates that are running beside this peer.
pub fn needs_of_shipmates(links: &Replication, network: &Network) -> Option<Selection> {
    needs_behind(links, None, network).reduce(|all, more| all.union(&more))
}

/// `own` is None if this peer has chosen every folder.
pub fn tell_needs(links: &mut Replication, own: Option<&Selection>, cx: &mut LinkContext) {
    let is_due = |link: &&Link| (own.is_some() || link.post.our_needs.is_some()) && is_to_a_shipmate(link, cx.network);
    for id in Vec::from_iter(links.iter().filter(is_due).map(Link::id)) {
        let own = own.cloned().unwrap_or(Selection::ALL);
        let grounds = Vec::from_iter(needs_behind(links, Some(id), cx.network).chain([own]));
        let link = links.get_mut(id).expect("it was just found");
        let is_same = |old: &[Selection]| {
            old.len() == grounds.len() && old.iter().zip(&grounds).all(|(old, new)| old.is_clone_of(new))
        };
        if link.post.our_needs.as_ref().is_none_or(|(_, old)| !is_same(old)) {
            let needs = grounds[1..].iter().fold(grounds[0].clone(), |all, more| all.union(more));
            if link.post.our_needs.replace((needs.clone(), grounds)).is_none_or(|(old, _)| old != needs) {
                link.send(&Message::Folders(FolderMessage::Needs(needs)), cx);
            }
        }
    }
}

/// This peer's `own`, with that of the shipmates, but for those behind one link.
pub fn roll_call(links: &Replication, own: &RollCall, left_out: Option<LinkId>, network: &Network) -> RollCall {
    let mut all = own.clone();
    let others = links.iter().filter(|it| Some(it.id()) != left_out && is_to_a_shipmate(it, network));
    others.for_each(|link| all.add(&link.post.their_roll_call));
    all
}

pub fn tell_roll_call(links: &mut Replication, own: &RollCall, cx: &mut LinkContext) {
    for id in Vec::from_iter(links.iter().filter(|it| is_to_a_shipmate(it, cx.network)).map(Link::id)) {
        let ours = roll_call(links, own, Some(id), cx.network);
        if let Some(link) = links.get_mut(id).filter(|link| link.post.our_roll_call != ours) {
            link.post.our_roll_call = ours.clone();
            link.send(&Message::RollCall(ours), cx);
        }
    }
}

/// The neighbour has that edition.
pub fn note_edition(link: &mut Link, site: &str, edition: Edition) {
    let known = link.post.editions.entry(site.into()).or_default();
    *known = edition.max(*known);
}

/// Sends the bulletin of that site, which is at this `edition`, to the shipmates that may lack it.
pub fn tell_bulletin(links: &mut Replication, site: &str, edition: Edition, cx: &mut LinkContext) {
    for link in links.iter_mut() {
        if is_to_a_shipmate(link, cx.network) && link.post.editions.get(site).copied().unwrap_or_default() < edition {
            note_edition(link, site, edition);
            let bytes = encode(&Bulletin::load(cx.docs.store(), site));
            link.send(&Message::Bulletin(&bytes), cx);
        }
    }
}
