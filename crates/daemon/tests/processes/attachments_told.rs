//! What peers say of attachments, and where links to them lead, on real peers.

use crate::attachments::{gets, lists, make, on_disk, paths, put};
use crate::files::{keep_a_copy, put_the_copy_back};
use crate::fleet::place;
use crate::hostile::http;
use crate::station::{Station, fleet, until};
use driftline::attachments::IfTaken;
use driftline::http::files::{FileHold, FileReach};
use driftline_protocol::api::Reach;
use std::fs;

fn ask(station: &Station, request: &str, more: &str, body: &[u8]) -> String {
    let head = format!("host: localhost\r\nauthorization: Bearer {}\r\n{more}", station.client().token);
    http(station, request, &head, body)
}

async fn warns(station: &Station, words: &str) {
    station.reaches(words, |it| it.warnings.iter().any(|it| it.text.contains(words))).await;
}

async fn restart(station: &mut Station, is_at_sea: bool) {
    station.stop();
    if is_at_sea { station.start_at_sea(["ada"]).await } else { station.start().await }
}

#[tokio::test]
async fn every_holder_of_a_file_that_has_not_left_says_so() {
    let [ada] = fleet(["ada"], "").await;
    let mut laptops = Vec::new();
    for name in ["bo", "mate"] {
        let mut station = Station::new(name);
        station.settings.site = "vessel".into();
        station.says(&format!("join {} {} --metered", ada.says("invite"), place(&station)));
        station.start().await;
        until("it may write", async || station.append(name, "!").await.ok()).await;
        laptops.push(station);
    }
    let [bo, mate] = &laptops[..] else { unreachable!() };
    let (_, original) = (make(bo, "small", 100), make(bo, "original", 50_000));
    let [small, full] = ["small", "original"].map(|it| fs::File::open(bo.path(it)).unwrap());
    driftline::attachments::upload_shrunk(&bo.client(), "ice/a.jpg", small, Some(full), IfTaken::Refuse).await.unwrap();
    let file = lists(mate, "ice/a.jpg", |it| it.original.as_ref().unwrap().here).await;
    assert_eq!(file.original.unwrap().size, original.len() as u64);
    for station in [bo, mate] {
        let has_one = |it: &driftline::http::status::Status| it.files.as_ref().is_some_and(|it| it.only_here == 1);
        let status = station.reaches("the text is everywhere", |it| it.reach == Reach::Everyone && has_one(it)).await;
        assert_eq!(status.reach_with_files, Reach::ThisPeer);
        assert!(ask(station, "GET /metrics", "", b"").contains("driftline_unsent 1"));
        assert!(station.says("status").contains("No other site has 1 file"));
    }
    warns(mate, "the only copy of 1 attachment that others added, or that it no longer lists: ice/a.jpg").await;
    ada.says("files fetch ice/a.jpg --original --no-wait");
    for station in [bo, mate] {
        station.reaches("all is safe", |it| it.reach_with_files == Reach::Everyone && it.warnings.is_empty()).await;
    }
}

#[tokio::test]
async fn a_restored_laptop_is_no_copy_of_its_own_file_until_it_has_that_again() {
    let [mut ada, bo] = fleet(["ada", "bo"], "").await;
    ada.says("voters ada");
    keep_a_copy(&mut ada).await;
    make(&ada, "small", 100);
    make(&ada, "original", 50_000);
    let [small, full] = ["small", "original"].map(|it| fs::File::open(ada.path(it)).unwrap());
    driftline::attachments::upload_shrunk(&ada.client(), "ice/a.jpg", small, Some(full), IfTaken::Refuse)
        .await
        .unwrap();
    lists(&bo, "ice/a.jpg", |it| it.original.as_ref().unwrap().here).await;
    // It fetches no original back over a metered link.
    bo.says("budget 500MB");
    let only_here =
        |count| move |it: &driftline::http::status::Status| it.files.as_ref().is_some_and(|it| it.only_here == count);
    bo.reaches("ada has all", only_here(0)).await;
    put_the_copy_back(&mut ada).await;
    bo.reaches("it may have the last copy", |it| it.files.as_ref().is_some_and(|it| it.only_here > 0)).await;
    lists(&ada, "ice/a.jpg", |_| true).await;
    ada.says("files fetch ice/a.jpg --original --no-wait");
    bo.reaches("ada has all again", only_here(0)).await;
}

#[tokio::test]
async fn a_second_copy_of_a_file_that_came_from_ashore_is_not_unsent() {
    let [ada, mut bo] = fleet(["ada", "bo"], "").await;
    let (valve, _) = (make(&ada, "valve", 40_000), make(&bo, "valve", 40_000));
    put(&ada, "manual/valve", "valve", IfTaken::Refuse).await.unwrap();
    gets(&bo, "manual/valve", &valve).await;
    restart(&mut bo, true).await;
    assert_eq!(put(&bo, "jobs/valve", "valve", IfTaken::Refuse).await.unwrap().reach, Some(FileReach::AnotherSite));
}

#[tokio::test]
async fn a_ruined_or_missing_only_copy_is_named_until_it_is_added_again() {
    let [mut ada] = fleet(["ada"], "").await;
    let mut files = Vec::new();
    for name in ["rotten", "missing"] {
        make(&ada, name, 40_000);
        files.push(put(&ada, name, name, IfTaken::Refuse).await.unwrap());
    }
    fs::write(on_disk(&ada, &files[0]), [0; 40_000]).unwrap();
    ada.refuses("files cat rotten", "damaged");
    ada.stop();
    fs::remove_file(on_disk(&ada, &files[1])).unwrap();
    let said = ada.output("doctor", "");
    assert!(!said.status.success());
    assert!(["`rotten`", "`missing`"].iter().all(|it| String::from_utf8_lossy(&said.stdout).contains(it)));
    ada.start().await;
    ada.reaches("it counts both", |it| it.losses == 2 && it.problem.is_some()).await;
    assert!(ada.says("losses").contains("rotten: This attachment was added here"));
    put(&ada, "rotten", "rotten", IfTaken::Refuse).await.unwrap();
    ada.says("rm missing");
    assert!(ada.says("losses").contains("Nothing has been lost"));
}

#[tokio::test]
async fn a_fetch_that_a_pause_holds_up_says_so() {
    let [ada, bo] = fleet(["ada", "bo"], "").await;
    bo.says("budget 20MB");
    bo.reaches("it is in contact", |it| it.confirmed).await;
    make(&ada, "a", 100_000);
    put(&ada, "a", "a", IfTaken::Refuse).await.unwrap();
    lists(&bo, "a", |_| true).await;
    bo.says("pause");
    bo.says("files fetch a --no-wait");
    lists(&bo, "a", |it| it.held_by == Some(FileHold::Silence)).await;
}

#[tokio::test]
async fn a_retried_attach_changes_nothing_and_a_bad_request_adds_nothing() {
    let [ada, _bo] = fleet(["ada", "bo"], "").await;
    ada.says("append manual/pump.md");
    let attach = |id: &str| ask(&ada, &format!("POST /v1/docs/manual%2Fpump.md/files?name=a.pdf&id={id}"), "", b"seal");
    assert!(attach("").starts_with("HTTP/1.1 400"));
    let resumed = ask(&ada, "PUT /v1/files/b", "content-range: bytes 6-9/10\r\n", b"rest");
    assert!(resumed.starts_with("HTTP/1.1 400") && paths(&ada).await.is_empty());
    assert!(attach("one").starts_with("HTTP/1.1 200"));
    ada.says("rm manual/a.pdf");
    assert!(attach("one").starts_with("HTTP/1.1 200"));
    ada.says("folders protect manual --editors member:bo");
    assert!(attach("one").contains(r#""path":"manual/a.pdf""#) && attach("two").starts_with("HTTP/1.1 403"));
    assert_eq!((paths(&ada).await.len(), &*ada.says("cat manual/pump.md")), (0, "[a.pdf](a.pdf)\n"));
}

#[tokio::test]
async fn two_cameras_that_use_one_name_keep_their_own_links() {
    let [ada, mut bo] = fleet(["ada", "bo"], "").await;
    ada.says("append logs/both.md");
    until("bo has it", async || bo.read("logs/both.md").await.ok()).await;
    restart(&mut bo, true).await;
    let photos = [(&ada, 100), (&bo, 200)].map(|(station, size)| {
        let photo = make(station, "image.jpg", size);
        station.says(&format!("attach logs/{}.md image.jpg", station.settings.name));
        station.says("attach logs/both.md image.jpg");
        photo
    });
    restart(&mut bo, false).await;
    let shown = |doc: &str| {
        let text = String::from_utf8(ada.output(&format!("cat logs/{doc}.md"), "").stdout).unwrap();
        let links = text.split("](").skip(1).map(|it| it.split(')').next().unwrap().to_owned());
        let sizes = links.map(|link| ask(&ada, &format!("HEAD /v1/files/logs%2F{link}"), "", b""));
        let size = |answer: String| photos.iter().map(Vec::len).find(|it| answer.contains(&format!("length: {it}\r")));
        std::collections::BTreeSet::from_iter(sizes.filter_map(size))
    };
    let expected = [[100].into(), [200].into(), [100, 200].into()];
    until("each link leads to its own", async || (["ada", "bo", "both"].map(shown) == expected).then_some(())).await;
    ada.reaches("nobody need settle it", |it| it.files.as_ref().is_some_and(|it| it.rivals == 0)).await;
}

/// How many of its files have had their links seen to.
fn relinked(station: &Station) -> usize {
    let notes = fs::read_dir(station.folder.path().join("attachments")).unwrap();
    notes.filter(|it| it.as_ref().unwrap().file_name().to_string_lossy().contains(".relinked-")).count()
}

#[tokio::test]
async fn two_files_stay_rivals_while_a_link_may_lead_to_the_wrong_one() {
    let [ada, mut bo, cy] = fleet(["ada", "bo", "cy"], "").await;
    let write = |station: &Station, doc: &str, text: &str| {
        assert!(station.output(&format!("append {doc}"), text).status.success());
    };
    let shows = async |station: &Station, doc: &str, words: &str| {
        until(words, async || station.read(doc).await.ok().filter(|it| it.text.contains(words))).await;
    };
    write(&cy, "ice/report.md", "![](a.png)\n");
    shows(&bo, "ice/report.md", "a.png").await;
    bo.stop();
    bo.start_at_sea(["ada", "cy"]).await;
    let _ = (make(&bo, "file", 100), make(&ada, "file", 200));
    for path in ["ice/2026/a.png", "ice/a.png", "ice/b.png", "ice/c.png", "ice/img/c.png"] {
        put(&bo, path, "file", IfTaken::Refuse).await.unwrap();
    }
    bo.says("rm ice/c.png");
    write(&bo, "ice/trashed.md", "![[c.png]] ![](img/c.png)\n");
    write(&bo, "ice/2026/log.md", "![[a.png]]\n");
    write(&bo, "ice/log.md", "![](a.png) ![](b.png)\n");
    write(&bo, "crew/notes.md", "![](../ice/b.png)\n");
    // The later file has the path.
    let added = bo.status().await.now;
    until("the next second", async || (ada.status().await.now > added).then_some(())).await;
    for path in ["ice/img/c.png", "ice/a.png", "ice/b.png"] {
        put(&ada, path, "file", IfTaken::Refuse).await.unwrap();
    }
    restart(&mut bo, false).await;
    shows(&ada, "ice/log.md", "](a%20").await;
    shows(&ada, "crew/notes.md", "/b%20").await;
    let rivals = async || ada.status().await.warnings.into_iter().filter(|it| it.text.contains("two files at"));
    until("only the one with a stranger's link is left", async || {
        let said = String::from_iter(rivals().await.map(|it| it.text));
        (said.contains("at ice/a.png") && !said.contains("at ice/b.png")).then_some(())
    })
    .await;
    shows(&ada, "ice/trashed.md", "![[c.png]] ![](img/c%20").await;
    until("it has seen to all", async || (relinked(&bo) == 3).then_some(())).await;
    assert!(bo.says("status").contains("two files at ice/img/c.png"));
    assert_eq!(ada.read("ice/2026/log.md").await.unwrap().text, "![[a.png]]\n");
}

#[tokio::test]
async fn a_file_that_is_deleted_while_its_folder_is_renamed_is_told_of() {
    let [ada, mut bo] = fleet(["ada", "bo"], "").await;
    let wrong = make(&ada, "wrong", 100);
    put(&ada, "m/wrong.pdf", "wrong", IfTaken::Refuse).await.unwrap();
    gets(&bo, "m/wrong.pdf", &wrong).await;
    restart(&mut bo, true).await;
    ada.says("mv m manual");
    bo.says("rm m/wrong.pdf");
    restart(&mut bo, false).await;
    warns(&bo, "bo deleted m/wrong.pdf while someone moved it, so it is still listed as manual/wrong.pdf").await;
    bo.says("rm manual/wrong.pdf");
    assert!(!bo.says("status").contains("wrong.pdf"));
}

#[tokio::test]
async fn files_end_with_the_documents_of_a_folder_that_two_have_renamed() {
    let [ada, mut bo] = fleet(["ada", "bo"], "").await;
    ada.says("append m/d.md");
    until("bo has it", async || bo.read("m/d.md").await.ok()).await;
    restart(&mut bo, true).await;
    for (station, folder) in [(&ada, "one"), (&bo, "other")] {
        make(station, &format!("{folder}.pdf"), 100);
        station.says(&format!("attach m/d.md {folder}.pdf"));
        station.says(&format!("mv m {folder}"));
    }
    restart(&mut bo, false).await;
    until("the links work", async || {
        let folder = if ada.says("ls").contains("one/d.md") { "one" } else { "other" };
        (paths(&ada).await == ["one", "other"].map(|it| format!("{folder}/{it}.pdf"))).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_camp_warns_of_a_file_that_has_moved_out_of_its_sight_and_sends_it_by_parcel() {
    let [ada] = fleet(["ada"], "").await;
    let mut camp = crate::fleet::join("camp", &ada.says("invite"), "--folders ice --metered").await;
    until("it may write", async || camp.output("append ice/log", "Day 1.").status.success().then_some(())).await;
    let _ = (make(&camp, "small", 100), make(&camp, "original", 50_000));
    let [small, full] = ["small", "original"].map(|it| fs::File::open(camp.path(it)).unwrap());
    driftline::attachments::upload_shrunk(&camp.client(), "ice/a.jpg", small, Some(full), IfTaken::Refuse)
        .await
        .unwrap();
    lists(&ada, "ice/a.jpg", |it| it.here).await;
    ada.says("mv ice/a.jpg archive/a.jpg");
    warns(&camp, "the only copy of 1 attachment").await;
    // The old line is cleared no later than the bytes of a file that is emptied afterwards.
    make(&camp, "spare", 10);
    let spare = put(&camp, "ice/spare", "spare", IfTaken::Refuse).await.unwrap();
    lists(&ada, "ice/spare", |_| true).await;
    ada.says("rm ice/spare");
    ada.says("trash empty ice/spare --yes");
    until("those have gone", async || (!on_disk(&camp, &spare).exists()).then_some(())).await;
    restart(&mut camp, true).await;
    ada.says("files fetch archive/a.jpg --original --no-wait");
    until("it has come, and the camp knows", async || {
        for (from, to) in [(&ada, &camp), (&camp, &ada)] {
            let _none_yet = fs::remove_dir_all(to.path("post"));
            from.says(&format!("pack --for {} {}", to.settings.site, to.path("post").display()));
            to.says("unpack post");
        }
        camp.status().await.files.filter(|it| it.only_here == 0)
    })
    .await;
    lists(&ada, "archive/a.jpg", |it| it.original.as_ref().unwrap().here).await;
}
