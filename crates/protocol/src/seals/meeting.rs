//! Where an edit that was made on an older text meets the changes that have come since.
//!
//! Seals see only the text that this peer has, so they would take the merged words for the author's own. Whoever places such an
//! edit still knows which characters each of four wordings has: the old one, the author's, the rivals', and the merged one.
//! Where both have changed one sentence, that is a conflict from the start.

use super::pairs::REACH;
use super::text::ends_word;
use driftline_text::Document;
use std::collections::BTreeMap;
use std::ops::Range;

const OLD: usize = 0;
const OWN: usize = 1;
const RIVAL: usize = 2;
const MERGED: usize = 3;
/// Stands for a piece whose text is no longer known.
const UNKNOWN: &str = "…";

/// How well the author could see what others were doing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sight {
    /// It types beside them. As between peers, only a word that is replaced, or has a digit, can be in conflict.
    Live,
    /// It takes back whatever they have not touched, or types on while its peer is behind. So only words are compared.
    Planned,
    /// It might as well have been apart from them.
    Blind,
}

/// Characters in a row that the same wordings have.
#[derive(Clone, Copy)]
pub struct Piece {
    pub len: usize,
    /// Whether the old wording has it, and the author's, the rivals' and the merged one.
    pub is_in: [bool; 4],
}

/// A passage that both have changed.
pub struct Meeting {
    /// In the order of [`Piece::is_in`].
    pub wordings: [String; 4],
    /// For each of those, whether some of it is no longer known.
    pub is_partial: [bool; 4],
    /// Where it stands in the rivals' text, and in the merged one.
    pub places: [Range<usize>; 2],
    /// Where the first character that they have typed there stands in the rivals' text.
    pub first_of_a_rival: Option<usize>,
}

/// A piece with its number, and where it begins in the rivals' text and in the merged one.
type Placed = (Piece, usize, [usize; 2]);

/// The `pieces` are all of the text, from left to right. `spell` gives one that the `rivals`' text lacks, by its number.
pub fn meetings(
    pieces: &[Piece],
    rivals: &Document,
    spell: impl Fn(usize) -> Option<String>,
    sight: Sight,
) -> Vec<Meeting> {
    let place = |at: &mut [usize; 2], (number, &piece): (usize, &Piece)| {
        Some((piece, number, std::mem::replace(at, past(&(piece, number, *at)))))
    };
    let pieces = pieces.iter().enumerate().scan([0; 2], place);
    let pieces = Vec::from_iter(pieces.filter(|(it, ..)| it.len > 0 && it.is_in.contains(&true)));
    // In turn untouched and changed.
    let stretches = Vec::from_iter(pieces.chunk_by(|a, b| (a.0.is_in == [true; 4]) == (b.0.is_in == [true; 4])));
    let place_of = |at: usize| stretches[at][0].2[0]..past(&stretches[at][stretches[at].len() - 1])[0];
    let slice = |range: Range<usize>| rivals.slice(range).unwrap_or_default();
    let joins =
        |at: usize| place_of(at).len() <= REACH && !units(&slice(place_of(at)), sight).any(|it| ends_a_unit(it, sight));
    let has_changed = |all: &[Placed], by: usize| all.iter().any(|(it, ..)| it.is_in[OLD] != it.is_in[by]);
    let (mut all, mut next) = (Vec::new(), 0);
    while let Some(own) = (next..stretches.len()).find(|&at| has_changed(stretches[at], OWN)) {
        let (mut first, mut last) = (own, own);
        while first >= next + 2 && joins(first - 1) {
            first -= 2;
        }
        while last + 2 < stretches.len() && joins(last + 1) {
            last += 2;
        }
        next = last + 1;
        let met = stretches[first..=last].concat();
        if has_changed(&met, RIVAL) {
            let before = first.checked_sub(1).map_or(0..0, place_of);
            let after = if next < stretches.len() { place_of(next) } else { 0..0 };
            let head = slice(before.end - before.len().min(REACH)..before.end);
            let tail = slice(after.start..after.start + after.len().min(REACH));
            let text = |&(piece, number, [at, _]): &Placed| {
                if piece.is_in[RIVAL] { Some(slice(at..at + piece.len)) } else { spell(number) }
            };
            all.extend(meeting(&met, &Vec::from_iter(met.iter().map(text)), [&head, &tail], sight));
        }
    }
    all
}

fn past((piece, _, [rival, merged]): &Placed) -> [usize; 2] {
    [(rival, RIVAL), (merged, MERGED)].map(|(at, wording)| at + if piece.is_in[wording] { piece.len } else { 0 })
}

/// None unless the pieces that have `met`, which have these `texts`, are at odds. `head` and `tail` are the untouched text around them.
fn meeting(met: &[Placed], texts: &[Option<String>], [head, tail]: [&str; 2], sight: Sight) -> Option<Meeting> {
    let texts_of = |wording: usize| met.iter().zip(texts).filter(move |(it, _)| it.0.is_in[wording]).map(|it| it.1);
    let inner =
        [OLD, OWN, RIVAL, MERGED].map(|it| String::from_iter(texts_of(it).map(|it| it.as_deref().unwrap_or(UNKNOWN))));
    let is_partial = [OLD, OWN, RIVAL, MERGED].map(|it| texts_of(it).any(Option::is_none));
    // Whole lines need no word of their neighbours.
    let is_closed = |is_edge: &dyn Fn(&str) -> bool, beyond: &str| {
        inner.iter().all(|it| if it.is_empty() { is_edge(beyond) } else { is_edge(it) })
    };
    let before = match is_closed(&|it| it.starts_with(['\r', '\n']), tail) {
        true => "",
        false => head.rsplit(ends_word).next().unwrap_or_default(),
    };
    let after = match is_closed(&|it| it.is_empty() || it.ends_with('\n'), head) {
        true => "",
        false => tail.split(ends_word).next().unwrap_or_default(),
    };
    let wordings = inner.each_ref().map(|it| [before, it, after].concat());
    let any = |old: bool, by: usize| met.iter().any(|(it, ..)| it.is_in[OLD] == old && it.is_in[by] != old);
    let (types, replaces) = (|by| any(false, by), |by| any(false, by) && any(true, by));
    let is_a_correction = replaces(OWN) || replaces(RIVAL) || wordings[MERGED].contains(char::is_numeric);
    let is_harmless = sight == Sight::Live && !is_a_correction
        || !types(OWN) && inner[MERGED] == inner[OWN]
        || !is_partial[OLD] && are_apart(&inner.each_ref().map(|it| [head, it, tail].concat()), sight);
    let (start, end) = (met[0].2, past(&met[met.len() - 1]));
    let places = [0, 1].map(|it| start[it] - before.chars().count()..end[it] + after.chars().count());
    let first_of_a_rival = met.iter().find(|(it, ..)| !it.is_in[OLD] && it.is_in[RIVAL]).map(|it| it.2[0]);
    (!is_harmless).then_some(Meeting { wordings, is_partial, places, first_of_a_rival })
}

/// Whether no word or sentence was changed by both, and the merged text has just those that either has left or written.
fn are_apart(wordings: &[String; 4], sight: Sight) -> bool {
    let mut counts = BTreeMap::<&str, [isize; 4]>::new();
    for (version, wording) in wordings.iter().enumerate() {
        let all = units(wording, sight).map(str::trim).filter(|it| !it.is_empty());
        all.for_each(|unit| counts.entry(unit).or_default()[version] += 1);
    }
    // Both may delete one, unless either has put another in its place.
    let only_deletes = counts.values().all(|&[was, text, rival, _]| text.max(rival) <= was);
    counts.into_values().all(|[was, text, rival, merged]| {
        let due = text + rival - was;
        merged == due || only_deletes && merged == 0 && due < 0
    })
}

/// Sentences or words, each with the character that ends it.
fn units(text: &str, sight: Sight) -> impl Iterator<Item = &str> {
    let mut previous = ' ';
    text.split_inclusive(move |c| ends(std::mem::replace(&mut previous, c), c, sight))
}

fn ends_a_unit(unit: &str, sight: Sight) -> bool {
    let mut last = unit.chars().rev();
    last.next().is_some_and(|c| ends(last.next().unwrap_or(' '), c, sight))
}

fn ends(previous: char, c: char, sight: Sight) -> bool {
    match sight {
        Sight::Blind => matches!((previous, c), (_, '\n' | '。' | '！' | '？') | ('.' | '!' | '?', ' ')),
        Sight::Live | Sight::Planned => ends_word(c),
    }
}
