//! The seals that every peer has: one line each, in the document's hidden companion.

use super::index::Index;
use super::line;
use super::notes::Note;
use super::seal::{Demand, Seal, may_affect};
use super::text::{IdSet, Meter, Text};
use crate::api::{Rejection, Revision};
use crate::change::DocId;
use crate::codec::LONG_TEXT_BYTES;
use crate::documents::{self, Documents, Shift, shows};
use crate::env::Env;
use crate::first::First;
use crate::hidden;
use crate::identity::PeerId;
use crate::naming::seals_of;
use crate::recovery::Recovery;
use driftline_text::{Document, Id, Span};
use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

/// To hold a key against so many seals takes no longer than to pick those near it.
const FEW_PUBLISHED: usize = 16;
const REST_FOR_EACH_SEAL: Duration = Duration::from_millis(50);
const BYTES_FOR_A_SECONDS_REST: u64 = 20_000;
pub const STEPS: &str = "steps for seals";
pub const LONGEST_REST: Duration = Duration::from_secs(60);

/// What it takes to make a change.
pub struct Editor<'a> {
    pub env: &'a mut Env,
    pub documents: &'a mut Documents,
    pub recovery: &'a mut Recovery,
}

/// One document's seals, each with the first id of its line.
#[derive(Default)]
pub struct Published {
    pub seals: Vec<(Id, Seal)>,
    /// Of those. Only edits need it.
    index: OnceCell<Index>,
    /// Where each one's line stood in the companion, at `revision`.
    places: Vec<Range<usize>>,
    /// The fences among those, once more, and the authors of the settlements and restores.
    fences: Vec<(Id, Seal)>,
    settlers: BTreeMap<Id, PeerId>,
    /// The conflicts that have gone, oldest first, and where their lines stood.
    pub notes: Vec<(Id, Note)>,
    note_places: Vec<Range<usize>>,
    revision: Option<Revision>,
}

impl Published {
    /// A companion that is damaged has none until it is mended.
    pub fn read(env: &mut Env, documents: &mut Documents, doc: DocId) -> Published {
        let mut published = Published::default();
        published.refresh(env, documents, doc);
        published
    }

    /// Reads the companion again if it has changed. A line never changes, so only the new ones are parsed.
    pub fn refresh(&mut self, env: &mut Env, documents: &mut Documents, doc: DocId) {
        let Some(companion) = companion(documents, doc) else { return };
        if self.revision == Some(documents.catalog[companion].revision) {
            return;
        }
        // One that is changing will be read again, and a view spares replaying its journal each time.
        if !documents.catalog[companion].journal.is_empty() {
            let _damaged = documents.view(env, companion);
        }
        let (meta, view) = (&documents.catalog[companion], documents.views.get(companion));
        let (revision, exists) = (meta.revision, meta.exists());
        let shifts = self.revision.zip(view).and_then(|(since, view)| view.history.shifts_since(since, revision));
        if exists && documents::look_at(env, documents, companion, |lines| self.update(lines, shifts)).is_ok() {
            self.revision = Some(revision);
        } else {
            *self = Published::default();
        }
    }

    /// Reads only the lines that the `shifts` since the last reading have added, if those are known.
    fn update(&mut self, companion: &Document, shifts: Option<Vec<Shift>>) {
        let is_whole = |it: &Range<usize>| [it.start, it.end].iter().all(|&at| hidden::is_line_start(companion, at));
        match shifts.and_then(|shifts| self.follow(&shifts)).filter(|new| new.iter().all(is_whole)) {
            Some(new) => new.into_iter().for_each(|stretch| self.read_lines(companion, stretch)),
            None => {
                *self = Published::default();
                self.read_lines(companion, 0..companion.len());
            }
        }
    }

    /// Drops the lines that these `shifts` have deleted, and returns where text was added. None if one has changed part of a line.
    fn follow(&mut self, shifts: &[Shift]) -> Option<Vec<Range<usize>>> {
        let mut new = Vec::<Range<usize>>::new();
        for shift in shifts {
            let (start, inserted) = (shift.position as usize, shift.inserted as usize);
            let end = start + shift.deleted as usize;
            let moved = |at: usize| if at <= start { at } else { at.max(end) - end + start + inserted };
            let drop_deleted = |places: &mut Vec<Range<usize>>| {
                let gone = places.partition_point(|it| it.end <= start)..places.partition_point(|it| it.start < end);
                if shift.displaces || places.drain(gone.clone()).any(|it| it.start < start || end < it.end) {
                    return None;
                }
                places[gone.start..].iter_mut().for_each(|it| *it = moved(it.end) - it.len()..moved(it.end));
                Some(gone)
            };
            let gone = drop_deleted(&mut self.places)?;
            if let Some(index) = self.index.get_mut() {
                index.remove(gone.clone(), self.seals[gone.clone()].iter().map(|(_, seal)| seal));
            }
            for (line, _) in self.seals.drain(gone) {
                self.fences.retain(|it| it.0 != line);
                self.settlers.remove(&line);
            }
            self.notes.drain(drop_deleted(&mut self.note_places)?);
            new.iter_mut().for_each(|it| *it = moved(it.start)..moved(it.end));
            new.push(start..start + inserted);
            new.sort_by_key(|it| it.start);
            new.dedup_by(|next, last| (next.start <= last.end).then(|| last.end = last.end.max(next.end)).is_some());
        }
        Some(new)
    }

    /// None of the lines in this `stretch` is known yet.
    fn read_lines(&mut self, companion: &Document, stretch: Range<usize>) {
        let (mut seals, mut places, mut end) = (Vec::new(), Vec::new(), stretch.start);
        hidden::for_each_line_in(companion, stretch.clone(), |line, len| {
            end += len;
            if let Some(seal) = line::read(&line.text) {
                seals.push((line.id, seal));
                places.push(end - len..end);
            } else if let Some(note) = Note::read(&line.text) {
                let at = self.note_places.partition_point(|it| it.start < end);
                self.notes.insert(at, (line.id, note));
                self.note_places.insert(at, end - len..end);
            }
        });
        let at = self.places.partition_point(|it| it.start < stretch.start);
        let index = self.index.take().and_then(|index| index.with(at, seals.iter().map(|(_, seal)| seal)));
        self.index = index.map(OnceCell::from).unwrap_or_default();
        self.fences.extend(seals.iter().filter(|(_, seal)| seal.is_fence()).cloned());
        let settled = seals.iter().filter(|(_, seal)| seal.demand == Demand::Settled);
        self.settlers.extend(settled.map(|(line, seal)| (*line, seal.author())));
        self.seals.splice(at..at, seals);
        self.places.splice(at..at, places);
    }

    /// The lines and seals whose edits the document shows.
    pub fn counting(&self, documents: &Documents, doc: DocId) -> (Vec<Id>, Vec<&Seal>) {
        counting(documents, doc, self.seals.iter())
    }

    /// The last few.
    pub fn newest(&self) -> impl Iterator<Item = &Seal> {
        self.seals.iter().rev().take(FEW_PUBLISHED).map(|(_, seal)| seal)
    }

    pub fn settlers(&self) -> impl Iterator<Item = PeerId> {
        self.settlers.values().copied()
    }

    /// The fences that count.
    pub fn fences(&self, documents: &Documents, doc: DocId) -> Vec<&Seal> {
        self.fences.iter().map(|(_, it)| it).filter(|it| shows(documents, doc, First(it.edit.into()))).collect()
    }

    /// The same as [`Published::counting`], of those that an edit among these characters may affect.
    pub fn counting_near(
        &self,
        env: &mut Env,
        documents: &Documents,
        doc: DocId,
        ids: &[Span],
    ) -> (Vec<Id>, Vec<&Seal>) {
        let near = match self.seals.len() > FEW_PUBLISHED {
            true => self.index.get_or_init(|| Index::of(self.seals.iter().map(|(_, seal)| seal))).near(ids),
            false => Vec::from_iter(0..self.seals.len()),
        };
        env.counts.add(STEPS, near.len() as u64);
        let ids = IdSet::of(ids.iter().copied());
        counting(documents, doc, near.into_iter().map(|at| &self.seals[at]).filter(|(_, seal)| may_affect(&ids, seal)))
    }
}

fn counting<'a>(
    documents: &Documents,
    doc: DocId,
    all: impl Iterator<Item = &'a (Id, Seal)>,
) -> (Vec<Id>, Vec<&'a Seal>) {
    all.filter(|(_, seal)| shows(documents, doc, First(seal.edit.into()))).map(|(line, seal)| (*line, seal)).unzip()
}

/// The hidden document that has the seals of this one.
pub fn companion(documents: &Documents, doc: DocId) -> Option<DocId> {
    documents.catalog.find(&seals_of(documents.identity(doc)))
}

/// Deletes some lines and adds others, in one change if they fit.
pub fn rewrite(editor: &mut Editor, doc: DocId, remove: BTreeSet<Id>, add: &[Seal]) -> Result<(), Rejection> {
    if remove.is_empty() && add.is_empty() {
        return Ok(());
    }
    let Editor { env, documents, recovery } = editor;
    let companion = documents.intern(env, &documents.identity(doc).of_seals());
    let lines = Vec::from_iter(add.iter().map(line::write));
    let bytes = lines.iter().map(|it| it.len() + 1).sum::<usize>();
    // A link packs a longer text as it comes, and takes half as many bytes again for it.
    let result = match bytes > LONG_TEXT_BYTES && add.len() > 1 && remove.is_empty() {
        true => Err(Rejection::TooLarge),
        false => hidden::replace(env, documents, recovery, companion, &remove, &lines),
    };
    result.iter().for_each(|_| env.counts.add("bytes of seals", bytes as u64));
    match result {
        Err(Rejection::TooLarge) if remove.len() + add.len() > 1 => {
            let (first, second) = add.split_at(add.len().div_ceil(2));
            let (some, rest) = (remove.iter().take(remove.len() / 2), remove.iter().skip(remove.len() / 2));
            rewrite(editor, doc, some.copied().collect(), first).and(rewrite(
                editor,
                doc,
                rest.copied().collect(),
                second,
            ))
        }
        Err(Rejection::TooLarge) if add.is_empty() => {
            remove.iter().try_for_each(|&line| hidden::remove_in_parts(env, documents, recovery, companion, line))
        }
        result => result.map(drop),
    }
}

/// How long to leave a document alone after checking so many `seals`, so that this takes a small share of the time.
pub fn rest_after(documents: &Documents, doc: DocId, seals: usize) -> Duration {
    let meta = &documents.catalog[doc];
    let loaded_bytes = if documents.views.get(doc).is_some() { 0 } else { meta.base.bytes + meta.journal.bytes };
    LONGEST_REST.min(REST_FOR_EACH_SEAL * seals as u32 + Duration::from_secs(loaded_bytes / BYTES_FOR_A_SECONDS_REST))
}

/// Looks at the visible copy without keeping a view for it.
pub fn look_at<T>(
    env: &mut Env,
    documents: &mut Documents,
    doc: DocId,
    look: impl FnOnce(Text) -> T,
) -> Result<T, Rejection> {
    let meter = Meter { steps: Default::default(), crowd: env.thresholds.crowded_seals };
    let look = |all: &Documents, document: &Document| look(Text::new(document, &all.renumberings).metered(&meter));
    let found = documents::with_visible(env, documents, doc, look);
    env.counts.add(STEPS, meter.steps.get() as u64);
    found.ok_or(Rejection::Damaged)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::documents::Renumberings;
    use crate::seals::passage::Origins;
    use driftline_text::StreamId;
    use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

    #[test]
    fn following_a_companion_gives_the_seals_that_reading_it_anew_does() {
        let (mut rng, mut next) = (SmallRng::seed_from_u64(1), Id { stream: StreamId(1), counter: 0 });
        let (mut words, renumberings) = (Document::new(), Renumberings::default());
        words.insert(next, 0, "Set it to 45 psi.").unwrap();
        let text = Text::new(&words, &renumberings);
        let (mut companion, mut followed, mut kept) = (Document::new(), Published::default(), 0);
        for _ in 0..2000 {
            let mut shifts = Vec::new();
            for _ in 0..rng.random_range(1..4) {
                // Only damage changes part of a line.
                let is_damage = rng.random_bool(0.02);
                let edges = (0..=companion.len()).filter(|&at| is_damage || hidden::is_line_start(&companion, at));
                let edges = Vec::from_iter(edges);
                let ends = &edges[rng.random_range(0..edges.len())..];
                let (start, end) = (ends[0], *ends[..ends.len().min(4)].choose(&mut rng).unwrap());
                let seal = Seal::new(text, 4..6, &Origins::default(), Demand::Words, next, Default::default());
                let lines = (line::write(&seal) + "\n").repeat(rng.random_range(0..3));
                companion.delete(next, start, end - start).unwrap();
                if !lines.is_empty() {
                    companion.insert(next.plus(1), start, &lines).unwrap();
                }
                next = next.plus(1 + lines.len() as u64);
                let [position, deleted, inserted] = [start, end - start, lines.len()].map(|it| it as u32);
                shifts.push(Shift {
                    position,
                    deleted,
                    inserted,
                    displaces: false,
                    is_named: false,
                    is_quoted: false,
                    key_lag: 0,
                });
            }
            let mut anew = Published::default();
            anew.update(&companion, None);
            // A reading from the start forgets this.
            followed.revision = Some(Revision(1));
            followed.update(&companion, Some(shifts));
            kept += usize::from(followed.revision.is_some() && !followed.seals.is_empty());
            let [kept_up, new] = [&followed, &anew].map(|it| {
                it.index.get_or_init(|| Index::of(it.seals.iter().map(|(_, seal)| seal))).near(&text.ids(5..6))
            });
            assert_eq!(kept_up, new);
            assert_eq!((&followed.seals, &followed.places), (&anew.seals, &anew.places));
        }
        assert!(kept > 1000, "{kept}");
    }
}
