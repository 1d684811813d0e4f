//! Things to come, in an order that does not depend on when they were added.

use driftline_protocol::time::Time;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Breaks ties in time: who made the entry, and how many it had made before.
pub type Stamp = u64;

pub struct EventQueue<T> {
    /// Small keys, so that sifting moves little. The last field is a place in `entries`.
    order: BinaryHeap<Reverse<(Time, Stamp, u32)>>,
    entries: Vec<Option<T>>,
    vacant: Vec<u32>,
}

impl<T> Default for EventQueue<T> {
    fn default() -> EventQueue<T> {
        EventQueue { order: BinaryHeap::new(), entries: Vec::new(), vacant: Vec::new() }
    }
}

impl<T> EventQueue<T> {
    pub fn add(&mut self, at: Time, stamp: Stamp, entry: T) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.entries.push(None);
            self.entries.len() as u32 - 1
        });
        self.entries[place as usize] = Some(entry);
        self.order.push(Reverse((at, stamp, place)));
    }

    /// [`Time::NEVER`] if it is empty.
    pub fn next(&self) -> Time {
        self.order.peek().map_or(Time::NEVER, |Reverse((at, ..))| *at)
    }

    pub fn pop(&mut self) -> Option<(Time, Stamp, T)> {
        let Reverse((at, stamp, place)) = self.order.pop()?;
        self.vacant.push(place);
        Some((at, stamp, self.entries[place as usize].take()?))
    }
}
