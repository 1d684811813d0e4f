//! What an author has to add to the conflicts of a text.

use super::conflicts::{self, Clash, MOST_SIDES};
use super::crossing::overlap;
use super::disputes::dispute;
use super::kept::UNCUT;
use super::passage::{Origin, Run, stand_in_a_row, stand_in_order};
use super::retyping::{Gone, dispute_over_the_end};
use super::seal::{Bounds, Demand, Key, LONGEST_REPEATED, Seal, Verdict};
use super::text::{IdSet, Text, covers, touch};
use super::twins::AddedLines;
use super::{known, latest, moves, neighbours, pairs, strays, wording};
use crate::change::Index;
use crate::identity::PeerId;
use driftline_text::{Id, Span, Version};
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// For each conflict. The newest are given.
const MOST_ANSWERS: usize = 8;
/// While more peers than this have unbroken seals in a document, many have just come back, and answers would crowd their
/// edits off the links. Those seals go within minutes, and that starts another review. A wording that would mark a garbled
/// word does not wait, since the seal that it has crossed may be among those that go.
const MOST_LATE_AUTHORS: usize = 4;
/// So many wordings that have been corrected since are brought up to date, though they call for nothing as they are.
const MOST_CORRECTED: usize = 8;
/// After so many [steps](super::text::Meter), the older wordings wait for the review's next piece.
pub const MOST_STEPS: usize = 500_000;
/// For each run of two wordings that are made one.
const STEPS_TO_JOIN_A_RUN: usize = 8;

/// One of this peer's wordings that still has a place in the text.
struct Candidate<'a> {
    ours: &'a Seal,
    /// A checkpoint that has its edit.
    cut: Index,
    extent: Range<usize>,
    is_broken: bool,
}

/// What one wording calls for.
enum Due {
    /// To the conflict that has this place among all.
    Answer(Seal, usize),
    Objection(Seal),
    /// An objection to another change in the sentence of this passage.
    Pair(Seal, Range<usize>),
}

/// What one author does about a document's seals.
#[derive(Default)]
pub struct Response {
    /// It publishes these.
    pub new: Vec<Seal>,
    /// The places of the seals that go for them.
    pub replaced: Vec<usize>,
    /// The wordings that it need keep no longer.
    pub spent: Vec<Seal>,
    /// The [key](Seal::key) of the newest wording that it has not come to.
    pub rest: Option<Key>,
}

/// Each of the author's `kept` wordings comes with a checkpoint that has its edit. Answers wait until no seal can be mended.
///
/// It goes on `from` the [`Response::rest`] of the last call. Some of the `seals` have been `mended`, each by the peer that has written it.
pub fn respond(
    text: Text,
    seals: &[&Seal],
    clashes: &[Clash],
    kept: &[(Index, Seal)],
    mended: &BTreeMap<Key, PeerId>,
    from: Option<Key>,
    is_crew: impl Fn(PeerId) -> bool,
) -> Response {
    let guards = if from.is_none() { known::needless(text, seals, clashes, kept) } else { Vec::new() };
    if !guards.is_empty() {
        return Response { replaced: guards, ..Response::default() };
    }
    let mending = if from.is_none() { neighbours::mend(text, seals, clashes, kept) } else { Default::default() };
    if mending.seals.is_empty() {
        let mut response = due(text, seals, clashes, kept, mended, from, &is_crew);
        if response.rest.is_none() {
            response.new.extend(strays::marks(text, seals, &response.new, kept, is_crew));
        }
        return response;
    }
    let (replaced, mut new): (Vec<_>, Vec<_>) = mending.seals.into_iter().unzip();
    // A mended seal no longer says which lines its author had deleted, and a spent wording takes its swap along.
    let going = BTreeSet::from_iter(replaced.iter().map(|&at| seals[at].key()));
    let marked = || {
        let left = seals.iter().copied().filter(|it| !going.contains(&it.key()));
        conflicts::find(text, &Vec::from_iter(left)).into_iter().map(|it| it.extent).collect()
    };
    let may_be_a_rival =
        |cut, theirs: &Seal| !is_crew(theirs.author()) && (may_object(cut) || going.contains(&theirs.key()));
    let (swaps, disputes): (Vec<_>, Vec<_>) =
        moved_lines(text, seals, kept, mended, marked, may_be_a_rival).into_iter().unzip();
    new.extend(disputes);
    Response { new, replaced, spent: [mending.wordings, swaps].concat(), rest: None }
}

/// Those of the `kept` wordings that the readers of `seals` lack.
fn due(
    text: Text,
    seals: &[&Seal],
    clashes: &[Clash],
    kept: &[(Index, Seal)],
    mended: &BTreeMap<Key, PeerId>,
    from: Option<Key>,
    is_crew: impl Fn(PeerId) -> bool,
) -> Response {
    let in_conflict = BTreeSet::from_iter(clashes.iter().flat_map(|clash| &clash.seals));
    let unbroken = seals.iter().enumerate().filter(|(at, _)| !in_conflict.contains(at));
    let is_crowded = BTreeSet::from_iter(unbroken.map(|(_, seal)| seal.author())).len() > MOST_LATE_AUTHORS;
    let unbroken = seals.iter().enumerate().filter(|(at, seal)| !in_conflict.contains(at) && !seal.is_answer);
    // Shipmates see each other's edits though no checkpoint says so.
    let (mut intact, mut gone) = (Vec::new(), Vec::new());
    for (_, &seal) in unbroken.filter(|(_, seal)| !kept.is_empty() && !is_crew(seal.author())) {
        match seal.judge(text) {
            Verdict::Intact(place) => intact.push((seal, place)),
            _ => gone.extend(Gone::of(text, seal)),
        }
    }
    let is_unmarked = |place: &Range<usize>| !clashes.iter().any(|clash| covers(&clash.extent, place));
    let settled = Vec::from_iter(seals.iter().copied().filter(|seal| seal.demand == Demand::Settled));
    let settlements = |edit, cut| settlements(text, &settled, edit, cut);
    let is_settled = |edit, cut, place: &Range<usize>| settlements(edit, cut).any(|it| touch(&it, place));
    let added_lines = LazyCell::new(|| AddedLines::of(text, intact.iter().map(|(seal, _)| *seal)));
    let consider = |ours: &Seal, cut: Index, given: &[usize], marked: &[Range<usize>]| {
        let object_if_retyped = |gone: Gone| {
            let mut rivals = intact.iter().filter(|(theirs, place)| {
                !theirs.demand.only_adds()
                    && may_have_crossed(ours, cut, theirs)
                    && is_unmarked(place)
                    && !is_settled(ours.edit, cut, place)
            });
            rivals.find_map(|(theirs, place)| gone.dispute_with(text, theirs, place)).map(Due::Objection)
        };
        let Some(candidate) = Candidate::of(text, ours, cut) else {
            // The markers may go within seconds of the checkpoint that has it, so this cannot wait for that.
            let is_published = || seals.iter().any(|seal| seal.key() == ours.key());
            return Gone::of(text, ours).filter(|_| may_object(cut) || is_published()).and_then(object_if_retyped);
        };
        let at = clashes.partition_point(|clash| clash.extent.end < candidate.extent.start);
        let clash = clashes.get(at).filter(|clash| touch(&clash.extent, &candidate.extent));
        // Nobody reads the sides of a crowded conflict, but a wording that sticks out of one has more to mark.
        if clash.is_some_and(|it| covers(&it.extent, &candidate.extent) && it.is_crowded(text, seals)) {
            return None;
        }
        text.charge(seals.len());
        let sticks_out = || candidate.has_a_garbled_word_outside(text, &clashes[at..]);
        let is_needed = |clash: &&Clash| {
            candidate.has_an_unbounded_rival(text, clash, seals) && sticks_out()
                || !is_crowded && given[at] < MOST_ANSWERS && candidate.answers(text, clash, seals)
        };
        let place = &candidate.extent;
        if let Some(clash) = clash.filter(is_needed) {
            return Some(Due::Answer(shortened(ours, text, &clash.extent), at));
        } else if !may_object(cut) || is_settled(ours.edit, cut, place) {
            return None;
        } else if (clash.is_none() || sticks_out()) && candidate.objects(text, seals, clash) {
            return Some(Due::Objection(shortened(ours, text, place)));
        } else if clash.is_some() {
            return None;
        } else if let Some(objection) = Gone::but_for_own_text(text, ours).and_then(object_if_retyped) {
            return Some(objection);
        }
        let beside = intact.iter().filter(|(_, theirs)| ours.bounds.has_cut_the_end || pairs::are_near(place, theirs));
        let rivals = beside.filter(|(theirs, _)| candidate.may_have_crossed(theirs));
        // What its own author has since put before it breaks a wording too.
        let is_torn = candidate.is_broken && !stand_in_a_row(text, &ours.passage.runs, None);
        if let Some(dispute) =
            rivals.clone().find_map(|(theirs, _)| dispute_over_the_end(text, [ours, theirs], is_torn))
        {
            return Some(Due::Objection(dispute));
        }
        // Lines that were put above it break a wording, and are no conflict.
        let words = &ours.passage.remains(text).filter(|_| candidate.is_broken).unwrap_or(place.clone());
        let is_whole = !candidate.is_broken
            || stand_in_a_row(text, &ours.passage.runs, None)
                && text.to_word_ends(words.clone()) == *words
                && text.is_line_start(words.start);
        let pair =
            rivals.filter(|_| is_whole).find_map(|(theirs, at)| pairs::broken_with(text, (ours, words), (theirs, at)));
        // One conflict is enough to have a sentence read.
        if let Some(pair) = pair.filter(|_| {
            !marked
                .iter()
                .cloned()
                .chain(settlements(ours.edit, cut))
                .any(|it| pairs::share_a_sentence(text, &it, words))
        }) {
            return Some(Due::Pair(with_runs_joined(pair.without_context()), words.clone()));
        }
        let twin = added_lines.dispute(text, ours, |theirs| candidate.may_have_crossed(theirs));
        if let Some((dispute, _)) = twin.filter(|(_, copy)| is_unmarked(copy) && !is_settled(ours.edit, cut, copy)) {
            return Some(Due::Objection(dispute));
        }
        let mut undone =
            gone.iter().filter(|it| candidate.may_have_crossed(it.seal) && !is_settled(it.seal.edit, UNCUT, place));
        undone.find_map(|it| it.placed_by(kept, ours, place).dispute_with(text, ours, place)).map(Due::Objection)
    };
    let (mut due, mut given, mut spare) = (Vec::new(), vec![0; clashes.len()], 0..MOST_CORRECTED);
    let mut marked = Vec::from_iter(clashes.iter().map(|clash| clash.extent.clone()));
    // Its author has seen every prompt edit, so no third peer takes it for a rival.
    let objection = |seal| Seal { is_answer: false, seen: UNCUT, follows: Vec::new(), ..seal };
    let (began, mut rest) = (text.steps(), None);
    let in_order = LazyCell::new(|| in_order(kept));
    let end = from.and_then(|from| kept.iter().position(|(_, it)| it.key() == from)).map_or(kept.len(), |at| at + 1);
    for (cut, ours) in kept[..end]
        .iter()
        .rev()
        .filter(|(cut, it)| it.seen != UNCUT && (may_object(*cut) || !clashes.is_empty() || it.is_gone_from(text)))
    {
        if text.steps() - began > MOST_STEPS && Some(ours.key()) != from {
            rest = Some(ours.key());
            break;
        }
        // Few come so far, and to bring one up to date takes a pass through the others.
        let is_corrected = |spare: &mut Range<usize>| {
            // Joined with its corrections, typing that a rival had read would pass for a side of that rival's.
            let is_near = |place: Range<usize>| {
                intact.iter().any(|(theirs, at)| pairs::are_near(&place, at) && !known::was_read_by(ours, theirs))
            };
            spare.start < spare.end
                && !ours.passage.still_stands(text)
                && ours.passage.remains(text).is_some_and(is_near)
                && spare.next().is_some()
        };
        let may_be_due = consider(ours, *cut, &given, &marked).is_some() || is_corrected(&mut spare);
        // Joined with later edits, it would pass for an ordinary wording from which someone has deleted those words.
        let has_lost_a_copy = || ours.passage.runs.iter().any(|run| ours.may_have_gone_as_spare(text, run));
        let latest = may_be_due
            .then(|| if has_lost_a_copy() { ours.clone() } else { up_to_date(text, ours, *cut, &in_order, seals) });
        let new = latest.and_then(|it| consider(&it, *cut, &given, &marked)).map(|due| match due {
            Due::Answer(seal, at) => {
                given[at] += 1;
                Seal { is_answer: true, ..seal }
            }
            Due::Pair(seal, place) => {
                marked.push(place);
                objection(seal)
            }
            Due::Objection(seal) => objection(seal),
        });
        let is_later = |new: Seal| Seal { bounds: Bounds { is_later: true, ..new.bounds }, ..new };
        due.extend(new.map(|new| (ours.clone(), if ours.bounds.is_later { is_later(new) } else { new })));
    }
    let mut bridges = Vec::<Seal>::new();
    let ends = kept.iter().filter(|(_, it)| it.seen != UNCUT && it.bounds.has_cut_the_end);
    for (cut, ours) in ends.filter(|_| !clashes.is_empty() && !is_crowded && rest.is_none()) {
        let bridge = Candidate::of(text, ours, *cut).and_then(|it| it.bridge(text, clashes, seals));
        bridges.extend(bridge.filter(|new| bridges.iter().all(|it| it.passage.right != new.passage.right)));
    }
    if rest.is_none() {
        marked.extend(due.iter().filter(|(_, it)| !it.is_answer).filter_map(|(_, it)| it.place(text)));
        due.extend(moved_lines(
            text,
            seals,
            kept,
            mended,
            || marked,
            |cut, theirs| may_object(cut) && !is_crew(theirs.author()),
        ));
    }
    let (spent, new): (_, Vec<_>) = due.into_iter().rev().unzip();
    Response { new: [new, bridges].concat(), spent, rest, ..Response::default() }
}

/// The [disputes over moved lines](moves::disputes) that are not `marked` yet, each with the swap among the `kept` that it comes from.
/// A seal `may_be_a_rival` of a swap in some cut.
fn moved_lines(
    text: Text,
    seals: &[&Seal],
    kept: &[(Index, Seal)],
    mended: &BTreeMap<Key, PeerId>,
    marked: impl FnOnce() -> Vec<Range<usize>>,
    may_be_a_rival: impl Fn(Index, &Seal) -> bool,
) -> Vec<(Seal, Seal)> {
    let (lines, marked) = (LazyCell::new(|| moves::Lines::of(text)), LazyCell::new(marked));
    let mut due = Vec::new();
    for (cut, swap) in kept.iter().filter(|(_, it)| it.seen != UNCUT) {
        let deleted = moves::deleted_by(swap);
        // A seal may be broken at a line's old place, and say nothing of its new one.
        let others = seals.iter().copied().take_while(|_| !deleted.is_empty());
        let rivals = Vec::from_iter(others.filter(|it| may_be_a_rival(*cut, it) && may_have_crossed(swap, *cut, it)));
        if !rivals.is_empty() {
            let mut all = moves::disputes(text, &lines, (swap, &deleted), &rivals, kept, mended);
            all.retain(|(_, place)| {
                !marked.iter().any(|it| it.start < place.end && place.start < it.end)
                    && !settlements(text, seals, swap.edit, *cut).any(|it| touch(&it, place))
            });
            due.extend(all.into_iter().map(|(dispute, _)| (swap.clone(), dispute)));
        }
    }
    due
}

/// The places of those settlements among `seals` whose authors had an `edit` that lies in this `cut`.
fn settlements<'a>(text: Text<'a>, seals: &'a [&Seal], edit: Id, cut: Index) -> impl Iterator<Item = Range<usize>> {
    let settled = seals.iter().filter(|seal| seal.demand == Demand::Settled && !seal.is_answer);
    let informed = settled.filter(move |it| it.has_seen(edit) || cut <= it.seen && it.seen != UNCUT);
    informed.filter_map(move |it| it.place(text))
}

/// In the order of their edits. Each start begins a stream, and those come in the order in which they were kept.
fn in_order(kept: &[(Index, Seal)]) -> Vec<&Seal> {
    let mut streams = Vec::from_iter(kept.iter().map(|(_, it)| it.edit.stream));
    streams.dedup();
    let mut all = Vec::from_iter(kept.iter().map(|(_, it)| it));
    all.sort_by_cached_key(|seal| (streams.iter().position(|&it| it == seal.edit.stream), seal.edit));
    all
}

/// `ours`, which lies in this `cut`, with those of its author's later edits that crossed the same `seals`. It is among the
/// wordings that are `in_order`.
fn up_to_date(text: Text, ours: &Seal, cut: Index, in_order: &[&Seal], seals: &[&Seal]) -> Seal {
    let rivals = Vec::from_iter(seals.iter().filter(|seal| {
        may_have_crossed(ours, cut, seal)
            || is_an_objection(seal) && seal.author() != ours.author() && !has_met(ours, seal)
    }));
    let later = in_order.rsplit(|it| it.edit == ours.edit).next().unwrap_or_default();
    let named = |seal: &Seal| IdSet::of(seal.all_runs().map(|run| run.ids));
    let (mut ours, mut ids) = (ours.clone(), named(ours));
    let most = text.steps() + MOST_STEPS;
    for later in later.iter().filter(|it| it.demand != Demand::Swap).take_while(|_| text.steps() <= most) {
        let runs = later.all_runs().count();
        text.charge(1 + runs / 8);
        let shares_an_end = std::iter::zip(ours.has_text_ends(), later.has_text_ends()).any(|(had, has)| had && has);
        if shares_an_end || later.all_runs().any(|run| ids.touches(run.ids)) {
            text.charge(STEPS_TO_JOIN_A_RUN * (runs + ours.all_runs().count()) + rivals.len());
            if let Some(both) = latest::after(&ours, later).filter(|_| !rivals.iter().any(|it| has_met(later, it))) {
                (ids, ours) = (named(&both), both);
            }
        }
    }
    ours
}

/// Whether a wording whose edit lies in this `cut` may need a seal of its own. One that no checkpoint has was published, and
/// cannot have served yet. So if its seal is gone, someone who had seen it has edited there, and is no rival.
fn may_object(cut: Index) -> bool {
    cut != UNCUT
}

fn is_an_objection(seal: &Seal) -> bool {
    seal.seen == UNCUT && !matches!(seal.demand, Demand::Disputed(_))
}

/// A wording with only as much of its context as it takes to get past `extent`, and no copy of text that stands in the document.
fn shortened(ours: &Seal, text: Text, extent: &Range<usize>) -> Seal {
    let mut seal = Seal { follows: Vec::new(), ..ours.clone() };
    let is_past = |run: &Run| text.stretches(run.ids).iter().any(|it| it.start < extent.start || extent.end < it.end);
    seal.context = seal.context.map(|side| side.iter().flat_map(|run| run.split_at_deletions(text)).collect());
    let [before, after] = &mut seal.context;
    let needed = |runs: &mut dyn Iterator<Item = &Run>| runs.take_while(|run| !is_past(run)).count();
    let left = needed(&mut seal.passage.left.iter().chain(before.iter().rev()));
    let right = needed(&mut seal.passage.right.iter().chain(&*after));
    let [has_start, has_end] = seal.bounds.has_text_ends;
    seal.bounds.has_text_ends = [has_start && left > before.len(), has_end && right > after.len()];
    seal.bounds.has_subject = false;
    before.drain(..before.len().saturating_sub(left));
    after.truncate(right);
    // Its author may not have all of a rival's deletes yet, and a corrected word is short.
    let is_a_word = seal.passage.runs.len() <= 3 && seal.passage.runs.iter().all(|run| run.ids.len <= LONGEST_REPEATED);
    let runs = seal.passage.runs.iter_mut().filter(|run| !is_a_word || run.is_added());
    for run in before.iter_mut().chain(after).chain(runs) {
        if stand_in_a_row(text, [&*run], None) {
            run.text = None;
        }
    }
    seal
}

/// A pair's seal has grown by one character at a time.
fn with_runs_joined(mut seal: Seal) -> Seal {
    seal.passage.runs.dedup_by(|next, last| {
        let is_next = !last.is_added() && !next.is_added() && last.ids.end() == next.ids.start;
        let texts = last.text.as_mut().zip(next.text.as_ref()).filter(|_| is_next);
        texts.map(|(text, more)| (text.push_str(more), last.ids.len += next.ids.len)).is_some()
    });
    seal
}

impl<'c> Candidate<'c> {
    /// None if the wording is spent.
    fn of(text: Text, ours: &'c Seal, cut: Index) -> Option<Candidate<'c>> {
        match ours.judge(text) {
            Verdict::Intact(extent) => Some(Candidate { ours, cut, extent, is_broken: false }),
            Verdict::Broken(extent) => Some(Candidate { ours, cut, extent, is_broken: true }),
            Verdict::Spent => None,
        }
    }

    /// This wording has replaced the end of the text. A rival's version of those lines stands behind all that was appended
    /// since, and readers join only seals that touch. So this is an answer that only marks the appended lines. The conflict
    /// then reaches the wording, which answers it in the next review.
    fn bridge(&self, text: Text, clashes: &[Clash], seals: &[&Seal]) -> Option<Seal> {
        let clash = clashes.iter().filter(|it| self.extent.end < it.extent.start).find(|clash| {
            clash.seals.iter().any(|&at| self.has_displaced(text, seals[at])) && self.answers(text, clash, seals)
        })?;
        let mark = dispute(text, self.extent.end..clash.extent.start, Vec::new(), self.ours.edit, UNCUT);
        Some(Seal { is_answer: true, ..mark.without_context().brief() })
    }

    /// Whether it is a side of `clash`, of which the published seals say less.
    fn answers(&self, text: Text, clash: &Clash, seals: &[&Seal]) -> bool {
        let is_late = seals.iter().any(|seal| self.is_published_as(seal) || self.has_taken_in(seal));
        let (all, mut seals) = (seals, clash.seals.iter().map(|&at| seals[at]).filter(|seal| !seal.only_marks()));
        let others = seals.clone().map(Seal::author).filter(|&author| author != self.ours.author());
        if BTreeSet::from_iter(others).len() >= MOST_SIDES {
            return false;
        }
        let says = |seal: &Seal| wording::of_seal(text, seal, &clash.extent);
        let says_all =
            |seal: &Seal| seal.is_answer || says(seal).is_some_and(|it| it.replaces == clash.extent && !it.is_partial);
        let mut published = seals.clone().filter(|seal| self.is_published_as(seal)).peekable();
        match published.peek() {
            Some(_) => !published.any(|seal| says_all(seal) || says(seal) == says(self.ours)),
            None if seals.clone().any(|seal| self.is_outdated_by(seal) && says_all(seal)) => false,
            None => {
                let is_informed =
                    seals.clone().any(|it| it.author() != self.ours.author() && self.ours.has_seen(it.edit));
                self.stands_among(text, seals.clone())
                    && (self.is_broken
                        || self.extent.is_empty()
                        || self.extent.start < clash.extent.end && clash.extent.start < self.extent.end
                        || seals.clone().any(|seal| self.has_displaced(text, seal)))
                    && !self.is_superseded(text, clash, all)
                    && !self.has_pasted_around(text, clash, seals.clone())
                    && seals.any(|seal| {
                        self.may_have_crossed(seal)
                            || is_late && is_an_objection(seal)
                            || !is_informed && self.goes_on_from(seal)
                    })
            }
        }
    }

    /// Whether it has replaced text beside a `rival` replacement, which has lost its neighbour on that side. Its own seal can be
    /// intact, though it has another version of the rival's lines.
    fn has_displaced(&self, text: Text, rival: &Seal) -> bool {
        let Seal { passage, demand, .. } = rival;
        let has_lost_it = |place: Range<usize>| match self.extent.end <= place.start {
            true => passage.start(text).is_none(),
            false => passage.right.is_some() && passage.end(text).is_none(),
        };
        !self.ours.demand.only_adds()
            && !demand.only_adds()
            && self.ours.passage.added().next().is_some()
            && (have_missed_each_other(self.ours, self.cut, rival) || is_an_objection(rival))
            && passage.remains(text).is_some_and(has_lost_it)
    }

    /// Whether all that it added stands, with nothing inside but what has crossed it. An edit that is issued again can land there.
    fn stands_among<'a>(&self, text: Text, seals: impl Iterator<Item = &'a Seal>) -> bool {
        let crossed =
            Version::from_iter(seals.filter(|it| self.may_have_crossed(it)).flat_map(|it| it.passage.added()));
        let has_crossed =
            |gap: Range<usize>| gap.start <= gap.end && text.ids(gap).into_iter().all(|ids| crossed.covers(ids));
        let mut added = self.ours.passage.runs.iter().filter(|run| run.is_added());
        added.all(|run| stand_in_order(text, [run], None, has_crossed))
    }

    /// Whether the `clash` lies within one of its pastes, which all the `parties` had. Its other keys are then no side of that.
    fn has_pasted_around<'a>(
        &self,
        text: Text,
        clash: &Clash,
        parties: impl Iterator<Item = &'a Seal> + Clone,
    ) -> bool {
        let is_around = |place: &Range<usize>| place.start < clash.extent.start && clash.extent.end < place.end;
        let mut pastes = self.ours.passage.runs.iter().filter(|run| run.origin == Origin::Pasted);
        pastes.any(|run| run.places(text).iter().any(is_around) && parties.clone().all(|it| names(it, run.ids)))
    }

    /// A seal that has lost a neighbour cannot say how far its passage reached, so only this wording would mark that word.
    fn has_a_garbled_word_outside(&self, text: Text, clashes: &[Clash]) -> bool {
        let is_marked = |place: &Range<usize>| {
            clashes.iter().take_while(|it| it.extent.start <= place.start).any(|it| covers(&it.extent, place))
        };
        self.is_broken
            && !is_marked(&self.extent)
            && self.has_lost_a_character(text)
            && self
                .ours
                .passage
                .place(text)
                .is_some_and(|place| wording::strange_words(text, place, &[self.ours]).any(|it| !is_marked(&it.0)))
    }

    fn has_lost_a_character(&self, text: Text) -> bool {
        !self.ours.passage.all_runs().all(|run| text.has_all(run.ids))
    }

    /// One who has deleted text, and has no neighbour left on a side where this wording goes beyond the `clash`.
    fn has_an_unbounded_rival(&self, text: Text, clash: &Clash, seals: &[&Seal]) -> bool {
        clash.seals.iter().map(|&at| seals[at]).any(|seal| {
            let is_unbounded = || {
                self.extent.start < clash.extent.start && seal.passage.start(text).is_none()
                    || clash.extent.end < self.extent.end && seal.passage.end(text).is_none()
            };
            let is_rival = || {
                is_an_objection(seal) && !self.ours.follows.contains(&seal.edit)
                    || !seal.demand.only_adds() && self.may_have_crossed(seal)
            };
            !seal.is_answer && is_unbounded() && is_rival()
        })
    }

    /// Whether another prompt author has typed in it since. That one's wording has this one in it, unless it has only added lines.
    fn is_superseded(&self, text: Text, clash: &Clash, seals: &[&Seal]) -> bool {
        let late = clash
            .seals
            .iter()
            .map(|&at| seals[at])
            .filter(|seal| !seal.is_answer && !seal.only_marks())
            .chain([self.ours]);
        let streams = BTreeSet::from_iter(late.clone().map(|seal| seal.edit.stream));
        let known = late.flat_map(|Seal { passage, .. }| passage.found().chain(passage.added_with_corrections(text)));
        let known = Version::from_iter(known);
        let is_known = |ids: &Span| known.covers(*ids) || streams.contains(&ids.start.stream);
        self.ours.passage.remains(text).is_some_and(|place| {
            let mut at = place.start;
            text.ids(place).chunk_by(|a, b| is_known(a) == is_known(b)).any(|all| {
                let start = at;
                at += all.iter().map(|ids| ids.len as usize).sum::<usize>();
                !is_known(&all[0]) && !text.is_whole_lines(start..at)
            })
        })
    }

    /// Whether a late edit has broken it, in a way that the edit's own seal cannot show. Typing a line anew, for one, brings
    /// back a word that was deleted from it meanwhile, and only who deleted it can tell. The seals of a conflict
    /// `beside` it get an answer, or nothing.
    fn objects(&self, text: Text, seals: &[&Seal], beside: Option<&Clash>) -> bool {
        if !self.is_broken || seals.iter().any(|seal| self.is_published_as(seal)) {
            return false;
        }
        // Whoever has deleted the end of a text takes all that rivals had put there for appended lines.
        let has_cut_it_off = |theirs: &&Seal| {
            let is_before = |place: Range<usize>| place.start <= self.extent.end;
            matches!(theirs.demand, Demand::Words | Demand::Appended)
                && theirs.passage.right.is_none()
                && self.ours.passage.end(text).is_none()
                && theirs.passage.place(text).is_none_or(is_before)
                && self.may_have_crossed(theirs)
        };
        let has_cut_the_start = |theirs: &&Seal| {
            let is_first = self.extent.start == 0 && self.ours.passage.start(text).is_none();
            is_first && theirs.demand == Demand::Words && theirs.passage.left.is_none() && self.may_have_crossed(theirs)
        };
        // What a rival went on to type stands between its seal and the remains of the text that it deleted.
        let has_pushed_it_away = |theirs: &&Seal| {
            let reaches = |place: Range<usize>| {
                place.start <= self.extent.end
                    && text
                        .authors(place.end.min(self.extent.start)..self.extent.start)
                        .iter()
                        .all(|&it| it == theirs.author())
            };
            !theirs.demand.only_adds()
                && self.ours.passage.start(text).is_none()
                && self.may_have_crossed(theirs)
                && theirs.place(text).is_some_and(reaches)
        };
        if seals.iter().any(|it| has_cut_it_off(it) || has_cut_the_start(it))
            && self.has_a_garbled_word_outside(text, &[])
        {
            return true;
        } else if !self.ours.passage.still_stands(text) {
            return false;
        } else if self.ours.passage.added().next().is_some() && seals.iter().any(has_pushed_it_away) {
            return true;
        }
        let named = Version::from_iter(self.ours.passage.all_runs().map(|run| run.ids));
        let added =
            Version::from_iter(self.ours.passage.added().filter(|ids| ids.start.stream == self.ours.edit.stream));
        let has_seen_some = |theirs: &Seal| theirs.all_runs().any(|run| added.touches(run.ids));
        // At the end of a text, its extent has all that has since been put on its line.
        let end = self.ours.passage.place(text).map_or(usize::MAX, |place| text.words_around(place).end);
        let merged = Version::from_iter(text.ids(self.extent.start..self.extent.end.min(end)));
        let line = Version::from_iter(self.ours.all_runs().map(|run| run.ids));
        let meets = |theirs: &Seal| {
            let names = |ids: &Version| theirs.all_runs().any(|run| ids.touches(run.ids));
            theirs.passage.added().any(|ids| merged.touches(ids))
                || !theirs.demand.only_adds()
                    && (names(&line) || [theirs, self.ours].iter().all(|seal| seal.passage.left.is_none()))
                    && self.has_lost_a_character(text)
                    && match theirs.judge(text) {
                        // At the end of a text, it takes what is left of ours for an appended line.
                        Verdict::Intact(place) if theirs.passage.right.is_none() && place.end <= self.extent.end => {
                            true
                        }
                        // The last line of a section that was typed anew may be one that this edit deleted.
                        Verdict::Intact(place) => {
                            touch(&place, &self.extent)
                                && (theirs.demand == Demand::Settled || has_deleted_beside(text, self.ours, theirs))
                        }
                        // Where it has lost a neighbour, it may have reached as far as ours.
                        Verdict::Broken(place) => {
                            let is_before = place.end <= self.extent.start;
                            let bound = if is_before { theirs.passage.end(text) } else { theirs.passage.start(text) };
                            names(&named) || bound.is_none() && self.has_a_garbled_word_outside(text, &[])
                        }
                        Verdict::Spent => true,
                    }
        };
        // A step that was added before a line can land behind that, if it has been typed anew.
        let is_overtaken = |Seal { demand, passage, .. }: &Seal| {
            let before = passage.start(text).zip(passage.remains(text)).map(|(start, lines)| start..lines.start);
            let is_ours = |before| text.ids(before).into_iter().any(|ids| added.touches(ids));
            *demand == Demand::Lines && passage.end(text).is_none() && before.is_some_and(is_ours)
        };
        let others = (0..seals.len()).filter(|at| beside.is_none_or(|it| !it.seals.contains(at))).map(|at| &seals[at]);
        let mut rivals = others.filter(|theirs| match theirs.demand.is_of_lines() {
            true => theirs.passage.added().any(|ids| merged.touches(ids)) && is_overtaken(theirs),
            false => meets(theirs),
        });
        rivals.any(|theirs| !has_seen_some(theirs) && self.may_have_crossed(theirs))
    }

    /// Readers prefer an answer to a seal, and would take this wording for its author's last.
    fn is_outdated_by(&self, seal: &Seal) -> bool {
        !seal.is_answer && seal.is_later_than(self.ours)
    }

    /// Whether its author made it after `seal`, and before that was broken. Then `seal` may be out of date.
    fn goes_on_from(&self, seal: &Seal) -> bool {
        let is_in_its_paste = || {
            let pasted = Version::from_iter(seal.passage.added());
            self.ours.passage.found().all(|ids| pasted.covers(ids))
        };
        let is_of_another_start = seal.author() == self.ours.author() && seal.edit.stream != self.ours.edit.stream;
        (self.ours.is_later_than(seal) || is_of_another_start && seal.newest().is_some_and(|ids| names(self.ours, ids)))
            && !self.ours.has_seen(seal.edit)
            && !is_in_its_paste()
    }

    fn is_published_as(&self, seal: &Seal) -> bool {
        seal.key() == self.ours.key()
    }

    /// Whether it has been brought up to date from its author's published `seal`, and so has another key.
    fn has_taken_in(&self, seal: &Seal) -> bool {
        let has_added = |ids: Span| self.ours.passage.added().any(|it| overlap(it, ids));
        // A guard has had the keys of its corrections all along.
        let is_a_guard = self.ours.bounds.may_be_known && !self.ours.was_typed();
        !is_a_guard && !seal.is_answer && seal.author() == self.ours.author() && seal.newest().is_some_and(has_added)
    }

    fn may_have_crossed(&self, seal: &Seal) -> bool {
        may_have_crossed(self.ours, self.cut, seal)
    }
}

/// Whether `ours`, which lies in this `cut`, was made without seeing the edit of `seal`, whose author may not have seen it.
fn may_have_crossed(ours: &Seal, cut: Index, seal: &Seal) -> bool {
    !seal.is_answer && have_missed_each_other(ours, cut, seal)
}

/// The same, of a `seal` that may be an answer.
fn have_missed_each_other(ours: &Seal, cut: Index, seal: &Seal) -> bool {
    let is_pasted = |ids: &Span| ours.passage.runs.iter().any(|run| run.ids == *ids && run.origin == Origin::Pasted);
    seal.seen < cut
        && seal.author() != ours.author()
        && !has_met(ours, seal)
        && !seal.has_seen(ours.edit)
        && !known::was_read_by(ours, seal)
        && !ours.newest().filter(is_pasted).is_some_and(|ids| names(seal, ids))
        && !(ours.demand.only_adds() && !ours.was_typed() && ours.passage.added().any(|ids| names(seal, ids)))
}

/// Whether the edit of one of the `rivals`, which stand in these places, may have brought back what that of `ours` deleted.
/// Any may once the text has taken the `most` steps.
pub fn may_have_undone(text: Text, rivals: &[(&Seal, Range<usize>)], ours: &Seal, most: usize) -> bool {
    let Some(gone) = Gone::of(text, ours) else { return false };
    rivals.iter().any(|(theirs, place)| {
        text.charge(1);
        text.steps() > most || may_have_crossed(ours, UNCUT, theirs) && gone.dispute_with(text, theirs, place).is_some()
    })
}

/// Whether `ours` has only deleted, and the new text of `theirs` stands right where it did.
fn has_deleted_beside(text: Text, ours: &Seal, theirs: &Seal) -> bool {
    let mut added = theirs.passage.added().flat_map(|ids| text.stretches(ids));
    !ours.demand.only_adds()
        && ours.passage.runs.first().is_none_or(|run| !run.is_added())
        && ours.passage.start(text).is_none()
        && ours.passage.place(text).is_some_and(|place| added.any(|it| it.end == place.start))
}

/// Whether `ours` shows that its author had the edit of `theirs`.
fn has_met(ours: &Seal, theirs: &Seal) -> bool {
    // A seal that is made afterwards has all its keys in one run.
    let is_keys = |ids: Span| theirs.passage.runs.iter().any(|run| run.ids == ids && run.origin == Origin::Typed);
    let last =
        |ids: Span| if theirs.bounds.may_be_known && is_keys(ids) { ids.start.plus(ids.len - 1).into() } else { ids };
    ours.has_seen(theirs.edit) || theirs.newest().is_some_and(|ids| names(ours, last(ids)))
}

fn names(seal: &Seal, ids: Span) -> bool {
    seal.all_runs().any(|run| run.ids.start < ids.end() && ids.start < run.ids.end())
}
