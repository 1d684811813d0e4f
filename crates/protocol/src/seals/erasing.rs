//! Taking erased text out of a document's published seals and notes.

use super::dormant;
use super::published::{self, Editor, Published, look_at};
use super::quotes::unquote;
use crate::api::Rejection;
use crate::change::{DocId, Index};
use crate::documents::Documents;
use crate::identity::PeerId;
use driftline_text::Id;

/// Replaces the published seals that quote deleted text, if they are `chosen` by their line, their author and the checkpoint
/// that it had seen.
pub fn forget_deleted_text(
    editor: &mut Editor,
    doc: DocId,
    chosen: impl Fn(&Documents, Id, PeerId, Index) -> bool,
) -> Result<(), Rejection> {
    dormant::forget(editor, doc, |editor, line, seal| chosen(editor.documents, line, seal.author(), seal.seen));
    let mut all = Published::read(editor.env, editor.documents, doc).seals;
    all.retain(|(line, seal)| chosen(editor.documents, *line, seal.author(), seal.seen));
    look_at(editor.env, editor.documents, doc, |text| all.retain_mut(|(_, seal)| unquote(seal, text)))?;
    let (lines, seals): (_, Vec<_>) = all.into_iter().unzip();
    published::rewrite(editor, doc, lines, &seals)
}
