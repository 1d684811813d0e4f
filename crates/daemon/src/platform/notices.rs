//! The writes to a folder's files, as Linux announces them.

use super::Notice;
use cap_std::fs::Dir;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use std::collections::HashMap;
use std::ffi::OsStr;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

pub struct Notices {
    queue: OwnedFd,
    folders: HashMap<i32, PathBuf>,
}

impl Notices {
    /// None if the system has no more queues to give.
    pub fn open() -> Option<Notices> {
        let queue = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok()?;
        Some(Notices { queue, folders: HashMap::new() })
    }

    /// The files right inside `folder`, if the system has a watch to spare. Returns whether that is new.
    pub fn watch(&mut self, root: &Dir, folder: &Path) -> bool {
        let path = Path::new("/proc/self/fd").join(root.as_raw_fd().to_string()).join(folder);
        let kinds = WatchFlags::MODIFY | WatchFlags::CLOSE_WRITE | WatchFlags::MOVE | WatchFlags::DONT_FOLLOW;
        inotify::add_watch(&self.queue, path, kinds)
            .is_ok_and(|watch| self.folders.insert(watch, folder.into()).is_none())
    }

    /// All since the last call, in order.
    pub fn take(&mut self) -> Vec<Notice> {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let (mut events, mut all, mut left) = (inotify::Reader::new(&self.queue, &mut buffer), Vec::new(), None);
        while let Ok(event) = events.next() {
            let (kind, name) = (event.events(), event.file_name().map(|name| OsStr::from_bytes(name.to_bytes())));
            match self.folders.get(&event.wd()).zip(name).map(|(folder, name)| folder.join(name)) {
                Some(file) if kind.contains(ReadFlags::MODIFY) => all.push(Notice::Written(file)),
                Some(file) if kind.contains(ReadFlags::CLOSE_WRITE) => all.push(Notice::Closed(file)),
                Some(file) if kind.contains(ReadFlags::MOVED_FROM) => left = Some((event.cookie(), file)),
                Some(to) => {
                    all.push(Notice::Moved { from: left.take().filter(|it| it.0 == event.cookie()).map(|it| it.1), to })
                }
                None if kind.contains(ReadFlags::QUEUE_OVERFLOW) => all.push(Notice::SomeAreLost),
                None if kind.contains(ReadFlags::IGNORED) => drop(self.folders.remove(&event.wd())),
                None => {}
            }
        }
        all
    }
}
