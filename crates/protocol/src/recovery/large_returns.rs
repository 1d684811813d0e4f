//! What to claim when so much is stranded that bringing it home takes minutes.
//!
//! A stream's ids alternate between documents. So a claim on some documents has a span for each burst of typing, and takes a thin
//! link many seconds, while a claim on all has one for each stream. And a claim that is granted while a rival is still
//! sending kills all of that which no checkpoint has yet.

use crate::change::DocId;
use crate::time::Time;
use driftline_text::Version;
use std::sync::Arc;
use std::time::Duration;

/// How long a rival may bring nothing, before its documents are claimed after all.
const PATIENCE: Duration = Duration::from_secs(40);

/// Documents, each with its ids that are still to be issued.
pub(super) type Unclaimed = Vec<(DocId, Arc<Version>)>;

#[derive(Default)]
pub(super) struct LargeReturn {
    /// What others have claimed, if some of it is stranded here.
    rivals: Version,
    /// How many of those ids had yet to come at the last look, and when that last changed.
    lacking: u64,
    progress_at: Time,
}

impl LargeReturn {
    pub(super) fn note_rival(&mut self, ids: &Version) {
        self.rivals.merge(ids);
    }

    /// If the documents that are `ready` have over `many_spans`, leaves out those that a rival is bringing, or else adds
    /// those that are `behind` if that makes the claim far smaller. Returns when to look again.
    pub(super) fn choose(
        &mut self,
        now: Time,
        have: &Version,
        ready: &mut Unclaimed,
        behind: Unclaimed,
        many_spans: usize,
    ) -> Option<Time> {
        if ready.iter().map(|(_, ids)| spans(ids)).sum::<usize>() <= many_spans {
            return None;
        }
        let lacking = self.rivals.without(have).spans().map(|ids| ids.len).fold(0, u64::saturating_add);
        if std::mem::replace(&mut self.lacking, lacking) != lacking {
            self.progress_at = now;
        }
        let (is_a_rivals, until) = (|(_, ids): &(_, Arc<_>)| self.rivals.overlaps(ids), self.progress_at + PATIENCE);
        if ready.iter().chain(&behind).any(is_a_rivals) {
            ready.retain(|doc| until <= now || !is_a_rivals(doc));
            return (now < until).then_some(until);
        }
        let (mut ids, merge) = (Version::default(), |all: &mut Version, docs: &Unclaimed| {
            docs.iter().for_each(|(_, ids)| all.merge(ids));
            spans(all)
        });
        if merge(&mut ids, ready) > 2 * merge(&mut ids, &behind) {
            ready.extend(behind);
        }
        None
    }
}

fn spans(ids: &Version) -> usize {
    ids.stream_count() + ids.holes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use driftline_text::{Span, StreamId};

    /// The two take turns.
    fn doc(number: u64) -> Unclaimed {
        let ids = (0..50).map(|at| Span::new(StreamId(1), 2 * at + number..2 * at + number + 1));
        vec![(DocId(number as u32), Arc::new(ids.collect()))]
    }

    fn claimed(plan: &mut LargeReturn, seconds: u64, have: u64, many_spans: usize) -> usize {
        let (mut ready, have) = (doc(0), Version::from_iter([Span::new(StreamId(1), 0..have)]));
        plan.choose(Time::default() + Duration::from_secs(seconds), &have, &mut ready, doc(1), many_spans);
        ready.len()
    }

    #[test]
    fn only_a_ragged_claim_takes_in_the_documents_that_are_behind() {
        assert_eq!([50, 49].map(|many| claimed(&mut LargeReturn::default(), 0, 1, many)), [1, 2]);
    }

    #[test]
    fn a_rival_is_left_alone_for_just_as_long_as_its_changes_keep_coming() {
        let mut plan = LargeReturn::default();
        plan.note_rival(&doc(0)[0].1);
        let looks = [(100, 1), (130, 10), (169, 10), (170, 10)];
        assert_eq!(looks.map(|(seconds, have)| claimed(&mut plan, seconds, have, 10)), [0, 0, 0, 1]);
    }
}
