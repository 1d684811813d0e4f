//! Names and the trash, through the API and the commands.

use crate::api::Socket;
use crate::files::write;
use crate::station::{Station, code, fleet, found, until};
use driftline::client::document_path;
use driftline::http::documents::{Created, Listed};
use driftline::http::names::Trashed;
use driftline_node::problem::Code;
use serde_json::{Value, json};
use std::io::Write;
use std::process::Stdio;

async fn names(station: &Station) -> Vec<String> {
    station.client().get::<Vec<Listed>>("/v1/docs").await.unwrap().into_iter().map(|doc| doc.name).collect()
}

async fn rename(station: &Station, id: &str, doc: &str, to: &str) -> anyhow::Result<Value> {
    station.client().post(&format!("{}/rename", document_path(doc)), &json!({ "id": id, "to": to })).await
}

async fn create(station: &Station, name: &str) -> anyhow::Result<Created> {
    station.client().put(&document_path(name), &()).await
}

async fn reads(station: &Station, doc: &str, text: &str) {
    until(&format!("{doc} reads {text:?}"), async || station.read(doc).await.ok().filter(|it| it.text == text)).await;
}

#[tokio::test]
async fn retries_take_effect_once_though_the_name_has_been_used_again_and_the_peer_killed() {
    let [mut ada, bo] = fleet(["ada", "bo"], "Day 1.").await;
    let saved = ada.append("entry", " Fog.").await.unwrap();
    let renamed = rename(&ada, "1", "log", "old").await.unwrap();
    assert_eq!(code(ada.read("log").await), Code::NoSuchDocument);
    write(&ada, "log", "Anew.").await;
    ada.kill();
    ada.start().await;
    assert_eq!(rename(&ada, "1", "log", "old").await.unwrap(), renamed);
    assert_eq!(ada.append("entry", " Fog.").await.unwrap().ids, saved.ids);
    assert_eq!(code(rename(&ada, "2", "log", "old").await), Code::NameTaken);
    for station in [&ada, &bo] {
        reads(station, "old", "Day 1. Fog.").await;
        reads(station, "log", "Anew.").await;
    }
}

#[tokio::test]
async fn a_socket_and_a_logger_stay_with_their_document() {
    let [ada] = fleet(["ada"], "").await;
    let mut logger = ada.command("append log").stdin(Stdio::piped()).spawn().unwrap();
    let mut instrument = logger.stdin.take().unwrap();
    writeln!(instrument, "-18").unwrap();
    ada.shows("-18\n").await;
    let mut socket = Socket::open(&ada, "/v1/docs/log/live");
    let identity = socket.next("text")["identity"].as_str().unwrap().to_owned();
    ada.says("mv log old");
    write(&ada, "log", "Anew.").await;
    while socket.next("state")["name"] != "old" {}

    writeln!(instrument, "-19").unwrap();
    drop(instrument);
    assert!(logger.wait().unwrap().success());
    let change = socket.next("change");
    assert_eq!([&change["doc"], &change["patches"]], [&json!("log"), &json!([[4, 0, "-19\n"]])]);
    socket.send(json!({"type": "append", "id": "typed", "text": "Calm."}));
    reads(&ada, &identity, "-18\n-19\nCalm.").await;
    ada.shows("Anew.").await;
}

#[tokio::test]
async fn new_names_must_be_told_apart_and_old_odd_ones_stay_in_reach() {
    let odd = ["./log", "Log", "cafe\u{301}", "caf\u{e9}", "de\u{301}pot", "log"];
    let [mut ada] = found(["ada"], odd.map(|name| (name.into(), name.into())).into());
    ada.start().await;
    for name in odd {
        assert_eq!(create(&ada, name).await.unwrap().name, name);
        reads(&ada, name, name).await;
    }
    reads(&ada, "d\u{e9}pot", "de\u{301}pot").await;
    for name in [".", "..", "/log", "log ", "manuals/", "a//b", "a/../log", "\u{1f}names", "a\u{1f}b"] {
        assert_eq!(code(create(&ada, name).await), Code::BadName, "{name:?}");
        assert_eq!(code(rename(&ada, "1", "log", name).await), Code::BadName, "{name:?}");
    }
    for name in ["LOG", "l\u{43e}g", "lo\u{ad}g"] {
        assert_eq!(code(create(&ada, name).await), Code::NameTaken, "{name:?}");
    }
    assert_eq!(names(&ada).await, odd);
    for name in ["i\u{302}le", "\u{ee}le"] {
        assert_eq!(create(&ada, name).await.unwrap().name, "\u{ee}le");
    }
    ada.says("mv ./log plain");
    ada.says("mv plain Plain");
    reads(&ada, "Plain", "./log").await;
}

#[tokio::test]
async fn folders_are_moved_trashed_restored_and_emptied_by_commands() {
    let [ada, bo] = fleet(["ada", "bo"], "Day 1.").await;
    write(&ada, "manuals/winch.md", "Grease it.").await;
    ada.says("mv log manuals");
    assert!(ada.says("mv manuals ship/").contains("2 documents"));
    assert_eq!(names(&ada).await, ["ship/manuals/log", "ship/manuals/winch.md"]);
    ada.says("mv ship/manuals/log /");
    ada.refuses("rm ship", "--recursive");
    ada.refuses("mv sheep fold", "no such document");
    ada.says("rm -r ship");
    assert!(!ada.says("search Grease").contains("winch"));

    let trash = async || bo.client().get::<Vec<Trashed>>("/v1/trash").await.unwrap();
    let trashed = until("it is in the trash", async || trash().await.pop()).await;
    assert_eq!((&*trashed.name, &*trashed.by), ("ship/manuals/winch.md", "ada"));
    bo.says("trash restore ship");
    reads(&ada, "ship/manuals/winch.md", "Grease it.").await;

    ada.says("rm ship/manuals/winch.md");
    ada.refuses("trash empty", "--yes");
    ada.says("trash empty --yes");
    reads(&bo, &trashed.identity, "").await;
    bo.reaches("its markers have gone", |status| status.markers == 0).await;
    assert_eq!((names(&bo).await, trash().await.len()), (vec!["log".into()], 0));
    bo.refuses("trash restore ship", "not in the trash");
}

#[tokio::test]
async fn an_edit_at_sea_to_a_trashed_document_is_warned_of() {
    let [ada, mut ship] = fleet(["ada", "ship"], "Day 1.").await;
    ship.stop();
    ship.start_at_sea(["ada"]).await;
    ship.append("entry", " Soundings.").await.unwrap();
    ada.says("rm log");
    ship.stop();
    ship.start().await;
    until("it is listed", async || ada.says("trash").contains("edited after it was deleted").then_some(())).await;
    assert!(ada.says("status").contains("`driftline collisions`") && ada.says("collisions").contains("ada deleted it"));
    assert!(ada.says("trash empty --yes").contains("These stay"));
    ada.says("trash restore log");
    ada.shows("Day 1. Soundings.").await;
}

#[tokio::test]
async fn a_retry_by_name_is_known_after_any_number_of_renames() {
    let [mut ada] = fleet(["ada"], "Day 1.").await;
    ada.says("mv log today");
    let entry = json!({ "id": "entry", "text": " Fog." });
    let saved: Value = ada.client().post("/v1/docs/today/append", &entry).await.unwrap();
    ada.says("mv today old");
    ada.says("mv old archive/");
    write(&ada, "today", "Anew.").await;
    ada.kill();
    ada.start().await;
    assert_eq!(ada.client().post::<Value>("/v1/docs/today/append", &entry).await.unwrap(), saved);
    reads(&ada, "today", "Anew.").await;
}

#[tokio::test]
async fn a_name_that_a_collision_passes_on_misleads_neither_a_retry_nor_rm() {
    let [ada, mut ship] = fleet(["ada", "ship"], "Day 1.").await;
    ship.stop();
    ship.start_at_sea(["ada"]).await;
    ship.says("mv log plan");
    create(&ada, "plan").await.unwrap();
    let entry = json!({ "id": "entry", "text": "Sail." });
    let saved: Value = ada.client().post("/v1/docs/plan/append", &entry).await.unwrap();
    ship.stop();
    ship.start().await;
    reads(&ada, "plan (2)", "Sail.").await;
    assert_eq!(ada.client().post::<Value>("/v1/docs/plan/append", &entry).await.unwrap(), saved);
    reads(&ada, "plan", "Day 1.").await;

    assert!(ada.command("rm plan").arg("plan (2)").output().unwrap().status.success());
    assert_eq!(names(&ada).await, [""; 0]);
}

#[tokio::test]
async fn the_retry_of_a_rename_moves_no_other_document_after_a_lost_disk() {
    let [ada, mut bo] = fleet(["ada", "bo"], "Day 1.").await;
    rename(&bo, "1", "log", "old").await.unwrap();
    reads(&ada, "old", "Day 1.").await;
    ada.says("mv old older");
    write(&ada, "log", "Anew.").await;
    bo.stop();
    std::fs::remove_dir_all(bo.folder.data()).unwrap();
    bo.start().await;
    until("it is answered", async || rename(&bo, "1", "log", "old").await.ok()).await;
    reads(&bo, "log", "Anew.").await;
}

#[tokio::test]
async fn a_rename_that_crosses_an_emptying_is_not_said_to_have_kept_the_text() {
    let [ada, mut ship] = fleet(["ada", "ship"], "Day 1.").await;
    ship.stop();
    ship.start_at_sea(["ada"]).await;
    ship.says("mv log kept");
    ada.says("rm log");
    ada.says("trash empty --yes");
    ship.stop();
    ship.start().await;
    until("it is listed", async || ada.says("collisions").contains("its text may be gone").then_some(())).await;
}

#[tokio::test]
async fn a_salvage_has_the_names_that_a_retired_peer_gave_at_sea() {
    let [ada, mut ship] = fleet(["ada", "ship"], "Day 1.").await;
    ada.says("voters ada");
    crate::council::hears_of(&ada, &["ada"]).await;
    ship.stop();
    ship.start_at_sea(["ada"]).await;
    ship.says("mv log kept");
    ada.says("retire ship");
    ship.stop();
    ship.start().await;
    until("it hears", async || ship.says("reports").contains("/names").then_some(())).await;
    ship.stop();
    ship.says(&format!("doctor --salvage {}", ship.path("out").display()));
    assert_eq!(std::fs::read_to_string(ship.path("out/kept")).unwrap(), "Day 1.");
}
