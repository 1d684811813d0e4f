//! Which files may have changed, as Linux announces it.
//!
//! Each file has a watch of its own, since a write by way of a hard link is announced only in the folder of that link.
//! This is another queue than that of [`Notices`](super::Notices): the kernel merges a run of writes only if no other
//! notice comes in between, and those must not overflow.

use super::Changed;
use super::notices::{path_for_a_watch, until_readable};
use cap_std::fs::Dir;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use std::collections::HashMap;
use std::ffi::OsStr;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

/// ext4, XFS, Btrfs, tmpfs, F2FS, ZFS, bcachefs, overlay, eCryptfs, FAT, exFAT and NTFS. Any other volume may be changed
/// behind this kernel's back, as a share or a virtual machine's folder is.
const LOCAL_VOLUMES: [u32; 12] = [
    0xef53,
    0x5846_5342,
    0x9123_683e,
    0x0102_1994,
    0xf2f5_2010,
    0x2fc1_2fc1,
    0xca45_1a4e,
    0x794c_7630,
    0xf15f,
    0x4d44,
    0x2011_bab0,
    0x7366_746e,
];
const OF_CONTENTS: WatchFlags =
    WatchFlags::MODIFY.union(WatchFlags::CLOSE_WRITE).union(WatchFlags::ATTRIB).union(WatchFlags::DONT_FOLLOW);

pub struct Changes {
    inotify: OwnedFd,
    watches: HashMap<PathBuf, i32>,
    /// A file with hard links has one watch for them all.
    paths: HashMap<i32, Vec<PathBuf>>,
    /// Files leave the rest of the user's watches to folders, and to other programs.
    most_watches: usize,
    changed: Changed,
}

impl Changes {
    /// Fails if the system has no more queues to give.
    pub fn open() -> io::Result<Changes> {
        let inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        let limit = std::fs::read_to_string("/proc/sys/fs/inotify/max_user_watches").ok();
        let most_watches = limit.and_then(|it| it.trim().parse::<usize>().ok()).unwrap_or(8192) / 2;
        let (watches, paths, changed) = Default::default();
        Ok(Changes { inotify, watches, paths, most_watches, changed })
    }

    /// The names right inside it. Returns whether that is new. Fails if its changes would not all be announced.
    pub fn watch_folder(&mut self, root: &Dir, folder: &Path) -> io::Result<bool> {
        let kinds = OF_CONTENTS | WatchFlags::CREATE | WatchFlags::DELETE | WatchFlags::MOVE | WatchFlags::ONLYDIR;
        let is_new = self.watch(root, folder, kinds)?;
        if is_new && !LOCAL_VOLUMES.contains(&(rustix::fs::statfs(path_for_a_watch(root, folder))?.f_type as u32)) {
            self.unwatch(folder);
            return Err(io::ErrorKind::Unsupported.into());
        }
        Ok(is_new)
    }

    /// The file that has this path now, if there is a watch to spare.
    pub fn watch_file(&mut self, root: &Dir, file: &Path) {
        // If a folder has taken its place, that keeps what it is watched for.
        let kinds = OF_CONTENTS | WatchFlags::MOVE_SELF | WatchFlags::DELETE_SELF | WatchFlags::MASK_ADD;
        if self.watches.len() < self.most_watches || self.is_watched(file) {
            let _or_it_is_not_watched = self.watch(root, file, kinds);
        }
    }

    fn watch(&mut self, root: &Dir, path: &Path, kinds: WatchFlags) -> io::Result<bool> {
        let watch = inotify::add_watch(&self.inotify, path_for_a_watch(root, path), kinds);
        if watch.is_ok_and(|it| self.watches.get(path) == Some(&it)) {
            return Ok(false);
        }
        self.unwatch(path);
        self.watches.insert(path.into(), watch?);
        self.paths.entry(watch?).or_default().push(path.into());
        Ok(true)
    }

    pub fn is_watched(&self, path: &Path) -> bool {
        self.watches.contains_key(path)
    }

    pub fn retain(&mut self, is_wanted: impl Fn(&Path) -> bool) {
        Vec::from_iter(self.watches.keys().filter(|it| !is_wanted(it)).cloned()).iter().for_each(|it| self.unwatch(it));
    }

    fn unwatch(&mut self, path: &Path) {
        let Some(watch) = self.watches.remove(path) else { return };
        let paths = self.paths.entry(watch).or_default();
        paths.retain(|it| it != path);
        if paths.is_empty() {
            self.paths.remove(&watch);
            let _or_its_file_is_gone = inotify::remove_watch(&self.inotify, watch);
        }
    }

    /// All since the last call. Hidden files are left out.
    pub fn take(&mut self) -> Changed {
        self.fetch();
        std::mem::take(&mut self.changed)
    }

    /// Until there is something to take.
    pub async fn wait(&mut self) {
        self.fetch();
        while !self.changed.is_anything && self.changed.files.is_empty() {
            until_readable(self.inotify.try_clone()).await;
            self.fetch();
        }
    }

    fn fetch(&mut self) {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&self.inotify, &mut buffer);
        while let Ok(event) = events.next() {
            let (kind, name) = (event.events(), event.file_name().map(|name| OsStr::from_bytes(name.to_bytes())));
            if kind.intersects(ReadFlags::ISDIR | ReadFlags::QUEUE_OVERFLOW | ReadFlags::UNMOUNT) {
                self.changed.is_anything = true;
            } else if name.is_none_or(|name| !name.as_bytes().starts_with(b".")) {
                let paths = self.paths.get(&event.wd()).into_iter().flatten();
                self.changed.files.extend(paths.map(|path| name.map_or_else(|| path.clone(), |name| path.join(name))));
            }
            if kind.contains(ReadFlags::IGNORED) {
                self.paths.remove(&event.wd()).iter().flatten().for_each(|path| _ = self.watches.remove(path));
            }
        }
    }
}
