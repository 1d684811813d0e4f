//! Two people add, delete, move and correct lines near each other. No choice touches a line that only one of them did.

use super::*;
use driftline_lab::chance::generator;
use driftline_text::Splice;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::collections::BTreeSet;

/// What stands before the words of a line, between them, and after them.
const FORMS: [[&str; 3]; 5] =
    [["- ", " ", "\n"], ["Check the ", " ", ".\n"], ["", " ", ".\r\n"], ["| ", " | ", " |\n"], ["", ",", "\n"]];

/// One line, through all of its corrections.
#[derive(Default)]
struct Line {
    /// The last is the newest. Each has a word in capitals that nothing else has.
    versions: Vec<String>,
    touched_by: BTreeSet<usize>,
    is_deleted: bool,
    /// The lines that its author had taken from its place, of which it may count as a wording.
    replaces: BTreeSet<usize>,
}

struct History {
    rng: SmallRng,
    fleet: Fleet,
    form: [&'static str; 3],
    /// The lines differ in one word only.
    are_alike: bool,
    lines: Vec<Line>,
    story: String,
}

fn key_of(line: &str) -> &str {
    line.split(|c: char| !c.is_ascii_uppercase()).find(|it| it.len() == 4).unwrap()
}

impl History {
    fn new(seed: u64) -> History {
        let mut rng = generator(seed, "whole lines", 0);
        let (form, are_alike) = (*FORMS.choose(&mut rng).unwrap(), rng.random_ratio(1, 4));
        let (mut fleet, _) = Fleet::with_text([0, 1], "");
        fleet.seat(0, &[0]);
        let mut history = History { rng, fleet, form, are_alike, lines: Vec::new(), story: String::new() };
        let text = String::from_iter((0..5).map(|_| history.new_line()));
        let author = history.rng.random_range(0..2);
        history.fleet.splice(author, 0..0, &text);
        // Old corrections leave gaps in the ids.
        for line in (0..5).filter(|_| seed.is_multiple_of(3)) {
            let (old, new) = (history.lines[line].versions.remove(0), history.word(b'A', 4));
            let at = text.find(key_of(&old)).unwrap();
            history.fleet.splice(author, at..at + 4, &new);
            history.lines[line].versions.push(old.replace(key_of(&old), &new));
        }
        history.fleet.run_for(HOUR / 6);
        history.story = history.fleet.text(0);
        history
    }

    fn word(&mut self, first: u8, len: usize) -> String {
        (0..len).map(|_| char::from(first + self.rng.random_range(0..26))).collect()
    }

    fn new_line(&mut self) -> String {
        let mut words = ["turn", "valve", "slowly"].map(String::from).to_vec();
        if !self.are_alike {
            words.fill_with(|| self.word(b'a', 5));
        }
        words.insert(if self.are_alike { 2 } else { self.rng.random_range(0..4) }, self.word(b'A', 4));
        let line = [self.form[0], &words.join(self.form[1]), self.form[2]].concat();
        self.lines.push(Line { versions: vec![line.clone()], ..Line::default() });
        line
    }

    fn which(&self, line: &str) -> usize {
        self.lines.iter().position(|it| it.versions.iter().any(|it| it == line)).unwrap()
    }

    fn edit(&mut self, peer: usize, is_imported: bool) {
        let text = self.fleet.text(peer);
        let all = Vec::from_iter(text.split_inclusive('\n'));
        let (n, start) = (self.rng.random_range(0..all.len()), |n: usize| all[..n].concat().len());
        let (line, old, way) = (self.which(all[n]), start(n)..start(n + 1), self.rng.random_range(0..9));
        let patches = match way {
            0 | 1 => vec![(old.start..old.start, self.new_line())],
            2 => vec![(text.len()..text.len(), self.new_line())],
            3 | 4 => {
                let (key, new) = (key_of(all[n]), self.word(b'A', 4));
                let (at, whole) = (text.find(key).unwrap(), all[n].replace(key, &new));
                self.lines[line].versions.push(whole.clone());
                vec![if is_imported { (old, whole) } else { (at..at + 4, new) }]
            }
            5 | 6 => vec![(old, String::new())],
            _ => {
                let to = start((n + self.rng.random_range(2..=all.len())) % (all.len() + 1));
                let to = if to > old.start { to - old.len() } else { to };
                vec![(old, String::new()), (to..to, all[n].into())]
            }
        };
        if way > 2 {
            self.lines[line].touched_by.insert(peer);
            self.lines[line].is_deleted |= matches!(way, 5 | 6);
        }
        self.story +=
            &format!("{peer} {} {patches:?}, at {:?}\n", ["edits", "imports"][usize::from(is_imported)], all[n]);
        if is_imported {
            patches.into_iter().for_each(|(old, new)| self.fleet.import_lines(peer, old, &new));
        } else {
            let now = self.fleet.read(peer, Fleet::LOG).unwrap();
            let patch = |(old, new): (std::ops::Range<usize>, String)| Splice {
                position: old.start,
                deleted: old.len(),
                inserted: new.into(),
            };
            assert!(self.fleet.edit(peer, &now, patches.into_iter().map(patch).collect()));
        }
        let pause = *[2, 20, 200].choose(&mut self.rng).unwrap();
        self.fleet.run_for(pause * SECOND);
    }

    /// Among lines that are alike, nothing tells a correction from a delete and an addition in one place.
    fn note_replacements(&mut self, peer: usize) {
        let now = Vec::from_iter(self.fleet.text(peer).split_inclusive('\n').map(|it| self.which(it)));
        let is_in_place = |line: usize| line < 5 && !self.lines[line].touched_by.contains(&peer);
        let gaps = Vec::from_iter((0..now.len()).filter(|&at| !is_in_place(now[at])).map(|at| {
            let first = now[..at].iter().rfind(|&&it| is_in_place(it)).map_or(0, |it| it + 1);
            (now[at], first..now[at..].iter().copied().find(|&it| is_in_place(it)).unwrap_or(5))
        }));
        gaps.into_iter().for_each(|(line, gap)| self.lines[line].replaces.extend(gap));
    }

    fn play(&mut self) {
        self.fleet.isolate(&[1]);
        let imports = [self.rng.random(), self.rng.random()];
        for turn in 0..self.rng.random_range(2..=5) {
            let peer = if turn < 2 { turn } else { self.rng.random_range(0..2) };
            self.edit(peer, imports[peer]);
        }
        if self.are_alike {
            (0..2).for_each(|peer| self.note_replacements(peer));
        }
        meet(&mut self.fleet);
        self.fleet.run_for(60 * SECOND);
    }

    fn fault(&self, before: &str, after: &str) -> Option<&'static str> {
        let is_disputed = |line: &Line| line.touched_by.len() == 2;
        let has = |text: &str, version: &String| text.matches(key_of(version)).count();
        let copies = |text: &str, line: &Line| line.versions.iter().map(|it| text.matches(it).count()).sum::<usize>();
        for line in &self.lines {
            let (newest, older) = line.versions.split_last().unwrap();
            let mut gone = older.iter().chain(line.is_deleted.then_some(newest));
            if copies(after, line) > copies(before, line).max(1) {
                return Some("doubles a line");
            } else if is_disputed(line) {
                if !line.is_deleted && copies(after, line) < copies(before, line).min(1) && !self.are_alike {
                    return Some("deletes a line that both have");
                }
            } else if gone.any(|it| has(after, it) > has(before, it)) {
                return Some("brings back what nobody disputes");
            } else if !line.is_deleted
                && has(after, newest) < has(before, newest).min(1)
                && !line.replaces.iter().any(|&it| is_disputed(&self.lines[it]))
            {
                return Some("deletes what nobody disputes");
            }
        }
        let place = |text: &str, line: &Line| text.find(line.versions.last()?).filter(|_| copies(text, line) == 1);
        let places = |line: &Line| Some([place(before, line)?, place(after, line)?]);
        let unmoved = Vec::from_iter(self.lines[..5].iter().filter(|it| it.touched_by.is_empty()).filter_map(places));
        let mut others = self.lines.iter().filter(|it| !is_disputed(it)).filter_map(places);
        if others.any(|[was, is]| unmoved.iter().any(|it| (it[0] < was) != (it[1] < is))) {
            return Some("moves what nobody disputes");
        }
        let is_known = |line: &str| {
            self.lines.iter().flat_map(|it| &it.versions).any(|it| it == line)
                || before.split_inclusive('\n').any(|it| it == line)
        };
        (!after.split_inclusive('\n').all(is_known)).then_some("leaves a line that nobody had")
    }
}

/// Returns how many sides were listed, and how many could be chosen.
fn judge(seeds: impl IntoIterator<Item = u64>) -> [usize; 2] {
    let (mut faults, mut sides, mut offered) = (Vec::new(), 0, 0);
    for seed in seeds {
        let mut history = History::new(seed);
        history.play();
        let text = history.fleet.text(0);
        for it in history.fleet.conflicts(0).unwrap() {
            sides += it.sides.len();
            for choice in it.choices.iter().flatten() {
                offered += 1;
                let after = [&text[..it.position], choice, &text[it.position + it.text.len()..]].concat();
                let story = &history.story;
                let tell =
                    |fault| format!("seed {seed}: a choice {fault}\n{story}{text:?}\n{after:?}\n{:?}\n", it.sides);
                faults.extend(history.fault(&text, &after).map(tell));
            }
        }
    }
    println!("{offered} of {sides} sides can be chosen");
    assert!(faults.is_empty(), "{}", faults.join("\n"));
    [sides, offered]
}

#[test]
fn no_choice_touches_a_line_that_nobody_disputes() {
    let [sides, offered] = judge(0..400);
    assert!(4 * offered > sides, "to withhold every choice would pass too");
}

#[test]
fn nor_does_one_after_a_gap_in_ids_or_a_mended_seal() {
    judge([1137, 1238, 1376, 1458, 1469, 1822, 1864, 1940, 2177, 2382, 2640, 2730, 2787, 3281, 3303, 3457, 3647, 4050]);
    judge([11152, 11232, 11568, 12325, 20956, 20968, 22183, 30684, 30839, 31140, 31772]);
}

#[test]
fn each_whole_wording_of_one_line_can_be_chosen_however_it_was_entered() {
    const LINE: &str = "Do not open the valve to 45 percent.\n";
    let changes = [("45", "55"), ("45", "48"), ("not ", ""), (" percent", " percent or more"), ("Do not o", "O")];
    let mut wrong = Vec::new();
    for (case, [first, second]) in [[0, 1], [0, 2], [0, 3], [2, 3], [0, 4]].into_iter().enumerate() {
        for ways in [[false, true], [true, false], [true, true]] {
            let due = [first, second].map(|it| LINE.replace(changes[it].0, changes[it].1));
            let mut fleet = crossings::apart(&format!("Top\n{LINE}End\n"), |fleet| {
                for (n, (peer, (old, new))) in
                    [(SHIP, changes[first]), (SHORE, changes[second])].into_iter().enumerate()
                {
                    let at = 4 + LINE.find(old).unwrap();
                    match ways[n] {
                        true => fleet.import_lines(peer, 4..4 + LINE.len(), &due[n]),
                        false => fleet.splice(peer, at..at + old.len(), new),
                    }
                }
            });
            let (text, conflict) = (fleet.text(READER), fleet.conflicts(READER).unwrap().remove(0));
            for (side, choice) in conflict.sides.iter().zip(&conflict.choices).filter(|(it, _)| !it.is_partial) {
                let due = format!("Top\n{}End\n", due[usize::from(usize::from(side.author.unwrap().0) == SHORE)]);
                let after = choice.as_ref().map(|it| text.replacen(&conflict.text, it, 1));
                wrong.extend((after != Some(due)).then(|| (case, ways, side.text.clone(), after)));
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:?}");
}

#[test]
fn two_changes_that_leave_no_word_of_a_line_are_rivals_and_two_lines_in_mid_typing_are_none() {
    for seed in [910_074, 910_098, 910_115, 920_215] {
        let tally = fuzz::run_crossings(seed, false);
        assert!(tally.failures.is_empty(), "{tally}");
    }
}

#[test]
#[should_panic(expected = "brings back what nobody disputes")]
fn known_issue_a_gap_that_an_old_correction_left_passes_for_a_delete() {
    judge([50931]);
}
