//! What a trial came to, and the distribution over all of them.

use super::ship::Ending;
use crate::fleet::Harm;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

#[derive(Serialize)]
pub struct Trial {
    pub harm: Harm,
    pub ending: Ending,
    /// No file was deleted besides, so nothing may be lost.
    pub is_single: bool,
    pub file: String,
    pub offset: usize,
    /// The keystrokes that never reached the shore's text, and those of them that the damage did not touch.
    pub lost: usize,
    pub lost_elsewhere: usize,
    pub is_reported: bool,
    /// Whether the rest of the shore's text is right.
    pub is_in_order: bool,
    /// Whether the ship came to be a member that reads as the shore does. If not, the last line of its log.
    pub has_recovered: bool,
    pub last_words: String,
    pub seconds: f64,
}

impl Trial {
    /// Each keystroke was a commit of its own, so one bit may take only one.
    fn has_lost_too_much(&self) -> bool {
        self.lost_elsewhere > 0 || self.harm == Harm::FlippedBit && self.lost > 1
    }

    fn is_silent(&self) -> bool {
        self.lost > 0 && !self.is_reported
    }

    pub fn flaw(&self) -> Option<String> {
        let flaws = [
            (!self.has_recovered).then(|| format!("the ship did not recover ({:.160})", self.last_words)),
            (self.is_single && (self.lost > 0 || self.is_reported)).then(|| "one harm has cost a loss".into()),
            self.has_lost_too_much().then(|| "it lost edits outside the damage".into()),
            self.is_silent().then(|| "no loss is reported".into()),
            (!self.is_in_order).then(|| "the shore's text is wrong".into()),
        ];
        Some(Vec::from_iter(flaws.into_iter().flatten()).join(", ")).filter(|flaws| !flaws.is_empty())
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Trial { harm, ending, file, offset, lost, .. } = self;
        write!(f, "{} at {offset} in {file}, after {ending:?} | {lost} lost", harm.name())
    }
}

#[derive(Default)]
pub struct Tally {
    pub trials: Vec<Trial>,
}

impl Tally {
    fn row(&self, f: &mut fmt::Formatter, name: &str, counts: impl Fn(&Trial) -> bool) -> fmt::Result {
        let count = |harm| self.trials.iter().filter(|trial| trial.harm == harm && counts(trial)).count();
        let [bit, zeroed, unreadable] = Harm::ALL.map(count);
        writeln!(f, "{name:<32}{bit:>20}{zeroed:>20}{unreadable:>20}")
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const LOST: [(&str, RangeInclusive<usize>); 6] = [
            ("no keystroke lost", 0..=0),
            ("1 lost", 1..=1),
            ("2 to 99", 2..=99),
            ("100 to 999", 100..=999),
            ("1,000 to 3,999", 1000..=3999),
            ("4,000 or more", 4000..=usize::MAX),
        ];
        let [bit, zeroed, unreadable] = Harm::ALL.map(Harm::name);
        writeln!(f, "{:<32}{bit:>20}{zeroed:>20}{unreadable:>20}", "")?;
        self.row(f, "trials", |_| true)?;
        let files = BTreeMap::from_iter(self.trials.iter().map(|trial| (&trial.file, format!("  in {}", trial.file))));
        files.iter().try_for_each(|(&file, name)| self.row(f, name, |trial| trial.file == *file))?;
        LOST.iter().try_for_each(|(name, range)| self.row(f, name, |trial| range.contains(&trial.lost)))?;
        self.row(f, "lost edits outside the damage", Trial::has_lost_too_much)?;
        self.row(f, "lost edits with no report", Trial::is_silent)?;
        self.row(f, "reported a loss, and had none", |trial| trial.lost == 0 && trial.is_reported)?;
        self.row(f, "wrong text ashore", |trial| !trial.is_in_order)?;
        self.row(f, "did not recover", |trial| !trial.has_recovered)?;
        let failed = self.trials.iter().filter(|trial| trial.flaw().is_some()).count();
        write!(f, "{} trials, {failed} failed", self.trials.len())
    }
}
