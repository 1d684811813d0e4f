//! A ship and the shore, with several people each, who part and meet again and again. They go on correcting a text that
//! has conflicts. This is `driftline-lab fuzz --corrections` without peers, and invents a word a hundred times sooner.

use super::{Desk, apart};
use crate::change::Index;
use crate::identity::PeerId;
use crate::seals::kept::UNCUT;
use crate::seals::seal::{Demand, Seal};
use crate::seals::{conflicts, line};
use driftline_text::Id;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeSet;

const SHIP: usize = 0;
const SHORE: usize = 1;

/// What a voyage is drawn from.
#[derive(Clone, Copy)]
struct Size {
    /// Of its first text: at least, and less than.
    characters: [usize; 2],
    /// A leg has fewer.
    sittings: i32,
}

const LONG: Size = Size { characters: [40, 200], sittings: 10 };
/// Most edits are at an end of such a text, or delete all of it.
const SHORT: Size = Size { characters: [4, 20], sittings: 6 };

struct Person {
    site: usize,
    next: Id,
    kept: Vec<(Index, Seal)>,
}

struct Voyage {
    rng: SmallRng,
    size: Size,
    sites: [Desk; 2],
    people: Vec<Person>,
    written: BTreeSet<String>,
    story: Vec<String>,
}

fn prose(rng: &mut SmallRng, len: usize) -> String {
    (0..len).map(|_| char::from(b"abcdefghijklmnopqrstuvwx     \n"[rng.random_range(0..30)])).collect()
}

impl Voyage {
    fn new(seed: u64, size: Size) -> Voyage {
        let mut rng = SmallRng::seed_from_u64(seed);
        let len = rng.random_range(size.characters[0]..size.characters[1]);
        let text = prose(&mut rng, len);
        let person = |peer| Person {
            site: usize::from(peer % 2),
            next: Id { stream: PeerId(peer).stream(7), counter: 0 },
            kept: Vec::new(),
        };
        let written = text.split_whitespace().map(String::from).collect();
        Voyage { rng, size, sites: apart(&text), people: (1..=6).map(person).collect(), written, story: vec![] }
    }

    /// One person makes a correction, at once or key by key.
    fn sitting(&mut self) {
        let (who, rng) = (self.rng.random_range(0..self.people.len()), &mut self.rng);
        let person = &mut self.people[who];
        let desk = &mut self.sites[person.site];
        let (most, len) = (if rng.random_bool(0.2) { 40 } else { 5 }, desk.document.len());
        let (at, [deleted, typed]) = (rng.random_range(0..=len), [(); 2].map(|()| rng.random_range(0..most)));
        let (deleted, typed) = (deleted.min(len - at), prose(rng, typed));
        let keys = (at..at + deleted).rev().map(|at| (at, 1, ""));
        let keys = keys.chain((0..typed.len()).map(|key| (at + key, 0, &typed[key..=key])));
        let old = desk.document.text();
        let (before, after) = (&old[at.saturating_sub(12)..at], &old[at + deleted..len.min(at + deleted + 12)]);
        let change = format!("{before}[{}=>{typed}]{after}", &old[at..at + deleted]);
        let patches = if rng.random() { keys.collect() } else { vec![(at, deleted, &*typed)] };
        self.story.push(format!("{} in {} edits: {change:?}", who + 1, patches.len()));
        desk.next = person.next;
        for patch in patches {
            let before = desk.document.text();
            desk.edit(&[patch]);
            let disputed = desk.pending.extract_if(.., |seal| matches!(seal.demand, Demand::Disputed(_)));
            desk.published.extend(disputed.map(|seal| seal.brief()));
            let after = desk.document.text();
            let count = |text: &str, word| text.split_whitespace().filter(|&it| it == word).count();
            let new = after.split_whitespace().filter(|&word| count(&after, word) > count(&before, word));
            self.written.extend(new.map(String::from));
            // So is a word that a paste has whole, though it has deleted an equal one.
            let is_pasted = |word: &&str| {
                let start = word.as_ptr().addr() - after.as_ptr().addr();
                patch.0 <= start && start + word.len() <= patch.0 + patch.2.len()
            };
            self.written.extend(after.split_whitespace().filter(is_pasted).map(String::from));
        }
        person.next = desk.next;
        desk.seen.0 += u64::from(person.site == SHORE);
        let cut = if person.site == SHORE { desk.seen } else { UNCUT };
        let kept = desk.pending.iter().filter(|seal| seal.demand != Demand::Appended || seal.was_typed());
        person.kept.extend(kept.map(|seal| (cut, Seal { is_answer: true, ..seal.clone() })));
        if person.site == SHORE {
            desk.pending.clear()
        } else {
            desk.publish()
        }
        let site = person.site;
        self.review(site, |person| person.site == site);
    }

    /// Until none of those who are there has anything to add.
    fn review(&mut self, site: usize, is_there: impl Fn(&Person) -> bool) {
        let desk = &mut self.sites[site];
        let mut has_news = true;
        while std::mem::take(&mut has_news) {
            for person in self.people.iter_mut().filter(|it| is_there(it)) {
                has_news |= desk.review_as(Some(PeerId::author_of(person.next.stream)), &mut person.kept);
            }
        }
    }

    fn leg(&mut self) {
        let shared = self.sites[SHORE].published.clone();
        (0..self.rng.random_range(2..self.size.sittings)).for_each(|_| self.sitting());
        let [ship, shore] = &mut self.sites;
        ship.edits.iter().for_each(|edit| shore.document.apply(edit).unwrap());
        shore.edits.clear();
        shore.published.retain(|seal| ship.published.contains(seal) || !shared.contains(seal));
        shore.published.extend(ship.published.drain(..).filter(|seal| !shared.contains(seal)));
        shore.seen.0 += 1;
        self.people.iter_mut().flat_map(|it| &mut it.kept).for_each(|(cut, _)| *cut = shore.seen.min(*cut));
        self.review(SHORE, |_| true);

        let shore = &mut self.sites[SHORE];
        if self.rng.random() {
            let clashes = conflicts::find(shore.text(), &Vec::from_iter(&shore.published));
            let (needed, mut places) = (BTreeSet::from_iter(clashes.into_iter().flat_map(|it| it.seals)), 0..);
            shore.published.retain(|_| places.next().is_some_and(|at| needed.contains(&at)));
        }
        self.story.push(format!("they meet: {:?} has {:?}", shore.document.text(), shore.conflicts()));
        self.story.extend(shore.published.iter().map(|seal| format!("  seal {}", line::write(seal))));
        shore.delivered = shore.published.iter().map(|seal| seal.edit).collect();
        self.sites[SHIP] = self.sites[SHORE].clone();
    }

    /// Each word that nobody wrote, and whether a conflict has it.
    fn invented(&self) -> Vec<(String, bool)> {
        let shore = &self.sites[SHORE];
        let (text, clashes) = (shore.document.text(), conflicts::find(shore.text(), &Vec::from_iter(&shore.published)));
        let judge = |word: &str| {
            let start = word.as_ptr().addr() - text.as_ptr().addr();
            (word.into(), clashes.iter().any(|it| it.extent.start <= start && start + word.len() <= it.extent.end))
        };
        text.split_whitespace().filter(|&word| !self.written.contains(word)).map(judge).collect()
    }
}

#[test]
fn every_word_that_nobody_wrote_stays_under_a_conflict_while_people_go_on_correcting() {
    search(LONG, 500);
}

#[test]
fn so_does_each_in_a_text_of_a_few_words() {
    search(SHORT, 1500);
}

/// `SEED` and `SEEDS` choose others.
fn search(size: Size, seeds: u64) {
    let number = |name, usual| std::env::var(name).map_or(usual, |it: String| it.parse().unwrap());
    let (first, mut invented, mut failed) = (number("SEED", 0), 0, Vec::new());
    for seed in first..first + number("SEEDS", seeds) {
        let mut voyage = Voyage::new(seed, size);
        for _ in 0..3 {
            voyage.leg();
            let words = voyage.invented();
            invented += words.len();
            if let Some((word, _)) = words.iter().find(|(_, is_shown)| !is_shown) {
                failed.push(format!("seed {seed}: no conflict has {word:?}\n{}\n", voyage.story.join("\n")));
                break;
            }
        }
    }
    failed.sort_by_key(String::len);
    failed.iter().take(6).for_each(|story| println!("{story}"));
    assert!(failed.is_empty(), "{} of {invented} invented words are unmarked", failed.len());
    println!("All of {invented} invented words are marked.");
}

fn assert_all_are_marked(size: Size, seeds: &[u64]) {
    for &seed in seeds {
        let mut voyage = Voyage::new(seed, size);
        for _ in 0..3 {
            voyage.leg();
            assert!(voyage.invented().iter().all(|(_, is_shown)| *is_shown), "seed {seed}");
        }
    }
}

#[test]
fn a_garbled_word_stays_marked_though_two_people_each_delete_an_end_of_its_conflict() {
    assert_all_are_marked(LONG, &[794018587, 794020803, 794023064, 794047754]);
}

#[test]
fn so_does_it_if_keys_make_the_passage_read_as_a_side_that_has_it() {
    assert_all_are_marked(LONG, &[794036284, 900018702, 900024012, 900037966]);
}

#[test]
fn half_a_word_is_marked_though_the_seal_that_cut_it_has_lost_its_bounds() {
    assert_all_are_marked(LONG, &[794024596, 794030314]);
}

fn short(sittings: i32) -> Size {
    Size { sittings, ..SHORT }
}

#[test]
fn a_piece_of_a_word_is_marked_though_it_passes_for_an_appended_line() {
    assert_all_are_marked(LONG, &[1731015233]);
    assert_all_are_marked(short(4), &[3005336, 3000448, 1006474, 4007280, 4007106]);
}

#[test]
fn so_is_one_beyond_a_seal_that_has_lost_its_neighbour() {
    assert_all_are_marked(SHORT, &[8016632, 8001957, 11004100]);
    assert_all_are_marked(short(7), &[9019636]);
    assert_all_are_marked(short(4), &[21027961]);
}

#[test]
fn lines_that_have_lost_one_pasted_end_are_broken_if_the_other_is_run_into() {
    assert_all_are_marked(LONG, &[1731012477, 1733009576]);
}

#[test]
fn a_delete_is_sealed_as_one_though_a_paste_or_an_answer_has_just_added_its_text() {
    assert_all_are_marked(LONG, &[1730016473]);
    assert_all_are_marked(short(5), &[7020898]);
}

#[test]
fn no_word_is_proved_by_a_later_wording_or_by_a_paste_that_others_have_changed() {
    assert_all_are_marked(short(4), &[4050012, 21001151]);
}

#[test]
fn a_piece_of_a_word_is_marked_if_a_rival_has_deleted_only_letters_that_it_found() {
    assert_all_are_marked(SHORT, &[31009566, 31063739]);
}

#[test]
fn a_word_stays_marked_though_its_conflict_had_it_only_by_beginning_at_the_next_space() {
    assert_all_are_marked(LONG, &[1842008302]);
}

#[test]
#[should_panic(expected = "seed 6004359")]
fn known_issue_a_word_can_lose_its_mark_when_keys_delete_the_rest_of_its_conflict() {
    assert_all_are_marked(LONG, &[6004359]);
}

#[test]
#[should_panic(expected = "seed 6003638")]
fn known_issue_so_can_a_word_of_another_voyage() {
    assert_all_are_marked(LONG, &[6003638]);
}
