//! The operator at one machine, who keeps asking until the council agrees.

use super::{Charter, Host};
use driftline_protocol::api::RequestId;
use driftline_protocol::ledger::{Ledger, Motion, Policy};
use driftline_protocol::time::Time;
use std::time::Duration;

const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);
const REASON: &str = "the test says so";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Order {
    Remove(Vec<usize>),
    Retire(Vec<usize>),
    Revoke(Vec<usize>),
    Invite(usize),
    SetVoters(Vec<usize>),
    SetPolicy(Policy),
    RestoreCouncil,
    GiveUp(String),
}

impl Order {
    pub fn removes(&self) -> &[usize] {
        match self {
            Order::Remove(peers) | Order::Retire(peers) | Order::Revoke(peers) => peers,
            Order::Invite(_) | Order::SetVoters(_) | Order::SetPolicy(_) | Order::RestoreCouncil | Order::GiveUp(_) => {
                &[]
            }
        }
    }

    /// None while the ledger lacks someone that it names.
    fn motion(&self, charter: &Charter, ledger: &Ledger) -> Option<Motion> {
        let id = |&peer: &usize| Some(ledger.roster().by_key(&charter.profiles[peer].key)?.id);
        let ids = |peers: &[usize]| peers.iter().map(id).collect::<Option<Vec<_>>>();
        Some(match self {
            Order::Remove(peers) => Motion::Remove { peers: ids(peers)?, reason: REASON.into() },
            Order::Retire(peers) => Motion::Retire { peers: ids(peers)?, reason: REASON.into() },
            Order::Revoke(peers) => Motion::Revoke { peers: ids(peers)?, reason: REASON.into() },
            Order::SetVoters(peers) => Motion::SetVoters(ids(peers)?),
            Order::SetPolicy(policy) => Motion::SetPolicy(*policy),
            Order::RestoreCouncil => Motion::Restore { reason: REASON.into() },
            Order::GiveUp(doc) => Motion::GiveUp { doc: doc.clone() },
            Order::Invite(peer) => {
                let expires = Duration::from_secs(365 * 86_400);
                Motion::Invite { invitation: charter.invitation(*peer), uses: 1, expires, operator: true }
            }
        })
    }
}

pub(super) struct Errand {
    order: Order,
    /// Set while the peer has the motion.
    pub request: Option<RequestId>,
    pub due: Time,
}

impl Host {
    pub fn order(&mut self, now: Time, order: Order) {
        order.removes().iter().for_each(|&peer| self.record.removal_asked(&self.charter.profiles[peer].name));
        self.record.was_asked_to_restore |= matches!(order, Order::RestoreCouncil);
        self.errands.push(Errand { order, request: None, due: now });
        self.wake_by(now);
    }

    pub fn has_errands(&self) -> bool {
        !self.errands.is_empty()
    }

    pub fn undecided_motions(&self) -> impl Iterator<Item = RequestId> {
        self.errands.iter().filter_map(|errand| errand.request)
    }

    /// Stops asking for what `unwanted` picks. It may be agreed all the same. Returns those orders.
    pub fn give_up(&mut self, unwanted: impl Fn(&Order) -> bool) -> Vec<Order> {
        let errands: Vec<Errand> = self.errands.extract_if(.., |errand| unwanted(&errand.order)).collect();
        for request in errands.iter().filter_map(|errand| errand.request) {
            self.call(|peer| peer.retract(request));
        }
        errands.into_iter().map(|errand| errand.order).collect()
    }

    pub(super) fn run_errands(&mut self, now: Time) {
        for number in 0..self.errands.len() {
            let Errand { order, request: None, due } = &self.errands[number] else { continue };
            if *due <= now {
                let (order, charter) = (order.clone(), self.charter.clone());
                let motion = self.inspect(|inspector| order.motion(&charter, inspector.ledger()?)).flatten();
                let (id, local) = (self.next_request(), self.local(now));
                let request =
                    motion.and_then(|motion| self.call(|peer| peer.submit(local, id, motion.clone()))).map(|()| id);
                self.errands[number] = Errand { order, request, due: now + ASK_AGAIN_AFTER };
            }
        }
    }

    pub(super) fn decided(&mut self, now: Time, id: RequestId, agreed: bool) {
        let Some(number) = self.errands.iter().position(|errand| errand.request == Some(id)) else { return };
        let Errand { order, .. } = self.errands.remove(number);
        if agreed {
            order.removes().iter().for_each(|&peer| self.record.removal_agreed(&self.charter.profiles[peer].name));
        } else {
            self.errands.push(Errand { order, request: None, due: now + ASK_AGAIN_AFTER });
        }
    }
}
