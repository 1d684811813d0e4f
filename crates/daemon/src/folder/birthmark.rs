//! Tells the data that this peer last ran on from a copy of it, and from any other data.
//!
//! No tool can give a copy the time at which the original was made, or at which its inode last changed. A file beside
//! the data keeps those times, and is written again whenever they differ. Its own time is the birthmark, which therefore
//! changes when the data is swapped, when it is swapped back, and when the whole folder is copied. Only a snapshot that
//! is rolled back beneath the file system leaves it as it was.

use super::Folder;
use crate::disk;
use anyhow::Result;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

const BIRTHMARK: &str = "birthmark";

impl Folder {
    /// The data must exist.
    pub fn birthmark(&self) -> Result<u64> {
        let [constant, changing] = [disk::FORMAT_FILE, disk::BLOBS].map(|file| self.data().join(file));
        // A copy that overwrites files shows in the first, and one that replaces only those that differ, in the second.
        let data = format!("{} {}\n", last_changed(&constant)?, born(&changing)?);
        if self.read(BIRTHMARK).ok().as_ref() != Some(&data) {
            self.write(BIRTHMARK, &data)?;
        }
        let hash = blake3::hash((data + &last_changed(&self.path.join(BIRTHMARK))?).as_bytes());
        Ok(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")))
    }
}

fn last_changed(file: &Path) -> Result<String> {
    let metadata = file.metadata()?;
    Ok(format!("{}.{:09}", metadata.ctime(), metadata.ctime_nsec()))
}

/// Where the file system keeps no time of birth, the inode's number stands in.
fn born(file: &Path) -> Result<u128> {
    let metadata = file.metadata()?;
    let birth = metadata.created().ok().and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
    Ok(birth.map_or(metadata.ino().into(), |time| time.as_nanos()))
}
