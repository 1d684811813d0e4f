//! Disks that come back old, empty or damaged.

use super::Nemesis;
use crate::fleet::{Damage, Harm, Peer};
use anyhow::Result;
use rand::Rng;
use serde_json::{Value, json};

impl<'a> Nemesis<'a> {
    /// Often a voter, and often their leader.
    fn disk_victim(&mut self) -> &'a Peer {
        match (self.council(), self.rng.random_range(0..3)) {
            ((_, Some(leader)), 0) => &self.fleet.peers[leader],
            ((voters, _), 1) if !voters.is_empty() => self.choose(&voters),
            _ => self.anyone(),
        }
    }

    /// Stops the peer or cuts its power, harms its files, and starts it. The caller holds its machine.
    fn damage(&mut self, peer: &Peer, harms: &[Harm]) -> Result<Vec<Damage>> {
        if self.rng.random() {
            peer.stop();
        }
        let damage = peer.damage_disk(harms, &mut self.rng)?;
        peer.start()?;
        Ok(damage)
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

/// All voters are restored from copies at once. They must hear every member, and an operator, before they decide again.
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
    let apart = fleet.set_apart(&seats);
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
        fleet.record.broke("F4/copy-decides-nothing", format!("the copies of {seats:?} issued a ticket"));
    }
    drop(apart);
    let status = |peer: usize| fleet.peers[peer].api.get::<Value>("/v1/status?members=false").unwrap_or_default();
    nemesis.demand("F1/comes-back", "the copies did not catch up", || {
        let newest = status(seats[0])["checkpoint"].take();
        !newest.is_null() && fleet.members().iter().all(|&member| status(member)["held"] == newest)
    });
    let operator = nemesis.full_operator_outside(&seats);
    let restorations = || operator.history().unwrap_or_default().iter().filter(|it| it.event == "restored").count();
    let before = restorations();
    nemesis.demand("F1/comes-back", "the council of copies was not restored", || {
        restorations() > before || operator.api.post("/v1/fleet/restore?wait=140", &json!({"reason": "copied"})).is_ok()
    });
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

/// Up to eight bits at once, while all are in contact.
pub fn flipped_bits(nemesis: &mut Nemesis) -> Result<()> {
    if !nemesis.await_whole_fleet() {
        return Ok(());
    }
    let peer = nemesis.disk_victim();
    let _machine = peer.machine.lock();
    nemesis.count_disk("flipped-bits", peer);
    let flips = vec![Harm::FlippedBit; nemesis.rng.random_range(1..=8)];
    nemesis.damage(peer, &flips).map(drop)
}

/// One harm strikes a peer that is cut off, alone or with its crew, and has edits that the fleet lacks.
pub fn damaged_at_sea(nemesis: &mut Nemesis) -> Result<()> {
    if !nemesis.await_whole_fleet() {
        return Ok(());
    }
    let (fleet, group) = (nemesis.fleet, nemesis.absentees());
    let (peer, harm) = (nemesis.choose(&group), Harm::ALL[nemesis.rng.random_range(0..Harm::ALL.len())]);
    let apart = fleet.set_apart(&group);
    nemesis.linger(20.0..80.0);
    let _machine = peer.machine.lock();
    let _damage = nemesis.damage(peer, &[harm])?;
    nemesis.count(&format!("damaged-at-sea/{}", harm.name()), &[peer.number]);
    nemesis.linger(20.0..50.0);
    if nemesis.rng.random() {
        nemesis.remove_and_reconnect(&group, apart);
    } else {
        drop(apart);
    }
    nemesis.demand("F1/comes-back", "the damaged peer did not come back", || peer.is_in_good_standing());
    Ok(())
}
