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
use crate::{Document, Edit, Error, Id, Span, Version};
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
}

impl Document {
    /// Re-issues `stranded`, in order, and applies the new edits. Each keeps its ids and gets a fresh key.
    ///
    /// `old` is the old copy, with the stranded edits applied. An insert goes right after the nearest character on its
    /// left in `old` that is live here, so a passage reads as it did. A delete that is not settled, even one of `stranded`, may come to nothing, if
    /// its author is revoked, so its targets still count. It stays behind newer text that a marker on its left
    /// is behind. One that others have seen also passes what they
    /// have put there since. A character that another carrier has moved is followed only by what was typed after it,
    /// or after text that has gone since. One that gets a new anchor does not split what was being typed there. A delete keeps every target that is here or is settled.
    ///
    /// Costs one pass over both documents, and then a logarithm for each edit.
    pub fn reanchor<'a>(
        &mut self,
        old: &Document,
        stranded: impl IntoIterator<Item = &'a Edit>,
        Carrying { settled, carried, seen }: &Carrying,
    ) -> Result<Vec<Edit>, Error> {
        let pieces = self.outline().pieces;
        let is_for_good = |&delete: &Id| settled.contains(delete);
        let deleted_for_good = pieces.iter().filter(|piece| piece.deletes.iter().any(is_for_good));
        let deleted_for_good = Version::from(deleted_for_good.map(|piece| piece.span).collect::<Vec<_>>());
        let may_show = |piece: &Piece| piece.is_live() || !piece.is_gap() && !deleted_for_good.touches(piece.span);
        let text_and_markers = Vec::from_iter(pieces.iter().filter(may_show).map(|it| (it.span, it.is_live())));
        let old = old.outline().pieces;
        let ranks = SpanMap::counting(old.iter().map(|piece| piece.span));
        let mut survivors = Survivors::find(ranks, pieces, carried, seen);
        survivors.add_vacated(text_and_markers);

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
                    targets.iter().for_each(|&target| survivors.vacate(target));
                    let edit = Edit::Delete { id: *id, targets };
                    new.apply(&edit)?;
                    Ok(edit)
                }
            }
        };
        let reissued = stranded.into_iter().map(reissue).collect::<Result<_, Error>>()?;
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
/// It gives those that touch the positions `within`, ends included, and reads little more of the document than they cover.
pub fn stretches_around(
    document: &Document,
    stranded: &Version,
    settled: &Version,
    within: Range<usize>,
) -> Vec<Range<usize>> {
    let margins = std::iter::successors(Some(16_usize), |margin| margin.checked_mul(8));
    let from = margins.map(|margin| within.start.saturating_sub(margin));
    from.filter_map(|from| stretches_from(document, stranded, settled, from, &within)).next().expect("0 will do")
}

/// None if the first stretch may begin before the place at which it starts to read.
fn stretches_from(
    document: &Document,
    stranded: &Version,
    settled: &Version,
    from: usize,
    within: &Range<usize>,
) -> Option<Vec<Range<usize>>> {
    let (mut end, runs) = document.sequence.runs_from(from);
    let (mut stretches, mut start, mut has_stranded) = (Vec::new(), (from == 0).then_some(0), false);
    for run in runs {
        let span = Span { start: document.sequence.streams.id(run.name), len: run.len };
        let mut rest = Piece { span, key: run.key, deletes: Default::default() };
        while rest.span.len > 0 {
            let (mut alike, is_stranded) = rest.take_alike(stranded);
            has_stranded |= is_stranded;
            while run.is_live() && alike.span.len > 0 {
                let (piece, is_settled) = alike.take_alike(settled);
                let after = end + piece.span.len as usize;
                if is_settled && !is_stranded {
                    if end >= within.start {
                        let stretch = start?..end;
                        stretches.extend(has_stranded.then_some(stretch));
                    }
                    if after > within.end {
                        return Some(stretches);
                    }
                    (start, has_stranded) = (Some(after), false);
                }
                end = after;
            }
        }
    }
    let last = start?..end;
    stretches.extend(has_stranded.then_some(last));
    Some(stretches)
}

#[test]
fn the_stretches_near_a_place_are_those_of_the_whole_text_and_cost_little() {
    use crate::StreamId;
    use crate::work::Work;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    let (mut rng, mut document) = (SmallRng::seed_from_u64(1), Document::new());
    let (mut next, mut stranded, mut settled) = (Id { stream: StreamId(1), counter: 0 }, Vec::new(), Vec::new());
    for step in 0..20_000 {
        let at = rng.random_range(0..=document.len());
        let edit = match rng.random_bool(0.3) && at + 2 <= document.len() {
            true => document.delete(next, at, 2).unwrap(),
            false => document.insert(next, at, &"abc"[rng.random_range(0..3)..]).unwrap(),
        };
        next = edit.span().end();
        stranded.extend(rng.random_bool(0.02).then(|| edit.span()));
        settled.extend((step < 2000).then(|| edit.span()));
    }
    let (stranded, settled, before) = (stranded.into(), settled.into(), Work::so_far());
    let all = stretches_around(&document, &stranded, &settled, 0..document.len());
    let (of_all, before) = (Work::since(&before).time(), Work::so_far());
    for start in (0..=document.len()).step_by(7).chain([document.len()]) {
        let within = start..document.len().min(start + start % 3);
        let near = all.iter().filter(|it| it.start <= within.end && within.start <= it.end).cloned();
        assert_eq!(stretches_around(&document, &stranded, &settled, within.clone()), Vec::from_iter(near));
    }
    assert!(all.len() > 50 && Work::since(&before).time() < of_all * (document.len() / 7 / 20) as u32);
}
