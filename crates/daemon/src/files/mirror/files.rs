//! A mirror's files. A look goes through those that are awake, so that its cost is that of the changes.

use super::file::File;
use crate::files::writes::Writes;
use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};

#[derive(Default)]
pub struct Files {
    pub awake: BTreeMap<PathBuf, File>,
    /// Each is settled, is watched, and has its document's version.
    asleep: HashMap<PathBuf, File>,
    sleeping_tripwires: usize,
}

impl Files {
    pub fn get(&self, path: &Path) -> Option<&File> {
        self.asleep.get(path).or_else(|| self.awake.get(path))
    }

    pub fn wake(&mut self, path: &Path, writes: &Writes) -> Option<&mut File> {
        if let Some((path, mut file)) = self.asleep.remove_entry(path) {
            self.sleeping_tripwires -= usize::from(file.tripwire.is_some());
            (file.stage, file.reads) = (writes.stage_of(&path), writes.reads_of(&path));
            self.awake.insert(path, file);
        }
        self.awake.get_mut(path)
    }

    pub fn wake_each(&mut self, writes: &Writes, is_meant: impl Fn(&Path) -> bool) {
        for path in Vec::from_iter(self.asleep.keys().filter(|it| is_meant(it)).cloned()) {
            self.wake(&path, writes);
        }
    }

    pub fn put_to_sleep(&mut self, may_sleep: impl Fn(&Path, &File) -> bool) {
        for (path, file) in self.awake.extract_if(.., |path, file| file.is_settled() && may_sleep(path, file)) {
            self.sleeping_tripwires += usize::from(file.tripwire.is_some());
            self.asleep.insert(path, file);
        }
    }

    pub fn spare_tripwires(&self, most: usize) -> std::ops::Range<usize> {
        let awake = self.awake.values().filter(|file| file.tripwire.is_some() && file.is_imported).count();
        self.sleeping_tripwires + awake..most
    }
}
