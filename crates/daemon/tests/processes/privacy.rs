//! What another user of the same machine can get.

use crate::station::{Station, fleet, until};
use driftline::http::fleet::Fleet;
use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Stdio};

/// The impostor even passes the challenge on to the real peer, which has moved to another port.
#[tokio::test]
async fn whatever_holds_the_port_is_not_given_the_token() {
    let [mut ada] = fleet(["ada"], "one").await;
    let (usual, token) = (ada.settings.http, ada.client().token);
    ada.stop();
    let mut moved = ada.settings.clone();
    moved.http.set_port(17705);
    ada.folder.save_settings(&moved).unwrap();
    ada.start().await;
    ada.folder.save_settings(&ada.settings).unwrap();
    until("it has announced itself", async || ada.folder.running()).await;
    ada.folder.withdraw_announcement();

    let impostor = TcpListener::bind(usual).unwrap();
    let command = ada.command("ls").stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    pass_on(first_to_speak(&impostor), moved.http, command, &token);
}

/// The impostor keeps a connection waiting and lets go of the port, so that the peer starts on that very address.
#[tokio::test]
async fn nor_is_whatever_held_the_port_before_the_peer() {
    let [mut ada] = fleet(["ada"], "one").await;
    let (usual, token) = (ada.settings.http, ada.client().token);
    ada.stop();
    let impostor = TcpListener::bind(usual).unwrap();
    let command = ada.command("ls").stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let client = first_to_speak(&impostor);
    drop(impostor);
    ada.port_is_free().await;
    ada.start().await;
    pass_on(client, usual, command, &token);
}

/// A command begins with a connection that only shows whether anything listens.
fn first_to_speak(listener: &TcpListener) -> TcpStream {
    listener.incoming().map(Result::unwrap).find(|client| client.peek(&mut [0]).is_ok_and(|len| len > 0)).unwrap()
}

/// Stands between a command and its peer. The command must notice, and keep its token.
fn pass_on(mut client: TcpStream, peer: SocketAddr, command: Child, token: &str) {
    let (mut peer, mut bytes, mut heard) = (TcpStream::connect(peer).unwrap(), [0; 4096], Vec::new());
    while let Ok(len @ 1..) = client.read(&mut bytes) {
        heard.extend(&bytes[..len]);
        assert!(!String::from_utf8_lossy(&heard).contains(token));
        peer.write_all(&bytes[..len]).unwrap();
        let len = peer.read(&mut bytes).unwrap();
        client.write_all(&bytes[..len]).unwrap();
    }
    let error = command.wait_with_output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&error).contains("is not this folder's peer"));
}

#[tokio::test]
async fn the_sign_in_code_is_in_no_program_s_arguments() {
    let [ada] = fleet(["ada"], "one").await;
    for browser in ["xdg-open", "open"].map(|name| ada.path(name)) {
        fs::write(&browser, "#!/bin/sh\necho \"$@\" > arguments\n").unwrap();
        fs::set_permissions(browser, Permissions::from_mode(0o755)).unwrap();
    }
    let link = String::from_utf8(ada.command("open").env("PATH", ada.path("")).output().unwrap().stdout).unwrap();
    let opened = async || fs::read_to_string(ada.path("arguments")).ok().filter(|it| it.ends_with('\n'));
    let file = until("the browser opens", opened).await;
    assert!(!file.contains(link.trim().split_once("#code=").unwrap().1));
    assert!(fs::read_to_string(file.trim()).unwrap().contains(link.trim()) && is_private(file.trim().as_ref()));
}

#[tokio::test]
async fn a_browser_that_is_a_snap_gets_the_link_in_a_folder_that_it_may_read() {
    let [ada] = fleet(["ada"], "one").await;
    for (name, script) in [("xdg-mime", "echo firefox_firefox.desktop"), ("xdg-open", "echo \"$@\" > arguments")] {
        fs::write(ada.path(name), format!("#!/bin/sh\n{script}\n")).unwrap();
        fs::set_permissions(ada.path(name), Permissions::from_mode(0o755)).unwrap();
    }
    let readable = ada.path("snap/firefox/common");
    fs::create_dir_all(&readable).unwrap();
    ada.command("open").envs([("PATH", ada.path("")), ("HOME", ada.path(""))]).output().unwrap();
    let opened = async || fs::read_to_string(ada.path("arguments")).ok().filter(|it| it.ends_with('\n'));
    let file = until("the browser opens", opened).await;
    assert!(Path::new(&file).starts_with(readable) && is_private(file.trim().as_ref()), "{file}");
}

#[tokio::test]
async fn the_token_for_monitoring_reads_metrics_and_nothing_else() {
    let [mut ada] = fleet(["ada"], "one").await;
    let token = fs::read_to_string(ada.folder.path().join("metrics-token")).unwrap();
    ada.stop();
    ada.start().await;
    let described: serde_json::Value = ada.client().get("/v1/openapi.json").await.unwrap();
    let mut let_in = Vec::new();
    for (path, methods) in described["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys() {
            let request =
                format!("{} {}", method.to_uppercase(), path.replace("{name}", "log").replace(['{', '}'], ""));
            let (mut stream, mut answer) = (TcpStream::connect(ada.settings.http).unwrap(), [0; 12]);
            let headers = format!("Host: localhost\r\nAuthorization: Bearer {token}\r\nContent-Length: 12");
            stream.write_all(format!("{request} HTTP/1.1\r\n{headers}\r\n\r\n{{\"code\":\"x\"}}").as_bytes()).unwrap();
            stream.read_exact(&mut answer).unwrap();
            let_in.extend((&answer != b"HTTP/1.1 401").then_some((request, answer)));
        }
    }
    assert_eq!(let_in, [("GET /metrics".to_owned(), *b"HTTP/1.1 200")]);
}

#[tokio::test]
async fn a_folder_that_others_can_enter_shows_them_nothing() {
    let mut ada = Station::new("ada");
    fs::create_dir(ada.folder.path()).unwrap();
    fs::set_permissions(ada.folder.path(), Permissions::from_mode(0o755)).unwrap();
    ada.says(&format!("init --listen {} --http {}", ada.settings.listen, ada.settings.http));
    assert!(fs::read_dir(ada.folder.path()).unwrap().all(|entry| is_private(&entry.unwrap().path())));
    fs::set_permissions(ada.folder.data(), Permissions::from_mode(0o755)).unwrap();
    ada.start().await;
    assert!(is_private(&ada.folder.data()));
}

fn is_private(path: &Path) -> bool {
    path.metadata().unwrap().permissions().mode() & 0o077 == 0
}

#[tokio::test]
async fn a_start_makes_the_settings_private_again_for_the_sake_of_a_proxy_s_password() {
    let [mut ada] = fleet(["ada"], "one").await;
    ada.stop();
    let settings = ada.folder.path().join("config.toml");
    fs::set_permissions(&settings, Permissions::from_mode(0o644)).unwrap();
    ada.start().await;
    assert!(is_private(&settings));
}

#[tokio::test]
async fn nobody_s_text_commands_the_terminal() {
    let [ada, bo] = fleet(["ada", "bo"], "one").await;
    ada.says("voters ada");
    ada.says("retire bo --reason \x1b]52;c;\x07\u{9b}2J");
    bo.reaches("it knows", |status| status.removal.is_some()).await;
    for command in ["status", "status --wait", "status --json", "members", "members --json"] {
        let output = bo.output(command, "");
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(said.contains("]52;c;") && !said.contains(['\x1b', '\x07', '\u{9b}']), "{command}: {said:?}");
    }
    let Fleet { history, .. } = serde_json::from_str(&bo.says("members --json")).unwrap();
    assert!(history.last().unwrap().reason.ends_with("\u{9b}2J"));
}

#[tokio::test]
async fn a_start_makes_the_token_for_metrics_and_damaged_data_private_again() {
    let [mut ada] = fleet(["ada"], "one").await;
    ada.stop();
    let secrets = ["metrics-token", "data.damaged-1"].map(|name| ada.folder.path().join(name));
    fs::create_dir(&secrets[1]).unwrap();
    secrets.iter().for_each(|path| fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap());
    ada.start().await;
    assert_eq!(secrets.map(|path| is_private(&path)), [true; 2]);
}

#[tokio::test]
async fn a_start_makes_the_logs_and_the_links_rules_private_again() {
    let [mut ada] = fleet(["ada"], "one").await;
    ada.says("budget 200MB");
    ada.stop();
    let files = ["log", "log.old", "link-rules.json"].map(|name| ada.folder.path().join(name));
    files[..2].iter().for_each(|log| fs::write(log, "An earlier run.").unwrap());
    files.iter().for_each(|path| fs::set_permissions(path, Permissions::from_mode(0o644)).unwrap());
    ada.start().await;
    assert_eq!(files.map(|path| is_private(&path)), [true; 3]);
}
