//! `import`, `export` and `rm` of many files: what they pass over, and what their threads leave when they are stopped.

use crate::files::{everything, put_file, write};
use crate::station::{Station, fleet};
use driftline::http::names::Trashed;
use driftline_powercut::{Fault, Watch};
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::PathBuf;

const FILES: usize = 120;

fn name(number: usize) -> String {
    format!("{}/{number}", number % 3)
}

/// A peer that has imported them from `work`.
async fn with_files() -> Station {
    let [ada] = fleet(["ada"], "Log\n").await;
    (0..FILES).for_each(|number| put_file(&ada, &format!("work/{}", name(number)), &format!("Valve {number}: 45\n")));
    ada.says("import work");
    ada
}

fn bases(station: &Station) -> Vec<PathBuf> {
    let entries = fs::read_dir(station.path("work/.driftline-bases")).unwrap().map(|it| it.unwrap().path());
    entries.filter(|path| path.extension().is_some_and(|it| it == "base")).collect()
}

#[tokio::test]
async fn only_a_file_with_the_same_bytes_base_and_document_is_passed_over() {
    let ada = with_files().await;
    // A command notes each file that it has had to examine, by writing this anew.
    let notes = ada.path("work/.driftline-bases/in-step");
    let examines_any = |line: &str| {
        let old = fs::File::open(&notes).unwrap();
        ada.says(line);
        old.metadata().unwrap().ino() != notes.metadata().unwrap().ino()
    };
    let lines = ["import work", "export work", "export work", "import work"];
    assert_eq!(lines.map(examines_any), [false, true, false, false]);

    let (file, read) = (ada.path("work/0/0"), |file: &str| fs::read_to_string(ada.path(file)).unwrap());
    let time = file.metadata().unwrap().modified().unwrap();
    fs::write(&file, "Valve 0: 52\n").unwrap();
    fs::File::open(&file).unwrap().set_modified(time).unwrap();
    ada.refuses("export work", "import it first");
    assert!(ada.says("import work").contains(&format!("of which {FILES} had no changes")));
    assert_eq!(ada.read("0/0").await.unwrap().text, "Valve 0: 52\n");

    write(&ada, "1/1", "Checked\n").await;
    fs::remove_file(ada.path("work/2/2")).unwrap();
    ada.says("mv 0/3 moved");
    ada.says("export work");
    assert_eq!(
        ["work/1/1", "work/2/2", "work/moved"].map(read),
        ["Valve 1: 45\nChecked\n", "Valve 2: 45\n", "Valve 3: 45\n"]
    );

    let private = || bases(&ada).iter().filter(|it| it.metadata().unwrap().mode() & 0o077 == 0).count();
    fs::set_permissions(ada.path("work/1"), fs::Permissions::from_mode(0o700)).unwrap();
    ada.says("export work");
    assert!(private() >= FILES / 3);

    fs::write(&bases(&ada)[0], "damaged").unwrap();
    ada.refuses("import work", "its base cannot be read");
    fs::write(&notes, "damaged").unwrap();
    ada.says("export work");
    assert!(!examines_any("import work"));
}

#[tokio::test]
async fn a_power_cut_among_many_files_leaves_each_with_its_base_and_doubles_no_line() {
    let ada = with_files().await;
    let watch = Watch::new(&ada.path("work"), &ada.path("notes")).unwrap();
    let cut_off = |line: &str, call: u32| {
        let mut command = ada.command(line);
        watch.prepare_to_fail(&mut command, Fault::Crash, call);
        assert!(!command.output().unwrap().status.success() && watch.has_struck());
        watch.lose_unsynced().unwrap();
    };
    let read = |number: usize| fs::read_to_string(ada.path("work").join(name(number))).unwrap();
    let mut texts = Vec::from_iter((0..FILES).map(read));
    for call in [40, 170, 400] {
        for (number, text) in texts.iter_mut().enumerate() {
            write(&ada, &name(number), &format!("Theirs {call}\n")).await;
            *text += &format!("Theirs {call}\n");
        }
        cut_off("export work", call);
        for (number, text) in texts.iter_mut().enumerate() {
            let (found, line) = (read(number), format!("Mine {call}\n"));
            assert!(found == *text || format!("{found}Theirs {call}\n") == *text, "{found:?}");
            put_file(&ada, &format!("work/{}", name(number)), &(line.clone() + &found));
            text.insert_str(0, &line);
        }
        cut_off("import work", call);
        ada.says("import work");
        ada.says("export work");
        for (number, text) in texts.iter().enumerate() {
            assert_eq!([&ada.read(&name(number)).await.unwrap().text, &read(number)], [text; 2]);
        }
    }
}

#[tokio::test]
async fn many_names_go_to_the_trash_and_come_back_though_one_is_missing() {
    let ada = with_files().await;
    let (before, names) = (everything(&ada).await, Vec::from_iter((0..FILES).map(name)).join(" "));
    // A cursor ends with the number of all changes, to the names too.
    let edits = async || {
        let list = ada.client().get::<serde_json::Value>("/v1/doc-versions").await.unwrap();
        u64::from_str_radix(&list["cursor"].as_str().unwrap()[16..], 16).unwrap()
    };
    let first = edits().await;
    let output = ada.output(&format!("rm {names} missing log"), "");
    assert!(String::from_utf8(output.stderr).unwrap().starts_with("error: cannot remove missing:"));
    assert_eq!(String::from_utf8(output.stdout).unwrap().matches("Moved").count(), FILES + 1);
    assert_eq!(ada.client().get::<Vec<Trashed>>("/v1/trash").await.unwrap().len(), FILES + 1);
    assert_eq!(ada.says(&format!("trash restore log {names}")).matches("Restored").count(), FILES + 1);
    assert_eq!(everything(&ada).await, before);
    assert!(edits().await - first < FILES as u64 / 2, "each name was a change of its own");
}
