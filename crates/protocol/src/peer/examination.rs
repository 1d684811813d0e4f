//! Reading a disk without running a peer on it: what is damaged, and all the text that is left.

mod tables;

pub use tables::{OldLine, OldLines};

use super::replica::Replica;
use crate::abandoned::{narrow, saved_changes};
use crate::api::{AbandonedCopy, Known, Lost, Outcome, Report, SavedEdit, passages};
use crate::change::{DocId, Index};
use crate::config::Config;
use crate::documents::{
    DOCUMENT_SLOTS, OwnChanges, Presence, Transition, look_at, replace_visible, stranded, text_beyond_damage,
};
use crate::env::Env;
use crate::identity::{Key, PeerId, Profile};
use crate::ledger::{Ledger, SavedLedger, Standing};
use crate::names::filings_in;
use crate::names::rescue::stranded_deletes;
use crate::naming::{has_the_names, is_hidden, parts_of, pinned};
use crate::repair::readable_text;
use crate::seals::marks_in;
use crate::store::{Disk, DiskError, Kind, Slot, StoreLoss};
use crate::time::{Time, Wall};
use crate::upgrade;
use driftline_text::{Document, Span, Version};
use std::collections::{BTreeMap, BTreeSet};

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
            if ![Kind::Receipts, Kind::OwnChanges].contains(&slot.kind) {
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
            release: None,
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

    /// The same without their deletes, and with the changes that the `owner` of this disk has saved.
    pub fn copies_without_deletes(
        &mut self,
        owner: Option<Key>,
    ) -> impl Iterator<Item = Result<AbandonedCopy, String>> {
        let author = owner.and_then(|key| self.number_of(&key));
        self.copies_with_changes(author, false).map(|mut copy| {
            copy.iter_mut().for_each(AbandonedCopy::forget_deletes);
            copy
        })
    }

    /// The same with only that key's edits and renames, and only the documents that have any, also in folders that it has dropped.
    pub fn own_copies(&mut self, key: Key, thieves: &[Key]) -> impl Iterator<Item = Result<AbandonedCopy, String>> {
        let (author, thieves) =
            (self.number_of(&key), Vec::from_iter(thieves.iter().filter_map(|it| self.number_of(it))));
        self.copies_with_changes(author, true)
            .filter_map(move |copy| copy.map(|it| narrow(it, author?, &thieves)).transpose())
    }

    fn number_of(&self, key: &Key) -> Option<PeerId> {
        Some(self.ledger.as_ref()?.roster().by_key(key)?.id)
    }

    fn copies_with_changes(
        &mut self,
        author: Option<PeerId>,
        own_only: bool,
    ) -> impl Iterator<Item = Result<AbandonedCopy, String>> {
        let Replica { documents, names, .. } = &self.replica;
        let is_own = move |ids: &Span| Some(PeerId::author_of(ids.start.stream)) == author;
        let mut records = OwnChanges::read(&mut self.env.store, &documents.renumberings);
        let recorded =
            Version::from(Vec::from_iter(records.values().flatten().flat_map(|it| &it.edits).map(SavedEdit::span)));
        let since = Vec::from_iter(recorded.spans().map(|it| Span::new(it.start.stream, it.start.counter..1 << 39)));
        let unrecorded = Version::from_iter(documents.have().spans().filter(is_own)).without(&since.into());
        let lines = Vec::from_iter(
            records.extract_if(.., |doc, _| has_the_names(doc)).flat_map(|it| it.1).flat_map(|it| it.edits),
        );
        let inserts = lines.iter().filter_map(SavedEdit::as_insert);
        let filings = BTreeMap::from_iter(inserts.flat_map(|it| filings_in(it.id, &it.text)));
        let mut all = BTreeSet::from_iter(self.live_docs().into_iter().map(|doc| documents.identity(doc).to_string()));
        let others = records.keys().cloned().chain(filings.keys().map(|it| it.to_string()));
        all.extend(others.filter(|it| own_only && !names.closings().is_closed(it)));
        all.into_iter().filter_map(move |identity| {
            let catalog = &self.replica.documents.catalog;
            let doc = catalog.find(&identity).filter(|&doc| catalog[doc].exists());
            let mut copy = match doc.and_then(|doc| self.abandoned_copy(doc)) {
                Some(Ok(copy)) => copy,
                Some(damaged) => return Some(damaged),
                None => AbandonedCopy { spared: self.replica.documents.have().clone(), ..self.blank_copy(&identity)? },
            };
            if let Some(author) = author {
                let texts = doc.map(|doc| self.replica.documents.all_copies(&mut self.env, doc)).unwrap_or_default();
                copy.saved =
                    saved_changes(records.remove(&identity).unwrap_or_default(), author, texts.first(), &copy.had);
                copy.saved.unrecorded = unrecorded.clone();
            }
            if own_only {
                copy.filed = filings.get(&*identity).cloned().or(copy.filed.filter(|it| is_own(&it.line.into())));
                copy.name = copy.filed.as_ref().map_or(parts_of(&identity).0, |it| &it.name).into();
                copy.is_trashed = copy.filed.as_ref().is_some_and(|it| it.is_trashed);
            }
            Some(Ok(self.with_authors(copy)))
        })
    }

    fn with_authors(&self, copy: AbandonedCopy) -> AbandonedCopy {
        let numbers = BTreeSet::from_iter(copy.named().map(|ids| PeerId::author_of(ids.start.stream)));
        let with_key = |id| Some((id, self.ledger.as_ref()?.roster().get(id)?.profile.key));
        AbandonedCopy { authors: numbers.into_iter().filter_map(with_key).collect(), ..copy }
    }

    /// With no text and no edits.
    fn blank_copy(&self, identity: &str) -> Option<AbandonedCopy> {
        let (names, ledger) = (&self.replica.names, self.ledger.as_ref()?);
        let Known { name, is_trashed, .. } = names.known(identity);
        let (authors, text, runs, had, spared, wiped, write_offs, saved, marks) = Default::default();
        Some(AbandonedCopy {
            fleet: ledger.fleet(),
            read: ledger.trail().bookmark(),
            term_ends: ledger.trail().ends(),
            was_filed: names.is_expected(identity),
            filed: names.filing_of(identity),
            identity: pinned(identity).into(),
            name: name.to_string(),
            owner: None,
            only: None,
            keeps_text: false,
            is_trashed,
            authors,
            text,
            runs,
            had,
            spared,
            wiped,
            write_offs,
            saved,
            marks,
        })
    }

    fn live_docs(&self) -> Vec<DocId> {
        let Replica { documents, names, .. } = &self.replica;
        let is_live = |&doc: &DocId| !names.closings().is_closed(documents.identity(doc));
        documents.catalog.ordinary_docs().filter(is_live).collect()
    }

    fn abandoned_copy(&mut self, doc: DocId) -> Option<Result<AbandonedCopy, String>> {
        let blank = self.blank_copy(self.replica.documents.identity(doc))?;
        let (env, documents, ledger) = (&mut self.env, &mut self.replica.documents, self.ledger.as_ref()?);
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
            return Some(Err(blank.name));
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
        let passed = ledger.write_offs_after(Index(0)).filter(|it| it.index <= documents.shown(doc).index);
        let write_offs = passed.map(|it| (it.index, it.ids.clone())).collect();
        let marks = documents.visible_copy(env, doc).map(|it| marks_in(env, documents, doc, &it)).unwrap_or_default();
        Some(Ok(self.with_authors(AbandonedCopy { text, runs, had: shown, write_offs, marks, ..blank })))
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
