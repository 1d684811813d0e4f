//! Which stretches of a text an edit replaces.

use super::text::touch;
use driftline_text::Splice;
use std::ops::Range;

/// One place that an edit changes, in the text before it and in the text after.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stretch {
    pub old: Range<usize>,
    pub new: Range<usize>,
}

/// From left to right. No two touch.
pub struct Changed(pub Vec<Stretch>);

impl Changed {
    pub fn by(splices: &[Splice]) -> Changed {
        if splices.len() > 1 && splices.is_sorted_by(|a, b| b.position + b.deleted < a.position) {
            return Changed::from_right_to_left(splices);
        }
        let mut all = Vec::<Stretch>::new();
        for Splice { position, deleted, inserted } in splices {
            let (mut new, added) = (*position..position + deleted, inserted.chars().count());
            if new.is_empty() && added == 0 {
                continue;
            }
            let met =
                all.partition_point(|it| it.new.end < new.start)..all.partition_point(|it| it.new.start <= new.end);
            if !met.is_empty() {
                new = new.start.min(all[met.start].new.start)..new.end.max(all[met.end - 1].new.end);
            }
            let to_old = |at: usize, past: usize| all[..past].last().map_or(at, |it| at - it.new.end + it.old.end);
            let old = to_old(new.start, met.start)..to_old(new.end, met.end);
            for later in &mut all[met.end..] {
                later.new = later.new.start + added - deleted..later.new.end + added - deleted;
            }
            all.splice(met, [Stretch { old, new: new.start..new.end + added - deleted }]);
        }
        Changed(all)
    }

    /// Of splices that do not touch. Taken in their own order, each would move all the others.
    fn from_right_to_left(splices: &[Splice]) -> Changed {
        let stretch = |(added, gone): &mut (usize, usize), Splice { position, deleted, inserted }: &Splice| {
            let (start, len) = (position + *added - *gone, inserted.chars().count());
            (*added, *gone) = (*added + len, *gone + deleted);
            Some(Stretch { old: *position..position + deleted, new: start..start + len })
        };
        Changed(splices.iter().rev().scan((0, 0), stretch).filter(|it| it.old.len() + it.new.len() > 0).collect())
    }

    /// How many characters it deletes and inserts.
    pub fn size(&self) -> usize {
        self.0.iter().map(|it| it.old.len() + it.new.len()).sum()
    }

    /// Whether it deletes nothing, and adds no more than one character in any place.
    pub fn types_a_key(&self) -> bool {
        self.0.iter().all(|it| it.old.is_empty() && it.new.len() <= 1)
    }

    /// Whether it deletes no more than one character in any place.
    pub fn deletes_at_most_a_key(&self) -> bool {
        self.0.iter().all(|it| it.old.len() <= 1)
    }

    /// Whether it puts one character in the place of one, and does nothing else.
    pub fn replaces_one(&self) -> bool {
        matches!(&self.0[..], [it] if it.old.len() == 1 && it.new.len() == 1)
    }

    /// From `margin` before the first to as much after the last, in the old text and in the new.
    pub fn surroundings(&self, margin: usize) -> Stretch {
        let Some((first, last)) = self.0.first().zip(self.0.last()) else { return Stretch { old: 0..0, new: 0..0 } };
        let start = first.old.start.saturating_sub(margin);
        Stretch { old: start..last.old.end + margin, new: start..last.new.end + margin }
    }

    /// Those that touch this range of the old text.
    pub fn touching(&self, range: &Range<usize>) -> &[Stretch] {
        let rest = &self.0[self.0.partition_point(|it| it.old.end < range.start)..];
        &rest[..rest.partition_point(|it| touch(&it.old, range))]
    }

    /// A range of the old text together with the stretches that touch it, before the edit and after.
    pub fn around(&self, range: Range<usize>) -> Stretch {
        let touching = self.touching(&range);
        let start = touching.first().map_or(range.start, |it| it.old.start.min(range.start));
        let end = touching.last().map_or(range.end, |it| it.old.end.max(range.end));
        let to_new = |at: usize, past: usize| self.0[..past].last().map_or(at, |it| at - it.old.end + it.new.end);
        let before = self.0.partition_point(|it| it.old.end < range.start);
        Stretch { old: start..end, new: to_new(start, before)..to_new(end, before + touching.len()) }
    }
}
