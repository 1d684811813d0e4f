//! Notices that this peer has changed the order of text that it was showing.
//!
//! An ordinary edit never does that. It takes a new copy in place of the visible one, and
//! [`replace_visible`](super::replace_visible) compares the two.

use crate::api::{Reordering, SwappedPassage};
use crate::change::DocId;
use crate::env::Env;
use crate::store::{self, Entries, Kind, Slot, Store};
use driftline_text::{Span, Version};
use std::collections::BTreeMap;

const NOTICES: Slot = Kind::Reports.slot(1);
/// A list of versions. It is kept twice, and for good, since reports rest on it.
const OWN_IDS: Slot = Kind::Losses.slot(8);
/// The oldest notices are dropped beyond this, which is thousands of the usual size. The newest always stays.
const MOST_BYTES: usize = 256 << 10;

/// The notices are on disk.
pub struct Reorderings {
    newest: u64,
    /// The text of each document that this poll has replaced, as it was before that.
    pub(super) at_start_of_poll: BTreeMap<DocId, Vec<Span>>,
}

impl Reorderings {
    pub(super) fn load(store: &mut Store) -> Reorderings {
        let _costs_at_most_a_reason_to_say_moved = store.close_holes(OWN_IDS);
        Reorderings {
            newest: readable(store).last().map_or(0, |notice| notice.number),
            at_start_of_poll: BTreeMap::new(),
        }
    }

    /// Oldest first.
    pub fn all(&self, store: &mut Store) -> Vec<Reordering> {
        readable(store)
    }

    /// Its number, or zero if there is none.
    pub fn newest(&self) -> u64 {
        self.newest
    }

    /// The first ids of this peer's own characters that any notice has named.
    pub fn own_ids(store: &mut Store) -> Version {
        Vec::from_iter(store.load_all::<Version>(OWN_IDS).iter().flat_map(Version::spans)).into()
    }

    /// Adds to [`Reorderings::own_ids`].
    pub fn note_own(store: &mut Store, ids: &Version) {
        if !ids.is_empty() {
            store.push(OWN_IDS, ids);
        }
    }

    /// Puts "…" for the text of each passage that is `chosen` by its document and its first ids. Returns whether any has changed.
    pub fn forget_excerpts(store: &mut Store, chosen: impl Fn(&str, &[Span]) -> bool) -> bool {
        let (mut notices, mut has_changed) = (readable(store), false);
        for Reordering { doc, passages, .. } in &mut notices {
            for passage in
                passages.iter_mut().flatten().filter(|it| doc.as_ref().is_some_and(|doc| chosen(doc, &it.ids)))
            {
                has_changed |= std::mem::replace(&mut passage.excerpt, "…".into()) != "…";
            }
        }
        if has_changed {
            let mut entries = Entries::default();
            notices.iter().for_each(|notice| entries.push(&store::encode(notice)));
            store.put_entries(NOTICES, entries);
        }
        has_changed
    }

    /// Damage has left nothing to compare the order of this document with, or of any.
    pub(super) fn note_guess(&mut self, env: &mut Env, doc: Option<&str>) {
        self.note(env, doc, None);
    }

    pub(super) fn note(&mut self, env: &mut Env, doc: Option<&str>, passages: Option<Vec<SwappedPassage>>) {
        self.newest += 1;
        let new = Reordering { number: self.newest, at: env.wall, doc: doc.map(String::from), passages };
        let mut notices = readable(&mut env.store);
        notices.retain(|old| new.passages.is_some() || old.passages.is_some() || old.doc != new.doc);
        let (encoded, mut entries) = (Vec::from_iter(notices.iter().map(store::encode)), Entries::default());
        let mut bytes: usize = encoded.iter().map(Vec::len).sum();
        for notice in &encoded {
            if bytes <= MOST_BYTES {
                entries.push(notice);
            }
            bytes -= notice.len();
        }
        entries.push(&store::encode(&new));
        env.store.put_entries(NOTICES, entries);
    }
}

/// A start reports any hole.
fn readable(store: &mut Store) -> Vec<Reordering> {
    store.load_each(NOTICES).into_iter().flatten().collect()
}
