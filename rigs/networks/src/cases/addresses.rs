//! Local and public addresses, and addresses that change or lead nowhere.

use super::wait;
use crate::laptop::{Laptop, PATIENCE, within};
use crate::link::{Terms, VSAT, Weather};
use crate::world::World;
use anyhow::Result;

/// Sixteen ships and a shore, all with the default settings. A start takes 4 s, and has three times that.
pub fn no_ship_is_made_a_relay(world: &World) -> Result<String> {
    let (shore, mut ships) = (world.shore("")?, Vec::new());
    for number in 0..16 {
        let site = world.site(Terms { round_trip_seconds: 0.05, ..VSAT })?;
        ships.push((world.laptop(&format!("ship{number}"), &site)?.join(&shore, "")?, site));
    }
    ships.iter().for_each(|(_, site)| site.link.set(VSAT));
    wait(10);
    let (last, _) = &mut ships[15];
    last.restart()?;
    Ok(format!("{:.1} s", last.reaches(&shore, 12)?))
}

/// The line of `status` that has all of these words, which must come within half a minute.
fn line_with(laptop: &Laptop, words: &[&str]) -> Result<String> {
    let mut found = None;
    within(30, &format!("status says {words:?}"), || {
        let status = laptop.says("status")?;
        found = status.lines().find(|line| words.iter().all(|word| line.contains(word))).map(String::from);
        Ok(found.is_some())
    })?;
    Ok(found.unwrap_or_default().split_whitespace().collect::<Vec<_>>().join(" "))
}

/// With no route to a name server, each lookup fails at once.
pub fn status_names_a_name_that_does_not_resolve(world: &World) -> Result<String> {
    let (shore, ship) = (world.shore("--advertise shore.invalid:7701")?, world.server("ship")?);
    ship.host.run("ip route flush all")?;
    line_with(&ship.apply(&shore, "")?, &["shore.invalid:7701", "cannot be looked up"])
}

/// The ticket says 192.168.1.1, and on this ship that is somebody else.
pub fn status_names_another_ships_address(world: &World) -> Result<String> {
    let (theirs, ours) = (world.site(VSAT)?, world.site(VSAT)?);
    let (inviter, _neighbour) =
        (world.laptop("inviter", &theirs)?.found("")?, world.laptop("neighbour", &ours)?.found("")?);
    line_with(&world.laptop("newcomer", &ours)?.apply(&inviter, "")?, &["192.168.1.1:7701", "another peer answers"])
}

/// The shore has a second address, as IPv6 hosts do, which the kernel would rather reply from.
pub fn ipv6_alone_will_do(world: &World) -> Result<String> {
    let (shore, ship) = (world.server("shore")?, world.server("ship")?);
    for (laptop, addresses) in [(&shore, "1 81"), (&ship, "80")] {
        let add = "ip address add 2001:db8::$it/64 dev eth0 nodad";
        laptop.host.run(&format!("ip address flush dev eth0; for it in {addresses}; do {add}; done"))?;
    }
    let shore = shore.found("--advertise [2001:db8::1]:7701")?;
    shore.host.refuse("ip6 daddr != 2001:db8::1 udp dport 7701")?;
    shore.host.refuse("iifname eth0 tcp dport 7701")?;
    Ok(format!("{:.1} s", ship.apply(&shore, "")?.is_admitted_within(30)?))
}

/// The router forwards the advertised port only from outside. Multicast is blocked too, so it is the ticket that must do.
pub fn a_ticket_works_without_hairpin(world: &World) -> Result<String> {
    let site = world.site(VSAT)?;
    let (server, laptop) = (world.laptop("server", &site)?, world.laptop("laptop", &site)?);
    site.lan
        .router
        .run(&format!("nft add rule nat inward iifname {} udp dport 7701 dnat to 192.168.1.1", site.name))?;
    laptop.host.refuse("udp dport 5353")?;
    let server = server.found(&format!("--advertise {}:7701", site.public_ip))?;
    let inside = laptop.apply(&server, "")?.is_admitted_within(60)?;
    let outside = world.server("shore")?.apply(&server, "")?.is_admitted_within(60)?;
    Ok(format!("{inside:.1} s from inside, {outside:.1} s from outside"))
}

/// At sea, both start at addresses that the roster has never had.
pub fn shipmates_find_each_other_at_new_addresses(world: &World) -> Result<String> {
    let (mut ada, shore, site) = world.voyage(VSAT, "")?;
    let mut bo = world.laptop("bo", &site)?.join(&shore, "")?;
    within(PATIENCE, "they know of each other", || Ok(ada.count("member_count")? == 3))?;
    site.link.set(Terms { weather: Weather::Drops, ..VSAT });
    for laptop in [&mut ada, &mut bo] {
        laptop.stop()?;
        site.lan.renumber(&laptop.host)?;
    }
    ada.start()?;
    bo.start()?;
    Ok(format!("{:.1} s", ada.reaches(&bo, 15)?))
}

/// The router is off, so all that they have is IPv6's link-local addresses.
pub fn shipmates_find_each_other_without_dhcp(world: &World) -> Result<String> {
    let site = world.site(VSAT)?;
    let ada = world.laptop("ada", &site)?.found("")?;
    let bo = world.laptop("bo", &site)?.join(&ada, "")?;
    [&ada, &bo].into_iter().try_for_each(|laptop| laptop.host.run("ip -4 address flush dev eth0").map(drop))?;
    Ok(format!("{:.1} s", ada.reaches(&bo, 30)?))
}

/// It is idle, so without noticing it would be silent for up to 25 s, and nobody could tell it anything.
pub fn a_laptop_that_moves_is_soon_found(world: &World) -> Result<String> {
    let (laptop, shore, _) = world.voyage(VSAT, "--advertise none")?;
    let mut slowest = 0f64;
    for round in 1..=3 {
        let site = world.site(VSAT)?;
        let _others: Vec<_> = (0..round).map(|_| site.lan.add_host()).collect();
        wait(60);
        laptop.host.run("ip link delete eth0")?;
        site.lan.admit(&laptop.host)?;
        slowest = slowest.max(shore.reaches(&laptop, 12)?);
    }
    Ok(format!("{slowest:.1} s at most"))
}
