//! Random histories in which peers delete text by themselves: they empty the trash, drop folders, and write cuts off.
//!
//! Nobody deletes by editing, so the oracle is exact. Each history panics if text has gone that no person threw away.

use crate::fleet::{Crash, Fleet, Plan};
use crate::host::{Backup, Order};
use driftline_protocol::api::{Filing, Lost};
use driftline_protocol::ledger::Policy;
use driftline_protocol::naming::{is_hidden, unpinned};
use driftline_text::Version;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::collections::BTreeSet;
use std::time::Duration;

const BASE: usize = 0;
const PEERS: usize = 4;

/// The base is the whole council, and the last two peers may share a site.
fn fleet_of(rng: &mut SmallRng, documents: &[&str], trace: bool) -> Fleet {
    fleet_with_readers(rng, documents, PEERS, trace)
}

/// The same, and those after the `founders` only read.
fn fleet_with_readers(rng: &mut SmallRng, documents: &[&str], founders: usize, trace: bool) -> Fleet {
    let documents = documents.iter().map(|&name| (name.to_owned(), "0 ".to_owned())).collect();
    let policy = Policy { awaits_hand_in: false, ..Policy::NEVER_REMOVE };
    let mut fleet =
        Fleet::new(Plan { documents, policy, founders, trace, ..Plan::new(&[0, 1, 2, rng.random_range(2..4)], "") });
    fleet.seat(BASE, &[BASE]);
    for reader in founders..PEERS {
        fleet.join_as_reader(reader, BASE);
        fleet.settle();
    }
    fleet
}

fn pass_time(rng: &mut SmallRng, fleet: &mut Fleet) {
    fleet.run_for(Duration::from_secs(*[0, 1, 3, 12, 200, 200, 9000].choose(rng).expect("not empty")));
}

fn ids_in(fleet: &mut Fleet, peer: usize, doc: &str) -> Version {
    fleet.inspect(peer, |it| it.peek_ids(doc).ok()).flatten().into_iter().flatten().collect()
}

/// The identities in a peer's trash.
fn trash_of(fleet: &mut Fleet, peer: usize) -> Vec<String> {
    let trash = fleet.shelves(peer).unwrap_or_default().trash;
    trash.iter().filter_map(|it| unpinned(&it.doc.identity).map(String::from)).collect()
}

/// Peers that are apart, or removed, write one text under one name, and rename, delete, restore and empty it.
pub fn emptyings(seed: u64, trace: bool) {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let mut fleet = fleet_of(rng, &[Fleet::LOG], trace);
    let (mut written, mut thrown_away) = (Version::default(), Version::default());
    for _ in 0..3 {
        let ship = Vec::from_iter(rng.random_range(2..PEERS)..PEERS);
        fleet.isolate(&ship);
        if rng.random_bool(0.7) {
            fleet.agree(BASE, Order::Remove(ship));
        }
        for step in 0..10 {
            let peer = rng.random_range(0..PEERS);
            if step == 8 {
                fleet.heal();
            }
            if rng.random_bool(0.6) {
                fleet.create(peer, "form");
                if let Some(doc) = fleet.shelves(peer).and_then(|mut it| it.listed.remove("form")) {
                    fleet.read(peer, &doc).map(|now| fleet.append_to(peer, &now, "Close valve 3."));
                    written.merge(&ids_in(&mut fleet, peer, &doc));
                }
            }
            match rng.random_range(0..10) {
                0 => _ = fleet.file(peer, Filing::Rename { doc: "form".into(), to: format!("kept {step}") }),
                1 => _ = fleet.file(peer, Filing::Restore { doc: "form".into() }),
                2 => {
                    fleet.crash(peer, Crash::PowerLoss);
                    fleet.start(peer);
                }
                3..8 => {
                    fleet.file(peer, Filing::Trash { doc: "form".into() });
                    if rng.random_bool(0.8) {
                        thrown_away.merge(&look_and_empty(rng, &mut fleet, peer));
                    }
                }
                _ => {}
            }
            pass_time(rng, &mut fleet);
        }
        fleet.settle();
        assert!(fleet.run_until(Fleet::is_at_rest));
    }
    let mut shown = trash_of(&mut fleet, BASE);
    shown.extend(fleet.shelves(BASE).expect("it is awake").listed.values().map(|doc| doc.to_string()));
    let all = fleet.inspect(BASE, |it| it.names().unwrap_or_default()).expect("it is awake");
    for doc in all.iter().filter(|doc| !is_hidden(doc)) {
        let ids = ids_in(&mut fleet, BASE, doc);
        assert!(ids.is_empty() || shown.contains(&doc.to_string()), "seed {seed}: {doc:?} is kept out of sight");
        written = written.without(&ids);
    }
    assert!(thrown_away.includes(&written), "seed {seed}: text has gone that no operator saw");
    fleet.assert_promises_kept();
}

/// Gives the ids that the operator saw in the documents which then left the trash.
fn look_and_empty(rng: &mut SmallRng, fleet: &mut Fleet, peer: usize) -> Version {
    let seen = fleet.shelves(peer).unwrap_or_default().trash.iter().filter_map(|it| it.contents).collect();
    let before = Vec::from_iter(trash_of(fleet, peer).into_iter().map(|doc| (ids_in(fleet, peer, &doc), doc)));
    fleet.file(peer, Filing::Empty { doc: rng.random_bool(0.2).then(|| "form".into()), seen });
    let after = trash_of(fleet, peer);
    before.iter().filter(|(_, doc)| !after.contains(doc)).flat_map(|(ids, _)| ids.spans()).collect()
}

/// Camps write, and join and drop folders, while the only peer that holds them all gets old and empty disks.
pub fn drops(seed: u64, trace: bool) {
    const DOCS: [&str; 2] = ["a/log", "b/log"];
    fn words(fleet: &mut Fleet, peer: usize) -> Vec<String> {
        let texts = DOCS.map(|doc| fleet.inspect(peer, |it| it.peek(doc).ok()).flatten().unwrap_or_default());
        texts.iter().flat_map(|text| text.split_whitespace().map(String::from)).collect()
    }
    fn choose(rng: &mut SmallRng, fleet: &mut Fleet, camp: usize) {
        fleet.choose_folders(camp, Some(&Vec::from_iter(["a", "b"].into_iter().filter(|_| rng.random_bool(0.4)))));
    }
    let rng = &mut SmallRng::seed_from_u64(seed);
    let mut fleet = fleet_of(rng, &DOCS, trace);
    (1..PEERS).for_each(|camp| choose(rng, &mut fleet, camp));
    fleet.settle();
    let backup = if rng.random() { fleet.backup(BASE) } else { Backup::default() };
    for word in 1..12 {
        let (peer, doc) = (rng.random_range(0..PEERS), *DOCS.choose(rng).expect("not empty"));
        if peer != BASE && rng.random_bool(0.3) {
            choose(rng, &mut fleet, peer);
        } else if let Some(now) = fleet.read(peer, doc) {
            fleet.append_to(peer, &now, &format!("{word} "));
        }
        pass_time(rng, &mut fleet);
    }
    fleet.restore_copy(BASE, &backup);
    // The base's last word may still be on its way.
    fleet.run_for(Duration::from_secs(5));
    let mut left = BTreeSet::from_iter((1..PEERS).flat_map(|camp| words(&mut fleet, camp)));
    let returns_at = rng.random_range(0..6);
    for step in 0..6 {
        if step == returns_at {
            fleet.start(BASE);
        }
        let camp = rng.random_range(1..PEERS);
        choose(rng, &mut fleet, camp);
        pass_time(rng, &mut fleet);
    }
    fleet.run_for(Duration::from_secs(1800));
    if fleet.needs_restoring(BASE) {
        fleet.agree(BASE, Order::RestoreCouncil);
    }
    fleet.run_for(Duration::from_secs(7200));
    words(&mut fleet, BASE).iter().for_each(|word| _ = left.remove(word));
    for peer in 0..PEERS {
        let losses = fleet.inspect(peer, |it| Vec::from_iter(it.losses().map(|loss| loss.what.clone())));
        for loss in losses.into_iter().flatten() {
            if let Lost::Text(text) = loss {
                text.split_whitespace().for_each(|word| _ = left.remove(word));
            }
        }
    }
    assert!(left.is_empty(), "seed {seed}: {left:?} outlived the base's disk, and is gone");
}

/// The base loses its disk, and an operator writes the cut off while two ships that hold some of it are away.
pub fn write_offs(seed: u64, trace: bool) {
    write_offs_among(seed, PEERS, trace);
    write_offs_among(seed, SmallRng::seed_from_u64(seed.rotate_left(32)).random_range(2..PEERS), trace);
}

/// The peers after the `writers` only read.
fn write_offs_among(seed: u64, writers: usize, trace: bool) {
    const CAMP: usize = 1;
    let words = |fleet: &mut Fleet, peer| Vec::from_iter(fleet.text(peer).split_whitespace().map(String::from));
    let read = |fleet: &mut Fleet, peer| fleet.inspect(peer, |it| it.ledger().map(|it| it.index()));
    let rng = &mut SmallRng::seed_from_u64(seed);
    let corrections = &mut SmallRng::seed_from_u64(!seed);
    let mut fleet = fleet_with_readers(rng, &[Fleet::LOG], writers, trace);
    fleet.stop(CAMP);
    // It is too long to reach the camp together with the ledger.
    let filler = String::from_iter((0..20_000).map(|_| rng.random_range('a'..='z')));
    fleet.append(BASE, &format!("{filler} "));
    let (mut present, leaves_at) = (vec![BASE, 2, 3], rng.random_range(1..16));
    for word in 1..9 {
        fleet.settle();
        if word == leaves_at {
            fleet.stop(present.pop().expect("there are three"));
        }
        let peer = present.choose(rng).copied().filter(|&it| it < writers).unwrap_or(BASE);
        let gaps = Vec::from_iter(fleet.text(peer).match_indices(' ').map(|(at, _)| at + 1));
        let at = *gaps.choose(rng).expect("the first text has one");
        fleet.splice(peer, at..at, &format!("{word} "));
    }
    fleet.settle();
    let mut due = words(&mut fleet, 2);
    present[1..].iter().for_each(|&ship| fleet.stop(ship));
    fleet.start(CAMP);
    fleet.run_to_the_moment(|fleet| read(fleet, CAMP) == read(fleet, BASE));
    fleet.isolate(&[CAMP]);
    fleet.restore(BASE, &Backup::default());
    fleet.start(BASE);
    fleet.run_for(Duration::from_secs(1));
    fleet.heal();
    // Once for the voter, and once for the cut.
    for _ in 0..2 {
        fleet.settle();
        fleet.agree(CAMP, Order::RestoreCouncil);
    }
    fleet.settle();
    assert!(fleet.counts().contains_key("cut written off"), "seed {seed}: nothing was written off");
    for ship in if rng.random() { [2, 3] } else { [3, 2] } {
        if rng.random() {
            fleet.agree(CAMP, Order::Remove(vec![ship]));
            pass_time(rng, &mut fleet);
        }
        fleet.isolate(&[ship]);
        fleet.start(ship);
        for word in (1..9).map(|word| word.to_string()).filter(|_| corrections.random_bool(0.2)) {
            let found = fleet.read(ship, Fleet::LOG).and_then(|now| now.text.find(&format!(" {word} ")));
            if let Some(at) = found.filter(|_| ship < writers) {
                let new = format!("{word}-by-{ship}");
                fleet.splice(ship, at + 1..at + 3, &format!("{new} "));
                due.retain(|it| *it != word);
                due.push(new);
            }
        }
        fleet.heal();
        for peer in [ship, CAMP].into_iter().filter(|&peer| rng.random() && peer < writers) {
            let word = format!("{ship}-{peer}");
            if fleet.read(peer, Fleet::LOG).is_some_and(|now| fleet.append_to(peer, &now, &format!("{word} "))) {
                due.push(word);
            }
        }
        for _ in 0..rng.random_range(0..4) {
            fleet.run_for(Duration::from_millis(rng.random_range(0..8000)));
            fleet.crash(ship, Crash::PowerLoss);
            fleet.start(ship);
        }
        pass_time(rng, &mut fleet);
    }
    fleet.run_for(Duration::from_secs(1800));
    let mut found = words(&mut fleet, BASE);
    for all in [&mut found, &mut due] {
        all.iter_mut().filter(|word| **word == filler).for_each(|word| word.truncate(8));
        all.sort();
    }
    assert_eq!(found, due, "seed {seed}");
    fleet.assert_promises_kept();
}
