//! What a peer's user should know about its place in the fleet, in a sentence.

use crate::engine::Scene;
use driftline_protocol::ledger::Denial;

/// The fleet's last word on letting this peer in. A member that has yet to read of the ticket has not said that.
pub fn refusal(scene: &Scene) -> Option<Denial> {
    let (denial, read) = scene.peer.denied()?;
    (denial != Denial::BadTicket || read.0 >= scene.contacts.as_of).then_some(denial)
}

pub fn with_joining(scene: &Scene) -> Option<String> {
    let is_lost = scene.peer.ledger().is_none() && scene.contacts.peers.is_empty();
    match (refusal(scene), scene.peer.denied()) {
        (Some(denial), _) => Some(format!("the fleet refused this peer: {denial}")),
        (None, Some(_)) => Some("the member in contact has not heard of the ticket yet, so joining waits".into()),
        _ => is_lost.then(|| "this peer has no data, and knows nobody to ask; restore a backup".into()),
    }
}

pub fn with_the_ledger(scene: &Scene) -> Option<String> {
    if let Some(key) = scene.peer.forked_from() {
        let other = scene.peer.ledger().and_then(|ledger| ledger.roster().by_key(&key));
        let other = other.map_or("a contact", |other| &other.profile.name);
        return Some(format!(
            "the fleet has forked, so nothing passes between this peer and {other}; \
             export the smaller side's documents, and join its peers anew"
        ));
    }
    scene.peer.council().status().needs_restoring.then(|| {
        "this peer is the only voter, and its data is a copy or was lost, so it may lack what it once decided; \
         let it catch up with any other peers, and if this notice stays, run `driftline restore-council`"
            .into()
    })
}
