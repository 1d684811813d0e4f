//! Edits that wait only for another's sake, and are not worth a report.
//!
//! What a member types in or beside another peer's stranded text is stranded with that. If it then keeps its place,
//! nothing has happened to it that cannot happen to any edit. So its report is made like the rest, but is *quiet*: no client is
//! told, unless the edit may have moved, or its author turns out to have been removed, or to have an old or damaged disk.

use super::state::Reports;
use crate::api::Report;
use crate::change::DocId;
use crate::documents::Documents;
use crate::store::Store;
use driftline_text::{Span, Version};

impl Reports {
    /// For an edit that is about to be stranded from birth.
    pub fn keep_quiet_if_bystander(&mut self, store: &mut Store, documents: &Documents, doc: DocId, ids: Span) {
        let is_in_good_standing =
            !self.absence.was_ever_removed() && self.absence.for_good.is_none() && !self.lapse.may_be_old();
        let Some(stranded) = documents.stranded.get(doc).filter(|_| is_in_good_standing) else { return };
        let quiet = self.log.quiet(store);
        let is_all_for_others = stranded.ids.spans().all(|span| !documents.is_ours(span) || quiet.covers(span));
        if is_all_for_others && documents.is_current(doc) && documents.can_merge_old_copy(doc) {
            self.log.keep_quiet(store, ids);
        }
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
