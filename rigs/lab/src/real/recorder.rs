//! Writes down what one peer was asked and what it said, and remembers the little of it that its peer runner needs.

use super::host_runner::HostRunner;
use super::record_file::{self, Entry, Page};
use super::side_channel::{Awaited, Message};
use super::user::Unanswered;
use crate::chance::generator;
use crate::check::Ask;
use crate::load::Naming;
use anyhow::Result;
use driftline_node::ids::Ids;
use driftline_node::live::{FromClient, LiveRequest};
use driftline_node::observation_log::{ObservationRecord, Reader};
use driftline_protocol::api::{Observation, Rejection, State};
use driftline_protocol::change::Index;
use driftline_protocol::time::Time;
use driftline_text::Span;
use rand::rngs::SmallRng;
use std::collections::BTreeMap;

/// How far a peer runner has come.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    pub cues_obeyed: usize,
    pub observation_bytes_read: u64,
    edits_asked: u64,
    pairs_awaited: u64,
    may_discard: Index,
}

pub struct Recorder<'a> {
    host: &'a HostRunner<'a>,
    pub naming: Naming,
    peer: usize,
    page: Vec<u8>,
    rng: SmallRng,
    progress: Progress,
    /// The document and the ids of each edit that the peer has called saved.
    pub saved: Vec<(usize, Span)>,
    /// The same for each pair that it has not shown, by tag.
    awaited: BTreeMap<u64, (usize, Span)>,
}

impl<'a> Recorder<'a> {
    pub fn new(host: &'a HostRunner<'a>, peer: usize) -> Recorder<'a> {
        let (rng, progress) = (generator(host.setup.scenario.seed, "pairs", peer), Progress::default());
        Recorder {
            host,
            naming: host.setup.load.folders.naming,
            peer,
            page: Vec::new(),
            rng,
            progress,
            saved: Vec::new(),
            awaited: BTreeMap::new(),
        }
    }

    /// Goes on where an earlier runner's recorder stopped.
    pub fn recall(&mut self, past: &[Page]) -> Result<Progress> {
        for entry in record_file::entries(past) {
            self.remember(&entry?);
        }
        Ok(self.progress)
    }

    pub fn write(&mut self, entry: Entry) {
        self.remember(&entry);
        record_file::add(&mut self.page, &entry);
    }

    fn remember(&mut self, entry: &Entry) {
        let progress = &mut self.progress;
        match *entry {
            Entry::Asked(..) => progress.edits_asked += 1,
            Entry::Saved { doc, ids, .. } => self.saved.push((doc, ids)),
            Entry::MayDiscard { checkpoint, .. } => progress.may_discard = checkpoint.max(progress.may_discard),
            Entry::ObservationBytesRead(bytes) => progress.observation_bytes_read = bytes,
            Entry::Obeyed => progress.cues_obeyed += 1,
            Entry::Awaited(Awaited { doc, ids, .. }) => {
                self.awaited.insert(progress.pairs_awaited, (doc, ids));
                progress.pairs_awaited += 1;
            }
            Entry::Shown { tag, .. } => _ = self.awaited.remove(&tag),
            _ => {}
        }
    }

    pub fn flush(&mut self) {
        if !self.page.is_empty() {
            self.host.record_file.write(self.peer as u32, &self.page);
            self.page.clear();
        }
    }

    /// Returns the new edit's number.
    pub fn ask(&mut self, now: Time, ask: Ask) -> u64 {
        self.write(Entry::Asked(now, ask));
        self.progress.edits_asked
    }

    pub fn rejected(&mut self, at: Time, number: u64, why: Rejection) {
        self.write(Entry::Rejected { at, number, why });
    }

    pub fn put_off(&mut self, number: u64) {
        self.write(Entry::PutOff(number));
    }

    pub fn turned_away(&mut self, edits: usize) {
        self.write(Entry::TurnedAway(edits));
    }

    pub fn fail(&mut self, at: Time, what: String) {
        self.write(Entry::Failed(at, what));
    }

    /// Takes in all that the peer has written to its observation file since the last call.
    pub fn read(&mut self, observation_log: &mut Reader) -> Result<()> {
        let HostRunner { clock, record_file, deduplicator, .. } = self.host;
        for (unix_micros, said) in observation_log.read()? {
            match said {
                ObservationRecord::Observation(observation) => {
                    self.observe(clock.at_unix_micros(unix_micros), observation)
                }
                ObservationRecord::Standing { state, epoch } => {
                    self.write(Entry::IsRemoved(state == State::Removed));
                    epoch.iter().try_for_each(|(epoch, members)| deduplicator.epoch(record_file, *epoch, members))?;
                }
                ObservationRecord::CutsFrom(_) => {}
                ObservationRecord::Stable(checkpoint) => self.write(Entry::ReadStable(checkpoint)),
            }
        }
        if observation_log.position != self.progress.observation_bytes_read {
            self.write(Entry::ObservationBytesRead(observation_log.position));
        }
        Ok(())
    }

    fn observe(&mut self, at: Time, observation: Observation) {
        let HostRunner { record_file, deduplicator, .. } = self.host;
        match observation {
            Observation::Acknowledged { checkpoint, cut } => {
                deduplicator.cut(record_file, checkpoint, &cut);
                self.write(Entry::Acknowledged(at, checkpoint));
            }
            Observation::MayDiscard { checkpoint, cut, epoch } => {
                deduplicator.cut(record_file, checkpoint, &cut);
                self.write(Entry::MayDiscard { at, checkpoint, epoch });
            }
            // The checker wants only the first discard, and any that had no leave.
            Observation::Discarded { ref doc, checkpoint }
                if !deduplicator.is_first_discard(doc, checkpoint, at) && checkpoint <= self.progress.may_discard => {}
            observation => self.write(Entry::Observation(at, observation)),
        }
    }

    /// [`Recorder::read`] must come first.
    pub fn saved(&mut self, at: Time, Unanswered { number, doc, .. }: Unanswered, ids: Span) {
        let HostRunner { setup, sampler, receivers, .. } = self.host;
        self.write(Entry::Saved { at, number, doc, ids });
        let mut pairs = sampler.sample(&mut self.rng, self.peer, doc, at);
        pairs.retain(|pair| receivers.contains(&setup.hosts.of(&setup.timeline.layout, pair.receiver)));
        if !pairs.is_empty() {
            self.write(Entry::Sampled(pairs.len()));
            // Or a runner that is killed now could leave a pair whose edit was never saved.
            self.flush();
        }
        pairs.into_iter().for_each(|pair| self.host.send(Message::Awaited(Awaited { doc, ids, pair })));
    }

    /// Returns the question to put to the peer.
    pub fn expect(&mut self, awaited: Awaited) -> FromClient {
        let question = question(self.naming, (&self.progress.pairs_awaited, &(awaited.doc, awaited.ids)));
        self.write(Entry::Awaited(awaited));
        question
    }

    /// Asks about each pair that this peer has not shown.
    pub fn awaits(&self) -> impl Iterator<Item = FromClient> {
        self.awaited.iter().map(|awaited| question(self.naming, awaited))
    }

    pub fn shown(&mut self, tag: u64, at: Time) {
        if self.awaited.contains_key(&tag) {
            self.write(Entry::Shown { tag, at });
        }
    }
}

fn question(naming: Naming, (&tag, &(doc, ids)): (&u64, &(usize, Span))) -> FromClient {
    FromClient { doc: Some(naming.name(doc).into()), request: LiveRequest::Await { ids: Ids(ids), tag } }
}
