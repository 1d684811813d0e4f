//! How much a context may remember. `journal/lean-coders.md` has what each table costs and gains.

/// The two ends of a link have the same.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Size {
    #[default]
    Full,
    /// For each of a hub's many children that cannot share a context. It takes about half the memory.
    Lean,
}

impl Size {
    /// What it has of a table that is `full` in a full context, and `lean` in a lean one.
    #[inline(always)]
    pub fn pick<T>(self, [full, lean]: [T; 2]) -> T {
        if self == Size::Full { full } else { lean }
    }
}
