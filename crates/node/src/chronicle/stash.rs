//! Where copies wait for history's thread: a few megabytes in memory, and the rest in files without a name beside the peer's data.
//!
//! Compaction and catching up pause while much waits here. But one parcel, one reading of the ledger or one long journal can
//! bring any amount within a turn, and that can be neither put off nor held in memory.

use crate::files::{File, Folder, OnDisk};
use driftline_protocol::chronicle::{Backlog, Need, Piece};
use std::borrow::Cow;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Instant;

const USUAL_MEMORY_BYTES: u64 = 8 << 20;
/// While the disk takes nothing, memory takes one more piece as long as it has no more than this.
const MOST_MEMORY_BYTES: u64 = 32 << 20;
const MOST_BYTES: u64 = 4 << 30;
/// A file goes with its last piece, so a new one is begun now and then.
const FILE_BYTES: u64 = 64 << 20;

#[derive(Clone, Default)]
pub struct Stash {
    /// None if there is only memory.
    folder: Option<Arc<OnDisk>>,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    bytes: u64,
    in_memory_bytes: u64,
    /// When the thread last finished a note, or was first given a piece.
    moved: Option<Instant>,
    /// The one that is being filled, with its length.
    file: (Weak<Mutex<std::fs::File>>, u64),
}

enum Place {
    Memory(Vec<u8>),
    File(Arc<Mutex<std::fs::File>>, u64),
}

struct Stashed {
    place: Place,
    len: u64,
    stash: Stash,
}

pub fn locked<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Stash {
    pub fn new(folder: PathBuf) -> Stash {
        Stash { folder: Some(Arc::new(OnDisk(folder))), ..Stash::default() }
    }

    /// See [`Sink::stash`](driftline_protocol::chronicle::Sink::stash).
    pub fn keep(&self, bytes: Vec<u8>, need: Need) -> Option<Arc<dyn Piece>> {
        let (mut state, len) = (locked(&self.state), bytes.len() as u64);
        let spills = state.in_memory_bytes + len > USUAL_MEMORY_BYTES && state.bytes + len <= MOST_BYTES;
        let place = match spills.then(|| self.spill(&mut state, &bytes)).flatten() {
            Some(place) => place,
            None if state.in_memory_bytes > MOST_MEMORY_BYTES && need == Need::Versions => return None,
            None => {
                state.in_memory_bytes += len;
                Place::Memory(bytes)
            }
        };
        if state.bytes == 0 {
            state.moved = Some(Instant::now());
        }
        state.bytes += len;
        Some(Arc::new(Stashed { place, len, stash: self.clone() }))
    }

    fn spill(&self, state: &mut State, bytes: &[u8]) -> Option<Place> {
        let folder = self.folder.as_ref().filter(|it| it.has_room(bytes.len() as u64))?;
        let (file, offset) = match state.file.0.upgrade().filter(|_| state.file.1 < FILE_BYTES) {
            Some(file) => (file, state.file.1),
            None => (Arc::new(Mutex::new(tempfile::tempfile_in(&folder.0).ok()?)), 0),
        };
        locked(&file).write(offset, bytes).ok()?;
        state.file = (Arc::downgrade(&file), offset + bytes.len() as u64);
        Some(Place::File(file, offset))
    }

    pub fn note_progress(&self) {
        locked(&self.state).moved = Some(Instant::now());
    }

    pub fn backlog(&self) -> Backlog {
        let state = locked(&self.state);
        Backlog { bytes: state.bytes, stalled: state.moved.map(|at| at.elapsed()).unwrap_or_default(), failing: None }
    }

    #[cfg(test)]
    pub fn in_memory_bytes(&self) -> u64 {
        locked(&self.state).in_memory_bytes
    }
}

impl Piece for Stashed {
    /// Half a copy would give texts that nobody has seen. The panic has the thread start again, and count its notes as lost.
    fn bytes(&self) -> Cow<'_, [u8]> {
        match &self.place {
            Place::Memory(bytes) => bytes.into(),
            Place::File(file, offset) => {
                let mut bytes = vec![0; self.len as usize];
                locked(file).read(*offset, &mut bytes).expect("the disk gives back a copy that waits for history");
                bytes.into()
            }
        }
    }
}

impl Drop for Stashed {
    fn drop(&mut self) {
        let mut state = locked(&self.stash.state);
        state.bytes -= self.len;
        state.in_memory_bytes -= if matches!(self.place, Place::Memory(_)) { self.len } else { 0 };
    }
}
