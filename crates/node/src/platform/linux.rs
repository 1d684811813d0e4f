//! What tells a file from its copies, and one mounting of a volume from the next, on Linux.

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use std::ffi::CString;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;
use twox_hash::XxHash3_64;

/// It outlasts renaming, `chmod` and `chown`, and no tool can give it to a copy.
///
/// It is the time of birth. Where the file system keeps none, it is the file's handle, which differs even for a file that
/// has got the same inode. If there is no handle either, the inode's number has to do.
pub fn file_identity(path: &Path) -> io::Result<u64> {
    let file = path.metadata()?;
    let birth = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).filter(|it| !it.is_zero());
    Ok(birth.map(|time| time.as_nanos() as u64).or_else(|| handle(path)).unwrap_or(file.ino()))
}

/// The kernel's `file_handle`, with room for the longest.
#[repr(C)]
struct Handle {
    len: u32,
    kind: i32,
    bytes: [u8; libc::MAX_HANDLE_SZ as usize],
}

#[allow(unsafe_code, reason = "neither the standard library nor rustix has this call")]
fn handle(path: &Path) -> Option<u64> {
    let (path, mut mount) = (CString::new(path.as_os_str().as_bytes()).ok()?, 0);
    let mut handle = Handle { len: libc::MAX_HANDLE_SZ as u32, kind: 0, bytes: [0; _] };
    // SAFETY: the path ends in a zero, and `handle` has as much room as its `len` says.
    let result =
        unsafe { libc::name_to_handle_at(libc::AT_FDCWD, path.as_ptr(), (&raw mut handle).cast(), &mut mount, 0) };
    (result == 0).then(|| XxHash3_64::oneshot(&handle.bytes))
}

/// None if the system does not tell.
pub(super) fn mount(folder: &Path) -> Option<u64> {
    // Linux before 6.8 answers with a number that a later mount may get again.
    let unique = StatxFlags::from_bits_retain(libc::STATX_MNT_ID_UNIQUE);
    let mount = statx(CWD, folder, AtFlags::empty(), unique).ok()?.stx_mnt_id;
    Some(XxHash3_64::oneshot_with_seed(mount, &std::fs::read("/proc/sys/kernel/random/boot_id").ok()?))
}

#[test]
fn a_handle_outlasts_a_rename_and_differs_for_a_file_that_is_made_in_its_place() {
    let folder = tempfile::tempdir().unwrap();
    let [first, second] = ["first", "second"].map(|name| folder.path().join(name));
    std::fs::write(&first, "").unwrap();
    let Some(original) = handle(&first) else { return eprintln!("skipped: this file system has no handles") };
    std::fs::rename(&first, &second).unwrap();
    assert_eq!(handle(&second), Some(original));
    std::fs::remove_file(&second).and_then(|()| std::fs::write(&second, "")).unwrap();
    assert_ne!(handle(&second), Some(original));
}
