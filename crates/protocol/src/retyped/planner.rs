//! Where the text of a surviving copy goes in the document as it is now.
//!
//! Each passage follows the nearest character that stood before it in that copy, and stands here. Markers are not asked, so
//! cleanup changes nothing.

use driftline_text::{Document, Span, Version};
use std::ops::Range;

/// What becomes of a stretch of the surviving copy.
pub enum Part {
    /// It is to be typed, and has this text.
    Due(String),
    /// Another peer is to type it, and may have done so without a note yet.
    Anothers,
    /// It is not to be typed, and may stand here under these ids.
    Known,
}

/// Text to type at one place.
#[derive(Default)]
pub struct Passage {
    pub position: usize,
    /// Where its right neighbour stands. What lies between is not in the surviving copy.
    pub limit: usize,
    /// The character that it followed does not stand here.
    pub is_moved: bool,
    pub old_ids: Vec<Span>,
    pub text: String,
}

/// `ids` in order, each part with whether it is among the `known`.
pub fn split(ids: Span, known: &Version) -> Vec<(Span, bool)> {
    let all = Version::from_iter([ids]);
    let new = all.without(known);
    let mut parts =
        Vec::from_iter(all.without(&new).spans().map(|it| (it, true)).chain(new.spans().map(|it| (it, false))));
    parts.sort_unstable_by_key(|(part, _)| part.start);
    parts
}

/// Takes the surviving copy from left to right, and gives its passages in the order of their positions in `now`.
pub fn passages(now: &Document, copy: impl IntoIterator<Item = (Span, Part)>) -> Vec<Passage> {
    let (mut passages, mut next, mut follows_anothers) = (Vec::new(), Passage::default(), false);
    let mut close = |passage: Passage, follows_anothers: bool, limit: usize| {
        let Range { start, end: limit } = passage.position..limit.max(passage.position);
        let position = if follows_anothers { limit } else { start };
        passages.extend((!passage.text.is_empty()).then_some(Passage { position, limit, ..passage }));
    };
    for (ids, part) in copy {
        match part {
            Part::Due(text) => {
                next.text += &text;
                next.old_ids.push(ids);
            }
            Part::Anothers => follows_anothers |= next.text.is_empty(),
            Part::Known => {
                let stretches = now.stretches_of(ids);
                if let Some((first, last)) = stretches.first().zip(stretches.last()) {
                    let passage = std::mem::replace(&mut next, Passage { position: last.end, ..Passage::default() });
                    close(passage, std::mem::take(&mut follows_anothers), first.start);
                }
                if next.text.is_empty() {
                    next.is_moved = now.stretches_of(ids.start.plus(ids.len - 1).into()).is_empty();
                }
            }
        }
    }
    close(next, follows_anothers, now.len());
    passages.sort_by_key(|passage| passage.position);
    passages
}
