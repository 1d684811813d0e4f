//! Aims at the corners in which edits die: short meetings at sea, hasty removals, and visits that end too soon.
//!
//! A storm seldom gets there, because the courtesies keep members' edits alive and a stricken council decides little.
//! Here the council is always at work, and waits for nobody after a removal. The others come and go.

use super::writing::Writers;
use crate::fleet::{Crash, Fleet, Weather};
use crate::host::{Backup, Order};
use driftline_protocol::ledger::{Ledger, Policy, Standing};
use driftline_text::Splice;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use std::time::Duration;

const STEP: Duration = Duration::from_millis(100);
const TIME_TO_SYNC: Duration = Duration::from_secs(120);
const LONGEST_APPROACH_STEPS: usize = 400;

pub struct RemovalRaces<'a> {
    rng: &'a mut SmallRng,
    fleet: &'a mut Fleet,
    writers: &'a mut Writers,
    documents: &'a [String],
    council: Vec<usize>,
    ships: Vec<usize>,
    /// For each peer. Those in the same place reach each other, and the council is in place 0.
    places: Vec<usize>,
    backups: Vec<(usize, Backup)>,
}

impl<'a> RemovalRaces<'a> {
    /// Takes a fleet at rest. None if it is too small, or will not seat the council.
    pub fn new(
        rng: &'a mut SmallRng,
        fleet: &'a mut Fleet,
        writers: &'a mut Writers,
        documents: &'a [String],
    ) -> Option<Self> {
        let mut ships = Some(fleet.in_good_standing()).filter(|peers| peers.len() >= 3)?;
        ships.shuffle(rng);
        ships.sort_by_key(|&peer| !fleet.is_reader(peer));
        let seats = if ships.len() > 5 && rng.random() { 3 } else { 1 };
        let mut council = ships.split_off(ships.len() - seats);
        council.sort_unstable();
        fleet.order(council[0], Order::SetPolicy(Policy { awaits_hand_in: false, ..Policy::NEVER_REMOVE }));
        fleet.order(council[0], Order::SetVoters(council.clone()));
        let is_seated =
            |voters: Vec<usize>| voters.len() == seats && voters.iter().all(|voter| council.contains(voter));
        let is_ready = |fleet: &mut Fleet| {
            !fleet.has_pending_orders(council[0]) && fleet.voters(council[0]).is_some_and(is_seated)
        };
        fleet.run_until(is_ready).then_some(())?;
        fleet.settle();
        fleet.weather = Weather { latency: Duration::from_millis(rng.random_range(20..500)), ..Weather::FAIR };
        let (places, documents) = (vec![0; fleet.peers().len()], &documents[..rng.random_range(1..=documents.len())]);
        Some(RemovalRaces { rng, fleet, writers, documents, council, ships, places, backups: Vec::new() })
    }

    pub fn run(&mut self) {
        for _ in 0..self.rng.random_range(20..70) {
            let ship = *self.ships.choose(self.rng).expect("there are two or more");
            match self.rng.random_range(0..20) {
                0..3 => self.sail(ship, ship + 1),
                3..7 => self.meet(ship),
                7..11 => self.visit(&[ship]),
                11..13 => self.sail(ship, 0),
                13..16 if self.places[ship] != 0 => self.fleet.order(self.council[0], Order::Remove(vec![ship])),
                16 => self.backups.push((ship, self.fleet.backup(ship))),
                17 => self.mishap(ship),
                18 => self.voyage(ship),
                _ => {}
            }
            for _ in 0..self.rng.random_range(0..4) {
                let peer = *[&self.ships[..], &self.council[..1]].concat().choose(self.rng).expect("not empty");
                self.write(peer);
            }
            self.fleet.run_for(Duration::from_millis(self.rng.random_range(0..[2_000, 20_000, 70_000][ship % 3])));
            if self.fleet.has_failed() {
                return;
            }
        }
    }

    fn write(&mut self, peer: usize) {
        let doc = self.documents.choose(self.rng).expect("not empty");
        self.writers.write(self.rng, self.fleet, peer, doc);
    }

    fn sail(&mut self, ship: usize, place: usize) {
        self.places[ship] = place;
        self.fleet.isolate(&[ship]);
        self.fleet.connect(&Vec::from_iter(self.fleet.peers().filter(|&peer| self.places[peer] == place)));
    }

    /// Joins another ship at sea, and edits what that one brought.
    fn meet(&mut self, ship: usize) {
        let at_sea: Vec<usize> =
            self.ships.iter().map(|&other| self.places[other]).filter(|&place| place != 0).collect();
        let place = at_sea.choose(self.rng).copied().unwrap_or(ship + 1);
        self.sail(ship, place);
        self.fleet.run_for(Duration::from_secs(self.rng.random_range(5..30)));
        (0..2).for_each(|_| self.write(ship));
    }

    /// Calls on the council, and leaves in the middle of whatever follows.
    fn visit(&mut self, crew: &[usize]) {
        let ship = crew[0];
        let read = |fleet: &mut Fleet| fleet.inspect(ship, |inspector| inspector.ledger().map(|ledger| ledger.index()));
        let before = read(self.fleet);
        crew.iter().for_each(|&peer| self.sail(peer, 0));
        for _ in (0..LONGEST_APPROACH_STEPS).take_while(|_| before.is_some()) {
            if read(self.fleet) != before {
                break;
            }
            self.fleet.run_for(STEP);
        }
        let stay = self.fleet.weather.latency * 12 + Duration::from_secs(2);
        self.fleet.run_for(stay.mul_f64(self.rng.random()));
        self.put_to_sea(crew);
    }

    /// They have a place to themselves, and keep their links to each other.
    fn put_to_sea(&mut self, crew: &[usize]) {
        let place = self.places.iter().max().map_or(0, |&last| last.max(self.places.len())) + 1;
        crew.iter().for_each(|&peer| self.places[peer] = place);
        self.fleet.isolate(crew);
        self.fleet.connect(crew);
    }

    /// All at the ship's site write at sea, are removed together, and pay a visit. If they hear of it then, however far
    /// their return gets, they go on seeing each other's edits.
    fn voyage(&mut self, ship: usize) {
        let Some(site) = self.fleet.site_of(ship) else { return };
        let is_aboard = |&peer: &usize| self.fleet.site_of(peer) == Some(site);
        let crew = Vec::from_iter(self.ships.iter().copied().filter(is_aboard));
        if crew.len() < 2 {
            return;
        }
        self.put_to_sea(&crew);
        let epoch = |fleet: &mut Fleet, peer| fleet.inspect(peer, |it| it.ledger().map(Ledger::epoch)).flatten();
        let (base, mut members) = (self.council[0], crew.clone());
        members.retain(|&peer| self.fleet.standing(base, peer) == Some(Standing::Member));
        self.fleet.order(base, Order::Remove(members));
        crew.iter().for_each(|&peer| self.write(peer));
        self.write(base);
        self.fleet.run_for(Duration::from_secs(self.rng.random_range(20..90)));
        let are_removed = crew.iter().all(|&peer| self.fleet.standing(base, peer) == Some(Standing::Removed));
        let removed_by = epoch(self.fleet, base).filter(|_| are_removed);
        self.visit(&crew);
        if self.rng.random() {
            self.fleet.order(base, Order::Remove(crew.clone()));
        }
        for _ in 0..self.rng.random_range(1..12) {
            self.fleet.run_for(Duration::from_millis(self.rng.random_range(0..20_000)));
            crew.iter().for_each(|&peer| self.write(peer));
        }
        if removed_by.is_some() && crew.iter().all(|&peer| epoch(self.fleet, peer) >= removed_by) {
            self.check_that_they_sync(&crew);
        }
    }

    /// It leaves out a crew of which only some are admitted, previews, and damage.
    fn check_that_they_sync(&mut self, crew: &[usize]) {
        let doc = self.documents.choose(self.rng).expect("not empty");
        let mut typed = Vec::new();
        for &peer in crew {
            let Some(now) = self.fleet.read(peer, doc) else { return };
            if self.fleet.is_reader(peer) {
                continue;
            }
            let words = self.writers.fresh_text(1);
            let patch = Splice {
                position: self.rng.random_range(0..=now.text.chars().count()),
                deleted: 0,
                inserted: words.as_str().into(),
            };
            typed.extend(self.writers.edit(self.fleet, peer, &now, vec![patch]).then_some((peer, words)));
        }
        self.fleet.run_for(TIME_TO_SYNC);
        let standing = self.fleet.standing(crew[0], crew[0]);
        let is_due = |&peer: &usize| {
            let is_whole = self.fleet.inspect(peer, |it| !it.is_preview(doc)) == Some(true);
            is_whole && !self.fleet.was_damaged(peer) && self.fleet.standing(peer, peer) == standing
        };
        if !crew.iter().all(is_due) {
            return;
        }
        for &peer in crew {
            let Some(reading) = self.fleet.read(peer, doc) else { continue };
            if let Some((author, words)) = typed.iter().find(|(_, words)| !reading.text.contains(words)) {
                self.fleet.fail(peer, format!("does not show {words:?} in {doc}, which its shipmate {author} typed"));
            }
        }
    }

    fn mishap(&mut self, ship: usize) {
        match self.backups.iter().rfind(|(owner, _)| *owner == ship).filter(|_| self.rng.random()) {
            Some((_, backup)) => {
                self.fleet.restore(ship, backup);
                self.writers.forget(ship);
            }
            None => self.fleet.crash(ship, Crash::PowerLoss),
        }
        self.fleet.start(ship);
    }
}
