//! Conflicts whose text this peer has deleted. If it brings that line back, by a paste, an undo or a restore, they come back too.
//!
//! They are among its kept wordings, on its disk alone. A published one would leave deleted text on every peer.

use super::disputes::dispute;
use super::kept::UNCUT;
use super::passage::Run;
use super::seal::{Demand, Seal};
use super::text::{Text, covers};
use driftline_text::Span;

/// The dispute `old` anew, if the edit that has these `ids` has typed its passage again, in the same line.
pub fn wake(text: Text, old: &Seal, ids: Span) -> Option<Seal> {
    let Seal { demand: Demand::Disputed(sides), passage, context, .. } = old else { return None };
    let (before, words, after) = (
        spell(context[0].iter().chain(&passage.left))?,
        spell(&passage.runs)?,
        spell(passage.right.iter().chain(&context[1]))?,
    );
    let (before, after) = (before.rsplit('\n').next()?, after.split('\n').next()?);
    let line = [before, &words, after].concat();
    let place = text.stretches(ids).into_iter().find_map(|typed| {
        let around = text.line_around(typed.clone());
        let around = around.start.saturating_sub(before.len())..around.end + after.len();
        let all = text.slice(around.clone());
        let mut places = all.match_indices(&line).map(|(at, _)| {
            let start = around.start + all[..at + before.len()].chars().count();
            start..start + words.chars().count()
        });
        places.find(|place| covers(&typed, place) && text.without_half_words(place.clone()) == *place)
    })?;
    Some(dispute(text, place, sides.clone(), ids.start.plus(ids.len - 1), UNCUT))
}

fn spell<'a>(runs: impl IntoIterator<Item = &'a Run>) -> Option<String> {
    runs.into_iter().map(|run| run.text.as_deref()).collect()
}
