//! Networks that pass no UDP, or only inside a VPN.

use super::wait;
use crate::host::{Host, Running};
use crate::laptop::{Laptop, PATIENCE, noise, within};
use crate::link::{Terms, VSAT};
use crate::world::{FAST, SHORE, Site, World};
use anyhow::{Result, ensure};
use std::fs;
use std::process::Command;

/// Two minutes are ample to notice either change.
pub fn tcp_stands_in_while_udp_is_blocked(world: &World) -> Result<String> {
    let (ship, shore, site) = world.voyage(VSAT, "")?;
    world.internet.filter("meta l4proto udp drop")?;
    let fell_back = ship.reaches(&shore, 120)?;
    let exchanged = exchange(&ship, &shore)?;
    world.internet.filter("accept")?;
    let came_back = within(120, "the tunnel closes", || Ok(!ship.says("status")?.contains("connected")))?;
    wait(5);
    let before = site.link.up.bytes().offered_tcp;
    exchange(&ship, &shore)?;
    ensure!(site.link.up.bytes().offered_tcp == before, "it still uses TCP");
    Ok(format!("on TCP after {fell_back:.0} s, {exchanged}; back on UDP after {came_back:.0} s"))
}

/// The shore's probes still arrive, so the ship's connection is never silent.
pub fn tcp_stands_in_while_udp_passes_one_way(world: &World) -> Result<String> {
    let (ship, shore, _site) = world.voyage(VSAT, "")?;
    world.internet.filter("udp dport 7701 drop")?;
    shore.write("The shore has news too.\n")?;
    Ok(format!("on TCP after {:.0} s, {}", ship.reaches(&shore, 120)?, exchange(&ship, &shore)?))
}

/// The path is narrow too.
pub fn port_443_alone_will_do(world: &World) -> Result<String> {
    let (shore, site) = (world.shore(&format!("{FAST} --listen-on-443"))?, world.site(Terms { mtu: 1280, ..VSAT })?);
    world.internet.filter("tcp dport 443 accept; tcp sport 443 accept; drop")?;
    join_and_exchange(world.laptop("ship", &site)?, &shore)
}

/// The router passes nothing on. It runs tinyproxy, which wants a password, and connects only to port 443.
pub fn a_proxy_alone_will_do(world: &World) -> Result<String> {
    let (shore, site) = (world.shore(&format!("{FAST} --listen-on-443"))?, world.site(VSAT)?);
    site.lan.filter("drop")?;
    world.internet.filter("meta l4proto udp drop")?;
    let settings = world.folder.path().join("tinyproxy.conf");
    fs::write(&settings, "Port 3128\nListen 192.168.1.254\nTimeout 600\nConnectPort 443\nBasicAuth ada secret\n")?;
    let _proxy = site.lan.router.start(Command::new("tinyproxy").arg("-d").arg("-c").arg(settings))?;
    let mut ship = world.laptop("ship", &site)?;
    ship.variables.push(("https_proxy", "http://ada:secret@192.168.1.254:3128".into()));
    join_and_exchange(ship, &shore)
}

/// The VPN runs between the ship's router and the shore. Neither sends ICMP, and nothing else passes.
pub fn wireguard_without_icmp_will_do(world: &World) -> Result<String> {
    let (shore, site) = (world.server("shore")?, world.site(VSAT)?);
    let _vpn = wireguard(world, &site, &shore.host)?;
    site.lan.filter(&format!("oifname {} drop; meta l4proto tcp drop", site.name))?;
    let ship = world.laptop("ship", &site)?;
    [&ship.host, &shore.host].into_iter().try_for_each(|host| host.refuse("meta l4proto icmp"))?;
    join_and_exchange(ship, &shore.found(&format!("{FAST} --advertise 10.8.0.1:7701"))?)
}

fn wireguard(world: &World, site: &Site, shore: &Host) -> Result<Vec<Running>> {
    let folder = world.folder.path().display();
    shore.run(&format!(
        "cd {folder}; umask 77; for end in 1 2; do wg genkey | tee private$end | wg pubkey >public$end; done"
    ))?;
    let ends = [
        (shore, 1, 2, "192.168.1.0/24", String::new()),
        (&site.lan.router, 2, 1, "10.8.0.1", format!("endpoint {SHORE}:51820")),
    ];
    let start = |(host, own, other, beyond, endpoint): (&Host, u8, u8, &str, String)| {
        // Its control socket is named after the device, in a folder that all namespaces share.
        let device = format!("wg{own}-{}", std::process::id());
        let running = host.start(Command::new("wireguard-go").args(["--foreground", &device]))?;
        within(PATIENCE, "WireGuard starts", || host.run(&format!("wg show {device}")).map(|_| true))?;
        host.run(&format!(
            "cd {folder}
            wg set {device} listen-port 51820 private-key private{own} peer $(cat public{other}) allowed-ips {beyond} {endpoint}
            ip address add 10.8.0.{own} dev {device}; ip link set {device} mtu 1420 up; ip route add {beyond} dev {device}"
        ))?;
        Ok(running)
    };
    ends.into_iter().map(start).collect()
}

fn join_and_exchange(ship: Laptop, shore: &Laptop) -> Result<String> {
    let ship = ship.apply(shore, "")?;
    let joined = ship.is_admitted_within(60)?;
    Ok(format!("joined in {joined:.1} s, {}", exchange(&ship, shore)?))
}

/// A paste of 100 kB each way, which takes the link 1.2 s, and then a short edit each way.
fn exchange(ship: &Laptop, shore: &Laptop) -> Result<String> {
    let mut slowest = [0f64; 2];
    for (paste, slowest) in [100_000, 0].into_iter().zip(&mut slowest) {
        for (writer, reader) in [(ship, shore), (shore, ship)] {
            writer.write(&noise(paste + 1))?;
            *slowest = slowest.max(writer.reaches(reader, 30)?);
        }
    }
    Ok(format!("a paste in {:.1} s and an edit in {:.1} s", slowest[0], slowest[1]))
}
