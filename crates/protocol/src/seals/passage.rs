//! A stretch of text as one author had it, character by character.

use super::text::{Text, hull};
use compact_str::CompactString;
use driftline_text::{Span, Version};
use smallvec::SmallVec;
use std::ops::Range;

/// The text of a longer run is not copied. It is read from the document, for as long as it stands there.
const LONGEST_COPIED: u64 = 400;
/// Naming the parts of a shorter one would take more than its text.
const LONGEST_UNSPLIT: u64 = 8;

/// How a character came to be in a passage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// It was there before.
    Found,
    /// The author typed it, and edited its word afterwards. Another may have seen the one and not the other.
    Typed,
    /// The author put its run in at once. Whoever changes the inside of that has seen all of it, and is no rival.
    Pasted,
}

/// The characters that an author has added. Any others were found.
#[derive(Default)]
pub struct Origins {
    pub typed: Version,
    /// Those that are in both count as typed.
    pub pasted: Version,
}

impl Origins {
    pub fn add(&mut self, passage: &Passage) {
        for run in &passage.runs {
            match run.origin {
                Origin::Found => {}
                Origin::Typed => self.typed.insert(run.ids),
                Origin::Pasted => self.pasted.insert(run.ids),
            }
        }
    }

    /// `run` in parts, each with its origin here.
    pub fn divide(&self, mut run: Run) -> Vec<Run> {
        let mut parts = Vec::new();
        while run.ids.len > 0 {
            let (origin, len) = self.at_start_of(run.ids);
            let [part, rest] = run.split(len);
            parts.push(Run { origin, ..part });
            run = rest;
        }
        parts
    }

    /// The origin of the first of `ids`, and how many share it.
    fn at_start_of(&self, ids: Span) -> (Origin, u64) {
        let (first, mut len) = (ids.start.counter, ids.len);
        for (version, origin) in [(&self.typed, Origin::Typed), (&self.pasted, Origin::Pasted)] {
            let ranges = version.ranges(ids.start.stream);
            match ranges.get(ranges.partition_point(|range| range.end <= first)) {
                Some(range) if range.start <= first => return (origin, len.min(range.end - first)),
                Some(range) => len = len.min(range.start - first),
                None => {}
            }
        }
        (Origin::Found, len)
    }
}

/// Characters that stood side by side, and have consecutive ids.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub ids: Span,
    pub origin: Origin,
    /// One character for each id.
    pub text: Option<CompactString>,
}

impl Run {
    /// The runs of `range`.
    pub fn all_in(text: Text, range: Range<usize>, origins: &Origins) -> Vec<Run> {
        let (mut runs, words) = (Vec::new(), text.slice(range.clone()));
        let mut words = words.as_str();
        for mut rest in text.ids(range) {
            while rest.len > 0 {
                let (origin, len) = origins.at_start_of(rest);
                let copy;
                (copy, words) = words.split_at(words.char_indices().nth(len as usize).map_or(words.len(), |it| it.0));
                runs.push(Run {
                    ids: Span { len, ..rest },
                    origin,
                    text: (len <= LONGEST_COPIED).then(|| copy.into()),
                });
                rest = Span { start: rest.start.plus(len), len: rest.len - len };
            }
        }
        runs
    }

    /// Its first `len` characters, and the rest.
    pub fn split(&self, len: u64) -> [Run; 2] {
        let texts = self.text.as_deref().map(|text| {
            let in_bytes = || text.char_indices().nth(len as usize).map_or(text.len(), |it| it.0);
            text.split_at(if text.is_ascii() { text.len().min(len as usize) } else { in_bytes() })
        });
        let (first, rest) =
            (Span { len, ..self.ids }, Span { start: self.ids.start.plus(len), len: self.ids.len - len });
        [(first, texts.map(|it| it.0)), (rest, texts.map(|it| it.1))].map(|(ids, text)| Run {
            ids,
            text: text.map(Into::into),
            ..*self
        })
    }

    /// Its parts that still stand in a row, and those between that have been deleted, in order. A short one stays whole.
    pub fn split_at_deletions(&self, text: Text) -> Vec<Run> {
        let Some(copy) = self.text.as_ref().filter(|_| self.ids.len > LONGEST_UNSPLIT) else {
            return vec![self.clone()];
        };
        let live = text.stretches(self.ids).into_iter().flat_map(|stretch| text.ids(stretch));
        let edges = live
            .flat_map(|ids| [ids.start, ids.end()])
            .map(|id| id.counter.saturating_sub(self.ids.start.counter).min(self.ids.len));
        let edges = Vec::from_iter([0].into_iter().chain(edges).chain([self.ids.len]));
        let part = |edges: &[u64]| Run {
            ids: Span { start: self.ids.start.plus(edges[0]), len: edges[1] - edges[0] },
            origin: self.origin,
            text: Some(copy.chars().take(edges[1] as usize).skip(edges[0] as usize).collect()),
        };
        edges.windows(2).filter(|edges| edges[0] < edges[1]).map(part).collect()
    }

    /// Where it stands. A paste has all that has been put inside it.
    pub fn places(&self, text: Text) -> SmallVec<[Range<usize>; 1]> {
        let stretches = text.stretches(self.ids);
        if self.origin == Origin::Pasted { hull(stretches).into_iter().collect() } else { stretches }
    }

    /// If it is a paste, whether its first character has been deleted, and whether its last has.
    pub fn lost_ends(&self, text: Text) -> [bool; 2] {
        [0, self.ids.len - 1]
            .map(|at| self.origin == Origin::Pasted && text.position(self.ids.start.plus(at)).is_none())
    }

    pub fn is_added(&self) -> bool {
        self.origin != Origin::Found
    }
}

/// Some runs, and the character on each side of them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Passage {
    /// None at the start of the text.
    pub left: Option<Run>,
    pub runs: Vec<Run>,
    /// None at its end.
    pub right: Option<Run>,
}

impl Passage {
    pub fn of(text: Text, range: Range<usize>, origins: &Origins) -> Passage {
        let neighbour = |at: usize| Run::all_in(text, at..at + 1, &Origins::default()).pop();
        let (left, right) = (range.start.checked_sub(1).and_then(neighbour), neighbour(range.end));
        Passage { left, runs: Run::all_in(text, range, origins), right }
    }

    /// From left to right, with its neighbours.
    pub fn all_runs(&self) -> impl Iterator<Item = &Run> {
        self.left.iter().chain(&self.runs).chain(&self.right)
    }

    pub fn added(&self) -> impl Iterator<Item = Span> {
        self.runs.iter().filter(|run| run.is_added()).map(|run| run.ids)
    }

    /// Those, and all that has since been put inside one of its pastes.
    pub fn added_with_corrections(&self, text: Text) -> Vec<Span> {
        let pastes = self.runs.iter().filter(|run| run.origin == Origin::Pasted);
        let pastes = pastes.filter_map(|run| hull(text.stretches(run.ids))).flat_map(|paste| text.ids(paste));
        self.added().chain(pastes).collect()
    }

    /// With its neighbours.
    pub fn found(&self) -> impl Iterator<Item = Span> {
        self.all_runs().filter(|run| !run.is_added()).map(|run| run.ids)
    }

    /// Whether another's characters stand right beside some that it added.
    pub fn has_two_wordings(&self, text: Text) -> bool {
        let known = Version::from_iter(self.all_runs().map(|run| run.ids));
        let beside = self.added().flat_map(|ids| text.stretches(ids)).map(|it| it.start.saturating_sub(1)..it.end + 1);
        beside.flat_map(|range| text.ids(range)).any(|ids| !known.covers(ids))
    }

    /// Whether all that it added does. Otherwise someone has corrected it since, and it is nobody's wording any longer.
    pub fn still_stands(&self, text: Text) -> bool {
        self.runs.iter().filter(|run| run.is_added()).all(|run| stand_in_a_row(text, [run], None))
    }

    /// Where its words stand, if they are whole.
    pub fn whole_words(&self, text: Text) -> Option<Range<usize>> {
        self.remains(text).filter(|it| stand_in_a_row(text, &self.runs, None) && text.to_word_ends(it.clone()) == *it)
    }

    /// False if that cannot be told.
    pub fn ends_its_line(&self) -> bool {
        self.runs.last().and_then(|run| run.text.as_ref()).is_some_and(|text| text.ends_with('\n'))
    }

    /// The position after its left neighbour, unless that is deleted.
    pub fn start(&self, text: Text) -> Option<usize> {
        self.left.as_ref().map_or(Some(0), |left| Some(text.position(left.ids.start)? + 1))
    }

    /// The position of its right neighbour, if it has one that is live.
    pub fn end(&self, text: Text) -> Option<usize> {
        text.position(self.right.as_ref()?.ids.start)
    }

    /// From the first to the last of its own characters that are live.
    pub fn remains(&self, text: Text) -> Option<Range<usize>> {
        hull(self.runs.iter().flat_map(|run| text.stretches(run.ids)))
    }

    /// What is left of it, with all that has come between its neighbours. None if nothing holds its place.
    pub fn place(&self, text: Text) -> Option<Range<usize>> {
        let is_whole_text = self.all_runs().next().is_none();
        let start = self.start(text).filter(|_| self.left.is_some() || is_whole_text);
        let place = hull([start, self.end(text)].into_iter().flatten().map(|at| at..at).chain(self.remains(text)))?;
        Some(if self.left.is_none() { 0..place.end } else { place })
    }
}

/// Whether `runs` all stand, in order and with nothing between them, from `start` on if that is given.
pub fn stand_in_a_row<'a>(text: Text, runs: impl IntoIterator<Item = &'a Run>, start: Option<usize>) -> bool {
    stand_in_order(text, runs, start, |gap| gap.start == gap.end)
}

/// The same, if it `allows` what lies between each character and the next. That range runs backwards if they have changed sides.
pub fn stand_in_order<'a>(
    text: Text,
    runs: impl IntoIterator<Item = &'a Run>,
    start: Option<usize>,
    allows: impl Fn(Range<usize>) -> bool,
) -> bool {
    let mut next = start;
    runs.into_iter().all(|Run { ids, origin, .. }| {
        if *origin == Origin::Pasted {
            let follows = next.zip(text.position(ids.start)).is_none_or(|(next, first)| allows(next..first));
            next = text.position(ids.start.plus(ids.len - 1)).map(|last| last + 1);
            return follows;
        }
        let stretches = text.stretches(*ids);
        stretches.iter().map(|stretch| stretch.len() as u64).sum::<u64>() == ids.len
            && stretches.iter().all(|stretch| next.replace(stretch.end).is_none_or(|next| allows(next..stretch.start)))
    })
}
