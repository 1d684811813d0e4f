//! Telling a neighbour when documents were edited, with no time in any change.
//!
//! A change that flows live was made just now, and costs nothing. There are two exceptions.
//!
//! - A document that is sent late follows a note of its *age*, which holds for its changes until the next tick.
//! - What was handed to a link just as it failed may arrive days later. So what is sent follows a *tick* of the sender's
//!   clock, at most twice a minute, which shows the receiver how long it has been under way.
//!
//! Both are spans of time, so wall clocks need not agree. A date can be late by a minute for each link that it crosses,
//! and by five for a thin link that has been down for less than that.

use super::access::DocAccess;
use super::message::Message;
use crate::change::DocId;
use crate::store;
use crate::time::{Time, Wall};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// Whatever is sent was gathered within this long of the last tick.
const TICK: Duration = Duration::from_secs(60);
/// A tick is sent this early if nothing has gathered, which it would have to follow.
const EARLY_TICK: Duration = Duration::from_secs(30);
/// How much faster one peer's clock may run than another's.
const DRIFT: f64 = 1.001;

/// An age below this is not worth a note: where bytes are dear, and where they are not.
pub const ROUGHLY: Duration = Duration::from_secs(300);
pub const CLOSELY: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct DateWriter {
    ticked: Time,
    /// What the notes since the last tick have said.
    noted: FxHashMap<DocId, Wall>,
    /// Messages that leave with the next one, so that they take no packet of their own.
    pub unsent: Vec<Vec<u8>>,
}

impl DateWriter {
    pub fn new(now: Time) -> DateWriter {
        DateWriter { ticked: now, noted: FxHashMap::default(), unsent: Vec::new() }
    }

    /// Whether all that has gathered must be sent now, to make way for a tick.
    pub fn is_tick_overdue(&self, now: Time) -> bool {
        now - self.ticked >= TICK
    }

    /// To be called only while nothing has gathered.
    pub fn tick_if_due(&mut self, now: Time) {
        if now - self.ticked >= EARLY_TICK {
            let seconds = (now - self.ticked).as_secs();
            (self.ticked, self.noted) = (self.ticked + Duration::from_secs(seconds), FxHashMap::default());
            self.unsent.push(store::encode(&Message::Tick { seconds }));
        }
    }

    /// Some of this document is about to be sent.
    pub fn note(&mut self, doc: DocId, docs: &DocAccess, tolerance: Duration) {
        let edited = docs.catalog[doc].edited;
        let age = docs.wall().unix_seconds.saturating_sub(edited.unix_seconds);
        let seconds = if age > tolerance.as_secs() { age } else { 0 };
        let is_news = match seconds {
            0 => self.noted.remove(&doc).is_some(),
            _ => self.noted.insert(doc, edited) != Some(edited),
        };
        if is_news {
            self.unsent.push(store::encode(&Message::Age { doc: docs.identity(doc), seconds }));
        }
    }
}

#[derive(Clone)]
pub struct DateReader {
    /// When the last tick was sent, on this peer's clock.
    ticked: Time,
    noted: FxHashMap<DocId, Wall>,
}

impl DateReader {
    pub fn new(now: Time) -> DateReader {
        DateReader { ticked: now, noted: FxHashMap::default() }
    }

    pub fn hear_tick(&mut self, now: Time, seconds: u64) {
        let since_last = Duration::from_secs(seconds.min(u32::MAX.into())).mul_f64(DRIFT);
        (self.ticked, self.noted) = (now.min(self.ticked + since_last), FxHashMap::default());
    }

    pub fn hear_age(&mut self, doc: DocId, seconds: u64, docs: &DocAccess) {
        let edited = Wall { unix_seconds: self.sent(docs).unix_seconds.saturating_sub(seconds) };
        if seconds == 0 {
            self.noted.remove(&doc)
        } else {
            self.noted.insert(doc, edited)
        };
    }

    /// When the edits to this document that are arriving now were made, at the latest.
    pub fn edited(&self, doc: DocId, docs: &DocAccess) -> Wall {
        self.noted.get(&doc).copied().unwrap_or_else(|| self.sent(docs))
    }

    fn sent(&self, docs: &DocAccess) -> Wall {
        let under_way = docs.now() - (self.ticked + TICK);
        Wall { unix_seconds: docs.wall().unix_seconds.saturating_sub(under_way.as_secs()) }
    }
}
