//! Giving up a document that nobody can supply.
//!
//! An operator's peer first makes a *successor*: a new document, with the text that it can read. The council then closes the
//! old one, by a claim. Whoever reads that takes every edit to the old document to have done nothing, and gets the text that it
//! had as a loss. As with any claim, no change passes and no vote counts between peers until both have read it. A change names
//! its document's identity, so no copy of the old text that turns up later can be mixed with the new.

use super::salvage::readable_copy;
use crate::api::{Lost, Observation, Output, Rejection};
use crate::change::{Change, DocId, Index};
use crate::documents::{Documents, Patches, drop_closed, journal, look_at, text_beyond_damage};
use crate::env::{DocEvent, Env};
use crate::hidden;
use crate::ledger::Ledger;
use crate::names::Names;
use crate::naming::{Identity, is_hidden, is_successor, parts_of};
use crate::recovery::Recovery;
use crate::reports::{Losses, Reports};
use driftline_text::{Document, Splice, Version};
use rand::Rng;

/// Well within what one change may insert.
const MAX_PIECE_BYTES: usize = 1 << 20;

/// What the user of this peer sees of a document, or else all that its damaged slots still have.
pub fn remains_of(env: &mut Env, documents: &mut Documents, doc: DocId) -> Document {
    documents.visible_copy(env, doc).unwrap_or_else(|| readable_copy(&mut env.store, doc, Vec::new()))
}

/// Makes the document that is to take the place of `doc`, with this text. It is listed with a suffix until the council agrees.
pub fn make_successor(
    env: &mut Env,
    documents: &mut Documents,
    recovery: &mut Recovery,
    names: &Names,
    doc: DocId,
    text: &str,
) -> Result<DocId, Rejection> {
    let old = documents.identity(doc).clone();
    if is_hidden(&old) {
        let (first_name, generation) = parts_of(&old);
        // Every peer must be able to find it. Lines that two operators both put there agree, and so count once.
        let (next, lines) =
            (documents.intern(env, &Identity::new(first_name, generation + 1)), text.lines().map(String::from));
        recovery.issue(env, documents, next, Patches::default(), None)?;
        return hidden::rewrite(env, documents, recovery, next, |_| true, &Vec::from_iter(lines)).map(|_| next);
    }
    let name = names.name_of(&old);
    let is_left_over = |identity: &str| {
        parts_of(identity).0 == name && is_successor(identity) && *identity != *old && names.is_untouched(identity)
    };
    // An earlier try may have made one, and then never have reached the council.
    for earlier in Vec::from_iter(documents.catalog.docs_where(|meta| meta.exists() && is_left_over(&meta.identity))) {
        if documents.is_whole(earlier) && look_at(env, documents, earlier, |it| it.text() == text) == Ok(true) {
            return Ok(earlier);
        }
    }
    let identity = Identity::new(name, env.rng.random_range(1 << 62..1 << 63));
    let successor = documents.intern(env, &identity);
    let piece_bytes = MAX_PIECE_BYTES.min(env.thresholds.limits.unpacked_batch_bytes as usize / 2);
    let (start, mut position) = (|piece: usize| text.floor_char_boundary(piece * piece_bytes), 0);
    // At least one, since it takes a change for a document to exist.
    for piece in (0..=text.len() / piece_bytes).map(|piece| &text[start(piece)..start(piece + 1)]) {
        let splice = Splice { position, deleted: 0, inserted: piece.into() };
        recovery.issue(env, documents, successor, vec![splice].into(), None)?;
        position += piece.chars().count();
    }
    Ok(successor)
}

/// Leaves a document that the ledger has closed empty and sound. It keeps its number, by which receipts name it.
/// It must come before anything else in a reading of the ledger acts on it.
pub fn close(env: &mut Env, documents: &mut Documents, reports: &mut Reports, ledger: &Ledger, doc: DocId) {
    let meta = &documents.catalog[doc];
    // A peer that has lost its place in the ledger reads of the closing again, and may have nothing more to lose.
    let is_bare = meta.base.at == Index(0) && meta.journal.is_empty() && documents.is_whole(doc);
    if is_bare && !documents.stranded.contains(doc) {
        return;
    }
    env.counts.bump("document given up");
    let seen = remains_of(env, documents, doc);
    report_texts(env, documents, &mut reports.losses, doc, &seen);
    reports.report_given_up(env, documents, ledger, doc, &seen);
    if documents.views.is_watched(doc) {
        env.effects.emit(Output::Closed { doc: documents.identity(doc).text() });
    }
    let cut = &documents.progress.newest().cut;
    let mut had: Version = journal::changes(&mut env.store, doc).iter().map(Change::span).collect();
    let ids = had.without(cut);
    had.extend(documents.stranded.get(doc).into_iter().flat_map(|it| it.ids.spans()));
    had.merge(&documents.shown(doc).cut);
    reports.losses.note_given_up(&mut env.store, documents, &reports.receipts, doc, &had);
    drop_closed(env, documents, doc, &ids);
    env.effects.observe(|| Observation::Withdrawn { doc: documents.identity(doc).text(), ids });
    env.effects.raise(DocEvent::Retracted);
}

/// For a document that was closed earlier. A start that doubts every document has doubted this one too, and no neighbour need
/// hold its folder.
pub fn mend_closed(env: &mut Env, documents: &mut Documents, doc: DocId) {
    if documents.catalog[doc].is_damaged() {
        drop_closed(env, documents, doc, &Version::default());
    }
}

/// Reports the text that its user saw, and each other that has something more: this peer may be the last that carries an edit.
fn report_texts(env: &mut Env, documents: &mut Documents, losses: &mut Losses, doc: DocId, seen: &Document) {
    let (name, text) = (documents.identity(doc).clone(), seen.text());
    losses.report(env, Some(&name), Lost::GivenUp(text.clone()));
    if let Some(rest) = documents.catalog[doc].is_damaged().then(|| text_beyond_damage(&mut env.store, doc)).flatten() {
        losses.report(env, Some(&name), Lost::Text(rest));
    }
    // Whole copies may also differ by a delete. What is left of a damaged one lacks text anyway.
    let is_whole = documents.is_whole(doc);
    for copy in documents.all_copies(env, doc).into_iter().filter(|copy| copy.text() != text) {
        if is_whole || !copy.missing_from(seen, |_| true).is_empty() {
            losses.report(env, Some(&name), Lost::GivenUp(copy.text()));
        }
    }
}
