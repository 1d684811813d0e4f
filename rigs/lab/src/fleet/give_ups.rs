//! Telling the checker what give-ups and write-offs have made void, and who had that text.

use super::{Fleet, Machine};
use crate::host::FleetSetup;
use driftline_protocol::api::{Observation, Output};
use driftline_protocol::change::Index;
use driftline_protocol::ledger::{Closings, EpochKind};
use driftline_protocol::naming::seals_of;
use driftline_protocol::store::Store;
use driftline_protocol::{Folders, readable_changes};
use driftline_text::{Span, Version};
use std::sync::Arc;

impl Fleet {
    /// Whether the peer has read that this document is given up.
    pub fn has_given_up(&self, peer: usize, doc: &str) -> bool {
        self.setup.fleet_record.closed_at(doc).is_some_and(|at| at <= self.machines[peer].host.record.read())
    }

    /// Comes before anything else notes what the poll has brought.
    pub(super) fn note_give_ups(&mut self, peer: usize, outputs: &[Output]) {
        let before = self.machines[peer].host.record.read();
        let news = self.machines[peer].host.inspect(|inspector| {
            let (ledger, mut closings) =
                (inspector.ledger().filter(|it| it.newest_claim() > before)?, Closings::default());
            closings.read(ledger);
            let new = closings.iter().filter(|(_, it)| it.at > before).map(|(doc, it)| (doc.clone(), it.at));
            let has_written_off = ledger.history().iter().any(|it| it.event == EpochKind::Lost && it.index > before);
            Some((Vec::from_iter(new), has_written_off))
        });
        let ((closed, has_written_off), setup) = (news.flatten().unwrap_or_default(), self.setup.clone());
        if has_written_off || !closed.is_empty() {
            let had = self.machines[peer].host.record.answers_for();
            let text = self.text_held(peer, before, &had);
            self.machines[peer].host.record.at_stake.merge(&text);
        }
        if has_written_off {
            self.note_compacted(peer);
        }
        for (doc, at) in closed.into_iter().flat_map(|(doc, at)| [(seals_of(&doc).into(), at), (doc, at)]) {
            let first = setup
                .fleet_record
                .founding_edits()
                .filter(|(name, _)| **name == doc)
                .flat_map(|(_, edits)| edits)
                .map(|it| it.span());
            setup.fleet_record.give_up(&doc, at, self.changes.get(&doc).into_iter().flatten().copied().chain(first));
        }
        for output in outputs {
            match output {
                Output::Observation(Observation::Issued { doc, change, .. }) => {
                    let closed_at = setup.fleet_record.closed_at(doc);
                    closed_at.into_iter().for_each(|at| setup.fleet_record.give_up(doc, at, [change.span()]));
                }
                Output::Observation(Observation::WrittenOff { checkpoint, cut, docs }) => {
                    self.check_write_off(peer, *checkpoint, cut);
                    let mut bare = docs.iter().filter(|(_, kept)| kept.was_bare_root).map(|(doc, _)| doc);
                    if let Some(doc) = bare.find(|doc| !self.machines[peer].unlisted.contains(&***doc)) {
                        self.fail(
                            peer,
                            format!("calls the root of {doc} bare, and no damage took its list of segments"),
                        );
                    }
                }
                _ => {}
            }
        }
    }

    /// Reads from the peer's disk which of its own edits it no longer has as changes, with all their text.
    fn note_compacted(&mut self, peer: usize) {
        let host = &mut self.machines[peer].host;
        let mut store = Store::open(Box::new(host.disk.fork_as_it_is())).expect("any disk opens");
        let whole = Version::from_iter(readable_changes(&mut store).iter().map(|(_, change)| change.span()));
        let compacted = host.record.saved_ids().without(&host.record.renumberings.first_ids(&whole));
        host.record.compacted_by_a_write_off.merge(&compacted);
    }

    /// The changes among `ids` that lie in the peer's folders, and are not void if it has `read` so far.
    fn text_held(&mut self, peer: usize, read: Index, ids: &Version) -> Version {
        let Machine { host, lacked, .. } = &mut self.machines[peer];
        let docs = self.changes.iter().filter(|(doc, _)| !lacked.contains(*doc));
        let docs = docs.filter(|(doc, _)| host.inspect(|it| Folders(it).has(doc)) != Some(false));
        let all = docs.flat_map(|(doc, changes)| changes.iter().map(move |&span| (doc, span)));
        let is_held =
            |&(doc, span): &(&Arc<str>, Span)| ids.covers(span) && !self.setup.fleet_record.is_void(doc, span, read);
        all.filter(is_held).map(|(_, span)| span).collect()
    }

    /// Unless an operator would not wait, a write-off gives up nothing that a sound peer could still bring.
    fn check_write_off(&mut self, leader: usize, at: Index, cut: &Version) {
        let awaited = self.machines[leader].host.inspect(|inspector| {
            let ledger = inspector.ledger()?;
            let restored = ledger.history().iter().filter(|epoch| epoch.event == EpochKind::Restored);
            let given_up = Vec::from_iter(restored.flat_map(|epoch| &epoch.peers));
            let awaited = ledger.roster().iter().filter(|it| !it.standing.is_final() && !given_up.contains(&&it.id));
            Some(Vec::from_iter(awaited.map(|it| FleetSetup::peer_of(&it.profile.key))))
        });
        if self.machines.iter().any(|machine| machine.host.is_asking_to_restore()) {
            return;
        }
        for other in awaited.flatten().into_iter().flatten().filter(|&other| other != leader) {
            let machine = &mut self.machines[other];
            let Some(have) = machine.host.inspect(|it| it.have().clone()).filter(|_| !machine.is_damaged) else {
                continue;
            };
            let held = self.text_held(other, Index(at.0 - 1), &have.intersection(cut));
            let is_void = |doc, ids| held.covers(ids) && self.setup.fleet_record.is_void(doc, ids, at);
            // A voter may read an operator's give-up in the same turn, and empties that document first.
            let mut open = self.changes.iter().filter(|(doc, _)| self.setup.fleet_record.closed_at(doc).is_none());
            let lost = open.find_map(|(doc, all)| all.iter().find(|&&ids| is_void(doc, ids)));
            if let Some(&ids) = lost {
                self.fail(leader, format!("wrote off {ids:?}, which {other} holds"));
            }
        }
    }
}
