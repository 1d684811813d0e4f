//! In a real fleet someone is always away. So half of the runs end with a member that is silent and is not removed,
//! while one more story is told and the others are judged.

use super::{Fault, Nemesis, crews, disks, intruders, removals};
use crate::fleet::{Apart, Fleet};
use crate::layout::{CREW, FOUNDERS};
use crate::record::PeerNo;
use anyhow::Result;
use serde_json::json;

/// Those that can do without cleanup.
const STORIES: [Fault; 7] = [
    removals::plain,
    intruders::revoked,
    removals::crash_at_each_step,
    crews::retired,
    crews::told_and_cut_off,
    intruders::revoked,
    disks::damaged_at_sea,
];

/// A member that is cut off, and left out of [`Fleet::members`], until this is dropped.
pub struct Absence<'a> {
    pub peer: PeerNo,
    fleet: &'a Fleet,
    _apart: Apart<'a>,
}

impl Drop for Absence<'_> {
    fn drop(&mut self) {
        *self.fleet.away.lock().unwrap() = None;
    }
}

impl<'a> Nemesis<'a> {
    /// The absentee is no voter, so that the story's own faults leave the council its quorum.
    pub fn tell_with_a_member_away(&mut self, story: usize) -> Result<Option<Absence<'a>>> {
        let (fleet, is_whole) = (self.fleet, self.await_whole_fleet());
        let (voters, mut others) = (self.council().0, fleet.members());
        // One that has just been removed may not have heard, and cleanup would rightly not wait for it.
        let is_member = |peer: PeerNo| voters.iter().all(|&voter| fleet.lists_as_member(voter, peer));
        others.retain(|&peer| FOUNDERS.contains(&peer) && !voters.contains(&peer) && is_member(peer));
        if others.iter().any(|peer| !CREW.contains(peer)) {
            others.retain(|peer| !CREW.contains(peer));
        }
        if !is_whole || voters.is_empty() || others.is_empty() {
            return Ok(None);
        }
        let peer = self.choose(&others).number;
        *fleet.away.lock().unwrap() = Some(peer);
        let absence = Absence { peer, fleet, _apart: fleet.set_apart(&[peer]) };
        fleet.peers[peer].note("away", json!({}));
        self.count("member-stays-away", &[peer]);

        STORIES[story % STORIES.len()](self)?;
        let witness = self.operator_outside(&CREW);
        self.demand_wait(witness, "cleanup", &[peer]);
        self.demand_wait(&fleet.peers[peer], "delivery", &[witness.number]);
        Ok(Some(absence))
    }
}
