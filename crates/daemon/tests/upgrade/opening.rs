//! Each kept folder opens whole, and what it had not sent is delivered.

use crate::kept::{Kept, format_of, run, says_the_same, texts};
use crate::station::{Station, until};
use driftline::http::conflicts::Conflict;
use driftline_node::disk;
use driftline_protocol::api::{Reach, State};
use serde_json::Value;
use std::fs;
use std::path::Path;
use std::process::Command;

#[tokio::test]
async fn each_folder_opens_by_itself_with_every_text_report_and_loss() {
    for kept in ["fleet", "lone"].into_iter().flat_map(Kept::all) {
        for name in kept.facts.peers.keys() {
            let mut station = kept.station(name);
            // The second start finds what the first has converted.
            for _ in 0..2 {
                station.start().await;
                assert!(!station.status().await.reads_wait, "{name} takes its disk for a copy");
                kept.assert_whole(&station).await;
                station.kill();
                assert_eq!(format_of(&station), disk::FORMAT);
            }
            station.says("doctor");
        }
    }
}

#[tokio::test]
async fn every_unsent_edit_is_delivered_and_a_file_changed_under_an_old_base_imports() {
    for kept in Kept::all("fleet") {
        let mut stations = kept.stations();
        for station in stations.values_mut() {
            station.start().await;
        }
        for (name, station) in &stations {
            station
                .reaches(&format!("{name} has sent all, and cleaned up"), |it| {
                    (it.state, it.reach, it.stranded, it.markers) == (State::Member, Reach::Everyone, 0, 0)
                        && it.confirmed
                })
                .await;
        }
        for (&name, station) in &stations {
            assert_eq!(until("it reads", async || texts(station).await).await, kept.facts.together, "{name}");
            station.reaches("nothing waits, as it would after a fork", |it| it.waits.is_empty()).await;
            let then = &kept.facts.peers[name].answers;
            assert!(says_the_same(&then["losses"], &station.client().get("/v1/losses").await.unwrap()), "{name}");
            let mut expected = outcomes(then["reports"].as_array().unwrap());
            expected.extend(
                match name {
                    "ship" => &["ship-1 moved", "ship-2 already-gone"][..],
                    "mate" => &["mate-1 exact", "mate-2 exact"],
                    "stray" => &["stray-1 moved"],
                    _ => &[],
                }
                .iter()
                .map(|it| it.to_string()),
            );
            let is_final = |reports: &Vec<Value>| reports.iter().all(|it| it["provisional"] == false);
            let reports = until("its reports are final", async || {
                station.client().get("/v1/reports").await.ok().filter(is_final)
            });
            assert_eq!(outcomes(&reports.await), expected);
        }

        let (ada, ship) = (&stations["ada"], &stations["ship"]);
        ada.says(&format!("import {}", kept.path("export").display()));
        let mut expected = kept.facts.together.clone();
        expected.entry("manuals/engine.md".into()).and_modify(|text| *text = text.replace("80 Nm", "85 Nm"));
        expected.entry(".profile".into()).and_modify(|text| *text += "Changed as a file.\n");
        expected.insert("added.md".into(), "Added as a file.\n".into());
        assert_eq!(texts(ada).await.unwrap(), expected);
        until("the ship has that too", async || texts(ship).await.filter(|texts| *texts == expected)).await;
    }
}

/// `killed` has deleted the line of day 11, and told nobody. The first release made no seals.
#[tokio::test]
async fn an_unsent_edit_that_meets_a_correction_is_a_conflict() {
    for kept in Kept::all("fleet") {
        let mut stations = kept.stations();
        for name in ["ada", "bo", "cy"] {
            stations.get_mut(name).unwrap().start().await;
        }
        let ada = &stations["ada"];
        ada.reaches("it is in contact", |it| it.confirmed).await;
        let position = ada.read("log.md").await.unwrap().text.find("wind 21 kn").unwrap() + "wind 2".len();
        let correction = serde_json::json!({"id": "correction", "patches": [[position, 1, "5"]]});
        ada.client().post::<Value>("/v1/docs/log.md/edits", &correction).await.unwrap();
        stations.get_mut("killed").unwrap().start().await;
        let is_killeds = |it: &Conflict| it.text.contains("5Day") && it.sides.iter().any(|it| it.author == "killed");
        until("the conflict has the side that was unsent", async || {
            stations["bo"].client().get::<Vec<Conflict>>("/v1/conflicts").await.ok()?.into_iter().find(is_killeds)
        })
        .await;
    }
}

fn outcomes(reports: &[Value]) -> Vec<String> {
    let word = |value: &Value| value.as_str().unwrap_or_default().to_owned();
    let mut all = Vec::from_iter(reports.iter().map(|it| format!("{} {}", word(&it["id"]), word(&it["outcome"]))));
    all.sort();
    all
}

/// A lone voter decides nothing on a copy of its disk.
#[tokio::test]
async fn a_lone_voter_goes_on_deciding_and_honours_an_old_ticket() {
    for kept in Kept::all("lone") {
        let (mut solo, mut newcomer) = (kept.station("solo"), Station::new("newcomer"));
        solo.start().await;
        let (ticket, own) = (kept.facts.ticket.as_ref().unwrap(), &newcomer.settings);
        newcomer.says(&format!("join {ticket} --name newcomer --site far --listen {} --http {}", own.listen, own.http));
        let mut settings = newcomer.folder.settings().unwrap();
        (settings.addresses, settings.mdns) = ([("solo".into(), solo.settings.listen.to_string())].into(), false);
        newcomer.folder.save_settings(&settings).unwrap();
        newcomer.start().await;
        until("it has joined", async || texts(&newcomer).await.filter(|texts| *texts == kept.facts.together)).await;
        let is_upgraded = |line: &str| line.starts_with("solo") && line.contains(env!("CARGO_PKG_VERSION"));
        until("it knows the other's version", async || newcomer.says("members").lines().any(is_upgraded).then_some(()))
            .await;
    }
}

#[tokio::test]
async fn an_old_folder_that_was_copied_is_still_a_copy() {
    for kept in Kept::all("lone") {
        let mut solo = kept.station("solo");
        fs::rename(solo.folder.path(), solo.path("original")).unwrap();
        run(Command::new("cp").arg("-a").arg(solo.path("original")).arg(solo.folder.path()));
        solo.start().await;
        kept.assert_whole(&solo).await;
        until("it says so", async || solo.says("status").contains("restore-council").then_some(())).await;
    }
}

#[test]
fn the_doctor_reads_and_salvages_an_old_folder_and_leaves_it_as_it_is() {
    for kept in Kept::all("fleet") {
        for (name, seen) in &kept.facts.peers {
            let station = kept.station(name);
            run(Command::new("cp").arg("-a").arg(station.folder.path()).arg(station.path("before")));
            station.says("doctor --salvage salvage");
            let salvaged = contents(&station.path("salvage"));
            for (doc, text) in &seen.texts {
                assert!(salvaged.contains(text), "{name}'s {doc}");
            }
            run(Command::new("diff").arg("-r").arg(station.path("before")).arg(station.folder.path()));
        }
    }
}

fn contents(path: &Path) -> Vec<String> {
    match fs::read_dir(path) {
        Ok(folder) => folder.flat_map(|entry| contents(&entry.unwrap().path())).collect(),
        Err(_) => vec![fs::read_to_string(path).unwrap()],
    }
}

#[test]
fn a_newer_builds_folder_is_refused_untouched() {
    let (solo, newer) = (Kept::all("lone").pop().unwrap().station("solo"), disk::FORMAT + 1);
    let line = format!("{newer} {:08x}\n", crc32fast::hash(&newer.to_le_bytes()));
    fs::write(solo.folder.data().join("format"), line).unwrap();
    // A start would put back a spare, if it took a newer build's settings for damaged ones.
    let config = solo.folder.path().join("config.toml");
    fs::write(&config, format!("a_later_setting = true\n{}", fs::read_to_string(&config).unwrap())).unwrap();
    run(Command::new("cp").arg("-a").arg(solo.folder.path()).arg(solo.path("before")));
    for line in ["run", "doctor", "doctor --salvage salvage"] {
        solo.refuses(line, &format!("has format {newer}"));
    }
    run(Command::new("diff").arg("-r").arg(solo.path("before")).arg(solo.folder.path()));
}
