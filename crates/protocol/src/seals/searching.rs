//! Finds the passages of [notes](super::notes) in what an edit has brought. Only the text around each changed stretch is read.

use super::changed::{Changed, Stretch};
use super::notes::{Cause, LEAD, LEAST_CONTEXT, Note, is_edge, is_landmark, lead};
use super::text::{CHARACTERS_FOR_A_STEP, Text, covers, touch, widened};
use crc32fast::Hasher;
use driftline_text::{Id, StreamId};
use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// In bytes. An edit that does not go back looks for no passage that is longer than this and several times its own size. To
/// bring one back, it would have to be made in a text that had nearly all of it.
const LONG_PASSAGE: usize = 2048;
const TIMES_THE_EDIT: usize = 8;
/// The checksum of a longer stretch is worked out from those of the text up to each of its ends.
const LONGEST_HASHED: usize = 4096;
const BLOCK: usize = 256;
/// If more notes read alike, each such place is held only against those that stood there, and against one other in turn.
const FEW_ALIKE: usize = 16;

/// What is known of an edit that may have brought passages back.
#[derive(Clone, Copy, Default)]
pub struct Search {
    /// It is an undo or a restore. Keys may have deleted half of a sentence before they reached its passage.
    pub goes_back: bool,
    /// It has left the notes itself.
    pub is_a_move: bool,
    /// What this stream has cut since that time, in seconds, it may be pasting with other words at one end.
    pub cutter: Option<(StreamId, u64)>,
}

impl Search {
    fn takes_half_of(self, note: &Note) -> bool {
        let has_cut_it = |(stream, since)| note.seal.edit.stream == stream && since <= note.at;
        self.goes_back || note.cause == Cause::Cut && (self.is_a_move || self.cutter.is_some_and(has_cut_it))
    }
}

/// A passage that an edit has brought back.
pub struct Found<'a> {
    pub line: Id,
    pub note: &'a Note,
    pub place: Range<usize>,
    /// All of its sentence is there, and not only one end.
    pub is_whole: bool,
    /// The edit has made that whole sentence, though it may have kept some of the words.
    pub is_rebuilt: bool,
}

/// A place that reads as the passage of a note does.
struct Match {
    /// The note's place among all.
    at: usize,
    place: Range<usize>,
    is_whole: bool,
    /// The text before it is as it was, too.
    is_in_place: bool,
}

/// The text around some changed stretches.
struct Excerpt {
    start: usize,
    all: String,
    /// In bytes, from the first of those stretches to the last.
    changed: Range<usize>,
    /// Where what a note knows of a text may begin and end, in rising order.
    edges: Vec<usize>,
    /// For the start of each [`BLOCK`], the checksum of all that is before it, and the number of those characters.
    blocks: OnceCell<Vec<(u32, usize)>>,
}

impl Excerpt {
    fn of(text: Text, changed: Range<usize>, margin: usize) -> Excerpt {
        let around = widened(&changed, margin);
        let [before, within, after] =
            [around.start..changed.start, changed.clone(), changed.end..around.end].map(|it| text.slice(it));
        let (changed, all) = (before.len()..before.len() + within.len(), [before, within, after].concat());
        let edges = (0..=all.len()).filter(|&at| is_edge(&all, at) || is_landmark(&all, at)).collect();
        text.charge(all.len() / 8);
        Excerpt { start: around.start, all, changed, edges, blocks: OnceCell::new() }
    }

    /// The checksum of all before this byte, and the number of those characters.
    fn up_to(&self, end: usize) -> (u32, usize) {
        let add = |(checksum, count): (u32, usize), bytes: &[u8]| {
            let mut hasher = Hasher::new_with_initial(checksum);
            hasher.update(bytes);
            (hasher.finalize(), count + bytes.iter().filter(|&&it| it & 0xc0 != 0x80).count())
        };
        let blocks = self.blocks.get_or_init(|| {
            let mut blocks = vec![(0, 0)];
            self.all.as_bytes().chunks(BLOCK).for_each(|it| blocks.push(add(blocks[blocks.len() - 1], it)));
            blocks
        });
        add(blocks[end / BLOCK], &self.all.as_bytes()[end / BLOCK * BLOCK..end])
    }

    /// None unless there are such `bytes`.
    fn checksum(&self, text: Text, bytes: Range<usize>) -> Option<u32> {
        let part = self.all.as_bytes().get(bytes.clone())?;
        text.charge(1 + part.len().min(LONGEST_HASHED) / CHARACTERS_FOR_A_STEP);
        if part.len() <= LONGEST_HASHED {
            return Some(crc32fast::hash(part));
        }
        let mut before = Hasher::new_with_initial(self.up_to(bytes.start).0);
        before.combine(&Hasher::new_with_initial_len(0, part.len() as u64));
        Some(before.finalize() ^ self.up_to(bytes.end).0)
    }

    /// Where the `side` of a note may begin or end that has so many bytes, and reaches the changed text.
    fn edges_for(&self, side: usize, len: usize) -> &[usize] {
        let Range { start, end } = self.changed;
        let [first, last] = if side == 0 { [start.saturating_sub(len), end] } else { [start, end + len] };
        let rest = &self.edges[self.edges.partition_point(|&it| it < first)..];
        &rest[..rest.partition_point(|&it| it <= last)]
    }

    /// None unless the passage of the `note` begins at this byte.
    fn match_at(&self, text: Text, (at, note): (usize, &Note), start: usize, search: Search) -> Option<Match> {
        let (all, [before, words, after]) = (&*self.all, note.lens);
        let len = all.get(start..start + words)?.len();
        let has = |side: usize| {
            let part = [start.checked_sub(before).map(|it| it..start + words), Some(start..start + words + after)];
            let is_at_an_edge = |it: &Range<usize>| {
                let (at, may_run_on) = ([it.start, it.end][side], [before, after][side] >= LEAST_CONTEXT);
                at <= all.len() && (is_edge(all, at) || may_run_on && is_landmark(all, at))
            };
            part[side].clone().filter(is_at_an_edge).and_then(|it| self.checksum(text, it))
                == Some(note.checksums[side])
        };
        // The passage alone says too little, if there was more to its sentence.
        let is_telling = [before > 1 || after <= 1 || note.cause == Cause::Key, after > 1].map(|it| it && words > 0);
        let [head, tail] = [0, 1].map(has);
        if !(head && tail || search.takes_half_of(note) && (head && is_telling[0] || tail && is_telling[1])) {
            return None;
        }
        let is_in_place = self.checksum(text, lead(start)) == Some(note.checksums[2]);
        let place = self.start + self.up_to(start).1..self.start + self.up_to(start + len).1;
        // An empty passage would be found at every line's end.
        (words > 0 || is_in_place).then_some(Match { at, place, is_whole: head && tail, is_in_place })
    }
}

/// The places near an edit that read as `notes` do. Those of the newest note come first, and of those the likeliest.
fn matches(text: Text, changed: &Changed, notes: &[(Id, Note)], search: Search) -> Vec<Match> {
    let longest = if search.goes_back { usize::MAX } else { LONG_PASSAGE + TIMES_THE_EDIT * changed.size() };
    let sought =
        notes.iter().map(|(_, note)| note).enumerate().filter(|(_, it)| it.lens[1] <= longest && !it.seal.is_fence());
    let Some(reach) = sought.clone().map(|(_, it)| it.lens.iter().sum::<usize>()).max() else { return Vec::new() };
    // Sides of one length share each checksum. A whole sentence is found by its first side alone.
    let mut sides = Vec::from_iter(sought.flat_map(|(at, note @ Note { lens, checksums, .. })| {
        (0..1 + usize::from(search.takes_half_of(note)))
            .map(move |side| ((side, lens[side] + lens[side + 1]), checksums[side], checksums[2], at))
    }));
    sides.sort_unstable();
    let (margin, mut matches, mut turns) = (reach + LEAD, Vec::new(), BTreeMap::new());
    for near in changed.0.chunk_by(|a, b| b.new.start <= a.new.end + 2 * margin) {
        let excerpt = Excerpt::of(text, near[0].new.start..near[near.len() - 1].new.end, margin);
        let mut starts = Vec::new();
        for alike in sides.chunk_by(|a, b| a.0 == b.0) {
            let (side, len) = alike[0].0;
            for first in excerpt.edges_for(side, len).iter().filter_map(|edge| edge.checked_sub(side * len)) {
                let Some(checksum) = excerpt.checksum(text, first..first + len) else { continue };
                let same = &alike[alike.partition_point(|it| it.1 < checksum)..];
                let same = &same[..same.partition_point(|it| it.1 == checksum)];
                let start = |at: usize| if side == 0 { first + notes[at].1.lens[0] } else { first };
                let mut tried = [same, &[]];
                if same.len() > FEW_ALIKE {
                    let lead = excerpt.checksum(text, lead(start(same[0].3)));
                    let in_place = &same[same.partition_point(|it| Some(it.2) < lead)..];
                    let in_place = &in_place[..in_place.partition_point(|it| Some(it.2) == lead)];
                    let turn = turns.entry(checksum).and_modify(|it| *it += 1).or_insert(0);
                    tried = [in_place, std::slice::from_ref(&same[*turn % same.len()])];
                }
                starts.extend(tried.into_iter().flatten().map(|&(.., at)| (at, start(at))));
            }
        }
        starts.sort_unstable();
        starts.dedup();
        let check = |(at, start): (usize, usize)| excerpt.match_at(text, (at, &notes[at].1), start, search);
        matches.extend(starts.into_iter().filter_map(check));
    }
    matches.retain(|it| {
        let note = &notes[it.at].1;
        is_brought(text, changed, note, it, search.goes_back) || search.is_a_move && is_rebuilt(changed, note, it)
    });
    matches.sort_by_key(|it| (notes.len() - it.at, !it.is_whole, !it.is_in_place));
    matches
}

/// Whether it is the edit that has made this place read so.
fn is_brought(text: Text, changed: &Changed, note: &Note, found: &Match, goes_back: bool) -> bool {
    let &Match { ref place, is_whole, is_in_place, .. } = found;
    let is_in_it = |it: &Range<usize>| place.is_empty() || it.start < place.end && place.start < it.end;
    // To delete the space beside a passage can end its conflict.
    let is_as_it_was = goes_back && is_whole && is_in_place;
    let brings_it = |it: &Stretch| {
        !it.old.is_empty() || is_as_it_was || is_in_it(&it.new) && (goes_back || note.cause != Cause::Choice)
    };
    let has_its_ends = || note.cause == Cause::Key || text.without_half_words(place.clone()) == *place;
    let later = &changed.0[changed.0.partition_point(|it| it.new.end < place.start)..];
    later.iter().take_while(|it| touch(&it.new, place)).any(brings_it)
        && (place.is_empty() || is_whole || has_its_ends())
}

/// Whether the edit has made all of the sentence read so. A paste keeps the words that its lines share with those that they replace.
fn is_rebuilt(changed: &Changed, note: &Note, Match { place, is_whole, .. }: &Match) -> bool {
    let (start, end) = (place.start.saturating_sub(note.lens[0]), place.end + note.lens[2]);
    let later = &changed.0[changed.0.partition_point(|it| it.new.end <= start)..];
    *is_whole && !place.is_empty() && later.first().is_some_and(|it| it.new.start < end)
}

/// The lines of the notes whose passage someone has just chosen as this `wording`.
pub fn settled(text: Text, wording: &Range<usize>, notes: &[(Id, Note)]) -> BTreeSet<Id> {
    let changed = Changed(vec![Stretch { old: wording.clone(), new: wording.clone() }]);
    matches(text, &changed, notes, Search { goes_back: true, ..Search::default() })
        .into_iter()
        .map(|it| notes[it.at].0)
        .collect()
}

/// The passages of these `notes` that an edit has brought back.
pub fn find<'a>(text: Text, changed: &Changed, notes: &'a [(Id, Note)], search: Search) -> Vec<Found<'a>> {
    let (mut found, mut taken) = (Vec::<Found>::new(), BTreeSet::new());
    for places in matches(text, changed, notes, search).chunk_by(|a, b| a.at == b.at) {
        let key = |it: &Match, is_whole: bool| (it.place.start, it.place.end, is_whole);
        let is_free =
            |it: &&Match| !taken.contains(&key(it, true)) && (it.is_whole || !taken.contains(&key(it, false)));
        if let Some(best) = places.iter().find(is_free) {
            taken.insert(key(best, best.is_whole));
            let (line, note) = &notes[best.at];
            let (place, is_rebuilt) = (best.place.clone(), is_rebuilt(changed, note, best));
            found.push(Found { line: *line, note, place, is_whole: best.is_whole, is_rebuilt });
        }
    }
    // The others are of the same conflict in another state.
    let whole = Vec::from_iter(found.iter().filter(|it| it.is_whole).map(|it| it.place.clone()));
    found.retain(|it| it.is_whole || !whole.iter().any(|whole| covers(whole, &it.place)));
    found
}
