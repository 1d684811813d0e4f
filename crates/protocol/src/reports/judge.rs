//! Reading in the fleet's copy what others have done to this peer's changes.

use crate::change::{Change, DocId};
use crate::documents::Documents;
use driftline_text::{Document, Edit, Outcome, OwnSide, Version};

/// One outcome for each change. An insert has moved if a rival deleted its anchor, and a delete is already gone if rivals
/// deleted all its targets. `copy` is the fleet's.
pub(super) fn judge(
    documents: &Documents,
    doc: DocId,
    changes: &[Change],
    own_side: &OwnSide,
    copy: &Document,
) -> Vec<Outcome> {
    let mut rivals = copy.rivals(own_side, |id| documents.is_ours(id.into()), &documents.purge_level(doc).cut);
    let to_come = changes.iter().filter(|change| !documents.holds(doc, change.span()));
    let named = Version::from(Vec::from_iter(to_come.flat_map(|change| &change.edits).flat_map(Edit::names)));
    // Only what a cut holds can have been purged.
    rivals.expect(&named.without(&documents.level(doc).cut));
    let outcomes =
        |change: &Change| Vec::from_iter(change.edits.iter().map(|edit| rivals.outcome_of(edit, change.span())));
    changes.iter().map(|change| Outcome::of_all(&outcomes(change))).collect()
}
