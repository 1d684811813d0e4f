//! The short way to read tables that have only gained new files at free paths, as they do thousands of times in an import.

use super::{Catalog, Entry, File, Line, Reading, State};
use std::collections::BTreeSet;
use std::sync::Arc;

impl Catalog {
    /// Whether no other line has any bearing on it, or it on them.
    fn stands_alone(&self, line: &Line) -> bool {
        (line.entry.state, line.lineage.steps().next()) == (State::Live, None)
            && !self.live.contains_key(&line.entry.path)
            && !self.ids.contains(&line.entry.id)
            && !self.marked_ids.contains(&line.entry.id)
    }

    /// Takes in only the rows that have been appended. Returns the new files, or None if any is not one. It has then done nothing.
    pub fn read_appended(&mut self, tables: Vec<Reading>) -> Option<Vec<Entry>> {
        let (mut new, mut paths, mut ids) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for (folder, rows) in tables {
            for row in rows? {
                let folder = folder.clone()?;
                let line = Line::parse(row, &folder).filter(|line| self.stands_alone(line))?;
                (paths.insert(line.entry.path.clone()) && ids.insert(line.entry.id)).then_some(())?;
                new.push((folder, Arc::new(line)));
            }
        }
        for (folder, line) in &new {
            self.tables.entry(folder.clone()).or_default().push(line.clone());
            self.ids.insert(line.entry.id);
            line.entry.contents.blobs().for_each(|blob| self.uses.entry(blob).or_default().push(line.clone()));
            self.live.insert(line.entry.path.clone(), File { lines: vec![line.clone()] });
        }
        Some(new.into_iter().map(|(_, line)| line.entry.clone()).collect())
    }
}
