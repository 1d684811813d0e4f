//! How much a turn may code of what nobody is waiting for, on the thin links to children.
//!
//! A hub takes a change in once, and codes it for ten children or more. When ships return, that is seconds of work, and changes to
//! open documents would wait for it at each hub. So a turn codes only so much of the other news, and defers the rest. Then it works
//! off only so much of the backlogs, and the next turn goes on with the next link.

use crate::config::Thresholds;

/// To read a document's journal takes about as long as to code this part of a piece.
const DOCS_PER_PIECE: usize = 8;

/// In coded bytes.
#[derive(Clone, Copy)]
pub struct Quota {
    left: usize,
}

impl Quota {
    pub const UNLIMITED: Quota = Quota { left: usize::MAX };

    /// What is left for changes as they come, after so many bytes of them.
    pub fn for_news(thresholds: &Thresholds, spent: usize) -> Quota {
        Quota { left: (Quota::for_backlogs(thresholds).left / 2).saturating_sub(spent) }
    }

    pub fn for_backlogs(thresholds: &Thresholds) -> Quota {
        Quota { left: thresholds.turn_pieces * thresholds.piece_bytes }
    }

    pub fn left(&self) -> usize {
        self.left
    }

    pub fn is_spent(&self) -> bool {
        self.left == 0
    }

    pub fn spend(&mut self, bytes: usize) {
        self.left = self.left.saturating_sub(bytes);
    }

    pub fn spend_on_a_document(&mut self, thresholds: &Thresholds) {
        self.spend(thresholds.piece_bytes.div_ceil(DOCS_PER_PIECE));
    }
}
