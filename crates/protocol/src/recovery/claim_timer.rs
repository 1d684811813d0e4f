//! When to claim.
//!
//! A claim goes to every peer and is kept for ever, and a vessel's can be a hundred kilobytes on a thin link. So
//! one holder should make it, and one claim should serve as many documents as can be without keeping a user waiting.

use crate::identity::PeerId;
use crate::ledger::{Denial, EpochKind, Ledger};
use crate::time::Time;
use rand::Rng;
use std::ops::Range;
use std::time::Duration;

/// How long a peer leaves its site's gateway to claim the same ids: about their way to the council and back.
const DEFERENCE_PER_SPAN: Duration = Duration::from_millis(10);
/// Claims are spaced by half the time since the first, up to this.
const LONGEST_GAP: Duration = Duration::from_secs(120);

/// Hundreds of peers may hold the same dead change, so its author goes first and the others one by one.
const AUTHORS_WAIT_MILLIS: Range<u64> = 200..1_500;
const OTHERS_WAIT_MILLIS: Range<u64> = 5_000..40_000;
/// Long enough for a rival's versions to arrive.
const RETRY_WAIT_MILLIS: Range<u64> = 5_000..20_000;

/// Where this peer's parent is.
#[derive(Clone, Copy)]
pub enum Parent {
    /// At this site.
    Aboard(PeerId),
    /// This peer is its site's gateway.
    Elsewhere,
}

impl Parent {
    /// Whether it is a shipmate that may hold the same stranded changes as `me`. It does not if it has been a member ever since
    /// this peer was removed, because a peer withdraws its dead changes before it sends anything to a member.
    pub(super) fn may_hold_the_same(self, ledger: &Ledger, me: PeerId) -> bool {
        let Parent::Aboard(mate) = self else { return false };
        let removal = ledger.history().iter().rfind(|it| it.event == EpochKind::Removed && it.peers.contains(&me));
        let admission = ledger.epoch_of(mate).filter(|it| it.event != EpochKind::Removed);
        removal.zip(admission).is_none_or(|(removal, admission)| admission.number > removal.number)
    }
}

/// What could be claimed now.
pub(super) struct Claimable {
    pub(super) spans: usize,
    pub(super) is_author: bool,
    pub(super) is_watched: bool,
    /// This peer's parent is at its site, and probably holds the same changes. It is nearer to the council, and goes first.
    pub(super) is_shared_with_parent: bool,
}

#[derive(Clone, Copy, Default)]
enum ClaimStage {
    #[default]
    Idle,
    /// There has been something to claim `since` then, and this peer has drawn so long a `wait`.
    Waiting { since: Time, wait: Duration },
    /// A claim is before the council.
    Submitted,
}

#[derive(Default)]
pub(super) struct ClaimTimer {
    stage: ClaimStage,
    due_at: Option<Time>,
    /// When it read the first and the last claim on what it has stranded.
    claims_read: Option<(Time, Time)>,
    /// By then a rival's lock-out is over, and this peer has tried again.
    locked_out_until: Time,
}

impl ClaimTimer {
    pub(super) fn deadline(&self) -> Time {
        self.due_at.unwrap_or(Time::NEVER)
    }

    /// Someone has claimed some of what is stranded here.
    pub(super) fn note_claim(&mut self, now: Time) {
        // After a longer pause the return was interrupted, and the gaps start short again.
        let recent = self.claims_read.filter(|&(_, last)| now - last <= 2 * LONGEST_GAP);
        self.claims_read = Some((recent.map_or(now, |(first, _)| first), now));
    }

    /// Nothing is stranded any longer.
    pub(super) fn forget_claims(&mut self) {
        self.claims_read = None;
    }

    /// Nobody else is likely to claim the same just now, so the next claim need not wait its turn.
    pub(super) fn hurry(&mut self, now: Time) {
        if !self.is_submitted() {
            self.stage = ClaimStage::Waiting { since: now, wait: Duration::ZERO };
        }
    }

    /// Gives up the submitted claim, without the longer wait that follows a denial.
    pub(super) fn start_over(&mut self) {
        self.stage = ClaimStage::Idle;
    }

    pub(super) fn note_submitted(&mut self) {
        self.stage = ClaimStage::Submitted;
    }

    pub(super) fn is_submitted(&self) -> bool {
        matches!(self.stage, ClaimStage::Submitted)
    }

    pub(super) fn note_granted(&mut self) {
        (self.stage, self.locked_out_until) = Default::default();
    }

    pub(super) fn is_locked_out(&self, now: Time) -> bool {
        now < self.locked_out_until
    }

    pub(super) fn note_denied(&mut self, now: Time, denial: Denial, rng: &mut impl Rng) {
        if !self.is_submitted() {
            return;
        }
        self.locked_out_until = match denial {
            Denial::LockedOut { wait } => now + wait + Duration::from_millis(RETRY_WAIT_MILLIS.end),
            _ => now,
        };
        self.try_again_later(now, rng);
    }

    pub(super) fn try_again_later(&mut self, now: Time, rng: &mut impl Rng) {
        self.stage =
            ClaimStage::Waiting { since: now, wait: Duration::from_millis(rng.random_range(RETRY_WAIT_MILLIS)) };
    }

    /// Whether to claim now. If not, [`ClaimTimer::deadline`] says when to ask again.
    pub(super) fn is_due(&mut self, now: Time, claimable: Claimable, rng: &mut impl Rng) -> bool {
        self.due_at = None;
        let (since, wait) = match self.stage {
            ClaimStage::Submitted => return false,
            _ if claimable.spans == 0 => {
                self.stage = ClaimStage::Idle;
                return false;
            }
            ClaimStage::Waiting { since, wait } => (since, wait),
            ClaimStage::Idle => {
                let millis = if claimable.is_author { AUTHORS_WAIT_MILLIS } else { OTHERS_WAIT_MILLIS };
                (now, Duration::from_millis(rng.random_range(millis)))
            }
        };
        let spaced = self.claims_read.map(|(first, last)| last + ((last - first) / 2).min(LONGEST_GAP));
        let gathered = spaced.filter(|_| !claimable.is_watched).map_or(since, |spaced| spaced.max(since));
        let deference = DEFERENCE_PER_SPAN * if claimable.is_shared_with_parent { claimable.spans as u32 } else { 0 };
        self.due_at = Some(gathered + wait + deference).filter(|&at| at > now);
        self.stage = if self.due_at.is_some() { ClaimStage::Waiting { since, wait } } else { ClaimStage::Idle };
        self.due_at.is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{SeedableRng, rngs::SmallRng};

    #[test]
    fn time_out_of_contact_does_not_space_claims_out() {
        let (mut timer, rng) = (ClaimTimer::default(), &mut SmallRng::seed_from_u64(0));
        let back = Time::default() + Duration::from_secs(600);
        [Time::default(), back].into_iter().for_each(|at| timer.note_claim(at));
        let claimable = Claimable { spans: 1, is_author: true, is_watched: false, is_shared_with_parent: false };
        assert!(!timer.is_due(back, claimable, rng));
        assert!(timer.deadline() <= back + Duration::from_millis(AUTHORS_WAIT_MILLIS.end));
    }
}
