//! A passage that one author changed, while another deleted all around it and typed text anew, as undoing a wipe does.
//!
//! If the change was a delete, nothing is left of it, and no seal breaks: the new text simply has the deleted words again. Only
//! markers still say where the passage was. Readers may not depend on those, so either author publishes a dispute while it has them.

use super::conflicts::Clash;
use super::disputes::dispute;
use super::kept::UNCUT;
use super::passage::Run;
use super::seal::{Demand, Seal};
use super::text::{Text, hull, touch};
use crate::api::Side;
use crate::change::Index;
use crate::identity::PeerId;
use driftline_text::{Id, Span, Version};
use std::collections::BTreeSet;
use std::ops::Range;

/// So many characters are read at a time, where the first few nearly always decide.
const STEP: usize = 100;

/// A seal of which every character is deleted.
pub struct Gone<'a> {
    pub seal: &'a Seal,
    /// None if cleanup has taken their markers.
    at: Option<usize>,
}

impl<'a> Gone<'a> {
    pub fn of(text: Text, seal: &'a Seal) -> Option<Gone<'a>> {
        let has_only_deleted = matches!(seal.demand, Demand::Words | Demand::Settled) && seal.newest().is_none();
        (has_only_deleted && seal.passage.place(text).is_none())
            .then(|| Gone { seal, at: seal.passage.all_runs().find_map(|run| text.marker_position(run.ids.start)) })
    }

    /// The same for a seal whose words are gone, of which nothing is left but its own author's text on one side.
    pub fn but_for_own_text(text: Text, seal: &'a Seal) -> Option<Gone<'a>> {
        let (passage, is_own) = (&seal.passage, |run: &Run| PeerId::author_of(run.ids.start.stream) == seal.author());
        let is_gone = |run: &Run| text.stretches(run.ids).is_empty();
        let mut sides = [&passage.left, &passage.right].into_iter().zip(&seal.context);
        (seal.demand == Demand::Words
            && seal.newest().is_none()
            && !passage.runs.is_empty()
            && passage.runs.iter().all(is_gone)
            && sides.any(|(next, rest)| next.iter().chain(rest).all(is_gone))
            && seal.all_runs().all(|run| is_own(run) || is_gone(run)))
        .then(|| Gone {
            seal,
            at: seal.all_runs().filter(|run| is_gone(run)).find_map(|run| text.marker_position(run.ids.start)),
        })
    }

    /// The same, at the `place` of the wording `ours`, if its author's `kept` notes say that it replaced this passage there.
    pub fn placed_by(&self, kept: &[(Index, Seal)], ours: &Seal, place: &Range<usize>) -> Gone<'a> {
        let is_replaced = || {
            let named = Version::from_iter(ours.passage.all_runs().map(|run| run.ids));
            let is_there =
                |swap: &Seal| swap.edit == ours.edit || swap.passage.all_runs().any(|run| named.touches(run.ids));
            let swaps = kept.iter().filter(|(_, it)| it.demand == Demand::Swap && is_there(it));
            let replaced = Version::from_iter(swaps.flat_map(|(_, it)| &it.passage.runs).map(|run| run.ids));
            self.seal.passage.all_runs().any(|run| replaced.touches(run.ids))
        };
        Gone {
            at: self.at.or_else(|| {
                (!ours.demand.only_adds() && ours.passage.added().any(|it| it.len > 1) && is_replaced())
                    .then_some(place.start)
            }),
            ..*self
        }
    }

    /// A dispute over the `place` of a seal, if its author has typed text `anew` where this passage was.
    pub fn dispute_with(&self, text: Text, anew: &Seal, place: &Range<usize>) -> Option<Seal> {
        let is_a_restored_section = || anew.demand == Demand::Settled && text.slice(place.clone()).lines().count() > 1;
        let [had_start, had_end] = self.seal.has_text_ends();
        let shares_an_end = had_start && anew.passage.left.is_none() || had_end && anew.bounds.has_cut_the_end;
        let has_its_words = || {
            let new =
                String::from_iter(anew.passage.added().flat_map(|ids| text.stretches(ids)).map(|it| text.slice(it)));
            let gone = self.seal.all_runs().filter(|run| text.stretches(run.ids).is_empty());
            let gone = String::from_iter(gone.filter_map(|run| run.text.as_deref()));
            let [old, new] = [&gone, &new].map(|it| BTreeSet::from_iter(it.split_whitespace()));
            new.len() > 1 && !old.is_empty() && 2 * old.intersection(&new).count() >= old.len()
        };
        // To settle a passage away overrules whoever kept it, though nothing is typed.
        let is_overruled = [self.seal, anew].iter().all(|it| it.demand == Demand::Settled);
        let is_likely_there =
            || is_a_restored_section() || shares_an_end && !anew.demand.only_adds() || has_its_words();
        let mut added = anew.passage.added().flat_map(|ids| text.stretches(ids));
        let is_after_its_text = |at| {
            let parts = (place.end..at).step_by(STEP).map(|start| start..at.min(start + STEP));
            place.end < at
                && parts.flat_map(|it| text.authors(it)).all(|it| [anew.author(), self.seal.author()].contains(&it))
                && (anew.bounds.has_cut_the_end || has_its_words())
        };
        let is_at = |at| {
            had_end && anew.bounds.has_cut_the_end
                || touch(&with_what_follows(text, anew, place.clone()), &(at..at))
                || is_after_its_text(at)
        };
        if added.next().is_none() && !is_overruled || !self.at.map_or_else(is_likely_there, is_at) {
            return None;
        }
        let had = String::from_iter(self.seal.all_runs().filter_map(|run| run.text.as_deref()));
        let mut sides = vec![Side { author: Some(self.seal.author()), text: format!("…{had}…"), is_partial: true }];
        // A seal that has been mended has the other's lines in it.
        let mut own = anew.clone();
        own.passage.runs.retain(|run| run.ids.start.stream != self.seal.edit.stream || run.ids.start < self.seal.edit);
        // A choice of a side that has no ids deletes all that it lacks.
        let known = Version::from_iter(anew.passage.found().chain(anew.passage.added_with_corrections(text)));
        let is_a_thirds =
            |ids: Span| ![anew.author(), self.seal.author()].contains(&PeerId::author_of(ids.start.stream));
        let has_later_text = text.ids(place.clone()).into_iter().any(|ids| !known.covers(ids) && is_a_thirds(ids));
        for Side { author, text: words, is_partial } in
            (Clash { extent: place.clone(), seals: vec![0] }).sides(text, &[&own])
        {
            let is_outdated = !is_partial && (!own.passage.still_stands(text) || has_later_text);
            // No check has passed it, so to choose it may change nothing.
            let is_partial = is_partial || is_outdated || words != text.slice(place.clone());
            sides.push(Side { author, text: words + if is_outdated { "…" } else { "" }, is_partial });
        }
        Some(dispute(text, place.clone(), sides, anew.edit, UNCUT).brief())
    }
}

/// The `place` of `seal`, with all that its author has since typed right after it. Whatever its edit deleted lay beyond that.
fn with_what_follows(text: Text, seal: &Seal, place: Range<usize>) -> Range<usize> {
    let (first, mut end) = (first_edit(seal), place.end);
    loop {
        let later = text
            .ids(end..end + STEP)
            .into_iter()
            .take_while(|ids| ids.start.stream == first.stream && ids.start > first);
        let len = later.map(|ids| ids.len as usize).sum::<usize>();
        end += len;
        if len < STEP {
            return place.start..end;
        }
    }
}

/// Of those that it stands for, as far as it tells.
fn first_edit(seal: &Seal) -> Id {
    seal.passage.added().map(|ids| ids.start).filter(|id| id.stream == seal.edit.stream).min().unwrap_or(seal.edit)
}

/// A dispute, if both have deleted the end of the text and either has typed another. Readers take that for appended entries.
pub fn dispute_over_the_end(text: Text, mut both: [&Seal; 2], is_one_broken: bool) -> Option<Seal> {
    both.sort_by_key(|seal| seal.edit);
    let has_cut_it = |seal: &Seal| seal.bounds.has_cut_the_end && seal.passage.right.is_none();
    if !both.into_iter().any(has_cut_it) || both.iter().any(|seal| seal.demand.only_adds()) {
        return None;
    }
    // One who has also appended lines has a neighbour there. It is intact right after the other only by having deleted the same text.
    let places = [both[0].passage.place(text)?, both[1].passage.place(text)?];
    let mut added = both.iter().flat_map(|seal| seal.passage.added()).flat_map(|ids| text.stretches(ids));
    let end = places[usize::from(has_cut_it(both[1]))].end;
    let is_after = |added: Range<usize>| !is_one_broken && touch(&places[0], &places[1]) && end <= added.start;
    if !added.any(|added| both.into_iter().all(has_cut_it) || is_after(added)) {
        return None;
    }
    let extent = text.without_half_words(hull(places)?);
    let sides = Clash { extent: extent.clone(), seals: vec![0, 1] }.choices(text, &both).quoted();
    Some(dispute(text, extent, sides, both[0].edit, UNCUT).brief())
}
