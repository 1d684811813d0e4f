//! The sizes at which a seed's peers change tack.

use crate::chance::generator;
use driftline_protocol::config::Thresholds;
use rand::Rng;
use rand::seq::IndexedRandom;

/// In one fleet of eight, each is drawn by itself. Some faults need one to be small beside another, as a part of a journal
/// beside the margin of a lead.
pub(super) fn draw_mixed(seed: u64) -> Option<Thresholds> {
    let (rng, tiny, usual) = (&mut generator(seed, "thresholds", 0), Thresholds::TINY, Thresholds::USUAL);
    rng.random_ratio(1, 8).then(|| Thresholds {
        flush_bytes: one_of(rng, [tiny.flush_bytes, 5000, usual.flush_bytes, usual.flush_bytes]),
        journal_bytes: one_of(rng, [0, 0, 200, usual.journal_bytes]),
        replay_changes: one_of(rng, [0, 3, 3, usual.replay_changes]),
        replay_bytes: one_of(rng, [20, 150, usual.replay_bytes]),
        preview_markers: one_of(rng, [0, 0, 0, 5]),
        many_markers: one_of(rng, [0, 2, 8, 20, usual.many_markers]),
        view_markers: one_of(rng, [0, 2, usual.view_markers]),
        segment_bytes: one_of(rng, [10, 30, 120, 400]),
        lead_backlog: one_of(rng, [tiny.lead_backlog, tiny.lead_backlog, usual.lead_backlog]),
        lead_journal_bytes: one_of(rng, [0, 30, 100]),
        lead_margin: one_of(rng, [0, 1, 3, 8]),
        piece_bytes: one_of(rng, [tiny.piece_bytes, usual.piece_bytes]),
        resumable_bytes: one_of(rng, [tiny.resumable_bytes, usual.resumable_bytes]),
        batch_bytes: one_of(rng, [tiny.batch_bytes, usual.batch_bytes]),
        low_priority_bytes: one_of(rng, [tiny.low_priority_bytes, usual.low_priority_bytes]),
        subscription_holes: one_of(rng, [tiny.subscription_holes, usual.subscription_holes]),
        limits: one_of(rng, [tiny.limits, usual.limits]),
        ..tiny
    })
}

fn one_of<T: Copy, const N: usize>(rng: &mut impl Rng, choices: [T; N]) -> T {
    *choices.choose(rng).expect("not empty")
}
