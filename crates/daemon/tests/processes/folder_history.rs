//! The history of a folder that is joined late, or dropped.

use crate::files::write;
use crate::fleet::join;
use crate::history::{edit, has, is_cleaned_up, this_moment};
use crate::station::{Station, fleet, until};
use driftline::http::folders::{Hold, TopFolders};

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
