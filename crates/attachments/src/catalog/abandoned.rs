//! Taking in the lines of a table that this peer can no longer sync with: a fork's other side, or one that was given up.
//!
//! A line is added word for word. No change takes an entry's id out of the tables, and each line lists those that it follows.
//! So a line comes home once, in whatever order the old folders come, and undoes nothing that was done here.

use super::moves::Move;
use super::{Catalog, Changes, Entry, Line, Row, State};
use driftline_protocol::api::Firmness;
use driftline_protocol::naming::BROUGHT_BACK;
use driftline_protocol::selection::folder_of;
use std::collections::{HashMap, HashSet};

/// What has become of one line of the other side.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Homecoming {
    /// This side never had the file.
    Added,
    /// It has been renamed, deleted or restored, as on that side.
    Refiled,
    /// The sides disagree, and it stays at this path, or else out of the list.
    Differs(Option<String>),
}

impl Catalog {
    /// Whether anything here tells of this entry, in whichever state or folder.
    pub fn has_a_trace_of(&self, Entry { id, contents, .. }: &Entry) -> bool {
        self.names(*id) || self.has_sent_away(*id) || self.orders(contents.file).iter().any(|it| it.id == *id)
    }

    /// The folder whose table has this line, if it tells of a rename.
    pub fn folder_of_a_move(line: &str) -> Option<String> {
        Move::parse(line).map(|it| folder_of(&it.from).into())
    }

    /// Those that are live, in the trash or emptied.
    pub fn standing_lines(&self) -> impl Iterator<Item = &str> {
        let lines = self.live.values().chain(self.trash.values()).flat_map(|file| &file.lines);
        lines.chain(self.emptied.values()).map(|line| &*line.text)
    }
}

impl Changes<'_> {
    /// Writes a line again that went with a damaged table. That is nobody's change, so no protection stands in its way.
    pub fn add_as_it_was(&mut self, entry: &Entry, line: &str) {
        self.table_unchecked(&entry.path).add.push(line.into());
    }

    /// Takes in the other side's renames that are news here. This side's files then follow them, as its documents have.
    pub fn bring_moves_home(&mut self, lines: &[String]) {
        for (line, theirs) in lines.iter().filter_map(|line| Some((line, Move::parse(line)?))) {
            let is_same = |it: &&Move| (it.number, &it.from, &it.to) == (theirs.number, &theirs.from, &theirs.to);
            if !self.catalog.moves_around(&theirs.from).iter().any(is_same) {
                self.table(&theirs.from).add.push(line.clone());
            }
        }
    }

    /// Returns the entries of those `lines` that are news here. If it `keeps_files`, none of this side goes to the trash.
    /// An emptying there only ever deletes a file here to the trash.
    pub fn bring_home(&mut self, lines: &[String], keeps_files: bool) -> Vec<(Entry, Homecoming)> {
        let catalog = self.catalog;
        let all = catalog.tables.values().flatten();
        let had = HashSet::<u64>::from_iter(all.flat_map(|it| it.lineage.steps().chain([it.number])));
        let mut standing = HashMap::<u64, Vec<&Line>>::new();
        for line in catalog.live.values().chain(catalog.trash.values()).flat_map(|file| &file.lines) {
            standing.entry(line.entry.id).or_default().push(line);
        }
        let bring = |text: &String| {
            let row = Row { text: text.clone(), is_operators: true, firmness: Firmness::Loose };
            let theirs = Line::parse(row, &folder_of(&Entry::parse(text)?.path))?;
            let (Entry { id, state, path, .. }, is_live) = (&theirs.entry, theirs.entry.state == State::Live);
            let ours = standing.get(id).map_or(&[][..], Vec::as_slice);
            let mut listed = ours.iter().map(|it| &it.entry).filter(|it| it.state == State::Live).map(|it| &it.path);
            let agrees = if is_live { listed.clone().any(|it| it == path) } else { listed.clone().next().is_none() };
            let follows_ours = !ours.is_empty() && ours.iter().all(|it| theirs.lineage.past_steps.contains(&it.number));
            let homecoming = match catalog.has_a_trace_of(&theirs.entry) {
                false if *state != State::Emptied => Homecoming::Added,
                _ if agrees || had.contains(&theirs.number) => return None,
                _ if follows_ours && (is_live || !keeps_files) => Homecoming::Refiled,
                _ => return Some((theirs.entry, Homecoming::Differs(listed.next().cloned()))),
            };
            for line in ours {
                self.table(&line.entry.path);
                self.leave(line, path);
            }
            let ending = if *state == State::Emptied { BROUGHT_BACK } else { "" };
            self.table(path).add.push(format!("{text}{ending}"));
            Some((theirs.entry, homecoming))
        };
        lines.iter().filter_map(bring).collect()
    }
}
