//! A USB stick between a base and a camp that never run at the same time.

use crate::files::write;
use crate::fleet::place;
use crate::station::{Station, fleet, until};
use driftline::http::usage::Usage;
use std::fs;
use std::process::Stdio;

/// A base that is running, a camp that is not, and the command for a stick that was made before the camp joined.
async fn base_and_camp(flags: &str) -> (Station, Station, String) {
    let [mut base] = fleet(["base"], "Day 1.").await;
    base.says("voters base");
    base.stop();
    // The stick's clock cannot be sped up, and a link's two ends must agree.
    base.clock_scale = 1;
    base.start().await;
    write(&base, "ice/core", "12 m").await;
    let stick = format!("stick {}", base.path("usb").display());
    base.refuses(&stick, "plugged in");
    fs::create_dir(base.path("usb")).unwrap();
    base.refuses(&stick, "--new");
    base.refuses(&format!("{stick} --new base"), "has a member called");
    base.says(&format!("{stick} --new red"));
    base.refuses(&format!("{stick} --new blue"), "already holds");
    let mut camp = Station::new("camp");
    camp.says(&format!("join {} {} --advertise none {flags}", base.says("invite"), place(&camp)));
    camp.clock_scale = 1;
    camp.start().await;
    camp.reaches("the camp has joined", |it| it.confirmed && it.state == driftline_protocol::api::State::Member).await;
    camp.stop();
    (base, camp, stick)
}

async fn text(station: &Station, doc: &str) -> String {
    station.read(doc).await.unwrap().text
}

#[tokio::test]
async fn a_stick_carries_edits_both_ways_and_leaves_a_camps_pause_and_bill_alone() {
    let plan =
        String::from_iter((0..20_000u64).map(|it| format!("{:x}\n", it.pow(4).wrapping_mul(0x9e37_79b9_7f4a_7c15))));
    for flags in ["", "--folders ice"] {
        let (mut base, mut camp, stick) = base_and_camp(flags).await;
        write(&base, "ice/plan", &plan).await;
        base.says(&stick);
        base.stop();

        camp.start().await;
        camp.says("pause");
        write(&camp, "ice/core", ", 40 m").await;
        let used = async |camp: &Station| camp.client().get::<Usage>("/v1/usage").await.unwrap().month;
        let before = used(&camp).await;
        camp.says(&stick);
        assert!(text(&camp, "ice/plan").await == plan);
        assert!(used(&camp).await < before + 50_000, "only a handshake may be counted");
        camp.stop();

        base.start().await;
        base.says(&stick);
        assert_eq!(text(&base, "ice/core").await, "12 m, 40 m");
        assert_eq!(base.status().await.silence, None);
    }
}

#[tokio::test]
async fn an_exchange_that_is_cut_short_is_completed_by_the_next() {
    let (mut base, mut camp, stick) = base_and_camp("").await;
    let (mounted, pulled) = (base.path("usb"), base.path("pulled"));
    for round in 0..4 {
        write(&base, &format!("ice/{round}"), &format!("{round} m\n").repeat(20_000)).await;
        let mut command = base.command(&stick).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        until("the stick is in contact", async || {
            (command.try_wait().unwrap().is_some() || base.status().await.in_contact > 1).then_some(())
        })
        .await;
        fs::rename(&mounted, &pulled).unwrap();
        if round % 2 == 0 {
            command.kill().unwrap();
        }
        command.wait().unwrap();
        assert!(!mounted.exists(), "nothing is written where the stick was");
        fs::rename(&pulled, &mounted).unwrap();
    }
    base.says(&stick);
    base.stop();
    camp.start().await;
    camp.says(&stick);
    for round in 0..4 {
        assert_eq!(text(&camp, &format!("ice/{round}")).await, format!("{round} m\n").repeat(20_000));
    }

    let [stranger] = fleet(["stranger"], "").await;
    stranger.refuses(&stick, "another fleet");
}
