//! A visible copy as the store has it, and what each of its changes did to the text. The driver's thread does this work.

use crate::change::{Change, Index};
use crate::codec::{EncodedChange, read_change, write_change};
use driftline_text::{Document, Id, Span, Splice, Version, apply_telling, deleters};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::sync::Arc;

/// A long text is gone through in slices of so many characters.
const SLICE: usize = 256 << 10;

/// Bytes that a [`Sink`](super::Sink) keeps until this is dropped.
pub trait Piece: Send + Sync {
    /// It may read them from a disk each time.
    fn bytes(&self) -> Cow<'_, [u8]>;
}

impl Piece for Vec<u8> {
    fn bytes(&self) -> Cow<'_, [u8]> {
        self.into()
    }
}

/// Tells texts apart, unless somebody has made them collide.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    /// The length of the text.
    pub bytes: u64,
    crc: u32,
}

impl Checksum {
    /// That of the empty text is the default.
    pub fn of(text: &str) -> Checksum {
        Checksum { bytes: text.len() as u64, crc: crc32fast::hash(text.as_bytes()) }
    }
}

/// A base, a preview or an old copy, with the changes that were added to it.
#[derive(Clone, Default)]
pub struct Recording {
    /// A fast snapshot without those. None is an empty document.
    pub start: Option<Arc<dyn Piece>>,
    /// As records, each list in the order shown. Only an old copy has a second: the stranded ones.
    pub lists: [Vec<Arc<dyn Piece>>; 2],
    /// The last checkpoint that changed `start`.
    pub level: Index,
    /// A change that needs a missing marker stays hidden.
    pub is_preview: bool,
    /// The driver had no room for one of its pieces, so it must not be played.
    pub is_incomplete: bool,
}

impl Recording {
    /// One that is all in memory.
    pub fn of(start: &Document, changes: &[Change], level: Index) -> Recording {
        let mut records = Vec::new();
        changes.iter().for_each(|change| write_change(&mut records, change));
        let lists = [vec![Arc::new(records) as _], Vec::new()];
        Recording { start: Some(Arc::new(start.snapshot_fast())), lists, level, ..Recording::default() }
    }

    /// The first id and the basis of each change in one list.
    pub fn outline(&self, list: usize) -> impl Iterator<Item = (Id, Index)> {
        records(&self.lists[list], |rest| EncodedChange::skim(rest).ok().map(|it| (it.span.start, it.basis)))
    }

    /// A player at its start, which is taken out of it, and the changes of both lists.
    pub fn begin(&mut self) -> (Player, [impl Iterator<Item = Change>; 2]) {
        let load = |it: Arc<dyn Piece>| Document::from_own_snapshot(it.bytes()).expect("this process wrote it");
        let document = self.start.take().map(load).unwrap_or_default();
        let player = Player { document, hidden: self.is_preview.then(Version::default) };
        (player, self.lists.each_ref().map(|list| records(list, |rest| read_change(rest).ok())))
    }

    /// A player at its end.
    pub fn finish(mut self) -> Player {
        let (mut player, lists) = self.begin();
        lists.into_iter().flatten().for_each(|change| player.skip(&change));
        player
    }
}

/// It has one piece in memory at a time.
fn records<T>(pieces: &[Arc<dyn Piece>], read: impl Fn(&mut &[u8]) -> Option<T> + Copy) -> impl Iterator<Item = T> {
    pieces.iter().flat_map(move |piece| {
        let (bytes, mut taken) = (piece.bytes(), 0);
        std::iter::from_fn(move || {
            let mut rest = &bytes[taken..];
            read(&mut rest).inspect(|_| taken = bytes.len() - rest.len())
        })
    })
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

    /// The same, a megabyte at most at a time.
    pub fn slices(&self) -> impl Iterator<Item = String> {
        let (len, slice) = (self.document.len(), |range| self.document.slice(range).expect("it lies within the text"));
        (0..len).step_by(SLICE).map(move |start| slice(start..len.min(start + SLICE)))
    }

    /// Of its text.
    pub fn bytes(&self) -> u64 {
        self.document.live_bytes() as u64
    }

    /// Of its text.
    pub fn checksum(&self) -> Checksum {
        let mut hasher = crc32fast::Hasher::new();
        self.slices().for_each(|slice| hasher.update(slice.as_bytes()));
        Checksum { bytes: self.bytes(), crc: hasher.finalize() }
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
