//! What others' deletes have done to edits that were made without knowing of them.
//!
//! This is for reporting on an edit that arrived in time, and so never had to be issued again. A **rival** is a delete
//! that the edit's author could not have seen.

use crate::{Document, Edit, Id, Outcome, Span, Version};
use serde::{Deserialize, Serialize};

/// The deletes that were made on an author's own side of a gap in contact. Its user saw those happen.
#[derive(Default, Serialize, Deserialize)]
pub struct OwnSide(Vec<Edit>);

impl OwnSide {
    /// Adds the deletes of another stretch of the same gap in contact.
    pub fn merge(&mut self, other: OwnSide) {
        self.0.extend(other.0);
    }

    /// In no order.
    pub fn deletes(&self) -> impl Iterator<Item = &Edit> {
        self.0.iter()
    }

    /// The others become rivals.
    pub fn retain(&mut self, is_own_sides: impl Fn(&Edit) -> bool) {
        self.0.retain(is_own_sides);
    }
}

impl<'a> FromIterator<&'a Edit> for OwnSide {
    fn from_iter<T: IntoIterator<Item = &'a Edit>>(edits: T) -> OwnSide {
        OwnSide(edits.into_iter().filter(|edit| matches!(edit, Edit::Delete { .. })).cloned().collect())
    }
}

/// The characters of one document that the other side has deleted.
pub struct Rivals<'a> {
    marked: Version,
    /// What only others of the own side have deleted, besides the author.
    shared: Version,
    present: Version,
    /// What a purge may have taken on account of the own side.
    purged_by_own: Version,
    purged: &'a Version,
}

impl Document {
    /// A delete is a rival unless it is in `own_side`, or `is_own`. The document has lost the markers of `purged`.
    ///
    /// Costs one pass over the document.
    pub fn rivals<'a>(&self, own_side: &OwnSide, is_own: impl Fn(Id) -> bool, purged: &'a Version) -> Rivals<'a> {
        let own = Version::from(Vec::from_iter(own_side.0.iter().map(Edit::span)));
        let stable = own_side.0.iter().filter(|delete| purged.contains(delete.id()));
        let purged_by_own = Version::from(Vec::from_iter(stable.flat_map(Edit::names)));
        let (mut marked, mut shared, mut present) = (Vec::new(), Vec::new(), Vec::new());
        for piece in self.outline().pieces.drain() {
            present.push(piece.span);
            if piece.deletes.iter().any(|&delete| !own.contains(delete) && !is_own(delete)) {
                marked.push(piece.span);
            } else if piece.deletes.iter().any(|&delete| !is_own(delete)) {
                shared.push(piece.span);
            }
        }
        Rivals { marked: marked.into(), shared: shared.into(), present: present.into(), purged_by_own, purged }
    }
}

impl Rivals<'_> {
    /// These characters are absent because they have yet to come, and not because of a purge.
    pub fn expect(&mut self, ids: &Version) {
        self.present.merge(ids);
    }

    /// Whether these edits only delete, some of it what a rival did, and the rest what others of the own side did.
    pub fn is_moot(&self, edits: &[Edit]) -> bool {
        let targets = Version::from_iter(edits.iter().flat_map(Edit::names));
        edits.iter().all(|edit| matches!(edit, Edit::Delete { .. }))
            && self.marked.overlaps(&targets)
            && self.shared.includes(&targets.without(&self.marked))
    }

    /// In the terms of [`Document::reanchor`], for an edit as it was first made, along with the ids `together`.
    ///
    /// A marker that has gone no longer says who deleted it. It counts as a rival's unless the own side may have done it.
    /// Then a rival may have done it too, and if the outcome hangs on that there is none.
    pub fn outcome_of(&self, edit: &Edit, together: Span) -> Option<Outcome> {
        match edit {
            Edit::Insert { anchor: Some(anchor), .. } if !(together.start..together.end()).contains(anchor) => {
                if self.present.contains(*anchor) {
                    Some(if self.marked.contains(*anchor) { Outcome::Moved } else { Outcome::Exact })
                } else {
                    (!self.purged_by_own.contains(*anchor)).then_some(Outcome::Moved)
                }
            }
            Edit::Insert { .. } => Some(Outcome::Exact),
            Edit::Delete { id, targets } => {
                let unmarked = Version::from_iter(targets.iter().copied()).without(&self.marked);
                if self.present.overlaps(&unmarked) {
                    Some(Outcome::Exact)
                } else {
                    (unmarked.is_empty() || !self.purged.contains(*id)).then_some(Outcome::AlreadyGone)
                }
            }
        }
    }
}
