//! What a busy disk is asked for, and who waits for it.

use super::drive::Fault;
use super::*;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

/// A frame in each log, with a flush between them.
fn begin_a_flush(disk: &mut FileDisk) -> Result<(), DiskError> {
    disk.append_log(b"before")?;
    disk.begin_log_sync()?;
    disk.change_log(1, 7)?;
    disk.write_blobs(vec![(3, Some(b"blob"[..].into()))])?;
    disk.append_log(b"after")?;
    disk.begin_log_sync()
}

fn frames(data: &Path) -> [LogContents; 2] {
    [0, 1].map(|log| logs::read(data, log, &BadPages::default()).unwrap().contents())
}

#[test]
fn a_flush_waits_for_no_sync_and_reaches_the_table_only_after_the_logs_have_changed() {
    let folder = tempfile::tempdir().unwrap();
    let data = folder.path().join("data");
    let mut disk = FileDisk::open(&data).unwrap();
    let (stall, path) = (Arc::new(Mutex::new(())), data.clone());
    let (stalled, its_stall) = (stall.lock().unwrap(), stall.clone());
    let _faults = [
        Fault::before_each_sync(&data.join(LOGS[0]), move || drop(its_stall.lock())),
        Fault::before_each_write(&data.join(BLOBS), move || match frames(&path) {
            [old, new] if old.frames == b"before" && new.generation == Some(7) => Ok(()),
            _ => Err(io::Error::other("the table has overtaken the logs")),
        }),
    ];
    begin_a_flush(&mut disk).unwrap();
    assert_eq!(disk.read_blob(3).unwrap().as_deref(), Some(&b"blob"[..]));
    assert!(disk.is_writing_blobs() && disk.log_progress().unfinished == 2);
    drop(stalled);
    disk.sync_blobs().and_then(|()| disk.sync_log()).unwrap();
    assert_eq!(disk.log_progress(), LogProgress::default());
    assert_eq!(frames(&data).map(|log| log.frames), [&b"before"[..], b"after"]);
}

#[test]
fn nothing_follows_a_change_of_logs_that_has_failed() {
    for failing in LOGS {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path().join("data");
        let mut disk = FileDisk::open(&data).unwrap();
        let fault = Fault::before_each_write(&data.join(failing), || Err(io::Error::other("worn out")));
        assert!(begin_a_flush(&mut disk).and_then(|()| disk.sync_blobs()).is_err() && disk.sync_log().is_err());
        drop((disk, fault));
        assert_eq!(frames(&data)[1].frames, b"");
        assert_eq!(FileDisk::open(&data).unwrap().read_blob(3), Ok(None));
    }
}

#[test]
fn large_commits_write_no_zeros_ahead_and_small_ones_seldom_change_the_length() {
    let folder = tempfile::tempdir().unwrap();
    let data = folder.path().join("data");
    let (mut disk, log, writes) = (FileDisk::open(&data).unwrap(), data.join(LOGS[0]), Arc::<AtomicUsize>::default());
    let counted = writes.clone();
    let _fault = Fault::before_each_write(&log, move || {
        counted.fetch_add(1, Ordering::Relaxed);
        Ok(())
    });
    let mut lengths_after = |commits: usize, bytes: usize| {
        let commit = |_| {
            disk.append_log(&vec![1; bytes]).and_then(|()| disk.sync_log()).unwrap();
            log.metadata().unwrap().len()
        };
        std::collections::BTreeSet::from_iter((0..commits).map(commit)).len()
    };
    lengths_after(20, 20 * pages::PAGE_BYTES);
    // Each commit also syncs once, and writes its tail once or twice.
    assert!(writes.load(Ordering::Relaxed) <= 20 * 24);
    lengths_after(10, 100);
    assert!(lengths_after(30, 2_000) <= 2);
    assert_eq!(frames(&data)[0].frames.len(), 400 * pages::PAGE_BYTES + 61_000);
}

#[test]
fn a_page_that_waits_for_its_round_is_not_read_from_the_file() {
    use redb::StorageBackend;
    let folder = tempfile::tempdir().unwrap();
    let (table, written) = (table::create(&folder.path().join(BLOBS)).unwrap(), [7; 2 * pages::PAGE_BYTES]);
    let (end, mut read) = (table.file.len().unwrap(), written.map(|_| 0));
    table.file.write(end, &written).unwrap();
    let before = drive::READS.get();
    table.file.read(end, &mut read).unwrap();
    assert_eq!((read == written, drive::READS.get() - before), (true, 0));
}

#[test]
#[cfg(target_os = "linux")]
fn a_commit_writes_its_pages_to_each_file_at_once_past_the_cache() {
    use std::os::unix::fs::OpenOptionsExt;
    let folder = tempfile::tempdir().unwrap();
    let data = folder.path().join("data");
    let mut logs = FileDisk::open(&data).map(drop).and_then(|()| Logs::open(&data, &BadPages::default())).unwrap();
    let writes = || {
        let counts = fs::read_to_string("/proc/thread-self/io").ok()?;
        counts.split_once("syscw:")?.1.split_whitespace().next()?.parse::<usize>().ok()
    };
    let is_possible = File::options().write(true).custom_flags(libc::O_DIRECT).open(data.join(LOGS[0])).is_ok();
    let Some(before) = writes().filter(|_| is_possible) else { return eprintln!("skipped: this system cannot") };
    logs.append(0, &[7; 20 * pages::PAGE_BYTES]);
    logs.commit(0).unwrap();
    // The pages and the slot of each file, and one slot again if its second has changed.
    assert!(writes().unwrap() - before <= 5, "{:?} after {before}", writes());
    assert_eq!(frames(&data)[0].frames, [7; 20 * pages::PAGE_BYTES]);
}
