//! Orders to remove, retire or revoke that this peer has accepted. Each is on disk before the council is asked, and stays
//! there until it is decided, so that neither the end of its request nor a restart drops it.

use super::warnings::{Topic, Warning};
use super::whom::Whom;
use crate::cli::words::list;
use anyhow::Result;
use driftline_node::Folder;
use driftline_protocol::identity::PeerId;
use driftline_protocol::ledger::{EpochKind, Ledger};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

/// How long `status` tells of an order that was refused after its request had ended.
const REFUSAL_SHOWN_SECONDS: u64 = 7 * 86_400;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Order {
    pub whom: Whom,
    /// Whom those words meant when the order was given.
    pub peers: Vec<PeerId>,
    pub names: Vec<String>,
    pub with_invited: bool,
    pub reason: String,
    /// The newest that this peer had read when it accepted the order. Format 10 did not record that.
    #[serde(default)]
    pub epoch: Option<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Refusal {
    order: Order,
    why: String,
    at: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Book {
    undecided: Vec<Order>,
    refused: Vec<Refusal>,
    #[serde(skip)]
    is_unreadable: bool,
}

pub(super) struct Orders {
    folder: Folder,
    book: Mutex<Book>,
}

impl Orders {
    /// Also returns those that an earlier run left undecided.
    pub fn load(folder: Folder) -> (Orders, Vec<Order>) {
        let read = || anyhow::Ok(folder.orders()?.map(|text| serde_json::from_str::<Book>(&text)).transpose()?);
        let book = read().map_or(Book { is_unreadable: true, ..Book::default() }, Option::unwrap_or_default);
        let undecided = book.undecided.clone();
        (Orders { folder, book: Mutex::new(book) }, undecided)
    }

    /// Returns the undecided order that it repeats, if any.
    pub async fn accept(&self, order: &Order) -> Result<Option<Order>> {
        let mut book = self.book.lock().await;
        if let Some(earlier) = book.undecided.iter().find(|it| it.is_like(order)) {
            return Ok(Some(earlier.clone()));
        }
        let mut next = Book { is_unreadable: false, ..book.clone() };
        next.refused.retain(|it| (it.order.whom.event, &it.order.peers) != (order.whom.event, &order.peers));
        next.undecided.push(order.clone());
        self.save(&next)?;
        *book = next;
        Ok(None)
    }

    /// The `untold` reason and time are those of a refusal that no request is waiting to hear.
    pub async fn close(&self, order: Order, untold: Option<(String, u64)>) {
        let mut book = self.book.lock().await;
        book.undecided.retain(|it| !it.is_like(&order));
        book.refused.extend(untold.map(|(why, at)| Refusal { order, why, at }));
        if let Err(error) = self.save(&book) {
            tracing::warn!("a decided order may be given again at the next start: {error:#}");
        }
    }

    fn save(&self, book: &Book) -> Result<()> {
        self.folder.save_orders(&serde_json::to_string(book)?)
    }

    pub async fn warnings(&self, now: u64) -> Vec<Warning> {
        let book = self.book.lock().await;
        let undecided = book.undecided.iter().map(|order| {
            format!(
                "{}: The council has yet to decide. This peer asks whenever it runs, and that cannot be cancelled.",
                order.title()
            )
        });
        let refused = book.refused.iter().filter(|it| now < it.at.saturating_add(REFUSAL_SHOWN_SECONDS));
        let refused = refused.map(|it| format!("{}: That was not done, because {}.", it.order.title(), it.why));
        let unreadable = book.is_unreadable.then(|| {
            "`orders.json` in this peer's folder cannot be read. Give again any order to remove, retire or revoke that \
             `driftline members` does not show as done. If there is none, delete the file and restart."
                .into()
        });
        undecided.chain(refused).chain(unreadable).map(|text| Warning { topic: Topic::Orders, text }).collect()
    }
}

impl Order {
    /// Whether operator `me` has had `peer` removed, for this reason, since it accepted the order. That may have returned meanwhile.
    pub fn has_removed(&self, ledger: &Ledger, me: Option<PeerId>, peer: PeerId) -> bool {
        let since = ledger.history().iter().filter(|it| self.epoch.is_some_and(|epoch| it.number > epoch));
        let mut removals = since.filter(|it| it.event == EpochKind::Removed && it.by == me && it.reason == self.reason);
        self.whom.event == EpochKind::Removed && removals.any(|it| it.peers.contains(&peer))
    }

    fn is_like(&self, other: &Order) -> bool {
        (&self.whom, &self.peers, self.with_invited, &self.reason)
            == (&other.whom, &other.peers, other.with_invited, &other.reason)
    }

    fn title(&self) -> String {
        let verb = match self.whom.event {
            EpochKind::Revoked => "Revoke",
            EpochKind::Retired => "Retire",
            _ => "Remove",
        };
        format!("{verb} {}", list(&self.names))
    }
}
