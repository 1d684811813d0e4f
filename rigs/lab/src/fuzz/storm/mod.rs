//! One seed: a fleet, a few storms of faults with a calm after each, perhaps a round of removal races, and the verdict.
//!
//! Each storm switches on only some kinds of fault, at rates of its own. An even mix of everything would mostly test a
//! fleet that can do nothing.

mod absence;
mod administration;
mod advice;
mod bad_disks;
mod damage;
mod disks;
mod expulsions;
mod folders;
mod history;
mod limits;
mod links;
mod lost_cut;
mod names;
mod steps;
mod syncs;

pub use bad_disks::{record_bad_disks, run_bad_disks};
pub use steps::action_named;

use super::history::History;
use super::writing::Writers;
use crate::chance::{Weights, generator};
use crate::fleet::{Crash, Fleet, Plan, Weather};
use crate::host::{Backup, Order};
use crate::scenario::Past;
use disks::LostDisks;
use driftline_protocol::config::{Config, Thresholds};
use driftline_protocol::ledger::Policy;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::time::Duration;
use steps::Recorder;

type Counts = BTreeMap<&'static str, u64>;

/// Does something to the fleet, around one peer. Says whether it could.
type Move = fn(&mut Storm, usize) -> bool;

/// Each move's name, its greatest weight, and the chance that a storm has it at all.
const MOVES: &[(&str, f64, f64, Move)] = &[
    ("fuzz: edit", 60.0, 1.0, Storm::write),
    ("fuzz: edit while cut off", 30.0, 0.9, Storm::write_adrift),
    ("fuzz: paste near the limit", 3.0, 0.1, Storm::paste),
    ("fuzz: delete into scraps", 2.0, 0.06, Storm::delete_into_scraps),
    ("fuzz: documents with long names", 2.0, 0.06, Storm::add_to_catalogue),
    ("fuzz: ledger outgrows a thin link", 4.0, 0.5, Storm::outgrow_a_ship),
    ("fuzz: transfer cut short", 6.0, 0.7, Storm::cut_a_transfer_short),
    ("fuzz: many restarts", 2.0, 0.04, Storm::restart_often),
    ("fuzz: retry", 4.0, 0.7, Storm::retry),
    ("fuzz: watch", 6.0, 0.7, Storm::watch),
    ("fuzz: weather", 2.0, 0.6, Storm::change_weather),
    ("fuzz: narrow path", 2.0, 0.15, Storm::narrow_path),
    ("fuzz: link shared with TCP", 2.0, 0.15, Storm::crowd),
    ("fuzz: one-way cut", 4.0, 0.4, Storm::cut_one_way),
    ("fuzz: chain", 1.0, 0.25, Storm::chain),
    ("fuzz: partition", 3.0, 0.5, Storm::partition),
    ("fuzz: silent site", 2.0, 0.2, Storm::silence),
    ("fuzz: silence ends", 2.0, 0.5, Storm::end_silences),
    ("fuzz: vessel cut off and removed", 4.0, 0.8, Storm::maroon),
    ("fuzz: one peer back in contact", 4.0, 0.9, Storm::rescue),
    ("fuzz: heal", 2.0, 0.8, Storm::heal),
    ("fuzz: reset", 2.0, 0.3, Storm::reset),
    ("fuzz: crash", 4.0, 0.5, Storm::crash),
    ("fuzz: crash at a write", 6.0, 0.6, Storm::crash_at_a_write),
    ("fuzz: clean stop", 2.0, 0.4, Storm::stop),
    ("fuzz: pause", 2.0, 0.3, Storm::pause),
    ("fuzz: full disk", 1.0, 0.2, Storm::fill_disk),
    ("fuzz: backup", 4.0, 1.0, Storm::backup),
    ("fuzz: old disk", 3.0, 0.5, Storm::old_disk),
    ("fuzz: empty disk", 1.0, 0.3, Storm::empty_disk),
    ("fuzz: damage", 6.0, 0.4, Storm::damage),
    ("fuzz: give-up", 1.0, 0.15, Storm::give_up),
    ("fuzz: wrong clock", 1.0, 0.2, Storm::wrong_clock),
    ("fuzz: removal in contact", 3.0, 0.4, Storm::remove),
    ("fuzz: retirement", 2.0, 0.25, Storm::retire),
    ("fuzz: revocation", 2.0, 0.25, Storm::revoke),
    ("fuzz: council change", 2.0, 0.3, Storm::set_voters),
    ("fuzz: policy change", 1.0, 0.15, Storm::set_policy),
    ("fuzz: night", 1.0, 0.15, Storm::night),
    ("fuzz: rename", 2.0, 0.15, Storm::rename),
    ("fuzz: reused name", 2.0, 0.15, Storm::reuse_a_name),
    ("fuzz: move", 2.0, 0.15, Storm::move_site),
    ("fuzz: join", 4.0, 0.8, Storm::join),
];

struct Storm {
    rng: SmallRng,
    /// Decides whether an old disk is a copy.
    restorer: SmallRng,
    fleet: Fleet,
    plan: Plan,
    documents: Vec<String>,
    writers: Writers,
    /// That a move is followed by a rename or the like.
    filing_chance: f64,
    /// The same of a restore or the like.
    history_chance: f64,
    /// That it is followed by a change of folders.
    choosing_chance: f64,
    /// That it is followed by a power cut at the moment of an answer.
    cutting_chance: f64,
    /// Peers from this number on have not been started yet.
    invited: usize,
    adrift: Vec<usize>,
    backups: Vec<(usize, Backup)>,
    lost_disks: LostDisks,
    /// Since the last calm.
    council_lost_its_disk: bool,
    operator_acted: bool,
    /// The member whose disk is left alone, since others are damaged.
    spared: Option<usize>,
    /// Whether there must be such a member.
    spares_a_copy: bool,
    /// Those whom an operator has asked to retire or revoke.
    expelled: Vec<usize>,
    /// Found before the last verdict.
    failures: Vec<String>,
    counts: Counts,
    recorder: Recorder,
}

/// The failures of one seed, and its counts.
pub fn run(seed: u64, has_folders: bool, trace: bool) -> (Vec<String>, Counts) {
    let mut storm = Storm::new(seed, has_folders, trace);
    storm.draw();
    verdict(storm)
}

/// The steps that [`run`] takes, up to any panic.
pub fn record(seed: u64, has_folders: bool) -> History {
    History { has_folders, ..Storm::new(seed, has_folders, false).record(Storm::draw) }
}

/// Like [`run`], with the steps given.
pub fn replay(history: &History, trace: bool) -> (Vec<String>, Counts) {
    let mut storm = Storm::new(history.seed, history.has_folders, trace);
    storm.replay(history);
    verdict(storm)
}

fn verdict(mut storm: Storm) -> (Vec<String>, Counts) {
    storm
        .counts
        .insert("fuzz: thin links", storm.plan.site_kbit.iter().any(|kbit| limits::THIN_KBIT.contains(kbit)).into());
    storm.counts.insert("fuzz: metered sites", (!storm.plan.metered_sites.is_empty()).into());
    let Storm { mut fleet, mut counts, writers, failures, .. } = storm;
    let misplaced = writers.places.broken(&mut fleet);
    counts.extend(fleet.counts().into_iter().filter(|(name, _)| !name.ends_with("bytes")));
    let report = fleet.judge();
    let figures = &report.figures;
    counts.extend([
        ("checker: edits saved", figures.saved),
        ("checker: edits re-anchored", figures.reanchored),
        ("checker: edits re-anchored for a member in good standing", figures.reanchored_in_good_standing.unwrap_or(0)),
        ("checker: edits refused", figures.refused),
        ("checker: edits destroyed with their only disks", figures.destroyed),
    ]);
    ([failures, report.failures, misplaced].concat(), counts)
}

impl Storm {
    fn new(seed: u64, has_folders: bool, trace: bool) -> Storm {
        let (mut rng, mut writers) = (generator(seed, "storm", 0), Writers::default());
        let peers = *[1, 2, 3, 3, 4, 4, 4, 5, 5, 5, 5, 6, 6, 6, 7, 8].choose(&mut rng).expect("not empty");
        let site_count = rng.random_range(1..=peers + 2);
        let names = if has_folders { folders::DOCUMENTS } else { ["log", "ice", "crew"] };
        let documents: Vec<String> = names[..rng.random_range(1..=3)].iter().map(|&doc| doc.into()).collect();
        let founded = &documents[..rng.random_range(0..=documents.len()).max(usize::from(rng.random_bool(0.8)))];
        let plan = Plan {
            seed,
            sites: (0..peers).map(|_| rng.random_range(0..site_count)).collect(),
            site_kbit: limits::draw_site_kbit(seed),
            metered_sites: super::draw_metered_sites(seed, site_count),
            founders: if rng.random_bool(0.7) { peers } else { rng.random_range(1..=peers) },
            documents: founded.iter().map(|doc| (doc.clone(), writers.fresh_text(rng.random_range(0..12)))).collect(),
            memory_budget_bytes: if rng.random() { 0 } else { Config::DEFAULT_MEMORY_BUDGET_BYTES },
            thresholds: if rng.random_bool(0.7) { super::tiny_thresholds(seed) } else { Thresholds::USUAL },
            // Without the courtesy of waiting after a removal, the edits of members die too.
            policy: Policy {
                warn_after: Duration::from_secs(40),
                remove_after: rng.random_bool(0.2).then_some(Duration::from_secs(80)),
                awaits_hand_in: !rng.random::<bool>(),
            },
            past: Past {
                starts: *[0, 0, 40, 700].choose(&mut generator(seed, "past starts", 0)).expect("not empty"),
                ..Past::default()
            },
            // Looking loads documents, so some seeds go unwatched.
            audit_chance: *[0.0, 0.05, 0.3].choose(&mut rng).expect("not empty"),
            trace,
        };
        if trace {
            println!("{plan:?}");
        }
        // Real peers always keep a history. Scenarios never do.
        let history_chance =
            [None, Some(0.0), Some(0.0), Some(0.1), Some(0.3)].choose(&mut generator(seed, "history", 0));
        let (mut fleet, history_chance) = (Fleet::new(plan.clone()), *history_chance.expect("not empty"));
        limits::draw_sync_times(seed, &mut fleet);
        history_chance.iter().for_each(|_| fleet.keep_history());
        Storm {
            fleet,
            history_chance: history_chance.unwrap_or(0.0),
            invited: plan.founders,
            rng,
            restorer: generator(seed, "restorer", 0),
            plan,
            documents,
            writers,
            filing_chance: *[0.0, 0.0, 0.0, 0.05, 0.2].choose(&mut generator(seed, "filing", 0)).expect("not empty"),
            choosing_chance: if has_folders { generator(seed, "choosing", 0).random_range(0.02..0.3) } else { 0.0 },
            cutting_chance: *[0.0, 0.0, 0.0, 0.05].choose(&mut generator(seed, "cutting", 0)).expect("not empty"),
            adrift: Vec::new(),
            backups: Vec::new(),
            lost_disks: LostDisks::default(),
            council_lost_its_disk: false,
            operator_acted: false,
            spared: None,
            spares_a_copy: !has_folders && generator(seed, "sparing", 0).random(),
            expelled: Vec::new(),
            failures: Vec::new(),
            counts: Counts::new(),
            recorder: Recorder::new(seed),
        }
    }

    fn run(&mut self) {
        let rng = &mut self.rng;
        let weigh = |&(_, most, chance, _): &(_, f64, _, _)| {
            most * rng.random_range(0.2..1.0) * f64::from(rng.random_bool(chance))
        };
        let weights = Weights::new(MOVES.iter().map(weigh));
        let (patience, restart_chance) = (rng.random_range(0.02..0.3), rng.random_range(0.05..0.6));
        self.step("weather", 0);
        for _ in 0..self.rng.random_range(20..150) {
            let (name, ..) = MOVES[weights.draw(&mut self.rng)];
            let peer = self.any_peer();
            *self.counts.entry(name).or_default() += u64::from(self.step(name, peer));
            if self.filing_chance > 0.0 && self.rng.random_bool(self.filing_chance) {
                self.step("filing", peer);
            }
            if self.history_chance > 0.0 && self.rng.random_bool(self.history_chance) {
                self.step("history", peer);
            }
            if self.choosing_chance > 0.0 && self.rng.random_bool(self.choosing_chance) {
                self.step("choice of folders", peer);
            }
            if self.cutting_chance > 0.0 && self.rng.random_bool(self.cutting_chance) {
                self.step("power cut at the answer", peer);
            }
            if self.rng.random_bool(restart_chance) {
                let peer = self.any_peer();
                self.step("start", peer);
            }
            let most_millis =
                if self.rng.random_bool(patience) { 45_000 } else { [0, 20, 800, 3000][self.rng.random_range(0..4)] };
            let millis = self.rng.random_range(0..=most_millis);
            self.wait(millis);

            if self.fleet.has_failed() {
                return;
            }
        }
    }

    /// Ends every fault, and says whether the fleet came to rest.
    fn calm(&mut self) -> bool {
        self.fleet.say(format_args!("calm"));
        self.heal(0);
        self.fleet.calm_weather();
        for peer in 0..self.invited {
            self.fleet.give_up_errands(peer);
            self.fleet.mend_disk(peer);
            self.fleet.start(peer);
            self.fleet.retry(peer);
        }
        self.end_namesakes();
        // Their invitations may have been given up, or have died with a revoked operator.
        let host = self.spared_founder().expect("a founder is spared");
        for peer in self.plan.founders..self.invited {
            self.fleet.order(host, Order::Invite(peer));
        }
        (self.lost_disks, self.operator_acted) = (LostDisks::default(), false);
        let is_calm = |fleet: &mut Fleet| fleet.has_failed() || !fleet.has_pending_orders(host) && fleet.is_at_rest();
        // Stragglers from the storm may still bring a motion, or anything else.
        self.fleet.run_for(Weather::LONGEST_STRAGGLE);
        if std::mem::take(&mut self.council_lost_its_disk) || self.has_damaged_lone_voter() {
            self.fleet.keep_away(None);
            self.restore_council();
        }
        self.recall_if_the_council_needs_it(host);
        self.give_up_the_hopeless(host);
        self.spared = None;
        self.fleet.run_until(is_calm) && !self.fleet.has_failed()
    }

    fn any_peer(&mut self) -> usize {
        self.rng.random_range(0..self.invited)
    }

    /// The peer, with its whole site or with some others.
    fn crew_of(&mut self, peer: usize) -> Vec<usize> {
        let (sites, by_site) = (&self.plan.sites, self.rng.random_bool(0.5));
        let aboard = |&other: &usize| {
            other == peer || if by_site { sites[other] == sites[peer] } else { self.rng.random_bool(0.25) }
        };
        (0..self.invited).filter(aboard).collect()
    }

    fn order(&mut self, order: Order, not_via: &[usize]) -> bool {
        let ashore: Vec<usize> =
            (0..self.invited).filter(|peer| !not_via.contains(peer) && !self.adrift.contains(peer)).collect();
        if self.fleet.away().is_some_and(|away| order.removes().contains(&away)) {
            return false;
        }
        let Some(&via) = ashore.choose(&mut self.rng) else { return false };
        self.fleet.order(via, order);
        self.operator_acted = true;
        true
    }

    fn restart(&mut self, peer: usize) {
        if !self.fleet.is_awake(peer) {
            self.fleet.mend_disk(peer);
            if self.rng.random_bool(0.1) {
                self.crash_at_a_write(peer);
            }
            self.fleet.start(peer);
        }
    }

    fn write(&mut self, peer: usize) -> bool {
        let doc = &self.documents[self.rng.random_range(0..self.documents.len()).min(self.rng.random_range(0..3))];
        let is_awake = self.fleet.is_awake(peer);
        is_awake.then(|| self.writers.write(&mut self.rng, &mut self.fleet, peer, doc)).is_some()
    }

    fn write_adrift(&mut self, _: usize) -> bool {
        self.adrift.choose(&mut self.rng).copied().is_some_and(|peer| self.write(peer))
    }

    fn retry(&mut self, peer: usize) -> bool {
        self.fleet.retry(peer);
        true
    }

    fn watch(&mut self, peer: usize) -> bool {
        let doc = self.documents.choose(&mut self.rng).expect("not empty");
        self.fleet.toggle_watch(peer, doc, self.rng.random());
        true
    }

    fn crash(&mut self, peer: usize) -> bool {
        let victims = if self.rng.random_bool(0.1) { 0..self.invited } else { peer..peer + 1 };
        victims.for_each(|peer| self.fleet.crash(peer, Crash::ALL[self.rng.random_range(0..Crash::ALL.len())]));
        true
    }

    fn crash_at_a_write(&mut self, peer: usize) -> bool {
        let most = if self.rng.random() { 3 } else { 20 };
        self.fleet.crash_after(peer, self.rng.random_range(0..most));
        self.rng.random::<bool>().then(|| self.write(peer));
        true
    }

    fn stop(&mut self, peer: usize) -> bool {
        self.fleet.stop(peer);
        true
    }

    fn pause(&mut self, peer: usize) -> bool {
        self.fleet.pause(peer);
        true
    }

    fn fill_disk(&mut self, peer: usize) -> bool {
        self.fleet.fill_disk(peer);
        true
    }

    fn wrong_clock(&mut self, peer: usize) -> bool {
        self.fleet.set_clock(peer, self.rng.random_range(-30 * 86_400..30 * 86_400));
        true
    }

    fn remove(&mut self, peer: usize) -> bool {
        let crew = self.crew_of(peer);
        self.order(Order::Remove(crew), &[])
    }

    fn set_voters(&mut self, _: usize) -> bool {
        let voters = (0..self.invited).filter(|_| self.rng.random()).collect();
        self.order(Order::SetVoters(voters), &[])
    }

    fn join(&mut self, via: usize) -> bool {
        let is_room = self.invited < self.plan.sites.len();
        if is_room {
            self.fleet.join(self.invited, via);
            self.invited += 1;
        }
        is_room
    }
}
