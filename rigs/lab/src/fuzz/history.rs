//! What one seed's storms did, as a list of steps that can be shrunk, kept as text and played again.
//!
//! A seed gives another history as soon as the protocol changes, since all of its choices come from one row of random numbers,
//! and how many a step uses depends on what it finds. A step says where in that row its own begin. So it does the same
//! whatever came before it, or has been left out.

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use std::fmt;
use std::str::FromStr;

const WITH_FOLDERS: &str = " with folders";

/// One thing that is done to the fleet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step {
    pub action: &'static str,
    pub peer: usize,
    /// How many of the seed's random numbers come before its own.
    pub dice: u64,
    /// How long the fleet runs after it. Even with no time it does what is due, so that is not the same as None.
    pub wait_millis: Option<u64>,
}

/// As text it is a line `seed N` or `seed N with folders`, and then one for each step: its wait, peer, dice and action. `#` begins a comment line.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History {
    /// Gives the fleet, and the row of random numbers.
    pub seed: u64,
    pub has_folders: bool,
    pub steps: Vec<Step>,
}

impl History {
    /// Leaves out ever fewer steps at a time, until no single one can go and leave a history that still `fails`.
    pub fn shrink(mut self, fails: impl Fn(&History) -> bool + Sync) -> History {
        let mut len = self.steps.len().div_ceil(2);
        while len > 0 {
            let (before, mut end) = (self.steps.len(), self.steps.len());
            // From the end, since what follows the fault goes most easily.
            loop {
                let ends = Vec::from_iter((1..=end).rev().step_by(len));
                let tries = ends.into_iter().map(|end| end.saturating_sub(len)..end);
                let shorter =
                    |gone: std::ops::Range<usize>| Some((gone.start, self.without(gone))).filter(|it| fails(&it.1));
                let Some(found) = Vec::from_iter(tries).into_par_iter().by_exponential_blocks().find_map_first(shorter)
                else {
                    break;
                };
                (end, self) = found;
            }
            len = if len == 1 && self.steps.len() < before { 1 } else { len / 2 };
        }
        self
    }

    /// The step before them takes over their waits, so that the rest keep their times.
    fn without(&self, gone: std::ops::Range<usize>) -> History {
        let (mut steps, before) = (self.steps.clone(), gone.start.checked_sub(1));
        let waits = Vec::from_iter(steps.drain(gone).flat_map(|step| step.wait_millis));
        if let Some(wait) = before.map(|at| &mut steps[at].wait_millis) {
            *wait = waits.into_iter().chain(*wait).reduce(|a, b| a + b);
        }
        History { steps, ..*self }
    }
}

impl fmt::Display for History {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let folders = if self.has_folders { WITH_FOLDERS } else { "" };
        writeln!(f, "seed {}{folders}\n# then wait, ms; peer; dice; action", self.seed)?;
        self.steps.iter().try_for_each(|Step { action, peer, dice, wait_millis }| {
            let wait = wait_millis.map_or("-".into(), |millis| millis.to_string());
            writeln!(f, "{wait:>7} {peer} {dice:>5} {action}")
        })
    }
}

impl FromStr for History {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<History> {
        const MOST_DICE: u64 = 1 << 24;
        let mut lines = text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
        let seed =
            lines.next().and_then(|line| line.strip_prefix("seed ")).context("a history begins with `seed N`")?;
        let step = |line: &str| {
            let words = Vec::from_iter(line.split_whitespace());
            let [wait, peer, dice, action @ ..] = &words[..] else { bail!("it has too few words") };
            let action = super::storm::action_named(&action.join(" ")).context("no action has that name")?;
            let wait_millis = (*wait != "-").then(|| wait.parse()).transpose()?;
            let step = Step { action, peer: peer.parse()?, dice: dice.parse()?, wait_millis };
            ensure!(step.dice < MOST_DICE, "no seed uses so many random numbers");
            Ok(step)
        };
        let steps = lines.map(|line| step(line).with_context(|| format!("in the step `{line}`")));
        let (has_folders, seed) = (seed.ends_with(WITH_FOLDERS), seed.trim_end_matches(WITH_FOLDERS).parse()?);
        Ok(History { seed, has_folders, steps: steps.collect::<Result<_>>()? })
    }
}
