//! What a story costs its peers, in counts that are the same on any machine.

use super::Fleet;
use crate::host::Processor;
use driftline_text::work::Work;

/// What one peer has spent on part of a story.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    /// In polls and requests. Jobs and inspections are left out.
    pub work: Work,
    pub longest_turn: Work,
    /// These stand in for the work that no step counts.
    pub allocations: u64,
    /// Since the story began.
    pub peak_heap_bytes: usize,
}

impl Fleet {
    /// Of each peer, for this `part`. Their work still takes no time.
    pub fn costs(&mut self, part: impl FnOnce(&mut Fleet)) -> Vec<Cost> {
        self.machines.iter_mut().for_each(|it| it.host.processor = Processor::with_speed(f64::INFINITY));
        let before = Vec::from_iter(self.machines.iter().map(|it| it.host.allocations()));
        part(self);
        let costs = self.machines.iter().zip(before).map(|(machine, before)| Cost {
            work: machine.host.processor.work,
            longest_turn: machine.host.processor.longest_turn.2,
            allocations: machine.host.allocations() - before,
            peak_heap_bytes: machine.host.peak_heap_bytes(),
        });
        costs.collect()
    }
}
