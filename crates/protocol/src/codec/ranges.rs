//! One stream's ranges, spelt out or as their difference from older ones.
//!
//! While a vessel's edits come in, document by document, its streams have a hole for every burst of typing: tens of
//! thousands. Each cut then opens or closes a few, anywhere among them, and must cost only those.

use super::bits::{BitReader, BitWriter};
use super::{Malformed, require};
use smallvec::SmallVec;
use std::ops::Range;

/// The order of the code for the holes and lengths of ranges that are spelt out.
const RANGE_ORDER: u32 = 5;

pub type Ranges<'a> = &'a [Range<u64>];

/// One difference between two lists of edges, which are the starts and ends of their ranges, in order.
struct Hunk {
    /// The edges before it that both have.
    kept: usize,
    dropped: usize,
    /// Places among the new edges.
    added: Range<usize>,
}

fn edge(ranges: Ranges, place: usize) -> Option<u64> {
    ranges.get(place / 2).map(|range| if place.is_multiple_of(2) { range.start } else { range.end })
}

fn hunks<'a>(old: Ranges<'a>, new: Ranges<'a>) -> impl Iterator<Item = Hunk> + 'a {
    let (mut in_old, mut in_new) = (0, 0);
    std::iter::from_fn(move || {
        let kept =
            (0..).take_while(|n| edge(old, in_old + n).is_some_and(|at| Some(at) == edge(new, in_new + n))).count();
        (in_old, in_new) = (in_old + kept, in_new + kept);
        let from = (in_old, in_new);
        loop {
            match (edge(old, in_old), edge(new, in_new)) {
                (was, is) if was == is => break,
                (Some(was), is) if is.is_none_or(|is| was < is) => in_old += 1,
                _ => in_new += 1,
            }
        }
        (from != (in_old, in_new)).then_some(Hunk { kept, dropped: in_old - from.0, added: from.1..in_new })
    })
}

pub fn rough_bits(old: Ranges, new: Ranges) -> u64 {
    hunks(old, new).map(|hunk| 12 + 10 * hunk.added.len() as u64).sum()
}

pub fn write_difference(out: &mut BitWriter, old: Ranges, new: Ranges) {
    out.put_number(hunks(old, new).count() as u64, 0);
    for Hunk { kept, dropped, added } in hunks(old, new) {
        [kept, dropped, added.len()].into_iter().for_each(|count| out.put_number(count as u64, 0));
        write_edges(out, new, added);
    }
}

pub fn write_whole(out: &mut BitWriter, ranges: Ranges) {
    out.put_number(ranges.len() as u64, 0);
    write_edges(out, ranges, 0..2 * ranges.len());
}

fn write_edges(out: &mut BitWriter, ranges: Ranges, places: Range<usize>) {
    let mut least = places.start.checked_sub(1).and_then(|before| edge(ranges, before)).map_or(0, |at| at + 1);
    for at in places.filter_map(|place| edge(ranges, place)) {
        out.put_number(at - least, RANGE_ORDER);
        least = at.saturating_add(1);
    }
}

pub fn read_difference(bits: &mut BitReader, old: Ranges) -> Result<Vec<Range<u64>>, Malformed> {
    let (mut old, mut edges) = (old.iter().flat_map(|range| [range.start, range.end]), Vec::new());
    for _ in 0..bits.take_number(0)? {
        for _ in 0..bits.take_number(0)? {
            edges.push(old.next().ok_or(Malformed)?);
        }
        for _ in 0..bits.take_number(0)? {
            old.next().ok_or(Malformed)?;
        }
        for _ in 0..bits.take_number(0)? {
            edges.push(read_edge(bits, edges.last().copied())?);
        }
    }
    edges.extend(old);
    pair_up(&edges)
}

/// A start reads a million of these, which nearly all have one range.
pub fn read_whole(bits: &mut BitReader) -> Result<SmallVec<[Range<u64>; 1]>, Malformed> {
    let mut ranges = SmallVec::<[Range<u64>; 1]>::new();
    for _ in 0..bits.take_number(0)? {
        let start = read_edge(bits, ranges.last().map(|last| last.end))?;
        ranges.push(start..read_edge(bits, Some(start))?);
    }
    Ok(ranges)
}

fn read_edge(bits: &mut BitReader, before: Option<u64>) -> Result<u64, Malformed> {
    let least = before.map_or(Some(0), |before| before.checked_add(1)).ok_or(Malformed)?;
    least.checked_add(bits.take_number(RANGE_ORDER)?).ok_or(Malformed)
}

fn pair_up(edges: &[u64]) -> Result<Vec<Range<u64>>, Malformed> {
    let (pairs, odd) = edges.as_chunks();
    require(odd.is_empty() && edges.is_sorted_by(|a, b| a < b))?;
    Ok(pairs.iter().map(|&[start, end]| start..end).collect())
}
