//! What passes between a client and a peer when a fork is healed.

use crate::ledger::{Bookmark, Ledger};
use driftline_text::{Span, Version};
use serde::{Deserialize, Serialize};

/// One document, as a disk of a fork's abandoned side has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AbandonedCopy {
    pub(crate) fleet: u64,
    /// Where that disk's ledger ends.
    pub(crate) read: Bookmark,
    /// Pinned.
    pub(crate) identity: String,
    /// What it is called on that side.
    pub name: String,
    /// Whether it is in the trash there.
    pub is_trashed: bool,
    pub(crate) text: String,
    /// The ids of that text.
    pub(crate) runs: Vec<Span>,
    /// Any character among these that the text lacks was deleted.
    #[serde(with = "crate::ledger::packed")]
    pub(crate) had: Version,
}

impl AbandonedCopy {
    /// Only its inserts are to come home.
    pub fn forget_deletes(&mut self) {
        self.had = Version::default();
    }

    /// Why a peer with this ledger must not take it, if so.
    pub fn obstacle(&self, ledger: &Ledger) -> Option<&'static str> {
        let count = |runs: &[Span]| runs.iter().try_fold(0u64, |sum, run| sum.checked_add(run.len));
        let distinct = || Vec::from_iter(Version::from(self.runs.clone()).spans());
        let chars = Some(self.text.chars().count() as u64);
        if !self.runs.iter().all(Self::is_run) || count(&self.runs) != chars || count(&distinct()) != chars {
            Some("its ids do not fit its text")
        } else if self.fleet != ledger.fleet() {
            Some("that folder is of another fleet")
        } else if ledger.trail().has_passed(self.read) {
            Some("that folder has not forked from this peer, so its edits come by syncing, and would then stand twice")
        } else {
            None
        }
    }

    /// Whether a text can have these ids.
    pub(crate) fn is_run(ids: &Span) -> bool {
        ids.len > 0 && ids.start.counter.checked_add(ids.len).is_some_and(|end| end < 1 << 40)
    }
}

/// An insert or a delete of a fork's abandoned side, which has been made anew.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Brought {
    /// Empty for a delete.
    pub inserted: String,
    /// Empty for an insert.
    pub deleted: String,
    /// The character that it followed is deleted on this side, so it follows the nearest that is left.
    pub is_moved: bool,
}
