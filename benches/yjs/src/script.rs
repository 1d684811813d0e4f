//! A scenario spelt out for each site, so that the JavaScript side has only to follow the clock.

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
#[serde(rename_all = "camelCase")]
pub struct Site {
    up_kbit: f64,
    down_kbit: f64,
    rtt_ms: f64,
    loss: f64,
    /// In milliseconds from the start. The earliest are before it.
    cues: Vec<(f64, Cue)>,
}

#[derive(Serialize)]
#[serde(tag = "do", rename_all = "camelCase")]
enum Cue {
    Link {
        up: bool,
    },
    Running {
        peer: usize,
        running: bool,
    },
    Open {
        peer: usize,
        doc: usize,
        open: bool,
    },
    /// `position` counts only at the start of a run and for a range. Otherwise the cursor has moved with the text.
    Edit {
        peer: usize,
        doc: usize,
        run: usize,
        position: usize,
        deleted: usize,
        text: String,
        append: bool,
    },
    /// The pair is shown once `peer` has `author`'s first `clock` characters of the document.
    Watch {
        peer: usize,
        doc: usize,
        pair: usize,
        author: usize,
        clock: usize,
    },
}

pub struct Script {
    pub sites: Vec<Site>,
    pub pairs: Vec<Pair>,
    pub edits: u64,
}

pub fn millis(at: Time) -> f64 {
    (at - START).as_secs_f64() * 1e3
}

/// With `hold_all`, every peer has every document open. Only inserts are sampled, since Yjs does not number deletes.
pub fn write(timeline: &Timeline, load: &Load, paths: &Paths, hold_all: bool) -> Result<Script> {
    let layout = &timeline.layout;
    let mut cues: Vec<Vec<(f64, Cue)>> = layout.sites.iter().map(|_| Vec::new()).collect();
    let mut tell = |peer: usize, at: f64, cue| cues[layout.peers[peer].site].push((at, cue));
    for peer in 0..layout.peers.len() {
        let first: Vec<usize> =
            if hold_all { (0..load.initial_sizes.len()).collect() } else { load.opens.at(peer, START).collect() };
        first.into_iter().for_each(|doc| tell(peer, f64::MIN, Cue::Open { peer, doc, open: true }));
        for change in load.opens.changes(peer).iter().filter(|_| !hold_all) {
            tell(peer, millis(change.at), Cue::Open { peer, doc: change.closes, open: false });
            tell(peer, millis(change.at), Cue::Open { peer, doc: change.opens, open: true });
        }
    }
    for cue in &timeline.cues {
        let (peer, what) = match cue.action {
            Action::Link { site, up } => (layout.sites[site].peers[0], Cue::Link { up }),
            Action::Stop { peer, .. } | Action::Pause { peer } => (peer, Cue::Running { peer, running: false }),
            Action::Start { peer } | Action::Resume { peer } => (peer, Cue::Running { peer, running: true }),
            ref other => bail!("there is nothing like {other:?} for Yjs"),
        };
        tell(peer, millis(cue.at), what);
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
        tell(author, millis(at), Cue::Edit { peer: author, doc, run, position, deleted, text, append: is_append });
        edits += 1;
        for mut pair in sampler.sample(&mut rng, author, doc, at).into_iter().filter(|_| deleted == 0) {
            pair.among_all &= hold_all;
            if pair.among_open || pair.among_all {
                let (peer, counts_from) = (pair.receiver, paths.next_path(author, pair.receiver, at).unwrap_or(at));
                tell(peer, millis(counts_from), Cue::Watch { peer, doc, pair: pairs.len(), author, clock });
                pairs.push(pair);
            }
        }
    }

    let site = |(site, mut cues): (&driftline_lab::scenario::Site, Vec<(f64, Cue)>)| {
        cues.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (group, rtt_ms) = (&site.group, site.group.rtt.as_secs_f64() * 1e3);
        Site { up_kbit: group.up_kbit, down_kbit: group.down_kbit, rtt_ms, loss: group.loss, cues }
    };
    Ok(Script { sites: layout.sites.iter().zip(cues).map(site).collect(), pairs, edits })
}
