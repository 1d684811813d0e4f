//! The file that says how the others are laid out. What the protocol writes in them has a version of its own.

use super::{failure, rename};
use driftline_protocol::store::{self, DiskError};
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

pub const FORMAT_FILE: &str = "format";
/// That of the first release.
const OLDEST_FORMAT: u32 = 7;
/// It rises with the store's, so that this file alone tells a build to leave a newer one's folder untouched.
pub const FORMAT: u32 = of_folder(store::FORMAT);

/// The format of a folder whose store has this one.
pub const fn of_folder(store_format: u32) -> u32 {
    store_format - store::OLDEST_FORMAT + OLDEST_FORMAT
}

/// The format of the store in a folder that has this one.
pub fn of_store(folder_format: u32) -> u32 {
    folder_format - OLDEST_FORMAT + store::OLDEST_FORMAT
}

pub fn write(data: &Path, format: u32) -> Result<(), DiskError> {
    let (path, draft) = (data.join(FORMAT_FILE), data.join(FORMAT_FILE).with_extension("new"));
    let write = || {
        let mut file = File::create(&draft)?;
        file.write_all(line(format).as_bytes())?;
        file.sync_all()?;
        rename(&draft, &path)
    };
    write().map_err(failure)
}

pub fn is_sound(data: &Path) -> Result<bool, DiskError> {
    read(data).map(|format| format.is_some())
}

/// An error if it names a format that this build cannot read. None if it is damaged: the store's head then decides.
pub fn read(data: &Path) -> Result<Option<u32>, DiskError> {
    let found = fs::read_to_string(data.join(FORMAT_FILE)).unwrap_or_default();
    let number = found.split_once(' ').and_then(|(number, _)| number.parse().ok());
    // Format 1 had the number twice instead.
    match number.filter(|&number| found == line(number) || found == format!("{number} {number}\n")) {
        Some(found) if !(OLDEST_FORMAT..=FORMAT).contains(&found) => Err(DiskError::Format { found, expected: FORMAT }),
        number => Ok(number),
    }
}

/// With a checksum, so that flipped bits do not pass for another version.
fn line(number: u32) -> String {
    format!("{number} {:08x}\n", crc32fast::hash(&number.to_le_bytes()))
}
