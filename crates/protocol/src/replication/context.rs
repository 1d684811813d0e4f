//! What a link is lent for one call.

use super::access::DocAccess;
use crate::allowance::Task;
use crate::network::Network;
use crate::time::Time;

/// The documents, the network and the time.
pub struct LinkContext<'a> {
    pub now: Time,
    pub docs: DocAccess<'a>,
    pub network: &'a mut Network,
    /// How many more coded bytes of changes that nobody is waiting for this turn may pass on at once. It defers the rest.
    pub(super) news_bytes: usize,
    /// By which share of the turn this link's backlog goes, and whether it may send a piece even if that is spent.
    pub(super) backlog: (Task, bool),
    /// How many pieces of backlogs have gone.
    pub(super) pieces: usize,
}

impl<'a> LinkContext<'a> {
    /// For one call.
    pub fn new(docs: DocAccess<'a>, network: &'a mut Network) -> LinkContext<'a> {
        LinkContext {
            now: docs.now(),
            docs,
            network,
            news_bytes: usize::MAX,
            backlog: (Task::Sending, true),
            pieces: 0,
        }
    }

    /// Whether the turn has time for another piece of the link's backlog.
    pub(super) fn has_time(&self) -> bool {
        self.backlog.1 || !self.docs.allowance().is_spent(self.backlog.0)
    }

    pub(super) fn note_piece(&mut self) {
        (self.backlog.1, self.pieces) = (false, self.pieces + 1);
    }
}
