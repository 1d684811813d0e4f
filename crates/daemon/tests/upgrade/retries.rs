//! The receipts and stubs of an earlier build still answer a retry.

use crate::kept::Kept;
use crate::station::{Station, until};
use driftline::http::documents::Saved;
use serde_json::json;
use std::fs;

async fn retry(bo: &Station) -> Option<Saved> {
    let append = json!({"id": "bo-1", "text": "\u{feff}CRLF\r\nCR\rNUL\0 e\u{301} 🐧\n"});
    bo.client().post("/v1/docs/odd-text.md/append", &append).await.ok()
}

#[tokio::test]
async fn a_retry_is_known_by_its_old_receipt_and_after_a_lost_disk_by_its_old_stub() {
    for kept in Kept::all("fleet") {
        let mut stations = kept.stations();
        let [mut ada, mut bo, mut cy] = ["ada", "bo", "cy"].map(|name| stations.remove(name).unwrap());
        for station in [&mut ada, &mut bo, &mut cy] {
            station.start().await;
        }
        let ids = until("it answers", async || retry(&bo).await).await.ids;
        bo.stop();
        fs::remove_dir_all(bo.folder.data()).unwrap();
        bo.start().await;
        assert_eq!(until("it answers again", async || retry(&bo).await).await.ids, ids);
        let text = until("it reads", async || bo.read("odd-text.md").await.ok()).await.text;
        assert_eq!(text, kept.facts.together["odd-text.md"]);
    }
}
