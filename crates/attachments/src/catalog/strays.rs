//! Having *strays* follow: the listed files that have crossed a [rename](super::moves).
//!
//! A stray takes one rename at a time, and takes along the versions that it has replaced. What is written depends only on its line
//! and on that rename, so [any peer may do it](super::lineage), at any time.

use super::departures::Ended;
use super::lineage::{Lineage, step_of};
use super::moves::{Move, Seen};
use super::{Catalog, Changes, Entry, File, Line, State};
use driftline_protocol::check_name;
use driftline_protocol::identity::PeerId;
use driftline_protocol::selection::{Selection, folder_of};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

impl Catalog {
    /// The first renames that this line has crossed, each with where it leads. There are several if their authors were apart.
    pub(super) fn crossed_by(&self, line: &Line) -> Vec<(&Move, String)> {
        self.crossed_at(&line.entry.path, &line.lineage.seen, line.family())
    }

    fn crossed_at(&self, path: &str, seen: &Seen, family: u64) -> Vec<(&Move, String)> {
        let around = self.moves_around(path);
        // Its author had renamed that folder too, so this is another under the same name.
        let is_begun_anew = |it: &Move| {
            around.iter().any(|other| seen.has(other) && !it.seen.has(other) && self.has_taken_away(other, &it.from))
        };
        let is_meant = |it: &&Move| !seen.has(it) && it.family.map_or_else(|| !is_begun_anew(it), |it| it == family);
        let crossed = around.iter().copied().filter(is_meant);
        let crossed = Vec::from_iter(crossed.filter_map(|it| Some((it, it.apply(path)?))));
        let is_first = |it: &Move| !crossed.iter().any(|(other, _)| it.seen.has(other));
        crossed.iter().filter(|(it, to)| is_first(it) && check_name(to).is_ok()).cloned().collect()
    }

    /// Whether the `first` rename has moved this `folder`, and those that followed have not brought it back.
    fn has_taken_away<'a>(&'a self, first: &'a Move, folder: &str) -> bool {
        let Some(to) = first.apply(folder).filter(|_| first.family.is_none()) else { return false };
        let next = |(last, at): &(&'a Move, String)| {
            let follows = |it: &&Move| it.family.is_none() && it.number > last.number && it.seen.has(last);
            let later = self.moves_around(at).into_iter().filter(follows);
            later.filter_map(|it| Some((it, it.apply(at)?))).min_by_key(|(it, _)| it.number)
        };
        std::iter::successors(Some((first, to)), next).all(|(_, at)| at != folder)
    }

    /// What its next step writes, for each rename that it follows.
    fn next_lines(&self, line: &Line) -> Vec<(&Move, Entry, Lineage)> {
        let next = |(it, path): (_, String)| {
            let Move { seen, number, .. }: &Move = it;
            let lineage = Lineage {
                seen: line.lineage.seen.clone().and(seen.numbers()).and([*number]),
                past_steps: line.lineage.steps().chain([line.number]).collect(),
                step: Some(step_of(&line.text, &path)),
                ..line.lineage.clone()
            };
            (it, Entry { path, ..line.entry.clone() }, lineage)
        };
        self.crossed_by(line).into_iter().map(next).collect()
    }

    /// Those that another peer may be taking for this line just now, and those that would come after them.
    /// One that has been heard of is a listed file of its own.
    pub(super) fn steps_ahead_of(&self, line: &Line) -> Vec<u64> {
        let is_open = |step: &u64| self.tables.values().flatten().all(|it| it.lineage.step != Some(*step));
        let next = self.next_lines(line);
        let mut steps =
            Vec::from_iter((!next.is_empty()).then(|| step_of(&line.text, &line.entry.path)).filter(is_open));
        // Renames that were made apart branch, so only a single way is followed further.
        let is_one_way = next.len() == 1;
        for (_, entry, mut lineage) in next.into_iter().filter(|(.., it)| it.step.iter().all(is_open)) {
            steps.extend(lineage.step);
            lineage.shed_steps();
            let text = entry.line() + &lineage.ending();
            let next = Line { number: super::number_of(&text), text, entry, lineage, firmness: line.firmness };
            steps.extend(is_one_way.then(|| self.steps_ahead_of(&next)).into_iter().flatten());
        }
        steps
    }

    fn can_follow(&self, line: &Line, chosen: &Selection) -> bool {
        let crossed = self.crossed_by(line);
        // A marked line has moved already, and its heir is on the way.
        let is_free = !crossed.is_empty() && self.marks_of(line).is_empty();
        is_free && chosen.has_name(&line.entry.path) && crossed.iter().all(|(_, to)| chosen.has_name(to))
    }

    fn strays(&self, chosen: &Selection) -> impl Iterator<Item = &Arc<Line>> {
        let has_moves = self.moves.values().any(|it| it.numbers().next().is_some());
        let lines = self.live.values().take_while(move |_| has_moves).flat_map(|file| &file.lines);
        lines.filter(|line| self.can_follow(line, chosen))
    }

    /// The replaced versions, each with where the same entry is listed, if it is.
    pub(super) fn replaced_and_listed(&self) -> impl Iterator<Item = (&Arc<Line>, &str)> {
        let lines = self.trash.values().flat_map(|file| &file.lines).filter(|it| it.entry.state == State::Replaced);
        lines.flat_map(|line| {
            let listed =
                self.uses(line.entry.contents.file).filter(|it| (it.id, it.state) == (line.entry.id, State::Live));
            listed.map(move |it| (line, it.path.as_str()))
        })
    }

    /// Those of them that are listed only because they have crossed folders' renames, wherever their replacements have gone since.
    fn outdated(&self, chosen: &Selection) -> Vec<&Arc<Line>> {
        let leads_to = |line: &Line, listed: &str| {
            let step = |(path, seen): &(String, Seen)| {
                let (it, to) =
                    self.crossed_at(path, seen, line.family()).into_iter().find(|it| it.0.family.is_none())?;
                Some((to, seen.clone().and(it.seen.numbers()).and([it.number])))
            };
            let first = (line.entry.path.clone(), line.lineage.seen.clone());
            std::iter::successors(Some(first), step).skip(1).any(|(path, _)| path == listed)
        };
        let outdated = self.replaced_and_listed().filter(|(line, listed)| leads_to(line, listed));
        outdated.map(|(line, _)| line).filter(|line| self.can_follow(line, chosen)).collect()
    }

    /// The listed files that somebody deleted while another moved them, each with that deletion.
    pub fn kept_by_a_move(&self) -> impl Iterator<Item = (&Entry, &Entry)> {
        let trashed = self.trash.values().flat_map(|file| &file.lines).filter(|it| it.entry.state == State::Trashed);
        trashed.filter_map(|deleted| {
            let (parent, others) = (deleted.lineage.past_steps.last()?, self.uses.get(&deleted.entry.contents.file)?);
            let is_kin = |it: &&Arc<Line>| it.entry.state == State::Live && it.lineage.past_steps.contains(parent);
            Some((&others.iter().find(is_kin)?.entry, &deleted.entry))
        })
    }

    fn void_in(&self, chosen: &Selection) -> impl Iterator<Item = &Ended> {
        self.void.iter().filter(|it| chosen.has_name(&it.line.entry.path))
    }

    /// The authors of the lines that [`Changes::follow_moves`] would change.
    pub fn authors_of_strays(&self, chosen: &Selection) -> BTreeSet<PeerId> {
        self.strays(chosen)
            .chain(self.outdated(chosen))
            .chain(self.void_in(chosen).map(|it| &it.line))
            .map(|line| line.entry.stamp.by)
            .collect()
    }

    /// The listed files that somebody has replaced at another path, each with that path. It lasts only if no line tells of the
    /// rename, as with one made by a build of wire format 19.
    pub fn out_of_date(&self) -> Vec<(String, String)> {
        let trashed = self.trash.values().flat_map(File::entries);
        let replaced = trashed.filter(|it| it.state == State::Replaced && self.live.contains_key(&it.path));
        let replaced = BTreeMap::from_iter(replaced.map(|it| (it.id, &it.path)));
        let elsewhere = |(path, file): (&String, &File)| {
            let at = file.entries().find_map(|it| replaced.get(&it.id).filter(|&&at| *at != file.entry().path))?;
            Some((path.clone(), (*at).clone()))
        };
        self.live.iter().filter_map(elsewhere).collect()
    }
}

impl<'a> Changes<'a> {
    /// Has the strays in the `chosen` folders take their next step, and clears void lines. Repeat it until nothing changes.
    ///
    /// If any of the `documents` is still in the old folder it may link to the file, which is then listed there too.
    /// This needs no right to a protected folder, since like an edit it was accepted before its author knew of the rename.
    pub fn follow_moves(&mut self, chosen: &Selection, documents: &[impl AsRef<str>]) {
        let catalog = self.catalog;
        for Ended { line, heir } in catalog.void_in(chosen) {
            self.leave(line, heir.as_ref().map_or(&line.entry.path, |it| &it.path));
            if heir.is_none() && !line.lineage.past_steps.is_empty() {
                self.mark(line, &line.entry.path);
            }
        }
        let mut with_documents = BTreeMap::new();
        let mut paths = BTreeSet::new();
        for line in catalog.strays(chosen) {
            paths.insert(&line.entry.path);
            let crossed = self.take_step(line);
            let has_documents = |it: &&Move| {
                let find = || documents.iter().any(|name| it.apply(name.as_ref()).is_some());
                it.family.is_none() && *with_documents.entry(it.number).or_insert_with(find)
            };
            if crossed.iter().all(has_documents) {
                // An id of its own, so that emptying the trash of it says nothing of the one that has moved.
                let id = step_of(&line.text, &line.entry.path);
                let around = catalog.moves_around(&line.entry.path).into_iter().map(|it| it.number);
                let (seen, step) = (line.lineage.seen.clone().and(around), Some(id));
                self.add_unchecked(&Entry { id, ..line.entry.clone() }, &Lineage { seen, step, ..Lineage::default() });
            }
        }
        let outdated = BTreeSet::from_iter(catalog.outdated(chosen).into_iter().map(|line| line.number));
        for line in catalog.trash.values().flat_map(|file| &file.lines) {
            let Entry { state, path, .. } = &line.entry;
            let is_taken_along = *state == State::Replaced && paths.contains(path) && catalog.can_follow(line, chosen);
            if is_taken_along || outdated.contains(&line.number) {
                self.take_step(line);
            }
        }
    }

    /// Returns the renames that it has followed.
    fn take_step(&mut self, line: &Line) -> Vec<&'a Move> {
        let next = self.catalog.next_lines(line);
        let nearest =
            next.iter().map(|(_, it, _)| &it.path).min_by_key(|to| folder_of(to) != folder_of(&line.entry.path));
        self.leave(line, nearest.expect("it can follow"));
        next.iter().for_each(|(_, entry, lineage)| self.add_unchecked(entry, lineage));
        next.into_iter().map(|(it, ..)| it).collect()
    }
}
