//! The rules, on two copies of a text and with no peer around them.

mod neighbours;
mod voyages;

use super::changed::Changed;
use super::known::Exposure;
use super::line;
use super::seal::{Demand, Seal, Verdict};
use super::sealing::{Sealed, Sealing, Word};
use super::text::Text;
use super::{answers, conflicts, copies};
use crate::change::Index;
use crate::documents::Renumberings;
use crate::identity::PeerId;
use driftline_text::{Document, Edit, Id, Span, Splice};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::BTreeSet;

#[derive(Clone)]
struct Desk {
    document: Document,
    renumberings: Renumberings,
    next: Id,
    seen: Index,
    edits: Vec<Edit>,
    pending: Vec<Seal>,
    published: Vec<Seal>,
    /// The edits of those that the other desk has had.
    delivered: Vec<Id>,
}

/// Two peers that have the same text.
fn apart(text: &str) -> [Desk; 2] {
    let first = |peer| Id { stream: PeerId(peer).stream(7), counter: 0 };
    let mut document = Document::new();
    if !text.is_empty() {
        document.insert(first(0), 0, text).unwrap();
    }
    [1, 2].map(|peer| Desk {
        document: document.clone(),
        renumberings: Renumberings::default(),
        next: first(peer),
        seen: Index(0),
        edits: vec![],
        pending: vec![],
        published: vec![],
        delivered: vec![],
    })
}

impl Desk {
    fn text(&self) -> Text<'_> {
        Text::new(&self.document, &self.renumberings)
    }

    fn edit(&mut self, patches: &[(usize, usize, &str)]) {
        let splice = |&(position, deleted, text): &(_, _, &str)| Splice { position, deleted, inserted: text.into() };
        let (published, first) = (self.published.clone(), self.next);
        let published = Vec::from_iter(&published);
        let splices = Vec::from_iter(patches.iter().map(splice));
        let exposure = Exposure { delivered: self.delivered.clone(), ..Exposure::default() };
        let sealing = Sealing::before(
            self.text(),
            Changed::by(&splices),
            &Vec::from_iter(&self.pending),
            &published,
            false,
            &exposure,
        );
        for &(position, deleted, inserted) in patches {
            if deleted > 0 || inserted.is_empty() {
                self.edits.push(self.document.delete(self.next, position, deleted).unwrap());
                self.next = self.next.plus(1);
            }
            self.edits.extend(self.document.insert(self.next, position, inserted));
            self.next = self.edits.last().unwrap().span().end();
        }
        let ids = Span::new(first.stream, first.counter..self.next.counter);
        let Sealed { new, continued, removed, .. } =
            sealing.after(self.text(), ids, self.seen, &published, Word::Vouches(&[]));
        continued.iter().rev().for_each(|(at, _)| drop(self.pending.remove(*at)));
        BTreeSet::from_iter(removed).iter().rev().for_each(|&at| drop(self.published.remove(at)));
        let text = Text::new(&self.document, &self.renumberings);
        self.pending.iter_mut().for_each(|seal| _ = seal.allow_repetition(text));
        self.pending.extend(new);
    }

    /// Replaces the first `old` by `new`.
    fn change(&mut self, old: &str, new: &str) {
        self.edit(&[(self.document.text().find(old).unwrap(), old.len(), new)]);
    }

    fn types(&mut self, position: usize, keys: &str) {
        (0..keys.len()).for_each(|at| self.edit(&[(position + at, 0, &keys[at..=at])]));
    }

    fn publish(&mut self) {
        self.published.extend(
            self.pending
                .drain(..)
                .filter(|seal| seal.demand != Demand::Swap)
                .map(|seal| line::read(&line::write(&seal.brief())).unwrap()),
        );
    }

    /// What a reader has once `self`, who was late, has met `other`, who was prompt, and perhaps both have answered.
    fn meet(&self, other: &Desk, is_answered: bool) -> Desk {
        let mut reader = self.clone();
        reader.publish();
        other.edits.iter().for_each(|edit| reader.document.apply(edit).unwrap());
        let answers = self.pending.iter().chain(&other.pending).filter(|_| is_answered);
        reader
            .published
            .extend(answers.map(|seal| line::read(&line::write(&Seal { is_answer: true, ..seal.clone() })).unwrap()));
        reader
    }

    fn kept(&self) -> Vec<(Index, Seal)> {
        self.pending.iter().chain(&self.published).map(|seal| (Index(1), seal.clone())).collect()
    }

    /// One author responds to the seals. Returns whether it had anything to add. Odd peers are one crew, and even ones another.
    fn review(&mut self, kept: &mut Vec<(Index, Seal)>) -> bool {
        self.review_as(kept.first().map(|(_, seal)| seal.author()), kept)
    }

    fn review_as(&mut self, me: Option<PeerId>, kept: &mut Vec<(Index, Seal)>) -> bool {
        let seals = Vec::from_iter(&self.published);
        let (clashes, mended) =
            (conflicts::find(self.text(), &seals), seals.iter().map(|it| (it.key(), PeerId(u16::MAX))).collect());
        let response = answers::respond(self.text(), &seals, &clashes, kept, &mended, None, |it| {
            Some(it.0 % 2) == me.map(|it| it.0 % 2)
        });
        kept.retain(|(_, it)| !response.spent.iter().any(|seal| it.key() == seal.key()));
        BTreeSet::from_iter(&response.replaced).iter().rev().for_each(|&&at| drop(self.published.remove(at)));
        self.published.extend(response.new.iter().cloned());
        if !response.replaced.is_empty() {
            self.review_as(me, kept);
        }
        !response.new.is_empty()
    }

    /// For each, its text and then its sides.
    fn conflicts(&self) -> Vec<Vec<String>> {
        let (text, seals) = (self.text(), Vec::from_iter(&self.published));
        let texts = |clash: conflicts::Clash| {
            let sides = clash.sides(text, &seals).into_iter().map(|side| side.text);
            [text.slice(clash.extent)].into_iter().chain(sides).collect()
        };
        conflicts::find(text, &seals).into_iter().map(texts).collect()
    }
}

fn conflicts_of(text: &str, at_sea: [&str; 2], ashore: [&str; 2]) -> Vec<Vec<String>> {
    let [mut ship, mut shore] = apart(text);
    ship.change(at_sea[0], at_sea[1]);
    shore.change(ashore[0], ashore[1]);
    ship.meet(&shore, true).conflicts()
}

fn reader_of_58_psi() -> Desk {
    let [mut ship, mut shore] = apart("Pump\nSet 45 psi.\nEnd\n");
    ship.change("4", "5");
    shore.change("5", "8");
    ship.meet(&shore, true)
}

#[test]
fn two_corrections_of_one_word_are_a_conflict_with_both_wordings() {
    assert_eq!(reader_of_58_psi().conflicts(), [["58", "55", "48"]]);
    assert_eq!(conflicts_of("Add 12 litres.", ["12", "14"], ["12", "14"]), [["1414", "14", "14"]]);
}

#[test]
fn corrections_of_different_words_and_the_same_deletion_are_none() {
    assert!(conflicts_of("Set 45 psi now.", ["45", "55"], ["now", "later"]).is_empty());
    assert!(conflicts_of("Do not open.", ["not ", ""], ["not ", ""]).is_empty());
}

#[test]
fn a_corrected_line_that_another_deleted_can_be_had_back_whole() {
    let text = "Pump\nSet 45 psi.\nEnd\n";
    assert_eq!(conflicts_of(text, ["Set 45 psi.\n", ""], ["5", "8"]), [["8End", "End", "Set 48 psi.\nEnd"]]);
    assert_eq!(conflicts_of(text, ["5", "8"], ["Set 45 psi.\n", ""]), [["8End", "Set 48 psi.\nEnd", "End"]]);
}

#[test]
fn added_lines_may_stand_beside_others_but_not_twice_unless_they_are_appended() {
    let added = |position, at_sea: &str, ashore: &str| {
        let [mut ship, mut shore] = apart("- oil\n- fuel\n");
        ship.types(position, at_sea);
        shore.edit(&[(position, 0, ashore)]);
        [ship.meet(&shore, false), shore.meet(&ship, false)].map(|reader| reader.conflicts().len())
    };
    assert_eq!(added(6, "- rope\n", "- flares\n"), [0, 0]);
    assert_eq!(added(5, "\n- rope", "\n- flares"), [0, 0]);
    assert_eq!(added(5, "\n- rope", "\n- rope"), [1, 1]);
    assert_eq!(added(13, "All well.\n", "All well.\n"), [0, 0]);
}

#[test]
fn a_line_may_come_between_two_that_were_added_one_after_the_other() {
    let [mut ship, mut shore] = apart("Top\nEnd\n");
    ship.edit(&[(4, 0, "oil\n")]);
    ship.edits.iter().for_each(|edit| shore.document.apply(edit).unwrap());
    ship.edit(&[(8, 0, "fuel\n")]);
    shore.edit(&[(0, 0, "List\n"), (13, 0, "rope\n")]);
    let mut reader = ship.meet(&shore, false);
    assert!(reader.document.text().contains("oil\nrope\nfuel") && reader.conflicts().is_empty());
    reader.pending = std::mem::take(&mut reader.published);
    reader.edit(&[(9, 0, "tea\n")]);
    assert!(reader.pending.iter().map(|seal| &seal.demand).eq([&Demand::Lines; 2]));
}

#[test]
fn the_second_copy_of_a_long_settlement_goes() {
    let (text, mut desks) = ("Open the valve.\n".repeat(1000), apart(""));
    desks.iter_mut().for_each(|desk| desk.edit(&[(0, 0, &text)]));
    let reader = desks[0].meet(&desks[1], false);
    let seals = desks.map(|desk| Seal { demand: Demand::Settled, ..desk.pending[0].clone() });
    let [splice] = &copies::spare(reader.text(), &seals.each_ref(), |_| true)[..] else { panic!("one copy is spare") };
    assert_eq!(reader.text().authors(splice.position..splice.position + splice.deleted), [PeerId(2)]);
    assert_eq!(splice.deleted, text.len());
}

#[test]
fn a_copy_that_a_person_leaves_is_typed_anew_though_the_seal_of_either_has_yet_to_come() {
    let (text, mut desks) = ("Open the valve.\n", apart(""));
    desks.iter_mut().for_each(|desk| desk.edit(&[(0, 0, text)]));
    let seals = desks.each_ref().map(|desk| Seal { demand: Demand::Settled, ..desk.pending[0].clone() });
    for seal in &seals {
        let mut reader = desks[0].meet(&desks[1], false);
        let spare = copies::spare(reader.text(), &seals.each_ref(), |_| true)[0].position;
        let pairs = copies::before_an_edit(reader.text(), &[seal]);
        reader.edit(&[(text.len() - spare, text.len(), "")]);
        let anew = Splice { position: 0, deleted: text.len(), inserted: text.into() };
        assert_eq!(copies::chosen(reader.text(), &pairs), [anew]);
    }
}

#[test]
fn the_same_words_on_both_sides_of_a_space_or_the_same_last_paragraph_are_a_conflict() {
    let paragraph =
        "\nWarning: never open the valve while the pump is running, or the hose will burst at its collar.\n";
    for (at_sea, ashore) in [((4, 0, "it to "), (3, 0, " it to")), ((12, 0, paragraph), (12, 0, paragraph))] {
        let [mut ship, mut shore] = apart("Set 45 psi.\n");
        ship.edit(&[at_sea]);
        shore.edit(&[ashore]);
        assert_eq!([ship.meet(&shore, false), shore.meet(&ship, false)].map(|it| it.conflicts().len()), [1, 1]);
    }
}

#[test]
fn two_first_texts_are_a_conflict() {
    let [mut ship, mut shore] = apart("");
    ship.edit(&[(0, 0, "Plan A\n")]);
    shore.edit(&[(0, 0, "Plan B\n")]);
    assert_eq!(ship.meet(&shore, true).conflicts(), [["Plan B\nPlan A\n", "Plan A\n", "Plan B\n"]]);
    assert_eq!(shore.meet(&ship, false).conflicts().len(), 1);
}

#[test]
fn whoever_edits_under_a_seal_replaces_it_and_still_catches_its_rival() {
    let [mut ship, mut shore] = apart("Set 45 psi.\n");
    ship.change("45 psi", "55 bar");
    ship.publish();
    ship.change(".", "!");
    assert!(ship.published.is_empty());
    shore.change("45", "48");
    assert_eq!(ship.meet(&shore, false).conflicts().len(), 1);
}

#[test]
fn correcting_a_paste_before_its_seal_has_come_is_no_conflict() {
    let [mut ship, mut shore] = apart("Pump\nEnd\n");
    ship.edit(&[(5, 0, "Set 45 psi.\n")]);
    ship.edits.iter().for_each(|edit| shore.document.apply(edit).unwrap());
    shore.change("45", "48");
    shore.change("Set", "Keep");
    assert!(ship.meet(&shore, true).conflicts().is_empty());
}

#[test]
fn a_conflict_outlasts_its_line_being_typed_anew_unless_that_chooses_a_side() {
    let retyped = |line| {
        let mut reader = reader_of_58_psi();
        reader.change("Set 58 psi.\n", line);
        reader.publish();
        reader.conflicts()
    };
    assert_eq!(retyped("Keep it at 58 psi.\n"), [["58", "55", "48"]]);
    assert_eq!(retyped("Set 59 psi.\n"), [["59", "55", "48"]]);
    assert!(retyped("Set 48 psi.\n").is_empty());
}

#[test]
fn a_conflict_stays_while_an_edit_leaves_a_word_that_nobody_wrote() {
    let [mut ship, mut shore] = apart("Set 45 psi.\n");
    ship.change("5 psi", "0 bar");
    shore.change("4", "3");
    let mut reader = ship.meet(&shore, true);
    reader.change(" bar.\n", "\n");
    reader.change("Set ", " ");
    reader.publish();
    assert!(reader.conflicts().iter().any(|conflict| conflict[0].contains("30")));
}

#[test]
fn the_side_of_a_rival_who_only_added_shows_without_an_answer() {
    let [mut ship, mut shore] = apart("Set 45 psi.\n");
    ship.types(4, "1");
    shore.types(6, "0");
    let mut reader = ship.meet(&shore, false);
    assert_eq!(reader.conflicts(), [["1450", "145", "450"]]);
    // Only its answer tells its own words from later ones, which a choice must keep.
    assert!(reader.review(&mut shore.kept()));
    assert_eq!(reader.conflicts(), [["1450", "145", "450"]]);
    assert!(!reader.review(&mut shore.kept()) && !reader.review(&mut ship.kept()));
}

#[test]
fn a_correction_inside_a_rivals_paste_is_no_part_of_the_other_side() {
    let [mut ship, mut shore] = apart("");
    ship.edit(&[(0, 0, "Shut valve 3 at night.\n")]);
    shore.edit(&[(0, 0, "Open valve 3 by day.\n")]);
    ship.change("3", "4");
    let mut reader = ship.meet(&shore, false);
    reader.review(&mut shore.kept());
    assert_eq!(reader.conflicts()[0][1..], ["Shut valve 4 at night.\n", "Open valve 3 by day.\n"]);
}

#[test]
fn long_typing_is_sealed_in_parts_that_stay_small() {
    let [mut ship, _] = apart("Log: .");
    for word in 0..500 {
        ship.types(5 + 4 * word, "ice x");
        ship.edit(&[(9 + 4 * word, 1, "")]);
    }
    assert!(ship.pending.iter().all(|seal| seal.passage.runs.len() <= 32));
    assert!(ship.pending.iter().all(|seal| matches!(seal.judge(ship.text()), Verdict::Intact(_))));
}

#[test]
fn so_is_typing_in_a_text_that_has_no_white_space() {
    let ([mut ship, _], rng) = (apart(&"氷".repeat(1000)), &mut SmallRng::seed_from_u64(1));
    for _ in 0..500 {
        ship.edit(&[(rng.random_range(0..1000), 1, "海")]);
    }
    assert!(ship.pending.iter().all(|seal| seal.passage.runs.len() <= 128), "they have grown together");
    assert!(ship.pending.iter().all(|seal| matches!(seal.judge(ship.text()), Verdict::Intact(_))));
}

#[test]
fn a_line_that_is_cut_short_or_garbled_is_skipped_or_harmless() {
    let mut reader = reader_of_58_psi();
    let lines = Vec::from_iter(reader.published.iter().map(line::write));
    assert_eq!(Vec::from_iter(lines.iter().filter_map(|it| line::read(it))), reader.published);
    for (line, at) in lines.iter().flat_map(|line| (0..line.len()).map(move |at| (line, at))) {
        assert!(at >= line.len() - 2 || line::read(&line[..at]).is_none());
        let garbled = ('/'..='p').map(|c| format!("{}{c}{}", &line[..at], &line[at + 1..]));
        reader.published = garbled.filter_map(|it| line::read(&it)).collect();
        reader.conflicts();
        reader.clone().change("58 psi", "2 bar");
    }
}

/// `SEED` and `SEEDS` choose others.
#[test]
fn every_word_that_neither_had_lies_under_a_conflict_though_only_one_side_is_sealed() {
    let first = std::env::var("SEED").map_or(0, |seed| seed.parse().unwrap());
    let (mut invented, mut answered) = (0, 0);
    for seed in first..first + std::env::var("SEEDS").map_or(5000, |seeds| seeds.parse().unwrap()) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let some = |rng: &mut SmallRng, len| {
            String::from_iter((0..len).map(|_| b"abcdefghijkl   \n\n"[rng.random_range(0..17)] as char))
        };
        let mut desks = apart(&some(rng, 30));
        let mut had = BTreeSet::new();
        for desk in &mut desks {
            for _ in 0..rng.random_range(1..5) {
                had.extend(desk.document.text().split_whitespace().map(String::from));
                let (position, len) = (rng.random_range(0..=desk.document.len()), rng.random_range(0..4));
                let deleted = rng.random_range(0..6).min(desk.document.len() - position);
                desk.edit(&[(position, deleted, &some(rng, len))]);
                assert!(
                    desk.pending.iter().all(
                        |seal| seal.demand == Demand::Swap || matches!(seal.judge(desk.text()), Verdict::Intact(_))
                    ),
                    "seed {seed}"
                );
                if rng.random_bool(0.3) {
                    desk.publish();
                }
                assert!(desk.conflicts().is_empty(), "seed {seed}");
            }
            had.extend(desk.document.text().split_whitespace().map(String::from));
        }
        let mut reader = desks[0].meet(&desks[1], false);
        let at_once = conflicts::find(reader.text(), &Vec::from_iter(&reader.published));
        reader.review(&mut desks[1].kept());
        let (merged, clashes) =
            (reader.document.text(), conflicts::find(reader.text(), &Vec::from_iter(&reader.published)));
        for word in merged.split_whitespace().filter(|&word| !had.contains(word)) {
            let start = word.as_ptr().addr() - merged.as_ptr().addr();
            let covers = |it: &conflicts::Clash| it.extent.start <= start && start + word.len() <= it.extent.end;
            answered += usize::from(!at_once.iter().any(covers));
            assert!(clashes.iter().any(covers), "seed {seed}: {word:?} in {merged:?}");
            invented += 1;
        }
        desks[0].meet(&desks[1], true).conflicts();
    }
    println!("Of {invented} invented words, {answered} needed the rival's answer.");
    assert!(invented > 1000);
}

#[test]
fn a_side_with_thousands_of_scattered_later_keys_is_read_in_good_time() {
    let [mut ship, mut shore] = apart("Set 45 psi.\n");
    ship.change("4", "5");
    shore.change("5", "8");
    let (mut reader, mut rng) = (ship.meet(&shore, true), SmallRng::seed_from_u64(1));
    for (count, key) in ["a", "b", "c", " "].iter().cycle().take(20_000).enumerate() {
        reader.next = reader.document.insert(reader.next, 7 + rng.random_range(0..=count), key).unwrap().span().end();
    }
    let (began, text, seals) = (std::time::Instant::now(), reader.text(), Vec::from_iter(&reader.published));
    let clash = super::conflicts::Clash { extent: 4..text.len() - 1, seals: (0..seals.len()).collect() };
    let due = ["55", "48"].map(|it| Some(it.to_owned() + &text.slice(6..text.len() - 1)));
    assert!(clash.choices(text, &seals).results == due);
    assert!(began.elapsed().as_secs() < 30, "{:?}", began.elapsed());
}

#[test]
fn a_conflict_of_thousands_of_seals_is_read_in_good_time() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let mut desks = apart(&"ice on deck ".repeat(400));
    let mut seals = Vec::new();
    for desk in &mut desks {
        for key in ["a", "b", " "].iter().cycle().take(3000) {
            let at = rng.random_range(0..4800);
            desk.edit(&[(at, 1, key)]);
            // An edit here takes as long as its desk has seals.
            seals.extend(desk.pending.drain(..).filter(|_| *key == "a"));
        }
    }
    let reader = Desk { published: seals, ..desks[0].meet(&desks[1], false) };
    let began = std::time::Instant::now();
    assert!(!reader.conflicts().is_empty());
    assert!(began.elapsed().as_secs() < 30, "{:?}", began.elapsed());
}

#[test]
fn a_wide_conflict_is_reviewed_and_deleted_in_a_few_times_its_text() {
    let column = |first: usize| String::from_iter((0..200_000).map(|n| format!("{}\n", first + n % 300)));
    let (old, [mut ship, mut shore]) = (column(100), apart(&column(100)));
    for (desk, first) in [(&mut ship, 400), (&mut shore, 700)] {
        desk.edit(&[(0, old.len(), ""), (0, 0, &column(first))]);
    }
    let heap = allocation_counter::measure(|| {
        let mut reader = ship.meet(&shore, true);
        reader.edit(&[(0, reader.text().len(), "")]);
    });
    assert!(heap.bytes_max < 15 * old.len() as u64, "{heap:?}");
}
