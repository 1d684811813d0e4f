//! Old folders that are not in the best of health when their upgrade comes.

use crate::kept::{Kept, format_of};
use crate::station::until;
use driftline::local::Process;
use driftline_node::disk;
use driftline_powercut::{Fault, Watch};
use std::fs;
use std::path::PathBuf;

#[tokio::test]
async fn on_a_full_disk_an_old_folder_can_be_read_before_it_can_be_converted() {
    let kept = &Kept::all("fleet")[0];
    for name in ["bo", "camp", "stray", "killed"] {
        let mut station = kept.station(name);
        let watch = Watch::new(station.folder.path(), &station.path("notes")).unwrap();
        station.start_with(|command| watch.prepare_to_fail(command, Fault::FullDisk, 1)).await;
        kept.assert_whole(&station).await;
        assert_eq!(format_of(&station), kept.format);
    }
}

/// None of these harms cost the older build anything.
#[test]
fn one_damaged_file_in_an_old_folder_loses_nothing() {
    std::thread::scope(|scope| {
        for kept in Kept::all("fleet") {
            scope.spawn(|| damage_each_file(kept));
        }
    });
}

#[tokio::main(flavor = "current_thread")]
async fn damage_each_file(kept: Kept) {
    let mut station = kept.station("killed");
    for file in fs::read_dir(kept.path("killed/data")).unwrap() {
        let file = station.folder.data().join(file.unwrap().file_name());
        for eighths in [0, 1, 4] {
            println!("{} at {eighths}/8", file.display());
            kept.put_back(&mut station);
            let mut bytes = fs::read(&file).unwrap();
            let at = bytes.len() * eighths / 8;
            bytes.iter_mut().skip(at).take(40).for_each(|byte| *byte ^= 1);
            fs::write(&file, bytes).unwrap();
            station.start().await;
            kept.assert_whole(&station).await;
            assert_eq!(format_of(&station), disk::FORMAT);
            station.kill();
        }
    }
}

/// A user whose upgrade fails goes back to the old program, and tries again later.
#[tokio::test]
#[ignore = "`make upgrade` runs it, with the first release in $RELEASED"]
async fn what_the_old_program_saves_after_an_interrupted_conversion_is_kept() {
    let released = PathBuf::from(std::env::var_os("RELEASED").expect("RELEASED names the first release"));
    let kept = &Kept::all("fleet")[0];
    let (mut bo, mut times_opened) = (kept.station("bo"), 0);
    let watch = Watch::new(bo.folder.path(), &bo.path("notes")).unwrap();
    for write in 1.. {
        println!("at write {write}");
        kept.put_back(&mut bo);
        watch.forget().unwrap();
        if !crate::interruptions::crash(&mut bo, &watch, write).await {
            break;
        }
        let mut expected = kept.facts.peers["bo"].texts.clone();
        let mut old = Process::start(&released, bo.folder.path(), 20.0, &bo.path("stderr"), |_| {}).unwrap();
        if let Ok(client) = old.ready().await {
            let edit = serde_json::json!({"id": "between", "text": "Between.\n"});
            client.post::<serde_json::Value>("/v1/docs/log.md/append", &edit).await.unwrap();
            expected.entry("log.md".into()).and_modify(|text| *text += "Between.\n");
            times_opened += 1;
        }
        old.kill();
        bo.start().await;
        assert_eq!(until("it reads", async || crate::kept::texts(&bo).await).await, expected);
        assert_eq!(bo.status().await.losses, kept.facts.peers["bo"].answers["losses"].as_array().unwrap().len());
        bo.kill();
    }
    assert!(times_opened > 10);
}
