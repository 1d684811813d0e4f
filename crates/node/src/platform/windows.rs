//! Windows, on NTFS.

#![allow(unsafe_code, reason = "the standard library lacks these calls")]

mod datagrams;
mod privacy;

pub use datagrams::{prepare_udp, receive_datagram, send_datagram};
pub use privacy::{create_private_file, create_private_folder, has_a_trusted_owner, is_open_to_others, make_private};

use super::{ChangeTime, FOLDER_LOCK};
use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::windows::ffi::OsStrExt;
use std::os::windows::fs::{FileExt as _, OpenOptionsExt};
use std::os::windows::io::AsRawHandle;
use std::path::Path;
use std::ptr::null_mut;
use std::time::Duration;
use windows_sys::Win32::Foundation::{ERROR_ACCESS_DENIED, ERROR_CRC, ERROR_IO_DEVICE, ERROR_SHARING_VIOLATION};
use windows_sys::Win32::Networking::WinSock::{WSAEADDRNOTAVAIL, WSAEAFNOSUPPORT};
use windows_sys::Win32::Storage::FileSystem::{
    BY_HANDLE_FILE_INFORMATION, FILE_BASIC_INFO, FILE_FLAG_BACKUP_SEMANTICS, FILE_READ_ATTRIBUTES, FILE_SHARE_READ,
    FILE_SHARE_WRITE, FileBasicInfo, GetDiskFreeSpaceExW, GetFileInformationByHandle, GetFileInformationByHandleEx,
};
use windows_sys::Win32::System::SystemInformation::GetTickCount64;
use windows_sys::Win32::System::WindowsProgramming::QueryUnbiasedInterruptTime;

/// Windows counts tenths of microseconds since 1601.
const TICKS_A_SECOND: i64 = 10_000_000;
const SECONDS_BEFORE_1970: i64 = 11_644_473_600;
/// The pauses between them double from a millisecond, and add up to two seconds.
const RENAME_TRIES: u32 = 11;

/// Reading and writing at an offset, as on Unix.
pub trait FileExt {
    /// Zero at the file's end.
    fn read_at(&self, out: &mut [u8], offset: u64) -> io::Result<usize>;
    /// It moves the file's cursor.
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
}

impl FileExt for File {
    fn read_at(&self, out: &mut [u8], offset: u64) -> io::Result<usize> {
        self.seek_read(out, offset)
    }

    fn write_all_at(&self, mut bytes: &[u8], mut offset: u64) -> io::Result<()> {
        while !bytes.is_empty() {
            match self.seek_write(bytes, offset)? {
                0 => return Err(ErrorKind::WriteZero.into()),
                len => (bytes, offset) = (&bytes[len..], offset + len as u64),
            }
        }
        Ok(())
    }
}

/// Virus scanners and indexers open each new file for a moment, in which it cannot be renamed or replaced. This waits.
pub fn rename(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    for attempt in 0..RENAME_TRIES {
        match fs::rename(&from, &to) {
            Err(error) if is_one_of(&error, [ERROR_SHARING_VIOLATION, ERROR_ACCESS_DENIED]) => {}
            renamed => return renamed,
        }
        std::thread::sleep(Duration::from_millis(1 << attempt));
    }
    fs::rename(from, to)
}

/// It outlasts renaming and a change of permissions, and no tool can give it to a copy.
///
/// It is the file's number on its volume, which counts how often its record has been used. The time of birth would not
/// do: copying tools set it, and a new file inherits that of one which has just had its name.
pub fn file_identity(path: &Path) -> io::Result<u64> {
    let (file, mut info) = (open_to_ask(path)?, BY_HANDLE_FILE_INFORMATION::default());
    // SAFETY: the handle is open, and `info` is of the type that the call fills.
    checked(unsafe { GetFileInformationByHandle(file.as_raw_handle(), &raw mut info) })?;
    Ok(u64::from(info.nFileIndexHigh ^ info.dwVolumeSerialNumber) << 32 | u64::from(info.nFileIndexLow))
}

/// Of an open file.
pub fn change_time(file: &File) -> io::Result<ChangeTime> {
    let (mut info, len) = (FILE_BASIC_INFO::default(), size_of::<FILE_BASIC_INFO>() as u32);
    // SAFETY: the handle is open, and `info` is of the type and length that the call is told.
    checked(unsafe { GetFileInformationByHandleEx(file.as_raw_handle(), FileBasicInfo, (&raw mut info).cast(), len) })?;
    // FAT keeps no time of change.
    let ticks = if info.ChangeTime == 0 { info.LastWriteTime } else { info.ChangeTime };
    Ok((ticks / TICKS_A_SECOND - SECONDS_BEFORE_1970, ticks % TICKS_A_SECOND * 100))
}

/// Of a file that need not be readable.
pub fn change_time_at(path: &Path) -> io::Result<ChangeTime> {
    change_time(&open_to_ask(path)?)
}

/// What a file takes of its volume. None of ours has holes here.
pub fn allocated_bytes(file: &Metadata) -> u64 {
    file.len()
}

/// What this user may still write to the volume.
pub fn free_bytes(folder: &Path) -> Option<u64> {
    let (name, mut free) = (wide(folder), 0);
    // SAFETY: the name ends in a zero, and the totals may be null.
    checked(unsafe { GetDiskFreeSpaceExW(name.as_ptr(), &raw mut free, null_mut(), null_mut()) }).ok().map(|()| free)
}

/// Opens a file or a folder so that it can be synced, which needs the right to write.
pub fn open_to_sync(path: &Path) -> io::Result<File> {
    File::options().write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)
}

/// Opens what is locked to keep other processes out of a folder. A restore from a backup does not replace it.
///
/// A folder cannot be locked here. But a file can be opened so that nobody can delete or replace it.
pub fn open_to_lock(folder: &Path) -> io::Result<File> {
    let (mut options, path) = (File::options(), folder.join(FOLDER_LOCK));
    options.read(true).share_mode(FILE_SHARE_READ | FILE_SHARE_WRITE);
    options.open(&path).or_else(|_| options.write(true).create(true).open(&path))
}

/// A new file takes after its folder.
pub fn create_for_the_owner_of(_model: &Path, path: &Path) -> io::Result<File> {
    create_private_file(path)
}

/// There is no need to, since a new file takes after its folder.
pub fn become_the_owner_of(_model: &Path) -> io::Result<()> {
    Ok(())
}

/// Whether the drive itself has failed to read or write.
pub fn is_drive_error(error: &io::Error) -> bool {
    is_one_of(error, [ERROR_CRC, ERROR_IO_DEVICE])
}

/// Whether a socket was refused because this machine has no IPv6.
pub fn lacks_ipv6(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(WSAEAFNOSUPPORT | WSAEADDRNOTAVAIL))
}

/// Since the machine started, suspends included.
pub fn uptime() -> Duration {
    // SAFETY: it has no preconditions.
    Duration::from_millis(unsafe { GetTickCount64() })
}

/// How long the machine has been suspended since it started, as far as an [`std::time::Instant`] has gone on meanwhile.
pub fn counted_sleep() -> Duration {
    // In this order, a delay between the two readings cannot pass for sleep.
    let (uptime, mut awake_in_100_ns) = (uptime(), 0);
    // SAFETY: it writes one number, and fails only for a null pointer.
    unsafe { QueryUnbiasedInterruptTime(&raw mut awake_in_100_ns) };
    uptime.saturating_sub(Duration::from_micros(awake_in_100_ns / 10))
}

/// Without its domain.
pub fn machine_name() -> String {
    std::env::var("COMPUTERNAME").unwrap_or_default().to_lowercase()
}

fn open_to_ask(path: &Path) -> io::Result<File> {
    File::options().access_mode(FILE_READ_ATTRIBUTES).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)
}

fn is_one_of(error: &io::Error, codes: [u32; 2]) -> bool {
    error.raw_os_error().is_some_and(|code| codes.contains(&(code as u32)))
}

fn checked(succeeded: i32) -> io::Result<()> {
    if succeeded == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

fn wide(text: impl AsRef<OsStr>) -> Vec<u16> {
    text.as_ref().encode_wide().chain([0]).collect()
}
