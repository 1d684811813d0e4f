//! Whether the process that wrote a file is one that read it.
//!
//! Linux names other processes only to root. But for as long as an event waits in a fanotify queue, all that the same
//! process later does to the same name is merged into it. So a queue that nobody reads has one [`Contact`] for each
//! process and file, in the order of their first acts. To read it ends that.

use super::Contact;
use super::notices::path_for_a_watch;
use cap_std::fs::{Dir, MetadataExt};
use std::collections::HashMap;
use std::ffi::{CStr, CString, OsStr};
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// Of `fanotify_event_metadata`.
const HEADER_BYTES: usize = 24;
/// Behind that come the header of a record and the volume's id, and then the folder's `file_handle` and the name.
const HANDLE_AT: usize = HEADER_BYTES + 12;
const MAX_HANDLE_BYTES: usize = 128;
const AT_HANDLE_FID: libc::c_int = 0x200;
const WRITES: u64 = libc::FAN_MODIFY | libc::FAN_MOVED_TO;

pub struct Contacts {
    queue: File,
    /// By their handles.
    folders: HashMap<Vec<u8>, PathBuf>,
}

#[allow(unsafe_code, reason = "the standard library lacks these calls")]
impl Contacts {
    /// The kernel searches only so far for an event to merge with, so a longer queue could list a process twice.
    pub const MAX_LENGTH: u64 = 8192 * HEADER_BYTES as u64;

    /// Fails before Linux 5.13, in most containers, and if the user has no more queues to spare.
    pub fn open() -> io::Result<Contacts> {
        let flags = libc::FAN_CLOEXEC | libc::FAN_NONBLOCK | libc::FAN_REPORT_DFID_NAME;
        // SAFETY: the call takes only numbers.
        let queue = checked(unsafe { libc::fanotify_init(flags, 0) })?;
        // SAFETY: the descriptor is new, and has no other owner.
        Ok(Contacts { queue: unsafe { File::from_raw_fd(queue) }, folders: HashMap::new() })
    }

    /// The files right inside `folder`.
    pub fn watch(&mut self, root: &Dir, folder: &Path) -> io::Result<()> {
        // Two volumes may use one handle.
        if root.metadata(Path::new(".").join(folder))?.dev() != root.dir_metadata()?.dev() {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let path = CString::new(path_for_a_watch(root, folder).as_os_str().as_bytes())?;
        let handle = handle_of(&path, AT_HANDLE_FID).or_else(|_| handle_of(&path, 0))?;
        let flags = libc::FAN_MARK_ADD | libc::FAN_MARK_DONT_FOLLOW;
        let kinds = libc::FAN_ACCESS | WRITES | libc::FAN_EVENT_ON_CHILD;
        // SAFETY: the descriptor is open, and the path ends with a NUL.
        checked(unsafe { libc::fanotify_mark(self.queue.as_raw_fd(), flags, kinds, libc::AT_FDCWD, path.as_ptr()) })?;
        self.folders.insert(handle, folder.into());
        Ok(())
    }

    /// The [place](Contact::place) of the next contact.
    pub fn length(&self) -> u64 {
        rustix::io::ioctl_fionread(&self.queue).unwrap_or(u64::MAX)
    }

    /// Those of other processes since the last call. None if some may be missing, or be listed twice.
    pub fn take(&mut self) -> Option<Vec<Contact>> {
        let (length, mut bytes, mut buffer) = (self.length(), Vec::new(), vec![0; 1 << 20]);
        while let Ok(count @ 1..) = self.queue.read(&mut buffer) {
            bytes.extend(&buffer[..count]);
        }
        let (mut events, mut rest) = (Vec::new(), &bytes[..]);
        while let Some(size) = rest.first_chunk() {
            events.push(rest.split_off(..(u32::from_ne_bytes(*size) as usize).max(HEADER_BYTES))?);
        }
        // Older kernels count only the headers. If neither fits, an event has come meanwhile.
        let counts_all = length == bytes.len() as u64;
        (counts_all || length == (events.len() * HEADER_BYTES) as u64).then_some(())?;
        (events.len() * HEADER_BYTES <= Self::MAX_LENGTH as usize).then_some(())?;
        let (mut all, mut place) = (Vec::new(), 0);
        for event in events {
            let kinds = u64::from_ne_bytes(*event[8..].first_chunk()?);
            let is_own = u32::from_ne_bytes(*event[20..].first_chunk()?) == std::process::id();
            let rest = event.get(HANDLE_AT..)?;
            let (handle, name) = rest.split_at_checked(8 + u32::from_ne_bytes(*rest.first_chunk()?) as usize)?;
            let name = OsStr::from_bytes(CStr::from_bytes_until_nul(name).ok()?.to_bytes());
            all.extend(self.folders.get(handle).filter(|_| !is_own).map(|folder| Contact {
                file: folder.join(name),
                place,
                has_read: kinds & libc::FAN_ACCESS != 0,
                has_written: kinds & WRITES != 0,
            }));
            place += if counts_all { event.len() } else { HEADER_BYTES } as u64;
        }
        Some(all)
    }
}

/// The bytes of a `file_handle`: its length, its type and the rest.
#[allow(unsafe_code, reason = "the standard library lacks this call")]
fn handle_of(path: &CStr, flags: libc::c_int) -> io::Result<Vec<u8>> {
    let (mut handle, mut mount) = ([0_u32; 2 + MAX_HANDLE_BYTES / 4], 0_i32);
    handle[0] = MAX_HANDLE_BYTES as u32;
    // SAFETY: the path ends with a NUL, and the handle has the room that it says it has.
    checked(unsafe {
        let (handle, mount) = (handle.as_mut_ptr(), &raw mut mount);
        libc::syscall(libc::SYS_name_to_handle_at, libc::AT_FDCWD, path.as_ptr(), handle, mount, flags) as libc::c_int
    })?;
    Ok(handle.iter().flat_map(|word| word.to_ne_bytes()).take(8 + handle[0] as usize).collect())
}

fn checked(result: libc::c_int) -> io::Result<libc::c_int> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}
