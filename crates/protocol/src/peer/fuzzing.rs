//! Listening in on the messages that the network hands to a peer, and handing it made-up ones.

use super::Peer;
use crate::identity::Secret;
use crate::network::{Channel, Event};
use crate::replication::parcels::{Sealer, compress, open};

/// By which way a message came.
#[derive(Clone, Copy, PartialEq)]
pub enum Heard {
    /// From a neighbour's replication.
    OnLink(Channel),
    /// Routed from some member's council.
    FromCouncil,
}

#[doc(hidden)]
impl Peer {
    pub fn has_link(&self) -> bool {
        self.links.iter().next().is_some()
    }

    /// Hears what has come so far, as a poll would, but stops once there is a link.
    pub fn overhear_until_linked(&mut self) {
        while !self.has_link()
            && let Some(event) = self.network.next_event()
        {
            self.handle_event(event);
        }
    }

    /// Hears what has come so far, as a poll would, and returns a copy of each message.
    pub fn overhear(&mut self) -> Vec<(Heard, Vec<u8>)> {
        let mut heard = Vec::new();
        while let Some(event) = self.network.next_event() {
            match &event {
                Event::Message { channel, bytes, .. } => heard.push((Heard::OnLink(*channel), bytes.clone())),
                Event::Routed { bytes, .. } => heard.push((Heard::FromCouncil, bytes.clone())),
                _ => {}
            }
            self.handle_event(event);
        }
        heard
    }

    /// Hears a message as if from its first neighbour.
    pub fn inject(&mut self, kind: Heard, bytes: &[u8]) {
        let Some((link, key)) = self.links.iter().next().map(|link| (link.id(), link.key)) else { return };
        let member = self.council.ledger().and_then(|ledger| ledger.roster().by_key(&key)).map(|member| member.id);
        match (kind, member) {
            (Heard::OnLink(channel), _) => self.handle_event(Event::Message { link, channel, bytes: bytes.to_vec() }),
            (Heard::FromCouncil, Some(from)) => {
                self.handle_event(Event::Routed { from, hops: 1, bytes: bytes.to_vec() })
            }
            (Heard::FromCouncil, None) => {}
        }
    }
}

/// A parcel for the `reader` from the holder of that secret, with any bytes for its bundle.
pub fn seal_parcel(reader: &Peer, secret: &Secret, bundle: &[u8]) -> Vec<u8> {
    let (ledger, me) = reader.council.ledger().zip(reader.me()).expect("it has joined");
    Sealer::new(ledger.fleet(), secret, &[me]).seal(&compress(bundle), [1, 1])
}

/// The bundle of a sound parcel for the `reader`.
pub fn open_parcel(reader: &Peer, parcel: &[u8]) -> Vec<u8> {
    let (ledger, me) = reader.council.ledger().zip(reader.me()).expect("it has joined");
    open(parcel, ledger, me, &reader.config.secret).expect("it is sound").plain
}
