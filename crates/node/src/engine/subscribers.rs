//! Who follows what over a live socket. A subscriber gets every change of what it watches, in order, or is cut off.

use super::awaits::{Among, Awaits};
use super::outbox::{self, Outbox};
use crate::live::FromPeer;
use crate::problem::{Code, Problem};
use crate::since_1970;
use bytes::Bytes;
use driftline_protocol::api::{Reach, Request};
use driftline_protocol::naming::{MAX_IDENTITY_BYTES, unpinned};
use driftline_protocol::store::Mark;
use driftline_protocol::{Growth, Inspector};
use driftline_text::Span;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

const MAX_AWAITS: usize = 100_000;
const STATE_PERIOD: Duration = Duration::from_millis(500);
/// Going through the awaited edits may take one part in this many of the time.
const AWAITS_SHARE: u32 = 20;
/// How often those are looked for too whose document has not grown, since it may have been renamed or have arrived.
const ALL_AWAITS_PERIOD: Duration = Duration::from_secs(1);
const ALL_AWAITS_SHARE: u32 = 500;
/// That waits so long for a turn that comes anyway, since a turn of its own costs far more than the look.
const ALL_AWAITS_SLACK: Duration = Duration::from_millis(150);

/// Names one client's subscription to one engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SubscriberId(u64);

struct Subscriber {
    outbox: Outbox,
    /// By what the client called each document, which is what its messages go on calling it.
    watches: HashMap<Arc<str>, Watch>,
    /// By the identity as the peer's outputs have it: each watch's key there, and whether it wants runs.
    by_identity: BTreeMap<Arc<str>, Vec<(Arc<str>, bool)>>,
    awaits: Awaits<Growth>,
    /// What the last look has found for it, and what earlier ones found, in order, that waits for the disk.
    found: Vec<News>,
    held: VecDeque<(Mark, News)>,
}

/// What a subscriber can only be told by looking. It must not overtake the changes that it speaks of.
enum News {
    /// A [`FromPeer::State`].
    State(FromPeer),
    /// The tag of an await.
    Shown(u64),
}

/// How a subscriber watches a document.
#[derive(Clone, Copy)]
pub struct WatchOptions {
    /// The document catches up first.
    pub open: bool,
    /// Its text and changes come with the ids of their characters.
    pub runs: bool,
}

struct Watch {
    identity: Arc<str>,
    options: WatchOptions,
    /// The newest of each stream. A retry or a recall may be of an older edit, and only within a stream can that be told.
    last_saved: Vec<Span>,
    /// What it was last told: a [`FromPeer::State`].
    told: Option<FromPeer>,
}

impl Watch {
    fn unpinned(&self) -> &str {
        unpinned(&self.identity).unwrap_or(&self.identity)
    }

    /// Its state, unless that is as it was last told.
    fn news(&mut self, doc: &Arc<str>, peer: &Inspector) -> Option<News> {
        let reach = self.last_saved.iter().map(|&ids| peer.reach(ids)).min();
        let name = peer.known(&self.identity).filter(|it| !it.is_trashed).map(|it| it.name);
        let (fresh, confirmed) = (peer.is_fresh(&self.identity), peer.is_confirmed_in(&self.identity));
        let state = FromPeer::State { doc: doc.clone(), name, fresh, confirmed, reach };
        (self.told.as_ref() != Some(&state)).then(|| News::State(self.told.insert(state).clone()))
    }

    fn unwatch(self) -> Request {
        Request::Unwatch { doc: self.identity, open: self.options.open }
    }
}

/// Work that is put off until it may be done again.
#[derive(Default)]
struct Job {
    wanted: bool,
    not_before: Option<Instant>,
}

impl Job {
    fn deadline(&self, now: Instant) -> Option<Instant> {
        self.wanted.then(|| self.not_before.unwrap_or(now))
    }
}

#[derive(Default)]
pub struct Subscribers {
    all: FxHashMap<SubscriberId, Subscriber>,
    count: u64,
    /// The watches that have had no state yet. They do not wait for the next look at them all.
    new_watches: Vec<(SubscriberId, Arc<str>)>,
    states: Job,
    awaits: Job,
    all_awaits: Job,
    swept: Option<Instant>,
}

impl Subscribers {
    pub fn add(&mut self, outbox: Outbox) -> SubscriberId {
        self.count += 1;
        let (watches, by_identity, awaits, found, held) = Default::default();
        self.all.insert(SubscriberId(self.count), Subscriber { outbox, watches, by_identity, awaits, found, held });
        SubscriberId(self.count)
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn contains(&self, id: SubscriberId) -> bool {
        self.all.contains_key(&id)
    }

    /// Closes every socket. Returns what the peer must stop watching, unless it is gone.
    pub fn clear(&mut self) -> Vec<Request> {
        let gone = std::mem::replace(self, Subscribers { count: self.count, ..Subscribers::default() }).all;
        gone.into_values().flat_map(|it| it.watches.into_values()).map(Watch::unwatch).collect()
    }

    /// Closes one socket, in the same way.
    pub fn dismiss(&mut self, id: SubscriberId) -> Vec<Request> {
        self.all.remove(&id).into_iter().flat_map(|it| it.watches.into_values()).map(Watch::unwatch).collect()
    }

    /// Forgets those that have left or lag too far. This and the next two return what the peer must stop watching.
    pub fn sweep(&mut self, now: Instant) -> Vec<Request> {
        let elapsed = now - self.swept.replace(now).unwrap_or(now);
        self.all.values_mut().for_each(|it| it.outbox.note_time(elapsed));
        outbox::close_the_slowest(self.all.values().map(|it| &it.outbox).filter(|it| it.has_stalled()));
        let gone = self.all.extract_if(|_, subscriber| subscriber.outbox.is_closed());
        gone.flat_map(|(_, it)| it.watches.into_values()).map(Watch::unwatch).collect()
    }

    pub fn watch(
        &mut self,
        id: SubscriberId,
        doc: Arc<str>,
        identity: Arc<str>,
        options: WatchOptions,
    ) -> Option<Request> {
        let mut watch = Watch { identity, options, last_saved: Vec::new(), told: None };
        let replaced = self.take(id, doc.clone());
        let Some(subscriber) = self.all.get_mut(&id) else { return Some(watch.unwatch()) };
        watch.last_saved.extend(replaced.iter().flat_map(|watch| &watch.last_saved));
        subscriber.by_identity.entry(watch.unpinned().into()).or_default().push((doc.clone(), options.runs));
        subscriber.watches.insert(doc.clone(), watch);
        self.new_watches.push((id, doc));
        replaced.map(Watch::unwatch)
    }

    pub fn unwatch(&mut self, id: SubscriberId, doc: Arc<str>) -> Option<Request> {
        self.take(id, doc).map(Watch::unwatch)
    }

    fn take(&mut self, id: SubscriberId, doc: Arc<str>) -> Option<Watch> {
        let subscriber = self.all.get_mut(&id)?;
        subscriber.held.retain(|(_, news)| !matches!(news, News::State(FromPeer::State { doc: of, .. }) if *of == doc));
        let watch = subscriber.watches.remove(&doc)?;
        let names = subscriber.by_identity.get_mut(watch.unpinned()).expect("each watch is listed there");
        names.retain(|(name, _)| *name != doc);
        if names.is_empty() {
            subscriber.by_identity.remove(watch.unpinned());
        }
        Some(watch)
    }

    /// That of the document which it watches under this name.
    pub fn identity_of(&self, id: SubscriberId, doc: &str) -> Option<Arc<str>> {
        Some(self.all.get(&id)?.watches.get(doc)?.identity.clone())
    }

    pub fn await_edit(&mut self, id: SubscriberId, doc: Arc<str>, ids: Span, tag: u64) -> Result<(), Problem> {
        match self.all.get_mut(&id) {
            Some(subscriber) if subscriber.awaits.len() < MAX_AWAITS && doc.len() <= MAX_IDENTITY_BYTES => {
                subscriber.awaits.add(doc, ids, tag);
                Ok(())
            }
            _ => Err(Code::Busy.because("this socket awaits too much already")),
        }
    }

    /// The next `state` speaks of this edit, even if it says the same as the last did.
    pub fn note_saved(&mut self, id: SubscriberId, doc: &str, ids: Span) {
        if let Some(Subscriber { watches, held, .. }) = self.all.get_mut(&id)
            && let Some(watch) = watches.get_mut(doc)
            && ids.len > 0
        {
            for (_, news) in held {
                // It was found before this edit was known to be saved, and will follow that answer.
                if let News::State(FromPeer::State { doc: of, reach, .. }) = news
                    && **of == *doc
                {
                    *reach = Some(Reach::ThisPeer);
                }
            }
            match watch.last_saved.iter_mut().find(|last| last.start.stream == ids.start.stream) {
                Some(last) if last.start.counter > ids.start.counter => {}
                Some(last) => *last = ids,
                None => watch.last_saved.push(ids),
            }
            watch.told = None;
        }
    }

    pub fn repeat_state(&mut self, id: SubscriberId, doc: &str) {
        if let Some(watch) = self.all.get_mut(&id).and_then(|subscriber| subscriber.watches.get_mut(doc)) {
            (watch.told, self.states.wanted) = (None, true);
        }
    }

    pub fn tell(&self, id: SubscriberId, message: &FromPeer) {
        if let Some(subscriber) = self.all.get(&id) {
            subscriber.outbox.push(encode(message));
        }
    }

    /// `change` makes the message, from what a watcher calls the document and whether it wants the ids of the characters.
    pub fn tell_watchers(&self, identity: &str, change: impl Fn(Arc<str>, bool) -> FromPeer) {
        // Nearly all watchers use one name, so it is enough to keep the last message of each form.
        let mut encoded: [Option<(_, _, Vec<_>)>; 2] = [None, None];
        let send = |(_, text, outboxes): (_, Bytes, Vec<&Outbox>)| outbox::push_to_all(&outboxes, text);
        for subscriber in self.all.values() {
            for (doc, runs) in subscriber.by_identity.get(identity).into_iter().flatten() {
                let last = &mut encoded[usize::from(*runs)];
                last.take_if(|(of, ..)| *of != doc).into_iter().for_each(send);
                let (.., outboxes) = last.get_or_insert_with(|| (doc, encode(&change(doc.clone(), *runs)), Vec::new()));
                outboxes.push(&subscriber.outbox);
            }
        }
        encoded.into_iter().flatten().for_each(send);
    }

    /// Closes the sockets that watch a document which is given up. Their clients get its successor when they come back.
    pub fn dismiss_watchers(&self, identity: &str) {
        let watchers = self.all.values().filter(|subscriber| subscriber.by_identity.contains_key(identity));
        watchers.for_each(|subscriber| subscriber.outbox.close());
    }

    /// Tells subscribers what was found for them, as far as it is `durable`. Call it after each [`Subscribers::review`].
    pub fn release(&mut self, durable: Mark, mut mark: impl FnMut() -> Mark) {
        for Subscriber { outbox, found, held, .. } in self.all.values_mut() {
            held.extend(found.drain(..).map(|news| (mark(), news)));
            while let Some((_, news)) = held.pop_front_if(|(mark, _)| *mark <= durable) {
                outbox.push(encode(&match news {
                    News::State(state) => state,
                    News::Shown(tag) => FromPeer::Shown { tag, at_micros: since_1970().as_micros() as u64 },
                }));
            }
        }
    }

    /// Finds what subscribers can only be told by looking. `stirred` says that anything may have changed.
    pub fn review(&mut self, now: Instant, peer: &Inspector, stirred: bool) {
        self.states.wanted |= stirred && self.all.values().any(|subscriber| !subscriber.watches.is_empty());
        self.awaits.wanted |= stirred && self.all.values().any(|subscriber| subscriber.awaits.len() > 0);
        self.all_awaits.wanted |= self.awaits.wanted;
        for (id, doc) in std::mem::take(&mut self.new_watches) {
            if let Some(Subscriber { found, watches, .. }) = self.all.get_mut(&id) {
                found.extend(watches.get_mut(&doc).and_then(|watch| watch.news(&doc, peer)));
            }
        }
        if self.states.deadline(now).is_some_and(|deadline| deadline <= now) {
            self.find_states(peer);
            self.states = Job { wanted: false, not_before: Some(now + STATE_PERIOD) };
        }
        if self.awaits.deadline(now).is_some_and(|deadline| deadline <= now) {
            let started = Instant::now();
            self.find_shown(peer, Among::Grown);
            self.awaits = Job { wanted: false, not_before: Some(now + started.elapsed() * AWAITS_SHARE) };
        }
        if self.all_awaits.deadline(now).is_some_and(|deadline| deadline <= now) {
            let started = Instant::now();
            self.find_shown(peer, Among::All);
            let pause = (started.elapsed() * ALL_AWAITS_SHARE).clamp(ALL_AWAITS_PERIOD, 10 * ALL_AWAITS_PERIOD);
            self.all_awaits = Job { wanted: false, not_before: Some(now + pause) };
        }
    }

    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        let all_awaits = self.all_awaits.deadline(now).map(|deadline| deadline + ALL_AWAITS_SLACK);
        [self.states.deadline(now), self.awaits.deadline(now), all_awaits].into_iter().flatten().min()
    }

    fn find_states(&mut self, peer: &Inspector) {
        for Subscriber { found, watches, .. } in self.all.values_mut() {
            found.extend(watches.iter_mut().filter_map(|(doc, watch)| watch.news(doc, peer)));
        }
    }

    fn find_shown(&mut self, peer: &Inspector, among: Among) {
        for Subscriber { found, awaits, .. } in self.all.values_mut() {
            found.extend(awaits.take_shown(peer, among).map(News::Shown));
        }
    }
}

fn encode(message: &FromPeer) -> Bytes {
    let mut text = serde_json::to_string(message).expect("our own messages always encode");
    text.shrink_to_fit();
    text.into()
}
