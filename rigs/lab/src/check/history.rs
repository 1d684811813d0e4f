//! Every change that was ever made to one document, in every version.

use super::{Evidence, show};
use driftline_protocol::change::Index;
use driftline_protocol::time::Time;
use driftline_text::{Edit, Id, Span, StreamId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    Founding,
    /// A client heard "saved" for the edit of this number.
    Saved {
        number: u64,
    },
    /// No client did: it creates the document, or the peer stopped too soon.
    Unanswered,
    Reissued {
        claim: Index,
        /// Its first, unless it has been renumbered.
        stream: StreamId,
    },
}

/// One version of one change. A run keeps tens of millions, so they wait as bytes until their document is judged.
#[derive(Debug, Deserialize)]
pub struct Entry {
    micros: u64,
    pub origin: Origin,
    pub edits: Box<[Edit]>,
}

impl Entry {
    pub fn write(out: &mut Vec<u8>, at: Time, origin: Origin, edits: &[Edit]) {
        *out = postcard::to_extend(&(at.micros, origin, edits), std::mem::take(out)).expect("a vector has room");
    }

    pub fn read_all(mut bytes: &[u8]) -> impl Iterator<Item = Entry> {
        std::iter::from_fn(move || {
            let entry;
            (entry, bytes) = postcard::take_from_bytes(bytes).ok()?;
            Some(entry)
        })
    }

    pub fn at(&self) -> Time {
        Time { micros: self.micros }
    }

    pub fn span(&self) -> Span {
        Span { start: self.edits[0].id(), len: self.edits.iter().map(|edit| edit.span().len).sum() }
    }
}

/// A change as its author made it.
pub struct Original {
    /// None for the founding text.
    pub author: Option<usize>,
    pub ids: Span,
    pub entry: Entry,
}

pub struct History {
    /// In order of their ids.
    pub originals: Vec<Original>,
    /// By the change's first id, and then by claim.
    reissues: BTreeMap<Id, BTreeMap<Index, Box<[Edit]>>>,
    /// The stream of each of those, by first id and claim.
    streams: BTreeMap<(Id, Index), StreamId>,
}

impl History {
    pub fn gather(doc: &str, evidence: &Evidence, failures: &mut Vec<String>) -> History {
        let mut history = History { originals: Vec::new(), reissues: BTreeMap::new(), streams: BTreeMap::new() };
        let mut add = |author, entry: Entry| match entry.origin {
            Origin::Reissued { claim, stream } => {
                let ids = entry.span();
                history.streams.insert((ids.start, claim), stream);
                // A restored disk may report the same issue of an edit again.
                let versions = history.reissues.entry(ids.start).or_default();
                if *versions.entry(claim).or_insert_with(|| entry.edits.clone()) != entry.edits {
                    failures.push(format!("{} in {doc} has two versions under one claim", show(ids)));
                }
            }
            _ => history.originals.push(Original { author, ids: entry.span(), entry }),
        };
        for edit in evidence.fleet_record.founding.get(doc).into_iter().flatten() {
            add(None, Entry { micros: 0, origin: Origin::Founding, edits: [edit.clone()].into() });
        }
        for (peer, record) in evidence.records.iter().enumerate() {
            let bytes = record.histories.get(doc).map_or(&[][..], Vec::as_slice);
            Entry::read_all(bytes).for_each(|entry| add(Some(peer), entry));
            for (_, at, change) in record.unclaimed.values().filter(|(name, ..)| **name == *doc) {
                add(
                    Some(peer),
                    Entry { micros: at.micros, origin: Origin::Unanswered, edits: change.edits[..].into() },
                );
            }
        }
        history.originals.sort_by_key(|original| original.ids.start);
        for (&first, versions) in &history.reissues {
            let original = history.find(first).map(|original| &original.entry.edits);
            if let Some(edits) = versions.values().find(|edits| !original.is_some_and(|was| is_faithful(was, edits))) {
                failures.push(format!("in {doc}, {original:?} was issued again as {edits:?}"));
            }
        }
        history
    }

    /// The change that begins with this id.
    pub fn find(&self, first: Id) -> Option<&Original> {
        let at = self.originals.binary_search_by_key(&first, |original| original.ids.start).ok()?;
        Some(&self.originals[at])
    }

    pub fn was_reissued(&self, original: &Original) -> bool {
        self.reissues.contains_key(&original.ids.start)
    }

    /// Those under which it was issued again.
    pub fn claims_of(&self, original: &Original) -> impl Iterator<Item = &Index> {
        self.reissues.get(&original.ids.start).into_iter().flat_map(BTreeMap::keys)
    }

    /// The version that counts for a peer that has read the ledger this far.
    pub fn version<'a>(&'a self, original: &'a Original, read: Index) -> &'a [Edit] {
        let newest = self.reissues.get(&original.ids.start).and_then(|versions| versions.range(..=read).next_back());
        newest.map_or(&original.entry.edits, |(_, edits)| edits)
    }

    /// The stream of that version, which orders it among inserts with the same clock.
    pub fn stream(&self, original: &Original, read: Index) -> StreamId {
        let first = original.ids.start;
        self.streams.range((first, Index(0))..=(first, read)).next_back().map_or(first.stream, |(_, &stream)| stream)
    }

    /// Peers for which this is equal see the same versions.
    pub fn newest_claim(&self, read: Index) -> Index {
        self.reissues
            .values()
            .filter_map(|versions| Some(*versions.range(..=read).next_back()?.0))
            .max()
            .unwrap_or_default()
    }
}

/// Whether `again` inserts the same under the same ids, and deletes nothing that `original` did not.
fn is_faithful(original: &[Edit], again: &[Edit]) -> bool {
    let same = |pair: (&Edit, &Edit)| match pair {
        (Edit::Insert { id, text, .. }, Edit::Insert { id: id_again, text: text_again, .. }) => {
            id == id_again && text == text_again
        }
        (Edit::Delete { id, targets }, Edit::Delete { id: id_again, targets: targets_again }) => {
            let meant: driftline_text::Version = targets.iter().copied().collect();
            id == id_again && targets_again.iter().all(|&span| meant.covers(span))
        }
        _ => false,
    };
    original.len() == again.len() && original.iter().zip(again).all(same)
}
