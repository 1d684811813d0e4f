//! A line that one author has moved, and another has deleted. Two equal deletes break no seal, and the line is back.
//! If both have moved it, it stands twice.

use super::changed::Stretch;
use super::disputes::dispute;
use super::kept::UNCUT;
use super::passage::{Origin, Run};
use super::seal::{Demand, Key, Seal, Verdict};
use super::text::{Text, covers};
use crate::api::Side;
use crate::change::Index;
use crate::identity::PeerId;
use driftline_text::{Id, Span};
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::ops::Range;

/// A shorter line has no room for its checksum.
const SHORTEST_MOVED: usize = 2;
const LONGEST_MOVED: usize = 5000;
/// A checksum is written in so many digits, which are eight bytes either way. Wordings that earlier builds kept have the first kind.
const CHECKSUM_DIGITS: usize = 8;
const WIDE_DIGITS_BELOW: usize = 12;
const FIRST_WIDE_DIGIT: u32 = 0x10000;

/// Where each line of a text stands, with its line end, by its checksum. Of more than two places only three are noted.
pub struct Lines(BTreeMap<String, SmallVec<[Range<usize>; 1]>>);

impl Lines {
    pub fn of(text: Text) -> Lines {
        let mut lines = BTreeMap::<_, SmallVec<_>>::new();
        for (checksum, place) in checksums(text, 0..text.len()) {
            let places = lines.entry(checksum).or_default();
            places.extend((places.len() < 3).then_some(place));
        }
        Lines(lines)
    }
}

/// Of those of these `lines` that are long enough, each with its place.
fn checksums(text: Text, lines: Range<usize>) -> Vec<(String, Range<usize>)> {
    let (mut all, mut at) = (Vec::new(), lines.start);
    for line in text.slice(lines).split_inclusive('\n') {
        let place = at..at + line.chars().count();
        at = place.end;
        if line.trim().chars().count() >= SHORTEST_MOVED && line.contains(char::is_alphanumeric) {
            all.push((checksum(line.trim()), place));
        }
    }
    all
}

/// It has no more characters than the `line`.
fn checksum(line: &str) -> String {
    let sum = crc32fast::hash(line.as_bytes());
    match line.chars().count() < WIDE_DIGITS_BELOW {
        true => {
            [sum >> 16, sum & 0xffff].into_iter().filter_map(|half| char::from_u32(FIRST_WIDE_DIGIT + half)).collect()
        }
        false => format!("{sum:0CHECKSUM_DIGITS$x}"),
    }
}

/// The runs of the lines that a swap replaces. If it only deletes them, each line's checksum stands in for the text of its first
/// characters. So the line is known if it has been moved, and no deleted text is kept.
pub fn old_lines(text: Text, Stretch { old, new }: &Stretch) -> Vec<Run> {
    let bare = |range| text.ids(range).into_iter().map(|ids| Run { ids, origin: Origin::Found, text: None });
    let (mut runs, mut at) = (Vec::new(), old.start);
    let is_noted = new.is_empty() && old.len() <= LONGEST_MOVED;
    for (checksum, line) in if is_noted { checksums(text, old.clone()) } else { Vec::new() } {
        runs.extend(bare(at..line.start));
        at = line.start + checksum.chars().count();
        let mut digits = checksum.chars();
        runs.extend(
            bare(line.start..at)
                .map(|run| Run { text: Some(digits.by_ref().take(run.ids.len as usize).collect()), ..run }),
        );
    }
    runs.extend(bare(at..old.end));
    runs
}

/// The lines that a `swap` has deleted: the checksum of each, and the id of its first character.
pub fn deleted_by(swap: &Seal) -> Vec<(String, Id)> {
    let mut lines = Vec::<(String, Id)>::new();
    for run in swap.passage.runs.iter().take_while(|_| swap.demand == Demand::Swap) {
        for (offset, digit) in (0..).zip(run.text.iter().flat_map(|it| it.chars())) {
            match lines.last_mut().filter(|(checksum, _)| checksum.len() < CHECKSUM_DIGITS) {
                Some((checksum, _)) => checksum.push(digit),
                None => lines.push((digit.into(), run.ids.start.plus(offset))),
            }
        }
    }
    lines
}

/// A dispute and its place, for each stretch of the lines that a `swap` has `deleted` which stands elsewhere. Either one of its
/// `rivals` has put it there, or this author has and one of them had deleted it too, or each has put it somewhere.
/// The author has `kept` these wordings.
pub fn disputes(
    text: Text,
    lines: &Lines,
    (swap, deleted): (&Seal, &[(String, Id)]),
    rivals: &[&Seal],
    kept: &[(Index, Seal)],
    mended: &BTreeMap<Key, PeerId>,
) -> Vec<(Seal, Range<usize>)> {
    let mut found = Vec::from_iter(deleted.iter().filter_map(|(line, was)| Some((lines.0.get(line)?.clone(), *was))));
    found.dedup_by(|(next, _), (last, _)| {
        let goes_on = last.len() == next.len() && last.iter().zip(&*next).all(|(a, b)| a.end == b.start);
        last.iter_mut().zip(&*next).filter(|_| goes_on).for_each(|(a, b)| a.end = b.end);
        goes_on
    });
    let id_in = |place: &Range<usize>| {
        let middle = place.start.midpoint(place.end);
        text.ids(middle..middle + 1).pop().map(|ids| ids.start)
    };
    let has_added = |seal: &Seal, id: Id| seal.passage.added().any(|ids| has(ids, id));
    let adder = |id: Id| rivals.iter().find(|it| it.demand != Demand::Settled && has_added(it, id));
    let is_just_that_delete = |theirs: &Seal| {
        let [ours, left] = [swap, theirs].map(|seal| seal.passage.left.as_ref().map(|run| run.ids));
        ours == left
            && theirs.passage.added().next().is_none()
            && matches!(theirs.judge(text), Verdict::Intact(_))
            // One that has been mended looks the same. After a restart, only its lines can give it away.
            && !mended.contains_key(&theirs.key())
            && theirs.passage.runs.iter().all(|run| run.text.as_ref().is_some_and(|it| !it.contains('\n')))
            && swap.passage.right.as_ref().is_some_and(|run| text.has_all(run.ids))
    };
    let over = |place: &Range<usize>, id: Id, other: Side| {
        let own =
            Side { author: Some(PeerId::author_of(id.stream)), text: text.slice(place.clone()), is_partial: false };
        (dispute(text, place.clone(), vec![own, other], id, UNCUT).brief(), place.clone())
    };
    let is_back = |place: &Range<usize>, was: Id| {
        let id = id_in(place)?;
        let (deleter, is_proved) = match id.stream == swap.edit.stream {
            true => rivals
                .iter()
                .find(|theirs| may_have_deleted(text, theirs, mended.get(&theirs.key()).copied(), swap, was))
                .map(|it| (it.author(), is_just_that_delete(it)))?,
            false => adder(id).map(|_| (swap.author(), true))?,
        };
        Some(over(place, id, Side { author: Some(deleter), text: String::new(), is_partial: !is_proved }))
    };
    let is_doubled = |places: [&Range<usize>; 2]| {
        let mut copies = [(id_in(places[0])?, places[0]), (id_in(places[1])?, places[1])];
        // Both authors may find it, and must choose the same copy.
        copies.sort_by_key(|it| it.0);
        let [(first, elsewhere), (second, place)] = copies;
        let have_crossed = |[ours, theirs]: [Id; 2]| {
            let rival = adder(theirs).filter(|it| !it.bounds.is_entry);
            text.charge(kept.len());
            rival.is_some_and(|rival| kept.iter().any(|(cut, it)| rival.seen < *cut && has_added(it, ours)))
        };
        // The other copy may be deleted at any time, so no side that can be chosen may rely on it.
        let (author, words) = (Some(PeerId::author_of(first.stream)), format!("…{}…", text.slice(elsewhere.clone())));
        [[first, second], [second, first]]
            .into_iter()
            .any(have_crossed)
            .then(|| over(place, second, Side { author, text: words, is_partial: true }))
    };
    let dispute = |(places, was): (SmallVec<[Range<usize>; 1]>, Id)| match &places[..] {
        [place] => is_back(place, was),
        [first, second] => is_doubled([first, second]),
        _ => None,
    };
    found.into_iter().filter_map(dispute).collect()
}

/// Whether the edit of `theirs` may have deleted the line of a `swap` that `was` at this character. A seal that has been
/// [mended](super::neighbours) also covers that line if its author has only changed one beside it. So a `mender`
/// asks this before it mends, and not again.
fn may_have_deleted(text: Text, theirs: &Seal, mender: Option<PeerId>, swap: &Seal, was: Id) -> bool {
    let passage = &theirs.passage;
    let covers_its_place = || match theirs.judge(text) {
        Verdict::Intact(place) => swap.passage.place(text).is_some_and(|it| covers(&place, &it)),
        _ => false,
    };
    let lies_within = || {
        passage.left.as_ref().is_none_or(|left| may_precede(text, swap, left.ids.start, was))
            && (theirs.bounds.has_cut_the_end
                || passage.all_runs().last().is_some_and(|it| may_precede(text, swap, was, it.ids.start)))
            && text.marker_position(was).is_some()
            && !theirs.all_runs().any(|run| has(run.ids, was))
    };
    theirs.demand == Demand::Words
        && mender != Some(swap.author())
        && (lies_within() && mender.is_none()
            || !theirs.bounds.has_cut_its_last_line && (lies_within() || covers_its_place()))
}

/// Of two characters, at least one of which is deleted. Markers with no text between them have one position, so unless the
/// `swap` names both, those of one stream are taken to stand as they were typed.
fn may_precede(text: Text, swap: &Seal, first: Id, second: Id) -> bool {
    let place = |id| swap.passage.all_runs().position(|run| has(run.ids, id)).map(|at| (at, id));
    if let Some((first, second)) = place(first).zip(place(second)) {
        return first < second;
    }
    let Some((a, b)) = text.marker_position(first).zip(text.marker_position(second)) else { return false };
    let are_in_order = || text.position(second).is_some() || first.stream != second.stream || first < second;
    a < b || a == b && text.position(first).is_none() && are_in_order()
}

fn has(ids: Span, id: Id) -> bool {
    (ids.start..ids.end()).contains(&id)
}
