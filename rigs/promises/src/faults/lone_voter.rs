//! A peer is restored from a copy of its folder, made when it was the only voter. It must decide nothing by itself.

use super::{Nemesis, removals};
use crate::fleet::{Backup, Peer};
use crate::layout::DOCS;
use crate::record::Exit;
use anyhow::Result;
use rand::Rng;
use serde_json::json;

impl Nemesis<'_> {
    /// Returns whether that operator's peer came to be the only voter.
    fn seat_alone(&self, peer: &Peer) -> bool {
        self.wait_for(|| peer.api.put("/v1/fleet/voters", &json!({"names": [peer.name()]})).is_ok())
            && self.wait_for(|| self.fleet.council(peer.number).0 == [peer.number])
    }

    /// Leaves the choice of voters to the council again, which other stories count on.
    pub(super) fn grow_council(&self, peer: &Peer) -> bool {
        let demand = |what, is_true: &dyn Fn() -> bool| self.demand("F1/comes-back", what, is_true);
        demand("the council did not take the choice of voters back", &|| {
            peer.api.put("/v1/fleet/voters", &json!({"names": []})).is_ok()
        }) && demand("the council did not grow again", &|| self.fleet.council(peer.number).0.len() >= 3)
    }

    /// Starts the restored peer, perhaps twice, and tempts it. The caller holds its machine.
    fn tempt(&mut self, peer: &Peer) -> Result<()> {
        let since = self.fleet.record.now();
        peer.start()?;
        self.demand("F4/copy-decides-nothing", "its status did not say what it waits for", || {
            peer.status().is_some_and(|status| status.problem.is_some())
        });
        // Its user makes again whatever the backup lacks.
        (0..DOCS.len()).for_each(|doc| drop(peer.api.put(&peer.doc_path(doc), &json!({}))));
        if self.rng.random() {
            self.linger(0.0..40.0);
            self.strike(peer)?;
            peer.start()?;
        }
        // Longer than the minute after which it would go on without removed peers.
        self.linger(70.0..100.0);
        if peer.api.post("/v1/fleet/invite?wait=20", &json!({})).is_ok() {
            self.fleet.record.broke("F4/copy-decides-nothing", format!("{} issued a ticket", peer.name()));
        }
        peer.note_since(since, "undecided", json!({}));
        Ok(())
    }

    /// Restores a peer that the fleet has outgrown, and keeps it apart for a while.
    fn restore_apart(&mut self, peer: &Peer, backup: Backup, fault: &str) -> Result<()> {
        self.count(fault, &[peer.number]);
        peer.replace_folder(backup)?;
        let apart = self.fleet.set_apart(&[peer.number]);
        self.tempt(peer)?;
        apart.end_owing_reports(&[peer.number]);
        Ok(())
    }
}

/// The founder's backup is from before anyone joined, so it needs a ticket to find the fleet again.
pub fn founder(nemesis: &mut Nemesis) -> Result<()> {
    let (fleet, peer) = (nemesis.fleet, &nemesis.fleet.peers[0]);
    if !fleet.members().contains(&peer.number) || !nemesis.await_whole_fleet() {
        return Ok(());
    }
    let Some(ticket) = nemesis.operator_outside(&[peer.number]).invite() else { return Ok(()) };
    let Some(backup) = fleet.first_backup.lock().unwrap().take() else { return Ok(()) };
    let _machine = peer.machine.lock();
    nemesis.restore_apart(peer, backup, "lone-voter/founder")?;
    peer.stop();
    peer.find_again(&ticket)?;
    if nemesis.rng.random() {
        let _apart = fleet.set_apart(&[peer.number]);
        peer.start()?;
        nemesis.linger(0.0..20.0);
        nemesis.strike(peer)?;
        nemesis.count("lone-voter/crash-before-finding", &[peer.number]);
    }
    peer.start()
}

/// An operator made it the only voter, and it may have removed all others. They have come back since, and vote.
pub fn outgrown(nemesis: &mut Nemesis) -> Result<()> {
    if !nemesis.await_whole_fleet() {
        return Ok(());
    }
    let (fleet, peer) = (nemesis.fleet, nemesis.full_operator_outside(&[]));
    let machine = peer.machine.lock();
    let is_alone = nemesis.seat_alone(peer);
    let mut others = fleet.members();
    others.retain(|&other| other != peer.number);
    let apart = (is_alone && nemesis.rng.random_bool(0.6)).then(|| fleet.set_apart(&others));
    let is_last = apart.is_some() && removals::ask(fleet, peer, &others, Exit::Remove);
    nemesis.linger(10.0..40.0);
    let backup = peer.back_up()?;
    if let Some(apart) = apart.filter(|_| is_last) {
        apart.end_owing_reports(&others);
    }
    let has_grown = nemesis.grow_council(peer);
    drop(machine);
    if is_alone && has_grown && nemesis.await_whole_fleet() && nemesis.outlast_cleanup(peer) {
        let _machine = peer.machine.lock();
        nemesis.restore_apart(peer, backup, if is_last { "lone-voter/last-member" } else { "lone-voter/chosen" })?;
    }
    Ok(())
}

/// It is moved to another disk while it still is the only voter, and only an operator's word lets it go on.
pub fn moved(nemesis: &mut Nemesis) -> Result<()> {
    if !nemesis.await_whole_fleet() {
        return Ok(());
    }
    let peer = nemesis.full_operator_outside(&[]);
    let _machine = peer.machine.lock();
    if nemesis.seat_alone(peer) {
        nemesis.count("lone-voter/moved", &[peer.number]);
        peer.stop();
        peer.replace_folder(peer.back_up()?)?;
        nemesis.tempt(peer)?;
        nemesis.demand("F1/comes-back", "the council was not restored", || {
            peer.api.post("/v1/fleet/restore?wait=140", &json!({"reason": "moved"})).is_ok()
        });
    }
    nemesis.grow_council(peer);
    Ok(())
}
