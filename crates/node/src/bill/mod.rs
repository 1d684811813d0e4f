//! What a site's link has carried, and whether it may carry more: a budget, a pause and a schedule.
//!
//! Each peer counts its own bytes. The peers of a site tell each other their counts and the rules, on their own network,
//! and each comes to the same [`Silence`] by itself. Only a [`Bequest`] crosses the link. `docs/metered.md` is the manual.

mod bequest;
mod calendar;
mod daily_contact;
mod dates;
mod files;
mod gossip;
mod rules;
mod schedule;
#[cfg(test)]
mod tests;
mod usage;

pub use bequest::Bequest;
pub use calendar::Day;
pub(crate) use daily_contact::Contact;
pub(crate) use files::Files;
pub(crate) use gossip::{Gossip, is_gossip};
pub use rules::Order;
pub use schedule::{Schedule, Window};

use daily_contact::DailyContact;
use dates::Dates;
use driftline_protocol::identity::Key;
use driftline_protocol::time::{Time, Wall};
use rules::Rules;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use usage::{Counter, Usage};
use utoipa::ToSchema;

/// With this much of the budget used, in percent, there is a warning however slowly it has gone.
const WARNS_AT: u64 = 75;
/// From here on the site catches up once a day.
const NEAR_AT: u64 = 90;
/// Beyond this percentage only text crosses, so that a large file cannot bring the site to one contact a day.
const ONLY_TEXT_AT: u64 = 75;
/// The forecast goes by so many days, today included.
const RECENT_DAYS: i16 = 7;

/// Why a site sends nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Silence {
    /// Someone has said so.
    Paused,
    /// The month's bytes are used up.
    OutOfBudget,
    /// It is between two days' contacts, or between two tries.
    NearBudget,
    /// It is between two windows.
    OffSchedule,
}

/// One peer's copy of its site's usage and rules.
pub struct Bill {
    counter: Counter,
    rules: Rules,
    usage: Usage,
    /// The fleet keeps it, so it is not saved here.
    inherited: Bequest,
    dates: Dates,
    /// This peer tells the fleet whether the rules make its site metered.
    declares_metered: bool,
    daily_contact: DailyContact,
    /// Grows with every change to the usage.
    revision: u64,
}

impl Bill {
    pub(crate) fn new(key: &Key, now: Time) -> Bill {
        Bill {
            counter: Counter::from_le_bytes(*key.0.first_chunk().expect("a key is longer")),
            rules: Rules::default(),
            usage: Usage::default(),
            inherited: Bequest::default(),
            dates: Dates::default(),
            declares_metered: false,
            daily_contact: DailyContact::trying(now),
            revision: 0,
        }
    }

    /// This peer has sent or received so many more.
    pub(crate) fn count(&mut self, wall: Wall, bytes: u64) {
        if bytes > 0 {
            self.usage.add(Day::of(wall), self.counter, bytes);
            self.revision += 1;
        }
    }

    pub(crate) fn obey(&mut self, now: Time, wall: Wall, order: Order) {
        if let Order::Inherit(bequest) = &order {
            self.inherited.merge(bequest);
            return self.rules.merge(&self.inherited.rules);
        }
        self.rules.obey(wall, order);
        self.daily_contact = DailyContact::trying(now);
    }

    pub(crate) fn follow(&mut self, now: Time, wall: Wall, contact: Contact) {
        let is_gateway = matches!(contact, Contact::Busy | Contact::CaughtUp);
        if contact != Contact::None {
            self.usage.last_contact = wall.unix_seconds;
        }
        // One peer's word is enough.
        self.declares_metered = self.rules.revision() > 0 && (self.declares_metered || is_gateway);
        if self.daily_contact.follow(now, contact, self.is_near_budget(wall)) {
            self.rules.caught_up_on.set(wall, Some(self.site_day(wall)));
        }
    }

    /// The fleet does not call a metered site, and does not lean on it. So a site that may fall silent says that it is one.
    /// Returns that with the revision of the rules, by which it outweighs the word of a laptop that is shut.
    pub(crate) fn declaration(&self) -> (bool, u64) {
        if self.declares_metered { (self.rules.are_any(), self.rules.revision()) } else { (false, 0) }
    }

    /// Why the site is to send nothing just now, if it is.
    pub fn silence(&self, now: Time, wall: Wall) -> Option<Silence> {
        if self.rules.paused.1 { Some(Silence::Paused) } else { self.silence_without_pause(now, wall) }
    }

    /// Why the site would be silent even if it were not paused.
    pub fn silence_without_pause(&self, now: Time, wall: Wall) -> Option<Silence> {
        let may_try = || !self.schedule().windows().is_empty() || self.daily_contact.is_trying(now, wall);
        if self.has_used(100, wall) {
            Some(Silence::OutOfBudget)
        } else if self.is_near_budget(wall) && (self.has_caught_up_today(wall) || !may_try()) {
            Some(Silence::NearBudget)
        } else {
            (self.schedule().next_open(wall) != wall).then_some(Silence::OffSchedule)
        }
    }

    /// When that ends by itself. None for a pause, and if the daily contact goes by tries or by a shipmate's midnight.
    pub fn silent_until(&self, silence: Silence, wall: Wall) -> Option<Wall> {
        let allowed_from = match silence {
            Silence::OutOfBudget => self.month(wall).end.begins(),
            Silence::NearBudget if self.has_caught_up_today(wall) && self.site_day(wall) == Day::of(wall) => {
                self.rules.caught_up_on.1?.plus(1).begins()
            }
            Silence::OffSchedule => wall,
            Silence::Paused | Silence::NearBudget => return None,
        };
        Some(self.schedule().next_open(allowed_from))
    }

    /// The most bytes in a month.
    pub fn budget(&self) -> Option<u64> {
        self.rules.budget.1
    }

    /// The day of the calendar's month on which the bill's begins.
    pub fn renews_on(&self) -> u8 {
        self.rules.renews_on.1.unwrap_or(1)
    }

    /// When the link may be used.
    pub fn schedule(&self) -> &Schedule {
        &self.rules.schedule.1
    }

    /// When the site was last in contact with another, if it ever was.
    pub fn last_contact(&self) -> Option<Wall> {
        Some(Wall { unix_seconds: self.usage.last_contact }).filter(|wall| wall.unix_seconds > 0)
    }

    /// The days of the bill's present month.
    pub fn month(&self, wall: Wall) -> Range<Day> {
        Day::of(wall).month(self.renews_on())
    }

    /// The site's bytes in that month so far. If its clocks disagree on the month, each peer counts with its dearest.
    pub fn month_bytes(&self, wall: Wall) -> u64 {
        let mut months = Vec::from_iter(self.dates.days_of_others(self.counter).map(|day| day.month(self.renews_on())));
        months.push(self.month(wall));
        months.dedup();
        self.usage.total_of_dearest(&months).saturating_add(self.inherited_bytes(wall))
    }

    /// The site's bytes on each day that had any, oldest first.
    pub fn days(&self) -> impl Iterator<Item = (Day, u64)> + '_ {
        self.usage.by_day(Day(0)..Day(u16::MAX))
    }

    /// Whether the site is in contact only once a day, or not at all.
    pub fn is_near_budget(&self, wall: Wall) -> bool {
        self.has_used(NEAR_AT, wall)
    }

    /// Whether what is left of the budget is kept for text.
    pub fn is_only_for_text(&self, wall: Wall) -> bool {
        self.has_used(ONLY_TEXT_AT, wall)
    }

    /// The day on which the budget will be used up at the recent pace, if that is in this month.
    pub fn runs_out(&self, wall: Wall) -> Option<Day> {
        let (today, left) = (Day::of(wall), self.budget()?.saturating_sub(self.month_bytes(wall)));
        let recent = today.plus(1 - RECENT_DAYS)..today.plus(1);
        let days = self.usage.by_day(recent.clone()).count() as u64;
        let days_left = left.checked_div(self.usage.total(recent).checked_div(days)?)?;
        Some(today.plus(days_left.try_into().ok()?)).filter(|day| self.month(wall).contains(day))
    }

    /// Whether people should hear of the budget now.
    pub fn is_worth_a_warning(&self, wall: Wall) -> bool {
        self.has_used(WARNS_AT, wall) || self.runs_out(wall).is_some()
    }

    fn has_used(&self, percent: u64, wall: Wall) -> bool {
        self.budget()
            .is_some_and(|budget| u128::from(self.month_bytes(wall)) * 100 >= u128::from(budget) * u128::from(percent))
    }

    /// The latest by the clock of any running peer, so that all agree on it.
    fn site_day(&self, wall: Wall) -> Day {
        self.dates.days_of_others(self.counter).fold(Day::of(wall), Day::max)
    }

    /// The laptop that was first past midnight may have been shut since.
    fn has_caught_up_today(&self, wall: Wall) -> bool {
        let today = self.site_day(wall);
        self.rules.caught_up_on.1.is_some_and(|day| (today..=today.plus(1)).contains(&day))
    }
}
