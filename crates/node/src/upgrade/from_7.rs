//! From folder format 7 to 8: whatever changes in the files themselves, as opposed to the slots in them.

use super::Conversion;

pub const CONVERSION: Conversion = Conversion { from: 7, prepare: &[], tidy: &[] };
