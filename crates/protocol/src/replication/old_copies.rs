//! Sending old copies to a shipmate while the council is silent, so that a crew goes on seeing each other's edits.
//!
//! A stranded change is in no journal, so no feed has it. Each old copy goes whole, with its stranded changes, whenever it
//! has changed. That would be dear on a satellite link, so it stays within the site. The receiver merges it into its own
//! (`recovery/merge.rs`).

use super::batcher::Batcher;
use super::context::LinkContext;
use super::message::{EncodedCopy, Garbage, Message};
use crate::api::Revision;
use crate::change::{Change, DocId, Index, highest_clock};
use crate::codec::{read_change, write_change};
use crate::documents::Documents;
use crate::documents::stranded::SharedCopy;
use crate::network::Channel;
use crate::time::Time;
use driftline_text::Document;
use driftline_text::Version;
use std::collections::BTreeMap;
use std::time::Duration;

/// About this much goes at a time, with a pause for each.
const SHARE_BYTES: usize = 1 << 20;
const PAUSE: Duration = Duration::from_secs(3);
const MAX_BYTES: usize = 64 << 20;

impl EncodedCopy {
    fn of(SharedCopy { copy, changes, seen }: SharedCopy, read: Index) -> EncodedCopy {
        let mut bytes = Vec::new();
        changes.iter().for_each(|change| write_change(&mut bytes, change));
        EncodedCopy { read, image: copy.into_snapshot_fast(), changes: bytes, seen }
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
        let (mut bytes, mut changes) = (&self.changes[..], Vec::new());
        while !bytes.is_empty() {
            changes.push(Some(read_change(&mut bytes)?).filter(|it| it.clock() <= highest_clock(read)).ok_or(Garbage)?);
        }
        let copy = Document::from_snapshot(self.image).map_err(|_| Garbage)?;
        Ok(Some(SharedCopy { copy, changes, seen: self.seen }))
    }
}

/// What one feed has sent of them.
#[derive(Default)]
pub struct OldCopiesSent {
    /// Each with when it was sent.
    editions: BTreeMap<DocId, (Edition, Time)>,
    next_at: Time,
}

/// An old copy is sent again when any of this differs.
#[derive(PartialEq, Eq)]
struct Edition {
    revision: Revision,
    changes: usize,
    read: Index,
}

impl Edition {
    fn of(documents: &Documents, doc: DocId) -> Edition {
        let (revision, changes) = (documents.catalog[doc].revision, documents.stranded[doc].changes);
        Edition { revision, changes, read: documents.progress.read() }
    }
}

impl OldCopiesSent {
    /// Stranded changes may name or follow those in the journal, so a document waits while it `is_owed` or in transit.
    /// Returns when to call again, if nothing happens before.
    pub(super) fn send(
        &mut self,
        is_owed: impl Fn(DocId) -> bool,
        batcher: &mut Batcher,
        cx: &mut LinkContext,
    ) -> Time {
        let due_at = self.next_at.max(cx.docs.stranded.council_silent_from);
        if cx.now < due_at {
            return if cx.docs.stranded.is_empty() { Time::NEVER } else { due_at };
        }
        let is_news = |&doc: &DocId| {
            let is_sent = self.editions.get(&doc).is_some_and(|(sent, _)| *sent == Edition::of(&cx.docs, doc));
            cx.docs.shows_old_copy(doc) && cx.docs.can_merge_old_copy(doc) && !is_sent
        };
        let mut docs = Vec::from_iter(cx.docs.stranded.docs().filter(is_news));
        if docs.is_empty() {
            return Time::NEVER;
        }
        docs.retain(|&doc| {
            !is_owed(doc) && !batcher.low_priority.is_in_transit(doc) && !cx.network.is_congested(batcher.link)
        });
        docs.sort_by_key(|doc| self.editions.get(doc).map(|&(_, sent_at)| sent_at));
        // Watched documents have a share of their own, and so can neither starve the rest nor wait behind them.
        let (mut of_watched, mut of_others) = (0, 0);
        for doc in docs {
            let bytes = if cx.docs.views.is_watched(doc) { &mut of_watched } else { &mut of_others };
            if *bytes >= SHARE_BYTES {
                continue;
            }
            self.editions.insert(doc, (Edition::of(&cx.docs, doc), cx.now));
            let shared = cx.docs.shared_copy(doc);
            let ids = Version::from_iter(shared.changes.iter().map(Change::span));
            let stubs = cx.docs.stubs_of(doc, |span| ids.covers(span));
            let copy = EncodedCopy::of(shared, cx.docs.progress.read());
            *bytes += copy.len();
            if copy.len() <= MAX_BYTES {
                batcher.send_stubs(Channel::Live, doc, stubs, cx);
                batcher.send(cx.now, cx.network, &Message::OldCopy { doc: cx.docs.name(doc), copy });
            }
        }
        self.next_at = cx.now + PAUSE * ((of_watched + of_others) / SHARE_BYTES).max(1) as u32;
        self.next_at
    }
}
