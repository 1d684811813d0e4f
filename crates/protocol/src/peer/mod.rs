//! One peer: its replica of the text, the council and the network, wired together behind one commit.
//!
//! A driver hands it whatever has arrived and then calls [`Peer::poll`], which commits once. All that it says passes one
//! `gate`, which is why nothing is called saved, shown or acknowledged before it is durable.

mod access;
mod background;
mod bans;
mod comparison;
mod conflicts;
mod departures;
mod events;
mod examination;
mod filing;
mod folder_state;
mod folders;
mod forks;
mod founding;
pub(crate) mod fuzzing;
mod gate;
mod healing;
mod history;
mod holders;
mod inspector;
mod inviting;
mod known_tables;
mod listed;
mod lookup;
mod lost_history;
mod mail;
mod muster;
mod own_changes;
mod own_tickets;
mod parcels;
mod poll;
mod post;
mod post_state;
mod profile;
mod protection;
mod readiness;
mod recent_reads;
mod registry;
mod replica;
mod requests;
mod revoked;
mod safekeeping;
mod sleep;
mod space;
mod submissions;
mod submit;
mod tables;
#[cfg(test)]
mod tests;
mod vouching;
mod waits;

pub use background::Background;
pub use conflicts::{Conflicts, Listing};
pub use examination::{Examination, OldLine, OldLines, Salvaged};
pub use filing::record_of_rename;
pub use folders::Folders;
pub use founding::{Founding, Past, found, narrow};
pub use gate::Gate;
pub use healing::{known_as, take_capture};
pub use history::{Recent, keep_history};
pub use holders::SoleCopy;
pub use inspector::{Growth, Inspector};
pub use listed::{ListCursor, Listed};
pub use parcels::{are_seals_due, awaited_by, correspondence};
pub use post::{is_gathering_for_the_post, wishes_by_parcel};
pub use protection::{followers_of, knowing_all_renames, protections};
pub use registry::Registry;
pub use revoked::{brought_back, revoked_edits, unconfirmed_docs};
pub use space::Space;
pub use submit::note_aboard;
pub use tables::{HeldTable, Tables};

use crate::api::{Observation, Output};
use crate::change::{DocId, Index};
use crate::config::Config;
use crate::council::Council;
use crate::env::Env;
use crate::identity::{Key, PeerSet};
use crate::job::Job;
use crate::ledger::{Denial, EpochKind, Member};
use crate::network::Network;
use crate::replication::{Filling, LinkContext, Replication};
use crate::store::DiskError;
use crate::time::Time;
use comparison::Comparison;
use driftline_text::work::Step;
use forks::Forks;
use gate::Commit;
use own_tickets::OwnTickets;
use profile::OwnProfile;
use readiness::{Readiness, Situation};
use replica::Replica;
use sleep::LastPoll;
use std::collections::VecDeque;
use submissions::Submissions;

type ObservationSink = Box<dyn FnMut(&Observation) + Send>;

/// One peer, as a state machine. It does nothing but in a call, and a seed and its inputs decide all that it does.
pub struct Peer {
    config: Config,
    env: Env,
    replica: Replica,
    council: Council,
    mail: mail::Mail,
    bans: bans::Bans,
    network: Network,
    links: Replication,
    filling: Filling,
    departures: departures::Departures,
    muster: Option<muster::Muster>,
    submissions: Submissions,
    own_changes: own_changes::OwnChanges,
    own_profile: OwnProfile,
    own_tickets: OwnTickets,

    /// The roster and the claim that the links last heard of.
    roster_index: Index,
    newest_claim: Index,
    readiness: Readiness,
    /// Why the fleet would not have it, if a member has said, and how far that one had read.
    denied: Option<(Denial, Index)>,
    folders: folder_state::FolderState,
    post: post_state::Post,
    forks: Forks,
    comparison: Comparison,
    /// The peers of the roster that have sent a forged ledger since this one started.
    forgers: PeerSet,
    /// Documents that were asked for before they had come, and so are wanted.
    awaited: VecDeque<DocId>,
    recent_reads: recent_reads::RecentReads,
    /// Since the start. It then goes by the ledger for which documents are fresh, while it has no neighbour.
    has_read_a_parcel: bool,
    last_poll: LastPoll,
    links_deadline: Time,
    /// Of the links' messages, when the poll began.
    unheard_bytes: usize,
    tables: known_tables::KnownTables,
    protections: known_tables::KnownProtections,
    /// What waits for the disk.
    pub gate: Gate,
    observation_sink: Option<ObservationSink>,
}

impl Peer {
    /// Shows `sink` each observation before the commit that it belongs to, for a process that may be killed in between.
    /// From now on there is no [`Observation::Grew`].
    pub fn observe_with(&mut self, sink: ObservationSink) {
        (self.observation_sink, self.env.effects.leaves_out_growth) = (Some(sink), true);
    }

    /// If the packet waited for a busy driver, `now` should be when it arrived, even if that was before the last poll.
    pub fn handle_packet(&mut self, now: Time, from: Key, bytes: &[u8]) {
        Step::Packet.charge(1);
        self.network.handle_packet(now, from, bytes);
    }

    /// See [`Network::take_newcomer`].
    pub fn take_newcomer(&mut self) -> Option<Key> {
        self.network.take_newcomer()
    }

    /// The transport has learned that this neighbour's process is gone.
    pub fn handle_reset(&mut self, now: Time, from: Key) {
        self.network.handle_reset(now, from);
    }

    /// This machine is on another network, so neighbours may be out of reach, or may not know where it is.
    pub fn handle_move(&mut self, now: Time) {
        self.network.handle_move(now);
    }

    /// Work for another thread. Ask after each poll, unless one is under way.
    pub fn take_job(&mut self) -> Option<Job> {
        self.env.effects.take_job()
    }

    /// When to call [`Peer::poll`] again if no input comes, and no sync ends.
    pub fn deadline(&self) -> Time {
        if let Some(deadline) = self.gate.deadline(&self.env.store.syncs) {
            return deadline;
        }
        if self.own_changes.are_due(&self.env.store.syncs) || self.links.iter().any(|link| link.intake.can_resume()) {
            return self.env.now;
        }
        if crate::documents::is_widening(&self.replica.documents) {
            return self.env.now;
        }
        let seals = self
            .me()
            .filter(|me| !me.standing.is_final() && !me.is_reader())
            .map_or(Time::NEVER, |_| self.replica.seals.deadline());
        let others =
            [self.network.deadline(), self.council.deadline(), self.bans.deadline(), self.replica.deadline(), seals];
        let store = [self.env.store.scrub_deadline(), self.env.store.syncs.deadline()];
        let tickets = self.submissions.asking.deadline.into_iter().chain([self.own_tickets.deadline()]);
        let others = others.into_iter().chain(self.muster.as_ref().map(|it| it.ends_at));
        others.chain(store).chain(tickets).chain(self.folders.ask_at).fold(self.links_deadline, Time::min)
    }

    /// For a driver that watches how full the volume is, or how far the syncs have got.
    pub fn space(&mut self) -> Space<'_> {
        Space::new(&mut self.env, &mut self.replica)
    }

    /// How often each rare path has run since the start. It needs no disk, so it can be asked of a peer that has failed.
    pub fn counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.env.counts.iter().chain(self.council.counts()).chain(self.network.counts())
    }

    /// Panics if the peer's state contradicts itself. It is slow, reads no disk, and is meant for tests to call after a poll.
    pub fn check_invariants(&self) {
        self.env.store.check_invariants();
        self.council.check_invariants();
        self.network.check_invariants();
        self.links.check_invariants();
        self.replica.check_invariants();
    }

    fn commit(&mut self, how: Commit) -> Result<(), DiskError> {
        self.replica.settle_listeners(&mut self.env);
        if let Some(sink) = &mut self.observation_sink {
            for output in self.env.effects.outputs() {
                let Output::Observation(observation) = output else { continue };
                sink(observation);
            }
        }
        self.gate.commit(&mut self.env, how)
    }

    /// Tells every link what has happened to the documents.
    fn spread_events(&mut self) {
        self.replica.reports.listen(&mut self.env, &self.replica.documents);
        offer_own_changes(self);
        if !self.env.effects.has_events() {
            return;
        }
        let events = self.env.effects.take_events();
        events.iter().for_each(|event| self.replica.seals.note(&self.replica.documents, self.env.now, event));
        let mut cx = LinkContext::new(self.replica.access(&mut self.env), &mut self.network);
        self.links.pass_on(&events, &mut cx);
        self.env.effects.reuse(events);
    }

    fn situation(&self) -> Situation<'_> {
        let is_sated = self.replica.documents.progress.is_sated(self.env.store.room);
        Situation {
            council: &self.council,
            network: &self.network,
            links: &self.links,
            replica: &self.replica,
            disk_age: self.env.disk_age,
            is_sated,
        }
    }

    fn is_joining(&self) -> bool {
        self.replica.documents.progress.held().index == Index(0) || may_only_read(self)
    }

    fn is_fresh(&self, doc: DocId) -> bool {
        self.is_alone() || self.links.freshness(&self.network).is_some_and(|freshness| freshness.is_fresh(doc))
    }

    /// Whether a parent or the ledger has shown that another process has this peer's key.
    fn has_twin(&self) -> bool {
        self.network.has_twin() || self.council.has_twin()
    }

    fn me(&self) -> Option<&Member> {
        self.council.ledger()?.roster().get(self.replica.documents.me()?)
    }

    /// A fleet of one has nobody to catch up with, once it is sure that it still is one.
    fn is_alone(&self) -> bool {
        let mut members = self.council.ledger().into_iter().flat_map(|ledger| ledger.roster().members());
        members.next().is_some_and(|first| Some(first.id) == self.replica.documents.me())
            && members.next().is_none()
            && self.council.status().confirmed
    }
}

/// Runs `work`, which must use no link. Unless it spreads events itself, the changes that it makes hold up no packet.
fn make_own_changes(peer: &mut Peer, work: impl FnOnce(&mut Peer)) {
    peer.spread_events();
    peer.own_changes.begin(&peer.env.store.syncs);
    work(peer);
    peer.own_changes.take_new(&mut peer.env, &mut peer.replica);
    peer.spread_events();
}

fn offer_own_changes(Peer { own_changes, env, replica, links, network, .. }: &mut Peer) {
    own_changes.offer_due(env, replica, links, network);
}

/// A newcomer that was [vouched for](vouching) has no number to write under until it is admitted. Cleanup may have passed
/// it by meanwhile, and then all that it wrote before it had caught up would have to be issued again.
fn may_only_read(peer: &Peer) -> bool {
    let Some((ledger, me)) = peer.council.ledger().zip(peer.me()) else { return true };
    let held = peer.replica.documents.progress.held().index;
    (Index(1)..ledger.stable().index.min(me.admitted)).contains(&held)
        && ledger.row(me.id) == Index(0)
        && ledger.epoch_of(me.id).is_some_and(|epoch| epoch.event == EpochKind::Joined)
}
