//! The history that format 9 wrote, which `rigs/upgrade/keep_history.py` has kept.

use crate::kept::Kept;
use crate::station::{Station, until};
use driftline::http::history::{EarlierText, EarlierVersion};

async fn every_version(station: &Station) -> String {
    let (client, mut all) = (station.client(), String::new());
    for version in client.get::<Vec<EarlierVersion>>("/v1/docs/leaky/versions").await.unwrap() {
        all += &client.get::<EarlierText>(&format!("/v1/docs/leaky/versions/{}", version.id)).await.unwrap().text;
    }
    all
}

#[tokio::test]
async fn an_old_history_reads_the_same_and_its_finished_erasure_takes_nothing_more() {
    let kept = Kept::one(9, "history");
    let mut stations = kept.stations();
    for station in stations.values_mut() {
        for _ in 0..2 {
            station.start().await;
            kept.assert_whole(station).await;
            station.kill();
        }
    }
    for station in stations.values_mut() {
        station.start().await;
    }
    for station in stations.values() {
        let has_met = async || station.read("leaky").await.ok().filter(|it| it.text == kept.facts.together["leaky"]);
        until("they have met", has_met).await;
        station.reaches("it has cleaned up", |it| it.markers == 0).await;
        let all = every_version(station).await;
        assert!(all.contains("Day 4:") && all.contains("Day 6:") && !all.contains("krill"), "{all}");
    }
    assert!(every_version(&stations["ship"]).await.contains("Day 10:"));
}
