//! What a folder remembers about its files. It lies in a hidden folder inside, so that it moves and is copied with them.
//!
//! A wrong [base](super::base) would make `import` undo or repeat an edit, while one that is known to be gone only makes
//! it refuse. So a new base is written down before its file is replaced, and an edit before it is sent.

use super::base::Base;
use super::names::composed;
use super::unseen::after_update;
use crate::platform::{creating, exchange, file_number, permission_bits, sync_folder};
use cap_std::fs::{Dir, File, OpenOptions};
use std::fs::TryLockError;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use unicode_normalization::UnicodeNormalization;

pub const BASES: &str = ".driftline-bases";
/// Of the entries that a file may have for long.
const KINDS: [&str; 3] = ["exported", "next", "base"];
/// The entry of a path whose file has been moved or removed.
const VACATED: &str = "vacated";
const DRAFT: &str = "draft";
const SALVAGE: &str = "salvage";

#[derive(Debug, PartialEq)]
pub enum Replaced {
    Yes,
    /// It was saved to meanwhile.
    No,
    /// It was saved to at the last moment, and that is now this file.
    AndKept(PathBuf),
}

/// Only one command at a time has a folder's bases open for writing.
pub struct Bases {
    root: Dir,
    dir: Dir,
    lock: Option<std::fs::File>,
}

impl Bases {
    /// Waits for any other command in the same folder to end.
    pub fn open(root: &Dir) -> io::Result<Bases> {
        root.create_dir_all(BASES)?;
        let bases = Bases::open_to_read(root)?;
        let lock = bases.dir.open_with("lock", OpenOptions::new().create(true).write(true))?.into_std();
        take_turn(&lock, "another import or export in this folder")?;
        for entry in bases.dir.entries()? {
            entry?
                .file_name()
                .to_str()
                .filter(|name| name.ends_with(".new"))
                .map_or(Ok(()), |new| bases.settle(new))?;
        }
        Ok(Bases { lock: Some(lock), ..bases })
    }

    pub fn open_to_read(root: &Dir) -> io::Result<Bases> {
        Ok(Bases { root: root.try_clone()?, dir: root.open_dir(BASES)?, lock: None })
    }

    pub fn is_writable(&self) -> bool {
        self.lock.is_some()
    }

    /// Whether `file` has a base, or has had one.
    pub fn knows(&self, file: &Path) -> bool {
        self.has_entry(&self.spelling(file))
    }

    /// The path under which `file` got its base. A copy by way of a Mac may since have decomposed its accents.
    pub fn spelling(&self, file: &Path) -> PathBuf {
        let Some(path) = file.to_str().filter(|path| !path.is_ascii() && !self.has_entry(file)) else {
            return file.into();
        };
        let inode = |path: &Path| file_number(&self.root, path);
        let mut others = [composed(path), path.nfd().collect()].into_iter().map(PathBuf::from);
        others.find(|it| self.has_entry(it) && [None, inode(file)].contains(&inode(it))).unwrap_or_else(|| file.into())
    }

    fn has_entry(&self, spelling: &Path) -> bool {
        KINDS.into_iter().any(|kind| self.dir.exists(key(spelling, kind)))
    }

    fn key(&self, file: &Path, kind: &str) -> String {
        key(&self.spelling(file), kind)
    }

    /// Whether the document has all that a file of these `bytes` asks for.
    pub fn is_in_step(&self, file: &Path, bytes: &[u8]) -> bool {
        !self.dir.exists(self.key(file, "next")) && matches!(self.get(file), Ok(Some(base)) if base.is_of(bytes))
    }

    /// Fails if the file has a base that cannot be read, or has had one.
    pub fn get(&self, file: &Path) -> io::Result<Option<Base>> {
        match self.read(&self.key(file, "base"))? {
            _ if self.dir.exists(self.key(file, "new")) => Err(io::Error::other("an export was stopped")),
            None if self.dir.exists(self.key(file, "exported")) => Err(io::Error::other("it is gone")),
            base => Ok(base),
        }
    }

    /// The base that `file` will have if its edit turns out to be saved.
    pub fn proposed(&self, file: &Path) -> io::Result<Option<Base>> {
        match self.read(&self.key(file, "next")) {
            // It was being written, so nothing had been sent.
            Err(error) if error.kind() == ErrorKind::InvalidData => Ok(None),
            proposed => proposed,
        }
    }

    pub fn propose(&self, file: &Path, base: &Base) -> io::Result<()> {
        let written = self.write(&self.key(file, "next"), file, base)?;
        // Without an earlier base, a power cut can only leave none.
        if self.dir.exists(self.key(file, "base")) { written.sync_all().and_then(|()| self.sync()) } else { Ok(()) }
    }

    /// Makes `base` that of `file`, and drops any that was proposed.
    pub fn accept(&self, file: &Path, base: &Base) -> io::Result<()> {
        self.write(DRAFT, file, base)?.sync_all()?;
        // In two steps, so that a stop leaves no older proposal beside it.
        self.dir.rename(DRAFT, &self.dir, self.key(file, "next"))?;
        self.dir.rename(self.key(file, "next"), &self.dir, self.key(file, "base"))?;
        self.remove(&key(file, VACATED))
    }

    pub fn withdraw(&self, file: &Path) -> io::Result<()> {
        self.remove(&self.key(file, "next"))
    }

    /// Gives a file another path, where it has `base`. Fails if that is taken.
    pub fn move_file(&self, from: &Path, to: &Path, base: &Base) -> io::Result<()> {
        if self.root.symlink_metadata(to).is_ok() {
            return Err(ErrorKind::AlreadyExists.into());
        }
        self.remove(&key(to, "next"))?;
        let proposed = self.proposed(from)?.map(|it| Base { identity: base.identity.clone(), ..it });
        for (kind, base) in proposed.iter().map(|it| ("next", it)).chain([("base", base)]) {
            self.write(&key(to, kind), from, base)?.sync_all()?;
        }
        self.sync()?;
        let folder = folder_of(to);
        self.root.create_dir_all(&folder)?;
        self.root.rename(from, &self.root, to)?;
        sync_folder(&self.root, &folder)?;
        self.forget(from)
    }

    /// For a file that is gone. Any folders that this leaves empty go too.
    pub fn forget(&self, file: &Path) -> io::Result<()> {
        let _until_one_has_more = file.ancestors().skip(1).try_for_each(|folder| self.root.remove_dir(folder));
        KINDS.map(|kind| self.key(file, kind)).iter().try_for_each(|key| self.remove(key))
    }

    /// `file` is about to be taken away, with its `base`. An editor may still have it, and save it over another document's.
    pub fn vacate(&self, file: &Path, base: &Base) -> io::Result<()> {
        let left = Base { identity: base.identity.clone(), unseen: after_update(base, ""), ..Base::default() };
        self.write(&key(file, VACATED), file, &left).map(drop)
    }

    /// What [`Bases::vacate`] has noted, if no other file has had a base there since. It has no text.
    pub fn vacated(&self, file: &Path) -> Option<Base> {
        self.read(&key(file, VACATED)).ok()?
    }

    /// Whether other users can read its base only if they can read `file`.
    pub fn is_as_private_as(&self, file: &Path) -> bool {
        self.is_public(file)
            || self.dir.metadata(self.key(file, "base")).is_ok_and(|it| permission_bits(&it) & 0o077 == 0)
    }

    /// Whether `export` wrote this to `file`, or was about to replace it. It is known even if the base is gone.
    pub fn was_exported(&self, file: &Path, text: &[u8]) -> bool {
        let hashes = self.dir.read(self.key(file, "exported")).unwrap_or_default();
        hashes.chunks(blake3::OUT_LEN).any(|hash| blake3::hash(text) == *hash)
    }

    /// Durably gives `file` in `root` the text of `base`, and that base, or else leaves both as they were.
    /// It said `seen`, and whatever has been saved to it since is not destroyed.
    pub fn replace_file(&self, file: &Path, seen: Option<&[u8]>, base: &Base) -> io::Result<Replaced> {
        let replace = || {
            self.prepare(file, seen, base)?;
            let now = self.root.read(file);
            let is_unreadable = now.as_ref().is_err_and(|error| error.kind() != ErrorKind::NotFound);
            if now.ok().as_deref() == seen { self.swap_in(file, seen, is_unreadable) } else { Ok(Replaced::No) }
        };
        let replaced = replace();
        let settled = self.settle(&self.key(file, "new"));
        replaced.and_then(|replaced| settled.map(|()| replaced))
    }

    fn prepare(&self, file: &Path, seen: Option<&[u8]>, base: &Base) -> io::Result<()> {
        let old = self.root.metadata(file).ok();
        let mut draft = self.create(DRAFT, old.is_none())?;
        old.map_or(Ok(()), |old| draft.set_permissions(old.permissions()))?;
        draft.write_all(base.text.as_bytes())?;
        draft.sync_all()?;
        let mut hashes = self.create(&self.key(file, "exported"), !self.root.exists(file) || self.is_public(file))?;
        for text in [seen.unwrap_or_default(), base.text.as_bytes()] {
            hashes.write_all(blake3::hash(text).as_bytes())?;
        }
        hashes.sync_all()?;
        self.write(&self.key(file, "new"), file, base)?.sync_all()?;
        self.sync()
    }

    /// Ends a replacement, also one that was stopped. The `new` base holds unless its text is still the draft.
    fn settle(&self, new: &str) -> io::Result<()> {
        let is_swapped = match self.read(new) {
            Ok(Some(base)) => match self.dir.read(DRAFT) {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                draft => draft.ok().is_none_or(|draft| draft != base.text.as_bytes()),
            },
            Err(error) if error.kind() != ErrorKind::InvalidData => return Err(error),
            _ => false,
        };
        if is_swapped {
            self.remove(&new.replace(".new", ".next"))?;
            self.dir.rename(new, &self.dir, new.replace(".new", ".base"))?;
            self.sync()?;
        }
        self.remove(new)?;
        let _or_it_is_not_there = self.dir.remove_file(DRAFT);
        Ok(())
    }

    /// Another program may still save just before the swap, or just after it through a handle that it had.
    fn swap_in(&self, file: &Path, seen: Option<&[u8]>, is_unreadable: bool) -> io::Result<Replaced> {
        let folder = folder_of(file);
        self.root.create_dir_all(&folder)?;
        let (parent, name) = (self.root.open_dir(&folder)?, Path::new(file.file_name().unwrap_or_default()));
        // There may be nothing to swap with, or the file system may not know how. And `settle` has to read the draft.
        if is_unreadable || exchange(&self.dir, DRAFT, &parent, name).is_err() {
            self.dir.rename(DRAFT, &self.root, file)?;
        }
        sync_folder(&self.root, &folder)?;
        let Some(saved) = self.dir.read(DRAFT).ok().filter(|saved| Some(&saved[..]) != seen) else {
            return Ok(Replaced::Yes);
        };
        let kept = file.with_file_name(format!("saved-during-export-{}", &blake3::hash(&saved).to_hex()[..8]));
        self.dir.rename(DRAFT, &self.root, &kept)?;
        sync_folder(&self.root, &folder).map(|()| Replaced::AndKept(kept))
    }

    /// Notes that this folder is a salvage, whose files may have text that others have deleted since.
    pub fn mark_as_salvage(root: &Dir) -> io::Result<()> {
        root.create_dir_all(BASES)?;
        root.open_dir(BASES)?.write(SALVAGE, "")
    }

    pub fn is_salvage(&self) -> bool {
        self.dir.exists(SALVAGE)
    }

    /// Whether every user may read `file`, once inside the folder.
    fn is_public(&self, file: &Path) -> bool {
        let allows = |path: &Path, bit| self.root.metadata(path).is_ok_and(|it| permission_bits(&it) & bit != 0);
        let mut folders = file.ancestors().skip(1).filter(|folder| !folder.as_os_str().is_empty());
        allows(file, 0o004) && folders.all(|folder| allows(folder, 0o001))
    }

    fn create(&self, key: &str, is_public: bool) -> io::Result<File> {
        let _or_it_is_not_there = self.dir.remove_file(key);
        self.dir.open_with(key, &creating(is_public))
    }

    fn write(&self, key: &str, file: &Path, base: &Base) -> io::Result<File> {
        let mut encoder = zstd::Encoder::new(self.create(key, self.is_public(file))?, 0)?;
        encoder.include_checksum(true)?;
        let bytes = base.to_bytes();
        // Otherwise each small file has tables cleared that would suit a large one.
        encoder.set_pledged_src_size(Some(bytes.len() as u64))?;
        encoder.write_all(&bytes)?;
        encoder.finish()
    }

    fn read(&self, key: &str) -> io::Result<Option<Base>> {
        let packed = match self.dir.read(key) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            packed => packed?,
        };
        let base = zstd::decode_all(&packed[..]).ok().and_then(|bytes| Base::from_bytes(&bytes));
        base.map(Some).ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "it is damaged, or from a later version"))
    }

    fn remove(&self, key: &str) -> io::Result<()> {
        match self.dir.remove_file(key) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| self.sync()),
        }
    }

    fn sync(&self) -> io::Result<()> {
        sync_folder(&self.dir, Path::new("."))
    }
}

/// Locks `lock`, and says so if it has to wait for the `other`.
pub fn take_turn(lock: &std::fs::File, other: &str) -> io::Result<()> {
    if let Err(TryLockError::WouldBlock) = lock.try_lock() {
        eprintln!("note: waiting for {other} to end");
        lock.lock()?;
    }
    Ok(())
}

fn folder_of(file: &Path) -> PathBuf {
    Path::new(".").join(file.parent().unwrap_or(file))
}

fn key(file: &Path, kind: &str) -> String {
    let parts: Vec<_> = file.iter().map(|part| part.as_encoded_bytes()).collect();
    format!("{}.{kind}", &blake3::hash(&parts.join(&b'/')).to_hex()[..32])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn base(text: &str) -> Base {
        Base { text: text.into(), ..Base::default() }
    }

    #[test]
    fn a_file_keeps_the_right_base_wherever_its_export_is_stopped() {
        for (is_swapped, text) in [(false, "old"), (true, "new")] {
            let folder = tempfile::tempdir().unwrap();
            let root = Dir::open_ambient_dir(&folder, cap_std::ambient_authority()).unwrap();
            let (bases, file, seen) = (Bases::open(&root).unwrap(), Path::new("log"), Some(&b"old"[..]));
            bases.replace_file(file, None, &base("old")).unwrap();
            bases.prepare(file, seen, &base("new")).unwrap();
            if is_swapped {
                bases.swap_in(file, seen, false).unwrap();
            }
            drop(bases);
            assert_eq!(root.read_to_string(file).unwrap(), text);
            root.write(file, "edited").unwrap();
            assert_eq!(Bases::open(&root).unwrap().get(file).unwrap().unwrap().text, text);
        }
    }

    #[test]
    fn a_file_that_cannot_be_read_is_replaced_and_leaves_the_bases_usable() {
        let folder = tempfile::tempdir().unwrap();
        let root = Dir::open_ambient_dir(&folder, cap_std::ambient_authority()).unwrap();
        // Not even root can read this one.
        std::os::unix::fs::symlink("/", folder.path().join("log")).unwrap();
        let file = Path::new("log");
        assert_eq!(Bases::open(&root).unwrap().replace_file(file, None, &base("new")).unwrap(), Replaced::Yes);
        assert_eq!(Bases::open(&root).unwrap().get(file).unwrap().unwrap().text, "new");
    }

    #[test]
    fn what_is_saved_to_a_file_while_it_is_replaced_is_not_destroyed() {
        let folder = tempfile::tempdir().unwrap();
        let root = Dir::open_ambient_dir(&folder, cap_std::ambient_authority()).unwrap();
        let (bases, file, seen) = (Bases::open(&root).unwrap(), Path::new("log"), Some(&b"old"[..]));
        root.write(file, "old and mine").unwrap();
        assert_eq!(bases.replace_file(file, seen, &base("new")).unwrap(), Replaced::No);
        assert!(root.read(file).unwrap() == b"old and mine" && !bases.was_exported(file, b"old and mine"));

        bases.dir.write(DRAFT, "new").unwrap();
        let Replaced::AndKept(kept) = bases.swap_in(file, seen, false).unwrap() else { panic!("it is gone") };
        assert_eq!([file, &kept].map(|it| root.read_to_string(it).unwrap()), ["new", "old and mine"]);
    }
}
