//! How a conflict's passage reads if one side is chosen. A choice deletes only rival wordings.
//!
//! A side is a quotation, and may be old or wrong. So a character goes only if a rival's seal names it, that rival's side has it,
//! and it lies in a sentence that is in dispute. Any other stays: what was written later, and the sentences that only a rival
//! has. Where those have no clear place beside the chosen wording, the side cannot be chosen. Nor can it unless
//! the result passes a [last check](super::proof).

use super::letters::{self, Letter, Place, Word, line_breaks, spell};
use super::proof::{self, Evidence, Party};
use super::seal::{Demand, Seal};
use super::sentences::{self, Sentence};
use super::since::Since;
use super::text::{Text, covers, touch};
use super::undisputed;
use super::wording::Wording;
use crate::api::Side;
use crate::identity::PeerId;
use driftline_text::{Id, Version};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// No side of a longer passage can be chosen. Each character takes 40 bytes here, for each side.
pub const LONGEST_PASSAGE: usize = 200_000;
/// Enough of the text around a passage to see whether a sentence ends there.
const MARGIN: usize = 16;
/// How far from a passage a line is looked for that may have been moved out of it.
const FARTHEST_MOVE: usize = 5000;

/// What one author had in place of a conflict's passage.
pub struct Quotation {
    pub author: Option<PeerId>,
    pub wording: Wording,
    /// Its author is known to have deleted nothing there.
    pub only_adds: bool,
    /// Its author has not answered. It is the passage without the others' additions, so it may have later text too.
    pub is_inferred: bool,
}

impl Quotation {
    pub fn side(&self) -> Side {
        Side { author: self.author, text: self.wording.text.clone(), is_partial: self.wording.is_partial }
    }
}

/// As in [`crate::api::Conflict`].
pub struct Choices {
    pub sides: Vec<Side>,
    pub results: Vec<Option<String>>,
    pub later: Vec<Range<usize>>,
}

impl Choices {
    /// For the conflict that these `seals` make in this `extent`.
    pub fn of(text: Text, extent: Range<usize>, seals: &[&Seal], quotations: &[Quotation], since: &Since) -> Choices {
        let sides = Vec::from_iter(quotations.iter().map(Quotation::side));
        if extent.len() > LONGEST_PASSAGE {
            return Choices { results: vec![None; sides.len()], sides, later: Vec::new() };
        }
        let merged = Merged::read(text, extent, seals, quotations);
        let words = letters::words(&merged.letters);
        let place =
            |run: Range<usize>| Some(words[run.start].places().next()?..words[run.end - 1].places().last()? + 1);
        let later = runs(&words, |word| word.places().all(|at| !merged.is_named[at])).into_iter().filter_map(place);
        let results = (0..sides.len()).map(|side| merged.choose(side, since)).collect();
        Choices { results, sides, later: later.collect() }
    }

    /// The sides as they are quoted, for a new dispute. One counts as partial unless to choose it gives just that.
    pub fn quoted(self) -> Vec<Side> {
        let quote =
            |(side, result): (Side, Option<String>)| Side { is_partial: result.as_ref() != Some(&side.text), ..side };
        self.sides.into_iter().zip(self.results).map(quote).collect()
    }

    /// The sides for a dispute that takes this conflict's place. That has no ids by which to tell later text, so each side has
    /// such text in it, or else counts as partial.
    pub fn carried(self) -> Vec<Side> {
        let carry = |(side, result): (Side, Option<String>)| Side {
            author: side.author,
            is_partial: result.is_none(),
            text: result.unwrap_or(side.text),
        };
        self.sides.into_iter().zip(self.results).map(carry).collect()
    }
}

/// The carried `sides` of a dispute whose passage an edit has changed from `old` to `new`. A choice would undo that edit, so none
/// is offered.
pub fn after_an_edit(mut sides: Vec<Side>, old: &str, new: &str) -> Vec<Side> {
    sides.iter_mut().for_each(|side| side.is_partial |= old != new);
    sides
}

fn is_a_dispute(seal: &Seal) -> bool {
    matches!(seal.demand, Demand::Disputed(_))
}

/// Whether a word stands more often in a `result` than in either of its `sources`.
fn doubles_a_word(result: &[Placed], sources: [&[Word]; 2]) -> bool {
    let mut counts = BTreeMap::<String, [usize; 3]>::new();
    let result = Vec::from_iter(result.iter().map(|it| it.word));
    for (text, words) in [&result, sources[0], sources[1]].into_iter().enumerate() {
        words.iter().for_each(|word| counts.entry(word.text()).or_default()[text] += 1);
    }
    counts.into_values().any(|[result, side, merged]| result > side.max(merged))
}

/// The longest stretches of `words` that all pass the `test`.
fn runs(words: &[Word], test: impl Fn(&Word) -> bool) -> Vec<Range<usize>> {
    let mut runs = Vec::from_iter((0..words.len()).filter(|&at| test(&words[at])).map(|at| at..at + 1));
    runs.dedup_by(|next, last| (last.end == next.start).then(|| last.end = next.end).is_some());
    runs
}

/// The passage as it reads, and each side's letters in it.
struct Merged<'a> {
    text: Text<'a>,
    extent: Range<usize>,
    letters: Vec<Letter>,
    /// For each of those, whether a seal of the conflict names it.
    is_named: Vec<bool>,
    /// And whether a dispute does. Its passage has only its sides, and what merging made of them.
    is_disputed: Vec<bool>,
    ids: Vec<Id>,
    /// Those of the characters before and after the passage.
    neighbours: [Option<Id>; 2],
    /// The first letter and the last, if it was written in one piece with the word beyond. No choice may tear that apart.
    cut_at: [Option<usize>; 2],
    /// By any seal's author.
    added: Version,
    /// For each side, all that the passages of its author's seals name.
    sealed: Vec<Version>,
    /// The authors who have deleted the end of the text.
    end_cut_by: Vec<Option<PeerId>>,
    quotations: &'a [Quotation],
    sides: Vec<Vec<Letter>>,
    /// Someone has since deleted from what a side wrote.
    is_corrected: bool,
    /// The same, but for new text that a rival [may have had](super::known), and so may have deleted itself.
    is_surely_corrected: bool,
    /// Whether it begins in mid-sentence, and whether it ends so.
    is_open: [bool; 2],
    begins_a_line: bool,
}

/// A word of the result.
#[derive(Clone, Copy)]
struct Placed<'a> {
    word: Word<'a>,
    source: Source,
}

/// Between two words of the result stands the white space of the one whose source comes last here.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source {
    Chosen,
    Rival,
    Later,
}

impl<'a> Merged<'a> {
    fn read(text: Text<'a>, extent: Range<usize>, seals: &[&Seal], quotations: &'a [Quotation]) -> Merged<'a> {
        // A bare mark names later text too.
        let seals = Vec::from_iter(seals.iter().copied().filter(|seal| !seal.only_marks()));
        let passage = text.slice(extent.clone());
        let letters = Vec::from_iter(passage.chars().enumerate().map(|(at, c)| Letter { c, place: Place::At(at) }));
        let ids = text.ids(extent.clone()).into_iter().flat_map(|ids| (0..ids.len).map(move |n| ids.start.plus(n)));
        let ids = Vec::from_iter(ids);
        let neighbours = [extent.start.saturating_sub(1)..extent.start, extent.end..extent.end + 1];
        let neighbours = neighbours.map(|at| text.ids(at).pop().map(|ids| ids.start));
        let among = |named: Version| Vec::from_iter(ids.iter().map(|&id| named.contains(id)));
        let named_by = |seal: &&Seal| Vec::from_iter(seal.passage.all_runs().map(|run| run.ids));
        let is_named = among(seals.iter().flat_map(named_by).collect());
        let is_disputed = among(seals.iter().filter(|seal| is_a_dispute(seal)).flat_map(named_by).collect());
        let added: Version = seals.iter().flat_map(|seal| seal.passage.added()).collect();
        let sealed_by =
            |it: &Quotation| seals.iter().filter(|seal| Some(seal.author()) == it.author).flat_map(named_by).collect();
        let sealed = quotations.iter().map(sealed_by).collect();
        let corrected = Vec::from_iter(seals.iter().filter(|seal| {
            seal.passage.runs.iter().any(|run| (run.is_added() || is_a_dispute(seal)) && !text.has_all(run.ids))
        }));
        // Beyond a dispute, its sides are filled in from the text.
        let inner = is_disputed.iter().position(|&it| it).zip(is_disputed.iter().rposition(|&it| it));
        let is_later = |at: usize| !is_named[at] && inner.is_some_and(|(first, last)| first < at && at < last);
        let mut standing = letters::words(&letters);
        standing.retain(|word| !word.places().any(is_later));
        let side = |Quotation { wording, .. }: &Quotation| match &wording.pieces {
            Some(pieces) => letters::of_pieces(pieces, &letters, extent.start),
            None => letters::of_text(&wording.text, &standing),
        };
        let sides = quotations.iter().map(side).collect();
        let is_one_piece = |at: Range<usize>| {
            at.end <= text.len() && text.ids(at.clone()).len() == 1 && !text.slice(at).contains('\n')
        };
        let cuts = [(0, extent.start.checked_sub(2)), (ids.len().saturating_sub(1), extent.end.checked_sub(1))];
        let is_in_a_word = |at: usize| letters.get(at).is_some_and(|it| !it.c.is_whitespace());
        let cut_at = cuts.map(|(at, from)| from.filter(|&it| is_in_a_word(at) && is_one_piece(it..it + 3)).map(|_| at));
        let edges = [extent.start, extent.end];
        let is_open = edges.map(|at| {
            let before = text.slice(at.saturating_sub(MARGIN)..at);
            let mut line = before.rsplit('\n').next().unwrap_or_default().split_whitespace();
            line.next_back().is_some_and(|word| !sentences::has_a_stop(word, line.next().is_none()))
        });
        // A line that begins with a space may have lost its first word to the passage.
        let is_headless = text.is_line_start(extent.end) && text.slice(extent.end..extent.end + 1) == " ";
        let is_open = [is_open[0], (is_open[1] || is_headless) && !text.is_line_end(extent.end)];
        Merged {
            letters,
            is_named,
            is_disputed,
            ids,
            neighbours,
            cut_at,
            added,
            sealed,
            end_cut_by: seals.iter().filter(|it| it.bounds.has_cut_the_end).map(|it| Some(it.author())).collect(),
            quotations,
            sides,
            is_corrected: !corrected.is_empty(),
            is_surely_corrected: corrected.iter().any(|seal| !seal.bounds.may_be_known),
            is_open,
            begins_a_line: text.is_line_start(extent.start),
            text,
            extent,
        }
    }

    fn rivals(&self, side: usize) -> impl Iterator<Item = usize> {
        (0..self.sides.len()).filter(move |&it| it != side)
    }

    fn choose(&self, side: usize, since: &Since) -> Option<String> {
        let Quotation { author, wording, .. } = &self.quotations[side];
        let own = self.without_later_deletes(side);
        let is_whole = if wording.pieces.is_some() { own.iter().all(Letter::is_known) } else { !wording.is_partial };
        if !is_whole || self.rivals(side).any(|it| self.quotations[it].is_inferred) {
            return None;
        }
        let (own_words, all) = (letters::words(&own), letters::words(&self.letters));
        // A letter comes back only if a rival deleted it, and not whoever has made a correction since.
        let is_gone = |it: &Letter| it.at().is_none() && !it.c.is_whitespace();
        if self.is_corrected && own.iter().any(is_gone) || !self.has_a_rival_deleted_all(side, &own) {
            return None;
        }
        let is_a_rival_partial = self.rivals(side).any(|it| self.quotations[it].wording.is_partial);
        let mut may_go = self.is_disputed.clone();
        let result = self.with_undisputed(side, &own_words, &mut may_go)?;
        let result = self.with_later(result, &all, &may_go, self.is_corrected || is_a_rival_partial)?;
        let stays = BTreeSet::from_iter(result.iter().flat_map(|it| it.word.places()));
        let mut later = all.iter().flat_map(Word::places).filter(|&at| since.added.contains(self.ids[at]));
        let undoes_a_delete = |it: &Letter| match it.place {
            Place::Deleted(Some(id)) => since.outlasted.contains(id) || self.may_be_unseen(side, id),
            _ => false,
        };
        if since.has_a_side
            || !later.all(|at| stays.contains(&at))
            || result.iter().flat_map(|it| it.word.letters).any(undoes_a_delete)
        {
            return None;
        }
        // What seems later may be the wording of a rival who has yet to answer.
        let has_a_rival = self.rivals(side).any(|it| self.quotations[it].author != *author || wording.pieces.is_none());
        if !has_a_rival && result.iter().any(|it| it.source == Source::Later) {
            return None;
        }
        // Without ids, words that the side has in another order seem to be gone, and would come back beside themselves.
        if wording.pieces.is_none() && doubles_a_word(&result, [&own_words, &all]) {
            return None;
        }
        let text = self.spell_out(&result, &own);
        if !self.fits_its_lines(&result, &text) {
            return None;
        }
        let rivals = Vec::from_iter(self.rivals(side).map(|it| (it, self.without_later_deletes(it))));
        let parties = [(side, &own)].into_iter().chain(rivals.iter().map(|(at, letters)| (*at, letters)));
        let parties = parties.map(|(at, letters)| {
            let Quotation { author, wording, only_adds, .. } = &self.quotations[at];
            let (words, has_ids) = (letters::words(letters), wording.pieces.is_some());
            let is_whole = has_ids && !wording.is_partial;
            Party {
                letters,
                words,
                named: &self.sealed[at],
                has_ids,
                is_whole,
                only_adds: *only_adds,
                has_cut_the_end: self.end_cut_by.contains(author),
            }
        });
        let evidence = Evidence {
            merged: &all,
            ids: &self.ids,
            neighbours: self.neighbours,
            parties: &Vec::from_iter(parties),
            is_a_rival_partial,
            added: &self.added,
            may_have_been_moved: &|sentence| self.may_have_been_moved(side, sentence),
            is_open: self.is_open,
            is_corrected: self.is_surely_corrected,
        };
        let is_later = |it: &Placed| it.source == Source::Later && it.word.places().any(|at| !self.is_named[at]);
        let (words, are_later): (Vec<_>, Vec<_>) = result.iter().map(|it| (it.word, is_later(it))).unzip();
        (proof::holds(&evidence, &text, &words, &are_later) && undisputed::are_spared(&evidence, &words))
            .then_some(text)
    }

    /// Whether a `result`, spelt as this `text`, tears no line at the passage's edges, and does not end one that has an end.
    fn fits_its_lines(&self, result: &[Placed], text: &str) -> bool {
        let has = |word: Option<&Placed>, at: usize| word.is_some_and(|it| it.word.places().any(|it| it == at));
        let last = result.last().filter(|it| it.source != Source::Chosen);
        // A rival's line that has run into the chosen side's, whose end was deleted, would go with that choice.
        let has_lost_its_end = |it: &Placed| it.word.after.last().is_some_and(|it| it.c == '\n' && it.at().is_none());
        let has_run_on = result.last().is_some_and(has_lost_its_end) && !self.text.is_line_start(self.extent.end);
        let is_ended_twice = text.ends_with('\n')
            && (has_run_on || has(last, self.letters.len().saturating_sub(1)))
            && self.neighbours[1].is_some()
            && self.text.is_line_end(self.extent.end);
        let mut edges = self.cut_at.into_iter().zip([result.first(), result.last()]);
        let goes_on = self.is_open[1]
            && self.sides.iter().filter_map(|it| it.last()?.at()).any(|at| result.iter().any(|it| has(Some(it), at)));
        !(is_ended_twice || goes_on && text.ends_with('\n'))
            && edges.all(|(at, word)| at.is_none_or(|at| has(word, at)))
    }

    /// Whether a rival of this `side` has typed a line near the passage that has all which is gone of its `sentence`.
    fn may_have_been_moved(&self, side: usize, sentence: &[Word]) -> bool {
        let all = Vec::from_iter(sentence.iter().flat_map(|word| word.letters.iter().chain(word.after)).copied());
        let gone = all.chunk_by(|a, b| a.at().is_none() == b.at().is_none()).filter(|it| it[0].at().is_none());
        let Some(old) = gone.clone().find_map(|it| self.id(&it[0])) else { return false };
        let pieces = Vec::from_iter(gone.map(spell));
        if !pieces.concat().contains(char::is_alphanumeric) {
            return false;
        }
        let Range { start, end } = self.extent;
        let is_a_rivals = |at: usize| {
            let is_new = |id: Id| id.stream != old.stream || id > old;
            let is_by = |id: Id, rival: usize| self.quotations[rival].author == Some(PeerId::author_of(id.stream));
            // The text in which the sentence stood goes on there.
            let is_of_its_run =
                || self.text.ids(end.min(at + 1)..at + 1).iter().map(|it| it.start.stream).eq([old.stream]);
            let id = self.text.ids(at..at + 1).pop().map(|ids| ids.start);
            id.is_some_and(|id| is_new(id) && self.rivals(side).any(|rival| is_by(id, rival))) && !is_of_its_run()
        };
        let around = [start.saturating_sub(FARTHEST_MOVE)..start, end..end + FARTHEST_MOVE];
        around.into_iter().any(|range| {
            let mut next = range.start;
            self.text.slice(range).split_inclusive('\n').any(|line| {
                let (at, len) = (next, line.chars().count());
                next += len;
                let rest = pieces.iter().try_fold(line, |rest, piece| Some(rest.split_once(piece.trim())?.1));
                rest.is_some() && is_a_rivals(at + len / 2)
            })
        })
    }

    /// Whether a `side`'s author wrote this letter, and no rival names it or a later one. Then no rival need have deleted it.
    fn may_be_unseen(&self, side: usize, id: Id) -> bool {
        let has_had_it =
            |rival: usize| self.sealed[rival].spans().any(|it| it.start.stream == id.stream && it.end() > id);
        let is_another = |&rival: &usize| self.quotations[rival].author != self.quotations[side].author;
        self.quotations[side].author == Some(PeerId::author_of(id.stream))
            && !self.rivals(side).filter(is_another).any(has_had_it)
    }

    /// Whether each stretch of its `own` letters that is gone lies where some rival's wording is known in full.
    fn has_a_rival_deleted_all(&self, side: usize, own: &[Letter]) -> bool {
        let is_unknown = |it: &Letter| it.place == Place::Unknown;
        let unknown = Vec::from_iter(self.rivals(side).map(|it| letters::gaps(&self.sides[it], is_unknown)));
        let gone = letters::gaps(own, |it| matches!(it.place, Place::Deleted(Some(_))) && !it.c.is_whitespace());
        let is_known = |gap: &Range<usize>| unknown.iter().any(|all| !all.iter().any(|it| touch(it, gap)));
        gone.iter().all(is_known)
    }

    /// A deleted character that every side had was deleted by none of them.
    fn without_later_deletes(&self, side: usize) -> Vec<Letter> {
        let own = &self.sides[side];
        let mut had = vec![0; own.len()];
        for theirs in self.rivals(side).map(|it| &self.sides[it]) {
            let id = |it: &Letter| if let Place::Deleted(id) = it.place { id } else { None };
            let deleted = BTreeSet::from_iter(theirs.iter().filter_map(id));
            let mut shared =
                BTreeSet::from_iter((0..own.len()).filter(|&at| id(&own[at]).is_some_and(|id| deleted.contains(&id))));
            if self.is_corrected && self.quotations[side].wording.pieces.is_none() {
                let (ours, theirs) = (letters::words(own), letters::words(theirs));
                let len = |word: &Word| word.letters.len() + word.after.len();
                let first = ours.first().map_or(0, |it| it.before.len());
                let spans =
                    Vec::from_iter(ours.iter().scan(first, |at, it| Some(std::mem::replace(at, *at + len(it))..*at)));
                for (a, b) in letters::same_words(&ours, &theirs) {
                    if ours[a].places().chain(theirs[b].places()).next().is_none() {
                        shared.extend(spans[a].clone().filter(|&at| !matches!(own[at].c, '\r' | '\n')));
                    }
                }
            }
            shared.into_iter().for_each(|at| had[at] += 1);
        }
        own.iter().zip(had).filter(|&(_, had)| had == 0 || had + 1 < self.sides.len()).map(|(&it, _)| it).collect()
    }

    /// The `own` words of a side, with the sentences that only its rivals have. Notes that the rest of their wordings `may_go`.
    fn with_undisputed<'w>(&'w self, side: usize, own: &[Word<'w>], may_go: &mut [bool]) -> Option<Vec<Placed<'w>>> {
        let mut taken = BTreeSet::from_iter(own.iter().flat_map(Word::places));
        let mut added = vec![Vec::new(); own.len() + 1];
        let mut yielded = self.deleted_beside(side, own);
        let mut unclaimed = self.deleted_lines(own);
        for rival in self.rivals(side) {
            let words = letters::words(&self.sides[rival]);
            let mut all = sentences::pair(own, &words, self.is_open);
            let texts = |words: &[Word]| Vec::from_iter(words.iter().map(Word::text));
            let differs = |it: &Sentence| {
                it.ours.clone().is_some_and(|ours| texts(&own[ours]) != texts(&words[it.words.clone()]))
            };
            all.retain(|it| {
                it.ours.is_some()
                    || words[it.words.clone()].iter().flat_map(Word::places).any(|at| !taken.contains(&at))
            });
            unclaimed.retain(|line| !all.iter().filter_map(|it| it.ours.as_ref()).any(|it| covers(line, it)));
            let is_reworded =
                |it: &Sentence| it.ours.is_none() && self.has_deleted_from(side, &words[it.words.clone()]);
            let is_explained = all.iter().any(|it| differs(it) || is_reworded(it));
            let unpaired = Vec::from_iter(all.iter().filter(|it| it.ours.is_none()));
            // If no sentence has two versions, the rival may have replaced one with another that has no word in common with it.
            let odd = sentences::odd_one(own, &all, !self.is_open[0]).map(|it| &own[it]);
            let has_no_ids = self.quotations[side].wording.pieces.is_none();
            let is_the_wording = match unpaired[..] {
                [_] if has_no_ids && odd.is_some_and(|it| it.iter().flat_map(Word::places).next().is_none()) => true,
                _ if is_explained || self.quotations[side].only_adds => false,
                [] => false,
                [only] if self.is_a_fragment(&words, only.words.clone()) => true,
                _ if self.quotations[rival].only_adds && !self.is_a_fragment(&words, 0..words.len()) => false,
                [only] if self.is_in_an_old_line(side, &words[only.words.clone()]) => true,
                [only] if odd.is_some_and(|it| sentences::share_a_word(it, &words[only.words.clone()])) => true,
                _ => return None,
            };
            let mut next = 0;
            for it in &all {
                let (sentence, ours) = (&words[it.words.clone()], it.ours.clone());
                let is_gone = |words: &[Word]| words.iter().flat_map(|it| it.letters).any(|it| it.at().is_none());
                let yields = |ours: &Range<usize>| {
                    let ours = &own[ours.clone()];
                    (differs(it) || is_gone(ours)) && self.has_left_alone(side, ours)
                        || differs(it) && self.is_built_on(ours, sentence)
                };
                if let Some(ours) = ours.clone().filter(yields) {
                    for word in ours.clone().filter(|&word| yielded.insert(word)) {
                        own[word].places().for_each(|at| _ = taken.remove(&at));
                    }
                    next = ours.end;
                } else if ours.is_some() || is_the_wording || is_reworded(it) {
                    sentence.iter().flat_map(Word::places).for_each(|at| may_go[at] = self.is_named[at]);
                    next = ours.map_or(next, |it| it.end);
                    continue;
                }
                // It keeps its order with the sentences that only this side has.
                let start = sentence.iter().flat_map(Word::places).next();
                let before = own[next..].iter().take_while(|it| it.places().next().is_some_and(|at| Some(at) < start));
                next = self.nearest_gap(own, next..next + before.count(), &words, it.words.clone());
                for &word in sentence.iter().filter(|it| it.places().next().is_some()) {
                    if !word.letters.iter().all(|it| it.at().is_some_and(|at| taken.insert(at))) {
                        return None;
                    }
                    added[next].push(Placed { word, source: Source::Rival });
                }
            }
        }
        if unclaimed.into_iter().flatten().any(|word| !yielded.contains(&word)) {
            return None;
        }
        let chosen = |(at, &word)| (!yielded.contains(&at)).then_some(Placed { word, source: Source::Chosen });
        let own = own.iter().enumerate().map(chosen).chain([None]);
        Some(added.into_iter().zip(own).flat_map(|(added, own)| added.into_iter().chain(own)).collect())
    }

    /// Where among a side's `own` words a `sentence` of a `rival` may stand: as late `within` these places as tears no sentence,
    /// nor any line if it begins one.
    fn nearest_gap(&self, own: &[Word], within: Range<usize>, rival: &[Word], sentence: Range<usize>) -> usize {
        let begins_a_line = line_breaks(rival[sentence.start].before) > 0 || sentence.start == 0 && !self.is_open[0];
        let is_a_gap = |&at: &usize| match own[..at].last() {
            None => !self.is_open[0] || !begins_a_line || own.first().is_none_or(|it| line_breaks(it.before) > 0),
            Some(word) => {
                line_breaks(word.after) > 0
                    || at == own.len() && !self.is_open[1]
                    || !begins_a_line && sentences::has_a_stop(&word.text(), line_breaks(word.before) > 0)
            }
        };
        let earlier = (within.start..=within.end).rev().find(is_a_gap);
        earlier.or_else(|| (within.end..=own.len()).find(is_a_gap)).unwrap_or(within.end)
    }

    fn id(&self, letter: &Letter) -> Option<Id> {
        letter.id(&self.ids)
    }

    /// Whether this `side` is known not to have changed this `sentence` of its own: it lies outside its seals' passages, or it
    /// was there before, and still has consecutive ids.
    fn has_left_alone(&self, side: usize, sentence: &[Word]) -> bool {
        let (before, after) = (sentence[0].before, sentence[sentence.len() - 1].after);
        let inner = Vec::from_iter(sentence.iter().flat_map(|word| word.letters.iter().chain(word.after)));
        let all =
            before.last().into_iter().chain(inner[..inner.len() - after.len()].iter().copied()).chain(after.first());
        let Some(all) = all.map(|it| Some((self.id(it)?, it.c))).collect::<Option<Vec<_>>>() else { return false };
        let has_its_start = !before.is_empty() || self.neighbours[0].is_some_and(|id| id.plus(1) == all[0].0);
        let is_in_one_piece = has_its_start && !after.is_empty() && all.is_sorted_by(|a, b| a.0.plus(1) == b.0);
        let mut ids = all.iter().filter(|it| it.1 != '\n').map(|it| it.0);
        self.quotations[side].wording.pieces.is_some()
            && ids.all(|id| !self.sealed[side].contains(id) || is_in_one_piece && !self.added.contains(id))
    }

    /// Whether a `rival`'s sentence has every letter that was added to a side's `own`. Its author had seen those, and came later.
    fn is_built_on(&self, own: &[Word], rival: &[Word]) -> bool {
        let ids = |words: &[Word]| Vec::from_iter(words.iter().flat_map(|it| it.letters).filter_map(|it| self.id(it)));
        let (mut added, theirs) = (ids(own), BTreeSet::from_iter(ids(rival)));
        added.retain(|&id| self.added.contains(id));
        !added.is_empty() && added.iter().all(|id| theirs.contains(id))
    }

    /// Among a side's `own` words, those of the sentences that a rival has deleted, if it has changed none of them. They are
    /// then in no dispute, and do not come back.
    fn deleted_beside(&self, side: usize, own: &[Word]) -> BTreeSet<usize> {
        let mut all = sentences::split(own, !self.is_open[0]);
        all.retain(|it| own[it.clone()].iter().flat_map(|word| word.letters).any(|it| it.at().is_none()));
        if !all.iter().all(|it| self.has_left_alone(side, &own[it.clone()])) {
            return BTreeSet::new();
        }
        all.into_iter().filter(|it| own[it.clone()].iter().flat_map(Word::places).next().is_none()).flatten().collect()
    }

    /// Among a side's `own` words, the lines that are gone, and show no change by anyone. Unless a rival has another version of
    /// one, it may have been moved, and to bring it back would double it.
    fn deleted_lines(&self, own: &[Word]) -> Vec<Range<usize>> {
        let lines = own.chunk_by(|word, _| line_breaks(word.after) == 0);
        let lines = lines.scan(0, |at, line| Some(std::mem::replace(at, *at + line.len())..*at));
        let is_deleted = |line: &Range<usize>| {
            let (words, last) = (&own[line.clone()], &own[line.end - 1]);
            let letters = words.iter().flat_map(|it| it.letters.iter().chain(it.after));
            let letters = letters.take_while(|it| it.c != '\n').map(|it| self.id(it).filter(|_| it.at().is_none()));
            line_breaks(words[0].before) > 0
                && line_breaks(last.after) > 0
                && letters.collect::<Option<Vec<_>>>().is_some_and(|ids| ids.is_sorted_by(|a, b| a.plus(1) == *b))
        };
        lines.filter(is_deleted).collect()
    }

    /// Whether a rival's `sentence` has a letter that is gone, and that this `side` lacks.
    fn has_deleted_from(&self, side: usize, sentence: &[Word]) -> bool {
        let mut letters = sentence.iter().flat_map(|word| word.letters).filter(|it| it.c.is_alphanumeric());
        let gone = letters.find(|it| matches!(it.place, Place::Deleted(Some(_))));
        !self.is_corrected && gone.is_some_and(|it| !self.sides[side].contains(it))
    }

    /// Whether this `part` of a side's `words` goes on with a sentence that lies partly outside the passage.
    fn is_a_fragment(&self, words: &[Word], part: Range<usize>) -> bool {
        part.start == 0 && self.is_open[0] && line_breaks(words[0].before) == 0
            || part.end == words.len() && self.is_open[1] && line_breaks(words[part.end - 1].after) == 0
    }

    /// Whether this `side` has each line break around a rival's `sentence` too, so that the line is not the rival's own.
    fn is_in_an_old_line(&self, side: usize, sentence: &[Word]) -> bool {
        let spaces = sentence.iter().flat_map(|word| word.before.iter().chain(word.after));
        let mut breaks = spaces.filter(|it| it.c == '\n' && self.id(it).is_some());
        sentence.iter().flat_map(|word| word.letters).all(Letter::is_known)
            && breaks.all(|it| self.sides[side].contains(it))
    }

    /// Adds to the words that are `kept` those among `all` of the passage that have any other letter which must stay.
    /// A rival's wording `is_in_doubt` if it has been corrected since, or is known only in part.
    fn with_later<'w>(
        &self,
        kept: Vec<Placed<'w>>,
        all: &[Word<'w>],
        may_go: &[bool],
        is_in_doubt: bool,
    ) -> Option<Vec<Placed<'w>>> {
        let owners = kept.iter().enumerate().flat_map(|(n, it)| it.word.places().map(move |at| (at, n)));
        let owners = BTreeMap::from_iter(owners);
        let owners_of = |word: &Word| BTreeSet::from_iter(word.places().filter_map(|at| owners.get(&at).copied()));
        let (mut added, mut corrected) = (vec![Vec::new(); kept.len() + 1], BTreeSet::new());
        for run in runs(all, |word| word.places().any(|at| !may_go[at] && !owners.contains_key(&at))) {
            let mut replaced = Vec::new();
            for word in &all[run.clone()] {
                let of = owners_of(word);
                let is_within = |&it: &usize| kept[it].word.letters.iter().all(|it| word.letters.contains(it));
                if of.len() > 1
                    || !of.iter().all(is_within)
                    || word.places().any(|at| may_go[at] && !owners.contains_key(&at))
                {
                    return None;
                }
                replaced.extend(of);
            }
            let (first, last) = (all[run.start], all[run.end - 1]);
            let left = all[..run.start].last().filter(|_| line_breaks(first.before) == 0).map(owners_of);
            let right = all.get(run.end).filter(|_| line_breaks(last.after) == 0).map(owners_of);
            // It may have replaced a word of the wording that would go, or be the rest of that wording's line.
            if is_in_doubt && [&left, &right].into_iter().flatten().any(BTreeSet::is_empty) {
                return None;
            }
            let after_its_line = || {
                let nearest = all[..run.start].iter().rev().find_map(|it| owners_of(it).pop_last());
                let end = |from| (from..kept.len()).find(|&at| line_breaks(kept[at].word.after) > 0);
                nearest.map_or(0, |at| end(at).map_or(kept.len(), |at| at + 1))
            };
            let at = (replaced.first().copied())
                .or((run.end == all.len()).then_some(kept.len()))
                .or((run.start == 0).then_some(0))
                .or_else(|| Some(left.as_ref()?.last()? + 1))
                .or_else(|| right.as_ref()?.first().copied())
                .or_else(|| (left.is_none() && right.is_none()).then(after_its_line))?;
            added[at].extend(all[run].iter().map(|&word| Placed { word, source: Source::Later }));
            corrected.extend(replaced);
        }
        let kept = kept.into_iter().enumerate().map(|(at, it)| (!corrected.contains(&at)).then_some(it)).chain([None]);
        Some(added.into_iter().zip(kept).flat_map(|(added, kept)| added.into_iter().chain(kept)).collect())
    }

    /// Puts white space between the `words`. The chosen side had these letters of its `own`.
    fn spell_out(&self, words: &[Placed], own: &[Letter]) -> String {
        let Some((first, last)) = words.first().zip(words.last()) else { return spell(own) };
        let (starts, ends) =
            (|it: &Placed| it.word.letters[0].at(), |it: &Placed| Some(it.word.letters.last()?.at()? + 1));
        // What stands between two words that are neighbours already is left alone, unless a side has had a hand in it.
        let standing = |start: Option<usize>, end: Option<usize>, is_chosen: bool| {
            let (range, is_space) = (start?..end?, |it: &Letter| it.c.is_whitespace());
            let space = self.letters.get(range.clone()).filter(|it| it.iter().all(is_space))?;
            (!is_chosen || self.is_named[range].contains(&false)).then_some(space)
        };
        let own_words = letters::words(own);
        let head = own_words.first().map_or(if self.begins_a_line { &[] } else { first.word.before }, |it| it.before);
        let goes_on = self.is_open[1] && last.source != Source::Chosen && ends(last) == Some(self.letters.len());
        let tail = if goes_on { &[] } else { own_words.last().map_or(last.word.after, |it| it.after) };
        let mut text = spell(standing(Some(0), starts(first), first.source != Source::Later).unwrap_or(head));
        for (left, right) in words.iter().zip(&words[1..]) {
            let (after, before) = (left.word.after, right.word.before);
            let is_later = left.source.max(right.source) == Source::Later;
            let rank =
                |space: &[Letter], source| (!space.is_empty(), if is_later { 0 } else { line_breaks(space) }, source);
            let space = if rank(after, left.source) >= rank(before, right.source) { after } else { before };
            let space = standing(ends(left), starts(right), !is_later).filter(|it| !it.is_empty()).unwrap_or(space);
            text += &left.word.text();
            // Two texts that each lacked a last line break.
            text +=
                &if space.is_empty() && left.source != right.source && !is_later { "\n".into() } else { spell(space) };
        }
        let tail = standing(ends(last), Some(self.letters.len()), last.source != Source::Later).unwrap_or(tail);
        text + &last.word.text() + &spell(tail)
    }
}
