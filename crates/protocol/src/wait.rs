//! Whatever waits says for what or whom, and what to do.
//!
//! Three things keep a wait from being silent.
//!
//! - A check that holds work up fails with a [`Reason`], and every [`Cause`] has a [`Remedy`].
//! - Whether work is waiting is judged by its outcome, not by those checks: an edit that is not stable, a motion with no
//!   decision. If no check owns up, the cause is [`Cause::UnderWay`].
//! - That cause is only good while the work advances. A [`Watch`] shows it once it has not, and the fuzzer fails on it.

use crate::identity::{Key, PeerId};
use crate::ledger::{Denial, Roster};
use crate::time::Time;
use serde::{Deserialize, Serialize};
use std::mem::discriminant;
use std::time::Duration;

/// Some work that is held up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wait {
    /// What is waiting.
    pub work: Work,
    /// For what, and for whom.
    pub reason: Reason,
}

/// What is waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Work {
    /// Of edits, to this peer or from it.
    Delivery,
    /// The discarding of markers.
    Cleanup,
    /// This peer's, or that of a neighbour which asked it.
    Join,
    /// The same, after a removal. It lasts until the stranded edits are issued again.
    Return,
    /// One that a client of this peer has put to the council.
    Motion,
    /// Telling the fleet this peer's name, site and address.
    Profile,
    /// Whatever the council might be asked next.
    Council,
}

/// Why some work is held up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reason {
    /// What stands in the way.
    pub cause: Cause,
    /// The peers that the cause and its remedy speak of.
    pub whom: Vec<Key>,
}

/// "They" are the peers in [`Reason::whom`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// They cannot be reached.
    OutOfContact,
    /// No member can be reached. They are the ones to look for.
    NoMemberInReach,
    /// The same of the members that hold every folder. Others may be in reach, and would pass nothing on to this site.
    NoFullPeerInReach,
    /// Its site is silent, and it has no roster that lists it. So only a shipmate that knows it from before can answer.
    SilentAndUnlisted,
    /// This peer has neither data nor contacts.
    NobodyToAsk,
    /// They can be heard, but have not read that this peer joined, and so do not believe it.
    UnknownToNeighbour,
    /// They say that they have read further, but this peer's roster lacks them.
    UnknownNeighbour,
    /// They say that they have been retired or revoked, and this peer has not read of that. Their ledger is not believed.
    Expelled,
    /// Their ledger has another history.
    Fork,
    /// They have sent a ledger that no council can have made, and no honest peer would have passed on.
    Forgery,
    /// They have this many documents still to send.
    CatchingUp {
        /// How many.
        documents: u32,
    },
    /// Their links are new, and they have yet to say whether they have anything to send.
    NewLink,
    /// They are themselves waiting for a backlog, and will pass it on.
    BacklogElsewhere,
    /// They show stranded edits, which no feed can bring yet. Until then those documents are not confirmed here.
    StrandedElsewhere,
    /// Documents are damaged here, and no neighbour has sent a good copy.
    Damaged,
    /// What they send of a document cannot be applied, even when it comes whole.
    Unfit,
    /// They have claimed the same stranded changes, and the council gives them time to issue those.
    LockedOut,
    /// Nothing can be saved. Only the driver knows this, since it drops a peer whose disk fails.
    DiskFailed,

    /// They have been asked to put this peer's request to the council.
    Sponsored,
    /// They have not read of this peer's ticket.
    TicketUnheard,
    /// They made a guest's ticket with no council in reach. Only they can hand it in, and they are out of contact.
    InviterAway,
    /// The fleet will not let this peer in.
    Refused(Denial),
    /// They have the name that this peer's configuration gives it.
    NameTaken,
    /// Another process with this peer's key has changed its profile, or taken its link.
    Cloned,

    /// They are voters, out of contact, and those in contact are no majority.
    NoQuorum,
    /// A removal would take every member that is in contact, so one of them must be there to take over the council.
    NoSuccessor,
    /// This voter may have forgotten what it decided, and does not vote until they have answered.
    Unconfirmed,
    /// This voter's contacts include them, and its roster does not. So it does not vote until it reads a newer one.
    OldRoster,
    /// This is the only voter, it has lost its disk, and it does not hold the newest cut yet.
    LacksCut,
    /// This is the only voter, and nobody can tell it what its disk may lack.
    CopiedDisk,
    /// Most voters' disks are copies or empty, so the council waits for every member. They have not answered.
    CopiedDisks,
    /// The same, and they all have. But a removed peer, or one that the copies never met, may know more.
    CopiedCouncil,
    /// An operator has asked this peer to restore the council, and it listens for signs of life first.
    Listening {
        /// Each takes ten seconds, or longer among slow peers.
        rounds_left: u32,
    },

    /// Nobody in contact seems to hold all of the newest cut. They may, and it is written off if none does.
    CutLost,
    /// They are out of contact, and have not acknowledged the newest edits.
    Silent,
    /// They are in contact, and have not acknowledged the newest edits.
    Behind,
    /// They have been warned, but the policy has removed as many members as it may.
    PolicyLimit,

    /// Nothing is known to stand in the way, and the next step is theirs. `progress` changes as the work advances.
    UnderWay {
        /// Any number that stands still only while the work does.
        progress: u64,
    },
}

/// What ends a wait. "Them" are the peers in [`Reason::whom`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Remedy {
    /// It ends by itself.
    Patience,
    /// Start them, or mend the link to them.
    Connect,
    /// The same, or else remove them.
    ConnectOrRemove,
    /// The same, or else restore the council.
    ConnectOrRestore,
    /// The same, or else restore the council, by which an operator vouches that no disk has gone back.
    ConnectOrVouch,
    /// Bring this peer and them into contact with the rest of the fleet.
    ConnectToFleet,
    /// The same, or else give the documents up.
    ConnectOrGiveUp,
    /// Their own status says more.
    AskThem,
    /// Have an operator restore the council on this peer.
    RestoreCouncil,
    /// Give this peer its data back from a backup.
    RestoreBackup,
    /// Make room on the disk, or mend it.
    MendDisk,
    /// With another ticket or name.
    JoinAgain,
    /// Give this peer another name, or retire them.
    Rename,
    /// Stop one copy for good, and restart the other.
    StopOneCopy,
    /// Export one side's documents, and join its peers anew.
    AbandonOneSide,
    /// Have an operator revoke them.
    Revoke,
}

impl Cause {
    /// What an operator can do about it.
    pub fn remedy(self) -> Remedy {
        match self {
            Cause::CatchingUp { .. }
            | Cause::NewLink
            | Cause::BacklogElsewhere
            | Cause::LockedOut
            | Cause::Listening { .. } => Remedy::Patience,
            Cause::OutOfContact
            | Cause::NoMemberInReach
            | Cause::NoFullPeerInReach
            | Cause::SilentAndUnlisted
            | Cause::NoSuccessor => Remedy::Connect,
            Cause::Silent | Cause::PolicyLimit => Remedy::ConnectOrRemove,
            Cause::CopiedDisks => Remedy::ConnectOrVouch,
            Cause::NoQuorum | Cause::CutLost | Cause::Unconfirmed | Cause::OldRoster => Remedy::ConnectOrRestore,
            Cause::UnknownToNeighbour
            | Cause::UnknownNeighbour
            | Cause::TicketUnheard
            | Cause::InviterAway
            | Cause::LacksCut
            | Cause::Expelled => Remedy::ConnectToFleet,
            Cause::Sponsored | Cause::StrandedElsewhere | Cause::Behind | Cause::Unfit | Cause::UnderWay { .. } => {
                Remedy::AskThem
            }
            Cause::Damaged => Remedy::ConnectOrGiveUp,
            Cause::CopiedDisk | Cause::CopiedCouncil => Remedy::RestoreCouncil,
            Cause::NobodyToAsk => Remedy::RestoreBackup,
            Cause::DiskFailed => Remedy::MendDisk,
            Cause::Refused(_) => Remedy::JoinAgain,
            Cause::NameTaken => Remedy::Rename,
            Cause::Cloned => Remedy::StopOneCopy,
            Cause::Fork => Remedy::AbandonOneSide,
            Cause::Forgery => Remedy::Revoke,
        }
    }

    /// Whether it is worth an alarm. Peers that are out of contact are not: somebody always is.
    pub fn is_problem(self) -> bool {
        let is_routine = matches!(
            self.remedy(),
            Remedy::Patience
                | Remedy::Connect
                | Remedy::ConnectOrRemove
                | Remedy::ConnectOrRestore
                | Remedy::ConnectToFleet
                | Remedy::AskThem
        );
        !is_routine
            || matches!(
                self,
                Cause::OldRoster | Cause::TicketUnheard | Cause::PolicyLimit | Cause::Unfit | Cause::CutLost
            )
    }

    /// How long it may last in a healthy fleet, and is not worth a word.
    fn grace(self) -> Duration {
        Duration::from_secs(match self {
            Cause::UnderWay { .. } => 120,
            Cause::OldRoster | Cause::CutLost => 60,
            Cause::CopiedDisks | Cause::CopiedCouncil => 30,
            Cause::UnknownToNeighbour | Cause::UnknownNeighbour | Cause::NewLink => 10,
            _ => 0,
        })
    }

    /// This cause, as said of these keys.
    pub fn about(self, whom: impl IntoIterator<Item = Key>) -> Reason {
        Reason { cause: self, whom: whom.into_iter().collect() }
    }

    /// The same, for peers of the roster.
    pub(crate) fn about_peers(self, roster: &Roster, whom: impl IntoIterator<Item = PeerId>) -> Reason {
        self.about(whom.into_iter().filter_map(|peer| Some(roster.get(peer)?.profile.key)))
    }
}

impl From<Cause> for Reason {
    fn from(cause: Cause) -> Reason {
        cause.about([])
    }
}

/// How long each wait has lasted. A driver shows it the waits every few seconds, which keeps this out of the polls.
#[derive(Default)]
pub struct Watch {
    seen: Vec<Seen>,
    looked: Time,
}

struct Seen {
    work: Work,
    cause: Cause,
    lasted: Duration,
    /// Its work waited for another cause at the last look. Two that take turns must not keep each other from showing.
    is_paused: bool,
}

impl Watch {
    /// Notes which waits there are now.
    pub fn observe(&mut self, now: Time, waits: &[Wait]) {
        let present = waits.iter().map(|wait| Seen {
            work: wait.work,
            cause: wait.reason.cause,
            lasted: self.lasted(now, wait),
            is_paused: false,
        });
        let present: Vec<Seen> = present.collect();
        self.seen.retain(|seen| {
            let mut causes = present.iter().filter(|it| it.work == seen.work).map(|it| it.cause).peekable();
            let may_return = causes.peek().is_some() && causes.all(|it| discriminant(&it) != discriminant(&seen.cause));
            may_return && !seen.cause.grace().is_zero()
        });
        self.seen.iter_mut().for_each(|seen| seen.is_paused = true);
        self.seen.extend(present);
        self.looked = now;
    }

    /// The waits that are worth a word, each with how long it has lasted.
    pub fn lasting(&self, now: Time, waits: Vec<Wait>) -> Vec<(Wait, Duration)> {
        let timed = waits.into_iter().map(|wait| (self.lasted(now, &wait), wait));
        let lasting = timed.filter(|(lasted, wait)| *lasted >= wait.reason.cause.grace());
        lasting.map(|(lasted, wait)| (wait, lasted)).collect()
    }

    fn lasted(&self, now: Time, wait: &Wait) -> Duration {
        let seen = self.seen.iter().find(|seen| (seen.work, seen.cause) == (wait.work, wait.reason.cause));
        seen.map_or(Duration::ZERO, |seen| {
            seen.lasted + if seen.is_paused { Duration::ZERO } else { now - self.looked }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a stall is ever shown, over ten minutes in which cleanup waits for these causes by turns.
    fn shows_a_stall(cause_at: impl Fn(u64) -> Cause) -> bool {
        let mut watch = Watch::default();
        (0..120).any(|look| {
            let now = Time::default() + Duration::from_secs(5 * look);
            let waits = vec![Wait { work: Work::Cleanup, reason: cause_at(look).into() }];
            watch.observe(now, &waits);
            watch.lasting(now, waits).iter().any(|(wait, _)| matches!(wait.reason.cause, Cause::UnderWay { .. }))
        })
    }

    #[test]
    fn work_is_shown_as_stalled_only_if_it_does_not_advance() {
        assert!(shows_a_stall(|_| Cause::UnderWay { progress: 0 }));
        assert!(!shows_a_stall(|look| Cause::UnderWay { progress: look / 12 }));
    }

    #[test]
    fn a_flickering_link_neither_hides_a_stall_nor_makes_one_of_an_outage() {
        let stalled_unless = |is_out| if is_out { Cause::NoQuorum } else { Cause::UnderWay { progress: 0 } };
        assert!(shows_a_stall(|look| stalled_unless(look % 6 == 0)));
        assert!(!shows_a_stall(|look| stalled_unless((3..115).contains(&look))));
    }
}
