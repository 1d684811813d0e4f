//! One case's Internet, with servers on it and ships behind NAT.

use crate::host::Host;
use crate::laptop::Laptop;
use crate::link::{Link, Terms};
use anyhow::Result;
use std::cell::Cell;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

/// The address of the first server.
pub const SHORE: &str = "203.0.113.1";
/// For a server whose link is not what a case is about.
pub const FAST: &str = "--up-kbit 100000 --down-kbit 100000";

pub struct World {
    pub program: PathBuf,
    pub folder: TempDir,
    pub internet: Network,
    sites: Cell<u8>,
}

/// A /24 and its router, which is number 254.
pub struct Network {
    pub router: Host,
    prefix: &'static str,
    hosts: Cell<u8>,
}

/// Every site has the same private range, as real ones tend to.
pub struct Site {
    pub name: String,
    pub lan: Network,
    pub link: Link,
    /// What its router translates the others' addresses to.
    pub public_ip: String,
}

impl World {
    pub fn new(program: &Path) -> Result<World> {
        let internet = Network::new("203.0.113")?;
        Ok(World { program: program.into(), folder: tempfile::tempdir()?, internet, sites: Cell::new(0) })
    }

    /// At a public address, and at a site of its own.
    pub fn server(&self, name: &str) -> Result<Laptop> {
        Ok(Laptop::new(self, name, name, self.internet.add_host()?))
    }

    /// The founder, at [`SHORE`].
    pub fn shore(&self, options: &str) -> Result<Laptop> {
        self.server("shore")?.found(options)
    }

    pub fn laptop(&self, name: &str, site: &Site) -> Result<Laptop> {
        Ok(Laptop::new(self, name, &site.name, site.lan.add_host()?))
    }

    pub fn site(&self, terms: Terms) -> Result<Site> {
        self.sites.set(self.sites.get() + 1);
        let (name, public_ip) = (format!("site{}", self.sites.get()), format!("198.51.100.{}", self.sites.get()));
        let lan = Network::new("192.168.1")?;
        let link = Link::between(&lan.router, &self.internet.router, &name, terms)?;
        self.internet.router.run(&format!("ip route add {public_ip} dev {name}"))?;
        lan.router.run(&format!(
            "ip address add {public_ip} dev {name}; ip route add default dev {name}
            nft 'table ip nat {{
                chain outward {{ type nat hook postrouting priority srcnat; oifname {name} masquerade random; }}
                chain inward {{ type nat hook prerouting priority dstnat; }}
            }}'"
        ))?;
        Ok(Site { name, lan, link, public_ip })
    }

    /// A ship that has joined over such a link, with these options.
    pub fn voyage(&self, terms: Terms, options: &str) -> Result<(Laptop, Laptop, Site)> {
        let (shore, site) = (self.shore(FAST)?, self.site(terms)?);
        Ok((self.laptop("ship", &site)?.join(&shore, options)?, shore, site))
    }
}

impl Network {
    fn new(prefix: &'static str) -> Result<Network> {
        let router = Host::new()?;
        router.run(&format!(
            "echo 1 >/proc/sys/net/ipv4/ip_forward; ip link add lan up type bridge; ip address add {prefix}.254/24 dev lan"
        ))?;
        Ok(Network { router, prefix, hosts: Cell::new(0) })
    }

    pub fn add_host(&self) -> Result<Host> {
        let host = Host::new()?;
        self.admit(&host).map(|()| host)
    }

    /// Plugs it in, at the next address.
    pub fn admit(&self, host: &Host) -> Result<()> {
        self.router.plug_in(host)?;
        self.renumber(host)
    }

    /// Moves it to the next address, as DHCP may.
    pub fn renumber(&self, host: &Host) -> Result<()> {
        self.hosts.set(self.hosts.get() + 1);
        let (prefix, number) = (self.prefix, self.hosts.get());
        let script = format!("ip address add {prefix}.{number}/24 dev eth0; ip route add default via {prefix}.254");
        host.run(&format!("ip -4 address flush dev eth0; {script}")).map(drop)
    }

    /// Replaces the rules for what the router passes on. They are in the language of `nft`.
    pub fn filter(&self, rules: &str) -> Result<()> {
        let table =
            format!("table ip wall {{ chain passing {{ type filter hook forward priority filter; {rules}; }}; }}");
        self.router.run(&format!("nft 'table ip wall; delete table ip wall; {table}'")).map(drop)
    }
}
