//! When to claim.
//!
//! A claim makes feeds throughout the fleet take stock again, and a vessel's can be a hundred kilobytes on a thin link. So
//! one holder should make it, and one claim should serve as many documents as can be without keeping a user waiting.

use crate::change::DocId;
use crate::time::Time;
use driftline_text::Version;
use rand::Rng;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use std::time::Duration;

/// How long a peer leaves its site's gateway to claim the same ids: about their way to the council and back.
const DEFERENCE_PER_SPAN: Duration = Duration::from_millis(10);

/// Claims are spaced by half the time since the first, up to this.
const LONGEST_GAP: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Claiming {
    /// Something has happened that may let stranded changes move on.
    pub look: bool,
    /// When to look again, because one poll had done enough, or to refresh old copies.
    pub go_on_at: Option<Time>,
    /// No old copy is refreshed before this.
    pub refresh_at: Time,
    /// What each document was last found to be waiting to issue. There can be too much to work out at every poll.
    pub waiting: FxHashMap<DocId, Option<Arc<Version>>>,
    /// The documents that only wait to be fresh. A link can make them so just by being heard again.
    pub stale: Vec<DocId>,
    /// The documents that are wanted because they have stranded changes.
    pub hurried: Vec<DocId>,
    /// A claim is before the council.
    pub pending: bool,
    /// Tell the claims of this start from those of earlier ones.
    pub nonces: Vec<u64>,
    /// The documents of its last claim. They were fresh a moment ago, and are issued even while the feed starts over.
    pub rehearsed: Vec<DocId>,
    /// Since when there has been something to claim, and how long this peer has drawn to wait.
    turn: Option<(Time, Duration)>,
    claim_at: Option<Time>,
    /// When it read the first and the last claim on what it has stranded.
    claims_read: Option<(Time, Time)>,
}

/// What could be claimed now.
pub struct Case {
    pub spans: usize,
    pub is_author: bool,
    pub is_watched: bool,
    pub beneath_shipmate: bool,
}

impl Claiming {
    pub fn deadline(&self) -> Time {
        self.claim_at.into_iter().chain(self.go_on_at).min().unwrap_or(Time::NEVER)
    }

    /// Someone has claimed some of what is stranded here.
    pub fn note_claim(&mut self, now: Time) {
        self.claims_read = Some((self.claims_read.map_or(now, |(first, _)| first), now));
    }

    /// Nothing is stranded any longer.
    pub fn rest(&mut self) {
        (self.claims_read, self.rehearsed) = (None, Vec::new());
    }

    pub fn decided(&mut self, now: Time, granted: bool, rng: &mut impl Rng) {
        self.pending = false;
        self.turn = (!granted).then(|| (now, Duration::from_millis(rng.random_range(5_000..20_000))));
    }

    /// Whether to claim now. If not, [`Claiming::deadline`] says when to ask again.
    pub fn is_due(&mut self, now: Time, case: Case, rng: &mut impl Rng) -> bool {
        if case.spans == 0 || self.pending {
            (self.turn, self.claim_at) = (None, None);
            return false;
        }
        // Hundreds of peers may hold the same dead change, so its author goes first and the others one by one.
        let millis = if case.is_author { 200..1_500 } else { 5_000..40_000 };
        let (since, wait) = *self.turn.get_or_insert_with(|| (now, Duration::from_millis(rng.random_range(millis))));
        let spaced = self.claims_read.map(|(first, last)| last + ((last - first) / 2).min(LONGEST_GAP));
        let gathered = spaced.filter(|_| !case.is_watched).map_or(since, |spaced| spaced.max(since));
        let deference = DEFERENCE_PER_SPAN * if case.beneath_shipmate { case.spans as u32 } else { 0 };
        self.claim_at = Some(gathered + wait + deference).filter(|&at| at > now);
        self.turn.take_if(|_| self.claim_at.is_none()).is_some()
    }
}
