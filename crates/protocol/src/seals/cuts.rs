//! Lines that an author moves to the end of a text. New lines may be alike there, as the entries of a log are. But if two people
//! move the same line there, as by sorting a list, it stands twice where both meant it once.

use super::changed::Changed;
use super::seal::{Demand, Seal};
use super::sections::telling_lines;
use super::text::Text;
use std::collections::BTreeSet;

/// In characters: of one edit's deletes, and of the text above the moved lines in which they must not recur.
const MOST_READ: usize = 20_000;

/// The checksums of the lines that an edit has deleted.
pub struct Cut(BTreeSet<u32>);

impl Cut {
    /// From the `text` before the edit. None unless it deletes more than a key does.
    pub fn by(text: Text, changed: &Changed) -> Option<Cut> {
        let (mut lines, mut left) = (BTreeSet::new(), MOST_READ);
        for old in changed.0.iter().map(|it| &it.old).filter(|it| it.len() > 1) {
            let len = old.len().min(left);
            if len > 0 && (text.is_line_start(old.start) || text.is_line_end(old.start)) {
                lines.extend(checksums(&text.slice(old.start..old.start + len)));
                left -= len;
            }
        }
        (!lines.is_empty()).then_some(Cut(lines))
    }

    /// Makes a `seal` of appended lines one of ordinary lines, if it has put back one that was cut and stands nowhere else.
    /// That of an entry must have no others.
    pub fn follow(&self, text: Text, seal: &mut Seal) {
        let Some(place) = (seal.demand == Demand::Appended).then(|| seal.passage.remains(text)).flatten() else {
            return;
        };
        let lines = BTreeSet::from_iter(checksums(&text.slice(place.start..place.end.min(place.start + MOST_READ))));
        if self.0.is_disjoint(&lines) || seal.bounds.is_entry && !lines.is_subset(&self.0) {
            return;
        }
        let above = BTreeSet::from_iter(checksums(&text.slice(place.start.saturating_sub(MOST_READ)..place.start)));
        if self.0.intersection(&lines).any(|line| !above.contains(line)) {
            (seal.demand, seal.bounds.is_entry) = (Demand::Lines, false);
        }
    }
}

fn checksums(text: &str) -> impl Iterator<Item = u32> {
    telling_lines(text).map(|line| crc32fast::hash(line.as_bytes()))
}
