//! Parcels belong to a site, and not to a laptop. So shipmates share what they have read in them, and a laptop that packs or
//! unpacks holds its shipmates' folders for some days, as a gateway does.

use super::mail::Addressee;
use super::post_state::Summary;
use super::{Inspector, Peer, folders};
use crate::api::Wish;
use crate::identity::PeerId;
use crate::network::LinkId;
use crate::replication::parcels::{Book, Bulletin, RollCall};
use crate::replication::{Garbage, LinkContext, folders as on_link, post};
use crate::selection::Selection;
use std::time::Duration;

/// The post waits so long for shipmates' folders, and then goes without.
const GATHER_FOR: Duration = Duration::from_secs(300);

/// What the other sites have asked for in their last parcels, whichever laptop here has unpacked those.
pub fn wishes_by_parcel(Inspector(peer, _): &Inspector) -> Vec<Wish> {
    let others = peer.post.sites.iter().filter(|(site, _)| **site != peer.config.profile.site);
    others.flat_map(|(_, it)| &it.wishes).copied().collect()
}

/// Whether shipmates' folders are on their way here for the sake of the post. A parcel has more once they have come.
pub fn is_gathering_for_the_post(Inspector(peer, _): &Inspector) -> bool {
    is_gathering(peer)
}

pub(super) fn is_gathering(peer: &Peer) -> bool {
    let holding = &peer.replica.documents.holding;
    peer.post.gathering.as_ref().is_some_and(|(needs, until)| {
        peer.env.now < *until && (!holding.selection().includes(needs) || holding.is_filling() || holding.awaits_news())
    })
}

/// At a start.
pub(super) fn recall(peer: &mut Peer) {
    for book in Book::all(&mut peer.env.store) {
        peer.council.note_present(peer.env.now, book.present());
        summarise(peer, &book);
    }
}

pub(super) fn summarise(Peer { post, council, env, replica, .. }: &mut Peer, book: &Book) {
    let receipted = council.ledger().and_then(|ledger| book.receipted(&mut env.store, ledger, &replica.documents));
    let Bulletin { site, edition, roll_call, .. } = &book.bulletin;
    let summary =
        Summary { edition: *edition, receipted, wishes: book.bulletin.wishes(), roll_call: roll_call.clone() };
    post.sites.insert(site.clone(), summary);
    post.called_at = None;
}

/// Answers the question that the parcels have brought, and hands the answers to this peer's own to the council.
fn review_roll_call(Peer { post, council, mail, env, replica, .. }: &mut Peer) {
    let Some((ledger, me)) = council.ledger().zip(replica.documents.me()) else { return };
    let question = council.question().map(|it| (me, it));
    if post.called_at.replace(ledger.index()) == Some(ledger.index()) && question == post.roll_call.question {
        return;
    }
    let theirs = || post.sites.values().map(|it| &it.roll_call);
    let answer = theirs().filter_map(|it| it.question.as_ref()).find_map(|(asker, question)| {
        Some((me, mail.seal(ledger, *asker, Addressee::RollCall, council.answer(question)?)?))
    });
    let answers = theirs().flat_map(|it| &it.answers).filter(|_| question.is_some());
    let answers =
        Vec::from_iter(answers.filter_map(|(&from, sealed)| Some((from, mail.open(ledger, from, me, sealed)?))));
    for (from, (_, answer)) in answers.into_iter().filter(|(_, (addressee, _))| *addressee == Addressee::RollCall) {
        council.take_answer(env.now, from, answer);
    }
    post.roll_call = RollCall { question, answers: answer.into_iter().collect() };
}

/// Of all the laptops that are running here.
pub(super) fn roll_call(peer: &mut Peer) -> RollCall {
    review_roll_call(peer);
    post::roll_call(&peer.links, &peer.post.roll_call, None, &peer.network)
}

/// What a laptop must hold to pass a checkpoint on to this one. None if that is everything.
///
/// It leaves out what is held only for the post or for a linked shipmate, or the two would keep it for each other's sake.
fn own_needs(peer: &mut Peer) -> Option<Selection> {
    peer.config.profile.partial.then_some(())?;
    let (documents, state) = (&peer.replica.documents, &peer.folders);
    let is_beside = |id: &PeerId| Some(*id) == documents.me() || peer.links.iter().any(|it| it.neighbour == Some(*id));
    let lent = state.carried.iter().filter(|(id, _)| is_beside(id)).map(|(_, (needs, _))| needs);
    let grounds = Vec::from_iter([documents.holding.selection(), &state.own.1].into_iter().chain(lent).cloned());
    if peer.post.needs.1 != grounds {
        let served = grounds[2..].iter().fold(grounds[1].clone(), |all, more| all.union(more));
        let rest = (!served.includes(&grounds[0])).then(|| grounds[0].beyond(&served));
        peer.post.needs = (rest.map_or(grounds[1].clone(), |rest| rest.union(&grounds[1])), grounds);
    }
    Some(peer.post.needs.0.clone())
}

/// This peer is about to pack or unpack. Returns whether folders have come for that since it last did.
pub(super) fn gather(peer: &mut Peer) -> bool {
    let Some(own) = own_needs(peer) else { return false };
    let Some(needs) = post::needs_of_shipmates(&peer.links, &peer.network).filter(|it| !own.includes(it)) else {
        return false;
    };
    let documents = &peer.replica.documents;
    let (has_all, held) = (documents.holding.selection().includes(&needs), documents.progress.held().index);
    let can_give = |link| on_link::can_list(link, &Selection::of_folders([""; 0]), held, &peer.network);
    let has_begun = peer.post.gathering.as_ref().is_some_and(|(before, _)| before.includes(&needs));
    let has_come = has_all && !is_gathering(peer) && peer.post.gathering.take().is_some();
    if !has_all
        && !has_begun
        && peer.links.iter().filter(|it| it.overlap().is_some_and(|it| it.lacks_theirs)).any(can_give)
    {
        peer.post.gathering = Some((needs.clone(), peer.env.now + GATHER_FOR));
    }
    folders::carry_for_the_post(peer, needs);
    has_come
}

/// From a shipmate.
pub(super) fn hear(peer: &mut Peer, from: LinkId, bytes: &[u8]) -> Result<(), Garbage> {
    let bulletin: Bulletin = postcard::from_bytes(bytes).map_err(|_| Garbage)?;
    let (site, edition) = (&bulletin.site, bulletin.edition);
    let Some((ledger, link)) = peer.council.ledger().zip(peer.links.get_mut(from)) else { return Ok(()) };
    if ledger.roster().iter().any(|it| it.profile.site == *site) {
        post::note_edition(link, site, edition);
        if peer.post.sites.get(site).is_none_or(|it| it.edition < edition) {
            let mut book = Book::load(&mut peer.env.store, site);
            book.bulletin = bulletin;
            book.save(&mut peer.env.store);
            summarise(peer, &book);
        }
    }
    Ok(())
}

/// Once a poll. It costs next to nothing at a site that has no parcels, and holds every folder.
pub(super) fn speak(peer: &mut Peer) {
    let (own, has_parcels) = (own_needs(peer), !peer.post.sites.is_empty());
    if has_parcels {
        review_roll_call(peer);
    }
    let mut cx = LinkContext::new(peer.replica.access(&mut peer.env), &mut peer.network);
    post::tell_needs(&mut peer.links, own.as_ref(), &mut cx);
    if has_parcels {
        post::tell_roll_call(&mut peer.links, &peer.post.roll_call, &mut cx);
    }
    for (site, summary) in &peer.post.sites {
        post::tell_bulletin(&mut peer.links, site, summary.edition, &mut cx);
    }
}
