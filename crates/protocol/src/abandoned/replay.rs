//! Making one laptop's saved changes again, in the order in which it saved them, each once.
//!
//! Nothing that another peer did on that side is read, so a thief's deletes stay behind. A change waits until the shipmates'
//! text that it names has come home. That text was saved earlier, so a crew cannot wait in a circle, and needs no turns.

use super::step::is_retyped;
use super::{known_here, split};
use crate::api::{AbandonedCopy, Brought, Mark, Rejection, SavedEdit, SavedInsert};
use crate::identity::PeerId;
use crate::ledger::{Ledger, Standing};
use crate::retyped::Typist;
use driftline_text::{Id, Span, Version};
use std::ops::Range;

/// For one request, so that the peer's turn stays short.
const MOST_CHANGES: usize = 1000;

pub(super) struct Replay<'a, 'b> {
    typist: &'a mut Typist<'b>,
    copy: &'a AbandonedCopy,
    ledger: &'a Ledger,
    /// The ids, old or new, that this side's document has had.
    here: Version,
    /// The old ids that need no more work.
    done: Version,
    /// Those that are left for a person to compare.
    held: Version,
    /// The old ids that the other side shows.
    shown_there: Version,
    /// By their ids here, the characters that another peer has deleted there.
    gone_there: Version,
    /// What the deletes since the last insert have taken here, and whether this side had changed any of that.
    deleted: (String, bool),
    pub brought: Vec<Brought>,
    pub marks: Vec<Mark>,
}

fn part_of(insert: &SavedInsert, ids: Span) -> String {
    insert.text.chars().skip((ids.start.counter - insert.id.counter) as usize).take(ids.len as usize).collect()
}

fn count(text: &str) -> usize {
    text.chars().count()
}

impl<'a, 'b> Replay<'a, 'b> {
    pub fn new(typist: &'a mut Typist<'b>, copy: &'a AbandonedCopy, ledger: &'a Ledger) -> Self {
        let (here, notes) = (known_here(typist.documents, typist.doc, copy), &typist.retyped);
        let (mut done, shown_there) = (notes.settled(), Version::from(copy.runs.clone()));
        done.merge(&here);
        let own_targets = Version::from(Vec::from_iter(copy.saved_edits().flat_map(SavedEdit::targets).copied()));
        let gone = copy.spared.without(&shown_there).without(&own_targets);
        let [gone, shown] = [&gone, &shown_there].map(|ids| Version::from(notes.translate(ids.spans())));
        let (held, gone_there) = (notes.held().without(&done), gone.without(&shown));
        let (deleted, brought, marks) = Default::default();
        Replay { typist, copy, ledger, here, done, held, shown_there, gone_there, deleted, brought, marks }
    }

    /// Fails with `Joining` if some changes are left for a later call.
    pub fn make_all(&mut self) -> Result<(), Rejection> {
        self.held.merge(&self.copy.saved.unrecorded.without(&self.done));
        let (mut made, mut room) = (Vec::new(), MOST_CHANGES);
        let result = self.copy.saved.changes.iter().try_for_each(|change| {
            let is_new = |edit: &SavedEdit| !self.done.covers(edit.span()) && !self.held.touches(edit.span());
            if change.iter().any(is_new) {
                let waits = change.iter().flat_map(SavedEdit::names).any(|ids| self.awaits(ids));
                room = room.checked_sub(1).filter(|_| !waits).ok_or(Rejection::Joining)?;
            }
            change.iter().try_for_each(|edit| match edit {
                _ if self.done.covers(edit.span()) => Ok(()),
                SavedEdit::Insert(insert) => self.insert(insert),
                SavedEdit::Delete(id, targets) => {
                    self.delete(targets)?;
                    // A shipmate that is no longer waited for may yet bring these.
                    made.extend(Version::from(targets.clone()).without(&self.done).without(&self.held).spans());
                    made.push(Span::from(*id));
                    Ok(())
                }
            })
        });
        self.typist.retyped.note_done(&made.into());
        self.typist.retyped.note_held(&self.held);
        result
    }

    /// After a comparison that has made no deletes: types the saved text that a revoked key has deleted there. If nothing says who
    /// deleted it, that may have been a shipmate's correction, so it is held back.
    pub fn revive(&mut self) -> Result<(), Rejection> {
        let is_revoked = |id: Id| self.copy.standing_of(self.ledger, id) == Some(Standing::Revoked);
        let (wiped, honest): (Vec<(Id, Span)>, Vec<_>) =
            self.copy.saved.deletes.iter().partition(|(id, _)| is_revoked(*id));
        let [wiped, mut left_out] = [wiped, honest].map(|it| Version::from(Vec::from_iter(it.iter().map(|it| it.1))));
        left_out.merge(&self.shown_there);
        left_out.merge(&self.done);
        let inserts =
            Vec::from_iter(self.copy.saved_edits().filter_map(SavedEdit::as_insert).filter(|it| !is_revoked(it.id)));
        for insert in inserts {
            let missing = split(insert.span(), &left_out).into_iter().filter(|(_, is_left_out)| !is_left_out);
            for (ids, is_wiped) in missing.flat_map(|(ids, _)| split(ids, &wiped)) {
                let ((position, is_moved), text) = (self.place(insert, ids.start)?, part_of(insert, ids));
                if is_wiped && !self.is_restored(&text, position, insert)? {
                    self.type_in(insert, ids, position, is_moved)?;
                } else {
                    self.brought.push(Brought { inserted: text, is_held_back: true, ..Brought::default() });
                }
            }
        }
        Ok(())
    }

    /// Whether the other side's new text in the place of this wiped `text` repeats it.
    fn is_restored(&mut self, text: &str, position: usize, insert: &SavedInsert) -> Result<bool, Rejection> {
        let others = self.shown_there.without(&Version::from_iter([insert.span()]));
        let new = Version::from(self.typist.retyped.translate(others.spans())).without(&others);
        let (end, ours) = (self.right_of(insert, position)?, self.typist.text()?);
        let len: u64 = ours.runs(position..end).iter().take_while(|&&it| new.touches(it)).map(|it| it.len).sum();
        let standing = ours.slice(position..position + len as usize).unwrap_or_default();
        Ok(!text.trim().is_empty() && standing.contains(text.trim()) || is_retyped(text, &standing))
    }

    /// Whether any of these is a shipmate's edit that has yet to show here. Like cleanup, this waits only for members.
    fn awaits(&self, ids: Span) -> bool {
        let open = Version::from_iter([ids]).without(&self.done).without(&self.held);
        let is_a_shipmates = self.copy.only != Some(PeerId::author_of(ids.start.stream))
            && self.copy.standing_of(self.ledger, ids.start) == Some(Standing::Member);
        // The notes can come before the text that they tell of.
        let newer = Version::from(self.typist.retyped.translate([ids])).without(&Version::from_iter([ids]));
        is_a_shipmates && !(open.is_empty() && self.here.includes(&newer))
    }

    fn delete(&mut self, targets: &[Span]) -> Result<(), Rejection> {
        let targets = Version::from(self.typist.retyped.translate(targets.iter().copied()));
        let had: u64 = targets.intersection(&self.here).spans().map(|ids| ids.len).sum();
        let passages = self.typist.delete(&targets)?;
        self.deleted.1 |= passages.len() > 1 || (count(&passages.concat()) as u64) < had;
        self.deleted.0.extend(passages.iter().map(String::as_str));
        self.brought.extend(passages.into_iter().map(|deleted| Brought { deleted, ..Brought::default() }));
        Ok(())
    }

    fn insert(&mut self, insert: &SavedInsert) -> Result<(), Rejection> {
        let (ids, (deleted, was_changed)) = (insert.span(), std::mem::take(&mut self.deleted));
        let is_in_held_text = self.held.touches(ids) || insert.left.is_some_and(|left| self.held.contains(left));
        if is_in_held_text || !self.make_room(insert)? {
            self.held.insert(ids);
            self.brought.push(Brought { inserted: insert.text.clone(), is_held_back: true, ..Brought::default() });
            return Ok(());
        }
        for (part, _) in split(ids, &self.done).into_iter().filter(|(_, is_done)| !is_done) {
            let (mut position, is_moved) = self.place(insert, part.start)?;
            if insert.is_last && part == ids {
                // An entry that was appended after a wipe belongs after the wiped text.
                position = self.gap(insert, position)?.last().map_or(position, |it| it.end);
            }
            self.type_in(insert, part, position, is_moved)?;
        }
        if was_changed && is_retyped(&deleted, &insert.text) {
            let sides = vec![(None, deleted, false), (self.typist.documents.me(), insert.text.clone(), false)];
            self.marks.push(Mark { ids: vec![ids], sides });
        }
        Ok(())
    }

    /// The insert may restore text whose delete has stayed behind, and which would then stand twice. An exact repeat is taken for
    /// that text. Returns false for one that is only similar.
    fn make_room(&mut self, insert: &SavedInsert) -> Result<bool, Rejection> {
        let (position, _) = self.place(insert, insert.id)?;
        let (gap, ours) = (self.gap(insert, position)?, self.typist.text()?);
        let (kept, text) = (String::from_iter(gap.iter().filter_map(|it| ours.slice(it.clone()).ok())), &*insert.text);
        if kept.is_empty() {
            return Ok(true);
        }
        let is_telling =
            kept == text || is_retyped(&kept, &kept) || text.split_whitespace().any(|it| it == kept.trim());
        let (in_kept, in_text, len) = match (&insert.restored_after, kept.find(text), text.find(&kept)) {
            (Some(_), Some(at), _) => (count(&kept[..at]), 0, count(text)),
            (Some(_), None, _) => return Ok(false),
            (None, _, Some(at)) if is_telling => (0, count(&text[..at]), count(&kept)),
            (None, ..) => return Ok(!is_retyped(&kept, text)),
        };
        let places = Vec::from_iter(gap.into_iter().flatten().skip(in_kept).take(len));
        let stretches = Vec::from_iter(places.chunk_by(|one, next| one + 1 == *next).map(|it| it[0]..it[0] + it.len()));
        let same = Vec::from_iter(stretches.iter().flat_map(|it| ours.runs(it.clone())));
        let staying = Version::from(self.typist.retyped.translate(self.copy.wiped.spans()));
        if same.iter().all(|&ids| staying.covers(ids)) {
            let mut start = insert.id.plus(in_text as u64);
            for ids in same {
                self.typist.retyped.note_arrival(&[Span { start, ..ids }], ids.start);
                self.note_standing(Span { start, ..ids });
                start = start.plus(ids.len);
            }
        } else if stretches.len() == 1 {
            // A shipmate may yet bring that delete. So the repeat takes the old text's place, where the delete cannot reach it.
            self.typist.delete(&same.into())?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// The stretches between the insert's neighbours that another peer had deleted there.
    fn gap(&mut self, insert: &SavedInsert, mut position: usize) -> Result<Vec<Range<usize>>, Rejection> {
        let (end, mut gap) = (self.right_of(insert, position)?, Vec::new());
        let is_bounded = insert.is_last || end < self.typist.text()?.len();
        for (ids, is_gone) in
            self.typist.text()?.runs(position..end).into_iter().flat_map(|it| split(it, &self.gone_there))
        {
            if is_gone {
                gap.push(position..position + ids.len as usize);
            } else if !is_bounded {
                break;
            }
            position += ids.len as usize;
        }
        Ok(gap)
    }

    /// Where the insert's right neighbour stands, or else the end of the text.
    fn right_of(&mut self, insert: &SavedInsert, position: usize) -> Result<usize, Rejection> {
        let right = insert.right.map_or(Ok(None), |right| self.find(right))?;
        Ok(right.map_or(self.typist.text()?.len(), |it| it.start.max(position)))
    }

    /// Where the character with this old id stands. That is empty if only its marker does.
    fn find(&mut self, old: Id) -> Result<Option<Range<usize>>, Rejection> {
        let (id, ours) = (self.typist.retyped.translate([old.into()])[0], self.typist.text()?);
        Ok(ours.position_of(id.start).map(|at| at..at + ours.stretches_of(id).len()))
    }

    /// Where the insert's characters go from `first` on, and whether the one that they followed is gone.
    fn place(&mut self, insert: &SavedInsert, first: Id) -> Result<(usize, bool), Rejection> {
        let earlier = (insert.id.counter..first.counter).rev().map(|counter| Id { counter, ..first });
        for (passed, left) in earlier.chain(insert.left).enumerate() {
            if let Some(found) = self.find(left)? {
                return Ok((found.end, passed > 0 || found.is_empty()));
            }
        }
        let Some(left) = insert.left else { return Ok((0, false)) };
        if let Some(right) = insert.right.map_or(Ok(None), |right| self.find(right))? {
            return Ok((right.start, true));
        }
        let has_either = |run: &Span| [left, first].iter().any(|id| (run.start..run.end()).contains(id));
        let Some(run) = self.copy.runs.iter().position(has_either) else {
            return Ok((self.typist.text()?.len(), true));
        };
        let (before, ours) =
            (self.typist.retyped.translate(self.copy.runs[..run].iter().copied()), self.typist.text()?);
        Ok((before.iter().rev().find_map(|&ids| ours.stretches_of(ids).pop()).map_or(0, |it| it.end), true))
    }

    fn type_in(&mut self, insert: &SavedInsert, ids: Span, position: usize, is_moved: bool) -> Result<(), Rejection> {
        let inserted = part_of(insert, ids);
        self.typist.type_in(position..position, &inserted, &[ids])?;
        self.note_standing(ids);
        self.brought.push(Brought { inserted, is_moved, ..Brought::default() });
        Ok(())
    }

    /// The characters with these old ids stand here now.
    fn note_standing(&mut self, old: Span) {
        self.done.insert(old);
        self.typist.void.insert(old);
        for (ids, is_shown) in split(old, &self.shown_there) {
            let new = Version::from(self.typist.retyped.translate([ids]));
            self.here.merge(&new);
            match is_shown {
                true if self.gone_there.overlaps(&new) => self.gone_there = self.gone_there.without(&new),
                true => {}
                false => self.gone_there.merge(&new),
            }
        }
    }
}
