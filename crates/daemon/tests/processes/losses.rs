//! Damage that gets past the files' own protection: what a user is told, and what an operator can do.

use crate::council::hears_of;
use crate::damage::{flip, places_of, start_on_a_full_disk};
use crate::disks::start_on_a_small_volume;
use crate::files::{copy, keep_a_copy, write};
use crate::station::{Station, code, fleet, until};
use driftline_node::problem::Code;
use driftline_node::{hex, random};
use driftline_protocol::api::Reach;
use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};
use std::fs;

/// Stops the peer, and damages this text beyond repair.
fn destroy(station: &mut Station, text: &str) {
    station.stop();
    fs::remove_file(station.folder.data().join("blobs.parity")).unwrap();
    flip(station, "blobs.redb", text);
}

/// Destroys the log's second entry. False if a compaction came first, so that the first entry has gone with it.
fn destroy_the_second_entry(station: &mut Station) -> bool {
    destroy(station, "Man overboard");
    let count = |text| places_of(station, "blobs.redb", text).1.len();
    // A pending seal may quote both entries too, after a space.
    count("Day 1. Lan overboard") == count(" Day 1. Lan overboard")
}

#[tokio::test]
async fn a_loss_is_a_problem_until_it_is_dismissed_and_its_edit_takes_a_new_id() {
    let [mut ship, shore, _camp] = fleet(["ship", "shore", "camp"], "Day 1. ").await;
    ship.stop();
    ship.start_at_sea(["shore", "camp"]).await;
    ship.append("reading-1", "Man overboard. ").await.unwrap();
    ship.append("reading-2", "Recovered. ").await.unwrap();
    destroy(&mut ship, "Man overboard");
    ship.start().await;
    shore.shows("Day 1. Recovered. ").await;
    ship.stop();
    ship.start().await;
    assert!(ship.status().await.problem.unwrap().contains("`driftline losses`"));
    assert!(!ship.says("status").contains("All are safe") && ship.says("reports").contains("reading-1"));

    let retry =
        async || Some(code(ship.append("reading-1", "Man overboard. ").await)).filter(|&it| it != Code::Damaged);
    assert_eq!(until("it answers a retry", retry).await, Code::EditLost);
    ship.append("reading-1 again", "Man overboard. ").await.unwrap();
    shore.shows("Day 1. Recovered. Man overboard. ").await;
    assert!(ship.says("losses --dismiss").contains("1 edit (reading-1)"));
    assert_eq!(ship.status().await.problem, None);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn copying_a_table_out_on_a_full_disk_carries_on_later() {
    use rustix::process::{Resource, Rlimit, prlimit};
    let [mut ship, shore, _camp] = fleet(["ship", "shore", "camp"], "Day 1. ").await;
    ship.stop();
    ship.start_at_sea(["shore", "camp"]).await;
    ship.append("first-request", "Man overboard. ").await.unwrap();
    destroy(&mut ship, "first-request");
    start_on_a_full_disk(&mut ship).await;
    assert!(ship.status().await.problem.unwrap().contains("the disk is full"));
    prlimit(Some(ship.pid()), Resource::Fsize, Rlimit { current: None, maximum: None }).unwrap();
    shore.shows("Day 1. Man overboard. ").await;
    assert!(ship.status().await.problem.unwrap().contains("`driftline losses`"));
}

/// A fleet of one, with an export in `backup`, that has lost the first of two edits after a checkpoint covered it.
async fn alone_and_damaged() -> Station {
    let mut ada = until("only the second edit is destroyed", async || {
        let [mut ada] = fleet(["ada"], "Day 1. ").await;
        // An export takes real time, in which a fast clock would reach the next compaction.
        let usual_scale = std::mem::replace(&mut ada.clock_scale, 1);
        ada.stop();
        ada.start().await;
        ada.clock_scale = usual_scale;
        ada.append("2", "Man overboard. ").await.unwrap();
        ada.says(&format!("export {}", ada.path("backup").display()));
        destroy_the_second_entry(&mut ada).then_some(ada)
    })
    .await;
    ada.start().await;
    ada
}

#[tokio::test]
async fn an_export_replaces_a_document_that_nobody_can_supply() {
    let ada = alone_and_damaged().await;
    ada.says(&format!("import {} --replace", ada.path("backup").display()));
    ada.shows("Day 1. Man overboard. ").await;
    assert_eq!(ada.status().await.damaged, Vec::<String>::new());
}

#[tokio::test]
async fn what_is_left_of_a_damaged_document_does_not_replace_its_backup() {
    let ada = alone_and_damaged().await;
    let export = ada.output("export backup", "");
    assert_eq!(fs::read_to_string(ada.path("backup/log")).unwrap(), "Day 1. Man overboard. ");
    assert!(!export.status.success() && String::from_utf8_lossy(&export.stderr).contains("damaged"));
}

#[tokio::test]
async fn a_document_is_given_up_only_while_it_is_damaged() {
    let ada = alone_and_damaged().await;
    assert!(ada.says("give-up log").contains("begins anew"));
    until("it takes edits", async || ada.append("3", "Anew.").await.ok()).await;
    assert!(ada.read("log").await.unwrap().text.ends_with("Anew."));
    ada.refuses("give-up log", "not damaged");
}

#[tokio::test]
async fn a_give_up_takes_either_spelling_of_an_accent() {
    let ada = alone_and_damaged().await;
    ada.says("mv log café");
    assert!(ada.says("give-up cafe\u{301}").contains("begins anew"));
}

/// It needs a small volume of its own, and is skipped where a process may not mount one.
#[tokio::test]
async fn a_document_is_not_given_up_on_a_disk_that_has_no_room_to_put_its_text_back() {
    let mut ada = alone_and_damaged().await;
    ada.stop();
    if !start_on_a_small_volume(&mut ada).await {
        return;
    }
    let restores = async || ada.output("restore-council --reason moved --yes", "").status.success().then_some(());
    until("it has a council", restores).await;
    let filler = format!("/proc/{}/root{}/filler", ada.pid().as_raw_nonzero(), ada.folder.data().display());
    fs::write(&filler, vec![1; 36 << 20]).unwrap();
    ada.refuses("give-up log", "nearly full");
    assert_eq!(ada.status().await.damaged, ["log"]);
    fs::remove_file(filler).unwrap();
    until("it is given up", async || ada.output("give-up log", "").status.success().then_some(())).await;
}

/// Two voters on which the log is damaged, and a camp that is off.
async fn a_damaged_council() -> [Station; 3] {
    let [mut ada, mut shore, camp] = until("only the second edit is destroyed", async || {
        let [mut ada, mut shore, mut camp] = fleet(["ada", "shore", "camp"], "Day 1. ").await;
        ada.says("voters ada shore");
        hears_of(&ada, &["ada", "shore"]).await;
        ada.reaches("it is compacted", |status| status.reach == Reach::Everyone).await;
        camp.stop();
        ada.append("2", "Man overboard. ").await.unwrap();
        shore.shows("Day 1. Man overboard. ").await;
        ([&mut ada, &mut shore].map(destroy_the_second_entry) == [true; 2]).then_some([ada, shore, camp])
    })
    .await;
    ada.start().await;
    shore.start().await;
    until("it has a council", async || ada.output("invite", "").status.success().then_some(())).await;
    ada.reaches("it is damaged", |status| !status.damaged.is_empty()).await;
    [ada, shore, camp]
}

#[tokio::test]
async fn a_give_up_that_finds_no_council_changes_nothing() {
    let [ada, shore, _camp] = a_damaged_council().await;
    kill_process(shore.pid(), Signal::STOP).unwrap();
    ada.refuses("give-up log --wait 1s", "nothing is changed");
    kill_process(shore.pid(), Signal::CONT).unwrap();
    until("it has a council", async || ada.output("invite", "").status.success().then_some(())).await;
    assert_eq!(ada.status().await.damaged, ["log"]);
    ada.says("give-up log");
    shore.shows("Day 1. ").await;
}

#[tokio::test]
async fn a_give_up_that_is_interrupted_while_it_finds_no_council_changes_nothing_and_holds_up_no_other() {
    let [ada, shore, _camp] = a_damaged_council().await;
    kill_process(shore.pid(), Signal::STOP).unwrap();
    let mut first = ada.command("give-up log --wait 2m").spawn().unwrap();
    ada.refuses("give-up log --wait 1s", "nothing is changed");
    first.kill().unwrap();
    assert_eq!(first.wait().unwrap().code(), None, "the second waited for the first");
    ada.refuses("give-up log --wait 1s", "nothing is changed");
    kill_process(shore.pid(), Signal::CONT).unwrap();
    // A give-up that had gone on would take two round trips.
    for _ in 0..3 {
        until("it has a council", async || ada.output("invite", "").status.success().then_some(())).await;
    }
    assert_eq!(ada.status().await.damaged, ["log"]);
}

#[tokio::test]
async fn a_give_up_that_is_run_again_does_not_bring_back_text_that_was_deleted_since() {
    let mut ada = alone_and_damaged().await;
    ada.says("give-up log");
    let delete = json!({ "id": "delete", "patches": [[0, "Day 1. ".len(), ""]] });
    ada.client().post::<Value>("/v1/docs/log/edits", &delete).await.unwrap();
    ada.refuses("give-up log", "not damaged");
    ada.reaches("it is cleaned up", |status| status.markers == 0).await;
    ada.stop();
    ada.start().await;
    ada.shows("").await;
    ada.refuses("give-up log", "not damaged");
}

#[tokio::test]
async fn a_give_up_goes_on_past_a_document_that_needs_none() {
    let ada = alone_and_damaged().await;
    write(&ada, "ice", "3/10").await;
    ada.refuses("give-up ice log", "cannot give up ice");
    ada.shows("Day 1. ").await;
}

#[tokio::test]
async fn a_document_that_is_too_long_for_one_edit_begins_anew_with_all_that_can_be_read() {
    let ada = alone_and_damaged().await;
    let readings = "-41 °C\n".repeat(600_000);
    for id in ["3", "4"] {
        until("it takes edits", async || ada.append(id, &readings).await.ok()).await;
    }
    assert!(ada.says("give-up log").contains("begins anew"));
    assert!(ada.read("log").await.unwrap().text.ends_with(&readings.repeat(2)));
}

#[tokio::test]
async fn a_document_that_was_given_up_does_not_replace_its_backup() {
    let ada = alone_and_damaged().await;
    ada.says("give-up log");
    ada.refuses("export backup", "saved edits that this peer lacks");
}

#[tokio::test]
async fn a_document_begins_anew_with_what_was_read_and_not_with_a_scrap_that_was_left_out() {
    let [mut ada, mut mate, mut camp] = fleet(["ada", "mate", "camp"], "Three years.\n").await;
    ada.says("voters ada mate");
    hears_of(&ada, &["ada", "mate"]).await;
    ada.reaches("it is compacted", |status| status.reach == Reach::Everyone).await;
    camp.stop();
    let (mut text, line) = (String::from("Three years.\n"), || format!("{}\n", hex(&random::<3000>())));
    let lines = [line(), line(), line()];
    for (number, line) in lines.iter().enumerate() {
        for (author, line) in [(&mate, &line[..]), (&ada, "A sound entry.\n")] {
            author.append(&number.to_string(), line).await.unwrap();
            text += line;
            ada.shows(&text).await;
            mate.shows(&text).await;
        }
    }
    mate.stop();
    ada.stop();
    ada.start().await;
    destroy(&mut ada, &lines[1][..32]);
    ada.start().await;
    let restores = async || ada.output("restore-council --reason lost --yes", "").status.success().then_some(());
    until("it has a council", restores).await;
    until("it is given up", async || ada.output("give-up log", "").status.success().then_some(())).await;
    assert!(ada.read("log").await.unwrap().text.starts_with("Three years.\n"));
}

#[tokio::test]
async fn neither_the_doctor_nor_an_export_passes_off_what_is_left_of_a_document_as_whole() {
    let mut ada = alone_and_damaged().await;
    assert!(String::from_utf8_lossy(&ada.output("export new", "").stderr).contains("log is damaged here"));
    ada.stop();
    ada.refuses("doctor", "the folder is damaged");
    assert!(String::from_utf8_lossy(&ada.output("doctor", "").stdout).contains("\"log\" may lack text"));
}

/// The shore, whose "readings" are damaged, and a ship that was put back from a copy that has `old_readings`.
async fn an_old_disk_beside_a_damaged_one(old_readings: Option<&str>) -> [Station; 2] {
    let [mut shore, mut ship, mut camp] = fleet(["shore", "ship", "camp"], "Day 1.\n").await;
    shore.says("voters shore camp");
    hears_of(&shore, &["shore", "camp"]).await;
    if let Some(text) = old_readings {
        write(&ship, "readings", text).await;
        ship.reaches("everyone has it", |status| status.reach == Reach::Everyone).await;
    }
    keep_a_copy(&mut ship).await;
    let readings = hex(&random::<3000>());
    write(&shore, "readings", &readings).await;
    shore.append("2", "Day 2.\n").await.unwrap();
    shore.reaches("everyone has it", |status| status.reach == Reach::Everyone).await;
    ship.stop();
    camp.stop();
    shore.stop();
    shore.start().await;
    destroy(&mut shore, &readings[..32]);
    shore.start().await;
    fs::remove_dir_all(ship.path("peer")).unwrap();
    copy(&ship, "old", "peer");
    ship.start().await;
    ship.shows("Day 1.\nDay 2.\n").await;
    until("it lists", async || ship.output("ls", "").status.success().then_some(())).await;
    [shore, ship]
}

#[tokio::test]
async fn an_old_disk_lists_and_exports_the_rest_if_its_neighbour_cannot_send_one_document() {
    let [_shore, ship] = an_old_disk_beside_a_damaged_one(None).await;
    // If a stall of the machine has broken the contact, its return makes the ship wait once more.
    let finds = async || String::from_utf8_lossy(&ship.output("search Day", "").stdout).contains("log").then_some(());
    until("it searches", finds).await;
    let exported = until("it exports", async || {
        ship.output("export backup", "");
        fs::read_to_string(ship.path("backup/log")).ok()
    });
    assert_eq!(exported.await, "Day 1.\nDay 2.\n");
}

#[tokio::test]
async fn an_old_disk_searches_the_others_and_names_the_document_that_nobody_can_send_the_rest_of() {
    let [_shore, ship] = an_old_disk_beside_a_damaged_one(Some("None yet. ")).await;
    // Whenever a stall of the machine breaks the contact, the ship is alone, and rightly answers from what it has.
    until("it searches the rest, names the readings, and answers nothing from them", async || {
        let (search, cat) = (ship.output("search Day", ""), ship.output("cat readings", ""));
        assert!(!cat.status.success() || String::from_utf8_lossy(&cat.stderr).contains("may be old"), "{cat:?}");
        let is_so = search.status.success()
            && String::from_utf8_lossy(&search.stdout).contains("Day 1.")
            && String::from_utf8_lossy(&search.stderr).contains("waits for the rest of readings")
            // A script that does not know of `unread` must not take that for a match, nor the answer for whole.
            && ship.client().get::<serde_json::Value>("/v1/search?q=Day").await.is_err()
            && !cat.status.success();
        is_so.then_some(())
    })
    .await;
}
