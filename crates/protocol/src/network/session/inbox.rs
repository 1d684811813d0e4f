//! The receiving half of a session: it hands each packet's bytes to their stream, and decides when to acknowledge.
//!
//! Bulk is read only once the live stream has been read as far as it was written when that bulk was queued.

use super::incoming::{Garbled, Incoming, ReadAccess, Reader};
use crate::network::wire::{Ack, Arrival, Content, Data, Parity, Urgency};
use crate::time::Time;
use std::time::Duration;

/// During a transfer, this much earns an acknowledgement at once.
pub const ACK_EVERY_BYTES: usize = 24 << 10;
/// How many packets a sign of reordering is remembered for.
const REORDER_MEMORY: u64 = 256;

pub struct Inbox {
    live: Incoming,
    bulk: Incoming,
    /// How far the live stream must be read before any more of the bulk.
    bulk_after: u64,
    /// The newest packet's sender was waiting to hear of its bulk. Otherwise acknowledgements leave that stream out.
    reports_bulk: bool,
    newest: u64,
    newest_at: Time,
    arrival: Arrival,
    /// Of all the session's packets, headers included.
    pub received_bytes: u64,
    reordered_until: u64,
    ack_delay: Duration,
    ack_at: Time,
    unacknowledged_bytes: usize,
}

impl Inbox {
    pub fn new(now: Time, ack_delay: Duration) -> Inbox {
        Inbox {
            live: Incoming::default(),
            bulk: Incoming::default(),
            bulk_after: 0,
            reports_bulk: false,
            newest: 0,
            newest_at: now,
            arrival: Arrival::default(),
            received_bytes: 0,
            reordered_until: 0,
            ack_delay,
            ack_at: Time::NEVER,
            unacknowledged_bytes: 0,
        }
    }

    pub fn receive(&mut self, now: Time, data: &Data<'_>, reader: &mut Reader<'_>) -> Result<(), Garbled> {
        let skipped = data.number > self.newest + 1;
        if data.number > self.newest {
            (self.newest, self.newest_at, self.arrival) = (data.number, now, Arrival::new(now, self.received_bytes));
            self.reports_bulk = data.content != Content::Live;
        } else if data.number < self.newest {
            self.reordered_until = self.newest + REORDER_MEMORY;
        }
        if let Content::Bulk { after } = data.content {
            self.bulk_after = self.bulk_after.max(after);
        } else {
            self.live.receive(now, data.offset, data.bytes, reader)?;
        }
        // Nothing that an untrusted key may say is bulk.
        let access = if reader.access == ReadAccess::Full { ReadAccess::Full } else { ReadAccess::FirstBytes(0) };
        let reader = &mut Reader { access, deliver: &mut |lane, bytes| (reader.deliver)(lane.in_bulk(), bytes) };
        match (data.content, self.live.through() >= self.bulk_after) {
            (Content::Bulk { .. }, true) => self.bulk.receive(now, data.offset, data.bytes, reader)?,
            (Content::Bulk { .. }, false) => self.bulk.keep(data.offset, data.bytes, access)?,
            (_, true) => self.bulk.read_kept(now, reader)?,
            (_, false) => {}
        }

        self.unacknowledged_bytes += data.bytes.len();
        let has_gap = self.live.has_gap() || self.bulk.has_gap();
        let is_pressing = (skipped && has_gap)
            || matches!(data.urgency, Urgency::Probe | Urgency::Stalled)
            || self.unacknowledged_bytes >= ACK_EVERY_BYTES;
        self.ack_at = self.ack_at.min(match (is_pressing, has_gap) {
            (true, _) => now,
            // The report of the gap may itself be lost.
            (false, true) => now + self.ack_delay / 4,
            (false, false) if data.urgency == Urgency::Unhurried => Time::NEVER,
            (false, false) => now + self.ack_delay,
        });
        Ok(())
    }

    /// Fills the live stream's first gap, if the parity can. Returns whether it did.
    pub fn repair(&mut self, now: Time, parity: &Parity<'_>, reader: &mut Reader<'_>) -> Result<bool, Garbled> {
        let Some(bytes) = self.live.rebuild(parity) else { return Ok(false) };
        let (number, offset) = (self.newest, self.live.through());
        let data = Data { urgency: Urgency::Ordinary, content: Content::Live, number, offset, bytes: &bytes };
        self.receive(now, &data, reader).map(|()| true)
    }

    pub fn has_discarded(&self) -> bool {
        self.live.has_discarded() || self.bulk.has_discarded()
    }

    /// When the oldest message that is still incomplete began to arrive.
    pub fn receiving_since(&self) -> Option<Time> {
        [&self.live, &self.bulk].into_iter().filter_map(Incoming::receiving_since).min()
    }

    pub fn ack_at(&self) -> Time {
        self.ack_at
    }

    /// Every packet carries one.
    pub fn acknowledge(&mut self, now: Time) -> Ack {
        (self.ack_at, self.unacknowledged_bytes) = (Time::NEVER, 0);
        Ack {
            number: self.newest,
            delay_micros: now.micros.saturating_sub(self.newest_at.micros),
            arrival: self.arrival,
            live: self.live.held(),
            bulk: self.reports_bulk.then(|| self.bulk.held()),
            reordered: self.newest < self.reordered_until,
        }
    }
}
