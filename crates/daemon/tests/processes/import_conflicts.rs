//! Imports that meet a colleague's change, at once or later.

use crate::files::{put_file, write};
use crate::station::{Station, fleet, until};
use driftline::http::conflicts::{Conflict, Settled};
use driftline::http::documents::Saved;
use serde_json::{Value, json};

async fn patch(station: &Station, patch: Value) {
    station.client().post::<Saved>("/v1/docs/log/edits", &json!({"id": "x", "patches": [patch]})).await.unwrap();
}

async fn conflicts(station: &Station) -> Vec<Conflict> {
    station.client().get("/v1/conflicts").await.unwrap()
}

async fn conflict(station: &Station) -> Conflict {
    let first = async || station.client().get::<Vec<Conflict>>("/v1/conflicts").await.ok()?.into_iter().next();
    until("it shows a conflict", first).await
}

#[tokio::test]
async fn either_wording_of_an_import_in_conflict_can_be_chosen() {
    let base = "Boat\nSet 45 psi.\nEnd\n";
    for (theirs, file, their_text) in [
        (json!([10, 1, "8"]), "Boat\nSet 55 psi.\nEnd\n", "Boat\nSet 48 psi.\nEnd\n"),
        (json!([10, 1, "8"]), "Boat\nEnd\n", "Boat\nSet 48 psi.\nEnd\n"),
        (json!([5, 12, ""]), "Boat\nSet 55 psi.\nEnd\n", "Boat\nEnd\n"),
        (json!([0, 4, "Crane"]), "Boat\nSet 55 psi.\nEnd\n", "Crane\nSet 45 psi.\nEnd\n"),
    ] {
        let mut texts = Vec::new();
        for side in [0, 1] {
            let [ada] = fleet(["ada"], base).await;
            ada.says("export work");
            patch(&ada, theirs.clone()).await;
            put_file(&ada, "work/log", file);
            ada.says("import work");
            let Conflict { id, sides, .. } = conflict(&ada).await;
            assert!(!sides[side].partial, "{sides:?}");
            let settle = format!("/v1/conflicts/{id}/settle");
            ada.client().post::<Settled>(&settle, &json!({"text": sides[side].text})).await.unwrap();
            texts.push(ada.read("log").await.unwrap().text);
        }
        assert!(texts == [file, their_text] || texts == [their_text, file], "{texts:?}");
    }
}

#[tokio::test]
async fn a_file_settles_a_conflict_by_dropping_a_wording_and_not_by_mending_another_word() {
    let [ada] = fleet(["ada"], "Boat\nSet 45 psi.\n").await;
    ada.says("export work");
    patch(&ada, json!([10, 1, "8"])).await;
    for file in ["Boat\nSet 55 psi.\n", "Boat\nSet 55 psi!\n"] {
        put_file(&ada, "work/log", file);
        ada.says("import work");
        assert_eq!(conflicts(&ada).await.len(), 1);
    }
    ada.says("export work");
    put_file(&ada, "work/log", "Boat\nSet 48 psi.\n");
    ada.says("import work");
    assert_eq!(conflicts(&ada).await.len(), 0);
}

/// Ada imports `file` at sea, while Bo makes the patch `theirs`. Both must come to see a conflict.
async fn meets_a_late_edit(base: &str, file: &str, theirs: Value) -> String {
    let [mut ada, bo] = fleet(["ada", "bo"], base).await;
    ada.says("export work");
    ada.stop();
    ada.start_at_sea(["bo"]).await;
    patch(&bo, theirs).await;
    put_file(&ada, "work/log", file);
    ada.says("import work");
    ada.stop();
    ada.start().await;
    conflict(&ada).await;
    conflict(&bo).await;
    bo.read("log").await.unwrap().text
}

#[tokio::test]
async fn a_late_word_in_a_line_that_was_typed_anew_is_a_conflict() {
    let text = meets_a_late_edit("Ice\nDepths: 10 30\nEnd\n", "Ice\nDepths: 11 31\nEnd\n", json!([17, 0, " 40"])).await;
    assert!(text.contains("Depths: 11 31\n") && text.contains(" 40"), "{text}");
}

#[tokio::test]
async fn so_is_one_in_the_last_line() {
    for (at, word) in [(4, "Old "), (11, " 0"), (14, " 20"), (17, " 40")] {
        let text = meets_a_late_edit("Ice\nDepths: 10 30\n", "Ice\nDepths: 11 31\n", json!([at, 0, word])).await;
        assert!(text.ends_with('\n'), "the next entry would run into {text:?}");
    }
}

#[tokio::test]
#[should_panic(expected = "the rows have run together")]
async fn known_issue_a_corrected_last_row_loses_its_line_end_when_a_colleague_appends_one_and_deletes_it() {
    let [mut ada, bo] = fleet(["ada", "bo"], "10:00,14\n11:00,81\n").await;
    ada.says("export work");
    ada.stop();
    ada.start_at_sea(["bo"]).await;
    write(&bo, "log", "12:00,20\n").await;
    patch(&bo, json!([9, 9, ""])).await;
    put_file(&ada, "work/log", "10:00,14\n11:00,18\n");
    ada.says("import work");
    ada.stop();
    ada.start().await;
    conflict(&bo).await;
    let has_both = async || bo.read("log").await.ok().map(|it| it.text).filter(|it| it.contains("11:00,18"));
    assert_eq!(
        until("the correction has come", has_both).await,
        "10:00,14\n11:00,18\n12:00,20\n",
        "the rows have run together"
    );
}

#[tokio::test]
async fn so_is_a_late_delete_there() {
    meets_a_late_edit("Valve\nDo not open it\nEnd\n", "Valve\nDo not open it.\nEnd\n", json!([9, 4, ""])).await;
}

#[tokio::test]
async fn so_is_a_late_change_to_the_line_above() {
    let text = meets_a_late_edit("Boat\nfuel: ok\nEnd\n", "Boat\nfuel: LEAK\nEnd\n", json!([0, 4, "Crane"])).await;
    assert_eq!(text, "Crane\nfuel: LEAK\nEnd\n");
}

#[tokio::test]
async fn so_is_a_note_whose_item_is_deleted_late() {
    meets_a_late_edit("Mast\nBoat\nHut\n", "Mast\nBoat\n  DO NOT USE\nHut\n", json!([5, 5, ""])).await;
}

#[tokio::test]
async fn a_new_file_that_is_imported_on_two_peers_apart_stands_twice_as_a_conflict() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "one").await;
    bo.stop();
    put_file(&ada, "sea", "Soundings.\n");
    ada.says("import sea");
    ada.stop();
    bo.start_at_sea(["ada"]).await;
    put_file(&bo, "sea", "Soundings.\n");
    bo.says("import sea --force");
    write(&bo, "sea", "End.\n").await;
    bo.stop();
    ada.start().await;
    bo.start().await;
    for station in [&ada, &bo] {
        assert_eq!(conflict(station).await.doc, "sea");
        assert_eq!(station.read("sea").await.unwrap().text.matches("Soundings.\n").count(), 2);
    }
}
