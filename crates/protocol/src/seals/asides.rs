//! Lines that someone adds within a conflict after it has arisen. They are in no dispute, so every side keeps them.
//!
//! A reader cannot tell them from a rival's lines, but their author can. It says once that it had seen the conflict, in a *note*:
//! an answer with no wording, which lasts as long as the conflict does.

use super::kept::UNCUT;
use super::passage::Origin;
use super::seal::{Bounds, Demand, Seal};
use super::text::Text;
use super::wording::Wording;
use driftline_text::{Id, Span};
use std::ops::Range;

/// The note that `edit`, and all that follow it, had seen this `broken` seal.
pub fn note(broken: &Seal, edit: Id) -> Seal {
    let mut passage = broken.passage.clone();
    passage.runs.iter_mut().for_each(|run| run.origin = Origin::Found);
    let (demand, context, follows, bounds) =
        (Demand::Disputed(Vec::new()), Default::default(), Vec::new(), Bounds::default());
    Seal { demand, edit, seen: UNCUT, passage, context, is_answer: true, was_unique: false, follows, bounds }
}

pub fn is_a_note(seal: &Seal) -> bool {
    seal.is_answer && seal.only_marks()
}

/// Where such lines stand in the `extent` of a conflict that has these `seals`, from left to right.
pub fn find(text: Text, extent: &Range<usize>, seals: &[&Seal]) -> Vec<Range<usize>> {
    let notes = Vec::from_iter(seals.iter().filter(|seal| is_a_note(seal)).map(|seal| seal.edit));
    let (mut found, mut at) = (Vec::<Range<usize>>::new(), extent.start);
    for ids @ Span { start, len } in if notes.is_empty() { Vec::new() } else { text.ids(extent.clone()) } {
        let place = at..at + len as usize;
        at = place.end;
        if notes.iter().any(|&edit| edit.stream == start.stream && edit < ids.end()) {
            let start = found.pop_if(|last| last.end == place.start).unwrap_or(place).start;
            found.push(start..at);
        }
    }
    // A line that is typed before another has its note only with its last key.
    for lines in found.iter_mut().filter(|it| !text.is_whole_lines((*it).clone())) {
        let head = text.line_around(lines.start..lines.start).start..lines.start;
        let is_named = |ids: Span| {
            seals.iter().any(|seal| seal.passage.added().any(|it| it.start < ids.end() && ids.start < it.end()))
        };
        if text.authors(head.start..lines.start + 1).len() == 1 && !text.ids(head.clone()).into_iter().any(is_named) {
            lines.start = head.start;
        }
    }
    found.retain(|it| text.is_whole_lines(it.clone()) || it.end == extent.end && text.is_line_start(it.start));
    found
}

/// Puts the `asides` that it lacks into a whole `side`.
pub fn put_into(text: Text, asides: &[Range<usize>], mut side: Wording) -> Wording {
    let extent = side.replaces.clone();
    for aside in asides.iter().filter(|_| !side.is_partial) {
        let [head, lines, tail] =
            [extent.start..aside.start, aside.clone(), aside.end..extent.end].map(|it| text.slice(it));
        if side.text.matches(&lines).count() > head.matches(&lines).count() + tail.matches(&lines).count() {
            continue;
        }
        let at = if side.text.starts_with(&head) {
            head.len()
        } else if side.text.ends_with(&tail) {
            side.text.len() - tail.len()
        } else if let Some(end) = side.text.rfind('\n') {
            end + usize::from(text.is_line_start(aside.start))
        } else {
            return side.cut_short();
        };
        side.text.insert_str(at, &lines);
    }
    side
}
