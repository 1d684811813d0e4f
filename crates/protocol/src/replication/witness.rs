//! What a neighbour's word is worth when it has nothing more to send. It may be as stale as this peer.

use crate::identity::{PeerId, PeerSet};
use crate::ledger::Ledger;
use serde::{Deserialize, Serialize};

/// What a peer can vouch for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Witness {
    /// It is confirmed, and has not slept since.
    Confirmed,
    /// It has only what these peers have.
    Gathered(Gathered),
    /// It is confirmed, and these are beneath it. A parent that lacks folders can pass on only the latter.
    ConfirmedAbove(Gathered),
}

/// Peers that are linked to each other, and have caught up with each other, while none is confirmed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gathered {
    all: PeerSet,
    /// Those with no sign that their disks are old.
    sound: PeerSet,
}

impl Gathered {
    /// One peer by itself.
    pub fn of(me: Option<PeerId>, may_be_old: bool) -> Gathered {
        Gathered { all: me.into_iter().collect(), sound: me.into_iter().filter(|_| !may_be_old).collect() }
    }

    /// The same peers and some `more`, as told by one that lacks folders: none of them stands for a cut.
    pub(super) fn unsound_with(mut self, more: impl Iterator<Item = PeerId>) -> Gathered {
        more.for_each(|peer| self.all.insert(peer));
        Gathered { sound: PeerSet::default(), ..self }
    }

    pub(super) fn merge(&mut self, other: &Gathered) {
        self.all.merge(&other.all);
        self.sound.merge(&other.sound);
    }

    /// Whether each of these `peers` is among them, with a sign that its disk is old.
    pub fn are_all_old(&self, peers: &PeerSet) -> bool {
        peers.iter().all(|peer| self.all.contains(peer) && !self.sound.contains(peer))
    }

    /// Whether they hold every cut between them, as half of the voters do, or else all that anyone still has. That
    /// they are all the members counts only if the roster `is_current`, and not a backup's.
    pub fn is_enough(&self, ledger: &Ledger, is_current: bool) -> bool {
        let sound_voters = ledger.voters().iter().filter(|&&voter| self.sound.contains(voter)).count();
        2 * sound_voters >= ledger.voters().len()
            || is_current && ledger.roster().members().all(|it| self.all.contains(it.id))
    }
}
