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
    /// Two editors, or an editor and git, have texts of their own. Otherwise nothing is excused.
    pub has_two_writers: bool,
    /// By identity.
    pub documents: BTreeMap<String, Shown>,
    invented: BTreeSet<String>,
    /// How often each line has been typed in an editor here, and not excused since.
    typed: BTreeMap<String, usize>,
    /// For each line, those that an editor has typed in its stead.
    heirs: BTreeMap<String, Vec<String>>,
    /// They were put in a file, and no document has had them yet.
    pub awaited: BTreeSet<String>,
    /// How many copies of each line may go. A common line uses one up when it does.
    deleted: BTreeMap<String, usize>,
    /// How many copies of each common line may come with no conflict.
    added: BTreeMap<String, usize>,
    /// Somebody has put them back on purpose.
    pub revived: BTreeSet<String>,
    /// All that a file or a document has had.
    texts: BTreeSet<String>,
    /// A file has been saved with each of these more than once.
    doubles: BTreeSet<String>,
    /// The texts of rotated files.
    archives: BTreeSet<String>,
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
        self.texts.insert(text.into());
        self.doubles.extend(text.lines().filter(|line| count(text, line) > 1).map(String::from));
        let new = text.lines().filter(|&line| self.invented.contains(line) && !self.homes.contains_key(line));
        self.awaited.extend(new.map(String::from));
    }

    pub fn typed(&mut self, line: &str) {
        *self.typed.entry(line.into()).or_default() += 1;
        *self.added.entry(line.into()).or_default() += 1;
    }

    /// Another file has this `text` now.
    pub fn rotated(&mut self, text: &str) {
        self.archives.insert(text.into());
        text.lines().for_each(|line| *self.deleted.entry(line.into()).or_default() += 1);
    }

    /// One person could have had `text`, and saved `new`. So the lines that were typed here and that it lacks may go.
    fn excuse(&mut self, text: &str, new: &str) {
        for line in BTreeSet::from_iter(text.lines().filter(|_| self.has_two_writers)) {
            if let Some(typed) = self.typed.get_mut(line) {
                let lacked = count(text, line).saturating_sub(count(new, line)).min(*typed);
                *typed -= lacked;
                *self.deleted.entry(line.into()).or_default() += lacked;
            }
        }
    }

    fn close_gaps(&mut self, present: &[String; 2], new: &str) {
        // The blank lines of another document's text stand for none of this one's.
        let own = self.documents.iter().find(|it| it.1.text == present[1]).map(|it| it.0);
        let mut homes = new.lines().filter(|line| !COMMON.contains(line)).filter_map(|line| self.homes.get(line));
        let new = if homes.any(|homes| own.is_none_or(|it| !homes.contains(it))) { "" } else { new };
        present.iter().for_each(|text| self.excuse(&"\n".repeat(count(text, "")), new));
    }

    /// What a file and its document have at present. If it has none, one may yet come back from the trash.
    fn present(&self, name: &str, on_disk: &str) -> [String; 2] {
        let document = self.documents.values().find(|it| it.name.as_deref() == Some(name));
        let trash = || self.documents.values().filter(|it| it.name.is_none()).map(|it| &*it.text).collect();
        [on_disk.into(), document.map_or_else(trash, |it| it.text.clone())]
    }

    /// That takes back what was done in editors here since the commit, and nothing of anybody else's.
    pub fn checked_out(&mut self, name: &str, new: &str, on_disk: &str) {
        self.has_two_writers = true;
        self.revive(new);
        let present = self.present(name, on_disk);
        present.iter().for_each(|text| self.excuse(text, new));
        self.close_gaps(&present, new);
        for line in new.lines().filter(|line| present.iter().any(|text| count(text, line) < count(new, line))) {
            self.typed(line);
        }
    }

    /// No file can tell a line that another editor here has deleted from one that is cut, and pasted after a save.
    fn revive(&mut self, new: &str) {
        let deleted = new.lines().filter(|&line| self.has_two_writers && self.deleted.get(line) > Some(&0));
        self.revived.extend(deleted.map(String::from));
    }

    /// `docs/files-internals.md` lists what this excuses, and why no mirror could do better.
    pub fn editor_saved(&mut self, name: &str, old: &str, new: &str, on_disk: &str) {
        self.revive(new);
        let present = self.present(name, on_disk);
        let [was, is] = [old, new].map(|text| BTreeSet::from_iter(text.lines()));
        let is_replaced = |text: &String| is.iter().all(|line| count(text, line) == 0);
        if self.texts.contains(new) || present.iter().any(|text| !text.is_empty() && is_replaced(text)) {
            present.iter().for_each(|text| self.excuse(text, new));
            new.lines()
                .filter(|line| COMMON.contains(line) && count(on_disk, line) == 0)
                .for_each(|line| self.typed(line));
        }
        // A stale save's blank line comes back as if it were typed.
        (count(on_disk, "")..count(old, "").min(count(new, ""))).for_each(|_| self.typed(""));
        self.close_gaps(&present, new);
        for (gone, typed) in present.iter().flat_map(|text| stretches(text, new)).filter(|it| !it.1.is_empty()) {
            // They stand where a line stood that this editor has deleted, perhaps in an earlier save.
            let replaced = self
                .heirs
                .iter()
                .filter(|it| !is.contains(&**it.0) && (COMMON.contains(&&**it.0) || self.deleted.get(it.0) > Some(&0)));
            let rewords = |old: &String, new: &String| {
                was.contains(&**new) && !self.homes.contains_key(new) && old.get(..13) == new.get(..13)
            };
            let reworded = gone.iter().filter(|old| old.len() > 13 && typed.iter().any(|new| rewords(old, new)));
            let heirs = replaced.flat_map(|it| it.1).filter(|&line| gone.contains(line)).chain(reworded);
            self.excuse(&String::from_iter(BTreeSet::from_iter(heirs).iter().flat_map(|it| [it, "\n"])), new);
        }
        for (gone, typed) in stretches(old, new) {
            let (mut rewritten, mut heirs) = (gone.clone(), BTreeSet::new());
            while let Some(line) = rewritten.pop() {
                let next = self.heirs.get(&line).into_iter().flatten();
                rewritten.extend(next.filter(|&it| heirs.insert(it.clone() + "\n")).cloned());
            }
            self.excuse(&String::from_iter(heirs), new);
            for line in COMMON.into_iter().filter(|line| count(new, line) >= count(old, line)) {
                // It has been moved.
                let [was, is] = [&gone, &typed].map(|lines| lines.iter().filter(|it| *it == line).count());
                let moved =
                    if gone.iter().any(|it| it != line && typed.contains(it)) { was } else { was.saturating_sub(is) };
                *self.deleted.entry(line.into()).or_default() += moved.min(1);
                *self.added.entry(line.into()).or_default() += moved.min(1);
            }
            gone.into_iter().for_each(|line| self.heirs.entry(line).or_default().extend(typed.clone()));
        }
        // A line that was appended, and loaded before its import, is imported as a part of this save.
        for &line in is.iter().filter(|&&line| self.awaited.contains(line)) {
            self.typed.entry(line.into()).or_insert(usize::from(was.contains(line)));
        }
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
        self.texts.insert(now.text.clone());
        self.documents.insert(identity.into(), now);
    }

    /// After files may have been imported.
    pub fn check(&mut self, identity: &str, now: &Shown) -> Result<(), String> {
        let before = self.documents.get(identity).map_or("", |it| &it.text);
        if before.is_empty() && self.archives.contains(&now.text) {
            return Ok(());
        } else if before.is_empty() {
            // Wherever its editor had them from, a save has typed these.
            now.text.lines().for_each(|line| *self.typed.entry(line.into()).or_default() += 1);
        }
        for (gone, typed) in stretches(before, &now.text) {
            gone.into_iter().for_each(|line| self.heirs.entry(line).or_default().extend(typed.clone()));
        }
        for line in COMMON.into_iter().filter(|_| !before.is_empty()) {
            let (was, is) = (count(before, line), count(&now.text, line));
            let may_go = self.deleted.entry(line.into()).or_default();
            *may_go = may_go.checked_sub(was.saturating_sub(is)).ok_or(format!("a {line:?} too many is gone"))?;
            let (more, may_come) = (is.saturating_sub(was), self.added.entry(line.into()).or_default());
            if more > *may_come + now.marked(line) && !line.is_empty() {
                return Err(format!("a {line:?} too many has come, with no conflict"));
            }
            *may_come = may_come.saturating_sub(more.saturating_sub(now.marked(line))) + was.saturating_sub(is);
        }
        for line in before.lines().filter(|line| !COMMON.contains(line)) {
            if count(&now.text, line) == 0 && self.deleted.get(line) <= Some(&0) {
                return Err(format!("{line:?} is gone, though no editor deleted it"));
            }
        }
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
