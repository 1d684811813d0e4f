//! Hashes of an author's newest changes, which show it if another life of its memory has used the same ids.
//!
//! A neighbour keeps those of the last changes that it had from their author, and greets the author with them. Ids alone
//! cannot show such a revert: they look like an edit that arrived, and whose acknowledgement was lost.

use crate::change::Change;
use crate::identity::PeerId;
use crate::naming::sealed_by;
use crate::store::encode;
use driftline_text::{Id, StreamId, Version};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// A neighbour keeps so many of each author's.
const MOST_HEARD: usize = 32;
/// An author keeps so many that no cut has. It keeps the oldest, which two lives are likeliest to share.
const MOST_WRITTEN: usize = 16_384;

type Hash = [u8; 2];

fn hash(doc: &str, change: &Change) -> Hash {
    *blake3::hash(&encode(&(doc, &change.edits))).as_bytes().first_chunk().expect("a hash is longer")
}

/// Some changes of one stream, each by the counter of its first id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample(StreamId, VecDeque<(u64, Hash)>);

/// What neighbours have sent of their own, since this peer's start.
#[derive(Default)]
pub struct Heard(BTreeMap<PeerId, Sample>);

impl Heard {
    /// Call it only if the change came from its author.
    pub fn note(&mut self, doc: &str, change: &Change) {
        let Id { stream, counter } = change.span().start;
        let sample = self.0.entry(PeerId::author_of(stream)).or_insert(Sample(stream, VecDeque::new()));
        if sample.0 != stream && sealed_by(doc).is_some() {
            // Seals may have a stream of their own, which must not push out what people have typed.
            return;
        } else if sample.0 != stream {
            *sample = Sample(stream, VecDeque::new());
        } else if sample.1.len() == MOST_HEARD {
            sample.1.pop_front();
        }
        sample.1.push_back((counter, hash(doc, change)));
    }

    /// What is `stable` is left out. Its author has acknowledged that, which is proof enough of another life.
    pub fn from(&self, author: PeerId, stable: &Version) -> Option<Sample> {
        let Sample(stream, mut changes) = self.0.get(&author)?.clone();
        changes.retain(|&(counter, _)| !stable.contains(Id { stream, counter }));
        (!changes.is_empty()).then_some(Sample(stream, changes))
    }
}

/// What this memory has written, and no cut has.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Written(BTreeMap<Id, Hash>);

impl Written {
    pub fn note(&mut self, doc: &str, change: &Change) {
        if self.0.len() < MOST_WRITTEN {
            self.0.insert(change.span().start, hash(doc, change));
        }
    }

    pub fn forget(&mut self, ids: &Version) {
        self.0.retain(|&id, _| !ids.contains(id));
    }

    pub fn differs_from(&self, &Sample(stream, ref changes): &Sample) -> bool {
        changes.iter().any(|&(counter, theirs)| self.0.get(&Id { stream, counter }).is_some_and(|it| *it != theirs))
    }
}
