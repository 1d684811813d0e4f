//! A mirror does nothing until the folder or the peer has news, and then only what that news calls for.

use crate::editors::{has, mirror};
use crate::files::{put_file, write, write_and_close};
use crate::station::{Station, fleet, until};
use driftline::http::doc_versions::DocVersions;
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use std::fs;
use std::os::fd::OwnedFd;
use std::time::Duration;

/// Tells whether anything has listed a folder, or opened a file in it.
struct Alarm(OwnedFd);

impl Alarm {
    fn at(station: &Station, folder: &str) -> Alarm {
        let queue = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).unwrap();
        inotify::add_watch(&queue, station.path(folder), WatchFlags::OPEN).unwrap();
        Alarm(queue)
    }

    /// Since the last call.
    fn has_rung(&self) -> bool {
        std::iter::from_fn(|| rustix::io::read(&self.0, &mut [0; 4096]).ok()).count() > 0
    }

    async fn until_quiet(&self) {
        until("the mirror is at rest", async || {
            tokio::time::sleep(Duration::from_secs(1)).await;
            (!self.has_rung()).then_some(())
        })
        .await
    }

    /// The slow scan may come during one `change`. If it alone finds them, it comes during each.
    async fn stays_quiet_for(&self, what: &str, change: impl AsyncFn(&str)) {
        let mut round = 0;
        until(&format!("{what} is followed with no scan"), async || {
            round += 1;
            self.until_quiet().await;
            change(&format!("{what} {round}\n")).await;
            (!self.has_rung()).then_some(())
        })
        .await
    }
}

#[tokio::test]
async fn a_mirror_at_rest_follows_each_kind_of_change_and_leaves_other_files_alone() {
    let [ada] = fleet(["ada"], "Day 1\n").await;
    write(&ada, "archive/old", "Old\n").await;
    let _mirror = mirror(&ada);
    has(&ada, "work/archive/old", Some("Old\n")).await;
    has(&ada, "work/log", Some("Day 1\n")).await;
    let (alarm, text) = (Alarm::at(&ada, "work/archive"), async || ada.read("log").await.unwrap().text);
    let colleague = async |line: &str| {
        write(&ada, "log", line).await;
        has(&ada, "work/log", Some(&text().await)).await;
    };
    let save_in = async |file: &str, line: &str| {
        let saved = text().await + line;
        write_and_close(&ada.path(file), &saved);
        ada.shows(&saved).await;
    };
    alarm.stays_quiet_for("a colleague's line", colleague).await;
    alarm.stays_quiet_for("a save", async |line| save_in("work/log", line).await).await;
    let by_a_link = async |line: &str| {
        fs::hard_link(ada.path("work/log"), ada.path("link")).unwrap();
        save_in("link", line).await;
        fs::remove_file(ada.path("link")).unwrap();
    };
    alarm.stays_quiet_for("a save by way of a hard link", by_a_link).await;
    let by_a_rename = async |line: &str| {
        let saved = text().await + line;
        put_file(&ada, "work/.log", &saved);
        fs::rename(ada.path("work/.log"), ada.path("work/log")).unwrap();
        ada.shows(&saved).await;
    };
    alarm.stays_quiet_for("a save by a new file", by_a_rename).await;
}

#[tokio::test]
async fn the_versions_after_a_cursor_are_those_that_have_changed() {
    let [mut ada] = fleet(["ada"], "Day 1\n").await;
    write(&ada, "plan", "Plan\n").await;
    let ask = async |ada: &Station, query: &str| {
        let DocVersions { cursor, all, documents } =
            ada.client().get(&format!("/v1/doc-versions{query}")).await.unwrap();
        (format!("?after={cursor}"), (all, Vec::from_iter(documents.into_iter().map(|it| it.name)).join(" ")))
    };
    let (first, listed) = ask(&ada, "").await;
    assert_eq!((listed, ask(&ada, &first).await.1), ((true, "log plan".into()), (false, "".into())));

    let waiting = format!("{first}&wait=true");
    let ((_, listed), ()) = tokio::join!(ask(&ada, &waiting), async { _ = ada.append("2", "Day 2\n").await.unwrap() });
    assert_eq!(listed, (false, "log".into()));

    let (mut cursor, _) = ask(&ada, &first).await;
    for (line, names) in [("mv plan route", "log route"), ("rm route", "log"), ("trash restore route", "log route")] {
        ada.says(line);
        let listed;
        (cursor, listed) = ask(&ada, &cursor).await;
        assert_eq!(listed, (true, names.into()), "{line}");
    }
    ada.stop();
    ada.start().await;
    assert_eq!(ask(&ada, &cursor).await.1, (true, "log route".into()));
}
