//! What the [chronicle](crate::chronicle) needs of a document's copies. None of it changes one, or applies a change.

use super::state::Documents;
use super::thin::thin_base;
use super::transition::Transition;
use super::visible::Visible;
use super::{journal, preview, stranded};
use crate::change::{DocId, Index};
use crate::chronicle::{Note, Recording, Shown};
use crate::codec::write_change;
use crate::env::Env;
use driftline_text::{Document, Id, Version};
use std::collections::BTreeMap;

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

/// None if it cannot be read.
fn recording(env: &mut Env, documents: &mut Documents, doc: DocId) -> Option<Recording> {
    recording_with(env, documents, doc, None)
}

fn recording_with(env: &mut Env, documents: &mut Documents, doc: DocId, base: Option<&Document>) -> Option<Recording> {
    let mut it = Recording { level: level_of_visible(documents, doc), ..Recording::default() };
    match documents.visible(doc) {
        Visible::Damaged => return None,
        Visible::Base => {
            it.start = match base {
                Some(base) => base.clone(),
                None => thin_base(env, documents, doc, &Version::default())?.document,
            };
            it.lists[0] = journal::records_beyond(&mut env.store, doc, &Version::default());
        }
        Visible::Preview(preview) => {
            (it.start, it.is_preview) = (preview::load(&mut env.store, doc), true);
            it.lists[0] = journal::records_beyond(&mut env.store, doc, &preview.at.cut);
        }
        Visible::OldCopy(old) => {
            let changes;
            (it.start, changes) = stranded::as_stored(&mut env.store, doc).filter(|_| old.is_fit_to_show(env))?;
            for (list, changes) in it.lists.iter_mut().zip(changes) {
                changes.iter().for_each(|change| write_change(list, change));
            }
        }
    }
    // A read that has met damage gives only what came before that.
    env.store.check().is_ok().then_some(it)
}

fn shown(env: &Env, documents: &Documents, doc: DocId, copy: Recording, next: Option<Recording>) -> Shown {
    Shown {
        doc: documents.identity(doc).text(),
        reach: next.as_ref().unwrap_or(&copy).level,
        copy,
        next,
        is_for_an_erasure: false,
        erasure: env.chronicler.erasures.get(&doc).cloned().unwrap_or_default(),
        may_predate_orders: env.disk_age.may_be_old() || !documents.progress.has_caught_up(),
    }
}

/// It ends with the text that a read gives. None if that cannot be read.
pub fn shown_now(env: &mut Env, documents: &mut Documents, doc: DocId) -> Option<Shown> {
    let copy = recording(env, documents, doc).or_else(|| {
        // A view can outlast its base.
        let start = documents.view_to_read(env, doc).ok()?.document.clone();
        env.store.check().ok()?;
        env.chronicler.tell(Note::Unreadable(documents.identity(doc).text()));
        Some(Recording { start, ..Recording::default() })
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
    } else if let Some(copy) = recording_with(env, documents, doc, base) {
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
        Some(Outgoing(if is_first && is_new_here { None } else { recording(env, documents, doc) }))
    }

    /// Follows the transition.
    pub(super) fn tell(self, env: &mut Env, documents: &mut Documents, doc: DocId) {
        let (old, new) = (self.0, recording(env, documents, doc));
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
