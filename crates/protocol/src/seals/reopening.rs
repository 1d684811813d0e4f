//! Undoing a settlement: its passage reads as before, and is a conflict again.

use super::choices::Choices;
use super::disputes::dispute;
use super::kept::UNCUT;
use super::published::{self, Editor, look_at};
use super::settling;
use crate::api::{Conflict, ConflictId, Rejection};
use crate::change::DocId;
use crate::documents::Documents;
use crate::env::Env;
use driftline_text::{Id, Splice};
use std::collections::VecDeque;
use std::ops::Range;

const MOST_REMEMBERED: usize = 100;
/// Of their passages. The last one is remembered whatever its size.
const MOST_BYTES: usize = 256 << 10;

/// The last settlements that were made on this peer since it started.
#[derive(Default)]
pub struct Settlements(VecDeque<Made>);

#[derive(Clone)]
pub struct Made {
    pub doc: DocId,
    conflict: Conflict,
    wording: String,
}

impl Settlements {
    pub fn note(&mut self, doc: DocId, conflict: Conflict, wording: Option<&str>) {
        self.forget(conflict.id);
        let bytes =
            |all: &VecDeque<Made>| all.iter().map(|it| it.conflict.text.len() + it.wording.len()).sum::<usize>();
        while self.0.len() >= MOST_REMEMBERED || bytes(&self.0) > MOST_BYTES {
            self.0.pop_front();
        }
        self.0.push_back(Made { doc, wording: wording.unwrap_or(&conflict.text).into(), conflict });
    }

    pub fn find(&self, id: ConflictId) -> Result<Made, Rejection> {
        self.0.iter().find(|it| it.conflict.id.is_of_same_passage(id)).cloned().ok_or(Rejection::NoSuchSettlement)
    }

    pub fn forget(&mut self, id: ConflictId) {
        self.0.retain(|it| !it.conflict.id.is_of_same_passage(id));
    }

    /// They quote deleted text.
    pub fn forget_all(&mut self, doc: DocId) {
        self.0.retain(|it| it.doc != doc);
    }
}

impl Made {
    /// The edit that takes it back, and where the passage will stand. It fails unless that reads as the settlement left it.
    pub fn reversal(&self, env: &mut Env, documents: &mut Documents) -> Result<(Vec<Splice>, Range<usize>), Rejection> {
        let Made { doc, conflict, wording } = self;
        if !documents.catalog.is_listed(*doc) {
            return Err(Rejection::NoSuchSettlement);
        }
        let start = look_at(env, documents, *doc, |text| {
            let start = conflict.after.map_or(Some(0), |after| Some(text.position(after)? + 1))?;
            let end = conflict.before.map_or(Some(text.len()), |before| text.position(before))?;
            (start <= end && text.slice(start..end) == *wording).then_some(start)
        })?;
        let position = start.ok_or(Rejection::NoSuchSettlement)?;
        let settled = Conflict { position, text: wording.clone(), later: Vec::new(), ..conflict.clone() };
        let splices = if *wording == conflict.text { Vec::new() } else { settling::splices(&settled, &conflict.text) };
        Ok((splices, position..position + conflict.text.chars().count()))
    }

    /// Marks the passage that this `edit` has put back in this `place`.
    pub fn mark_again(self, editor: &mut Editor, place: Range<usize>, edit: Id) -> Result<(), Rejection> {
        let Conflict { sides, choices: results, later, .. } = self.conflict;
        let sides = Choices { sides, results, later }.carried();
        let seal = look_at(editor.env, editor.documents, self.doc, |text| dispute(text, place, sides, edit, UNCUT))?;
        published::rewrite(editor, self.doc, Default::default(), &[seal.brief()])
    }
}
