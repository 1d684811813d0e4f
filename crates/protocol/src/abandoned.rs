//! Bringing home the edits of a fork's abandoned side.
//!
//! The two ledgers share no later checkpoint, so no change can pass between them. But a character has one id on both sides.
//! So text whose ids this side has never had is that side's insert, and text here whose ids that side had, and does not show,
//! is its delete. Both are made anew, as this peer's edits.
//!
//! The fleet [notes](crate::retyped) which new ids stand for which old ones. So an edit comes home once, however many
//! laptops of that side had it, and does not come back after someone has deleted it, on either side.

use crate::api::{AbandonedCopy, Brought, Rejection};
use crate::change::{DocId, Index};
use crate::documents::Documents;
use crate::env::Env;
use crate::ledger::{Ledger, Standing};
use crate::recovery::Recovery;
use crate::retyped::Retyped;
use driftline_text::{Document, Span, Splice, Version};

/// Longer text is made in several changes, each of which any peer takes.
const MOST_CHARS: u64 = 1 << 16;

/// One change that is to be made.
struct Step {
    position: usize,
    /// Those that the inserted text had on the other side.
    old_ids: Vec<Span>,
    what: Brought,
}

struct Plan {
    /// From left to right.
    steps: Vec<Step>,
    retyped: Retyped,
    /// The ids that only the other side has had.
    theirs: Version,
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

/// The edits of `copy` that `doc` lacks.
fn plan(
    env: &mut Env,
    documents: &mut Documents,
    [doc, notes]: [DocId; 2],
    copy: &AbandonedCopy,
    ledger: &Ledger,
) -> Result<Plan, Rejection> {
    let retyped = Retyped::read(env, documents, notes, &documents.identity(doc).clone())?;
    let runs = retyped.translate(copy.runs.iter().copied());
    let had = Version::from(retyped.translate(copy.had.spans()));
    // Ids that were written off stay in the cut, though nobody has deleted their text.
    let write_offs = documents.progress.write_offs(Index(0), documents.progress.newest().index);
    let mut known = write_offs.iter().fold(documents.shown_ids(doc), |known, it| known.without(&it.ids));
    let theirs = copy.had.without(&known);
    known.merge(&retyped.settled());
    known.merge(&copy.text_by(ledger, |standing| standing == Standing::Revoked));
    let ours = &documents.view(env, doc)?.document;
    known.merge(&ours.runs(0..ours.len()).into());
    let (mut steps, deletes) = (inserts(ours, &known, &runs, &copy.text), deletes(ours, &had, &runs));
    steps.extend(deletes);
    steps.sort_by_key(|step| step.position);
    Ok(Plan { steps, retyped, theirs })
}

/// Whether [`bring_home`] would change anything.
pub fn has_news(
    env: &mut Env,
    documents: &mut Documents,
    docs: [DocId; 2],
    copy: &AbandonedCopy,
    ledger: &Ledger,
) -> Result<bool, Rejection> {
    plan(env, documents, docs, copy, ledger).map(|plan| !plan.steps.is_empty())
}

/// Makes in `doc` the edits of `copy` that it lacks, and says so in the `notes`. Both must be fresh.
pub fn bring_home(
    env: &mut Env,
    documents: &mut Documents,
    recovery: &mut Recovery,
    [doc, notes]: [DocId; 2],
    copy: &AbandonedCopy,
    ledger: &Ledger,
) -> Result<Vec<Brought>, Rejection> {
    let Plan { steps, mut retyped, theirs } = plan(env, documents, [doc, notes], copy, ledger)?;
    // From the right, so that no change shifts the next.
    let result = steps.iter().rev().try_for_each(|Step { position, old_ids, what }| {
        let (deleted, inserted) = (what.deleted.chars().count(), what.inserted.as_str().into());
        let splices = vec![Splice { position: *position, deleted, inserted }];
        retyped.note_arrival(old_ids, recovery.issue(env, documents, doc, splices.into(), None)?.1.start);
        Ok(())
    });
    if result.is_ok() {
        retyped.note_done(&theirs);
    }
    retyped.save(env, documents, recovery)?;
    result.map(|()| steps.into_iter().map(|step| step.what).collect())
}
