//! The operator at one machine, who keeps asking until the council agrees.

use super::{FleetSetup, Host};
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
    fn motion(&self, setup: &FleetSetup, ledger: &Ledger) -> Option<Motion> {
        let id = |&peer: &usize| Some(ledger.roster().by_key(&setup.profiles[peer].key)?.id);
        let ids = |peers: &[usize]| peers.iter().map(id).collect::<Option<Vec<_>>>();
        Some(match self {
            Order::Remove(peers) => Motion::Remove { peers: ids(peers)?, reason: REASON.into() },
            Order::Retire(peers) => Motion::Retire { peers: ids(peers)?, reason: REASON.into() },
            Order::Revoke(peers) => Motion::Revoke { peers: ids(peers)?, reason: REASON.into() },
            Order::SetVoters(peers) => Motion::SetVoters(ids(peers)?),
            Order::SetPolicy(policy) => Motion::SetPolicy(*policy),
            Order::RestoreCouncil => Motion::Restore { reason: REASON.into() },
            Order::GiveUp(doc) => Motion::GiveUp { doc: doc.clone(), read: ledger.index() },
            Order::Invite(peer) => {
                let expires = Duration::from_secs(365 * 86_400);
                Motion::Invite {
                    ticket: setup.invitation(*peer).into(),
                    uses: 1,
                    asked: Default::default(),
                    expires,
                    operator: true,
                }
            }
        })
    }
}

pub(super) struct PendingOrder {
    order: Order,
    /// Set while the peer has the motion.
    pub request: Option<RequestId>,
    pub due: Time,
}

impl Host {
    pub fn order(&mut self, now: Time, order: Order) {
        order.removes().iter().for_each(|&peer| self.record.removal_asked(&self.setup.profiles[peer].name));
        self.record.was_asked_to_restore |= matches!(order, Order::RestoreCouncil);
        self.pending_orders.push(PendingOrder { order, request: None, due: now });
        self.wake_by(now);
    }

    pub fn has_pending_orders(&self) -> bool {
        !self.pending_orders.is_empty()
    }

    pub fn is_asking_to_restore(&self) -> bool {
        self.pending_orders.iter().any(|pending| pending.order == Order::RestoreCouncil)
    }

    pub fn undecided_motions(&self) -> impl Iterator<Item = RequestId> {
        self.pending_orders.iter().filter_map(|pending| pending.request)
    }

    /// Stops asking for what `unwanted` picks. It may be agreed all the same. Returns those orders.
    pub fn give_up(&mut self, unwanted: impl Fn(&Order) -> bool) -> Vec<Order> {
        let pending_orders: Vec<PendingOrder> =
            self.pending_orders.extract_if(.., |pending| unwanted(&pending.order)).collect();
        for request in pending_orders.iter().filter_map(|pending| pending.request) {
            self.call(|peer| peer.retract(request));
        }
        pending_orders.into_iter().map(|pending| pending.order).collect()
    }

    pub(super) fn submit_orders(&mut self, now: Time) {
        for number in 0..self.pending_orders.len() {
            let PendingOrder { order, request: None, due } = &self.pending_orders[number] else { continue };
            if *due <= now {
                let (order, setup) = (order.clone(), self.setup.clone());
                let motion = self.inspect(|inspector| order.motion(&setup, inspector.ledger()?)).flatten();
                let (id, local) = (self.next_request(), self.local(now));
                let request =
                    motion.and_then(|motion| self.call(|peer| peer.submit(local, id, motion.clone()))).map(|()| id);
                self.pending_orders[number] = PendingOrder { order, request, due: now + ASK_AGAIN_AFTER };
            }
        }
    }

    pub(super) fn decided(&mut self, now: Time, id: RequestId, agreed: bool) {
        let Some(number) = self.pending_orders.iter().position(|pending| pending.request == Some(id)) else { return };
        let PendingOrder { order, .. } = self.pending_orders.remove(number);
        if agreed {
            order.removes().iter().for_each(|&peer| self.record.removal_agreed(&self.setup.profiles[peer].name));
        } else {
            self.pending_orders.push(PendingOrder { order, request: None, due: now + ASK_AGAIN_AFTER });
        }
    }
}
