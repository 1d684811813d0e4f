//! Choosing folders, and what a peer must hold in the end.

use super::{Fleet, Machine};
use driftline_protocol::api::Request;
use driftline_protocol::selection::Selection;
use driftline_protocol::{Folders, Inspector};
use driftline_text::Version;
use std::collections::BTreeSet;

impl Fleet {
    /// With None it is to hold all. Like its other settings, the choice outlasts its disk.
    pub fn choose_folders(&mut self, peer: usize, folders: Option<&[&str]>) {
        self.say(format_args!("{peer} chooses the folders {folders:?}"));
        let chosen = folders.map_or(Selection::ALL, Selection::of_folders);
        self.poll_for_input(peer);
        if self.is_awake(peer) || !self.machines[peer].host.is_running() {
            self.machines[peer].host.config.folders = chosen.clone();
            self.call(peer, [&Request::ChooseFolders(chosen)]);
        }
    }

    /// As its settings have them.
    pub fn chosen_folders(&self, peer: usize) -> &Selection {
        &self.machines[peer].host.config.folders
    }

    /// A peer that has dropped a folder no longer answers for what other peers wrote in it.
    pub(super) fn note_folders(&mut self, peer: usize) {
        let Machine { host, lacked, .. } = &mut self.machines[peer];
        let lacks =
            |it: &mut Inspector| BTreeSet::from_iter(self.changes.keys().filter(|doc| !Folders(it).has(doc)).cloned());
        let Some(lacks) = host.inspect(lacks) else { return };
        let dropped = Version::from_iter(lacks.difference(lacked).flat_map(|doc| &self.changes[doc]).copied());
        if let Some(gone) = host.inspect(|it| dropped.without(it.have())).filter(|gone| !gone.is_empty()) {
            host.record.let_go(&gone);
        }
        // Nor for what is given up there from now on.
        let spans = lacks.difference(lacked).flat_map(|doc| self.changes[doc].iter().map(move |&span| (doc, span)));
        let live = spans.filter(|&(doc, span)| !self.setup.fleet_record.is_void(doc, span, host.record.read()));
        host.record.at_stake = host.record.at_stake.without(&live.map(|(_, span)| span).collect());
        host.record.has_lacked_folders |= host.inspect(|it| !Folders(it).held().is_all()) == Some(true);
        if *lacked != lacks {
            host.record.arrivals.note_lacked(self.now, &lacks);
        }
        *lacked = lacks;
    }

    /// Whether it has not chosen the folder in which the document was created. One that is given up may begin anew in any.
    pub(super) fn may_lack(&self, peer: usize, doc: &str) -> bool {
        let chosen = self.chosen_folders(peer);
        !chosen.covers(doc) || !chosen.is_all() && self.setup.fleet_record.closed_at(doc).is_some()
    }

    /// Whether edits pass between these two whenever they can talk. One that lacks folders has one parent, which is sure to be
    /// the other only if it can talk to no third peer.
    pub(super) fn are_sure_to_link(&mut self, one: usize, other: usize) -> bool {
        let (full, partial) = match [one, other].map(|peer| self.holds_all(peer)) {
            [true, true] => return true,
            [false, false] => return self.plan.sites[one] == self.plan.sites[other],
            [true, false] => (one, other),
            [false, true] => (other, one),
        };
        self.peers().all(|third| third == full || third == partial || !self.can_talk(partial, third))
    }

    /// One that is not awake may.
    pub fn holds_all(&mut self, peer: usize) -> bool {
        self.inspect(peer, |it| Folders(it).held().is_all()) != Some(false)
    }

    /// Whether it is awake, and the document with this identity lies in what its disk holds, and has arrived.
    pub fn holds(&mut self, peer: usize, doc: &str) -> bool {
        self.inspect(peer, |it| Folders(it).has(doc)) == Some(true)
    }
}
