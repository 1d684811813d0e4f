//! What added lines mean where they stand.
//!
//! An *entry* of a log stands by itself, so it may be like its neighbours, and land under any heading. Whole lines are one if they
//! were appended, typed at the end of the text, or headed with a time of day. Any others mean what they do by the line or the
//! heading above them, and a merge can change that.

use super::passage::{Passage, Run, stand_in_a_row, stand_in_order};
use super::text::{LINE_REACH, Text, hull};
use crate::identity::PeerId;
use driftline_text::Id;
use std::collections::BTreeSet;
use std::ops::Range;

/// How far others' lines are read, on each side of a passage.
const REACH: usize = 20_000;

/// How far above a line its heading is looked for.
pub const LONGEST_ENTRY: usize = 4000;

/// Whether a `passage` by this `author` is part of an entry.
pub fn has_part_of_one(text: Text, passage: &Passage, author: PeerId) -> bool {
    passage.remains(text).is_some_and(|it| is_under_a_time(text, it.end) || ends_an_own_entry(text, author, it.end))
}

/// Whether an `author` has typed up to this `end` in front of a line break that came with the first key of a line.
pub fn ends_an_own_entry(text: Text, author: PeerId, end: usize) -> bool {
    (end.saturating_sub(1)..=end).any(|at| start_of_the_entry(text, author, at).is_some())
}

/// Whether these `words` lie in such an entry, which may go on below them.
pub fn is_inside_an_own_entry(text: Text, author: PeerId, words: &Range<usize>) -> bool {
    let below = text.slice(words.end..words.end + LONGEST_ENTRY);
    let mut breaks = (words.end..).zip(below.chars()).filter(|it| it.1 == '\n');
    breaks.any(|(at, _)| start_of_the_entry(text, author, at).is_some_and(|start| start <= words.start))
}

/// None unless the line break `at` this position closes an entry of this `author`'s.
fn start_of_the_entry(text: Text, author: PeerId, at: usize) -> Option<usize> {
    let id = text.ids(at..at + 1).pop().filter(|_| text.is_line_start(at + 1))?.start;
    let first_key = text.position(Id { counter: id.counter.checked_sub(1)?, ..id })?;
    let begins_a_line = text.is_line_start(first_key) || text.is_line_start(first_key + 1);
    (PeerId::author_of(id.stream) == author && first_key + 1 < at && begins_a_line).then_some(first_key)
}

/// The words of a `passage`, if they begin its `author`'s entry, and nothing has happened but that whole lines have come above them.
pub fn below_others(text: Text, passage: &Passage, author: PeerId) -> Option<Range<usize>> {
    let (first, words) = (passage.runs.first()?, passage.remains(text)?);
    let closing = || text.position(first.ids.start.plus(1)).filter(|&at| words.end <= at);
    let is_headed = || {
        let start = text.slice(words.start..words.end.min(words.start + LINE_REACH));
        first.is_added() && start.trim_start().lines().next().is_some_and(is_timed_heading)
    };
    (text.is_line_start(passage.start(text)?)
        && text.is_line_start(words.start)
        && (closing().is_some_and(|at| ends_an_own_entry(text, author, at)) || is_headed())
        && stand_in_a_row(text, passage.runs.iter().chain(&passage.right), None))
    .then_some(words)
}

/// The words of a `passage` that only adds, if nothing has happened but that whole lines have come between its `author`'s entries.
pub fn among_others(text: Text, passage: &Passage, author: PeerId) -> Option<Range<usize>> {
    let is_between_entries = |gap: Range<usize>| {
        gap.start == gap.end
            || gap.start < gap.end
                && text.is_line_start(gap.start)
                && text.is_line_start(gap.end)
                && (ends_an_own_entry(text, author, gap.start) || has_part_of_one(text, passage, author))
    };
    let start = passage.left.is_none().then_some(0);
    passage.remains(text).filter(|_| stand_in_order(text, passage.all_runs(), start, is_between_entries))
}

/// Whether the `lines` of a `passage` bring the break that ends the line above as well as their own, and so split no line. They
/// would if what follows them was typed to go on with that line.
pub fn closes_an_open_line(text: Text, passage: &Passage, author: PeerId, lines: &Range<usize>) -> bool {
    let next = text.line_around(lines.end..lines.end);
    let is_the_last = || passage.right.is_none() || passage.end(text).is_some_and(|end| lines.end < end);
    let is_an_entry = |typist: PeerId| {
        let line = text.slice(next.clone());
        let may_go_on = text.slice(lines.start.saturating_sub(1)..lines.start) == " ";
        typist == author
            || is_timed_heading(&line)
            || ends_an_own_entry(text, typist, next.end)
            || line.starts_with(char::is_uppercase) && !may_go_on
    };
    text.is_line_end(lines.start)
        && text.is_line_start(lines.end)
        && (passage.end(text) == Some(lines.end)
            || is_the_last() && text.authors(lines.end..lines.end + 1).into_iter().all(is_an_entry))
}

/// Whether this `piece` of new text is lines that have brought the break which the text had lacked at its end. What follows them
/// has come since, if it was not written together with what stands before.
pub fn opens_an_entry(text: Text, piece: &Range<usize>) -> bool {
    let id_at = |at: usize| text.ids(at..at + 1).pop().map(|ids| ids.start);
    let has_a_later_line =
        || id_at(piece.start - 1).zip(id_at(piece.end)).is_some_and(|(a, b)| a.stream != b.stream || a.plus(1) < b);
    piece.start > 0
        && piece.len() > 2
        && text.is_line_end(piece.start)
        && text.is_line_start(piece.end)
        && has_a_later_line()
}

pub fn is_under_a_time(text: Text, position: usize) -> bool {
    let above = text.slice(position.saturating_sub(LONGEST_ENTRY)..position);
    above.lines().rfind(|line| is_heading(line)).is_some_and(is_timed_heading)
}

/// Such as "## 2027-01-09 14:05 UTC, ada".
pub fn is_timed_heading(line: &str) -> bool {
    let is_a_time = |it: &[u8]| matches!(it, [b'0'..=b'2', b'0'..=b'9', b':', b'0'..=b'5', b'0'..=b'9']);
    is_heading(line) && line.as_bytes().windows(5).any(is_a_time)
}

/// A correction leaves a line the same item, as long as two of its three words stay.
pub fn is_among(line: &str, lines: &str) -> bool {
    let words =
        |line| BTreeSet::from_iter(str::split(line, |c: char| !c.is_alphanumeric()).filter(|it| !it.is_empty()));
    let old = words(line);
    old.is_empty() || lines.lines().any(|new| 3 * old.intersection(&words(new)).count() >= 2 * old.len())
}

/// The `lines` of a passage and what has become of the line that stood `above` them, if that is deleted or another.
pub fn without_subject(text: Text, above: &[Run], passage: &Passage, lines: &Range<usize>) -> Option<Range<usize>> {
    let had = String::from_iter(above.iter().map(|run| run.text.as_deref()).collect::<Option<Vec<_>>>()?);
    let mut subject = had.rsplit('\n').next()?.to_owned();
    let ids = above.iter().flat_map(|run| (0..run.ids.len).map(|n| run.ids.start.plus(n)));
    let places = Vec::from_iter(ids.map(|id| text.position(id).filter(|&at| at < lines.start)));
    let (earlier, own) = places.split_at(places.len().checked_sub(subject.chars().count())?);
    subject.extend(passage.left.as_ref().and_then(|left| left.text.as_deref()));
    let line_above = lines.start - usize::from(lines.start > 0 && text.is_line_start(lines.start));
    let mut candidates = own.iter().flatten().next_back().into_iter().chain([&line_above]);
    if own.iter().all(Option::is_some)
        || candidates.any(|&at| is_among(&subject, &text.slice(text.line_around(at..at))))
    {
        return None;
    }
    let start = earlier.iter().flatten().next_back().map(|at| at + 1);
    Some(start.unwrap_or_else(|| text.line_around(line_above..line_above).start)..lines.end)
}

/// The `lines` of a passage and others' beside them, if one author's lines have come to stand under the other's new heading.
pub fn mixed(text: Text, passage: &Passage, lines: &Range<usize>) -> Option<Range<usize>> {
    // Nothing stood above a first text, under which others' lines could have been meant.
    passage.left.as_ref().or(passage.right.as_ref())?;
    let start = passage.start(text).unwrap_or(lines.start).clamp(lines.start.saturating_sub(REACH), lines.start);
    let end = if passage.right.is_none() { text.len() } else { passage.end(text).unwrap_or(lines.end) };
    // From one edge to the next, the text is in turn others' and its own.
    let mut edges = vec![start];
    for stretch in passage.runs.iter().flat_map(|run| run.places(text)) {
        if edges.len() == 1 || edges.pop_if(|end| *end == stretch.start).is_none() {
            edges.push(stretch.start);
        }
        edges.push(stretch.end);
    }
    edges.push(end.clamp(lines.end, lines.end + REACH));
    let is_taken_in = |it: &&[usize]| {
        it[0] < it[1]
            && it[1] < it[2]
            && text.slice(it[0]..it[1]).lines().any(is_heading)
            && text.slice(it[1]..it[2]).trim_start().starts_with(|first| first != '#')
            && text.authors(it[0]..it[1]) != text.authors(it[1]..it[2])
    };
    let pairs = hull(edges.windows(3).filter(is_taken_in).map(|it| it[0]..it[2]))?;
    hull([pairs, lines.clone()])
}

pub fn is_heading(line: &str) -> bool {
    line.starts_with('#') && line.trim_start_matches('#').starts_with(' ')
}
