//! Giving way: a site that another tree can reach only at a peer that lacks folders must be the one to move.
//!
//! The worse of two trees joins the better, but no other site can join such a peer. So when that peer is called again and again
//! by a worse tree, it tells the root of its own, which for a while ranks below every peer that holds everything.

use super::neighbours::Neighbours;
use super::overlay::News;
use crate::time::Time;
use std::time::Duration;

/// The caller has this long to find a shipmate that holds everything.
const PATIENCE: Duration = Duration::from_secs(20);
/// Longer than the gap between two calls of a metered site's search.
const CALL_IS_FORGOTTEN: Duration = Duration::from_secs(3600);
/// Long enough for the whole site to move.
const GIVES_WAY_FOR: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct WayIn {
    first_call_at: Option<Time>,
}

impl WayIn {
    /// Takes a call from a member that holds everything, at another site and in a worse tree. Returns whether to call it back.
    pub fn note_call(&mut self, now: Time, neighbours: &mut Neighbours) -> bool {
        let Neighbours { topology, branch, .. } = &*neighbours;
        if !topology.is_partial || topology.has_another_site_than(topology.key(), branch.contact()) {
            return false;
        }
        self.first_call_at.take_if(|at| *at < branch.lost_contact_at() || now - *at > CALL_IS_FORGOTTEN);
        let is_due = now - *self.first_call_at.get_or_insert(now) >= PATIENCE;
        if is_due {
            tell_parent(neighbours);
        }
        is_due
    }
}

/// Has this peer give way, and those above it at its site.
pub fn give_way(now: Time, neighbours: &mut Neighbours) {
    neighbours.counts.bump("gave way");
    neighbours.topology.gives_way_until = Some(now + GIVES_WAY_FOR);
    neighbours.note_reshaped();
    tell_parent(neighbours);
}

fn tell_parent(neighbours: &mut Neighbours) {
    let parent = neighbours.parent().and_then(|id| neighbours.links.get_mut(id));
    if let Some(parent) = parent.filter(|link| link.session.is_local() && !link.session.is_stalled()) {
        parent.tell(&News::GiveWay, &mut neighbours.traffic);
    }
}

/// Returns when to call again.
pub fn stop_giving_way(now: Time, neighbours: &mut Neighbours) -> Time {
    if neighbours.topology.gives_way_until.take_if(|until| now >= *until).is_some() {
        neighbours.note_reshaped();
    }
    neighbours.topology.gives_way_until.unwrap_or(Time::NEVER)
}
