//! Who holds an edit, as far as this peer knows: how far its own have got, and of whose it may have the last copy.
//!
//! Only a peer that holds every folder counts as a copy. One with fewer may have dropped even what it wrote itself.

use super::Peer;
use crate::api::Reach;
use crate::first::First;
use crate::identity::PeerId;
use crate::ledger::{Ledger, Standing, is_cut_beyond_both};
use driftline_text::{Span, Version};
use std::cell::LazyCell;
use std::collections::BTreeSet;

/// Never more than this peer knows for sure.
pub(super) fn reach(peer: &Peer, ids: Span) -> Reach {
    reach_unless(peer, ids, |ids| peer.replica.documents.stranded.touches(ids))
}

fn reach_unless(peer: &Peer, ids: Span, is_stranded: impl Fn(Span) -> bool) -> Reach {
    let ids = peer.replica.documents.renumberings.current(First(ids));
    let site = &peer.config.profile.site;
    let Some(ledger) = peer.council.ledger().filter(|_| !is_stranded(ids)) else {
        return Reach::ThisPeer;
    };
    // Until a move is agreed, this peer's own row and seat count for the site that it has left. And one that is
    // retired or revoked is not told where the others are.
    let knows_sites = || peer.me().is_none_or(|me| me.profile.site == *site && !me.standing.is_final());
    // One whose folders are still arriving names ids that it has yet to get.
    let holds_all = |id: Option<PeerId>| id.and_then(|id| ledger.roster().get(id)).is_some_and(|it| it.holds_all());
    let is_delivered = || {
        peer.links.iter().any(|link| !link.local && link.has_delivered(ids) && holds_all(link.neighbour))
            || peer.post.has_receipt_for(ids, ledger, site) && knows_sites()
    };
    let has_left = || ledger.is_cut_beyond(site) || peer.departures.cover(ids, ledger, site);
    if !peer.filling.is_empty() && why_unkept(peer) == Some(SoleCopy::KeepersFilling) && !is_delivered() {
        Reach::ThisPeer
    } else if peer.is_alone()
        || (ledger.all_acknowledged_stable()
            && ledger.stable().cut.covers(ids)
            && has_copies(ledger, peer.replica.documents.me(), site))
    {
        Reach::Everyone
    } else if (ledger.newest().cut.covers(ids) && has_left() && knows_sites()) || is_delivered() {
        Reach::AnotherSite
    } else {
        Reach::ThisPeer
    }
}

/// The peers of whose edits this disk may have the last copy. They are absent or retired, or may have dropped the folder.
pub(super) fn carries_for(peer: &Peer) -> Vec<PeerId> {
    let (documents, contact) = (&peer.replica.documents, peer.network.contact());
    let Some(ledger) = peer.council.ledger() else { return Vec::new() };
    // A guest is in no roster, and carries edits all the same.
    let (me, is_shut_out) = (peer.replica.documents.me(), peer.situation().is_out_for_good());
    let others = || ledger.roster().iter().filter(|it| Some(it.id) != me);
    let keepers =
        Vec::from_iter(others().filter(|it| it.is_member() && it.holds_all() && !peer.filling.contains(it.id)));
    let is_partial = |id| ledger.roster().get(id).is_some_and(|it| !it.holds_all());
    let is_by_itself = me.is_some()
        && contact.iter().all(|other| Some(other) == me || is_partial(other) || peer.filling.contains(other));
    let is_a_keeper = peer.me().is_some_and(|me| me.is_member()) && documents.holding.has_all();
    // To ask each document about each span would take minutes after a long voyage.
    let stranded =
        LazyCell::new(|| Version::from(Vec::from_iter(documents.stranded.iter().flat_map(|it| it.ids.spans()))));
    let may_be_last = |ids: &Span| {
        let author = ledger.roster().get(PeerId::author_of(ids.start.stream));
        let Some(author) = author.filter(|it| Some(it.id) != me && it.standing != Standing::Revoked) else {
            return false;
        };
        let (is_stable, is_cut) = (ledger.stable().cut.covers(*ids), ledger.newest().cut.covers(*ids));
        let is_retired = author.standing == Standing::Retired;
        let is_kept = || keepers.iter().any(|it| is_stable || ledger.row(it.id) >= ledger.news());
        let is_filling = peer.filling.contains(author.id);
        if is_a_keeper && is_by_itself && is_cut && (is_retired || is_filling || !author.holds_all()) && !is_kept() {
            return true;
        }
        if !is_retired && !is_filling && contact.contains(author.id) {
            return false;
        }
        // Every member has them. But the author's site may have removed or expelled all who were elsewhere.
        if is_stable {
            // A peer that is shut out is not told where the others are.
            let is_out = |it: Standing| it == Standing::Removed || it.is_final() && !is_shut_out;
            return is_by_itself
                && keepers.iter().all(|it| it.profile.site == author.profile.site)
                && others().any(|it| is_out(it.standing) && it.profile.site != author.profile.site);
        }
        // The council may sit at this site, so its newest cut does not show that a shipmate's edits have left.
        if author.profile.site == peer.config.profile.site && !is_shut_out {
            return reach_unless(peer, *ids, |ids| stranded.touches(ids)) == Reach::ThisPeer;
        }
        // Nor need any other disk have them but those at the author's site, which may all have gone with it.
        !is_cut || is_by_itself && !is_cut_beyond_both(ledger, &author.profile.site, me.unwrap_or(author.id))
    };
    // Of all an author's stable edits the answer is the same, and it is no unless this peer is by itself and the
    // keepers share one site. An old fleet has millions of those streams.
    let may_be_last_of_old = is_by_itself && keepers.iter().all(|it| it.profile.site == keepers[0].profile.site);
    let (have, stable, mut asked) = (documents.have(), &ledger.stable().cut, BTreeSet::new());
    let old = have.spans().take_while(|_| may_be_last_of_old);
    let old = old.filter(|&ids| {
        !asked.contains(&ids.start.stream.author()) && stable.covers(ids) && asked.insert(ids.start.stream.author())
    });
    let held = have.spans_not_in(stable).chain(old).chain(documents.stranded.iter().flat_map(|it| it.ids.spans()));
    let authors = held.filter(may_be_last).map(|ids| PeerId::author_of(ids.start.stream));
    BTreeSet::from_iter(authors).into_iter().collect()
}

/// Why no other disk can be counted on for the edits made here, whatever the members have acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SoleCopy {
    /// The peers that would keep one have all been removed. They may have what was written before that.
    KeepersRemoved,
    /// Those that are members are still filling an empty or old disk.
    KeepersFilling,
}

/// The keepers are the peers that hold every folder, and are at another site if the fleet has one.
pub(super) fn why_unkept(peer: &Peer) -> Option<SoleCopy> {
    let (ledger, me) = peer.council.ledger().zip(peer.me().filter(|me| me.is_member()))?;
    let others = || ledger.roster().iter().filter(|it| it.id != me.id && !it.standing.is_final());
    let is_one_site = others().all(|it| it.profile.site == me.profile.site);
    let keepers = || others().filter(|it| it.holds_all() && (is_one_site || it.profile.site != me.profile.site));
    let members = || keepers().filter(|it| it.is_member());
    match members().next() {
        None => keepers().next().map(|_| SoleCopy::KeepersRemoved),
        Some(_) => members().all(|it| peer.filling.contains(it.id)).then_some(SoleCopy::KeepersFilling),
    }
}

/// Whether "every member that holds its folder" is sure to be more than this peer, and more than its site if there are others.
fn has_copies(ledger: &Ledger, me: Option<PeerId>, site: &str) -> bool {
    let others = || ledger.roster().members().filter(|it| Some(it.id) != me);
    let is_one_site = others().all(|it| it.profile.site == site);
    others().next().is_none() || others().any(|it| it.holds_all() && (is_one_site || it.profile.site != site))
}
