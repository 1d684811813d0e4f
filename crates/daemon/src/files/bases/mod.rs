//! What a folder remembers about its files. It lies in a hidden folder inside, so that it moves and is copied with them.
//!
//! A wrong [base](super::base) would make `import` undo or repeat an edit, while one that is known to be gone only makes
//! it refuse. So a new base is written down before its file is replaced, and an edit before it is sent.

mod in_step;
mod packing;
mod replacing;
mod syncs;

pub use in_step::Idle;
pub use replacing::{Replaced, draft_of, has_a_kept_name, is_a_draft, is_kept, is_recent, kept_name};

use super::base::Base;
use super::crew;
use super::names::composed;
use super::replaced::Report;
use super::stamp::Stamp;
use super::versions::Versions;
use crate::files::probe::change;
use crate::platform::{creating, file_number, permission_bits, rename_to_new, sync_folder};
use cap_std::fs::{Dir, File, OpenOptions};
use std::collections::{HashMap, HashSet};
use std::fs::TryLockError;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::UNIX_EPOCH;
use unicode_normalization::UnicodeNormalization;

pub const BASES: &str = ".driftline-bases";
/// Of the entries that a file may have for long.
const KINDS: [&str; 3] = ["exported", "next", "base"];
/// The entry of a path whose file has been moved or removed.
const VACATED: &str = "vacated";
/// The entry with the [`Report`]s of a path.
const REPORTS: &str = "reports";
const DRAFT: &str = "draft";
/// Otherwise `git stash` would put older bases back, and `git clean` remove them.
const GITIGNORE: &str = ".gitignore";
/// A running mirror holds a lock on it.
const MIRROR: &str = "mirror";
/// The magic number of a skippable frame, and its length.
const TRAILER: [u8; 8] = [0x50, 0x2a, 0x4d, 0x18, 16, 0, 0, 0];
const SALVAGE: &str = "salvage";

/// Only one command at a time has a folder's bases open for writing.
pub struct Bases {
    pub(super) root: Dir,
    /// The files that have bases, once an import has needed to know.
    pub(super) files_by_identity: OnceLock<HashMap<String, Vec<PathBuf>>>,
    /// The files that have been in UTF-8, by the first line that shows it, once an import has needed to know.
    pub(super) files_in_utf8: OnceLock<HashMap<String, PathBuf>>,
    dir: Dir,
    lock: Option<std::fs::File>,
    notes: OnceLock<in_step::Notes>,
    /// Of `dir`, and of the folders in `root`.
    syncs: (syncs::Syncs, syncs::FolderSyncs),
}

pub struct Announcement(std::fs::File);

impl Drop for Announcement {
    /// To close it is not enough while a child process that is just starting has a copy.
    fn drop(&mut self) {
        let _or_it_ends_with_that_copy = self.0.unlock();
    }
}

impl Bases {
    /// Waits for any other command in the same folder to end.
    pub fn open(root: &Dir) -> io::Result<Bases> {
        root.create_dir_all(BASES)?;
        let bases = Bases::open_to_read(root)?;
        let lock = bases.dir.open_with("lock", OpenOptions::new().create(true).write(true))?.into_std();
        take_turn(&lock, "another import or export in this folder")?;
        if bases.dir.metadata(GITIGNORE).map_or(true, |it| it.len() == 0) {
            let _or_the_disk_is_full = bases.dir.write(GITIGNORE, "*\n");
        }
        for name in bases.entries()? {
            if name.ends_with(".new") {
                let _or_that_file_alone_is_refused = bases.settle(&name);
            } else if name.starts_with("draft-") {
                let _or_it_is_only_litter = bases.dir.remove_file(name);
            }
        }
        bases.bring_back_kept_files();
        Ok(Bases { lock: Some(lock), ..bases })
    }

    pub fn open_to_read(root: &Dir) -> io::Result<Bases> {
        Ok(Bases {
            root: root.try_clone()?,
            dir: root.open_dir(BASES)?,
            lock: None,
            files_by_identity: OnceLock::new(),
            files_in_utf8: OnceLock::new(),
            notes: OnceLock::new(),
            syncs: Default::default(),
        })
    }

    /// The folder [has a mirror](Bases::may_have_a_mirror) until this is dropped.
    pub fn announce_a_mirror(&self) -> io::Result<Announcement> {
        let file = self.dir.open_with(MIRROR, OpenOptions::new().create(true).read(true).write(true))?.into_std();
        file.lock_shared().map(|()| Announcement(file))
    }

    pub fn may_have_a_mirror(&self) -> bool {
        match self.dir.open_with(MIRROR, OpenOptions::new().write(true)) {
            Ok(file) => file.into_std().try_lock().is_err(),
            Err(error) => error.kind() != ErrorKind::NotFound,
        }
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
        let draft = own_draft();
        self.write(&draft, file, base)?.sync_all()?;
        // In two steps, so that a stop leaves no older proposal beside it.
        change(|| self.dir.rename(draft, &self.dir, self.key(file, "next")))?;
        change(|| self.dir.rename(self.key(file, "next"), &self.dir, self.key(file, "base")))?;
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
        let (old, new, folder) = (self.key(from, ""), key(to, ""), folder_of(to));
        self.forget(&new)?;
        let proposed = self.proposed(from)?;
        let proposed =
            proposed.map(|it| Base { identity: base.identity.clone(), versions: base.versions.clone(), ..it });
        let give_bases = || {
            for (kind, base) in proposed.iter().map(|it| ("next", it)).chain([("base", base)]) {
                self.write(&own_draft(), from, base)?.sync_all()?;
                change(|| self.dir.rename(own_draft(), &self.dir, key(to, kind)))?;
            }
            self.sync()?;
            super::folders::create_like(&self.root, to, from)?;
            change(|| rename_to_new(&self.root, from, to))
        };
        give_bases().inspect_err(|_| drop(self.forget(&new)))?;
        let _unless_it_was_only_imported =
            change(|| self.dir.rename(old.clone() + "exported", &self.dir, new + "exported"));
        self.sync_folder(&folder)?;
        self.forget(&old)
    }

    /// Whatever is saved under this path from now on is a new file.
    pub fn detach(&self, file: &Path) -> io::Result<()> {
        self.vacate(file)?;
        self.forget(&self.key(file, ""))
    }

    /// The same for every path that has a base, but for these.
    pub fn detach_all_but<'a>(&self, files: impl Iterator<Item = &'a PathBuf>) -> io::Result<()> {
        let stems = HashSet::<_>::from_iter(files.map(|file| self.key(file, "")));
        for name in self.entries()? {
            let stem = KINDS.into_iter().find_map(|kind| name.strip_suffix(kind));
            if let Some(stem) = stem.filter(|&stem| !stems.contains(stem) && !self.dir.exists(format!("{stem}new"))) {
                self.vacate_entries(stem)?;
                self.forget(stem)?;
            }
        }
        Ok(())
    }

    /// Removes the entries whose names are `stem` and a kind.
    fn forget(&self, stem: &str) -> io::Result<()> {
        KINDS.iter().try_for_each(|kind| self.remove(&format!("{stem}{kind}")))
    }

    fn entries(&self) -> io::Result<Vec<String>> {
        self.dir.entries()?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
    }

    /// `file` is about to be taken away. An editor may still have it, and save it over another document's.
    pub fn vacate(&self, file: &Path) -> io::Result<()> {
        self.vacate_entries(&self.key(file, ""))
    }

    fn vacate_entries(&self, stem: &str) -> io::Result<()> {
        // The base of an import that was stopped has a version more.
        let [proposed, accepted] = ["next", "base"].map(|kind| self.read(&format!("{stem}{kind}")).ok().flatten());
        let is_unanswered = proposed.as_ref().is_some_and(|it| it.sent.is_some());
        let sure = accepted.as_ref().filter(|_| is_unanswered).and_then(Base::all_versions);
        let Some(base) = proposed.or(accepted).filter(|it| it.is_mirrored) else {
            return Ok(());
        };
        let versions = base.all_versions().map(|all| sure.iter().fold(all, Versions::in_doubt_since));
        let left = Base { identity: base.identity, versions, ..Base::default() };
        self.write(&format!("{stem}{VACATED}"), Path::new(""), &left).map(drop)
    }

    /// What [`Bases::vacate`] has noted, if no other file has had a base there since. It has no text.
    pub fn vacated(&self, file: &Path) -> Option<Base> {
        self.read(&key(file, VACATED)).ok()?
    }

    /// Of the entry that has the base of `file`.
    pub fn stamp_of(&self, file: &Path) -> Option<Stamp> {
        Stamp::of(&self.dir, self.key(file, "base").as_ref())
    }

    pub fn set_vacated(&self, file: &Path, left: &Base) -> io::Result<()> {
        self.write(&key(file, VACATED), Path::new(""), left).map(drop)
    }

    /// The base of `file` as it is stored, or what is left of it if that `is_vacated`. None if it takes more than so many bytes.
    pub fn packed(&self, file: &Path, is_vacated: bool, most: usize) -> Option<Vec<u8>> {
        let key = self.key(file, if is_vacated { VACATED } else { "base" });
        (self.dir.metadata(&key).ok()?.len() <= most as u64)
            .then(|| self.dir.read(&key).ok())?
            .filter(|it| it.len() <= most)
    }

    /// None if it is damaged, or from a later version.
    pub fn unpacked(packed: &[u8]) -> Option<Base> {
        Base::from_bytes(&packing::unpack(packed)?)
    }

    pub fn reports(&self) -> io::Result<Vec<Report>> {
        Ok(self.entries()?.iter().filter(|name| name.ends_with(REPORTS)).flat_map(|it| self.read_reports(it)).collect())
    }

    pub fn reports_of(&self, file: &Path) -> Vec<Report> {
        self.read_reports(&key(file, REPORTS))
    }

    fn read_reports(&self, key: &str) -> Vec<Report> {
        serde_json::from_slice(&self.dir.read(key).unwrap_or_default()).unwrap_or_default()
    }

    pub fn set_reports(&self, file: &Path, reports: &[Report]) -> io::Result<()> {
        let (mut draft, bytes) = (self.create(&own_draft(), false)?, serde_json::to_vec(reports)?);
        change(|| draft.write_all(&bytes))?;
        draft.sync_all()?;
        change(|| self.dir.rename(own_draft(), &self.dir, key(file, REPORTS)))?;
        self.sync()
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

    /// Whether `export` has ever written `file`.
    pub fn is_from_an_export(&self, file: &Path) -> bool {
        self.dir.exists(self.key(file, "exported"))
    }

    /// Notes that this folder is a salvage, whose files may have text that others have deleted since.
    pub fn mark_as_salvage(root: &Dir) -> io::Result<()> {
        root.create_dir_all(BASES)?;
        root.open_dir(BASES)?.write(SALVAGE, "")
    }

    /// Notes which document a file of a salvage is from.
    pub fn mark_as_salvaged(root: &Dir, file: &Path, identity: &str) -> io::Result<()> {
        let mut mark = root.open_dir(BASES)?.create(key(file, SALVAGE))?;
        io::Write::write_all(&mut mark, identity.as_bytes()).and_then(|()| mark.sync_all())
    }

    /// Those that a salvage's marks are in.
    pub fn folders_of_a_salvage() -> [std::path::PathBuf; 3] {
        ["".into(), BASES.into(), Path::new(BASES).join(super::attached::RECORDS)]
    }

    /// None if it has been renamed since, or an earlier build has made the salvage.
    pub fn salvaged_from(&self, file: &Path) -> Option<String> {
        self.dir.read_to_string(key(file, SALVAGE)).ok()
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
        let _or_it_is_not_there = change(|| self.dir.remove_file(key));
        change(|| self.dir.open_with(key, &creating(is_public)))
    }

    fn write(&self, key: &str, file: &Path, base: &Base) -> io::Result<File> {
        let (mut written, packed) = (self.create(key, self.is_public(file))?, packing::pack(&base.to_bytes())?);
        change(|| written.write_all(&packed))?;
        written.write_all(&self.trailer(key)).map(|()| written)
    }

    /// Ends an entry, and names the very file that it was written to. It is a frame that zstd skips.
    fn trailer(&self, key: &str) -> Vec<u8> {
        let born = self.dir.metadata(key).and_then(|it| it.created()).ok();
        let born = born.and_then(|time| time.into_std().duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
        let number = file_number(&self.dir, key.as_ref()).unwrap_or_default();
        [&TRAILER[..], &number.to_le_bytes(), &(born.as_nanos() as u64).to_le_bytes()].concat()
    }

    /// Whether the base of `file` has been copied here, or put back from a backup. It may then be older than the file.
    pub fn is_a_copy(&self, file: &Path) -> bool {
        let key = self.key(file, "base");
        let (bytes, own) = (self.dir.read(&key).unwrap_or_default(), self.trailer(&key));
        let found = &bytes[bytes.len().saturating_sub(own.len())..];
        found.starts_with(&TRAILER) && found != own
    }

    fn read(&self, key: &str) -> io::Result<Option<Base>> {
        let packed = match self.dir.read(key) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            packed => packed?,
        };
        let base = Bases::unpacked(&packed);
        base.map(Some).ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "it is damaged, or from a later version"))
    }

    fn remove(&self, key: &str) -> io::Result<()> {
        match change(|| self.dir.remove_file(key)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed.and_then(|()| self.sync()),
        }
    }

    fn sync(&self) -> io::Result<()> {
        self.syncs.0.share(|| sync_folder(&self.dir, Path::new(".")))
    }

    fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        self.syncs.1.sync(&self.root, folder)
    }
}

/// Locks `lock`, and says so if it has to wait for the `other`.
pub fn take_turn(lock: &std::fs::File, other: &str) -> io::Result<()> {
    if let Err(TryLockError::WouldBlock) = lock.try_lock() {
        super::note(&format!("waiting for {other} to end"));
        lock.lock()?;
    }
    Ok(())
}

/// An entry is written under this name, and then renamed. Each thread has its own.
fn own_draft() -> String {
    Some(crew::own_number()).filter(|&it| it > 0).map_or(DRAFT.into(), |number| format!("{DRAFT}-{number}"))
}

pub fn folder_of(file: &Path) -> PathBuf {
    Path::new(".").join(file.parent().unwrap_or(file))
}

pub fn key(file: &Path, kind: &str) -> String {
    let parts: Vec<_> = file.iter().map(|part| part.as_encoded_bytes()).collect();
    format!("{}.{kind}", &blake3::hash(&parts.join(&b'/')).to_hex()[..32])
}
