//! Looking at a peer between polls.

use super::Peer;
use super::gate::Commit;
use super::holders::{self, SoleCopy};
use super::lookup::Lookup;
use super::replica::Replica;
use crate::api::{
    Comparison, Edition, Health, Listing, Loss, Reach, Rejection, Reordering, Report, Revision, RunId, State,
};
use crate::change::DocId;
use crate::change::Index;
use crate::clients::{Transcript, read};
use crate::council::Council;
use crate::documents::Documents;
use crate::first::First;
use crate::identity::{Key, PeerId};
use crate::ledger::{Ledger, Standing};
use crate::naming::{is_hidden, sealed_by};
use crate::network::Network;
use crate::reports::{ReportCount, place};
use crate::store::DiskError;
use driftline_text::{Document, Span, StreamId, Version};
use std::collections::BTreeSet;
use std::sync::Arc;

/// See [`Inspector::growth`].
#[derive(Clone, Copy)]
pub struct Growth(DocId, u16);

/// A loan of the peer, to be looked at.
pub struct Inspector<'a>(pub(super) &'a mut Peer, pub(super) Lookup);

impl Peer {
    /// Syncs first, so that nothing is shown that a crash could take back.
    pub fn inspect(&mut self) -> Result<Inspector<'_>, DiskError> {
        self.commit(Commit::AndWait)?;
        Ok(Inspector(self, Lookup::ByName))
    }

    /// The same with no sync. What is seen may be shown once all that is written by then is [durable](super::Space::syncs), and only
    /// if the next glance succeeds too, since that is when a failed read shows.
    pub fn glance(&mut self) -> Result<Inspector<'_>, DiskError> {
        self.replica.settle_listeners(&mut self.env);
        self.env.store.check()?;
        Ok(Inspector(self, Lookup::ByName))
    }
}

impl Inspector<'_> {
    /// For a checker, which knows documents by their [identities](crate::naming), and sees hidden ones too.
    pub fn by_identity(self) -> Self {
        Inspector(self.0, Lookup::ByIdentity)
    }

    /// As a client sees the peer, which is how [`Peer::inspect`] begins.
    pub fn by_name(&mut self) -> Inspector<'_> {
        Inspector(self.0, Lookup::ByName)
    }

    /// `None` until a peer that is joining has been sent one.
    pub fn ledger(&self) -> Option<&Ledger> {
        self.0.council.ledger()
    }

    /// For its status.
    pub fn council(&self) -> &Council {
        &self.0.council
    }

    /// For its links, and who is in contact.
    pub fn network(&self) -> &Network {
        &self.0.network
    }

    /// Its number in the roster, once it has one.
    pub fn me(&self) -> Option<PeerId> {
        self.0.replica.documents.me()
    }

    /// Whether this peer has issued that ticket with no council in reach, and has yet to hand it to one. Whoever uses it
    /// must name this peer as [`Config::inviter`](crate::config::Config::inviter), and can then read before it is admitted.
    pub fn keeps_ticket(&self, ticket: crate::ledger::TicketId) -> bool {
        self.0.own_tickets.has(ticket)
    }

    /// A peer whose ledger has another history than this peer's, so that nothing can pass between them.
    pub fn forked_from(&self) -> Option<Key> {
        self.0.forks.keys().next()
    }

    /// The ids that it holds, leaving out those in bases that came ahead of the rest.
    pub fn have(&self) -> &Version {
        self.0.replica.documents.have()
    }

    /// How it stands with the fleet.
    pub fn state(&self) -> State {
        let peer = &*self.0;
        let passed_by = self.ledger().is_some_and(|ledger| self.held() < ledger.stable().index);
        match peer.me().map(|me| me.standing) {
            Some(Standing::Revoked) => State::Revoked,
            Some(Standing::Retired) => State::Retired,
            Some(Standing::Removed) => State::Removed,
            _ if peer.is_joining() => State::Joining,
            _ if passed_by || has_stranded_own(&peer.replica.documents) || peer.replica.reports.are_owed() => {
                State::Rejoining
            }
            _ => State::Member,
        }
    }

    /// Whether it has caught up, since it started, with members that can vouch for the fleet's text.
    pub fn is_confirmed(&self) -> bool {
        self.0.readiness.is_confirmed(None, &self.0.situation())
    }

    /// Changes whenever its disk turns out to be old or a copy. It is zero until then.
    pub fn era_of_disk(&self) -> u64 {
        self.0.env.disk_age.era()
    }

    /// Call it after a change to a file beside the disk. An earlier backup that is put back then begins another era.
    pub fn outdate_backups(&mut self) {
        self.0.env.disk_age.outdate_copies(&mut self.0.env.store);
    }

    /// Whether its disk may be old or has lost edits to damage, and it is in contact with nobody. It then answers with what it has.
    pub fn is_an_old_disk_alone(&self) -> bool {
        let (age, documents) = (&self.0.env.disk_age, &self.0.replica.documents);
        let is_pieced = |doc| documents.catalog[doc].is_damaged() && documents.shows_old_copy(doc);
        let may_lack_edits = age.may_be_old() || age.has_lost_writes() || documents.stranded.docs().any(is_pieced);
        may_lack_edits && self.0.network.contact().len() <= 1 && !self.0.is_alone()
    }

    /// As `is_confirmed` for one document, which need not wait for a returning peer's edits to others.
    pub fn is_confirmed_in(&self, doc: &str) -> bool {
        self.0.readiness.is_confirmed(self.1.find(self.0, doc), &self.0.situation())
    }

    /// Never more than this peer knows for sure.
    pub fn reach(&self, ids: Span) -> Reach {
        holders::reach(self.0, ids)
    }

    /// The peers of whose edits this disk may have the last copy.
    pub fn carries_for(&self) -> Vec<PeerId> {
        holders::carries_for(self.0)
    }

    /// For a request to name.
    pub fn run(&self) -> RunId {
        self.0.replica.reports.run.id
    }

    /// The newest checkpoint that it holds in full.
    pub fn held(&self) -> Index {
        self.0.replica.documents.progress.held().index
    }

    /// How often each rare path has run since the start.
    pub fn counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.0.counts()
    }

    /// It weighs every view, so it is not for every turn.
    pub fn health(&self) -> Health {
        let (peer, documents, store) = (&*self.0, &self.0.replica.documents, &self.0.env.store);
        let freshness = peer.links.freshness(&peer.network);
        let parent = peer.links.parent();
        let queued = parent.map(|link| link.backlog(&peer.network).documents as usize);
        let stable = self.ledger().map(|it| it.stable().cut.clone()).unwrap_or_default();
        // Stable edits travel together, as a cut, so the oldest and the newest of this peer's stand for all of them.
        let ends =
            self.me().into_iter().flat_map(|me| [stable.spans_by(me.0).next(), stable.spans_by(me.0).next_back()]);
        let unstable = documents.have().spans_not_in(&stable).filter(|&span| documents.is_ours(span));
        let ours = unstable.chain(ends.flatten().filter(|&span| documents.have().touches(span)));
        let reach = || ours.map(|span| self.reach(span)).min().unwrap_or(Reach::Everyone);
        let damaged = BTreeSet::from_iter(documents.damaged().map(|doc| self.1.label(self.0, doc)));
        let told = documents.stranded.docs().filter(|&doc| !is_hidden(documents.identity(doc)));
        Health {
            state: self.state(),
            confirmed: self.is_confirmed(),
            held: self.held(),
            documents: self.1.listed(self.0).len(),
            markers: read::markers(documents),
            markers_in_documents: read::markers_in_documents(documents),
            memory_bytes: store.memory_bytes()
                + documents.views.iter().map(|(_, view)| view.heap_bytes()).sum::<usize>(),
            disk_bytes: store.disk_bytes(),
            reach: if has_stranded_own(documents) { Reach::ThisPeer } else { reach() },
            stranded: told.map(|doc| documents.stranded[doc].changes).sum(),
            all_stranded: documents.stranded.count(),
            behind: freshness.map_or(0, |freshness| freshness.behind() as usize) + queued.unwrap_or(0),
            behind_at_first: freshness.map_or(0, |freshness| freshness.behind_at_first() as usize),
            previews: documents.previews.iter().count(),
            damaged: Vec::from_iter(damaged),
            counts: self.counts().collect(),
        }
    }

    /// Exact, so it loads the documents that have changed since the last call.
    pub fn documents(&mut self) -> Result<Vec<Listing>, Rejection> {
        if awaits_first_documents(self.0) {
            return Err(Rejection::Joining);
        }
        let listed = Vec::from_iter(self.1.listed(self.0).into_iter().map(|doc| (doc, self.1.label(self.0, doc))));
        let (env, documents) = (&mut self.0.env, &mut self.0.replica.documents);
        Ok(listed.into_iter().map(|(doc, name)| read::listing(env, documents, doc, name)).collect())
    }

    /// Their live bytes in all, up to two hours out of date, and without loading any.
    pub fn folded_bytes(&self) -> u64 {
        self.0.replica.documents.catalog.iter().map(|(_, meta)| meta.base.live_bytes).sum()
    }

    /// One of [`Inspector::documents`].
    pub fn listing(&mut self, doc: &str) -> Result<Listing, Rejection> {
        let doc = self.1.readable(self.0, doc)?;
        let name = self.1.label(self.0, doc);
        Ok(read::listing(&mut self.0.env, &mut self.0.replica.documents, doc, name))
    }

    /// The names of [`Inspector::documents`], at no cost.
    pub fn names(&self) -> Result<Vec<Arc<str>>, Rejection> {
        self.may_list().map(|()| self.1.listed(self.0).into_iter().map(|doc| self.1.label(self.0, doc)).collect())
    }

    /// Like a read, a list for a user waits while an old disk catches up.
    pub fn may_list(&self) -> Result<(), Rejection> {
        let is_early =
            awaits_first_documents(self.0) || self.0.readiness.holds_back_the_list(self.0.env.now, &self.0.situation());
        if is_early { Err(Rejection::Joining) } else { self.0.replica.names.require_readable() }
    }

    /// Fails if the list may lack documents that this peer has not even heard of. That none of it matches then says nothing.
    pub fn require_whole_list(&self) -> Result<(), Rejection> {
        if self.0.situation().is_a_guest_with_a_part() { Err(Rejection::Joining) } else { self.may_list() }
    }

    /// The text, without keeping a view.
    pub fn peek(&mut self, doc: &str) -> Result<String, Rejection> {
        let doc = self.1.readable(self.0, doc)?;
        read::look_at(&mut self.0.env, &mut self.0.replica.documents, doc, Document::text)
    }

    /// Like [`Inspector::peek`], but leaves most of the work to the caller.
    pub fn transcript(&mut self, doc: &str) -> Result<Transcript, Rejection> {
        let doc = self.1.readable(self.0, doc)?;
        Transcript::of(&mut self.0.env, &mut self.0.replica.documents, doc)
    }

    /// The text, and what it misses of an earlier one, which may have been another peer's.
    pub fn compare(&mut self, doc: &str, earlier: Option<&Edition>) -> Result<Comparison, Rejection> {
        let doc = self.1.readable(self.0, doc)?;
        let Replica { documents, names, .. } = &mut self.0.replica;
        read::compare(&mut self.0.env, documents, self.0.council.ledger(), names.closings(), doc, earlier)
    }

    /// Who wrote the text, stretch by stretch.
    pub fn authors(&mut self, doc: &str) -> Result<(Revision, Vec<(PeerId, usize)>), Rejection> {
        let doc = self.1.readable(self.0, doc)?;
        Ok((
            self.0.replica.documents.catalog[doc].revision,
            read::authors(&mut self.0.env, &mut self.0.replica.documents, doc)?,
        ))
    }

    /// Where the edit of a report stands now, or would. None if nothing is left that holds its place.
    pub fn position_of(&mut self, report: &Report) -> Option<usize> {
        let documents = &mut self.0.replica.documents;
        let doc = documents.catalog.find(&report.doc).filter(|&doc| documents.catalog[doc].exists())?;
        documents.view(&mut self.0.env, doc).ok()?;
        place::position_of(documents, &documents.views.get(doc)?.document, report)
    }

    /// The id of the character that stands there now.
    pub fn id_at(&mut self, doc: &str, position: usize) -> Option<Span> {
        let id = self.viewed(doc)?.runs(position..position + 1).pop()?;
        Some(self.0.replica.documents.renumberings.first(id).0)
    }

    /// Where the text that an edit inserted stands now, as far as it is still there.
    pub fn stretches_of(&mut self, doc: &str, ids: Span) -> Vec<std::ops::Range<usize>> {
        let ids = self.0.replica.documents.renumberings.current(First(ids));
        self.viewed(doc).map(|document| document.stretches_of(ids)).unwrap_or_default()
    }

    /// The text as a read gives it. It keeps a view, for the next of many questions.
    pub fn viewed(&mut self, name: &str) -> Option<&Document> {
        let (doc, documents) = (self.1.find(self.0, name)?, &mut self.0.replica.documents);
        documents.catalog[doc].exists().then_some(())?;
        Some(&documents.view(&mut self.0.env, doc).ok()?.document)
    }

    /// Whether a read would now include this edit.
    pub fn shows(&self, doc: &str, ids: Span) -> bool {
        let documents = &self.0.replica.documents;
        // Its version has the ids of edits to folders that it lacks.
        self.1
            .find(self.0, doc)
            .is_some_and(|doc| documents.presence(doc).has_come() && read::shows(documents, doc, First(ids)))
    }

    /// How far a document has grown, if this name is known.
    pub fn growth(&self, doc: &str) -> Option<Growth> {
        self.1.find(self.0, doc).map(|doc| Growth(doc, self.0.env.effects.growths(doc)))
    }

    /// A cheap hint that it [shows](Inspector::shows) more. It misses a rename, a folder's arrival and a new numbering.
    pub fn has_grown(&self, since: Growth) -> bool {
        self.0.env.effects.growths(since.0) != since.1
    }

    /// It [shows](Inspector::shows) no edit of this stream that ends beyond this counter, in any document.
    pub fn may_show_up_to(&self, stream: StreamId) -> u64 {
        let documents = &self.0.replica.documents;
        if !documents.stranded.is_empty() || !documents.renumberings.is_empty() {
            return u64::MAX;
        }
        // A preview, or a base that has come ahead, is of a checkpoint.
        let end = |ids: &Version| ids.ranges(stream).last().map_or(0, |it| it.end);
        end(documents.have()).max(end(&documents.progress.newest().cut))
    }

    /// The ids of every edit that a read would include, unless it shows an old copy. Other documents' are among them.
    pub fn shown(&self, doc: &str) -> Option<Version> {
        self.1.find(self.0, doc).map(|doc| self.0.replica.documents.shown_ids(doc))
    }

    /// The revision that a read would give. It loads nothing.
    pub fn revision(&self, doc: &str) -> Option<Revision> {
        self.1.find(self.0, doc).map(|doc| self.0.replica.documents.catalog[doc].revision)
    }

    /// Whether the document's text has come ahead of its markers.
    pub fn is_preview(&self, doc: &str) -> bool {
        self.1.find(self.0, doc).is_some_and(|doc| self.0.replica.documents.previews.get(doc).is_some())
    }

    /// Whether a read shows a copy with stranded edits, in place of the fleet's.
    pub fn shows_old_copy(&self, doc: &str) -> bool {
        self.1.find(self.0, doc).is_some_and(|doc| self.0.replica.documents.shows_old_copy(doc))
    }

    /// Whether a neighbour that can be heard has nothing more of this document to send, and a read shows all of it.
    /// Shipmates that are cut off together cannot vouch for each other.
    pub fn is_fresh(&self, doc: &str) -> bool {
        let (peer, documents) = (&*self.0, &self.0.replica.documents);
        let shows_all = |doc| !documents.shows_old_copy(doc) && !documents.previews.hiding().any(|it| it == doc);
        let is_awaited = |doc| peer.links.may_be_bringing(doc, documents.demand.is_wanted(doc), &peer.network);
        let is_withheld =
            |doc| peer.links.withhold(documents.identity(doc), &peer.network) || peer.links.holds_back(doc);
        let caught_up = |doc| peer.is_fresh(doc) && shows_all(doc) && !is_awaited(doc) && !is_withheld(doc);
        self.1.find(self.0, doc).is_some_and(caught_up) && !is_site_cut_off(self) && !is_site_in_doubt(self)
    }

    /// The first ids of the text, from left to right, without keeping a view.
    pub fn peek_ids(&mut self, identity: &str) -> Result<Vec<Span>, Rejection> {
        let doc = read::existing(&self.0.replica.documents, identity)?;
        let runs = read::look_at(&mut self.0.env, &mut self.0.replica.documents, doc, |it| it.runs(0..it.len()))?;
        Ok(self.0.replica.documents.renumberings.first_runs(runs))
    }

    /// Its notices of text that it has shown in two orders, oldest first.
    pub fn reorderings(&mut self) -> Vec<Reordering> {
        self.0.replica.documents.reorderings.all(&mut self.0.env.store)
    }

    /// What became of each of its edits that was stranded.
    pub fn reports(&mut self) -> Vec<Report> {
        let mut reports = self.all_reports();
        reports.retain(|report| {
            report.is_for_clients() && !self.0.replica.reports.is_quiet(&mut self.0.env.store, report)
        });
        reports
    }

    /// The same with those that clients are not told of, since they only waited with another's edit. For a checker.
    pub fn all_reports(&mut self) -> Vec<Report> {
        self.0.replica.reports.all(&mut self.0.env, &mut self.0.replica.documents)
    }

    /// Whether one of its reports may yet be corrected.
    pub fn is_provisional(&self, report: &Report) -> bool {
        self.0.replica.reports.is_provisional(&self.0.replica.documents, report)
    }

    /// What damage has cost it, until that is dismissed.
    pub fn losses(&self) -> impl Iterator<Item = &Loss> {
        let is_told = |loss: &&Loss| self.1 == Lookup::ByIdentity || loss.doc.as_deref().and_then(sealed_by).is_none();
        self.0.replica.reports.losses.iter(&self.0.replica.documents).filter(is_told)
    }

    /// How many [`Inspector::reports`] there are, and what shows that they or its notices have changed. It is cheap.
    pub fn report_count(&mut self) -> ReportCount {
        self.0.replica.reports.count(&mut self.0.env.store, &self.0.replica.documents)
    }

    /// Each view's document, heap and live bytes.
    pub fn views(&self) -> Vec<(Arc<str>, usize, usize)> {
        let documents = &self.0.replica.documents;
        let views = documents.views.iter().filter(|&(doc, _)| !is_hidden(documents.identity(doc)));
        views.map(|(doc, view)| (self.1.label(self.0, doc), view.heap_bytes(), view.document.live_bytes())).collect()
    }
}

fn has_stranded_own(documents: &Documents) -> bool {
    documents.stranded.docs().any(|doc| documents.has_stranded_own(doc))
}

/// The fleet has members at other sites, and none of them is in contact, unless it has moved here since.
fn is_site_cut_off(it: &Inspector) -> bool {
    let members = it.ledger().into_iter().flat_map(|ledger| ledger.roster().members());
    let mut elsewhere = members.filter(|member| member.profile.site != it.0.config.profile.site).peekable();
    let network = &it.0.network;
    elsewhere.peek().is_some()
        && !(network.has_way_out() && elsewhere.any(|member| network.contact().contains(member.id)))
}

/// Contact comes back before any word of what is owed.
fn is_site_in_doubt(it: &Inspector) -> bool {
    let mut members = it.ledger().into_iter().flat_map(|ledger| ledger.roster().members());
    it.0.links.is_site_in_doubt(&it.0.network) && members.any(|member| member.profile.site != it.0.config.profile.site)
}

fn awaits_first_documents(peer: &Peer) -> bool {
    !peer.replica.documents.progress.has_caught_up()
        && !peer.situation().is_out_for_good()
        && !peer.readiness.has_all_of_its_host(&peer.situation())
}

impl SoleCopy {
    /// None also if this peer has never made an edit.
    pub fn of(Inspector(peer, _): &Inspector) -> Option<SoleCopy> {
        let documents = &peer.replica.documents;
        let has_written = || documents.have().streams().rev().any(|it| Some(PeerId::author_of(it)) == documents.me());
        holders::why_unkept(peer).filter(|_| has_written())
    }
}
