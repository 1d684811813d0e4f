//! What each peer says that it is waiting for, held against what the simulator knows.

use super::Fleet;
use crate::host::FleetSetup;
use driftline_protocol::api::{RequestId, State};
use driftline_protocol::ledger::Standing;
use driftline_protocol::wait::{Cause, Remedy, Wait, Watch, Work};
use driftline_text::Version;
use std::collections::BTreeSet;
use std::time::Duration;

/// Whatever has waited for this long must have a true reason.
pub const LONG_WAIT: Duration = Duration::from_secs(600);
/// When one cause ends, the work has this long to be done or to give the next. Status calls it a stall after two minutes.
const HANDOVER: Duration = Duration::from_secs(140);
const LOOK_EVERY: Duration = Duration::from_secs(20);

/// A wait, as one peer's status gives it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stated {
    pub peer: usize,
    pub work: Work,
    pub cause: Cause,
    pub whom: Vec<usize>,
}

impl Stated {
    fn by(peer: usize, Wait { work, reason }: Wait) -> Stated {
        Stated { peer, work, cause: reason.cause, whom: reason.whom.iter().map(FleetSetup::peer_of).collect() }
    }
}

/// Work that is not done, by the simulator's own judgement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Undone {
    /// The peer lacks an edit that this other member holds.
    Delivery {
        from: usize,
    },
    /// The same, where both are on one side of a partition and hold the edit's folder. No lack of contact excuses that.
    DeliveryWithinSide {
        from: usize,
    },
    /// One that is refused and put again is another.
    Motion(RequestId),
    Other(Work),
}

impl Fleet {
    /// Why this work waits on the peer: each cause, with the peers that it names.
    pub fn waits(&mut self, peer: usize, work: Work) -> Vec<(Cause, Vec<usize>)> {
        let waits = self.stated_by(peer).into_iter().filter(|wait| wait.work == work);
        waits.map(|wait| (wait.cause, wait.whom)).collect()
    }

    pub fn stated_by(&mut self, peer: usize) -> Vec<Stated> {
        let waits = self.inspect(peer, |inspector| inspector.waits()).unwrap_or_default();
        waits.into_iter().map(|wait| Stated::by(peer, wait)).collect()
    }

    /// Whether the advice for this wait also asks for contact with the peers that hold every folder.
    pub fn needs_full_peers(&mut self, wait: &Stated) -> bool {
        let is_it = |other: &&Wait| (other.work, other.reason.cause) == (wait.work, wait.cause);
        self.inspect(wait.peer, |it| it.waits().iter().filter(is_it).any(|wait| it.needs_full_peers(&wait.reason)))
            == Some(true)
    }

    /// Leaves the fleet alone for [`LONG_WAIT`], and fails it for whatever waits throughout with no true reason.
    pub fn check_waits(&mut self) {
        let mut watches: Vec<Watch> = self.peers().map(|_| Watch::default()).collect();
        // Each with when it was last explained.
        let (began, mut undone) = (self.now, Vec::from_iter(self.undone().into_iter().map(|work| (work, None))));
        let mut lasting = Vec::new();
        loop {
            lasting.clear();
            for peer in self.peers() {
                let waits = self.inspect(peer, |inspector| inspector.waits()).unwrap_or_default();
                watches[peer].observe(self.now, &waits);
                let timed = watches[peer].lasting(self.now, waits).into_iter();
                lasting.extend(timed.map(|(wait, lasted)| (Stated::by(peer, wait), lasted)));
            }
            let still = self.undone();
            undone.retain(|(work, _)| still.contains(work));
            for ((peer, work), explained) in &mut undone {
                if lasting.iter().any(|(wait, _)| wait.peer == *peer && explains(wait, *work)) {
                    *explained = Some(self.now);
                }
            }
            let mut silent =
                undone.iter().map(|work| work.1).filter(|&explained| explained != Some(self.now)).peekable();
            let is_handing_over =
                silent.peek().is_some() && silent.all(|it| it.is_some_and(|at| self.now - at < HANDOVER));
            if self.now - began >= LONG_WAIT + if is_handing_over { HANDOVER } else { Duration::ZERO } {
                break;
            }
            self.run_for(LOOK_EVERY);
        }
        let shown: Vec<Stated> = lasting.iter().map(|(wait, _)| wait.clone()).collect();
        for ((peer, work), explained) in undone {
            if explained != Some(self.now) {
                self.fail(peer, format!("has waited for ten minutes, and does not say why: {work:?}"));
            }
        }
        for (wait, _) in lasting.iter().filter(|(_, lasted)| *lasted >= LONG_WAIT) {
            if !self.is_true(wait, &shown) {
                self.fail(wait.peer, format!("has for ten minutes given no true reason: {wait:?}"));
            }
        }
    }

    pub fn fail(&mut self, peer: usize, what: String) {
        self.trace_situation();
        self.machines[peer].host.record.fail(self.now, what);
    }

    fn undone(&mut self) -> Vec<(usize, Undone)> {
        let look = |fleet: &mut Fleet, peer| fleet.inspect(peer, |it| (peer, it.health(), it.have().clone()));
        let awake: Vec<_> = self.peers().filter_map(|peer| look(self, peer)).collect();
        let mut undone = Vec::new();
        for (peer, health, have) in &awake {
            let is_member = matches!(health.state, State::Member | State::Rejoining);
            let works = [
                (Work::Join, health.state == State::Joining),
                (Work::Return, matches!(health.state, State::Removed | State::Rejoining)),
                (Work::Cleanup, is_member && health.markers > 0),
            ];
            let motions = self.machines[*peer].host.undecided_motions().filter(|_| is_member);
            undone.extend(motions.map(|request| (*peer, Undone::Motion(request))));
            undone.extend(works.iter().filter(|work| work.1).map(|work| (*peer, Undone::Other(work.0))));
            let mut has = self.shown_whole(*peer);
            has.merge(have);
            let others = Vec::from_iter(self.changes.keys().cloned()).into_iter().filter(|doc| !self.holds(*peer, doc));
            has.extend(Vec::from_iter(others).iter().flat_map(|doc| &self.changes[doc]).copied());
            let lacks = |theirs: &Version| is_member && !has.includes(theirs);
            for (from, _, held) in awake.iter().filter(|(_, theirs, held)| theirs.state == State::Member && lacks(held))
            {
                if self.standing(*peer, *from) == Some(Standing::Member) {
                    undone.push((*peer, Undone::Delivery { from: *from }));
                    let is_mutual = self.standing(*from, *peer) == Some(Standing::Member);
                    if is_mutual && self.lacks_within_its_side(*peer, &has, *from, held) {
                        undone.push((*peer, Undone::DeliveryWithinSide { from: *from }));
                    }
                }
            }
        }
        undone
    }

    /// A base that came ahead of the other documents has been delivered, though the peer's version does not name its edits.
    fn shown_whole(&mut self, peer: usize) -> Version {
        let shown = self.machines[peer].host.inspect(|inspector| {
            let whole = self.changes.iter().filter(|(doc, _)| !inspector.is_preview(doc));
            let changes = whole.flat_map(|(doc, changes)| changes.iter().map(move |&ids| (doc, ids)));
            Version::from_iter(changes.filter(|&(doc, ids)| inspector.shows(doc, ids)).map(|(_, ids)| ids))
        });
        shown.unwrap_or_default()
    }

    fn is_true(&mut self, wait: &Stated, all: &[Stated]) -> bool {
        let in_reach = self.in_reach_of(wait.peer);
        let are_all_away = wait.whom.iter().all(|peer| !in_reach.contains(peer));
        match wait.cause {
            Cause::OutOfContact | Cause::NoQuorum | Cause::NoSuccessor | Cause::Silent => {
                are_all_away && !wait.whom.is_empty()
            }
            Cause::Unconfirmed | Cause::CopiedDisks => wait.whom.iter().any(|peer| !in_reach.contains(peer)),
            Cause::NoMemberInReach => !wait.whom.iter().any(|&other| self.would_host(other, wait.peer)),
            Cause::NoFullPeerInReach => !self.peers().filter(|&other| other != wait.peer).any(|other| {
                let is_full = self.standing(wait.peer, other).is_some() && self.holds_all(other);
                (is_full || wait.whom.contains(&other)) && self.would_host(other, wait.peer)
            }),
            Cause::SilentAndUnlisted => {
                self.machines[wait.peer].host.config.is_silent && self.standing(wait.peer, wait.peer).is_none()
            }
            Cause::UnknownToNeighbour => wait.whom.iter().all(|&other| self.standing(other, wait.peer).is_none()),
            Cause::UnknownNeighbour => wait.whom.iter().all(|&other| self.standing(wait.peer, other).is_none()),
            Cause::Expelled => wait.whom.iter().all(|&other| {
                self.setup.fleet_record.is_expelled(other)
                    && !self.standing(wait.peer, other).is_some_and(Standing::is_final)
            }),
            // No simulated peer lies.
            Cause::Forgery => false,
            _ => match wait.cause.remedy() {
                Remedy::Patience => false,
                Remedy::AskThem => leads_to_a_cause(wait, all, &mut BTreeSet::new()),
                _ => true,
            },
        }
    }

    pub(super) fn can_talk(&self, one: usize, other: usize) -> bool {
        self.is_awake(one)
            && self.is_awake(other)
            && !self.is_cut(one, other)
            && !self.is_cut(other, one)
            && !self.is_silent_between(one, other)
    }

    fn would_host(&mut self, host: usize, guest: usize) -> bool {
        let is_member = |fleet: &mut Fleet, via| fleet.standing(via, host).is_none_or(|it| it == Standing::Member);
        self.can_talk(host, guest) && self.standing(host, host) == Some(Standing::Member) && is_member(self, guest)
    }

    /// Over working links, between peers that each take both ends for members.
    fn in_reach_of(&mut self, peer: usize) -> BTreeSet<usize> {
        let (mut reached, mut unvisited) = (BTreeSet::from([peer]), vec![peer]);
        while let Some(one) = unvisited.pop() {
            for other in self.peers() {
                let views = [(one, one), (one, other), (other, one), (other, other)];
                let are_members = views.iter().all(|&(via, of)| self.standing(via, of) == Some(Standing::Member));
                if are_members
                    && self.can_talk(one, other)
                    && self.are_sure_to_link(one, other)
                    && reached.insert(other)
                {
                    unvisited.push(other);
                }
            }
        }
        reached
    }
}

fn explains(wait: &Stated, undone: Undone) -> bool {
    match undone {
        Undone::Motion(_) => wait.work == Work::Motion,
        Undone::Other(work) => wait.work == work,
        Undone::Delivery { from } if wait.cause == Cause::OutOfContact => wait.whom.contains(&from),
        Undone::DeliveryWithinSide { .. } if matches!(wait.cause, Cause::OutOfContact | Cause::NoQuorum) => false,
        Undone::Delivery { .. } | Undone::DeliveryWithinSide { .. } => wait.work == Work::Delivery,
    }
}

/// Whether asking those that it names, and those that they name, comes to something that an operator can act on. That
/// somebody is out of contact is nearly always so, and does not count.
fn leads_to_a_cause(wait: &Stated, all: &[Stated], asked: &mut BTreeSet<usize>) -> bool {
    let unasked: Vec<usize> = wait.whom.iter().copied().filter(|&peer| asked.insert(peer)).collect();
    all.iter().filter(|next| unasked.contains(&next.peer)).any(|next| match next.cause.remedy() {
        _ if next.cause == Cause::OutOfContact || next.work == Work::Profile => false,
        Remedy::Patience => false,
        Remedy::AskThem => leads_to_a_cause(next, all, asked),
        _ => true,
    })
}
