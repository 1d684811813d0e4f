//! The keys of the documents that were edited lately. Each edit is a note, and to hash its document's identity was the
//! dearest part of taking that.

use super::record::{DocKey, key_of};
use rustc_hash::FxHashMap;
use std::sync::Arc;

/// Beyond so many it begins again.
const MOST_KEYS: usize = 3500;

/// By the address of the identity, which all the notes of one document share. It keeps each, so that no other gets its address.
#[derive(Default)]
pub struct Keys(FxHashMap<usize, (Arc<str>, DocKey)>);

impl Keys {
    pub fn of(&mut self, identity: Arc<str>) -> DocKey {
        if self.0.len() == MOST_KEYS {
            self.0.clear();
        }
        self.0.entry(identity.as_ptr().addr()).or_insert_with(|| (identity.clone(), key_of(&identity))).1
    }
}

#[test]
fn an_identity_is_hashed_once_and_never_taken_for_one_that_is_gone() {
    let (mut keys, log) = (Keys::default(), Arc::<str>::from("log"));
    assert_eq!([keys.of(log.clone()), keys.of(log), keys.0.len() as u64], [key_of("log"), key_of("log"), 1]);
    for name in (0..3 * MOST_KEYS).map(|number| number.to_string()) {
        assert_eq!(keys.of(name.as_str().into()), key_of(&name));
    }
}
