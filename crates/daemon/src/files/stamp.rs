//! Noticing that a file has been saved, and that its writer has finished.

use crate::platform::save_mark;
use cap_std::fs::Dir;
use std::path::Path;
use std::time::Duration;

/// Between two looks. A file that has the same stamp at both is taken to be whole.
pub const PAUSE: Duration = Duration::from_millis(250);

/// Changes with every save, whether that is by truncation or by rename.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Stamp {
    pub bytes: u64,
    mark: [i64; 3],
}

impl Stamp {
    /// None if there is no such file.
    pub fn of(root: &Dir, file: &Path) -> Option<Stamp> {
        let it = root.symlink_metadata(file).ok().filter(|it| it.is_file())?;
        Some(Stamp { bytes: it.len(), mark: save_mark(root, file, &it) })
    }

    /// When it was last written or renamed, since 1970. No tool can set that.
    pub fn changed(self) -> Duration {
        let [_, seconds, nanoseconds] = self.mark;
        Duration::new(seconds.try_into().unwrap_or(0), nanoseconds.try_into().unwrap_or(0))
    }
}
