//! One neighbour: who may be told what, and when to say it.

use super::Backlog;
use super::access::DocAccess;
use super::custody::Custody;
use super::dates::DateReader;
use super::feed::{Feed, Turn};
use super::intake::{Freshness, Intake, Stage};
use super::message::{Mention, Message, Subscription};
use super::outbox::Outbox;
use crate::change::{Change, DocId, Index};
use crate::codec::{ChangeDecoder, VersionDecoder, encode_version};
use crate::config::Config;
use crate::documents::{Documents, Fetch};
use crate::env::DocEvent;
use crate::identity::{Key, PeerId};
use crate::ledger::{Checkpoint, Denial, Ledger, Standing};
use crate::network::{LinkId, Network};
use crate::store;
use crate::time::Time;
use crate::wait::Cause;
use driftline_rules::Rule;
use driftline_text::Span;
use std::collections::{BTreeMap, BTreeSet};

pub struct Surroundings<'a> {
    pub now: Time,
    pub docs: DocAccess<'a>,
    pub network: &'a mut Network,
}

impl<'a> Surroundings<'a> {
    /// For one call.
    pub fn new(docs: DocAccess<'a>, network: &'a mut Network) -> Surroundings<'a> {
        Surroundings { now: docs.now(), docs, network }
    }
}

/// What the two ends of a link are, if documents may pass between them.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Syncing {
    Members,
    /// Both are removed. They can vouch for nothing, and only keep each other's text in step.
    Crew,
}

pub struct Link {
    pub key: Key,
    /// None until the roster has the neighbour.
    pub(super) neighbour: Option<PeerId>,
    /// Whether it leads to this peer's parent, and whether it stays within the site.
    pub upward: bool,
    pub local: bool,
    /// The neighbour is in the roster or is a contact, so it may be told the ledger.
    known: bool,
    /// It is known and neither retired nor revoked, so it may be believed. Whoever holds such a key now may lie.
    pub(super) trusted: bool,
    /// It said more than an untrusted key may. What follows may lean on that, so none of it can be decoded.
    pub(super) is_out_of_step: bool,
    /// This peer is in its own roster. Until then its neighbour would not listen to what it wants.
    is_listed: bool,
    syncing: Option<Syncing>,
    /// How far the neighbour has read, or will have. None before its greeting.
    pub(super) their_read: Option<Index>,
    /// How far it had read when it greeted this peer.
    pub(super) first_read: Option<Index>,
    /// Where in the ledger this peer was last admitted.
    admitted: Index,
    pub(super) wanted: BTreeSet<DocId>,

    pub(super) outbox: Outbox,
    pub(super) feed: Option<Feed>,
    pub intake: Intake,
    pub(super) custody: Custody,
    pub(super) changes: ChangeDecoder,
    pub(super) cuts: VersionDecoder,
    pub(super) dates: DateReader,
    /// What the neighbour last warned of.
    pub(super) backlog: Backlog,
}

impl Link {
    pub fn open(id: LinkId, key: Key, local: bool, upward: bool, term: u64, cx: &mut Surroundings) -> Link {
        let mut link = Link {
            key,
            neighbour: None,
            upward,
            local,
            known: false,
            is_out_of_step: false,
            trusted: false,
            is_listed: false,
            syncing: None,
            their_read: None,
            first_read: None,
            admitted: Index(0),
            wanted: BTreeSet::new(),
            outbox: Outbox::new(cx.now, id, local, cx.network.rate_kbit(id), *cx.docs.thresholds()),
            feed: None,
            intake: Intake::default(),
            custody: Custody::default(),
            changes: ChangeDecoder::new(cx.docs.thresholds().limits.unpacked_batch_bytes),
            cuts: VersionDecoder::new(),
            dates: DateReader::new(cx.now),
            backlog: Backlog::default(),
        };
        link.send(&Message::Hello { read: cx.docs.progress.read(), term }, cx);
        link
    }

    pub fn close(self, docs: &mut DocAccess) {
        self.feed.into_iter().for_each(|feed| feed.end(docs));
        self.wanted.into_iter().for_each(|doc| docs.unwant(doc));
    }

    pub fn id(&self) -> LinkId {
        self.outbox.link
    }

    /// Decides afresh what may pass, and asks to be let in if this peer is not a member.
    pub fn admit(&mut self, ledger: Option<&Ledger>, config: &Config, cx: &mut Surroundings) {
        let [me, them] = [&config.profile.key, &self.key].map(|key| ledger?.roster().by_key(key));
        let (ours, theirs) = (me.map(|me| me.standing), them.map(|them| them.standing));
        (self.neighbour, self.admitted) = (them.map(|them| them.id), me.map(|me| me.admitted).unwrap_or_default());
        self.known = theirs.is_some() || config.contacts.contains(&self.key);
        self.trusted = self.known && !theirs.is_some_and(Standing::is_final);
        if self.trusted && self.is_out_of_step {
            // Only a new greeting makes it send that again.
            return cx.network.drop_link(cx.now, self.id());
        }
        let syncing = match ours.zip(theirs) {
            Some((Standing::Member, Standing::Member)) => Some(Syncing::Members),
            Some((Standing::Removed, Standing::Removed)) => Some(Syncing::Crew),
            _ => None,
        };
        if std::mem::replace(&mut self.syncing, syncing) != syncing {
            self.intake.reset();
        }
        match (ours, config.invitation) {
            (None, Some(invitation)) if self.trusted => {
                self.send(&Message::Join { profile: config.profile.clone(), invitation }, cx);
            }
            (Some(Standing::Removed), _) if theirs == Some(Standing::Member) => self.send(&Message::Return, cx),
            _ => {}
        }
        if ours.is_some() && !std::mem::replace(&mut self.is_listed, true) {
            cx.docs.demand.wanted().collect::<Vec<_>>().into_iter().for_each(|doc| self.tell_wanted(doc, true, cx));
        }
    }

    fn is_between_members(&self) -> bool {
        self.syncing == Some(Syncing::Members)
    }

    /// Whether both feeds run, and neither has anything to send that it can.
    pub fn is_idle(&self) -> bool {
        self.intake.is_idle() && self.feed.as_ref().is_some_and(|feed| feed.announced && !feed.has_backlog())
    }

    pub fn deny(&mut self, denial: Denial, cx: &mut Surroundings) {
        self.send(&Message::Denied(denial, cx.docs.progress.read()), cx);
    }

    /// None unless the neighbour is a member that can be heard, and takes this peer for one too.
    pub fn freshness(&self, network: &Network) -> Option<&Freshness> {
        let is_heard = self.is_between_members() && !self.has_not_read_of_us() && network.is_alive(self.id());
        is_heard.then_some(&self.intake.freshness)
    }

    /// Such a neighbour sends no documents, and never says what it owes.
    fn has_not_read_of_us(&self) -> bool {
        self.is_between_members() && self.feed.is_none() && self.first_read.is_some_and(|read| read < self.admitted)
    }

    /// Nothing, unless the neighbour is a member that can be heard.
    pub fn backlog(&self, network: &Network) -> Backlog {
        if self.backlog == Backlog::default() || self.freshness(network).is_none() {
            Backlog::default()
        } else {
            self.backlog
        }
    }

    /// Passes on what the other neighbours have warned of. A link that is down is told only the last of it.
    pub fn relay(&mut self, now: Time, backlog: Backlog, network: &mut Network) {
        if self.freshness(network).is_some() {
            self.outbox.relay(now, backlog, network);
        }
    }

    /// Why no documents pass, if one end has not read of the other or they do not fit. This peer has `read` so far.
    pub fn obstacle(&self, read: Index) -> Option<Cause> {
        let first_read = self.first_read?;
        if !self.known {
            return (first_read > read).then_some(Cause::UnknownNeighbour);
        }
        if self.intake.keeps_refusing() {
            return Some(Cause::Unfit);
        }
        self.has_not_read_of_us().then_some(Cause::UnknownToNeighbour)
    }

    /// Whether the neighbour has said that it holds this change, which was made here.
    pub fn has_delivered(&self, ids: Span) -> bool {
        self.is_between_members() && self.custody.is_taken(ids)
    }

    /// Ids will come again as new edits, so old versions must be neither sent nor taken. The neighbour that `told_it`
    /// had withdrawn its own by then, so its feed goes on: a catch-up that began afresh at every claim might never end.
    pub fn read_claim(&mut self, told_it: bool) {
        self.custody.forget();
        if told_it { self.feed.iter_mut().for_each(Feed::reread) } else { self.start_over() }
    }

    /// Both feeds must take stock again.
    fn start_over(&mut self) {
        self.intake.reset();
        self.feed.iter_mut().for_each(Feed::reread);
    }

    pub fn pass_on(&mut self, event: &DocEvent, cx: &mut Surroundings) {
        match event {
            DocEvent::Change(doc, change) => self.offer(*doc, change, cx),
            DocEvent::Base(doc, level) => self.feed.iter_mut().for_each(|feed| {
                feed.owe(*doc, level, self.wanted.contains(doc));
                feed.unpark();
            }),
            DocEvent::Wanted(doc) => self.tell_wanted(*doc, true, cx),
            DocEvent::Unwanted(doc) => self.tell_wanted(*doc, false, cx),
            DocEvent::DeltaReady => self.feed.iter_mut().for_each(|feed| {
                feed.unpark();
                self.wanted.iter().for_each(|&doc| feed.promote(doc));
            }),
            DocEvent::Hiding(doc) => self.tell_hiding(*doc, cx),
            DocEvent::Retracted => self.start_over(),
        }
    }

    fn offer(&mut self, doc: DocId, change: &Change, cx: &mut Surroundings) {
        let span = change.span();
        if !self.feed.as_ref().is_some_and(|feed| feed.is_due(doc, span)) {
            return;
        }
        let is_wanted = self.wanted.contains(&doc);
        let may_wait = !is_wanted && !self.upward && self.feed.as_ref().is_some_and(|feed| !feed.has_backlog());
        let sidetracks = self.outbox.sidetracks(doc, may_wait);
        let (batched, full) = (self.outbox.batch_bytes(), self.outbox.full_batch());
        let has_room = if sidetracks {
            self.outbox.has_room_in_siding(cx.network)
        } else {
            batched < full || batched < self.outbox.capacity(cx.network) + if is_wanted { full } else { 0 }
        };
        let flows = has_room && self.may_feed(cx);
        let Some(feed) = &mut self.feed else { return };
        if !flows || !feed.announced {
            return feed.owe(doc, cx.docs.shown(doc), is_wanted);
        }
        feed.note_change(span);
        self.outbox.date(doc, cx);
        if sidetracks {
            cx.docs.counts().bump("change sidetracked");
            return self.outbox.sidetrack(doc, cx.docs.name(doc), change);
        }
        self.outbox.push(cx.network, doc, cx.docs.name(doc), change);
        if self.upward || is_wanted {
            self.outbox.hurry();
        }
        if self.outbox.batch_bytes() >= full && cx.network.room(self.id()) > 0 {
            self.outbox.send_batch(cx.now, cx.network);
        }
    }

    /// `ledger-first`: each end has read as far as the other before a change is sent.
    fn may_feed(&self, cx: &Surroundings) -> bool {
        let read = cx.docs.progress.read();
        let level = self.their_read >= Some(read) && self.feed.as_ref().is_some_and(|feed| feed.read <= read);
        self.syncing.is_some() && (level || !Rule::LedgerFirst.holds()) && cx.network.is_alive(self.id())
    }

    /// Whether to say now what could as well be said later, and then only once.
    fn is_listening(&self, network: &Network) -> bool {
        network.is_alive(self.id()) && !network.is_congested(self.id())
    }

    /// A link that is down or congested is told nothing, so that it gets one update for however long that lasted.
    pub fn tell_ledger(&mut self, ledger: &Ledger, cx: &mut Surroundings) {
        let behind = self.their_read.filter(|&read| read < ledger.index() && self.known);
        let Some(read) = behind.filter(|_| self.is_listening(cx.network)) else { return };
        let update = ledger.update_since(read);
        let [newest, stable] = [&update.newest, &update.stable].map(|checkpoint| self.outbox.mention(checkpoint));
        let bytes = self.outbox.send(cx.now, cx.network, &Message::Ledger { newest, stable, rest: &update.rest });
        cx.docs.counts().add("stability-bytes", if self.local { 0 } else { bytes as u64 });
        self.outbox.share(&update.newest);
        self.their_read = Some(ledger.index());
    }

    /// Says whatever is due. Returns when to call again, if nothing happens before.
    pub fn speak(&mut self, ledger: &Ledger, upstream: Option<&Freshness>, cx: &mut Surroundings) -> Time {
        self.tell_ledger(ledger, cx);
        let mut ask_at = Time::NEVER;
        if self.syncing.is_some() && self.intake.stage == Stage::Unsubscribed && self.is_listening(cx.network) {
            if self.intake.ask_at <= cx.now { self.subscribe(cx) } else { ask_at = self.intake.ask_at }
        }
        while self.outbox.batch_due() <= cx.now && cx.network.room(self.id()) > 0 {
            self.outbox.send_batch(cx.now, cx.network);
        }
        let (mut deadline, mut backlog) = (self.tell_custody(cx).min(ask_at), false);
        if self.may_feed(cx)
            && let Some(feed) = &mut self.feed
        {
            feed.take_turn(&mut Turn {
                cx,
                outbox: &mut self.outbox,
                wanted: &self.wanted,
                upward: self.upward,
                upstream,
            });
            (deadline, backlog) = (deadline.min(feed.deadline()), feed.has_backlog());
        }
        let sending_since = self.feed.as_ref().and_then(Feed::sending_since);
        cx.network.set_transfer(self.id(), sending_since.into_iter().chain(self.intake.receiving_since()).min());
        let batch_due = self.outbox.batch_due();
        if !backlog && batch_due > cx.now {
            deadline.min(batch_due)
        } else if cx.network.room(self.id()) > 0 {
            cx.now
        } else {
            cx.network.wake_on_room(self.id());
            deadline
        }
    }

    /// It leans on no other message, so it goes past the outbox, which would send all that it has gathered first.
    fn tell_custody(&mut self, cx: &mut Surroundings) -> Time {
        if self.local || !self.is_between_members() || !cx.network.is_alive(self.id()) {
            return Time::NEVER;
        }
        if let Some(ids) = self.custody.news(cx.now, self.neighbour, cx.docs.have()) {
            cx.network.send(self.id(), store::encode(&Message::Custody(ids)));
        }
        self.custody.deadline()
    }

    fn subscribe(&mut self, cx: &mut Surroundings) {
        let docs = &cx.docs;
        let lost = docs.catalog.iter().filter(|(_, meta)| meta.is_damaged() || meta.fetch == Fetch::WholeBase);
        self.custody.subscribed(self.neighbour, docs.have());
        self.intake.serial += 1;
        self.intake.stage = Stage::Asked;
        let subscription = Subscription {
            serial: self.intake.serial,
            read: docs.progress.read(),
            stable: docs.stability.stable(),
            held: self.outbox.mention(docs.progress.held()),
            have: encode_version(docs.have(), &docs.progress.held().cut),
            ahead: self.by_checkpoint(docs, Documents::ahead),
            previews: self.by_checkpoint(docs, |documents, doc| documents.previews.at(doc)),
            lost: lost.map(|(_, meta)| (meta.name.to_string(), meta.least_base())).collect(),
            partial: docs.partial_bases(),
        };
        self.send(&Message::Subscribe(subscription), cx);
        cx.docs.previews.hiding().collect::<Vec<_>>().into_iter().for_each(|doc| self.tell_hiding(doc, cx));
    }

    fn by_checkpoint(
        &mut self,
        documents: &Documents,
        of: fn(&Documents, DocId) -> Option<&Checkpoint>,
    ) -> Vec<(Mention, Vec<String>)> {
        let mut groups = BTreeMap::new();
        for (doc, at) in documents.catalog.docs().filter_map(|doc| Some((doc, of(documents, doc)?))) {
            groups.entry(at.index).or_insert((at, Vec::new())).1.push(documents.name(doc).to_string());
        }
        groups.into_values().map(|(at, names)| (self.outbox.mention(at), names)).collect()
    }

    /// Wishes only travel towards the root, where most edits come from.
    fn tell_wanted(&mut self, doc: DocId, wanted: bool, cx: &mut Surroundings) {
        if self.upward && self.is_listed {
            let name = cx.docs.name(doc).clone();
            self.send(&Message::Want { doc: &name, wanted }, cx);
        }
    }

    fn tell_hiding(&mut self, doc: DocId, cx: &mut Surroundings) {
        if self.upward && self.outbox.thin {
            let name = cx.docs.name(doc).clone();
            self.send(&Message::Hiding { doc: &name }, cx);
        }
    }

    fn send(&mut self, message: &Message, cx: &mut Surroundings) {
        self.outbox.send(cx.now, cx.network, message);
    }
}
