//! Giving changes their stamps as they arrive, and deciding which of them begin a version.
//!
//! Every character is in some version, unless its author takes it back within the burst of keys that typed it. So any other
//! delete begins a version, if it could take something that the last version lacks.

use super::record::{Moment, Stamp};
use driftline_protocol::chronicle::{Arrival, LARGE_DELETE};
use driftline_text::{Id, StreamId};

/// Keys that follow each other more closely than this are one burst.
const TYPING_PAUSE_MS: u64 = 1500;

/// What is being typed in one document.
#[derive(Default)]
pub struct Typing {
    /// The first key of each typist's burst, and the time of the last.
    bursts: Vec<(Id, u64)>,
    /// If a backspace has begun the present version: its stream, and the first change of each stream since.
    backspacing: Option<(StreamId, Vec<Id>)>,
}

impl Typing {
    /// Takes note of the next change. One whose time is not known is in no burst.
    pub fn begins_version(&mut self, arrival: Arrival, now_ms: Option<u64>) -> bool {
        let Arrival { change, deleted, oldest_target, is_key, is_restore } = arrival;
        let deletes_only_since =
            |first: Id| oldest_target.is_some_and(|it| it.stream == first.stream && it.counter >= first.counter);
        self.bursts.retain(|(_, last)| now_ms.is_some_and(|now| now.abs_diff(*last) < TYPING_PAUSE_MS));
        let burst =
            self.bursts.extract_if(.., |(first, _)| first.stream == change.stream).next().map(|(first, _)| first);
        self.bursts.extend(now_ms.filter(|_| is_key).map(|now| (burst.unwrap_or(change), now)));
        let is_correction = deleted <= LARGE_DELETE && burst.is_some_and(deletes_only_since);
        let goes_on = self.backspacing.as_mut().is_some_and(|(stream, firsts)| {
            firsts.extend(firsts.iter().all(|it| it.stream != change.stream).then_some(change));
            is_key && *stream == change.stream && !firsts.iter().copied().any(deletes_only_since)
        });
        let begins = is_restore || deleted > 0 && !is_correction && !goes_on;
        if begins {
            self.backspacing = is_key.then(|| (change.stream, vec![change]));
        }
        begins
    }

    /// None if the change has joined the `last` stamp. Only keys within one second of the clock do, so a whole second is never
    /// in doubt.
    pub fn stamp(&mut self, arrival: Arrival, moment: Moment, last: Option<&mut Stamp>) -> Option<Stamp> {
        let now = moment.at_ms();
        let follows_a_key = self.bursts.iter().any(|(first, _)| first.stream == arrival.change.stream);
        let begins_version = self.begins_version(arrival, Some(now));
        if let Some(Stamp { count: Some(count), moment: last, change: Some(first) }) = last
            && arrival.is_key
            && !begins_version
            && follows_a_key
            && first.stream == arrival.change.stream
            && (last.at_ms()..(last.at_ms() + 1).next_multiple_of(1000)).contains(&now)
        {
            (*count, last.span_ms) = (*count + 1, now - last.earliest_ms());
            return None;
        }
        Some(Stamp { change: Some(arrival.change), count: Some(1), moment: moment.beginning_a_version(begins_version) })
    }
}
