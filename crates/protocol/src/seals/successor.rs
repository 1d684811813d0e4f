//! A document that is given up leaves its conflicts to the one that takes its place.

use super::conflicts;
use super::disputes::dispute;
use super::published::{self, Editor, Published, look_at};
use super::seal::Seal;
use super::text::Text;
use crate::api::Rejection;
use crate::change::DocId;
use driftline_text::{Document, last_ids};

/// Gives the conflicts of `doc` to its `successor`, which has just been given the text of its `remains`.
pub fn carry_over(editor: &mut Editor, doc: DocId, remains: &Document, successor: DocId) -> Result<(), Rejection> {
    let Editor { env, documents, .. } = editor;
    let published = Published::read(env, documents, doc);
    let is_shown = |seal: &&Seal| last_ids(remains).any(|last| last.stream == seal.edit.stream && last >= seal.edit);
    let seals = Vec::from_iter(published.seals.iter().map(|(_, seal)| seal).filter(is_shown));
    let old = Text::new(remains, &documents.renumberings);
    let all = Vec::from_iter(
        conflicts::find(old, &seals).into_iter().map(|clash| (clash.choices(old, &seals).carried(), clash.extent)),
    );
    let seen = documents.shown(successor).index;
    let disputes = look_at(env, documents, successor, |text| {
        let edit = last_ids(text.document).next();
        Vec::from_iter(
            all.into_iter().filter_map(|(sides, extent)| Some(dispute(text, extent, sides, edit?, seen).brief())),
        )
    })?;
    published::rewrite(editor, successor, Default::default(), &disputes)
}
