//! Whether a file's changes are one save. A look cannot tell that from its bytes: `echo >>` or a second editor may have
//! followed the save before `mirror` came to read it, and the first editor has then never had their lines.

use super::bases::is_a_draft;
use super::{probe, warn};
use crate::platform::{Notice, Notices};
use cap_std::fs::Dir;
use std::collections::{HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};

pub struct Writes {
    notices: Option<Notices>,
    /// Those that have been written to since they were last imported.
    files: HashMap<PathBuf, Stage>,
    has_missed_some: bool,
    /// The folders that had no watch at the last look.
    unwatched: HashSet<PathBuf>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    Writing,
    Saved,
    /// In a folder that was made since the look before. A line may have been appended in that moment.
    Found,
    WrittenAgain,
    /// No mirror was running, too much has happened at once, or the system announces nothing.
    Unknown,
}

impl Writes {
    pub fn new() -> Writes {
        Writes { notices: None, files: HashMap::new(), has_missed_some: true, unwatched: HashSet::new() }
    }

    /// For each look, with the `folders` and the sorted `files` that it has found.
    pub fn follow(&mut self, root: &Dir, folders: &[PathBuf], files: &[PathBuf]) {
        self.files.retain(|file, _| files.binary_search(file).is_ok());
        let (were_unwatched, mut new) = (std::mem::take(&mut self.unwatched), HashSet::new());
        for folder in folders {
            match self.watch(root, folder) {
                Ok(is_new) => new.extend(is_new.then(|| folder.clone())),
                Err(error) => {
                    let is_a_limit = !matches!(error.kind(), io::ErrorKind::Unsupported | io::ErrorKind::NotFound);
                    if is_a_limit && were_unwatched.is_empty() && self.unwatched.is_empty() {
                        warn(&format!(
                            "cannot watch who reads and writes these files, so more saves will make a conflict: {error}; \
                             raise fs.inotify.max_user_instances and fs.inotify.max_user_watches"
                        ));
                    }
                    self.unwatched.insert(folder.clone());
                }
            }
        }
        let inside = |folders: &HashSet<PathBuf>, file: &Path| file.parent().is_some_and(|it| folders.contains(it));
        self.files.extend(files.iter().filter(|file| inside(&new, file)).map(|file| (file.clone(), Stage::Found)));
        for notice in self.notices.as_mut().map(Notices::take).unwrap_or_default() {
            self.hear(notice);
        }
        let has_missed_some = std::mem::take(&mut self.has_missed_some);
        for file in files {
            if has_missed_some || inside(&were_unwatched, file) || inside(&self.unwatched, file) {
                self.files.insert(file.clone(), Stage::Unknown);
            }
        }
    }

    fn watch(&mut self, root: &Dir, folder: &Path) -> io::Result<bool> {
        probe::attached().map_or(Ok(()), |probe| probe.before_watch()).inspect_err(|_| self.notices = None)?;
        match &mut self.notices {
            Some(notices) => notices,
            none => none.insert(Notices::open()?),
        }
        .watch(root, folder)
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
