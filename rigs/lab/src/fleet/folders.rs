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
        let Machine { host, lacked, ever_shown, .. } = &mut self.machines[peer];
        let lacks =
            |it: &mut Inspector| BTreeSet::from_iter(self.changes.keys().filter(|doc| !Folders(it).has(doc)).cloned());
        let Some(lacks) = host.inspect(lacks) else { return };
        lacks.difference(lacked).for_each(|doc| ever_shown.let_go(doc));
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

    /// Whether these two are in contact whenever they can talk. One that lacks folders has one parent, which is sure to be in
    /// the other's tree only if they are on one side of a partition, or it can talk to no third peer.
    pub(super) fn are_sure_to_link(&mut self, one: usize, other: usize) -> bool {
        let (full, partial) = match [one, other].map(|peer| self.holds_all(peer)) {
            [true, true] => return true,
            [false, false] => return self.plan.sites[one] == self.plan.sites[other],
            [true, false] => (one, other),
            [false, true] => (other, one),
        };
        self.are_on_one_side(full, partial)
            || self.peers().all(|third| third == full || third == partial || !self.can_talk(partial, third))
    }

    /// Whether both are in a group whose peers can all talk to each other, and to nobody else.
    fn are_on_one_side(&self, one: usize, other: usize) -> bool {
        let side_of = |peer| Vec::from_iter(self.peers().filter(|&it| it == peer || self.can_talk(peer, it)));
        let side = side_of(one);
        side.contains(&other) && side.iter().all(|&peer| side_of(peer) == side)
    }

    /// Whether both are on one side of a partition, and the `reader` lacks an edit that the other shows in a folder that both have chosen.
    pub(super) fn lacks_within_its_side(
        &mut self,
        reader: usize,
        has: &Version,
        from: usize,
        theirs: &Version,
    ) -> bool {
        let docs = self.changes.keys().filter(|doc| !self.may_lack(reader, doc) && !self.may_lack(from, doc));
        let docs = Vec::from_iter(docs.filter(|_| self.are_on_one_side(reader, from)).cloned());
        docs.iter().any(|doc| {
            let edits = Version::from_iter(self.changes[doc].iter().copied());
            self.holds(from, doc) && !has.includes(&edits.intersection(theirs))
        })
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
