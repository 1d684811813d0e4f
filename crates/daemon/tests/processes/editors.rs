//! `edit`, `mirror`, and exports of documents that are renamed.

use crate::files::{everything, put_file, write};
use crate::station::{Station, fleet, until};
use driftline::http::documents::Saved;
use rand::Rng;
use serde_json::json;
use std::fs;
use std::io::Write;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

/// It reads its commands from standard input.
const VIM: &str = "vim -u NONE -i NONE -N -es";

pub struct Running(pub Child);

impl Running {
    fn type_in(&self, keys: &str) {
        writeln!(self.0.stdin.as_ref().unwrap(), "{keys}").unwrap();
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub fn mirror(station: &Station) -> Running {
    let log = fs::File::options().create(true).append(true).open(station.path("stderr")).unwrap();
    Running(station.command("mirror work").stdout(Stdio::null()).stderr(log).spawn().unwrap())
}

pub async fn has(station: &Station, file: &str, text: Option<&str>) {
    let read = || fs::read_to_string(station.path(file)).ok();
    until(&format!("{file} has {text:?}"), async || (read().as_deref() == text).then_some(())).await
}

#[tokio::test]
async fn edit_merges_each_save_while_a_colleague_types() {
    let [ada] = fleet(["ada"], "Fuel 40\n\nCrew 6\n").await;
    let mut edit = ada.command("edit log");
    let mut vim = Running(edit.env_remove("VISUAL").env("EDITOR", VIM).stdin(Stdio::piped()).spawn().unwrap());
    vim.type_in("1s/40/38/|w");
    ada.shows("Fuel 38\n\nCrew 6\n").await;
    write(&ada, "log", "Gale\n").await;
    vim.type_in("1s/38/37/|wq");
    assert!(vim.0.wait().unwrap().success());
    assert_eq!(ada.read("log").await.unwrap().text, "Fuel 37\n\nCrew 6\nGale\n");
}

#[tokio::test]
async fn edit_keeps_a_save_that_cannot_go_in() {
    let [mut ada] = fleet(["ada"], "One\n").await;
    let editor = format!("kill -9 {}; echo Two >>", ada.pid().as_raw_nonzero());
    let output = ada.command("edit log").env("VISUAL", editor).env("TMPDIR", ada.path("")).output().unwrap();
    let complaint = String::from_utf8(output.stderr).unwrap();
    let kept = complaint.split_once("kept in ").unwrap().1.split_once(", from").unwrap().0;
    ada.start().await;
    ada.says(&format!("import {kept}"));
    assert!(!output.status.success() && ada.read("log").await.unwrap().text == "One\nTwo\n");
}

#[tokio::test]
async fn files_follow_their_documents_though_two_swap_names() {
    let [ada] = fleet(["ada"], "Log\n").await;
    write(&ada, "plan", "Plan\n").await;
    ada.says("export work");
    for line in ["mv log spare", "mv plan log", "mv spare plan"] {
        ada.says(line);
    }
    put_file(&ada, "work/log", "Log\nDay 1\n");
    ada.says("import work");
    assert_eq!(ada.read("plan").await.unwrap().text, "Log\nDay 1\n");
    put_file(&ada, "work/plan", "Plan B\n");
    ada.refuses("export work", "import it first");
    ada.says("import work");
    for (name, text) in [("log", "Plan B\n"), ("plan", "Log\nDay 1\n")] {
        assert_eq!(
            [ada.read(name).await.unwrap().text, fs::read_to_string(ada.path("work").join(name)).unwrap()],
            [text; 2]
        );
    }
}

#[tokio::test]
async fn a_file_of_a_trashed_document_does_not_go_into_the_next_of_its_name() {
    let [ada] = fleet(["ada"], "Old\n").await;
    ada.says("export work");
    ada.says("rm log");
    write(&ada, "log", "New\n").await;
    put_file(&ada, "work/log", "Old\nMore\n");
    ada.refuses("import work", "in the trash");
    put_file(&ada, "work/log", "Old\n");
    ada.says("export work");
    assert_eq!([ada.read("log").await.unwrap().text, fs::read_to_string(ada.path("work/log")).unwrap()], ["New\n"; 2]);
}

#[tokio::test]
async fn a_mirror_follows_new_files_names_the_trash_and_a_restart() {
    let [mut ada] = fleet(["ada"], "Day 1\n").await;
    let _mirror = mirror(&ada);
    has(&ada, "work/log", Some("Day 1\n")).await;
    put_file(&ada, "work/log", "");
    until("it refuses", async || ada.log().contains("it is empty").then_some(())).await;
    fs::remove_file(ada.path("work/log")).unwrap();
    has(&ada, "work/log", Some("Day 1\n")).await;
    ada.kill();
    put_file(&ada, "work/ice/core", "7\n");
    ada.start().await;
    until("it is a document", async || ada.read("ice/core").await.ok().filter(|it| it.text == "7\n")).await;
    ada.says("mv ice/core cores/1");
    has(&ada, "work/cores/1", Some("7\n")).await;
    ada.says("rm cores/1");
    has(&ada, "work/cores/1", None).await;
    assert!(!ada.path("work/ice").exists() && everything(&ada).await == [("log".into(), "Day 1\n".into())]);
}

#[tokio::test]
async fn a_stale_buffer_deletes_nothing_of_a_new_document_that_has_taken_its_name() {
    let [ada] = fleet(["ada"], "Monday\n").await;
    let _mirror = mirror(&ada);
    has(&ada, "work/log", Some("Monday\n")).await;
    ada.says("mv log monday");
    has(&ada, "work/monday", Some("Monday\n")).await;
    write(&ada, "log", "Do not open valve 3.\n").await;
    has(&ada, "work/log", Some("Do not open valve 3.\n")).await;
    put_file(&ada, "work/log", "Monday\nWind 10\n");
    let text =
        until("it is saved", async || ada.read("log").await.ok().filter(|it| it.text.contains("Wind"))).await.text;
    assert_eq!(text, "Do not open valve 3.\nWind 10\n");
}

#[tokio::test]
async fn a_stale_buffer_in_vim_undoes_nobodys_work_though_the_mirror_is_killed() {
    for in_place in ["yes", "no"] {
        let [ada] = fleet(["ada"], "Fuel 40\n\nCrew 6\nRamp open\n").await;
        let first = mirror(&ada);
        has(&ada, "work/log", Some("Fuel 40\n\nCrew 6\nRamp open\n")).await;
        let mut vim = Command::new("env");
        let vim = Running(
            vim.args(VIM.split(' ')).arg("log").current_dir(ada.path("work")).stdin(Stdio::piped()).spawn().unwrap(),
        );
        // Once its buffer has another name, vim does not ask before it writes over a file that has changed.
        vim.type_in(&format!("set backup backupskip= backupcopy={in_place}|file buffer|1s/40/39/|w! log"));
        ada.shows("Fuel 39\n\nCrew 6\nRamp open\n").await;
        let edit = json!({"id": "x", "patches": [[14, 1, "7"], [16, 10, "Gale\n"]]});
        ada.client().post::<Saved>("/v1/docs/log/edits", &edit).await.unwrap();
        has(&ada, "work/log", Some("Fuel 39\n\nCrew 7\nGale\n")).await;
        drop(first);
        for fuel in [38, 37] {
            vim.type_in(&format!("1s/3./{fuel}/|w! log"));
            let (_next, text) = (mirror(&ada), format!("Fuel {fuel}\n\nCrew 7\nGale\n"));
            has(&ada, "work/log", Some(&text)).await;
            assert_eq!(everything(&ada).await, [("log".into(), text)]);
        }
    }
}

#[tokio::test]
async fn saves_of_every_kind_and_kills_lose_and_double_no_line_while_another_peer_types() {
    let [ada, bo] = fleet(["ada", "bo"], "Mine\n\nTheirs\n").await;
    let (mut running, mut rng, mut buffer) = (mirror(&ada), rand::rng(), String::from("Mine\n\nTheirs\n"));
    has(&ada, "work/log", Some(&buffer)).await;
    let mut expected = buffer.clone();
    for n in 0..25 {
        write(&bo, "log", &format!("theirs {n}\n")).await;
        tokio::time::sleep(Duration::from_millis(rng.random_range(0..900))).await;
        if rng.random_bool(0.3) {
            buffer = fs::read_to_string(ada.path("work/log")).unwrap();
        }
        [buffer, expected] = [buffer, expected].map(|text| text.replace("\n\n", &format!("\nmine {n}\n\n")));
        expected += &format!("theirs {n}\n");
        let file = if rng.random_bool(0.5) { "work/log" } else { "work/log.tmp" };
        put_file(&ada, file, &buffer);
        fs::rename(ada.path(file), ada.path("work/log")).unwrap();
        if rng.random_bool(0.2) {
            tokio::time::sleep(Duration::from_millis(rng.random_range(0..600))).await;
            drop(running);
            running = mirror(&ada);
        }
    }
    has(&ada, "work/log", Some(&expected)).await;
    bo.shows(&expected).await;
}

#[tokio::test]
async fn edit_says_so_if_a_mistyped_name_has_made_a_document() {
    let [ada] = fleet(["ada"], "One\n").await;
    for expected in ["Created lgo, which is empty.", "lgo is unchanged."] {
        let said = String::from_utf8(ada.command("edit lgo").env("VISUAL", "true").output().unwrap().stdout).unwrap();
        assert!(said.starts_with(expected), "{said}");
    }
}
