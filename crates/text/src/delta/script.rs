//! A net change as steps along the document.
//!
//! Sender and receiver share the characters that were *live at `since`*: neither can have purged those, and both have
//! them in the same order. So a place is a count of shared characters, and needs no id. The markers that `since`
//! already had are no landmarks, because either side may have purged them. New pieces nearly always stand left of
//! those in their gap; where they do not, the sender restates the whole gap.

use crate::outline::{Outline, Piece};
use crate::sequence::run::LOWEST;
use crate::{Error, Id, Version, utf8};
use smallvec::SmallVec;

#[derive(Clone)]
pub struct Step {
    /// How many shared characters to pass first.
    pub skip: u64,
    pub action: Action,
}

#[derive(Clone)]
pub enum Action {
    Add(Piece),
    /// The next shared characters have been deleted.
    Delete {
        len: u64,
        deletes: SmallVec<[Id; 1]>,
    },
    /// The pieces that follow replace the receiver's markers in this gap. The character after it may be a barrier.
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

#[derive(Default)]
pub struct Script {
    pub steps: Vec<Step>,
    /// The text of the live pieces that are added.
    pub added: String,
    /// The text of the shared characters that are still live. The receiver works it out for itself.
    pub kept: String,
}

#[derive(Clone, Copy, PartialEq)]
enum Age {
    Shared,
    OldMarker,
    New,
}

/// The pieces of a document with their text, cut so that each has one age.
fn by_age<'a>(outline: &'a Outline, since: &'a Version) -> impl Iterator<Item = (Piece, &'a str, Age)> {
    let (mut pieces, mut text) = (outline.pieces.iter(), outline.text.as_str());
    let mut rest: Option<Piece> = None;
    std::iter::from_fn(move || {
        let mut whole = rest.take().or_else(|| pieces.next().cloned())?;
        let (piece, old) = whole.take_alike(since);
        rest = (whole.span.len > 0).then_some(whole);
        let age = match old {
            false => Age::New,
            true if piece.deletes.iter().any(|&delete| since.contains(delete)) => Age::OldMarker,
            true => Age::Shared,
        };
        let text = utf8::take(&mut text, piece.live());
        Some((piece, text, age))
    })
}

impl Script {
    pub fn between(since: &Version, new: &Outline) -> Script {
        let (mut script, mut skip, mut gap) = (Script::default(), 0, Vec::new());
        for (piece, text, age) in by_age(new, since) {
            if age != Age::Shared {
                script.added.push_str(text);
                gap.push((piece, age));
                continue;
            }
            script.kept.push_str(text);
            script.add_gap(&mut gap, &mut skip, since, piece.key == LOWEST);
            match script.steps.last_mut().map(|step| &mut step.action) {
                _ if piece.is_live() => skip += piece.span.len,
                Some(Action::Delete { len, deletes }) if skip == 0 && *deletes == piece.deletes => {
                    *len += piece.span.len
                }
                _ => script.push(&mut skip, Action::Delete { len: piece.span.len, deletes: piece.deletes }),
            }
        }
        script.add_gap(&mut gap, &mut skip, since, false);
        script
    }

    fn add_gap(&mut self, gap: &mut Vec<(Piece, Age)>, skip: &mut u64, since: &Version, barrier: bool) {
        let unchanged = |(piece, age): &(Piece, Age)| {
            *age == Age::OldMarker && piece.deletes.iter().all(|&delete| since.contains(delete))
        };
        let new = gap.iter().take_while(|(_, age)| *age == Age::New).count();
        if gap[new..].iter().all(unchanged) {
            gap.truncate(new);
        } else {
            self.push(skip, Action::Restate { barrier });
        }
        gap.drain(..).for_each(|(piece, _)| self.push(skip, Action::Add(piece)));
    }

    fn push(&mut self, skip: &mut u64, action: Action) {
        self.steps.push(Step { skip: std::mem::take(skip), action });
    }
}

/// Plays steps on the receiver's outline, leaving out whatever that has beyond `since`.
///
/// The result's text has only the shared characters. The flags say which of its live characters those are.
pub fn play(old: &Outline, since: &Version, steps: &[Step]) -> Result<(Outline, Vec<(u64, bool)>), Error> {
    let mut player =
        Player { old: by_age(old, since), rest: None, restated: None, new: Outline::default(), live: vec![] };
    for Step { skip, action } in steps {
        player.pass(*skip, &[])?;
        match action {
            Action::Add(piece) => {
                player.live.push((piece.live(), false));
                player.new.push(piece.clone());
            }
            Action::Delete { len, deletes } => player.pass(*len, deletes)?,
            Action::Restate { barrier } => player.restated = Some(*barrier),
        }
    }
    while player.pass_some(u64::MAX, &[])? > 0 {}
    Ok((player.new, player.live))
}

struct Player<'a, I> {
    old: I,
    /// What is left of a shared piece.
    rest: Option<(Piece, &'a str, Age)>,
    restated: Option<bool>,
    new: Outline,
    live: Vec<(u64, bool)>,
}

impl<'a, I: Iterator<Item = (Piece, &'a str, Age)>> Player<'a, I> {
    fn pass(&mut self, mut len: u64, deletes: &[Id]) -> Result<(), Error> {
        while len > 0 {
            len -= Some(self.pass_some(len, deletes)?).filter(|&passed| passed > 0).ok_or(Error::Mismatch)?;
        }
        Ok(())
    }

    /// Passes the rest of this gap, and then up to `len` shared characters. Returns how many.
    fn pass_some(&mut self, len: u64, deletes: &[Id]) -> Result<u64, Error> {
        while let Some((mut rest, mut text, age)) = self.rest.take().or_else(|| self.old.next()) {
            if age == Age::OldMarker && self.restated.is_none() {
                self.new.push(rest);
            } else if age == Age::Shared {
                let mut piece = rest.take(len.min(rest.span.len));
                let (passed, part) = (piece.span.len, utf8::take(&mut text, piece.live()));
                if deletes.is_empty() {
                    // The sender holds every delete that the receiver does.
                    self.new.text.push_str(piece.is_live().then_some(part).ok_or(Error::Mismatch)?);
                    self.live.push((passed, true));
                }
                piece.deletes = deletes.into();
                if self.restated.take() == Some(true) {
                    self.new.push_as_barrier(piece)
                } else {
                    self.new.push(piece)
                }
                self.rest = (rest.span.len > 0).then_some((rest, text, age));
                return Ok(passed);
            }
        }
        Ok(0)
    }
}
