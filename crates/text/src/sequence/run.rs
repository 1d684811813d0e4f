//! Neighbouring characters that can be described together.

/// An id in one word: its stream's slot in this document, then its counter.
pub type Name = u64;

pub const COUNTER_BITS: u32 = 40;
/// No span reaches this counter, so the names of two streams are never consecutive.
pub const COUNTER_LIMIT: u64 = (1 << COUNTER_BITS) - 1;
pub const KEY_LIMIT: u64 = 1 << 56;
/// The key that stops every insertion scan.
pub const LOWEST: u64 = 0;
/// What stands for the delete of a run that has none.
pub const LIVE: Name = u64::MAX;

#[inline]
pub fn name(slot: usize, counter: u64) -> Name {
    (slot as u64) << COUNTER_BITS | counter
}

#[inline]
pub fn slot(name: Name) -> usize {
    (name >> COUNTER_BITS) as usize
}

#[inline]
pub fn counter(name: Name) -> u64 {
    name & COUNTER_LIMIT
}

/// The key of the character `offset` places into a run that starts with `key`.
#[inline]
pub fn key_at(key: u64, offset: u64) -> u64 {
    if key == LOWEST { LOWEST } else { key + offset }
}

/// Characters with consecutive names, with keys that are consecutive or all lowest, and with the same first delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    pub name: Name,
    pub len: u64,
    pub key: u64,
    pub deleted_by: Name,
}

impl Run {
    #[inline]
    pub fn is_live(&self) -> bool {
        self.deleted_by == LIVE
    }

    /// How much of the visible text it is.
    #[inline]
    pub fn live(&self) -> usize {
        std::hint::select_unpredictable(self.is_live(), self.len as usize, 0)
    }

    #[inline]
    pub fn contains(&self, name: Name) -> bool {
        name.wrapping_sub(self.name) < self.len
    }

    /// Keeps the first `offset` characters and returns the rest.
    #[inline]
    pub fn split_off(&mut self, offset: u64) -> Run {
        let rest = Run { name: self.name + offset, len: self.len - offset, key: key_at(self.key, offset), ..*self };
        self.len = offset;
        rest
    }

    /// Takes in its right neighbour, if the two make one run.
    #[inline]
    pub fn absorb(&mut self, next: &Run) -> bool {
        let fits = next.name == self.name + self.len
            && next.key == key_at(self.key, self.len)
            && next.deleted_by == self.deleted_by;
        if fits {
            self.len += next.len;
        }
        fits
    }
}

/// Appends `run`, as part of the last one if it can be.
#[inline]
pub fn push(runs: &mut Vec<Run>, run: Run) {
    if !runs.last_mut().is_some_and(|last| last.absorb(&run)) {
        runs.push(run);
    }
}
