//! Logs in a mirrored folder: the real `logrotate`, and loggers of other users.

use crate::editors::{Running, has};
use crate::files::{everything, put_file, write};
use crate::habits::{Stepped, logger};
use crate::station::fleet;
use driftline::files::probe;
use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};

fn rotate(it: &Stepped, options: &str) {
    let (config, options) = (it.0.path("rotation"), options.replace(", ", "\n"));
    fs::write(&config, format!("{} {{\nrotate 2\n{options}\n}}\n", it.0.path("work/log").display())).unwrap();
    fs::set_permissions(&config, fs::Permissions::from_mode(0o644)).unwrap();
    let mut logrotate = Command::new("/usr/sbin/logrotate");
    assert!(logrotate.args(["--force", "--state"]).args([it.0.path("rotated"), config]).status().unwrap().success());
}

#[tokio::test]
async fn a_log_has_only_its_new_rows_after_each_kind_of_rotation() {
    for options in [
        "create",
        "nocreate",
        "create, compress",
        "nocreate, compress",
        "create, compress, delaycompress",
        "create, olddir old, createolddir",
        "copytruncate",
        "copytruncate, compress",
    ] {
        for is_quick in [false, true] {
            let mut it = Stepped::of("time,wind\n").await;
            // It does not append, so it leaves a hole once its file has been emptied.
            let mut file = fs::File::options().write(true).open(it.0.path("work/log")).unwrap();
            for day in 1..=5 {
                let rows = format!("time,wind\n{day} noon,12\n{day} night,14\n");
                file.write_all(rows.as_bytes()).unwrap();
                println!("{options}, quick: {is_quick}, day {day}");
                it.shows(&rows).await;
                let all = String::from_iter(everything(&it.0).await.into_iter().map(|it| it.1));
                assert!((1..=day).all(|day| all.matches(&format!("{day} noon")).count() <= 1), "{all}");
                rotate(&it, options);
                if !is_quick {
                    it.shows("").await;
                }
                if !options.contains("copytruncate") {
                    file = logger(&it.0);
                }
            }
        }
    }
}

/// As `instrument | sed … > log` does, which writes a block at a time.
#[tokio::test]
async fn so_has_one_whose_logger_stops_in_mid_line() {
    for (appends, is_quick) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut it = Stepped::of("").await;
        let mut file = fs::File::options().write(true).append(appends).open(it.0.path("work/log")).unwrap();
        for day in 1..=4 {
            file.write_all(format!("kn\n{day} noon,12 kn\n{day} night,14 kn\n{day} late,").as_bytes()).unwrap();
            println!("appends: {appends}, quick: {is_quick}, day {day}");
            it.shows(&format!("kn\n{day} noon,12 kn\n{day} night,14 kn\n")).await;
            let all = String::from_iter(everything(&it.0).await.into_iter().map(|it| it.1));
            let is_due = |earlier| usize::from(earlier + 2 >= day);
            assert!((1..=day).all(|it| all.matches(&format!("{it} noon")).count() == is_due(it)), "{all}");
            rotate(&it, "copytruncate");
            if !is_quick {
                it.shows("").await;
            }
        }
    }
}

#[tokio::test]
async fn and_one_whose_rows_end_in_a_carriage_return_or_begin_with_their_break() {
    for [lead, end] in [["", "\r"], ["\n", ""]] {
        let mut it = Stepped::of("").await;
        for day in 1..=4 {
            let mut rows = String::new();
            for hour in ["dawn", "noon", "dusk", "night"] {
                it.shows(&rows).await;
                let row = format!("{lead}{day} {hour}{end}");
                logger(&it.0).write_all(row.as_bytes()).unwrap();
                rows += &row;
            }
            // No look comes between its last row and this.
            rotate(&it, "create");
            it.shows("").await;
            let all = String::from_iter(everything(&it.0).await.into_iter().map(|it| it.1));
            let is_due = |earlier| usize::from(earlier + 1 >= day);
            assert!((1..=day).all(|it| all.matches(&format!("{it} night")).count() == is_due(it)), "{all:?}");
        }
    }
}

#[tokio::test]
async fn a_log_that_is_rotated_while_no_mirror_runs_is_not_doubled() {
    for options in ["nocreate", "nocreate, compress", "nocreate, olddir old, createolddir", "create"] {
        let mut it = Stepped::of("").await;
        for day in 1..=4 {
            let row = format!("{day} noon,12\n");
            logger(&it.0).write_all(row.as_bytes()).unwrap();
            println!("{options}, day {day}");
            it.shows(&row).await;
            rotate(&it, options);
            it.1 = driftline::files::Watch::open(&it.0.folder, &it.0.path("work"), Default::default()).unwrap();
            it.look().await;
            it.shows("").await;
        }
    }
}

#[tokio::test]
async fn a_line_that_is_added_to_a_long_log_is_no_editors_save_among_any_number_of_files() {
    let rows = "Calm\n".repeat(60_000);
    let mut it = Stepped::of(&rows).await;
    it.1 = driftline::files::Watch::open(&it.0.folder, &it.0.path("work"), Default::default()).unwrap();
    it.1.max_tripwires = 0;
    it.look().await;
    logger(&it.0).write_all(b"Wind 10 kn\n").unwrap();
    it.look().await;
    // Only a logger's line stays in the text. It is that way in which takes no comparison of all the lines.
    put_file(&it.0, "work/log", &format!("{rows}Wind 12 kn\n"));
    it.look().await;
    assert!(it.0.read("log").await.unwrap().text.contains("Wind 10 kn"));
}

#[tokio::test]
async fn the_empty_archives_of_quiet_days_move_up_like_any_others() {
    for options in ["create", "nocreate", "copytruncate"] {
        let (mut it, mut days) = (Stepped::of("").await, Vec::new());
        for (day, is_quiet) in [false, false, true, false, false, true, true, false, false].into_iter().enumerate() {
            let rows = if is_quiet { String::new() } else { format!("{day} noon,12\n{day} night,14\n") };
            logger(&it.0).write_all(rows.as_bytes()).unwrap();
            it.shows(&rows).await;
            days.push(rows);
            rotate(&it, options);
            it.shows("").await;
            let archives = everything(&it.0).await.into_iter().skip(1).map(|it| it.1);
            assert_eq!(
                Vec::from_iter(archives),
                Vec::from_iter(days.iter().rev().take(2).cloned()),
                "{options}, day {day}"
            );
        }
    }
}

#[tokio::test]
async fn a_colleagues_note_goes_with_its_log_only_where_they_can_still_read_it() {
    for (options, left) in [("create", ""), ("create, compress", "Iced\n")] {
        let mut it = Stepped::of("1\n2\n").await;
        write(&it.0, "log", "Iced\n").await;
        it.look().await;
        rotate(&it, options);
        it.look().await;
        assert_eq!(it.0.read("log").await.unwrap().text, left);
        assert_eq!(everything(&it.0).await.iter().filter(|it| it.1.contains("Iced")).count(), 1);
    }
}

#[tokio::test]
async fn nor_does_it_leave_with_an_archive_that_is_packed_or_dropped_later() {
    for options in ["create", "nocreate", "copytruncate", "create, compress, delaycompress"] {
        let mut it = Stepped::of("1\n2\n").await;
        write(&it.0, "log", "Iced\n").await;
        it.look().await;
        for day in 1..=5 {
            rotate(&it, options);
            it.look().await;
            logger(&it.0).write_all(format!("{day} noon\n{day} night\n").as_bytes()).unwrap();
            it.look().await;
            let all = everything(&it.0).await;
            assert!(all.iter().any(|it| it.1.contains("Iced")), "{options}, day {day}: {all:?}");
        }
    }
}

#[tokio::test]
async fn a_log_that_a_crash_has_zeroed_is_still_refused() {
    let mut it = Stepped::of("1\n2\n").await;
    fs::write(it.0.path("work/log"), "\0\0\0\u{0}3\n").unwrap();
    it.shows("1\n2\n").await;
}

/// Only root can give a file away. Another user's mirror gets a lease, which tells it the same.
#[tokio::test]
async fn half_a_line_of_another_users_logger_waits() {
    let [ada] = fleet(["ada"], "-24.0\n").await;
    let (mirror, is_root) = (ada.command("mirror work"), rustix::process::geteuid().is_root());
    let mut command = Command::new("setpriv");
    command.args(is_root.then_some("--bounding-set=-lease")).arg(mirror.get_program()).args(mirror.get_args());
    command.envs(mirror.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let _mirror = Running(command.current_dir(ada.path("")).stdout(Stdio::null()).spawn().unwrap());
    has(&ada, "work/log", Some("-24.0\n")).await;
    let mut logger = logger(&ada);
    std::os::unix::fs::fchown(&logger, is_root.then_some(65534), None).unwrap();
    logger.write_all(b"-24.5\n-2").unwrap();
    ada.shows("-24.0\n-24.5\n").await;
    logger.write_all(b"5.5\n").unwrap();
    ada.shows("-24.0\n-24.5\n-25.5\n").await;
}

pub struct FullInotify;

impl probe::Probe for FullInotify {
    fn before_change(&self) -> io::Result<()> {
        Ok(())
    }

    fn before_watch(&self) -> io::Result<()> {
        Err(io::ErrorKind::StorageFull.into())
    }

    fn hear(&self, _: &str) {}
}

#[tokio::test]
async fn without_inotify_a_line_that_follows_a_save_stays() {
    probe::attach(std::rc::Rc::new(FullInotify));
    let mut it = Stepped::of("Oil\n").await;
    put_file(&it.0, "work/log", "Oil\nBilge\n");
    logger(&it.0).write_all(b"Wind\n").unwrap();
    it.shows("Oil\nBilge\nWind\n").await;
    put_file(&it.0, "work/log", "Oil\nBilge\nHatch\n");
    it.look().await;
    assert_eq!(it.0.read("log").await.unwrap().text, "Oil\nBilge\nWind\nHatch\n");
}

#[tokio::test]
async fn an_update_keeps_a_files_access_list() {
    const NAME: &str = "system.posix_acl_access";
    let mut it = Stepped::of("Roster\n").await;
    // As after `chmod 600` and `setfacl -m u:1234:rw`.
    let entries = [(1, 6, u32::MAX), (2, 6, 1234), (4, 0, u32::MAX), (16, 6, u32::MAX), (32, 0, u32::MAX)];
    let words = [2].into_iter().chain(entries.into_iter().flat_map(|(tag, rights, id)| [tag | rights << 16, id]));
    let (list, path) = (Vec::from_iter(words.flat_map(u32::to_le_bytes)), it.0.path("work/log"));
    rustix::fs::setxattr(&path, NAME, &list, rustix::fs::XattrFlags::empty()).unwrap();
    write(&it.0, "log", "Two on watch\n").await;
    it.look().await;
    let mut found = vec![0; list.len()];
    rustix::fs::getxattr(&path, NAME, &mut found[..]).unwrap();
    assert_eq!((found, &*fs::read_to_string(path).unwrap()), (list, "Roster\nTwo on watch\n"));
}
