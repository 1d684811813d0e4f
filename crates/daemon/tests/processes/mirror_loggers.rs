//! Programs that keep a mirrored file open, while that is rotated, cleaned away, or outlives its peer's disk.

use crate::editors::{Running, has, mirror};
use crate::files::{keep_a_copy, put_the_copy_back, write, write_and_close};
use crate::habits::logger;
use crate::station::{Station, fleet, until};
use std::fs;
use std::io::Write;
use std::os::unix::fs::{PermissionsExt, fchown};
use std::path::PathBuf;
use std::process::{Command, Stdio};

const NOBODY: u32 = 65534;

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

/// Only root can give a file away. Its mirror then lacks the rights that an ordinary user's lacks.
async fn ordinary_mirror(station: &Station, line: &str, text: &str) -> Running {
    let (mirror, mut command) = (station.command(line), Command::new("setpriv"));
    command.args(is_root().then_some("--bounding-set=-lease,-chown")).arg(mirror.get_program()).args(mirror.get_args());
    command.envs(mirror.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let said = fs::File::create(station.path("stderr")).unwrap();
    let running = Running(command.current_dir(station.path("")).stdout(Stdio::null()).stderr(said).spawn().unwrap());
    has(station, "work/log", Some(text)).await;
    running
}

fn another_users_logger(station: &Station) -> fs::File {
    let file = logger(station);
    fchown(&file, is_root().then_some(NOBODY), None).unwrap();
    file
}

fn kept_files(station: &Station) -> Vec<PathBuf> {
    let all = fs::read_dir(station.path("work")).unwrap().map(|it| it.unwrap().path());
    all.filter(|it| it.to_string_lossy().contains("saved-during-export")).collect()
}

pub async fn has_said(station: &Station, words: &str) {
    let said = || fs::read_to_string(station.path("stderr")).unwrap();
    until(&format!("it says {words:?}"), async || said().contains(words).then_some(())).await
}

/// Once the file of a `new` document is there, the look that has written an earlier one has ended.
pub async fn end_of_the_look(station: &Station, new: &str) {
    write(station, new, "Done\n").await;
    has(station, &format!("work/{new}"), Some("Done\n")).await;
}

/// As `git clean -x` does, but at one stroke.
pub fn remove_the_bases(station: &Station) {
    fs::rename(station.path("work/.driftline-bases"), tempfile::tempdir_in(station.path("")).unwrap().keep()).unwrap();
}

#[tokio::test]
async fn a_rotated_log_is_not_taken_from_a_logger_that_cannot_be_seen() {
    let [ada] = fleet(["ada"], "0\n").await;
    let _mirror = ordinary_mirror(&ada, "mirror work", "0\n").await;
    logger(&ada).write_all(b"1\n").unwrap();
    ada.shows("0\n1\n").await;
    fs::rename(ada.path("work/log"), ada.path("work/log.1")).unwrap();
    let mut logger = another_users_logger(&ada);
    ada.shows("").await;
    write(&ada, "log", "Iced\n").await;
    has(&ada, "work/log", Some("Iced\n")).await;
    end_of_the_look(&ada, "other").await;
    logger.write_all(b"2\n").unwrap();
    ada.shows("Iced\n2\n").await;
}

#[tokio::test]
async fn a_logger_is_followed_though_its_kept_file_and_the_bases_are_removed() {
    let [ada] = fleet(["ada"], "0\n").await;
    let _mirror = mirror(&ada);
    has(&ada, "work/log", Some("0\n")).await;
    let (mut logger, mut text) = (logger(&ada), String::from("0\nIced\n"));
    write(&ada, "log", "Iced\n").await;
    has(&ada, "work/log", Some(&text)).await;
    for round in 0..3 {
        for line in [format!("{round} calm\n"), format!("{round} gale\n")] {
            logger.write_all(line.as_bytes()).unwrap();
            text += &line;
            has(&ada, "work/log", Some(&text)).await;
        }
        end_of_the_look(&ada, &format!("round {round}")).await;
        remove_the_bases(&ada);
        kept_files(&ada).into_iter().filter(|_| round > 0).for_each(|it| fs::remove_file(it).unwrap());
    }
    logger.write_all(b"Last\n").unwrap();
    drop(logger);
    has(&ada, "work/log", Some(&(text + "Last\n"))).await;
    until("the kept file is spent", async || kept_files(&ada).is_empty().then_some(())).await;
}

#[tokio::test]
async fn an_update_locks_no_other_users_logger_out() {
    let [ada] = fleet(["ada"], "1\n").await;
    let _mirror = ordinary_mirror(&ada, "mirror work", "1\n").await;
    fs::set_permissions(ada.path("work"), fs::Permissions::from_mode(0o755)).unwrap();
    another_users_logger(&ada).set_permissions(fs::Permissions::from_mode(0o644)).unwrap();
    let appends = |user: u32| {
        let mut shell = Command::new("setpriv");
        if is_root() {
            shell.args([format!("--reuid={user}"), format!("--regid={user}"), "--clear-groups".into()]);
        }
        shell.args(["sh", "-c", "echo 2 >> log"]).current_dir(ada.path("work")).output().unwrap().status.success()
    };
    for text in ["1\nIced\n", "1\nIced\n2\nIced\n"] {
        write(&ada, "log", "Iced\n").await;
        has(&ada, "work/log", Some(text)).await;
        assert!(appends(NOBODY) && (!is_root() || !appends(NOBODY - 1)));
        ada.shows(&format!("{text}2\n")).await;
    }
}

#[tokio::test]
async fn a_logger_is_still_imported_after_its_peer_has_lost_some_of_its_lines() {
    for writes_meanwhile in [false, true] {
        let [mut ada, mut bo] = fleet(["ada", "bo"], "1\n").await;
        keep_a_copy(&mut ada).await;
        bo.stop();
        let _mirror = mirror(&ada);
        has(&ada, "work/log", Some("1\n")).await;
        let mut logger = logger(&ada);
        logger.write_all(b"Lost\n").unwrap();
        ada.shows("1\nLost\n").await;
        end_of_the_look(&ada, "other").await;
        put_the_copy_back(&mut ada).await;
        if writes_meanwhile {
            logger.write_all(b"2\n").unwrap();
        }
        bo.start().await;
        has_said(&ada, "lacks saved edits that its file had").await;
        logger.write_all(b"3\n").unwrap();
        let text = if writes_meanwhile { "1\n2\n3\n" } else { "1\n3\n" };
        bo.shows(text).await;
        drop(logger);
        has(&ada, "work/log", Some(text)).await;
        let kept = || Vec::from_iter(kept_files(&ada).iter().flat_map(fs::read_to_string));
        until("only the lost line's file is kept", async || (kept() == ["1\nLost\n"]).then_some(())).await;
    }
}

/// So it is after a ship has left a thief's council, when its edits have come back under new ids.
#[tokio::test]
async fn a_save_does_not_wait_for_edits_that_a_peer_lacks_though_it_has_caught_up() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "Wind 10\n").await;
    keep_a_copy(&mut ada).await;
    bo.stop();
    let _mirror = mirror(&ada);
    write(&ada, "log", "At sea\n").await;
    has(&ada, "work/log", Some("Wind 10\nAt sea\n")).await;
    end_of_the_look(&ada, "other").await;
    put_the_copy_back(&mut ada).await;
    write_and_close(&ada.path("work/log"), "Wind 12\nAt sea\n");
    write(&ada, "log", "At sea\n").await;
    bo.start().await;
    bo.shows("Wind 12\nAt sea\n").await;
    write(&bo, "log", "Ashore\n").await;
    has(&ada, "work/log", Some("Wind 12\nAt sea\nAshore\n")).await;
}

#[tokio::test]
async fn an_archive_or_a_copy_of_a_file_in_utf_8_is_read_so_whatever_the_loggers_encoding() {
    let [ada] = fleet(["ada"], "-10°C Tromsø\n").await;
    let _mirror = ordinary_mirror(&ada, "mirror work --encoding windows-1252", "-10°C Tromsø\n").await;
    let reads = async |doc: &str, text: &str| {
        until(&format!("{doc} reads {text:?}"), async || ada.read(doc).await.ok().filter(|it| it.text == text)).await;
    };
    write_and_close(&ada.path("work/copy"), "Copy\n-10°C Tromsø\n");
    reads("copy", "Copy\n-10°C Tromsø\n").await;
    let mut logger = logger(&ada);
    fs::rename(ada.path("work/log"), ada.path("work/log.1")).unwrap();
    logger.write_all(b"-11\xb0C\n").unwrap();
    reads("log.1", "-10°C Tromsø\n-11°C\n").await;
    ada.shows("").await;
}
