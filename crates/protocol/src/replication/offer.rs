//! What a link does with a new change: it goes live, or is deferred. One that the link has no room for is not queued. Its
//! document becomes owed instead.

use super::batcher::{Batcher, Medium};
use super::context::LinkContext;
use super::feed::Feed;
use super::link::Link;
use super::outgoing::Outgoing;
use super::passed::Passed;
use super::patience::{Price, Reader};
use super::stretch::Stretch;
use crate::codec::Predictions;
use crate::network::{Channel, Network, is_metered_link, is_strained};
use driftline_text::Span;

/// Unpacked, with room for a few sentences. Towards the root, nobody says what is open, and such a change is taken to be
/// typing that someone is waiting for.
const TYPED_BYTES: u64 = 1024;
/// On strained links, a large change goes live only while less than so many seconds' worth is unacknowledged.
const STRAINED_CAPACITIES: usize = 4;

/// Some of the stretches of a run: a bit for each, the first lowest.
pub type Picks = u128;

#[derive(PartialEq)]
enum Route {
    Live,
    Deferred,
    Owed,
}

/// The link codes by itself the stretches that it `serves`.
pub fn offer_all(link: &mut Link, run: &[Stretch], mut serves: Picks, passed: &Passed, cx: &mut LinkContext) {
    let Some(feed) = &mut link.feed else { return };
    passed.review(feed);
    let terms = (feed.announced && link.may_feed(cx), price(&link.batcher, cx.network));
    while serves != 0 {
        offer(link, &run[serves.trailing_zeros() as usize], terms, passed, cx);
        serves &= serves - 1;
    }
}

fn offer(link: &mut Link, stretch: &Stretch, (may_feed, price): (bool, Price), passed: &Passed, cx: &mut LinkContext) {
    let (changes, doc) = (stretch.changes, stretch.changes[0].doc);
    if let Some(feed) = link.feed.as_ref().filter(|feed| feed.owed.contains_key(&doc)) {
        return debug_assert!(!feed.follows, "it would count these changes as sent");
    }
    let is_wanted = link.wanted.contains(&changes[0].wanted_as(&cx.docs));
    let must_wait = |feed: &Feed| is_wanted && feed.awaits_its_turn(changes[0].wanted_as(&cx.docs));
    let may_feed = may_feed && !link.feed.as_ref().is_some_and(must_wait);
    // A link that carries every folder has a better remedy, which is to share its coder.
    let is_rationed = !is_wanted && link.is_rationed() && link.overlap().is_some_and(|it| it.they_lack_ours);
    for (at, change) in changes.iter().enumerate() {
        let is_due = link.feed.as_ref().is_some_and(|feed| feed.lacks(doc, change.span));
        link.echo_debt.note(change, !is_due, &link.batcher);
        if !is_due {
            continue;
        }
        let route = if may_feed { route(link, change, (is_wanted, is_rationed), cx) } else { Route::Owed };
        let feed = link.feed.as_mut().expect("a change is due");
        let are_all_due = || changes[1..].iter().all(|it| feed.lacks(doc, it.span));
        match route {
            Route::Owed => {
                feed.owe(doc, cx.docs.shown(doc), is_wanted);
                return passed.leave(feed, stretch.earlier.iter().chain(&changes[..at]));
            }
            // Its document is in transit from here on, so the others would be deferred too.
            Route::Deferred if at == 0 && stretch.is_worth_sharing() && are_all_due() => {
                changes.iter().for_each(|it| feed.note_sent(it.span));
                changes[1..].iter().for_each(|it| link.echo_debt.note(it, false, &link.batcher));
                cx.docs.counts().add("change deferred", changes.len() as u64);
                return link.batcher.low_priority.defer_all(changes, stretch.shared(), &cx.docs);
            }
            Route::Deferred => {
                feed.note_sent(change.span);
                cx.docs.counts().bump("change deferred");
                link.batcher.low_priority.defer(change, &cx.docs);
            }
            Route::Live => {
                feed.note_sent(change.span);
                cx.news_bytes = cx.news_bytes.saturating_sub(if is_rationed { change.coded_bytes() } else { 0 });
                link.batcher.push_news(change, None, (reader(link.upward, is_wanted), price), cx);
                link.batcher.send_if_full(cx.now, cx.network);
            }
        }
    }
}

fn route(link: &Link, change: &Outgoing, (is_wanted, is_rationed): (bool, bool), cx: &LinkContext) -> Route {
    let is_in_transit = link.batcher.low_priority.is_in_transit(change.doc);
    let defers = link.batcher.is_huge(change, cx.network)
        || (is_rationed && cx.news_bytes == 0)
        || (!is_wanted && (is_in_transit || may_defer(link, change, cx.network)));
    let has_room = if defers {
        link.batcher.has_room_in_low_priority(cx.network)
    } else if is_in_transit {
        // Were it to follow its document's bulk, so would the next, for as long as anyone types.
        false
    } else if link.batcher.is_large(change) && is_strained(cx.network) {
        // Pastes would keep the live channel full for minutes, and starve the owed documents, the council and the tree's news.
        let unheard = cx.network.undelivered(link.id(), Channel::Live);
        ((unheard.end - unheard.start) as usize) < STRAINED_CAPACITIES * link.batcher.live_capacity(cx.network)
            && link.feed.as_ref().is_some_and(|feed| !feed.owes_a_wanted_document())
    } else if link.batcher.is_large(change) {
        !cx.network.is_congested(link.id())
    } else {
        let (batched, full) = (link.batcher.batch_bytes(), link.batcher.full_batch());
        batched < full || batched < link.batcher.live_capacity(cx.network) + if is_wanted { full } else { 0 }
    };
    match (has_room, defers) {
        (false, _) => Route::Owed,
        (true, true) => Route::Deferred,
        (true, false) => Route::Live,
    }
}

/// Whether a change that is not wanted should let others pass.
fn may_defer(link: &Link, change: &Outgoing, network: &Network) -> bool {
    let may_wait = !link.local && (!link.upward || change.unpacked_bytes > TYPED_BYTES);
    // All that follows a deferred paste is deferred too, which would take every link out of step at once.
    let keeps_step = || {
        link.batcher.is_large(change)
            && link.batcher.encoder().is_shared()
            && link.batcher.keeps_up_with(change.coded_bytes(), network)
            && link.batcher.has_room(Channel::Live, network)
    };
    may_wait
        && (link.batcher.is_deferring(change) && !keeps_step() || link.feed.as_ref().is_some_and(Feed::has_backlog))
}

/// Whether the link could take so many `bytes` of changes [in step](super::fanout) with other links, whatever they are.
pub fn can_keep_step(link: &Link, bytes: usize, cx: &LinkContext) -> bool {
    let is_all_live =
        |feed: &Feed| feed.announced && feed.overlap.served.is_all() && feed.owed.is_empty() && !feed.has_backlog();
    !link.local
        && !link.upward
        && link.feed.as_ref().is_some_and(is_all_live)
        && link.echo_debt.is_under(cx.docs.thresholds().batch_bytes, &link.batcher)
        && link.may_feed(cx)
        && link.batcher.keeps_up_with(bytes, cx.network)
        && !is_metered_link(cx.network, link.id())
}

/// Sends changes that have been predicted for this link.
pub fn keep_step(
    link: &mut Link,
    changes: &[Outgoing],
    predictions: &Predictions,
    passed: &Passed,
    cx: &mut LinkContext,
) {
    let (feed, price) = (link.feed.as_mut().expect("it can keep step"), price(&link.batcher, cx.network));
    passed.review(feed);
    let mut predictions = predictions.iter();
    for stretch in changes.chunk_by(|one, next| one.span.end() == next.span.start) {
        let len = stretch.iter().map(|change| change.span.len).sum();
        let is_all_new = feed.note_if_all_new(Span { len, ..stretch[0].span });
        for (change, prediction) in stretch.iter().zip(&mut predictions) {
            let is_due = is_all_new || feed.lacks(change.doc, change.span);
            link.echo_debt.note(change, !is_due, &link.batcher);
            if !is_due {
                link.batcher.push_echo(prediction, cx);
                continue;
            }
            if !is_all_new {
                feed.note_sent(change.span);
            }
            let reader = reader(link.upward, link.wanted.contains(&change.wanted_as(&cx.docs)));
            link.batcher.push_news(change, Some(prediction), (reader, price), cx);
        }
    }
    link.batcher.send_if_full(cx.now, cx.network);
}

/// What this link's bytes cost.
fn price(batcher: &Batcher, network: &Network) -> Price {
    match batcher.medium {
        _ if network.is_metered_leaf(batcher.link) => Price::Money,
        Medium::Thin => Price::Room,
        Medium::Local | Medium::Fast => Price::Nothing,
    }
}

fn reader(upward: bool, is_wanted: bool) -> Reader {
    match (upward, is_wanted) {
        (true, _) => Reader::Above,
        (false, true) => Reader::Below,
        (false, false) => Reader::Nobody,
    }
}
