//! The seals that every peer has: one line each, in the document's hidden companion.

use super::dormant::Note;
use super::line;
use super::seal::Seal;
use super::sketch::Sketch;
use super::text::Text;
use crate::api::{Rejection, Revision};
use crate::change::DocId;
use crate::documents::{self, Documents, shows};
use crate::env::Env;
use crate::first::First;
use crate::hidden;
use crate::naming::seals_of;
use crate::recovery::Recovery;
use driftline_text::{Document, Id};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use std::time::Duration;

const REST_FOR_EACH_SEAL: Duration = Duration::from_millis(50);
const BYTES_FOR_A_SECONDS_REST: u64 = 20_000;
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
    /// One for each of those.
    sketches: Vec<Sketch>,
    /// The conflicts that have gone, oldest first.
    pub notes: Vec<(Id, Note)>,
    /// Of the companion, when it was read.
    revision: Option<Revision>,
    /// How many characters its whole lines had then.
    len: usize,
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
        let exists = documents.catalog[companion].exists();
        let follow = if self.has_only_grown(documents, companion) { Published::read_on } else { Published::follow };
        if exists && documents::look_at(env, documents, companion, |lines| follow(self, lines)).is_ok() {
            self.revision = Some(documents.catalog[companion].revision);
        } else {
            *self = Published::default();
        }
    }

    /// Whether the view's history proves that no change since the last reading has touched the lines that were read.
    fn has_only_grown(&self, documents: &Documents, companion: DocId) -> bool {
        let (since, now) = (self.revision.zip(documents.views.get(companion)), documents.catalog[companion].revision);
        let shifts = since.and_then(|(since, view)| view.history.shifts_since(since, now));
        shifts.is_some_and(|shifts| shifts.iter().all(|it| !it.displaces && it.position as usize >= self.len))
    }

    fn read_on(&mut self, companion: &Document) {
        hidden::for_each_line_from(companion, self.len, |it, len| {
            self.len += len;
            self.push(it);
        });
    }

    /// False if the line is no seal.
    fn push(&mut self, line: &hidden::Line) -> bool {
        let Some(seal) = line::read(&line.text) else {
            self.notes.extend(Note::read(&line.text).map(|note| (line.id, note)));
            return false;
        };
        self.sketches.push(Sketch::of_seal(&seal));
        self.seals.push((line.id, seal));
        true
    }

    /// The lines that stay nearly always keep their order, and the new ones come after them. Then no seal is moved twice.
    fn follow(&mut self, companion: &Document) {
        let known = FxHashMap::<_, usize>::from_iter(self.seals.iter().zip(0..).map(|((line, _), at)| (*line, at)));
        let (mut places, mut count) = (vec![None; self.seals.len()], 0..);
        let mut notes = FxHashMap::from_iter(self.notes.drain(..));
        self.len = 0;
        hidden::for_each_line(companion, |it, len| {
            self.len += len;
            if let Some(&at) = known.get(&it.id) {
                places[at] = count.next();
            } else if let Some(note) = notes.remove_entry(&it.id) {
                self.notes.push(note);
            } else if self.push(it) {
                places.push(count.next());
            }
        });
        rearrange(&mut self.seals, &places);
        rearrange(&mut self.sketches, &places);
    }

    /// The lines and seals whose edits the document shows.
    pub fn counting(&self, documents: &Documents, doc: DocId) -> (Vec<Id>, Vec<&Seal>) {
        self.counting_near(documents, doc, &Sketch::ALL)
    }

    /// The same, but for most of those that name none of these characters.
    pub fn counting_near(&self, documents: &Documents, doc: DocId, near: &Sketch) -> (Vec<Id>, Vec<&Seal>) {
        std::iter::zip(&self.sketches, &self.seals)
            .filter(|(sketch, (_, seal))| sketch.may_meet(near) && shows(documents, doc, First(seal.edit.into())))
            .map(|(_, (line, seal))| (*line, seal))
            .unzip()
    }
}

/// Puts each item in its place, and drops those that have none.
fn rearrange<T>(items: &mut Vec<T>, places: &[Option<usize>]) {
    let mut stays = places.iter().map(Option::is_some);
    items.retain(|_| stays.next() == Some(true));
    let mut places = Vec::from_iter(places.iter().flatten().copied());
    for at in 0..places.len() {
        while places[at] != at {
            let place = places[at];
            items.swap(at, place);
            places.swap(at, place);
        }
    }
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
    let written = match remove.is_empty() {
        true => hidden::append(env, documents, recovery, companion, &lines),
        false => hidden::rewrite(env, documents, recovery, companion, |line| remove.contains(&line.id), &lines),
    };
    match written {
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
    let look = |documents: &Documents, document: &Document| look(Text::new(document, &documents.renumberings));
    documents::with_visible(env, documents, doc, look).ok_or(Rejection::Damaged)
}
