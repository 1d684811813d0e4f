//! Two people each change a manual while they are apart, in any way, and its conflicts are then settled.
//!
//! 1. Every peer lists the same conflicts.
//! 2. With no conflict, the text is just what the one change and then the other would give.
//! 3. A line that neither author had lies under a conflict, and so does each copy of a word that both have typed anew.
//! 4. Changes with whole lines between them, and entries that both append, raise none.
//! 5. A whole side is a text that its author had, and choosing it loses no word of its author's, and no line that anyone added.
//! 6. Two changes by hand within one line give two whole sides. No choice between two changes leaves a line that nobody had.
//! 7. Settling gives exactly the wording. Equal choices made apart leave one copy and no conflict, and others a conflict.
//! 8. No word goes that every choice has.
//! 9. A paste over a selection brings back no word that the other has deleted, with a conflict or without.
//! 10. Whoever brings back a marked passage brings back its mark, with no other laptop.
//!
//! A history that has conflicts is then played again, and ends as [`super::settlements`] says. [`ways_in`] has other ways to cross.

mod deeds;
mod restores;
mod ways_in;

use super::settlements::{edit_and_settle, require, settled};
use crate::chance::generator;
use crate::fleet::{Crash, Fleet, Plan};
use crate::host::Order;
use deeds::{Deed, Way, Words};
use driftline_protocol::api::Conflict;
use driftline_protocol::config::Thresholds;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::time::Duration;

const READER: usize = 0;
const SHIP: usize = 2;
const AUTHORS: [usize; 2] = [1, SHIP];
/// Around the times after which an edit is late, and a seal has served.
const OUTAGE_SECONDS: [u64; 6] = [20, 85, 95, 125, 310, 900];
/// Longer than live typing takes to arrive.
const HELD_BACK: Duration = Duration::from_secs(5);
/// For every author to have answered.
const REVIEWS: Duration = Duration::from_secs(120);

/// Why the ship does not see the shore's changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Absence {
    CutOff,
    /// It is also removed, and cleanup goes on without it.
    Removed,
    /// Its link is up, but holds changes back.
    Metered,
}

struct Crossing {
    rng: SmallRng,
    restarts: SmallRng,
    absence: Absence,
    /// On the shore and at sea.
    authors: [usize; 2],
    /// A conflict of two small changes may count as crowded, and then has no sides.
    may_be_crowded: bool,
    fleet: Fleet,
    words: Words,
    base: String,
    deeds: [Deed; 2],
    /// What each author did after that, while still apart.
    sequels: [Vec<Deed>; 2],
    /// Each one's text before they met.
    had: [String; 2],
    counts: BTreeMap<&'static str, u64>,
}

/// What a seed draws besides its two changes. Rules 2, 4 and 6 can judge only those alone.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Besides {
    Nothing,
    SequelsAndOtherAbsences,
    /// Nothing, but a paste leaves the words that it has not changed.
    KeptWords,
    /// Sequels and other absences, and each paste is one patch.
    PastesOver,
}

/// What becomes of the conflicts.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    SettledApart,
    EditedInContact,
    BroughtBack,
}

/// The failures of one seed, and its counts.
pub fn run(seed: u64, thresholds: Thresholds, trace: bool) -> (Vec<String>, BTreeMap<&'static str, u64>) {
    let (mut failures, mut counts) = (Vec::new(), BTreeMap::new());
    for besides in [Besides::Nothing, Besides::SequelsAndOtherAbsences, Besides::KeptWords, Besides::PastesOver] {
        let endings = match besides {
            Besides::PastesOver => &[Ending::BroughtBack][..],
            _ => &[Ending::SettledApart, Ending::EditedInContact],
        };
        for &ending in endings {
            let (more_failures, more_counts) = run_with(seed, thresholds, besides, ending, trace);
            let goes_on = more_failures.is_empty() && more_counts.contains_key("crossings: conflicts");
            failures.extend(more_failures);
            more_counts.into_iter().for_each(|(name, count)| *counts.entry(name).or_default() += count);
            if !goes_on {
                break;
            }
        }
    }
    failures.extend(ways_in::WAYS.into_iter().filter_map(|way| ways_in::run(seed, way, &mut counts, trace).err()));
    (failures, counts)
}

fn run_with(
    seed: u64,
    thresholds: Thresholds,
    besides: Besides,
    ending: Ending,
    trace: bool,
) -> (Vec<String>, BTreeMap<&'static str, u64>) {
    let is_plain = matches!(besides, Besides::Nothing | Besides::KeptWords);
    let (mut rng, mut words) = (generator(seed, "crossings", 0), Words::default());
    let lines = if rng.random_bool(0.1) { 110 } else { rng.random_range(1..10) };
    let (base, focus) = (words.lines(&mut rng, lines), rng.random_range(0..lines + lines / 3).min(lines - 1));
    let mut deeds = [(); 2].map(|()| Deed::draw(&mut rng, &mut words, &base, focus));
    if besides == Besides::KeptWords && deeds.each_mut().map(|deed| deed.keep_words(&base)) == [false; 2] {
        return Default::default();
    }
    let (mut had, mut more) = (deeds.each_ref().map(|deed| deed.done_to(&base)), generator(seed, "crossings", 1));
    let mut sequels = had
        .each_mut()
        .map(|text| if is_plain { Vec::new() } else { Deed::draw_sequels(&mut more, &mut words, text, focus) });
    for deed in deeds.iter_mut().chain(sequels.iter_mut().flatten()).filter(|_| besides == Besides::PastesOver) {
        deed.way = if deed.way == Way::Paste { Way::OnePatch([0; 2]) } else { deed.way };
    }
    let metered_sites = Vec::from_iter(AUTHORS.into_iter().filter(|_| !is_plain && more.random_bool(0.2)));
    let is_metered = metered_sites.contains(&SHIP);
    let mut fleet =
        Fleet::new(Plan { metered_sites, seed, thresholds, audit_chance: 0.0, trace, ..Plan::new(&[0, 1, 2], &base) });
    let voters = [&[0][..], &[1], &[0, 1, 2], &[1, 2]][rng.random_range(0..4)];
    fleet.agree(READER, Order::SetVoters(voters.into()));
    let absence = match more.random_range(0..8) {
        _ if is_plain => Absence::CutOff,
        0..4 if voters == [READER] => Absence::Removed,
        4..8 if is_metered && sequels.iter().all(Vec::is_empty) && deeds[1].way != Way::Keys && had[0] != base => {
            Absence::Metered
        }
        _ => Absence::CutOff,
    };
    let may_be_crowded = thresholds.crowded_seals < Thresholds::USUAL.crowded_seals;
    let mut crossing = Crossing {
        rng,
        restarts: more,
        absence,
        authors: AUTHORS,
        may_be_crowded,
        fleet,
        words,
        base,
        deeds,
        sequels,
        had,
        counts: BTreeMap::new(),
    };
    let failure = crossing.play(seed, ending).err().map(|failure| crossing.describe(failure));
    (Vec::from_iter(failure), crossing.counts)
}

impl Crossing {
    fn describe(&mut self, failure: String) -> String {
        let Crossing { absence, base, deeds, sequels, fleet, .. } = self;
        let shown = fleet
            .conflicts(READER)
            .into_iter()
            .flatten()
            .map(|it| (it.text, Vec::from_iter(it.sides.into_iter().map(|it| it.text)), it.choices));
        let shown = Vec::from_iter(shown);
        format!(
            "{failure}: {absence:?} {deeds:?} and then {sequels:?} on {base:?} gave {:?} with {shown:?}",
            fleet.text(READER)
        )
    }

    fn play(&mut self, seed: u64, ending: Ending) -> Result<(), String> {
        self.meet()?;
        if self.absence == Absence::Metered {
            // A document counts as open for a minute after it is read.
            self.fleet.run_for(REVIEWS);
            self.deeds[0].carry_out(&mut self.fleet, AUTHORS[0]);
            self.fleet.run_for(HELD_BACK);
            if self.fleet.text(SHIP) != self.base {
                return Ok(());
            }
        } else {
            self.fleet.isolate(&[SHIP]);
            self.deeds[0].carry_out(&mut self.fleet, AUTHORS[0]);
        }
        self.deeds[1].carry_out(&mut self.fleet, SHIP);
        for (deeds, peer) in std::iter::zip(&self.sequels, AUTHORS) {
            for deed in deeds {
                self.fleet.run_for(Duration::from_secs([0, 5, 200][self.rng.random_range(0..3)]));
                if self.restarts.random_bool(0.1) {
                    self.fleet.crash(peer, Crash::PowerLoss);
                    self.fleet.start(peer);
                    self.fleet.run_for(REVIEWS);
                }
                deed.carry_out(&mut self.fleet, peer);
            }
        }
        if self.absence == Absence::Removed {
            self.fleet.agree(READER, Order::Remove(vec![SHIP]));
            self.fleet.create(READER, "removal");
            self.fleet.settle();
        }
        self.count("crossings: removals", self.absence == Absence::Removed);
        self.count("crossings: held back by a metered link", self.absence == Absence::Metered);
        self.stay_apart();
        let (text, conflicts) = self.meet()?;
        if ending == Ending::EditedInContact {
            self.counts.clear();
            return edit_and_settle(&mut self.fleet, seed, &mut self.counts);
        }
        self.judge_lines(&text, &conflicts)?;
        if self.sequels.iter().all(Vec::is_empty) {
            self.judge_marks(&text, &conflicts)?;
        }
        if ending == Ending::BroughtBack {
            return self.remove_and_bring_back(&text, &conflicts);
        }
        let is_plain = conflicts.len() == 1 && self.sequels.iter().all(Vec::is_empty);
        conflicts.iter().try_for_each(|conflict| self.judge_sides(&text, conflict, is_plain))?;
        if let [conflict] = &conflicts[..] { self.settle(&text, conflict) } else { Ok(()) }
    }

    fn stay_apart(&mut self) {
        if self.rng.random_bool(0.15) {
            let peer = AUTHORS[self.rng.random_range(0..2)];
            self.fleet.crash(peer, Crash::PowerLoss);
            self.fleet.start(peer);
        }
        self.fleet.run_for(Duration::from_secs(*OUTAGE_SECONDS.choose(&mut self.rng).expect("there are some")));
        // Seals that have served go with the next edit.
        self.fleet.create(READER, &self.words.next());
        self.fleet.run_for(Duration::from_secs(2));
    }

    fn meet(&mut self) -> Result<(String, Vec<Conflict>), String> {
        self.fleet.heal();
        self.fleet.settle();
        self.fleet.run_for(REVIEWS);
        // A shipmate takes the place of a laptop that has been revoked.
        let aboard = self.fleet.peers().end - 1;
        let [shown, others @ ..] =
            [0, 1, aboard].map(|peer| (self.fleet.text(peer), self.fleet.conflicts(peer).unwrap_or_default()));
        require(others.iter().all(|it| *it == shown), "two peers differ").map(|()| shown)
    }

    fn count(&mut self, name: &'static str, is_so: bool) {
        *self.counts.entry(name).or_default() += u64::from(is_so);
    }

    fn judge_lines(&self, text: &str, conflicts: &[Conflict]) -> Result<(), String> {
        for line in text.lines().filter(|&line| !self.had.iter().any(|had| had.lines().any(|it| it == line))) {
            let start = line.as_ptr().addr() - text.as_ptr().addr();
            let marks = |it: &Conflict| it.position <= start + line.len() && start <= it.position + it.text.len();
            require(conflicts.iter().any(marks), "a line that nobody had has no conflict")?;
        }
        for word in self.base.split_whitespace().filter(|word| text.matches(word).count() > 1) {
            let is_marked = |at| conflicts.iter().any(|it| (it.position..it.position + it.text.len()).contains(&at));
            require(text.match_indices(word).all(|(at, _)| is_marked(at)), &format!("a copy of {word} has no mark"))?;
        }
        let is_due = |word| text.matches(word).count() <= usize::from(self.had.iter().all(|had| had.contains(word)));
        let mut anew = Vec::from_iter(self.deeds.iter().chain(self.sequels.iter().flatten()));
        anew.retain(|deed| deed.way != Way::OnePatch([0; 2]));
        let is_left = |word| is_due(word) || anew.iter().any(|deed| deed.new.contains(word));
        require(self.base.split_whitespace().all(is_left), "a paste has brought a word back")?;
        require(!conflicts.is_empty() || self.base.split_whitespace().all(is_due), "a word is back, with no conflict")
    }

    /// Of one change by each.
    fn judge_marks(&mut self, text: &str, conflicts: &[Conflict]) -> Result<(), String> {
        let in_effect = self.deeds.each_ref().map(|deed| deed.in_effect(&self.base));
        let (base, mut deeds) = (&self.base, in_effect.each_ref());
        deeds.sort_by_key(|deed| (deed.old.start, deed.old.end));
        let [first, second] = deeds;
        let (head, tail) = (&base[..first.old.start], &base[first.old.end.max(second.old.end)..]);
        let between = base.get(first.old.end..second.old.start);
        let adds_lines = |deed: &Deed| deed.old.is_empty() && deed.new.ends_with('\n');
        // Deletes may overlap, and whole lines may outlast those around them.
        let may_merge = between.is_some()
            || deeds.iter().all(|it| it.new.is_empty())
            || adds_lines(second)
            || [[first, second], [second, first]].iter().any(|[all, part]| {
                part.new.is_empty() && !base[part.old.clone()].split_whitespace().any(|word| all.new.contains(word))
            });
        let is_good = may_merge
            && (text == [head, &first.new, between.unwrap_or_default(), &second.new, tail].concat()
                || between.is_none_or(str::is_empty) && text == [head, &second.new, &first.new, tail].concat());
        let are_restores = deeds.iter().all(|it| it.way == Way::WipeAndRestore);
        let is_good = is_good || are_restores && text == base;
        require(is_good || !conflicts.is_empty(), "a change is undone or garbled, with no conflict")?;
        let are_entries = deeds.iter().all(|it| it.old.start == base.len());
        let are_far_apart = between.is_some_and(|it| it.matches('\n').count() > 2);
        require(conflicts.is_empty() || !are_entries && !are_far_apart, "a conflict is needless")?;
        self.count("crossings: good merges", is_good);
        self.count("crossings: good merges with a conflict", is_good && !conflicts.is_empty());
        Ok(())
    }

    /// Those of this `author` after each of its changes, or of either if a side names none.
    fn texts(&self, author: Option<usize>) -> Vec<String> {
        let authors = (0..AUTHORS.len()).filter(|&at| author.is_none_or(|it| it == self.authors[at]));
        let deeds = authors.map(|at| [&self.deeds[at]].into_iter().chain(&self.sequels[at]));
        let done = |text: &mut String, deed: &Deed| {
            *text = deed.done_to(text);
            Some(text.clone())
        };
        deeds.flat_map(|all| all.scan(self.base.clone(), done)).collect()
    }

    /// The words of the whole lines that were added in the place of nothing.
    fn added_lines(&self) -> impl Iterator<Item = &str> {
        let deeds = self.deeds.iter().chain(self.sequels.iter().flatten());
        deeds.filter(|it| it.old.is_empty() && it.new.ends_with('\n')).flat_map(|it| it.new.split_whitespace())
    }

    fn judge_choices(&self, text: &str, conflict: &Conflict, is_plain: bool) -> Result<(), String> {
        let had = &self.had;
        for (side, choice) in conflict.sides.iter().zip(&conflict.choices) {
            require(
                side.is_partial
                    || self.texts(side.author.map(|it| it.0.into())).iter().any(|it| it.contains(&side.text)),
                "nobody had a whole side",
            )?;
            let Some(choice) = choice else { continue };
            let after = settled(text, conflict, choice);
            let mut authors = had
                .iter()
                .zip(self.authors)
                .filter(|&(_, peer)| side.author.is_none_or(|it| usize::from(it.0) == peer))
                .map(|it| it.0);
            require(
                self.added_lines().all(|word| after.contains(word) || !text.contains(word)),
                "a choice deletes a line that only one side added",
            )?;
            let lost = Vec::from_iter(text.split_whitespace().filter(|word| word.len() == 5 && !after.contains(word)));
            require(
                authors.any(|had| !lost.iter().any(|word| had.contains(word))),
                "a choice lacks a word of its author's",
            )?;
            let is_known = |word| [text, &had[0], &had[1]].iter().any(|it| it.split_whitespace().any(|it| it == word));
            require(after.split_whitespace().all(is_known), "a choice makes a new word")?;
            let texts = self.texts(None);
            let was_written = |line| texts.iter().chain([&self.base]).any(|it| it.lines().any(|it| it == line));
            require(!is_plain || after.lines().all(was_written), "a choice leaves a line that nobody had")?;
        }
        Ok(())
    }

    fn judge_sides(&mut self, text: &str, conflict: &Conflict, is_plain: bool) -> Result<(), String> {
        self.judge_choices(text, conflict, is_plain)?;
        let whole = Vec::from_iter(conflict.choices.iter().flatten());
        let is_within_a_line =
            |deed: &Deed| deed.way != Way::Import && ![&self.base[deed.old.clone()], &deed.new].concat().contains('\n');
        let are_small = self.deeds.iter().all(is_within_a_line) && self.sequels.iter().all(Vec::is_empty);
        require(whole.len() == 2 || !are_small || self.may_be_crowded, "a side is missing")?;
        self.count("crossings: conflicts", true);
        self.count("crossings: conflicts with two whole sides", whole.len() >= 2);
        Ok(())
    }

    /// One author settles it, or both do while they are apart.
    fn settle(&mut self, text: &str, conflict: &Conflict) -> Result<(), String> {
        let sides = conflict.choices.iter().flatten().map(|it| Some(it.as_str()));
        let choices = Vec::from_iter(sides.chain([None, Some("5"), Some("55")]));
        let (mut choice, mut due) = (None, Vec::new());
        self.fleet.isolate(&[SHIP]);
        for &peer in &AUTHORS[self.rng.random_range(0..4) / 3..] {
            if due.is_empty() || self.rng.random() {
                choice = *choices.choose(&mut self.rng).expect("there are some");
            }
            require(self.fleet.settle_conflict(peer, conflict, choice).is_ok(), "a settlement is refused")?;
            due.push(settled(text, conflict, choice.unwrap_or(&conflict.text)));
            require(Some(&self.fleet.text(peer)) == due.last(), "a settlement gives another text")?;
        }
        self.stay_apart();
        let (now, conflicts) = self.meet()?;
        due.dedup();
        let mut shared =
            due[0].split_whitespace().filter(|word| due.iter().all(|it| it.split_whitespace().any(|it| it == *word)));
        require(
            shared.all(|word| now.contains(word)),
            &format!("a word of every choice is gone, from {text:?} to {due:?}"),
        )?;
        match &due[..] {
            [due] => {
                require(now == *due && conflicts.is_empty(), &format!("it is not settled, from {text:?} to {due:?}"))
            }
            _ => require(
                !conflicts.is_empty(),
                &format!("different choices raise no conflict, from {text:?} to {due:?}"),
            ),
        }
    }
}
