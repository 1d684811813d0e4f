//! Whom a peer asks, and believes, while it has no ledger. They come from its ticket, and later from the roster.

use driftline_protocol::identity::{Invitation, Key, PeerId, Profile};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeMap;

const ADDRESSES_KEPT_PER_PEER: usize = 3;

/// `contacts.json`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Contacts {
    /// The number of the fleet that they belong to.
    pub fleet: Option<u64>,
    /// Kept until this peer is a member.
    pub invitation: Option<Invitation>,
    /// Who can vouch for that, if it was made with no council in reach.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inviter: Option<PeerId>,
    /// Where in the ledger the roster or the ticket said this. A restored disk has an older one, which must not replace it.
    pub as_of: u64,
    /// The best to ask first.
    pub peers: Vec<Contact>,
    /// Where peers have answered a dial, the newest first. What a peer advertises may be wrong, and a site that cannot
    /// reach it cannot hear of the correction.
    #[serde(default)]
    pub reached: Vec<Contact>,
    /// Those that `[addresses]` names, as they were when they last had that name.
    #[serde(default)]
    pub overridden: Vec<Contact>,
    /// What each was last seen to run.
    #[serde(default)]
    pub wire_formats: BTreeMap<HexKey, u8>,
    /// Whom it may call while its site is silent.
    #[serde(default)]
    pub mates: Mates,
    /// The councils that it has followed, and never will again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub disowned: Vec<Disowned>,
}

/// A restoration of the council by a key that the fleet has revoked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Disowned {
    pub(crate) seal: u64,
    pub(crate) by: HexKey,
}

/// The peers at one site, as a roster had them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mates {
    site: String,
    keys: Vec<HexKey>,
}

impl Mates {
    /// Those of `peers` that are at this site.
    pub fn at<'a>(site: &str, peers: impl Iterator<Item = &'a Profile>) -> Mates {
        Mates { site: site.into(), keys: peers.filter(|it| it.site == site).map(|it| HexKey(it.key)).collect() }
    }

    /// None, if this peer has since been given another `site`.
    pub fn keys(&self, site: &str) -> Vec<Key> {
        self.keys.iter().filter(|_| self.site == site).map(|key| key.0).collect()
    }
}

/// A key as that file spells it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct HexKey(#[serde(with = "key_in_hex")] pub Key);

/// Another peer, and where to find it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contact {
    /// Its public key.
    #[serde(with = "key_in_hex")]
    pub key: Key,
    /// Its name in the fleet.
    pub name: String,
    /// None if it only dials out.
    pub address: Option<String>,
    /// Where peers on its own network can dial it.
    #[serde(default)]
    pub local_address: Option<String>,
}

impl From<&Profile> for Contact {
    fn from(profile: &Profile) -> Contact {
        let Profile { key, name, address, local_address, .. } = profile.clone();
        Contact { key, name, address, local_address }
    }
}

impl Contacts {
    /// Everyone else: those at the same site first, as they cost no satellite time, then those with the fastest links.
    pub fn among<'a>(me: &Profile, members: impl Iterator<Item = &'a Profile>) -> Contacts {
        let mut others: Vec<_> = members.filter(|other| other.key != me.key).collect();
        let is_in_reach =
            |other: &Profile| other.address.is_some() || (other.site == me.site && other.local_address.is_some());
        others.sort_by_key(|other| (!is_in_reach(other), other.site != me.site, Reverse(other.up_kbit)));
        Contacts { peers: others.into_iter().map(Contact::from).collect(), ..Contacts::default() }
    }

    /// Says whether that is news.
    pub(crate) fn note_reached(&mut self, contact: Contact) -> bool {
        let key = contact.key;
        if self.reached.iter().find(|known| known.key == key) == Some(&contact) {
            return false;
        }
        self.reached.retain(|known| (known.key, &known.address) != (key, &contact.address));
        self.reached.insert(0, contact);
        let mut kept = 0;
        self.reached.retain(|known| {
            kept += usize::from(known.key == key);
            known.key != key || kept <= ADDRESSES_KEPT_PER_PEER
        });
        true
    }
}

mod key_in_hex {
    use super::Key;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    pub fn serialize<S: Serializer>(key: &Key, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { crate::hex(&key.0).serialize(to) } else { key.serialize(to) }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Key, D::Error> {
        if !from.is_human_readable() {
            return Key::deserialize(from);
        }
        let bytes = data_encoding::HEXLOWER.decode(String::deserialize(from)?.as_bytes()).unwrap_or_default();
        bytes.try_into().map(Key).map_err(|_| D::Error::custom("a key has 64 hex digits"))
    }
}
