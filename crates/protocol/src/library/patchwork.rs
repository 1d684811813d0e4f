//! Stranding changes when no true old copy can be had.
//!
//! Damage can take the base beneath them, the old copy itself, or changes that they name. The old copy is then a
//! *patchwork* of whatever can be read. The user sees and edits it. But it does not decide where a change goes in the
//! fleet's copy: each goes at its own anchor, if the fleet has that.

use super::Library;
use super::base::apply;
use super::salvage::read_journal;
use super::stranded::{Fidelity, Past};
use crate::change::{Change, DocId};
use crate::store::Kind;
use driftline_text::{Document, Edit, Id, Span, Version};
use std::collections::{BTreeMap, BTreeSet};

impl Library {
    /// Makes `changes` the document's stranded ones, in place of any that were.
    pub(super) fn strand_loose(&mut self, doc: DocId, changes: Vec<Change>) {
        let changes = in_stream_order(changes);
        let (earlier, ground) = (self.sound_old_copy(doc), self.readable_copy(doc));
        // Keys only mean something among changes that were made on the same copy, which those stranded before were not.
        let keeps_keys =
            !self.stranded.contains_key(&doc) && self.store.try_read(Kind::Stranded.slot(doc.0)) == Ok(None);
        let mut past = self.stranded.remove(&doc).map(|stranded| stranded.past).unwrap_or_default();
        let (mut copy, guide) = match ground {
            Some(ground) => {
                past.rest_on(self.shown_ids(doc), self.shown(doc).index);
                (Some(ground), earlier)
            }
            None => (earlier, None),
        };
        if let Some(copy) = &mut copy {
            let mut rest = if keeps_keys { apply_those_that_fit(copy, &changes) } else { Vec::from_iter(&changes) };
            // A user's own text must show, if only at a guess. Another's had better wait for its place.
            let must_show = |change: &Change| self.me.is_none() || self.is_ours(change.span());
            if keeps_keys {
                past.left_out = rest.iter().filter(|change| !must_show(change)).map(|change| change.span()).collect();
            }
            rest.retain(|change| !past.left_out.touches(change.span()));
            past.has_guesses |= keeps_keys && !rest.is_empty();
            copy.patch_in(rest.into_iter().flat_map(|change| &change.edits), &guide.unwrap_or_default());
        }
        self.counts.bump(if copy.is_some() { "patchwork" } else { "stranded with no old copy" });
        past.fidelity = if copy.is_some() { Fidelity::Patchwork } else { Fidelity::Missing };
        // The fleet's copy cannot be shown, and this is better than nothing.
        past.has_living |= self.entry(doc).base.is_incomplete;
        self.save_stranded(doc, &copy.unwrap_or_default(), &changes, past);
    }

    /// An old copy with guesses in it is held back for as long as a neighbour may soon put them right.
    pub(super) fn is_fit_to_show(&self, past: &Past) -> bool {
        past.fidelity != Fidelity::Missing && !(past.has_guesses && self.is_early())
    }

    /// Gives stranded changes an old copy again, if they have none and there is now something to make one of.
    pub(super) fn restore_old_copy(&mut self, doc: DocId) {
        if self.stranded[&doc].past.fidelity == Fidelity::Missing && !self.entry(doc).damaged {
            let changes = self.stranded_changes(doc);
            self.strand_loose(doc, changes);
            self.replace_view(doc, None);
            self.witness_growth(doc);
        }
    }

    /// All the text that can be read of a document, with `more` changes. It needs no entry.
    pub(super) fn salvage_text(&mut self, doc: DocId, more: Vec<Change>) -> String {
        let base = self.store.try_read(Kind::Base.slot(doc.0)).ok().flatten();
        let mut copy = base.and_then(|bytes| Document::from_own_snapshot(bytes).ok()).unwrap_or_default();
        let journal = read_journal(&mut self.store, doc).into_iter();
        let changes = journal.chain(self.store.load_each(Kind::Stranded.slot(doc.0))).flatten().chain(more);
        copy.patch_in(edits_of(&in_stream_order(changes.collect())), &Document::new());
        copy.text()
    }

    /// The part of `ids` that comes after an id of its stream which this peer knows nothing of. Only damage can leave such a
    /// gap within one document, and the missing change may still be on another peer.
    pub(super) fn after_gaps(&self, doc: DocId, ids: &Version) -> Version {
        if self.stranded[&doc].past.fidelity == Fidelity::Exact {
            return Version::default();
        }
        let mut known = self.shown_ids(doc);
        self.stranded.values().for_each(|stranded| known.merge(&stranded.ids));
        ids.spans().filter(|span| !known.covers(Span::new(span.start.stream, 0..span.end().counter))).collect()
    }

    /// Base and journal, even if they are known to lack something. None if the base cannot be read.
    fn readable_copy(&mut self, doc: DocId) -> Option<Document> {
        if self.preview(doc).is_some() {
            return self.fleet_copy(doc);
        }
        let mut copy = self.load_base_as_it_is(doc)?;
        self.for_each_change(doc, |_| true, |change| apply(&mut copy, &change));
        Some(copy)
    }
}

/// An old copy that is true to `copy`: that, with `changes` at their own anchors. Those that cannot be placed are taken out
/// of `changes`.
pub fn patched(copy: &Document, changes: &mut Vec<&Change>, guide: &Document) -> Document {
    let mut old = copy.clone();
    let left_out = old.patch_in(changes.iter().flat_map(|change| &change.edits), guide);
    changes.retain(|change| !left_out.touches(change.span()));
    old
}

/// Applies each change just as any replica would, unless it names or follows one that is missing. Returns the others.
fn apply_those_that_fit<'a>(copy: &mut Document, changes: &'a [Change]) -> Vec<&'a Change> {
    let (mut rest, mut held_back) = (Vec::new(), BTreeSet::new());
    for change in changes {
        let span = change.span();
        let is_made_here = |id: Id| id.stream == span.start.stream && id >= span.start;
        let mut ends = change
            .edits
            .iter()
            .flat_map(Edit::names)
            .flat_map(|ids| [ids.start, ids.start.plus(ids.len.saturating_sub(1))]);
        let fits = ends.all(|id| is_made_here(id) || copy.position_of(id).is_some());
        if held_back.contains(&span.start.stream) || !fits || change.edits.iter().any(|edit| copy.apply(edit).is_err())
        {
            held_back.insert(span.start.stream);
            rest.push(change);
        }
    }
    rest
}

fn edits_of(changes: &[Change]) -> impl Iterator<Item = &Edit> {
    changes.iter().flat_map(|change| &change.edits)
}

/// Keeps the first version of each change. Each stream's changes are sorted among the places that they have.
pub fn in_stream_order(mut changes: Vec<Change>) -> Vec<Change> {
    let mut seen = BTreeSet::new();
    changes.retain(|change| seen.insert(change.span().start));
    let streams: Vec<_> = changes.iter().map(|change| change.span().start.stream).collect();
    let mut by_id: BTreeMap<_, _> = changes.into_iter().map(|change| (change.span().start, change)).collect();
    let next = |stream| {
        let (&first, _) = by_id.range(Id { stream, counter: 0 }..).next()?;
        by_id.remove(&first)
    };
    streams.into_iter().filter_map(next).collect()
}
