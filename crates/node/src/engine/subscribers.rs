//! Who follows what over a live socket. A subscriber gets every change of what it watches, in order, or is cut off.

use crate::live::FromPeer;
use crate::problem::{Code, Problem};
use crate::since_1970;
use bytes::Bytes;
use driftline_protocol::Inspector;
use driftline_protocol::api::{Reach, Request};
use driftline_text::Span;
use rustc_hash::FxHashMap;
use std::cell::LazyCell;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

const MAX_LAG_BYTES: usize = 64 << 20;
/// What a waiting message takes besides its text.
const MESSAGE_OVERHEAD_BYTES: usize = 96;
const MAX_AWAITS: usize = 100_000;
const STATE_PERIOD: Duration = Duration::from_millis(500);
/// Going through the awaited edits may take one part in this many of the time.
const AWAITS_SHARE: u32 = 20;

/// Names one client's subscription to one engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SubscriberId(u64);

/// Messages on their way to a client. Each holds its share of the allowed lag until it is dropped.
pub struct Outbox {
    sender: mpsc::UnboundedSender<(Bytes, OwnedSemaphorePermit)>,
    room: Arc<Semaphore>,
    _held: oneshot::Sender<()>,
}

/// Each is a [`FromPeer`] in JSON, with its share of the allowed lag.
pub type Messages = mpsc::UnboundedReceiver<(Bytes, OwnedSemaphorePermit)>;

/// The client's end of an outbox.
pub struct Inbox {
    /// In the order sent.
    pub messages: Messages,
    /// Ends when the engine lets go of the subscriber, however much is still to be sent.
    pub dismissal: oneshot::Receiver<()>,
}

impl Outbox {
    /// Both ends.
    pub fn new() -> (Outbox, Inbox) {
        let ((sender, messages), (_held, dismissal)) = (mpsc::unbounded_channel(), oneshot::channel());
        (Outbox { sender, room: Arc::new(Semaphore::new(MAX_LAG_BYTES)), _held }, Inbox { messages, dismissal })
    }

    /// After one message that did not fit, none is ever taken again.
    pub fn push(&self, text: Bytes) {
        match self
            .room
            .clone()
            .try_acquire_many_owned((text.len() + MESSAGE_OVERHEAD_BYTES).min(MAX_LAG_BYTES / 2) as u32)
        {
            Ok(share) => drop(self.sender.send((text, share))),
            Err(_) => self.room.close(),
        }
    }

    fn is_closed(&self) -> bool {
        self.room.is_closed() || self.sender.is_closed()
    }
}

struct Subscriber {
    outbox: Outbox,
    watches: HashMap<Arc<str>, Watch>,
    awaits: Vec<(Arc<str>, Span, u64)>,
}

/// How a subscriber watches a document.
#[derive(Clone, Copy)]
pub struct WatchOptions {
    /// The document catches up first.
    pub open: bool,
    /// Its text and changes come with the ids of their characters.
    pub runs: bool,
}

impl WatchOptions {
    fn unwatch(self, doc: Arc<str>) -> Request {
        Request::Unwatch { doc, open: self.open }
    }
}

struct Watch {
    options: WatchOptions,
    /// The newest of each stream. A retry or a recall may be of an older edit, and only within a stream can that be told.
    last_saved: Vec<Span>,
    /// What it was last told: fresh, confirmed, and the reach of `last_saved`.
    told: Option<(bool, bool, Option<Reach>)>,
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
    states: Job,
    awaits: Job,
}

impl Subscribers {
    pub fn add(&mut self, outbox: Outbox) -> SubscriberId {
        self.count += 1;
        self.all.insert(SubscriberId(self.count), Subscriber { outbox, watches: HashMap::new(), awaits: Vec::new() });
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
        gone.into_values().flat_map(|it| it.watches).map(|(doc, watch)| watch.options.unwatch(doc)).collect()
    }

    /// Forgets those that have left or lag too far. This and the next two return what the peer must stop watching.
    pub fn sweep(&mut self) -> Vec<Request> {
        let gone = self.all.extract_if(|_, subscriber| subscriber.outbox.is_closed());
        gone.flat_map(|(_, it)| it.watches).map(|(doc, watch)| watch.options.unwatch(doc)).collect()
    }

    pub fn watch(&mut self, id: SubscriberId, doc: Arc<str>, options: WatchOptions) -> Option<Request> {
        let Some(subscriber) = self.all.get_mut(&id) else { return Some(options.unwatch(doc)) };
        let last_saved = subscriber.watches.get(&doc).map(|watch| watch.last_saved.clone()).unwrap_or_default();
        let replaced = subscriber.watches.insert(doc.clone(), Watch { options, last_saved, told: None });
        self.states.not_before = None;
        replaced.map(|watch| watch.options.unwatch(doc))
    }

    pub fn unwatch(&mut self, id: SubscriberId, doc: Arc<str>) -> Option<Request> {
        let watch = self.all.get_mut(&id)?.watches.remove(&doc)?;
        Some(watch.options.unwatch(doc))
    }

    pub fn await_edit(&mut self, id: SubscriberId, doc: Arc<str>, ids: Span, tag: u64) -> Result<(), Problem> {
        match self.all.get_mut(&id) {
            Some(subscriber) if subscriber.awaits.len() < MAX_AWAITS && doc.len() <= 255 => {
                subscriber.awaits.push((doc, ids, tag));
                Ok(())
            }
            _ => Err(Code::Busy.because("this socket awaits too much already")),
        }
    }

    /// The next `state` speaks of this edit, even if it says the same as the last did.
    pub fn note_saved(&mut self, id: SubscriberId, doc: &str, ids: Span) {
        if let Some(watch) = self.all.get_mut(&id).and_then(|subscriber| subscriber.watches.get_mut(doc))
            && ids.len > 0
        {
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

    pub fn tell_watchers(&self, doc: &str, mut change: FromPeer) {
        self.tell_some_watchers(doc, &change, |options| options.runs);
        if let FromPeer::Change { runs, .. } = &mut change {
            *runs = None;
        }
        self.tell_some_watchers(doc, &change, |options| !options.runs);
    }

    fn tell_some_watchers(&self, doc: &str, message: &FromPeer, is_meant: impl Fn(WatchOptions) -> bool) {
        let text = LazyCell::new(|| encode(message));
        let watchers = self.all.values().filter(|it| it.watches.get(doc).is_some_and(|watch| is_meant(watch.options)));
        watchers.for_each(|it| it.outbox.push(text.clone()));
    }

    /// Tells subscribers what they can only be told by looking. `stirred` says that anything may have changed.
    pub fn review(&mut self, now: Instant, peer: &Inspector, stirred: bool) {
        self.states.wanted |= stirred && self.all.values().any(|subscriber| !subscriber.watches.is_empty());
        self.awaits.wanted |= stirred && self.all.values().any(|subscriber| !subscriber.awaits.is_empty());
        if self.states.deadline(now).is_some_and(|deadline| deadline <= now) {
            self.tell_states(peer);
            self.states = Job { wanted: false, not_before: Some(now + STATE_PERIOD) };
        }
        if self.awaits.deadline(now).is_some_and(|deadline| deadline <= now) {
            let started = Instant::now();
            self.tell_shown(peer);
            self.awaits = Job { wanted: false, not_before: Some(now + started.elapsed() * AWAITS_SHARE) };
        }
    }

    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        self.states.deadline(now).into_iter().chain(self.awaits.deadline(now)).min()
    }

    fn tell_states(&mut self, peer: &Inspector) {
        let confirmed = peer.is_confirmed();
        for Subscriber { outbox, watches, .. } in self.all.values_mut() {
            for (doc, watch) in watches {
                let (fresh, reach) = (peer.is_fresh(doc), watch.last_saved.iter().map(|&ids| peer.reach(ids)).min());
                if watch.told.replace((fresh, confirmed, reach)) != watch.told {
                    outbox.push(encode(&FromPeer::State { doc: doc.clone(), fresh, confirmed, reach }));
                }
            }
        }
    }

    fn tell_shown(&mut self, peer: &Inspector) {
        let at_micros = since_1970().as_micros() as u64;
        for Subscriber { outbox, awaits, .. } in self.all.values_mut() {
            for (.., tag) in awaits.extract_if(.., |(doc, ids, _)| peer.shows(doc, *ids)) {
                outbox.push(encode(&FromPeer::Shown { tag, at_micros }));
            }
        }
    }
}

fn encode(message: &FromPeer) -> Bytes {
    let mut text = serde_json::to_string(message).expect("our own messages always encode");
    text.shrink_to_fit();
    text.into()
}
