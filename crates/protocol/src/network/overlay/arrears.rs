//! When a fleet with no hub gives up a tree that branches for chains, in which nearly every site relays.
//!
//! Chains carry up to twice as much, but add a few hops among 20 sites and a hundred among 120. Nobody knows how long a load will
//! last. So the root adds up what a branching tree could not have carried, and changes over once that backlog costs as much
//! time as the hops would. The wrong choice then costs at most twice the delay of the right one.

use super::{Survey, Topology};
use std::time::Duration;

/// Over two satellite links, with the wait for a batch.
const HOP_SECONDS: u64 = 1;
/// Chains outlast a silence of this long.
const LULL_SECONDS: u64 = 30;

/// The bytes that keeping one child up to date has needed.
#[derive(Clone, Copy)]
pub struct Sample {
    /// It errs on the high side, since a tree that is a little too deep costs little.
    pub bytes: u64,
    /// It errs on the low side.
    pub least_bytes: u64,
    /// Some member in contact is behind.
    pub has_laggards: bool,
}

/// The backlog that the narrowest branching tree would have.
pub struct Arrears {
    bits: u64,
    /// How much longer the chains may stay for the sake of members that are behind: as long again as the load has needed them.
    /// A member's own link may be what keeps it behind.
    grace: Duration,
}

impl Arrears {
    /// A new root takes the old one's word.
    pub fn new(survey: &Survey) -> Arrears {
        Arrears { bits: if survey.is_strained { u64::MAX } else { 0 }, grace: Duration::ZERO }
    }

    /// Takes a sample, the time that it `took`, and a survey of the sites that are here now.
    pub fn call_for_chains(&mut self, sample: Sample, took: Duration, survey: &Survey, topology: &Topology) -> bool {
        if topology.has_hubs() {
            (self.bits, self.grace) = Default::default();
            return false;
        }
        let narrowest = |is_strained| topology.plan_for(&Survey { load_kbit: u32::MAX, is_strained, ..survey.clone() });
        let branching = narrowest(false);
        let carried = branching.share() * took.as_millis() as u64 / 1000;
        self.bits = self.bits.saturating_add(8 * sample.least_bytes).saturating_sub(carried);
        if self.bits == 0 {
            self.grace = if sample.has_laggards { self.grace.saturating_sub(took) } else { Duration::ZERO };
            return !self.grace.is_zero();
        }
        self.grace += if survey.is_strained { took } else { Duration::ZERO };
        let chains = narrowest(true);
        let price = chains.hops().saturating_sub(branching.hops()).max(1) as u64 * HOP_SECONDS * branching.share();
        // Chains keep up, so their arrears are only notional. These many tide them over a lull.
        self.bits = self.bits.min(price + LULL_SECONDS * branching.share());
        // The announced load is one that has lasted. The plan wants a quarter more than it.
        let has_lasted = u64::from(survey.load_kbit) * 1250 > branching.share();
        chains.share() > branching.share() && (survey.is_strained || has_lasted && self.bits >= price)
    }
}
