//! A fleet in which any peers, voters too, are put back from backups of different days.
//!
//! That may give it two histories, and the checker knows of only one. So it is judged by what its users see: no saved
//! character is gone unless its only disks are, and texts are equal unless `status` names a fork.

use super::writing::Writers;
use crate::chance::generator;
use crate::fleet::{Fleet, Plan};
use crate::host::{Backup, Order};
use driftline_protocol::Inspector;
use driftline_protocol::api::State;
use driftline_protocol::ledger::{Ledger, Policy};
use driftline_protocol::wait::{Remedy, Work};
use driftline_text::Splice;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// For peers to find each other, and for a council that can to decide.
const TIME_TO_MEET: Duration = Duration::from_secs(900);

/// The characters that a disk has ever shown.
type Shown = BTreeSet<char>;

struct Weeks {
    rng: SmallRng,
    fleet: Fleet,
    writers: Writers,
    /// Peers from this number on have not been started yet.
    invited: usize,
    shown: Vec<Shown>,
    deleted: Shown,
    /// Everyone's, at the end of each day.
    backups: Vec<Vec<(Backup, Shown)>>,
    /// Something has been done after which no rule can prevent a fork.
    may_fork: bool,
    counts: BTreeMap<&'static str, u64>,
}

/// The failures of one seed, and its counts.
pub fn run(seed: u64, trace: bool) -> (Vec<String>, BTreeMap<&'static str, u64>) {
    let mut rng = generator(seed, "backups", 0);
    let (peers, mut writers) = (rng.random_range(2..=6), Writers::default());
    // Those of one byte would be found in the names of a report's fields.
    writers.fresh_text(52);
    let founders = if rng.random_bool(0.7) { peers } else { rng.random_range(1..=peers) };
    let sites = Vec::from_iter((0..peers).map(|_| rng.random_range(0..peers + 2)));
    let plan = Plan { seed, founders, audit_chance: 0.0, trace, ..Plan::new(&sites, &writers.fresh_text(8)) };
    let mut weeks = Weeks {
        rng,
        fleet: Fleet::new(plan),
        writers,
        invited: founders,
        shown: vec![Shown::new(); peers],
        deleted: Shown::new(),
        backups: Vec::new(),
        // A copy of the voters' folders may know nothing of a newcomer.
        may_fork: founders < peers,
        counts: BTreeMap::new(),
    };
    weeks.fleet.settle();
    if founders == peers && generator(seed, "backups", 1).random_bool(0.1) {
        weeks.forget_a_return();
    }
    for disaster in 0..weeks.rng.random_range(1..=3) {
        (0..weeks.rng.random_range(2..5)).for_each(|_| weeks.day());
        // A backup may by now be of days that the fleet has gone back on.
        weeks.may_fork |= disaster > 0;
        weeks.put_back();
        weeks.day();
        if weeks.rng.random() {
            weeks.meet_and_follow_advice();
        }
    }
    weeks.meet_and_follow_advice();
    weeks.counts.extend(weeks.fleet.counts().into_iter().filter(|(name, _)| !name.ends_with("bytes")));
    (weeks.judge(), weeks.counts)
}

impl Weeks {
    fn day(&mut self) {
        for _ in 0..self.rng.random_range(3..15) {
            let [peer, other] = [(); 2].map(|()| self.rng.random_range(0..self.invited));
            match self.rng.random_range(0..20) {
                0 | 1 => self.fleet.stop(peer),
                2..5 => self.fleet.start(peer),
                5 => self.fleet.isolate(&[peer, other]),
                6 | 7 => self.fleet.heal(),
                8 if peer != other => self.fleet.order(peer, Order::Remove(vec![other])),
                9 => {
                    let voters = (0..self.invited).filter(|_| self.rng.random()).collect();
                    self.fleet.order(peer, Order::SetVoters(voters));
                }
                10 => {
                    let warn_after = Duration::from_secs(self.rng.random_range(1..9) * 86_400);
                    self.fleet.order(peer, Order::SetPolicy(Policy { warn_after, ..Policy::NEVER_REMOVE }));
                }
                11 if self.invited < self.shown.len() => {
                    self.fleet.join(self.invited, peer);
                    self.invited += 1;
                }
                _ => self.write(peer),
            }
            self.fleet.run_for(Duration::from_secs(self.rng.random_range(0..60)));
            self.look();
        }
        self.fleet.peers().for_each(|peer| self.fleet.give_up_errands(peer));
        // `look` sees others' edits before they are synced, as no client can, and a backup has only what is synced.
        (0..self.invited).for_each(|peer| self.fleet.finish_syncs(peer));
        let backups = (0..self.invited).map(|peer| (self.fleet.backup(peer), self.shown[peer].clone())).collect();
        self.backups.push(backups);
    }

    fn write(&mut self, peer: usize) {
        let Some(now) = self.fleet.read(peer, Fleet::LOG) else { return };
        let position = self.rng.random_range(0..=now.text.chars().count());
        let doomed = Vec::from_iter(now.text.chars().skip(position).take(self.rng.random_range(0..2)));
        self.deleted.extend(&doomed);
        let patch = Splice { position, deleted: doomed.len(), inserted: self.writers.fresh_text(2).into() };
        self.fleet.edit(peer, &now, vec![patch]);
        self.look();
    }

    fn look(&mut self) {
        for peer in 0..self.invited {
            let text = self.text(peer);
            self.shown[peer].extend(text.chars());
        }
    }

    fn text(&mut self, peer: usize) -> String {
        self.fleet.inspect(peer, |inspector| inspector.peek(Fleet::LOG).ok()).flatten().unwrap_or_default()
    }

    /// All but a ship are put back to when that was removed, and it is away again. Chance alone hardly ever draws this.
    fn forget_a_return(&mut self) {
        let ship = self.invited - 1;
        self.fleet.agree(0, Order::SetVoters((0..ship).collect()));
        self.fleet.settle();
        self.fleet.stop(ship);
        self.fleet.agree(0, Order::Remove(vec![ship]));
        self.fleet.settle();
        let backups = Vec::from_iter((0..ship).map(|peer| self.fleet.backup(peer)));
        self.fleet.start(ship);
        self.fleet.settle();
        self.write(ship);
        self.fleet.settle();
        self.fleet.stop(ship);
        backups.iter().enumerate().for_each(|(peer, backup)| self.fleet.restore_folder(peer, backup));
        (0..ship).for_each(|peer| self.fleet.start(peer));
        self.write(0);
        self.fleet.run_for(TIME_TO_MEET);
        self.meet_and_follow_advice();
        self.counts.insert("fuzz: copies have forgotten a return", 1);
    }

    /// The first peer's disk is never emptied, since somebody must have a ledger.
    fn put_back(&mut self) {
        let share = *[0.3, 0.6, 1.0].choose(&mut self.rng).expect("not empty");
        let (leaves_no_trace, mut day) = (self.rng.random_bool(0.3), self.rng.random_range(0..self.backups.len()));
        self.may_fork |= leaves_no_trace;
        for peer in 0..self.invited {
            if self.rng.random_bool(0.3) {
                day = self.rng.random_range(0..self.backups.len());
            }
            let Some((backup, shown)) = self.backups[day].get(peer).filter(|_| self.rng.random_bool(share)) else {
                continue;
            };
            self.shown[peer].clone_from(shown);
            match self.rng.random_range(0..5) {
                0 if peer > 0 => {
                    self.fleet.restore(peer, &Backup::default());
                    self.shown[peer].clear();
                }
                _ if leaves_no_trace => self.fleet.restore(peer, backup),
                1 => self.fleet.restore_copy(peer, backup),
                _ => self.fleet.restore_folder(peer, backup),
            }
            self.fleet.start(peer);
            *self.counts.entry("fuzz: one of several disks is put back").or_default() += 1;
        }
    }

    /// An operator restores the council where `status` suggests it, though everyone is in contact.
    fn meet_and_follow_advice(&mut self) {
        self.fleet.heal();
        (0..self.invited).for_each(|peer| self.fleet.start(peer));
        for _ in 0..self.invited {
            self.fleet.run_for(TIME_TO_MEET);
            self.look();
            let suggests_it = |&peer: &usize| {
                let mut remedies = self.fleet.waits(peer, Work::Council).into_iter().map(|(cause, _)| cause.remedy());
                remedies
                    .any(|it| matches!(it, Remedy::RestoreCouncil | Remedy::ConnectOrRestore | Remedy::ConnectOrVouch))
            };
            let Some(peer) = (0..self.invited).find(suggests_it) else { return };
            self.fleet.order(peer, Order::RestoreCouncil);
            self.fleet.settle();
            self.fleet.give_up_errands(peer);
            *self.counts.entry("fuzz: a council of old disks is restored").or_default() += 1;
        }
        self.fleet.run_for(TIME_TO_MEET);
    }

    fn judge(&mut self) -> Vec<String> {
        let mut failures = Vec::new();
        let mut kept = self.deleted.clone();
        for peer in 0..self.invited {
            let told = |it: &mut Inspector| format!("{:?} {:?}", it.reports(), Vec::from_iter(it.losses()));
            kept.extend(self.text(peer).chars().chain(self.fleet.inspect(peer, told).unwrap_or_default().chars()));
        }
        for (peer, shown) in self.shown.iter().enumerate().filter(|(_, shown)| !shown.is_subset(&kept)) {
            let lost = String::from_iter(shown.difference(&kept));
            failures.push(format!("{peer}'s disk had {lost:?}, which is in no text and no report"));
        }
        let sides = self.sides();
        *self.counts.entry("fuzz: backups have forked the fleet").or_default() += u64::from(sides.len() > 1);
        if sides.len() > 1 && !self.may_fork {
            failures.push(format!("old disks have decided, and the fleet has split into {sides:?}"));
        }
        for side in &sides {
            let is_known = |other: &usize| !side.contains(other) && self.fleet.standing(side[0], *other).is_some();
            let knows_another_side = sides.concat().iter().any(is_known);
            let names_a_fork = |&peer: &usize| self.fleet.inspect(peer, |it| it.forked_from()).flatten().is_some();
            if knows_another_side && !side.iter().any(names_a_fork) {
                failures.push(format!("{side:?} name no fork, though the sides are {sides:?}"));
            }
            // Where the fleet is whole, so is each peer. On a side without a council, returns and claims may wait.
            let is_settled = |it: &mut Inspector| it.state() == State::Member && it.health().all_stranded == 0;
            let (settled, waiting): (Vec<usize>, Vec<usize>) =
                side.iter().partition(|&&peer| self.fleet.inspect(peer, is_settled) == Some(true));
            if sides.len() == 1 && !waiting.is_empty() {
                failures.push(format!("{waiting:?} still wait: {:?}", self.fleet.stated_by(waiting[0])));
            }
            let texts = BTreeSet::from_iter(settled.iter().map(|&peer| self.text(peer)));
            if texts.len() > 1 {
                failures.push(format!("{settled:?} have read the same ledger, and their texts are {texts:?}"));
            }
        }
        failures
    }

    /// The peers that have the same ledger, leaving out those that no ledger of theirs has admitted.
    fn sides(&mut self) -> Vec<Vec<usize>> {
        let mut sides: Vec<(Ledger, Vec<usize>)> = Vec::new();
        for peer in 0..self.invited {
            let Some(Some(ledger)) = self.fleet.inspect(peer, |it| it.me().and(it.ledger().cloned())) else { continue };
            match sides.iter_mut().find(|side| side.0 == ledger) {
                Some(side) => side.1.push(peer),
                None => sides.push((ledger, vec![peer])),
            }
        }
        sides.into_iter().map(|side| side.1).collect()
    }
}
