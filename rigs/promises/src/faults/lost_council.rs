//! Most of the voters are lost for good, and an operator follows the manual.

use super::{Nemesis, removals};
use crate::fleet::Peer;
use crate::layout::{FOUNDERS, NEWCOMER};
use crate::record::{Exit, PeerNo};
use anyhow::Result;
use rand::seq::SliceRandom;
use serde_json::{Value, json};

pub fn restored(nemesis: &mut Nemesis) -> Result<()> {
    let fleet = nemesis.fleet;
    if !fleet.revoked.lock().unwrap().is_empty() || !nemesis.await_whole_fleet() {
        return Ok(());
    }
    let mut lost = nemesis.council().0;
    let majority = lost.len() / 2 + 1;
    lost.retain(|&voter| voter != NEWCOMER);
    lost.shuffle(&mut nemesis.rng);
    let Some(lost) = lost.get(..majority).filter(|lost| lost.len() == 3) else { return Ok(()) };
    let victims = || lost.iter().map(|&peer| &fleet.peers[peer]);
    let _machines: Vec<_> = victims().map(|peer| peer.machine.lock()).collect();
    let _apart = fleet.set_apart(lost);
    victims().for_each(Peer::kill);
    nemesis.linger(20.0..40.0);

    // A cut that is lost with all its holders is one of the council's limits.
    let mut left = fleet.members();
    left.retain(|peer| !lost.contains(peer));
    if !nemesis.wait_for(|| nemesis.have_caught_up(&left, lost)) {
        return victims().try_for_each(Peer::start);
    }
    fleet.revoked.lock().unwrap().extend(lost);
    victims().try_for_each(Peer::destroy)?;
    nemesis.count("council-lost", lost);
    nemesis.demand_delivery(&left);

    left.retain(|&peer| FOUNDERS.contains(&peer) && !fleet.peers[peer].is_a_camp());
    let operator = nemesis.choose(&left);
    nemesis.demand_wait(operator, "cleanup", lost);
    let is_restored = || {
        let voters = fleet.council(operator.number).0;
        voters.contains(&operator.number) && lost.iter().filter(|peer| voters.contains(peer)).count() < majority
    };
    nemesis.demand("F1/comes-back", "the lost council was not restored", || {
        is_restored() || operator.api.post("/v1/fleet/restore?wait=140", &json!({"reason": "lost"})).is_ok()
    });
    // The lost are still members, so markers must stay.
    nemesis.linger(100.0..160.0);
    nemesis.demand("F1/comes-back", "the lost voters were not revoked", || {
        let history = operator.history().unwrap_or_default();
        history.iter().any(|epoch| epoch.event == "revoked") || removals::ask(fleet, operator, lost, Exit::Revoke)
    });
    nemesis.grow_council(operator);
    Ok(())
}

impl Nemesis<'_> {
    /// Whether they have all read equally far, hold the newest cut, and know the lost as a majority of the voters.
    fn have_caught_up(&self, left: &[PeerNo], lost: &[PeerNo]) -> bool {
        let mut ledger = None;
        left.iter().all(|&peer| {
            let ask = |path| self.fleet.peers[peer].api.get::<Value>(path).unwrap_or_default();
            let (status, read) = (ask("/v1/status?members=false"), ask("/v1/holdings")["ledger"].take());
            let voters = self.fleet.council(peer).0;
            status["state"] == "member"
                && status["held"] == status["checkpoint"]
                && lost.iter().all(|peer| voters.contains(peer))
                && *ledger.get_or_insert(read.clone()) == read
        })
    }
}
