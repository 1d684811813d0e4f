//! One direction of a link: a transmitter with a queue in front of it, which a TCP transfer may share.

use crate::tcp::{SEGMENT_BYTES, Tcp};
use std::time::Duration;

/// A packet that would wait this long is dropped, unless a link is given another limit.
pub const USUAL_QUEUE: Duration = Duration::from_secs(2);

/// One direction of a link. Times are microseconds.
#[derive(Clone, Debug)]
pub struct Queue {
    transmitter: Transmitter,
    tcp: Option<Box<Tcp>>,
}

#[derive(Clone, Debug)]
struct Transmitter {
    kbit: u64,
    limit_nanos: u64,
    /// In nanoseconds, so that rounding does not change the rate of a fast link.
    busy_until_nanos: u64,
}

impl Transmitter {
    fn push(&mut self, now: u64, bytes: u64) -> Option<u64> {
        let start = self.busy_until_nanos.max(now * 1000);
        if start - now * 1000 >= self.limit_nanos {
            return None;
        }
        self.busy_until_nanos = start + bytes * 8_000_000 / self.kbit;
        Some(self.busy_until_nanos.div_ceil(1000))
    }
}

impl Queue {
    /// A packet that would wait for `limit` is dropped.
    pub fn new(kbit: u32, limit: Duration) -> Queue {
        let mut queue = Queue { transmitter: Transmitter { kbit: 1, limit_nanos: 0, busy_until_nanos: 0 }, tcp: None };
        queue.set_rate(kbit);
        queue.set_limit(limit);
        queue
    }

    /// What is queued already leaves at the old rate.
    pub fn set_rate(&mut self, kbit: u32) {
        self.transmitter.kbit = kbit.max(1).into();
    }

    /// A packet that would wait this long is dropped.
    pub fn set_limit(&mut self, limit: Duration) {
        self.transmitter.limit_nanos = limit.as_nanos() as u64;
    }

    /// When the packet's last bit leaves. None if the queue is full.
    pub fn push(&mut self, now: u64, bytes: u64) -> Option<u64> {
        self.run_tcp(now);
        self.transmitter.push(now, bytes)
    }

    /// Begins an endless transfer, whose round trip is `rtt` and its wait in this queue.
    pub fn start_tcp(&mut self, now: u64, rtt: Duration) {
        self.tcp = Some(Box::new(Tcp::new(now, rtt)));
    }

    /// What it has queued still takes its turn.
    pub fn stop_tcp(&mut self) {
        self.tcp = None;
    }

    /// What the transfer has had acknowledged by now.
    pub fn tcp_bytes(&mut self, now: u64) -> u64 {
        self.run_tcp(now);
        self.tcp.as_ref().map_or(0, |tcp| tcp.delivered_bytes())
    }

    /// The transfer has no timers of its own: it catches up whenever somebody looks.
    fn run_tcp(&mut self, now: u64) {
        if let Some(tcp) = &mut self.tcp {
            tcp.run(now, |at| self.transmitter.push(at, SEGMENT_BYTES));
        }
    }
}
