//! What a peer has seen of itself since its start, for plots and estimates.

use super::clock::Clock;
use crate::heap;
use crate::transport::Traffic;
use driftline_protocol::Inspector;
use driftline_protocol::api::Health;
use driftline_protocol::identity::{PeerId, PeerSet};
use driftline_protocol::time::Wall;
use driftline_protocol::wait::Watch;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use utoipa::ToSchema;

const PERIOD: Duration = Duration::from_secs(5);
const MAX_SAMPLES: usize = 720;
/// The speed of a catch-up is taken over this many periods.
const PACE_PERIODS: usize = 12;

/// A peer's size and traffic at one moment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Sample {
    /// In Unix seconds.
    pub at: u64,
    /// Of deleted characters, in memory or on disk.
    pub markers: u64,
    /// Those that cleanup has yet to discard from users' documents.
    pub markers_in_documents: u64,
    /// Zero unless the program's allocator is the counting one.
    pub heap_bytes: usize,
    /// The logs and the table.
    pub disk_bytes: u64,
    /// Since the peer's start.
    pub sent_bytes: u64,
    /// Since the peer's start.
    pub received_bytes: u64,
}

pub struct History {
    pub samples: Vec<Sample>,
    pub last_contact: FxHashMap<PeerId, Wall>,
    /// Those who were in contact when that was last noted.
    pub contact: PeerSet,
    pub waits: Watch,
    pub deadline: Instant,
    period: Duration,
    /// A sample is kept once in this many periods. It doubles whenever the samples are thinned.
    stride: u64,
    periods: u64,
    /// How many documents were still to come.
    behind: VecDeque<(Instant, usize)>,
}

impl History {
    pub fn new(now: Instant, clock_scale: f64) -> History {
        History {
            samples: Vec::new(),
            last_contact: FxHashMap::default(),
            contact: PeerSet::default(),
            waits: Watch::default(),
            deadline: now,
            period: PERIOD.div_f64(clock_scale).clamp(Duration::from_secs(1), PERIOD),
            stride: 1,
            periods: 0,
            behind: VecDeque::new(),
        }
    }

    pub fn record(&mut self, now: Instant, wall: Wall, health: &Health, traffic: Traffic) {
        if health.behind > 0 {
            tracing::info!(
                documents_left = health.behind,
                seconds_left = self.seconds_left(health.behind),
                "catching up"
            );
        }
        self.behind.push_back((now, health.behind));
        while self.behind.len() > PACE_PERIODS || self.behind.front().is_some_and(|(_, then)| *then < health.behind) {
            self.behind.pop_front();
        }
        if self.periods.is_multiple_of(self.stride) {
            if self.samples.len() == MAX_SAMPLES {
                self.samples = self.samples.iter().step_by(2).copied().collect();
                self.stride *= 2;
            }
            self.samples.push(Sample {
                at: wall.unix_seconds,
                markers: health.markers,
                markers_in_documents: health.markers_in_documents,
                heap_bytes: heap::bytes(),
                disk_bytes: health.disk_bytes,
                sent_bytes: traffic.sent_bytes,
                received_bytes: traffic.received_bytes,
            });
        }
        self.periods += 1;
    }

    /// Those in contact were so when all of this peer's links were last heard. After a sleep that is long ago.
    pub fn note_contact(&mut self, clock: &Clock, peer: &Inspector) {
        let links = peer.network().links(clock.now());
        let silence = links.iter().filter(|link| link.alive).map(|link| link.silent_for).max().unwrap_or_default();
        let ago = |time: Duration| Wall {
            unix_seconds: clock.wall().unix_seconds.saturating_sub(time.div_f64(clock.scale).as_secs()),
        };
        let heard = ago(silence);
        self.contact.clone_from(peer.network().contact());
        self.last_contact.extend(self.contact.iter().map(|member| (member, heard)));
        // A link may fail before it has said who is in contact.
        for (member, silence) in links.iter().filter_map(|link| Some((link.peer?, link.silent_for))) {
            self.last_contact.entry(member).or_insert_with(|| ago(silence));
        }
    }

    /// Whether a period has ended.
    pub fn tick(&mut self, now: Instant) -> bool {
        let is_due = now >= self.deadline;
        if is_due {
            self.deadline = now + self.period;
        }
        is_due
    }

    /// How long the documents that are `left` will take, at the recent pace.
    pub fn seconds_left(&self, left: usize) -> Option<u64> {
        let (since, then) = self.behind.front()?;
        let done = then.checked_sub(left).filter(|done| *done > 0)?;
        Some((since.elapsed().as_secs_f64() * left as f64 / done as f64).ceil() as u64)
    }
}
