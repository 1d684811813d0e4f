//! Nothing but crews that come and go, with no damage and no old disk, and so with no excuse.
//!
//! It draws what the storms seldom do: several crews, bursts of edits, and a fault at the very moment at which a return
//! takes a step. Besides the checker, it holds every text and report to what the clients did and were told.

use super::writing::Writers;
use crate::chance::generator;
use crate::fleet::{Crash, Fleet, Plan, Reading, Weather};
use crate::host::Order;
use driftline_protocol::Inspector;
use driftline_protocol::api::{Outcome, State};
use driftline_protocol::config::{Config, Thresholds};
use driftline_protocol::identity::PeerId;
use driftline_protocol::ledger::{Policy, Standing};
use driftline_text::{Id, Splice};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;
use std::time::Duration;

const STEPS: [&str; 10] = [
    "changes withdrawn",
    "claim granted",
    "issued again",
    "carried for another",
    "base by net change",
    "base by snapshot",
    "preview",
    "old copy refreshed",
    "old copy merged with a shipmate's",
    "first report",
];

const BESIDE_A_PREVIEW: &str = " BESIDE A PREVIEW";
const TIME_TO_ARRIVE: Duration = Duration::from_secs(240);

/// One saved edit, as its client knows it.
struct Made {
    author: usize,
    doc: String,
    typed: Vec<char>,
    deleted: Vec<char>,
    /// The text that it left on its own peer.
    after: Vec<char>,
}

struct Voyages {
    rng: SmallRng,
    fleet: Fleet,
    writers: Writers,
    documents: Vec<String>,
    crews: Vec<Vec<usize>>,
    others: Vec<usize>,
    places: Vec<usize>,
    next_place: usize,
    expelled: BTreeSet<usize>,
    may_expel: bool,
    may_crash: bool,
    readings: Vec<(usize, Reading)>,
    made: Vec<Made>,
    /// By any request, answered or not.
    maybe_deleted: BTreeSet<char>,
    told: BTreeMap<(usize, Id), (Outcome, bool)>,
    is_busy: bool,
    last_place: usize,
    length: usize,
    failures: Vec<String>,
}

pub fn run(seed: u64, trace: bool) -> (Vec<String>, BTreeMap<&'static str, u64>) {
    let (mut rng, mut writers) = (generator(seed, "voyages", 0), Writers::default());
    let council = Vec::from_iter(0..if rng.random_bool(0.75) { 1 } else { 3 });
    let mut sites = council.clone();
    let mut crews = Vec::new();
    for site in 0..rng.random_range(1..=3) {
        let size = *[1, 1, 2, 2, 3, 3, 4].choose(&mut rng).unwrap();
        crews.push(Vec::from_iter(sites.len()..sites.len() + size));
        sites.extend(std::iter::repeat_n(3 + site, size));
    }
    let documents = Vec::from_iter(
        ["log", "ice", "crew"][..*[1, 1, 1, 2, 3].choose(&mut rng).unwrap()].iter().map(|it| it.to_string()),
    );
    let founded = &documents[..if rng.random_bool(0.8) { documents.len() } else { 1 }];
    let mut thresholds = if rng.random() { super::tiny_thresholds(seed) } else { Thresholds::USUAL };
    thresholds.limits = Thresholds::USUAL.limits;
    let plan = Plan {
        past: Default::default(),
        seed,
        site_kbit: if rng.random_bool(0.75) { Plan::USUAL_KBIT.into() } else { vec![10_000, 9_999, 9_998, 12] },
        metered_sites: super::draw_metered_sites(seed, 6),
        founders: sites.len(),
        sites,
        documents: founded.iter().map(|doc| (doc.clone(), writers.fresh_text(rng.random_range(0..12)))).collect(),
        memory_budget_bytes: if rng.random() { 0 } else { Config::DEFAULT_MEMORY_BUDGET_BYTES },
        thresholds,
        policy: Policy { awaits_hand_in: !rng.random_bool(0.7), ..Policy::NEVER_REMOVE },
        audit_chance: *[0.0, 0.05, 0.3].choose(&mut rng).unwrap(),
        trace,
    };
    if trace {
        println!("{plan:?}");
    }
    let mut fleet = Fleet::new(plan.clone());
    fleet.agree(0, Order::SetVoters(council.clone()));
    fleet.run_until(|fleet| {
        fleet.voters(0).is_some_and(|it| it.len() == council.len() && it.iter().all(|it| council.contains(it)))
    });
    fleet.run_for(Duration::from_secs(100));
    let jitter = if rng.random_bool(0.3) { Duration::from_millis(200) } else { Duration::ZERO };
    fleet.weather = Weather { latency: Duration::from_millis(rng.random_range(20..500)), jitter, ..Weather::FAIR };
    let mut it = Voyages {
        may_expel: rng.random_bool(0.6),
        is_busy: rng.random_bool(0.4),
        may_crash: rng.random_bool(0.5),
        length: rng.random_range(6..40),
        others: crews.concat(),
        places: vec![0; plan.sites.len()],
        rng,
        fleet,
        writers,
        documents,
        crews,
        next_place: 1,
        expelled: BTreeSet::new(),
        readings: Vec::new(),
        made: Vec::new(),
        maybe_deleted: BTreeSet::new(),
        told: BTreeMap::new(),
        last_place: 0,
        failures: Vec::new(),
    };
    it.sail_about();
    it.finish()
}

impl Voyages {
    fn sail_about(&mut self) {
        for _ in 0..self.rng.random_range(10..60) {
            let group = self.group();
            match self.rng.random_range(0..26) {
                24.. => self.come_to_rest(),
                0..3 => self.put_to_sea(&group),
                3..6 => {
                    let other = *self.others.choose(&mut self.rng).unwrap();
                    self.sail(&group, self.places[other]);
                    if self.rng.random() {
                        self.await_steps();
                    }
                }
                6..12 => {
                    self.sail(&group, 0);
                    self.await_steps();
                    self.strike(&group);
                }
                12 => self.sail(&group, 0),
                13..17 => {
                    if self.rng.random_bool(0.8) {
                        self.put_to_sea(&group);
                        self.burst(&group);
                    }
                    self.remove(&group);
                    self.burst(&[0]);
                    if self.rng.random_bool(0.7) {
                        self.wait(30_000..100_000);
                    }
                }
                17 | 18 => self.wait(45_000..70_000),
                19 => self.expel(&group),
                20 => self.mishap(&group),
                21 => {
                    let crew = self.crews.choose(&mut self.rng).unwrap().clone();
                    self.put_to_sea(&crew);
                    for _ in 0..self.rng.random_range(1..6) {
                        self.burst(&crew);
                        self.wait(0..30_000);
                    }
                }
                _ => {
                    let doc = self.documents.choose(&mut self.rng).unwrap();
                    group.iter().for_each(|&peer| self.fleet.toggle_watch(peer, doc, true));
                }
            }
            let writers = if self.rng.random() { group } else { [&self.others[..], &[0]].concat() };
            self.burst(&writers);
            let most = *[10, 2_000, 2_000, 20_000].choose(&mut self.rng).unwrap();
            self.wait(0..most);
            if self.fleet.has_failed() || !self.failures.is_empty() {
                return;
            }
        }
    }

    /// Nobody moves or writes for a while. Whoever reaches the council comes home, and all who are in contact show one text.
    fn come_to_rest(&mut self) {
        self.fleet.peers().for_each(|peer| self.fleet.mend_disk(peer));
        self.wait(0..1);
        if self.rng.random() {
            self.write_on();
        }
        self.fleet.run_for(TIME_TO_ARRIVE);
        self.wait(0..1);
        let stays = |it: &Voyages, peer: &usize| !it.expelled.contains(peer);
        let ashore = Vec::from_iter(self.fleet.peers().filter(|peer| self.places[*peer] == 0 && stays(self, peer)));
        let documents = self.documents.clone();
        let texts = |fleet: &mut Fleet, peer| {
            Vec::from_iter(documents.iter().map(|doc| fleet.inspect(peer, |it| it.peek(doc).unwrap_or_default())))
        };
        let is_home = |fleet: &mut Fleet| {
            let is_back = |it: &mut Inspector| it.state() == State::Member && it.health().all_stranded == 0;
            fleet.has_failed()
                || ashore
                    .iter()
                    .all(|&peer| fleet.inspect(peer, is_back) == Some(true) && texts(fleet, peer) == texts(fleet, 0))
        };
        let began = self.fleet.elapsed();
        if !self.fleet.run_until(is_home) || self.fleet.elapsed() - began > Duration::from_secs(600) {
            self.failures.push(format!(
                "STUCK: {ashore:?} reach the council, and are not home in {:?}",
                self.fleet.elapsed() - began
            ));
        }
        for (one, other) in self.pairs_in_contact() {
            let both = [one, other].map(|peer| texts(&mut self.fleet, peer));
            for (at, doc) in documents.iter().enumerate() {
                let both = both.each_ref().map(|texts| &texts[at]);
                if both[0] != both[1] && !self.has_preview(one, doc) && !self.has_preview(other, doc) {
                    let note = self.note_on_previews(one, doc);
                    self.failures.push(format!("APART{note}: {one} and {other} are in contact, and show {both:?}"));
                }
            }
        }
        self.look();
    }

    fn has_preview(&mut self, peer: usize, doc: &str) -> bool {
        self.fleet.inspect(peer, |it| it.is_preview(doc)) == Some(true)
    }

    /// Their edits may have to pass through a third peer that has only a preview.
    fn note_on_previews(&mut self, peer: usize, doc: &str) -> &'static str {
        let mut there = self.pairs_in_contact().into_iter().filter(|&(one, _)| one == peer);
        if there.any(|(_, other)| self.has_preview(other, doc)) { BESIDE_A_PREVIEW } else { "" }
    }

    /// Nobody moves, and all go on writing. What was saved before that must arrive meanwhile.
    fn write_on(&mut self) {
        let (due, until) = (self.made.len(), self.fleet.elapsed() + TIME_TO_ARRIVE);
        let everyone = [&self.others[..], &[0]].concat();
        while self.fleet.elapsed() < until && self.failures.is_empty() && !self.fleet.has_failed() {
            let peer = *everyone.choose(&mut self.rng).unwrap();
            self.write(peer);
            self.wait(0..8_000);
        }
        let pairs = self.pairs_in_contact();
        for (doc, &(author, peer)) in self.documents.clone().iter().flat_map(|doc| repeat(doc).zip(&pairs)) {
            if self.has_preview(author, doc) || self.has_preview(peer, doc) || self.fleet.elapsed() < until {
                continue;
            }
            let note = self.note_on_previews(peer, doc);
            let text = self.fleet.inspect(peer, |it| it.peek(doc).unwrap_or_default()).unwrap_or_default();
            for Made { typed, deleted, .. } in
                self.made[..due].iter().filter(|it| it.author == author && it.doc == *doc)
            {
                let missing = typed.iter().find(|&&it| !text.contains(it) && !self.maybe_deleted.contains(&it));
                if let Some(it) = missing.or(deleted.iter().find(|&&it| text.contains(it))) {
                    self.failures.push(format!("LATE{note}: {peer} lacks what {author} did to {it:?} in {doc}"));
                }
            }
        }
    }

    /// Those who owe each other their edits: shipmates in one place, and all who are in one with a member.
    fn pairs_in_contact(&mut self) -> Vec<(usize, usize)> {
        let peers = Vec::from_iter(self.fleet.peers().filter(|peer| !self.expelled.contains(peer)));
        let members = peers.iter().filter(|&&peer| self.fleet.standing(peer, peer) == Some(Standing::Member));
        let with_a_member = BTreeSet::from_iter(members.map(|&peer| self.places[peer]));
        let mut pairs = Vec::from_iter(peers.iter().flat_map(|&one| peers.iter().map(move |&other| (one, other))));
        pairs.retain(|&(one, other)| {
            let are_shipmates = self.crews.iter().any(|crew| crew.contains(&one) && crew.contains(&other));
            let place = self.places[one];
            one != other && place == self.places[other] && (are_shipmates || with_a_member.contains(&place))
        });
        pairs
    }

    fn group(&mut self) -> Vec<usize> {
        let crew = self.crews.choose(&mut self.rng).unwrap().clone();
        match self.rng.random_range(0..10) {
            0..5 => crew,
            5..9 => vec![*crew.choose(&mut self.rng).unwrap()],
            _ => Vec::from_iter(self.others.clone().into_iter().filter(|&it| it == crew[0] || self.rng.random())),
        }
    }

    fn sail(&mut self, group: &[usize], place: usize) {
        group.iter().for_each(|&peer| self.places[peer] = place);
        let there = Vec::from_iter(self.fleet.peers().filter(|&peer| self.places[peer] == place));
        self.fleet.isolate(&there);
        self.fleet.connect(&there);
    }

    fn put_to_sea(&mut self, group: &[usize]) {
        self.next_place += 1;
        self.sail(group, self.next_place);
    }

    fn remove(&mut self, group: &[usize]) {
        let mut members = group.to_vec();
        members.retain(|&peer| self.fleet.standing(0, peer) == Some(Standing::Member));
        if !members.is_empty() {
            self.fleet.order(0, Order::Remove(members));
        }
    }

    fn expel(&mut self, group: &[usize]) {
        let peer = *group.choose(&mut self.rng).unwrap();
        if self.may_expel && self.expelled.len() < self.others.len().div_ceil(2) && self.expelled.insert(peer) {
            let revokes: bool = self.rng.random();
            self.fleet.order(0, if revokes { Order::Revoke(vec![peer]) } else { Order::Retire(vec![peer]) });
        }
    }

    fn mishap(&mut self, group: &[usize]) {
        let peer = *group.choose(&mut self.rng).unwrap();
        if self.may_crash && self.rng.random() {
            self.fleet.crash(peer, *Crash::ALL.choose(&mut self.rng).unwrap());
            self.fleet.start(peer);
        } else if self.may_crash {
            self.fleet.crash_after(peer, self.rng.random_range(0..12));
        }
    }

    /// Something happens to a group in the middle of its return.
    fn strike(&mut self, group: &[usize]) {
        for _ in 0..self.rng.random_range(1..4) {
            match self.rng.random_range(0..12) {
                0..5 => self.put_to_sea(group),
                5 => {
                    let one = *group.choose(&mut self.rng).unwrap();
                    self.put_to_sea(&[one]);
                }
                6 => self.remove(group),
                7 => self.mishap(group),
                8 => self.expel(group),
                9 => {
                    // All lose the council, and keep each other.
                    let ashore = Vec::from_iter(self.others.iter().copied().filter(|&it| self.places[it] == 0));
                    self.put_to_sea(&ashore);
                }
                _ => self.burst(&[group, &[0]].concat()),
            }
        }
    }

    /// Runs until returns have taken a few steps, or for half a minute.
    fn await_steps(&mut self) {
        let look = |it: &mut Voyages| {
            let counts = it.fleet.counts();
            let states = Vec::from_iter(it.others.clone().into_iter().map(|peer| it.fleet.state(peer)));
            (STEPS.map(|name| counts.get(name).copied()), states)
        };
        let (mut last, mut left) = (look(self), self.rng.random_range(1..7));
        let step = Duration::from_millis(self.rng.random_range(40..300));
        for _ in 0..30_000 / step.as_millis().max(120) {
            self.fleet.run_for(step);
            if self.is_busy && self.rng.random_bool(0.3) {
                let peer = if self.rng.random_bool(0.7) { 0 } else { *self.others.choose(&mut self.rng).unwrap() };
                self.write(peer);
            }
            let now = look(self);
            if now != last {
                self.look();
                (last, left) = (now, left - 1);
            }
            if left == 0 {
                break;
            }
        }
    }

    fn wait(&mut self, millis: std::ops::Range<u64>) {
        self.fleet.run_for(Duration::from_millis(self.rng.random_range(millis)));
        for peer in self.fleet.peers() {
            if !self.fleet.is_awake(peer) {
                self.fleet.mend_disk(peer);
                self.fleet.start(peer);
                if self.rng.random() {
                    self.fleet.retry(peer);
                }
            }
        }
        self.look();
    }

    fn burst(&mut self, peers: &[usize]) {
        for _ in 0..self.rng.random_range(0..6) {
            let peer = *peers.choose(&mut self.rng).unwrap();
            self.write(peer);
            if self.rng.random_bool(0.4) {
                self.fleet.run_for(Duration::from_millis(self.rng.random_range(0..1500)));
            }
        }
    }

    fn write(&mut self, peer: usize) {
        let doc = self.documents.choose(&mut self.rng).unwrap().clone();
        let Some(now) = self.fleet.read(peer, &doc) else { return self.fleet.create(peer, &doc) };
        let own = Vec::from_iter(self.readings.iter().filter(|(reader, it)| *reader == peer && it.doc == now.doc));
        let base = own[own.len().saturating_sub(2)..].choose(&mut self.rng).map(|it| it.1.clone());
        let base = base.filter(|_| self.rng.random_bool(0.12));
        let mut text = Vec::from_iter(base.as_ref().unwrap_or(&now).text.chars());
        let (mut patches, mut typed, mut deleted) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..if base.is_none() && self.rng.random_bool(0.2) { self.rng.random_range(2..5) } else { 1 } {
            let position = if self.rng.random_bool(0.3) {
                self.last_place.min(text.len())
            } else {
                self.rng.random_range(0..=text.len())
            };
            let (gone, new) = match self.rng.random_range(0..100) {
                0 => (text.len(), 0),
                1..20 => (self.rng.random_range(1..4), self.rng.random_range(1..4)),
                _ if self.rng.random_range(0..text.len() + self.length) >= self.length => {
                    (self.rng.random_range(1..5), 0)
                }
                _ => (0, self.rng.random_range(1..4)),
            };
            let (gone, inserted) = (gone.min(text.len() - position), self.writers.fresh_text(new));
            self.last_place = position + new as usize;
            typed.extend(inserted.chars());
            deleted.extend(text.splice(position..position + gone, inserted.chars()));
            patches.push(Splice { position, deleted: gone, inserted: inserted.into() });
        }
        self.maybe_deleted.extend(&deleted);
        let is_saved = match &base {
            Some(base) => self.writers.edit_from(&mut self.fleet, peer, base, patches.remove(0)),
            None => self.writers.edit(&mut self.fleet, peer, &now, patches),
        };
        if !is_saved {
            // Sent again later, it would delete other text.
            self.fleet.give_up_retries(peer);
        }
        if let Some(after) = self.fleet.after_own_edit(peer).filter(|_| is_saved) {
            self.made.push(Made { author: peer, doc, typed, deleted, after: after.chars().collect() });
        }
        self.readings.push((peer, now));
    }

    /// What each peer shows of its own edits, and what it says of them.
    fn look(&mut self) {
        for peer in self.fleet.peers() {
            for doc in self.documents.iter().filter(|_| !self.expelled.contains(&peer)) {
                let Some(Ok(text)) = self.fleet.inspect(peer, |it| it.peek(doc)) else { continue };
                let text = BTreeSet::from_iter(text.chars());
                for made in self.made.iter().filter(|it| it.author == peer && it.doc == *doc) {
                    if let Some(it) =
                        made.typed.iter().find(|it| !text.contains(it) && !self.maybe_deleted.contains(it))
                    {
                        self.failures.push(format!("OWN-VANISHED: {peer} typed {it:?} in {doc}, and does not show it"));
                    }
                    if let Some(it) = made.deleted.iter().find(|it| text.contains(it)) {
                        self.failures.push(format!("OWN-UNDELETED: {peer} deleted {it:?} in {doc}, and shows it"));
                    }
                }
            }
            let reports = self.fleet.inspect(peer, |it| {
                let is_lossy = it.losses().next().is_some();
                (Vec::from_iter(it.reports().into_iter().map(|report| (it.is_provisional(&report), report))), is_lossy)
            });
            let Some((reports, is_lossy)) = reports else { continue };
            if is_lossy {
                self.failures.push(format!("LOSS: {peer} reports a loss, with no damage"));
            }
            for (provisional, report) in reports {
                let earlier = self.told.insert((peer, report.ids.start), (report.outcome, provisional));
                if let Some((outcome, false)) = earlier.filter(|&it| it != (report.outcome, provisional)) {
                    self.failures.push(format!("CORRECTED: {peer} had called {report:?} {outcome:?} for good"));
                }
            }
        }
        if let Some(failure) = self.failures.first() {
            self.fleet.say(format_args!("{failure}"));
        }
    }

    fn finish(mut self) -> (Vec<String>, BTreeMap<&'static str, u64>) {
        self.fleet.heal();
        for peer in self.fleet.peers() {
            self.fleet.mend_disk(peer);
            self.fleet.start(peer);
            self.fleet.retry(peer);
        }
        for _ in 0..if self.failures.is_empty() { 20 } else { 0 } {
            self.wait(500..1500);
        }
        let is_calm = |fleet: &mut Fleet| fleet.has_failed() || !fleet.has_pending_orders(0) && fleet.is_at_rest();
        if self.failures.is_empty() && self.fleet.run_until(is_calm) && !self.fleet.has_failed() {
            // On a metered link an expelled peer may hear of that minutes later, and its reports are provisional until then.
            self.fleet.run_until(|fleet| fleet.has_failed() || fleet.have_the_expelled_heard() && is_calm(fleet));
            self.look();
            self.judge_last_texts();
            self.failures.extend(self.writers.places.broken(&mut self.fleet));
        }
        let mut counts = self.fleet.counts();
        counts.retain(|name, _| !name.ends_with("bytes"));
        for report in self.fleet.peers().flat_map(|peer| self.fleet.reports(peer)) {
            let is_expelled = self.expelled.contains(&usize::from(PeerId::author_of(report.ids.start.stream).0));
            let name = match report.outcome {
                Outcome::Exact => "report: exact",
                Outcome::Moved => "report: moved",
                Outcome::AlreadyGone => "report: already gone",
                Outcome::Absent => "report: absent",
                Outcome::Refused => "report: refused",
                Outcome::Unchecked if is_expelled => "report: unchecked, on a retired or revoked peer",
                Outcome::Unchecked => "report: unchecked",
            };
            *counts.entry(name).or_default() += 1;
        }
        if self.failures.is_empty() {
            let report = self.fleet.judge();
            self.failures.extend(report.failures);
        }
        self.failures.sort_by_key(|it| it.contains(BESIDE_A_PREVIEW));
        self.failures.truncate(3);
        (self.failures, counts)
    }

    fn judge_last_texts(&mut self) {
        let (mut moved, mut exact, mut place) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
        for peer in self.fleet.peers() {
            let reports = self.fleet.reports(peer).into_iter().filter(|it| it.outcome == Outcome::Exact);
            exact.extend(reports.flat_map(|it| Vec::from_iter(it.text.chars())));
            let reports = self.fleet.reports(peer).into_iter().filter(|it| it.outcome == Outcome::Moved);
            moved.extend(reports.flat_map(|it| Vec::from_iter(it.text.chars())));
            // Only a retired peer's refusal stays provisional, since a shipmate may always turn up with the edit.
            let provisional = self.fleet.inspect(peer, |it| {
                let mut reports = it.reports();
                reports.retain(|report| it.state() != State::Retired || report.outcome != Outcome::Refused);
                reports.into_iter().find(|report| it.is_provisional(report))
            });
            self.failures.extend(provisional.flatten().map(|it| format!("PROVISIONAL: at rest, {peer} has {it:?}")));
        }
        for doc in &self.documents {
            place.extend(self.fleet.read(0, doc).iter().flat_map(|it| it.text.chars().zip(0..)));
        }
        let (out, honest): (Vec<&Made>, _) = self.made.iter().partition(|it| self.expelled.contains(&it.author));
        moved.extend(out.iter().flat_map(|it| &it.typed).filter(|it| !exact.contains(it)));
        let mut turned_somewhere =
            Vec::from_iter(self.fleet.peers().flat_map(|peer| turned_pairs(&mut self.fleet, peer)));
        turned_somewhere.retain(|(_, pair)| !pair.iter().any(|it| moved.contains(it)));
        for Made { author, doc, typed, deleted, after } in honest {
            let saw =
                |pair: &[char; 2]| pair.iter().any(|it| typed.contains(it)) && pair.iter().all(|it| after.contains(it));
            if let Some((peer, pair)) = turned_somewhere.iter().find(|(_, pair)| saw(pair)) {
                self.failures.push(format!("PASSING ORDER: {peer} has turned {pair:?} in {doc}, of which {author} typed one in sight of the other"));
            }
            if let Some(it) = typed.iter().find(|it| !place.contains_key(it) && !self.maybe_deleted.contains(it)) {
                self.failures.push(format!("LOST: {author} typed {it:?} in {doc}"));
            }
            if let Some(it) = deleted.iter().find(|it| place.contains_key(it)) {
                self.failures.push(format!("UNDELETED: {author} deleted {it:?} in {doc}"));
            }
            let stays = Vec::from_iter(after.iter().filter(|it| place.contains_key(it) && !moved.contains(it)));
            for (at, own) in stays.iter().enumerate().filter(|(_, it)| typed.contains(it)) {
                let turned = stays
                    .iter()
                    .enumerate()
                    .find(|(other_at, other)| (*other_at < at) != (place[**other] < place[*own]));
                if let Some((_, other)) = turned {
                    self.failures.push(format!(
                        "ORDER: {author} typed {own:?} in {doc}, which has changed sides with {other:?}"
                    ));
                }
            }
        }
    }
}

/// The characters that the peer has shown in both orders, by its notices.
fn turned_pairs(fleet: &mut Fleet, peer: usize) -> Vec<(usize, [char; 2])> {
    let mut pairs = Vec::new();
    for passages in fleet.inspect(peer, |it| it.reorderings()).into_iter().flatten().filter_map(|it| it.passages) {
        for (at, left) in passages.iter().enumerate() {
            let passed =
                passages[at..].iter().filter(|right| right.was_at < left.was_at).flat_map(|it| it.excerpt.chars());
            pairs.extend(passed.flat_map(|right| left.excerpt.chars().map(move |left| (peer, [left, right]))));
        }
    }
    pairs
}
