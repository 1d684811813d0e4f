//! The one way in which text is typed again under new ids, whoever has planned that.

use super::Retyped;
use crate::api::Rejection;
use crate::change::DocId;
use crate::documents::Documents;
use crate::env::Env;
use crate::recovery::{Recovery, delete_each};
use driftline_text::{Document, Id, Span, Splice, Version};
use std::ops::Range;

/// Types into one document, and notes which new ids stand for which old ones. [`Typist::finish`] must follow in the same commit,
/// also after an error.
pub struct Typist<'a> {
    pub env: &'a mut Env,
    pub documents: &'a mut Documents,
    pub recovery: &'a mut Recovery,
    pub doc: DocId,
    pub retyped: Retyped,
    pub made: Made,
    /// Old ids that are to be deleted if a member who was away brings them by syncing.
    pub void: Version,
}

/// What a [`Typist`] has done so far.
#[derive(Default)]
pub struct Made {
    /// The new ids of its text, and the old ids of the deletes that it has made again.
    pub ids: Version,
    /// The id of its last edit.
    pub last: Option<Id>,
}

/// The ids of `len` characters of `runs`, after the first `skipped`.
pub fn slice(runs: &[Span], mut skipped: u64, mut len: u64) -> Vec<Span> {
    let parts = runs.iter().map(|run| {
        let from = skipped.min(run.len);
        let part = Span { start: run.start.plus(from), len: len.min(run.len - from) };
        (skipped, len) = (skipped - from, len - part.len);
        part
    });
    parts.filter(|part| part.len > 0).collect()
}

impl<'a> Typist<'a> {
    pub fn new(
        env: &'a mut Env,
        documents: &'a mut Documents,
        recovery: &'a mut Recovery,
        docs: [DocId; 2],
    ) -> Result<Typist<'a>, Rejection> {
        Typist::after(&mut None, env, documents, recovery, docs)
    }

    /// The same, with the `last` reading of the notes [if that will do](Retyped::read_again).
    pub fn after(
        last: &mut Option<Retyped>,
        env: &'a mut Env,
        documents: &'a mut Documents,
        recovery: &'a mut Recovery,
        [doc, notes]: [DocId; 2],
    ) -> Result<Typist<'a>, Rejection> {
        Retyped::read_again(last, env, documents, notes, &documents.identity(doc).clone())?;
        let retyped = last.take().expect("it was just read");
        Ok(Typist { env, documents, recovery, doc, retyped, made: Made::default(), void: Version::default() })
    }

    /// The document as it is now.
    pub fn text(&mut self) -> Result<&Document, Rejection> {
        Ok(&self.documents.view(self.env, self.doc)?.document)
    }

    /// Puts `text`, which had the `old` ids, in the place of the `replaced` characters. It takes as many changes as it needs.
    pub fn type_in(&mut self, replaced: Range<usize>, text: &str, old: &[Span]) -> Result<(), Rejection> {
        let (position, len) = (replaced.start, text.chars().count() as u64);
        let splice = Splice { position, deleted: replaced.len(), inserted: text.into() };
        match self.recovery.issue(self.env, self.documents, self.doc, vec![splice].into(), None) {
            Err(Rejection::TooLarge) if len > 1 || replaced.len() > 1 => {
                let (half, middle) = (len / 2, position.midpoint(replaced.end));
                let (front, back) = text.split_at(text.chars().take(half as usize).map(char::len_utf8).sum());
                self.type_in(middle..replaced.end, back, &slice(old, half, len - half))?;
                self.type_in(position..middle, front, &slice(old, 0, half))
            }
            result => {
                // A change's deletes come before its insert.
                let (_, ids) = result?;
                let start = ids.start.plus(ids.len - len);
                self.retyped.note_arrival(old, start);
                self.made.ids.extend((len > 0).then_some(Span { start, len }));
                self.made.last = Some(ids.start.plus(ids.len - 1));
                Ok(())
            }
        }
    }

    /// Deletes those of the characters that stand. Returns their passages, from left to right.
    pub fn delete(&mut self, ids: &Version) -> Result<Vec<String>, Rejection> {
        let text = self.text()?;
        let mut stretches = Vec::from_iter(ids.spans().flat_map(|ids| text.stretches_of(ids)));
        stretches.sort_unstable_by_key(|it| it.start);
        stretches.dedup_by(|next, last| (last.end == next.start).then(|| last.end = next.end).is_some());
        let passages = stretches.iter().filter_map(|it| text.slice(it.clone()).ok()).collect();
        delete_each(stretches, |it| {
            let issued = self.recovery.issue(self.env, self.documents, self.doc, vec![it].into(), None);
            issued.map(|(_, ids)| self.made.last = Some(ids.start))
        })?;
        Ok(passages)
    }

    /// Tells the fleet what has been typed.
    pub fn finish(&mut self) -> Result<(), Rejection> {
        if !self.void.is_empty() {
            let void = self.void.without(&self.documents.shown_ids(self.doc));
            self.retyped.note_void(&void);
            self.recovery.delete_on_arrival(self.documents, self.doc, void);
            self.recovery.save_deletes(&mut self.env.store);
        }
        self.retyped.save(self.env, self.documents, self.recovery)
    }
}
