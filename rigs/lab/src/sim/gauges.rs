//! What is measured at one site besides delays: memory, traffic, and what follows a removal or a return.

use crate::host::{FleetSetup, Host, blockers};
use crate::report::{document_multiple, peer_multiple};
use driftline_protocol::api::State;
use driftline_protocol::change::Index;
use driftline_protocol::time::Time;
use serde::Serialize;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// One point of the time series. Sizes are the most on any peer, and counts are totals since the start.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Sample {
    pub seconds: f64,
    pub memory_bytes: usize,
    pub disk_bytes: u64,
    pub text_bytes: u64,
    pub markers: u64,
    pub documents_behind: usize,
    pub saved_edits: u64,
    pub bytes_between_sites: u64,
}

impl Sample {
    pub fn of(host: &mut Host) -> Sample {
        let health = host.inspect(|inspector| inspector.health());
        let (disk_bytes, markers, documents_behind) = health.map_or((0, 0, 0), |h| (h.disk_bytes, h.markers, h.behind));
        let (memory_bytes, saved_edits) = (host.heap_bytes(), host.record.saved_count());
        let text_bytes = host.inspect(|inspector| inspector.folded_bytes()).unwrap_or(0);
        Sample { memory_bytes, disk_bytes, text_bytes, markers, documents_behind, saved_edits, ..Sample::default() }
    }

    pub fn join(&mut self, other: &Sample) {
        self.seconds = self.seconds.max(other.seconds);
        self.memory_bytes = self.memory_bytes.max(other.memory_bytes);
        self.disk_bytes = self.disk_bytes.max(other.disk_bytes);
        self.text_bytes = self.text_bytes.max(other.text_bytes);
        self.markers = self.markers.max(other.markers);
        self.documents_behind = self.documents_behind.max(other.documents_behind);
        self.saved_edits += other.saved_edits;
        self.bytes_between_sites += other.bytes_between_sites;
    }
}

/// The worst memory multiple of a peer and of its documents, and whose it is.
pub fn weigh(host: &mut Host) -> Option<(f64, Arc<str>)> {
    let heap_bytes = host.heap_bytes();
    host.inspect(|inspector| {
        let views = inspector.views();
        let live_bytes = || inspector.documents().unwrap_or_default().iter().map(|listing| listing.live_bytes).sum();
        let whole = (peer_multiple(heap_bytes, live_bytes), "all documents".into());
        let each = views.into_iter().map(|(doc, heap, live)| (document_multiple(heap, live), doc));
        each.fold(whole, |worst, next| if next.0 > worst.0 { next } else { worst })
    })
}

/// Whether this peer's status names each of `peers` as holding up cleanup.
pub fn names_blockers(host: &mut Host, peers: &[usize]) -> bool {
    host.inspect(|inspector| blockers(inspector)).is_some_and(|named| peers.iter().all(|peer| named.contains(peer)))
}

/// One member's wait for the markers that it had when a removal was asked for.
pub struct Sweep {
    /// The removal's place among the cues.
    pub cue: usize,
    checkpoint: Index,
    waiting: BTreeSet<Arc<str>>,
    last_discard: Time,
}

impl Sweep {
    pub fn begin(now: Time, cue: usize, host: &mut Host) -> Sweep {
        let listings = host.inspect(|inspector| inspector.documents().unwrap_or_default()).unwrap_or_default();
        let waiting = listings.into_iter().filter(|listing| listing.markers > 0).map(|listing| listing.name).collect();
        Sweep { cue, checkpoint: host.record.newest_acknowledged(), waiting, last_discard: now }
    }

    pub fn discarded(&mut self, at: Time, doc: &str, checkpoint: Index) {
        if checkpoint >= self.checkpoint && self.waiting.remove(doc) {
            self.last_discard = at;
        }
    }

    pub fn finished(&self) -> Option<Time> {
        self.waiting.is_empty().then_some(self.last_discard)
    }
}

/// The oldest admission under which `peer` can be a member, by this host's roster.
pub fn admission_due(host: &mut Host, peer: usize) -> Option<Index> {
    host.inspect(|inspector| {
        let (_, entry) = FleetSetup::peers_in(inspector.ledger()?.roster()).find(|it| it.0 == peer)?;
        Some(Index(entry.admitted.0 + u64::from(!entry.is_member())))
    })?
}

/// A peer's state, its stranded edits, and its newest admission. It makes reports only when one of them changes.
type Stage = (State, usize, Option<Index>);

/// One peer's way back, from when it is on the mainland.
#[derive(Clone, Debug)]
pub struct ReturnGauge {
    pub peer: usize,
    /// The return's place among the cues.
    pub cue: usize,
    pub contact: Time,
    /// Each with the time when it was first seen.
    stages: Vec<(Time, Stage)>,
}

impl ReturnGauge {
    const LOOK_EVERY: Duration = Duration::from_secs(2);
    /// A peer that is a member again may yet find that its edits have died. It is home once nothing changes for so long.
    const SETTLES_IN: Duration = Duration::from_secs(300);

    pub fn new(peer: usize, cue: usize, contact: Time) -> ReturnGauge {
        ReturnGauge { peer, cue, contact, stages: Vec::new() }
    }

    pub fn look(&mut self, now: Time, host: &mut Host) {
        let stage = host.inspect(|inspector| {
            let me = inspector.ledger().zip(inspector.me()).and_then(|(ledger, me)| ledger.roster().get(me));
            (inspector.state(), inspector.health().all_stranded, me.map(|me| me.admitted))
        });
        let is_news = |stage: &Stage| self.stages.last().is_none_or(|(_, last)| last != stage);
        self.stages.extend(stage.filter(is_news).map(|stage| (now, stage)));
    }

    /// A peer that has not heard of its removal looks just like one that is back, so the looks thin out and never end.
    pub fn next_look(&self, now: Time) -> Time {
        let unchanged_for = self.stages.last().map_or(Duration::ZERO, |&(since, _)| now - since);
        now + Self::LOOK_EVERY.max(unchanged_for / 100)
    }

    /// When it came to be a member with all its reports, under an admission no older than `due`.
    pub fn arrival(&self, due: Option<Index>) -> Option<Time> {
        let ends = self.stages.iter().skip(1).map(|&(at, _)| at).chain([Time::NEVER]);
        self.stages.iter().zip(ends).find_map(|(&(at, (state, stranded, admitted)), until)| {
            (state == State::Member && stranded == 0 && admitted >= due && until >= at + Self::SETTLES_IN).then_some(at)
        })
    }
}
