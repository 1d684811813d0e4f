//! A *fence* marks a stretch of any length as one conflict, in one short line.
//!
//! It names a few *pegs* outside the stretch, at growing distances, and nothing inside. It reaches from the nearest live peg on
//! the left to the nearest on the right, or to the text's end. So a delete can only widen it, whoever makes that, and an edit
//! inside owes it nothing. For the same reason it has no sides: nobody says what has been done there since.
//!
//! A fence that has ended stays as a note, since the edits inside left none by which a restore could find its conflicts.

use super::changed::{Changed, Stretch};
use super::kept::UNCUT;
use super::notes::Note;
use super::passage::{Origin, Passage, Run};
use super::seal::{Bounds, Demand, Seal};
use super::text::{Stretches, Text, covers, hull, widened};
use driftline_text::Id;
use std::ops::Range;

const PEG_DISTANCES: [usize; 6] = [1, 8, 64, 256, 1024, 8192];
/// A restore keeps what two versions have in common, so it may put a passage back this far from where that was.
pub const SLACK: usize = 80;
/// For each seal that makes a crowd, a mark may name so many runs.
const RUNS_FOR_A_SEAL: usize = 16;

/// A peer that has this `edit` and lacks a peg takes that for deleted, and marks more until it has come.
pub fn around(text: Text, Range { start, end }: Range<usize>, edit: Id) -> Seal {
    let peg = |at: usize| text.ids(at..at + 1).pop().map(|ids| Run { ids, origin: Origin::Found, text: None });
    let left = PEG_DISTANCES.iter().rev().filter_map(|&it| peg(start.checked_sub(it)?));
    let right = PEG_DISTANCES.iter().filter(|&&it| end + it <= text.len()).filter_map(|&it| peg(end + it - 1));
    Seal {
        demand: Demand::Disputed(Vec::new()),
        edit,
        seen: UNCUT,
        passage: Passage::default(),
        context: [left.collect(), right.collect()],
        is_answer: false,
        was_unique: false,
        follows: Vec::new(),
        bounds: Bounds { has_pegs: true, ..Bounds::default() },
    }
}

/// Where these `seals` have fences.
pub fn standing(text: Text, seals: &[&Seal]) -> Stretches {
    seals.iter().filter(|it| it.is_fence()).filter_map(|it| it.disputed(text)).collect()
}

/// Whether a mark that names each run of `range` would be too long.
pub fn is_scattered(text: Text, range: &Range<usize>) -> bool {
    let most = RUNS_FOR_A_SEAL * text.crowd();
    range.len() > most && text.ids(range.clone()).len() > most
}

/// The fences for what an `edit` that goes back has brought where others have `ended`, unless that is `marked`.
pub fn put_back<'a>(
    text: Text,
    changed: &Changed,
    ended: impl Iterator<Item = &'a Note>,
    marked: &Stretches,
    edit: Id,
) -> Vec<Seal> {
    let brought = |note: &Note| {
        let reach = widened(&note.seal.between_pegs(text), SLACK);
        let later = &changed.0[changed.0.partition_point(|it| it.new.end < reach.start)..];
        let is_bare = |it: &&Stretch| !marked.touching(&it.new).iter().any(|mark| covers(mark, &it.new));
        let bare = later.iter().take_while(|it| it.new.start <= reach.end).filter(is_bare);
        hull(bare.map(|it| it.new.clone())).map(|it| text.words_around(it))
    };
    let places = Stretches::from_iter(ended.filter_map(brought)).0.into_iter();
    places.filter(|it| !text.is_blank(it)).map(|it| around(text, it, edit)).collect()
}
