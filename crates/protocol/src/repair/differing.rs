//! What a peer saves from its copy of a document when it takes a rival's, which has other text under the same ids.
//!
//! Only a machine that was reverted with its memory uses ids twice. Nothing shows where its two lives parted, so whole lines go back.

use super::survivor::{Survivor, ids_of, in_stretches, taken_by};
use crate::identity::PeerId;
use crate::naming::hash_of;
use crate::store;
use driftline_text::{Document, Id, Span, Version};
use rustc_hash::FxHashMap;

fn characters(copy: &Document) -> Vec<(Id, char)> {
    ids_of(&copy.runs(0..copy.len())).zip(copy.text().chars()).collect()
}

/// The lines of `ours` with a character that `theirs`, a copy as of `cut`, is sure never to have had. One that it merely lacks
/// may have been deleted.
pub(super) fn differing_lines(doc: &str, ours: &Document, theirs: &Document, cut: &Version) -> Survivor {
    let (there, taken) = (FxHashMap::from_iter(characters(theirs)), taken_by(theirs));
    let is_ours_alone = |&&(id, character): &&(Id, char)| match there.get(&id) {
        Some(&other) => other != character,
        None => cut.contains(id) && taken.has_stream(id.stream) && !taken.contains(id),
    };
    let mut survivor = Survivor { doc: doc.into(), ..Survivor::default() };
    for line in characters(ours).split_inclusive(|it| it.1 == '\n') {
        let Some(&(first, _)) = line.iter().find(is_ours_alone) else {
            survivor.runs.extend(in_stretches(line).map(|(ids, _)| ids));
            continue;
        };
        let text = String::from_iter(line.iter().map(|it| it.1).filter(|&it| it != '\n').chain(['\n']));
        // Its own ids name the rival's text now. Every holder of the line derives these, so it goes back once.
        let stream = PeerId::author_of(first.stream).stream(hash_of(&store::encode(&(doc, first, &text))));
        let ids = Span::new(stream, 0..text.chars().count() as u64);
        survivor.runs.push(ids);
        survivor.missing.push((ids, text));
    }
    survivor
}
