//! What became of an edit: a fact about its receipt and one copy of its document.

use super::receipts::Receipts;
use crate::api::{MovedBy, Outcome};
use crate::change::{DocId, Index};
use crate::documents::{Documents, Reorderings};
use crate::first::First;
use crate::store::Store;
use driftline_text::{Document, Foothold, Intent, Rivals, Span, Version};

/// An outcome, with its reason if it is `moved`.
pub(super) type Verdict = (Outcome, Option<MovedBy>);

/// All that is needed to judge this peer's edits to one document.
pub(super) struct Evidence<'a> {
    documents: &'a Documents,
    copy: &'a Document,
    rivals: Rivals,
    /// What this peer's own deletes may have had purged. Nothing says whether another peer had deleted it too.
    purged_by_own: Version,
    /// The first ids of its characters that it has seen change sides.
    swapped: First<Version>,
}

impl<'a> Evidence<'a> {
    /// `copy` is the fleet's, with its markers. `edits` are the first ids of those to be judged.
    pub(super) fn gather(
        store: &mut Store,
        documents: &'a Documents,
        receipts: &Receipts,
        doc: DocId,
        copy: &'a Document,
        edits: &First<Version>,
    ) -> Evidence<'a> {
        let (purged, write_offs) =
            (&documents.purge_level(doc).cut, documents.progress.write_offs(Index(0), documents.level(doc).index));
        let mut purged_by_own = Vec::new();
        let may_be_purged = |ids: &First<Version>| {
            let ids = documents.renumberings.all_current(ids.clone());
            ids.spans().any(|ids| purged.touches(ids) || write_offs.iter().any(|it| it.ids.touches(ids)))
        };
        for receipt in receipts.since_first_of(store, doc, edits, may_be_purged) {
            let ids = documents.renumberings.current(receipt.ids);
            // A write-off may have made a base of a preview, which has no markers.
            if purged.touches(ids) || write_offs.iter().any(|it| it.ids.touches(ids)) {
                purged_by_own.extend(receipt.intent.iter().flat_map(|intent| &intent.targets));
            }
        }
        Evidence {
            documents,
            copy,
            rivals: copy.rivals(|delete| documents.is_ours(delete.into())),
            purged_by_own: documents.renumberings.all_current(First(purged_by_own.into())),
            swapped: First(Reorderings::own_ids(store)),
        }
    }

    /// Judges the edit that was saved under `ids`. Without its receipt there is no `intent`.
    pub(super) fn judge(&self, ids: First<Span>, intent: Option<&Intent>) -> Verdict {
        let Some(Intent { inserts, targets }) = intent else { return (Outcome::Unchecked, None) };
        let current = |ids: Vec<Span>| self.documents.renumberings.all_current(First(ids.into()));
        if inserts.is_empty() {
            let targets = current(targets.to_vec());
            return match self.rivals.present.overlaps(&targets.without(&self.rivals.deleted)) {
                true => (Outcome::Exact, None),
                false if self.has_unknown(&targets) => (Outcome::Unchecked, None),
                false => (Outcome::AlreadyGone, None),
            };
        }
        let anchors = current(inserts.iter().filter_map(|it| it.anchor.map(Span::from)).collect());
        let footings = current(inserts.iter().filter_map(|it| it.footing.map(Span::from)).collect());
        if self.has_gone(&anchors) {
            (Outcome::Moved, Some(MovedBy::NeighbourGone))
        } else if self.has_gone(&footings) {
            (Outcome::Moved, Some(MovedBy::FootingGone))
        } else if self.swapped.touches(ids) || self.has_text_before_what_it_followed(ids.0, inserts) {
            (Outcome::Moved, Some(MovedBy::ChangedSides))
        } else if self.has_unknown(&anchors) || self.has_unknown(&footings) {
            (Outcome::Unchecked, None)
        } else {
            (Outcome::Exact, None)
        }
    }

    /// Whether another peer has deleted any of these, or one has gone without a delete, as a revoked peer's text does.
    fn has_gone(&self, ids: &Version) -> bool {
        self.rivals.deleted.overlaps(ids) || !self.purged_by_own.includes(&ids.without(&self.rivals.present))
    }

    fn has_unknown(&self, ids: &Version) -> bool {
        self.purged_by_own.overlaps(&ids.without(&self.rivals.present))
    }

    /// That is its anchor or its footing. No notice tells of it if that character was away meanwhile, under a delete that came to nothing.
    fn has_text_before_what_it_followed(&self, ids: Span, inserts: &[Foothold]) -> bool {
        let place = |ids| Some(self.copy.stretches_of(self.documents.renumberings.current(First(ids))).first()?.start);
        any_precedes_what_it_followed(ids, inserts, place)
    }
}

/// `place` says where the first character of some ids stands, of those that are in the text.
fn any_precedes_what_it_followed(ids: Span, inserts: &[Foothold], place: impl Fn(Span) -> Option<usize>) -> bool {
    // The ids up to the next insert's are its own, or those of deletes, which have no place.
    let ends = inserts.iter().skip(1).map(|next| next.offset).chain([ids.len]);
    inserts.iter().zip(ends).any(|(insert, end)| {
        let own = place(Span { start: ids.start.plus(insert.offset), len: end - insert.offset });
        own.is_some() && [insert.anchor, insert.footing].into_iter().flatten().any(|left| place(left.into()) > own)
    })
}

/// Whether a write-off that the document has passed covers the edit that was saved under `ids`. One whose folder is not here
/// passes a write-off when that is read, since no base need ever come.
pub(super) fn is_in_a_write_off(documents: &Documents, doc: DocId, ids: First<Span>) -> bool {
    let passed = if !documents.presence(doc).has_come() { documents.progress.newest() } else { documents.shown(doc) };
    let write_offs = documents.progress.write_offs(Index(0), passed.index);
    write_offs.iter().any(|it| it.ids.touches(documents.renumberings.current(ids)))
}

/// Whether `copy` has none of the text of an edit that `inserts`, or has any of its `targets`.
pub fn is_undone(documents: &Documents, copy: &Document, ids: First<Span>, inserts: bool, targets: &[Span]) -> bool {
    let stands = |ids| !copy.stretches_of(ids).is_empty();
    inserts && !stands(documents.renumberings.current(ids))
        || documents.renumberings.all_current(First(targets.to_vec().into())).spans().any(stands)
}

#[cfg(test)]
mod tests {
    use super::*;
    use driftline_text::{Id, StreamId};

    #[test]
    fn an_insert_that_stands_before_its_anchor_or_footing_has_moved_though_its_first_character_is_gone() {
        let id = |counter| Id { stream: StreamId(1), counter };
        let (footing, anchor, own) = (id(0), id(1), Span { start: id(10), len: 3 });
        let inserts = [Foothold { offset: 0, anchor: Some(anchor), footing: Some(footing) }];
        for (text, has_moved) in [
            (&[footing, anchor, id(11), id(12)][..], false),
            (&[footing, id(11), id(12), anchor], true),
            (&[anchor, id(11), footing], true),
            (&[anchor, footing], false),
            (&[id(12)], false),
        ] {
            let place = |ids: Span| text.iter().position(|&it| Version::from_iter([ids]).contains(it));
            assert_eq!(any_precedes_what_it_followed(own, &inserts, place), has_moved, "{text:?}");
        }
    }
}
