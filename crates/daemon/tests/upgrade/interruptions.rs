//! A crash, a power cut and a full disk at each write of a conversion. The writes are counted from outside the
//! process, so those of a new step are covered as they come.

use crate::kept::{Kept, format_of};
use crate::station::{Station, until};
use driftline_node::disk;
use driftline_powercut::{Fault, Watch};

macro_rules! interrupted {
    ($($(#[$mark:meta])? $name:ident of $fleet:literal;)*) => {$(
        mod $name {
            interrupted!($(#[$mark])? crash, $name, $fleet);
            interrupted!($(#[$mark])? power_cut, $name, $fleet);
            interrupted!($(#[$mark])? full_disk, $name, $fleet);
        }
    )*};
    ($(#[$mark:meta])? $fault:ident, $name:ident, $fleet:literal) => {
        #[tokio::test]
        $(#[$mark])?
        async fn $fault() {
            super::at_each_write($fleet, stringify!($name), super::$fault).await;
        }
    };
}

interrupted! {
    solo of "lone";
    stray of "fleet";
    #[ignore = "`make upgrade` runs it"] bo of "fleet";
    #[ignore = "`make upgrade` runs it"] ship of "fleet";
    #[ignore = "`make upgrade` runs it"] camp of "fleet";
    #[ignore = "`make upgrade` runs it"] killed of "fleet";
}

/// `interrupt` starts the peer with a fault at that write, and says whether its start came so far.
async fn at_each_write(fleet: &str, name: &str, interrupt: impl AsyncFn(&mut Station, &Watch, u32) -> bool) {
    for kept in Kept::all(fleet).iter().filter(|kept| kept.format < disk::FORMAT) {
        let mut station = kept.station(name);
        let watch = Watch::new(station.folder.path(), &station.path("notes")).unwrap();
        // That one has megabytes in its logs, which take thousands of like writes to flush.
        for write in (1..).step_by(if name == "killed" { 23 } else { 1 }) {
            println!("at write {write}");
            kept.put_back(&mut station);
            watch.forget().unwrap();
            if !interrupt(&mut station, &watch, write).await {
                assert!(write > 10, "the conversion was hardly interrupted");
                break;
            }
            station.start().await;
            assert!(!station.status().await.reads_wait, "it takes its disk for a copy");
            kept.assert_whole(&station).await;
            assert_eq!(format_of(&station), disk::FORMAT);
            if kept.facts.peers.len() == 1 {
                // On a copy, a lone voter would decide nothing.
                station.says("invite");
            }
            station.kill();
        }
    }
}

pub async fn crash(station: &mut Station, watch: &Watch, write: u32) -> bool {
    station.launch_with(|command| watch.prepare_to_fail(command, Fault::Crash, write));
    let has_started = || station.log().contains("running;");
    until("it crashes or starts", async || (watch.has_struck() || has_started()).then_some(())).await;
    let was_interrupted = !has_started();
    station.kill();
    was_interrupted
}

async fn power_cut(station: &mut Station, watch: &Watch, write: u32) -> bool {
    let was_interrupted = crash(station, watch, write).await;
    watch.lose_unsynced().unwrap();
    was_interrupted
}

/// Once there is room again, the peer finishes the conversion by itself.
async fn full_disk(station: &mut Station, watch: &Watch, write: u32) -> bool {
    station.start_with(|command| watch.prepare_to_fail(command, Fault::FullDisk, write)).await;
    let was_interrupted = watch.has_struck();
    until("it is converted", async || {
        watch.make_room();
        (format_of(station) == disk::FORMAT).then_some(())
    })
    .await;
    station.kill();
    was_interrupted
}
