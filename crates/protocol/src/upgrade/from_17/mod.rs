//! From format 17 to 18. Each step has a file, with private copies of the types as format 17 stored them.

mod cuts;
mod holding;

use crate::store::OldStore;

/// In the order in which they run.
#[rustfmt::skip]
pub const STEPS: &[fn(&mut OldStore)] = &[
    holding::convert,
    cuts::convert,
];
