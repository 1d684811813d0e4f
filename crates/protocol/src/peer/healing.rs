//! Answering a request to [bring home](crate::abandoned) a document of a fork's abandoned side.

use super::access::{self, Use};
use super::replica::Replica;
use super::{Inspector, Peer, filing};
use crate::abandoned;
use crate::api::{AbandonedCopy, Filing, Known, Rejection, Reply};
use crate::change::DocId;
use crate::clients::edit;
use crate::identity::Profile;
use crate::ledger::{Capture, Standing};
use crate::naming::{FORKS, Identity, unpinned};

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
    if edits.iter().all(|edit| !edit.is_held_back) {
        let _or_the_reply_shows_that_it_differs = file_again(peer, doc, copy, is_new);
    }
    Ok(Reply::BroughtHome(peer.replica.names.known(&identity), edits))
}

/// Makes the other side's rename or trashing, unless this side has made one since. Only the text that was trashed there is trashed here.
fn file_again(peer: &mut Peer, doc: DocId, copy: &AbandonedCopy, is_new: bool) -> Result<(), Rejection> {
    let (env, Replica { documents, names, .. }) = (&mut peer.env, &mut peer.replica);
    let Some((filed, ledger)) = copy.filed.as_ref().zip(peer.council.ledger()) else { return Ok(()) };
    let identity = documents.identity(doc).clone();
    let is_overruled = names.filing_of(&identity).is_some_and(|ours| !copy.seen().contains(ours.line));
    let is_a_thiefs = copy.standing_of(ledger, filed.line) == Some(Standing::Revoked);
    if is_overruled || is_a_thiefs || documents.have().contains(filed.line) && !is_new {
        return Ok(());
    }
    let (here, pinned) = (names.known(&identity), || copy.identity.as_str().into());
    let may_go = is_new || !copy.keeps_text && documents.view(env, doc)?.document.text() == copy.text;
    let steps = [
        (here.is_trashed && !filed.is_trashed).then(|| Filing::Restore { doc: pinned() }),
        (!filed.is_trashed && *here.name != *filed.name)
            .then(|| Filing::Rename { doc: pinned(), to: filed.name.clone() }),
        (filed.is_trashed && !here.is_trashed && may_go).then(|| Filing::Trash { doc: pinned() }),
    ];
    steps.iter().flatten().try_for_each(|step| filing::file(peer, None, step).map(drop))
}

/// What this side calls the document of that `copy`, if it has one.
pub fn known_as(Inspector(peer, _): &Inspector, copy: &AbandonedCopy) -> Option<Known> {
    let Replica { documents, names, .. } = &peer.replica;
    unpinned(&copy.identity).filter(|it| documents.catalog.has(it)).map(|it| names.known(it))
}

/// Proof that this peer follows a revoked operator's council, and who has shown it. The driver should then set the disk aside,
/// and open an empty one with that restoration [disowned](crate::config::Config::disowned).
pub fn take_capture(peer: &mut Peer) -> Option<(Capture, Profile)> {
    peer.forks.capture.take()
}
