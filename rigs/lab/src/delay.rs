//! A seeded sample of pairs, and the delay figures that follow from it.
//!
//! A driver asks the [`Sampler`] which peers to watch for each saved edit, notes when each first shows it, and hands
//! the [`Pair`]s to [`judge`].

use crate::chance::exponential;
use crate::load::Load;
use crate::paths::Paths;
use crate::report::{Report, percentile};
use crate::timeline::Timeline;
use driftline_protocol::time::Time;
use rand::Rng;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// The format asks for 100,000 a figure. The rest allows for how roughly the sample's size is foreseen.
const PAIRS_PER_FIGURE: f64 = 150_000.0;

/// For how long after a fault has ended it is still blamed for a slow pair.
const AFTERMATH: Duration = Duration::from_secs(60);

/// A saved edit and another peer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pair {
    pub author: usize,
    pub receiver: usize,
    pub saved: Time,
    /// When the receiver's reads first included the edit.
    pub shown: Option<Time>,
    /// Whether it is in the sample of the pairs whose receiver has the document open.
    pub among_open: bool,
    /// Whether it is in the sample of all pairs.
    pub among_all: bool,
}

/// The chances with which pairs are sampled.
#[derive(Clone, Copy)]
pub struct Odds {
    peers: usize,
    /// The chance that a pair is looked at. Every open pair that is looked at is taken.
    chance: f64,
    /// The chance that a pair that is looked at is taken for the sample of all pairs.
    then_among_all: f64,
}

impl Odds {
    pub fn new(timeline: &Timeline, load: &Load) -> Odds {
        let peers = timeline.layout.peers.len();
        let pairs = (load.runs.iter().map(|run| run.edits).sum::<usize>() * (peers - 1)) as f64;
        let (mut looked_at, mut open, mut steady) = (0.0, 0.0, 0.0);
        for run in load.runs.iter().step_by(load.runs.len() / 1000 + 1) {
            for peer in (0..peers).filter(|&peer| peer != run.author) {
                looked_at += 1.0;
                if load.opens.at(peer, run.at).any(|doc| doc == run.doc) {
                    open += 1.0;
                    steady += f64::from(timeline.is_steady(peer) && timeline.is_steady(run.author));
                }
            }
        }
        let rarest = [steady, open, looked_at].into_iter().find(|&count| count > 0.0).map_or(1.0, |n| n / looked_at);
        let chance = (PAIRS_PER_FIGURE / (pairs * rarest)).min(1.0);
        Odds { peers, chance, then_among_all: (PAIRS_PER_FIGURE / (pairs * chance)).min(1.0) }
    }

    /// Raises the chances as far as they go, to make up for keeping only this `share` of the pairs that are sampled.
    pub fn making_up_for(self, share: f64) -> Odds {
        let chance = (self.chance / share).min(1.0);
        Odds { chance, then_among_all: (self.then_among_all * self.chance / share / chance).min(1.0), ..self }
    }
}

pub struct Sampler<'a> {
    pub paths: &'a Paths,
    pub load: &'a Load,
    pub odds: Odds,
}

impl<'a> Sampler<'a> {
    pub fn new(timeline: &Timeline, paths: &'a Paths, load: &'a Load) -> Sampler<'a> {
        Sampler { paths, load, odds: Odds::new(timeline, load) }
    }

    /// The sampled pairs of an edit that has just been saved.
    pub fn sample(&self, rng: &mut SmallRng, author: usize, doc: usize, saved: Time) -> Vec<Pair> {
        let (mut pairs, mut receiver) = (Vec::new(), 0usize);
        let mean_gap = -1.0 / (-self.odds.chance).ln_1p();
        loop {
            receiver = receiver.saturating_add(exponential(rng, mean_gap) as usize);
            if receiver >= self.odds.peers {
                return pairs;
            }
            if receiver != author && self.load.folders.holds(receiver, doc) {
                let counts_from = self.paths.next_path(author, receiver, saved);
                let among_open = counts_from.is_some_and(|at| self.load.opens.at(receiver, at).any(|open| open == doc));
                let among_all = rng.random_bool(self.odds.then_among_all);
                if among_open || among_all {
                    pairs.push(Pair { author, receiver, saved, shown: None, among_open, among_all });
                }
            }
            receiver += 1;
        }
    }
}

/// The open pairs that had one kind of trouble.
#[derive(Clone, Debug, Serialize)]
pub struct Cause {
    pub cause: String,
    pub pairs: usize,
    /// How many of them are in the slowest hundredth of all open pairs.
    pub among_slowest: usize,
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

/// Fills in the delay figures, and fails the run if a pair is infinite. Leave out refused and destroyed edits.
pub fn judge(pairs: &[Pair], timeline: &Timeline, paths: &Paths, report: &mut Report) {
    let (mut open, mut steady, mut all) = (Vec::new(), Vec::new(), Vec::new());
    let mut by_cause: BTreeMap<String, Vec<f64>> = BTreeMap::new();
    let mut undelivered = Vec::new();
    for pair @ &Pair { author, receiver, saved, shown, among_open, among_all } in pairs {
        let delay = match shown {
            Some(shown) => paths.time_with_path(author, receiver, saved..shown).as_secs_f64(),
            None if paths.has_path(author, receiver, timeline.ends) => f64::INFINITY,
            None => continue,
        };
        undelivered.extend(shown.is_none().then_some(pair));
        all.extend(among_all.then_some(delay));
        if among_open {
            open.push(delay);
            steady.extend((timeline.is_steady(author) && timeline.is_steady(receiver)).then_some(delay));
            by_cause.entry(cause(pair, timeline)).or_default().push(delay);
        }
    }
    if let Some(&&Pair { author, receiver, saved, .. }) = undelivered.first() {
        let [author, receiver] = [author, receiver].map(|peer| &timeline.layout.peers[peer].name);
        let (count, seconds) = (undelivered.len(), saved.micros / 1_000_000);
        report.fail(format!("{count} sampled pairs are infinite: {receiver} lacks what {author} saved at {seconds} s"));
    }

    let figures = &mut report.figures;
    (figures.delay_p50, figures.delay_p99) = (percentile(&mut open, 0.5), percentile(&mut open, 0.99));
    (figures.steady_p99, figures.all_p99) = (percentile(&mut steady, 0.99), percentile(&mut all, 0.99));
    report.note("sampled_pairs", BTreeMap::from([("open", open.len()), ("steady", steady.len()), ("all", all.len())]));
    let slow = report.figures.delay_p99.unwrap_or(f64::INFINITY);
    let sum_up = |(cause, mut delays): (String, Vec<f64>)| {
        let among_slowest = delays.iter().filter(|&&delay| delay >= slow).count();
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| percentile(&mut delays, share));
        Cause { cause, pairs: delays.len(), among_slowest, p50, p99, max }
    };
    report.causes = by_cause.into_iter().map(sum_up).collect();
    report.causes.sort_by_key(|cause| std::cmp::Reverse(cause.among_slowest));
}

/// The longest trouble that either end had while the edit was on its way, or had just before.
fn cause(pair: &Pair, timeline: &Timeline) -> String {
    let shown = pair.shown.unwrap_or(timeline.ends);
    let ends = [("author", pair.author), ("receiver", pair.receiver)].into_iter();
    let troubles = ends.flat_map(|(end, peer)| {
        let begun = timeline.troubles[peer].iter().take_while(|trouble| trouble.during.start < shown);
        begun.filter(|trouble| trouble.during.end + AFTERMATH > pair.saved).map(move |trouble| (end, trouble))
    });
    match troubles.max_by_key(|(_, trouble)| trouble.during.end - trouble.during.start) {
        Some((end, trouble)) if trouble.during.end <= pair.saved => format!("just after {end}'s {}", trouble.name),
        Some((end, trouble)) => format!("{end}'s {}", trouble.name),
        None => "no trouble at either end".to_owned(),
    }
}
