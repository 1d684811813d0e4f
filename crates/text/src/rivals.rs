//! Who has deleted what, as far as a document's markers say.

use crate::{Document, Id, Version};

/// What one author needs to know of a document to tell what others have done to its edits.
pub struct Rivals {
    /// Every character that is there, live or as a marker.
    pub present: Version,
    /// Those of them that another author has deleted.
    pub deleted: Version,
}

impl Document {
    /// A delete is a **rival** unless it `is_own`. Costs one pass over the document.
    pub fn rivals(&self, is_own: impl Fn(Id) -> bool) -> Rivals {
        let (mut present, mut deleted) = (Vec::new(), Vec::new());
        for piece in self.outline().pieces.drain() {
            present.push(piece.span);
            deleted.extend(piece.deletes.iter().any(|&delete| !is_own(delete)).then_some(piece.span));
        }
        Rivals { present: present.into(), deleted: deleted.into() }
    }
}
