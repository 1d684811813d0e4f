//! How much a turn may do for backlogs that nobody is waiting for, on the thin links to its children.
//!
//! When ships return, a hub has a backlog for every child at once. To fill all their links takes most of a second, and changes
//! to open documents would wait for that at each hub. So a turn does only a little, and the next goes on with the next link.

/// To read a document's journal takes about this many times less than to code a piece.
const DOCS_PER_PIECE: usize = 8;

#[derive(Clone, Copy)]
pub struct Quota {
    docs: usize,
}

impl Quota {
    pub const UNLIMITED: Quota = Quota { docs: usize::MAX };

    pub fn of_pieces(pieces: usize) -> Quota {
        Quota { docs: pieces.saturating_mul(DOCS_PER_PIECE) }
    }

    pub fn is_spent(&self) -> bool {
        self.docs == 0
    }

    pub fn spend_on_a_piece(&mut self) {
        self.docs = self.docs.saturating_sub(DOCS_PER_PIECE);
    }

    pub fn spend_on_a_document(&mut self) {
        self.docs = self.docs.saturating_sub(1);
    }
}
