//! A link's part in folders: what may pass, and the lists from which a folder is joined.
//!
//! A peer ends all its links when its folders change, so each end's selection stays as it is while a link lasts.

use super::context::LinkContext;
use super::link::Link;
use super::message::{FolderMessage, Message};
use super::trust::Trust;
use crate::api::FolderSize;
use crate::change::{DocId, Index};
use crate::ledger::SignedRow;
use crate::network::{Channel, Network, is_side_link};
use crate::selection::Selection;
use driftline_rules::Rule;

/// What a laptop of this site holds and seeks, if it reaches the fleet, or its crew, through this peer.
pub fn needs_of_a_mate<'a>(link: &'a Link, network: &Network) -> Option<&'a Selection> {
    let is_child = !link.upward && network.crew_parent() != Some(link.id()) && network.is_alive(link.id());
    let overlap = link.overlap().filter(|_| link.local && is_child && link.trust.takes_documents())?;
    Some(link.folders.sought.as_ref().unwrap_or(&overlap.theirs))
}

/// Whether the neighbour holds these folders as of that checkpoint or a later one, so that they can be joined from its list.
pub fn can_list(link: &Link, folders: &Selection, held: Index, network: &Network) -> bool {
    let feed = link.feed.as_ref().filter(|_| network.is_alive(link.id()));
    feed.is_some_and(|feed| feed.theirs.held.index >= held && feed.overlap.theirs.includes(folders))
}

/// Whether it leads to a parent at another site that lacks some folders, and has no more of the ledger to bring.
/// Such a peer hosts only those that are yet to be admitted.
pub fn is_under_a_leaf(link: &Link, read: Index) -> bool {
    let feed = link.feed.as_ref().filter(|_| link.upward && !link.local && link.trust == Trust::Member);
    feed.is_some_and(|feed| !feed.overlap.theirs.is_all() && feed.read <= read && link.their_read == Some(read))
}

/// Whether the neighbour holds all of this peer's folders, and has been brought every change that this peer has.
pub fn has_taken_all(link: &Link, network: &Network) -> bool {
    link.freshness(network).is_some()
        && link.is_idle()
        && link.feed.as_ref().is_some_and(|feed| feed.owed.is_empty() && !feed.overlap.they_lack_ours)
        && link.batcher.batch_bytes() == 0
        && network.undelivered(link.id(), Channel::Live).is_empty()
}

/// Whether the neighbour is owed nothing of the folders that both hold.
pub(super) fn has_all_it_can_take(link: &Link) -> bool {
    !link.batcher.has_any_in_transit() && link.feed.as_ref().is_some_and(|feed| feed.announced && feed.owed.is_empty())
}

/// Whether a neighbour that can be heard is yet to be sent this document.
pub fn is_owed(link: &Link, doc: DocId, network: &Network) -> bool {
    link.freshness(network).is_some() && link.feed.as_ref().is_some_and(|feed| feed.owed.contains_key(&doc))
}

/// Whether the neighbour lacks some of this peer's folders, or waits for the base of a document that `matters`.
pub fn cannot_take_all(link: &Link, matters: impl Fn(DocId) -> bool) -> bool {
    link.feed
        .as_ref()
        .is_some_and(|feed| feed.overlap.they_lack_ours || feed.theirs.lost.keys().any(|&doc| matters(doc)))
}

pub(super) fn hear_sought(link: &mut Link, sought: Option<Selection>, held: Index) {
    (link.folders.awaits_list, link.folders.sought) = (sought.as_ref().and(Some(held)), sought);
}

/// Its list came too late for this peer's checkpoint.
pub fn seek_again(link: &mut Link) {
    link.folders.told = None;
}

/// A neighbour that lacks some of this peer's folders says that it owes something for as long as it takes this disk for empty.
/// It cannot fill that, and hears of its first checkpoint only if it lacks that itself. So it needs a new subscription.
pub(super) fn renew_empty_subscription(link: &mut Link, held: Index) {
    if link.folders.subscribed_empty && held > Index(0) && link.overlap().is_some_and(|it| it.they_lack_ours) {
        link.folders.subscribed_empty = false;
        link.start_over();
    }
}

/// Both ends must have read alike.
pub(super) fn tell_folders(link: &mut Link, cx: &mut LinkContext) {
    // Documents pass only one way between a guest and its host.
    let is_announced = link.feed.as_ref().is_some_and(|feed| feed.announced);
    if is_announced && (link.intake.is_fed() || link.trust == Trust::VouchedGuest) {
        tell_list(link, cx);
    }
    if link.intake.is_fed() && (is_announced || link.trust == Trust::VouchingHost) {
        tell_sought(link, cx);
    }
}

fn tell_list(link: &mut Link, cx: &mut LinkContext) {
    let Some(feed) = &link.feed else { return };
    let (holding, progress) = (&cx.docs.holding, &cx.docs.progress);
    let (held, theirs) = (progress.held().index, &feed.overlap.theirs);
    let is_due = |since: &mut Index| {
        let since = feed.theirs.held.index.max(*since);
        (since <= held || !Rule::JoinNoOlder.holds()) && progress.write_offs(since, held).is_empty()
    };
    let sought = link.folders.awaits_list.take_if(is_due).and(link.folders.sought.as_ref());
    let part = sought.map(|it| it.intersection(holding.selection())).filter(|part| !theirs.includes(part));
    if let Some(part) = part.map(|part| part.beyond(theirs)) {
        let documents = cx.docs.list_folders(&part, theirs);
        link.send(&Message::Folders(FolderMessage::List { part, at: held, documents }), cx);
    }
}

fn tell_sought(link: &mut Link, cx: &mut LinkContext) {
    let (holding, held) = (&cx.docs.holding, cx.docs.progress.held().index);
    if holding.sought() != link.folders.told.as_ref().unwrap_or(holding.selection()) {
        let more = link.folders.told.insert(holding.sought().clone()).beyond(holding.selection());
        link.send(&Message::Folders(FolderMessage::Seeks { more, held }), cx);
    }
}

/// A camp that reaches only another camp acknowledges through that one, which passes the rows on as it does its own.
pub fn tell_rows(link: &mut Link, rows: impl FnOnce() -> Vec<SignedRow>, cx: &mut LinkContext) {
    if link.trust == Trust::Member
        && is_side_link(cx.network, link.id())
        && link.feed.is_some()
        && link.is_heard(cx.network)
    {
        let rows = rows();
        let news = Vec::from_iter(rows.iter().filter(|it| !link.rows_told.contains(it)).cloned());
        link.rows_told = rows;
        if !news.is_empty() {
            link.send(&Message::Rows(news), cx);
        }
    }
}

/// Asks a parent, unless its answer is on its way already.
pub fn ask_for_sizes(link: &mut Link, cx: &mut LinkContext) {
    if link.intake.is_fed() && !std::mem::replace(&mut link.folders.was_asked_for_sizes, true) {
        link.send(&Message::Folders(FolderMessage::AskForSizes), cx);
    }
}

pub(super) fn hear_of_sizes(link: &mut Link, is_a_question: bool) {
    if is_a_question { link.folders.awaits_sizes = true } else { link.folders.was_asked_for_sizes = false }
}

/// If the neighbour has asked.
pub fn tell_sizes(link: &mut Link, sizes: &[FolderSize], cx: &mut LinkContext) {
    if std::mem::take(&mut link.folders.awaits_sizes) {
        link.send(&Message::Folders(FolderMessage::Sizes(sizes.to_vec())), cx);
    }
}
