//! Every route that the peer describes is walked here, so a new one cannot be left open.

use crate::hostile::http;
use crate::people::device;
use crate::station::{Station, fleet};
use driftline::http::roles::Role;
use serde_json::Value;

/// Those that only read may ask these, though they are no GET. None of them changes a document or a setting.
const HARMLESS: [&str; 4] = [
    "POST /v1/sign-out",
    "POST /v1/docs/{name}/compare",
    "POST /v1/docs/{name}/looks",
    "POST /v1/conflicts/{id}/preview",
];

/// Each request but signing in, as in "GET /v1/docs/{name}", with the role that it needs.
async fn routes(station: &Station) -> Vec<(String, Role)> {
    let description: Value = station.client().get("/v1/openapi.json").await.unwrap();
    let mut routes = Vec::new();
    for (path, methods) in description["paths"].as_object().unwrap().iter().filter(|(path, _)| *path != "/v1/sign-in") {
        for (method, operation) in methods.as_object().unwrap() {
            let line = format!("{} {path}", method.to_uppercase());
            let role = serde_json::from_value(operation["x-role"].clone()).expect(&line);
            routes.push((line, role));
        }
    }
    assert!(routes.len() > 60);
    routes
}

/// The HTTP status. Each name in the path is one that nothing has.
fn ask(station: &Station, line: &str, token: &str) -> u16 {
    let headers = format!("host: localhost\r\nauthorization: Bearer {token}\r\n");
    http(station, &line.replace(['{', '}'], ""), &headers, b"")[9..12].parse().unwrap()
}

#[tokio::test]
async fn every_route_has_a_role_and_takes_a_token() {
    let [ada] = fleet(["ada"], "").await;
    let for_metrics = std::fs::read_to_string(ada.folder.path().join("metrics-token")).unwrap();
    for (line, role) in routes(&ada).await {
        let only_reads = line.starts_with("GET ") || HARMLESS.contains(&&*line);
        assert!(role > Role::Read || only_reads, "{line} is open to readers");
        assert_eq!(ask(&ada, &line, "wrong"), 401, "{line}");
        assert_eq!(ask(&ada, &line, &for_metrics), if line == "GET /metrics" { 200 } else { 401 }, "{line}");
    }
}

#[tokio::test]
async fn a_person_is_refused_each_route_above_their_role_and_no_other() {
    let [ada] = fleet(["ada"], "").await;
    for (words, own) in [("cadet --read-only", Role::Read), ("mate", Role::Write)] {
        let token = device(&ada, words).await.token;
        for (line, needed) in routes(&ada).await.into_iter().filter(|it| it.0 != "POST /v1/sign-out") {
            let status = ask(&ada, &line, &token);
            assert!(status != 401 && (status == 403) == (needed > own), "{line} answers {status} to {words}");
        }
    }
}
