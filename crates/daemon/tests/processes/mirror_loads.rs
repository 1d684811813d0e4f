//! Saves whose meaning depends on who has loaded the file.

use crate::files::{put_file, write};
use crate::habits::Stepped;
use crate::mirror_logs::FullInotify;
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

#[tokio::test]
async fn either_wording_of_a_conflict_can_be_deleted_in_the_file() {
    for wanted in ["Tank\nFill to 62 l\n", "Tank\nFill to 71 l\n"] {
        let mut it = Stepped::of("Tank\nFill to 80 l\n").await;
        it.load();
        let edit = serde_json::json!({"id": "x", "patches": [[13, 2, "62"]]});
        it.0.client().post::<serde_json::Value>("/v1/docs/log/edits", &edit).await.unwrap();
        it.save("Tank\nFill to 71 l\n").await;
        assert_eq!(it.load(), "Tank\nFill to 62 l\nFill to 71 l\n");
        assert_eq!([it.save(wanted).await, it.load()], [wanted; 2]);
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
async fn without_inotify_a_rewording_stands_and_one_command_puts_the_line_back() {
    probe::attach(std::rc::Rc::new(FullInotify));
    let mut it = Stepped::of("Log\n").await;
    it.save("Log\nWind 10 kn\n").await;
    it.save("Log\nWind 12 kn\n").await;
    it.shows("Log\nWind 12 kn\n").await;
    let listed = it.0.says("mirror work --replaced");
    let put_back = format!("mirror work --put-back {}", listed.split_whitespace().next().unwrap());
    it.0.says(&put_back);
    it.0.refuses(&put_back, "no report has the id");
    it.shows("Log\nWind 10 kn\nWind 12 kn\n").await;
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

/// Ada loads and saves, Bo loads and saves, `grep` reads, and Ada saves. Just so does one writer who reopens the file.
#[tokio::test]
#[should_panic(expected = "only a report has it")]
async fn known_issue_after_a_stray_read_a_second_editors_line_goes_only_to_a_report() {
    let mut it = Stepped::of("Log\n").await;
    for text in ["Log\nFuel\n", "Log\nFuel\nWind 10 kn\n", "Log\nFuel\nWind 12 kn\n"] {
        it.load();
        it.save(text).await;
    }
    assert!(it.0.says("mirror work --replaced").contains("Wind 10 kn"));
    assert!(it.keeps("Wind 10 kn").await, "only a report has it");
}
