//! One seed's story, and its judge.
//!
//! The judge knows only what clients were told, and the bytes that they gave. It trusts no keeper's word for what a disk has.

mod by_post;

pub use by_post::play_by_post;

use crate::fleet::Fleet;
use crate::tables::{FOLDERS, OPERATOR, TABLES};
use driftline_attachments::catalog::{Catalog, Entry, IfTaken, State};
use driftline_attachments::keeper::{Progress, Tariff};
use driftline_attachments::store::{Note, Opened};
use driftline_attachments::{Blob, RANGE_BYTES, Reach};
use driftline_protocol::selection::Selection;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use std::collections::{BTreeMap, BTreeSet};

const NAMES: [&str; 3] = ["a.png", "b.pdf", "deep/c"];
const MOVES: [(&str, &str); 4] =
    [("ice/deep", "crew/deep"), ("crew/deep", "ice/deep"), ("ice", "crew/old"), ("crew", "crew/deep")];

pub type Counts = BTreeMap<&'static str, u64>;

struct Play<'a> {
    fleet: Fleet,
    /// Few, so that the same bytes come again, at other paths and after an emptying.
    pool: Vec<Vec<u8>>,
    /// Each addition that was called saved, by id, with the blobs that its client gave.
    saved: BTreeMap<u64, BTreeSet<Blob>>,
    /// The ids that the operator has emptied the trash of.
    emptied: BTreeSet<u64>,
    /// The copies that the story has spoiled, and that nobody has looked at since.
    damaged: BTreeSet<(usize, Blob)>,
    /// The blobs of which the story has spoiled a copy that another site may have counted on.
    spoiled: BTreeSet<Blob>,
    /// By peer: the ids that it has listed since it last lacked a folder.
    known: Vec<BTreeSet<u64>>,
    counts: &'a mut Counts,
}

/// With faults of every kind.
pub fn play(seed: u64, counts: &mut Counts) {
    play_with(seed, counts, 8, Play::act);
}

/// With very few blobs, which are moved, emptied and added again all the time, on disks that do not fail.
pub fn play_emptyings(seed: u64, counts: &mut Counts) {
    play_with(seed, counts, 1 + seed as usize % 3, Play::act_on_tables);
}

fn play_with<'a>(seed: u64, counts: &'a mut Counts, blobs: usize, act: fn(&mut Play<'a>)) {
    let mut play = begin(seed, counts, blobs);
    play.go_on(act);
    play.heal();
    play.check_the_end();
}

fn begin(seed: u64, counts: &mut Counts, blobs: usize) -> Play<'_> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let site_count = rng.random_range(2..=4);
    let sites =
        Vec::from_iter((0..site_count).chain((0..rng.random_range(0..=3)).map(|_| rng.random_range(0..site_count))));
    let tariffs = (0..site_count).map(|_| Tariff { is_metered: rng.random_bool(0.3), is_near_budget: false }).collect();
    let pool = Vec::from_iter((0..blobs).map(|_| {
        let ranges = *[0, 0, 1, 1, 2, 3, 5, 9].choose(&mut rng).unwrap() + 70 * u64::from(rng.random_bool(0.01));
        let mut bytes = vec![0; (ranges * RANGE_BYTES + [0, 1, 1024, 9999].choose(&mut rng).unwrap()) as usize];
        rng.fill_bytes(&mut bytes);
        bytes
    }));
    let ((saved, emptied, damaged, spoiled), known) = (Default::default(), vec![BTreeSet::new(); sites.len()]);
    let mut play = Play {
        fleet: Fleet::new(rng.random(), &sites, tariffs),
        pool,
        saved,
        emptied,
        damaged,
        spoiled,
        known,
        counts,
    };
    for peer in (1..sites.len()).filter(|_| rng.random_bool(0.3)) {
        play.change_folders(peer);
    }
    let tree = play.fleet.random_tree();
    play.fleet.set_links(&tree);
    play
}

/// Whether the disk has the very bytes, under the name that a person would look for.
fn has_copy(fleet: &Fleet, peer: usize, blob: Blob) -> bool {
    let volume = fleet.peers[peer].disk.0.borrow();
    blob.size() == 0
        || volume.names.get(&blob.to_string()).is_some_and(|it| it.borrow().synced == fleet.contents[&blob])
}

impl Play<'_> {
    fn go_on(&mut self, act: impl Fn(&mut Self)) {
        for _ in 0..200 {
            act(self);
            self.check_nothing_is_lost();
            self.check_lists();
            self.check_what_is_called_safe();
        }
    }

    fn count(&mut self, what: &'static str, has_happened: bool) {
        *self.counts.entry(what).or_default() += u64::from(has_happened);
    }

    fn path(&mut self) -> String {
        format!("{}/{}", FOLDERS.choose(&mut self.fleet.rng).unwrap(), NAMES.choose(&mut self.fleet.rng).unwrap())
    }

    fn listed(&mut self, peer: usize) -> Option<(String, Entry)> {
        let live = self.fleet.peers[peer].keeper.catalog().live().iter();
        live.choose(&mut self.fleet.rng).map(|(path, file)| (path.clone(), file.entry().clone()))
    }

    fn trashed(&mut self, peer: usize) -> Option<u64> {
        self.fleet.peers[peer].keeper.catalog().trash().keys().copied().choose(&mut self.fleet.rng)
    }

    fn act(&mut self) {
        let count = self.fleet.peers.len();
        let (peer, other) = (self.fleet.rng.random_range(0..count), self.fleet.rng.random_range(0..count));
        match self.fleet.rng.random_range(0..130) {
            0..28 => (0..self.fleet.rng.random_range(1..40)).for_each(|_| _ = self.fleet.deliver()),
            28..46 => self.fleet.share_table(peer, other, TABLES[(peer + self.fleet.tables.change_count()) % 4]),
            46..50 => self.fleet.share_all_tables(),
            50..60 => self.add(peer),
            60..76 => {
                let had_strays = self.fleet.has_strays(peer);
                self.refile(peer);
                assert!(had_strays || !self.fleet.has_strays(peer), "peer {peer} has crossed its own rename");
            }
            76..80 => self.empty(),
            80..84 => self.read(peer),
            84..87 => self.request(peer),
            87..89 => self.damage(peer),
            89..100 => self.fail(peer),
            100..106 => self.follow_moves(peer),
            _ => self.agree(peer),
        }
    }

    fn act_on_tables(&mut self) {
        let count = self.fleet.peers.len();
        let (peer, other) = (self.fleet.rng.random_range(0..count), self.fleet.rng.random_range(0..count));
        let (table, changes) = (*TABLES.choose(&mut self.fleet.rng).unwrap(), self.fleet.tables.change_count());
        let is_unlisted = self.fleet.peers[peer].keeper.catalog().live().is_empty();
        match self.fleet.rng.random_range(0..100) {
            0..14 => (0..self.fleet.rng.random_range(1..40)).for_each(|_| _ = self.fleet.deliver()),
            14..24 => self.fleet.share_table(peer, other, table),
            24..27 => self.fleet.share_part(peer, other, table, changes.saturating_sub(other + 1)),
            27..34 => self.fleet.share_table(OPERATOR, peer, table),
            34..42 if is_unlisted => self.add(peer),
            34..36 => self.add(peer),
            36..48 => self.refile(peer),
            48..58 => {
                if let Some((path, _)) = self.listed(OPERATOR) {
                    self.fleet.change(OPERATOR, |changes| changes.trash(&path, None)).unwrap();
                }
                self.empty();
            }
            58..64 => self.empty(),
            64..66 => self.request(peer),
            66..68 => self.follow_moves(peer),
            68..70 => self.change_folders(peer),
            70 => self.fleet.restart(peer, other % 2 == 0),
            _ => self.agree(peer),
        }
    }

    /// What the council does.
    fn agree(&mut self, peer: usize) {
        let fleet = &mut self.fleet;
        match fleet.rng.random_range(0..30) {
            0 if peer != OPERATOR => {
                fleet.tables.set_removed(peer, !fleet.tables.seats[peer].is_removed);
                fleet.stir(OPERATOR);
            }
            0..6 => {
                let changes = fleet.tables.change_count();
                let below = TABLES.map(|_| changes.saturating_sub(fleet.rng.random_range(0..4)));
                fleet.checkpoint(below);
            }
            6..12 => _ = fleet.tidy(),
            _ => {
                for _ in 0..fleet.rng.random_range(1..=3) {
                    let is_in_contact = |&it: &usize| !fleet.tables.seats[it].is_removed;
                    fleet.share_among(&Vec::from_iter((1..fleet.peers.len()).filter(is_in_contact)));
                    fleet.checkpoint([usize::MAX; 4]);
                }
                (0..2).for_each(|_| _ = fleet.tidy());
            }
        }
    }

    fn change_folders(&mut self, peer: usize) {
        let (folder, tables) = (FOLDERS.choose(&mut self.fleet.rng).unwrap(), &mut self.fleet.tables);
        if peer != OPERATOR {
            _ = if tables.holds(peer, Some(folder)) {
                tables.drop_folder(peer, folder)
            } else {
                tables.join_folder(peer, folder)
            };
            self.fleet.stir(peer);
        }
    }

    fn add(&mut self, peer: usize) {
        let (path, rng) = (self.path(), &mut self.fleet.rng);
        let count = *[1, 1, 2, 3].choose(rng).unwrap();
        let parts = Vec::from_iter(self.pool.choose_multiple(rng, count).map(Vec::as_slice));
        let there = self.fleet.peers[peer].keeper.catalog().live().get(&path).map(|it| it.entry().contents.file);
        let if_taken =
            there.filter(|_| rng.random_bool(0.7)).map_or(IfTaken::GoBeside, |it| IfTaken::Replace(it.hash()));
        let is_linked = rng.random_bool(0.3);
        let Some(entry) = self.fleet.add(peer, &path, &parts, if_taken, is_linked) else { return };
        let listed = self.fleet.peers[peer].keeper.catalog().live()[&entry.path].entry().contents.file;
        assert_eq!(self.fleet.contents[&listed], parts[0], "a path shows what was just put there");
        let given = entry.contents.blobs().filter(|blob| parts.contains(&&*self.fleet.contents[blob]));
        self.saved.entry(entry.id).or_default().extend(given);
        self.count("replaced", matches!(if_taken, IfTaken::Replace(_)));
    }

    fn refile(&mut self, peer: usize) {
        let (listed, trashed, to) = (self.listed(peer), self.trashed(peer), self.path());
        let before = self.paths_of(peer);
        match (self.fleet.rng.random_range(0..10), listed, trashed) {
            (0..4, Some((path, _)), _) => {
                let live = self.fleet.peers[peer].keeper.catalog().live().iter();
                let rivals = live.filter(|(listed, file)| **listed != path && file.entries().any(|it| it.path == path));
                let rivals = Vec::from_iter(rivals.map(|(listed, _)| listed.clone()));
                self.fleet.change(peer, |changes| changes.trash(&path, None)).unwrap();
                let (mut rest, after) = (before, self.paths_of(peer));
                rest.remove(&path);
                if let Some(heir) = rivals.iter().find(|it| after.get(&path) == Some(&rest[*it])) {
                    let blob = rest[heir];
                    // It keeps its other name too, if somebody has put the same bytes there.
                    rest.extract_if(.., |listed, _| listed == heir && !after.contains_key(heir)).for_each(drop);
                    rest.insert(path.clone(), blob);
                }
                assert!(rivals.is_empty() || after.contains_key(&path), "no rival has taken {path}");
                assert_eq!(after, rest, "only a rival's path changes when {path} goes to the trash");
            }
            (4..6, Some((path, _)), _) => _ = self.fleet.change(peer, |changes| changes.rename(&path, None, &to)),
            (6, ..) => {
                let &(from, to) = MOVES.choose(&mut self.fleet.rng).unwrap();
                self.fleet.change(peer, |changes| changes.refile_folder(from, Some(to)));
            }
            (7.., _, Some(id)) => {
                let is_restored = self.fleet.change(peer, |changes| changes.restore(id, None)).is_some();
                self.count("restored", is_restored);
            }
            _ => {}
        }
    }

    fn follow_moves(&mut self, peer: usize) {
        let documents = [self.path() + ".md"];
        let has_followed = self.fleet.follow_moves(peer, &documents);
        self.count("followed a rename", has_followed);
    }

    fn paths_of(&self, peer: usize) -> BTreeMap<String, Blob> {
        self.fleet.peers[peer]
            .keeper
            .catalog()
            .live()
            .iter()
            .map(|(path, it)| (path.clone(), it.entry().contents.file))
            .collect()
    }

    /// Now and then a peer that is no operator writes such a line, and it must count for nothing.
    fn empty(&mut self) {
        let Some(id) = self.trashed(OPERATOR) else { return };
        let entries = Vec::from_iter(self.fleet.peers[OPERATOR].keeper.catalog().trash()[&id].entries().cloned());
        if self.fleet.rng.random_bool(0.2) {
            let forged = Entry { state: State::Emptied, ..entries[0].clone() };
            return self.fleet.write_line(1, forged.path.split('/').next(), forged.line());
        }
        // A stray that stayed listed in its old folder too has an id that no client was told.
        for entry in &entries {
            self.saved.entry(entry.id).or_insert_with(|| entry.contents.blobs().collect());
        }
        self.emptied.extend(entries.iter().map(|it| it.id));
        self.fleet.change(OPERATOR, |changes| changes.empty(id)).unwrap();
    }

    fn request(&mut self, peer: usize) {
        let Some((_, entry)) = self.listed(peer) else { return };
        let blob = entry.contents.blobs().choose(&mut self.fleet.rng).unwrap();
        let _the_disk_may_fail = self.fleet.peers[peer].keeper.request(blob, self.fleet.rng.random_bool(0.8));
        self.fleet.advance(peer);
    }

    /// As a client does. It gets the right bytes or none, and none only from a copy that was spoiled.
    fn read(&mut self, peer: usize) {
        let Some(&blob) = self.fleet.peers[peer].keeper.store().blobs().iter().choose(&mut self.fleet.rng) else {
            return;
        };
        let opened = Opened::whole(&self.fleet.peers[peer].disk, blob);
        let read = |range: u32| opened.as_ref().ok()?.read(range).ok();
        let ranges = Vec::from_iter((0..blob.ranges()).map(read));
        for (found, right) in ranges.iter().zip(self.fleet.contents[&blob].chunks(RANGE_BYTES as usize)) {
            assert!(found.as_ref().is_none_or(|found| found == right), "peer {peer} shows wrong bytes of {blob:?}");
        }
        if ranges.contains(&None) {
            let may_be_half_deleted = self.emptied.iter().any(|id| self.saved[id].contains(&blob));
            assert!(self.damaged.contains(&(peer, blob)) || may_be_half_deleted, "peer {peer} cannot read {blob:?}");
            self.count("damage met by a read", true);
            self.fleet.peers[peer].keeper.suspect(blob);
            self.fleet.advance(peer);
        }
    }

    /// The bytes themselves are spoiled only while a peer that is sure to keep them has a sound copy.
    fn damage(&mut self, peer: usize) {
        let Some(&blob) = self.fleet.peers[peer].keeper.store().blobs().iter().choose(&mut self.fleet.rng) else {
            return;
        };
        let is_sound = |other| has_copy(&self.fleet, other, blob) && !self.damaged.contains(&(other, blob));
        let is_kept = |other: usize, id| self.fleet.peers[other].keeper.store().has_note(blob, Note::Added(id));
        let has_another = |id| (0..self.fleet.peers.len()).any(|it| it != peer && is_sound(it) && is_kept(it, id));
        let is_spare = self.saved.iter().filter(|(_, blobs)| blobs.contains(&blob)).all(|(&id, _)| has_another(id));
        let ending = if is_spare { "" } else { ".tree" };
        let (mut volume, rng) = (self.fleet.peers[peer].disk.0.borrow_mut(), &mut self.fleet.rng);
        let Some(inode) = volume.names.get(&format!("{blob}{ending}")).cloned() else { return };
        let inode = &mut *inode.borrow_mut();
        let at = rng.random_range(0..inode.now.len().max(1));
        match rng.random_range(0..4) {
            0 => inode.now.truncate(at),
            1 => _ = volume.names.remove(&format!("{blob}{ending}")),
            _ => inode.now.iter_mut().skip(at).take(3).for_each(|byte| *byte ^= 0x55),
        }
        inode.synced.clone_from(&inode.now);
        drop(volume);
        self.damaged.insert((peer, blob));
        self.spoiled.extend(is_spare.then_some(blob));
        self.count(if is_spare { "bytes damaged" } else { "tree damaged" }, true);
    }

    fn fail(&mut self, peer: usize) {
        let (site, fleet) = (self.fleet.peers[peer].site, &mut self.fleet);
        let (volume, is_on) = (fleet.peers[peer].disk.0.clone(), fleet.rng.random_bool(0.4));
        match fleet.rng.random_range(0..10) {
            0 => fleet.restart(peer, is_on),
            1 | 2 => volume.borrow_mut().dies_after = Some(fleet.rng.random_range(1..16)),
            3 => volume.borrow_mut().is_full = is_on,
            4 => volume.borrow_mut().fills_unseen = is_on,
            5 => fleet.tariffs[site].is_near_budget = is_on,
            6 | 7 => fleet.links.iter_mut().choose(&mut fleet.rng).into_iter().for_each(|link| link.is_alive = !is_on),
            8 => return self.change_folders(peer),
            _ => {
                let mut tree = fleet.random_tree();
                tree.truncate(tree.len() - usize::from(is_on));
                fleet.set_links(&tree);
            }
        }
        fleet.peers[peer].keeper.try_again();
        fleet.tell_neighbours();
    }

    /// The blobs of every saved addition that no operator has emptied the trash of.
    fn owed(&self) -> BTreeSet<Blob> {
        self.saved.iter().filter(|(id, _)| !self.emptied.contains(id)).flat_map(|(_, blobs)| blobs).copied().collect()
    }

    fn check_nothing_is_lost(&self) {
        for blob in self.owed() {
            assert!((0..self.fleet.peers.len()).any(|peer| has_copy(&self.fleet, peer, blob)), "{blob:?} is lost");
        }
    }

    /// For a failure's message.
    fn story_of(&self, blob: Blob) -> String {
        let of_peer = |(peer, it): (usize, &crate::fleet::Peer)| {
            let (notes, catalog) = (Vec::from_iter(it.keeper.store().notes(blob)), it.keeper.catalog());
            let uses = Vec::from_iter(catalog.uses(blob).map(|it| (it.id, it.state, it.stamp.by.0)));
            let (has, held) = (has_copy(&self.fleet, peer, blob), &self.fleet.tables.seats[peer].folders);
            format!("\n{peer} at {} with {held:?}: {has} {notes:x?} {uses:x?} {:x?}", it.site, catalog.orders(blob))
        };
        self.fleet.peers.iter().enumerate().map(of_peer).collect()
    }

    fn is_excused(&self, blob: Blob) -> bool {
        // A peer that was removed can restore a file that the fleet has rightly deleted.
        let is_restored = |it: &Entry| self.emptied.contains(&it.id) && it.contents.blobs().any(|it| it == blob);
        self.fleet.unawaited.iter().any(is_restored)
    }

    fn blobs_listed_in(&self, catalog: &Catalog) -> BTreeSet<Blob> {
        let entries = catalog.live().values().chain(catalog.trash().values()).flat_map(|it| it.entries());
        entries.flat_map(|it| it.contents.blobs()).filter(|&it| it.size() > 0 && !self.is_excused(it)).collect()
    }

    /// Whatever a member lists, or will once all has arrived, is on some disk. A peer with every folder never loses sight of a file.
    fn check_lists(&mut self) {
        let (Fleet { tables, peers, .. }, mut at_rest) = (&self.fleet, Catalog::default());
        at_rest.read(tables.readings_at_rest(), &Selection::ALL);
        let members = (0..peers.len()).filter(|&peer| tables.is_in_step(peer)).map(|peer| peers[peer].keeper.catalog());
        for blob in BTreeSet::from_iter(members.chain([&at_rest]).flat_map(|it| self.blobs_listed_in(it))) {
            assert!(
                (0..peers.len()).any(|peer| has_copy(&self.fleet, peer, blob)),
                "{blob:?} is listed, and on no disk"
            );
        }
        for (peer, known) in self.known.iter_mut().enumerate() {
            let catalog = peers[peer].keeper.catalog();
            let files = catalog.live().values().chain(catalog.trash().values()).flat_map(|it| it.entries());
            let now = BTreeSet::from_iter(files.chain(catalog.emptied()).map(|it| it.id));
            // One that stayed in its old folder too may prove to have been forestalled, and has an id that no client was told.
            let is_owed = |id: &&u64| self.saved.contains_key(id) && !self.emptied.contains(id);
            let sees_all = tables.holds_all(peer) && tables.is_in_step(peer);
            assert!(!sees_all || known.difference(&now).filter(is_owed).count() == 0, "peer {peer}'s list is short");
            *known = if sees_all { now } else { BTreeSet::new() };
        }
    }

    /// A member that has a listed file's bytes, and does not warn of them, can be wiped with its whole site.
    fn check_what_is_called_safe(&mut self) {
        let (Fleet { tables, peers, .. }, mut at_rest, mut is_any_safe) = (&self.fleet, Catalog::default(), false);
        at_rest.read(tables.readings_at_rest(), &Selection::ALL);
        let listed = self.blobs_listed_in(&at_rest);
        for peer in (0..peers.len()).filter(|&peer| tables.is_in_step(peer)) {
            let keeper = &peers[peer].keeper;
            let is_its_own =
                |it: Note| matches!(it, Note::Added(id) if self.saved.contains_key(&id) && !self.emptied.contains(&id));
            let mut answered_for = self.blobs_listed_in(keeper.catalog());
            answered_for.extend(listed.iter().filter(|&&blob| keeper.store().notes(blob).any(is_its_own)));
            for blob in answered_for
                .into_iter()
                .filter(|&it| keeper.store().is_whole(it) && listed.contains(&it) && !self.spoiled.contains(&it))
            {
                if keeper.reach(blob).is_none_or(|it| it == Reach::AnotherSite) {
                    let is_elsewhere =
                        |it: usize| peers[it].site != peers[peer].site && has_copy(&self.fleet, it, blob);
                    assert!(
                        (0..peers.len()).any(is_elsewhere),
                        "peer {peer} calls {blob:?} safe, and no other site has it: {}",
                        self.story_of(blob)
                    );
                    is_any_safe = true;
                }
            }
        }
        let is_back = listed.iter().any(|&blob| at_rest.orders(blob).iter().any(|it| it.proof.is_some()));
        self.count("called safe", is_any_safe);
        self.count("listed again after its proof", is_back);
    }

    fn heal(&mut self) {
        let (tree, fleet) = (self.fleet.random_tree(), &mut self.fleet);
        for peer in &fleet.peers {
            let mut volume = peer.disk.0.borrow_mut();
            (volume.is_full, volume.fills_unseen, volume.dies_after, volume.capacity) = (false, false, None, None);
        }
        fleet.tariffs.iter_mut().for_each(|it| it.is_near_budget = false);
        fleet.links.iter_mut().for_each(|link| link.is_alive = true);
        // Links that have lived through the faults must recover too.
        let is_whole = fleet.links.len() == tree.len();
        let tree = if is_whole { fleet.links.iter().map(|link| link.ends).collect() } else { tree };
        fleet.set_links(&tree);
        (1..fleet.peers.len()).for_each(|peer| fleet.tables.set_removed(peer, false));
        fleet.stir(OPERATOR);
        for _ in 0..2 {
            fleet.settle_strays(OPERATOR, &[]);
            fleet.rest();
        }
        for peer in &mut fleet.peers {
            while peer.keeper.scrub(None, 64) {}
            peer.keeper.try_again();
        }
        fleet.drain();
    }

    fn check_the_end(&mut self) {
        let (owed, peers) = (self.owed(), 0..self.fleet.peers.len());
        let catalog = self.fleet.peers[OPERATOR].keeper.catalog();
        let entries = Vec::from_iter(
            catalog.live().values().chain(catalog.trash().values()).flat_map(|it| it.entries()).cloned(),
        );
        for id in self.saved.keys().filter(|id| !self.emptied.contains(id)) {
            assert!(entries.iter().any(|entry| entry.id == *id), "addition {id} is neither listed nor in the trash");
        }
        let has_rivals = catalog.live().iter().any(|(path, file)| file.entry().path != *path);
        self.count("rivals kept", has_rivals);
        self.count("restored after its emptying", entries.iter().any(|it| self.emptied.contains(&it.id)));

        for peer in peers.clone() {
            let is_held = |path: &str| self.fleet.tables.holds(peer, path.split('/').next());
            let expected = BTreeMap::from_iter(self.paths_of(OPERATOR).into_iter().filter(|(path, _)| is_held(path)));
            assert_eq!(self.paths_of(peer), expected, "peer {peer} lists other files");
            for entry in entries.iter().filter(|it| it.state == State::Live && is_held(&it.path)) {
                let is_unmetered = !self.fleet.tariffs[self.fleet.peers[peer].site].is_metered;
                let unasked = entry.contents.preview.into_iter().chain(is_unmetered.then_some(entry.contents.file));
                for blob in unasked.filter(|blob| owed.contains(blob)) {
                    assert!(has_copy(&self.fleet, peer, blob), "{blob:?} has not come to peer {peer} by itself");
                }
            }
        }

        // Whatever is listed comes when it is asked for, or else it is known who has emptied the trash of it.
        for peer in peers.clone() {
            let keeper = &mut self.fleet.peers[peer].keeper;
            let listed = Vec::from_iter(keeper.catalog().live().values().flat_map(|it| it.entry().contents.blobs()));
            listed.into_iter().for_each(|blob| keeper.request(blob, true).unwrap());
        }
        self.fleet.drain();
        for peer in peers.clone() {
            let (keeper, site) = (&self.fleet.peers[peer].keeper, self.fleet.peers[peer].site);
            for entry in keeper.catalog().live().values().map(|it| it.entry()) {
                for blob in entry.contents.blobs() {
                    if owed.contains(&blob) || peers.clone().any(|other| has_copy(&self.fleet, other, blob)) {
                        assert!(has_copy(&self.fleet, peer, blob), "{blob:?} has not come to peer {peer} on request");
                        assert_eq!(keeper.progress(blob), Progress::Here);
                    } else {
                        assert!(self.is_excused(blob), "{blob:?} is missing");
                    }
                    let is_elsewhere = |it: usize| self.fleet.peers[it].site != site && has_copy(&self.fleet, it, blob);
                    // A copy of bytes that have been emptied before counts only where they are listed.
                    let catalog = |it: usize| self.fleet.peers[it].keeper.catalog();
                    let counts = |it| catalog(it).orders(blob).is_empty() || catalog(it).uses(blob).next().is_some();
                    let others = || peers.clone().filter(|&it| self.fleet.peers[it].site != site);
                    // The question ends at the first holder beyond the site.
                    let is_next = |&it: &usize| {
                        self.fleet.links.iter().any(|link| {
                            link.ends.contains(&it) && link.ends.iter().any(|&end| self.fleet.peers[end].site == site)
                        })
                    };
                    if others().all(is_elsewhere) && others().filter(is_next).all(counts) {
                        assert!(
                            keeper.reach(blob).is_none_or(|it| it == Reach::AnotherSite),
                            "peer {peer} has not heard of {blob:?}: {}",
                            self.story_of(blob)
                        );
                    }
                }
            }
        }

        // An addition that died halfway has left a note, which keeps its bytes on that one disk.
        let kept = BTreeSet::from_iter(entries.iter().flat_map(|it| it.contents.blobs()));
        let freed = Vec::from_iter(
            self.emptied.iter().flat_map(|id| &self.saved[id]).filter(|it| it.size() > 0 && !kept.contains(it)),
        );
        for (peer, &blob) in peers.flat_map(|peer| freed.iter().map(move |&blob| (peer, blob))) {
            let keeper = &self.fleet.peers[peer].keeper;
            let is_unfinished = |note| matches!(note, Note::Added(id) if !self.saved.contains_key(&id));
            if !keeper.store().notes(blob).any(is_unfinished) {
                assert!(
                    !has_copy(&self.fleet, peer, blob),
                    "peer {peer} keeps {blob:?} after its emptying: {}",
                    self.story_of(blob)
                );
            }
        }
        let has_freed = !freed.is_empty();
        self.count("bytes freed", has_freed);
        self.count("a peer lacks folders", (0..self.fleet.peers.len()).any(|peer| !self.fleet.tables.holds_all(peer)));
        assert!(!self.fleet.peers[OPERATOR].keeper.catalog().is_untidy(), "old lines stay for good");
    }
}
