//! The ids that an edit was saved under, as opposed to those that it has now.
//!
//! After damage a claim can move a change to another stream. Texts, journals and cuts then have its *current* ids, which are
//! plain [`Span`]s and [`Version`]s. Receipts, stubs and reports keep its *first* ids, since a client knows no others. The two are
//! nearly always equal, so a missed conversion would pass most tests. `documents/renumberings.rs` converts.

use driftline_text::{Span, Version};
use serde::{Deserialize, Serialize};

/// First ids. They are stored and sent just as a `T` is. All that `api` tells a client is in first ids, unwrapped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct First<T>(pub T);

impl First<Version> {
    /// Whether it has any of these.
    pub fn touches(&self, ids: First<Span>) -> bool {
        self.0.touches(ids.0)
    }

    /// Whether it has all of these.
    pub fn covers(&self, ids: First<Span>) -> bool {
        self.0.covers(ids.0)
    }

    /// Whether the two have an id in common.
    pub fn overlaps(&self, other: &First<Version>) -> bool {
        self.0.overlaps(&other.0)
    }

    /// Those that the `other` lacks.
    pub fn without(&self, other: &First<Version>) -> First<Version> {
        First(self.0.without(&other.0))
    }

    /// Adds one edit's.
    pub fn insert(&mut self, ids: First<Span>) {
        self.0.insert(ids.0);
    }

    /// Adds the `other`'s.
    pub fn merge(&mut self, other: &First<Version>) {
        self.0.merge(&other.0);
    }
}

impl FromIterator<First<Span>> for First<Version> {
    /// They may come in any order.
    fn from_iter<I: IntoIterator<Item = First<Span>>>(all: I) -> First<Version> {
        First(Vec::from_iter(all.into_iter().map(|ids| ids.0)).into())
    }
}
