//! A line that one author has moved, and another has deleted. Two equal deletes break no seal, and the line is back.

use super::changed::Stretch;
use super::disputes::dispute;
use super::kept::UNCUT;
use super::passage::{Origin, Run};
use super::seal::{Demand, Seal};
use super::text::{Text, covers};
use crate::api::Side;
use crate::identity::PeerId;
use std::collections::BTreeMap;
use std::ops::Range;

/// A shorter line has no room for its checksum.
const SHORTEST_MOVED: usize = 2;
const LONGEST_MOVED: usize = 5000;
/// A checksum is written in so many digits, which are eight bytes either way. Wordings that earlier builds kept have the first kind.
const CHECKSUM_DIGITS: usize = 8;
const WIDE_DIGITS_BELOW: usize = 12;
const FIRST_WIDE_DIGIT: u32 = 0x10000;

/// Where each line of a text stands, with its line end, by its checksum. None if it stands more than once.
pub struct Lines(BTreeMap<String, Option<Range<usize>>>);

impl Lines {
    pub fn of(text: Text) -> Lines {
        let mut lines = BTreeMap::new();
        for (checksum, place) in checksums(text, 0..text.len()) {
            lines.entry(checksum).and_modify(|it| *it = None).or_insert(Some(place));
        }
        Lines(lines)
    }
}

/// Of those of these `lines` that are long enough, each with its place.
fn checksums(text: Text, lines: Range<usize>) -> Vec<(String, Range<usize>)> {
    let (mut all, mut at) = (Vec::new(), lines.start);
    for line in text.slice(lines).split_inclusive('\n') {
        let place = at..at + line.chars().count();
        at = place.end;
        if line.trim().chars().count() >= SHORTEST_MOVED && line.contains(char::is_alphanumeric) {
            all.push((checksum(line.trim()), place));
        }
    }
    all
}

/// It has no more characters than the `line`.
fn checksum(line: &str) -> String {
    let sum = crc32fast::hash(line.as_bytes());
    match line.chars().count() < WIDE_DIGITS_BELOW {
        true => {
            [sum >> 16, sum & 0xffff].into_iter().filter_map(|half| char::from_u32(FIRST_WIDE_DIGIT + half)).collect()
        }
        false => format!("{sum:0CHECKSUM_DIGITS$x}"),
    }
}

/// The runs of the lines that a swap replaces. If it only deletes them, each line's checksum stands in for the text of its first
/// characters. So the line is known if it has been moved, and no deleted text is kept.
pub fn old_lines(text: Text, Stretch { old, new }: &Stretch) -> Vec<Run> {
    let bare = |range| text.ids(range).into_iter().map(|ids| Run { ids, origin: Origin::Found, text: None });
    let (mut runs, mut at) = (Vec::new(), old.start);
    let is_noted = new.is_empty() && old.len() <= LONGEST_MOVED;
    for (checksum, line) in if is_noted { checksums(text, old.clone()) } else { Vec::new() } {
        runs.extend(bare(at..line.start));
        at = line.start + checksum.chars().count();
        let mut digits = checksum.chars();
        runs.extend(
            bare(line.start..at)
                .map(|run| Run { text: Some(digits.by_ref().take(run.ids.len as usize).collect()), ..run }),
        );
    }
    runs.extend(bare(at..old.end));
    runs
}

/// The checksums of the lines that a `swap` has deleted, in a row.
pub fn deleted_by(swap: &Seal) -> Option<String> {
    let runs = swap.passage.runs.iter().take_while(|_| swap.demand == Demand::Swap);
    Some(String::from_iter(runs.filter_map(|run| run.text.as_deref()))).filter(|it| !it.is_empty())
}

/// A dispute and its place, for each stretch of the lines that a `swap` has `deleted` which stands elsewhere: either one of its
/// `rivals` has put it there, or this author has and one of them had deleted it too.
pub fn disputes(
    text: Text,
    lines: &Lines,
    (swap, deleted): (&Seal, &str),
    rivals: &[&(&Seal, Range<usize>)],
) -> Vec<(Seal, Range<usize>)> {
    let checksums = (0..deleted.len()).step_by(CHECKSUM_DIGITS).filter_map(|at| deleted.get(at..at + CHECKSUM_DIGITS));
    let mut places = Vec::from_iter(checksums.filter_map(|line| lines.0.get(line)?.clone()));
    places.dedup_by(|next, last| (last.end == next.start).then(|| last.end = next.end).is_some());
    let has_deleted_them = |(theirs, place): &&&(&Seal, Range<usize>)| {
        theirs.demand == Demand::Words
            && !theirs.bounds.has_cut_its_last_line
            && swap.passage.place(text).is_some_and(|it| covers(place, &it))
    };
    // A seal also covers their place if its author has only changed a line beside them.
    let is_just_that_delete = |theirs: &Seal| {
        let [ours, left] = [swap, theirs].map(|seal| seal.passage.left.as_ref().map(|run| run.ids));
        ours == left
            && theirs.passage.added().next().is_none()
            && swap.passage.right.iter().all(|run| text.has_all(run.ids))
    };
    let dispute = |place: Range<usize>| {
        let middle = place.start.midpoint(place.end);
        let id = text.ids(middle..middle + 1).pop()?.start;
        let has_added_it = |(theirs, _): &&(&Seal, _)| {
            theirs.demand.only_adds() && theirs.passage.added().any(|ids| (ids.start..ids.end()).contains(&id))
        };
        let (deleter, is_proved) = match id.stream == swap.edit.stream {
            true => rivals.iter().find(has_deleted_them).map(|(it, _)| (it.author(), is_just_that_delete(it)))?,
            false => rivals.iter().any(has_added_it).then(|| (swap.author(), true))?,
        };
        let sides = [
            Side { author: Some(PeerId::author_of(id.stream)), text: text.slice(place.clone()), is_partial: false },
            Side { author: Some(deleter), text: String::new(), is_partial: !is_proved },
        ];
        Some((dispute(text, place.clone(), sides.into(), id, UNCUT).brief(), place))
    };
    places.into_iter().filter_map(dispute).collect()
}
