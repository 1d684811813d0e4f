//! Conflicts as clients see them: listing them, and finding what it takes to settle one.

use super::budget::Budget;
use super::conflicts;
use super::describing::{Described, Grounds, Survey, describe, id_of, is_meant, weight};
use super::published::{Published, STEPS, companion, look_at, rest_after};
use super::reopening::Settlements;
use super::settling;
use super::text::{Meter, Text, touch};
use crate::api::{Conflict, ConflictId, Rejection, Revision};
use crate::change::DocId;
use crate::documents::Documents;
use crate::env::Env;
use crate::naming::sealed_by;
use crate::time::Time;
use driftline_text::{Id, Splice};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::ops::Range;

/// How many conflicts are remembered after they have gone.
const MOST_REMEMBERED: usize = 256;
/// To load so many takes about as long as to work out the sides of one.
const CHARACTERS_TO_A_WEIGHT: usize = 500;
/// Of one document's conflicts. With more, only their ids and neighbours are kept once they are listed.
const MOST_KEPT_BYTES: usize = 2 << 20;
const MOST_LOADED_TO_COUNT: usize = 32;
/// So many can be counted at every call.
const FEW_SEALS: usize = 20;
/// A document that was edited within so many seconds is *busy*: it is likely to have changed again by the next call. Those are
/// counted within a [`Budget`], or an open page, which asks every few seconds, would have its peer load them over and over.
const BUSY_SECONDS: u64 = 120;

/// What it takes to settle a conflict.
pub struct Settlement {
    pub doc: DocId,
    /// Empty if the passage reads as it should.
    pub splices: Vec<Splice>,
    /// Where the wording will stand. None if it has been settled so already.
    pub place: Option<Range<usize>>,
    /// Of its seals.
    pub lines: BTreeSet<Id>,
}

struct Found {
    /// Of the document and its companion. None if a seal is waiting for its edit, or the texts were not kept.
    revisions: Option<[Revision; 2]>,
    conflicts: Vec<Described>,
}

/// Like [`Found`], without working out the sides.
struct Counted {
    revisions: Option<[Revision; 2]>,
    count: usize,
    rests_until: Time,
}

impl Counted {
    fn of(env: &mut Env, documents: &mut Documents, doc: DocId) -> Counted {
        let published = Published::read(env, documents, doc);
        let (_, seals) = published.counting(documents, doc);
        let count = match seals.is_empty() {
            true => 0,
            false => look_at(env, documents, doc, |text| conflicts::find(text, &seals).len()).unwrap_or(0),
        };
        let revisions = revisions(documents, doc).filter(|_| seals.len() == published.seals.len());
        let rests_until = env.now + rest_after(documents, doc, seals.len().saturating_sub(FEW_SEALS));
        Counted { revisions, count, rests_until }
    }
}

/// Remembers what it has found, so that only a document which has seals and has changed is loaded.
#[derive(Default)]
pub struct Reader {
    pub settlements: Settlements,
    found: BTreeMap<DocId, Found>,
    /// Conflicts that were listed and are no longer, or were settled here, each with its neighbours.
    gone: VecDeque<(ConflictId, DocId, [Option<Id>; 2])>,
    counted: BTreeMap<DocId, Counted>,
    last_counted: Option<DocId>,
    budget: Budget,
}

/// The documents that may have seals.
pub fn sealed_docs(documents: &Documents) -> Vec<DocId> {
    let companions = documents.catalog.iter().filter(|(_, meta)| meta.base.live_bytes > 0 || !meta.is_clean());
    let companions = companions
        .map(|(doc, _)| doc)
        .chain(documents.stranded.docs())
        .chain(documents.previews.iter().map(|(doc, _)| doc));
    let docs = companions.filter_map(|it| documents.catalog.find(sealed_by(documents.identity(it))?));
    BTreeSet::from_iter(docs.filter(|&doc| documents.catalog[doc].exists())).into_iter().collect()
}

impl Reader {
    /// From left to right. A damaged document has none. What it has to work out is taken from the `room`. If that alone is worth
    /// a survey it fails, with one if it `may_copy`.
    pub fn conflicts(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        doc: DocId,
        room: &mut usize,
        may_copy: bool,
    ) -> Result<impl Iterator<Item = &Conflict>, Option<Box<Survey>>> {
        if !self.is_current(documents, doc) {
            let (published, identity) = (Published::read(env, documents, doc), documents.identity(doc).clone());
            let (lines, seals) = published.counting(documents, doc);
            let revisions = revisions(documents, doc).filter(|_| seals.len() == published.seals.len());
            let renumberings = may_copy.then(|| documents.renumberings.clone());
            let look = |text: Text| {
                let clashes = conflicts::find(text, &seals);
                *room = room.saturating_sub(weight(&clashes) + seals.len() + text.len() / CHARACTERS_TO_A_WEIGHT);
                if weight(&clashes) <= Survey::WORTHWHILE {
                    return Ok(describe(text, &identity, &lines, &seals, &clashes));
                }
                Err(renumberings.map(|renumberings| {
                    let (document, seals) = (text.document.clone(), seals.iter().copied().cloned().collect());
                    let grounds = Some(Grounds { identity, document, renumberings, lines, seals, clashes });
                    let meter = Meter { steps: Default::default(), crowd: text.crowd() };
                    Box::new(Survey { doc, revisions, meter, grounds, found: Vec::new() })
                }))
            };
            let found = (!seals.is_empty()).then(|| look_at(env, documents, doc, look).ok()).flatten();
            self.remember(doc, Found { revisions, conflicts: found.transpose()?.unwrap_or_default() });
        }
        Ok(self.last_listed(doc).map(|(conflict, _)| conflict))
    }

    /// The conflicts as they were when the `survey` was made.
    pub fn take_survey(&mut self, env: &mut Env, mut survey: Survey) -> Vec<Conflict> {
        survey.run();
        env.counts.bump("conflicts listed from a copy");
        env.counts.add(STEPS, survey.meter.steps.get() as u64);
        let Survey { doc, revisions, found: mut conflicts, .. } = survey;
        let is_kept = conflicts.iter().map(|(it, _)| it.text.len()).sum::<usize>() <= MOST_KEPT_BYTES;
        let hand_out = |(it, _): &mut Described| {
            if is_kept {
                return it.clone();
            }
            let (text, sides, choices) = (take(&mut it.text), take(&mut it.sides), take(&mut it.choices));
            Conflict { text, sides, choices, ..it.clone() }
        };
        let all = conflicts.iter_mut().map(hand_out).collect();
        self.remember(doc, Found { revisions, conflicts });
        self.found.entry(doc).and_modify(|it| it.revisions = revisions.filter(|_| is_kept));
        all
    }

    /// The conflict of this passage, among those of some `docs`. It works out the sides of no other, and its own only if it `needs_sides`.
    pub fn find(
        &self,
        env: &mut Env,
        documents: &mut Documents,
        docs: Vec<DocId>,
        id: ConflictId,
        needs_sides: bool,
    ) -> Option<(DocId, Conflict, BTreeSet<Id>)> {
        let listed = |doc| self.last_listed(doc).find(|(it, _)| it.id.is_of_same_passage(id));
        let (likely, others): (Vec<_>, Vec<_>) = docs.into_iter().partition(|&doc| listed(doc).is_some());
        likely.into_iter().chain(others).find_map(|doc| {
            if self.is_current(documents, doc) {
                return listed(doc).cloned().map(|(conflict, lines)| (doc, conflict, lines));
            }
            let (published, identity) = (Published::read(env, documents, doc), documents.identity(doc).clone());
            let (lines, seals) = Some(published.counting(documents, doc)).filter(|it| !it.1.is_empty())?;
            let look = |text: Text| {
                let mut clash =
                    conflicts::find(text, &seals).into_iter().find(|it| is_meant(text, &identity, it, id))?;
                clash.seals.retain(|_| needs_sides);
                describe(text, &identity, &lines, &seals, &[clash]).pop()
            };
            look_at(env, documents, doc, look).ok()?.map(|(conflict, lines)| (doc, conflict, lines))
        })
    }

    /// With no `wording`, the passage stays as it reads. One that has just been settled alike needs nothing more.
    pub fn settlement(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        id: ConflictId,
        wording: Option<&str>,
    ) -> Result<Settlement, Rejection> {
        let docs = BTreeSet::from_iter(sealed_docs(documents).into_iter().chain(self.found.keys().copied()));
        if let Some((doc, conflict, lines)) = self.find(env, documents, docs.into_iter().collect(), id, true) {
            let new = wording.filter(|&wording| wording != conflict.text);
            let splices = new.map(|wording| settling::splices(&conflict, wording)).unwrap_or_default();
            let place = Some(conflict.position..conflict.position + wording.unwrap_or(&conflict.text).chars().count());
            self.note_gone(doc, [&conflict].into_iter());
            self.settlements.note(doc, conflict, wording);
            return Ok(Settlement { doc, splices, place, lines });
        }
        let listed = self.found.keys().flat_map(|&doc| self.last_listed(doc).map(move |(it, _)| trace_of(doc, it)));
        let mut known = self.gone.iter().copied().chain(listed);
        let (_, doc, [after, before]) =
            known.find(|it| it.0.is_of_same_passage(id)).ok_or(Rejection::NoSuchConflict)?;
        let published = Published::read(env, documents, doc);
        let (_, seals) = published.counting(documents, doc);
        let identity = documents.identity(doc).clone();
        let passage = look_at(env, documents, doc, |text| {
            let start = after.map_or(Some(0), |after| Some(text.position(after)? + 1))?;
            let end = before.map_or(Some(text.len()), |before| text.position(before))?;
            let now = text.slice(start..end);
            let is_as_it_was = || id_of(&identity, [after, before], &now, &[], &[]).is_of_same_passage(id);
            let is_disputed = || conflicts::find(text, &seals).iter().any(|it| touch(&it.extent, &(start..end)));
            (wording.map_or_else(is_as_it_was, |wording| wording == now) && !is_disputed()).then_some(())
        })?;
        passage.ok_or(Rejection::NoSuchConflict)?;
        Ok(Settlement { doc, splices: Vec::new(), place: None, lines: BTreeSet::new() })
    }

    /// How many conflicts `docs` have. Each call looks anew at only a few, and goes on where the last one stopped.
    pub fn count(&mut self, env: &mut Env, documents: &mut Documents, docs: &[DocId]) -> usize {
        let (done, next) = docs.split_at(docs.partition_point(|&doc| Some(doc) <= self.last_counted));
        let is_due = |&&doc: &&DocId| {
            self.counted
                .get(&doc)
                .is_none_or(|it| it.revisions != revisions(documents, doc) && it.rests_until <= env.now)
        };
        let is_busy =
            |doc: &DocId| documents.catalog[*doc].edited.unix_seconds.abs_diff(env.wall.unix_seconds) < BUSY_SECONDS;
        let (mut busy, others): (Vec<_>, Vec<_>) = next.iter().chain(done).filter(is_due).copied().partition(is_busy);
        for doc in others.into_iter().take(MOST_LOADED_TO_COUNT) {
            self.counted.insert(doc, Counted::of(env, documents, doc));
            self.last_counted = Some(doc);
        }
        busy.sort_by_key(|doc| self.counted.get(doc).map(|it| it.rests_until));
        for doc in busy.into_iter().take(MOST_LOADED_TO_COUNT) {
            if !self.budget.wait(env.now).is_zero() {
                break;
            }
            let counted = Counted::of(env, documents, doc);
            self.budget.spend(env.now, counted.rests_until - env.now);
            self.counted.insert(doc, counted);
        }
        let count = |doc: &DocId| match self.found.get(doc).filter(|_| self.is_current(documents, *doc)) {
            Some(found) => found.conflicts.len(),
            None => self.counted.get(doc).map_or(0, |counted| counted.count),
        };
        docs.iter().map(count).sum()
    }

    /// How many [`Reader::conflicts`] would list now. It works out no sides.
    pub fn count_exactly(&mut self, env: &mut Env, documents: &mut Documents, doc: DocId) -> usize {
        if self.counted.get(&doc).is_none_or(|it| it.revisions != revisions(documents, doc)) {
            self.counted.insert(doc, Counted::of(env, documents, doc));
        }
        self.counted[&doc].count
    }

    fn is_current(&self, documents: &Documents, doc: DocId) -> bool {
        self.found.get(&doc).and_then(|found| found.revisions) == revisions(documents, doc)
    }

    fn last_listed(&self, doc: DocId) -> impl Iterator<Item = &Described> {
        self.found.get(&doc).into_iter().flat_map(|found| &found.conflicts)
    }

    fn remember(&mut self, doc: DocId, found: Found) {
        let ids = BTreeSet::from_iter(found.conflicts.iter().map(|(conflict, _)| conflict.id));
        self.counted.entry(doc).and_modify(|it| (it.revisions, it.count) = (found.revisions, found.conflicts.len()));
        let earlier = self.found.insert(doc, found).map(|it| it.conflicts).unwrap_or_default();
        self.note_gone(doc, earlier.iter().map(|(it, _)| it).filter(|it| !ids.contains(&it.id)));
    }

    fn note_gone<'a>(&mut self, doc: DocId, gone: impl Iterator<Item = &'a Conflict>) {
        for trace in gone.map(|it| trace_of(doc, it)) {
            self.gone.retain(|it| *it != trace);
            self.gone.push_back(trace);
            self.gone.drain(..self.gone.len().saturating_sub(MOST_REMEMBERED));
        }
    }
}

fn trace_of(doc: DocId, conflict: &Conflict) -> (ConflictId, DocId, [Option<Id>; 2]) {
    (conflict.id, doc, [conflict.after, conflict.before])
}

/// Of a document and its companion, if it has one.
fn revisions(documents: &Documents, doc: DocId) -> Option<[Revision; 2]> {
    Some([doc, companion(documents, doc)?].map(|doc| documents.catalog[doc].revision))
}
