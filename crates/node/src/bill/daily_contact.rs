//! Near its budget, a site is in contact once a day, for as long as it takes to catch up.

use driftline_protocol::time::{Time, Wall};
use std::time::Duration;

/// How long a try lasts, and how long contact may be broken.
const TRY_FOR: Duration = Duration::from_secs(60);
/// Tries begin this many minutes apart, by the wall clock, so that a site's peers make them together.
const TRY_EVERY_MINUTES: u64 = 15;
/// With nothing left to send or fetch, the site stays this long, so that its acknowledgements get out.
const LINGER: Duration = Duration::from_secs(60);
/// A site that is never done, as under a load that its link barely carries, goes on tomorrow.
const LONGEST: Duration = Duration::from_secs(15 * 60);

/// How the site's link is doing, as one peer sees it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Contact {
    #[default]
    None,
    /// Another peer of the site has it, and is the judge of when it is done.
    ThroughAMate,
    Busy,
    CaughtUp,
}

#[derive(Default)]
pub(super) struct DailyContact {
    tries_until: Time,
    began: Option<Time>,
    caught_up_since: Option<Time>,
}

impl DailyContact {
    /// For a peer that has just started, or has just been given an order.
    pub fn trying(now: Time) -> DailyContact {
        DailyContact { tries_until: now + TRY_FOR, ..DailyContact::default() }
    }

    /// Calls that nobody answers cost bytes too, so it does not try all day.
    pub fn is_trying(&self, now: Time, wall: Wall) -> bool {
        now < self.tries_until || (wall.unix_seconds / 60).is_multiple_of(TRY_EVERY_MINUTES)
    }

    /// Returns whether today's contact is over. It `is_needed` while the site is near its budget.
    pub fn follow(&mut self, now: Time, contact: Contact, is_needed: bool) -> bool {
        if contact != Contact::None {
            self.tries_until = now + TRY_FOR;
        }
        let is_own = is_needed && matches!(contact, Contact::Busy | Contact::CaughtUp);
        self.began = self.began.or(is_own.then_some(now)).filter(|_| is_needed && now < self.tries_until);
        self.caught_up_since = (is_own && contact == Contact::CaughtUp).then(|| self.caught_up_since.unwrap_or(now));
        let is_over = self.began.is_some_and(|began| now - began >= LONGEST)
            || self.caught_up_since.is_some_and(|since| now - since >= LINGER);
        if is_over {
            *self = DailyContact::default();
        }
        is_over
    }
}
