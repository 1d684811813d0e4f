//! History's own time, which never goes back.
//!
//! Each time that the wall clock is set back, a new *era* begins. A time is the start of its era plus the clock's
//! milliseconds since 1970. So times compare in the order in which things happened, across all documents.
//! A person names only the clock's part, which may have been shown in several eras.

use serde::{Deserialize, Serialize};
use std::cmp::Ordering;

/// From 1970 to the year 2517. It has whole days, so seconds and minutes begin where the clock's do.
const ERA_MS: u64 = 200_000 * 86_400_000;
const LAST_ERA: u64 = era_of(i64::MAX as u64);
/// The wall clock and the uptime may seem to differ by this much, though neither was set.
pub const JITTER_MS: u64 = 100;
/// A longer stop counts as a jump of the clock. Otherwise one start in a wrong year would cast doubt on all the years between.
const LONGEST_STOP_MS: u64 = 2 * 86_400_000;
const MOST_STRETCHES: usize = 1024;

/// What the clock showed at this time.
pub fn on_the_clock(time: u64) -> u64 {
    time % ERA_MS
}

/// Its start.
pub const fn era_of(time: u64) -> u64 {
    time - time % ERA_MS
}

/// Both of the machine's clocks at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// Since 1970.
    pub wall_ms: u64,
    /// Nobody can set it, and it goes on while the machine sleeps.
    pub uptime_ms: u64,
}

/// Times of one era that the clock may have shown, with both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stretch {
    from: u64,
    until: u64,
}

/// All that the clock has shown, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline(Vec<Stretch>);

impl Timeline {
    /// Of a clock that has never been set.
    pub fn unbroken(from: u64, until: u64) -> Timeline {
        Timeline(vec![Stretch { from, until: until.max(from) }])
    }

    pub fn is_unbroken_since(&self, from: u64) -> bool {
        *self == Timeline::unbroken(from, self.latest())
    }

    pub fn latest(&self) -> u64 {
        self.0.last().map_or(0, |it| it.until)
    }

    /// The clock shows `wall_ms`, which becomes the [latest](Timeline::latest). At a start, nobody knows how much time has
    /// `passed`. Returns whether the clock has jumped.
    pub fn advance(&mut self, wall_ms: u64, passed: Option<u64>) -> bool {
        let (wall_ms, slack) = (wall_ms.min(ERA_MS - 1), passed.unwrap_or(0));
        let Some(last) = self.0.last_mut() else {
            *self = Timeline::unbroken(wall_ms, wall_ms);
            return false;
        };
        let (mut era, before) = (era_of(last.until), on_the_clock(last.until));
        let expected = (before + slack).min(ERA_MS - 1);
        let is_set_back = wall_ms < before || wall_ms + JITTER_MS < expected;
        if !is_set_back && wall_ms <= expected + passed.map_or(LONGEST_STOP_MS, |_| JITTER_MS) {
            last.until = era + wall_ms;
            return false;
        }
        // It may have been set just after the last reading, or just before this one.
        last.until = era + expected;
        if is_set_back {
            era = LAST_ERA.min(era + ERA_MS);
        }
        self.0.push(Stretch { from: era + wall_ms.saturating_sub(slack), until: era + wall_ms });
        self.0.drain(..self.0.len().saturating_sub(MOST_STRETCHES));
        true
    }

    /// The clock has gone on to this time since the timeline was stored.
    pub fn extend_to(&mut self, time: u64) {
        match self.0.last_mut().filter(|it| era_of(it.until) == era_of(time)) {
            Some(last) => last.until = last.until.max(time),
            None => self.witness(time),
        }
    }

    /// A record has this time. That makes up for a timeline which a crash or damage has taken.
    pub fn witness(&mut self, time: u64) {
        let next = self.0.partition_point(|it| it.from <= time);
        let is_near = |other: u64| era_of(other) == era_of(time) && other.abs_diff(time) <= LONGEST_STOP_MS;
        match self.0.split_at_mut(next) {
            _ if time == 0 => {}
            ([.., last], _) if time <= last.until || is_near(last.until) => last.until = last.until.max(time),
            (_, [first, ..]) if is_near(first.from) => first.from = time,
            _ => self.0.insert(next, Stretch { from: time, until: time }),
        }
    }

    /// For when its oldest part may be lost.
    pub fn begin_at_any_time(&mut self) {
        self.0.iter_mut().take(1).for_each(|first| first.from = era_of(first.from));
    }

    /// Whether it has lost all of this time's era. Zero is no time.
    pub fn lacks_the_era_of(&self, time: u64) -> bool {
        time > 0 && self.0.first().is_some_and(|first| era_of(time) < era_of(first.from))
    }

    /// The times that a person may mean by this one of the clock. There is at least one.
    pub fn meanings(&self, wall_ms: u64) -> Vec<u64> {
        let (wall_ms, now) = (wall_ms.min(ERA_MS - 1), self.latest());
        let [is_before, is_after] = [Ordering::Less, Ordering::Greater]
            .map(|order| move |time: &u64| on_the_clock(*time).cmp(&wall_ms) == order);
        // Times are printed as whole seconds, so one may stand for the part of it into which the clock has jumped.
        let showing = self.0.iter().filter(|it| !is_after(&(it.from - it.from % 1000)) && !is_before(&it.until));
        let mut times = Vec::from_iter(showing.map(|it| it.from));
        if times.is_empty() {
            // It lies somewhere between the nearest two that were shown.
            let below = self.0.iter().map(|it| it.until).filter(is_before).max_by_key(|&it| on_the_clock(it));
            let above = self.0.iter().map(|it| it.from).filter(is_after).min_by_key(|&it| on_the_clock(it));
            times.extend(below.map_or([0, 0], |below| [below, above.unwrap_or(now)]));
        }
        times.extend(Some(now).filter(is_before));
        times.iter_mut().for_each(|it| *it = era_of(*it) + wall_ms);
        times.dedup();
        times
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON: u64 = 1_800_000_000_000;
    const HOUR: u64 = 3_600_000;

    #[test]
    fn a_time_after_the_last_reading_is_in_doubt_if_the_uptime_says_that_it_was_shown() {
        let mut timeline = Timeline::unbroken(NOON - HOUR, NOON);
        assert!(timeline.advance(NOON + 5000, Some(60_000)));
        timeline.advance(NOON + HOUR + 5000, Some(HOUR));
        let counts = [NOON - 60_000, NOON + 30_000, NOON + 60_001].map(|it| timeline.meanings(it).len());
        assert_eq!(counts, [1, 2, 1]);
    }

    #[test]
    fn the_second_into_which_the_clock_is_set_back_may_mean_the_step() {
        for (run, count) in [(HOUR / 2, 1), (2 * HOUR, 2)] {
            let mut timeline = Timeline::unbroken(NOON + HOUR - run, NOON + HOUR);
            timeline.advance(NOON + 400, Some(10));
            let meanings = timeline.meanings(NOON);
            assert!(meanings.contains(&(timeline.latest() - 400)) && meanings.len() == count);
            assert_eq!(timeline.meanings(NOON - 1), [NOON - 1]);
        }
    }

    #[test]
    fn a_start_in_a_wrong_year_casts_no_doubt_on_other_times() {
        for wrong in [0, NOON + 100_000 * HOUR] {
            let mut timeline = Timeline::unbroken(NOON - HOUR, NOON);
            timeline.advance(wrong, None);
            timeline.advance(NOON + HOUR, Some(1000));
            timeline.advance(NOON + 3 * HOUR, Some(2 * HOUR));
            assert_eq!(timeline.meanings(NOON - 1), [NOON - 1]);
            assert_eq!(timeline.meanings(NOON + 2 * HOUR), [timeline.latest() - HOUR]);
        }
    }
}
