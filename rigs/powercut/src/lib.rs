//! Takes a process's unsynced writes back, as a power cut would. It needs Linux, and no privileges.
//!
//! SIGKILL alone loses nothing, because the kernel still has every write. So a small library is preloaded into the
//! process, and keeps undo notes for each file until that file is synced. The process takes no part in this, so a sync
//! that it forgets does lose data. Creating, renaming and deleting files count as synced at once.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};

/// For reports.
pub const METHOD: &str = "SIGKILL, then every write and truncation since each file's last completed fsync is undone, \
    from notes kept by a preloaded library. Creating, renaming and deleting files count as synced at once.";

const SHIM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/shim.so"));

/// What can strike a process in the middle of its writes.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// It is killed.
    Crash,
    /// Its writes fail, until [`Watch::make_room`].
    FullDisk,
}

/// Makes each sync of the command's process last for a time between these two. `library` is a file for this purpose.
pub fn slow_syncs(command: &mut Command, library: &Path, (least, most): (Duration, Duration)) -> io::Result<()> {
    if SHIM.is_empty() {
        return Err(io::Error::new(io::ErrorKind::Unsupported, "a slow disk can only be emulated on Linux"));
    }
    if !library.exists() {
        fs::write(library, SHIM)?;
    }
    command.env("LD_PRELOAD", library.canonicalize()?);
    command.env("POWERCUT_SYNC_MICROS", format!("{} {}", least.as_micros(), most.as_micros()));
    Ok(())
}

/// One folder, whose unsynced writes can be lost. Use it only while the process is frozen or gone.
pub struct Watch {
    watched: PathBuf,
    notes: PathBuf,
}

impl Watch {
    /// `notes` is a folder for this watch alone, outside `watched`.
    pub fn new(watched: &Path, notes: &Path) -> io::Result<Watch> {
        if SHIM.is_empty() {
            return Err(io::Error::new(io::ErrorKind::Unsupported, "a power loss can only be emulated on Linux"));
        }
        fs::create_dir_all(watched)?;
        fs::create_dir_all(notes)?;
        let watch = Watch { watched: watched.canonicalize()?, notes: notes.canonicalize()? };
        watch.forget()?;
        Ok(watch)
    }

    /// Makes the command's process keep notes.
    pub fn prepare(&self, command: &mut Command) {
        command.env("LD_PRELOAD", self.notes.join("shim.so"));
        command.env("POWERCUT_WATCHED", &self.watched).env("POWERCUT_NOTES", &self.notes);
    }

    /// The same, and the fault strikes just before that call. Writes, truncations, syncs, renames and deletions count, from one.
    pub fn prepare_to_fail(&self, command: &mut Command, fault: Fault, call: u32) {
        self.prepare(command);
        command.env("POWERCUT_FAULT", format!("{fault:?} {call}"));
    }

    /// Whether the process has come to that call.
    pub fn has_struck(&self) -> bool {
        self.notes.join("struck").exists()
    }

    /// Ends a [`Fault::FullDisk`], if it has struck.
    pub fn make_room(&self) {
        let _unless_it_has_not = fs::remove_file(self.notes.join("struck"));
    }

    /// Counts all that is in the folder as synced, as after putting another disk in.
    pub fn forget(&self) -> io::Result<()> {
        fs::remove_dir_all(&self.notes)?;
        fs::create_dir(&self.notes)?;
        fs::write(self.notes.join("shim.so"), SHIM)
    }

    /// Returns how many writes were lost.
    pub fn lose_unsynced(&self) -> io::Result<usize> {
        let lost = self.write_synced(&self.watched, &self.watched)?;
        self.forget()?;
        Ok(lost)
    }

    /// [`Watch::lose_unsynced`], and the next process that is prepared finds that the machine has restarted. It is shown each
    /// file's change time as of its last `fsync`.
    pub fn reboot(&self) -> io::Result<()> {
        let mut times = Vec::new();
        for entry in fs::read_dir(&self.notes)? {
            let note = entry?.path();
            if note.extension().is_some_and(|it| it == "time") {
                times.push((note.with_extension("old-time"), fs::read(note)?));
            }
        }
        self.lose_unsynced()?;
        times.into_iter().try_for_each(|(note, time)| fs::write(note, time))?;
        fs::write(self.notes.join("boot_id"), format!("{:?}", SystemTime::now()))
    }

    /// Copies the folder as a power cut would leave it now.
    pub fn copy_synced(&self, to: &Path) -> io::Result<()> {
        self.write_synced(&self.watched, to).map(drop)
    }

    fn write_synced(&self, from: &Path, to: &Path) -> io::Result<usize> {
        fs::create_dir_all(to)?;
        let mut lost = 0;
        for entry in fs::read_dir(from)? {
            let entry = entry?;
            let (metadata, target) = (entry.metadata()?, to.join(entry.file_name()));
            if metadata.is_dir() {
                lost += self.write_synced(&entry.path(), &target)?;
                continue;
            }
            if from != to {
                fs::copy(entry.path(), &target)?;
            }
            match fs::read(self.notes.join(metadata.ino().to_string())) {
                Ok(notes) => lost += undo(&File::options().write(true).open(target)?, &notes)?,
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        Ok(lost)
    }
}

fn undo(file: &File, mut notes: &[u8]) -> io::Result<usize> {
    let writes: Vec<_> = std::iter::from_fn(|| next_note(&mut notes)).collect();
    for &(len, offset, old) in writes.iter().rev() {
        file.write_all_at(old, offset)?;
        file.set_len(len)?;
    }
    Ok(writes.len())
}

/// The last note may be torn, and then its write never began.
fn next_note<'a>(notes: &mut &'a [u8]) -> Option<(u64, u64, &'a [u8])> {
    let mut number = || Some(u64::from_le_bytes(notes.split_off(..8)?.try_into().ok()?));
    let (len, offset, count) = (number()?, number()?, number()?);
    Some((len, offset, notes.split_off(..count as usize)?))
}
