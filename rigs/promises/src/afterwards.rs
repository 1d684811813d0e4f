//! What needs no load, tried on the fleet that has been through the faults: export and import, a socket, the doors, and tickets.

use crate::fleet::{Fleet, PROGRESS_LIMIT_SECONDS, Peer, wait_until};
use crate::layout::{DOCS, FOUNDERS, LATECOMER};
use crate::record::{DocNo, Text};
use anyhow::{Context, Result};
use driftline_promises::api::Api;
use serde_json::{Value, json};
use std::fs;
use std::io::{Read, Write};
use tungstenite::Message;

/// As the API's manual says.
const MOST_CONNECTIONS: usize = 512;

pub fn check(fleet: &Fleet, seed: u64) -> Result<()> {
    let mut operators = fleet.members();
    operators.retain(|peer| FOUNDERS.contains(peer));
    let [peer, other] = [0, 1].map(|nth| &fleet.peers[operators[(seed as usize + nth) % operators.len()]]);
    compare_export(fleet, peer)?;
    type_without_waiting(fleet, peer, other)?;
    undo_by_import(fleet, peer, other)?;
    try_doors(fleet, peer);
    fill_the_api(fleet, peer)?;
    try_dead_tickets(fleet, peer, other)
}

fn in_the_end(fleet: &Fleet, is_true: impl FnMut() -> bool) -> bool {
    wait_until(fleet.seconds(PROGRESS_LIMIT_SECONDS), is_true)
}

fn compare_export(fleet: &Fleet, peer: &Peer) -> Result<()> {
    let folder = peer.folder.with_extension("export");
    peer.call(&["export", &folder.to_string_lossy()])?;
    let list: Vec<Value> = peer.api.get("/v1/docs").unwrap_or_default();
    for (doc, (name, _)) in DOCS.into_iter().enumerate() {
        if !in_the_end(fleet, || peer.api.get::<Text>(&peer.doc_path(doc)).is_ok_and(|got| got.fresh)) {
            fleet.record.broke("F1/comes-back", format!("{name} is not fresh on {}", peer.name()));
        }
        let text = text_of(peer, doc).unwrap_or_default();
        let is_listed = list.iter().any(|listed| listed["name"] == name && listed["live_bytes"] == text.len());
        if !is_listed || fs::read_to_string(folder.join(name)).ok() != Some(text) {
            fleet
                .record
                .broke("I1/exports-as-read", format!("{name} differs on {}, which lists {list:?}", peer.name()));
        }
    }
    Ok(())
}

fn text_of(peer: &Peer, doc: DocNo) -> Option<String> {
    Some(peer.api.get::<Text>(&peer.doc_path(doc)).ok()?.text)
}

/// Each edit goes to the start of the text that the one before it left. The other peer is asked to tell of the last.
fn type_without_waiting(fleet: &Fleet, peer: &Peer, other: &Peer) -> Result<()> {
    let ask = |peer: &Peer, messages: Vec<Value>| {
        let mut socket = peer.api.socket("/v1/live")?;
        messages.iter().try_for_each(|message| socket.send(Message::text(message.to_string())))?;
        socket.get_ref().set_read_timeout(Some(fleet.seconds(PROGRESS_LIMIT_SECONDS)))?;
        let replies = std::iter::from_fn(|| serde_json::from_str::<Value>(socket.read().ok()?.to_text().ok()?).ok());
        anyhow::Ok(replies.filter(|reply| reply["type"] != "state").nth(messages.len() - 1).unwrap_or_default())
    };
    let (doc, before) = (DOCS[0].0, text_of(peer, 0).context("reading at rest")?);
    let edit = |letter: char| json!({"type": "edit", "doc": doc, "id": letter, "patches": [[0, 0, letter]]});
    let saved = ask(peer, ('a'..='z').rev().map(edit).collect())?;
    let shown = ask(other, vec![json!({"type": "await", "doc": doc, "ids": saved["ids"], "tag": 7})])?;
    if shown["tag"] != 7 || text_of(other, 0) != Some(String::from_iter('a'..='z') + &before) {
        fleet.record.broke("A5/socket-in-order", format!("{saved} and {shown} left {:?}", text_of(other, 0)));
    }
    Ok(())
}

/// The export is from before those edits, and before another document is emptied.
fn undo_by_import(fleet: &Fleet, peer: &Peer, other: &Peer) -> Result<()> {
    let (folder, len) = (peer.folder.with_extension("export"), text_of(peer, 2).unwrap_or_default().chars().count());
    let _ = peer.api.post(&(peer.doc_path(2) + "/edits"), &json!({"id": "mistake", "patches": [[0, len, "oops"]]}));
    peer.call(&["import", &folder.to_string_lossy(), "--replace"])?;
    let is_back = |doc: DocNo| text_of(other, doc) == fs::read_to_string(folder.join(DOCS[doc].0)).ok();
    if !in_the_end(fleet, || (0..DOCS.len()).all(is_back)) {
        fleet.record.broke("I3/import-undoes", format!("{} lacks what {} imported", other.name(), peer.name()));
    }
    Ok(())
}

/// Clients with the token are told `busy` once the places are taken, and served again when they are free.
fn fill_the_api(fleet: &Fleet, peer: &Peer) -> Result<()> {
    let request =
        format!("GET /v1/docs HTTP/1.1\r\nHost: localhost\r\nAuthorization: {}\r\n\r\n", peer.api.authorization());
    let (mut served, mut answer) = (Vec::new(), *b"HTTP/1.1 200");
    while answer.ends_with(b"200") && served.len() <= MOST_CONNECTIONS {
        let mut stream = peer.api.connect()?;
        stream.write_all(request.as_bytes())?;
        stream.read_exact(&mut answer).context("filling the API")?;
        served.extend(answer.ends_with(b"200").then_some(stream));
    }
    // This check's own idle connections take a few.
    let count = std::mem::take(&mut served).len();
    let is_as_promised = answer.ends_with(b"503") && count + 16 >= MOST_CONNECTIONS;
    if !is_as_promised
        || !in_the_end(fleet, || {
            Api::new(peer.api.address, peer.folder.join("api-token")).get::<Value>("/v1/docs").is_ok()
        })
    {
        let answer = String::from_utf8_lossy(&answer);
        fleet.record.broke("X3/crowd-shuts-nobody-out", format!("{} served {count}, then {answer}", peer.name()));
    }
    Ok(())
}

fn try_doors(fleet: &Fleet, peer: &Peer) {
    let get = |header| peer.api.get_with::<Value>(header, "/v1/docs").err();
    let code = peer.api.post("/v1/sign-in-codes", &json!({})).unwrap_or_default();
    let sign_in = || peer.api.post("/v1/sign-in", &code).err();
    let got = [get(("Host", "evil.example")), get(("Origin", "http://evil.example")), sign_in(), sign_in()];
    if got.each_ref().map(Option::as_deref) != [Some("bad-host"), Some("bad-origin"), None, Some("unauthorized")] {
        fleet
            .record
            .broke("X1/strangers-out", format!("a foreign host, a foreign origin and a code twice got {got:?}"));
    }
}

/// One ticket has expired. The other's issuer is revoked, which a preview must not do, nor is a working council restored.
fn try_dead_tickets(fleet: &Fleet, operator: &Peer, issuer: &Peer) -> Result<()> {
    let set_clocks = |days: u64| {
        let offset = json!({"offset_seconds": days * 86_400});
        fleet.members().into_iter().for_each(|peer| drop(fleet.peers[peer].api.put("/v1/clock", &offset)));
    };
    set_clocks(0);
    let expired = operator.invite_for(86_400);
    set_clocks(2);
    let orphaned = issuer.invite();

    let before = operator.history();
    let _ = operator.api.post("/v1/fleet/revoke", &json!({"names": [issuer.name()], "preview": true}));
    let restoration = operator.api.post("/v1/fleet/restore?wait=140", &json!({"reason": "needless"}));
    let after = operator.history();
    if restoration.is_ok() || after != before {
        let [before, after] = [before, after].map(|epochs| epochs.and_then(|mut it| it.pop()));
        let evidence =
            format!("a restoration got {restoration:?}, and the last epoch went from {before:?} to {after:?}");
        fleet.record.broke("M3/removal-explicit", evidence);
    }
    let is_revoked = operator.api.post("/v1/fleet/revoke", &json!({"names": [issuer.name()]})).is_ok();

    let latecomer = &fleet.peers[LATECOMER];
    for (ticket, name) in [(expired, "knock/expired-ticket"), (orphaned.filter(|_| is_revoked), "knock/revoked-issuer")]
    {
        let Some(ticket) = ticket else { continue };
        latecomer.set_up(&["join", &ticket])?;
        latecomer.start()?;
        latecomer.note("fault", json!({"name": name}));
        in_the_end(fleet, || latecomer.status().is_some_and(|status| status.refused || status.state != "joining"));
        let status = latecomer.status();
        if !status.as_ref().is_some_and(|status| status.refused && status.state == "joining") {
            fleet.record.broke("X2/strangers-out", format!("{name} was not refused: {status:?}"));
        }
        latecomer.kill();
    }
    Ok(())
}
