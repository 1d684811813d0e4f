//! The conflicts of text that a program types again. Their seals name the old ids, and may be gone with the text.

use super::conflicts;
use super::disputes::dispute;
use super::published::{self, Editor, Published, look_at};
use super::seal::Seal;
use super::text::{Text, hull};
use crate::api::{Mark, Rejection, Side};
use crate::change::DocId;
use crate::documents::Documents;
use crate::env::Env;
use crate::retyped::{Made, Retyped};
use driftline_text::{Document, last_ids};

/// The open conflicts of `copy`, which is one of `doc`'s.
pub fn marks_in(env: &mut Env, documents: &mut Documents, doc: DocId, copy: &Document) -> Vec<Mark> {
    let published = Published::read(env, documents, doc);
    let is_shown = |seal: &&Seal| last_ids(copy).any(|last| last.stream == seal.edit.stream && last >= seal.edit);
    let seals = Vec::from_iter(published.seals.iter().map(|(_, seal)| seal).filter(is_shown));
    let text = Text::new(copy, &documents.renumberings);
    let mark = |clash: conflicts::Clash| Mark {
        sides: clash
            .choices(text, &seals)
            .carried()
            .into_iter()
            .map(|it| (it.author, it.text, it.is_partial))
            .collect(),
        edits: clash.seals.iter().map(|&at| seals[at].edit).collect(),
        ids: copy.runs(clash.extent),
    };
    conflicts::find(text, &seals).into_iter().map(mark).collect()
}

/// Publishes a dispute for each of the `marks` of which this peer has just `made` any character or edit again.
pub fn mark_again(
    editor: &mut Editor,
    doc: DocId,
    marks: &[Mark],
    retyped: &Retyped,
    made: &Made,
) -> Result<(), Rejection> {
    let Some(edit) = made.last.filter(|_| !marks.is_empty()) else { return Ok(()) };
    let seen = editor.documents.shown(doc).index;
    let disputes = look_at(editor.env, editor.documents, doc, |text| {
        let again = |mark: &Mark| {
            let is_made = retyped.translate(mark.named()).into_iter().any(|ids| made.ids.touches(ids));
            let ids = retyped.translate(mark.ids.iter().copied());
            let extent = hull(ids.into_iter().flat_map(|it| text.document.stretches_of(it))).filter(|_| is_made)?;
            let sides = mark.sides.iter().cloned().map(|(author, text, is_partial)| Side { author, text, is_partial });
            Some(dispute(text, extent, sides.collect(), edit, seen).brief())
        };
        Vec::from_iter(marks.iter().filter_map(again))
    })?;
    published::rewrite(editor, doc, Default::default(), &disputes)
}
