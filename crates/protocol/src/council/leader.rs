//! What the leader proposes, and in which order: changes of voters, batches, the policy's verdicts, and checkpoints.

use super::answers;
use super::checkpoints::Checkpoints;
use super::consensus::Consensus;
use super::election::LOOK;
use super::lost_cut::LostCut;
use super::presence::Presence;
use super::reconfiguration::Reconfiguration;
use super::seconding::Seconding;
use super::turn::Turn;
use super::waiting::Waiting;
use crate::change::Index;
use crate::identity::PeerId;
use crate::ledger::{Age, Evidence, Motion, MotionBatch, Record, claims_naming};
use crate::time::Time;
use driftline_text::Version;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long a voter may lag before it is asked how far it has got.
const RESEND: Duration = Duration::from_secs(4);

/// A batch that waits is forgotten unless its sender repeats it.
const HOLD: Duration = Duration::from_secs(30);

/// The last leader may have unseated a voter so that it could be removed. A new one waits this long before it changes
/// the voters by choice, so that the motion for that removal can reach it.
const SETTLE: Duration = Duration::from_secs(5);

/// How long members have to tell a new leader their uptimes.
const TIME_TO_INTRODUCE: Duration = Duration::from_secs(30);

/// After a time without a quorum, and under a new leader, which has none of their rows, members have this long to be
/// heard before the policy warns or removes them.
const BENEFIT_OF_DOUBT: Duration = Duration::from_secs(600);

/// While cleanup is held up, the fleet's age is recorded this often, so that a restart loses little of it.
const TICK: Duration = Duration::from_secs(3600);

/// What an undecided entry is for. There is at most one of each.
#[derive(Clone, Copy, PartialEq)]
enum Subject {
    /// Nothing is proposed behind this one: a term's first entries, a change of voters, and a write-off.
    Exclusive,
    MotionBatch(PeerId),
    Review,
    Answers,
    Checkpoint,
}

pub(super) struct Leader {
    pub checkpoints: Checkpoints,
    pub seconding: Option<Seconding>,
    /// The members that have said so, until that is proposed.
    pub catching_up: BTreeSet<PeerId>,
    /// Those of whom a proxy has said so.
    pub answered_for: BTreeSet<PeerId>,
    /// Where the ledger stood when an operator last listened for a sign of life.
    pub doubted_at: Option<Index>,
    answers_at: Time,
    /// The first entry of its term, and when the ledger had read that.
    first: Index,
    established: Option<Time>,
    /// How long after that it first had an order that expels a voter.
    order_took: Option<Duration>,
    /// Who led before, as far as this voter knows.
    predecessor: Option<PeerId>,
    undecided: Vec<(Index, Subject)>,
    batches: BTreeMap<PeerId, (MotionBatch, Time)>,
    /// While any voter in contact lags.
    resend_at: Option<Time>,
    look_at: Time,
    /// An entry whose only purpose is that the other voter answers.
    roll_call: Option<Index>,
}

impl Leader {
    pub fn new(turn: &mut Turn, consensus: &mut Consensus, predecessor: Option<PeerId>) -> Leader {
        let mut leader = Leader {
            checkpoints: Checkpoints::default(),
            seconding: None,
            catching_up: BTreeSet::new(),
            answered_for: BTreeSet::new(),
            doubted_at: None,
            answers_at: turn.now,
            first: consensus.log().last().index,
            established: None,
            order_took: None,
            predecessor,
            undecided: Vec::new(),
            batches: BTreeMap::new(),
            resend_at: None,
            look_at: turn.now,
            roll_call: None,
        };
        let is_first = turn.ledger.leader().is_none() && turn.ledger.age() == Age::default();
        let record = if is_first && turn.clock_scale > 1 { Record::ForTests } else { Record::Tick };
        // Tells every peer where to send its rows and batches.
        leader.propose(turn, consensus, Subject::Exclusive, record);
        leader
    }

    pub fn hold(&mut self, turn: &Turn, batch: MotionBatch) {
        if turn.ledger.would_hear(batch.from, batch.read) && batch.is_genuine(turn.ledger) {
            self.batches.insert(batch.from, (batch, turn.now + HOLD));
        }
    }

    pub fn advance(
        &mut self,
        turn: &mut Turn,
        consensus: &mut Consensus,
        presence: &Presence,
        waiting: &Waiting,
        lost_cut: &LostCut,
    ) {
        self.undecided.retain(|&(index, _)| index > turn.ledger.index());
        self.batches.retain(|&from, (held, until)| turn.now < *until && turn.ledger.would_hear(from, held.read));
        let Some(quorum_since) = presence.quorum_since() else { return };
        if turn.now >= self.look_at {
            self.look_at = turn.now + LOOK;
        }
        turn.wake(self.look_at);
        self.resend(turn, consensus);
        if self.awaits(Subject::Exclusive) {
            return;
        }

        let operator_insists = || self.batches.values().any(|(batch, _)| turn.ledger.asks_to_restore(batch));
        if lost_cut.is_lost_everywhere(turn) || (lost_cut.is_lost_here(turn) && operator_insists()) {
            return self.write_off(turn, consensus);
        }

        self.propose_answers(turn, consensus);
        let listening_since = quorum_since.max(self.established.unwrap_or(turn.now));
        let judges = turn.now - listening_since >= BENEFIT_OF_DOUBT.min(turn.ledger.policy().warn_after / 4);
        // Members are not to blame for silence while the cut is lost, which nobody can acknowledge, or before this
        // leader's first poll, until which no row counts.
        let judges = judges
            && !self.awaits(Subject::Answers)
            && !self.checkpoints.awaits_first_poll(listening_since)
            && !is_to_blame(turn);
        let mut overdue = if judges { turn.ledger.silence().to_remove(turn.age) } else { Vec::new() };
        // The leader never removes itself: its row is only waiting for the next checkpoint. And if it gave up its seat
        // to be removed, its successor might hand that back.
        overdue.retain(|&peer| peer != turn.me);
        let has_just_answered = self.roll_call.take() == Some(turn.ledger.index());
        if let Some((voters, evidence)) = self.next_voters(turn, consensus, presence, &overdue) {
            // A voter that is to be left alone may have been put back since it last said which folder it runs on.
            let may_have_moved = voters.len() == 1 && voters != [turn.me] && !has_just_answered;
            if self.undecided.is_empty() && may_have_moved {
                self.propose(turn, consensus, Subject::Exclusive, Record::Tick);
                self.roll_call = Some(consensus.log().last().index);
            } else if self.undecided.is_empty() {
                turn.counts.bump("voters-changed");
                self.propose_with(turn, consensus, Subject::Exclusive, (Record::Voters(voters), evidence));
            }
            return;
        }
        self.propose_batches(turn, consensus);

        let removes = overdue.iter().any(|peer| !turn.ledger.voters().contains(peer));
        let warns = judges && !turn.ledger.silence().to_warn(turn.age).is_empty();
        // The table lacks the rows that wait for a poll, and a poll can be stuck for long if voters only seem present.
        if (removes || warns)
            && !self.awaits(Subject::Review)
            && !self.checkpoints.is_polling()
            && self.seconding.is_none()
        {
            turn.counts.bump(if removes { "policy-removal" } else { "policy-warning" });
            self.propose(turn, consensus, Subject::Review, Record::Review);
        }
        if !self.awaits(Subject::Checkpoint)
            && self.seconding.is_none()
            && let Some((checkpoint, evidence)) = self.checkpoints.advance(turn, waiting)
        {
            self.seconding = Some(Seconding::begin(turn, checkpoint, evidence));
        }
        if let Some(seconding) = self.seconding.take_if(|seconding| seconding.is_over(turn)) {
            // An undecided entry may revoke a key on which the evidence rests. No follower would then get past this one.
            let (checkpoint, evidence) = seconding.finish(turn);
            let foreseen = consensus.log().foresee(turn.ledger, consensus.log().last().index.0);
            if turn.other_voters().is_empty()
                || evidence.bears_out(foreseen.as_ref().unwrap_or(turn.ledger), &checkpoint)
            {
                self.propose_with(turn, consensus, Subject::Checkpoint, (checkpoint, evidence));
            } else {
                turn.counts.bump("evidence overtaken");
            }
        }
        let is_held_up = turn.ledger.stable().index < turn.ledger.news();
        let is_age_stale = is_held_up && turn.age.since(turn.ledger.age()) >= TICK;
        let is_doubted = self.doubted_at == Some(turn.ledger.index());
        let wants_tick = is_age_stale || is_doubted || turn.ledger.has_expired_ticket(turn.cx.wall, turn.age);
        if self.undecided.is_empty() && wants_tick {
            self.propose(turn, consensus, Subject::Review, Record::Tick);
        }
    }

    fn propose_answers(&mut self, turn: &mut Turn, consensus: &mut Consensus) {
        self.catching_up.retain(|&peer| turn.ledger.silence().awaits_answer(peer));
        // A proxy repeats itself until it reads the record. A repeat that crossed that would excuse a whole pause more.
        self.answered_for.retain(|&peer| turn.ledger.silence().awaits_answer(peer) && answers::needs_proxy(turn, peer));
        let peers = &self.catching_up | &self.answered_for;
        if peers.is_empty() || self.awaits(Subject::Answers) {
            return;
        }
        let is_at_stake = turn.ledger.silence().to_remove(turn.age).iter().any(|peer| peers.contains(peer));
        if is_at_stake || turn.is_due(self.answers_at) {
            self.answers_at = turn.now + answers::pause(turn.ledger.policy());
            turn.counts.bump("policy-answer");
            self.catching_up.clear();
            self.answered_for.clear();
            self.propose(turn, consensus, Subject::Answers, Record::CatchingUp(peers.into_iter().collect()));
        }
    }

    fn write_off(&mut self, turn: &mut Turn, consensus: &mut Consensus) {
        // What this peer holds says nothing until it has withdrawn what is dead.
        if self.undecided.is_empty() && turn.write_off.is_none() && turn.cx.read == turn.ledger.index() {
            let kept = turn.cx.have.intersection(turn.cx.remnants_cut.unwrap_or(turn.cx.have));
            let (after, ids) = (turn.ledger.newest().index, turn.ledger.newest().cut.without(&kept));
            *turn.write_off = Some(Index(consensus.log().last().index.0 + 1));
            let record = Record::MeasuredWriteOff { after, ids, extent: turn.cx.extent };
            self.propose(turn, consensus, Subject::Exclusive, record);
        }
    }

    fn awaits(&self, subject: Subject) -> bool {
        self.undecided.iter().any(|undecided| undecided.1 == subject)
    }

    fn propose(&mut self, turn: &mut Turn, consensus: &mut Consensus, subject: Subject, record: Record) {
        self.propose_with(turn, consensus, subject, (record, Evidence::None));
    }

    fn propose_with(
        &mut self,
        turn: &mut Turn,
        consensus: &mut Consensus,
        subject: Subject,
        entry: (Record, Evidence),
    ) {
        self.undecided.push((consensus.propose(turn, entry), subject));
        self.resend(turn, consensus);
    }

    fn resend(&mut self, turn: &mut Turn, consensus: &mut Consensus) {
        let lags = |&voter: &PeerId| turn.reaches(voter) && consensus.matched(voter) < consensus.log().last().index;
        // New entries do not put this off: Raft sends none to a voter that has lost its place until it has been asked.
        self.resend_at = turn.ledger.voters().iter().any(lags).then(|| self.resend_at.unwrap_or(turn.now + RESEND));
        if self.resend_at.is_some_and(|at| turn.is_due(at)) {
            self.resend_at = Some(turn.now + RESEND);
            turn.wake(turn.now + RESEND);
            consensus.ping(turn);
        }
    }

    fn next_voters(
        &mut self,
        turn: &mut Turn,
        consensus: &Consensus,
        presence: &Presence,
        overdue: &[PeerId],
    ) -> Option<(Vec<PeerId>, Evidence)> {
        let established = *self.established.get_or_insert(turn.now);
        let is_voter = |peer| turn.ledger.voters().contains(&peer);
        if self.batches.values().any(|(batch, _)| turn.ledger.expels(batch).any(is_voter)) {
            self.order_took.get_or_insert(turn.now - established);
        }
        // Lag is remembered for hours, and each seat that changes hands brings a new leader. An order that has just come
        // shows better how long its rivals may take.
        let measured = self.order_took.map_or(Duration::MAX, |took| SETTLE + 3 * took + turn.detour());
        let is_settled = turn.is_due(established + turn.patience(SETTLE).min(measured));
        let mut leaving = overdue.to_vec();
        for (batch, _) in self.batches.values() {
            let with_these = Vec::from_iter(leaving.iter().copied().chain(turn.ledger.expels(batch)));
            // Two batches that each remove the other's sender would leave nobody to take a seat, so one goes first.
            if crate::ledger::possible_voters(turn.ledger).any(|peer| turn.reaches(peer) && !with_these.contains(&peer))
            {
                leaving = with_these;
            }
        }
        // A leader that gave up its seat to be removed took the motion with it, and its sender may be far away.
        let may_lack_a_motion = self.predecessor.is_some() && turn.now - established < turn.patience(HOLD);
        leaving.extend(self.predecessor.filter(|peer| may_lack_a_motion && !turn.ledger.voters().contains(peer)));
        let voters = turn.ledger.voters().iter().copied();
        let able = voters.filter(|&voter| turn.reaches(voter) && consensus.matched(voter) >= self.first).collect();
        let knows_attendance = turn.now - established >= turn.patience(TIME_TO_INTRODUCE);
        let evidence_for = |voters: &[PeerId]| {
            let orders = self.batches.values().map(|(batch, _)| Evidence::Order(batch.clone()));
            [Evidence::None]
                .into_iter()
                .chain(orders)
                .find(|it| it.bears_out(turn.ledger, &Record::Voters(voters.into())))
        };
        let reconfiguration =
            Reconfiguration { turn, presence, leaving, able, is_settled, knows_attendance, may_lack_a_motion };
        let voters = reconfiguration.next(|voters| evidence_for(voters).is_some())?;
        evidence_for(&voters).map(|evidence| (voters, evidence))
    }

    fn propose_batches(&mut self, turn: &mut Turn, consensus: &mut Consensus) {
        for from in self.batches.keys().copied().collect::<Vec<_>>() {
            let unseats = turn.ledger.expels(&self.batches[&from].0).any(|peer| turn.ledger.voters().contains(&peer));
            if !unseats
                && !would_kill_what_is_home(turn, &self.batches[&from].0)
                && !self.awaits(Subject::MotionBatch(from))
                && let Some((batch, _)) = self.batches.remove(&from)
            {
                self.propose(turn, consensus, Subject::MotionBatch(from), Record::MotionBatch(batch));
            }
        }
    }
}

/// Whether the batch claims changes that the leader holds alive under an earlier claim. Those are on their way to the claimant, and into
/// a cut, after which the claim is denied. To grant it would kill them on every peer, and all that has been typed on them.
fn would_kill_what_is_home(turn: &Turn, batch: &MotionBatch) -> bool {
    let is_home = |ids: &Version| {
        !ids.overlaps(&turn.ledger.newest().cut)
            && claims_naming(turn.ledger, &ids.intersection(turn.cx.have)).next().is_some()
    };
    batch.motions.iter().any(|it| matches!(&it.motion, Motion::Claim(claim) if is_home(&claim.ids)))
}

/// Whether the leader has long been unable to hold the newest checkpoint.
/// Nor can those in contact acknowledge what only a damaged leader had.
fn is_to_blame(turn: &Turn) -> bool {
    let is_long = |since| turn.age.since(since) >= turn.ledger.policy().warn_after / 2;
    let is_held_up = |peer| match peer == turn.me {
        true => turn.cx.held < turn.ledger.news(),
        false => turn.cx.is_damaged && turn.cx.contact.contains(peer),
    };
    (turn.cx.held < turn.ledger.news() || turn.cx.is_damaged)
        && turn.ledger.silence().behind().any(|(peer, since)| is_held_up(peer) && is_long(since))
}
