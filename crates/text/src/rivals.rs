//! What others' deletes have done to edits that were made without knowing of them.

use crate::{Document, Edit, Id, Outcome, Span, Version};
use serde::{Deserialize, Serialize};

/// The deletes that were made on an author's own side of a gap in contact. Its user saw those happen.
#[derive(Default, Serialize, Deserialize)]
pub struct OwnSide {
    deletes: Version,
    targets: Version,
}

impl OwnSide {
    pub fn merge(&mut self, other: &OwnSide) {
        self.deletes.merge(&other.deletes);
        self.targets.merge(&other.targets);
    }
}

impl<'a> FromIterator<&'a Edit> for OwnSide {
    fn from_iter<T: IntoIterator<Item = &'a Edit>>(edits: T) -> OwnSide {
        let deletes = Vec::from_iter(edits.into_iter().filter(|edit| matches!(edit, Edit::Delete { .. })));
        OwnSide {
            deletes: Vec::from_iter(deletes.iter().map(|delete| delete.span())).into(),
            targets: Vec::from_iter(deletes.iter().flat_map(|delete| delete.names())).into(),
        }
    }
}

/// The characters of one document that the other side has deleted.
pub struct Rivals<'a> {
    marked: Version,
    present: Version,
    own_side: &'a OwnSide,
    purged: &'a Version,
}

impl Document {
    /// A delete is a rival unless it is in `own_side`, or `is_own`. The document has lost the markers of `purged`.
    ///
    /// Costs one pass over the document.
    pub fn rivals<'a>(&self, own_side: &'a OwnSide, is_own: impl Fn(Id) -> bool, purged: &'a Version) -> Rivals<'a> {
        let (mut marked, mut present) = (Vec::new(), Vec::new());
        for piece in self.outline().pieces.drain() {
            present.push(piece.span);
            if piece.deletes.iter().any(|&delete| !own_side.deletes.contains(delete) && !is_own(delete)) {
                marked.push(piece.span);
            }
        }
        Rivals { marked: marked.into(), present: present.into(), own_side, purged }
    }
}

impl Rivals<'_> {
    /// In the terms of [`Document::reanchor`], for an edit as it was first made, along with the ids `together`.
    ///
    /// A marker that has gone no longer says who deleted it. It counts as a rival's unless the own side may have done it.
    pub fn outcome_of(&self, edit: &Edit, together: Span) -> Outcome {
        match edit {
            Edit::Insert { anchor: Some(anchor), .. } if !(together.start..together.end()).contains(anchor) => {
                let is_purged = !self.present.contains(*anchor) && !self.own_side.targets.contains(*anchor);
                if is_purged || self.marked.contains(*anchor) { Outcome::Moved } else { Outcome::Exact }
            }
            Edit::Insert { .. } => Outcome::Exact,
            Edit::Delete { id, targets } => {
                let unmarked = Version::from_iter(targets.iter().copied()).without(&self.marked);
                let is_moot = unmarked.is_empty() || !(self.present.overlaps(&unmarked) || self.purged.contains(*id));
                if is_moot { Outcome::AlreadyGone } else { Outcome::Exact }
            }
        }
    }
}
