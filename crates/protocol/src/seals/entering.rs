//! Which seals are of [entries](super::entries), and when one is of a first text.

use super::entries::{
    LONGEST_ENTRY, ends_an_own_entry, has_part_of_one, is_heading, is_inside_an_own_entry, is_timed_heading,
    is_under_a_time,
};
use super::passage::Origin;
use super::seal::{Bounds, Demand, Seal};
use super::text::Text;
use crate::identity::PeerId;
use driftline_text::{Id, Span, Version};
use std::ops::Range;

/// With the line break that the first one brings.
const FEW_KEYS: usize = 4;

/// Whether a new `seal` over this `range` is of an entry, by the text alone.
pub fn is_one(text: Text, seal: &Seal, range: &Range<usize>) -> bool {
    let is_typed = || range.len() <= FEW_KEYS || seal.passage.runs.iter().any(|run| run.origin == Origin::Typed);
    let lines = || text.slice(range.start..range.end.min(range.start + LONGEST_ENTRY));
    let is_headed = || lines().trim_start().lines().next().is_some_and(is_timed_heading);
    match seal.demand {
        // A whole log that two people both bring is two first texts.
        Demand::FirstText => is_typed() || is_headed() && lines().lines().filter(|it| is_heading(it)).count() == 1,
        Demand::Appended => {
            is_typed() || is_under_a_time(text, range.end) || ends_an_own_entry(text, seal.author(), range.end)
        }
        Demand::Lines => lines().lines().any(is_timed_heading) || ends_an_own_entry(text, seal.author(), range.end),
        _ => false,
    }
}

/// Makes `seal` that of an entry.
pub fn enter(seal: &mut Seal) {
    (seal.demand, seal.bounds.is_entry) = (Demand::Appended, true);
}

/// Those of the `new` seals are of entries that have what was `appended`, or go on with the entry of an `earlier` one.
/// So is another's first text that this `edit` has gone on with, for lines may be added under that from anywhere.
pub fn carry_on<'a>(new: &mut [Seal], earlier: impl Iterator<Item = &'a Seal>, appended: Option<Span>, edit: Id) {
    let is_anothers_first = |it: &Seal| it.demand == Demand::FirstText && it.author() != PeerId::author_of(edit.stream);
    let entered = earlier.filter(|it| it.bounds.is_entry || is_anothers_first(it)).flat_map(|it| it.passage.added());
    let entered = Version::from_iter(entered.chain(appended));
    for seal in new.iter_mut().filter(|it| it.demand.is_of_lines() && it.passage.added().any(|it| entered.touches(it)))
    {
        enter(seal);
        seal.was_unique &= appended.is_none();
    }
}

/// A seal as it is published once others may have gone on with its text. They are then no rivals of a first text.
pub fn after_its_text(seal: Seal) -> Seal {
    if seal.demand == Demand::FirstText { Seal { demand: Demand::Appended, ..seal } } else { seal }
}

/// The seal of a first text for that of a first entry, if others' text stands beside it. In a document that has been
/// renamed meanwhile, that may be no log, but another document that once had the same name.
pub fn as_a_first_text(text: Text, seal: &Seal, is_crew: impl Fn(PeerId) -> bool) -> Option<Seal> {
    let is_first = seal.bounds.is_entry && seal.passage.left.is_none() && seal.passage.right.is_none();
    (is_first && !text.authors(0..text.len()).into_iter().all(is_crew)).then(|| Seal {
        demand: Demand::FirstText,
        bounds: Bounds { is_entry: false, ..seal.bounds },
        ..seal.clone()
    })
}

/// Whether `seal` is of an entry, or of a part of one.
pub fn is_within_one(text: Text, seal: &Seal) -> bool {
    seal.bounds.is_entry
        || has_part_of_one(text, &seal.passage, seal.author())
        || seal.passage.remains(text).is_some_and(|it| is_inside_an_own_entry(text, seal.author(), &it))
}
