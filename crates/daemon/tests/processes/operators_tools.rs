//! The operator's tools treat attachments as they do documents, and delete only what they have shown.

use crate::captures::captured;
use crate::council::hears_of;
use crate::files::write;
use crate::fleet::join;
use crate::forks::{bring_home, forked};
use crate::history::{is_cleaned_up, this_moment};
use crate::station::{Station, fleet, until};
use driftline::attachments::{self, IfTaken};
use driftline::http::files::File;
use driftline_protocol::api::Reach;
use serde_json::Value;
use std::fs;
use std::os::unix::fs::PermissionsExt;

async fn put(station: &Station, path: &str, bytes: &str) -> File {
    fs::write(station.path("upload"), bytes).unwrap();
    let file = || fs::File::open(station.path("upload")).unwrap();
    until("it is attached", async || attachments::upload(&station.client(), path, file(), IfTaken::Refuse).await.ok())
        .await
}

/// Each as `PATH=BYTES`. None unless all are here.
async fn contents(station: &Station) -> Option<Vec<String>> {
    let mut all = Vec::new();
    for file in attachments::list(&station.client(), None).await.ok()?.files {
        let mut bytes = Vec::new();
        attachments::download(&station.client(), &file, &mut bytes).await.ok()?;
        all.push(format!("{}={}", file.path, String::from_utf8(bytes).unwrap()));
    }
    Some(all)
}

async fn has(station: &Station, files: &[&str]) {
    let what = format!("{} has {files:?}", station.settings.name);
    until(&what, async || contents(station).await.filter(|it| it == files)).await;
}

/// Without counting as a look at the trash.
async fn trashed(station: &Station) -> Vec<String> {
    let docs: Vec<Value> = station.client().get("/v1/trash?viewer=nobody").await.unwrap();
    let files: Value = station.client().get("/v1/file-trash?viewer=nobody").await.unwrap();
    let names =
        docs.iter().map(|it| &it["name"]).chain(files["files"].as_array().unwrap().iter().map(|it| &it["path"]));
    names.map(|it| it.as_str().unwrap().into()).collect()
}

async fn has_in_the_trash(station: &Station, count: usize) {
    until("the deletions arrive", async || (trashed(station).await.len() == count).then_some(())).await;
}

async fn is_the_council(ada: &Station, others: &[&Station]) {
    ada.says("voters ada");
    for station in [&[ada], others].concat() {
        hears_of(station, &["ada"]).await;
    }
}

async fn restart(station: &mut Station) {
    station.stop();
    station.start().await;
    until("it answers", async || contents(station).await).await;
}

/// The first has listed an old draft in the trash. Then the second has deleted the manual of that name, and its PDF.
async fn after_a_look_at_the_trash() -> [Station; 2] {
    let [mut ada, bo] = fleet(["ada", "bo"], "").await;
    write(&ada, "manuals/pump.md", "An old draft.").await;
    ada.says("rm manuals/pump.md");
    write(&ada, "manuals/pump.md", "45 psi").await;
    put(&ada, "manuals/parts.pdf", "parts").await;
    has(&bo, &["manuals/parts.pdf=parts"]).await;
    until("bo has the manual", async || bo.read("manuals/pump.md").await.ok().filter(|it| it.text == "45 psi")).await;
    ada.says("trash");
    bo.says("rm -r manuals");
    has_in_the_trash(&ada, 3).await;
    restart(&mut ada).await;
    [ada, bo]
}

#[tokio::test]
async fn emptying_takes_only_what_the_last_list_showed() {
    let [ada, _bo] = after_a_look_at_the_trash().await;
    ada.refuses("trash empty manuals/pump.md --yes", "came after the trash was listed");
    ada.refuses("trash empty --yes", "came after the trash was listed");
    assert_eq!(trashed(&ada).await, ["manuals/pump.md", "manuals/parts.pdf"]);
    ada.says("trash restore manuals/");
    assert_eq!(ada.says("cat manuals/pump.md"), "45 psi");
    has(&ada, &["manuals/parts.pdf=parts"]).await;
}

#[tokio::test]
async fn a_script_that_never_lists_the_trash_empties_all_of_it_and_a_folder_goes_with_its_attachments() {
    let [ada, bo] = fleet(["ada", "bo"], "").await;
    for (round, emptying) in ["", "", "crew/"].into_iter().enumerate() {
        write(&bo, "crew/list", "names").await;
        put(&bo, "crew/passport.pdf", &round.to_string()).await;
        bo.says("rm -r crew");
        has_in_the_trash(&ada, 2).await;
        assert!(ada.says(&format!("trash empty {emptying} --yes")).contains("1 document and 1 attachment"));
        assert_eq!(trashed(&ada).await, [""; 0]);
    }
}

#[tokio::test]
async fn going_back_restores_the_attachments_that_were_listed_here_then() {
    let [mut ada, mut ship] = fleet(["ada", "ship"], "").await;
    put(&ada, "ice/map.pdf", "map").await;
    put(&ada, "seal.png", "seal").await;
    put(&ada, "old.pdf", "old").await;
    has(&ship, &["ice/map.pdf=map", "old.pdf=old", "seal.png=seal"]).await;
    ada.says("rm old.pdf");
    ship.stop();
    ship.start_at_sea(["ada"]).await;
    until("it deletes", async || ship.output("rm seal.png", "").status.success().then_some(())).await;
    this_moment().await;
    let moment = this_moment().await;
    ada.says("rm ice/map.pdf");
    put(&ada, "ice/map.pdf", "junk").await;
    put(&ada, "ice/passport.pdf", "secret").await;
    ada.says("rm -r ice");
    restart(&mut ship).await;
    has(&ada, &[]).await;
    restart(&mut ada).await;
    ada.says(&format!("restore --all --before {moment} --yes"));
    assert_eq!(contents(&ada).await.unwrap(), ["ice/map.pdf=map", "seal.png=seal"]);
    assert!(ada.says(&format!("restore --all --before {moment} --yes")).contains("Restored 0"));
}

#[tokio::test]
async fn going_back_leaves_in_the_trash_what_was_there_then_or_did_not_exist() {
    let [ada] = fleet(["ada"], "").await;
    assert!(ada.output("append ice/notes", "Thin.").status.success());
    put(&ada, "ice/old.pdf", "old").await;
    ada.says("rm ice/old.pdf");
    this_moment().await;
    let moment = this_moment().await;
    ada.says("trash restore ice/old.pdf");
    assert!(ada.output("append junk", "Oops.").status.success());
    crate::history::edit(&ada, "junk", 0, 5, "").await;
    ada.says("rm junk");
    ada.says("rm -r ice");
    ada.says(&format!("restore --all --before {moment} --yes"));
    assert_eq!(ada.says("cat ice/notes"), "Thin.");
    let trash = ada.says("trash");
    assert_eq!(["ice/old.pdf", "junk"].map(|name| trash.contains(name)), [true; 2], "{trash}");
}

#[tokio::test]
async fn going_back_on_a_backup_guesses_at_no_attachment() {
    let [ada, mut bo] = fleet(["ada", "bo"], "").await;
    is_the_council(&ada, &[&bo]).await;
    put(&ada, "old.pdf", "old").await;
    has(&bo, &["old.pdf=old"]).await;
    bo.stop();
    let backup = bo.path("backup");
    assert!(std::process::Command::new("cp").arg("-a").arg(bo.folder.path()).arg(&backup).status().unwrap().success());
    bo.start().await;
    ada.says("rm old.pdf");
    put(&ada, "new.pdf", "new").await;
    has(&bo, &["new.pdf=new"]).await;
    let moment = this_moment().await;
    ada.says("rm new.pdf");
    has_in_the_trash(&bo, 2).await;
    bo.stop();
    fs::remove_dir_all(bo.folder.path()).and_then(|()| fs::rename(backup, bo.folder.path())).unwrap();
    bo.start().await;
    // Until then an old disk may refuse to list its trash.
    bo.reaches("it has caught up", |it| it.confirmed && !it.reads_wait).await;
    has_in_the_trash(&bo, 2).await;
    let said = String::from_utf8(bo.output(&format!("restore --all --before {moment} --yes"), "").stdout).unwrap();
    assert_eq!(said.matches("cannot tell whether the attachment").count(), 2, "{said}");
    assert_eq!(trashed(&bo).await.len(), 2);
}

#[tokio::test]
async fn going_back_lists_no_replaced_version_though_its_successor_has_moved() {
    let [ada] = fleet(["ada"], "").await;
    let old = put(&ada, "manual/parts.pdf", "old").await;
    let moment = this_moment().await;
    crate::attachments::make(&ada, "new.pdf", 100);
    crate::attachments::put(&ada, "manual/parts.pdf", "new.pdf", IfTaken::Replace(&old.hash)).await.unwrap();
    ada.says("mv manual handbook");
    ada.says(&format!("restore --all --before {moment} --yes"));
    assert_eq!(crate::attachments::paths(&ada).await, ["handbook/parts.pdf"]);
}

#[tokio::test]
async fn going_back_is_held_to_its_preview_and_one_protected_folder_stops_no_other() {
    let [ada, bo] = fleet(["ada", "bo"], "").await;
    for folder in ["ice", "manuals"] {
        write(&bo, &format!("{folder}/notes.md"), "Notes.").await;
        put(&bo, &format!("{folder}/chart.pdf"), folder).await;
    }
    put(&bo, "wrong.pdf", "wrong").await;
    has(&ada, &["ice/chart.pdf=ice", "manuals/chart.pdf=manuals", "wrong.pdf=wrong"]).await;
    bo.reaches("ada has all", |it| it.reach == Reach::Everyone).await;
    ada.says("folders protect manuals --editors bo");
    let restore = format!("restore --all --before {}", this_moment().await);
    bo.says("rm -r ice manuals");
    has_in_the_trash(&ada, 4).await;
    assert!(ada.says(&restore).contains("This would restore 2 documents"));
    ada.says("rm wrong.pdf");
    let said = String::from_utf8(ada.output(&format!("{restore} --yes"), "").stdout).unwrap();
    assert!(said.contains("Restored 2") && said.contains("changed since the preview"), "{said}");
    assert_eq!(contents(&ada).await.unwrap(), ["ice/chart.pdf=ice"]);
    assert_eq!(ada.says("cat ice/notes.md"), "Notes.");
}

#[tokio::test]
async fn going_back_twice_makes_a_thiefs_emptied_document_once() {
    let [ada] = fleet(["ada"], "Valve 3 stays shut.").await;
    ada.says("voters ada");
    let mut thief = join("thief", &ada.says("invite --operator"), "").await;
    thief.shows("Valve 3 stays shut.").await;
    let restore = format!("restore --all --before {} --yes", this_moment().await);
    thief.says("rm log");
    thief.says("trash empty --yes");
    thief.reaches("the fleet has that", |it| it.reach == Reach::Everyone).await;
    is_cleaned_up(&ada).await;
    thief.stop();
    ada.says("revoke thief");
    ada.says(&restore);
    ada.says("mv log 2027/log");
    ada.says(&restore);
    assert!(ada.read("log").await.is_err(), "it has been made twice");
    assert_eq!(ada.says("cat 2027/log"), "Valve 3 stays shut.");
}

#[tokio::test]
async fn a_restore_takes_the_last_deleted_keeps_its_author_and_takes_nobodys_name() {
    let [ada, bo] = fleet(["ada", "bo"], "").await;
    let added = put(&bo, "cast.csv", "1,2").await;
    has(&ada, &["cast.csv=1,2"]).await;
    ada.says("rm cast.csv");
    write(&ada, "cast.csv", "3,4").await;
    ada.says("trash restore cast.csv");
    let back = attachments::list(&ada.client(), None).await.unwrap().files.remove(0);
    assert_eq!((back.path, &*back.by, back.at), (format!("cast ({:.8}).csv", added.hash), "bo", added.at));

    ada.says("rm cast.csv");
    put(&ada, "cast.csv", "5,6").await;
    assert!(ada.says("trash restore cast.csv").contains("cast (2).csv"));

    for round in 0..10 {
        let path = format!("m{round}/valve.jpg");
        for bytes in [&format!("wrong {round}"), "right"] {
            put(&ada, &path, bytes).await;
            ada.client().delete::<Value>(&attachments::file_path(&path)).await.unwrap();
        }
        ada.says(&format!("trash restore {}", if round % 2 == 0 { &path } else { &path[..3] }));
        assert_eq!(ada.says(&format!("files cat {path}")), "right");
    }
}

#[tokio::test]
async fn the_attachments_of_a_forks_abandoned_side_come_home_once_and_its_orders_are_named() {
    let [mut ada, mut bo, mut cy] = forked().await;
    put(&bo, "ice/core.pdf", "core").await;
    put(&bo, "passport.pdf", "secret").await;
    has(&cy, &["ice/core.pdf=core", "passport.pdf=secret"]).await;
    cy.stop();
    bo.says("mv ice 2027");
    bo.says("rm passport.pdf");
    bo.says("history erase log --yes");
    bo.says("folders protect manuals --editors bo");
    bo.stop();
    ada.start().await;
    assert!(ada.says(&bring_home(&cy)).contains("2 attachments"));
    assert_eq!(contents(&ada).await.unwrap(), ["ice/core.pdf=core", "passport.pdf=secret"]);
    let output = ada.output(&bring_home(&bo), "");
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(
        !output.status.success() && said.contains("log: that side erased") && said.contains("manuals/: that side"),
        "{said}"
    );
    assert!(!ada.says(&bring_home(&cy)).contains("attachment"));
    assert_eq!(contents(&ada).await.unwrap(), ["2027/core.pdf=core"]);
    assert_eq!(trashed(&ada).await, ["passport.pdf"]);
}

#[tokio::test]
async fn a_revoked_keys_attachments_do_not_come_home() {
    let [mut ada, mut bo, mut cy] = forked().await;
    put(&cy, "core.pdf", "core").await;
    put(&bo, "forged.pdf", "forged").await;
    has(&bo, &["core.pdf=core", "forged.pdf=forged"]).await;
    bo.stop();
    cy.stop();
    ada.start().await;
    ada.says("revoke bo");
    ada.says(&format!("{} --no-deletes", bring_home(&bo)));
    assert_eq!(contents(&ada).await.unwrap(), ["core.pdf=core"]);
}

#[tokio::test]
async fn a_ship_that_leaves_a_thief_keeps_its_changes_to_attachments_and_not_the_thiefs() {
    let [mut base, mut thief, ship, mut mate] = captured().await;
    mate.stop();
    put(&thief, "forged.pdf", "forged").await;
    put(&ship, "ice/core.pdf", "core").await;
    put(&ship, "passport.pdf", "secret").await;
    has(&ship, &["forged.pdf=forged", "ice/core.pdf=core", "passport.pdf=secret"]).await;
    ship.says("mv ice 2027");
    ship.says("rm passport.pdf");
    thief.stop();
    base.start().await;
    has(&base, &["2027/core.pdf=core"]).await;
    has_in_the_trash(&base, 1).await;
}

#[tokio::test]
async fn a_salvage_has_the_attachments_and_an_import_brings_the_unsent_ones() {
    let [ada, mut bo] = fleet(["ada", "bo"], "").await;
    put(&ada, "old.pdf", "old").await;
    has(&bo, &["old.pdf=old"]).await;
    bo.stop();
    ada.says("rm old.pdf");
    bo.start_at_sea(["ada"]).await;
    put(&bo, "ice/cast.csv", "1,2").await;
    bo.stop();
    assert!(bo.says("doctor --salvage out").contains("ice/cast.csv"));
    assert_eq!(fs::read_to_string(bo.path("out/lost+found/attachments/old.pdf")).unwrap(), "old");
    ada.says(&format!("import {}", bo.path("out").display()));
    assert_eq!(contents(&ada).await.unwrap(), ["ice/cast.csv=1,2"]);
}

#[tokio::test]
async fn a_salvage_that_runs_out_of_room_leaves_no_torn_file() {
    let text = "reading\n".repeat(30_000);
    let [mut ada] = fleet(["ada"], &text).await;
    ada.stop();
    let (salvage, mut limited) = (ada.command("doctor --salvage out"), std::process::Command::new("sh"));
    limited.args(["-c", r#"trap '' XFSZ; ulimit -f 100; exec "$0" "$@""#]).arg(salvage.get_program());
    let output = limited.args(salvage.get_args()).current_dir(ada.path("")).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot write log"), "{output:?}");
    ada.says("doctor --salvage out");
    assert!(fs::read_to_string(ada.path("out/log")).unwrap() == text);
}

#[tokio::test]
async fn the_only_holder_of_revoked_edits_is_not_retired_until_someone_has_decided() {
    let [ada, mut bo, mate] = fleet(["ada", "bo", "mate"], "Day 1.").await;
    is_the_council(&ada, &[&bo, &mate]).await;
    ada.says("pause");
    ada.reaches("it is cut off", |it| it.silence.is_some()).await;
    bo.append("voyage", " Day 2.").await.unwrap();
    mate.shows("Day 1. Day 2.").await;
    bo.stop();
    ada.says("revoke bo");
    ada.says("resume");
    until("the edits are listed", async || ada.says("revoked-edits").contains("taken out").then_some(())).await;
    assert!(mate.says("status").contains("Only this laptop has edits by bo"));
    assert!(ada.says("retire mate --preview").contains("No other laptop has edits by bo to log"));
    ada.refuses("retire mate", "First bring them back");
    ada.says("revoked-edits bring-back bo");
    ada.shows("Day 1. Day 2.").await;
    until("none is listed", async || ada.says("revoked-edits").starts_with("No edits").then_some(())).await;
    ada.says("retire mate");
}

#[tokio::test]
async fn a_holder_that_is_retired_before_it_has_heard_of_a_revocation_is_named_and_warns() {
    let [ada, mut bo, mut mate] = fleet(["ada", "bo", "mate"], "Day 1.").await;
    is_the_council(&ada, &[&bo, &mate]).await;
    ada.says("pause");
    ada.reaches("it is cut off", |it| it.silence.is_some()).await;
    bo.append("voyage", " Day 2.").await.unwrap();
    mate.shows("Day 1. Day 2.").await;
    [&mut bo, &mut mate].into_iter().for_each(|it| it.stop());
    ada.says("revoke bo");
    assert!(ada.says("retire mate --preview").contains("mate may not have heard that bo was revoked"));
    assert!(ada.says("retire mate").contains("mate may not have heard that bo was revoked"));
    ada.says("resume");
    mate.start().await;
    until("it warns", async || mate.says("status").contains("Only this laptop has edits by bo").then_some(())).await;
}

#[tokio::test]
async fn dropping_one_folder_keeps_those_that_have_only_attachments_or_only_trash() {
    let [ada, bo] = fleet(["ada", "bo"], "").await;
    for name in ["crew/list", "old/plan"] {
        write(&bo, name, "text").await;
    }
    bo.says("rm old/plan");
    put(&ada, "photos/core.pdf", "core").await;
    has(&bo, &["photos/core.pdf=core"]).await;
    assert!(bo.says("folders").contains("photos"));
    bo.says("folders drop crew");
    assert_eq!(bo.status().await.folders.unwrap(), ["/", "old", "photos"]);
}

#[tokio::test]
async fn a_start_makes_the_attachments_private_again() {
    let [mut ada] = fleet(["ada"], "").await;
    put(&ada, "passport.pdf", "secret").await;
    let places = ["attachments", "attachment-log", "captured-1"].map(|it| ada.folder.path().join(it));
    ada.stop();
    fs::create_dir_all(places[2].join("data")).unwrap();
    places.iter().for_each(|it| fs::set_permissions(it, fs::Permissions::from_mode(0o755)).unwrap());
    ada.start().await;
    assert_eq!(places.map(|it| fs::metadata(it).unwrap().permissions().mode() & 0o77), [0; 3]);
}

/// Every copy of a list of attachments is damaged, and the author of one has been retired.
async fn with_a_damaged_list() -> Station {
    const MARK: &str = "QZJXKVW9";
    let [mut ada, mut bo] = fleet(["ada", "bo"], "").await;
    is_the_council(&ada, &[&bo]).await;
    put(&bo, "ice/first.pdf", "core").await;
    bo.says("mv ice/first.pdf ice/core.pdf");
    put(&ada, &format!("ice/{MARK}.pdf"), "mark").await;
    put(&ada, "ice/deleted.pdf", "deleted").await;
    ada.says("rm ice/deleted.pdf");
    has(&ada, &LISTED).await;
    bo.stop();
    ada.says("retire bo");
    is_cleaned_up(&ada).await;
    restart(&mut ada).await;
    ada.stop();
    for entry in fs::read_dir(ada.folder.data()).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        let places = Vec::from_iter((0..bytes.len()).filter(|&at| bytes[at..].starts_with(MARK.as_bytes())));
        places.iter().for_each(|&at| bytes[at] = b'P');
        if !places.is_empty() {
            std::io::Write::write_all(&mut fs::File::options().write(true).open(&path).unwrap(), &bytes).unwrap();
        }
    }
    fs::remove_file(ada.folder.data().join("blobs.parity")).unwrap();
    ada
}

const LISTED: [&str; 2] = ["ice/QZJXKVW9.pdf=mark", "ice/core.pdf=core"];

async fn give_the_list_up(ada: &mut Station) {
    ada.start().await;
    let shows = async || (ada.output("files", ""), ada.status().await.damaged.pop()).1;
    ada.says(&format!("give-up {}", until("the damage shows", shows).await));
}

#[tokio::test]
async fn attachments_keep_their_paths_and_states_when_their_damaged_list_is_given_up() {
    let mut ada = with_a_damaged_list().await;
    give_the_list_up(&mut ada).await;
    has(&ada, &LISTED).await;
    assert_eq!(trashed(&ada).await, ["ice/deleted.pdf"]);
}

#[tokio::test]
#[should_panic(expected = "the retired author's file is not listed")]
async fn known_issue_a_given_up_list_that_no_log_had_recorded_loses_a_retired_authors_path() {
    let mut ada = with_a_damaged_list().await;
    fs::remove_file(ada.folder.attachment_log()).unwrap();
    give_the_list_up(&mut ada).await;
    let listed = async || Some(ada.says("files")).filter(|it| it.contains("QZJXKVW9"));
    assert!(
        until("it lists its own again", listed).await.contains("core.pdf"),
        "the retired author's file is not listed"
    );
}

#[tokio::test]
async fn this_sides_attachments_follow_a_folders_rename_that_is_brought_home() {
    let [mut ada, mut bo, mut cy] = forked().await;
    put(&bo, "m/core.pdf", "core").await;
    bo.says("mv m manual");
    [&mut bo, &mut cy].into_iter().for_each(Station::stop);
    ada.start().await;
    put(&ada, "m/shore.pdf", "shore").await;
    ada.says(&bring_home(&bo));
    has(&ada, &["manual/core.pdf=core", "manual/shore.pdf=shore"]).await;
}

#[tokio::test]
#[should_panic(expected = "the picture has left its manual")]
async fn known_issue_a_document_that_stays_in_a_folder_loses_its_attachments_when_the_other_side_comes_home() {
    let [mut ada, mut bo, mut cy] = forked().await;
    for folder in ["gone", "kept", "moved"] {
        write(&bo, &format!("{folder}/text/manual.md"), "![](../pump.png)").await;
        put(&bo, &format!("{folder}/pump.png"), folder).await;
    }
    has(&cy, &["gone/pump.png=gone", "kept/pump.png=kept", "moved/pump.png=moved"]).await;
    bo.reaches("both have it all", |it| it.reach == Reach::Everyone).await;
    cy.stop();
    ["rm -r gone", "rm -r kept", "mv moved theirs"].iter().for_each(|it| _ = bo.says(it));
    bo.stop();
    ada.start().await;
    ada.says(&bring_home(&cy));
    write(&ada, "kept/text/manual.md", "More.").await;
    ada.says("mv moved/text/manual.md moved/text/pump.md");
    ada.says(&bring_home(&bo));
    let files = until("they can be read", async || contents(&ada).await).await;
    assert!(files.contains(&"kept/pump.png=kept".into()), "the picture has left its manual");
}

#[tokio::test]
#[should_panic(expected = "the picture is not beside its manual")]
async fn known_issue_a_revoked_peers_rename_of_a_folder_comes_back_only_for_its_attachments() {
    let [ada, mut bo, mate] = fleet(["ada", "bo", "mate"], "Day 1.").await;
    is_the_council(&ada, &[&bo, &mate]).await;
    write(&ada, "ice/manual.md", "![](p)").await;
    put(&ada, "ice/p", "p").await;
    has(&bo, &["ice/p=p"]).await;
    ada.reaches("all have it", |it| it.reach == Reach::Everyone).await;
    ada.says("pause");
    ada.reaches("it is cut off", |it| it.silence.is_some()).await;
    bo.says("mv ice archive");
    has(&mate, &["archive/p=p"]).await;
    bo.stop();
    ada.says("revoke bo");
    ada.says("resume");
    let is_listed = |folder| ada.says("revoked-edits").contains(&format!("the attachments in {folder} "));
    until("both are listed", async || ["ice", "archive"].into_iter().all(is_listed).then_some(())).await;
    ada.says("revoked-edits bring-back bo");
    has(&ada, &["archive/p=p"]).await;
    assert!(ada.read("archive/manual.md").await.is_ok(), "the picture is not beside its manual");
}

#[tokio::test]
async fn a_salvage_has_every_kind_of_unsent_attachment_even_without_the_data() {
    let [ada, mut bo] = fleet(["ada", "bo"], "").await;
    put(&ada, "m/old.pdf", "same").await;
    has(&bo, &["m/old.pdf=same"]).await;
    bo.stop();
    bo.start_at_sea(["ada"]).await;
    put(&bo, "m/copy.pdf", "same").await;
    put(&bo, "m/empty.bin", "").await;
    let [small, full] =
        ["small", "full"].map(|it| fs::write(bo.path(it), it).and_then(|()| fs::File::open(bo.path(it))));
    attachments::upload_shrunk(&bo.client(), "m/a.jpg", small.unwrap(), full.ok(), IfTaken::Refuse).await.unwrap();
    bo.stop();
    bo.says("doctor --salvage out");
    ada.says(&format!("import {}", bo.path("out").display()));
    let all = ["m/a.jpg=small", "m/copy.pdf=same", "m/empty.bin=", "m/old.pdf=same", "originals/m/a.jpg=full"];
    assert_eq!(contents(&ada).await.unwrap(), all);
    fs::remove_dir_all(bo.folder.data()).unwrap();
    bo.refuses("doctor --salvage again", "damaged");
    assert_eq!(fs::read_to_string(bo.path("again/m/a.jpg")).unwrap(), "small");
}
