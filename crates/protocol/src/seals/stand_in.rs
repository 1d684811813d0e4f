//! Sealing a shipmate's edits for it.
//!
//! A laptop that is shut right after a key takes its pending seal with it, and another will deliver the edit. So while a site
//! is out of the council's reach, its gateway seals whatever a shipmate has left unsealed. No rival can have come by then, so
//! its text is still the author's.

use super::afterwards;
use super::published::{self, Editor, Published};
use super::seal::Seal;
use crate::allowance::Task;
use crate::change::DocId;
use crate::documents::{Documents, shows};
use crate::first::First;
use crate::identity::PeerId;
use crate::naming::is_hidden;
use crate::time::Time;
use driftline_text::Id;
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
    /// Those that are to be seen to now, and when that may go on.
    waiting: BTreeMap<DocId, Vec<Id>>,
    goes_on: Time,
}

impl StandIn {
    pub fn deadline(&self) -> Time {
        if self.waiting.is_empty() { self.due.unwrap_or(Time::NEVER) } else { self.goes_on }
    }

    /// Some document has changed.
    pub fn note(&mut self, now: Time) {
        self.due = self.due.or(self.is_on_duty.then_some(now + PATIENCE));
    }

    /// With a `pause`, it sees to one document and then waits so long.
    pub fn advance(
        &mut self,
        editor: &mut Editor,
        is_on_duty: bool,
        pause: Duration,
        is_shipmate: impl Fn(PeerId) -> bool,
    ) {
        let now = editor.env.now;
        if is_on_duty != self.is_on_duty {
            *self = StandIn { is_on_duty, due: is_on_duty.then_some(now), ..StandIn::default() };
        }
        if self.waiting.is_empty() && self.due.take_if(|due| *due <= now).is_some() {
            self.look(editor.documents, now, is_shipmate);
        }
        while self.goes_on <= now
            && let Some((doc, lasts)) = self.waiting.pop_first()
        {
            seal_for_authors(editor, doc, lasts);
            self.goes_on = now + pause;
            if editor.env.allowance.is_spent(Task::Hearing) {
                break;
            }
        }
    }

    fn look(&mut self, documents: &Documents, now: Time, is_shipmate: impl Fn(PeerId) -> bool) {
        let (catalog, cut) = (&documents.catalog, &documents.progress.newest().cut);
        let tips = catalog.iter().flat_map(|(doc, meta)| meta.journal.tips.iter().map(move |&tip| (doc, tip)));
        let tips = tips.filter(|&(_, tip)| is_shipmate(PeerId::author_of(tip.stream)) && !cut.contains(tip));
        let earlier = std::mem::take(&mut self.last_edits);
        for (doc, tip) in tips.filter(|&(doc, _)| !is_hidden(documents.identity(doc))) {
            match earlier.get(&(doc, tip)) {
                None => self.note(now),
                Some(false) => self.waiting.entry(doc).or_default().push(tip),
                Some(true) => {}
            }
            self.last_edits.insert((doc, tip), earlier.contains_key(&(doc, tip)));
        }
    }
}

/// For each of `lasts`, seals the changes of its stream that end with it, and follow the last one that is sealed.
fn seal_for_authors(editor: &mut Editor, doc: DocId, lasts: Vec<Id>) {
    editor.env.counts.bump("seals read for shipmates");
    let all = Vec::from_iter(Published::read(editor.env, editor.documents, doc).seals.into_iter().map(|it| it.1.edit));
    for last in lasts {
        let Editor { env, documents, .. } = editor;
        let sealed = all.iter().copied().filter(|edit| edit.stream == last.stream).max();
        if sealed >= Some(last) || !shows(documents, doc, First(last.into())) {
            continue;
        }
        let seals = Vec::from_iter(afterwards::seal(env, documents, doc, last.stream, sealed).iter().map(Seal::brief));
        if !seals.is_empty() && published::rewrite(editor, doc, Default::default(), &seals).is_ok() {
            editor.env.counts.bump("sealed for a shipmate");
        }
    }
}
