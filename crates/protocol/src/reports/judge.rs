//! Reading in the fleet's copy what others have done to this peer's changes.

use crate::api::Outcome;
use crate::change::{Change, DocId};
use crate::documents::Documents;
use driftline_text::{self as text, Document, Edit, OwnSide, Version};

/// One outcome for each change. An insert has moved if a rival deleted its anchor, and a delete is already gone if rivals
/// deleted all its targets. It is unchecked if the markers that would say so have gone. `copy` is the fleet's.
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
    let outcome = |change: &Change| {
        let (mut known, mut has_unknown_insert) = (Vec::new(), false);
        for edit in &change.edits {
            let outcome = rivals.outcome_of(edit, change.span());
            has_unknown_insert |= outcome.is_none() && matches!(edit, Edit::Insert { .. });
            known.extend(outcome);
        }
        match text::Outcome::of_all(&known) {
            text::Outcome::Exact if has_unknown_insert => Outcome::Unchecked,
            text::Outcome::Exact if rivals.is_moot(&change.edits) => Outcome::AlreadyGone,
            text::Outcome::AlreadyGone if known.len() < change.edits.len() => Outcome::Unchecked,
            outcome => outcome.into(),
        }
    };
    changes.iter().map(outcome).collect()
}

/// Adds to `moved` the changes that went along with it: those that are anchored in it, or in another that did. They come
/// in causal order.
pub fn add_followers<'a>(moved: &mut Version, changes: impl IntoIterator<Item = &'a Change>) {
    for change in changes {
        let follows =
            |edit: &Edit| matches!(edit, Edit::Insert { anchor: Some(anchor), .. } if moved.contains(*anchor));
        if change.edits.iter().any(follows) {
            moved.insert(change.span());
        }
    }
}
