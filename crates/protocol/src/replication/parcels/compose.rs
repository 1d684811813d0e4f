//! Writing all that a site has not acknowledged.

use super::super::DocAccess;
use super::super::stubs::StubRun;
use super::book::Book;
use super::cuts::{Checkpoints, MOST_EARLIER, encode_ids, short_hash};
use super::envelope::Sealer;
use super::holdings::{Holdings, name_of};
use super::letter::FORMS;
use super::roll_call::RollCall;
use super::split::{Item, LEAST_ROOM, Splitter, Topic};
use crate::api::{BadParcel, Enclosure, Enclosures, MAX_PARCEL_BYTES, Packed, Wish};
use crate::base_protocol::{self, Bundle, Head, Holds, LedgerUpdate, Levels, Listing, OldCopy, Presence};
use crate::catch_up::{NetChange, Priority, Recipient, absent, cost};
use crate::change::{Change, DocId, Index};
use crate::codec::write_change;
use crate::documents::journal;
use crate::identity::{PeerId, Secret};
use crate::ledger::{Checkpoint, Ledger, Member, Motion, MotionBatch, SignedRow};
use crate::naming::is_hidden;
use crate::selection::{Selection, folder_holding};
use crate::store::encode;
use driftline_text::{Id, Span, Version};
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// What a pack says for the council's sake.
pub struct Greeting {
    /// Who is running at this site.
    pub present: Vec<PeerId>,
    pub(crate) rows: Vec<SignedRow>,
    pub(crate) motions: MotionBatch,
    /// No quorum is in contact, so stranded changes go along for the site to carry.
    pub is_cut_off: bool,
    pub roll_call: RollCall,
    /// See [`Presence`].
    pub answer: Option<Vec<u8>>,
    pub enclosures: Enclosures,
    /// The folders that this peer's user has asked for.
    pub chosen: Selection,
    /// What the site's own choice has become, by the names here. It will seek that as soon as it has read them.
    pub foreseen: Option<Selection>,
}

/// No parcel has more than `max_bytes`. There is always one, since it acknowledges what has come.
pub fn pack(
    docs: &mut DocAccess,
    (ledger, me, secret): (&Ledger, &Member, &Secret),
    (site, max_bytes): (&str, usize),
    mut greeting: Greeting,
) -> Result<Packed, BadParcel> {
    let readers = readers_at(ledger, site);
    let reader = readers.first().ok_or_else(|| BadParcel::NoSuchSite(site.into()))?;
    if site == me.profile.site {
        return Err(BadParcel::OwnSite(site.into()));
    }
    let sealer = Sealer::new(ledger.fleet(), secret, &readers);
    let room = max_bytes.min(MAX_PARCEL_BYTES).checked_sub(sealer.overhead()).filter(|&room| room >= LEAST_ROOM);
    let room = room.ok_or_else(|| BadParcel::TooSmall(sealer.overhead() + LEAST_ROOM))?;

    let mut book = Book::load(docs.store(), site);
    let (mut theirs, mut known) = (book.holdings(ledger, &readers), Checkpoints::at_hand(ledger, docs));
    book.add_cuts_to(docs.store(), &mut known);
    let (floor, held) = (known.within(theirs.held), docs.progress.held().clone());
    book.keep_cuts(docs.store(), &floor, [&held, ledger.newest()]);
    let (told, foreseen) = (book.bulletin.wants.sought.clone(), greeting.foreseen.take());
    let sought = told.iter().chain(&foreseen).fold(theirs.folders.clone(), |all, more| all.union(more));
    let listing = list_for_joining(docs, &mut theirs, &sought);
    let wanted = wanted_subjects(docs, &book, &greeting.enclosures.owed);
    book.review_leaving(docs.store(), (&theirs, &floor.cut), |subject| wanted.contains(&subject));
    book.note_arrivals(me.id);
    book.leaving.iter().for_each(|it| theirs.add(&it.brings));

    let served = docs.holding.selection().intersection(&theirs.folders);
    let (mentioned, carried, is_cut_off) = (Checkpoints::default(), Version::default(), greeting.is_cut_off);
    let mut composer = Composer { docs, theirs: &theirs, known: &known, mentioned, carried, is_cut_off, left_out: 0 };
    let awaits_return = !me.is_member() || !readers.iter().any(|it| it.is_member());
    let awaits_holds = told.is_some() || listing.is_some();
    let mut news = if awaits_return { Vec::new() } else { composer.news(served, listing, awaits_holds) };

    // The word is one laptop's, whose shipmates may have been asleep. The ledger knows whether one holds all, and its row.
    let rest = if awaits_return { Vec::new() } else { composer.outside(&theirs.folders) };
    let members = || readers.iter().filter(|it| it.is_member());
    let full_row = members().filter(|it| it.holds_all()).map(|it| ledger.row(it.id)).max();
    let row = full_row.or(members().map(|it| ledger.row(it.id)).min()).unwrap_or_default();
    let mut by_the_row = Holdings { read: row, held: row, ..Holdings::default() };
    book.leaving.iter().for_each(|it| by_the_row.add(&Holdings { held: row, ..it.brings.clone() }));
    // Stranded changes go only to a laptop that is known to be there to claim them.
    let mut composer = Composer { theirs: &by_the_row, is_cut_off: false, ..composer };
    let mut unasked_folders = Vec::new();
    match full_row {
        Some(_) => news.extend(rest.into_iter().filter_map(|doc| composer.document(doc))),
        None => unasked_folders = composer.folders_with_news(rest),
    }
    let Composer { mut mentioned, carried, left_out, .. } = composer;

    let (number, read) = (book.begin_pack(docs.wall()), encode(&ledger.trail().bookmark()));
    let mut frame = Bundle { head: Some(Head { stamp: number, read, under_way: Vec::new() }), ..Bundle::default() };
    let update = (theirs.read < ledger.index()).then(|| ledger.update_for(&reader.profile.key, theirs.read)).flatten();
    frame.ledger = update.map(|update| LedgerUpdate { stable: mentioned.add(&update.stable), state: update.rest });
    if mentioned.len() > 0 {
        // A site that has read further may have no cut as old as the newest here, but for the one that it holds.
        let floor = known.within(if frame.ledger.is_some() { theirs.read } else { theirs.held });
        frame.cuts = Some(mentioned.encode(ledger.newest(), &floor));
    }
    let enclosed = std::mem::take(&mut greeting.enclosures.enclosed).into_iter().filter(|_| !awaits_return);
    let enclosed = Vec::from_iter(enclosed.map(enclose));
    let enclosed_count = enclosed.len();
    let greeting = greeting.items(docs, ledger, &book, &carried, room);
    let documents = news.iter().filter(|it| it.is_shown).count();
    let mut splitter = Splitter { store: docs.store(), book: &mut book, room, left_out: 0, enclosures_left_out: 0 };
    let bundles = splitter.split(frame, ledger.index(), greeting, news, enclosed);
    let (documents, left_out) = (documents - splitter.left_out, left_out + splitter.left_out);
    let (enclosures_left_out, enclosed) = (splitter.enclosures_left_out, enclosed_count - splitter.enclosures_left_out);
    book.save(docs.store());
    let only_folders = Some(docs.holding.selection().clone()).filter(|held| !held.includes(&sought));
    let parcels = bundles.iter().zip(1..).map(|(packed, part)| sealer.seal(packed, [part, bundles.len() as u32]));
    let parcels = parcels.collect();
    Ok(Packed {
        number,
        parcels,
        documents,
        enclosed,
        enclosures_left_out,
        left_out,
        only_folders,
        unasked_folders,
        awaits_return,
    })
}

/// Lists what the site seeks and this peer holds, and takes the site to have joined that, and to lack every base there.
fn list_for_joining(docs: &mut DocAccess, theirs: &mut Holdings, sought: &Selection) -> Option<Item> {
    let (part, held) = (sought.intersection(docs.holding.selection()), docs.progress.held().index);
    if theirs.folders.includes(&part) || held < theirs.held || !docs.progress.write_offs(theirs.held, held).is_empty() {
        return None;
    }
    let part = part.beyond(&theirs.folders);
    let documents = docs.list_folders(&part, &theirs.folders);
    theirs.lost.extend(documents.iter().map(|identity| (short_hash(identity), theirs.held)));
    theirs.folders = theirs.folders.union(&part);
    let listing = Some(Listing { part: encode(&part), at: held.0, documents: encode(&documents) });
    Some(Item::about(Topic::Listing, Bundle { listing, ..Bundle::default() }))
}

/// Of the long bundles under way: all but the enclosures that the site is no longer `owed`.
fn wanted_subjects(docs: &DocAccess, book: &Book, owed: &[u64]) -> BTreeSet<u64> {
    let documents = LazyCell::new(|| BTreeSet::from_iter(docs.catalog.docs().map(|doc| name_of(docs, doc))));
    let subjects = book.leaving.iter().flat_map(|it| &it.subjects).copied();
    subjects.filter(|it| owed.contains(it) || Topic::has(*it) || documents.contains(it)).collect()
}

fn readers_at<'a>(ledger: &'a Ledger, site: &str) -> Vec<&'a Member> {
    ledger.roster().iter().filter(|it| it.profile.site == site && !it.standing.is_final()).collect()
}

fn enclose(Enclosure { name, bytes }: Enclosure) -> Item {
    let bundle = Bundle { enclosures: vec![bytes.to_vec()], ..Bundle::default() };
    Item { subject: Some(name), ..Item::bringing(Holdings::default(), bundle) }
}

/// The site's wishes, and a test of whether it has yet to acknowledge a character of a document that it holds.
pub fn awaited(docs: &mut DocAccess, ledger: &Ledger, site: &str) -> (Vec<Wish>, impl Fn(&str, Id) -> bool + use<>) {
    let book = Book::load(docs.store(), site);
    let (theirs, mut known) = (book.holdings(ledger, &readers_at(ledger, site)), Checkpoints::at_hand(ledger, docs));
    book.add_cuts_to(docs.store(), &mut known);
    (book.bulletin.wishes(), move |identity: &str, id| {
        let floor = known.within(theirs.level(short_hash(identity)));
        theirs.folders.covers(identity) && !floor.cut.contains(id) && !theirs.beyond.contains(id)
    })
}

impl Greeting {
    /// A claim to ids that are being `carried` stays behind. The site will claim them, and the two would shut each other out.
    fn items(mut self, docs: &DocAccess, ledger: &Ledger, book: &Book, carried: &Version, room: usize) -> Vec<Item> {
        let peers = self.present.iter().map(|peer| peer.0.into()).collect();
        self.motions.motions.retain(|it| !matches!(&it.motion, Motion::Claim(claim) if claim.ids.overlaps(carried)));
        let motions = (!self.motions.motions.is_empty()).then(|| encode(&self.motions));
        let own = Holdings::tell(docs, &self.chosen, &self.enclosures.wishes);
        let word = book.bulletin.word_to_tell(own, self.motions.from, &self.present);
        let mut items = vec![
            Item::about(Topic::Holdings, Bundle { holdings: Some(word), ..Bundle::default() }),
            Item::about(
                Topic::Presence,
                Bundle {
                    presence: Some(Presence {
                        peers,
                        epoch: ledger.epoch(),
                        answer: self.answer,
                        ..self.roll_call.tell()
                    }),
                    ..Bundle::default()
                },
            ),
            Item::about(Topic::Motions, Bundle { motions, ..Bundle::default() }),
        ];
        let rows = self.rows.iter().map(|row| Bundle { rows: vec![encode(row)], ..Bundle::default() });
        items.extend(rows.map(|bundle| Item::about(Topic::Rows, bundle)));
        let receipts = book.bulletin.receipts(room / 32).map(|it| Bundle { receipts: vec![it], ..Bundle::default() });
        items.extend(receipts.map(|bundle| Item::about(Topic::Receipts, bundle)));
        items
    }
}

struct Composer<'a, 'b> {
    docs: &'a mut DocAccess<'b>,
    theirs: &'a Holdings,
    /// The cuts from which to work out what the site holds.
    known: &'a Checkpoints,
    mentioned: Checkpoints,
    /// The ids of the stranded changes that go along.
    carried: Version,
    is_cut_off: bool,
    left_out: usize,
}

impl Composer<'_, '_> {
    /// Each document that the site lacks something of, and last the word that this makes up a checkpoint.
    /// A site that has just joined a folder `awaits_holds` even if that is no news.
    fn news(&mut self, served: Selection, listing: Option<Item>, awaits_holds: bool) -> Vec<Item> {
        let (since, held) = (self.theirs.held, self.docs.progress.held().clone());
        let mut docs = Vec::from_iter(self.docs.catalog.docs().filter(|&doc| served.covers(self.docs.identity(doc))));
        docs.sort_by_key(|&doc| !is_hidden(self.docs.identity(doc)));
        let floor = self.known.within(since);
        let changed = docs.iter().filter(|&&doc| self.goes_beyond(doc, since, &floor));
        let changed = Vec::from_iter(changed.map(|&doc| name_of(self.docs, doc)));
        let mut items =
            Vec::from_iter(listing.into_iter().chain(docs.into_iter().filter_map(|doc| self.document(doc))));
        if held.index > since || awaits_holds && held.index == since {
            let changed = Some(Levels { index: self.mentioned.add(&held), documents: changed });
            let holds = Some(Holds { since: since.0, changed, folders: encode(&served) });
            let brings = Holdings { held: held.index, ..Holdings::default() };
            items.push(Item::bringing(brings, Bundle { holds, ..Bundle::default() }));
        }
        items
    }

    /// The documents that this peer holds and those `folders` lack, the hidden ones first.
    fn outside(&self, folders: &Selection) -> Vec<DocId> {
        let is_outside = |&doc: &DocId| self.docs.is_selected(doc) && !folders.covers(self.docs.identity(doc));
        let mut docs = Vec::from_iter(self.docs.catalog.docs().filter(is_outside));
        docs.sort_by_key(|&doc| !is_hidden(self.docs.identity(doc)));
        docs
    }

    fn folders_with_news(&self, docs: Vec<DocId>) -> Vec<String> {
        let floor = self.known.within(self.theirs.held);
        let changed = docs.into_iter().filter(|&doc| self.goes_beyond(doc, self.theirs.held, &floor));
        let folders = changed.filter_map(|doc| Some(folder_holding(self.docs.identity(doc))?.into_owned()));
        BTreeSet::from_iter(folders).into_iter().collect()
    }

    /// Whether the document may have anything that checkpoint `level` lacks, of which `floor` is the known part.
    fn goes_beyond(&self, doc: DocId, level: Index, floor: &Checkpoint) -> bool {
        cost::needs_base(self.docs, doc, level)
            || self.docs.catalog[doc].journal.goes_beyond(|id| floor.cut.contains(id))
    }

    fn document(&mut self, doc: DocId) -> Option<Item> {
        let (name, theirs) = (name_of(self.docs, doc), self.theirs);
        let (level, least) = (theirs.level(name), theirs.lost.get(&name).copied());
        let floor = self.known.within(level);
        let is_listed = self.docs.level(doc).index > level && self.goes_beyond(doc, level, &floor);
        let is_lacked =
            self.docs.catalog[doc].journal.goes_beyond(|id| floor.cut.contains(id) || theirs.beyond.contains(id));
        let hands_over = self.hands_over(doc);
        if !(is_listed || is_lacked || hands_over || least.is_some() || self.is_listed_in_vain(doc, level)) {
            return None;
        } else if self.mentioned.len() + 5 > MOST_EARLIER {
            self.left_out += 1;
            return None;
        }
        let copy = self.copy(doc, level, &floor, least);
        let (own, is_whole) = (self.docs.level(doc).clone(), self.docs.is_whole(doc));
        let ground = copy.as_ref().map_or(&floor, |copy| &copy.at).clone();
        // Without the base that it needs, the site may still have got that from another.
        let lacks_base = copy.is_none() && cost::needs_base(self.docs, doc, level);
        let needs = if lacks_base { self.docs.shown(doc).index } else { level.min(own.index) }.max(ground.index);

        let (mut changes, mut follows, mut brings) = (Vec::new(), BTreeMap::new(), Holdings::default());
        let write = |change: Change| match change.span() {
            ids if theirs.beyond.covers(ids) => _ = follows.insert(ids.start.stream, ids.start.plus(ids.len - 1)),
            ids => {
                write_change(&mut changes, &change);
                brings.beyond.insert(ids);
            }
        };
        journal::for_each(self.docs.store(), doc, |ids| !ground.cut.covers(ids), write);
        let old_copy = hands_over.then(|| self.old_copy(doc)).flatten();
        let rises = is_whole && !lacks_base && own.index > level;
        if copy.is_none() && changes.is_empty() && old_copy.is_none() && !rises {
            self.left_out += usize::from(lacks_base || least.is_some());
            return None;
        }

        let is_new = |ids| least.is_some() || !floor.cut.covers(ids) && !theirs.beyond.covers(ids);
        let mut stubs = self.docs.stubs_of(doc, is_new);
        stubs.sort_by_key(|stub| stub.ids.0.start);
        brings.ahead.extend(rises.then_some((name, own.index)));
        brings.lost.extend(least.filter(|_| copy.is_some()).map(|least| (name, least)));
        let has_text = copy.is_some() || !changes.is_empty() || old_copy.is_some();
        let (identity, subject) = (self.docs.identity(doc).clone(), old_copy.is_some().then_some(name));
        let document = base_protocol::Document {
            identity: identity.to_string(),
            copy: copy.map(|copy| self.mention(copy)),
            needs: needs.0,
            follows: encode_ids(&follows.into_values().map(Span::from).collect()),
            changes,
            level: if rises { self.mentioned.add(&own) } else { 0 },
            old_copy,
            stubs: if stubs.is_empty() { Vec::new() } else { encode(&StubRun::all_of(&stubs)) },
            edited: self.docs.catalog[doc].edited.unix_seconds,
        };
        let item = Item::bringing(brings, Bundle { documents: vec![document], ..Bundle::default() });
        Some(Item { subject, is_shown: has_text && !is_hidden(&identity), ..item })
    }

    /// A document that is ahead at the site may have changed since the site's held checkpoint, and not since its own.
    /// [`Holds`] lists it all the same, so its level must be raised.
    fn is_listed_in_vain(&self, doc: DocId, level: Index) -> bool {
        level > self.theirs.held && self.docs.level(doc).index > level
    }

    /// The base, if the site needs it and this peer has it.
    fn copy(&mut self, doc: DocId, level: Index, floor: &Checkpoint, least: Option<Index>) -> Option<NetChange> {
        let own = self.docs.level(doc).index;
        let mends = least.is_some_and(|least| own >= least.max(level));
        if !self.docs.is_whole(doc) || !(mends || cost::needs_base(self.docs, doc, level)) {
            return None;
        }
        let (nothing, have) = (Checkpoint::default(), Version::default());
        let since = if mends { &nothing } else { floor };
        // `mends` asks for all segments in one step.
        let recipient = Recipient {
            level: since,
            shown: since,
            row: level,
            mends: true,
            have: &have,
            had: None,
            priority: Priority::Low,
        };
        absent(self.docs, doc).filter(|_| mends).or_else(|| self.docs.net_change_at_once(doc, recipient))
    }

    fn mention(&mut self, NetChange { since, at, purged, form, bytes }: NetChange) -> base_protocol::Copy {
        let [since, at, purged] = [since, at, purged].map(|it| self.mentioned.add(&it));
        let (form, _) = *FORMS.iter().find(|(_, it)| *it == form).expect("a whole document gives no preview");
        base_protocol::Copy { since, at, purged, form: form.into(), bytes: Arc::unwrap_or_clone(bytes) }
    }

    /// A claim gives its right only until the next start, and a parcel's answer may take a week. So the site claims instead.
    fn hands_over(&self, doc: DocId) -> bool {
        self.is_cut_off
            && self.docs.shows_old_copy(doc)
            && self.docs.can_merge_old_copy(doc)
            && self.docs.stranded[doc].ids.spans().any(|ids| !self.docs.holds_all(doc, ids))
    }

    fn old_copy(&mut self, doc: DocId) -> Option<OldCopy> {
        let (shared, mut changes) = (self.docs.shared_copy(doc), Vec::new());
        let weight: u64 = shared.changes.iter().map(Change::nameless_bytes).sum();
        (weight <= self.docs.thresholds().limits.unpacked_batch_bytes).then_some(())?;
        shared.changes.iter().for_each(|change| write_change(&mut changes, change));
        self.carried.extend(shared.changes.iter().map(Change::span));
        Some(OldCopy { image: shared.copy.into_snapshot_fast(), changes, seen: encode_ids(&shared.seen) })
    }
}
