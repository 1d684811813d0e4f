//! Earlier versions, through the API and the commands.

use crate::station::{Station, code, fleet, found, until};
use driftline::client::document_path;
use driftline::http::documents::{Listed, Saved};
use driftline::http::history::{Changes, EarlierText, EarlierVersion, PartKind};
use driftline_node::problem::Code;
use serde_json::{Value, json};
use std::fs;
use std::path::Path;
use std::time::Duration;

pub async fn edit(station: &Station, doc: &str, position: usize, deleted: usize, text: &str) {
    let edit = json!({ "id": format!("{:x}", rand::random::<u64>()), "patches": [[position, deleted, text]] });
    station.client().post::<Saved>(&format!("{}/edits", document_path(doc)), &edit).await.unwrap();
}

pub async fn versions(station: &Station) -> Vec<EarlierVersion> {
    station.client().get("/v1/docs/log/versions").await.unwrap()
}

/// Each with its authors, oldest first.
pub async fn story(station: &Station) -> Vec<String> {
    try_story(station).await.unwrap()
}

/// It fails if an erasure comes between the list of versions and the reading of one.
pub async fn try_story(station: &Station) -> anyhow::Result<Vec<String>> {
    let mut all = Vec::new();
    for EarlierVersion { id, authors, .. } in versions(station).await.into_iter().rev() {
        let found: EarlierText = station.client().get(&format!("/v1/docs/log/versions/{id}")).await?;
        all.push(format!("{}: {}", authors.join(" "), found.text));
    }
    Ok(all)
}

pub async fn is_cleaned_up(station: &Station) {
    station.reaches("its markers have gone", |status| status.markers == 0).await;
}

/// With a few milliseconds on each side in which nothing happens.
pub async fn this_moment() -> String {
    tokio::time::sleep(Duration::from_millis(20)).await;
    let now = jiff::Timestamp::now().to_string();
    tokio::time::sleep(Duration::from_millis(20)).await;
    now
}

pub fn has(folder: &Path, secret: &str) -> bool {
    let is_in =
        |it: &[u8]| memchr::memmem::find(it, secret.as_bytes()).is_some() || !packed_places(it, secret).is_empty();
    let mut files = fs::read_dir(folder).into_iter().flatten().flatten();
    files.any(|file| fs::read(file.path()).is_ok_and(|it| is_in(&it)))
}

/// Where the compressed frames begin that have this text.
pub fn packed_places(bytes: &[u8], text: &str) -> Vec<usize> {
    let has_it = |&at: &usize| {
        let mut plain = Vec::new();
        let mut frame = zstd::Decoder::with_buffer(&bytes[at..]).unwrap().single_frame();
        let _a_part_counts_too = std::io::Read::read_to_end(&mut frame, &mut plain);
        memchr::memmem::find(&plain, text.as_bytes()).is_some()
    };
    memchr::memmem::find_iter(bytes, &zstd::zstd_safe::MAGICNUMBER.to_le_bytes()).filter(has_it).collect()
}

#[tokio::test]
async fn who_deleted_a_word_is_known_after_cleanup_and_a_kill_and_it_is_put_back_among_later_work() {
    let [ada, bo, mut cy] = fleet(["ada", "bo", "cy"], "Do not open valve 3.\n").await;
    edit(&bo, "log", 3, 4, "").await;
    ada.shows("Do open valve 3.\n").await;
    ada.append("later", "Grease the winch.\n").await.unwrap();
    cy.shows("Do open valve 3.\nGrease the winch.\n").await;
    let expected =
        ["ada: Do not open valve 3.\n", "bo: Do open valve 3.\n", "ada: Do open valve 3.\nGrease the winch.\n"];
    assert_eq!(story(&cy).await, expected);
    let ids = Vec::from_iter(versions(&cy).await.into_iter().map(|it| it.id));
    is_cleaned_up(&cy).await;
    assert_eq!(story(&cy).await, expected);
    cy.kill();
    cy.start().await;
    until("it answers", async || cy.read("log").await.ok()).await;
    assert_eq!(story(&cy).await, expected);
    assert!(ids.iter().all(|id| cy.says("history log").contains(id)));

    let said = cy.says(&format!("diff log --version {}", ids[1]));
    assert!(
        said.contains("# bo deleted \"not\"") && said.contains("- Do not open valve 3.\n+ Do open valve 3."),
        "{said}"
    );
    cy.refuses(&format!("diff log --from {} --to {}", ids[0], ids[1]), "give the older first");
    cy.refuses(&format!("diff log --since 2999-01-01T00:00:00Z --to {}", ids[1]), "give the older first");
    let deletion = said.split("--deletion ").nth(1).unwrap().split(')').next().unwrap();
    for _ in 0..2 {
        cy.says(&format!("restore log --deletion {deletion}"));
        cy.shows("Do not open valve 3.\nGrease the winch.\n").await;
    }

    let request = json!({ "id": "back", "version": ids[2] });
    let saved: Value = cy.client().post("/v1/docs/log/restore", &request).await.unwrap();
    cy.append("after", "Calm.").await.unwrap();
    assert_eq!(cy.client().post::<Value>("/v1/docs/log/restore", &request).await.unwrap(), saved);
    bo.shows("Do not open valve 3.\nCalm.").await;
    assert_eq!(cy.says(&format!("history log --version {}", ids[1])), "Do open valve 3.\n");
    for id in ["0", "17", "nonsense", "ffffffffffff"] {
        assert_eq!(code(cy.client().get::<Value>(&format!("/v1/docs/log/versions/{id}")).await), Code::NoSuchVersion);
    }
    cy.refuses("restore --all --before yesterday", "is not a time");
    assert!(cy.command("restore --all").arg("--before=2999-01-04 10:31 UTC").output().unwrap().status.success());
}

#[tokio::test]
async fn a_deletion_is_put_back_only_in_its_own_document() {
    let [mut ada] = found(["ada"], vec![("a".into(), "Open valve 3.".into()), ("b".into(), "Shut valve 4.".into())]);
    ada.start().await;
    ada.reaches("it has caught up", |status| status.confirmed).await;
    let before = this_moment().await;
    for doc in ["a", "b"] {
        edit(&ada, doc, 0, 5, "").await;
    }
    let Changes { parts } = ada.client().get(&format!("/v1/docs/a/changes?since={before}")).await.unwrap();
    let deletion = parts[0].deletion.as_ref().unwrap();
    ada.refuses(&format!("restore b --deletion {deletion}"), "no such deletion in that document");
    ada.says(&format!("restore a --deletion {deletion}"));
    assert_eq!([ada.says("cat a"), ada.says("cat b")], ["Open valve 3.", "valve 4."]);
}

#[tokio::test]
async fn what_has_changed_since_the_last_look_is_shown_once() {
    let [ada, bo] = fleet(["ada", "bo"], "Day 1.\n").await;
    assert!(ada.says("diff log --unseen").contains("+ Day 1."));
    bo.append("entry", "Day 2.\n").await.unwrap();
    ada.shows("Day 1.\nDay 2.\n").await;
    let Changes { parts } = ada.client().get("/v1/docs/log/changes?seen=last").await.unwrap();
    let parts = Vec::from_iter(parts.iter().map(|it| (it.kind, it.author.as_deref(), it.text.as_str())));
    assert_eq!(parts, [(PartKind::Same, None, "Day 1.\n"), (PartKind::Added, Some("bo"), "Day 2.\n")]);
    assert!(ada.says("diff log --unseen").contains("  Day 1.\n# bo typed"));
    assert_eq!(ada.says("diff log --unseen"), "No changes.\n");
}

async fn wipe_and_restore(count: usize) {
    let text = |number: usize| {
        format!("Manual {number}.\n{}", "Check the oil, and note the hours.\n".repeat(1 + number % 200))
    };
    let names = Vec::from_iter((0..count).map(|number| format!("manuals/{number:04}")));
    let mut stations =
        found(["ada", "bo", "cy"], names.iter().enumerate().map(|(at, it)| (it.clone(), text(at))).collect());
    for station in &mut stations {
        station.start().await;
    }
    let [ada, bo, cy] = &stations;
    let bytes = async |station: &Station| {
        let listed: Vec<Listed> = station.client().get("/v1/docs").await.ok()?;
        Some(listed.iter().map(|it| it.live_bytes as usize).sum::<usize>())
    };
    for station in &stations {
        station.reaches("it has caught up", |status| status.confirmed).await;
    }
    let before = this_moment().await;
    for (number, name) in names.iter().enumerate() {
        edit(bo, name, 0, text(number).len(), "").await;
    }
    bo.says("rm manuals/0001");
    assert!(bo.output("append new", "Written since.").status.success());
    for station in &stations {
        until("all are empty", async || bytes(station).await.filter(|&it| it == "Written since.".len())).await;
        is_cleaned_up(station).await;
    }

    let plan = cy.says(&format!("restore --all --before {before}"));
    assert!(
        plan.contains("would restore") && plan.contains("out of the trash") && plan.contains("left alone"),
        "{plan}"
    );
    assert_eq!(bytes(cy).await, Some("Written since.".len()));
    let began = std::time::Instant::now();
    cy.says(&format!("restore --all --before {before} --yes"));
    println!("{count} documents were restored in {:?}", began.elapsed());
    for station in [ada, bo] {
        for (number, name) in names.iter().enumerate() {
            until("its text is back", async || station.read(name).await.ok().filter(|it| it.text == text(number)))
                .await;
        }
        assert_eq!(station.read("new").await.unwrap().text, "Written since.");
    }
    println!("and were everywhere after {:?}", began.elapsed());
    assert!(ada.says(&format!("restore --all --before {before} --yes")).contains("Restored 0 documents"));
}

#[tokio::test]
async fn one_command_on_another_peer_brings_back_every_emptied_document_after_cleanup() {
    wipe_and_restore(40).await;
}

#[tokio::test]
#[ignore = "takes a minute"]
async fn so_it_does_for_two_thousand() {
    wipe_and_restore(2000).await;
}

#[tokio::test]
async fn two_people_who_restore_alike_while_apart_end_with_one_text() {
    let text = "Do not open valve 3.\nGrease the winch.\n";
    let [ada, mut ship] = fleet(["ada", "ship"], text).await;
    edit(&ada, "log", 0, text.len(), "").await;
    ship.shows("").await;
    ship.stop();
    ship.start_at_sea(["ada"]).await;
    for station in [&ada, &ship] {
        station.says(&format!("restore log --version {}", versions(station).await[1].id));
        station.shows(text).await;
    }
    ship.stop();
    ship.start().await;
    until("both restores have met", async || (versions(&ada).await.len() > 3).then_some(())).await;
    for station in [&ada, &ship] {
        station.shows(text).await;
        station.reaches("no conflict is left", |status| status.conflicts == 0).await;
    }
}

#[tokio::test]
async fn a_secret_is_erased_everywhere_even_on_a_ship_that_was_away() {
    let [ada, bo, mut ship] = fleet(["ada", "bo", "ship"], "Day 1.\n").await;
    bo.append("leak", "The password is hunter2.\n").await.unwrap();
    ship.shows("Day 1.\nThe password is hunter2.\n").await;
    until("it is in the history", async || has(&ship.folder.history(), "hunter2").then_some(())).await;
    ship.stop();
    edit(&bo, "log", 7, 25, "").await;
    ada.shows("Day 1.\n").await;
    bo.refuses("history erase log --yes", "only an operator");
    ada.refuses("history erase log", "--yes");
    ada.says("history erase log --yes");
    assert_eq!(story(&ada).await, [": Day 1.\n"]);
    ship.start().await;
    for station in [&ada, &bo, &ship] {
        station.shows("Day 1.\n").await;
        is_cleaned_up(station).await;
        until("it is forgotten", async || (story(station).await == [": Day 1.\n"]).then_some(())).await;
        until("no file has it", async || (!has(&station.folder.history(), "hunter2")).then_some(())).await;
    }
    bo.append("later", "Day 2.\n").await.unwrap();
    ship.shows("Day 1.\nDay 2.\n").await;
    ship.stop();
    ship.start().await;
    until("it answers", async || ship.read("log").await.ok()).await;
    until("history goes on", async || (story(&ship).await == [": Day 1.\n", "bo: Day 1.\nDay 2.\n"]).then_some(()))
        .await;
}

#[tokio::test]
async fn an_emptied_trash_takes_its_history_with_it() {
    let [ada, bo] = fleet(["ada", "bo"], "A mistaken import.\n").await;
    until("it is in the history", async || has(&bo.folder.history(), "mistaken").then_some(())).await;
    let identity = bo.read("log").await.unwrap().identity;
    ada.says("rm log");
    ada.says("trash empty --yes");
    let path = format!("{}/versions", document_path(&identity));
    until("one version is left", async || {
        bo.client().get::<Vec<Value>>(&path).await.ok().filter(|it| it.len() == 1 && it[0]["added"] == 0)
    })
    .await;
    until("no file has it", async || (!has(&bo.folder.history(), "mistaken")).then_some(())).await;
}

#[tokio::test]
async fn a_history_that_cannot_be_written_or_read_costs_no_save() {
    let [mut ada] = fleet(["ada"], "Day 1.\n").await;
    ada.stop();
    fs::remove_dir_all(ada.folder.history()).unwrap();
    fs::write(ada.folder.history(), "in the way").unwrap();
    ada.start().await;
    edit(&ada, "log", 0, 7, "Day 2.\n").await;
    is_cleaned_up(&ada).await;
    assert_eq!(story(&ada).await.last().unwrap(), "ada: Day 2.\n");
    assert!(ada.log().contains("the history cannot be written"));
    fs::remove_file(ada.folder.history()).unwrap();
    ada.stop();
    ada.start().await;
    assert!(story(&ada).await.iter().any(|it| it.ends_with("Day 1.\n")), "what waited in memory has been written");

    ada.stop();
    fs::write(ada.folder.history().join("intake"), [0xff; 5000]).unwrap();
    ada.start().await;
    edit(&ada, "log", 0, 7, "Day 3.\n").await;
    assert_eq!(story(&ada).await, [": Day 2.\n", "ada: Day 3.\n"]);
}

#[tokio::test]
async fn a_text_too_large_for_one_edit_is_restored_in_several() {
    let text = String::from_iter((0..500_000).map(|line| format!("{line} Ø {}\n", "reading ".repeat(line % 4))));
    let [mut ada] = found(["ada"], vec![("log".into(), text.clone())]);
    ada.start().await;
    edit(&ada, "log", 10, text.chars().count() - 20, "gone").await;
    ada.says(&format!("restore log --version {}", versions(&ada).await[1].id));
    assert!(text.len() > 8 << 20 && ada.read("log").await.unwrap().text == text);
}
