//! Catching up through several neighbours at once: the parent, and the [suppliers](crate::network::suppliers).
//!
//! The peer that is behind gives each link a **stripe** of the documents, which passes both ways on that link alone. So each
//! document still travels on a tree. All the others stay *owed* on that link, and only get no turn. So neither end is told
//! that it holds a checkpoint, or that a document is fresh, on the strength of another link.
//!
//! When the stripes have been paid, or any link fails, the supply links end. The peer and its parent then subscribe again, and
//! send each other whatever is still lacking.

use super::context::LinkContext;
use super::hear::{hear_wanted, set_stripe};
use super::link::Link;
use super::message::Message;
use super::stripe::{MOST_NAMED, Stripe};
use super::trust::Trust;
use crate::change::Index;
use crate::documents::Documents;
use crate::naming::is_hidden;
use crate::network::{Channel, LinkId, end_supply_link, found_suppliers, seek_suppliers};
use crate::time::Time;
use std::cmp::Reverse;
use std::collections::BTreeMap;

fn give_stripe(link: &mut Link, stripe: Option<Stripe>, cx: &mut LinkContext) {
    link.send(&Message::Stripe(stripe.clone()), cx);
    set_stripe(link, stripe, &mut cx.docs).expect("it was made here");
}

/// Says once that this end's part of the stripe has arrived.
pub(super) fn tell_if_stripe_is_paid(link: &mut Link, cx: &mut LinkContext) {
    let Some((striped, feed)) = link.striped.as_mut().filter(|it| !it.has_paid).zip(link.feed.as_ref()) else {
        return;
    };
    let is_sent = feed.announced && !feed.left_to_others.is_empty() && !feed.has_backlog();
    if is_sent && !link.batcher.has_any_in_transit() && cx.network.room(link.batcher.link, Channel::Live) > 0 {
        striped.has_paid = true;
        link.send(&Message::StripePaid, cx);
    }
}

/// How far the peer that is behind has come.
#[derive(Default)]
pub enum Striping {
    #[default]
    Off,
    Seeking,
    On {
        /// The parent's first.
        links: Vec<LinkId>,
        /// To the root, for this site's own edits. Those go by the stripes too.
        shortcuts: Vec<LinkId>,
        since: Time,
        /// Once one stripe is paid, the others get as long again. So a slow supplier holds nothing up for long.
        ends_at: Time,
    },
}

impl Striping {
    /// Returns when to call again, if nothing happens before.
    pub fn review(&mut self, all: &mut [Link], cx: &mut LinkContext) -> Time {
        let parent = all.iter().find(|link| link.upward).filter(|link| is_worth_helping(link, cx)).map(Link::id);
        match self {
            Striping::Off if parent.is_some() && seek_suppliers(cx.network, cx.now) => *self = Striping::Seeking,
            Striping::Off => {}
            Striping::Seeking => {
                let Some((suppliers, shortcuts)) = found_suppliers(cx.network) else { return Time::NEVER };
                *self = match parent.filter(|_| !suppliers.is_empty()) {
                    Some(parent) => Striping::begin([vec![parent], suppliers].concat(), shortcuts, all, cx),
                    None => {
                        suppliers.into_iter().chain(shortcuts).for_each(|id| end_supply_link(cx.network, id));
                        Striping::Off
                    }
                };
            }
            Striping::On { links, shortcuts, since, ends_at } => {
                for link in all.iter().filter(|link| shortcuts.contains(&link.id()) && has_sent_its_debt(link)) {
                    end_supply_link(cx.network, link.id());
                }
                let working = || all.iter().filter(|link| links.contains(&link.id()) && link.is_heard(cx.network));
                let paid = working().filter(|link| link.striped.as_ref().is_some_and(|it| it.is_paid)).count();
                if paid > 0 {
                    *ends_at = (*ends_at).min(cx.now + (cx.now - *since));
                }
                if cx.now < *ends_at && paid < links.len() && working().count() == links.len() && is_plain(&cx.docs) {
                    return *ends_at;
                }
                cx.docs.counts().bump(if paid == links.len() { "stripes paid" } else { "stripes given up" });
                links[1..].iter().chain(&*shortcuts).for_each(|&id| end_supply_link(cx.network, id));
                all.iter_mut().filter(|link| link.id() == links[0]).for_each(|parent| give_stripe(parent, None, cx));
                *self = Striping::Off;
            }
        }
        Time::NEVER
    }

    fn begin(links: Vec<LinkId>, shortcuts: Vec<LinkId>, all: &mut [Link], cx: &mut LinkContext) -> Striping {
        let (docs, count) = (&cx.docs, links.len() as u8);
        let mut wanted = Vec::from_iter(docs.demand.wanted().filter(|&doc| !is_hidden(docs.identity(doc))));
        wanted.sort_by_key(|&doc| Reverse(docs.demand.heat(doc)));
        // The busiest goes to a supplier, since the parent may have other children.
        let numbers = (0..count).rev().chain(0..count).cycle();
        let names = wanted.iter().take(MOST_NAMED).map(|&doc| docs.identity(doc).to_string());
        let named = BTreeMap::from_iter(names.zip(numbers));
        for link in all {
            if let Some(number) = links.iter().position(|&id| id == link.id()) {
                give_stripe(link, Some(Stripe { number: number as u8, count, named: named.clone() }), cx);
            } else if shortcuts.contains(&link.id()) {
                // Only the end that has a stripe subscribes.
                link.send(&Message::Stripe(Some(Stripe { number: 0, count: 1, named: BTreeMap::new() })), cx);
                named.keys().for_each(|name| _ = hear_wanted(link, name, &mut cx.docs));
                cx.docs.counts().bump("own edits sent straight to the root");
            }
        }
        cx.docs.counts().bump("documents striped");
        Striping::On { links, shortcuts, since: cx.now, ends_at: Time::NEVER }
    }
}

/// From then on it would only carry what the other end has from the tree.
fn has_sent_its_debt(link: &Link) -> bool {
    link.feed.as_ref().is_some_and(|feed| feed.announced && !feed.has_backlog())
        && link.batcher.low_priority.bytes() == 0
}

fn is_worth_helping(parent: &Link, cx: &LinkContext) -> bool {
    !parent.local
        && parent.trust == Trust::Member
        && parent.freshness(cx.network).is_some_and(|it| it.is_being_paid())
        && is_plain(&cx.docs)
}

/// A newcomer, a repair and a removed peer's return all go by what the parent says of every document.
fn is_plain(documents: &Documents) -> bool {
    documents.progress.held().index > Index(0)
        && !documents.catalog.has_damage()
        && documents.stranded.iter().next().is_none()
}
