//! Which files an `import` takes, which documents they stand for, and where their bases are.

use super::walk::{Walk, is_a_peers};
use crate::files::bases::{BASES, Bases};
use crate::files::names::{composed, document_of};
use anyhow::{Context, Result, ensure};
use cap_std::fs::Dir;
use driftline_node::platform::has_a_trusted_owner;
use std::collections::HashMap;
use std::path::{Component, Path, PathBuf};

pub struct Source {
    pub root: Dir,
    pub walk: Walk,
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
        let below = path.strip_prefix(folder)?;
        let walk = match path.is_dir() {
            true => Walk::of(&root, below, bases.as_ref())?,
            false => Walk { files: vec![below.into()], ..Walk::default() },
        };
        let mut source = Source { root, walk, bases, prefix, claimants: HashMap::new() };
        for name in Vec::from_iter(source.walk.files.iter().filter_map(|file| source.name_of(file))) {
            *source.claimants.entry(name).or_default() += 1;
        }
        Ok(source)
    }

    /// The document that one of its files stands for.
    pub fn document_of(&self, file: &Path) -> Result<String> {
        let name = self.name_of(file).context("its name is not UTF-8; rename it")?;
        let is_alone = self.claimants.get(&name).is_none_or(|&files| files == 1);
        ensure!(is_alone, "another file stands for {name} too; import one of them by itself");
        Ok(name)
    }

    /// An older build may have made two documents whose names differ only in how an accent is spelt.
    fn name_of(&self, file: &Path) -> Option<String> {
        match self.bases.as_ref().filter(|bases| bases.knows(file) || bases.is_salvage()) {
            Some(bases) => document_of(&self.prefix.join(bases.spelling(file))),
            None => document_of(&self.prefix.join(file)).as_deref().map(composed),
        }
    }
}

/// The nearest folder with bases. Somebody else's, as in /tmp, must not be given a copy of this user's files.
fn export_around(path: &Path) -> Result<Option<&Path>> {
    path.metadata()?;
    let Some(folder) = path.ancestors().find(|folder| folder.join(BASES).exists()) else { return Ok(None) };
    let bases = folder.join(BASES);
    ensure!(
        has_a_trusted_owner(&bases, [path, folder])?,
        "{} belongs to another user, so it is not trusted",
        bases.display()
    );
    Ok(Some(folder))
}

/// A lone file is named as it was given, if that is a plain path from here.
fn folders_of(given: &Path) -> PathBuf {
    let is_plain = given.components().all(|part| matches!(part, Component::Normal(_) | Component::CurDir));
    given.parent().filter(|_| is_plain).into_iter().flatten().filter(|part| *part != ".").collect()
}
