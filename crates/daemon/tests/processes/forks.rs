//! A fleet with two histories, and the way back to one.

use crate::files::write;
use crate::fleet::join;
use crate::station::{Station, fleet, until};
use driftline_protocol::api::Reach;
use serde_json::{Value, json};

pub async fn replace(station: &Station, old: &str, new: &str) {
    let at = station.read("log").await.unwrap().text.find(old).unwrap();
    let kept = if new.starts_with(old) { old.len() } else { 0 };
    let edit = json!({ "id": format!("{old}{new}"), "patches": [[at + kept, old.len() - kept, new[kept..]]] });
    station.client().post::<Value>("/v1/docs/log/edits", &edit).await.unwrap();
}

pub fn bring_home(station: &Station) -> String {
    format!("bring-home {}", station.folder.path().display())
}

/// The first is stopped. The other two run, with another history.
pub async fn forked() -> [Station; 3] {
    let [mut ada, mut cy] = fleet(["ada", "cy"], "Wind 40. Ice thin. Fuel low.").await;
    let mut bo = join("bo", &ada.says("invite --operator"), "").await;
    bo.shows("Wind 40. Ice thin. Fuel low.").await;
    ada.append("end", " End.").await.unwrap();
    ada.reaches("all have it", |status| status.reach == Reach::Everyone).await;
    [&mut bo, &mut cy].into_iter().for_each(Station::stop);
    ada.refuses(&bring_home(&bo), "has not forked");
    ada.says("restore-council --reason fire --yes");
    ada.says("retire bo cy");
    replace(&ada, " Ice thin.", "").await;
    ada.reaches("it is cleaned up", |status| status.markers == 0).await;
    ada.stop();

    bo.start().await;
    cy.start().await;
    until("they have a council", async || {
        bo.output("restore-council --reason ice --yes", "").status.success().then_some(())
    })
    .await;
    bo.says("retire ada");
    [ada, bo, cy]
}

#[tokio::test]
async fn a_rename_on_the_abandoned_side_comes_home() {
    let [mut ada, mut bo, mut cy] = forked().await;
    bo.says("mv log diary");
    [&mut bo, &mut cy].into_iter().for_each(Station::stop);
    ada.start().await;
    assert!(ada.says(&bring_home(&bo)).contains("diary"));
    assert!(ada.read("diary").await.is_ok(), "the rename has not come home");
}

#[tokio::test]
async fn without_deletes_it_says_where_text_is_that_a_thief_has_wiped() {
    let [mut ada, mut bo, mut cy] = forked().await;
    replace(&bo, "End.", "End. Depot at 45 km.").await;
    replace(&bo, " End. Depot at 45 km.", "").await;
    [&mut bo, &mut cy].into_iter().for_each(Station::stop);
    ada.start().await;
    let said = ada.says(&format!("{} --no-deletes", bring_home(&bo)));
    assert!(said.contains("only in its history"), "{said}");
    assert_eq!(ada.read("log").await.unwrap().text, "Wind 40. Fuel low. End.");
}

#[tokio::test]
async fn an_older_folder_after_a_newer_one_brings_no_deleted_text_back() {
    let [mut ada, mut bo, mut cy] = forked().await;
    replace(&bo, "End.", "End. Open the bypass.").await;
    cy.shows("Wind 40. Ice thin. Fuel low. End. Open the bypass.").await;
    cy.stop();
    replace(&bo, " Open the bypass.", "").await;
    bo.stop();
    ada.start().await;
    for folder in [&bo, &cy] {
        ada.says(&bring_home(folder));
    }
    assert!(!ada.read("log").await.unwrap().text.contains("bypass"), "deleted text is back");
}

#[tokio::test]
async fn the_edits_of_a_forks_abandoned_side_come_home_once() {
    let [mut ada, mut bo, mut cy] = forked().await;
    let [from_bo, from_cy] = [&bo, &cy].map(bring_home);
    for (old, new) in [("Wind 40", "Wind 40 kn"), ("Ice", "Ice very"), (" Fuel low.", "")] {
        replace(&bo, old, new).await;
    }
    write(&bo, "ice", "3/10").await;
    bo.client().put::<Value>("/v1/docs/scrap", &()).await.unwrap();
    bo.says("rm scrap");
    cy.shows("Wind 40 kn. Ice very thin. End.").await;
    bo.reaches("it is cleaned up", |status| status.markers == 0).await;
    bo.stop();
    replace(&cy, " kn", " knots").await;
    cy.stop();

    ada.start().await;
    let said = ada.says(&from_bo);
    for line in ["log: added \" kn\"\n", "log: added \" very\", moved", "log: deleted \" Fuel low.\"", "4 edits"] {
        assert!(said.contains(line), "{said}");
    }
    assert!(!said.contains("scrap"), "{said}");
    assert_eq!(ada.read("ice").await.unwrap().text, "3/10");
    ada.shows("Wind 40 kn. very End.").await;
    replace(&ada, " very", "").await;

    let anew = join("cy", &ada.says("invite"), "").await;
    anew.shows("Wind 40 kn. End.").await;
    assert!(anew.says(&from_cy).contains("home 1 edit."));
    assert!(anew.says(&from_bo).contains("home 0 edits."));
    ada.shows("Wind 40 knots. End.").await;
    let [stranger] = fleet(["stranger"], "other").await;
    stranger.refuses(&from_bo, "another fleet");
}

#[tokio::test]
async fn a_newcomer_is_not_taken_for_a_revoked_peer_of_its_number_and_its_trashed_correction_comes_whole() {
    let [mut ada, mut bo, mut cy] = forked().await;
    let mut nia = join("nia", &bo.says("invite"), "").await;
    nia.shows("Wind 40. Ice thin. Fuel low. End.").await;
    replace(&nia, "40", "55").await;
    nia.says("rm log");
    [&mut nia, &mut bo, &mut cy].into_iter().for_each(Station::stop);
    ada.start().await;
    join("zed", &ada.says("invite --read-only"), "").await.shows("Wind 40. Fuel low. End.").await;
    ada.says("revoke zed");
    ada.says(&bring_home(&nia));
    ada.shows("Wind 55. Fuel low. End.").await;
}

#[tokio::test]
async fn the_edits_of_a_retired_laptop_come_home_though_it_never_forked() {
    let [ada, mut ed] = fleet(["ada", "ed"], "Wind 40.").await;
    ada.says("voters ada");
    crate::council::hears_of(&ed, &["ada"]).await;
    ed.stop();
    ed.start_at_sea(["ada"]).await;
    replace(&ed, "40", "55").await;
    ed.stop();
    ada.refuses(&bring_home(&ed), "retire it first");
    ada.says("retire ed");
    (0..2).for_each(|_| _ = ada.says(&bring_home(&ed)));
    ada.shows("Wind 55.").await;
}

#[tokio::test]
async fn neither_a_retyped_passage_nor_a_blank_document_undoes_work_on_this_side() {
    let [mut ada, mut bo, mut cy] = forked().await;
    let whole = "Wind 40. Ice thin. Fuel low. End.";
    replace(&bo, whole, "").await;
    bo.says("mv log kept");
    until("it has the name", async || cy.read("kept").await.ok().filter(|it| it.text.is_empty())).await;
    cy.stop();
    write(&bo, "kept", whole).await;
    bo.stop();
    ada.start().await;
    for folder in [&cy, &bo, &bo] {
        ada.refuses(&bring_home(folder), "keep that folder");
        assert_eq!(ada.read("log").await.unwrap().text, "Wind 40. Fuel low. End.");
    }
    assert!(String::from_utf8_lossy(&ada.output(&bring_home(&bo), "").stdout).contains(whole));
}

#[tokio::test]
async fn a_silent_site_does_not_restore_a_council_that_it_has_not_asked() {
    let [ada, _bo] = fleet(["ada", "bo"], "wind").await;
    ada.says("pause");
    ada.reaches("it is alone", |status| status.in_contact == 1).await;
    ada.refuses("restore-council --reason silence --yes", "this site is silent");
}
