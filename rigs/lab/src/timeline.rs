//! Everything that a scenario does to the fleet, worked out beforehand: both modes play the same cues.

use crate::chance::{exponential, generator};
use crate::scenario::{Effect, Layout, Occurrence, START, Scenario};
use driftline_links::LinkSpec;
use driftline_protocol::time::Time;
use rand::Rng;
use std::ops::Range;
use std::time::Duration;

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Clean,
    Kill,
    PowerLoss,
}

/// Overlaps are already resolved: a peer is told to start only when it is stopped, and so on.
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Link {
        site: usize,
        up: bool,
    },
    /// The link is like this from now on, whether it is up or not.
    SetLink {
        site: usize,
        link: LinkSpec,
    },
    /// One of [`Timeline::partitions`] begins or ends.
    Partition {
        number: usize,
        holds: bool,
    },
    Stop {
        peer: usize,
        how: Ending,
    },
    /// Founding members run from the beginning. A new peer's first start follows its `Join`.
    Start {
        peer: usize,
    },
    Pause {
        peer: usize,
    },
    Resume {
        peer: usize,
    },
    /// Keep a copy of the synced state of this peer's disk.
    Backup {
        peer: usize,
        number: usize,
    },
    /// Put that copy back. The peer is stopped.
    OldDisk {
        peer: usize,
        number: usize,
    },
    /// The peer is stopped.
    EmptyDisk {
        peer: usize,
    },
    Clock {
        peer: usize,
        off_by_seconds: i64,
    },
    Remove {
        peers: Vec<usize>,
        via: usize,
    },
    Return {
        peers: Vec<usize>,
    },
    Join {
        peers: Vec<usize>,
        via: usize,
    },
}

#[derive(Clone, Debug)]
pub struct Cue {
    pub at: Time,
    pub action: Action,
}

#[derive(Clone, Debug)]
pub struct Partition {
    /// For each peer, whether it is on this side.
    pub who: Vec<bool>,
    pub from: Vec<bool>,
    pub one_way: bool,
}

/// A fault, a window or a stall, as it bears on one peer.
#[derive(Clone, Debug)]
pub struct Trouble {
    pub name: &'static str,
    pub during: Range<Time>,
}

pub const STALL: &str = "stall";

#[derive(Clone, Debug)]
pub struct Timeline {
    pub layout: Layout,
    /// In order of time.
    pub cues: Vec<Cue>,
    pub partitions: Vec<Partition>,
    /// For each peer, in order of their beginning.
    pub troubles: Vec<Vec<Trouble>>,
    pub ends: Time,
}

impl Timeline {
    pub fn new(scenario: &Scenario) -> Timeline {
        Timeline::build(scenario, true)
    }

    pub fn without_stalls(scenario: &Scenario) -> Timeline {
        Timeline::build(scenario, false)
    }

    /// Whether no fault or window ever targets this peer.
    pub fn is_steady(&self, peer: usize) -> bool {
        self.troubles[peer].iter().all(|trouble| trouble.name == STALL)
    }

    /// Each link that this site ever has, and from when.
    pub fn links(&self, site: usize) -> impl Iterator<Item = (Time, LinkSpec)> + '_ {
        let later = self.cues.iter().filter_map(move |cue| match cue.action {
            Action::SetLink { site: changed, link } if changed == site => Some((cue.at, link)),
            _ => None,
        });
        [(START, self.layout.sites[site].group.link())].into_iter().chain(later)
    }

    fn build(scenario: &Scenario, with_stalls: bool) -> Timeline {
        let (layout, occurrences) = scenario.unfold();
        let troubles = vec![Vec::new(); layout.peers.len()];
        let mut timeline =
            Timeline { layout, cues: Vec::new(), partitions: Vec::new(), troubles, ends: scenario.ends() };
        for (number, occurrence) in occurrences.iter().enumerate() {
            timeline.add_event(number, occurrence);
        }
        for site in 0..timeline.layout.sites.len() {
            timeline.add_link_changes(&occurrences, site);
            timeline.add_window(scenario, site);
            if with_stalls {
                timeline.add_stalls(scenario, site);
            }
        }
        timeline.cues.retain(|cue| cue.at != Time::NEVER);
        timeline.cues.sort_by_key(|cue| cue.at);
        timeline.troubles.iter_mut().for_each(|troubles| troubles.sort_by_key(|trouble| trouble.during.start));
        timeline.resolve_overlaps();
        timeline
    }

    fn cue(&mut self, at: Time, action: Action) {
        self.cues.push(Cue { at, action });
    }

    fn trouble(&mut self, name: &'static str, peers: &[usize], during: Range<Time>) {
        peers.iter().for_each(|&peer| self.troubles[peer].push(Trouble { name, during: during.clone() }));
    }

    fn cut_link(&mut self, name: &'static str, site: usize, during: Range<Time>) {
        self.cue(during.start, Action::Link { site, up: false });
        self.cue(during.end, Action::Link { site, up: true });
        self.trouble(name, &self.layout.sites[site].peers.clone(), during);
    }

    /// Where `link` events overlap, the latest started wins for each value that it gives.
    fn add_link_changes(&mut self, occurrences: &[Occurrence], site: usize) {
        let peers = self.layout.sites[site].peers.clone();
        let concerns_it = |it: &&Occurrence| {
            matches!(it.effect, Effect::Link { .. }) && it.peers.iter().any(|peer| peers.contains(peer))
        };
        let changes = Vec::from_iter(occurrences.iter().filter(concerns_it));
        for at in changes.iter().flat_map(|change| [change.from, change.until]) {
            let mut group = self.layout.sites[site].group.clone();
            for change in changes.iter().filter(|change| (change.from..change.until).contains(&at)) {
                if let Effect::Link { up_kbit, down_kbit, rtt } = *change.effect {
                    group.up_kbit = up_kbit.unwrap_or(group.up_kbit);
                    group.down_kbit = down_kbit.unwrap_or(group.down_kbit);
                    group.rtt = rtt.unwrap_or(group.rtt);
                }
            }
            self.cue(at, Action::SetLink { site, link: group.link() });
        }
        changes.iter().for_each(|change| self.trouble("other link", &peers, change.from..change.until));
    }

    fn add_window(&mut self, scenario: &Scenario, site: usize) {
        let Some((up, period)) = self.layout.sites[site].group.window.filter(|(up, period)| up < period) else {
            return;
        };
        let phase = period.mul_f64(generator(scenario.seed, "window", site).random());
        // `opens` is the end of each closed stretch. The first such stretch may have begun before the start.
        let mut opens = START + phase;
        loop {
            let closes = START + (opens - START).saturating_sub(period - up);
            if closes >= scenario.load_ends() {
                return;
            }
            self.cut_link("window", site, closes..opens.min(scenario.load_ends()));
            opens = opens + period;
        }
    }

    fn add_stalls(&mut self, scenario: &Scenario, site: usize) {
        let Some((gap, longest)) = self.layout.sites[site].group.stall else { return };
        let (mut rng, mut now) = (generator(scenario.seed, "stall", site), START);
        loop {
            let begins = now + Duration::from_secs_f64(exponential(&mut rng, gap.as_secs_f64()));
            if begins >= scenario.load_ends() {
                return;
            }
            now = (begins + longest.mul_f64(rng.random())).min(scenario.load_ends());
            self.cut_link(STALL, site, begins..now);
        }
    }

    fn add_event(&mut self, number: usize, occurrence: &Occurrence) {
        let &Occurrence { effect, from, until, ref peers, .. } = occurrence;
        let mut each = |name, at_first: &dyn Fn(usize) -> Vec<Action>, at_last: &dyn Fn(usize) -> Action| {
            for &peer in peers {
                at_first(peer).into_iter().for_each(|action| self.cue(from, action));
                self.cue(until, at_last(peer));
            }
            self.trouble(name, peers, from..until);
        };
        let start = |peer| Action::Start { peer };
        let kill = |peer| Action::Stop { peer, how: Ending::Kill };
        match *effect {
            Effect::Restart => each("restart", &|peer| vec![Action::Stop { peer, how: Ending::Clean }], &start),
            Effect::Kill => each("kill", &|peer| vec![kill(peer)], &start),
            Effect::PowerLoss => {
                each("power loss", &|peer| vec![Action::Stop { peer, how: Ending::PowerLoss }], &start)
            }
            Effect::EmptyDisk => each("empty disk", &|peer| vec![kill(peer), Action::EmptyDisk { peer }], &start),
            Effect::OldDisk { age } => {
                each("old disk", &|peer| vec![kill(peer), Action::OldDisk { peer, number }], &start);
                // First in the list, so that even a backup of age zero is made before it is needed.
                let at = START + (from - START).saturating_sub(age);
                self.cues.splice(0..0, peers.iter().map(|&peer| Cue { at, action: Action::Backup { peer, number } }));
            }
            Effect::Pause => each("pause", &|peer| vec![Action::Pause { peer }], &|peer| Action::Resume { peer }),
            Effect::Clock { by_seconds } => {
                let shift = |peer, off_by_seconds| Action::Clock { peer, off_by_seconds };
                each("wrong clock", &|peer| vec![shift(peer, by_seconds)], &|peer| shift(peer, -by_seconds));
            }
            Effect::Outage => {
                self.layout.sites_of(peers).into_iter().for_each(|site| self.cut_link("outage", site, from..until));
            }
            Effect::Partition { from: ref others, one_way } => {
                let flags = |some: &[usize]| (0..self.layout.peers.len()).map(|peer| some.contains(&peer)).collect();
                let named = others.as_deref().map(|patterns| self.layout.select(Some(patterns)));
                let who: Vec<bool> = flags(peers);
                let others = named.as_deref().map_or_else(|| who.iter().map(|is| !is).collect(), flags);
                let number = self.partitions.len();
                self.partitions.push(Partition { who, from: others, one_way });
                self.cue(from, Action::Partition { number, holds: true });
                self.cue(until, Action::Partition { number, holds: false });
                self.trouble("partition", &[&peers[..], &named.unwrap_or_default()].concat(), from..until);
            }
            Effect::Remove { ref via } => {
                let named = via.as_ref().map(|via| self.layout.select(Some(std::slice::from_ref(via)))[0]);
                self.cue(from, Action::Remove { peers: peers.clone(), via: named.unwrap_or(ANY_OPERATOR) });
                self.cue(until, Action::Return { peers: peers.clone() });
                self.trouble("removal", peers, from..until);
            }
            Effect::Return => {
                self.cue(from, Action::Return { peers: peers.clone() });
                let troubles = self.troubles.iter_mut().enumerate().filter(|(peer, _)| peers.contains(peer));
                for removal in troubles.flat_map(|(_, all)| all).filter(|trouble| trouble.name == "removal") {
                    removal.during.end = removal.during.end.min(from);
                }
            }
            Effect::Join { .. } => {
                self.cue(from, Action::Join { peers: peers.clone(), via: ANY_OPERATOR });
                peers.iter().for_each(|&peer| self.cue(from, start(peer)));
                self.trouble("join", peers, START..from);
            }
            Effect::Link { .. } | Effect::Burst { .. } | Effect::Rate { .. } => {}
        }
    }

    /// Keeps only the cues that change something, since overlapping faults hold until all end, and picks operators.
    fn resolve_overlaps(&mut self) {
        let peers = &self.layout.peers;
        let mut cuts = vec![0; self.layout.sites.len()];
        let mut stops: Vec<i32> = peers.iter().map(|spec| spec.joins.is_some().into()).collect();
        let (mut pauses, mut offsets) = (vec![0; peers.len()], vec![0; peers.len()]);
        let mut removed = vec![false; peers.len()];
        let flips = |count: &mut i32, begins: bool| {
            *count += if begins { 1 } else { -1 };
            *count == i32::from(begins)
        };
        self.cues.retain_mut(|cue| {
            if let Action::Remove { peers: who, via } | Action::Join { peers: who, via } = &mut cue.action
                && *via == ANY_OPERATOR
            {
                let able = |peer: &usize| stops[*peer] == 0 && pauses[*peer] == 0 && !removed[*peer];
                *via = (0..peers.len()).filter(|peer| !who.contains(peer)).find(able).unwrap_or(0);
            }
            match &mut cue.action {
                Action::Link { site, up } => return flips(&mut cuts[*site], !*up),
                Action::Stop { peer, .. } => return flips(&mut stops[*peer], true),
                Action::Start { peer } => return flips(&mut stops[*peer], false),
                Action::Pause { peer } => return flips(&mut pauses[*peer], true),
                Action::Resume { peer } => return flips(&mut pauses[*peer], false),
                Action::Clock { peer, off_by_seconds } => {
                    offsets[*peer] += *off_by_seconds;
                    *off_by_seconds = offsets[*peer];
                }
                Action::Remove { peers, .. } => peers.iter().for_each(|&peer| removed[peer] = true),
                Action::Return { peers } => peers.iter().for_each(|&peer| removed[peer] = false),
                _ => {}
            }
            true
        });
    }
}

/// Stands for `via` until it is known who is running.
const ANY_OPERATOR: usize = usize::MAX;

/// How things stand after some of the cues.
#[derive(Clone, Debug)]
pub struct Conditions {
    site_of: Vec<usize>,
    link_up: Vec<bool>,
    partitions: Vec<(usize, Partition)>,
    stopped: Vec<bool>,
    paused: Vec<bool>,
    outside: Vec<bool>,
}

impl Conditions {
    /// As they are before the first cue.
    pub fn new(timeline: &Timeline) -> Conditions {
        let peers = &timeline.layout.peers;
        let yet_to_join: Vec<bool> = peers.iter().map(|spec| spec.joins.is_some()).collect();
        Conditions {
            site_of: peers.iter().map(|spec| spec.site).collect(),
            link_up: vec![true; timeline.layout.sites.len()],
            partitions: Vec::new(),
            stopped: yet_to_join.clone(),
            paused: vec![false; peers.len()],
            outside: yet_to_join,
        }
    }

    pub fn apply(&mut self, timeline: &Timeline, action: &Action) {
        match *action {
            Action::Link { site, up } => self.link_up[site] = up,
            Action::Partition { number, holds: true } => {
                self.partitions.push((number, timeline.partitions[number].clone()));
            }
            Action::Partition { number, holds: false } => self.partitions.retain(|(other, _)| *other != number),
            Action::Stop { peer, .. } => self.stopped[peer] = true,
            Action::Start { peer } => self.stopped[peer] = false,
            Action::Pause { peer } => self.paused[peer] = true,
            Action::Resume { peer } => self.paused[peer] = false,
            Action::Remove { ref peers, .. } => peers.iter().for_each(|&peer| self.outside[peer] = true),
            Action::Return { ref peers } | Action::Join { ref peers, .. } => {
                peers.iter().for_each(|&peer| self.outside[peer] = false);
            }
            Action::SetLink { .. }
            | Action::Backup { .. }
            | Action::OldDisk { .. }
            | Action::EmptyDisk { .. }
            | Action::Clock { .. } => {}
        }
    }

    /// Neither stopped nor paused.
    pub fn is_running(&self, peer: usize) -> bool {
        !self.stopped[peer] && !self.paused[peer]
    }

    pub fn is_paused(&self, peer: usize) -> bool {
        self.paused[peer]
    }

    /// As far as the scenario goes: from `join` or `return`, until `remove`.
    pub fn is_member(&self, peer: usize) -> bool {
        !self.outside[peer]
    }

    /// Whether a partition drops the packets that `sender` sends to `receiver`.
    pub fn is_partitioned(&self, sender: usize, receiver: usize) -> bool {
        self.partitions.iter().any(|(_, Partition { who, from, one_way })| {
            who[sender] && from[receiver] || !one_way && who[receiver] && from[sender]
        })
    }

    /// Whether packets can pass both ways between two peers, loss aside.
    pub fn is_reachable(&self, a: usize, b: usize) -> bool {
        let (here, there) = (self.site_of[a], self.site_of[b]);
        let linked = here == there || self.link_up[here] && self.link_up[there];
        linked && !self.is_partitioned(a, b) && !self.is_partitioned(b, a)
    }
}
