//! Sending old copies to a neighbour while the council is silent, so that peers in contact go on seeing each other's edits.
//!
//! A stranded change is in no journal, so no feed has it. Each old copy goes whole, with its stranded changes, whenever
//! those or their places have changed. That is dear on a satellite link, so between sites it is done as bulk, and
//! later while a quorum is in contact. The receiver merges it into its own (`recovery/merge.rs`).

use super::batcher::Batcher;
use super::context::LinkContext;
use super::message::{EncodedCopy, Garbage, Message};
use crate::api::Revision;
use crate::change::{Change, DocId, Index, highest_clock};
use crate::codec::{ChangeDecoder, ChangeEncoder, Coding};
use crate::config::Limits;
use crate::documents::Documents;
use crate::documents::stranded::SharedCopy;
use crate::naming::sealed_by;
use crate::selection::Selection;
use crate::store::encode;
use crate::time::Time;
use driftline_text::{Document, Version, stretches_around};
use std::collections::BTreeMap;
use std::time::Duration;

/// About this much goes at a time, with a pause for each.
const SHARE_BYTES: usize = 1 << 20;
const PAUSE: Duration = Duration::from_secs(3);
/// They take one of them at most.
const PARTS_OF_A_LINK: u32 = 4;
/// Seals change as often as their document, and soon outweigh it. Then they go only this often, so that it does not wait.
const SEALS_PAUSE: Duration = Duration::from_secs(600);
const MANY_SEAL_CHANGES: usize = 100;
/// Long enough for a council to find that a cut is lost, and write it off.
const AFTER_A_CATCH_UP: Duration = Duration::from_secs(90);
const LONGEST_CATCH_UP: Duration = Duration::from_secs(900);
const MAX_BYTES: usize = 64 << 20;
/// As for any batch of changes. That is 2.7 million keystrokes.
const MAX_UNPACKED_BYTES: u64 = Limits::USUAL.unpacked_batch_bytes;

impl EncodedCopy {
    fn of(SharedCopy { copy, changes, seen }: SharedCopy, read: Index, coding: Coding) -> EncodedCopy {
        let mut encoder = ChangeEncoder::new(coding);
        changes.iter().for_each(|change| encoder.push(DocId(0), "", change));
        EncodedCopy { read, image: copy.into_snapshot_fast(), changes: encoder.finish(), seen }
    }

    fn len(&self) -> usize {
        self.image.len() + self.changes.len()
    }

    /// None unless this peer has `read` just as far as the sender.
    pub(super) fn decode(self, read: Index) -> Result<Option<SharedCopy>, Garbage> {
        if self.len() > MAX_BYTES || !Document::is_fast_snapshot(&self.image) {
            return Err(Garbage);
        }
        if self.read != read {
            return Ok(None);
        }
        let mut decoded = Vec::new();
        ChangeDecoder::of_one_document(MAX_UNPACKED_BYTES).decode(&self.changes, |_| DocId(0), &mut decoded)?;
        let changes = Vec::from_iter(decoded.into_iter().map(|(_, change)| change));
        if changes.iter().any(|change| change.clock() > highest_clock(read)) {
            return Err(Garbage);
        }
        let copy = Document::from_snapshot(self.image).map_err(|_| Garbage)?;
        Ok(Some(SharedCopy { copy, changes, seen: self.seen }))
    }
}

/// What one feed has sent of them.
#[derive(Default)]
pub struct OldCopiesSent {
    sketches: BTreeMap<DocId, Sketch>,
    /// See [`OldCopiesSent::await_catch_up`].
    caught_up_by: Time,
    /// See [`OldCopiesSent::await_claim`].
    claimed_by: BTreeMap<DocId, Time>,
    pause: Pause,
}

/// The rest that a link has after old copies were put on it.
#[derive(Default)]
struct Pause {
    since: Time,
    least: Duration,
    sent_bytes: u64,
    /// The best estimate since then. One that has fallen too far recovers only as those bytes cross.
    rate_kbit: u32,
}

impl Pause {
    fn end(&mut self, rate_kbit: u32) -> Time {
        self.rate_kbit = self.rate_kbit.max(rate_kbit).max(1);
        let crossing = Duration::from_millis(8 * self.sent_bytes) / self.rate_kbit;
        self.since + self.least.max(crossing * PARTS_OF_A_LINK)
    }
}

/// An old copy as it was when the feed last looked at it.
struct Sketch {
    at: Time,
    revision: Revision,
    extent: Extent,
    /// A hash of the order of its stranded text, and of what stands beside that.
    places: blake3::Hash,
}

#[derive(PartialEq, Eq)]
struct Extent {
    changes: usize,
    read: Index,
}

impl Extent {
    fn of(documents: &Documents, doc: DocId) -> Extent {
        Extent { changes: documents.stranded[doc].changes, read: documents.progress.read() }
    }
}

impl Sketch {
    fn at(now: Time, documents: &Documents, doc: DocId, copy: &Document) -> Sketch {
        let (ids, mut hasher) = (&documents.stranded[doc].ids, blake3::Hasher::new());
        hasher.update(&encode(&Vec::from_iter(ids.spans())));
        for stretch in stretches_around(copy, ids, &documents.shown(doc).cut) {
            hasher.update(&encode(&copy.runs(stretch.start.saturating_sub(1)..stretch.end + 1)));
        }
        let (revision, extent) = (documents.catalog[doc].revision, Extent::of(documents, doc));
        Sketch { at: now, revision, extent, places: hasher.finalize() }
    }

    fn still_holds(&self, documents: &Documents, doc: DocId) -> bool {
        self.revision == documents.catalog[doc].revision && self.extent == Extent::of(documents, doc)
    }
}

impl OldCopiesSent {
    /// The neighbour is catching up, which may be all that the council waits for. An old copy would only put that off.
    pub(super) fn await_catch_up(&mut self, now: Time, due_at: Time) {
        if due_at < now + AFTER_A_CATCH_UP && now < due_at + LONGEST_CATCH_UP {
            self.caught_up_by = now + AFTER_A_CATCH_UP;
        }
    }

    /// A base of this document has come from another site. The council may have waited only for that, and the old copy
    /// would carry all its markers back, ahead of the changes that are about to be issued again.
    pub(super) fn await_claim(&mut self, doc: DocId, now: Time) {
        self.claimed_by.insert(doc, now + AFTER_A_CATCH_UP);
    }

    /// Stranded changes may name or follow those in the journal, so a document waits while it `is_owed` or in transit.
    /// Nothing goes `before` that time. Returns when to call again, if nothing happens before.
    pub(super) fn send(
        &mut self,
        before: Time,
        served: &Selection,
        is_owed: impl Fn(DocId) -> bool,
        batcher: &mut Batcher,
        cx: &mut LinkContext,
    ) -> Time {
        let due_at = self.pause.end(cx.network.rate_kbit(batcher.link)).max(before.max(self.caught_up_by));
        if cx.now < due_at {
            return if cx.docs.stranded.is_empty() { Time::NEVER } else { due_at };
        }
        self.sketches.retain(|&doc, _| cx.docs.stranded.contains(doc));
        self.claimed_by.retain(|_, by| cx.now < *by);
        let may_be_news = |&doc: &DocId| {
            let must_wait = |sketch: &Sketch| {
                cx.now < sketch.at + SEALS_PAUSE
                    && cx.docs.stranded[doc].changes > MANY_SEAL_CHANGES
                    && sealed_by(cx.docs.identity(doc)).is_some()
            };
            let is_known =
                self.sketches.get(&doc).is_some_and(|sketch| sketch.still_holds(&cx.docs, doc) || must_wait(sketch));
            served.covers(cx.docs.identity(doc))
                && cx.docs.shows_old_copy(doc)
                && cx.docs.can_merge_old_copy(doc)
                && !is_known
        };
        let mut docs = Vec::from_iter(cx.docs.stranded.docs().filter(may_be_news));
        if docs.is_empty() {
            return Time::NEVER;
        }
        docs.retain(|&doc| !is_owed(doc) && !batcher.low_priority.is_in_transit(doc));
        docs.retain(|doc| !self.claimed_by.contains_key(doc));
        docs.sort_by_key(|doc| self.sketches.get(doc).map(|sketch| sketch.at));
        // Watched documents have a share of their own, and so can neither starve the rest nor wait behind them.
        let (channel, mut of_watched, mut of_others, mut sent_bytes) = (batcher.low_channel(), 0, 0, 0);
        for doc in docs {
            let bytes = if cx.docs.views.is_watched(doc) { &mut of_watched } else { &mut of_others };
            if *bytes >= SHARE_BYTES || cx.network.is_congested(batcher.link) || !batcher.has_room(channel, cx.network)
            {
                continue;
            }
            let shared = cx.docs.shared_copy(doc);
            let sketch = Sketch::at(cx.now, &cx.docs, doc, &shared.copy);
            let is_sent =
                self.sketches.get(&doc).is_some_and(|it| it.extent == sketch.extent && it.places == sketch.places);
            self.sketches.insert(doc, sketch);
            let ids = Version::from_iter(shared.changes.iter().map(Change::span));
            let fits = shared.changes.iter().map(Change::nameless_bytes).sum::<u64>() <= MAX_UNPACKED_BYTES;
            let copy = EncodedCopy::of(shared, cx.docs.progress.read(), batcher.medium.coding());
            *bytes += copy.len();
            if !is_sent && fits && copy.len() <= MAX_BYTES {
                sent_bytes += copy.len() as u64;
                let (name, stubs) = (cx.docs.identity(doc).clone(), cx.docs.stubs_of(doc, |span| ids.covers(span)));
                batcher.send_stubs(channel, doc, stubs, cx);
                batcher.send_base(channel, &Message::OldCopy { doc: &name, copy }, Some(doc), cx);
            }
        }
        // To merge them may be what overloads a voter, and so keeps the council silent.
        let least = PAUSE.max(2 * cx.network.lag()) * ((of_watched + of_others) / SHARE_BYTES).max(1) as u32;
        self.pause = Pause { since: cx.now, least, sent_bytes, rate_kbit: 0 };
        self.pause.end(cx.network.rate_kbit(batcher.link))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::change::EDIT_BYTES;
    use crate::identity::PeerId;
    use driftline_text::{Edit, Id};

    #[test]
    fn the_changes_of_an_old_copy_take_no_more_memory_than_one_batch() {
        let is_taken = |keystrokes| {
            let mut encoder = ChangeEncoder::new(Coding::Plain);
            for counter in 0..keystrokes {
                let id = Id { stream: PeerId(1).stream(0), counter };
                let edits = [Edit::Insert { id, anchor: None, clock: 1, text: "a".into() }].into_iter().collect();
                encoder.push(DocId(0), "", &Change { basis: Index(1), edits });
            }
            let (image, changes) = (Document::new().into_snapshot_fast(), encoder.finish());
            let copy = EncodedCopy { read: Index(1), image, changes, seen: Version::default() };
            assert!(copy.len() <= MAX_BYTES);
            copy.decode(Index(1)).is_ok()
        };
        let most = Limits::USUAL.unpacked_batch_bytes / (EDIT_BYTES + 1);
        assert_eq!([most, most + 1].map(is_taken), [true, false]);
    }

    #[test]
    fn a_pause_shortens_when_the_link_proves_faster_and_never_grows() {
        let mut pause = Pause { least: PAUSE, sent_bytes: 62_500, ..Pause::default() };
        let ends = [5, 100, 5, 88_000].map(|rate_kbit| (pause.end(rate_kbit) - Time::default()).as_secs());
        assert_eq!(ends, [400, 20, 20, 3]);
    }
}
