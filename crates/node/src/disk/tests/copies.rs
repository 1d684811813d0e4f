//! Which data is taken for a copy.

use super::damage::{Backup, overwrite};
use super::*;
use crate::disk::logs::{LOGS, Logs};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

/// Starts in `folder/data`, commits, and stops. Returns the storage id.
fn run(folder: &Path) -> u64 {
    let disk = FileDisk::open(&folder.join("data")).unwrap();
    let (storage_id, mut store) = (disk.storage_id(), Store::open(Box::new(disk)).unwrap());
    store.append(Kind::Journal.slot(0), b"ice");
    store.commit().unwrap();
    // File times are only as fine as the kernel's tick.
    std::thread::sleep(Duration::from_millis(20));
    storage_id
}

pub fn tally_in(folder: &Path) -> PathBuf {
    let mut files = fs::read_dir(folder).unwrap().map(|file| file.unwrap());
    files.find(|file| file.file_name().to_string_lossy().starts_with("data.tally-")).unwrap().path()
}

/// Gives the tally an earlier name, with a mount that has ended.
fn cut_power(folder: &Path, earlier: &Path) {
    let mut parts = Vec::from_iter(earlier.file_name().unwrap().to_str().unwrap().split('-'));
    parts[3] = "dead";
    fs::rename(tally_in(folder), folder.join(parts.join("-"))).unwrap();
}

/// The peer in `p` runs, is copied to `s`, and runs again. Says whether it is a copy after this command.
fn is_a_copy_after(command: &str) -> bool {
    let home = tempfile::tempdir().unwrap();
    let sh = |line| assert!(Command::new("sh").args(["-ec", line]).current_dir(&home).status().unwrap().success());
    let folder = home.path().join("p");
    sh("mkdir p");
    let first = run(&folder);
    sh("cp -Rp p s");
    assert_eq!(run(&folder), first);
    sh(command);
    let second = run(&folder);
    assert_eq!(run(&folder), second, "after `{command}` it is a copy at most once");
    second != first
}

#[test]
fn data_that_is_put_back_is_a_copy_however_that_is_done() {
    for command in [
        "cp -Rp s/. p",
        "cp -R s/. p",
        "cp -R s/data/. p/data",
        "tar cf - -C s . | tar xf - -C p",
        "rm -r p; mv s p",
        "rm -r p; cp -Rp s p",
        "rm -r p/data; mv s/data p",
        "rm -r p/data",
        "rm p/data.tally-*",
        "mv p q; cp -Rp q p",
    ] {
        assert!(is_a_copy_after(command), "{command}");
    }
}

#[test]
fn neither_chores_nor_damage_make_a_copy() {
    for command in [
        "chmod -R go-rwx p",
        "touch p/* p/data/*",
        "mv p q; mv q p",
        ": > p/data/format",
        "rm p/data/first-log p/data/second-log.copy",
        ": > p/data/first-log; : > p/data/first-log.copy",
        "rm p/data/*log*",
        "rm p/data/blobs.parity; echo damage > p/data/blobs.redb",
    ] {
        assert!(!is_a_copy_after(command), "{command}");
    }
}

#[test]
fn a_power_cut_that_undoes_renames_makes_no_copy_but_a_restore_in_place_after_it_does() {
    let homes = [(); 4].map(|()| tempfile::tempdir().unwrap());
    let [untouched, damaged, restored, stopped] = homes.each_ref().map(|home| {
        let (folder, storage_id) = (home.path(), run(home.path()));
        let (snapshot, tally) = (Backup::of(&folder.join("data")), tally_in(folder));
        run(folder);
        (folder, storage_id, snapshot, tally)
    });
    [&untouched, &damaged, &restored].iter().for_each(|(folder, .., tally)| cut_power(folder, tally));
    std::thread::sleep(Duration::from_millis(3100));
    overwrite(&damaged.0.join("data/first-log"), 0, &[0; 512]);
    restored.2.put_back();
    for log in log_files(&stopped.0.join("data")) {
        fs::set_permissions(log, fs::Permissions::from_mode(0o600)).unwrap();
    }
    let are_copies = [untouched, damaged, restored, stopped].map(|(folder, storage_id, ..)| run(folder) != storage_id);
    assert_eq!(are_copies, [false, false, true, false]);
}

#[test]
fn a_power_cut_that_loses_the_logs_change_times_makes_no_copy() {
    let home = tempfile::tempdir().unwrap();
    drive::INODE_LAG_SECONDS.set(8);
    let storage_id = run(home.path());
    cut_power(home.path(), &tally_in(home.path()));
    assert_eq!(run(home.path()), storage_id);
}

#[test]
fn a_chmod_beside_an_idle_peer_and_then_a_power_cut_make_no_copy() {
    let home = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(&home.path().join("data")).unwrap();
    let (storage_id, mut store) = (disk.storage_id(), Store::open(Box::new(disk)).unwrap());
    store.append(Kind::Journal.slot(0), b"ice");
    store.commit().unwrap();
    let (open, began) = (tally_in(home.path()), std::time::Instant::now());
    while open.exists() {
        assert!(began.elapsed() < Duration::from_secs(120), "the tally stays open");
        std::thread::sleep(Duration::from_millis(100));
    }
    for log in log_files(&home.path().join("data")) {
        fs::set_permissions(log, fs::Permissions::from_mode(0o600)).unwrap();
    }
    let at_the_cut = tally_in(home.path());
    assert_eq!(at_the_cut.to_str().unwrap().rsplit('-').nth(1), Some("0"), "it names no mount, which a cut would end");
    drop(store);
    fs::rename(tally_in(home.path()), at_the_cut).unwrap();
    assert_eq!(run(home.path()), storage_id);
}

#[test]
fn a_slow_drive_and_then_a_power_cut_make_no_copy() {
    let home = tempfile::tempdir().unwrap();
    let (storage_id, data) = (run(home.path()), home.path().join("data"));
    let open = || Logs::open(&data, &Default::default()).unwrap();
    let (mut logs, writes) = (open(), AtomicUsize::new(0));
    std::thread::sleep(Duration::from_secs(1));
    // The commit's second write of its slot begins so much later than its first.
    let slow = drive::Fault::before_each_write(&data.join(LOGS[0]), move || {
        if writes.fetch_add(1, Ordering::Relaxed) == 1 {
            std::thread::sleep(Duration::from_millis(3100));
        }
        Ok(())
    });
    logs.append(0, b"ice");
    logs.commit(0).unwrap();
    drop((logs, slow));
    cut_power(home.path(), &tally_in(home.path()));
    assert_eq!(open().storage_id(), storage_id);
}
