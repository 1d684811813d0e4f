//! Two changes that cross otherwise than as edits to an old text in an outage. Rules 1 to 5 hold for those too.

use super::deeds::{Deed, Way, Words};
use super::{AUTHORS, Absence, Crossing, READER, REVIEWS, SHIP, require};
use crate::chance::generator;
use crate::fleet::{Fleet, Plan};
use crate::host::Order;
use driftline_protocol::api::{Rejection, Request};
use driftline_protocol::revoked_edits;
use rand::Rng;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;
use std::time::Duration;

const MATE: usize = 3;
const PAUSE: Duration = Duration::from_secs(3);
const KEY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WayIn {
    /// One author has typed the text just before the outage, so its seal is still pending.
    JustTyped,
    /// The ship's client has read the text before the shore's change arrived.
    OlderBase,
    /// The ship's laptop is revoked, and a shipmate makes its change again.
    BroughtBack,
    /// Like `JustTyped`, but the link goes as soon as the last key has arrived, and the author at sea may be no gateway.
    CutAtTheLastKey,
}

pub(super) const WAYS: [WayIn; 4] = [WayIn::JustTyped, WayIn::OlderBase, WayIn::BroughtBack, WayIn::CutAtTheLastKey];

pub(super) fn run(seed: u64, way: WayIn, counts: &mut BTreeMap<&'static str, u64>, trace: bool) -> Result<(), String> {
    let (mut rng, mut words) = (generator(seed, "ways in", way as usize), Words::default());
    let lines = rng.random_range(1..5);
    let (base, focus) = (words.lines(&mut rng, lines), rng.random_range(0..lines));
    let deeds = [(); 2].map(|()| Deed::draw(&mut rng, &mut words, &base, focus));
    let had = deeds.each_ref().map(|deed| deed.done_to(&base));
    let is_by_the_mate = way == WayIn::CutAtTheLastKey && rng.random();
    let sites = &[0, 1, 2, 2][..if way == WayIn::BroughtBack || is_by_the_mate { 4 } else { 3 }];
    let first_text = if matches!(way, WayIn::JustTyped | WayIn::CutAtTheLastKey) { "" } else { &base };
    let mut fleet = Fleet::new(Plan { seed, audit_chance: 0.0, trace, ..Plan::new(sites, first_text) });
    let voters =
        [&[0][..], &[1], &[0, 1, 2], &[1, 2]][rng.random_range(0..if way == WayIn::BroughtBack { 2 } else { 4 })];
    fleet.agree(READER, Order::SetVoters(voters.into()));
    let (restarts, sequels, absence) = (rng.clone(), Default::default(), Absence::CutOff);
    let mut crossing = Crossing {
        rng,
        restarts,
        absence,
        authors: if is_by_the_mate { [AUTHORS[0], MATE] } else { AUTHORS },
        may_be_crowded: false,
        fleet,
        words,
        base,
        deeds,
        sequels,
        had,
        counts: BTreeMap::new(),
    };
    let result = match way {
        WayIn::JustTyped => crossing.cross_just_typed(&[3, 4, 5, 12], &[0, 4, 30]),
        WayIn::CutAtTheLastKey => crossing.cross_just_typed(&[0], &[0, 4, 30, 200]),
        WayIn::OlderBase => crossing.cross_with_an_older_base(),
        WayIn::BroughtBack => crossing.cross_and_bring_back(),
    };
    for (name, count) in crossing.counts.iter().filter(|(name, _)| name.starts_with("ways in")) {
        *counts.entry(name).or_default() += count;
    }
    result.map_err(|failure| crossing.describe(format!("{way:?}, {failure}")))
}

impl Crossing {
    /// So many seconds may pass `before` the link goes, and `after` that until the two changes.
    fn cross_just_typed(&mut self, before: &[u64], after: &[u64]) -> Result<(), String> {
        self.meet()?;
        let authors = self.authors;
        let (typist, most_keys) = (authors[self.rng.random_range(0..2)], [1, 1, 4, 14][self.rng.random_range(0..4)]);
        let mut done = 0;
        while done < self.base.len() {
            let end = self.base.len().min(done + self.rng.random_range(1..=most_keys));
            self.fleet.splice(typist, done..done, &self.base[done..end]);
            self.fleet.run_for(KEY);
            done = end;
        }
        let base = &self.base;
        let have_it = |fleet: &mut Fleet| authors.iter().all(|&peer| fleet.text(peer) == *base);
        if before == [0] {
            self.fleet.run_to_the_moment(have_it);
        } else {
            self.fleet.run_until(have_it);
        }
        self.fleet.run_for(Duration::from_secs(*before.choose(&mut self.rng).expect("there are some")));
        self.fleet.isolate(&Vec::from_iter(SHIP..self.fleet.peers().end));
        let after = Duration::from_secs(*after.choose(&mut self.rng).expect("there are some"));
        // Keys at the last word that follow without a pause are more of that typing, and no change to what was read.
        let types_on = before == [0] && self.deeds[usize::from(typist != authors[0])].old.end + 1 >= base.len();
        self.fleet.run_for(if types_on { after.max(PAUSE) } else { after });
        std::iter::zip(&self.deeds, authors).for_each(|(deed, peer)| deed.carry_out(&mut self.fleet, peer));
        self.stay_apart();
        self.judge("ways in: conflicts in text that was just typed")
    }

    fn cross_with_an_older_base(&mut self) -> Result<(), String> {
        self.meet()?;
        let read = self.fleet.read(SHIP, Fleet::LOG).expect("the ship has the log");
        self.deeds[0].carry_out(&mut self.fleet, AUTHORS[0]);
        self.fleet.run_for(Duration::from_secs(self.rng.random_range(5..40)));
        let Deed { old, new, way } = &mut self.deeds[1];
        if *new == self.base[old.clone()] {
            return Ok(());
        }
        *way = Way::OnePatch([0; 2]);
        match self.fleet.patch_from(SHIP, &read, old.clone(), new) {
            Err(Rejection::BaseTooOld) => {
                self.count("ways in: older bases that are refused", true);
                require(self.meet()? == (self.had[0].clone(), Vec::new()), "a refused edit has left a trace")
            }
            _ => self.judge("ways in: conflicts with an older base"),
        }
    }

    fn cross_and_bring_back(&mut self) -> Result<(), String> {
        self.meet()?;
        self.fleet.isolate(&[SHIP, MATE]);
        std::iter::zip(&self.deeds, AUTHORS).for_each(|(deed, peer)| deed.carry_out(&mut self.fleet, peer));
        self.fleet.run_for(REVIEWS);
        self.fleet.stop(SHIP);
        self.fleet.agree(READER, Order::Revoke(vec![SHIP]));
        self.fleet.heal();
        self.fleet.run_for(2 * REVIEWS);
        let keys = self.fleet.inspect(READER, revoked_edits).into_iter().flatten().map(|it| it.key).collect();
        self.fleet.ask(READER, &Request::DecideRevoked { keys, bring_back: true });
        self.judge("ways in: conflicts in text that was brought back")
    }

    fn judge(&mut self, name: &'static str) -> Result<(), String> {
        let (text, conflicts) = self.meet()?;
        self.count(name, !conflicts.is_empty());
        self.judge_lines(&text, &conflicts)?;
        self.judge_marks(&text, &conflicts)?;
        conflicts.iter().try_for_each(|conflict| self.judge_choices(&text, conflict, conflicts.len() == 1))
    }
}
