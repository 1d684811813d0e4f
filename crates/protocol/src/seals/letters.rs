//! A wording as words, in which each character knows whether it still stands in the conflict's passage, and where.

use super::text::ends_word;
use super::wording::Piece;
use crate::common::common;
use driftline_text::Id;
use std::ops::Range;

const UNKNOWN: char = '…';
/// A longer stretch that is deleted, and of which no seal has a copy, is not followed letter by letter.
const LONGEST_LOST: u64 = 1000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Letter {
    pub c: char,
    pub place: Place,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    /// From the start of the passage.
    At(usize),
    /// The side of a dispute has no ids.
    Deleted(Option<Id>),
    /// It stands for any number of letters.
    Unknown,
}

impl Letter {
    pub fn is_known(&self) -> bool {
        self.c != UNKNOWN || matches!(self.place, Place::At(_) | Place::Deleted(None))
    }

    /// The passage has these `ids`.
    pub fn id(&self, ids: &[Id]) -> Option<Id> {
        match self.place {
            Place::At(at) => Some(ids[at]),
            Place::Deleted(id) => id,
            Place::Unknown => None,
        }
    }

    pub fn at(&self) -> Option<usize> {
        if let Place::At(at) = self.place { Some(at) } else { None }
    }
}

/// A word, with the white space on each side of it.
#[derive(Clone, Copy)]
pub struct Word<'a> {
    pub before: &'a [Letter],
    pub letters: &'a [Letter],
    pub after: &'a [Letter],
}

impl<'a> Word<'a> {
    pub fn text(&self) -> String {
        spell(self.letters)
    }

    /// Of the letters that stand.
    pub fn places(&self) -> impl Iterator<Item = usize> + use<'a> {
        self.letters.iter().filter_map(Letter::at)
    }
}

pub fn spell(letters: &[Letter]) -> String {
    letters.iter().map(|it| it.c).collect()
}

pub fn line_breaks(letters: &[Letter]) -> usize {
    letters.iter().filter(|it| it.c == '\n').count()
}

/// For each stretch of `letters` that do not stand, if any of it passes the `test`: the part of the passage between its neighbours.
pub fn gaps(letters: &[Letter], test: impl Fn(&Letter) -> bool) -> Vec<Range<usize>> {
    let (mut gaps, mut start, mut is_open) = (Vec::new(), 0, false);
    for letter in letters {
        match letter.at() {
            Some(at) => {
                gaps.extend(std::mem::take(&mut is_open).then_some(start.min(at)..start.max(at)));
                start = at + 1;
            }
            None => is_open |= test(letter),
        }
    }
    gaps.extend(is_open.then_some(start..usize::MAX));
    gaps
}

/// The stop that ends a clause of Chinese or Japanese is the last letter of its word.
pub fn words(letters: &[Letter]) -> Vec<Word<'_>> {
    let is_space = |it: &Letter| it.c.is_whitespace();
    let parts = Vec::from_iter(letters.chunk_by(|a, b| if is_space(b) { is_space(a) } else { !ends_word(a.c) }));
    let space = |at: Option<usize>| at.and_then(|at| parts.get(at).copied()).filter(|it| is_space(&it[0]));
    let word = |at: usize| Word {
        before: space(at.checked_sub(1)).unwrap_or_default(),
        letters: parts[at],
        after: space(Some(at + 1)).unwrap_or_default(),
    };
    (0..parts.len()).filter(|&at| !is_space(&parts[at][0])).map(word).collect()
}

/// Of a wording for the `passage` that begins at `start`.
pub fn of_pieces(pieces: &[Piece], passage: &[Letter], start: usize) -> Vec<Letter> {
    let within = |at: usize| at.saturating_sub(start).min(passage.len());
    let mut letters = Vec::new();
    for piece in pieces {
        match piece {
            Piece::Live(it) => letters.extend(&passage[within(it.start)..within(it.end)]),
            &Piece::Deleted(c, id) => letters.push(Letter { c, place: Place::Deleted(Some(id)) }),
            Piece::Lost(ids) if ids.len <= LONGEST_LOST => letters
                .extend((0..ids.len).map(|n| Letter { c: UNKNOWN, place: Place::Deleted(Some(ids.start.plus(n))) })),
            Piece::Lost(_) | Piece::Unknown => letters.push(Letter { c: UNKNOWN, place: Place::Unknown }),
        }
    }
    letters
}

/// Of a `wording` that has no ids. Its words stand where the same ones do among those that are `standing`.
pub fn of_text(wording: &str, standing: &[Word]) -> Vec<Letter> {
    let bare = Vec::from_iter(wording.chars().map(|c| Letter { c, place: Place::Deleted(None) }));
    let mut own = words(&bare);
    let Some(first) = own.first().copied() else { return bare };
    for (ours, theirs) in same_words(&own, standing) {
        own[ours].letters = standing[theirs].letters;
    }
    first.before.iter().chain(own.iter().flat_map(|it| it.letters.iter().chain(it.after))).copied().collect()
}

/// Pairs of places at which the two have the same word, in order. Whole lines are matched first, so that a line which stands
/// beside its rival is not pieced together from both.
pub fn same_words(ours: &[Word], theirs: &[Word]) -> Vec<(usize, usize)> {
    let texts = [ours, theirs].map(|words| Vec::from_iter(words.iter().map(Word::text)));
    let lines = [ours, theirs].map(|words| {
        let lines = words.chunk_by(|word, _| line_breaks(word.after) == 0);
        Vec::from_iter(lines.scan(0, |at, line| Some(std::mem::replace(at, *at + line.len())..*at)))
    });
    let [old, new] = [0, 1].map(|it| Vec::from_iter(lines[it].iter().map(|line| &texts[it][line.clone()])));
    let same = common(&old, &new).into_iter().map(|(a, b)| (lines[0][a].clone(), lines[1][b].clone()));
    let (mut pairs, mut done) = (Vec::new(), (0, 0));
    for (a, b) in same.chain([(ours.len()..ours.len(), theirs.len()..theirs.len())]) {
        let between = common(&texts[0][done.0..a.start], &texts[1][done.1..b.start]);
        pairs.extend(between.into_iter().map(|(a, b)| (done.0 + a, done.1 + b)));
        done = (a.end, b.end);
        pairs.extend(a.zip(b));
    }
    pairs
}
