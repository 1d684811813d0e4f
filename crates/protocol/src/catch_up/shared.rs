//! The deltas that were made lately. Sites that were out together lack the same, and a hub codes that once for all of them.

use super::net_change::{NetChange, Priority};
use crate::change::{DocId, Index};
use crate::documents::Documents;
use crate::env::Env;
use crate::time::Time;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// By then a fleet in use has a newer checkpoint.
const KEPT_FOR: Duration = Duration::from_secs(60);

/// A delta that suits any copy at its level.
#[derive(Clone)]
pub struct Shared {
    pub change: NetChange,
    /// Up to this priority, a preview has been found not to pay.
    pub serves: Priority,
}

/// The document, and the level of the copies.
type Key = (DocId, Index);

#[derive(Default)]
pub struct SharedDeltas {
    /// Each with when it was made.
    made: BTreeMap<Key, (Time, Shared)>,
    /// Oldest first. Some have since been made anew, or forgotten.
    order: VecDeque<(Time, Key)>,
    bytes: usize,
}

impl SharedDeltas {
    /// Only if it would be the same, were it made now.
    pub fn get(&self, documents: &Documents, doc: DocId, level: Index) -> Option<&Shared> {
        let now = [documents.level(doc), documents.purge_level(doc)].map(|it| it.index);
        let is_current = |it: &&Shared| [it.change.at.index, it.change.purged.index] == now && documents.is_whole(doc);
        self.made.get(&(doc, level)).map(|(_, shared)| shared).filter(is_current)
    }

    pub fn put(&mut self, env: &Env, doc: DocId, level: Index, shared: Shared) {
        self.remove((doc, level));
        self.bytes += weight(&shared);
        self.made.insert((doc, level), (env.now, shared));
        self.order.push_back((env.now, (doc, level)));
        self.trim(env);
    }

    pub fn forget(&mut self, doc: DocId) {
        let keys = Vec::from_iter(self.made.range((doc, Index(0))..=(doc, Index(u64::MAX))).map(|(&key, _)| key));
        keys.into_iter().for_each(|key| self.remove(key));
    }

    /// Drops the oldest, while they are too old or take too much.
    pub fn trim(&mut self, env: &Env) {
        while let Some((at, key)) =
            self.order.pop_front_if(|(at, _)| env.now - *at >= KEPT_FOR || self.bytes > env.thresholds.shared_bytes)
        {
            if self.made.get(&key).is_some_and(|(made_at, _)| *made_at == at) {
                self.remove(key);
            }
        }
    }

    fn remove(&mut self, key: Key) {
        self.bytes -= self.made.remove(&key).map_or(0, |(_, shared)| weight(&shared));
    }
}

fn weight(shared: &Shared) -> usize {
    2 * size_of::<(Key, Time, Shared)>() + shared.change.bytes.len()
}
