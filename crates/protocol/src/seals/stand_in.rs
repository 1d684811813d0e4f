//! Sealing a shipmate's edits for it.
//!
//! A laptop that is shut right after a key takes its pending seal with it, and another will deliver the edit. So while a site
//! is out of the council's reach, its gateway seals whatever a shipmate has left unsealed. No rival can have come by then, so
//! its text is still the author's.

use super::afterwards;
use super::published::{self, Editor, Published};
use super::seal::Seal;
use crate::change::DocId;
use crate::documents::shows;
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
    let seals = Vec::from_iter(afterwards::seal(env, documents, doc, last.stream, sealed).iter().map(Seal::brief));
    if !seals.is_empty() && published::rewrite(editor, doc, Default::default(), &seals).is_ok() {
        editor.env.counts.bump("sealed for a shipmate");
    }
}
