//! One run of edits at one cursor.

use super::text::Pen;
use super::{Load, Run};
use crate::chance::generator;
use driftline_text::Splice;
use rand::Rng;
use rand::rngs::SmallRng;
use std::time::Duration;

pub const KEYSTROKE_GAP: Duration = Duration::from_millis(200);

/// In the order of [`Mix::weights`](crate::scenario::Mix::weights).
const KINDS: [Kind; 5] = [Kind::Type, Kind::Backspace, Kind::Range, Kind::Paste, Kind::Append];

#[derive(Clone, Copy)]
enum Kind {
    Type,
    Backspace,
    Range,
    Paste,
    Append,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Keystroke {
    Patch(Splice),
    Append(String),
}

/// Knows the text only by its length. It allows for its own keystrokes at once, and must be told of all other changes.
#[derive(Clone, Debug)]
pub struct Typist {
    doc: usize,
    left: usize,
    cursor: usize,
    length: usize,
    /// Draws kinds and lengths, and nothing that depends on the text, so the plan can know them in advance.
    intentions: SmallRng,
    places: SmallRng,
    pen: Pen,
}

impl Typist {
    /// `length` is that of the author's text, in code points.
    pub fn new(load: &Load, run: &Run, length: usize) -> Typist {
        let mut places = generator(run.seed, "p", 0);
        let cursor = places.random_range(0..=length);
        let pen = load.language.pen(generator(run.seed, "t", 0), run.unique_offset);
        Typist { doc: run.doc, left: run.edits, cursor, length, intentions: generator(run.seed, "i", 0), places, pen }
    }

    /// The most that a run can insert, whatever the text does.
    pub(super) fn most_characters(load: &Load, run: &Run) -> usize {
        let mut typist = Typist::new(load, run, 0);
        let most = |_| match typist.intention(load) {
            (Kind::Paste | Kind::Append, span) => span,
            _ => 1,
        };
        (0..run.edits).map(most).sum()
    }

    pub fn edits_left(&self) -> usize {
        self.left
    }

    pub fn is_done(&self) -> bool {
        self.left == 0
    }

    /// Moves the cursor with a change that someone else made.
    pub fn follow(&mut self, splice: &Splice) {
        let inserted = splice.inserted.chars().count();
        if self.cursor > splice.position {
            self.cursor = self.cursor.saturating_sub(splice.deleted).max(splice.position) + inserted;
        }
        self.length = (self.length + inserted).saturating_sub(splice.deleted);
        self.cursor = self.cursor.min(self.length);
    }

    /// The next edit, or none when the run is over.
    pub fn next(&mut self, load: &Load) -> Option<Keystroke> {
        self.left = self.left.checked_sub(1)?;
        let (kind, span) = self.intention(load);
        let too_long = self.length as f64 > load.traffic.grow * load.initial_sizes[self.doc] as f64;
        let (deleted, characters) = match if too_long { Kind::Range } else { kind } {
            Kind::Type => (0, 1),
            Kind::Paste => (0, span),
            Kind::Backspace => {
                let deleted = self.cursor.min(1);
                self.cursor -= deleted;
                (deleted, 0)
            }
            Kind::Range => {
                self.cursor = self.places.random_range(0..=self.length);
                (span.min(self.length - self.cursor), 0)
            }
            Kind::Append => {
                self.length += span;
                return Some(Keystroke::Append(self.pen.write(&load.language, span)));
            }
        };
        let characters = if deleted == 0 { characters.max(1) } else { 0 };
        let inserted = self.pen.write(&load.language, characters).into();
        let splice = Splice { position: self.cursor, deleted, inserted };
        self.cursor += characters;
        self.length = self.length + characters - deleted;
        Some(Keystroke::Patch(splice))
    }

    /// Like [`Typist::next`], but the text stays as it is until a patch comes back to [`Typist::follow_own`], or an
    /// append to [`Typist::follow`].
    pub fn propose(&mut self, load: &Load) -> Option<Keystroke> {
        let before = (self.cursor, self.length);
        let keystroke = self.next(load);
        (self.cursor, self.length) = before;
        keystroke
    }

    pub fn follow_own(&mut self, splice: &Splice) {
        self.follow(splice);
        self.cursor = splice.position + splice.inserted.chars().count();
    }

    fn intention(&mut self, load: &Load) -> (Kind, usize) {
        (KINDS[load.kinds.draw(&mut self.intentions)], self.intentions.random_range(1..=load.traffic.span))
    }
}
