//! Holding only some folders, through the commands and the API.

use crate::files::write;
use crate::fleet::join;
use crate::station::{Station, code, fleet, until};
use driftline::http::folders::{Hold, TopFolders};
use driftline_node::problem::Code;
use std::fs;

async fn reads(station: &Station, doc: &str, text: &str) {
    until(&format!("{doc} reads {text:?}"), async || station.read(doc).await.ok().filter(|it| it.text == text)).await;
}

async fn comes_to(station: &Station, folder: &str, state: Hold) {
    until(&format!("{folder} is {state:?}"), async || {
        let all: TopFolders = station.client().get("/v1/folders").await.ok()?;
        all.folders.iter().any(|it| it.name == folder && it.state == state).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_camp_joins_with_one_folder_and_changes_it_for_another() {
    let [mut base] = fleet(["base"], "one").await;
    write(&base, "ice/core", "12 m").await;
    write(&base, "crew/rota", "Bo").await;
    let mut camp = join("camp", &base.says("invite"), "--folders ice/").await;
    reads(&camp, "ice/core", "12 m").await;
    assert_eq!(code(camp.read("crew/rota").await), Code::NotHeld);
    assert_eq!(code(camp.append("1", "two").await), Code::NotHeld);
    let listed = camp.output("ls", "");
    assert!(!String::from_utf8_lossy(&listed.stdout).contains("crew"));
    assert!(String::from_utf8_lossy(&listed.stderr).contains("holds only ice"));
    let answered = async || Some(camp.says("folders")).filter(|list| !list.contains("may be incomplete"));
    let folders = until("the base has answered", answered).await;
    assert!(folders.lines().any(|line| line.starts_with("crew") && line.ends_with("not held")), "{folders}");
    camp.refuses("folders drop crew", "holds no folder called crew");
    let misused = camp.output("folders add ice/2027", "");
    assert!(
        misused.status.code() == Some(2) && String::from_utf8_lossy(&misused.stderr).contains("not a top-level folder")
    );

    camp.says("folders add crew");
    reads(&camp, "crew/rota", "Bo").await;
    base.stop();
    assert!(camp.output("append ice/core", "blue\n").status.success());
    camp.says("folders drop ice");
    camp.kill();
    camp.start().await;
    assert_eq!(code(camp.read("ice/core").await), Code::NotHeld);
    comes_to(&camp, "ice", Hold::Leaving).await;
    base.start().await;
    comes_to(&camp, "ice", Hold::NotHeld).await;
    assert_eq!(base.read("ice/core").await.unwrap().text, "12 m\nblue\n");

    camp.says("folders add --all");
    reads(&camp, "ice/core", "12 m\nblue\n").await;
    camp.shows("one").await;
}

#[tokio::test]
async fn dropping_a_folder_takes_no_file_from_an_export_and_no_document_from_the_fleet() {
    let [base] = fleet(["base"], "one").await;
    write(&base, "ice/core", "12 m").await;
    write(&base, "crew/rota", "Bo").await;
    let camp = join("camp", &base.says("invite"), "--folders ice,crew").await;
    reads(&camp, "ice/core", "12 m").await;
    reads(&camp, "crew/rota", "Bo").await;
    let out = camp.path("out");
    camp.says(&format!("export {}", out.display()));
    fs::write(out.join("crew/rota"), "Bo, Cy").unwrap();
    camp.says("folders drop crew");
    camp.output(&format!("export {}", out.display()), "");
    camp.refuses(&format!("import {}", out.display()), "does not hold that folder");
    camp.refuses("cat elsewhere/log", "`driftline folders add`");
    until("the roster has its choice", async || camp.says("members").contains("member, some folders").then_some(()))
        .await;
    assert_eq!(fs::read_to_string(out.join("crew/rota")).unwrap(), "Bo, Cy");

    camp.says("folders add crew");
    reads(&camp, "crew/rota", "Bo").await;
    camp.says(&format!("import {}", out.display()));
    reads(&base, "crew/rota", "Bo, Cy").await;
}

#[tokio::test]
async fn commands_say_when_a_peer_lacks_folders_for_what_they_do() {
    let [mut base] = fleet(["base"], "one").await;
    write(&base, "ice/core", "12 m").await;
    write(&base, "crew/rota", "Bo").await;
    let camp = join("camp", &base.says("invite"), "--folders ice").await;
    reads(&camp, "ice/core", "12 m").await;
    base.refuses("voters base camp", "camp holds only some folders");
    assert!(String::from_utf8_lossy(&camp.output("restore --all --before 1h", "").stderr).contains("holds only ice"));

    base.stop();
    camp.says("folders add --all");
    let export = format!("export {}", camp.path("out").display());
    camp.refuses(&export, "the export is incomplete");
    assert_eq!(fs::read_to_string(camp.path("out").join("ice/core")).unwrap(), "12 m");
    assert!(String::from_utf8_lossy(&camp.output("ls", "").stderr).contains("still arriving"));

    base.start().await;
    until("the export is whole", async || camp.output(&export, "").status.success().then_some(())).await;
    assert_eq!(fs::read_to_string(camp.path("out").join("crew/rota")).unwrap(), "Bo");
}

#[tokio::test]
async fn a_folder_with_a_comma_in_its_name_can_be_chosen_and_dropped() {
    let [base] = fleet(["base"], "one").await;
    write(&base, "Smith,J/log", "Day 1.").await;
    let camp = join("camp", &base.says("invite"), r"--folders ice,Smith\,J").await;
    reads(&camp, "Smith,J/log", "Day 1.").await;
    camp.says("folders drop Smith,J");
    comes_to(&camp, "Smith,J", Hold::NotHeld).await;
    camp.says("folders add Smith,J");
    reads(&camp, "Smith,J/log", "Day 1.").await;
}
