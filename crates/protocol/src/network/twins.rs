//! Noticing two processes with one key, as when a peer's folder has been copied.
//!
//! A key has one link, so each one's join ends the other's, and neither gets anything done. Their parent can tell: a
//! start that has been replaced by another never comes back.

use crate::identity::Key;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// Drawn at each start of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartId(pub u32);

/// For each member that has been a child, the last start that used its link, and the other before that.
#[derive(Default)]
pub struct Starts(FxHashMap<Key, (StartId, Option<StartId>)>);

impl Starts {
    /// Not for a mere join, which may be an old packet.
    pub fn note_in_use(&mut self, key: Key, start: StartId) {
        let (last, before) = self.0.entry(key).or_insert((start, None));
        if *last != start {
            *before = Some(std::mem::replace(last, start));
        }
    }

    pub fn was_replaced(&self, key: &Key, start: StartId) -> bool {
        self.0.get(key).is_some_and(|&(_, before)| before == Some(start))
    }
}
