//! Edits that name the peer's run, and `append`, which does.

use crate::station::{Station, code, fleet, until};
use driftline::http::documents::Saved;
use driftline_node::problem::Code;
use rustix::process::{Resource, Rlimit, prlimit};
use serde_json::json;
use std::fs;
use std::io::Write;
use std::process::Stdio;

async fn append_in(station: &Station, run: &str) -> anyhow::Result<Saved> {
    station.client().post("/v1/docs/log/append", &json!({"id": "fuel", "run": run, "text": " Fuel."})).await
}

#[tokio::test]
async fn an_append_takes_effect_only_in_the_run_that_it_names() {
    let [mut ada] = fleet(["ada"], "Day 1.").await;
    let earlier = String::from(ada.status().await.run);
    ada.kill();
    ada.start().await;
    let recall = async || ada.client().get::<Saved>(&format!("/v1/docs/log/edits?id=fuel&run={earlier}")).await;
    assert_eq!([code(append_in(&ada, &earlier).await), code(recall().await)], [Code::RunEnded, Code::NoSuchEdit]);
    assert_eq!(code(append_in(&ada, "yesterday's").await), Code::Malformed);

    let ids = append_in(&ada, &String::from(ada.status().await.run)).await.unwrap().ids;
    assert_eq!([append_in(&ada, &earlier).await.unwrap().ids, recall().await.unwrap().ids], [ids; 2]);
    ada.shows("Day 1. Fuel.").await;
}

/// The write of the second line fails, so that `append` cannot know whether it is on the disk. Then the peer is killed.
#[tokio::test]
async fn append_sends_an_unanswered_line_again_and_prints_it_if_the_disk_is_gone() {
    for is_disk_lost in [false, true] {
        let [mut ada, bo] = fleet(["ada", "bo"], "").await;
        let (notes, said) = (fs::File::create(ada.path("notes")).unwrap(), ada.path("notes"));
        let said = || fs::read_to_string(&said).unwrap();
        let mut append = ada.command("append log").stdin(Stdio::piped()).stderr(notes).spawn().unwrap();
        let mut pipe = append.stdin.take().unwrap();
        pipe.write_all(b"one\n").unwrap();
        bo.shows("one\n").await;
        // Room for the peer's own small writes, and not for this line.
        let line = format!("two{}\n", "o".repeat(900_000));
        prlimit(Some(ada.pid()), Resource::Fsize, Rlimit { current: Some(500_000), maximum: None }).unwrap();
        pipe.write_all(line.as_bytes()).unwrap();
        until("the write fails", async || said().contains("disk is full").then_some(())).await;
        ada.kill();
        if is_disk_lost {
            fs::remove_dir_all(ada.folder.data()).unwrap();
        }
        ada.start().await;
        pipe.write_all(b"three\n").unwrap();
        drop(pipe);

        assert_eq!(append.wait().unwrap().success(), !is_disk_lost);
        assert_eq!(said().contains(&format!("not known to be saved:\n{line}")), is_disk_lost);
        bo.shows(&format!("one\n{}three\n", if is_disk_lost { "" } else { &line })).await;
    }
}
