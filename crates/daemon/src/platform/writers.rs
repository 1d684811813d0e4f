//! What Linux tells of the other programs that write to a file.

use super::notices::{is_left_open, unnoticed};
use cap_std::fs::{Dir, MetadataExt};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// Whether any program has `file` open for writing. None if the system does not tell. Of another user's file it tells
/// only that a write has not been followed by a close.
pub fn has_writer(root: &Dir, file: &Path) -> Option<bool> {
    unnoticed(file, || has_writer_of(&root.open(file).ok()?)).or_else(|| is_left_open(file).then_some(true))
}

/// NFS or SMB.
pub(super) fn is_on_a_network(volume: &rustix::fs::StatFs) -> bool {
    [0x6969, 0xff53_4d42, 0xfe53_4d42].contains(&(volume.f_type as u32))
}

/// The same for a file that is open for reading, and may have no name.
#[allow(unsafe_code, reason = "the standard library lacks these calls")]
pub fn has_writer_of(file: &cap_std::fs::File) -> Option<bool> {
    const F_SETSIG: libc::c_int = 10;
    // Those grant a lease only while their server has given them one.
    (!is_on_a_network(&rustix::fs::fstatfs(file).ok()?)).then_some(())?;
    // A lease is refused while there is a writer. If one comes before it is given up, this process
    // gets a signal, so that is made one which is ignored.
    // SAFETY: the calls take only numbers, and the descriptor is open.
    let is_leased = unsafe {
        libc::fcntl(file.as_raw_fd(), F_SETSIG, libc::SIGURG) == 0
            && libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK) == 0
            && libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_UNLCK) == 0
    };
    if is_leased {
        Some(false)
    } else {
        (io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock).then_some(true)
    }
}

/// Tells `echo >> file` from an editor's save in place, which leaves the same bytes but empties the file first.
///
/// It is a private copy of the file's first page, with a mark in it. The kernel drops such copies when a file is emptied.
pub struct Tripwire {
    path: PathBuf,
    address: usize,
    inode: u64,
    mark: [u8; 16],
}

#[allow(unsafe_code, reason = "the standard library lacks these calls")]
impl Tripwire {
    /// None for an empty file, and for one on another volume than `root`, which could then not be unmounted.
    pub fn lay(root: &Dir, file: &Path) -> Option<Tripwire> {
        let wire = unnoticed(file, || Tripwire::map(root, file))?;
        own_memory().and_then(|memory| memory.write_all_at(&wire.mark, wire.address as u64)).ok().map(|()| wire)
    }

    fn map(root: &Dir, path: &Path) -> Option<Tripwire> {
        let (file, mark) = (root.open(path).ok()?, driftline_node::random::<16>());
        let it = file.metadata().ok()?;
        (it.dev() == root.dir_metadata().ok()?.dev()).then_some(())?;
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: the kernel picks a free address, and no reference to it is ever made.
        let page =
            unsafe { libc::mmap(std::ptr::null_mut(), mark.len(), access, libc::MAP_PRIVATE, file.as_raw_fd(), 0) };
        (page != libc::MAP_FAILED).then(|| Tripwire {
            path: path.into(),
            address: page as usize,
            inode: it.ino(),
            mark,
        })
    }

    pub fn file_number(&self) -> u64 {
        self.inode
    }

    /// Whether `file` has been neither replaced nor emptied since.
    pub fn is_intact(&self, root: &Dir, file: &Path) -> bool {
        let mut found = [0; 16];
        own_memory().and_then(|memory| memory.read_exact_at(&mut found, self.address as u64)).is_ok()
            && found == self.mark
            && super::file_number(root, file) == Some(self.inode)
    }
}

#[allow(unsafe_code, reason = "the standard library lacks this call")]
impl Drop for Tripwire {
    fn drop(&mut self) {
        // SAFETY: it is this value's own mapping, and nothing refers to it.
        unnoticed(&self.path, || unsafe { libc::munmap(self.address as *mut libc::c_void, self.mark.len()) });
    }
}

/// Through this, a page that is gone gives an error, and not a signal.
fn own_memory() -> io::Result<File> {
    File::options().read(true).write(true).open("/proc/self/mem")
}
