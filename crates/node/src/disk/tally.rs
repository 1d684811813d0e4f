//! The **tally** is an empty file beside the data, whose name counts the commits. It is renamed after each, before anyone
//! hears of that. So logs that are behind it are old ones. A rename needs no sync, and costs a small part of one.
//!
//! Its name also says which file it was given to, and for which folder, so a copy of either is known for one.

use super::sync_folder;
use crate::platform::{file_identity, mount_identity};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

const TALLY: &str = "tally";
/// In place of a mount: the name was synced after the last commit.
const CLOSED: u64 = 0;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Name {
    storage_id: u64,
    /// See [`Name::identity`].
    file: u64,
    /// See [`mount_identity`]. As long as that lasts, no rename can have been undone.
    mount: u64,
    commit: u64,
}

impl Name {
    fn path(&self, data: &Path) -> PathBuf {
        let Name { storage_id, file, mount, commit } = self;
        data.with_extension(format!("{TALLY}-{storage_id:x}-{file:x}-{mount:x}-{commit:x}"))
    }

    /// Of the file that has this name now, together with the data folder.
    fn identity(&self, data: &Path) -> io::Result<u64> {
        Ok(file_identity(&self.path(data))?.rotate_left(u32::BITS) ^ file_identity(data)?)
    }

    fn parse(path: &Path, data: &Path) -> Option<Name> {
        let numbers = path.extension()?.to_str()?.split('-').skip(1).map(|it| u64::from_str_radix(it, 16).ok());
        let [storage_id, file, mount, commit] = numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        Some(Name { storage_id, file, mount, commit }).filter(|name| name.path(data) == path)
    }
}

/// All that lie beside a data folder. A restore may have added one.
pub struct Tallies<'a> {
    data: &'a Path,
    names: Vec<Name>,
}

impl Tallies<'_> {
    pub fn beside(data: &Path) -> io::Result<Tallies<'_>> {
        let files = fs::read_dir(folder_of(data))?.collect::<io::Result<Vec<_>>>()?;
        Ok(Tallies { data, names: files.iter().filter_map(|file| Name::parse(&file.path(), data)).collect() })
    }

    /// The newest commit under this storage id that is known to have been synced.
    pub fn confirmed(&self, storage_id: u64) -> u64 {
        self.names.iter().filter(|name| name.storage_id == storage_id).map(|name| name.commit).max().unwrap_or(0)
    }

    /// None unless there is just one, and it is no copy.
    pub fn original(self) -> io::Result<Option<Tally>> {
        let [name] = self.names[..] else { return Ok(None) };
        let is_original = name.identity(self.data)? == name.file;
        Ok(is_original.then(|| Tally { data: self.data.into(), name, on_disk: Some(name), has_begun: false }))
    }
}

/// The tally of a disk that is open. Dropping it closes it.
pub struct Tally {
    data: PathBuf,
    name: Name,
    /// None until it has been made. It differs from `name` if a rename has failed.
    on_disk: Option<Name>,
    has_begun: bool,
}

impl Tally {
    /// It takes the place of all others when it begins.
    pub fn new(data: &Path, storage_id: u64) -> Tally {
        let name = Name { storage_id, file: 0, mount: CLOSED, commit: 0 };
        Tally { data: data.into(), name, on_disk: None, has_begun: false }
    }

    pub fn storage_id(&self) -> u64 {
        self.name.storage_id
    }

    pub fn commit(&self) -> u64 {
        self.name.commit
    }

    /// Whether a power cut may have undone its last renames.
    pub fn may_lag(&self) -> bool {
        self.name.mount != CLOSED && self.name.mount != mount_identity(folder_of(&self.data))
    }

    /// Call it before each commit.
    pub fn begin(&mut self) -> io::Result<()> {
        if self.has_begun {
            return Ok(());
        }
        if self.on_disk.is_none() {
            let (others, draft) = (Tallies::beside(&self.data)?.names, self.name.path(&self.data));
            others.iter().try_for_each(|other| fs::remove_file(other.path(&self.data)))?;
            File::create_new(&draft)?.sync_all()?;
            self.on_disk = Some(self.name);
            self.name.file = self.name.identity(&self.data)?;
        }
        self.name.mount = mount_identity(folder_of(&self.data));
        self.rename().and_then(|()| sync_folder(folder_of(&self.data)))?;
        self.has_begun = true;
        Ok(())
    }

    /// Call it once that commit is synced. If the rename fails, the commit stands, and the next one tries again.
    pub fn advance(&mut self, commit: u64) {
        let was_exact = self.on_disk == Some(self.name);
        self.name.commit = commit;
        if let Err(error) = self.rename()
            && was_exact
            && error.kind() != ErrorKind::NotFound
        {
            tracing::warn!(%error, "cannot rename the tally");
        }
    }

    /// Syncs its name, and says so in it. Until it begins again, no power cut can make it lag.
    pub fn close(&mut self) {
        if std::mem::take(&mut self.has_begun) {
            self.name.mount = CLOSED;
            let _or_it_passes_for_a_crash = self.rename().and_then(|()| sync_folder(folder_of(&self.data)));
        }
    }

    fn rename(&mut self) -> io::Result<()> {
        fs::rename(self.on_disk.ok_or(ErrorKind::NotFound)?.path(&self.data), self.name.path(&self.data))?;
        self.on_disk = Some(self.name);
        Ok(())
    }
}

impl Drop for Tally {
    fn drop(&mut self) {
        self.close();
    }
}

fn folder_of(data: &Path) -> &Path {
    data.parent().unwrap_or(data)
}
