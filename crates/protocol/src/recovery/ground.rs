//! What an old copy stands on: a checkpoint, and the changes of its document's journal.

use crate::change::DocId;
use crate::documents::stranded::Provenance;
use crate::documents::{Documents, journal};
use crate::store::Store;
use driftline_text::Version;

/// Notes which other edits an old copy holds, if it is made from the fleet's copy as that is now.
pub(super) fn note_ground(store: &mut Store, documents: &mut Documents, doc: DocId, provenance: &mut Provenance) {
    let (level, mut others) = (documents.shown(doc).clone(), journal::spans(store, doc));
    others.retain(|&ids| documents.have().covers(ids) && !documents.previews.hides(doc, ids));
    (provenance.others, provenance.level) = (Version::from(others).without(&level.cut), level.index);
    documents.progress.keep_cut_of_old_copy(store, &level);
}
