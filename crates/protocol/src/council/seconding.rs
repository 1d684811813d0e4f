//! Sparing the voters the rows of a large fleet.
//!
//! A checkpoint for 600 members rests on 42 kB of signed rows. The leader shows those to one voter, and the entry then needs
//! only the signatures of the two. If that voter is slow to answer, the rows go to all of them after all.

use super::message::Message;
use super::turn::Turn;
use crate::identity::PeerId;
use crate::ledger::{Evidence, Record, Signer, second};
use crate::store::encode;
use crate::time::Time;
use std::time::Duration;

/// Less than this is not worth a round trip. It is about 14 rows.
const LEAST_BYTES: usize = 1 << 10;
const TIME_TO_ANSWER: Duration = Duration::from_secs(5);

/// A checkpoint that the leader is about to propose.
pub(super) struct Seconding {
    record: Record,
    evidence: Evidence,
    seconder: Option<Signer>,
    until: Time,
}

impl Seconding {
    pub fn begin(turn: &mut Turn, record: Record, evidence: Evidence) -> Seconding {
        let bytes = encode(&evidence).len();
        let (roster, mut until) = (turn.ledger.roster(), turn.now);
        let others = turn.other_voters().into_iter().filter(|&voter| bytes >= LEAST_BYTES && turn.reaches(voter));
        let merit = |&voter: &PeerId| roster.get(voter).map(|it| (!it.profile.metered, it.profile.planned_kbit()[1]));
        if let Some(voter) = others.rev().max_by_key(merit) {
            until = until + turn.patience(TIME_TO_ANSWER) + turn.time_to_cross(2 * (bytes + encode(&record).len()));
            turn.send(voter, Message::AskToSecond(Box::new((record.clone(), evidence.clone()))));
        }
        Seconding { record, evidence, seconder: None, until }
    }

    pub fn hear(&mut self, turn: &Turn, seconder: Signer) {
        if self.seconded_by(turn, seconder).bears_out(turn.ledger, &self.record) {
            (self.seconder, self.until) = (Some(seconder), turn.now);
        }
    }

    pub fn is_over(&self, turn: &mut Turn) -> bool {
        turn.is_due(self.until)
    }

    pub fn finish(self, turn: &mut Turn) -> (Record, Evidence) {
        // One that has lost its seat meanwhile may be removed by an entry that is still undecided.
        let seconder = self.seconder.filter(|seconder| turn.ledger.voters().contains(&seconder.peer));
        let seconded = seconder.map(|seconder| self.seconded_by(turn, seconder));
        (self.record, seconded.inspect(|_| turn.counts.bump("checkpoint seconded")).unwrap_or(self.evidence))
    }

    fn seconded_by(&self, turn: &Turn, seconder: Signer) -> Evidence {
        Evidence::Seconded(Box::new([second(turn.me, turn.secret, &self.record), seconder]))
    }
}

/// A voter's side of that. Returns whether the request is answered or out of date, and not ahead of this voter's ledger.
pub(super) fn answer(turn: &mut Turn, leader: PeerId, (record, evidence): &(Record, Evidence)) -> bool {
    let (Record::Checkpoint(proposal), newest) = (record, turn.ledger.newest().index) else { return true };
    if proposal.after == newest && evidence.bears_out(turn.ledger, record) {
        turn.send(leader, Message::Seconded(second(turn.me, turn.secret, record)));
    }
    proposal.after <= newest
}
