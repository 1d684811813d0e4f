//! The tree of sites that the fleet would form if nothing ever failed. Every peer works out the same one from the roster.
//!
//! The best-connected sites are hubs, and the others are spread evenly over them. Whatever the hubs' uplinks cannot feed
//! goes one layer down, so with no fast site the result is a tree of low degree.

/// How many children a site takes whose uplink is as fast as an ordinary site's downlink.
const FAN_OUT: u64 = 6;
/// Beyond this, one processor is the limit rather than the link.
const MAX_CHILDREN: u64 = 256;
/// There are this many hubs if there are so many fast sites, and more once each would feed more than `SITES_PER_HUB`.
const USUAL_HUBS: usize = 8;
/// Each costs its hub half a megabyte, and the coding of every edit.
const SITES_PER_HUB: usize = 32;
/// A hub's uplink is at least this many times as fast as an ordinary downlink.
const HUB_SPEED: u32 = 4;
/// How many of its parent's equals a site turns to before it takes any that answers.
const ALTERNATIVES: usize = 3;

/// Sites are given best first, and known by their position.
#[derive(Clone, Copy)]
pub struct Site {
    pub can_be_dialled: bool,
    pub up_kbit: u32,
    pub down_kbit: u32,
}

pub struct Plan<'a> {
    sites: &'a [Site],
    ordinary_kbit: u32,
    pub hubs: usize,
}

impl Plan<'_> {
    /// There must be a site.
    pub fn new(sites: &[Site]) -> Plan<'_> {
        let mut rates: Vec<u32> = sites.iter().map(|site| site.down_kbit).collect();
        let ordinary_kbit = (*rates.select_nth_unstable((sites.len() - 1) / 2).1).max(1);
        let hub_kbit = ordinary_kbit.saturating_mul(HUB_SPEED).max(sites[0].up_kbit / HUB_SPEED);
        let wanted = USUAL_HUBS.max(sites.len() / SITES_PER_HUB);
        let hubs = sites.iter().take(wanted).take_while(|site| site.can_be_dialled && site.up_kbit >= hub_kbit);
        Plan { sites, ordinary_kbit, hubs: hubs.count().max(1) }
    }

    pub fn capacity(&self, site: usize) -> usize {
        (FAN_OUT * u64::from(self.sites[site].up_kbit) / u64::from(self.ordinary_kbit)).clamp(2, MAX_CHILDREN) as usize
    }

    /// The sites that this one should attach to, best first: its parent, its parent's equals, and then where it would
    /// be if there were no hubs.
    pub fn candidates(&self, site: usize) -> Vec<usize> {
        if site < self.hubs {
            return (0..self.hubs).filter(|&hub| hub != site).collect();
        }
        let mut candidates = self.parents(site);
        let without_hubs = Plan::new(&self.sites[self.hubs..]);
        if site - self.hubs >= without_hubs.hubs {
            candidates.push(without_hubs.parents(site - self.hubs)[0] + self.hubs);
        } else if site > self.hubs {
            candidates.push(self.hubs);
        }
        candidates
    }

    fn parents(&self, site: usize) -> Vec<usize> {
        let opening = |site| Opening { site, children: 0, capacity: self.capacity(site) };
        let (mut layer, mut below): (Vec<_>, _) = ((0..self.hubs).map(opening).collect(), Vec::new());
        let mut parent = 0;
        for next in self.hubs..=site {
            parent = emptiest(&layer);
            if layer[parent].children >= layer[parent].capacity && !below.is_empty() {
                layer = std::mem::take(&mut below);
                parent = emptiest(&layer);
            }
            layer[parent].children += 1;
            // A lone hub's deputy takes no children, so that it has space for the hub's when that fails.
            let is_deputy = self.hubs == 1 && next == 1;
            if self.sites[next].can_be_dialled && !is_deputy {
                below.push(opening(next));
            }
        }
        // Each child of a parent starts at another of its equals, so that they do not all turn to the same one.
        let (turn, equals) = (layer[parent].children, layer.len() - 1);
        let others = (0..equals.min(ALTERNATIVES)).map(|step| (parent + 1 + (turn + step) % equals) % layer.len());
        [parent].into_iter().chain(others).map(|at| layer[at].site).collect()
    }
}

struct Opening {
    site: usize,
    children: usize,
    capacity: usize,
}

fn emptiest(layer: &[Opening]) -> usize {
    let load = |at: &usize| ((layer[*at].children as u64 + 1) << 20) / layer[*at].capacity as u64;
    (0..layer.len()).min_by_key(load).expect("a layer is never empty")
}
