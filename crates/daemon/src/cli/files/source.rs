//! Which files an `import` takes, which documents they stand for, and where their bases are.

use super::bases::{BASES, Bases};
use super::names::{ODDMENTS, document_of};
use anyhow::{Context, Result, ensure};
use cap_std::fs::Dir;
use std::collections::HashMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

/// 64 hex digits and a line break.
const KEY_FILE_BYTES: u64 = 65;

pub struct Source {
    pub root: Dir,
    /// Their paths below `root`.
    pub files: Vec<PathBuf>,
    /// None for a lone file, and in a folder that has none and cannot be written.
    pub bases: Option<Bases>,
    /// What goes before those paths in the documents' names.
    prefix: PathBuf,
    /// How many of the files stand for each document.
    claimants: HashMap<String, usize>,
}

impl Source {
    pub fn find(given: &Path) -> Result<Source> {
        let path = match (given.is_dir(), given.file_name()) {
            (false, Some(name)) => std::path::absolute(given)?.with_file_name("").canonicalize()?.join(name),
            _ => given.canonicalize()?,
        };
        let around = if path.is_dir() { &path } else { path.parent().unwrap_or(&path) };
        ensure!(
            !is_a_peers(|name| around.join(name).metadata().ok().filter(|it| it.is_file()).map(|it| it.len())),
            "{} is a peer's own folder, whose key and token must stay private; keep documents in another",
            around.display()
        );
        let export = export_around(&path)?;
        let (folder, prefix) = match export {
            Some(export) => (export, PathBuf::new()),
            None if path.is_dir() => (&*path, PathBuf::new()),
            None => (path.parent().unwrap_or(&path), folders_of(given)),
        };
        let root = Dir::open_ambient_dir(folder, cap_std::ambient_authority())?;
        let bases = match export {
            Some(_) => Some(Bases::open(&root).or_else(|_| Bases::open_to_read(&root))?),
            None => path.is_dir().then(|| Bases::open(&root).ok()).flatten(),
        };
        let (below, mut files) = (path.strip_prefix(folder)?, Vec::new());
        if path.is_dir() {
            list(&root, below, bases.as_ref().is_some_and(Bases::is_salvage), &mut files)?
        } else {
            files.push(below.into())
        }
        let mut claimants = HashMap::new();
        files
            .iter()
            .filter_map(|file| document_of(&prefix.join(file)))
            .for_each(|name| *claimants.entry(name).or_default() += 1);
        Ok(Source { root, files, bases, prefix, claimants })
    }

    /// The document that one of its files stands for.
    pub fn document_of(&self, file: &Path) -> Result<String> {
        let name = document_of(&self.prefix.join(file)).context("its name is not UTF-8")?;
        ensure!(self.claimants[&name] == 1, "another file stands for {name} too; import one of them by itself");
        Ok(name)
    }
}

/// The nearest folder with bases. Somebody else's, as in /tmp, must not be given a copy of this user's files.
fn export_around(path: &Path) -> Result<Option<&Path>> {
    let owner = |path: &Path| path.metadata().map(|it| it.uid());
    let file_owner = owner(path)?;
    let Some(folder) = path.ancestors().find(|folder| folder.join(BASES).exists()) else { return Ok(None) };
    let (bases, trusted) = (folder.join(BASES), [file_owner, owner(folder)?, rustix::process::geteuid().as_raw()]);
    ensure!(trusted.contains(&owner(&bases)?), "{} belongs to another user, so it is not trusted", bases.display());
    Ok(Some(folder))
}

/// A lone file is named as it was given, if that is a plain path from here.
fn folders_of(given: &Path) -> PathBuf {
    let is_plain = given.components().all(|part| matches!(part, Component::Normal(_) | Component::CurDir));
    given.parent().filter(|_| is_plain).into_iter().flatten().filter(|part| *part != ".").collect()
}

/// Whether a folder whose files have such a `size` is that of a peer: this one, another, or a backup.
fn is_a_peers(size: impl Fn(&str) -> Option<u64>) -> bool {
    let has = |name| size(name).is_some();
    // Documents may well be called `key` and `config.toml`.
    has("key") && (has("key.spare") || has("api-token")) || size("key") == Some(KEY_FILE_BYTES) && has("config.toml")
}

/// Hidden files, links, peers' folders, other exports and the oddments of a salvage are left out.
fn list(root: &Dir, folder: &Path, is_salvage: bool, files: &mut Vec<PathBuf>) -> io::Result<()> {
    for entry in root.read_dir(Path::new(".").join(folder))? {
        let entry = entry?;
        let (path, kind) = (folder.join(entry.file_name()), entry.file_type()?);
        let size = |name: &str| root.metadata(path.join(name)).ok().filter(|it| it.is_file()).map(|it| it.len());
        match kind {
            _ if entry.file_name().as_encoded_bytes().starts_with(b".") => {}
            kind if kind.is_dir() && is_a_peers(size) => {
                eprintln!("note: {path:?} is left out, since it is a peer's own folder, with its key")
            }
            kind if kind.is_dir() && root.exists(path.join(BASES)) => {
                eprintln!("note: {path:?} is left out, since it has bases of its own; import it by itself")
            }
            kind if kind.is_dir() && is_salvage && path == Path::new(ODDMENTS) => {
                eprintln!(
                    "note: {path:?} is left out, since it may have deleted or refused text; copy what should stay"
                )
            }
            kind if kind.is_dir() => list(root, &path, is_salvage, files)?,
            kind if kind.is_file() => files.push(path),
            _ => eprintln!("note: {path:?} is left out, since it is a link or a device"),
        }
    }
    Ok(())
}
