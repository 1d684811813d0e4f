//! Making one laptop's saved changes again, in the order in which it saved them, each once.
//!
//! Nothing that another peer did on that side is read, so a thief's deletes stay behind. A change waits until all that its author
//! had seen of the shipmates' changes to the document has come home. Those were saved earlier, so a crew cannot wait in a circle,
//! and needs no turns.

use super::step::is_retyped;
use crate::api::{AbandonedCopy, Brought, Mark, Rejection, SavedEdit, SavedInsert};
use crate::identity::PeerId;
use crate::ledger::{Ledger, Standing};
use crate::retyped::{Typist, split};
use driftline_text::{Id, Span, Version};
use std::ops::Range;

/// For one request, so that the peer's turn stays short.
const MOST_CHANGES: usize = 500;
/// Stands for text that another peer has deleted and then had erased.
const ERASED: &str = "…";

/// What this side knows of the other's ids.
pub(super) struct Known {
    /// Those that the document has had.
    pub here: Version,
    /// Those that are held back, or that a write-off may have kept and a person deleted since.
    pub in_doubt: Version,
}

pub(super) struct Replay<'a, 'b> {
    typist: &'a mut Typist<'b>,
    copy: &'a AbandonedCopy,
    ledger: &'a Ledger,
    /// The ids, old or new, that this side's document has had.
    here: Version,
    /// The same with those that were written off.
    arrived: Version,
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

fn last_of(ids: Span) -> Id {
    ids.start.plus(ids.len - 1)
}

fn count(text: &str) -> usize {
    text.chars().count()
}

impl<'a, 'b> Replay<'a, 'b> {
    pub fn new(
        typist: &'a mut Typist<'b>,
        copy: &'a AbandonedCopy,
        ledger: &'a Ledger,
        Known { here, in_doubt }: Known,
    ) -> Self {
        let notes = &typist.retyped;
        let (mut done, shown_there) = (notes.settled(), Version::from(copy.runs.clone()));
        done.merge(&here);
        let own_targets = Version::from(Vec::from_iter(copy.saved_edits().flat_map(SavedEdit::targets).copied()));
        let gone = copy.spared.without(&shown_there).without(&own_targets);
        let [gone, shown] = [&gone, &shown_there].map(|ids| Version::from(notes.translate(ids.spans())));
        let (held, gone_there) = (in_doubt.without(&done), gone.without(&shown));
        let (deleted, brought, marks) = Default::default();
        let arrived = typist.documents.shown_ids(typist.doc);
        Replay { typist, copy, ledger, here, arrived, done, held, shown_there, gone_there, deleted, brought, marks }
    }

    /// Fails with `Joining` if some changes are left for a later call.
    pub fn make_all(&mut self) -> Result<(), Rejection> {
        self.held.merge(&self.copy.saved.unrecorded.without(&self.done));
        let (mut made, mut room) = (Vec::new(), MOST_CHANGES);
        let result = self.copy.saved.changes.iter().try_for_each(|change| {
            let is_new = |edit: &SavedEdit| !self.done.covers(edit.span()) && !self.held.touches(edit.span());
            if change.edits.iter().any(is_new) {
                let awaited = change.names().find(|&ids| self.awaits(ids));
                awaited.iter().for_each(|ids| self.typist.retyped.note_awaited(ids.start.stream));
                room = room.checked_sub(1).filter(|_| awaited.is_none()).ok_or(Rejection::Joining)?;
            }
            change.edits.iter().try_for_each(|edit| match edit {
                _ if self.done.covers(edit.span()) => Ok(()),
                SavedEdit::Insert(insert) => self.insert(insert),
                SavedEdit::Delete(id, targets) => {
                    self.delete(targets)?;
                    // A shipmate that is no longer waited for may yet bring these.
                    made.extend(Version::from(targets.clone()).without(&self.done).without(&self.held).spans());
                    made.push(Span::from(*id));
                    self.typist.made.ids.insert(Span::from(*id));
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
                if is_wiped
                    && !insert.erased.iter().any(|&it| Version::from_iter([it]).touches(ids))
                    && !self.is_restored(&text, position, insert)?
                {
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
        let (author, notes) = (PeerId::author_of(ids.start.stream), &self.typist.retyped);
        if self.copy.only == Some(author) || self.copy.standing_of(self.ledger, ids.start) != Some(Standing::Member) {
            return false;
        }
        let may_yet_come = !self.done.covers_with(&self.held, ids) && !notes.has_ended(ids.start.stream);
        // The notes can come before the text that they tell of.
        let is_on_its_way = |new: Span| new.start.stream != ids.start.stream && !self.arrived.covers(new);
        may_yet_come || notes.translate([ids]).into_iter().any(is_on_its_way)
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
        let is_in_held_text =
            self.held.touches(ids) || insert.left.first().is_some_and(|left| self.held.contains(last_of(*left)));
        if is_in_held_text || !self.make_room(insert)? {
            self.held.insert(ids);
            self.brought.push(Brought { inserted: insert.text.clone(), is_held_back: true, ..Brought::default() });
            return Ok(());
        }
        let (erased, open) = (Version::from(insert.erased.clone()), split(ids, &self.done));
        for (part, is_erased) in open.into_iter().filter(|(_, is_done)| !is_done).flat_map(|it| split(it.0, &erased)) {
            let (mut position, is_moved) = self.place(insert, part.start)?;
            if insert.is_last && part == ids {
                // An entry that was appended after a wipe belongs after the wiped text.
                position = self.gap(insert, position)?.last().map_or(position, |it| it.end);
            }
            match is_erased {
                true => self.stand_in_for(part, position)?,
                false => self.type_in(insert, part, position, is_moved)?,
            }
        }
        if was_changed && is_retyped(&deleted, &insert.text) {
            let sides = vec![(None, deleted, false), (self.typist.documents.me(), insert.text.clone(), false)];
            self.marks.push(Mark { ids: vec![ids], edits: Vec::new(), sides });
        }
        Ok(())
    }

    /// For `erased` characters. Unless the crew has deleted all of them, a marked sign shows that something is missing there.
    fn stand_in_for(&mut self, erased: Span, position: usize) -> Result<(), Rejection> {
        let is_the_crews = |id| self.copy.standing_of(self.ledger, id).is_some_and(|it| it != Standing::Revoked);
        let deleted = self.copy.saved.deletes.iter().filter(|(id, _)| is_the_crews(*id)).map(|&(_, ids)| ids);
        let missed = Version::from_iter([erased]).without(&Vec::from_iter(deleted).into());
        if let Some(first) = missed.spans().next().filter(|_| !self.copy.is_trashed).map(|it| Span::from(it.start)) {
            self.typist.type_in(position..position, ERASED, &[first])?;
            self.note_standing(first);
            self.marks.push(Mark {
                ids: vec![first],
                edits: Vec::new(),
                sides: vec![(self.typist.documents.me(), ERASED.into(), true)],
            });
            self.brought.push(Brought { inserted: ERASED.into(), ..Brought::default() });
        }
        self.done.insert(erased);
        self.typist.retyped.note_done(&Version::from_iter([erased]));
        Ok(())
    }

    /// The insert may restore text whose delete has stayed behind, and which would then stand twice. An exact repeat is taken for
    /// that text. Returns false for one that is only similar.
    fn make_room(&mut self, insert: &SavedInsert) -> Result<bool, Rejection> {
        let (position, _) = self.place(insert, insert.id)?;
        let (gap, ours) = (self.gap(insert, position)?, self.typist.text()?);
        let (kept, text) = (String::from_iter(gap.iter().filter_map(|it| ours.slice(it.clone()).ok())), &*insert.text);
        if kept.is_empty() || !insert.erased.is_empty() {
            return Ok(true);
        }
        let is_telling =
            kept == text || is_retyped(&kept, &kept) || text.split_whitespace().any(|it| it == kept.trim());
        let (in_kept, in_text, len) = match (insert.is_restore, kept.find(text), text.find(&kept)) {
            (true, Some(at), _) => (count(&kept[..at]), 0, count(text)),
            (true, None, _) => return Ok(false),
            (false, _, Some(at)) if is_telling => (0, count(&text[..at]), count(&kept)),
            (false, ..) => return Ok(!is_retyped(&kept, text)),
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

    /// The stretches here of the characters that had these old ids, from left to right.
    fn find(&mut self, old: Span) -> Result<Vec<Range<usize>>, Rejection> {
        let (ids, ours) = (self.typist.retyped.translate([old]), self.typist.text()?);
        Ok(ids.into_iter().flat_map(|ids| ours.stretches_of(ids)).collect())
    }

    /// Where the nearest of the insert's right neighbours stands, or else the end of the text.
    fn right_of(&mut self, insert: &SavedInsert, position: usize) -> Result<usize, Rejection> {
        for &ids in &insert.right {
            if let Some(found) = self.find(ids)?.first() {
                return Ok(found.start.max(position));
            }
        }
        Ok(self.typist.text()?.len())
    }

    /// Where the insert's characters go from `first` on, and whether the one that they followed is gone. Markers are not asked,
    /// so cleanup changes nothing.
    fn place(&mut self, insert: &SavedInsert, first: Id) -> Result<(usize, bool), Rejection> {
        let earlier = Some(Span::new(first.stream, insert.id.counter..first.counter)).filter(|it| it.len > 0);
        let left = Vec::from_iter(earlier.into_iter().chain(insert.left.iter().copied()));
        let is_moved = left.first().map_or(Ok(false), |&it| self.find(last_of(it).into()).map(|it| it.is_empty()))?;
        let mut start = left.is_empty().then_some(0);
        for &ids in &left {
            start = start.map_or_else(|| self.find(ids).map(|it| it.last().map(|it| it.end)), |it| Ok(Some(it)))?;
        }
        let (least, end) = (start.unwrap_or(0), self.right_of(insert, start.unwrap_or(0))?);
        if least == end {
            return Ok((end, is_moved));
        }
        // What stands between was typed meanwhile, or deleted before. The last text aboard says which of it comes first.
        let rest = Span::new(first.stream, first.counter..insert.span().end().counter);
        let shown = |ids: Span| self.shown_there.intersection(&Version::from_iter([ids]));
        // A character that is shown there, and the counter at which the text before the insert ends in its run.
        let pivot = shown(rest).spans().next().map(|it| (it.start, it.start.counter));
        let neighbour = || left.iter().find_map(|&ids| shown(ids).spans().last());
        let Some((pivot, until)) = pivot.or_else(|| neighbour().map(|it| (last_of(it), it.end().counter))) else {
            return Ok((start.unwrap_or(end), is_moved));
        };
        let runs = &self.copy.runs;
        let at = runs.iter().position(|run| (run.start..run.end()).contains(&pivot)).expect("it is shown there");
        let front = Some(Span::new(pivot.stream, runs[at].start.counter..until)).filter(|it| it.len > 0);
        for ids in front.into_iter().chain(runs[..at].iter().rev().copied()) {
            if let Some(found) = self.find(ids)?.last() {
                return Ok((found.end.clamp(least, end), is_moved));
            }
        }
        Ok((least, is_moved))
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
