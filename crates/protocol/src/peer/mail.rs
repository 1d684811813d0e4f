//! Which part of a peer a routed message is for. Its last byte says.

use crate::identity::PeerId;
use crate::network::Network;

#[derive(Clone, Copy)]
pub(super) enum Addressee {
    Council,
    Vouching,
    Safekeeping,
}

pub(super) fn send(network: &mut Network, to: PeerId, addressee: Addressee, mut bytes: Vec<u8>) {
    bytes.push(addressee as u8);
    network.route(to, bytes);
}

pub(super) fn open(bytes: &[u8]) -> Option<(Addressee, &[u8])> {
    let (&last, message) = bytes.split_last()?;
    Some((*[Addressee::Council, Addressee::Vouching, Addressee::Safekeeping].get(usize::from(last))?, message))
}
