//! Those who knock: with no ticket, a used one, a revoked key, or a good ticket.

use super::{Nemesis, removals};
use crate::layout::{CREW, DOCS, LATECOMER, NEWCOMER, STRANGER, doc_path};
use anyhow::Result;
use rand::Rng;
use serde_json::{Value, json};
use std::fs;
use std::net::UdpSocket;

pub fn knock(nemesis: &mut Nemesis) -> Result<()> {
    let (fleet, member) = (nemesis.fleet, nemesis.anyone());
    let (stranger, latecomer) = (&fleet.peers[STRANGER], &fleet.peers[LATECOMER]);
    for intruder in [stranger, latecomer].into_iter().filter(|intruder| !intruder.is_set_up()) {
        intruder.set_up(&["join", &fleet.ticket])?;
    }
    // So it passes for a member that has lost its disk, in all but its key.
    fs::copy(fleet.peers[0].folder.join("contacts.json"), stranger.folder.join("contacts.json"))?;
    stranger.start()?;
    latecomer.start()?;
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    for _ in 0..40 {
        let garbage: Vec<u8> = (0..nemesis.rng.random_range(0..1400)).map(|_| nemesis.rng.random()).collect();
        socket.send_to(&garbage, member.api.address)?;
        nemesis.linger(1.0..2.0);
    }
    if member.api.get_as::<Value>(&stranger.api.authorization(), "/v1/docs").is_ok() {
        fleet.record.broke("strangers-out", format!("{} took another peer's token", member.name()));
    }
    for (intruder, fault) in [(stranger, "knock/stranger"), (latecomer, "knock/used-ticket")] {
        let Some(status) = intruder.status() else { continue };
        nemesis.count(fault, &[intruder.number]);
        let has_read = (0..DOCS.len()).any(|doc| intruder.api.get::<Value>(&doc_path(doc)).is_ok());
        if has_read || status.state != "joining" {
            fleet.record.broke("strangers-out", format!("{} got in: {status:?}", intruder.name()));
        }
    }
    stranger.kill();
    latecomer.kill();
    Ok(())
}

/// The peer runs on afterwards, and knocks for the rest of the run. Its shipmates may hold edits that nobody may carry.
pub fn revoked(nemesis: &mut Nemesis) -> Result<()> {
    let fleet = nemesis.fleet;
    if !fleet.revoked.lock().unwrap().is_empty() {
        return Ok(());
    }
    let victim = if nemesis.rng.random() { nemesis.choose(&CREW) } else { nemesis.anyone() }.number;
    let group = if CREW.contains(&victim) { CREW.to_vec() } else { vec![victim] };
    let _apart = fleet.set_apart(&group);
    nemesis.linger(20.0..60.0);
    fleet.revoked.lock().unwrap().push(victim);
    let Some(operator) = nemesis.insist(&[victim], &group, true) else { return Ok(()) };
    nemesis.count("knock/revoked-key", &[victim]);
    let mates: Vec<_> = group.iter().copied().filter(|&peer| peer != victim).collect();
    if mates.is_empty() || nemesis.rng.random_bool(0.7) && removals::ask(fleet, operator, &mates, false) {
        nemesis.outlast_cleanup(operator);
    }
    Ok(())
}

pub fn newcomer(nemesis: &mut Nemesis) -> Result<()> {
    let (peer, operator) = (&nemesis.fleet.peers[NEWCOMER], nemesis.operator_outside(&[]));
    if peer.is_set_up() {
        return Ok(());
    }
    // A ticket's end is reckoned on wall clocks, which may be a month wrong here.
    let request = json!({"expires_seconds": 365 * 86_400});
    let Ok(invitation) = operator.api.post("/v1/fleet/invite", &request) else { return Ok(()) };
    let machine = peer.machine.lock();
    peer.set_up(&["join", invitation["ticket"].as_str().unwrap_or_default()])?;
    peer.start()?;
    drop(machine);
    nemesis.count("newcomer", &[NEWCOMER]);
    nemesis.kill_donor(peer)?;
    // It is no operator, so the judge will not accept this in the history.
    removals::ask(nemesis.fleet, peer, &[operator.number], false);
    Ok(())
}
