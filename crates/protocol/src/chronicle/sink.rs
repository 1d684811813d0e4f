//! The driver's end of the notes, and what it says back: how far behind it is, and how much memory there is.

use super::notes::Note;
use super::replay::Piece;
use crate::store::Room;
use std::sync::Arc;
use std::time::Duration;

/// Compaction waits while the driver has more than this to play, unless it has made no progress for so long.
const COMPACTION_PATIENCE: (u64, Duration) = (4 << 20, Duration::from_secs(120));
/// The same for a neighbour's base. Its link's later messages wait with it, so it has less patience.
const INSTALL_PATIENCE: (u64, Duration) = (32 << 20, Duration::from_secs(5));
/// A little above where a peer stops taking edits.
const TIGHT_BYTES: u64 = 24 << 20;

/// Where a peer's notes go. No call may wait for the thread that plays them.
pub trait Sink: Send {
    /// Any note.
    fn take(&mut self, note: Note);

    /// Keeps part of a [`Recording`](super::Recording), in memory or elsewhere. None if there is no room, and it is not `needed`.
    fn stash(&mut self, bytes: Vec<u8>, _needed: Need) -> Option<Arc<dyn Piece>> {
        Some(Arc::new(bytes))
    }

    /// The driver polls the peer whenever the backlog has shrunk.
    fn gauge(&self) -> Option<Gauge> {
        None
    }

    /// Whether work may begin that takes between `least` and `most` bytes of memory.
    fn admits(&mut self, _: Work, _least: u64, _most: u64) -> bool {
        true
    }
}

impl<F: FnMut(Note) + Send> Sink for F {
    fn take(&mut self, note: Note) {
        self(note)
    }
}

/// What may take much memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// A compaction, or work on history's files. No edit waits for it.
    Tidying,
    /// Putting a neighbour's base in place. All that comes from that neighbour waits for it.
    Install,
}

/// What depends on a recording.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// Without it, history has a gap.
    Versions,
    /// A client's answer or an erasure does, so it is kept whatever that costs.
    Request,
}

/// Reads the present backlog.
pub type Gauge = Arc<dyn Fn() -> Backlog + Send + Sync>;

/// The copies that the driver has been told, and has yet to play.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    /// Of their pieces.
    pub bytes: u64,
    /// Since it last finished any note.
    pub stalled: Duration,
    /// For how long it has been unable to write, if it is. What it is told meanwhile may be lost.
    pub failing: Option<Duration>,
}

impl Backlog {
    /// Whether a compaction should wait for it. A volume with little `room` needs the compaction more than history does.
    pub fn holds_up_compaction(self, room: Room) -> bool {
        let is_tight = room == Room::Spent || matches!(room, Room::Free(bytes) if bytes < TIGHT_BYTES);
        self.holds_up(COMPACTION_PATIENCE) || !is_tight && self.failing.is_some_and(|it| it < COMPACTION_PATIENCE.1)
    }

    /// Whether a neighbour's base should.
    pub fn holds_up_installs(self) -> bool {
        self.holds_up(INSTALL_PATIENCE)
    }

    fn holds_up(self, (most_bytes, longest): (u64, Duration)) -> bool {
        self.bytes > most_bytes && self.stalled < longest
    }
}
