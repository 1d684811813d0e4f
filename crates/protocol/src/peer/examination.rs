//! Reading a disk without running a peer on it: what is damaged, and all the text that is left.

use super::replica::Replica;
use crate::api::{AbandonedCopy, Known, Lost, OneAuthor, Outcome, Report, passages};
use crate::change::{DocId, Index};
use crate::config::Config;
use crate::documents::{DOCUMENT_SLOTS, Presence, Transition, look_at, replace_visible, stranded, text_beyond_damage};
use crate::env::Env;
use crate::identity::{Key, PeerId, Profile};
use crate::ledger::{Ledger, SavedLedger, Standing};
use crate::names::rescue::stranded_deletes;
use crate::naming::{is_hidden, pinned};
use crate::repair::readable_text;
use crate::store::{Disk, DiskError, Kind, Slot, StoreLoss};
use crate::time::{Time, Wall};
use crate::upgrade;
use driftline_text::{Document, Id, Span, Version, deleters};
use std::collections::BTreeMap;

/// What was found on a disk.
pub struct Examination {
    /// What the store has lost beyond single slots, if anything.
    pub loss: Option<StoreLoss>,
    /// Each with the name of its document, if it has one and that is known.
    pub damaged: Vec<(Slot, Option<String>)>,
    /// The bytes of those that hold text, taken before they are mended.
    remains: Vec<Salvaged>,
    env: Env,
    replica: Replica,
    ledger: Option<Ledger>,
}

/// Something that could be read.
pub enum Salvaged {
    /// A document as its user saw it, as nearly as can be.
    Document {
        /// The document's.
        name: String,
        /// As the API gives it.
        identity: String,
        /// All of it.
        text: String,
    },
    /// Text that is not in that: the fleet's copy of a document with stranded changes, or what a report holds.
    Loose {
        /// The document's, perhaps with an ending that says where the text was.
        name: String,
        /// All of it.
        text: String,
    },
    /// A damaged slot, among whose bytes there may be text.
    Raw {
        /// The document's, or else the slot's.
        name: String,
        /// With the store's headers, and with the damage.
        bytes: Vec<u8>,
    },
}

/// A peer shows its own stranded lines. An examination is no peer, and would show the names without them.
fn show_stranded_names(env: &mut Env, Replica { documents, names, .. }: &mut Replica) {
    let Some(doc) = documents.catalog.find(&names.identity()).filter(|&doc| documents.stranded.contains(doc)) else {
        return;
    };
    let Some(copy) = stranded::saved_old_copy(&mut env.store, doc).map(|_| stranded::old_copy(&mut env.store, doc))
    else {
        return;
    };
    let changes = stranded::changes(&mut env.store, doc);
    replace_visible(env, documents, doc, Transition::RemakeOldCopy, |env, documents| {
        let provenance = stranded::Provenance { must_show: true, ..documents.take_provenance() };
        documents.keep_old_copy(env, &copy, &changes, provenance);
    });
}

impl Examination {
    /// It mends as a start does, so the disk should keep its writes to itself.
    pub fn of(disk: Box<dyn Disk>) -> Result<Examination, DiskError> {
        let mut store = upgrade::open(disk)?;
        let (loss, mut damaged, mut remains) = (store.loss(), Vec::new(), Vec::new());
        for slot in store.find_damaged() {
            let stored = DOCUMENT_SLOTS.contains(&slot.kind).then(|| store.try_load(Kind::Metadata.slot(slot.number)));
            let name: Option<String> = stored.and_then(Result::ok).flatten();
            if slot.kind != Kind::Receipts {
                let name = name.clone().unwrap_or(format!("{:?} {}", slot.kind, slot.number).to_lowercase());
                remains.push(Salvaged::Raw { name, bytes: store.read_unchecked(slot)? });
            }
            damaged.push((slot, name));
        }
        let (name, site) = Default::default();
        let config = Config::new(Profile {
            key: Key([0; 32]),
            name,
            site,
            address: None,
            local_address: None,
            up_kbit: 1,
            down_kbit: 1,
            found_kbit: None,
            metered: false,
            rules_revision: 0,
            partial: false,
            instance: Default::default(),
        });
        let mut env = Env::new(store, &config, 0, Time::default(), Wall::default());
        let mut replica = Replica::open(&mut env, &config, None);
        let ledger = SavedLedger::open(&mut env.store).1;
        ledger.iter().for_each(|ledger| replica.names.read_ledger(ledger));
        show_stranded_names(&mut env, &mut replica);
        replica.names.refresh(&mut env, &mut replica.documents);
        let raw =
            remains.iter_mut().filter_map(|it| if let Salvaged::Raw { name, .. } = it { Some(name) } else { None });
        for name in damaged.iter_mut().filter_map(|(_, name)| name.as_mut()).chain(raw) {
            *name = replica.names.name_of(name).into();
        }
        Ok(Examination { loss, damaged, remains, env, replica, ledger })
    }

    /// How many there are.
    pub fn documents(&self) -> usize {
        self.replica.names.listed(&self.replica.documents.catalog).count()
    }

    /// The documents that still lack what earlier damage took, though a start has left all their slots sound.
    pub fn incomplete(&self) -> impl Iterator<Item = &str> {
        let names = self.replica.documents.catalog.iter().filter(|(_, meta)| meta.is_damaged() && self.loss.is_none());
        names
            .map(|(_, meta)| self.replica.names.name_of(&meta.identity))
            .filter(|&name| self.damaged.iter().all(|it| it.1.as_deref() != Some(name)))
    }

    /// Whether any fleet has sent it its ledger.
    pub fn has_a_ledger(&self) -> bool {
        self.ledger.is_some()
    }

    /// Each document for the other side of a fork, or else its name, if it is damaged. There are none without a ledger.
    pub fn abandoned_copies(&mut self) -> impl Iterator<Item = Result<AbandonedCopy, String>> {
        self.live_docs().into_iter().filter_map(|doc| self.abandoned_copy(doc))
    }

    /// The same with only that key's edits, and only the documents that have any. A delete whose marker is gone has no author.
    pub fn own_copies(&mut self, key: Key, thieves: &[Key]) -> impl Iterator<Item = Result<AbandonedCopy, String>> {
        let number = |key: &Key| Some(self.ledger.as_ref()?.roster().by_key(key)?.id);
        let (author, thieves) = (number(&key), Vec::from_iter(thieves.iter().filter_map(number)));
        self.live_docs().into_iter().filter_map(move |doc| match self.abandoned_copy(doc)? {
            Ok(copy) => self.narrow(doc, copy, author?, &thieves).map(Ok),
            damaged => Some(damaged),
        })
    }

    fn narrow(&mut self, doc: DocId, copy: AbandonedCopy, author: PeerId, thieves: &[PeerId]) -> Option<AbandonedCopy> {
        let is_own = |id: Id| PeerId::author_of(id.stream) == author;
        let [mut deleted, mut wiped, mut by_shipmates] = [const { Vec::new() }; 3];
        for document in self.replica.documents.all_copies(&mut self.env, doc).iter().take(1) {
            for ids in copy.had.spans() {
                let mut start = ids.start;
                for (len, delete) in deleters(document, ids) {
                    match delete.map(|id| PeerId::author_of(id.stream)) {
                        Some(peer) if peer == author => deleted.push(Span { start, len }),
                        Some(peer) if thieves.contains(&peer) => wiped.push(Span { start, len }),
                        Some(_) => by_shipmates.push(Span { start, len }),
                        None => {}
                    }
                    start = start.plus(len);
                }
            }
        }
        let has_any = !deleted.is_empty() || copy.runs.iter().any(|ids| is_own(ids.start));
        let (had, wiped) = (Version::from(deleted), Version::from(wiped));
        let spared = copy.had.without(&had).without(&by_shipmates.into());
        has_any.then_some(AbandonedCopy { had, spared, wiped, only: Some(OneAuthor { author, waits: true }), ..copy })
    }

    fn live_docs(&self) -> Vec<DocId> {
        let Replica { documents, names, .. } = &self.replica;
        let is_live = |&doc: &DocId| !names.closings().is_closed(documents.identity(doc));
        documents.catalog.ordinary_docs().filter(is_live).collect()
    }

    fn abandoned_copy(&mut self, doc: DocId) -> Option<Result<AbandonedCopy, String>> {
        let (env, Replica { documents, names, .. }, ledger) = (&mut self.env, &mut self.replica, self.ledger.as_ref()?);
        let Known { name, is_trashed, .. } = names.known(documents.identity(doc));
        // An examination is nobody's, and so shows no old copy for a retired author's sake.
        let is_retired = |ids: Span| ledger.standing_of(ids.start.stream) == Some(Standing::Retired);
        let has_retired_edits = documents.stranded.get(doc).is_some_and(|it| it.ids.spans().any(is_retired));
        let read = |it: &Document| (it.text(), it.runs(0..it.len()));
        let found = match has_retired_edits && !documents.shows_old_copy(doc) {
            true => {
                stranded::saved_old_copy(&mut env.store, doc).map(|_| read(&stranded::old_copy(&mut env.store, doc)))
            }
            false => look_at(env, documents, doc, read).ok(),
        };
        let Some((text, runs)) = found else {
            return Some(Err(name.to_string()));
        };
        // Text can be missing for other reasons than a delete: damage, a folder on its way, an old copy, or a write-off.
        let is_complete = documents.presence(doc) == Presence::Here && !documents.catalog[doc].is_damaged();
        let hidden = documents.previews.get(doc).map(|it| it.hidden.clone()).unwrap_or_default();
        let mut shown = documents.shown_ids(doc).without(&hidden);
        if !is_complete {
            shown = Default::default();
        } else if has_retired_edits || documents.shows_old_copy(doc) {
            let newer = documents.fleet_copy(env, doc);
            shown = newer.map(|it| shown.without(&it.runs(0..it.len()).into())).unwrap_or_default();
            shown.merge(&stranded_deletes(env, documents, doc).into());
        }
        let numbers = runs.iter().map(|ids| PeerId::author_of(ids.start.stream));
        let authors = numbers.filter_map(|id| Some((id, ledger.roster().get(id)?.profile.key))).collect();
        let passed = ledger.write_offs_after(Index(0)).filter(|it| it.index <= documents.shown(doc).index);
        let write_offs = passed.map(|it| (it.index, it.ids.clone())).collect();
        let (fleet, read, identity) =
            (ledger.fleet(), ledger.trail().bookmark(), pinned(documents.identity(doc)).into());
        Some(Ok(AbandonedCopy {
            fleet,
            read,
            term_ends: ledger.trail().ends(),
            was_filed: names.is_expected(documents.identity(doc)),
            owner: None,
            authors,
            identity,
            name: name.to_string(),
            is_trashed,
            text,
            runs,
            had: shown,
            spared: Version::default(),
            wiped: Version::default(),
            write_offs,
            only: None,
        }))
    }

    /// One document at a time, so that they need not fit in memory together.
    pub fn salvage(&mut self) -> impl Iterator<Item = Salvaged> {
        let (docs, reported) = (Vec::from_iter(self.replica.documents.catalog.ordinary_docs()), self.reported_texts());
        let remains = std::mem::take(&mut self.remains);
        docs.into_iter()
            .flat_map(|doc| self.texts_of(doc).into_iter().chain(self.unplaced_text_of(doc)))
            .chain(reported)
            .chain(remains)
    }

    fn unplaced_text_of(&mut self, doc: DocId) -> Option<Salvaged> {
        let Replica { documents, names, .. } = &self.replica;
        let text = documents.catalog[doc].is_damaged().then(|| text_beyond_damage(&mut self.env.store, doc))??;
        Some(Salvaged::Loose { name: format!("{}.unplaced", names.name_of(documents.identity(doc))), text })
    }

    fn texts_of(&mut self, doc: DocId) -> Vec<Salvaged> {
        let (env, documents) = (&mut self.env, &mut self.replica.documents);
        let name = match self.replica.names.known(documents.identity(doc)) {
            _ if self.replica.names.closings().is_closed(documents.identity(doc)) => return Vec::new(),
            Known { name, is_trashed: true, .. } => {
                let text = readable_text(&mut env.store, doc, Vec::new());
                let name = format!("{name}.trashed-{}", doc.0);
                return Vec::from_iter((!text.is_empty()).then_some(Salvaged::Loose { name, text }));
            }
            Known { name, .. } => name.to_string(),
        };
        let own = documents.stranded.contains(doc).then(|| match stranded::saved_old_copy(&mut env.store, doc) {
            Some(_) => stranded::old_copy(&mut env.store, doc).text(),
            None => readable_text(&mut env.store, doc, Vec::new()),
        });
        let copy = documents.fleet_copy(env, doc);
        let fleets = copy.map_or_else(|| readable_text(&mut env.store, doc, Vec::new()), |copy| copy.text());
        let identity = pinned(documents.identity(doc)).into();
        match own {
            Some(text) if text != fleets => {
                vec![Salvaged::Document { name: name.clone(), identity, text }, Salvaged::Loose { name, text: fleets }]
            }
            _ => vec![Salvaged::Document { name, identity, text: fleets }],
        }
    }

    /// The text that is in reports alone.
    fn reported_texts(&mut self) -> Vec<Salvaged> {
        let Replica { documents, reports, names, .. } = &mut self.replica;
        let mut all = reports.all(&mut self.env, documents);
        all.retain(|report| report.outcome == Outcome::Refused && !is_hidden(&report.doc));
        let author = |report: &Report| PeerId::author_of(report.ids.start.stream);
        all.sort_by_key(|report| (report.doc.clone(), author(report)));
        let refused = all.chunk_by(|one, next| one.doc == next.doc && author(one) == author(next));
        let refused = refused.flat_map(|edits| {
            let passages = passages(edits.iter().flat_map(|edit| &edit.remains));
            passages.into_iter().map(|text| (edits[0].doc.clone(), text))
        });
        let lost = reports.losses.iter(documents).filter(|loss| !loss.doc.as_deref().is_some_and(is_hidden));
        let lost = lost.filter_map(|loss| match &loss.what {
            Lost::Text(text) | Lost::GivenUp(text) | Lost::Differed(text) | Lost::Emptied(text) => {
                Some((loss.doc.clone().unwrap_or("nameless".into()), text.clone()))
            }
            _ => None,
        });
        let mut by_name = BTreeMap::<String, Vec<String>>::new();
        refused.chain(lost).for_each(|(name, text)| by_name.entry(names.name_of(&name).into()).or_default().push(text));
        let file = |(name, texts): (_, Vec<_>)| Salvaged::Loose {
            name: format!("{name}.reported"),
            text: texts.join("\n…\n"),
        };
        by_name.into_iter().map(file).collect()
    }
}
