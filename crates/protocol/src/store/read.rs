//! The ways to read a slot: whole or in parts, as bytes or as values, and with damage reported or fatal.

use super::contents::{Cursor, Damaged, Part};
use super::disk::DiskError;
use super::entries::Entries;
use super::slot::{Kind, Slot};
use super::{Store, damaged};
use serde::de::DeserializeOwned;
use std::borrow::Cow;

impl Store {
    /// All of a slot, or none of it. If the disk fails in any other way, so does the next commit.
    pub fn try_read(&mut self, slot: Slot) -> Result<Option<Cow<'_, [u8]>>, Damaged> {
        self.contents.try_read(slot)
    }

    /// The value that was given to `save`, if the slot exists.
    pub fn try_load<T: DeserializeOwned>(&mut self, slot: Slot) -> Result<Option<T>, Damaged> {
        self.try_read(slot)?.map(|bytes| postcard::from_bytes(&bytes).map_err(|_| Damaged)).transpose()
    }

    /// Adds the next entries of a slot to `out`, so that a long one need never be in memory whole.
    pub(crate) fn read_part(&mut self, slot: Slot, cursor: &mut Cursor, out: &mut Vec<u8>) -> Part {
        self.contents.visit_part(slot.key(), cursor, |entries| out.extend_from_slice(entries))
    }

    /// Every sound entry, with an error in place of each hole. Packed entries come several together.
    pub(crate) fn read_entries(&mut self, slot: Slot) -> Vec<Result<Vec<u8>, Damaged>> {
        let (mut cursor, mut all) = (Cursor::default(), Vec::new());
        loop {
            match self.contents.visit_part(slot.key(), &mut cursor, |entries| all.push(Ok(entries.to_vec()))) {
                Part::Entries => {}
                Part::Hole => all.push(Err(Damaged)),
                Part::End => return all,
            }
        }
    }

    /// Every sound value that was given to `push`, in order, with an error in place of each hole.
    pub fn load_each<T: DeserializeOwned>(&mut self, slot: Slot) -> Vec<Result<T, Damaged>> {
        let mut values = Vec::new();
        self.visit_each(slot, |value| values.push(value));
        values
    }

    /// Like `load_all`, for a slot whose values would not fit in memory together. It stops at any damage.
    pub(crate) fn for_each<T: DeserializeOwned>(&mut self, slot: Slot, mut visit: impl FnMut(T)) {
        let mut is_damaged = false;
        self.visit_each(slot, |value| is_damaged = is_damaged || value.map(&mut visit).is_err());
        if is_damaged {
            self.fail::<()>(damaged(slot));
        }
    }

    fn visit_each<T: DeserializeOwned>(&mut self, slot: Slot, mut visit: impl FnMut(Result<T, Damaged>)) {
        let mut cursor = Cursor::default();
        loop {
            let decode = |mut rest: &[u8]| {
                while !rest.is_empty() {
                    let Ok((value, after)) = postcard::take_from_bytes(rest) else { return visit(Err(Damaged)) };
                    visit(Ok(value));
                    rest = after;
                }
            };
            match self.contents.visit_part(slot.key(), &mut cursor, decode) {
                Part::Entries => {}
                Part::Hole => visit(Err(Damaged)),
                Part::End => return,
            }
        }
    }

    /// Writes a slot again without its holes, if it has any. That is for a slot whose entries each stand by themselves.
    pub(crate) fn close_holes(&mut self, slot: Slot) -> Result<(), Damaged> {
        let (all, mut sound) = (self.read_entries(slot), Entries::default());
        if all.iter().all(Result::is_ok) {
            return Ok(());
        }
        all.iter().flatten().for_each(|entry| sound.push(entry));
        self.put_large(slot, sound);
        Err(Damaged)
    }

    /// Like `try_read`, but damage fails the next commit.
    pub fn read(&mut self, slot: Slot) -> Option<Vec<u8>> {
        self.try_read(slot).map(|bytes| bytes.map(Cow::into_owned)).unwrap_or_else(|_| self.fail(damaged(slot)))
    }

    /// Like `try_load`, but damage fails the next commit.
    pub(crate) fn load<T: DeserializeOwned>(&mut self, slot: Slot) -> Option<T> {
        self.try_load(slot).unwrap_or_else(|_| self.fail(damaged(slot)))
    }

    /// Like `load_each`, but damage fails the next commit.
    pub(crate) fn load_all<T: DeserializeOwned>(&mut self, slot: Slot) -> Vec<T> {
        Result::from_iter(self.load_each(slot)).unwrap_or_else(|_| self.fail(damaged(slot)))
    }

    /// What the blobs have of a slot, with headers and damage, for a person to pick through.
    pub(crate) fn read_unchecked(&mut self, slot: Slot) -> Result<Vec<u8>, DiskError> {
        self.contents.read_blocks(slot.key())
    }

    /// The slots of one kind that exist, in order.
    pub fn numbers(&self, kind: Kind) -> Vec<u32> {
        self.contents.numbers(kind)
    }
}
