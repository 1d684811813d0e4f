//! Files as editors, other systems and crashes leave them.

use crate::files::{everything, put_file, warnings, write};
use crate::station::{Station, fleet};
use driftline::http::documents::Saved;
use serde_json::json;
use std::fs;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};

async fn exported(text: &str) -> Station {
    let [ada] = fleet(["ada"], text).await;
    ada.says("export work");
    ada
}

async fn log(station: &Station) -> String {
    station.read("log").await.unwrap().text
}

async fn names(station: &Station) -> Vec<String> {
    everything(station).await.into_iter().map(|(name, _)| name).collect()
}

fn utf16(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

/// Returns its notes.
fn append(station: &Station, options: &str, bytes: &[u8]) -> String {
    let mut command = station.command(&format!("append log {options}"));
    let mut append = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    append.stdin.take().unwrap().write_all(bytes).unwrap();
    let output = append.wait_with_output().unwrap();
    assert!(output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test]
async fn a_ruined_file_wipes_nothing_unasked() {
    let text = "Crate 1: 3 tins\n".repeat(300);
    let ada = exported(&text).await;
    let zeroed_tail = format!("{}\0\0\0", &text[..512]);
    for (left, cause) in
        [("", "is empty"), ("\u{feff}", "is empty"), (&text[..4096], "breaks off"), (&zeroed_tail, "NUL")]
    {
        put_file(&ada, "work/log", left);
        ada.refuses("import work", cause);
    }
    ada.refuses("import work --replace --force", "cannot import log: it has NUL");
    assert_eq!(log(&ada).await, text);
    put_file(&ada, "work/log", "");
    ada.says("import work --force");
    assert_eq!(log(&ada).await, "");
}

#[tokio::test]
async fn a_file_means_the_same_in_any_encoding_and_with_any_line_ends() {
    let ada = exported("# Air\n\n-18°C\n").await;
    ada.client().post::<Saved>("/v1/docs/log/edits", &json!({"id": "x", "patches": [[0, 0, "Top\n"]]})).await.unwrap();
    fs::write(ada.path("work/log"), b"# Air\n\n-19\xb0C\n").unwrap();
    ada.refuses("import work", "line 3 is not UTF-8");
    ada.says("import work --encoding windows-1252");
    assert_eq!(log(&ada).await, "Top\n# Air\n\n-19°C\n");
    for (degrees, bytes) in [(20, "\u{feff}# Air\n\n-20°C\n".into()), (21, utf16("\u{feff}# Air\r\n\r\n-21°C\r\n"))] {
        fs::write(ada.path("work/log"), bytes).unwrap();
        ada.says("import work");
        assert_eq!(log(&ada).await, format!("Top\n# Air\n\n-{degrees}°C\n"));
    }
    ada.says("export work");
    assert_eq!(fs::read_to_string(ada.path("work/log")).unwrap(), "Top\n# Air\n\n-21°C\n");
    fs::write(ada.path("work/log"), "Peak\n# Air\n\n-21°C\n").unwrap();
    ada.says("import work --encoding windows-1252");
    assert_eq!(log(&ada).await, "Peak\n# Air\n\n-21°C\n");
}

#[tokio::test]
async fn a_document_that_has_a_mark_or_a_nul_of_its_own_can_be_edited_as_a_file() {
    let ada = exported("\u{feff}Noise: \0\n").await;
    put_file(&ada, "work/log", "\u{feff}Noise: \0\nCalm\n");
    ada.says("import work");
    assert_eq!(log(&ada).await, "\u{feff}Noise: \0\nCalm\n");
}

#[tokio::test]
async fn append_decodes_its_input_and_shows_what_it_cannot() {
    let [ada] = fleet(["ada"], "").await;
    assert_eq!(append(&ada, "", &utf16("\u{feff}1°\r\n\u{feff}2°\r\n")), "");
    assert_eq!(append(&ada, "--encoding latin1", b"3\xb0\n"), "");
    assert!(append(&ada, "", b"4\xb0\n").contains("not UTF-8"));
    assert!(append(&ada, "", b"5\0\n").contains("--encoding utf-16le"));
    assert_eq!(log(&ada).await, "1°\r\n2°\r\n3°\n4\u{fffd}\n5\u{2400}\n");
}

#[tokio::test]
async fn every_reading_begins_a_line_of_its_own() {
    let [ada] = fleet(["ada"], "New probe").await;
    let mut append = ada.command("append log").stdin(Stdio::piped()).spawn().unwrap();
    append.stdin.as_ref().unwrap().write_all(b"1\n").unwrap();
    ada.shows("New probe\n1\n").await;
    write(&ada, "log", "Moved it").await;
    append.stdin.as_ref().unwrap().write_all(b"2\r\n").unwrap();
    assert!(append.wait().unwrap().success());
    assert_eq!(log(&ada).await, "New probe\n1\nMoved it\r\n2\r\n");
}

#[tokio::test]
async fn a_file_whose_name_was_decomposed_keeps_its_base_and_its_document() {
    let [ada] = fleet(["ada"], "").await;
    let (name, file) = ("été/dépôt.md", "work/e\u{301}te\u{301}/de\u{301}po\u{302}t.md");
    write(&ada, name, "Two drums.\n").await;
    ada.says("export work");
    fs::remove_dir_all(ada.path("work/été")).unwrap();
    put_file(&ada, file, "One drum.\n");
    ada.says("import work");
    write(&ada, name, "A tent.\n").await;
    ada.says("export work");
    assert_eq!(fs::read_to_string(ada.path(file)).unwrap(), "One drum.\nA tent.\n");
    assert!(!ada.path("work/été").exists() && names(&ada).await == ["log", name]);
}

#[tokio::test]
async fn a_file_with_the_longest_name_is_exported_in_its_place() {
    let ([ada], name) = (fleet(["ada"], "").await, "лёд".repeat(42) + ".md");
    put_file(&ada, &format!("work/{name}"), "Thin.\n");
    ada.says("import work");
    write(&ada, &name, "Thicker.\n").await;
    ada.says("export work");
    assert_eq!(fs::read_to_string(ada.path("work").join(name)).unwrap(), "Thin.\nThicker.\n");
}

#[tokio::test]
async fn litter_is_left_out_with_a_note_unless_it_is_a_document_or_is_asked_for() {
    let [ada] = fleet(["ada"], "").await;
    write(&ada, "recycler/belt.bak", "Worn.\n").await;
    ada.says("export work");
    for file in ["log~", "#log#", "ice/Thumbs.db", "~$plan.docx", "$RECYCLE.BIN/$R1.txt", "recycler/belt.bak"] {
        put_file(&ada, &format!("work/{file}"), "New.\n");
    }
    assert_eq!(warnings(&ada, "import work").matches("is left out").count(), 5);
    ada.says("import work/log~");
    assert_eq!(names(&ada).await, ["log", "log~", "recycler/belt.bak"]);
    assert_eq!(ada.read("recycler/belt.bak").await.unwrap().text, "New.\n");
}

#[tokio::test]
async fn a_folder_that_cannot_be_read_is_named_and_the_rest_goes_in() {
    let ada = exported("One\n").await;
    put_file(&ada, "work/log", "Two\n");
    put_file(&ada, "work/locked/diary", "Mine\n");
    let set_mode = |mode| fs::set_permissions(ada.path("work/locked"), fs::Permissions::from_mode(mode)).unwrap();
    let (import, mut as_a_user) = (ada.command("import work"), Command::new("env"));
    if rustix::process::geteuid().is_root() {
        as_a_user.args(["setpriv", "--bounding-set=-dac_override,-dac_read_search"]);
    }
    set_mode(0);
    let output =
        as_a_user.arg(import.get_program()).args(import.get_args()).current_dir(ada.path("")).output().unwrap();
    set_mode(0o700);
    assert!(!output.status.success() && String::from_utf8(output.stderr).unwrap().contains("the folder \"locked\""));
    assert_eq!(log(&ada).await, "Two\n");
}

#[tokio::test]
async fn a_replacement_names_what_it_erases_of_others_work() {
    let ada = exported("Day 1.\n").await;
    put_file(&ada, "work/log", "Day one.\n");
    assert_eq!(warnings(&ada, "import work --replace"), "");
    write(&ada, "log", "Crevasse at 9.\n").await;
    let warning = warnings(&ada, "import work --replace");
    assert!(warning.contains("replacing log erases 1 line") && warning.contains("Crevasse at 9."), "{warning}");
    assert_eq!(log(&ada).await, "Day one.\n");
}

#[tokio::test]
async fn the_advice_for_two_files_of_one_name_keeps_both() {
    let [ada] = fleet(["ada"], "").await;
    put_file(&ada, "engine/index.md", "Pumps\n");
    put_file(&ada, "medical/index.md", "Burns\n");
    ada.says("import engine");
    let advice = warnings(&ada, "import medical");
    assert!(advice.contains("--into") && !advice.contains("--replace"), "{advice}");
    ada.says("import medical --into medical");
    assert_eq!(ada.read("index.md").await.unwrap().text, "Pumps\n");
    assert_eq!(ada.read("medical/index.md").await.unwrap().text, "Burns\n");
}
