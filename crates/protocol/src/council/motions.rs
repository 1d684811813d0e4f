//! This peer's undecided motions.
//!
//! They go to the leader together, as a batch that says how far its sender has read. The ledger keeps each peer's
//! last decision, and ignores a batch whose sender had not read that. So a repeat can never take effect twice, and
//! no decision is overwritten before its peer has seen it.

use super::message::Message;
use super::quorum_probe::QuorumProbe;
use super::turn::Turn;
use crate::change::Index;
use crate::identity::{PeerId, PeerSet, Secret};
use crate::ledger::{Denial, Ledger, Motion, MotionBatch, SignedMotion};
use crate::store::encode;
use crate::time::Time;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

const REPEAT: Duration = Duration::from_secs(8);
/// A claim of many edits is large, and must not be repeated while it is still crossing a thin link.
const REPEAT_PER_BYTE: Duration = Duration::from_millis(1);
/// A whole crew's claims may share that link, and their repeats would leave no room for the council's votes. So a claim
/// also waits as long as it takes to cross, and twice as long after each repeat.
const MAX_DOUBLINGS: u32 = 5;
/// How long a guest's request, or a profile, waits with a voter's removal, before it goes on alone.
const PATIENCE: Duration = Duration::from_secs(60);

/// Chosen by the caller, to match a decision with its motion.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MotionId(pub u64);

type Decisions = VecDeque<(MotionId, Result<(), Denial>)>;

struct PendingMotion {
    id: MotionId,
    token: u32,
    on_behalf_of: PeerId,
    motion: Motion,
    submitted: Time,
    /// How far this peer had read then.
    read: Index,
}

impl PendingMotion {
    fn sign(&self, turn: &Turn) -> SignedMotion {
        self.sign_as(turn.me, turn.secret, turn.ledger)
    }

    fn sign_as(&self, me: PeerId, secret: &Secret, ledger: &Ledger) -> SignedMotion {
        let &PendingMotion { token, on_behalf_of, .. } = self;
        let (from, read, motion) = (me, ledger.index(), self.motion.clone());
        let unsigned = SignedMotion { from, read, token, on_behalf_of, motion, signature: Default::default() };
        unsigned.signed(secret, ledger)
    }

    /// If it would remove every member in contact: those who stay, one of whom must be there to take over the council.
    fn awaited(&self, ledger: &Ledger, me: PeerId, contact: &PeerSet) -> Vec<PeerId> {
        let expelled = self.motion.expels();
        let staying = crate::ledger::possible_voters(ledger).filter(|peer| !expelled.contains(peer));
        let must_wait = expelled.contains(&me)
            && staying.clone().all(|peer| !contact.contains(peer))
            && ledger.check(me, self.on_behalf_of, &self.motion).is_ok();
        if must_wait { staying.collect() } else { Vec::new() }
    }
}

/// The last batch.
struct SentBatch {
    /// The leader, and its term.
    to: (Option<PeerId>, u64),
    read: Index,
    repeat_at: Time,
    /// By then a claim has crossed the thinnest link, with its backoff.
    crossed_at: Time,
    /// How many went before it with no decision.
    repeats: u32,
}

#[derive(Default)]
pub(super) struct Motions {
    pending: Vec<PendingMotion>,
    sent: Option<SentBatch>,
    /// When a batch last went to any leader.
    last_sent: Option<Time>,
    /// The ledger's index at the last turn.
    read: Index,
    pub quorum_probe: QuorumProbe,
}

impl Motions {
    pub fn len(&self) -> usize {
        self.pending.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Motion> {
        self.pending.iter().map(|pending| &pending.motion)
    }

    /// The possible successors of the first motion that waits for one.
    pub fn awaited(&self, ledger: &Ledger, me: PeerId, contact: &PeerSet) -> Option<Vec<PeerId>> {
        self.pending.iter().map(|pending| pending.awaited(ledger, me, contact)).find(|peers| !peers.is_empty())
    }

    pub fn submit(&mut self, now: Time, id: MotionId, token: u32, on_behalf_of: PeerId, motion: Motion) {
        self.pending.push(PendingMotion { id, token, on_behalf_of, motion, submitted: now, read: self.read });
    }

    pub fn is_restoring(&self) -> bool {
        self.pending.iter().any(|pending| matches!(pending.motion, Motion::Restore { .. }))
    }

    pub fn is_unsent(&self, id: MotionId) -> bool {
        self.pending.iter().any(|pending| pending.id == id && self.last_sent < Some(pending.submitted))
    }

    /// Whether it is a join whose ticket will be decided just before it.
    pub fn follows_its_ticket(&self, motion: &Motion) -> bool {
        let Motion::Join { profile, proof } = motion else { return false };
        self.pending
            .iter()
            .filter_map(|it| it.motion.invitation())
            .any(|(ticket, ..)| proof.shows(ticket, &profile.key))
    }

    pub fn retract(&mut self, id: MotionId) {
        self.pending.retain(|pending| pending.id != id);
    }

    /// For another peer to carry to the leader. An order to restore the council is for this peer alone to carry out.
    pub fn hand_over(&mut self, now: Time, me: PeerId, secret: &Secret, ledger: &Ledger) -> MotionBatch {
        let pending = self.pending.iter().filter(|it| !matches!(it.motion, Motion::Restore { .. }));
        let motions = Vec::from_iter(pending.take(MotionBatch::MOST_MOTIONS).map(|it| it.sign_as(me, secret, ledger)));
        self.last_sent = Some(now);
        MotionBatch { from: me, read: ledger.index(), motions }
    }

    pub fn check_invariants(&self) {
        let tokens = BTreeSet::from_iter(self.pending.iter().map(|pending| pending.token));
        assert_eq!(tokens.len(), self.pending.len(), "each motion has a token of its own");
    }

    pub fn advance(&mut self, turn: &mut Turn, decisions: &mut Decisions) {
        let (me, ledger) = (turn.me, &*turn.ledger);
        let is_member = ledger.roster().is_member(me);
        self.pending.retain(|pending| {
            let may_ask = is_member || matches!(pending.motion, Motion::Restore { .. });
            let decision = ledger.decision(me, pending.token);
            let decision = decision.filter(|decision| decision.is_err() || ledger.bears_out(&pending.motion));
            let decision = decision.or((!may_ask).then_some(Err(Denial::NotMember)));
            let has_written_off = || ledger.write_offs_after(pending.read).next().is_some();
            decisions.extend(decision.map(|decision| match decision {
                Err(Denial::CouncilAlive) if has_written_off() => (pending.id, Ok(())),
                decision => (pending.id, decision),
            }));
            decision.is_none()
        });
        // The council takes a batch in order, so one that would wait for days must not stand before the rest.
        // A removal also lets a claim go first. It must reach each new leader before that gives a seat back, and a claim
        // can take minutes to cross.
        let is_claiming = self.pending.iter().any(|pending| matches!(pending.motion, Motion::Claim(_)));
        // A voter's removal that is stuck lets guests go first too, since one of them may be the only peer that can take
        // the seat. If it did so at once, a stolen laptop could keep its seat by asking again and again.
        // The same goes for this peer's own profile: on a copied disk it acknowledges nothing until that is in the roster.
        // Nor could it decide, if it were left as the only voter, so a voter's copy sends that first at once.
        let makes_a_successor = |it: &Motion| {
            matches!(it, Motion::Return { .. } | Motion::Join { .. } | Motion::SetProfile(_) | Motion::TakeOver(_))
        };
        let request = self.pending.iter().find(|it| makes_a_successor(&it.motion));
        let is_holding_up = request.is_some_and(|request| turn.now >= request.submitted + PATIENCE);
        let is_unnamed = turn.is_copy
            && ledger.voters().contains(&me)
            && self.pending.iter().any(|it| matches!(it.motion, Motion::SetProfile(_) | Motion::TakeOver(_)));
        let is_holding_up = is_holding_up || is_unnamed;
        let is_ready = |pending: &&PendingMotion| {
            let expelled = pending.motion.expels();
            let gives_way =
                is_claiming || (is_holding_up && expelled.iter().any(|peer| ledger.voters().contains(peer)));
            expelled.is_empty() || (!gives_way && pending.awaited(ledger, me, turn.cx.contact).is_empty())
        };
        let ready: Vec<&PendingMotion> = self.pending.iter().filter(is_ready).take(MotionBatch::MOST_MOTIONS).collect();
        if ready.is_empty() || !is_member || !turn.has_quorum() {
            // The batch may have been lost, so it goes again as soon as it can. But a gap does not cut a claim's backoff short.
            let kept = self.sent.take().filter(|_| is_claiming && is_member);
            return self.sent = kept.map(|sent| SentBatch { repeat_at: sent.crossed_at, ..sent });
        }

        let (to, read) =
            ((ledger.leader().filter(|&leader| turn.reaches(leader)), ledger.position().term), ledger.index());
        let undecided = self.sent.as_ref().filter(|sent| ledger.would_hear(me, sent.read));
        let repeats = undecided.map_or(0, |sent| MAX_DOUBLINGS.min(sent.repeats + 1));
        if let Some(sent) = undecided.filter(|sent| sent.to == to) {
            if !turn.is_due(sent.repeat_at) {
                return;
            }
            // The leader may be there in name only, and idle voters would take minutes to notice.
            let followers = turn.ledger.voters().iter().copied().filter(|&voter| Some(voter) != to.0);
            for voter in followers.collect::<Vec<_>>() {
                turn.send(voter, Message::Nudge { holds_uncut: false });
            }
        }
        let (mut repeat_at, mut crossed_at) = (turn.now + REPEAT, turn.now);
        if let Some(leader) = to.0 {
            let motions = ready.iter().map(|pending| pending.sign(turn)).collect();
            let batch = MotionBatch { from: me, read, motions };
            let bytes = encode(&batch).len();
            let backoff = if is_claiming { turn.time_to_cross(bytes) * (1 << repeats) } else { Duration::ZERO };
            repeat_at = repeat_at + REPEAT_PER_BYTE * bytes as u32 + backoff;
            crossed_at = crossed_at + backoff;
            if is_claiming {
                turn.counts.bump("claim sent");
            }
            turn.send(leader, Message::MotionBatch(batch));
            self.last_sent = Some(turn.now);
        }
        self.sent = Some(SentBatch { to, read, repeat_at, crossed_at, repeats });
        turn.wake(repeat_at);
    }

    /// A motion to restore the council, once it has waited in vain for any sign of life.
    pub fn restoration(&mut self, turn: &mut Turn, decisions: &mut Decisions) -> Option<SignedMotion> {
        if std::mem::replace(&mut self.read, turn.ledger.index()) != self.read {
            self.quorum_probe.begin_again();
        }
        let at = self.pending.iter().position(|pending| matches!(pending.motion, Motion::Restore { .. }))?;
        if !self.quorum_probe.is_over(turn) {
            return None;
        }
        let pending = self.pending.remove(at);
        let decision = turn.ledger.check(turn.me, pending.on_behalf_of, &pending.motion);
        decisions.push_back((pending.id, decision));
        decision.is_ok().then(|| pending.sign(turn))
    }
}
