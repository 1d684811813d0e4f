//! What a peer takes of its volume, and how it is told to go easy on the rest.

use super::replica::Replica;
use crate::env::Env;
use crate::store::{Room, Syncs};

/// A loan of the peer, from [`Peer::space`](super::Peer::space).
pub struct Space<'a> {
    env: &'a mut Env,
    replica: &'a mut Replica,
}

impl<'a> Space<'a> {
    pub(super) fn new(env: &'a mut Env, replica: &'a mut Replica) -> Space<'a> {
        Space { env, replica }
    }

    /// Holds until it is said again, or the peer is dropped. Poll after it.
    pub fn set_room(&mut self, room: Room) {
        if std::mem::replace(&mut self.env.store.room, room) != room && room == Room::Spent {
            self.replica.cleanup.compactor.review_soon(self.env, &self.replica.documents);
            // A sender goes on with the very base that a part is of, though a newer one might fit.
            self.replica.net_changes.parts.delete_if(&mut self.env.store, |label| !label.mends);
        }
    }

    /// Has the next poll empty the logs, which gives back the space that they take.
    pub fn want_flush(&mut self) {
        self.env.store.want_thorough_flush();
    }

    /// How far its writes are synced. All outputs from before that have been handed over.
    pub fn syncs(self) -> &'a mut Syncs {
        &mut self.env.store.syncs
    }

    /// What the logs and the table take.
    pub fn disk_bytes(&self) -> u64 {
        self.env.store.disk_bytes()
    }

    /// How much of that cleanup could give back, at most.
    pub fn journal_bytes(&self) -> u64 {
        self.replica.documents.catalog.iter().map(|(_, meta)| meta.journal.bytes).sum()
    }
}
