//! Messages on their way to clients. There is a bound on how far each client may lag, and one on what the queues of all that have stalled take together.

use bytes::Bytes;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};

/// Both bounds.
const MAX_LAG_BYTES: usize = 64 << 20;
/// What a waiting message takes besides its text.
const MESSAGE_OVERHEAD_BYTES: usize = 96;
/// A client has stalled once it has taken nothing of what waits for this long.
const STALL: Duration = Duration::from_secs(10);
/// A longer time between two looks was the peer's own pause, in which it offered nothing.
const LONGEST_LOOK: Duration = Duration::from_secs(2);

/// The engine's end of one client's queue.
pub struct Outbox {
    sender: mpsc::UnboundedSender<(Bytes, Share)>,
    lag: Arc<Lag>,
    still_for: Duration,
    _held: oneshot::Sender<()>,
}

/// Each is a [`FromPeer`](crate::FromPeer) in JSON, with its share of the allowed lag.
pub type Messages = mpsc::UnboundedReceiver<(Bytes, Share)>;

/// The client's end of an outbox.
pub struct Inbox {
    /// In the order sent.
    pub messages: Messages,
    /// Ends when the engine lets go of the subscriber, however much is still to be sent.
    pub dismissal: oneshot::Receiver<()>,
    /// For whoever passes on a message in parts.
    pub progress: Progress,
}

/// Shows that a client is reading, though it has not finished a message.
pub struct Progress(Arc<Lag>);

impl Progress {
    /// The client has taken some bytes.
    pub fn note(&self) {
        self.0.has_moved.store(true, Relaxed);
    }
}

#[derive(Default)]
struct Lag {
    bytes: AtomicUsize,
    /// The same, with a text that several clients were sent divided among them.
    memory_bytes: AtomicUsize,
    /// Since the last look.
    has_moved: AtomicBool,
    is_closed: AtomicBool,
}

/// A message counts as waiting until this is dropped.
pub struct Share {
    lag: Arc<Lag>,
    bytes: u32,
    memory_bytes: u32,
}

impl Drop for Share {
    fn drop(&mut self) {
        self.lag.bytes.fetch_sub(self.bytes as usize, Relaxed);
        self.lag.memory_bytes.fetch_sub(self.memory_bytes as usize, Relaxed);
        self.lag.has_moved.store(true, Relaxed);
    }
}

impl Outbox {
    /// Both ends.
    pub fn new() -> (Outbox, Inbox) {
        let ((sender, messages), (_held, dismissal)) = (mpsc::unbounded_channel(), oneshot::channel());
        let lag = Arc::<Lag>::default();
        let progress = Progress(lag.clone());
        (Outbox { sender, lag, still_for: Duration::ZERO, _held }, Inbox { messages, dismissal, progress })
    }

    /// After one message that did not fit, none is ever taken again.
    pub fn push(&self, text: Bytes) {
        push_to_all(&[self], text)
    }

    pub(super) fn close(&self) {
        self.lag.is_closed.store(true, Relaxed);
    }

    pub(super) fn is_closed(&self) -> bool {
        self.lag.is_closed.load(Relaxed) || self.sender.is_closed()
    }

    /// Looks whether the client has read anything in the time that has `elapsed` since the last call.
    pub(super) fn note_time(&mut self, elapsed: Duration) {
        let keeps_up = self.lag.has_moved.swap(false, Relaxed) || self.lag.bytes.load(Relaxed) == 0;
        self.still_for = if keeps_up { Duration::ZERO } else { self.still_for + elapsed.min(LONGEST_LOOK) };
    }

    pub(super) fn has_stalled(&self) -> bool {
        self.still_for >= STALL
    }

    fn memory_bytes(&self) -> usize {
        if self.is_closed() { 0 } else { self.lag.memory_bytes.load(Relaxed) }
    }
}

pub fn push_to_all(outboxes: &[&Outbox], text: Bytes) {
    // A document of any size can be sent.
    let weigh = |len: usize| (len + MESSAGE_OVERHEAD_BYTES).min(MAX_LAG_BYTES / 2);
    let (bytes, memory_bytes) = (weigh(text.len()), weigh(weigh(text.len()) / outboxes.len().max(1)));
    for outbox in outboxes.iter().filter(|it| !it.is_closed()) {
        if outbox.lag.bytes.load(Relaxed) + bytes > MAX_LAG_BYTES {
            outbox.close();
            continue;
        }
        let memory_bytes = memory_bytes.min(bytes);
        outbox.lag.bytes.fetch_add(bytes, Relaxed);
        outbox.lag.memory_bytes.fetch_add(memory_bytes, Relaxed);
        let share = Share { lag: outbox.lag.clone(), bytes: bytes as u32, memory_bytes: memory_bytes as u32 };
        let _the_client_has_left = outbox.sender.send((text.clone(), share));
    }
}

/// Closes those that lag most, until the others are within the bound.
pub fn close_the_slowest<'a>(outboxes: impl Iterator<Item = &'a Outbox> + Clone) {
    while outboxes.clone().map(Outbox::memory_bytes).sum::<usize>() > MAX_LAG_BYTES {
        outboxes.clone().max_by_key(|it| it.memory_bytes()).into_iter().for_each(Outbox::close);
    }
}

#[cfg(test)]
mod tests {
    use super::super::subscribers::{Subscribers, WatchOptions};
    use super::*;
    use crate::live::FromPeer;
    use crate::problem::Code;
    use std::time::Instant;

    fn watchers(count: usize) -> (Subscribers, Vec<Inbox>) {
        let mut subscribers = Subscribers::default();
        let watch = |_| {
            let (outbox, inbox) = Outbox::new();
            let id = subscribers.add(outbox);
            subscribers.watch(id, "log".into(), "log".into(), WatchOptions { open: true, runs: false });
            inbox
        };
        let inboxes = Vec::from_iter((0..count).map(watch));
        (subscribers, inboxes)
    }

    fn tell(subscribers: &mut Subscribers, bytes: usize, now: Instant) {
        subscribers
            .tell_watchers("log", |doc, _| FromPeer::error(Some(doc), None, Code::Busy.because("x".repeat(bytes))));
        subscribers.sweep(now);
    }

    #[test]
    fn sockets_that_never_read_share_one_bound_and_one_that_reads_stays() {
        let (mut subscribers, mut inboxes) = watchers(200);
        let start = Instant::now();
        for count in 0..5000 {
            tell(&mut subscribers, 10, start + count * Duration::from_millis(10));
            assert!(inboxes[0].messages.try_recv().is_ok());
        }
        let waiting: usize = inboxes.iter().filter(|it| !it.messages.is_closed()).map(|it| it.messages.len()).sum();
        assert!(waiting * MESSAGE_OVERHEAD_BYTES <= MAX_LAG_BYTES, "{waiting} messages wait");
    }

    #[test]
    fn a_paste_that_many_are_sent_counts_once() {
        let (mut subscribers, _inboxes) = watchers(200);
        let start = Instant::now();
        tell(&mut subscribers, 8 << 20, start);
        (0..30).for_each(|second| _ = subscribers.sweep(start + Duration::from_secs(second)));
        assert_eq!(subscribers.len(), 200);
    }

    #[test]
    fn of_many_that_open_a_large_text_only_those_that_stall_are_closed() {
        let (mut subscribers, text) = (Subscribers::default(), Bytes::from(vec![b' '; 7_500_000]));
        let open = |_| {
            let (outbox, inbox) = Outbox::new();
            outbox.push(text.clone());
            (subscribers.add(outbox), inbox)
        };
        let (clients, start) = (Vec::from_iter((0..40).map(open)), Instant::now());
        let woken = start + 100 * STALL;
        [start, woken].into_iter().for_each(|now| _ = subscribers.sweep(now));
        assert_eq!(subscribers.len(), 40, "the peer's own pause is no stall");
        for second in 0..60 {
            clients[..20].iter().filter(|_| second % 5 == 0).for_each(|(_, inbox)| inbox.progress.note());
            subscribers.sweep(woken + Duration::from_secs(second));
        }
        assert!(clients[..20].iter().all(|(id, _)| subscribers.contains(*id)));
        assert_eq!(subscribers.len(), 20 + MAX_LAG_BYTES / text.len());
    }
}
