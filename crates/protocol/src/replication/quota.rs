//! How much a turn may code of what nobody is waiting for, on the thin links to children.
//!
//! A hub takes a change in once, and codes it for ten children or more. When ships return, that is seconds of work, and changes to
//! open documents would wait for it at each hub. So a turn codes only so much of the other news, and defers the rest. The backlogs
//! get what is left of a short turn, and the next turn goes on with the next link. So they wait while changes pour in, and have the
//! whole thread once those cease.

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

    /// What is left for changes as they come, after so many bytes of them. They come in lumps, so it is that of two turns.
    pub fn for_news(thresholds: &Thresholds, spent: usize) -> Quota {
        Quota { left: (2 * thresholds.turn_pieces * thresholds.piece_bytes).saturating_sub(spent) }
    }

    /// What a turn has left for backlogs, once it has taken in and offered so many bytes of changes. Some piece always goes.
    pub fn for_backlogs(thresholds: &Thresholds, handled_bytes: usize) -> Quota {
        Quota { left: (thresholds.turn_pieces * thresholds.piece_bytes).saturating_sub(handled_bytes).max(1) }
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
