//! A line that one author has moved, and another has deleted. Two equal deletes break no seal, and the line is back.

use super::disputes::dispute;
use super::kept::UNCUT;
use super::seal::{Demand, Seal};
use super::sections::telling_lines;
use super::text::{Text, covers};
use crate::api::Side;
use crate::identity::PeerId;
use std::collections::BTreeMap;
use std::ops::Range;

/// In bytes. A shorter line may well be added by chance.
const SHORTEST_MOVED: usize = 12;

/// Where each line of a text stands, with its line end. None if it stands more than once.
pub struct Lines(BTreeMap<String, Option<Range<usize>>>);

impl Lines {
    pub fn of(text: Text) -> Lines {
        let (mut lines, mut at) = (BTreeMap::new(), 0);
        for line in text.slice(0..text.len()).split_inclusive('\n') {
            let place = at..at + line.chars().count();
            at = place.end;
            if line.trim().len() >= SHORTEST_MOVED {
                lines.entry(line.trim().into()).and_modify(|it| *it = None).or_insert(Some(place));
            }
        }
        Lines(lines)
    }
}

/// The lines that a `swap` has deleted, if it has put none in their place.
pub fn deleted_by(swap: &Seal) -> Option<String> {
    let runs = Some(&swap.passage.runs).filter(|_| swap.demand == Demand::Swap)?;
    runs.iter().map(|run| run.text.as_deref().filter(|_| !run.is_added())).collect()
}

/// A dispute and its place, for each stretch of the lines that a `swap` has `deleted` which stands elsewhere: either one of its
/// `rivals` has put it there, or this author has and one of them had deleted it too.
pub fn disputes(
    text: Text,
    lines: &Lines,
    (swap, deleted): (&Seal, &str),
    rivals: &[&(&Seal, Range<usize>)],
) -> Vec<(Seal, Range<usize>)> {
    let mut places = Vec::from_iter(telling_lines(deleted).filter_map(|line| lines.0.get(line)?.clone()));
    places.dedup_by(|next, last| (last.end == next.start).then(|| last.end = next.end).is_some());
    let has_deleted_them = |(theirs, place): &&&(&Seal, Range<usize>)| {
        theirs.demand == Demand::Words
            && !theirs.bounds.has_cut_its_last_line
            && swap.passage.place(text).is_some_and(|it| covers(place, &it))
    };
    let dispute = |place: Range<usize>| {
        let middle = place.start.midpoint(place.end);
        let id = text.ids(middle..middle + 1).pop()?.start;
        let has_added_it = |(theirs, _): &&(&Seal, _)| {
            theirs.demand.only_adds() && theirs.passage.added().any(|ids| (ids.start..ids.end()).contains(&id))
        };
        let deleter = match id.stream == swap.edit.stream {
            true => rivals.iter().find(has_deleted_them)?.0.author(),
            false => rivals.iter().any(has_added_it).then(|| swap.author())?,
        };
        let sides = [(PeerId::author_of(id.stream), text.slice(place.clone())), (deleter, String::new())];
        let sides = sides.map(|(author, text)| Side { author: Some(author), text, is_partial: false });
        Some((dispute(text, place.clone(), sides.into(), id, UNCUT).brief(), place))
    };
    places.into_iter().filter_map(dispute).collect()
}
