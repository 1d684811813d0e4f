//! How one author would have a stretch of the merged text read.

use super::passage::{Origin, Run};
use super::seal::{Demand, Seal};
use super::text::{Text, ends_word, hull};
use driftline_text::Version;
use std::collections::BTreeSet;
use std::ops::Range;

/// What an author has in place of a stretch of the merged text.
#[derive(PartialEq, Eq)]
pub struct Wording {
    pub replaces: Range<usize>,
    pub text: String,
    /// Some of it has been deleted, and the seal has no copy.
    pub is_partial: bool,
}

/// Part of a run.
enum Piece {
    Live(Range<usize>),
    Deleted(char),
    Unknown,
}

fn pieces_of(text: Text, run: &Run) -> Vec<Piece> {
    let stretches = text.stretches(run.ids);
    let is_all_live = stretches.iter().map(|stretch| stretch.len() as u64).sum::<u64>() == run.ids.len;
    match &run.text {
        // Whoever has changed it since meant to, so its author's wording has that change.
        _ if run.origin == Origin::Pasted => hull(stretches).map(Piece::Live).into_iter().collect(),
        Some(copy) if !is_all_live => {
            let piece =
                |(n, c)| text.position(run.ids.start.plus(n)).map_or(Piece::Deleted(c), |at| Piece::Live(at..at + 1));
            (0..).zip(copy.chars()).map(piece).collect()
        }
        _ => stretches.into_iter().map(Piece::Live).chain((!is_all_live).then_some(Piece::Unknown)).collect(),
    }
}

/// What `seal` says of `extent`. None if nothing of it is left to say where it belongs.
pub fn of_seal(text: Text, seal: &Seal, extent: &Range<usize>) -> Option<Wording> {
    let pieces = Vec::from_iter(seal.all_runs().flat_map(|run| pieces_of(text, run)));
    let live = |piece: &Piece| if let Piece::Live(stretch) = piece { Some(stretch.clone()) } else { None };
    let within = |at: usize| at.clamp(extent.start, extent.end);
    let reach = hull(pieces.iter().filter_map(live).chain(seal.passage.place(text)))?;
    let replaces = within(reach.start)..within(reach.end);

    let first = pieces.iter().rposition(|it| live(it).is_some_and(|it| it.end <= extent.start)).map_or(0, |at| at + 1);
    let mut pieces = &pieces[first..];
    if let Some(end) = pieces.iter().position(|it| live(it).is_some_and(|it| it.start >= extent.end)) {
        pieces = &pieces[..end];
    }
    // White space that only bounded the seal is not put back where other white space has taken its place.
    let is_bounded = |range: Range<usize>| text.slice(range).chars().all(ends_word);
    if let [Piece::Deleted(c), rest @ ..] = pieces
        && ends_word(*c)
        && is_bounded(replaces.start.saturating_sub(1)..replaces.start)
    {
        pieces = rest;
    }
    if let [rest @ .., Piece::Deleted(c)] = pieces
        && ends_word(*c)
        && replaces.end < text.len()
        && is_bounded(replaces.end..replaces.end + 1)
    {
        pieces = rest;
    }
    let spelt = pieces.iter().map(|piece| match piece {
        Piece::Live(stretch) => text.slice(within(stretch.start)..within(stretch.end)),
        Piece::Deleted(c) => c.to_string(),
        Piece::Unknown => "…".into(),
    });
    Some(Wording { replaces, text: spelt.collect(), is_partial: pieces.iter().any(|it| matches!(it, Piece::Unknown)) })
}

/// The words of `range` that none of these seals' authors had, as far as the seals tell.
pub fn strange_words(text: Text, range: Range<usize>, seals: &[&Seal]) -> Vec<(Range<usize>, String)> {
    let mut words = text.words(range);
    let extent = hull(words.iter().map(|(place, _)| place.clone())).unwrap_or_default();
    let added = Version::from_iter(seals.iter().flat_map(|seal| seal.passage.added()));
    for seal in seals {
        let had = match &seal.demand {
            Demand::Disputed(sides) => Vec::from_iter(sides.iter().map(|side| side.text.clone())),
            // Its context may have been copied from a conflict.
            _ => {
                let mut passage = Seal { context: Default::default(), ..Seal::clone(seal) };
                // A paste that has lost an end would seem to have ended a word there.
                let cut = passage.passage.runs.iter_mut().filter(|run| run.lost_ends(text).contains(&true));
                cut.for_each(|run| run.origin = Origin::Typed);
                Vec::from_iter(of_seal(text, &passage, &extent).map(|wording| wording.text))
            }
        };
        let had = BTreeSet::from_iter(had.iter().flat_map(|text| text.split(ends_word)));
        // A paste takes in all that has been put inside it, by its rivals too.
        let unseen = added.without(&seal.passage.all_runs().map(|run| run.ids).collect());
        let is_unseen = |place: &Range<usize>| text.ids(place.clone()).into_iter().any(|ids| unseen.touches(ids));
        words.retain(|(place, word)| !had.contains(&**word) || is_unseen(place));
    }
    words
}

/// All of `extent`, from one author's `wordings`, of which the earlier prevail. Where they say nothing it is the merged
/// text, without what the author had not seen.
pub fn join(text: Text, wordings: Vec<Wording>, extent: Range<usize>, unseen: &Version) -> Wording {
    let mut chosen = Vec::<Wording>::new();
    for wording in wordings {
        let Range { start, end } = wording.replaces;
        let overlaps = |it: &Wording| it.replaces == (start..end) || it.replaces.start < end && start < it.replaces.end;
        if !chosen.iter().any(overlaps) {
            chosen.push(wording);
        }
    }
    chosen.sort_by_key(|wording| (wording.replaces.start, wording.replaces.end));
    let seen_in = |range: Range<usize>| {
        if !text.ids(range.clone()).into_iter().any(|ids| unseen.touches(ids)) {
            return text.slice(range);
        }
        let ids = text.ids(range.clone()).into_iter().flat_map(|ids| (0..ids.len).map(move |n| ids.start.plus(n)));
        String::from_iter(text.slice(range).chars().zip(ids).filter(|&(_, id)| !unseen.contains(id)).map(|(c, _)| c))
    };
    let (mut joined, mut at) = (String::new(), extent.start);
    for wording in &chosen {
        joined.extend([&*seen_in(at..wording.replaces.start), &wording.text]);
        at = wording.replaces.end;
    }
    joined += &seen_in(at..extent.end);
    Wording { replaces: extent, text: joined, is_partial: chosen.iter().any(|wording| wording.is_partial) }
}
