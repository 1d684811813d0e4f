//! Lines that a save has taken out of the text, and that only a conflict's side still has. A later save would end that
//! conflict by deleting its passage, though its user was never shown it. So that save offers the lines again.

use super::{Source, Versions, hash};
use crate::files::lines::{Line, Lines};
use crate::http::conflicts::Conflict;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;

/// Of one conflict. A place that is overwritten more often holds a gauge, each of whose saves would send all its values.
const MAX_SAVES: usize = 10;

pub struct Offer {
    /// The conflict's characters in the document.
    pub place: Range<usize>,
    pub lines: Vec<String>,
}

impl Versions {
    /// Without the lines that either of the `texts` has.
    pub fn offers(&self, conflicts: &[Conflict], texts: [&str; 2]) -> Vec<Offer> {
        if conflicts.is_empty() {
            return Vec::new();
        }
        let present = HashSet::<_>::from_iter(texts.into_iter().flat_map(str::lines));
        let deleted = self.entries.iter().filter(|it| it.is_deleted && it.source != Source::Document);
        let deaths = HashMap::<_, _>::from_iter(deleted.map(|it| (it.hash, it.died)));
        let offer = |conflict: &Conflict| {
            let (mut by_save, mut seen) = (BTreeMap::<_, Vec<_>>::new(), HashSet::new());
            let mut is_only_there =
                |line: &Line| !line.is_blank() && !present.contains(line.words) && seen.insert(hash(line));
            for side in &conflict.sides {
                let [lines] = Lines::of([side.had.trim_matches('…')]);
                for line in lines.all.iter().filter(|line| is_only_there(line)) {
                    if let Some(died) = deaths.get(&hash(line)) {
                        by_save.entry(died).or_default().push(line.words.to_owned());
                    }
                }
            }
            let forgotten = by_save.len().saturating_sub(MAX_SAVES);
            let lines = Vec::from_iter(by_save.into_values().skip(forgotten).flatten());
            let place = conflict.position..conflict.position + conflict.text.chars().count();
            (!lines.is_empty()).then_some(Offer { place, lines })
        };
        conflicts.iter().filter_map(offer).collect()
    }
}
