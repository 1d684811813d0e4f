//! Keeping both texts when a machine was reverted with its memory, and may have used ids twice.
//!
//! At the first proof of a revert, all that this peer has written since its start and no cut had is stranded under new ids.
//! So nothing of it can be taken for what its other life wrote, which now comes from the fleet. What then turns out to be
//! the same in both lives takes its old ids back, and is let go. The rest is issued again, and reported.
//!
//! Any doubt, and whatever cuts the comparison short, as a crash does, may leave a text twice, and never loses one.

use super::renumber::renumber_stranded;
use super::withdraw::{Doomed, withdraw};
use crate::change::{Change, DocId, Index};
use crate::documents::{Documents, forget_own_changes, stranded};
use crate::env::{EditEvent, Env};
use crate::first::First;
use crate::identity::PeerId;
use crate::ledger::Ledger;
use crate::stub::{FindStubs, Stub};
use driftline_text::{Document, Edit, Id, Renumbering, Span, Version};
use rand::Rng;
use std::collections::BTreeMap;
use std::ops::Range;

/// Changes that wait under new ids, to be compared with what the fleet has under their old ones.
pub(super) struct SetAside {
    renumbering: Renumbering,
    flipped: u64,
    /// The newest checkpoint at the time.
    level: Index,
    docs: Vec<DocId>,
    /// Those that the changes had, under their old ids.
    stubs: Vec<Stub>,
}

/// What the fleet's copy says of a change that was made here.
enum Likeness {
    /// It has something else under those ids, or lacks text that is still here.
    Differs,
    /// Nothing speaks against it, and the fleet has this much of its text.
    Shares(String),
    /// The same, but there the line runs on. The other life may have written a longer text that begins like this one.
    Begins(String),
}

impl SetAside {
    /// None if no change is in doubt.
    pub(super) fn begin(
        env: &mut Env,
        documents: &mut Documents,
        find: &impl FindStubs,
        ledger: &Ledger,
    ) -> Option<SetAside> {
        let (used, seed) = documents.streams_mut().start_over();
        forget_own_changes(env, documents);
        let uncut =
            Version::from_iter(documents.inventory.uncut().flat_map(|(_, ids)| ids.spans())).intersection(&used);
        if !uncut.is_empty() {
            let read_in_full = documents.read_in_full();
            withdraw(env, documents, ledger, Doomed::only(uncut), read_in_full);
        }
        let docs = Vec::from_iter(documents.stranded.docs().filter(|&doc| documents.stranded[doc].ids.overlaps(&used)));
        let ids = Version::from_iter(docs.iter().flat_map(|&doc| documents.stranded[doc].ids.spans()));
        let flipped = PeerId(0).stream(env.rng.random::<u64>() ^ seed).0;
        let renumbering = Renumbering::new(ids.intersection(&used), flipped);
        let stubs = stubs_of(env, documents, find, &docs, renumbering.ids());
        renumber(env, documents, &renumbering);
        (!docs.is_empty()).then_some(SetAside { renumbering, flipped, level: ledger.newest().index, docs, stubs })
    }

    /// Whether the fleet's copies have come.
    pub(super) fn is_due(&self, documents: &Documents, is_fresh: impl Fn(DocId) -> bool) -> bool {
        self.docs
            .iter()
            .all(|&doc| is_fresh(doc) && documents.is_whole(doc) && documents.level(doc).index >= self.level)
    }

    pub(super) fn holds_up(&self, doc: DocId) -> bool {
        self.docs.contains(&doc)
    }

    /// Gives the old ids back to the part of each stream that both lives share.
    pub(super) fn compare(self, env: &mut Env, documents: &mut Documents, find: &impl FindStubs) {
        let (back, mut found) = (self.renumbering.inverse(), Vec::new());
        // An edit of the other life may begin with all of one here. A stub that only one side has shows another request.
        let fleets = stubs_of(env, documents, find, &self.docs, self.renumbering.ids());
        let (agreed, ours_alone) = split_by(&self.stubs, &fleets);
        let mut other_lifes = split_by(&fleets, &self.stubs).1;
        other_lifes.merge(&ours_alone);
        for &doc in &self.docs {
            if !documents.stranded.contains(doc) {
                continue;
            }
            let copies = documents.fleet_copy(env, doc).zip(stranded::saved_old_copy(&mut env.store, doc));
            for change in stranded::changes(&mut env.store, doc).iter().filter(|it| back.ids().touches(it.span())) {
                let copies = copies.as_ref().filter(|_| !other_lifes.touches(back.span(change.span())));
                let likeness = copies.map(|(theirs, ours)| likeness(change, ours, &back, theirs));
                let likeness = match likeness.unwrap_or(Likeness::Differs) {
                    Likeness::Begins(text) if agreed.covers(back.span(change.span())) => Likeness::Shares(text),
                    likeness => likeness,
                };
                found.push((change.span(), likeness));
            }
        }
        found.sort_unstable_by_key(|(ids, _)| ids.start);
        let streams = found.chunk_by(|(one, _), (other, _)| one.start.stream == other.start.stream);
        let same = Version::from_iter(streams.filter_map(shared_part));
        renumber(env, documents, &Renumbering::new(same.intersection(back.ids()), self.flipped));
    }
}

fn stubs_of(env: &mut Env, documents: &Documents, find: &impl FindStubs, docs: &[DocId], ids: &Version) -> Vec<Stub> {
    let ids = First(ids.clone());
    let of_doc = |&doc| find.among(&mut env.store, documents.identity(doc), &ids);
    docs.iter().flat_map(of_doc).collect()
}

/// The ids of those `stubs` that the `others` have too, and of the rest.
fn split_by(stubs: &[Stub], others: &[Stub]) -> (Version, Version) {
    let others = BTreeMap::from_iter(others.iter().map(|stub| (stub.ids.0.start, stub)));
    let ids = |is_shared| {
        let part = stubs.iter().filter(|stub| (others.get(&stub.ids.0.start) == Some(stub)) == is_shared);
        part.map(|stub| stub.ids.0).collect()
    };
    (ids(true), ids(false))
}

fn renumber(env: &mut Env, documents: &mut Documents, renumbering: &Renumbering) {
    for doc in Vec::from_iter(documents.stranded.docs()) {
        renumber_stranded(env, documents, doc, renumbering);
    }
    env.effects.tell(EditEvent::Renumbered(renumbering.clone()));
    documents.disturb_stranded();
}

/// Two lives part once, so this ends before the first change that differs. They may well go on with the same keystrokes,
/// as in "Torque 1", and so those count only once they make up a whole line.
fn shared_part(stream: &[(Span, Likeness)]) -> Option<Span> {
    let (mut shared, mut has_begun_a_line) = (None, false);
    for (ids, likeness) in stream {
        let (Likeness::Shares(text) | Likeness::Begins(text)) = likeness else { break };
        let is_whole = matches!(likeness, Likeness::Shares(_));
        if is_whole && (text.chars().count() > 1 || text == "\n" && has_begun_a_line) {
            shared = Some(Span::new(ids.start.stream, 0..ids.end().counter));
        }
        has_begun_a_line = text.chars().last().map_or(has_begun_a_line, |last| last != '\n');
    }
    shared
}

/// `ours` is the old copy, and `back` gives its ids as they were.
fn likeness(change: &Change, ours: &Document, back: &Renumbering, theirs: &Document) -> Likeness {
    let stretches_there = |ids| theirs.stretches_of(back.span(ids));
    let is_there = |stretch: Range<usize>| {
        let there = ours.runs(stretch.clone()).into_iter().flat_map(stretches_there);
        let place = |at: usize| {
            let ids = *(at < ours.len()).then(|| ours.runs(at..at + 1))?.first()?;
            let is_newer = back.ids().touches(ids) && ids.start >= change.span().end();
            Some(stretches_there(ids).first().filter(|_| !is_newer)?.start)
        };
        let places = [stretch.start.checked_sub(1).and_then(place), place(stretch.start), place(stretch.end)];
        there.map(|it| it.len()).sum::<usize>() == stretch.len() && places.into_iter().flatten().is_sorted()
    };
    let shared_text = |edit: &Edit| match edit {
        Edit::Insert { id, text, .. } => {
            let (typed, there) = (Vec::from_iter(text.chars()), stretches_there(edit.span()));
            let runs = there.iter().flat_map(|stretch| theirs.runs(stretch.clone()));
            let expected = runs.flat_map(|ids| &typed[(ids.start.counter - id.counter) as usize..][..ids.len as usize]);
            let found = String::from_iter(there.iter().filter_map(|stretch| theirs.slice(stretch.clone()).ok()));
            let is_alike = found.chars().eq(expected.copied());
            (is_alike && ours.stretches_of(edit.span()).into_iter().all(is_there)).then_some(found)
        }
        Edit::Delete { targets, .. } => {
            let targets = back.version(&targets.iter().copied().collect());
            let is_done = targets.spans().all(|target| theirs.stretches_of(target).is_empty());
            (is_done && stretches_there(edit.span()).is_empty()).then(String::new)
        }
    };
    let ids = back.span(change.span());
    let (last, next) = (ids.start.plus(ids.len - 1), ids.end());
    let place = |id: Id| theirs.stretches_of(id.into()).first().map(|it| it.start);
    let runs_on = place(last).is_some_and(|at| place(next) == Some(at + 1));
    match change.edits.iter().map(shared_text).collect::<Option<String>>() {
        Some(text) if runs_on && !text.ends_with('\n') => Likeness::Begins(text),
        text => text.map_or(Likeness::Differs, Likeness::Shares),
    }
}
