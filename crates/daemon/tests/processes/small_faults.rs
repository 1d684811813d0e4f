//! What commands do with odd input, and say while they wait.

use crate::editors::Running;
use crate::files::put_file;
use crate::station::{fleet, until};
use std::fs::{self, File};
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

#[tokio::test]
async fn append_waits_for_an_input_that_does_not_block() {
    let [ada] = fleet(["ada"], "").await;
    let (mut instrument, input) = UnixStream::pair().unwrap();
    input.set_nonblocking(true).unwrap();
    let _append = Running(ada.command("append log").stdin(OwnedFd::from(input)).spawn().unwrap());
    for (line, all) in [("1\n", "1\n"), ("2\n", "1\n2\n")] {
        instrument.write_all(line.as_bytes()).unwrap();
        ada.shows(all).await;
    }
}

#[tokio::test]
async fn attach_keeps_a_documents_line_ends_and_takes_a_name_that_begins_with_a_space() {
    let [ada] = fleet(["ada"], "Pump\r\n").await;
    [" a.pdf", "b.pdf"].iter().for_each(|name| put_file(&ada, name, name));
    assert!(ada.command("attach log").args([" a.pdf", "b.pdf"]).status().unwrap().success());
    ada.shows("Pump\r\n\r\n[a.pdf](a.pdf)\r\n\r\n[b.pdf](b.pdf)\r\n").await;
}

#[tokio::test]
async fn status_says_why_it_waits_also_to_a_file() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "").await;
    [&mut ada, &mut bo].into_iter().for_each(|it| it.stop());
    ada.start().await;
    let said = File::create(ada.path("said")).unwrap();
    let _status = Running(ada.command("status --wait").stderr(said).spawn().unwrap());
    until("it says why", async || fs::read_to_string(ada.path("said")).ok().filter(|it| it.ends_with('\n'))).await;
}

#[tokio::test]
async fn a_fetch_says_why_it_waits() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "").await;
    put_file(&ada, "a.pdf", "a");
    ada.says("attach log a.pdf");
    until("bo has it", async || bo.output("files cat a.pdf", "").status.success().then_some(())).await;
    [&mut ada, &mut bo].into_iter().for_each(|it| it.stop());
    fs::remove_dir_all(bo.folder.attachments()).unwrap();
    bo.start().await;
    let said = File::create(bo.path("said")).unwrap();
    let _fetch = Running(bo.command("files fetch a.pdf").stderr(said).spawn().unwrap());
    let has_said = || fs::read_to_string(bo.path("said")).ok().filter(|it| it.contains("a peer that has it"));
    until("it says why", async || has_said()).await;
}

#[tokio::test]
async fn the_demo_refuses_a_folder_that_it_would_not_use() {
    let mut demo = Command::new(env!("CARGO_BIN_EXE_driftline"));
    let mut demo = Running(demo.args(["demo", "--port", "0", "--dir", "x"]).spawn().unwrap());
    assert!(!until("it ends", async || demo.0.try_wait().unwrap()).await.success());
}
