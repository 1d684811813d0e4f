//! What a site leaves with the fleet, so that its budget and schedule outlast its only laptop.
//!
//! It crosses every link, so it is renewed only when a rule changes, and for each tenth of the budget. A pause is left out.

use super::rules::Rules;
use super::usage::Counter;
use super::{Bill, Day};
use driftline_protocol::time::Wall;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const RENEWALS_IN_A_MONTH: u64 = 10;

/// A site's lasting rules, and its bytes in one month. Any two merge, in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bequest {
    pub(super) rules: Rules,
    /// By each month's first day. One laptop's clock may be wrong, so no month replaces another.
    months: BTreeMap<u16, BTreeMap<Counter, u64>>,
}

impl Bequest {
    /// Takes the later of each rule, and the greater of each count.
    pub fn merge(&mut self, other: &Bequest) {
        self.rules.merge(&other.rules.lasting());
        for (&month, counts) in &other.months {
            for (&by, &bytes) in counts {
                let count = self.months.entry(month).or_default().entry(by).or_default();
                *count = bytes.max(*count);
            }
        }
    }

    fn counts(&self, month: Day) -> impl Iterator<Item = (Counter, u64)> + '_ {
        self.months.get(&month.0).into_iter().flatten().map(|(&by, &bytes)| (by, bytes))
    }

    fn total(&self, month: Day) -> u64 {
        self.counts(month).map(|(_, bytes)| bytes).fold(0, u64::saturating_add)
    }
}

impl Bill {
    /// Whether [`Order::Inherit`](super::Order::Inherit) would tell it anything.
    pub fn lacks(&self, bequest: &Bequest) -> bool {
        let mut merged = self.inherited.clone();
        merged.merge(bequest);
        merged != self.inherited
    }

    /// What the fleet should have in place of the bequest that it `has`, if that is out of date.
    pub fn bequest(&self, wall: Wall, has: &Bequest) -> Option<Bequest> {
        let month = self.month(wall);
        let counts = self.budget().map(|_| (month.start.0, self.usage.by_peer(month.clone())));
        let mut next = Bequest { rules: self.rules.lasting(), months: counts.into_iter().collect() };
        next.merge(has);
        next.months.retain(|&it, _| it == month.start.0);
        let untold = next.total(month.start) - has.total(month.start);
        let is_due = self.budget().is_some_and(|budget| untold > budget / RENEWALS_IN_A_MONTH);
        (is_due || next.rules != has.rules).then_some(next)
    }

    /// This month's, as far as only a bequest tells of them.
    pub(super) fn inherited_bytes(&self, wall: Wall) -> u64 {
        let month = self.month(wall);
        let mut counts = self.inherited.counts(month.start).peekable();
        let known = counts.peek().map(|_| self.usage.by_peer(month)).unwrap_or_default();
        counts
            .map(|(by, bytes)| bytes.saturating_sub(known.get(&by).copied().unwrap_or(0)))
            .fold(0, u64::saturating_add)
    }
}
