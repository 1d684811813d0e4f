//! All the texts that waited to be put back shared one slot, and their work another. Each gets a slot of its own.

use crate::store::{Kind, OldStore, Slot};
use driftline_text::Span;
use serde::de::DeserializeOwned;

/// Its document, nonce, runs, missing text and undeleted text.
type Survivor = (String, u64, Vec<Span>, Vec<(Span, String)>, Vec<Span>);
/// What it has deleted, added and awaits. Store format 19 has none.
type Work = [Vec<Span>; 3];

const SURVIVORS: Slot = Kind::Losses.slot(10);
const WORK: Slot = Kind::Losses.slot(11);
const FIRST_SLOT: u32 = 1 << 16;

/// Damage here costs no text, since each is a reported loss too.
fn take<T: DeserializeOwned>(old: &mut OldStore, slot: Slot) -> Vec<T> {
    let all = old.store.try_load(slot).ok().flatten().unwrap_or_default();
    old.store.delete(slot);
    all
}

pub fn convert(old: &mut OldStore) {
    let mut work = take::<Work>(old, WORK).into_iter();
    for (survivor, number) in take::<Survivor>(old, SURVIVORS).into_iter().zip(FIRST_SLOT..) {
        old.store.save(Kind::Losses.slot(number), &(survivor, work.next().unwrap_or_default()));
    }
}
