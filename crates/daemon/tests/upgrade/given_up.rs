//! A document that an earlier build gave up has become its own successor, with the same identity on every peer.

use crate::kept::Kept;
use crate::station::until;
use serde_json::{Value, json};
use std::fs;

#[tokio::test]
async fn a_document_that_was_given_up_takes_edits_and_a_new_name_and_reaches_an_empty_disk() {
    for kept in Kept::all("fleet") {
        let mut stations = kept.stations();
        for (&name, station) in &mut stations {
            station.start().await;
            if name == "camp" {
                station.stop();
                fs::remove_dir_all(station.folder.data()).unwrap();
                station.start().await;
            }
        }
        let (bo, entry) = (&stations["bo"], json!({ "id": "after", "text": "Upgraded.\n" }));
        bo.client().post::<Value>("/v1/docs/hopeless.md/append", &entry).await.unwrap();
        bo.says("mv hopeless.md hopeful.md");
        let text = kept.facts.together["hopeless.md"].clone() + "Upgraded.\n";
        for (name, station) in &stations {
            until(name, async || station.read("hopeful.md").await.ok().filter(|it| it.text == text)).await;
            assert!(!station.says("ls").contains("hopeless"), "{name}");
        }
    }
}
