//! The short way to read tables that have only gained new files at free paths, as they do thousands of times in an import.

use super::{Catalog, Entry, File, Line, Reading, Row, State};
use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

/// Stands for the first so many rows of a table.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Digest(usize, u64);

impl Digest {
    pub fn of(rows: &[Row]) -> Digest {
        let mut hasher = DefaultHasher::new();
        rows.iter().for_each(|row| (&row.text, row.is_operators, row.firmness as u8).hash(&mut hasher));
        Digest(rows.len(), hasher.finish())
    }
}

impl Catalog {
    /// Whether no other line has any bearing on it, or it on them.
    fn stands_alone(&self, line: &Line) -> bool {
        (line.entry.state, line.lineage.steps().next()) == (State::Live, None)
            && !self.live.contains_key(&line.entry.path)
            && !self.ids.contains(&line.entry.id)
            && !self.marked_ids.contains(&line.entry.id)
    }

    /// Returns the new files, or None if anything else has changed. It has then done nothing.
    pub(super) fn read_appended(&mut self, tables: &[Reading]) -> Option<Vec<Entry>> {
        let (mut new, mut paths, mut ids) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for (folder, rows) in tables {
            let (rows, before) = (rows.as_deref()?, *self.digests.get(folder)?);
            let (_, appended) = rows.split_at_checked(before.0).filter(|(old, _)| Digest::of(old) == before)?;
            for row in appended {
                let folder = folder.as_ref()?;
                let line = Line::parse(row.clone(), folder).filter(|line| self.stands_alone(line))?;
                (paths.insert(line.entry.path.clone()) && ids.insert(line.entry.id)).then_some(())?;
                new.push((folder, Arc::new(line)));
            }
        }
        self.note_digests(tables);
        for (folder, line) in &new {
            self.tables.entry((*folder).clone()).or_default().push(line.clone());
            self.ids.insert(line.entry.id);
            line.entry.contents.blobs().for_each(|blob| self.uses.entry(blob).or_default().push(line.clone()));
            self.live.insert(line.entry.path.clone(), File { lines: vec![line.clone()] });
        }
        Some(new.into_iter().map(|(_, line)| line.entry.clone()).collect())
    }

    pub(super) fn note_digests(&mut self, tables: &[Reading]) {
        let digests =
            tables.iter().map(|(folder, rows)| (folder.clone(), Digest::of(rows.as_deref().unwrap_or_default())));
        self.digests.extend(digests);
    }
}
