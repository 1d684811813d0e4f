//! Who has a path to whom, at every moment of a scenario. Delays count only the time with a path.

use crate::scenario::START;
use crate::timeline::{Conditions, Timeline};
use driftline_protocol::time::Time;
use std::ops::Range;
use std::time::Duration;

/// The island of a peer that is stopped, paused or not a member.
const NOWHERE: u32 = u32::MAX;

/// A time in which no path comes or goes.
struct Stretch {
    during: Range<Time>,
    /// For each peer. Two have a path if they are on the same island.
    islands: Vec<u32>,
    /// The island with more than half of the members.
    mainland: Option<u32>,
    everyone_in_contact: bool,
}

impl Stretch {
    fn new(during: Range<Time>, conditions: &Conditions, peers: usize) -> Stretch {
        let mut islands = vec![NOWHERE; peers];
        let mut unplaced: Vec<usize> = (0..peers).filter(|&peer| conditions.is_member(peer)).collect();
        let members = unplaced.len();
        unplaced.retain(|&peer| conditions.is_running(peer));
        let (mut mainland, mut everyone_in_contact) = (None, false);
        while let Some(first) = unplaced.pop() {
            let (mut frontier, mut size) = (vec![first], 0);
            while let Some(peer) = frontier.pop() {
                islands[peer] = first as u32;
                size += 1;
                frontier.extend(unplaced.extract_if(.., |other| conditions.is_reachable(peer, *other)));
            }
            mainland = mainland.or((2 * size > members).then_some(first as u32));
            everyone_in_contact |= size == members;
        }
        Stretch { during, islands, mainland, everyone_in_contact }
    }

    fn joins(&self, a: usize, b: usize) -> bool {
        self.islands[a] != NOWHERE && self.islands[a] == self.islands[b]
    }
}

pub struct Paths {
    /// In order, with no gaps, from the start to [`Time::NEVER`].
    stretches: Vec<Stretch>,
    /// For each peer, its island in each stretch. An absence of days spans thousands, and this is quick to scan.
    itineraries: Vec<Vec<u32>>,
}

impl Paths {
    pub fn new(timeline: &Timeline) -> Paths {
        let (mut conditions, peers) = (Conditions::new(timeline), timeline.layout.peers.len());
        let (mut stretches, mut since) = (Vec::new(), START);
        for cue in &timeline.cues {
            if cue.at > since {
                stretches.push(Stretch::new(since..cue.at, &conditions, peers));
                since = cue.at;
            }
            conditions.apply(timeline, &cue.action);
        }
        stretches.push(Stretch::new(since..Time::NEVER, &conditions, peers));
        let itineraries = (0..peers).map(|peer| stretches.iter().map(|it| it.islands[peer]).collect()).collect();
        Paths { stretches, itineraries }
    }

    fn place_of(&self, at: Time) -> usize {
        self.stretches.partition_point(|stretch| stretch.during.end <= at)
    }

    fn from(&self, at: Time) -> &[Stretch] {
        &self.stretches[self.place_of(at)..]
    }

    pub fn has_path(&self, a: usize, b: usize, at: Time) -> bool {
        self.from(at)[0].joins(a, b)
    }

    /// The first moment, from `at` on, when the two have a path.
    pub fn next_path(&self, a: usize, b: usize, at: Time) -> Option<Time> {
        let first = self.place_of(at);
        let mut both = self.itineraries[a][first..].iter().zip(&self.itineraries[b][first..]);
        let later = both.position(|(a, b)| a == b && *a != NOWHERE)?;
        Some(self.stretches[first + later].during.start.max(at))
    }

    /// For how much of `during` the two have a path.
    pub fn time_with_path(&self, a: usize, b: usize, during: Range<Time>) -> Duration {
        let overlapping = self.from(during.start).iter().take_while(|stretch| stretch.during.start < during.end);
        let overlap = |stretch: &Stretch| stretch.during.end.min(during.end) - stretch.during.start.max(during.start);
        overlapping.filter(|stretch| stretch.joins(a, b)).map(overlap).sum()
    }

    /// The first moment, from `at` on, when this peer has paths to the majority.
    pub fn next_with_majority(&self, peer: usize, at: Time) -> Option<Time> {
        let stretch = self.from(at).iter().find(|stretch| stretch.mainland == Some(stretch.islands[peer]))?;
        Some(stretch.during.start.max(at))
    }

    /// For each peer, a number that it shares with exactly those to which it has a path. None if it has no paths.
    pub fn islands(&self, at: Time) -> Vec<Option<u32>> {
        self.from(at)[0].islands.iter().map(|&island| (island != NOWHERE).then_some(island)).collect()
    }

    /// Whether all members have had paths to one another throughout the `settle` before `at`.
    pub fn is_calm(&self, at: Time, settle: Duration) -> bool {
        let Some(since) = (at - START).checked_sub(settle) else { return false };
        let mut recent = self.from(START + since).iter().take_while(|stretch| stretch.during.start <= at);
        recent.all(|stretch| stretch.everyone_in_contact)
    }
}
