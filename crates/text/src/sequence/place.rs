//! A place in a sequence.

/// A character, or the gap on its left. It is good until the next change.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub(super) leaf: usize,
    pub(super) run: usize,
    /// How far into the run. A gap may be at its very end.
    pub(super) offset: u64,
    /// The visible characters in the leaf's earlier runs.
    pub(super) before: usize,
}

impl Place {
    pub const START: Place = Place::start_of(0);

    pub(super) const fn start_of(leaf: usize) -> Place {
        Place { leaf, run: 0, offset: 0, before: 0 }
    }

    /// The gap on this character's right.
    #[inline]
    pub fn after(self) -> Place {
        Place { offset: self.offset + 1, ..self }
    }
}
