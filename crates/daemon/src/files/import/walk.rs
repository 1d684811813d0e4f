//! Finding the files in a folder. Hidden files, links, litter, peers' folders and other exports are left out.

use super::litter::is_litter;
use crate::files::attached::Records;
use crate::files::bases::{BASES, Bases};
use crate::files::names::ODDMENTS;
use crate::files::rotation::is_a_packed_log;
use crate::platform::make_room_for_notices;
use cap_std::fs::Dir;
use std::io;
use std::path::{Path, PathBuf};

/// 64 hex digits and a line break.
const KEY_FILE_BYTES: u64 = 65;
/// Each makes about ten notices, and Linux queues 16,384.
const FOLDERS_AT_ONCE: usize = 256;
const LITTER: &str = "an editor or a system leaves such things; import it by itself if it is wanted";

/// Paths are those below the root.
#[derive(Default)]
pub struct Walk {
    pub files: Vec<PathBuf>,
    pub folders: Vec<PathBuf>,
    /// Each with the reason. Hidden files are not listed.
    pub left_out: Vec<(PathBuf, &'static str)>,
    pub unreadable: Vec<(PathBuf, io::Error)>,
}

impl Walk {
    pub fn of(root: &Dir, folder: &Path, bases: Option<&Bases>) -> io::Result<Walk> {
        let mut walk = Walk::default();
        walk.enter(root, folder, bases)?;
        walk.files.sort();
        Ok(walk)
    }

    pub fn notes(&self) -> impl Iterator<Item = String> {
        let left_out = self.left_out.iter().map(|(path, reason)| format!("note: {path:?} is left out, since {reason}"));
        left_out.chain(self.unreadable.iter().map(|(path, error)| format!("cannot read the folder {path:?}: {error}")))
    }

    /// Whether a walk finds `file` only if that has a base.
    pub fn may_leave_out(root: &Dir, file: &Path) -> bool {
        let mut parts = file.iter().rev().enumerate();
        parts.any(|(depth, name)| is_litter(&name.to_string_lossy(), depth > 0)) || is_a_packed_log(root, file)
    }

    fn enter(&mut self, root: &Dir, folder: &Path, bases: Option<&Bases>) -> io::Result<()> {
        // A document or an attachment may be called anything, so a file that was one is no litter.
        let has_base = |file: &Path| bases.is_some_and(|bases| bases.knows(file) || Records::exists(root, file));
        self.folders.push(folder.into());
        if self.folders.len().is_multiple_of(FOLDERS_AT_ONCE) {
            make_room_for_notices();
        }
        for entry in root.read_dir(Path::new(".").join(folder))? {
            let entry = entry?;
            let (name, kind) = (entry.file_name(), entry.file_type()?);
            let path = folder.join(&name);
            let size = |name: &str| root.metadata(path.join(name)).ok().filter(|it| it.is_file()).map(|it| it.len());
            let is_litter = is_litter(&name.to_string_lossy(), kind.is_dir());
            if name.as_encoded_bytes().starts_with(b".") {
            } else if kind.is_file() && is_a_packed_log(root, &path) && !has_base(&path) {
                self.left_out.push((path, "it is a packed log"));
            } else if kind.is_file() && (!is_litter || has_base(&path)) {
                self.files.push(path);
            } else if !kind.is_dir() {
                self.left_out.push((path, if kind.is_file() { LITTER } else { "it is a link or a device" }));
            } else if is_a_peers(size) {
                self.left_out.push((path, "it is a peer's own folder, with its key"));
            } else if root.exists(path.join(BASES)) {
                self.left_out.push((path, "it has bases of its own; import it by itself"));
            } else if path == Path::new(ODDMENTS) && bases.is_some_and(Bases::is_salvage) {
                self.left_out.push((path, "it may have deleted or refused text; copy what should stay"));
            } else if is_litter {
                let inside = Walk::of(root, &path, bases).unwrap_or_default().files;
                let (known, others): (Vec<_>, Vec<_>) = inside.into_iter().partition(|file| has_base(file));
                self.left_out.extend((known.is_empty() || !others.is_empty()).then_some((path, LITTER)));
                self.files.extend(known);
            } else if let Err(error) = self.enter(root, &path, bases) {
                self.unreadable.push((path, error));
            }
        }
        Ok(())
    }
}

/// Whether a folder whose files have such a `size` is that of a peer: this one, another, or a backup.
pub fn is_a_peers(size: impl Fn(&str) -> Option<u64>) -> bool {
    let has = |name| size(name).is_some();
    // Documents may well be called `key` and `config.toml`.
    has("key") && (has("key.spare") || has("api-token")) || size("key") == Some(KEY_FILE_BYTES) && has("config.toml")
}
