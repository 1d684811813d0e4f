//! What can be done to a fleet: to its links, its processes, its disks and its roster.

use super::{Fleet, Heard, Machine};
use crate::host::{Backup, Order};
use driftline_protocol::ledger::Standing;
use driftline_protocol::store::DiskError;
use driftline_protocol::store::Room;
use rand::seq::IndexedRandom;
use std::time::Duration;

/// How packets fare. All but `latency` apply inside a site too.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    pub latency: Duration,
    /// The most that is added to a packet's latency, which reorders them.
    pub jitter: Duration,
    pub loss: f64,
    pub duplicates: f64,
    /// The chance that a packet is held for up to [`Weather::LONGEST_STRAGGLE`].
    pub stragglers: f64,
}

impl Weather {
    pub const FAIR: Weather = Weather {
        latency: Duration::from_millis(350),
        jitter: Duration::ZERO,
        loss: 0.0,
        duplicates: 0.0,
        stragglers: 0.0,
    };
    pub const LONGEST_STRAGGLE: Duration = Duration::from_secs(90);
}

/// What becomes of unsynced writes when a process dies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    Kill,
    PowerLoss,
    TornWrite,
}

impl Crash {
    pub const ALL: [Crash; 3] = [Crash::Kill, Crash::PowerLoss, Crash::TornWrite];
}

impl Fleet {
    /// Drops what `from` sends to `to`, and not the other way.
    pub fn cut(&mut self, from: usize, to: usize) {
        self.say(format_args!("packets from {from} to {to} are dropped"));
        self.cut[from][to] = true;
    }

    /// These peers reach each other as before, and nobody else.
    pub fn isolate(&mut self, group: &[usize]) {
        self.say(format_args!("{group:?} are cut off"));
        for (&inside, outside) in
            group.iter().flat_map(|inside| (0..self.machines.len()).map(move |peer| (inside, peer)))
        {
            if !group.contains(&outside) {
                (self.cut[inside][outside], self.cut[outside][inside]) = (true, true);
            }
        }
    }

    /// Packets pass both ways between any two of these.
    pub fn connect(&mut self, group: &[usize]) {
        self.say(format_args!("{group:?} reach each other"));
        group.iter().for_each(|&from| group.iter().for_each(|&to| self.cut[from][to] = false));
    }

    pub fn heal(&mut self) {
        self.end_silences();
        self.connect(&Vec::from_iter(self.peers()));
    }

    /// This peer stays out of contact, even while the fleet is judged, until another call names another or nobody.
    pub fn keep_away(&mut self, peer: Option<usize>) {
        self.say(format_args!("{peer:?} stays away"));
        self.away = peer;
    }

    pub fn away(&self) -> Option<usize> {
        self.away
    }

    /// Tells `peer`, rightly or not, that the process of `other` is gone.
    pub fn hint_reset(&mut self, peer: usize, other: usize) {
        if self.is_awake(peer) {
            self.say(format_args!("{peer} gets a reset from {other}"));
            self.machines[peer].host.reset(self.now, other);
        }
    }

    /// Starts or resumes the peer, unless it is awake.
    pub fn start(&mut self, peer: usize) {
        if self.is_awake(peer) {
            return;
        }
        self.say(format_args!("{peer} starts or resumes"));
        if !self.machines[peer].host.is_running() {
            self.note_later_spoils(peer);
        }
        let Machine { host, frozen, .. } = &mut self.machines[peer];
        frozen.take().into_iter().flatten().for_each(|packet| host.receive(self.now, packet.from, &packet.bytes));
        if !host.is_running() {
            host.start(self.now);
        }
        self.poll(peer);
    }

    pub fn pause(&mut self, peer: usize) {
        if self.machines[peer].host.has_unsynced() {
            self.finish_syncs(peer);
        }
        if self.is_awake(peer) {
            self.say(format_args!("{peer} is paused"));
            self.machines[peer].frozen = Some(Vec::new());
        }
    }

    /// A clean stop.
    pub fn stop(&mut self, peer: usize) {
        self.poll_for_input(peer);
        if self.is_awake(peer) {
            self.say(format_args!("{peer} stops"));
            let mut heard = Heard::default();
            let host = &mut self.machines[peer].host;
            if let Some(have) = host.close(self.now, &mut heard) {
                host.record.holds(self.now, &have);
            }
            self.hear(peer, heard);
            self.machines[peer].client.disconnect();
        }
    }

    pub fn crash(&mut self, peer: usize, how: Crash) {
        self.say(format_args!("{peer} crashes: {how:?}"));
        self.machines[peer].host.kill();
        if !self.machines[peer].unchecked.is_empty() || !self.machines[peer].host.last_words.is_empty() {
            self.check_what_was_said(peer);
        }
        let Machine { host, client, frozen, ever_shown, .. } = &mut self.machines[peer];
        ever_shown.note_crash();
        client.disconnect();
        *frozen = None;
        match how {
            Crash::Kill => {}
            Crash::PowerLoss => host.disk.lose_power(),
            Crash::TornWrite => host.disk.tear(&mut self.rng),
        }
    }

    /// The peer crashes, in one way or another, once this many more writes and syncs have succeeded.
    pub fn crash_after(&mut self, peer: usize, writes: u64) {
        self.say(format_args!("{peer} will crash after {writes} writes"));
        self.machines[peer].host.disk.crash_after(Some(writes));
    }

    /// The peer stops at its next write, until [`Fleet::mend_disk`].
    pub fn fill_disk(&mut self, peer: usize) {
        self.say(format_args!("{peer}'s disk is full"));
        self.machines[peer].host.disk.fill_after(Some(0));
    }

    /// Tells the peer how full its volume is, until it next starts.
    pub fn set_room(&mut self, peer: usize, room: Room) {
        self.say(format_args!("{peer}'s room is {room:?}"));
        self.machines[peer].host.set_room(self.now, room);
    }

    /// Each sync of the peer's disk takes this long from now on.
    pub fn set_sync_time(&mut self, peer: usize, time: Duration) {
        self.say(format_args!("{peer}'s syncs take {time:?}"));
        self.machines[peer].host.set_sync_time(time, time);
    }

    pub fn mend_disk(&mut self, peer: usize) {
        self.machines[peer].host.disk.fill_after(None);
        self.machines[peer].host.disk.crash_after(None);
    }

    pub(super) fn notice_crash(&mut self, peer: usize) {
        let Machine { host, is_damaged, .. } = &mut self.machines[peer];
        match host.disk_error.take() {
            None => return,
            // As the daemon does. A start mends whatever it finds, so it must not fail in this way itself.
            Some(DiskError::Damaged(_)) if *is_damaged && host.has_polled() => {
                self.crash(peer, Crash::Kill);
                self.start(peer);
                return self.check_mended(peer);
            }
            Some(DiskError::Full | DiskError::Failed(_)) => {}
            Some(error) => host.record.fail(self.now, format!("cannot use its own disk: {error}")),
        }
        let how = *Crash::ALL.choose(&mut self.rng).expect("there are three");
        self.crash(peer, how);
    }

    pub fn backup(&mut self, peer: usize) -> Backup {
        if self.machines[peer].host.awaits_a_promise() {
            self.finish_syncs(peer);
        }
        self.say(format_args!("{peer} is backed up"));
        self.machines[peer].host.backup()
    }

    /// Kills the peer, and swaps its disk without telling it. `Backup::default()` is an empty disk.
    pub fn restore(&mut self, peer: usize, backup: &Backup) {
        self.crash(peer, Crash::Kill);
        self.say(format_args!("{peer} gets an old or empty disk"));
        self.machines[peer].host.restore(backup);
        (self.machines[peer].orders, self.machines[peer].ever_shown) = Default::default();
        self.machines[peer].told.start_over();
        self.harm_receipts(peer);
    }

    /// [`Fleet::restore`] by copying files, which shows that the disk is another, though not whether it is old.
    pub fn restore_copy(&mut self, peer: usize, backup: &Backup) {
        self.restore(peer, backup);
        self.say(format_args!("{peer}'s disk is a copy"));
        self.machines[peer].host.mark_as_copy();
    }

    /// [`Fleet::restore_copy`] of the whole folder, so that the peer's contacts are as old as its disk.
    pub fn restore_folder(&mut self, peer: usize, backup: &Backup) {
        self.restore_copy(peer, backup);
        self.machines[peer].host.restore_contacts(backup);
    }

    pub fn set_clock(&mut self, peer: usize, off_by_seconds: i64) {
        self.say(format_args!("{peer}'s wall clock is off by {off_by_seconds} s"));
        self.machines[peer].host.clock_off_by_seconds = off_by_seconds;
    }

    /// The operator at `via` keeps asking for this until it is agreed.
    pub fn order(&mut self, via: usize, order: Order) {
        self.say(format_args!("the operator at {via} asks for {order:?}"));
        self.machines[via].host.order(self.now, order);
    }

    /// Asks, and waits until it is agreed.
    ///
    /// # Panics
    /// If it never is.
    pub fn agree(&mut self, via: usize, order: Order) {
        self.order(via, order.clone());
        assert!(self.run_until(|fleet| !fleet.has_pending_orders(via)), "{order:?} was never agreed");
    }

    /// Names the voters, and gives them time to take their seats.
    pub fn seat(&mut self, via: usize, voters: &[usize]) {
        self.agree(via, Order::SetVoters(voters.to_vec()));
        self.settle();
    }

    pub fn has_pending_orders(&self, via: usize) -> bool {
        self.machines[via].host.has_pending_orders()
    }

    pub fn give_up_errands(&mut self, via: usize) {
        if !self.machines[via].host.give_up(|_| true).is_empty() {
            self.say(format_args!("the operator at {via} gives up"));
        }
    }

    /// The operator at `via` invites a peer that is not a founder, and that peer starts.
    pub fn join(&mut self, peer: usize, via: usize) {
        self.order(via, Order::Invite(peer));
        self.name_inviter(peer, via);
        self.start(peer);
    }

    /// The same with a ticket that names only `via`, so that `peer` knows nobody at its own site.
    pub fn join_by_ticket(&mut self, peer: usize, via: usize) {
        self.machines[peer].host.config.contacts = vec![self.machines[via].host.config.profile.key];
        self.join(peer, via);
    }

    /// The ticket that `peer` starts with says that `via` can vouch for it.
    pub fn name_inviter(&mut self, peer: usize, via: usize) {
        self.machines[peer].host.config.inviter = self.inspect(via, |inspector| inspector.me()).flatten();
        let read = self.inspect(via, |inspector| inspector.ledger().map(|ledger| ledger.index())).flatten();
        self.machines[peer].host.config.invited_at = read.unwrap_or_default();
    }

    /// From its next start, `thief` shows the other's ticket as its own.
    pub fn steal_ticket(&mut self, thief: usize, from: usize) {
        let stolen = self.machines[from].host.config.clone();
        let config = &mut self.machines[thief].host.config;
        (config.invitation, config.inviter) = (stolen.invitation, stolen.inviter);
    }

    /// What `via`'s roster says of `peer`.
    pub fn standing(&mut self, via: usize, peer: usize) -> Option<Standing> {
        let key = self.setup.profiles[peer].key;
        self.inspect(via, |inspector| Some(inspector.ledger()?.roster().by_key(&key)?.standing))?
    }
}
