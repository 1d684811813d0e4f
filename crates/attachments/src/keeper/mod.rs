//! One peer's attachments, as a state machine: what it wants, and what it keeps. `fate` has the rule by which it deletes bytes.

mod fate;
mod post;

pub use post::Owed;

use crate::catalog::{Catalog, Entry, Reading, State};
use crate::exchange::{Aim, Exchange, Over, Urgency, Want};
use crate::store::{Disk, Draft, Note, Store};
use crate::{Blob, Reach};
use driftline_protocol::identity::PeerId;
use driftline_protocol::network::background::{Happening, Neighbour, Pipe};
use driftline_protocol::selection::Selection;
use std::collections::{BTreeMap, BTreeSet};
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

/// Ends the line in the note of an addition, if whoever moves the file to another folder will leave a mark.
const MOVES_ARE_MARKED: &str = "\tmarked";

/// How the peer stood when its tables were read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Vantage {
    /// The folders whose tables it has, or is getting.
    pub held: Selection,
    /// Every one of those could be read.
    pub is_complete: bool,
    /// It holds all of the newest checkpoint that it knows, and its tables show that.
    pub is_current: bool,
    /// See [`Tables::setbacks`](driftline_protocol::Tables::setbacks).
    pub setbacks: u64,
}

/// The peers whose copies do not count as another site's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Crew {
    /// They are at this site, or have been.
    pub here: BTreeSet<PeerId>,
    /// They are retired or revoked.
    pub gone: BTreeSet<PeerId>,
    /// Those of them that are revoked.
    pub revoked: BTreeSet<PeerId>,
    /// How often each has had another folder take its place, such as a backup, by the ledger. That may lack what the earlier one had.
    pub replacements: BTreeMap<PeerId, usize>,
}

impl Crew {
    fn is_elsewhere(&self, peer: PeerId) -> bool {
        !self.here.contains(&peer) && !self.gone.contains(&peer)
    }
}

/// A driver hands it whatever has happened, calls [`Keeper::advance`], and sends what that returns.
pub struct Keeper<D> {
    catalog: Catalog,
    store: Store<D>,
    exchange: Exchange,
    /// None until it is told.
    tariff: Option<Tariff>,
    vantage: Vantage,
    crew: Crew,
    /// The ids of the additions that have been taken in, and whose lines have yet to be read.
    adding: BTreeSet<u64>,
    /// They go as soon as no neighbour asks for them.
    doomed: BTreeSet<Blob>,
    /// Those whose aims may have to change.
    stale: BTreeSet<Blob>,
    /// The same, but the disk has not taken a note of them.
    unnoted: BTreeSet<Blob>,
    /// The same for all.
    are_aims_stale: bool,
    /// The next range to verify.
    scrubbed: Option<(Blob, u32)>,
    /// What other sites have asked for by parcel, with how many parcels each request has taken.
    errands: BTreeMap<u64, u8>,
}

impl<D: Disk> Keeper<D> {
    /// It knows no table and no neighbour yet, and has not looked at the disk.
    pub fn new(disk: D) -> Keeper<D> {
        let (catalog, exchange, tariff, vantage, crew, adding, doomed, stale, unnoted, scrubbed) = Default::default();
        let (store, are_aims_stale) = (Store::new(disk), true);
        Keeper {
            catalog,
            store,
            exchange,
            tariff,
            vantage,
            crew,
            adding,
            doomed,
            stale,
            unnoted,
            are_aims_stale,
            scrubbed,
            errands: BTreeMap::new(),
        }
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

    /// Takes in the tables that have changed. The others must be as they were at that `vantage`.
    pub fn read_tables(&mut self, tables: Vec<Reading>, vantage: Vantage) {
        self.catalog.read(tables, &vantage.held);
        self.adding.retain(|&id| !self.catalog.names(id));
        (self.vantage, self.are_aims_stale) = (vantage, true);
    }

    /// The same, given only what has been appended to them. It does nothing, and returns None, unless that is only new files.
    pub fn read_appended(&mut self, tables: Vec<Reading>, vantage: &Vantage) -> Option<Vec<Entry>> {
        let added = (*vantage == self.vantage).then(|| self.catalog.read_appended(tables)).flatten()?;
        self.adding.retain(|&id| !self.catalog.names(id));
        self.stale.extend(added.iter().flat_map(|entry| entry.contents.blobs()));
        Some(added)
    }

    /// As the roster has it.
    pub fn set_crew(&mut self, crew: Crew) {
        self.are_aims_stale |= self.crew != crew;
        self.crew = crew;
    }

    fn note_change(&mut self, blob: Blob) {
        self.stale.insert(blob);
        self.exchange.note_change(blob);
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
    /// If this fails, or the entry is refused, [take it back](Keeper::take_back).
    pub fn take_in(&mut self, entry: &Entry, drafts: &[Draft]) -> io::Result<()> {
        self.adding.extend((!self.catalog.names(entry.id)).then_some(entry.id));
        for blob in BTreeSet::from_iter(entry.contents.blobs().filter(|blob| blob.size() > 0)) {
            let draft = drafts.iter().find(|draft| draft.blob == blob);
            self.note_change(blob);
            let is_new =
                (draft.is_some() || self.store.is_whole(blob)) && !self.store.has_note(blob, Note::Added(entry.id));
            if is_new {
                // While this peer sees it listed, no other can have deleted it. Otherwise they may have.
                let is_delivered = self.catalog.uses(blob).next().is_some() && self.judge(blob).delivered.is_some();
                self.note_delivery(blob, is_delivered)?;
                // Bytes with no note would pass for ones that came from another site.
                if !is_delivered {
                    self.store.note(blob, Note::Carried, "")?;
                }
            }
            // The bytes come first, since the note of an addition that lacks them tells of damage.
            draft.map_or(Ok(()), |draft| self.store.adopt(draft))?;
            if is_new {
                let line = if blob == entry.contents.file { entry.line() + MOVES_ARE_MARKED } else { String::new() };
                self.store.note(blob, Note::Added(entry.id), &line)?;
            }
        }
        Ok(())
    }

    /// Forgets an addition whose entry is sure not to have been written, and deletes those of its blobs that were `new` here.
    pub fn take_back(&mut self, entry: &Entry, new: &[Blob]) -> io::Result<()> {
        if !self.adding.remove(&entry.id) {
            return Ok(());
        }
        for blob in entry.contents.blobs() {
            self.note_change(blob);
            self.store.forget(blob, Note::Added(entry.id))?;
            if new.contains(&blob) && !self.catalog.keeps(blob) && !self.exchange.is_sought(blob) {
                self.store.delete(blob)?;
            }
        }
        self.store.sync()
    }

    /// Puts what is known now in the place of all that was noted of its deliveries.
    fn note_delivery(&mut self, blob: Blob, is_delivered: bool) -> io::Result<()> {
        let new = is_delivered.then(|| Note::Delivered(self.doubts(blob)));
        new.map_or(Ok(()), |note| self.store.note(blob, note, ""))?;
        let is_old = |it: &Note| match it {
            Note::Delivered(_) => Some(*it) != new,
            Note::Carried | Note::CarriedFor(..) => is_delivered,
            _ => false,
        };
        Vec::from_iter(self.store.notes(blob).filter(is_old)).into_iter().try_for_each(|it| self.store.forget(blob, it))
    }

    /// The additions made here whose bytes are here, and of which the tables that this peer has show no trace. If those are
    /// complete and current, then the fleet has lost their lines, as with a disk or the abandoned side of a fork.
    pub fn unlisted(&self) -> Vec<Entry> {
        let held = &self.vantage.held;
        let has_a_trace = |id, blob| {
            self.catalog.names(id)
                || !held.is_all() && self.catalog.has_sent_away(id)
                || self.catalog.orders(blob).iter().any(|it| it.id == id)
        };
        let lost = |(blob, note)| match note {
            Note::Added(id) if !has_a_trace(id, blob) && self.store.is_whole(blob) => {
                let line = self.store.text_of(blob, note)?;
                let would_show =
                    |it: &Entry| held.is_all() || held.has_name(&it.path) && line.ends_with(MOVES_ARE_MARKED);
                Entry::parse(&line).filter(|it| (it.id, it.contents.file) == (id, blob) && would_show(it))
            }
            _ => None,
        };
        self.store.all_notes().filter_map(lost).collect()
    }

    /// The additions made here that this peer cannot see, and has not [offered](crate::catalog::Changes::offer) since the fleet
    /// last lost lines.
    pub fn out_of_sight(&self) -> Vec<Entry> {
        let Vantage { held, setbacks, .. } = &self.vantage;
        let unseen = |(blob, note)| {
            let Note::Added(id) = note else { return None };
            (!self.catalog.names(id) && self.store.is_whole(blob)).then_some(())?;
            (!self.store.has_note(blob, Note::Offered(id ^ setbacks))).then_some(())?;
            Entry::parse(&self.store.text_of(blob, note)?).filter(|it| (it.id, it.contents.file) == (id, blob))
        };
        let notes = self.store.all_notes().take_while(|_| *setbacks > 0 && !held.is_all());
        notes
            .filter_map(unseen)
            .filter(|it| self.catalog.orders(it.contents.file).iter().all(|of| of.id != it.id))
            .collect()
    }

    /// For an addition that was [out of sight](Keeper::out_of_sight) after those `setbacks`.
    pub fn note_offered(&mut self, entry: &Entry, setbacks: u64) -> io::Result<()> {
        self.store.note(entry.contents.file, Note::Offered(entry.id ^ setbacks), "")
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
        self.note_change(draft.blob);
        self.store.adopt(draft)
    }

    /// Has it fetched ahead of others, over any link, or withdraws that.
    pub fn request(&mut self, blob: Blob, is_wanted: bool) -> io::Result<()> {
        self.stale.insert(blob);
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
            self.note_change(blob);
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
                self.note_change(blob);
            }
            let has_more = is_sound && range + 1 < blob.ranges();
            next = if has_more { Some((blob, range + 1)) } else { after(&self.store, Bound::Excluded(blob)) };
        }
        self.scrubbed = next;
        next.is_some()
    }

    /// Whether the disk is full or failing, or tables are yet to come. Call [`Keeper::try_again`] now and then while that is so.
    pub fn is_held_up(&self) -> bool {
        self.exchange.lacks_room()
            || self.store.is_held_up()
            || !self.unnoted.is_empty()
            || !self.may_delete() && !self.doomed.is_empty()
    }

    /// Room may have been made.
    pub fn try_again(&mut self) {
        self.store.try_again().into_iter().for_each(|blob| self.note_change(blob));
        self.stale.append(&mut self.unnoted);
        self.exchange.try_again();
    }

    /// Does all that is due, and returns the messages to send.
    pub fn advance(&mut self) -> Vec<(Pipe, Vec<u8>)> {
        let mut stale = std::mem::take(&mut self.stale);
        stale.append(&mut self.exchange.take_news());
        if std::mem::take(&mut self.are_aims_stale) {
            let known = self.exchange.aims().keys().chain(&self.doomed).copied().chain(self.store.known());
            stale = known.chain(self.catalog.kept_blobs()).chain(stale).collect();
        }
        stale.into_iter().filter(|blob| blob.size() > 0).for_each(|blob| self.review(blob));
        let may_delete = self.may_delete();
        for blob in Vec::from_iter(self.doomed.iter().copied().filter(|&it| may_delete && !self.exchange.is_sought(it)))
        {
            let _or_next_time = self.store.delete(blob);
            self.review(blob);
            self.exchange.note_change(blob);
            self.exchange.try_again();
        }
        let mut out = Vec::new();
        self.exchange.advance(&mut self.store, &mut out);
        out
    }

    fn may_delete(&self) -> bool {
        self.vantage.is_complete && self.vantage.is_current
    }

    /// Brings one blob's notes and its aim up to date.
    fn review(&mut self, blob: Blob) {
        if self.store.is_whole(blob) {
            let _or_next_time = self.store.forget(blob, Note::Requested);
        }
        let (mut is_noted, mut aim) = (self.spare(blob), self.judge(blob));
        let has_arrived =
            || self.exchange.reach(blob, self.when(blob)) == Reach::AnotherSite || self.has_come_by_parcel(blob);
        if aim.asks.is_some() && has_arrived() {
            is_noted &= self.note_delivery(blob, true).is_ok();
            aim = self.judge(blob);
        }
        is_noted &= !aim.is_at_stake || self.note_whom_it_is_carried_for(blob);
        self.unnoted.extend((!is_noted).then_some(blob));
        self.exchange.set_aim(blob, Aim { want: self.want(blob), ..aim });
        if self.store.knows(blob) && self.is_doomed(blob) {
            self.doomed.insert(blob)
        } else {
            self.doomed.remove(&blob)
        };
    }

    fn want(&self, blob: Blob) -> Option<Want> {
        let request = if self.store.has_note(blob, Note::Requested) { Some(0) } else { self.errand_for(blob) };
        let first = |urgency| Want { urgency, over: Over::Any, request };
        let over = if self.tariff.unwrap_or_default().is_metered { Over::Unmetered } else { Over::Any };
        let for_entry = |entry: &Entry| match entry.state {
            State::Live if entry.contents.preview == Some(blob) => first(Urgency::Preview),
            State::Live if request.is_some() => first(Urgency::Requested),
            State::Live if entry.contents.file == blob => Want { urgency: Urgency::Ordinary, over, request: None },
            _ => Want { urgency: Urgency::Spare, over: Over::Unmetered, request: None },
        };
        self.catalog.uses(blob).map(for_entry).reduce(Want::and)
    }

    /// Where it stands.
    pub fn progress(&self, blob: Blob) -> Progress {
        match self.exchange.aim(blob).want {
            _ if self.store.is_whole(blob) => Progress::Here,
            _ if self.exchange.is_unwritable(blob) => Progress::NoRoom,
            _ if self.exchange.is_coming(blob) => Progress::Fetching,
            Some(Want { over: Over::Any, .. }) => Progress::Waiting,
            _ => Progress::OnRequest,
        }
    }

    /// How far it has got. None unless it was added here, or is [at stake](Keeper::at_stake).
    pub fn reach(&self, blob: Blob) -> Option<Reach> {
        if blob.size() > 0 && self.judge(blob).is_at_stake {
            return Some(self.exchange.reach(blob, self.when(blob)).min(Reach::ThisSite));
        }
        self.store.notes(blob).find(|note| matches!(note, Note::Added(_)))?;
        Some(if self.is_delivered(blob) { Reach::AnotherSite } else { Reach::ThisPeer })
    }

    /// The blobs that are here, that somebody may need, and that no other site is known to have, whoever added them.
    pub fn at_stake(&self) -> impl Iterator<Item = Blob> {
        self.exchange.aims().iter().filter(|(_, aim)| aim.is_at_stake).map(|(&blob, _)| blob)
    }

    /// The listed files that were added here or by a shipmate, that this disk no longer has whole, and that no other site is known to have.
    pub fn ruined(&self) -> impl Iterator<Item = &Entry> {
        let lacking = self.store.all_notes().filter(|&(blob, note)| note.is_a_charge() && !self.store.is_whole(blob));
        let lacking = BTreeSet::from_iter(lacking.map(|(blob, _)| blob).filter(|&blob| !self.is_delivered(blob)));
        let needs = |it: &Entry, blob| {
            it.state == State::Live && (it.contents.file == blob || it.contents.original == Some(blob))
        };
        lacking.into_iter().filter_map(move |blob| self.catalog.uses(blob).find(|it| needs(it, blob)))
    }

    /// The entry with which this file was added here.
    pub fn addition_of(&self, blob: Blob) -> Option<Entry> {
        self.store.notes(blob).find_map(|note| Entry::parse(&self.store.text_of(blob, note)?))
    }

    /// The new files that were added here and have lost their paths to rivals, each with the path at which it is listed.
    /// Those that are [noted](Keeper::note_relinked) are left out, and so are those of folder format 12, which may be long past.
    pub fn outnamed(&self) -> Vec<(String, Entry)> {
        let is_due = |entry: &&Entry| {
            let (blob, note) = (entry.contents.file, Note::Added(entry.id));
            self.store.has_note(blob, note)
                && !self.store.has_note(blob, Note::Relinked(entry.id))
                && self.store.text_of(blob, note).is_some_and(|line| line.ends_with(MOVES_ARE_MARKED))
        };
        let rivals = self.catalog.rivals().filter(|(_, file)| !file.is_a_replacement());
        rivals.filter_map(|(path, file)| Some((path.clone(), file.entries().find(is_due)?.clone()))).collect()
    }

    /// Durably.
    pub fn note_relinked(&mut self, entry: &Entry) -> io::Result<()> {
        self.store.note(entry.contents.file, Note::Relinked(entry.id), "")
    }

    /// Whether this site's budget keeps all attachments off its link.
    pub fn is_near_budget(&self) -> bool {
        self.tariff.is_some_and(|it| it.is_near_budget)
    }

    /// Whether a newer checkpoint could let it do more. It is told of none unless the tables are read.
    pub fn awaits_checkpoint(&self) -> bool {
        let may_ask_later = || self.catalog.kept_and_emptied().chain(self.at_stake()).any(|blob| !self.may_ask(blob));
        self.catalog.is_untidy() || !self.vantage.is_current && self.catalog.has_proofs() || may_ask_later()
    }

    /// How much of an undelivered blob has set out from this peer for another site, since its start.
    pub fn sent_bytes(&self, blob: Blob) -> u64 {
        self.exchange.sent_bytes(blob)
    }
}
