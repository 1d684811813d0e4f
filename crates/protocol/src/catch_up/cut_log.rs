//! The cuts that two neighbours on a thin link both keep, so that a new link need carry only what has changed since.
//!
//! Each is coded against the one before. The log only grows, so one end's is a [`Prefix`] of the other's, or of no use.

use super::resume::{Fingerprint, Prefix};
use crate::codec::{Malformed, decode_version, encode_version};
use crate::identity::Key;
use crate::ledger::Roster;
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

/// Should two keys share one, they only undo each other's progress.
fn slot_of(Key([a, b, c, d, ..]): Key) -> Slot {
    Kind::CutLog.slot(u32::from_le_bytes([a, b, c, d]))
}

impl CutLog {
    /// Empty if there is none, or if it is damaged.
    pub fn load(store: &mut Store, with: Key) -> CutLog {
        let mut log = CutLog { slot: slot_of(with), bytes: Vec::new() };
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

/// At a start.
pub(super) fn forget_damaged(store: &mut Store) {
    for slot in store.numbers(Kind::CutLog).into_iter().map(|number| Kind::CutLog.slot(number)) {
        if store.try_read(slot).is_err() {
            store.delete(slot);
        }
    }
}

/// Deletes the logs that were kept with those who are out for good.
pub(super) fn forget_expelled(store: &mut Store, roster: &Roster) {
    let numbers = store.numbers(Kind::CutLog);
    for peer in roster.iter().take_while(|_| !numbers.is_empty()).filter(|peer| peer.standing.is_final()) {
        let slot = slot_of(peer.profile.key);
        if numbers.contains(&slot.number) {
            store.delete(slot);
        }
    }
}
