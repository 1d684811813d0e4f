//! Living on the last of a disk that others' edits have filled.
//!
//! Such a peer takes documents only to reach a new checkpoint, which lets it drop its journals. It goes on voting meanwhile.
//! But a neighbour may send a backlog that it has yet to compact, and that would use up the room which cleanup needs. Then
//! the peer rests for a while, as if its disk were full.

use crate::disk;
use crate::folder::Folder;
use driftline_protocol::Space;
use driftline_protocol::store::{DiskError, Room};
use driftline_protocol::time::Time;
use std::path::Path;
use std::time::Duration;

/// The volume is looked at whenever the data has grown by this much.
const STEP_BYTES: u64 = 256 << 10;
/// Long enough for that neighbour to compact.
const REST: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Rationing {
    room: Room,
    /// What the data took at the last look. None before the first.
    disk_bytes: Option<u64>,
    /// While the room is spent: the peer rests if less than this is free.
    least_free_bytes: Option<u64>,
    /// With the size of the journals then.
    rests_until: Option<(Time, u64)>,
}

impl Rationing {
    /// Call it before each poll. It fails when the peer is to rest.
    pub fn review(&mut self, mut space: Space, folder: &Folder, now: Time) -> Result<(), DiskError> {
        let bytes = space.disk_bytes();
        let is_far_from_spent = match self.room {
            Room::Free(free) => free > 2 * disk::LAST_KEPT_BYTES,
            room => room == Room::Unknown,
        };
        if is_far_from_spent && self.disk_bytes.is_some_and(|before| bytes.abs_diff(before) < STEP_BYTES) {
            return Ok(());
        }
        let data = &folder.data();
        (self.room, self.disk_bytes) = (disk::room(data, || space.journal_bytes()), Some(bytes));
        space.set_room(self.room);
        let Some(free_bytes) = (self.room == Room::Spent).then(|| disk::free_bytes(data)).flatten() else {
            self.least_free_bytes = None;
            return Ok(());
        };
        if free_bytes >= *self.least_free_bytes.get_or_insert(free_bytes / 2) {
            return Ok(());
        }
        *self = Rationing { rests_until: Some((now + REST, space.journal_bytes())), ..Rationing::default() };
        Err(DiskError::Full)
    }

    pub fn is_spent(&self) -> bool {
        self.room == Room::Spent
    }

    /// Space that is freed ends a rest.
    pub fn is_resting(&self, data: &Path, now: Time) -> bool {
        self.rests_until.is_some_and(|(end, journals)| now < end && disk::room(data, || journals) == Room::Spent)
    }
}
