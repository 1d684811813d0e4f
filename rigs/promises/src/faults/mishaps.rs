//! Short faults of one machine or link, and the one that hits all machines.

use super::Nemesis;
use crate::fleet::{Peer, wait_until};
use crate::layout::{CREW, HEAVY_DOC, LIGHT_DOCS, PEERS};
use crate::record::Record;
use anyhow::Result;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde_json::{Value, json};

const DAY_SECONDS: i64 = 86_400;

pub fn crash(nemesis: &mut Nemesis) -> Result<()> {
    let peer = nemesis.anyone();
    let Ok(_machine) = peer.machine.try_lock() else { return Ok(()) };
    if nemesis.rng.random_ratio(1, 5) {
        peer.stop();
        nemesis.count("restart", &[peer.number]);
    } else {
        nemesis.strike(peer)?;
    }
    nemesis.linger(0.0..25.0);
    while nemesis.rng.random_ratio(1, 3) {
        peer.start()?;
        nemesis.linger(0.0..2.0);
        peer.cut_power()?;
        nemesis.count("power-loss/while-starting", &[peer.number]);
    }
    peer.start()
}

pub fn pause(nemesis: &mut Nemesis) -> Result<()> {
    let peer = nemesis.anyone();
    let Ok(_machine) = peer.machine.try_lock() else { return Ok(()) };
    peer.freeze();
    nemesis.count("pause", &[peer.number]);
    nemesis.linger(2.0..70.0);
    peer.thaw();
    Ok(())
}

/// Often ends in a power cut, which finds whatever was called saved and had not been synced.
pub fn bad_disk(nemesis: &mut Nemesis) -> Result<()> {
    let peer = nemesis.anyone();
    let Ok(_machine) = peer.machine.try_lock() else { return Ok(()) };
    let ailment = *["full", "slow", "slow", "failing"].choose(&mut nemesis.rng).expect("it is not empty");
    if peer.status().is_none() {
        return Ok(());
    }
    suffer(nemesis, peer, ailment)
}

/// The caller holds its machine.
fn suffer(nemesis: &mut Nemesis, peer: &Peer, ailment: &str) -> Result<()> {
    let record = &nemesis.fleet.record;
    peer.ail_disk(ailment)?;
    let since = record.now();
    nemesis.count(&format!("{ailment}-disk"), &[peer.number]);
    nemesis.linger(10.0..40.0);
    demand_reads(record, peer, ailment);
    if ailment != "slow" && peer.status().is_some_and(|status| status.state != "joining") {
        nemesis.demand("F9/bad-disk-shows", &format!("{} hides its {ailment} disk", peer.name()), || {
            peer.status().is_some_and(|status| status.problem.is_some())
                && peer.api.metrics().is_some_and(|text| text.lines().any(|line| line == "driftline_problem 1"))
        });
        if let Some((edit, _)) = record.last_saved(since..record.now(), |edit| edit.peer == peer.number) {
            record.broke("F9/bad-disk-shows", format!("{} saved {} on a {ailment} disk", peer.name(), edit.id));
        }
    }
    // What the killed one left unsynced is still in the files, and the next must not show it.
    if nemesis.is_heavy && nemesis.rng.random_ratio(1, 3) {
        peer.kill();
        peer.start()?;
        nemesis.count(&format!("{ailment}-disk/at-a-start"), &[peer.number]);
        nemesis.linger(15.0..30.0);
        if ailment != "failing" {
            demand_reads(record, peer, ailment);
        }
    }
    let loses_power = nemesis.rng.random_bool(0.6);
    if loses_power {
        nemesis.cut_power(peer)?;
    }
    peer.cure_disk()?;
    if loses_power { peer.start() } else { Ok(()) }
}

fn demand_reads(record: &Record, peer: &Peer, ailment: &str) {
    for doc in [LIGHT_DOCS.end - 1, HEAVY_DOC] {
        if let Some(code) = peer.api.get::<Value>(&peer.doc_path(doc)).err().filter(|code| code.starts_with("disk-")) {
            record.broke("F9/reads-go-on", format!("{} answered {code} on a {ailment} disk", peer.name()));
        }
    }
}

/// The machine or its disk fails just after the store has begun to flush. Slow syncs draw the flush out.
pub fn in_mid_flush(nemesis: &mut Nemesis) -> Result<()> {
    let peer = nemesis.anyone();
    let Ok(_machine) = peer.machine.try_lock() else { return Ok(()) };
    peer.ail_disk("slow")?;
    let before = peer.blobs_written();
    let is_flushing = wait_until(nemesis.fleet.seconds(80.0), || peer.blobs_written() != before);
    if !is_flushing || peer.status().is_none() {
        return peer.cure_disk();
    }
    nemesis.linger(0.0..5.0);
    let fault = *["crash", "crash", "full", "failing"].choose(&mut nemesis.rng).expect("it is not empty");
    nemesis.count(&format!("mid-flush/{fault}"), &[peer.number]);
    if fault != "crash" {
        peer.cure_disk()?;
        return suffer(nemesis, peer, fault);
    }
    nemesis.strike(peer)?;
    peer.cure_disk()?;
    peer.start()
}

pub fn network(nemesis: &mut Nemesis) -> Result<()> {
    let mut members = nemesis.fleet.members();
    members.shuffle(&mut nemesis.rng);
    let some = members[..nemesis.rng.random_range(1..=4)].to_vec();
    let site = members.iter().copied().filter(|&peer| PEERS[peer].1 == PEERS[some[0]].1).collect();
    let mate = nemesis.choose(&CREW).number;
    let mates = CREW.into_iter().filter(|&other| other != mate).collect();
    let (name, who, from, is_one_way): (_, _, Option<Vec<_>>, _) = match nemesis.rng.random_range(0..5) {
        0 => ("partition", some, None, false),
        1 => ("partition/site-cut-off", site, None, false),
        2 => ("partition/one-way", some, None, true),
        3 => ("partition/one-way", members[some.len()..].to_vec(), Some(some), true),
        _ => ("partition/inside-a-site", vec![mate], Some(mates), nemesis.rng.random()),
    };
    let partition = nemesis.fleet.links.fabric(|fabric| fabric.partition(&who, from.as_deref(), is_one_way));
    nemesis.count(name, &who);
    nemesis.linger(10.0..80.0);
    nemesis.fleet.links.fabric(|fabric| fabric.heal(partition));
    Ok(())
}

/// It stays wrong until the peer next starts.
pub fn clock(nemesis: &mut Nemesis) -> Result<()> {
    let peer = nemesis.anyone();
    let offset = nemesis.rng.random_range(2..30) * if nemesis.rng.random() { DAY_SECONDS } else { -DAY_SECONDS };
    if peer.api.put("/v1/clock", &json!({"offset_seconds": offset})).is_ok() {
        nemesis.count(if offset > 0 { "clock/days-ahead" } else { "clock/days-behind" }, &[peer.number]);
    }
    Ok(())
}

pub fn everyone_at_once(nemesis: &mut Nemesis) -> Result<()> {
    let mut members = nemesis.fleet.members();
    members.shuffle(&mut nemesis.rng);
    let peers: Vec<_> = members.iter().map(|&peer| &nemesis.fleet.peers[peer]).collect();
    let _machines: Vec<_> = peers.iter().map(|peer| peer.machine.lock()).collect();
    let name = *["everyone/paused", "everyone/killed", "everyone/power-loss", "everyone/power-loss"]
        .choose(&mut nemesis.rng)
        .expect("it is not empty");
    // Slow syncs leave more to lose.
    peers.iter().try_for_each(|peer| peer.ail_disk("slow"))?;
    nemesis.linger(5.0..15.0);
    peers.iter().for_each(|peer| peer.freeze());
    nemesis.count(name, &members);
    for peer in &peers {
        peer.cure_disk()?;
        match name {
            "everyone/paused" => nemesis.linger(0.0..10.0),
            "everyone/killed" => peer.kill(),
            _ => drop(peer.cut_power()?),
        }
    }
    for peer in &peers {
        nemesis.linger(0.0..6.0);
        if name == "everyone/paused" { peer.thaw() } else { peer.start()? }
    }
    Ok(())
}
