//! Who may ask the council for what.
//!
//! A motion is judged when it is applied, against the ledger as it then stands. So it does not matter what its sender
//! or the leader believed: an operator who has just been removed is refused.

use super::motion::{Denial, Motion};
use super::roster::{Member, Roster, Standing};
use super::state::Ledger;
use super::warrant::{MotionBatch, SignedMotion};
use crate::change::is_valid_name;
use crate::identity::{PeerId, Profile, looks_like_a_key, misspelt_site};
use crate::naming::{is_hidden, is_valid_identity};

const MAX_NAME_BYTES: usize = 255;
pub(super) const MAX_REASON_BYTES: usize = 1024;
const MAX_PINNED_VOTERS: usize = 7;

impl Motion {
    /// Why a council with that ledger would not let `from` ask for this.
    pub fn obstacle(&self, ledger: &Ledger, from: PeerId) -> Option<Denial> {
        ledger.check(from, from, self).err()
    }
}

impl Ledger {
    /// Whether `from` may ask for this.
    pub(crate) fn check(&self, from: PeerId, on_behalf_of: PeerId, motion: &Motion) -> Result<(), Denial> {
        // Only a council admits anyone, so a removed operator must be able to begin one.
        let restores =
            |sender: &Member| sender.standing == Standing::Removed && matches!(motion, Motion::Restore { .. });
        let sender = self.roster.get(from).filter(|it| it.is_member() || restores(it)).ok_or(Denial::NotMember)?;
        let operator = require(sender.is_operator() && on_behalf_of == from, Denial::NotOperator);
        match motion {
            Motion::Invite { uses, .. } => operator.and(require(*uses > 0, Denial::Invalid)),
            Motion::Join { profile, proof } => match self.roster.by_key(&profile.key) {
                Some(known) => require(!known.standing.is_final(), Denial::Revoked),
                None => require(self.has_ticket(&profile.key, *proof), Denial::BadTicket)
                    .and_then(|()| check_newcomer(&self.roster, profile)),
            },
            Motion::Return { .. } => {
                let peer = self.roster.get(on_behalf_of).ok_or(Denial::NoSuchPeer)?;
                require(!peer.standing.is_final(), Denial::Revoked)
            }
            Motion::SetProfile(profile) | Motion::TakeOver(profile) => {
                require(profile.key == sender.profile.key, Denial::Invalid).and(check_profile(&self.roster, profile))
            }
            Motion::Remove { peers, reason } => operator.and(check_removal(self, peers, reason)),
            Motion::Retire { peers, reason } | Motion::Revoke { peers, reason } => {
                operator.and(check_removal(self, peers, reason))?;
                let stays = |peer: &Member| !peer.standing.is_final() && !peers.contains(&peer.id);
                require(self.roster.iter().any(|peer| peer.is_operator() && stays(peer)), Denial::LastOperator)
            }
            Motion::SetVoters(voters) => {
                operator.and(require(voters.len() <= MAX_PINNED_VOTERS, Denial::Invalid))?;
                require(voters.iter().all(|&voter| self.roster.is_member(voter)), Denial::NoSuchPeer)?;
                require(voters.iter().all(|&voter| self.roster.may_sit(voter)), Denial::ReaderCannotVote)
            }
            Motion::SetPolicy(policy) => operator.and(require(policy.is_valid(), Denial::Invalid)),
            Motion::Claim(claim) => require(
                claim.by == from
                    && !claim.ids.spans().any(|ids| self.roster.is_reader(PeerId::author_of(ids.start.stream)))
                    && claim.given_up.is_none()
                    && claim.ids.includes(&claim.renumbered),
                Denial::Invalid,
            ),
            Motion::GiveUp { doc, .. } => operator.and(require(is_valid_name(doc), Denial::Invalid)),
            Motion::Close { doc, successor } => {
                let are_valid = is_valid_identity(doc) && is_valid_identity(successor);
                operator.and(require(are_valid && is_hidden(doc) == is_hidden(successor), Denial::Invalid))
            }
            Motion::Restore { reason } => operator.and(require(reason.len() <= MAX_REASON_BYTES, Denial::Invalid)),
        }
    }

    /// The peers that a batch would remove, retire or revoke. Voters among them must give up their seats first: removed
    /// peers are cut off from the rest, so removing them outright could cost the council its majority.
    pub(crate) fn expels<'a>(&'a self, batch: &'a MotionBatch) -> impl Iterator<Item = PeerId> + 'a {
        let passes = |it: &&SignedMotion| self.check(batch.from, it.on_behalf_of, &it.motion).is_ok();
        let expelling = batch.motions.iter().filter(|it| !it.motion.expels().is_empty());
        // One motion at a time, since together they might leave nobody.
        expelling.filter(passes).take(1).flat_map(|it| it.motion.expels()).copied()
    }

    /// Whether an operator asks in this batch to restore the council.
    pub(crate) fn asks_to_restore(&self, batch: &MotionBatch) -> bool {
        batch.motions.iter().any(|SignedMotion { on_behalf_of, motion, .. }| {
            matches!(motion, Motion::Restore { .. }) && self.check(batch.from, *on_behalf_of, motion).is_ok()
        })
    }
}

/// Whether the roster has a place for it, given a good ticket.
pub(crate) fn check_newcomer(roster: &Roster, profile: &Profile) -> Result<(), Denial> {
    require(roster.len() < PeerId::LIMIT && !profile.key.is_weak(), Denial::Invalid)?;
    let peers = roster.iter().filter(|peer| !peer.standing.is_final());
    let sites = peers.map(|peer| peer.profile.site.as_str());
    require(misspelt_site(&profile.site, sites).is_none(), Denial::SiteMisspelt)?;
    check_profile(roster, profile)
}

fn check_profile(roster: &Roster, profile: &Profile) -> Result<(), Denial> {
    let texts = [&profile.name, &profile.site].into_iter().chain(&profile.address).chain(&profile.local_address);
    let mut texts = texts.map(|text| (text.len(), text.chars().any(char::is_control)));
    require(texts.all(|(len, control)| (1..=MAX_NAME_BYTES).contains(&len) && !control), Denial::Invalid)?;
    require(!looks_like_a_key(&profile.name), Denial::Invalid)?;
    let bearer = roster.by_name(&profile.name).filter(|bearer| !bearer.standing.is_final());
    require(bearer.is_none_or(|bearer| bearer.profile.key == profile.key), Denial::NameTaken)
}

fn check_removal(ledger: &Ledger, peers: &[PeerId], reason: &str) -> Result<(), Denial> {
    let roster = &ledger.roster;
    require(reason.len() <= MAX_REASON_BYTES && peers.len() <= roster.len(), Denial::Invalid)?;
    require(peers.iter().all(|&peer| roster.get(peer).is_some()), Denial::NoSuchPeer)?;
    let staying = || roster.members().filter(|member| !peers.contains(&member.id));
    require(staying().next().is_some(), Denial::LastMember)?;
    let writers = || staying().filter(|it| it.may_sit());
    require(writers().next().is_some(), Denial::ReaderCannotVote)?;
    // A voter keeps every folder whatever it has chosen, but another hands its seat over only to one that has chosen them all.
    let unseats = ledger.voters().iter().any(|voter| peers.contains(voter));
    require(
        writers().any(|it| it.holds_all() || !unseats && ledger.voters().contains(&it.id)),
        Denial::LastWithAllFolders,
    )
}

fn require(condition: bool, otherwise: Denial) -> Result<(), Denial> {
    if condition { Ok(()) } else { Err(otherwise) }
}
