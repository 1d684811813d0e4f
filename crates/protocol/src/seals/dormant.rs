//! Whoever brings back a marked passage, by a restore, an undo or a paste, brings back its conflict in the same commit.
//!
//! An edit that deletes from a conflict, or settles it, leaves a [`Note`] in the companion, so every peer has it. A note knows
//! the passage and its sentence only by checksums. Its sides quote deleted text, so they go after a month, or with an erasure.

use super::changed::Changed;
use super::crossing::overlap;
use super::disputes::dispute;
use super::kept::{KEPT_SECONDS, OwnWordings, UNCUT};
use super::notes::Note;
use super::passage::Run;
use super::published::{Editor, Published, companion};
use super::seal::Seal;
use super::searching::find;
use super::text::{Text, covers};
use crate::change::DocId;
use crate::hidden;
use driftline_text::{Id, Span};
use std::collections::BTreeSet;

/// Of all the notes of a document. The oldest go first.
const MOST_BYTES: usize = 64 << 10;

/// The lines of the notes whose sentences the edit with these `ids` has brought back, and a dispute for each passage that it has. None
/// is needed where one of the `standing` seals disputes the place already.
pub fn wake<'a>(
    text: Text,
    changed: &Changed,
    notes: &[(Id, Note)],
    goes_back: bool,
    standing: impl Iterator<Item = &'a Seal>,
    ids: Span,
) -> (BTreeSet<Id>, Vec<Seal>) {
    let mut found = find(text, changed, notes, goes_back);
    if !found.is_empty() {
        let marked = Vec::from_iter(standing.filter_map(|seal| seal.disputed(text)));
        found.retain(|found| !marked.iter().any(|it| covers(it, &found.place)));
    }
    let edit = ids.start.plus(ids.len - 1);
    let lines = found.iter().filter(|it| it.is_whole).map(|it| it.line).collect();
    (lines, found.into_iter().map(|it| dispute(text, it.place, it.note.sides().into(), edit, UNCUT)).collect())
}

/// A dispute for each passage that the edit with these `ids` has moved. It has deleted those, which `left` these notes, and typed
/// them again.
pub fn follow_moves<'a>(
    text: Text,
    changed: &Changed,
    left: impl Iterator<Item = &'a Note>,
    goes_back: bool,
    standing: impl Iterator<Item = &'a Seal>,
    ids: Span,
) -> Vec<Seal> {
    let left = left.filter(|it| it.lens[1] > 0 && changed.0.iter().any(|it| it.new.len() > 1));
    let left = Vec::from_iter(left.map(|note| (ids.start, note.clone())));
    let (_, mut disputes) = wake(text, changed, &left, goes_back, standing, ids);
    disputes.retain(|it| it.disputed(text).is_some_and(|place| text.ids(place).iter().all(|&it| overlap(it, ids))));
    disputes
}

/// Those of the `new` notes that say more than the later ones, and than the `notes` that are not `gone`. What they outdate goes.
pub fn news(notes: &[(Id, Note)], gone: &mut BTreeSet<Id>, new: Vec<Note>) -> Vec<Note> {
    let mut news = Vec::<Note>::new();
    for note in new.into_iter().rev() {
        let standing = || notes.iter().filter(|(line, _)| !gone.contains(line));
        if !news.iter().any(|it| it.is_like(&note)) && !standing().any(|(_, it)| note.repeats(it)) {
            let outdated = Vec::from_iter(standing().filter(|(_, it)| it.is_like(&note)).map(|(line, _)| *line));
            gone.extend(outdated);
            news.push(note);
        }
    }
    news.reverse();
    news
}

/// Removes these lines of `notes`, and adds the `new` ones.
pub fn rewrite(editor: &mut Editor, doc: DocId, notes: &[(Id, Note)], mut gone: BTreeSet<Id>, new: &[Note]) {
    let new = Vec::from_iter(new.iter().map(Note::write));
    let mut bytes: usize = new.iter().map(String::len).sum();
    // One that is of a fence stands for many, so those go last.
    let newest = |of_fences: bool| notes.iter().rev().filter(move |(_, it)| it.seal.is_fence() == of_fences);
    for (line, note) in newest(true).chain(newest(false)).filter(|_| !new.is_empty()) {
        bytes += note.write().len();
        gone.extend((bytes > MOST_BYTES).then_some(line));
    }
    let Some(companion) = companion(editor.documents, doc).filter(|_| gone.len() + new.len() > 0) else { return };
    let Editor { env, documents, recovery } = editor;
    env.counts.add("conflict noted", new.len() as u64);
    if hidden::replace(env, documents, recovery, companion, &gone, &new).is_err() {
        env.counts.bump("seal not written");
    }
}

/// Removes the notes that are `chosen` by their line and their dispute.
pub fn forget(editor: &mut Editor, doc: DocId, chosen: impl Fn(&Editor, Id, &Seal) -> bool) {
    let notes = Published::read(editor.env, editor.documents, doc).notes;
    let gone = notes.iter().filter(|(line, note)| chosen(editor, *line, &note.seal)).map(|(line, _)| *line).collect();
    rewrite(editor, doc, &notes, gone, &[]);
}

/// Takes the sides out of this peer's old notes, and publishes those that format 11 kept on this disk alone.
pub fn tidy(editor: &mut Editor, kept: &mut OwnWordings, doc: DocId, notes: &[(Id, Note)]) {
    let (now, me) = (editor.env.wall.unix_seconds, editor.documents.me());
    let is_old = |note: &Note| Some(note.seal.author()) == me && now.saturating_sub(note.at) > KEPT_SECONDS;
    let old = notes.iter().filter(|(_, note)| is_old(note) && !note.sides().is_empty());
    let (gone, mut new): (_, Vec<_>) = old.map(|(line, note)| (*line, note.clone().without_sides())).unzip();
    for seal in kept.take_dormant(&mut editor.env.store, doc) {
        let Seal { passage, context: [before, after], .. } = &seal;
        let parts =
            [spell(before.iter().chain(&passage.left)), spell(&passage.runs), spell(passage.right.iter().chain(after))];
        if let [Some(before), Some(words), Some(after)] = parts {
            new.push(Note::of_words([before, words, after], seal).dated(editor.env.wall));
        }
    }
    rewrite(editor, doc, notes, gone, &new);
}

fn spell<'a>(runs: impl IntoIterator<Item = &'a Run>) -> Option<String> {
    runs.into_iter().map(|run| run.text.as_deref()).collect()
}
