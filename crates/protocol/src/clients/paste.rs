//! A patch that replaces text with much the same text, as a paste over a selection does, changes only the words that differ.
//!
//! The rest keeps its ids. If it were typed anew, it would bring back whatever a colleague had deleted from it meanwhile, and
//! stand twice if two people pasted. `web/src/sync/paste.ts` does the same for the page, which must know the ids that it types.

use crate::api::Rejection;
use crate::common::{Stretch, common};
use crate::seals::ends_word;
use driftline_text::Splice;
use std::cmp::Reverse;
use std::ops::Range;

/// Stands for a character that the client saw, and that has been deleted since. No text is kept of those.
pub(super) const GONE: char = '\u{fffe}';
/// In bytes. Longer stretches of changed lines are compared only at their ends.
const LONGEST_REWORDED: usize = 1 << 20;
/// So that one change can hold the edit. The longest stay.
const MOST_KEPT: usize = 2000;

pub(super) fn is_a_replacement(patch: &Splice) -> bool {
    patch.deleted > 0 && !patch.inserted.is_empty()
}

/// `seen` gives a range of the text that the client saw. Fails if a paste would type where text has been deleted since.
pub(super) fn narrowed(
    patches: Vec<Splice>,
    mut seen: impl FnMut(Range<usize>) -> Option<String>,
) -> Result<Vec<Splice>, Rejection> {
    let (mut earlier, mut all) = (Vec::new(), Vec::new());
    for patch in patches {
        let range = patch.position..patch.position + patch.deleted;
        let old = is_a_replacement(&patch).then(|| seen(before(&earlier, range.clone())?)).flatten();
        earlier.push((range, patch.inserted.chars().count()));
        let (old, new) = (old.unwrap_or_default(), &*patch.inserted);
        let kept = if old.is_empty() { Vec::new() } else { unchanged(&old, new) };
        if kept.is_empty() {
            all.push(patch);
            continue;
        }
        let (mut position, mut done) = (patch.position, (0, 0));
        for next in kept.into_iter().chain([Stretch { old: old.len()..old.len(), new: new.len()..new.len() }]) {
            let (deleted, inserted) = (&old[done.0..next.old.start], &new[done.1..next.new.start]);
            if !inserted.is_empty() && deleted.matches(GONE).count() > inserted.matches(GONE).count() {
                return Err(Rejection::BaseTooOld);
            } else if deleted != inserted {
                all.push(Splice { position, deleted: deleted.chars().count(), inserted: inserted.into() });
            }
            position += new[done.1..next.new.end].chars().count();
            done = (next.old.end, next.new.end);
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

/// The bytes that stay, from left to right: whole lines, and then words among the lines that differ.
fn unchanged(old: &str, new: &str) -> Vec<Stretch> {
    let mut lines = shared(old, new, |text| text.split_inclusive('\n').collect());
    lines.retain(|it| words_in(&old[it.old.clone()]) > 0);
    let (mut kept, mut done) = (Vec::new(), (0, 0));
    for next in lines.into_iter().chain([Stretch { old: old.len()..old.len(), new: new.len()..new.len() }]) {
        let words = unchanged_words(&old[done.0..next.old.start], &new[done.1..next.new.start]);
        kept.extend(words.into_iter().map(|it| moved(it, done)));
        done = (next.old.end, next.new.end);
        kept.extend(Some(next).filter(|it| !it.old.is_empty()));
    }
    kept.sort_by_key(|it| Reverse(it.old.len()));
    kept.truncate(MOST_KEPT);
    kept.sort_by_key(|it| it.old.start);
    kept
}

/// Two wordings share some words by chance. So any but those at their ends stay only if half of the shorter one does.
fn unchanged_words(old: &str, new: &str) -> Vec<Stretch> {
    let alike = |(a, b): (&str, &str)| (a == b).then_some(a.len());
    let head: usize = tokens(old).zip(tokens(new)).map_while(alike).sum();
    let tail: usize = tokens(&old[head..]).rev().zip(tokens(&new[head..]).rev()).map_while(alike).sum();
    let (old_middle, new_middle) = (&old[head..old.len() - tail], &new[head..new.len() - tail]);
    let mut inner = match old_middle.len().max(new_middle.len()) <= LONGEST_REWORDED {
        true => shared(old_middle, new_middle, |text| tokens(text).collect()),
        false => Vec::new(),
    };
    inner.retain(|it| words_in(&old_middle[it.old.clone()]) > 0);
    let at_the_ends = words_in(&old[..head]) + words_in(&old[old.len() - tail..]);
    let all = at_the_ends + inner.iter().map(|it| words_in(&old_middle[it.old.clone()])).sum::<usize>();
    if 2 * all < words_in(old).min(words_in(new)) {
        inner.clear();
    }
    if at_the_ends == 0 && inner.is_empty() {
        return Vec::new();
    }
    let last = Stretch { old: old.len() - tail..old.len(), new: new.len() - tail..new.len() };
    let all = [Stretch::whole(head, head)].into_iter().chain(inner.into_iter().map(|it| moved(it, (head, head))));
    all.chain([last]).filter(|it| !it.old.is_empty()).collect()
}

/// The bytes of the stretches that two texts have in common, if both are `divided` so.
fn shared(old: &str, new: &str, divided: fn(&str) -> Vec<&str>) -> Vec<Stretch> {
    let (olds, news, mut all) = (divided(old), divided(new), Vec::<Stretch>::new());
    let place = |part: &str, whole: &str| {
        let start = part.as_ptr().addr() - whole.as_ptr().addr();
        start..start + part.len()
    };
    for (old, new) in common(&olds, &news).into_iter().map(|(a, b)| (place(olds[a], old), place(news[b], new))) {
        match all.last_mut().filter(|last| (last.old.end, last.new.end) == (old.start, new.start)) {
            Some(last) => (last.old.end, last.new.end) = (old.end, new.end),
            None => all.push(Stretch { old, new }),
        }
    }
    all
}

fn moved(Stretch { old, new }: Stretch, by: (usize, usize)) -> Stretch {
    Stretch { old: old.start + by.0..old.end + by.0, new: new.start + by.1..new.end + by.1 }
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
        narrowed(patches, |range| Some(text.chars().take(range.end).skip(range.start).collect()))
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
        let old = format!("Go\n{}open it\nSet 700\n", GONE.to_string().repeat(6));
        assert_eq!(paste(&old, "Go\nNever open it\nSet 750\n"), Err(Rejection::BaseTooOld));
        assert!(["Go\nSet 700\n", "Other words"].iter().all(|new| paste(&old, new).is_ok()));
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
