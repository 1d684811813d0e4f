//! Adding to a copy the changes that its disk's owner had saved.

use crate::api::{AbandonedCopy, SavedChange, SavedChanges, SavedEdit};
use crate::identity::PeerId;
use driftline_text::{Document, Id, Span, Version, deleters};

fn is_by(id: Id, authors: &[PeerId]) -> bool {
    authors.contains(&PeerId::author_of(id.stream))
}

/// The `author`'s part of a document's `record`. Who deleted what is read from that, and from the markers of its `text`.
pub fn saved_changes(
    mut record: Vec<SavedChange>,
    author: PeerId,
    text: Option<&Document>,
    had: &Version,
) -> SavedChanges {
    let noted = record
        .iter()
        .flat_map(|change| &change.edits)
        .flat_map(|edit| edit.targets().iter().map(|&ids| (edit.span().start, ids)));
    let mut deletes = Vec::from_iter(noted);
    let recorded = Version::from(Vec::from_iter(record.iter().flat_map(|it| &it.edits).map(SavedEdit::span)));
    for (text, ids) in text.into_iter().flat_map(|text| had.spans().map(move |ids| (text, ids))) {
        let mut start = ids.start;
        for (len, delete) in deleters(text, ids) {
            deletes.extend(delete.filter(|&id| !recorded.contains(id)).map(|id| (id, Span { start, len })));
            start = start.plus(len);
        }
    }
    record.retain(|change| change.edits.first().is_some_and(|edit| is_by(edit.span().start, &[author])));
    SavedChanges { changes: record, deletes, unrecorded: Version::default() }
}

/// Leaves only the `author`'s edits to come home. None if it has made none.
pub fn narrow(copy: AbandonedCopy, author: PeerId, thieves: &[PeerId]) -> Option<AbandonedCopy> {
    let recorded = copy.recorded();
    let targets = |is_meant: &dyn Fn(Id) -> bool| {
        Version::from(Vec::from_iter(copy.saved.deletes.iter().filter(|it| is_meant(it.0)).map(|it| it.1)))
    };
    let had = targets(&|id| is_by(id, &[author]) && !recorded.contains(id));
    let wiped = targets(&|id| is_by(id, thieves));
    let has_text = copy.runs.iter().any(|ids| is_by(ids.start, &[author]));
    let has_any = has_text || !had.is_empty() || !recorded.is_empty() || copy.filed.is_some();
    let spared = copy.seen().without(&had);
    has_any.then_some(AbandonedCopy { had, spared, wiped, only: Some(author), ..copy })
}
