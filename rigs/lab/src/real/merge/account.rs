//! What a record says of one peer, read back into the checker's terms.

use crate::check::{Backup, FleetRecord, LastLook, Record};
use crate::real::gauge::Reading;
use crate::real::record_file::Entry;
use crate::real::side_channel::Awaited;
use anyhow::{Context, Result};
use driftline_links::Lateness;
use driftline_node::observation_log::{ObservationRecord, Reader};
use driftline_protocol::time::Time;
use std::collections::BTreeMap;
use std::path::Path;

pub struct Account {
    pub record: Record,
    pub look: Option<LastLook>,
    pub seen: Seen,
    observation_bytes_read: u64,
}

/// What was measured, which the checker has no use for.
#[derive(Default)]
pub struct Seen {
    /// When each was asked for, and how many seconds it took.
    pub saves: Vec<(Time, f64)>,
    /// How many pairs it was the author of.
    pub sampled: usize,
    /// The pairs that it was the receiver of. Each was `saved` by the clock of its author's host.
    pub awaited: Vec<Awaited>,
    /// These three are by slice.
    pub readings: BTreeMap<usize, Reading>,
    pub markers: BTreeMap<usize, u64>,
    pub in_contact: BTreeMap<usize, usize>,
    pub memory_multiple: Option<f64>,
    pub writes_lost: usize,
    /// Of each wake of its peer runner.
    pub late: Lateness,
}

impl Account {
    /// `set` turns the times of its host into those of the run.
    pub fn read(
        peer: usize,
        (name, site): (&str, &str),
        entries: impl Iterator<Item = Result<Entry>>,
        fleet_record: &FleetRecord,
        set: impl Fn(Time) -> Time,
    ) -> Result<Account> {
        let (mut record, mut look, mut seen) = (Record::new(peer, name, site), None, Seen::default());
        let mut observation_bytes_read = 0;
        let (mut submitted, mut backups) = (BTreeMap::new(), BTreeMap::<usize, Backup>::new());
        for entry in entries {
            match entry.with_context(|| format!("cannot read what {name} did"))? {
                Entry::Asked(at, ask) => _ = submitted.insert(record.ask(ask), at),
                Entry::Saved { at, number, ids, .. } => {
                    seen.saves.extend(submitted.remove(&number).map(|asked| (asked, (at - asked).as_secs_f64())));
                    record.saved(set(at), number, ids);
                }
                Entry::Rejected { at, number, why } => record.rejected(set(at), number, &why),
                Entry::PutOff(number) => record.put_off(number),
                Entry::TurnedAway(edits) => record.turned_away(edits),
                Entry::Failed(at, what) => record.fail(set(at), what),
                Entry::Observation(at, observation) => record.observe(fleet_record, set(at), &observation),
                Entry::Acknowledged(at, checkpoint) => record.acknowledge(set(at), checkpoint),
                Entry::MayDiscard { at, checkpoint, epoch } => {
                    record.allow_discarding(fleet_record, set(at), checkpoint, epoch)
                }
                Entry::ReadStable(checkpoint) => {
                    record.read_stable(Time::NEVER, &fleet_record.newest_up_to(checkpoint))
                }
                Entry::IsRemoved(is_removed) => record.is_removed = is_removed,
                Entry::Entrusted(held) => record.entrust(&held.ids(&fleet_record.first_cut)),
                Entry::BackedUp(number) => _ = backups.insert(number, record.backup()),
                Entry::LostDisk { backup } => {
                    record.lose_disk(backup.and_then(|number| backups.remove(&number)).unwrap_or_default());
                }
                Entry::Look(last, held) => look = Some(LastLook { have: held.ids(&fleet_record.first_cut), ..*last }),

                Entry::WritesLost(writes) => seen.writes_lost += writes,
                Entry::Sampled(pairs) => seen.sampled += pairs,
                Entry::Awaited(awaited) => seen.awaited.push(awaited),
                Entry::Shown { tag, at } => seen.awaited[tag as usize].pair.shown = Some(set(at)),
                Entry::Reading { slice, reading, late } => {
                    seen.readings.insert(slice, reading);
                    seen.late.merge(&late);
                }
                Entry::Census { slice, markers, in_contact } => {
                    seen.markers.insert(slice, markers);
                    seen.in_contact.insert(slice, in_contact);
                }
                Entry::MemoryMultiple(multiple) => {
                    seen.memory_multiple = Some(seen.memory_multiple.map_or(multiple, |worst| worst.max(multiple)));
                }
                Entry::ObservationBytesRead(bytes) => observation_bytes_read = bytes,
                Entry::Obeyed => {}
            }
        }
        Ok(Account { record, look, seen, observation_bytes_read })
    }

    /// Its host was destroyed. A peer runner reads a little behind its peer, so the end of the `observation` file is still news.
    pub fn destroy(&mut self, observation: &Path, fleet_record: &FleetRecord, at: impl Fn(u64) -> Time) -> Result<()> {
        let unread = Reader::resume(observation, self.observation_bytes_read);
        for (unix_micros, said) in unread.with_context(|| format!("cannot read {}", observation.display()))?.read()? {
            if let ObservationRecord::Observation(observation) = said {
                self.record.observe(fleet_record, at(unix_micros), &observation);
            }
        }
        self.record.lose_disk(Backup::default());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use driftline_protocol::change::Index;
    use driftline_text::{Span, StreamId, Version};

    #[test]
    fn cleanup_has_passed_a_peer_only_if_it_reads_of_that_before_it_acknowledges() {
        let cut = |len| Version::from_iter([Span::new(StreamId(7), 0..len)]);
        let fleet_record = FleetRecord::default();
        [(2, cut(2)), (5, cut(5)), (9, cut(9))].iter().for_each(|(index, cut)| fleet_record.cut(Index(*index), cut));
        let passed_by = |entries: Vec<Entry>| {
            let account = Account::read(0, ("ship", "sea"), entries.into_iter().map(Ok), &fleet_record, |at| at);
            Version::clone(&account.unwrap().record.passed_by)
        };
        let holds = |index| Entry::Acknowledged(Time::default(), Index(index));
        let reads = |index| Entry::ReadStable(Index(index));
        assert_eq!(passed_by(vec![holds(2), reads(2), holds(5), reads(5), holds(9), reads(9)]), Version::default());
        assert_eq!(passed_by(vec![holds(2), reads(5), holds(9), reads(9)]), cut(5));
        assert_eq!(passed_by(vec![holds(2), reads(7), holds(9)]), cut(5));
    }
}
