//! `doctor` finds damage, and takes the text out of a folder that cannot run.

use crate::damage::{flip, places_of};
use crate::station::{Station, fleet, found, until};
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;

const MANUAL: &str = "Close the sea cocks first. Then start the bilge pump.";

/// Stopped, with a manual in a base and three edits in a journal.
async fn stopped() -> Station {
    let documents = [("ship/manual", MANUAL), ("log", "")].map(|(name, text)| (name.into(), text.into()));
    let [mut ada, _away] = found(["ada", "bo"], documents.into());
    ada.start().await;
    for day in 1..=3 {
        ada.append(&day.to_string(), &format!("Day {day} was calm. ")).await.unwrap();
    }
    ada.refuses("doctor", "stop it first");
    ada.stop();
    ada
}

fn diagnosis(station: &Station) -> String {
    let output = station.output("doctor", "");
    assert_eq!(output.status.code(), Some(1));
    String::from_utf8(output.stdout).unwrap()
}

fn files(station: &Station) -> BTreeMap<OsString, Vec<u8>> {
    let files = fs::read_dir(station.folder.data()).unwrap().map(Result::unwrap);
    files.map(|file| (file.file_name(), fs::read(file.path()).unwrap())).collect()
}

fn salvaged(station: &Station, file: &str) -> String {
    fs::read_to_string(station.path("out").join(file)).unwrap()
}

#[tokio::test]
async fn it_names_damage_that_the_next_start_mends_and_changes_nothing() {
    let mut ada = stopped().await;
    assert_eq!(ada.says("doctor"), "All is sound: 2 documents.\n");
    flip(&ada, "blobs.redb", "Day 2");
    fs::write(ada.folder.data().join("format"), "?").unwrap();
    fs::write(ada.folder.path().join("key"), [0; 65]).unwrap();
    let (before, said) = (files(&ada), diagnosis(&ada));
    for part in ["`key`", "`format`", "`blobs.redb` is damaged in", "Nothing is lost"] {
        assert!(said.contains(part), "{said}");
    }
    assert!(files(&ada) == before);
    ada.start().await;
    ada.stop();
    assert_eq!(ada.says("doctor"), "All is sound: 2 documents.\n");
}

#[tokio::test]
async fn it_is_not_misled_by_a_file_called_log_and_names_settings_that_stop_a_start() {
    let ada = stopped().await;
    fs::write(ada.folder.path().join("log"), "What `driftline run` printed.").unwrap();
    assert_eq!(ada.says("doctor"), "All is sound: 2 documents.\n");
    fs::write(ada.folder.path().join("api-token"), "short").unwrap();
    assert!(diagnosis(&ada).contains("api-token"));
    fs::write(ada.folder.path().join("config.toml"), "name < \"ada\"").unwrap();
    assert!(diagnosis(&ada).contains("config.toml"));
}

#[tokio::test]
async fn it_salvages_what_damage_has_left_from_a_folder_with_no_key() {
    let ada = stopped().await;
    for file in ["key", "key.spare", "config.toml", "data/blobs.parity"] {
        fs::remove_file(ada.folder.path().join(file)).unwrap();
    }
    ["Day 2", "sea cocks"].into_iter().for_each(|text| flip(&ada, "blobs.redb", text));
    let said = diagnosis(&ada);
    assert!(said.contains("recent edits to \"log\"") && said.contains("older text of \"ship/manual\""), "{said}");
    fs::create_dir(ada.path("out")).unwrap();
    fs::write(ada.path("out/log"), "An export.").unwrap();
    ada.refuses("doctor --salvage out", "the folder is damaged");
    assert_eq!(salvaged(&ada, "log"), "An export.");
    assert_eq!(salvaged(&ada, "log (2)"), "Day 1 was calm. Day 3 was calm. ");
    assert!(salvaged(&ada, "lost+found/log.fragments").contains("ay 2 was calm."));
    assert!(salvaged(&ada, "lost+found/ship/manual.fragments").contains("first. Then start the bilge pump."));
}

#[tokio::test]
async fn it_salvages_a_table_that_was_set_aside_and_that_redb_cannot_open() {
    let [mut ada, _bo] = fleet(["ada", "bo"], MANUAL).await;
    ada.stop();
    fs::remove_file(ada.folder.data().join("blobs.parity")).unwrap();
    places_of(&ada, "blobs.redb", MANUAL).0.write_all_at(&[0; 4096], 0).unwrap();
    ada.start().await;
    ada.shows(MANUAL).await;
    ada.stop();
    let [old] = &driftline_node::disk::set_aside_beside(&ada.folder.data())[..] else { panic!("one table is kept") };
    assert!(ada.says("doctor --salvage out").contains("aside"));
    assert_eq!(salvaged(&ada, "log"), MANUAL);
    let kept = format!("lost+found/{}/blobs.redb.fragments", old.file_name().unwrap().display());
    assert!(salvaged(&ada, &kept).contains(MANUAL));

    let mut doctor = Command::new(env!("CARGO_BIN_EXE_driftline"));
    let output = doctor.args(["doctor", "--salvage"]).arg(ada.path("out")).arg("--dir").arg(old).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(salvaged(&ada, "lost+found/blobs.redb.fragments").contains(MANUAL));
}

#[tokio::test]
async fn it_salvages_refused_text_as_its_author_last_saw_it() {
    let [ada, bo, cy, mut ship, mut mate] = fleet(["ada", "bo", "cy", "ship", "mate"], "Day 1. ").await;
    ada.says("voters ada bo cy");
    crate::council::hears_of(&ada, &["ada", "bo", "cy"]).await;
    let mut shore = [ada, bo, cy];
    shore.iter_mut().for_each(Station::stop);
    ship.append("1", "Depth 45 m").await.unwrap();
    let correction = serde_json::json!({"id": "2", "patches": [[13, 2, "54"]]});
    ship.client().post::<serde_json::Value>("/v1/docs/log/edits", &correction).await.unwrap();
    mate.shows("Day 1. Depth 54 m").await;
    ship.stop();
    mate.stop();
    for voter in &mut shore {
        voter.start().await;
    }
    shore[0].says("revoke ship");
    mate.start().await;
    until("it reports", async || mate.says("reports").contains("Depth 54 m").then_some(())).await;
    mate.stop();
    mate.says("doctor --salvage out");
    assert_eq!(salvaged(&mate, "lost+found/log.reported"), "Depth 54 m");
}
