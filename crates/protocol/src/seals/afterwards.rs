//! Making seals afterwards, from the changes themselves, for edits whose author has left none.
//!
//! That is right only while no rival has come, since the seals describe the text as it now is.

use super::passage::Origins;
use super::published::look_at;
use super::seal::{Demand, Seal};
use super::sealing::{self, Occasion, Part};
use super::text::Text;
use super::{entries, known};
use crate::change::{Change, DocId};
use crate::documents::{Documents, journal, stranded};
use crate::env::Env;
use crate::identity::PeerId;
use driftline_text::{Edit, Id, Span, StreamId, Version};

/// For the changes of one `stream` that no checkpoint has, and that follow the last one that is `sealed`.
pub fn seal(env: &mut Env, documents: &mut Documents, doc: DocId, stream: StreamId, sealed: Option<Id>) -> Vec<Seal> {
    let (mut changes, cut) = (Vec::new(), &documents.progress.newest().cut);
    let is_unsealed = |ids: Span| ids.start.stream == stream && Some(ids.start) > sealed && !cut.covers(ids);
    journal::for_each(&mut env.store, doc, is_unsealed, |change| changes.push(change));
    if documents.stranded.contains(doc) {
        changes.extend(stranded::changes(&mut env.store, doc).into_iter().filter(|it| is_unsealed(it.span())));
    }
    if changes.is_empty() {
        return Vec::new();
    }
    let cut = cut.clone();
    look_at(env, documents, doc, |text| seals_of(text, &changes, &cut)).unwrap_or_default()
}

/// `changes` is not empty, and the `cut` has none of them.
fn seals_of(text: Text, changes: &[Change], cut: &Version) -> Vec<Seal> {
    let seen = changes.iter().map(|change| change.basis).min().expect("there are some");
    let last = changes.iter().map(Change::span).max().map(|ids| ids.start.plus(ids.len - 1)).expect("there are some");
    let origins = Origins { typed: Version::from_iter(changes.iter().map(Change::span)), ..Origins::default() };
    let mut parts = Vec::new();
    for edit in changes.iter().flat_map(|change| &change.edits) {
        match edit {
            Edit::Insert { .. } => parts.extend(text.stretches(edit.span()).into_iter().map(|range| Part {
                range: if text.is_whole_lines(range.clone()) { range } else { text.words_around(range) },
                only_adds: true,
            })),
            // No checkpoint has the delete, so its markers are still there.
            Edit::Delete { targets, .. } => targets.iter().for_each(|&ids| {
                let Some(range) = text.document.position_of(ids.start).map(|at| text.words_around(at..at)) else {
                    return;
                };
                // A checkpoint can fall between a wrong key in an entry and its backspace.
                let takes_back_a_key = ids.len == 1
                    && ids.end() == edit.span().start
                    && entries::is_inside_an_own_entry(text, PeerId::author_of(ids.start.stream), &range);
                parts.push(Part { range, only_adds: origins.typed.covers(ids) || takes_back_a_key });
            }),
        }
    }
    let mut seals = sealing::seals_over(text, parts, &origins, Occasion::Edit, last, seen);
    // Lines were appended if all that follows them may have been written since.
    let is_appended = |seal: &Seal| match seal.demand {
        Demand::Lines => {
            seal.place(text).is_some_and(|it| !text.ids(it.end..text.len()).iter().any(|&it| cut.touches(it)))
        }
        _ => seal.demand == Demand::Appended,
    };
    seals.retain(|seal| !is_appended(seal) || !seal.passage.ends_its_line());
    // Its author may type on without having seen the seal, and nobody else can come into an entry.
    let is_in_an_entry =
        |seal: &Seal| seal.place(text).is_some_and(|it| entries::ends_an_own_entry(text, seal.author(), it.end));
    seals.retain(|seal| !seal.demand.only_adds() || !is_in_an_entry(seal));
    seals.iter_mut().for_each(|seal| seal.bounds.may_be_known = known::is_of_new_text(seal));
    seals
}
