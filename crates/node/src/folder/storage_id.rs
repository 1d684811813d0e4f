//! Tells the data that this peer last ran on from a copy of it, and from any other data.
//!
//! No tool can give a copy the time at which the original was made, or at which its inode last changed. A file beside
//! the data keeps those times with a random number, the storage id, which is drawn again whenever they differ: when the
//! data is swapped, when it is swapped back, and when the whole folder is copied. Only a snapshot that is rolled back
//! beneath the file system leaves it as it was.
//!
//! That note is kept twice, and made anew at each start and clean stop, and every minute in between. The one inside the
//! data so differs from that in a backup, and shows a restore that writes over the files in place. If one is damaged, the
//! other stands in. A third is made anew after every commit, for the sake of a snapshot from the last minute. If a tool
//! skips that too, the logs give it away: one that puts them back with their old times changes their inodes long after
//! they seem to have been written.
//!
//! `chmod` and `chown` change an inode too. So a clean stop also notes when each file was made and last written, and
//! data that is found like that is the same, whatever has happened to its inodes.

use super::spares::checksum;
use super::{Folder, PRIVATE};
use crate::{disk, random};
use anyhow::Result;
use driftline_protocol::store::DiskError;
use serde::{Deserialize, Serialize};
use std::fs::{self, File, Metadata};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

const NOTE: &str = "birthmark";
/// A write sets both of a file's times, but some file systems keep one of them only to within this.
const TIME_GRAIN: Duration = Duration::from_secs(2);

#[derive(Clone, Serialize, Deserialize)]
struct Note {
    #[serde(rename = "birthmark")]
    storage_id: u64,
    /// Of the note's own file, which is made anew each time, so that an old note cannot be put back.
    born: u128,
    /// A copy that replaces only the files that differ shows in the first, and one that overwrites them in the second.
    blobs_born: u128,
    /// None while `format` is damaged, since the peer itself then writes it again.
    format_changed: Option<(i64, i64)>,
    /// When the inodes of any logs changed, other than by a write. The peer never does that to a sound log.
    #[serde(default)]
    logs_touched: Vec<(i64, i64)>,
    /// Only between a clean stop and the next start.
    at_rest: Option<Vec<Stamp>>,
}

/// When a file was made and last written, and its length.
type Stamp = (SystemTime, SystemTime, u64);

impl Folder {
    /// The data must exist.
    pub fn storage_id(&self) -> Result<u64> {
        let now = self.observe(u64::from_le_bytes(random()))?;
        match self.note().filter(|it| now.logs_touched.iter().all(|time| it.logs_touched.contains(time))) {
            Some(it) if (it.blobs_born, it.format_changed) == (now.blobs_born, now.format_changed) => Ok(it.storage_id),
            Some(Note { storage_id, blobs_born, format_changed: None, .. }) if blobs_born == now.blobs_born => {
                self.write_note(Note { storage_id, ..now })
            }
            _ => self.write_note(now),
        }
    }

    /// Opens the data. A table that `open` rebuilds is a new file, but no copy: the store knows what it has lost.
    pub fn open_data<T, E>(&self, open: impl FnOnce(&Path) -> Result<T, E>) -> Result<T, E> {
        let blobs_born = || birth_of(&self.data().join(disk::BLOBS));
        let (before, opened) = (blobs_born(), open(&self.data()));
        if let (Some(before), Some(blobs_born), Some(note)) = (before, blobs_born(), self.note())
            && note.blobs_born != blobs_born
            && (note.blobs_born == before || self.was_rebuilt(note.blobs_born, before))
        {
            let _or_it_passes_for_a_copy = self.write_note(Note { blobs_born, ..note });
        }
        opened
    }

    /// Lets `write` replace the file `format`, which would otherwise make the data a copy, also if it is cut short.
    pub(crate) fn change_format(&self, write: impl FnOnce() -> Result<(), DiskError>) -> Result<(), DiskError> {
        if let Some(note) = self.note() {
            self.write_note(Note { format_changed: None, ..note }).map_err(disk::failure_in)?;
        }
        write()?;
        self.storage_id().map(drop).map_err(disk::failure_in)
    }

    /// Whether a start that was cut short has rebuilt the one table as the other. A rebuilding makes the new table, and
    /// only then the folder in which it keeps the old. A table that is put back later is younger than that folder.
    fn was_rebuilt(&self, old_born: u128, new_born: u128) -> bool {
        disk::set_aside_beside(&self.data()).last().is_some_and(|kept| {
            birth_of(&kept.join(disk::BLOBS)) == Some(old_born)
                && kept
                    .metadata()
                    .is_ok_and(|kept| kept.created().is_ok() && (old_born..=born(&kept)).contains(&new_born))
        })
    }

    /// Call it now and then while the data is open, so that no older snapshot has the same note.
    pub(crate) fn renew_note(&self) -> Result<()> {
        self.note().map_or(Ok(()), |note| self.write_note(note).map(drop))
    }

    /// Call it after each commit, before anyone hears of that. A journalling file system syncs the new name
    /// with the file. On another, a power cut may leave the old note, which makes no copy of sound data.
    pub(crate) fn note_commit(&self) -> Result<()> {
        let ([.., latest], Some(note)) = (self.notes(), self.note()) else { return Ok(()) };
        let file = write_draft(&latest, note)?;
        fs::rename(draft_of(&latest), &latest)?;
        Ok(file.sync_all()?)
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
        let Some(note) = self.note() else { return Ok(()) };
        let was_at_rest = note.at_rest.is_some();
        let is_untouched = was_at_rest && note.at_rest == self.stamps();
        let mut note = if is_untouched { self.observe(note.storage_id)? } else { Note { at_rest: None, ..note } };
        note.format_changed.take_if(|_| disk::is_format_sound(&self.data()).is_ok_and(|is_sound| !is_sound));
        // After a crash the old note will do, so a full disk need not keep the peer from starting.
        self.write_note(note).map(drop).or_else(|error| if was_at_rest { Err(error) } else { Ok(()) })
    }

    fn observe(&self, storage_id: u64) -> Result<Note> {
        let [format, blobs] = [disk::FORMAT_FILE, disk::BLOBS].map(|file| self.data().join(file).metadata());
        let format_changed = format.map(|format| Some((format.ctime(), format.ctime_nsec())))?;
        let logs = disk::log_files(&self.data()).into_iter().flat_map(|log| log.metadata());
        let logs_touched = logs.filter(is_touched).map(|log| (log.ctime(), log.ctime_nsec())).collect();
        Ok(Note { storage_id, born: 0, blobs_born: born(&blobs?), format_changed, logs_touched, at_rest: None })
    }

    /// None where the file system keeps no time of birth.
    fn stamps(&self) -> Option<Vec<Stamp>> {
        let stamp = |file: Metadata| Some((file.created().ok()?, file.modified().ok()?, file.len()));
        let files = fs::read_dir(self.data()).ok()?.flatten();
        let files = files.filter(|file| file.path().file_stem() != Some(NOTE.as_ref()));
        let files = files.map(|file| stamp(file.metadata().ok()?));
        let mut stamps: Vec<Stamp> = files.collect::<Option<_>>()?;
        stamps.sort_unstable();
        Some(stamps)
    }

    /// In the order in which they are written.
    fn notes(&self) -> [PathBuf; 3] {
        [self.data().join(NOTE), self.path.join(NOTE), self.data().join(NOTE).with_extension("latest")]
    }

    /// None if any is missing or is a copy, if they are of different data, or if all are damaged.
    fn note(&self) -> Option<Note> {
        let mut newest: Option<Note> = None;
        for path in self.notes() {
            let file = path.metadata().ok()?;
            let Some(note) = read(&path) else { continue };
            if note.born != born(&file) || note.storage_id != newest.get_or_insert(note.clone()).storage_id {
                return None;
            }
        }
        newest
    }

    fn write_note(&self, note: Note) -> Result<u64> {
        self.notes().iter().try_for_each(|path| write(path, note.clone()))?;
        Ok(note.storage_id)
    }
}

/// None if it is damaged.
fn read(path: &Path) -> Option<Note> {
    let line = fs::read_to_string(path).ok()?;
    let (_, json) = line.split_once(' ').filter(|(sum, json)| *sum == checksum(json))?;
    serde_json::from_str(json).ok()
}

fn write(path: &Path, note: Note) -> Result<()> {
    write_draft(path, note)?.sync_all()?;
    Ok(disk::rename(&draft_of(path), path)?)
}

fn draft_of(path: &Path) -> PathBuf {
    path.with_extension("new")
}

fn write_draft(path: &Path, note: Note) -> Result<File> {
    let draft = draft_of(path);
    let _unless_there_is_none = fs::remove_file(&draft);
    let mut file = File::options().write(true).create_new(true).mode(PRIVATE).open(&draft)?;
    // `rsync` skips a file of the same length that was written in the same second.
    let padding = " ".repeat(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().subsec_millis() as usize);
    let json = serde_json::to_string(&Note { born: born(&file.metadata()?), ..note })? + &padding;
    file.write_all(format!("{} {json}", checksum(&json)).as_bytes())?;
    Ok(file)
}

/// Whether the last change to its inode was no write. The clock may have been set back in between.
fn is_touched(file: &Metadata) -> bool {
    let nanos = |seconds: i64, nanos: i64| i128::from(seconds) * 1_000_000_000 + i128::from(nanos);
    nanos(file.ctime(), file.ctime_nsec()).abs_diff(nanos(file.mtime(), file.mtime_nsec())) > TIME_GRAIN.as_nanos()
}

fn birth_of(path: &Path) -> Option<u128> {
    path.metadata().ok().map(|file| born(&file))
}

/// Where the file system keeps no time of birth, the inode's number stands in.
fn born(file: &Metadata) -> u128 {
    let birth = file.created().ok().and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
    birth.map_or(file.ino().into(), |time| time.as_nanos())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::FileDisk;
    use crate::folder::Settings;

    fn new_folder() -> (tempfile::TempDir, Folder) {
        let home = tempfile::tempdir().unwrap();
        let folder = Folder::new(&home.path().join("peer"));
        folder.create(&Settings::new("ada", "base")).unwrap();
        (home, folder)
    }

    /// Starts as a node does, and stops again.
    fn run(folder: &Folder, stops_cleanly: bool) -> u64 {
        // File times are only as fine as the kernel's tick.
        std::thread::sleep(std::time::Duration::from_millis(20));
        folder.note_start().unwrap();
        let id = folder.open_data(FileDisk::open).map(|_disk| folder.storage_id()).unwrap().unwrap();
        if stops_cleanly {
            folder.note_clean_stop().unwrap();
        }
        id
    }

    #[test]
    fn data_that_is_put_back_in_place_is_a_copy() {
        for stops_cleanly in [true, false] {
            let (_home, folder) = new_folder();
            let id = run(&folder, stops_cleanly);
            let paths = fs::read_dir(folder.data()).unwrap().map(|file| file.unwrap().path());
            let backup = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
            assert_eq!(run(&folder, stops_cleanly), id);
            for (bytes, path) in backup.iter().filter(|(bytes, path)| fs::read(path).unwrap() != *bytes) {
                fs::write(path, bytes).unwrap();
            }
            assert_ne!(run(&folder, stops_cleanly), id);
        }
    }

    #[test]
    fn a_log_that_is_given_an_old_time_makes_a_copy_once_unless_it_was_so_at_a_clean_stop() {
        let (_home, folder) = new_folder();
        let id = run(&folder, false);
        let log = File::open(folder.data().join("other-log")).unwrap();
        log.set_modified(SystemTime::now() - 2 * TIME_GRAIN).unwrap();
        let new_id = run(&folder, false);
        assert_ne!(new_id, id);
        assert_eq!(run(&folder, true), new_id);
        log.set_permissions(log.metadata().unwrap().permissions()).unwrap();
        for _crash in 0..2 {
            assert_eq!(run(&folder, false), new_id);
        }
    }

    #[test]
    fn a_renewed_note_makes_no_copy_but_the_one_before_it_does() {
        for is_put_back in [false, true] {
            let (_home, folder) = new_folder();
            let (id, [note, ..]) = (run(&folder, false), folder.notes());
            let snapshot = fs::read(&note).unwrap();
            std::thread::sleep(Duration::from_millis(20));
            folder.renew_note().unwrap();
            if is_put_back {
                fs::write(note, snapshot).unwrap();
            }
            assert_eq!(run(&folder, false) == id, !is_put_back);
        }
    }

    #[test]
    fn the_notes_of_one_second_differ_in_length() {
        let (_home, folder) = new_folder();
        run(&folder, false);
        let [first, second, third] = [(); 3].map(|()| {
            std::thread::sleep(Duration::from_millis(20));
            folder.note_commit().unwrap();
            folder.notes()[2].metadata().map(|file| (file.mtime(), file.len())).unwrap()
        });
        assert!(first != second && second != third);
    }

    #[test]
    fn a_recent_snapshot_that_is_put_back_without_its_times_is_a_copy_even_after_a_power_cut() {
        for (has_lost_power, is_put_back) in [(false, false), (true, false), (false, true), (true, true)] {
            let (_home, folder) = new_folder();
            let (id, [.., latest]) = (run(&folder, false), folder.notes());
            let paths = fs::read_dir(folder.data()).unwrap().map(|file| file.unwrap().path());
            let snapshot = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
            std::thread::sleep(Duration::from_millis(20));
            fs::write(folder.data().join("log"), "A later commit.").unwrap();
            folder.note_commit().unwrap();
            if has_lost_power {
                fs::write(latest, "").unwrap();
            }
            for (bytes, path) in snapshot.iter().filter(|(old, path)| is_put_back && fs::read(path).unwrap() != *old) {
                fs::write(path, bytes).unwrap();
            }
            assert_eq!(run(&folder, false) == id, !is_put_back);
        }
    }

    #[test]
    fn a_table_that_is_rebuilt_is_no_copy_unless_it_was_one_before() {
        for (stops_cleanly, is_swapped) in [(true, false), (false, false), (true, true), (false, true)] {
            let (_home, folder) = new_folder();
            let (id, blobs) = (run(&folder, stops_cleanly), folder.data().join(disk::BLOBS));
            std::thread::sleep(std::time::Duration::from_millis(20));
            let file = if is_swapped { folder.data().join("other") } else { blobs.clone() };
            fs::write(&file, [7; 8192]).unwrap();
            fs::rename(&file, &blobs).unwrap();
            fs::remove_file(blobs.with_extension("parity")).unwrap();
            let damaged = born(&blobs.metadata().unwrap());
            assert_eq!(run(&folder, stops_cleanly) == id, !is_swapped);
            assert_ne!(born(&blobs.metadata().unwrap()), damaged);
        }
    }

    #[test]
    fn a_stop_just_after_a_rebuilding_makes_no_copy_unless_the_table_is_then_swapped() {
        for is_swapped in [false, true] {
            let (_home, folder) = new_folder();
            let (id, blobs) = (run(&folder, false), folder.data().join(disk::BLOBS));
            std::thread::sleep(std::time::Duration::from_millis(20));
            fs::write(&blobs, [7; 8192]).unwrap();
            fs::remove_file(blobs.with_extension("parity")).unwrap();
            folder.note_start().unwrap();
            drop(FileDisk::open(&folder.data()).unwrap());
            if is_swapped {
                std::thread::sleep(std::time::Duration::from_millis(20));
                fs::copy(&blobs, blobs.with_extension("copy")).unwrap();
                fs::rename(blobs.with_extension("copy"), &blobs).unwrap();
            }
            assert_eq!(run(&folder, false) == id, !is_swapped);
        }
    }

    #[test]
    fn a_damaged_birthmark_or_format_makes_no_copy_but_a_deleted_birthmark_does() {
        for stops_cleanly in [true, false] {
            let (_home, folder) = new_folder();
            let id = run(&folder, stops_cleanly);
            for name in ["birthmark", "data/birthmark", "data/birthmark.latest", "data/format"] {
                fs::write(folder.path.join(name), [0; 100]).unwrap();
                assert_eq!(run(&folder, stops_cleanly), id, "{name}");
            }
            fs::remove_file(folder.path.join(NOTE)).unwrap();
            assert_ne!(run(&folder, stops_cleanly), id);
        }
    }
}
