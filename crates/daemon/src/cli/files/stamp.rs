//! Noticing that a file has been saved, and that its writer has finished.

use cap_std::fs::{Dir, MetadataExt};
use std::path::Path;
use std::time::Duration;

/// Between two looks. A file that has the same stamp at both is taken to be whole.
pub const PAUSE: Duration = Duration::from_millis(250);

/// Changes with every save, whether that is by truncation or by rename.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Stamp {
    inode: u64,
    bytes: u64,
    changed: (i64, i64),
}

impl Stamp {
    /// None if there is no such file.
    pub fn of(root: &Dir, file: &Path) -> Option<Stamp> {
        let it = root.metadata(file).ok()?;
        Some(Stamp { inode: it.ino(), bytes: it.len(), changed: (it.ctime(), it.ctime_nsec()) })
    }
}
