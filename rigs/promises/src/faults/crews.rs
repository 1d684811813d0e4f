//! What befalls a crew at sea: a laptop that dies, and news of their removal with no way home.

use super::{Nemesis, removals};
use crate::layout::CREW;
use crate::record::{Exit, PeerNo};
use anyhow::Result;
use rand::Rng;
use rand::seq::SliceRandom;

impl Nemesis<'_> {
    /// In any order.
    pub(super) fn crew(&mut self) -> Vec<PeerNo> {
        let mut crew = self.fleet.members();
        crew.retain(|peer| CREW.contains(peer));
        crew.shuffle(&mut self.rng);
        crew
    }
}

/// A laptop dies and is retired. All that its shipmates have shown of its edits must come home with them.
pub fn retired(nemesis: &mut Nemesis) -> Result<()> {
    let (fleet, crew) = (nemesis.fleet, nemesis.crew());
    let [dead, ref mates @ ..] = crew[..] else { return Ok(()) };
    if mates.is_empty() || !fleet.revoked.lock().unwrap().is_empty() || !nemesis.await_whole_fleet() {
        return Ok(());
    }
    let apart = fleet.set_apart(&crew);
    nemesis.linger(30.0..80.0);
    let _machine = fleet.peers[dead].machine.lock();
    fleet.revoked.lock().unwrap().push(dead);
    fleet.peers[dead].destroy()?;
    nemesis.count("retired", &[dead]);
    let operator = nemesis.operator_outside(&crew);
    if nemesis.rng.random_bool(0.7) && nemesis.insist(&[dead], &crew, Exit::Retire).is_some() {
        if removals::ask(fleet, operator, mates, Exit::Remove) {
            nemesis.outlast_cleanup(operator);
            nemesis.count("retired/shipmates-removed", mates);
            apart.end_owing_reports(mates);
        }
        return Ok(());
    }
    drop(apart);
    nemesis.demand("F1/comes-back", "the dead laptop was not retired", || {
        let history = operator.history().unwrap_or_default();
        history.iter().any(|epoch| epoch.event == "retired") || removals::ask(fleet, operator, &[dead], Exit::Retire)
    });
    Ok(())
}

/// A member with no council in reach tells the crew of their removal. They must go on delivering to each other.
pub fn told_and_cut_off(nemesis: &mut Nemesis) -> Result<()> {
    let (fleet, crew) = (nemesis.fleet, nemesis.crew());
    let apart = fleet.set_apart(&crew);
    nemesis.linger(10.0..40.0);
    let Some(messenger) = (crew.len() > 1).then(|| nemesis.insist(&crew, &crew, Exit::Remove)).flatten() else {
        return Ok(());
    };
    if nemesis.rng.random() {
        nemesis.outlast_cleanup(messenger);
    }
    let meeting = fleet.set_apart(&[&crew[..], &[messenger.number]].concat());
    apart.end_owing_reports(&crew);
    let is_told = |&peer: &PeerNo| fleet.peers[peer].status().is_some_and(|status| status.state == "removed");
    if nemesis.wait_for(|| crew.iter().all(is_told)) {
        let _apart = fleet.set_apart(&crew);
        drop(meeting);
        nemesis.count("removed-crew-cut-off", &crew);
        nemesis.demand_delivery(&crew);
        nemesis.demand_wait(&fleet.peers[crew[0]], "return", &[]);
    }
    Ok(())
}
