//! The tree of sites that the fleet aims for. Every peer works out the same one from the roster and the root's survey.
//!
//! The best-connected sites are hubs, and form the top layer. With no fast site, one ordinary site is the top. Each child
//! takes a **share** of its parent's uplink, and more layers allow larger shares. The plan has the fewest layers at which
//! a share carries the load, and then the largest share that so many layers allow.

use crate::network::offer::MAX_DEPTH;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

/// Beyond this, one processor is the limit rather than the link.
const MAX_CHILDREN: u64 = 256;
/// Each child costs its parent up to half a megabyte, so a site has more than this only if others could not carry the load.
const CHILDREN_IN_MEMORY: u64 = 80;
/// However light the load, an ordinary site has no more children than this: they catch up from it, and it may rise.
const WIDEST_FAN_OUT: u64 = 14;
/// A root with more children than this can spare one as its deputy.
const CHILDREN_WITHOUT_DEPUTY: usize = 4;
/// There are this many hubs if there are so many fast sites, and more once each would feed more than `SITES_PER_HUB`.
const USUAL_HUBS: usize = 8;
/// Each costs its hub half a megabyte, and the coding of every edit.
const SITES_PER_HUB: usize = 32;
/// A hub's uplink is at least this many times as fast as an ordinary downlink.
const HUB_SPEED: u64 = 4;
/// How many other hubs a hub's child turns to, and how many leaves a hub does.
const ALTERNATIVES: usize = 3;

/// Sites are given best first, and known by their position. Rates are bits a second.
#[derive(Clone, Copy)]
pub struct Site {
    pub can_relay: bool,
    pub is_metered: bool,
    pub up: u64,
    pub down: u64,
}

/// What the plan has to carry.
#[derive(Clone, Copy)]
pub struct Load {
    /// What each child must be sent, in bits a second.
    pub rate: u64,
    /// Whether an ordinary relay may have only one child. Such chains use nearly every uplink, but take a hop for each site.
    pub allows_chains: bool,
}

impl Load {
    fn with_margin(self) -> u64 {
        self.rate + self.rate / 4
    }

    /// The fewest children of an ordinary relay, and the most layers. A path may pass two peers at each site.
    fn narrowest(self) -> (u64, usize) {
        if self.allows_chains { (1, MAX_DEPTH / 2 - 1) } else { (2, 12) }
    }
}

/// A site's place in the plan. Seats are numbered layer by layer.
#[derive(Clone, Copy)]
struct Seat {
    site: usize,
    /// What it has for children.
    up: u64,
    parent: Option<usize>,
    children: usize,
}

#[derive(Default)]
pub struct Plan {
    seats: Vec<Seat>,
    /// By site.
    seat_of: Vec<usize>,
    layers: Vec<Range<usize>>,
    hubs: usize,
    share: u64,
    /// The least share that would do: the load, and a quarter more for its ups and downs.
    need: u64,
    /// The most children that any site is given.
    widest: u64,
}

impl Plan {
    /// Metered sites relay only if the others cannot carry the load.
    pub fn sparing_the_metered(sites: &[Site], root: Option<usize>, load: Load) -> Plan {
        let spared = Vec::from_iter(sites.iter().map(|&it| Site { can_relay: it.can_relay && !it.is_metered, ..it }));
        let is_worth_trying = sites.iter().any(|site| site.is_metered) && spared.iter().any(|site| site.can_relay);
        let plan = is_worth_trying.then(|| Plan::new(&spared, root, load));
        plan.filter(|plan| plan.share >= plan.need.min(load.with_margin()))
            .unwrap_or_else(|| Plan::new(sites, root, load))
    }

    /// There must be a site. `root` comes first of those as fast as itself.
    pub fn new(sites: &[Site], root: Option<usize>, load: Load) -> Plan {
        let plan = Plan::no_wider_than(CHILDREN_IN_MEMORY, sites, root, load);
        let will_do = sites.len() as u64 <= CHILDREN_IN_MEMORY || plan.share >= plan.need.max(load.with_margin());
        if will_do { plan } else { Plan::no_wider_than(MAX_CHILDREN, sites, root, load) }
    }

    fn no_wider_than(widest: u64, sites: &[Site], root: Option<usize>, load: Load) -> Plan {
        let up = |site: usize| if sites[site].can_relay { sites[site].up.max(1) } else { 0 };
        let mut seats =
            Vec::from_iter((0..sites.len()).map(|site| Seat { site, up: up(site), parent: None, children: 0 }));
        seats.sort_by_key(|seat| (Reverse(seat.up), Some(seat.site) != root));
        seats[0].up = sites[seats[0].site].up.max(1);
        let mut seat_of = vec![0; sites.len()];
        seats.iter().enumerate().for_each(|(at, seat)| seat_of[seat.site] = at);

        let downlink = median(sites.iter().map(|site| site.down)).max(1);
        let uplink = median(seats.iter().map(|seat| seat.up).filter(|&up| up > 0));
        let hub_speed = (downlink * HUB_SPEED).max(seats[0].up / HUB_SPEED);
        let most_hubs = USUAL_HUBS.max(sites.len() / SITES_PER_HUB);
        let hubs = seats.iter().take(most_hubs).take_while(|seat| seat.up >= hub_speed).count();
        // Where uplinks differ, the faster ones can carry a load that the median one could not pass on.
        let upper_quartile = seats.get(hubs + seats[hubs..].iter().filter(|seat| seat.up > 0).count() / 4);
        let faster_uplink = upper_quartile.map_or(uplink, |seat| seat.up.max(uplink));
        let (fan_out, most_layers) = load.narrowest();
        let largest_share = downlink.min(faster_uplink / fan_out).max(1);
        let need = load.with_margin().max(downlink.min(uplink) / WIDEST_FAN_OUT).clamp(1, largest_share);

        let mut plan = Plan { seats, seat_of, layers: Vec::new(), hubs, share: 0, need, widest };
        for layers in 2..=most_layers {
            let share = plan.largest_share(layers, largest_share);
            if is_much_more(share, plan.share) {
                plan.share = share;
            }
            if plan.share >= need {
                break;
            }
        }
        plan.layers = plan.layers_at(plan.share).collect();
        plan.seat_children();
        plan
    }

    /// Up to `most`. Zero if the sites do not fit at all.
    fn largest_share(&self, layers: usize, most: u64) -> u64 {
        let (mut fitting, mut too_large) = (0, most + 1);
        while fitting + 1 < too_large {
            let share = fitting.midpoint(too_large);
            let fits = self.layers_at(share).take(layers).any(|layer| layer.end == self.seats.len());
            *if fits { &mut fitting } else { &mut too_large } = share;
        }
        fitting
    }

    /// From the top, for as long as there are sites to seat and relays to feed them.
    fn layers_at(&self, share: u64) -> impl Iterator<Item = Range<usize>> {
        std::iter::successors(Some(0..self.hubs.max(1)), move |above| {
            let places: usize = above.clone().map(|seat| self.capacity(seat, share)).sum();
            Some(above.end..self.seats.len().min(above.end + places)).filter(|layer| !layer.is_empty())
        })
    }

    /// A share of zero is the last resort, when too few sites can be dialled: they take any number.
    fn capacity(&self, seat: usize, share: u64) -> usize {
        let up = self.seats[seat].up;
        let copies = up
            .checked_div(share)
            .map_or(self.seats.len() * usize::from(up > 0), |copies| copies.min(self.widest) as usize);
        match (self.hubs, seat) {
            // An edit is not sent back to where it came from, and all come to the root from a child.
            (0, 0) => copies + 1,
            // The root's deputy takes no children, so that it has space for the root's when that fails.
            (0, 1) if self.capacity(0, share) > CHILDREN_WITHOUT_DEPUTY => 0,
            _ => copies,
        }
    }

    /// Each goes to the site in the layer above that leaves it the largest share.
    fn seat_children(&mut self) {
        for (above, layer) in self.layers.iter().zip(&self.layers[1..]) {
            let mut open = BinaryHeap::from_iter(above.clone().filter_map(|seat| self.next_share(seat)));
            for child in layer.clone() {
                let (_, Reverse(parent)) = open.pop().expect("a layer has no more seats than the one above can feed");
                self.seats[parent].children += 1;
                self.seats[child].parent = Some(parent);
                open.extend(self.next_share(parent));
            }
        }
    }

    /// What a further child of that seat would get, if there is a place for one. Of equals, the first seat is the greater.
    fn next_share(&self, seat: usize) -> Option<(u64, Reverse<usize>)> {
        let Seat { up, children, .. } = self.seats[seat];
        (children < self.capacity(seat, self.share)).then_some((up / (children as u64 + 1), Reverse(seat)))
    }

    /// The same plan, but that the `lost` sites are leaves. Only their children move, each to the highest seat with space. None if
    /// there is too little.
    pub fn without(&self, lost: impl Fn(usize) -> bool) -> Option<Plan> {
        let is_lost = |seat: usize| lost(self.seats[seat].site);
        let root = (0..self.seats.len()).find(|&seat| !is_lost(seat)).filter(|&it| self.seats[it].up > 0)?;
        let stays = |seat: &usize| !is_lost(*seat) && self.seats[*seat].parent.is_some_and(|parent| !is_lost(parent));
        let mut orphans = Vec::from_iter((0..self.seats.len()).rev().filter(|seat| *seat != root && !stays(seat)));
        orphans.sort_by_key(|&seat| !is_lost(seat));
        // Each seat of the new plan, as its old one and its new parent.
        let (mut order, mut seats, mut layers) = (vec![(root, None)], Vec::new(), Vec::new());
        while let Some(&(old, parent)) = order.get(seats.len()) {
            let (at, first_child) = (seats.len(), order.len());
            if layers.last().is_none_or(|layer: &Range<usize>| layer.end == at) {
                layers.push(at..first_child);
            }
            let up = if is_lost(old) { 0 } else { self.seats[old].up };
            order.extend(self.children(old).filter(stays).map(|child| (child, Some(at))));
            let places = (up / self.share.max(1)).min(self.widest) as usize + usize::from(at == 0);
            let adopted = places.saturating_sub(order.len() - first_child).min(orphans.len());
            order.extend(orphans.drain(orphans.len() - adopted..).rev().map(|orphan| (orphan, Some(at))));
            seats.push(Seat { site: self.seats[old].site, up, parent, children: order.len() - first_child });
        }
        let mut seat_of = self.seat_of.clone();
        seats.iter().enumerate().for_each(|(at, seat)| seat_of[seat.site] = at);
        let fits = orphans.is_empty() && self.hubs == 0 && layers.len() < MAX_DEPTH / 2;
        fits.then_some(Plan { seats, seat_of, layers, ..*self })
    }

    /// What each child can be sent, in bits a second.
    pub fn share(&self) -> u64 {
        self.share
    }

    /// Between the two sites that are furthest apart, at most.
    pub fn hops(&self) -> usize {
        2 * (self.layers.len() - 1)
    }

    pub fn has_hubs(&self) -> bool {
        self.hubs > 0
    }

    pub fn is_hub(&self, site: usize) -> bool {
        self.seat_of[site] < self.hubs
    }

    /// The hubs, or if there are none, the few sites that are twice as fast as the rest. The plan leans on them, and
    /// nobody could take the place of all of them.
    pub fn fast_sites(&self) -> impl Iterator<Item = usize> {
        let like_the_root = self.seats.iter().take_while(|seat| !is_far_faster(self.seats[0].up, seat.up)).count();
        let are_few = like_the_root <= USUAL_HUBS && self.seats.get(like_the_root).is_some_and(|next| next.up > 0);
        let count = if self.hubs == 0 && are_few { like_the_root } else { self.hubs };
        self.seats[..count].iter().map(|seat| seat.site)
    }

    pub fn is_at_top(&self, site: usize) -> bool {
        self.layers[0].contains(&self.seat_of[site])
    }

    /// Whether the plan has the one site above the other.
    pub fn outranks(&self, site: usize, other: usize) -> bool {
        self.seat_of[site] < self.seat_of[other] && !self.is_at_top(other)
    }

    pub fn parent(&self, site: usize) -> Option<usize> {
        self.seats[self.seat_of[site]].parent.map(|seat| self.seats[seat].site)
    }

    pub fn planned_children(&self, site: usize) -> usize {
        self.seats[self.seat_of[site]].children
    }

    /// How many children a site with this uplink can feed, which is often more than the plan gives it.
    pub fn most_children(&self, site: usize, up: u64) -> usize {
        let copies = (up / self.need).min(self.widest * 3 / 2) as usize;
        (copies + usize::from(self.seat_of[site] == 0)).max(self.planned_children(site))
    }

    /// Whether the other plan, which is for the sites that are here now, is needed at once.
    pub fn must_yield_to(&self, other: &Plan) -> bool {
        let is_missed = |seat: &Seat| seat.children > 0 && other.seats[other.seat_of[seat.site]].up == 0;
        // The other hubs take in the children of one that has gone, unless there are too many.
        let hubs_cope = other.hubs > 0 && other.layers.len() <= self.layers.len();
        self.seats[if hubs_cope { self.hubs } else { 0 }..].iter().any(is_missed)
            || other.hubs > self.hubs
            || is_far_faster(other.seats[0].up, self.seats[0].up)
    }

    /// Whether the other plan is worth moving everyone for. A fleet that `is_strained` does not move to save a hop.
    pub fn is_far_worse_than(&self, other: &Plan, is_strained: bool) -> bool {
        (!is_strained && other.layers.len() < self.layers.len() && other.share >= other.need)
            || (self.share < self.need && is_much_more(other.share, self.share))
    }

    /// The sites that this one should attach to, best first: its parent, and then those that have space if that fails.
    pub fn candidates(&self, site: usize) -> Vec<usize> {
        let seat = self.seat_of[site];
        let seats = match self.seats[seat].parent {
            None => self.layers[0].clone().filter(|&hub| hub != seat).collect(),
            Some(hub) if hub < self.hubs => {
                [hub].into_iter().chain(self.equals(seat, hub).take(ALTERNATIVES)).collect()
            }
            Some(relay) => self.relay_and_alternatives(seat, relay),
        };
        seats.into_iter().map(|seat| self.seats[seat].site).collect()
    }

    /// The eldest child takes its parent's place. The others go to the parent's equals, to the eldest, or to leaves.
    fn relay_and_alternatives(&self, seat: usize, relay: usize) -> Vec<usize> {
        let has_space = |&other: &usize| {
            self.seats[other].children < self.most_children(self.seats[other].site, self.seats[other].up)
        };
        let eldest = self.children(relay).next().expect("it has this child");
        let grandparent = self.seats[relay].parent;
        let heir = if seat == eldest {
            grandparent
        } else {
            Some(eldest).filter(|&it| !is_far_faster(self.seats[relay].up, self.seats[it].up))
        };
        let equal = self.equals(seat, relay).find(|equal| self.seats[*equal].children > 0 && has_space(equal));
        // If the root fails, the fleet gathers under its eldest child.
        let is_safe = |&leaf: &usize| match grandparent {
            Some(_) => !self.is_beneath(leaf, relay),
            None => self.is_beneath(leaf, eldest) && seat != eldest,
        };
        let leaves = Vec::from_iter(self.leaves().filter(is_safe));
        let leaf = leaves.get(seat % leaves.len().max(1)).copied();
        let alternatives = match heir {
            Some(_) if seat == eldest => [heir, equal, leaf],
            Some(eldest) if self.seats[eldest].children == 0 => [equal, heir, leaf],
            _ => [equal, leaf, heir],
        };
        [relay].into_iter().chain(alternatives.into_iter().flatten()).collect()
    }

    /// Where a site from the top can catch up after an absence, with a whole uplink to itself.
    pub fn ways_back(&self) -> impl Iterator<Item = usize> {
        self.leaves().take(ALTERNATIVES).map(|seat| self.seats[seat].site)
    }

    /// The others of the parent's layer. Each of its children starts at another, so that they do not all turn to one.
    fn equals(&self, child: usize, parent: usize) -> impl Iterator<Item = usize> {
        let layer = self.layers.iter().find(|layer| layer.contains(&parent)).expect("every seat is in a layer").clone();
        let turn = self.children(parent).take_while(|&sibling| sibling <= child).count();
        let others = (parent + 1..layer.end).chain(layer.start..parent);
        others.cycle().skip(turn % (layer.len() - 1).max(1)).take(layer.len() - 1)
    }

    fn children(&self, parent: usize) -> impl Iterator<Item = usize> {
        (parent..self.seats.len()).filter(move |&seat| self.seats[seat].parent == Some(parent))
    }

    /// Those that have no children, and could feed one.
    fn leaves(&self) -> impl Iterator<Item = usize> {
        (0..self.seats.len()).filter(|&seat| self.seats[seat].children == 0 && self.seats[seat].up >= self.need)
    }

    fn is_beneath(&self, seat: usize, ancestor: usize) -> bool {
        std::iter::successors(Some(seat), |&seat| self.seats[seat].parent).any(|seat| seat == ancestor)
    }
}

pub fn is_far_faster(up: u64, than: u64) -> bool {
    up >= 2 * than
}

/// Enough of a gain for another hop, or for everyone to move.
fn is_much_more(share: u64, than: u64) -> bool {
    share > than + than / 4
}

fn median(rates: impl Iterator<Item = u64>) -> u64 {
    let mut rates = Vec::from_iter(rates);
    let middle = (rates.len() - 1) / 2;
    *rates.select_nth_unstable(middle).1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mending_a_plan_moves_only_the_lost_site_and_its_children() {
        let site = |up| Site { can_relay: true, is_metered: false, up, down: 150_000 };
        let sites = [vec![site(320_000); 3], vec![site(150_000); 15]].concat();
        let plan = Plan::new(&sites, None, Load { rate: 120_000, allows_chains: true });
        for lost in 0..sites.len() {
            let mended = plan.without(|site| site == lost).unwrap();
            let stays = |&site: &usize| site != lost && plan.parent(site) != Some(lost);
            assert!((0..sites.len()).filter(stays).all(|site| mended.parent(site) == plan.parent(site)), "{lost}");
            assert_eq!(mended.planned_children(lost), 0);
            assert!((3..sites.len()).all(|site| mended.planned_children(site) <= 1));
            (0..sites.len()).for_each(|site| assert!(!mended.candidates(site).contains(&site)));
        }
        assert!(plan.without(|site| site < 12).is_none());
    }

    #[test]
    fn among_700_sites_a_hub_has_more_children_than_fit_its_memory_only_if_nobody_else_can_relay() {
        let base = Site { can_relay: true, is_metered: false, up: 10_000_000, down: 10_000_000 };
        let widest = |can_relay, is_metered| {
            let sites = [vec![base; 4], vec![Site { can_relay, is_metered, up: 352_000, down: 352_000 }; 696]].concat();
            let plan = Plan::sparing_the_metered(&sites, None, Load { rate: 5000, allows_chains: false });
            (0..sites.len()).map(|site| plan.planned_children(site)).max().unwrap()
        };
        assert!(widest(true, false) <= 80);
        assert_eq!([widest(false, false), widest(true, true)], [174; 2]);
    }
}
