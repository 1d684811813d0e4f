//! A visible copy as the store has it, and what each of its changes did to the text. The driver's thread does this work.

use crate::change::{Change, Index};
use crate::codec::{EncodedChange, read_change};
use driftline_text::{Document, Id, Span, Splice, Version, apply_telling, deleters};

/// A base, a preview or an old copy, with the changes that were added to it.
#[derive(Clone, Default)]
pub struct Recording {
    /// Without those.
    pub start: Document,
    /// As records, each list in the order shown. Only an old copy has a second: the stranded ones.
    pub lists: [Vec<u8>; 2],
    /// The last checkpoint that changed `start`.
    pub level: Index,
    /// A change that needs a missing marker stays hidden.
    pub is_preview: bool,
}

impl Recording {
    /// What it takes in memory.
    pub fn bytes(&self) -> usize {
        self.start.heap_bytes() + self.lists.iter().map(Vec::len).sum::<usize>()
    }

    /// The first id and the basis of each change in one list.
    pub fn outline(&self, list: usize) -> impl Iterator<Item = (Id, Index)> {
        let mut rest = &self.lists[list][..];
        std::iter::from_fn(move || EncodedChange::skim(&mut rest).ok()).map(|it| (it.span.start, it.basis))
    }

    /// A player at its start, which is taken out of it, and the changes of both lists.
    pub fn begin(&mut self) -> (Player, [impl Iterator<Item = Change>; 2]) {
        let player =
            Player { document: std::mem::take(&mut self.start), hidden: self.is_preview.then(Version::default) };
        let lists = self.lists.each_ref().map(Vec::as_slice);
        (player, lists.map(|mut rest| std::iter::from_fn(move || read_change(&mut rest).ok())))
    }

    /// A player at its end.
    pub fn finish(mut self) -> Player {
        let (mut player, lists) = self.begin();
        lists.into_iter().flatten().for_each(|change| player.skip(&change));
        player
    }
}

/// One splice. It refers to the text that the one before it left.
#[derive(Clone, Copy, Debug)]
pub struct Step<'a> {
    /// Of its change, or where one copy turns into another, of its characters or its delete. None for a delete whose marker
    /// was gone before it came.
    pub ids: Option<Span>,
    /// In code points.
    pub position: usize,
    /// What stood there.
    pub deleted: &'a str,
    /// What took its place.
    pub inserted: &'a str,
}

/// A text on its way through a [`Recording`].
pub struct Player {
    document: Document,
    hidden: Option<Version>,
}

impl Player {
    /// As it is now.
    pub fn text(&self) -> String {
        self.document.text()
    }

    fn hides(&mut self, change: &Change) -> bool {
        self.hidden.as_mut().is_some_and(|hidden| change.hide_unless_it_fits(&self.document, hidden))
    }

    /// Applies the next change.
    pub fn skip(&mut self, change: &Change) {
        if !self.hides(change) {
            change.apply_to(&mut self.document);
        }
    }

    /// Applies the next change, and tells what it did.
    pub fn play(&mut self, change: &Change, mut tell: impl FnMut(Step)) {
        if self.hides(change) {
            return;
        }
        let ids = Some(change.span());
        for edit in &change.edits {
            let _garbage = apply_telling(&mut self.document, edit, |position, deleted, inserted| {
                tell(Step { ids, position, deleted, inserted })
            });
        }
    }

    /// Goes on with another copy, and tells how that differs. Ids say who wrote, and markers who deleted.
    pub fn turn_to(&mut self, next: Player, mut tell: impl FnMut(Step)) {
        let (old, new, mut added, mut removed) = (&self.document, &next.document, 0, 0);
        for Splice { mut position, deleted, inserted } in old.splices_to(new) {
            let range = position + removed - added..position + removed - added + deleted;
            let gone = old.slice(range.clone()).expect("a splice lies within the text");
            let (mut gone, mut inserted, start) = (gone.as_str(), inserted.as_str(), position);
            for (len, delete) in old.runs(range).into_iter().flat_map(|ids| deleters(new, ids)) {
                tell(Step {
                    ids: delete.map(Span::from),
                    position,
                    deleted: take(&mut gone, len as usize),
                    inserted: "",
                });
            }
            for ids in new.runs(position..position + inserted.chars().count()) {
                tell(Step { ids: Some(ids), position, deleted: "", inserted: take(&mut inserted, ids.len as usize) });
                position += ids.len as usize;
            }
            (added, removed) = (added + position - start, removed + deleted);
        }
        *self = next;
    }
}

/// Takes so many code points off the front.
fn take<'a>(text: &mut &'a str, count: usize) -> &'a str {
    let (front, rest) = text.split_at(text.char_indices().nth(count).map_or(text.len(), |(at, _)| at));
    *text = rest;
    front
}
