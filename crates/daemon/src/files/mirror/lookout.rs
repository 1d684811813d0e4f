//! Which files a look has to examine. It is all of them unless the system has been announcing every change since the
//! last look, and now and then in any case: a write through `mmap` is announced only when the file is closed.

use crate::files::import::Walk;
use crate::files::probe;
use crate::platform::{Changed, Changes};
use cap_std::fs::Dir;
use std::collections::HashSet;
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

/// Between two scans of a folder whose changes are all announced. With that, they take under a thousandth of the time.
const SCAN_PAUSE: Duration = Duration::from_secs(30);
const SCAN_PAUSE_FOR_EACH_FILE: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct Lookout {
    changes: Option<Changes>,
    /// None if the next look is to be one.
    next_scan: Option<Instant>,
}

impl Lookout {
    pub fn take(&mut self, root: &Dir) -> Changed {
        let mut changed = self.changes.as_mut().map(Changes::take).unwrap_or_default();
        if self.is_scan_due(root) || changed.is_anything {
            (changed.is_anything, self.next_scan) = (true, Some(Instant::now()));
        }
        changed
    }

    /// As it is when another folder has been put in the place of the `root`.
    pub fn is_scan_due(&mut self, root: &Dir) -> bool {
        self.watch_folder(root, Path::new(""));
        self.next_scan.is_none_or(|at| at <= Instant::now())
    }

    pub fn scan_next_time(&mut self) {
        self.next_scan = None;
    }

    /// For each walk, before any file is sorted out of it.
    pub fn follow(&mut self, root: &Dir, walk: &Walk) {
        let pause = SCAN_PAUSE + SCAN_PAUSE_FOR_EACH_FILE * walk.files.len() as u32;
        self.next_scan = self.next_scan.map(|at| if at <= Instant::now() { Instant::now() + pause } else { at });
        let folders = HashSet::<&Path>::from_iter(walk.folders.iter().map(|it| &**it));
        let files = HashSet::<&Path>::from_iter(walk.files.iter().map(|it| &**it));
        self.changes.iter_mut().for_each(|it| it.retain(|path| files.contains(path) || folders.contains(path)));
        folders.iter().for_each(|folder| self.watch_folder(root, folder));
    }

    /// A file may have come between the walk and a new watch on its folder, so that takes another scan.
    fn watch_folder(&mut self, root: &Dir, folder: &Path) {
        let mut watch = || -> io::Result<bool> {
            probe::before_watch().inspect_err(|_| self.changes = None)?;
            match &mut self.changes {
                Some(changes) => changes,
                none => none.insert(Changes::open()?),
            }
            .watch_folder(root, folder)
        };
        if watch().unwrap_or(true) {
            self.scan_next_time();
        }
    }

    /// Before its stamp is taken.
    pub fn watch_file(&mut self, root: &Dir, file: &Path) {
        self.changes.iter_mut().for_each(|it| it.watch_file(root, file));
    }

    pub fn is_watched(&self, file: &Path) -> bool {
        self.changes.as_ref().is_some_and(|it| it.is_watched(file))
    }

    /// Until a change is announced.
    pub async fn wait(&mut self) {
        if let Some(changes) = self.changes.as_mut().filter(|_| self.next_scan.is_some()) {
            changes.wait().await;
        }
    }
}
