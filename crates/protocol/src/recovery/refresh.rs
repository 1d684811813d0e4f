//! Delivery while a claim cannot be had.
//!
//! An old copy hides the fleet's edits until a claim is granted, and only the council can do that. So while the council
//! is silent, the stranded changes are moved onto the fleet's copy now and then, and that becomes the old copy.

use super::reanchor::ground;
use super::reissue::STEP_CHANGES;
use super::strand::{Dead, strand};
use crate::change::{DocId, Index};
use crate::documents::{Documents, Transition, replace_visible};
use crate::env::Env;
use crate::time::Time;
use std::time::Duration;

/// While anyone types, a council that works is heard from sooner than this.
const SILENCE: Duration = Duration::from_secs(45);
const EVERY: Duration = Duration::from_secs(3);
/// Copying this much of a document costs about as much as moving one change.
const BYTES_PER_CHANGE: usize = 100;

#[derive(Default)]
pub(super) struct Refresher {
    not_before: Time,
    read: Index,
}

impl Refresher {
    /// The council has been heard from, unless the ledger is only being read again.
    pub(super) fn read_ledger(&mut self, now: Time, documents: &mut Documents, index: Index) {
        if std::mem::replace(&mut self.read, index) != index {
            self.not_before = now + SILENCE;
            documents.expect_council_until(self.not_before);
        }
    }

    /// Refreshes a poll's worth of old copies. If it is too soon for that, returns when to call again.
    pub(super) fn step(&mut self, env: &mut Env, documents: &mut Documents) -> Option<Time> {
        if env.now < self.not_before {
            return (!documents.stranded.is_empty()).then_some(self.not_before);
        }
        let mut outdated = Vec::from_iter(documents.stranded.docs().filter(|&doc| is_outdated(documents, doc)));
        if outdated.is_empty() {
            return None;
        }
        outdated.sort_by_key(|&doc| documents.stranded[doc].copied_at);
        // Watched documents have a step's worth of their own, and so can neither starve the rest nor wait behind them.
        let (mut of_watched, mut of_others) = (0, 0);
        for doc in outdated {
            let work = if documents.views.is_watched(doc) { &mut of_watched } else { &mut of_others };
            if *work >= STEP_CHANGES {
                continue;
            }
            // One that is more than a step by itself waits that much longer, or the peer would do little else.
            let cost = cost_in_changes(documents, doc);
            if env.now - documents.stranded[doc].copied_at < EVERY * (cost / STEP_CHANGES) as u32 {
                continue;
            }
            *work += cost;
            refresh(env, documents, doc);
        }
        // On an overloaded voter, this work could be what keeps the council silent.
        self.not_before = env.now + EVERY.max(2 * env.lag);
        Some(self.not_before)
    }
}

/// Moves the document's stranded changes onto the fleet's copy, but for a revoked peer's.
pub(super) fn refresh(env: &mut Env, documents: &mut Documents, doc: DocId) {
    let Some(copy) = ground(env, documents, doc, Vec::new) else { return };
    env.counts.bump("old copy refreshed");
    replace_visible(env, documents, doc, Transition::RemakeOldCopy, |env, documents| {
        strand(env, documents, copy, Dead::default());
    });
}

/// For a reader who must not miss what has come, since it may be what the disk had lost.
pub fn refresh_if_outdated(env: &mut Env, documents: &mut Documents, doc: DocId) {
    if is_outdated(documents, doc) {
        refresh(env, documents, doc);
    }
}

fn cost_in_changes(documents: &Documents, doc: DocId) -> usize {
    let (meta, stranded) = (&documents.catalog[doc], &documents.stranded[doc]);
    let typed_bytes = stranded.ids.spans().map(|span| span.len).sum::<u64>();
    stranded.changes + (meta.base.bytes + meta.journal.bytes + typed_bytes) as usize / BYTES_PER_CHANGE
}

/// Whether the user sees an old copy that lacks edits which have come here, or has a revoked peer's.
fn is_outdated(documents: &Documents, doc: DocId) -> bool {
    documents.is_whole(doc)
        && documents.shows_old_copy(doc)
        && (documents.stranded[doc].is_behind(&documents.progress, &documents.catalog[doc]) || has_void(documents, doc))
}

/// Whether some of the stranded changes are by another peer that is revoked, and so will never be in a cut.
pub(super) fn has_void(documents: &Documents, doc: DocId) -> bool {
    let is_void = |span| documents.progress.is_void(span) && !documents.is_ours(span);
    // One span may be of several changes, of which a cut has only the first.
    documents.stranded[doc].ids.without(&documents.progress.newest().cut).spans().any(is_void)
}
