//! All that a seal may know of a document: its live characters, by the ids that they were saved under.

use super::verdicts::Verdicts;
use crate::config::Thresholds;
use crate::documents::Renumberings;
use crate::first::First;
use crate::identity::PeerId;
use driftline_text::work::Step;
use driftline_text::{Document, Id, Span, Version, last_ids};
use smallvec::SmallVec;
use std::cell::Cell;
use std::ops::Range;

/// How far a word or a line is followed in each direction.
const WORD_REACH: usize = 64;
pub const LINE_REACH: usize = 200;
/// What counts as a word on a side that has no white space within reach.
const UNBROKEN_REACH: usize = 16;
const WIDEST_WINDOW: usize = 2000;
/// To list the runs of so many characters takes about as long as to judge one seal without a window.
const CHARACTERS_FOR_A_SEAL: usize = 200;
/// To copy or hash so many takes about as long as to find one run.
pub const CHARACTERS_FOR_A_STEP: usize = 64;

/// Counts the work of one look at a text. A *step* finds or lists one run, in some tens of nanoseconds.
pub struct Meter {
    pub steps: Cell<usize>,
    /// [`Thresholds::crowded_seals`].
    pub crowd: usize,
}

/// A visible copy. It shows no markers, so previews, net changes and cleanup cannot change what a seal finds.
#[derive(Clone, Copy)]
pub struct Text<'a> {
    pub document: &'a Document,
    renumberings: &'a Renumberings,
    /// The live runs of the part that is being looked at, each with its position, in the order of their ids.
    window: &'a [(Span, usize)],
    /// That part is all of it, so whatever the window lacks is deleted.
    is_all_in_window: bool,
    meter: Option<&'a Meter>,
    pub verdicts: Option<&'a Verdicts<'a>>,
}

impl<'a> Text<'a> {
    pub fn new(document: &'a Document, renumberings: &'a Renumberings) -> Text<'a> {
        Text { document, renumberings, window: &[], is_all_in_window: false, meter: None, verdicts: None }
    }

    pub fn metered(self, meter: &'a Meter) -> Text<'a> {
        Text { meter: Some(meter), ..self }
    }

    /// The `verdicts` must be for this state of the text alone.
    pub fn remembering(self, verdicts: &'a Verdicts<'a>) -> Text<'a> {
        Text { verdicts: Some(verdicts), ..self }
    }

    /// For work that does not go through this type.
    #[inline]
    pub fn charge(self, steps: usize) {
        Step::SealStep.charge(steps);
        self.meter.into_iter().for_each(|meter| meter.steps.update(|before| before + steps));
    }

    /// How many seals make a conflict crowded.
    pub fn crowd(self) -> usize {
        self.meter.map_or(Thresholds::USUAL.crowded_seals, |meter| meter.crowd)
    }

    /// Since this look began.
    pub fn steps(self) -> usize {
        self.meter.map_or(0, |meter| meter.steps.get())
    }

    /// The same text, in which the characters of `range` are found many times faster.
    pub fn focus<T>(self, range: Range<usize>, look: impl FnOnce(Text) -> T) -> T {
        if range.len() <= WIDEST_WINDOW { self.with_window(range, look) } else { look(self) }
    }

    /// The same text, in which so many `seals` from all over it are judged soonest.
    pub fn for_judging<T>(self, seals: usize, look: impl FnOnce(Text) -> T) -> T {
        if seals * CHARACTERS_FOR_A_SEAL > self.len() { self.with_window(0..self.len(), look) } else { look(self) }
    }

    fn with_window<T>(self, range: Range<usize>, look: impl FnOnce(Text) -> T) -> T {
        if self.is_all_in_window {
            return look(self);
        }
        let place = |at: &mut usize, ids: Span| Some((ids, std::mem::replace(at, *at + ids.len as usize)));
        let runs = self.document.runs(range.clone());
        self.charge(runs.len());
        let mut window = Vec::with_capacity(runs.len());
        window.extend(runs.into_iter().scan(range.start, place));
        window.sort_unstable_by_key(|(run, _)| order_of(run.start));
        look(Text { window: &window, is_all_in_window: range.start == 0 && range.end >= self.len(), ..self })
    }

    pub fn len(self) -> usize {
        self.document.len()
    }

    /// Where the live characters among `ids` stand, in the order of their ids.
    pub fn stretches(self, ids: Span) -> SmallVec<[Range<usize>; 1]> {
        let ids = self.renumberings.current(First(ids));
        let later = &self.window[self.window.partition_point(|(run, _)| order_of(run.end()) <= order_of(ids.start))..];
        let has_all = |(run, _): &(Span, usize)| run.start <= ids.start && ids.end() <= run.end();
        if !self.is_all_in_window && !later.first().is_some_and(has_all) {
            let stretches: SmallVec<_> = self.document.stretches_as(ids);
            self.charge(1 + stretches.len());
            return stretches;
        }
        let mut stretches = SmallVec::new();
        for (run, at) in later.iter().take_while(|(run, _)| order_of(run.start) < order_of(ids.end())) {
            let position = |counter: u64| at + (counter - run.start.counter) as usize;
            let (start, end) = (run.start.counter.max(ids.start.counter), run.end().counter.min(ids.end().counter));
            stretches.push(position(start)..position(end));
        }
        self.charge(1 + stretches.len());
        stretches
    }

    pub fn has_all(self, ids: Span) -> bool {
        self.stretches(ids).iter().map(|stretch| stretch.len() as u64).sum::<u64>() == ids.len
    }

    /// None unless it is live.
    pub fn position(self, id: Id) -> Option<usize> {
        self.stretches(id.into()).first().map(|stretch| stretch.start)
    }

    /// Where a deleted character stood, unless its marker has gone. So it may differ between peers.
    pub fn marker_position(self, id: Id) -> Option<usize> {
        self.document.position_of(self.renumberings.current(First(id.into())).start)
    }

    pub fn ids(self, range: Range<usize>) -> Vec<Span> {
        let runs = self.document.runs(range);
        self.charge(1 + runs.len());
        self.renumberings.first_runs(runs)
    }

    /// As much of `range` as there is.
    pub fn slice(self, range: Range<usize>) -> String {
        let range = range.start..range.end.min(self.len());
        self.charge(1 + range.len() / CHARACTERS_FOR_A_STEP);
        self.document.slice(range).unwrap_or_default()
    }

    /// Each word that `range` has any of, and where it stands. They come one by one, since a list takes ten times the text.
    pub fn words(self, range: Range<usize>) -> impl Iterator<Item = (Range<usize>, String)> + use<> {
        let range = self.to_word_ends(range);
        let (all, mut at, mut byte) = (self.slice(range.clone()), range.start, 0);
        let next = move || {
            let part = all[byte..].split_inclusive(ends_word).next()?;
            let word = part.trim_end_matches(ends_word);
            let place = at..at + word.chars().count();
            (at, byte) = (place.end + 1, byte + part.len());
            Some((place, word.to_owned()))
        };
        std::iter::from_fn(next).filter(|it| !it.0.is_empty())
    }

    /// Who wrote `range`, in the order of their numbers.
    pub fn authors(self, range: Range<usize>) -> Vec<PeerId> {
        // Each edit asks this of all the text, while the seal of its first lines is published.
        if let Some(author) = (range.len() > WIDEST_WINDOW).then(|| self.only_author()).flatten() {
            return vec![author];
        }
        let mut authors = Vec::from_iter(self.ids(range).iter().map(|ids| PeerId::author_of(ids.start.stream)));
        authors.sort_unstable();
        authors.dedup();
        authors
    }

    /// None unless one peer has made every edit. It looks at no text.
    fn only_author(self) -> Option<PeerId> {
        let author = |last: Id| PeerId::author_of(self.renumberings.first(last.into()).0.start.stream);
        let mut authors = last_ids(self.document).map(author);
        authors.next().filter(|&first| authors.all(|other| other == first))
    }

    /// Some instruments end their rows with a carriage return alone.
    pub fn is_line_start(self, position: usize) -> bool {
        position == 0
            || match &*self.slice(position - 1..position) {
                "\r" => self.slice(position..position + 1) != "\n",
                before => before == "\n",
            }
    }

    pub fn is_line_end(self, position: usize) -> bool {
        matches!(&*self.slice(position..position + 1), "" | "\n" | "\r")
    }

    /// Whether `range` is short, and has only white space.
    pub fn is_blank(self, range: &Range<usize>) -> bool {
        range.len() <= WIDEST_WINDOW && self.slice(range.clone()).trim().is_empty()
    }

    /// Whether `range` shares no line with other text.
    pub fn is_whole_lines(self, Range { start, end }: Range<usize>) -> bool {
        start < end
            && (self.is_line_start(start) && (self.is_line_start(end) || self.is_line_end(end))
                || self.is_line_end(start) && self.is_line_end(end))
    }

    /// `range`, widened until there is white space on both sides, or else a little.
    pub fn words_around(self, range: Range<usize>) -> Range<usize> {
        self.widen(range, WORD_REACH, UNBROKEN_REACH, ends_word)
    }

    /// The same, but a side with no white space within reach stays where it is. So it can be repeated.
    pub fn to_word_ends(self, range: Range<usize>) -> Range<usize> {
        self.widen(range, WORD_REACH, 0, ends_word)
    }

    /// `range`, widened only on a side where it ends within a word.
    pub fn without_half_words(self, Range { start, end }: Range<usize>) -> Range<usize> {
        let [first, last] = [start, end].map(|at| self.to_word_ends(at..at));
        (if first.end > start { first.start } else { start })..(if last.start < end { last.end } else { end })
    }

    /// `range`, widened until there is a line end on both sides.
    pub fn line_around(self, range: Range<usize>) -> Range<usize> {
        self.line_within(range, LINE_REACH)
    }

    /// The same, by `reach` at most.
    pub fn line_within(self, range: Range<usize>, reach: usize) -> Range<usize> {
        self.widen(range, reach, reach, |c| c == '\n')
    }

    /// By `otherwise` on a side where nothing `stops` it within `reach`.
    fn widen(
        self,
        Range { start, end }: Range<usize>,
        reach: usize,
        otherwise: usize,
        stops: fn(char) -> bool,
    ) -> Range<usize> {
        let before = self.slice(start.saturating_sub(reach)..start).chars().rev().take_while(|&c| !stops(c)).count();
        let after = self.slice(end..end + reach).chars().take_while(|&c| !stops(c)).count();
        let [before, after] = [before, after].map(|found| if found < reach { found } else { otherwise });
        start - before..end + after
    }
}

/// A few ids that every run of every seal is held against, several times faster than against a version alone.
pub struct IdSet {
    ids: Version,
    /// A bit for each block of counters that it has some of, in any stream. Most runs need no other look.
    blocks: [u64; 256],
}

impl IdSet {
    const BLOCK: u64 = 16;
    const BLOCKS: u64 = 256 * 64;

    pub fn of(spans: impl Iterator<Item = Span>) -> IdSet {
        let (spans, mut blocks) = (Vec::from_iter(spans), [0; _]);
        spans.iter().copied().flat_map(IdSet::blocks_of).for_each(|block| blocks[block / 64] |= 1 << (block % 64));
        IdSet { ids: spans.into(), blocks }
    }

    #[inline]
    pub fn touches(&self, ids: Span) -> bool {
        IdSet::blocks_of(ids).any(|block| self.blocks[block / 64] >> (block % 64) & 1 == 1) && self.ids.touches(ids)
    }

    #[inline]
    fn blocks_of(ids: Span) -> impl Iterator<Item = usize> {
        let first = ids.start.counter / IdSet::BLOCK;
        let end = ids.end().counter.div_ceil(IdSet::BLOCK).min(first + IdSet::BLOCKS);
        (first..end).map(|block| (block % IdSet::BLOCKS) as usize)
    }
}

/// Ids compare as these do, which takes no branch.
fn order_of(id: Id) -> u128 {
    u128::from(id.stream.0) << 64 | u128::from(id.counter)
}

/// Chinese and Japanese have no spaces, so a clause counts as a word there.
pub fn ends_word(c: char) -> bool {
    c.is_whitespace() || matches!(c, '。' | '、' | '，' | '；' | '！' | '？')
}

/// The least range that has all of these.
pub fn hull(ranges: impl IntoIterator<Item = Range<usize>>) -> Option<Range<usize>> {
    ranges.into_iter().reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))
}

/// Stretches of a text, from left to right, of which no two touch.
#[derive(Default)]
pub struct Stretches(pub Vec<Range<usize>>);

impl FromIterator<Range<usize>> for Stretches {
    fn from_iter<I: IntoIterator<Item = Range<usize>>>(ranges: I) -> Stretches {
        let mut all = Vec::from_iter(ranges);
        all.sort_unstable_by_key(|it| it.start);
        all.dedup_by(|next, last| (next.start <= last.end).then(|| last.end = last.end.max(next.end)).is_some());
        Stretches(all)
    }
}

impl Stretches {
    pub fn touching(&self, range: &Range<usize>) -> &[Range<usize>] {
        let rest = &self.0[self.0.partition_point(|it| it.end < range.start)..];
        &rest[..rest.partition_point(|it| it.start <= range.end)]
    }

    pub fn touch(&self, range: &Range<usize>) -> bool {
        !self.touching(range).is_empty()
    }
}

/// `range`, with a `margin` on each side. It may reach beyond the text's end.
pub fn widened(range: &Range<usize>, margin: usize) -> Range<usize> {
    range.start.saturating_sub(margin)..range.end + margin
}

/// Whether they overlap, or nothing lies between them.
pub fn touch(a: &Range<usize>, b: &Range<usize>) -> bool {
    a.start <= b.end && b.start <= a.end
}

pub fn covers(outer: &Range<usize>, inner: &Range<usize>) -> bool {
    outer.start <= inner.start && inner.end <= outer.end
}

/// How many bytes of whole words two texts share at their start, and then how many at their end.
pub fn common_words(a: &str, b: &str) -> (usize, usize) {
    fn shared(a: impl Iterator<Item = char>, b: impl Iterator<Item = char>) -> usize {
        let same = a.zip(b).take_while(|(a, b)| a == b).map(|(c, _)| c);
        same.fold((0, 0), |(whole, all), c| (if ends_word(c) { all + c.len_utf8() } else { whole }, all + c.len_utf8()))
            .0
    }
    let head = shared(a.chars(), b.chars());
    (head, shared(a[head..].chars().rev(), b[head..].chars().rev()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Instant;

    /// Two loggers take turns on one laptop, so each line is a run of its own.
    #[test]
    fn the_author_of_a_long_log_is_found_in_good_time_after_each_line() {
        let (mut log, renumberings, began) = (Document::new(), Renumberings::default(), Instant::now());
        let authors = |log: &Document| Text::new(log, &renumberings).authors(0..log.len());
        for line in 0..200_000 {
            log.insert(Id { stream: PeerId(1).stream(7), counter: 66 * line }, log.len(), "40 kn\n").unwrap();
            assert_eq!(authors(&log), [PeerId(1)]);
            assert!(began.elapsed().as_secs() < 60, "it has come to line {line}");
        }
        log.insert(Id { stream: PeerId(2).stream(7), counter: 0 }, 6, "calm\n").unwrap();
        assert_eq!(authors(&log), [PeerId(1), PeerId(2)]);
    }
}
