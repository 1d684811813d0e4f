//! Leaving stranded changes to another holder that has claimed them.
//!
//! The council shuts other holders out only for a fixed time. A claim that is granted after that, while the first claimant is still
//! sending, kills all of its versions that no checkpoint has yet, and all that was typed on them. So a holder waits for as long
//! as those versions keep coming.

use crate::identity::PeerId;
use crate::time::Time;
use driftline_text::Version;
use std::collections::BTreeMap;
use std::time::Duration;

/// How long a rival may bring nothing, before its ids are claimed after all.
const PATIENCE: Duration = Duration::from_secs(40);
/// In a slow fleet, each peer adds its lag on the way of the grant to the rival, and on that of its versions here.
const HOPS: u32 = 8;

#[derive(Default)]
struct Rival {
    /// What it has claimed, as far as that has yet to come.
    awaited: Version,
    patient_until: Time,
}

/// The peers whose claims name something that is stranded here.
#[derive(Default)]
pub(super) struct Rivals(BTreeMap<PeerId, Rival>);

impl Rivals {
    /// A newer claim has ended every earlier right to these ids.
    pub(super) fn release(&mut self, ids: &Version) {
        self.0.values_mut().for_each(|rival| rival.awaited = rival.awaited.without(ids));
    }

    /// The council granted this claim so long `ago`.
    pub(super) fn note_claim(&mut self, now: Time, by: PeerId, ids: &Version, ago: Duration) {
        let rival = self.0.entry(by).or_default();
        rival.awaited.merge(ids);
        rival.patient_until = rival.patient_until.max(now + PATIENCE.saturating_sub(ago));
    }

    /// What has come from a rival is a sign that the rest will, unless it `is_out` for good.
    pub(super) fn follow(&mut self, now: Time, have: &Version, is_out: impl Fn(PeerId) -> bool) {
        for rival in self.0.values_mut().filter(|rival| rival.awaited.overlaps(have)) {
            *rival = Rival { awaited: rival.awaited.without(have), patient_until: now + PATIENCE };
        }
        self.0.retain(|&by, rival| !rival.awaited.is_empty() && !is_out(by));
    }

    /// If a rival has claimed any of these: until when they are left to it, unless more comes. That may be past.
    pub(super) fn patient_until(&self, ids: &Version, lag: Duration) -> Option<Time> {
        self.0.values().filter(|rival| rival.awaited.overlaps(ids)).map(|rival| rival.patient_until + HOPS * lag).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use driftline_text::{Span, StreamId};

    fn ids(end: u64) -> Version {
        Version::from_iter([Span::new(StreamId(1), 0..end)])
    }

    fn at(seconds: u64) -> Time {
        Time::default() + Duration::from_secs(seconds)
    }

    #[test]
    fn what_a_rival_has_brought_is_not_left_to_it() {
        let mut rivals = Rivals::default();
        rivals.note_claim(at(100), PeerId(1), &ids(100), Duration::ZERO);
        rivals.follow(at(130), &ids(10), |_| false);
        assert_eq!([10, 11].map(|end| rivals.patient_until(&ids(end), Duration::ZERO)), [None, Some(at(170))]);
    }

    #[test]
    fn nobody_waits_for_a_claim_that_was_old_when_it_was_read_or_for_a_retired_claimant() {
        let mut rivals = Rivals::default();
        rivals.note_claim(at(100), PeerId(1), &ids(100), Duration::from_secs(3600));
        assert_eq!(rivals.patient_until(&ids(1), Duration::ZERO), Some(at(100)));
        rivals.follow(at(100), &Version::default(), |_| true);
        assert_eq!(rivals.patient_until(&ids(1), Duration::ZERO), None);
    }
}
