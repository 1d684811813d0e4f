//! From store format 21, which version 0.10.0 wrote.

mod survivors;

use crate::store::OldStore;

pub const STEPS: &[fn(&mut OldStore)] = &[survivors::convert];
