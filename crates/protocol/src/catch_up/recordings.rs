//! Stretches of a journal that are coded once for many neighbours.
//!
//! When many sites return together, each lacks what all the others typed. No checkpoint has that yet, so there is no net change, and
//! to code it for each child takes a hub far longer than its uplink does to carry it. A **recording** has a coder of its own, so its
//! bytes are the same on every link. It has every change of its stretch, and a receiver drops those that it has already.

use crate::change::{Change, DocId};
use crate::codec::{ChangeEncoder, Coding, EncodedChange};
use crate::documents::Documents;
use crate::documents::journal::{self, Stretch};
use crate::env::Env;
use crate::time::Time;
use driftline_text::{Id, Span, Version};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// A child that has not needed one by then is no longer among many.
const KEPT_FOR: Duration = Duration::from_secs(120);
/// The longest is so many times the shortest. To make it holds up one turn.
const LONGEST: usize = 12;
/// A neighbour may have one in so many of a recording's ids already, and still be sent it.
const IDS_PER_REPEATED: u64 = 6;

/// One message of a recording. It can be decoded only after those before it.
pub struct Take {
    /// A batch of changes.
    pub bytes: Vec<u8>,
    /// Theirs.
    pub ids: Vec<Span>,
}

/// Changes that follow one another in a journal.
pub struct Recording {
    doc: DocId,
    /// The last id of each stream that stood before it. Whoever has those, and the base, has all that it rests on.
    follows: Vec<Id>,
    /// Of all its changes.
    pub ids: Version,
    /// In order.
    pub takes: Vec<Take>,
}

impl Recording {
    /// Whether it can go to a neighbour that needs no base and has what is `known`, and would repeat little.
    pub fn suits(&self, known: [&Version; 2]) -> bool {
        let has = |id: &Id| known.iter().any(|it| it.contains(*id));
        self.follows.iter().all(has) && is_mostly_new(&self.ids, known)
    }

    fn bytes(&self) -> usize {
        let of_take = |take: &Take| take.bytes.len() + 2 * size_of::<Span>() * take.ids.len();
        self.takes.iter().map(of_take).sum()
    }
}

fn is_mostly_new(ids: &Version, [have, cut]: [&Version; 2]) -> bool {
    let count = |ids: &Version| ids.spans().map(|span| span.len).sum::<u64>();
    let all = count(ids);
    (all - count(&ids.without(have).without(cut))) * IDS_PER_REPEATED <= all
}

/// Those that were made lately. All must go whenever this peer ceases to hold something, since they may have changes that have died.
#[derive(Default)]
pub struct Recordings {
    /// Oldest first, each with when it was made.
    made: VecDeque<(Time, Arc<Recording>)>,
    bytes: usize,
}

impl Recordings {
    /// In no order.
    pub fn of(&self, doc: DocId) -> impl Iterator<Item = &Arc<Recording>> {
        self.made.iter().map(|(_, recording)| recording).filter(move |it| it.doc == doc)
    }

    /// Records the journal from the change at `first`, as far as the next recording or large change. None if that is short, or
    /// would not suit a neighbour that has what is `known`.
    pub fn make(
        &mut self,
        env: &mut Env,
        documents: &Documents,
        (doc, first): (DocId, Id),
        known: [&Version; 2],
    ) -> Option<Arc<Recording>> {
        let (thresholds, others) = (env.thresholds, Vec::from_iter(self.of(doc)));
        let is_large = |change: Change| change.unpacked_bytes() > thresholds.limits.small_change_bytes;
        let ends = |record: &EncodedChange| {
            others.iter().any(|it| it.ids.contains(record.span.start)) || record.read().map_or(true, is_large)
        };
        let Stretch { follows, ids, mut changes } =
            journal::stretch(&mut env.store, doc, first, ends, LONGEST * thresholds.recording_bytes);
        if changes.bytes < thresholds.recording_bytes || !is_mostly_new(&ids, known) {
            return None;
        }
        let (mut encoder, mut takes) = (ChangeEncoder::new(Coding::Entropy), Vec::new());
        let most_unpacked = thresholds.limits.unpacked_batch_bytes - thresholds.limits.small_change_bytes;
        while !changes.is_done() {
            let mut ids = Vec::new();
            while (ids.is_empty()
                || encoder.len() < thresholds.piece_bytes && encoder.unpacked_bytes() <= most_unpacked)
                && let Some(change) = changes.take()
            {
                encoder.push(doc, documents.identity(doc), &change);
                ids.push(change.span());
            }
            takes.push(Take { bytes: encoder.finish(), ids: Version::from(ids).spans().collect() });
        }
        env.counts.bump("recording made");
        let recording = Arc::new(Recording { doc, follows, ids, takes });
        self.bytes += recording.bytes();
        self.made.push_back((env.now, recording.clone()));
        self.trim(env);
        Some(recording)
    }

    /// Drops the oldest, while they are too old or take too much.
    pub(super) fn trim(&mut self, env: &Env) {
        while let Some((_, recording)) =
            self.made.pop_front_if(|(at, _)| env.now - *at >= KEPT_FOR || self.bytes > env.thresholds.shared_bytes)
        {
            self.bytes -= recording.bytes();
        }
    }
}
