//! What damage has cost this peer. Each loss stays on the disk until someone dismisses it.

use super::receipts::{Receipt, Receipts};
use crate::api::{Loss, Lost};
use crate::change::{Change, DocId, Index};
use crate::documents::{Documents, journal, preview, text_of_segments};
use crate::env::Env;
use crate::first::First;
use crate::store::{Kind, Slot, Store};
use driftline_text::{Document, Span, Version};
use std::collections::BTreeMap;

const LIST: Slot = Kind::Losses.slot(0);
const STATE: Slot = Kind::Losses.slot(1);

/// The losses that nobody has dismissed, and the saved edits that are known to be among them.
pub struct Losses {
    list: Vec<Loss>,
    next_number: u64,
    /// This peer's own edits that it has called saved, and then could not find. They may have come back since.
    edits: First<Version>,
    /// Those of them that were written off. Cuts go on covering them, and they never come back.
    void: First<Version>,
    /// Its edits that went with a document which was given up. That was their report, and their receipts still answer a retry.
    given_up: First<Version>,
    /// In each document that a write-off has cost something here, the ids of the edits that may be among that.
    doubts: BTreeMap<DocId, Version>,
    /// There is new damage, and the receipts have yet to be held against what is left.
    is_unaudited: bool,
}

impl Losses {
    pub(super) fn load(store: &mut Store) -> Losses {
        let state = store.try_load(STATE).inspect_err(|_| store.delete(STATE));
        let (next_number, [edits, void, given_up], doubts, is_unaudited) =
            state.unwrap_or(Some((0, <[First<Version>; 3]>::default(), BTreeMap::new(), true))).unwrap_or_default();
        let list: Vec<Loss> = store.load_each(LIST).into_iter().flatten().collect();
        let next_number = list.iter().map(|loss| loss.number + 1).fold(next_number, u64::max);
        Losses { list, next_number, edits, void, given_up, doubts, is_unaudited }
    }

    fn save(&self, store: &mut Store) {
        let edits = [&self.edits, &self.void, &self.given_up];
        store.save(STATE, &(self.next_number, edits, &self.doubts, self.is_unaudited));
    }

    /// Oldest first, leaving out the edits that another peer has brought back, and a double of which one never came.
    pub fn iter<'a>(&'a self, documents: &'a Documents) -> impl Iterator<Item = &'a Loss> {
        self.list.iter().filter(|loss| match loss.what {
            Lost::Edit { ids, .. } if !self.void.touches(First(ids)) => {
                !is_anywhere(documents, loss.doc.as_deref().and_then(|name| documents.catalog.find(name)), First(ids))
            }
            Lost::Doubled(both) => both.iter().all(|&ids| is_kept(documents, None, First(ids))),
            _ => true,
        })
    }

    /// Those up to this number, so that none goes before it has been seen.
    pub fn dismiss(&mut self, store: &mut Store, documents: &Documents, through: u64) {
        // A double is hidden until both its tries are here, and nobody has seen it.
        let is_hidden = |loss: &Loss| matches!(loss.what, Lost::Doubled(both) if !both.iter().all(|&ids| is_kept(documents, None, First(ids))));
        self.list.retain(|loss| loss.number > through || is_hidden(loss));
        store.delete(LIST);
        self.list.iter().for_each(|loss| store.push(LIST, loss));
        self.save(store);
    }

    /// `doc` is None if it may be any document, or if the name is lost too.
    pub fn report(&mut self, env: &mut Env, doc: Option<&str>, what: Lost) {
        let loss = Loss { number: self.next_number, at: env.wall, doc: doc.map(String::from), what };
        env.store.push(LIST, &loss);
        self.list.push(loss);
        self.next_number += 1;
        // The audit waits for a ledger, which may take many starts to come.
        if !std::mem::replace(&mut self.is_unaudited, true) {
            self.save(&mut env.store);
        }
    }

    /// The same, unless just that is on the list already.
    pub fn report_once(&mut self, env: &mut Env, doc: &str, what: Lost) {
        if !self.list.iter().any(|loss| loss.doc.as_deref() == Some(doc) && loss.what == what) {
            self.report(env, Some(doc), what);
        }
    }

    /// Whether there is a loss that the receipts have yet to be held against.
    pub fn is_unaudited(&self) -> bool {
        self.is_unaudited
    }

    /// Keeps the text that this peer shows, since a neighbour has another for the same edits.
    pub fn report_difference(&mut self, env: &mut Env, documents: &mut Documents, doc: DocId) {
        if crate::naming::is_hidden(documents.identity(doc)) {
            self.report(env, None, Lost::Differed(String::new()));
        } else if let Some(copy) = documents.visible_copy(env, doc) {
            self.report(env, Some(documents.identity(doc)), Lost::Differed(copy.text()));
        }
    }

    /// Whether that has been reported of this document, and not dismissed.
    pub fn has_differed(&self, doc: &str) -> bool {
        self.list.iter().any(|loss| matches!(loss.what, Lost::Differed(_)) && loss.doc.as_deref() == Some(doc))
    }

    /// At a start. A loss whose record is itself lost must not pass for none.
    pub fn report_own_holes(&mut self, env: &mut Env) {
        if env.store.close_holes(LIST).is_err() {
            self.report(env, None, Lost::Unknown);
        }
    }

    /// Reports the text that this peer has, and that `newer`, a copy as of checkpoint `at`, lacks through a write-off. And the
    /// text that is back there.
    pub fn compare_across_write_offs(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        doc: DocId,
        newer: &Document,
        at: Index,
    ) {
        self.compare_between(env, documents, doc, newer, Index(0), at);
    }

    /// The same, leaving out the write-offs up to `after`.
    pub fn compare_between(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        doc: DocId,
        newer: &Document,
        after: Index,
        at: Index,
    ) {
        let passed = documents.progress.write_offs(documents.shown(doc).index.max(after), at);
        let Some(first) = passed.first().map(|it| it.index).filter(|_| documents.catalog[doc].exists()) else { return };
        let ids: Version = passed.iter().flat_map(|write_off| write_off.ids.spans()).collect();
        let (copies, mut text) = (documents.all_copies(env, doc), String::new());
        for (number, copy) in copies.iter().enumerate() {
            let is_new = |id| copies[..number].iter().all(|earlier| earlier.stretches_of(Span::from(id)).is_empty());
            let missing = copy.missing_from(newer, |id| ids.contains(id) && is_new(id));
            text.extend(missing.into_iter().map(|(_, text)| text));
        }
        let back = undeleted(env, documents, doc, newer, first);
        if !text.is_empty() || back.as_ref().is_none_or(|back| !back.is_empty()) {
            self.note_doubt(&mut env.store, doc, &ids);
        }
        self.report_written_off(env, documents.identity(doc), text);
        if back.is_none() {
            let kept = documents.progress.newest().cut.without(&ids);
            self.report_segments(env, documents, doc, kept, copies.iter().chain([newer]));
        }
        match back {
            Some(text) if text.is_empty() => {}
            Some(text) => self.report(env, Some(documents.identity(doc)), Lost::Undeleted(text)),
            // It joined the fleet without this document, and has never had a base of it.
            None if documents.catalog[doc].base.left_at == Some(Index(0)) && !documents.is_first_base_awaited(doc) => {}
            // Its own edits may have been in the part that it cannot read.
            None => self.report(env, Some(documents.identity(doc)), Lost::Unknown),
        }
    }

    /// Before a write-off replaces a damaged base: reports the text of its sound segments, but for what is `kept` or in the `copies`.
    pub fn report_segments<'a>(
        &mut self,
        env: &mut Env,
        documents: &Documents,
        doc: DocId,
        mut kept: Version,
        copies: impl IntoIterator<Item = &'a Document>,
    ) {
        copies.into_iter().for_each(|copy| kept.merge(&copy.runs(0..copy.len()).into()));
        let text = text_of_segments(&mut env.store, doc, kept);
        self.report_written_off(env, documents.identity(doc), text.unwrap_or_default());
    }

    /// A write-off may have taken any of this document's edits among `ids`.
    pub fn note_doubt(&mut self, store: &mut Store, doc: DocId, ids: &Version) {
        if !ids.is_empty() {
            self.doubts.entry(doc).or_default().merge(ids);
            self.save(store);
        }
    }

    /// Whether that was said of these ids.
    pub fn is_in_doubt(&self, doc: DocId, ids: Span) -> bool {
        self.doubts.get(&doc).is_some_and(|doubts| doubts.touches(ids))
    }

    /// Gives the user the text of changes for which no place could be found.
    pub fn hand_back(&mut self, env: &mut Env, doc: &str, changes: &[Change]) {
        if !changes.is_empty() {
            env.counts.bump("handed back as text");
            let mut copy = Document::new();
            copy.patch_in(changes.iter().flat_map(|change| &change.edits), &Document::new());
            self.report(env, Some(doc), Lost::Text(copy.text()));
        }
    }

    /// For a saved edit that a cut covers, and that no disk has.
    pub(super) fn report_void(&mut self, env: &mut Env, doc: &str, Receipt { id, ids, .. }: Receipt) {
        if !self.void.touches(ids) && !self.given_up.touches(ids) {
            env.counts.bump("saved edit of a cut lost");
            self.edits.insert(ids);
            self.void.insert(ids);
            self.report(env, Some(doc), Lost::Edit { id, ids: ids.0 });
            self.save(&mut env.store);
        }
    }

    /// Unless there is no text.
    pub fn report_written_off(&mut self, env: &mut Env, doc: &str, text: String) {
        if !text.is_empty() {
            env.counts.bump("written-off text reported");
            self.report(env, Some(doc), Lost::Text(text));
        }
    }

    /// A receipt with no edit proves a loss, and says which. It needs the ledger, since edits may have been renumbered.
    pub(super) fn audit(&mut self, env: &mut Env, documents: &Documents, receipts: &Receipts) {
        let unheld = First(receipts.ids().0.without(documents.have())).without(&self.edits).without(&self.given_up);
        let mut is_complete = true;
        for receipt in receipts.of(&mut env.store, &unheld) {
            let doc = Some(receipt.doc).filter(|&doc| documents.catalog.is_listed(doc));
            if doc.is_some_and(|doc| documents.catalog[doc].base.at > documents.progress.newest().index) {
                // The edit may be in that base. The ledger is a neighbour's older one, and has yet to show its cut.
                is_complete = false;
            } else if !is_anywhere(documents, doc, receipt.ids) {
                env.counts.bump("saved edit lost");
                self.edits.insert(receipt.ids);
                let name = doc.map(|doc| &**documents.identity(doc));
                self.report(env, name, Lost::Edit { id: receipt.id, ids: receipt.ids.0 });
            }
        }
        self.is_unaudited = !is_complete;
        self.save(&mut env.store);
    }

    /// No disk is to blame for lacking this document's changes. It has been given up, when it `had` these.
    pub fn note_given_up(
        &mut self,
        store: &mut Store,
        documents: &Documents,
        receipts: &Receipts,
        doc: DocId,
        had: &Version,
    ) {
        let mut ids = Version::clone(&documents.progress.newest().cut);
        ids.merge(had);
        let saved = receipts.of(store, &documents.renumberings.all_first(ids));
        self.given_up.merge(&saved.into_iter().filter(|it| it.doc == doc).map(|it| it.ids).collect());
        // A change to a hidden document has no receipt, and an old one has none left. Beyond the held cut, the next start
        // would find no trace of those, and take the disk for an old one.
        let own = had.spans_not_in(&documents.progress.held().cut).filter(|&ids| documents.is_ours(ids));
        self.given_up.merge(&documents.renumberings.all_first(own.collect()).without(&receipts.ids()));
        self.save(store);
    }

    /// Whether the edit that was saved under these ids has been named as written off.
    pub(super) fn is_void(&self, ids: First<Span>) -> bool {
        self.void.touches(ids)
    }

    pub(super) fn given_up(&self) -> &First<Version> {
        &self.given_up
    }

    /// The first ids of the saved edits that an audit has ever missed.
    pub(super) fn edits(&self) -> &First<Version> {
        &self.edits
    }

    /// Whether an edit that was saved under these ids is named as lost, and has not come back.
    pub(super) fn is_lost(&self, documents: &Documents, doc: DocId, ids: First<Span>) -> bool {
        self.void.touches(ids) || self.edits.touches(ids) && !is_anywhere(documents, Some(doc), ids)
    }
}

/// The text of `newer` that was deleted here before this write-off. None if the document is damaged.
fn undeleted(env: &mut Env, documents: &mut Documents, doc: DocId, newer: &Document, at: Index) -> Option<String> {
    let base = documents.load_base(env, doc)?;
    let previewed = documents.previews.at(doc).map(|at| &at.cut);
    let mut old = if previewed.is_some() { preview::load(&mut env.store, doc) } else { base };
    let apply = |change: Change| _ = (change.basis < at).then(|| change.apply_to(&mut old));
    journal::for_each(&mut env.store, doc, |span| previewed.is_none_or(|cut| !cut.covers(span)), apply);
    let was_here = |id| documents.shown(doc).cut.contains(id) || old.position_of(id).is_some();
    let back = newer.missing_from(&Document::new(), |id| was_here(id) && old.stretches_of(id.into()).is_empty());
    Some(back.into_iter().map(|(_, text)| text).collect())
}

/// What a cut covers is the fleet's, and comes back with its checkpoint.
pub(super) fn is_anywhere(documents: &Documents, doc: Option<DocId>, ids: First<Span>) -> bool {
    let ids = documents.renumberings.current(ids);
    documents.stranded.touches(ids)
        || documents.progress.newest().cut.touches(ids)
        || doc.map_or(documents.have().touches(ids), |doc| documents.holds(doc, ids))
}

/// The same, unless a write-off has left only its ids.
pub(super) fn is_kept(documents: &Documents, doc: Option<DocId>, ids: First<Span>) -> bool {
    let mut write_offs = documents.progress.write_offs(Index(0), documents.progress.newest().index).iter();
    is_anywhere(documents, doc, ids) && !write_offs.any(|it| it.ids.touches(documents.renumberings.current(ids)))
}
