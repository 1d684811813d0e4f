//! Files that are added or replaced at sea end where the renames that they have crossed lead, whoever is away or late.
//!
//! The judge keeps one path for each file, and applies the office's renames to it as if nobody had been apart.

use crate::fleet::Fleet;
use crate::play::Counts;
use crate::tables::{OPERATOR, TABLES};
use driftline_attachments::catalog::IfTaken;
use driftline_attachments::keeper::Tariff;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeMap;

const OFFICE: usize = OPERATOR;
const SHIPS: [usize; 2] = [1, 2];
/// They only carry tables and have strays follow.
const OTHERS: [usize; 2] = [3, 4];
const PLACES: [&str; 6] = ["ice/m", "ice/m/img", "ice/book", "crew/m", "crew/book", "crew"];

struct Crossing<'a> {
    fleet: Fleet,
    rng: SmallRng,
    /// Where each file is to end, with the bytes of its last version.
    files: Vec<(String, Vec<u8>)>,
    last_number: u32,
    counts: &'a mut Counts,
}

pub fn play(seed: u64, counts: &mut Counts) {
    let (fleet, rng) = (Fleet::new(seed, &[0, 1, 2, 3, 4], vec![Tariff::default(); 5]), SmallRng::seed_from_u64(seed));
    let mut it = Crossing { fleet, rng, files: Vec::new(), last_number: 0, counts };
    (0..4).for_each(|_| it.add_somewhere(OFFICE));
    (0..it.rng.random_range(0..3)).for_each(|_| it.rename());
    it.fleet.share_all_tables();

    let known = it.files.len();
    (0..6).for_each(|_| it.work_at_sea(known));
    // A document that a ship has begun does not follow, and may link to any of the ships' files beside it.
    let at_sea = it.files[known..].to_vec();
    let stays = at_sea.choose(&mut it.rng).filter(|_| it.rng.random_bool(0.3)).cloned();
    let documents = Vec::from_iter(stays.iter().map(|(path, _)| format!("{path}.md")));
    for _ in 0..it.rng.random_range(1..5) {
        it.rename();
        it.add_somewhere(OFFICE);
    }

    it.come_together(&documents);
    let expected = BTreeMap::from_iter(it.files.iter().cloned().chain(stays));
    for has_rested in [false, true] {
        if has_rested {
            it.fleet.rest();
        }
        for peer in [OFFICE].into_iter().chain(SHIPS).chain(OTHERS) {
            let mut listed = it.listed(peer);
            let is_a_copy = |path: &String, bytes: &Vec<u8>| {
                !documents.is_empty() && !expected.contains_key(path) && expected.values().any(|it| it == bytes)
            };
            let copies = listed.extract_if(.., |path, bytes| is_a_copy(path, bytes)).count();
            assert_eq!(listed, expected, "on peer {peer}, besides {copies} copies; at rest: {has_rested}");
        }
    }
    it.count("listed in both folders", expected.len() > it.files.len());
}

impl Crossing<'_> {
    fn count(&mut self, what: &'static str, has_happened: bool) {
        *self.counts.entry(what).or_default() += u64::from(has_happened);
    }

    fn number(&mut self) -> u32 {
        self.last_number += 1;
        self.last_number
    }

    fn listed(&self, peer: usize) -> BTreeMap<String, Vec<u8>> {
        let live = self.fleet.peers[peer].keeper.catalog().live().iter();
        live.map(|(path, file)| (path.clone(), self.fleet.contents[&file.entry().contents.file].clone())).collect()
    }

    fn put(&mut self, peer: usize, path: &str, if_taken: IfTaken) -> Vec<u8> {
        let bytes = self.number().to_le_bytes().to_vec();
        self.fleet.add(peer, path, &[&bytes], if_taken, false).unwrap();
        bytes
    }

    fn add(&mut self, peer: usize, folder: &str) {
        let path = format!("{folder}/f{}", self.number());
        let bytes = self.put(peer, &path, IfTaken::Refuse);
        self.files.push((path, bytes));
    }

    fn add_somewhere(&mut self, peer: usize) {
        let folder = PLACES.choose(&mut self.rng).unwrap();
        self.add(peer, folder);
    }

    fn rename_folder(&mut self, peer: usize, from: &str, to: &str) {
        self.fleet.change(peer, |changes| changes.refile_folder(from, Some(to))).unwrap();
        for (path, _) in &mut self.files {
            if let Some(rest) = path.strip_prefix(&format!("{from}/")) {
                *path = format!("{to}/{rest}");
            }
        }
    }

    /// Each of the `known` files belongs to one ship, so that no two versions are rivals.
    fn work_at_sea(&mut self, known: usize) {
        let file = self.rng.random_range(0..known);
        let (ship, (path, old)) = (SHIPS[file % 2], self.files[file].clone());
        match self.rng.random_range(0..5) {
            0 | 1 => self.files[file].1 = self.put(ship, &path, IfTaken::Replace(blake3::hash(&old))),
            2 | 3 => self.add_somewhere(ship),
            // Its own rename, which may be later by the clocks, must not hide the office's.
            _ => {
                let [from, to] = [(); 2].map(|()| format!("ice/m/s{}", self.number()));
                self.add(ship, &from);
                self.rename_folder(ship, &from, &to);
                self.add(ship, &from);
            }
        }
    }

    fn rename(&mut self) {
        let [from, to] = [(); 2].map(|()| *PLACES.choose(&mut self.rng).unwrap());
        let listed = Vec::from_iter(self.listed(OFFICE).into_keys());
        if self.rng.random_bool(0.6) {
            // A ship's file in a folder that is moved into itself cannot be told from one that was put at the new place.
            let to = if to.starts_with(from) { format!("{from}/y{}", self.number()) } else { to.into() };
            return self.rename_folder(OFFICE, from, &to);
        }
        let (path, new) = (listed.choose(&mut self.rng).unwrap(), format!("{to}/f{}", self.number()));
        self.fleet.change(OFFICE, |changes| changes.rename(path, None, &new)).unwrap();
        self.files.iter_mut().filter(|it| it.0 == *path).for_each(|it| it.0 = new.clone());
        if self.rng.random() {
            let bytes = self.put(OFFICE, path, IfTaken::Refuse);
            self.files.push((path.clone(), bytes));
        }
    }

    /// Tables cross one at a time. The ships may hand theirs over and go, and the office deletes files that have just come.
    fn come_together(&mut self, documents: &[String]) {
        let mut present = Vec::from_iter([OFFICE].into_iter().chain(OTHERS));
        for (ship, other) in SHIPS.into_iter().zip(OTHERS) {
            TABLES.into_iter().for_each(|table| self.fleet.share_table(ship, other, table));
            present.extend(self.rng.random_bool(0.5).then_some(ship));
        }
        for _ in 0..60 {
            let [peer, other] = [(); 2].map(|()| *present.choose(&mut self.rng).unwrap());
            match self.rng.random_range(0..10) {
                0..6 => self.fleet.share_table(peer, other, *TABLES[..2].choose(&mut self.rng).unwrap()),
                6..9 => {
                    let has_followed = self.fleet.follow_moves(peer, documents);
                    self.count("followed by another than its author", has_followed && !SHIPS.contains(&peer));
                }
                _ if documents.is_empty() => self.delete_one(),
                _ => {}
            }
        }
        self.fleet.settle_strays(*present.choose(&mut self.rng).unwrap(), documents);
    }

    fn delete_one(&mut self) {
        let file = self.rng.random_range(0..self.files.len().max(1));
        let Some((path, bytes)) = self.files.get(file).cloned() else { return };
        if self.listed(OFFICE).get(&path) == Some(&bytes) && !self.fleet.has_strays(OFFICE) {
            self.fleet.change(OFFICE, |changes| changes.trash(&path, None)).unwrap();
            self.files.remove(file);
            self.count("deleted while others have strays", OTHERS.iter().any(|&peer| self.fleet.has_strays(peer)));
        }
    }
}
