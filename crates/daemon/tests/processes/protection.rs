//! Only a protected folder's editors change it, and nothing that was saved is dropped for its sake.

use crate::api::Socket;
use crate::fleet::join;
use crate::station::{Station, code, fleet, until};
use driftline::client::document_path;
use driftline_node::problem::{Code, Problem};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use std::fs;

async fn append(station: &Station, doc: &str, text: &str) -> anyhow::Result<Value> {
    station.client().post(&format!("{}/append", document_path(doc)), &json!({"id": text, "text": text})).await
}

async fn comes_to_show(station: &Station, doc: &str, text: &str) {
    until(text, async || station.read(doc).await.ok().filter(|it| it.text == text)).await;
}

async fn hears(station: &Station, closed: &[&str]) {
    station.reaches("it has heard of the protections", |status| status.protected == closed).await;
}

#[tokio::test]
async fn every_way_to_change_a_protected_folder_is_refused_to_others() {
    let [ada, mut bo] = fleet(["ada", "bo"], "one").await;
    for doc in ["sms/air.md", "sms/old.md", "sms-notes/a.md", "drafts/sms/b.md"] {
        assert!(ada.output(&format!("append {doc}"), "Test the air.\n").status.success());
        comes_to_show(&bo, doc, "Test the air.\n").await;
    }
    fs::write(ada.path("valve.png"), [0, 1, 2]).unwrap();
    ada.client().put::<Value>("/v1/docs/sms%2Fpictures.md", &()).await.unwrap();
    ada.says("attach sms/pictures.md valve.png");
    let picture = until("it knows the picture", async || {
        serde_json::from_str::<Value>(&bo.says("files --json")).unwrap()[0]["path"].as_str().map(String::from)
    });
    let picture = picture.await;
    ada.says("rm sms/old.md");
    until("it is in the trash", async || bo.says("trash").contains("old.md").then_some(())).await;
    append(&bo, "sms/air.md", "Early.\n").await.unwrap();
    bo.refuses("folders protect sms --editors bo", "only an operator");
    ada.refuses("folders protect sms --editors ada,nobody", "no site or member called nobody");
    ada.says("folders protect sms/ --editors ada");
    hears(&bo, &["sms"]).await;
    bo.kill();
    bo.start().await;
    bo.reaches("it has caught up", |status| status.confirmed).await;

    assert_eq!(code(append(&bo, "sms/air.md", "Late.\n").await), Code::Protected);
    append(&bo, "sms/air.md", "Early.\n").await.expect("a retry still hears that it is saved");
    let mut socket = Socket::open(&bo, "/v1/docs/sms%2Fair.md/live");
    let identity = socket.next("text")["identity"].clone();
    socket.send(json!({"type": "edit", "id": "key", "patches": [[0, 1, ""]]}));
    assert_eq!(socket.next("error")["code"], "protected");
    assert_eq!(code(append(&bo, identity.as_str().unwrap(), "Pinned.\n").await), Code::Protected);
    assert_eq!(code(bo.client().put::<Value>("/v1/docs/sms%2Fnew.md", &()).await), Code::Protected);
    let versions: Vec<Value> = bo.client().get("/v1/docs/sms%2Fair.md/versions").await.unwrap();
    let restore = json!({"id": "back", "version": versions.last().unwrap()["id"]});
    assert_eq!(code(bo.client().post::<Value>("/v1/docs/sms%2Fair.md/restore", &restore).await), Code::Protected);
    assert_eq!(code(bo.client().post::<Value>("/v1/folders/drafts/rename", &json!({"to": ""})).await), Code::Protected);
    fs::create_dir_all(bo.path("in/sms")).unwrap();
    fs::write(bo.path("in/sms/more.md"), "More.\n").unwrap();
    for line in [
        "mv sms/air.md air.md",
        "mv log sms/log",
        "rm sms/air.md",
        "rm -r sms",
        "trash restore sms/old.md",
        "import in",
    ] {
        bo.refuses(line, "sms is protected");
    }
    fs::write(bo.path("pump.png"), [0, 3]).unwrap();
    for line in ["attach sms/air.md pump.png".into(), format!("rm {picture}"), format!("mv {picture} valve.png")] {
        bo.refuses(&line, "sms is protected");
    }
    assert_eq!(bo.says("files").matches(".png").count(), 1);
    ada.refuses("mv sms/ manual/", "unprotect");
    assert!(bo.says("folders").contains("Only ada may change sms/"));

    append(&bo, "sms-notes/a.md", "Free.\n").await.unwrap();
    comes_to_show(&ada, "sms/air.md", "Test the air.\nEarly.\n").await;
    append(&ada, "sms/air.md", "Approved.\n").await.unwrap();
    ada.says("mv sms/air.md sms/entry.md");
    comes_to_show(&bo, "sms/entry.md", "Test the air.\nEarly.\nApproved.\n").await;
    ada.says("folders unprotect sms");
    hears(&bo, &[]).await;
    append(&bo, "sms/entry.md", "Again.\n").await.unwrap();
}

/// A peer must refuse just when its status says so, and in the end both must have just the lines that were saved.
#[tokio::test]
async fn whatever_was_saved_before_a_peer_had_heard_is_kept() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "one").await;
    assert!(ada.output("append sms/air.md", "first\n").status.success());
    comes_to_show(&bo, "sms/air.md", "first\n").await;
    let (mut random, mut saved, mut unheard, mut refused) =
        (SmallRng::seed_from_u64(4), vec!["first".to_string()], 0, 0);
    let mut closed: &[&str] = &[];
    for round in 0..8 {
        bo.kill();
        let known = closed;
        let editor = ["ada", "member:bo"][round % 2];
        ada.says(&format!("folders protect sms --editors {editor}"));
        closed = if editor == "ada" { &["sms"] } else { &[] };
        if random.random() {
            ada.kill();
            ada.start().await;
        }
        for is_at_sea in [true, false] {
            if is_at_sea {
                ada.stop();
                bo.start_at_sea(["ada"]).await;
            } else {
                bo.kill();
                ada.start().await;
                bo.start().await;
                hears(&bo, closed).await;
                // The status may show what is not on disk yet, and this list does not.
                bo.client().get::<Value>("/v1/protections").await.unwrap();
            }
            let line = format!("round {round} {is_at_sea}");
            let answer = until("it answers", async || {
                Some(append(&bo, "sms/air.md", &format!("{line}\n")).await)
                    .filter(|it| !it.as_ref().is_err_and(Problem::may_pass))
            });
            let (answer, counts) = (answer.await, if is_at_sea { known } else { closed });
            if counts.is_empty() {
                answer.unwrap();
                unheard += usize::from(!closed.is_empty());
                saved.push(line);
            } else {
                assert_eq!(code(answer), Code::Protected);
                refused += 1;
            }
        }
    }
    assert!(unheard > 0 && refused > 0);
    saved.sort();
    for station in [&ada, &bo] {
        until("it has every saved line, and no other", async || {
            let mut lines = Vec::from_iter(station.read("sms/air.md").await.ok()?.text.lines().map(String::from));
            lines.sort();
            (lines == saved).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn only_an_editor_settles_a_conflict_there() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "one").await;
    assert!(ada.output("append sms/air.md", "Run it for ten minutes.\n").status.success());
    comes_to_show(&bo, "sms/air.md", "Run it for ten minutes.\n").await;
    bo.stop();
    ada.stop();
    for (station, other, word) in [(&mut ada, "bo", "hours"), (&mut bo, "ada", "seconds")] {
        station.start_at_sea([other]).await;
        let edit = json!({"id": word, "patches": [[15, 7, word]]});
        station.client().post::<Value>("/v1/docs/sms%2Fair.md/edits", &edit).await.unwrap();
        station.stop();
    }
    ada.start().await;
    ada.says("folders protect sms --editors ada");
    bo.start().await;
    hears(&bo, &["sms"]).await;
    for (station, refusal) in [(&bo, Some(Code::Protected)), (&ada, None)] {
        let answer = until("the conflict stands still", async || {
            let conflicts: Value = station.client().get("/v1/conflicts").await.ok()?;
            let path = format!("/v1/conflicts/{}/settle", conflicts[0]["id"].as_str()?);
            let answer = station.client().post::<Value>(&path, &json!({"text": "hours."})).await;
            Some(answer.err().and_then(|it| Problem::code_of(&it))).filter(|it| *it != Some(Code::NoSuchConflict))
        });
        assert_eq!(answer.await, refusal);
    }
}

#[tokio::test]
async fn a_saved_edit_is_not_called_protected_after_its_peer_has_lost_its_receipts() {
    let [ada, mut bo] = fleet(["ada", "bo"], "one").await;
    assert!(ada.output("append sms/air.md", "Test the air.\n").status.success());
    comes_to_show(&bo, "sms/air.md", "Test the air.\n").await;
    let ids = append(&bo, "sms/air.md", "Early.\n").await.unwrap()["ids"].clone();
    comes_to_show(&ada, "sms/air.md", "Test the air.\nEarly.\n").await;
    ada.says("folders protect sms/ --editors ada");
    bo.kill();
    fs::remove_dir_all(bo.folder.data()).unwrap();
    bo.start().await;
    comes_to_show(&bo, "sms/air.md", "Test the air.\nEarly.\n").await;
    hears(&bo, &["sms"]).await;
    // Its stub may have gone with the disk.
    match append(&bo, "sms/air.md", "Early.\n").await {
        Ok(saved) => assert_eq!(saved["ids"], ids),
        Err(error) => assert!(error.downcast_ref::<Problem>().unwrap().maybe_saved_before, "{error}"),
    }
    let refusal = append(&bo, "sms/air.md", "Late.\n").await.unwrap_err().downcast::<Problem>().unwrap();
    assert_eq!((refusal.code, refusal.maybe_saved_before), (Code::Protected, true));
}

#[tokio::test]
async fn a_protection_follows_a_rename_that_has_crossed_it_and_no_earlier_one() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "one").await;
    assert!(ada.output("append sms/air.md", "Last year's.\n").status.success());
    ada.says("mv sms old");
    for doc in ["sms/air.md", "deck/fire/drill.md"] {
        assert!(ada.output(&format!("append {doc}"), "Test it.\n").status.success());
        comes_to_show(&bo, doc, "Test it.\n").await;
    }
    bo.stop();
    ada.says("folders protect sms --editors ada");
    ada.says("folders protect deck/fire --editors ada");
    ada.stop();
    bo.start_at_sea(["ada"]).await;
    for line in ["mv sms draft", "mv draft books/sms", "mv deck/fire deck/flames", "mv old attic"] {
        bo.says(line);
    }
    bo.stop();
    ada.start().await;
    bo.start().await;
    hears(&bo, &["books/sms", "deck/fire", "deck/flames", "sms"]).await;
    for doc in ["books/sms/air.md", "deck/flames/drill.md"] {
        assert_eq!(code(append(&bo, doc, "Late.\n").await), Code::Protected);
    }
    assert_eq!(code(bo.client().put::<Value>("/v1/docs/books%2Fsms%2Fnew.md", &()).await), Code::Protected);
    append(&bo, "attic/air.md", "Free.\n").await.unwrap();

    comes_to_show(&ada, "attic/air.md", "Last year's.\nFree.\n").await;
    ada.says("folders unprotect sms");
    ada.says("folders unprotect deck/flames");
    hears(&bo, &["books/sms", "deck/fire"]).await;
}

#[tokio::test]
async fn a_protection_follows_a_folder_of_attachments_and_a_rotation() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "one").await;
    for path in ["scans/pump.pdf", "maps/ice.pdf", "misc/menu.pdf"] {
        let path = ada.path("files").join(path);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(&path, [0, 255, 2])).unwrap();
    }
    ada.says("import files");
    until("it lists them", async || (bo.says("files").matches(".pdf").count() == 3).then_some(())).await;
    assert!(ada.output("append sms/air.md", "Last year's.\n").status.success());
    ada.says("mv sms old");
    assert!(ada.output("append sms/air.md", "This year's.\n").status.success());
    comes_to_show(&bo, "sms/air.md", "This year's.\n").await;
    bo.stop();
    for folder in ["scans", "sms", "maps"] {
        ada.says(&format!("folders protect {folder} --editors ada"));
    }
    ada.stop();
    bo.start_at_sea(["ada"]).await;
    for line in ["mv scans draft", "mv draft books", "mv old older", "mv sms old"] {
        bo.says(line);
    }
    // A merge is no rename.
    bo.client().post::<Value>("/v1/folders/maps/rename", &json!({"to": "misc"})).await.unwrap();
    bo.stop();
    ada.start().await;
    bo.start().await;
    hears(&bo, &["books", "maps", "old", "scans", "sms"]).await;
    assert!(!bo.output("rm books/pump.pdf", "").status.success());

    // Neither the last of its first documents nor a namesake's protection takes it away.
    comes_to_show(&ada, "old/air.md", "This year's.\n").await;
    ada.says("mv old/air.md air.md");
    ada.says("folders protect older --editors ada");
    hears(&bo, &["books", "maps", "old", "older", "scans", "sms"]).await;
    ada.says("folders unprotect sms");
    ada.says("folders unprotect books");
    hears(&bo, &["maps", "old", "older", "scans"]).await;
}

#[tokio::test]
async fn the_laptop_that_replaces_an_editor_is_an_editor() {
    let [ada, mut bo, _cy] = fleet(["ada", "bo", "cy"], "one").await;
    ada.says("folders protect sms --editors member:bo");
    bo.stop();
    ada.says("retire bo");
    let heir = join("bo", &ada.says("invite"), "").await;
    heir.reaches("it has caught up", |status| status.confirmed).await;
    assert!(heir.says("folders").contains("Only bo may change sms/"));
    heir.client().put::<Value>("/v1/docs/sms%2Fair.md", &()).await.unwrap();
}
