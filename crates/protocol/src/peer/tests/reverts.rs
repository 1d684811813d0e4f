//! A machine is reverted with its memory, and every clock on it goes back too.

use super::*;
use driftline_text::Splice;

const VM: usize = 2;
const MINUTE: Duration = Duration::from_secs(60);

impl Site {
    fn ask(&mut self, peer: usize, request: Request) {
        let now = self.clock_of(peer);
        self.peers[peer].handle_request(now, RequestId(0), request);
    }

    fn append(&mut self, peer: usize, doc: &str, text: &str) {
        self.ask(peer, Request::Create { doc: doc.into() });
        self.ask(peer, Request::Append { doc: doc.into(), id: text.into(), text: text.into() });
        self.run_for(Duration::from_millis(20));
    }

    fn text_of(&mut self, peer: usize, doc: &str) -> String {
        self.peers[peer].inspect().unwrap().peek(doc).unwrap_or_default()
    }

    /// The text that all have, once they are at rest.
    fn agreed(&mut self, doc: &str) -> String {
        self.absent.clear();
        self.run_for(5 * MINUTE);
        for peer in 0..self.peers.len() {
            self.peers[peer].check_invariants();
            assert_eq!(self.text_of(peer, doc), self.text_of(0, doc), "peer {peer} differs");
            assert!(self.peers[peer].replica.documents.stranded.is_empty());
            assert_eq!(self.peers[peer].inspect().unwrap().forked_from(), None);
        }
        self.text_of(0, doc)
    }

    /// The snapshot is taken after `before`, and put back after `first_life`. A seed gives the same memory twice.
    fn reverted(seed: u64, vm: usize, before: impl Fn(&mut Site), first_life: impl Fn(&mut Site)) -> Site {
        let [mut snapshot, mut site] = [seed; 2].map(Site::new);
        [&mut snapshot, &mut site].into_iter().for_each(before);
        first_life(&mut site);
        (site.peers[vm], site.lost_time) = (snapshot.peers.remove(vm), (vm, site.now - snapshot.now));
        site.disks[vm] = snapshot.disks[vm].clone();
        site
    }

    /// The others lose their links with it, so that no session shows the revert.
    fn forget_links(&mut self, vm: usize) {
        for peer in (0..3).filter(|&peer| peer != vm) {
            self.peers[peer].handle_reset(self.now, profile(vm as u16).key);
        }
        self.absent = vec![vm];
        self.run_for(Duration::from_secs(1));
        self.absent.clear();
    }
}

fn day_two(site: &mut Site) {
    site.append(VM, "log", " Day 2.");
    site.run_for(2 * MINUTE);
}

fn valve_open(site: &mut Site) {
    site.append(VM, "log", " OPEN");
    site.run_for(2 * MINUTE);
}

fn is_either(text: &str, start: &str, [one, other]: [&str; 2]) -> bool {
    text == format!("{start}{one}{other}") || text == format!("{start}{other}{one}")
}

#[test]
fn a_revert_that_leaves_no_sign_keeps_both_texts() {
    for (second, keeps_links) in [" SHUT", " ON", " HALF OPEN"].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut site = Site::reverted(0, VM, day_two, valve_open);
        if !keeps_links {
            site.forget_links(VM);
        }
        site.append(VM, "log", second);
        let text = site.agreed("log");
        assert!(is_either(&text, "ice Day 2.", [" OPEN", second]), "{text:?}");

        let reports = site.peers[VM].inspect().unwrap().reports();
        assert_eq!(Vec::from_iter(reports.iter().map(|report| &report.id)), [second]);
        site.append(VM, "log", second);
        assert_eq!(site.agreed("log"), text, "a retry takes no effect");
    }
}

#[test]
#[should_panic(expected = "differs")]
fn known_issue_a_revert_that_nothing_proves_takes_two_edits_for_one() {
    let first_life = |site: &mut Site| {
        site.append(VM, "log", " OPEN");
        site.run_for(Duration::from_millis(500));
    };
    let mut site = Site::reverted(0, VM, day_two, first_life);
    site.forget_links(VM);
    site.append(VM, "log", " SHUT");
    site.agreed("log");
}

/// The first life has used as many ids, and more bytes.
#[test]
fn a_link_alone_can_prove_a_revert() {
    let first_life = |site: &mut Site| {
        site.append(VM, "log", " 阀门已开");
        site.run_for(Duration::from_millis(500));
    };
    let mut site = Site::reverted(0, VM, day_two, first_life);
    site.append(VM, "log", " SHUT");
    assert!(is_either(&site.agreed("log"), "ice Day 2.", [" 阀门已开", " SHUT"]));
}

#[test]
fn a_reverted_peer_gets_its_link_back() {
    let mut site = Site::reverted(0, VM, day_two, valve_open);
    let now = site.clock_of(VM);
    site.peers[VM].guard_ids(now, 1, Some(RevertSign::Standstill));
    site.append(VM, "log", " SHUT");
    assert!(is_either(&site.agreed("log"), "ice Day 2.", [" OPEN", " SHUT"]));
}

#[test]
fn a_reverted_peer_that_had_only_listened_gets_its_link_back() {
    let first_life = |site: &mut Site| {
        site.append(0, "log", " OPEN");
        site.run_for(Duration::from_millis(500));
    };
    let mut site = Site::reverted(0, VM, day_two, first_life);
    assert_eq!(site.agreed("log"), "ice Day 2. OPEN");
}

#[test]
fn a_clock_that_shows_the_revert_only_after_an_edit_keeps_both_texts() {
    let mut site = Site::reverted(0, VM, day_two, valve_open);
    site.forget_links(VM);
    site.absent = vec![0, 1];
    site.append(VM, "log", " SHUT");
    let mut peer = site.peers.remove(VM);
    let config = peer.config.clone();
    peer.guard_ids(site.clock_of(VM), 1, Some(RevertSign::Jump));
    peer.close().unwrap();
    let disk = Box::new(site.disks[VM].clone());
    site.peers.push(Peer::open(config, disk, 77, site.clock_of(VM), Wall::default()).unwrap());
    assert!(is_either(&site.agreed("log"), "ice Day 2.", [" OPEN", " SHUT"]));
}

#[test]
fn what_both_lives_wrote_before_the_snapshot_stands_once() {
    let mut site = Site::reverted(0, VM, |site| site.append(VM, "log", " Day 2."), valve_open);
    site.append(VM, "valves", " SHUT");
    assert_eq!([site.agreed("log"), site.agreed("valves")], ["ice Day 2. OPEN", " SHUT"]);
}

#[test]
fn the_only_voter_forks_in_plain_sight_after_a_standstill() {
    let decide = |site: &mut Site, motion| {
        let now = site.clock_of(VM);
        site.peers[VM].submit(now, RequestId(0), motion);
        site.run_for(MINUTE);
    };
    let first_life = |site: &mut Site| (0..9).for_each(|_| decide(site, Motion::SetPolicy(Policy::NEVER_REMOVE)));
    let mut site = Site::reverted(0, VM, |site| decide(site, Motion::SetVoters(vec![PeerId(VM as u16)])), first_life);
    site.forget_links(VM);
    site.absent = vec![0, 1];
    let now = site.clock_of(VM);
    site.peers[VM].guard_ids(now, 7, Some(RevertSign::Standstill));
    decide(&mut site, Motion::SetPolicy(Policy::default()));
    site.absent.clear();
    site.run_for(5 * MINUTE);
    assert!([0, VM].map(|peer| site.peers[peer].inspect().unwrap().forked_from()).iter().all(Option::is_some));
}

#[test]
fn random_lives_lose_no_text_and_end_alike() {
    /// Each character is written once. Returns those that are deleted.
    fn write(site: &mut Site, vm: usize, seed: u64, letters: &[char]) -> String {
        let (mut rng, mut deleted) = (SmallRng::seed_from_u64(seed), String::new());
        let mut rest = letters;
        while let Some(letters) = rest.split_off(..rng.random_range(1..4).min(rest.len().max(1))) {
            let (peer, doc) =
                (if rng.random_bool(0.7) { vm } else { (vm + 1) % 3 }, ["log", "ice"][rng.random_range(0..2)]);
            site.ask(peer, Request::Create { doc: doc.into() });
            let text = Vec::from_iter(site.text_of(peer, doc).chars());
            let position = rng.random_range(0..=text.len());
            let gone = &text[position..text.len().min(position + usize::from(rng.random_bool(0.2)))];
            deleted.extend(gone);
            let patch = Splice { position, deleted: gone.len(), inserted: letters.iter().collect() };
            site.ask(
                peer,
                Request::Edit { doc: doc.into(), id: letters.iter().collect(), base: None, patches: vec![patch] },
            );
            site.run_for(Duration::from_millis([20, 200, 3000, 20_000][rng.random_range(0..4)]));
        }
        deleted
    }
    for seed in 0..24 {
        let (vm, letters) = (seed as usize % 3, Vec::from_iter('\u{4e00}'..'\u{4e1e}'));
        let deleted = std::cell::RefCell::new(String::new());
        let life = |site: &mut Site, life: usize| {
            *deleted.borrow_mut() += &write(site, vm, 3 * seed + life as u64, &letters[10 * life..][..10]);
        };
        let first_life = |site: &mut Site| {
            life(site, 1);
            site.run_for(MINUTE);
        };
        let mut site = Site::reverted(seed, vm, |site| life(site, 0), first_life);
        if seed % 2 == 0 {
            site.forget_links(vm);
        }
        life(&mut site, 2);
        let text = site.agreed("log") + &site.agreed("ice");
        let is_deleted = |letter: &char| deleted.borrow().contains(*letter);
        for (number, letter) in letters.iter().enumerate().filter(|(_, letter)| !is_deleted(letter)) {
            // An edit from before the snapshot cannot be recognised once part of it is gone.
            let may_stand_twice = number < 10 && letters[..10].iter().any(is_deleted);
            let count = text.matches(*letter).count();
            assert!(count == 1 || count == 2 && may_stand_twice, "seed {seed} has {count} of {letter} in {text}");
        }
    }
}
