//! Brings what an earlier build stored to today's format, so that no other module knows an older one.
//!
//! Each format that has been released has a folder of **steps**, which convert its slots to the format after it. A step
//! never commits: [`OldStore`] says how all of them reach the disk together. It uses no clock and no randomness, since
//! every peer converts its own copy of what the fleet has agreed on.

mod from_16;
mod from_17;
mod from_19;
pub(crate) mod from_21;

use crate::store::{Disk, DiskError, FORMAT, OLDEST_FORMAT, OldStore, Store};

/// The steps from each format to the next, oldest first. Formats 19, 21 and 23 only add to those before them.
const CONVERSIONS: [&[fn(&mut OldStore)]; (FORMAT - OLDEST_FORMAT) as usize] =
    [from_16::STEPS, from_17::STEPS, &[], from_19::STEPS, &[], from_21::STEPS, &[]];

/// Opens a store of any released format, as one of today's. The disk is converted by the first commit.
pub fn open(disk: Box<dyn Disk>) -> Result<Store, DiskError> {
    let mut old = OldStore::open(disk)?;
    for step in CONVERSIONS.into_iter().skip((old.format() - OLDEST_FORMAT) as usize).flatten() {
        step(&mut old);
    }
    Ok(old.store)
}
