//! What people and their other programs do in a folder that is exported or mirrored.

use crate::editors::{has, mirror};
use crate::files::{everything, put_file, write};
use crate::station::{Station, fleet};
use std::fs;
use std::io::Write;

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
