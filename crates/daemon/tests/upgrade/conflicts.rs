//! The conflicts that earlier builds left open, which `rigs/upgrade/keep_conflicts.py` has kept.

use crate::kept::Kept;
use crate::station::{Station, until};
use driftline::http::conflicts::Conflict;

/// Each conflict as its document, and the authors of its sides in order.
async fn open_conflicts(station: &Station) -> Option<Vec<String>> {
    let in_words = |conflict: Conflict| {
        let mut authors = Vec::from_iter(conflict.sides.into_iter().map(|side| side.author));
        authors.sort();
        format!("{}: {}", conflict.doc, authors.join(", "))
    };
    Some(station.client().get::<Vec<Conflict>>("/v1/conflicts").await.ok()?.into_iter().map(in_words).collect())
}

#[tokio::test]
async fn open_conflicts_keep_their_sides_a_settled_one_stays_so_and_an_unsent_edit_raises_its_own() {
    for kept in Kept::all("fleet").iter().filter(|it| it.format >= 11) {
        let kept = Kept::one(kept.format, "conflicts");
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
        let expected = ["deleted: ada, ship", "number: ada, ship", "unsent: ada, ship"];
        for (name, station) in &stations {
            until(name, async || open_conflicts(station).await.filter(|all| *all == expected)).await;
        }
    }
}
