//! From store format 19, which version 0.9.0 wrote.

mod rows;

use crate::store::OldStore;

pub const STEPS: &[fn(&mut OldStore)] = &[rows::convert];
