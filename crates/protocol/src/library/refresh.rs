//! Delivery while a claim cannot be had.
//!
//! An old copy hides the fleet's edits until a claim is granted, and only the council can do that. So while the council
//! is silent, the stranded changes are moved onto the fleet's copy now and then, and that becomes the old copy.

use super::Library;
use super::reissue::STEP_CHANGES;
use super::stranded::Cause;
use crate::change::DocId;
use std::time::Duration;

/// While anyone types, a council that works is heard from sooner than this.
pub const SILENCE: Duration = Duration::from_secs(45);
const EVERY: Duration = Duration::from_secs(3);
/// Copying this much of a document costs about as much as moving one change.
const BYTES_PER_CHANGE: usize = 100;

impl Library {
    pub(super) fn refresh_old_copies(&mut self) {
        if self.now < self.claiming.refresh_at {
            if !self.stranded.is_empty() {
                self.claiming.go_on_at.get_or_insert(self.claiming.refresh_at);
            }
            return;
        }
        let mut hiding = Vec::from_iter(self.stranded.keys().copied().filter(|&doc| self.hides_news(doc)));
        if hiding.is_empty() {
            return;
        }
        hiding.sort_by_key(|&doc| (!self.is_watched(doc), self.stranded[&doc].copied_at));
        let mut work = 0;
        for doc in hiding {
            if work >= STEP_CHANGES {
                break;
            }
            // One that is more than a step by itself waits that much longer, or the peer would do little else.
            let cost = self.cost_of_refreshing(doc);
            if self.now - self.stranded[&doc].copied_at < EVERY * (cost / STEP_CHANGES) as u32 {
                continue;
            }
            work += cost;
            let Some(copy) = self.fleet_copy(doc) else { continue };
            self.counts.bump("old copy refreshed");
            self.strand(doc, copy, Vec::new(), Cause::Private);
            self.replace_view(doc, None);
            self.witness_growth(doc);
        }
        self.claiming.refresh_at = self.now + EVERY;
    }

    /// In changes.
    fn cost_of_refreshing(&self, doc: DocId) -> usize {
        let (entry, stranded) = (self.entry(doc), &self.stranded[&doc]);
        let typed_bytes = stranded.ids.spans().map(|span| span.len).sum::<u64>();
        stranded.changes + (entry.base.bytes + entry.journal.bytes + typed_bytes) as usize / BYTES_PER_CHANGE
    }

    fn hides_news(&self, doc: DocId) -> bool {
        let stranded = &self.stranded[&doc];
        let has_news = || {
            self.entry(doc).base.changed > stranded.past.level
                || self.has_news_for(doc, |tip| stranded.shows(tip.into()))
        };
        self.is_current(doc) && self.shows_old_copy(doc) && has_news()
    }
}
