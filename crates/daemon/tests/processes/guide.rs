//! Where the operator's guide, carried out word for word, once led astray.

use crate::files::copy;
use crate::station::{Station, fleet};
use driftline::http::fleet::Fleet;
use driftline_node::Settings;
use driftline_protocol::ledger::Standing;
use std::fs;

#[tokio::test]
async fn importing_the_export_of_a_retired_laptop_warns_of_the_lines_that_stay_behind() {
    let [ada, _bo, _cy, mut old] = fleet(["ada", "bo", "cy", "old"], "Day 1.\n").await;
    old.stop();
    old.start_at_sea(["ada", "bo", "cy"]).await;
    old.append("2", "Never sent.\n").await.unwrap();
    let export = old.path("export").display().to_string();
    old.says(&format!("export {export}"));
    old.stop();
    ada.says("retire old");
    let warning = String::from_utf8(ada.output(&format!("import {export}"), "").stderr).unwrap();
    assert!(warning.contains("exported on old") && warning.contains("line 2"), "{warning}");
}

#[tokio::test]
async fn a_peer_that_is_refused_its_name_does_not_keep_it_as_its_site() {
    let [ada] = fleet(["ada"], "one").await;
    let (late, ticket) = (Station::new("late"), ada.says("invite"));
    late.says(&format!("join {ticket} --name ada"));
    late.says(&format!("join {ticket} --name late"));
    let Settings { name, site, .. } = late.folder.settings().unwrap();
    assert_eq!((&*name, &*site), ("late", "late"));
}

#[tokio::test]
async fn a_named_voter_that_has_no_seat_yet_is_shown() {
    let [ada, _bo, _cy, mut ship] = fleet(["ada", "bo", "cy", "ship"], "one").await;
    ada.says("voters ada bo cy");
    crate::council::hears_of(&ada, &["ada", "bo", "cy"]).await;
    ship.stop();
    ada.says("voters ada bo ship");
    assert!(ada.says("voters").contains("Still to take a seat, once in contact and caught up: ship."));
}

#[tokio::test]
async fn a_founder_on_its_first_backup_is_told_how_to_find_its_fleet() {
    let [mut ada] = fleet(["ada"], "one").await;
    ada.stop();
    fs::rename(ada.folder.data(), ada.path("backup")).unwrap();
    copy(&ada, "backup", "peer/data");
    ada.start().await;
    ada.reaches("it doubts its disk", |status| status.problem.is_some()).await;
    assert!(ada.status().await.problem.unwrap().contains("--find-again"));
}

#[tokio::test]
async fn a_peer_without_any_key_says_what_to_do() {
    let [mut ada] = fleet(["ada"], "one").await;
    ada.stop();
    ["key", "key.spare"].into_iter().for_each(|file| fs::remove_file(ada.folder.path().join(file)).unwrap());
    ada.refuses("run", "doctor --salvage");
}

#[tokio::test]
async fn a_retired_laptop_is_revoked_by_its_key_once_another_has_its_name() {
    let [ada, _bo, _cy, mut old] = fleet(["ada", "bo", "cy", "old"], "one").await;
    let key = old.status().await.key;
    old.stop();
    ada.says("retire old");
    let mut new = Station::new("new");
    let (ticket, Settings { listen, http, .. }) = (ada.says("invite"), &new.settings);
    new.says(&format!("join {ticket} --name old --listen {listen} --http {http}"));
    new.start().await;
    new.shows("one").await;
    ada.says(&format!("revoke {key}"));
    let Fleet { members, .. } = ada.client().get("/v1/fleet").await.unwrap();
    let standings = Vec::from_iter(members.iter().filter(|it| it.name == "old").map(|it| it.standing));
    assert_eq!(standings, [Standing::Revoked, Standing::Member]);
}

#[tokio::test]
async fn revoking_a_site_revokes_its_retired_keys_for_good() {
    let [ada, _bo, _cy, mut old] = fleet(["ada", "bo", "cy", "old"], "one").await;
    old.stop();
    ada.says("retire old");
    ada.says("revoke --site old");
    let Fleet { members, .. } = ada.client().get("/v1/fleet").await.unwrap();
    assert!(members.iter().any(|it| it.name == "old" && it.standing == Standing::Revoked));
    ada.refuses("retire old", "is revoked");
}

#[tokio::test]
async fn a_retired_laptop_shows_no_epoch_whose_reason_is_withheld() {
    let [ada, _bo, _ship, old] = fleet(["ada", "bo", "ship", "old"], "one").await;
    ada.says("retire old --reason sold");
    ada.says("retire ship --reason adrift");
    let Fleet { epoch, .. } = ada.client().get("/v1/fleet").await.unwrap();
    old.reaches("the later epoch", |status| status.epoch >= epoch).await;
    let Fleet { history, .. } = old.client().get("/v1/fleet").await.unwrap();
    assert_eq!(history.last().unwrap().reason, "sold");
}
