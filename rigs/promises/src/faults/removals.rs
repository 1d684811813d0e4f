//! Removal and return, with something going wrong at each stage.

use super::Nemesis;
use crate::fleet::{Apart, Fleet, Peer, number_of};
use crate::layout::{CREW, names};
use crate::record::{Exit, PeerNo};
use anyhow::Result;
use rand::Rng;
use rand::seq::SliceRandom;
use serde_json::{Value, json};
use std::thread;

/// Asks once, and returns whether the council agreed.
pub fn ask(fleet: &Fleet, operator: &Peer, peers: &[PeerNo], exit: Exit) -> bool {
    let reason = format!("{} at {}", operator.name(), fleet.record.now());
    let (what, body) = (format!("{exit:?}").to_lowercase(), json!({"names": names(peers), "reason": reason}));
    operator.note("ask", json!({"what": what, "body": body}));
    let is_agreed = operator.api.post(&format!("/v1/fleet/{what}?wait=60"), &body).is_ok();
    if is_agreed {
        operator.note("answer", json!({"what": what, "body": body, "status": 200}));
    }
    is_agreed
}

impl<'a> Nemesis<'a> {
    /// The ship, or anyone, or any two.
    pub(super) fn absentees(&mut self) -> Vec<PeerNo> {
        let mut group = self.fleet.members();
        group.shuffle(&mut self.rng);
        match self.rng.random_range(0..4) {
            0 => group.truncate(1),
            1 => group.truncate(2),
            _ => group.retain(|peer| CREW.contains(peer)),
        }
        group
    }

    /// Asks operators until the council agrees, and returns the one that it answered.
    pub(super) fn insist(&mut self, peers: &[PeerNo], absent: &[PeerNo], exit: Exit) -> Option<&'a Peer> {
        (0..4).find_map(|_| {
            self.linger(0.0..10.0);
            let operator = self.operator_outside(absent);
            ask(self.fleet, operator, peers, exit).then_some(operator)
        })
    }

    /// Removes a group that is apart, mostly lets cleanup go past it, and brings it back into contact.
    pub(super) fn remove_and_reconnect(&mut self, group: &[PeerNo], apart: Apart) -> bool {
        let Some(operator) = self.insist(group, group, Exit::Remove) else { return false };
        let is_overtaken = self.rng.random_bool(0.85) && self.outlast_cleanup(operator);
        self.count(if is_overtaken { "removal/cleanup-went-past" } else { "removal" }, group);
        apart.end_owing_reports(group);
        true
    }

    /// Returns those who are now on their way back.
    fn send_away(&mut self) -> Option<Vec<PeerNo>> {
        let group = self.absentees();
        let apart = self.fleet.set_apart(&group);
        self.linger(10.0..90.0);
        self.remove_and_reconnect(&group, apart).then_some(group)
    }

    /// Kills the peer that this one is catching up from.
    pub(super) fn kill_donor(&mut self, taker: &Peer) -> Result<()> {
        let mut donor = None;
        self.wait_for(|| {
            let step = step_of(taker);
            if matches!(step, Some("joining" | "catching-up" | "rejoining")) {
                let fleet: Value = taker.api.get("/v1/fleet").unwrap_or_default();
                let mut links = fleet["links"].as_array().into_iter().flatten();
                donor = links.find(|link| link["upward"] == true).and_then(|link| number_of(&link["name"]));
            }
            donor.is_some() || step == Some("back")
        });
        let Some(donor) = donor.map(|donor| &self.fleet.peers[donor]) else { return Ok(()) };
        let _machine = donor.machine.lock();
        self.strike(donor)?;
        self.count("donor-dies", &[donor.number, taker.number]);
        self.linger(10.0..60.0);
        donor.start()
    }

    /// Waits until the peer has heard of its removal.
    fn await_news(&self, peer: &Peer) -> bool {
        let mut first = None;
        self.wait_for(|| {
            peer.status().is_some_and(|now| now.state != "member" || now.epoch > *first.get_or_insert(now.epoch))
        })
    }
}

/// How far a return has got, as far as the status tells.
fn step_of(peer: &Peer) -> Option<&'static str> {
    let status: Value = peer.api.get("/v1/status?members=false").ok()?;
    Some(match status["state"].as_str()? {
        "removed" => "told",
        "joining" => "joining",
        _ if !status["catch_up"].is_null() => "catching-up",
        "rejoining" if status["held"] == status["checkpoint"] => "claiming",
        "rejoining" => "rejoining",
        _ if status["confirmed"] == false => "unconfirmed",
        _ if status["reach"] == "this-peer" => "issued-again",
        _ => "back",
    })
}

pub fn plain(nemesis: &mut Nemesis) -> Result<()> {
    if nemesis.rng.random_ratio(1, 4) {
        let peer = [nemesis.anyone().number];
        if nemesis.insist(&peer, &peer, Exit::Remove).is_some() {
            nemesis.count("removal/while-in-contact", &peer);
        }
    }
    nemesis.send_away();
    Ok(())
}

pub fn crash_at_each_step(nemesis: &mut Nemesis) -> Result<()> {
    let Some(group) = nemesis.send_away() else { return Ok(()) };
    let peer = nemesis.choose(&group);
    let _machine = peer.machine.lock();
    let mut done = vec!["unconfirmed"];
    nemesis.await_news(peer);
    while !done.contains(&"back") {
        let mut step = None;
        if !nemesis.wait_for(|| {
            step = step_of(peer).filter(|step| !done.contains(step));
            step.is_some()
        }) {
            break;
        }
        done.extend(step);
        if nemesis.rng.random() {
            nemesis.linger(0.0..2.0);
        }
        nemesis.strike(peer)?;
        nemesis.count(&format!("rejoin-crash/{}", step.unwrap_or_default()), &[peer.number]);
        peer.start()?;
    }
    Ok(())
}

pub fn second_during_rejoin(nemesis: &mut Nemesis) -> Result<()> {
    let Some(group) = nemesis.send_away() else { return Ok(()) };
    let peer = nemesis.choose(&group);
    if !nemesis.wait_for(|| peer.status().is_some_and(|status| status.state == "rejoining")) {
        return Ok(());
    }
    nemesis.linger(0.0..4.0);
    let second = if nemesis.rng.random_bool(0.7) { group } else { nemesis.absentees() };
    let apart = nemesis.fleet.set_apart(&second);
    if nemesis.remove_and_reconnect(&second, apart) {
        nemesis.count("second-removal-during-rejoin", &second);
    }
    Ok(())
}

/// It has been admitted again, and is cut off with one member before it can claim. That member's edits must reach it.
pub fn council_gone_during_rejoin(nemesis: &mut Nemesis) -> Result<()> {
    let Some(group) = nemesis.send_away() else { return Ok(()) };
    let (fleet, peer, mate) = (nemesis.fleet, nemesis.choose(&group), nemesis.operator_outside(&group));
    if !nemesis.wait_for(|| peer.status().is_some_and(|status| status.state == "rejoining")) {
        return Ok(());
    }
    let side = [mate.number, peer.number];
    let _apart = fleet.set_apart(&side);
    nemesis.linger(30.0..60.0);
    let are_members = [mate, peer].into_iter().all(|asked| {
        let roster: Value = asked.api.get("/v1/fleet").unwrap_or_default();
        let members = roster["members"].as_array().into_iter().flatten().filter(|it| it["standing"] == "member");
        members.filter_map(|it| number_of(&it["name"])).filter(|member| side.contains(member)).count() == side.len()
    });
    if are_members && peer.status().is_some_and(|status| status.stranded > 0) {
        nemesis.count("council-gone-during-rejoin", &side);
        nemesis.demand_delivery(&side);
        nemesis.linger(20.0..80.0);
    }
    Ok(())
}

pub fn donor_dies(nemesis: &mut Nemesis) -> Result<()> {
    let Some(group) = nemesis.send_away() else { return Ok(()) };
    let peer = nemesis.choose(&group);
    nemesis.await_news(peer);
    nemesis.kill_donor(peer)
}

pub fn each_other(nemesis: &mut Nemesis) -> Result<()> {
    let (fleet, mut members) = (nemesis.fleet, nemesis.fleet.members());
    members.shuffle(&mut nemesis.rng);
    let (ours, theirs) = members.split_at(nemesis.rng.random_range(3..=4));
    let is_whole = nemesis.await_whole_fleet();
    let apart = fleet.set_apart(ours);
    nemesis.linger(0.0..40.0);
    if is_whole {
        [ours, theirs].into_iter().for_each(|side| nemesis.demand_delivery(side));
    }
    let (we, they) = (nemesis.operator_outside(theirs), nemesis.operator_outside(ours));
    nemesis.count("both-sides-remove-each-other", ours);
    let verdicts = thread::scope(|scope| {
        let theirs_agreed = scope.spawn(|| ask(fleet, they, ours, Exit::Remove));
        (ask(fleet, we, theirs, Exit::Remove), theirs_agreed.join().expect("asking does not panic"))
    });
    let (winner, losers) = match verdicts {
        (true, false) => (we, theirs),
        (false, true) => (they, ours),
        (false, false) => return Ok(()),
        (true, true) => {
            fleet
                .record
                .broke("M5/one-history", format!("{ours:?} and {theirs:?} each removed the other, while apart"));
            return Ok(());
        }
    };
    nemesis.outlast_cleanup(winner);
    apart.end_owing_reports(losers);
    Ok(())
}

pub fn leader_lost(nemesis: &mut Nemesis) -> Result<()> {
    let leader = nemesis.council().1;
    lose_in_mid_removal(nemesis, leader.as_slice(), "leader-lost-in-mid-removal")
}

pub fn majority_lost(nemesis: &mut Nemesis) -> Result<()> {
    let mut voters = nemesis.council().0;
    voters.shuffle(&mut nemesis.rng);
    voters.truncate(voters.len() / 2 + 1);
    lose_in_mid_removal(nemesis, &voters, "majority-lost-in-mid-removal")
}

fn lose_in_mid_removal(nemesis: &mut Nemesis, lost: &[PeerNo], fault: &str) -> Result<()> {
    let (fleet, mut group) = (nemesis.fleet, nemesis.absentees());
    group.retain(|peer| !lost.contains(peer));
    if lost.is_empty() || group.is_empty() {
        return Ok(());
    }
    let apart = fleet.set_apart(&group);
    nemesis.linger(10.0..40.0);
    let operator = nemesis.operator_outside(&group);
    let victims = || lost.iter().map(|&peer| &fleet.peers[peer]);
    let machines: Vec<_> = victims().map(|peer| peer.machine.lock()).collect();
    thread::scope(|scope| {
        scope.spawn(|| ask(fleet, operator, &group, Exit::Remove));
        nemesis.linger(0.0..1.5);
        victims().for_each(Peer::freeze);
        victims().try_for_each(|peer| nemesis.strike(peer))?;
        nemesis.count(fault, lost);
        nemesis.linger(10.0..60.0);
        victims().try_for_each(Peer::start)
    })?;
    drop(machines);
    nemesis.remove_and_reconnect(&group, apart);
    Ok(())
}

/// A peer's last edits reach only one other, which goes offline. Then the author is removed, and may lose its disk.
pub fn sole_holder(nemesis: &mut Nemesis) -> Result<()> {
    let (fleet, crew) = (nemesis.fleet, nemesis.crew());
    let [author, holder, ..] = crew[..] else { return Ok(()) };
    let loses_disk = nemesis.rng.random() && nemesis.await_whole_fleet();
    let both_apart = fleet.set_apart(&[author, holder]);
    nemesis.linger(30.0..60.0);
    let author_apart = fleet.set_apart(&[author]);
    let machine = fleet.peers[holder].machine.lock();
    nemesis.strike(&fleet.peers[holder])?;
    let removed = if nemesis.rng.random() { &crew[..2] } else { &crew[..1] };
    if let Some(operator) = nemesis.insist(removed, &crew[..2], Exit::Remove) {
        nemesis.count("sole-holder-offline", &[author, holder]);
        // Unless the holder is removed as well, cleanup must wait for it.
        if removed.contains(&holder) {
            nemesis.outlast_cleanup(operator);
        } else {
            nemesis.linger(60.0..100.0);
        }
    }
    if loses_disk {
        let _machine = fleet.peers[author].machine.lock();
        fleet.peers[author].replace_disk(None)?;
        fleet.peers[author].start()?;
        nemesis.count("sole-holder-offline/author-loses-disk", &[author]);
    }
    drop(both_apart);
    fleet.peers[holder].start()?;
    drop(machine);
    nemesis.linger(0.0..80.0);
    drop(author_apart);
    Ok(())
}
