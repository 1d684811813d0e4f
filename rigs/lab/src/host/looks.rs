//! Looking into a peer, for the checker.

use super::{FleetSetup, Host, Sighting};
use crate::check::{Audit, Digest, LastLook, Shown};
use crate::heap::uncharged;
use driftline_protocol::api::{Listing, State};
use driftline_protocol::change::Index;
use driftline_protocol::ledger::{EpochKind, Ledger, Standing};
use driftline_protocol::readable_changes;
use driftline_protocol::store::Store;
use driftline_protocol::time::Time;
use driftline_protocol::{Folders, Inspector};
use driftline_text::Version;
use std::collections::BTreeMap;
use std::sync::Arc;

fn how_far_read(inspector: &Inspector) -> Index {
    inspector.ledger().map_or(Index(0), Ledger::index)
}

/// A document that cannot be read, or is listed wrongly, shows that in a text which no replica will agree with.
fn shown(inspector: &mut Inspector, Listing { name, live_bytes, markers, .. }: Listing) -> (Arc<str>, Shown) {
    let text = inspector.peek(&name).unwrap_or_else(|why| format!("<{why}>"));
    let text = if live_bytes == text.len() as u64 { text } else { format!("<listed with {live_bytes} bytes>{text}") };
    let previewed = inspector.is_preview(&name).then(|| inspector.shown(&name)).flatten();
    (name, Shown { text: Digest::of(&text), markers, previewed, beside_a_preview: None })
}

fn documents(inspector: &mut Inspector) -> BTreeMap<Arc<str>, Shown> {
    let listings = inspector.documents().unwrap_or_default();
    let mut all = BTreeMap::from_iter(listings.into_iter().map(|listing| shown(inspector, listing)));
    if all.values().any(|shown| shown.previewed.is_some()) {
        all.iter_mut().for_each(|(name, shown)| shown.beside_a_preview = inspector.shown(name));
    }
    all
}

/// By the names that they began with.
fn removals(ledger: &Ledger, setup: &FleetSetup) -> Vec<String> {
    let removed = ledger
        .history()
        .iter()
        .filter(|epoch| epoch.index > setup.fleet_record.first_checkpoint)
        .filter(|epoch| matches!(epoch.event, EpochKind::Removed | EpochKind::Retired | EpochKind::Revoked))
        .flat_map(|epoch| &epoch.peers);
    let removed = removed.filter_map(|&id| ledger.roster().get(id));
    removed.map(|peer| setup.profiles[FleetSetup::peer_of(&peer.profile.key)].name.clone()).collect()
}

/// The members of a past epoch, each with its newest admission.
fn members_in(ledger: &Ledger, epoch: u64) -> Vec<(usize, Index)> {
    let peers = BTreeMap::from_iter(FleetSetup::peers_in(ledger.roster()).map(|(peer, line)| (line.id, peer)));
    let mut members = BTreeMap::new();
    for epoch in &ledger.history()[..epoch as usize] {
        for &peer in epoch.peers.iter().filter_map(|id| peers.get(id)) {
            match epoch.event {
                EpochKind::Founded | EpochKind::Joined | EpochKind::Returned => _ = members.insert(peer, epoch.index),
                EpochKind::Removed | EpochKind::Retired | EpochKind::Revoked => _ = members.remove(&peer),
                EpochKind::Restored | EpochKind::Lost | EpochKind::Replaced => {}
            }
        }
    }
    members.into_iter().collect()
}

/// The peers that status names as holding up cleanup.
pub fn blockers(inspector: &Inspector) -> Vec<usize> {
    let Some(ledger) = inspector.ledger() else { return Vec::new() };
    let members = ledger.silence().blockers().into_iter().filter_map(|blocker| ledger.roster().get(blocker.peer));
    members.map(|member| FleetSetup::peer_of(&member.profile.key)).collect()
}

impl Host {
    /// Tells the fleet record who the members are, if the peer has read a new epoch.
    pub fn note_epoch(&mut self) {
        let known = self.epoch;
        if self.inspect(|inspector| inspector.ledger().map(Ledger::epoch)).flatten().is_none_or(|it| Some(it) == known)
        {
            return;
        }
        let setup = self.setup.clone();
        let news = self.inspect(|inspector| {
            let ledger = inspector.ledger()?;
            // One poll can pass through several epochs, and discard in any of them.
            let passed = (known.map_or(setup.fleet_record.first_epoch, |known| known + 1)..ledger.epoch())
                .filter(|&epoch| setup.fleet_record.lacks_epoch(epoch));
            passed.for_each(|epoch| uncharged(|| setup.fleet_record.epoch(epoch, members_in(ledger, epoch))));
            let roster = FleetSetup::peers_in(ledger.roster()).map(|(peer, line)| (peer, line.standing, line.admitted));
            Some((ledger.epoch(), roster.collect::<Vec<_>>()))
        });
        let Some(Some((epoch, roster))) = news else { return };
        let those = |wanted| roster.iter().filter(move |&&(_, standing, _)| standing == wanted);
        setup.fleet_record.epoch(epoch, those(Standing::Member).map(|&(peer, _, admitted)| (peer, admitted)).collect());
        those(Standing::Retired).for_each(|&(peer, ..)| setup.fleet_record.retired(peer));
        those(Standing::Revoked).for_each(|&(peer, ..)| setup.fleet_record.revoked(peer));
        self.epoch = Some(epoch);
        let name = &setup.profiles[self.number].name;
        let seems_emptied = |it: &mut Inspector| {
            it.held() == Index(0) && it.ledger().is_some_and(|it| removals(it, &setup).contains(name))
        };
        self.record.has_seemed_emptied |= self.inspect(seems_emptied) == Some(true);
    }

    /// Once all that the peer holds is on its disk, it answers for that.
    pub fn entrust_all(&mut self) {
        if let Some(have) = self.have() {
            self.record_once_durable(Sighting::Entrust(have));
        }
    }

    /// Records the text of one document, with the edits that `holds` says it shows, unless it may be an old copy.
    pub fn audit(&mut self, now: Time, doc: &str, holds: impl FnOnce(&Inspector) -> Option<Version>) {
        let audit = self.inspect(|inspector| {
            (inspector.state() == State::Member && inspector.health().all_stranded == 0).then_some(())?;
            Folders(inspector).has(doc).then_some(())?;
            let (holds, read) = (holds(inspector)?, how_far_read(inspector));
            let listing = inspector.listing(doc).ok()?;
            let (doc, shown) = shown(inspector, listing);
            (!inspector.health().damaged.contains(&doc)).then_some(())?;
            Some(Audit { at: now, is_preview: inspector.is_preview(&doc), doc, shown, holds, read })
        });
        audit.flatten().into_iter().for_each(|audit| self.record.audit(audit));
    }

    /// Starts a stopped peer if it must, to see what its disk holds. None if it has never run.
    pub fn last_look(&mut self, now: Time, island: Option<u32>) -> Option<LastLook> {
        let setup = self.setup.clone();
        if !self.is_running() && self.starts > 0 {
            self.start(now);
        }
        let own: Vec<_> = match island {
            Some(_) => Vec::new(),
            None => self.record.saved_edits().map(|(doc, ids)| (doc.clone(), ids)).collect(),
        };
        // Without its base a change cannot be shown, but it must still be there.
        let store =
            (island.is_none() && self.record.is_damaged()).then(|| Store::open(Box::new(self.disk.fork())).ok());
        let readable = store.flatten().map(|mut store| readable_changes(&mut store)).unwrap_or_default();
        let look = self.inspect(|inspector| {
            let health = inspector.health();
            let mut have = inspector.have().clone();
            have.extend(own.iter().filter(|(doc, ids)| inspector.shows(doc, *ids)).map(|&(_, ids)| ids));
            have.extend(readable.iter().map(|(_, change)| change.span()));
            LastLook {
                island,
                state: health.state,
                have,
                read: how_far_read(inspector),
                documents: island.map(|_| documents(inspector)).unwrap_or_default(),
                markers: health.markers,
                stranded: health.all_stranded,
                reports: inspector.all_reports(),
                folders: Folders(inspector).held().clone(),
                swapped: swapped(inspector),
                sees_hidden: true,
                told: inspector.reports().iter().map(|it| it.ids).collect(),
                losses: inspector.losses().cloned().collect(),
                removals: inspector.ledger().map(|ledger| removals(ledger, &setup)).unwrap_or_default(),
            }
        })?;
        if island.is_some() && look.state == State::Member && !look.folders.includes(&self.config.folders) {
            self.record.fail(now, format!("holds {:?}, and has chosen {:?}", look.folders, self.config.folders));
        }
        Some(LastLook { have: self.record.renumberings.first_ids(&look.have).into_owned(), ..look })
    }
}

fn swapped(inspector: &mut Inspector) -> Option<Version> {
    let notices = inspector.reorderings();
    let ids = notices.iter().flat_map(|it| it.passages.iter().flatten()).flat_map(|it| it.ids.iter().copied());
    notices.first().is_none_or(|it| it.number == 1).then(|| Vec::from_iter(ids).into())
}
