//! A fleet whose people correct one short text, in contact and apart.
//!
//! Every word that no author ever had must lie under a conflict, and all peers must list the same conflicts. No two people type
//! at once, and an outage lasts minutes, so no two edits that cross are both live. A fleet that is never apart must have none.
//! No correction ends a conflict, unless it deletes all of the passage or makes it read as one side had it, or as its choice would.
//! The conflicts then end as [`super::settlements`] says, and come back as [`super::versions`] says.

use super::settlements::edit_and_settle;
use super::versions::edit_and_restore;
use crate::chance::generator;
use crate::fleet::{Crash, Fleet, Plan};
use crate::host::Order;
use driftline_protocol::api::Conflict;
use driftline_protocol::config::Thresholds;
use driftline_text::Splice;
use rand::Rng;
use rand::rngs::SmallRng;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

const KEY: Duration = Duration::from_millis(200);
/// For an edit to reach all who are in contact.
const TURN: Duration = Duration::from_secs(15);
/// For a peer to notice that it is cut off, or to find the others again.
const WATCH: Duration = Duration::from_secs(200);

struct Voyage {
    rng: SmallRng,
    fleet: Fleet,
    sites: Vec<usize>,
    /// The words of the first text, and those that an edit made on its author's peer.
    written: BTreeSet<String>,
    /// What each correction that ended a conflict without cause did.
    unmarkings: Vec<String>,
    counts: BTreeMap<&'static str, u64>,
}

/// The failures of one seed, and its counts.
pub fn run(seed: u64, thresholds: Thresholds, trace: bool) -> (Vec<String>, BTreeMap<&'static str, u64>) {
    let mut rng = generator(seed, "corrections", 0);
    let sites =
        Vec::from_iter((0..rng.random_range(3..=6)).map(|peer| if peer < 2 { peer } else { rng.random_range(0..4) }));
    let len = rng.random_range(60..400);
    let text = prose(&mut rng, len);
    let fleet = Fleet::new(Plan { seed, thresholds, audit_chance: 0.0, trace, ..Plan::new(&sites, &text) });
    let mut voyage =
        Voyage { rng, fleet, sites, written: words(&text), unmarkings: Vec::new(), counts: BTreeMap::new() };
    voyage.fleet.agree(0, Order::SetVoters(vec![0]));
    voyage.fleet.settle();
    let is_ever_apart = voyage.rng.random_bool(0.9);
    for _ in 0..voyage.rng.random_range(1..4) {
        voyage.leg(is_ever_apart);
    }
    let mut failures = voyage.judge(is_ever_apart);
    voyage.counts.extend(voyage.fleet.counts().into_iter().filter(|(name, _)| !name.ends_with("bytes")));
    failures.extend(voyage.fleet.judge_so_far().failures);
    failures.extend(edit_and_settle(&mut voyage.fleet, seed, &mut voyage.counts).err());
    failures.extend(edit_and_restore(&mut voyage.fleet, seed, &mut voyage.counts).err());
    (failures, voyage.counts)
}

fn prose(rng: &mut SmallRng, len: usize) -> String {
    let character = |_| match rng.random_range(0..30) {
        0 => '\n',
        1..6 => ' ',
        _ => rng.random_range('a'..='z'),
    };
    (0..len).map(character).collect()
}

fn words(text: &str) -> BTreeSet<String> {
    text.split_whitespace().map(String::from).collect()
}

/// Whether the `conflict` is among those that are `left`, or has cause not to be, once `typed` has replaced the `old` part of `text`.
/// A choice is such a cause only if each of its words was `written` by somebody, or is what later deletes have left of a side's.
fn may_end(
    conflict: &Conflict,
    text: &str,
    old: Range<usize>,
    typed: &str,
    left: &[Conflict],
    written: &BTreeSet<String>,
) -> bool {
    let Range { start, end } = conflict.position..conflict.position + conflict.text.len();
    let [head, tail] = [start..old.start.clamp(start, end), old.end.clamp(start, end)..end].map(|part| &text[part]);
    let moved = |at: usize| at + typed.len() - old.len();
    let place = match (end < old.start, old.end < start) {
        (true, _) => start..end,
        (_, true) => moved(start)..moved(end),
        _ => start.min(old.start)..moved(end.max(old.end)),
    };
    let now = &[&text[..old.start], typed, &text[old.end..]].concat()[place.clone()];
    let has_author =
        |word: &String| written.contains(word) || conflict.sides.iter().any(|side| side.text.contains(word));
    [head, tail].iter().all(|part| part.trim().is_empty())
        || left.iter().any(|it| it.position <= place.end && place.start <= it.position + it.text.len())
        || conflict.choices.iter().flatten().any(|choice| now == choice && words(choice).iter().all(has_author))
        || conflict.sides.iter().any(|side| match side.is_partial {
            true => side.text.split('…').all(|part| now.contains(part.trim())),
            false => now.trim() == side.text.trim() || [head, tail].iter().all(|part| side.text.contains(part.trim())),
        })
}

impl Voyage {
    /// Some peers are cut off, all write, and they meet again.
    fn leg(&mut self, is_apart: bool) {
        let [one, other] = [(); 2].map(|()| self.rng.random_range(1..self.sites.len()));
        let away = Vec::from_iter(match self.rng.random_range(0..4) {
            0 => BTreeSet::from([one, other]),
            _ => (1..self.sites.len()).filter(|&peer| self.sites[peer] == self.sites[one]).collect(),
        });
        (0..self.rng.random_range(0..3)).for_each(|_| self.sitting(is_apart));
        if is_apart {
            self.fleet.isolate(&away);
        }
        (0..self.rng.random_range(2..10)).for_each(|_| self.sitting(is_apart));
        self.fleet.run_for(WATCH);
        if is_apart && self.rng.random_bool(0.2) {
            self.fleet.order(0, Order::Remove(away));
            self.fleet.settle();
        }
        self.fleet.heal();
        self.fleet.settle();
        if self.fleet.peers().any(|peer| !self.fleet.is_awake(peer)) {
            let unshown = self.unshown(0).len() as u64;
            *self.counts.entry("corrections: invented words not shown while a laptop is shut").or_default() += unshown;
            self.fleet.peers().for_each(|peer| self.fleet.start(peer));
            self.fleet.settle();
        }
    }

    /// One person makes a correction, at once or key by key, and `may_shut` the laptop on the last key.
    fn sitting(&mut self, may_shut: bool) {
        let peer = self.rng.random_range(self.fleet.peers());
        let Some(len) = self.fleet.read(peer, Fleet::LOG).map(|now| now.text.len()) else { return };
        let most = if self.rng.random_bool(0.2) { 40 } else { 5 };
        let [deleted, typed] = [(); 2].map(|()| self.rng.random_range(0..most));
        let position = self.rng.random_range(0..=len);
        let (deleted, typed) = (deleted.min(len - position), prose(&mut self.rng, typed));
        if self.rng.random() {
            self.edit(peer, position, deleted, &typed);
        } else {
            let backspaces = (position..position + deleted).rev().map(|at| (at, 1, ""));
            for (at, deleted, key) in backspaces.chain((0..typed.len()).map(|at| (position + at, 0, &typed[at..=at]))) {
                self.fleet.run_for(KEY);
                self.edit(peer, at, deleted, key);
            }
        }
        self.fleet.run_for(KEY);
        if may_shut && peer != 0 && self.rng.random_bool(0.15) {
            if self.rng.random() { self.fleet.pause(peer) } else { self.fleet.crash(peer, Crash::PowerLoss) }
        }
        self.fleet.run_for(TURN * self.rng.random_range(1..8));
    }

    fn edit(&mut self, peer: usize, position: usize, deleted: usize, typed: &str) {
        let Some(now) = self.fleet.read(peer, Fleet::LOG).filter(|now| position + deleted <= now.text.len()) else {
            return;
        };
        let conflicts = self.fleet.conflicts(peer).unwrap_or_default();
        if self.fleet.edit(peer, &now, vec![Splice { position, deleted, inserted: typed.into() }]) {
            let after = [&now.text[..position], typed, &now.text[position + deleted..]].concat();
            let left = self.fleet.conflicts(peer).unwrap_or_default();
            let is_unmarked =
                |it: &&Conflict| !may_end(it, &now.text, position..position + deleted, typed, &left, &self.written);
            let unmarked = conflicts.iter().filter(is_unmarked);
            self.unmarkings
                .extend(unmarked.map(|it| format!("{position}, {deleted}, {typed:?} ends {it:?}: {after:?}")));
            let count = |text: &str, word: &str| text.split_whitespace().filter(|&it| it == word).count();
            self.written.extend(words(&after).into_iter().filter(|it| count(&after, it) > count(&now.text, it)));
        }
    }

    /// The invented words in this peer's text that no conflict covers.
    fn unshown(&mut self, peer: usize) -> Vec<String> {
        let (text, conflicts) = (self.fleet.text(peer), self.fleet.conflicts(peer).unwrap_or_default());
        let invented = Vec::from_iter(text.split_whitespace().filter(|&word| !self.written.contains(word)));
        self.counts.insert("corrections: invented words", invented.len() as u64);
        let is_shown = |word: &str| {
            let start = word.as_ptr().addr() - text.as_ptr().addr();
            conflicts
                .iter()
                .any(|it: &Conflict| it.position <= start && start + word.len() <= it.position + it.text.len())
        };
        invented.into_iter().filter(|word| !is_shown(word)).map(String::from).collect()
    }

    fn judge(&mut self, was_apart: bool) -> Vec<String> {
        // Seals that have served are gone by then, and so are all markers.
        self.fleet.run_for(5 * WATCH);
        let (conflicts, text) = (self.fleet.conflicts(0), self.fleet.text(0));
        let unshown =
            self.unshown(0).into_iter().map(|word| format!("nobody wrote {word:?}, and no conflict has it: {text:?}"));
        let mut failures = Vec::from_iter(unshown);
        failures.append(&mut self.unmarkings);
        if self.fleet.peers().any(|peer| self.fleet.conflicts(peer) != conflicts) {
            failures.push("two peers list different conflicts".into());
        }
        if !was_apart && conflicts != Some(Vec::new()) {
            failures.push(format!("nobody was apart, and there is a conflict: {conflicts:?}"));
        }
        failures
    }
}
