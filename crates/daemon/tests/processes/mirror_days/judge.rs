//! What everybody has written and deleted, held against the documents.

use driftline::http::conflicts::Conflict;
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use std::collections::{BTreeMap, BTreeSet};

/// These are written again and again. Every other line is written once, and its first word stays through rewordings.
const COMMON: [&str; 3] = ["", "---", "All well here"];

#[derive(Default)]
pub struct Shown {
    /// None in the trash.
    pub name: Option<String>,
    pub text: String,
    pub conflicts: Vec<Conflict>,
}

#[derive(Default)]
pub struct Judge {
    /// By identity.
    pub documents: BTreeMap<String, Shown>,
    invented: BTreeSet<String>,
    /// Those of them that were typed in an editor here.
    pub typed: BTreeSet<String>,
    /// For each line, those that an editor has typed in a stretch that had it.
    heirs: BTreeMap<String, Vec<String>>,
    /// They were put in a file, and no document has had them yet.
    pub awaited: BTreeSet<String>,
    /// An editor that had them has been saved without them.
    pub deleted: BTreeSet<String>,
    /// Somebody has put them back on purpose.
    pub revived: BTreeSet<String>,
    /// All that a file or a document has had.
    texts: BTreeSet<String>,
    /// A file has been saved with each of these more than once.
    doubles: BTreeSet<String>,
    /// The documents that each line has been in.
    homes: BTreeMap<String, BTreeSet<String>>,
}

pub fn count(text: &str, line: &str) -> usize {
    text.lines().filter(|it| *it == line).count()
}

fn word(rng: &mut SmallRng) -> String {
    (0..6).map(|_| rng.random_range('a'..='z')).collect()
}

impl Judge {
    pub fn new_line(&mut self, rng: &mut SmallRng) -> String {
        if rng.random_bool(0.2) { COMMON.choose(rng).unwrap().to_string() } else { self.unique_line(rng) }
    }

    pub fn unique_line(&mut self, rng: &mut SmallRng) -> String {
        let line = format!("{} {}", word(rng), word(rng));
        self.invented.insert(line.clone());
        line
    }

    pub fn reworded(&mut self, line: &str, rng: &mut SmallRng) -> Option<String> {
        let line = format!("{} {}", self.invented.get(line)?.get(..13)?, word(rng));
        self.invented.insert(line.clone());
        Some(line)
    }

    pub fn wrote(&mut self, text: &str) {
        self.texts.insert(text.into());
        self.doubles.extend(text.lines().filter(|line| count(text, line) > 1).map(String::from));
        let new = text.lines().filter(|&line| self.invented.contains(line) && !self.homes.contains_key(line));
        self.awaited.extend(new.map(String::from));
    }

    /// No file can tell two editors here that each rewrite a stretch from one that does so twice. So the later save counts.
    pub fn editor_saved(&mut self, old: &str, new: &str, on_disk: &str) {
        let [was, is] = [old, new].map(|text| Vec::from_iter(text.lines().map(String::from)));
        let head = was.iter().zip(&is).take_while(|(a, b)| a == b).count();
        let tail = was[head..].iter().rev().zip(is[head..].iter().rev()).take_while(|(a, b)| a == b).count();
        let stretch = &was[head..was.len() - tail];
        let mut rewritten = stretch.to_vec();
        let mut heirs = BTreeSet::from_iter(stretch.iter().filter(|line| COMMON.contains(&&***line)).cloned());
        while let Some(line) = rewritten.pop() {
            rewritten
                .extend(self.heirs.get(&line).into_iter().flatten().filter(|&it| heirs.insert(it.clone())).cloned());
        }
        let typed = Vec::from_iter(
            is.iter().filter(|line| count(new, line) > count(old, line) || self.awaited.contains(*line)).cloned(),
        );
        stretch.iter().for_each(|line| self.heirs.entry(line.clone()).or_default().extend(typed.clone()));
        // Nor can it tell a line that the other has deleted from one that is cut, and pasted after a save.
        self.revived.extend(is.iter().filter(|&line| self.deleted.contains(line)).cloned());
        // Nor a file that is begun anew from one that is replaced, nor an earlier text from an undo.
        if is.iter().all(|line| count(on_disk, line) == 0 || COMMON.contains(&&**line)) || self.texts.contains(new) {
            heirs.extend(self.typed.iter().cloned());
        }
        self.deleted.extend(heirs.into_iter().filter(|line| !is.contains(line) || COMMON.contains(&&**line)));
        self.deleted.extend(was.into_iter().filter(|line| count(new, line) < count(old, line)));
        self.typed.extend(typed);
    }

    /// After a colleague's change, which needs no judging.
    pub fn accept(&mut self, identity: &str, now: Shown) {
        for line in now.text.lines() {
            self.homes.entry(line.into()).or_default().insert(identity.into());
            self.awaited.remove(line);
        }
        self.texts.insert(now.text.clone());
        self.documents.insert(identity.into(), now);
    }

    /// After files may have been imported.
    pub fn check(&self, identity: &str, now: &Shown) -> Result<(), String> {
        let before = self.documents.get(identity).map_or("", |it| &it.text);
        for line in before.lines() {
            let lost = count(before, line).saturating_sub(count(&now.text, line));
            let is_a_double_gone = self.invented.contains(line) && count(&now.text, line) > 0;
            if lost > 0 && !is_a_double_gone && !self.deleted.contains(line) {
                return Err(format!("{line:?} is gone, though no editor deleted it"));
            }
        }
        for line in now.text.lines().filter(|line| !COMMON.contains(line)) {
            let is_marked = now.text.match_indices(line).any(|(at, _)| {
                now.conflicts.iter().any(|it| it.position < at + line.len() && at < it.position + it.text.len())
            });
            let homes = self.homes.get(line);
            let fault = match (count(before, line), count(&now.text, line)) {
                _ if !self.invented.contains(line) => "was written by nobody",
                _ if is_marked => continue,
                (was, is) if is > was.max(1) && !self.doubles.contains(line) => "is doubled, with no conflict",
                _ if self.revived.contains(line) => continue,
                (0, _) if homes.is_some_and(|it| it.contains(identity)) => "is back, with no conflict",
                (0, _) if homes.is_some() && !before.is_empty() => "is from another document, with no conflict",
                _ => continue,
            };
            return Err(format!("{line:?} {fault}"));
        }
        Ok(())
    }
}
