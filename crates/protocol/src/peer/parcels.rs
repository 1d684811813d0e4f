//! Writing and reading [parcels](crate::replication::parcels): the order in which the ledger, the council and the documents
//! hear of one.

use super::events::hear_of_revert;
use super::replica::Replica;
use super::submissions::Purpose;
use super::{Inspector, Peer, conflicts, folders, post};
use crate::api::{Awaited, BadParcel, Correspondence, Enclosures, Packed, Unpacked};
use crate::change::DocId;
use crate::documents::folders::{note_arrivals, note_owed_nothing};
use crate::hidden;
use crate::identity::{Key, PeerId};
use crate::ledger::{BadUpdate, Ledger, Member, Motion, Standing};
use crate::naming::{is_hidden, table_of};
use crate::replication::claims::is_a_barrier;
use crate::replication::parcels::{self, Book, Greeting, Letter, Section};
use crate::seals::Audience;
use driftline_text::Version;
use std::collections::BTreeSet;
use std::time::Duration;

/// A pause in typing, and a little more.
const SEALS_TRAIL_BY: Duration = Duration::from_secs(4);

/// The sites that this peer has packed for or heard from, by name.
pub fn correspondence(Inspector(peer, _): &mut Inspector) -> Vec<Correspondence> {
    let mut all = Vec::from_iter(Book::all(&mut peer.env.store).iter().map(Book::summary));
    all.sort_by(|a, b| a.site.cmp(&b.site));
    all
}

/// What that site awaits of the feature whose tables have this name.
pub fn awaited_by(Inspector(peer, _): &mut Inspector, site: &str, table: &str) -> Awaited {
    let Some(ledger) = peer.council.ledger() else { return Awaited::default() };
    let (wishes, lacks) = parcels::awaited(&mut peer.replica.access(&mut peer.env), ledger, site);
    let (documents, mut lines) = (&mut peer.replica.documents, Vec::new());
    let is_its = |&doc: &DocId| table_of(documents.identity(doc)).is_some_and(|(name, _)| name == table);
    for doc in Vec::from_iter(documents.catalog.docs().filter(is_its)) {
        let all = hidden::lines(&mut peer.env, documents, doc).unwrap_or_default().into_iter();
        lines.extend(all.filter(|line| lacks(documents.identity(doc), line.id)).map(|line| line.text));
    }
    Awaited { lines, wishes }
}

/// Whether edits that were just made here are about to get their [seals](crate::seals). A pack that leaves without those
/// would show no conflict until the next one.
pub fn are_seals_due(Inspector(peer, _): &Inspector) -> bool {
    !peer.council.status().quorum && peer.replica.seals.author.deadline() <= peer.env.now + SEALS_TRAIL_BY
}

fn joined(peer: &Peer) -> Result<(&Ledger, &Member), BadParcel> {
    peer.council.ledger().zip(peer.me().filter(|me| !me.standing.is_final())).ok_or(BadParcel::NotJoined)
}

pub(super) fn pack(peer: &mut Peer, site: &str, max_bytes: usize, enclosures: Enclosures) -> Result<Packed, BadParcel> {
    conflicts::publish_for(peer, Audience::Listening);
    let (ledger, me) = joined(peer)?;
    if site != me.profile.site && ledger.roster().iter().any(|it| it.profile.site == site) {
        post::gather(peer);
    }
    let (ledger, me) = joined(peer)?;
    let neighbours =
        peer.links.iter().filter(|link| peer.network.is_alive(link.id())).filter_map(|link| link.neighbour);
    let mut present = BTreeSet::from_iter(peer.network.contact().iter().chain(neighbours).chain([me.id]));
    present.retain(|&other| ledger.roster().get(other).is_some_and(|it| it.profile.site == me.profile.site));
    let (me, is_cut_off) = (me.clone(), !peer.council.status().quorum);
    let (rows, motions) = peer.council.for_a_parcel(peer.env.now, me.id);
    let (book, roll_call) = (Book::load(&mut peer.env.store, site), post::roll_call(peer));
    let answer = book.question().and_then(|question| peer.council.answer(question));
    let Replica { documents, names, .. } = &mut peer.replica;
    names.refresh(&mut peer.env, documents);
    let (chosen, foreseen) = (peer.config.folders.clone(), book.chosen().map(|it| names.needs_of(it)));
    let present = present.into_iter().collect();
    let greeting = Greeting { present, rows, motions, is_cut_off, roll_call, answer, enclosures, chosen, foreseen };
    let ledger = peer.council.ledger().expect("it has joined");
    let docs = &mut peer.replica.access(&mut peer.env);
    parcels::pack(docs, (ledger, &me, &peer.config.secret), (site, max_bytes), greeting)
}

pub(super) fn unpack(peer: &mut Peer, parcel: &[u8]) -> Result<Unpacked, BadParcel> {
    let (ledger, me) = joined(peer)?;
    let opened = parcels::open(parcel, ledger, me, &peer.config.secret)?;
    let (read, mut letter) = (ledger.index(), read_ledger(peer, opened.sender, &opened.plain)?);
    conflicts::publish_for(peer, Audience::Listening);
    let (ledger, _) = joined(peer)?;
    let sender = ledger.roster().by_key(&opened.sender).ok_or(BadParcel::Stranger)?;
    let (from, site, number) = (sender.profile.name.clone(), sender.profile.site.clone(), letter.stamp);
    let (sender, book) = (sender.id, Book::load(&mut peer.env.store, &site));
    let has_gathered = post::gather(peer);
    let unpacked = Unpacked { from, site, number, part: opened.part, ..Unpacked::default() };
    let mut reading = Reading { peer, book, unpacked, changed: BTreeSet::new(), has_moved: false };
    reading.hear(sender, &mut letter);
    for piece in std::mem::take(&mut letter.pieces) {
        let long = reading.book.add_piece(&mut reading.peer.env.store, sender, piece);
        long.into_iter().for_each(|packed| reading.take_kept(sender, &packed));
    }
    reading.take_or_keep(sender, letter, &opened.packed);
    // What has waited for a folder may have got that from a shipmate.
    reading.has_moved |= reading.peer.council.ledger().is_some_and(|it| it.index() > read) || has_gathered;
    reading.retry_waiting();
    Ok(reading.finish(read))
}

/// Takes the ledger of a bundle from that key, if this peer's reaches far enough, and returns the rest. An error changes nothing.
fn read_ledger(peer: &mut Peer, key: Key, plain: &[u8]) -> Result<Letter, BadParcel> {
    let (ledger, _) = joined(peer)?;
    let sender = ledger.roster().by_key(&key);
    let expelled = BadParcel::Expelled(sender.map_or("a laptop", |it| &it.profile.name).into());
    if sender.is_some_and(|it| it.standing.is_final()) {
        return Err(expelled);
    }
    let (is_known, limits) = (sender.is_some(), &peer.env.thresholds.limits);
    let mut letter = Letter::decode(plain, ledger, &peer.replica.documents, limits).map_err(|_| BadParcel::Damaged)?;
    if ledger.trail().rules_out(letter.read) {
        return Err(BadParcel::Fork);
    }
    let Some(update) = letter.update.take().filter(|_| letter.index() > ledger.index()) else { return Ok(letter) };
    match peer.council.learn(&mut peer.env.store, key, update) {
        Ok(()) => peer.read_ledger(None),
        Err(BadUpdate::Gap) => {}
        Err(BadUpdate::Malformed) => return Err(BadParcel::Damaged),
        Err(BadUpdate::OtherFleet) => return Err(BadParcel::OtherFleet),
        Err(BadUpdate::SenderExpelled) => return Err(expelled),
        Err(BadUpdate::Forged) if !is_known => return Err(BadParcel::Stranger),
        Err(BadUpdate::Fork | BadUpdate::Forged) => return Err(BadParcel::Fork),
    }
    Ok(letter)
}

/// One parcel being read, with the long bundles that it completes and those that have waited for it.
struct Reading<'a> {
    peer: &'a mut Peer,
    book: Book,
    unpacked: Unpacked,
    changed: BTreeSet<DocId>,
    /// Something has come that a bundle may have waited for.
    has_moved: bool,
}

impl Reading<'_> {
    /// What a letter says of its sender does not depend on the ledger, and lets the answer mend whatever else it lacks.
    fn hear(&mut self, from: PeerId, letter: &mut Letter) {
        let peer = &mut *self.peer;
        let Some(sender) = peer.council.ledger().and_then(|it| it.roster().get(from)) else { return };
        if letter.holdings.as_ref().is_some_and(|(it, _)| peer.replica.documents.streams.is_outrun_by(&it.beyond)) {
            hear_of_revert(peer, sender.profile.key);
        }
        let Some(ledger) = peer.council.ledger() else { return };
        self.book.hear(&mut peer.env.store, ledger, from, letter, (peer.env.wall, peer.council.age(peer.env.now)));
        peer.council.note_present(peer.env.now, self.book.present());
    }

    fn decode_kept(&mut self, from: PeerId, packed: &[u8]) -> Option<Letter> {
        let (key, read) =
            self.peer.council.ledger().and_then(|it| Some((it.roster().get(from)?.profile.key, it.index())))?;
        let letter = read_ledger(self.peer, key, &parcels::unpack_long(packed).ok()?).ok()?;
        self.has_moved |= self.peer.council.ledger()?.index() > read;
        Some(letter)
    }

    fn take_kept(&mut self, from: PeerId, packed: &[u8]) {
        let Some(mut letter) = self.decode_kept(from, packed) else { return self.unpacked.is_outdated = true };
        self.peer.env.counts.bump("long bundle taken");
        self.hear(from, &mut letter);
        self.take_or_keep(from, letter, packed);
    }

    fn take_or_keep(&mut self, from: PeerId, mut letter: Letter, packed: &[u8]) {
        let stamp = letter.stamp;
        self.unpacked.enclosed.extend(letter.enclosures.drain(..).map(Into::into));
        self.unpacked.acknowledgements += letter.rows.len();
        if self.take(from, letter) {
            self.book.note_taken(&mut self.peer.env.store, packed);
        } else {
            self.peer.env.counts.bump("parcel waits");
            self.book.wait(&mut self.peer.env.store, from, stamp, packed);
        }
    }

    fn retry_waiting(&mut self) {
        let Unpacked { is_outdated, not_held, .. } = self.unpacked;
        while std::mem::take(&mut self.has_moved) {
            for waiting in self.book.waiting() {
                let packed = Book::waiting_bytes(&mut self.peer.env.store, waiting);
                let letter = packed.and_then(|packed| self.decode_kept(waiting.from, &packed));
                if letter.is_none_or(|letter| self.take(waiting.from, letter)) {
                    self.peer.env.counts.bump("parcel ends its wait");
                    self.book.stop_waiting(&mut self.peer.env.store, waiting);
                }
            }
        }
        (self.unpacked.is_outdated, self.unpacked.not_held) = (is_outdated, not_held);
    }

    /// Returns false if some of it waits. To take a letter again does no harm.
    fn take(&mut self, from: PeerId, mut letter: Letter) -> bool {
        let Ok((ledger, me)) = joined(self.peer) else { return true };
        let has_text = !letter.sections.is_empty() || letter.holds.is_some() || letter.listing.is_some();
        if letter.index() > ledger.index() {
            return !has_text && letter.rows.is_empty() && letter.motions.is_none();
        }
        let (mut claimed, mut passes) = (Version::default(), me.is_member() && ledger.roster().is_member(from));
        for (_, claim) in ledger.claims_after(letter.index()) {
            // That may have changed what any change means.
            passes &= !is_a_barrier(&claim);
            claimed.merge(&claim.ids);
        }
        self.sponsor(from, &letter);
        let motions = letter.motions.take().filter(|batch| batch.from == from);
        self.peer.council.take_from_a_parcel(self.peer.env.now, std::mem::take(&mut letter.rows), motions);
        letter.presence.answer.iter().for_each(|answer| self.peer.council.take_answer(self.peer.env.now, from, answer));
        self.unpacked.is_outdated |= has_text && !passes;
        !(has_text && passes) || self.take_documents(from, letter, &claimed)
    }

    /// Puts the return of the removed peers at the sender's site to the council, if it has read of their removal.
    fn sponsor(&mut self, from: PeerId, letter: &Letter) {
        let Peer { council, submissions, env, .. } = self.peer;
        let (Some(roster), epoch) = (council.ledger().map(Ledger::roster), letter.presence.epoch) else { return };
        let asks = |it: &&Member| {
            (it.standing == Standing::Removed && it.epoch <= epoch && letter.presence.peers.contains(&it.id.0.into()))
                && roster.get(from).is_some_and(|sender| sender.profile.site == it.profile.site)
        };
        for (guest, name) in Vec::from_iter(roster.iter().filter(asks).map(|it| (it.id, it.profile.name.clone()))) {
            if !submissions.is_pending(Purpose::Parcel(guest)) {
                env.counts.bump("return asked by parcel");
                submissions.submit(env.now, council, Purpose::Parcel(guest), guest, Motion::Return { epoch });
            }
            if !self.unpacked.returning.contains(&name) {
                self.unpacked.returning.push(name);
            }
        }
    }

    /// Returns false if some of it waits.
    fn take_section(&mut self, mut section: Section, letter: &Letter, claimed: &Version) -> bool {
        let peer = &mut *self.peer;
        let begun = parcels::begin_copy(&mut peer.replica.access(&mut peer.env), &mut section);
        let Some((doc, copy)) = begun else {
            self.unpacked.not_held += usize::from(!is_hidden(&section.identity));
            return peer.replica.documents.holding.selection().covers(&section.identity);
        };
        let (level, was_whole) = (peer.replica.documents.level(doc).index, peer.replica.documents.is_whole(doc));
        let has_copy = copy.is_some_and(|copy| peer.replica.install(&mut peer.env, copy).is_ok());
        peer.spread_events();
        let outcome = parcels::take_changes(&mut peer.replica.access(&mut peer.env), doc, section, letter, claimed);
        peer.spread_events();
        let Replica { documents, recovery, .. } = &mut peer.replica;
        outcome.level.iter().for_each(|level| documents.raise_level(&mut peer.env, doc, level));
        let stranded = |documents: &crate::documents::Documents| documents.stranded.get(doc).map(|it| it.changes);
        let before = stranded(documents);
        outcome.old_copy.into_iter().for_each(|theirs| recovery.merge(&mut peer.env, documents, theirs));
        let carries = stranded(documents) > before;
        peer.env.counts.add("old copy carried from a parcel", carries.into());
        self.changed.extend((has_copy || outcome.has_new_changes || carries).then_some(doc));
        self.has_moved |= outcome.has_new_changes || documents.level(doc).index > level || has_copy && !was_whole;
        self.unpacked.carries |= carries;
        self.unpacked.is_outdated |= outcome.is_outdated;
        peer.spread_events();
        !outcome.waits
    }

    /// Returns false if the folders that it lists may yet come to be sought.
    fn take_listing(&mut self, letter: &Letter) -> bool {
        let Some(listing) = &letter.listing else { return true };
        let before = self.peer.replica.documents.holding.selection().clone();
        let fits = folders::join_from_a_parcel(self.peer, &listing.part, listing.at, &listing.documents);
        let held = self.peer.replica.documents.holding.selection();
        self.peer.env.counts.add("folder joined by parcel", (*held != before).into());
        self.has_moved |= *held != before;
        !fits || held.includes(&listing.part)
    }

    fn take_documents(&mut self, from: PeerId, mut letter: Letter, claimed: &Version) -> bool {
        // The names come before the listing, and the documents that it lists after it.
        let selection = self.peer.replica.documents.holding.selection();
        let sections = std::mem::take(&mut letter.sections).into_iter();
        let (held, others): (Vec<_>, Vec<_>) = sections.partition(|it| selection.covers(&it.identity));
        let mut waits = false;
        held.into_iter().for_each(|section| waits |= !self.take_section(section, &letter, claimed));
        waits |= !self.take_listing(&letter);
        others.into_iter().for_each(|section| waits |= !self.take_section(section, &letter, claimed));
        let peer = &mut *self.peer;
        note_arrivals(&mut peer.env.store, &mut peer.replica.documents);
        // A folder can be joined only from a list that is as new as the held checkpoint, and a shipmate's is no newer.
        let may_hold = !peer.replica.documents.holding.is_filling() && !post::is_gathering(peer);
        if may_hold && let Some(checkpoint) = parcels::checkpoint_held(&peer.replica.access(&mut peer.env), &letter) {
            self.has_moved |= peer.replica.hold_as_told(&mut peer.env, checkpoint).is_ok();
        }
        let held = peer.replica.documents.progress.held().index;
        let is_held = letter.holds.as_ref().map(|holds| held >= holds.at);
        if is_held == Some(true) {
            self.book.stop_waiting_before(&mut peer.env.store, from, letter.stamp);
        }
        peer.has_read_a_parcel = true;
        // A peer with more folders than the writer's is never told that it holds a checkpoint.
        let selection = peer.replica.documents.holding.selection();
        let speaks_for_all = letter.holds.is_some_and(|holds| holds.folders.includes(selection));
        if speaks_for_all && is_held == Some(true) && !waits {
            note_owed_nothing(&mut peer.env.store, &mut peer.replica.documents);
        }
        !waits && (is_held == Some(true) || !speaks_for_all)
    }

    /// The ledger had been `read` so far at first.
    fn finish(self, read: crate::change::Index) -> Unpacked {
        let Reading { peer, mut book, unpacked, changed, .. } = self;
        let (waits, documents) = (book.waiting().iter().any(|it| it.stamp == unpacked.number), &peer.replica.documents);
        if let Some(me) = peer.me().map(|it| it.id) {
            let is_behind = peer.council.ledger().is_some_and(|it| documents.progress.held().index < it.newest().index);
            let is_unserved = waits || is_behind || documents.holding.sought() != documents.holding.selection();
            let documents = (is_unserved && !post::is_gathering(peer)).then_some(documents);
            book.bulletin.note_reader(me, documents, &peer.config.folders);
            book.note_arrivals(me);
            book.bulletin.publish(me);
        }
        book.save(&mut peer.env.store);
        post::summarise(peer, &book);
        let Replica { documents, names, .. } = &mut peer.replica;
        names.refresh(&mut peer.env, documents);
        let shown = changed.into_iter().map(|doc| documents.identity(doc)).filter(|it| !is_hidden(it));
        Unpacked {
            documents: shown.map(|identity| names.name_of(identity).into()).collect(),
            has_ledger: peer.council.ledger().is_some_and(|it| it.index() > read),
            waits,
            is_removed: peer.me().is_some_and(|me| me.standing == Standing::Removed),
            pieces: book.summary().arriving,
            ..unpacked
        }
    }
}
