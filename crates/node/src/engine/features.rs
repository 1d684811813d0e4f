//! What the engine gives the features above the core: word of changed tables and documents, and the background channel.
//!
//! Neither costs a wake or a byte while no table has been written and no neighbour has used the channel.

use super::supervisor::Supervisor;
use driftline_protocol::network::background::{Happening, Neighbour, Pipe};
use driftline_protocol::{Background, Inspector, ListCursor, Tables};
use tokio::sync::{mpsc, watch};

/// What the one listener on the background channel is told, in order.
#[derive(Debug)]
pub enum BackgroundNews {
    /// All the neighbours, whenever they differ from those it was last told. A link that is left out has ended for good.
    Neighbours(Vec<Neighbour>, Spending),
    /// On one of those links.
    Happening(Happening),
}

/// How this site stands with its bill.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Spending {
    /// It pays by the byte.
    pub is_metered: bool,
    /// What is left of the month's budget is for text.
    pub is_near_budget: bool,
}

#[derive(Default)]
pub struct Features {
    pub edition: watch::Sender<u64>,
    pub list: watch::Sender<ListCursor>,
    pub era: watch::Sender<Option<u64>>,
    pub listener: Option<mpsc::UnboundedSender<BackgroundNews>>,
    /// What the listener was last told. None until there is a table, or the channel has been used.
    told: Option<(Vec<Neighbour>, Spending)>,
}

impl Features {
    /// Call it before packets are handed in, since the peer may have been opened anew.
    pub fn listen(&self, supervisor: &mut Supervisor) {
        if let (Some(_), Ok(peer)) = (&self.listener, supervisor.working()) {
            Background::of(peer);
        }
    }

    pub fn send(&self, supervisor: &mut Supervisor, messages: Vec<(Pipe, Vec<u8>)>) {
        if let Ok(peer) = supervisor.working() {
            messages.into_iter().for_each(|(pipe, message)| Background::of(peer).send(pipe, message));
        }
    }

    /// Call it after each poll.
    pub fn tell_listener(&mut self, supervisor: &mut Supervisor, spending: impl FnOnce() -> Spending) {
        let Some(listener) = &self.listener else { return };
        let mut background = supervisor.working().ok().map(Background::of);
        let happenings = background.as_mut().map(Background::take_happenings).unwrap_or_default();
        if self.told.is_none() && happenings.is_empty() && *self.edition.borrow() == 0 {
            return;
        }
        let (neighbours, spending) = (|| background.iter().flat_map(Background::neighbours), spending());
        if self.told.as_ref().is_none_or(|told| !neighbours().eq(told.0.iter().copied()) || told.1 != spending) {
            self.told = Some((neighbours().collect(), spending));
            let _ = listener.send(BackgroundNews::Neighbours(neighbours().collect(), spending));
        }
        happenings.into_iter().for_each(|it| _ = listener.send(BackgroundNews::Happening(it)));
    }

    pub fn review(&self, peer: &mut Inspector) {
        let cursor = ListCursor::of(peer);
        if *self.list.borrow() != cursor {
            self.list.send_replace(cursor);
        }
        if *self.era.borrow() != Some(peer.era_of_disk()) {
            self.era.send_replace(Some(peer.era_of_disk()));
        }
        let edition = Tables(peer).edition();
        if *self.edition.borrow() != edition {
            self.edition.send_replace(edition);
        }
    }
}
