//! Noticing two processes with one key, as when a peer's folder has been copied.
//!
//! A key has one link, so each one's join ends the other's, and neither gets anything done. Their parent can tell, and
//! so can a child that goes back and forth between them: a start that has been replaced by another never comes back.

use crate::identity::Key;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// Drawn at each start of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartId(pub u32);

/// No network delivers this many joins of a start after its end.
const MANY_JOINS: u8 = 16;

/// For each member that has been a neighbour.
#[derive(Default)]
pub struct Starts(FxHashMap<Key, Succession>);

#[derive(Default)]
struct Succession {
    /// The last start that showed itself to be running, and the other before that.
    last: Option<StartId>,
    before: Option<StartId>,
    /// Another start, and how often it has joined since then.
    joiner: Option<(StartId, u8)>,
}

impl Starts {
    pub fn note_in_use(&mut self, key: Key, start: StartId) {
        let known = self.0.entry(key).or_default();
        if known.last != Some(start) {
            *known = Succession { last: Some(start), before: known.last, joiner: None };
        }
    }

    /// One join may be an old packet. But a copy can lose every link to the other before it has used it.
    pub fn note_join(&mut self, key: Key, start: StartId) {
        let Some(known) = self.0.get_mut(&key).filter(|known| known.last != Some(start)) else { return };
        let joins = 1 + known.joiner.filter(|joiner| joiner.0 == start).map_or(0, |joiner| joiner.1);
        known.joiner = Some((start, joins));
        if joins == MANY_JOINS {
            self.note_in_use(key, start);
        }
    }

    /// The start that was in use before the present one.
    pub fn replaced(&self, key: &Key) -> Option<StartId> {
        self.0.get(key)?.before
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::profile;

    #[test]
    fn a_copy_that_never_gets_to_use_a_link_is_noticed_but_a_few_old_joins_are_not() {
        for (joins, is_noticed) in [(5, false), (40, true)] {
            let (mut starts, key, [original, copy]) = (Starts::default(), profile(1).key, [1, 2].map(StartId));
            let mut is_told = false;
            for _ in 0..joins {
                is_told |= starts.replaced(&key) == Some(original);
                starts.note_join(key, original);
                starts.note_in_use(key, original);
                starts.note_join(key, copy);
            }
            assert_eq!(is_told, is_noticed);
        }
    }
}
