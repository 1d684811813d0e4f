//! Added lines mean what they do by the line or the heading above them. These are the ways in which a merge changes that.

use super::passage::{Passage, Run};
use super::text::{Text, hull};
use std::collections::BTreeSet;
use std::ops::Range;

/// How far others' lines are read, on each side of a passage.
const REACH: usize = 20_000;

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
    };
    let pairs = hull(edges.windows(3).filter(is_taken_in).map(|it| it[0]..it[2]))?;
    hull([pairs, lines.clone()])
}

fn is_heading(line: &str) -> bool {
    line.starts_with('#') && line.trim_start_matches('#').starts_with(' ')
}
