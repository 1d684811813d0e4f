//! Members that can only read.

use super::Fleet;
use crate::host::Order;
use driftline_protocol::api::{Filing, Rejection, Request};
use driftline_protocol::identity::PeerId;

impl Fleet {
    /// Like [`Fleet::join`].
    pub fn join_as_reader(&mut self, peer: usize, via: usize) {
        self.machines[peer].is_reader = true;
        self.order(via, Order::InviteReader(peer));
        self.start(peer);
    }

    pub fn is_reader(&self, peer: usize) -> bool {
        self.machines[peer].is_reader
    }

    /// Fails the run unless this reader refuses every kind of change, and knows of no reader that has a seat or has written.
    pub fn tempt(&mut self, reader: usize, doc: &str) {
        self.poll_for_input(reader);
        let requests = [
            Request::Append { doc: doc.into(), id: "graffiti".into(), text: "!".into() },
            Request::Create { doc: "graffiti".into() },
            Request::File { id: None, filing: Filing::Trash { doc: doc.into() } },
        ];
        for reply in self.call(reader, requests.each_ref()).into_iter().flatten() {
            if !matches!(reply, Err(Rejection::ReadOnly | Rejection::Joining)) {
                self.fail(reader, format!("can only read, and answers a change with {reply:?}"));
            }
        }
        let is_amiss = self.inspect(reader, |it| {
            let ledger = it.ledger()?;
            let authors = ledger.newest().cut.spans().map(|ids| PeerId::author_of(ids.start.stream));
            Some(authors.chain(ledger.voters().iter().copied()).any(|peer| ledger.roster().is_reader(peer)))
        });
        if is_amiss == Some(Some(true)) {
            self.fail(reader, "knows of a reader that votes, or whose edit is in a cut".into());
        }
    }
}
