//! Which group a new stream goes into, and how long it may last. That follows from the cuts, and needs no entry.

use super::state::Ledger;
use driftline_text::{StreamId, Version};

/// How many groups after the first its last stream is. None if that is ungrouped.
fn last_group(cut: &Version) -> Option<u16> {
    cut.streams().next_back()?.group().checked_sub(StreamId::FIRST_GROUP)
}

/// The last group of these ids, or the next if that has `size` streams.
pub(crate) fn group_after(ids: &Version, size: usize) -> u16 {
    last_group(ids).map_or(0, |last| {
        let (Ok(first) | Err(first)) = ids.rank(StreamId::grouped(last, 0, 0));
        last + u16::from(ids.stream_count() - first >= size)
    })
}

/// A stream ends once so many groups have begun after its own. Otherwise each peer that runs for months would keep
/// another group from being shared. It is enough for every peer to begin two streams, so that ending them cannot feed on itself.
pub(crate) fn groups_that_a_stream_lasts(ledger: &Ledger, size: usize) -> u16 {
    most_groups_that_a_stream_lasts(ledger).min((1 + 2 * ledger.roster.len() / size) as u16)
}

/// A new change in an earlier group has a basis before the stable checkpoint. None if there is no earlier group, as in all
/// ledgers of the first releases. Epochs rest on this, so it must never change.
pub(super) fn oldest_living_group(ledger: &Ledger) -> Option<u16> {
    last_group(&ledger.stable.cut)?.checked_sub(most_groups_that_a_stream_lasts(ledger)).filter(|&it| it > 0)
}

fn most_groups_that_a_stream_lasts(ledger: &Ledger) -> u16 {
    (4 + ledger.roster.len() / 128) as u16
}
