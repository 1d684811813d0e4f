//! The changes that were saved here, kept in case the council that this peer follows is a thief's.
//!
//! A thief's checkpoints make a peer forget its changes, and a marker has no text. So only this record can say what the user
//! wrote, once a thief has deleted some of it. It is kept only in a fleet whose council has been restored.
//!
//! Of each document it always has the newest changes with none missing between, since an insert without the delete that followed
//! it would bring back text that its author took away.

use super::state::Documents;
use super::{journal, stranded};
use crate::api::{SavedEdit, SavedInsert};
use crate::change::{Change, DocId};
use crate::env::Env;
use crate::naming::{has_the_names, is_hidden};
use crate::store::{self, Kind, Store};
use driftline_text::{Document, Edit, Id, last_ids};
use std::collections::BTreeMap;

const BUNDLE_BYTES: usize = 1 << 20;
/// Some 400,000 keystrokes. The oldest bundle goes.
const MOST_BUNDLES: u32 = 32;
/// Others' deletes are noted if they take this many characters, or any of this peer's.
const FEWEST_DELETED: u64 = 8;

/// A document's identity, and the edits of one change to it.
type Entry = (String, Vec<SavedEdit>);

#[derive(Default)]
pub struct OwnChanges {
    /// The number and size of the newest bundle, if the record is being kept.
    newest: Option<(u32, usize)>,
}

fn is_recorded(identity: &str) -> bool {
    !is_hidden(identity) || has_the_names(identity)
}

/// `text` is the document just after the change, if that is at hand.
fn edits_of(change: &Change, text: Option<&Document>, is_restore: bool) -> Vec<SavedEdit> {
    let saved = |edit: &Edit| match edit {
        Edit::Delete { id, targets } => SavedEdit::Delete(*id, targets.to_vec()),
        Edit::Insert { id, anchor, text: typed, .. } => {
            let end = text.and_then(|text| Some((text, text.stretches_of(edit.span()).last()?.end)));
            let right = end.filter(|(text, end)| *end < text.len()).map(|(text, end)| text.runs(end..end + 1)[0].start);
            SavedEdit::Insert(SavedInsert {
                id: *id,
                text: typed.to_string(),
                left: *anchor,
                right,
                is_last: end.is_some() && right.is_none(),
                restored_after: text.filter(|_| is_restore).map(|text| last_ids(text).collect()),
            })
        }
    };
    change.edits.iter().map(saved).collect()
}

impl OwnChanges {
    /// Drops all that is older than any damage.
    pub fn mend(store: &mut Store) {
        let numbers = store.numbers(Kind::OwnChanges);
        let Some(last) = numbers.iter().rposition(|&it| store.try_read(Kind::OwnChanges.slot(it)).is_err()) else {
            return;
        };
        numbers[..=last].iter().for_each(|&number| store.delete(Kind::OwnChanges.slot(number)));
    }

    /// Drops all of the documents that are `meant`. Returns whether it had any.
    pub fn forget(store: &mut Store, meant: impl Fn(&str) -> bool) -> bool {
        let mut had_any = false;
        for slot in store.numbers(Kind::OwnChanges).into_iter().map(|number| Kind::OwnChanges.slot(number)) {
            let entries = store.load_all::<Entry>(slot);
            if entries.iter().any(|(doc, _)| meant(doc)) {
                had_any = true;
                store.delete(slot);
                entries.iter().filter(|(doc, _)| !meant(doc)).for_each(|entry| store.push(slot, entry));
            }
        }
        had_any
    }

    /// By the documents' identities, oldest first, under the ids that they have now. Others' deletes are among them.
    pub fn read(store: &mut Store, documents: &Documents) -> BTreeMap<String, Vec<Vec<SavedEdit>>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        let current = |id: &mut Id| *id = documents.renumberings.current(crate::first::First((*id).into())).start;
        for number in store.numbers(Kind::OwnChanges) {
            for (doc, mut edits) in store.load_all::<Entry>(Kind::OwnChanges.slot(number)) {
                edits.iter_mut().for_each(|edit| edit.for_each_id(current));
                all.entry(doc).or_default().push(edits);
            }
        }
        all
    }

    fn push(&mut self, store: &mut Store, entry: &Entry) {
        let Some((number, bytes)) = &mut self.newest else { return };
        if *bytes >= BUNDLE_BYTES {
            (*number, *bytes) = (*number + 1, 0);
            number.checked_sub(MOST_BUNDLES).into_iter().for_each(|old| store.delete(Kind::OwnChanges.slot(old)));
        }
        *bytes += store::encode(entry).len();
        store.push(Kind::OwnChanges.slot(*number), entry);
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
        for doc in Vec::from_iter(self.catalog.docs().filter(|&doc| last.is_none() && is_recorded(self.identity(doc))))
        {
            if !self.is_whole(doc) {
                continue;
            }
            let mut changes = journal::changes(&mut env.store, doc);
            changes.extend(stranded::changes(&mut env.store, doc));
            changes.retain(|change| self.is_ours(change.span()));
            for change in changes {
                let entry = (self.identity(doc).to_string(), edits_of(&change, None, false));
                self.own_changes.push(&mut env.store, &entry);
            }
        }
    }

    /// For a change that was just made on the view.
    pub(super) fn record_own(&mut self, env: &mut Env, doc: DocId, change: &Change) {
        if self.own_changes.newest.is_some() && is_recorded(self.identity(doc)) {
            let (text, is_restore) =
                (self.views.get(doc).map(|it| &*it.document), env.chronicler.restoring == Some(doc));
            let entry = (self.identity(doc).to_string(), edits_of(change, text, is_restore));
            self.own_changes.push(&mut env.store, &entry);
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
            let entry = (self.identity(doc).to_string(), edits);
            env.relaying(|env| self.own_changes.push(&mut env.store, &entry));
        }
    }
}
