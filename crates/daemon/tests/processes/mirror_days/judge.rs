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
    /// Some load could not be seen: no mirror was watching, or its path had no file.
    pub has_unseen_loads: bool,
    /// There is a second editor, or a program that only reads.
    pub has_other_loads: bool,
    /// The lines that only a side of a conflict has, each with its document's identity. No save may end that.
    on_offer: BTreeSet<(String, String)>,
    /// By identity.
    pub documents: BTreeMap<String, Shown>,
    invented: BTreeSet<String>,
    /// In an editor here.
    typed: BTreeSet<String>,
    /// They were put in a file, and no document has had them yet.
    pub awaited: BTreeSet<String>,
    /// How many copies of each common line have been typed, and have not come yet.
    awaited_common: BTreeMap<String, usize>,
    /// How many copies of each line may go. A common line uses one up when it does.
    deleted: BTreeMap<String, usize>,
    /// How many copies of each common line may come with no conflict.
    added: BTreeMap<String, usize>,
    /// Somebody has put them back on purpose.
    pub revived: BTreeSet<String>,
    /// A file has been saved with each of these more than once.
    doubles: BTreeSet<String>,
    /// The texts of rotated files.
    archives: BTreeSet<String>,
    /// A file was rotated with changes that had been refused, so no archive has its base.
    pub has_rotated_a_save: bool,
    /// The documents that each line has been in.
    homes: BTreeMap<String, BTreeSet<String>>,
}

pub fn count(text: &str, line: &str) -> usize {
    text.lines().filter(|it| *it == line).count()
}

/// The lines that a save has taken from each place, and those that it has put there. Only lines that are written once, and
/// have kept their order, part two places.
fn stretches(old: &str, new: &str) -> Vec<(Vec<String>, Vec<String>)> {
    let place = |text: &str, line: &str| text.lines().position(|it| it == line);
    let shared =
        Vec::from_iter(old.lines().filter(|&it| !COMMON.contains(&it) && count(old, it) * count(new, it) == 1));
    let is_in_order =
        |a: &str| shared.iter().all(|b| (place(old, a) < place(old, b)) == (place(new, a) < place(new, b)));
    let [was, is] = [old, new].map(|text| {
        let lines = Vec::from_iter(text.lines().map(String::from));
        Vec::from_iter(lines.split(|line| shared.contains(&&**line) && is_in_order(line)).map(Vec::from))
    });
    was.into_iter().zip(is).filter(|(was, is)| was != is).collect()
}

impl Shown {
    /// How many copies of a line the sides of conflicts have.
    fn offered(&self, line: &str) -> usize {
        // A side may begin in mid-line.
        let copies = |side: &str| {
            if line.is_empty() { count(&side.replace('…', ""), line) } else { side.matches(line).count() }
        };
        self.conflicts.iter().filter_map(|it| it.sides.iter().map(|side| copies(&side.had)).max()).sum()
    }

    /// How many copies of a line are in a conflict.
    fn marked(&self, line: &str) -> usize {
        let is_marked = |(at, _): &(usize, &str)| {
            self.conflicts.iter().any(|it| it.position < at + line.len() && *at < it.position + it.text.len())
        };
        self.text.match_indices(line).filter(is_marked).count()
    }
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
        self.doubles.extend(text.lines().filter(|line| count(text, line) > 1).map(String::from));
        let new = text.lines().filter(|&line| self.invented.contains(line) && !self.homes.contains_key(line));
        self.awaited.extend(new.map(String::from));
    }

    pub fn typed(&mut self, line: &str) {
        self.typed.insert(line.into());
        if COMMON.contains(&line) {
            *self.awaited_common.entry(line.into()).or_default() += 1;
        }
        *self.added.entry(line.into()).or_default() += 1;
    }

    /// An editor may save its new lines under the old name, before its file is imported under the new.
    pub fn refiled(&mut self) {
        self.revived.extend(self.awaited.iter().cloned());
        for (line, copies) in std::mem::take(&mut self.awaited_common) {
            *self.added.entry(line).or_default() += copies;
        }
    }

    /// Another file has this `text` now.
    pub fn rotated(&mut self, name: &str, text: &str) {
        self.archives.insert(text.into());
        self.has_rotated_a_save |=
            self.documents.values().all(|it| it.name.as_deref() != Some(name) || it.text != text);
        // The archive is the first to get these, and their editor may still save them in the log.
        self.revived.extend(self.awaited.iter().filter(|line| count(text, line) > 0).cloned());
        text.lines().for_each(|line| *self.deleted.entry(line.into()).or_default() += 1);
    }

    pub fn editor_saved(&mut self, old: &str, new: &str) {
        let [was, is] = [old, new].map(|text| BTreeSet::from_iter(text.lines()));
        for (gone, typed) in stretches(old, new) {
            for line in COMMON.into_iter().filter(|line| count(new, line) >= count(old, line)) {
                // It has been moved.
                let [was, is] = [&gone, &typed].map(|lines| lines.iter().filter(|it| *it == line).count());
                let moved =
                    if gone.iter().any(|it| it != line && typed.contains(it)) { was } else { was.saturating_sub(is) };
                *self.deleted.entry(line.into()).or_default() += moved.min(1);
                *self.added.entry(line.into()).or_default() += moved.min(1);
            }
        }
        // A line that was appended, and loaded before its import, is imported as a part of this save.
        self.typed.extend(is.iter().filter(|&&line| self.awaited.contains(line)).map(|&line| line.into()));
        for &line in was.union(&is) {
            *self.deleted.entry(line.into()).or_default() += count(old, line).saturating_sub(count(new, line));
            for _ in count(old, line)..count(new, line) {
                self.typed(line);
            }
        }
    }

    /// After a colleague's change, which needs no judging.
    pub fn accept(&mut self, identity: &str, now: Shown) {
        for line in now.text.lines() {
            self.homes.entry(line.into()).or_default().insert(identity.into());
            self.awaited.remove(line);
        }
        self.on_offer.retain(|(home, line)| home != identity || count(&now.text, line) == 0 && now.offered(line) > 0);
        self.documents.insert(identity.into(), now);
    }

    /// After files may have been imported.
    pub fn check(&mut self, identity: &str, now: &Shown) -> Result<(), String> {
        let before = self.documents.get(identity).map_or("", |it| &it.text);
        if before.is_empty() && self.archives.contains(&now.text) {
            return Ok(());
        } else if before.is_empty() {
            // Wherever its editor had them from, a save has typed these.
            self.typed.extend(now.text.lines().map(String::from));
        }
        // So it has those that it has brought back.
        let is_back = |line: &&str| self.homes.contains_key(*line) && count(&now.text, line) > count(before, line);
        self.typed.extend(now.text.lines().filter(is_back).map(String::from));
        // Only a line of this folder's may leave the text for a side of a conflict, and only if there is cause for doubt.
        let has_cause = self.has_other_loads || self.has_unseen_loads;
        let offered = |line: &str| if has_cause && self.typed.contains(line) { now.offered(line) } else { 0 };
        for line in COMMON.into_iter().filter(|_| !before.is_empty()) {
            let (was, is) = (count(before, line), count(&now.text, line));
            let may_go = self.deleted.entry(line.into()).or_default();
            let gone = was.saturating_sub(is).saturating_sub(offered(line));
            *may_go = may_go.checked_sub(gone).ok_or(format!("a {line:?} too many is gone"))?;
            let (more, may_come) = (is.saturating_sub(was), self.added.entry(line.into()).or_default());
            self.awaited_common.entry(line.into()).and_modify(|copies| *copies = copies.saturating_sub(more));
            if more > *may_come + now.marked(line) && !line.is_empty() {
                return Err(format!("a {line:?} too many has come, with no conflict"));
            }
            *may_come = may_come.saturating_sub(more.saturating_sub(now.marked(line))) + was.saturating_sub(is);
        }
        let on_offer = self.on_offer.iter().filter(|it| it.0 == identity).map(|it| &*it.1);
        let lines = before.lines().filter(|line| !COMMON.contains(line)).chain(on_offer);
        let gone = lines.filter(|&line| count(&now.text, line) == 0 && self.deleted.get(line) <= Some(&0));
        let gone = Vec::from_iter(gone.map(|line| (identity.to_owned(), line.to_owned())));
        if let Some((_, line)) = gone.iter().find(|it| offered(&it.1) == 0) {
            return Err(format!("{line:?} is gone, though no editor deleted it"));
        }
        self.on_offer.extend(gone);
        for line in now.text.lines().filter(|line| !COMMON.contains(line)) {
            let homes = self.homes.get(line);
            let fault = match (count(before, line), count(&now.text, line)) {
                _ if !self.invented.contains(line) => "was written by nobody",
                _ if now.marked(line) > 0 => continue,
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
