//! Attachments in `import`, `export` and `mirror`.

use crate::editors::{has, mirror};
use crate::files::{put_file, warnings, write_and_close};
use crate::station::{Station, fleet, found, until};
use driftline::attachments::{IfTaken, upload_shrunk};
use driftline::client::segment;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::fs;

fn url(path: &str) -> String {
    format!("/v1/files/{}", segment(path))
}

async fn entries(station: &Station, list: &str) -> Vec<Value> {
    station.client().get::<Value>(list).await.unwrap()["files"].as_array().unwrap().clone()
}

fn hash(bytes: impl AsRef<[u8]>) -> String {
    blake3::hash(bytes.as_ref()).to_hex().to_string()
}

async fn comes_to_hold(station: &Station, path: &str, bytes: impl AsRef<[u8]>) {
    let is_it = |it: &Value| it["path"] == path && it["hash"] == hash(&bytes) && it["here"] == true;
    until(&format!("it holds {path}"), async || entries(station, "/v1/files").await.iter().any(is_it).then_some(()))
        .await
}

/// What the files of a folder say, but for hidden ones and the document of every test.
fn contents(station: &Station, folder: &str) -> BTreeSet<String> {
    let entries = fs::read_dir(station.path(folder)).unwrap().map(Result::unwrap);
    let files = entries.filter(|it| it.file_name() != "log" && !it.file_name().to_string_lossy().starts_with('.'));
    files.filter_map(|it| fs::read_to_string(it.path()).ok()).collect()
}

#[tokio::test]
async fn a_manual_is_imported_whole_and_exported_byte_for_byte_on_another_peer() {
    let [ada, bo] = fleet(["ada", "bo"], "").await;
    let mut noise = vec![0; 300_000];
    SmallRng::seed_from_u64(1).fill(&mut noise[..]);
    let files = [
        ("img/valve 1.jpg", &noise[..]),
        ("img/plan.svg", b"\xef\xbb\xbf<svg/>\r\n"),
        ("hull.f3d", b"PK\0\xff"),
        ("firmware-1.2.zip", b"PK"),
        ("empty.pdf", b""),
    ];
    put_file(&ada, "manual/img/index.md", "![](<valve 1.jpg>)\n");
    files.iter().for_each(|(file, bytes)| write_and_close(&ada.path("manual").join(file), bytes));
    assert_eq!(ada.says("import manual --into m"), "Imported 1 document.\nImported 5 attachments.\n");
    assert!(ada.says("import manual").ends_with("5 attachments, of which 5 had no changes.\n"));
    for (file, bytes) in files {
        comes_to_hold(&bo, &format!("m/{file}"), bytes).await;
    }
    assert!(bo.says("export out").ends_with("Exported 5 attachments.\n"));
    files.iter().for_each(|(file, bytes)| assert!(fs::read(bo.path("out/m").join(file)).unwrap() == *bytes, "{file}"));
}

#[tokio::test]
async fn a_file_that_two_have_changed_is_kept_twice_and_no_change_is_overwritten() {
    let [ada] = fleet(["ada"], "").await;
    put_file(&ada, "one/a.png", "first");
    ada.says("import one");
    ada.says("export two");
    put_file(&ada, "one/a.png", "second");
    put_file(&ada, "two/a.png", "rival");
    ada.says("import one");
    ada.refuses("export two", "changes that were not imported");
    assert!(warnings(&ada, "import two").contains("yours is kept as a ("));
    ada.says("export two");
    assert_eq!(fs::read_to_string(ada.path("two/a.png")).unwrap(), "second");
    assert_eq!(contents(&ada, "two"), ["second", "rival"].map(String::from).into());

    put_file(&ada, "own/a.png", "a stranger");
    ada.refuses("import own", "the fleet has another a.png");
    ada.refuses("export own", "changes that were not imported");
    put_file(&ada, "one/a.png", "");
    ada.refuses("import one", "it is empty");
    ada.says("import own --replace");
    comes_to_hold(&ada, "a.png", "a stranger").await;
}

#[tokio::test]
async fn a_stale_file_undoes_no_replacement_or_deletion_and_the_only_copy_stays() {
    let [ada] = fleet(["ada"], "").await;
    put_file(&ada, "one/a.png", "first");
    put_file(&ada, "one/b.png", "deleted");
    ada.says("import one");
    ada.says("export old");
    put_file(&ada, "one/a.png", "second");
    ada.says("import one");
    ada.client().delete::<Value>(&url("b.png")).await.unwrap();
    assert!(ada.says("import old").ends_with("of which 2 had no changes.\n"));
    for entry in entries(&ada, "/v1/file-trash").await {
        ada.client().delete::<Value>(&format!("/v1/file-trash/{}", entry["id"].as_str().unwrap())).await.unwrap();
    }
    ada.refuses("export old", "may be its only copy");
    assert_eq!(contents(&ada, "old"), ["first", "deleted"].map(String::from).into());
}

#[tokio::test]
async fn a_file_whose_bytes_the_peer_only_knows_of_is_never_destroyed_and_an_import_gives_them() {
    let [mut ada, mut bo] = found(["ada", "bo"], Vec::new());
    bo.settings.metered = true;
    bo.folder.save_settings(&bo.settings).unwrap();
    ada.start().await;
    bo.start().await;
    let [replaced, deleted, brought] = ["replaced", "deleted", "brought"].map(|it| it.repeat(10_000));
    for (file, text) in [("a.pdf", &replaced), ("b.pdf", &deleted), ("c.pdf", &brought)] {
        put_file(&ada, &format!("one/{file}"), text);
    }
    ada.says("import one");
    ada.says("export carried");
    put_file(&ada, "one/a.pdf", "second");
    ada.says("import one");
    ada.client().delete::<Value>(&url("b.pdf")).await.unwrap();
    until("the trash has crossed", async || (entries(&bo, "/v1/file-trash").await.len() == 2).then_some(())).await;
    bo.says("files fetch a.pdf");

    put_file(&bo, "stick/c.pdf", &brought);
    assert!(bo.says("import stick").ends_with("Imported 1 attachment.\n"));
    assert!(bo.says("files cat c.pdf") == brought);

    fs::rename(ada.path("carried"), bo.path("work")).unwrap();
    bo.refuses("export work", "may be its only copy");
    let _mirror = mirror(&bo);
    until("the mirror has said so", async || {
        fs::read_to_string(bo.path("stderr")).unwrap().contains("had bytes that this peer lacks").then_some(())
    })
    .await;
    assert!(contents(&bo, "work") == [replaced, deleted, brought, "second".into()].into());
}

#[tokio::test]
async fn a_restored_export_follows_a_rename_and_spares_what_has_the_old_name() {
    let [ada] = fleet(["ada"], "").await;
    for name in ["plan", "map"] {
        put_file(&ada, &format!("first/{name}.pdf"), &format!("{name} 2026"));
    }
    ada.says("import first");
    ada.says("export backup");
    ada.says("mv plan.pdf plan-2026.pdf");
    ada.says("mv map.pdf map-2026.pdf");
    put_file(&ada, "second/plan.pdf", "plan 2027");
    ada.says("import second");
    assert!(warnings(&ada, "import backup --replace").contains("is listed as plan-2026.pdf"));
    for (path, bytes) in [("plan.pdf", "plan 2027"), ("plan-2026.pdf", "plan 2026"), ("map-2026.pdf", "map 2026")] {
        comes_to_hold(&ada, path, bytes).await;
    }
    assert_eq!(entries(&ada, "/v1/files").await.len(), 3);
    // The other may be only a copy, so a change does not go there.
    put_file(&ada, "backup/plan.pdf", "plan, corrected");
    assert!(warnings(&ada, "import backup").contains("so yours is kept as"));
    comes_to_hold(&ada, "plan-2026.pdf", "plan 2026").await;
}

#[tokio::test]
async fn mirrors_carry_an_attachment_through_a_replacement_a_rename_and_the_trash() {
    let [ada, bo] = fleet(["ada", "bo"], "").await;
    let _mirrors = [mirror(&ada), mirror(&bo)];
    put_file(&ada, "work/img/a.png", "first");
    has(&bo, "work/img/a.png", Some("first")).await;
    put_file(&bo, "work/img/a.png", "second");
    has(&ada, "work/img/a.png", Some("second")).await;
    ada.client().post::<Value>(&format!("{}/rename", url("img/a.png")), &json!({"to": "b.txt"})).await.unwrap();
    has(&bo, "work/b.txt", Some("second")).await;
    has(&bo, "work/img/a.png", None).await;
    fs::remove_file(bo.path("work/b.txt")).unwrap();
    has(&bo, "work/b.txt", Some("second")).await;
    ada.client().delete::<Value>(&url("b.txt")).await.unwrap();
    has(&bo, "work/b.txt", None).await;
    assert_eq!(bo.client().get::<Vec<Value>>("/v1/docs").await.unwrap().len(), 1);
    assert!(!fs::read_to_string(bo.path("stderr")).unwrap().contains("left out"));
}

#[tokio::test]
async fn two_mirrors_that_replace_a_file_while_apart_both_end_with_both() {
    let [ada, mut bo] = fleet(["ada", "bo"], "").await;
    let _mirrors = [mirror(&ada), mirror(&bo)];
    put_file(&ada, "work/a.png", "first");
    has(&bo, "work/a.png", Some("first")).await;
    bo.stop();
    bo.start_at_sea(["ada"]).await;
    for (station, text) in [(&ada, "ashore"), (&bo, "at sea")] {
        put_file(station, "work/a.png", text);
        comes_to_hold(station, "a.png", text).await;
    }
    bo.stop();
    bo.start().await;
    let both = ["ashore", "at sea"].map(String::from).into();
    until("both have both", async || [&ada, &bo].iter().all(|it| contents(it, "work") == both).then_some(())).await;
}

/// Whatever a user has saved, and not saved over, is in its file or in the fleet.
#[tokio::test]
async fn no_order_of_saves_imports_exports_renames_and_lost_records_loses_a_file() {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    for seed in number("FIRST", 0)..number("FIRST", 0) + number("RUNS", 2) {
        let ([ada], mut rng) = (fleet(["ada"], "").await, SmallRng::seed_from_u64(seed));
        let (mut owed, folders, names) = (BTreeSet::new(), ["one", "two"], ["a.png", "b.png"]);
        folders.iter().for_each(|folder| drop(ada.says(&format!("export {folder}"))));
        for step in 0..40 {
            let (folder, name) = (folders[rng.random_range(0..2)], names[rng.random_range(0..2)]);
            let file = format!("{folder}/{name}");
            match rng.random_range(0..12) {
                0..3 => {
                    owed.remove(&fs::read_to_string(ada.path(&file)).unwrap_or_default());
                    owed.insert(format!("step {step}"));
                    put_file(&ada, &file, &format!("step {step}"));
                }
                3..6 => drop(ada.output(&format!("import {folder}"), "")),
                6..9 => drop(ada.output(&format!("export {folder}"), "")),
                9 => drop(ada.client().delete::<Value>(&url(name)).await),
                10 => {
                    drop(ada.client().post::<Value>(&format!("{}/rename", url(name)), &json!({"to": names[0]})).await)
                }
                _ => drop(fs::remove_dir_all(ada.path(folder).join(".driftline-bases/attached"))),
            }
            let held = [entries(&ada, "/v1/files").await, entries(&ada, "/v1/file-trash").await].concat();
            let on_disk = folders.map(|folder| contents(&ada, folder));
            for text in &owed {
                let is_kept =
                    on_disk.iter().any(|it| it.contains(text)) || held.iter().any(|it| it["hash"] == hash(text));
                assert!(is_kept, "seed {seed}: {text} is lost at step {step}");
            }
        }
    }
}

#[tokio::test]
async fn an_export_has_the_originals_of_shrunk_photographs_and_an_import_keeps_them() {
    let ([ada], [bo]) = (fleet(["ada"], "").await, fleet(["bo"], "").await);
    let original = b"\x89PNG at full size";
    put_file(&ada, "shrunk", "small");
    write_and_close(&ada.path("original"), original);
    let [shrunk, full] = ["shrunk", "original"].map(|it| fs::File::open(ada.path(it)).unwrap());
    upload_shrunk(&ada.client(), "ice/core.jpg", shrunk, Some(full), IfTaken::Refuse).await.unwrap();
    assert!(ada.says("export out").contains("Exported 1 original.\n"));
    let kept = ada.path(&format!("out/.originals/core ({:.16}).png", hash("small")));
    assert_eq!(fs::read(&kept).unwrap(), original);
    ada.says("mv ice/core.jpg ice/renamed.jpg");
    assert!(ada.says("export out").contains("Exported 1 original, of which 1 had no changes."));

    ada.says(&format!("export {}", bo.path("stick").display()));
    fs::remove_dir_all(bo.path("stick/.driftline-bases")).unwrap();
    fs::remove_file(bo.path("stick/log")).unwrap();
    bo.says("import stick");
    let [listed] = &entries(&bo, "/v1/files").await[..] else { panic!("the original is no attachment of its own") };
    assert_eq!((&listed["original"]["hash"], &listed["original"]["here"]), (&json!(hash(original)), &json!(true)));

    fs::write(&kept, "retouched").unwrap();
    ada.refuses("export out", "has other bytes");
    ada.says("export out --replace");
    assert_eq!(fs::read(&kept).unwrap(), original);
}

#[tokio::test]
async fn an_export_names_the_originals_that_have_not_come_and_a_stick_brings_them() {
    let [mut ada, mut bo] = found(["ada", "bo"], Vec::new());
    bo.settings.metered = true;
    bo.folder.save_settings(&bo.settings).unwrap();
    ada.start().await;
    bo.start().await;
    put_file(&bo, "shrunk", "small");
    put_file(&bo, "original", "large");
    let [shrunk, full] = ["shrunk", "original"].map(|it| fs::File::open(bo.path(it)).unwrap());
    upload_shrunk(&bo.client(), "core.jpg", shrunk, Some(full), IfTaken::Refuse).await.unwrap();
    comes_to_hold(&ada, "core.jpg", "small").await;
    assert!(warnings(&ada, "export out").contains("lacks the original of 1 shrunk photograph"));
    bo.says(&format!("export {}", ada.path("stick").display()));
    ada.says("import stick");
    assert_eq!(entries(&ada, "/v1/files").await[0]["original"]["here"], true);
}
