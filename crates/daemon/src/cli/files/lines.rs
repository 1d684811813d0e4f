//! Which line of a new text is which line of an old one.
//!
//! A file does not say, so this goes by evidence, the best first: equal lines, lines that are equal but for their
//! numbering, the times or numbers that begin a table's rows, words that only one old and one new line have, and last of
//! all their places. A line whose evidence points two ways gets no partner, and so counts as deleted or as new. Line
//! ends are no evidence.

use super::common::{Pair, Stretch, common, rising, unique};
use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};
use std::ops::Range;

/// So many equal lines in a row are no accident, even if each of them repeats.
const TELLING_RUN: usize = 3;
/// Among so many rows of a table, two in a row may well have come by the old readings of two others.
const MANY_ROWS: usize = 8;
/// How often a stretch is looked at again, between the pairs that were found in it.
const MAX_ROUNDS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Line<'a> {
    pub text: &'a str,
    /// LF, CRLF or CR, as for `append`. The last line may have none.
    pub end: &'a str,
}

impl Line<'_> {
    pub fn bytes(&self) -> usize {
        self.text.len() + self.end.len()
    }

    pub fn is_blank(&self) -> bool {
        words(self.text).next().is_none()
    }
}

pub fn lines(mut rest: &str) -> Vec<Line<'_>> {
    let mut lines = Vec::new();
    while !rest.is_empty() {
        let (text, after) = rest.split_at(rest.find(['\r', '\n']).unwrap_or(rest.len()));
        let end;
        (end, rest) = after.split_at(if after.starts_with("\r\n") { 2 } else { after.len().min(1) });
        lines.push(Line { text, end });
    }
    lines
}

/// The lines that two texts share, changed or not.
#[derive(Default)]
pub struct Pairing {
    pub pairs: Vec<Pair>,
    /// Old lines whose partner is only the likeliest. They keep their place, but two changes to one are not merged.
    pub doubtful: HashSet<usize>,
}

impl Pairing {
    pub fn of(old: &[Line], new: &[Line]) -> Pairing {
        let whole = [old, new].map(|lines| Vec::from_iter(lines.iter().map(|line| line.text)));
        let bare = without_item_numbers(&whole);
        let [old, new] = bare.as_ref().unwrap_or(&whole);
        let mut pairing = Pairing::default();
        let rare = LazyCell::new(|| {
            let mut is_rare = HashMap::new();
            for word in old.iter().flat_map(|line| words(line)) {
                is_rare.entry(word).and_modify(|it| *it = false).or_insert(true);
            }
            is_rare
        });
        for (stretch, pair) in Stretch::whole(old.len(), new.len()).split(telling(old, new)) {
            pairing.search([old, new], &|word| rare.get(word) == Some(&true), &stretch, MAX_ROUNDS);
            pairing.pairs.extend(pair);
        }
        pairing.slide_down(old, new);
        // Beside a line that has come or gone, a changed line could as well be that one.
        let stretches = Vec::from_iter(Stretch::whole(old.len(), new.len()).split(pairing.pairs.iter().copied()));
        for (&(at, partner), sides) in pairing.pairs.iter().zip(stretches.windows(2)) {
            let is_beside = || sides.iter().any(|(side, _)| side.old.len() + side.new.len() > 0);
            let is_renumbered = || bare.is_some() && item_number(whole[0][at]) != item_number(whole[1][partner]);
            if old[at] != new[partner] && is_beside() || is_renumbered() {
                pairing.doubtful.insert(at);
            }
        }
        pairing
    }

    /// Lines that come or go among equal ones could be any of them. Both sides must say the same, so it is the last.
    fn slide_down(&mut self, old: &[&str], new: &[&str]) {
        let mut first = (0, 0);
        for pair in &mut self.pairs {
            let is_one_sided = first.0 == pair.0 || first.1 == pair.1;
            if is_one_sided && old[pair.0] == new[pair.1] && old[first.0] == new[first.1] {
                *pair = first;
            }
            first = (pair.0 + 1, pair.1 + 1);
        }
    }

    /// A word `is_rare` if the whole old text has it once.
    fn search(&mut self, texts: [&[&str]; 2], is_rare: &dyn Fn(&str) -> bool, stretch: &Stretch, rounds: usize) {
        if stretch.is_one_sided() || rounds == 0 {
            return;
        }
        let (old, new) = (&texts[0][stretch.old.clone()], &texts[1][stretch.new.clone()]);
        if let ([_], [_]) = (old, new) {
            return self.pairs.push(stretch.place((0, 0)));
        }
        let evidence = LazyCell::new(|| Evidence::of(old, new, |line| (line, "")));
        let by_rare_words = LazyCell::new(|| evidence.pairs(is_rare));
        let rows = LazyCell::new(|| evidence.rows(&by_rare_words));
        let least_run = || if rows.len() >= MANY_ROWS { TELLING_RUN } else { 2 };
        let same_but_for_numbers = || {
            let mut pairs = unique(old.iter().copied().map(around_number), new.iter().copied().map(around_number));
            pairs.retain(|&(at, _)| words(around_number(old[at]).1).next().is_some());
            renumbered(old, new, pairs, least_run())
        };
        let by_time = LazyCell::new(|| unique(old.iter().copied().map(time), new.iter().copied().map(time)));
        let rests = |at: usize| [old, new].map(|lines| after_time(lines[at]));
        let changes = LazyCell::new(|| HashSet::<_>::from_iter((0..old.len().min(new.len())).map(rests)));
        let has_swapped = |[was, is]: [&str; 2]| was != is && changes.contains(&[is, was]);
        let has_kept_its_time = |pair: Pair| {
            let is_same = pair.0 == pair.1 && !time(old[pair.0]).is_empty() && by_time.binary_search(&pair).is_ok();
            is_same && !has_swapped(rests(pair.0))
        };
        let is_in_place = |&pair: &Pair| {
            old.len() == new.len() && evidence.allows(pair)
                || has_kept_its_time(pair) && evidence.allows_by(pair, |word| !is_number(word))
        };
        let by_place = || (0..old.len()).zip(0..new.len()).filter(is_in_place).collect();
        let (doubtful, sure) = (|_| true, |_| false);
        let ways: [Way; 7] = [
            (&same_but_for_numbers, &doubtful),
            (&|| renumbered(old, new, Evidence::of(old, new, around_number).pairs(is_rare), least_run()), &doubtful),
            (&|| rows.clone(), &|pair| by_rare_words.binary_search(&pair).is_err() && !has_kept_its_time(pair)),
            (&|| by_rare_words.clone(), &sure),
            (&|| evidence.pairs(&|_| true), &sure),
            (&|| common(old, new), &sure),
            (&by_place, &|pair| !has_kept_its_time(pair)),
        ];
        let mut findings = ways.into_iter().map(|(way, is_doubtful)| (way(), is_doubtful));
        let Some((found, is_doubtful)) = findings.find(|(found, _)| !found.is_empty()) else { return };
        self.doubtful.extend(found.iter().filter(|&&pair| is_doubtful(pair)).map(|&pair| stretch.place(pair).0));
        for (part, pair) in stretch.split(found.into_iter().map(|pair| stretch.place(pair))) {
            self.search(texts, is_rare, &part, rounds - 1);
            self.pairs.extend(pair);
        }
    }
}

/// One kind of evidence: the pairs that it gives, and whether one of them is doubtful.
type Way<'a> = (&'a dyn Fn() -> Vec<Pair>, &'a dyn Fn(Pair) -> bool);

/// Only if a list has been renumbered. Its numbers then mislead: a step that repeats may have come by its twin's.
fn without_item_numbers<'a>(whole: &[Vec<&'a str>; 2]) -> Option<[Vec<&'a str>; 2]> {
    if !whole[0].iter().any(|line| is_item(line)) {
        return None;
    }
    let bare = whole.each_ref().map(|lines| Vec::from_iter(lines.iter().copied().map(after_item_number)));
    (common(&bare[0], &bare[1]).len() > common(&whole[0], &whole[1]).len()).then_some(bare)
}

/// With what stands before it. It is empty if the line is no item.
fn item_number(line: &str) -> &str {
    if is_item(line) { &line[..line.len() - around_number(line).1.len()] } else { "" }
}

pub fn after_item_number(line: &str) -> &str {
    &line[item_number(line).len()..]
}

/// The equal lines. Where sections have the same lines, more would match if each took the place of its neighbour, so the
/// lines that each text has just once come first, and what follows one of those stays with it.
fn by_sections(old: &[&str], new: &[&str]) -> Vec<Pair> {
    let plain = common(old, new);
    let mut once = unique(old.iter(), new.iter());
    once.retain(|&(at, _)| words(old[at]).next().is_some());
    let mut anchors = Vec::from_iter(plain.iter().copied().filter(|pair| once.binary_search(pair).is_ok()));
    let (most, heads) = (rising(&once), [old, new].map(headings));
    // Any other line that has moved must not take the place of all the repeating lines that it has passed.
    if most.len() > anchors.len() && most.iter().any(|pair| heads[0][pair.0] && anchors.binary_search(pair).is_err()) {
        anchors = most;
    }
    let (mut pairs, mut is_headed) = (Vec::new(), false);
    for (part, anchor) in Stretch::whole(old.len(), new.len()).split(anchors) {
        let end = |side: usize, lines: &Range<usize>| lines.clone().find(|&at| heads[side][at]).unwrap_or(lines.end);
        let ends = (end(0, &part.old), end(1, &part.new));
        let own = Stretch { old: part.old.start..ends.0, new: part.new.start..ends.1 };
        let rest = Stretch { old: ends.0..part.old.end, new: ends.1..part.new.end };
        for part in if is_headed && !own.is_one_sided() { vec![own, rest] } else { vec![part] } {
            let found = common(&old[part.old.clone()], &new[part.new.clone()]);
            pairs.extend(found.into_iter().map(|pair| part.place(pair)));
        }
        pairs.extend(anchor);
        is_headed = true;
    }
    pairs
}

/// Whether each line begins a section. With no "#" but a title's, those do that stand once, after a blank line or a rule.
pub fn headings(lines: &[&str]) -> Vec<bool> {
    let mut heads = Vec::from_iter(lines.iter().map(|line| line.starts_with('#')));
    if !heads.iter().skip(1).any(|&it| it) {
        for (at, _) in unique(lines.iter(), lines.iter()) {
            heads[at] = at == 0 || words(lines[at - 1]).next().is_none();
        }
    }
    heads
}

/// The equal lines, but for those that may be equal by accident, as a blank line between two changed ones is.
fn telling(old: &[&str], new: &[&str]) -> Vec<Pair> {
    let pairs = by_sections(old, new);
    let runs = || pairs.chunk_by(|a, b| (a.0 + 1, a.1 + 1) == *b);
    let is_long = |run: &[Pair]| run.len() >= TELLING_RUN;
    let mut counts: HashMap<&str, usize> =
        runs().filter(|run| !is_long(run)).flatten().map(|&(at, _)| (old[at], 0)).collect();
    old.iter().chain(new).for_each(|line| counts.get_mut(line).into_iter().for_each(|count| *count += 1));
    let is_telling = |&(at, _): &Pair| counts[old[at]] == 2 && words(old[at]).next().is_some();
    runs().filter(|run| is_long(run) || run.iter().any(is_telling)).flatten().copied().collect()
}

/// What stands before a line's first number, and after it.
fn around_number(line: &str) -> (&str, &str) {
    let (before, rest) = line.split_at(line.find(|c: char| c.is_ascii_digit()).unwrap_or(line.len()));
    (before, rest.trim_start_matches(|c: char| c.is_ascii_digit()))
}

/// Of `pairs` that pay no heed to numbers, those to believe. "Tank 1: shut" may be a look-alike of "Tank 2: shut", so the
/// number must be an item's, as in "2. Open", or else `least_run` lines in a row must have been renumbered.
fn renumbered(old: &[&str], new: &[&str], mut pairs: Vec<Pair>, least_run: usize) -> Vec<Pair> {
    fn number(line: &str) -> &str {
        let (before, after) = around_number(line);
        &line[before.len()..line.len() - after.len()]
    }
    pairs.retain(|&(at, partner)| number(old[at]) != number(new[partner]));
    let runs = pairs.chunk_by(|a, b| (a.0 + 1, a.1 + 1) == *b);
    rising(&Vec::from_iter(runs.filter(|run| run.len() >= least_run || is_item(old[run[0].0])).flatten().copied()))
}

pub fn is_item(line: &str) -> bool {
    let (before, after) = around_number(line);
    words(before).next().is_none() && (after.starts_with(". ") || after.starts_with(") "))
}

/// The date or time, or both, with which a row begins. Unlike a plain number, it outlasts a renumbering.
fn time(line: &str) -> Vec<&str> {
    let numbers = |word: &str, marks: &[char]| word.split(marks).take_while(|part| is_number(part)).count();
    let is_time = |word: &&str| numbers(word, &[':']) > 1 || numbers(word, &['-', '/']) > 2;
    line.split([' ', '\t', ',', ';']).take_while(is_time).collect()
}

pub fn has_time(line: &str) -> bool {
    !time(line).is_empty()
}

/// A line as far as its time or its first number, if it has one, and the rest.
pub fn around_label(line: &str) -> (&str, &str) {
    let rest = match around_number(line) {
        _ if has_time(line) => after_time(line),
        (before, _) if before == line => line,
        (_, after) => after,
    };
    line.split_at(line.len() - rest.len())
}

fn after_time(line: &str) -> &str {
    &line[line.len().min(time(line).iter().map(|word| word.len() + 1).sum())..]
}

/// The whole words with which both lines begin, and what stands between them.
fn shared_start<'a>(line: &'a str, other: &str) -> &'a str {
    let bytes = line.bytes().zip(other.bytes()).take_while(|(a, b)| a == b).count();
    if line == other { line } else { line[..line.floor_char_boundary(bytes)].trim_end_matches(char::is_alphanumeric) }
}

/// Which lines of one side have a word.
#[derive(Clone, Copy, Default, PartialEq)]
enum Bearers {
    #[default]
    None,
    One(usize),
    Many,
}

/// The words of some old lines, and of the new ones that stand in their place.
struct Evidence<'a> {
    /// The parts of each line that count.
    sides: [Vec<(&'a str, &'a str)>; 2],
    bearers: HashMap<&'a str, [Bearers; 2]>,
}

impl<'a> Evidence<'a> {
    fn of(old: &[&'a str], new: &[&'a str], parts: fn(&str) -> (&str, &str)) -> Evidence<'a> {
        let sides = [old, new].map(|lines| Vec::from_iter(lines.iter().copied().map(parts)));
        let mut bearers = HashMap::<_, [Bearers; 2]>::new();
        for (side, lines) in sides.iter().enumerate() {
            for (at, word) in lines.iter().enumerate().flat_map(|(at, &line)| words_in(line).map(move |it| (at, it))) {
                let known = &mut bearers.entry(word).or_default()[side];
                let is_first = [Bearers::None, Bearers::One(at)].contains(known);
                *known = if is_first { Bearers::One(at) } else { Bearers::Many };
            }
        }
        Evidence { sides, bearers }
    }

    /// Lines that have a word that `counts` to themselves, and are alike.
    fn pairs(&self, counts: &dyn Fn(&str) -> bool) -> Vec<Pair> {
        let partner = |word| match self.bearers[word] {
            [Bearers::One(_), Bearers::One(new)] if counts(word) => Some(new),
            _ => None,
        };
        let lines = self.sides[0].iter().enumerate();
        let mut pairs = Vec::from_iter(lines.filter_map(|(at, &line)| Some((at, words_in(line).find_map(partner)?))));
        let mut suitors = vec![0; self.sides[1].len()];
        pairs.iter().for_each(|&(_, new)| suitors[new] += 1);
        pairs.retain(|&pair| suitors[pair.1] == 1 && self.allows(pair) && self.are_alike(pair));
        rising(&pairs)
    }

    /// Rows of a table, by a start with a number in it that no other row has. The parts of a time are not words of its
    /// row's own, and a reading turns up in other rows by chance, so here only names can speak against a pair.
    /// There are none unless that accounts for most rows, and for far more than the `rivals` that differ.
    fn rows(&self, rivals: &[Pair]) -> Vec<Pair> {
        let [old, new] = &self.sides;
        let mut sorted = Vec::from_iter(old.iter().chain(new).map(|line| line.0).zip(0..));
        sorted.sort_unstable();
        let starts = Vec::from_iter(sorted.windows(2).map(|two| shared_start(two[0].0, two[1].0)));
        let mut pairs = Vec::new();
        for (at, (two, start)) in sorted.windows(2).zip(&starts).enumerate() {
            let mut beside = [at.wrapping_sub(1), at + 1].into_iter().filter_map(|at| starts.get(at));
            let is_key = beside.all(|it| it.len() < start.len()) && words(start).any(is_number) && !is_item(start);
            let (first, second) = (two[0].1.min(two[1].1), two[0].1.max(two[1].1));
            if is_key && first < old.len() && second >= old.len() {
                pairs.push((first, second - old.len()));
            }
        }
        pairs.retain(|&pair| self.allows_by(pair, |word| !is_number(word)));
        pairs.sort_unstable();
        let pairs = rising(&pairs);
        // If there are as many rows as before, and the times have moved, it may be the times that were corrected.
        let support = pairs.iter().filter(|(at, partner)| old.len() != new.len() || at == partner).count();
        let dissent = rivals.iter().filter(|pair| pairs.binary_search(pair).is_err()).count();
        let fewer = old.len().min(new.len());
        let may_be_renumbered = || {
            let [old, new] = [old, new].map(|lines| Vec::from_iter(lines.iter().map(|line| around_number(line.0))));
            4 * common(&old, &new).len() >= 3 * fewer
        };
        let is_table = support > 1 && 2 * support > fewer && support > 2 * dissent && !may_be_renumbered();
        if is_table { pairs } else { Vec::new() }
    }

    /// Whether neither line has a word of its own that has turned up in some line other than the partner.
    fn allows(&self, pair: Pair) -> bool {
        self.allows_by(pair, |_| true)
    }

    fn allows_by(&self, pair: Pair, counts: fn(&str) -> bool) -> bool {
        let words = self.words_of(pair);
        (0..2).all(|side| {
            words[side].difference(&words[1 - side]).filter(|word| counts(word)).all(|word| {
                let bearers = self.bearers[word];
                bearers[side] == Bearers::Many || bearers[1 - side] == Bearers::None
            })
        })
    }

    fn are_alike(&self, pair: Pair) -> bool {
        let [old, new] = self.words_of(pair);
        3 * old.intersection(&new).count() >= old.len().min(new.len())
    }

    fn words_of(&self, (old, new): Pair) -> [HashSet<&'a str>; 2] {
        [self.sides[0][old], self.sides[1][new]].map(|line| words_in(line).collect())
    }
}

fn words_in<'a>((before, after): (&'a str, &'a str)) -> impl Iterator<Item = &'a str> {
    words(before).chain(words(after))
}

fn is_number(word: &str) -> bool {
    word.starts_with(|c: char| c.is_ascii_digit())
}

/// The runs of letters and digits.
pub fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty())
}
