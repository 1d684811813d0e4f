//! The ledger's state, and the questions that can be answered by looking at it.

use super::certificate::Certificate;
use super::checkpoint::Checkpoint;
use super::claim::{Claim, Claimed, claims_on};
use super::epoch::{Epoch, EpochKind, Extent, WriteOff};
use super::marks::Mark;
use super::motion::{Decision, Denial, Motion};
use super::policy::Policy;
use super::position::{Age, Position};
use super::roster::{Roster, Standing};
use super::row::Row;
use super::table::AckTable;
use super::ticket::{TicketProof, Tickets};
use super::trail::Trail;
use super::warrant::{Keys, SignedMotion, Ticket, Warrant};
use crate::change::Index;
use crate::identity::{Key, PeerId};
use crate::time::Wall;
use driftline_text::{StreamId, Version};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// How far beyond this ledger a row may be, and still be taken for one that has merely overtaken it.
const MAX_ROW_LEAD: u64 = 8;

/// The part of the ledger that any entry changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Head {
    pub(super) position: Position,
    /// Who proposed the newest entry. A new leader's first entry is empty, and does not say.
    pub(super) leader: Option<PeerId>,
    pub(super) age: Age,
    pub(super) wall: Wall,
    /// The checkpoint that last advanced stable.
    pub(super) stable_advanced: Index,
    /// The last checkpoint in which a lone voter made the cut grow. Nobody else need have held those edits.
    pub(super) cut_alone: Index,
    /// The last checkpoint in which the cut grew while one site had a majority of the voters.
    pub(super) cut_at_one_site: Index,
}

/// A part of the ledger, and the index at which it last changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Dated<T> {
    pub(super) changed: Index,
    pub(super) value: T,
}

impl<T: Clone> Dated<T> {
    pub(super) fn change(&mut self, index: Index) -> &mut T {
        self.changed = index;
        &mut self.value
    }

    pub(super) fn after(&self, index: Index) -> Option<Dated<T>> {
        (self.changed > index).then(|| self.clone())
    }
}

impl Dated<Arc<BTreeMap<PeerId, Decision>>> {
    /// It replaces that peer's last one.
    pub(super) fn remember(&mut self, peer: PeerId, decision: Decision) {
        Arc::make_mut(self.change(decision.index.max(self.changed))).insert(peer, decision);
    }
}

/// The parts that are small, and change so rarely that they travel together. A new one needs nothing in `update`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Settings {
    pub(super) policy: Policy,
    /// The voters that an operator asked for. Empty leaves the choice to the leader.
    pub(super) pinned: Vec<PeerId>,
    pub(super) tickets: Vec<Ticket>,
    pub(super) warnings: Vec<Warning>,
    /// See [`Record::ForTests`](super::Record::ForTests).
    pub(super) is_for_tests: bool,
}

/// The policy has warned this member, at this age of the fleet, that it may be removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Warning {
    pub(super) peer: PeerId,
    pub(super) age: Age,
    /// When it last said that it is catching up. Its silence counts from then.
    pub(super) answered: Option<Age>,
}

/// All that the council has agreed, up to some index.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ledger {
    pub(super) fleet: u64,
    pub(super) head: Head,
    pub(super) roster: Roster,
    /// Each update is tried on a clone, which shares the long lists. Three years of epochs take 2 MB.
    pub(super) history: Arc<Vec<Epoch>>,
    pub(super) newest: Checkpoint,
    pub(super) stable: Checkpoint,
    pub(super) table: AckTable,
    pub(super) claims: Arc<Vec<Claimed>>,
    /// See [`Trail`].
    pub(super) term_ends: Arc<Vec<Position>>,
    /// Those of the last entries, up to the newest.
    pub(super) marks: Arc<Vec<Mark>>,
    pub(super) voters: Dated<Vec<PeerId>>,
    pub(super) settings: Dated<Settings>,
    /// The answer to each peer's last batch.
    pub(super) decisions: Dated<Arc<BTreeMap<PeerId, Decision>>>,
    /// Of this very state. See `signing`.
    pub(super) certificate: Option<Arc<Certificate>>,
    /// The least row of any member. Derived.
    pub(super) least_row: Index,
    /// Where the council was last restored. Derived.
    pub(super) restored: Index,
}

impl Ledger {
    /// A random number, drawn at the founding, that tells this fleet from others.
    pub fn fleet(&self) -> u64 {
        self.fleet
    }

    /// How far this ledger has read.
    pub fn index(&self) -> Index {
        self.head.position.index
    }

    /// Counts from one.
    pub fn epoch(&self) -> u64 {
        self.history.len() as u64
    }

    /// Every epoch, oldest first.
    pub fn history(&self) -> &[Epoch] {
        &self.history
    }

    /// Every peer that has ever been admitted.
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// The last change to the roster, or to a profile in it. A restoration counts: it gives up any later roster.
    pub fn roster_index(&self) -> Index {
        self.roster.changed().max(self.restored)
    }

    /// The last checkpoint. No edit in its cut can die.
    pub fn newest(&self) -> &Checkpoint {
        &self.newest
    }

    /// The newest checkpoint that is stable: the markers of the deletes in its cut may be discarded.
    pub fn stable(&self) -> &Checkpoint {
        &self.stable
    }

    /// The newest checkpoint that `peer` is known to have acknowledged, or zero.
    pub fn row(&self, peer: PeerId) -> Index {
        self.table.ack(peer).acknowledged
    }

    /// Whether the table shows the stable checkpoint acknowledged by every member of the current epoch.
    pub fn all_acknowledged_stable(&self) -> bool {
        self.least_row >= self.stable.index
    }

    /// In the order in which they stand for election. They are all members.
    pub fn voters(&self) -> &[PeerId] {
        &self.voters.value
    }

    /// The voters that an operator asked for, if any.
    pub fn pinned_voters(&self) -> &[PeerId] {
        &self.settings.value.pinned
    }

    /// The last known leader of the council.
    pub fn leader(&self) -> Option<PeerId> {
        self.head.leader
    }

    /// What is done about silent members.
    pub fn policy(&self) -> Policy {
        self.settings.value.policy
    }

    /// When the newest entry was proposed, by its leader's wall clock.
    pub fn wall(&self) -> Wall {
        self.head.wall
    }

    pub(crate) fn position(&self) -> Position {
        self.head.position
    }

    pub(crate) fn trail(&self) -> Trail {
        Trail { term_ends: self.term_ends.clone(), marks: self.marks.clone(), last: self.position() }
    }

    /// Moves on to `position`, and returns the index that it had.
    pub(super) fn move_to(&mut self, position: Position) -> Index {
        self.certificate = None;
        let before = std::mem::replace(&mut self.head.position, position);
        if before.term != position.term {
            Arc::make_mut(&mut self.term_ends).push(before);
        }
        if position.index.0 != before.index.0 + 1 {
            self.marks = Arc::default();
        }
        before.index
    }

    pub(crate) fn age(&self) -> Age {
        self.head.age
    }

    pub(crate) fn is_for_tests(&self) -> bool {
        self.settings.value.is_for_tests
    }

    pub(crate) fn voters_index(&self) -> Index {
        self.voters.changed
    }

    /// Where the council was last restored, or zero. Councils that differ in this have nothing to say to each other.
    pub(crate) fn restored(&self) -> Index {
        self.restored
    }

    /// The newest checkpoint with anything new to acknowledge: a greater cut, or an epoch. Those after it only bring
    /// the table up to date.
    pub(crate) fn news(&self) -> Index {
        self.table.news
    }

    /// Whether this row says anything that the table does not, and so is worth sending on.
    pub(crate) fn lacks(&self, row: &Row) -> bool {
        // A row can overtake the ledger on its way. One that is far ahead is garbage, and would hide the real ones.
        let is_wanted = match row.acknowledged > self.newest.index {
            true => row.acknowledged.0 <= self.index().0 + MAX_ROW_LEAD,
            false => self.row(row.member) < row.acknowledged.min(self.news()),
        };
        is_wanted && self.roster.is_member(row.member)
    }

    /// How far a voter must have read for its vote on a cut to count. Edits die at a claim, and when stable advances,
    /// and a voter that has not read of that may still hold them.
    pub(crate) fn fresh_from(&self) -> Index {
        self.newest_claim().max(self.head.stable_advanced)
    }

    /// Whether some other member is known to hold all that a lone voter has ever put in a cut.
    pub(crate) fn can_spare(&self, voter: PeerId) -> bool {
        self.roster
            .members()
            .any(|member| member.id != voter && member.holds_all() && self.row(member.id) >= self.head.cut_alone)
    }

    /// Whether no checkpoint has followed the newest epoch. A change of folders gives nobody anything to acknowledge.
    pub(crate) fn epoch_is_new(&self) -> bool {
        let newest = self.history.iter().rfind(|epoch| epoch.event != EpochKind::Replaced);
        newest.is_some_and(|epoch| epoch.index > self.newest.index)
    }

    /// Whether all of the newest cut is known to be on some disk at another site than this.
    ///
    /// A majority of the voters held each edit when it was cut, but those need not be the present ones.
    pub(crate) fn is_cut_beyond(&self, site: &str) -> bool {
        let doubtful = self.head.cut_at_one_site.min(self.voters_index());
        let needed = if site_with_majority(self) == Some(site) { self.news() } else { doubtful };
        is_acknowledged_beyond(self, site, needed)
    }

    /// Every peer's row, by number.
    pub(crate) fn rows(&self) -> Vec<Index> {
        self.table.acks().map(|ack| ack.acknowledged).take(self.roster.len()).collect()
    }

    /// Works out again what follows from the table and the roster.
    pub(super) fn derive(&mut self) {
        let rows = self.roster.iter().zip(self.table.acks());
        let least = rows.filter(|(peer, _)| peer.is_member()).map(|(_, ack)| ack.acknowledged).min();
        self.least_row = least.unwrap_or_default();
    }

    /// The epoch that gave `peer` its present standing.
    pub fn epoch_of(&self, peer: PeerId) -> Option<&Epoch> {
        self.history.get(usize::try_from(self.roster.get(peer)?.epoch.checked_sub(1)?).ok()?)
    }

    /// Oldest first.
    pub fn write_offs_after(&self, index: Index) -> impl Iterator<Item = WriteOff> + '_ {
        let epochs = &self.history[self.history.partition_point(|epoch| epoch.index <= index)..];
        let write_offs = epochs.iter().filter(|epoch| epoch.event == EpochKind::Lost);
        write_offs.map(|epoch| {
            let claim = self.claims.binary_search_by_key(&epoch.index, |claimed| claimed.index);
            let nonce = claim.map(|place| self.claims[place].unpack().nonce);
            let extent = [Extent::Part, Extent::All].into_iter().find(|&it| nonce == Ok(it as u64));
            WriteOff { index: epoch.index, ids: epoch.held.unpack(), extent: extent.unwrap_or_default() }
        })
    }

    /// Oldest first. No two claims share an index. Each is unpacked as it is reached.
    pub fn claims_after(&self, index: Index) -> impl DoubleEndedIterator<Item = (Index, Claim)> + Clone {
        self.claimed_after(index).iter().map(|claimed| (claimed.index, claimed.unpack()))
    }

    /// Zero if there has been none.
    pub fn newest_claim(&self) -> Index {
        self.claims.last().map_or(Index(0), |claimed| claimed.index)
    }

    /// The standing of the peer that writes this stream.
    pub(crate) fn standing_of(&self, stream: StreamId) -> Option<Standing> {
        self.roster.get(PeerId::author_of(stream)).map(|author| author.standing)
    }

    pub(super) fn claimed_after(&self, index: Index) -> &[Claimed] {
        &self.claims[self.claims.partition_point(|claimed| claimed.index <= index)..]
    }

    /// The tickets that are still good.
    pub(crate) fn tickets(&self) -> Tickets {
        let good = self.settings.value.tickets.iter().filter(|ticket| stands_behind(self, ticket));
        Tickets(good.filter_map(Ticket::id).collect())
    }

    /// Whether an entry that is made at this time would drop a ticket.
    pub(crate) fn has_expired_ticket(&self, wall: Wall, age: Age) -> bool {
        self.settings.value.tickets.iter().any(|ticket| ticket.has_expired(wall, age))
    }

    /// An index since which no ticket has been issued or used.
    pub(crate) fn tickets_index(&self) -> Index {
        self.settings.changed
    }

    /// Whether the council would take it for a good ticket.
    pub(crate) fn has_ticket(&self, newcomer: &Key, proof: TicketProof) -> bool {
        self.warrant_for(newcomer, proof).is_some()
    }

    /// If several operators issued the ticket, by the newest record that still has one behind it. The settings may have come
    /// from a liar, so this checks all that a reader of the epoch will.
    pub(super) fn warrant_for(&self, newcomer: &Key, proof: TicketProof) -> Option<Warrant> {
        let records = self.settings.value.tickets.iter().rev();
        let records = records.filter(|ticket| ticket.id() == Some(proof.ticket) && stands_behind(self, ticket));
        let mut warrants = records.map(|it| Warrant { order: it.invite.clone(), handover: Some(proof.signature) });
        warrants.find(|it| it.admits(newcomer, warrants_of(&self.history)).is_some() && it.order.is_genuine(self))
    }

    /// What became of one of `peer`'s motions, if its last decision says.
    pub(crate) fn decision(&self, peer: PeerId, token: u32) -> Option<Result<(), Denial>> {
        let results = &self.decisions.value.get(&peer)?.results;
        results.iter().find(|result| result.0 == token).map(|result| result.1)
    }

    /// Whether the roster is as that motion would leave it for good. A decision is not signed, so it proves nothing.
    pub(crate) fn bears_out(&self, motion: &Motion) -> bool {
        let standings = || motion.expels().iter().filter_map(|&peer| Some(self.roster.get(peer)?.standing));
        match motion {
            Motion::Retire { .. } => standings().all(Standing::is_final),
            Motion::Revoke { .. } => standings().all(|standing| standing == Standing::Revoked),
            _ => true,
        }
    }

    /// Whether a batch counts whose sender had read this far.
    pub(crate) fn would_hear(&self, from: PeerId, read: Index) -> bool {
        let decided = self.decisions.value.get(&from).map_or(Index(0), |decision| decision.index);
        self.roster.get(from).is_some_and(|sender| sender.is_member() && read >= decided.max(sender.admitted))
    }

    /// Where this peer's last decision stands, and the token of a motion in it.
    pub(crate) fn last_decision(&self, from: PeerId) -> Option<(Index, u32)> {
        let decision = self.decisions.value.get(&from)?;
        Some((decision.index, decision.results.first()?.0))
    }

    pub(super) fn remember_epoch(&mut self, epoch: Epoch) {
        if epoch.event == EpochKind::Restored {
            self.restored = epoch.index;
        }
        Arc::make_mut(&mut self.history).push(epoch);
    }
}

impl Keys for Ledger {
    fn fleet(&self) -> u64 {
        self.fleet
    }

    fn key_of(&self, peer: PeerId) -> Option<Key> {
        Some(self.roster.get(peer)?.profile.key)
    }
}

pub(super) fn site_with_majority(ledger: &Ledger) -> Option<&str> {
    let sites = || ledger.voters().iter().filter_map(|&voter| Some(ledger.roster.get(voter)?.profile.site.as_str()));
    sites().find(|&site| 2 * sites().filter(|&other| other == site).count() > ledger.voters().len())
}

/// Whether a member with every folder, at another site than this, has acknowledged that checkpoint or a later one.
pub(crate) fn is_acknowledged_beyond(ledger: &Ledger, site: &str, checkpoint: Index) -> bool {
    let mut elsewhere = ledger.roster.members().filter(|member| member.profile.site != site && member.holds_all());
    elsewhere.any(|member| ledger.row(member.id) >= checkpoint)
}

/// Whether all of the newest cut is known to be on some disk that is neither at `site` nor `holder`'s.
pub(crate) fn is_cut_beyond_both(ledger: &Ledger, site: &str, holder: PeerId) -> bool {
    let elsewhere =
        || ledger.roster.members().filter(|it| it.profile.site != site && it.id != holder && it.holds_all());
    let seats = elsewhere().filter(|member| ledger.voters().contains(&member.id)).count();
    let doubtful = match 2 * seats < ledger.voters().len() {
        true => ledger.table.news,
        false => ledger.head.cut_at_one_site.min(ledger.voters_index()),
    };
    elsewhere().any(|member| ledger.row(member.id) >= doubtful)
}

/// Whether the council may yet decide the order, or the ledger has it as a ticket. If not, it was carried out, refused or
/// withdrawn, or has expired, or was signed by a key that was already retired.
pub(super) fn may_honour(ledger: &Ledger, order: &SignedMotion) -> bool {
    let is_decided = ledger.decisions.value.get(&order.from).is_some_and(|decision| decision.index > order.read);
    let is_expelled = ledger.roster.get(order.from).is_some_and(|by| by.standing.is_final());
    !(is_decided || is_expelled) || ledger.settings.value.tickets.iter().any(|ticket| ticket.invite == *order)
}

/// Whether the history shows that this ticket has admitted all whom it may.
pub(crate) fn is_used_up(ledger: &Ledger, proof: TicketProof) -> bool {
    let terms = warrants_of(&ledger.history).filter_map(|it| it.order.terms()).find(|it| it.ticket == proof.ticket);
    terms.is_some_and(|terms| terms.are_used_up(warrants_of(&ledger.history)))
}

/// The claims that name any of these ids, oldest first, each with where it stands.
pub(crate) fn claims_naming<'a>(ledger: &'a Ledger, ids: &'a Version) -> impl Iterator<Item = (Index, Claim)> {
    claims_on(&ledger.claims, ids).map(|(claimed, claim)| (claimed.index, claim))
}

/// How long before the newest entry the claim at `index` was granted.
pub(crate) fn time_since_claim(ledger: &Ledger, index: Index) -> Duration {
    let place = ledger.claims.binary_search_by_key(&index, |claimed| claimed.index);
    place.map_or(Duration::ZERO, |place| ledger.age().since(ledger.claims[place].age))
}

/// A ticket is only as good as the operator who issued it.
fn stands_behind(ledger: &Ledger, ticket: &Ticket) -> bool {
    ledger.roster.get(ticket.invite.from).is_some_and(|by| by.is_operator() && by.standing != Standing::Revoked)
}

pub(super) fn warrants_of(epochs: &[Epoch]) -> impl Iterator<Item = &Warrant> {
    epochs.iter().filter_map(|epoch| epoch.warrant.as_deref())
}

/// Whether a list of voters is of a workable size, with distinct members only.
pub(super) fn is_council(voters: &[PeerId], is_member: impl Fn(PeerId) -> bool) -> bool {
    let sound = |(at, voter): (usize, &PeerId)| is_member(*voter) && !voters[..at].contains(voter);
    (1..=16).contains(&voters.len()) && voters.iter().enumerate().all(sound)
}
