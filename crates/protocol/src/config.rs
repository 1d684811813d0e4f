//! What a peer is told at each start. Unlike its disk, this is assumed to survive.

use crate::change::{Index, TARGET_BYTES};
use crate::identity::{Invitation, Key, PeerId, Profile, Secret};
use crate::selection::Selection;
use driftline_text::Version;
use std::sync::Arc;
use std::time::Duration;

/// What a driver tells its peer at each start.
#[derive(Clone, Debug)]
pub struct Config {
    /// Who this peer is. The fleet is told if the roster has it otherwise.
    pub profile: Profile,
    /// That of the profile's key. It signs this peer's motions.
    pub secret: Secret,
    /// The driver finds the addresses out as it runs. While the profile has no local one, those in the roster stand.
    pub guesses_address: bool,
    /// Nothing is to be sent to another site, or taken from one, until [`Peer::set_silent`](crate::Peer::set_silent) says so.
    pub is_silent: bool,
    /// Peers to ask, and to believe, while this one has no ledger: when it joins, or has lost its disk.
    pub contacts: Vec<Key>,
    /// The seals of restorations by revoked keys. A first ledger that has one is refused.
    pub disowned: Vec<u64>,
    /// The driver is yet to bring home edits that this peer made under one of those, so shipmates are to wait for them.
    pub is_bringing_home: bool,
    /// Those of them that were last known to be at this site. A silent peer with no ledger calls no other.
    pub mates: Vec<Key>,
    /// Shown to a contact if the roster does not have this peer.
    pub invitation: Option<Invitation>,
    /// A member that has read the ledger this far has heard of the invitation.
    pub invited_at: Index,
    /// Who can vouch for the invitation, if it was made with no council in reach.
    pub inviter: Option<PeerId>,
    /// The folders that its user has chosen.
    pub folders: Selection,
    /// Differs whenever the disk has been copied, restored or replaced, as far as the driver can tell.
    pub storage_id: u64,
    /// How many times as fast as real time the driver's clock runs, rounded up. It is more than one only in tests.
    pub clock_scale: u32,
    /// What documents that nobody is using may take in memory before they are evicted.
    pub memory_budget_bytes: usize,
    /// Whether to emit [`Output::Observation`](crate::api::Output::Observation).
    // Off, since only a checker reads them. Turn it on to have a run judged edit by edit, as the simulator and
    // `--witness` do. Its cost in time was not measured. See journal/real-mode.md.
    pub is_observed: bool,
    /// Old streams that it may share with other peers in this process.
    // Empty, since a process has one peer. The simulator saves 16 MB and half a second for each peer of a fleet that is
    // three years old. See journal/the-target.md.
    pub decoded_archive: DecodedArchive,
    /// [`Thresholds::USUAL`], except in tests.
    pub thresholds: Thresholds,
}

/// Additions to an archive that have been decoded already, each under the hash of its bytes. Peers in one process that
/// are given the same keep their old streams once between them. It changes no answer.
#[derive(Clone, Debug, Default)]
pub struct DecodedArchive(pub(crate) Arc<[(blake3::Hash, Version)]>);

impl DecodedArchive {
    pub(crate) fn find(&self, bytes: &[u8]) -> Option<&Version> {
        let hash = (!self.0.is_empty()).then(|| blake3::hash(bytes))?;
        self.0.iter().find(|(known, _)| *known == hash).map(|(_, ids)| ids)
    }
}

/// Sizes at which a peer changes tack. But for its `limits`, they decide only what things cost.
#[derive(Clone, Copy, Debug)]
pub struct Thresholds {
    /// How much the store gathers before a flush, at least.
    pub flush_bytes: u64,
    /// A journal is compacted once it outgrows both this and a share of its base.
    pub journal_bytes: u64,
    /// A longer one is not written again when its base takes some of it, and no preview is put beneath it.
    pub long_journal_bytes: u64,
    /// A neighbour that waits on a thin link for more of a document's settled changes than this gets a base instead.
    pub replay_changes: usize,
    /// A replay takes about this much out of a journal at a time.
    pub replay_bytes: usize,
    /// The deltas that are kept for other neighbours take no more than this, and nor do the recordings.
    pub shared_bytes: usize,
    /// Fewer bytes of a journal than this would lose too much by a coder of their own, and make no recording.
    pub recording_bytes: usize,
    /// Recordings are sent while the children that are behind can together take so many kbit/s. To code that takes over half a core.
    pub recording_kbit: u32,
    /// Fewer markers than this cross any link in a moment, and are not worth a preview.
    pub preview_markers: u64,
    /// More markers than this take megabytes. A view sheds them, and coding them is a job.
    pub many_markers: u64,
    /// A base with more markers than this, and many for its text, keeps the rest in segments.
    pub segment_markers: u64,
    /// Its journal is compacted once it has this many bytes. An eighth as many bytes of segments go to a neighbour at a time.
    pub segment_bytes: u64,
    /// What a view may take between polls, besides three times its text. Beyond that it sheds its markers, however few.
    pub view_bytes: usize,
    /// How much of a backlog is put on a link at a time. Live changes wait for no more than this.
    pub piece_bytes: usize,
    /// A transfer that has lasted this long is kept on both disks, and goes on from there if it is cut short.
    pub resumable_after: Duration,
    /// A full batch on a thin link. At least this may gather for a congested one before documents become owed.
    pub batch_bytes: usize,
    /// Once this much has gathered for a thin link, changes that nobody is waiting for go by its low-priority queue.
    pub low_priority_bytes: usize,
    /// The work that one turn may do, in the time of one core.
    pub turn: Duration,
    /// In one turn, children with chosen folders are together sent so many coded bytes of changes that they do not have open. The rest is deferred.
    pub news_bytes: usize,
    /// Each bulk channel takes a copy of its link's coder. While so many are open, deferred keystrokes open no other.
    pub bulk_channels: usize,
    /// A peer with more links than this has lean coders for its children that hold only some folders. A full one takes a third of a megabyte.
    pub full_coders: usize,
    /// Links restart their coders, so as to share one, if that saves coding a change so many times a second.
    pub shared_codings: usize,
    /// Unless it is new, a link carries so many changes between two such restarts, each of which costs it some 30 kB.
    pub restart_changes: u64,
    /// With more gaps than this in what it holds, a subscription to a parent elsewhere leaves out the scraps between them.
    pub subscription_holes: usize,
    /// With more spans than this to claim, a return counts as large: see `recovery/large_returns.rs`.
    pub claim_spans: usize,
    /// A document with more stranded text than this is issued again over several polls, or it would be in memory four times.
    pub reissue_bytes: usize,
    /// Once the newest group of streams has so many in a cut, new streams go into the next. So many also go into the
    /// archive together, and into one answer on a link.
    pub group_streams: usize,
    /// How many documents at a time are fetched first because they have stranded changes.
    pub prioritised_docs: usize,
    /// A conflict with so many seals has no sides, and an edit there leaves a fence: see `seals/fences.rs`. All peers have the same.
    pub crowded_seals: usize,
    /// Wordings are kept for thirty of these, by the fleet's age.
    pub day_of_seals: Duration,
    /// What it takes from other peers at most.
    pub limits: Limits,
}

/// The most that a peer takes from another. All peers must have the same, since each keeps what it sends within them.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How much is read of all that an untrusted key sends: enough for a greeting and a request to join.
    pub untrusted_bytes: u64,
    /// What one batch of changes may take in memory, and so one change too.
    pub unpacked_batch_bytes: u64,
    /// What a delta may take in memory. A heavier document goes as an image, which does not unpack.
    pub unpacked_delta_bytes: u64,
    /// A larger change goes by itself, in pieces.
    pub small_change_bytes: u64,
}

impl Limits {
    /// What every real peer uses.
    pub const USUAL: Limits = Limits {
        untrusted_bytes: 4 << 10,
        unpacked_batch_bytes: 256 << 20,
        unpacked_delta_bytes: 1 << 30,
        small_change_bytes: 8 << 10,
    };

    /// Lets a fuzzer meet each limit with a few edits.
    pub const TINY: Limits = Limits {
        untrusted_bytes: 240,
        unpacked_batch_bytes: 1400,
        unpacked_delta_bytes: 2000,
        small_change_bytes: 375,
    };

    /// How many characters one change can delete.
    pub(crate) fn most_deleted(&self) -> usize {
        (self.unpacked_batch_bytes / TARGET_BYTES) as usize
    }
}

impl Thresholds {
    /// What every real peer uses.
    pub const USUAL: Thresholds = Thresholds {
        flush_bytes: 2 << 20,
        journal_bytes: 64 << 10,
        long_journal_bytes: 8 << 20,
        replay_changes: 150,
        replay_bytes: 4 << 20,
        shared_bytes: 4 << 20,
        recording_bytes: 32 << 10,
        recording_kbit: 2_500,
        preview_markers: 3_000,
        many_markers: 250_000,
        segment_markers: 64_000,
        segment_bytes: 2 << 20,
        view_bytes: 224 << 10,
        piece_bytes: 2_500,
        resumable_after: Duration::from_secs(2),
        batch_bytes: 6 << 10,
        low_priority_bytes: 2_500,
        turn: Duration::from_millis(40),
        news_bytes: 20_000,
        bulk_channels: 8,
        full_coders: 32,
        shared_codings: 40_000,
        restart_changes: 100_000,
        subscription_holes: 500,
        claim_spans: 200,
        reissue_bytes: 16 << 20,
        group_streams: 256,
        prioritised_docs: 8,
        crowded_seals: 64,
        day_of_seals: Duration::from_secs(24 * 3600),
        limits: Limits::USUAL,
    };

    /// Lets a fuzzer reach with a few edits what otherwise takes thousands.
    pub const TINY: Thresholds = Thresholds {
        flush_bytes: 400,
        journal_bytes: 0,
        long_journal_bytes: 8 << 20,
        replay_changes: 3,
        replay_bytes: 150,
        shared_bytes: 1_500,
        recording_bytes: 30,
        recording_kbit: 0,
        preview_markers: 0,
        many_markers: 8,
        segment_markers: 100,
        segment_bytes: 32,
        view_bytes: 1_500,
        piece_bytes: 40,
        resumable_after: Duration::ZERO,
        batch_bytes: 60,
        low_priority_bytes: 1,
        turn: Duration::from_micros(200),
        news_bytes: 80,
        bulk_channels: 1,
        full_coders: 2,
        shared_codings: 40_000,
        restart_changes: 30,
        subscription_holes: 1,
        claim_spans: 4,
        reissue_bytes: 16 << 20,
        group_streams: 2,
        prioritised_docs: 1,
        crowded_seals: 3,
        day_of_seals: Duration::from_secs(24 * 3600),
        limits: Limits::TINY,
    };

    /// After so many edits a segment ends: somewhat more keystrokes than `segment_bytes` hold. A late edit may have it decoded whole.
    pub fn segment_edits(&self) -> usize {
        (self.segment_bytes / 20).max(1) as usize
    }
}

impl Config {
    /// For `memory_budget_bytes`.
    pub const DEFAULT_MEMORY_BUDGET_BYTES: usize = 8 << 20;

    /// With no contacts and no invitation, which suits a founder. A peer must also be given its `secret`.
    pub fn new(profile: Profile) -> Config {
        let memory_budget_bytes = Config::DEFAULT_MEMORY_BUDGET_BYTES;
        Config {
            profile,
            secret: Secret([0; 32]),
            guesses_address: false,
            is_silent: false,
            mates: Vec::new(),
            contacts: Vec::new(),
            disowned: Vec::new(),
            is_bringing_home: false,
            invitation: None,
            invited_at: Index(0),
            inviter: None,
            folders: Selection::ALL,
            storage_id: 0,
            clock_scale: 1,
            memory_budget_bytes,
            is_observed: false,
            decoded_archive: DecodedArchive::default(),
            thresholds: Thresholds::USUAL,
        }
    }
}
