//! What an erasure must leave, in case it is a thief's, and what it must not.

use crate::files::write;
use crate::fleet::join;
use crate::history::{edit, has, is_cleaned_up, story, this_moment, try_story};
use crate::station::{Station, code, fleet, until};
use driftline_node::problem::Code;
use driftline_node::{hex, random};
use serde_json::{Value, json};

async fn two_operators(text: &str) -> [Station; 3] {
    let [ada, cy] = fleet(["ada", "cy"], text).await;
    let bo = join("bo", &ada.says("invite --operator"), "").await;
    bo.shows(text).await;
    bo.reaches("it has caught up", |status| status.confirmed).await;
    [ada, bo, cy]
}

/// Waits until an order that is on its way has been carried out.
async fn tells(station: &Station, expected: &[&str]) {
    until("the history has been erased", async || match try_story(station).await {
        Ok(story) => (story == expected).then_some(()),
        erased_meanwhile => {
            assert_eq!(code(erased_meanwhile), Code::NoSuchVersion);
            None
        }
    })
    .await;
    // An order that still waits for a checkpoint hides the versions too, but then no time can be placed.
    until("the order is due", async || {
        station.client().get::<Value>(&format!("/v1/docs/log/changes?since={}", this_moment().await)).await.ok()
    })
    .await;
    assert_eq!(story(station).await, expected);
}

#[tokio::test]
async fn a_thiefs_wipe_is_undone_though_it_has_erased_the_history_and_emptied_the_trash() {
    let [mut ada, bo, cy] = two_operators("Day 1.\n").await;
    write(&ada, "manual", "Check the oil.\n").await;
    write(&ada, "log", "Day 2.\n").await;
    bo.shows("Day 1.\nDay 2.\n").await;
    until("it has the manual", async || bo.read("manual").await.ok().filter(|it| !it.text.is_empty())).await;
    let before = this_moment().await;
    for (deleted, rubbish) in [(14, "Ha."), (3, "Ho.")] {
        edit(&bo, "log", 0, deleted, rubbish).await;
        bo.says("history erase log --yes");
        tells(&ada, &[&format!(": {rubbish}")]).await;
    }
    bo.says("rm manual");
    bo.says("trash empty --yes");
    write(&bo, "log", "!").await;
    until("a member has forgotten it", async || {
        (!has(&cy.folder.history(), "oil") && cy.read("manual").await.is_err()).then_some(())
    })
    .await;
    ada.shows("Ho.!").await;
    is_cleaned_up(&ada).await;
    let restore = format!("restore --all --before {before} --yes");
    ada.refuses(&restore, "cannot tell what 1 document said");

    ada.says("revoke bo");
    ada.stop();
    ada.start().await;
    ada.reaches("it has caught up", |status| status.confirmed).await;
    assert!(!story(&ada).await.concat().contains("Day"));
    assert!(ada.says(&restore).contains("Restored 2 documents"));
    assert!(ada.says(&restore).contains("Restored 0 documents"));
    cy.shows("Day 1.\nDay 2.\n").await;
    assert_eq!(ada.says("cat manual"), "Check the oil.\n");
}

#[tokio::test]
async fn another_operator_forgets_a_secret_at_her_own_word_and_not_by_her_clock_and_keeps_the_versions_since() {
    let [mut ada, bo, _cy] = two_operators("hunter2 swordfish Day 1.\n").await;
    let history = ada.folder.history();
    edit(&bo, "log", 0, 8, "").await;
    bo.says("history erase log --yes");
    tells(&ada, &[": swordfish Day 1.\n"]).await;
    ada.says("history erase log --yes");
    until("no file has it", async || (!has(&history, "hunter2")).then_some(())).await;

    edit(&bo, "log", 0, 10, "").await;
    bo.says("history erase log --yes");
    tells(&ada, &[": Day 1.\n"]).await;
    write(&ada, "log", "Day 2.\n").await;
    tells(&ada, &[": Day 1.\n", "ada: Day 1.\nDay 2.\n"]).await;
    ada.stop();
    ada.start_with(|command| _ = command.arg("--adjustable-clock")).await;
    ada.client().put::<Value>("/v1/clock", &json!({ "offset_seconds": 30 * 86_400 })).await.unwrap();
    ada.shows("Day 1.\nDay 2.\n").await;
    assert_eq!(story(&ada).await, [": Day 1.\n", "ada: Day 1.\nDay 2.\n"]);
    // A clean stop carries out every erasure that is due.
    ada.stop();
    assert!(has(&history, "swordfish"));
}

/// Long enough to be no chance, and with no repetition that packing would hide.
const SECRET: &str = "qZ7vK2xW9pLm4Rt8";

async fn has_no_trace(station: &Station) {
    let folders = [station.folder.data(), station.folder.history()];
    until("no file has it", async || folders.iter().all(|it| !has(it, SECRET)).then_some(())).await;
    for path in ["/v1/conflicts", "/v1/reports"] {
        assert!(!station.client().get::<Value>(path).await.unwrap().to_string().contains(SECRET));
    }
}

#[tokio::test]
async fn an_erased_secret_leaves_the_freed_pages_and_its_authors_wordings() {
    let [ada, mut bo] = fleet(["ada", "bo"], "The password is old, at 45 psi.\n").await;
    edit(&bo, "log", 16, 3, SECRET).await;
    edit(&bo, "log", 21 + SECRET.len(), 2, "55").await;
    let table = bo.folder.data().join("blobs.redb");
    until("a flush has put it in the table", async || {
        write(&bo, "readings", &hex(&random::<{ 256 << 10 }>())).await;
        memchr::memmem::find(&std::fs::read(&table).ok()?, SECRET.as_bytes())
    })
    .await;
    ada.shows(&format!("The password is {SECRET}, at 55 psi.\n")).await;
    edit(&ada, "log", 16, SECRET.len(), "new").await;
    ada.says("history erase log --yes");
    for station in [&ada, &bo] {
        has_no_trace(station).await;
    }
    let readings = bo.read("readings").await.unwrap().text;
    bo.kill();
    bo.start_at_sea(["ada"]).await;
    bo.shows("The password is new, at 55 psi.\n").await;
    assert!(bo.read("readings").await.unwrap().text == readings && !bo.log().contains("damage"), "{}", bo.log());
}

#[tokio::test]
async fn an_erased_secret_leaves_a_conflict_and_a_ships_report() {
    let [ada, bo, mut ship] = fleet(["ada", "bo", "ship"], "Old.\nThe password is unset today.\n").await;
    // The ship must not be one of two voters when it leaves.
    ada.says("voters ada");
    ship.stop();
    ship.start_at_sea(["ada", "bo"]).await;
    until("it saves", async || ship.append("voyage", "At sea.\n").await.ok()).await;
    edit(&ship, "log", 21, 5, SECRET).await;
    edit(&ada, "log", 21, 5, "none").await;
    edit(&ada, "log", 0, 4, SECRET).await;
    ada.says("remove ship");
    is_cleaned_up(&ada).await;
    ship.stop();
    ship.start().await;
    let quotes = async |station: &Station, path| {
        until(path, async || {
            station.client().get::<Value>(path).await.ok().filter(|it| it.to_string().contains(SECRET))
        })
        .await
    };
    quotes(&ship, "/v1/reports").await;
    quotes(&ada, "/v1/conflicts").await;
    ship.reaches("it has caught up", |status| status.confirmed).await;

    // The ship writes beside the secret while that is deleted ashore, so its seal is the last to have it.
    ship.stop();
    ship.start_at_sea(["ada", "bo"]).await;
    until("it saves", async || ship.append("again", "At sea again.\n").await.ok()).await;
    edit(&ship, "log", SECRET.len(), 0, "x").await;
    while let Some(position) = ada.read("log").await.unwrap().text.find(SECRET) {
        edit(&ada, "log", position, SECRET.len(), "").await;
    }
    ada.says("history erase log --yes");
    ship.stop();
    ship.start().await;
    for station in [&ada, &bo, &ship] {
        until("all has met", async || station.read("log").await.ok().filter(|it| it.text.starts_with("x\n"))).await;
        is_cleaned_up(station).await;
    }
    for station in [&ship, &ada, &bo] {
        has_no_trace(station).await;
        assert!(station.status().await.conflicts > 0);
    }
}

#[tokio::test]
async fn an_erased_secret_leaves_a_removed_ship_that_has_typed_beside_it() {
    let [ada, mut ship] = fleet(["ada", "ship"], &format!("It is {SECRET} for now.\n")).await;
    ada.says("voters ada");
    crate::council::hears_of(&ada, &["ada"]).await;
    ship.stop();
    ada.says("remove ship");
    ship.start_at_sea(["ada"]).await;
    until("it saves", async || ship.append("voyage", "At sea.\n").await.ok()).await;
    edit(&ship, "log", 6 + SECRET.len(), 0, "!").await;
    edit(&ada, "log", 6, SECRET.len(), "").await;
    ada.says("history erase log --yes");
    is_cleaned_up(&ada).await;
    ship.stop();
    ship.start().await;
    ada.shows("It is ! for now.\nAt sea.\n").await;
    is_cleaned_up(&ship).await;
    until("it has reports", async || ship.client().get::<Vec<Value>>("/v1/reports").await.ok()?.pop()).await;
    has_no_trace(&ship).await;
}
