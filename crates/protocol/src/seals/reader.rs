//! Conflicts as clients see them: listing them, and finding what it takes to settle one.

use super::budget::Budget;
use super::choices::Choices;
use super::conflicts;
use super::nearby::choices_of_each;
use super::published::{Published, companion, look_at, rest_after};
use super::reopening::Settlements;
use super::seal::Seal;
use super::settling;
use super::text::Text;
use crate::api::{Conflict, ConflictId, Rejection, Revision, Side};
use crate::change::DocId;
use crate::documents::Documents;
use crate::env::Env;
use crate::naming::sealed_by;
use crate::store::encode;
use crate::time::Time;
use driftline_text::{Id, Splice};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

/// How many conflicts are remembered after they have gone.
const MOST_REMEMBERED: usize = 256;
/// Of a conflict's id.
const SIDE_BITS: u32 = 16;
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
    /// Of the document and its companion. None if a seal is waiting for its edit.
    revisions: Option<[Revision; 2]>,
    conflicts: Vec<(Conflict, BTreeSet<Id>)>,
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
    /// Conflicts that were listed and are no longer, each with its neighbours.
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
    /// From left to right. A damaged document has none.
    pub fn conflicts(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        doc: DocId,
    ) -> impl Iterator<Item = &Conflict> {
        self.look(env, documents, doc).iter().map(|(conflict, _)| conflict)
    }

    /// With no `wording`, the passage stays as it reads. One that has just been settled alike needs nothing more.
    pub fn settlement(
        &mut self,
        env: &mut Env,
        documents: &mut Documents,
        id: ConflictId,
        wording: Option<&str>,
    ) -> Result<Settlement, Rejection> {
        for doc in BTreeSet::from_iter(sealed_docs(documents).into_iter().chain(self.found.keys().copied())) {
            if let Some((conflict, lines)) =
                self.look(env, documents, doc).iter().find(|(it, _)| it.id.is_of_same_passage(id))
            {
                let new = wording.filter(|&wording| wording != conflict.text);
                let splices = new.map(|wording| settling::splices(conflict, wording)).unwrap_or_default();
                let place =
                    Some(conflict.position..conflict.position + wording.unwrap_or(&conflict.text).chars().count());
                let (conflict, lines) = (conflict.clone(), lines.clone());
                self.settlements.note(doc, conflict, wording);
                return Ok(Settlement { doc, splices, place, lines });
            }
        }
        let &(_, doc, [after, before]) =
            self.gone.iter().find(|it| it.0.is_of_same_passage(id)).ok_or(Rejection::NoSuchConflict)?;
        let identity = documents.identity(doc).clone();
        let passage = look_at(env, documents, doc, |text| {
            let start = after.map_or(Some(0), |after| Some(text.position(after)? + 1))?;
            let end = before.map_or(Some(text.len()), |before| text.position(before))?;
            let now = text.slice(start..end);
            let is_as_it_was = || id_of(&identity, [after, before], &now, &[], &[]).is_of_same_passage(id);
            wording.map_or_else(is_as_it_was, |wording| wording == now).then_some(start..end)
        })?;
        let passage = passage.ok_or(Rejection::NoSuchConflict)?;
        let is_there =
            |it: &Conflict| it.position <= passage.end && passage.start <= it.position + it.text.chars().count();
        match self.conflicts(env, documents, doc).any(is_there) {
            true => Err(Rejection::NoSuchConflict),
            false => Ok(Settlement { doc, splices: Vec::new(), place: None, lines: BTreeSet::new() }),
        }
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

    fn look(&mut self, env: &mut Env, documents: &mut Documents, doc: DocId) -> &[(Conflict, BTreeSet<Id>)] {
        if !self.is_current(documents, doc) {
            let (published, identity) = (Published::read(env, documents, doc), documents.identity(doc).clone());
            let (lines, seals) = published.counting(documents, doc);
            let conflicts = match seals.is_empty() {
                true => Vec::new(),
                false => {
                    look_at(env, documents, doc, |text| describe(text, &identity, &lines, &seals)).unwrap_or_default()
                }
            };
            let ids = BTreeSet::from_iter(conflicts.iter().map(|(conflict, _)| conflict.id));
            let revisions = revisions(documents, doc).filter(|_| seals.len() == published.seals.len());
            self.counted.entry(doc).and_modify(|it| (it.revisions, it.count) = (revisions, conflicts.len()));
            let earlier =
                self.found.insert(doc, Found { revisions, conflicts }).into_iter().flat_map(|it| it.conflicts);
            let gone = earlier.filter(|(it, _)| !ids.contains(&it.id));
            self.gone.extend(gone.map(|(it, _)| (it.id, doc, [it.after, it.before])));
            self.gone.drain(..self.gone.len().saturating_sub(MOST_REMEMBERED));
        }
        self.found.get(&doc).map_or(&[], |found| &found.conflicts)
    }
}

/// Of a document and its companion, if it has one.
fn revisions(documents: &Documents, doc: DocId) -> Option<[Revision; 2]> {
    Some([doc, companion(documents, doc)?].map(|doc| documents.catalog[doc].revision))
}

/// Each conflict, with the `lines` of its seals.
fn describe(text: Text, identity: &str, lines: &[Id], seals: &[&Seal]) -> Vec<(Conflict, BTreeSet<Id>)> {
    let id_at = |at: usize| text.ids(at..at + 1).pop().map(|ids| ids.start);
    let (mut all, mut counted, mut line) = (Vec::new(), 0, 1);
    let clashes = conflicts::find(text, seals);
    for (clash, Choices { sides, results: choices, later }) in
        clashes.iter().zip(choices_of_each(text, seals, &clashes))
    {
        let (position, words) = (clash.extent.start, text.slice(clash.extent.clone()));
        line += text.slice(std::mem::replace(&mut counted, position)..position).matches('\n').count();
        let (after, before) = (position.checked_sub(1).and_then(id_at), id_at(clash.extent.end));
        let id = id_of(identity, [after, before], &words, &sides, &choices);
        let lines = clash.seals.iter().map(|&at| lines[at]).collect();
        let around = text.line_around(clash.extent.clone());
        let context = [around.start..position, clash.extent.end..around.end].map(|side| text.slice(side));
        // A dispute's edit only carries sides that others may have written.
        let is_party = |seal: &&Seal| !seal.only_marks() && !matches!(seal.demand, super::seal::Demand::Disputed(_));
        let edits = clash.seals.iter().map(|&at| seals[at]).filter(is_party).map(|seal| seal.edit).collect();
        all.push((
            Conflict { id, position, line, text: words, context, after, before, sides, choices, later, edits },
            lines,
        ));
    }
    all
}

/// It changes with the passage, so that nobody replaces text that they have not seen. Its last bits change with the sides, so that
/// nobody takes another wording than the one that was listed.
fn id_of(
    identity: &str,
    neighbours: [Option<Id>; 2],
    text: &str,
    sides: &[Side],
    choices: &[Option<String>],
) -> ConflictId {
    let hash =
        |bytes: &[u8]| u64::from_be_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"));
    let sides = Vec::from_iter(sides.iter().map(|side| (&side.text, side.is_partial)));
    ConflictId(
        hash(&encode(&(identity, neighbours, text))) << SIDE_BITS
            | hash(&encode(&(sides, choices))) >> (u64::BITS - SIDE_BITS),
    )
}

impl ConflictId {
    /// Whether the two differ at most in the sides that were listed.
    pub fn is_of_same_passage(self, other: ConflictId) -> bool {
        self.0 >> SIDE_BITS == other.0 >> SIDE_BITS
    }
}
