//! A machine is reverted with its memory, and every clock on it goes back too.

use super::*;
use crate::api::Lost;
use crate::network::wire::Packet;
use driftline_text::Splice;
use std::cell::RefCell;

const VM: usize = 2;
const MINUTE: Duration = Duration::from_secs(60);
const BOTH_LINES: &str = "ice Day 2. SHUT\nice Day 2. OPEN";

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

    fn patch(&mut self, peer: usize, position: usize, deleted: usize, text: &str) {
        let (id, patches) = (format!("{:?}", self.now), vec![Splice { position, deleted, inserted: text.into() }]);
        self.ask(peer, Request::Edit { doc: "log".into(), id, base: None, patches });
        self.run_for(Duration::from_millis(20));
    }

    fn type_at(&mut self, peer: usize, position: usize, text: &str) {
        text.char_indices().for_each(|(at, key)| self.patch(peer, position + at, 0, &key.to_string()));
    }

    fn text_of(&mut self, peer: usize, doc: &str) -> String {
        self.peers[peer].inspect().unwrap().peek(doc).unwrap_or_default()
    }

    /// What the peer has written, and knows no cut to have.
    fn uncut_text(&mut self, peer: usize, docs: &[&str]) -> String {
        let documents = &self.peers[peer].replica.documents;
        let uncut = documents.have().without(&documents.progress.newest().cut);
        let own = Vec::from_iter(uncut.spans().filter(|&ids| documents.is_ours(ids)));
        let mut found = String::new();
        for doc in docs {
            let text = Vec::from_iter(self.text_of(peer, doc).chars());
            let mut inspector = self.peers[peer].inspect().unwrap();
            found.extend(own.iter().flat_map(|&ids| inspector.stretches_of(doc, ids)).flat_map(|it| &text[it]));
        }
        found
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

/// The first life has acknowledged no checkpoint, and has written no more than the second does.
#[test]
fn a_neighbours_sample_proves_a_revert() {
    for (second, wait) in [" SHUT", " HALF OPEN"].into_iter().flat_map(|it| [(it, Duration::ZERO), (it, MINUTE)]) {
        let first_life = |site: &mut Site| {
            site.append(VM, "log", " OPEN");
            site.run_for(Duration::from_millis(500));
            site.absent = vec![VM];
            site.run_for(wait);
        };
        let mut site = Site::reverted(0, VM, day_two, first_life);
        site.forget_links(VM);
        site.append(VM, "log", second);
        let text = site.agreed("log");
        assert!(is_either(&text, "ice Day 2.", [" OPEN", second]), "{text:?}");
    }
}

/// Both lives write under the same ids. The others have restarted since, and so have no sample.
fn reverted_without_proof(vm: usize) -> Site {
    let before = |site: &mut Site| {
        site.append(vm, "log", " Day 2.");
        site.run_for(2 * MINUTE);
    };
    let first_life = |site: &mut Site| {
        site.append(vm, "log", " OPEN");
        site.run_for(Duration::from_millis(500));
    };
    let mut site = Site::reverted(0, vm, before, first_life);
    site.forget_links(vm);
    site.peers.iter_mut().for_each(|peer| peer.replica.documents.streams_mut().heard = Default::default());
    site.append(vm, "log", " SHUT");
    site
}

fn losses(site: &mut Site) -> [Vec<Lost>; 3] {
    [0, 1, 2].map(|peer| site.peers[peer].inspect().unwrap().losses().map(|loss| loss.what.clone()).collect())
}

#[test]
fn after_a_revert_that_nothing_proves_the_odd_peer_takes_the_others_text_and_puts_its_own_line_back() {
    let mut site = reverted_without_proof(VM);
    site.run_for(5 * MINUTE);
    assert_eq!(site.agreed("log"), BOTH_LINES);
    assert_eq!(losses(&mut site), [vec![], vec![], vec![Lost::Differed("ice Day 2. SHUT".into())]]);
    site.append(VM, "log", " again");
    assert_eq!(site.agreed("log"), format!("{BOTH_LINES} again"));
}

#[test]
fn a_difference_is_found_though_other_documents_have_come_to_rest_since() {
    let mut site = reverted_without_proof(VM);
    // As laptops that never run for long enough to compare.
    for number in 0..12 {
        site.peers.iter_mut().for_each(|peer| peer.comparison = Default::default());
        site.append(0, &format!("notes-{}", number % 6), &format!("Day {number}."));
        site.run_for(MINUTE);
    }
    site.run_for(25 * MINUTE);
    assert_eq!(site.text_of(VM, "log"), BOTH_LINES);
}

#[test]
fn if_no_second_peer_agrees_with_either_text_both_report_and_keep_their_own_until_one_does() {
    let mut site = reverted_without_proof(VM);
    site.run_for(MINUTE);
    site.absent = vec![1];
    site.run_for(15 * MINUTE);
    let [open, shut] = ["ice Day 2. OPEN", "ice Day 2. SHUT"];
    assert_eq!([0, VM].map(|peer| site.text_of(peer, "log")), [open, shut]);
    assert_eq!(losses(&mut site), [vec![Lost::Differed(open.into())], vec![], vec![Lost::Differed(shut.into())]]);
    site.absent.clear();
    site.run_for(30 * MINUTE);
    assert_eq!(site.agreed("log"), BOTH_LINES);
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

/// A sound peer is sent its own packets back, in a neighbour's name, each with one byte changed.
#[test]
fn a_packet_that_is_sent_back_is_no_proof_of_a_revert() {
    let (mut site, mut out) = (Site::new(0), Vec::new());
    site.ask(VM, Request::Append { doc: "log".into(), id: "1".into(), text: " OPEN".into() });
    for step in 1..50 {
        site.peers[VM].poll(site.now + step * Duration::from_millis(20), Wall::default(), &mut out).unwrap();
    }
    site.now = site.now + Duration::from_secs(1);
    for output in out {
        let Output::Packet { to, bytes } = output else { continue };
        for at in 0..bytes.len() {
            let mut mangled = bytes.clone();
            mangled[at] |= 0x70;
            site.peers[VM].handle_packet(site.now, to, &mangled);
        }
    }
    assert_eq!(site.agreed("log"), "ice OPEN");
    let counts = Vec::from_iter(site.peers[VM].inspect().unwrap().counts());
    assert!(counts.iter().all(|count| count.0 != "revert noticed"), "it is taken for reverted");
}

/// Acknowledges packets that were never sent, as a neighbour of a reverted machine does.
fn outrun(bytes: Vec<u8>) -> Vec<u8> {
    let Some(Packet::Segment(mut segment)) = Packet::decode(&bytes) else { return bytes };
    segment.ack.number += 1000;
    let mut forged = Vec::new();
    segment.encode(&mut forged);
    forged
}

fn reverts_noticed(site: &Site) -> u64 {
    let counts = site.peers[..ROGUE].iter().flat_map(|peer| peer.counts());
    counts.filter(|count| count.0 == "revert noticed").map(|count| count.1).sum()
}

#[test]
fn a_member_with_no_seat_that_forges_reverts_costs_no_text_and_can_be_revoked() {
    for seed in 0..3 {
        let mut site = Site::new(seed);
        site.peers[0].submit(site.now, RequestId(0), Motion::SetVoters(vec![PeerId(0), PeerId(1)]));
        site.run_for(3 * MINUTE);
        site.tamper = outrun;
        let mut lines = String::new();
        for round in 0..40 {
            for peer in 0..ROGUE {
                let line = format!("Line {round} of {peer}.\n");
                site.append(peer, "log", &line);
                lines += &line;
            }
            site.run_for(Duration::from_secs(3));
        }
        site.peers[0].submit(site.now, RequestId(0), revoke(ROGUE as u16));
        site.run_for(3 * MINUTE);
        let roster = site.peers[1].council.ledger().unwrap().roster();
        assert!(!roster.is_member(PeerId(ROGUE as u16)), "it holds up its revocation");
        let (noticed, text) = (reverts_noticed(&site), site.text_of(0, "log"));
        assert!((1..=10).contains(&noticed), "{noticed} reverts");
        site.run_for(3 * MINUTE);
        assert_eq!(reverts_noticed(&site), noticed, "a revoked key is believed");
        assert_eq!(site.text_of(1, "log"), text);
        assert!(lines.lines().all(|line| text.contains(line)), "{text}");
    }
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
    peer.close(&mut Vec::new()).unwrap();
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
fn lives_that_have_keystrokes_in_common_each_keep_their_whole_line() {
    const END: usize = "ice Day 2.".len();
    // Where the first life types, what, and how much of that it deletes again. Then what the second types at the end.
    let lives = [
        (END, "\nTorque 140 Nm\n", 0, "\nTorque 120 Nm\n"),
        (END, "wind 40 kn\n", 4, "fuel 20\n"),
        (END, "wind\n40 kn\n", 4, "fuel\n"),
        (0, "the ice\n", 0, "the sea\n"),
        (END, "Valve OPEN", 0, "Va"),
    ];
    for (position, first, deleted, second) in lives {
        let first_life = |site: &mut Site| {
            site.type_at(VM, position, first);
            site.patch(VM, position, deleted, "");
            site.run_for(2 * MINUTE);
        };
        let mut site = Site::reverted(0, VM, day_two, first_life);
        site.absent = vec![0, 1];
        site.type_at(VM, END, second);
        let (text, first) = (site.agreed("log"), &first[deleted..]);
        let is_whole = text.contains(first) && text.contains(second);
        assert!(is_whole && text.len() == END + first.len() + second.len(), "{text:?}");
    }
}

#[test]
fn an_append_that_the_other_lifes_begins_with_is_kept() {
    for second in [" OPEN to 10", " OPEN to 100"] {
        let first_life = |site: &mut Site| {
            site.ask(VM, Request::Append { doc: "log".into(), id: "first".into(), text: " OPEN to 100".into() });
            site.run_for(2 * MINUTE);
        };
        let mut site = Site::reverted(0, VM, day_two, first_life);
        site.absent = vec![0, 1];
        site.append(VM, "log", second);
        let text = site.agreed("log");
        assert!(is_either(&text, "ice Day 2.", [" OPEN to 100", second]), "{text:?}");
    }
}

#[test]
fn an_append_does_not_pass_for_the_start_of_the_other_lifes_keystrokes() {
    let first_life = |site: &mut Site| {
        site.type_at(VM, "ice Day 2.".len(), " OPEN to 100");
        site.run_for(2 * MINUTE);
    };
    let mut site = Site::reverted(0, VM, day_two, first_life);
    site.absent = vec![0, 1];
    site.append(VM, "log", " OPEN to 10");
    assert_eq!(site.agreed("log").matches("OPEN").count(), 2, "one is lost");
}

#[test]
fn a_paste_with_a_base_does_not_pass_for_the_start_of_the_other_lifes() {
    let paste = |site: &mut Site, text: &str| {
        let base = Some(site.peers[VM].inspect().unwrap().authors("log").unwrap().0);
        let patches = vec![Splice { position: "ice Day 2.".len(), deleted: 0, inserted: text.into() }];
        site.ask(VM, Request::Edit { doc: "log".into(), id: text.into(), base, patches });
    };
    let first_life = |site: &mut Site| {
        paste(site, " OPEN to 100");
        site.run_for(2 * MINUTE);
    };
    let mut site = Site::reverted(0, VM, day_two, first_life);
    site.absent = vec![0, 1];
    paste(&mut site, " OPEN to 10");
    site.run_for(Duration::from_secs(1));
    let text = site.agreed("log");
    assert!(is_either(&text, "ice Day 2.", [" OPEN to 100", " OPEN to 10"]), "{text:?}");
}

fn text_after_both_lives_append(pieces: &[&str]) -> String {
    let write = |site: &mut Site, life: &str| {
        for (number, &text) in pieces.iter().enumerate() {
            let append = Request::Append { doc: "log".into(), id: format!("{life}-{number}"), text: text.into() };
            let run = site.peers[VM].replica.reports.run.id;
            site.ask(VM, Request::InRun { run, request: append.into() });
            site.run_for(Duration::from_millis(20));
        }
    };
    let first_life = |site: &mut Site| {
        write(site, "first");
        site.run_for(2 * MINUTE);
    };
    let mut site = Site::reverted(0, VM, day_two, first_life);
    site.absent = vec![0, 1];
    write(&mut site, "second");
    site.agreed("log")
}

#[test]
fn lives_that_write_the_same_line_in_the_same_place_each_keep_it() {
    for pieces in [&["40 l\n"][..], &["4", "0", " ", "l", "\n"]] {
        assert_eq!(text_after_both_lives_append(pieces), "ice Day 2.40 l\n40 l\n", "a line is lost");
    }
}

#[test]
#[should_panic(expected = "they pass for one")]
fn known_issue_equal_edits_of_two_lives_with_no_line_break_pass_for_one() {
    let text = text_after_both_lives_append(&["40 l"]);
    assert_ne!(text, "ice Day 2.40 l", "they pass for one");
}

#[test]
fn a_line_from_before_the_snapshot_stands_once_with_its_corrections() {
    let before = |site: &mut Site| {
        site.type_at(VM, 3, " Dax");
        site.patch(VM, 6, 1, "");
        site.type_at(VM, 6, "y 2.\n");
    };
    let mut site = Site::reverted(0, VM, before, valve_open);
    site.absent = vec![0, 1];
    site.patch(VM, 8, 1, "3");
    assert_eq!(site.agreed("log"), "ice Day 3.\n OPEN");
}

/// Nothing tells this from two lives that have each begun a line so.
#[test]
#[should_panic(expected = "stands twice")]
fn known_issue_an_unfinished_line_from_just_before_the_snapshot_stands_twice() {
    let mut site = Site::reverted(0, VM, |site| site.type_at(VM, 3, " Day"), valve_open);
    site.append(VM, "valves", " SHUT");
    assert_eq!(site.agreed("log").matches("Day").count(), 1, "it stands twice");
}

#[test]
fn a_crash_at_any_step_after_a_revert_loses_no_text() {
    for steps in 0..40 {
        let mut site = Site::reverted(0, VM, |site| site.append(VM, "log", " Day 2."), valve_open);
        site.absent = vec![0, 1];
        site.append(VM, "log", " SHUT");
        site.absent.clear();
        let has_noticed = |site: &Site| site.peers[VM].counts().any(|(name, _)| name == "revert noticed");
        for _ in 0..10_000 {
            site.run_for(Duration::from_millis(if has_noticed(&site) { 0 } else { 20 }));
        }
        assert!(has_noticed(&site));
        site.run_for(Duration::from_millis(20 * steps * steps));
        let (config, disk) = (site.peers.remove(VM).config.clone(), Box::new(site.disks[VM].clone()));
        site.peers.push(Peer::open(config, disk, 77, site.clock_of(VM), Wall::default()).unwrap());
        let text = site.agreed("log");
        assert!([" OPEN", " SHUT"].map(|it| text.matches(it).count()) == [1, 1] && text.contains("Day"), "{text:?}");
    }
}

#[test]
fn the_only_voter_forks_in_plain_sight_after_a_standstill() {
    the_only_voter_forks_in_plain_sight(Some(RevertSign::Standstill), 9, 1);
}

#[test]
fn the_only_voter_forks_in_plain_sight_though_no_clock_shows_the_revert() {
    for (first, second) in [(9, 1), (1, 1), (1, 40), (40, 1)] {
        the_only_voter_forks_in_plain_sight(None, first, second);
    }
}

/// Its two lives decide so many motions.
fn the_only_voter_forks_in_plain_sight(sign: Option<RevertSign>, first: usize, second: usize) {
    let decide = |site: &mut Site, motion| {
        let now = site.clock_of(VM);
        site.peers[VM].submit(now, RequestId(0), motion);
        site.run_for(MINUTE);
    };
    let first_life = |site: &mut Site| (0..first).for_each(|_| decide(site, Motion::SetPolicy(Policy::NEVER_REMOVE)));
    let mut site = Site::reverted(0, VM, |site| decide(site, Motion::SetVoters(vec![PeerId(VM as u16)])), first_life);
    site.forget_links(VM);
    site.absent = vec![0, 1];
    let now = site.clock_of(VM);
    site.peers[VM].guard_ids(now, 7, sign);
    (0..second).for_each(|_| decide(&mut site, Motion::SetPolicy(Policy::default())));
    site.absent.clear();
    site.run_for(5 * MINUTE);
    assert!([0, VM].map(|peer| site.peers[peer].inspect().unwrap().forked_from()).iter().all(Option::is_some));
}

#[test]
fn random_lives_lose_no_text_and_end_alike() {
    /// Each character is written once. Returns those that are deleted, and the keystrokes with which `vm` has ended.
    fn write(site: &mut Site, vm: usize, seed: u64, letters: &[char]) -> [String; 2] {
        let (mut rng, mut deleted, mut last_keys) = (SmallRng::seed_from_u64(seed), String::new(), String::new());
        let mut rest = letters;
        while let Some(letters) = rest.split_off(..rng.random_range(1..4).min(rest.len().max(1))) {
            let (peer, doc) =
                (if rng.random_bool(0.7) { vm } else { (vm + 1) % 3 }, ["log", "ice"][rng.random_range(0..2)]);
            site.ask(peer, Request::Create { doc: doc.into() });
            let text = Vec::from_iter(site.text_of(peer, doc).chars());
            let position = rng.random_range(0..=text.len());
            let gone = &text[position..text.len().min(position + usize::from(rng.random_bool(0.2)))];
            deleted.extend(gone);
            match letters {
                [key] if peer == vm => last_keys.push(*key),
                _ if peer == vm => last_keys.clear(),
                _ => {}
            }
            let patch = Splice { position, deleted: gone.len(), inserted: letters.iter().collect() };
            site.ask(
                peer,
                Request::Edit { doc: doc.into(), id: letters.iter().collect(), base: None, patches: vec![patch] },
            );
            site.run_for(Duration::from_millis([20, 200, 3000, 20_000][rng.random_range(0..4)]));
        }
        [deleted, last_keys]
    }
    for seed in 0..24 {
        let (vm, letters) = (seed as usize % 3, Vec::from_iter('\u{4e00}'..'\u{4e1e}'));
        let (deleted, last_keys) = (RefCell::new(String::new()), RefCell::new(String::new()));
        let life = |site: &mut Site, life: usize| {
            let [gone, keys] = write(site, vm, 3 * seed + life as u64, &letters[10 * life..][..10]);
            *deleted.borrow_mut() += &gone;
            *last_keys.borrow_mut() += &keys;
        };
        let first_life = |site: &mut Site| {
            life(site, 1);
            site.run_for(MINUTE);
        };
        let mut site = Site::reverted(seed, vm, |site| life(site, 0), first_life);
        let uncut = site.uncut_text(vm, &["log", "ice"]);
        if seed % 2 == 0 {
            site.forget_links(vm);
        }
        life(&mut site, 2);
        let text = site.agreed("log") + &site.agreed("ice");
        let is_deleted = |letter: &char| deleted.borrow().contains(*letter);
        for (number, letter) in letters.iter().enumerate().filter(|(_, letter)| !is_deleted(letter)) {
            // An edit from before the snapshot cannot be recognised once part of it is gone, nor can an unfinished line.
            let is_in_doubt = letters[..10].iter().any(is_deleted) || last_keys.borrow().contains(*letter);
            let may_stand_twice = number < 10 && is_in_doubt && uncut.contains(*letter);
            let count = text.matches(*letter).count();
            assert!(count == 1 || count == 2 && may_stand_twice, "seed {seed} has {count} of {letter} in {text}");
        }
    }
}

#[test]
fn after_a_revert_that_nothing_proves_only_the_lines_that_differ_stand_twice() {
    let before = |site: &mut Site| {
        site.append(VM, "log", "\nSet 40 psi.\nShut the door.\n");
        site.run_for(2 * MINUTE);
    };
    let first_life = |site: &mut Site| {
        site.patch(VM, 8, 2, "55");
        site.run_for(Duration::from_millis(500));
    };
    let mut site = Site::reverted(0, VM, before, first_life);
    site.forget_links(VM);
    site.peers.iter_mut().for_each(|peer| peer.replica.documents.streams_mut().heard = Default::default());
    site.patch(VM, 8, 2, "50");
    site.run_for(10 * MINUTE);
    assert_eq!(site.agreed("log"), "ice\nSet 50 psi.\nSet 55 psi.\nShut the door.\n");
}
