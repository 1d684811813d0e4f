//! Where a report points. The place is held by ids, since any stored number is outdated by the next edit.

use crate::api::Report;
use crate::documents::Documents;
use crate::first::First;
use driftline_text::{Document, Id, Span, Version};
use std::ops::Range;

/// The live characters of a copy that can hold a place, each run with its position.
pub(super) struct Landmarks(Vec<(usize, Span)>);

impl Landmarks {
    /// Without those that are `leaving`.
    pub(super) fn of(copy: &Document, leaving: &Version) -> Landmarks {
        let (mut marks, mut position) = (Vec::new(), 0);
        for run in copy.runs(0..copy.len()) {
            let at = |part: Span| (position + (part.start.counter - run.start.counter) as usize, part);
            match leaving.touches(run) {
                true => marks.extend(Version::from_iter([run]).without(leaving).spans().map(at)),
                false => marks.push(at(run)),
            }
            position += run.len as usize;
        }
        Landmarks(marks)
    }

    /// See [`Report::neighbours`].
    pub(super) fn around(&self, Range { start, end }: Range<usize>) -> [Option<Id>; 2] {
        let left = self.0[..self.0.partition_point(|&(at, _)| at < start)].last();
        let right = self.0.get(self.0.partition_point(|&(at, run)| at + run.len as usize <= end));
        [
            left.map(|&(at, run)| run.start.plus(run.len.min((start - at) as u64) - 1)),
            right.map(|&(at, run)| run.start.plus(end.saturating_sub(at) as u64)),
        ]
    }
}

/// Where the edit's text stands in `copy`, or else where that stood, or what it deleted. None if no id there says.
pub fn position_of(documents: &Documents, copy: &Document, report: &Report) -> Option<usize> {
    let current = |id: Id| documents.renumberings.current(First(id.into()));
    let before = |id| copy.position_of(current(id).start);
    let after = |id| Some(before(id)? + copy.stretches_of(current(id)).len());
    if let Some(text) = copy.stretches_of(documents.renumberings.current(First(report.ids))).first() {
        return Some(text.start);
    }
    // An edit that replaced text starts with its delete, which stands nowhere.
    let first_ids = (0..report.ids.len.min(2)).map(|offset| report.ids.start.plus(offset));
    let by_marker = first_ids.chain(report.targets.first().map(|target| target.start)).find_map(before);
    by_marker.or_else(|| {
        let [left, right] = report.neighbours?;
        let at_an_end = left.is_none().then_some(0).or(right.is_none().then_some(copy.len()));
        left.and_then(after).or(right.and_then(before)).or(at_an_end)
    })
}
