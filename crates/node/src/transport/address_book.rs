//! Which keys are known, and where to dial them.

use driftline_protocol::identity::Key;
use std::collections::HashMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

const LOOKUP_LIFETIME: Duration = Duration::from_secs(60);
const FAILED_LOOKUP_LIFETIME: Duration = Duration::from_secs(5);

pub struct AddressBook {
    /// The likeliest first.
    addresses: HashMap<Key, Vec<String>>,
    lookups: HashMap<String, Lookup>,
    /// Whether our socket is IPv6, and so reaches both families.
    ipv6: bool,
}

struct Lookup {
    found: Vec<SocketAddr>,
    started: Instant,
    running: Option<JoinHandle<Vec<SocketAddr>>>,
}

impl AddressBook {
    pub fn new(ipv6: bool) -> AddressBook {
        AddressBook { addresses: HashMap::new(), lookups: HashMap::new(), ipv6 }
    }

    pub fn replace(&mut self, addresses: impl IntoIterator<Item = (Key, impl IntoIterator<Item = String>)>) {
        self.addresses = addresses.into_iter().map(|(key, addresses)| (key, Vec::from_iter(addresses))).collect();
    }

    pub fn knows(&self, key: &Key) -> bool {
        self.addresses.contains_key(key)
    }

    /// Every other attempt goes to the likeliest address, and the rest take the others in turn.
    pub fn address(&mut self, now: Instant, key: &Key, attempt: u32) -> Option<SocketAddr> {
        let mut found = self.addresses.get(key)?.clone().into_iter().map(|text| self.resolve(now, &text));
        let likeliest = found.next()?;
        let others: Vec<_> = found.flatten().filter(|address| !likeliest.contains(address)).collect();
        let (choice, turn) = match (&likeliest[..], &others[..]) {
            (only, []) | ([], only) => (only, attempt),
            (likeliest, others) => (if attempt.is_multiple_of(2) { likeliest } else { others }, attempt / 2),
        };
        Some(match choice[(turn as usize).checked_rem(choice.len())?] {
            SocketAddr::V4(address) if self.ipv6 => (address.ip().to_ipv6_mapped(), address.port()).into(),
            address => address,
        })
    }

    /// Never waits: a host name is looked up in the background, for a later call.
    fn resolve(&mut self, now: Instant, text: &str) -> Vec<SocketAddr> {
        let mut found = match text.parse() {
            Ok(address) => vec![address],
            Err(_) => self.lookups.entry(text.into()).or_insert_with(|| Lookup::start(now, text)).poll(now, text),
        };
        found.retain(|address| self.ipv6 || address.is_ipv4());
        found
    }
}

impl Lookup {
    fn start(now: Instant, name: &str) -> Lookup {
        let name = name.to_owned();
        let running = thread::Builder::new().spawn(move || name.to_socket_addrs().into_iter().flatten().collect());
        Lookup { found: Vec::new(), started: now, running: running.ok() }
    }

    /// The last answer outlives a failed lookup: name servers are behind the same bad link.
    fn poll(&mut self, now: Instant, name: &str) -> Vec<SocketAddr> {
        let finished = self.running.take_if(|running| running.is_finished()).and_then(|running| running.join().ok());
        if let Some(found) = finished.filter(|found| !found.is_empty()) {
            self.found = found;
        }
        let lifetime = if self.found.is_empty() { FAILED_LOOKUP_LIFETIME } else { LOOKUP_LIFETIME };
        if self.running.is_none() && now - self.started > lifetime {
            *self = Lookup { found: self.found.clone(), ..Lookup::start(now, name) };
        }
        self.found.clone()
    }
}
