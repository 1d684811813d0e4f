//! Marking what a program has garbled by making another copy's edits again, after a revocation or a write-off.
//!
//! The seals of those edits are gone, or name ids that are void. But the copy says which characters their author had, and that is
//! enough to find where they [meet](super::meeting) others' changes. It has no text of what others have deleted since.

use super::changed::Changed;
use super::disputes::dispute;
use super::meeting::{Meeting, Piece, Sight, meetings};
use super::published::{self, Editor, look_at};
use super::seal::Seal;
use super::text::Text;
use crate::api::{Rejection, Side};
use crate::change::DocId;
use crate::identity::PeerId;
use driftline_text::{Document, Id, Span};
use std::collections::BTreeSet;
use std::ops::Range;

/// The text on which the edits were first made, once they had been. Its ids are those that the characters have here.
pub struct Original {
    /// From left to right.
    pub runs: Vec<Span>,
    /// What the edits had deleted.
    pub deleted: Vec<Span>,
    pub author: Option<PeerId>,
}

/// For the changes since the document read as `before`, of which `edit` is the last.
pub fn mark_crossings(
    editor: &mut Editor,
    doc: DocId,
    before: &Document,
    original: &Original,
    edit: Id,
) -> Result<(), Rejection> {
    let seen = editor.documents.shown(doc).index;
    let disputes = look_at(editor.env, editor.documents, doc, |text: Text| {
        let (places, now) = (Places::of(&original.runs), text.document);
        let (pieces, typed): (Vec<_>, Vec<_>) = pieces(before, now, original, &places).into_iter().unzip();
        let spell = |number: usize| now.slice(typed[number].clone()?).ok();
        let mark = |Meeting { wordings: [_, own, rival, _], is_partial, places: [_, place], first_of_a_rival }| {
            let foreign = first_of_a_rival.and_then(|at| before.runs(at..at + 1).pop());
            let sides = vec![
                Side { author: foreign.map(|ids| PeerId::author_of(ids.start.stream)), text: rival, is_partial: false },
                Side { author: original.author, text: own, is_partial: is_partial[1] },
            ];
            dispute(text, place, sides, edit, seen).brief()
        };
        Vec::<Seal>::from_iter(meetings(&pieces, before, spell, Sight::Blind).into_iter().map(mark))
    })?;
    published::rewrite(editor, doc, Default::default(), &disputes)
}

/// Each with the place where it stands `now`, if it has just been typed.
fn pieces(
    before: &Document,
    now: &Document,
    original: &Original,
    places: &Places,
) -> Vec<(Piece, Option<Range<usize>>)> {
    // Where the original lacks text that others have deleted too. Mostly a neighbour's id says so, or else it may be anywhere.
    let (mut joints, mut is_anywhere) = (BTreeSet::new(), false);
    for &ids in original.deleted.iter().filter(|&&ids| !has_all(before, ids)) {
        let left = ids.start.counter.checked_sub(1).and_then(|counter| places.of_id(Id { counter, ..ids.start }));
        let found = [left.map(|at| at + 1), places.of_id(ids.end())];
        is_anywhere |= found == [None; 2];
        joints.extend(found.into_iter().flatten());
    }
    let len = original.runs.iter().map(|ids| ids.len as usize).sum();
    joints.extend((is_anywhere && len == 0).then_some(0));
    let (mut all, mut next) = (Vec::<(Piece, Option<Range<usize>>)>::new(), 0);
    let mut push = |is_in: [bool; 4], len: usize, typed: Option<Range<usize>>| match all.last_mut() {
        Some((last, place)) if last.is_in == is_in => {
            last.len += len;
            place.iter_mut().for_each(|it| it.end += len);
        }
        _ => all.extend((len > 0).then_some((Piece { len, is_in }, typed))),
    };
    // Goes on to this position of the original, past what others have deleted from it.
    let mut reach = |push: &mut dyn FnMut([bool; 4], usize, Option<Range<usize>>), at: usize| {
        push([true, false, false, false], joints.range(next.min(at)..=at).count(), None);
        push([true, true, false, false], at.abs_diff(next), None);
        next = at + 1;
    };
    let (changed, mut done) = (Changed::by(&before.splices_to(now)), 0);
    let ids_in =
        |range: Range<usize>| now.runs(range).into_iter().flat_map(|run| (0..run.len).map(move |n| run.start.plus(n)));
    let ends = changed.0.iter().map(|it| (it.old.len(), it.new.clone())).chain([(0, now.len()..now.len())]);
    for (deleted, typed) in ends {
        for id in ids_in(done..typed.start) {
            let at = places.of_id(id);
            at.into_iter().for_each(|at| reach(&mut push, at));
            push([at.is_some(), at.is_some(), true, true], 1, None);
        }
        push([true, false, true, false], deleted, None);
        push([true, false, false, false], usize::from(is_anywhere && !typed.is_empty()), None);
        for (id, position) in ids_in(typed.clone()).zip(typed.clone()) {
            places.of_id(id).into_iter().for_each(|at| reach(&mut push, at));
            push([false, true, false, true], 1, Some(position..position + 1));
        }
        done = typed.end;
    }
    reach(&mut push, len);
    all
}

fn has_all(document: &Document, ids: Span) -> bool {
    document.stretches_of(ids).iter().map(|it| it.len() as u64).sum::<u64>() == ids.len
}

/// The runs of a text with their positions, in the order of their ids.
struct Places(Vec<(Span, usize)>);

impl Places {
    fn of(runs: &[Span]) -> Places {
        let place = |at: &mut usize, &ids: &Span| Some((ids, std::mem::replace(at, *at + ids.len as usize)));
        let mut all = Vec::from_iter(runs.iter().scan(0, place));
        all.sort_unstable_by_key(|(ids, _)| ids.start);
        Places(all)
    }

    fn of_id(&self, id: Id) -> Option<usize> {
        let (run, at) = self.0.get(self.0.partition_point(|(run, _)| run.end() <= id)).filter(|it| it.0.start <= id)?;
        Some(at + (id.counter - run.start.counter) as usize)
    }
}
