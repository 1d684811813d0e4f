//! What is left of a conflict that has gone: a line of the companion, by which its passage is known if that comes back.

use super::changed::{Changed, Stretch};
use super::crossing::overlap;
use super::line;
use super::seal::{Demand, Seal};
use super::text::{Text, touch};
use crate::api::Side;
use crate::change::{DocId, Index};
use crate::time::Wall;
use driftline_text::{Id, Span};
use std::collections::BTreeSet;
use std::ops::Range;

/// No seal's line begins with it.
const SIGN: char = '!';
/// How far a sentence is followed in each direction.
const REACH: usize = 2000;
/// In bytes, of the text before a passage by which its place is told from others that read alike.
const LEAD: usize = 256;
/// Longer sides are left out of a note.
const MOST_BYTES_OF_SIDES: usize = 8 << 10;
const MOST_BEGUN: usize = 8;

/// What the edit that left a note did. The notes' lines have these by number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    Cut,
    /// It deleted one character. Keys before it may have deleted the rest of the sentence, and even half a word.
    Key,
    /// It put a side or a settlement in the passage's place. So the same words, added elsewhere, are another passage.
    Choice,
}

/// A conflict as it stood before an edit.
#[derive(Clone)]
pub struct Note {
    /// In bytes: of its sentence before the passage, of the passage, and of the rest.
    lens: [usize; 3],
    /// Of the first two, of the last two, and of the [`LEAD`].
    checksums: [u32; 3],
    cause: Cause,
    /// When it was written, in seconds.
    pub at: u64,
    /// A dispute that has its sides, and no passage. Its edit is the one that left the note.
    pub seal: Seal,
    /// Of its passage. They are not published.
    ids: Vec<Span>,
}

/// The notes of conflicts that edits have begun to delete here, oldest first. Such a conflict is still marked, and few are deleted to
/// the end. If another peer or another start does that, its last edit leaves a note of what was left.
#[derive(Default)]
pub struct Begun(Vec<(DocId, Note)>);

impl Begun {
    /// The notes to publish after an edit that has left these `new` ones.
    pub fn due(&mut self, text: Text, doc: DocId, new: Vec<Note>) -> Vec<Note> {
        let can_wait = |it: &Note| it.cause == Cause::Key || it.cause == Cause::Cut && is_left(text, &it.ids);
        let (waiting, others): (Vec<_>, Vec<_>) = new.into_iter().partition(can_wait);
        self.0.extend(waiting.into_iter().map(|note| (doc, note)));
        self.0.drain(..self.0.len().saturating_sub(MOST_BEGUN));
        let is_due = |note: &Note| {
            let is_in = |other: &Note| note.ids.iter().any(|&a| other.ids.iter().any(|&b| overlap(a, b)));
            others.iter().any(is_in) || note.ids.is_empty() || !is_left(text, &note.ids)
        };
        let mut due = Vec::from_iter(self.0.extract_if(.., |it| it.0 == doc && is_due(&it.1)).map(|it| it.1));
        // The first has all that the later ones have.
        due.dedup_by(|later, first| later.ids.iter().any(|&a| first.ids.iter().any(|&b| overlap(a, b))));
        due.extend(others);
        due
    }

    pub fn forget(&mut self, doc: DocId) {
        self.0.retain(|it| it.0 != doc);
    }
}

/// Whether more than white space is.
pub fn is_left(text: Text, ids: &[Span]) -> bool {
    ids.iter().flat_map(|&ids| text.stretches(ids)).any(|it| !text.slice(it).trim().is_empty())
}

impl Note {
    /// The dispute `seal` has its sides.
    pub fn of(text: Text, place: Range<usize>, seal: Seal) -> Note {
        let parts = [place.start.saturating_sub(REACH)..place.start, place.clone(), place.end..place.end + REACH];
        Note { ids: text.ids(place), ..Note::of_words(parts.map(|it| text.slice(it)), seal) }
    }

    pub fn of_words([before, words, after]: [String; 3], seal: Seal) -> Note {
        let (all, place) = ([&*before, &words, &after].concat(), before.len()..before.len() + words.len());
        let edges = edges(&all);
        let start = edges[edges.partition_point(|&it| it <= place.start) - 1];
        let end = edges[edges.partition_point(|&it| it < place.end)];
        Note {
            lens: [place.start - start, place.len(), end - place.end],
            checksums: [start..place.end, place.start..end, lead(place.start)]
                .map(|it| crc32fast::hash(&all.as_bytes()[it])),
            cause: Cause::Cut,
            at: 0,
            ids: Vec::new(),
            seal: Seal { passage: Default::default(), context: Default::default(), ..seal },
        }
    }

    /// As this `edit` leaves it, whose author had `seen` that checkpoint.
    pub fn left_by(self, edit: Id, seen: Index, cause: Cause) -> Note {
        let note = Note { cause, seal: Seal { edit, seen, ..self.seal }, ..self };
        if note.sides().iter().map(|side| side.text.len()).sum::<usize>() > MOST_BYTES_OF_SIDES {
            note.without_sides()
        } else {
            note
        }
    }

    pub fn dated(self, now: Wall) -> Note {
        Note { at: now.unix_seconds, ..self }
    }

    pub fn sides(&self) -> &[Side] {
        if let Demand::Disputed(sides) = &self.seal.demand { sides } else { &[] }
    }

    pub fn without_sides(self) -> Note {
        Note { seal: Seal { demand: Demand::Disputed(Vec::new()), ..self.seal }, ..self }
    }

    pub fn write(&self) -> String {
        let Note { lens: [before, words, after], checksums: [head, tail, lead], cause, at, seal, .. } = self;
        let (cause, seal) = (*cause as u8, line::write(seal));
        format!("{SIGN}{before:x},{words:x},{after:x},{head:x},{tail:x},{lead:x},{cause},{at:x} {seal}")
    }

    /// None if it is no note.
    pub fn read(line: &str) -> Option<Note> {
        let (numbers, seal) = line.strip_prefix(SIGN)?.split_once(' ')?;
        let (numbers, at) = numbers.rsplit_once(',')?;
        let numbers: Option<Vec<_>> = numbers.split(',').map(|it| u32::from_str_radix(it, 16).ok()).collect();
        let [before, words, after, head, tail, lead, cause] = numbers?[..] else { return None };
        let (lens, at) = ([before, words, after].map(|it| it as usize), u64::from_str_radix(at, 16).ok()?);
        let cause = *[Cause::Cut, Cause::Key, Cause::Choice].get(cause as usize)?;
        Some(Note { lens, checksums: [head, tail, lead], cause, at, seal: line::read(seal)?, ids: Vec::new() })
    }

    /// The bytes of each place in `all` that has its passage, and whether all of its sentence is there or only one end.
    fn places(&self, all: &str, edges: &[usize]) -> Vec<(Range<usize>, bool)> {
        let [before, words, after] = self.lens;
        let has = |side: usize, start: usize| {
            let part = [start.checked_sub(before).map(|it| it..start + words), Some(start..start + words + after)];
            let is_at_an_edge = |it: &Range<usize>| edges.binary_search(&[it.start, it.end][side]).is_ok();
            let part = part[side].clone().filter(is_at_an_edge).and_then(|it| all.get(it));
            part.is_some_and(|it| crc32fast::hash(it.as_bytes()) == self.checksums[side])
        };
        // The passage alone says too little, if there was more to its sentence.
        let is_telling = [before > 1 || after <= 1 || self.cause == Cause::Key, after > 1].map(|it| it && words > 0);
        let starts = edges.iter().flat_map(|edge| [Some(edge + before), edge.checked_sub(words + after)]).flatten();
        let place = |start: usize| {
            let [head, tail] = [0, 1].map(|side| has(side, start));
            (head && (tail || is_telling[0]) || tail && is_telling[1]).then_some((start..start + words, head && tail))
        };
        starts.filter(|&it| all.get(it..it + words).is_some()).filter_map(place).collect()
    }
}

fn lead(start: usize) -> Range<usize> {
    start.saturating_sub(LEAD)..start
}

/// Where lines and sentences begin and end, in rising order.
fn edges(text: &str) -> Vec<usize> {
    let is_edge = |&at: &usize| {
        matches!(
            text.as_bytes().split_at(at),
            ([] | [.., b'\n'] | [.., b'.' | b'!' | b'?', b' '], _)
                | (_, [] | [b'\n' | b'\r', ..])
                | ([.., b'.' | b'!' | b'?'], [b' ', ..])
        )
    };
    (0..=text.len()).filter(is_edge).collect()
}

/// The lines of the notes whose passage someone has just chosen as this `wording`.
pub fn settled(text: Text, wording: &Range<usize>, notes: &[(Id, Note)]) -> BTreeSet<Id> {
    let changed = Changed(vec![Stretch { old: wording.clone(), new: wording.clone() }]);
    let is_kept = |note: &&(Id, Note)| !find(text, &changed, std::slice::from_ref(note), true).is_empty();
    notes.iter().filter(is_kept).map(|(line, _)| *line).collect()
}

/// The line of each note whose passage an edit has brought back, with the note and that passage's place.
///
/// An edit that `goes_back` may bring half of the sentence, since keys may have deleted the rest before they reached the passage.
pub fn find<'a>(
    text: Text,
    changed: &Changed,
    notes: &'a [(Id, Note)],
    goes_back: bool,
) -> Vec<(Id, &'a Note, Range<usize>)> {
    let Some(longest) = notes.iter().map(|(_, it)| it.lens.iter().sum::<usize>()).max() else { return Vec::new() };
    let around = changed.surroundings(longest + LEAD).new;
    let all = text.slice(around.clone());
    let edges = edges(&all);
    let mut found = Vec::<(Id, &Note, Range<usize>)>::new();
    for (line, note) in notes.iter().rev() {
        let mut places = note.places(&all, &edges);
        let is_in_place = |it: &Range<usize>| crc32fast::hash(&all.as_bytes()[lead(it.start)]) == note.checksums[2];
        // An empty passage would be found at every line's end.
        places.retain(|(it, is_whole)| (*is_whole || goes_back) && (!it.is_empty() || is_in_place(it)));
        places.sort_by_cached_key(|(it, is_whole)| (!is_whole, !is_in_place(it)));
        let in_text = |(bytes, _): (Range<usize>, bool)| {
            let start = around.start + all[..bytes.start].chars().count();
            start..start + all[bytes].chars().count()
        };
        let is_back = |place: &Range<usize>| {
            let mut met = changed.0.iter().filter(|it| touch(&it.new, place));
            let is_in_it = |it: &Range<usize>| place.is_empty() || it.start < place.end && place.start < it.end;
            met.any(|it| {
                if it.old.is_empty() { is_in_it(&it.new) && (goes_back || note.cause != Cause::Choice) } else { true }
            }) && (place.is_empty() || note.cause == Cause::Key || text.without_half_words(place.clone()) == *place)
                && found.iter().all(|it| it.2 != *place)
        };
        let place = places.into_iter().map(in_text).find(is_back);
        found.extend(place.map(|place| (*line, note, place)));
    }
    found
}
