//! A ship that has followed a revoked operator's council comes back by itself.

use crate::council::hears_of;
use crate::files::write;
use crate::fleet::join;
use crate::forks::replace;
use crate::station::{Station, fleet, until};
use driftline_protocol::api::Reach;
use serde_json::{Value, json};

const TEXT: &str = "Wind 40. Ice thin. Fuel low.";

/// The base is stopped. The thief runs, and the two laptops follow its council.
pub async fn captured() -> [Station; 4] {
    let [mut base, mut ship, mut mate] = fleet(["base", "ship", "mate"], TEXT).await;
    base.says("voters base");
    let mut thief = join("thief", &base.says("invite --operator"), "").await;
    thief.shows(TEXT).await;
    write(&base, "all", "here").await;
    base.reaches("all know of all", |status| status.reach == Reach::Everyone && status.in_contact == 4).await;
    for station in [&base, &ship, &mate, &thief] {
        hears_of(station, &["base"]).await;
    }
    [&mut ship, &mut mate].into_iter().for_each(Station::stop);
    // The thief must have read at least as far as the ship.
    thief.says("invite");
    thief.stop();
    // So long a reason takes two packets.
    base.says(&format!("revoke thief --reason {}", "x".repeat(1000)));
    base.append("ashore", " Calm.").await.unwrap();
    base.stop();
    thief.start().await;
    thief.says("restore-council --reason mine --yes");
    thief.says("voters thief");
    for station in [&mut ship, &mut mate] {
        station.start().await;
        hears_of(station, &["thief"]).await;
    }
    [base, thief, ship, mate]
}

#[tokio::test]
async fn a_captured_crew_comes_back_with_its_edits_once_and_without_the_thiefs() {
    let [mut base, thief, mut ship, mate] = captured().await;
    replace(&ship, "40", "55").await;
    write(&ship, "soundings", "12 m").await;
    mate.shows("Wind 55. Ice thin. Fuel low.").await;
    replace(&mate, "55", "55 kn").await;
    thief.shows("Wind 55 kn. Ice thin. Fuel low.").await;
    replace(&thief, "thin", "safe").await;
    for station in [&ship, &mate] {
        station.shows("Wind 55 kn. Ice safe. Fuel low.").await;
    }

    base.start().await;
    let aside = ship.folder.path().join("captured-1");
    until("the ship has heard", async || aside.join("data").exists().then_some(())).await;
    ship.kill();
    ship.start().await;
    for station in [&ship, &mate] {
        station
            .reaches("it says so", |it| it.problem.as_ref().is_some_and(|it| it.contains("back in the fleet")))
            .await;
    }
    for station in [&base, &ship, &mate] {
        station.shows("Wind 55 kn. Ice thin. Fuel low. Calm.").await;
        until("it has the new one", async || station.read("soundings").await.ok().filter(|it| it.text == "12 m")).await;
    }
}

#[tokio::test]
async fn a_ship_does_not_wait_for_a_shipmate_that_has_lost_its_data() {
    let [mut base, mut thief, mut ship, mut mate] = captured().await;
    mate.append("lost", " Rope wet.").await.unwrap();
    ship.shows(&format!("{TEXT} Rope wet.")).await;
    ship.append("kept", " Mast bent.").await.unwrap();
    [&mut thief, &mut ship, &mut mate].into_iter().for_each(Station::stop);
    std::fs::remove_dir_all(mate.folder.data()).unwrap();

    base.start().await;
    ship.start().await;
    mate.start().await;
    ship.reaches("it says so", |it| it.problem.as_ref().is_some_and(|it| it.contains("back in the fleet"))).await;
    until("its entry is there", async || base.read("log").await.ok().filter(|it| it.text.contains(" Mast bent.")))
        .await;
}

#[tokio::test]
async fn edits_come_back_from_a_dropped_folder_and_without_the_thiefs_deletes_in_them() {
    let [mut base, thief, ship, _mate] = captured().await;
    let whole = format!("{TEXT} Do not open.");
    ship.append("warning", " Do not open.").await.unwrap();
    write(&ship, "ice/core", "12 m").await;
    write(&ship, "crew/rota", "Ada").await;
    thief.shows(&whole).await;
    replace(&thief, "not ", "").await;
    ship.shows(&whole.replace("not ", "")).await;
    ship.client().put::<Value>("/v1/folders", &json!({ "chosen": ["crew"] })).await.unwrap();
    let holds_one = async || {
        let all: Value = ship.client().get("/v1/folders").await.ok()?;
        all["folders"].as_array()?.iter().all(|it| (it["name"] == "crew") != (it["state"] == "not-held")).then_some(())
    };
    until("it has dropped the others", holds_one).await;

    base.start().await;
    ship.reaches("it says so", |it| it.problem.as_ref().is_some_and(|it| it.contains("back in the fleet"))).await;
    until("the core is there", async || base.read("ice/core").await.ok().filter(|it| it.text == "12 m")).await;
    until("so is the warning", async || base.read("log").await.ok().filter(|it| it.text.contains(" Do not open.")))
        .await;
    until("it has dropped them again", holds_one).await;
}
