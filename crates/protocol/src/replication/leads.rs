//! Sending [leads](crate::documents::lead): the net change first, and then each change that is made on it.
//!
//! This runs beside the feed, and the feed counts on none of it. Whatever a neighbour is sent here, it is sent again for
//! its journal, when nothing else is owed. So a neighbour may refuse a net change without a word.
//!
//! One that takes it says what its lead shows, and so becomes a **follower**. It is sent the changes that it lacks: those
//! on this peer's own lead if there is one, and else those in the journal. If they rest on something that the follower has
//! not got, it is told so, and speaks again once it has.

use super::access::DocAccess;
use super::feed_context::FeedContext;
use super::message::{Garbage, Message};
use crate::change::{Change, DocId, highest_clock};
use crate::codec::{ChangeDecoder, ChangeEncoder, Coding};
use crate::documents::journal::Replay;
use crate::documents::lead::{Footing, Lead, through, tips};
use crate::documents::leading;
use crate::documents::{Arrival, Documents};
use crate::ledger::Checkpoint;
use crate::time::Time;
use driftline_text::{Id, Version};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// A larger net change is not sent.
pub(super) const MAX_NET_BYTES: usize = 16 << 20;
/// The least time between two rounds of changes, and how many may gather for one.
const PACE: Duration = Duration::from_millis(200);
const MAX_GATHERED: usize = 1_000;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Following {
    /// It may lack changes that are in the store.
    Behind,
    /// It gets them as they come.
    Live,
    /// It has been told what it lacks for them.
    Unfooted,
}

/// A neighbour's lead.
struct Follower {
    serial: u32,
    level: Checkpoint,
    /// Each stream as far as it has it.
    ids: Version,
    state: Following,
}

impl Follower {
    fn has(&self, id: Id) -> bool {
        self.ids.contains(id) || self.level.cut.contains(id)
    }
}

/// The sending end.
#[derive(Default)]
pub struct LeadFeed {
    /// Owed documents that wait for their net change to go first.
    pub(super) offers: VecDeque<DocId>,
    /// What is left of the first one's.
    pub(super) offer: VecDeque<u8>,
    /// The documents that have had that turn, and whether a net change was sent.
    pub(super) considered: BTreeMap<DocId, bool>,
    /// The documents whose net change the neighbour has sent. Until its originals come, the feed takes it to lack them.
    pub(super) heard: BTreeSet<DocId>,
    /// Whether the neighbour's backlog is long enough for leads, and until when that stands.
    pub(super) is_long: (bool, Time),
    followers: BTreeMap<DocId, Follower>,
    /// The documents whose changes on this peer's lead go by the feed, since the neighbour has that lead's originals.
    pub(super) journalled: BTreeSet<DocId>,
    catching_up: Option<(DocId, Replay)>,
    gathered: Vec<(DocId, Change)>,
    not_before: Time,
}

impl LeadFeed {
    /// The neighbour's lead of this `serial` shows `level` and `ids`.
    pub fn follow(&mut self, doc: DocId, serial: u32, level: Checkpoint, ids: Version) {
        self.interrupt(doc);
        self.followers.insert(doc, Follower { serial, level, ids, state: Following::Behind });
    }

    pub fn unfollow(&mut self, doc: DocId) {
        self.interrupt(doc);
        self.followers.remove(&doc);
    }

    /// The changes to come no longer follow from those that were sent or gathered.
    pub fn interrupt(&mut self, doc: DocId) {
        self.gathered.retain(|(other, _)| *other != doc);
        self.catching_up.take_if(|(other, _)| *other == doc);
        self.followers.get_mut(&doc).into_iter().for_each(|follower| follower.state = Following::Behind);
    }

    /// This peer's own lead has begun or ended.
    pub fn note_own_lead(&mut self, doc: DocId) {
        self.interrupt(doc);
        self.considered.remove(&doc);
        self.journalled.remove(&doc);
    }

    /// What was taken from the store may have died since.
    pub fn reread(&mut self) {
        self.offer.clear();
        Vec::from_iter(self.followers.keys().copied()).into_iter().for_each(|doc| self.interrupt(doc));
    }

    pub fn gather(&mut self, doc: DocId, change: &Change) {
        if self.followers.get(&doc).is_some_and(|it| it.state == Following::Live && !it.has(change.span().start)) {
            if self.gathered.len() < MAX_GATHERED {
                self.gathered.push((doc, change.clone()))
            } else {
                self.interrupt(doc)
            }
        }
    }

    /// Whether the neighbour shows this document's lead, so that nobody is waiting for the originals.
    pub fn is_shown(&self, doc: DocId) -> bool {
        self.is_followed(doc) || self.considered.get(&doc) == Some(&true)
    }

    /// Whether the neighbour has said that it has a lead of this document.
    pub(super) fn is_followed(&self, doc: DocId) -> bool {
        self.followers.contains_key(&doc)
    }

    /// Whether it has, and that can take the changes that are here.
    pub(super) fn is_footed(&self, doc: DocId) -> bool {
        self.followers.get(&doc).is_some_and(|follower| follower.state != Following::Unfooted)
    }

    /// Whether a round of changes is due.
    pub(super) fn has_gathered(&self, now: Time) -> bool {
        !self.gathered.is_empty() && self.not_before <= now
    }

    /// When there is something to send, if the link has room.
    pub fn due(&self) -> Time {
        if !self.offers.is_empty() || self.catching_up.is_some() || self.first_behind().is_some() {
            Time::default()
        } else if self.gathered.is_empty() {
            Time::NEVER
        } else {
            self.not_before
        }
    }

    fn first_behind(&self) -> Option<DocId> {
        self.followers.iter().find(|(_, follower)| follower.state == Following::Behind).map(|(&doc, _)| doc)
    }

    /// Brings a follower that is behind one step further.
    pub(super) fn send_from_store(&mut self, turn: &mut FeedContext) {
        if let Some((doc, mut replay)) = self.catching_up.take() {
            self.send_changes(doc, || replay.take(), turn);
            self.catching_up = (!replay.is_done()).then_some((doc, replay));
        } else if let Some(doc) = self.first_behind() {
            self.catch_up(doc, turn);
        }
    }

    /// Takes the changes that a follower lacks out of the store, or tells it why it cannot have them.
    fn catch_up(&mut self, doc: DocId, turn: &mut FeedContext) {
        let (docs, follower) = (&mut turn.cx.docs, self.followers.get_mut(&doc).expect("it is behind"));
        let of_journal = || Footing { level: leading::beneath_journal(docs, doc), ids: Version::default() };
        let footing = docs.leads.get(doc).map_or_else(of_journal, |lead| lead.floor.clone());
        if follower.level.index < footing.level || !tips(&footing.ids).all(|tip| follower.has(tip)) {
            follower.state = Following::Unfooted;
            let name = docs.name(doc).clone();
            return turn.send(&Message::LeadLacks { doc: &name, footing });
        }
        let mut replay = Replay::default();
        match docs.leads.get(doc) {
            Some(_) => docs.replay_lead(doc, |id| follower.has(id), &mut replay),
            None => replay = docs.replay(doc, |id| follower.has(id)),
        }
        if replay.is_done() { follower.state = Following::Live } else { self.catching_up = Some((doc, replay)) }
    }

    /// Sends one message of the changes that `next` gives. Each is coded by itself, as a lead lasts only minutes.
    fn send_changes(&mut self, doc: DocId, mut next: impl FnMut() -> Option<Change>, turn: &mut FeedContext) {
        let (Some(follower), thresholds) = (self.followers.get_mut(&doc), *turn.cx.docs.thresholds()) else { return };
        let (name, mut batch) = (turn.cx.docs.name(doc).clone(), ChangeEncoder::new(Coding::Entropy));
        let mut send = |batch: &mut ChangeEncoder| {
            let batch = std::mem::replace(batch, ChangeEncoder::new(Coding::Entropy)).finish();
            (!batch.is_empty()).then(|| turn.send(&Message::OnLead { serial: follower.serial, batch: &batch }))
        };
        let mut sent = Vec::new();
        while batch.len() < thresholds.piece_bytes
            && let Some(change) = next()
        {
            if batch.unpacked_bytes() + change.unpacked_bytes() > thresholds.limits.unpacked_batch_bytes {
                send(&mut batch);
            }
            batch.push(DocId(0), &name, &change);
            sent.push(through(change.span()));
        }
        send(&mut batch);
        follower.ids.extend(sent);
    }

    pub(super) fn send_gathered(&mut self, turn: &mut FeedContext) {
        self.not_before = turn.cx.now + PACE;
        let mut by_doc = BTreeMap::<DocId, VecDeque<Change>>::new();
        self.gathered.drain(..).for_each(|(doc, change)| by_doc.entry(doc).or_default().push_back(change));
        for (doc, mut changes) in by_doc {
            while !changes.is_empty() {
                self.send_changes(doc, || changes.pop_front(), turn);
            }
            let shown = turn.cx.docs.leads.get(doc).is_none().then(|| turn.cx.docs.shown(doc));
            if let Some((follower, shown)) =
                self.followers.get_mut(&doc).zip(shown).filter(|it| it.0.level.index < it.1.index)
            {
                follower.level = shown.clone();
            }
        }
    }
}

/// The receiving end.
#[derive(Default)]
pub struct LeadIntake {
    /// What has come of a net change.
    arriving: Vec<u8>,
    /// The serial of each lead that the neighbour has been told of.
    told: BTreeMap<DocId, u32>,
    /// What it has said that they lack.
    lacks: BTreeMap<DocId, Footing>,
}

impl LeadIntake {
    /// Returns the net change's bytes if this piece completes it.
    pub fn add_piece(&mut self, is_first: bool, is_last: bool, bytes: &[u8]) -> Result<Option<Vec<u8>>, Garbage> {
        if is_first {
            self.arriving.clear();
        }
        self.arriving.extend_from_slice(bytes);
        if self.arriving.len() > MAX_NET_BYTES {
            Err(Garbage)
        } else {
            Ok(is_last.then(|| std::mem::take(&mut self.arriving)))
        }
    }

    pub fn note_lack(&mut self, doc: DocId, footing: Footing) {
        if self.told.contains_key(&doc) {
            self.lacks.insert(doc, footing);
        }
    }

    /// A document whose lead has begun or ended, or has come to have what it lacked, since the neighbour was last told.
    pub fn news(&mut self, documents: &Documents) -> Option<DocId> {
        let is_footed = |lead: &Lead, footing: &Footing| {
            leading::level(documents, lead).index >= footing.level && tips(&footing.ids).all(|tip| lead.has(tip.into()))
        };
        let is_news = |&(doc, lead): &(DocId, &Lead)| {
            self.told.get(&doc) != Some(&lead.serial) || self.lacks.get(&doc).is_some_and(|it| is_footed(lead, it))
        };
        let ended = || self.told.keys().copied().find(|&doc| documents.leads.get(doc).is_none());
        let doc = documents.leads.iter().find(is_news).map(|(doc, _)| doc).or_else(ended)?;
        self.lacks.remove(&doc);
        match documents.leads.get(doc) {
            Some(lead) => self.told.insert(doc, lead.serial),
            None => self.told.remove(&doc),
        };
        Some(doc)
    }
}

/// Puts a batch of changes on the lead of this `serial`, if that is still there. Stops at one that is dead.
pub fn hear_changes(serial: u32, batch: &[u8], docs: &mut DocAccess) -> Result<Arrival, Garbage> {
    let Some((doc, _)) = docs.leads.iter().find(|(_, lead)| lead.serial == serial) else {
        return Ok(Arrival::Duplicate);
    };
    let mut changes = Vec::new();
    ChangeDecoder::new(docs.thresholds().limits.unpacked_batch_bytes).decode(batch, |_| doc, &mut changes)?;
    let most_clock = highest_clock(docs.progress.read());
    for (_, change) in changes {
        if change.clock() > most_clock {
            return Err(Garbage);
        } else if docs.receive_on_lead(doc, serial, &change) == Arrival::Dead {
            return Ok(Arrival::Dead);
        }
    }
    Ok(Arrival::New)
}
