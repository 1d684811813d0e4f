//! Measures the fleet's load at the root: the bytes that it takes to keep one child up to date.
//!
//! What the root sends a typical child is just that, unless its uplink is full. What it receives does not depend on its
//! uplink, but lacks its own site's edits. So each is a lower bound, and the greater counts.

use super::event::LinkId;
use super::links::Links;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct LoadMeter {
    /// Replication's messages from other sites.
    received_bytes: u64,
    sent_bytes: BTreeMap<LinkId, u64>,
}

impl LoadMeter {
    pub fn count_received(&mut self, bytes: usize) {
        self.received_bytes += bytes as u64;
    }

    /// Since the last call. Headers and parities are included.
    pub fn take_bytes(&mut self, links: &Links) -> u64 {
        let children = links.iter().filter(|link| link.is_remote_branch());
        let before =
            std::mem::replace(&mut self.sent_bytes, children.map(|link| (link.id, link.session.sent_bytes)).collect());
        let mut sent = Vec::from_iter(self.sent_bytes.iter().filter_map(|(id, sent)| Some(sent - before.get(id)?)));
        sent.sort_unstable();
        let typical = sent.get(sent.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        // A full uplink shows only that the load is greater.
        let waiting = links.iter().filter(|link| link.is_remote_branch() && link.session.is_backlogged()).count();
        let typical = if 2 * waiting > sent.len() { typical * 3 / 2 } else { typical };
        typical.max(std::mem::take(&mut self.received_bytes) * 4 / 3)
    }
}
