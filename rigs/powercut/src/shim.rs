//! Preloaded into the watched process. Before each write to a watched file, it notes how to undo that write. A
//! completed sync of the file erases its notes.
//!
//! A file's notes are named for its inode. Each is the file's length, an offset and a count, as little-endian `u64`s,
//! and then the bytes that stood there.
//!
//! Beside them, `.time` has the file's change time at its last `fsync`, since `fdatasync` need not save that. After a reboot,
//! `.old-time` has the one that the process is shown, and `boot_id` stands in for the kernel's.

#![allow(unsafe_code, reason = "it stands in for functions of the C library")]

use std::collections::BTreeMap;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Seek, Write};
use std::mem::ManuallyDrop;
use std::os::fd::FromRawFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

const RTLD_NEXT: *mut c_void = usize::MAX as *mut c_void;
const SIGKILL: c_int = 9;
const ENOSPC: c_int = 28;

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    fn open(path: *const c_char, flags: c_int, ...) -> c_int;
    safe fn raise(signal: c_int) -> c_int;
    safe fn __errno_location() -> *mut c_int;
}

static FOLDERS: LazyLock<Option<(PathBuf, PathBuf)>> =
    LazyLock::new(|| Some((std::env::var_os("POWERCUT_WATCHED")?.into(), std::env::var_os("POWERCUT_NOTES")?.into())));

/// Keep a sync from erasing the note of a write that it did not cover. Each file has its own, or a long sync of one
/// would hold up all others, as no real disk does.
static TURNS: Mutex<BTreeMap<PathBuf, Arc<Mutex<()>>>> = Mutex::new(BTreeMap::new());

enum Call {
    /// At the file's own position, or its end.
    Write(usize),
    WriteAt(i64, usize),
    Truncate(i64),
    Sync {
        with_times: bool,
    },
}

/// Where the notes for this descriptor go, if it is a watched file or folder.
fn notes_of(file: &File, link: &str) -> Option<PathBuf> {
    let (watched, notes) = FOLDERS.as_ref()?;
    let metadata = file.metadata().ok().filter(|metadata| metadata.is_file() || metadata.is_dir())?;
    fs::read_link(link).ok()?.starts_with(watched).then(|| notes.join(metadata.ino().to_string()))
}

fn note(link: &str, notes: &PathBuf, offset: u64, count: u64) -> io::Result<()> {
    // Opened again, because the process may have opened it only for writing.
    let file = File::open(link)?;
    let len = file.metadata()?.len();
    if !notes.with_extension("time").metadata().is_ok_and(|it| it.len() > 0) {
        fs::write(notes.with_extension("time"), file.metadata()?.ctime().to_string())?;
    }
    let mut old = vec![0; count.min(len.saturating_sub(offset)) as usize];
    file.read_exact_at(&mut old, offset)?;
    let head = [len, offset, old.len() as u64].map(u64::to_le_bytes).concat();
    File::options().create(true).append(true).open(notes)?.write_all(&[head, old].concat())
}

/// Counts one call, and lets the fault strike if it is due. Says whether the disk is full.
fn count_call() -> bool {
    static CALLS: AtomicU32 = AtomicU32::new(1);
    let (Ok(fault), Some((_, notes))) = (std::env::var("POWERCUT_FAULT"), &*FOLDERS) else { return false };
    let (kind, due) = fault.split_once(' ').expect("a fault has a kind and a call");
    if due.parse() == Ok(CALLS.fetch_add(1, Ordering::Relaxed)) {
        File::create(notes.join("struck")).expect("a fault can be noted");
        if kind == "Crash" {
            raise(SIGKILL);
        }
    }
    notes.join("struck").exists()
}

fn around<T: Default + PartialEq + From<i8>>(fd: c_int, call: Call, real: impl FnOnce() -> T) -> T {
    if fd < 0 {
        return real();
    }
    // SAFETY: the caller holds the descriptor open, and it is not closed here.
    let mut file = ManuallyDrop::new(unsafe { File::from_raw_fd(fd) });
    let link = format!("/proc/self/fd/{fd}");
    let Some(notes) = notes_of(&file, &link) else { return real() };
    if count_call() && matches!(call, Call::Write(_) | Call::WriteAt(..)) {
        // SAFETY: errno is this thread's own.
        unsafe { *__errno_location() = ENOSPC };
        return T::from(-1);
    }
    let turn = TURNS.lock().expect("nothing panics under it").entry(notes.clone()).or_default().clone();
    let _turn = turn.lock();
    let (offset, count) = match call {
        // An append ignores the position. Then this saves bytes that don't change, and the length does the undoing.
        Call::Write(count) => (file.stream_position().unwrap_or(0), count as u64),
        Call::WriteAt(offset, count) => (offset as u64, count as u64),
        Call::Truncate(len) => (len as u64, u64::MAX),
        Call::Sync { with_times } => {
            let result = real();
            if result == T::default() {
                if with_times {
                    File::create(notes.with_extension("time")).expect("the time can be erased");
                }
                File::create(notes).expect("the notes can be erased");
            }
            return result;
        }
    };
    note(&link, &notes, offset, count).expect("a write can be noted");
    real()
}

/// Makes a sync last for a time between the two that `POWERCUT_SYNC_MICROS` has, if it is set.
fn slowed(fd: c_int, with_times: bool, real: impl FnOnce() -> c_int) -> c_int {
    static MICROS: LazyLock<Option<(u64, u64)>> = LazyLock::new(|| {
        let both = std::env::var("POWERCUT_SYNC_MICROS").ok()?;
        both.split_once(' ').and_then(|(least, most)| least.parse().ok().zip(most.parse().ok()))
    });
    around(fd, Call::Sync { with_times }, || {
        let (began, result) = (Instant::now(), real());
        if let (Some((least, most)), 0) = (*MICROS, result) {
            let time = Duration::from_micros(least + RandomState::new().hash_one(began) % (most - least + 1));
            std::thread::sleep(time.saturating_sub(began.elapsed()));
        }
        result
    })
}

/// For a call that needs no notes, since it counts as synced at once.
fn counted(real: impl FnOnce() -> c_int) -> c_int {
    count_call();
    real()
}

/// The beginning of Linux's `struct statx`.
#[repr(C)]
pub struct Statx {
    _mask_to_mode: [u64; 4],
    inode: u64,
    _size_to_birth_time: [u64; 7],
    changed_seconds: i64,
    changed_nanos: u32,
}

/// Shows the change time that was durable at the reboot, unless the file has changed since.
fn backdated(found: *mut Statx, real: impl FnOnce() -> c_int) -> c_int {
    let result = real();
    let (0, Some((_, notes))) = (result, &*FOLDERS) else { return result };
    // SAFETY: the kernel has just filled it in.
    let found = unsafe { &mut *found };
    if let Ok(Ok(old)) = fs::read_to_string(notes.join(format!("{}.old-time", found.inode))).map(|it| it.parse())
        && let Ok(boot) = notes.join("boot_id").metadata()
        && (found.changed_seconds, found.changed_nanos.into()) <= (boot.ctime(), boot.ctime_nsec())
    {
        found.changed_seconds = old;
    }
    result
}

fn rebooted(path: *const c_char, flags: c_int, real: impl FnOnce() -> c_int) -> c_int {
    // SAFETY: the caller of `open64` passes a C string.
    let is_boot_id = unsafe { CStr::from_ptr(path) } == c"/proc/sys/kernel/random/boot_id";
    let other = is_boot_id.then(|| Some(FOLDERS.as_ref()?.1.join("boot_id"))).flatten().filter(|it| it.exists());
    match other.and_then(|it| CString::new(it.into_os_string().into_vec()).ok()) {
        // SAFETY: it is a C string, and the file exists, so no mode is needed.
        Some(other) => unsafe { open(other.as_ptr(), flags) },
        None => real(),
    }
}

macro_rules! stand_in {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $result:ty = $wrap:ident($($first:expr),*);)*) => {$(
        /// # Safety
        /// As for the C library's function of this name.
        #[unsafe(no_mangle)]
        pub unsafe extern "C" fn $name($($argument: $kind),*) -> $result {
            type Real = unsafe extern "C" fn($($kind),*) -> $result;
            // SAFETY: the next definition of this name is the C library's, which has this signature.
            let real = unsafe {
                std::mem::transmute::<*mut c_void, Real>(dlsym(RTLD_NEXT, concat!(stringify!($name), "\0").as_ptr().cast()))
            };
            // SAFETY: the caller's arguments go on unchanged.
            $wrap($($first,)* || unsafe { real($($argument),*) })
        }
    )*};
}

stand_in! {
    write(fd: c_int, bytes: *const c_void, count: usize) -> isize = around(fd, Call::Write(count));
    pwrite(fd: c_int, bytes: *const c_void, count: usize, offset: i64) -> isize = around(fd, Call::WriteAt(offset, count));
    pwrite64(fd: c_int, bytes: *const c_void, count: usize, offset: i64) -> isize = around(fd, Call::WriteAt(offset, count));
    ftruncate(fd: c_int, len: i64) -> c_int = around(fd, Call::Truncate(len));
    ftruncate64(fd: c_int, len: i64) -> c_int = around(fd, Call::Truncate(len));
    fsync(fd: c_int) -> c_int = slowed(fd, true);
    fdatasync(fd: c_int) -> c_int = slowed(fd, false);
    statx(fd: c_int, path: *const c_char, flags: c_int, mask: u32, found: *mut Statx) -> c_int = backdated(found);
    open64(path: *const c_char, flags: c_int, mode: u32) -> c_int = rebooted(path, flags);
    rename(from: *const c_char, to: *const c_char) -> c_int = counted();
    unlink(path: *const c_char) -> c_int = counted();
}
