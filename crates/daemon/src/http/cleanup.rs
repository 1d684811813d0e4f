//! Whom cleanup waits for. The ledger names silent members, but only while there is a council to write it.

use driftline_node::engine::Scene;
use driftline_protocol::identity::PeerId;
use driftline_protocol::ledger::{Blocker, Ledger};
use std::time::Duration;

/// After a start, everyone is out of contact for a moment.
const TIME_TO_CONNECT: Duration = Duration::from_secs(15);

/// The peers that are out of contact, if the council cannot decide without them.
pub fn awaited_voters(scene: &Scene, ledger: &Ledger) -> Vec<PeerId> {
    let whom = scene.peer.council().obstacle().map(|reason| reason.whom).unwrap_or_default();
    let awaited = whom.iter().filter_map(|key| ledger.roster().by_key(key)).filter(|peer| peer.is_member());
    awaited.map(|peer| peer.id).filter(|&peer| !scene.peer.network().contact().contains(peer)).collect()
}

/// The longest silent first.
pub fn blockers(scene: &Scene, ledger: &Ledger) -> Vec<Blocker> {
    let (mut blockers, awaited) = (ledger.blockers(), awaited_voters(scene, ledger));
    // When most of the fleet is out of contact, it is this peer that is away.
    let is_with_the_fleet = 2 * scene.peer.network().contact().len() >= ledger.roster().members().count();
    let has_settled = scene.clock.started.elapsed().mul_f64(scene.clock.scale) > TIME_TO_CONNECT;
    if is_with_the_fleet && has_settled && !awaited.is_empty() && scene.peer.health().markers > 0 {
        for peer in awaited {
            if blockers.iter().all(|blocker| blocker.peer != peer) {
                let since = scene.history.last_contact.get(&peer).copied().unwrap_or(ledger.wall());
                let silent_for =
                    Duration::from_secs(scene.clock.wall().unix_seconds.saturating_sub(since.unix_seconds));
                blockers.push(Blocker {
                    peer,
                    acknowledged: ledger.row(peer),
                    since,
                    silent_for,
                    warned: false,
                    removal_at: None,
                });
            }
        }
        blockers.sort_by_key(|blocker| blocker.since);
    }
    blockers
}
