//! Random small fleets under random faults. Whenever the faults hold still, the trees must be exactly the groups of peers
//! that chains of two-way links join.

use crate::fleet::{BASE, Fleet, STATION, Site, ms, secs};
use crate::node::Load;
use driftline_protocol::identity::{PeerId, PeerSet};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

fn draw_fleet(seed: u64) -> (Fleet, usize) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut draw_site = |number| {
        let site = [BASE, STATION, STATION, Site::new(35, 1500, 0.03)][rng.random_range(0..4)];
        Site { has_addresses: number == 0 || rng.random_bool(0.7), ..site.of(rng.random_range(1..=3)) }
    };
    let sites: Vec<Site> = (0..1 + seed % 5).map(&mut draw_site).collect();
    let mut fleet = Fleet::formed(seed, &sites, [Load::Idle, Load::Stream(50)][rng.random_range(0..2)]);
    fleet.jitter = ms([0, 0, 30][rng.random_range(0..3)]);
    (fleet, sites.len())
}

fn strike(fleet: &mut Fleet, sites: usize, partitions: &mut Vec<driftline_links::PartitionId>) {
    let peers = fleet.nodes.len();
    let (peer, site) = (fleet.rng.random_range(0..peers), fleet.rng.random_range(0..sites));
    let mut some = || (0..peers).filter(|_| fleet.rng.random_bool(0.35)).collect::<Vec<_>>();
    let (who, from) = (some(), some());
    match fleet.rng.random_range(0..9) {
        0 => fleet.kill(peer..peer + 1),
        1 | 2 => fleet.start(peer),
        3 => fleet.set_paused(peer, who.len() % 2 == 0),
        4 if fleet.fabric.is_cut(site) => fleet.fabric.restore(site),
        4 => fleet.fabric.cut(site),
        5 | 6 => partitions.push(fleet.fabric.partition(&who, Some(&from), fleet.rng.random())),
        _ => partitions.pop().into_iter().for_each(|partition| fleet.fabric.heal(partition)),
    }
}

fn is_settled(fleet: &Fleet) -> bool {
    let can_link = |one, other| fleet.are_joined(one, other) && fleet.can_dial(one, other);
    fleet.running().all(|peer| {
        let root = fleet.root(peer);
        let tree: PeerSet =
            fleet.running().filter(|&other| fleet.root(other) == root).map(|other| PeerId(other as u16)).collect();
        root.is_some()
            && fleet.running().all(|other| !can_link(peer, other) || fleet.root(other) == root)
            && *fleet.node(peer).network.contact() == tree
    })
}

fn storm(seed: u64) {
    let ((mut fleet, sites), mut partitions) = (draw_fleet(seed), Vec::new());
    for _ in 0..4 {
        for _ in 0..6 {
            strike(&mut fleet, sites, &mut partitions);
            let gap = ms(1 << fleet.rng.random_range(0..15));
            fleet.run(gap);
        }
        fleet.run_until(secs(900), is_settled);
    }

    partitions.into_iter().for_each(|partition| fleet.fabric.heal(partition));
    for site in (0..sites).filter(|&site| fleet.fabric.is_cut(site)).collect::<Vec<_>>() {
        fleet.fabric.restore(site);
    }
    for peer in 0..fleet.nodes.len() {
        if fleet.nodes[peer].is_some() { fleet.set_paused(peer, false) } else { fleet.start(peer) }
    }
    fleet.run_until(secs(60), Fleet::is_one_tree);
    fleet.run_until(secs(120), |fleet| is_settled(fleet) && fleet.crossings().len() == sites - 1);
}

fn storms(seeds: std::ops::Range<u64>) {
    let failed: Vec<u64> = seeds.filter(|&seed| std::panic::catch_unwind(|| storm(seed)).is_err()).collect();
    assert!(failed.is_empty(), "seeds {failed:?}");
}

#[test]
fn peers_that_any_chain_joins_end_up_in_one_tree() {
    storms(0..500);
}

#[test]
#[ignore = "takes minutes"]
fn peers_that_any_chain_joins_end_up_in_one_tree_on_many_seeds() {
    storms(500..30_000);
}
