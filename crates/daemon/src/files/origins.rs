//! Which characters of the document those of a file's base are.

use driftline_node::ids::Ids;
use driftline_text::Id;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Origin {
    /// As in a base from before ids were kept. Its line is known by its text alone.
    Unknown,
    Saved(Id),
    /// It is this far into all that an edit inserts, and that edit has not been answered yet.
    Typed(u64),
}

impl Origin {
    fn plus(self, offset: usize) -> Origin {
        match self {
            Origin::Unknown => self,
            Origin::Saved(id) => Origin::Saved(id.plus(offset as u64)),
            Origin::Typed(first) => Origin::Typed(first.saturating_add(offset as u64)),
        }
    }
}

/// Runs of consecutive origins, each with its position. In a base, only each line's first and last are kept right.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Origins(Vec<(usize, Origin)>);

impl Origins {
    /// Of a text that a peer has given with these `runs`.
    pub fn of(runs: &[Ids]) -> Origins {
        let (mut origins, mut position) = (Origins::default(), 0);
        for Ids(run) in runs {
            origins.push(position, Origin::Saved(run.start));
            position += run.len as usize;
        }
        origins
    }

    /// Positions must not fall.
    pub fn push(&mut self, position: usize, origin: Origin) {
        if self.0.last().map_or(Origin::Unknown, |(start, first)| first.plus(position - start)) != origin {
            self.0.push((position, origin));
        }
    }

    pub fn at(&self, position: usize) -> Origin {
        let earlier = &self.0[..self.0.partition_point(|(start, _)| *start <= position)];
        earlier.last().map_or(Origin::Unknown, |(start, first)| first.plus(position.saturating_sub(*start)))
    }

    pub fn id_at(&self, position: usize) -> Option<Id> {
        if let Origin::Saved(id) = self.at(position) { Some(id) } else { None }
    }

    /// The edit has been answered, and what it inserted has the ids from `first` on.
    pub fn resolve(&mut self, first: Id) {
        for (_, origin) in &mut self.0 {
            if let Origin::Typed(offset) = *origin {
                *origin = Origin::Saved(first.plus(offset));
            }
        }
    }
}
