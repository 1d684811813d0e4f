//! Days and months in UTC, by which a bill goes.

use driftline_protocol::time::Wall;
use jiff::ToSpan;
use jiff::civil::{Date, date};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::Range;

pub(super) const SECONDS_PER_DAY: u64 = 86_400;
const FIRST: Date = date(1970, 1, 1);

/// Since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Day(pub(super) u16);

impl Day {
    /// The day on which that moment falls.
    pub fn of(wall: Wall) -> Day {
        Day((wall.unix_seconds / SECONDS_PER_DAY).try_into().unwrap_or(u16::MAX))
    }

    /// Its midnight.
    pub fn begins(self) -> Wall {
        Wall { unix_seconds: u64::from(self.0) * SECONDS_PER_DAY }
    }

    pub(super) fn plus(self, days: i16) -> Day {
        Day(self.0.saturating_add_signed(days))
    }

    /// The month that it lies in, if each begins on that day of the calendar's, from 1 to 28.
    pub fn month(self, renews_on: u8) -> Range<Day> {
        let (today, renews_on) = (self.date(), renews_on.clamp(1, 28) as i8);
        let in_this_month = date(today.year(), today.month(), renews_on);
        let first = if in_this_month <= today { in_this_month } else { in_this_month - 1.month() };
        let day = |date: Date| Day((date - FIRST).get_days().clamp(0, u16::MAX.into()) as u16);
        day(first)..day(first + 1.month())
    }

    fn date(self) -> Date {
        FIRST + i32::from(self.0).days()
    }
}

/// As in `2027-01-31`.
impl fmt::Display for Day {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.date().fmt(f)
    }
}

#[test]
fn a_month_begins_on_the_day_that_the_plan_renews() {
    let day = Day::of(Wall { unix_seconds: 1_798_761_600 }).plus(7);
    let month = |renews_on| [day.month(renews_on).start, day.month(renews_on).end].map(|day| day.to_string());
    assert_eq!(month(1), ["2027-01-01", "2027-02-01"]);
    assert_eq!(month(8), ["2027-01-08", "2027-02-08"]);
    assert_eq!(month(9), ["2026-12-09", "2027-01-09"]);
}
