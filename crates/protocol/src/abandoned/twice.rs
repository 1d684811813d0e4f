//! Text that two members have both brought home while they were apart.
//!
//! The notes prove it, since they then have two sets of new ids for the same old ones. But the two folders may have differed, so
//! that neither copy can simply go. The author of the later note puts its copy under a conflict, one side of which is empty.

use crate::api::{Mark, Rejection};
use crate::identity::PeerId;
use crate::naming::hash_of;
use crate::retyped::{Made, Retyped};
use crate::seals::{Editor, mark_again};
use driftline_text::{Span, Version};

pub(super) fn mark_own_copies(editor: &mut Editor, retyped: &mut Retyped, me: PeerId) -> Result<(), Rejection> {
    let spares = Vec::from_iter(retyped.unmarked_spares().filter(|(_, new)| PeerId::author_of(new.start.stream) == me));
    if spares.is_empty() {
        return Ok(());
    }
    // What was brought home is void under its old ids, and that line names its document.
    let void = retyped.all_void();
    for doc in Vec::from_iter(editor.documents.catalog.ordinary_docs()) {
        let Some(void) = void.get(&hash_of(editor.documents.identity(doc).as_bytes())) else { continue };
        let typed = Version::from(Vec::from_iter(spares.iter().filter(|it| void.touches(it.0)).map(|it| it.1)));
        if typed.is_empty() {
            continue;
        }
        let text = &editor.documents.view(editor.env, doc)?.document;
        let mark = |ids: Span| {
            let wording = text.stretches_of(ids).into_iter().filter_map(|it| text.slice(it).ok()).collect();
            Mark {
                ids: vec![ids],
                edits: Vec::new(),
                sides: vec![(Some(me), wording, false), (None, String::new(), false)],
            }
        };
        let marks = Vec::from_iter(typed.spans().map(mark));
        let made = Made { last: typed.spans().last().map(|ids| ids.start.plus(ids.len - 1)), ids: typed };
        mark_again(editor, doc, &marks, retyped, &made)?;
        retyped.note_marked(&made.ids);
    }
    Ok(())
}
