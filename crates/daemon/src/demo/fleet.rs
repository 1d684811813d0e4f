//! The demo's twelve peers at four sites, and what can be done to a site.

use super::samples;
use crate::Client;
use crate::http::documents::Listed;
use crate::http::status::Status;
use crate::local::{Process, Scratch};
use anyhow::{Result, ensure};
use driftline_links::{Emulator, Fabric, LinkSpec};
use driftline_node::problem::{Code, Problem};
use driftline_node::{Settings, found_fleet};
use driftline_protocol::api::State;
use driftline_protocol::ledger::Policy;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::net::{Ipv4Addr, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const FIBRE: LinkSpec = LinkSpec { up_kbit: 10_000, down_kbit: 10_000, rtt: Duration::from_millis(100), loss: 0.0 };
const SATELLITE: LinkSpec = LinkSpec { up_kbit: 352, down_kbit: 352, rtt: Duration::from_millis(700), loss: 0.005 };
const SHIP: &str = "albatross";
const CREW: usize = 3;
const SITES: [(&str, LinkSpec, [&str; CREW]); 4] = [
    ("cape-petrel", SATELLITE, ["mei", "lars", "noor"]),
    (SHIP, LinkSpec { loss: 0.01, ..SATELLITE }, ["ingrid", "tomas", "kofi"]),
    ("dome-north", SATELLITE, ["elena", "yuki", "anders"]),
    ("hobart", FIBRE, ["priya", "sam", "wiremu"]),
];
/// Below the ports that the kernel hands out.
const FIRST_PORT: u16 = 7610;
const WARM_UP_LIMIT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Verb {
    Cut,
    Restore,
    /// Cuts the link first: a removed peer that is in contact is let in again at once.
    Remove,
    Return,
}

#[derive(Serialize)]
pub struct SiteView {
    pub name: &'static str,
    ship: bool,
    pub kbit: u32,
    pub rtt_ms: u128,
    pub cut: bool,
    pub removed: bool,
    pub bytes_sent: u64,
    bytes_received: u64,
    pub peers: Vec<PeerView>,
}

#[derive(Serialize)]
pub struct PeerView {
    pub name: &'static str,
    pub url: String,
    pub token: String,
    /// These two are None if it does not answer.
    pub state: Option<State>,
    pub markers: Option<u64>,
}

pub struct Fleet {
    pub clock_scale: f64,
    /// Holds one folder for each peer, by its name.
    pub folder: PathBuf,
    emulator: Emulator,
    clients: Vec<Client>,
}

impl Fleet {
    /// The peers run until the second result is dropped. They let the page at `origin` call them.
    pub async fn start(clock_scale: f64, origin: &str) -> Result<(Fleet, (Vec<Process>, Scratch))> {
        let scratch = Scratch::new(&std::env::temp_dir(), "driftline-demo-")?;
        let emulator = Emulator::start(Fabric::new(u64::from_le_bytes(driftline_node::random())), clock_scale, 1)?;
        let members = place_members(&emulator, scratch.path(), origin)?;
        found_fleet(&members, samples::documents(), Policy::NEVER_REMOVE)?;
        let program = std::env::current_exe()?;
        let start = |(folder, ..): &(PathBuf, _, _)| {
            Process::start(&program, folder, clock_scale, &folder.with_extension("log"), |_| {})
        };
        let mut processes = members.iter().map(start).collect::<Result<Vec<_>>>()?;
        let mut fleet = Fleet { clock_scale, folder: scratch.path().into(), emulator, clients: Vec::new() };
        for process in &mut processes {
            fleet.clients.push(process.ready().await?);
        }
        let began = Instant::now();
        while !fleet
            .statuses()
            .await
            .iter()
            .all(|status| status.as_ref().is_some_and(|it| it.in_contact == members.len()))
        {
            ensure!(began.elapsed() < WARM_UP_LIMIT, "the demo's peers cannot find each other");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Ok((fleet, (processes, scratch)))
    }

    pub fn weather_mast(&self) -> &Client {
        &self.clients[CREW - 1]
    }

    pub async fn view(&self) -> Vec<SiteView> {
        let statuses = self.statuses().await;
        let markers = self.markers().await;
        let roster = statuses.iter().flatten().max_by_key(|status| status.epoch);
        let site = |(site, &(name, link, crew)): (usize, &(&'static str, LinkSpec, [&'static str; CREW]))| {
            let peer = |(peer, name): (usize, _)| {
                let (client, status): (&Client, _) = (&self.clients[peer], statuses[peer].as_ref());
                let (url, token) = (format!("http://{}", client.address), client.token.clone());
                PeerView { name, url, token, state: status.map(|it| it.state), markers: markers[peer] }
            };
            let (cut, traffic) = self.emulator.fabric(|fabric| (fabric.is_cut(site), fabric.site_traffic(site)));
            SiteView {
                name,
                ship: name == SHIP,
                kbit: link.down_kbit,
                rtt_ms: link.rtt.as_millis(),
                cut,
                removed: roster.is_some_and(|status| status.members.iter().all(|member| member.site != name)),
                bytes_sent: traffic.sent_bytes,
                bytes_received: traffic.received_bytes,
                peers: (site * CREW..).zip(crew).map(peer).collect(),
            }
        };
        SITES.iter().enumerate().map(site).collect()
    }

    pub async fn act(&self, name: &str, verb: Verb) -> Result<(), Problem> {
        let names = SITES.map(|(name, ..)| name);
        let unknown = || Code::NotFound.because(format!("the sites are {}", names.join(", ")));
        let site = names.iter().position(|known| *known == name).ok_or_else(unknown)?;
        self.emulator.fabric(|fabric| match (verb, fabric.is_cut(site)) {
            (Verb::Cut | Verb::Remove, false) => fabric.cut(site),
            (Verb::Restore | Verb::Return, true) => fabric.restore(site),
            _ => {}
        });
        let Verb::Remove = verb else { return Ok(()) };
        let sites = self.view().await;
        if sites[site].removed {
            return Ok(());
        }
        let via = sites.iter().position(|site| !site.cut && !site.removed);
        let via = via.ok_or_else(|| Code::Denied.because("no site is left to ask; restore a link first"))?;
        let request = json!({"sites": [name], "reason": "out of contact"});
        let agreed = self.clients[via * CREW].post::<Value>("/v1/fleet/remove?wait=30", &request).await;
        agreed.map(drop).map_err(|error| error.downcast().unwrap_or_else(|error| Code::Busy.because(error)))
    }

    async fn statuses(&self) -> Vec<Option<Status>> {
        self.ask_each("/v1/status").await
    }

    /// Those in the documents. A status also counts purged ones until the disk is compacted, which steady typing puts off.
    async fn markers(&self) -> Vec<Option<u64>> {
        let listings = self.ask_each::<Vec<Listed>>("/v1/docs").await;
        listings.into_iter().map(|listed| Some(listed?.iter().map(|doc| doc.markers).sum())).collect()
    }

    async fn ask_each<T: DeserializeOwned>(&self, path: &str) -> Vec<Option<T>> {
        let mut answers = Vec::new();
        for client in &self.clients {
            // The curious do freeze a peer.
            let asked = tokio::time::timeout(Duration::from_secs(2), client.get(path)).await;
            answers.push(asked.ok().and_then(Result::ok));
        }
        answers
    }
}

/// Puts each peer on its site's link. All are operators.
fn place_members(emulator: &Emulator, folder: &Path, origin: &str) -> Result<Vec<(PathBuf, Settings, bool)>> {
    // These keep each port free until all are chosen.
    let (mut placeholders, mut members) = (Vec::new(), Vec::new());
    for (site_name, link, crew) in SITES {
        let site = emulator.fabric(|fabric| fabric.add_site(link));
        for name in crew {
            let listen = placeholders.push_mut(reserve_port(members.len() as u16)?).local_addr()?;
            let front = emulator.attach(emulator.fabric(|fabric| fabric.add_peer(site)), listen)?;
            let settings = Settings {
                listen,
                advertise: Some(front.to_string()),
                http: (Ipv4Addr::LOCALHOST, 0).into(),
                up_kbit: link.up_kbit,
                down_kbit: link.down_kbit,
                allowed_origins: vec![origin.into(), origin.replace("127.0.0.1", "localhost")],
                ..Settings::new(name, site_name)
            };
            members.push((folder.join(name), settings, true));
        }
    }
    Ok(members)
}

/// Nobody must take the port before its peer starts, so it is at a loopback address of this process's own. Where there is
/// only 127.0.0.1, any free port must do.
fn reserve_port(peer: u16) -> std::io::Result<UdpSocket> {
    // After the prefix 127.64/10 comes the process's id.
    let own = Ipv4Addr::from_bits(0x7f40_0000 | std::process::id() & 0x3f_ffff);
    UdpSocket::bind((own, FIRST_PORT + peer)).or_else(|_| UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn no_port_is_one_that_another_program_could_be_handed() {
        let emulator = Emulator::start(Fabric::new(0), 1.0, 1).unwrap();
        for (_, settings, _) in place_members(&emulator, Path::new("demo"), "").unwrap() {
            assert!(settings.listen.ip() != Ipv4Addr::LOCALHOST && settings.listen.port() < 32_768);
        }
    }
}
