//! Comparing documents with the neighbours, so that no difference between two peers stays unseen.
//!
//! When a document has come to rest, each neighbour is told its [`Digest`]. One that differs begins a *dispute*, in which
//! both ends ask their other neighbours. A peer takes its rival's copy only if a second peer agrees with that, and keeps
//! its own text as a loss. If both have a second, the parent's copy wins. If neither has, both report, and keep what they have.

use super::replica::Replica;
use crate::api::Revision;
use crate::change::{DocId, Index};
use crate::documents::{Digest, Documents, Fetch, checkpoints_at_rest, hash_of_base};
use crate::env::{DocEvent, Env};
use crate::identity::PeerId;
use crate::network::Network;
use crate::replication::{Replication, fellow_member};
use crate::time::Time;
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A round tells each neighbour of so many documents, which takes about 25 bytes each.
const ROUND: Duration = Duration::from_secs(120);
const DOCS_PER_ROUND: usize = 16;
/// A neighbour that is new since the start is told of the last so many at once, and of the rest in sweeps.
const DOCS_AT_FIRST: usize = 4;
/// A sweep is one round in so many, which is one an hour. Laptops start often, and may have thousands of documents.
const ROUNDS_PER_SWEEP: usize = 30;
const FIRST_SWEEP: usize = 5;
/// How long the other neighbours have to answer.
const HEARING: Duration = Duration::from_secs(60);

/// The members that this peer has working links with.
pub(super) struct Neighbours {
    all: Vec<PeerId>,
    /// Those whose links carry no catch-up. Others would have nothing to compare yet, and need the bytes.
    level: Vec<PeerId>,
    parent: Option<PeerId>,
}

impl Neighbours {
    pub fn of(links: &Replication, network: &Network) -> Neighbours {
        let all = links.iter().filter_map(|link| fellow_member(link, network)).collect();
        let level =
            links.iter().filter(|link| link.is_idle()).filter_map(|link| fellow_member(link, network)).collect();
        Neighbours { all, level, parent: links.parent().and_then(|link| fellow_member(link, network)) }
    }
}

/// None of it is saved.
#[derive(Default)]
pub(super) struct Comparison {
    next_round: Option<Time>,
    /// For each document, the checkpoint since which it has been at rest, and its number in the order of coming to rest.
    rested: BTreeMap<DocId, (Index, usize)>,
    count: usize,
    told: BTreeMap<PeerId, Told>,
    rounds: usize,
    /// The last document that was swept.
    swept: Option<DocId>,
    /// Those of this round, so that a base is not loaded for each neighbour.
    hashes: BTreeMap<DocId, ((Index, Revision), [u8; 8])>,
    disputes: BTreeMap<DocId, Dispute>,
    /// The documents for which a rival's copy has been asked.
    yielded: BTreeSet<DocId>,
    /// Those that nobody could decide, each with the hash of the text that has been reported.
    undecided: BTreeMap<DocId, [u8; 8]>,
    /// To be sent.
    pub outbox: BTreeMap<PeerId, Vec<Digest>>,
}

/// What one neighbour has been told, by the documents' numbers in the order of coming to rest.
struct Told {
    /// These had come to rest before it was met.
    skipped: usize,
    /// How many of those the sweeps have yet to pass.
    unswept: usize,
    newest: usize,
}

struct Dispute {
    since: Time,
    ours: Digest,
    /// Each with whether it has a second.
    rivals: BTreeMap<PeerId, bool>,
}

impl Comparison {
    /// It sets no timer, since the scrub has the peer polled often enough.
    pub fn is_due(&mut self, now: Time) -> bool {
        now >= *self.next_round.get_or_insert(now + ROUND)
    }

    pub fn run_round(&mut self, env: &mut Env, replica: &mut Replica, neighbours: &Neighbours) {
        self.next_round = Some(env.now + ROUND);
        self.hashes.clear();
        self.review_yielded(&mut replica.documents, neighbours);
        let now = env.now;
        for (doc, dispute) in Vec::from_iter(self.disputes.extract_if(.., |_, it| now >= it.since + HEARING)) {
            self.decide(env, replica, neighbours, doc, &dispute);
        }
        self.note_rested(&replica.documents);
        let mut rested = Vec::from_iter(self.rested.iter().map(|(&doc, &(_, number))| (number, doc)));
        rested.sort_unstable();
        let sweep = self.next_sweep(env);
        for &peer in &neighbours.level {
            let skipped = self.count.saturating_sub(DOCS_AT_FIRST);
            let unswept = rested.partition_point(|it| it.0 <= skipped);
            let told = self.told.entry(peer).or_insert(Told { skipped, unswept, newest: skipped });
            let mut due = Vec::from_iter(sweep.iter().filter(|it| it.0 <= told.skipped).take(told.unswept));
            told.unswept -= due.len();
            for news in rested[rested.partition_point(|it| it.0 <= told.newest)..].iter().take(DOCS_PER_ROUND) {
                told.newest = news.0;
                due.push(news);
            }
            for &(_, doc) in due {
                let digest = self.digest(env, &mut replica.documents, doc);
                digest.into_iter().for_each(|digest| self.tell(peer, digest));
            }
        }
    }

    /// The sweeps go round the documents that are at rest. They begin at another one after each start, so that a laptop which
    /// never runs for long gets to all of them too.
    fn next_sweep(&mut self, env: &Env) -> Vec<(usize, DocId)> {
        self.rounds += 1;
        if self.rounds % ROUNDS_PER_SWEEP != FIRST_SWEEP || self.rested.is_empty() {
            return Vec::new();
        }
        let anywhere = || env.rng.clone().random_range(0..self.rested.len());
        let passed = self.swept.map_or_else(anywhere, |last| self.rested.range(..=last).count());
        let circle = self.rested.iter().cycle().skip(passed).map(|(&doc, &(_, number))| (number, doc));
        let sweep = Vec::from_iter(circle.take(DOCS_PER_ROUND.min(self.rested.len())));
        self.swept = sweep.last().map(|it| it.1);
        sweep
    }

    pub fn hear(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        neighbours: &Neighbours,
        from: PeerId,
        theirs: Digest,
    ) {
        let overlaps = |&doc: &DocId| {
            let ours = checkpoints_at_rest(documents, doc);
            ours.is_some_and(|it| it.start().max(theirs.checkpoints.start()) <= it.end().min(theirs.checkpoints.end()))
        };
        let Some(doc) = documents.catalog.find(&theirs.doc).filter(|doc| documents.is_selected(*doc) && overlaps(doc))
        else {
            return;
        };
        let Some(ours) = self.digest(env, documents, doc) else { return };
        self.disputes.retain(|&other, dispute| other != doc || dispute.ours.hash == ours.hash);
        env.counts.bump(if ours.hash == theirs.hash { "digests agree" } else { "digests differ" });
        if ours.hash != theirs.hash {
            return self.note_rival(env.now, neighbours, doc, ours, (from, theirs.is_seconded));
        }
        if let Some(dispute) = self.disputes.get_mut(&doc).filter(|it| !it.ours.is_seconded) {
            dispute.ours.is_seconded = true;
            dispute.rivals.keys().for_each(|&rival| self.outbox.entry(rival).or_default().push(dispute.ours.clone()));
        }
        if theirs.is_disputed {
            self.tell(from, ours);
        }
    }

    fn note_rival(&mut self, now: Time, neighbours: &Neighbours, doc: DocId, ours: Digest, rival: (PeerId, bool)) {
        let begun = Dispute { since: now, ours: Digest { is_disputed: true, ..ours }, rivals: BTreeMap::new() };
        let (dispute, (rival, is_seconded)) = (self.disputes.entry(doc).or_insert(begun), rival);
        let is_news =
            |&&peer: &&PeerId| dispute.rivals.is_empty() || peer == rival && !dispute.rivals.contains_key(&rival);
        for &peer in neighbours.all.iter().filter(is_news) {
            self.outbox.entry(peer).or_default().push(dispute.ours.clone());
        }
        *dispute.rivals.entry(rival).or_default() |= is_seconded;
    }

    fn decide(&mut self, env: &mut Env, replica: &mut Replica, neighbours: &Neighbours, doc: DocId, dispute: &Dispute) {
        let wins = |&(&rival, &is_seconded): &(&PeerId, &bool)| {
            is_seconded && (!dispute.ours.is_seconded || neighbours.parent == Some(rival))
        };
        if let Some((&winner, _)) = dispute.rivals.iter().find(wins) {
            if self.yielded.insert(doc) {
                replica.documents.ask_for(doc, Fetch::Replacement(winner));
                env.effects.raise(DocEvent::Retracted);
            }
        } else if !dispute.ours.is_seconded {
            let is_new = self.undecided.insert(doc, dispute.ours.hash) != Some(dispute.ours.hash);
            if is_new && !replica.reports.losses.has_differed(replica.documents.identity(doc)) {
                replica.reports.losses.report_difference(env, &mut replica.documents, doc);
            }
            // It is compared again, since a second may yet come.
            self.rested.remove(&doc);
        }
    }

    /// Once the winner's copy has come, or the winner has gone, the document is compared anew.
    fn review_yielded(&mut self, documents: &mut Documents, neighbours: &Neighbours) {
        self.yielded.retain(|&doc| {
            match documents.catalog[doc].fetch {
                Fetch::Replacement(winner) if neighbours.all.contains(&winner) => return true,
                Fetch::Replacement(_) => documents.ask_for(doc, Fetch::Difference),
                Fetch::Difference | Fetch::NoPreview | Fetch::WholeBase => {}
            }
            self.rested.remove(&doc);
            false
        });
    }

    fn note_rested(&mut self, documents: &Documents) {
        let since = |doc| Some((*checkpoints_at_rest(documents, doc)?.start(), doc));
        let is_news = |(since, doc): &(Index, DocId)| self.rested.get(doc).is_none_or(|known| known.0 != *since);
        for (since, doc) in BTreeSet::from_iter(documents.catalog.docs().filter_map(since).filter(is_news)) {
            self.count += 1;
            self.rested.insert(doc, (since, self.count));
        }
    }

    fn digest(&mut self, env: &mut Env, documents: &mut Documents, doc: DocId) -> Option<Digest> {
        let checkpoints = checkpoints_at_rest(documents, doc)?;
        let state = (*checkpoints.start(), documents.catalog[doc].revision);
        let known = self.hashes.get(&doc).filter(|known| known.0 == state).map(|known| known.1);
        let hash = known.or_else(|| hash_of_base(env, documents, doc))?;
        self.hashes.insert(doc, (state, hash));
        Some(Digest {
            doc: documents.identity(doc).to_string(),
            checkpoints,
            hash,
            is_disputed: false,
            is_seconded: false,
        })
    }

    fn tell(&mut self, peer: PeerId, digest: Digest) {
        self.outbox.entry(peer).or_default().push(digest);
    }
}
