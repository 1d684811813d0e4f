//! Standing aside: a peer whose disk takes no more edits keeps its place in the fleet, and its vote, and stops relaying.
//!
//! It would hold up all who reach the fleet through it. So it ends its children's links, ranks last as a root, and says in
//! its offers that any other parent is better. A child that finds none comes back, since the ledger still passes.
//!
//! A laptop that cannot join a shipmate's folders stands aside too, so that the site gathers beneath one that can.

use super::event::LinkId;
use super::links::Link;
use super::neighbours::Neighbours;
use crate::time::Time;
use std::time::Duration;

/// While the council works, each checkpoint lets the peer take edits again, and sooner than this.
const PATIENCE: Duration = Duration::from_secs(60);
/// Children that have come back are sent to look again this often.
const LOOK_AGAIN: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Aside {
    /// None while the peer takes edits.
    sheds_at: Option<Time>,
    is_full: bool,
    cannot_carry: bool,
}

impl Aside {
    /// Call it at every poll.
    pub fn review(&mut self, now: Time, refuses_edits: bool, neighbours: &mut Neighbours) {
        self.sheds_at = refuses_edits.then(|| self.sheds_at.unwrap_or(now + PATIENCE));
        let sheds = self.sheds_at.is_some_and(|at| now >= at);
        self.is_full = sheds || refuses_edits && self.is_full;
        if sheds {
            self.sheds_at = Some(now + LOOK_AGAIN);
        }
        self.apply(neighbours, |link| sheds && link.is_branch());
    }

    /// The `unserved` links lead to shipmates whose folders this peer cannot join. With none, it stops standing aside for that.
    pub fn set_unserved(&mut self, unserved: &[LinkId], neighbours: &mut Neighbours) {
        self.cannot_carry = !unserved.is_empty();
        self.apply(neighbours, |link| unserved.contains(&link.id));
    }

    fn apply(&self, neighbours: &mut Neighbours, is_sent_away: impl Fn(&&Link) -> bool) {
        let stands_aside = self.is_full || self.cannot_carry;
        if std::mem::replace(&mut neighbours.topology.stands_aside, stands_aside) != stands_aside {
            neighbours.note_reshaped();
        }
        if stands_aside {
            for child in Vec::from_iter(neighbours.links.iter().filter(is_sent_away).map(|link| link.id)) {
                neighbours.counts.bump("child sent away");
                neighbours.end_link(child);
            }
        }
    }
}
