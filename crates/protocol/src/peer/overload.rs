//! Finding out whether the fleet has more edits than its processors can take. Only the driver can measure a processor.

use super::Peer;
use crate::identity::PeerId;
use crate::network::share_overload;
use crate::replication::review_arrears;
use crate::time::Time;
use std::time::Duration;

/// What a driver paces its clients' edits by.
#[derive(Clone, Copy, Debug, Default)]
pub struct FleetLoad {
    /// If the fleet is overloaded, one of the members that are falling behind with their processors full.
    pub overloaded: Option<PeerId>,
    /// How many members are in contact.
    pub members: usize,
}

/// Call it about once a second, with whether the processor has been full in the `period` of real time since the last call.
pub fn review_load(peer: &mut Peer, now: Time, period: Duration, was_saturated: bool) -> FleetLoad {
    let is_in_arrears =
        peer.links.iter_mut().fold(false, |any, link| any | review_arrears(link, &peer.network, period, was_saturated));
    let overloaded = share_overload(&mut peer.network, now, peer.strain.review(period, is_in_arrears));
    FleetLoad { overloaded, members: peer.network.contact().len() }
}
