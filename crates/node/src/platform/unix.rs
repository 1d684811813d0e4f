//! Linux and macOS.

mod datagrams;

pub use datagrams::{prepare_udp, receive_datagram, send_datagram};
pub use std::fs::rename;
pub use std::os::unix::fs::FileExt;

use super::ChangeTime;
use rustix::time::{ClockId, clock_gettime};
use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;

const PRIVATE_FILE: u32 = 0o600;
const PRIVATE_FOLDER: u32 = 0o700;

/// It outlasts renaming, `chmod` and `chown`, and no tool can give it to a copy.
///
/// The Finder gives a copy the same time of birth, so that alone would not do. APFS never uses an inode's number twice.
#[cfg(not(target_os = "linux"))]
pub fn file_identity(path: &Path) -> io::Result<u64> {
    let file = path.metadata()?;
    let birth = file.created().ok().and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
    Ok(birth.unwrap_or_default().as_nanos() as u64 ^ file.ino())
}

/// Of an open file.
pub fn change_time(file: &File) -> io::Result<ChangeTime> {
    file.metadata().map(|it| (it.ctime(), it.ctime_nsec()))
}

/// Of a file that need not be readable.
pub fn change_time_at(path: &Path) -> io::Result<ChangeTime> {
    path.metadata().map(|it| (it.ctime(), it.ctime_nsec()))
}

/// What a file takes of its volume, which for one with holes is less than its length.
pub fn allocated_bytes(file: &Metadata) -> u64 {
    file.blocks() * 512
}

/// What this user may still write to the volume. Some file systems give no size at all.
pub fn free_bytes(folder: &Path) -> Option<u64> {
    let volume = rustix::fs::statvfs(folder).ok().filter(|volume| volume.f_blocks > 0)?;
    Some(volume.f_bavail.saturating_mul(volume.f_frsize))
}

/// Opens a file or a folder so that it can be synced.
pub fn open_to_sync(path: &Path) -> io::Result<File> {
    File::open(path)
}

/// Opens what is locked to keep other processes out of a folder. A restore from a backup does not replace it.
pub fn open_to_lock(folder: &Path) -> io::Result<File> {
    File::open(folder)
}

/// Makes or empties a file that only this user can read.
pub fn create_private_file(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(true).mode(PRIVATE_FILE).open(path)
}

/// The user and the group of `path`, if this process is root's and that is not.
fn other_owner(path: &Path) -> Option<(u32, u32)> {
    let file = path.metadata().ok().filter(|it| rustix::process::geteuid().is_root() && it.uid() != 0)?;
    Some((file.uid(), file.gid()))
}

/// Like [`create_private_file`], but root makes it for the owner of `model`.
pub fn create_for_the_owner_of(model: &Path, path: &Path) -> io::Result<File> {
    let Some((user, group)) = other_owner(model) else { return create_private_file(path) };
    // That user could have put a link there, to be given what it leads to.
    let _or_there_is_none = std::fs::remove_file(path);
    let file = File::options().write(true).create_new(true).mode(PRIVATE_FILE).open(path)?;
    std::os::unix::fs::fchown(&file, Some(user), Some(group)).map(|()| file)
}

/// Does nothing unless this process is root's. Fails if that owner cannot reach `model`.
#[allow(unsafe_code, reason = "only the C library changes the user of every thread")]
pub fn become_the_owner_of(model: &Path) -> io::Result<()> {
    let Some((user, group)) = other_owner(model) else { return Ok(()) };
    // SAFETY: the list has the one group that is counted, and the other calls take plain numbers.
    if unsafe { libc::setgroups(1, &group) != 0 || libc::setgid(group) != 0 || libc::setuid(user) != 0 } {
        return Err(io::Error::last_os_error());
    }
    model.metadata().map(drop)
}

/// Makes a new folder that only this user can enter.
pub fn create_private_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().mode(PRIVATE_FOLDER).create(path)
}

/// False if it is missing.
pub fn is_open_to_others(path: &Path) -> bool {
    path.metadata().is_ok_and(|it| it.mode() & 0o077 != 0)
}

/// Shuts other users out of a file or a folder.
pub fn make_private(path: &Path) -> io::Result<()> {
    fs::set_permissions(path, Permissions::from_mode(if path.is_dir() { PRIVATE_FOLDER } else { PRIVATE_FILE }))
}

/// Whether `path` belongs to this user, or to the owner of one of `others`.
pub fn has_a_trusted_owner(path: &Path, others: [&Path; 2]) -> io::Result<bool> {
    let owner = |path: &Path| path.metadata().map(|it| it.uid());
    Ok([owner(others[0])?, owner(others[1])?, rustix::process::geteuid().as_raw()].contains(&owner(path)?))
}

/// Whether the drive itself has failed to read or write.
pub fn is_drive_error(error: &io::Error) -> bool {
    error.raw_os_error() == Some(libc::EIO)
}

/// Whether a socket was refused because this machine has no IPv6.
pub fn lacks_ipv6(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EAFNOSUPPORT | libc::EADDRNOTAVAIL))
}

/// Since the machine started, suspends included.
pub fn uptime() -> Duration {
    #[cfg(target_os = "linux")]
    const COUNTS_SUSPENDS: ClockId = ClockId::Boottime;
    #[cfg(not(target_os = "linux"))]
    const COUNTS_SUSPENDS: ClockId = ClockId::Monotonic;
    clock_gettime(COUNTS_SUSPENDS).try_into().unwrap_or_default()
}

/// An [`std::time::Instant`] stands still while the machine is suspended.
pub fn counted_sleep() -> Duration {
    Duration::ZERO
}

/// Without its domain.
pub fn machine_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().split('.').next().unwrap_or_default().into()
}
