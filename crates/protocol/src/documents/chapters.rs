//! What the [chronicle](crate::chronicle) needs of a document's copies. None of it changes one.

use super::journal;
use super::state::Documents;
use super::thin::thin_base;
use super::transition::Transition;
use crate::change::{DocId, Index};
use crate::chronicle::{Chapter, Checksum, Note};
use crate::env::Env;
use crate::ledger::Checkpoint;
use driftline_text::{Document, Version};

/// For a compaction of this `base`. None if nobody would read it.
pub(super) fn begin(env: &Env, documents: &Documents, doc: DocId, base: &Document) -> Option<Chapter> {
    let identity = documents.identity(doc);
    (env.chronicler.follows(identity) && !documents.catalog[doc].journal.is_empty())
        .then(|| Chapter::begin(identity, base))
}

/// For a compaction into segments, which applies no change to any copy. Must come before it.
pub(super) fn tell_of_segments(env: &mut Env, documents: &mut Documents, doc: DocId, at: &Checkpoint) {
    if !env.chronicler.follows(documents.identity(doc)) {
        return;
    }
    let Some(mut copy) = thin_base(env, documents, doc, &Version::default()).map(|it| it.document) else { return };
    let mut chapter = Chapter::begin(documents.identity(doc), &copy);
    journal::for_each(&mut env.store, doc, |ids| at.cut.covers(ids), |change| chapter.apply(&change, &mut copy));
    if !chapter.steps.is_empty() {
        let is_last = !documents.catalog[doc].journal.goes_beyond(|tip| at.cut.contains(tip));
        env.chronicler.tell(Note::Chapter(chapter.end(&copy, at.index, is_last)));
    }
}

/// Must come before `new`, which holds checkpoint `at`, takes the place of the base.
pub(super) fn tell_of_new_base(env: &mut Env, documents: &mut Documents, doc: DocId, new: &Document, at: &Checkpoint) {
    // One that has arrived stays in that list for a while, and must keep its history if it is damaged meanwhile.
    let is_first = documents.holding.arriving.contains(&doc) && documents.catalog[doc].base.left_at == Some(Index(0));
    if is_first && env.chronicler.follows(documents.identity(doc)) {
        let (doc, text) = (documents.identity(doc).text(), Checksum::of(&new.text()));
        return env.chronicler.tell(Note::Joined { doc, text, base: at.index });
    }
    // A newcomer's history begins with the texts that it is sent, and needs no copy of them.
    let is_newcomer = documents.progress.held().index == Index(0) && documents.catalog[doc].base.at == Index(0);
    if !env.chronicler.follows(documents.identity(doc)) || documents.catalog[doc].is_damaged() || is_newcomer {
        return;
    }
    let Some(mut old) = thin_base(env, documents, doc, &Version::default()).map(|it| it.document) else { return };
    let mut chapter = Chapter::begin(documents.identity(doc), &old);
    journal::for_each(&mut env.store, doc, |ids| at.cut.covers(ids), |change| chapter.apply(&change, &mut old));
    chapter.replace(&old, new);
    let is_last = !documents.catalog[doc].journal.goes_beyond(|tip| at.cut.contains(tip));
    env.chronicler.tell(Note::Chapter(chapter.end(new, at.index, is_last)));
}

/// Must come before changes leave the journal for anywhere but the base, or the base is dropped. Otherwise a ship whose edits
/// are withdrawn would lose the history of its voyage. The chapter goes through the whole journal, and then back.
pub(super) fn tell_of_detour(env: &mut Env, documents: &mut Documents, doc: DocId, transition: Transition) {
    let is_detour = matches!(transition, Transition::Withdraw | Transition::WriteOff);
    if !is_detour || !env.chronicler.follows(documents.identity(doc)) || documents.catalog[doc].is_damaged() {
        return;
    }
    let Some(base) = thin_base(env, documents, doc, &Version::default()).map(|it| it.document) else { return };
    let (mut chapter, mut copy) = (Chapter::begin(documents.identity(doc), &base), base.clone());
    journal::for_each(&mut env.store, doc, |_| true, |change| chapter.apply(&change, &mut copy));
    let (left, at) = match transition {
        Transition::WriteOff => (Document::new(), Index(0)),
        _ => (base, documents.catalog[doc].base.at),
    };
    chapter.replace(&copy, &left);
    env.chronicler.tell(Note::Chapter(chapter.end(&left, at, true)));
}

/// From the base to the text that the user sees. None if that cannot be read.
pub fn open_chapter(env: &mut Env, documents: &mut Documents, doc: DocId) -> Option<Chapter> {
    let (identity, at) = (documents.identity(doc).clone(), documents.catalog[doc].base.at);
    let Some(mut copy) = thin_base(env, documents, doc, &Version::default()).map(|it| it.document) else {
        let visible = &documents.view_to_read(env, doc).ok()?.document;
        return Some(Chapter::begin(&identity, visible).end(visible, at, true));
    };
    let mut chapter = Chapter::begin(&identity, &copy);
    journal::for_each(&mut env.store, doc, |_| true, |change| chapter.apply(&change, &mut copy));
    if documents.visible(doc).covers_the_base() {
        let visible = &documents.view_to_read(env, doc).ok()?.document;
        chapter.replace(&copy, visible);
        return Some(chapter.end(visible, at, true));
    }
    Some(chapter.end(&copy, at, true))
}
