//! Whoever brings back a marked passage, by a restore, an undo or a paste, brings back its conflict in the same commit.
//!
//! An edit that deletes from a conflict, or settles it, leaves a [`Note`] in the companion, so every peer has it. A note knows
//! the passage and its sentence only by checksums. Its sides quote deleted text, so they go after a month, or with an erasure.

use super::calendar::{Calendar, MONTH};
use super::changed::{Changed, Stretch};
use super::conflicts;
use super::crossing::overlap;
use super::disputes::dispute;
use super::kept::{OwnWordings, UNCUT};
use super::notes::{Cause, Note};
use super::passage::Run;
use super::published::{Editor, Published, companion};
use super::seal::Seal;
use super::searching::{Found, Search, find};
use super::text::{Stretches, Text, covers};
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
    search: Search,
    standing: impl Iterator<Item = &'a Seal>,
    ids: Span,
) -> (BTreeSet<Id>, Vec<Seal>) {
    dispute_anew(text, find(text, changed, notes, search), standing, ids)
}

fn dispute_anew<'a>(
    text: Text,
    mut found: Vec<Found>,
    standing: impl Iterator<Item = &'a Seal>,
    ids: Span,
) -> (BTreeSet<Id>, Vec<Seal>) {
    if !found.is_empty() {
        let marked = Vec::from_iter(standing.filter_map(|seal| seal.disputed(text)));
        found.retain(|found| !marked.iter().any(|it| covers(it, &found.place)));
    }
    let edit = ids.start.plus(ids.len - 1);
    let lines = found.iter().filter(|it| it.is_whole).map(|it| it.line).collect();
    (lines, found.into_iter().map(|it| dispute(text, it.place, it.note.sides().into(), edit, UNCUT)).collect())
}

/// A dispute for each passage that the edit with these `ids` has moved. It has deleted or changed their sentences, which `left`
/// these notes, and made them again.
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
    let mut found = find(text, changed, &left, Search { goes_back, is_a_move: true, cutter: None });
    let is_typed = |it: &Found| !it.place.is_empty() && text.ids(it.place.clone()).iter().all(|&it| overlap(it, ids));
    found.retain(|it| it.is_rebuilt || is_typed(it));
    dispute_anew(text, found, standing, ids).1
}

/// The same for passages of which these `pastes` were copies, before the edit cut or changed the originals. Each paste
/// says whether it may have other words at one end of the sentence.
pub fn follow_copies<'a>(
    text: Text,
    pastes: impl Iterator<Item = (Span, bool)> + Clone,
    left: impl Iterator<Item = &'a Note>,
    standing: impl Iterator<Item = &'a Seal>,
    ids: Span,
) -> Vec<Seal> {
    // To a copy it is all one whether its original goes at once or key by key.
    let as_a_cut =
        |note: &Note| if note.cause == Cause::Key { note.clone().caused_by(Cause::Cut) } else { note.clone() };
    let left = Vec::from_iter(left.filter(|it| it.lens[1] > 0).map(|note| (ids.start, as_a_cut(note))));
    let pastes = pastes.filter(|_| !left.is_empty());
    let pasted = Stretches::from_iter(pastes.clone().flat_map(|it| text.stretches(it.0)));
    let reworded = Stretches::from_iter(pastes.filter(|it| it.1).flat_map(|it| text.stretches(it.0)));
    let changed = Changed(pasted.0.iter().map(|it| Stretch { old: it.start..it.start, new: it.clone() }).collect());
    let mut found = find(text, &changed, &left, Search { is_a_move: !reworded.0.is_empty(), ..Search::default() });
    found.retain(|Found { place, is_whole, .. }| {
        if *is_whole { &pasted } else { &reworded }.touching(place).iter().any(|it| covers(it, place))
    });
    if !found.is_empty() {
        // The original may be such a paste itself, and still be marked.
        let standing = Vec::from_iter(standing);
        let marked = Stretches::from_iter(conflicts::find(text, &standing).into_iter().map(|it| it.extent));
        found.retain(|it| !marked.touch(&it.place));
    }
    dispute_anew(text, found, std::iter::empty(), ids).1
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
pub fn tidy(editor: &mut Editor, kept: &mut OwnWordings, calendar: &Calendar, doc: DocId, notes: &[(Id, Note)]) {
    let me = editor.documents.me();
    let is_old = |note: &Note| Some(note.seal.author()) == me && calendar.is_past(note, MONTH);
    let old = notes.iter().filter(|(_, note)| is_old(note) && !note.sides().is_empty());
    let (gone, mut new): (_, Vec<_>) = old.map(|(line, note)| (*line, note.clone().without_sides())).unzip();
    for seal in kept.take_dormant(&mut editor.env.store, doc) {
        let Seal { passage, context: [before, after], .. } = &seal;
        let parts =
            [spell(before.iter().chain(&passage.left)), spell(&passage.runs), spell(passage.right.iter().chain(after))];
        if let [Some(before), Some(words), Some(after)] = parts {
            let seal = Seal { seen: editor.documents.shown(doc).index, ..seal };
            new.push(Note::of_words([before, words, after], seal).dated(editor.env.wall));
        }
    }
    rewrite(editor, doc, notes, gone, &new);
}

fn spell<'a>(runs: impl IntoIterator<Item = &'a Run>) -> Option<String> {
    runs.into_iter().map(|run| run.text.as_deref()).collect()
}
