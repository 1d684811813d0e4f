//! The protocol's [`Disk`] on real files: two logs, and a table of blobs, side by side in one folder.

mod blobs;
mod log;
mod scratch;
mod sectors;

pub use scratch::ScratchDisk;

use blobs::Blobs;
use driftline_protocol::config::Config;
use driftline_protocol::store::{Blob, Disk, DiskError};
use log::Log;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

const LOGS: [&str; 2] = ["log", "other-log"];
pub(crate) const BLOBS: &str = "blobs.redb";
/// What was rescued from a damaged disk waits under this extension until that has been set aside.
const RESCUED: &str = "rescued";
pub(crate) const FORMAT_FILE: &str = "format";
/// How the files are laid out. What the protocol writes in them has a version of its own.
const FORMAT: u32 = 3;

pub struct FileDisk {
    logs: [Log; 2],
    chosen: usize,
    blobs: Blobs,
}

impl FileDisk {
    /// Opens the disk in the folder `data`, or makes an empty one if there is none.
    pub fn open(data: &Path) -> Result<FileDisk, DiskError> {
        if fs::read_dir(data).map_or_else(|error| error.kind() == ErrorKind::NotFound, |mut all| all.next().is_none()) {
            let rescued = data.with_extension(RESCUED);
            if rescued.exists() { rename(&rescued, data).map_err(failure) } else { create(data) }?;
        }
        check(data)?;
        let [first, second] = LOGS.map(|name| Log::open(&data.join(name)));
        Ok(FileDisk { logs: [first?, second?], chosen: 0, blobs: Blobs::open(&data.join(BLOBS))? })
    }

    /// Cuts off the holes at the end of the file, which a copy would fill.
    pub fn compact(&mut self) -> Result<(), DiskError> {
        self.blobs.compact()
    }
}

/// The folder appears whole or not at all, so a file that is missing from it later was lost.
fn create(data: &Path) -> Result<(), DiskError> {
    let draft = data.with_extension("new");
    let _ = fs::remove_dir_all(&draft);
    fs::create_dir(&draft).map_err(failure)?;
    Blobs::create(&draft.join(BLOBS))?;
    let finish = || {
        LOGS.iter().try_for_each(|name| File::create(draft.join(name))?.sync_all())?;
        let mut format = File::create(draft.join(FORMAT_FILE))?;
        format.write_all(format_line(FORMAT).as_bytes())?;
        format.sync_all()?;
        File::open(&draft)?.sync_all()?;
        rename(&draft, data)
    };
    finish().map_err(failure)
}

/// With a checksum, so that flipped bits do not pass for another version.
fn format_line(number: u32) -> String {
    format!("{number} {:08x}\n", crc32fast::hash(&number.to_le_bytes()))
}

fn check(data: &Path) -> Result<(), DiskError> {
    let damaged = |file| DiskError::Damaged(format!("the file `{file}`"));
    let format = fs::read(data.join(FORMAT_FILE)).map_err(|error| match error.kind() {
        ErrorKind::NotFound => damaged(FORMAT_FILE),
        _ => failure(error),
    })?;
    let format = String::from_utf8_lossy(&format);
    let number = format.split_once(' ').and_then(|(number, _)| number.parse().ok());
    // Format 1 had the number twice instead.
    match number.filter(|&number| format == format_line(number) || format == format!("{number} {number}\n")) {
        Some(FORMAT) => {}
        Some(found) => return Err(DiskError::Format { found, expected: FORMAT }),
        _ => return Err(damaged(FORMAT_FILE)),
    }
    LOGS.into_iter().chain([BLOBS]).find(|file| !data.join(file).exists()).map_or(Ok(()), |file| Err(damaged(file)))
}

/// Readies the disk that takes a damaged one's place, and says how many edits it could carry over.
pub fn rescue(data: &Path, config: &Config) -> Result<usize, DiskError> {
    let rescued = data.with_extension(RESCUED);
    let _ = fs::remove_dir_all(&rescued);
    driftline_protocol::rescue(Box::new(ScratchDisk::open_damaged(data)?), Box::new(FileDisk::open(&rescued)?), config)
}

/// Moves a damaged disk out of the way, and says where to. It may hold the only copy of an edit, so it is never deleted.
pub fn set_aside(data: &Path, unix_seconds: u64) -> io::Result<PathBuf> {
    let mut names = (unix_seconds..).map(|number| data.with_extension(format!("damaged-{number}")));
    let aside = names.find(|name| !name.exists()).expect("there are always more numbers");
    rename(data, &aside)?;
    Ok(aside)
}

/// Whether there is enough space again for a peer to be worth starting.
pub fn has_room(data: &Path) -> bool {
    let path = data.with_extension("probe");
    let written = File::create(&path).and_then(|mut file| file.write_all(&vec![1; 1 << 20]).and(file.sync_data()));
    let _ = fs::remove_file(path);
    written.is_ok()
}

/// Whether all that can be read there is durable, or can be made so. A process that was killed may have left writes that are not.
pub fn can_sync(data: &Path) -> bool {
    LOGS.into_iter().all(|name| Log::open(&data.join(name)).and_then(|mut log| log.sync()).is_ok())
        && File::open(data.join(BLOBS)).and_then(|file| file.sync_data()).is_ok()
}

/// If it has to be made, that is durable.
fn open_or_create(path: &Path) -> io::Result<File> {
    match File::options().read(true).write(true).open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let file = File::options().read(true).write(true).create_new(true).open(path)?;
            File::open(path.parent().unwrap_or(path))?.sync_all()?;
            Ok(file)
        }
        opened => opened,
    }
}

/// Renames, durably.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    File::open(to.parent().unwrap_or(to))?.sync_all()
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

    fn read_log(&mut self) -> Result<Vec<u8>, DiskError> {
        Ok(self.logs[self.chosen].read())
    }

    fn append_log(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        self.logs[self.chosen].append(bytes)
    }

    fn sync_log(&mut self) -> Result<(), DiskError> {
        let log = &mut self.logs[self.chosen];
        if !self.blobs.is_writing() {
            // There is no write to wait for, and one that failed should show now.
            self.blobs.sync().inspect_err(|_| log.take_back())?;
        }
        log.sync()
    }

    fn read_log_copy(&mut self) -> Result<Vec<u8>, DiskError> {
        Ok(self.logs[self.chosen].read_copy())
    }

    fn append_log_copy(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        self.logs[self.chosen].append_copy(bytes)
    }

    fn sync_log_copy(&mut self) -> Result<(), DiskError> {
        self.logs[self.chosen].sync_copy()
    }

    fn truncate_log(&mut self, len: u64) -> Result<(), DiskError> {
        self.logs[self.chosen].truncate(len)
    }

    fn read_blob(&mut self, key: u64) -> Result<Option<Blob>, DiskError> {
        self.blobs.read(key)
    }

    fn blob_keys(&mut self) -> Result<Vec<u64>, DiskError> {
        Ok(self.blobs.keys())
    }

    fn write_blobs(&mut self, blobs: Vec<(u64, Option<Blob>)>) -> Result<(), DiskError> {
        self.blobs.begin_write(blobs)
    }

    fn is_writing_blobs(&self) -> bool {
        self.blobs.is_writing()
    }

    fn sync_blobs(&mut self) -> Result<(), DiskError> {
        self.blobs.sync()
    }

    fn used_bytes(&self) -> u64 {
        self.logs.iter().map(Log::used_bytes).sum::<u64>() + self.blobs.used_bytes()
    }
}

#[cfg(test)]
mod tests;
