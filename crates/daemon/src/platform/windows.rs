//! Windows. Each function does what its namesake in `unix.rs` says, unless it says otherwise.

use crate::cli::service::Manager;
use cap_std::fs::{Dir, Metadata, MetadataExt, OpenOptions, OpenOptionsExt};
use driftline_node::Folder;
use driftline_node::platform::change_time;
use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::os::windows::ffi::OsStrExt;
use std::os::windows::io::AsRawHandle;
use std::os::windows::process::CommandExt;
use std::path::Path;
use std::process::Command;
use tokio::signal::windows::{ctrl_break, ctrl_c, ctrl_close, ctrl_shutdown};
use windows_sys::Win32::Foundation::{HANDLE_FLAG_INHERIT, SetHandleInformation};
use windows_sys::Win32::Security::{DACL_SECURITY_INFORMATION, GetFileSecurityW, SetFileSecurityW};
use windows_sys::Win32::Storage::FileSystem::{
    FILE_FLAG_BACKUP_SEMANTICS, FILE_READ_ATTRIBUTES, GetFinalPathNameByHandleW, MoveFileExW,
};
use windows_sys::Win32::System::Threading::{CREATE_NEW_PROCESS_GROUP, CREATE_NO_WINDOW};

pub fn stop_signal() -> io::Result<impl Future<Output = ()> + use<>> {
    let (mut interrupt, other) = (ctrl_c()?, stop_signal_beside_an_editor()?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            () = other => {}
        }
    })
}

pub use stop_signal as stop_signal_or_hang_up;

pub fn stop_signal_beside_an_editor() -> io::Result<impl Future<Output = ()> + use<>> {
    let (ignored, mut broken, mut closed, mut shut_down) = (ctrl_c()?, ctrl_break()?, ctrl_close()?, ctrl_shutdown()?);
    Ok(async move {
        let _ignored = ignored;
        tokio::select! {
            _ = broken.recv() => {}
            _ = closed.recv() => {}
            _ = shut_down.recv() => {}
        }
    })
}

/// No process outlives its console here.
pub fn ignore_hang_up() -> io::Result<()> {
    Ok(())
}

/// A new file takes after its folder, and a peer's folders are private.
pub fn make_new_files_private() {}

/// There is no such limit.
pub fn allow_open_files(wanted: usize) -> usize {
    wanted
}

pub fn in_its_own_group(command: &mut Command) -> &mut Command {
    command.creation_flags(CREATE_NEW_PROCESS_GROUP)
}

#[allow(unsafe_code, reason = "the standard library lacks this call")]
pub fn detached(command: &mut Command) -> &mut Command {
    // The child would inherit these besides its own, and whoever reads our output would wait until it had ended.
    for handle in [io::stdin().as_raw_handle(), io::stdout().as_raw_handle(), io::stderr().as_raw_handle()] {
        // SAFETY: it only clears a flag, and fails for a handle that is not open.
        unsafe { SetHandleInformation(handle, HANDLE_FLAG_INHERIT, 0) };
    }
    command.creation_flags(CREATE_NEW_PROCESS_GROUP | CREATE_NO_WINDOW)
}

pub fn service_manager(_: &Folder) -> Manager {
    Manager::StartupFolder
}

pub fn make_runnable(_: &Path) -> io::Result<()> {
    Ok(())
}

pub fn editor(file: &Path) -> Command {
    let (mut command, editor) = (Command::new("cmd"), super::chosen_editor().unwrap_or("notepad".into()));
    // The shell would take the `%` and `&` of a file's name for its own, but not those in a variable's value.
    command.env("DRIFTLINE_FILE", file).raw_arg(format!("/d /s /c \"{editor} \"%DRIFTLINE_FILE%\"\""));
    command
}

pub fn browser(file: &Path) -> Command {
    let mut command = Command::new("rundll32");
    command.arg("url.dll,FileProtocolHandler").raw_arg(file);
    command
}

/// A lock here keeps readers out too, so it cannot be on the token's file.
pub fn open_import_turn(folder: &Folder) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).open(folder.path().join("import-turn"))
}

/// NTFS takes two spellings of an accent for two names.
pub fn file_number(root: &Dir, file: &Path) -> Option<u64> {
    let mut hasher = DefaultHasher::new();
    file.hash(&mut hasher);
    root.symlink_metadata(file).ok().map(|_| hasher.finish())
}

/// A tool can keep a file's size and its time of writing, but not its time of change.
pub fn save_mark(root: &Dir, path: &Path, file: &Metadata) -> [i64; 3] {
    let opened = root.open_with(path, OpenOptions::new().read(true).access_mode(FILE_READ_ATTRIBUTES));
    let (seconds, nanoseconds) = opened.and_then(|it| change_time(&it.into_std())).unwrap_or_default();
    [(file.creation_time() ^ file.last_write_time().rotate_left(32)) as i64, seconds, nanoseconds]
}

/// Files take after their folder, so all those of one export count as equally readable.
pub fn permission_bits(_: &Metadata) -> u32 {
    0o777
}

pub fn creating(_is_public: bool) -> OpenOptions {
    OpenOptions::new().write(true).create_new(true).clone()
}

/// `ERROR_INVALID_FUNCTION` and `ERROR_NOT_SUPPORTED`.
pub(super) const NOT_SUPPORTED: [i32; 2] = [1, 50];

pub fn sync_folder(root: &Dir, folder: &Path) -> io::Result<()> {
    let folder = root.open_with(folder, OpenOptions::new().write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS))?;
    super::unless_unsupported(folder.sync_all())
}

/// Windows has no such call.
pub fn exchange(_: &Dir, _: &Path, _: &Path) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[allow(unsafe_code, reason = "the standard library lacks this call")]
pub fn rename_to_new(root: &Dir, from: &Path, to: &Path) -> io::Result<()> {
    let (from, to) = (full_name(root, from)?, full_name(root, to)?);
    // SAFETY: both names end in a zero.
    checked(unsafe { MoveFileExW(from.as_ptr(), to.as_ptr(), 0) })
}

/// As the system's calls take it. `file` need not exist.
fn full_name(root: &Dir, file: &Path) -> io::Result<Vec<u16>> {
    let mut name = name_of(&root.open_dir(Path::new(".").join(file.parent().unwrap_or(file)))?)?;
    name.pop_if(|last| *last == u16::from(b'\\'));
    name.push(b'\\'.into());
    name.extend(file.file_name().unwrap_or_default().encode_wide().chain([0]));
    Ok(name)
}

/// With no zero at its end.
#[allow(unsafe_code, reason = "the standard library lacks this call")]
fn name_of(file: &impl AsRawHandle) -> io::Result<Vec<u16>> {
    /// No name is longer.
    const MAX_UNITS: u32 = 1 << 15;
    let mut name = vec![0; MAX_UNITS as usize];
    // SAFETY: the handle is open, and the buffer is as long as is said.
    let len = unsafe { GetFinalPathNameByHandleW(file.as_raw_handle(), name.as_mut_ptr(), MAX_UNITS, 0) };
    checked(len as i32)?;
    name.truncate(len as usize);
    Ok(name)
}

fn checked(answer: i32) -> io::Result<()> {
    if answer == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// The standard library does not tell.
pub fn has_other_names(_: &Metadata) -> bool {
    false
}

/// A file that a program has open keeps its name here.
pub fn leads_to(root: &Dir, path: &Path, _: &cap_std::fs::File) -> bool {
    root.exists(path)
}

pub fn has_no_name(_: &Metadata) -> bool {
    false
}

/// What this user may still write to the volume of `file`.
pub fn free_bytes_beside(file: &cap_std::fs::File) -> Option<u64> {
    let name: std::ffi::OsString = std::os::windows::ffi::OsStringExt::from_wide(&name_of(file).ok()?);
    driftline_node::platform::free_bytes(Path::new(&name).parent()?)
}

pub fn create_private_folder(root: &Dir, folder: &Path) -> io::Result<()> {
    root.create_dir(folder)
}

#[allow(unsafe_code, reason = "the standard library lacks these calls")]
pub fn make_like(file: &cap_std::fs::File, root: &Dir, old: &Path) -> io::Result<()> {
    let (old_name, name) = (full_name(root, old)?, [name_of(file)?, vec![0]].concat());
    // Words, for their alignment. No access list is longer than 64 KiB.
    let (mut descriptor, mut needed) = (vec![0u64; 9 << 10], 0);
    let (len, descriptor) = (size_of_val(&*descriptor) as u32, descriptor.as_mut_ptr().cast());
    // SAFETY: both names end in a zero, and the buffer is as long as `len` says.
    let copied = unsafe {
        checked(GetFileSecurityW(old_name.as_ptr(), DACL_SECURITY_INFORMATION, descriptor, len, &raw mut needed))
            .and_then(|()| checked(SetFileSecurityW(name.as_ptr(), DACL_SECURITY_INFORMATION, descriptor)))
    };
    // A share may let this user write files, and not their lists.
    super::unless_unsupported(copied)
        .or_else(|it| if it.kind() == io::ErrorKind::PermissionDenied { Ok(()) } else { Err(it) })?;
    file.set_permissions(root.metadata(old)?.permissions())
}
