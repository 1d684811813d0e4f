//! What the parts of the council share during one call of `Council::advance`: the ledger, the mail and the timers.

use super::message::{Mailbox, Message};
use crate::change::Index;
use crate::counts::Counts;
use crate::identity::{Instance, Key, PeerId, PeerSet, Secret};
use crate::ledger::{Age, Checkpoint, Extent, Ledger};
use crate::store::Store;
use crate::time::{Time, Wall};
use crate::wait::{Cause, Reason};
use driftline_text::Version;
use rand::rngs::SmallRng;
use std::ops::Range;
use std::time::Duration;

/// How many links a message between two voters usually crosses.
const HOPS: u32 = 3;
/// The usual waits cover so many. Each further one is given a slow link's round trip.
const HOPS_COVERED: u32 = 6;
const TIME_PER_HOP: Duration = Duration::from_secs(2);
/// In a vote or a checkpoint, if its stream is new.
const BYTES_PER_SPAN: usize = 12;
/// No link that is any use is thinner.
const THINNEST_KBIT: u32 = 2;

/// What the council needs to know of its peer.
pub struct Context<'a> {
    /// Where the council keeps the ledger and its own state.
    pub store: &'a mut Store,
    /// The time of day, which is stamped on entries for people to read.
    pub wall: Wall,
    /// What the peer holds on disk. It has withdrawn all that was dead as of `read`.
    pub have: &'a Version,
    /// How far the peer's documents have followed the ledger.
    pub read: Index,
    /// The newest checkpoint that it holds in full.
    pub held: Index,
    pub held_cut: &'a Version,
    /// It has not been confirmed since it started or woke.
    pub needs_proof: bool,
    /// If it needs that of every member in contact, the newest checkpoint of which it has all edits.
    pub calls_the_roll: Option<&'a Checkpoint>,
    /// The disk has shown a sign of being old or emptied, and the peer has not been confirmed since.
    pub may_be_old: bool,
    /// It lacks part of the newest cut, and yet no link has anything to bring this peer, or to take from it.
    pub lacks_in_vain: bool,
    /// It has every folder. Or it is the only voter, and has all that the members in contact can give it.
    pub can_stand_for_the_cut: bool,
    /// Some document is damaged here, so that others may not be able to get all of the cut.
    pub is_damaged: bool,
    /// If damaged documents wait to be pieced together, only this much of `have` is sure to be in them.
    pub remnants_cut: Option<&'a Version>,
    /// How much of what this peer lacks a write-off would take.
    pub extent: Extent,
    /// A neighbour has said that it owes this peer documents, or is waiting for a backlog itself. Or a thin voter is owed some.
    pub awaits_backlog: bool,
    /// Something that it needs before its row can count is on its way, to it or from it.
    pub is_catching_up: bool,
    /// It holds no checkpoint, and a document on its disk is from a later one than the ledger has.
    pub is_ahead_of_ledger: bool,
    /// The next hop up the tree. None at its root.
    pub parent: Option<PeerId>,
    /// Of that tree, if this peer is in one.
    pub root: Option<PeerId>,
    /// Who is in this tree.
    pub contact: &'a PeerSet,
    /// How much later than usual a neighbour's answer may come, because peers are overloaded or far apart.
    pub lag: Duration,
    /// The same, also of peers that have lately dropped out of contact.
    pub slowness: Duration,
    /// The least that any of this peer's links has been found to carry. It stands for a rate that nobody has set.
    pub thinnest_kbit: u32,
    /// From the last change to anything but seals, to the last change to those.
    pub only_seals: Range<Time>,
}

pub(super) struct Turn<'a, 'cx> {
    pub now: Time,
    pub age: Age,
    pub me: PeerId,
    pub secret: &'a Secret,
    pub cx: Context<'cx>,
    pub contact_changed: bool,
    /// Peers that the configuration names. It outlives the disk.
    pub known: &'a [Key],
    pub storage_id: u64,
    pub clock_scale: u32,
    pub instance: Instance,
    /// This disk is a copy that no council has heard of.
    pub is_copy: bool,
    /// The disk had no ledger until now.
    pub is_first_ledger: bool,
    /// See `Council::last_alone`.
    pub last_alone: Option<(PeerId, Index)>,
    pub write_off: &'a mut Option<Index>,
    pub ledger: &'a mut Ledger,
    pub mail: &'a mut Mailbox,
    pub rng: &'a mut SmallRng,
    pub counts: &'a mut Counts,
    /// When the next turn is wanted.
    pub deadline: Time,
}

impl Turn<'_, '_> {
    pub fn send(&mut self, to: PeerId, message: Message) {
        if to == self.me {
            self.mail.keep(to, message, self.ledger.restored());
        } else if self.reaches(to) {
            self.mail.send(to, &message, self.ledger.restored());
        }
    }

    pub fn wake(&mut self, at: Time) {
        self.deadline = self.deadline.min(at);
    }

    /// Whether `at` has come. If not, there will be a turn when it does.
    pub fn is_due(&mut self, at: Time) -> bool {
        if at > self.now {
            self.wake(at);
        }
        at <= self.now
    }

    /// How long to wait for an answer that usually comes within this time. If a slow leader were taken for a dead one,
    /// an overloaded fleet would hold elections instead of making checkpoints.
    pub fn patience(&self, usual: Duration) -> Duration {
        usual + HOPS * self.cx.lag + self.detour()
    }

    /// The same for a sign of life from voters whose links may have to form again.
    pub fn patience_for_a_sign(&self, usual: Duration) -> Duration {
        usual + HOPS * self.cx.slowness
    }

    /// How much longer than usual the way to the farthest voter and back may take, as along a chain.
    pub fn detour(&self) -> Duration {
        let hops = self.ledger.voters().iter().map(|&voter| self.mail.hops_from(voter)).max().unwrap_or(0);
        let beyond = |usual| u32::from(hops).saturating_sub(usual);
        TIME_PER_HOP * beyond(HOPS_COVERED) + self.cx.lag * beyond(HOPS)
    }

    /// How long this much takes to cross the thinnest link of this peer's or of a voter's.
    pub fn time_to_cross(&self, bytes: usize) -> Duration {
        time_at(self.thinnest_voters_kbit().min(self.cx.thinnest_kbit), bytes)
    }

    /// How long the thinnest of the voters' links takes to carry this much for each voter, there and back.
    pub fn time_to_spread(&self, bytes: usize) -> Duration {
        time_at(self.thinnest_voters_kbit(), bytes * 2 * self.ledger.voters().len())
    }

    fn thinnest_voters_kbit(&self) -> u32 {
        let voters = self.ledger.voters().iter().filter_map(|&voter| self.ledger.roster().get(voter));
        let rates = voters.flat_map(|voter| voter.profile.caps()).map(|cap| cap.unwrap_or(self.cx.thinnest_kbit));
        rates.min().unwrap_or_default()
    }

    /// About how large this peer's vote would be, and the checkpoint after it.
    pub fn uncut_bytes(&self) -> usize {
        BYTES_PER_SPAN * self.cx.have.without(&self.ledger.newest().cut).spans().count()
    }

    pub fn reaches(&self, peer: PeerId) -> bool {
        peer == self.me || self.cx.contact.contains(peer)
    }

    /// Whether that peer is at the root's site, from where a leader reaches the voters and the members in the fewest hops.
    /// A metered site does not count, since a leader sends the most.
    pub fn is_central(&self, peer: PeerId) -> bool {
        let profile = |peer| self.ledger.roster().get(peer).map(|it| &it.profile);
        self.cx.root.and_then(profile).zip(profile(peer)).is_some_and(|(root, it)| it.site == root.site && !it.metered)
    }

    /// Fails if the configuration names a peer that the roster lacks, since this ledger is then older than one that
    /// this peer once had.
    pub fn knows_every_contact(&self) -> Result<(), Reason> {
        let unknown = self.known.iter().copied().filter(|key| self.ledger.roster().by_key(key).is_none());
        let reason = Cause::OldRoster.about(unknown);
        if reason.whom.is_empty() { Ok(()) } else { Err(reason) }
    }

    /// Whether this disk has shown that it may lack what the peer once had.
    pub fn has_forgotten(&self) -> bool {
        self.cx.may_be_old || self.cx.held < self.ledger.row(self.me)
    }

    pub fn other_voters(&self) -> Vec<PeerId> {
        self.ledger.voters().iter().copied().filter(|&voter| voter != self.me).collect()
    }

    pub fn majority(&self) -> usize {
        majority(self.ledger.voters().len())
    }

    pub fn has_quorum(&self) -> bool {
        self.ledger.voters().iter().filter(|&&voter| self.reaches(voter)).count() >= self.majority()
    }

    /// Whether this peer holds edits that no cut covers yet.
    pub fn holds_uncut(&self) -> bool {
        !self.ledger.newest().cut.includes(self.cx.have)
    }
}

fn time_at(kbit: u32, bytes: usize) -> Duration {
    Duration::from_millis(8 * bytes as u64) / kbit.max(THINNEST_KBIT)
}

pub(super) fn majority(voters: usize) -> usize {
    voters / 2 + 1
}
