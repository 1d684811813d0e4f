//! Which document a client means, and whether it may be used yet.

use super::Peer;
use super::replica::Replica;
use crate::api::Rejection;
use crate::change::{DocId, Index};
use crate::clients::read;
use crate::documents::stranded::Fidelity;
use crate::naming::{Identity, unpinned};
use crate::recovery::refresh_if_outdated;
use driftline_rules::Rule;

const MAX_AWAITED: usize = 32;

/// What a client is about to do with a document.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Use {
    Read,
    EditOrWatch,
}

/// The identity that a client means. A name means nothing yet if this peer is new, or its disk is old, and the names are on
/// their way. It then has them sent first, with the document that the name seems to mean.
pub(super) fn resolve(peer: &mut Peer, doc: &str, purpose: Use) -> Result<Identity, Rejection> {
    let identity = peer.replica.names.resolve(&peer.replica.documents.catalog, doc)?;
    match require_held(peer, doc, &identity) {
        // It is sent ahead of the rest of its folder.
        Err(Rejection::Joining) => return await_fresh(peer, &identity).and(Err(Rejection::Joining)),
        held => held?,
    }
    if !peer.readiness.is_settled(&peer.situation()) && unpinned(doc).is_none() {
        await_names(peer, purpose).inspect_err(|_| _ = await_fresh(peer, &identity))?;
    }
    Ok(identity)
}

/// Fails while a neighbour may be bringing names that this peer cannot do without.
pub(super) fn await_names(peer: &mut Peer, purpose: Use) -> Result<(), Rejection> {
    let names = peer.replica.names.identity();
    let gate = if purpose == Use::Read { readable } else { present };
    match peer.situation().has_a_source().then(|| gate(peer, &names)) {
        Some(Err(Rejection::Joining)) => Err(Rejection::Joining),
        _ => Ok(()),
    }
}

/// While joining, a document can be used as soon as it has come in full. If contact is then lost, it still can.
pub(super) fn present(peer: &mut Peer, identity: &Identity) -> Result<DocId, Rejection> {
    let documents = &peer.replica.documents;
    let has_come = || documents.catalog.find(identity).is_some_and(|doc| documents.shown(doc).index > Index(0));
    let is_cut_off_with_it = || !peer.situation().has_a_source() && has_come();
    if peer.is_joining() && !documents.progress.has_caught_up() && !is_cut_off_with_it() {
        await_fresh(peer, identity)?;
    }
    read::existing(&peer.replica.documents, identity)
}

/// A peer that may have an old disk catches up before it answers, unless it has nobody to catch up with.
pub(super) fn readable(peer: &mut Peer, identity: &Identity) -> Result<DocId, Rejection> {
    if peer.readiness.holds_back(peer.env.now, peer.replica.documents.catalog.find(identity), &peer.situation()) {
        await_fresh(peer, identity)?;
        if !peer.is_joining() || peer.env.disk_age.may_be_old() {
            return Err(Rejection::Joining);
        }
    }
    match present(peer, identity) {
        Err(Rejection::NoSuchDocument) => await_successor(peer, identity).and(Err(Rejection::NoSuchDocument)),
        found => found.and_then(|doc| await_what_damage_took(peer, doc).map(|()| doc)),
    }
}

/// A damaged disk catches up too, but only with a neighbour that is feeding it. It shows at once what has come.
fn await_what_damage_took(peer: &mut Peer, doc: DocId) -> Result<(), Rejection> {
    let (documents, may_be_old) = (&peer.replica.documents, peer.env.disk_age.may_be_old());
    let is_pieced = documents.stranded.get(doc).is_some_and(|it| it.provenance.fidelity != Fidelity::Exact);
    let may_lack_edits = if documents.catalog[doc].is_damaged() {
        documents.shows_old_copy(doc)
    } else {
        peer.env.disk_age.has_lost_writes()
    };
    if may_lack_edits && !may_be_old {
        await_feeding(peer, doc)?;
    }
    if is_pieced || may_be_old {
        refresh_if_outdated(&mut peer.env, &mut peer.replica.documents, doc);
    }
    Ok(())
}

/// Fails while a neighbour is bringing what a disk may have lost of the document, and meanwhile has it sent ahead of the others.
pub(super) fn await_feeding(peer: &mut Peer, doc: DocId) -> Result<(), Rejection> {
    if peer.readiness.is_being_fed(peer.env.now, doc, &peer.situation()) {
        hurry(peer, doc);
        return Err(Rejection::Joining);
    }
    Ok(())
}

/// For a document that is not here. Fails if it succeeds one that was given up, and its text may be on its way.
///
/// The ledger that names it can come first, even to a peer whose neighbour has nothing more to send.
pub(super) fn await_successor(peer: &mut Peer, identity: &Identity) -> Result<(), Rejection> {
    let closings = peer.replica.names.closings().forebears(identity);
    let Some(closed_at) = closings.map(|(_, closing)| closing.at).max() else { return Ok(()) };
    await_fresh(peer, identity)?;
    let doc = peer.replica.documents.intern(&mut peer.env, identity);
    let may_be_further_off = peer.replica.documents.progress.shown().index < closed_at && peer.network.has_quorum();
    let is_coming = peer.links.may_be_bringing(doc, false, &peer.network) || may_be_further_off && !peer.is_alone();
    if is_coming { Err(Rejection::Joining) } else { Ok(()) }
}

/// Fails until the document is fresh, and meanwhile has it sent ahead of the others.
fn await_fresh(peer: &mut Peer, identity: &Identity) -> Result<(), Rejection> {
    let doc = peer.replica.documents.intern(&mut peer.env, identity);
    if peer.is_fresh(doc) || peer.replica.documents.views.is_watched(doc) && peer.is_joining() {
        return Ok(());
    }
    hurry(peer, doc);
    Err(Rejection::Joining)
}

/// Has the document sent ahead of the others, until this peer is confirmed.
pub(super) fn hurry(peer: &mut Peer, doc: DocId) {
    if !peer.awaited.contains(&doc) {
        peer.awaited.push_back(doc);
        let (demand, effects) = (peer.replica.documents.demand_mut(), &mut peer.env.effects);
        demand.want(effects, doc);
        let surplus = peer.awaited.len().saturating_sub(MAX_AWAITED);
        peer.awaited.drain(..surplus).for_each(|doc| demand.unwant(effects, doc));
    }
}

/// A client that hears "lost" may enter its text anew. So it is told to ask again while a neighbour may bring the first try back.
pub(super) fn put_off_if_on_its_way(peer: &Peer, doc: DocId, rejection: Rejection) -> Rejection {
    let is_catching_up = || peer.env.has_just_started() || peer.links.freshness(&peer.network).is_some();
    match rejection {
        Rejection::EditLost if !peer.is_fresh(doc) && is_catching_up() => Rejection::Damaged,
        rejection => rejection,
    }
}

/// Fails unless a client that said `doc` may use the document with this identity.
pub(super) fn require_held(peer: &Peer, doc: &str, identity: &Identity) -> Result<(), Rejection> {
    let Replica { documents, names, .. } = &peer.replica;
    // One that is moved out stays open for those who have it open.
    if unpinned(doc).is_none() || !peer.folders.own.1.covers(identity) {
        names.require_chosen(names.name_of(identity))?;
    }
    if Rule::EditNeedsBase.holds() { documents.presence_of(identity).require_come() } else { Ok(()) }
}
