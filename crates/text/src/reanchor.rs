//! Issuing stranded edits again, on a newer copy, under their own ids.
//!
//! An edit is **stranded** if the characters that it names may have been purged before it arrived. Whoever holds it
//! keeps the **old copy** that it was applied to, and from that works out where it belongs now. That peer is its
//! **carrier**, and need not be its author. No inserted text is lost, and the inserts of one old copy keep their order.

use crate::local::nameable;
use crate::outline::live_spans;
use crate::pieces::Piece;
use crate::reorder::swapped;
use crate::span_map::SpanMap;
use crate::survivors::Survivors;
use crate::{Document, Edit, Error, Version};
use std::ops::Range;

/// What a carrier knows of the edits that it issues again.
#[derive(Default)]
pub struct Carrying {
    /// The edits that the new copy holds and that can never be withdrawn.
    pub settled: Version,
    /// The characters of the old copy that another replica may have issued again, perhaps somewhere else.
    pub carried: Version,
    /// The stranded inserts that others may have seen, and typed just before.
    pub seen: Version,
    /// This only makes a newer old copy, and nobody sees the edits arrive.
    /// Any delete that is not settled may come to nothing, if its author is revoked, so its targets keep their
    /// order among the inserts.
    pub is_private: bool,
}

impl Document {
    /// Re-issues `stranded`, in order, and applies the new edits. Each keeps its ids and gets a fresh key.
    ///
    /// `old` is the old copy, with the stranded edits applied. An insert goes right after the nearest character on its
    /// left in `old` that is live here, so a passage reads as it did. It stays behind newer text that a marker on its left
    /// is behind. One that others have seen also passes what they
    /// have put there since. A character that another carrier has moved is followed only by what was typed after it,
    /// or after text that has gone since. One that gets a new anchor does not split what was being typed there. A delete keeps every target that is here or is settled.
    ///
    /// Costs one pass over both documents, and then a logarithm for each edit.
    pub fn reanchor(
        &mut self,
        old: &Document,
        stranded: &[Edit],
        Carrying { settled, carried, seen, is_private }: &Carrying,
    ) -> Result<Vec<Edit>, Error> {
        let pieces = self.outline().pieces;
        let deleted_for_good =
            pieces.iter().filter(|piece| piece.deletes.iter().any(|&delete| settled.contains(delete)));
        let deleted_for_good = Version::from(deleted_for_good.map(|piece| piece.span).collect::<Vec<_>>());
        let may_show = |piece: &Piece| piece.is_live() || !piece.is_gap() && !deleted_for_good.touches(piece.span);
        let text_and_markers =
            is_private.then(|| Vec::from_iter(pieces.iter().filter(may_show).map(|it| (it.span, it.is_live()))));
        let old = old.outline().pieces;
        let ranks = SpanMap::counting(old.iter().map(|piece| piece.span));
        let mut survivors = Survivors::find(ranks, pieces, carried, seen);
        survivors.add_vacated(text_and_markers.unwrap_or_default(), carried);

        let mut new = self.clone();
        let reissue = |edit: &Edit| {
            new.check_room(edit.id(), edit.span().len, 0)?;
            match edit {
                Edit::Insert { id, anchor, text, .. } => {
                    let rank = survivors.rank(*id).ok_or(Error::UnknownTarget(*id))?;
                    let follows = anchor.and_then(|anchor| survivors.displaced_at(anchor));
                    let left = follows.or(survivors.left_of(rank, &new));
                    let anchor = if left == *anchor { left } else { left.map(|it| survivors.end_of_typing(it, &new)) };
                    let edit = Edit::Insert { id: *id, anchor, clock: new.clock + 1, text: text.clone() };
                    new.apply(&edit)?;
                    match follows {
                        Some(_) => survivors.add_displaced(edit.span()),
                        None => survivors.add_in_order(edit.span()),
                    }
                    Ok(edit)
                }
                Edit::Delete { id, targets } => {
                    let targets = nameable(&mut new, targets, settled);
                    let remove = if *is_private { Survivors::vacate } else { Survivors::remove };
                    targets.iter().for_each(|&target| remove(&mut survivors, target));
                    let edit = Edit::Delete { id: *id, targets };
                    new.apply(&edit)?;
                    Ok(edit)
                }
            }
        };
        let reissued = stranded.iter().map(reissue).collect::<Result<_, Error>>()?;
        *self = new;
        Ok(reissued)
    }

    /// The characters that have changed sides with another since `old`, among those that are live in both.
    pub fn reordered(&self, old: &Document) -> Version {
        Vec::from_iter(swapped(&live_spans(old), &live_spans(self)).into_iter().flat_map(|it| it.ids)).into()
    }

    /// The live characters that stand before one of `dead`, with none of `settled` in between. Their place in the text
    /// would be in doubt once `dead` is withdrawn.
    pub fn leaning_on(&self, dead: &Version, settled: &Version) -> Version {
        let (mut leaning, mut stretch) = (Vec::new(), Vec::new());
        for mut rest in self.outline().pieces.drain() {
            while rest.span.len > 0 {
                match rest.take_alike(dead) {
                    (_, true) => leaning.append(&mut stretch),
                    (piece, _) if piece.is_live() => {
                        if settled.touches(piece.span) {
                            stretch.clear();
                        }
                        stretch.extend(Version::from_iter([piece.span]).without(settled).spans());
                    }
                    _ => {}
                }
            }
        }
        Version::from(leaning)
    }
}

/// The stretches of the text that have some of `stranded`, live or deleted, each as far as the `settled` characters on its
/// two sides. Nothing that is typed elsewhere can change sides with them when they are issued again, unless they move.
///
/// Costs one pass over the document.
pub fn stretches_around(document: &Document, stranded: &Version, settled: &Version) -> Vec<Range<usize>> {
    let (mut stretches, mut start, mut end, mut has_stranded) = (Vec::new(), 0, 0, false);
    for mut rest in document.outline().pieces.drain() {
        while rest.span.len > 0 {
            let (mut alike, is_stranded) = rest.take_alike(stranded);
            has_stranded |= is_stranded;
            while alike.live() > 0 {
                let (piece, is_settled) = alike.take_alike(settled);
                if is_settled && !is_stranded {
                    stretches.extend(std::mem::take(&mut has_stranded).then_some(start..end));
                    start = end + piece.span.len as usize;
                }
                end += piece.span.len as usize;
            }
        }
    }
    stretches.extend(has_stranded.then_some(start..end));
    stretches
}
