//! What people and their other programs do in a folder that is exported or mirrored.

use crate::editors::{Running, has, mirror};
use crate::files::{close, copy, everything, put_file, write};
use crate::station::{Station, fleet, found, until};
use driftline::Client;
use driftline::files::Watch;
use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Stdio;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

async fn assert_documents(station: &Station, expected: &[(&str, &str)]) {
    let all = everything(station).await;
    assert_eq!(Vec::from_iter(all.iter().map(|(name, text)| (&**name, &**text))), expected);
}

#[tokio::test]
async fn a_new_file_never_goes_into_the_document_of_an_old_one() {
    let [ada] = fleet(["ada"], "Log\nJanuary\n").await;
    for day in ["monday", "tuesday"] {
        put_file(&ada, "card/data", &format!("day\n{day}\n"));
        ada.says(&format!("import card --into {day}"));
    }
    ada.says("export work");
    ada.says("mv log january");
    fs::remove_file(ada.path("work/log")).unwrap();
    ada.says("export work");
    put_file(&ada, "work/log", "Log\nFebruary\n");
    ada.says("import work");
    let logs = [("january", "Log\nJanuary\n"), ("log", "Log\nFebruary\n")];
    let cards = [("monday/data", "day\nmonday\n"), ("tuesday/data", "day\ntuesday\n")];
    assert_documents(&ada, &[logs, cards].concat()).await;
}

#[tokio::test]
async fn a_draft_that_takes_a_trashed_documents_name_has_one_file() {
    let [ada] = fleet(["ada"], "Old plan\n").await;
    write(&ada, "draft", "A draft\n").await;
    for line in ["export work", "rm log", "mv draft log"] {
        ada.says(line);
    }
    write(&ada, "log", "A week of work\n").await;
    ada.refuses("import work/log --replace", "another is called log now");
    ada.says("export work");
    ada.says("import work --replace");
    put_file(&ada, "work/draft", "A draft\nThe next\n");
    ada.says("import work");
    assert_documents(&ada, &[("draft", "A draft\nThe next\n"), ("log", "A draft\nA week of work\n")]).await;
}

#[tokio::test]
async fn a_logger_that_holds_its_file_open_loses_no_reading() {
    let [ada] = fleet(["ada"], "0\n").await;
    let _mirror = mirror(&ada);
    has(&ada, "work/log", Some("0\n")).await;
    let mut logger = fs::File::create(ada.path("work/log")).unwrap();
    logger.write_all("\u{feff}0\n1\n".as_bytes()).unwrap();
    ada.shows("0\n1\n").await;
    write(&ada, "log", "Iced\n").await;
    has(&ada, "work/log", Some("0\n1\nIced\n")).await;
    logger.write_all(b"2\n").unwrap();
    has(&ada, "work/log", Some("0\n1\nIced\n2\n")).await;
}

/// With a mirror that has written "log".
async fn mirrored(text: &str) -> (Station, Running) {
    let [ada] = fleet(["ada"], text).await;
    let running = mirror(&ada);
    has(&ada, "work/log", Some(text)).await;
    (ada, running)
}

async fn is_told(station: &Station, words: &str) {
    until(&format!("the mirror says {words:?}"), async || station.log().contains(words).then_some(())).await
}

#[tokio::test]
async fn a_link_in_a_files_place_is_named_and_not_read() {
    let (ada, _mirror) = mirrored("Monday\n").await;
    put_file(&ada, "work/tuesday", "Tuesday\n");
    symlink("tuesday", ada.path("link")).unwrap();
    fs::rename(ada.path("link"), ada.path("work/log")).unwrap();
    is_told(&ada, "log is a link").await;
    fs::remove_file(ada.path("work/log")).unwrap();
    has(&ada, "work/log", Some("Monday\n")).await;
}

#[tokio::test]
async fn a_mirror_goes_on_when_its_folder_is_moved_or_its_bases_are_removed() {
    let (ada, _mirror) = mirrored("One\n").await;
    assert_eq!(fs::read_to_string(ada.path("work/.driftline-bases/.gitignore")).unwrap(), "*\n");
    fs::rename(ada.path("work/.driftline-bases"), ada.path("bases")).unwrap();
    is_told(&ada, "taken up anew").await;
    write(&ada, "log", "Two\n").await;
    has(&ada, "work/log", Some("One\nTwo\n")).await;
    fs::rename(ada.path("work"), ada.path("aside")).unwrap();
    has(&ada, "work/log", Some("One\nTwo\n")).await;
    put_file(&ada, "work/log", "One\nTwo\nThree\n");
    ada.shows("One\nTwo\nThree\n").await;
}

#[tokio::test]
async fn a_stale_save_deletes_no_colleagues_line_after_the_bases_were_removed() {
    let (ada, _mirror) = mirrored("One\n").await;
    write(&ada, "log", "FUEL LEAK\n").await;
    has(&ada, "work/log", Some("One\nFUEL LEAK\n")).await;
    fs::rename(ada.path("work/.driftline-bases"), ada.path("bases")).unwrap();
    is_told(&ada, "taken up anew").await;
    put_file(&ada, "work/later", "Two\n");
    until("the folder is taken up", async || ada.read("later").await.ok().filter(|it| it.text == "Two\n")).await;
    assert_eq!(after_saving(&ada, "Mine\nOne\n", "Mine").await, "Mine\nOne\nFUEL LEAK\n");
}

#[tokio::test]
async fn a_private_folder_stays_private_through_a_rename() {
    let [ada] = fleet(["ada"], "Pulse 60\n").await;
    ada.says("mv log medical/a");
    ada.says("export work");
    fs::set_permissions(ada.path("work/medical"), fs::Permissions::from_mode(0o700)).unwrap();
    for (line, folder) in [("mv medical/a medical/b", "work/medical"), ("mv medical/b clinic/b", "work/clinic")] {
        ada.says(line);
        ada.says("export work");
        assert_eq!(ada.path(folder).metadata().unwrap().permissions().mode() & 0o777, 0o700);
    }
}

#[tokio::test]
async fn an_encoding_garbles_no_file_that_was_exported() {
    let [ada] = fleet(["ada"], "Tromsø: −18 °C\n").await;
    ada.says("export work");
    put_file(&ada, "work/log", "Tromsø: −18 °C\nCalm\n");
    fs::write(ada.path("work/old"), b"5 \xb0C\n").unwrap();
    ada.says("import work --encoding windows-1252");
    assert_documents(&ada, &[("log", "Tromsø: −18 °C\nCalm\n"), ("old", "5 °C\n")]).await;
}

#[tokio::test]
async fn a_warning_that_cannot_be_printed_ends_nothing() {
    let [ada] = fleet(["ada"], "One\n").await;
    put_file(&ada, "work/litter.bak", "This gets a note.\n");
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    let _mirror = Running(ada.command("mirror work").stdout(Stdio::null()).stderr(full).spawn().unwrap());
    has(&ada, "work/log", Some("One\n")).await;
}

#[tokio::test]
async fn a_new_file_becomes_a_document_after_a_start_at_sea() {
    let [mut ada, _bo] = fleet(["ada", "bo"], "One\n").await;
    ada.says("export work");
    ada.stop();
    ada.start_at_sea(["bo"]).await;
    let _mirror = mirror(&ada);
    put_file(&ada, "work/ice", "Thin\n");
    until("it is a document", async || ada.read("ice").await.ok().filter(|it| it.text == "Thin\n")).await;
}

#[tokio::test]
async fn a_salvage_has_crossed_lines_of_a_trashed_document_in_their_order() {
    let [mut ada, mut bo, _away] = found(["ada", "bo", "cy"], vec![("log".into(), "Day 1\n".into())]);
    for (station, line) in [(&mut ada, "From the ship\n"), (&mut bo, "From the shore\n")] {
        station.start().await;
        station.append("x", line).await.unwrap();
        station.stop();
    }
    ada.start().await;
    bo.start().await;
    let text =
        until("they merge", async || ada.read("log").await.ok().filter(|it| it.text.lines().count() == 3)).await.text;
    bo.shows(&text).await;
    ada.says("rm log");
    until("bo has trashed it", async || bo.read("log").await.is_err().then_some(())).await;
    for mut station in [ada, bo] {
        station.stop();
        station.says("doctor --salvage out");
        let file = fs::read_dir(station.path("out/lost+found")).unwrap().next().unwrap().unwrap();
        assert_eq!(fs::read_to_string(file.path()).unwrap(), text);
    }
}

#[tokio::test]
async fn a_salvage_brings_back_no_document_that_was_deleted_or_renamed() {
    let [mut ada] = fleet(["ada"], "Secret\n").await;
    write(&ada, "sketch", "South\n").await;
    ada.says("mv sketch plan");
    ada.stop();
    ada.says("doctor --salvage out");
    ada.start().await;
    for line in ["rm log", "trash empty --yes", "mv plan route"] {
        ada.says(line);
    }
    ada.refuses("import out", "log: its document has been deleted");
    assert_documents(&ada, &[("route", "South\n")]).await;
    write(&ada, "route", "West\n").await;
    ada.says("import out --replace");
    assert_documents(&ada, &[("log", "Secret\n"), ("route", "South\n")]).await;
}

/// Passes requests on to the peer until one is an edit, and returns that.
async fn hold_an_edit(relay: TcpListener, peer: SocketAddr) -> Vec<u8> {
    let (sender, mut held) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        loop {
            let (mut requests, mut answers) = relay.accept().await.unwrap().0.into_split();
            let (mut from_peer, mut to_peer) = TcpStream::connect(peer).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_peer, &mut answers).await });
            let (sender, mut bytes) = (sender.clone(), Vec::with_capacity(1 << 16));
            tokio::spawn(async move {
                while requests.read_buf(&mut bytes).await.is_ok_and(|count| count > 0) {
                    if !String::from_utf8_lossy(&bytes).contains("/edits HTTP") {
                        to_peer.write_all(&bytes).await.unwrap();
                        bytes.clear();
                    } else if bytes.ends_with(b"}") {
                        return sender.send(bytes).unwrap();
                    }
                }
            });
        }
    });
    held.recv().await.unwrap()
}

#[tokio::test]
async fn a_killed_imports_request_that_arrives_after_the_next_import_doubles_nothing() {
    let [ada] = fleet(["ada"], "One\n").await;
    ada.says("export work");
    put_file(&ada, "work/log", "One\nTwo\n");
    let (peer, relay) = (ada.client(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let slow = Client::new(relay.local_addr().unwrap(), peer.token);
    let mut watch = Watch::open(&ada.folder, &ada.path("work"), Default::default()).unwrap();
    let mut request = Vec::new();
    watch.run(slow, async { request = hold_an_edit(relay, peer.address).await }).await;

    put_file(&ada, "work/log", "One\nTwo\nThree\n");
    ada.says("import work");
    let mut late = TcpStream::connect(peer.address).await.unwrap();
    late.write_all(&request).await.unwrap();
    late.read_u8().await.unwrap();
    assert_documents(&ada, &[("log", "One\nTwo\nThree\n")]).await;
}

#[tokio::test]
async fn an_edit_stays_with_its_document_through_a_rename_though_every_word_changes() {
    let [ada] = fleet(["ada"], "TODO\n").await;
    let rename = format!("{} mv log plan --dir {}", env!("CARGO_BIN_EXE_driftline"), ada.folder.path().display());
    let editor = format!("{rename} && echo Leave at 0600 >");
    assert!(ada.command("edit log").env("VISUAL", editor).output().unwrap().status.success());
    assert_documents(&ada, &[("plan", "Leave at 0600\n")]).await;
}

/// The document, once it has this `word` of the saved `text`.
async fn after_saving(station: &Station, text: &str, word: &str) -> String {
    put_file(station, "work/log", text);
    until("the save is imported", async || station.read("log").await.ok().filter(|it| it.text.contains(word)))
        .await
        .text
}

#[tokio::test]
async fn a_save_that_returns_to_an_earlier_value_goes_in() {
    let (ada, _mirror) = mirrored("pump: off\nheater: off\n").await;
    after_saving(&ada, "pump: on\nheater: off\n", "pump: on").await;
    let last = "pump: off\nheater: on\n";
    assert_eq!(after_saving(&ada, last, "heater: on").await, last, "her own change is taken back");
}

#[tokio::test]
async fn the_same_fix_in_a_stale_editor_deletes_no_colleagues_line() {
    let (ada, _mirror) = mirrored("Pump\nCheck the seal\nDrain it\n").await;
    write(&ada, "log", "FUEL LEAK\n").await;
    has(&ada, "work/log", Some("Pump\nCheck the seal\nDrain it\nFUEL LEAK\n")).await;
    after_saving(&ada, "Pump\nCheck the gasket\nDrain it\nFUEL LEAK\n", "gasket").await;
    let text = after_saving(&ada, "Mine\nPump\nCheck the gasket\nDrain it\n", "Mine").await;
    assert!(text.contains("FUEL LEAK"), "the colleague's line is deleted");
}

pub fn logger(station: &Station) -> fs::File {
    fs::File::options().create(true).append(true).open(station.path("work/log")).unwrap()
}

/// A mirror that looks only when it is told to, and has no patience with an open file.
pub struct Stepped(pub Station, pub Watch);

impl Stepped {
    pub async fn of(text: &str) -> Stepped {
        let [ada] = fleet(["ada"], text).await;
        let mut watch = Watch::open(&ada.folder, &ada.path("work"), Default::default()).unwrap();
        watch.patience = std::time::Duration::ZERO;
        let mut it = Stepped(ada, watch);
        it.shows(text).await;
        it
    }

    pub async fn look(&mut self) {
        for _ in 0..4 {
            self.1.look(&self.0.client()).await.unwrap();
        }
    }

    fn kept_file(&self) -> std::path::PathBuf {
        let mut all = fs::read_dir(self.0.path("work")).unwrap().map(|it| it.unwrap().path());
        all.find(|it| it.to_string_lossy().contains("saved-during-export")).unwrap()
    }

    pub async fn shows(&mut self, text: &str) {
        self.look().await;
        assert_eq!(self.0.read("log").await.unwrap().text, text);
        assert!(self.0.says("conflicts").contains("no conflicts"));
    }
}

#[tokio::test]
async fn a_rotated_log_begins_anew() {
    for is_moved in [true, false] {
        let mut it = Stepped::of("time,temp\n").await;
        logger(&it.0).write_all(b"1,-20\n2,-21\n").unwrap();
        it.shows("time,temp\n1,-20\n2,-21\n").await;
        let (log, old) = (it.0.path("work/log"), it.0.path("work/log.1"));
        if is_moved { fs::rename(log, old) } else { fs::copy(log, old).map(|_| put_file(&it.0, "work/log", "")) }
            .unwrap();
        let mut logger = logger(&it.0);
        logger.write_all(b"time,temp\n3,-30\n").unwrap();
        it.shows("time,temp\n3,-30\n").await;
        assert_documents(&it.0, &[("log", "time,temp\n3,-30\n"), ("log.1", "time,temp\n1,-20\n2,-21\n")]).await;
    }
}

#[tokio::test]
async fn so_does_a_log_that_its_own_logger_rotates() {
    let mut it = Stepped::of("0\n").await;
    let mut logger = logger(&it.0);
    logger.write_all(b"1\n2\n").unwrap();
    it.shows("0\n1\n2\n").await;
    put_file(&it.0, "work/log.1", "0\n1\n2\n");
    logger.set_len(0).and_then(|()| logger.write_all(b"3\n")).unwrap();
    it.shows("3\n").await;
}

#[tokio::test]
async fn a_line_that_was_saved_twice_in_a_moment_can_be_corrected() {
    let mut it = Stepped::of("Fuel\n").await;
    (0..2).for_each(|_| put_file(&it.0, "work/log", "Fuel\nTook 3 drums\n"));
    it.shows("Fuel\nTook 3 drums\n").await;
    put_file(&it.0, "work/log", "Fuel\nTook 4 drums\n");
    it.look().await;
    it.0.shows("Fuel\nTook 4 drums\n").await;
    assert!(it.0.says("conflicts").contains("Took 3 drums"), "two programs may have made those saves");
}

#[tokio::test]
async fn a_loggers_half_line_waits_for_its_end_and_holds_up_no_update() {
    let mut it = Stepped::of("Log\n").await;
    let mut logger = logger(&it.0);
    logger.write_all(b"-20\n-2").unwrap();
    it.shows("Log\n-20\n").await;
    write(&it.0, "log", "Iced\n").await;
    it.shows("Log\n-20\nIced\n").await;
    has(&it.0, "work/log", Some("Log\n-20\nIced\n")).await;
    logger.write_all(b"5.5\n-3").unwrap();
    it.shows("Log\n-20\nIced\n-25.5\n").await;
    drop(logger);
    let _mirror = mirror(&it.0);
    it.0.shows("Log\n-20\nIced\n-25.5\n-3").await;
}

#[tokio::test]
async fn a_logger_goes_on_though_its_kept_file_is_cleaned_away() {
    let mut it = Stepped::of("Log\n").await;
    let mut logger = logger(&it.0);
    write(&it.0, "log", "Iced\n").await;
    it.shows("Log\nIced\n").await;
    let kept = it.kept_file();
    fs::remove_file(&kept).unwrap();
    logger.write_all(b"-20\n").unwrap();
    it.shows("Log\nIced\n-20\n").await;
    // As `git stash` does, if it was committed.
    fs::remove_file(&kept).and_then(|()| fs::write(&kept, "Log\n")).unwrap();
    logger.write_all(b"-21\n").unwrap();
    it.shows("Log\nIced\n-20\n-21\n").await;
    drop(logger);
    let _mirror = mirror(&it.0);
    until("the kept file goes", async || (!kept.exists()).then_some(())).await;
}

#[tokio::test]
async fn a_folder_that_is_no_longer_mirrored_is_a_plain_export() {
    let Stepped(ada, watch) = Stepped::of("Pump\n").await;
    drop(watch);
    for (theirs, file) in [("Torque 45 Nm\n", "Pump\nTorque 48 Nm\n"), ("Draft\n", "Pump\nTorque 48 Nm\n")] {
        write(&ada, "log", theirs).await;
        ada.says("export work");
        put_file(&ada, "work/log", file);
        ada.says("import work");
        assert_documents(&ada, &[("log", file)]).await;
    }
}

#[tokio::test]
async fn a_new_file_from_the_template_of_a_renamed_one_is_edited_with_no_conflict() {
    let mut it = Stepped::of("Rounds\nPump\nMast\n").await;
    it.0.says("mv log monday");
    it.1.look(&it.0.client()).await.unwrap();
    for text in ["Rounds\nPump\nMast\n", "Rounds\nMast\n"] {
        put_file(&it.0, "work/log", text);
        it.shows(text).await;
    }
}

#[tokio::test]
async fn lines_that_come_again_from_a_backup_of_the_folder_stand_once_or_are_a_conflict() {
    for first in ["work", "backup"] {
        let [ada] = fleet(["ada"], "Fuel\n").await;
        ada.says("export work");
        put_file(&ada, "work/log", "Fuel\nTook 1 drum.\n");
        // It lets the clock tick.
        ada.says("conflicts");
        ["backup", "spare"].into_iter().for_each(|to| copy(&ada, "work", to));
        [first, "work"].into_iter().for_each(|folder| drop(ada.says(&format!("import {folder}"))));
        copy(&ada, "spare/.", "work");
        ada.says("import work");
        ada.says("export work");
        assert_documents(&ada, &[("log", "Fuel\nTook 1 drum.\n")]).await;
        // With another time it may be another person's entry.
        put_file(&ada, "spare/log", "Fuel\nTook 1 drum.\n");
        ada.says("import spare");
        assert!(ada.says("conflicts").contains("Took 1 drum."));
    }
}

#[tokio::test]
async fn one_entry_that_is_written_to_two_copies_in_one_moment_stands_twice() {
    let [ada] = fleet(["ada"], "Fuel\n").await;
    ada.says("export work");
    copy(&ada, "work", "other");
    let files = ["work/log", "other/log"];
    let times = |file| fs::metadata(ada.path(file)).map(|it| it.modified().unwrap()).unwrap();
    // Where the clock is too fine for that, they are two saves anyway.
    for _ in 0..100 {
        files.into_iter().for_each(|file| fs::write(ada.path(file), "Fuel\nTook 1 drum.\n").unwrap());
        if times(files[0]) == times(files[1]) {
            break;
        }
    }
    ["import work", "import other"].into_iter().for_each(|command| drop(ada.says(command)));
    assert_documents(&ada, &[("log", "Fuel\nTook 1 drum.\nTook 1 drum.\n")]).await;
}

#[tokio::test]
async fn a_new_file_under_the_name_that_a_log_is_given_is_no_rotation() {
    let mut it = Stepped::of("Rows\n").await;
    logger(&it.0).write_all(b"1\n2\n").unwrap();
    it.shows("Rows\n1\n2\n").await;
    it.0.says("mv log aside");
    it.1.look(&it.0.client()).await.unwrap();
    put_file(&it.0, "work/log", "New\n");
    it.0.says("mv aside log");
    let _mirror = mirror(&it.0);
    it.0.shows("Rows\n1\n2\nNew\n").await;
}

#[tokio::test]
async fn one_export_after_a_mirror_lets_no_stale_save_delete_a_colleagues_line() {
    let mut it = Stepped::of("Pump\n").await;
    write(&it.0, "log", "All well\nFUEL LEAK\n").await;
    it.shows("Pump\nAll well\nFUEL LEAK\n").await;
    drop(it.1);
    it.0.says("export work");
    put_file(&it.0, "work/log", "Pump\nAll well\n");
    it.0.says("import work");
    assert_documents(&it.0, &[("log", "Pump\nAll well\nFUEL LEAK\n")]).await;
}

#[tokio::test]
async fn a_stale_save_beside_a_copy_is_no_rotation() {
    for stays_open in [false, true] {
        let mut it = Stepped::of("Jobs\n").await;
        let mut logger = logger(&it.0);
        logger.write_all(b"Dig\nCook\n").unwrap();
        let mut logger = Some(logger);
        logger.take_if(|_| !stays_open).into_iter().for_each(close);
        it.shows("Jobs\nDig\nCook\n").await;
        fs::copy(it.0.path("work/log"), it.0.path("work/copy")).unwrap();
        put_file(&it.0, "work/log", "Jobs\nWash\n");
        it.look().await;
        logger.into_iter().for_each(close);
        it.1.forget_failures();
        it.look().await;
        assert_eq!(it.0.read("log").await.unwrap().text, "Jobs\nDig\nCook\nWash\n");
    }
}

#[tokio::test]
async fn a_line_that_follows_a_save_before_its_import_outlasts_that_editors_next_save() {
    for (is_appended, is_stopped, next) in
        [(true, false, "Jobs\nDig\n"), (true, true, "Jobs\n"), (false, false, "Jobs\nDig\n")]
    {
        let mut it = Stepped::of("Jobs\n").await;
        put_file(&it.0, "work/log", "Jobs\nDig\n");
        match is_appended {
            true => logger(&it.0).write_all(b"LEAK\n").unwrap(),
            false => put_file(&it.0, "work/log", "Jobs\nDig\nLEAK\n"),
        }
        if is_stopped {
            it.1 = Watch::open(&it.0.folder, &it.0.path("work"), Default::default()).unwrap();
        }
        it.shows("Jobs\nDig\nLEAK\n").await;
        put_file(&it.0, "work/log", next);
        it.look().await;
        assert!(it.0.read("log").await.unwrap().text.ends_with("LEAK\n"));
    }
}

#[tokio::test]
async fn a_file_that_has_the_start_of_its_document_and_no_base_keeps_its_hard_link() {
    let mut it = Stepped::of("One\nTwo\n").await;
    fs::remove_dir_all(it.0.path("work/.driftline-bases")).unwrap();
    put_file(&it.0, "work/log", "One\n");
    fs::hard_link(it.0.path("work/log"), it.0.path("link")).unwrap();
    it.look().await;
    fs::File::options().append(true).open(it.0.path("link")).unwrap().write_all(b"Three\n").unwrap();
    it.shows("One\nTwo\nThree\n").await;
}

#[tokio::test]
async fn a_kept_file_that_is_moved_or_closed_does_not_come_back() {
    for is_moved in [true, false] {
        let mut it = Stepped::of("Log\n").await;
        let mut logger = logger(&it.0);
        it.0.says("rm log");
        it.look().await;
        let kept = it.kept_file();
        logger.write_all(b"Refused\n").unwrap();
        let _open = is_moved.then_some(logger);
        it.look().await;
        if is_moved { fs::rename(&kept, it.0.path("work/new")) } else { fs::remove_file(&kept) }.unwrap();
        it.look().await;
        assert!(!kept.exists());
    }
}
