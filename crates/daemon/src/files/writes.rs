//! Whether a file's changes are one save. A look cannot tell that from its bytes: `echo >>` or a second editor may have
//! followed the save before `mirror` came to read it, and the first editor has then never had their lines.

use super::bases::is_a_draft;
use crate::platform::{Notice, Notices};
use cap_std::fs::Dir;
use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

/// Where the system announces no writes, all changes count as one save.
pub struct Writes {
    notices: Option<Notices>,
    /// Those that have been written to since they were last imported.
    files: HashMap<PathBuf, Stage>,
    has_missed_some: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    Writing,
    Saved,
    /// In a folder that was made since the look before. A line may have been appended in that moment.
    Found,
    WrittenAgain,
    /// No mirror was running, or too much has happened at once.
    Unknown,
}

impl Writes {
    pub fn new() -> Writes {
        Writes { notices: Notices::open(), files: HashMap::new(), has_missed_some: true }
    }

    /// For each look, with the `folders` and the sorted `files` that it has found.
    pub fn follow(&mut self, root: &Dir, folders: &[PathBuf], files: &[PathBuf]) {
        self.files.retain(|file, _| files.binary_search(file).is_ok());
        let notices = self.notices.as_mut().map(|notices| {
            let new =
                HashSet::<&Path>::from_iter(folders.iter().map(PathBuf::as_path).filter(|it| notices.watch(root, it)));
            let found = files.iter().filter(|file| file.parent().is_some_and(|folder| new.contains(folder)));
            self.files.extend(found.map(|file| (file.clone(), Stage::Found)));
            notices.take()
        });
        notices.into_iter().flatten().for_each(|notice| self.hear(notice));
        if std::mem::take(&mut self.has_missed_some) {
            self.files.extend(files.iter().map(|file| (file.clone(), Stage::Unknown)));
        }
    }

    fn hear(&mut self, notice: Notice) {
        match notice {
            Notice::Written(file) => {
                let stage = self.files.entry(file).or_insert(Stage::Writing);
                if matches!(stage, Stage::Saved | Stage::Found) {
                    *stage = Stage::WrittenAgain;
                }
            }
            Notice::Closed(file) => {
                if let Some(stage @ Stage::Writing) = self.files.get_mut(&file) {
                    *stage = Stage::Saved;
                }
            }
            Notice::Moved { from: Some(from), .. } if is_a_draft(&from) => {}
            Notice::Moved { to, .. } => {
                self.files.entry(to).and_modify(|stage| *stage = Stage::WrittenAgain).or_insert(Stage::Saved);
            }
            Notice::SomeAreLost => self.has_missed_some = true,
        }
    }

    pub fn stage_of(&self, file: &Path) -> Option<Stage> {
        self.files.get(file).copied()
    }

    pub fn forget(&mut self, is_imported: impl Fn(&Path) -> bool) {
        self.files.retain(|file, _| !is_imported(file));
    }
}
