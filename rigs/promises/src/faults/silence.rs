//! Members fall silent, and no operator asks to remove them.

use super::Nemesis;
use crate::fleet::{Peer, number_of, wait_until};
use crate::layout::{PEERS, names};
use crate::record::{PeerNo, Text};
use anyhow::Result;
use serde_json::{Value, json};
use std::time::Instant;

/// Far longer than any mishap.
const REMOVE_AFTER_SECONDS: u64 = 240;
/// The policy also waits ten minutes after any loss of quorum.
const POLICY_LIMIT_SECONDS: f64 = 1000.0;

/// They are silent for several checkpoints and stay members, so a marker that goes early has time to show.
pub fn nobody_asks(nemesis: &mut Nemesis) -> Result<()> {
    nemesis.await_whole_fleet();
    let (fleet, group) = (nemesis.fleet, nemesis.absentees());
    let _apart = fleet.set_apart(&group);
    nemesis.count("silent-members", &group);
    let witness = &fleet.peers[fleet.members().into_iter().find(|peer| !group.contains(peer)).unwrap_or_default()];
    let newest =
        fleet.members().into_iter().filter_map(|peer| fleet.peers[peer].status()).map(|it| it.checkpoint).max();
    nemesis.linger(150.0..250.0);

    let status: Value = witness.api.get("/v1/status").unwrap_or_default();
    if newest.is_some_and(|newest| status["checkpoint"].as_u64() > Some(newest + 2)) {
        nemesis.count("silent-members/named", &group);
        let named: Vec<_> = status["blockers"].as_array().into_iter().flatten().filter_map(number_of).collect();
        let mut members = status["members"].as_array().into_iter().flatten().filter_map(|it| number_of(&it["name"]));
        if members.any(|member| group.contains(&member) && !named.contains(&member)) {
            fleet
                .record
                .broke("W2/silence-shows", format!("{group:?} are silent, and {} has {status}", witness.name()));
        }
    }
    if group.iter().all(|&peer| PEERS[peer].1 == PEERS[group[0]].1) {
        nemesis.count("silent-members/stale", &group);
        nemesis.demand("W3/silence-shows", "a site that is cut off calls its text fresh", || {
            let is_fresh = |peer: &Peer| peer.api.get::<Text>(&peer.doc_path(0)).is_ok_and(|got| got.fresh);
            !group.iter().any(|&peer| is_fresh(&fleet.peers[peer]))
        });
    }
    Ok(())
}

/// The fleet's policy removes them, but not before their time, and never more than a quarter of the fleet.
pub fn by_policy(nemesis: &mut Nemesis) -> Result<()> {
    // Everyone acknowledges a checkpoint after this.
    let began = Instant::now();
    if !nemesis.await_whole_fleet() {
        return Ok(());
    }
    let (fleet, group) = (nemesis.fleet, nemesis.absentees());
    let operator = nemesis.operator_outside(&group);
    let set_policy = |nemesis: &Nemesis, warn: u64, remove: u64| {
        let policy = json!({"warn_after_seconds": warn, "remove_after_seconds": remove});
        nemesis
            .demand("F1/comes-back", "the policy was not set", || operator.api.put("/v1/fleet/policy", &policy).is_ok())
    };
    operator.note("ask", json!({"what": "policy", "silent": names(&group)}));
    set_policy(nemesis, REMOVE_AFTER_SECONDS / 2, REMOVE_AFTER_SECONDS);
    let apart = fleet.set_apart(&group);
    let mut removed = Vec::new();
    let has_struck = wait_until(fleet.seconds(POLICY_LIMIT_SECONDS), || {
        removed = removed_by_policy(operator);
        !removed.is_empty()
    });
    if has_struck {
        nemesis.count("removal/by-policy", &removed);
        if began.elapsed() < fleet.seconds(REMOVE_AFTER_SECONDS as f64) {
            fleet.record.broke("M4/policy-kept", format!("{removed:?} were removed within {:?}", began.elapsed()));
        }
        nemesis.linger(60.0..120.0);
        removed = removed_by_policy(operator);
        if removed.len() * 4 > fleet.members().len() {
            fleet.record.broke("M4/policy-kept", format!("{removed:?} are over a quarter of {:?}", fleet.members()));
        }
    }
    if group.iter().all(|peer| removed.contains(peer)) {
        apart.end_owing_reports(&group);
    } else {
        drop(apart);
    }
    set_policy(nemesis, 2 * 86_400, 7 * 86_400);
    Ok(())
}

/// Those whose last epoch is a removal by nobody.
fn removed_by_policy(witness: &Peer) -> Vec<PeerNo> {
    let mut removed = Vec::new();
    let mut epochs = witness.history().unwrap_or_default();
    epochs.sort_by_key(|epoch| epoch.epoch);
    for epoch in epochs {
        let named: Vec<_> = epoch.names.iter().filter_map(|name| number_of(&name.as_str().into())).collect();
        removed.retain(|peer| !named.contains(peer));
        removed.extend(named.into_iter().filter(|_| epoch.is_by_policy()));
    }
    removed
}
