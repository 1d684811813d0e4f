//! The edits that a write-off or an operator gave up. They are in nobody's text, though cuts may go on covering them.

use super::fleet_record::Agreed;
use super::history::{Entry, History};
use super::{Evidence, Record, show};
use driftline_protocol::api::{Lost, Retained, State};
use driftline_protocol::change::Index;
use driftline_text::{Edit, Version};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// What the peer that stood for a write-off's checkpoint had.
pub struct WriteOff {
    pub cut: Arc<Version>,
    pub docs: BTreeMap<Arc<str>, Retained>,
}

/// The ids that do nothing in `doc` as of this place in the ledger. Those of other documents are among them.
pub fn void_in(doc: &str, at: Index, agreed: &Agreed) -> Version {
    let mut void = written_off(doc, at, &agreed.write_offs);
    let given_up = agreed.give_ups.get(doc).filter(|(closed_at, _)| *closed_at <= at);
    given_up.into_iter().for_each(|(_, ids)| void.merge(ids));
    void
}

fn written_off(doc: &str, at: Index, write_offs: &BTreeMap<Index, WriteOff>) -> Version {
    let Some((_, WriteOff { cut, docs })) = write_offs.range(..=at).next_back() else { return Version::default() };
    let Some(kept) = docs.get(doc) else { return Version::clone(cut) };
    let mut void = cut.without(&kept.ids);
    void.merge(&written_off(doc, kept.checkpoint, write_offs));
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
    void_as_of(evidence, Index(u64::MAX))
}

/// The same, but for what only a write-off after this place in the ledger gave up.
pub fn void_as_of(evidence: &Evidence, at: Index) -> Version {
    let agreed = evidence.fleet_record.agreed();
    let is_any = !agreed.write_offs.is_empty() || !agreed.give_ups.is_empty();
    let mut all = Version::default();
    for (doc, bytes) in evidence.records.iter().filter(|_| is_any).flat_map(|it| &it.histories) {
        let void = void_in(doc, at, &agreed);
        all.extend(Entry::read_all(bytes).map(|entry| entry.span()).filter(|&ids| void.covers(ids)));
    }
    // Edits that nobody heard "saved" for are in no history.
    all.merge(&given_up(&agreed));
    all
}

/// The part of those that went with a document which an operator gave up.
pub fn given_up(agreed: &Agreed) -> Version {
    agreed.give_ups.values().flat_map(|(_, ids)| ids.spans()).collect()
}

/// Each character that was given up is in a report of every peer that had it then, unless somebody deleted it.
pub fn check(doc: &str, evidence: &Evidence, history: &History) -> Result<(), String> {
    let void = |at| void_in(doc, at, &evidence.fleet_record.agreed());
    let may_be_back = || deleted_by(&void(Index(u64::MAX)), history);
    for (peer, look) in evidence.looks() {
        for loss in look.losses.iter().filter(|loss| loss.doc.as_deref() == Some(doc)) {
            if matches!(&loss.what, Lost::Undeleted(text) if !may_be_back().is_superset(&text.chars().collect())) {
                return Err(format!("{} reports {loss:?}, and no delete of that was given up", evidence.name(peer)));
            }
        }
    }
    if void(Index(u64::MAX)).is_empty() {
        return Ok(());
    }
    let edits = history.originals.iter().flat_map(|original| &original.entry.edits);
    let deleted: Version =
        edits.clone().filter(|edit| matches!(edit, Edit::Delete { .. })).flat_map(Edit::names).collect();
    // Those may have been dropped long before, with a report of another kind.
    let is_revoked = |author| evidence.fleet_record.agreed().revoked.contains(&author);
    let outlawed = history.originals.iter().filter(|it| it.author.is_some_and(is_revoked)).map(|it| it.ids).collect();
    for (peer, look) in evidence.looks() {
        let record = &evidence.records[peer];
        // One that is away has yet to get the base that it compares with.
        let has_heard = look.island.is_some() || matches!(look.state, State::Retired | State::Revoked);
        if !has_heard || record.damage.may_lack_text {
            continue;
        }
        let lost = look.losses.iter().filter(|loss| loss.doc.as_deref() == Some(doc));
        let lost = lost
            .filter_map(|loss| if let Lost::Text(text) | Lost::GivenUp(text) = &loss.what { Some(text) } else { None });
        let told = BTreeSet::from_iter(lost.flat_map(|text| text.chars()));
        let due = record.at_stake.intersection(&void(look.read)).without(&record.damage.excused());
        let due = due.without(&deleted).without(&outlawed);
        for edit in edits.clone() {
            let Edit::Insert { id, text, .. } = edit else { continue };
            let mut characters = (0..).map(|offset| id.plus(offset)).zip(text.chars());
            if let Some((id, it)) = characters.find(|(id, it)| due.contains(*id) && !told.contains(it)) {
                let (name, ids) = (evidence.name(peer), show(id.into()));
                return Err(format!(
                    "{name} had {it:?} ({ids}) in {doc} when that was given up, and reports it nowhere"
                ));
            }
        }
    }
    Ok(())
}

/// The characters that these changes deleted.
pub(super) fn deleted_by(changes: &Version, history: &History) -> BTreeSet<char> {
    let edits = history.originals.iter().flat_map(|original| &original.entry.edits);
    let deletes = edits.clone().filter(|edit| matches!(edit, Edit::Delete { id, .. } if changes.contains(*id)));
    let (targets, mut deleted) = (Version::from_iter(deletes.flat_map(Edit::names)), BTreeSet::new());
    for edit in edits {
        let Edit::Insert { id, text, .. } = edit else { continue };
        deleted.extend((0..).zip(text.chars()).filter(|&(at, _)| targets.contains(id.plus(at))).map(|(_, it)| it));
    }
    deleted
}
