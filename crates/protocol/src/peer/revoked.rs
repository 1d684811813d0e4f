//! What a revocation takes out, and an operator's [answer](crate::repair::Revoked) to that.

use super::replica::Replica;
use super::{Inspector, Peer, filing};
use crate::api::{Rejection, Reply, RevokedEdits};
use crate::hidden;
use crate::identity::PeerId;
use crate::naming::{FORKS, Identity};
use crate::repair::Revoked;
use crate::retyped::Retyped;
use driftline_text::{Id, Version};

/// The edits that revocations have taken out anywhere, and that can still be brought back.
pub fn revoked_edits(Inspector(peer, _): &mut Inspector) -> Vec<RevokedEdits> {
    let Replica { documents, names, revoked, .. } = &mut peer.replica;
    let Some(ledger) = peer.council.ledger() else { return Vec::new() };
    let notes = documents.catalog.find(names.closings().current(FORKS));
    let mut all = notes.map(|notes| revoked.list(&mut peer.env, documents, notes)).unwrap_or_default();
    if let Some(me) = documents.me().filter(|&me| ledger.roster().get(me).is_some_and(|it| it.standing.is_final())) {
        all.extend(revoked.unlisted(&mut peer.env, me).into_iter().filter(|it| it.author != me));
    }
    // A holder that is out for good can bring nothing back, but its own user must know what it has.
    let can_act = |holder| ledger.roster().get(holder).is_some_and(|it| !it.standing.is_final());
    all.retain(|it| can_act(it.holder) || Some(it.holder) == documents.me());
    all
}

/// The ids of the document's edits that a peer has made again, after a revocation, a write-off or a fork took them out.
pub fn brought_back(Inspector(peer, _): &mut Inspector, identity: &str) -> Version {
    let Replica { documents, names, .. } = &mut peer.replica;
    let notes = documents.catalog.find(names.closings().current(FORKS)).filter(|&it| documents.catalog[it].exists());
    let retyped = notes.and_then(|notes| Retyped::read(&mut peer.env, documents, notes, identity).ok());
    retyped.map(|it| it.settled()).unwrap_or_default()
}

/// The names of the documents in which this peer has edits that would go if those `authors` were revoked.
pub fn unconfirmed_docs(Inspector(peer, _): &Inspector, authors: &[PeerId]) -> Vec<String> {
    let Replica { documents, names, .. } = &peer.replica;
    let would_go =
        |id: Id| authors.contains(&PeerId::author_of(id.stream)) && !documents.progress.newest().cut.contains(id);
    let docs = documents.catalog.ordinary_docs().filter(|&doc| {
        let stranded = documents.stranded.get(doc).into_iter().flat_map(|it| it.ids.spans());
        let journalled = documents.catalog[doc].journal.tips.iter().copied();
        journalled.chain(stranded.map(|ids| ids.start.plus(ids.len - 1))).any(would_go)
    });
    docs.map(|doc| names.name_of(documents.identity(doc)).into()).collect()
}

pub(super) fn decide(peer: &mut Peer, keys: &[u64], bring_back: bool) -> Result<Reply, Rejection> {
    filing::require_standing(peer, true)?;
    let (env, Replica { documents, recovery, names, .. }) = (&mut peer.env, &mut peer.replica);
    let notes = documents.intern(env, &Identity::recorded(names.closings().current(FORKS)));
    hidden::rewrite(env, documents, recovery, notes, |_| false, &Revoked::answers(keys, bring_back))?;
    Ok(Reply::Done)
}
