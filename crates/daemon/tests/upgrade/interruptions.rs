//! A crash, a power cut and a full disk at each write of a conversion. The writes are counted from outside the
//! process, so those of a new step are covered as they come.

use crate::kept::{Kept, format_of};
use crate::station::{Station, until};
use driftline_node::disk;
use driftline_powercut::{Fault, Watch};
use std::thread;

macro_rules! interrupted {
    ($($(#[$mark:meta])? $name:ident of $fleet:literal;)*) => {$(
        mod $name {
            interrupted!($(#[$mark])? crash, $name, $fleet);
            interrupted!($(#[$mark])? power_cut, $name, $fleet);
            interrupted!($(#[$mark])? full_disk, $name, $fleet);
        }
    )*};
    ($(#[$mark:meta])? $fault:ident, $name:ident, $fleet:literal) => {
        #[test]
        $(#[$mark])?
        fn $fault() {
            super::at_each_write($fleet, stringify!($name), super::$fault);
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
fn at_each_write(fleet: &str, name: &str, interrupt: impl AsyncFn(&mut Station, &Watch, u32) -> bool + Copy + Send) {
    // That one has megabytes in its logs, which take thousands of like writes to flush.
    let step = if name == "killed" { 23 } else { 1 };
    let mut formats = Kept::all(fleet);
    formats.retain(|kept| kept.format < disk::FORMAT);
    // `make upgrade` sets it.
    if std::env::var_os("EVERY_FORMAT").is_none() {
        let newest = formats.iter().map(|kept| kept.format).max().unwrap();
        formats.retain(|kept| kept.format == newest);
    }
    // A start mostly waits, so a few threads share out the writes of each format.
    let threads = thread::available_parallelism().unwrap().get().div_ceil(8 * formats.len().min(2));
    thread::scope(|scope| {
        for kept in &formats {
            for turn in 0..threads {
                let writes = (1..).step_by(step).skip(turn).step_by(threads);
                scope.spawn(move || at_writes(kept, name, writes, interrupt));
            }
        }
    });
}

#[tokio::main(flavor = "current_thread")]
async fn at_writes(
    kept: &Kept,
    name: &str,
    writes: impl Iterator<Item = u32>,
    interrupt: impl AsyncFn(&mut Station, &Watch, u32) -> bool,
) {
    let mut station = kept.station(name);
    let watch = Watch::new(station.folder.path(), &station.path("notes")).unwrap();
    for write in writes {
        println!("format {}, at write {write}", kept.format);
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
