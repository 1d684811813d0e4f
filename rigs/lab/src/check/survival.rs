//! Promises 1, 3 and 4 for the fleet as a whole: nothing saved is lost, and no removal is silent.

use super::{Evidence, show, write_off};
use driftline_protocol::api::{Outcome, State};
use driftline_text::Version;
use std::collections::BTreeMap;

/// What became of the saved edits.
pub struct Fates {
    saved: Version,
    /// What any member holds at the end.
    pub held: Version,
    /// Saved, but every disk that had them was lost.
    pub destroyed: Version,
    /// Given up by a write-off or an operator. They may count as held, and did nothing.
    pub void: Version,
    /// Those of them that went with a document which an operator gave up.
    pub given_up: Version,
    pub refused: Version,
    /// Of authors who have been revoked. These alone may die on a member's disk.
    outlawed: Version,
    /// Of authors who have been retired. These are refused unless another peer has them.
    retired: Version,
    /// For each peer, whether any roster shows that it was ever removed.
    pub was_removed: Vec<bool>,
}

impl Fates {
    pub fn new(evidence: &Evidence) -> Fates {
        let [mut saved, mut held, mut on_some_disk, mut refused, mut outlawed, mut superseded] = Default::default();
        for record in evidence.records {
            Version::merge(&mut saved, &record.saved);
            Version::merge(&mut on_some_disk, &record.answers_for());
        }
        let mut removed: Vec<&String> = Vec::new();
        let retirees = evidence.fleet_record.agreed().retired.clone();
        let retired = retirees.iter().flat_map(|&peer| evidence.records[peer].saved.spans()).collect();
        for (peer, look) in evidence.looks() {
            on_some_disk.merge(&look.have);
            if look.island.is_some() {
                Version::merge(&mut held, &look.have);
            }
            let refusals = look.reports.iter().filter(|report| report.outcome == Outcome::Refused);
            Version::merge(&mut superseded, &evidence.records[peer].damage.unreportable);
            Version::extend(&mut refused, refusals.map(|report| report.ids));
            removed.extend(&look.removals);
        }
        for peer in evidence.fleet_record.agreed().revoked.iter() {
            Version::merge(&mut outlawed, &evidence.records[*peer].saved);
        }
        // Damage may have taken the later report, which said that others had carried the edit after all.
        let refused = refused.without(&superseded.intersection(&held));
        removed.sort_unstable();
        let was_removed = evidence.records.iter().map(|record| removed.binary_search(&&record.name).is_ok()).collect();
        let void = write_off::void(evidence);
        let destroyed = saved.without(&on_some_disk.without(&void));
        let given_up = write_off::given_up(&evidence.fleet_record.agreed());
        Fates { destroyed, void, given_up, saved, held, refused, outlawed, retired, was_removed }
    }

    pub fn excused(mut self) -> Version {
        self.destroyed.merge(&self.refused);
        self.destroyed
    }

    pub fn failures(&self, evidence: &Evidence) -> Vec<String> {
        let mut failures = Vec::new();
        // No cut need cover those.
        let given_up = self.given_up.without(&self.held);
        let written_off = self.void.without(&self.given_up);
        let mut due: BTreeMap<u32, Version> = BTreeMap::new();
        for (peer, look) in evidence.looks() {
            let Some(island) = look.island else { continue };
            let due = due.entry(island).or_default();
            due.merge(
                &evidence.records[peer]
                    .answers_for()
                    .intersection(&self.saved)
                    .without(&self.outlawed)
                    .without(&given_up),
            );
            due.merge(&look.have);
        }
        // Hundreds of peers can be late for one reason, which must not crowd other failures out of the report.
        let in_contact = evidence.looks().filter(|(_, look)| look.island.is_some() && evidence.all_in_contact);
        let mut late = in_contact.filter_map(|(peer, look)| unsettled(evidence, peer, look));
        failures.extend(late.by_ref().take(5));
        let more = late.count();
        failures
            .extend((more > 0).then(|| format!("at the end, with all in contact, {more} more peers are not at rest")));
        // Nor must a seal that is still on its way hide the loss of what a user has saved.
        let mut unsaved = Vec::new();
        for (peer, look) in evidence.looks() {
            let (name, record) = (evidence.name(peer), &evidence.records[peer]);
            let mut to_report = record.remembered.intersection(&written_off);
            let is_away = look.island.is_none() && look.state != State::Retired && evidence.someone_is_away;
            if (look.state == State::Revoked || is_away) && !to_report.is_empty() {
                // Once it has read of its revocation it is told nothing more. One that is away is judged again when it is back.
                to_report = to_report.intersection(&write_off::void_as_of(evidence, look.read));
            }
            if let Some(ids) = to_report.spans().next().filter(|_| look.losses.is_empty()) {
                failures.push(format!("{} was written off though {name} had it, and that reports no loss", show(ids)));
            }
            let mut own = record.remembered.without(&self.refused).without(&self.given_up);
            if record.damage.is_any {
                // What it had compacted would come back, if it could be in contact.
                own = own.without(&self.held);
            }
            let lacking = look.island.map_or(&own, |island| &due[&island]).without(&look.have);
            if let Some(ids) = lacking.intersection(&self.saved).spans().next().or(lacking.spans().next()) {
                match evidence.records.iter().find(|record| record.saved.touches(ids)) {
                    Some(author) => {
                        failures.push(format!("lost: at the end {name} lacks {}, by {}", show(ids), author.name))
                    }
                    None => unsaved.push(format!(
                        "lost: at the end {name} lacks {}, by a peer that never called it saved",
                        show(ids)
                    )),
                }
            }
            if let Some(ids) = look.island.and_then(|_| self.refused.intersection(&look.have).spans().next()) {
                failures.push(format!("{name} holds {}, which was refused back to its author", show(ids)));
            }
        }
        failures.extend(unsaved.into_iter().take(5));
        let wronged = self.refused.intersection(&self.saved).without(&self.outlawed).without(&self.retired);
        if let Some(ids) = wronged.without(&given_up).spans().next() {
            failures.push(format!("{} was refused, though its author was never revoked or retired", show(ids)));
        }
        for peer in (0..self.was_removed.len()).filter(|&peer| self.was_removed[peer]) {
            let name = &evidence.records[peer].name;
            if !evidence.records.iter().any(|record| record.removals_asked.contains(name)) {
                failures.push(format!("{name} was removed, and nobody had asked for that"));
            }
        }
        failures
    }
}

/// What is amiss with a member at the end, when all are in contact.
fn unsettled(evidence: &Evidence, peer: usize, look: &super::LastLook) -> Option<String> {
    let mut agreed = evidence.records.iter().flat_map(|record| &record.removals_agreed);
    let what = if look.state != State::Member {
        format!("is still {:?}", look.state)
    } else if look.stranded > 0 {
        format!("still has {} stranded edits", look.stranded)
    } else if let Some(removed) = agreed.find(|name| !look.removals.contains(name)) {
        format!("does not announce the removal of {removed}")
    } else {
        let markers = look.markers.max(look.documents.values().map(|shown| shown.markers).sum());
        (markers > 0 && !evidence.someone_is_away).then(|| format!("still has {markers} markers"))?
    };
    Some(format!("at the end, with all in contact, {} {what}", evidence.name(peer)))
}
