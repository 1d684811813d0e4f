//! Lets a test step in before each change that this thread makes to a folder, to kill it, fill its disk or save a file.

pub use crate::platform::unnoticed;

use std::cell::RefCell;
use std::io;
use std::rc::Rc;

pub trait Probe {
    /// An error takes the place of the change.
    fn before_change(&self) -> io::Result<()>;
    /// An error takes the place of a watch on a folder.
    fn before_watch(&self) -> io::Result<()> {
        Ok(())
    }
    /// NFS cannot.
    fn can_swap(&self) -> bool {
        true
    }
    /// A user has few queues for that, and a test that does all by itself has no use for them.
    fn may_tell_processes_apart(&self) -> bool {
        true
    }
    /// Gets what would go to standard error.
    fn hear(&self, line: &str);
}

thread_local! {
    static ATTACHED: RefCell<Option<Rc<dyn Probe>>> = const { RefCell::new(None) };
}

pub fn attach(probe: Rc<dyn Probe>) {
    ATTACHED.set(Some(probe));
}

pub(super) fn attached() -> Option<Rc<dyn Probe>> {
    ATTACHED.with_borrow(Clone::clone)
}

pub(super) fn before_watch() -> io::Result<()> {
    attached().map_or(Ok(()), |probe| probe.before_watch())
}

/// Every call that creates, writes, renames or removes a file goes through this.
pub(super) fn change<T>(call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    attached().map_or(Ok(()), |probe| probe.before_change())?;
    call()
}

/// The same for a call that swaps two files. The inner error is its own.
pub(super) fn swap(call: impl FnOnce() -> io::Result<()>) -> io::Result<io::Result<()>> {
    let can_swap = attached().is_none_or(|probe| probe.can_swap());
    change(|| Ok(if can_swap { call() } else { Err(io::ErrorKind::Unsupported.into()) }))
}
