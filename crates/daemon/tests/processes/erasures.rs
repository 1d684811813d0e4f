//! What an erasure must leave, in case it is a thief's, and what it must not.

use crate::files::write;
use crate::fleet::join;
use crate::history::{edit, has, is_cleaned_up, story, this_moment};
use crate::station::{Station, fleet, until};
use serde_json::{Value, json};

async fn two_operators(text: &str) -> [Station; 3] {
    let [ada, cy] = fleet(["ada", "cy"], text).await;
    let bo = join("bo", &ada.says("invite --operator"), "").await;
    bo.shows(text).await;
    bo.reaches("it has caught up", |status| status.confirmed).await;
    [ada, bo, cy]
}

async fn tells(station: &Station, expected: &[&str]) {
    until("the history has been erased", async || (story(station).await == expected).then_some(())).await;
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
async fn another_operator_forgets_a_secret_at_her_own_word_or_after_a_week_and_keeps_the_versions_since() {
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
    ada.client().put::<Value>("/v1/clock", &json!({ "offset_seconds": 7 * 86_400 })).await.unwrap();
    until("no file has it", async || (!has(&history, "swordfish")).then_some(())).await;
    ada.shows("Day 1.\nDay 2.\n").await;
    assert_eq!(story(&ada).await, [": Day 1.\n", "ada: Day 1.\nDay 2.\n"]);
}
