//! Hidden documents, as sets of lines.
//!
//! A peer only appends and deletes whole lines, so every insert is anchored at a line's end, and is re-anchored at one.
//! Whatever peers do while they are apart, the lines that stand afterwards are those that were added and not deleted. In all
//! else a hidden document is like any other: it is sent, cleaned up and repaired by the same code.

use crate::api::{Rejection, TableEnd};
use crate::change::DocId;
use crate::documents::{Documents, look_at};
use crate::env::Env;
use crate::naming::is_hidden;
use crate::recovery::Recovery;
use driftline_text::{Document, Id, Span, Splice};
use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

/// One member of the set. Damage or a faulty member can leave any text, so skip a line that does not parse.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Line {
    /// Of its first character.
    pub id: Id,
    /// Without its line end.
    pub text: String,
}

/// In the order in which they stand, which is the same on every peer. It keeps no view.
pub fn lines(env: &mut Env, documents: &mut Documents, doc: DocId) -> Result<Vec<Line>, Rejection> {
    if documents.catalog[doc].exists() { look_at(env, documents, doc, lines_of) } else { Ok(Vec::new()) }
}

/// The lines that follow those of an earlier reading, and the new end. None unless all of those still stand, and come first.
pub fn lines_after(document: &Document, end: TableEnd) -> Option<(Vec<Line>, TableEnd)> {
    let end_at = |characters| {
        let runs = document.runs(0..characters).into_iter().map(|it| (it.start.stream.0, it.start.counter, it.len));
        let mut hasher = DefaultHasher::new();
        runs.for_each(|run| run.hash(&mut hasher));
        TableEnd { characters, ids: if characters == 0 { 0 } else { hasher.finish() } }
    };
    (end.characters <= document.len() && end_at(end.characters) == end && is_line_start(document, end.characters)).then(
        || {
            let mut lines = Vec::new();
            for_each_line_in(document, end.characters..document.len(), |line, _| lines.push(line.clone()));
            (lines, end_at(document.len()))
        },
    )
}

/// Deletes the lines that `remove` picks and appends `add`, in one change. Returns its ids, or None if there was nothing to do.
pub fn rewrite(
    env: &mut Env,
    documents: &mut Documents,
    recovery: &mut Recovery,
    doc: DocId,
    remove: impl FnMut(&Line) -> bool,
    add: &[String],
) -> Result<Option<Span>, Rejection> {
    let splices = splices_for(env, documents, doc, remove, add)?;
    if splices.is_empty() {
        return Ok(None);
    }
    recovery.issue(env, documents, doc, splices.into(), None).map(|(_, ids)| Some(ids))
}

/// A [`rewrite`] that removes the lines with these ids, and so need not read the others.
pub fn replace(
    env: &mut Env,
    documents: &mut Documents,
    recovery: &mut Recovery,
    doc: DocId,
    remove: &BTreeSet<Id>,
    add: &[String],
) -> Result<Option<Span>, Rejection> {
    let document = &documents.view(env, doc)?.document;
    if !is_line_start(document, document.len()) {
        return rewrite(env, documents, recovery, doc, |line| remove.contains(&line.id), add);
    }
    let mut lines = Vec::from_iter(remove.iter().filter_map(|&id| line_of(document, id)));
    lines.sort_unstable_by_key(|line| line.start);
    lines.dedup_by(|next, last| (last.end == next.start).then(|| last.end = next.end).is_some());
    let (mut splices, mut gone) = (Vec::new(), 0);
    for line in lines {
        splices.push(Splice { position: line.start - gone, deleted: line.len(), inserted: "".into() });
        gone += line.len();
    }
    if !add.is_empty() {
        splices.push(Splice { position: document.len() - gone, deleted: 0, inserted: with_line_ends(add).collect() });
    }
    if splices.is_empty() {
        return Ok(None);
    }
    recovery.issue(env, documents, doc, splices.into(), None).map(|(_, ids)| Some(ids))
}

/// Whether no line has characters on both sides of `position`.
pub fn is_line_start(document: &Document, position: usize) -> bool {
    position == 0 || document.slice(position - 1..position).is_ok_and(|it| it == "\n")
}

/// Where the line that begins with `id` stands, with its line end.
fn line_of(document: &Document, id: Id) -> Option<Range<usize>> {
    const STEP: usize = 256;
    let start =
        document.stretches_of(id.into()).first().map(|it| it.start).filter(|&it| is_line_start(document, it))?;
    (start..document.len()).step_by(STEP).find_map(|at| {
        let part = document.slice(at..document.len().min(at + STEP)).ok()?;
        Some(start..at + part.chars().position(|c| c == '\n')? + 1)
    })
}

fn with_line_ends(lines: &[String]) -> impl Iterator<Item = &str> {
    assert!(lines.iter().all(|line| !line.contains('\n')), "a line has no line end in it");
    lines.iter().flat_map(|line| [line.as_str(), "\n"])
}

/// For a line that is too long for one change to delete, which costs more than to insert it. It is shortened from its end, so a
/// reader who has only some of the changes sees its beginning.
pub fn remove_in_parts(
    env: &mut Env,
    documents: &mut Documents,
    recovery: &mut Recovery,
    doc: DocId,
    line: Id,
) -> Result<(), Rejection> {
    let Some(Splice { position, deleted: mut left, .. }) =
        splices_for(env, documents, doc, |it| it.id == line, &[])?.pop()
    else {
        return Ok(());
    };
    let most = env.thresholds.limits.most_deleted();
    while left > 0 {
        let (position, deleted) = (position + left.saturating_sub(most + 1), most.min(left));
        recovery.issue(env, documents, doc, vec![Splice { position, deleted, inserted: "".into() }].into(), None)?;
        left -= deleted;
    }
    Ok(())
}

/// What [`rewrite`] would do to the visible text.
pub fn splices_for(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    mut remove: impl FnMut(&Line) -> bool,
    add: &[String],
) -> Result<Vec<Splice>, Rejection> {
    assert!(is_hidden(documents.identity(doc)), "only a hidden document is a set of lines");
    let document = &documents.view(env, doc)?.document;
    let (mut splices, mut kept, mut unread) = (Vec::<Splice>::new(), 0, document.len());
    for_each_line(document, |line, len| {
        unread -= len;
        match splices.last_mut() {
            _ if !remove(line) => kept += len,
            Some(last) if last.position == kept => last.deleted += len,
            _ => splices.push(Splice { position: kept, deleted: len, inserted: "".into() }),
        }
    });
    if !add.is_empty() {
        // Only damage leaves text after the last line end. It goes, or the first new line would be run into it.
        let inserted = with_line_ends(add).collect();
        splices.push(Splice { position: kept, deleted: unread, inserted });
    }
    Ok(splices)
}

fn lines_of(document: &Document) -> Vec<Line> {
    let mut lines = Vec::new();
    for_each_line(document, |line, _| lines.push(line.clone()));
    lines
}

/// Each with the number of its characters, its line end included.
pub fn for_each_line(document: &Document, visit: impl FnMut(&Line, usize)) {
    for_each_line_in(document, 0..document.len(), visit);
}

/// The same, of a stretch that begins where a line does.
pub fn for_each_line_in(document: &Document, rest: Range<usize>, mut visit: impl FnMut(&Line, usize)) {
    let (all, runs) = (document.slice(rest.clone()).unwrap_or_default(), document.runs(rest.clone()));
    let (mut run, mut offset, mut text) = (0, 0, String::new());
    for next in all.split_inclusive('\n').filter_map(|line| line.strip_suffix('\n')) {
        while offset >= runs[run].len {
            (offset, run) = (offset - runs[run].len, run + 1);
        }
        next.clone_into(&mut text);
        let line = Line { id: runs[run].start.plus(offset), text };
        let len = 1 + if all.len() == rest.len() { next.len() } else { next.chars().count() };
        visit(&line, len);
        (offset, text) = (offset + len as u64, line.text);
    }
}
