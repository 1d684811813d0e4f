//! What has changed sides between two readings of one text.

use crate::Span;
use crate::span_map::SpanMap;

/// Characters that keep their order among themselves, and have together changed sides with others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Swapped {
    /// From left to right.
    pub ids: Vec<Span>,
    /// Where the first of them stood in the earlier text.
    pub was_at: u64,
}

/// The passages that have changed sides, in their new order. Each text is given as its ids from left to right, and
/// characters that only one of them has do not count.
pub fn swapped(earlier: &[Span], later: &[Span]) -> Vec<Swapped> {
    let positions = SpanMap::counting(earlier.iter().copied());
    let parts = Vec::from_iter(later.iter().flat_map(|&span| positions.parts(span)));
    let mut sorted = Vec::from_iter(parts.iter().map(|&(_, was_at)| was_at));
    sorted.sort_unstable();
    let (mut passages, mut highest, mut next_rank) = (Vec::<Swapped>::new(), 0, None);
    for (index, (ids, was_at)) in parts.into_iter().enumerate() {
        let rank = sorted.partition_point(|&other| other < was_at);
        highest = highest.max(rank);
        let has_the_same_on_its_left = rank == index && highest == index;
        match passages.last_mut().filter(|_| next_rank == Some(rank)) {
            _ if has_the_same_on_its_left => {}
            Some(passage) => passage.ids.push(ids),
            None => passages.push(Swapped { ids: vec![ids], was_at }),
        }
        next_rank = (!has_the_same_on_its_left).then_some(rank + 1);
    }
    passages
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StreamId;

    fn swapped_letters(earlier: &str, later: &str) -> Vec<String> {
        let ids = |text: &str| Vec::from_iter(text.bytes().map(|it| Span::new(StreamId(it.into()), 0..1)));
        let letters = |it: Swapped| it.ids.iter().map(|ids| ids.start.stream.0 as u8 as char).collect();
        swapped(&ids(earlier), &ids(later)).into_iter().map(letters).collect()
    }

    #[test]
    fn only_what_has_changed_sides_is_listed_in_the_fewest_passages() {
        assert_eq!(swapped_letters("abcd", "xacyd"), [""; 0]);
        assert_eq!(swapped_letters("abxcdef", "adyebcf"), ["de", "bc"]);
        assert_eq!(swapped_letters("abc", "cba"), ["c", "b", "a"]);
        assert_eq!(swapped_letters("abcde", "baced"), ["b", "a", "e", "d"]);
    }
}
