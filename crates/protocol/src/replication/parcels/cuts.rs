//! Checkpoints in a parcel, whose writer cannot know which cuts its reader will have by then.

use crate::base_protocol::{Cut, Cuts};
use crate::change::Index;
use crate::codec::{Malformed, decode_version, encode_version};
use crate::documents::Documents;
use crate::ledger::{Checkpoint, Ledger};
use driftline_text::Version;
use std::collections::BTreeMap;

/// A pack names the checkpoints of its sender's copies, of which few differ.
pub const MOST_EARLIER: usize = 256;

pub fn encode_ids(ids: &Version) -> Vec<u8> {
    if ids.is_empty() { Vec::new() } else { encode_version(ids, &Version::default()) }
}

pub fn decode_ids(bytes: &[u8]) -> Result<Version, Malformed> {
    if bytes.is_empty() { Ok(Version::default()) } else { decode_version(bytes, &Version::default()) }
}

/// By which a document or a long bundle is named.
pub fn short_hash(bytes: impl AsRef<[u8]>) -> u64 {
    u64::from_le_bytes(*blake3::hash(bytes.as_ref()).as_bytes().first_chunk().expect("a hash is longer"))
}

fn digest(cut: &Version) -> u64 {
    u64::from_le_bytes(*cut.digest().first_chunk().expect("a digest is longer"))
}

/// Some checkpoints, and always checkpoint zero.
#[derive(Clone, Default)]
pub struct Checkpoints(BTreeMap<Index, Checkpoint>);

impl Checkpoints {
    /// Those that a peer has in memory anyway.
    pub fn at_hand(ledger: &Ledger, documents: &Documents) -> Checkpoints {
        let (mut all, progress) = (Checkpoints::default(), &documents.progress);
        // The checkpoints after the last with news have the same cut.
        let news = Checkpoint { index: ledger.news(), cut: ledger.newest().cut.clone() };
        for checkpoint in [&news, ledger.newest(), ledger.stable(), progress.held(), progress.purged()] {
            all.add(checkpoint);
        }
        all
    }

    /// Returns its name in a message.
    pub fn add(&mut self, checkpoint: &Checkpoint) -> u64 {
        if checkpoint.index > Index(0) {
            self.0.insert(checkpoint.index, checkpoint.clone());
        }
        checkpoint.index.0
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn get(&self, index: Index) -> Option<Checkpoint> {
        Some(self.within(index)).filter(|it| it.index == index)
    }

    /// The newest that a peer is sure to hold if it holds that one.
    pub fn within(&self, index: Index) -> Checkpoint {
        self.0.range(..=index).next_back().map(|(_, it)| it.clone()).unwrap_or_default()
    }

    /// For a reader that has a cut between `floor` and `newest`.
    pub fn encode(&self, newest: &Checkpoint, floor: &Checkpoint) -> Cuts {
        let earlier = self.0.values().filter(|it| it.index != newest.index);
        let code = |it: &Checkpoint| Cut { index: it.index.0, difference: encode_version(&it.cut, &newest.cut) };
        let (growth, digest) = (encode_ids(&newest.cut.without(&floor.cut)), digest(&newest.cut));
        Cuts { newest: newest.index.0, growth, digest, earlier: earlier.map(code).collect() }
    }

    /// Those of a parcel, if one of these is such a cut.
    pub fn decode(&self, cuts: &Cuts) -> Result<Option<Checkpoints>, Malformed> {
        let (index, growth, nothing) = (Index(cuts.newest), decode_ids(&cuts.growth)?, Checkpoint::default());
        if cuts.earlier.len() > MOST_EARLIER || cuts.earlier.iter().any(|it| it.index >= cuts.newest) {
            return Err(Malformed);
        }
        let floors = self.0.range(..=index).rev().map(|(_, it)| it).chain([&nothing]);
        let mut grown = floors.map(|floor| {
            let mut cut = Version::clone(&floor.cut);
            cut.merge(&growth);
            cut
        });
        let Some(newest) = grown.find(|cut| digest(cut) == cuts.digest) else { return Ok(None) };
        let mut all = Checkpoints::default();
        for Cut { index, difference } in &cuts.earlier {
            all.add(&Checkpoint { index: Index(*index), cut: decode_version(difference, &newest)?.into() });
        }
        all.add(&Checkpoint { index, cut: newest.into() });
        Ok(Some(all))
    }
}
