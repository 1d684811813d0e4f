//! A power cut takes back the writes that were not synced, and no others.

#![cfg(target_os = "linux")]

use driftline_powercut::Watch;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

fn write_some_without_syncing(folder: &Path) -> std::io::Result<()> {
    let mut log = File::options().create(true).append(true).open(folder.join("log"))?;
    log.write_all(b"saved")?;
    log.sync_data()?;
    log.write_all(b" and lost")?;
    let mut table = File::create(folder.join("table"))?;
    table.write_all(b"0123456789")?;
    table.sync_all()?;
    table.write_all_at(b"xxxx", 2)?;
    table.set_len(4)?;
    table.write_all_at(b"yyyy", 3)
}

#[test]
fn only_synced_writes_survive() {
    // The test runs itself again as the watched process.
    if let Some(folder) = std::env::var_os("POWERCUT_WATCHED") {
        return write_some_without_syncing(Path::new(&folder)).unwrap();
    }
    let root = tempfile::tempdir().unwrap();
    let [data, notes, copy] = ["data", "notes", "copy"].map(|name| root.path().join(name));
    let read = |folder: &Path| ["log", "table"].map(|name| fs::read_to_string(folder.join(name)).unwrap());
    let watch = Watch::new(&data, &notes).unwrap();
    let mut command = Command::new(std::env::current_exe().unwrap());
    watch.prepare(&mut command);
    assert!(command.output().unwrap().status.success());

    watch.copy_synced(&copy).unwrap();
    assert_eq!(read(&copy), ["saved", "0123456789"]);
    assert_eq!(read(&data), ["saved and lost", "01xyyyy"]);
    assert_eq!(watch.lose_unsynced().unwrap(), 4);
    assert_eq!(read(&data), ["saved", "0123456789"]);
}
