//! Who holds an edit, as far as this peer knows: how far its own have got, and of whose it may have the last copy.
//!
//! Only a peer that holds every folder counts as a copy. One with fewer may have dropped even what it wrote itself.

use super::Inspector;
use crate::api::Reach;
use crate::first::First;
use crate::identity::PeerId;
use crate::ledger::{Ledger, Standing, is_cut_beyond_both};
use driftline_text::Span;
use std::collections::BTreeSet;

impl Inspector<'_> {
    /// Never more than this peer knows for sure.
    pub fn reach(&self, ids: Span) -> Reach {
        let ids = self.0.replica.documents.renumberings.current(First(ids));
        let (peer, site) = (&*self.0, &self.0.config.profile.site);
        let Some(ledger) = self.ledger().filter(|_| !peer.replica.documents.stranded.touches(ids)) else {
            return Reach::ThisPeer;
        };
        // Until a move is agreed, this peer's own row and seat count for the site that it has left. And one that is
        // retired or revoked is not told where the others are.
        let knows_sites = || peer.me().is_none_or(|me| me.profile.site == *site && !me.standing.is_final());
        // One whose folders are still arriving names ids that it has yet to get.
        let holds_all = |id: Option<PeerId>| id.and_then(|id| ledger.roster().get(id)).is_some_and(|it| it.holds_all());
        if peer.is_alone()
            || (ledger.all_acknowledged_stable()
                && ledger.stable().cut.covers(ids)
                && has_copies(ledger, self.me(), site))
        {
            Reach::Everyone
        } else if (ledger.newest().cut.covers(ids) && ledger.is_cut_beyond(site) && knows_sites())
            || peer.links.iter().any(|link| !link.local && link.has_delivered(ids) && holds_all(link.neighbour))
        {
            Reach::AnotherSite
        } else {
            Reach::ThisPeer
        }
    }

    /// The peers of whose edits this disk may have the last copy. They are absent or retired, or may have dropped the folder.
    pub fn carries_for(&self) -> Vec<PeerId> {
        let (peer, documents, contact) = (&*self.0, &self.0.replica.documents, self.0.network.contact());
        let Some(ledger) = self.ledger() else { return Vec::new() };
        // A guest is in no roster, and carries edits all the same.
        let (me, is_shut_out) = (self.me(), peer.situation().is_out_for_good());
        let others = || ledger.roster().iter().filter(|it| Some(it.id) != me);
        let keepers = Vec::from_iter(others().filter(|it| it.is_member() && it.holds_all()));
        let is_partial = |id| ledger.roster().get(id).is_some_and(|it| !it.holds_all());
        let is_by_itself = me.is_some() && contact.iter().all(|other| Some(other) == me || is_partial(other));
        let is_a_keeper = peer.me().is_some_and(|me| me.is_member()) && documents.holding.has_all();
        let may_be_last = |ids: &Span| {
            let author = ledger.roster().get(PeerId::author_of(ids.start.stream));
            let Some(author) = author.filter(|it| Some(it.id) != me && it.standing != Standing::Revoked) else {
                return false;
            };
            let (is_stable, is_cut) = (ledger.stable().cut.covers(*ids), ledger.newest().cut.covers(*ids));
            let is_retired = author.standing == Standing::Retired;
            let is_kept = || keepers.iter().any(|it| is_stable || ledger.row(it.id) >= ledger.news());
            if is_a_keeper && is_by_itself && is_cut && (is_retired || !author.holds_all()) && !is_kept() {
                return true;
            }
            if !is_retired && contact.contains(author.id) {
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
                return self.reach(*ids) == Reach::ThisPeer;
            }
            // Nor need any other disk have them but those at the author's site, which may all have gone with it.
            !is_cut || is_by_itself && !is_cut_beyond_both(ledger, &author.profile.site, me.unwrap_or(author.id))
        };
        // Of all an author's stable edits the answer is the same, and it is no unless this peer is by itself.
        let (have, stable, mut asked) = (documents.have(), &ledger.stable().cut, BTreeSet::new());
        let old = have.spans().take_while(|_| is_by_itself);
        let old = old.filter(|&ids| {
            !asked.contains(&ids.start.stream.author()) && stable.covers(ids) && asked.insert(ids.start.stream.author())
        });
        let held = have.spans_not_in(stable).chain(old).chain(documents.stranded.iter().flat_map(|it| it.ids.spans()));
        let authors = held.filter(may_be_last).map(|ids| PeerId::author_of(ids.start.stream));
        BTreeSet::from_iter(authors).into_iter().collect()
    }
}

/// Whether "every member that holds its folder" is sure to be more than this peer, and more than its site if there are others.
pub(super) fn has_copies(ledger: &Ledger, me: Option<PeerId>, site: &str) -> bool {
    let others = || ledger.roster().members().filter(|it| Some(it.id) != me);
    let is_one_site = others().all(|it| it.profile.site == site);
    others().next().is_none() || others().any(|it| it.holds_all() && (is_one_site || it.profile.site != site))
}
