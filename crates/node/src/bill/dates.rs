//! What day it is by the clock of each peer that is running at the site.
//!
//! Nobody can tell whose clock is right. So the budget goes by all of them, and a laptop that is a month out spends nothing that its
//! shipmates would not.

use super::calendar::Day;
use super::usage::Counter;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A peer that has not been heard of for so long has been shut. Each link passes its word on at least once a minute.
const LAPSES_IN: Duration = Duration::from_secs(300);
/// Added at each link, so that a word which goes round the site never grows younger.
const HOP: Duration = Duration::from_millis(100);
const DATES_PER_PACKET: usize = 12;

/// One peer's word, in a packet.
#[derive(Serialize, Deserialize)]
pub(super) struct Date {
    by: Counter,
    day: Day,
    age_millis: u32,
}

#[derive(Default)]
pub(super) struct Dates(BTreeMap<Counter, (Day, Instant)>);

impl Dates {
    pub fn days_of_others(&self, own: Counter) -> impl Iterator<Item = Day> + '_ {
        self.0.iter().filter(move |(by, _)| **by != own).map(|(_, &(day, _))| day)
    }

    /// Forgets those that have lapsed, and says whether this peer's day has changed.
    pub fn note_own(&mut self, now: Instant, own: Counter, day: Day) -> bool {
        let has_changed = self.0.insert(own, (day, now)).is_some_and(|(before, _)| before != day);
        self.0.retain(|_, (_, at)| now < *at + LAPSES_IN);
        has_changed
    }

    /// Says whether anyone's day is news.
    pub fn merge(&mut self, now: Instant, own: Counter, dates: &[Date]) -> bool {
        let mut is_news = false;
        for &Date { by, day, age_millis } in dates.iter().filter(|date| date.by != own) {
            let at = now.checked_sub(Duration::from_millis(age_millis.into()) + HOP);
            if let Some(at) = at.filter(|&at| self.0.get(&by).is_none_or(|known| known.1 <= at)) {
                is_news |= self.0.insert(by, (day, at)).is_none_or(|(before, _)| before != day);
            }
        }
        is_news
    }

    /// If there are too many for a packet, the rarest days go first.
    pub fn extract(&self, now: Instant) -> Vec<Date> {
        let date = |(&by, &(day, at))| Date { by, day, age_millis: now.duration_since(at).as_millis() as u32 };
        let mut dates = Vec::from_iter(self.0.iter().map(date));
        dates.sort_by_cached_key(|date| {
            (self.days_of_others(date.by).filter(|&day| day == date.day).count(), date.age_millis)
        });
        dates.truncate(DATES_PER_PACKET);
        dates
    }
}
