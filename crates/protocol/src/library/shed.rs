//! Views that shed their markers.
//!
//! While a member is away nothing can be purged, and in three days a busy document gathers tens of megabytes of
//! markers. The base keeps them all. Its view does without, and is built again whole if a change names one of them.
//!
//! Such a view is small, and takes a pass through every marker to make. So it is kept when nobody is using it, for as
//! long as it need not be built again.

use super::Library;
use crate::api::Rejection;
use crate::change::{Change, DocId};
use driftline_text::Splice;

/// A view that is only kept in case sheds again this much sooner, to take less room.
const IDLE_THRIFT: u64 = 8;

/// What a view has done about its markers since it was last whole.
#[derive(Default)]
pub struct Shed {
    pub markers: u64,
    /// How many were left the last time.
    left: u64,
    /// It had to be built again, but the base is damaged. It shows nothing new until that is repaired.
    pub stuck: bool,
}

impl Library {
    /// Comes before the loading of any large base, so that only one such view is ever whole.
    pub(super) fn shed_views(&mut self) {
        self.viewed.clone().into_iter().for_each(|doc| self.shed_view(doc));
    }

    /// Does nothing unless there are many.
    pub(super) fn shed_view(&mut self, doc: DocId) {
        let Some(view) = &self.entry(doc).view else { return };
        let before = view.document.markers();
        let interim = || self.shows_old_copy(doc) || self.preview(doc).is_some();
        let thrift = if self.has_shed(doc) && self.entry(doc).watchers == 0 { IDLE_THRIFT } else { 1 };
        if before <= view.shed.left + self.thresholds.many_markers / thrift || interim() {
            return;
        }
        let thin = view.document.thinned(&Default::default(), &self.level(doc).cut);
        let Some(view) = &mut self.entry_mut(doc).view else { return };
        (view.shed.markers, view.shed.left) = (view.shed.markers + before - thin.markers(), thin.markers());
        (view.weight, view.document) = (thin.heap_bytes(), thin);
        self.counts.bump("view shed its markers");
    }

    pub(super) fn has_shed(&self, doc: DocId) -> bool {
        self.entry(doc).view.as_ref().is_some_and(|view| view.shed.left + view.shed.markers > 0)
    }

    /// Applies a change that is in the journal already.
    pub(super) fn show_on_shed_view(&mut self, doc: DocId, change: &Change) -> Vec<Splice> {
        let mut splices = Vec::new();
        let is_idle = self.is_view_idle(doc);
        let Some(view) = self.entry_mut(doc).view.as_mut().filter(|view| !view.shed.stuck) else { return splices };
        for edit in &change.edits {
            if !view.document.has_names_of(edit) {
                if is_idle {
                    self.drop_view(doc);
                    break;
                }
                match self.make_view_whole(doc) {
                    Ok(rest) => splices.extend(rest),
                    Err(_) => self.entry_mut(doc).view.iter_mut().for_each(|view| view.shed.stuck = true),
                }
                break;
            }
            let _garbage = view.document.apply_reporting(edit, &mut splices);
        }
        splices
    }

    /// Builds it again from base and journal. Returns what that does to its text.
    pub(super) fn make_view_whole(&mut self, doc: DocId) -> Result<Vec<Splice>, Rejection> {
        let whole = self.fleet_copy(doc).ok_or(Rejection::Damaged)?;
        self.counts.bump("view made whole");
        Ok(self.entry_mut(doc).view.as_mut().map(|view| view.replace(whole)).unwrap_or_default())
    }
}
