//! Tickets that this peer has issued with no council in reach.
//!
//! Two places that cannot reach each other cannot both keep count of a ticket's uses. So only one ever does. A ticket is its
//! inviter's own for as long as no council can have heard of it, and the inviter then [vouches](super::vouching) for those who
//! use it. Once there is a quorum, the ticket and those newcomers go to the council together, and it is the council's.

use crate::api::RequestId;
use crate::identity::Profile;
use crate::ledger::{Denial, Ledger, Motion, TicketId, TicketProof, check_newcomer};
use crate::store::{Kind, Slot, Store};
use crate::time::{Time, Wall};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const SLOT: Slot = Kind::Tickets.slot(0);
/// How long there must have been no quorum. A peer that has just started, or has lost its parent, usually finds one sooner.
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Stage {
    /// Until then a new key may use it.
    Open(Time),
    /// No new key may. That is so after any start, since the disk may be an old one that lacks a use.
    #[default]
    Closed,
    BeforeTheCouncil,
}

#[derive(Serialize, Deserialize)]
pub(super) struct OwnTicket {
    pub id: TicketId,
    pub uses: u32,
    /// As the operator asked for it.
    pub invite: Motion,
    pub expires: Wall,
    /// Those who were vouched for.
    pub newcomers: Vec<(Profile, TicketProof)>,
    #[serde(skip)]
    pub stage: Stage,
}

#[derive(Default)]
pub(super) struct OwnTickets {
    pub tickets: Vec<OwnTicket>,
    /// Invitations that wait for the council, and may yet be taken back from it.
    pub asked: Vec<(RequestId, Motion)>,
    pub lacks_quorum_since: Option<Time>,
}

impl OwnTickets {
    /// Tickets that cannot be read are lost. Their holders are refused, and can be invited again.
    pub fn open(store: &mut Store) -> OwnTickets {
        let tickets = store.try_load(SLOT).inspect_err(|_| store.delete(SLOT));
        OwnTickets { tickets: tickets.ok().flatten().unwrap_or_default(), ..OwnTickets::default() }
    }

    pub fn save(&self, store: &mut Store) {
        if self.tickets.is_empty() { store.delete(SLOT) } else { store.save(SLOT, &self.tickets) }
    }

    pub fn has(&self, id: TicketId) -> bool {
        self.tickets.iter().any(|ticket| ticket.id == id)
    }

    /// A client has put this motion to the council.
    pub fn note_asked(&mut self, request: RequestId, motion: &Motion) {
        self.asked.extend(motion.invitation().map(|_| (request, motion.clone())));
    }

    pub fn deadline(&self) -> Time {
        self.lacks_quorum_since.filter(|_| !self.asked.is_empty()).map_or(Time::NEVER, |since| since + PATIENCE)
    }

    /// Whether this key's ticket has a use left that only the council may grant, as after a start.
    pub fn awaits_council(&self, profile: &Profile, proof: &TicketProof) -> bool {
        let mut closed = self.tickets.iter().filter(|ticket| !matches!(ticket.stage, Stage::Open(_)));
        closed.any(|ticket| proof.shows(ticket.id, &profile.key) && ticket.newcomers.len() < ticket.uses as usize)
    }

    /// Spends one use of the ticket on this newcomer, unless it has one already.
    pub fn spend(
        &mut self,
        now: Time,
        store: &mut Store,
        ledger: &Ledger,
        (profile, proof): (Profile, TicketProof),
    ) -> Result<(), Denial> {
        let has_name = |(other, _): &(Profile, _)| other.name == profile.name && other.key != profile.key;
        let is_name_taken = self.tickets.iter().flat_map(|ticket| &ticket.newcomers).any(has_name);
        let ticket = self.tickets.iter_mut().find(|ticket| proof.shows(ticket.id, &profile.key));
        let ticket = ticket.ok_or(Denial::BadTicket)?;
        let known = ticket.newcomers.iter().position(|(known, _)| known.key == profile.key);
        let is_open = matches!(ticket.stage, Stage::Open(until) if now < until);
        if known.is_none() && !(is_open && ticket.newcomers.len() < ticket.uses as usize) {
            return Err(Denial::BadTicket);
        }
        check_newcomer(ledger.roster(), &profile).and(if is_name_taken { Err(Denial::NameTaken) } else { Ok(()) })?;
        let (id, key) = (ticket.id, profile.key);
        match known {
            Some(at) if ticket.newcomers[at].0 == profile => return Ok(()),
            Some(at) => ticket.newcomers[at].0 = profile,
            None => ticket.newcomers.push((profile, proof)),
        }
        // A key joins on the last ticket that it has shown. Its use of an earlier one is not given to another.
        for earlier in self.tickets.iter_mut().filter(|it| it.id != id && it.stage != Stage::BeforeTheCouncil) {
            earlier.uses -= earlier.newcomers.extract_if(.., |(it, _)| it.key == key).count() as u32;
            if let Motion::Invite { uses, .. } = &mut earlier.invite {
                *uses = earlier.uses;
            }
        }
        self.tickets.retain(|ticket| ticket.uses > 0);
        self.save(store);
        Ok(())
    }
}
