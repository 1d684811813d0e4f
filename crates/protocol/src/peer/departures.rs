//! Older cuts that show what has left a site with most of the voters.

use crate::ledger::{Checkpoint, Ledger, is_acknowledged_beyond};
use driftline_text::Span;

/// While people write, the newest cut is always ahead of the acknowledgements, and while any member is away, the stable
/// one stands still.
#[derive(Default)]
pub(super) struct Departures {
    /// Another site has acknowledged it.
    acknowledged: Option<Checkpoint>,
    awaited: Option<Checkpoint>,
}

impl Departures {
    pub(super) fn read_ledger(&mut self, ledger: &Ledger, site: &str) {
        let newest = Checkpoint { index: ledger.news(), cut: ledger.newest().cut.clone() };
        if ledger.is_cut_beyond(site) {
            *self = Departures { acknowledged: Some(newest), awaited: None };
            return;
        }
        let left = self.awaited.take_if(|it| is_acknowledged_beyond(ledger, site, it.index));
        self.acknowledged = left.or(self.acknowledged.take());
        self.awaited.get_or_insert(newest);
    }

    pub(super) fn cover(&self, ids: Span, ledger: &Ledger, site: &str) -> bool {
        // Its holder may have been removed since, and a restored council may have given its index to another cut.
        self.acknowledged.as_ref().is_some_and(|it| {
            it.cut.covers(ids) && it.index > ledger.restored() && is_acknowledged_beyond(ledger, site, it.index)
        })
    }
}
