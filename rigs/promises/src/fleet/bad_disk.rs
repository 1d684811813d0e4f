//! Preloaded into a peer. While the file `$BAD_DISK/ailment` exists, the files in `$BAD_DISK/data` suffer what it names.
//! While `$BAD_DISK/bad-sector` exists, the bytes that it names as `INODE START END` cannot be read.

#![allow(unsafe_code, reason = "it stands in for functions of the C library")]

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_void};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Duration;
use std::{fs, thread};

const EIO: c_int = 5;
const ENOSPC: c_int = 28;
const SEEK_CUR: c_int = 1;
const SLOW_SYNC: Duration = Duration::from_millis(120);

unsafe extern "C" {
    fn dlsym(library: isize, name: *const c_char) -> *mut c_void;
    safe fn lseek(fd: c_int, offset: i64, whence: c_int) -> i64;
    #[cfg_attr(target_os = "macos", link_name = "__error")]
    safe fn __errno_location() -> *mut c_int;
}

static FOLDER: LazyLock<PathBuf> = LazyLock::new(|| std::env::var_os("BAD_DISK").unwrap_or_default().into());

thread_local! {
    /// The library that emulates power cuts reads what each write replaces. Those reads are not the peer's.
    static IS_IN_A_CALL: Cell<bool> = const { Cell::new(false) };
}

/// The error that this call must fail with, if any.
fn suffer(fd: c_int, is_sync: bool) -> Option<c_int> {
    let ailment = fs::read_link(FOLDER.join("ailment")).ok()?;
    fs::read_link(format!("/proc/self/fd/{fd}")).ok().filter(|file| file.starts_with(FOLDER.join("data")))?;
    match (ailment.to_str()?, is_sync) {
        ("full", false) => return Some(ENOSPC),
        ("failing", true) => return Some(EIO),
        ("slow", true) => thread::sleep(SLOW_SYNC),
        _ => {}
    }
    None
}

/// The same for a read of `len` bytes, `at` that offset or else where the file stands.
fn stumble(fd: c_int, len: usize, at: Option<i64>) -> Option<c_int> {
    let sector = fs::read_link(FOLDER.join("bad-sector")).ok().filter(|_| !IS_IN_A_CALL.get())?;
    let mut numbers = sector.to_str()?.split(' ').map(|number| number.parse::<u64>().ok());
    let (inode, start, end) = (numbers.next()??, numbers.next()??, numbers.next()??);
    fs::metadata(format!("/proc/self/fd/{fd}")).ok().filter(|file| file.is_file() && file.ino() == inode)?;
    let at = at.unwrap_or_else(|| lseek(fd, 0, SEEK_CUR)) as u64;
    (at < end && start < at + len as u64).then_some(EIO)
}

macro_rules! ailing {
    ($name:ident($($argument:ident: $kind:ty),*) -> $result:ty, $error:expr) => {
        /// # Safety
        /// The C library's terms apply.
        #[unsafe(no_mangle)]
        pub unsafe extern "C" fn $name(fd: c_int, $($argument: $kind),*) -> $result {
            // SAFETY: errno is this thread's own, and library -1 is the next one that defines this same function.
            unsafe {
                if let Some(error) = $error(fd) {
                    *__errno_location() = error;
                    return -1;
                }
                let next = dlsym(-1, concat!(stringify!($name), "\0").as_ptr().cast());
                let next = std::mem::transmute::<*mut c_void, extern "C" fn(c_int, $($kind),*) -> $result>(next);
                let was_in_a_call = IS_IN_A_CALL.replace(true);
                let result = next(fd, $($argument),*);
                IS_IN_A_CALL.set(was_in_a_call);
                result
            }
        }
    };
}

ailing!(write(bytes: *const c_void, len: usize) -> isize, |fd| suffer(fd, false));
ailing!(pwrite64(bytes: *const c_void, len: usize, at: i64) -> isize, |fd| suffer(fd, false));
ailing!(ftruncate64(len: i64) -> c_int, |_| None);
ailing!(fsync() -> c_int, |fd| suffer(fd, true));
ailing!(fdatasync() -> c_int, |fd| suffer(fd, true));
ailing!(read(bytes: *mut c_void, len: usize) -> isize, |fd| stumble(fd, len, None));
ailing!(pread64(bytes: *mut c_void, len: usize, at: i64) -> isize, |fd| stumble(fd, len, Some(at)));
