//! Merging a file into its document. The file is a replica that has been offline since its base was made.
//!
//! A line that the file has changed is deleted and typed anew, and only lines that stand as the base has them are ever
//! deleted. So every line of the result is one that somebody wrote. Where both sides have changed the same lines, both
//! wordings stay, and the edit tells the peer that they are a conflict.

mod context;
mod edit;
mod regions;
mod sections;
#[cfg(test)]
mod tests;
mod theirs;

pub use theirs::changes as changes_by_others;

use super::diff::hunks;
use super::lines::{Line, Lines};
use super::origins::Origins;
use super::versions::{Doubts, Offer};
use driftline_node::ids::Patch;
use driftline_node::passage::Passage;
use regions::{Region, regions, share_a_line};
use std::collections::{HashMap, HashSet};
use std::ops::Range;

/// In bytes. A peer holds edits to the same measure.
const SHORTEST_PARAGRAPH: usize = 80;
const MAX_WORDS_OF_A_PLACEHOLDER: usize = 4;

/// One edit to the document.
pub struct Merged {
    /// All deletes come first, so that what is inserted takes the edit's last ids.
    pub patches: Vec<Patch>,
    pub passages: Vec<Passage>,
    /// It puts the file's last line at the document's end.
    pub is_at_the_end: bool,
    /// Of the file's text, once the edit is saved.
    pub origins: Origins,
    /// Each with its line in the merged text, counted from 1.
    pub findings: Vec<(Finding, usize)>,
}

/// Why the user should look at a place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Finding {
    /// Every reader is shown it, until somebody settles it.
    Conflict,
    /// Both sides have made the same change, which counts once.
    Same,
    /// Their changes are neighbours, or one has moved a line that the other deleted.
    Beside,
    /// One side has changed it, and the other a heading above it.
    Heading,
}

struct Texts<'a> {
    base: Lines<'a>,
    document: Lines<'a>,
    file: Lines<'a>,
}

/// What is done about one region that the file has changed.
struct Change {
    /// The lines of the document that go.
    deleted: Range<usize>,
    /// The lines of the file that take their place.
    typed: Range<usize>,
    seal: Seal,
    finding: Option<Finding>,
}

/// What the peer is told of a change, so that every reader can tell whether it has met another.
enum Seal {
    /// It only adds lines, where others may add theirs too.
    None,
    /// These lines of the document are to read as the change leaves them.
    Intact(Range<usize>),
    /// The sides disagree on these lines already.
    Broken(Region),
}

/// Makes the changes from `base` to `file` in `document`. Where they differ over one of the `doubts`, that is a conflict.
pub fn merge(base: (&str, &Origins), document: (&str, &Origins), file: &str, doubts: &Doubts) -> Merged {
    let (origins, [base, document, file]) = ((base.1, document.1), Lines::of([base.0, document.0, file]));
    let (theirs, ours) = (theirs::changes((&base, origins.0), (&document, origins.1)), hunks(&base.all, &file.all));
    let texts = Texts { base, document, file };
    let regions = regions(&texts, theirs, ours);
    let lifted = texts.lifted(&regions);
    let is_repeated = texts.repeated_sections(&regions);
    let is_same = |it: &Region| texts.document.all[it.document.clone()] == texts.file.all[it.file.clone()];
    let has_one_source = doubts.may_be_in_already
        || regions.iter().any(|it| it.is_theirs && it.is_ours && !it.base.is_empty() && is_same(it));
    let change = |at: usize, region: &Region| {
        let above = regions[..at].last().filter(|above| above.is_theirs && above.touches(region));
        let below = regions.get(at + 1).filter(|below| below.is_theirs && region.touches(below));
        let has_lifted = |lines: &[Line]| !lifted.is_empty() && lines.iter().any(|line| lifted.contains(line.words));
        let mut change = match (region.is_theirs, region.is_ours) {
            (false, _) => texts.ours_alone(region, above, below),
            (true, true) if region.base.is_empty() || region.is_added_twice => texts.both_added(region, has_one_source),
            (true, true) => return texts.both_changed(region),
            (true, false) => {
                let finding = has_lifted(&texts.document.all[region.document.clone()]).then_some(Finding::Beside);
                Change { finding, ..Change::insert(region.document.start, region.file.end..region.file.end) }
            }
        };
        if is_repeated[at] || has_lifted(&texts.file.all[change.typed.clone()]) {
            change = change.in_conflict(region.clone());
        }
        change
    };
    let (has_a_twin, has_another_heading) = (texts.among_twins(&regions), texts.under_other_headings(&regions));
    let mut changes = Vec::from_iter(regions.iter().enumerate().map(|(at, region)| {
        let mut change = change(at, region);
        change.finding = change.finding.or(has_another_heading[at].then_some(Finding::Heading));
        let theirs = if region.is_theirs { &texts.document.all[region.document.clone()] } else { &[] };
        let is_in_doubt = has_a_twin[at]
            || doubts.are_about(theirs, &texts.file.all[region.file.clone()])
            || doubts.are_about_deleting(&texts.document.all[change.deleted.clone()])
            || doubts.offers.iter().any(|it| texts.may_end(&change, it));
        let is_news =
            is_in_doubt && !(is_same(region) && change.typed.is_empty()) && change.finding != Some(Finding::Conflict);
        if is_news { change.in_conflict(region.clone()) } else { change }
    }));
    widen_conflicts(&regions, &mut changes);
    edit::of(&texts, origins, &regions, &changes, &doubts.offers)
}

/// A conflict in a part of what others have replaced is about all of that, so that each wording is one that somebody had.
fn widen_conflicts(regions: &[Region], mut changes: &mut [Change]) {
    for parts in regions.chunk_by(|_, next| next.goes_on) {
        let changes = changes.split_off_mut(..parts.len()).expect("each region has its change");
        if parts.len() > 1 && changes.iter().any(|it| it.finding == Some(Finding::Conflict)) {
            changes.iter_mut().zip(parts).for_each(|(change, part)| change.seal = Seal::Broken(part.clone()));
        }
    }
}

/// The lines that others have written in `document` since `base`, and that `file` lacks.
pub fn written_by_others<'a>(base: (&'a str, &Origins), document: (&'a str, &Origins), file: &'a str) -> Vec<&'a str> {
    let [old, new, file] = Lines::of([base.0, document.0, file]);
    let erased = HashSet::<_>::from_iter(hunks(&new.all, &file.all).into_iter().flat_map(|hunk| hunk.old));
    let theirs = theirs::changes((&old, base.1), (&new, document.1)).into_iter().flat_map(|hunk| hunk.new);
    let lines = theirs.filter(|line| erased.contains(line)).map(|line| new.all[line]);
    lines.filter(|line| !line.is_blank()).map(|line| line.words).collect()
}

impl Change {
    fn insert(at: usize, typed: Range<usize>) -> Change {
        Change { deleted: at..at, typed, seal: Seal::None, finding: None }
    }

    fn in_conflict(self, region: Region) -> Change {
        Change { seal: Seal::Broken(region), finding: Some(Finding::Conflict), ..self }
    }
}

impl<'a> Texts<'a> {
    /// A conflict may end when its passage is deleted, or one of the characters that hold an empty one's place.
    fn may_end(&self, change: &Change, Offer { place, .. }: &Offer) -> bool {
        let [start, end] = [change.deleted.start, change.deleted.end].map(|line| self.document.position(line));
        start < end
            && if place.is_empty() {
                (start..=end).contains(&place.start)
            } else {
                start < place.end && place.start < end
            }
    }

    /// A line often means what it does by the line above it, as a note does by its item. So that one is sealed too.
    fn ours_alone(&self, region: &Region, above: Option<&Region>, below: Option<&Region>) -> Change {
        let Region { base, document, file, .. } = region.clone();
        let is_appended = base.start == self.base.count() && self.document.count() > 0;
        let leans =
            !is_appended && !file.is_empty() && self.base.all[..base.start].last().is_some_and(|it| !it.is_blank());
        let sealed = document.start - usize::from(leans && above.is_none())..document.end;
        let is_beside = above.is_some() || below.is_some() && !base.is_empty();
        let has_the_same =
            |it: &Region| share_a_line(&self.document.all[it.document.clone()], &self.file.all[file.clone()]);
        let is_repeated = above.into_iter().chain(below).any(has_the_same);
        let change = Change {
            deleted: document.clone(),
            typed: file.clone(),
            seal: if is_appended { Seal::None } else { Seal::Intact(sealed) },
            finding: is_beside.then_some(Finding::Beside),
        };
        match above.filter(|above| leans && !above.base.is_empty()) {
            Some(above) => change.in_conflict(Region {
                base: base.start - 1..base.end,
                document: document.start - above.document.len().min(1)..document.end,
                file: file.start - 1..file.end,
                ..*region
            }),
            None if is_repeated => change.in_conflict(region.clone()),
            None => change,
        }
    }

    /// Equal lines may be two entries, as when two people each took a drum. So they stand twice. At the end that is no
    /// conflict, unless they are a paragraph, or the same correction elsewhere shows that both sides have `one_source`.
    fn both_added(&self, region: &Region, one_source: bool) -> Change {
        let (theirs, ours) = (&self.document.all[region.document.clone()], &self.file.all[region.file.clone()]);
        let change = Change::insert(region.document.end, region.file.clone());
        let is_appended = self.base.all[region.base.end..].iter().all(Line::is_blank);
        let is_paragraph = ours.iter().any(Line::is_blank)
            && ours.iter().map(|it| it.words.len()).sum::<usize>() >= SHORTEST_PARAGRAPH;
        let are_entries = is_appended && !one_source && !(is_paragraph && theirs == ours);
        if theirs == ours && !ours.iter().any(Line::says_something) {
            Change { typed: region.file.end..region.file.end, ..change }
        } else if !are_entries && share_a_line(theirs, ours) {
            change.in_conflict(region.clone())
        } else {
            Change { finding: Some(Finding::Beside), ..change }
        }
    }

    /// The lines with which both wordings begin or end stand once. Of the rest, the document's come first.
    fn both_changed(&self, region: &Region) -> Change {
        let (theirs, ours) = (&self.document.all[region.document.clone()], &self.file.all[region.file.clone()]);
        if self.is_a_placeholder(region) && share_a_line(theirs, ours) {
            return Change::insert(region.document.end, region.file.clone()).in_conflict(region.clone());
        }
        let head = theirs.iter().zip(ours).take_while(|(a, b)| a == b).count();
        let tail = theirs[head..].iter().rev().zip(ours[head..].iter().rev()).take_while(|(a, b)| a == b).count();
        let [document, file] = [&region.document, &region.file].map(|lines| lines.start + head..lines.end - tail);
        let change = Change::insert(document.end, file.clone());
        let is_old = |lines: &[Line]| share_a_line(&self.base.all[region.base.clone()], lines);
        let one_only_adds = (document.is_empty() || file.is_empty())
            && head + tail >= region.base.len()
            && !is_old(&self.document.all[document.clone()])
            && !is_old(&self.file.all[file.clone()]);
        if theirs == ours || one_only_adds {
            Change { finding: (head + tail > 0).then_some(Finding::Same), ..change }
        } else {
            change.in_conflict(Region { document, file, ..region.clone() })
        }
    }

    /// As "(none yet)" is: one short line, of which the file keeps no word. Equal lines in its place may be two entries.
    fn is_a_placeholder(&self, region: &Region) -> bool {
        let words = |line: &Line<'a>| line.words.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty());
        let [old] = &self.base.all[region.base.clone()] else { return false };
        let mut new = self.file.all[region.file.clone()].iter().flat_map(words);
        (1..=MAX_WORDS_OF_A_PLACEHOLDER).contains(&words(old).count())
            && new.clone().count() > 1
            && !new.any(|word| words(old).any(|it| it == word))
    }

    /// The lines that the base has once, and that both sides have taken from their place. If one of them stands
    /// elsewhere, one side has moved what the other has changed, deleted or moved too.
    fn lifted(&self, regions: &[Region]) -> HashSet<&'a str> {
        let mut counts = HashMap::new();
        for Region { base, document, file, .. } in regions.iter().filter(|it| it.is_theirs && it.is_ours).cloned() {
            let left = HashSet::<_>::from_iter(self.document.all[document].iter().chain(&self.file.all[file]));
            let gone = self.base.all[base].iter().filter(|line| line.says_something() && !left.contains(line));
            counts.extend(gone.map(|line| (line.words, 0)));
        }
        for line in &self.base.all {
            counts.get_mut(line.words).into_iter().for_each(|count| *count += 1);
        }
        counts.into_iter().filter(|(_, count)| *count == 1).map(|(words, _)| words).collect()
    }
}
