//! One peer's attachments, as a state machine: what it wants, and when it may delete bytes.
//!
//! **Bytes are deleted only on proof.** An operator must have emptied the trash of a file that had them, no other file here may
//! have them, and if they were added here, the emptying must name that very addition. A missing line proves nothing, since a
//! table may be damaged, late, or of a folder that this peer does not hold.

use crate::catalog::{Catalog, Entry, Reading, State};
use crate::exchange::{Aims, Exchange, Over, Urgency, Want};
use crate::store::{Disk, Draft, Note, Store};
use crate::{Blob, Reach};
use driftline_protocol::network::background::{Happening, Neighbour, Pipe};
use std::collections::BTreeSet;
use std::io;
use std::ops::Bound;

/// Where a blob stands on this peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// All of it.
    Here,
    /// A neighbour is sending it, or will when its turn comes.
    Fetching,
    /// It would cost money, and nobody here has asked for it.
    OnRequest,
    /// It is wanted, and no peer in reach has it.
    Waiting,
    /// The disk has no room for it.
    NoRoom,
}

/// What this site's link costs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tariff {
    /// Only previews cross it unasked.
    pub is_metered: bool,
    /// Nothing crosses it, since what is left of the budget is for text.
    pub is_near_budget: bool,
}

/// A driver hands it whatever has happened, calls [`Keeper::advance`], and sends what that returns.
pub struct Keeper<D> {
    catalog: Catalog,
    store: Store<D>,
    exchange: Exchange,
    /// None until it is told.
    tariff: Option<Tariff>,
    /// Every table that this peer should have could be read.
    is_complete: bool,
    are_aims_stale: bool,
    /// The next range to verify.
    scrubbed: Option<(Blob, u32)>,
}

impl<D: Disk> Keeper<D> {
    /// It knows no table and no neighbour yet, and has not looked at the disk.
    pub fn new(disk: D) -> Keeper<D> {
        let ((catalog, exchange, tariff), store) = (Default::default(), Store::new(disk));
        Keeper { catalog, store, exchange, tariff, is_complete: false, are_aims_stale: true, scrubbed: None }
    }

    /// Finds out what is on the disk, unless that is known. Until it succeeds, nothing is written.
    pub fn load(&mut self) {
        if !self.store.is_loaded() {
            match self.store.load() {
                Ok(()) => self.store.blobs().iter().for_each(|&blob| self.exchange.note_change(blob)),
                Err(error) => tracing::warn!("cannot list the attachments on this disk: {error}"),
            }
            self.are_aims_stale = true;
        }
    }

    /// The files.
    pub fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    /// Their bytes.
    pub fn store(&self) -> &Store<D> {
        &self.store
    }

    /// Takes in the tables that have changed. Nothing is deleted unless all that this peer should have `are_complete`.
    pub fn read_tables(&mut self, tables: Vec<Reading>, are_complete: bool) {
        if !tables.is_empty() {
            self.catalog.read(tables);
        }
        (self.is_complete, self.are_aims_stale) = (are_complete, true);
    }

    /// It holds until the first [`Keeper::set_neighbours`], which may come after the first files are listed.
    pub fn presume_metered(&mut self, is_metered: bool) {
        self.are_aims_stale |= self.tariff.is_none();
        self.tariff.get_or_insert(Tariff { is_metered, is_near_budget: false });
    }

    /// All that this peer has now.
    pub fn set_neighbours(&mut self, neighbours: &[Neighbour], tariff: Tariff) {
        self.are_aims_stale |= self.tariff.replace(tariff) != Some(tariff);
        // The link is called metered only once the roster says so, and this site may know it sooner.
        let priced =
            |&it: &Neighbour| Neighbour { is_metered: it.is_metered || tariff.is_metered && !it.is_local, ..it };
        self.exchange.set_neighbours(
            &self.store,
            &Vec::from_iter(neighbours.iter().map(priced)),
            tariff.is_near_budget,
        );
    }

    /// On the link to one of those.
    pub fn handle(&mut self, happening: Happening) {
        self.exchange.handle(&mut self.store, happening);
    }

    /// Makes uploads the bytes of `entry`, durably. Call it before the entry is written, so that none is ever without them.
    pub fn take_in(&mut self, entry: &Entry, drafts: &[Draft]) -> io::Result<()> {
        self.are_aims_stale = true;
        for blob in BTreeSet::from_iter(entry.contents.blobs().filter(|blob| blob.size() > 0)) {
            let draft = drafts.iter().find(|draft| draft.blob == blob);
            if (draft.is_some() || self.store.is_whole(blob)) && !self.store.has_note(blob, Note::Added(entry.id)) {
                // Other sites may have deleted it since it was last added.
                self.store.forget(blob, Note::Delivered)?;
                let line = if blob == entry.contents.file { entry.line() } else { String::new() };
                self.store.note(blob, Note::Added(entry.id), &line)?;
            }
            self.exchange.note_change(blob);
            draft.map_or(Ok(()), |draft| self.store.adopt(draft))?;
        }
        Ok(())
    }

    /// The additions made here that no line names, though their bytes are here. If this peer has every table, and all are
    /// current, then the fleet has lost those lines, as with a disk or the abandoned side of a fork.
    pub fn unlisted(&self) -> Vec<Entry> {
        let unnamed = |(blob, note)| match note {
            Note::Added(id) if !self.catalog.names(id) && self.store.is_whole(blob) => {
                Entry::parse(&self.store.text_of(blob, note)?).filter(|it| (it.id, it.contents.file) == (id, blob))
            }
            _ => None,
        };
        self.store.all_notes().filter_map(unnamed).collect()
    }

    /// For an [unlisted](Keeper::unlisted) addition. Returns whether a later try has added the same file, and then forgets it.
    pub fn forget_if_retried(&mut self, entry: &Entry) -> bool {
        let is_named = |note| matches!(note, Note::Added(id) if self.catalog.names(id));
        let has_it = |it: &Entry| it.path == entry.path && it.contents.file == entry.contents.file;
        let is_retried = self.store.notes(entry.contents.file).any(is_named) && self.catalog.entries().any(has_it);
        for blob in entry.contents.blobs().filter(|_| is_retried) {
            self.are_aims_stale |= self.store.forget(blob, Note::Added(entry.id)).is_ok();
        }
        is_retried
    }

    /// Makes a blob of bytes that have come from another peer by no link, durably.
    pub fn receive(&mut self, draft: &Draft) -> io::Result<()> {
        self.are_aims_stale = true;
        self.exchange.note_change(draft.blob);
        self.store.adopt(draft)
    }

    /// Has it fetched ahead of others, over any link, or withdraws that.
    pub fn request(&mut self, blob: Blob, is_wanted: bool) -> io::Result<()> {
        self.are_aims_stale = true;
        if is_wanted && !self.store.is_whole(blob) {
            self.exchange.try_again();
            self.store.note(blob, Note::Requested, "")
        } else {
            self.store.forget(blob, Note::Requested)
        }
    }

    /// A read of it has failed. Whatever is damaged is fetched again, over any link, since somebody wants it.
    pub fn suspect(&mut self, blob: Blob) {
        if self.store.blobs().contains(&blob) {
            self.store.examine(blob);
            self.exchange.note_change(blob);
            let _or_when_asked = self.request(blob, true);
        }
    }

    /// Verifies so many ranges, going on from the last call or else from `start`. Returns false when it has passed the last blob.
    pub fn scrub(&mut self, start: Option<Blob>, ranges: u32) -> bool {
        let after = |store: &Store<D>, bound| store.blobs().range((bound, Bound::Unbounded)).next().map(|&it| (it, 0));
        let mut next = self.scrubbed.or_else(|| after(&self.store, start.map_or(Bound::Unbounded, Bound::Included)));
        for _ in 0..ranges {
            let Some((blob, range)) = next else { break };
            let is_sound = self.store.is_whole(blob) && self.store.slice(blob, range).is_some();
            if !is_sound {
                self.exchange.note_change(blob);
            }
            let has_more = is_sound && range + 1 < blob.ranges();
            next = if has_more { Some((blob, range + 1)) } else { after(&self.store, Bound::Excluded(blob)) };
        }
        self.scrubbed = next;
        next.is_some()
    }

    /// Whether the disk is full or failing. Call [`Keeper::try_again`] now and then while that is so.
    pub fn is_held_up(&self) -> bool {
        self.exchange.lacks_room() || self.store.is_held_up()
    }

    /// Room may have been made.
    pub fn try_again(&mut self) {
        self.store.try_again().into_iter().for_each(|blob| self.exchange.note_change(blob));
        self.exchange.try_again();
    }

    /// Does all that is due, and returns the messages to send.
    pub fn advance(&mut self) -> Vec<(Pipe, Vec<u8>)> {
        let undelivered = self.exchange.aims().undelivered.iter().copied();
        for blob in Vec::from_iter(undelivered.filter(|&blob| self.exchange.reach(blob) == Reach::AnotherSite)) {
            self.are_aims_stale |= self.store.note(blob, Note::Delivered, "").is_ok();
        }
        if std::mem::take(&mut self.are_aims_stale) {
            let aims = self.aims();
            self.exchange.set_aims(aims);
        }
        let doomed = self.exchange.aims().doomed.iter().copied().filter(|&blob| self.store.knows(blob));
        for blob in Vec::from_iter(doomed.filter(|&blob| self.is_complete && !self.exchange.is_sought(blob))) {
            let _or_next_time = self.store.delete(blob);
            self.exchange.note_change(blob);
            self.exchange.try_again();
        }
        let mut out = Vec::new();
        self.exchange.advance(&mut self.store, &mut out);
        out
    }

    fn aims(&mut self) -> Aims {
        let mut aims = Aims::default();
        let (spare, first) =
            (Want { urgency: Urgency::Spare, over: Over::Unmetered }, |urgency| Want { urgency, over: Over::Any });
        let over = if self.tariff.unwrap_or_default().is_metered { Over::Unmetered } else { Over::Any };
        for entry in self.catalog.live().values().chain(self.catalog.trash().values()).flat_map(|file| file.entries()) {
            for blob in entry.contents.blobs().filter(|blob| blob.size() > 0) {
                if self.store.is_whole(blob) {
                    let _or_next_time = self.store.forget(blob, Note::Requested);
                }
                let want = match entry.state {
                    State::Live if entry.contents.preview == Some(blob) => first(Urgency::Preview),
                    State::Live if self.store.has_note(blob, Note::Requested) => first(Urgency::Requested),
                    State::Live if entry.contents.file == blob => Want { urgency: Urgency::Ordinary, over },
                    _ => spare,
                };
                aims.wants.entry(blob).and_modify(|other| *other = other.and(want)).or_insert(want);
                if entry.state == State::Live
                    && self.reach(blob).is_some()
                    && !self.store.has_note(blob, Note::Delivered)
                {
                    aims.undelivered.insert(blob);
                }
            }
        }
        let is_pinned = |blob| {
            self.store.notes(blob).any(|it| matches!(it, Note::Added(id) if self.catalog.emptying_of(id).is_none()))
        };
        let emptied = self.catalog.emptied().flat_map(|entry| entry.contents.blobs());
        aims.doomed = emptied.filter(|&blob| !self.catalog.keeps(blob) && !is_pinned(blob)).collect();
        aims
    }

    /// Where it stands.
    pub fn progress(&self, blob: Blob) -> Progress {
        match self.exchange.aims().wants.get(&blob) {
            _ if self.store.is_whole(blob) => Progress::Here,
            _ if self.exchange.is_unwritable(blob) => Progress::NoRoom,
            _ if self.exchange.is_coming(blob) => Progress::Fetching,
            Some(Want { over: Over::Any, .. }) => Progress::Waiting,
            _ => Progress::OnRequest,
        }
    }

    /// How far it has got. None unless it was added here.
    pub fn reach(&self, blob: Blob) -> Option<Reach> {
        self.store.notes(blob).find(|note| matches!(note, Note::Added(_)))?;
        Some(if self.store.has_note(blob, Note::Delivered) { Reach::AnotherSite } else { self.exchange.reach(blob) })
    }

    /// How much of an undelivered blob has set out from this peer for another site, since its start.
    pub fn sent_bytes(&self, blob: Blob) -> u64 {
        self.exchange.sent_bytes(blob)
    }
}
