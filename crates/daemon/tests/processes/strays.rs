//! Files that have lost their bases, documents or ends, and attachments that have moved away from their files.

use crate::editors::{has, mirror};
use crate::files::{everything, put_file, write, write_and_close};
use crate::mirror_loggers::{end_of_the_look, has_said, remove_the_bases};
use crate::station::{Station, fleet, until};
use serde_json::Value;
use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

async fn paths(station: &Station) -> Vec<String> {
    let listed: Value = station.client().get("/v1/files").await.unwrap();
    listed["files"].as_array().unwrap().iter().map(|it| it["path"].as_str().unwrap().into()).collect()
}

fn attach(station: &Station, path: &str, text: &str) {
    let _or_it_is_not_there = fs::remove_dir_all(station.path("source"));
    put_file(station, &format!("source/{path}"), text);
    station.says("import source");
}

#[tokio::test]
async fn a_mirror_names_a_file_whose_document_its_peer_lacks() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "Depart.\n").await;
    ada.stop();
    write(&bo, "sea", "Leak.\n").await;
    bo.says(&format!("export {}", ada.path("work").display()));
    bo.stop();
    ada.start().await;
    let _mirror = mirror(&ada);
    has_said(&ada, "sea is not in step, and may be the only copy").await;
    has(&ada, "work/sea", Some("Leak.\n")).await;

    let [cy] = fleet(["cy"], "").await;
    write(&ada, "plan", "North.\n").await;
    ada.says(&format!("export {}", cy.path("work").display()));
    let _mirror = mirror(&cy);
    has_said(&cy, "plan is from another fleet").await;
}

#[tokio::test]
async fn a_clone_with_no_bases_revives_no_document_in_silence() {
    let [ada] = fleet(["ada"], "").await;
    for name in ["withdrawn", "plan", "changed"] {
        write(&ada, name, &format!("The {name}.\n")).await;
        put_file(&ada, &format!("work/{name}"), &format!("The {name}.\n"));
    }
    put_file(&ada, "work/changed", "Other words.\n");
    for line in ["rm withdrawn", "mv plan route", "rm changed"] {
        ada.says(line);
    }
    let _mirror = mirror(&ada);
    has_said(&ada, "changed makes a new document, since the one that it was is in the trash").await;
    for (file, text) in [("work/withdrawn", None), ("work/plan", None), ("work/route", Some("The plan.\n"))] {
        has(&ada, file, text).await;
    }
    assert_eq!(Vec::from_iter(everything(&ada).await.into_iter().map(|it| it.0)), ["changed", "log", "route"]);
}

#[tokio::test]
async fn a_mirror_whose_bases_are_cleaned_away_goes_on_as_before() {
    let [ada] = fleet(["ada"], "Pump\nSet 45 psi.\n").await;
    for name in ["a.jpg", "b.jpg"] {
        attach(&ada, name, name);
    }
    let _mirror = mirror(&ada);
    has(&ada, "work/b.jpg", Some("b.jpg")).await;
    has(&ada, "work/log", Some("Pump\nSet 45 psi.\n")).await;
    end_of_the_look(&ada, "other").await;
    remove_the_bases(&ada);
    let records = || fs::read_dir(ada.path("work/.driftline-bases/attached")).into_iter().flatten().flatten();
    let count = || records().filter(|it| it.path().extension().is_some()).count();
    until("both pictures have records again", async || (count() == 2).then_some(())).await;
    put_file(&ada, "work/log", "Pump\nSet 55 psi.\n");
    ada.shows("Pump\nSet 55 psi.\n").await;
    put_file(&ada, "work/a.jpg", "corrected");
    ada.says("rm b.jpg");
    has(&ada, "work/b.jpg", None).await;
    until("the save is in", async || (ada.says("files cat a.jpg") == "corrected").then_some(())).await;
    assert_eq!(paths(&ada).await, ["a.jpg"]);
}

#[tokio::test]
async fn the_next_days_file_overwrites_no_document_that_was_filed_away() {
    for options in [" --into inbox", ""] {
        let [ada] = fleet(["ada"], "").await;
        let name = if options.is_empty() { "cast.csv" } else { "inbox/cast.csv" };
        put_file(&ada, "card/cast.csv", "depth,temp\n1,2.5\n2,2.4\n");
        ada.says(&format!("import card{options}"));
        ada.says(&format!("mv {name} monday.csv"));
        put_file(&ada, "card/cast.csv", "depth,temp\n10,7.5\n20,7.4\n");
        ada.says(&format!("import card{options}"));
        assert_eq!(ada.says("cat monday.csv"), "depth,temp\n1,2.5\n2,2.4\n");
        assert_eq!(ada.says(&format!("cat {name}")), "depth,temp\n10,7.5\n20,7.4\n");
    }
}

#[tokio::test]
async fn edit_keeps_what_was_saved_beside_its_copy() {
    let [ada] = fleet(["ada"], "Day 1.\n").await;
    for (ending, folders) in [("~", 0), (".bak", 1)] {
        fs::create_dir_all(ada.path("tmp")).unwrap();
        let mut edit = ada.command("edit log");
        edit.env("TMPDIR", ada.path("tmp")).env("VISUAL", format!("echo Work > \"$1{ending}\"; true"));
        let said = String::from_utf8(edit.output().unwrap().stderr).unwrap();
        let left = Vec::from_iter(fs::read_dir(ada.path("tmp")).unwrap().map(|it| it.unwrap().path().join("log.bak")));
        assert_eq!(left.len(), folders);
        assert!(left.iter().all(|it| it.exists() && said.contains(it.to_str().unwrap())), "{said}");
    }
}

#[tokio::test]
async fn a_zeroed_cut_or_unfinished_file_replaces_no_attachment() {
    let [ada] = fleet(["ada"], "").await;
    let body = |fill: u8| Vec::from_iter((0..9000u32).map(|it| it as u8 | fill));
    let pdf = |fill: u8| [b"%PDF-", &body(fill)[..], b"%%EOF\n"].concat();
    let jpeg = |fill: u8| [b"\xff\xd8\xff", &body(fill)[..], b"\xff\xd9"].concat();
    let holed = [&body(1)[..4096], &[0; 4096], &body(1)[8192..]].concat();
    for (name, old, spoilt, cause, sound) in [
        ("zeroed.bin", body(1), vec![0; 20_000], "only zeros", body(2)),
        ("holed.bin", body(1), holed, "zeroed in places", [&[0], &body(1)[1..]].concat()),
        ("cut.bin", body(1), body(1)[..5000].into(), "cut short", body(2)[..5000].into()),
        ("new.pdf", pdf(1), pdf(2)[..5000].into(), "lacks its end", pdf(2)),
        ("new.jpg", jpeg(1), jpeg(2)[..4096].into(), "lacks its end", [jpeg(2), body(4)].concat()),
    ] {
        let (file, import) = (ada.path(&format!("{name}.d/{name}")), format!("import {name}.d"));
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        write_and_close(&file, &old);
        ada.says(&import);
        write_and_close(&file, spoilt);
        ada.refuses(&import, cause);
        assert!(ada.output(&format!("files cat {name}"), "").stdout == old, "{name}");
        write_and_close(&file, &sound);
        ada.says(&import);
        assert!(ada.output(&format!("files cat {name}"), "").stdout == sound, "{name}");
    }
    let _scanner = fs::File::create(ada.path("scan.png")).unwrap();
    ada.refuses("attach log scan.png", "still writing");
}

#[tokio::test]
async fn append_says_so_when_its_lines_go_into_the_trash() {
    let [ada] = fleet(["ada"], "").await;
    let said = fs::File::create(ada.path("stderr")).unwrap();
    let mut append = ada.command("append log").stdin(Stdio::piped()).stderr(said).spawn().unwrap();
    let mut pipe = append.stdin.take().unwrap();
    pipe.write_all(b"1\n").unwrap();
    ada.shows("1\n").await;
    ada.says("rm log");
    pipe.write_all(b"2\n").unwrap();
    has_said(&ada, "warning: log is in the trash").await;
    drop(pipe);
    assert!(!append.wait().unwrap().success());
    ada.says("trash restore log");
    ada.shows("1\n2\n").await;
}

#[tokio::test]
async fn a_download_that_begins_as_an_empty_file_becomes_an_attachment() {
    let [ada] = fleet(["ada"], "").await;
    let _mirror = mirror(&ada);
    has(&ada, "work/log", Some("")).await;
    put_file(&ada, "work/wind.grb2", "");
    until("it is a document", async || ada.read("wind.grb2").await.ok()).await;
    write_and_close(&ada.path("work/wind.grb2.part"), b"GRIB\0\xff\0");
    fs::rename(ada.path("work/wind.grb2.part"), ada.path("work/wind.grb2")).unwrap();
    until("it is an attachment", async || (paths(&ada).await == ["wind.grb2"]).then_some(())).await;
    assert_eq!(everything(&ada).await.len(), 1);
}

#[tokio::test]
async fn a_changed_picture_follows_a_rename_but_replaces_no_twin_of_a_deleted_one() {
    let [ada] = fleet(["ada"], "").await;
    attach(&ada, "manual/valve.svg", "45");
    attach(&ada, "logo.svg", "logo");
    ada.says("export work");
    attach(&ada, "twin.svg", "logo");
    ada.says("mv manual handbook");
    ada.says("rm logo.svg");
    put_file(&ada, "work/manual/valve.svg", "55");
    put_file(&ada, "work/logo.svg", "new logo");
    assert!(crate::files::warnings(&ada, "import work").contains("logo.svg had been renamed or deleted"));
    assert_eq!(paths(&ada).await, ["handbook/valve.svg", "logo.svg", "twin.svg"]);
    assert_eq!(["handbook/valve.svg", "twin.svg"].map(|it| ada.says(&format!("files cat {it}"))), ["55", "logo"]);
    ada.says("export work");
    assert!(!ada.path("work/manual").exists());
}

#[tokio::test]
async fn a_renamed_file_keeps_its_privacy_and_gets_its_very_name() {
    let [ada] = fleet(["ada"], "").await;
    attach(&ada, "medical/scans/x.png", "scan");
    attach(&ada, "Valve.PNG", "valve");
    write(&ada, "pay/2027/list", "Private.\n").await;
    ada.says("export work");
    for (path, mode) in [("medical", 0o700), ("medical/scans/x.png", 0o600), ("pay", 0o700)] {
        fs::set_permissions(ada.path("work").join(path), fs::Permissions::from_mode(mode)).unwrap();
    }
    for line in ["mv medical health", "mv pay wages", "mv Valve.PNG valve.png", "export work"] {
        ada.says(line);
    }
    let mode = |path| fs::metadata(ada.path("work").join(path)).unwrap().permissions().mode() & 0o777;
    assert_eq!(["health", "health/scans/x.png", "wages"].map(mode), [0o700, 0o600, 0o700]);
    assert_eq!(fs::read_to_string(ada.path("work/valve.png")).unwrap(), "valve");
}

#[tokio::test]
async fn a_line_is_put_back_under_its_own_heading() {
    let form = |brakes: &str| format!("Skidoo 1\nBrakes: good\nSkidoo 2\nBrakes: {brakes}\nSkidoo 3\nBrakes: good\n");
    let mut it = crate::habits::Stepped::of(&form("not checked")).await;
    for _editor in 0..2 {
        fs::read(it.0.path("work/log")).unwrap();
        it.look().await;
    }
    for brakes in ["FAILED, do not drive", "good"] {
        put_file(&it.0, "work/log", &form(brakes));
        it.look().await;
    }
    it.0.says(&format!("mirror work --put-back {}", &it.0.says("mirror work --replaced")[..8]));
    it.0.shows(&form("FAILED, do not drive\nBrakes: good")).await;
}

#[tokio::test]
async fn a_mirror_leaves_room_on_its_disk() {
    if !std::process::Command::new("unshare").args(["-rm", "true"]).status().is_ok_and(|it| it.success()) {
        return eprintln!("skipped: it needs `unshare -rm`");
    }
    let [ada] = fleet(["ada"], "").await;
    attach(&ada, "survey.mp4", "film");
    fs::create_dir(ada.path("work")).unwrap();
    let (mirror, mut command) = (ada.command("mirror work"), std::process::Command::new("unshare"));
    command.args(["-rm", "sh", "-c", r#"mount -t tmpfs -o size=32m small work && exec "$@""#, "sh"]);
    command.arg(mirror.get_program()).args(mirror.get_args()).current_dir(ada.path(""));
    command.envs(mirror.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let said = fs::File::create(ada.path("stderr")).unwrap();
    let _mirror = crate::editors::Running(command.stdout(Stdio::null()).stderr(said).spawn().unwrap());
    has_said(&ada, "cannot export survey.mp4: the disk has no room").await;
}

#[tokio::test]
async fn a_name_that_differs_in_case_moves_no_protected_folder_and_is_told_of() {
    let [ada] = fleet(["ada"], "").await;
    write(&ada, "manuals/pump", "45 psi\n").await;
    write(&ada, "Manuals/note", "A note\n").await;
    ada.says("folders protect manuals --editors ada");
    ["A.png", "a.png"].into_iter().for_each(|name| attach(&ada, name, name));
    let said = crate::files::warnings(&ada, "export work");
    assert!(said.contains("Manuals%~2 is spelt so") && said.contains("a%~2.png is spelt so"), "{said}");
    assert!(ada.path("work/manuals/pump").exists());
    assert_eq!(crate::files::warnings(&ada, "export work"), "");
}

#[tokio::test]
async fn attach_gives_no_two_files_names_that_differ_only_in_case() {
    let [ada] = fleet(["ada"], "").await;
    for name in ["IMG.PNG", "IMG.png", "img.png"] {
        put_file(&ada, name, name);
        ada.says(&format!("attach log {name}"));
    }
    assert_eq!(paths(&ada).await, ["IMG (2).png", "IMG.PNG", "img (3).png"]);
}
