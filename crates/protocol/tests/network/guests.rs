//! What keys that the roster lacks can make a member do.

use crate::fleet::{BASE, Fleet, STATION, secs};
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
