//! All that the protocol asks of a disk: two logs, which are appended to by turns, and a table of blobs that changes
//! atomically.

use driftline_text::SwapFile;
use std::sync::Arc;

/// The bytes under one key of a disk's table.
pub type Blob = Arc<[u8]>;

/// After any of these the peer must be dropped, and opened again from what the disk really holds.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    /// There is no room for a write.
    #[error("the disk is full")]
    Full,
    /// The system refused a call, for this reason.
    #[error("the disk failed: {0}")]
    Failed(String),
    /// Reads of this file fail, and nothing stands in for it. That may pass.
    #[error("the disk is failing: `{0}` cannot be read")]
    Unreadable(String),
    /// The thing named here is not as it was written.
    #[error("{0} is damaged on disk")]
    Damaged(String),
    /// The disk was written by another version of the program.
    #[error("the data on disk has format {found}, and this build reads format {expected}")]
    Format {
        /// The format on the disk.
        found: u32,
        /// The one that this build reads.
        expected: u32,
    },
}

/// A log, as a start finds it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogContents {
    /// The one that it was last emptied for. None if it is new, or nothing of it can be read.
    pub generation: Option<u32>,
    /// What has been appended since, without any torn commit. So whatever is no sound frame is a loss.
    pub frames: Vec<u8>,
}

impl LogContents {
    /// Stands for any number of commits that are missing at the end.
    pub const LOST: u8 = 0;
}

/// What a scrub has seen of the log in use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogHealth {
    /// No damage.
    Sound,
    /// One of its copies is damaged, or all are.
    Damaged,
}

/// How far a disk has got with the syncs that nobody waits for.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogProgress {
    /// How many were begun, and have not succeeded. They end in the order in which they began.
    pub unfinished: u64,
    /// Why those never will. Their frames have been taken back.
    pub failure: Option<DiskError>,
}

/// How much space the volume has left, as the driver sees it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Room {
    /// The driver cannot tell.
    #[default]
    Unknown,
    /// So many bytes are free. Only a part of that may gather in the logs, since a flush that does not fit can never empty them.
    Free(u64),
    /// The rest is for cleanup. The peer takes documents only while it lacks some of the newest checkpoint.
    Spent,
}

/// Checksums are the caller's business.
pub trait Disk: Send {
    /// Makes this log, 0 or 1, the one that the calls about a log mean.
    fn choose_log(&mut self, which: usize);

    /// Only a start asks.
    fn read_log(&mut self) -> Result<LogContents, DiskError>;

    /// Adds to the log. A crash before the next sync has ended keeps all that was added since the last, or none of it.
    fn append_log(&mut self, bytes: &[u8]) -> Result<(), DiskError>;

    /// Waits until all of the log is durable.
    fn sync_log(&mut self) -> Result<(), DiskError>;

    /// Like [`Disk::sync_log`], but it may return at once. The driver polls the peer when the sync has ended.
    fn begin_log_sync(&mut self) -> Result<(), DiskError> {
        self.sync_log()
    }

    /// It never waits.
    fn log_progress(&mut self) -> LogProgress {
        LogProgress::default()
    }

    /// Empties the log, durably, for frames of this generation.
    fn empty_log(&mut self, generation: u32) -> Result<(), DiskError>;

    /// Syncs the chosen log, then empties the other for this generation, and chooses that. It may return at once, if all that
    /// is written later, to a log or to the blobs, reaches the disk only afterwards. A failure then shows as one of theirs.
    fn change_log(&mut self, to: usize, generation: u32) -> Result<(), DiskError> {
        self.sync_log()?;
        self.choose_log(to);
        self.empty_log(generation)
    }

    /// A start has found a loss, and its first flush will empty both logs.
    fn give_up_logs(&mut self) {}

    /// The format of the slots, if the driver can tell. It counts only if both copies of the head are lost.
    fn presumed_format(&self) -> Option<u32> {
        None
    }

    /// Whether the blobs are known to have been newer once. Only a start asks.
    fn has_gone_back(&mut self) -> Result<bool, DiskError> {
        Ok(false)
    }

    /// [`DiskError::Damaged`] from this call means only that this blob cannot be read.
    fn read_blob(&mut self, key: u64) -> Result<Option<Blob>, DiskError>;

    /// The keys of all blobs, in any order.
    fn blob_keys(&mut self) -> Result<Vec<u64>, DiskError>;

    /// Begins to write each blob, or to delete it if there is none: all or nothing, and after any that were begun before.
    /// Reads see them at once. A failure may show in any later call.
    fn write_blobs(&mut self, blobs: Vec<(u64, Option<Blob>)>) -> Result<(), DiskError>;

    /// Whether it would take long to wait for them.
    fn is_writing_blobs(&self) -> bool;

    /// Waits until they are durable.
    fn sync_blobs(&mut self) -> Result<(), DiskError>;

    /// Checks about so many more bytes of whatever it keeps twice, and mends them. Only a flush can mend the log.
    fn scrub(&mut self, _bytes: usize) -> Result<LogHealth, DiskError> {
        Ok(LogHealth::Sound)
    }

    /// Begins to rid its files of the blobs that have been replaced or deleted. It finishes that by itself, even after a crash.
    fn clear_free_space(&mut self) -> Result<(), DiskError> {
        Ok(())
    }

    /// An empty file for the fleet's old streams, which otherwise stay in memory. Only a start asks.
    fn take_swap_file(&mut self) -> Option<Box<dyn SwapFile>> {
        None
    }

    /// The space that the logs and the blobs take.
    fn used_bytes(&self) -> u64;
}
