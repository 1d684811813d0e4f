//! The changes that were saved here, kept in case the council that this peer follows is a thief's.
//!
//! A thief's checkpoints make a peer forget its changes, and a marker has no text. So only this record can say what the user
//! wrote, once a thief has deleted some of it. It is kept only in a fleet whose council has been restored.
//!
//! Of each document it always has the newest changes with none missing between, since an insert without the delete that followed
//! it would bring back text that its author took away.

use super::state::Documents;
use super::{journal, stranded};
use crate::api::{SavedChange, SavedEdit, SavedInsert};
use crate::change::{Change, DocId};
use crate::env::Env;
use crate::first::First;
use crate::naming::{has_the_names, is_hidden};
use crate::store::{self, Kind, Slot, Store};
use driftline_text::{Document, Edit, Id, Span, Version, last_ids};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const BUNDLE_BYTES: usize = 1 << 20;
/// Some 80,000 corrections, or millions of keys that were typed in a row. The oldest bundle goes.
const MOST_BUNDLES: u32 = 32;
/// Others' deletes are noted if they take this many characters, or any of this peer's.
const FEWEST_DELETED: u64 = 8;
/// How much of the text on each side of an insert is noted by its ids.
const NEIGHBOUR_RUNS: usize = 16;
const NEIGHBOUR_CHARS: usize = 4096;
/// [`OwnChanges::seen`] starts anew at this size.
const MOST_DOCS_REMEMBERED: usize = 64;

#[derive(Serialize, Deserialize)]
enum Entry {
    /// With its document's identity.
    Change(String, SavedChange),
    /// Lengthens the insert of the entry before it, which is in the same bundle.
    Key(char),
}

#[derive(Default)]
pub struct OwnChanges {
    /// The number and size of the newest bundle, if the record is being kept.
    newest: Option<(u32, usize)>,
    /// Each stream's last edit as of the last own change to a document, so that the next notes only what is new.
    seen: BTreeMap<DocId, Vec<Id>>,
    /// The id that a key must have to lengthen the last entry.
    next_key: Option<(DocId, Id)>,
    /// The changes that are being made are by the council's order, and not the user's.
    is_ordered: bool,
}

fn is_recorded(identity: &str) -> bool {
    !is_hidden(identity) || has_the_names(identity)
}

/// `text` is the document just after the change, if that is at hand.
fn edits_of(change: &Change, text: Option<&Document>, is_restore: bool) -> Vec<SavedEdit> {
    let saved = |edit: &Edit| match edit {
        Edit::Delete { id, targets } => SavedEdit::Delete(*id, targets.to_vec()),
        Edit::Insert { id, anchor, text: typed, .. } => {
            let (mut left, mut right, mut is_last) = (Vec::from_iter(anchor.map(Span::from)), Vec::new(), false);
            if let Some(text) = text
                && let stretches = text.stretches_of(edit.span())
                && let Some((first, last)) = stretches.first().zip(stretches.last())
            {
                left = text.runs(first.start.saturating_sub(NEIGHBOUR_CHARS)..first.start);
                left.reverse();
                right = text.runs(last.end..last.end + NEIGHBOUR_CHARS);
                [&mut left, &mut right].into_iter().for_each(|runs| runs.truncate(NEIGHBOUR_RUNS));
                is_last = right.is_empty();
            }
            let (text, erased) = (typed.to_string(), Vec::new());
            SavedEdit::Insert(SavedInsert { id: *id, text, erased, left, right, is_last, is_restore })
        }
    };
    change.edits.iter().map(saved).collect()
}

/// The id and the character, if the change types one right after its author's last.
fn key_of(change: &Change) -> Option<(Id, char)> {
    let [Edit::Insert { id, anchor: Some(anchor), text, .. }] = &change.edits[..] else { return None };
    text.parse().ok().filter(|_| anchor.plus(1) == *id).map(|key| (*id, key))
}

fn bundles(store: &mut Store) -> Vec<Slot> {
    store.numbers(Kind::OwnChanges).into_iter().map(|number| Kind::OwnChanges.slot(number)).collect()
}

/// Each change with its document's identity.
fn load(store: &mut Store, bundle: Slot) -> Vec<(String, SavedChange)> {
    let mut changes = Vec::<(String, SavedChange)>::new();
    for entry in store.load_all::<Entry>(bundle) {
        match entry {
            Entry::Change(doc, change) => changes.push((doc, change)),
            Entry::Key(key) => {
                if let Some(SavedEdit::Insert(insert)) = changes.last_mut().and_then(|it| it.1.edits.last_mut()) {
                    insert.text.push(key);
                }
            }
        }
    }
    changes
}

impl OwnChanges {
    /// Drops all that is older than any damage.
    pub fn mend(store: &mut Store) {
        let bundles = bundles(store);
        if let Some(last) = bundles.iter().rposition(|&bundle| store.try_read(bundle).is_err()) {
            bundles[..=last].iter().for_each(|&bundle| store.delete(bundle));
        }
    }

    /// By the documents' identities, oldest first, under the ids that they have now. Others' deletes are among them.
    pub fn read(store: &mut Store, documents: &Documents) -> BTreeMap<String, Vec<SavedChange>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for bundle in bundles(store) {
            for (doc, mut change) in load(store, bundle) {
                change.for_each_id(|id| *id = documents.renumberings.current(First((*id).into())).start);
                all.entry(doc).or_default().push(change);
            }
        }
        all
    }

    fn push(&mut self, store: &mut Store, entry: &Entry) {
        let Some((number, bytes)) = &mut self.newest else { return };
        if *bytes >= BUNDLE_BYTES && matches!(entry, Entry::Change(..)) {
            (*number, *bytes) = (*number + 1, 0);
            number.checked_sub(MOST_BUNDLES).into_iter().for_each(|old| store.delete(Kind::OwnChanges.slot(old)));
        }
        *bytes += store::encode(entry).len();
        store.push(Kind::OwnChanges.slot(*number), entry);
        self.next_key = None;
    }

    fn push_own(
        &mut self,
        store: &mut Store,
        (doc, identity): (DocId, &str),
        change: &Change,
        text: Option<&Document>,
        is_restore: bool,
    ) {
        if self.seen.len() > MOST_DOCS_REMEMBERED {
            self.seen.clear();
        }
        let ids = change.span();
        let mut now = Vec::from_iter(text.into_iter().flat_map(last_ids).filter(|it| it.stream != ids.start.stream));
        now.sort_unstable();
        let before = self.seen.entry(doc).or_default();
        let seen = Vec::from_iter(now.iter().copied().filter(|id| before.binary_search(id).is_err()));
        *before = now;
        let entry = match key_of(change) {
            Some((id, key)) if seen.is_empty() && !is_restore && self.next_key == Some((doc, id)) => Entry::Key(key),
            _ => Entry::Change(identity.into(), SavedChange { seen, edits: edits_of(change, text, is_restore) }),
        };
        self.push(store, &entry);
        self.next_key = (matches!(change.edits[..], [Edit::Insert { .. }]) && !is_restore).then_some((doc, ids.end()));
    }
}

impl Documents {
    /// From now on. A new record begins with the changes that are still in journals, which the fleet may lack too.
    pub(super) fn keep_own_changes(&mut self, env: &mut Env) {
        if self.own_changes.newest.is_some() {
            return;
        }
        let last = env.store.numbers(Kind::OwnChanges).pop();
        let bytes = last.and_then(|last| env.store.read(Kind::OwnChanges.slot(last))).map_or(0, |it| it.len());
        self.own_changes.newest = Some((last.unwrap_or(0), bytes));
        if last.is_none() {
            let docs = self.catalog.docs().filter(|&doc| is_recorded(self.identity(doc)) && self.is_whole(doc));
            Vec::from_iter(docs).into_iter().for_each(|doc| self.record_journal(env, doc));
        }
    }

    fn record_journal(&mut self, env: &mut Env, doc: DocId) {
        let (journalled, stranded) = (journal::changes(&mut env.store, doc), stranded::changes(&mut env.store, doc));
        if !journalled.iter().chain(&stranded).any(|change| self.is_ours(change.span())) {
            return;
        }
        // Beside a preview, the journal may name text that the base lacks.
        let mut text = self.previews.get(doc).is_none().then(|| self.load_base(env, doc)).flatten();
        let identity = self.identity(doc).clone();
        let in_journal = journalled.len();
        for (at, change) in journalled.into_iter().chain(stranded).enumerate() {
            text.take_if(|_| at == in_journal);
            text.iter_mut().for_each(|text| change.apply_to(text));
            if self.is_ours(change.span()) {
                self.own_changes.push_own(&mut env.store, (doc, &identity), &change, text.as_ref(), false);
            } else {
                self.record_deletes(env, doc, &change);
            }
        }
    }

    /// For a change that was just made on the view.
    pub(super) fn record_own(&mut self, env: &mut Env, doc: DocId, change: &Change) {
        if self.own_changes.newest.is_none() || !is_recorded(self.identity(doc)) {
            return;
        }
        let (identity, is_restore) = (self.identity(doc).clone(), env.chronicler.restoring == Some(doc));
        if self.own_changes.is_ordered {
            // Shipmates that have seen it must hear that it needs no work.
            let edits = change.edits.iter().map(|edit| SavedEdit::Delete(edit.id(), Vec::new())).collect();
            let entry = Entry::Change(identity.to_string(), SavedChange { seen: Vec::new(), edits });
            self.own_changes.push(&mut env.store, &entry);
        } else {
            let text = self.parts.views.get(doc).map(|it| &*it.document);
            self.own_changes.push_own(&mut env.store, (doc, &identity), change, text, is_restore);
        }
    }

    /// For a neighbour's change. Once cleanup has taken its markers, nothing else says who made a delete.
    pub(super) fn record_deletes(&mut self, env: &mut Env, doc: DocId, change: &Change) {
        let matters = || {
            change.targets().any(|ids| self.is_ours(ids))
                || change.targets().fold(0, |sum, ids| ids.len.saturating_add(sum)) >= FEWEST_DELETED
        };
        if self.own_changes.newest.is_some()
            && matters()
            && !self.is_ours(change.span())
            && !is_hidden(self.identity(doc))
        {
            let mut edits = edits_of(change, None, false);
            edits.retain(|edit| matches!(edit, SavedEdit::Delete(..)));
            let entry = Entry::Change(self.identity(doc).to_string(), SavedChange { seen: Vec::new(), edits });
            env.relaying(|env| self.own_changes.push(&mut env.store, &entry));
        }
    }

    /// What `act` changes is recorded as doing nothing, since a thief may have ordered it.
    pub fn by_order<T>(&mut self, act: impl FnOnce(&mut Documents) -> T) -> T {
        self.own_changes.is_ordered = true;
        let result = act(self);
        self.own_changes.is_ordered = false;
        result
    }

    /// Takes the text of the documents that are `meant` out of the record, but for what is `standing`. The ids stay, so that a
    /// thief's erasure cannot hide its deletes. Returns whether there was any.
    pub fn erase_own_changes(&mut self, env: &mut Env, meant: impl Fn(&str) -> bool, standing: &Version) -> bool {
        let mut has_erased = false;
        for bundle in bundles(&mut env.store) {
            let (mut changes, mut is_changed) = (load(&mut env.store, bundle), false);
            for edit in changes.iter_mut().filter(|(doc, _)| meant(doc)).flat_map(|(_, change)| &mut change.edits) {
                if let SavedEdit::Insert(insert) = edit {
                    is_changed |= insert.erase_all_but(standing);
                }
            }
            if is_changed {
                has_erased = true;
                env.store.delete(bundle);
                changes.into_iter().for_each(|(doc, change)| env.store.push(bundle, &Entry::Change(doc, change)));
            }
        }
        has_erased
    }

    /// Their ids may be those of this disk's other life.
    pub fn forget_own_changes(&mut self, env: &mut Env) {
        bundles(&mut env.store).into_iter().for_each(|bundle| env.store.delete(bundle));
        self.own_changes = OwnChanges { newest: self.own_changes.newest.map(|_| (0, 0)), ..OwnChanges::default() };
    }
}
