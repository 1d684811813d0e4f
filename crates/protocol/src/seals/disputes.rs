//! Seals that are broken from the start, and so carry every side's wording themselves.
//!
//! One comes of a late edit whose client found the passage changed. Another comes of typing a conflict's text anew, as an
//! import does with a whole line: the old seals would lose their characters, and the wrong number would stay. So it is
//! with any edit that takes a conflict off a word that nobody wrote, and leaves that word.

use super::changed::{Changed, Stretch};
use super::choices::after_an_edit;
use super::conflicts::{self, Clash};
use super::crossing::A_WORD;
use super::kept::UNCUT;
use super::passage::Origins;
use super::seal::{Demand, Seal};
use super::text::{Text, common_words, covers, ends_word, hull};
use super::wording;
use crate::api::{self, Side};
use crate::change::Index;
use crate::identity::PeerId;
use driftline_text::{Id, Span, Version};
use std::collections::BTreeSet;
use std::ops::Range;

const LONGEST_WORDING_BYTES: usize = 64 << 10;
const MOST_SIDES_CARRIED: usize = 6;
/// A conflict with more is not likely to lose them all.
const MOST_SEALS_TO_MARK_WORDS: usize = 24;
const LONGEST_SIDE_OF_A_REMNANT: usize = 64;

pub fn dispute(text: Text, range: Range<usize>, mut sides: Vec<Side>, edit: Id, seen: Index) -> Seal {
    for side in sides.iter_mut().filter(|side| side.text.len() > LONGEST_WORDING_BYTES) {
        side.text.replace_range(side.text.floor_char_boundary(LONGEST_WORDING_BYTES).., "…");
        side.is_partial = true;
    }
    Seal::new(text, range, &Origins::default(), Demand::Disputed(sides), edit, seen)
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
        side(older.take(same + 1).last().filter(|_| has_added).map(|id| id.stream), rival)
    });
    let sides = [side(Some(ids.start.stream), &passage.text)].into_iter().chain(rival).collect();
    Some(Err(dispute(text, start..end, sides, ids.start.plus(ids.len - 1), seen)))
}

/// Of the conflict that these seals make in this `extent`.
fn garbled_words(text: Text, extent: Range<usize>, seals: &[&Seal]) -> BTreeSet<String> {
    let mut words = wording::strange_words(text, extent, seals);
    let is_in_one_piece =
        |at: &Range<usize>| at.start > 0 && at.end < text.len() && text.ids(at.start - 1..at.end + 1).len() == 1;
    words.retain(|(place, _)| !is_in_one_piece(place));
    // Once a rival has answered, a word of which no passage has any has been typed in since, and is its typist's.
    if seals
        .iter()
        .any(|answer| answer.is_answer && seals.iter().all(|it| it.is_answer || it.author() != answer.author()))
    {
        let known = Version::from_iter(seals.iter().flat_map(|seal| seal.passage.all_runs()).map(|run| run.ids));
        words.retain(|(place, _)| text.ids(place.clone()).into_iter().any(|ids| known.touches(ids)));
    }
    words.into_iter().map(|(_, word)| word).collect()
}

/// A conflict that an edit is about to touch.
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
    /// The edit deletes a character that one of its seals names.
    is_loosened: bool,
    /// All that it takes to show it again, if the edit deletes all of it.
    pub dormant: Option<Seal>,
}

impl Touched {
    /// Those that `matter`, of the conflicts that the seals at the places `among` make.
    pub fn all(
        text: Text,
        seals: &[&Seal],
        among: &[usize],
        changed: &Changed,
        matter: impl Fn(&Range<usize>) -> bool,
    ) -> Vec<Touched> {
        let seals = &Vec::from_iter(among.iter().map(|&at| seals[at]));
        let touched = conflicts::find(text, seals).into_iter().filter(|it| matter(&it.extent));
        let describe = |clash: Clash| {
            let (Range { start, end }, Stretch { old, new }) =
                (clash.extent.clone(), changed.around(clash.extent.clone()));
            let replaces =
                |it: &Stretch| it.new.len() > 1 && !it.old.is_empty() && it.old.start < end && start < it.old.end;
            let parties = Vec::from_iter(clash.seals.iter().map(|&at| seals[at]));
            let sides = clash.choices(text, seals).carried();
            let is_deleted =
                start < end && changed.touching(&clash.extent).iter().any(|it| covers(&it.old, &clash.extent));
            let is_garbled = sides.iter().all(|side| side.text != text.slice(start..end));
            let deleted =
                Version::from_iter(changed.touching(&clash.extent).iter().flat_map(|it| text.ids(it.old.clone())));
            Touched {
                is_loosened: parties.iter().flat_map(|it| it.passage.all_runs()).any(|run| deleted.touches(run.ids)),
                dormant: (is_deleted && is_garbled)
                    .then(|| dispute(text, start..end, sides.clone(), parties[0].edit, UNCUT)),
                garbled: garbled_words(text, start..end, &parties),
                sides,
                words: [old.start..start, start..end, end..old.end].map(|range| text.slice(range)),
                new,
                is_typed_anew: changed.touching(&clash.extent).iter().any(replaces),
                is_whole_line: changed
                    .touching(&clash.extent)
                    .iter()
                    .any(|it| replaces(it) && text.is_whole_lines(it.old.clone())),
                seals: clash.seals.iter().map(|&at| among[at]).collect(),
            }
        };
        touched.map(describe).collect()
    }

    /// The seals that go, and those that come.
    ///
    /// A conflict's extent follows from the characters that its seals name, and people who are apart may each delete some of those.
    /// So once one is deleted, each garbled word gets a seal of its own.
    pub fn after(self, text: Text, all: &[&Seal], edit: Id, seen: Index) -> (Vec<usize>, Vec<Seal>) {
        // A dispute lasts while any of its characters does, so the words that it has need no other seal.
        let (disputes, others): (Vec<&Seal>, Vec<_>) =
            self.seals.iter().map(|&at| all[at]).partition(|it| matches!(it.demand, Demand::Disputed(_)));
        let is_due = self.is_loosened && !others.is_empty() && self.seals.len() <= MOST_SEALS_TO_MARK_WORDS;
        let mut words = if is_due { text.words(self.new.clone()) } else { Vec::new() };
        let marked = Version::from_iter(disputes.iter().flat_map(|it| &it.passage.runs).map(|run| run.ids));
        words.retain(|(at, word)| {
            self.garbled.contains(word) && !text.ids(at.clone()).iter().any(|&it| marked.touches(it))
        });
        words.truncate(MOST_SEALS_TO_MARK_WORDS);
        let (gone, new) = self.replace(text, all, edit, seen).unwrap_or_default();
        let replaced = new.as_ref().and_then(|it| it.passage.remains(text));
        words.retain(|(at, _)| gone.is_empty() && !replaced.as_ref().is_some_and(|it| covers(it, at)));
        // Words that stand together share a seal, or one key in a long conflict would publish dozens.
        let mut places = Vec::from_iter(words.into_iter().map(|(at, _)| at));
        places.dedup_by(|next, last| (next.start <= last.end + A_WORD as usize).then(|| last.end = next.end).is_some());
        let marks = places.into_iter().map(|at| dispute(text, at, Vec::new(), edit, UNCUT).without_context());
        (gone, new.into_iter().chain(marks).collect())
    }

    /// The seals that go, if any do, and the one that takes their place. None does if the edit has chosen a side.
    fn replace(self, text: Text, all: &[&Seal], edit: Id, seen: Index) -> Option<(Vec<usize>, Option<Seal>)> {
        let Touched {
            seals,
            mut sides,
            words: [before, merged, after],
            garbled,
            new,
            is_typed_anew,
            is_whole_line,
            ..
        } = self;
        let now = text.slice(new.clone());
        let middle = now.strip_prefix(&before).and_then(|rest| rest.strip_suffix(&after));
        // Where a side's seals say nothing, it reads as the merged text does, garbled words and all.
        let is_sound = |middle: &&str| *middle != merged && !middle.split(ends_word).any(|word| garbled.contains(word));
        if middle.filter(is_sound).is_some_and(|middle| sides.iter().any(|side| side.text == middle)) {
            return Some((seals, None));
        }
        sides.truncate(MOST_SIDES_CARRIED);
        // Text that has nothing of the old is its author's own.
        let old = [&*before, &merged, &after].concat();
        let shares_a_word =
            || !BTreeSet::from_iter(old.split_whitespace()).is_disjoint(&now.split_whitespace().collect());
        if !is_typed_anew || !(!merged.is_empty() && now.contains(&merged) || is_whole_line && shares_a_word()) {
            let left = conflicts::find(text, &Vec::from_iter(seals.iter().map(|&at| all[at])));
            // A correction can take a seal's last character, and with it that side.
            let has_all_sides = |it: &Clash| {
                let left = it.sides(text, &Vec::from_iter(seals.iter().map(|&at| all[at])));
                it.extent == new && sides.iter().all(|side| left.contains(side))
            };
            let is_within = before.is_empty() && after.is_empty() && text.to_word_ends(new.clone()) == new;
            let is_a_word = !now.is_empty() && ![&merged, &now].iter().any(|it| it.contains(ends_word));
            if is_within && is_a_word && !left.is_empty() && !left.iter().any(has_all_sides) {
                return Some((seals, Some(dispute(text, new, after_an_edit(sides, &merged, &now), edit, seen))));
            }
            let is_bare =
                |(place, word): &(_, _)| garbled.contains(word) && !left.iter().any(|it| covers(&it.extent, place));
            let extent = hull(text.words(new).into_iter().filter(is_bare).map(|(place, _)| place))?;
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
