//! What earlier builds kept aside after a theft, as `rigs/upgrade/keep_stolen.py` has left it.

use crate::kept::{Kept, texts};
use crate::station::until;

#[tokio::test]
async fn a_captured_crews_saved_edits_and_a_revoked_laptops_text_come_home() {
    for kept in Kept::all("fleet").iter().filter(|it| it.format >= 12) {
        let kept = Kept::one(kept.format, "stolen");
        let mut stations = kept.stations();
        for station in stations.values_mut() {
            station.start().await;
            kept.assert_whole(station).await;
            station.kill();
        }
        for station in stations.values_mut() {
            station.start().await;
        }
        let base = &stations["base"];
        until("the crew's edits are home", async || texts(base).await.filter(|it| *it == kept.facts.together)).await;
        base.says("revoked-edits bring-back lost");
        until("so is that text", async || {
            base.read("voyage.md").await.ok().filter(|it| it.text == "An honest entry.\n")
        })
        .await;
    }
}
