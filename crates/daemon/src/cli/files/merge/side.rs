//! What one side has made of the base.

use super::super::common::{Pair, Stretch};
use super::super::lines::{Line, Pairing};
use super::rewrites::{is_stub, rewrites};
use super::{rivals, twins};
use std::collections::{HashMap, HashSet};
use std::ops::Range;

#[derive(Clone, Default)]
pub struct Side<'a> {
    pub base: &'a [Line<'a>],
    pub lines: &'a [Line<'a>],
    /// The base, without the empty lines at its top and its end.
    filled: Range<usize>,
    pairs: Vec<Pair>,
    /// For each line of the base.
    pub partners: Vec<Option<usize>>,
    pub doubtful: HashSet<usize>,
    /// Lines of the base that may have [other partners](rivals). No change by the other side goes to one unnamed.
    pub contested: HashSet<usize>,
    /// Lines of the base that may be [another section's](twins). A change by the other side goes to one, but is named.
    pub adrift: HashSet<usize>,
    contested_texts: HashSet<&'a str>,
    /// Lines of the base that may have changed places with [one that reads the same](twins).
    pub twins: HashSet<usize>,
    /// Its lines that have no partner, and those of the base that they replace, by the first of the latter.
    pub blocks: HashMap<usize, Stretch>,
    /// For each line of the base, the key of the block that replaces or deletes it.
    replaced_by: Vec<Option<usize>>,
}

impl<'a> Side<'a> {
    /// The likeliest reading, which is all that counts if the other side has changed nothing.
    pub fn of(base: &'a [Line<'a>], lines: &'a [Line<'a>]) -> Side<'a> {
        let Pairing { pairs, doubtful } = Pairing::of(base, lines);
        let is_filled = |line: &Line| !line.text.trim().is_empty();
        let filled =
            base.iter().position(is_filled).unwrap_or(0)..base.iter().rposition(is_filled).map_or(0, |at| at + 1);
        Side { base, lines, filled, doubtful, ..Side::default() }.paired(pairs)
    }

    pub fn with_doubts(&self) -> Side<'a> {
        let Side { base, lines, pairs, .. } = self;
        let contested = rivals::contested(base, lines, pairs);
        let adrift = twins::under_another_heading(base, lines, pairs);
        let contested_texts =
            contested.union(&adrift).filter(|&&at| !base[at].is_blank()).map(|&at| base[at].text).collect();
        let others = twins::outermost(base, lines, pairs);
        let moved = others.iter().flat_map(|others| pairs.iter().zip(others)).filter(|(one, other)| one != other);
        Side { contested, adrift, contested_texts, twins: moved.map(|(&(at, _), _)| at).collect(), ..self.clone() }
    }

    /// With no partners in a passage that it wrote anew, and that the `other` side has touched.
    pub fn beside(&self, other: &Side) -> Side<'a> {
        let is_agreed =
            |(at, partner): Pair| self.has_changed(at) && other.wording(at) == Some(self.lines[partner].text);
        let mut partners = self.partners.clone();
        for passage in rewrites(self.base, self.lines, &self.pairs, is_agreed) {
            if other.has_touched(passage.old.clone()) {
                partners[passage.old].fill(None);
            }
        }
        self.paired(self.pairs.iter().copied().filter(|&(at, _)| partners[at].is_some()).collect())
    }

    /// Its lines that could be other lines of the base than they pass for.
    pub fn unsure_lines(&self) -> HashSet<usize> {
        let unsure =
            self.contested.union(&self.twins).chain(&self.adrift).filter(|&&at| !self.base[at].text.is_empty());
        unsure.filter_map(|&at| self.partners[at]).collect()
    }

    /// The two readings that differ most from this one.
    pub fn among_other_twins(&self) -> [Side<'a>; 2] {
        twins::outermost(self.base, self.lines, &self.pairs).map(|pairs| self.paired(pairs))
    }

    fn paired(&self, pairs: Vec<Pair>) -> Side<'a> {
        let (mut partners, mut replaced_by) = (vec![None; self.base.len()], vec![None; self.base.len()]);
        let mut blocks = HashMap::new();
        for (stretch, pair) in Stretch::whole(self.base.len(), self.lines.len()).split(pairs.iter().copied()) {
            pair.into_iter().for_each(|(at, partner)| partners[at] = Some(partner));
            replaced_by[stretch.old.clone()].fill(Some(stretch.old.start));
            if stretch.old.len() + stretch.new.len() > 0 {
                blocks.insert(stretch.old.start, stretch);
            }
        }
        Side { pairs, partners, blocks, replaced_by, ..self.clone() }
    }

    /// What it has made of this line of the base.
    fn wording(&self, at: usize) -> Option<&'a str> {
        Some(self.lines[(*self.partners.get(at)?)?].text)
    }

    pub fn has_changed(&self, at: usize) -> bool {
        self.wording(at).is_some_and(|text| text != self.base[at].text)
    }

    /// Whether it has changed or dropped one of these lines, or added some among or beside them.
    fn has_touched(&self, mut lines: Range<usize>) -> bool {
        (lines.start..=lines.end).any(|at| !self.added(at).is_empty())
            || lines.any(|at| self.wording(at) != Some(self.base[at].text))
    }

    /// Whether what it has added here has a line of the base whose partner is contested, and so may be no addition.
    pub fn may_have_kept(&self, at: usize) -> bool {
        self.lines[self.added(at)].iter().any(|line| self.contested_texts.contains(line.text))
    }

    pub fn is_unclear(&self, at: usize) -> bool {
        self.contested.contains(&at) || self.adrift.contains(&at)
    }

    /// Whether no change by the other side may go to this line. Of twins with words, the likeliest gets it.
    pub fn may_be_another(&self, at: usize) -> bool {
        self.contested.contains(&at) || self.twins.contains(&at) && self.base[at].is_blank()
    }

    /// The lines that it has put before this line of the base, or in its place.
    pub fn added(&self, at: usize) -> Range<usize> {
        self.blocks.get(&at).map_or(0..0, |block| block.new.clone())
    }

    /// The lines of the base in whose place those stand.
    pub fn dropped(&self, at: usize) -> &'a [Line<'a>] {
        self.blocks.get(&at).map_or(&[], |block| &self.base[block.old.clone()])
    }

    /// Whether the base has only empty lines before this place, or after it.
    pub fn is_at_an_end(&self, at: usize) -> bool {
        at <= self.filled.start || at >= self.filled.end
    }

    /// Whether this line ends the base, and only holds a place for entries.
    pub fn is_stub(&self, at: usize) -> bool {
        at + 1 == self.filled.end && is_stub(&self.base[at])
    }

    /// Whether it has put other lines where this one was. One of them may be that line, changed.
    pub fn has_rewritten(&self, at: usize) -> bool {
        self.replaced_by.get(at).copied().flatten().is_some_and(|block| !self.added(block).is_empty())
    }

    /// Whether the lines on both sides of this place have gone.
    pub fn has_dropped_around(&self, at: usize) -> bool {
        self.replaced_by.get(at).copied().flatten().is_some_and(|block| block < at)
    }

    /// Whether a line beside this place could be another. The end of the text is the end either way.
    pub fn is_unclear_around(&self, at: usize) -> bool {
        at < self.partners.len() && [at.wrapping_sub(1), at].iter().any(|&at| self.is_unclear(at))
    }

    pub fn texts(&self, lines: Range<usize>) -> Vec<&'a str> {
        self.lines[lines].iter().map(|line| line.text).collect()
    }
}
