//! What peers ask of the council, and who may ask for what.
//!
//! A motion is judged when it is applied, against the ledger as it then stands. So it does not matter what its sender
//! or the leader believed: an operator who has just been removed is refused.

use super::history::digest;
use super::{Claim, Event, Ledger, Member, Policy, Standing};
use crate::change::Index;
use crate::identity::{Invitation, PeerId, Profile};
use crate::library::is_valid_name;
use crate::time::Wall;
use serde::{Deserialize, Serialize};
use std::time::Duration;

const MAX_NAME_BYTES: usize = 255;
const MAX_REASON_BYTES: usize = 1024;
const MAX_PINNED_VOTERS: usize = 7;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Motion {
    /// Operators only. The ticket admits `uses` peers, until `expires` has passed by the leader's wall clock.
    Invite {
        invitation: Invitation,
        uses: u32,
        expires: Duration,
        operator: bool,
    },
    /// Any member may pass this on for a stranger.
    Join {
        profile: Profile,
        invitation: Invitation,
    },
    /// Any member may pass this on for a removed peer.
    Return,
    SetProfile(Profile),
    /// Operators only.
    Remove {
        peers: Vec<PeerId>,
        reason: String,
    },
    /// Operators only. A retired key never returns, but what others hold of its edits is still carried home.
    Retire {
        peers: Vec<PeerId>,
        reason: String,
    },
    /// Operators only. A revoked key never returns, and its edits that no cut holds are dead.
    Revoke {
        peers: Vec<PeerId>,
        reason: String,
    },
    /// Operators only. An empty list leaves the choice to the leader again.
    SetVoters(Vec<PeerId>),
    /// Operators only.
    SetPolicy(Policy),
    Claim(Claim),
    /// Operators only: empties a document that nobody can supply, on every peer.
    GiveUp {
        doc: String,
    },
    /// Operators only: gives up on a council whose majority is lost for good, and begins a new one on this peer. A
    /// council that still works refuses it, unless it is waiting for peers that may hold a lost cut. It then gives
    /// up on those instead.
    Restore {
        reason: String,
    },
}

impl Motion {
    pub(crate) fn expels(&self) -> &[PeerId] {
        match self {
            Motion::Remove { peers, .. } | Motion::Retire { peers, .. } | Motion::Revoke { peers, .. } => peers,
            _ => &[],
        }
    }
}

/// Why a motion changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Denial {
    #[error("this peer is not a member of the fleet")]
    NotMember,
    #[error("only an operator can do that")]
    NotOperator,
    #[error("the ticket is unknown, expired or used up; ask an operator for a new one")]
    BadTicket,
    #[error("another peer has that name")]
    NameTaken,
    #[error("there is no such member")]
    NoSuchPeer,
    #[error("that peer's key is retired or revoked")]
    Revoked,
    #[error("a name, a reason or a number in the request is out of bounds")]
    Invalid,
    #[error("that would leave the fleet without a member")]
    LastMember,
    #[error("that would leave the fleet without an operator")]
    LastOperator,
    #[error("the claim reaches into the newest cut")]
    InCut,
    #[error("the claim carries edits of a revoked peer")]
    RevokedAuthor,
    #[error("another peer has claimed those edits, and has {wait:?} left to issue them")]
    LockedOut { wait: Duration },
    #[error("the council still works, so there is nothing to restore")]
    CouncilAlive,
}

/// One peer's undecided motions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Petition {
    pub from: PeerId,
    /// How far its sender had read. One that had not read its last decision may be a repeat, and is ignored.
    pub read: Index,
    /// Each with a random token to know it by, and the peer on whose behalf it is made.
    pub motions: Vec<(u32, PeerId, Motion)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Decision {
    pub index: Index,
    results: Vec<(u32, Result<(), Denial>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Ticket {
    /// Every peer holds the ledger, so it must not hold the ticket itself.
    hash: [u8; 16],
    by: PeerId,
    uses: u32,
    expires: Wall,
    operator: bool,
}

/// The tickets that are still good, for telling a newcomer from a stranger.
#[derive(Default)]
pub struct Tickets(Vec<[u8; 16]>);

impl Tickets {
    pub fn honour(&self, invitation: &Invitation) -> bool {
        self.0.contains(&digest(&invitation.0))
    }
}

impl Ledger {
    pub fn tickets(&self) -> Tickets {
        let is_good = |ticket: &&Ticket| self.wall() <= ticket.expires && self.stands_behind(ticket);
        Tickets(self.settings.value.tickets.iter().filter(is_good).map(|ticket| ticket.hash).collect())
    }

    /// What became of one of `peer`'s motions, if its last decision says.
    pub(crate) fn decision(&self, peer: PeerId, token: u32) -> Option<Result<(), Denial>> {
        let results = &self.decisions.value.get(&peer)?.results;
        results.iter().find(|result| result.0 == token).map(|result| result.1)
    }

    /// Whether a petition counts whose sender had read this far.
    pub(crate) fn would_hear(&self, from: PeerId, read: Index) -> bool {
        let decided = self.decisions.value.get(&from).map_or(Index(0), |decision| decision.index);
        self.roster.get(from).is_some_and(|sender| sender.is_member() && read >= decided.max(sender.admitted))
    }

    /// Where this peer's last decision stands, and the token of a motion in it.
    pub(crate) fn last_decision(&self, from: PeerId) -> Option<(Index, u32)> {
        let decision = self.decisions.value.get(&from)?;
        Some((decision.index, decision.results.first()?.0))
    }

    /// The peers that a petition would remove, retire or revoke. Voters among them must give up their seats first: removed
    /// peers are cut off from the rest, so removing them outright could cost the council its majority.
    pub(crate) fn expels<'a>(&'a self, petition: &'a Petition) -> impl Iterator<Item = PeerId> + 'a {
        let passes = |(_, on_behalf_of, motion): &&(u32, PeerId, Motion)| {
            self.check(petition.from, *on_behalf_of, motion).is_ok()
        };
        let mut expelled = petition.motions.iter().filter(passes).map(|(.., motion)| motion.expels());
        // One motion at a time, since together they might leave nobody.
        expelled.find(|peers| !peers.is_empty()).unwrap_or_default().iter().copied()
    }

    /// Whether an operator asks in this petition to restore the council.
    pub(crate) fn asks_to_restore(&self, petition: &Petition) -> bool {
        petition.motions.iter().any(|(_, on_behalf_of, motion)| {
            matches!(motion, Motion::Restore { .. }) && self.check(petition.from, *on_behalf_of, motion).is_ok()
        })
    }

    /// Decides motions in order, and leaves the rest to be sent again when it meets one that must wait.
    pub(super) fn decide(&mut self, petition: Petition, follows: Index) {
        if !self.would_hear(petition.from, petition.read) {
            return;
        }
        let (index, mut results) = (self.index(), Vec::new());
        for (token, on_behalf_of, motion) in petition.motions {
            let checked = self.check(petition.from, on_behalf_of, &motion);
            let must_wait = motion.expels().iter().any(|peer| self.voters().contains(peer))
                || (matches!(motion, Motion::Claim(_) | Motion::Revoke { .. } | Motion::GiveUp { .. })
                    && self.newest_claim() == index);
            if checked.is_ok() && must_wait {
                break;
            }
            results.push((token, checked.and_then(|()| self.enact(petition.from, on_behalf_of, motion, follows))));
        }
        self.decisions.change(index).insert(petition.from, Decision { index, results });
    }

    /// Whether `from` may ask for this.
    pub(crate) fn check(&self, from: PeerId, on_behalf_of: PeerId, motion: &Motion) -> Result<(), Denial> {
        // Only a council admits anyone, so a removed operator must be able to begin one.
        let restores =
            |sender: &Member| sender.standing == Standing::Removed && matches!(motion, Motion::Restore { .. });
        let sender = self.roster.get(from).filter(|it| it.is_member() || restores(it)).ok_or(Denial::NotMember)?;
        let operator = require(sender.operator && on_behalf_of == from, Denial::NotOperator);
        match motion {
            Motion::Invite { uses, .. } => operator.and(require(*uses > 0, Denial::Invalid)),
            Motion::Join { profile, invitation } => match self.roster.by_key(&profile.key) {
                Some(known) => require(!known.standing.is_final(), Denial::Revoked),
                None => {
                    self.ticket(invitation).ok_or(Denial::BadTicket)?;
                    require(self.roster.len() < usize::from(u16::MAX), Denial::Invalid)?;
                    self.check_profile(profile)
                }
            },
            Motion::Return => {
                let peer = self.roster.get(on_behalf_of).ok_or(Denial::NoSuchPeer)?;
                require(!peer.standing.is_final(), Denial::Revoked)
            }
            Motion::SetProfile(profile) => {
                require(profile.key == sender.profile.key, Denial::Invalid).and(self.check_profile(profile))
            }
            Motion::Remove { peers, reason } => operator.and(self.check_removal(peers, reason)),
            Motion::Retire { peers, reason } | Motion::Revoke { peers, reason } => {
                operator.and(self.check_removal(peers, reason))?;
                let stays = |peer: &Member| !peer.standing.is_final() && !peers.contains(&peer.id);
                require(self.roster.iter().any(|peer| peer.operator && stays(peer)), Denial::LastOperator)
            }
            Motion::SetVoters(voters) => {
                operator.and(require(voters.len() <= MAX_PINNED_VOTERS, Denial::Invalid))?;
                require(voters.iter().all(|&voter| self.roster.is_member(voter)), Denial::NoSuchPeer)
            }
            Motion::SetPolicy(policy) => operator.and(require(policy.is_valid(), Denial::Invalid)),
            Motion::Claim(claim) => require(
                claim.by == from && claim.given_up.is_none() && claim.ids.includes(&claim.renamed),
                Denial::Invalid,
            ),
            Motion::GiveUp { doc } => operator.and(require(is_valid_name(doc), Denial::Invalid)),
            Motion::Restore { reason } => operator.and(require(reason.len() <= MAX_REASON_BYTES, Denial::Invalid)),
        }
    }

    fn check_profile(&self, profile: &Profile) -> Result<(), Denial> {
        let texts = [&profile.name, &profile.site].into_iter().chain(&profile.address);
        let mut texts = texts.map(|text| (text.len(), text.chars().any(char::is_control)));
        require(texts.all(|(len, control)| (1..=MAX_NAME_BYTES).contains(&len) && !control), Denial::Invalid)?;
        let bearer = self.roster.by_name(&profile.name).filter(|bearer| !bearer.standing.is_final());
        require(bearer.is_none_or(|bearer| bearer.profile.key == profile.key), Denial::NameTaken)
    }

    fn check_removal(&self, peers: &[PeerId], reason: &str) -> Result<(), Denial> {
        require(reason.len() <= MAX_REASON_BYTES && peers.len() <= self.roster.len(), Denial::Invalid)?;
        require(peers.iter().all(|&peer| self.roster.get(peer).is_some()), Denial::NoSuchPeer)?;
        require(self.roster.members().any(|member| !peers.contains(&member.id)), Denial::LastMember)
    }

    /// No ticket has been issued or used since.
    pub(crate) fn tickets_index(&self) -> Index {
        self.settings.changed
    }

    pub(crate) fn has_ticket(&self, invitation: &Invitation) -> bool {
        self.ticket(invitation).is_some()
    }

    fn ticket(&self, invitation: &Invitation) -> Option<usize> {
        let hash = digest(&invitation.0);
        self.settings.value.tickets.iter().position(|ticket| ticket.hash == hash && self.stands_behind(ticket))
    }

    /// A ticket is only as good as the operator who issued it.
    fn stands_behind(&self, ticket: &Ticket) -> bool {
        self.roster.get(ticket.by).is_some_and(|by| by.standing != Standing::Revoked)
    }

    /// Carries out a motion that has passed `check`. Asking for what is already so succeeds, and changes nothing.
    fn enact(&mut self, from: PeerId, on_behalf_of: PeerId, motion: Motion, follows: Index) -> Result<(), Denial> {
        let (index, wall) = (self.index(), self.wall());
        match motion {
            Motion::Invite { invitation, uses, expires, operator } => {
                let expires = Wall { unix_seconds: wall.unix_seconds.saturating_add(expires.as_secs()) };
                let (hash, tickets) = (digest(&invitation.0), &mut self.settings.change(index).tickets);
                tickets.retain(|ticket| ticket.expires >= wall && ticket.hash != hash);
                tickets.push(Ticket { hash, by: from, uses, expires, operator });
            }
            Motion::Join { profile, invitation } => match self.roster.by_key(&profile.key) {
                Some(known) => self.readmit(known.id, follows),
                None => {
                    let ticket = self.use_ticket(&invitation)?;
                    let peer = self.enrol(profile, ticket.operator);
                    self.inherit_seat(peer);
                    self.begin_epoch(Event::Joined, vec![peer], Some(ticket.by), String::new(), follows);
                }
            },
            Motion::Return => self.readmit(on_behalf_of, follows),
            Motion::SetProfile(profile) => self.roster.change(from, index).profile = profile,
            Motion::Remove { peers, reason } => self.expel(Event::Removed, &peers, Some(from), reason, follows),
            Motion::Retire { peers, reason } => self.expel(Event::Retired, &peers, Some(from), reason, follows),
            Motion::Revoke { peers, reason } => self.expel(Event::Revoked, &peers, Some(from), reason, follows),
            Motion::SetVoters(mut voters) => {
                voters.sort_unstable();
                voters.dedup();
                self.settings.change(index).pinned = voters;
            }
            Motion::SetPolicy(policy) => self.settings.change(index).policy = policy,
            Motion::Claim(claim) => self.claim(claim)?,
            Motion::GiveUp { doc } => {
                self.record_claim(Claim { given_up: Some(doc), ..Claim::of_nothing(from, index.0, follows) })
            }
            Motion::Restore { .. } => return Err(Denial::CouncilAlive),
        }
        Ok(())
    }

    fn use_ticket(&mut self, invitation: &Invitation) -> Result<Ticket, Denial> {
        let at = self.ticket(invitation).ok_or(Denial::BadTicket)?;
        let ticket = self.settings.value.tickets[at].clone();
        require(self.wall() <= ticket.expires, Denial::BadTicket)?;
        let tickets = &mut self.settings.change(self.head.position.index).tickets;
        tickets[at].uses = ticket.uses.saturating_sub(1);
        tickets.retain(|ticket| ticket.uses > 0);
        Ok(ticket)
    }

    pub(super) fn readmit(&mut self, peer: PeerId, follows: Index) {
        if !self.roster.is_member(peer) {
            self.begin_epoch(Event::Returned, vec![peer], None, String::new(), follows);
        }
    }

    pub(super) fn expel(&mut self, event: Event, peers: &[PeerId], by: Option<PeerId>, reason: String, follows: Index) {
        let changes = |peer: &&Member| match peer.standing {
            Standing::Member => true,
            Standing::Removed => event != Event::Removed,
            Standing::Retired => event == Event::Revoked,
            Standing::Revoked => false,
        };
        let named = self.roster.iter().filter(|peer| peers.contains(&peer.id));
        let peers: Vec<PeerId> = named.filter(changes).map(|peer| peer.id).collect();
        if !peers.is_empty() {
            self.begin_epoch(event, peers, by, reason, follows);
            if let (Event::Revoked, Some(by)) = (event, by) {
                // Changes die of this, so votes must be cast and feeds begun afresh, as after any claim.
                self.record_claim(Claim::of_nothing(by, 0, follows));
            }
        }
    }
}

fn require(condition: bool, otherwise: Denial) -> Result<(), Denial> {
    if condition { Ok(()) } else { Err(otherwise) }
}
