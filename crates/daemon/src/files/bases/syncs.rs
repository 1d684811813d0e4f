//! One sync of a folder serves every thread that was waiting when it began.

use crate::platform::sync_folder;
use cap_std::fs::Dir;
use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

#[derive(Default)]
pub struct FolderSyncs(Mutex<HashMap<PathBuf, Arc<Syncs>>>);

#[derive(Default)]
pub struct Syncs {
    begun: AtomicU64,
    /// The number of the last that has succeeded, and of the last that has failed. It is held during each.
    ended: Mutex<(u64, Option<(u64, io::ErrorKind)>)>,
}

impl FolderSyncs {
    /// Makes the names in `folder` durable, as they were at the call.
    pub fn sync(&self, root: &Dir, folder: &Path) -> io::Result<()> {
        let syncs = self.0.lock().expect("nothing panics with it").entry(folder.into()).or_default().clone();
        syncs.share(|| sync_folder(root, folder))
    }
}

impl Syncs {
    /// Succeeds once a `sync` has that began after this call. A failure is reported to only one sync, so it is shared too.
    pub fn share(&self, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        // One that is under way may have begun before the caller's change.
        let too_early = self.begun.load(Ordering::SeqCst);
        let (succeeded, failed) = &mut *self.ended.lock().expect("nothing panics with it");
        match *failed {
            Some((number, kind)) if number > too_early => Err(kind.into()),
            _ if *succeeded > too_early => Ok(()),
            _ => {
                let number = self.begun.fetch_add(1, Ordering::SeqCst) + 1;
                sync().inspect(|()| *succeeded = number).inspect_err(|error| *failed = Some((number, error.kind())))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_thread_goes_on_before_a_sync_that_began_after_its_change() {
        let (syncs, [changes, durable]) = (Syncs::default(), [0, 0].map(AtomicU64::new));
        let sync = || {
            let covered = changes.load(Ordering::SeqCst);
            std::thread::sleep(std::time::Duration::from_micros(200));
            durable.store(covered, Ordering::SeqCst);
            Ok(())
        };
        let change = || {
            let own = changes.fetch_add(1, Ordering::SeqCst) + 1;
            syncs.share(sync).unwrap();
            assert!(durable.load(Ordering::SeqCst) >= own);
        };
        std::thread::scope(|scope| (0..16).for_each(|_| drop(scope.spawn(|| (0..100).for_each(|_| change())))));
        assert!(syncs.begun.into_inner() < 1600, "none was shared");
    }
}
