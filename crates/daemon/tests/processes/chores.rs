//! What the manual tells an operator to do, with the tools and folders that operators have.

use crate::council::hears_of;
use crate::files::{copy, write};
use crate::fleet::{join, place};
use crate::station::{Station, code, fleet, until};
use driftline_node::problem::{Code, Problem};
use driftline_protocol::api::Reach;
use rustix::process::{Resource, Rlimit, Signal, kill_process, prlimit};
use std::fs::{self, File};
use std::process::Command;
use std::time::Duration;

#[tokio::test]
async fn a_snapshot_that_is_written_back_in_place_after_a_crash_is_a_copy() {
    let [mut ada] = fleet(["ada"], "one").await;
    kill_process(ada.pid(), Signal::STOP).unwrap();
    copy(&ada, "peer", "snapshot");
    kill_process(ada.pid(), Signal::CONT).unwrap();
    ada.append("2", " two").await.unwrap();
    ada.kill();
    for old in fs::read_dir(ada.path("snapshot/data")).unwrap().map(Result::unwrap) {
        let (file, bytes) = (ada.folder.data().join(old.file_name()), fs::read(old.path()).unwrap());
        if fs::read(&file).ok().as_ref() != Some(&bytes) {
            let an_hour_earlier = old.metadata().unwrap().modified().unwrap() - Duration::from_secs(3600);
            fs::write(&file, bytes).and_then(|()| File::open(&file)?.set_modified(an_hour_earlier)).unwrap();
        }
    }
    ada.start().await;
    let status = ada.reaches("it knows", |status| status.confirmed || status.problem.is_some()).await;
    assert!(!status.confirmed && status.problem.unwrap().contains("its data is a copy"));
    ada.says("restore-council --reason restored --yes");
    ada.kill();
    ada.start().await;
    ada.says("invite");
}

#[tokio::test]
async fn a_snapshot_from_just_before_the_last_edit_is_a_copy_though_it_is_put_back_without_its_times() {
    let [mut ada] = fleet(["ada"], "one").await;
    ada.append("2", " two").await.unwrap();
    kill_process(ada.pid(), Signal::STOP).unwrap();
    let files = fs::read_dir(ada.folder.data()).unwrap().map(|file| file.unwrap().path());
    let snapshot = Vec::from_iter(files.filter_map(|file| Some((fs::read(&file).ok()?, file))));
    kill_process(ada.pid(), Signal::CONT).unwrap();
    // Times of birth are only as fine as the kernel's tick.
    tokio::time::sleep(Duration::from_millis(20)).await;
    ada.append("3", " three").await.unwrap();
    ada.kill();
    for (bytes, file) in snapshot.iter().filter(|(bytes, file)| fs::read(file).ok().as_ref() != Some(bytes)) {
        fs::write(file, bytes).unwrap();
    }
    ada.start().await;
    let status = ada.reaches("it knows", |status| status.confirmed || status.problem.is_some()).await;
    assert!(!status.confirmed, "it passes for a restart");
}

#[tokio::test]
async fn a_new_fleet_is_not_taken_for_a_copy_after_a_change_of_permissions() {
    let mut ada = Station::new("ada");
    ada.says(&format!("init {}", place(&ada)));
    assert!(Command::new("chmod").args(["-R", "u+w"]).arg(ada.folder.path()).status().unwrap().success());
    ada.start().await;
    let status = ada.reaches("it knows", |status| status.confirmed || status.problem.is_some()).await;
    assert_eq!(status.problem, None);
    ada.says("invite");
}

#[tokio::test]
async fn an_import_of_a_salvage_leaves_its_oddments_out_but_no_document_that_is_named_like_them() {
    let ([mut old], [new]) = (fleet(["old"], "Day 1. ").await, fleet(["new"], "Day 1. ").await);
    write(&old, "lost+found/gloves", "One pair.").await;
    old.stop();
    old.says("doctor --salvage out");
    fs::create_dir_all(old.path("out/lost+found")).unwrap();
    fs::write(old.path("out/lost+found/log.fragments"), "Deleted.").unwrap();
    old.says("doctor --salvage out");
    let import = new.output(&format!("import {}", old.path("out").display()), "");
    assert_eq!(code(new.read("lost+found/log.fragments").await), Code::NoSuchDocument);
    assert!(import.status.success() && String::from_utf8_lossy(&import.stderr).contains("\"lost+found\" is left out"));
    assert_eq!(new.read("lost+found/gloves").await.unwrap().text, "One pair.");
    new.says(&format!("import {}", old.path("out/lost+found/log.fragments").display()));
    assert_eq!(new.read("lost+found/log.fragments").await.unwrap().text, "Deleted.");
}

#[tokio::test]
async fn the_last_copy_of_a_shipmates_edits_is_named_until_they_have_left() {
    let mut shore = fleet(["ada", "bo", "cy"], "Day 1. ").await;
    shore[0].says("voters ada bo cy");
    hears_of(&shore[0], &["ada", "bo", "cy"]).await;
    let mut ship = ["dead", "mate"].map(Station::new);
    for laptop in &mut ship {
        laptop.settings.site = "ship".into();
        laptop.says(&format!("join {} {}", shore[0].says("invite"), place(laptop)));
        laptop.start().await;
    }
    let [mut dead, mate] = ship;
    for laptop in [&dead, &mate] {
        laptop.reaches("it has joined", |status| status.confirmed && status.in_contact == 5).await;
    }
    shore.iter_mut().for_each(Station::stop);
    dead.append("2", "Day 2. ").await.unwrap();
    mate.shows("Day 1. Day 2. ").await;
    dead.kill();
    mate.reaches("it is alone", |status| status.in_contact == 1).await;
    let said = mate.says("status");
    assert!(said.contains("the only copy of edits by dead"), "{said}");
    for voter in &mut shore {
        voter.start().await;
    }
    until("they have left", async || (!mate.says("status").contains("only copy")).then_some(())).await;
    shore[0].shows("Day 1. Day 2. ").await;
}

#[tokio::test]
async fn a_full_disk_that_then_fails_is_no_longer_called_full() {
    let [ada] = fleet(["ada"], "one").await;
    let limit = |current| prlimit(Some(ada.pid()), Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    limit(Some(1));
    assert_eq!(code(ada.append("2", " two").await), Code::DiskFull);
    // Neither can be opened for writing, as on a volume that has gone read-only.
    let [log, probe] = ["peer/data/second-log", "peer/data.probe"].map(|name| ada.path(name));
    fs::rename(&log, ada.path("log")).unwrap();
    for file in [&log, &probe] {
        until("it is in the way", async || {
            fs::create_dir(file).or_else(|_| fs::remove_file(file)).ok().filter(|()| file.is_dir())
        })
        .await;
    }
    limit(None);
    until("it says why", async || (code(ada.append("2", " two").await) == Code::DiskFailed).then_some(())).await;
}

#[tokio::test]
async fn a_retired_laptop_is_not_said_to_be_removed() {
    let [ada, _bo, _cy, mut old] = fleet(["ada", "bo", "cy", "old"], "one").await;
    old.stop();
    ada.says("retire old");
    ada.refuses("remove old", "old is retired");
}

#[tokio::test]
async fn a_member_with_no_contacts_is_given_some_of_its_own_fleet() {
    let ([ada], [other]) = (fleet(["ada"], "one").await, fleet(["other"], "two").await);
    let mut bo = join("bo", &ada.says("invite"), "").await;
    bo.shows("one").await;
    let ticket = ada.says("invite");
    bo.stop();
    fs::remove_file(bo.path("peer/contacts.json")).unwrap();
    bo.refuses(&format!("join {} --find-again", other.says("invite")), "another fleet");
    bo.says(&format!("join {ticket} --find-again"));
    assert_eq!(bo.folder.contacts().unwrap().peers[0].name, "ada");
}

#[tokio::test]
async fn an_emptied_data_folder_behind_a_link_is_filled_again() {
    let [mut ada, _bo] = fleet(["ada", "bo"], "one").await;
    ada.stop();
    fs::remove_dir_all(ada.folder.data()).unwrap();
    fs::create_dir(ada.path("volume")).unwrap();
    std::os::unix::fs::symlink(ada.path("volume"), ada.folder.data()).unwrap();
    ada.start().await;
    ada.shows("one").await;
    assert!(ada.folder.data().is_symlink() && ada.path("volume/format").exists());
}

#[tokio::test]
async fn a_volume_with_only_its_lost_and_found_is_empty() {
    let mut ada = Station::new("ada");
    let lost_and_found = ada.folder.data().join("lost+found");
    fs::create_dir_all(&lost_and_found).unwrap();
    let [bo] = fleet(["bo"], "one").await;
    ada.says(&format!("join {} {}", bo.says("invite"), place(&ada)));
    ada.start().await;
    ada.shows("one").await;
    ada.stop();
    fs::remove_dir_all(ada.folder.data()).unwrap();
    fs::create_dir_all(&lost_and_found).unwrap();
    ada.start().await;
    ada.shows("one").await;
    assert_eq!(ada.status().await.losses, 0);
}

#[tokio::test]
async fn a_peer_whose_fleet_was_moved_says_why_it_holds_back_reads() {
    let mut all = fleet(["ada", "bo", "cy", "di"], "one").await;
    all[0].says("voters bo cy di");
    hears_of(&all[0], &["bo", "cy", "di"]).await;
    all[0].reaches("everyone has it", |status| status.reach == Reach::Everyone).await;
    all.iter_mut().for_each(Station::stop);
    // The other two are still on their way, so the wait lasts.
    for station in &mut all[..2] {
        fs::rename(station.path("peer"), station.path("old")).unwrap();
        copy(station, "old", "peer");
        station.clock_scale = 1;
        station.start().await;
    }
    until("it refuses", async || all[0].read("log").await.err()).await;
    let said = all[0].says("status");
    assert!(said.contains("Reads wait"), "{said}");
}

/// It is skipped where a process may not mount a volume.
#[tokio::test]
async fn a_peer_that_starts_on_a_read_only_volume_serves_reads() {
    let [mut ada] = fleet(["ada"], "one").await;
    ada.append("2", " two").await.unwrap();
    ada.kill();
    let mount = format!("mount --bind {0} {0} && mount -o remount,bind,ro {0}", ada.folder.path().display());
    let on_it = |then: &str| {
        let mut unshare = Command::new("unshare");
        unshare.args(["--map-root-user", "--mount", "sh", "-c"]).arg(format!("{mount} && {then}"));
        unshare
    };
    if !on_it("true").status().is_ok_and(|it| it.success()) {
        return eprintln!("skipped: cannot mount a file system");
    }
    ada.start_with(|command| {
        let mut confined = on_it(r#"exec "$0" "$@""#);
        confined.arg(command.get_program()).args(command.get_args());
        *command = confined;
    })
    .await;
    assert_eq!(ada.read("log").await.unwrap().text, "one two");
    assert_eq!(code(ada.append("3", " three").await), Code::DiskFailed);
}

#[tokio::test]
async fn a_peer_that_starts_on_a_volume_whose_syncs_fail_serves_what_was_synced() {
    let [mut ada] = fleet(["ada"], "one").await;
    ada.append("2", " two").await.unwrap();
    ada.stop();
    for copy in ["peer/data/first-log.copy", "peer/data/second-log.copy"].map(|name| ada.path(name)) {
        // That reads as empty, and cannot be synced.
        fs::remove_file(&copy).and_then(|()| std::os::unix::fs::symlink("/dev/null", &copy)).unwrap();
    }
    ada.launch_with(|_| {});
    let problem = until("it answers", async || ada.append("3", " three").await.err()?.downcast::<Problem>().ok()).await;
    assert_eq!(problem.code, Code::DiskFailed);
    assert_eq!(ada.read("log").await.expect("it serves no reads").text, "one two");
}
