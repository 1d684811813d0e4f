//! The lines that a replacement leaves as they are, found in memory that does not grow with their number.

use crate::common::{Stretch, common_within};
use crate::seals::ends_word;
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::hash::BuildHasher;
use std::ops::Range;

/// So many lines of both texts are compared at once. Each takes about 100 bytes.
const MOST_LINES: usize = 500_000;
/// Larger texts are first compared in blocks of whole lines, whose lengths in bytes are about these.
const BLOCK: Range<usize> = 256..16 << 10;
/// A block ends at one line in so many, going by the bytes before it. So an insertion moves only the ends near it.
const LINES_BETWEEN_ENDS: u64 = 32;
const BYTES_BEFORE_AN_END: usize = 64;
const FILTER_BITS: usize = 1 << 26;

/// Their bytes, from left to right. None if too many lie scattered among changed ones.
pub(super) fn unchanged_lines(old: &str, new: &str, steps: &mut u64) -> Option<Vec<Stretch>> {
    let are_few = |texts: [&str; 2]| texts.into_iter().flat_map(lines).nth(MOST_LINES).is_none();
    let same = if are_few([old, new]) { Vec::new() } else { shared([old, new], [old, new].map(blocks), steps) };
    let (mut all, mut done) = (Vec::new(), (0, 0));
    for next in same.into_iter().chain([Stretch { old: old.len()..old.len(), new: new.len()..new.len() }]) {
        let gap = [&old[done.0..next.old.start], &new[done.1..next.new.start]];
        let [head, tail] = if are_few(gap) { [0, 0] } else { common_ends(gap) };
        let middle = gap.map(|text| &text[head..text.len() - tail]);
        let parts = if are_few(middle) { middle.map(|text| lines(text).collect()) } else { lines_of_both(middle)? };
        extend(&mut all, moved(Stretch::whole(head, head), done));
        shared(gap, parts, steps).into_iter().for_each(|it| extend(&mut all, moved(it, done)));
        let next = Stretch { old: next.old.start - tail..next.old.end, new: next.new.start - tail..next.new.end };
        done = (next.old.end, next.new.end);
        extend(&mut all, next);
    }
    all.retain(|it| old[it.old.clone()].contains(|c| !ends_word(c)));
    Some(all)
}

fn lines(text: &str) -> impl DoubleEndedIterator<Item = &str> {
    text.split_inclusive('\n')
}

/// The bytes of the lines with which both begin, and end.
fn common_ends([old, new]: [&str; 2]) -> [usize; 2] {
    let alike = |(a, b): (&str, &str)| (a == b).then_some(a.len());
    let head = lines(old).zip(lines(new)).map_while(alike).sum();
    [head, lines(&old[head..]).rev().zip(lines(&new[head..]).rev()).map_while(alike).sum()]
}

/// Those that repeat are left out, since they could be paired out of step.
fn blocks(text: &str) -> Vec<&str> {
    let (mut all, mut start, mut end) = (Vec::new(), 0, 0);
    for line in lines(text) {
        end += line.len();
        let is_an_end = || {
            FxBuildHasher.hash_one(&text.as_bytes()[end - BYTES_BEFORE_AN_END..end]).is_multiple_of(LINES_BETWEEN_ENDS)
        };
        if end == text.len() || end - start >= BLOCK.end || end - start >= BLOCK.start && is_an_end() {
            all.push(&text[std::mem::replace(&mut start, end)..end]);
        }
    }
    let mut counts = FxHashMap::<&str, u32>::default();
    all.iter().for_each(|block| *counts.entry(block).or_default() += 1);
    all.retain(|block| counts[block] == 1);
    all
}

/// The lines of each text that the other may have too. None if those are still too many.
fn lines_of_both([old, new]: [&str; 2]) -> Option<[Vec<&str>; 2]> {
    let bit = |line: &str| FxBuildHasher.hash_one(line) as usize % FILTER_BITS;
    let both = [[old, new], [new, old]].map(|[text, other]| {
        let mut filter = vec![0u8; FILTER_BITS / 8];
        lines(other).map(bit).for_each(|it| filter[it / 8] |= 1 << (it % 8));
        let is_shared = |line: &&str| filter[bit(line) / 8] & 1 << (bit(line) % 8) != 0;
        Vec::from_iter(lines(text).filter(is_shared).take(MOST_LINES + 1))
    });
    Some(both).filter(|[old, new]| old.len() + new.len() <= MOST_LINES)
}

/// The bytes of the stretches that two texts have in common among these parts of theirs.
pub(super) fn shared([old, new]: [&str; 2], [olds, news]: [Vec<&str>; 2], steps: &mut u64) -> Vec<Stretch> {
    let place = |part: &str, whole: &str| {
        let start = part.as_ptr().addr() - whole.as_ptr().addr();
        start..start + part.len()
    };
    let mut all = Vec::new();
    for (a, b) in common_within(&olds, &news, steps) {
        extend(&mut all, Stretch { old: place(olds[a], old), new: place(news[b], new) });
    }
    all
}

fn extend(all: &mut Vec<Stretch>, next: Stretch) {
    match all.last_mut().filter(|last| (last.old.end, last.new.end) == (next.old.start, next.new.start)) {
        Some(last) => (last.old.end, last.new.end) = (next.old.end, next.new.end),
        None => all.push(next),
    }
}

pub(super) fn moved(Stretch { old, new }: Stretch, by: (usize, usize)) -> Stretch {
    Stretch { old: old.start + by.0..old.end + by.0, new: new.start + by.1..new.end + by.1 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    /// How many bytes stay, if that is found in little memory.
    fn kept(old: &str, new: &str) -> Option<usize> {
        let mut lines = None;
        let heap = allocation_counter::measure(|| lines = unchanged_lines(old, new, &mut 100_000_000));
        assert!(heap.bytes_max < 40 << 20, "{heap:?}");
        assert!(lines.iter().flatten().all(|it| old[it.old.clone()] == new[it.new.clone()]));
        Some(lines?.iter().map(|it| it.old.len()).sum())
    }

    #[test]
    fn millions_of_lines_are_compared_in_little_memory() {
        let rng = &mut SmallRng::seed_from_u64(1);
        let mut column =
            |values: u32| String::from_iter((0..1_400_000).map(|_| format!("{}\n", rng.random_range(0..values))));
        for values in [2, 10, 300, u32::MAX] {
            let old = column(values);
            let middle = old[..old.len() / 2].rfind('\n').unwrap() + 1;
            let new = format!("first\n{}middle\n{}last\n", &old[..middle], &old[middle..]);
            assert_eq!([kept(&old, &new), kept(&old, "x")], [Some(old.len()), Some(0)], "{values}");
        }
        let zeros = column(1);
        assert_eq!(kept(&zeros, &format!("{}1\n{}", &zeros[..1000], &zeros[1000..])), Some(zeros.len()));
        assert_eq!([kept(&zeros, &format!("1\n{zeros}1\n")), kept(&column(10), &column(10))], [None, None]);
        let other = column(u32::MAX).replace('\n', "x\n");
        assert_eq!(kept(&format!("{}same\n", column(u32::MAX)), &format!("same\n{other}")), Some(5));
    }
}
