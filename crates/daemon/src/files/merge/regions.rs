//! The stretches of a base that either side has changed. Changes that overlap share a region.

use super::Texts;
use crate::files::common::Stretch;
use crate::files::lines::Line;
use std::collections::HashSet;
use std::ops::Range;

/// Some lines of the base, and those that stand in their place in the document and in the file.
#[derive(Clone, Debug, Default)]
pub struct Region {
    pub base: Range<usize>,
    pub document: Range<usize>,
    pub file: Range<usize>,
    /// Whether the document has changed here.
    pub is_theirs: bool,
    /// Whether the file has.
    pub is_ours: bool,
    /// Each side has only added lines, and its lines of the base are the blank ones between the two additions.
    pub is_added_twice: bool,
    /// It begins inside a change of the document's, which has been cut where the file's begin and end.
    pub goes_on: bool,
}

impl Region {
    pub fn touches(&self, next: &Region) -> bool {
        self.base.end == next.base.start
    }
}

/// In order. Where both sides have added lines at one place, the document's come first.
pub fn regions(texts: &Texts, theirs: Vec<Stretch>, ours: Vec<Stretch>) -> Vec<Region> {
    let (theirs, cuts) = cut_at(theirs, &ours);
    let mut hunks =
        Vec::from_iter(theirs.into_iter().map(|it| (it, false)).chain(ours.into_iter().map(|it| (it, true))));
    hunks.sort_by_key(|(hunk, is_ours)| (hunk.old.start, !hunk.old.is_empty(), *is_ours));
    let mut regions = Vec::<Region>::new();
    for (Stretch { old, new }, is_ours) in hunks {
        let is_in = |last: &mut Region| old.start < last.base.end || old == last.base;
        let mut region = regions.pop_if(is_in).unwrap_or_else(|| {
            let last = regions.last().cloned().unwrap_or_default();
            let starts = [&last.base, &last.document, &last.file].map(|it| it.end + old.start - last.base.end);
            let [base, document, file] = starts.map(|start| start..start);
            Region { goes_on: cuts.contains(&old.start), base, document, file, ..Region::default() }
        });
        let more = old.end.saturating_sub(region.base.end);
        [&mut region.base, &mut region.document, &mut region.file].into_iter().for_each(|lines| lines.end += more);
        let (lines, has_changed) = if is_ours {
            (&mut region.file, &mut region.is_ours)
        } else {
            (&mut region.document, &mut region.is_theirs)
        };
        (lines.end, *has_changed) = (lines.end + new.len() - old.len(), true);
        regions.push(region);
    }
    regions.dedup_by(|next, last| {
        // A paragraph can be added on either side of a blank line, with the same result.
        let is_across_blanks = last.base.is_empty()
            && next.base.is_empty()
            && texts.base.all[last.base.end..next.base.start].iter().all(Line::is_blank);
        // Lines that one side alone has replaced stay a region of their own, or the other's would bring them back.
        let is_shared = |it: &Region| it.base.is_empty() || it.is_theirs && it.is_ours;
        let is_one = (last.touches(next) && is_shared(last) && is_shared(next) || is_across_blanks)
            && repeat_each_other(texts, last, next);
        if is_one {
            (last.base.end, last.document.end, last.file.end) = (next.base.end, next.document.end, next.file.end);
            (last.is_theirs, last.is_ours, last.is_added_twice) = (true, true, is_across_blanks);
        }
        is_one
    });
    regions
}

/// Cuts `theirs` where one of `ours` begins or ends, so that no line which only they have replaced or deleted shares a
/// region with a change of ours, and is typed again. Their new lines go with the first part that both have changed.
fn cut_at(theirs: Vec<Stretch>, ours: &[Stretch]) -> (Vec<Stretch>, HashSet<usize>) {
    let (mut parts, mut all_cuts) = (Vec::new(), HashSet::new());
    for Stretch { old, new } in theirs {
        let inside = ours[ours.partition_point(|it| it.old.end <= old.start)..].iter().map(|it| &it.old);
        let inside = inside.take_while(|it| it.start < old.end);
        let mut cuts = Vec::from_iter(inside.clone().flat_map(|it| [it.start, it.end]));
        cuts.retain(|&cut| old.start < cut && cut < old.end);
        cuts.dedup();
        let shared = inside.clone().find(|it| !it.is_empty()).map_or(old.start, |it| it.start.max(old.start));
        let mut start = old.start;
        for end in cuts.iter().copied().chain([old.end]) {
            let [from, to] =
                [start <= shared, start < shared].map(|is_before| if is_before { new.start } else { new.end });
            parts.push(Stretch { old: std::mem::replace(&mut start, end)..end, new: from..to });
        }
        all_cuts.extend(cuts);
    }
    (parts, all_cuts)
}

/// Whether one side has only added lines, and the other has written some of the same right beside them.
fn repeat_each_other(Texts { document, file, .. }: &Texts, first: &Region, second: &Region) -> bool {
    let repeats = |theirs: &Region, ours: &Region| {
        theirs.is_theirs
            && ours.is_ours
            && share_a_line(&document.all[theirs.document.clone()], &file.all[ours.file.clone()])
    };
    (first.base.is_empty() || second.base.is_empty()) && (repeats(first, second) || repeats(second, first))
}

pub fn share_a_line(some: &[Line], others: &[Line]) -> bool {
    let some = HashSet::<_>::from_iter(some.iter().filter(|line| line.says_something()).map(|line| line.words));
    others.iter().any(|line| some.contains(line.words))
}
