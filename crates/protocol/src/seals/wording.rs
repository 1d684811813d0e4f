//! How one author would have a stretch of the merged text read.

use super::passage::{Origin, Run};
use super::seal::{Demand, LONGEST_REPEATED, Seal};
use super::text::{Text, ends_word, hull, touch};
use driftline_text::{Id, Span, Version};
use rustc_hash::FxHashSet;
use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;

/// What an author has in place of a stretch of the merged text.
pub struct Wording {
    pub replaces: Range<usize>,
    pub text: String,
    /// Where its characters stand. None for the side of a dispute, which has no ids.
    pub pieces: Option<Vec<Piece>>,
    /// Some of it may have been deleted, of which the seal has no copy.
    pub is_partial: bool,
    /// Its author is known to have had nothing more within the conflict before it, and after it.
    pub is_bounded: [bool; 2],
}

impl PartialEq for Wording {
    fn eq(&self, other: &Wording) -> bool {
        (&self.replaces, &self.text, self.is_partial, self.is_bounded)
            == (&other.replaces, &other.text, other.is_partial, other.is_bounded)
    }
}

impl Wording {
    /// Its author may have had more.
    pub fn cut_short(self) -> Wording {
        let pieces = self.pieces.map(|pieces| [pieces, vec![Piece::Unknown]].concat());
        Wording { text: if self.is_partial { self.text } else { self.text + "…" }, pieces, is_partial: true, ..self }
    }
}

/// Part of a run.
#[derive(Clone)]
pub enum Piece {
    Live(Range<usize>),
    Deleted(char, Id),
    /// Deleted, and the seal has no copy.
    Lost(Span),
    Unknown,
}

/// A paste that `is_earlier` than its seal's last edit may have been seen, and cut, by a rival of that edit.
fn pieces_of(text: Text, run: &Run, is_earlier: bool) -> Vec<Piece> {
    let stretches = text.stretches(run.ids);
    let is_all_live = stretches.iter().map(|stretch| stretch.len() as u64).sum::<u64>() == run.ids.len;
    match &run.text {
        _ if is_earlier && run.lost_ends(text).contains(&true) => {
            let offset = |at: usize| {
                text.ids(at..at + 1)[0].start.counter.saturating_sub(run.ids.start.counter).min(run.ids.len - 1)
            };
            let as_typed = |run: Run| pieces_of(text, &Run { origin: Origin::Typed, ..run }, false);
            let Some((first, last)) = stretches.first().zip(stretches.last()) else { return as_typed(run.clone()) };
            let ([head, _], [_, tail]) = (run.split(offset(first.start)), run.split(offset(last.end - 1) + 1));
            let [head, tail] = [head, tail].map(|it| if it.ids.len > 0 { as_typed(it) } else { Vec::new() });
            head.into_iter().chain(hull(stretches).map(Piece::Live)).chain(tail).collect()
        }
        // Whoever has changed it since meant to, so its author's wording has that change.
        _ if run.origin == Origin::Pasted && run.ids.len <= LONGEST_REPEATED && stretches.is_empty() => Vec::new(),
        _ if run.origin == Origin::Pasted => vec![hull(stretches).map_or(Piece::Unknown, Piece::Live)],
        Some(copy) if !is_all_live => {
            let piece = |(id, c)| text.position(id).map_or(Piece::Deleted(c, id), |at| Piece::Live(at..at + 1));
            (0..).map(|n| run.ids.start.plus(n)).zip(copy.chars()).map(piece).collect()
        }
        _ if is_all_live => stretches.into_iter().map(Piece::Live).collect(),
        _ => {
            let (mut pieces, mut next) = (Vec::new(), run.ids.start);
            let lost = |start: Id, end: Id| {
                let len = end.counter.checked_sub(start.counter).filter(|_| start.stream == end.stream);
                (start != end).then(|| len.map_or(Piece::Unknown, |len| Piece::Lost(Span { start, len })))
            };
            for stretch in stretches {
                let first = text.ids(stretch.start..stretch.start + 1)[0].start;
                pieces.extend(lost(std::mem::replace(&mut next, first.plus(stretch.len() as u64)), first));
                pieces.push(Piece::Live(stretch));
            }
            pieces.extend(lost(next, run.ids.end()));
            pieces
        }
    }
}

/// What `seal` says of `extent`. None if nothing of it is left to say where it belongs.
pub fn of_seal(text: Text, seal: &Seal, extent: &Range<usize>) -> Option<Wording> {
    of_runs(text, seal, seal.all_runs(), extent)
}

/// The same, if its author had these `runs` in place of those that it names.
pub fn of_runs<'a>(
    text: Text,
    seal: &Seal,
    runs: impl IntoIterator<Item = &'a Run>,
    extent: &Range<usize>,
) -> Option<Wording> {
    let is_earlier = |run: &Run| run.ids.end() != seal.edit.plus(1) && seal.demand != Demand::Settled;
    let pieces_of = |run| match seal.may_have_gone_as_spare(text, run) {
        true => vec![Piece::Unknown],
        false => pieces_of(text, run, is_earlier(run)),
    };
    let mut pieces = Vec::from_iter(runs.into_iter().flat_map(pieces_of));
    let live = |piece: &Piece| if let Piece::Live(stretch) = piece { Some(stretch.clone()) } else { None };
    let within = |at: usize| at.clamp(extent.start, extent.end);
    let reach = hull(pieces.iter().filter_map(live).chain(seal.passage.place(text)))?;
    let [has_start, has_end] = seal.has_text_ends();
    let replaces = within(reach.start)..within(reach.end);
    // Whoever deleted the last character that it names may have deleted any amount beyond that.
    if !has_start && matches!(pieces.first(), Some(Piece::Deleted(..) | Piece::Lost(_))) {
        pieces.insert(0, Piece::Unknown);
    }
    if !has_end && matches!(pieces.last(), Some(Piece::Deleted(..) | Piece::Lost(_))) {
        pieces.push(Piece::Unknown);
    }

    let has_edges = [has_start || reach.start < extent.start, has_end || extent.end < reach.end];
    let first = pieces.iter().rposition(|it| live(it).is_some_and(|it| it.end <= extent.start)).map_or(0, |at| at + 1);
    let (mut pieces, mut is_cut) = (&pieces[first..], false);
    if let Some(end) = pieces.iter().position(|it| live(it).is_some_and(|it| it.start >= extent.end)) {
        // Others' text stands between the two halves of its last word.
        is_cut = matches!(&pieces[..=end], [.., Piece::Deleted(c, _), Piece::Live(next)] if !ends_word(*c) && next.start > extent.end && !text.slice(next.clone()).starts_with(ends_word));
        pieces = &pieces[..end];
    }
    // White space that only bounded the seal is not put back where other white space has taken its place.
    let is_bounded = |range: Range<usize>| text.slice(range).chars().all(ends_word);
    if let [Piece::Deleted(c, _), rest @ ..] = pieces
        && ends_word(*c)
        && is_bounded(replaces.start.saturating_sub(1)..replaces.start)
    {
        pieces = rest;
    }
    if let [rest @ .., Piece::Deleted(c, _)] = pieces
        && ends_word(*c)
        && replaces.end < text.len()
        && is_bounded(replaces.end..replaces.end + 1)
    {
        pieces = rest;
    }
    let spelt = pieces.iter().map(|piece| match piece {
        Piece::Live(stretch) => text.slice(within(stretch.start)..within(stretch.end)),
        Piece::Deleted(c, _) => c.to_string(),
        Piece::Lost(_) | Piece::Unknown => "…".into(),
    });
    Some(Wording {
        replaces,
        text: spelt.chain(is_cut.then(|| "…".into())).collect(),
        is_partial: is_cut || pieces.iter().any(|it| matches!(it, Piece::Lost(_) | Piece::Unknown)),
        is_bounded: has_edges,
        pieces: Some(pieces.iter().cloned().chain(is_cut.then_some(Piece::Unknown)).collect()),
    })
}

/// The words of `range` that none of these seals' authors had, as far as the seals tell.
pub fn strange_words<'a>(
    text: Text<'a>,
    range: Range<usize>,
    seals: &[&Seal],
) -> impl Iterator<Item = (Range<usize>, String)> + use<'a> {
    let extent = hull(text.words(range.clone()).map(|(place, _)| place)).unwrap_or_default();
    let (hash, mut known) = (|word: &str| BuildHasherDefault::<DefaultHasher>::new().hash_one(word), Vec::new());
    let added = Version::from_iter(seals.iter().flat_map(|seal| seal.passage.added()));
    for seal in seals {
        let had = match &seal.demand {
            Demand::Disputed(sides) => Vec::from_iter(sides.iter().map(|side| side.text.clone())),
            // Its context may have been copied from a conflict.
            _ => {
                let mut passage = Seal::clone(seal).without_context();
                // A paste that has lost an end would seem to have ended a word there.
                let cut = passage.passage.runs.iter_mut().filter(|run| run.lost_ends(text).contains(&true));
                cut.for_each(|run| run.origin = Origin::Typed);
                Vec::from_iter(of_seal(text, &passage, &extent).map(|wording| wording.text.replace('…', " ")))
            }
        };
        let mut hashes = FxHashSet::default();
        had.iter().flat_map(|text| text.split(ends_word)).for_each(|word| _ = hashes.insert(hash(word)));
        // A paste takes in all that has been put inside it, by its rivals too.
        known.push((hashes, added.without(&seal.passage.all_runs().map(|run| run.ids).collect())));
    }
    text.words(range).filter(move |(place, word)| {
        let is_in = |unseen: &Version| text.ids(place.clone()).into_iter().any(|ids| unseen.touches(ids));
        known.iter().all(|(had, unseen)| !had.contains(&hash(word)) || is_in(unseen))
    })
}

/// What others have done to a stretch, which one author had not seen.
#[derive(Default)]
pub struct Unseen {
    pub added: Version,
    /// Where they may have deleted text.
    pub changed: Vec<Range<usize>>,
    /// Where they have, right after one of the author's passages. What follows may have been typed next, but further on.
    pub cuts: BTreeSet<usize>,
    /// What they may have added.
    pub disputed: Version,
}

impl Unseen {
    /// The merged text of a `gap` without their additions. None unless that is proved to be what the author had: wherever they
    /// may have deleted, the characters that are left must have been typed one after the other.
    fn taken_from(&self, text: Text, gap: Range<usize>) -> Option<(String, Vec<Piece>)> {
        let outer = gap.start.saturating_sub(1)..gap.end + 1;
        let ids = text.ids(outer.clone()).into_iter().flat_map(|ids| (0..ids.len).map(move |n| ids.start.plus(n)));
        let all = text.slice(outer.clone());
        let seen = Vec::from_iter(outer.zip(ids).zip(all.chars()).filter(|&((_, id), _)| !self.added.contains(id)));
        let is_changed = |joint: Range<usize>| self.changed.iter().any(|it| touch(it, &joint));
        let (mut next, mut next_id) = (gap.start, None);
        for &((at, id), _) in &seen {
            let is_joined = (next, next_id) == (at, Some(id)) && (at == gap.start || !self.cuts.contains(&at));
            if at >= gap.start && !is_joined && is_changed(next..at) || gap.contains(&at) && self.disputed.contains(id)
            {
                return None;
            }
            (next, next_id) = (at + 1, Some(id.plus(1)));
        }
        let kept = seen.iter().filter(|((at, _), _)| gap.contains(at));
        let mut places = Vec::from_iter(kept.clone().map(|&((at, _), _)| at..at + 1));
        places.dedup_by(|next, last| (last.end == next.start).then(|| last.end = next.end).is_some());
        (next > gap.end || !is_changed(next..gap.end))
            .then(|| (kept.map(|&(_, c)| c).collect(), places.into_iter().map(Piece::Live).collect()))
    }
}

/// All of `extent`, from one author's `wordings`, of which the earlier prevail.
pub fn join(text: Text, wordings: Vec<Wording>, extent: Range<usize>, unseen: &Unseen) -> Wording {
    let mut chosen = Vec::<Wording>::new();
    // A long wording gives way to the corrections inside it, and still says where its author's text ended.
    let own_end = wordings.iter().filter(|it| it.is_bounded[1]).map(|it| it.replaces.end).max();
    for wording in wordings {
        let Range { start, end } = wording.replaces;
        let overlaps = |it: &Wording| it.replaces == (start..end) || it.replaces.start < end && start < it.replaces.end;
        let is_beyond =
            |it: &Wording| it.is_bounded[0] && end <= it.replaces.start || it.is_bounded[1] && it.replaces.end <= start;
        let is_said = |it: &Wording| (start == end || it.replaces.is_empty()) && touch(&it.replaces, &(start..end));
        if !chosen.iter().any(|it| overlaps(it) || is_beyond(it) || is_said(it)) {
            chosen.push(wording);
        }
    }
    chosen.sort_by_key(|wording| (wording.replaces.start, wording.replaces.end));
    let is_bounded =
        [chosen.first().is_some_and(|it| it.is_bounded[0]), chosen.last().is_some_and(|it| it.is_bounded[1])];
    let fill = |gap: Range<usize>, is_beyond: bool| {
        if is_beyond { Some(Default::default()) } else { unseen.taken_from(text, gap) }
    };
    let (mut parts, mut at) = (Vec::new(), extent.start);
    for wording in &chosen {
        let gap = fill(at..wording.replaces.start, parts.is_empty() && is_bounded[0]);
        parts.extend([gap, Some((wording.text.clone(), wording.pieces.clone().unwrap_or_default()))]);
        at = wording.replaces.end;
    }
    parts.push(fill(at..own_end.filter(|&end| at <= end).unwrap_or(extent.end), is_bounded[1]));
    let is_partial = parts.iter().any(Option::is_none) || chosen.iter().any(|wording| wording.is_partial);
    let parts = parts.into_iter().map(|part| part.unwrap_or_else(|| ("…".into(), vec![Piece::Unknown])));
    let (mut joined, pieces): (String, Vec<_>) = parts.unzip();
    let pieces = chosen.iter().all(|wording| wording.pieces.is_some()).then(|| pieces.concat());
    while is_partial && joined.contains("……") {
        joined = joined.replace("……", "…");
    }
    Wording { replaces: extent, text: joined, pieces, is_partial, is_bounded }
}
