//! One peer: its replica of the text, the council and the network, wired together behind one commit.
//!
//! A driver hands it whatever has arrived and then calls [`Peer::poll`], which syncs the disk once and only then lets
//! anything out. That one gate is why nothing is called saved, shown, forwarded or acknowledged before it is durable.

mod examination;
mod founding;
pub(crate) mod fuzzing;
mod inspector;
mod motions;
mod profile;
mod replica;
mod requests;
mod sleep;
#[cfg(test)]
mod tests;
mod waits;

pub use examination::{Examination, Salvaged};
pub use founding::{Founding, found};
pub use inspector::Inspector;

use crate::api::{Output, Witness};
use crate::change::{DocId, Index};
use crate::chore::Chore;
use crate::clients::read;
use crate::config::Config;
use crate::council::{Context, Council};
use crate::documents::Progress;
use crate::env::{Env, USUAL_OUTPUTS};
use crate::identity::Key;
use crate::ledger::{BadUpdate, Denial, Ledger, Member};
use crate::network::{CatchUp, Event, LinkId, Network};
use crate::recovery::Parent;
use crate::replication::{Ask, Backlog, Freshness, Garbage, Link, Surroundings};
use crate::store::{Disk, DiskError, Store};
use crate::time::{Time, Wall};
use motions::Motions;
use profile::OwnProfile;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use replica::Replica;
use sleep::LastPoll;
use std::collections::{BTreeSet, VecDeque};

/// Others would rather not have a parent that is owed more documents than this.
const FAR_BEHIND_DOCS: u32 = 20;

type WitnessSink = Box<dyn FnMut(&Witness) + Send>;

pub struct Peer {
    config: Config,
    env: Env,
    replica: Replica,
    council: Council,
    network: Network,
    /// In the order that they came up, which is that of their ids.
    links: Vec<Link>,
    motions: Motions,
    own_profile: OwnProfile,

    /// The roster and the claim that the links last heard of.
    roster_index: Index,
    newest_claim: Index,
    /// It has caught up with another member since it started.
    confirmed: bool,
    /// Why the fleet would not have it, if a member has said, and how far that one had read.
    denied: Option<(Denial, Index)>,
    /// The neighbours whose ledgers have another history, until they follow this one or cease to be members.
    forked_from: BTreeSet<Key>,
    /// Documents that were asked for before they had come, and so are wanted.
    awaited: VecDeque<DocId>,
    last_poll: LastPoll,
    links_deadline: Time,
    /// Released by the next poll.
    synced: Vec<Output>,
    witness_sink: Option<WitnessSink>,
}

impl Peer {
    /// Recovers from `disk`, or begins to join if it is empty. `seed` must be fresh at each start.
    pub fn open(config: Config, disk: Box<dyn Disk>, seed: u64, now: Time, wall: Wall) -> Result<Peer, DiskError> {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut store = Store::open(disk)?;
        store.flush_after(config.thresholds.flush_bytes, rng.random());
        let read = Progress::read_on(&mut store);
        Council::drop_ledger_before(&mut store, read);
        let council = Council::open(&mut store, &config, rng.random(), now);
        let me = council.ledger().and_then(|ledger| ledger.roster().by_key(&config.profile.key)).map(|me| me.id);
        if council.ledger().is_none() {
            Progress::forget(&mut store);
        }
        let mut env = Env::new(store, &config, rng.random(), now, wall);
        let mut peer = Peer {
            replica: Replica::open(&mut env, &config, me),
            env,
            network: Network::new(&config, rng.random(), now),
            council,
            config,
            links: Vec::new(),
            motions: Motions::default(),
            own_profile: OwnProfile::default(),
            roster_index: Index(0),
            newest_claim: Index(0),
            confirmed: false,
            denied: None,
            forked_from: BTreeSet::new(),
            awaited: VecDeque::new(),
            last_poll: LastPoll(now, wall),
            links_deadline: now,
            synced: Vec::new(),
            witness_sink: None,
        };
        peer.env.store.check()?;
        peer.read_ledger(None);
        peer.env.store.check()?;
        Ok(peer)
    }

    /// Shows `sink` each witness before the commit that it belongs to, for a process that may be killed in between.
    pub fn witness_with(&mut self, sink: WitnessSink) {
        self.witness_sink = Some(sink);
    }

    /// If the packet waited for a busy driver, `now` should be when it arrived, even if that was before the last poll.
    pub fn handle_packet(&mut self, now: Time, from: Key, bytes: &[u8]) {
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

    /// Does all that is due, commits, and hands over what may now leave. Call it after each batch of inputs, and at the
    /// deadline. After an error the peer must be dropped; `out` then has only the witnesses of what may be on disk.
    pub fn poll(&mut self, now: Time, wall: Wall, out: &mut Vec<Output>) -> Result<(), DiskError> {
        self.poll_by(|| now, wall, out)
    }

    /// [`Peer::poll`], for a disk that takes time. Packets are stamped after the commit, because a slow sync that
    /// counted towards the round trip would pass for a queue on the link, and slow the link down.
    pub fn poll_by(&mut self, clock: impl Fn() -> Time, wall: Wall, out: &mut Vec<Output>) -> Result<(), DiskError> {
        let now = clock();
        (self.env.now, self.env.wall) = (now, wall);
        if self.last_poll.has_slept(now, wall, self.network.lag()) {
            // No document is fresh until a neighbour has answered a new subscription.
            self.links.iter_mut().for_each(|link| link.intake.reset());
        }
        self.network.advance(now);
        while let Some(event) = self.network.next_event() {
            self.handle_event(event);
        }
        self.env.store.is_cut_off = !self.links.iter().any(|link| self.network.is_alive(link.id()));
        self.env.store.scrub(now);
        self.resume();
        self.advance_fleet();
        self.speak();
        let committed = self.commit();
        out.append(&mut self.synced);
        self.synced.shrink_to(USUAL_OUTPUTS);
        committed?;
        self.network.transmit(clock(), |to, bytes| out.push(Output::Packet { to, bytes }));
        Ok(())
    }

    /// Work for another thread. Ask after each poll, unless one is under way.
    pub fn take_chore(&mut self) -> Option<Chore> {
        self.env.effects.take_chore()
    }

    pub fn deadline(&self) -> Time {
        if self.links.iter().any(|link| link.intake.can_resume()) {
            return self.env.now;
        }
        let others = [self.network.deadline(), self.council.deadline(), self.replica.deadline()];
        others.into_iter().fold(self.links_deadline, Time::min).min(self.env.store.scrub_deadline())
    }

    /// Has the next poll empty the logs, which gives back the space that they take.
    pub fn want_flush(&mut self) {
        self.env.store.want_thorough_flush();
    }

    /// Stops cleanly: leaves nothing in the log to replay, and says goodbye.
    pub fn close(mut self) -> Result<Vec<Output>, DiskError> {
        self.replica.documents.catalog.save_dates(&mut self.env.store);
        self.env.store.want_flush();
        self.commit()?;
        self.network.close(|to, bytes| self.synced.push(Output::Packet { to, bytes }));
        Ok(self.synced)
    }

    /// Syncs first, so that nothing is shown that a crash could take back. Right after a poll that is free.
    pub fn inspect(&mut self) -> Result<Inspector<'_>, DiskError> {
        self.commit()?;
        Ok(Inspector(self))
    }

    /// How often each rare path has run since the start. It needs no disk, so it can be asked of a peer that has failed.
    pub fn counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.env.counts.iter().chain(self.council.counts()).chain(self.network.counts())
    }

    /// Whether the answer to a read that is asked for now will include this edit.
    pub fn shows(&self, doc: &str, ids: driftline_text::Span) -> bool {
        let documents = &self.replica.documents;
        documents.catalog.find(doc).is_some_and(|doc| read::shows(documents, doc, ids))
    }

    /// Panics if the peer's state contradicts itself. It is slow, reads no disk, and is meant for tests to call after a poll.
    pub fn check_invariants(&self) {
        self.env.store.check_invariants();
        self.council.check_invariants();
        self.network.check_invariants();
        self.replica.check_invariants();
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        if let Some(sink) = &mut self.witness_sink {
            for output in self.env.effects.outputs() {
                let Output::Witness(witness) = output else { continue };
                sink(witness);
            }
        }
        let committed = self.env.store.commit();
        self.env.effects.drain_outputs(|output| {
            if committed.is_ok() || matches!(output, Output::Witness(_)) {
                self.synced.push(output);
            }
        });
        committed
    }

    fn handle_event(&mut self, event: Event) {
        let mut cx = Surroundings::new(self.replica.access(&mut self.env), &mut self.network);
        match event {
            Event::Up { link, key, local, upward } => {
                let term = self.council.ledger().map_or(0, |ledger| ledger.position().term);
                let mut link = Link::open(link, key, local, upward, term, &mut cx);
                link.admit(self.council.ledger(), &self.config, &mut cx);
                self.links.push(link);
                if self.has_twin() {
                    self.keep_profile_current();
                }
            }
            Event::Down { link } => self.close_link(link),
            Event::Message { link, bytes } => {
                if let Some(link) = self.links.iter_mut().find(|known| known.id() == link) {
                    link.intake.push_message(bytes);
                }
                self.hear_all(link);
            }
            Event::Routed { from, bytes } => self.council.handle(cx.now, from, &bytes),
        }
        self.spread_events();
    }

    fn close_link(&mut self, id: LinkId) {
        if let Some(at) = self.links.iter().position(|link| link.id() == id) {
            self.links.remove(at).close(&mut self.replica.access(&mut self.env));
            self.retract_for_link(id);
        }
    }

    /// Hears what has come on a link, as far as a base that is still being decoded.
    fn hear_all(&mut self, id: LinkId) {
        while let Some(link) = self.links.iter_mut().find(|link| link.id() == id) {
            if let Some(base) = link.intake.take_decoded() {
                let result = self.replica.install(&mut self.env, base);
                link.intake.note_installed(result, &mut self.replica.access(&mut self.env));
            }
            let bytes = link.intake.next_message();
            self.spread_events();
            let Some(bytes) = bytes else { return };
            if self.hear(id, &bytes).is_err() {
                self.env.counts.bump("garbage on a link");
                self.network.drop_link(self.env.now, id);
                self.close_link(id);
            }
            self.spread_events();
        }
    }

    /// Carries on with whatever was waiting for a chore.
    fn resume(&mut self) {
        self.replica.net_changes.review(&mut self.env, &self.replica.documents);
        while let Some(id) = self.links.iter().find(|link| link.intake.can_resume()).map(Link::id) {
            self.hear_all(id);
        }
    }

    fn hear(&mut self, id: LinkId, bytes: &[u8]) -> Result<(), Garbage> {
        let Some(link) = self.links.iter_mut().find(|link| link.id() == id) else { return Ok(()) };
        let key = link.key;
        match link.hear(bytes, &mut self.replica.access(&mut self.env))? {
            // Two ledgers that are equally long never meet in an update.
            Some(Ask::Compare(theirs)) => {
                let ours = self.council.ledger().map(Ledger::position);
                if ours.is_some_and(|ours| ours.index == theirs.index && ours.term != theirs.term) {
                    return Err(self.refuse(key, BadUpdate::Fork));
                }
                // The link stays until the neighbour has been sent this ledger, and so knows it too.
                if self.council.ledger().is_some_and(|ledger| ledger.leapt_over(theirs.index)) {
                    self.forked_from.insert(key);
                }
            }
            Some(Ask::Learn(update)) => {
                let before = self.council.ledger().map(Ledger::index);
                if let Err(why) = self.council.learn(&mut self.env.store, update) {
                    return Err(self.refuse(key, why));
                }
                if let Some(index) = self.council.ledger().map(Ledger::index).filter(|&index| Some(index) > before) {
                    link.note_read(index);
                    self.read_ledger(Some(id));
                }
            }
            Some(Ask::Admit(motion)) => self.hear_applicant(id, key, motion),
            Some(Ask::Stable(stable)) => self.hear_stable(stable),
            Some(Ask::Denied(denial, read)) => self.denied = Some((denial, read)),
            Some(Ask::Hold(checkpoint)) => match self.replica.hold_as_told(&mut self.env, checkpoint) {
                Ok(()) => _ = self.forked_from.remove(&key),
                Err(_unfit) => link.intake.reset(),
            },
            None if link.intake.is_fed() => _ = self.forked_from.remove(&key),
            None => {}
        }
        Ok(())
    }

    fn hear_stable(&mut self, stable: Index) {
        if self.replica.documents.stability.agree_with_crewmate(&mut self.env, stable) {
            self.read_ledger(None);
        }
    }

    fn refuse(&mut self, key: Key, why: BadUpdate) -> Garbage {
        if why == BadUpdate::Fork {
            self.env.counts.bump("fork refused");
            self.forked_from.insert(key);
        }
        Garbage
    }

    /// Follows every change to the ledger: withdraws what is dead, and only then tells the neighbours.
    fn read_ledger(&mut self, told_by: Option<LinkId>) {
        let write_off = self.council.take_write_off();
        let Some(ledger) = self.council.ledger() else { return };
        let me = ledger.roster().by_key(&self.config.profile.key).map(|me| me.id);
        self.replica.read_ledger(&mut self.env, ledger, me);
        write_off.into_iter().for_each(|checkpoint| self.replica.hold_as_it_is(&mut self.env, checkpoint));
        let roster_changed = std::mem::replace(&mut self.roster_index, ledger.roster_index()) != self.roster_index;
        let claimed = std::mem::replace(&mut self.newest_claim, ledger.newest_claim()) != self.newest_claim;
        if roster_changed {
            self.replica.cleanup.acknowledger.renew_row();
        }
        let mut cx = Surroundings::new(self.replica.access(&mut self.env), &mut self.network);
        cx.network.set_tickets(ledger.tickets());
        cx.network.set_voters(ledger.voters());
        if roster_changed {
            cx.network.set_roster(cx.now, ledger.roster());
            self.forked_from.retain(|key| ledger.roster().by_key(key).is_none_or(Member::is_member));
        }
        for link in &mut self.links {
            if roster_changed {
                link.admit(Some(ledger), &self.config, &mut cx);
            }
            if claimed {
                link.read_claim(told_by == Some(link.id()));
            }
            link.tell_ledger(ledger, &mut cx);
        }
        if roster_changed {
            self.keep_profile_current();
        }
        self.review_applicants();
        self.spread_events();
    }

    /// Tells every link what has happened to the documents.
    fn spread_events(&mut self) {
        if !self.env.effects.has_events() {
            return;
        }
        let events = self.env.effects.take_events();
        let mut cx = Surroundings::new(self.replica.access(&mut self.env), &mut self.network);
        for link in &mut self.links {
            events.iter().for_each(|event| link.pass_on(event, &mut cx));
        }
        self.env.effects.reuse(events);
    }

    /// Rows, claims and the council, until the ledger stands still.
    fn advance_fleet(&mut self) {
        while let Some(ledger) = self.council.ledger() {
            let (now, wall, read) = (self.env.now, self.env.wall, ledger.index());
            let (links, network, alone) = (&self.links, &self.network, self.is_alone());
            // The only voter holds every cut, so it need not wait for a silent member to say that it has caught up.
            let decides_alone = self.replica.documents.me().is_some_and(|me| ledger.voters() == [me]);
            let is_fresh = |doc| alone || freshness(links, network).map_or(decides_alone, |it| it.is_fresh(doc));
            let is_local = links.iter().any(|link| link.upward && link.local);
            let parent = if is_local { Parent::SameSite } else { Parent::Elsewhere };
            let claim = self.replica.advance_recovery(&mut self.env, ledger, is_fresh, parent);
            // A re-issued change must be offered before a checkpoint can be taken to cover it.
            self.spread_events();
            if let Some(row) =
                self.council.ledger().and_then(|ledger| self.replica.advance_cleanup(&mut self.env, ledger))
            {
                self.council.acknowledge(now, row);
            }
            claim.into_iter().for_each(|claim| self.submit_claim(claim));

            let (held, lacks_in_vain) = (self.replica.documents.progress.held().index, self.lacks_in_vain());
            let read_in_full = self.replica.documents.read_in_full();
            let (store, have) = (&mut self.env.store, self.replica.documents.have());
            let (parent, contact, lag) = (self.network.parent(), self.network.contact(), self.network.lag());
            self.council.advance(
                now,
                Context { store, wall, have, read: read_in_full, held, lacks_in_vain, parent, contact, lag },
            );
            while let Some((to, bytes)) = self.council.next_message() {
                self.network.route(to, bytes);
            }
            let moved = self.council.ledger().is_some_and(|ledger| ledger.index() != read);
            if moved {
                // What a lone voter decides is agreed only once it is on this disk. A failure fails the poll too.
                if self.commit().is_err() {
                    return;
                }
                self.read_ledger(None);
            }
            if !self.hear_decisions() && !moved {
                break;
            }
        }
        let standing = self.me().map(|me| me.standing);
        self.replica.maintain(&mut self.env, standing);
        self.spread_events();
        if !self.confirmed {
            self.confirm();
        }
    }

    /// It lacks part of the newest cut, and no link has anything left to carry.
    fn lacks_in_vain(&self) -> bool {
        self.council.ledger().is_some_and(|ledger| self.replica.documents.progress.held().index < ledger.newest().index)
            && self.me().is_some_and(Member::is_member)
            && !self.replica.net_changes.encoder.is_busy()
            && self.links.iter().all(|link| link.freshness(&self.network).is_none() || link.is_idle())
    }

    fn confirm(&mut self) {
        let caught_up = freshness(&self.links, &self.network).is_some_and(|freshness| freshness.behind() == 0);
        if caught_up {
            self.replica.documents.progress.note_caught_up(&mut self.env.store);
        }
        let documents = &self.replica.documents;
        let shows_old_copy = documents.stranded.docs().any(|doc| documents.shows_old_copy(doc));
        self.confirmed = (caught_up || self.is_alone()) && !self.knows_it_is_behind() && !shows_old_copy;
        if self.confirmed {
            self.awaited.drain(..).for_each(|doc| self.replica.documents.demand.unwant(&mut self.env.effects, doc));
            self.spread_events();
        }
    }

    fn speak(&mut self) {
        self.links_deadline = Time::NEVER;
        let Some(ledger) = self.council.ledger() else { return };
        let parent = self.links.iter().find(|link| link.upward);
        let upstream = parent.and_then(|link| link.freshness(&self.network)).filter(|up| up.behind() > 0).cloned();
        let is_far_behind = upstream.as_ref().is_some_and(|upstream| upstream.behind() > FAR_BEHIND_DOCS);
        self.network.set_catch_up(if is_far_behind { CatchUp::FarBehind } else { CatchUp::Done });
        let mut cx = Surroundings::new(self.replica.access(&mut self.env), &mut self.network);
        for link in &mut self.links {
            let upstream = upstream.as_ref().filter(|_| !link.upward);
            self.links_deadline = self.links_deadline.min(link.speak(ledger, upstream, &mut cx));
        }
        if self.env.effects.has_events() {
            self.links_deadline = self.env.now;
        }
        self.relay_backlogs();
    }

    /// Tells each neighbour of the backlogs that this peer is waiting for from the others.
    fn relay_backlogs(&mut self) {
        let is_source = |link: &Link, network: &Network| {
            let backlog = link.backlog(network);
            let owes_much = || link.freshness(network).is_some_and(|freshness| freshness.behind() > FAR_BEHIND_DOCS);
            backlog.elsewhere || (!link.upward && (backlog.documents > 0 || owes_much()))
        };
        let sources = self.links.iter().filter(|link| is_source(link, &self.network)).count();
        let from_above = self.links.iter().find(|link| link.upward).map_or(0, |up| up.backlog(&self.network).documents);
        for link in &mut self.links {
            let elsewhere = sources > usize::from(sources > 0 && is_source(link, &self.network));
            link.relay(
                self.env.now,
                Backlog { documents: if link.upward { 0 } else { from_above }, elsewhere },
                &mut self.network,
            );
        }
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

    /// It has yet to hold a checkpoint, or its own row shows that its disk is older than it once was.
    fn knows_it_is_behind(&self) -> bool {
        let row =
            self.council.ledger().zip(self.replica.documents.me()).map_or(Index(0), |(ledger, me)| ledger.row(me));
        self.replica.documents.progress.held().index < row.max(Index(1))
    }
}

/// The word that counts on how far behind this peer is: its parent's, or failing that the neighbour's that owes least.
fn freshness<'a>(links: &'a [Link], network: &Network) -> Option<&'a Freshness> {
    let heard = links.iter().filter_map(|link| Some((link.upward, link.freshness(network)?)));
    heard.min_by_key(|&(upward, freshness)| (!upward, freshness.behind())).map(|(_, freshness)| freshness)
}
