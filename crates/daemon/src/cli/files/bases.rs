//! What a folder remembers about its files. It lies in a hidden folder inside, so that it moves and is copied with them.
//!
//! A file's **base** is the text that the file had when the document last had all its changes. A wrong base would make
//! `import` undo or repeat an edit, while a missing one only makes it refuse. So a base is forgotten before its file is
//! replaced, a damaged one counts as missing, and an edit is written down before it is sent.

use crate::http::documents::Edit;
use cap_std::fs::{Dir, OpenOptions};
use serde::{Deserialize, Serialize};
use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

pub const BASES: &str = ".driftline-bases";

#[derive(Serialize, Deserialize)]
pub struct Base {
    /// Another fleet's document of the same name never had this text.
    pub fleet: String,
    /// The key of the peer that had it.
    pub peer: String,
    pub text: String,
    /// The edit that brings the document this far, and when it was sent.
    pub edit: Option<(Edit, u64)>,
}

/// Only one command at a time has a folder's bases open.
pub struct Bases {
    dir: Dir,
    _lock: File,
}

impl Bases {
    /// Waits for any other command in the same folder to end.
    pub fn open(root: &Dir) -> io::Result<Bases> {
        root.create_dir_all(BASES)?;
        let dir = root.open_dir(BASES)?;
        let lock = dir.open_with("lock", OpenOptions::new().create(true).append(true))?.into_std();
        if let Err(TryLockError::WouldBlock) = lock.try_lock() {
            eprintln!("note: waiting for another import or export in this folder to end");
            lock.lock()?;
        }
        Ok(Bases { dir, _lock: lock })
    }

    pub fn get(&self, file: &Path) -> Option<Base> {
        self.read(&key(file, "base"))
    }

    /// The base that `file` will have if its edit turns out to be saved.
    pub fn proposed(&self, file: &Path) -> Option<Base> {
        self.read(&key(file, "next"))
    }

    pub fn propose(&self, file: &Path, base: &Base) -> io::Result<()> {
        let mut encoder = zstd::Encoder::new(self.dir.create(key(file, "next"))?, 0)?;
        encoder.include_checksum(true)?;
        encoder.write_all(&postcard::to_allocvec(base).map_err(io::Error::other)?)?;
        let written = encoder.finish()?;
        // Without an earlier base, a power cut can only leave none.
        if self.dir.exists(key(file, "base")) { written.sync_all().and_then(|()| self.sync()) } else { Ok(()) }
    }

    pub fn accept(&self, file: &Path) -> io::Result<()> {
        self.dir.rename(key(file, "next"), &self.dir, key(file, "base"))
    }

    pub fn withdraw(&self, file: &Path) -> io::Result<()> {
        self.remove(&key(file, "next"))
    }

    /// Whether `export` wrote this to `file`, or was about to replace it. It is known even if a stop left no base.
    pub fn was_exported(&self, file: &Path, text: &[u8]) -> bool {
        let hashes = self.dir.read(key(file, "exported")).unwrap_or_default();
        hashes.chunks(blake3::OUT_LEN).any(|hash| blake3::hash(text) == *hash)
    }

    /// Durably replaces `file` in `root` with `text`, or else leaves it as it was. It has no base afterwards.
    pub fn replace_file(&self, root: &Dir, file: &Path, text: &str) -> io::Result<()> {
        const DRAFT: &str = "draft";
        let folder = Path::new(".").join(file.parent().unwrap_or(file));
        let replace = || {
            self.remove(DRAFT)?;
            let mut draft = self.dir.create(DRAFT)?;
            if let Ok(old) = root.metadata(file) {
                draft.set_permissions(old.permissions())?;
            }
            draft.write_all(text.as_bytes())?;
            draft.sync_all()?;
            let mut hashes = self.dir.create(key(file, "exported"))?;
            for text in [&root.read(file).unwrap_or_default(), text.as_bytes()] {
                hashes.write_all(blake3::hash(text).as_bytes())?;
            }
            hashes.sync_all()?;
            self.remove(&key(file, "base"))?;
            self.withdraw(file)?;
            root.create_dir_all(&folder)?;
            self.dir.rename(DRAFT, root, file)?;
            root.open(&folder)?.sync_all()
        };
        replace().inspect_err(|_| drop(self.remove(DRAFT)))
    }

    fn read(&self, key: &str) -> Option<Base> {
        postcard::from_bytes(&zstd::decode_all(self.dir.open(key).ok()?).ok()?).ok()
    }

    fn remove(&self, key: &str) -> io::Result<()> {
        match self.dir.remove_file(key) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| self.sync()),
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.dir.open(".")?.sync_all()
    }
}

fn key(file: &Path, kind: &str) -> String {
    let parts: Vec<_> = file.iter().map(|part| part.as_encoded_bytes()).collect();
    format!("{}.{kind}", &blake3::hash(&parts.join(&b'/')).to_hex()[..32])
}
