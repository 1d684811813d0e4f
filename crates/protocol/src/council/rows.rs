//! Rows on their way to the leader: up the tree, and from its root across.
//!
//! Each peer holds the rows that have passed through it until its ledger shows them, and sends them again when the way
//! changes. A group that is cut off from the council shares its rows, so that any of them can carry all of them home.

use super::checkpoints::Checkpoints;
use super::message::Message;
use super::slots::ROWS_SLOT;
use super::turn::Turn;
use crate::change::Index;
use crate::identity::{PeerId, Secret};
use crate::ledger::{Ledger, Row, SignedRow};
use crate::store::Store;
use crate::time::Time;
use std::collections::BTreeMap;
use std::time::Duration;

/// How long a peer waits for the rest of its children's rows.
const GATHER: Duration = Duration::from_secs(1);

/// A little more than the time between checkpoints, each of which brings new rows anyway. It doubles.
const FIRST_REPEAT: Duration = Duration::from_secs(40);
const MAX_DOUBLINGS: u32 = 4;

/// Most breaks in contact are over sooner than this.
const SHARE_AFTER: Duration = Duration::from_secs(20);
const MAX_SHARING_GROUP: usize = 32;

const ROWS_PER_MESSAGE: usize = 128;

#[derive(Clone, Copy, PartialEq)]
enum Route {
    To(PeerId),
    /// This peer leads.
    Here,
    /// It is the root of a tree that has no quorum.
    Share,
    Unknown,
}

pub(super) struct Rows {
    /// Each with whether it has been sent by the present route.
    held: BTreeMap<PeerId, (SignedRow, bool)>,
    /// With the council's term: a new leader starts with no rows.
    route: (Route, u64),
    read: Index,
    relays: bool,
    send_at: Option<Time>,
    repeat_at: Time,
    repeats: u32,
    is_on_disk: bool,
}

impl Rows {
    pub fn open(store: &mut Store) -> Rows {
        let rows: Vec<SignedRow> = store.load(ROWS_SLOT).unwrap_or_default();
        Rows {
            is_on_disk: !rows.is_empty(),
            held: rows.into_iter().map(|signed| (signed.row.member, (signed, false))).collect(),
            route: (Route::Unknown, 0),
            read: Index(0),
            relays: false,
            send_at: None,
            repeat_at: Time::NEVER,
            repeats: 0,
        }
    }

    pub fn receive(&mut self, turn: &mut Turn, rows: Vec<SignedRow>) {
        self.relays = true;
        for signed in rows {
            if !self.is_news(turn.ledger, &signed.row) {
                continue;
            } else if !signed.is_genuine(turn.ledger) {
                return turn.counts.bump("forged row");
            } else if signed.row.member == turn.me {
                self.acknowledge(turn.ledger, turn.secret, signed.row);
            } else {
                self.keep(signed);
            }
        }
    }

    /// Signs this peer's own row, and says whether there is now something to send. Of two rows for one checkpoint, only
    /// what both owe is still owed.
    pub fn acknowledge(&mut self, ledger: &Ledger, secret: &Secret, mut row: Row) -> bool {
        if !self.is_news(ledger, &row) {
            return false;
        }
        if let Some(held) = self.row_of(row.member).filter(|held| held.acknowledged == row.acknowledged) {
            row.owed = row.owed.intersection(&held.owed);
        }
        self.keep(SignedRow::new(row, secret, ledger));
        true
    }

    /// All that the ledger does not show yet.
    pub fn held(&self) -> Vec<SignedRow> {
        self.held.values().map(|(signed, _)| signed.clone()).collect()
    }

    fn row_of(&self, member: PeerId) -> Option<&Row> {
        self.held.get(&member).map(|(signed, _)| &signed.row)
    }

    fn is_news(&self, ledger: &Ledger, row: &Row) -> bool {
        let replaces = |held: &Row| held.acknowledged < row.acknowledged || row.releases(held, &ledger.newest().cut);
        ledger.lacks(row) && self.row_of(row.member).is_none_or(replaces)
    }

    fn keep(&mut self, signed: SignedRow) {
        if self.row_of(signed.row.member).is_none_or(|held| held.acknowledged < signed.row.acknowledged) {
            self.repeats = 0;
        }
        self.held.insert(signed.row.member, (signed, false));
    }

    pub fn advance(&mut self, turn: &mut Turn, leader: Option<&mut Checkpoints>) {
        if std::mem::replace(&mut self.read, turn.ledger.index()) != self.read {
            self.held.retain(|_, (signed, _)| turn.ledger.lacks(&signed.row));
        }
        if self.held.is_empty() {
            (self.send_at, self.repeat_at) = (None, Time::NEVER);
            if std::mem::take(&mut self.is_on_disk) {
                turn.cx.store.delete(ROWS_SLOT);
            }
            return;
        }
        let route = (route(turn, leader.as_deref()), turn.ledger.position().term);
        let is_new_route =
            std::mem::replace(&mut self.route, route) != route || (route.0 == Route::Share && turn.contact_changed);
        if is_new_route || turn.is_due(self.repeat_at) {
            self.held.values_mut().for_each(|held| held.1 = false);
            self.repeats = if is_new_route { 0 } else { self.repeats + 1 };
            (self.send_at, self.repeat_at) = (None, Time::NEVER);
        }
        if route.0 == Route::Unknown || (self.send_at.is_none() && self.held.values().all(|held| held.1)) {
            return;
        }
        let wait = match route.0 {
            Route::Share => SHARE_AFTER,
            Route::To(_) if self.relays => GATHER,
            _ => Duration::ZERO,
        };
        if turn.is_due(*self.send_at.get_or_insert(turn.now + wait)) {
            (self.send_at, self.repeat_at) = (None, turn.now + FIRST_REPEAT * (1 << self.repeats.min(MAX_DOUBLINGS)));
            turn.wake(self.repeat_at);
            self.send(turn, leader);
        }
    }

    pub fn check_invariants(&self) {
        assert!(self.held.iter().all(|(member, (it, _))| it.row.member == *member), "rows are filed by member");
    }

    fn send(&mut self, turn: &mut Turn, leader: Option<&mut Checkpoints>) {
        if !turn.has_quorum() && self.repeats == 0 {
            // They may have to wait for days, or travel on this disk.
            turn.cx.store.save(ROWS_SLOT, &self.held.values().map(|held| &held.0).collect::<Vec<_>>());
            self.is_on_disk = true;
        }
        let unsent = self.held.values_mut().filter_map(|(row, sent)| (!std::mem::replace(sent, true)).then_some(&*row));
        let rows: Vec<SignedRow> = unsent.cloned().collect();
        let recipients = match (self.route.0, leader) {
            (Route::Here, Some(leader)) => return rows.into_iter().for_each(|row| leader.take_row(turn.ledger, row)),
            (Route::To(next), _) => vec![next],
            _ if turn.cx.contact.len() > MAX_SHARING_GROUP => Vec::new(),
            _ => turn.cx.contact.iter().filter(|&peer| peer != turn.me).collect(),
        };
        for to in recipients {
            rows.chunks(ROWS_PER_MESSAGE).for_each(|rows| turn.send(to, Message::Rows(rows.to_vec())));
        }
    }
}

/// `own_checkpoints` are given if this peer leads.
fn route(turn: &Turn, own_checkpoints: Option<&Checkpoints>) -> Route {
    let leader = turn.ledger.leader().filter(|&leader| leader != turn.me && turn.reaches(leader));
    match turn.cx.parent {
        _ if own_checkpoints.is_some() && turn.has_quorum() => Route::Here,
        Some(parent) => Route::To(parent),
        None if turn.has_quorum() => leader.map_or(Route::Unknown, Route::To),
        None => Route::Share,
    }
}
