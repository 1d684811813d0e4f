//! What other programs have done to a folder's files between two looks: how often they have loaded each, and whether its
//! changes are one save. The bytes tell neither: `echo >>` or a second editor may have followed a save before `mirror`
//! came to read it, and the first editor has then never had their lines.

use super::bases::is_a_draft;
use super::savers::Savers;
use super::versions::{Reads, Saver};
use super::{probe, warn};
use crate::platform::{Notice, Notices, unnoticed};
use cap_std::fs::Dir;
use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::io;
use std::path::{Path, PathBuf};
use std::rc::Rc;

pub struct Writes {
    notices: Option<Notices>,
    files: HashMap<PathBuf, Activity>,
    has_missed_some: bool,
    /// The folders that had no watch at the last look.
    unwatched: HashSet<PathBuf>,
    savers: Rc<RefCell<Savers>>,
}

#[derive(Default)]
struct Activity {
    /// Of the writes since its last import.
    stage: Option<Stage>,
    /// Of the text that its base has.
    reads: Reads,
    /// Of a newer one, if it has been written to.
    later_reads: Option<Reads>,
    /// Its present reader has been counted.
    is_counted: bool,
    /// How many have been heard to open it, and not yet to read or close it.
    openers: u8,
    /// It was opened and closed with no read. That is a load by `mmap`, or of an empty file, unless a read follows at
    /// once: vim opens each file twice.
    has_a_glance: bool,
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

/// Reads a user's file so that it counts as no load.
pub fn peek(root: &Dir, file: &Path) -> io::Result<Vec<u8>> {
    unnoticed(file, || root.read(file))
}

impl Writes {
    pub fn new() -> Writes {
        let (notices, files, unwatched, savers) = Default::default();
        Writes { notices, files, has_missed_some: true, unwatched, savers }
    }

    /// For each look, with all the `folders` and the sorted `files`. Those are the last look's, unless it `has_walked`.
    pub fn follow(&mut self, root: &Dir, folders: &[PathBuf], files: &[PathBuf], has_walked: bool) {
        let (were_unwatched, mut new) = (std::mem::take(&mut self.unwatched), HashSet::new());
        for folder in folders.iter().filter(|_| has_walked || !were_unwatched.is_empty()) {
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
        let inside = |folders: &HashSet<PathBuf>, file: &Path| {
            !folders.is_empty() && file.parent().is_some_and(|it| folders.contains(it))
        };
        new.iter().for_each(|folder| self.savers.borrow_mut().watch(root, folder));
        let mut written = Vec::from_iter(files.iter().filter(|file| inside(&new, file)).cloned());
        written.iter().for_each(|file| self.of(file.clone()).miss(Stage::Found));
        let (mut loaded, mut updated) = (Vec::new(), Vec::new());
        for notice in self.notices.as_mut().map(Notices::take).unwrap_or_default() {
            match &notice {
                Notice::Moved { from: Some(from), to } if is_a_draft(from) => updated.push(to.clone()),
                Notice::Moved { to: file, .. } | Notice::Written(file) => written.push(file.clone()),
                Notice::Read(file) if !self.of(file.clone()).is_counted => loaded.push(file.clone()),
                _ => {}
            }
            self.hear(notice);
        }
        let has_missed_some = std::mem::take(&mut self.has_missed_some);
        for file in files {
            if has_missed_some || inside(&were_unwatched, file) || inside(&self.unwatched, file) {
                self.of(file.clone()).miss(Stage::Unknown);
                written.extend(has_missed_some.then(|| file.clone()));
            }
        }
        self.savers.borrow_mut().follow(&loaded, &written, &updated);
        self.files.values_mut().for_each(Activity::count_a_glance);
        if has_walked {
            let files = HashSet::<_>::from_iter(files);
            self.files.retain(|file, _| files.contains(file) || root.exists(file));
            self.savers.borrow_mut().retain(|file| files.contains(file) || self.files.contains_key(file));
        }
    }

    /// Until there is a read or a write to follow, so that the system's queue does not overflow.
    pub async fn wait(&self) {
        match &self.notices {
            Some(notices) => notices.wait().await,
            None => std::future::pending().await,
        }
    }

    fn watch(&mut self, root: &Dir, folder: &Path) -> io::Result<bool> {
        probe::before_watch().inspect_err(|_| self.notices = None)?;
        match &mut self.notices {
            Some(notices) => notices,
            none => none.insert(Notices::open()?),
        }
        .watch(root, folder)
    }

    fn of(&mut self, file: PathBuf) -> &mut Activity {
        self.files.entry(file).or_default()
    }

    fn hear(&mut self, notice: Notice) {
        match notice {
            Notice::Opened(file) => {
                let it = self.of(file);
                (it.is_counted, it.openers) = (false, it.openers.saturating_add(1));
            }
            Notice::Read(file) => {
                let it = self.of(file);
                if !std::mem::replace(&mut it.is_counted, true) {
                    it.has_a_glance = true;
                    it.forget_an_opener();
                    it.count_a_glance();
                }
            }
            Notice::Released(file) => {
                let it = self.of(file);
                it.count_a_glance();
                // A close can come long after its read, as when a child process has got a copy of the descriptor.
                it.has_a_glance = !std::mem::take(&mut it.is_counted) && it.forget_an_opener();
            }
            Notice::Written(file) => {
                let it = self.of(file);
                it.write(match it.stage {
                    Some(Stage::Saved | Stage::Found) => Stage::WrittenAgain,
                    stage => stage.unwrap_or(Stage::Writing),
                });
            }
            Notice::Closed(file) => {
                let it = self.of(file);
                it.forget_an_opener();
                if let Some(stage @ Stage::Writing) = &mut it.stage {
                    *stage = Stage::Saved;
                }
            }
            Notice::Moved { from: Some(from), to } if is_a_draft(&from) => {
                // These reads were of the old text, and have come too late for its base.
                let it = self.of(to);
                it.count_a_glance();
                it.reads.some_are_unseen |= it.reads.count > 0;
            }
            Notice::Moved { to, .. } => {
                let it = self.of(to);
                it.write(it.stage.map_or(Stage::Saved, |_| Stage::WrittenAgain));
            }
            Notice::SomeAreLost => self.has_missed_some = true,
        }
    }

    pub fn stage_of(&self, file: &Path) -> Option<Stage> {
        self.files.get(file)?.stage
    }

    /// Each call of the result spends a record of the [`Savers`].
    pub fn saver_of(&self, file: &Path) -> impl Fn() -> Option<Saver> + use<> {
        let (savers, file) = (self.savers.clone(), file.to_owned());
        move || savers.borrow_mut().ask(&file)
    }

    /// Those that its base does not know of.
    pub fn reads_of(&self, file: &Path) -> Reads {
        self.files.get(file).map(|it| it.reads).unwrap_or_default()
    }

    /// It has got a new base, which knows of the [reads](Writes::reads_of) of the old one. Returns those that are left.
    pub fn has_a_new_base(&mut self, file: &Path) -> Reads {
        if let Some(it) = self.files.get_mut(file) {
            it.reads = it.later_reads.take().unwrap_or_default();
        }
        self.savers.borrow_mut().catch_up(file, true);
        self.reads_of(file)
    }

    pub fn forget(&mut self, is_imported: impl Fn(&Path) -> bool) {
        for (file, it) in self.files.iter_mut().filter(|(file, it)| it.stage.is_some() && is_imported(file)) {
            self.savers.borrow_mut().catch_up(file, false);
            // If any are left, the writes have changed nothing.
            (it.stage, it.reads) = (None, it.reads.and(it.later_reads.take().unwrap_or_default()));
        }
    }
}

impl Activity {
    /// Returns whether there was one.
    fn forget_an_opener(&mut self) -> bool {
        self.openers.checked_sub(1).map(|rest| self.openers = rest).is_some()
    }

    fn count_a_glance(&mut self) {
        let reads = self.later_reads.as_mut().unwrap_or(&mut self.reads);
        reads.count = reads.count.saturating_add(std::mem::take(&mut self.has_a_glance).into());
    }

    fn write(&mut self, stage: Stage) {
        self.count_a_glance();
        // Whoever has read it between two writes may lack any of their lines.
        self.reads = self.reads.and(*self.later_reads.get_or_insert_default());
        (self.stage, self.is_counted) = (Some(stage), false);
    }

    fn miss(&mut self, stage: Stage) {
        self.later_reads.get_or_insert_default().some_are_unseen = true;
        self.write(stage);
    }
}
