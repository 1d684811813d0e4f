//! What two sequences have in common, in about linear time.
//!
//! Myers' algorithm is quadratic where tokens repeat, so it is only ever given a window. Longer sequences are first cut
//! at passages that each has just once.

use imara_diff::{Algorithm, Diff, NoSliderHeuristic, Token};
use std::collections::HashMap;
use std::hash::Hash;
use std::ops::Range;

/// In tokens. Tests make it small, so that their texts count as large.
const WINDOW: usize = if cfg!(test) { 16 } else { 2048 };
/// The lengths of the passages to cut at, in the order in which they are tried.
const PASSAGES: [usize; 3] = [1, 8, 64];

/// An index into the old sequence, and one into the new. In a list of them, both rise.
pub type Pair = (usize, usize);

/// A part of the old sequence, and the part of the new one that stands in its place.
#[derive(Clone, Debug)]
pub struct Stretch {
    /// Indexes into the old sequence.
    pub old: Range<usize>,
    /// Indexes into the new one.
    pub new: Range<usize>,
}

impl Stretch {
    /// All of two sequences that have these lengths.
    pub fn whole(old: usize, new: usize) -> Stretch {
        Stretch { old: 0..old, new: 0..new }
    }

    fn is_one_sided(&self) -> bool {
        self.old.is_empty() || self.new.is_empty()
    }

    /// What lies before each of `pairs`, with that pair, and then what lies after the last.
    pub fn split(self, pairs: impl IntoIterator<Item = Pair>) -> impl Iterator<Item = (Stretch, Option<Pair>)> {
        let (mut from, end) = ((self.old.start, self.new.start), (self.old.end, self.new.end));
        pairs.into_iter().map(Some).chain([None]).map(move |pair| {
            let to = pair.unwrap_or(end);
            let from = std::mem::replace(&mut from, (to.0 + 1, to.1 + 1));
            (Stretch { old: from.0..to.0, new: from.1..to.1 }, pair)
        })
    }

    /// Makes a pair that counts from its start count from that of the sequences.
    fn place(&self, (old, new): Pair) -> Pair {
        (self.old.start + old, self.new.start + new)
    }
}

/// Pairs of equal tokens. Those that each side has just once are paired first, as in patience diff. Otherwise, where all
/// sections have the same lines, to drop the first and add one at the end would look like changing every heading.
pub fn common<T: Hash + Eq>(old: &[T], new: &[T]) -> Vec<Pair> {
    common_within(old, new, &mut { u64::MAX })
}

/// The same, in about so many `steps` of Myers' algorithm. If none are left afterwards, it may have missed any pair.
pub fn common_within<T: Hash + Eq>(old: &[T], new: &[T], steps: &mut u64) -> Vec<Pair> {
    let head = old.iter().zip(new).take_while(|(a, b)| a == b).count();
    let (rest, mut pairs) =
        (Stretch { old: head..old.len(), new: head..new.len() }, Vec::from_iter((0..head).zip(0..)));
    if !rest.is_one_sided() {
        let mut numbers = HashMap::new();
        let [old, new] = [&old[head..], &new[head..]].map(|tokens| {
            Vec::from_iter(tokens.iter().map(|token| {
                let next = numbers.len() as u32;
                *numbers.entry(token).or_insert(next)
            }))
        });
        pairs.extend(cut(&old, &new, &PASSAGES, steps).into_iter().map(|pair| rest.place(pair)));
    }
    pairs
}

/// In how long blocks texts of so many `bytes` are compared, for [`blocks_and_spaces`]. A list of words takes ten times the text.
pub fn block_bytes(bytes: usize) -> usize {
    const MOST_BY_WORDS: usize = 1 << 20;
    const MOST_BLOCKS: usize = 100_000;
    if bytes <= MOST_BY_WORDS { 0 } else { (bytes / MOST_BLOCKS).next_power_of_two() }
}

/// All of a text, as words and single spaces. With `least_bytes`, words are joined into blocks that have so many. The few characters
/// before a space decide whether a block ends there, so that two texts which share a passage soon divide it alike.
pub fn blocks_and_spaces(text: &str, is_space: fn(char) -> bool, least_bytes: usize) -> Vec<&str> {
    let (mut all, mut start, mut recent, mut is_in_a_word) = (Vec::new(), 0, 0u64, false);
    // With a word in every few bytes, a block is then about twice the least.
    let rarity = least_bytes as u64 / 4 + 1;
    for (at, c) in text.char_indices() {
        recent = (recent << 4).wrapping_add(u64::from(c));
        let ends_a_word = std::mem::replace(&mut is_in_a_word, !is_space(c));
        let is_chosen = || (recent.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32).is_multiple_of(rarity);
        if !is_in_a_word && (least_bytes == 0 || ends_a_word && at - start >= least_bytes && is_chosen()) {
            all.extend([&text[start..at], &text[at..at + c.len_utf8()]].into_iter().filter(|it| !it.is_empty()));
            start = at + c.len_utf8();
        }
    }
    all.extend(Some(&text[start..]).filter(|it| !it.is_empty()));
    all
}

/// Pairs of places whose key each side has just once, by their old places.
fn unique<T: Hash + Eq>(old: impl Iterator<Item = T>, new: impl Iterator<Item = T>) -> Vec<Pair> {
    let mut seen: HashMap<T, [(usize, usize); 2]> = HashMap::new();
    old.enumerate().for_each(|(at, key)| {
        let [(count, place), _] = seen.entry(key).or_default();
        (*count, *place) = (*count + 1, at);
    });
    new.enumerate().for_each(|(at, key)| {
        if let Some([_, (count, place)]) = seen.get_mut(&key) {
            (*count, *place) = (*count + 1, at);
        }
    });
    let once = seen.into_values().filter(|[old, new]| old.0 == 1 && new.0 == 1);
    let mut pairs = Vec::from_iter(once.map(|[old, new]| (old.1, new.1)));
    pairs.sort_unstable();
    pairs
}

/// As many of `pairs`, whose old places rise, as can be had with their new places rising too.
pub fn rising(pairs: &[Pair]) -> Vec<Pair> {
    let (mut ends, mut previous) = (Vec::<usize>::new(), Vec::new());
    for (at, pair) in pairs.iter().enumerate() {
        let len = ends.partition_point(|&end| pairs[end].1 < pair.1);
        previous.push(ends[..len].last().copied());
        if len == ends.len() { ends.push(at) } else { ends[len] = at }
    }
    let mut chain = Vec::from_iter(std::iter::successors(ends.last().copied(), |&at| previous[at]).map(|at| pairs[at]));
    chain.reverse();
    chain
}

/// The start is taken first, so that what is added among lines that repeat counts as added after them.
fn with_common_ends<T: Eq>(old: &[T], new: &[T], between: impl FnOnce(&[T], &[T]) -> Vec<Pair>) -> Vec<Pair> {
    let head = old.iter().zip(new).take_while(|(a, b)| a == b).count();
    let tail = common_tail(&old[head..], &new[head..]);
    let middle = Stretch { old: head..old.len() - tail, new: head..new.len() - tail };
    let mut pairs = Vec::from_iter((0..head).zip(0..));
    if !middle.is_one_sided() {
        let found = between(&old[middle.old.clone()], &new[middle.new.clone()]);
        pairs.extend(found.into_iter().map(|pair| middle.place(pair)));
    }
    pairs.extend((middle.old.end..old.len()).zip(middle.new.end..));
    pairs
}

fn common_tail<T: Eq>(old: &[T], new: &[T]) -> usize {
    old.iter().rev().zip(new.iter().rev()).take_while(|(a, b)| a == b).count()
}

fn cut(old: &[u32], new: &[u32], passages: &[usize], steps: &mut u64) -> Vec<Pair> {
    if old.len().max(new.len()) <= WINDOW && passages != PASSAGES {
        return myers(old, new, steps);
    }
    let Some((&len, longer)) = passages.split_first() else { return slide(old, new, steps) };
    let tail = common_tail(old, new);
    let mut anchors = rising(&unique(old[..old.len() - tail].windows(len), new[..new.len() - tail].windows(len)));
    // One line that has moved far must not take the place of all the repeating lines that it has passed.
    let follows = |(a, b): Pair, (c, d): Pair| (c - a).abs_diff(d - b) <= WINDOW;
    if let [only] = anchors[..]
        && !follows((0, 0), only)
        && !follows(only, (old.len(), new.len()))
    {
        anchors.clear();
    }
    let mut pairs = Vec::new();
    for (part, anchor) in Stretch::whole(old.len(), new.len()).split(anchors) {
        let found =
            with_common_ends(&old[part.old.clone()], &new[part.new.clone()], |old, new| cut(old, new, longer, steps));
        pairs.extend(found.into_iter().map(|pair| part.place(pair)).chain(anchor));
    }
    pairs
}

/// Compares a window at a time, and believes only the first half of each.
fn slide(old: &[u32], new: &[u32], steps: &mut u64) -> Vec<Pair> {
    let shared = |tokens: &[u32], others: &[u32]| -> (Vec<usize>, Vec<u32>) {
        let others = std::collections::HashSet::<&u32>::from_iter(others);
        tokens.iter().copied().enumerate().filter(|(_, token)| others.contains(token)).unzip()
    };
    let ((old_places, old), (new_places, new)) = (shared(old, new), shared(new, old));
    let (mut pairs, mut at) = (Vec::new(), (0, 0));
    while at.0 < old.len() && at.1 < new.len() {
        let window = Stretch { old: at.0..old.len().min(at.0 + WINDOW), new: at.1..new.len().min(at.1 + WINDOW) };
        let mut found = myers(&old[window.old.clone()], &new[window.new.clone()], steps);
        found.truncate(1 + found.partition_point(|&(old, new)| old.max(new) < WINDOW / 2));
        at = window.place(found.last().map_or((WINDOW / 2, WINDOW / 2), |&(old, new)| (old + 1, new + 1)));
        pairs.extend(found.into_iter().map(|pair| window.place(pair)));
    }
    pairs.into_iter().map(|(old, new)| (old_places[old], new_places[new])).collect()
}

fn myers(old: &[u32], new: &[u32], steps: &mut u64) -> Vec<Pair> {
    if *steps == 0 {
        return Vec::new();
    }
    // The library makes tables as long as the highest number.
    let mut numbers = [old, new].concat();
    numbers.sort_unstable();
    let token = |number: &u32| Token(numbers.partition_point(|lower| lower < number) as u32);
    let [before, after] = [old, new].map(|numbers| Vec::from_iter(numbers.iter().map(token)));
    let mut diff = Diff::default();
    diff.compute_with(Algorithm::Myers, &before, &after, numbers.len() as u32);
    diff.postprocess_with(&before, &after, NoSliderHeuristic);
    let kept = (0..old.len()).filter(|&at| !diff.is_removed(at as u32));
    let pairs = Vec::from_iter(kept.zip((0..new.len()).filter(|&at| !diff.is_added(at as u32))));
    // It follows each difference along what the two share.
    *steps = steps.saturating_sub((pairs.len() * (old.len() + new.len() - 2 * pairs.len())) as u64);
    pairs
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    /// With Myers' algorithm alone, as the library has it, each of these takes many minutes.
    #[test]
    fn a_million_readings_that_repeat_are_all_found_again() {
        let mut rng = SmallRng::seed_from_u64(1);
        for values in [1, 2, 50] {
            let old = Vec::from_iter((0..1_000_000).map(|_| rng.random_range(0..values)));
            assert_eq!(common(&old, &[&[98], &old[..], &[99]].concat()).len(), old.len());
        }
    }

    #[test]
    fn blocks_are_few_and_an_edit_changes_only_those_near_it() {
        let mut rng = SmallRng::seed_from_u64(1);
        let old = String::from_iter((0..100_000).map(|_| format!("{}°\n", rng.random_range(0..30))));
        let new = format!("One more line.\n{old}");
        let [before, after] = [&old, &new].map(|text| blocks_and_spaces(text, char::is_whitespace, 64));
        assert_eq!([before.concat(), after.concat()], [&*old, &*new]);
        assert!((old.len() / 128..old.len() / 32).contains(&before.len()), "{}", before.len());
        assert!(common(&before, &after).len() + 20 > before.len());
        assert_eq!(blocks_and_spaces(" a  bc\n", char::is_whitespace, 0), [" ", "a", " ", " ", "bc", "\n"]);
    }

    #[test]
    fn pairs_are_equal_and_in_order_and_few_are_missed() {
        for seed in 0..2000 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let values = rng.random_range(1..60);
            let old = Vec::from_iter((0..rng.random_range(1..200)).map(|_| rng.random_range(0..values)));
            let mut new = old.clone();
            new.remove(rng.random_range(0..new.len()));
            new.insert(rng.random_range(0..=new.len()), rng.random_range(0..values));
            let pairs = common(&old, &new);
            assert!(pairs.iter().all(|&(a, b)| old[a] == new[b]), "seed {seed}");
            assert!(pairs.is_sorted_by(|a, b| a.0 < b.0 && a.1 < b.1), "seed {seed}");
            assert!(pairs.len() + 2 * WINDOW >= old.len(), "seed {seed}");
        }
    }
}
