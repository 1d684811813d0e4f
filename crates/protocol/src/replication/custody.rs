//! Telling a neighbour at another site that its own edits are on this disk, so that it can tell its user.
//!
//! The link's acknowledgement does not say that. A peer acknowledges changes that it then ignores: those of a removed
//! peer, those that follow a dead one, and all that come between a claim and its next subscription.

use crate::identity::PeerId;
use crate::store::Mark;
use crate::time::Time;
use driftline_rules::Rule;
use driftline_text::{Span, Version};
use std::time::Duration;

/// One word covers all that was typed in this time.
const PACE: Duration = Duration::from_secs(2);
/// The most in one message. The rest follow, after a longer pause: so many are a sign of a catch-up, whose gaps will close.
const MAX_SPANS: usize = 64;
const RAGGED_PACE: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Custody {
    me: Option<PeerId>,
    /// What the neighbour has said it holds. Only the edits made here count, but a whole version shares its old groups.
    taken: Version,
    /// Of the neighbour's own edits, it knows this peer to hold those that are in here.
    told: Version,
    /// Those of them that it has yet to be told of, once the disk has got so far. That asks for no sync.
    untold: Option<(Mark, Vec<Span>)>,
    may_have_news: bool,
    not_before: Time,
}

impl Custody {
    pub fn is_taken(&self, ids: Span) -> bool {
        Some(PeerId::author_of(ids.start.stream)) == self.me && self.taken.covers(ids)
    }

    pub fn taken(&self) -> &Version {
        &self.taken
    }

    /// The neighbour says that it holds these ids.
    pub fn hear(&mut self, me: Option<PeerId>, ids: &Version) {
        self.me = me;
        self.taken.merge(ids);
    }

    /// What the neighbour said may no longer be so: it has subscribed afresh, or a claim has killed some edits.
    pub fn forget(&mut self) {
        self.taken = Version::default();
    }

    /// A subscription tells the neighbour all that this peer holds.
    pub fn subscribed(&mut self, have: &Version) {
        (self.told, self.untold) = (have.clone(), None);
    }

    /// Some of the neighbour's own edits may have arrived.
    pub fn note_arrival(&mut self) {
        self.may_have_news = true;
    }

    pub fn deadline(&self) -> Time {
        // The end of a sync brings a poll by itself.
        if self.may_have_news && self.untold.is_none() { self.not_before } else { Time::NEVER }
    }

    /// Looks for news, if that is due. All that this peer has is among the writes before `written`.
    pub fn review(&mut self, now: Time, neighbour: Option<PeerId>, have: &Version, written: Mark) {
        if now < self.deadline() {
            return;
        }
        // Whole spans, since what is new in one may be thousands of scraps.
        let is_theirs = |ids: &Span| Some(PeerId::author_of(ids.start.stream)) == neighbour;
        let news = Vec::from_iter(have.spans_not_in(&self.told).filter(is_theirs).take(MAX_SPANS));
        self.may_have_news = news.len() == MAX_SPANS;
        if self.may_have_news {
            self.told.extend(news.iter().copied());
        } else {
            self.told = have.clone();
        }
        self.not_before = now + if self.may_have_news { RAGGED_PACE } else { PACE };
        self.untold = (!news.is_empty()).then_some((written, news));
    }

    /// What to tell the neighbour now, if anything.
    pub fn take_news(&mut self, have: &Version, durable: Mark) -> Option<Vec<Span>> {
        let (_, mut news) =
            self.untold.take_if(|(written, _)| *written <= durable || !Rule::SyncBeforeReach.holds())?;
        // What was withdrawn meanwhile brings a new subscription, which tells the rest.
        news.retain(|&ids| have.covers(ids));
        (!news.is_empty()).then_some(news)
    }
}
