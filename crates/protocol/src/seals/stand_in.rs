//! Sealing a shipmate's edits for it.
//!
//! A laptop that is shut right after a key takes its pending seal with it, and another will deliver the edit. So while a site
//! is out of the council's reach, its gateway seals whatever a shipmate has left unsealed. No rival can have come by then, so
//! its text is still the author's.

use super::passage::Origins;
use super::published::{self, Editor, Published, look_at};
use super::seal::{Demand, Seal};
use super::sealing::{self, Part};
use super::text::Text;
use crate::change::{Change, DocId};
use crate::documents::{journal, shows};
use crate::first::First;
use crate::identity::PeerId;
use crate::naming::is_hidden;
use crate::time::Time;
use driftline_text::{Edit, Id, Span, Version};
use std::collections::BTreeMap;
use std::time::Duration;

/// Longer than an author that is running takes to publish a seal.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct StandIn {
    is_on_duty: bool,
    due: Option<Time>,
    /// Each shipmate's last edit to each document, as of the last look, and whether it has been seen to.
    last_edits: BTreeMap<(DocId, Id), bool>,
}

impl StandIn {
    pub fn deadline(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    /// Some document has changed.
    pub fn note(&mut self, now: Time) {
        self.due = self.due.or(self.is_on_duty.then_some(now + PATIENCE));
    }

    pub fn advance(&mut self, editor: &mut Editor, is_on_duty: bool, is_shipmate: impl Fn(PeerId) -> bool) {
        let now = editor.env.now;
        if is_on_duty != self.is_on_duty {
            *self = StandIn { is_on_duty, due: is_on_duty.then_some(now), ..StandIn::default() };
        }
        if self.due.take_if(|due| *due <= now).is_none() {
            return;
        }
        let (catalog, cut) = (&editor.documents.catalog, &editor.documents.progress.newest().cut);
        let tips = catalog.iter().flat_map(|(doc, meta)| meta.journal.tips.iter().map(move |&tip| (doc, tip)));
        let tips = tips.filter(|&(_, tip)| is_shipmate(PeerId::author_of(tip.stream)) && !cut.contains(tip));
        let earlier = std::mem::take(&mut self.last_edits);
        for (doc, tip) in Vec::from_iter(tips.filter(|&(doc, _)| !is_hidden(editor.documents.identity(doc)))) {
            match earlier.get(&(doc, tip)) {
                None => self.note(now),
                Some(false) => seal_for_author(editor, doc, tip),
                Some(true) => {}
            }
            self.last_edits.insert((doc, tip), earlier.contains_key(&(doc, tip)));
        }
    }
}

/// Seals the changes of one stream that end with `last`, and follow the last one that is sealed.
fn seal_for_author(editor: &mut Editor, doc: DocId, last: Id) {
    let Editor { env, documents, .. } = editor;
    let sealed = Published::read(env, documents, doc).seals.into_iter().map(|(_, seal)| seal.edit);
    let sealed = sealed.filter(|edit| edit.stream == last.stream).max();
    if sealed >= Some(last) || !shows(documents, doc, First(last.into())) {
        return;
    }
    let (mut changes, cut) = (Vec::new(), &documents.progress.newest().cut);
    let is_unsealed = |ids: Span| ids.start.stream == last.stream && Some(ids.start) > sealed && !cut.covers(ids);
    journal::for_each(&mut env.store, doc, is_unsealed, |change| changes.push(change));
    let seals = look_at(env, documents, doc, |text| seals_of(text, &changes, last)).unwrap_or_default();
    if !seals.is_empty() && published::rewrite(editor, doc, Default::default(), &seals).is_ok() {
        editor.env.counts.bump("sealed for a shipmate");
    }
}

fn seals_of(text: Text, changes: &[Change], last: Id) -> Vec<Seal> {
    let Some(seen) = changes.iter().map(|change| change.basis).min() else { return Vec::new() };
    let origins = Origins { typed: Version::from_iter(changes.iter().map(Change::span)), ..Origins::default() };
    let mut parts = Vec::new();
    for edit in changes.iter().flat_map(|change| &change.edits) {
        let mut add = |range, only_adds| parts.push(Part { range: text.words_around(range), only_adds });
        match edit {
            Edit::Insert { .. } => text.stretches(edit.span()).into_iter().for_each(|range| add(range, true)),
            // No checkpoint has the delete, so its markers are still there.
            Edit::Delete { targets, .. } => targets.iter().for_each(|&ids| {
                text.document.position_of(ids.start).into_iter().for_each(|at| add(at..at, origins.typed.covers(ids)))
            }),
        }
    }
    let seals = sealing::seals_over(text, parts, &origins, false, last, seen);
    seals
        .iter()
        .filter(|seal| seal.demand != Demand::Appended || !seal.passage.ends_its_line())
        .map(Seal::brief)
        .collect()
}
