//! The operator at one machine, who keeps asking until the council agrees.

use super::{FleetSetup, Host};
use driftline_protocol::api::{Rejection, Reply, Request, RequestId};
use driftline_protocol::ledger::Rights;
use driftline_protocol::ledger::{Ledger, Motion, Policy};
use driftline_protocol::naming::{label_of, pinned, sealed_by};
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
    InviteReader(usize),
    /// It may edit, and is no operator.
    InviteWriter(usize),
    SetVoters(Vec<usize>),
    SetPolicy(Policy),
    RestoreCouncil,
    /// The document with this identity, or its last successor, begins anew and empty.
    GiveUp(String),
    /// The same, with the text that can be read.
    BeginAnew(String),
}

impl Order {
    pub fn removes(&self) -> &[usize] {
        match self {
            Order::Remove(peers) | Order::Retire(peers) | Order::Revoke(peers) => peers,
            _ => &[],
        }
    }

    /// What must come before its motion.
    fn beginning(&self) -> Option<Request> {
        let (Order::GiveUp(doc) | Order::BeginAnew(doc)) = self else { return None };
        let doc = label_of(doc).map_or_else(|| pinned(sealed_by(doc).unwrap_or(doc)).into(), Into::into);
        Some(Request::BeginAnew { doc, keep: matches!(self, Order::BeginAnew(_)) })
    }

    /// None while the ledger lacks someone that it names, and for a give-up, whose motion the peer makes.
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
            Order::GiveUp(_) | Order::BeginAnew(_) => return None,
            Order::Invite(peer) | Order::InviteReader(peer) | Order::InviteWriter(peer) => {
                let expires = Duration::from_secs(365 * 86_400);
                Motion::Invite {
                    ticket: setup.invitation(*peer).into(),
                    uses: 1,
                    asked: Default::default(),
                    expires,
                    rights: match self {
                        Order::Invite(_) => Rights::Operate,
                        Order::InviteWriter(_) => Rights::Write,
                        _ => Rights::Read,
                    },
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
    /// For a give-up: the request for a successor, and then the motion that it was answered with.
    beginning: Option<RequestId>,
    closing: Option<Motion>,
}

impl Host {
    pub fn order(&mut self, now: Time, order: Order) {
        order.removes().iter().for_each(|&peer| self.record.removal_asked(&self.setup.profiles[peer].name));
        self.record.was_asked_to_restore |= matches!(order, Order::RestoreCouncil);
        self.record.was_asked_to_begin_anew |= matches!(order, Order::BeginAnew(_));
        self.pending_orders.push(PendingOrder { order, request: None, due: now, beginning: None, closing: None });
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
            let PendingOrder { order, request: None, due, closing, .. } = &self.pending_orders[number] else {
                continue;
            };
            if *due <= now {
                let (order, closing, setup) = (order.clone(), closing.clone(), self.setup.clone());
                let begin = order.beginning().filter(|_| closing.is_none());
                let motion =
                    self.inspect(|it| closing.clone().or_else(|| order.motion(&setup, it.ledger()?))).flatten();
                let (id, local) = (self.next_request(), self.local(now));
                let request =
                    motion.and_then(|motion| self.call(|peer| peer.submit(local, id, motion.clone()))).map(|()| id);
                let beginning = begin
                    .and_then(|begin| self.call(|peer| peer.handle_request(local, id, begin.clone())))
                    .map(|()| id);
                self.pending_orders[number] =
                    PendingOrder { order, request, due: now + ASK_AGAIN_AFTER, beginning, closing };
            }
        }
    }

    /// Says whether this reply is the operator's.
    pub(super) fn begun(&mut self, id: RequestId, reply: &Result<Reply, Rejection>) -> bool {
        let Some(pending) = self.pending_orders.iter_mut().find(|it| it.beginning == Some(id)) else { return false };
        match reply {
            Ok(Reply::Begun(closing)) => {
                (pending.closing, pending.due) = (Some(Motion::clone(closing)), Time::default())
            }
            Err(Rejection::NoSuchDocument) => self.pending_orders.retain(|it| it.beginning != Some(id)),
            _ => {}
        }
        true
    }

    pub(super) fn decided(&mut self, now: Time, id: RequestId, agreed: bool) {
        let Some(number) = self.pending_orders.iter().position(|pending| pending.request == Some(id)) else { return };
        let PendingOrder { order, .. } = self.pending_orders.remove(number);
        if agreed {
            order.removes().iter().for_each(|&peer| self.record.removal_agreed(&self.setup.profiles[peer].name));
        } else {
            self.pending_orders.push(PendingOrder {
                order,
                request: None,
                due: now + ASK_AGAIN_AFTER,
                beginning: None,
                closing: None,
            });
        }
    }
}
