//! A patch that replaces text with much the same text, as a paste over a selection does, changes only the words that differ.
//!
//! The rest keeps its ids. If it were typed anew, it would bring back whatever a colleague had deleted from it meanwhile, and
//! stand twice if two people pasted. `web/src/sync/paste.ts` does the same for the page, which must know the ids that it types.

use super::unchanged::{moved, shared, unchanged_lines};
use crate::api::Rejection;
use crate::common::Stretch;
use crate::seals::ends_word;
use driftline_text::Splice;
use std::cmp::Reverse;
use std::ops::Range;

/// Stands for a character that the client saw, and that has been deleted since.
const GONE: char = '\u{fffe}';

/// As many as an edit may have patches, and those that its [`Budget`] adds.
const MOST_SPLICES: usize = 12_000;
/// In bytes. Of a longer stretch of changed lines, only a sample is compared word by word.
const LONGEST_REWORDED: usize = 1 << 20;
const SAMPLE: usize = 4 << 10;

/// What one edit may spend on keeping the words of lines that it changes. Beyond that, such lines keep only their ends.
struct Budget {
    /// To compare.
    bytes: usize,
    /// To keep. Each makes one splice more.
    stretches: usize,
    /// For [`common_within`].
    steps: u64,
}

impl Budget {
    const OF_AN_EDIT: Budget = Budget { bytes: 4 << 20, stretches: 2000, steps: 100_000_000 };
}

/// A range of the text that the client saw.
#[derive(Default)]
pub(super) struct Seen {
    pub(super) text: String,
    /// Some of it has been deleted since. The text may have a [`GONE`] of its own.
    has_gone: bool,
}

impl Seen {
    pub(super) fn push_gone(&mut self, len: usize) {
        self.text.extend(std::iter::repeat_n(GONE, len));
        self.has_gone |= len > 0;
    }
}

pub(super) fn is_a_replacement(patch: &Splice) -> bool {
    patch.deleted > 0 && !patch.inserted.is_empty()
}

/// Fails if a replacement would type anything, and text in its range has been deleted since: what it types may be that text,
/// wherever it stands. It also fails if it differs from the text in too many places to keep what lies between.
pub(super) fn narrowed(
    patches: Vec<Splice>,
    mut seen: impl FnMut(Range<usize>) -> Option<Seen>,
) -> Result<Vec<Splice>, Rejection> {
    let (mut earlier, mut all) = (Vec::new(), Vec::new());
    let (mut budget, mut steps_for_lines) = (Budget::OF_AN_EDIT, Budget::OF_AN_EDIT.steps);
    for patch in patches {
        let range = patch.position..patch.position + patch.deleted;
        let old = is_a_replacement(&patch).then(|| seen(before(&earlier, range.clone())?)).flatten();
        earlier.push((range, patch.inserted.chars().count()));
        let Some(Seen { text: old, has_gone }) = old else {
            all.push(patch);
            continue;
        };
        let (new, first) = (&*patch.inserted, all.len());
        let lines = unchanged_lines(&old, new, &mut steps_for_lines).ok_or(Rejection::TooScattered)?;
        let (mut position, mut done) = (patch.position, (0, 0));
        for next in with_unchanged_words(&old, new, lines, &mut budget)?.into_iter().chain([end_of(&old, new)]) {
            let (deleted, inserted) = (&old[done.0..next.old.start], &new[done.1..next.new.start]);
            if deleted != inserted {
                all.push(Splice { position, deleted: deleted.chars().count(), inserted: inserted.into() });
            }
            position += new[done.1..next.new.end].chars().count();
            done = (next.old.end, next.new.end);
        }
        if has_gone && (new.contains(GONE) || all[first..].iter().any(|it| !it.inserted.is_empty())) {
            return Err(Rejection::BaseTooOld);
        } else if steps_for_lines == 0 || all.len() > MOST_SPLICES {
            return Err(Rejection::TooScattered);
        }
    }
    Ok(all)
}

/// Where `range` was before the `earlier` patches, each of which put so many characters in a range. None if one lies in it.
fn before(earlier: &[(Range<usize>, usize)], range: Range<usize>) -> Option<Range<usize>> {
    earlier.iter().rev().try_fold(range, |range, (old, added)| match old.start + added <= range.start {
        true => Some(range.start + old.len() - added..range.end + old.len() - added),
        false => (range.end <= old.start).then_some(range),
    })
}

fn end_of(old: &str, new: &str) -> Stretch {
    Stretch { old: old.len()..old.len(), new: new.len()..new.len() }
}

/// Adds the words that stay among the lines that differ.
fn with_unchanged_words(
    old: &str,
    new: &str,
    lines: Vec<Stretch>,
    budget: &mut Budget,
) -> Result<Vec<Stretch>, Rejection> {
    let (mut kept, mut done) = (Vec::new(), (0, 0));
    for next in lines.into_iter().chain([end_of(old, new)]) {
        let words = unchanged_words(&old[done.0..next.old.start], &new[done.1..next.new.start], budget)?;
        kept.extend(words.into_iter().map(|it| moved(it, done)));
        done = (next.old.end, next.new.end);
        kept.extend(Some(next).filter(|it| !it.old.is_empty()));
    }
    Ok(kept)
}

/// Two wordings share some words by chance. So any but those at their ends stay only if half of the shorter one does.
///
/// Several lines of which two words in three stay are no new wording, but a text with corrections. Those words must all stay.
fn unchanged_words(old: &str, new: &str, budget: &mut Budget) -> Result<Vec<Stretch>, Rejection> {
    let alike = |(a, b): (&str, &str)| (a == b).then_some(a.len());
    let head: usize = tokens(old).zip(tokens(new)).map_while(alike).sum();
    let tail: usize = tokens(&old[head..]).rev().zip(tokens(&new[head..]).rev()).map_while(alike).sum();
    let middles = [&old[head..old.len() - tail], &new[head..new.len() - tail]];
    let (bytes, has_lines) = (middles[0].len().max(middles[1].len()), middles.iter().all(|it| it.contains('\n')));
    let is_sampled = bytes > budget.bytes.min(LONGEST_REWORDED);
    let compared = middles.map(|it| if is_sampled { &it[..it.floor_char_boundary(SAMPLE)] } else { it });
    let mut inner = Vec::new();
    if budget.steps > 0 && (has_lines || budget.stretches > 0 && !is_sampled) && !middles.contains(&"") {
        budget.bytes = budget.bytes.saturating_sub(if is_sampled { SAMPLE } else { bytes });
        inner = shared(compared, compared.map(|text| tokens(text).collect()), &mut budget.steps);
    }
    inner.retain(|it| words_in(&compared[0][it.old.clone()]) > 0);
    let inside: usize = inner.iter().map(|it| words_in(&compared[0][it.old.clone()])).sum();
    let is_corrected = has_lines && inside > 0 && 3 * inside >= 2 * words_in(compared[0]).min(words_in(compared[1]));
    if is_corrected && compared != middles {
        return Err(Rejection::TooScattered);
    }
    let at_the_ends = words_in(&old[..head]) + words_in(&old[old.len() - tail..]);
    if !inner.is_empty() && 2 * (at_the_ends + inside) < words_in(old).min(words_in(new)) {
        inner.clear();
    }
    if at_the_ends == 0 && inner.is_empty() {
        return Ok(Vec::new());
    } else if !is_corrected {
        inner.sort_by_key(|it| Reverse(it.old.len()));
        inner.truncate(budget.stretches);
        inner.sort_by_key(|it| it.old.start);
        budget.stretches -= inner.len();
    }
    let last = Stretch { old: old.len() - tail..old.len(), new: new.len() - tail..new.len() };
    let all = [Stretch::whole(head, head)].into_iter().chain(inner.into_iter().map(|it| moved(it, (head, head))));
    Ok(all.chain([last]).filter(|it| !it.old.is_empty()).collect())
}

/// Each word, and each character between words.
fn tokens(text: &str) -> impl DoubleEndedIterator<Item = &str> {
    let pairs = text.split_inclusive(ends_word).map(|it| it.split_at(it.trim_end_matches(ends_word).len()));
    pairs.flat_map(<[&str; 2]>::from).filter(|it| !it.is_empty())
}

fn words_in(text: &str) -> usize {
    text.split(ends_word).filter(|it| !it.is_empty()).count()
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    fn splice(position: usize, deleted: usize, inserted: &str) -> Splice {
        Splice { position, deleted, inserted: inserted.into() }
    }

    fn narrow(text: &str, patches: Vec<Splice>) -> Result<Vec<Splice>, Rejection> {
        let chars = Vec::from_iter(text.chars());
        narrowed(patches, |range| Some(Seen { text: chars[range].iter().collect(), has_gone: false }))
    }

    fn paste(old: &str, new: &str) -> Result<Vec<Splice>, Rejection> {
        narrow(old, vec![splice(0, old.chars().count(), new)])
    }

    #[test]
    fn only_whole_words_that_differ_are_replaced() {
        assert_eq!(paste("Go\nSet 700 rpm\nEnd\n", "Go\nSet 750 rpm\nEnd\n").unwrap(), [splice(7, 3, "750")]);
        assert_eq!(paste("é 1 b c 2", "é 33 b c 4").unwrap(), [splice(2, 1, "33"), splice(9, 1, "4")]);
        assert_eq!(paste("the same", "the same").unwrap(), []);
    }

    #[test]
    fn another_text_keeps_no_space_or_word_that_it_shares_by_chance() {
        let (old, new) = ("Shut the red valve\n\nNow\n", "Wipe the floor dry\n\nSoon\n");
        assert_eq!(paste(old, new).unwrap(), [splice(0, old.len(), new)]);
    }

    #[test]
    fn a_paste_is_refused_rather_than_type_over_a_delete_that_it_has_not_seen() {
        // What is in brackets has been deleted.
        let over_a_delete = |old: &str, new: &str| {
            let mut seen = Seen::default();
            for (at, part) in old.split(['[', ']']).enumerate() {
                if at % 2 == 0 { seen.text += part } else { seen.push_gone(part.len()) }
            }
            let (deleted, mut seen) = (seen.text.chars().count(), Some(seen));
            narrowed(vec![splice(0, deleted, new)], |_| seen.take())
        };
        for (old, new) in [
            ("Go\n[Never ]open it\nSet 700\n", "Go\nNever open it\nSet 750\n"),
            ("[Open valve 7 at 700 rpm\n]", "Open valve 7 at 750 rpm\n"),
            ("Go\n[Open valve 3\n]", "Shut\nOpen valve 4\n"),
            ("One\n[Brakes: good\n]Two\nBrakes: good\n", "One\nBrakes: good\nTwo\nBrakes: good\nThree\nWorn\n"),
        ] {
            assert_eq!(over_a_delete(old, new), Err(Rejection::BaseTooOld), "{old}");
        }
        assert_eq!(over_a_delete("Go\n[Never ]open it\nSet 700\n", "Go\nSet 700\n").unwrap(), [splice(3, 14, "")]);
    }

    #[test]
    fn a_text_may_have_any_character() {
        assert_eq!(paste("Set \u{fffe}45 psi\n", "Set 48 psi\n").unwrap(), [splice(4, 3, "48")]);
    }

    /// Every other row changes.
    fn paste_rows(count: usize) -> Result<Vec<Splice>, Rejection> {
        let rows = |stock: [u8; 2]| String::from_iter((0..count).map(|n| format!("part {n} stock {}\n", stock[n % 2])));
        paste(&rows([45, 45]), &rows([45, 44]))
    }

    #[test]
    fn no_unchanged_line_is_typed_anew_however_many_lie_between_changed_ones() {
        assert!(paste_rows(20_000).unwrap().iter().all(|it| it.deleted == 2));
        assert_eq!(paste_rows(40_000), Err(Rejection::TooScattered));
    }

    #[test]
    fn nor_are_the_other_words_of_a_text_in_which_each_line_is_corrected() {
        let paste_lines = |count: usize| {
            let lines = |unit: &str| String::from_iter((0..count).map(|n| format!("{n}. Do not vent {unit} gas\n")));
            paste(&lines("psi"), &lines("kPa"))
        };
        assert!(paste_lines(5000).unwrap().iter().all(|it| it.deleted == 3));
        assert_eq!([20_000, 100_000].map(paste_lines), [const { Err(Rejection::TooScattered) }; 2]);
    }

    #[test]
    fn the_patches_of_an_edit_share_one_budget() {
        let row = |value: u32| String::from_iter((0..30).map(|field| format!("f{field} {value} "))) + "\n";
        let (old, new) = (row(100), row(200));
        let patches = Vec::from_iter((0..4000).map(|n| splice(n * old.len(), old.len(), &new)));
        assert_eq!(narrow(&old.repeat(4000), patches).unwrap().len(), 4000 + Budget::OF_AN_EDIT.stretches);
    }

    #[test]
    fn any_patches_give_the_same_text_once_they_are_narrowed() {
        let apply = |text: &str, patches: &[Splice]| {
            let mut text = Vec::from_iter(text.chars());
            patches.iter().for_each(|it| drop(text.splice(it.position..it.position + it.deleted, it.inserted.chars())));
            String::from_iter(text)
        };
        for seed in 0..5000 {
            let rng = &mut SmallRng::seed_from_u64(seed);
            let prose = |rng: &mut SmallRng| -> String {
                (0..rng.random_range(0..40)).map(|_| ['a', 'é', '🐧', ' ', ' ', '\n'][rng.random_range(0..6)]).collect()
            };
            let (text, mut patches) = (prose(rng), Vec::new());
            for _ in 0..3 {
                let len = apply(&text, &patches).chars().count();
                let position = rng.random_range(0..=len);
                patches.push(splice(position, rng.random_range(0..=len - position), &prose(rng)));
            }
            assert_eq!(apply(&text, &narrow(&text, patches.clone()).unwrap()), apply(&text, &patches), "seed {seed}");
        }
    }
}
