//! Bringing home the edits of a fork's abandoned side.
//!
//! The two ledgers share no later checkpoint, so no change can pass between them. But a character has one id on both sides.
//! So text whose ids this side has never had is that side's insert, and text here whose ids that side had, and does not show,
//! is its delete. Both are made anew, as this peer's edits.
//!
//! A [hidden](crate::hidden) document says which new ids stand for which old ones. So an edit comes home once, however many
//! laptops of that side had it, and does not come back after someone has deleted it.

use crate::api::{AbandonedCopy, Brought, Rejection};
use crate::change::{DocId, Index};
use crate::documents::Documents;
use crate::env::Env;
use crate::hidden::{self, Line};
use crate::recovery::Recovery;
use driftline_text::{Document, Id, Span, Splice, StreamId, Version};
use std::collections::BTreeMap;

/// Longer text is made in several changes, each of which any peer takes.
const MOST_CHARS: u64 = 1 << 16;
const MOST_LINES: usize = 1000;

/// What has come home before: by the first of its old ids, the new ones.
struct Arrivals(BTreeMap<Id, Span>);

impl Arrivals {
    fn line(old: Span, new: Id) -> String {
        format!("{} {} {} {} {}", old.start.stream.0, old.start.counter, new.stream.0, new.counter, old.len)
    }

    fn parse(line: &Line) -> Option<(Id, Span)> {
        let numbers = line.text.split(' ').map(|it| it.parse().ok()).collect::<Option<Vec<u64>>>()?;
        let [stream, counter, new_stream, new_counter, len] = numbers.try_into().ok()?;
        let span = |stream, counter| Span { start: Id { stream: StreamId(stream), counter }, len };
        let (old, new) = (span(stream, counter), span(new_stream, new_counter));
        [old, new].iter().all(AbandonedCopy::is_run).then_some((old.start, new))
    }

    /// The same characters, in the same order, by the ids that they have on this side.
    fn translate(&self, ids: Span) -> Vec<Span> {
        let (mut parts, mut end) = (Vec::new(), ids.end().counter);
        let overlaps = |(old, new): &(&Id, &Span)| old.plus(new.len) > ids.start;
        for (old, new) in self.0.range(..ids.end()).rev().take_while(overlaps) {
            let (from, to) = (old.counter.max(ids.start.counter), end.min(old.counter + new.len));
            parts.push(Span::new(ids.start.stream, to..end));
            parts.push(Span { start: new.start.plus(from - old.counter), len: to - from });
            end = from;
        }
        parts.push(Span::new(ids.start.stream, ids.start.counter..end));
        parts.into_iter().rev().filter(|part| part.len > 0).collect()
    }
}

/// One change that is to be made.
struct Step {
    position: usize,
    /// Those that the inserted text had on the other side.
    old_ids: Vec<Span>,
    what: Brought,
}

/// `ids` in order, each part with whether it is among the `known`.
fn split(ids: Span, known: &Version) -> Vec<(Span, bool)> {
    let all = Version::from_iter([ids]);
    let new = all.without(known);
    let mut parts =
        Vec::from_iter(all.without(&new).spans().map(|it| (it, true)).chain(new.spans().map(|it| (it, false))));
    parts.sort_unstable_by_key(|(part, _)| part.start);
    parts
}

/// Each passage of `text` that is not `known` goes after the nearest character on its left that `ours` still shows.
fn inserts(ours: &Document, known: &Version, runs: &[Span], text: &str) -> Vec<Step> {
    let (mut steps, mut chars) = (Vec::<Step>::new(), text.chars());
    let (mut position, mut is_moved, mut room) = (0, false, 0);
    for (mut ids, is_known) in runs.iter().flat_map(|&run| split(run, known)) {
        if is_known {
            chars.by_ref().take(ids.len as usize).for_each(drop);
            position = ours.stretches_of(ids).last().map_or(position, |it| it.end);
            (is_moved, room) = (ours.stretches_of(ids.start.plus(ids.len - 1).into()).is_empty(), 0);
        }
        while !is_known && ids.len > 0 {
            if room == 0 {
                let what = Brought { inserted: String::new(), deleted: String::new(), is_moved };
                steps.push(Step { position, old_ids: Vec::new(), what });
                room = MOST_CHARS;
            }
            let (step, len) = (steps.last_mut().expect("one has room"), ids.len.min(room));
            step.what.inserted.extend(chars.by_ref().take(len as usize));
            step.old_ids.push(Span { len, ..ids });
            (ids, room) = (Span { start: ids.start.plus(len), len: ids.len - len }, room - len);
        }
    }
    steps
}

/// Of the characters that the other side `had`, those that are not among its `runs`.
fn deletes(ours: &Document, had: &Version, runs: &[Span]) -> Vec<Step> {
    let gone = Version::from(ours.runs(0..ours.len())).intersection(had).without(&Version::from(runs.to_vec()));
    let mut stretches = Vec::from_iter(gone.spans().flat_map(|ids| ours.stretches_of(ids)));
    stretches.sort_unstable_by_key(|it| it.start);
    stretches.dedup_by(|next, last| (last.end == next.start).then(|| last.end = next.end).is_some());
    let step = |stretch: std::ops::Range<usize>| {
        let (position, deleted) = (stretch.start, ours.slice(stretch).expect("it was found there"));
        Step { position, old_ids: Vec::new(), what: Brought { inserted: String::new(), deleted, is_moved: false } }
    };
    stretches.into_iter().map(step).collect()
}

/// The edits of `copy` that `doc` lacks, from left to right.
fn plan(
    env: &mut Env,
    documents: &mut Documents,
    [doc, arrivals]: [DocId; 2],
    copy: &AbandonedCopy,
) -> Result<Vec<Step>, Rejection> {
    let arrivals = Arrivals(hidden::lines(env, documents, arrivals)?.iter().filter_map(Arrivals::parse).collect());
    let runs = Vec::from_iter(copy.runs.iter().flat_map(|&run| arrivals.translate(run)));
    let had = Version::from(Vec::from_iter(copy.had.spans().flat_map(|ids| arrivals.translate(ids))));
    // Ids that were written off stay in the cut, though nobody has deleted their text.
    let write_offs = documents.progress.write_offs(Index(0), documents.progress.newest().index);
    let mut known = write_offs.iter().fold(documents.shown_ids(doc), |known, it| known.without(&it.ids));
    known.merge(&Vec::from_iter(runs.iter().copied().filter(|&ids| documents.progress.is_void(ids))).into());
    let ours = &documents.view(env, doc)?.document;
    known.merge(&ours.runs(0..ours.len()).into());
    let (mut steps, deletes) = (inserts(ours, &known, &runs, &copy.text), deletes(ours, &had, &runs));
    steps.extend(deletes);
    steps.sort_by_key(|step| step.position);
    Ok(steps)
}

/// Whether [`bring_home`] would change anything.
pub fn has_news(
    env: &mut Env,
    documents: &mut Documents,
    docs: [DocId; 2],
    copy: &AbandonedCopy,
) -> Result<bool, Rejection> {
    plan(env, documents, docs, copy).map(|steps| !steps.is_empty())
}

/// Makes in `doc` the edits of `copy` that it lacks, and notes that in `arrivals`. Both must be fresh.
pub fn bring_home(
    env: &mut Env,
    documents: &mut Documents,
    recovery: &mut Recovery,
    [doc, arrivals]: [DocId; 2],
    copy: &AbandonedCopy,
) -> Result<Vec<Brought>, Rejection> {
    let (steps, mut lines) = (plan(env, documents, [doc, arrivals], copy)?, Vec::new());
    // From the right, so that no change shifts the next.
    let result = steps.iter().rev().try_for_each(|Step { position, old_ids, what }| {
        let (deleted, inserted) = (what.deleted.chars().count(), what.inserted.as_str().into());
        let splices = vec![Splice { position: *position, deleted, inserted }];
        let mut next = recovery.issue(env, documents, doc, splices.into(), None)?.1.start;
        for &old in old_ids {
            lines.push(Arrivals::line(old, next));
            next = next.plus(old.len);
        }
        Ok(())
    });
    for lines in lines.chunks(MOST_LINES) {
        hidden::rewrite(env, documents, recovery, arrivals, |_| false, lines)?;
    }
    result.map(|()| steps.into_iter().map(|step| step.what).collect())
}
