//! What needs no load, tried on the fleet that has been through the faults: export, the API's doors, and tickets.

use crate::fleet::{Fleet, PROGRESS_LIMIT_SECONDS, Peer, wait_until};
use crate::layout::{DOCS, FOUNDERS, LATECOMER, doc_path};
use crate::record::{Event, Text};
use anyhow::Result;
use serde_json::{Value, json};
use std::fs;

pub fn check(fleet: &Fleet, seed: u64) -> Result<()> {
    let mut operators = fleet.members();
    operators.retain(|peer| FOUNDERS.contains(peer));
    let [peer, other] = [0, 1].map(|nth| &fleet.peers[operators[(seed as usize + nth) % operators.len()]]);
    compare_export(fleet, peer)?;
    try_doors(fleet, peer);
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
        let read = || peer.api.get::<Text>(&doc_path(doc)).ok();
        if !in_the_end(fleet, || read().is_some_and(|got| got.fresh)) {
            fleet.record.broke("comes-back", format!("{name} is not fresh on {}", peer.name()));
        }
        let text = read().map(|got| got.text).unwrap_or_default();
        let is_listed = list.iter().any(|listed| listed["name"] == name && listed["live_bytes"] == text.len());
        if !is_listed || fs::read_to_string(folder.join(name)).ok() != Some(text) {
            fleet.record.broke("exports-as-read", format!("{name} differs on {}, which lists {list:?}", peer.name()));
        }
    }
    Ok(())
}

fn try_doors(fleet: &Fleet, peer: &Peer) {
    let get = |header| peer.api.get_with::<Value>(header, "/v1/docs").err();
    let code = peer.api.post("/v1/sign-in-codes", &json!({})).unwrap_or_default();
    let sign_in = || peer.api.post("/v1/sign-in", &code).err();
    let got = [get(("Host", "evil.example")), get(("Origin", "http://evil.example")), sign_in(), sign_in()];
    if got.each_ref().map(Option::as_deref) != [Some("bad-host"), Some("bad-origin"), None, Some("unauthorized")] {
        fleet.record.broke("strangers-out", format!("a foreign host, a foreign origin and a code twice got {got:?}"));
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
    if restoration.is_ok() || operator.history() != before {
        fleet.record.broke("removal-explicit", format!("a preview or a restoration made {:?}", operator.history()));
    }
    let is_revoked = operator.api.post("/v1/fleet/revoke", &json!({"names": [issuer.name()]})).is_ok();

    let latecomer = &fleet.peers[LATECOMER];
    for (ticket, name) in [(expired, "knock/expired-ticket"), (orphaned.filter(|_| is_revoked), "knock/revoked-issuer")]
    {
        let Some(ticket) = ticket else { continue };
        latecomer.set_up(&["join", &ticket])?;
        latecomer.start()?;
        fleet.record.note(Event::Fault { name: name.into(), peers: vec![LATECOMER] });
        in_the_end(fleet, || latecomer.status().is_some_and(|status| status.refused || status.state != "joining"));
        let status = latecomer.status();
        if !status.as_ref().is_some_and(|status| status.refused && status.state == "joining") {
            fleet.record.broke("strangers-out", format!("{name} was not refused: {status:?}"));
        }
        latecomer.kill();
    }
    Ok(())
}
