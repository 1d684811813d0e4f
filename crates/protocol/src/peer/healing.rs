//! Answering a request to [bring home](crate::abandoned) a document of a fork's abandoned side.

use super::access::{self, Use};
use super::replica::Replica;
use super::{Peer, filing};
use crate::abandoned;
use crate::api::{AbandonedCopy, Filing, Known, Rejection, Reply};
use crate::clients::edit;
use crate::identity::Profile;
use crate::ledger::Capture;
use crate::naming::{FORKS, Identity};

pub(super) fn bring_home(peer: &mut Peer, copy: &AbandonedCopy) -> Result<Reply, Rejection> {
    filing::require_standing(peer, false)?;
    if copy.obstacle(peer.council.ledger().ok_or(Rejection::Joining)?).is_some() {
        return Err(Rejection::OutOfRange);
    }
    let identity = access::resolve(peer, &copy.identity, Use::EditOrWatch)?;
    let arrivals = Identity::recorded(peer.replica.names.closings().current(FORKS));
    let docs @ [doc, _] = [&identity, &arrivals].map(|it| peer.replica.documents.intern(&mut peer.env, it));
    // A peer that is behind would not see what another has brought home.
    let documents = &peer.replica.documents;
    let is_the_council = peer.council.ledger().zip(documents.me()).is_some_and(|(it, me)| it.voters() == [me]);
    let has_nobody_to_ask = is_the_council && peer.links.freshness(&peer.network).is_none();
    let is_ready = |doc| {
        (has_nobody_to_ask || peer.is_fresh(doc)) && documents.is_current(doc) && !documents.stranded.contains(doc)
    };
    if !peer.readiness.is_settled(&peer.situation()) || !docs.into_iter().all(is_ready) {
        return Err(Rejection::Joining);
    }
    let (env, Replica { documents, recovery, names, .. }) = (&mut peer.env, &mut peer.replica);
    let ledger = peer.council.ledger().ok_or(Rejection::Joining)?;
    let is_new = !documents.catalog[doc].exists();
    if names.is_emptied(&identity) || is_new && copy.is_trashed && copy.text.is_empty() {
        return match abandoned::has_news(env, documents, docs, copy, ledger)? {
            true => Err(Rejection::Emptied),
            false => Ok(Reply::BroughtHome(Known { is_trashed: true, ..names.known(&identity) }, Vec::new())),
        };
    }
    if is_new {
        edit::create(env, documents, recovery, &identity)?;
    }
    let edits = abandoned::bring_home(env, documents, recovery, docs, copy, ledger)?;
    names.refresh(env, documents);
    if is_new && (copy.is_trashed || *names.known(&identity).name != *copy.name) {
        let (doc, to) = (copy.identity.as_str().into(), copy.name.clone());
        let filing = if copy.is_trashed { Filing::Trash { doc } } else { Filing::Rename { doc, to } };
        let _or_the_reply_shows_that_it_differs = filing::file(peer, None, &filing);
    }
    Ok(Reply::BroughtHome(peer.replica.names.known(&identity), edits))
}

/// Proof that this peer follows a revoked operator's council, and who has shown it. The driver should then set the disk aside,
/// and open an empty one with that restoration [disowned](crate::config::Config::disowned).
pub fn take_capture(peer: &mut Peer) -> Option<(Capture, Profile)> {
    peer.forks.capture.take()
}
