//! The file that says how the others are laid out. What the protocol writes in them has a version of its own.

use super::{failure, rename};
use driftline_protocol::store::DiskError;
use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

pub const FORMAT_FILE: &str = "format";
const FORMAT: u32 = 7;

pub fn write(data: &Path) -> Result<(), DiskError> {
    let (path, draft) = (data.join(FORMAT_FILE), data.join(FORMAT_FILE).with_extension("new"));
    let write = || {
        let mut file = File::create(&draft)?;
        file.write_all(line(FORMAT).as_bytes())?;
        file.sync_all()?;
        rename(&draft, &path)
    };
    write().map_err(failure)
}

/// An error if it names another format. If it is damaged, the version in the store's head is left to decide.
pub fn is_sound(data: &Path) -> Result<bool, DiskError> {
    let found = fs::read_to_string(data.join(FORMAT_FILE)).unwrap_or_default();
    let number = found.split_once(' ').and_then(|(number, _)| number.parse().ok());
    // Format 1 had the number twice instead.
    match number.filter(|&number| found == line(number) || found == format!("{number} {number}\n")) {
        Some(found) if found != FORMAT => Err(DiskError::Format { found, expected: FORMAT }),
        number => Ok(number.is_some()),
    }
}

/// With a checksum, so that flipped bits do not pass for another version.
fn line(number: u32) -> String {
    format!("{number} {:08x}\n", crc32fast::hash(&number.to_le_bytes()))
}
