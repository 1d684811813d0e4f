//! Sending old copies to a neighbour while the council is silent, so that peers in contact go on seeing each other's edits.
//!
//! A stranded change is in no journal, so no feed has it. Each old copy is offered whenever its stranded changes or their
//! places have changed, and goes with them if the neighbour asks. That is dear on a satellite link, so between sites it is done
//! as bulk, and later while a quorum is in contact. The receiver merges it into its own (`recovery/merge.rs`).

use super::access::DocAccess;
use super::batcher::{Batcher, Medium};
use super::context::LinkContext;
use super::message::{EncodedCopy, Garbage, Message, OldCopyOffer};
use crate::api::Revision;
use crate::change::{Change, DocId, Index, highest_typed_clock};
use crate::codec::{ChangeDecoder, ChangeEncoder, Coding};
use crate::config::Limits;
use crate::documents::Documents;
use crate::documents::stranded::{Precedence, SharedCopy};
use crate::naming::sealed_by;
use crate::selection::Selection;
use crate::store::encode;
use crate::time::Time;
use driftline_text::{Document, Version, stretches_around};
use std::collections::{BTreeMap, BTreeSet};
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
        if changes.iter().any(|change| change.clock() > highest_typed_clock(read)) {
            return Err(Garbage);
        }
        let copy = Document::from_snapshot(self.image).map_err(|_| Garbage)?;
        Ok(Some(SharedCopy { copy, changes, seen: self.seen }))
    }
}

impl OldCopyOffer {
    /// False only if a merge would change nothing here.
    pub(super) fn may_be_news(&self, doc: DocId, precedence: Precedence, docs: &mut DocAccess) -> bool {
        if self.read != docs.progress.read() || !docs.can_merge_old_copy(doc) {
            return true;
        }
        let unheld = self.ids.without(docs.have()).without(&docs.level(doc).cut);
        let Some(ours) = docs.stranded.get(doc).filter(|it| docs.shows_old_copy(doc) && it.ids.includes(&unheld))
        else {
            return !unheld.is_empty();
        };
        // One that is behind may come to differ at its next refresh.
        let is_behind = ours.is_behind(&docs.progress, &docs.catalog[doc]);
        precedence == Precedence::Theirs
            && (is_behind || {
                let copy = docs.shared_copy(doc).copy;
                places(docs, doc, &copy) != self.places
            })
    }
}

/// See [`OldCopyOffer::places`].
fn places(documents: &Documents, doc: DocId, copy: &Document) -> [u8; 16] {
    let (ids, mut hasher, mut hash) = (&documents.stranded[doc].ids, blake3::Hasher::new(), [0; 16]);
    hasher.update(&encode(&Vec::from_iter(ids.spans())));
    for stretch in stretches_around(copy, ids, &documents.shown(doc).cut, 0..copy.len()) {
        hasher.update(&encode(&copy.runs(stretch.start.saturating_sub(1)..stretch.end + 1)));
    }
    hasher.finalize_xof().fill(&mut hash);
    hash
}

/// What a link has heard of them since it last spoke.
#[derive(Default)]
pub struct OldCopiesAsked {
    /// Those whose offers may be news.
    pub(super) docs: BTreeSet<DocId>,
    pub(super) received_bytes: usize,
}

impl OldCopiesAsked {
    pub(super) fn speak(&mut self, batcher: &mut Batcher, cx: &mut LinkContext) {
        if self.received_bytes > 0 && batcher.medium != Medium::Local {
            cx.network.watch.leave_out(batcher.link, 0, std::mem::take(&mut self.received_bytes));
        }
        if !self.docs.is_empty() {
            let names = std::mem::take(&mut self.docs).into_iter().map(|doc| &**cx.docs.identity(doc)).collect();
            batcher.send(cx.now, cx.network, &Message::AsksForOldCopies(names));
        }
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
    /// Offers have a rest of their own, so that the copy which answers one need not wait.
    offers_from: Time,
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
    places: [u8; 16],
    /// The neighbour has asked for it, and it has not gone yet.
    is_asked: bool,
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
        let (revision, extent) = (documents.catalog[doc].revision, Extent::of(documents, doc));
        Sketch { at: now, revision, extent, places: places(documents, doc, copy), is_asked: false }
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

    /// Only what this feed has offered counts.
    pub(super) fn note_asked(&mut self, doc: DocId) {
        self.sketches.entry(doc).and_modify(|sketch| sketch.is_asked = true);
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
        let may_offer = self.offers_from <= cx.now;
        if !may_offer && !self.sketches.values().any(|it| it.is_asked) {
            return if cx.docs.stranded.is_empty() { Time::NEVER } else { self.offers_from };
        }
        self.sketches.retain(|&doc, _| cx.docs.stranded.contains(doc));
        self.claimed_by.retain(|_, by| cx.now < *by);
        let may_be_news = |&doc: &DocId| {
            let must_wait = |sketch: &Sketch| {
                cx.now < sketch.at + SEALS_PAUSE
                    && cx.docs.stranded[doc].changes > MANY_SEAL_CHANGES
                    && sealed_by(cx.docs.identity(doc)).is_some()
            };
            let is_known = |it: &Sketch| !it.is_asked && (it.still_holds(&cx.docs, doc) || must_wait(it));
            served.covers(cx.docs.identity(doc))
                && cx.docs.shows_old_copy(doc)
                && cx.docs.can_merge_old_copy(doc)
                && !self.sketches.get(&doc).is_some_and(is_known)
        };
        let mut docs = Vec::from_iter(cx.docs.stranded.docs().filter(may_be_news));
        if docs.is_empty() {
            return Time::NEVER;
        }
        docs.retain(|&doc| !is_owed(doc) && !batcher.low_priority.is_in_transit(doc));
        docs.retain(|doc| !self.claimed_by.contains_key(doc));
        docs.sort_by_key(|doc| self.sketches.get(doc).map_or((true, None), |it| (!it.is_asked, Some(it.at))));
        // Watched documents have a share of their own, and so can neither starve the rest nor wait behind them.
        let (channel, mut of_watched, mut of_others, mut sent_bytes) = (batcher.low_channel(), 0, 0, 0);
        for doc in docs {
            let bytes = if cx.docs.views.is_watched(doc) { &mut of_watched } else { &mut of_others };
            if *bytes >= SHARE_BYTES || cx.network.is_congested(batcher.link) || !batcher.has_room(channel, cx.network)
            {
                continue;
            }
            let is_asked = self.sketches.get(&doc).is_some_and(|it| it.is_asked);
            if !is_asked && !may_offer {
                continue;
            }
            let shared = cx.docs.shared_copy(doc);
            let (sketch, name) = (Sketch::at(cx.now, &cx.docs, doc, &shared.copy), cx.docs.identity(doc).clone());
            let is_offered =
                self.sketches.get(&doc).is_some_and(|it| it.extent == sketch.extent && it.places == sketch.places);
            let ids = Version::from_iter(shared.changes.iter().map(Change::span));
            let (read, places) = (cx.docs.progress.read(), sketch.places);
            self.sketches.insert(doc, sketch);
            let fits = shared.changes.iter().map(Change::nameless_bytes).sum::<u64>() <= MAX_UNPACKED_BYTES;
            let copy = EncodedCopy::of(shared, read, batcher.medium.coding());
            *bytes += copy.len();
            if !fits || copy.len() > MAX_BYTES {
                continue;
            }
            if is_asked {
                sent_bytes += copy.len();
                cx.docs.counts().bump("old copy sent");
                let stubs = cx.docs.stubs_of(doc, |span| ids.covers(span));
                batcher.send_stubs(channel, doc, stubs, cx);
                batcher.send_base(channel, &Message::OldCopy { doc: &name, copy }, Some(doc), cx);
            } else if !is_offered {
                let offer = OldCopyOffer { read, ids, places };
                batcher.send_base(channel, &Message::OffersOldCopy { doc: &name, offer }, None, cx);
            }
        }
        // To merge them may be what overloads a voter, and so keeps the council silent.
        let least = PAUSE.max(2 * cx.network.lag()) * ((of_watched + of_others) / SHARE_BYTES).max(1) as u32;
        if may_offer {
            self.offers_from = cx.now + least;
        }
        if sent_bytes == 0 {
            return self.offers_from;
        }
        cx.network.watch.leave_out(batcher.link, sent_bytes, 0);
        self.pause = Pause { since: cx.now, least, sent_bytes: sent_bytes as u64, rate_kbit: 0 };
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
