//! A peer on a disk that is full, failing, or of another format.

use crate::station::{Station, code, fleet, until};
use driftline::http::documents::Saved;
use driftline_node::problem::Code;
use driftline_powercut::{Fault, Watch};
use futures_util::future::join_all;
use rand::distr::{Alphanumeric, SampleString};
use rand::{SeedableRng, rngs::SmallRng};
use rustix::process::{Resource, Rlimit, Signal, kill_process, prlimit};
use serde_json::json;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Duration;

#[tokio::test]
async fn two_processes_cannot_share_a_folder() {
    let [mut ada] = fleet(["ada"], "one").await;
    ada.refuses("run", "already running");
    ada.refuses("init", "already holds a peer");
    ada.kill();
    ada.start().await;
    ada.shows("one").await;
    for secret in ["key", "api-token"] {
        assert_eq!(ada.folder.path().join(secret).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_start_waits_for_a_key_that_cannot_be_read_and_neither_can_its_spare() {
    let [mut ada] = fleet(["ada"], "one").await;
    ada.stop();
    let files = ["key", "key.spare"].map(|name| (ada.folder.path().join(name), ada.path(name)));
    for (file, away) in &files {
        fs::rename(file, away).unwrap();
        // To read its start fails with EIO.
        std::os::unix::fs::symlink("/proc/self/mem", file).unwrap();
    }
    ada.launch_with(|_| {});
    until("it says so", async || ada.log().contains("Input/output error").then_some(())).await;
    files.iter().for_each(|(file, away)| fs::rename(away, file).unwrap());
    until("it runs", async || ada.folder.running()).await;
    ada.shows("one").await;
}

#[tokio::test]
async fn another_format_is_named_and_left_alone() {
    let [mut ada, _bo] = fleet(["ada", "bo"], "one").await;
    ada.stop();
    let format = ada.folder.data().join("format");
    let ours = fs::read(&format).unwrap();
    fs::write(&format, "99 08d787f1\n").unwrap();
    ada.refuses("run", &format!("has format 99, and this build reads format {}", driftline_node::disk::FORMAT));
    fs::write(&format, "1 1\n").unwrap();
    ada.refuses("run", &format!("has format 1, and this build reads format {}", driftline_node::disk::FORMAT));
    fs::write(&format, ours).unwrap();
    ada.start().await;
    // With that file written anew the disk is a copy, and reads wait for bo.
    assert_eq!(until("ada answers", async || ada.read("log").await.ok()).await.text, "one");
}

#[tokio::test]
async fn a_torn_tail_is_dropped() {
    let [mut ada] = fleet(["ada"], "one").await;
    ada.kill();
    File::options().append(true).open(ada.folder.data().join("first-log")).unwrap().write_all(&[2; 333]).unwrap();
    ada.start().await;
    ada.append("2", " two").await.unwrap();
    ada.kill();
    ada.start().await;
    assert_eq!(ada.read("log").await.unwrap().text, "one two");
}

/// A limit on the size of files stands in for the end of the disk: writes are cut short, and then fail.
#[tokio::test]
async fn a_full_disk_saves_nothing_serves_reads_and_recovers() {
    let [ada, bo] = fleet(["ada", "bo"], "one").await;
    let limit = |current| prlimit(Some(ada.pid()), Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    limit(Some(ada.folder.data().join("first-log").metadata().unwrap().len() + 20_000));
    let (mut text, piece) = ("one".to_owned(), "x".repeat(3000));
    let refused = loop {
        let id = text.len().to_string();
        match ada.append(&id, &piece).await {
            Ok(_) if text.len() < 1_000_000 => text += &piece,
            result => break (id, code(result)),
        }
    };
    assert_eq!(refused.1, Code::DiskFull);
    assert_eq!(ada.read("log").await.unwrap().text, text);
    assert_eq!(code(ada.append(&refused.0, &piece).await), Code::DiskFull);
    assert!(ada.says("status").contains("the disk is full"));

    limit(None);
    until("it saves again", async || ada.append(&refused.0, &piece).await.ok()).await;
    bo.shows(&(text + &piece)).await;
    assert_eq!(ada.status().await.problem, None);
}

#[tokio::test]
async fn a_stop_that_is_the_first_to_find_the_disk_full_is_no_failure() {
    let [mut ada] = fleet(["ada"], "one").await;
    ada.append("2", " two").await.unwrap();
    prlimit(Some(ada.pid()), Resource::Fsize, Rlimit { current: Some(1), maximum: None }).unwrap();
    ada.stop();
    ada.start().await;
    ada.shows("one two").await;
}

#[tokio::test]
async fn no_read_fails_while_the_disk_fills() {
    let [ada] = fleet(["ada"], "one").await;
    let limit = |current| prlimit(Some(ada.pid()), Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    for round in 0..3 {
        limit(Some(1));
        // They reach the peer together, and so share the commit that fails.
        let (id, reads) = (round.to_string(), join_all((0..20).map(|_| ada.read("log"))));
        kill_process(ada.pid(), Signal::STOP).unwrap();
        let resume = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            kill_process(ada.pid(), Signal::CONT).unwrap();
        };
        let (edit, reads, ()) = tokio::join!(ada.append(&id, "!"), reads, resume);
        assert_eq!(code(edit), Code::DiskFull);
        reads.into_iter().for_each(|read| assert!(read.unwrap().text.starts_with("one")));
        limit(None);
        until("it saves again", async || ada.append(&id, "!").await.ok()).await;
    }
}

#[tokio::test]
async fn what_a_full_disk_shows_outlasts_a_power_cut() {
    // Some of these fall between the two files of a commit.
    for call in (150..400).step_by(19) {
        let [mut ada] = fleet(["ada"], "one").await;
        ada.stop();
        let power = Watch::new(ada.folder.path(), &ada.path("notes")).unwrap();
        ada.start_with(|command| power.prepare_to_fail(command, Fault::FullDisk, call)).await;
        let mut saved = 0;
        while ada.append(&saved.to_string(), "!").await.is_ok() {
            saved += 1;
        }
        let shown = until("it serves a read", async || ada.read("log").await.ok()).await;
        ada.kill();
        power.lose_unsynced().unwrap();
        ada.start().await;
        assert_eq!(
            until("it serves a read", async || ada.read("log").await.ok()).await.text,
            shown.text,
            "at call {call}"
        );
    }
}

/// Starts a stopped peer with its data on 48 MiB of its own. False where a process may not mount a volume.
pub async fn start_on_a_small_volume(station: &mut Station) -> bool {
    start_on_a_small_volume_for(station, "data", 48).await
}

/// The same for any `part` of its folder, and any size.
pub async fn start_on_a_small_volume_for(station: &mut Station, part: &str, mib: u32) -> bool {
    let in_a_namespace = || {
        let mut unshare = Command::new("unshare");
        unshare.args(["--map-root-user", "--mount", "sh", "-c"]);
        unshare
    };
    let (folder, data) = (station.folder.path().display(), station.folder.data());
    let mount = format!("cd {folder} && mv {part} first && mkdir {part} && mount -t tmpfs -o size={mib}m none {part}");
    if !in_a_namespace().arg(format!("mount -t tmpfs none {}", data.display())).status().is_ok_and(|it| it.success()) {
        eprintln!("skipped: cannot mount a file system");
        return false;
    }
    station
        .start_with(|command| {
            let mut confined = in_a_namespace();
            confined.arg(format!(r#"{mount} && cp -r first/* {part} && exec "$0" "$@" 2>>../stderr"#));
            confined.arg(command.get_program()).args(command.get_args());
            *command = confined;
        })
        .await;
    true
}

/// It needs a small volume of its own, and is skipped where a process may not mount one.
#[tokio::test]
async fn a_peer_that_fills_its_volume_with_markers_recovers_by_itself() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "one").await;
    ada.stop();
    if !start_on_a_small_volume(&mut ada).await {
        return;
    }
    until("it takes edits", async || ada.append("2", "!").await.ok()).await;
    bo.shows("one!").await;
    bo.stop();
    let (rng, client, mut len, mut refusals) = (&mut SmallRng::seed_from_u64(1), ada.client(), 0, 0);
    while refusals < 10 {
        let text = Alphanumeric.sample_string(rng, 100_000);
        let edit = json!({"id": text[..20], "patches": [[0, len, text]]});
        match client.post::<Saved>("/v1/docs/log/edits", &edit).await {
            Ok(_) => (len, refusals) = (text.len(), 0),
            Err(_) => refusals += 1,
        }
    }
    assert!(ada.status().await.problem.unwrap().contains("full"));
    bo.start().await;
    until("it takes edits again", async || ada.append("last", "!").await.ok()).await;
    ada.reaches("its markers are gone", |status| status.markers == 0).await;
}

/// The volume has room for one paste and the reserve.
#[tokio::test]
async fn a_paste_that_would_spend_the_reserve_is_refused_and_small_edits_go_on() {
    let [mut ada, bo] = fleet(["ada", "bo"], "one").await;
    ada.stop();
    if !start_on_a_small_volume(&mut ada).await {
        return;
    }
    until("it takes edits", async || ada.append("second", "!").await.ok()).await;
    let (rng, mut text) = (&mut SmallRng::seed_from_u64(1), "one!".to_string());
    let paste = Alphanumeric.sample_string(rng, 6 << 20);
    ada.append("fits", &paste).await.unwrap();
    text += &paste;
    until("it has left", async || bo.read("log").await.ok().filter(|it| it.text == text)).await;
    assert_eq!(code(ada.append("too much", &Alphanumeric.sample_string(rng, 8 << 20)).await), Code::DiskFull);
    ada.append("last", "!").await.unwrap();
    text += "!";
    until("that has left too", async || bo.read("log").await.ok().filter(|it| it.text == text)).await;
}

#[tokio::test]
async fn an_empty_disk_answers_nothing_until_it_has_found_its_fleet() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "one").await;
    ada.kill();
    bo.stop();
    fs::remove_dir_all(ada.folder.data()).unwrap();
    ada.start().await;
    assert_eq!(code(ada.read("log").await), Code::Joining);
    bo.start().await;
    ada.shows("one").await;
    until("it takes edits", async || ada.append("2", " two").await.ok()).await;
    bo.shows("one two").await;
}

/// It is skipped where a process may not mount a volume.
#[tokio::test]
async fn a_disk_that_refuses_edits_makes_no_empty_documents() {
    let [mut ada] = fleet(["ada"], "one").await;
    ada.stop();
    if !start_on_a_small_volume(&mut ada).await {
        return;
    }
    let filler = format!("/proc/{}/root{}/filler", ada.pid().as_raw_nonzero(), ada.folder.data().display());
    fs::write(&filler, vec![1; 36 << 20]).unwrap();
    assert_eq!(code(ada.append("2", " two").await), Code::DiskFull);
    let create = async |path| ada.client().put::<serde_json::Value>(path, &()).await;
    assert_eq!(code(create("/v1/docs/ice").await), Code::DiskFull);
    create("/v1/docs/log").await.unwrap();
}

#[tokio::test]
async fn a_power_cut_that_loses_the_times_of_files_does_not_make_the_only_voter_a_copy() {
    let [mut ada] = fleet(["ada"], "one").await;
    ada.stop();
    let power = Watch::new(ada.folder.path(), &ada.path("notes")).unwrap();
    ada.start_with(|command| power.prepare(command)).await;
    // Times within two seconds of each other count as the same.
    tokio::time::sleep(Duration::from_secs(4)).await;
    ada.append("2", " two").await.unwrap();
    ada.kill();
    power.reboot().unwrap();
    ada.start_with(|command| power.prepare(command)).await;
    ada.reaches("it is confirmed", |status| status.confirmed).await;
    ada.shows("one two").await;
}
