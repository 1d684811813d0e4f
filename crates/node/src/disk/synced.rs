//! How much of each log a disk had synced when it was closed.
//!
//! A commit whose sync fails is taken back out of the files. But a volume that the failure has made read-only refuses that
//! write, and the kernel goes on showing a commit that the next boot will lack.

use driftline_protocol::store::LogContents;
use std::sync::{Arc, OnceLock};

/// A handle: it is filled in once the disk that gave it has been dropped. The default cuts nothing off.
#[derive(Clone, Default)]
pub struct SyncedEnds(Arc<OnceLock<[(u32, u64); 2]>>);

impl SyncedEnds {
    /// The generation and the length of each log.
    pub(super) fn set(&self, ends: [(u32, u64); 2]) {
        self.0.get_or_init(|| ends);
    }

    /// Takes off all that was written since. A log of another generation was being emptied, and has no frames.
    pub(super) fn cut_back(&self, logs: &mut [LogContents; 2]) {
        for (log, &(generation, len)) in logs.iter_mut().zip(self.0.get().into_iter().flatten()) {
            if log.generation == Some(generation) {
                log.frames.truncate(len as usize);
            }
        }
    }
}
