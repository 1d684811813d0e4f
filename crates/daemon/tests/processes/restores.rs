//! "Undo a wipe" in the operator's guide, after each kind of wipe and of fault.

use crate::files::write;
use crate::history::{edit, is_cleaned_up, story, this_moment, versions};
use crate::station::{Station, code, fleet, found, until};
use driftline_node::Settings;
use driftline_node::problem::Code;
use serde_json::{Value, json};
use std::fs;

async fn alone(documents: Vec<(String, String)>) -> Station {
    let [mut ada] = found(["ada"], documents);
    ada.start().await;
    ada.reaches("it has caught up", |status| status.confirmed).await;
    ada
}

async fn start_again(station: &mut Station) {
    station.start().await;
    until("it answers", async || station.read("log").await.ok()).await;
}

/// As a person copies it from the first row of a table.
fn first_time_in(table: &str) -> &str {
    table.split_whitespace().find(|word| word.parse::<jiff::Timestamp>().is_ok()).expect(table)
}

#[tokio::test]
async fn the_time_that_history_prints_undoes_all_of_a_scripts_work() {
    let ada = alone(vec![("log".into(), "Wind 40 kn.\n".into())]).await;
    this_moment().await;
    edit(&ada, "log", 0, 12, "").await;
    for number in 0..5 {
        this_moment().await;
        ada.append(&number.to_string(), "rubbish\n").await.unwrap();
    }
    // The last row is the text before. The script has two if it ran across a fifth minute.
    let first_bad_version = ada.says("history log").lines().rfind(|row| row.contains("ada")).unwrap().to_string();
    ada.says(&format!("restore --all --before {} --yes", first_time_in(&first_bad_version)));
    assert_eq!(ada.says("cat log"), "Wind 40 kn.\n");
}

#[tokio::test]
async fn the_time_that_trash_prints_undoes_a_ships_deletion_and_keeps_the_work_done_ashore_meanwhile() {
    let [ada, mut ship] = fleet(["ada", "ship"], "Day 1.\n").await;
    ship.stop();
    ship.start_at_sea(["ada"]).await;
    until("it deletes", async || ship.output("rm log", "").status.success().then_some(())).await;
    assert!(ada.output("append plan", "Good work.").status.success());
    edit(&ada, "plan", 0, 4, "Better").await;
    ship.stop();
    ship.start().await;
    let trash = until("that arrives", async || Some(ada.says("trash")).filter(|it| it.contains("ship"))).await;
    ada.says(&format!("restore --all --before {} --yes", first_time_in(&trash)));
    assert_eq!([ada.says("cat log"), ada.says("cat plan")], ["Day 1.\n", "Better work."]);
}

#[tokio::test]
async fn two_runs_at_once_leave_one_copy() {
    let names = Vec::from_iter((0..100).map(|number| format!("manual-{number}")));
    let ada = alone(names.iter().map(|name| (name.clone(), "Check the oil.\n".into())).collect()).await;
    let request = json!({ "before": this_moment().await, "apply": true });
    for name in &names {
        edit(&ada, name, 0, 15, "").await;
    }
    let run = async || ada.client().post::<Value>("/v1/restore", &request).await.unwrap();
    tokio::join!(run(), run());
    for name in &names {
        assert_eq!(ada.read(name).await.unwrap().text, "Check the oil.\n");
    }
}

#[tokio::test]
async fn a_flood_is_taken_out_whole_and_a_refused_restore_changes_nothing() {
    let ada = alone(vec![("log".into(), "Day 1.\n".into())]).await;
    let before = this_moment().await;
    for number in 0..6 {
        ada.append(&number.to_string(), &"rubbish\n".repeat(1 << 19)).await.unwrap();
    }
    let flooded = versions(&ada).await.remove(0).id;
    ada.says(&format!("restore log --before {before}"));
    let refused = ada.client().post::<Value>("/v1/docs/log/restore", &json!({ "id": "", "version": flooded })).await;
    assert_eq!((code(refused), ada.says("cat log")), (Code::BadId, "Day 1.\n".into()));
}

#[tokio::test]
async fn a_peer_that_was_without_its_data_at_that_time_says_so_and_changes_nothing() {
    let [ada, mut bo, _cy] = fleet(["ada", "bo", "cy"], "Day 1.\n").await;
    bo.stop();
    fs::remove_dir_all(bo.folder.data()).unwrap();
    ada.append("good", "Day 2.\n").await.unwrap();
    let before = this_moment().await;
    ada.append("bad", "rubbish\n").await.unwrap();
    bo.start().await;
    bo.shows("Day 1.\nDay 2.\nrubbish\n").await;
    bo.refuses(&format!("restore --all --before {before} --yes"), "cannot tell what 1 document said");
    assert_eq!(bo.says("cat log"), "Day 1.\nDay 2.\nrubbish\n");
}

#[tokio::test]
async fn a_line_that_several_patches_delete_just_before_a_kill_is_in_a_version() {
    let mut ada = alone(vec![("log".into(), "Day 1.\n".into())]).await;
    ada.append("line", "Day 2.\n").await.unwrap();
    let patches = json!({ "id": "delete", "patches": vec![json!([7, 1, ""]); 7] });
    ada.client().post::<Value>("/v1/docs/log/edits", &patches).await.unwrap();
    ada.kill();
    start_again(&mut ada).await;
    assert!(story(&ada).await.contains(&"ada: Day 1.\nDay 2.\n".into()));
}

#[tokio::test]
async fn a_kill_does_not_repeat_an_erasure_and_a_wipe_just_after_one_can_be_undone() {
    let [mut ada, _bo, mut away] = fleet(["ada", "bo", "away"], "hunter2 Day 1.\n").await;
    away.stop();
    edit(&ada, "log", 0, 8, "").await;
    ada.says("history erase log --yes");
    let before = this_moment().await;
    edit(&ada, "log", 0, 7, "").await;
    assert_eq!(story(&ada).await, [": Day 1.\n", "ada: "]);
    ada.kill();
    start_again(&mut ada).await;
    assert_eq!(story(&ada).await, [": Day 1.\n", "ada: "]);
    ada.says(&format!("restore --all --before {before} --yes"));
    assert_eq!(ada.says("cat log"), "Day 1.\n");
}

#[tokio::test]
async fn a_removed_ship_keeps_its_voyage_through_a_restore_and_its_erased_secret_reaches_no_history() {
    let ([ada, bo], mut ship) = (fleet(["ada", "bo"], "Day 1.\nOld.\n").await, Station::new("ship"));
    let (ticket, own) = (ada.says("invite --operator"), &ship.settings);
    ship.says(&format!("join {} --name ship --site sea --listen {} --http {}", ticket.trim(), own.listen, own.http));
    let addresses = [&ada, &bo].map(|it| (it.settings.name.clone(), it.settings.listen.to_string())).into();
    ship.settings = Settings { addresses, mdns: false, ..ship.folder.settings().unwrap() };
    ship.folder.save_settings(&ship.settings).unwrap();
    ship.start().await;
    ship.shows("Day 1.\nOld.\n").await;
    ship.reaches("it has caught up", |status| status.confirmed).await;
    ship.stop();
    ship.start_at_sea(["ada", "bo"]).await;
    until("it saves", async || ship.append("voyage", "hunter2 At sea.\n").await.ok()).await;
    edit(&ship, "log", 12, 8, "").await;
    ship.says("history erase log --yes");
    edit(&ada, "log", 7, 5, "").await;
    ada.says("remove ship");
    is_cleaned_up(&ada).await;
    ship.stop();
    ship.start().await;
    for station in [&ada, &bo, &ship] {
        station.shows("Day 1.\nAt sea.\n").await;
        is_cleaned_up(station).await;
        assert!(!story(station).await.concat().contains("hunter2"));
    }
    assert!(ship.says(&format!("restore --all --before {} --yes", this_moment().await)).contains("Restored 0"));
}

async fn set_clock(station: &Station, offset_seconds: i64) {
    station.client().put::<Value>("/v1/clock", &json!({ "offset_seconds": offset_seconds })).await.unwrap();
}

async fn with_a_clock(names: &[&str]) -> Station {
    let [mut ada] = found(["ada"], names.iter().map(|it| (it.to_string(), "Day 1.\n".into())).collect());
    ada.start_with(|command| _ = command.arg("--adjustable-clock")).await;
    ada.reaches("it has caught up", |status| status.confirmed).await;
    ada
}

#[tokio::test]
async fn work_that_a_fast_clock_has_dated_after_a_wipe_is_not_taken_out_with_it() {
    for seconds in [50, 3600] {
        wipe_after_a_fast_clock(seconds).await;
    }
}

async fn wipe_after_a_fast_clock(seconds: i64) {
    let mut ada = with_a_clock(&["log", "manual", "obsolete"]).await;
    set_clock(&ada, seconds).await;
    edit(&ada, "manual", 7, 0, "Do not open valve 3.\n").await;
    ada.says("rm obsolete");
    set_clock(&ada, 0).await;
    // The time is printed as a whole second, which must lie after the peer has read the new clock.
    versions(&ada).await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    edit(&ada, "log", 0, 7, "").await;
    let before = first_time_in(&ada.says("history log")).to_string();
    ada.kill();
    start_again(&mut ada).await;
    ada.says(&format!("restore --all --before {before} --yes"));
    assert_eq!([ada.says("cat log"), ada.says("cat manual")], ["Day 1.\n", "Day 1.\nDo not open valve 3.\n"]);
    assert!(ada.says("trash").contains("obsolete"));
}

#[tokio::test]
async fn a_restore_to_a_wipe_in_the_second_of_a_clock_step_takes_out_no_good_work() {
    let ada = with_a_clock(&["log", "manual"]).await;
    set_clock(&ada, 3600).await;
    edit(&ada, "manual", 7, 0, "Do not open valve 3.\n").await;
    // A slow machine can miss the second, which only makes the case an easy one.
    let rest = 1100 - jiff::Timestamp::now().subsec_millisecond() as u64;
    tokio::time::sleep(std::time::Duration::from_millis(rest)).await;
    versions(&ada).await;
    set_clock(&ada, 0).await;
    edit(&ada, "log", 0, 7, "").await;
    let done = ada.output(&format!("restore --all --before {} --yes", first_time_in(&ada.says("history log"))), "");
    assert_eq!(ada.says("cat manual"), "Day 1.\nDo not open valve 3.\n");
    assert!(ada.says("cat log") == "Day 1.\n" || !done.status.success());
}

#[tokio::test]
async fn a_time_that_the_clock_was_set_back_across_is_in_doubt_for_just_the_documents_that_have_changed() {
    let ada = with_a_clock(&["log", "manual", "plan"]).await;
    let before = this_moment().await;
    set_clock(&ada, -3600).await;
    edit(&ada, "log", 0, 7, "").await;
    ada.says("rm plan");
    ada.refuses(&format!("restore --all --before {before} --yes"), "cannot tell what 2 documents said");
}

#[tokio::test]
async fn a_document_that_left_the_trash_while_the_data_was_lost_is_dated_by_its_next_deletion() {
    let [ada, mut bo, _cy] = fleet(["ada", "bo", "cy"], "Day 1.\n").await;
    ada.says("rm log");
    until("it is in the trash", async || bo.says("trash").contains("ada").then_some(())).await;
    bo.stop();
    fs::remove_dir_all(bo.folder.data()).unwrap();
    ada.says("trash restore log");
    bo.start().await;
    bo.shows("Day 1.\n").await;
    write(&ada, "log", "Day 2.\n").await;
    bo.shows("Day 1.\nDay 2.\n").await;
    this_moment().await;
    ada.says("rm log");
    let trash = until("that arrives", async || Some(bo.says("trash")).filter(|it| it.contains("ada"))).await;
    bo.says(&format!("restore --all --before {} --yes", first_time_in(&trash)));
    ada.shows("Day 1.\nDay 2.\n").await;
}

#[tokio::test]
async fn the_command_puts_back_over_later_text_only_when_told_which() {
    let ada = alone(vec![("log".into(), "Set 45 psi.\n".into())]).await;
    edit(&ada, "log", 4, 2, "").await;
    let said = ada.says("diff log");
    let put_back =
        format!("restore log --deletion {}", said.split("--deletion ").nth(1).unwrap().split(')').next().unwrap());
    edit(&ada, "log", 4, 0, "48").await;
    for unconfirmed in [put_back.clone(), format!("{put_back} --replacing 4")] {
        ada.refuses(&unconfirmed, "\"48\" stands in its place");
    }
    ada.says(&format!("{put_back} --keep-both"));
    assert_eq!(ada.says("cat log"), "Set 45 48 psi.\n");
    edit(&ada, "log", 4, 3, "").await;
    ada.says(&format!("{put_back} --replacing 48"));
    assert_eq!(ada.says("cat log"), "Set 45 psi.\n");
}

#[tokio::test]
async fn what_has_changed_after_the_preview_is_left_alone_until_the_next_preview() {
    let names = ["log", "plan", "valves"];
    let mut ada = alone(names.map(|it| (it.into(), "Day 1.\n".into())).into()).await;
    let preview = format!("restore --all --before {}", this_moment().await);
    for wiped in ["log", "plan"] {
        edit(&ada, wiped, 0, 7, "").await;
    }
    assert!(ada.says(&preview).contains("would restore 2 documents"));
    for written in ["plan", "valves"] {
        edit(&ada, written, 0, 0, "New.").await;
    }
    ada.refuses(&format!("{preview} --yes"), "2 documents changed after the preview");
    ada.kill();
    ada.start().await;
    ada.refuses(&format!("{preview} --yes"), "2 documents changed after the preview");
    std::fs::write(ada.path("peer/previews.json"), "[[17").unwrap();
    ada.refuses(&format!("{preview} --yes"), "preview again");
    let texts = || names.map(|it| ada.says(&format!("cat {it}")));
    assert_eq!(texts(), ["Day 1.\n", "New.", "New.Day 1.\n"]);
    ada.says(&preview);
    ada.says(&format!("{preview} --yes"));
    assert_eq!(texts(), ["Day 1.\n"; 3]);
}

#[tokio::test]
async fn a_version_is_not_restored_over_an_unseen_one_or_in_the_trash_and_a_new_name_is_said() {
    let ada = alone(vec![("log".into(), "Day 1.\n".into())]).await;
    let (first, before) = (versions(&ada).await.remove(0).id, this_moment().await);
    edit(&ada, "log", 7, 0, "Day 2.\n").await;
    ada.refuses(&format!("restore log --version {first} --newest {first}"), "newer version than was shown");
    let doc: Value = ada.client().get("/v1/docs/log").await.unwrap();
    ada.says("rm log");
    let path = format!("{}/restore", driftline::client::document_path(doc["identity"].as_str().unwrap()));
    let refused = ada.client().post::<Value>(&path, &json!({ "id": "back", "version": first })).await;
    assert_eq!(code(refused), Code::NoSuchDocument);
    ada.client().put::<Value>("/v1/docs/log", &()).await.unwrap();
    assert!(ada.says(&format!("restore --all --before {before} --yes")).contains("log (2)"));
}

/// It needs a small volume of its own, and is skipped where a process may not mount one.
#[tokio::test]
async fn a_restore_takes_no_text_out_while_the_history_cannot_keep_it() {
    let mut ada = alone(vec![("log".into(), "Day 1.".into())]).await;
    edit(&ada, "log", 6, 0, " Day 2.").await;
    let first = versions(&ada).await.pop().unwrap().id;
    ada.stop();
    if !crate::disks::start_on_a_small_volume_for(&mut ada, "history", 19).await {
        return;
    }
    until("it answers", async || ada.read("log").await.ok()).await;
    edit(&ada, "log", 13, 0, " Day 3.").await;
    until("it warns", async || ada.says("status").contains("history cannot be written").then_some(())).await;
    ada.refuses(&format!("restore log --version {first}"), "history cannot be written");
    ada.shows("Day 1. Day 2. Day 3.").await;
}
