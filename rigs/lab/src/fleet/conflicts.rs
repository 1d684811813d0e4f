//! Listing and settling conflicts, as a peer's user does.

use super::Fleet;
use driftline_protocol::Conflicts;
use driftline_protocol::api::{Conflict, Rejection, Request};

impl Fleet {
    /// In all documents. None unless the peer is awake, and has them.
    pub fn conflicts(&mut self, peer: usize) -> Option<Vec<Conflict>> {
        Some(
            self.inspect(peer, |it| Conflicts(&mut it.by_name()).list(None))?
                .ok()?
                .into_iter()
                .map(|(_, conflict)| conflict)
                .collect(),
        )
    }

    /// The checker is not told, so it takes any edit that this makes for one that nobody asked for.
    pub fn settle_conflict(&mut self, peer: usize, conflict: &Conflict, text: Option<&str>) -> Result<(), Rejection> {
        let request = Request::Settle { conflict: conflict.id, text: text.map(String::from) };
        self.say(format_args!("{peer} is asked {request:?}"));
        let [reply] = self.call(peer, [&request]).expect("the peer is awake");
        reply.map(drop)
    }
}
