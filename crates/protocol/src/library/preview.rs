//! Previews: the visible text first, and its markers after.
//!
//! After a long absence, most of a busy document's net change is markers for text that came and went meanwhile. A
//! preview is the sender's base without those. It is a true state of the document and safe to edit, but it is kept
//! beside the base and never counts as holding a checkpoint, so nothing about cleanup rests on it.

use super::install::Unfit;
use super::{Form, Library, NetChange, News};
use crate::change::{Change, DocId, Index};
use crate::ledger::Checkpoint;
use crate::store::{self, Damaged, Kind};
use driftline_text::{Document, Edit, Span, Splice, Version};

/// How much it is worth sending some text twice for a document to show sooner.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Haste {
    None,
    Some,
    Much,
}

pub struct Preview {
    pub at: Checkpoint,
    /// Base and journal are known to hold this checkpoint.
    since: Index,
    /// Journalled changes that need the markers before they can be shown.
    pub hidden: Version,
    /// The feeds have heard that there are some.
    told: bool,
}

impl Library {
    /// One that is damaged is dropped. The journal may rest on it.
    pub(super) fn load_preview_facts(&mut self, doc: DocId) -> Result<(), Damaged> {
        let facts = self.store.try_load(Kind::Preview.slot(doc.0)).inspect_err(|_| self.drop_preview(doc))?;
        let preview = |(at, since)| (doc, Preview { at, since, hidden: Version::default(), told: false });
        self.previews.extend(facts.map(preview));
        Ok(())
    }

    pub(super) fn find_hidden_changes(&mut self) {
        for doc in self.previews.keys().copied().collect::<Vec<_>>() {
            self.fleet_copy(doc);
        }
    }

    pub fn preview(&self, doc: DocId) -> Option<&Checkpoint> {
        self.previews.get(&doc).map(|preview| &preview.at)
    }

    /// The newest checkpoint whose edits the fleet's copy shows.
    pub fn shown(&self, doc: DocId) -> &Checkpoint {
        self.preview(doc).unwrap_or_else(|| self.level(doc))
    }

    pub(super) fn load_preview(&mut self, doc: DocId) -> Document {
        let slot = Kind::Preview.slot(doc.0);
        let preview = self.store.load::<(Checkpoint, Index, Vec<u8>)>(slot);
        let preview = preview.and_then(|(.., bytes)| Document::from_own_snapshot(&bytes).ok());
        preview.unwrap_or_else(|| self.store.fail(store::damaged(slot)))
    }

    /// `base` as a preview, if that is enough smaller than the net change.
    pub(super) fn thin_out(
        &mut self,
        doc: DocId,
        base: &Document,
        NetChange { since, at, purged, .. }: &NetChange,
        have: &Version,
        haste: Haste,
    ) -> Option<NetChange> {
        let few = self.thresholds.preview_markers;
        if haste == Haste::None || base.markers() <= few {
            return None;
        }
        let mut anchors = Version::default();
        let note_anchors = |change: Change| {
            let inserts = change.edits.iter().filter(|edit| matches!(edit, Edit::Insert { .. }));
            inserts.for_each(|insert| anchors.extend(insert.names()));
        };
        self.for_each_change(doc, |span| !at.cut.covers(span), note_anchors);
        // The neighbour's user may have typed next to anything that it saw.
        let mut kept = have.clone();
        kept.merge(&since.cut);
        let (seen, unseen) = base.markers_after(&since.cut, &kept);
        let shared = base.markers() - unseen - seen.spans().map(|span| span.len).sum::<u64>();
        if unseen <= few {
            return None;
        }
        let preview = if shared > self.thresholds.many_markers {
            // As a change, it would take both ends through all the markers that they share, and then the whole site.
            anchors.merge(&seen);
            let bytes = base.thinned(&anchors, &at.cut).into_delta(&Version::default(), &at.cut, &purged.cut);
            NetChange::whole_preview(at.clone(), Form::PreviewDelta, bytes)
        } else {
            kept.merge(&anchors);
            let bytes = base.thinned(&kept, &at.cut).into_delta(&since.cut, &at.cut, &purged.cut).into();
            NetChange { since: since.clone(), at: at.clone(), purged: purged.clone(), form: Form::PreviewDelta, bytes }
        };
        // A marker costs about a byte for each character that it stands for.
        let worthwhile = preview.bytes.len() as u64 <= if haste == Haste::Much { unseen * 3 } else { unseen };
        (worthwhile || few == 0).then_some(preview)
    }

    pub(super) fn install_preview(
        &mut self,
        doc: DocId,
        preview: Document,
        since: Index,
        at: &Checkpoint,
    ) -> Result<(), Unfit> {
        if self.would_hide_more(doc, &preview, at) {
            self.counts.bump("preview refused");
            self.entry_mut(doc).needs_markers = true;
            return Err(Unfit);
        }
        self.news.push(News::Base(doc, self.shown(doc).clone()));
        self.ensure_exists(doc);
        let since = self.previews.get(&doc).map_or(since, |earlier| earlier.since.max(since));
        self.store.save(Kind::Preview.slot(doc.0), &(at, since, preview.snapshot_fast()));
        self.previews.insert(doc, Preview { at: at.clone(), since, hidden: Version::default(), told: false });
        self.counts.bump("preview");
        self.show_base(doc, preview);
        self.tell_if_hiding(doc);
        Ok(())
    }

    /// What a user has seen must not vanish. Besides, a hidden change that dies has lost its place.
    fn would_hide_more(&mut self, doc: DocId, preview: &Document, at: &Checkpoint) -> bool {
        self.has_news_for(doc, |tip| at.cut.contains(tip)) && {
            let hidden = self.apply_journal_to_preview(doc, &mut preview.clone(), at);
            !self.previews.get(&doc).map_or(hidden.is_empty(), |earlier| earlier.hidden.includes(&hidden))
        }
    }

    /// Returns the ids of the changes that stay hidden.
    pub(super) fn apply_journal_to_preview(&mut self, doc: DocId, preview: &mut Document, at: &Checkpoint) -> Version {
        let mut hidden = Version::default();
        let apply = |change| apply_to_preview(preview, &change, &mut hidden, &mut Vec::new());
        self.for_each_change(doc, |span| !at.cut.covers(span), apply);
        hidden
    }

    /// One hidden change soon hides all that follow, so a newer preview is worth asking for.
    pub(super) fn tell_if_hiding(&mut self, doc: DocId) {
        if let Some(preview) = self.previews.get_mut(&doc).filter(|preview| !preview.told && !preview.hidden.is_empty())
        {
            preview.told = true;
            self.news.push(News::Hiding(doc));
        }
    }

    pub fn hiding_docs(&self) -> impl Iterator<Item = DocId> + '_ {
        self.previews.iter().filter(|(_, preview)| !preview.hidden.is_empty()).map(|(&doc, _)| doc)
    }

    pub(super) fn is_hidden(&self, doc: DocId, ids: Span) -> bool {
        self.previews.get(&doc).is_some_and(|preview| preview.hidden.touches(ids))
    }

    /// A document's own base and journal can catch up with its preview.
    pub(super) fn drop_overtaken_previews(&mut self) {
        let overtaken = self.previews.iter().filter(|(_, preview)| preview.at.index <= self.progress.held.index);
        for doc in overtaken.map(|(&doc, _)| doc).collect::<Vec<_>>() {
            self.drop_preview(doc);
            self.replace_view(doc, None);
            self.witness_growth(doc);
        }
    }

    pub(super) fn drop_preview(&mut self, doc: DocId) {
        self.previews.remove(&doc);
        self.store.delete(Kind::Preview.slot(doc.0));
    }

    /// A neighbour says that it has sent all of this checkpoint. It may not know that some of that was dropped here
    /// because a preview seemed to have it.
    pub fn hold_as_told(&mut self, checkpoint: Checkpoint) -> Result<(), Unfit> {
        if self.previews.iter().any(|(&doc, preview)| preview.since.max(self.level(doc).index) < checkpoint.index) {
            return Err(Unfit);
        }
        self.hold(checkpoint);
        Ok(())
    }
}

/// Applies a change to a preview, unless its anchor is among the missing markers: then it stays `hidden` until they come.
pub fn apply_to_preview(preview: &mut Document, change: &Change, hidden: &mut Version, splices: &mut Vec<Splice>) {
    let span = change.span();
    let made_here = |named: Span| named.start.stream == span.start.stream && named.start >= span.start;
    let can_apply = |edit: &Edit| match edit {
        Edit::Insert { anchor, .. } => {
            anchor.is_none_or(|id| made_here(id.into()) || preview.position_of(id).is_some())
        }
        Edit::Delete { .. } => !edit.names().any(|target| hidden.touches(target)),
    };
    if !hidden.has_stream(span.start.stream) && change.edits.iter().all(can_apply) {
        for edit in &change.edits {
            let _garbage = preview.apply_reporting(edit, splices);
        }
    } else {
        hidden.insert(span);
    }
}
