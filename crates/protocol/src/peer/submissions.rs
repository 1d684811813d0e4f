//! What this peer has put before the council, and for whom.

use crate::api::RequestId;
use crate::change::Index;
use crate::council::{Council, MotionId};
use crate::identity::{Key, PeerId};
use crate::ledger::{Ledger, Motion, TicketId, TicketProof, is_used_up};
use crate::network::LinkId;
use crate::time::Time;
use crate::wait::Work;
use std::collections::BTreeMap;

/// Who is waiting for a decision.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Client(RequestId),
    /// A neighbour that is not a member cannot reach the council itself.
    Guest(LinkId),
    /// Nor can this removed shipmate of that guest's.
    Crewmate(LinkId, PeerId),
    /// Nor can a removed peer that has asked to return by parcel.
    Parcel(PeerId),
    Claim,
    /// A claim to put written-off text back.
    Homecoming,
    /// It changes nothing. Its decision shows that this peer has read all that the council had decided.
    NewestLedger,
    Profile,
    /// One that was issued without the council, or a newcomer that has used it.
    Ticket(TicketId),
}

/// A guest that has asked to be let in.
pub struct Applicant {
    pub key: Key,
    pub motion: Motion,
    /// Where the tickets or the roster had last changed when the council was asked.
    pub tried: Option<Index>,
    /// For its inviter, if it has named one.
    pub(super) question: Option<Question>,
}

/// What a host has yet to [ask](super::vouching) about one guest.
pub(super) struct Question {
    pub inviter: PeerId,
    /// None while there is nothing to ask.
    pub due: Option<Time>,
    /// The guest has been told that its inviter is out of contact.
    pub is_told: bool,
    /// The inviter has the ticket, and hands it to the council once that is in reach.
    pub awaits_council: bool,
}

impl Question {
    pub fn for_inviter(inviter: PeerId) -> Question {
        Question { inviter, due: None, is_told: false, awaits_council: false }
    }

    /// Has it asked soon, for a ticket that the ledger lacks. Says whether the answer could be yes.
    pub fn raise(&mut self, now: Time, ledger: &Ledger, proof: TicketProof) -> bool {
        let may_invite =
            ledger.roster().get(self.inviter).is_some_and(|it| it.is_operator() && !it.standing.is_final());
        self.due = (may_invite && !is_used_up(ledger, proof)).then_some(now);
        self.due.is_some()
    }
}

/// When a host may ask its next question, and when it has one to ask.
#[derive(Default)]
pub(super) struct Asking {
    pub asks_from: Time,
    pub deadline: Option<Time>,
}

#[derive(Default)]
pub struct Submissions {
    pending: BTreeMap<u64, Purpose>,
    made: u64,
    pub applicants: BTreeMap<LinkId, Applicant>,
    pub(super) asking: Asking,
}

impl Submissions {
    pub fn submit(&mut self, now: Time, council: &mut Council, purpose: Purpose, on_behalf_of: PeerId, motion: Motion) {
        self.made += 1;
        self.pending.insert(self.made, purpose);
        council.submit(now, MotionId(self.made), on_behalf_of, motion);
    }

    pub fn retract(&mut self, council: &mut Council, purpose: Purpose) {
        self.retract_if(council, |pending| pending == purpose);
    }

    fn retract_if(&mut self, council: &mut Council, is_moot: impl Fn(Purpose) -> bool) {
        for (number, _) in self.pending.extract_if(.., |_, pending| is_moot(*pending)) {
            council.retract(MotionId(number));
        }
    }

    /// Retracts the motion if it has never left this peer, and says whether it has done so.
    pub fn take_back(&mut self, council: &mut Council, purpose: Purpose) -> bool {
        let mut pending = self.pending.iter();
        let is_unsent = pending.any(|(&number, &pending)| pending == purpose && council.is_unsent(MotionId(number)));
        if is_unsent {
            self.retract(council, purpose);
        }
        is_unsent
    }

    /// Its link has ended.
    pub fn forget_guest(&mut self, council: &mut Council, link: LinkId) {
        self.applicants.remove(&link);
        self.retract_if(council, |it| matches!(it, Purpose::Guest(by) | Purpose::Crewmate(by, _) if by == link));
    }

    pub fn is_pending(&self, purpose: Purpose) -> bool {
        self.pending.values().any(|&pending| pending == purpose)
    }

    /// Whom a decision is for, unless its motion was retracted.
    pub fn take(&mut self, MotionId(number): MotionId) -> Option<Purpose> {
        self.pending.remove(&number)
    }

    /// What waits for the council's decisions, each with the number of its oldest motion. A claim is left out: it is its
    /// stranded edits that wait.
    pub(super) fn pending_work(&self) -> BTreeMap<Work, u64> {
        let work = |purpose: &Purpose| match purpose {
            Purpose::Client(_) | Purpose::Ticket(_) => Some(Work::Motion),
            Purpose::Profile => Some(Work::Profile),
            // Whoever asks to join is kept as an applicant until it is in the roster.
            Purpose::Guest(link)
                if self.applicants.get(link).is_some_and(|it| matches!(it.motion, Motion::Join { .. })) =>
            {
                Some(Work::Join)
            }
            Purpose::Guest(_) | Purpose::Crewmate(..) | Purpose::Parcel(_) => Some(Work::Return),
            Purpose::Claim | Purpose::Homecoming | Purpose::NewestLedger => None,
        };
        self.pending.iter().rev().filter_map(|(&number, purpose)| Some((work(purpose)?, number))).collect()
    }
}
