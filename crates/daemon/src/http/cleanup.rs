//! Whom cleanup waits for. The ledger names silent members, but only while there is a council to write it.

use driftline_node::engine::NodeView;
use driftline_protocol::identity::PeerId;
use driftline_protocol::ledger::{Blocker, Ledger};
use std::time::Duration;

/// After a start, everyone is out of contact for a moment.
const TIME_TO_CONNECT: Duration = Duration::from_secs(15);

/// The peers that are out of contact, if the council cannot decide without them.
pub fn awaited_voters(node: &NodeView, ledger: &Ledger) -> Vec<PeerId> {
    let whom = node.peer.council().obstacle().map(|reason| reason.whom).unwrap_or_default();
    let awaited = whom.iter().filter_map(|key| ledger.roster().by_key(key)).filter(|peer| peer.is_member());
    awaited.map(|peer| peer.id).filter(|&peer| !node.peer.network().contact().contains(peer)).collect()
}

/// The longest silent first.
pub fn blockers(node: &NodeView, ledger: &Ledger) -> Vec<Blocker> {
    let (mut blockers, awaited) = (ledger.silence().blockers(), awaited_voters(node, ledger));
    // With no council to record their answers, the table may still name those that are back.
    blockers.retain(|blocker| awaited.is_empty() || !node.peer.network().contact().contains(blocker.peer));
    // When most of the fleet is out of contact, it is this peer that is away.
    let is_with_the_fleet = 2 * node.peer.network().contact().len() >= ledger.roster().members().count();
    let has_settled = node.clock.started.elapsed().mul_f64(node.clock.scale) > TIME_TO_CONNECT;
    if is_with_the_fleet && has_settled && !awaited.is_empty() && node.peer.health().markers > 0 {
        for peer in awaited {
            if blockers.iter().all(|blocker| blocker.peer != peer) {
                let since = node.history.last_contact.get(&peer).copied().unwrap_or(ledger.wall());
                let silent_for = Duration::from_secs(node.clock.wall().unix_seconds.saturating_sub(since.unix_seconds));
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
