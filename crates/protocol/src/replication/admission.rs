//! What a link may carry by the roster, and what a guest and its host say about changing that.

use super::context::LinkContext;
use super::link::Link;
use super::message::{Message, Wish};
use super::trust::Trust;
use crate::change::Index;
use crate::config::Config;
use crate::identity::PeerId;
use crate::ledger::{Denial, Ledger, Standing, TicketProof};

pub(super) const MOST_SHIPMATES: usize = 4;
/// How many shipmates one request can bring back. They and their sponsor's other motions fit one batch.
pub const MOST_OF_A_CREW: usize = 32;

/// Works out the link's [`Trust`] from the roster, and asks to join if this peer is not in it.
pub fn admit(link: &mut Link, ledger: Option<&Ledger>, config: &Config, cx: &mut LinkContext) {
    let ours = review_trust(link, ledger, config, cx);
    match (ours, config.invitation) {
        (None, Some(invitation)) if link.trust.is_believed() && !link.is_out_of_step => {
            let proof = TicketProof::new(invitation, &config.profile.key);
            link.send(&Message::Join { profile: config.profile.clone(), proof, inviter: config.inviter }, cx);
        }
        _ if link.trust == Trust::Crewmate && link.local => link.send(&Message::ReturnsToo, cx),
        _ => {}
    }
}

/// If this peer is removed and the neighbour is a member, asks it to admit this peer and its `crew`. [`admit`] must have seen this roster.
pub fn ask_to_return(link: &mut Link, ledger: &Ledger, config: &Config, crew: &[PeerId], cx: &mut LinkContext) {
    let is_removed = ledger.roster().by_key(&config.profile.key).is_some_and(|me| me.standing == Standing::Removed);
    if is_removed && link.trust == Trust::Returning {
        link.intake.reset();
        // A link that is down may deliver this hours later, when the crew has long gone.
        let crew = if cx.network.is_alive(link.id()) { crew.to_vec() } else { Vec::new() };
        link.send(&Message::Return { epoch: ledger.epoch(), crew }, cx);
    }
}

/// A host also tells its guest that it may subscribe.
pub fn set_vouched(link: &mut Link, is_vouched: bool, ledger: Option<&Ledger>, config: &Config, cx: &mut LinkContext) {
    if std::mem::replace(&mut link.is_vouched, is_vouched) != is_vouched {
        review_trust(link, ledger, config, cx);
        if link.trust == Trust::VouchedGuest {
            cx.docs.counts().bump("newcomer vouched for");
            link.send(&Message::Vouched, cx);
        }
    }
}

/// Returns this peer's standing.
fn review_trust(link: &mut Link, ledger: Option<&Ledger>, config: &Config, cx: &mut LinkContext) -> Option<Standing> {
    let [me, them] = [&config.profile.key, &link.key].map(|key| ledger?.roster().by_key(key));
    let (ours, theirs) = (me.map(|me| me.standing), them.map(|them| them.standing));
    (link.neighbour, link.admitted) = (them.map(|them| them.id), me.map(|me| me.admitted).unwrap_or_default());
    let trust = match theirs {
        Some(Standing::Member | Standing::Removed) if link.is_vouched && link.upward && ours.is_none() => {
            Trust::VouchingHost
        }
        Some(theirs) => Trust::between(ours, theirs),
        None if link.is_vouched && !link.upward => {
            cx.network.trust_guest(link.id());
            Trust::VouchedGuest
        }
        None if cx.network.is_contact(&link.key) => Trust::LedgerOnly,
        None => Trust::Stranger,
    };
    if trust.is_believed() && link.is_out_of_step {
        // What it said before was not decoded, and only a new link makes it say that again.
        link.trust = Trust::LedgerOnly;
        cx.network.drop_link(cx.now, link.id());
        return ours;
    }
    let before = std::mem::replace(&mut link.trust, trust);
    link.roster_index = ledger.map(Ledger::roster_index).unwrap_or_default();
    if trust == Trust::Returning || before != trust && (before.passes_documents() || trust.passes_documents()) {
        link.intake.reset();
    }
    if (ours.is_some() || trust == Trust::VouchingHost) && !std::mem::replace(&mut link.is_listed, true) {
        cx.docs.demand.wanted().for_each(|doc| link.note_wish(doc, Wish::Wanted));
    }
    ours
}

/// Tells a neighbour that has no ledger who else could send one, with no satellite in between.
pub(super) fn name_shipmates(link: &mut Link, ledger: &Ledger, cx: &mut LinkContext) {
    let Some(guest) = ledger.roster().by_key(&link.key).filter(|it| !link.local && !it.standing.is_final()) else {
        return;
    };
    let mates = ledger.roster().members().filter(|it| it.profile.site == guest.profile.site && it.id != guest.id);
    let mut mates = Vec::from_iter(mates.filter(|it| cx.network.contact().contains(it.id)));
    mates.sort_by_key(|mate| !mate.holds_all());
    if !mates.is_empty() {
        link.send(&Message::Shipmates(mates.iter().take(MOST_SHIPMATES).map(|it| it.profile.clone()).collect()), cx);
    }
}

/// Tells a guest that it is refused, by a ledger that is `read` so far.
pub fn deny(link: &mut Link, denial: Denial, read: Index, cx: &mut LinkContext) {
    link.send(&Message::Denied(denial, read), cx);
}

/// Takes a denial back, since the guest's ticket has gone to the council.
pub fn tell_sponsored(link: &mut Link, cx: &mut LinkContext) {
    link.send(&Message::Sponsored, cx);
}
