//! All that one end of a link remembers of the changes that have crossed it.

use super::authors::Authors;
use super::letters::Letters;
use super::odds::{Magnitudes, Odds, Offsets, Table};
use super::order::Order;
use super::places::{Landmarks, Places};
use super::seals::SealOdds;
use super::size::Size;
use super::streams::StreamTable;
use crate::codec::Allowance;

#[derive(Clone)]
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
    pub(super) order: Order,
    pub(super) letters: Letters,
    /// None until the link has carried a seal.
    pub(super) seals: Option<Box<SealOdds>>,
    pub(super) odds: ChangeOdds,
    pub(super) edit_odds: EditOdds,
    pub(super) scratch: Vec<u8>,
}

impl CodingContext {
    pub fn new(size: Size) -> CodingContext {
        CodingContext {
            allowance: Allowance::default(),
            streams: StreamTable::new(size),
            authors: Authors::new(size),
            docs: Vec::new(),
            last_doc: 0,
            last_basis: 0,
            places: Places::default(),
            order: Order::new(size),
            letters: Letters::new(size),
            seals: None,
            odds: ChangeOdds::default(),
            edit_odds: EditOdds::default(),
            scratch: Vec::new(),
        }
    }

    /// Forgets everything but its allowance.
    pub fn restart(&mut self, size: Size) {
        *self = CodingContext { allowance: self.allowance, ..CodingContext::new(size) };
    }
}

impl Default for CodingContext {
    fn default() -> CodingContext {
        CodingContext::new(Size::Full)
    }
}

#[derive(Clone, Copy, Default)]
pub struct Doc {
    /// The clock after its latest insert.
    pub(super) clock: u64,
    pub(super) landmarks: Landmarks,
    /// Whether its last passage was seals, if it has had one.
    pub(super) had_seals: Option<bool>,
}

/// How a change's counter is found. It is expected to follow its stream's last on this link. But a backlog goes by document, and
/// a link may carry only some folders, so it may be a short gap or a long way from its author's own last.
pub const AS_EXPECTED: usize = 0;
pub const SHORT_GAPS: usize = 4;
pub const NEAR_OWN: usize = 1 + SHORT_GAPS;
pub const NEAR_EXPECTED: usize = NEAR_OWN + 1;

#[derive(Clone, Default)]
pub struct ChangeOdds {
    pub(super) doc: Table<3>,
    pub(super) doc_number: Magnitudes,
    pub(super) name_len: Magnitudes,
    pub(super) first_skip: Table<NEAR_EXPECTED>,
    pub(super) skips: [[Table<NEAR_EXPECTED>; NEAR_EXPECTED + 1]; NEAR_EXPECTED + 1],
    pub(super) counter: [Offsets; 2],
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
    pub(super) are_seals: [Odds; 3],
    pub(super) text_len: Magnitudes,
    pub(super) sizes: Magnitudes,
}
