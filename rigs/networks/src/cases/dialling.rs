//! Getting through narrow paths, deep queues and outages.

use super::wait;
use crate::laptop::{Laptop, PATIENCE, noise, within};
use crate::link::{BACKUP, Terms, VSAT, Weather};
use crate::transfer::Transfer;
use crate::world::{FAST, World};
use anyhow::{Context, Result, ensure};
use std::time::SystemTime;

const DEEP: Terms = Terms { queue_seconds: 30.0, ..BACKUP };
const TOLD_BACKUP: &str = "--up-kbit 22 --down-kbit 88";

/// WireGuard's size. Joining takes six round trips.
pub fn a_ship_joins_over_a_narrow_path(world: &World) -> Result<String> {
    let (shore, site) = (world.shore(FAST)?, world.site(Terms { mtu: 1420, ..VSAT })?);
    let ship = world.laptop("ship", &site)?.apply(&shore, "")?;
    Ok(format!("{:.1} s", ship.is_admitted_within(60)?))
}

pub fn a_paste_crosses_a_path_that_has_narrowed(world: &World) -> Result<String> {
    let (ship, shore, site) = world.voyage(VSAT, "")?;
    site.link.set(Terms { mtu: 1280, ..VSAT });
    ship.reaches(&shore, 10)?;
    ship.write(&noise(4000))?;
    Ok(format!("{:.1} s", ship.reaches(&shore, 60)?))
}

/// No QUIC handshake fits, so it takes a tunnel.
pub fn a_ship_joins_over_the_narrowest_path(world: &World) -> Result<String> {
    let (shore, site) = (world.shore(FAST)?, world.site(Terms { mtu: 576, ..VSAT })?);
    let ship = world.laptop("ship", &site)?.apply(&shore, "")?;
    let joined = ship.is_admitted_within(60)?;
    ship.write(&noise(4000))?;
    Ok(format!("joined in {joined:.1} s, a paste in {:.1} s", ship.reaches(&shore, 30)?))
}

/// Mail keeps half a minute in the queue. A start takes five round trips, and has eight.
pub fn a_start_gets_through_a_full_modem(world: &World) -> Result<String> {
    let (mut ship, shore, site) = world.voyage(DEEP, TOLD_BACKUP)?;
    let _mail = Transfer::upload(&ship.host, &shore.host)?;
    within(PATIENCE, "the queue fills", || Ok(site.link.up.fullness() > 2.0 / 3.0))?;
    ship.restart()?;
    Ok(format!("{:.0} s", ship.reaches(&shore, 250)?))
}

/// A full queue empties in 30 s, and a start takes 10. It has twice their sum.
pub fn dials_do_not_fill_a_modem_that_holds_them(world: &World) -> Result<String> {
    let (mut ship, shore, site) = world.voyage(DEEP, TOLD_BACKUP)?;
    let _hubs = add_hubs(world, &ship, &shore)?;
    site.link.set(Terms { weather: Weather::Holds, ..DEEP });
    ship.restart()?;
    wait(40);
    let fullness = site.link.up.fullness();
    site.link.set(DEEP);
    Ok(format!("{:.0} s, with the queue {:.0}% full", ship.reaches(&shore, 80)?, 100.0 * fullness))
}

/// Three more for the ship to dial.
fn add_hubs(world: &World, ship: &Laptop, shore: &Laptop) -> Result<Vec<Laptop>> {
    let hubs = ["north", "south", "west"].into_iter().map(|name| world.server(name)?.join(shore, FAST));
    let hubs = hubs.collect::<Result<_>>()?;
    within(PATIENCE, "the ship hears of the hubs", || Ok(ship.count("member_count")? == 5))?;
    wait(5);
    Ok(hubs)
}

/// It wakes with no network. A keepalive and a stall make 40 s, so the time may be out by that much.
pub fn a_sleep_is_not_taken_for_contact(world: &World) -> Result<String> {
    let (ship, _shore, site) = world.voyage(VSAT, "")?;
    site.link.set(Terms { weather: Weather::Drops, ..VSAT });
    let cut_at = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64();
    ship.process()?.freeze()?;
    wait(120);
    ship.process()?.thaw()?;
    within(PATIENCE, "it notices", || Ok(ship.count("in_contact")? == 1))?;
    let fleet = ship.get("/v1/fleet")?;
    let shore = fleet["members"].as_array().into_iter().flatten().find(|member| member["name"] == "shore");
    let error = shore.and_then(|shore| shore["last_contact"].as_f64()).context("no last contact")? - cut_at;
    let figure = format!("the last contact is out by {:.0} s", error.abs());
    ensure!(error.abs() < 40.0, figure);
    Ok(figure)
}

pub fn an_hour_alone_is_cheap_and_soon_over(world: &World) -> Result<String> {
    let (ship, shore, site) = world.voyage(VSAT, "")?;
    let _hubs = add_hubs(world, &ship, &shore)?;
    site.link.set(Terms { weather: Weather::Drops, ..VSAT });
    wait(3600);
    let before = site.link.up.bytes();
    wait(600);
    let after = site.link.up.bytes();
    let bytes = after.offered_udp + after.offered_tcp - before.offered_udp - before.offered_tcp;
    let megabytes = bytes as f64 * 144.0 / 1e6;
    ensure!(megabytes <= 5.0, "{megabytes:.1} MB a day");
    site.link.set(VSAT);
    let seconds = within(10, "it is in contact", || Ok(ship.count("in_contact")? > 1))?;
    Ok(format!("{megabytes:.1} MB a day, and contact {seconds:.1} s after the return"))
}
