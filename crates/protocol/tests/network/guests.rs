//! What keys that the roster lacks can make a member do.

use crate::fleet::{BASE, Fleet, STATION, Site, secs};
use crate::node::Load;
use driftline_protocol::network::Channel;

#[test]
fn little_of_what_a_stranger_sends_is_read_and_its_link_begins_again_once_it_is_trusted() {
    let mut fleet = Fleet::stopped(1, &[BASE.of(1), STATION.of(1)], Load::Idle);
    fleet.limit_roster(1);
    (0..2).for_each(|peer| fleet.start(peer));
    fleet.run_until(secs(10), Fleet::is_one_tree);
    let (now, (link, _)) = (fleet.now, fleet.node(1).parent().unwrap());
    [100, 2 << 20, 100].into_iter().for_each(|length| fleet.node_mut(1).send(now, link, length));
    fleet.run_until(secs(120), |fleet| fleet.node(1).network.undelivered(link, Channel::Live).is_empty());
    assert_eq!((fleet.node(0).received_bytes, fleet.parents_taken()), (100, 1));

    (0..2).for_each(|peer| fleet.give_roster(peer, 2));
    fleet.run_until(secs(10), |fleet| fleet.parents_taken() == 2 && fleet.is_one_tree());
}

#[test]
fn strangers_that_have_left_are_sent_next_to_nothing_and_lose_their_links() {
    let mut fleet = Fleet::stopped(1, &[vec![STATION.of(1)], vec![BASE.of(1); 32]].concat(), Load::Idle);
    fleet.limit_roster(1);
    (0..33).for_each(|peer| fleet.start(peer));
    fleet.run_until(secs(60), |fleet| fleet.node(0).neighbours.len() == 32);
    fleet.kill(1..33);
    let now = fleet.now;
    for link in fleet.node(0).network.links(now) {
        fleet.node_mut(0).send(now, link.link, 20);
    }
    let before = fleet.packets;
    fleet.run(secs(600));
    assert!(fleet.packets - before < 32 * 30, "{} packets", fleet.packets - before);
    assert_eq!(fleet.node(0).neighbours.len(), 0);
}

#[test]
fn a_long_message_reaches_an_untrusted_key_that_pays_with_its_acknowledgements() {
    let mut fleet = Fleet::stopped(1, &[BASE.of(1), Site::new(352, 700, 0.1).of(1)], Load::Idle);
    fleet.limit_roster(1);
    (0..2).for_each(|peer| fleet.start(peer));
    fleet.run_until(secs(20), Fleet::is_one_tree);
    let (now, link) = (fleet.now, fleet.node(0).network.links(fleet.now)[0].link);
    fleet.node_mut(0).send(now, link, 100_000);
    fleet.run_until(secs(120), |fleet| fleet.node(1).received_bytes == 100_000);
    let link = &fleet.node(0).network.links(fleet.now)[0];
    assert!(link.sent_bytes < 40 * link.received_bytes, "{link:?}");
}
