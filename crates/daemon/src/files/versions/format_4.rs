//! What a base of format 4 has in the place of its versions: the lines that updates wrote and removed since the last save.

use super::{Entry, Source, Versions};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Deserialize)]
pub struct Unseen {
    updates: u32,
    /// By the line of the base: the update that wrote it, and whether it took another's place.
    written: BTreeMap<usize, (u32, bool)>,
    /// The update that removed a line, its hash, and the lines of the base that stand in its place.
    removed: Vec<(u32, u64, Range<usize>)>,
}

impl Unseen {
    /// Of a base with this `text`.
    pub fn into_versions(self, text: &str) -> Option<Versions> {
        (self.updates > 0).then_some(())?;
        let removed = self.removed.into_iter().map(|(died, hash, place)| {
            (place.start, Entry { hash, born: 0, died: Some(died), source: Source::Document, is_deleted: false })
        });
        let lines = Versions::beginning_with(text).entries.into_iter().enumerate();
        let lines = lines.map(|(line, it)| (line, Entry { born: self.written.get(&line).map_or(0, |it| it.0), ..it }));
        let mut all = Vec::from_iter(removed.chain(lines));
        all.sort_by_key(|(line, _)| *line);
        Some(Versions {
            last: self.updates,
            entries: all.into_iter().map(|(_, it)| it).collect(),
            ..Versions::default()
        })
    }
}
