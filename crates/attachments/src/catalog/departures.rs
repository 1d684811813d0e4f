//! How a file passes from one folder's table to another's, though the two may arrive weeks apart, in either order.
//!
//! The old line stays, and the new one, its *heir*, [lists](super::lineage) its number. So a peer with both tables shows the one or
//! the other, and never both or neither. A *mark* beside the old line tells the peers that do not hold the heir's folder.
//! The old line keeps the file's bytes until [`Changes::tidy`](super::Changes::tidy) clears it.

use super::{Catalog, Line, Row, State};
use driftline_protocol::api::Firmness;
use driftline_protocol::selection::{Selection, folder_of};
use std::borrow::Cow;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

/// `V NUMBER ID FOLDER PAST`, with tabs: the line with that number has left for that folder. It stays for good, so that an author
/// which holds only this folder can tell a file that has moved from one whose line is lost.
pub(super) struct Mark {
    pub text: String,
    pub number: u64,
    id: u64,
    to: String,
    /// What the line listed. Those must not show again when it has been cleared.
    past_steps: Vec<u64>,
    pub firmness: Firmness,
}

impl Mark {
    /// A `number` of zero marks no line, and only keeps the `past_steps`.
    pub fn line(number: u64, id: u64, to: &str, past_steps: &[u64]) -> String {
        let past = Vec::from_iter(past_steps.iter().map(|it| format!("{it:x}"))).join(",");
        format!("V\t{number:x}\t{id:x}\t{}\t{past}", folder_of(to))
    }

    pub fn parse(row: &Row) -> Option<Mark> {
        let fields = Vec::from_iter(row.text.strip_prefix("V\t")?.split('\t'));
        let ([number, id, to, past, ..], hex) = (&fields[..], |text: &str| u64::from_str_radix(text, 16).ok()) else {
            return None;
        };
        let (text, past_steps) = (row.text.clone(), past.split(',').filter_map(hex).collect());
        Some(Mark { text, number: hex(number)?, id: hex(id)?, to: (*to).into(), past_steps, firmness: row.firmness })
    }
}

/// The firmest line or mark that lists a line.
#[derive(Clone)]
pub(super) struct Heir {
    /// One in its table.
    pub path: String,
    pub firmness: Firmness,
}

/// A line that stands for no file any more.
pub(super) struct Ended {
    pub line: Arc<Line>,
    /// None if it is not held here, or if this is a version whose replacement has followed it.
    pub heir: Option<Heir>,
}

impl Catalog {
    pub(super) fn marks_of(&self, line: &Line) -> &[Mark] {
        self.marks.get(&*folder_of(&line.entry.path)).and_then(|it| it.get(&line.number)).map_or(&[], Vec::as_slice)
    }

    /// Takes out of `lines` those that have `left`, and those that are `void`: steps that others have taken or forestalled.
    pub(super) fn take_ended(&mut self, lines: &mut Vec<Arc<Line>>, held: &Selection) {
        let marks = || self.marks.iter().flat_map(|(folder, all)| all.values().flatten().map(move |it| (folder, it)));
        let lists = lines.iter().map(|it| (&it.lineage.past_steps, folder_of(&it.entry.path), it.firmness));
        let lists = lists.chain(marks().map(|(folder, it)| (&it.past_steps, folder.into(), it.firmness)));
        let mut heirs = HashMap::<u64, (Firmness, Cow<str>)>::new();
        for (steps, folder, firmness) in lists {
            for &step in steps {
                let heir = heirs.entry(step).or_insert_with(|| (firmness, folder.clone()));
                *heir = (firmness, folder.clone()).max(heir.clone());
            }
        }
        let is_out_of_sight = |it: &Mark| held.folders().is_some_and(|all| !all.contains(&it.to));
        let (mut standing, mut left, mut void) = (Vec::new(), Vec::new(), Vec::new());
        for line in lines.iter().cloned() {
            let (marks, moved) = (self.marks_of(&line), heirs.get(&line.number));
            let heir = moved.or_else(|| heirs.get(&line.lineage.step?));
            let heir = heir.map(|(firmness, folder)| Heir { path: format!("{folder}/"), firmness: *firmness });
            match moved.is_some() || marks.iter().any(|it| heir.is_some() || is_out_of_sight(it)) {
                _ if line.entry.state == State::Emptied => standing.push(line),
                true => left.push(Ended { line, heir }),
                false if heir.is_some() => void.push(Ended { line, heir }),
                false => standing.push(line),
            }
        }
        (*lines, self.marked_ids) = (standing, marks().map(|(_, mark)| mark.id).collect());
        let replaced = lines.iter().filter(|line| line.lineage.step.is_some() && line.entry.state == State::Replaced);
        let replaced = BTreeSet::from_iter(replaced.map(|line| (line.entry.id, line.entry.path.clone())));
        let is_replaced = |line: &mut Arc<Line>| {
            !replaced.is_empty()
                && line.entry.state == State::Live
                && replaced.contains(&(line.entry.id, line.entry.path.clone()))
        };
        void.extend(lines.extract_if(.., is_replaced).map(|line| Ended { line, heir: None }));
        (self.left, self.void) = (left, void);
    }
}
