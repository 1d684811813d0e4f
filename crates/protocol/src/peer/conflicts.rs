//! The peer's part in conflicts: it knows what is fresh and who is a shipmate, and whether a client may ask.

use super::replica::Replica;
use super::{Inspector, Peer};
use crate::allowance::pause_if_starved;
use crate::api::{Conflict, ConflictId, Rejection, Reply};
use crate::change::DocId;
use crate::clients::edit::{self, Draft};
use crate::clients::retry::Attempt;
use crate::identity::PeerId;
use crate::ledger::Ledger;
use crate::naming::FORKS;
use crate::network::own_lag;
use crate::replication::{Link, Replication, is_awaited, is_through, takes_changes};
use crate::seals::{self, Audience, Contact, Editor, Intent, Issuer, Settlement, Survey};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// What is to follow [`advance`].
#[derive(PartialEq, Eq)]
pub(super) enum Before {
    /// Its client has not seen anything that this peer might change by itself just now.
    Edit,
    Commit,
}

/// Must come before each edit, and in each poll.
pub(super) fn advance(peer: &mut Peer, before: Before) {
    let Some(me) = peer.me().filter(|me| !me.standing.is_final() && !me.is_reader()).map(|me| me.id) else { return };
    let Peer {
        env, replica: Replica { documents, reports, recovery, seals, names, .. }, council, links, network, ..
    } = peer;
    let Some(ledger) = council.ledger() else { return };
    // A ship's crew keep each other fresh.
    let voters = ledger.voters().iter().filter(|&&voter| voter == me || network.contact().contains(voter));
    let is_cut_off = 2 * voters.count() <= ledger.voters().len();
    let site_of = |peer| ledger.roster().get(peer).map(|member| &member.profile.site);
    let is_away = seals.is_away(env.now, is_cut_off);
    // No checkpoint has an edit that the only voter lacks.
    let is_certain = ledger.voters() == [me] && !env.disk_age.may_be_old();
    let is_queued = links.parent().is_some_and(|link| link.backlog(network).documents > 0);
    // A root asks all its links.
    let freshness = std::cell::LazyCell::new(|| links.freshness(network));
    let contact = |doc| match *freshness {
        _ if is_certain => Contact::Fresh,
        _ if is_away => Contact::Away,
        _ if is_cut_off => Contact::Interrupted,
        Some(freshness) if freshness.is_fresh(doc) && !links.holds_back(doc) => {
            if is_queued {
                Contact::Queued
            } else {
                Contact::Fresh
            }
        }
        _ => Contact::Behind,
    };
    let is_crew = |peer| site_of(peer) == site_of(me);
    let may_write = |peer| ledger.roster().get(peer).is_some_and(|member| !member.is_reader());
    let shipmates = || network.contact().iter().filter(|&peer| peer != me && is_crew(peer));
    seals.author.has_no_stand_in = is_cut_off && shipmates().next().is_some() && !shipmates().any(may_write);
    seals.author.calendar.note(&mut env.store, documents.progress.newest().index, ledger.age());
    seals.author.note_contact(!is_cut_off);
    if before == Before::Commit {
        seals.author.deliveries.look(env.now, outlets(links, ledger, me).any(|link| is_through(link, network)));
    }
    if seals.author.deliveries.note_contact(is_cut_off) {
        seals.author.note_deliveries(None, |ids| outlets(links, ledger, me).any(|link| link.has_delivered(ids)));
    }
    let is_aboard = |ids| {
        let mut far = links.iter().filter(|link| !link.local);
        let is_gateway = links.parent().is_none_or(|link| !link.local);
        is_gateway && far.next().is_some_and(|link| is_awaited(link, ids)) && far.next().is_none()
    };
    let mut editor = Editor { env, documents, recovery };
    seals.author.advance(
        &mut editor,
        |doc, now| seals.reviews.note(doc, now),
        contact,
        is_crew,
        is_aboard,
        before == Before::Edit,
    );
    if before == Before::Commit {
        // A reader cannot write seals, so behind such a gateway the others do.
        let mut gateways = links.iter().filter(|link| link.upward && link.local && link.freshness(network).is_some());
        let is_gateway = !gateways.any(|link| link.neighbour.is_none_or(may_write));
        // Links that a starved peer has lost come back only if it has time for them.
        let pause = if is_cut_off { pause_if_starved(own_lag(network)) } else { Duration::ZERO };
        seals.reviews.set_pause(pause);
        seals.stand_in.advance(&mut editor, is_away && is_gateway, pause, |peer| peer != me && is_crew(peer));
        let notes = editor.documents.catalog.find(names.closings().current(FORKS));
        seals.reviews.note_retyped(editor.documents, notes, editor.env.now);
        let is_fresh = |doc| matches!(contact(doc), Contact::Fresh | Contact::Queued);
        seals.reviews.advance(&mut editor, &mut seals.author, is_crew, is_fresh, |identity| names.renamer(identity));
    }
    reports.listen(env, documents);
}

/// Must come in each poll, once the links have been heard and before they speak.
pub(super) fn note_audience(peer: &mut Peer) {
    let Peer { env, replica: Replica { documents, seals, .. }, council, links, network, .. } = &*peer;
    let is_only_voter = council.ledger().zip(documents.me()).is_some_and(|(ledger, me)| ledger.voters() == [me]);
    let audience = if is_only_voter || links.iter().any(|link| takes_changes(link, network, documents.progress.read()))
    {
        Audience::Listening
    } else if seals.was_away(env.now) && !links.iter().any(|link| network.is_alive(link.id())) {
        Audience::Nobody
    } else {
        Audience::Approaching
    };
    publish_for(peer, audience);
}

/// Publishes the seals that were held for want of this `audience`, and hands them to the links at once.
pub(super) fn publish_for(peer: &mut Peer, audience: Audience) {
    let Replica { documents, seals, .. } = &mut peer.replica;
    if seals.author.note_audience(&mut peer.env, documents, audience) {
        advance(peer, Before::Edit);
        peer.spread_events();
    }
}

/// Must come before each client's edit to this document.
pub(super) fn note_deliveries(peer: &mut Peer, doc: DocId) {
    if let Some((ledger, me)) = peer.council.ledger().zip(peer.replica.documents.me()) {
        let is_held = |ids| ledger.voters() == [me] || outlets(&peer.links, ledger, me).any(|it| it.has_delivered(ids));
        peer.replica.seals.author.note_deliveries(Some(doc), is_held);
    }
}

/// The links beyond which an edit is as good as prompt: those to other sites, and any at a voter's. A hub has hundreds, and asks few.
fn outlets<'a>(links: &'a Replication, ledger: &'a Ledger, me: PeerId) -> impl Iterator<Item = &'a Link> {
    const FEW_LINKS: usize = 4;
    let site_of = |peer| ledger.roster().get(peer).map(|member| &member.profile.site);
    let has_a_voter = move || ledger.voters().iter().any(|&voter| site_of(voter) == site_of(me));
    let others = links.iter().take(if links.parent().is_none() { FEW_LINKS } else { 0 });
    links.parent().into_iter().chain(others).filter(move |link| !link.local || has_a_voter())
}

/// The edit, which is empty if the passage is kept, its record and the removal of the seals are in one commit.
pub(super) fn settle(peer: &mut Peer, id: ConflictId, text: Option<&str>) -> Result<Reply, Rejection> {
    super::filing::require_standing(peer, false)?;
    advance(peer, Before::Edit);
    let Replica { documents, seals, .. } = &mut peer.replica;
    let Settlement { doc, splices, place, lines } = seals.reader.settlement(&mut peer.env, documents, id, text)?;
    super::protection::require_editor_of(peer, doc)?;
    let (env, Replica { documents, reports, recovery, seals, .. }) = (&mut peer.env, &mut peer.replica);
    if let Some(place) = &place {
        let revision = documents.catalog[doc].revision;
        let (id, draft) = (format!("settle-{:016x}", revision.0), Draft::Patches(Some(revision), splices));
        let issuer = Issuer { recovery, author: Some(&mut seals.author), intent: Intent::Settling(place) };
        edit::save(env, documents, reports, issuer, doc, Attempt { id, run: None }, draft)?;
    }
    seals::rewrite(&mut Editor { env, documents, recovery }, doc, lines, &[]).map(|()| Reply::Done)
}

/// The old text and its mark come back in one commit.
pub(super) fn reopen(peer: &mut Peer, conflict: ConflictId) -> Result<Reply, Rejection> {
    super::filing::require_standing(peer, false)?;
    advance(peer, Before::Edit);
    let made = peer.replica.seals.reader.settlements.find(conflict)?;
    super::protection::require_editor_of(peer, made.doc)?;
    let (env, Replica { documents, reports, recovery, seals, .. }) = (&mut peer.env, &mut peer.replica);
    let (splices, place) = made.reversal(env, documents)?;
    let revision = documents.catalog[made.doc].revision;
    let (id, draft) = (format!("reopen-{:016x}", revision.0), Draft::Patches(Some(revision), splices));
    let issuer = Issuer { recovery, author: Some(&mut seals.author), intent: Intent::Settling(&place) };
    let saved = edit::save(env, documents, reports, issuer, made.doc, Attempt { id, run: None }, draft)?;
    let Reply::Saved { ids, .. } = saved else { unreachable!("an edit is answered with its ids") };
    seals.reader.settlements.forget(conflict);
    made.mark_again(&mut Editor { env, documents, recovery }, place, ids.start.plus(ids.len - 1)).map(|()| Reply::Done)
}

/// With its document's name.
type Named = (Arc<str>, Conflict);

/// A list of conflicts in the making. [`Conflicts::go_on`] and [`Listing::worked_on`] take turns on it.
pub struct Listing {
    /// None for all that are listed.
    doc: Option<String>,
    /// The documents up to this one are done, or being surveyed.
    last: Option<DocId>,
    survey: Option<(Arc<str>, Survey)>,
    is_begun: bool,
    found: Vec<Named>,
}

impl Listing {
    /// Of one document's conflicts, or of all.
    pub fn of(doc: Option<&str>) -> Listing {
        Listing { doc: doc.map(String::from), last: None, survey: None, is_begun: false, found: Vec::new() }
    }

    /// This may take seconds, and needs nothing of the peer.
    pub fn worked_on(mut self) -> Listing {
        self.survey.iter_mut().for_each(|(_, survey)| survey.run());
        self
    }
}

/// What an [`Inspector`] can say of conflicts.
pub struct Conflicts<'a, 'peer>(pub &'a mut Inspector<'peer>);

impl Conflicts<'_, '_> {
    /// The conflicts that nobody has settled, in one document or in all that are listed, each with its document's name. It
    /// loads those documents that have seals, and have changed since the last call.
    pub fn list(&mut self, doc: Option<&str>) -> Result<Vec<Named>, Rejection> {
        let mut listing = Listing::of(doc);
        loop {
            match self.go_on(&mut listing)? {
                Some(all) => return Ok(all),
                None => listing = listing.worked_on(),
            }
        }
    }

    /// A short step of [`Conflicts::list`], which gives its answer once that is complete. Each document is listed as it was at
    /// one moment since the first step. That step copies no document, so a caller may then wait for other listings to end.
    pub fn go_on(&mut self, listing: &mut Listing) -> Result<Option<Vec<Named>>, Rejection> {
        let docs = match &listing.doc {
            Some(name) if listing.last.is_none() => vec![self.0.1.readable(self.0.0, name)?],
            Some(_) => Vec::new(),
            None => self.0.may_list().map(|()| self.sealed_docs())?,
        };
        let (Inspector(peer, lookup), is_begun) = (&mut *self.0, std::mem::replace(&mut listing.is_begun, true));
        if let Some((name, survey)) = listing.survey.take() {
            let found = peer.replica.seals.reader.take_survey(&mut peer.env, survey);
            listing.found.extend(found.into_iter().map(|it| (name.clone(), it)));
        }
        let (done, mut room) = (docs.partition_point(|&doc| Some(doc) <= listing.last), Survey::WORTHWHILE);
        for &doc in &docs[done..] {
            let (name, Replica { documents, seals, .. }) = (lookup.label(peer, doc), &mut peer.replica);
            if room == 0 {
                return Ok(None);
            }
            match seals.reader.conflicts(&mut peer.env, documents, doc, &mut room, is_begun) {
                Ok(found) => listing.found.extend(found.map(|it| (name.clone(), it.clone()))),
                Err(None) => return Ok(None),
                Err(Some(survey)) => {
                    (listing.last, listing.survey) = (Some(doc), Some((name, *survey)));
                    return Ok(None);
                }
            }
            listing.last = Some(doc);
        }
        Ok(Some(std::mem::take(&mut listing.found)))
    }

    /// How a conflict of a listed document reads. It works out the sides of no other.
    pub fn passage(&mut self, id: ConflictId) -> Result<String, Rejection> {
        let docs = self.0.may_list().map(|()| self.sealed_docs())?;
        let Peer { env, replica: Replica { documents, seals, .. }, .. } = &mut *self.0.0;
        seals
            .reader
            .find(env, documents, docs, id, false)
            .map(|(_, conflict, _)| conflict.text)
            .ok_or(Rejection::NoSuchConflict)
    }

    /// How many each listed document has that has any seals, by its name. This is much cheaper than to list them.
    pub fn count_each(&mut self) -> Result<BTreeMap<Arc<str>, usize>, Rejection> {
        let docs = self.0.may_list().map(|()| self.sealed_docs())?;
        let Inspector(peer, lookup) = self.0;
        let count = |doc| {
            let (name, Replica { documents, seals, .. }) = (lookup.label(peer, doc), &mut peer.replica);
            (name, seals.reader.count_exactly(&mut peer.env, documents, doc))
        };
        Ok(docs.into_iter().map(count).collect())
    }

    /// How many there are. It loads only a few documents, so after a great many have changed it takes a few calls to be exact.
    /// Of those that are being typed in, it looks at one a second at most.
    pub fn count(&mut self) -> usize {
        let (docs, Inspector(peer, _)) = (self.sealed_docs(), &mut *self.0);
        peer.replica.seals.reader.count(&mut peer.env, &mut peer.replica.documents, &docs)
    }

    fn sealed_docs(&self) -> Vec<DocId> {
        let Inspector(peer, lookup) = &*self.0;
        let mut docs = seals::sealed_docs(&peer.replica.documents);
        if !docs.is_empty() {
            let listed = lookup.listed(peer);
            docs.retain(|doc| listed.binary_search(doc).is_ok());
        }
        docs
    }
}
