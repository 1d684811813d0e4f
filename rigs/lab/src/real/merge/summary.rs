//! What a record says of its host.

use crate::check::FleetRecord;
use crate::real::record_file::{HostEntry, Record};
use crate::real::usage::Usage;
use driftline_protocol::time::Time;

#[derive(Default)]
pub struct HostSummary<'a> {
    /// When each of its runners did.
    pub began: Vec<Time>,
    pub has_ended: bool,
    pub cores: usize,
    pub file_system: Option<&'a str>,
    /// The place of a cue, and a peer that it names.
    pub agreed: Vec<(usize, usize)>,
    pub usage: Vec<&'a Usage>,
}

impl<'a> HostSummary<'a> {
    /// The cuts and epochs that its peers have read go into the `fleet_record`.
    pub fn read(record: &'a Record, fleet_record: &FleetRecord) -> HostSummary<'a> {
        let (mut summary, mut cut, mut roster) = (HostSummary::default(), Vec::new(), Vec::new());
        for entry in &record.host {
            match entry {
                HostEntry::Began { at, cores, file_system, .. } => {
                    summary.began.push(*at);
                    (summary.cores, summary.file_system) = (*cores, file_system.as_deref());
                    (cut, roster) = Default::default();
                }
                HostEntry::Cut { checkpoint, spans } => {
                    spans.apply(&mut cut);
                    fleet_record.cut(*checkpoint, &cut.iter().copied().collect());
                }
                HostEntry::Epoch { epoch, members } => {
                    members.apply(&mut roster);
                    fleet_record.epoch(*epoch, roster.clone());
                }
                HostEntry::Agreed { cue, about } => summary.agreed.push((*cue, *about)),
                HostEntry::Usage(usage) => summary.usage.push(usage),
                HostEntry::Ended => summary.has_ended = true,
            }
        }
        summary
    }
}
