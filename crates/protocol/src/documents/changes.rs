//! Changes going into journals, from a neighbour or from this peer, and coming out of them again.
//!
//! No dead change is ever journalled: a neighbour's is turned away, and one made here is handed back to be stranded.

use super::display::bring_markers_back;
use super::history::MOST_QUOTED;
use super::journal::{self, Block};
use super::segments::ThinCopy;
use super::state::Documents;
use super::streams::Fate;
use super::thin::{fleet_copy_for_stranded, thin_copy, thin_fleet_copy};
use super::visible::Visible;
use crate::api::{Observation, Rejection, Revision};
use crate::change::{Change, DocId, Index, highest_clock, highest_typed_clock};
use crate::codec::EncodedChange;
use crate::env::{DocEvent, Env};
use crate::naming::has_the_names;
use crate::store::{Damaged, Kind, Store, damaged};
use crate::time::Time;
use driftline_text::{
    Document, Edit, Error, Footings, Id, Intent, Span, Splice, Version, delete_again, stretches_around,
};
use smallvec::SmallVec;
use std::hint::black_box;
use std::ops::Range;

/// A change is applied whole, and later ones to its document wait until it has crossed each link.
const MAX_INSERTED_BYTES: usize = 8 << 20;
/// Peers that are apart can each add this much, so a text may come to be longer.
pub const MAX_TEXT_BYTES: usize = 512 << 20;
/// Larger buffers are not kept for the next change.
const KEPT_BUFFER_BYTES: usize = 4096;

/// What became of a neighbour's change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    /// It is journalled and shown.
    New,
    /// It was held already.
    Duplicate,
    /// Its basis is older than stable and no cut has it, so it may name a purged marker. Or its clock leaps too far. It is dropped.
    Dead,
}

/// What a change that is made here is to do.
#[derive(Default)]
pub struct Patches {
    /// They fit the visible text.
    pub splices: Vec<Splice>,
    /// What its client deleted, and another peer's change had deleted a moment before. That one may yet be withdrawn.
    pub gone: Version,
}

impl From<Vec<Splice>> for Patches {
    fn from(splices: Vec<Splice>) -> Patches {
        Patches { splices, gone: Version::default() }
    }
}

/// A change that was just made here, and is in the view.
pub struct Authored {
    /// Of the text that it led to.
    pub revision: Revision,
    /// They name it on every peer.
    pub ids: Span,
    /// For its receipt.
    pub intent: Intent,
    /// The change itself, if it is dead at birth. Then it is in no journal, and the caller must strand it.
    pub dead: Option<Change>,
}

/// As a changed program might, until the next reading of the ledger.
#[cfg(test)]
pub fn forget_readers(documents: &mut Documents) {
    documents.parts.progress.readers = Default::default();
}

/// Reads the memory that changes to these documents will need, and changes nothing.
///
/// A batch touches dozens of documents, each in several places, and by then none of those is in the processor's cache.
/// In these short loops the misses overlap, where [`Documents::receive`] would wait for each in turn.
pub fn prefetch(env: &Env, documents: &Documents, docs: impl Iterator<Item = DocId> + Clone) {
    let all = docs.clone().map(|doc| &documents.catalog[doc]);
    for meta in all.clone() {
        black_box((meta.identity.len(), meta.own_level(), meta.journal.bytes, meta.revision, meta.condition()));
    }
    for meta in all {
        black_box((meta.identity.as_bytes().first().copied(), meta.journal.tips.last().copied()));
        meta.journal.writer.prefetch();
    }
    env.store.prefetch(docs.map(|doc| Kind::Journal.slot(doc.0)));
}

/// Whether a change raises the document's clock by no more than a client's typing could.
#[cold]
fn is_typed_on(env: &mut Env, documents: &mut Documents, doc: DocId, change: &Change) -> bool {
    let least = change.clock().saturating_sub(change.span().len.min(MAX_INSERTED_BYTES as u64));
    documents.view(env, doc).is_ok_and(|view| view.document.clock() >= least)
        || thin_fleet_copy(env, documents, doc, &Version::default()).is_some_and(|it| it.document.clock() >= least)
}

/// See [`Arrival::Dead`].
pub(super) fn is_dead(documents: &Documents, change: &Change) -> bool {
    change.basis < documents.stability.stable() && !documents.progress.newest().cut.covers(change.span())
}

impl Documents {
    /// Takes a change from a neighbour, who has sent everything that it depends on.
    pub fn receive(&mut self, env: &mut Env, doc: DocId, change: &Change) -> Arrival {
        let span = change.span();
        if self.holds(doc, span) {
            Arrival::Duplicate
        } else if is_dead(self, change) {
            env.counts.bump("dead on arrival");
            Arrival::Dead
        } else if change.clock() > highest_clock(self.parts.progress.read()) && !is_typed_on(env, self, doc, change) {
            env.counts.bump("clock leaps too far");
            Arrival::Dead
        } else {
            if has_the_names(self.identity(doc)) {
                // Clients are told names without a wait of their own.
                self.append(env, doc, change);
            } else {
                env.relaying(|env| self.append(env, doc, change));
            }
            super::recording::record_deletes(env, self, doc, change);
            self.show(env, doc, change);
            self.parts.previews.tell_if_hiding(&mut env.effects, doc);
            Arrival::New
        }
    }

    /// Makes one change. `edit_id` is the client's name for it.
    pub fn author(
        &mut self,
        env: &mut Env,
        doc: DocId,
        Patches { mut splices, gone }: Patches,
        edit_id: Option<&str>,
    ) -> Result<Authored, Rejection> {
        let me = self.parts.me.ok_or(Rejection::Joining)?;
        if self.parts.progress.readers.contains(me) {
            return Err(Rejection::ReadOnly);
        }
        self.is_selected(doc).then_some(()).ok_or(Rejection::NotHeld)?;
        splices.retain(|splice| splice.deleted > 0 || !splice.inserted.is_empty());
        super::checkpoints::raise_level_if_new(env, self, doc);
        // On a copy that cleanup has passed by, or among stranded text, a change is dead at birth.
        let stranded = self.shown(doc).index < self.parts.stability.stable()
            || self.shows_old_copy(doc) && !is_clear_of_stranded(self, env, doc, &splices, &gone)?;
        let fate = if stranded { Fate::Stranded } else { self.parts.streams.fate_in(self.identity(doc), env) };
        if stranded && self.parts.views.has_shed(doc) {
            // It is about to become the old copy.
            let copy = fleet_copy_for_stranded(env, self, doc, || gone.clone()).ok_or(Rejection::Damaged)?;
            env.counts.bump(if copy.missing.is_some() { "view built again, thin" } else { "view made whole" });
            let _same_text = self.parts.views.get_mut(doc).map(|view| view.replace(copy));
        } else if !gone.is_empty() && self.parts.views.get_mut(doc).is_some_and(|view| view.has_dropped(&gone)) {
            bring_markers_back(env, self, doc, &gone)?;
        }
        let first = self.parts.streams.next_id(fate, me, self.parts.inventory.have(), env);

        let (from, mut quote) = (self.parts.catalog[doc].revision, String::new());
        let change = self.edit_view(env, doc, first, &splices, &gone, &mut quote)?;
        let (ids, (settled, intent)) = (change.span(), intent_of(self, doc, &change));
        env.effects.observe(|| Observation::Issued {
            doc: self.identity(doc).text(),
            change: change.clone(),
            stranded,
            read: self.parts.progress.read(),
            settled,
            footings: intent.inserts.iter().map(|insert| insert.footing).collect(),
        });
        super::recording::record_own(env, self, doc, &change);
        self.parts.catalog.note_edited(env, doc, env.wall);
        self.announce(env, doc, splices, Some(ids), edit_id);
        if let Some(view) = self.parts.views.get_mut(doc).filter(|_| !quote.is_empty()) {
            view.history.quote(from, &quote);
        }
        let name = self.identity(doc).clone();
        self.parts.streams.advance(fate, &name, &change, env.now);
        let revision = self.parts.catalog[doc].revision;
        if self.shows_old_copy(doc) {
            env.chronicler.note_change(doc, &name, &change, true);
        }
        if stranded {
            return Ok(Authored { revision, ids, intent, dead: Some(change) });
        }
        if self.shows_old_copy(doc) {
            env.counts.bump("live on an old copy");
            self.parts.stranded.push_live(&mut env.store, doc, &change);
        }
        self.append(env, doc, &change);
        env.effects.raise(DocEvent::Change(doc, change));
        Ok(Authored { revision, ids, intent, dead: None })
    }

    /// Applies `splices` to the view alone. If some peer would not take the change, the view is left as it was.
    fn edit_view(
        &mut self,
        env: &mut Env,
        doc: DocId,
        first: Id,
        splices: &[Splice],
        gone: &Version,
        quote: &mut String,
    ) -> Result<Change, Rejection> {
        let basis = self.shown(doc).index;
        let (most_bytes, most_clock) =
            (env.thresholds.limits.unpacked_batch_bytes, highest_typed_clock(self.parts.progress.read()));
        let document = &mut self.view_mut(env, doc)?.document;
        let inserted_bytes: usize = splices.iter().map(|splice| splice.inserted.len()).sum();
        if inserted_bytes > MAX_INSERTED_BYTES.min(MAX_TEXT_BYTES.saturating_sub(document.live_bytes())) {
            return Err(Rejection::TooLarge);
        }
        let change = edits_of(document, first, splices, gone, quote).ok().map(|edits| Change { basis, edits });
        // It must fit both as it is, and in whatever form it may be issued again.
        if let Some(change) = change.filter(|it| it.most_unpacked_bytes() <= most_bytes && it.clock() <= most_clock) {
            return Ok(change);
        }
        env.counts.bump("edit too large");
        let copy = thin_copy(env, self, doc, &Version::default());
        let copy = copy.unwrap_or_else(|| ThinCopy::whole(env.store.fail(damaged(Kind::Base.slot(doc.0)))));
        self.view_mut(env, doc)?.replace(copy);
        Err(Rejection::TooLarge)
    }

    /// Journals a live change. The caller sees to the view, and tells the links.
    pub fn append(&mut self, env: &mut Env, doc: DocId, change: &Change) {
        self.parts.catalog.create(&mut env.store, doc);
        let [mut edits, mut entry] = std::mem::take(&mut self.buffers);
        let (record, slot) = (EncodedChange::of(change, &mut edits), Kind::Journal.slot(doc.0));
        match journal::encode(
            self.parts.catalog[doc].journal.writer_for(&env.store),
            &mut entry,
            &record,
            self.parts.me,
        ) {
            Block::Own => env.store.append(slot, &entry),
            Block::Shared => env.store.append_packed(slot, &entry),
        }
        self.index_change(env.now, doc, change, &record);
        if !self.shows_old_copy(doc) {
            env.chronicler.note_change(doc, self.identity(doc), change, false);
        }
        self.observe_growth(env, doc);
        if entry.capacity() < KEPT_BUFFER_BYTES {
            self.buffers = [edits, entry];
        }
    }

    /// At a start, takes stock of a journal as far as its first hole.
    pub(super) fn index_journal(&mut self, env: &mut Env, doc: DocId) -> Result<(), Damaged> {
        journal::scan_to_a_hole(&mut env.store, doc, |record| {
            record.read().iter().for_each(|change| self.index_change(env.now, doc, change, &record));
            true
        })
    }

    fn index_change(&mut self, now: Time, doc: DocId, change: &Change, record: &EncodedChange) {
        let meta = &mut self.parts.catalog[doc];
        if meta.is_clean() {
            meta.dirty_since = now;
        }
        meta.journal.note(change, record);
        self.parts.inventory.add_change(change.basis, record.span);
    }

    /// Follows the withdrawals from all documents, since one at a time would riddle the inventory with holes.
    pub fn finish_withdrawing(&mut self, env: &mut Env, withdrawn: &Version) {
        self.parts.inventory.remove(withdrawn);
        // The journals are rewritten from compactions that are not in the log, so both must reach the disk together.
        env.store.want_flush();
        env.effects.raise(DocEvent::Retracted);
    }

    /// Strands a change that [`Documents::author`] has just made on the old copy, and handed back.
    pub fn add_to_old_copy(&mut self, store: &mut Store, doc: DocId, change: &Change) {
        assert!(self.shows_old_copy(doc), "a change is made on the visible copy");
        self.parts.stranded.push(store, doc, change);
    }

    /// Takes these changes out of the journal. A flush must follow: it may rest on a compaction that is not in the log.
    pub(super) fn strike(&mut self, store: &mut Store, doc: DocId, ids: &Version) {
        self.parts.catalog[doc].journal = journal::strike(store, doc, self.parts.me, ids);
    }
}

/// For a change that was just made on the view. Also returns the checkpoint in which its footings lie.
fn intent_of(documents: &mut Documents, doc: DocId, change: &Change) -> (Index, Intent) {
    // An old copy may show text in its old place that a newer cut has somewhere else.
    let of_old_copy = match documents.visible(doc) {
        Visible::OldCopy(stranded) => documents.progress.cut(stranded.provenance.level),
        Visible::Base | Visible::Damaged | Visible::Preview(_) => None,
    };
    let settled = of_old_copy.unwrap_or(documents.shown(doc)).clone();
    let view = documents.parts.views.get_mut(doc).expect("the change was made on it");
    if view.footings.0 != settled.index {
        view.footings = (settled.index, Footings::default());
    }
    (settled.index, view.footings.1.intent_of(&view.document, &change.edits, &settled.cut))
}

/// Whether this would be the same change on the fleet's copy as on the old one, and keep its place among the stranded.
fn is_clear_of_stranded(
    documents: &mut Documents,
    env: &mut Env,
    doc: DocId,
    splices: &[Splice],
    gone: &Version,
) -> Result<bool, Rejection> {
    let (shown, level) = (documents.shown(doc).clone(), documents.stranded[doc].provenance.level);
    let has_seen_its_basis = level == shown.index
        || !documents.stranded[doc].is_behind(&documents.progress, &documents.catalog[doc])
            && documents.progress.write_offs(level, shown.index).is_empty();
    if !has_seen_its_basis || !documents.can_merge_old_copy(doc) || gone.overlaps(&documents.stranded[doc].ids) {
        return Ok(false);
    }
    documents.view(env, doc)?;
    let old = &documents.views.get(doc).expect("it was just built").document;
    let stranded = &documents.stranded[doc].ids;
    // Most keystrokes follow the last, which spares a pass through all that was typed there.
    let position = splices.first().map_or(0, |splice| splice.position).min(old.len());
    let follows_stranded = old.runs(position.saturating_sub(1)..position).into_iter().any(|ids| stranded.touches(ids));
    let within = if let [only] = splices { position..position + only.deleted } else { 0..old.len() };
    Ok(!follows_stranded && misses_all(splices, stretches_around(old, stranded, &shown.cut, within)))
}

/// Whether no splice reaches into one of these stretches of the text, or up to it.
fn misses_all(splices: &[Splice], mut stretches: Vec<Range<usize>>) -> bool {
    splices.iter().all(|Splice { position, deleted, inserted }| {
        let (next, added) = (stretches.partition_point(|stretch| stretch.end < *position), inserted.chars().count());
        let misses = stretches.get(next).is_none_or(|stretch| position + deleted < stretch.start);
        for stretch in stretches[next..].iter_mut().filter(|_| misses) {
            *stretch = stretch.start + added - deleted..stretch.end + added - deleted;
        }
        misses
    })
}

/// Deletes what is `gone`, and applies `splices`. No splice at all makes the empty delete by which a document is created.
fn edits_of(
    document: &mut Document,
    mut id: Id,
    splices: &[Splice],
    gone: &Version,
    quote: &mut String,
) -> Result<SmallVec<[Edit; 1]>, Error> {
    let is_quoted = splices.iter().map(|splice| splice.deleted).sum::<usize>() <= MOST_QUOTED;
    let mut edits = SmallVec::new();
    if !gone.is_empty() {
        edits.extend(delete_again(document, id, gone)?);
        id = id.plus(edits.len() as u64);
    }
    for splice in splices {
        if splice.deleted > 0 {
            if is_quoted {
                *quote += &document.slice(splice.position..splice.position + splice.deleted)?;
            }
            edits.push(document.delete(id, splice.position, splice.deleted)?);
            id = id.plus(1);
        }
        if !splice.inserted.is_empty() {
            let insert = document.insert(id, splice.position, &splice.inserted)?;
            id = insert.span().end();
            edits.push(insert);
        }
    }
    if edits.is_empty() {
        edits.push(document.delete(id, 0, 0)?);
    }
    Ok(edits)
}
