//! Text that a fork's other side has lost and typed again, by a restore or after a write-off, and that this side keeps.
//!
//! No delete makes room for it here, so it would stand twice.

use super::step::{Step, gaps, is_retyped};
use crate::retyped::{Retyped, slice};
use driftline_text::{Document, Span};

/// Those of `steps`, which go from left to right, that lie in this gap.
fn within(steps: &[Step], gap: usize, gap_of: impl Fn(&Step) -> usize) -> &[Step] {
    &steps[steps.partition_point(|it| gap_of(it) < gap)..steps.partition_point(|it| gap_of(it) <= gap)]
}

/// Where one of the `inserts` repeats a `spared` passage in its place, letter for letter, `retyped` takes it for that passage.
pub(super) fn recognize(retyped: &mut Retyped, ours: &Document, runs: &[Span], inserts: &[Step], spared: &[Step]) {
    let (gap_of, mut unmatched_from) = (gaps(ours, runs), 0);
    for insert in inserts {
        let (mut rest, mut offset) = (&*insert.what.inserted, 0);
        for Step { position, what, .. } in within(spared, gap_of(insert), &gap_of) {
            let passage = &*what.deleted;
            // A single word may be part of another by chance.
            let is_telling = passage == rest || is_retyped(passage, passage);
            let found = rest.split_once(passage).filter(|_| is_telling && *position >= unmatched_from);
            let Some((before, after)) = found else { continue };
            (rest, offset) = (after, offset + before.chars().count() as u64);
            unmatched_from = position + passage.chars().count();
            for ids in ours.runs(*position..unmatched_from) {
                retyped.assume(&slice(&insert.old_ids, offset, ids.len), ids.start);
                offset += ids.len;
            }
        }
    }
}

/// Holds back the `steps` that repeat most of the `spared` text in their place.
pub(super) fn hold_back(steps: &mut [Step], ours: &Document, runs: &[Span], spared: &[Step]) {
    let gap_of = gaps(ours, runs);
    for gap in steps.chunk_by_mut(|one, next| gap_of(one) == gap_of(next)) {
        let kept = Vec::from_iter(within(spared, gap_of(&gap[0]), &gap_of).iter().map(|it| &*it.what.deleted));
        if is_retyped(&kept.join(" "), &String::from_iter(gap.iter().map(|it| &*it.what.inserted))) {
            gap.iter_mut().for_each(|step| step.what.is_held_back = true);
        }
    }
}
