//! Giving changes their stamps as they arrive, and deciding which of them begin a version.

use super::record::{Moment, Stamp};
use driftline_protocol::chronicle::{Arrival, LARGE_DELETE};
use driftline_protocol::identity::PeerId;

/// Keys that follow each other more closely than this are one burst.
const TYPING_PAUSE_MS: u64 = 1500;

/// What is being typed in one document.
#[derive(Default)]
pub struct Typing {
    last_key_ms: u64,
    /// Who last backspaced over somebody else's text, and when.
    last_backspace: Option<(PeerId, u64)>,
}

impl Typing {
    /// None if the change has joined the `last` stamp. Only keys within one second of the clock do, so a whole second is never
    /// in doubt.
    pub fn stamp(&mut self, arrival: Arrival, moment: Moment, last: Option<&mut Stamp>) -> Option<Stamp> {
        let (now, author) = (moment.at_ms(), PeerId::author_of(arrival.change.stream));
        let is_recent = |then: u64| now.abs_diff(then) < TYPING_PAUSE_MS;
        let goes_on = arrival.is_key && self.last_backspace.is_some_and(|(who, then)| who == author && is_recent(then));
        let slip = if is_recent(self.last_key_ms) { LARGE_DELETE } else { 1 };
        let begins_version = arrival.is_restore || arrival.deletes_anothers && !goes_on || arrival.deleted > slip;
        self.last_key_ms = if arrival.is_key { now } else { 0 };
        if arrival.is_key && arrival.deletes_anothers {
            self.last_backspace = Some((author, now));
        }
        if let Some(Stamp { count: Some(count), moment: last, change: Some(first) }) = last
            && arrival.is_key
            && !begins_version
            && slip > 1
            && first.stream == arrival.change.stream
            && (last.at_ms()..(last.at_ms() + 1).next_multiple_of(1000)).contains(&now)
        {
            (*count, last.span_ms) = (*count + 1, now - last.earliest_ms());
            return None;
        }
        Some(Stamp { change: Some(arrival.change), count: Some(1), moment: moment.beginning_a_version(begins_version) })
    }
}
