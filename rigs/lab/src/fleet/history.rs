//! What a peer's user does with a document's history.

use super::Fleet;
use crate::host::check_chapter;
use driftline_protocol::Recent;
use driftline_protocol::api::Request;
use driftline_protocol::ledger::Closings;
use driftline_protocol::naming::unpinned;

impl Fleet {
    /// Every peer tells its chapters from now on, and each is checked.
    pub fn keep_history(&mut self) {
        self.machines.iter_mut().for_each(|machine| machine.host.keep_history());
    }

    /// See [`Host::limit_installs`](crate::host::Host::limit_installs).
    pub fn limit_installs(&mut self, peer: usize, bytes: u64) {
        self.machines[peer].host.limit_installs(bytes);
    }

    /// The part of the history that is in the journal must end with the text that a read gives. Says whether there was one.
    pub fn read_history(&mut self, peer: usize, doc: &str) -> bool {
        let found = self.inspect(peer, |it| {
            let mut it = it.by_name();
            Some((Recent::of(&mut it, doc, false).ok()?.shown, it.peek(doc).ok()?))
        });
        let Some((chapter, text)) = found.flatten() else { return false };
        // A read that met damage shows only at the next glance, and a node then answers nothing of what it had found.
        if self.inspect(peer, |_| ()).is_none() {
            return false;
        }
        assert_eq!(check_chapter(chapter), text, "a history ends with another text than a read gives");
        true
    }

    /// Says whether the order was given.
    pub fn erase_history(&mut self, peer: usize, doc: &str) -> bool {
        self.poll_for_input(peer);
        self.say(format_args!("{peer} is asked to erase the history of {doc:?}"));
        // A successor can begin under another name than the document whose place it takes.
        let mut closings = Closings::default();
        self.inspect(peer, |it| it.ledger().map(|ledger| closings.read(ledger)));
        let current = closings.current(unpinned(doc).unwrap_or(doc));
        let covered = closings.forebears(current).map(|(closed, _)| &**closed).chain([current]);
        covered.for_each(|identity| self.setup.fleet_record.note_erasure(identity));
        matches!(self.call(peer, [&Request::EraseHistory { doc: doc.into() }]), Some([Ok(_)]))
    }
}
