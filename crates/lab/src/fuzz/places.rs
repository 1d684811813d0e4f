//! Each insert stands between the two characters that its author saw, unless one of them is reported as moved.
//!
//! The replica that never purges cannot tell: it is fed the peers' own re-issued edits, so it agrees with their order.

use crate::fleet::Fleet;
use driftline_protocol::api::Outcome;
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;

/// Two characters that an author put side by side.
struct Pair {
    doc: Arc<str>,
    author: usize,
    left: char,
    right: char,
}

#[derive(Default)]
pub struct Places {
    pairs: Vec<Pair>,
    typed: Vec<(usize, char)>,
    /// Characters whose author has since lost its disk, and with it any report.
    untold: FxHashSet<char>,
}

impl Places {
    /// To be called for every edit, saved or not.
    pub fn typed(&mut self, author: usize, fresh: impl Iterator<Item = char>) {
        self.typed.extend(fresh.map(|character| (author, character)));
    }

    /// `text` is what the edit that typed `fresh` left on its own peer.
    pub fn saved(&mut self, author: usize, doc: &Arc<str>, fresh: &[char], text: &str) {
        let pairs = text.chars().zip(text.chars().skip(1));
        let made = pairs.filter(|(left, right)| fresh.contains(left) || fresh.contains(right));
        self.pairs.extend(made.map(|(left, right)| Pair { doc: doc.clone(), author, left, right }));
    }

    pub fn forget(&mut self, peer: usize) {
        self.untold.extend(self.typed.iter().filter(|(author, _)| *author == peer).map(|(_, character)| character));
    }

    /// The pairs that have changed sides in a fleet at rest.
    pub fn broken(&self, fleet: &mut Fleet) -> Vec<String> {
        let members = fleet.in_good_standing();
        let mut excused = self.untold.clone();
        excused.extend(self.typed.iter().filter(|(author, _)| !members.contains(author)).map(|(_, it)| it));
        for report in members.iter().flat_map(|&peer| fleet.reports(peer)) {
            excused.extend(report.text.chars().filter(|_| report.outcome == Outcome::Moved));
        }
        let mut places = FxHashMap::<&str, FxHashMap<char, usize>>::default();
        let mut broken = Vec::new();
        for Pair { doc, author, left, right } in &self.pairs {
            let places = places.entry(doc).or_insert_with(|| {
                let reading = members.first().and_then(|&peer| fleet.read(peer, doc));
                reading.iter().flat_map(|reading| reading.text.chars().zip(0..)).collect()
            });
            let has_turned = places.get(left).zip(places.get(right)).is_some_and(|(left, right)| left > right);
            if has_turned && !excused.contains(left) && !excused.contains(right) {
                broken
                    .push(format!("{author} put {left:?} before {right:?} in {doc}, and neither is reported as moved"));
            }
        }
        broken
    }
}
