//! What the commands need that differs between Unix and Windows. The node has [its own](driftline_node::platform).

#[cfg(unix)]
mod access;
#[cfg(target_os = "linux")]
mod changes;
#[cfg(target_os = "linux")]
mod contacts;
#[cfg(target_os = "linux")]
mod notices;
#[cfg(unix)]
mod unix;
#[cfg(windows)]
mod windows;
#[cfg_attr(not(target_os = "linux"), path = "unknown_writers.rs")]
mod writers;

#[cfg(target_os = "linux")]
pub use changes::Changes;
#[cfg(target_os = "linux")]
pub use contacts::Contacts;
#[cfg(target_os = "linux")]
pub use notices::{Notices, make_room_for_notices, unnoticed};
#[cfg(unix)]
pub use unix::*;
#[cfg(windows)]
pub use windows::*;
#[cfg(not(target_os = "linux"))]
pub use writers::{Changes, Contacts, Notices, make_room_for_notices, unnoticed};
pub use writers::{Tripwire, has_writer, has_writer_of};

use std::collections::HashSet;
use std::path::PathBuf;

/// What [`Changes`] has heard.
#[derive(Default)]
pub struct Changed {
    /// Each may have been written to, or have come or gone.
    pub files: HashSet<PathBuf>,
    /// A folder has changed, or too much has happened at once.
    pub is_anything: bool,
}

/// All that one process has done to one file, as [`Contacts`] has it.
#[cfg_attr(not(target_os = "linux"), allow(dead_code, reason = "only Linux tells processes apart"))]
pub struct Contact {
    pub file: PathBuf,
    /// Of its first act, among those of all.
    pub place: u64,
    pub has_read: bool,
    pub has_written: bool,
}

/// What has happened to a file that is [watched](Notices::watch).
#[cfg_attr(not(target_os = "linux"), allow(dead_code, reason = "only Linux announces writes"))]
pub enum Notice {
    Opened(PathBuf),
    Read(PathBuf),
    /// Closed by a program that could not write to it.
    Released(PathBuf),
    Written(PathBuf),
    /// By a program that had it open for writing.
    Closed(PathBuf),
    /// It has no `from` if it comes from a folder that is not watched.
    Moved {
        from: Option<PathBuf>,
        to: PathBuf,
    },
    SomeAreLost,
}

/// The editor that the user has chosen. It may have options too, as in "code --wait".
fn chosen_editor() -> Option<String> {
    ["VISUAL", "EDITOR"].into_iter().filter_map(|name| std::env::var(name).ok()).find(|it| !it.is_empty())
}

/// Some network shares and FUSE mounts cannot sync a folder. Nothing more can be done there, so that is no failure.
fn unless_unsupported(synced: std::io::Result<()>) -> std::io::Result<()> {
    use std::io::ErrorKind::{InvalidInput, Unsupported};
    synced.or_else(|error| {
        let is_unsupported = error.raw_os_error().is_some_and(|code| NOT_SUPPORTED.contains(&code));
        if is_unsupported || matches!(error.kind(), InvalidInput | Unsupported) { Ok(()) } else { Err(error) }
    })
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use cap_std::fs::Dir;

    #[test]
    fn a_folder_that_cannot_be_synced_is_no_failure_but_a_failing_disk_is() {
        let proc = Dir::open_ambient_dir("/proc", cap_std::ambient_authority()).unwrap();
        assert_eq!(proc.open(".").unwrap().sync_all().unwrap_err().raw_os_error(), Some(libc::EINVAL));
        super::sync_folder(&proc, ".".as_ref()).unwrap();
        assert!(super::unless_unsupported(Err(std::io::Error::from_raw_os_error(libc::EIO))).is_err());
    }
}
