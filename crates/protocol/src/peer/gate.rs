//! The one gate through which all leaves a peer, each kind when the disk has got far enough.
//!
//! | What leaves | Waits for |
//! |---|---|
//! | Whatever a client hears | All earlier writes, so nothing is shown that a crash could take back. |
//! | Packets, and observations | All earlier promises, but for [changes made here](super::own_changes) that no link has been given. So another's change is passed on before it is durable here. |
//!
//! Only the word that packets are waiting passes meanwhile, since it says nothing of what this peer holds.
//!
//! A crash loses only the end of the log, and ends every link. To the fleet, a change that was lost so went round this peer.

use crate::api::{Observation, Output, Reply};
use crate::env::Env;
use crate::store::{DiskError, Mark, Syncs, Urgency};
use crate::time::Time;
use driftline_rules::Rule;
use std::collections::VecDeque;
use std::time::Duration;

/// Under a steady stream of promises some are always unsynced. After so long the peer stops for its disk, to let packets out.
const PACKETS_PATIENCE: Duration = Duration::from_millis(100);
/// It does the same if so many outputs wait.
const MOST_HELD: usize = 16 << 10;
/// Room for more than these is given back once a burst is over.
const USUAL_HELD: usize = 64;

/// Whether a commit returns only once it is durable.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Commit {
    AndWait,
    InTime,
}

/// The outputs that wait for the disk.
#[derive(Default)]
pub struct Gate {
    observations: VecDeque<(Mark, Output)>,
    for_clients: VecDeque<(Mark, Output)>,
    /// Since when packets have been held, and for which promise at first.
    shut: Option<(Time, Mark)>,
    awaits_a_promise: bool,
    must_wait: bool,
}

impl Gate {
    /// Whether the last poll has left a promise unsynced.
    pub fn awaits_a_promise(&self) -> bool {
        self.awaits_a_promise
    }

    /// Whether packets and observations wait for that promise.
    pub fn holds_packets(&self) -> bool {
        self.shut.is_some()
    }

    /// Has the next poll wait for the disk, and so hand over everything.
    pub fn empty_in_next_poll(&mut self) {
        self.must_wait = true;
    }

    /// For a checker: what the peer has done, but may not have on its disk.
    pub fn held_observations(&self) -> impl Iterator<Item = &Observation> {
        let held = self.observations.iter();
        held.filter_map(|(_, output)| if let Output::Observation(it) = output { Some(it) } else { None })
    }

    /// For a simulated user: what clients will hear next, in order.
    pub fn held_for_clients(&self) -> impl Iterator<Item = &Output> {
        self.for_clients.iter().map(|(_, output)| output)
    }

    /// Asked as a poll begins, so that what has only just become durable is handed over before any wait.
    pub(super) fn next_commit(&mut self, syncs: &Syncs, now: Time) -> Commit {
        let is_starved = |(since, first)| first <= syncs.durable() && now >= since + PACKETS_PATIENCE;
        let is_overdue =
            self.shut.is_some_and(is_starved) || self.observations.len() + self.for_clients.len() > MOST_HELD;
        if std::mem::take(&mut self.must_wait) || is_overdue { Commit::AndWait } else { Commit::InTime }
    }

    /// Commits, and takes the outputs so far. If that fails, it takes only the observations.
    pub(super) fn commit(&mut self, env: &mut Env, how: Commit) -> Result<(), DiskError> {
        env.store.syncs.hurry(env.effects.outputs().iter().map(urgency_of).max().unwrap_or_default());
        let committed = if how == Commit::AndWait { env.store.commit() } else { env.store.commit_in_time(env.now) };
        env.chronicler.note_generation(env.store.generation());
        let (promised, with_packets) = (env.store.syncs.promised(), env.store.syncs.packets_wait_for());
        let written = if Rule::SyncBeforeShowing.holds() { env.store.syncs.written() } else { promised };
        env.effects.drain_outputs(|output| match output {
            Output::Observation(_) => self.observations.push_back((with_packets, output)),
            _ if committed.is_ok() => self.for_clients.push_back((written, output)),
            _ => {}
        });
        committed
    }

    /// Hands over all that is durable, and says whether packets may leave.
    pub(super) fn open(&mut self, syncs: &Syncs, now: Time, out: &mut Vec<Output>) -> bool {
        for held in [&mut self.observations, &mut self.for_clients] {
            out.extend(std::iter::from_fn(|| Some(held.pop_front_if(|(mark, _)| *mark <= syncs.durable())?.1)));
            if held.is_empty() {
                held.shrink_to(USUAL_HELD);
            }
        }
        self.awaits_a_promise = syncs.promised() > syncs.durable() && Rule::PromiseBeforePacket.holds();
        let is_open = syncs.packets_wait_for() <= syncs.durable() || !Rule::PromiseBeforePacket.holds();
        self.shut = self.shut.or(Some((now, syncs.packets_wait_for()))).filter(|_| !is_open);
        is_open
    }

    /// What takes the place of the peer's other deadlines, if anything does. The end of a sync brings a poll by itself.
    pub(super) fn deadline(&self, syncs: &Syncs) -> Option<Time> {
        let is_durable = |(mark, _): &(Mark, Output)| *mark <= syncs.durable();
        if self.observations.front().is_some_and(is_durable) || self.for_clients.front().is_some_and(is_durable) {
            return Some(Time::default());
        }
        let (since, first) = self.shut?;
        Some(if syncs.packets_wait_for() <= syncs.durable() {
            Time::default()
        } else if first <= syncs.durable() {
            syncs.deadline().min(since + PACKETS_PATIENCE)
        } else {
            syncs.deadline()
        })
    }
}

fn urgency_of(output: &Output) -> Urgency {
    match output {
        Output::Observation(_) | Output::Packet { .. } => Urgency::Relayed,
        Output::Changed { .. } | Output::Reply { result: Ok(Reply::Done), .. } => Urgency::Shown,
        Output::Reply { .. } | Output::Closed { .. } | Output::Decided { .. } => Urgency::Now,
    }
}
