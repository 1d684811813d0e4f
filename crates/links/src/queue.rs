//! One direction of a link: a transmitter with two seconds of queue in front of it.

const LIMIT_NANOS: u64 = 2_000_000_000;

#[derive(Clone, Debug)]
pub struct Queue {
    kbit: u64,
    /// In nanoseconds, so that rounding does not change the rate of a fast link.
    busy_until_nanos: u64,
}

impl Queue {
    pub fn new(kbit: u32) -> Queue {
        Queue { kbit: kbit.max(1).into(), busy_until_nanos: 0 }
    }

    /// When the packet's last bit leaves, in microseconds. None if the queue is full.
    pub fn push(&mut self, now_micros: u64, bytes: u64) -> Option<u64> {
        let now = now_micros * 1000;
        let start = self.busy_until_nanos.max(now);
        if start - now >= LIMIT_NANOS {
            return None;
        }
        self.busy_until_nanos = start + bytes * 8_000_000 / self.kbit;
        Some(self.busy_until_nanos.div_ceil(1000))
    }
}
