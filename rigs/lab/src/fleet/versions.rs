//! Every version of every edit. A peer takes many changes in one poll, so its texts do not show all that they did.

use crate::check::FleetRecord;
use driftline_protocol::change::Index;
use driftline_protocol::identity::PeerId;
use driftline_text::{Edit, Id, Span, Version};
use std::collections::BTreeMap;
use std::sync::Arc;

/// By document, in the order of issue, a re-issue with the claim that its carrier had read.
pub struct Versions(BTreeMap<Arc<str>, Vec<(Edit, Option<Index>)>>);

impl Versions {
    pub(super) fn new(record: &FleetRecord) -> Versions {
        Versions(record.founding_edits().map(|(doc, edit)| (doc.clone(), vec![(edit.clone(), None)])).collect())
    }

    pub(super) fn add(&mut self, doc: &Arc<str>, edits: &[Edit], claim: Option<Index>) {
        self.0.entry(doc.clone()).or_default().extend(edits.iter().map(|edit| (edit.clone(), claim)));
    }

    /// The character of this id, under whichever stream it was issued.
    pub fn character(&self, doc: &str, wanted: Id) -> Option<char> {
        self.0[doc].iter().find_map(|(edit, _)| match edit {
            Edit::Insert { id, text, .. } if is_in(edit.span(), wanted) => {
                text.chars().nth((wanted.counter - id.counter) as usize)
            }
            _ => None,
        })
    }

    /// Whether another peer has deleted an anchor that this change was issued again with.
    pub fn has_lost_an_anchor(&self, doc: &str, ids: Span) -> bool {
        let is_others = |edit: &&Edit| PeerId::author_of(edit.id().stream) != PeerId::author_of(ids.start.stream);
        let deleted = targets(self.0[doc].iter().map(|(edit, _)| edit).filter(is_others));
        self.0[doc].iter().any(|(edit, claim)| match edit {
            Edit::Insert { id, anchor: Some(anchor), .. } => {
                claim.is_some() && is_in(ids, *id) && deleted.contains(*anchor)
            }
            _ => false,
        })
    }

    /// The re-issued text that this change hangs on, by its anchors and theirs. Wherever that goes, the change follows.
    pub fn passage_of(&self, doc: &str, ids: Span) -> Vec<char> {
        let (mut passage, mut ends, mut seen) = (Vec::new(), vec![ids], Version::default());
        while let Some(end) = ends.pop() {
            for (edit, _) in self.0[doc].iter().filter(|(_, claim)| claim.is_some()) {
                let Edit::Insert { id, anchor, text, .. } = edit else { continue };
                if is_in(end, *id) || is_in(edit.span(), end.start) {
                    passage.extend(text.chars().take((end.end().counter - id.counter) as usize));
                    let anchor = anchor.filter(|&anchor| !seen.contains(anchor)).map(Span::from);
                    seen.extend(anchor);
                    ends.extend(anchor);
                }
            }
        }
        passage
    }

    /// What a client saw that was told of each change singly, just after the last version of this one.
    pub fn text_on_arrival(&self, doc: &str, ids: Span) -> String {
        let newest = BTreeMap::from_iter(self.0[doc].iter().enumerate().map(|(at, (edit, _))| (edit.id(), (at, edit))));
        let arrival = newest.range(ids.start..ids.end()).map(|(_, &(at, _))| at).max();
        let edits = Vec::from_iter(newest.values().filter(|&&(at, _)| Some(at) <= arrival).map(|&(_, edit)| edit));
        // An earlier delete of what the carrier still had to delete may never have reached the fleet.
        let deleted = targets(edits.iter().copied()).without(&self.deleted_just_after(doc, ids));
        text_of(edits, |id| !deleted.contains(id))
    }

    /// This change as it first stood, among the text that its carrier deleted just after issuing it again. The carrier had
    /// taken those deletes after it, so it had shown the two together, if only in the middle of a poll.
    pub fn text_before_later_deletes(&self, doc: &str, ids: Span) -> String {
        let deleted = self.deleted_just_after(doc, ids);
        let originals = self.0[doc].iter().filter(|(_, claim)| claim.is_none()).map(|(edit, _)| edit);
        text_of(originals.collect(), |id| is_in(ids, id) || deleted.contains(id))
    }

    /// What the last carrier of this change deleted after it, under the same claim.
    fn deleted_just_after(&self, doc: &str, ids: Span) -> Version {
        let all = &self.0[doc];
        let last = all.iter().rposition(|(edit, _)| is_in(ids, edit.id())).map_or(&[][..], |at| &all[at..]);
        let batch = last.iter().take_while(|(_, claim)| claim.is_some() && *claim == last[0].1);
        targets(batch.map(|(edit, _)| edit))
    }
}

/// The characters that these edits insert, as far as they are `shown`.
fn text_of(mut edits: Vec<&Edit>, shown: impl Fn(Id) -> bool) -> String {
    // Taken in order of their keys, inserts go straight after their anchors.
    edits.sort_by_key(|edit| if let Edit::Insert { clock, id, .. } = edit { Some((*clock, *id)) } else { None });
    let mut characters = Vec::<(Id, char)>::new();
    for edit in edits {
        let Edit::Insert { id, anchor, text, .. } = edit else { continue };
        let after = |anchor| characters.iter().position(|&(id, _)| id == anchor).map(|at| at + 1);
        if let Some(at) = anchor.map_or(Some(0), after) {
            characters.splice(at..at, (0..).map(|offset| id.plus(offset)).zip(text.chars()));
        }
    }
    characters.into_iter().filter(|&(id, _)| shown(id)).map(|(_, character)| character).collect()
}

fn targets<'a>(edits: impl Iterator<Item = &'a Edit>) -> Version {
    edits.filter(|edit| matches!(edit, Edit::Delete { .. })).flat_map(Edit::names).collect()
}

fn is_in(span: Span, id: Id) -> bool {
    (span.start..span.end()).contains(&id)
}
