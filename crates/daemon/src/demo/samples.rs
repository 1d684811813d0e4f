//! What the demo's documents say. The voyage and the people are made up.

use crate::Client;
use crate::client::document_path;
use driftline_protocol::naming::pinned;
use serde_json::{Value, json};
use std::time::Duration;

const DISCARDED: &str = "plans/cargo-draft.md";
const MISFILED: &str = "logs/untitled.md";
const TRAVEL: &str = "manuals/field/sea-ice-travel.md";
const TRAVEL_TEXT: &str = include_str!("logs/sea-ice-travel.md");
const WEATHER: &str = "weather/cape-petrel.md";
const WEATHER_HEADING: &str = "# Weather at Cape Petrel\n\nThe mast adds a reading every few seconds.\n\n";
const WEATHER_PERIOD: Duration = Duration::from_secs(4);
/// After this many the mast rests, so that a demo that is left running does not fill the disk.
const READINGS: u32 = 5000;

pub fn documents() -> Vec<(String, String)> {
    let documents = [
        ("welcome.md", include_str!("logs/welcome.md")),
        ("logs/ice-watch.md", include_str!("logs/ice-watch.md")),
        ("logs/cape-petrel.md", include_str!("logs/cape-petrel.md")),
        (MISFILED, include_str!("logs/ice-core.md")),
        ("plans/cargo.md", include_str!("logs/cargo.md")),
        ("manuals/power/generator.md", include_str!("logs/generator.md")),
        (TRAVEL, TRAVEL_TEXT),
        (DISCARDED, "# Cargo, first draft\n\nSomeone deleted this. **Restore** brings it back on every laptop.\n"),
        (WEATHER, WEATHER_HEADING),
    ];
    documents.map(|(name, text)| (name.into(), text.into())).into()
}

/// So that the trash has something to show.
pub async fn discard_a_draft(peer: &Client) {
    let _ = peer.delete::<Value>(&document_path(DISCARDED)).await;
}

/// One document gets a better name, in another folder.
pub async fn refile(peer: &Client) {
    let path = format!("{}/rename", document_path(MISFILED));
    let _ = peer.post::<Value>(&path, &json!({"to": "science/ice-core.md"})).await;
}

/// So that the history has something to show: one laptop deletes a warning by mistake, and adds a line.
pub async fn make_a_mistake(peer: &Client) {
    const WARNING: &str = ", and turn back if the ice is grey or wet";
    let at = TRAVEL_TEXT.find(WARNING).map_or(0, |byte| TRAVEL_TEXT[..byte].chars().count());
    let (path, patches) = (document_path(TRAVEL), json!([[at, WARNING.len(), ""]]));
    let _ = peer.post::<Value>(&format!("{path}/edits"), &json!({"id": "mistake", "patches": patches})).await;
    let line = json!({"id": "later", "text": "\nA warning is missing above. **History** shows who deleted it, and puts it back.\n"});
    let _ = peer.post::<Value>(&format!("{path}/append"), &line).await;
}

/// A script that uses the API, as a station's would. It never returns.
pub async fn report_weather(mast: &Client) {
    for number in 0..READINGS {
        let swing = |period: f64| (f64::from(number) / period).sin();
        let (wind, celsius, pressure) =
            (18.0 + 7.0 * swing(9.0) + 3.0 * swing(1.3), -4.0 + 3.0 * swing(40.0), 985.0 + 9.0 * swing(70.0));
        let time = format!("{:.0}", jiff::Timestamp::now());
        let text = format!("- {time}  wind {wind:.0} kn, {celsius:.1} °C, {pressure:.1} hPa\n");
        let reading = json!({"id": format!("reading-{number}"), "text": text});
        let _ = mast.post::<Value>(&format!("{}/append", document_path(&pinned(WEATHER))), &reading).await;
        tokio::time::sleep(WEATHER_PERIOD).await;
    }
    std::future::pending().await
}
