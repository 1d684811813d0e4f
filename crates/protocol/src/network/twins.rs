//! Noticing two processes with one key, as when a peer's folder has been copied.
//!
//! A key has one link, so each one's join ends the other's, and neither gets anything done. Their neighbour passes on to
//! each what the other last said of itself, which includes the start that it has heard of in this way. A process that
//! learns that another has heard of *it* knows that the two have run at the same time, however late or often packets come.
//!
//! Two that know it take turns at a link, so that each has the time to use it.

use crate::identity::Key;
use crate::time::Time;
use rand::Rng;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How long one of two twins keeps a link that works.
const TURN: Duration = Duration::from_secs(60);

/// Drawn at each start of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct StartId(u32);

/// What a process says of itself when it opens a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    id: StartId,
    /// Another start of its own key, which this neighbour has told it of. Usually that one has ended.
    heard_of: Option<StartId>,
    has_twin: bool,
}

pub struct Twins {
    id: StartId,
    /// For each member that has been a neighbour.
    neighbours: FxHashMap<Key, Acquaintance>,
    is_noticed: bool,
    quiet_until: Time,
}

#[derive(Default)]
struct Acquaintance {
    /// What it last said of itself.
    start: Option<Start>,
    /// The last start of this peer's key that it told of, but for this one.
    told_of: Option<StartId>,
    /// The start that was last welcomed, if that knew of its twin, and when its turn ends.
    turn: Option<(StartId, Time)>,
}

impl Twins {
    pub fn new(rng: &mut impl Rng) -> Twins {
        Twins {
            id: StartId(rng.random()),
            neighbours: FxHashMap::default(),
            is_noticed: false,
            quiet_until: Time::default(),
        }
    }

    /// Whether another process has run with this peer's key since this one started.
    pub fn is_noticed(&self) -> bool {
        self.is_noticed
    }

    /// What to say of this process to that peer.
    pub fn own_start(&self, to: &Key) -> Start {
        let heard_of = self.neighbours.get(to).and_then(|known| known.told_of);
        Start { id: self.id, heard_of, has_twin: self.is_noticed }
    }

    /// What to tell that peer of its own key.
    pub fn last_start_of(&self, key: &Key) -> Option<Start> {
        self.neighbours.get(key)?.start
    }

    /// A member has said this of itself.
    pub fn note_start_of(&mut self, member: Key, start: Start) {
        self.neighbours.entry(member).or_default().start = Some(start);
    }

    /// A member's start has been welcomed.
    pub fn note_welcome(&mut self, now: Time, member: Key, start: Start) {
        if let Some(known) = self.neighbours.get_mut(&member) {
            known.turn = start.has_twin.then_some((start.id, now + TURN));
        }
    }

    /// Whether it is the turn of this start's twin. One that has merely restarted never waits, since it knows of no twin.
    pub fn must_wait(&self, now: Time, member: &Key, start: Start) -> bool {
        let turn = self.neighbours.get(member).and_then(|known| known.turn);
        start.has_twin && turn.is_some_and(|(holder, ends)| holder != start.id && now < ends)
    }

    /// This peer's join was refused, perhaps since it is its twin's turn.
    pub fn note_refusal(&mut self, now: Time) {
        if self.is_noticed {
            self.quiet_until = now + TURN;
        }
    }

    /// It looks for no parent before then. Packets for a key go to whoever spoke last, so it would take its twin's.
    pub fn quiet_until(&self) -> Time {
        self.quiet_until
    }

    /// Whether that is another process, which does not know that it has a twin.
    pub fn is_unaware(&self, start: Start) -> bool {
        start.id != self.id && !start.has_twin
    }

    /// Whether the member's last start is another than this one.
    pub fn knows_another(&self, member: &Key, start: Start) -> bool {
        self.last_start_of(member).is_some_and(|last| last.id != start.id)
    }

    /// A member has told this of our key.
    pub fn note_told(&mut self, member: Key, start: Option<Start>) {
        if let Some(other) = start.filter(|start| start.id != self.id) {
            self.neighbours.entry(member).or_default().told_of = Some(other.id);
            self.is_noticed |= other.heard_of == Some(self.id);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::profile;
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    /// Whether each of two starts notices, if they take these turns at joining one parent, which gets no other packet.
    fn notices(turns: &[usize]) -> [bool; 2] {
        let (mut rng, [key, parent_key]) = (SmallRng::seed_from_u64(1), [1, 2].map(|number| profile(number).key));
        let [mut parent, first, second] = [(); 3].map(|()| Twins::new(&mut rng));
        let mut starts = [first, second];
        for &turn in turns {
            starts[turn].note_told(parent_key, parent.last_start_of(&key));
            parent.note_start_of(key, starts[turn].own_start(&parent_key));
        }
        starts.map(|start| start.is_noticed())
    }

    #[test]
    fn a_start_that_comes_back_after_another_notices_it_and_a_restart_notices_nothing() {
        assert_eq!(notices(&[0, 0, 1, 1]), [false, false]);
        assert_eq!(notices(&[0, 1, 1, 0]), [true, false]);
        assert_eq!(notices(&[0, 1, 0, 1]), [true, true]);
    }
}
