//! From format 16 to 17. Each step has a file, with private copies of the types as format 16 stored them.

mod home;
mod identities;
mod reports;

use crate::store::OldStore;

/// In the order in which they run.
#[rustfmt::skip]
pub const STEPS: &[fn(&mut OldStore)] = &[
    identities::convert,
    home::convert,
    reports::convert,
];
