//! What a peer keeps in memory for its site's [post](super::post).

use crate::api::Wish;
use crate::change::Index;
use crate::ledger::Ledger;
use crate::replication::parcels::{Edition, Receipted, RollCall};
use crate::selection::Selection;
use crate::time::Time;
use driftline_text::Span;
use std::collections::BTreeMap;

/// What is kept in memory of one site's bulletin.
pub(super) struct Summary {
    pub edition: Edition,
    pub receipted: Option<Receipted>,
    pub wishes: Vec<Wish>,
    pub roll_call: RollCall,
}

#[derive(Default)]
pub(super) struct Post {
    pub sites: BTreeMap<String, Summary>,
    /// The site's folders, which this peer has begun to fetch, and until when the post waits for them.
    pub gathering: Option<(Selection, Time)>,
    /// The folders that this peer needs of the post, and all that they were worked out from.
    pub needs: (Selection, Vec<Selection>),
    /// This peer's own part.
    pub roll_call: RollCall,
    /// How far it had read the ledger when it worked that out. None if a bulletin has changed since.
    pub called_at: Option<Index>,
}

impl Post {
    /// Whether a parcel has said that a laptop beyond this `site` has these ids.
    pub fn has_receipt_for(&self, ids: Span, ledger: &Ledger, site: &str) -> bool {
        self.sites.values().filter_map(|it| it.receipted.as_ref()).any(|it| it.covers(ids, ledger, site))
    }
}
