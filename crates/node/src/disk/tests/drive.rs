//! Makes reads fail as they do behind the kernel's cache, and lets a test look at the files before each write or
//! sync, and fail that.

use crate::disk::pages::{PAGE_BYTES, Page};
use std::cell::Cell;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::{Arc, Mutex};

/// While the kernel reads ahead, a bad sector fails so many pages.
const FOLIO_PAGES: usize = 64;

thread_local! {
    /// How much later a commit finds its file's change time than a start does, as when a power cut has lost the inode's update.
    pub static INODE_LAG_SECONDS: Cell<i64> = const { Cell::new(0) };
    pub static READS_AHEAD: Cell<bool> = const { Cell::new(true) };
    /// The most that redb has asked for at once.
    pub static LONGEST_READ: Cell<usize> = const { Cell::new(0) };
    pub static READS: Cell<usize> = const { Cell::new(0) };
}

static FAULTS: Mutex<Vec<(u64, Effect)>> = Mutex::new(Vec::new());

#[derive(Clone)]
enum Effect {
    Unreadable(Range<usize>),
    BeforeSync(Arc<dyn Fn() + Send + Sync>),
    BeforeWrite(Arc<dyn Fn() -> io::Result<()> + Send + Sync>),
}

/// It lasts until it is dropped. The file is held open, so that no other gets its inode.
pub struct Fault(File);

impl Fault {
    pub fn unreadable(file: &Path, pages: Range<usize>) -> Fault {
        Fault::new(file, Effect::Unreadable(pages))
    }

    pub fn before_each_write(file: &Path, look: impl Fn() -> io::Result<()> + Send + Sync + 'static) -> Fault {
        Fault::new(file, Effect::BeforeWrite(Arc::new(look)))
    }

    /// Only for a log's files.
    pub fn before_each_sync(file: &Path, look: impl Fn() + Send + Sync + 'static) -> Fault {
        Fault::new(file, Effect::BeforeSync(Arc::new(look)))
    }

    fn new(file: &Path, effect: Effect) -> Fault {
        let file = File::open(file).unwrap();
        FAULTS.lock().unwrap().push((inode(&file), effect));
        Fault(file)
    }
}

impl Drop for Fault {
    fn drop(&mut self) {
        FAULTS.lock().unwrap().retain(|(of, _)| *of != inode(&self.0));
    }
}

fn inode(file: &File) -> u64 {
    file.metadata().unwrap().ino()
}

fn effects(file: &File) -> Vec<Effect> {
    let inode = inode(file);
    FAULTS.lock().unwrap().iter().filter(|(of, _)| *of == inode).map(|(_, effect)| effect.clone()).collect()
}

pub fn before_read(file: &File, offset: u64, len: usize) -> io::Result<()> {
    READS.set(READS.get() + 1);
    let unit = if READS_AHEAD.get() { FOLIO_PAGES } else { 1 };
    let first = offset as usize / PAGE_BYTES / unit * unit;
    let end = (offset as usize + len).div_ceil(PAGE_BYTES).next_multiple_of(unit);
    let is_hit = |effect: &Effect| matches!(effect, Effect::Unreadable(bad) if bad.start < end && first < bad.end);
    if len > 0 && effects(file).iter().any(is_hit) { Err(io::Error::from_raw_os_error(libc::EIO)) } else { Ok(()) }
}

pub fn before_write(file: &File) -> io::Result<()> {
    effects(file).iter().try_for_each(|effect| if let Effect::BeforeWrite(look) = effect { look() } else { Ok(()) })
}

/// If a page of the run fails, those before it are written, as on a disk that fills.
pub fn before_run(file: &File, first: usize, pages: &[Page]) -> io::Result<()> {
    (0..pages.len()).try_for_each(|at| {
        before_write(file)
            .inspect_err(|_| file.write_all_at(pages[..at].as_flattened(), (first * PAGE_BYTES) as u64).unwrap())
    })
}

pub fn before_sync(file: &File) -> io::Result<()> {
    for effect in effects(file) {
        if let Effect::BeforeSync(look) = effect {
            look();
        }
    }
    before_write(file)
}
