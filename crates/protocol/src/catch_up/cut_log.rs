//! The cuts that two neighbours on a thin link both keep, so that a new link need carry only what has changed since.
//!
//! Each is coded against the one before. The log only grows, so one end's is a [`Prefix`] of the other's, or of no use.

use super::neighbours::slot_of;
use super::resume::{Fingerprint, Prefix};
use crate::codec::{Malformed, decode_version, encode_version};
use crate::identity::Key;
use crate::store::{self, Kind, Slot, Store};
use driftline_text::Version;
use std::sync::Arc;

/// Each takes a pass through the whole cut to read. After so many the log begins again.
const MOST_CUTS: usize = 64;
/// How many of the last ones a link codes against. The older ones are close to what a peer holds that has been away.
const USED_CUTS: usize = 3;

/// One neighbour's, as it is on the disk.
pub struct CutLog {
    slot: Slot,
    bytes: Vec<u8>,
}

impl CutLog {
    /// Empty if there is none, or if it is damaged.
    pub fn load(store: &mut Store, with: Key) -> CutLog {
        let mut log = CutLog { slot: slot_of(Kind::CutLog, with), bytes: Vec::new() };
        match store.try_read(log.slot) {
            Ok(bytes) => log.bytes = bytes.unwrap_or_default().into_owned(),
            Err(_) => log.clear(store),
        }
        log
    }

    /// All of it.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Names all of it.
    pub fn prefix(&self) -> Prefix {
        Prefix { len: self.bytes.len(), fingerprint: Fingerprint::of(&self.bytes) }
    }

    /// To begin again.
    pub fn clear(&mut self, store: &mut Store) {
        self.bytes.clear();
        store.delete(self.slot);
    }

    /// What the other end's has next.
    pub fn append(&mut self, store: &mut Store, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
        store.append(self.slot, bytes);
    }

    /// The last few, oldest first, and how many it has.
    pub fn cuts(&self) -> Result<(Vec<Arc<Version>>, usize), Malformed> {
        let (mut cuts, mut count, mut rest) = (Vec::<Arc<Version>>::new(), 0, &self.bytes[..]);
        while !rest.is_empty() {
            let difference: &[u8];
            (difference, rest) = postcard::take_from_bytes(rest).ok().filter(|_| count < MOST_CUTS).ok_or(Malformed)?;
            cuts.push(decode_version(difference, &cuts.last().cloned().unwrap_or_default())?.into());
            cuts.drain(..cuts.len().saturating_sub(USED_CUTS));
            count += 1;
        }
        Ok((cuts, count))
    }

    /// Adds `cut`, unless the last is within `near_bytes` of it. Returns the last few.
    pub fn follow(&mut self, store: &mut Store, cut: &Arc<Version>, near_bytes: usize) -> Vec<Arc<Version>> {
        // It ends halfway through a cut if this end was the child before.
        let (mut cuts, count) = self.cuts().unwrap_or((Vec::new(), MOST_CUTS));
        let mut difference = encode_version(cut, &cuts.last().cloned().unwrap_or_default());
        if !cuts.is_empty() && difference.len() <= near_bytes {
            return cuts;
        }
        if count == MOST_CUTS {
            self.clear(store);
            (cuts, difference) = (Vec::new(), encode_version(cut, &Version::default()));
        }
        self.append(store, &store::encode(&difference));
        cuts.push(cut.clone());
        cuts.split_off(cuts.len().saturating_sub(USED_CUTS))
    }
}
