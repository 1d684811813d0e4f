//! Saves whose meaning depends on who has loaded the file.

use crate::files::{put_file, write};
use crate::habits::Stepped;
use crate::mirror_logs::FullInotify;
use crate::shell::Shell;
use driftline::files::probe;
use driftline::http::conflicts::Conflict;

impl Stepped {
    fn load(&self) -> String {
        std::fs::read_to_string(self.0.path("work/log")).unwrap()
    }

    /// Returns the document.
    async fn save(&mut self, text: &str) -> String {
        put_file(&self.0, "work/log", text);
        self.look().await;
        self.0.read("log").await.unwrap().text
    }

    /// The same by a new process, which has loaded the file.
    async fn reopen_and_save(&mut self, text: &str) -> String {
        let file = self.0.path("work/log");
        Shell::start().read(&file).write(&file, text);
        self.look().await;
        self.0.read("log").await.unwrap().text
    }

    async fn keeps(&self, line: &str) -> bool {
        let conflicts = self.0.client().get::<Vec<Conflict>>("/v1/conflicts").await.unwrap();
        conflicts.iter().flat_map(|it| &it.sides).any(|it| it.had.contains(line))
            || self.0.read("log").await.unwrap().text.contains(line)
    }
}

#[tokio::test]
async fn the_same_saves_are_plain_edits_of_one_editor_and_a_conflict_of_two() {
    for (first, second, line) in [
        ("Log\nWind 10 kn\n", "Log\nWind 12 kn\n", "Wind 10 kn"),
        ("Log\nLeak\nAll well\n", "Log\nAll well\n", "Leak"),
        ("Log\nLeak\nPump started\n", "Log\n", "Leak"),
        ("Log\nAnna\n", "Log\nBoris\n", "Anna"),
    ] {
        for editors in [1, 2] {
            let mut it = Stepped::of("Log\n").await;
            (0..editors).for_each(|_| drop(it.load()));
            it.save(first).await;
            it.save(second).await;
            assert_eq!(it.keeps(line).await, editors == 2, "{line}");
            if editors == 1 {
                it.shows(second).await;
            }
        }
    }
}

#[tokio::test]
async fn a_like_line_that_a_second_editor_has_replaced_can_be_put_back_after_its_conflict_has_ended() {
    let mut it = Stepped::of("Log\n").await;
    (0..2).for_each(|_| drop(it.load()));
    for text in ["Log\nWind 10 kn\n", "Log\nWind 12 kn\n", "Log\nCalm\n", "Log\n"] {
        it.save(text).await;
    }
    let conflicts = it.0.client().get::<Vec<Conflict>>("/v1/conflicts").await.unwrap();
    for Conflict { id, .. } in conflicts {
        it.0.client()
            .post::<serde_json::Value>(&format!("/v1/conflicts/{id}/settle"), &serde_json::json!({}))
            .await
            .unwrap();
    }
    assert!(!it.keeps("Wind 10 kn").await);
    let listed = it.0.says("mirror work --replaced");
    let report = listed.lines().find(|it| it.contains("Wind 10 kn")).expect("the line is in a report");
    it.0.says(&format!("mirror work --put-back {}", report.split_whitespace().next().unwrap()));
    assert!(it.0.read("log").await.unwrap().text.contains("Wind 10 kn\n"));
}

#[tokio::test]
async fn thousands_of_folders_do_not_hide_who_reads() {
    let mut it = Stepped::of("Log\n").await;
    (0..3000).for_each(|n| std::fs::create_dir(it.0.path(&format!("work/{n}"))).unwrap());
    it.look().await;
    it.load();
    it.save("Log\nAnna\n").await;
    it.save("Log\nBoris\n").await;
    it.shows("Log\nBoris\n").await;
}

/// A child that another thread is starting holds a copy of each open file, so a close can come at any later time.
#[tokio::test]
async fn a_late_close_is_no_second_load() {
    let mut it = Stepped::of("Log\n").await;
    let held = probe::unnoticed("log".as_ref(), || std::fs::File::open(it.0.path("work/log")).unwrap());
    it.load();
    it.look().await;
    drop(held);
    it.save("Log\nAnna\n").await;
    it.save("Log\nBoris\n").await;
    it.shows("Log\nBoris\n").await;
}

const BOTH_WORDINGS: &str = "Tank\nFill to 62 l\nFill to 71 l\n";

/// The document and the file, once the file's user has `saved` one wording of a conflict. The 62 is a colleague's.
async fn after_a_choice_in_the_file(saved: &str) -> [String; 2] {
    let mut it = Stepped::of("Tank\nFill to 80 l\n").await;
    it.load();
    let edit = serde_json::json!({"id": "x", "patches": [[13, 2, "62"]]});
    it.0.client().post::<serde_json::Value>("/v1/docs/log/edits", &edit).await.unwrap();
    it.save("Tank\nFill to 71 l\n").await;
    assert_eq!(it.load(), BOTH_WORDINGS);
    [it.reopen_and_save(saved).await, it.load()]
}

#[tokio::test]
async fn only_ones_own_wording_of_a_conflict_can_be_deleted_in_the_file() {
    assert_eq!(after_a_choice_in_the_file("Tank\nFill to 62 l\n").await, ["Tank\nFill to 62 l\n"; 2]);
    assert_eq!(after_a_choice_in_the_file("Tank\nFill to 71 l\n").await, [BOTH_WORDINGS; 2]);
}

#[tokio::test]
#[should_panic(expected = "the colleague's wording is back")]
async fn known_issue_a_colleagues_wording_comes_back_when_it_is_deleted_in_the_file() {
    let wanted = "Tank\nFill to 71 l\n";
    assert_eq!(after_a_choice_in_the_file(wanted).await, [wanted; 2], "the colleague's wording is back");
}

/// As `vim -r` does, or a script that makes a backup and then puts its working copy in place.
#[tokio::test]
async fn a_new_process_that_reads_the_file_and_saves_an_older_buffer_deletes_nobodys_line() {
    for changes in [0, 1, 6] {
        let mut it = Stepped::of("Log\nSet 45 psi\n").await;
        Shell::start().read(&it.0.path("work/log"));
        for psi in (56 - changes)..56 {
            it.reopen_and_save(&format!("Log\nSet {psi} psi\n")).await;
        }
        if changes == 0 {
            crate::forks::replace(&it.0, "45", "55").await;
            it.look().await;
        }
        it.reopen_and_save("Log\nSet 40 psi\n").await;
        assert!(it.keeps("55 psi").await, "{changes}");
    }
}

#[tokio::test]
async fn an_editor_that_had_only_one_wording_does_not_choose_it() {
    let mut it = Stepped::of("Tank\nFill to 80 l\n").await;
    let (file, mut editor) = (it.0.path("work/log"), Shell::start());
    editor.read(&file);
    let edit = serde_json::json!({"id": "x", "patches": [[13, 2, "62"]]});
    it.0.client().post::<serde_json::Value>("/v1/docs/log/edits", &edit).await.unwrap();
    for _ in 0..2 {
        editor.read(&file).write(&file, "Tank\nFill to 71 l\n");
        it.look().await;
        assert_eq!(it.0.read("log").await.unwrap().text, "Tank\nFill to 62 l\nFill to 71 l\n");
    }
}

#[tokio::test]
async fn a_stray_reader_lets_no_stale_save_take_a_colleagues_line_out() {
    let mut it = Stepped::of("Log\nFuel\n").await;
    it.load();
    write(&it.0, "log", "LEAK\n").await;
    it.look().await;
    for title in ["Monday", "Tuesday"] {
        it.load();
        assert!(it.save(&format!("{title}\nLog\nFuel\n")).await.contains("LEAK"));
    }
}

#[tokio::test]
async fn without_inotify_a_rewording_stands_under_a_conflict_and_one_command_puts_the_line_back() {
    probe::attach(std::rc::Rc::new(FullInotify));
    let mut it = Stepped::of("Log\n").await;
    it.save("Log\nWind 10 kn\n").await;
    assert_eq!(it.save("Log\nWind 12 kn\n").await, "Log\nWind 12 kn\n");
    assert!(it.keeps("Wind 10 kn").await);
    let listed = it.0.says("mirror work --replaced");
    let put_back = format!("mirror work --put-back {}", listed.split_whitespace().next().unwrap());
    it.0.says(&put_back);
    it.0.refuses(&put_back, "no report has the id");
    it.0.shows("Log\nWind 10 kn\nWind 12 kn\n").await;
    let left = it.0.client().get::<Vec<Conflict>>("/v1/conflicts").await.unwrap();
    assert_eq!(Vec::from_iter(left.iter().map(|it| it.text.as_str())), ["Wind 12 kn\n"]);
}

#[tokio::test]
async fn without_inotify_a_colleagues_line_can_be_corrected_after_some_saves() {
    probe::attach(std::rc::Rc::new(FullInotify));
    let mut it = Stepped::of("Log\n").await;
    write(&it.0, "log", "Wind 10 kn\n").await;
    it.look().await;
    it.save("Dig\nLog\nWind 10 kn\n").await;
    it.save("Cook\nDig\nLog\nWind 10 kn\n").await;
    it.save("Cook\nDig\nLog\nWind 12 kn\n").await;
    it.shows("Cook\nDig\nLog\nWind 12 kn\n").await;
}

/// Ada loads and saves, Bo loads and saves, and Ada saves. A `grep` reads before that, or her editor does, for a backup.
#[tokio::test]
async fn a_second_editors_line_outlasts_a_stray_read_and_every_later_save() {
    for is_a_backup in [false, true] {
        let mut it = Stepped::of("Log\n").await;
        let (file, mut ada) = (it.0.path("work/log"), Shell::start());
        ada.read(&file).write(&file, "Log\nFuel\n");
        it.look().await;
        it.reopen_and_save("Log\nFuel\nWind 10 kn\n").await;
        let mut grep = Shell::start();
        if is_a_backup { &mut ada } else { &mut grep }.read(&file);
        for end in ["Wind 12 kn\n", "Calm\n", "", "Fog\n", "Snow\n"] {
            ada.write(&file, &format!("Log\nFuel\n{end}"));
            it.look().await;
            assert!(it.keeps("Wind 10 kn").await, "{end}");
        }
    }
}

#[tokio::test]
async fn the_corrections_of_one_writer_who_reopens_the_file_stand_as_saved() {
    let mut it = Stepped::of("Log\n").await;
    let values = (10..20).map(|knots| format!("Log\nFuel\nWind {knots} kn\n"));
    for text in ["Log\nFuel\nLeak\n", "Log\nFuel\n"].map(String::from).into_iter().chain(values) {
        assert_eq!(it.reopen_and_save(&text).await, text);
    }
}

#[tokio::test]
async fn an_editor_that_has_begun_a_file_corrects_it_with_no_conflict() {
    let mut it = Stepped::of("Log\n").await;
    let mut editor = Shell::start();
    for text in ["Plan\nDig 10 m\nCook\n", "Plan\nDig 12 m\nCook\n", "Plan\nDig 12 m\n"] {
        editor.write(&it.0.path("work/plan"), text);
        it.shows("Log\n").await;
        assert_eq!(it.0.read("plan").await.unwrap().text, text);
    }
    for knots in 10..25 {
        editor.write(&it.0.path("work/gauge"), &format!("wind: {knots}\n"));
        Shell::start().read(&it.0.path("work/gauge"));
        it.look().await;
        assert_eq!(it.0.read("gauge").await.unwrap().text, format!("wind: {knots}\n"));
    }
}

#[tokio::test]
async fn so_does_one_that_stays_open_beside_grep_but_not_a_server_with_two_buffers() {
    for is_a_server in [false, true] {
        let mut it = Stepped::of("Log\n").await;
        let (file, mut editor, mut grep) = (it.0.path("work/log"), Shell::start(), Shell::start());
        editor.read(&file);
        if is_a_server { &mut editor } else { &mut grep }.read(&file);
        for text in ["Log\nWind 10 kn\n", "Log\nWind 12 kn\n"] {
            editor.write(&file, text);
            it.look().await;
        }
        assert_eq!(it.keeps("Wind 10 kn").await, is_a_server);
    }
}

#[tokio::test]
#[should_panic(expected = "both stand")]
async fn known_issue_the_correction_of_a_line_that_has_outlasted_a_stale_save_stands_beside_it() {
    let mut it = Stepped::of("Log\nFuel\n").await;
    it.load();
    write(&it.0, "log", "Wind 10 kn\n").await;
    it.look().await;
    assert_eq!(it.save("Monday\nFuel\n").await, "Monday\nFuel\nWind 10 kn\n");
    assert_eq!(it.reopen_and_save("Monday\nFuel\nWind 12 kn\n").await, "Monday\nFuel\nWind 12 kn\n", "both stand");
}
