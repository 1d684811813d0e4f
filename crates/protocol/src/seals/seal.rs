//! One author's word on how a passage should read, and how a reader checks it.

use super::passage::{Origin, Origins, Passage, Run, stand_in_a_row, stand_in_order};
use super::text::{IdSet, LINE_REACH, Text, hull, widened};
pub use super::verdicts::Verdict;
use super::{entries, sections};
use crate::api::Side;
use crate::change::Index;
use crate::identity::PeerId;
use driftline_text::{Id, Span, StreamId};
use std::collections::BTreeSet;
use std::ops::Range;

/// What an author typed is in the document, so a published seal repeats it only if it is this short.
pub const LONGEST_REPEATED: u64 = 8;
/// How many runs of its context, on each side, the published seal of a deletion names.
const MOST_BEARINGS: usize = 1;
/// How many runs of its line a seal has on each side.
const MOST_CONTEXT_RUNS: usize = 12;
/// Stands for the start of a text, as if that were a character. No stream has this number.
pub const START: Span = Span { start: Id { stream: StreamId(u64::MAX), counter: 0 }, len: 1 };
const NEAR_CONTEXT: usize = 48;
const SHORTEST_PARAGRAPH: usize = 80;
const LONGEST_COMPARED: usize = 20_000;

/// What must hold of a passage.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Demand {
    /// It stands between its neighbours, just as it did.
    Words,
    /// The same, of a passage from which nothing was deleted. It may yet grow into whole lines.
    Inserted,
    /// The same, of a passage that settled a conflict.
    Settled,
    /// It is whole lines that were added. Others' lines may stand beside them, but not the same ones.
    Lines,
    /// The same at the end of the text, where two entries may well be alike.
    Appended,
    /// It is the first text of its document, and nobody else has begun one.
    FirstText,
    /// Nothing does: these wordings were at odds from the start.
    Disputed(Vec<Side>),
    /// Nothing need hold. It is its author's own note of whole lines that were replaced, and is never published. Its passage
    /// has the old lines, and then the new.
    Swap,
}

impl Demand {
    pub fn only_adds(&self) -> bool {
        *self == Demand::Inserted || self.is_of_lines()
    }

    pub fn is_of_lines(&self) -> bool {
        matches!(self, Demand::Lines | Demand::Appended | Demand::FirstText)
    }
}

/// See [`Seal::key`].
pub type Key = (Id, Option<Id>, u64);

/// What a seal says of the text beyond its passage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bounds {
    /// Its context begins where its author's text did, and ends where that did.
    pub has_text_ends: [bool; 2],
    /// Its author deleted the end of the text, so what follows the passage may be left over from there.
    pub has_cut_the_end: bool,
    /// Its lines were put under the line above them, and mean something else under another.
    pub has_subject: bool,
    /// [`Seal::follows`] has the last edits of others that its author had, and is published.
    pub names_the_seen: bool,
    /// Its lines were put right above others that its author had just added, and belong with those.
    pub has_sequel: bool,
    /// Its passage has several lines, and its author deleted from the last of them.
    pub has_cut_its_last_line: bool,
    /// Its lines are an entry of a log, which may stand beside any other: see [`entries`].
    pub is_entry: bool,
    /// Its author made it in or right beside a conflict that it could see. So it is no rival wording, and no choice may undo it.
    pub is_later: bool,
    /// It has left with its edit, which may be prompt: see `early.rs`.
    pub is_early: bool,
    /// It has no passage, and marks all that stands between the characters of its context: see `fences.rs`.
    pub has_pegs: bool,
    /// Others may have had some of its new text, and changed it without having this seal: see `known.rs`.
    pub may_be_known: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seal {
    pub demand: Demand,
    /// The last id of the last edit to the passage. The seal counts only in a text that shows that.
    pub edit: Id,
    /// Its author had seen all of this checkpoint.
    pub seen: Index,
    pub passage: Passage,
    /// The rest of the line, beyond each neighbour.
    pub context: [Vec<Run>; 2],
    /// An *answer* gives its author's side of a conflict, and raises none.
    pub is_answer: bool,
    /// What was added did not repeat the text beside it, so a second copy there is a rival's.
    pub was_unique: bool,
    /// Edits that its author had seen and is no rival of, such as those of the broken seals nearby.
    pub follows: Vec<Id>,
    pub bounds: Bounds,
}

impl Seal {
    pub fn new(text: Text, range: Range<usize>, origins: &Origins, demand: Demand, edit: Id, seen: Index) -> Seal {
        let outer = range.start.saturating_sub(1)..(range.end + 1).min(text.len());
        // Text that was typed key by key has enough runs within a few words.
        let (before, after) = match context_within(text, &outer, NEAR_CONTEXT) {
            (before, after) if before.max(after) < NEAR_CONTEXT => (before, after),
            _ => context_within(text, &outer, LINE_REACH),
        };
        let context = [outer.start - before..outer.start, outer.end..outer.end + after];
        let bounds =
            Bounds { has_text_ends: [context[0].start == 0, context[1].end == text.len()], ..Bounds::default() };
        let context = context.map(|side| Run::all_in(text, side, &Origins::default()));
        let passage = Passage::of(text, range, origins);
        let mut seal = Seal {
            demand,
            edit,
            seen,
            passage,
            context,
            is_answer: false,
            was_unique: false,
            follows: Vec::new(),
            bounds,
        };
        seal.was_unique = seal.repetition(text).is_none();
        seal
    }

    pub fn author(&self) -> PeerId {
        PeerId::author_of(self.edit.stream)
    }

    /// None unless it is a dispute.
    pub fn disputed_sides(&self) -> Option<&[Side]> {
        if let Demand::Disputed(sides) = &self.demand { Some(sides) } else { None }
    }

    /// Whether it keeps a garbled word marked, and says nothing of any wording.
    pub fn only_marks(&self) -> bool {
        self.disputed_sides().is_some_and(<[Side]>::is_empty)
    }

    pub fn is_fence(&self) -> bool {
        self.bounds.has_pegs && !self.is_answer
    }

    /// Whether it is broken from the start, and some of its passage has been deleted since.
    pub fn is_a_cut_dispute(&self, text: Text) -> bool {
        matches!(self.demand, Demand::Disputed(_)) && !self.passage.runs.iter().all(|run| text.has_all(run.ids))
    }

    /// Whether some word of its passage was added by more than one edit.
    pub fn was_typed(&self) -> bool {
        self.passage.runs.iter().any(|run| run.origin == Origin::Typed)
    }

    /// Whether it is of a later edit by the same author.
    pub fn is_later_than(&self, other: &Seal) -> bool {
        self.edit.stream == other.edit.stream && self.edit > other.edit
    }

    /// Whether it says that its author had this `edit`.
    pub fn has_seen(&self, edit: Id) -> bool {
        self.follows.iter().any(|seen| seen.stream == edit.stream && *seen >= edit)
    }

    /// Whether its author had nothing before the characters that it names, and nothing after them.
    pub fn has_text_ends(&self) -> [bool; 2] {
        let [has_start, has_end] = self.bounds.has_text_ends;
        [has_start || self.passage.left.is_none(), has_end || self.passage.right.is_none()]
    }

    /// Whether its author has deleted from the line in which its passage ends.
    pub fn has_cut_a_line(&self) -> bool {
        let is_in_a_line = |run: &Run| run.text.as_ref().is_some_and(|it| !it.contains('\n'));
        self.bounds.has_cut_its_last_line || self.demand == Demand::Words && self.passage.runs.iter().all(is_in_a_line)
    }

    /// With nothing beyond its neighbours.
    pub fn without_context(self) -> Seal {
        if self.bounds.has_pegs {
            return self;
        }
        let bounds = Bounds { has_text_ends: [false; 2], has_subject: false, ..self.bounds };
        Seal { context: Default::default(), bounds, ..self }
    }

    /// Takes its context anew from the text in which its words stand, in this `place`.
    pub fn copy_context(&mut self, text: Text, place: Range<usize>) {
        if !self.demand.is_of_lines() {
            let new = Seal::new(text, place, &Origins::default(), Demand::Words, self.edit, self.seen);
            (self.context, self.bounds.has_text_ends) = (new.context, new.bounds.has_text_ends);
        }
    }

    /// The same in every form of one seal. A guard and a correction at its start differ only in length.
    pub fn key(&self) -> Key {
        let len = self.passage.runs.iter().take_while(|_| self.bounds.may_be_known).map(|run| run.ids.len).sum();
        (self.edit, self.passage.all_runs().next().map(|run| run.ids.start), len)
    }

    /// What its edit added, or one of the few keys before that. Other additions may be those of seals that it has taken over.
    pub fn newest(&self) -> Option<Span> {
        const FEW_KEYS: u64 = 8;
        self.passage.added().filter(|ids| (ids.start..ids.end().plus(FEW_KEYS)).contains(&self.edit)).max()
    }

    /// As it is published, without what a reader needs only once it is broken.
    pub fn brief(&self) -> Seal {
        if self.bounds.has_pegs {
            return self.clone();
        }
        let mut passage = self.passage.clone();
        let is_short = passage.added().map(|ids| ids.len).sum::<u64>() <= LONGEST_REPEATED;
        for run in &mut passage.runs {
            let is_needed = run.origin == Origin::Found || run.origin == Origin::Typed && is_short;
            run.text.take_if(|_| !is_needed || matches!(self.demand, Demand::Disputed(_)));
        }
        // A rival cannot delete what was added. Without that, other characters must be able to hold the place.
        let most = if passage.added().next().is_none() { MOST_BEARINGS } else { 0 };
        let [before, after] = &self.context;
        let bearings = [&before[before.len().saturating_sub(most)..], &after[..after.len().min(most)]];
        let mut context = bearings.map(|side| Vec::from_iter(side.iter().map(|run| Run { text: None, ..*run })));
        let mut bounds = Bounds { has_text_ends: [false; 2], ..self.bounds };
        if bounds.has_subject {
            (context[0], bounds.has_text_ends[0]) = (before.clone(), self.bounds.has_text_ends[0]);
        }
        let follows = if bounds.names_the_seen { self.follows.clone() } else { Vec::new() };
        Seal { demand: self.demand.clone(), passage, context, follows, bounds, ..*self }
    }

    /// From left to right, with its neighbours and its context.
    pub fn all_runs(&self) -> impl Iterator<Item = &Run> {
        self.context[0].iter().chain(self.passage.all_runs()).chain(&self.context[1])
    }

    /// The characters near which an edit may affect it. Lines that began the text name its [`START`].
    pub fn names(&self) -> impl Iterator<Item = Span> {
        let start = (self.demand == Demand::Lines && self.passage.left.is_none()).then_some(START);
        self.all_runs().map(|run| run.ids).chain(start)
    }

    /// Whether an edit anywhere may affect it, and not only one near the characters that it names.
    pub fn is_about_all(&self) -> bool {
        self.demand == Demand::FirstText || self.bounds.has_cut_the_end || self.passage.all_runs().next().is_none()
    }

    pub fn judge(&self, text: Text) -> Verdict {
        text.verdicts.map_or_else(|| self.judge_anew(text), |known| known.get(self, || self.judge_anew(text)))
    }

    fn judge_anew(&self, text: Text) -> Verdict {
        let passage = &self.passage;
        let is_undone = passage.runs.iter().any(|run| {
            run.origin == Origin::Pasted && (run.ids.end() == self.edit.plus(1) || self.demand == Demand::Settled)
        }) && passage.added().all(|ids| text.stretches(ids).is_empty());
        let verdict = match self.demand {
            _ if is_undone => None,
            Demand::Words | Demand::Inserted | Demand::Settled => {
                self.judge_words(text).or_else(|| self.judge_by_context(text))
            }
            Demand::Lines | Demand::Appended | Demand::FirstText => self.judge_lines(text),
            Demand::Swap => None,
            Demand::Disputed(_) if self.bounds.has_pegs => self.disputed(text).map(Verdict::Broken),
            Demand::Disputed(_) if passage.runs.is_empty() => passage.place(text).map(Verdict::Broken),
            Demand::Disputed(_) => passage.remains(text).map(Verdict::Broken),
        };
        match verdict {
            Some(Verdict::Broken(_))
                if self.bounds.is_early
                    && let Some(words) = passage.whole_words(text) =>
            {
                Verdict::Intact(words)
            }
            Some(Verdict::Intact(place))
                if self.was_unique
                    && let Some(both) = self.repetition(text) =>
            {
                Verdict::Broken(text.words_around(place.start.min(both.start)..place.end.max(both.end)))
            }
            verdict => verdict.unwrap_or(Verdict::Spent),
        }
    }

    /// All that stands between the nearest live ones, if it [has pegs](Bounds::has_pegs).
    pub fn between_pegs(&self, text: Text) -> Range<usize> {
        let [left, right] = &self.context;
        let start = left.iter().rev().find_map(|peg| text.position(peg.ids.start)).map_or(0, |at| at + 1);
        let end = right.iter().find_map(|peg| text.position(peg.ids.start)).unwrap_or(text.len());
        // An edit that is issued again can change the pegs' order.
        start.min(end)..start.max(end)
    }

    /// What is left of the text that it disputes, if it does.
    pub fn disputed(&self, text: Text) -> Option<Range<usize>> {
        match self.demand {
            Demand::Disputed(_) if self.bounds.has_pegs => {
                Some(self.between_pegs(text)).filter(|it| !text.is_blank(it))
            }
            Demand::Disputed(_) => self.passage.remains(text),
            _ => None,
        }
    }

    /// Whether every character that it names has been deleted. No later edit can break it then.
    pub fn is_gone_from(&self, text: Text) -> bool {
        !self.bounds.has_pegs
            && self.all_runs().all(|run| text.stretches(run.ids).is_empty())
            && self.judge(text) == Verdict::Spent
    }

    /// Where its passage stands, with all that lies between its neighbours. None if nothing holds its place.
    pub fn place(&self, text: Text) -> Option<Range<usize>> {
        if self.bounds.has_pegs {
            return Some(self.between_pegs(text));
        }
        let between = self.passage.start(text).zip(self.passage.end(text)).map(|(start, end)| start..end);
        between.filter(|_| !self.demand.is_of_lines()).or_else(|| self.passage.place(text))
    }

    /// The stretch outside which no edit can change the verdict on it, while it is intact in this `place`.
    pub fn reach(&self, place: &Range<usize>) -> Range<usize> {
        let margin = match self.demand {
            Demand::FirstText => return 0..usize::MAX,
            // That is as far as a second copy is looked for.
            _ => place.len() + SHORTEST_PARAGRAPH + 1,
        };
        place.start.saturating_sub(margin)..place.end + margin
    }

    /// Its own author has edited the text, so any repetition beside the passage is meant. Returns whether there is a new one.
    pub fn allow_repetition(&mut self, text: Text) -> bool {
        let is_repeated = self.was_unique && self.repetition(text).is_some();
        self.was_unique &= !is_repeated;
        is_repeated
    }

    /// Where what was added stands twice, with only white space between. Two people who add the same words at one place may
    /// put them on different sides of a space. At the end of a text only a paragraph counts, since log entries may be alike.
    fn repetition(&self, text: Text) -> Option<Range<usize>> {
        let added =
            hull(self.passage.added().flat_map(|ids| text.stretches(ids))).filter(|it| it.len() <= LONGEST_COMPARED)?;
        let all = text.slice(added.clone());
        let (words, reach) = (all.trim(), added.len() + SHORTEST_PARAGRAPH);
        let is_paragraph = words.len() >= SHORTEST_PARAGRAPH && all.lines().any(str::is_empty);
        let is_entry = self.demand == Demand::Appended || self.passage.right.is_none() && !self.bounds.has_cut_the_end;
        let is_routine = self.bounds.is_entry && !entries::is_timed_heading(words.lines().next().unwrap_or_default());
        if !words.contains(char::is_alphanumeric) || is_entry && !is_paragraph || is_routine {
            return None;
        }
        let (before, after) =
            (text.slice(added.start.saturating_sub(reach)..added.start), text.slice(added.end..added.end + reach));
        let len = |all: &str, rest: &str| all.chars().count() - rest.chars().count();
        let earlier = before.trim_end().strip_suffix(words).filter(|rest| !rest.ends_with(char::is_alphanumeric));
        let later = after.trim_start().strip_prefix(words).filter(|rest| !rest.starts_with(char::is_alphanumeric));
        let earlier = earlier.map(|rest| added.start - len(&before, rest)..added.end);
        // Lines that begin or end like those around them can be added at several places with one result.
        let shifted = || {
            let left = before.chars().rev().zip(all.chars().rev()).take_while(|(a, b)| a == b).count();
            let right = after.chars().zip(all.chars()).take_while(|(a, b)| a == b).count();
            (words.contains('\n') && left + right >= added.len())
                .then(|| added.start - left..added.end + added.len() - left)
        };
        let section = || (is_entry && !self.bounds.is_entry).then(|| sections::beside(text, &self.passage, &added))?;
        let both = earlier.or(later.map(|rest| added.start..added.end + len(&after, rest)));
        let goes_on_with_an_entry = || {
            self.demand == Demand::Inserted
                && words.contains('\n')
                && entries::has_part_of_one(text, &self.passage, self.author())
        };
        both.or_else(shifted).or_else(section).filter(|_| !goes_on_with_an_entry())
    }

    /// Nothing is left of the passage or its neighbours. That is no harm if a rival has deleted whole words around it,
    /// and put nothing in their place.
    fn judge_by_context(&self, text: Text) -> Option<Verdict> {
        let [before, after] =
            self.context.each_ref().map(|side| hull(side.iter().flat_map(|run| text.stretches(run.ids))));
        let edges = before.map(|it| it.end).into_iter().chain(after.map(|it| it.start));
        let mut gap = hull(edges.map(|at| at..at))?;
        gap.start = if self.passage.left.is_none() { 0 } else { gap.start };
        gap.end = if self.passage.right.is_none() { text.line_around(gap.clone()).end } else { gap.end };
        let words = text.words_around(gap.clone());
        (!gap.is_empty() || words.start < gap.start && gap.end < words.end).then_some(Verdict::Broken(words))
    }

    fn judge_words(&self, text: Text) -> Option<Verdict> {
        let passage = &self.passage;
        let mut place = passage.place(text)?;
        let is_followed = passage.right.is_none()
            && place.end < text.len()
            && !passage.runs.last().is_some_and(|run| run.lost_ends(text)[1]);
        let may_be_entries = || text.is_line_end(place.end) || text.is_line_start(text.len());
        if is_followed && (self.demand == Demand::Settled || self.bounds.has_cut_the_end && !may_be_entries()) {
            place.end = text.len();
        } else if is_followed && !text.is_line_start(place.end) && !text.is_line_end(place.end) {
            // Lines may be appended after the last passage of a text, but nothing may go on in its line.
            place.end = text.line_around(place.clone()).end;
        } else if stand_in_a_row(text, passage.all_runs(), passage.left.is_none().then_some(0)) {
            return Some(Verdict::Intact(place));
        } else if self.demand != Demand::Settled
            && let Some(words) = entries::below_others(text, passage, self.author())
        {
            return Some(Verdict::Intact(words));
        } else if self.demand == Demand::Inserted
            && let Some(words) = entries::among_others(text, passage, self.author())
        {
            return Some(Verdict::Intact(words));
        }
        let mut extent = text.words_around(place.clone());
        // A line that was appended in one piece is no part of it.
        let next_line = || place.end..text.line_around(place.end..place.end).end + 1;
        if is_followed
            && !place.is_empty()
            && text.is_line_start(place.end)
            && text.is_line_start(next_line().end)
            && text.ids(next_line()).len() == 1
        {
            extent.end = place.end;
        }
        Some(Verdict::Broken(extent))
    }

    /// Like [`entries::without_subject`], if its `lines` depend on the one above.
    pub fn without_subject(&self, text: Text, lines: &Range<usize>) -> Option<Range<usize>> {
        entries::without_subject(text, self.bounds.has_subject.then_some(&self.context[0])?, &self.passage, lines)
    }

    /// Its `lines`, with those of others that have come between them and their sequel.
    pub fn parted_from_sequel(&self, text: Text, lines: &Range<usize>) -> Option<Range<usize>> {
        let sequel = self.passage.end(text).filter(|&end| self.bounds.has_sequel && lines.end < end)?;
        text.authors(lines.end..sequel).iter().any(|&it| it != self.author()).then_some(lines.start..sequel)
    }

    fn judge_lines(&self, text: Text) -> Option<Verdict> {
        let passage = &self.passage;
        let (lines, start, end) = (passage.remains(text)?, passage.start(text), passage.end(text));
        let is_adrift = start.is_none() && end.is_none() && passage.right.is_some();
        let has_others = |range| text.authors(range).iter().any(|&author| author != self.author());
        let has_rival =
            self.demand == Demand::FirstText && (has_others(0..lines.start) || has_others(lines.end..text.len()));
        // An entry may begin with the break that closes its author's last, or a last line that had none.
        let follows_an_entry = || {
            text.is_line_start(lines.end)
                && text.is_line_end(lines.start)
                && entries::ends_an_own_entry(text, self.author(), lines.start)
                || entries::closes_an_open_line(text, passage, self.author(), &lines)
        };
        let is_run_into =
            !text.is_whole_lines(lines.clone()) && !follows_an_entry() && !is_excused(text, passage, &lines);
        if is_adrift || has_rival || is_run_into || !stand_as_lines(text, &passage.runs) {
            let wide = text.line_around(lines.clone());
            let start = if text.is_line_end(lines.start) { lines.start } else { wide.start };
            let is_split = text.is_line_end(lines.start) && text.is_line_start(lines.end) && is_run_into;
            let end = if text.is_line_start(lines.end) { lines.end } else { wide.end };
            return Some(Verdict::Broken(if is_split {
                wide
            } else if is_adrift {
                text.to_word_ends(start..start).start..end
            } else {
                start..end
            }));
        }
        if let Some(extent) = self
            .without_subject(text, &lines)
            .or_else(|| self.parted_from_sequel(text, &lines))
            .or_else(|| (!self.bounds.is_entry).then(|| entries::mixed(text, passage, &lines))?)
        {
            let [start, end] = [extent.start, extent.end].map(|at| {
                if text.is_line_start(at) || text.is_line_end(at) { at..at } else { text.line_around(at..at) }
            });
            return Some(Verdict::Broken(start.start..end.end));
        }
        if self.demand == Demand::Lines {
            // Where a neighbour is gone, a second copy would be within its own length.
            let start = start.unwrap_or(lines.start.saturating_sub(lines.len())).min(lines.start);
            let end = end.unwrap_or(lines.end + lines.len()).clamp(lines.end, text.len());
            let far = widened(&lines, LONGEST_COMPARED.max(lines.len()));
            let mut beside = [start.max(far.start)..lines.start, lines.end..end.min(far.end)].into_iter();
            if let Some(twin) = beside.find(|beside| share_a_line(text, beside.clone(), lines.clone())) {
                return hull([twin, lines]).map(|both| {
                    Verdict::Broken(if text.is_whole_lines(both.clone()) { both } else { text.words_around(both) })
                });
            }
        }
        Some(Verdict::Intact(lines))
    }
}

/// How long a seal's context is on each side of `outer`, if its line is followed no further than `reach`.
fn context_within(text: Text, outer: &Range<usize>, reach: usize) -> (usize, usize) {
    let line = text.line_within(outer.clone(), reach);
    let len = |runs: &mut dyn Iterator<Item = &Span>| runs.take(MOST_CONTEXT_RUNS).map(|it| it.len as usize).sum();
    // A conflict takes in the nearest word of the next line, if a line end is deleted.
    let wide = text.words_around(line.start.saturating_sub(1)..(line.end + 1).min(text.len()));
    let before = len(&mut text.ids(wide.start.saturating_sub(1)..outer.start).iter().rev());
    (before, len(&mut text.ids(outer.end..wide.end + 1).iter()))
}

/// Whether `runs` stand in a row, but for whole lines that others have put between two of their lines.
fn stand_as_lines(text: Text, runs: &[Run]) -> bool {
    stand_in_order(text, runs, None, |gap| gap.start == gap.end || text.is_whole_lines(gap))
}

/// Whether each end of these `lines` that is run into is that of a paste which has been cut there. Whoever did that had seen the
/// paste, and answers for what stands beside the rest of it.
fn is_excused(text: Text, passage: &Passage, lines: &Range<usize>) -> bool {
    let is_cut = |run: Option<&Run>, end: usize| {
        run.is_some_and(|run| run.lost_ends(text)[end] && !text.stretches(run.ids).is_empty())
    };
    let ends = [(is_cut(passage.runs.first(), 0), lines.start), (is_cut(passage.runs.last(), 1), lines.end)];
    ends.iter().any(|(is_cut, _)| *is_cut)
        && ends.iter().all(|&(is_cut, at)| is_cut || text.is_line_start(at) || text.is_line_end(at))
}

/// Whether an edit that has these characters `around` it may change the verdict on `seal`.
pub fn may_affect(around: &IdSet, seal: &Seal) -> bool {
    seal.is_about_all() || seal.names().any(|ids| around.touches(ids))
}

pub fn share_a_line(text: Text, theirs: Range<usize>, ours: Range<usize>) -> bool {
    if theirs.is_empty() {
        return false;
    }
    let (theirs, ours) = (text.slice(theirs), text.slice(ours));
    let theirs = BTreeSet::from_iter(theirs.lines().map(str::trim));
    ours.lines().any(|line| line.contains(char::is_alphanumeric) && theirs.contains(line.trim()))
}
