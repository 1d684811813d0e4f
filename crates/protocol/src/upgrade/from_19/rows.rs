//! The rows that a cut-off peer kept had no signatures. Each member makes its own again when it starts.

use crate::store::{Kind, OldStore};

pub fn convert(old: &mut OldStore) {
    old.store.delete(Kind::Council.slot(1));
}
