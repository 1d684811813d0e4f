//! Which keys are known, and where to dial them.

use super::allowance::Allowance;
use driftline_protocol::identity::Key;
use std::collections::{HashMap, HashSet};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

const LOOKUP_LIFETIME: Duration = Duration::from_secs(60);
const FAILED_LOOKUP_LIFETIME: Duration = Duration::from_secs(5);
/// Of one name, or of one peer on the local network.
const MAX_ADDRESSES: usize = 4;
const MAX_STRANGE_SIGHTINGS: usize = 256;

/// The first bytes of a key, by which a peer announces itself on the local network.
pub type KeyPrefix = [u8; 8];

/// How to reach one key.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Listing {
    /// It is at this site, so reaching it says nothing about the satellite link.
    pub is_mate: bool,
    /// Each is `HOST:PORT`. The likeliest comes first.
    pub addresses: Vec<String>,
    /// Those that are worth trying by TCP, if UDP does not pass.
    pub fallbacks: Vec<String>,
}

pub struct AddressBook {
    listings: HashMap<Key, Listing>,
    /// Those that the listings have at this site. A stray datagram is held against these alone, so that a flood costs little.
    listed_mates: Vec<Key>,
    /// Whether each key was at this site at its last handshake. That outweighs its listing, until the listing changes.
    said_here: HashMap<Key, bool>,
    lookups: HashMap<String, Lookup>,
    /// What the local network says, the newest first. Anyone there can say anything, so these only ever add to a listing.
    sightings: HashMap<KeyPrefix, Vec<SocketAddr>>,
    /// The sighting at which each listed key last finished a handshake. No announcement pushes that one out.
    proven: HashMap<KeyPrefix, SocketAddr>,
}

/// Where a key may be, as far as is known now.
#[derive(Default)]
pub struct Resolved {
    /// The likeliest first.
    pub addresses: Vec<SocketAddr>,
    /// The names that have given none, each with the reason.
    pub unresolved: Vec<(String, String)>,
}

#[derive(Default)]
struct Lookup {
    found: Vec<SocketAddr>,
    error: Option<String>,
    started: Option<Instant>,
    running: Option<JoinHandle<io::Result<Vec<SocketAddr>>>>,
}

pub fn key_prefix(key: &Key) -> KeyPrefix {
    *key.0.first_chunk().expect("a key is longer")
}

impl AddressBook {
    pub fn new() -> AddressBook {
        AddressBook {
            listings: HashMap::new(),
            listed_mates: Vec::new(),
            said_here: HashMap::new(),
            lookups: HashMap::new(),
            sightings: HashMap::new(),
            proven: HashMap::new(),
        }
    }

    pub fn replace(&mut self, listings: impl IntoIterator<Item = (Key, Listing)>) {
        let before = std::mem::replace(&mut self.listings, listings.into_iter().collect());
        self.listed_mates = self.listings.iter().filter(|(_, it)| it.is_mate).map(|(&key, _)| key).collect();
        let has_moved =
            |key: &Key| before.get(key).zip(self.listings.get(key)).is_some_and(|(was, is)| was.is_mate != is.is_mate);
        self.said_here.retain(|key, _| !has_moved(key));
        let listed: HashSet<_> = self.listings.values().flat_map(|listing| &listing.addresses).collect();
        self.lookups.retain(|name, _| listed.contains(name));
    }

    pub fn get(&self, key: &Key) -> Option<&Listing> {
        self.listings.get(key)
    }

    /// Whether that key is at this site, so that reaching it costs nothing.
    pub fn is_mate(&self, key: &Key) -> bool {
        self.said_here.get(key).copied().unwrap_or_else(|| self.get(key).is_some_and(|listing| listing.is_mate))
    }

    pub fn mate_at(&self, address: SocketAddr) -> Option<Key> {
        self.listed_mates.iter().copied().find(|key| self.is_mate(key) && self.may_be_at(key, address))
    }

    pub fn note_site(&mut self, key: Key, is_here: bool) {
        self.said_here.insert(key, is_here);
    }

    /// Its last connection has ended. It may leave the site unseen, but cannot be taken to have come back unless it calls.
    pub fn note_disconnected(&mut self, key: &Key) {
        if self.is_mate(key) || !self.get(key).is_some_and(|listing| listing.is_mate) {
            self.said_here.remove(key);
        }
    }

    /// Those that may be there, as far as is known without a lookup.
    pub fn keys_at(&self, address: SocketAddr) -> impl Iterator<Item = Key> {
        self.listings.keys().copied().filter(move |key| self.may_be_at(key, address))
    }

    fn may_be_at(&self, key: &Key, address: SocketAddr) -> bool {
        let is_it = |text: &String| {
            text.parse() == Ok(address) || self.lookups.get(text).is_some_and(|it| it.found.contains(&address))
        };
        self.listings[key].addresses.iter().any(is_it)
            || self.sightings.get(&key_prefix(key)).is_some_and(|it| it.contains(&address))
    }

    /// It is kept even if the key is unknown, since the roster that has it may come later.
    pub fn note_sighting(&mut self, prefix: KeyPrefix, address: SocketAddr) {
        if self.sightings.len() >= self.listings.len() + MAX_STRANGE_SIGHTINGS {
            let known: HashSet<_> = self.listings.keys().map(key_prefix).collect();
            self.sightings.retain(|prefix, _| known.contains(prefix));
        }
        let addresses = self.sightings.entry(prefix).or_default();
        // A host can name any port, so it gets one place, and cannot push the others out.
        let proven = self.proven.get(&prefix).copied();
        addresses.retain(|&(mut known)| {
            let is_proven = Some(known) == proven;
            known.set_port(address.port());
            known != address && !is_proven
        });
        addresses.splice(..0, [address].into_iter().chain(proven.filter(|&it| it != address)));
        addresses.truncate(MAX_ADDRESSES);
    }

    /// That key has finished a handshake from there.
    pub fn note_proof(&mut self, key: Key, address: SocketAddr) {
        let prefix = key_prefix(&key);
        if self.listings.contains_key(&key) && self.sightings.get(&prefix).is_some_and(|it| it.contains(&address)) {
            self.proven.insert(prefix, address);
        }
    }

    /// Names may mean something else on another network.
    pub fn expire_lookups(&mut self) {
        self.lookups.values_mut().for_each(|lookup| lookup.started = None);
    }

    /// Never waits: a host name is looked up in the background, for a later call.
    pub fn resolve(&mut self, now: Instant, key: &Key, allowance: &mut Allowance) -> Resolved {
        let mut resolved = Resolved::default();
        let Some(listing) = self.listings.get(key) else { return resolved };
        for text in &listing.addresses {
            if let Ok(address) = text.parse() {
                resolved.add(&[address]);
                continue;
            }
            let lookup = self.lookups.entry(text.clone()).or_default();
            lookup.poll(now, text, allowance);
            resolved.add(&lookup.found);
            if lookup.found.is_empty() {
                let why = lookup.error.as_deref().unwrap_or("no name server has answered yet");
                resolved.unresolved.push((text.clone(), why.into()));
            }
        }
        resolved.add(self.sightings.get(&key_prefix(key)).map_or(&[], Vec::as_slice));
        resolved
    }
}

impl Resolved {
    fn add(&mut self, addresses: &[SocketAddr]) {
        for address in addresses {
            if !self.addresses.contains(address) {
                self.addresses.push(*address);
            }
        }
    }
}

impl Lookup {
    /// The last answer outlives a failed lookup: name servers are behind the same bad link.
    fn poll(&mut self, now: Instant, name: &str, allowance: &mut Allowance) {
        match self.running.take_if(|running| running.is_finished()).and_then(|running| running.join().ok()) {
            Some(Ok(found)) => self.found = found,
            Some(Err(error)) => self.error = error.to_string().rsplit(": ").next().map(str::to_lowercase),
            None => {}
        }
        let lifetime = if self.found.is_empty() { FAILED_LOOKUP_LIFETIME } else { LOOKUP_LIFETIME };
        if self.running.is_none() && self.started.is_none_or(|started| now - started > lifetime) && allowance.take(now)
        {
            let name = name.to_owned();
            let look_up = move || Ok(name.to_socket_addrs()?.take(MAX_ADDRESSES).collect());
            (self.started, self.running) = (Some(now), thread::Builder::new().spawn(look_up).ok());
        }
    }
}

#[test]
fn one_host_s_announcements_push_out_no_other_s() {
    let (mut book, mate) = (AddressBook::new(), SocketAddr::from(([192, 168, 1, 5], 7701)));
    book.note_sighting([7; 8], mate);
    (1..20).for_each(|port| book.note_sighting([7; 8], ([192, 168, 1, 66], port).into()));
    assert_eq!(book.sightings[&[7; 8]], [([192, 168, 1, 66], 19).into(), mate]);
}
