//! A net change as steps along the document.
//!
//! Sender and receiver share the characters of `since` that *no stable edit has deleted*: neither can have purged
//! those, and both have them in the same order. So a place is a count of shared characters, and needs no id. Stable
//! markers are no landmarks, because either side may have purged them. New pieces nearly always stand left of those in
//! their gap; where they do not, the sender restates the whole gap.

use crate::outline::Outline;
use crate::pieces::{Piece, Pieces};
use crate::sequence::run::LOWEST;
use crate::{Error, Id, Version, utf8};
use smallvec::SmallVec;
use std::mem;

/// What both sides hold, and the part of it whose markers either may have purged.
#[derive(Clone, Copy)]
pub struct Common<'a> {
    pub since: &'a Version,
    pub stable: &'a Version,
}

impl Common<'_> {
    /// Whether the receiver has yet to hear of deletes whose markers the sender may have purged.
    pub fn is_passed_by(self) -> bool {
        !self.since.is_empty() && !self.since.includes(self.stable)
    }
}

#[derive(Clone)]
pub struct Step {
    /// How many shared characters to pass first.
    pub skip: u64,
    pub action: Action,
}

#[derive(Clone)]
pub enum Action {
    Add(Piece),
    /// The next shared characters have been deleted, or deleted again.
    Delete {
        len: u64,
        deletes: SmallVec<[Id; 1]>,
    },
    /// The pieces just added replace the receiver's markers in this gap. The character after it may be a barrier.
    Restate {
        barrier: bool,
    },
}

impl Action {
    pub fn deletes(&self) -> &[Id] {
        match self {
            Action::Add(Piece { deletes, .. }) | Action::Delete { deletes, .. } => deletes,
            Action::Restate { .. } => &[],
        }
    }
}

/// The live text, in two parts.
#[derive(Default)]
pub struct Texts {
    /// That of the pieces that are added.
    pub added: String,
    /// That of the shared characters. The receiver works it out for itself.
    pub kept: String,
}

#[derive(Clone, Copy, PartialEq)]
enum Origin {
    Shared,
    OldMarker,
    New,
}

/// The pieces of a document with their text, cut so that each has one origin.
fn by_origin<'a>(outline: &'a Outline, common: Common<'a>) -> impl Iterator<Item = (Piece, &'a str, Origin)> {
    let Common { since, stable } = common;
    let (mut pieces, mut text) = (outline.pieces.iter(), outline.text.as_str());
    let mut rest: Option<Piece> = None;
    std::iter::from_fn(move || {
        let mut whole = rest.take().or_else(|| pieces.next())?;
        let (piece, old) = whole.take_alike(since);
        rest = (whole.span.len > 0).then_some(whole);
        let origin = match old {
            false => Origin::New,
            true if piece.deletes.iter().any(|&delete| stable.contains(delete)) => Origin::OldMarker,
            true => Origin::Shared,
        };
        let text = utf8::take(&mut text, piece.live());
        Some((piece, text, origin))
    })
}

/// Hands `emit` the steps that lead from `since` to `new`, one at a time: there may be millions.
pub fn write(common: Common, new: &Outline, emit: impl FnMut(Step)) -> Texts {
    let mut writer = StepWriter { emit, skip: 0, last: None, held_back: Vec::new(), restating: false };
    let mut texts = Texts::default();
    for (piece, text, origin) in by_origin(new, common) {
        if origin == Origin::Shared { &mut texts.kept } else { &mut texts.added }.push_str(text);
        match origin {
            Origin::Shared => writer.shared(piece, common.since),
            Origin::OldMarker if !writer.restating && is_unchanged(&piece, common.since) => {
                writer.held_back.push(piece)
            }
            _ => {
                writer.restating |= origin == Origin::OldMarker || !writer.held_back.is_empty();
                for piece in mem::take(&mut writer.held_back).into_iter().chain([piece]) {
                    writer.push(Action::Add(piece));
                }
            }
        }
    }
    writer.end_gap(None);
    writer.last.into_iter().for_each(writer.emit);
    texts
}

fn is_unchanged(piece: &Piece, since: &Version) -> bool {
    piece.deletes.iter().all(|&delete| since.contains(delete))
}

struct StepWriter<F> {
    emit: F,
    skip: u64,
    /// It may still grow.
    last: Option<Step>,
    /// The old markers of this gap, which need no mention unless something new follows them.
    held_back: Vec<Piece>,
    restating: bool,
}

impl<F: FnMut(Step)> StepWriter<F> {
    fn shared(&mut self, piece: Piece, since: &Version) {
        self.end_gap(Some(&piece));
        match self.last.as_mut().map(|step| &mut step.action) {
            _ if is_unchanged(&piece, since) => self.skip += piece.span.len,
            Some(Action::Delete { len, deletes }) if self.skip == 0 && *deletes == piece.deletes => {
                *len += piece.span.len
            }
            _ => self.push(Action::Delete { len: piece.span.len, deletes: piece.deletes }),
        }
    }

    /// `next` is the shared piece after it, unless the document ends here.
    fn end_gap(&mut self, next: Option<&Piece>) {
        self.held_back.clear();
        if mem::take(&mut self.restating) {
            self.push(Action::Restate { barrier: next.is_some_and(|next| next.key == LOWEST) });
        }
    }

    fn push(&mut self, action: Action) {
        self.last.replace(Step { skip: mem::take(&mut self.skip), action }).into_iter().for_each(&mut self.emit);
    }
}

/// What playing the steps gives, before the added text is known.
#[derive(Default)]
pub struct Played {
    pub pieces: Pieces,
    pub kept: String,
    /// The length of each stretch of the live text, and whether it is kept or added.
    stretches: Vec<(u64, bool)>,
}

impl Played {
    pub fn text(&self, added: &str) -> String {
        let mut sources = [added, &self.kept];
        self.stretches.iter().map(|&(len, kept)| utf8::take(&mut sources[usize::from(kept)], len)).collect()
    }
}

/// Plays steps on the receiver's outline, leaving out whatever that has beyond `since`.
pub fn play(old: &Outline, common: Common, steps: impl Iterator<Item = Result<Step, Error>>) -> Result<Played, Error> {
    let mut player =
        Player { since: common.since, old: by_origin(old, common), rest: None, restated: None, new: Played::default() };
    for step in steps {
        let Step { skip, action } = step?;
        player.pass(skip, &[])?;
        match action {
            Action::Add(piece) => {
                player.new.stretches.extend(piece.is_live().then_some((piece.span.len, false)));
                player.new.pieces.push(piece);
            }
            Action::Delete { len, deletes } => player.pass(len, &deletes)?,
            Action::Restate { barrier } => player.restated = Some(barrier),
        }
    }
    while player.pass_some(u64::MAX, &[])? > 0 {}
    Ok(player.new)
}

struct Player<'a, I> {
    since: &'a Version,
    old: I,
    /// What is left of a shared piece.
    rest: Option<(Piece, &'a str, Origin)>,
    restated: Option<bool>,
    new: Played,
}

impl<'a, I: Iterator<Item = (Piece, &'a str, Origin)>> Player<'a, I> {
    fn pass(&mut self, mut len: u64, deletes: &[Id]) -> Result<(), Error> {
        while len > 0 {
            len -= Some(self.pass_some(len, deletes)?).filter(|&passed| passed > 0).ok_or(Error::Mismatch)?;
        }
        Ok(())
    }

    /// Passes the rest of this gap, and then up to `len` shared characters. Returns how many.
    fn pass_some(&mut self, len: u64, deletes: &[Id]) -> Result<u64, Error> {
        let Played { pieces, kept, stretches } = &mut self.new;
        while let Some((mut rest, mut text, origin)) = self.rest.take().or_else(|| self.old.next()) {
            if origin == Origin::OldMarker && self.restated.is_none() {
                pieces.push(rest);
            } else if origin == Origin::Shared {
                let mut piece = rest.take(len.min(rest.span.len));
                let (passed, part) = (piece.span.len, utf8::take(&mut text, piece.live()));
                if !deletes.is_empty() {
                    piece.deletes = deletes.into();
                } else if piece.is_live() {
                    kept.push_str(part);
                    stretches.push((passed, true));
                } else {
                    piece.deletes.retain(|delete| self.since.contains(*delete));
                    // The sender holds every delete that the receiver does.
                    (!piece.is_live()).then_some(()).ok_or(Error::Mismatch)?;
                }
                if self.restated.take() == Some(true) {
                    pieces.push_as_barrier(piece)
                } else {
                    pieces.push(piece)
                }
                self.rest = (rest.span.len > 0).then_some((rest, text, origin));
                return Ok(passed);
            }
        }
        Ok(0)
    }
}
