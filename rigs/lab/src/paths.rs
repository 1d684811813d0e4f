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
    /// The island with more members than any other. That is the majority's, whenever a majority is in contact.
    mainland: Option<u32>,
    everyone_in_contact: bool,
}

impl Stretch {
    fn new(during: Range<Time>, conditions: &Conditions, peers: usize) -> Stretch {
        let mut islands = vec![NOWHERE; peers];
        let mut unplaced: Vec<usize> = (0..peers).filter(|&peer| conditions.is_member(peer)).collect();
        let members = unplaced.len();
        unplaced.retain(|&peer| conditions.is_running(peer));
        let (mut mainland, mut largest) = (None, 0);
        while let Some(first) = unplaced.pop() {
            let (mut frontier, mut size) = (vec![first], 0);
            while let Some(peer) = frontier.pop() {
                islands[peer] = first as u32;
                size += 1;
                frontier.extend(unplaced.extract_if(.., |other| conditions.is_reachable(peer, *other)));
            }
            if size >= largest {
                (mainland, largest) = ((size > largest).then_some(first as u32), size);
            }
        }
        Stretch { during, islands, mainland, everyone_in_contact: largest == members }
    }

    fn joins(&self, a: usize, b: usize) -> bool {
        self.islands[a] != NOWHERE && self.islands[a] == self.islands[b]
    }
}

/// Works back from the end: a peer passes on what it has to all on its island, and the first of them to land counts.
fn landfalls(stretches: &[Stretch], peers: usize) -> Vec<Vec<Option<u32>>> {
    let (mut all, mut later) = (Vec::new(), vec![None; peers]);
    for (place, Stretch { islands, mainland, .. }) in stretches.iter().enumerate().rev() {
        let mut by_island: Vec<Option<u32>> = vec![None; peers];
        for (&island, &landfall) in islands.iter().zip(&later).filter(|(island, _)| **island != NOWHERE) {
            let first = &mut by_island[island as usize];
            *first = first.iter().copied().chain(landfall).min();
        }
        mainland.iter().for_each(|&island| by_island[island as usize] = Some(place as u32));
        for (&island, landfall) in islands.iter().zip(&mut later).filter(|(island, _)| **island != NOWHERE) {
            *landfall = by_island[island as usize];
        }
        all.push(later.clone());
    }
    all.reverse();
    all
}

pub struct Paths {
    /// In order, with no gaps, from the start to [`Time::NEVER`].
    stretches: Vec<Stretch>,
    /// For each peer, its island in each stretch. An absence of days spans thousands, and this is quick to scan.
    itineraries: Vec<Vec<u32>>,
    /// For each stretch and peer, the first stretch in which what that peer has can be on the mainland.
    landfalls: Vec<Vec<Option<u32>>>,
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
        Paths { landfalls: landfalls(&stretches, peers), stretches, itineraries }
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

    /// The first moment, from `at` on, when this peer is on the mainland: the largest group of members in contact.
    pub fn next_on_mainland(&self, peer: usize, at: Time) -> Option<Time> {
        let stretch = self.from(at).iter().find(|stretch| stretch.mainland == Some(stretch.islands[peer]))?;
        Some(stretch.during.start.max(at))
    }

    /// The first moment when what this peer has `at` that time can be on the mainland, if others carry it as well.
    pub fn next_relayed_to_mainland(&self, peer: usize, at: Time) -> Option<Time> {
        Some(self.stretches[self.landfalls[self.place_of(at)][peer]? as usize].during.start.max(at))
    }

    /// Each part of `during` in which no path comes or goes, with the others to which this peer has one.
    pub fn companions(
        &self,
        peer: usize,
        during: Range<Time>,
    ) -> impl Iterator<Item = (Range<Time>, impl Iterator<Item = usize>)> {
        self.from(during.start).iter().take_while(move |it| it.during.start < during.end).map(move |stretch| {
            let others = (0..stretch.islands.len()).filter(move |&other| other != peer && stretch.joins(peer, other));
            (stretch.during.start.max(during.start)..stretch.during.end.min(during.end), others)
        })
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
