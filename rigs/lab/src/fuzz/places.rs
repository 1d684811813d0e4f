//! Each insert stands between the two characters that its author saw, unless one of them is reported as moved.
//!
//! The replica that never purges cannot tell: it is fed the peers' own re-issued edits, so it agrees with their order.

use crate::fleet::Fleet;
use driftline_protocol::api::Outcome;
use driftline_protocol::naming::is_hidden;
use driftline_text::Splice;
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;

/// Two characters that an author put side by side.
struct Pair {
    doc: Arc<str>,
    author: usize,
    left: char,
    right: char,
    /// The right one is the first of what the author typed.
    leads_in: bool,
}

#[derive(Default)]
pub struct Places {
    pairs: Vec<Pair>,
    typed: Vec<(usize, char)>,
    /// Characters whose author has since lost its disk, and with it any report.
    untold: FxHashSet<char>,
    /// Each was typed after a character that the same request then deleted. So what stands before it is not its anchor.
    unmoored: FxHashSet<char>,
}

impl Places {
    /// To be called for every edit, saved or not.
    pub fn typed(&mut self, author: usize, fresh: impl Iterator<Item = char>) {
        self.typed.extend(fresh.map(|character| (author, character)));
    }

    /// To be called for every edit, saved or not, with the text that it was made in and its patches.
    pub fn deletes(&mut self, text: &str, patches: &[Splice]) {
        let (mut text, mut anchors) = (Vec::from_iter(text.chars()), Vec::new());
        for Splice { position, deleted, inserted } in patches {
            anchors.extend(text[..*position].last().copied().zip(inserted.chars().next()));
            text.splice(*position..position + deleted, inserted.chars());
        }
        self.unmoored.extend(anchors.iter().filter(|(anchor, _)| !text.contains(anchor)).map(|(_, first)| first));
    }

    /// `text` is what the edit that typed `fresh` left on its own peer.
    pub fn saved(&mut self, author: usize, doc: &Arc<str>, fresh: &[char], text: &str) {
        let pairs = text.chars().zip(text.chars().skip(1));
        let made = pairs.filter(|(left, right)| fresh.contains(left) || fresh.contains(right));
        self.pairs.extend(made.map(|(left, right)| Pair {
            doc: doc.clone(),
            author,
            left,
            right,
            leads_in: !fresh.contains(&left),
        }));
    }

    pub fn forget(&mut self, peer: usize) {
        self.untold.extend(self.typed.iter().filter(|(author, _)| *author == peer).map(|(_, character)| character));
    }

    /// In a fleet at rest: the pairs that have changed sides unreported.
    pub fn broken(&self, fleet: &mut Fleet) -> Vec<String> {
        let members = fleet.in_good_standing();
        let mut excused = self.untold.clone();
        for peer in fleet.peers().filter(|peer| !members.contains(peer)) {
            // One that is out of the fleet need not know where its text went, but must not say that it stayed.
            let mut exact = fleet.reports(peer);
            exact.retain(|report| report.outcome == Outcome::Exact);
            let exact = String::from_iter(exact.into_iter().map(|report| report.text));
            let typed = self.typed.iter().filter(|&&(author, it)| author == peer && !exact.contains(it));
            excused.extend(typed.map(|(_, it)| it));
        }
        let mut moved = Vec::from_iter(members.iter().flat_map(|&peer| fleet.reports(peer)));
        moved.retain(|report| report.outcome == Outcome::Moved);
        excused.extend(moved.iter().flat_map(|report| report.text.chars()));
        let docs = Vec::from_iter(fleet.changes.keys().filter(|doc| !is_hidden(doc)).cloned());
        let reader = members.iter().copied().find(|&peer| fleet.chosen_folders(peer).is_all());
        let readings = docs.iter().filter_map(|doc| fleet.read(reader?, doc));
        let places: FxHashMap<char, usize> =
            readings.flat_map(|reading| Vec::from_iter(reading.text.chars().zip(0..))).collect();
        let fleet = &*fleet;
        // A loose edit may have been placed by its anchor alone, and nothing is known of its right neighbour.
        // Only damage is a reason for that, whatever the peers say.
        let is_any_damaged = fleet.peers().any(|peer| fleet.was_damaged(peer));
        let is_loosened = |it: char| is_any_damaged && fleet.loose_text.contains(&it);
        let mut broken = Vec::new();
        let is_anchored = |pair: &Pair| pair.leads_in && !self.unmoored.contains(&pair.right);
        for Pair { doc, author, left, right, .. } in
            self.pairs.iter().filter(|it| is_anchored(it) || !is_loosened(it.left) && !is_loosened(it.right))
        {
            let has_turned = places.get(left).zip(places.get(right)).is_some_and(|(left, right)| left > right);
            if has_turned && !excused.contains(left) && !excused.contains(right) {
                broken
                    .push(format!("{author} put {left:?} before {right:?} in {doc}, and neither is reported as moved"));
            }
        }
        broken
    }
}
