//! The members that stay out of contact, and answer nothing, though this peer keeps soliciting them or making them offers.
//!
//! If packets come from one all the same, the way there is open in one direction only. No session would show that, since
//! none can begin. So the transport is told, and looks for another way.

use crate::identity::Key;
use crate::time::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// Fewer may have been lost, and in less time an offer may not have been taken yet.
const ENOUGH_PACKETS: u8 = 8;
const LONG_ENOUGH: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Unanswered(BTreeMap<Key, Sent>);

struct Sent {
    first_at: Time,
    last_at: Time,
    packets: u8,
}

impl Unanswered {
    pub fn note_sent(&mut self, now: Time, key: Key) {
        let sent = self.0.entry(key).or_insert(Sent { first_at: now, last_at: now, packets: 0 });
        (sent.last_at, sent.packets) = (now, sent.packets.saturating_add(1));
    }

    pub fn note_answer(&mut self, key: &Key) {
        self.0.remove(key);
    }

    pub fn retain(&mut self, is_absent: impl Fn(&Key) -> bool) {
        self.0.retain(|key, _| is_absent(key));
    }

    pub fn is_deaf(&self, key: &Key) -> bool {
        self.0.get(key).is_some_and(|it| it.packets >= ENOUGH_PACKETS && it.last_at - it.first_at >= LONG_ENOUGH)
    }

    pub fn deaf(&self) -> impl Iterator<Item = Key> {
        self.0.keys().copied().filter(|key| self.is_deaf(key))
    }
}
