//! The history of a folder that is joined late, or dropped.

use crate::files::write;
use crate::fleet::{join, place};
use crate::history::{edit, has, is_cleaned_up, this_moment};
use crate::station::{Station, fleet, until};
use driftline::http::folders::{Hold, TopFolders};
use driftline::http::history::EarlierVersion;

async fn reads(station: &Station, doc: &str, text: &str) {
    until(&format!("{doc} reads {text:?}"), async || station.read(doc).await.ok().filter(|it| it.text == text)).await;
}

/// A base whose `crew/rota` has left its journal, after a line was deleted there, and a camp with these folders.
async fn base_and_camp(folders: &str) -> (Station, Station) {
    let [base] = fleet(["base"], "one").await;
    write(&base, "ice/core", "12 m").await;
    let camp = join("camp", &base.says("invite"), &format!("--folders {folders}")).await;
    reads(&camp, "ice/core", "12 m").await;
    write(&base, "crew/rota", "A mistaken line.\nBo\n").await;
    edit(&base, "crew/rota", 0, 17, "").await;
    is_cleaned_up(&base).await;
    (base, camp)
}

async fn drop_crew(camp: &Station) {
    camp.says("folders drop crew");
    until("it has left the disk", async || {
        let all: TopFolders = camp.client().get("/v1/folders").await.ok()?;
        all.folders.iter().any(|it| it.name == "crew" && it.state == Hold::NotHeld).then_some(())
    })
    .await;
}

/// The camp adds `crew` after a change. It can go back to any time since then, and to none before.
async fn history_begins_on_arrival(base: &Station, camp: &mut Station) {
    let before = this_moment().await;
    edit(base, "crew/rota", 0, 2, "Cy").await;
    is_cleaned_up(base).await;
    camp.says("folders add crew");
    reads(camp, "crew/rota", "Cy\n").await;
    let after = this_moment().await;
    let is_left_alone = |camp: &Station| {
        let ran = camp.output(&format!("restore --all --before {before} --yes"), "");
        let said = String::from_utf8_lossy(&ran.stdout);
        assert!(!ran.status.success(), "{said}");
        assert!(said.contains("history of it begins later") && said.contains("Restored 0 documents"), "{said}");
    };
    is_left_alone(camp);

    edit(base, "crew/rota", 0, 2, "Di").await;
    reads(camp, "crew/rota", "Di\n").await;
    is_cleaned_up(camp).await;
    camp.stop();
    camp.start().await;
    reads(camp, "crew/rota", "Di\n").await;
    is_left_alone(camp);
    camp.says(&format!("restore --all --before {after} --yes"));
    reads(base, "crew/rota", "Cy\n").await;
}

#[tokio::test]
async fn the_history_of_an_added_folder_begins_when_it_arrives() {
    let (base, mut camp) = base_and_camp("ice").await;
    history_begins_on_arrival(&base, &mut camp).await;
}

#[tokio::test]
async fn the_history_of_a_folder_that_is_joined_again_begins_anew() {
    let (base, mut camp) = base_and_camp("ice,crew").await;
    reads(&camp, "crew/rota", "Bo\n").await;
    is_cleaned_up(&camp).await;
    drop_crew(&camp).await;
    history_begins_on_arrival(&base, &mut camp).await;
}

#[tokio::test]
async fn a_dropped_folder_leaves_no_history_for_an_emptied_trash_to_miss() {
    let (base, mut camp) = base_and_camp("ice,crew").await;
    let (history, copy) = (camp.folder.history(), camp.path("intake"));
    write(&base, "crew/gone", "The password is hunter2.").await;
    until("it is in the history", async || has(&history, "hunter2").then_some(())).await;
    std::fs::copy(history.join("intake"), &copy).unwrap();
    drop_crew(&camp).await;
    base.says("rm crew/gone");
    base.says("trash empty --yes");
    until("no file has it", async || (!has(&history, "hunter2")).then_some(())).await;

    // As if a crash had come between the drop and the erasure.
    camp.stop();
    std::fs::remove_dir_all(&history).unwrap();
    std::fs::create_dir(&history).unwrap();
    std::fs::copy(&copy, history.join("intake")).unwrap();
    assert!(has(&history, "hunter2"));
    camp.start().await;
    until("the start has erased it", async || (!has(&history, "hunter2")).then_some(())).await;
}

#[tokio::test]
async fn an_erasure_is_carried_out_on_a_folder_that_is_added_after_it_at_sea() {
    let [mut base] = fleet(["base"], "one").await;
    write(&base, "crew/log", "Day 1.\n").await;
    let mut aboard = [Station::new("sam"), Station::new("tim")];
    for (it, folders) in aboard.iter_mut().zip(["ice,crew", "ice"]) {
        it.settings.site = "vessel".into();
        it.says(&format!("join {} {} --folders {folders}", base.says("invite --operator"), place(it)));
        it.start().await;
        it.reaches("it has caught up", |status| status.confirmed).await;
    }
    let [sam, tim] = &aboard;
    write(tim, "ice/core", "12 m").await;
    reads(sam, "ice/core", "12 m").await;
    reads(&base, "ice/core", "12 m").await;
    base.stop();
    edit(sam, "crew/log", 0, 0, "hunter2").await;
    edit(sam, "crew/log", 0, 7, "").await;
    sam.says("history erase crew/log --yes");
    write(sam, "ice/core", "!").await;
    reads(tim, "ice/core", "12 m!").await;
    write(sam, "crew/log", "Day 2.\n").await;
    tim.says("folders add crew");
    reads(tim, "crew/log", "Day 1.\nDay 2.\n").await;
    for EarlierVersion { id, .. } in tim.client().get::<Vec<_>>("/v1/docs/crew%2Flog/versions").await.unwrap() {
        assert!(!tim.says(&format!("history crew/log --version {id}")).contains("hunter2"));
    }
}

#[tokio::test]
async fn an_erasure_reaches_the_history_of_a_document_that_a_refilled_camp_no_longer_fetches() {
    let (base, mut camp) = base_and_camp("ice").await;
    write(&base, "crew/keys", "hunter2").await;
    base.says("mv crew/keys ice/keys");
    reads(&camp, "ice/keys", "hunter2").await;
    write(&base, "ice/keys", "!").await;
    reads(&camp, "ice/keys", "hunter2!").await;
    camp.says("history ice/keys");
    camp.stop();
    assert!(has(&camp.folder.history(), "hunter2"));
    std::fs::remove_dir_all(camp.folder.data()).unwrap();
    base.says("mv ice/keys crew/keys");
    edit(&base, "crew/keys", 0, 7, "").await;
    base.says("history erase crew/keys --yes");
    camp.start().await;
    until("no file has it", async || (!has(&camp.folder.history(), "hunter2")).then_some(())).await;
}
