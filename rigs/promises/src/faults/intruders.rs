//! Those who knock: with no ticket, a used one, a revoked key or a good ticket, or in a crowd at the API.

use super::{Nemesis, removals};
use crate::layout::{DOCS, LATECOMER, NEWCOMER, STRANGER};
use crate::record::Exit;
use anyhow::Result;
use driftline_promises::api::Api;
use rand::Rng;
use serde_json::Value;
use std::fs;
use std::io::{ErrorKind, Read};
use std::net::{TcpStream, UdpSocket};

/// More connections than a peer keeps.
const CROWD: usize = 600;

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
    if member.api.get_with::<Value>(("Authorization", &stranger.api.authorization()), "/v1/docs").is_ok() {
        fleet.record.broke("X1/strangers-out", format!("{} took another peer's token", member.name()));
    }
    for (intruder, fault) in [(stranger, "knock/stranger"), (latecomer, "knock/used-ticket")] {
        let Some(status) = intruder.status() else { continue };
        nemesis.count(fault, &[intruder.number]);
        let mut paths = (0..DOCS.len()).map(|doc| intruder.doc_path(doc)).chain(["/v1/search?q=md".into()]);
        let has_read = paths.any(|path| intruder.api.get::<Value>(&path).is_ok());
        if has_read || status.state != "joining" {
            fleet.record.broke("X2/strangers-out", format!("{} got in: {status:?}", intruder.name()));
        }
    }
    // That ticket names only the first peer.
    if fleet.members().contains(&0) {
        nemesis.demand("X2/strangers-out", "the holder of a used ticket was not told", || {
            latecomer.status().is_some_and(|status| status.refused && status.problem.is_some())
        });
    }
    stranger.kill();
    latecomer.kill();
    Ok(())
}

/// The peer runs on afterwards, and knocks for the rest of the run. Until it hears, it writes through its shipmates.
pub fn revoked(nemesis: &mut Nemesis) -> Result<()> {
    let fleet = nemesis.fleet;
    if !fleet.revoked.lock().unwrap().is_empty() {
        return Ok(());
    }
    let crew = nemesis.crew();
    let victim = if nemesis.rng.random() { nemesis.choose(&crew) } else { nemesis.anyone() }.number;
    let group = if crew.contains(&victim) { crew } else { vec![victim] };
    let apart = fleet.set_apart(&group);
    nemesis.linger(20.0..60.0);
    fleet.revoked.lock().unwrap().push(victim);
    let Some(operator) = nemesis.insist(&[victim], &group, Exit::Revoke) else { return Ok(()) };
    nemesis.count("knock/revoked-key", &[victim]);
    let mates: Vec<_> = group.iter().copied().filter(|&peer| peer != victim).collect();
    nemesis.linger(10.0..40.0);
    if mates.is_empty() || nemesis.rng.random_bool(0.6) && removals::ask(fleet, operator, &mates, Exit::Remove) {
        nemesis.outlast_cleanup(operator);
        apart.end_owing_reports(&mates);
    }
    Ok(())
}

pub fn newcomer(nemesis: &mut Nemesis) -> Result<()> {
    let (peer, operator) = (&nemesis.fleet.peers[NEWCOMER], nemesis.operator_outside(&[]));
    if peer.is_set_up() {
        return Ok(());
    }
    let Some(ticket) = operator.invite() else { return Ok(()) };
    let machine = peer.machine.lock();
    peer.set_up(&["join", &ticket])?;
    peer.start()?;
    drop(machine);
    nemesis.count("newcomer", &[NEWCOMER]);
    nemesis.kill_donor(peer)?;
    // It is no operator, so the judge will not accept this in the history.
    removals::ask(nemesis.fleet, peer, &[operator.number], Exit::Remove);
    Ok(())
}

/// At first it reaches only members that have not read of its ticket. It must get in without a restart.
pub fn early_joiner(nemesis: &mut Nemesis) -> Result<()> {
    let (fleet, peer, operator) = (nemesis.fleet, &nemesis.fleet.peers[NEWCOMER], nemesis.operator_outside(&[]));
    if peer.is_set_up() {
        return Ok(());
    }
    // Tickets name voters, so as many of those are behind as the council can spare.
    let (mut voters, mut behind) = (nemesis.council().0, fleet.members());
    voters.sort_by_key(|&voter| (voter != operator.number, std::cmp::Reverse(voter)));
    voters.truncate(voters.len() / 2 + 1);
    behind.retain(|member| !voters.contains(member) && *member != operator.number);
    behind.push(NEWCOMER);
    let apart = fleet.set_apart(&behind);
    let Some(ticket) = (0..3).find_map(|_| operator.invite()) else { return Ok(()) };
    let _machine = peer.machine.lock();
    peer.set_up(&["join", &ticket])?;
    peer.start()?;
    nemesis.count("newcomer/early", &[NEWCOMER]);
    nemesis.linger(20.0..60.0);
    nemesis.demand_wait(peer, "join", &[]);
    drop(apart);
    nemesis.demand("F1/comes-back", "the early joiner did not get in", || peer.is_in_good_standing());
    Ok(())
}

/// Connections that never show the token shut nobody out, and are closed.
pub fn crowd(nemesis: &mut Nemesis) -> Result<()> {
    let peer = nemesis.anyone();
    let _machine = peer.machine.lock();
    if !nemesis.wait_for(|| peer.status().is_some()) {
        return Ok(());
    }
    let mut crowd = (0..CROWD).map(|_| TcpStream::connect(peer.api.address)).collect::<Result<Vec<_>, _>>()?;
    nemesis.count("knock/crowd", &[peer.number]);
    if let Err(why) = Api::new(peer.api.address, peer.folder.join("api-token")).get::<Value>("/v1/status") {
        nemesis
            .fleet
            .record
            .broke("X3/crowd-shuts-nobody-out", format!("{} answered a new client: {why}", peer.name()));
    }
    crowd.iter().try_for_each(|stream| stream.set_nonblocking(true))?;
    nemesis.demand("X3/crowd-shuts-nobody-out", "silent connections were left open", || {
        crowd.retain_mut(|stream| match stream.read(&mut [0; 1024]) {
            Ok(len) => len > 0,
            Err(error) => error.kind() == ErrorKind::WouldBlock,
        });
        crowd.is_empty()
    });
    Ok(())
}
