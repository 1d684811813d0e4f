//! People sign in from their own devices, and can do no more than they were allowed.

use crate::api::Socket;
use crate::files::{copy, keep_a_copy, put_the_copy_back};
use crate::fleet::join;
use crate::station::{Station, code, fleet, until};
use driftline::Client;
use driftline::http::conflicts::Conflict;
use driftline::http::documents::Authors;
use driftline::http::history::Changes;
use driftline::http::lan::Lan;
use driftline::http::people::{Pairing, Person};
use driftline::http::roles::Role;
use driftline_node::problem::Code;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde_json::{Value, json};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;
use tungstenite::client::IntoClientRequest;

async fn sign_in(station: &Station, code: &str) -> anyhow::Result<Client> {
    let address = station.settings.http;
    let answer: Value = Client::new(address, String::new()).post("/v1/sign-in", &json!({"code": code})).await?;
    Ok(Client::new(address, answer["token"].as_str().unwrap().into()))
}

/// `words` follow `people add`.
pub async fn device(station: &Station, words: &str) -> Client {
    let said = station.says(&format!("people add {words}"));
    sign_in(station, &said.split_once("#code=").unwrap().1[..32]).await.unwrap()
}

fn is_closed(socket: &mut Socket) -> bool {
    let error = std::iter::repeat_with(|| socket.0.read()).find_map(Result::err).unwrap();
    !matches!(error, tungstenite::Error::Io(it) if it.kind() == std::io::ErrorKind::WouldBlock)
}

#[tokio::test]
async fn a_device_pairs_once_and_stays_signed_in_until_it_is_removed() {
    let [mut ada] = fleet(["ada"], "").await;
    let pairing: Pairing = serde_json::from_str(&ada.says("people add Mate --json")).unwrap();
    let tablet = sign_in(&ada, &pairing.digits).await.unwrap();
    for used in [&pairing.digits, pairing.link.split_once("#code=").unwrap().1] {
        assert_eq!(code(sign_in(&ada, used).await.map(drop)), Code::Unauthorized);
    }
    let phone = device(&ada, "mate").await;
    ada.kill();
    ada.start().await;
    let status: Value = tablet.get("/v1/status").await.unwrap();
    assert_eq!((&status["person"], &status["operator"]), (&json!("Mate"), &json!(false)));
    assert!(!std::fs::read_to_string(ada.folder.path().join("people.json")).unwrap().contains(&tablet.token));

    let [mut first, mut second] = [&tablet, &phone].map(|it| Socket::open_as(it, "/v1/docs/log/live"));
    let people: Vec<Person> = serde_json::from_str(&ada.says("people --json")).unwrap();
    ada.says(&format!("people remove mate --device {}", people[0].devices[0].id));
    assert!(is_closed(&mut first));
    second.next("text");
    second.send(json!({"type": "append", "id": "a", "text": "still here"}));
    ada.shows("still here").await;
    let unused = ada.says("people add mate");
    ada.says("people remove MATE");
    assert!(is_closed(&mut second));
    assert_eq!(code(sign_in(&ada, &unused.split_once("#code=").unwrap().1[..32]).await.map(drop)), Code::Unauthorized);
    ada.refuses("people remove mate", "nobody here is called");
    ada.refuses("people add ..", "a name has");
}

#[tokio::test]
async fn a_request_that_began_before_a_removal_does_not_take_effect_after_it() {
    let [ada] = fleet(["ada"], "one").await;
    let (token, body) = (device(&ada, "mate").await.token, r#"{"id": "late", "text": "two"}"#);
    let mut stream = TcpStream::connect(ada.settings.http).unwrap();
    let head = format!("host: localhost\r\nauthorization: Bearer {token}\r\nexpect: 100-continue\r\nconnection: close");
    write!(stream, "POST /v1/docs/log/append HTTP/1.1\r\n{head}\r\ncontent-length: {}\r\n\r\n", body.len()).unwrap();
    stream.read_exact(&mut [0; "HTTP/1.1 100".len()]).unwrap();
    ada.says("people remove mate");
    let _ = (stream.write_all(body.as_bytes()), stream.read_to_end(&mut Vec::new()));
    assert_eq!(ada.read("log").await.unwrap().text, "one");
}

/// The model is a list of devices with their roles. After each step, every token that there has ever been is tried.
#[tokio::test]
async fn no_token_does_more_than_its_role_allows_whatever_happens() {
    let [mut ada] = fleet(["ada"], "").await;
    let (mut random, mut text) = (SmallRng::seed_from_u64(92), String::new());
    let mut devices: Vec<(&str, Client, Option<Role>)> = Vec::new();
    let mut tried = std::collections::BTreeSet::new();
    for step in 0..30 {
        let name = ["ann", "bo", "cy"][random.random_range(0..3)];
        let is_theirs = |it: &&mut (&str, Client, Option<Role>)| it.0 == name && it.2.is_some();
        match random.random_range(0..7) {
            0..3 => {
                let (flag, role) = [("--read-only", Role::Read), ("--write", Role::Write)][random.random_range(0..2)];
                devices.push((name, device(&ada, &format!("{name} {flag}")).await, Some(role)));
                devices.iter_mut().filter(is_theirs).for_each(|it| it.2 = Some(role));
            }
            3 => {
                ada.output(&format!("people remove {name}"), "");
                devices.iter_mut().filter(is_theirs).for_each(|it| it.2 = None);
            }
            4 => {
                let Some((_, client, role)) = devices.iter_mut().find(is_theirs) else { continue };
                Client::new(client.address, client.token.clone()).post::<Value>("/v1/sign-out", &()).await.unwrap();
                *role = None;
            }
            _ => {
                ada.kill();
                ada.start().await;
            }
        }
        for (number, (_, client, role)) in devices.iter().enumerate() {
            let (client, id) = (Client::new(client.address, client.token.clone()), format!("{step}.{number} "));
            let appended = client.post::<Value>("/v1/docs/log/append", &json!({"id": id, "text": id})).await;
            let operated = code(client.post::<Value>("/v1/people", &json!({"name": "friend"})).await);
            assert_eq!(operated, if role.is_some() { Code::NotOperator } else { Code::Unauthorized });
            tried.insert(*role);
            match role {
                None => assert_eq!(code(appended), Code::Unauthorized),
                Some(Role::Read) => {
                    assert_eq!(code(appended), Code::ReadOnly);
                    let mut socket = Socket::open_as(&client, "/v1/docs/log/live");
                    assert_eq!(socket.next("text")["text"], text);
                    for kind in ["append", "edit"] {
                        socket.send(json!({"type": kind, "id": id, "text": "x", "patches": [[0, 0, "x"]]}));
                        let error = socket.next("error");
                        assert_eq!((&error["code"], &error["id"]), (&json!("read-only"), &json!(id)));
                    }
                }
                Some(_) => text += appended.map(|_| &id).unwrap(),
            }
        }
        assert_eq!(ada.read("log").await.unwrap().text, text);
    }
    assert_eq!(tried.len(), 3);
}

/// As a device does that has installed `driftline.crt`.
fn connect_securely(address: SocketAddr, authority: &str) -> impl Read + Write + std::fmt::Debug + use<> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.as_bytes()).unwrap()).unwrap();
    #[allow(deprecated, reason = "there is only one provider")]
    let config = rustls::ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
    let stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    rustls::StreamOwned::new(rustls::ClientConnection::new(config.into(), address.ip().into()).unwrap(), stream)
}

#[tokio::test]
async fn the_site_is_served_by_https_across_restarts_until_that_is_turned_off() {
    let [mut ada] = fleet(["ada"], "secret").await;
    let address = SocketAddr::new(ada.settings.http.ip(), 17743);
    assert!(ada.says("people add mate").contains("run `driftline lan on`"));
    assert!(ada.says(&format!("lan on --listen {address}")).contains(&format!("https://{address}/")));
    assert!(ada.says("people add mate").contains(&format!("https://{address}/#code=")));
    let token = device(&ada, "mate").await.token;
    let file = crate::hostile::http(&ada, "GET /driftline.crt", "host: localhost\r\n", b"");
    let watch = || {
        let mut request = format!("wss://{address}/v1/docs/log/live").into_client_request().unwrap();
        request.headers_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
        let mut socket = tungstenite::client(request, connect_securely(address, &file)).unwrap().0;
        assert!(socket.read().unwrap().to_string().contains("secret"));
        socket
    };
    watch();

    let (mut plain, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
    write!(plain, "GET /v1/docs/log HTTP/1.1\r\nhost: {address}\r\nauthorization: Bearer {token}\r\n\r\n").unwrap();
    plain.read_to_string(&mut answer).unwrap();
    assert!(
        answer.contains(&format!("location: https://{address}/v1/docs/log\r")) && !answer.contains("secret"),
        "{answer}"
    );

    ada.kill();
    let squatter = until("the port is free", async || TcpListener::bind(address).ok()).await;
    ada.start().await;
    let problem = async || ada.client().get::<Lan>("/v1/lan").await.unwrap().problem;
    assert!(until("it says why", problem).await.contains("cannot listen"));
    drop(squatter);
    until("it listens", async || problem().await.is_none().then_some(())).await;
    let mut socket = watch();

    ada.says("lan off");
    let end = std::iter::repeat_with(|| socket.read()).find_map(Result::err).unwrap();
    assert!(!matches!(end, tungstenite::Error::Io(it) if it.kind() == std::io::ErrorKind::WouldBlock));
    assert!(TcpStream::connect(address).is_err());
    ada.stop();
    ada.start().await;
    assert!(ada.says("lan").contains("not served"));
    ada.says("lan on");
    watch();
}

/// Each person types a letter of their own, so a text shows who made it. The laptop's owner types `o`.
#[tokio::test]
async fn every_peer_credits_each_letter_to_whoever_typed_it() {
    let [mut ada, bo] = fleet(["ada", "bo"], "o").await;
    let clients = [("a", device(&ada, "ann").await), ("c", device(&ada, "cy").await), ("o", ada.client())];
    let (mut random, mut text) = (SmallRng::seed_from_u64(2), String::from("o"));
    for step in 0..90 {
        if step % 30 == 29 {
            ada.stop();
            ada.start().await;
        }
        let (letter, client) = &clients[random.random_range(0..3)];
        let (client, typed) =
            (Client::new(client.address, client.token.clone()), letter.repeat(random.random_range(1..4)));
        let at = if random.random() { text.len() } else { random.random_range(0..=text.len()) };
        let edit = json!({"type": "edit", "id": step.to_string(), "patches": [[at, 0, typed]]});
        text.insert_str(at, &typed);
        if random.random() {
            client.post::<Value>("/v1/docs/log/edits", &edit).await.unwrap();
        } else {
            let mut socket = Socket::open_as(&client, "/v1/live");
            for mut message in [json!({"type": "recall", "id": "first"}), edit] {
                message["doc"] = json!("log");
                socket.send(message);
                socket.next("saved");
            }
        }
    }
    let letter_of = |author: &str| match author {
        "ann on ada" => "a",
        "cy on ada" => "c",
        "ada" => "o",
        other => panic!("{other} has typed nothing"),
    };
    for peer in [ada.client(), bo.client()] {
        until("the names have come", async || {
            let Authors { runs, .. } = peer.get("/v1/docs/log/authors").await.ok()?;
            (String::from_iter(runs.iter().map(|(author, len)| letter_of(author).repeat(*len))) == text).then_some(())
        })
        .await;
        let Changes { parts } = peer.get("/v1/docs/log/changes?since=1970-01-01T00:00:00Z").await.unwrap();
        let credited = parts.iter().map(|it| letter_of(it.author.as_deref().unwrap_or("ada")).repeat(it.text.len()));
        assert_eq!(String::from_iter(credited), text);
    }
    let history = bo.says("history log");
    assert!(history.contains("ann on ada") && history.contains("cy on ada"), "{history}");
}

#[tokio::test]
async fn a_conflict_names_the_person_and_the_laptop() {
    let [mut ada, mut bo] = fleet(["ada", "bo"], "Do not run it for ten minutes.\n").await;
    let (ann, cy) = (device(&ada, "ann").await, device(&bo, "cy").await);
    let edit = async |client: &Client, id: &str, patch: Value| {
        client.post::<Value>("/v1/docs/log/edits", &json!({"id": id, "patches": [patch]})).await.unwrap();
    };
    edit(&ann, "cut", json!([0, 7, ""])).await;
    bo.shows("run it for ten minutes.\n").await;
    bo.stop();
    ada.stop();
    for (station, other, client, word) in [(&mut ada, "bo", &ann, "hours"), (&mut bo, "ada", &cy, "seconds")] {
        station.start_at_sea([other]).await;
        edit(&Client::new(client.address, client.token.clone()), word, json!([15, 7, word])).await;
        station.stop();
    }
    ada.start().await;
    bo.start().await;
    for peer in [ada.client(), bo.client()] {
        until("both sides are named", async || {
            let conflicts: Vec<Conflict> = peer.get("/v1/conflicts").await.ok()?;
            let mut sides =
                Vec::from_iter(conflicts.first()?.sides.iter().map(|it| (&*it.author, it.had.contains("hours"))));
            sides.sort();
            (sides == [("ann on ada", true), ("cy on bo", false)]).then_some(())
        })
        .await;
        let Changes { parts } = peer.get("/v1/docs/log/changes?since=1970-01-01T00:00:00Z").await.unwrap();
        assert!(
            parts.iter().any(|it| it.text.contains("seconds") && it.author.as_deref() == Some("cy on bo")),
            "{parts:?}"
        );
    }
}

#[tokio::test]
async fn a_name_outlasts_a_rename_and_is_not_won_by_repeating_anothers_id() {
    let [mut ada] = fleet(["ada"], "o").await;
    let cook = device(&ada, "cook").await;
    let mut socket = Socket::open_as(&cook, "/v1/docs/log/live");
    socket.next("text");
    for id in ["first", "own"] {
        cook.post::<Value>("/v1/docs/log/append", &json!({"id": id, "text": "c"})).await.unwrap();
    }
    socket.next("change");
    ada.says("mv log menu");
    socket.send(json!({"type": "append", "id": "first", "text": "o"}));
    socket.next("saved");
    socket.send(json!({"type": "append", "id": "late", "text": "c"}));
    socket.next("change");
    socket.next("saved");
    cook.post::<Value>("/v1/docs/menu/files?name=soup.png", &"bytes").await.unwrap();
    ada.stop();
    ada.start().await;
    let Authors { runs, .. } = ada.client().get("/v1/docs/menu/authors").await.unwrap();
    let text = ada.read("menu").await.unwrap().text;
    assert_eq!(runs, [("ada".into(), 1), ("cook on ada".into(), text.len() - 1)], "{text}");
}

#[tokio::test]
async fn a_download_ends_when_its_reader_is_removed() {
    const BYTES: usize = 48 << 20;
    let [ada] = fleet(["ada"], "").await;
    std::fs::write(ada.path("survey.bin"), vec![0; BYTES]).unwrap();
    ada.says("attach log survey.bin");
    let (token, mut stream) = (device(&ada, "cadet").await.token, TcpStream::connect(ada.settings.http).unwrap());
    let head = format!("host: localhost\r\nauthorization: Bearer {token}\r\nconnection: close");
    write!(stream, "GET /v1/files/survey.bin HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
    let mut status = [0; 12];
    stream.read_exact(&mut status).unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");
    ada.says("people remove cadet");
    let mut rest = Vec::new();
    let _or_it_was_reset = stream.read_to_end(&mut rest);
    assert!(rest.len() < BYTES / 2, "{} bytes came", rest.len());
}

#[tokio::test]
async fn a_removal_outlasts_a_folder_that_is_put_back() {
    let [mut ada] = fleet(["ada"], "one").await;
    let read = async |it: &Client| Client::new(it.address, it.token.clone()).get::<Value>("/v1/docs/log").await;
    let (cadet, _) = (device(&ada, "cadet").await, device(&ada, "mate").await);
    keep_a_copy(&mut ada).await;
    read(&cadet).await.unwrap();
    ada.says("people remove cadet");
    for _ in 0..2 {
        put_the_copy_back(&mut ada).await;
        assert_eq!(code(read(&cadet).await), Code::Unauthorized);
        assert!(ada.says("status").contains("the devices of cadet and mate are signed out"));
        let mate = device(&ada, "mate").await;
        ada.kill();
        ada.start().await;
        read(&mate).await.unwrap();
        assert_eq!(code(read(&cadet).await), Code::Unauthorized);
        ada.says("people remove cadet");
        assert!(!ada.says("status").contains("signed out"));
    }
}

#[tokio::test]
async fn a_loss_of_rights_outlasts_a_backup_that_is_copied_over_an_idle_peer() {
    let [mut ada] = fleet(["ada"], "one").await;
    let mut bo = join("bo", &ada.says("invite"), "").await;
    bo.reaches("it has caught up", |status| status.confirmed).await;
    ada.stop();
    for order in ["people remove cadet", "people add cadet --read-only"] {
        let cadet = device(&bo, "cadet").await;
        keep_a_copy(&mut bo).await;
        bo.says(order);
        bo.stop();
        copy(&bo, "old/.", "peer");
        std::fs::remove_dir_all(bo.path("old")).unwrap();
        bo.start().await;
        let cadet = Client::new(cadet.address, cadet.token.clone());
        assert_eq!(code(cadet.get::<Value>("/v1/docs/log").await), Code::Unauthorized, "{order}");
    }
}

#[tokio::test]
async fn a_camp_names_its_people_in_a_document_that_was_moved_to_it() {
    let [ada] = fleet(["ada"], "").await;
    let append = async |client: &Client, doc: &str, text: &str| {
        let (path, edit) = (format!("/v1/docs/{doc}/append"), json!({"id": text, "text": text}));
        until("it is saved", async || client.post::<Value>(&path, &edit).await.ok()).await
    };
    ada.client().put::<Value>("/v1/docs/drafts%2Fmenu", &()).await.unwrap();
    append(&ada.client(), "drafts%2Fmenu", "Menu. ").await;
    append(&device(&ada, "mate").await, "drafts%2Fmenu", "Bread. ").await;
    ada.says("mv drafts/menu galley/menu");
    let bo = join("bo", &ada.says("invite"), "--folders galley").await;
    until("it has the menu", async || bo.read("galley/menu").await.ok().filter(|it| it.text == "Menu. Bread. ")).await;
    append(&device(&bo, "cook").await, "galley%2Fmenu", "Soup.").await;
    until("the shore names both", async || {
        let Authors { runs, .. } = ada.client().get("/v1/docs/galley%2Fmenu/authors").await.ok()?;
        runs.iter().map(|it| &it.0).eq(["ada", "mate on ada", "cook on bo"]).then_some(())
    })
    .await;
}

/// Restarts the peer as if its clock had jumped by so many seconds, as far as its certificates can tell.
async fn move_the_clock(station: &mut Station, seconds: i64) {
    station.stop();
    let mut lan: Value = serde_json::from_str(&station.folder.lan().unwrap().unwrap()).unwrap();
    let age = |it: &mut Value| it["made"] = json!(it["made"].as_i64().unwrap() - seconds);
    age(&mut lan["certificate"]);
    lan["earlier"].as_array_mut().into_iter().flatten().for_each(age);
    station.folder.save_lan(&lan.to_string()).unwrap();
    station.start().await;
}

#[tokio::test]
async fn the_certificate_outlasts_a_wrong_clock_and_is_renewed_while_the_peer_runs() {
    const DAY: i64 = 86_400;
    let [mut ada] = fleet(["ada"], "").await;
    let address = SocketAddr::new(ada.settings.http.ip(), 17743);
    let said = ada.says(&format!("lan on --listen {address}"));
    let authority = |ada: &Station| crate::hostile::http(ada, "GET /driftline.crt", "host: localhost\r\n", b"");
    let is_served = |authority: &str| {
        TcpStream::connect(address).is_ok() && connect_securely(address, authority).write_all(b"GET").is_ok()
    };
    let installed = authority(&ada);
    for (days, is_kept) in [(-3000, true), (3000, true), (3000, false), (-3000, true)] {
        move_the_clock(&mut ada, days * DAY).await;
        until("it serves the right one", async || {
            (is_served(&authority(&ada)) && is_served(&installed) == is_kept).then_some(())
        })
        .await;
    }
    let der = CertificateDer::from_pem_slice(installed.as_bytes()).unwrap();
    assert!(said.contains(&driftline_node::hex(ring::digest::digest(&ring::digest::SHA256, &der).as_ref())));

    let lan: Value = serde_json::from_str(&ada.folder.lan().unwrap().unwrap()).unwrap();
    let age = driftline_node::engine::system_wall().unix_seconds as i64 - lan["certificate"]["made"].as_i64().unwrap();
    move_the_clock(&mut ada, 800 * DAY - age - 5).await;
    until("it serves a new one", async || (is_served(&authority(&ada)) && !is_served(&installed)).then_some(())).await;
}

#[tokio::test]
async fn a_certificate_that_lan_on_makes_under_a_slow_clock_goes_with_the_right_time() {
    const YEAR: i64 = 365 * 86_400;
    let [mut ada] = fleet(["ada"], "").await;
    ada.says(&format!("lan on --listen {}", SocketAddr::new(ada.settings.http.ip(), 17743)));
    let served = async |ada: &Station| ada.client().get::<Lan>("/v1/lan").await.unwrap().fingerprint;
    let installed = served(&ada).await;
    move_the_clock(&mut ada, -YEAR).await;
    ada.says("lan on");
    assert_ne!(served(&ada).await, installed);
    move_the_clock(&mut ada, YEAR).await;
    until("the first is back", async || (served(&ada).await == installed).then_some(())).await;
}
