//! Tells the data that this peer last ran on from a copy of it, and from any other data.
//!
//! No tool can give a copy the time at which the original was made, or at which its inode last changed. A file beside
//! the data keeps those times with a random number, the storage id, which is drawn again whenever they differ: when the
//! data is swapped, when it is swapped back, and when the whole folder is copied. Only a snapshot that is rolled back
//! beneath the file system leaves it as it was.
//!
//! `chmod` and `chown` change an inode too. So a clean stop also notes when each file was made and last written, and
//! data that is found like that is the same, whatever has happened to its inodes.

use super::{Folder, PRIVATE};
use crate::{disk, random};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::fs::{self, File, Metadata};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::time::SystemTime;

const STORAGE_ID: &str = "birthmark";

#[derive(Serialize, Deserialize)]
struct Note {
    #[serde(rename = "birthmark")]
    storage_id: u64,
    /// Of the note's own file, which is made anew each time, so that an old note cannot be put back.
    born: u128,
    /// A copy that replaces only the files that differ shows in the first, and one that overwrites them in the second.
    blobs_born: u128,
    format_changed: (i64, i64),
    /// Only between a clean stop and the next start.
    at_rest: Option<Vec<Stamp>>,
}

/// When a file was made and last written, and its length.
type Stamp = (SystemTime, SystemTime, u64);

impl Folder {
    /// The data must exist.
    pub fn storage_id(&self) -> Result<u64> {
        let now = self.observe(u64::from_le_bytes(random()))?;
        match self.note() {
            Some(it) if (it.blobs_born, it.format_changed) == (now.blobs_born, now.format_changed) => Ok(it.storage_id),
            _ => self.write_note(now),
        }
    }

    /// Call it once the data is closed.
    pub fn note_clean_stop(&self) -> Result<()> {
        let Some(note) = self.note() else { return Ok(()) };
        if self.observe(note.storage_id)?.blobs_born == note.blobs_born {
            self.write_note(Note { at_rest: self.stamps(), ..note })?;
        }
        Ok(())
    }

    /// Call it before the data is opened.
    pub fn note_start(&self) -> Result<()> {
        let Some(note) = self.note().filter(|note| note.at_rest.is_some()) else { return Ok(()) };
        let is_untouched = note.at_rest == self.stamps();
        self.write_note(if is_untouched { self.observe(note.storage_id)? } else { Note { at_rest: None, ..note } })?;
        Ok(())
    }

    fn observe(&self, storage_id: u64) -> Result<Note> {
        let [format, blobs] = [disk::FORMAT_FILE, disk::BLOBS].map(|file| self.data().join(file).metadata());
        let format_changed = format.map(|format| (format.ctime(), format.ctime_nsec()))?;
        Ok(Note { storage_id, born: 0, blobs_born: born(&blobs?), format_changed, at_rest: None })
    }

    /// None where the file system keeps no time of birth.
    fn stamps(&self) -> Option<Vec<Stamp>> {
        let stamp = |file: Metadata| Some((file.created().ok()?, file.modified().ok()?, file.len()));
        let files = fs::read_dir(self.data()).ok()?.map(|file| stamp(file.ok()?.metadata().ok()?));
        let mut stamps: Vec<Stamp> = files.collect::<Option<_>>()?;
        stamps.sort_unstable();
        Some(stamps)
    }

    fn note(&self) -> Option<Note> {
        let note: Note = serde_json::from_str(&self.read(STORAGE_ID).ok()?).ok()?;
        (note.born == born(&self.path.join(STORAGE_ID).metadata().ok()?)).then_some(note)
    }

    fn write_note(&self, note: Note) -> Result<u64> {
        let draft = self.path.join(STORAGE_ID).with_extension("new");
        let _unless_there_is_none = fs::remove_file(&draft);
        let mut file = File::options().write(true).create_new(true).mode(PRIVATE).open(&draft)?;
        let note = Note { born: born(&file.metadata()?), ..note };
        file.write_all(&serde_json::to_vec(&note)?)?;
        file.sync_all()?;
        disk::rename(&draft, &self.path.join(STORAGE_ID))?;
        Ok(note.storage_id)
    }
}

/// Where the file system keeps no time of birth, the inode's number stands in.
fn born(file: &Metadata) -> u128 {
    let birth = file.created().ok().and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
    birth.map_or(file.ino().into(), |time| time.as_nanos())
}
