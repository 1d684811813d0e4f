//! All that one end of a link remembers of the changes that have crossed it.

use super::authors::Authors;
use super::letters::Letters;
use super::odds::{Magnitudes, Odds, Offsets, Table};
use super::places::{Landmarks, Places};
use super::streams::StreamTable;
use crate::codec::Allowance;

#[derive(Clone, Default)]
pub struct CodingContext {
    /// The memory that a reader may still fill from this batch. A change can cost less than a bit, so the bytes alone
    /// are no bound.
    pub allowance: Allowance,
    pub(super) streams: StreamTable,
    pub(super) authors: Authors,
    pub(super) docs: Vec<Doc>,
    pub(super) last_doc: u32,
    pub(super) last_basis: u64,
    pub(super) places: Places,
    pub(super) letters: Letters,
    pub(super) odds: ChangeOdds,
    pub(super) edit_odds: EditOdds,
    pub(super) scratch: Vec<u8>,
}

#[derive(Clone, Copy, Default)]
pub struct Doc {
    /// The clock after its latest insert.
    pub(super) clock: u64,
    pub(super) landmarks: Landmarks,
}

#[derive(Clone, Default)]
pub struct ChangeOdds {
    pub(super) doc: Table<3>,
    pub(super) doc_number: Magnitudes,
    pub(super) name_len: Magnitudes,
    pub(super) skips: [Odds; 3],
    pub(super) counter: [Offsets; 3],
    pub(super) is_usual: [Odds; 2],
    pub(super) basis_is_last: [Odds; 2],
    pub(super) basis: Offsets,
    pub(super) more_edits: Magnitudes,
}

#[derive(Clone, Default)]
pub struct EditOdds {
    pub(super) moves: [[Table<6>; 8]; 8],
    pub(super) anchored: Odds,
    pub(super) targets: Magnitudes,
    pub(super) clock: [[Table<3>; 8]; 3],
    pub(super) clock_from_own: Magnitudes,
    pub(super) clock_from_doc: [Offsets; 2],
    pub(super) text_len: Magnitudes,
    pub(super) sizes: Magnitudes,
}
