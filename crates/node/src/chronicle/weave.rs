//! Two texts of one document in one list of pieces, made by undoing steps from the present text.
//!
//! Each piece knows the step that typed it and the step that deleted it, so nothing is guessed by comparing words. A piece
//! that neither text has is dropped as soon as that is known, so the list stays as small as the two texts.

use super::past::VersionId;
use super::record::{Moment, Step, Writer};
use super::timeline::on_the_clock;
use super::typists::Typist;
use driftline_protocol::identity::PeerId;

/// Longer texts are cut up, so that splitting a piece is cheap.
const PIECE_BYTES: usize = 1024;
/// Pieces are kept in groups of about this many, so that finding a position is.
const GROUP: usize = 64;

/// A point in a document's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Point {
    /// The present text.
    Now,
    /// One that was listed.
    At(VersionId),
    /// What it was then, or the oldest that is kept.
    AsOf(VersionId),
    /// Without all that reached this peer from this time on, in milliseconds since 1970.
    Before(u64),
}

impl Point {
    fn has(self, deed: Deed) -> bool {
        self.has_all_up_to(deed.version.0)
    }

    pub(super) fn has_all_up_to(self, serial: u64) -> bool {
        match self {
            Point::Now => true,
            Point::At(id) | Point::AsOf(id) => serial <= id.0,
            Point::Before(time) => serial < time,
        }
    }
}

/// Who typed or deleted something, and when.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deed {
    /// None if nothing says.
    pub author: Option<PeerId>,
    /// Who did it through that peer, if [`Past::typists`](super::Past::typists) says.
    pub typist: Option<Typist>,
    /// When it reached this peer, in milliseconds since 1970.
    pub at_ms: u64,
    /// The first text that shows it.
    pub version: VersionId,
}

impl Deed {
    pub(super) fn of(moment: Moment, author: Option<PeerId>) -> Deed {
        Deed { author, typist: None, at_ms: on_the_clock(moment.at_ms()), version: VersionId(moment.serial) }
    }
}

/// Which of two texts has a passage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Both.
    Same,
    /// Only the new one.
    Added(Deed),
    /// Only the old one.
    Deleted(Deed),
}

impl Kind {
    /// None if both have it.
    pub fn deed(self) -> Option<Deed> {
        if let Kind::Added(deed) | Kind::Deleted(deed) = self { Some(deed) } else { None }
    }
}

struct Piece {
    text: String,
    /// How many characters it has in the text that has been reached: none once its typing is undone.
    len: usize,
    typed: Option<Deed>,
    deleted: Option<Deed>,
}

impl Piece {
    fn is_in(&self, point: Point) -> bool {
        self.typed.is_none_or(|deed| point.has(deed)) && !self.deleted.is_some_and(|deed| point.has(deed))
    }
}

#[derive(Default)]
struct Group {
    pieces: Vec<Piece>,
    len: usize,
}

pub struct Weave {
    groups: Vec<Group>,
    /// The old one, and the new.
    points: [Point; 2],
}

impl Weave {
    pub fn new(present: &str, points: [Point; 2]) -> Weave {
        let mut weave = Weave { groups: vec![Group::default()], points };
        weave.insert(0, present, None);
        weave
    }

    /// None if the step does not fit.
    pub fn undo(&mut self, Step { position, deleted, inserted, .. }: &Step, deed: Deed) -> Option<()> {
        self.take_out(*position, inserted.chars().count(), deed)?;
        if deleted.is_empty() { Some(()) } else { self.insert(*position, deleted, Some(deed)) }
    }

    /// Undoes unknown steps, which began with `text`.
    pub fn go_back_to(&mut self, text: &str, deed: Deed) -> Option<()> {
        let pieces = self.groups.iter().flat_map(|group| &group.pieces).filter(|piece| piece.len > 0);
        let later = String::from_iter(pieces.map(|piece| piece.text.as_str()));
        let (head, tail) = common_ends(text, &later, Unit::Lines);
        let [deleted, inserted] = [text, &later].map(|it| it[head..it.len() - tail].into());
        self.undo(&Step { writer: Writer::Unknown, position: text[..head].chars().count(), deleted, inserted }, deed)
    }

    /// From left to right.
    pub fn into_parts(self) -> impl Iterator<Item = (Kind, String)> {
        self.groups.into_iter().flat_map(|group| group.pieces).filter_map(move |piece| {
            // If the new text is the earlier one, what was typed between them is what it lacks.
            let cause = |point: Point| piece.typed.filter(|&deed| !point.has(deed)).or(piece.deleted);
            let kind = match self.points.map(|point| piece.is_in(point)) {
                [true, true] => Kind::Same,
                [false, true] => Kind::Added(cause(self.points[0])?),
                [true, false] => Kind::Deleted(cause(self.points[1])?),
                [false, false] => return None,
            };
            Some((kind, piece.text))
        })
    }

    /// The group and the piece at which `position` begins, as far left as can be.
    fn split(&mut self, mut position: usize) -> Option<(usize, usize)> {
        let number = self.groups.iter().position(|group| {
            let is_here = position <= group.len;
            position -= if is_here { 0 } else { group.len };
            is_here
        })?;
        let (pieces, mut at) = (&mut self.groups[number].pieces, 0);
        while position > 0 {
            let piece = &mut pieces[at];
            if position < piece.len {
                let byte = piece.text.char_indices().nth(position)?.0;
                let rest = Piece { text: piece.text.split_off(byte), len: piece.len - position, ..*piece };
                piece.len = position;
                pieces.insert(at + 1, rest);
            }
            (position, at) = (position - pieces[at].len, at + 1);
        }
        Some((number, at))
    }

    fn insert(&mut self, position: usize, mut text: &str, deleted: Option<Deed>) -> Option<()> {
        let ((number, at), mut pieces) = (self.split(position)?, Vec::new());
        while !text.is_empty() {
            let (front, rest) = text.split_at(text.floor_char_boundary(PIECE_BYTES));
            pieces.push(Piece { text: front.into(), len: front.chars().count(), typed: None, deleted });
            text = rest;
        }
        self.groups[number].len += pieces.iter().map(|piece| piece.len).sum::<usize>();
        self.groups[number].pieces.splice(at..at, pieces);
        self.balance(number);
        Some(())
    }

    fn take_out(&mut self, position: usize, mut len: usize, deed: Deed) -> Option<()> {
        if len == 0 {
            return Some(());
        }
        self.split(position + len)?;
        let (first, mut at) = self.split(position)?;
        let (mut number, points) = (first, self.points);
        while len > 0 {
            let group = &mut self.groups[number];
            for piece in group.pieces[at..].iter_mut().filter(|piece| piece.len > 0) {
                if len > 0 {
                    (len, group.len) = (len - piece.len, group.len - piece.len);
                    (piece.len, piece.typed) = (0, Some(deed));
                }
            }
            group.pieces.retain(|piece| piece.len > 0 || points.iter().any(|&point| piece.is_in(point)));
            (number, at) = (number + 1, 0);
        }
        (first..number).rev().for_each(|number| self.balance(number));
        Some(())
    }

    fn balance(&mut self, number: usize) {
        let count = self.groups[number].pieces.len();
        if count > 2 * GROUP || count == 0 && self.groups.len() > 1 {
            let mut pieces = std::mem::take(&mut self.groups[number].pieces).into_iter();
            let groups = (0..count.div_ceil(GROUP)).map(|_| {
                let pieces = Vec::from_iter(pieces.by_ref().take(GROUP));
                Group { len: pieces.iter().map(|piece| piece.len).sum(), pieces }
            });
            self.groups.splice(number..=number, Vec::from_iter(groups));
        }
    }
}

/// In what [`common_ends`] counts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Unit {
    Words,
    Lines,
}

/// How many bytes two texts have in common at the start, and then at the end.
pub fn common_ends(old: &str, new: &str, unit: Unit) -> (usize, usize) {
    if old == new {
        return (old.len(), 0);
    }
    let ends_one = |byte: &u8| if unit == Unit::Words { byte.is_ascii_whitespace() } else { *byte == b'\n' };
    let same = old.bytes().zip(new.bytes()).take_while(|(a, b)| a == b).count();
    let head = old.as_bytes()[..same].iter().rposition(ends_one).map_or(0, |end| end + 1);
    let (old, new) = (&old.as_bytes()[head..], &new.as_bytes()[head..]);
    let same = old.iter().rev().zip(new.iter().rev()).take_while(|(a, b)| a == b).count();
    let begins_one = |tail: &usize| {
        let follows_an_end = |text: &[u8]| text[..text.len() - tail].last().is_none_or(ends_one);
        unit == Unit::Words && ends_one(&old[old.len() - tail]) || follows_an_end(old) && follows_an_end(new)
    };
    (head, (1..=same).rev().find(begins_one).unwrap_or(0))
}
