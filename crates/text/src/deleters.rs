//! What a history needs of deletes: the text that one takes, and who made each marker.

use crate::document::FORGOTTEN;
use crate::remote::integrate;
use crate::{Document, Edit, Error, Id, Span};

/// Like [`Document::apply`], and tells each change to the visible text: its position, what it deletes, and what it inserts.
pub fn apply_telling(
    document: &mut Document,
    edit: &Edit,
    mut tell: impl FnMut(usize, &str, &str),
) -> Result<(), Error> {
    integrate(document, edit, |Document { sequence, .. }, place, deleted, inserted| {
        tell(sequence.position(place), if deleted > 0 { sequence.text_at(place, deleted) } else { "" }, inserted)
    })
}

/// Cuts `ids` into stretches, each with its length and the delete that made markers of it. That is None where the characters
/// are live, or where `document` has not even a marker.
pub fn deleters(document: &Document, ids: Span) -> Vec<(u64, Option<Id>)> {
    let sequence = &document.sequence;
    let Some(mut name) = sequence.streams.name(ids.start) else { return vec![(ids.len, None)] };
    let (end, mut stretches) = (name + ids.len, Vec::new());
    while let Some(first) = sequence.first_present(name, end)
        && let Some((_, run)) = sequence.position_of(first)
    {
        let delete = (!run.is_live()).then(|| sequence.streams.id(run.deleted_by));
        let until = end.min(run.name + run.len);
        stretches.extend([(first - name, None), (until - first, delete.filter(|it| it.stream != FORGOTTEN.stream))]);
        name = until;
    }
    stretches.push((end - name, None));
    stretches.retain(|&(len, _)| len > 0);
    stretches
}

#[test]
fn a_marker_names_its_delete_until_it_is_purged() {
    let id = |stream, counter| Id { stream: crate::StreamId(stream), counter };
    let mut document = Document::new();
    let text = document.insert(id(1, 0), 0, "Do not open").unwrap().span();
    let delete = document.delete(id(2, 0), 3, 4).unwrap().span();
    assert_eq!(deleters(&document, text), [(3, None), (4, Some(id(2, 0))), (4, None)]);
    document.purge(&[text, delete].into_iter().collect());
    assert!(deleters(&document, text).iter().all(|(_, delete)| delete.is_none()));
}
