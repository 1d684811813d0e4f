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
        *lacked = lacks;
    }

    /// Whether it has not chosen the folder in which the document was created. One that is given up may begin anew in any.
    pub(super) fn may_lack(&self, peer: usize, doc: &str) -> bool {
        let chosen = self.chosen_folders(peer);
        !chosen.covers(doc) || !chosen.is_all() && self.setup.fleet_record.closed_at(doc).is_some()
    }

    /// Whether edits pass between these two whenever they can talk. One that lacks folders has one parent, and may have
    /// another than this.
    pub(super) fn are_sure_to_link(&mut self, one: usize, other: usize) -> bool {
        let lack = [one, other].map(|peer| self.inspect(peer, |it| !Folders(it).held().is_all()) == Some(true));
        lack == [false; 2] || lack == [true; 2] && self.plan.sites[one] == self.plan.sites[other]
    }

    /// Whether it is awake, and the document with this identity lies in what its disk holds, and has arrived.
    pub fn holds(&mut self, peer: usize, doc: &str) -> bool {
        self.inspect(peer, |it| Folders(it).has(doc)) == Some(true)
    }
}
