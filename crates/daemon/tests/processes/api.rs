//! The HTTP API and its WebSockets answer as the manual says.

use crate::station::{Station, code, fleet};
use driftline::http::documents::{Authors, Saved};
use driftline_node::ids::Ids;
use driftline_node::problem::Code;
use driftline_protocol::api::State;
use driftline_text::Span;
use serde_json::{Value, json};
use std::net::TcpStream;
use std::time::Duration;
use tungstenite::client::IntoClientRequest;
use tungstenite::{Message, WebSocket};

pub struct Socket(pub WebSocket<TcpStream>);

impl Socket {
    /// Signs in as a browser does.
    pub fn open(station: &Station, path: &str) -> Socket {
        Socket::open_as(&station.client(), path)
    }

    pub fn open_as(client: &driftline::Client, path: &str) -> Socket {
        let mut request = format!("ws://{}{path}", client.address).into_client_request().unwrap();
        let protocols = format!("driftline, bearer.{}", client.token);
        request.headers_mut().insert("sec-websocket-protocol", protocols.parse().unwrap());
        let stream = TcpStream::connect(client.address).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
        Socket(tungstenite::client(request, stream).unwrap().0)
    }

    pub fn send(&mut self, message: Value) {
        self.0.send(Message::text(message.to_string())).unwrap();
    }

    /// The next message, which must be of this kind. `state` may come at any time.
    #[track_caller]
    pub fn next(&mut self, kind: &str) -> Value {
        loop {
            let message: Value = serde_json::from_slice(&self.0.read().unwrap().into_data()).unwrap();
            // A peer that a busy machine has held up gives every document a new version.
            if message["type"] == "change" && message["patches"] == json!([]) && message["ids"].is_null() {
                continue;
            }
            if message["type"] == kind {
                return message;
            }
            assert_eq!(message["type"], "state", "{message} came instead of {kind}");
        }
    }
}

#[tokio::test]
async fn patches_are_carried_over_what_came_since_their_base_and_take_effect_once() {
    let [ada] = fleet(["ada"], "🐧 at sea").await;
    let base = ada.read("log").await.unwrap().version;
    let edit = async |body: Value| ada.client().post::<Saved>("/v1/docs/log/edits", &body).await;
    edit(json!({"id": "a", "patches": [[0, 0, "two "]]})).await.unwrap();
    for _ in 0..2 {
        edit(json!({"id": "b", "base": base, "patches": [[5, 3, "home"], [1, 0, "s"]]})).await.unwrap();
    }
    assert_eq!(code(edit(json!({"id": "c", "patches": [[0, 1, ""], [99, 0, "x"]]})).await), Code::OutOfRange);
    assert_eq!(code(edit(json!({"id": "d", "base": "7", "patches": [[0, 1, ""]]})).await), Code::BaseTooOld);
    assert_eq!(ada.read("log").await.unwrap().text, "two 🐧s at home");
}

#[tokio::test]
async fn a_live_socket_takes_edits_in_order_and_tells_how_far_they_got() {
    let [ada, bo] = fleet(["ada", "bo"], "0").await;
    let (mut here, mut there) = (Socket::open(&ada, "/v1/docs/log/live"), Socket::open(&bo, "/v1/docs/log/live"));
    assert_eq!([&here.next("text")["text"], &there.next("text")["text"]], ["0", "0"]);
    (1..10).for_each(|n| here.send(json!({"type": "edit", "id": n.to_string(), "patches": [[n, 0, n.to_string()]]})));
    let mut ids = Value::Null;
    for n in 1..10 {
        let (change, saved) = (here.next("change"), here.next("saved"));
        assert_eq!(change["patches"], json!([[n, 0, n.to_string()]]));
        assert_eq!(
            [&change["id"], &change["version"], &change["ids"]],
            [&saved["id"], &saved["version"], &saved["ids"]]
        );
        let remote = there.next("change");
        assert_eq!(
            [&remote["patches"], &remote["ids"], &remote["author"]],
            [&change["patches"], &saved["ids"], &json!("ada")]
        );
        ids = saved["ids"].clone();
    }
    while here.next("state")["reach"] != "everyone" {}

    let mut any = Socket::open(&bo, "/v1/live");
    any.send(json!({"type": "await", "doc": "log", "ids": "0000000000000001:0:1", "tag": 1}));
    any.send(json!({"type": "await", "doc": "log", "ids": ids, "tag": 2}));
    assert_eq!(any.next("shown")["tag"], 2);
    any.send(json!({"type": "watch", "doc": "log", "open": false}));
    any.send(json!({"type": "unwatch", "doc": "log"}));
    any.send(json!({"type": "append", "doc": "log", "id": "end", "text": "!"}));
    assert_eq!(any.next("text")["text"], "0123456789");
    any.next("saved");
    let change = there.next("change");
    assert_eq!(change["id"], "end", "{change}");
    let authors: Authors = bo.client().get("/v1/docs/log/authors").await.unwrap();
    assert_eq!(authors.runs, [("ada".into(), 10), ("bo".into(), 1)]);
}

#[tokio::test]
async fn a_watcher_that_asks_is_told_the_id_of_every_character_and_may_recall_an_edit() {
    let [ada] = fleet(["ada"], "").await;
    let first = ada.append("one", "ice").await.unwrap().ids;
    let part = |offset, len| json!(Ids(Span { start: first.0.start.plus(offset), len }));
    let (mut told, mut plain) =
        (Socket::open(&ada, "/v1/docs/log/live?runs=true"), Socket::open(&ada, "/v1/docs/log/live"));
    assert_eq!(told.next("text")["runs"], json!([first]));
    assert!(plain.next("text").get("runs").is_none());

    told.send(json!({"type": "edit", "id": "second", "patches": [[3, 0, "s"], [0, 1, "🐧a"]]}));
    assert_eq!(told.next("change")["runs"], json!([part(5, 2), part(3, 1)]));
    assert!(plain.next("change").get("runs").is_none());
    told.next("saved");

    ["one", "never"].into_iter().for_each(|id| told.send(json!({"type": "recall", "id": id})));
    assert_eq!(told.next("saved")["ids"], json!(first));
    assert_eq!(told.next("error")["code"], "no-such-edit");
}

#[tokio::test]
async fn a_revoked_peer_still_answers_the_retry_of_an_edit_that_it_saved() {
    let [ada, bo, _cy] = fleet(["ada", "bo", "cy"], "ice").await;
    let saved = bo.append("before", " floe").await.unwrap();
    ada.says("revoke bo");
    bo.reaches("revoked", |status| status.state == State::Revoked).await;
    assert_eq!(bo.append("before", " floe").await.unwrap().ids, saved.ids);
    assert_eq!(code(bo.append("after", "!").await), Code::Revoked);
}

#[tokio::test]
async fn a_sign_in_link_works_once() {
    let [ada] = fleet(["ada"], "one").await;
    let link = ada.says("open --print");
    let body = json!({"code": link.trim().split_once("#code=").unwrap().1});
    let page = driftline::Client::new(ada.settings.http, "none".into());
    assert_eq!(page.post::<Value>("/v1/sign-in", &body).await.unwrap()["token"], ada.client().token);
    assert_eq!(code(page.post::<Value>("/v1/sign-in", &body).await), Code::Unauthorized);
}

#[tokio::test]
async fn the_manual_and_openapi_name_the_same_requests() {
    let [ada] = fleet(["ada"], "one").await;
    let description: Value = ada.client().get("/v1/openapi.json").await.unwrap();
    let manual = include_str!("../../../../docs/api.md");
    for (path, operations) in description["paths"].as_object().unwrap() {
        for method in operations.as_object().unwrap().keys() {
            assert!(manual.contains(&format!("`{} {path}", method.to_uppercase())), "{method} {path}");
        }
    }
    for reference in description.to_string().split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(description["components"]["schemas"][name].is_object(), "{name}");
    }
}

#[tokio::test]
async fn a_recall_of_an_older_edit_leaves_the_reach_of_the_last() {
    let [ada, mut bo] = fleet(["ada", "bo"], "0").await;
    ada.reaches("everyone has the first", |status| status.reach == driftline_protocol::api::Reach::Everyone).await;
    bo.stop();
    let mut socket = Socket::open(&ada, "/v1/docs/log/live");
    socket.next("text");
    socket.send(json!({"type": "append", "id": "last", "text": "1"}));
    socket.send(json!({"type": "recall", "id": "first"}));
    socket.send(json!({"type": "watch"}));
    for kind in ["change", "saved", "saved", "text"] {
        socket.next(kind);
    }
    assert_eq!(socket.next("state")["reach"], "this-peer");
}

#[tokio::test]
async fn a_run_is_lacking_until_all_of_it_has_come() {
    let [ada] = fleet(["ada"], "0").await;
    let Ids(ids) = ada.append("2", "1").await.unwrap().ids;
    let (mut socket, longer) = (Socket::open(&ada, "/v1/live"), Ids(Span { len: 2, ..ids }));
    socket.send(json!({"type": "watch", "doc": "log", "expects": [Ids(ids), longer]}));
    assert_eq!(socket.next("text")["lacks"], json!([longer]));
}

#[tokio::test]
async fn a_message_takes_little_more_memory_than_its_size() {
    let [ada] = fleet(["ada"], "0").await;
    let mut socket = Socket::open(&ada, "/v1/live");
    let message = format!(r#"{{"type":"watch","doc":"log","unknown":[{}0]}}"#, "0,".repeat(8 << 20));
    socket.0.send(Message::text(message)).unwrap();
    socket.next("text");
    let memory: Value = ada.client().get("/v1/memory").await.unwrap();
    assert!(memory["peak_heap_bytes"].as_u64().unwrap() < 150 << 20, "{memory}");
}

#[tokio::test]
async fn a_motion_that_may_have_left_is_never_called_rejected() {
    let [mut ada, mut bo, _cy] = fleet(["ada", "bo", "cy"], "0").await;
    ada.says("voters bo");
    crate::council::hears_of(&ada, &["bo"]).await;
    bo.kill();
    let (client, body) = (ada.client(), json!({"names": ["cy"]}));
    let fill_the_disk = async {
        ada.reaches("the motion waits", |status| json!(status.waits).to_string().contains("\"motion\"")).await;
        let full = rustix::process::Rlimit { current: Some(1), maximum: None };
        rustix::process::prlimit(Some(ada.pid()), rustix::process::Resource::Fsize, full).unwrap();
        ada.append("2", "1").await.unwrap_err();
    };
    let (answer, ()) = tokio::join!(client.post::<Value>("/v1/fleet/revoke?wait=600", &body), fill_the_disk);
    assert_eq!(code(answer), Code::Undecided);
    ada.kill();
}

#[tokio::test]
async fn an_edit_that_changes_nothing_uses_one_id() {
    let [ada] = fleet(["ada"], "0").await;
    assert_eq!(ada.append("2", "").await.unwrap().ids.0.len, 1);
}

#[tokio::test]
async fn an_unwatch_does_not_overtake_the_change_of_an_edit_before_it() {
    let [ada] = fleet(["ada"], "").await;
    let mut socket = Socket::open(&ada, "/v1/live");
    for id in ["1", "2", "3", "4", "5"] {
        socket.send(json!({"type": "watch", "doc": "log"}));
        socket.send(json!({"type": "append", "doc": "log", "id": id, "text": "!"}));
        socket.send(json!({"type": "unwatch", "doc": "log"}));
        socket.next("text");
        assert_eq!([&socket.next("change")["id"], &socket.next("saved")["id"]], [id, id]);
    }
}
