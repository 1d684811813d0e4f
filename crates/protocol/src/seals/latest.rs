//! An author's wording, brought up to date with its own later edits before it is published.
//!
//! Each wording is a true stretch of its author's text at one time. Where two overlap the later holds, and beyond that the earlier
//! still does, since any edit there would have a wording too.

use super::crossing::overlap;
use super::passage::{Origins, Passage, Run};
use super::seal::{Bounds, Demand, Seal};
use driftline_text::{Id, Version};
use std::ops::Range;

/// On each side. Or else a wording would grow by each later one beside it, and then by those beside that.
const MOST_CONTEXT_RUNS: usize = 48;

/// `ours` as it would be had it been made after the edit of `later`. None if that makes no difference that can be told.
pub fn after(ours: &Seal, later: &Seal) -> Option<Seal> {
    let is_shared = |it: &Run| later.all_runs().any(|run| overlap(run.ids, it.ids));
    let (had, has) = (ours.has_text_ends(), later.has_text_ends());
    if !ours.all_runs().any(is_shared) {
        return (had[0] && has[0] || had[1] && has[1])
            .then(|| Seal { seen: later.seen.min(ours.seen), ..later.clone() });
    }
    let [old, new] = [ours, later].map(|seal| Vec::from_iter(seal.all_runs().cloned()));
    let (first, last) = (new.first()?.ids, new.last()?.ids);
    let head = offset(&old, first.start).filter(|_| !has[0]).map(|at| slice(&old, 0..at));
    let tail = offset(&old, last.start.plus(last.len - 1)).filter(|_| !has[1]).map(|at| slice(&old, at + 1..u64::MAX));
    let has_text_ends = [has[0] || had[0] && head.is_some(), has[1] || had[1] && tail.is_some()];
    let runs = [head.unwrap_or_default(), new, tail.unwrap_or_default()].concat();
    let len = runs.iter().map(|run| run.ids.len).sum();

    let edges = |Passage { left, right, .. }: &Passage| {
        let start = left.as_ref().map_or(has_text_ends[0].then_some(0), |it| Some(offset(&runs, it.ids.start)? + 1));
        (start, right.as_ref().map_or(has_text_ends[1].then_some(len), |it| offset(&runs, it.ids.start)))
    };
    let ((start, end), (Some(from), Some(to))) = (edges(&ours.passage), edges(&later.passage)) else { return None };
    let is_as_it_was = |range: &Range<u64>| ids_of(&slice(&runs, range.clone())) == ids_of(&ours.passage.runs);
    let (range, demand, edit) = match start.zip(end).map(|(start, end)| start..end).filter(is_as_it_was) {
        Some(range) => (range, ours.demand.clone(), ours.edit),
        None => {
            let demand =
                if ours.demand.only_adds() && later.demand.only_adds() { Demand::Inserted } else { Demand::Words };
            let demand =
                if ours.demand.is_of_lines() && later.demand.is_of_lines() { ours.demand.clone() } else { demand };
            (start.unwrap_or(from).min(from)..end.unwrap_or(to).max(to), demand, later.edit)
        }
    };

    let mut origins = Origins::default();
    [ours, later].iter().for_each(|seal| origins.add(&seal.passage));
    let part =
        |range, origins: &Origins| Vec::from_iter(slice(&runs, range).into_iter().flat_map(|it| origins.divide(it)));
    let found = |range| part(range, &Origins::default());
    let (left, right) = (range.start.saturating_sub(1)..range.start, range.end..range.end + 1);
    let mut context = [found(0..left.start), found(right.end..len)];
    let spare = context.each_ref().map(|side| side.len().saturating_sub(MOST_CONTEXT_RUNS));
    context[0].drain(..spare[0]);
    context[1].truncate(MOST_CONTEXT_RUNS);
    let has_text_ends = [0, 1].map(|side| has_text_ends[side] && spare[side] == 0);
    let passage = Passage { left: found(left).pop(), runs: part(range, &origins), right: found(right).pop() };
    let is_later = ours.bounds.is_later || later.bounds.is_later;
    let bounds = Bounds { has_text_ends, has_cut_its_last_line: ours.has_cut_a_line(), is_later, ..ours.bounds };
    Some(Seal { demand, edit, passage, context, bounds, ..ours.clone() })
}

fn ids_of<'a>(runs: impl IntoIterator<Item = &'a Run>) -> Version {
    runs.into_iter().map(|run| run.ids).collect()
}

/// How many characters of `runs` come before this one.
fn offset(runs: &[Run], id: Id) -> Option<u64> {
    let at = runs.iter().position(|run| (run.ids.start..run.ids.end()).contains(&id))?;
    Some(runs[..at].iter().map(|run| run.ids.len).sum::<u64>() + id.counter - runs[at].ids.start.counter)
}

fn slice(runs: &[Run], range: Range<u64>) -> Vec<Run> {
    let (mut parts, mut at) = (Vec::new(), 0);
    for run in runs {
        let [start, end] = [range.start, range.end].map(|edge| edge.saturating_sub(at).min(run.ids.len));
        if start < end && end - start == run.ids.len {
            parts.push(run.clone());
        } else if start < end {
            let [_, part] = run.split(end)[0].split(start);
            parts.push(part);
        }
        at += run.ids.len;
    }
    parts
}
