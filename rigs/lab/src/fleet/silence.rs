//! Sites that are silent on purpose, as when they are paused or out of budget.

use super::{Fleet, Packet};

impl Fleet {
    /// Each peer of the site says goodbye, if it is awake, and then has nothing to do with other sites.
    pub fn silence(&mut self, site: usize) {
        self.say(format_args!("site {site} falls silent"));
        for peer in Vec::from_iter(self.peers().filter(|&peer| self.plan.sites[peer] == site)) {
            let is_awake = self.is_awake(peer);
            self.machines[peer].host.set_silent(self.now, true);
            if is_awake {
                self.poll(peer);
            }
            self.machines[peer].has_said_goodbye = is_awake || !self.machines[peer].host.is_running();
        }
    }

    pub fn end_silences(&mut self) {
        self.resume_sites_of(&Vec::from_iter(self.peers()));
    }

    pub fn resume_sites_of(&mut self, group: &[usize]) {
        for (machine, site) in self.machines.iter_mut().zip(&self.plan.sites) {
            if machine.host.config.is_silent && group.iter().any(|&peer| self.plan.sites[peer] == *site) {
                machine.host.set_silent(self.now, false);
                machine.has_said_goodbye = false;
            }
        }
    }

    /// How many packets this peer has been sent from other sites.
    pub fn calls_to(&self, peer: usize) -> u64 {
        self.machines[peer].calls
    }

    pub(super) fn is_silent_between(&self, one: usize, other: usize) -> bool {
        self.plan.sites[one] != self.plan.sites[other]
            && [one, other].iter().any(|&peer| self.machines[peer].host.config.is_silent)
    }

    fn has_moved(&self, peer: usize) -> bool {
        self.setup.profiles[peer].address != self.profile(peer).address
    }

    /// Call it for each packet that sets out for another site. A laptop that has moved may still be taken for a mate.
    pub(super) fn watch_silence(&mut self, &Packet { from, to, is_from_twin, .. }: &Packet) {
        self.machines[to].calls += 1;
        if self.machines[from].has_said_goodbye && !is_from_twin && !self.has_moved(from) && !self.has_moved(to) {
            self.machines[from].host.record.fail(self.now, format!("is silent, and sends a packet to {to}"));
        }
    }
}
