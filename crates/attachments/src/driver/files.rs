//! The store's disk, as a folder of real files.

use crate::Blob;
use crate::catalog::Entry;
use crate::store::{Disk, Note};
use driftline_node::platform;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Attachments leave this much of the volume free. Text is refused only below a quarter of it.
const KEPT_FOR_TEXT_BYTES: u64 = 64 << 20;

/// The folder is made when the first file is.
#[derive(Clone)]
pub struct Files(Arc<Path>);

impl Files {
    /// Those of the peer that lives in this folder.
    pub fn of(folder: &driftline_node::Folder) -> Files {
        Files(folder.attachments().into())
    }

    /// Reads every blob that should be whole, and changes nothing. It is for a peer that is stopped.
    pub fn damaged(&self) -> io::Result<Vec<PathBuf>> {
        let hash_of =
            |name| Some(blake3::Hasher::new().update_reader(File::open(self.path(name)).ok()?).ok()?.finalize());
        let names = self.list()?;
        let damaged =
            names.iter().filter(|name| Blob::parse(name).is_some_and(|blob| hash_of(name) != Some(blob.hash())));
        Ok(damaged.map(|name| self.path(name)).collect())
    }

    /// The files that were added here or are carried for a shipmate, and that are gone or have been found damaged. Each has its first path, or else its blob's.
    pub fn missing(&self) -> io::Result<BTreeSet<String>> {
        let names = BTreeSet::from_iter(self.list()?);
        let lacking = |name: &String| {
            let (blob, ending) = name.split_once('.')?;
            Note::parse(ending)?.is_a_charge().then_some(()).filter(|()| !names.contains(blob))?;
            let entry = fs::read_to_string(self.path(name)).ok().and_then(|line| Entry::parse(&line));
            Some(entry.map_or_else(|| self.path(blob).display().to_string(), |it| it.path))
        };
        Ok(names.iter().filter_map(lacking).collect())
    }

    pub(super) fn path(&self, name: &str) -> PathBuf {
        self.0.join(name)
    }

    fn parent(&self) -> &Path {
        self.0.parent().expect("it was joined to one")
    }
}

fn or_if_missing<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(error) })
}

impl Disk for Files {
    type File = File;

    fn open(&self, name: &str, to_write: bool) -> io::Result<File> {
        let open = || File::options().read(true).write(to_write).create(to_write).truncate(false).open(self.path(name));
        match open() {
            Err(error) if to_write && error.kind() == ErrorKind::NotFound => {
                platform::ensure_private_folder(&self.0)?;
                open()
            }
            opened => opened,
        }
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        platform::sync_path(&self.path(name))
    }

    fn sync_names(&self) -> io::Result<()> {
        platform::sync_path(&self.0)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path(from), self.path(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        or_if_missing(fs::remove_file(self.path(name)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
        or_if_missing(fs::read_dir(&self.0).and_then(|entries| entries.map(name).collect()))
    }

    fn size(&self, name: &str) -> io::Result<u64> {
        Ok(fs::metadata(self.path(name))?.len())
    }

    fn has_room(&self, bytes: u64) -> bool {
        let free = platform::free_bytes(&self.0).or_else(|| platform::free_bytes(self.parent()));
        free.is_none_or(|free| free >= bytes + KEPT_FOR_TEXT_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Barrier;

    #[test]
    fn first_files_that_come_at_once_are_all_stored() {
        for _ in 0..50 {
            let (home, start) = (tempfile::tempdir().unwrap(), Barrier::new(8));
            let files = Files(home.path().join("attachments").into());
            std::thread::scope(|scope| {
                for name in 0..8 {
                    let (files, start) = (&files, &start);
                    scope.spawn(move || {
                        start.wait();
                        files.open(&name.to_string(), true).unwrap();
                    });
                }
            });
            assert_eq!(files.list().unwrap().len(), 8);
        }
    }
}
