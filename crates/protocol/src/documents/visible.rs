//! Which copy of a document its user sees.
//!
//! A document can have a base, a preview and an old copy all at once, and each stays in use while another covers it. So
//! [`Visible`] is worked out from what is there, in this one place, and cannot be out of step with it.

use super::preview::Preview;
use super::state::Parts;
use super::stranded::StrandedDoc;
use crate::change::DocId;

/// What a user sees of a document. Each covers those before it.
#[derive(Clone, Copy)]
pub enum Visible<'a> {
    /// Its base, with the journal. Both are empty if the document does not exist.
    Base,
    /// Nothing, until a neighbour has sent a base.
    Damaged,
    /// Its preview, with as much of the journal as that can place.
    Preview(&'a Preview),
    /// The copy that its stranded changes were made on. The fleet's newer edits are not in it.
    OldCopy(&'a StrandedDoc),
}

impl Visible<'_> {
    /// Whether another copy stands in front of the base, be that sound or damaged.
    pub fn covers_the_base(self) -> bool {
        match self {
            Visible::Base | Visible::Damaged => false,
            Visible::Preview(_) | Visible::OldCopy(_) => true,
        }
    }
}

impl Parts {
    /// Which copy a read gives.
    pub fn visible(&self, doc: DocId) -> Visible<'_> {
        if let Some(stranded) = self.shown_old_copy(doc) {
            Visible::OldCopy(stranded)
        } else if let Some(preview) = self.previews.get(doc) {
            Visible::Preview(preview)
        } else if self.catalog[doc].is_damaged() {
            Visible::Damaged
        } else {
            Visible::Base
        }
    }

    /// Whether that is [`Visible::OldCopy`].
    pub fn shows_old_copy(&self, doc: DocId) -> bool {
        self.shown_old_copy(doc).is_some()
    }

    /// Edits do not vanish from before a user's eyes while they wait to be issued again. Only a revoked peer's do.
    fn shown_old_copy(&self, doc: DocId) -> Option<&StrandedDoc> {
        let stranded = self.stranded.get(doc)?;
        let is_shown = stranded.provenance.must_show || stranded.provenance.will_be_back || self.has_stranded_own(doc);
        is_shown.then_some(stranded)
    }
}
