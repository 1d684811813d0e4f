//! The protocol's [`Disk`] on real files, side by side in one folder: two logs, each with a copy, and a table of blobs
//! with its parity. So no one damaged sector loses anything, and no damage keeps the disk from opening.

mod aside;
mod bad_pages;
mod blobs;
mod findings;
mod format;
mod lock;
mod log;
mod logs;
mod pages;
mod parity;
mod parity_file;
mod protected;
mod recent_pages;
mod remains;
mod renewal;
mod room;
mod scratch;
mod sectors;
mod survey;
mod swap;
mod synced;
mod table;
mod tally;
mod tree;
mod writer;

pub(crate) use crate::platform::free_bytes;
pub use aside::set_aside_beside;
pub use bad_pages::BadPages;
pub(crate) use bad_pages::Patience;
pub use findings::{Finding, findings, is_data_folder, raw_contents};
pub use format::FORMAT;
#[cfg(unix)]
pub(crate) use format::is_sound as is_format_sound;
pub(crate) use format::{FORMAT_FILE, write as write_format};
pub(crate) use lock::{FileLock, is_in_use};
pub(crate) use log::format_7;
pub(crate) use logs::{create_logs, log_files};
pub use room::{Intake, has_room, is_short_of_room, make_room, shortfall};
pub(crate) use room::{LAST_KEPT_BYTES, room};
pub use scratch::ScratchDisk;
pub use synced::SyncedEnds;

use crate::platform;
use blobs::{Blobs, Prelude};
use driftline_protocol::store::{
    Blob, Disk, DiskError, LogContents, LogHealth, LogProgress, OldStore, is_amid_a_flush,
};
use driftline_text::SwapFile;
use lock::LOCK_FILE;
use logs::{LOGS, Logs};
use renewal::Renewal;
use room::has_room_for;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::sync::Notify;
use writer::Writer;

pub(crate) const BLOBS: &str = "blobs.redb";
const DRAFT: &str = "new";

/// A peer's data folder, open for writing.
pub struct FileDisk {
    format: u32,
    writer: Writer,
    chosen: usize,
    /// Finishes a change of logs, for the flush that follows it.
    log_change: Option<Prelude>,
    /// They are set aside before either is emptied.
    are_logs_given_up: bool,
    /// Where a swap file may be made.
    swap_folder: Option<PathBuf>,
    /// Before the table, which it may be reading.
    renewal: Renewal,
    blobs: Blobs,
    /// Last, so that it is held until the table has been closed.
    _lock: FileLock,
}

impl FileDisk {
    /// Opens the disk in the folder `data`, or makes an empty one if there is none.
    pub fn open(data: &Path) -> Result<FileDisk, DiskError> {
        FileDisk::open_without(data, &BadPages::default())
    }

    /// The same, and gives these pages up. Any other that is needed and cannot be read is an error.
    pub fn open_without(data: &Path, lost: &BadPages) -> Result<FileDisk, DiskError> {
        if is_empty(data) {
            create(data)?;
        }
        let is_format_sound = format::is_sound(data)?;
        let format = format_of(data, lost)?;
        let _lock = lock(data)?;
        let blobs = table::open(data, lost)?;
        if !is_format_sound {
            tracing::warn!("the file `format` is damaged, and is written again");
            format::write(data, format)?;
        }
        let writer = Writer::start(Logs::open(data, lost)?)?;
        Ok(FileDisk {
            format,
            writer,
            chosen: 0,
            log_change: None,
            are_logs_given_up: false,
            swap_folder: None,
            renewal: Renewal::of(data),
            blobs,
            _lock,
        })
    }

    /// A number that is the same at every start, unless the data has been copied, swapped or put back.
    pub fn storage_id(&self) -> u64 {
        self.writer.with_logs(|logs| logs.storage_id())
    }

    /// For a [`ScratchDisk`] that is to stand in for this one.
    pub fn synced_ends(&self) -> SyncedEnds {
        self.writer.with_logs(|logs| logs.synced_ends.clone())
    }

    /// Has it notify the driver whenever a sync that nobody waits for has ended.
    pub fn notify_when_synced(&self, notify: Arc<Notify>) {
        self.writer.notify_when_synced(notify);
    }

    /// Lets the peer keep its fleet's old streams in a swap file in this folder, and not in memory.
    pub fn allow_swap_file(&mut self, folder: &Path) {
        self.swap_folder = Some(folder.to_owned());
    }

    /// Cuts off the holes at the end of the file, which a copy would fill.
    pub fn compact(&mut self) -> Result<(), DiskError> {
        self.renewal.cancel();
        self.blobs.compact()
    }
}

fn lock(data: &Path) -> Result<FileLock, DiskError> {
    let lock = open_or_create(&data.join(LOCK_FILE)).and_then(FileLock::take).map_err(failure)?;
    lock.ok_or_else(|| DiskError::Failed(format!("another peer is using {}", data.display())))
}

/// An error if this build cannot read it. If the file that says so is damaged, the store's head decides. Nothing is written.
pub(crate) fn format_of(data: &Path, lost: &BadPages) -> Result<u32, DiskError> {
    match format::read(data)? {
        Some(format) => Ok(format),
        None if is_empty(data) => Ok(FORMAT),
        None => Ok(format::of_folder(OldStore::open(Box::new(ScratchDisk::open_without(data, lost)?))?.format())),
    }
}

/// A new volume has a `lost+found`, which only root may read. Anything that is seen in it is a sign of damage.
pub(crate) fn is_empty(data: &Path) -> bool {
    let has_files = |folder| fs::read_dir(folder).is_ok_and(|mut files| files.next().is_some());
    let is_nothing = |file: fs::DirEntry| {
        file.file_name() == DRAFT
            || file.file_name() == LOCK_FILE
            || file.file_name() == platform::FOLDER_LOCK
            || file.file_name() == "lost+found" && !has_files(file.path())
    };
    match fs::read_dir(data) {
        Ok(mut all) => all.all(|file| file.is_ok_and(is_nothing)),
        Err(error) => error.kind() == ErrorKind::NotFound,
    }
}

/// The folder appears whole or not at all, so a file that is missing from it later was lost.
///
/// But a link or a mount point cannot be replaced, so there the files are moved in one by one. A crash between two of
/// them passes for damage to a disk that held nothing.
fn create(data: &Path) -> Result<(), DiskError> {
    let draft = data.with_extension(DRAFT);
    let replaced = write_empty_files(&draft).and_then(|()| rename(&draft, data).map_err(failure));
    if replaced.is_ok() || !data.is_dir() || !is_empty(data) {
        return replaced;
    }
    let _ = fs::remove_dir_all(draft);
    let draft = data.join(DRAFT);
    write_empty_files(&draft)?;
    let move_in = || {
        for file in fs::read_dir(&draft)?.collect::<io::Result<Vec<_>>>()? {
            platform::rename(file.path(), data.join(file.file_name()))?;
        }
        fs::remove_dir(&draft).and_then(|()| sync_folder(data))
    };
    move_in().map_err(failure)
}

fn write_empty_files(draft: &Path) -> Result<(), DiskError> {
    let _ = fs::remove_dir_all(draft);
    platform::create_private_folder(draft).map_err(failure)?;
    table::create(&draft.join(BLOBS))?;
    create_logs(draft, Default::default(), None).map_err(failure)?;
    format::write(draft, FORMAT)
}

/// Whether all that can be read there is durable, or can be made so. A process that was killed may have left writes that are not.
pub fn can_sync(data: &Path) -> bool {
    let syncs = |log: &Path| match File::options().read(true).write(true).open(log).or_else(|_| File::open(log)) {
        Ok(file) => log::sync_inherited(&file).is_ok(),
        Err(error) => error.kind() == ErrorKind::NotFound,
    };
    let table_syncs = || platform::open_to_sync(&data.join(BLOBS)).and_then(|file| file.sync_data()).is_ok();
    log_files(data).iter().chain(&format_7::files(data)).all(|log| syncs(log)) && table_syncs()
}

/// Whether all that can be read there is known to have been synced, with no sync to show it. The tally vouches for the logs,
/// and they for the table: they are emptied only once a flush is durable.
pub fn was_synced(data: &Path) -> bool {
    logs::were_synced(data)
        && ScratchDisk::open(data).and_then(|disk| is_amid_a_flush(Box::new(disk))).is_ok_and(|is_amid| !is_amid)
}

/// If it has to be made, that is durable.
fn open_or_create(path: &Path) -> io::Result<File> {
    match File::options().read(true).write(true).open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let file = File::options().read(true).write(true).create_new(true).open(path)?;
            sync_folder(path.parent().unwrap_or(path))?;
            Ok(file)
        }
        opened => opened,
    }
}

/// Renames, durably.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    platform::rename(from, to)?;
    sync_folder(to.parent().unwrap_or(to))
}

/// Makes the names in it durable.
pub(crate) fn sync_folder(path: &Path) -> io::Result<()> {
    let folder = platform::open_to_sync(path)?;
    #[cfg(test)]
    tests::drive::before_write(&folder)?;
    folder.sync_all()
}

pub(crate) fn failure(error: io::Error) -> DiskError {
    match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => DiskError::Full,
        _ => DiskError::Failed(error.to_string()),
    }
}

impl Disk for FileDisk {
    fn choose_log(&mut self, which: usize) {
        self.chosen = which;
    }

    fn read_log(&mut self) -> Result<LogContents, DiskError> {
        self.writer.with_logs(|logs| logs.read(self.chosen))
    }

    fn append_log(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        if !self.blobs.is_writing() {
            // There is no write to wait for, and one that failed should show now.
            self.blobs.sync()?;
        }
        self.writer.append(self.chosen, bytes);
        Ok(())
    }

    fn sync_log(&mut self) -> Result<(), DiskError> {
        self.writer.sync()
    }

    fn begin_log_sync(&mut self) -> Result<(), DiskError> {
        self.writer.begin_sync();
        Ok(())
    }

    fn log_progress(&mut self) -> LogProgress {
        self.writer.progress()
    }

    fn empty_log(&mut self, generation: u32) -> Result<(), DiskError> {
        if std::mem::take(&mut self.are_logs_given_up) {
            self.writer.with_logs(Logs::set_aside)?;
        }
        self.writer.with_logs(|logs| logs.empty(self.chosen, generation)).map_err(failure)
    }

    fn change_log(&mut self, to: usize, generation: u32) -> Result<(), DiskError> {
        self.chosen = to;
        self.log_change = Some(Box::new(self.writer.change_log(to, generation)));
        Ok(())
    }

    fn give_up_logs(&mut self) {
        self.are_logs_given_up = self.writer.with_logs(|logs| logs.had_frames());
    }

    fn presumed_format(&self) -> Option<u32> {
        Some(format::of_store(self.format))
    }

    fn has_gone_back(&mut self) -> Result<bool, DiskError> {
        self.blobs.has_gone_back()
    }

    fn read_blob(&mut self, key: u64) -> Result<Option<Blob>, DiskError> {
        // The table passed its check, so this is no fault of one blob. The next start sees to it.
        self.blobs.read(key).map_err(|error| match error {
            DiskError::Damaged(_) => DiskError::Failed(error.to_string()),
            error => error,
        })
    }

    fn blob_keys(&mut self) -> Result<Vec<u64>, DiskError> {
        Ok(self.blobs.keys())
    }

    fn write_blobs(&mut self, blobs: Vec<(u64, Option<Blob>)>) -> Result<(), DiskError> {
        self.renewal.advance(&mut self.blobs)?;
        self.renewal.note_written(blobs.iter().map(|(key, _)| *key));
        self.blobs.begin_write(blobs, self.log_change.take())
    }

    fn is_writing_blobs(&self) -> bool {
        self.blobs.is_writing()
    }

    fn sync_blobs(&mut self) -> Result<(), DiskError> {
        self.blobs.sync()
    }

    fn scrub(&mut self, bytes: usize) -> Result<LogHealth, DiskError> {
        self.renewal.advance(&mut self.blobs)?;
        self.blobs.scrub(bytes)?;
        let is_sound = self.writer.with_logs(|logs| logs.scrub(self.chosen, bytes));
        Ok(if is_sound { LogHealth::Sound } else { LogHealth::Damaged })
    }

    fn clear_free_space(&mut self) -> Result<(), DiskError> {
        self.renewal.begin(&mut self.blobs)
    }

    fn take_swap_file(&mut self) -> Option<Box<dyn SwapFile>> {
        swap::create(&self.swap_folder.take()?)
    }

    fn used_bytes(&self) -> u64 {
        self.writer.used_bytes() + self.blobs.used_bytes()
    }
}

#[cfg(test)]
mod tests;
