//! The edits that a write-off gave up. Peers go on counting their ids as held, and they are in nobody's text.

use super::history::Entry;
use super::{Evidence, Record};
use driftline_protocol::api::Kept;
use driftline_protocol::change::Index;
use driftline_text::Version;
use std::collections::BTreeMap;
use std::sync::Arc;

/// What the peer that stood for a write-off's checkpoint had.
pub struct WriteOff {
    pub cut: Arc<Version>,
    pub docs: BTreeMap<Arc<str>, Kept>,
}

/// The ids that do nothing in `doc` as of this place in the ledger. Those of other documents are among them.
pub fn void_in(doc: &str, at: Index, write_offs: &BTreeMap<Index, WriteOff>) -> Version {
    let Some((_, WriteOff { cut, docs })) = write_offs.range(..=at).next_back() else { return Version::default() };
    let Some(kept) = docs.get(doc) else { return Version::clone(cut) };
    let mut void = cut.without(&kept.ids);
    void.merge(&void_in(doc, kept.checkpoint, write_offs));
    void
}

/// Whether the only copy of `doc` that was left, at some write-off up to here, was one without its markers.
pub fn lost_its_markers(doc: &str, at: Index, write_offs: &BTreeMap<Index, WriteOff>) -> bool {
    write_offs.range(..=at).any(|(_, write_off)| write_off.docs.get(doc).is_some_and(|kept| kept.was_preview))
}

/// A write-off excuses what it gave up, so it needs a cause: a disk or a peer that is gone, or an operator who would not wait.
pub fn failure(evidence: &Evidence) -> Option<String> {
    let agreed = evidence.fleet_record.agreed();
    let is_a_cause = |record: &Record| record.lost_a_disk || record.damage.is_any || record.was_asked_to_restore;
    let has_cause = evidence.records.iter().any(is_a_cause) || agreed.retired.len() + agreed.revoked.len() > 0;
    let checkpoint = agreed.write_offs.keys().next().filter(|_| !has_cause)?;
    Some(format!("checkpoint {} wrote off a cut, though no disk was lost", checkpoint.0))
}

/// The ids of every change that is void in the end.
pub fn void(evidence: &Evidence) -> Version {
    let write_offs = &evidence.fleet_record.agreed().write_offs;
    let mut all = Version::default();
    for (doc, bytes) in evidence.records.iter().filter(|_| !write_offs.is_empty()).flat_map(|it| &it.histories) {
        let void = void_in(doc, Index(u64::MAX), write_offs);
        all.extend(Entry::read_all(bytes).map(|entry| entry.span()).filter(|&ids| void.covers(ids)));
    }
    all
}
