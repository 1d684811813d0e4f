//! Bringing home the edits of a fork's abandoned side.
//!
//! The two ledgers share no later checkpoint, so no change can pass between them. But a character has one id on both sides.
//! So text whose ids this side has never had is that side's insert, and text here whose ids that side had, and does not show,
//! is its delete. Both are made anew, as this peer's edits.
//!
//! That comparison cannot tell a thief's deletes from its victim's. So a peer that leaves a thief's council [replays](replay) its own
//! saved changes, and compares only for those of which it has no record.
//!
//! The fleet [notes](crate::retyped) which new ids stand for which old ones. So an edit comes home once, however many
//! laptops of that side had it, and does not come back after someone has deleted it, on either side.

mod awaited;
mod garbled;
mod replay;
mod restored;
mod saved;
mod step;
mod twice;

pub use awaited::Awaited;
pub use saved::{narrow, saved_changes};

use crate::api::{AbandonedCopy, Brought, Rejection, Revision, SavedEdit, SavedInsert};
use crate::change::{DocId, Index};
use crate::documents::Documents;
use crate::env::Env;
use crate::identity::PeerId;
use crate::ledger::{Extent, Ledger, Standing, WriteOff};
use crate::naming::hash_of;
use crate::recovery::Recovery;
use crate::retyped::{Part, Passage, Retyped, Typist, passages, split};
use crate::seals::{Editor, mark_again};
use driftline_text::{Document, Span, Version, last_ids};
use replay::{Known, Replay};
use std::collections::BTreeMap;
use step::{Step, gaps, is_retyped};

struct Plan {
    /// From left to right.
    steps: Vec<Step>,
    /// The ids that only the other side has had.
    theirs: Version,
    /// Those of them that it no longer shows may have gone by an emptying, or with a passage that is held back.
    are_deletes_in_doubt: bool,
    known: Known,
}

/// A step for each passage of `text` that is not `known`.
fn inserts(ours: &Document, known: &Version, runs: &[Span], text: &str) -> Vec<Step> {
    let mut chars = text.chars();
    let parts = runs.iter().flat_map(|&run| split(run, known)).map(|(ids, is_known)| {
        let text = chars.by_ref().take(ids.len as usize).collect();
        (ids, if is_known { Part::Known } else { Part::Due(text) })
    });
    let step = |Passage { position, is_moved, old_ids, text, .. }| Step {
        position,
        old_ids,
        what: Brought { inserted: text, is_moved, ..Brought::default() },
    };
    passages(ours, parts).into_iter().map(step).collect()
}

/// Of the characters that the other side `had`, those that are not among its `runs`.
fn deletes(ours: &Document, had: &Version, runs: &[Span]) -> Vec<Step> {
    let gone = Version::from(ours.runs(0..ours.len())).intersection(had).without(&Version::from(runs.to_vec()));
    let mut stretches = Vec::from_iter(gone.spans().flat_map(|ids| ours.stretches_of(ids)));
    stretches.sort_unstable_by_key(|it| it.start);
    stretches.dedup_by(|next, last| (last.end == next.start).then(|| last.end = next.end).is_some());
    let step = |stretch: std::ops::Range<usize>| {
        let (position, deleted) = (stretch.start, ours.slice(stretch).expect("it was found there"));
        Step { position, old_ids: Vec::new(), what: Brought { deleted, ..Brought::default() } }
    };
    stretches.into_iter().map(step).collect()
}

/// Ids cannot tell a person's delete from an emptying, nor new text from what a restore has typed again. So this holds back the
/// `steps` that may be either, and would undo work on this side. `runs` are the other side's. It also holds back text that is
/// `maybe_deleted` here, after a write-off that kept it.
fn hold_back(
    steps: &mut [Step],
    ours: &Document,
    runs: &[Span],
    copy: &AbandonedCopy,
    is_changed_here: bool,
    maybe_deleted: &Version,
) {
    let (gap_of, shares_nothing) = (gaps(ours, runs), runs.iter().all(|&ids| ours.stretches_of(ids).is_empty()));
    for gap in steps.chunk_by_mut(|one, next| gap_of(one) == gap_of(next)) {
        let deleted = Vec::from_iter(gap.iter().map(|it| &*it.what.deleted)).join(" ");
        let is_retyped = is_retyped(&deleted, &String::from_iter(gap.iter().map(|it| &*it.what.inserted)));
        let is_in_doubt = gap.iter().flat_map(|it| &it.old_ids).any(|&ids| maybe_deleted.touches(ids));
        for Step { what, .. } in gap {
            let may_be_an_emptying = shares_nothing && copy.was_filed && what.inserted.is_empty();
            what.is_held_back = is_in_doubt || if is_retyped { is_changed_here } else { may_be_an_emptying };
        }
    }
}

/// The ids that `doc` has had. Those that were written off stay in the cut, though nobody has deleted their text.
fn known_here(documents: &Documents, doc: DocId, copy: &AbandonedCopy) -> Version {
    let write_offs = documents.progress.write_offs(Index(0), documents.progress.newest().index);
    let only_here = write_offs.iter().filter(|ours| !copy.write_offs.iter().any(|theirs| is_same(ours, theirs)));
    only_here.fold(documents.shown_ids(doc), |known, it| known.without(&it.ids))
}

fn is_same(ours: &WriteOff, (index, ids): &(Index, Version)) -> bool {
    ours.index == *index && ours.ids == *ids
}

/// The edits of `copy` that `doc` lacks.
fn plan(
    env: &mut Env,
    documents: &mut Documents,
    [doc, notes]: [DocId; 2],
    copy: &AbandonedCopy,
    ledger: &Ledger,
) -> Result<Plan, Rejection> {
    let mut retyped = Retyped::read(env, documents, notes, &documents.identity(doc).clone())?;
    let runs = retyped.translate(copy.runs.iter().copied());
    // A write-off that both sides have been through has taken the same from both.
    let write_offs = documents.progress.write_offs(Index(0), documents.progress.newest().index);
    let only_there = copy.write_offs.iter().filter(|theirs| !write_offs.iter().any(|ours| is_same(ours, theirs)));
    let written_off = Version::from(Vec::from_iter(only_there.flat_map(|(_, ids)| ids.spans())));
    let shown_there = copy.had.without(&written_off);
    let mut spared = copy.had.intersection(&written_off);
    // A shipmate brings its own deletes.
    let known_deletes = copy.saved.deletes.iter().filter(|_| copy.only.is_some()).map(|&(_, ids)| ids);
    spared.merge(&copy.spared.without(&Version::from(Vec::from_iter(known_deletes)).without(&copy.wiped)));
    // No shipmate will bring a delete of these.
    let mut staying = spared.intersection(&written_off);
    staying.merge(&copy.wiped);
    let [had, spared, staying] =
        [&shown_there, &spared, &staying].map(|ids| Version::from(retyped.translate(ids.spans())));
    let only_here = write_offs.iter().filter(|ours| !copy.write_offs.iter().any(|theirs| is_same(ours, theirs)));
    let mut known = known_here(documents, doc, copy);
    let doubtful = Version::from_iter(only_here.filter(|it| it.extent != Extent::All).flat_map(|it| it.ids.spans()));
    let (theirs, mut here) = (shown_there.without(&known), known.clone());
    known.merge(&retyped.settled());
    known.merge(&copy.text_by(ledger, |standing| standing == Standing::Revoked));
    let meta = &documents.catalog[doc];
    let is_changed_here =
        !ledger.trail().shares(meta.base.changed, &copy.term_ends) || meta.journal.goes_beyond(|id| had.contains(id));
    let ours = &documents.view(env, doc)?.document;
    here.merge(&ours.runs(0..ours.len()).into());
    known.merge(&here);
    let typed = inserts(ours, &known, &runs, &copy.text);
    restored::recognize(&mut retyped, ours, &runs, &typed, &deletes(ours, &staying, &runs));
    let runs = retyped.translate(runs);
    if let Some(author) = copy.only {
        known.merge(
            &Vec::from_iter(runs.iter().copied().filter(|ids| PeerId::author_of(ids.start.stream) != author)).into(),
        );
        known.merge(&copy.recorded());
    }
    let mut steps = inserts(ours, &known, &runs, &copy.text);
    steps.extend(deletes(ours, &had, &runs));
    steps.sort_by_key(|step| step.position);
    let reached = Version::from_iter(last_ids(ours).map(|last| Span::new(last.stream, 0..last.counter + 1)));
    let mut in_doubt = doubtful.intersection(&reached);
    in_doubt.merge(&retyped.held());
    hold_back(&mut steps, ours, &runs, copy, is_changed_here, &in_doubt);
    restored::hold_back(&mut steps, ours, &runs, &deletes(ours, &spared, &runs));
    // With no text here, an emptying there makes no step.
    let are_deletes_in_doubt =
        steps.iter().any(|step| step.what.is_held_back) || copy.was_filed && (ours.is_empty() || copy.text.is_empty());
    // This side's trash stands, and the answer says so.
    steps.retain(|step| !(step.what.is_held_back && copy.is_trashed && copy.text.is_empty()));
    Ok(Plan { steps, theirs, are_deletes_in_doubt, known: Known { here, in_doubt } })
}

/// Whether [`bring_home`] would change anything.
pub fn has_news(
    env: &mut Env,
    documents: &mut Documents,
    docs: [DocId; 2],
    copy: &AbandonedCopy,
    ledger: &Ledger,
) -> Result<bool, Rejection> {
    let mut done = Retyped::read(env, documents, docs[1], "")?.settled();
    done.merge(&known_here(documents, docs[0], copy));
    let is_new = |insert: &SavedInsert| !done.covers(insert.span()) && insert.erased.is_empty();
    let has_saved_text = copy.only.is_some() && copy.saved_edits().filter_map(SavedEdit::as_insert).any(is_new);
    Ok(has_saved_text || !plan(env, documents, docs, copy, ledger)?.steps.is_empty())
}

/// Makes in `doc` the edits of `copy` that it lacks, and says so in the notes. Both must be fresh.
/// After `Joining` some may have been made, and a later call makes more.
pub fn bring_home(
    env: &mut Env,
    documents: &mut Documents,
    recovery: &mut Recovery,
    docs @ [doc, _]: [DocId; 2],
    copy: &AbandonedCopy,
    ledger: &Ledger,
) -> Result<Vec<Brought>, Rejection> {
    let plan = plan(env, documents, docs, copy, ledger)?;
    let mut typist = Typist::new(env, documents, recovery, docs)?;
    let (before, mut marks) = (typist.text()?.clone(), copy.marks.clone());
    let Plan { steps, theirs, are_deletes_in_doubt, known } = plan;
    let result = carry_out(&mut typist, steps, &theirs, are_deletes_in_doubt).and_then(|compared| {
        let mut replay = Replay::new(&mut typist, copy, ledger, known);
        let result = if copy.only.is_some() { replay.make_all() } else { replay.revive() };
        marks.append(&mut replay.marks);
        result.map(|()| [compared, replay.brought].concat())
    });
    typist.finish()?;
    let Typist { made, retyped, .. } = typist;
    // Whoever brings the last of a conflict's text and edits marks it.
    let mut here = retyped.settled();
    [retyped.held(), documents.shown_ids(doc)].iter().for_each(|ids| here.merge(ids));
    let may_yet_come = |ids: Span| {
        let is_a_members = copy.standing_of(ledger, ids.start) == Some(Standing::Member);
        is_a_members && !here.covers(ids) && !retyped.has_ended(ids.start.stream)
    };
    marks.retain(|mark| copy.only.is_none() || !mark.named().any(may_yet_come));
    marks.extend(garbled::marks([&before, &documents.view(env, doc)?.document], &made.ids, copy, &retyped));
    mark_again(&mut Editor { env, documents, recovery }, doc, &marks, &retyped, &made)?;
    result
}

fn carry_out(
    typist: &mut Typist,
    steps: Vec<Step>,
    theirs: &Version,
    are_deletes_in_doubt: bool,
) -> Result<Vec<Brought>, Rejection> {
    // From the right, so that no change shifts the next.
    for Step { position, old_ids, what } in steps.iter().rev().filter(|step| !step.what.is_held_back) {
        typist.type_in(*position..position + what.deleted.chars().count(), &what.inserted, old_ids)?;
        typist.void.extend(old_ids.iter().copied());
    }
    let held_back = steps.iter().filter(|step| step.what.is_held_back).flat_map(|step| step.old_ids.iter().copied());
    let done = theirs.without(&Vec::from_iter(held_back).into());
    typist.made.ids.merge(&done.without(&typist.retyped.settled()));
    typist.retyped.note_done(&done);
    // A member that is away may also carry the text which the other side has deleted since.
    if !are_deletes_in_doubt {
        typist.void.merge(&done);
    }
    Ok(steps.into_iter().map(|step| step.what).collect())
}

/// Has the voters delete what arrives under the old ids of text that has come home, since its bringer may be gone by then.
#[derive(Default)]
pub struct Latecomers {
    read: Option<(DocId, Revision)>,
    /// By the hashes of documents that were not here at the last look, and the checkpoint that was held then.
    unplaced: BTreeMap<u64, Version>,
    looked_at: Option<Index>,
}

impl Latecomers {
    /// It costs nothing unless the `notes` have changed.
    pub fn expect(&mut self, env: &mut Env, documents: &mut Documents, recovery: &mut Recovery, notes: DocId) {
        let state = (notes, documents.catalog[notes].revision);
        if self.read.replace(state) != Some(state) {
            let retyped = Retyped::read(env, documents, notes, "");
            (self.unplaced, self.looked_at) = (retyped.map(|it| it.all_void()).unwrap_or_default(), None);
        }
        let held = documents.progress.held().index;
        if self.unplaced.is_empty() || self.looked_at.replace(held) == Some(held) {
            return;
        }
        for doc in documents.catalog.ordinary_docs() {
            if let Some(ids) = self.unplaced.remove(&hash_of(documents.identity(doc).as_bytes())) {
                recovery.delete_on_arrival(documents, doc, ids);
            }
        }
        recovery.save_deletes(&mut env.store);
    }
}
