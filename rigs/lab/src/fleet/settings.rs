//! What an administrator does to one machine: changing its settings, and running a copy of its folder.

use super::{Fleet, Heard, Packet};
use crate::host::{Backup, Host};
use driftline_protocol::api::{Observation, Output};
use driftline_protocol::identity::Profile;
use driftline_protocol::time::Time;
use driftline_protocol::wait::Wait;
use std::collections::BTreeSet;

/// A second process with a peer's key. It has no clients, and the checker sees only what it holds.
pub(super) struct Twin {
    host: Host,
    /// The peers that have heard from it since they last heard from the original. Like the daemon, they answer there.
    answered_by: BTreeSet<usize>,
    only: Option<usize>,
}

impl Fleet {
    pub fn profile(&self, peer: usize) -> &Profile {
        &self.machines[peer].host.config.profile
    }

    /// Takes effect at its next start.
    pub fn rename(&mut self, peer: usize, name: &str) {
        self.say(format_args!("{peer} is to be called {name}"));
        self.machines[peer].host.config.profile.name = name.into();
    }

    /// Takes effect at its next start.
    pub fn move_to(&mut self, peer: usize, site: usize) {
        self.say(format_args!("{peer} moves to site {site}"));
        let (host, kbit) = (&mut self.machines[peer].host, self.plan.kbit_of(site));
        let profile = &mut host.config.profile;
        (profile.site, profile.up_kbit, profile.down_kbit) = (format!("site-{site}"), kbit, kbit);
        profile.metered = self.plan.metered_sites.contains(&site);
        profile.address = Some(format!("{peer}.site-{site}:7420"));
        host.record.moved(self.now);
        self.plan.sites[peer] = site;
    }

    /// None if it does not know: it was moved while it was paused, and has not started since.
    pub fn site_of(&mut self, peer: usize) -> Option<usize> {
        let listed = self.inspect(peer, |it| Some(it.ledger()?.roster().get(it.me()?)?.profile.site.clone()))??;
        (listed == self.profile(peer).site).then_some(self.plan.sites[peer])
    }

    /// From now on the policy may remove anyone.
    pub fn expect_removals(&mut self) {
        self.machines.iter_mut().for_each(|it| it.host.record.removal_asked(&self.setup.profiles[it.host.number].name));
    }

    /// Starts a copy of this peer's folder at another address, in place of any earlier one.
    pub fn start_twin(&mut self, peer: usize, copy: &Backup) {
        self.start_twin_at(peer, copy, Some(format!("twin-of-{peer}:7420")));
    }

    /// The same, with settings that are equal to the original's.
    pub fn start_exact_twin(&mut self, peer: usize, copy: &Backup) {
        self.start_twin_at(peer, copy, self.profile(peer).address.clone());
    }

    fn start_twin_at(&mut self, peer: usize, copy: &Backup, address: Option<String>) {
        self.say(format_args!("a copy of {peer} starts"));
        let mut host = self.machines[peer].host.twin(copy);
        host.config.profile.address = address;
        host.start(self.now);
        self.twin = Some(Twin { host, answered_by: BTreeSet::new(), only: None });
    }

    /// The copy reaches `only` that peer, which its original no longer does. With None both reach everyone again.
    pub fn confine_twin(&mut self, only: Option<usize>) {
        self.twin.iter_mut().for_each(|twin| twin.only = only);
    }

    pub fn stop_twin(&mut self) {
        self.say(format_args!("the copy is stopped for good"));
        self.twin = None;
    }

    pub fn waits_of_twin(&mut self) -> Vec<Wait> {
        self.twin.as_mut().and_then(|twin| twin.host.inspect(|inspector| inspector.waits())).unwrap_or_default()
    }

    pub(super) fn twin_deadline(&self) -> Time {
        self.twin.as_ref().map_or(Time::NEVER, |twin| twin.host.deadline())
    }

    pub(super) fn poll_twin(&mut self) {
        let Some(Twin { host, .. }) = &mut self.twin else { return };
        let (mut heard, from) = (Heard::default(), host.number);
        host.finish_syncs_in_next_poll();
        host.poll(self.now, &mut heard);
        // What it has is on a disk at the original's site, as `reach` may say.
        let have = host.inspect(|inspector| inspector.have().clone()).unwrap_or_default();
        self.machines[from].host.record.arrived(self.now, &have);
        // Nobody edits on it, but it may write seals, as its original does.
        for output in &heard.outputs {
            if let Output::Observation(issued @ Observation::Issued { doc, change, .. }) = output {
                self.machines[from].host.record.observe(&self.setup.fleet_record, self.now, issued);
                self.changes.entry(doc.clone()).or_default().push(change.span());
            }
        }
        for (at, to, bytes) in heard.packets {
            self.send(at, Packet { from, to, bytes, is_from_twin: true });
        }
    }

    /// Says whether the packet went to the twin, or was lost, and so is not to be delivered.
    pub(super) fn divert_to_twin(&mut self, packet: &Packet) -> bool {
        let Some(Twin { host, answered_by, only }) = &mut self.twin else { return false };
        if packet.from == host.number && only.is_some_and(|only| (packet.to == only) != packet.is_from_twin) {
            return true;
        }
        if packet.from == host.number {
            if packet.is_from_twin {
                answered_by.insert(packet.to)
            } else {
                answered_by.remove(&packet.to)
            };
        }
        let is_for_twin = packet.to == host.number && answered_by.contains(&packet.from);
        if is_for_twin {
            host.receive(self.now, packet.from, &packet.bytes);
        }
        is_for_twin
    }
}
