//! What is left of a conflict that has gone: a line of the companion, by which its passage is known if that comes back.

use super::crossing::overlap;
use super::line;
use super::seal::{Demand, Seal};
use super::text::Text;
use crate::api::Side;
use crate::change::{DocId, Index};
use crate::time::Wall;
use driftline_text::{Id, Span};
use std::ops::Range;

/// No seal's line begins with it.
const SIGN: char = '!';
/// How far a sentence is followed in each direction. Text that has no stop or line break so near *runs on*.
const REACH: usize = 500;
/// So does a longer text that has none at all.
const LONGEST_BARE_TEXT: usize = 200;
/// In bytes. Where text runs on, a note has at least so much of it on each side of the passage.
pub const LEAST_CONTEXT: usize = 16;
/// In bytes, of the text before a passage by which its place is told from others that read alike.
pub const LEAD: usize = 256;
/// Longer sides are left out of a note.
const MOST_BYTES_OF_SIDES: usize = 8 << 10;
/// The same while the conflict still stands, and has them itself.
pub const LONGEST_SHORT_SIDES: usize = 80;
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
    pub lens: [usize; 3],
    /// Of the first two, of the last two, and of the [`LEAD`].
    pub checksums: [u32; 3],
    pub cause: Cause,
    /// When it was written, in seconds.
    pub at: u64,
    /// A dispute that has its sides, and no passage. Its edit is the one that left the note.
    pub seal: Seal,
    /// Of its passage. They are not published.
    ids: Vec<Span>,
    /// No edit had deleted from its passage before. Nor is that published.
    is_first: bool,
}

/// The notes of conflicts that edits have begun to delete here, oldest first. The first is published at once, since anyone may
/// delete the rest. But few are deleted to the end, so long sides follow only then.
#[derive(Default)]
pub struct Begun(Vec<(DocId, Note)>);

impl Begun {
    /// The notes to publish after an edit that has left these `new` ones.
    pub fn due(&mut self, text: Text, doc: DocId, new: Vec<Note>) -> Vec<Note> {
        let can_wait = |it: &Note| it.cause == Cause::Key || it.cause == Cause::Cut && is_left(text, &it.ids);
        let (waiting, others): (Vec<_>, Vec<_>) = new.into_iter().partition(can_wait);
        let standing = waiting.iter().filter(|it| it.is_first && is_left(text, &it.ids));
        let short = Vec::from_iter(standing.map(|it| it.clone().shortened()));
        self.0.extend(waiting.into_iter().map(|note| (doc, note)));
        self.0.drain(..self.0.len().saturating_sub(MOST_BEGUN));
        let is_due = |note: &Note| {
            let is_in = |other: &Note| note.ids.iter().any(|&a| other.ids.iter().any(|&b| overlap(a, b)));
            others.iter().any(is_in) || note.ids.is_empty() || !is_left(text, &note.ids)
        };
        let mut due = Vec::from_iter(self.0.extract_if(.., |it| it.0 == doc && is_due(&it.1)).map(|it| it.1));
        // The first has all that the later ones have.
        due.dedup_by(|later, first| later.ids.iter().any(|&a| first.ids.iter().any(|&b| overlap(a, b))));
        [short, due, others].concat()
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
        let [is_cut_before, is_cut_after] = [&before, &after].map(|it| it.chars().count() >= REACH);
        let start = (0..=place.start).rfind(|&at| is_edge(&all, at)).filter(|&at| at > 0 || !is_cut_before);
        let end = (place.end..=all.len()).find(|&at| is_edge(&all, at)).filter(|&at| at < all.len() || !is_cut_after);
        let start = start.or_else(|| (0..place.start.saturating_sub(LEAST_CONTEXT)).rfind(|&at| is_landmark(&all, at)));
        let end = end.or_else(|| (place.end + LEAST_CONTEXT..all.len()).find(|&at| is_landmark(&all, at)));
        let (start, end) = (start.unwrap_or(0), end.unwrap_or(all.len()));
        Note {
            lens: [place.start - start, place.len(), end - place.end],
            checksums: [start..place.end, place.start..end, lead(place.start)]
                .map(|it| crc32fast::hash(&all.as_bytes()[it])),
            cause: Cause::Cut,
            at: 0,
            ids: Vec::new(),
            is_first: false,
            seal: Seal { passage: Default::default(), context: Default::default(), ..seal },
        }
    }

    /// Of a `fence` that has ended. It knows its place by the pegs, and has their checksum in place of the text's.
    pub fn of_a_fence(fence: Seal) -> Note {
        let checksums = [crc32fast::hash(line::write(&fence).as_bytes()); 3];
        Note { lens: [0; 3], checksums, cause: Cause::Cut, at: 0, seal: fence, ids: Vec::new(), is_first: false }
    }

    pub fn of_the_first_cut(self, is_first: bool) -> Note {
        Note { is_first, ..self }
    }

    pub fn caused_by(self, cause: Cause) -> Note {
        Note { cause, ..self }
    }

    /// As this `edit` leaves it, whose author had `seen` that checkpoint.
    pub fn left_by(self, edit: Id, seen: Index) -> Note {
        Note { seal: Seal { edit, seen, ..self.seal }, ..self }.with_sides_up_to(MOST_BYTES_OF_SIDES)
    }

    /// For a conflict that still stands.
    pub fn shortened(self) -> Note {
        self.with_sides_up_to(LONGEST_SHORT_SIDES)
    }

    fn with_sides_up_to(self, bytes: usize) -> Note {
        if self.sides().iter().map(|side| side.text.len()).sum::<usize>() > bytes { self.without_sides() } else { self }
    }

    /// Whether the two know the same passage in the same place.
    pub fn is_like(&self, other: &Note) -> bool {
        (self.lens, self.checksums) == (other.lens, other.checksums)
    }

    /// Whether it says nothing that an `older` one like it does not.
    pub fn repeats(&self, older: &Note) -> bool {
        self.is_like(older) && self.cause == older.cause && (self.sides().is_empty() || self.sides() == older.sides())
    }

    /// Whether these `lines` of a companion begin with a note. Notes and seals are never added in one change.
    pub fn begins(lines: &str) -> bool {
        lines.starts_with(SIGN)
    }

    pub fn dated(self, now: Wall) -> Note {
        Note { at: now.unix_seconds, ..self }
    }

    pub fn sides(&self) -> &[Side] {
        self.seal.disputed_sides().unwrap_or_default()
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
        Some(Note {
            lens,
            checksums: [head, tail, lead],
            cause,
            at,
            seal: line::read(seal)?,
            ids: Vec::new(),
            is_first: false,
        })
    }
}

pub fn lead(start: usize) -> Range<usize> {
    start.saturating_sub(LEAD)..start
}

/// `range`, with the rest of its first sentence and of its last, and the edges of those. None if the text runs on.
pub fn sentences_around(text: Text, range: &Range<usize>) -> Option<Range<usize>> {
    let before = text.slice(range.start.saturating_sub(REACH)..range.start);
    let start = (1..before.len()).rfind(|&at| is_edge(&before, at)).or((range.start < REACH).then_some(0))?;
    let after = text.slice(range.end..range.end + REACH);
    let is_last = text.len() < range.end + REACH;
    let end = (1..after.len()).find(|&at| is_edge(&after, at)).or(is_last.then_some(after.len()))?;
    let all = range.start - before[start..].chars().count()..range.end + after[..end].chars().count();
    let has_no_edge = || all == (0..text.len()) && all.len() > LONGEST_BARE_TEXT && range.len() < LONGEST_BARE_TEXT;
    (!has_no_edge()).then_some(all)
}

/// Whether a line or a sentence begins or ends at this byte.
pub fn is_edge(text: &str, at: usize) -> bool {
    matches!(
        text.as_bytes().split_at(at),
        ([] | [.., b'\n'] | [.., b'.' | b'!' | b'?', b' '], _)
            | (_, [] | [b'\n' | b'\r', ..])
            | ([.., b'.' | b'!' | b'?'], [b' ', ..])
            // The stops of Chinese and Japanese: 。！？
            | ([.., 0xe3, 0x80, 0x82] | [.., 0xef, 0xbc, 0x81 | 0x9f], _)
    )
}

/// About one place in 32 is, by the bytes before it alone. Those stand in for edges where text runs on. Stored notes depend on them.
pub fn is_landmark(text: &str, at: usize) -> bool {
    let hash = |bytes: &[u8; 4]| u32::from_le_bytes(*bytes).wrapping_mul(0x9e37_79b9);
    text.is_char_boundary(at) && text.as_bytes()[..at].last_chunk().is_some_and(|it| hash(it) >> 27 == 0)
}
