//! The ledger as a list, and what a peer knows that has read some of it.

use crate::Bounds;
use std::hash::{Hash, Hasher};

/// A set of edits, or of peers, as bits.
pub type Set = u8;

/// A place in the ledger.
pub type Index = u8;

pub const PEERS: usize = Bounds::MOST.peers as usize;

/// Enough for the longest history, and the records that heal it.
const CAPACITY: usize = 18;

pub fn members_of(set: Set) -> impl Iterator<Item = u8> {
    (0..8 - set.leading_zeros() as u8).filter(move |&n| has(set, n))
}

pub fn has(set: Set, n: u8) -> bool {
    set >> n & 1 == 1
}

pub fn includes(set: Set, part: Set) -> bool {
    part & !set == 0
}

/// The ledger as it stands after one record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Page {
    pub members: Set,
    pub revoked: Set,
    pub newest: Index,
    pub cut: Set,
    pub stable: Index,
    /// The peers whose row in the table is at stable or later.
    pub acknowledged: Set,
    /// What this very record claims.
    pub claimed: Set,
    pub newest_claim: Index,
    /// The newest claim, revocation, or advance of stable.
    pub fresh_from: Index,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ledger {
    pages: [Page; CAPACITY],
    pub last: Index,
    /// Each peer's edits. No record says that: a real id names its author. It is left empty if nobody is ever revoked.
    pub written_by: [Set; PEERS],
}

impl Hash for Ledger {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.pages[..=usize::from(self.last)].hash(state);
        self.written_by.hash(state);
    }
}

impl Ledger {
    /// The first character is edit zero, and lies in the first cut.
    pub fn found(members: Set) -> Ledger {
        let mut pages = [Page::default(); CAPACITY];
        pages[0] = Page { members, cut: 1, acknowledged: members, ..Page::default() };
        Ledger { pages, last: 0, written_by: [0; PEERS] }
    }

    pub fn at(&self, index: Index) -> Page {
        self.pages[usize::from(index)]
    }

    pub fn now(&self) -> Page {
        self.at(self.last)
    }

    pub fn record(&mut self, change: impl FnOnce(&mut Page, Index)) {
        let mut page = Page { claimed: 0, ..self.now() };
        self.last += 1;
        change(&mut page, self.last);
        self.pages[usize::from(self.last)] = page;
    }

    pub fn epochs(&self) -> u8 {
        (1..=self.last).filter(|&index| self.at(index).members != self.at(index - 1).members).count() as u8
    }

    /// The edits of the keys that are revoked on this page.
    pub fn outlawed(&self, page: Page) -> Set {
        members_of(page.revoked).fold(0, |ids, peer| ids | self.written_by[usize::from(peer)])
    }

    /// All that was claimed after `after`, up to and including `through`.
    pub fn claimed(&self, after: Index, through: Index) -> Set {
        (after + 1..=through).fold(0, |ids, index| ids | self.at(index).claimed)
    }
}
