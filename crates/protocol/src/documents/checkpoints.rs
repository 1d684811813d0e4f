//! What follows for the documents when the ledger, the held checkpoint or the purged one moves on.

use super::catalog::Metadata;
use super::replace::replace_visible;
use super::state::Documents;
use super::transition::Transition;
use crate::api::Observation;
use crate::change::{DocId, Index};
use crate::codec::JournalWriter;
use crate::env::Env;
use crate::identity::PeerId;
use crate::ledger::{Checkpoint, Ledger};
use crate::store::Store;
use driftline_text::Renumbering;

/// A link that has no room for a change notes that its neighbour shows the document's level, and later sends only what lies beyond that.
const OFFERED_FIRST: &str = "the links hear of a change before its document's level covers it";

impl Documents {
    /// Takes the ledger's newest and stable checkpoints. Changes may be dead from here on, and must be withdrawn before
    /// [`Documents::finish_reading`].
    pub fn begin_reading(&mut self, env: &mut Env, ledger: &Ledger, me: Option<PeerId>) {
        self.parts.me = me;
        self.parts.progress.begin_reading(ledger);
        let standing = me.and_then(|me| ledger.roster().get(me)).map(|me| me.standing);
        self.parts.stability.read(
            env,
            &self.parts.catalog,
            standing,
            self.parts.progress.read(),
            ledger.stable().index,
        );
        self.parts.streams.follow_groups(env, ledger);
        self.parts.inventory.note_cut(&ledger.newest().cut);
        if me.is_some() && ledger.restored() > Index(0) {
            super::recording::keep_own_changes(env, self);
        }
    }

    /// Takes in the ledger's newer renumberings, and returns them for the stranded changes to follow.
    pub fn read_renumberings(&mut self, ledger: &Ledger) -> Vec<Renumbering> {
        self.parts.renumberings.read(ledger)
    }

    /// All that the ledger had killed by `read` is withdrawn. This peer was last `admitted` there.
    pub fn finish_reading(&mut self, store: &mut Store, read: Index, admitted: Index) {
        self.parts.progress.finish_reading(store, read, admitted);
        self.parts.stranded.disturb_all();
    }

    /// A crewmate takes this checkpoint for `stable`. Returns whether the ledger must be read again.
    pub fn agree_with_crewmate(&mut self, env: &mut Env, stable: Index) -> bool {
        self.parts.stability.agree_with_crewmate(env, stable)
    }

    /// This peer has been confirmed, and so has had the fleet's documents at least once.
    pub fn note_caught_up(&mut self, store: &mut Store) {
        self.parts.progress.note_caught_up(store);
    }

    /// A neighbour has sent all that checkpoint `at` has of this whole document, which so needs no base to hold it.
    pub fn raise_level(&mut self, env: &mut Env, doc: DocId, at: &Checkpoint) {
        let (level, progress) = (self.level(doc).index, &mut self.parts.progress);
        if level < at.index && at.index <= progress.newest().index && progress.write_offs(level, at.index).is_empty() {
            debug_assert!(!env.effects.has_a_change_in(&at.cut, |it| it == doc), "{OFFERED_FIRST}");
            env.counts.bump("level raised without a base");
            progress.keep_cut(&mut env.store, at);
            self.parts.catalog[doc].told_level = at.index;
            self.parts.stranded.disturb(doc);
        }
    }

    /// Every document now holds this checkpoint.
    pub fn hold(&mut self, env: &mut Env, checkpoint: Checkpoint) {
        debug_assert!(!env.effects.has_a_change_in(&checkpoint.cut, |_| true), "{OFFERED_FIRST}");
        self.parts.inventory.add_held(&checkpoint.cut);
        env.effects.observe(|| Observation::Acknowledged { checkpoint: checkpoint.index, cut: checkpoint.cut.clone() });
        let held = checkpoint.index;
        self.parts.progress.set_held(&mut env.store, checkpoint);

        // A document's own base and journal can catch up with its preview.
        let overtaken = self.parts.previews.iter().filter(|(_, preview)| preview.at.index <= held);
        for doc in Vec::from_iter(overtaken.map(|(doc, _)| doc)) {
            replace_visible(env, self, doc, Transition::OvertakePreview, |env, it| {
                it.parts.previews.remove(&mut env.store, doc)
            });
        }
        self.parts.demand.cool();
        // Start new coding contexts: a journal's entries refer back to earlier ones to save bytes, and may do so only
        // among changes with the same basis.
        self.parts.catalog.all.iter_mut().for_each(|meta| meta.journal.writer = JournalWriter::default());
        self.forget_unused_cuts(&mut env.store);
        self.parts.stranded.disturb_all();
    }

    /// From now on the markers of this checkpoint may go, from any copy.
    pub fn allow_purge(&mut self, store: &mut Store, stable: Checkpoint) {
        self.parts.progress.set_purged(store, stable);
        self.forget_unused_cuts(store);
    }

    fn forget_unused_cuts(&mut self, store: &mut Store) {
        let (held, purged) = (self.parts.progress.held().index, self.parts.progress.purged().index);
        let is_in_use = |index: Index| {
            let is_ahead = |meta: &Metadata| index > held && [meta.base.at, meta.told_level].contains(&index);
            (index > purged && self.parts.catalog.iter().any(|(_, meta)| is_ahead(meta) || meta.base.purged == index))
                || self.parts.stranded.iter().any(|stranded| stranded.provenance.level == index)
        };
        self.parts.progress.retain_cuts(store, is_in_use);
    }
}

/// Finds out what the previews hide that nobody has looked at.
pub fn examine_previews(env: &mut Env, documents: &mut Documents) {
    for doc in Vec::from_iter(documents.parts.previews.iter().filter(|(_, it)| !it.is_examined).map(|(doc, _)| doc)) {
        let _damaged = documents.view(env, doc);
    }
}

/// A neighbour has sent all of checkpoint `at` but the markers of previews.
pub fn show_all(env: &mut Env, documents: &mut Documents, at: Checkpoint) {
    let progress = &documents.parts.progress;
    let fits = at.index <= progress.newest().index && progress.write_offs(progress.held().index, at.index).is_empty();
    if !fits || documents.parts.catalog.has_damage() {
        return;
    }
    let is_passed_by =
        |&doc: &DocId| documents.is_selected(doc) && documents.is_whole(doc) && !documents.is_current(doc);
    let docs =
        documents.parts.catalog.docs().filter(is_passed_by).filter(|&doc| documents.parts.previews.get(doc).is_none());
    Vec::from_iter(docs).into_iter().for_each(|doc| documents.raise_level(env, doc, &at));
    documents.parts.progress.all_but_markers = (at, documents.parts.catalog.all.len());
}

/// A document that was unknown at the last [`show_all`] was empty at that checkpoint, and so holds it.
pub(super) fn raise_level_if_new(env: &mut Env, documents: &mut Documents, doc: DocId) {
    let (at, known) = &documents.parts.progress.all_but_markers;
    if !documents.is_current(doc)
        && doc.0 as usize >= *known
        && documents.is_whole(doc)
        && documents.parts.previews.get(doc).is_none()
    {
        documents.raise_level(env, doc, &at.clone());
    }
}
