//! What the council makes of things that are done to its folders.

use crate::station::{Station, fleet, until};
use driftline::http::fleet::Fleet;
use std::fs;
use std::process::Command;

pub async fn hears_of(station: &Station, voters: &[&str]) {
    until("they are the voters", async || {
        let fleet: Fleet = station.client().get("/v1/fleet").await.ok()?;
        (fleet.council.voters == voters).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_change_of_permissions_does_not_make_the_voters_doubt_their_disks() {
    let [mut ada, mut bo, mut ship] = fleet(["ada", "bo", "ship"], "one").await;
    ada.says("voters ada bo");
    hears_of(&bo, &["ada", "bo"]).await;
    ship.stop();
    for voter in [&mut ada, &mut bo] {
        voter.stop();
        assert!(Command::new("chmod").args(["-R", "go-rwx"]).arg(voter.folder.path()).status().unwrap().success());
    }
    ada.start().await;
    bo.start().await;
    ada.says("remove ship");
}

#[tokio::test]
async fn a_peer_that_loses_its_data_believes_the_removed_ship_that_has_everything() {
    let [mut ada, mut ship] = fleet(["ada", "ship"], "one").await;
    ada.says("voters ada");
    hears_of(&ship, &["ada"]).await;
    ship.stop();
    ada.says("remove ship");
    ada.stop();
    fs::remove_dir_all(ada.folder.data()).unwrap();
    ada.start().await;
    ship.start().await;
    ada.shows("one").await;
}

#[tokio::test]
async fn members_shows_which_version_each_runs() {
    let [ada, _bo] = fleet(["ada", "bo"], "").await;
    let members = ada.says("members");
    let lines = Vec::from_iter(members.lines().filter(|line| line.contains(env!("CARGO_PKG_VERSION"))));
    assert!(matches!(lines[..], [one, two] if one.starts_with("ada") && two.starts_with("bo")), "{members}");
}
