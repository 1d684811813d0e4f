//! Linux and macOS.

use super::access::{ACCESS_LIST, MAX_BYTES};
use crate::cli::service::Manager;
use cap_std::fs::{Dir, Metadata, MetadataExt, OpenOptions, OpenOptionsExt};
use driftline_node::Folder;
use rustix::fs::{Mode, RenameFlags, renameat_with};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::fs::File;
use std::io;
use std::os::unix::fs::{MetadataExt as _, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use tokio::signal::unix::{SignalKind, signal};

/// Ends when this process is told to stop.
pub fn stop_signal() -> io::Result<impl Future<Output = ()> + use<>> {
    // With a handler for this, a limit on file size is a full disk and not sudden death.
    let _ = signal(SignalKind::from_raw(libc::SIGXFSZ))?;
    either(SignalKind::interrupt(), SignalKind::terminate())
}

/// The same, or when its terminal is closed, unless `nohup` has it outlive that.
#[allow(unsafe_code, reason = "the standard library lacks this call")]
pub fn stop_signal_or_hang_up() -> io::Result<impl Future<Output = ()> + use<>> {
    // SAFETY: ignoring a signal runs no code.
    let was_ignored = unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) } == libc::SIG_IGN;
    let (stop, mut hang_up) = (stop_signal()?, (!was_ignored).then(|| signal(SignalKind::hangup())).transpose()?);
    Ok(async move {
        tokio::select! {
            () = stop => {}
            Some(()) = async { hang_up.as_mut()?.recv().await } => {}
        }
    })
}

/// Like [`stop_signal`], but Ctrl-C is left to the editor.
pub fn stop_signal_beside_an_editor() -> io::Result<impl Future<Output = ()> + use<>> {
    let _ = signal(SignalKind::interrupt())?;
    either(SignalKind::terminate(), SignalKind::hangup())
}

fn either(first: SignalKind, second: SignalKind) -> io::Result<impl Future<Output = ()> + use<>> {
    let (mut first, mut second) = (signal(first)?, signal(second)?);
    Ok(async move {
        tokio::select! {
            _ = first.recv() => {}
            _ = second.recv() => {}
        }
    })
}

/// Lets `driftline run &` outlive its terminal.
pub fn ignore_hang_up() -> io::Result<()> {
    signal(SignalKind::hangup()).map(drop)
}

/// All that this process makes from now on is private, even in a folder that other users can enter.
pub fn make_new_files_private() {
    rustix::process::umask(Mode::from_raw_mode(0o077));
}

/// Raises this process's limit on open files to `wanted` if it is lower, and returns how many of those it may have.
pub fn allow_open_files(wanted: usize) -> usize {
    let limit = getrlimit(Resource::Nofile);
    let of_those = |most: Option<u64>| most.map_or(wanted, |most| most.min(wanted as u64) as usize);
    let (now, most) = (of_those(limit.current), of_those(limit.maximum));
    let is_raised = now < most && setrlimit(Resource::Nofile, Rlimit { current: Some(most as u64), ..limit }).is_ok();
    if is_raised { most } else { now }
}

/// Ctrl-C does not reach a child in a group of its own, and the kernel ends it if it is orphaned while frozen.
pub fn in_its_own_group(command: &mut Command) -> &mut Command {
    command.process_group(0)
}

/// For a child that outlives this process and its terminal.
pub fn detached(command: &mut Command) -> &mut Command {
    in_its_own_group(command)
}

pub fn service_manager(folder: &Folder) -> Manager {
    let user = rustix::process::geteuid();
    if cfg!(target_os = "macos") {
        Manager::Launchd { user: user.as_raw() }
    } else if user.is_root() {
        Manager::Systemd { owner: folder.path().join("key").metadata().map_or(0, |it| it.uid()) }
    } else {
        Manager::SystemdOfTheUser
    }
}

pub fn make_runnable(file: &Path) -> io::Result<()> {
    std::fs::set_permissions(file, std::fs::Permissions::from_mode(0o755))
}

pub fn editor(file: &Path) -> Command {
    let (mut command, editor) = (Command::new("sh"), super::chosen_editor().unwrap_or("vi".into()));
    command.args(["-c", &format!("{editor} \"$1\""), "sh"]).arg(file);
    command
}

pub fn browser(file: &Path) -> Command {
    let mut command = Command::new(if cfg!(target_os = "macos") { "open" } else { "xdg-open" });
    command.arg(file);
    command
}

/// What imports lock, to take turns. Every command can read the token's file, and nothing else locks it.
pub fn open_import_turn(folder: &Folder) -> io::Result<File> {
    File::open(folder.path().join("api-token"))
}

/// The same for two spellings of one file. None if there is no such file.
pub fn file_number(root: &Dir, file: &Path) -> Option<u64> {
    root.symlink_metadata(file).ok().map(|it| it.ino())
}

/// Changes with every save, whether that is by truncation or by rename.
pub fn save_mark(_: &Dir, _: &Path, file: &Metadata) -> [i64; 3] {
    [file.ino() as i64, file.ctime(), file.ctime_nsec()]
}

/// No other user can enter it.
pub fn create_private_folder(root: &Dir, folder: &Path) -> io::Result<()> {
    use cap_std::fs::{DirBuilder, DirBuilderExt};
    root.create_dir_with(folder, DirBuilder::new().mode(0o700))
}

/// The bits of `chmod`.
pub fn permission_bits(file: &Metadata) -> u32 {
    file.mode()
}

/// For a new file, which only this user can read unless it `is_public`.
pub fn creating(is_public: bool) -> OpenOptions {
    OpenOptions::new().write(true).create_new(true).mode(if is_public { 0o666 } else { 0o600 }).clone()
}

pub(super) const NOT_SUPPORTED: [i32; 1] = [libc::ENOTSUP];

/// Makes the names in a folder durable.
pub fn sync_folder(root: &Dir, folder: &Path) -> io::Result<()> {
    super::unless_unsupported(root.open(folder)?.sync_all())
}

/// Gives two files each other's names.
pub fn exchange(root: &Dir, file: &Path, other: &Path) -> io::Result<()> {
    rename_with(root, file, other, RenameFlags::EXCHANGE)
}

/// Fails if `to` is taken.
pub fn rename_to_new(root: &Dir, from: &Path, to: &Path) -> io::Result<()> {
    rename_with(root, from, to, RenameFlags::NOREPLACE).or_else(|_| match root.hard_link(from, root, to) {
        // As on NFS, where only a link fails if its name is taken.
        Ok(()) => root.remove_file(from),
        Err(_) if root.symlink_metadata(to).is_ok() => Err(io::ErrorKind::AlreadyExists.into()),
        Err(_) => root.rename(from, root, to),
    })
}

fn rename_with(root: &Dir, from: &Path, to: &Path, flags: RenameFlags) -> io::Result<()> {
    let [old, new] = [from, to].map(|file| root.open_dir(Path::new(".").join(file.parent().unwrap_or(file))));
    Ok(renameat_with(old?, from.file_name().unwrap_or_default(), new?, to.file_name().unwrap_or_default(), flags)?)
}

/// Whether it has hard links.
pub fn has_other_names(file: &Metadata) -> bool {
    file.nlink() > 1
}

/// Whether `path` leads to this open `file`.
pub fn leads_to(root: &Dir, path: &Path, file: &cap_std::fs::File) -> bool {
    file.metadata().is_ok_and(|it| Some(it.ino()) == file_number(root, path))
}

/// Whether it has been removed, and is only open still.
pub fn has_no_name(file: &Metadata) -> bool {
    file.nlink() == 0
}

/// What this user may still write to the volume of `file`. Some file systems give no size at all.
pub fn free_bytes_beside(file: &cap_std::fs::File) -> Option<u64> {
    let volume = rustix::fs::fstatvfs(file).ok().filter(|volume| volume.f_blocks > 0)?;
    Some(volume.f_bavail.saturating_mul(volume.f_frsize))
}

/// Gives `file` the mode and the access list of the `old`, and its group, owner and other attributes as far as this user may.
/// It fails rather than lock out anyone who could write to the old one.
pub fn make_like(file: &cap_std::fs::File, root: &Dir, old: &Path) -> io::Result<()> {
    let it = root.metadata(old)?;
    let _or_it_stays_ours = std::os::unix::fs::fchown(file, Some(it.uid()), Some(it.gid()))
        .or_else(|_| std::os::unix::fs::fchown(file, None, Some(it.gid())));
    if it.is_file() {
        super::unnoticed(old, || root.open(old).map_or(Ok(()), |old| copy_attributes(&old, file)))?;
    }
    file.set_permissions(it.permissions())?;
    super::access::keep_writers(file, &it)
}

fn copy_attributes(old: &cap_std::fs::File, new: &cap_std::fs::File) -> io::Result<()> {
    use rustix::fs::{XattrFlags, fgetxattr, flistxattr, fremovexattr, fsetxattr};
    let _unless_its_folder_gave_it_none = fremovexattr(new, ACCESS_LIST);
    let (mut names, mut value) = (vec![0u8; MAX_BYTES], vec![0u8; MAX_BYTES]);
    let len = flistxattr(old, &mut names[..]).unwrap_or(0);
    for name in names[..len].split(|&byte| byte == 0).filter(|name| !name.is_empty()) {
        let copied = fgetxattr(old, name, &mut value[..])
            .and_then(|len| fsetxattr(new, name, &value[..len], XattrFlags::empty()));
        // Without the list, the mode would give its mask to the whole group.
        if name == ACCESS_LIST {
            copied?;
        }
    }
    Ok(())
}
