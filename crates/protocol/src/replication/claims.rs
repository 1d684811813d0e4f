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
use crate::ledger::Ledger;
use crate::network::LinkId;
use driftline_text::Version;
use std::sync::Arc;

/// A neighbour that is further behind than so many claims gets a new subscription.
const MAX_SUSPECT: usize = 8;

/// The claims that one reading of the ledger has brought.
pub enum NewClaims {
    /// They name no change that this peer held. Each comes with where it stands.
    OfOthers(Vec<(Index, Arc<Version>)>),
    /// They do, or they may change what any feed means, as a revocation, a write-off or a renumbering does.
    Barrier,
}

impl NewClaims {
    /// Those `after` that place, if any. `have` is from before anything was withdrawn for them.
    pub fn of(ledger: &Ledger, after: Index, have: &Version) -> Option<NewClaims> {
        let mut claims = Vec::new();
        for (index, claim) in ledger.claims_after(after) {
            let is_plain = !claim.ids.is_empty() && claim.renumbered.is_empty();
            if !is_plain || claim.ids.overlaps(have) || claims.len() == MAX_SUSPECT {
                return Some(NewClaims::Barrier);
            }
            claims.push((index, Arc::new(claim.ids)));
        }
        (ledger.newest_claim() != after).then_some(NewClaims::OfOthers(claims))
    }
}

/// The link that the claims were `told_by` had withdrawn its own by then, so what it sends is still good. A catch-up that began
/// afresh at every claim might never end.
pub fn read(link: &mut Link, claims: &NewClaims, told_by: Option<LinkId>) {
    link.feed.iter_mut().for_each(Feed::reread);
    link.claims.is_untold = true;
    match claims {
        NewClaims::OfOthers(_) if told_by == Some(link.id()) => {}
        NewClaims::OfOthers(claims) if link.claims.suspect.len() < MAX_SUSPECT => {
            link.claims.suspect.extend_from_slice(claims)
        }
        NewClaims::OfOthers(_) => link.intake.reset(),
        NewClaims::Barrier => {
            link.custody.forget();
            if told_by != Some(link.id()) {
                link.intake.reset();
            }
        }
    }
    if link.intake.stage == Stage::Unsubscribed {
        link.claims.suspect.clear();
    }
}

/// Says that this peer has read the claims, once the neighbour has too, and nothing from before can arrive after that word.
pub fn tell_read(link: &mut Link, cx: &mut LinkContext) {
    let read = cx.docs.progress.read();
    if link.claims.is_untold && link.their_read >= Some(read) && !link.batcher.has_any_in_transit() {
        link.claims.is_untold = false;
        if link.feed.is_some() {
            link.send(&Message::HasRead(read), cx);
        }
    }
}
