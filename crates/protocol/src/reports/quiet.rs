//! Edits that wait only for another's sake, and are not worth a report.
//!
//! What a member types in or beside another peer's stranded text is stranded with that. If it then keeps its place,
//! nothing has happened to it that cannot happen to any edit. So its report is made like the rest, but is *quiet*: no client is
//! told, unless the edit may have moved, or its author turns out to have been removed, or to have an old or damaged disk.

use super::state::Reports;
use crate::api::Report;
use crate::env::Env;
use crate::store::Store;
use driftline_text::{Span, Version};

impl Reports {
    /// For an edit that is stranded only because it touches stranded text, as this peer's `earlier` ones are.
    pub(super) fn keep_quiet_if_bystander(&mut self, env: &mut Env, ids: Span, earlier: &[Span]) {
        if self.absence.was_ever_removed() || self.absence.for_good.is_some() || env.disk_age.may_be_old() {
            return;
        }
        let quiet = self.log.quiet(&mut env.store);
        if earlier.iter().all(|&span| quiet.covers(span)) {
            self.log.keep_quiet(&mut env.store, ids);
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
