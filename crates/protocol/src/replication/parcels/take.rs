//! Taking a parcel's documents, once this peer has read the ledger at least as far as the parcel's writer had.
//!
//! On a link, a sender that has read less is made to catch up and withdraw first (`ledger-first`). A parcel cannot be, so its
//! reader does that for it (`missed-claims`): it drops each change whose ids have been claimed since, each that is dead on
//! arrival, and all that depends on those. The writer learns of the claim from the answer.

use super::super::DocAccess;
use super::holdings::name_of;
use super::letter::{Letter, Section};
use crate::catch_up::Installing;
use crate::change::{Change, DocId};
use crate::documents::Arrival;
use crate::documents::stranded::{Precedence, SharedCopy, ShipmatesCopy};
use crate::ledger::Checkpoint;
use driftline_rules::Rule;
use driftline_text::{Document, Span, Version};
use std::collections::BTreeSet;

/// What came of one document's part of a parcel.
#[derive(Default)]
pub struct Outcome {
    pub has_new_changes: bool,
    /// Some of it rests on what has not come.
    pub waits: bool,
    /// Some of it can never be taken.
    pub is_outdated: bool,
    /// The document now has all of this checkpoint. The peer raises its level once the links have heard of the changes.
    pub level: Option<Checkpoint>,
    /// For the peer to merge.
    pub old_copy: Option<ShipmatesCopy>,
}

/// Files the stubs, and returns the document with its base, if that is news. None if this peer does not hold its folder.
pub fn begin_copy(docs: &mut DocAccess, section: &mut Section) -> Option<(DocId, Option<Installing>)> {
    docs.holding.selection().covers(&section.identity).then_some(())?;
    let doc = docs.intern(&section.identity)?;
    section.stubs.drain(..).for_each(|stub| docs.file_stub(stub));
    let copy = section.copy.take().filter(|copy| copy.since.index <= docs.level(doc).index);
    // One that does not fit is asked for whole in the answer.
    let installing = copy.and_then(|copy| docs.begin_install(doc, copy).ok()?);
    if installing.is_some() {
        docs.note_edited(doc, section.edited.min(docs.wall()));
    }
    Some((doc, installing))
}

/// `claimed` are the ids of the claims that the `letter`'s writer had not read.
pub fn take_changes(docs: &mut DocAccess, doc: DocId, section: Section, letter: &Letter, claimed: &Version) -> Outcome {
    if docs.level(doc).index < section.needs {
        return Outcome { waits: true, ..Outcome::default() };
    }
    let is_claimed = |ids| claimed.touches(ids) && Rule::MissedClaims.holds();
    let (mut outcome, mut dropped) = (Outcome::default(), Version::default());
    for tip in section.follows.spans() {
        if is_claimed(tip) || !docs.holds(doc, tip) {
            // Which earlier changes of its stream were left out is not known, so any may be gone.
            dropped.insert(Span::new(tip.start.stream, 0..tip.end().counter));
            *(if is_claimed(tip) { &mut outcome.is_outdated } else { &mut outcome.waits }) = true;
        }
    }
    for change in section.changes.iter() {
        let ids = change.span();
        let named = || change.edits.iter().flat_map(|edit| edit.names());
        let depends =
            !dropped.is_empty() && (dropped.has_stream(ids.start.stream) || named().any(|it| dropped.touches(it)));
        if is_claimed(ids) || docs.progress.is_by_a_reader(ids) {
            docs.counts().bump("claimed change in a parcel");
            outcome.is_outdated = true;
        } else if depends && Rule::DependentsDie.holds() {
            docs.counts().bump("dependent change in a parcel");
        } else {
            match docs.receive(doc, change) {
                Arrival::New => outcome.has_new_changes = true,
                Arrival::Duplicate => {}
                Arrival::Dead => {
                    outcome.is_outdated = true;
                    dropped.insert(ids);
                }
            }
            continue;
        }
        dropped.insert(ids);
    }
    if outcome.has_new_changes {
        docs.note_edited(doc, section.edited.min(docs.wall()));
    }
    if !dropped.is_empty() {
        return outcome;
    }
    outcome.level = letter.cuts.get(section.level).filter(|_| docs.is_whole(doc));
    if let Some((image, changes, seen)) = section.old_copy {
        let changes = Vec::from_iter(changes.iter());
        let is_barred = |it: &Change| claimed.touches(it.span()) || docs.progress.is_by_a_reader(it.span());
        match Document::from_snapshot(image).ok().filter(|_| !changes.iter().any(is_barred)) {
            Some(copy) => {
                changes.iter().for_each(|change| docs.note_known_elsewhere(change));
                let copy = SharedCopy { copy, changes, seen };
                outcome.old_copy = Some(ShipmatesCopy { doc, copy, precedence: Precedence::Ours });
            }
            None => outcome.is_outdated = true,
        }
    }
    outcome
}

/// The newest checkpoint that this peer holds by the letter's word, if that is news: the least level of the documents
/// that have changed. So it does not matter which parcels have brought those.
pub fn checkpoint_held(docs: &DocAccess, letter: &Letter) -> Option<Checkpoint> {
    let (holds, held) = (letter.holds.as_ref()?, docs.progress.held().index);
    let speaks_for_all = holds.folders.includes(docs.holding.selection()) || !Rule::HoldsWithinFolders.holds();
    (holds.since <= held && held < holds.at && speaks_for_all).then_some(())?;
    let (mut unknown, mut least) = (BTreeSet::from_iter(holds.changed.iter().copied()), letter.cuts.get(holds.at)?);
    for doc in docs.catalog.docs().filter(|&doc| unknown.remove(&name_of(docs, doc)) && docs.is_selected(doc)) {
        if docs.level(doc).index < least.index {
            least = docs.level(doc).clone();
        }
    }
    // From before a write-off, the writer may not even know of all the documents that the checkpoint had.
    let is_written_off = !docs.progress.write_offs(least.index, holds.at).is_empty();
    (unknown.is_empty() && least.index > held && !is_written_off).then_some(least)
}
