//! The reads and writes of a folder's files, as Linux announces them.

use super::Notice;
use super::writers::is_on_a_network;
use cap_std::fs::Dir;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::rc::{Rc, Weak};
use tokio::net::unix::pipe;

pub struct Notices(Rc<RefCell<Queue>>);

struct Queue {
    inotify: OwnedFd,
    folders: HashMap<i32, PathBuf>,
    /// Fetched from the kernel, and not taken yet.
    backlog: Vec<Notice>,
    /// Written to, and not closed since.
    open: HashSet<PathBuf>,
}

thread_local! {
    /// A notice names no process, so the thread that takes them has to [point out its own reads](unnoticed).
    static CURRENT: RefCell<Weak<RefCell<Queue>>> = const { RefCell::new(Weak::new()) };
}

impl Notices {
    /// Fails if the system has no more queues to give.
    pub fn open() -> io::Result<Notices> {
        let inotify = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        let (folders, backlog, open) = Default::default();
        let queue = Rc::new(RefCell::new(Queue { inotify, folders, backlog, open }));
        CURRENT.set(Rc::downgrade(&queue));
        Ok(Notices(queue))
    }

    /// The files right inside `folder`. Returns whether that is new. Fails if the system has no watch to spare.
    pub fn watch(&mut self, root: &Dir, folder: &Path) -> io::Result<bool> {
        let path = path_for_a_watch(root, folder);
        let kinds = WatchFlags::OPEN | WatchFlags::ACCESS | WatchFlags::MODIFY | WatchFlags::CLOSE | WatchFlags::MOVE;
        let mut queue = self.0.borrow_mut();
        let watch = inotify::add_watch(&queue.inotify, &path, kinds | WatchFlags::DONT_FOLLOW)?;
        if queue.folders.get(&watch).is_some_and(|known| known == folder) {
            return Ok(false);
        } else if is_on_a_network(&rustix::fs::statfs(&path)?) {
            // What other machines do there is not announced.
            return Err(io::ErrorKind::Unsupported.into());
        }
        queue.folders.insert(watch, folder.into());
        Ok(true)
    }

    /// All since the last call, in order.
    pub fn take(&mut self) -> Vec<Notice> {
        let mut queue = self.0.borrow_mut();
        queue.fetch();
        std::mem::take(&mut queue.backlog)
    }

    /// Until there is something to take.
    pub async fn wait(&self) {
        while self.0.borrow_mut().fetch() == 0 {
            let inotify = self.0.borrow().inotify.try_clone();
            until_readable(inotify).await;
        }
    }
}

pub(super) fn path_for_a_watch(root: &Dir, path: &Path) -> PathBuf {
    Path::new("/proc/self/fd").join(root.as_raw_fd().to_string()).join(path)
}

/// Or for a moment, if the system has no means left to wait for that.
pub(super) async fn until_readable(queue: io::Result<OwnedFd>) {
    if async { pipe::Receiver::from_owned_fd_unchecked(queue?)?.readable().await }.await.is_err() {
        tokio::time::sleep(std::time::Duration::from_millis(250)).await;
    }
}

/// Leaves out the notices of a `call` that opens `file` once, or closes it. If another program opens it in that moment,
/// all of them stay.
pub fn unnoticed<T>(file: &Path, call: impl FnOnce() -> T) -> T {
    let Some(queue) = CURRENT.with_borrow(Weak::upgrade) else { return call() };
    let start = queue.borrow_mut().fetch();
    let result = call();
    let mut queue = queue.borrow_mut();
    queue.fetch();
    let mut during = queue.backlog.split_off(start);
    if during.iter().filter(|it| matches!(it, Notice::Opened(it) if it == file)).count() <= 1 {
        during.retain(|it| !matches!(it, Notice::Opened(it) | Notice::Read(it) | Notice::Released(it) if it == file));
    }
    queue.backlog.append(&mut during);
    result
}

/// Empties the kernel's queue. To read a folder is announced too, so a walk through thousands would make that overflow.
pub fn make_room_for_notices() {
    CURRENT.with_borrow(Weak::upgrade).inspect(|queue| _ = queue.borrow_mut().fetch());
}

/// Whether a write to `file` has been announced, and no close since.
pub(super) fn is_left_open(file: &Path) -> bool {
    CURRENT.with_borrow(Weak::upgrade).is_some_and(|queue| {
        let mut queue = queue.borrow_mut();
        queue.fetch();
        queue.open.contains(file)
    })
}

impl Queue {
    /// Returns the length of the backlog.
    fn fetch(&mut self) -> usize {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let (mut events, mut left, mut displaced) = (inotify::Reader::new(&self.inotify, &mut buffer), None, None);
        while let Ok(event) = events.next() {
            let (kind, name) = (event.events(), event.file_name().map(|name| OsStr::from_bytes(name.to_bytes())));
            if kind.contains(ReadFlags::ISDIR) {
                continue;
            }
            let Some(file) = self.folders.get(&event.wd()).zip(name).map(|(folder, name)| folder.join(name)) else {
                if kind.contains(ReadFlags::QUEUE_OVERFLOW) {
                    self.open.clear();
                    self.backlog.push(Notice::SomeAreLost);
                } else if kind.contains(ReadFlags::IGNORED) {
                    self.folders.remove(&event.wd());
                }
                continue;
            };
            match kind {
                ReadFlags::OPEN => self.backlog.push(Notice::Opened(file)),
                ReadFlags::ACCESS => self.backlog.push(Notice::Read(file)),
                ReadFlags::CLOSE_NOWRITE => self.backlog.push(Notice::Released(file)),
                ReadFlags::MODIFY => {
                    self.open.insert(file.clone());
                    self.backlog.push(Notice::Written(file));
                }
                ReadFlags::CLOSE_WRITE => {
                    self.open.remove(&file);
                    self.backlog.push(Notice::Closed(file));
                }
                ReadFlags::MOVED_FROM => {
                    // A swap is announced as two moves, of which the second is of the file that the first has displaced.
                    let is_open = self.open.remove(&file) | (displaced.take().as_ref() == Some(&file));
                    left = Some((event.cookie(), file, is_open));
                }
                ReadFlags::MOVED_TO => {
                    let (from, is_open) =
                        left.take().filter(|it| it.0 == event.cookie()).map(|it| (it.1, it.2)).unzip();
                    displaced = self.open.take(&file);
                    self.open.extend((is_open == Some(true)).then(|| file.clone()));
                    self.backlog.push(Notice::Moved { from, to: file });
                }
                _ => {}
            }
        }
        self.backlog.len()
    }
}
