//! Full-text search, through the API and the command line.

use crate::files::write;
use crate::station::{Station, code, found, until};
use driftline::client::document_path;
use driftline::http::documents::{Compared, Progress, Saved};
use driftline::http::search::Found;
use driftline_node::Ids;
use driftline_node::problem::Code;
use serde_json::json;
use std::fs;

/// Each document's name, and where its first hit is.
async fn search(station: &Station, words: &str) -> anyhow::Result<Vec<(String, Option<usize>)>> {
    let found: Vec<Found> = station.client().get(&format!("/v1/search?q={words}&limit=1000")).await?;
    Ok(found.into_iter().map(|found| (found.name, found.hits.first().map(|hit| hit.position))).collect())
}

#[tokio::test]
async fn a_search_sees_every_document_as_it_is_now_or_does_not_answer() {
    // Enough text for many batches.
    let document = |number| (format!("{number:03}"), format!("Krill {}", "ice ".repeat(5000)));
    let [mut ada, mut bo] = found(["ada", "bo"], (0..300).map(document).collect());
    ada.start().await;
    bo.start().await;
    let everywhere = Vec::from_iter((0..300).map(|number| (format!("{number:03}"), Some(0))));
    assert_eq!(search(&bo, "kRILL").await.unwrap(), everywhere);
    assert_eq!(search(&bo, "whale").await.unwrap(), []);

    // Nobody reads the document on Bo's peer, so there the edit is only in its journal.
    let edit = json!({"id": "1", "patches": [[0, 5, "🐧 Whale 299"]]});
    let Saved { ids, .. } = ada.client().post("/v1/docs/007/edits", &edit).await.unwrap();
    let reach = format!("/v1/docs/007/reach?ids={}", String::from(ids));
    until("it arrives", async || bo.client().get::<Progress>(&reach).await.unwrap().shown.then_some(())).await;
    ada.kill();
    for _ in ["before a restart", "after it"] {
        assert_eq!(search(&bo, "whale").await.unwrap(), [("007".into(), Some(2))]);
        assert_eq!(search(&bo, "299").await.unwrap(), [("299".into(), None), ("007".into(), Some(8))]);
        assert_eq!(search(&bo, "krill").await.unwrap().len(), 299);
        bo.kill();
        bo.start().await;
    }

    bo.kill();
    fs::remove_dir_all(bo.folder.data()).unwrap();
    bo.start().await;
    assert_eq!(code(search(&bo, "krill").await), Code::Joining);
}

#[tokio::test]
async fn the_command_line_lists_every_document_that_is_found() {
    let [mut ada] = found(["ada"], (0..60).map(|number| (format!("net-{number}"), "krill".into())).collect());
    ada.start().await;
    assert_eq!(ada.says("search krill").matches("net-").count(), 60);
}

#[tokio::test]
async fn pages_lead_through_every_result_and_a_hit_names_its_characters() {
    let [mut ada] = found(["ada"], (0..60).map(|day| (format!("generator/{day}"), "A generator".into())).collect());
    ada.start().await;
    write(&ada, "generator.md", "Start the generator.").await;
    let mut all = Vec::new();
    for offset in [0, 50, 100] {
        all.extend(ada.client().get::<Vec<Found>>(&format!("/v1/search?q=generator&offset={offset}")).await.unwrap());
    }
    assert_eq!(all[0].name, "generator.md");
    assert!(all.len() == 61 && all[1..].is_sorted_by(|a, b| a.name < b.name));
    for Found { name, hits, .. } in &all[..2] {
        let (client, path) = (ada.client(), document_path(name) + "/compare");
        let Compared { runs, .. } = client.post(&path, &json!({"runs": true})).await.unwrap();
        assert_eq!(hits[0].ids, [0, 8].map(|n| Ids(runs[0].0.start.plus(hits[0].position as u64 + n).into())));
    }
}

#[tokio::test]
async fn a_search_finds_every_document_while_they_are_renamed() {
    let document = |number| (format!("{number:03}"), format!("Krill {}", "ice ".repeat(5000)));
    let [mut ada] = found(["ada"], (0..300).map(document).collect());
    ada.start().await;
    let is_done = std::cell::Cell::new(false);
    let rename = async {
        for number in 0..60 {
            let to = json!({ "id": format!("{number}"), "to": format!("old/{number}") });
            ada.client().post::<serde_json::Value>(&format!("/v1/docs/{number:03}/rename"), &to).await.unwrap();
        }
        is_done.set(true);
    };
    tokio::join!(rename, async {
        while !is_done.get() {
            assert_eq!(search(&ada, "krill").await.unwrap().len(), 300);
        }
    });
}
