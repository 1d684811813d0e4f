//! A disk now says which folders it holds. Every earlier one held all.

use crate::store::{Kind, OldStore};

pub fn convert(old: &mut OldStore) {
    let (all, arriving, dropped) = (None::<()>, Vec::<u32>::new(), Vec::<u32>::new());
    old.store.save(Kind::Progress.slot(16), &(all, arriving, dropped));
}
