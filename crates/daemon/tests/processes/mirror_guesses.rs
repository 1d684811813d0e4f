//! Files that only look like a rotated log, or like another file. No such guess may take anything from the fleet.

use crate::files::{everything, put_file, write, write_and_close};
use crate::habits::{Stepped, logger};
use crate::station::{Station, fleet};
use serde_json::Value;
use std::fs;
use std::io::Write;
use std::process::Command;

async fn text(it: &Stepped, doc: &str) -> String {
    it.0.read(doc).await.unwrap().text
}

#[tokio::test]
async fn a_stale_save_of_a_dated_file_keeps_a_loggers_lines() {
    const FORM: &str = "Wind:\nIce:\nCrew:\n";
    for is_yesterdays_filled_in in [false, true] {
        let mut it = Stepped::of("Index\n").await;
        write(&it.0, "log-2027-01-09", FORM).await;
        write(&it.0, "log-2027-01-10", FORM).await;
        it.look().await;
        let mut today = fs::File::options().append(true).open(it.0.path("work/log-2027-01-10")).unwrap();
        today.write_all(b"10:00 calm\n11:00 gusts\n12:00 snow\n13:00 clear\n").unwrap();
        drop(today);
        it.look().await;
        if is_yesterdays_filled_in {
            put_file(&it.0, "work/log-2027-01-09", "Wind: 12\nIce: 3\nCrew: 9\n");
        }
        put_file(&it.0, "work/.draft", &format!("{FORM}My note.\n"));
        fs::rename(it.0.path("work/.draft"), it.0.path("work/log-2027-01-10")).unwrap();
        it.look().await;
        let text = text(&it, "log-2027-01-10").await;
        assert!(["10:00", "11:00", "12:00", "13:00", "My note"].iter().all(|it| text.contains(it)), "{text}");
    }
}

#[tokio::test]
async fn a_file_that_is_moved_or_packed_by_hand_keeps_its_document() {
    for command in ["mv log pump.md", "gzip log"] {
        let mut it = Stepped::of("Step 1\nStep 2\n").await;
        logger(&it.0).write_all(b"Checked\n").unwrap();
        it.shows("Step 1\nStep 2\nChecked\n").await;
        assert!(Command::new("sh").args(["-c", command]).current_dir(it.0.path("work")).status().unwrap().success());
        it.shows("Step 1\nStep 2\nChecked\n").await;
        logger(&it.0).write_all(b"Again\n").unwrap();
        it.shows("Step 1\nStep 2\nChecked\nAgain\n").await;
    }
}

#[tokio::test]
async fn a_log_keeps_its_lines_for_as_long_as_its_archive_is_refused() {
    let mut it = Stepped::of("1\n2\n").await;
    fs::rename(it.0.path("work/log"), it.0.path("work/log.1")).unwrap();
    write_and_close(&it.0.path("work/log.1"), b"1\n2\n\0");
    put_file(&it.0, "work/log", "3\n");
    it.shows("1\n2\n").await;
    assert_eq!(everything(&it.0).await.len(), 1);
    put_file(&it.0, "work/log.1", "1\n2\n");
    it.look().await;
    it.1.forget_failures();
    it.shows("3\n").await;
    assert_eq!(text(&it, "log.1").await, "1\n2\n");
}

async fn paths(station: &Station) -> Vec<String> {
    let listed: Value = station.client().get("/v1/files").await.unwrap();
    listed["files"].as_array().unwrap().iter().map(|it| it["path"].as_str().unwrap().into()).collect()
}

#[tokio::test]
async fn a_second_days_card_replaces_no_picture_of_the_first() {
    let [ada] = fleet(["ada"], "").await;
    for day in ["monday", "tuesday"] {
        put_file(&ada, "card/IMG_0001.JPG", day);
        ada.says(&format!("import card --into {day}"));
    }
    ada.says("export out");
    for day in ["monday", "tuesday"] {
        assert_eq!(fs::read_to_string(ada.path(&format!("out/{day}/IMG_0001.JPG"))).unwrap(), day);
    }
    put_file(&ada, "out/monday/IMG_0001.JPG", "cropped");
    ada.says("import out --into new");
    assert_eq!(paths(&ada).await, ["monday/IMG_0001.JPG", "tuesday/IMG_0001.JPG"]);
}

#[tokio::test]
async fn a_backup_restores_attachments_that_are_named_like_litter() {
    let ([ada], [new]) = (fleet(["ada"], "").await, fleet(["new"], "").await);
    let names = ["firmware.v1.2.zip", "plc-program.bak", "stores.sql.20260110.gz"];
    for name in names {
        write_and_close(&ada.path(name), b"\0\xff\0\xfe");
        ada.says(&format!("attach log {name}"));
    }
    ada.says("export backup");
    new.says(&format!("import {} --replace --force", ada.path("backup").display()));
    assert_eq!(paths(&new).await, paths(&ada).await);
    assert_eq!(paths(&new).await.len(), names.len());
}

#[tokio::test]
async fn the_advice_for_a_file_that_no_peer_has_concerns_only_that_file() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "Depart.\n").await;
    ada.stop();
    write(&bo, "sea", "Leak.\n").await;
    bo.says(&format!("export {}", ada.path("work").display()));
    bo.stop();
    ada.start().await;
    write(&ada, "log", "Ice.\n").await;
    ada.refuses("import work", "this one file by itself with --replace, and not its folder");
    ada.says("import work/sea --replace --force");
    assert_eq!(everything(&ada).await, [("log".into(), "Depart.\nIce.\n".into()), ("sea".into(), "Leak.\n".into())]);
}
