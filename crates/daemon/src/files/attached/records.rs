//! Which attachment each file of a folder was, when it was last exported or imported. They lie among the bases.

use crate::files::bases::{BASES, key};
use crate::files::names::{composed, document_of};
use crate::files::stamp::PAUSE;
use crate::platform::creating;
use cap_std::fs::{Dir, OpenOptions};
use serde::{Deserialize, Serialize};
use std::fs::TryLockError;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

pub const FOLDER: &str = "attached";
const KIND: &str = "json";

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub file: PathBuf,
    fleet: String,
    /// The attachment's path in the fleet.
    pub name: String,
    /// A file with one of these has no change of its user's. There are two while it is being replaced.
    pub hashes: Vec<String>,
    /// Whether `export` has written the file for this attachment. Records of 0.10.0 do not say.
    is_exported: Option<bool>,
}

impl Record {
    /// Without a record of it, a file that is called what its attachment is counts as exported.
    pub fn is_from_an_export(&self) -> bool {
        self.is_exported.unwrap_or_else(|| document_of(&self.file).is_some_and(|it| composed(&it) == self.name))
    }
}

/// For a salvage, which knows no fleet: the file is to be imported as an attachment, whatever its ending.
pub fn mark_as_attachment(root: &Dir, file: &Path) -> io::Result<()> {
    let folder = Path::new(BASES).join(FOLDER);
    root.create_dir_all(&folder)?;
    root.open_with(folder.join(key(file, KIND)), OpenOptions::new().create(true).write(true)).map(drop)
}

pub struct Records {
    /// With its lock.
    dir: Option<(Dir, std::fs::File)>,
    fleet: String,
}

impl Records {
    /// In a folder that cannot be written, there are none.
    pub async fn take_turn(root: &Dir, is_wanted: bool, fleet: String) -> io::Result<Records> {
        let open = || {
            let bases = root.open_dir(BASES)?;
            bases.create_dir_all(FOLDER)?;
            let dir = bases.open_dir(FOLDER)?;
            let lock = dir.open_with("lock", OpenOptions::new().create(true).write(true))?.into_std();
            io::Result::Ok((dir, lock))
        };
        let dir = is_wanted.then(open).and_then(Result::ok);
        while let Some(Err(error)) = dir.as_ref().map(|(_, lock)| lock.try_lock()) {
            match error {
                TryLockError::WouldBlock => tokio::time::sleep(PAUSE).await,
                TryLockError::Error(error) => return Err(error),
            }
        }
        Ok(Records { dir, fleet })
    }

    /// Of any fleet.
    pub fn exists(root: &Dir, file: &Path) -> bool {
        root.exists(Path::new(BASES).join(FOLDER).join(key(file, KIND)))
    }

    pub fn get(&self, file: &Path) -> Option<Record> {
        self.read(key(file, KIND).as_ref())
    }

    pub fn all(&self) -> Vec<Record> {
        let entries = self.dir.iter().flat_map(|(dir, _)| dir.entries()).flatten().flatten();
        entries.filter_map(|entry| self.read(entry.file_name().as_ref())).collect()
    }

    fn read(&self, entry: &Path) -> Option<Record> {
        let record: Record = serde_json::from_slice(&self.dir.as_ref()?.0.read(entry).ok()?).ok()?;
        (record.fleet == self.fleet).then_some(record)
    }

    pub fn set(&self, file: &Path, name: &str, hashes: &[&str]) -> io::Result<()> {
        match self.get(file).filter(|it| it.name == name) {
            Some(old) if old.hashes == hashes => Ok(()),
            old => self.write(file, name, hashes, old.is_some_and(|it| it.is_from_an_export())),
        }
    }

    pub fn write(&self, file: &Path, name: &str, hashes: &[&str], is_exported: bool) -> io::Result<()> {
        let Some((dir, _)) = &self.dir else { return Ok(()) };
        let hashes = hashes.iter().map(ToString::to_string).collect();
        let record = Record {
            file: file.into(),
            fleet: self.fleet.clone(),
            name: name.into(),
            hashes,
            is_exported: Some(is_exported),
        };
        let _or_it_is_not_there = dir.remove_file("draft");
        dir.open_with("draft", &creating(false))?.write_all(&serde_json::to_vec(&record)?)?;
        dir.rename("draft", dir, key(file, KIND))
    }

    pub fn forget(&self, file: &Path) -> io::Result<()> {
        self.dir.as_ref().map_or(Ok(()), |(dir, _)| dir.remove_file(key(file, KIND)))
    }
}
