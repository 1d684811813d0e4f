//! Edits that wait only for another's sake, and are not worth a report.
//!
//! What a member types in or beside another peer's stranded text is stranded with that. If it then keeps its place,
//! nothing has happened to it that cannot happen to any edit. So its report is made like the rest, but is *quiet*: no client is
//! told, unless the edit may have moved, or its author turns out to have been removed, or to have an old or damaged disk.

use super::log::{Bounds, Entry, SLOT};
use super::state::Reports;
use crate::api::Report;
use crate::change::DocId;
use crate::documents::Documents;
use crate::env::Env;
use crate::store::Store;
use driftline_text::{Document, Id, Span, Version};
use rustc_hash::FxHashMap;

impl Reports {
    /// For an edit that is stranded only because it touches stranded text, as this peer's `earlier` ones are.
    pub(super) fn keep_quiet_if_bystander(&mut self, env: &mut Env, ids: Span, earlier: &[Span], between: Vec<Bounds>) {
        if self.absence.was_ever_removed() || self.absence.for_good.is_some() || env.disk_age.may_be_old() {
            return;
        }
        let quiet = self.log.quiet(&mut env.store);
        if earlier.iter().all(|&span| quiet.covers(span)) {
            self.log.keep_quiet(&mut env.store, ids, between);
        }
    }

    /// The quiet ones among `edits` that may have changed sides unseen, since their stretch of the fleet's `copy` has a
    /// passage that has moved, or text that did not wait with them. A third peer may have shown those in another order.
    pub(super) fn quiet_without_proof(
        &mut self,
        store: &mut Store,
        documents: &Documents,
        doc: DocId,
        copy: &Document,
        edits: impl Iterator<Item = Span>,
    ) -> Version {
        let quiet = self.log.quiet(store);
        let edits = Vec::from_iter(edits.filter(|&ids| quiet.covers(ids)));
        if edits.is_empty() {
            return Version::default();
        }
        let between = bounds_by_edit(store);
        let moved = self.done.waited_together.moved_passages(copy);
        let is_undisturbed = |[left, right]: Bounds| {
            let after = |id: Id| Some(copy.position_of(id)? + copy.stretches_of(id.into()).len());
            let (start, end) =
                (left.map_or(Some(0), after)?, right.map_or(Some(copy.len()), |id| copy.position_of(id))?);
            let is_known = |run| {
                documents.is_ours(run)
                    || self.done.waited_together.ids.covers(run)
                    || documents.stranded.get(doc).is_some_and(|it| it.ids.covers(run))
            };
            let has_moved = moved.iter().any(|at| (start..end).contains(at));
            Some(start <= end && !has_moved && copy.runs(start..end).into_iter().all(is_known))
        };
        let mut proved = FxHashMap::default();
        let mut is_proved =
            |&bounds: &Bounds| *proved.entry(bounds).or_insert_with(|| is_undisturbed(bounds) == Some(true));
        edits
            .into_iter()
            .filter(|ids| !between.get(&ids.start).is_some_and(|all| all.iter().all(&mut is_proved)))
            .collect()
    }

    /// The characters whose places [`Reports::quiet_without_proof`] asks for.
    pub(super) fn needed_for_proofs(&mut self, store: &mut Store, edits: impl Iterator<Item = Span>) -> Vec<Id> {
        let quiet = self.log.quiet(store);
        let edits = Vec::from_iter(edits.filter(|&ids| quiet.covers(ids)));
        if edits.is_empty() {
            return Vec::new();
        }
        let between = bounds_by_edit(store);
        let bounds = edits.iter().filter_map(|ids| between.get(&ids.start)).flatten().flatten().flatten().copied();
        bounds.chain(self.done.waited_together.beginnings()).collect()
    }

    /// Whether clients are not told of this one of [`Reports::all`].
    pub fn is_quiet(&mut self, store: &mut Store, report: &Report) -> bool {
        self.log.quiet(store).covers(report.ids)
    }

    /// For a peer that is out of the fleet, or has been, or whose disk may be old or is damaged. The fleet may have lacked whatever is not in the `cut`.
    pub fn tell_all_beyond(&mut self, store: &mut Store, cut: &Version) {
        let uncut = self.log.quiet(store).without(cut);
        self.log.tell(store, &uncut);
    }
}

/// Each [`Entry::Between`], by its edit's first id.
fn bounds_by_edit(store: &mut Store) -> FxHashMap<Id, Vec<Bounds>> {
    FxHashMap::from_iter(store.load_all(SLOT).into_iter().filter_map(|entry| match entry {
        Entry::Between(edit, bounds) => Some((edit, bounds)),
        _ => None,
    }))
}
