//! All that differs between Linux, macOS and Windows, under names that are the same on each.
//!
//! Only hints, such as how to cache a file, stay beside their use. `journal/other-systems.md` says why each system does
//! as it does.

#[cfg(target_os = "linux")]
mod linux;
#[cfg(unix)]
mod unix;
#[cfg(windows)]
mod windows;

#[cfg(target_os = "linux")]
pub use linux::*;
#[cfg(unix)]
pub use unix::*;
#[cfg(windows)]
pub use windows::*;

use std::io;
use std::path::Path;

/// On Windows, the file in a folder that is locked in the folder's place.
pub const FOLDER_LOCK: &str = "in-use";

/// It changes when the machine starts, and when the volume is mounted again. If the system does not tell, it is random.
pub fn mount_identity(_folder: &Path) -> u64 {
    #[cfg(target_os = "linux")]
    if let Some(mount) = linux::mount(_folder) {
        return mount;
    }
    u64::from_le_bytes(crate::random())
}

/// Makes a file's bytes durable, or the names in a folder.
pub fn sync_path(path: &Path) -> io::Result<()> {
    open_to_sync(path)?.sync_all()
}

/// Leaves a private folder there, with a durable name. Other threads or processes may be making it too.
pub fn ensure_private_folder(path: &Path) -> io::Result<()> {
    create_private_folder(path).or_else(|error| if path.is_dir() { Ok(()) } else { Err(error) })?;
    sync_path(path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(".".as_ref()))
}

/// When a file was last written, renamed or given other permissions: seconds and nanoseconds since 1970.
/// Tools that copy or restore files do not set it.
pub type ChangeTime = (i64, i64);
