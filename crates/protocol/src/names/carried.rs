//! The renames and trashings that a fork's other side has made, for this side to make again.

use super::entry::{Entry, State};
use super::state::Names;
use crate::api::Filed;
use driftline_text::Id;
use std::sync::Arc;

fn filed(line: Id, entry: &Entry) -> Filed {
    Filed { line, name: entry.name.to_string(), is_trashed: entry.state != State::Live }
}

impl Names {
    /// The line that says where this document stands, if any does.
    pub fn filing_of(&self, identity: &str) -> Option<Filed> {
        self.place(identity)?.entries.first().map(|(line, entry)| filed(*line, entry))
    }
}

/// What the `lines` of the insert with this `id` do, each with its document's identity.
pub fn filings_in(id: Id, lines: &str) -> impl Iterator<Item = (Arc<str>, Filed)> {
    let entries = lines.lines().filter_map(Entry::parse).filter(|entry| entry.arrived.is_none());
    entries.map(move |entry| (entry.identity.clone(), filed(id, &entry)))
}
