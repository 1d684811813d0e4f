//! Saying in a few bytes what a peer holds in the middle of another's long return.
//!
//! That return comes document by document, so each of its streams has a gap wherever its author turned to another document.
//! But whoever holds an edit holds that stream's earlier edits to the same document. So a subscription gives such a stream by its
//! **tips**: its last id in each journal.

use crate::change::DocId;
use crate::documents::Documents;
use driftline_text::{Id, Span, StreamId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A tip takes as many bytes as so many spans.
const SPANS_FOR_A_TIP: usize = 4;

/// By the names of their documents.
#[derive(Default, Serialize, Deserialize)]
pub struct NamedTips(Vec<(String, Vec<Id>)>);

/// Those that a neighbour has named.
#[derive(Default)]
pub struct Tips(FxHashMap<(DocId, StreamId), u64>);

impl NamedTips {
    /// For each stream of which they are shorter than its `uncut` spans. Only the first and the last of those stay.
    pub fn in_place_of(uncut: &mut Vec<Span>, documents: &Documents, many_holes: usize) -> NamedTips {
        let journals = || documents.catalog.iter().filter(|&(doc, _)| documents.is_whole(doc)).map(|(_, meta)| meta);
        let mut counts = BTreeMap::<StreamId, usize>::new();
        journals().flat_map(|meta| &meta.journal.tips).for_each(|tip| *counts.entry(tip.stream).or_default() += 1);
        let mut ragged = Vec::new();
        for spans in std::mem::take(uncut).chunk_by(|a, b| a.start.stream == b.start.stream) {
            let stream = spans[0].start.stream;
            if counts.get(&stream).is_some_and(|tips| spans.len() > tips * SPANS_FOR_A_TIP.min(many_holes)) {
                ragged.push(stream);
                uncut.extend([spans[0], spans[spans.len() - 1]]);
            } else {
                uncut.extend(spans);
            }
        }
        let named = journals().filter_map(|meta| {
            let tips = meta.journal.tips.iter().filter(|tip| ragged.binary_search(&tip.stream).is_ok());
            Some(Vec::from_iter(tips.copied())).filter(|it| !it.is_empty()).map(|it| (meta.identity.to_string(), it))
        });
        NamedTips(named.collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn resolve(self, documents: &Documents) -> Tips {
        let known = self.0.into_iter().filter_map(|(name, tips)| Some((documents.catalog.find(&name)?, tips)));
        Tips(known.flat_map(|(doc, tips)| tips.into_iter().map(move |tip| ((doc, tip.stream), tip.counter))).collect())
    }
}

impl Tips {
    /// Whether they show that the neighbour holds this change to that document.
    #[inline]
    pub fn cover(&self, doc: DocId, ids: Span) -> bool {
        !self.0.is_empty()
            && self.0.get(&(doc, ids.start.stream)).is_some_and(|&tip| ids.end().counter <= tip.saturating_add(1))
    }
}
