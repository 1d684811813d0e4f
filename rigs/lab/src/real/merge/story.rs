//! What a record says of its host.

use crate::check::Annals;
use crate::real::diary::{HostEntry, Record};
use crate::real::usage::Usage;
use driftline_protocol::time::Time;

#[derive(Default)]
pub struct Story<'a> {
    /// When each of its runners did.
    pub began: Vec<Time>,
    pub has_ended: bool,
    pub cores: usize,
    pub file_system: Option<&'a str>,
    /// The place of a cue, and a peer that it names.
    pub agreed: Vec<(usize, usize)>,
    pub usage: Vec<&'a Usage>,
}

impl<'a> Story<'a> {
    /// The cuts and epochs that its peers have read go into the `annals`.
    pub fn read(record: &'a Record, annals: &Annals) -> Story<'a> {
        let (mut story, mut cut, mut roster) = (Story::default(), Vec::new(), Vec::new());
        for entry in &record.host {
            match entry {
                HostEntry::Began { at, cores, file_system, .. } => {
                    story.began.push(*at);
                    (story.cores, story.file_system) = (*cores, file_system.as_deref());
                    (cut, roster) = Default::default();
                }
                HostEntry::Cut { checkpoint, spans } => {
                    spans.apply(&mut cut);
                    annals.cut(*checkpoint, &cut.iter().copied().collect());
                }
                HostEntry::Epoch { epoch, members } => {
                    members.apply(&mut roster);
                    annals.epoch(*epoch, roster.clone());
                }
                HostEntry::Agreed { cue, about } => story.agreed.push((*cue, *about)),
                HostEntry::Usage(usage) => story.usage.push(usage),
                HostEntry::Ended => story.has_ended = true,
            }
        }
        story
    }
}
