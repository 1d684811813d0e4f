//! Which documents a claim covers.
//!
//! A document is usually claimed once it has caught up, since only then is it known what the fleet lacks. But a claim takes a round
//! trip to the council, and a stream's ids alternate between documents: a claim on some has a span for each burst of typing, while
//! a claim on all has one for each stream. So a claim may take in documents that are still behind.

use super::rivals::Rivals;
use crate::change::DocId;
use crate::time::Time;
use driftline_text::Version;
use std::sync::Arc;
use std::time::Duration;

/// Documents, each with its ids that are still to be issued.
pub(super) type Unclaimed = Vec<(DocId, Arc<Version>)>;

/// What could be claimed.
#[derive(Default)]
pub(super) struct Scope {
    /// These are, once the claim is due.
    pub(super) ready: Unclaimed,
    pub(super) behind: Unclaimed,
}

impl Scope {
    /// Leaves out the documents that a rival is bringing. If there are any, returns when to look again.
    ///
    /// It leaves them out whole. A document is issued all at once, so two holders that each had part of it would wait for each other.
    pub(super) fn leave_to(&mut self, now: Time, lag: Duration, rivals: &Rivals) -> Option<Time> {
        self.behind.retain(|(_, ids)| rivals.patient_until(ids, lag).is_none());
        let mut looks_again = None;
        self.ready.retain(|(_, ids)| {
            let until = rivals.patient_until(ids, lag).filter(|&until| now < until);
            looks_again = looks_again.into_iter().chain(until).min();
            until.is_none()
        });
        looks_again
    }

    /// Takes in all that is behind.
    pub(super) fn widen(&mut self) {
        self.ready.append(&mut self.behind);
    }

    /// The same, if the claim has over `many_spans`, and that makes it far smaller.
    pub(super) fn widen_if_ragged(&mut self, many_spans: usize) {
        let (mut ids, merge) = (Version::default(), |all: &mut Version, docs: &Unclaimed| {
            docs.iter().for_each(|(_, ids)| all.merge(ids));
            spans(all)
        });
        let is_ragged = self.ready.iter().map(|(_, ids)| spans(ids)).sum::<usize>() > many_spans;
        if is_ragged && merge(&mut ids, &self.ready) > 2 * merge(&mut ids, &self.behind) {
            self.widen();
        }
    }
}

fn spans(ids: &Version) -> usize {
    ids.stream_count() + ids.holes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::identity::PeerId;
    use driftline_text::{Span, StreamId};

    /// The two take turns.
    fn doc(number: u64) -> Unclaimed {
        let ids = (0..50).map(|at| Span::new(StreamId(1), 2 * at + number..2 * at + number + 1));
        vec![(DocId(number as u32), Arc::new(ids.collect()))]
    }

    #[test]
    fn only_a_ragged_claim_takes_in_the_documents_that_are_behind() {
        let claimed = [50, 49].map(|many_spans| {
            let mut scope = Scope { ready: doc(0), behind: doc(1) };
            scope.widen_if_ragged(many_spans);
            scope.ready.len()
        });
        assert_eq!(claimed, [1, 2]);
    }

    #[test]
    fn a_rival_is_left_alone_for_just_as_long_as_its_changes_keep_coming() {
        let (mut rivals, at) = (Rivals::default(), |seconds| Time::default() + Duration::from_secs(seconds));
        rivals.note_claim(at(100), PeerId(1), &doc(0)[0].1, Duration::ZERO);
        let claimed = [(100, 1), (130, 10), (169, 10), (170, 10)].map(|(seconds, have)| {
            rivals.follow(at(seconds), &Version::from_iter([Span::new(StreamId(1), 0..have)]), |_| false);
            let mut scope = Scope { ready: doc(0), behind: doc(1) };
            scope.leave_to(at(seconds), Duration::ZERO, &rivals);
            scope.ready.len()
        });
        assert_eq!(claimed, [0, 0, 0, 1]);
    }
}
