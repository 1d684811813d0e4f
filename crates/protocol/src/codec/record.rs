//! A change on its own, with no context: for links on which time is dearer than bytes.
//!
//! ```text
//! change = stream:8 counter basis edit+
//! edit   = head [count] (clock [place] text | (place len)*)      count: bytes of text, or targets
//! head   = more:1 delete:1 anchor:2 count:4                      a count of 15 is continued in a number
//! place  = distance, back from the edit's own id; or 0, stream:8 counter
//! ```
//!
//! A keystroke takes about 17 bytes.

use super::bytes::{take_byte, take_number, take_slice, take_word, text_of};
use super::{Allowance, Malformed, require};
use crate::change::{Change, EDIT_BYTES, Index, TARGET_BYTES};
use driftline_text::coding::put_varint;
use driftline_text::work::Step;
use driftline_text::{Edit, Id, Span, StreamId};
use smallvec::SmallVec;

const MORE: u8 = 0x80;
const DELETE: u8 = 0x40;
/// The anchor is the id before the edit's own.
const TYPED_ON: u8 = 0x20;
/// The anchor is spelt out.
const PLACED: u8 = 0x10;
const COUNT: u8 = 0x0f;
const USUAL_HEADER_BYTES: u64 = 12;

/// A change whose edits are still encoded.
#[derive(Clone, Copy)]
pub struct EncodedChange<'a> {
    /// The ids of all its edits.
    pub span: Span,
    /// See [`Change::basis`].
    pub basis: Index,
    pub(super) edits: &'a [u8],
}

impl<'a> EncodedChange<'a> {
    /// Encodes a change's edits into `room`.
    pub fn of(change: &Change, room: &'a mut Vec<u8>) -> EncodedChange<'a> {
        room.clear();
        write_edits(room, &change.edits);
        EncodedChange { span: change.span(), basis: change.basis, edits: room }
    }

    /// Steps over one change without building it. It may pass what `read` refuses.
    #[inline]
    pub fn skim(bytes: &mut &'a [u8]) -> Result<EncodedChange<'a>, Malformed> {
        let (start, basis) = (take_id(bytes)?, Index(take_number(bytes)?));
        EncodedChange::skim_edits(bytes, start, basis)
    }

    #[inline]
    pub(super) fn skim_edits(bytes: &mut &'a [u8], start: Id, basis: Index) -> Result<EncodedChange<'a>, Malformed> {
        let before = *bytes;
        let len = count_ids(bytes)?;
        start.counter.checked_add(len).ok_or(Malformed)?;
        Ok(EncodedChange { span: Span { start, len }, basis, edits: &before[..before.len() - bytes.len()] })
    }

    /// Decodes and checks its edits.
    #[inline]
    pub fn read(&self) -> Result<Change, Malformed> {
        read_edits(&mut &*self.edits, self.span.start, self.basis, Allowance::UNLIMITED)
    }

    /// Appends it in the form that stands alone.
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        put_header(out, self.span.start, self.basis);
        out.extend_from_slice(self.edits);
    }

    /// What its edits take.
    pub fn edit_bytes(&self) -> usize {
        self.edits.len()
    }

    /// About what `write` takes.
    pub fn weight(&self) -> u64 {
        USUAL_HEADER_BYTES + self.edits.len() as u64
    }
}

/// Appends a change in the form that [`read_change`] reads.
#[inline]
pub fn write_change(out: &mut Vec<u8>, change: &Change) {
    Step::ChangeSent.charge(1);
    put_header(out, change.edits[0].id(), change.basis);
    write_edits(out, &change.edits);
}

#[inline]
fn put_header(out: &mut Vec<u8>, start: Id, basis: Index) {
    out.reserve(32);
    put_id(out, start);
    put_varint(out, basis.0);
}

#[inline]
fn write_edits(out: &mut Vec<u8>, edits: &[Edit]) {
    for (at, edit) in edits.iter().enumerate() {
        let more = if at + 1 < edits.len() { MORE } else { 0 };
        match edit {
            Edit::Insert { id, anchor, clock, text } => {
                let placed = anchor.filter(|&anchor| distance(anchor, *id) != 1);
                let how = if placed.is_some() { PLACED } else { anchor.map_or(0, |_| TYPED_ON) };
                put_head(out, more | how, text.len());
                put_varint(out, *clock);
                if let Some(anchor) = placed {
                    put_place(out, anchor, *id);
                }
                match *text.as_bytes() {
                    [byte] => out.push(byte),
                    ref bytes => out.extend_from_slice(bytes),
                }
            }
            Edit::Delete { id, targets } => {
                put_head(out, more | DELETE, targets.len());
                for target in targets {
                    put_place(out, target.start, *id);
                    put_varint(out, target.len);
                }
            }
        }
    }
}

/// Takes one change off the front. Its ids follow one another, no insert is empty, and no counter or clock overflows.
#[inline]
pub fn read_change(bytes: &mut &[u8]) -> Result<Change, Malformed> {
    read_change_within(bytes, Allowance::UNLIMITED)
}

#[inline]
pub(super) fn read_change_within(bytes: &mut &[u8], allowance: Allowance) -> Result<Change, Malformed> {
    let (start, basis) = (take_id(bytes)?, Index(take_number(bytes)?));
    read_edits(bytes, start, basis, allowance)
}

#[inline]
fn read_edits(bytes: &mut &[u8], mut id: Id, basis: Index, mut allowance: Allowance) -> Result<Change, Malformed> {
    Step::ChangeRead.charge(1);
    let (first, mut more) = take_edit(bytes, &mut id, &mut allowance)?;
    let mut edits = SmallVec::from_buf([first]);
    while more {
        let edit;
        (edit, more) = take_edit(bytes, &mut id, &mut allowance)?;
        edits.push(edit);
    }
    Ok(Change { basis, edits })
}

/// Steps over a change's edits.
#[inline]
fn count_ids(bytes: &mut &[u8]) -> Result<u64, Malformed> {
    let (mut len, mut more) = (0, true);
    let skip_place = |bytes: &mut &[u8]| match take_number(bytes)? {
        0 => take_id(bytes).map(drop),
        _ => Ok(()),
    };
    while more {
        let (head, count) = take_head(bytes)?;
        more = head & MORE != 0;
        if head & DELETE != 0 {
            for _ in 0..count {
                skip_place(bytes)?;
                take_number(bytes)?;
            }
            len += 1;
        } else {
            take_number(bytes)?;
            if head & PLACED != 0 {
                skip_place(bytes)?;
            }
            len += code_points(take_slice(bytes, count)?);
        }
    }
    Ok(len)
}

/// Takes the edit that begins at `next`, and moves `next` past it. Also says whether another follows.
#[inline(always)]
fn take_edit(bytes: &mut &[u8], next: &mut Id, allowance: &mut Allowance) -> Result<(Edit, bool), Malformed> {
    let id = *next;
    let (head, count) = take_head(bytes)?;
    allowance.spend(1, EDIT_BYTES)?;
    allowance.spend(count, if head & DELETE != 0 { TARGET_BYTES } else { 1 })?;
    let (edit, len) = if head & DELETE != 0 {
        let mut targets = SmallVec::new();
        for _ in 0..count {
            let (start, len) = (take_place(bytes, id)?, take_number(bytes)?);
            start.counter.checked_add(len).ok_or(Malformed)?;
            targets.push(Span { start, len });
        }
        (Edit::Delete { id, targets }, 1)
    } else {
        let clock = take_number(bytes)?;
        let anchor = match (head & PLACED != 0, head & TYPED_ON != 0) {
            (true, _) => Some(take_place(bytes, id)?),
            (false, true) => Some(back_from(id, 1)?),
            (false, false) => None,
        };
        let text = take_slice(bytes, count)?;
        let len = code_points(text);
        require(len > 0 && clock.checked_add(len).is_some())?;
        (Edit::Insert { id, anchor, clock, text: text_of(text)?.into() }, len)
    };
    next.counter = id.counter.checked_add(len).ok_or(Malformed)?;
    Ok((edit, head & MORE != 0))
}

#[inline(always)]
fn code_points(text: &[u8]) -> u64 {
    match text {
        [_] => 1,
        _ => text.iter().filter(|&&byte| byte & 0xc0 != 0x80).count() as u64,
    }
}

#[inline(always)]
fn put_head(out: &mut Vec<u8>, flags: u8, count: usize) {
    out.push(flags | count.min(COUNT.into()) as u8);
    if let Some(rest) = count.checked_sub(COUNT.into()) {
        put_varint(out, rest as u64);
    }
}

#[inline(always)]
fn take_head(bytes: &mut &[u8]) -> Result<(u8, u64), Malformed> {
    let head = take_byte(bytes)?;
    let rest = if head & COUNT == COUNT { take_number(bytes)? } else { 0 };
    Ok((head, rest.saturating_add((head & COUNT).into())))
}

#[inline(always)]
fn put_id(out: &mut Vec<u8>, id: Id) {
    out.extend_from_slice(&id.stream.0.to_le_bytes());
    put_varint(out, id.counter);
}

#[inline(always)]
fn take_id(bytes: &mut &[u8]) -> Result<Id, Malformed> {
    Ok(Id { stream: StreamId(take_word(bytes)?), counter: take_number(bytes)? })
}

/// How far `place` lies before `own` in the same stream, or 0 if it does not.
#[inline(always)]
fn distance(place: Id, own: Id) -> u64 {
    if place.stream == own.stream { own.counter.saturating_sub(place.counter) } else { 0 }
}

#[inline(always)]
fn back_from(own: Id, distance: u64) -> Result<Id, Malformed> {
    Ok(Id { counter: own.counter.checked_sub(distance).ok_or(Malformed)?, ..own })
}

#[inline(always)]
fn put_place(out: &mut Vec<u8>, place: Id, own: Id) {
    let distance = distance(place, own);
    put_varint(out, distance);
    if distance == 0 {
        put_id(out, place);
    }
}

#[inline(always)]
fn take_place(bytes: &mut &[u8], own: Id) -> Result<Id, Malformed> {
    match take_number(bytes)? {
        0 => take_id(bytes),
        distance => back_from(own, distance),
    }
}
