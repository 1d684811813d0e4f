//! Disks that come back old, empty or damaged.

use super::Nemesis;
use crate::fleet::Peer;
use crate::record::Event;
use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use serde_json::{Value, json};
use std::fs;
use std::path::Path;

impl<'a> Nemesis<'a> {
    /// Often a voter, and often their leader.
    fn disk_victim(&mut self) -> &'a Peer {
        match (self.council(), self.rng.random_range(0..3)) {
            ((_, Some(leader)), 0) => &self.fleet.peers[leader],
            ((voters, _), 1) if !voters.is_empty() => self.choose(&voters),
            _ => self.anyone(),
        }
    }

    fn count_disk(&mut self, name: &str, peer: &Peer) {
        let role = if self.council().0.contains(&peer.number) { "/voter" } else { "" };
        self.count(&format!("{name}{role}"), &[peer.number]);
    }
}

pub fn old(nemesis: &mut Nemesis) -> Result<()> {
    let peer = nemesis.disk_victim();
    let backup = peer.machine.lock().map(|_machine| peer.back_up()).expect("no fault panics")?;
    if !nemesis.await_whole_fleet() {
        return Ok(());
    }
    let is_overtaken = nemesis.outlast_cleanup(peer);
    let machine = peer.machine.lock();
    nemesis.count_disk("old-disk", peer);
    peer.replace_disk(Some(backup))?;
    // On its own it cannot know that its disk is old, and its user types on.
    let apart = nemesis.rng.random_bool(0.7).then(|| nemesis.fleet.set_apart(&[peer.number]));
    peer.start()?;
    drop(machine);
    nemesis.linger(20.0..50.0);
    if let Some(apart) = apart.filter(|_| is_overtaken) {
        apart.end_owing_reports(&[peer.number]);
    }
    Ok(())
}

/// All voters are restored from copies at once. They must hear every member before they decide again.
pub fn whole_council(nemesis: &mut Nemesis) -> Result<()> {
    if !nemesis.await_whole_fleet() {
        return Ok(());
    }
    let (fleet, seats) = (nemesis.fleet, nemesis.council().0);
    let voters: Vec<_> = seats.iter().map(|&voter| &fleet.peers[voter]).collect();
    let _machines: Vec<_> = voters.iter().map(|voter| voter.machine.lock()).collect();
    let backups = voters.iter().map(|voter| voter.back_up()).collect::<Result<Vec<_>>>()?;
    let witness = nemesis.operator_outside(&seats);
    if voters.is_empty() || !nemesis.outlast_cleanup(witness) {
        return Ok(());
    }
    let _apart = fleet.set_apart(&seats);
    nemesis.linger(2.0..4.0);
    // A cut that is lost with all its holders is one of the council's limits.
    let holds_its_cut = |&member: &usize| {
        let status = fleet.peers[member].api.get::<Value>("/v1/status?members=false");
        status.is_ok_and(|status| status["held"] == status["checkpoint"]) && fleet.council(member).0 == seats
    };
    if !fleet.members().iter().filter(|member| !seats.contains(member)).all(holds_its_cut) {
        return Ok(());
    }
    nemesis.count("old-disk/whole-council", &seats);
    voters.iter().for_each(|voter| voter.kill());
    voters.iter().zip(backups).try_for_each(|(voter, backup)| voter.replace_folder(backup))?;
    voters.iter().try_for_each(|voter| voter.start())?;
    nemesis.linger(80.0..120.0);
    if nemesis.choose(&seats).api.post("/v1/fleet/invite?wait=30", &json!({})).is_ok() {
        fleet.record.broke("copy-decides-nothing", format!("the copies of {seats:?} issued a ticket"));
    }
    Ok(())
}

pub fn empty(nemesis: &mut Nemesis) -> Result<()> {
    if !nemesis.await_whole_fleet() {
        return Ok(());
    }
    let peer = nemesis.disk_victim();
    let machine = peer.machine.lock();
    nemesis.count_disk("empty-disk", peer);
    peer.replace_disk(None)?;
    peer.start()?;
    drop(machine);
    if nemesis.rng.random() { nemesis.kill_donor(peer) } else { Ok(()) }
}

pub fn flipped_bits(nemesis: &mut Nemesis) -> Result<()> {
    if !nemesis.await_whole_fleet() {
        return Ok(());
    }
    let peer = nemesis.disk_victim();
    let _machine = peer.machine.lock();
    nemesis.count_disk("flipped-bits", peer);
    // After a power cut, a flip near the end of the log may look like a write that never finished.
    let what = if nemesis.rng.random() && peer.stop() {
        Event::DiskDamaged { peer: peer.number }
    } else {
        Event::DiskLost { peer: peer.number, back_to: 0 }
    };
    peer.spoil_disk(what, |data| flip_bits(data, &mut nemesis.rng))?;
    peer.start()
}

/// Only in bytes that are not zero, since most of the others are unused space.
fn flip_bits(folder: &Path, rng: &mut SmallRng) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() {
            flip_bits(&path, rng)?;
        } else if rng.random_bool(0.7) {
            let mut bytes = fs::read(&path)?;
            let used: Vec<usize> = (0..bytes.len()).filter(|&at| bytes[at] != 0).collect();
            for _ in 0..rng.random_range(1..4).min(used.len()) {
                bytes[used[rng.random_range(0..used.len())]] ^= 1 << rng.random_range(0..8);
            }
            fs::write(&path, bytes)?;
        }
    }
    Ok(())
}
