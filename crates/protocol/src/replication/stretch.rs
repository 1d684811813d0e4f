//! Changes in a row to one document. A ship that is back brings its edits so, and a link can decide for all of them at once.

use super::low_priority::SharedEntries;
use super::outgoing::Outgoing;
use std::cell::OnceCell;

/// A few keystrokes, or a short sentence. Less takes hardly more room in a queue than a pointer to it would.
const SHARED_CODED_BYTES: usize = 12;

pub struct Stretch<'a> {
    pub changes: &'a [Outgoing<'a>],
    /// Those of its run that come before it.
    pub earlier: &'a [Outgoing<'a>],
    pub coded_bytes: usize,
    shared: OnceCell<SharedEntries>,
}

impl<'a> Stretch<'a> {
    pub fn all_in(run: &'a [Outgoing<'a>]) -> impl Iterator<Item = Stretch<'a>> {
        run.chunk_by(|one, next| one.doc == next.doc).scan(0, |end, changes| {
            let earlier = &run[..std::mem::replace(end, *end + changes.len())];
            let coded_bytes = changes.iter().map(Outgoing::coded_bytes).sum();
            Some(Stretch { changes, earlier, coded_bytes, shared: OnceCell::new() })
        })
    }

    pub fn is_worth_sharing(&self) -> bool {
        self.coded_bytes >= SHARED_CODED_BYTES
    }

    /// One copy for all the links that defer it.
    pub fn shared(&self) -> &SharedEntries {
        self.shared.get_or_init(|| SharedEntries::of(self.changes))
    }
}
