//! Seals that are broken from the start, and so carry every side's wording themselves.
//!
//! One comes of a late edit whose client found the passage changed. Another comes of typing a conflict's text anew, as an
//! import does with a whole line: the old seals would lose their characters, and the wrong number would stay. So it is
//! with any edit that takes a conflict off a word that nobody wrote, and leaves that word.

use super::changed::{Changed, Stretch};
use super::choices::after_an_edit;
use super::conflicts::{self, Clash, MOST_SIDES};
use super::kept::UNCUT;
use super::nearby::choices_of_each;
use super::notes::{self, Cause, Note};
use super::passage::{Origin, Origins, Run};
use super::seal::{Demand, Seal, Verdict};
use super::text::{Stretches, Text, common_words, covers, ends_word, hull};
use super::{fences, wording};
use crate::api::{self, Side};
use crate::change::Index;
use crate::identity::PeerId;
use driftline_text::{Id, Span, Version};
use std::collections::BTreeSet;
use std::ops::Range;

const LONGEST_WORDING_BYTES: usize = 64 << 10;
const MOST_SIDES_CARRIED: usize = 6;
const LONGEST_SIDE_OF_A_REMNANT: usize = 64;
/// A conflict is compared with all that replaces it. Those inside one stretch are *swept* instead, if there are more than a few
/// and that would read more characters than these.
const MOST_COMPARED: usize = 256 << 10;
const FEW_IN_A_STRETCH: usize = 8;
/// In characters. Such a conflict keeps every side, whatever is deleted from it.
const SHORT_CONFLICT: usize = 80;
/// A longer conflict is not settled by an edit that only deletes or only inserts.
pub const LONGEST_CHOSEN: usize = 4000;
/// So much text may be pasted elsewhere, and its first few cuts in a conflict leave a note.
pub const SHORTEST_NOTED_CUT: usize = 12;
pub const MOST_NOTED_CUTS: usize = 8;

pub fn dispute(text: Text, range: Range<usize>, mut sides: Vec<Side>, edit: Id, seen: Index) -> Seal {
    if sides.is_empty() && fences::is_scattered(text, &range) {
        return fences::around(text, range, edit);
    }
    for side in sides.iter_mut().filter(|side| side.text.len() > LONGEST_WORDING_BYTES) {
        side.text.replace_range(side.text.floor_char_boundary(LONGEST_WORDING_BYTES).., "…");
        side.is_partial = true;
    }
    Seal::new(text, range, &Origins::default(), Demand::Disputed(sides), edit, seen)
}

/// It has no sides.
pub fn bare_note(text: Text, place: Range<usize>, edit: Id) -> Note {
    Note::of(text, place.clone(), dispute(text, place.start..place.start, Vec::new(), edit, UNCUT))
}

/// Keeps all of `extent` marked, together with the disputes that name the `marked` characters already.
///
/// It names the other characters, and the two at the ends. So a conflict that keeps growing costs only what is new in it.
fn mark(text: Text, extent: Range<usize>, marked: &Version, edit: Id) -> Seal {
    let mut mark = dispute(text, extent, Vec::new(), edit, UNCUT).without_context();
    let (last, mut places) = (mark.passage.runs.len().saturating_sub(1), 0..);
    mark.passage.runs.retain(|run| places.next().is_some_and(|at| at == 0 || at == last) || !marked.covers(run.ids));
    mark
}

/// Holds a passage of a late edit, which was saved under `ids`, against the text. Returns where it stands as it was meant.
pub fn check(text: Text, passage: &api::Passage, ids: Span, seen: Index) -> Option<Result<Range<usize>, Seal>> {
    let start = passage.after.map_or(Some(0), |after| Some(text.position(after)? + 1))?;
    let end = passage.before.map_or(Some(text.len()), |before| text.position(before)).filter(|&end| start <= end)?;
    if passage.rival.as_ref().is_none_or(|rival| *rival == passage.text && rival.trim().is_empty())
        && text.slice(start..end) == passage.text
    {
        return Some(Ok(start..end));
    }
    let side = |stream: Option<_>, text: &str| Side {
        author: stream.map(PeerId::author_of),
        text: text.into(),
        is_partial: false,
    };
    let rival = passage.rival.as_ref().map(|rival| {
        // Theirs is the first character that differs from what was there, unless they only deleted.
        let same = rival.chars().zip(passage.was.chars()).take_while(|(a, b)| a == b).count();
        let has_added = !passage.was.ends_with(&String::from_iter(rival.chars().skip(same)));
        let all = text.ids(start..end).into_iter().flat_map(|run| (0..run.len).map(move |n| run.start.plus(n)));
        let older = all.filter(|id| !(ids.start..ids.end()).contains(id));
        let guess = side(older.take(same + 1).last().filter(|_| has_added).map(|id| id.stream), rival);
        Side { author: passage.rival_author.or(guess.author), ..guess }
    });
    let sides = [side(Some(ids.start.stream), &passage.text)].into_iter().chain(rival).collect();
    Some(Err(dispute(text, start..end, sides, ids.start.plus(ids.len - 1), seen)))
}

/// Of the conflict that these seals make in this `extent`.
fn garbled_words(text: Text, extent: Range<usize>, seals: &[&Seal]) -> BTreeSet<String> {
    let is_in_one_piece =
        |at: &Range<usize>| at.start > 0 && at.end < text.len() && text.ids(at.start - 1..at.end + 1).len() == 1;
    // Once a rival has answered, a word of which no passage has any has been typed in since, and is its typist's.
    let is_answered = seals
        .iter()
        .any(|answer| answer.is_answer && seals.iter().all(|it| it.is_answer || it.author() != answer.author()));
    // Unless so many have that its typist may not.
    let has_room = BTreeSet::from_iter(seals.iter().map(|it| it.author())).len() < MOST_SIDES;
    let known = (is_answered && has_room)
        .then(|| Version::from_iter(seals.iter().flat_map(|seal| seal.passage.all_runs()).map(|run| run.ids)));
    let is_known = |at: &Range<usize>| {
        known.as_ref().is_none_or(|known| text.ids(at.clone()).into_iter().any(|ids| known.touches(ids)))
    };
    let words = wording::strange_words(text, extent, seals).filter(|(at, _)| !is_in_one_piece(at) && is_known(at));
    let mut all = BTreeSet::new();
    all.extend(words.map(|(_, word)| word));
    all
}

/// The words in `extent` that one of these `seals` has otherwise, and that none has written so.
///
/// A side is no proof of those. It has the merged text where its seals say nothing, within a paste, and in what was merely found.
fn unproved_words(text: Text, extent: Range<usize>, seals: &[&Seal]) -> Vec<String> {
    let has_any = |place: &Range<usize>, ids: &Version| text.ids(place.clone()).into_iter().any(|it| ids.touches(it));
    let (words, mut denied, mut written) =
        (Vec::from_iter(text.words(extent.clone())), BTreeSet::new(), BTreeSet::new());
    for &seal in seals.iter().filter(|it| !matches!(it.demand, Demand::Disputed(_))) {
        let wording = wording::of_seal(text, &seal.clone().without_context(), &text.to_word_ends(extent.clone()));
        let named = Version::from_iter(seal.passage.runs.iter().map(|run| run.ids));
        let added = Version::from_iter(seal.passage.added());
        // A paste reads as whatever others have made of it.
        let is_as_typed = |run: &&Run| run.origin == Origin::Typed || text.stretches(run.ids).len() == 1;
        let typed = seal.passage.runs.iter().filter(|run| run.is_added()).filter(is_as_typed);
        let typed = Version::from_iter(typed.map(|run| run.ids));
        let rivals = seals.iter().filter(|it| it.author() != seal.author()).flat_map(|it| it.passage.added());
        let others = Version::from_iter(rivals.chain(seal.passage.added_with_corrections(text))).without(&added);
        for (at, (place, word)) in words.iter().enumerate().filter(|(_, it)| has_any(&it.0, &named)) {
            if !wording.iter().flat_map(|it| it.text.split(ends_word)).any(|it| it == word) {
                denied.insert(at);
            } else if has_any(place, &typed) && !has_any(place, &others) {
                written.insert(at);
            }
        }
    }
    for (seal, sides) in seals.iter().filter_map(|it| Some((it, it.disputed_sides().filter(|it| !it.is_empty())?))) {
        let named = Version::from_iter(seal.passage.runs.iter().map(|run| run.ids));
        let is_had = |word: &str| sides.iter().flat_map(|it| it.text.split(ends_word)).any(|it| it == word);
        denied.extend((0..words.len()).filter(|&at| has_any(&words[at].0, &named) && !is_had(&words[at].1)));
    }
    denied.difference(&written).map(|&at| words[at].1.clone()).collect()
}

/// Of those parts of the conflict in this `extent` that the edit deletes with all of their sentences.
fn notes_of_parts(text: Text, changed: &Changed, extent: &Range<usize>, edit: Id) -> Vec<Note> {
    let note = |old: &Range<usize>| {
        let (start, end) = (old.start.max(extent.start), old.end.min(extent.end));
        let (words, count) = (text.slice(start..end), |it: &str| it.chars().count());
        let part = end - count(words.trim_start())..start + count(words.trim_end());
        let note = (!part.is_empty()).then(|| bare_note(text, part.clone(), edit))?;
        let [before, after] = [old.start..part.start, part.end..old.end].map(|it| text.slice(it).len());
        (note.lens[0] <= before && note.lens[2] <= after).then_some(note)
    };
    let cuts = changed.touching(extent).iter().map(|it| &it.old);
    cuts.filter(|it| it.len() >= SHORTEST_NOTED_CUT && !covers(it, extent))
        .take(MOST_NOTED_CUTS)
        .filter_map(note)
        .collect()
}

fn share_a_word(old: &str, new: &str) -> bool {
    let new = BTreeSet::from_iter(new.split_whitespace());
    old.split_whitespace().any(|word| new.contains(word))
}

/// A conflict that an edit is about to touch.
#[derive(Default)]
pub struct Touched {
    seals: Vec<usize>,
    sides: Vec<Side>,
    /// Its text, and what the edit replaces on each side of that.
    words: [String; 3],
    /// The words of its text that none of its authors had.
    garbled: BTreeSet<String>,
    /// Where all that will stand.
    new: Range<usize>,
    /// The edit puts more than a keystroke in the place of some of it.
    is_typed_anew: bool,
    /// It does so with one or more whole lines.
    is_whole_line: bool,
    /// It deletes no more than one character in any place.
    is_a_key: bool,
    /// Its characters.
    ids: Vec<Span>,
    /// A seal that names all of those, if the edit deletes one by which it holds its place, and it has none yet.
    mark: Option<Seal>,
    /// All that it takes to show it again.
    note: Option<Note>,
    /// The same for the whole sentences that the edit cuts out of it, which may be pasted elsewhere.
    pub parts: Vec<Note>,
    /// Unless the edit deletes nothing of it, or is one more key that does.
    cut: Option<Cause>,
    /// It is one of many that one stretch deletes. Only the first of those has `words` and `new`, which are that stretch's.
    is_swept: bool,
}

impl Touched {
    /// Those that `matter`, of the conflicts that the seals at the places `among` make.
    pub fn all(
        text: Text,
        seals: &[&Seal],
        among: &[usize],
        changed: &Changed,
        is_settling: bool,
        matter: impl Fn(&Range<usize>) -> bool,
    ) -> Vec<Touched> {
        let seals = &Vec::from_iter(among.iter().map(|&at| seals[at]));
        let mut touched = conflicts::find(text, seals);
        touched.retain(|it| matter(&it.extent));
        let note = |Clash { extent, seals: parties }: &Clash, sides| {
            let seal = dispute(text, extent.start..extent.start, sides, seals[parties[0]].edit, UNCUT);
            Note::of(text, extent.clone(), seal)
        };
        let sweep = |clash: &Clash, sides, first_of: Option<&Stretch>| Touched {
            seals: clash.seals.iter().map(|&at| among[at]).collect(),
            words: first_of.map(|it| [String::new(), text.slice(it.old.clone()), String::new()]).unwrap_or_default(),
            new: first_of.map(|it| it.new.clone()).unwrap_or_default(),
            note: Some(note(clash, sides)),
            is_swept: true,
            ..Touched::default()
        };
        let describe = |clash: &Clash, sides: Vec<Side>| {
            let (Range { start, end }, Stretch { old, new }) =
                (clash.extent.clone(), changed.around(clash.extent.clone()));
            let replaces =
                |it: &Stretch| it.new.len() > 1 && !it.old.is_empty() && it.old.start < end && start < it.old.end;
            let parties = Vec::from_iter(clash.seals.iter().map(|&at| seals[at]));
            let deleted =
                Version::from_iter(changed.touching(&clash.extent).iter().flat_map(|it| text.ids(it.old.clone())));
            let (ids, garbled) = (text.ids(start..end), garbled_words(text, start..end, &parties));
            let is_loosened = parties.iter().flat_map(|it| it.passage.all_runs()).any(|run| deleted.touches(run.ids));
            let disputes = parties.iter().filter(|it| matches!(it.demand, Demand::Disputed(_)));
            let marked = Version::from_iter(disputes.clone().flat_map(|it| &it.passage.runs).map(|run| run.ids));
            // A dispute lasts while any of its characters does, so what it has needs no other seal.
            let held = Stretches::from_iter(disputes.clone().filter_map(|it| it.passage.remains(text)));
            let is_held = disputes.clone().count() == parties.len()
                || held.touching(&clash.extent).iter().any(|it| covers(it, &clash.extent))
                    && text.words(start..end).all(|(at, word)| {
                        !garbled.contains(&word) || text.ids(at).into_iter().any(|it| marked.touches(it))
                    });
            let is_first = marked.spans().all(|it| text.has_all(it));
            let is_a_key = changed.touching(&clash.extent).iter().all(|it| it.old.len() <= 1);
            let is_cut = start == end && is_loosened || ids.iter().any(|&it| deleted.touches(it));
            let needs_a_mark = start < end && (is_loosened || is_cut) && !is_held;
            let cut = match is_a_key {
                true => (is_cut && is_first || needs_a_mark).then_some(Cause::Key),
                false => is_cut.then_some(Cause::Cut),
            };
            Touched {
                mark: needs_a_mark.then(|| mark(text, start..end, &marked.without(&deleted), parties[0].edit)),
                note: (is_settling || !changed.types_a_key())
                    .then(|| note(clash, sides.clone()).of_the_first_cut(is_first)),
                parts: notes_of_parts(text, changed, &clash.extent, parties[0].edit),
                cut: if is_settling { Some(Cause::Choice) } else { cut },
                is_a_key,
                ids,
                garbled,
                sides,
                words: [old.start..start, start..end, end..old.end].map(|range| text.slice(range)),
                new,
                is_typed_anew: changed.touching(&clash.extent).iter().any(replaces),
                is_whole_line: changed
                    .touching(&clash.extent)
                    .iter()
                    .any(|it| replaces(it) && text.is_whole_lines(it.old.clone())),
                seals: clash.seals.iter().map(|&at| among[at]).collect(),
                is_swept: false,
            }
        };
        let stretch_around = |Clash { extent, .. }: &Clash| {
            changed.touching(extent).first().filter(|it| it.old.start < extent.start && extent.end < it.old.end)
        };
        let (mut sides, mut all) = (choices_of_each(text, seals, &touched).map(|it| it.carried()), Vec::new());
        for group in touched.chunk_by(|a, b| stretch_around(a) == stretch_around(b)) {
            let mut stretch = stretch_around(&group[0]).filter(|it| {
                group.len() > FEW_IN_A_STRETCH && group.len() * (it.old.len() + it.new.len()) > MOST_COMPARED
            });
            let is_swept = stretch.is_some();
            for (clash, sides) in group.iter().zip(&mut sides) {
                all.push(if is_swept { sweep(clash, sides, stretch.take()) } else { describe(clash, sides) });
            }
        }
        all
    }

    /// The seals that go, those that come, and the note that the edit leaves.
    ///
    /// A conflict's extent follows from the characters that its seals name, and people who are apart may each delete some of those.
    /// So once one is deleted, the passage gets a seal that marks whatever is left of it.
    pub fn after(mut self, text: Text, all: &[&Seal], edit: Id, seen: Index) -> (Vec<usize>, Vec<Seal>, Option<Note>) {
        if self.is_swept {
            let is_typed_anew = !self.new.is_empty() && share_a_word(&self.words[1], &text.slice(self.new.clone()));
            let mark = is_typed_anew.then(|| dispute(text, self.new, Vec::new(), edit, seen));
            return (self.seals, Vec::from_iter(mark), self.note.map(|it| it.left_by(edit, seen)));
        }
        let (mark, note, cut) = (self.mark.take(), self.note.take(), self.cut);
        let (is_left, is_deleted) = (self.is_left(text), self.new.is_empty());
        let is_the_last_key = !is_left && self.words[1].contains(|c: char| !c.is_whitespace());
        let (gone, new) = self.replace(text, all, edit, seen).unwrap_or_default();
        let is_replaced = !gone.is_empty() && new.is_none() && !is_deleted;
        let cause = if is_replaced { Some(Cause::Choice) } else { cut.or(is_the_last_key.then_some(Cause::Key)) };
        let mark = mark.filter(|_| gone.is_empty() && is_left);
        (
            gone,
            new.into_iter().chain(mark).collect(),
            note.zip(cause).map(|(note, cause)| note.caused_by(cause).left_by(edit, seen)),
        )
    }

    fn is_left(&self, text: Text) -> bool {
        notes::is_left(text, &self.ids)
    }

    /// The seals that go, if any do, and the one that takes their place. None does if the edit has chosen a side.
    fn replace(self, text: Text, all: &[&Seal], edit: Id, seen: Index) -> Option<(Vec<usize>, Option<Seal>)> {
        let is_left = self.is_left(text);
        let Touched {
            seals,
            mut sides,
            words: [before, merged, after],
            garbled,
            new,
            is_typed_anew,
            is_whole_line,
            is_a_key,
            ..
        } = self;
        let now = text.slice(new.clone());
        let middle = now.strip_prefix(&before).and_then(|rest| rest.strip_suffix(&after));
        // Where a side's seals say nothing, it reads as the merged text does, garbled words and all.
        let is_sound = |middle: &&str| *middle != merged && !middle.split(ends_word).any(|word| garbled.contains(word));
        let parties = Vec::from_iter(seals.iter().map(|&at| all[at]));
        let leaves_a_doubt = || {
            unproved_words(text, new.clone(), &parties).iter().any(|word| merged.split(ends_word).any(|it| it == word))
        };
        if middle.filter(is_sound).is_some_and(|it| sides.iter().any(|side| side.text == it) && !leaves_a_doubt()) {
            return Some((seals, None));
        }
        sides.truncate(MOST_SIDES_CARRIED);
        // Text that has nothing of the old is its author's own.
        let old = [&*before, &merged, &after].concat();
        if !is_typed_anew || !(!merged.is_empty() && now.contains(&merged) || is_whole_line && share_a_word(&old, &now))
        {
            let left = conflicts::find(text, &parties);
            // It reads as one side had it, though that side is known only in part, or the edit has gone beyond the passage.
            let mut sealed = parties
                .iter()
                .filter(|it| !it.is_answer && !it.only_marks() && it.judge(text) != Verdict::Spent)
                .peekable();
            let stands = |seal: &&Seal| {
                matches!(seal.judge(text), Verdict::Intact(_)) && seal.passage.added().all(|ids| text.has_all(ids))
            };
            let has_garble = || text.words(new.clone()).any(|(_, word)| garbled.contains(&word));
            if sealed.peek().is_some() && sealed.all(stands) && !has_garble() {
                let is_intact = |&at: &usize| !all[at].is_answer && matches!(all[at].judge(text), Verdict::Intact(_));
                return Some((seals.into_iter().filter(|at| !is_intact(at)).collect(), None));
            }
            // A correction can take a seal's last character, and with it that side.
            let has_all_sides = |it: &Clash| {
                let left = it.sides(text, &Vec::from_iter(seals.iter().map(|&at| all[at])));
                it.extent == new && sides.iter().all(|side| left.contains(side))
            };
            let is_within = before.is_empty() && after.is_empty() && text.to_word_ends(new.clone()) == new;
            let is_a_word =
                (1..=SHORT_CONFLICT).contains(&new.len()) && ![&merged, &now].iter().any(|it| it.contains(ends_word));
            // In a longer conflict, a wording goes with its passage. To carry it would quote all the rest once for each side.
            let is_lost = |seal: &&Seal| {
                !seal.only_marks()
                    && seal.judge(text) == Verdict::Spent
                    && (new.len() <= SHORT_CONFLICT
                        || new.len() <= LONGEST_CHOSEN && seal.passage.place(text).is_some())
            };
            let has_lost_a_side = is_a_word && !left.is_empty() && !left.iter().any(has_all_sides)
                || !is_a_key && is_left && parties.iter().any(is_lost);
            if is_within && has_lost_a_side {
                return Some((seals, Some(dispute(text, new, after_an_edit(sides, &merged, &now), edit, seen))));
            }
            let is_bare =
                |(place, word): &(_, _)| garbled.contains(word) && !left.iter().any(|it| covers(&it.extent, place));
            let extent = hull(text.words(new).filter(is_bare).map(|(place, _)| place))?;
            let seals = seals.into_iter().filter(|&at| !matches!(all[at].demand, Demand::Disputed(_))).collect();
            let mut sides = Clash { extent: extent.clone(), seals }.choices(text, all).carried();
            sides.retain(|side| {
                !side.is_partial
                    && side.text.len() <= LONGEST_SIDE_OF_A_REMNANT
                    && side.text != text.slice(extent.clone())
            });
            sides.truncate(MOST_SIDES_CARRIED);
            return Some((Vec::new(), Some(dispute(text, extent, sides, edit, UNCUT))));
        }
        let same = now.match_indices(&merged).map(|(at, _)| at).filter(|_| !merged.is_empty());
        let bytes = match same.min_by_key(|at| at.abs_diff(before.len())) {
            Some(at) => at..at + merged.len(),
            None => {
                let (head, tail) = common_words(&old, &now);
                let (head, tail) = (head.min(before.len()), tail.min(after.len()));
                for side in &mut sides {
                    side.text = [&before[head..], &side.text, &after[..after.len() - tail]].concat();
                }
                sides = after_an_edit(sides, &old[head..old.len() - tail], &now[head..now.len() - tail]);
                head..now.len() - tail
            }
        };
        let [start, end] = [bytes.start, bytes.end].map(|at| new.start + now[..at].chars().count());
        Some((seals, Some(dispute(text, start..end, sides, edit, seen))))
    }
}
