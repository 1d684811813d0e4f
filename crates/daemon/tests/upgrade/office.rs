//! Attachments, people and protections, as `rigs/upgrade/keep_office.py` has left them.

use crate::kept::{Kept, RIG, texts};
use crate::station::until;
use serde_json::Value;

#[tokio::test]
async fn attachments_people_and_protections_stay_and_an_only_copy_is_delivered() {
    for kept in Kept::all("fleet").iter().filter(|it| it.format >= 12) {
        let kept = Kept::one(kept.format, "office");
        let mut stations = kept.stations();
        for station in stations.values_mut() {
            station.start().await;
            kept.assert_whole(station).await;
            station.kill();
        }
        for station in stations.values_mut() {
            station.start().await;
        }
        for station in stations.values() {
            until("it has every edit", async || texts(station).await.filter(|it| *it == kept.facts.together)).await;
            let files = until("it has both files", async || {
                let list: Value = station.client().get("/v1/files").await.ok()?;
                let files = list["files"].as_array()?.clone();
                (files.len() == 2 && files.iter().all(|it| it["here"] == true)).then_some(files)
            })
            .await;
            station.says("export out");
            for path in files.iter().map(|it| it["path"].as_str().unwrap()) {
                let name = path.rsplit('/').next().unwrap();
                assert_eq!(std::fs::read_to_string(station.path("out").join(path)).unwrap(), name.repeat(5000));
            }
        }
    }
}

/// Version 0.10.0 has packed one from each of its folders, the base's after one more line.
#[tokio::test]
async fn the_parcels_of_an_earlier_version_are_read() {
    let kept = Kept::one(12, "office");
    for (sender, reader, news) in [("base", "camp", "Day 3: by parcel."), ("camp", "base", "[core.bin]")] {
        let mut station = kept.station(reader);
        station.start().await;
        assert!(!until("it reads", async || texts(&station).await).await["log.md"].contains(news));
        station.says(&format!("unpack {RIG}/kept/12/office-from-{sender}.parcel"));
        assert!(texts(&station).await.unwrap()["log.md"].contains(news));
    }
}
