//! What is checked or noted after every poll.

use super::{Fleet, Machine};
use crate::host::{FleetSetup, Sighting};
use driftline_protocol::api::{Observation, Output, State};
use driftline_protocol::identity::PeerId;
use driftline_protocol::ledger::{EpochKind, Standing};
use driftline_protocol::naming::is_hidden;
use driftline_protocol::{Folders, Inspector, Transcript};
use driftline_text::{Edit, Span, Version};
use rand::Rng;
use std::collections::BTreeSet;
use std::time::Duration;

const LONGEST_HIDING: Duration = Duration::from_secs(120);

impl Fleet {
    /// When anyone first reads that a peer is back, that peer owes a report for each edit that only it has.
    fn note_returns(&mut self, reader: usize) {
        let known = self.epochs_read;
        let news = self.machines[reader].host.inspect(|inspector| {
            let ledger = inspector.ledger().filter(|ledger| ledger.history().len() > known)?;
            let returns = ledger.history()[known..].iter().filter(|epoch| epoch.event == EpochKind::Returned);
            let members = returns.flat_map(|epoch| &epoch.peers).filter_map(|&id| ledger.roster().get(id));
            let returned = Vec::from_iter(members.map(|it| FleetSetup::peer_of(&it.profile.key)));
            Some((ledger.history().len(), ledger.newest().cut.clone(), returned))
        });
        let Some(Some((epochs, cut, returned))) = news else { return };
        self.epochs_read = epochs;
        self.machines[reader].host.entrust_all();
        for peer in returned {
            let others = self.machines.iter().filter(|machine| machine.host.number != peer);
            let elsewhere = others.flat_map(|machine| machine.host.record.ever_held()).collect();
            self.machines[peer].host.record.readmitted(&cut, &elsewhere);
        }
    }

    /// A peer that calls a document fresh, or itself confirmed for the first time, shows all that it holds of it.
    fn check_assurances(&mut self, peer: usize) {
        let Machine { host, client, is_damaged, .. } = &mut self.machines[peer];
        let broken = host.inspect(|inspector| {
            let confirms = !client.was_confirmed && inspector.is_confirmed();
            client.was_confirmed |= confirms;
            let may_hide = inspector.state() != State::Member && !*is_damaged;
            let mut docs =
                self.changes.iter().filter(|(doc, _)| may_hide || (inspector.is_preview(doc) && !*is_damaged));
            docs.find_map(|(doc, changes)| {
                let word = if confirms { "confirmed" } else { inspector.is_fresh(doc).then_some("fresh")? };
                // A cut brings the ids of a closed document to a peer that never had it.
                let is_closed = self
                    .setup
                    .fleet_record
                    .closed_at(doc)
                    .zip(inspector.ledger())
                    .is_some_and(|(at, it)| at <= it.index());
                (!is_closed && Folders(inspector).has(doc)).then_some(())?;
                let unseen = changes.iter().find(|&&ids| inspector.have().covers(ids) && !inspector.shows(doc, ids))?;
                Some((word, doc, unseen))
            })
        });
        if let Some(Some((word, doc, unseen))) = broken {
            host.record.fail(self.now, format!("calls {doc} {word}, and does not show {unseen:?}, which it holds"));
        }
    }

    /// A member that hears nothing from the council still comes to show what it gets from others.
    fn check_delivery(&mut self, peer: usize) {
        let Machine { host, client, is_damaged, .. } = &mut self.machines[peer];
        let me = host.config.profile.key;
        let hidden = host.inspect(|inspector| {
            let ledger = inspector.ledger()?;
            let is_placed = ledger.roster().by_key(&me)?.is_member() && inspector.held() >= ledger.stable().index;
            let earlier = client.unheard.take().filter(|(read, ..)| is_placed && *read == ledger.index());
            let held = Folders(inspector).held().clone();
            let earlier = earlier.map(|(read, since, had, folders)| {
                (read, since, had, if held.includes(&folders) { folders } else { folders.intersection(&held) })
            });
            if earlier.as_ref().is_some_and(|&(_, since, ..)| self.now - since < LONGEST_HIDING) {
                client.unheard = earlier;
                return None;
            }
            client.unheard = is_placed.then(|| (ledger.index(), self.now, inspector.have().clone(), held));
            let (_, _, had, folders) = earlier.filter(|_| !*is_damaged)?;
            let is_held = |doc| folders.covers(doc) && Folders(inspector).has(doc);
            let mut docs = self.changes.iter().filter(|(doc, _)| !inspector.is_preview(doc) && is_held(doc));
            let is_void = |doc, ids| self.setup.fleet_record.is_void(doc, ids, ledger.index());
            let is_hidden = |doc, ids| had.covers(ids) && !inspector.shows(doc, ids) && !is_void(doc, ids);
            docs.find_map(|(doc, changes)| changes.iter().find(|&&ids| is_hidden(doc, ids)))
        });
        if let Some(Some(ids)) = hidden {
            host.record.fail(self.now, format!("has held {ids:?} for minutes, and does not show it"));
        }
    }

    /// A preview never takes back what was shown before it.
    fn check_previews(&mut self, peer: usize, outputs: &[Output]) {
        let Machine { host, client, is_damaged, .. } = &mut self.machines[peer];
        for output in outputs {
            if let Output::Observation(Observation::Withdrawn { doc, ids }) = output {
                host.record.withdrawn.merge(&client.shown.remove(doc).unwrap_or_default().intersection(ids));
                client.withdrawn.merge(ids);
            }
        }
        if !client.withdrawn.is_empty() {
            host.inspect(|inspector| {
                let cut = inspector.ledger().map(|ledger| ledger.newest().cut.clone()).unwrap_or_default();
                client.withdrawn = client.withdrawn.without(inspector.have()).without(&cut);
            });
        }
        let withdrawn = &client.withdrawn;
        for output in outputs.iter().filter(|_| !*is_damaged) {
            let Output::Observation(Observation::Grew { doc }) = output else { continue };
            let taken_back = host.inspect(|inspector| {
                let changes = self.changes.get(doc)?.iter().copied();
                let shown = Version::from_iter(changes.filter(|&ids| inspector.shows(doc, ids)));
                let before = client.shown.insert(doc.clone(), shown.clone())?;
                // A revoked author's dead changes go with the old copy, whatever takes its place.
                let is_refused = |ids: Span| {
                    let author = inspector.ledger().and_then(|it| it.roster().get(PeerId::author_of(ids.start.stream)));
                    // What came with a shipmate's old copy was never withdrawn here.
                    let is_dead =
                        withdrawn.covers(ids) || inspector.ledger().is_some_and(|it| !it.newest().cut.touches(ids));
                    author.is_some_and(|author| author.standing == Standing::Revoked) && is_dead
                };
                let gone = before.without(&shown);
                gone.spans().find(|&ids| !is_refused(ids)).filter(|_| inspector.is_preview(doc))
            });
            if let Some(Some(ids)) = taken_back {
                host.record.fail(self.now, format!("showed {ids:?}, and its preview of {doc} does not"));
            }
        }
    }

    /// Gives the checker what this peer holds and what it says of `reach`, to be compared at the end.
    fn check_reach(&mut self, peer: usize, outputs: &[Output]) {
        let host = &mut self.machines[peer].host;
        host.note_durable_arrivals(self.now);
        for output in outputs {
            // A base that comes ahead of the other documents is on disk too.
            let Output::Observation(Observation::Grew { doc }) = output else { continue };
            let changes = self.changes.get(doc).into_iter().flatten().copied();
            let shown = host.inspect(|inspector| Version::from_iter(changes.filter(|&ids| inspector.shows(doc, ids))));
            host.record_once_durable(Sighting::Arrived(self.now, shown.unwrap_or_default()));
        }
        host.ask_reach(self.now);
    }

    fn note_old_copies(&mut self, peer: usize, outputs: &[Output]) {
        let host = &mut self.machines[peer].host;
        for output in outputs {
            let Output::Observation(Observation::Grew { doc }) = output else { continue };
            let stranded = host.inspect(|inspector| {
                let fleets = (inspector.health().all_stranded > 0).then(|| inspector.shown(doc))??;
                let changes = self.changes.get(doc)?.iter().copied();
                Some(Version::from_iter(changes.filter(|&ids| inspector.shows(doc, ids) && !fleets.touches(ids))))
            });
            host.record.in_old_copies.merge(&stranded.flatten().unwrap_or_default());
        }
    }

    fn check_orders(&mut self, peer: usize, outputs: &[Output]) {
        use Observation::{Grew, Issued, Withdrawn};
        let Machine { host, client, .. } = &mut self.machines[peer];
        let changed = outputs.iter().filter_map(|output| match output {
            Output::Observation(Issued { doc, .. } | Grew { doc } | Withdrawn { doc, .. }) => Some(doc),
            _ => None,
        });
        // The last poll before a crash may have saved an old copy, and had no time to tell of it.
        let is_untold = !client.has_seen_a_poll && host.inspect(|it| it.health().all_stranded) > Some(0);
        for doc in &BTreeSet::from_iter(
            changed.chain(self.changes.keys().filter(|_| is_untold)).filter(|doc| !is_hidden(doc)).cloned(),
        ) {
            self.check_order(peer, doc);
        }
    }

    pub(super) fn check_after_poll(&mut self, peer: usize, outputs: &[Output]) {
        self.note_give_ups(peer, outputs);
        self.note_folders(peer);
        self.note_edits(peer, outputs);
        let (mut changed, mut acknowledged) = (BTreeSet::new(), None);
        for output in outputs {
            let Output::Observation(observation) = output else { continue };
            match observation {
                Observation::Issued { doc, change, .. } => {
                    self.changes.entry(doc.clone()).or_default().push(change.span());
                }
                Observation::Reissued { doc, change, .. } => {
                    for edit in change.edits.iter().filter(|_| self.loosened.contains(&(peer, doc.clone()))) {
                        if let Edit::Insert { text, .. } = edit {
                            self.loose_text.extend(text.chars());
                        }
                    }
                }
                Observation::Grew { doc } | Observation::Discarded { doc, .. } => _ = changed.insert(doc),
                Observation::Withdrawn { doc, ids } => {
                    changed.insert(doc);
                    let gone = |inspector: &mut Inspector| {
                        let is_interim = inspector.is_preview(doc) || inspector.health().damaged.contains(doc);
                        // Change by change, since the claim that killed a run of them may have renumbered only some.
                        let changes = self.changes.get(doc).into_iter().flatten().copied();
                        let changes =
                            Version::from_iter(changes.filter(|&it| ids.covers(it) && inspector.shows(doc, it)));
                        let rest = ids.without(&changes);
                        Version::from_iter(rest.spans().filter(|&ids| !is_interim && !inspector.shows(doc, ids)))
                    };
                    // A retired peer withdraws its own living edits. A damaged base leaves it no copy to show them in, and
                    // nor does a give-up that it has read in the same poll.
                    let (is_damaged, before) = (self.machines[peer].is_damaged, self.machines[peer].host.record.read());
                    let closed_at = self.setup.fleet_record.closed_at(doc).filter(|&at| at > before);
                    let is_excused = self.machines[peer].host.inspect(|it| {
                        let has_read = |at| it.ledger().is_some_and(|ledger| at <= ledger.index());
                        it.state() == State::Retired && (is_damaged || closed_at.is_some_and(has_read))
                    }) == Some(true);
                    let gone = self.machines[peer].host.inspect(gone).filter(|_| !is_excused);
                    self.vanished.merge(&gone.unwrap_or_default());
                }
                Observation::Acknowledged { checkpoint, cut } => acknowledged = Some((checkpoint, cut)),
                Observation::Loosened { doc } => _ = self.loosened.insert((peer, doc.clone())),
                Observation::Looked { .. }
                | Observation::Renumbered(_)
                | Observation::WrittenOff { .. }
                | Observation::MayDiscard { .. } => {}
            }
        }
        self.machines[peer].host.note_epoch();
        self.note_missing_documents(peer);
        self.note_old_copies(peer, outputs);
        self.note_returns(peer);
        self.check_reach(peer, outputs);
        self.check_assurances(peer);
        self.check_delivery(peer);
        self.check_previews(peer, outputs);
        self.check_footings(peer, outputs);
        self.check_orders(peer, outputs);
        self.check_outcomes(peer, outputs);
        let Machine { host, client, is_damaged, .. } = &mut self.machines[peer];
        if let Some(state) = host.inspect(|inspector| inspector.state()) {
            host.record.is_removed = state == State::Removed;
        }
        // A start may find on its disk what the last poll before the crash had no time to tell of.
        if !std::mem::replace(&mut client.has_seen_a_poll, true) || !outputs.is_empty() {
            host.entrust_all();
        }
        let read = host.inspect(|inspector| inspector.ledger().map(|it| (it.index(), it.stable().clone())));
        read.flatten().into_iter().for_each(|(read, stable)| host.record.has_read(self.now, read, &stable));
        if let Some((checkpoint, cut)) = acknowledged {
            let unseen = |inspector: &mut Inspector| {
                let held = self.changes.iter().filter(|(doc, _)| Folders(inspector).has(doc));
                let mut all = held.flat_map(|(doc, changes)| changes.iter().map(move |&ids| (doc, ids)));
                // A document is emptied on reading of its give-up, which may be later in the ledger than the checkpoint.
                let (record, read) = (&self.setup.fleet_record, inspector.ledger().map(|it| it.index()));
                let is_closed = |doc| record.closed_at(doc).is_some_and(|at| Some(at) <= read);
                let is_void = |doc, ids| record.is_void(doc, ids, *checkpoint) || is_closed(doc);
                let unseen =
                    all.find(|&(doc, ids)| cut.touches(ids) && !inspector.shows(doc, ids) && !is_void(doc, ids));
                let is_being_repaired = |doc| *is_damaged && inspector.health().damaged.contains(doc);
                unseen
                    .filter(|(doc, _)| inspector.health().all_stranded == 0 && !is_being_repaired(*doc))
                    .map(|(_, ids)| ids)
            };
            if let Some(Some(ids)) = host.inspect(unseen) {
                host.record
                    .fail(self.now, format!("acknowledged checkpoint {}, and does not show {ids:?}", checkpoint.0));
            }
        }
        for doc in changed.into_iter().filter(|_| self.rng.random_bool(self.plan.audit_chance)) {
            let texts = host
                .inspect(|inspector| (inspector.transcript(doc).and_then(Transcript::into_text), inspector.peek(doc)));
            if let Some((searched, read)) = texts.filter(|(searched, read)| searched != read) {
                host.record.fail(self.now, format!("would search {searched:?} in {doc}, which reads {read:?}"));
            }
            let changes = self.changes.get(doc).into_iter().flatten().copied();
            host.audit(self.now, doc, |inspector| {
                Some(Version::from_iter(changes.filter(|&ids| inspector.shows(doc, ids))))
            });
        }
    }
}
