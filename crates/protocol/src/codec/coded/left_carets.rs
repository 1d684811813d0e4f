//! The carets that authors have just left.
//!
//! People who type in one document through one peer share a stream, so their author goes from one caret to another at nearly
//! every key. Going back to one takes a bit or two, and brings back the letters that were last typed there.

use super::authors::{ARRIVED, Author};
use super::caret::Caret;
use super::letters::Typed;
use super::odds::{Odds, Table};
use driftline_text::Id;
use driftline_text::coding::Coder;
use std::collections::VecDeque;

/// Of all authors together. A backlog goes by document, and there few take turns.
const KEPT: usize = 12;

#[derive(Clone, Copy)]
struct Left {
    doc: u32,
    stream_slot: u16,
    /// Its author went on to the caret of this rank, or to a new one.
    rank_of_next: Option<u8>,
    caret: Caret,
    typed: Typed,
}

#[derive(Clone, Default)]
pub struct LeftCarets {
    /// The newest first. A caret's rank is its place among its author's.
    left: VecDeque<Left>,
    /// By whether it is a single key, and whether the author went back the last time.
    goes_back: [[Odds; 2]; 2],
    /// By the last rank, since people take their turns in much the same order.
    rank: [Table<KEPT>; KEPT + 1],
}

impl LeftCarets {
    /// For an edit that need not be at its author's caret. If it is at one of these, that becomes the author's.
    pub fn go_back(&mut self, coder: &mut impl Coder, author: &mut Author, is_key: bool, known: Option<Id>) -> bool {
        let is_own = |(_, it): &(usize, &Left)| (it.doc, it.stream_slot) == (author.doc, author.stream_slot);
        let mut own = self.left.iter().enumerate().filter(is_own);
        let Some(last_rank) = own.clone().next().map(|(_, it)| it.rank_of_next) else { return false };
        let rank = known.and_then(|place| own.clone().position(|(_, it)| it.caret.at(author.next.stream) == place));
        if !coder.flag(&mut self.goes_back[usize::from(is_key)][usize::from(last_rank.is_some())], rank.is_some()) {
            return false;
        }
        let rank = self.rank[last_rank.map_or(KEPT, usize::from)].choice(coder, rank.unwrap_or(0));
        let Some(back) = own.nth(rank).map(|(at, _)| at).and_then(|at| self.left.remove(at)) else { return false };
        self.keep(author, Some(rank as u8));
        (author.caret, author.typed) = (back.caret, back.typed);
        true
    }

    /// The author is about to jump to a new place.
    pub fn leave(&mut self, author: &Author) {
        if author.moves[0] != ARRIVED {
            self.keep(author, None);
        }
    }

    fn keep(&mut self, &Author { doc, stream_slot, caret, typed, .. }: &Author, rank_of_next: Option<u8>) {
        self.left.truncate(KEPT - 1);
        self.left.push_front(Left { doc, stream_slot, rank_of_next, caret, typed });
    }
}
