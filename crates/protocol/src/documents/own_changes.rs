//! The changes that were saved here, kept in case the council that this peer follows is a thief's.
//!
//! A thief's checkpoints make a peer forget its changes, and a marker has no text. So only this record can say what the user
//! wrote, once a thief has deleted some of it. It is kept only in a fleet whose council has been restored.
//!
//! Of each document it always has the newest changes with none missing between, since an insert without the delete that followed
//! it would bring back text that its author took away.

use super::renumberings::Renumberings;
use crate::api::{SavedChange, SavedEdit, SavedInsert};
use crate::change::{Change, DocId};
use crate::first::First;
use crate::store::{self, Kind, Slot, Store};
use driftline_text::{Document, Edit, Id, Span, Version, last_ids};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const BUNDLE_BYTES: usize = 1 << 20;
/// Some 80,000 corrections, or millions of keys that were typed in a row. The oldest bundle goes.
const MOST_BUNDLES: u32 = 32;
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
    pub(super) is_ordered: bool,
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
    pub fn read(store: &mut Store, renumberings: &Renumberings) -> BTreeMap<String, Vec<SavedChange>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for bundle in bundles(store) {
            for (doc, mut change) in load(store, bundle) {
                change.for_each_id(|id| *id = renumberings.current(First((*id).into())).start);
                all.entry(doc).or_default().push(change);
            }
        }
        all
    }

    /// Takes the text of the documents that are `meant` out of the record, but for what is `standing`. The ids stay, so that a
    /// thief's erasure cannot hide its deletes. Returns whether there was any.
    pub fn erase(store: &mut Store, meant: impl Fn(&str) -> bool, standing: &Version) -> bool {
        let mut has_erased = false;
        for bundle in bundles(store) {
            let (mut changes, mut is_changed) = (load(store, bundle), false);
            for edit in changes.iter_mut().filter(|(doc, _)| meant(doc)).flat_map(|(_, change)| &mut change.edits) {
                if let SavedEdit::Insert(insert) = edit {
                    is_changed |= insert.erase_all_but(standing);
                }
            }
            if is_changed {
                has_erased = true;
                store.delete(bundle);
                changes.into_iter().for_each(|(doc, change)| store.push(bundle, &Entry::Change(doc, change)));
            }
        }
        has_erased
    }

    pub(super) fn is_kept(&self) -> bool {
        self.newest.is_some()
    }

    /// Returns whether the record is new.
    pub(super) fn keep(&mut self, store: &mut Store) -> bool {
        let last = store.numbers(Kind::OwnChanges).pop();
        let bytes = last.and_then(|last| store.read(Kind::OwnChanges.slot(last))).map_or(0, |it| it.len());
        self.newest = Some((last.unwrap_or(0), bytes));
        last.is_none()
    }

    pub(super) fn forget(&mut self, store: &mut Store) {
        bundles(store).into_iter().for_each(|bundle| store.delete(bundle));
        *self = OwnChanges { newest: self.newest.map(|_| (0, 0)), ..OwnChanges::default() };
    }

    pub(super) fn push_deletes(&mut self, store: &mut Store, identity: &str, change: &Change) {
        let mut edits = edits_of(change, None, false);
        edits.retain(|edit| matches!(edit, SavedEdit::Delete(..)));
        self.push(store, &Entry::Change(identity.into(), SavedChange { seen: Vec::new(), edits }));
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

    pub(super) fn push_own(
        &mut self,
        store: &mut Store,
        (doc, identity): (DocId, &str),
        change: &Change,
        text: Option<&Document>,
        is_restore: bool,
    ) {
        if self.is_ordered {
            // Shipmates that have seen it must hear that it needs no work.
            let edits = change.edits.iter().map(|edit| SavedEdit::Delete(edit.id(), Vec::new())).collect();
            return self.push(store, &Entry::Change(identity.into(), SavedChange { seen: Vec::new(), edits }));
        }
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
