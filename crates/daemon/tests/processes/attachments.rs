//! Attachments, on real peers.

use crate::disks::start_on_a_small_volume;
use crate::fleet::join;
use crate::hostile::http;
use crate::station::{Station, code, fleet, found, until};
use driftline::attachments::{self, IfTaken};
use driftline::http::files::{File, FileReach, FileState};
use driftline_node::problem::Code;
use std::fs;
use std::path::PathBuf;

/// Writes a file of so many bytes, which differ with `name` and do not compress.
pub fn make(station: &Station, name: &str, size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut bytes);
    fs::write(station.path(name), &bytes).unwrap();
    bytes
}

pub async fn put(station: &Station, path: &str, name: &str, if_taken: IfTaken<'_>) -> anyhow::Result<File> {
    attachments::upload(&station.client(), path, fs::File::open(station.path(name)).unwrap(), if_taken).await
}

pub async fn files(station: &Station) -> Vec<File> {
    until("the peer lists its files", async || attachments::list(&station.client(), None).await.ok()).await.files
}

pub async fn paths(station: &Station) -> Vec<String> {
    files(station).await.into_iter().map(|file| file.path).collect()
}

pub async fn lists(station: &Station, path: &str, check: impl Fn(&File) -> bool) -> File {
    let what = format!("{} lists {path} as it should", station.settings.name);
    until(&what, async || files(station).await.into_iter().find(|file| file.path == path && check(file))).await
}

async fn bytes_of(station: &Station, file: &File) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    attachments::download(&station.client(), file, &mut bytes).await.map(|()| bytes)
}

pub async fn gets(station: &Station, path: &str, bytes: &[u8]) {
    let file = lists(station, path, |file| file.here && file.hash == *blake3::hash(bytes).to_hex()).await;
    assert!(bytes_of(station, &file).await.unwrap() == bytes);
}

pub fn on_disk(station: &Station, file: &File) -> PathBuf {
    station.folder.path().join(format!("attachments/{}-{}", file.hash, file.size))
}

#[tokio::test]
async fn attached_files_reach_every_peer_and_are_linked() {
    let [ada, bo, cy] = fleet(["ada", "bo", "cy"], "").await;
    let (plan, empty) = (make(&bo, "plan[1].pdf", 700_001), make(&bo, "none.png", 0));
    bo.refuses("attach ice/core plan[1].pdf missing.pdf", "cannot read missing.pdf");
    bo.says("attach ice/core plan[1].pdf none.png");
    assert_eq!(bo.says("cat ice/core"), "[plan\\[1\\].pdf](plan%5B1%5D.pdf)\n\n![none.png](none.png)\n");
    for station in [&ada, &cy] {
        gets(station, "ice/plan[1].pdf", &plan).await;
        gets(station, "ice/none.png", &empty).await;
    }
    lists(&bo, "ice/plan[1].pdf", |file| file.reach == Some(FileReach::AnotherSite)).await;
    let listed: serde_json::Value = serde_json::from_str(&cy.says("files --json")).unwrap();
    assert_eq!((&listed[1]["size"], &listed[1]["here"]), (&700_001.into(), &true.into()));
    assert!(cy.says("status").contains("2 of 2 attachments here"));
    assert!(cy.output("files cat ice/plan[1].pdf", "").stdout == plan);
}

#[tokio::test]
async fn a_file_is_served_as_bytes_and_never_as_a_page() {
    let [ada] = fleet(["ada"], "").await;
    fs::write(ada.path("page"), "<script>alert(1)</script>").unwrap();
    put(&ada, "a.svg", "page", IfTaken::Refuse).await.unwrap();
    let ask = |more: &str| {
        let headers = format!("host: localhost\r\nauthorization: Bearer {}\r\n{more}", ada.client().token);
        http(&ada, "GET /v1/files/a.svg", &headers, b"")
    };
    let answer = ask("");
    for header in ["content-type: application/octet-stream", "policy: sandbox", "disposition: attachment", "nosniff"] {
        assert!(answer.contains(header), "{answer}");
    }
    let part = ask("range: bytes=8-12\r\n");
    assert!(part.contains("bytes 8-12/25") && part.ends_with("\r\n\r\nalert"), "{part}");
    assert!(ask("range: bytes=25-\r\n").starts_with("HTTP/1.1 416"));
    for (path, why) in [("a/../b", Code::BadName), ("a\tb", Code::BadName), ("log", Code::NameTaken)] {
        assert_eq!(code(put(&ada, path, "page", IfTaken::Refuse).await), why);
    }
}

#[tokio::test]
async fn two_replacements_made_apart_are_both_kept() {
    let [ada, mut bo] = fleet(["ada", "bo"], "").await;
    let (first, ours, theirs) = (make(&ada, "first", 50_000), make(&ada, "ours", 60_000), make(&bo, "theirs", 70_000));
    let old = put(&ada, "a.pdf", "first", IfTaken::Refuse).await.unwrap();
    assert_eq!(code(put(&ada, "a.pdf", "ours", IfTaken::Refuse).await), Code::NameTaken);
    gets(&bo, "a.pdf", &first).await;
    bo.stop();
    bo.start_at_sea(["ada"]).await;
    put(&ada, "a.pdf", "ours", IfTaken::Replace(&old.hash)).await.unwrap();
    let aboard = put(&bo, "a.pdf", "theirs", IfTaken::Replace(&old.hash)).await.unwrap();
    assert_eq!(aboard.reach, Some(FileReach::ThisPeer));
    assert!(bo.says("status").contains("No other site has 1 file of yours yet"));
    bo.kill();
    bo.start().await;

    for station in [&ada, &bo] {
        let both = until("both are here", async || {
            Some(files(station).await).filter(|it| it.len() == 2 && it.iter().all(|it| it.here))
        })
        .await;
        let mut found = [bytes_of(station, &both[0]).await.unwrap(), bytes_of(station, &both[1]).await.unwrap()];
        found.sort_by_key(Vec::len);
        assert!(found == [&*ours, &*theirs]);
        assert_eq!((both[0].rival_of.as_deref(), &*both[1].path), (Some("a.pdf"), "a.pdf"));
        assert!(bytes_of(station, &old).await.unwrap() == first);
    }
}

#[tokio::test]
async fn bytes_go_only_when_an_operator_empties_the_trash_and_a_new_link_brings_them_back() {
    let [ada, mut bo] = fleet(["ada", "bo"], "").await;
    ada.says("voters ada");
    crate::council::hears_of(&bo, &["ada"]).await;
    let chart = make(&bo, "chart.png", 40_000);
    bo.says("attach ice/core chart.png");
    bo.says("mv ice crew");
    bo.says("mv crew/chart.png crew/img/");
    bo.says("rm -r crew");
    assert_eq!(paths(&bo).await, [""; 0]);
    assert!(bo.says("trash restore crew").contains("1 document and 1 attachment"));
    gets(&ada, "crew/img/chart.png", &chart).await;
    let file = lists(&ada, "crew/img/chart.png", |_| true).await;
    ada.says("rm crew/img/chart.png");
    ada.refuses("files cat crew/img/chart.png", "ada has put crew/img/chart.png in the trash");
    until("bo has heard", async || bo.says("trash").contains("chart.png").then_some(())).await;
    bo.refuses("trash empty crew/img/chart.png --yes", "only an operator");

    bo.stop();
    ada.says("trash empty --yes");
    // A member that is away could still restore it.
    ada.says("remove bo");
    until("the bytes have gone", async || (!on_disk(&ada, &file).exists()).then_some(())).await;
    ada.refuses("files cat crew/img/chart.png", "ada has emptied the trash");
    bo.start_at_sea(["ada"]).await;
    bo.says("trash restore crew/img/chart.png");
    bo.stop();
    bo.start().await;
    gets(&ada, "crew/img/chart.png", &chart).await;
}

#[tokio::test]
async fn a_metered_site_fetches_on_request_and_goes_on_after_a_kill() {
    let [mut ada, mut bo] = found(["ada", "bo"], Vec::new());
    // At this rate the file takes ten seconds of real time, if nothing stops it.
    (bo.settings.metered, bo.settings.down_kbit, bo.clock_scale, ada.clock_scale) = (true, 2_400, 1, 1);
    bo.folder.save_settings(&bo.settings).unwrap();
    ada.start().await;
    bo.start().await;
    let manual = make(&ada, "manual", 3_000_000);
    put(&ada, "manual.pdf", "manual", IfTaken::Refuse).await.unwrap();
    let listed = lists(&bo, "manual.pdf", |_| true).await;
    assert_eq!((listed.state, listed.received), (FileState::OnRequest, 0));
    assert_eq!(code(bytes_of(&bo, &listed).await), Code::NotHere);

    assert!(bo.says("files fetch manual.pdf --no-wait").contains("3.00 MB to come"));
    let before = lists(&bo, "manual.pdf", |file| file.received > 0).await.received;
    bo.kill();
    ada.kill();
    bo.start().await;
    lists(&bo, "manual.pdf", |file| file.received >= before).await;
    ada.start().await;
    gets(&bo, "manual.pdf", &manual).await;
    assert!(bo.says("files fetch manual.pdf").contains("manual.pdf is here"));
}

#[tokio::test]
async fn damage_is_never_read_and_is_mended_from_a_neighbour() {
    let [ada, mut bo] = fleet(["ada", "bo"], "").await;
    let (read, unread) = (make(&ada, "read", 100_000), make(&ada, "unread", 100_000));
    let mut spoiled = Vec::new();
    for (name, bytes) in [("read", &read), ("unread", &unread)] {
        spoiled.push(put(&ada, name, name, IfTaken::Refuse).await.unwrap());
        gets(&bo, name, bytes).await;
    }
    for file in &spoiled {
        std::os::unix::fs::FileExt::write_all_at(
            &fs::File::options().write(true).open(on_disk(&bo, file)).unwrap(),
            b"rot",
            50_000,
        )
        .unwrap();
    }
    assert!(until("it can be read", async || bytes_of(&bo, &spoiled[0]).await.ok()).await == read);

    // A start is followed by a scrub.
    bo.stop();
    bo.start().await;
    until("the scrub has mended it", async || fs::read(on_disk(&bo, &spoiled[1])).ok().filter(|it| *it == unread))
        .await;
}

#[tokio::test]
async fn a_peer_has_only_the_attachments_of_its_folders() {
    let [ada] = fleet(["ada"], "").await;
    let (ice, crew) = (make(&ada, "ice", 30_000), make(&ada, "crew", 30_000));
    put(&ada, "ice/a.png", "ice", IfTaken::Refuse).await.unwrap();
    let other = put(&ada, "crew/a.png", "crew", IfTaken::Refuse).await.unwrap();
    let camp = join("camp", &ada.says("invite"), "--folders ice").await;
    gets(&camp, "ice/a.png", &ice).await;
    assert_eq!(paths(&camp).await, ["ice/a.png"]);
    assert!(!on_disk(&camp, &other).exists());
    make(&camp, "b", 10);
    assert_eq!(code(put(&camp, "crew/b", "b", IfTaken::Refuse).await), Code::NotHeld);
    camp.says("folders add crew");
    gets(&camp, "crew/a.png", &crew).await;
}

#[tokio::test]
async fn a_link_typed_at_sea_to_an_emptied_file_is_reported() {
    let [ada, mut bo] = fleet(["ada", "bo"], "").await;
    let chart = make(&ada, "chart.png", 100);
    put(&ada, "chart.png", "chart.png", IfTaken::Refuse).await.unwrap();
    gets(&bo, "chart.png", &chart).await;
    bo.stop();
    ada.says("rm chart.png");
    ada.says("trash empty chart.png --yes");
    bo.start_at_sea(["ada"]).await;
    bo.append("link", "![](chart.png)\n").await.unwrap();
    bo.stop();
    bo.start().await;
    for station in [&ada, &bo] {
        let report = "log links to chart.png, but ada has emptied the trash of it";
        until("it is reported", async || station.says("files").contains(report).then_some(())).await;
        station
            .reaches("status warns", |it| it.warnings.iter().any(|it| it.text.contains("1 link to attachments")))
            .await;
    }
}

#[tokio::test]
async fn a_file_whose_entry_was_lost_with_its_authors_data_is_listed_again() {
    let [ada, mut bo] = fleet(["ada", "bo"], "").await;
    bo.stop();
    bo.start_at_sea(["ada"]).await;
    let photo = make(&bo, "photo", 20_000);
    put(&bo, "ice/photo.jpg", "photo", IfTaken::Refuse).await.unwrap();
    bo.stop();
    fs::remove_dir_all(bo.folder.data()).unwrap();
    bo.clock_scale = 50;
    bo.start().await;
    gets(&ada, "ice/photo.jpg", &photo).await;
}

#[tokio::test]
async fn doctor_names_a_damaged_attachment() {
    let [mut ada] = fleet(["ada"], "").await;
    make(&ada, "a", 100);
    let file = put(&ada, "a", "a", IfTaken::Refuse).await.unwrap();
    ada.stop();
    assert!(ada.says("doctor").contains("All is sound"));
    fs::write(on_disk(&ada, &file), [0; 100]).unwrap();
    let said = ada.output("doctor", "");
    assert!(!said.status.success() && String::from_utf8_lossy(&said.stdout).contains(&file.hash));
}

/// It is skipped where a process may not mount a volume.
#[tokio::test]
async fn a_small_disk_refuses_attachments_and_takes_text() {
    let [ada, mut bo] = fleet(["ada", "bo"], "one").await;
    bo.stop();
    std::os::unix::fs::symlink("data", bo.folder.path().join("attachments")).unwrap();
    if !start_on_a_small_volume(&mut bo).await {
        return;
    }
    make(&ada, "a", 100);
    put(&ada, "a", "a", IfTaken::Refuse).await.unwrap();
    lists(&bo, "a", |file| file.state == FileState::NoRoom).await;
    make(&bo, "b", 3_000_000);
    assert_eq!(code(put(&bo, "b", "b", IfTaken::Refuse).await), Code::DiskFull);
    bo.append("2", " two").await.unwrap();
    ada.shows("one two").await;
}

#[tokio::test]
async fn a_file_is_billed_and_leaves_the_last_of_the_budget_to_text() {
    let [ada, bo] = fleet(["ada", "bo"], "one").await;
    bo.says("budget 20MB");
    let manual = make(&ada, "manual", 16_000_000);
    put(&ada, "manual", "manual", IfTaken::Refuse).await.unwrap();
    lists(&bo, "manual", |_| true).await;
    bo.says("files fetch manual --no-wait");
    let used = async || bo.client().get::<serde_json::Value>("/v1/usage").await.unwrap()["month"].as_u64().unwrap();
    until("three quarters are used", async || (used().await >= 15_000_000).then_some(())).await;
    let stopped = lists(&bo, "manual", |file| file.state == FileState::Waiting).await;
    assert!(used().await > stopped.received);

    ada.append("2", " two").await.unwrap();
    bo.shows("one two").await;
    assert!(bo.status().await.silence.is_none());
    bo.says("budget 200MB");
    gets(&bo, "manual", &manual).await;
}

#[tokio::test]
async fn attachments_keep_step_with_what_is_done_to_documents() {
    let [ada] = fleet(["ada"], "").await;
    make(&ada, "a.pdf", 100);
    ada.says("attach logs/d.md a.pdf");
    let rename = serde_json::json!({"id": "r1", "to": "logs/2026"});
    for _ in 0..2 {
        ada.client().post::<serde_json::Value>("/v1/folders/logs/rename", &rename).await.unwrap();
        assert_eq!(paths(&ada).await, ["logs/2026/a.pdf"]);
    }
    ada.refuses("mv log logs/2026/a.pdf", "there is an attachment called");
    ada.refuses("append logs/2026/a.pdf", "there is an attachment called");

    let before = crate::history::this_moment().await;
    ada.says("rm logs/2026/a.pdf");
    for (plans, listed) in [(Some([""; 0]), &[][..]), (None, &["logs/2026/a.pdf"])] {
        let restore = serde_json::json!({"before": before, "apply": true, "plans": plans});
        ada.client().post::<serde_json::Value>("/v1/restore", &restore).await.unwrap();
        assert_eq!(paths(&ada).await, listed);
    }
}

#[tokio::test]
async fn a_replacement_follows_the_rename_of_its_file() {
    let [ada, mut bo] = fleet(["ada", "bo"], "").await;
    let (first, second) = (make(&ada, "first", 100), make(&bo, "second", 100));
    let old = put(&ada, "m/a.pdf", "first", IfTaken::Refuse).await.unwrap();
    gets(&bo, "m/a.pdf", &first).await;
    bo.stop();
    ada.says("mv m/a.pdf manual/a.pdf");
    bo.start_at_sea(["ada"]).await;
    put(&bo, "m/a.pdf", "second", IfTaken::Replace(&old.hash)).await.unwrap();
    bo.stop();
    bo.start().await;
    for station in [&ada, &bo] {
        gets(station, "manual/a.pdf", &second).await;
        until("no other is listed", async || (paths(station).await == ["manual/a.pdf"]).then_some(())).await;
    }
    ada.reaches("it has no warning", |it| it.warnings.iter().all(|it| !it.text.contains("a.pdf"))).await;
}

#[tokio::test]
async fn what_a_revocation_unlists_is_told_and_brought_back() {
    let [ada, bo, mut cy] = fleet(["ada", "bo", "cy"], "").await;
    ada.says("voters ada");
    for station in [&ada, &bo, &cy] {
        crate::council::hears_of(station, &["ada"]).await;
    }
    let (old, new) = (make(&ada, "old.pdf", 100), make(&cy, "new.pdf", 20_000));
    put(&ada, "m/old.pdf", "old.pdf", IfTaken::Refuse).await.unwrap();
    gets(&bo, "m/old.pdf", &old).await;
    gets(&cy, "m/old.pdf", &old).await;
    ada.says("pause");
    ada.reaches("it is cut off", |it| it.silence.is_some()).await;
    cy.says("mv m/old.pdf m/moved.pdf");
    cy.says("attach m/d.md new.pdf");
    gets(&bo, "m/new.pdf", &new).await;
    cy.stop();
    ada.says("revoke cy");
    ada.says("resume");
    ada.reaches("it warns", |it| it.warnings.iter().any(|it| it.text.contains("the attachments in m"))).await;
    assert_eq!(paths(&ada).await, ["m/old.pdf"]);
    ada.says("revoked-edits bring-back cy");
    gets(&ada, "m/new.pdf", &new).await;
    until("the rename is back", async || (paths(&ada).await == ["m/moved.pdf", "m/new.pdf"]).then_some(())).await;
}

#[tokio::test]
async fn a_folders_rename_that_is_retried_after_a_restart_moves_nothing() {
    let [mut ada] = fleet(["ada"], "").await;
    make(&ada, "a.pdf", 100);
    ada.says("attach logs/d.md a.pdf");
    let rename = serde_json::json!({"id": "r1", "to": "logs/2026"});
    ada.client().post::<serde_json::Value>("/v1/folders/logs/rename", &rename).await.unwrap();
    put(&ada, "logs/later.pdf", "a.pdf", IfTaken::Refuse).await.unwrap();
    ada.kill();
    ada.start().await;
    until("the retry is answered", async || {
        ada.client().post::<serde_json::Value>("/v1/folders/logs/rename", &rename).await.ok()
    })
    .await;
    assert_eq!(paths(&ada).await, ["logs/2026/a.pdf", "logs/later.pdf"]);
}

#[tokio::test]
async fn files_that_cross_a_folders_rename_follow_it_and_later_ones_stay() {
    let [ada, mut bo] = fleet(["ada", "bo"], "").await;
    let (first, second, extra) = (make(&ada, "a.pdf", 100), make(&bo, "second", 100), make(&bo, "b.pdf", 100));
    ada.says("attach m/d.md a.pdf");
    gets(&bo, "m/a.pdf", &first).await;
    until("bo has the document", async || bo.read("m/d.md").await.ok()).await;
    bo.stop();
    ada.says("mv m book");
    ada.says("mv book manual");
    put(&ada, "m/later.pdf", "a.pdf", IfTaken::Refuse).await.unwrap();
    bo.start_at_sea(["ada"]).await;
    put(&bo, "m/a.pdf", "second", IfTaken::Replace(&blake3::hash(&first).to_hex())).await.unwrap();
    bo.says("attach m/d.md b.pdf");
    bo.stop();
    bo.start().await;
    for station in [&ada, &bo] {
        gets(station, "manual/a.pdf", &second).await;
        gets(station, "manual/b.pdf", &extra).await;
        let expected = ["m/later.pdf", "manual/a.pdf", "manual/b.pdf"];
        until("no other is listed", async || (paths(station).await == expected).then_some(())).await;
    }
}

#[tokio::test]
async fn a_retried_rename_takes_neither_a_fleets_first_attachment_nor_a_folders_first_document() {
    let [mut ada] = fleet(["ada"], "").await;
    make(&ada, "a.pdf", 100);
    let rename = async |ada: &Station, folder: &str| {
        let body = serde_json::json!({"id": "r1", "to": format!("old/{folder}")});
        ada.client().post::<serde_json::Value>(&format!("/v1/folders/{folder}/rename"), &body).await.ok()
    };
    ada.says("append logs/d.md");
    rename(&ada, "logs").await.unwrap();
    put(&ada, "logs/first.pdf", "a.pdf", IfTaken::Refuse).await.unwrap();
    put(&ada, "scans/a.pdf", "a.pdf", IfTaken::Refuse).await.unwrap();
    rename(&ada, "scans").await.unwrap();
    ada.says("append scans/d.md");
    ada.kill();
    ada.start().await;
    until("the retry is answered", async || rename(&ada, "logs").await).await;
    assert_eq!(rename(&ada, "scans").await.unwrap()["files"], 1);
    assert_eq!(paths(&ada).await, ["logs/first.pdf", "old/scans/a.pdf"]);
    ada.read("scans/d.md").await.unwrap();
}

#[tokio::test]
async fn a_fleets_first_file_follows_into_a_protected_folder_while_its_author_is_away() {
    let [mut ada, mut bo, mut cy] = fleet(["ada", "bo", "cy"], "").await;
    let (chart, photo) = (make(&bo, "chart.pdf", 100), make(&bo, "photo.png", 100));
    ada.says("append m/d.md");
    for station in [&bo, &cy] {
        until("it has the document", async || station.read("m/d.md").await.ok()).await;
    }
    bo.stop();
    cy.stop();
    ada.says("mv m book/m");
    ada.says("folders protect book --editors member:ada");
    ada.stop();
    bo.start().await;
    cy.start().await;
    bo.says("attach m/d.md chart.pdf");
    // This document does not follow, so its picture must stay too.
    bo.says("attach m/new.md photo.png");
    gets(&cy, "m/chart.pdf", &chart).await;
    gets(&cy, "m/photo.png", &photo).await;
    until("cy has the document", async || cy.read("m/new.md").await.ok()).await;
    bo.stop();
    ada.start().await;
    for station in [&ada, &cy] {
        gets(station, "book/m/chart.pdf", &chart).await;
        gets(station, "m/photo.png", &photo).await;
    }
}
