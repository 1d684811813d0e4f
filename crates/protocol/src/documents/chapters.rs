//! What the [chronicle](crate::chronicle) needs of a document's copies. None of it changes one, or applies a change.

use super::packing::snapshot_of;
use super::state::Documents;
use super::thin::thin_base;
use super::transition::Transition;
use super::visible::Visible;
use super::{journal, preview, stranded};
use crate::change::{DocId, Index};
use crate::chronicle::{Chronicler, Need, Note, Piece, Recording, Shown};
use crate::codec::write_change;
use crate::env::Env;
use driftline_text::{Document, Id, Version};
use std::collections::BTreeMap;
use std::sync::Arc;

/// See [`Recording::level`].
pub fn level_of_visible(documents: &Documents, doc: DocId) -> Index {
    match documents.visible(doc) {
        Visible::Base | Visible::Damaged => documents.catalog[doc].base.changed,
        Visible::Preview(preview) => preview.at.index,
        Visible::OldCopy(old) => old.provenance.level,
    }
}

/// The last id of each stream among the changes that the visible copy has beyond its base.
pub fn tips_of_visible(documents: &Documents, doc: DocId) -> Vec<Id> {
    let Visible::OldCopy(old) = documents.visible(doc) else { return documents.catalog[doc].journal.tips.clone() };
    let mut ids = old.ids.clone();
    ids.merge(&old.provenance.others);
    let last = ids.spans().map(|ids| (ids.start.stream, ids.start.plus(ids.len - 1)));
    BTreeMap::from_iter(last).into_values().collect()
}

/// A recording whose pieces go to the driver as they are read, so that a long journal is never in memory whole.
struct Taping {
    recording: Recording,
    need: Need,
}

impl Taping {
    fn stash(&mut self, chronicler: &mut Chronicler, mut bytes: Vec<u8>) -> Option<Arc<dyn Piece>> {
        if bytes.is_empty() || self.recording.is_incomplete {
            return None;
        }
        bytes.shrink_to_fit();
        let piece = chronicler.stash(bytes, self.need);
        self.recording.is_incomplete = piece.is_none();
        piece
    }

    fn start_with(&mut self, env: &mut Env, snapshot: Vec<u8>) {
        self.recording.start = self.stash(&mut env.chronicler, snapshot);
    }

    fn add(&mut self, chronicler: &mut Chronicler, list: usize, records: Vec<u8>) {
        let piece = self.stash(chronicler, records);
        self.recording.lists[list].extend(piece);
    }

    fn add_journal(&mut self, env: &mut Env, doc: DocId, beyond: &Version) {
        journal::records_beyond(&mut env.store, doc, beyond, |records| self.add(&mut env.chronicler, 0, records));
    }
}

/// None if it cannot be read. If the caller has the whole `base`, that spares loading it again.
fn recording(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    base: Option<&Document>,
    need: Need,
) -> Option<Recording> {
    let recording = Recording { level: level_of_visible(documents, doc), ..Recording::default() };
    let (mut it, nothing) = (Taping { recording, need }, Version::default());
    match documents.visible(doc) {
        Visible::Damaged => return None,
        Visible::Base => {
            let snapshot = match base {
                Some(base) => base.snapshot_fast(),
                None => snapshot_of(thin_base(env, documents, doc, &nothing)?.document),
            };
            it.start_with(env, snapshot);
            it.add_journal(env, doc, &nothing);
        }
        Visible::Preview(preview) => {
            let snapshot = snapshot_of(preview::load(&mut env.store, doc));
            it.start_with(env, snapshot);
            it.add_journal(env, doc, &preview.at.cut);
            it.recording.is_preview = true;
        }
        Visible::OldCopy(old) => {
            let (start, lists) = stranded::as_stored(&mut env.store, doc).filter(|_| old.is_fit_to_show(env))?;
            it.start_with(env, snapshot_of(start));
            for (list, changes) in lists.into_iter().enumerate() {
                let mut records = Vec::new();
                changes.iter().for_each(|change| write_change(&mut records, change));
                it.add(&mut env.chronicler, list, records);
            }
        }
    }
    // A read that has met damage gives only what came before that.
    env.store.check().is_ok().then_some(it.recording)
}

fn shown(env: &Env, documents: &Documents, doc: DocId, copy: Recording, next: Option<Recording>) -> Shown {
    Shown {
        doc: documents.identity(doc).text(),
        reach: next.as_ref().unwrap_or(&copy).level,
        copy,
        next,
        erasure: env.chronicler.erasures.get(&doc).cloned().unwrap_or_default(),
        may_predate_orders: env.disk_age.may_be_old() || !documents.progress.has_caught_up(),
    }
}

/// It ends with the text that a read gives. None if that cannot be read.
pub fn shown_now(env: &mut Env, documents: &mut Documents, doc: DocId) -> Option<Shown> {
    let copy = recording(env, documents, doc, None, Need::Request).or_else(|| {
        // A view can outlast its base.
        let copy = Recording::of(&documents.view_to_read(env, doc).ok()?.document, &[], Index::default());
        env.store.check().ok()?;
        env.chronicler.tell(Note::Unreadable(documents.identity(doc).text()));
        Some(copy)
    })?;
    Some(shown(env, documents, doc, copy, None))
}

/// Must come before a compaction. If the caller has the whole `base`, that spares loading it again.
pub(super) fn tell_of_compaction(env: &mut Env, documents: &mut Documents, doc: DocId, base: Option<&Document>) {
    let is_unseen = documents.catalog[doc].journal.is_empty() || documents.visible(doc).covers_the_base();
    if is_unseen || !env.chronicler.follows(documents.identity(doc)) {
        return;
    }
    let reach = documents.level(doc).index;
    if env.chronicler.set_told(doc, true) {
        env.chronicler.tell(Note::Compacted(documents.identity(doc).text(), level_of_visible(documents, doc), reach));
    } else if let Some(copy) = recording(env, documents, doc, base, Need::Versions) {
        let shown = Shown { reach, ..shown(env, documents, doc, copy, None) };
        env.chronicler.tell(Note::Shown(shown.into()));
    }
}

/// The visible copy before a transition that may change it. It has none if nothing could be read.
pub(super) struct Outgoing(Option<Recording>);

impl Outgoing {
    /// None if history need not hear of this transition.
    pub(super) fn of(env: &mut Env, documents: &mut Documents, doc: DocId, transition: Transition) -> Option<Outgoing> {
        use Transition::*;
        let is_unseen = match transition {
            NewBase(_) | NewPreview(_) | OvertakePreview | DoWithoutBase | WriteOff => documents.shows_old_copy(doc),
            Withdraw | StrandAtBirth | RemakeOldCopy | MergeOldCopies | ReleaseOldCopy => false,
            Salvage | Close => true,
        };
        if is_unseen || !env.chronicler.follows(documents.identity(doc)) {
            return None;
        }
        // A newcomer's history begins with the texts that it is sent, and so does that of a folder which is joined.
        let meta = &documents.catalog[doc];
        let is_first = meta.base.at == Index(0) && meta.journal.is_empty() && !documents.visible(doc).covers_the_base();
        let is_new_here = documents.progress.held().index == Index(0) || documents.holding.arriving.contains(&doc);
        let has_none = is_first && is_new_here;
        Some(Outgoing(if has_none { None } else { recording(env, documents, doc, None, Need::Versions) }))
    }

    /// Follows the transition.
    pub(super) fn tell(self, env: &mut Env, documents: &mut Documents, doc: DocId) {
        let (old, new) = (self.0, recording(env, documents, doc, None, Need::Versions));
        if old.is_none() && new.is_some() {
            env.chronicler.tell(Note::Unreadable(documents.identity(doc).text()));
        }
        let mut copies = old.into_iter().chain(new);
        if let Some(copy) = copies.next() {
            let shown = shown(env, documents, doc, copy, copies.next());
            env.chronicler.tell(Note::Shown(shown.into()));
        }
    }
}
