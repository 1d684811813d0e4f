//! A driver's end of the [background channel](crate::network::background).

use super::Peer;
use crate::network::background::{self, Happening, Neighbour, Pipe};

/// A loan of the peer, for a driver that has a use for that channel. Take one before the first packet is handed in.
pub struct Background<'a>(&'a mut Peer);

impl Background<'_> {
    /// From now on the peer keeps what happens on the channel, until that is taken.
    pub fn of(peer: &mut Peer) -> Background<'_> {
        background::listen(&mut peer.network);
        Background(peer)
    }

    /// It leaves from the next poll on. A link that has ended swallows it.
    pub fn send(&mut self, pipe: Pipe, message: Vec<u8>) {
        background::send(&mut self.0.network, pipe, message);
    }

    /// In order. Ask after each poll.
    pub fn take_happenings(&mut self) -> Vec<Happening> {
        background::take_happenings(&mut self.0.network)
    }

    /// Whom it can send to.
    pub fn neighbours(&self) -> impl Iterator<Item = Neighbour> {
        background::neighbours(&self.0.network)
    }
}
