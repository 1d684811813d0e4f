//! Telling the checker what give-ups and write-offs have made void, and who had that text.

use super::Fleet;
use crate::host::FleetSetup;
use driftline_protocol::api::{Observation, Output};
use driftline_protocol::change::Index;
use driftline_protocol::ledger::EpochKind;
use driftline_text::{Span, Version};
use std::collections::BTreeMap;
use std::sync::Arc;

#[derive(Default)]
pub(super) struct GiveUps {
    /// The document of each, by its place in the ledger.
    docs: BTreeMap<Index, Arc<str>>,
    /// Every change, with how far its author had read.
    issued: Vec<(Arc<str>, Index, Span)>,
}

impl Fleet {
    /// Whether the peer has read of a give-up of this document after `since`.
    pub(super) fn has_given_up(&self, peer: usize, doc: &str, since: Index) -> bool {
        let read = self.machines[peer].host.record.read();
        self.give_ups.docs.iter().any(|(&at, name)| since < at && at <= read && **name == *doc)
    }

    /// Comes before anything else notes what the poll has brought.
    pub(super) fn note_give_ups(&mut self, peer: usize, outputs: &[Output]) {
        let (before, mut is_news) = (self.machines[peer].host.record.read(), false);
        for output in outputs {
            match output {
                Output::Observation(Observation::Issued { doc, change, read, .. }) => {
                    self.give_ups.issued.push((doc.clone(), *read, change.span()));
                    is_news = true;
                }
                Output::Observation(Observation::WrittenOff { checkpoint, cut, .. }) => {
                    self.check_write_off(peer, *checkpoint, cut);
                }
                _ => {}
            }
        }
        let news = self.machines[peer].host.inspect(|inspector| {
            let ledger = inspector.ledger().filter(|ledger| ledger.newest_claim() > before)?;
            let give_ups = ledger.claims_after(before).filter_map(|(at, claim)| Some((at, Arc::from(claim.given_up?))));
            let has_written_off = ledger.history().iter().any(|it| it.event == EpochKind::Lost && it.index > before);
            Some((Vec::from_iter(give_ups), has_written_off))
        });
        let (give_ups, has_written_off) = news.flatten().unwrap_or_default();
        if has_written_off || !give_ups.is_empty() {
            let text = self.text_held(before, &self.machines[peer].host.record.answers_for());
            self.machines[peer].host.record.at_stake.merge(&text);
            self.give_ups.docs.extend(give_ups);
            is_news = true;
        }
        for (&at, doc) in self.give_ups.docs.iter().filter(|_| is_news) {
            let earlier = self.give_ups.issued.iter().filter(|(name, read, _)| name == doc && *read < at);
            let first = self.setup.fleet_record.founding_edits().filter(|(name, _)| *name == doc);
            let ids = earlier.map(|&(.., ids)| ids).chain(first.map(|(_, edit)| edit.span())).collect();
            self.setup.fleet_record.give_up(doc, at, ids);
        }
    }

    /// The changes among `ids` that are not void for a peer that has `read` so far.
    fn text_held(&self, read: Index, ids: &Version) -> Version {
        let all = self.changes.iter().flat_map(|(doc, changes)| changes.iter().map(move |&span| (doc, span)));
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
            let held = self.text_held(Index(at.0 - 1), &have.intersection(cut));
            let is_void = |doc, ids| held.covers(ids) && self.setup.fleet_record.is_void(doc, ids, at);
            let lost = self.changes.iter().find_map(|(doc, all)| all.iter().find(|&&ids| is_void(doc, ids)));
            if let Some(&ids) = lost {
                self.fail(leader, format!("wrote off {ids:?}, which {other} holds"));
            }
        }
    }
}
