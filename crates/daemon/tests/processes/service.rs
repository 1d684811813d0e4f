//! Running a peer without a terminal.

use crate::station::{Station, code, found, until};
use driftline::client::Client;
use driftline::http::status::Status;
use driftline_node::Code;
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::process::Output;

/// Stops a peer that a command has left running, also if the test fails.
struct Stopper<'a>(&'a Station);

impl Drop for Stopper<'_> {
    fn drop(&mut self) {
        self.0.output("stop", "");
    }
}

fn script(station: &Station, name: &str, body: &str) {
    let path = station.path("bin").join(name);
    fs::create_dir_all(station.path("bin")).unwrap();
    fs::write(&path, format!("#!/bin/sh\n{body}\n")).unwrap();
    fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
}

/// As an ordinary user whose home is the station's, and whose `PATH` has the test's scripts first.
fn as_a_user(station: &Station, line: &str) -> Output {
    let (home, program) = (station.path(""), station.path("driftline"));
    if !program.exists() {
        // The build's folder may be shut to that user.
        let built = env!("CARGO_BIN_EXE_driftline");
        let linked = fs::hard_link(built, &program).is_ok();
        assert!(linked || std::process::Command::new("cp").arg(built).arg(&program).status().unwrap().success());
    }
    let mut command = std::process::Command::new(program);
    command.args(line.split_whitespace()).arg("--dir").arg(station.folder.path()).env_clear();
    command.env("HOME", &home).env("PATH", format!("{}:/usr/bin:/bin", station.path("bin").display()));
    if rustix::process::geteuid().is_root() {
        chown(&home, Some(65534), None).unwrap();
        command.uid(65534).gid(65534);
    }
    command.output().unwrap()
}

fn founded_by_a_user() -> Station {
    let ada = Station::new("ada");
    let line = format!("init --name ada --listen {} --http {}", ada.settings.listen, ada.settings.http);
    assert!(as_a_user(&ada, &line).status.success());
    ada
}

fn files_in(station: &Station, folder: &str) -> Vec<String> {
    let files = fs::read_dir(station.path(folder)).into_iter().flatten();
    files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap()).collect()
}

#[tokio::test]
async fn a_peer_that_is_started_in_the_background_saves_and_stops_cleanly() {
    let [ada] = found(["ada"], vec![("log".into(), String::new())]);
    let _stopper = Stopper(&ada);
    assert!(ada.says("stop").contains("not running"));
    ada.says("start");
    ada.append("1", "wind 40 kn").await.unwrap();
    assert!(ada.says("start").contains("already"));
    ada.says("restart");
    assert_eq!(ada.says("cat log"), "wind 40 kn");
    assert!(ada.says("stop").contains("has stopped"));
    ada.says("doctor");
    assert!(fs::read_to_string(ada.folder.path().join("log")).unwrap().contains("stopped"));
}

#[tokio::test]
async fn a_start_that_fails_says_why() {
    let [ada] = found(["ada"], Vec::new());
    let _taken = std::net::UdpSocket::bind(ada.settings.listen).unwrap();
    ada.refuses("start", "cannot listen on UDP");
    Station::new("bo").refuses("service install", "there is no peer in");
}

#[tokio::test]
async fn a_service_takes_over_from_a_running_peer_and_leaves_nothing_when_removed() {
    let ada = founded_by_a_user();
    let _stopper = Stopper(&ada);
    let start = r#"(exec >/dev/null 2>&1; eval "$(sed -n 's/^ExecStart=//p' ~/.config/systemd/user/$3.service)") &"#;
    script(&ada, "systemctl", &format!("echo \"$2\" >>~/calls\nif [ \"$2\" = start ]; then\n{start}\nfi"));
    script(&ada, "loginctl", "");
    assert!(as_a_user(&ada, "start").status.success());
    let by_hand = ada.status().await.run;
    let installed = as_a_user(&ada, "service install");
    assert!(String::from_utf8_lossy(&installed.stdout).contains("starts with this machine"), "{installed:?}");
    assert_ne!(ada.status().await.run, by_hand);
    assert!(files_in(&ada, ".local/share/applications")[0].contains("open --from-launcher"));

    assert!(as_a_user(&ada, "service remove").status.success());
    let mut calls = Vec::from_iter(fs::read_to_string(ada.path("calls")).unwrap().lines().map(String::from));
    calls.dedup();
    assert_eq!(calls, ["daemon-reload", "enable", "start", "disable"]);
    assert!(ada.client().get::<Status>("/v1/status").await.is_err() && ada.folder.holds_a_peer());
    assert!([".config/systemd/user", ".local/share/applications"].iter().all(|it| files_in(&ada, it).is_empty()));
}

#[tokio::test]
async fn a_service_that_the_system_refuses_leaves_nothing_behind() {
    let ada = founded_by_a_user();
    script(&ada, "systemctl", "echo 'Failed to connect to bus' >&2; exit 1");
    let error = String::from_utf8(as_a_user(&ada, "service install").stderr).unwrap();
    assert!(error.contains("Failed to connect to bus") && error.contains("driftline start"), "{error}");
    assert!(files_in(&ada, ".config/systemd/user").is_empty());
}

#[tokio::test]
async fn the_launcher_starts_a_stopped_peer_or_shows_why_it_cannot() {
    let shown = async |station: &Station| {
        script(station, "xdg-open", r#"cp "$1" ~/shown.new && mv ~/shown.new ~/shown; rm "$1""#);
        as_a_user(station, "open --from-launcher");
        until("a browser is opened", async || fs::read_to_string(station.path("shown")).ok()).await
    };
    let ada = founded_by_a_user();
    let _stopper = Stopper(&ada);
    assert!(shown(&ada).await.contains("/#code="));
    assert_eq!(ada.status().await.name, "ada");
    assert!(shown(&Station::new("bo")).await.contains("there is no peer in"));
}

#[tokio::test]
async fn a_restart_ends_a_token_that_was_deleted_or_replaced() {
    let [ada] = found(["ada"], Vec::new());
    let (_stopper, file) = (Stopper(&ada), ada.folder.path().join("api-token"));
    ada.says("start");
    for replacement in [None, Some("a token of the operator's choice")] {
        let old = Client::new(ada.settings.http, ada.folder.token().unwrap());
        replacement.map_or_else(|| fs::remove_file(&file), |token| fs::write(&file, token)).unwrap();
        let stranger = Client::new(ada.settings.http, String::new());
        assert_eq!(code(stranger.post::<()>("/v1/stop", &()).await), Code::Unauthorized);
        ada.says("restart");
        assert_eq!(code(old.get::<Status>("/v1/status").await), Code::Unauthorized);
        assert_eq!((ada.status().await.name, ada.folder.stop_token()), ("ada".into(), None));
    }
    ada.says("stop");
    fs::remove_file(&file).unwrap();
    assert!(ada.says("restart").contains("not running"));
}

#[tokio::test]
async fn a_start_mends_damaged_settings() {
    let [ada] = found(["ada"], Vec::new());
    let _stopper = Stopper(&ada);
    fs::write(ada.folder.path().join("config.toml"), [0; 512]).unwrap();
    ada.says("restart");
    assert_eq!(ada.status().await.name, "ada");
}

#[tokio::test]
async fn a_start_waits_for_whoever_still_has_the_folder() {
    let [ada] = found(["ada"], Vec::new());
    let (_stopper, lock) = (Stopper(&ada), ada.folder.lock().unwrap());
    let last = tokio::net::TcpListener::bind(ada.settings.http).await.unwrap();
    let mut start = ada.command("start").stdout(std::process::Stdio::null()).spawn().unwrap();
    for _ in ["before it looks at the lock", "after that"] {
        drop(last.accept().await.unwrap());
    }
    drop(last);
    ada.port_is_free().await;
    drop(lock);
    assert!(start.wait().unwrap().success());
}

#[tokio::test]
async fn whoever_runs_a_command_leaves_the_folder_its_owners() {
    let ada = founded_by_a_user();
    let _stopper = Stopper(&ada);
    ada.says("start");
    fs::remove_file(ada.folder.path().join("api-token")).unwrap();
    ada.says("restart");
    assert!(ada.output("append log", "wind 40 kn").status.success());
    ada.says("stop");
    let owner = ada.folder.path().metadata().unwrap().uid().to_string();
    let others = std::process::Command::new("find").arg(ada.folder.path()).args(["!", "-user", &owner]).output();
    assert_eq!(String::from_utf8_lossy(&others.unwrap().stdout), "");
    assert!(as_a_user(&ada, "start").status.success());
    assert!(as_a_user(&ada, "cat log").stdout.starts_with(b"wind 40 kn"));
}

#[tokio::test]
async fn idle_strangers_do_not_lock_the_owner_out_under_a_low_limit_on_open_files() {
    let [ada] = found(["ada"], Vec::new());
    let (_stopper, start) = (Stopper(&ada), ada.command("start"));
    let mut limited = std::process::Command::new("sh");
    limited.args(["-c", "ulimit -n 128 && exec \"$@\"", "sh"]).arg(start.get_program()).args(start.get_args());
    assert!(limited.output().unwrap().status.success());
    let idle = Vec::from_iter((0..150).map(|_| std::net::TcpStream::connect(ada.settings.http).unwrap()));
    ada.status().await;
    // The owner was served by an eviction, and not once the strangers' time was up.
    let is_open = |stream: &std::net::TcpStream| {
        stream.set_nonblocking(true).unwrap();
        stream.peek(&mut [0]).is_err_and(|it| it.kind() == std::io::ErrorKind::WouldBlock)
    };
    assert_eq!((is_open(&idle[0]), is_open(&idle[95])), (false, true));
}

#[tokio::test]
async fn a_peer_that_could_not_say_where_it_runs_does_so_once_it_can() {
    let [ada] = found(["ada"], Vec::new());
    let (_stopper, obstacle) = (Stopper(&ada), ada.folder.path().join("running.json.new"));
    fs::create_dir(&obstacle).unwrap();
    ada.says("start");
    assert!(ada.folder.running().is_none());
    fs::remove_dir(obstacle).unwrap();
    until("it says where it runs", async || ada.folder.running()).await;
}

#[tokio::test]
async fn a_lost_key_is_put_back_as_its_owners_whoever_starts_the_peer() {
    let ada = founded_by_a_user();
    let (_stopper, key) = (Stopper(&ada), ada.folder.path().join("key"));
    let owner = key.metadata().unwrap().uid();
    fs::remove_file(&key).unwrap();
    ada.says("start");
    assert_eq!(key.metadata().unwrap().uid(), owner);
}
