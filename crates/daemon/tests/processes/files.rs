//! `import`, `export` and `append`, as people and their scripts use them.

use crate::api::Socket;
use crate::disks::start_on_a_small_volume;
use crate::station::{Station, fleet, found, until};
use driftline::client::document_path;
use driftline::http::documents::{Compared, Created, Listed, Progress, Saved};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};
use serde_json::json;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};

pub async fn write(station: &Station, doc: &str, text: &str) {
    let (client, path) = (station.client(), document_path(doc));
    client.put::<Created>(&path, &()).await.unwrap();
    let id = driftline_node::hex(&driftline_node::random::<8>());
    client.post::<Saved>(&format!("{path}/append"), &json!({"id": id, "text": text})).await.unwrap();
}

pub async fn everything(station: &Station) -> Vec<(String, String)> {
    let mut all = Vec::new();
    for Listed { name, .. } in station.client().get::<Vec<Listed>>("/v1/docs").await.unwrap() {
        all.push((name.clone(), station.read(&name).await.unwrap().text));
    }
    all
}

pub fn put_file(station: &Station, file: &str, text: &str) {
    fs::create_dir_all(station.path(file).parent().unwrap()).unwrap();
    write_and_close(&station.path(file), text);
}

pub fn write_and_close(path: &std::path::Path, bytes: impl AsRef<[u8]>) {
    let mut file = fs::File::create(path).unwrap();
    file.write_all(bytes.as_ref()).unwrap();
    close(file);
}

/// A process that another test is just starting holds a copy of each open file, which a mirror takes for a writer.
/// A lock lasts until the last copy is closed.
pub fn close(file: fs::File) {
    let link = format!("/proc/self/fd/{}", file.as_raw_fd());
    let path = fs::read_link(&link).unwrap().display().to_string();
    driftline::files::probe::unnoticed(path.rsplit("/work/").next().unwrap().as_ref(), || {
        let other = fs::File::open(link).unwrap();
        file.lock().unwrap();
        drop(file);
        other.lock().unwrap();
    });
}

#[tokio::test]
async fn an_import_changes_only_what_its_user_changed() {
    let [ada] = fleet(["ada"], "Step 1.\nTorque: 120 Nm\n").await;
    write(&ada, "ice/route", "Drive.\n").await;
    ada.says("export work");
    write(&ada, "log", "A colleague's line.\n").await;
    write(&ada, "ice/route", "DO NOT DRIVE\n").await;
    put_file(&ada, "work/log", "Step one.\nTorque: 120 Nm\n");
    ada.refuses("export work", "import it first");
    fs::rename(ada.path("work"), ada.path("moved")).unwrap();
    assert_eq!(ada.says("import moved"), "Imported 2 documents, of which 1 had no changes.\n");
    assert_eq!(ada.read("log").await.unwrap().text, "Step one.\nTorque: 120 Nm\nA colleague's line.\n");
    assert_eq!(ada.read("ice/route").await.unwrap().text, "Drive.\nDO NOT DRIVE\n");

    ada.client().post::<Saved>("/v1/docs/log/edits", &json!({"id": "x", "patches": [[18, 3, "130"]]})).await.unwrap();
    put_file(&ada, "moved/log", "Step one.\nTorque: 140 Nm\n");
    let warning = String::from_utf8(ada.output("import moved/log", "").stderr).unwrap();
    assert!(warning.contains("look at line 2"), "{warning}");
    let text = ada.read("log").await.unwrap().text;
    assert_eq!(text, "Step one.\nTorque: 130 Nm\nTorque: 140 Nm\nA colleague's line.\n");

    ada.says("import moved --replace");
    assert_eq!(ada.read("log").await.unwrap().text, "Step one.\nTorque: 140 Nm\n");
}

#[tokio::test]
async fn imports_on_peers_that_are_apart_merge_by_line() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "Tank 1: shut\nTank 2: shut\nTank 3: shut\n").await;
    ada.says("export work");
    bo.says("export work");
    bo.stop();
    put_file(&ada, "work/log", "Tank 0: new\nTank 1: open\nTank 2: shut\nTank 3: shut\n");
    ada.says("import work");
    ada.stop();
    bo.start().await;
    put_file(&bo, "work/log", "Tank 1: shut\nTank 2: shut\nTank 3: leaks\n");
    bo.says("import work");
    ada.start().await;
    ada.shows("Tank 0: new\nTank 1: open\nTank 2: shut\nTank 3: leaks\n").await;
}

#[tokio::test]
async fn one_file_keeps_its_folder_and_one_that_was_never_exported_overwrites_nothing() {
    let [ada] = fleet(["ada"], "one").await;
    put_file(&ada, "ice/core", "7");
    ada.says("import ice/core");
    ada.says("export work");
    put_file(&ada, "work/ice/core", "8");
    put_file(&ada, "work/ice/new", "9");
    ada.says(&format!("import {}", ada.path("work/ice/core").display()));
    ada.says("import work/ice");
    put_file(&ada, "log", "two");
    ada.refuses("import log", "to keep both");
    let expected = [("ice/core", "8"), ("ice/new", "9"), ("log", "one")].map(|(name, text)| (name.into(), text.into()));
    assert_eq!(everything(&ada).await, expected);
}

#[tokio::test]
async fn an_export_overwrites_no_file_that_it_did_not_write() {
    let [ada] = fleet(["ada"], "A colleague's log.\n").await;
    put_file(&ada, "work/log", "A week of my own notes.\n");
    ada.refuses("import work", "make your changes in an export");
    ada.refuses("export work", "--replace");
    assert_eq!(fs::read_to_string(ada.path("work/log")).unwrap(), "A week of my own notes.\n");

    // If a file has lost its base, the next export still knows it for its own.
    ada.says("export work --replace");
    for entry in fs::read_dir(ada.path("work/.driftline-bases")).unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|it| it == "base") {
            fs::remove_file(path).unwrap();
        }
    }
    write(&ada, "log", "Gale.\n").await;
    ada.says("export work");
    assert_eq!(fs::read_to_string(ada.path("work/log")).unwrap(), "A colleague's log.\nGale.\n");
}

#[tokio::test]
async fn an_instrument_that_is_unplugged_loses_nothing_that_it_had_said() {
    let [ada] = fleet(["ada"], "0\n").await;
    // To close a socket with something unread on it makes reads at the other end fail, once they have had all there was.
    let (mut instrument, mut input) = UnixStream::pair().unwrap();
    input.write_all(b"unread").and_then(|()| instrument.write_all(b"1\n2")).unwrap();
    drop(instrument);
    let append = ada.command("append log").stdin(OwnedFd::from(input)).output().unwrap();
    assert_eq!(ada.read("log").await.unwrap().text, "0\n1\n2");
    assert_eq!(append.status.success(), cfg!(not(target_os = "linux")));
}

#[tokio::test]
async fn an_instrument_that_ends_its_lines_with_a_carriage_return_is_saved_as_it_goes() {
    let [ada] = fleet(["ada"], "0\r").await;
    let mut append = ada.command("append log").stdin(Stdio::piped()).spawn().unwrap();
    append.stdin.as_ref().unwrap().write_all(b"1\r2\r").unwrap();
    ada.shows("0\r1\r").await;
    assert!(append.wait().unwrap().success());
    ada.shows("0\r1\r2\r").await;
}

#[tokio::test]
async fn a_backup_restores_every_name_into_another_fleet() {
    let names = ["log", "dir/x", "dir", ".hidden", "Log", "CON", "../up", "a//b.", "%2E", &":".repeat(255)];
    let [mut ada] = found(["ada"], names.map(|name| (name.into(), format!("text of {name}"))).into());
    ada.start().await;
    let [bo] = fleet(["bo"], "t").await;
    ada.says("export out");
    bo.says(&format!("import {}", ada.path("out").display()));
    assert_eq!(everything(&bo).await, everything(&ada).await);
}

#[tokio::test]
async fn no_link_is_followed_out_of_the_folder() {
    let [ada] = fleet(["ada"], "one").await;
    write(&ada, "ice/core", "7").await;
    put_file(&ada, "private/core", "secret");
    fs::create_dir(ada.path("work")).unwrap();
    symlink("../private", ada.path("work/ice")).unwrap();
    symlink("../private/core", ada.path("work/log")).unwrap();
    let before = everything(&ada).await;
    ada.says("export work");
    ada.says("import work --replace");
    assert_eq!(fs::read_to_string(ada.path("private/core")).unwrap(), "secret");
    assert_eq!(everything(&ada).await, before);
}

#[tokio::test]
async fn an_export_that_runs_out_of_room_leaves_the_last_backup() {
    let text = "Calm.\n".repeat(10_000);
    let [ada] = fleet(["ada"], &text).await;
    ada.says("export backup");
    write(&ada, "log", "Gale.\n").await;
    let export = ada.command("export backup");
    let mut limited = Command::new("sh");
    limited.args(["-c", r#"trap "" XFSZ; ulimit -f 8; exec "$@""#, "sh"]).arg(export.get_program());
    assert!(!limited.args(export.get_args()).current_dir(ada.path("")).output().unwrap().status.success());
    assert_eq!(fs::read_to_string(ada.path("backup/log")).unwrap(), text);
    ada.says("export backup");
    assert_eq!(fs::read_to_string(ada.path("backup/log")).unwrap(), text + "Gale.\n");
}

#[tokio::test]
async fn overlapping_imports_double_nothing() {
    let [ada] = fleet(["ada"], "sample log\n").await;
    for (folder, n) in ["in", "copy"].into_iter().flat_map(|folder| (0..300).map(move |n| (folder, n))) {
        put_file(&ada, &format!("{folder}/{n}"), &format!("sample {n}\n"));
    }
    let imports = ["in", "in", "copy"].map(|it| ada.command(&format!("import {it}")).stdout(Stdio::null()).spawn());
    assert!(imports.into_iter().all(|import| import.unwrap().wait().unwrap().success()));
    let all = everything(&ada).await;
    assert!(all.len() == 301 && all.iter().all(|(name, text)| *text == format!("sample {name}\n")));
}

/// Each import is killed at another moment. A colleague then rewrites whatever arrived, so that comparing texts cannot
/// tell that it did.
#[tokio::test]
async fn a_killed_import_is_finished_by_the_next_and_doubles_nothing() {
    let [ada] = fleet(["ada"], "Readings\n").await;
    ada.says("export work");
    let mut file = fs::File::options().append(true).open(ada.path("work/log")).unwrap();
    for n in 0..40 {
        writeln!(file, "reading {n};").unwrap();
        let mut import = ada.command("import work").stdout(Stdio::null()).spawn().unwrap();
        let has_proposed = || {
            let mut bases = fs::read_dir(ada.path("work/.driftline-bases")).unwrap();
            bases.any(|entry| entry.unwrap().path().extension().is_some_and(|it| it == "next"))
        };
        while !has_proposed() && import.try_wait().unwrap().is_none() {}
        std::thread::sleep(std::time::Duration::from_micros(n * n * 10));
        import.kill().and_then(|()| import.wait()).unwrap();
        let document = ada.read("log").await.unwrap();
        let patches: Vec<_> = document.text.match_indices("reading").map(|(at, _)| json!([at, 7, "checked"])).collect();
        let edit = json!({"id": n.to_string(), "base": document.version, "patches": patches});
        ada.client().post::<Saved>("/v1/docs/log/edits", &edit).await.unwrap();
    }
    ada.says("import work");
    let text = ada.read("log").await.unwrap().text;
    assert!((0..40).all(|n| text.matches(&format!(" {n};")).count() == 1), "{text}");
}

#[tokio::test]
async fn more_changes_than_one_edit_holds_are_imported_in_steps() {
    let [ada] = fleet(["ada"], &"a, b, c, d\n".repeat(4000)).await;
    ada.says("export work");
    write(&ada, "log", "A colleague's line.\n").await;
    let (table, large) = ("a; b; c; d\n".repeat(4000), "\u{1}å".repeat(3 << 20));
    put_file(&ada, "work/log", &table);
    put_file(&ada, "work/large", &large);
    ada.says("import work");
    assert!(everything(&ada).await == [("large".into(), large), ("log".into(), table + "A colleague's line.\n")]);
}

#[tokio::test]
async fn a_long_file_whose_import_is_killed_between_two_parts_comes_in_once() {
    let [ada] = fleet(["ada"], "").await;
    let rows = String::from_iter((0..25_000).map(|n| format!("{n:0999}\n")));
    put_file(&ada, "work/log", &rows);
    let mut import = ada.command("import work").stdout(Stdio::null()).spawn().unwrap();
    let has_begun = |all: &Vec<Listed>| all[0].live_bytes > 9 << 20;
    until("a part is in", async || ada.client().get("/v1/docs").await.ok().filter(has_begun)).await;
    import.kill().and_then(|()| import.wait()).unwrap();
    ada.client().post::<Saved>("/v1/docs/log/edits", &json!({"id": "x", "patches": [[0, 1000, ""]]})).await.unwrap();
    ada.says("import work");
    assert!(ada.read("log").await.unwrap().text == rows[1000..]);
}

#[tokio::test]
async fn an_instrument_outlasts_a_full_disk_a_restart_and_a_bad_byte() {
    let [mut ada] = fleet(["ada"], "0\n").await;
    let complaints = fs::File::create(ada.path("complaints")).unwrap();
    let mut append = ada.command("append log").stdin(Stdio::piped()).stderr(complaints).spawn().unwrap();
    let (mut pipe, complaints) = (append.stdin.take().unwrap(), ada.path("complaints"));
    let complains_of = async |fault| {
        until(fault, async || fs::read_to_string(&complaints).unwrap().contains(fault).then_some(())).await
    };
    pipe.write_all(b"1\n\xff\n").unwrap();
    ada.shows("0\n1\n\u{fffd}\n").await;

    let limit_files = |bytes| prlimit(Some(ada.pid()), Resource::Fsize, Rlimit { current: bytes, maximum: None });
    limit_files(Some(1)).unwrap();
    pipe.write_all(b"2\n").unwrap();
    complains_of("disk is full").await;
    limit_files(None).unwrap();
    ada.shows("0\n1\n\u{fffd}\n2\n").await;

    ada.kill();
    pipe.write_all(b"3\nend").unwrap();
    drop(pipe);
    complains_of("no peer answers").await;
    ada.start().await;
    assert!(append.wait().unwrap().success());
    ada.shows("0\n1\n\u{fffd}\n2\n3\nend").await;
}

pub fn warnings(station: &Station, line: &str) -> String {
    String::from_utf8(station.output(line, "").stderr).unwrap()
}

fn bases(station: &Station, folder: &str) -> Vec<std::path::PathBuf> {
    let entries = fs::read_dir(station.path(folder).join(".driftline-bases")).unwrap().map(|it| it.unwrap().path());
    entries.filter(|path| path.extension().is_some_and(|it| it == "base")).collect()
}

pub fn copy(station: &Station, from: &str, to: &str) {
    assert!(Command::new("cp").arg("-a").args([station.path(from), station.path(to)]).status().unwrap().success());
}

pub async fn keep_a_copy(station: &mut Station) {
    station.stop();
    copy(station, "peer", "old");
    station.start().await;
}

pub async fn put_the_copy_back(station: &mut Station) {
    station.stop();
    fs::remove_dir_all(station.path("peer")).unwrap();
    copy(station, "old", "peer");
    station.start().await;
}

/// Ada's folder is put back from before the second day, which her export and Bo, who is stopped, still have.
async fn with_an_old_disk() -> [Station; 2] {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "Day 1.\n").await;
    write(&ada, "route", "North.\n").await;
    keep_a_copy(&mut ada).await;
    write(&ada, "log", "Day 2.\n").await;
    bo.shows("Day 1.\nDay 2.\n").await;
    ada.says("export backup");
    bo.stop();
    put_the_copy_back(&mut ada).await;
    [ada, bo]
}

#[tokio::test]
async fn an_old_disk_gives_its_first_calls_time_before_it_answers_alone() {
    let [mut ada, _bo] = with_an_old_disk().await;
    ada.stop();
    ada.clock_scale = 2;
    let began = std::time::Instant::now();
    ada.start().await;
    assert!(began.elapsed().as_secs() >= 2);
    assert!(!ada.read("log").await.unwrap().confirmed);
}

#[tokio::test]
async fn a_socket_waits_for_an_old_disk_to_catch_up_unless_it_is_an_editors() {
    let [mut ada, mut bo, mut cy] = fleet(["ada", "bo", "cy"], "Day 1.\n").await;
    cy.stop();
    // Neither of two copies can vouch for the other.
    for station in [&mut ada, &mut bo] {
        station.stop();
        copy(station, "peer/data", "data");
        fs::remove_dir_all(station.folder.data()).unwrap();
        fs::rename(station.path("data"), station.folder.data()).unwrap();
        // So that the four minutes of waiting outlast the test.
        station.clock_scale = 4;
    }
    bo.start().await;
    ada.start().await;
    until("reads wait", async || ada.read("log").await.err()).await;
    let mut editor = Socket::open(&ada, "/v1/docs/log/live?even_if_old=true");
    assert_eq!(editor.next("text")["text"], "Day 1.\n");
    editor.send(json!({"type": "append", "id": "1", "text": "Day 2.\n"}));
    editor.next("change");
    editor.next("saved");
    editor.send(json!({"type": "watch"}));
    assert_eq!(editor.next("text")["text"], "Day 1.\nDay 2.\n");

    let mut reader = Socket::open(&ada, "/v1/live");
    reader.send(json!({"type": "watch", "doc": "log"}));
    assert_eq!(reader.next("error")["code"], "joining");
}

#[tokio::test]
async fn an_export_from_an_old_disk_spares_what_that_lacks_and_backs_up_the_rest() {
    let [ada, mut bo] = with_an_old_disk().await;
    ada.client()
        .post::<Saved>("/v1/docs/route/edits", &json!({"id": "x", "patches": [[0, 5, "South"]]}))
        .await
        .unwrap();
    ada.refuses("export backup", "saved edits that this peer lacks");
    let read = |file| fs::read_to_string(ada.path(file)).unwrap();
    assert_eq!([read("backup/log"), read("backup/route")], ["Day 1.\nDay 2.\n", "South.\n"]);
    bo.start().await;
    ada.shows("Day 1.\nDay 2.\n").await;
    ada.client().post::<Saved>("/v1/docs/log/edits", &json!({"id": "y", "patches": [[7, 7, ""]]})).await.unwrap();
    until("it exports", async || ada.output("export backup", "").status.success().then_some(())).await;
    assert_eq!(read("backup/log"), "Day 1.\n");
}

#[tokio::test]
async fn an_entry_that_another_laptop_or_a_copy_without_its_time_has_too_stands_twice() {
    let [ada, bo] = fleet(["ada", "bo"], "Fuel\n").await;
    ada.says("export out");
    put_file(&ada, "out/log", "Fuel\nTook 1 drum.\n");
    write(&bo, "log", "Took 1 drum.\n").await;
    ada.shows("Fuel\nTook 1 drum.\n").await;
    assert!(warnings(&ada, "import out").contains("look at line 2"));
    assert_eq!(ada.read("log").await.unwrap().text, "Fuel\nTook 1 drum.\nTook 1 drum.\n");

    ada.says("export out");
    let text = "Fuel\nTook 1 drum.\nTook 1 drum.\nTook the last.\n";
    put_file(&ada, "out/log", text);
    copy(&ada, "out", "stick");
    ada.says("import out");
    put_file(&ada, "stick/log", text);
    assert!(warnings(&ada, "import stick").contains("look at line 4"));
    assert_eq!(ada.read("log").await.unwrap().text, format!("{text}Took the last.\n"));
}

#[tokio::test]
async fn an_entry_that_was_also_typed_on_this_laptop_stands_twice() {
    let [ada] = fleet(["ada"], "Fuel\n").await;
    ada.says("export out");
    put_file(&ada, "out/log", "Fuel\nTook 1 drum.\n");
    write(&ada, "log", "Took 1 drum.\n").await;
    assert!(warnings(&ada, "import out").contains("look at line 2"));
    assert_eq!(ada.read("log").await.unwrap().text, "Fuel\nTook 1 drum.\nTook 1 drum.\n");
}

#[tokio::test]
async fn a_file_that_equals_one_from_before_its_export_is_no_copy_of_that() {
    let [ada] = fleet(["ada"], "Fuel\n").await;
    ada.says("export out");
    put_file(&ada, "out/log", "Fuel\nTook 1 drum.\n");
    ada.says("import out");
    ada.client().post::<Saved>("/v1/docs/log/edits", &json!({"id": "x", "patches": [[5, 13, ""]]})).await.unwrap();
    ada.says("export out");
    put_file(&ada, "out/log", "Fuel\nTook 1 drum.\n");
    write(&ada, "log", "Took 1 drum.\n").await;
    assert!(warnings(&ada, "import out").contains("look at line 2"));
    assert_eq!(ada.read("log").await.unwrap().text, "Fuel\nTook 1 drum.\nTook 1 drum.\n");
}

/// What a log is after two copies of its export were each given an entry, and imported on one laptop.
async fn after_two_equal_files(end: &str) -> String {
    let [ada] = fleet(["ada"], &format!("Fuel\n{end}")).await;
    ada.says("export out");
    copy(&ada, "out", "stick");
    for folder in ["out", "stick"] {
        put_file(&ada, &format!("{folder}/log"), &format!("Fuel\nTook 1 drum.\n{end}"));
    }
    ada.says("import out");
    assert!(warnings(&ada, "import stick").contains("look at line 2"));
    ada.read("log").await.unwrap().text
}

#[tokio::test]
async fn an_entry_that_is_all_that_two_people_added_on_one_laptop_stands_twice() {
    for end in ["", "\n"] {
        assert_eq!(after_two_equal_files(end).await, format!("Fuel\nTook 1 drum.\nTook 1 drum.\n{end}"));
    }
}

#[tokio::test]
async fn an_import_on_an_old_disk_waits_for_what_that_lacks() {
    let [ada, mut bo] = with_an_old_disk().await;
    ada.refuses("import backup --replace", "saved edits that this peer lacks");
    assert!(warnings(&ada, "import backup").contains("lacks some of its edits"));
    put_file(&ada, "backup/log", "Day 1.\nDay two.\n");
    ada.refuses("import backup", "saved edits that this peer lacks");
    put_file(&ada, "log", "Day 1.\nDay 2.\n");
    ada.refuses("import log --replace", "has not caught up");
    bo.start().await;
    ada.shows("Day 1.\nDay 2.\n").await;
    ada.says("import backup/log");
    bo.shows("Day 1.\nDay two.\n").await;
}

#[tokio::test]
async fn an_edit_that_is_lost_for_good_can_be_imported_by_force() {
    let [ada, _bo] = with_an_old_disk().await;
    ada.says("import backup --replace --force");
    ada.shows("Day 1.\nDay 2.\n").await;
    write(&ada, "log", "Day 3.\n").await;
    ada.says("export backup");
}

#[tokio::test]
async fn an_import_names_every_file_whose_edits_stayed_on_a_retired_laptop() {
    let [ada, _bo, _cy, mut old] = fleet(["ada", "bo", "cy", "old"], "OPEN\nSHUT\n").await;
    old.stop();
    old.start_at_sea(["ada", "bo", "cy"]).await;
    old.client().post::<Saved>("/v1/docs/log/edits", &json!({"id": "x", "patches": [[0, 4, "SHUT"]]})).await.unwrap();
    old.says(&format!("export {}", ada.path("rescued").display()));
    old.stop();
    ada.says("retire old");
    let warning = warnings(&ada, "import rescued");
    assert!(warning.contains("log was exported on old") && warning.contains("line 1"), "{warning}");
}

#[tokio::test]
async fn a_base_that_cannot_be_read_or_written_is_not_taken_for_none() {
    let [ada] = fleet(["ada"], "Day 1.\nThe south route is safe.\n").await;
    ada.says("export work");
    ada.client().post::<Saved>("/v1/docs/log/edits", &json!({"id": "x", "patches": [[7, 25, ""]]})).await.unwrap();
    // Unlike a mode, this stops root too.
    let lock = ada.path("work/.driftline-bases/lock");
    fs::remove_file(&lock).and_then(|()| fs::create_dir(&lock)).unwrap();
    ada.says("import work");
    put_file(&ada, "work/log", "Day 1.\nThe south route is safe.\nDay 2.\n");
    ada.refuses("import work", "cannot write in");
    fs::remove_dir(&lock).unwrap();
    fs::write(&bases(&ada, "work")[0], "damage").unwrap();
    ada.refuses("import work", "its base cannot be read");
    assert_eq!(ada.read("log").await.unwrap().text, "Day 1.\n");
}

#[tokio::test]
async fn a_base_is_as_private_as_its_file() {
    let [ada] = fleet(["ada"], "").await;
    put_file(&ada, "notes/medical", "private");
    put_file(&ada, "notes/locked/diary", "private");
    for (path, mode) in [("notes/medical", 0o600), ("notes/locked", 0o700)] {
        fs::set_permissions(ada.path(path), fs::Permissions::from_mode(mode)).unwrap();
    }
    ada.says("import notes");
    let modes = bases(&ada, "notes").into_iter().map(|base| base.metadata().unwrap().permissions().mode() & 0o777);
    assert_eq!(Vec::from_iter(modes), [0o600; 2]);
}

#[tokio::test]
async fn a_file_is_named_as_it_was_given_and_no_two_stand_for_one_document() {
    let [ada] = fleet(["ada"], "one").await;
    put_file(&ada, "stick/2027/core", "7");
    symlink("stick/2027", ada.path("ice")).unwrap();
    ada.says("import ice/core");
    put_file(&ada, "work/logs/x", "this");
    put_file(&ada, "work/logs%~2/x", "that");
    ada.refuses("import work --replace", "another file stands for logs/x");
    assert_eq!(everything(&ada).await, [("ice/core".into(), "7".into()), ("log".into(), "one".into())]);
}

#[tokio::test]
async fn a_large_paste_leaves_the_line_below_it_to_a_colleague() {
    let [ada] = fleet(["ada"], "Readings\nChecked by nobody.\n").await;
    ada.says("export work");
    ada.client().post::<Saved>("/v1/docs/log/edits", &json!({"id": "x", "patches": [[20, 6, "Ada"]]})).await.unwrap();
    let rows = String::from_iter((0..9001).map(|n| format!("{n:0999}\n")));
    put_file(&ada, "work/log", &format!("Readings\n{rows}Checked by nobody.\n"));
    assert_eq!(warnings(&ada, "import work"), "");
    assert!(ada.read("log").await.unwrap().text == format!("Readings\n{rows}Checked by Ada.\n"));
}

#[tokio::test]
async fn a_document_that_is_larger_than_the_budget_takes_patches_to_what_was_just_read() {
    let [mut ada] = fleet(["ada"], "0\n").await;
    write(&ada, "big", &"reading\n".repeat(200_000)).await;
    ada.stop();
    (ada.settings.memory_budget_mib, ada.clock_scale) = (1, 1);
    ada.folder.save_settings(&ada.settings).unwrap();
    ada.start().await;
    let edit = json!({"id": "x", "base": ada.read("big").await.unwrap().version, "patches": [[0, 0, "Borehole\n"]]});
    write(&ada, "big", "reading\n").await;
    write(&ada, "log", "1\n").await;
    ada.client().post::<Saved>("/v1/docs/big/edits", &edit).await.unwrap();
}

#[tokio::test]
async fn an_append_that_is_stopped_saves_what_it_has_read_or_prints_it() {
    let [mut ada] = fleet(["ada"], "0\n").await;
    for (peer_runs, saved) in [(true, "0\n1\n"), (false, "0\n1\n1\n")] {
        let mut append = ada.command("append log").stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut pipe = append.stdin.take().unwrap();
        pipe.write_all(b"1\nhalf").unwrap();
        ada.shows(saved).await;
        if !peer_runs {
            ada.stop();
        }
        kill_process(Pid::from_child(&append), Signal::TERM).unwrap();
        let output = append.wait_with_output().unwrap();
        assert!(!output.status.success());
        assert!(String::from_utf8(output.stderr).unwrap().contains("saved:\nhalf\n"));
    }
}

#[tokio::test]
async fn an_append_hands_its_lines_back_at_a_hang_up_unless_it_is_to_outlive_that() {
    let [ada] = fleet(["ada"], "").await;
    for (signal, saved) in [("--default-signal=HUP", "1\n"), ("--ignore-signal=HUP", "1\n1\n")] {
        let (plain, mut command) = (ada.command("append log"), std::process::Command::new("env"));
        command.arg(signal).arg(plain.get_program()).args(plain.get_args());
        command.envs(plain.get_envs().filter_map(|(name, value)| Some((name, value?))));
        let mut append = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut pipe = append.stdin.take().unwrap();
        pipe.write_all(b"1\nhalf").unwrap();
        ada.shows(saved).await;
        kill_process(Pid::from_child(&append), Signal::HUP).unwrap();
        if signal.contains("ignore") {
            pipe.write_all(b" a line\n").unwrap();
            ada.shows("1\n1\nhalf a line\n").await;
            drop(pipe);
            assert!(append.wait().unwrap().success());
        } else {
            assert!(String::from_utf8(append.wait_with_output().unwrap().stderr).unwrap().contains("saved:\nhalf\n"));
        }
    }
}

#[tokio::test]
async fn an_append_that_is_stopped_after_a_whole_line_saves_it_and_succeeds() {
    let [ada] = fleet(["ada"], "0\r").await;
    let mut append = ada.command("append log").stdin(Stdio::piped()).spawn().unwrap();
    let mut pipe = append.stdin.take().unwrap();
    pipe.write_all(b"1\r2\r").unwrap();
    ada.shows("0\r1\r").await;
    kill_process(Pid::from_child(&append), Signal::TERM).unwrap();
    assert!(append.wait().unwrap().success());
    assert_eq!(ada.read("log").await.unwrap().text, "0\r1\r2\r");
}

#[tokio::test]
async fn a_file_with_no_base_waits_until_an_old_disk_has_caught_up() {
    let [ada, mut bo] = with_an_old_disk().await;
    put_file(&ada, "log", "Day 1.\nDay 2.\n");
    put_file(&ada, "new", "Ice.\n");
    ada.refuses("import log", "has not caught up");
    ada.refuses("import new", "has not caught up");
    assert!(ada.read("new").await.is_err());
    ada.says("import new --force");
    bo.start().await;
    ada.shows("Day 1.\nDay 2.\n").await;
    ada.says("import log");
    assert_eq!(ada.read("log").await.unwrap().text, "Day 1.\nDay 2.\n");
}

/// Contact does not show that an edit is lost: it may be on its way from the far side of a neighbour.
#[tokio::test]
async fn an_import_waits_for_what_the_peer_lacks_though_every_member_is_in_contact() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "Day 1.\n").await;
    bo.stop();
    keep_a_copy(&mut ada).await;
    write(&ada, "log", "Day 2.\n").await;
    ada.says("export backup");
    put_the_copy_back(&mut ada).await;
    bo.start().await;
    ada.reaches("it has caught up", |it| it.confirmed && it.catch_up.is_none() && it.in_contact == 2).await;
    until("it is fresh", async || ada.read("log").await.ok().filter(|it| it.fresh)).await;
    ada.refuses("import backup --replace", "saved edits that this peer lacks");
}

/// Deletes the second line of the log, and waits until cleanup has left no id of that.
async fn delete_without_a_trace(station: &Station) {
    let (client, delete) = (station.client(), json!({"id": "x", "patches": [[7, 15, ""]]}));
    let Saved { ids, .. } = client.post("/v1/docs/log/edits", &delete).await.unwrap();
    until("cleanup has left no id of the delete", async || {
        let held: Compared = client.post("/v1/docs/log/compare", &json!({})).await.ok()?;
        held.edition.ids.iter().all(|it| it.0.start.stream != ids.0.start.stream).then_some(())
    })
    .await;
}

#[tokio::test]
async fn an_export_from_an_old_disk_does_not_undo_a_delete_that_cleanup_has_passed() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "Day 1.\nSouth is safe.\n").await;
    keep_a_copy(&mut ada).await;
    delete_without_a_trace(&ada).await;
    ada.says("export backup");
    bo.stop();
    put_the_copy_back(&mut ada).await;
    write(&ada, "log", "Day 2.\n").await;
    ada.refuses("export backup", "text that was deleted");
    assert_eq!(fs::read_to_string(ada.path("backup/log")).unwrap(), "Day 1.\n", "the deleted line is back");
    bo.start().await;
    ada.shows("Day 1.\nDay 2.\n").await;
    until("it exports", async || ada.output("export backup", "").status.success().then_some(())).await;
    assert_eq!(fs::read_to_string(ada.path("backup/log")).unwrap(), "Day 1.\nDay 2.\n");
}

#[tokio::test]
async fn nor_does_it_bring_in_a_line_that_came_and_went_between_two_exports() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "Day 1.\n").await;
    ada.says("export backup");
    write(&bo, "log", "South is safe.\n").await;
    ada.shows("Day 1.\nSouth is safe.\n").await;
    keep_a_copy(&mut ada).await;
    delete_without_a_trace(&ada).await;
    ada.says("export backup");
    bo.stop();
    put_the_copy_back(&mut ada).await;
    ada.refuses("export backup", "text that was deleted");
}

#[tokio::test]
async fn nor_after_the_file_was_edited_and_imported_on_the_old_disk() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "Day 1.\nSouth is safe.\n").await;
    keep_a_copy(&mut ada).await;
    delete_without_a_trace(&ada).await;
    ada.says("export backup");
    bo.stop();
    put_the_copy_back(&mut ada).await;
    put_file(&ada, "backup/log", "Log\nDay 1.\n");
    ada.says("import backup");
    ada.refuses("export backup", "text that was deleted");
    bo.start().await;
    ada.shows("Log\nDay 1.\n").await;
    until("it exports", async || ada.output("export backup", "").status.success().then_some(())).await;
}

#[tokio::test]
async fn nor_after_its_council_was_restored() {
    let [mut ada] = fleet(["ada"], "Day 1.\nSouth is safe.\n").await;
    let checkpoint = async |ada: &Station| {
        ada.client().post::<Compared>("/v1/docs/log/compare", &json!({})).await.unwrap().edition.held
    };
    keep_a_copy(&mut ada).await;
    delete_without_a_trace(&ada).await;
    ada.says("export backup");
    let exported = checkpoint(&ada).await;
    put_the_copy_back(&mut ada).await;
    let restores = async || ada.output("restore-council --reason restored --yes", "").status.success().then_some(());
    until("it has a council", restores).await;
    until("it has as many checkpoints again", async || {
        write(&ada, "route", "North.\n").await;
        (checkpoint(&ada).await >= exported).then_some(())
    })
    .await;
    ada.refuses("export backup", "text that was deleted");
    assert_eq!(fs::read_to_string(ada.path("backup/log")).unwrap(), "Day 1.\n", "the deleted line is back");
    put_file(&ada, "backup/log", "Log\nDay 1.\n");
    ada.says("import backup");
    ada.refuses("export backup", "text that was deleted");
    ada.says("import backup --replace");
    write(&ada, "log", "Day 2.\n").await;
    ada.says("export backup");
}

#[tokio::test]
async fn an_old_disk_lists_nothing_and_is_appended_to_only_once_it_has_caught_up() {
    let [mut ada, mut bo, mut cy] = fleet(["ada", "bo", "cy"], "1\n").await;
    for station in [&mut ada, &mut bo] {
        keep_a_copy(station).await;
    }
    let ids = String::from(ada.append("2", "2\n").await.unwrap().ids);
    cy.shows("1\n2\n").await;
    // In real time, an old disk waits for four minutes.
    for station in [&mut ada, &mut bo, &mut cy] {
        station.stop();
        station.clock_scale = 1;
    }
    for station in [&mut ada, &mut bo] {
        fs::remove_dir_all(station.path("peer")).unwrap();
        copy(station, "old", "peer");
        station.start().await;
    }
    ada.reaches("it has company", |status| status.in_contact == 2).await;
    for line in ["ls", "search 2", "export new"] {
        ada.refuses(line, "");
    }
    let mut append = ada.command("append log").stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    append.stdin.take().unwrap().write_all(b"3\n").unwrap();
    let note = BufReader::new(append.stderr.as_mut().unwrap()).lines().next();
    assert!(note.is_some_and(|note| note.unwrap().contains("tried again")), "it did not wait");
    cy.start().await;
    let progress = async || ada.client().get::<Progress>(&format!("/v1/docs/log/reach?ids={ids}")).await.unwrap();
    until("it has the second line", async || progress().await.shown.then_some(())).await;
    for station in [&mut bo, &mut cy, &mut ada] {
        station.stop();
    }
    ada.clock_scale = 20;
    ada.start().await;
    assert!(append.wait().unwrap().success());
    ada.shows("1\n2\n3\n").await;
}

#[tokio::test]
async fn a_lone_old_disk_says_that_its_list_its_search_and_its_export_may_be_old() {
    let [ada, _bo] = with_an_old_disk().await;
    for line in ["ls", "search Day", "export new"] {
        let output = ada.output(line, "");
        assert!(output.status.success() && String::from_utf8_lossy(&output.stderr).contains("may be old"), "{line}");
    }
}

#[tokio::test]
async fn a_salvage_brings_in_new_documents_and_no_text_that_others_have_deleted() {
    let [ada, mut bo] = fleet(["ada", "bo"], "Day 1.\nCode 4711.\n").await;
    bo.stop();
    bo.start_at_sea(["ada"]).await;
    write(&bo, "sea", "Soundings.\n").await;
    bo.stop();
    ada.client().post::<Saved>("/v1/docs/log/edits", &json!({"id": "delete", "patches": [[7, 11, ""]]})).await.unwrap();
    bo.says(&format!("doctor --salvage {}", ada.path("salvage").display()));
    ada.refuses("import salvage", "differs from this salvaged file");
    assert_eq!(everything(&ada).await, [("log".into(), "Day 1.\n".into()), ("sea".into(), "Soundings.\n".into())]);
    ada.says("import salvage/log --replace");
    ada.shows("Day 1.\nCode 4711.\n").await;
}

#[tokio::test]
async fn a_copy_from_when_the_founder_was_alone_does_not_type_the_fleets_text_again() {
    let [mut ada] = fleet(["ada"], "Day 1.\n").await;
    keep_a_copy(&mut ada).await;
    write(&ada, "log", "Day 2.\n").await;
    ada.says("export backup");
    put_the_copy_back(&mut ada).await;
    ada.refuses("import backup --replace", "saved edits that this peer lacks");
}

#[tokio::test]
async fn an_export_inside_an_imported_folder_is_left_out() {
    let [ada] = fleet(["ada"], "Day 1.\n").await;
    ada.says("export work/manuals");
    put_file(&ada, "work/notes", "Mine.\n");
    ada.says("import work");
    assert_eq!(everything(&ada).await, [("log".into(), "Day 1.\n".into()), ("notes".into(), "Mine.\n".into())]);
}

#[tokio::test]
async fn a_new_line_in_the_place_of_one_that_a_colleague_deleted_stays_whole() {
    let [mut ada, bo] = fleet(["ada", "bo"], "Jobs:\nDig out the west door\nCheck radio\n").await;
    ada.says("export work");
    ada.stop();
    ada.start_at_sea(["bo"]).await;
    bo.client().post::<Saved>("/v1/docs/log/edits", &json!({"id": "done", "patches": [[6, 22, ""]]})).await.unwrap();
    put_file(&ada, "work/log", "Jobs:\nOrder 2 40 l drums\nCheck radio\n");
    ada.says("import work");
    ada.stop();
    ada.start().await;
    let has_come = |text: &String| text.contains("Order");
    let text = until("it arrives", async || bo.read("log").await.ok().map(|it| it.text).filter(has_come)).await;
    assert_eq!(text, "Jobs:\nOrder 2 40 l drums\nCheck radio\n");
}

#[tokio::test]
async fn append_waits_for_its_earlier_lines_on_an_old_disk_that_has_met_nobody_yet() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "1\n").await;
    keep_a_copy(&mut ada).await;
    let mut append = ada.command("append log").stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut input = append.stdin.take().unwrap();
    input.write_all(b"2\n").unwrap();
    bo.shows("1\n2\n").await;
    // By this one's answer, it has heard that the last was saved.
    input.write_all(b"3\n").unwrap();
    bo.shows("1\n2\n3\n").await;
    bo.stop();
    put_the_copy_back(&mut ada).await;
    input.write_all(b"4\n").unwrap();
    drop(input);
    let mut notes = BufReader::new(append.stderr.as_mut().unwrap()).lines();
    assert!(notes.any(|note| note.unwrap().contains("may yet get them back")));
    bo.start().await;
    assert!(append.wait().unwrap().success());
    bo.shows("1\n2\n3\n4\n").await;
}

const FUEL: &str = "Fuel: 40 drums\nUse the north ramp\n";

async fn correct_the_fuel(station: &Station) {
    let edit = json!({"id": "fuel", "patches": [[15, 19, ""], [6, 2, "12"]]});
    until("there is room", async || station.client().post::<Saved>("/v1/docs/log/edits", &edit).await.ok()).await;
}

/// It needs a small volume of its own, and is skipped where a process may not mount one.
#[tokio::test]
async fn a_refused_import_that_its_user_has_taken_back_undoes_nobodys_work() {
    let [mut ada, _bo] = fleet(["ada", "bo"], FUEL).await;
    ada.stop();
    if !start_on_a_small_volume(&mut ada).await {
        return;
    }
    ada.reaches("it has caught up", |status| status.confirmed).await;
    ada.says("export work");
    put_file(&ada, "work/log", "Closed\n");
    let filler = format!("/proc/{}/root{}/filler", ada.pid().as_raw_nonzero(), ada.folder.data().display());
    fs::write(&filler, vec![1; 36 << 20]).unwrap();
    ada.refuses("import work", "nearly full");
    fs::remove_file(&filler).unwrap();
    put_file(&ada, "work/log", FUEL);
    correct_the_fuel(&ada).await;
    assert_eq!(ada.says("import work"), "Imported 1 document, of which 1 had no changes.\n");
    assert_eq!(ada.read("log").await.unwrap().text, "Fuel: 12 drums\n");
}

/// Another peer has no receipt to go by, as the same has none after a day.
#[tokio::test]
async fn nor_when_the_next_import_is_on_another_peer() {
    let [mut ada, bo] = fleet(["ada", "bo"], FUEL).await;
    ada.says("export work");
    put_file(&ada, "work/log", "Closed\n");
    prlimit(Some(ada.pid()), Resource::Fsize, Rlimit { current: Some(1), maximum: None }).unwrap();
    ada.refuses("import work", "");
    ada.kill();
    put_file(&ada, "work/log", FUEL);
    correct_the_fuel(&bo).await;
    let work = ada.path("work");
    bo.refuses(&format!("import {}", work.display()), "cannot tell whether that was saved");
    assert_eq!(bo.read("log").await.unwrap().text, "Fuel: 12 drums\n");
    bo.says(&format!("export {}", work.display()));
    put_file(&ada, "work/log", "Fuel: 11 drums\n");
    bo.says(&format!("import {}", work.display()));
    assert_eq!(bo.read("log").await.unwrap().text, "Fuel: 11 drums\n");
}

#[tokio::test]
async fn a_file_that_changed_after_an_unanswered_import_is_left_to_the_peer_that_has_the_receipt() {
    let [ada, bo] = fleet(["ada", "bo"], FUEL).await;
    ada.says("export work");
    let (saved, obstacle) = ("Fuel: 38 drums\nUse the north ramp\nFlight\n", ada.path("work/.driftline-bases/draft"));
    put_file(&ada, "work/log", saved);
    // The edit is saved, but that cannot be noted.
    fs::create_dir(&obstacle).unwrap();
    ada.refuses("import work", "cannot write in");
    fs::remove_dir(&obstacle).unwrap();
    bo.shows(saved).await;
    correct_the_fuel(&bo).await;
    ada.shows("Fuel: 12 drums\nFlight\n").await;
    for changed in [FUEL, &format!("{saved}Mail\n")] {
        put_file(&ada, "work/log", changed);
        bo.refuses(&format!("import {}", ada.path("work").display()), "cannot tell whether that was saved");
        assert_eq!(bo.read("log").await.unwrap().text, "Fuel: 12 drums\nFlight\n");
    }
    ada.says("import work");
    bo.shows("Fuel: 12 drums\nFlight\nMail\n").await;
}

#[tokio::test]
async fn an_import_leaves_out_a_peers_own_folder() {
    let [ada] = fleet(["ada"], "one").await;
    put_file(&ada, "home/notes", "Ice.\n");
    fs::create_dir(ada.path("home/peer")).unwrap();
    for file in ["key", "api-token", "config.toml"] {
        copy(&ada, &format!("peer/{file}"), "home/peer");
    }
    assert!(warnings(&ada, "import home").contains("a peer's own folder"));
    for line in ["import peer", "import peer/key", "import home/peer --replace"] {
        ada.refuses(line, "a peer's own folder");
    }
    assert_eq!(everything(&ada).await, [("log".into(), "one".into()), ("notes".into(), "Ice.\n".into())]);
}

#[tokio::test]
async fn documents_with_the_names_of_a_peers_files_are_imported() {
    let [ada] = fleet(["ada"], "one").await;
    for name in ["key", "config.toml", "radio/key", "radio/config.toml"] {
        write(&ada, name, "One.\n").await;
    }
    ada.says("export work");
    put_file(&ada, "work/radio/key", "Two.\n");
    ada.says("import work");
    assert_eq!(ada.read("radio/key").await.unwrap().text, "Two.\n");
    for file in ["key", "config.toml"] {
        copy(&ada, &format!("peer/{file}"), "work/radio");
    }
    ada.refuses("import work/radio", "a peer's own folder");
}

#[tokio::test]
async fn a_file_with_no_base_adds_to_no_document_while_its_site_is_cut_off() {
    let [mut ada, bo] = fleet(["ada", "bo"], "Day 1.\n").await;
    ada.stop();
    bo.reaches("it is cut off", |status| status.confirmed && status.in_contact == 1).await;
    put_file(&bo, "log", "Day 1.\nDay 2.\n");
    bo.refuses("import log", "no other site is in contact");
    bo.refuses("import log --replace", "no other site is in contact");
    put_file(&bo, "new", "Ice.\n");
    assert!(warnings(&bo, "import new").contains("will stand twice"));
    assert_eq!(bo.read("new").await.unwrap().text, "Ice.\n");
    assert_eq!(bo.read("log").await.unwrap().text, "Day 1.\n");
    bo.says("import log --force");
    assert_eq!(bo.read("log").await.unwrap().text, "Day 1.\nDay 2.\n");
}
