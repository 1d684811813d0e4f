//! The anchors that re-issues gave to inserts. No text need ever show the two together.

use driftline_protocol::change::Change;
use driftline_protocol::identity::PeerId;
use driftline_text::{Edit, Id, Span};

#[derive(Default)]
pub struct Anchors {
    /// Each re-issued insert, with its new anchor.
    given: Vec<(Id, Id)>,
    /// Every delete's targets, with its author.
    deleted: Vec<(PeerId, Span)>,
}

impl Anchors {
    pub(super) fn issued(&mut self, change: &Change) {
        let author = PeerId::author_of(change.span().start.stream);
        let deletes = change.edits.iter().filter(|edit| matches!(edit, Edit::Delete { .. }));
        self.deleted.extend(deletes.flat_map(Edit::names).map(|target| (author, target)));
    }

    pub(super) fn reissued(&mut self, change: &Change) {
        for edit in &change.edits {
            if let Edit::Insert { id, anchor: Some(anchor), .. } = edit {
                self.given.push((*id, *anchor));
            }
        }
    }

    /// Whether another peer has deleted an anchor that this change was issued again with.
    pub fn has_lost_one(&self, ids: Span) -> bool {
        let (author, is_in) =
            (PeerId::author_of(ids.start.stream), |span: Span, id| (span.start..span.end()).contains(&id));
        let mut anchors = self.given.iter().filter(|&&(id, _)| is_in(ids, id));
        anchors.any(|&(_, anchor)| self.deleted.iter().any(|&(by, target)| by != author && is_in(target, anchor)))
    }
}
