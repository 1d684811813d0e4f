//! A scenario spelt out for each peer, so that the JavaScript side has only to follow the clock.

use anyhow::{Result, bail};
use driftline_lab::chance::generator;
use driftline_lab::delay::{Pair, Sampler};
use driftline_lab::load::{Load, Rehearsed};
use driftline_lab::paths::Paths;
use driftline_lab::scenario::START;
use driftline_lab::timeline::{Action, Conditions, Timeline};
use driftline_protocol::time::Time;
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Serialize)]
#[serde(tag = "do", rename_all = "camelCase")]
pub enum Cue {
    Running {
        running: bool,
    },
    Open {
        doc: usize,
        open: bool,
    },
    /// `position` counts only at the start of a run and for a range. Otherwise the cursor has moved with the text.
    Edit {
        doc: usize,
        run: usize,
        position: usize,
        deleted: usize,
        text: String,
        append: bool,
    },
    /// The pair is shown once this peer has `author`'s first `clock` characters of the document.
    Watch {
        doc: usize,
        pair: usize,
        author: usize,
        clock: usize,
    },
}

pub struct Script {
    /// For each peer, in milliseconds from the start.
    pub cues: Vec<Vec<(f64, Cue)>>,
    pub pairs: Vec<Pair>,
    pub edits: u64,
    /// An author, a document, and how many characters the one inserts into the other.
    pub typed: Vec<(usize, usize, usize)>,
}

pub fn millis(at: Time) -> f64 {
    (at - START).as_secs_f64() * 1e3
}

/// If it `holds_all`, no peer ever closes a document. Only inserts are sampled, since Yjs does not number deletes.
pub fn write(timeline: &Timeline, load: &Load, paths: &Paths, holds_all: bool) -> Result<Script> {
    let mut cues = Vec::from_iter(timeline.layout.peers.iter().map(|_| Vec::new()));
    let mut tell = |peer: usize, at: Time, cue| cues[peer].push((millis(at), cue));
    for peer in (0..timeline.layout.peers.len()).filter(|_| !holds_all) {
        for change in load.opens.changes(peer) {
            tell(peer, change.at, Cue::Open { doc: change.closes, open: false });
            tell(peer, change.at, Cue::Open { doc: change.opens, open: true });
        }
    }
    for cue in &timeline.cues {
        match cue.action {
            Action::Link { .. } | Action::SetLink { .. } => {}
            Action::Stop { peer, .. } | Action::Pause { peer } => tell(peer, cue.at, Cue::Running { running: false }),
            Action::Start { peer } | Action::Resume { peer } => tell(peer, cue.at, Cue::Running { running: true }),
            ref other => bail!("there is nothing like {other:?} for Yjs"),
        }
    }

    let (sampler, mut rng) = (Sampler::new(timeline, paths, load), generator(0, "pairs", 0));
    let (mut now, mut faults) = (Conditions::new(timeline), timeline.cues.iter().peekable());
    let (mut pairs, mut edits, mut clocks) = (Vec::new(), 0, BTreeMap::<_, usize>::new());
    for Rehearsed { at, run, patch, is_append } in load.rehearse() {
        while let Some(fault) = faults.next_if(|fault| fault.at <= at) {
            now.apply(timeline, &fault.action);
        }
        let (author, doc) = (load.runs[run].author, load.runs[run].doc);
        if !now.is_running(author) {
            continue;
        }
        let (position, deleted, text) = (patch.position, patch.deleted, patch.inserted.to_string());
        let clock = *clocks.entry((author, doc)).and_modify(|clock| *clock += text.len()).or_insert(text.len());
        tell(author, at, Cue::Edit { doc, run, position, deleted, text, append: is_append });
        edits += 1;
        for mut pair in sampler.sample(&mut rng, author, doc, at).into_iter().filter(|_| deleted == 0) {
            pair.among_all &= holds_all;
            if pair.among_open || pair.among_all {
                let counts_from = paths.next_path(author, pair.receiver, at).unwrap_or(at);
                tell(pair.receiver, counts_from, Cue::Watch { doc, pair: pairs.len(), author, clock });
                pairs.push(pair);
            }
        }
    }
    cues.iter_mut().for_each(|cues| cues.sort_by(|a, b| a.0.total_cmp(&b.0)));
    let typed = clocks.into_iter().map(|((author, doc), characters)| (author, doc, characters)).collect();
    Ok(Script { cues, pairs, edits, typed })
}
