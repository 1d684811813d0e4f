//! Promise 3: no marker goes before every member has acknowledged it. And how long markers take to go.

use super::history::History;
use super::{Evidence, FleetRecord, seconds};
use driftline_protocol::change::Index;
use driftline_protocol::time::Time;
use driftline_text::{Edit, Version};
use std::collections::BTreeMap;
use std::sync::Arc;

const SLICES: u64 = 240;

/// For each slice of a run, the longest that a deletion of that time waited for its marker to go, in seconds.
#[derive(Default)]
pub struct Lags(pub BTreeMap<u64, f64>);

impl FromIterator<(u64, f64)> for Lags {
    fn from_iter<I: IntoIterator<Item = (u64, f64)>>(lags: I) -> Lags {
        let mut longest = BTreeMap::new();
        for (slice, lag) in lags {
            longest.entry(slice).and_modify(|most: &mut f64| *most = most.max(lag)).or_insert(lag);
        }
        Lags(longest)
    }
}

impl Lags {
    pub fn series(&self) -> Vec<Option<f64>> {
        (0..SLICES).map(|slice| self.0.get(&slice).copied()).collect()
    }
}

pub struct Cleanup {
    /// Each checkpoint that any peer allowed itself to discard, in order, with the first time that it or a later one was.
    discardable: Vec<(Index, Time, Arc<Version>)>,
    nothing: Version,
}

impl Cleanup {
    pub fn new(fleet_record: &FleetRecord) -> Cleanup {
        let agreed = fleet_record.agreed();
        let (mut discardable, mut first) = (Vec::<(Index, _, _)>::new(), Time::NEVER);
        for (&(checkpoint, _), &(at, _)) in agreed.discard_permits.iter().rev() {
            first = first.min(at);
            discardable.pop_if(|(later, ..)| *later == checkpoint);
            discardable.push((checkpoint, first, agreed.cuts[&checkpoint].clone()));
        }
        discardable.reverse();
        Cleanup { discardable, nothing: Version::default() }
    }

    /// The deletes whose markers some peer may have discarded by then.
    pub fn discardable_at(&self, at: Time) -> &Version {
        let allowed = &self.discardable[..self.discardable.partition_point(|(_, since, _)| *since <= at)];
        allowed.last().map_or(&self.nothing, |(.., cut)| cut)
    }

    pub fn failures(&self, evidence: &Evidence) -> Vec<String> {
        let agreed = evidence.fleet_record.agreed();
        let mut steps = agreed.cuts.iter().zip(agreed.cuts.iter().skip(1));
        let shrinks = steps.find(|((_, earlier), (_, later))| !later.includes(earlier));
        let shrinks =
            shrinks.map(|(_, (later, _))| format!("the cut of checkpoint {} is behind an earlier one", later.0));

        let mut discard_permits = agreed
            .discard_permits
            .iter()
            .filter(|((checkpoint, _), _)| *checkpoint > evidence.fleet_record.first_checkpoint);
        let early = discard_permits.find_map(|(&(checkpoint, epoch), &(at, peer))| {
            let has_acknowledged = |member: usize| {
                let all = &evidence.records[member].acknowledged;
                all.get(all.partition_point(|&(_, newest)| newest < checkpoint)).is_some_and(|&(then, _)| then <= at)
            };
            let lacking = match agreed.epochs.get(&epoch) {
                Some(members) => evidence.name(members.iter().find(|(member, _)| !has_acknowledged(*member))?.0),
                None => "anyone knows who",
            };
            let (at, name, checkpoint) = (seconds(at), evidence.name(peer), checkpoint.0);
            Some(format!(
                "at {at}, {name} may discard checkpoint {checkpoint} in epoch {epoch}, before {lacking} has it"
            ))
        });
        shrinks.into_iter().chain(early).collect()
    }

    /// How long the deletions in one document took to have their markers discarded.
    pub fn lags(&self, doc: &str, history: &History, held: &Version, evidence: &Evidence) -> Lags {
        let mut discards = Vec::from_iter(evidence.fleet_record.discards(doc));
        for at in (1..discards.len()).rev() {
            discards[at - 1].1 = discards[at - 1].1.min(discards[at].1);
        }
        let is_clean =
            evidence.looks().any(|(_, look)| look.documents.get(doc).is_some_and(|shown| shown.markers == 0));
        let deletes = |edit: &Edit| matches!(edit, Edit::Delete { targets, .. } if !targets.is_empty());
        let lags = history.originals.iter().filter_map(|original| {
            (history.version(original, Index(u64::MAX)).iter().any(deletes) && held.covers(original.ids))
                .then_some(())?;
            let reached = evidence.course?.paths.next_relayed_to_mainland(original.author?, original.entry.at())?;
            let covering =
                self.discardable.get(self.discardable.partition_point(|(.., cut)| !cut.covers(original.ids)));
            let discarded = covering.and_then(|&(checkpoint, allowed, _)| {
                let discard = discards.get(discards.partition_point(|&(earlier, _)| earlier < checkpoint));
                // With no discard and no marker left, another delete of the same characters had cleared them.
                discard.map(|&(_, at)| at).or(is_clean.then_some(allowed))
            });
            let slice = reached.micros / (evidence.ends.micros / SLICES + 1);
            Some((slice, (discarded.unwrap_or(evidence.ends) - reached).as_secs_f64()))
        });
        lags.collect()
    }
}
