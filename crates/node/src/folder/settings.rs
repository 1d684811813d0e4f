//! `config.toml`: reading it, checking it, and writing it with its comments.

use super::address::{guess_address, is_local, looks_public};
use anyhow::{Result, ensure};
use driftline_protocol::change::is_valid_name;
use driftline_protocol::config::Config;
use driftline_protocol::identity::{Key, Profile, looks_like_a_key};
use driftline_protocol::selection::{Selection, TOP};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use toml::Value;

const MAX_NAME_BYTES: usize = 64;

/// What an administrator chooses for one peer. It is read at each start.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Unique in the fleet.
    pub name: String,
    /// Peers at one site reach each other without the satellite, and share its link.
    pub site: String,
    /// The address on which this peer talks to others.
    pub listen: SocketAddr,
    /// Where other sites can dial it, if that differs. With `none`, it tells the fleet no address at all.
    pub advertise: Option<String>,
    /// Whether it listens on TCP port 443 too, for those whose firewall passes nothing else.
    // Off, since a web server may want the port. Turn it on at the hubs if any site has a strict firewall or a proxy:
    // such a site then joins in 14 to 16 s, where it had no way in. See journal/finding-a-path.md and docs/paths.md.
    pub listen_on_443: bool,
    /// The HTTP proxy for when UDP is blocked, or `none`. If there is no such setting, the environment says.
    pub proxy: Option<String>,
    /// Whether to find peers on the local network, and be found, by multicast DNS.
    pub mdns: bool,
    /// The address of the API and the page. A [`Node`](crate::Node) serves neither.
    pub http: SocketAddr,
    /// The rate at which the site's link sends, in kbit/s.
    pub up_kbit: u32,
    /// The rate at which it receives.
    pub down_kbit: u32,
    /// Whether the site's link is paid for by the byte.
    // Off, since open documents then take up to ten seconds to show, and not one. Turn it on where a megabyte costs money:
    // a quiet site then moves a tenth of the bytes. See journal/metered-links.md.
    pub metered: bool,
    /// The top-level folders that this peer holds. None is all of them.
    pub folders: Option<Vec<String>>,
    /// What documents that nobody is using may take in memory before they are put away.
    pub memory_budget_mib: u32,
    /// What the documents' earlier versions may take on disk.
    pub history_mib: u32,
    /// Host names by which the API may be reached, besides localhost and IP addresses.
    // Empty, since whoever owns a name can point it at this machine. Add one to serve the page by name, as behind a TLS
    // proxy. There is no gain to measure, and no journal entry.
    pub allowed_hosts: Vec<String>,
    /// Other web pages that may call the API or frame the page.
    // Empty, since each is trusted with the API. Add one to put the page into a wiki, say. There is no gain to measure,
    // and no journal entry.
    pub allowed_origins: Vec<String>,
    /// Where to dial a member instead of what it advertises, by its name.
    pub addresses: BTreeMap<String, String>,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            name: String::new(),
            site: String::new(),
            listen: (Ipv6Addr::UNSPECIFIED, 7701).into(),
            advertise: None,
            listen_on_443: false,
            proxy: None,
            mdns: true,
            http: (Ipv4Addr::LOCALHOST, 7700).into(),
            up_kbit: 0,
            down_kbit: 0,
            metered: false,
            folders: None,
            memory_budget_mib: (Config::DEFAULT_MEMORY_BUDGET_BYTES >> 20) as u32,
            history_mib: 1024,
            allowed_hosts: Vec::new(),
            allowed_origins: Vec::new(),
            addresses: BTreeMap::new(),
        }
    }
}

impl Settings {
    /// The `advertise` of a peer that only dials out, and the `proxy` of one that ignores its environment's.
    pub const NONE: &str = "none";

    /// With the defaults for all else.
    pub fn new(name: impl Into<String>, site: impl Into<String>) -> Settings {
        Settings { name: name.into(), site: site.into(), ..Settings::default() }
    }

    /// Reads and checks the text of a `config.toml`.
    pub fn parse(text: &str) -> Result<Settings> {
        let settings: Settings = toml::from_str(text)?;
        settings.check().map(|()| settings)
    }

    /// Says what is wrong, if anything is.
    pub fn check(&self) -> Result<()> {
        for (what, name) in [("name", &self.name), ("site", &self.site)] {
            let fits = (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control);
            ensure!(fits, "a {what} has 1 to {MAX_NAME_BYTES} bytes and no control characters");
        }
        ensure!(self.history_mib > 0, "history_mib is at least 1");
        ensure!(!looks_like_a_key(&self.name), "a name must not look like a key");
        for address in self.advertise.iter().filter(|address| *address != Settings::NONE).chain(self.addresses.values())
        {
            let fits = |(host, port): (&str, &str)| (1..=200).contains(&host.len()) && port.parse::<u16>().is_ok();
            ensure!(address.rsplit_once(':').is_some_and(fits), "{address:?} is not an address; write HOST:PORT");
        }
        self.folders.iter().flatten().try_for_each(|folder| Settings::check_folder(folder))?;
        self.proxy.as_deref().filter(|proxy| *proxy != Settings::NONE).map(super::ProxyUrl::parse).transpose()?;
        Ok(())
    }

    /// Refuses what cannot be one of [`Settings::folders`].
    pub fn check_folder(folder: &str) -> Result<()> {
        let is_one_part = folder == TOP || is_valid_name(folder) && !folder.contains('/');
        ensure!(is_one_part, "{folder:?} is not a top-level folder; write {TOP} for the documents that are in none");
        Ok(())
    }

    /// What [`Settings::folders`] selects.
    pub fn selection(&self) -> Selection {
        self.folders.as_ref().map_or(Selection::ALL, Selection::of_folders)
    }

    /// Whether the peer has to find out for itself what others should dial.
    pub fn guesses_address(&self) -> bool {
        self.advertise.as_deref() != Some(Settings::NONE) && self.listen.ip().is_unspecified()
    }

    /// What this peer tells the fleet about itself, when its socket is `bound` there.
    pub fn profile(&self, key: Key, bound: SocketAddr) -> Profile {
        let (address, local_address) = match self.advertise.as_deref() {
            Some(Settings::NONE) => (None, None),
            _ if self.guesses_address() => self.addresses_by_guess(guess_address(bound, None)),
            _ if is_local(bound.ip()) => (self.advertise.clone(), Some(bound.to_string())),
            _ => (self.advertise.clone().or(Some(bound.to_string())), None),
        };
        let (name, site) = (self.name.clone(), self.site.clone());
        Profile {
            key,
            name,
            site,
            address,
            local_address,
            up_kbit: self.up_kbit,
            down_kbit: self.down_kbit,
            found_kbit: None,
            metered: self.metered,
            rules_revision: 0,
            release: Some(driftline_protocol::identity::Release::own()),
            partial: self.folders.is_some(),
            instance: Default::default(),
        }
    }

    /// The public and the local address of a peer that guesses.
    pub fn addresses_by_guess(&self, guess: Option<String>) -> (Option<String>, Option<String>) {
        (self.advertise.clone().or(guess.clone().filter(|guess| looks_public(guess))), guess)
    }

    /// The text of a `config.toml`.
    pub fn commented(&self) -> String {
        let quoted = |text: &dyn ToString| Value::from(text.to_string());
        let advertise = match &self.advertise {
            Some(address) => format!("advertise = {}", quoted(address)),
            None => "# advertise = \"station.example:7701\"".into(),
        };
        let proxy = match &self.proxy {
            Some(url) => format!("proxy = {}", quoted(url)),
            None => "# proxy = \"http://user:password@proxy.example:3128\"".into(),
        };
        format!(
            include_str!("settings.toml"),
            name = quoted(&self.name),
            site = quoted(&self.site),
            listen = quoted(&self.listen),
            advertise = advertise,
            listen_on_443 = self.listen_on_443,
            proxy = proxy,
            mdns = self.mdns,
            http = quoted(&self.http),
            up_kbit = self.up_kbit,
            down_kbit = self.down_kbit,
            metered = self.metered,
            folders = match &self.folders {
                Some(folders) => format!("folders = {}", Value::from(folders.clone())),
                None => "# folders = [\"logs\", \"manuals\"]".into(),
            },
            memory_budget_mib = self.memory_budget_mib,
            history_mib = self.history_mib,
            allowed_hosts = Value::from(self.allowed_hosts.clone()),
            allowed_origins = Value::from(self.allowed_origins.clone()),
            addresses = toml::to_string(&self.addresses).expect("strings are TOML"),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_every_site_can_dial_is_advertised_as_public() {
        let guessing = Settings::new("ada", "hut");
        let is_public = |guess: &str| guessing.addresses_by_guess(Some(guess.into())).0.is_some();
        assert!(is_public("203.0.113.1:7701"));
        assert!(!["192.168.1.10:7701", "100.64.0.9:7701", "[2001:db8::1]:7701"].into_iter().any(is_public));
        let forwarded =
            Settings { listen: "10.0.0.1:7701".parse().unwrap(), advertise: Some("hut:9".into()), ..guessing };
        let profile = forwarded.profile(Key([0; 32]), forwarded.listen);
        assert_eq!([profile.address.unwrap(), profile.local_address.unwrap()], ["hut:9", "10.0.0.1:7701"]);
    }

    #[test]
    fn the_commented_file_says_what_it_was_made_from() {
        let mut settings = Settings::new("Åsa \"the\" O'Neill", "ny-ålesund");
        assert_eq!(Settings::parse(&settings.commented()).unwrap(), settings);
        settings.advertise = Some("[::1]:9".into());
        (settings.proxy, settings.listen_on_443) = (Some("http://ada:secret@proxy:3128".into()), true);
        settings.allowed_origins.push("http://localhost:5173".into());
        settings.addresses.insert("ship.3.0".into(), "ship.example:7701".into());
        assert_eq!(Settings::parse(&settings.commented()).unwrap(), settings);
    }
}
