//! What one local edit does to a document's seals. It is worked out from the text before the edit and the text after.
//!
//! Whoever edits under an intact seal removes it, and covers all of its passage with a seal of their own. So only an edit
//! that was made without seeing a seal can break it.

use super::changed::{Changed, Stretch};
use super::disputes::{LONGEST_CHOSEN, Touched};
use super::known::{Exposure, is_of_new_text};
use super::notes::{Cause, Note};
use super::passage::{Origin, Origins, Passage, Run};
use super::seal::{Bounds, Demand, Key, START, Seal, Verdict, may_affect};
use super::text::{IdSet, Stretches, Text, covers, widened};
use super::{conflicts, entering, entries, moves};
use crate::change::Index;
use crate::identity::PeerId;
use driftline_text::{Id, Span, Version};
use std::cell::LazyCell;
use std::ops::Range;

/// A passage with more runs is divided, so that a keystroke costs the same however long its author has been typing.
const MOST_RUNS: usize = 32;
/// Added lines are divided only at a line's end, up to this many.
const MOST_RUNS_IN_A_LINE: usize = 256;
/// Lines at the end of a text that are longer than this keep their seal, and further ones begin another. Each edit seals its
/// whole passage anew, and a logger never pauses.
const LONGEST_APPENDED: usize = 32_000;
/// An edit is held only against the seals that name a character within this many of it.
pub const NEAR: usize = 80;
const MOST_FOLLOWED: usize = 8;
/// Lines that are added one by one in one place all name the same neighbour, so each edit there is held against all their seals.
/// Once an author has so many, its next edit takes them over, and gives them nearer neighbours.
const MOST_WITH_ONE_NEIGHBOUR: usize = 16;

/// A stretch of the new text that needs a seal.
pub struct Part {
    pub range: Range<usize>,
    /// Nothing has been deleted there but what the author had just added.
    pub only_adds: bool,
}

/// What the author of an edit says of the new text, beyond what it has changed.
#[derive(Clone, Copy)]
pub enum Word<'a> {
    /// These stretches read as they were meant to.
    Vouches(&'a [Range<usize>]),
    /// The same, of an edit that puts deleted text back. That is a replacement, however long ago the delete was.
    Undoes(&'a [Range<usize>]),
    /// It is a settlement of these stretches. Its seals are the record of just what it has typed.
    Settles(&'a [Range<usize>]),
    /// The same, of a restore. One that is too long for one edit has typed these ids in its earlier parts.
    Restores(Option<Span>),
}

/// What the new seals of an edit are about.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Occasion {
    Edit,
    FirstText,
    Undo,
    Settlement,
}

/// A pending seal whose passage the edit goes on with.
struct Continued {
    /// Its place in the list.
    at: usize,
    /// In the old text.
    range: Range<usize>,
    only_adds: bool,
    is_a_guard: bool,
    /// It is past [`LONGEST_APPENDED`].
    is_full: bool,
}

/// What was found before an edit.
pub struct Sealing {
    changed: Changed,
    /// For each changed stretch.
    only_adds: Vec<bool>,
    /// Where whole lines will stand in the place of others, with the runs of those.
    swaps: Vec<(Range<usize>, Vec<Run>)>,
    /// Where in the new text it has deleted part of a line, or an edit has whose seal it may take over.
    cuts: Stretches,
    is_first_text: bool,
    has_cut_the_end: bool,
    /// Where in the new text it has touched a conflict, or gone on with an edit that did.
    later: Stretches,
    origins: Origins,
    /// What the continued seals had found, if another seal may call it pasted.
    found: Version,
    continued: Vec<Continued>,
    /// The places of the published seals that the edit may affect, with their verdicts.
    near: Vec<(usize, Verdict)>,
    conflicts: Vec<Touched>,
    /// The places of the published seals that go on as [guards](super::known), and how those and the pending ones had their text.
    guards: Vec<usize>,
    guarded: Origins,
    /// Others may have some of the text that its own seals will be about.
    may_be_known: bool,
}

/// What is to be done after an edit.
pub struct Sealed {
    pub new: Vec<Seal>,
    /// Those of them that are [guards](super::known).
    pub guards: Vec<Key>,
    /// The places of the pending seals that go, in order, each with where its passage now stands.
    pub continued: Vec<(usize, Range<usize>)>,
    /// Those of the published seals that go, in order.
    pub removed: Vec<usize>,
    /// The conflicts that it has settled, or begun to delete.
    pub dormant: Vec<Note>,
    /// The sentences that it has cut out of conflicts which stay.
    pub parts: Vec<Note>,
}

impl Sealing {
    /// `pending` must have those of the pending seals that are near the edit.
    pub fn before(
        text: Text,
        changed: Changed,
        pending: &[&Seal],
        published: &[&Seal],
        is_settling: bool,
        exposure: &Exposure,
    ) -> Sealing {
        // Most edits have no published seal to look for.
        let around = IdSet::of((!published.is_empty()).then(|| ids_near(text, &changed)).into_iter().flatten());
        let mut continued = Vec::from_iter(pending.iter().enumerate().filter_map(|(at, seal)| {
            let Verdict::Intact(range) = seal.judge(text) else {
                return None;
            };
            let pasted = LazyCell::new(|| {
                let mut all = Vec::from_iter(pastes(text, seal));
                all.sort_unstable_by_key(|it| it.start);
                all
            });
            let is_inside_a_paste = |old: &Range<usize>| {
                let words = text.words_around(old.clone());
                let earlier = &pasted[..pasted.partition_point(|it| it.start < words.start)];
                earlier.last().is_some_and(|it| words.end < it.end)
            };
            let goes_on = changed.touching(&range).iter().any(|it| !is_inside_a_paste(&it.old));
            let is_full = matches!(seal.demand, Demand::Appended | Demand::FirstText)
                && range.len() > LONGEST_APPENDED
                && text.is_line_start(range.end);
            goes_on.then_some(Continued { at, range, only_adds: seal.demand.only_adds(), is_a_guard: false, is_full })
        }));
        let near = published.iter().enumerate().filter(|(_, seal)| may_affect(&around, seal));
        let near = Vec::from_iter(near.map(|(at, seal)| (at, seal.judge(text))));
        let touched = near.iter().filter_map(|(at, verdict)| match verdict {
            Verdict::Intact(place) if !published[*at].is_answer && !changed.touching(place).is_empty() => {
                Some((*at, place))
            }
            _ => None,
        });
        // Of a guard and the correction inside it, the keys go on with the correction.
        let innermost = touched.clone().map(|(at, place)| (published[at], place));
        let innermost = innermost.chain(continued.iter().map(|it| (pending[it.at], &it.range)));
        let innermost = innermost.min_by_key(|(seal, place)| (exposure.has(seal), place.len()));
        let typed_on =
            innermost.filter(|(seal, place)| exposure.has(seal) && exposure.types_on(text, &changed, seal, place));
        let typed_on = typed_on.map(|(seal, _)| seal);
        let is_a_guard = |seal: &Seal| exposure.has(seal) && typed_on.is_none_or(|it| !std::ptr::eq(it, seal));
        let may_be_known = exposure.is_heard || typed_on.is_some();
        let guards = Vec::from_iter(touched.map(|(at, _)| at).filter(|&at| is_a_guard(published[at])));
        let (mut origins, mut guarded) = (Origins::default(), Origins::default());
        for it in &mut continued {
            it.is_a_guard = is_a_guard(pending[it.at]);
            if it.is_a_guard { &mut guarded } else { &mut origins }.add(&pending[it.at].passage);
        }
        let others = continued.iter().filter(|it| !it.is_a_guard && (continued.len() > 1 || !published.is_empty()));
        let found = others.flat_map(|it| pending[it.at].passage.found()).collect();
        let is_first_text = text.len() == 0 || continued.iter().any(|it| pending[it.at].demand == Demand::FirstText);

        let intact =
            near.iter().filter(|(_, verdict)| matches!(verdict, Verdict::Intact(_))).map(|&(at, _)| published[at]);
        let typed_on = intact.filter(|seal| !seal.is_answer && is_typed_on(seal) && !is_a_guard(seal));
        let sealed = continued.iter().filter(|it| !it.is_a_guard).map(|it| pending[it.at]).chain(typed_on.clone());
        let added = Version::from_iter(sealed.flat_map(|seal| seal.passage.added()));
        let insides = LazyCell::new(|| {
            let long = typed_on.clone().flat_map(|seal| pastes(text, seal)).filter(|it| it.len() > 2);
            Stretches::from_iter(long.map(|it| it.start + 1..it.end - 1))
        });
        let only_adds = |old: &Range<usize>| {
            let is_in_a_paste = || insides.touching(old).iter().any(|inside| covers(inside, old));
            old.is_empty() || text.ids(old.clone()).iter().all(|&ids| added.covers(ids)) && !is_in_a_paste()
        };
        let only_adds = changed.0.iter().map(|it| only_adds(&it.old)).collect();
        // Finding the sides is dear, and one key is not likely to make a long conflict read as one of them. But it may delete
        // from that conflict, or a character by which it holds its place.
        let parties = near.iter().filter_map(|(at, verdict)| match verdict {
            Verdict::Broken(extent) => Some((published[*at], extent)),
            Verdict::Intact(extent) if published[*at].is_answer => Some((published[*at], extent)),
            _ => None,
        });
        let parties = Vec::from_iter(parties);
        let parties = parties.iter().copied();
        let holds_a_conflict = |old: &Range<usize>| {
            let deleted = Version::from(text.ids(old.clone()));
            let names_it = |seal: &Seal| seal.passage.all_runs().any(|run| deleted.touches(run.ids));
            let mut met = parties.clone().filter(|(seal, extent)| covers(extent, old) || names_it(seal));
            // An earlier key has left a mark and a note for that.
            let is_held = |extent: &Range<usize>| {
                let mut long = parties.clone().filter(|(_, it)| it.len() > NEAR && covers(it, extent));
                long.any(|(seal, _)| seal.is_a_cut_dispute(text))
            };
            met.any(|(_, extent)| !is_held(extent))
        };
        let is_key = !is_settling
            && changed.0.iter().all(|it| {
                it.old.len() + it.new.len() <= 1
                    && (it.old.is_empty() || parties.len() == 0 || !holds_a_conflict(&it.old))
            });
        let longest = if is_key { NEAR } else { longest_touched(&changed) };
        let matters = |extent: &Range<usize>| !changed.touching(extent).is_empty() && extent.len() <= longest;
        let is_near_a_conflict = parties.clone().any(|(_, extent)| matters(extent));
        let mut among = Vec::from_iter(near.iter().map(|&(at, _)| at).filter(|_| is_near_a_conflict));
        // A conflict that is short enough for a key has all of its seals near that key.
        if is_near_a_conflict && !is_key {
            among = with_all_that_join(text, published, among, matters);
        }
        let conflicts = Touched::all(text, published, &among, &changed, is_settling, matters);
        // Lines that are only added say as much in their own seal, unless that joins another's.
        let is_lines = |it: &&Stretch| {
            (!it.old.is_empty() || changed.0.len() > 1)
                && text.is_line_start(it.old.start)
                && text.is_line_start(it.old.end)
        };
        let stretches = changed.0.iter().filter(|_| !is_key).filter(is_lines);
        let swaps = stretches.map(|it| (it.new.clone(), moves::old_lines(text, it))).collect();
        let has_cut_the_end = changed.0.last().is_some_and(|it| {
            it.old.end == text.len() && it.old.len() > usize::from(!text.is_line_start(it.old.start))
        }) || continued.iter().any(|it| pending[it.at].bounds.has_cut_the_end);
        let intact = near
            .iter()
            .filter_map(|(at, it)| if let Verdict::Intact(it) = it { Some((published[*at], it)) } else { None });
        let earlier = continued.iter().map(|it| (pending[it.at], &it.range)).chain(intact);
        let cuts = cuts(text, &changed, earlier.clone());
        let marked = near.iter().filter_map(|(at, verdict)| match verdict {
            Verdict::Broken(extent) => Some(extent),
            Verdict::Intact(extent) if published[*at].is_answer => Some(extent),
            _ => None,
        });
        let later = earlier.filter(|(seal, _)| seal.bounds.is_later).map(|(_, place)| place).chain(marked);
        let later = later.flat_map(|place| changed.touching(place)).map(|it| it.new.clone()).collect();
        Sealing {
            changed,
            only_adds,
            swaps,
            cuts,
            is_first_text,
            has_cut_the_end,
            later,
            origins,
            found,
            continued,
            near,
            conflicts,
            guards,
            guarded,
            may_be_known,
        }
    }

    /// The edit was saved under `ids`.
    pub fn after(self, text: Text, ids: Span, seen: Index, published: &[&Seal], word: Word) -> Sealed {
        let Sealing {
            changed,
            only_adds,
            swaps,
            cuts,
            mut is_first_text,
            mut has_cut_the_end,
            later,
            mut origins,
            found,
            mut continued,
            near,
            conflicts,
            guards,
            mut guarded,
            may_be_known,
        } = self;
        let edit = ids.start.plus(ids.len - 1);
        if matches!((&continued[..], word), ([it], Word::Vouches([]))
            if it.is_full && !it.is_a_guard && is_appended(text, &changed, &it.range))
        {
            (continued, origins, is_first_text) = (Vec::new(), Origins::default(), false);
        }
        let (also, occasion) = match word {
            Word::Settles(also) => (also, Occasion::Settlement),
            Word::Restores(_) => (&[][..], Occasion::Settlement),
            Word::Undoes(also) => (also, Occasion::Undo),
            Word::Vouches(also) => (also, if is_first_text { Occasion::FirstText } else { Occasion::Edit }),
        };
        let earlier_parts = if let Word::Restores(ids) = word { ids } else { None };
        let is_anew = matches!(occasion, Occasion::Undo | Occasion::Settlement);
        let (mut new, mut removed, mut parts) = (Vec::new(), Vec::new(), Vec::new());
        let (mut dormant, mut cut_out, mut to_guard) = (Vec::new(), Vec::new(), Vec::new());
        for mut conflict in conflicts {
            let parts = std::mem::take(&mut conflict.parts);
            let (seals, disputes, note) = conflict.after(text, published, edit, seen);
            let is_chosen = note.as_ref().is_some_and(|it| it.cause == Cause::Choice);
            cut_out.extend(parts.into_iter().filter(|_| !is_chosen).map(|it| it.left_by(edit, seen)));
            dormant.extend(note);
            removed.extend(seals);
            new.extend(disputes);
        }
        let broken = near.iter().filter(|(at, it)| !published[*at].is_answer && matches!(it, Verdict::Broken(_)));
        let follows = Vec::from_iter(broken.map(|&(at, _)| published[at].edit).take(MOST_FOLLOWED));
        // The inside of a paste is not checked, but for the words that a later edit has gone on with.
        let mut reworded = Vec::from_iter(found.spans());
        let piled_up = piled_up(text, &near, published, edit);
        for (at, before) in near.into_iter().filter(|&(at, _)| !published[at].is_answer) {
            // A paste that has lost an end stays intact whatever is put there. So does a deleted end that is put back.
            let is_blind = |range: &Range<usize>| {
                let mut runs = published[at].passage.runs.iter();
                let is_a_section = |it: &Stretch| {
                    published[at].edit.stream == edit.stream && text.slice(it.new.clone()).trim().contains('\n')
                };
                let is_undone = published[at].bounds.has_cut_the_end
                    && (is_anew
                        || published[at].newest().is_none() && changed.touching(range).iter().any(is_a_section));
                !changed.touching(range).is_empty()
                    && (is_undone || runs.any(|run| run.lost_ends(text).contains(&true)))
            };
            match (before, published[at].judge(text)) {
                (Verdict::Intact(range), Verdict::Intact(_))
                    if piled_up.binary_search(&at).is_err()
                        && (published[at].demand.is_of_lines() || !is_blind(&range)) =>
                {
                    continue;
                }
                (Verdict::Broken(_), Verdict::Broken(_)) => continue,
                (Verdict::Intact(range), _)
                    if published[at].demand == Demand::Settled
                        && earlier_parts.is_none()
                        && is_appended(text, &changed, &range) =>
                {
                    let (start, mut origins) = (changed.around(range.clone()).new.start, Origins::default());
                    origins.add(&published[at].passage);
                    let mut record = Seal::new(
                        text,
                        start..start + range.len(),
                        &origins,
                        Demand::Settled,
                        edit,
                        published[at].seen,
                    );
                    (record.follows, record.bounds.names_the_seen) = (published[at].follows.clone(), true);
                    record.bounds.has_cut_the_end = published[at].bounds.has_cut_the_end;
                    new.push(record);
                }
                (Verdict::Intact(range), _) if guards.contains(&at) => {
                    guarded.add(&published[at].passage);
                    to_guard.push(changed.around(range).new);
                }
                (Verdict::Intact(range), _) => {
                    has_cut_the_end |= published[at].bounds.has_cut_the_end;
                    origins.add(&published[at].passage);
                    reworded.extend(published[at].passage.found());
                    parts.push(Part { range: changed.around(range).new, only_adds: published[at].demand.only_adds() });
                }
                _ => {}
            }
            removed.push(at);
        }

        for (stretch, only_adds) in changed.0.iter().zip(only_adds) {
            let mut range = stretch.new.clone();
            if !stretch.old.is_empty() || !text.is_whole_lines(range.clone()) {
                range = text.words_around(range);
                let around = [range.start.saturating_sub(1)..stretch.new.start, stretch.new.end..range.end + 1];
                reworded.extend(around.into_iter().flat_map(|side| text.ids(side)));
            }
            parts.push(Part { range, only_adds: only_adds && occasion != Occasion::Undo });
        }
        let reworded = Version::from(reworded);
        for origins in [&mut origins, &mut guarded] {
            origins.typed.merge(&origins.pasted.intersection(&reworded));
        }
        if occasion == Occasion::Settlement {
            origins = Origins { pasted: earlier_parts.into_iter().collect(), ..Origins::default() };
        }
        origins.pasted.insert(ids);
        parts.extend(
            also.iter().map(|range| Part { range: range.clone(), only_adds: occasion != Occasion::Settlement }),
        );
        let continued =
            Vec::from_iter(continued.into_iter().map(|it| Continued { range: changed.around(it.range).new, ..it }));
        for Continued { range, only_adds, is_a_guard, .. } in &continued {
            if *is_a_guard {
                to_guard.push(range.clone())
            } else {
                parts.push(Part { range: range.clone(), only_adds: *only_adds })
            }
        }
        to_guard.retain(|it| {
            text.ids(it.clone()).into_iter().any(|it| guarded.typed.touches(it) || guarded.pasted.touches(it))
        });
        let mut guards = Vec::new();
        if !to_guard.is_empty() {
            guarded.pasted.insert(ids);
            let parts = to_guard.into_iter().map(|range| Part { range, only_adds: true }).collect();
            let occasion = if is_first_text { Occasion::FirstText } else { Occasion::Edit };
            for mut guard in seals_over(text, parts, &guarded, occasion, edit, seen) {
                guard.bounds.may_be_known = true;
                guard.bounds.is_later = guard.place(text).is_some_and(|place| later.touch(&place));
                guards.push(guard.key());
                new.push(Seal { follows: follows.clone(), ..guard });
            }
        }

        for mut seal in seals_over(text, parts, &origins, occasion, edit, seen) {
            let is_vouched_for = |start: usize| also.iter().any(|it| it.start < start && start < it.end);
            seal.bounds.may_be_known = may_be_known && also.is_empty() && is_of_new_text(&seal);
            seal.bounds.has_subject =
                seal.demand.is_of_lines() && !also.is_empty() && seal.passage.start(text).is_some_and(is_vouched_for);
            seal.bounds.has_cut_its_last_line = !cuts.0.is_empty()
                && seal.place(text).is_some_and(|place| {
                    let line = text.line_around(place.end..place.end).start;
                    place.start < line && cuts.touch(&(line..place.end))
                });
            seal.bounds.is_later = !later.0.is_empty()
                && occasion != Occasion::Settlement
                && seal.place(text).is_some_and(|place| later.touch(&place));
            if seal.passage.right.is_none() && (has_cut_the_end && !seal.demand.only_adds() || is_anew) {
                seal.bounds.has_cut_the_end = true;
                seal.allow_repetition(text);
            }
            new.push(Seal { follows: follows.clone(), ..seal });
        }
        let swaps = swaps.into_iter().filter(|(lines, _)| text.is_line_start(lines.end));
        new.extend(swaps.map(|(lines, old)| swap(text, lines, old, edit, seen)));
        removed.sort_unstable();
        Sealed {
            new,
            guards,
            continued: continued.into_iter().map(|it| (it.at, it.range)).collect(),
            removed,
            dormant,
            parts: cut_out,
        }
    }
}

/// The places of those `near` seals of lines that are by the author of this `edit`, and no longer stand beside a neighbour of
/// theirs. There are none unless they are [`MOST_WITH_ONE_NEIGHBOUR`].
fn piled_up(text: Text, near: &[(usize, Verdict)], published: &[&Seal], edit: Id) -> Vec<usize> {
    let is_parted = |(at, verdict): &&(usize, Verdict)| {
        let (seal @ Seal { demand, passage, bounds, .. }, Verdict::Intact(_)) = (published[*at], verdict) else {
            return false;
        };
        let has_a_gap = |lines: Range<usize>| {
            passage.start(text).is_some_and(|it| it < lines.start) || passage.end(text).is_some_and(|it| lines.end < it)
        };
        matches!(demand, Demand::Lines | Demand::Appended)
            && !bounds.has_subject
            && seal.author() == PeerId::author_of(edit.stream)
            && passage.remains(text).is_some_and(has_a_gap)
    };
    let all = Vec::from_iter(near.iter().filter(|_| near.len() >= MOST_WITH_ONE_NEIGHBOUR).filter(is_parted));
    all.iter().filter(|_| all.len() >= MOST_WITH_ONE_NEIGHBOUR).map(|(at, _)| *at).collect()
}

/// [`Sealing::cuts`], from the old text and the `earlier` seals with their places there.
fn cuts<'a>(text: Text, changed: &Changed, earlier: impl Iterator<Item = (&'a Seal, &'a Range<usize>)>) -> Stretches {
    let earlier = earlier.filter(|&(seal, place)| !changed.touching(place).is_empty() && seal.has_cut_a_line());
    let own = changed.0.iter().filter(|it| !it.old.is_empty() && !text.is_line_start(it.old.end));
    let ends = own.map(|it| it.new.end).chain(earlier.map(|(_, place)| changed.around(place.clone()).new.end));
    ends.map(|at| at..at).collect()
}

/// Whether the edit only goes on after this `range` of the old text, on a new line.
fn is_appended(text: Text, changed: &Changed, range: &Range<usize>) -> bool {
    matches!(changed.touching(range), [it] if it.old == (range.end..range.end) && !range.is_empty() && text.is_whole_lines(it.new.clone()))
}

fn swap(text: Text, lines: Range<usize>, old: Vec<Run>, edit: Id, seen: Index) -> Seal {
    let run = |origin| move |ids| Run { ids, origin, text: None };
    let neighbour = |at: usize| text.ids(at..at + 1).pop().map(run(Origin::Found));
    let (left, right) = (lines.start.checked_sub(1).and_then(neighbour), neighbour(lines.end));
    let runs = old.into_iter().chain(text.ids(lines).into_iter().map(run(Origin::Pasted)));
    let (passage, context) = (Passage { left, runs: runs.collect(), right }, Default::default());
    Seal {
        demand: Demand::Swap,
        edit,
        seen,
        passage,
        context,
        is_answer: false,
        was_unique: false,
        follows: Vec::new(),
        bounds: Bounds::default(),
    }
}

/// Whether the edit is more than a typed key, and touches a broken one of the `near` seals. Others may join that conflict.
pub fn needs_distant_seals(text: Text, changed: &Changed, near: &[&Seal]) -> bool {
    if changed.types_a_key() || near.is_empty() {
        return false;
    }
    let mut verdicts = near.iter().map(|seal| seal.judge(text));
    verdicts.any(|it| matches!(it, Verdict::Broken(extent) if !changed.touching(&extent).is_empty()))
}

/// An edit that is no mere key pays no heed to a conflict that is longer than this.
pub fn longest_touched(changed: &Changed) -> usize {
    let replaces = changed.0.iter().any(|it| !it.old.is_empty() && it.new.len() > 1 || it.old.len() > NEAR);
    if replaces { usize::MAX } else { LONGEST_CHOSEN }
}

/// The places of those whose verdicts the edit may change.
pub fn seals_near(text: Text, changed: &Changed, seals: &[&Seal]) -> Vec<usize> {
    let around = IdSet::of(ids_near(text, changed));
    (0..seals.len()).filter(|&at| may_affect(&around, seals[at])).collect()
}

/// [`Sealing::before`] needs no published seal that names none of these, unless [`needs_distant_seals`].
pub fn ids_near(text: Text, changed: &Changed) -> impl Iterator<Item = Span> {
    let near = Stretches::from_iter(changed.0.iter().map(|it| widened(&it.old, NEAR)));
    let start = near.touch(&(0..0)).then_some(START);
    near.0.into_iter().flat_map(move |it| text.ids(it)).chain(start)
}

/// Adds to the places `among` those of every other seal that may be part of one of their conflicts that `matter`. One that
/// has proved crowded is followed no further.
pub fn with_all_that_join(
    text: Text,
    seals: &[&Seal],
    mut among: Vec<usize>,
    matter: impl Fn(&Range<usize>) -> bool,
) -> Vec<usize> {
    let mut reach = NEAR;
    loop {
        let known = Vec::from_iter(among.iter().map(|&at| seals[at]));
        let clashes = conflicts::find(text, &known).into_iter().filter(|it| !it.is_crowded(text, &known));
        let extents = clashes.map(|clash| clash.extent).filter(&matter);
        let around = Stretches::from_iter(extents.map(|it| widened(&it, reach)));
        if around.0.is_empty() {
            return among;
        }
        text.charge(seals.len());
        let around = IdSet::of(around.0.into_iter().flat_map(|it| text.ids(it)));
        let joins =
            |at: &usize| among.binary_search(at).is_ok() || seals[*at].all_runs().any(|run| around.touches(run.ids));
        let more = Vec::from_iter((0..seals.len()).filter(joins));
        if more.len() == among.len() {
            return among;
        }
        (among, reach) = (more, (2 * reach).min(text.len()));
    }
}

/// From left to right.
pub fn seals_over(
    text: Text,
    parts: Vec<Part>,
    origins: &Origins,
    occasion: Occasion,
    edit: Id,
    seen: Index,
) -> Vec<Seal> {
    let mut new = Vec::new();
    let mut parts = merged(parts);
    parts.reverse();
    while let Some(part) = parts.pop() {
        let mut pieces = if part.only_adds { added_lines(text, part.range.clone(), origins) } else { Vec::new() };
        parts.extend(pieces.drain(pieces.len().min(1)..).rev().map(|range| Part { range, only_adds: true }));
        let lines = pieces.pop();
        let demand = match &lines {
            _ if occasion == Occasion::Settlement => Demand::Settled,
            None if part.only_adds => Demand::Inserted,
            None => Demand::Words,
            Some(lines) if occasion == Occasion::FirstText && lines.start == 0 => Demand::FirstText,
            Some(lines) if is_at_the_end(text, lines) => Demand::Appended,
            Some(_) => Demand::Lines,
        };
        let range = lines.unwrap_or_else(|| text.to_word_ends(part.range));
        let mut seal = Seal::new(text, range.clone(), origins, demand, edit, seen);
        if entering::is_one(text, &seal, &range) {
            entering::enter(&mut seal);
        }
        match halves(text, &seal, range) {
            Some([first, second]) => {
                parts.extend([second, first].map(|range| Part { range, only_adds: seal.demand.only_adds() }))
            }
            None => new.push(seal),
        }
    }
    new
}

/// Where they stand.
fn pastes(text: Text, seal: &Seal) -> impl Iterator<Item = Range<usize>> {
    seal.passage.runs.iter().filter(|run| run.origin == Origin::Pasted).flat_map(move |run| run.places(text))
}

/// A paste keeps its seal whatever is done inside it, so a delete there stands alone.
fn is_typed_on(seal: &Seal) -> bool {
    seal.passage.runs.iter().any(|run| run.origin == Origin::Typed || run.is_added() && run.ids.len == 1)
}

/// From left to right. Parts that touch, or would share a neighbour, are one.
fn merged(mut parts: Vec<Part>) -> Vec<Part> {
    parts.sort_by_key(|part| part.range.start);
    parts.dedup_by(|next, last| {
        let joins = next.range.start <= last.range.end + 1;
        if joins {
            (last.range.end, last.only_adds) = (last.range.end.max(next.range.end), last.only_adds && next.only_adds);
        }
        joins
    });
    parts
}

/// The pieces that were added within `range`, if each is whole lines. Otherwise nothing.
fn added_lines(text: Text, range: Range<usize>, origins: &Origins) -> Vec<Range<usize>> {
    let (mut pieces, mut at) = (Vec::new(), range.start);
    for runs in Run::all_in(text, range, origins).chunk_by(|a, b| a.is_added() == b.is_added()) {
        let end = at + runs.iter().map(|run| run.ids.len as usize).sum::<usize>();
        pieces.extend(runs[0].is_added().then_some(at..end));
        at = end;
    }
    let are_lines = |pieces: &[Range<usize>]| {
        pieces.iter().all(|it| text.is_whole_lines(it.clone()) || entries::opens_an_entry(text, it))
    };
    if !are_lines(&pieces) && !text.is_line_start(pieces[0].start) {
        // An entry that has brought a break on each side is typed inside those, under a seal of its own.
        let id_at = |at: usize| text.ids(at..at + 1).pop().map(|ids| ids.start);
        let is_one_paste = |end: usize, start: usize| id_at(end - 1).map(|id| id.plus(1)) == id_at(start);
        pieces.dedup_by(|next, last| is_one_paste(last.end, next.start).then(|| last.end = next.end).is_some());
    }
    if are_lines(&pieces) { pieces } else { Vec::new() }
}

fn is_at_the_end(text: Text, lines: &Range<usize>) -> bool {
    const FEW_BLANK_LINES: usize = 8;
    text.len() - lines.end <= FEW_BLANK_LINES && text.slice(lines.end..text.len()).trim().is_empty()
}

/// Where to divide the passage in `range`, if it has too many runs.
fn halves(text: Text, seal: &Seal, range: Range<usize>) -> Option<[Range<usize>; 2]> {
    let runs = &seal.passage.runs;
    if runs.len() <= MOST_RUNS || seal.demand == Demand::Settled {
        return None;
    }
    let middle = range.start + runs[..runs.len() / 2].iter().map(|run| run.ids.len as usize).sum::<usize>();
    if seal.demand.is_of_lines() {
        let inner = text.slice(range.start + 1..range.end - 1);
        let ends = (range.start + 1..).zip(inner.chars()).filter(|&(_, c)| c == '\n').map(|(at, _)| at);
        if let Some(end) = ends.min_by_key(|end| end.abs_diff(middle)) {
            // Each half has its line ends on the same side as the whole had.
            let cut = end + usize::from(text.is_line_start(range.start));
            return Some([range.start..cut, cut..range.end]);
        } else if runs.len() <= MOST_RUNS_IN_A_LINE {
            return None;
        }
    }
    // The character at the cut is a neighbour of both. Where a word has no end within reach, any will do.
    let word = text.to_word_ends(middle..middle);
    let is_fit = |&cut: &usize| {
        range.start < cut
            && cut + 1 < range.end
            && text.to_word_ends(range.start..cut).end == cut
            && text.to_word_ends(cut + 1..range.end).start == cut + 1
    };
    [word.end, word.start.saturating_sub(1)].into_iter().find(is_fit).map(|cut| [range.start..cut, cut + 1..range.end])
}
