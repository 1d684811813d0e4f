//! Pieces of words that a late edit has left behind, beyond what its seal can tell.
//!
//! Lines may be appended after the last passage of a text, so its seal says nothing of what follows its last line. If a ship
//! makes "gauge" read "dial\n" while the shore makes it "gauges", everyone gets a last line "s" that passes for an entry. Nor does
//! a seal that has lost a neighbour say how far its edit deleted. Only the one who typed such a piece knows what it was part of.

use super::conflicts;
use super::crossing::overlap;
use super::disputes::dispute;
use super::kept::UNCUT;
use super::passage::Run;
use super::seal::{Demand, Seal};
use super::text::{Text, covers, ends_word, hull, touch};
use super::wording::strange_words;
use crate::change::Index;
use crate::identity::PeerId;
use driftline_text::{Id, Version};
use std::ops::Range;

/// How far beyond its passage an edit is taken to have deleted, on a side where its seal has lost its neighbour.
const REACH: usize = 80;

/// A mark for each piece of this author's `kept` wordings that neither the `seals` nor the `new` ones put in a conflict.
pub fn marks(
    text: Text,
    seals: &[&Seal],
    new: &[Seal],
    kept: &[(Index, Seal)],
    is_crew: impl Fn(PeerId) -> bool,
) -> Vec<Seal> {
    let is_rival = |it: &&&Seal| !it.is_answer && matches!(it.demand, Demand::Words | Demand::Inserted);
    let rivals = seals.iter().filter(is_rival).filter(|it| !is_crew(it.author()));
    let rivals = Vec::from_iter(rivals.filter_map(|&seal| Some((seal, unbounded_reach(text, seal)?))));
    let kept = kept.iter().filter(|(cut, it)| *cut != UNCUT && it.seen != UNCUT && it.demand != Demand::Swap);
    // A wording that has answered one conflict may be torn by the next rival.
    let answers = seals.iter().filter(|it| it.is_answer && is_crew(it.author())).map(|&it| (UNCUT, it));
    let mut strays = Vec::new();
    for (cut, ours) in kept.map(|(cut, it)| (*cut, it)).chain(answers).filter(|_| !rivals.is_empty()) {
        let Some(place) = ours.passage.remains(text) else { continue };
        let near = rivals.iter().filter(|(_, reach)| touch(reach, &place));
        let tearing = near.filter(|(it, _)| is_rival_of(ours, cut, it) && may_have_torn(text, it, ours));
        if let Some(reach) = hull(tearing.map(|(_, reach)| reach.clone())) {
            strays.extend(pieces(text, ours).filter(|it| touch(it, &reach)).map(|place| (place, ours.edit)));
        }
    }
    if strays.is_empty() {
        return Vec::new();
    }
    let clashes = conflicts::find(text, &Vec::from_iter(seals.iter().copied().chain(new)));
    let settled = seals.iter().filter(|it| it.demand == Demand::Settled).filter_map(|it| it.place(text));
    let mut marked = Vec::from_iter(clashes.into_iter().map(|it| it.extent).chain(settled));
    strays.retain(|(place, _)| {
        let is_bare = !marked.iter().any(|it| covers(it, place));
        marked.push(place.clone());
        is_bare
    });
    strays.into_iter().map(|(place, edit)| dispute(text, place, Vec::new(), edit, UNCUT).brief()).collect()
}

/// Whether neither says that it had seen the other. `ours` lies in this `cut`.
fn is_rival_of(ours: &Seal, cut: Index, theirs: &Seal) -> bool {
    theirs.seen < cut && !theirs.has_seen(ours.edit) && !ours.has_seen(theirs.edit)
}

/// Where its edit may have had an effect, if no live neighbour bounds that.
fn unbounded_reach(text: Text, seal: &Seal) -> Option<Range<usize>> {
    let (passage, has_deleted) = (&seal.passage, seal.demand == Demand::Words);
    let [start, end] = [passage.start(text), passage.end(text)];
    if passage.right.is_some() && (!has_deleted || start.is_some() && end.is_some()) {
        return None;
    }
    let bearings = || hull(seal.all_runs().flat_map(|run| text.stretches(run.ids)));
    let Some(place) = passage.place(text).or(start.map(|at| at..at)).or_else(bearings) else {
        return passage.right.is_none().then_some(0..text.len());
    };
    let furthest = if passage.right.is_none() { text.len() } else { place.end + REACH };
    Some(start.unwrap_or(place.start.saturating_sub(REACH))..end.unwrap_or(furthest))
}

/// Whether the edit of `theirs` was in the words of `ours`, or may have deleted text from those, or from where they begin or end.
fn may_have_torn(text: Text, theirs: &Seal, ours: &Seal) -> bool {
    let shares = |ids| theirs.passage.runs.iter().any(|run| overlap(run.ids, ids));
    let [left, their_left] = [ours, theirs].map(|it| it.passage.left.as_ref().map(|run| run.ids));
    let has_lost_a_neighbour =
        || ours.passage.start(text).is_none() || ours.passage.right.is_some() && ours.passage.end(text).is_none();
    ours.passage.runs.iter().any(|run| shares(run.ids))
        || theirs.demand == Demand::Words && (left == their_left || has_lost_a_neighbour())
        || ours.passage.runs.iter().any(|run| !run.is_added() && !text.has_all(run.ids))
}

/// The words that have some of what `ours` added, and that its author never had.
fn pieces(text: Text, ours: &Seal) -> impl Iterator<Item = Range<usize>> {
    let added = Version::from_iter(ours.passage.added());
    let words = ours.passage.place(text).into_iter().flat_map(move |all| strange_words(text, all, &[ours]));
    // An answer has no copy of the letters that stood when it was given.
    let is_lost = move |run: &Run, id: Id| run.text.is_none() && text.position(id).is_none();
    let torn = ours.passage.runs.windows(2).filter_map(move |pair| {
        let (last, first) = (pair[0].ids.start.plus(pair[0].ids.len - 1), pair[1].ids.start);
        let rest = is_lost(&pair[0], last).then_some(first).or(is_lost(&pair[1], first).then_some(last))?;
        let at = text.position(rest).filter(|&at| !text.slice(at..at + 1).contains(ends_word))?;
        Some(text.to_word_ends(at..at + 1))
    });
    let is_added = move |place: &Range<usize>| text.ids(place.clone()).into_iter().any(|ids| added.touches(ids));
    words.map(|(place, _)| place).chain(torn).filter(is_added)
}
