//! Finding a link's rate, and sharing it. Half of a fair share counts as fair.

use super::wait;
use crate::link::{BACKUP, Terms, VSAT};
use crate::transfer::Transfer;
use crate::world::World;
use anyhow::{Result, ensure};

/// The ship was set up for a low orbit. In 90 s its backup can carry 450 documents, and a third of that will do.
pub fn a_backup_link_is_used_and_not_flooded(world: &World) -> Result<String> {
    let (ship, shore, site) = world.voyage(BACKUP, "--up-kbit 20000 --down-kbit 20000")?;
    shore.pile_up(1500)?;
    wait(30);
    let (offered, arrived) = (site.link.down.kbit_over(60).offered_udp, ship.count("documents")? - 1);
    let figure = format!("{arrived} of 450 documents, for {offered} kbit/s sent at a link of 88");
    ensure!(arrived >= 150 && offered <= 2 * BACKUP.down_kbit, figure);
    Ok(figure)
}

pub fn a_catch_up_gets_its_share_beside_a_download(world: &World) -> Result<String> {
    let (ship, shore, site) = world.voyage(VSAT, "")?;
    let _download = Transfer::download(&ship.host, &shore.host)?;
    shore.pile_up(3000)?;
    wait(45);
    let kbit = site.link.down.kbit_over(40);
    let figure = format!("Driftline {} kbit/s, TCP {}", kbit.carried_udp, kbit.carried_tcp);
    ensure!(kbit.carried_udp >= VSAT.down_kbit / 4, figure);
    Ok(figure)
}

/// The download's acknowledgements leave 340 kbit/s free.
pub fn a_download_does_not_slow_the_uplink(world: &World) -> Result<String> {
    let (ship, shore, site) = world.voyage(VSAT, "")?;
    let _download = Transfer::download(&ship.host, &shore.host)?;
    ship.pile_up(3000)?;
    wait(45);
    let kbit = site.link.up.kbit_over(40).carried_udp;
    let figure = format!("{kbit} of 340 kbit/s");
    ensure!(kbit >= 170, figure);
    Ok(figure)
}

pub fn a_download_gets_its_share_in_a_short_queue(world: &World) -> Result<String> {
    let (ship, shore, site) = world.voyage(Terms { queue_seconds: 0.25, ..VSAT }, "")?;
    let _download = Transfer::download(&ship.host, &shore.host)?;
    shore.pile_up(4000)?;
    wait(80);
    let kbit = site.link.down.kbit_over(40);
    let figure = format!("TCP {} kbit/s, Driftline {}", kbit.carried_tcp, kbit.carried_udp);
    ensure!(kbit.carried_tcp >= VSAT.down_kbit / 4, figure);
    Ok(figure)
}

/// From a low orbit to a high one. It has twenty round trips to notice.
pub fn a_longer_route_is_not_taken_for_a_queue(world: &World) -> Result<String> {
    let (_ship, shore, site) = world.voyage(Terms { round_trip_seconds: 0.05, ..VSAT }, "")?;
    shore.pile_up(2000)?;
    wait(10);
    site.link.set(VSAT);
    wait(15);
    let kbit = site.link.down.kbit_over(35).carried_udp;
    let figure = format!("{kbit} of 352 kbit/s");
    ensure!(kbit >= VSAT.down_kbit / 2, figure);
    Ok(figure)
}

/// What has set out of the import would take the trickle several minutes.
pub fn an_edit_passes_an_import_after_a_fall_to_a_trickle(world: &World) -> Result<String> {
    let (ship, shore, site) = world.voyage(VSAT, "")?;
    let _open = ship.open()?;
    shore.pile_up(2000)?;
    wait(25);
    site.link.set(Terms { up_kbit: 2, down_kbit: 2, round_trip_seconds: 1.5, queue_seconds: 10.0, ..VSAT });
    let mut longest = 0.0_f64;
    for _ in 0..8 {
        longest = longest.max(shore.reaches(&ship, 60)?);
    }
    Ok(format!("{longest:.0} s at most"))
}
