//! Reading the memory that some changes will need before they are coded.
//!
//! Each loop makes reads that do not depend on one another, so the processor waits for many at once.

use super::context::CodingContext;
use super::letters::Typed;
use crate::change::Change;
use driftline_text::Edit;
use std::hint::black_box;

impl CodingContext {
    /// For a writer. Each change comes with its document's number.
    pub fn prefetch(&self, changes: &[(u32, &Change)]) {
        let author_of = |&(doc, change): &(u32, &Change)| self.authors.find((change.edits[0].id().stream, doc));
        let authors = Vec::from_iter(changes.iter().map(author_of));
        // A copy is the quickest way to read them all.
        black_box((self.odds.skips, self.odds.first_skip, self.edit_odds.moves, self.edit_odds.clock));
        self.authors.prefetch();
        self.letters.prefetch_odds();
        for (&(doc, _), author) in changes.iter().zip(&authors) {
            black_box(self.docs[doc as usize - 1].clock);
            black_box(author.map(|it| (self.streams.slots[usize::from(it.stream_slot)].next, it.typed, it.caret)));
        }
        for ((_, change), author) in changes.iter().zip(authors) {
            change.edits[0].names().take(1).for_each(|ids| self.order.prefetch(ids.start));
            if let Edit::Insert { text, .. } = &change.edits[0] {
                self.letters.prefetch(author.map_or(Typed::default(), |it| it.typed), text.as_bytes());
            }
        }
    }
}
