//! Routed messages: who has sent one, and which part of a peer it is for.
//!
//! Any member may relay a message, so it has a tag that only its sender and its receiver can make. Nobody shows a message
//! to a third peer, so that does the work of a signature in an eighth of the bytes. The last byte names the part.

use crate::identity::{Key, PeerId, Secret};
use crate::ledger::Ledger;
use crate::network::Network;
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Addressee {
    Council,
    Vouching,
    Safekeeping,
    Bans,
    /// Parcels carry these, and no link.
    RollCall,
}

pub(super) struct Mail {
    secret: Secret,
    /// What this peer shares with each that it has dealt with.
    shared: BTreeMap<Key, Option<[u8; 32]>>,
}

impl Mail {
    pub fn new(secret: Secret) -> Mail {
        Mail { secret, shared: BTreeMap::new() }
    }

    pub fn send(
        &mut self,
        network: &mut Network,
        ledger: Option<&Ledger>,
        to: PeerId,
        addressee: Addressee,
        message: Vec<u8>,
    ) {
        if let Some(sealed) = ledger.and_then(|ledger| self.seal(ledger, to, addressee, message)) {
            network.route(to, sealed);
        }
    }

    /// None unless `from` has sent these bytes to this peer, which is `me`.
    pub fn open<'a>(
        &mut self,
        ledger: &Ledger,
        from: PeerId,
        me: PeerId,
        bytes: &'a [u8],
    ) -> Option<(Addressee, &'a [u8])> {
        let (&last, bytes) = bytes.split_last()?;
        let addressee =
            *[Addressee::Council, Addressee::Vouching, Addressee::Safekeeping, Addressee::Bans, Addressee::RollCall]
                .get(usize::from(last))?;
        let (message, &tag) = bytes.split_last_chunk()?;
        (self.tag(ledger, from, me, addressee, message)? == u64::from_le_bytes(tag)).then_some((addressee, message))
    }

    pub fn seal(&mut self, ledger: &Ledger, to: PeerId, addressee: Addressee, mut message: Vec<u8>) -> Option<Vec<u8>> {
        message.extend(self.tag(ledger, to, to, addressee, &message)?.to_le_bytes());
        message.push(addressee as u8);
        Some(message)
    }

    /// It covers the receiver, or a relay could hand a message back to its sender as the `other`'s.
    fn tag(&mut self, ledger: &Ledger, other: PeerId, to: PeerId, addressee: Addressee, message: &[u8]) -> Option<u64> {
        let key = ledger.roster().get(other)?.profile.key;
        let shared = self.shared.entry(key).or_insert_with(|| self.secret.shared_with(&key)).as_ref()?;
        let mut hasher = blake3::Hasher::new_keyed(shared);
        let hash = hasher.update(&to.0.to_le_bytes()).update(&[addressee as u8]).update(message).finalize();
        hash.as_bytes().first_chunk().copied().map(u64::from_le_bytes)
    }
}

/// How much of a routed message is its tag, signatures and evidence.
pub(super) fn signature_bytes(sealed: &[u8]) -> usize {
    let is_councils = sealed.last() == Some(&(Addressee::Council as u8));
    size_of::<u64>() + if is_councils { crate::council::signature_bytes(sealed) } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::tests::{found, secret};

    #[test]
    fn a_relay_can_change_neither_a_message_nor_its_sender_nor_its_receiver() {
        let (ledger, mail) = (found(3), |peer| Mail::new(secret(peer)));
        let passes = |from, to, bytes: &[u8]| mail(to).open(&ledger, PeerId(from), PeerId(to), bytes).is_some();
        for addressee in [Addressee::Council, Addressee::Vouching, Addressee::Safekeeping] {
            let [sealed, relays] =
                [0, 2].map(|by| mail(by).seal(&ledger, PeerId(1), addressee, b"ice".into()).unwrap());
            assert_eq!(mail(1).open(&ledger, PeerId(0), PeerId(1), &sealed), Some((addressee, &b"ice"[..])));
            assert!(
                !passes(0, 1, &relays) && !passes(2, 1, &sealed) && !passes(0, 2, &sealed) && !passes(1, 0, &sealed)
            );
            for at in 0..sealed.len() {
                let mut changed = sealed.clone();
                changed[at] ^= 1;
                assert!(!passes(0, 1, &changed), "byte {at}");
            }
        }
    }
}
