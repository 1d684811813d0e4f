//! Changes in the order and the batches in which one link would carry them.

use crate::chance::generator;
use crate::load::{Load, Rehearsed};
use crate::scenario::Scenario;
use crate::timeline::Timeline;
use crate::trace::{self, Author, Trace};
use anyhow::Result;
use driftline_protocol::change::{Change, DocId, Index};
use driftline_text::{Document, Splice};
use rand::Rng;

pub type Batch = Vec<(DocId, Change)>;

const TICK_MICROS: u64 = 200_000;
const CHECKPOINT_MICROS: u64 = 30_000_000;
const BACKLOG_BATCH: usize = 1000;

/// What a hub passes on of a scenario's load, with no faults. Each site sends what it has every 200 ms, in a phase of
/// its own, which takes half a round trip and up to 20 ms more; the hub does the same. Authors see each other at once.
pub fn live(scenario: &Scenario) -> Result<Vec<Batch>> {
    let timeline = Timeline::new(scenario);
    let (load, layout) = (Load::new(scenario, &timeline), &timeline.layout);
    let mut authors: Vec<Author> = (0..=layout.peers.len()).map(Author::new).collect();
    let mut founder = authors.pop().expect("one more than there are peers");
    let mut documents = vec![Document::new(); load.initial_sizes.len()];
    for (doc, document) in documents.iter_mut().enumerate() {
        founder.write(document, &Splice { position: 0, deleted: 0, inserted: load.initial_text(doc).into() }, drop)?;
    }

    let mut arrivals = Vec::new();
    for Rehearsed { at, run, patch, .. } in load.rehearse() {
        let run = &load.runs[run];
        let mut change = Change { basis: Index(1 + at.micros / CHECKPOINT_MICROS), edits: Default::default() };
        authors[run.author].write(&mut documents[run.doc], &patch, |edit| change.edits.push(edit))?;

        let site = layout.peers[run.author].site;
        let phase = generator(scenario.seed, "phase", site).random_range(0..TICK_MICROS);
        let sent = (at.micros + phase).next_multiple_of(TICK_MICROS) - phase;
        let jitter = generator(sent, "jitter", site).random_range(0..20_000);
        let arrives = sent + layout.group_of(run.author).rtt.as_micros() as u64 / 2 + jitter;
        arrivals.push((arrives, (DocId(run.doc as u32), change)));
    }
    arrivals.sort_by_key(|(at, _)| *at);
    let ticks = arrivals.chunk_by(|a, b| a.0 / TICK_MICROS == b.0 / TICK_MICROS);
    Ok(ticks.map(|tick| tick.iter().map(|(_, change)| change.clone()).collect()).collect())
}

/// A trace as if each patch were sent on its own.
pub fn keystrokes(trace: &Trace) -> Result<Vec<Batch>> {
    let patches = trace::edits(trace, false)?.into_iter().filter(|edits| !edits.is_empty());
    Ok(patches.map(|edits| vec![(DocId(0), Change { basis: Index(1), edits: edits.into() })]).collect())
}

/// The same changes for a peer that missed them all: document by document, in large batches.
pub fn backlog(live: &[Batch]) -> Vec<Batch> {
    let mut changes = live.concat();
    changes.sort_by_key(|(doc, _)| *doc);
    changes.chunks(BACKLOG_BATCH).map(Vec::from).collect()
}
