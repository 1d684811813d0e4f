//! Whether format 7 would have taken a folder's data for the one that it last ran on.
//!
//! It kept three notes, the birthmarks, each with the storage id and with times that no tool can give to a copy.

use super::birthmarks as files;
use crate::disk::{self, format_7};
use serde::Deserialize;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

/// A write sets both of a file's times, but some file systems keep one of them only to within this.
const TIME_GRAIN_NANOS: u128 = 2_000_000_000;

#[derive(Deserialize)]
struct Note {
    #[serde(rename = "birthmark")]
    storage_id: u64,
    /// Of the note's own file.
    born: u128,
    blobs_born: u128,
    /// When the inode of the file `format` last changed. None if that file was damaged.
    format_changed: Option<(i64, i64)>,
    /// When the inodes of any logs had changed, other than by a write.
    #[serde(default)]
    logs_touched: Vec<(i64, i64)>,
    /// After a clean stop: when each file was made and last written, and its length.
    at_rest: Option<Vec<(SystemTime, SystemTime, u64)>>,
}

/// None if the data is a copy.
pub fn storage_id(data: &Path) -> Option<u64> {
    let mut notes = Vec::new();
    for path in files(data) {
        let file = path.metadata().ok()?;
        notes.extend(read(&path).map(|note| (note, born(&file))));
    }
    let (newest, _) = notes.first()?;
    let are_originals = notes.iter().all(|(note, born)| note.born == *born && note.storage_id == newest.storage_id);
    let is_as_it_ran = || has_its_table(data, newest) && has_its_inode_times(data, newest);
    (are_originals && (is_as_it_stopped(data, newest) || is_as_it_ran())).then_some(newest.storage_id)
}

/// None if it is damaged.
fn read(path: &Path) -> Option<Note> {
    let line = fs::read_to_string(path).ok()?;
    let (sum, json) = line.split_once(' ')?;
    serde_json::from_str(json).ok().filter(|_| sum == format!("{:08x}", crc32fast::hash(json.as_bytes())))
}

/// This outlasts `chmod` and `chown`.
fn is_as_it_stopped(data: &Path, note: &Note) -> bool {
    let stamp = |file: Metadata| Some((file.created().ok()?, file.modified().ok()?, file.len()));
    let files = fs::read_dir(data).into_iter().flatten().flatten();
    let stamps = Vec::from_iter(files.filter_map(|file| stamp(file.metadata().ok()?)));
    note.at_rest.as_ref().is_some_and(|at_rest| at_rest.iter().all(|stamp| stamps.contains(stamp)))
}

/// A start may have rebuilt it since. That makes the new table, and only then the folder in which it keeps the old.
fn has_its_table(data: &Path, note: &Note) -> bool {
    let birth_of = |path: &Path| path.metadata().ok().map(|file| born(&file));
    let (noted, table) = (Some(note.blobs_born), birth_of(&data.join(disk::BLOBS)));
    let has_the_old = |kept: &PathBuf| {
        let has_a_birth = kept.metadata().is_ok_and(|kept| kept.created().is_ok());
        has_a_birth && birth_of(&kept.join(disk::BLOBS)) == noted && (noted..=birth_of(kept)).contains(&table)
    };
    table == noted || disk::set_aside_beside(data).iter().any(has_the_old)
}

fn has_its_inode_times(data: &Path, note: &Note) -> bool {
    let changed = |file: &Metadata| (file.ctime(), file.ctime_nsec());
    let nanos = |(seconds, nanos): (i64, i64)| i128::from(seconds) * 1_000_000_000 + i128::from(nanos);
    let is_known = |log: Metadata| {
        nanos(changed(&log)).abs_diff(nanos((log.mtime(), log.mtime_nsec()))) <= TIME_GRAIN_NANOS
            || note.logs_touched.contains(&changed(&log))
    };
    let format = data.join(disk::FORMAT_FILE).metadata().ok().filter(|_| disk::is_format_sound(data) == Ok(true));
    format.zip(note.format_changed).is_none_or(|(format, noted)| changed(&format) == noted)
        && format_7::files(data).iter().flat_map(|log| log.metadata()).all(is_known)
}

/// Where the file system keeps no time of birth, the inode's number stood in.
fn born(file: &Metadata) -> u128 {
    let birth = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    birth.map_or(file.ino().into(), |time| time.as_nanos())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{BadPages, FileDisk};
    use crate::folder::Folder;

    /// An empty folder of format 7, as a crash left it.
    fn crashed(home: &Path) -> Folder {
        let (folder, data) = (Folder::new(home), home.join("data"));
        drop(FileDisk::open(&data).unwrap());
        disk::log_files(&data).iter().for_each(|log| fs::remove_file(log).unwrap());
        format_7::files(&data).iter().for_each(|log| fs::write(log, "").unwrap());
        disk::write_format(&data, 7).unwrap();
        let [table, format] = [disk::BLOBS, disk::FORMAT_FILE].map(|name| data.join(name).metadata().unwrap());
        for path in files(&data) {
            let own = fs::File::create(&path).unwrap().metadata().unwrap();
            let (own, table, changed) = (born(&own), born(&table), [format.ctime(), format.ctime_nsec()]);
            let json = format!(r#"{{"birthmark":77,"born":{own},"blobs_born":{table},"format_changed":{changed:?}}}"#);
            fs::write(path, format!("{:08x} {json}", crc32fast::hash(json.as_bytes()))).unwrap();
        }
        folder
    }

    fn start(folder: &Folder) -> u64 {
        crate::upgrade::around(folder, &BadPages::default(), || FileDisk::open(&folder.data())).unwrap().storage_id()
    }

    #[test]
    fn a_converted_disk_is_no_copy_even_if_a_first_try_was_cut_short() {
        let home = tempfile::tempdir().unwrap();
        let folder = crashed(home.path());
        let cut_short = || FileDisk::open(&folder.data()).and(Err::<(), _>(driftline_protocol::store::DiskError::Full));
        assert!(crate::upgrade::around(&folder, &BadPages::default(), cut_short).is_err());
        assert_eq!([start(&folder), start(&folder)], [77; 2]);
        assert!(!files(&folder.data()).iter().chain(&format_7::files(&folder.data())).any(|file| file.exists()));
    }

    #[test]
    fn a_copy_that_was_made_before_converting_is_still_one() {
        for name in ["birthmark", "data/birthmark", "data/birthmark.latest", "data/blobs.redb", "data/format"] {
            let home = tempfile::tempdir().unwrap();
            let (folder, file, copy) = (crashed(home.path()), home.path().join(name), home.path().join("copy"));
            // File times are only as fine as the kernel's tick.
            std::thread::sleep(std::time::Duration::from_millis(20));
            fs::copy(&file, &copy).and_then(|_| fs::rename(copy, file)).unwrap();
            let storage_id = start(&folder);
            assert_ne!(storage_id, 77, "{name}");
        }
    }
}
