//! What people have said about their site's link. Any peer there can change each rule, and the later word counts.

use super::bequest::Bequest;
use super::calendar::Day;
use super::schedule::Schedule;
use driftline_protocol::time::Wall;
use serde::{Deserialize, Serialize};

/// A change to one rule.
#[derive(Clone, Debug)]
pub enum Order {
    /// The most bytes in a month, both ways together.
    Budget(Option<u64>),
    /// The day on which a month begins, from 1 to 28.
    RenewsOn(u8),
    /// The times of day at which the link may be used.
    Schedule(Schedule),
    /// Silence until further notice.
    Pause,
    /// Ends a pause. Near the budget, the site catches up once more today.
    Resume,
    /// Takes in what the site has left with the fleet.
    Inherit(Box<Bequest>),
}

/// A value, between two times in seconds: one that never goes back, and what its setter's clock said.
///
/// The second orders the values that were set after a clock had taken the first into the future. Earlier builds wrote none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Dated<T>(u64, pub T, #[serde(default)] u64);

impl<T: Ord + Clone> Dated<T> {
    /// It replaces what this peer has heard of, even if its clock is behind.
    pub fn set(&mut self, wall: Wall, value: T) {
        let now = wall.unix_seconds;
        *self = Dated(now.max(self.0.saturating_add(u64::from(now <= self.2))), value, now);
    }

    fn merge(&mut self, other: &Dated<T>) {
        if (other.0, other.2, &other.1) > (self.0, self.2, &self.1) {
            self.clone_from(other);
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Rules {
    pub budget: Dated<Option<u64>>,
    pub renews_on: Dated<Option<u8>>,
    pub schedule: Dated<Schedule>,
    pub paused: Dated<bool>,
    /// The last day on which the site, being near its budget, has had its one contact.
    pub caught_up_on: Dated<Option<Day>>,
}

impl Rules {
    pub fn obey(&mut self, wall: Wall, order: Order) {
        match order {
            Order::Budget(bytes) => self.budget.set(wall, bytes),
            Order::RenewsOn(day) => self.renews_on.set(wall, Some(day)),
            Order::Schedule(schedule) => self.schedule.set(wall, schedule),
            Order::Pause => self.paused.set(wall, true),
            Order::Inherit(_) => {}
            Order::Resume => {
                self.paused.set(wall, false);
                self.caught_up_on.set(wall, None);
            }
        }
    }

    pub fn merge(&mut self, other: &Rules) {
        self.budget.merge(&other.budget);
        self.renews_on.merge(&other.renews_on);
        self.schedule.merge(&other.schedule);
        self.paused.merge(&other.paused);
        self.caught_up_on.merge(&other.caught_up_on);
    }

    /// Those that are meant for more than a day.
    pub fn lasting(&self) -> Rules {
        Rules { paused: Dated::default(), caught_up_on: Dated::default(), ..self.clone() }
    }

    /// Grows as those change that can make the site silent. Zero if none ever has.
    pub fn revision(&self) -> u64 {
        self.budget.0.saturating_add(self.paused.0).saturating_add(self.schedule.0)
    }

    /// Whether they can make the site silent.
    pub fn are_any(&self) -> bool {
        self.budget.1.is_some() || self.paused.1 || !self.schedule.1.windows().is_empty()
    }
}
