//! The operator's commands work on a full disk, and claim nothing that is not so.

use crate::people::device;
use crate::station::{Station, code, fleet, until};
use driftline_node::problem::Code;
use serde_json::Value;
use std::fs;
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::Command;

/// Restarts the peer with its whole folder on 48 MiB of its own, and returns the way there. None if nothing can be mounted.
async fn move_to_a_small_volume(station: &mut Station) -> Option<PathBuf> {
    let in_a_namespace = |script: String| {
        let mut unshare = Command::new("unshare");
        unshare.args(["--map-root-user", "--mount", "sh", "-c", &script]);
        unshare
    };
    station.stop();
    let (folder, outside) = (station.folder.path().display().to_string(), station.path("outside"));
    let mount = format!("mount -t tmpfs -o size=48m none {folder}");
    in_a_namespace(mount.clone()).status().ok().filter(|it| it.success())?;
    crate::files::copy(station, "peer", "outside");
    let script = format!(r#"{mount} && cp -a {}/. {folder} && exec "$0" "$@""#, outside.display());
    let confine = |command: &mut Command| {
        let mut confined = in_a_namespace(script);
        confined.arg(command.get_program()).args(command.get_args());
        *command = confined;
    };
    station.start_with(confine).await;
    let inside = PathBuf::from(format!("/proc/{}/root{folder}", station.pid().as_raw_nonzero()));
    until("it has announced itself", async || {
        fs::copy(inside.join("running.json"), station.path("peer/running.json")).ok()
    })
    .await;
    Some(inside)
}

#[tokio::test]
async fn a_full_disk_keeps_nobody_from_being_shut_out() {
    let [mut ada] = fleet(["ada"], "one").await;
    let Some(inside) = move_to_a_small_volume(&mut ada).await else { return eprintln!("skipped: cannot mount") };
    let address = SocketAddr::new(ada.settings.http.ip(), 17743);
    ada.says(&format!("lan on --listen {address}"));
    let cadet = device(&ada, "cadet").await;
    let fill = |name| fs::write(inside.join(name), vec![1; 48 << 20]).unwrap_err();
    fill("film");
    ada.says("people remove cadet");
    assert_eq!(code(cadet.get::<Value>("/v1/docs/log").await), Code::Unauthorized);
    fill("another");
    ada.says("lan off");
    assert!(TcpStream::connect(address).is_err());
    assert!(!fs::read_to_string(inside.join("people.json")).unwrap().contains("cadet"));
}

#[tokio::test]
async fn doctor_names_a_damaged_history() {
    let [mut ada] = fleet(["ada"], "one").await;
    ada.says("history log");
    ada.stop();
    assert!(ada.says("doctor").contains("All is sound"));
    let intake = ada.folder.history().join("intake");
    let sound = fs::read(&intake).unwrap();
    for damaged in [vec![7; sound.len()], [&sound[..9], &[7; 3], &sound[12..]].concat()] {
        fs::write(&intake, damaged).unwrap();
        let said = ada.says("doctor");
        assert!(!said.contains("All is sound") && said.contains("`history/intake` is damaged"), "{said}");
    }
    fs::write(&intake, &sound[..sound.len() - 1]).unwrap();
    assert!(ada.says("doctor").contains("All is sound"), "a torn write is no damage");
}

#[tokio::test]
async fn a_preview_says_that_the_only_operator_cannot_be_retired() {
    let [ada, _bo] = fleet(["ada", "bo"], "one").await;
    let said = ada.says("retire ada --preview");
    assert!(said.contains("without an operator"), "{said}");
}
