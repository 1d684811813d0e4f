//! Living on the last of a disk that others' edits have filled.
//!
//! Such a peer takes documents only to reach a new checkpoint, which lets it drop its journals. Meanwhile it would hold up
//! all who reach the fleet through it. So it rests, as if its disk were full, and comes back now and then to look for one.

use crate::{disk, random};
use driftline_protocol::Space;
use driftline_protocol::store::{DiskError, Room};
use driftline_protocol::time::{Time, Wall};
use std::path::Path;
use std::time::Duration;

/// The volume is looked at whenever the data has grown by this much.
const STEP_BYTES: u64 = 256 << 10;
/// Long enough to find a parent and read its ledger, or to compact after a checkpoint.
const STAY: Duration = Duration::from_secs(90);
/// No rest lasts past a quarter of an hour by the wall clock. Every time zone has those at the same moments.
const MEETING_SECONDS: u64 = 15 * 60;

#[derive(Default)]
pub struct Rationing {
    room: Room,
    /// What the data took at the last look. None before the first.
    disk_bytes: Option<u64>,
    /// While the room is spent.
    visit: Option<Visit>,
    /// With the size of the journals then.
    rests_until: Option<(Time, u64)>,
}

struct Visit {
    ends: Time,
    /// It also ends with less free than this. A neighbour is then sending a backlog that it has yet to compact.
    least_free_bytes: u64,
}

impl Rationing {
    /// Call it before each poll. It fails when the peer is to rest.
    pub fn review(&mut self, mut space: Space, data: &Path, now: Time, wall: Wall) -> Result<(), DiskError> {
        let bytes = space.disk_bytes();
        let is_far_from_spent = match self.room {
            Room::Free(free) => free > 2 * disk::LAST_KEPT_BYTES,
            room => room == Room::Unknown,
        };
        if is_far_from_spent && self.disk_bytes.is_some_and(|before| bytes.abs_diff(before) < STEP_BYTES) {
            return Ok(());
        }
        (self.room, self.disk_bytes) = (disk::room(data, || space.journal_bytes()), Some(bytes));
        space.set_room(self.room);
        let Some(free_bytes) = (self.room == Room::Spent).then(|| disk::free_bytes(data)).flatten() else {
            self.visit = None;
            return Ok(());
        };
        let visit = self.visit.get_or_insert(Visit { ends: now + STAY, least_free_bytes: free_bytes / 2 });
        if !space.refuses_documents() {
            visit.ends = now + STAY;
        }
        if now < visit.ends && free_bytes >= visit.least_free_bytes {
            return Ok(());
        }
        *self =
            Rationing { rests_until: Some((now + draw_a_rest(wall), space.journal_bytes())), ..Rationing::default() };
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

/// Voters must come to be up together, or no checkpoint comes. If their clocks disagree, that is left to chance.
fn draw_a_rest(wall: Wall) -> Duration {
    let by_chance = 2 * 60 + u64::from_le_bytes(random()) % (6 * 60);
    Duration::from_secs(by_chance.min(MEETING_SECONDS - wall.unix_seconds % MEETING_SECONDS))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether all are up together for a minute within `longest`. Their clocks are so many seconds ahead.
    fn meet<const N: usize>(ahead: [u64; N], longest: Duration) -> bool {
        let mut visits: [_; N] = std::array::from_fn(|peer| (2 * STAY * peer as u32, ahead[peer]));
        while visits[N - 1].0 - visits[0].0 >= STAY / 3 {
            let (ends, ahead) = (visits[0].0 + STAY, visits[0].1);
            visits[0].0 = ends + draw_a_rest(Wall { unix_seconds: ends.as_secs() + ahead });
            visits.sort();
            if visits[0].0 > longest {
                return false;
            }
        }
        true
    }

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn two_peers_that_begin_to_rest_in_turn_come_to_be_up_together() {
        for ahead in (0..MEETING_SECONDS).step_by(10) {
            assert!(meet([0, ahead], 500 * HOUR));
        }
    }

    fn fleets_of_a_thousand_that_take_an_hour(ahead: [u64; 3]) -> usize {
        (0..1_000).filter(|_| !meet(ahead, HOUR)).count()
    }

    /// A restarted voter waits for both others. By chance alone, most fleets take longer.
    #[test]
    fn three_peers_that_rest_in_turn_are_nearly_always_up_together_within_an_hour() {
        assert!(fleets_of_a_thousand_that_take_an_hour([0, 10, 3600]) < 150);
    }

    /// A few fleets in a thousand take longer, so this cannot pass by chance.
    #[test]
    #[should_panic(expected = "after an hour")]
    fn known_issue_three_peers_that_rest_in_turn_can_take_over_an_hour_to_be_up_together() {
        assert!((0..100_000).all(|_| meet([0; 3], HOUR)), "some have not met after an hour");
    }

    #[test]
    #[should_panic(expected = "after an hour")]
    fn known_issue_three_peers_whose_clocks_disagree_can_take_hours_to_be_up_together() {
        assert!(fleets_of_a_thousand_that_take_an_hour([0, 300, 600]) < 150, "many have not met after an hour");
    }
}
