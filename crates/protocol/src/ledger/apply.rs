//! How a ledger begins, and what each entry of Raft's log does to it.
//!
//! Applying an entry reads nothing but the ledger and the entry, so every voter gets the same result. An entry may be
//! overtaken between its proposal and its commit, so each is checked again here. One that fails changes nothing but the
//! ledger's position.

use super::Extent;
use super::checkpoint::Checkpoint;
use super::claim::Claim;
use super::entry::{CheckpointProposal, Entry, Record, StableCut};
use super::epoch::EpochKind;
use super::marks::{FEWEST_KEPT, MOST_KEPT, extended};
use super::motion::Motion;
use super::policy::Policy;
use super::position::{Age, Position};
use super::roster::{Founder, Rights};
use super::state::{Dated, Head, Ledger, Settings, Warning, is_council, site_with_majority};
use super::table::AckTable;
use super::transition::Transition;
use super::voters::{Attendance, choose_voters};
use super::warrant::SignedMotion;
use crate::change::Index;
use crate::codec::decode_version;
use crate::identity::PeerId;
use crate::store::encode;
use crate::time::Wall;
use driftline_rules::Rule;
use driftline_text::Version;
use std::sync::Arc;

const WRITE_OFF_REASON: &str = "edits that the council had confirmed are on no disk that could be reached";

impl Ledger {
    /// A fleet's first ledger: one checkpoint, stable and acknowledged by all, and a full council.
    ///
    /// # Panics
    /// If there are no members.
    pub fn found(fleet: u64, members: Vec<Founder>, policy: Policy, first_cut: Version, wall: Wall) -> Ledger {
        assert!(!members.is_empty(), "a fleet needs a member");
        let index = Index(1);
        let first = Checkpoint { index, cut: Arc::new(first_cut) };
        let mut ledger = Ledger {
            fleet,
            head: Head { position: Position { term: 1, index }, wall, stable_advanced: index, ..Head::default() },
            newest: first.clone(),
            stable: first,
            table: AckTable::default().next(&vec![index; members.len()], Some(index), Age::default()),
            settings: Dated { changed: index, value: Settings { policy, ..Settings::default() } },
            ..Ledger::default()
        };
        let mut founding = Transition { ledger: &mut ledger, follows: Index(0) };
        let rights = |operator| if operator { Rights::Operate } else { Rights::Write };
        let peers = members.into_iter().map(|member| founding.enrol(member.profile, rights(member.operator))).collect();
        founding.begin_epoch(EpochKind::Founded, peers, None, String::new());
        ledger.voters =
            Dated { changed: index, value: choose_voters(&ledger, |_| true, |_| Some(Attendance::default())) };
        ledger.derive();
        ledger
    }

    /// Reads the committed entry at `position`. A new leader's first entry is empty.
    pub(crate) fn apply(&mut self, position: Position, entry: Option<Entry>) {
        assert!(position.index > self.index(), "entries are applied in order");
        let follows = self.move_to(position);
        add_mark(self, entry.as_ref());
        let Some(Entry { leader, age, wall, record }) = entry else { return self.head.leader = None };
        (self.head.leader, self.head.age, self.head.wall) = (Some(leader), age.max(self.age()), wall);
        Transition { ledger: self, follows }.apply(leader, record);
        self.derive();
    }

    /// Begins a new council of the `order`'s sender alone, `leap` places and terms on. Every member stays one and keeps its row, so
    /// nothing is discarded that the old council could not have discarded. If the sender was removed, this admits it.
    pub(crate) fn restore(&mut self, order: SignedMotion, leap: u64, age: Age, wall: Wall) {
        let (by, Motion::Restore { reason }) = (order.from, order.motion.clone()) else { panic!("not a restoration") };
        let index = Index(self.index().0 + leap);
        let follows = self.move_to(Position { term: self.position().term + leap, index });
        (self.head.leader, self.head.age, self.head.wall) = (Some(by), age.max(self.age()), wall);
        let given_up = std::mem::replace(self.voters.change(index), vec![by]);
        let mut restoring = Transition { ledger: self, follows };
        restoring.readmit(by);
        restoring.begin_epoch(EpochKind::Restored, given_up, Some(order.into()), reason);
        // Nobody takes edits from a peer that has not read the newest claim, and a forked peer cannot read this one.
        restoring.record_claim(Claim::of_nothing(by, leap, follows));
    }
}

/// For the entry that the ledger has just moved to.
fn add_mark(ledger: &mut Ledger, entry: Option<&Entry>) {
    let hash = blake3::hash(&encode(&(ledger.marks.last(), entry)));
    let has_decided_alone = ledger.voters().len() == 1 || ledger.head.cut_alone >= ledger.stable.index;
    let kept = if has_decided_alone { ledger.index().0 - ledger.stable.index.0 + 1 } else { 0 };
    let mark = *hash.as_bytes().first_chunk().expect("a hash is longer");
    ledger.marks = extended(&ledger.marks, &[mark], kept.clamp(FEWEST_KEPT, MOST_KEPT));
}

impl Transition<'_> {
    fn apply(&mut self, leader: PeerId, record: Record) {
        self.drop_expired_tickets();
        match record {
            Record::Tick => {}
            Record::ForTests => self.ledger.settings.change(self.ledger.head.position.index).is_for_tests = true,
            Record::Checkpoint(proposal) => checkpoint(self.ledger, proposal).unwrap_or_default(),
            Record::MotionBatch(batch) => self.decide(batch),
            Record::Voters(voters) => change_voters(self.ledger, voters),
            Record::Review => self.review(),
            Record::CatchingUp(peers) => self.note_answers(&peers),
            Record::WriteOff { after, ids } if after == self.ledger.newest.index => {
                self.write_off(leader, ids, Extent::Unknown)
            }
            Record::MeasuredWriteOff { after, ids, extent } if after == self.ledger.newest.index => {
                self.write_off(leader, ids, extent)
            }
            Record::WriteOff { .. } | Record::MeasuredWriteOff { .. } => {}
        }
        let warnings = self.ledger.silence().standing_warnings();
        if warnings.len() < self.ledger.settings.value.warnings.len() {
            self.ledger.settings.change(self.ledger.head.position.index).warnings = warnings;
        }
    }

    /// Once it is gone, no clock can bring it back.
    fn drop_expired_tickets(&mut self) {
        let (index, wall, age) = (self.ledger.index(), self.ledger.wall(), self.ledger.age());
        if self.ledger.has_expired_ticket(wall, age) {
            self.ledger.settings.change(index).tickets.retain(|ticket| !ticket.has_expired(wall, age));
        }
    }

    /// Removes and warns the members that the policy finds silent. A voter must first give up its seat.
    fn review(&mut self) {
        let (index, age) = (self.ledger.index(), self.ledger.age());
        let mut overdue = self.ledger.silence().to_remove(age);
        overdue.retain(|peer| !self.ledger.voters().contains(peer));
        let reason =
            format!("silent for {} hours", self.ledger.policy().remove_after.unwrap_or_default().as_secs() / 3600);
        self.expel(EpochKind::Removed, &overdue, None, reason);
        for peer in self.ledger.silence().to_warn(age) {
            self.ledger.settings.change(index).warnings.push(Warning { peer, age, answered: None });
        }
    }

    fn note_answers(&mut self, peers: &[PeerId]) {
        let (index, age) = (self.ledger.index(), self.ledger.age());
        let warnings = self.ledger.settings.change(index).warnings.iter_mut();
        warnings.filter(|warning| peers.contains(&warning.peer)).for_each(|warning| warning.answered = Some(age));
    }

    /// Records a checkpoint that is stable at once. That kills every change outside the cut, since it may name what is
    /// lost, and its holders issue it again. Even so, no marker goes before every member has acknowledged the
    /// checkpoint.
    fn write_off(&mut self, by: PeerId, ids: Version, extent: Extent) {
        let index = self.ledger.index();
        self.begin_epoch_with(EpochKind::Lost, Vec::new(), Some(by), None, WRITE_OFF_REASON.into(), ids);
        self.record_claim(Claim::of_nothing(by, extent as u64, self.follows));
        self.ledger.table = self.ledger.table.next(&self.ledger.rows(), Some(index), self.ledger.age());
        self.ledger.newest = Checkpoint { index, cut: self.ledger.newest.cut.clone() };
        (self.ledger.stable, self.ledger.head.stable_advanced) = (self.ledger.newest.clone(), index);
    }
}

/// `None` if the proposal has been overtaken.
fn checkpoint(ledger: &mut Ledger, proposal: CheckpointProposal) -> Option<()> {
    // A vote cast before a claim or an advance of stable may hold edits that have since died.
    let overtaken = Rule::FreshVotes.holds() && proposal.read < ledger.fresh_from();
    if overtaken || proposal.after != ledger.newest.index {
        return None;
    }
    let cut = decode_version(&proposal.cut, &ledger.newest.cut).ok().filter(|cut| cut.includes(&ledger.newest.cut))?;
    let proposed = proposal.rows.acks().map(|ack| ack.acknowledged.min(ledger.newest.index));
    let mut rows: Vec<Index> = ledger.rows().into_iter().zip(proposed).map(|(old, new)| old.max(new)).collect();

    // Someone may have been admitted since the proposal. Then the cut stands, and stable stays where it was.
    let acknowledged = ledger.roster.members().all(|member| rows[usize::from(member.id.0)] >= proposal.stable);
    let stable_cut = match proposal.stable_cut {
        _ if !acknowledged || proposal.stable <= ledger.stable.index => None,
        StableCut::Unchanged => None,
        StableCut::OfNewest => Some(ledger.newest.cut.clone()),
        StableCut::Coded(bytes) => Some(Arc::new(decode_version(&bytes, &ledger.newest.cut).ok()?)),
    };
    let index = ledger.index();
    if let Some(cut) = stable_cut {
        ledger.stable = Checkpoint { index: proposal.stable, cut };
        ledger.head.stable_advanced = index;
    }

    // A former member's row holds nothing back once stable has passed it, and the table is smaller without it.
    let outsiders = ledger.roster.iter().zip(&mut rows).filter(|(peer, _)| !peer.is_member());
    outsiders.filter(|(_, row)| **row < ledger.stable.index).for_each(|(_, row)| *row = Index(0));

    let grew = cut != *ledger.newest.cut;
    if grew && ledger.voters().len() == 1 {
        ledger.head.cut_alone = index;
    }
    if grew && site_with_majority(ledger).is_some() {
        ledger.head.cut_at_one_site = index;
    }
    ledger.table = ledger.table.next(&rows, (grew || ledger.epoch_is_new()).then_some(index), ledger.age());
    ledger.newest = Checkpoint { index, cut: if grew { Arc::new(cut) } else { ledger.newest.cut.clone() } };
    Some(())
}

fn change_voters(ledger: &mut Ledger, voters: Vec<PeerId>) {
    let joining = voters.iter().filter(|voter| !ledger.voters().contains(voter)).count();
    let leaving = ledger.voters().iter().filter(|voter| !voters.contains(voter)).count();
    if joining + leaving == 1 && is_council(&voters, |voter| ledger.roster.may_sit(voter)) {
        *ledger.voters.change(ledger.head.position.index) = voters;
    }
}
