//! Deletes whose targets a damaged disk has lost.
//!
//! A delete that is issued again can only name what the fleet's copy has. If a target is missing and no cut covers it, it
//! was not purged: it was lost here, and may yet come from a peer that is away. The rest of the change cannot wait for
//! that, so this peer remembers the target, and deletes it if it ever arrives.

use super::claims::Claims;
use super::strand::issue;
use crate::api::{Observation, Rejection};
use crate::change::{Change, DocId};
use crate::documents::{Documents, leading};
use crate::env::Env;
use crate::reports::Reports;
use crate::store::{Kind, Slot, Store};
use driftline_text::{Edit, Splice, Version};
use std::collections::BTreeMap;
use std::ops::Range;

const SLOT: Slot = Kind::Losses.slot(2);

/// The targets under their first ids, by the name of their document. More damage may erase that document here, and it then
/// comes back under another number.
pub(super) struct UnfinishedDeletes(BTreeMap<String, Version>);

impl UnfinishedDeletes {
    pub(super) fn load(store: &mut Store) -> UnfinishedDeletes {
        UnfinishedDeletes(store.try_load(SLOT).inspect_err(|_| store.delete(SLOT)).ok().flatten().unwrap_or_default())
    }

    /// For changes, as they were made, that have just been issued again.
    pub(super) fn note(&mut self, env: &mut Env, documents: &Documents, doc: DocId, changes: &[Change]) {
        let edits = changes.iter().flat_map(|change| &change.edits);
        let targets: Version = edits.filter(|edit| matches!(edit, Edit::Delete { .. })).flat_map(Edit::names).collect();
        let missing = targets.without(&documents.shown_ids(doc));
        if !documents.stranded[doc].provenance.lead.is_empty() {
            let ids = || changes.iter().map(Change::span).collect();
            env.effects.observe(|| Observation::Unbacked { ids: ids(), targets: missing.clone() });
        }
        if !missing.is_empty() {
            env.counts.bump("delete left unfinished");
            self.0.entry(documents.name(doc).to_string()).or_default().merge(&documents.renames.all_original(missing));
            env.store.save(SLOT, &self.0);
        }
    }

    /// Deletes the targets that have arrived.
    pub(super) fn finish(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        reports: &mut Reports,
        claims: &mut Claims,
    ) {
        for name in Vec::from_iter(self.0.keys().cloned()) {
            let Some(doc) = documents.catalog.find(&name).filter(|&doc| documents.catalog[doc].exists()) else {
                continue;
            };
            let targets = documents.renames.all_current(self.0[&name].clone());
            let missing = targets.without(documents.have()).without(&documents.level(doc).cut);
            let arrived = targets.without(&missing);
            let would_show = !documents.stranded.contains(doc) && leading::keeps_up(documents, doc);
            if arrived.is_empty() || !documents.is_current(doc) || !would_show {
                continue;
            }
            let Ok(view) = documents.view(env, doc) else { continue };
            let live = Vec::from_iter(arrived.spans().flat_map(|ids| view.document.stretches_of(ids)));
            if delete_each(live, |splice| issue(env, documents, reports, claims, doc, vec![splice], None)).is_err() {
                continue;
            }
            env.counts.bump("delete finished");
            match documents.renames.all_original(missing) {
                rest if rest.is_empty() => self.0.remove(&name),
                rest => self.0.insert(name, rest),
            };
            env.store.save(SLOT, &self.0);
        }
    }
}

/// Deletes these stretches of a text. They gather from many deletes, so even one of them may be too large for a change.
fn delete_each<T>(
    mut stretches: Vec<Range<usize>>,
    mut issue: impl FnMut(Splice) -> Result<T, Rejection>,
) -> Result<(), Rejection> {
    stretches.sort_by_key(|stretch| stretch.start);
    while let Some(Range { start, end }) = stretches.pop() {
        let middle = start.midpoint(end);
        match issue(Splice { position: start, deleted: end - start, inserted: "".into() }) {
            Err(Rejection::TooLarge) if middle > start => stretches.extend([start..middle, middle..end]),
            result => _ = result?,
        }
    }
    Ok(())
}
