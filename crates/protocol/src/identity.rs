//! Who a peer is: to the transport, to the ledger, and to people.

use curve25519_dalek::edwards::CompressedEdwardsY;
use driftline_text::StreamId;
use driftline_text::work::Step;
use ring::digest::{SHA512, digest};
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};
use std::fmt;

/// A peer's Ed25519 public key. The driver vouches that a packet from a key came from its holder.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(pub [u8; 32]);

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0[..4].iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl Key {
    /// Whether it is a point of small order, for which anyone can sign without a secret. `ring` accepts those.
    pub fn is_weak(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_some_and(|point| point.is_small_order())
    }

    pub(crate) fn has_signed(&self, message: &[u8], signature: &Signature) -> bool {
        Step::Signature.charge(1);
        !self.is_weak() && UnparsedPublicKey::new(&ED25519, self.0).verify(message, signature.0.as_flattened()).is_ok()
    }
}

/// The private half of a [`Key`].
#[derive(Clone)]
pub struct Secret(pub [u8; 32]);

impl Secret {
    /// The public half.
    pub fn key(&self) -> Key {
        Key(self.pair().public_key().as_ref().try_into().expect("an Ed25519 key has 32 bytes"))
    }

    /// The transport signs with it too, so a message must begin with words that say what it is for.
    pub(crate) fn sign(&self, message: &[u8]) -> Signature {
        Step::Signature.charge(1);
        let signature = self.pair().sign(message);
        Signature(signature.as_ref().as_chunks().0.try_into().expect("an Ed25519 signature has 64 bytes"))
    }

    /// A key that the holder of `other` can work out too, and nobody else: X25519 on the two Ed25519 keys.
    /// None if `other` is no true key.
    pub(crate) fn shared_with(&self, other: &Key) -> Option<[u8; 32]> {
        let scalar = *digest(&SHA512, &self.0).as_ref().first_chunk()?;
        let point = CompressedEdwardsY(other.0).decompress().filter(|point| !point.is_small_order())?;
        Some(blake3::derive_key("driftline mail", point.to_montgomery().mul_clamped(scalar).as_bytes()))
    }

    fn pair(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&self.0).expect("any 32 bytes are a seed")
    }
}

/// It must not get into a log.
impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// Ed25519 draws no randomness, so a seed still replays exactly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Signature([[u8; 32]; 2]);

/// A peer's place in the roster. It is kept through removal and return, and never given to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PeerId(pub u16);

const RANDOM_BITS: u32 = 48;

impl PeerId {
    /// The numbers from here up would read as a stream's group.
    pub(crate) const LIMIT: usize = StreamId::FIRST_GROUP as usize;

    /// An [ungrouped](StreamId) stream of this peer, such as the one that a fleet's first texts are in.
    pub fn stream(self, random: u64) -> StreamId {
        StreamId(u64::from(self.0) << RANDOM_BITS | random >> (u64::BITS - RANDOM_BITS))
    }

    /// The peer that writes this stream.
    pub fn author_of(stream: StreamId) -> PeerId {
        PeerId(stream.author())
    }
}

/// What a peer says about itself. The roster holds one for each peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedProfile", into = "EncodedProfile")]
pub struct Profile {
    /// What it proves itself by.
    pub key: Key,
    /// What people call it. No two peers that may still sync have the same.
    pub name: String,
    /// Peers of one site share a local network, and one link to the rest.
    pub site: String,
    /// Where every site can dial it.
    pub address: Option<String>,
    /// Where peers on its own network can. A peer with neither address only dials out.
    pub local_address: Option<String>,
    /// The most that its site's link is to carry. Zero if nobody has said.
    pub up_kbit: u32,
    /// The same link, the other way.
    pub down_kbit: u32,
    /// What its uplink was found to carry, if that is far less than is configured, or if nothing is, far more than usual.
    pub found_kbit: Option<u32>,
    /// Its site's link is paid for by the byte, or is silent at times. One member's word counts for its whole site.
    pub metered: bool,
    /// Above zero if `metered` goes by the site's rules for its link. Of such words only that of the highest revision counts.
    pub rules_revision: u64,
    /// It lacks some folders, or is about to, so it neither votes nor relays. The peer keeps this up to date itself.
    pub partial: bool,
    /// Which copy of its folder acknowledges for it. The peer keeps this up to date itself.
    pub instance: Instance,
    /// The version of its program. None before 0.10.0.
    pub release: Option<Release>,
}

/// A version of the program: major, minor and patch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release(pub [u16; 3]);

impl Release {
    /// Of this build.
    pub fn own() -> Release {
        let parts = [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];
        Release(parts.map(|part| part.parse().expect("a version has small numbers")))
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(f, "{major}.{minor}.{patch}")
    }
}

/// A [`Profile`] as it is signed and stored.
#[derive(Serialize, Deserialize)]
struct EncodedProfile(Key, String, String, [Option<String>; 2], [u32; 2], EncodedLink, Instance);

/// The first two variants have the bytes of an `Option<u32>`, on which the signatures of earlier builds rest.
#[derive(Serialize, Deserialize)]
enum EncodedLink {
    AsConfigured,
    Found(u32),
    Metered(Option<u32>),
    Partial(Option<u32>, bool),
    Ruled { found_kbit: Option<u32>, metered: bool, partial: bool, revision: u64 },
    Released { found_kbit: Option<u32>, metered: bool, partial: bool, revision: u64, release: Release },
}

impl From<Profile> for EncodedProfile {
    fn from(it: Profile) -> EncodedProfile {
        let link = match it.found_kbit {
            found_kbit if let Some(release) = it.release => {
                let (metered, partial, revision) = (it.metered, it.partial, it.rules_revision);
                EncodedLink::Released { found_kbit, metered, partial, revision, release }
            }
            found_kbit if it.rules_revision > 0 => {
                EncodedLink::Ruled { found_kbit, metered: it.metered, partial: it.partial, revision: it.rules_revision }
            }
            found_kbit if it.partial => EncodedLink::Partial(found_kbit, it.metered),
            found_kbit if it.metered => EncodedLink::Metered(found_kbit),
            found_kbit => found_kbit.map_or(EncodedLink::AsConfigured, EncodedLink::Found),
        };
        let (addresses, kbit) = ([it.address, it.local_address], [it.up_kbit, it.down_kbit]);
        EncodedProfile(it.key, it.name, it.site, addresses, kbit, link, it.instance)
    }
}

impl From<EncodedProfile> for Profile {
    fn from(encoded: EncodedProfile) -> Profile {
        let EncodedProfile(key, name, site, [address, local_address], [up_kbit, down_kbit], link, instance) = encoded;
        let (found_kbit, metered, partial, rules_revision, release) = match link {
            EncodedLink::AsConfigured => (None, false, false, 0, None),
            EncodedLink::Found(kbit) => (Some(kbit), false, false, 0, None),
            EncodedLink::Metered(found_kbit) => (found_kbit, true, false, 0, None),
            EncodedLink::Partial(found_kbit, metered) => (found_kbit, metered, true, 0, None),
            EncodedLink::Ruled { found_kbit, metered, partial, revision } => {
                (found_kbit, metered, partial, revision, None)
            }
            EncodedLink::Released { found_kbit, metered, partial, revision, release } => {
                (found_kbit, metered, partial, revision, Some(release))
            }
        };
        Profile {
            key,
            name,
            site,
            address,
            local_address,
            up_kbit,
            down_kbit,
            found_kbit,
            metered,
            rules_revision,
            partial,
            instance,
            release,
        }
    }
}

/// Tells the copies of one peer's folder apart, since they share its key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Instance {
    /// As far as it can tell.
    #[default]
    Original,
    /// With the storage id under which it found itself to be one.
    Copy(u64),
    /// Two are running, and neither may acknowledge.
    Disputed,
}

/// No peer may have such a name, since operators give a key in place of one.
pub fn looks_like_a_key(name: &str) -> bool {
    name.len() == 2 * size_of::<Key>() && name.bytes().all(|byte| byte.is_ascii_hexdigit())
}

/// The site that was surely meant, if `site` is new and differs from it only in case. The two would share no link.
pub fn misspelt_site<'a>(site: &str, known: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    let lowercase = site.to_lowercase();
    let alike: Vec<_> = known.filter(|known| known.to_lowercase() == lowercase).collect();
    alike.first().copied().filter(|_| !alike.contains(&site))
}

/// What a link is taken to carry until more is known: an ordinary ship's rate.
pub const ASSUMED_KBIT: u32 = 352;

impl Profile {
    /// The configured rates: up, then down.
    pub fn caps(&self) -> [Option<u32>; 2] {
        [self.up_kbit, self.down_kbit].map(|kbit| Some(kbit).filter(|&kbit| kbit > 0))
    }

    /// The rates that relays and voters are chosen by: up, then down. A site whose claim was found wrong
    /// counts as no better than an ordinary one, and a site that claims nothing counts as what it was found to be.
    pub fn planned_kbit(&self) -> [u32; 2] {
        self.caps().map(|cap| match (self.up_kbit, self.found_kbit) {
            (0, Some(found)) => cap.unwrap_or(found),
            (_, Some(found)) => cap.unwrap_or(ASSUMED_KBIT).min(found).min(ASSUMED_KBIT),
            (_, None) => cap.unwrap_or(ASSUMED_KBIT),
        })
    }
}

/// The part of a ticket that proves an operator invited its holder.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation(pub [u8; 16]);

/// It is a secret, and must not get into a log.
impl fmt::Debug for Invitation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Invitation(..)")
    }
}

/// A set of peers, at one bit each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<u8>", into = "Vec<u8>")]
pub struct PeerSet {
    /// Never ends in a zero, so that equal sets compare equal.
    bits: Vec<u8>,
}

impl PeerSet {
    /// Whether it has this peer.
    pub fn contains(&self, peer: PeerId) -> bool {
        self.bits.get(usize::from(peer.0 / 8)).is_some_and(|byte| byte >> (peer.0 % 8) & 1 == 1)
    }

    /// Adds a peer.
    pub fn insert(&mut self, peer: PeerId) {
        let at = usize::from(peer.0 / 8);
        self.bits.resize(self.bits.len().max(at + 1), 0);
        self.bits[at] |= 1 << (peer.0 % 8);
    }

    /// Adds all the peers of `other`.
    pub fn merge(&mut self, other: &PeerSet) {
        self.bits.resize(self.bits.len().max(other.bits.len()), 0);
        self.bits.iter_mut().zip(&other.bits).for_each(|(ours, theirs)| *ours |= theirs);
    }

    /// The peers that only one of the two has.
    pub fn symmetric_difference(&self, other: &PeerSet) -> PeerSet {
        let byte = |set: &PeerSet, at: usize| set.bits.get(at).copied().unwrap_or(0);
        Vec::from_iter((0..self.bits.len().max(other.bits.len())).map(|at| byte(self, at) ^ byte(other, at))).into()
    }

    /// How many peers it has.
    pub fn len(&self) -> usize {
        self.bits.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.bits.is_empty()
    }

    /// By number.
    pub fn iter(&self) -> impl Iterator<Item = PeerId> + '_ {
        (0..self.bits.len() * 8).map(|number| PeerId(number as u16)).filter(|&peer| self.contains(peer))
    }
}

impl FromIterator<PeerId> for PeerSet {
    fn from_iter<I: IntoIterator<Item = PeerId>>(peers: I) -> PeerSet {
        let mut set = PeerSet::default();
        peers.into_iter().for_each(|peer| set.insert(peer));
        set
    }
}

impl From<Vec<u8>> for PeerSet {
    fn from(mut bits: Vec<u8>) -> PeerSet {
        bits.truncate((1 << u16::BITS) / 8);
        bits.truncate(bits.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1));
        PeerSet { bits }
    }
}

impl From<PeerSet> for Vec<u8> {
    fn from(set: PeerSet) -> Vec<u8> {
        set.bits
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use curve25519_dalek::constants::EIGHT_TORSION;

    #[test]
    fn nobody_can_sign_for_a_key_of_small_order() {
        let keys = EIGHT_TORSION.map(|point| Key(point.compress().0));
        // The neutral point again, with a coordinate that is not reduced, and with the sign of its zero set.
        let (mut unreduced, mut signed) = ([0xff; 32], keys[0].0);
        (unreduced[0], unreduced[31], signed[31]) = (0xee, 0x7f, 0x80);
        let signature = Signature([keys[0].0, [0; 32]]);
        for key in keys.into_iter().chain([Key(unreduced), Key(signed)]) {
            assert!((0..64).all(|message| !key.has_signed(&[message], &signature)) && key.is_weak(), "{key:?}");
        }
        let secret = Secret([1; 32]);
        assert!(secret.key().has_signed(b"ice", &secret.sign(b"ice")));
    }
}
