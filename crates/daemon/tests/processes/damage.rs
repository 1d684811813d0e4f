//! Damage that the files' own copies and parity make good, so that nothing is lost and nothing need be fetched.

use crate::council::hears_of;
use crate::station::{Station, fleet, until};
use rustix::process::{Resource, Rlimit, prlimit};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::process::Command;

const FIRST: &str = "Day 1. ";
const ASHORE: &str = "Typed ashore, 7f3a. ";
const AT_SEA: [(&str, &str); 2] = [("first-request", "Man overboard. "), ("second-request", "Recovered. ")];

/// A running ship with edits that have not left, and the shore.
async fn ship_at_sea() -> [Station; 3] {
    let [mut ship, shore, camp] = fleet(["ship", "shore", "camp"], FIRST).await;
    shore.append("ashore", ASHORE).await.unwrap();
    ship.shows(&[FIRST, ASHORE].concat()).await;
    ship.stop();
    ship.start_at_sea(["shore", "camp"]).await;
    for (id, text) in AT_SEA {
        ship.append(id, text).await.unwrap();
    }
    [ship, shore, camp]
}

async fn nothing_is_lost(ship: &Station, shore: &Station) {
    let text = [FIRST, ASHORE, AT_SEA[0].1, AT_SEA[1].1].concat();
    shore.shows(&text).await;
    ship.shows(&text).await;
    until("it takes a retry", async || ship.append(AT_SEA[0].0, AT_SEA[0].1).await.ok()).await;
    assert_eq!(ship.read("log").await.unwrap().text, text, "a retry still takes effect once");
    assert_eq!(ship.status().await.problem, None);
}

/// Every place in one of a peer's files that has this text.
pub fn places_of(station: &Station, file: &str, text: &str) -> (File, Vec<u64>) {
    let path = station.folder.data().join(file);
    let bytes = fs::read(&path).unwrap();
    let places = (0..).zip(bytes.windows(text.len())).filter(|(_, window)| *window == text.as_bytes());
    (File::options().write(true).open(path).unwrap(), places.map(|(at, _)| at).collect())
}

pub fn flip(station: &Station, file: &str, text: &str) {
    let packed = crate::history::packed_places(&fs::read(station.folder.data().join(file)).unwrap(), text);
    let (file, mut places) = places_of(station, file, text);
    places.extend(packed.into_iter().map(|at| at as u64));
    assert!(!places.is_empty(), "{text:?} is not there");
    places.into_iter().for_each(|at| file.write_all_at(&[text.as_bytes()[0] ^ 1], at).unwrap());
}

/// A limit on the size of files stands in for the end of the disk.
pub async fn start_on_a_full_disk(ship: &mut Station) {
    ship.start_with(|command| {
        let mut limited = Command::new("sh");
        limited.args(["-c", r#"ulimit -S -f 8 && exec "$0" "$@" 2>/dev/null"#]);
        limited.arg(command.get_program()).args(command.get_args());
        *command = limited;
    })
    .await;
}

#[tokio::test]
async fn a_flipped_bit_in_a_receipt_a_neighbours_edit_or_an_own_edit_loses_nothing() {
    for text in [AT_SEA[0].0, ASHORE, AT_SEA[0].1] {
        let [mut ship, shore, _camp] = ship_at_sea().await;
        ship.stop();
        flip(&ship, "blobs.redb", text);
        ship.start().await;
        nothing_is_lost(&ship, &shore).await;
    }
}

#[tokio::test]
async fn a_zeroed_sector_of_the_log_loses_nothing() {
    let [mut ship, shore, _camp] = ship_at_sea().await;
    ship.kill();
    for log in ["first-log", "second-log"] {
        let (file, places) = places_of(&ship, log, AT_SEA[0].1);
        places.into_iter().for_each(|at| file.write_all_at(&[0; 4096], at / 4096 * 4096).unwrap());
    }
    ship.start().await;
    nothing_is_lost(&ship, &shore).await;
}

#[tokio::test]
async fn edits_that_damage_takes_from_the_table_come_back_from_the_older_log() {
    let [mut ship, shore, _camp] = ship_at_sea().await;
    let is_flushed = |ship: &Station| !places_of(ship, "blobs.redb", AT_SEA[0].1).1.is_empty();
    for paste in (0..).take_while(|_| !is_flushed(&ship)) {
        assert!(ship.output("append cargo", &format!("{paste} {}\n", "flour ".repeat(40_000))).status.success());
    }
    ship.append("last", "Calm.").await.unwrap();
    ship.kill();
    fs::remove_file(ship.folder.data().join("blobs.parity")).unwrap();
    flip(&ship, "blobs.redb", AT_SEA[0].1);
    ship.start().await;
    shore.shows(&[FIRST, ASHORE, AT_SEA[0].1, AT_SEA[1].1, "Calm."].concat()).await;
}

#[tokio::test]
async fn settings_that_were_edited_while_the_peer_ran_come_back_from_their_spare() {
    let [mut hut] = fleet(["hut"], FIRST).await;
    let path = hut.folder.path().join("config.toml");
    let edited = fs::read_to_string(&path).unwrap() + "# Checked in May.\n";
    fs::write(&path, &edited).unwrap();
    hut.stop();
    fs::write(&path, [0; 512]).unwrap();
    hut.launch_with(|_| {});
    let found = until("it is put back", async || fs::read_to_string(&path).ok().filter(|it| !it.contains('\0'))).await;
    assert_eq!(found, edited);
}

/// Starts it with these bytes of its table unreadable, until the returned file is removed.
#[cfg(target_os = "linux")]
fn launch_without(ship: &mut Station, bytes: std::ops::Range<u64>) -> std::path::PathBuf {
    let (shim, source) =
        (ship.path("bad_disk.so"), concat!(env!("CARGO_MANIFEST_DIR"), "/../../rigs/promises/src/fleet/bad_disk.rs"));
    let mut rustc = Command::new(std::env::var("RUSTC").unwrap_or("rustc".into()));
    assert!(rustc.args([source, "--edition=2024", "--crate-type=cdylib", "-o"]).arg(&shim).status().unwrap().success());
    let (folder, inode) =
        (ship.folder.path().to_owned(), ship.folder.data().join("blobs.redb").metadata().unwrap().ino());
    symlink(format!("{inode} {} {}", bytes.start, bytes.end), folder.join("bad-sector")).unwrap();
    ship.launch_with(|command| _ = command.env("LD_PRELOAD", shim).env("BAD_DISK", &folder));
    folder.join("bad-sector")
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_peer_waits_for_read_errors_to_pass_and_gives_up_those_that_last() {
    for do_they_pass in [true, false] {
        let [mut ship, shore, _camp] = ship_at_sea().await;
        ship.stop();
        fs::remove_file(ship.folder.data().join("blobs.parity")).unwrap();
        // Its patience must outlast this test's first steps, however busy the machine is.
        ship.clock_scale = if do_they_pass { 1 } else { 20 };
        let fault = launch_without(&mut ship, 0..4096);
        let says_so = |said: &[u8]| String::from_utf8_lossy(said).contains("the disk is failing").then_some(());
        until("it says so", async || says_so(&ship.output("status", "").stderr)).await;
        if do_they_pass {
            fs::remove_file(fault).unwrap();
            nothing_is_lost(&ship, &shore).await;
        } else {
            until("its edits arrive", async || shore.read("log").await.ok().filter(|it| it.text.contains(AT_SEA[1].1)))
                .await;
        }
        assert_eq!(driftline_node::disk::set_aside_beside(&ship.folder.data()).is_empty(), do_they_pass);
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn an_unreadable_sector_loses_nothing() {
    let [mut ship, shore, _camp] = ship_at_sea().await;
    ship.stop();
    let start = places_of(&ship, "blobs.redb", AT_SEA[0].1).1[0] / 4096 * 4096;
    launch_without(&mut ship, start..start + 4096);
    nothing_is_lost(&ship, &shore).await;
    assert!(ship.log().contains("mending pages"));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_repair_that_meets_a_full_disk_carries_on_later() {
    let [mut ship, shore, _camp] = ship_at_sea().await;
    ship.stop();
    fs::write(ship.folder.data().join("format"), "?").unwrap();
    flip(&ship, "blobs.redb", AT_SEA[0].1);
    start_on_a_full_disk(&mut ship).await;
    assert!(ship.status().await.problem.unwrap().contains("the disk is full"));
    assert!(ship.read("log").await.unwrap().text.contains(AT_SEA[0].1), "it is read meanwhile");
    prlimit(Some(ship.pid()), Resource::Fsize, Rlimit { current: None, maximum: None }).unwrap();
    nothing_is_lost(&ship, &shore).await;
}

#[tokio::test]
async fn a_lone_voter_keeps_what_only_its_own_checkpoint_holds() {
    let [mut ada, mut ship] = fleet(["ada", "ship"], "Day 1. ").await;
    ada.says("voters ada");
    hears_of(&ship, &["ada"]).await;
    ship.stop();
    let before = ada.status().await.held;
    ada.append("2", "Day 2.").await.unwrap();
    ada.reaches("a checkpoint covers it", |status| status.held > before).await;
    ada.stop();
    fs::write(ada.folder.data().join("format"), "?").unwrap();
    let (file, places) = places_of(&ada, "blobs.redb", "Day 2.");
    file.write_all_at(&[0; 4096], places[0] / 4096 * 4096).unwrap();
    ada.start().await;
    ship.start().await;
    ship.shows("Day 1. Day 2.").await;
}
