//! A scenario's links, in the model that the simulator and the emulator share.

use crate::scenario::Layout;
use crate::timeline::{Action, Timeline};
use driftline_links::{Fabric, PartitionId};
use std::collections::BTreeMap;

/// A fabric whose sites and peers have the layout's numbers.
pub fn fabric(layout: &Layout, seed: u64) -> Fabric {
    let mut fabric = Fabric::new(seed);
    for group in layout.sites.iter().map(|site| &site.group) {
        let site = fabric.add_site(group.link());
        fabric.queues(site).into_iter().for_each(|queue| queue.set_limit(group.queue));
    }
    for spec in &layout.peers {
        fabric.add_peer(spec.site);
    }
    fabric
}

/// Carries out the cues that concern a fabric.
#[derive(Default)]
pub struct LinkControl {
    partitions: BTreeMap<usize, PartitionId>,
}

impl LinkControl {
    pub fn apply(&mut self, timeline: &Timeline, action: &Action, fabric: &mut Fabric) {
        match *action {
            Action::Link { site, up: false } => fabric.cut(site),
            Action::Link { site, up: true } => fabric.restore(site),
            Action::SetLink { site, link } => fabric.set_link(site, link),
            Action::Partition { number, holds: true } => {
                let partition = &timeline.partitions[number];
                let [who, from] = [&partition.who, &partition.from]
                    .map(|flags| (0..flags.len()).filter(|&peer| flags[peer]).collect::<Vec<_>>());
                self.partitions.insert(number, fabric.partition(&who, Some(&from), partition.one_way));
            }
            Action::Partition { number, holds: false } => fabric.heal(self.partitions[&number]),
            _ => {}
        }
    }
}
