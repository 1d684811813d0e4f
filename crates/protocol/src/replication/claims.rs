//! Going on with a feed when a claim has been read.
//!
//! A claim kills every earlier version of its ids. A peer that held one withdraws it and subscribes again, as after any
//! withdrawal. Most held none, and for them the only danger is one that is still on its way. So until the neighbour says that
//! it has read the claim too, those ids are **suspect**, and it is only the arrival of one that starts the feed over.

use super::context::LinkContext;
use super::feed::Feed;
use super::intake::Stage;
use super::link::Link;
use super::message::Message;
use crate::change::Index;
use crate::ledger::{Claim, Ledger};
use crate::network::LinkId;
use driftline_text::Version;
use std::sync::Arc;

/// A neighbour that is further behind than so many claims gets a new subscription.
const MAX_SUSPECT: usize = 8;

/// The claims that one reading of the ledger has brought.
pub enum NewClaims {
    /// They name no change that this peer held. Each comes with where it stands.
    OfOthers(Vec<(Index, Arc<Version>)>),
    /// They do, or they are too many to look out for.
    OfOurs,
    /// They may change what any feed means, as a revocation, a write-off or a renumbering does.
    Barrier,
}

impl NewClaims {
    /// Those `after` that place, if any. `have` is from before anything was withdrawn for them.
    pub fn of(ledger: &Ledger, after: Index, have: &Version) -> Option<NewClaims> {
        let mut claims = Vec::new();
        for (index, claim) in ledger.claims_after(after) {
            if is_a_barrier(&claim) {
                return Some(NewClaims::Barrier);
            } else if claim.ids.overlaps(have) || claims.len() == MAX_SUSPECT {
                return Some(NewClaims::OfOurs);
            }
            claims.push((index, Arc::new(claim.ids)));
        }
        (ledger.newest_claim() != after).then_some(NewClaims::OfOthers(claims))
    }
}

pub fn is_a_barrier(claim: &Claim) -> bool {
    claim.ids.is_empty() || !claim.renumbered.is_empty()
}

/// Whether the ledger must not overtake what is in transit to a neighbour that has `read` so far. That one goes on with the
/// feed that brings it a barrier, so no change from before may follow.
pub fn hold_up_the_ledger(link: &Link, ledger: &Ledger, read: Index) -> bool {
    link.batcher.has_any_in_transit() && ledger.claims_after(read).any(|(_, claim)| is_a_barrier(&claim))
}

/// The claims have been read, from the link that they were `told_by` if any.
pub fn read(link: &mut Link, claims: &NewClaims, told_by: Option<LinkId>) {
    link.feed.iter_mut().for_each(Feed::reread);
    link.claims.is_untold = true;
    match claims {
        NewClaims::OfOthers(claims) if link.claims.suspect.len() < MAX_SUSPECT => {
            link.claims.suspect.extend_from_slice(claims)
        }
        NewClaims::OfOthers(_) => link.intake.reset(),
        NewClaims::OfOurs | NewClaims::Barrier => {
            link.custody.forget();
            link.claims.retracted_at = link.batcher.low_priority.end();
            if told_by != Some(link.id()) || matches!(claims, NewClaims::OfOurs) {
                link.intake.reset();
            }
        }
    }
    if link.intake.stage == Stage::Unsubscribed {
        link.claims.suspect.clear();
    }
}

/// Says that this peer has read the claims, once the neighbour has too, and nothing withdrawn can arrive after that word.
pub fn tell_read(link: &mut Link, cx: &mut LinkContext) {
    let (read, claims) = (cx.docs.progress.read(), &mut link.claims);
    if claims.is_untold && link.their_read >= Some(read) && link.batcher.low_priority.has_arrived(claims.retracted_at) {
        claims.is_untold = false;
        if link.feed.is_some() {
            link.send(&Message::HasRead(read), cx);
        }
    }
}
